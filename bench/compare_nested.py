"""Compares the CPU time of queries on JSON and array columns with DuckDB's, and checks each answer.

Each round has another constant, so that no cache can answer it. DuckDB reads its own file, from memory.
"""

import argparse
import os
import statistics
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
from compare_workloads import BENCH_DIRECTORY, read_cpu_microseconds, stage_package
from local_cluster import read_node_process_ids, start_cluster

TAGS = "['cold', 'late', 'fragile', 'customs', 'express', 'oversize', 'damaged', 'insured', 'returned']"
DOCUMENT = """json_object(
    'device', 'sensor-' || hash(i, 1) % 100000, 'fw', 'v' || hash(i, 2) % 9,
    'battery', hash(i, 3) % 1000 / 10, 'door', hash(i, 4) % 3 = 0,
    'gps', json_object('sats', hash(i, 5) % 13, 'hdop', hash(i, 6) % 50 / 10), 'seq', i
)"""
WIDE_FIELDS = ", ".join(f"'field_{k}', hash(i, {k}) % {10 ** (1 + k % 5)}" for k in range(60))
DEEP_DOCUMENT = """json_object('id', i, 'note', 'a "quoted" ' || hash(i, 1) % 9999, 'a', json_object(
    'x', hash(i, 2) % 99, 'b', json_object('c', json_object('d', json_object('e', hash(i, 3) % 10))),
    'items', [json_object('sku', 's' || hash(i, k) % 500, 'count', k) FOR k IN range(1 + (i % 3)::INT)]
))"""
# For each table, its share of the rows, and the type and the value of each column.
TABLES = {
    "events": (
        1.0,
        {
            "doc JSON": DOCUMENT,
            "state JSON": "json_object('mode', 'm' || hash(i, 1) % 9, 'level', hash(i, 2) % 20)",
            "tags TEXT[]": f"[{TAGS}[(1 + hash(i, k) % 9)::INT] FOR k IN range((hash(i, 7) % 4)::INT)]",
            "labels TEXT[]": "['label' || hash(i, k) % 200 FOR k IN range((hash(i, 9) % 9)::INT)]",
            "orders TEXT[]": "['order-' || hash(i, k) % 1000000 FOR k IN range(1 + (hash(i, 8) % 3)::INT)]",
            "readings DOUBLE[]": "[(hash(i, k) % 2000 / 10)::DOUBLE FOR k IN range(8)]",
            "codes INT[]": "[(hash(i, k) % 1000)::INT FOR k IN range((hash(i, 9) % 12)::INT)]",
        },
    ),
    "large": (
        0.125,
        {
            "wide JSON": f"json_object({WIDE_FIELDS}, if(i % 1000 = 0, 'fault', 'ok'), i % 7)",
            "deep JSON": DEEP_DOCUMENT,
            "samples REAL[]": "[(hash(i, k) % 1000003 / 1000003)::REAL FOR k IN range(128)]",
        },
    ),
}
FIELD_SUM = " + ".join(f"(wide ->> 'field_{k}')::INT" for k in range(0, 60, 12))
QUERIES = {
    "JSON filter": "SELECT count(*) FROM events WHERE (doc ->> 'fw') = 'v{n}'",
    "JSON path": "SELECT count(*) FROM events WHERE (doc -> 'gps' ->> 'sats')::INT > {n}",
    "JSON grouping": "SELECT doc ->> 'fw', max((doc ->> 'battery')::DOUBLE + {n}) FROM events GROUP BY 1",
    "repeated JSON": "SELECT count(*) FROM events WHERE (state ->> 'level')::INT > {n}",
    "wide JSON": "SELECT count(*) FROM large WHERE (wide ->> 'field_3{n}')::INT < 5",
    "five fields": f"SELECT sum({FIELD_SUM} + {{n}})::BIGINT FROM large",
    "rare field": "SELECT count(*) FROM large WHERE (wide ->> 'fault')::INT = {n}",
    "deep JSON": "SELECT count(*) FROM large WHERE (deep -> 'a' -> 'b' -> 'c' -> 'd' ->> 'e')::INT = {n}",
    "JSON element": "SELECT deep -> 'a' -> 'items' -> 0 ->> 'sku', max(id + {n}) FROM large GROUP BY 1",
    "tag filter": f"SELECT count(*) FROM events WHERE array_has(tags, {TAGS}[{{n}}])",
    "tag list": f"SELECT count(*) FROM events WHERE array_has_any(tags, ['late', {TAGS}[{{n}}]])",
    "tag grouping": "SELECT tags[1], max(id + {n}) FROM events GROUP BY 1",
    "label filter": "SELECT count(*) FROM events WHERE array_has(labels, 'label{n}')",
    "key in array": "SELECT count(*) FROM events WHERE array_has(orders, 'order-77{n}')",
    "code filter": "SELECT count(*) FROM events WHERE array_has(codes, {n})",
    "array length": "SELECT count(*) FROM events WHERE array_length(codes) > {n}",
    "element": "SELECT max(readings[{n}]) FROM events",
    "last element": "SELECT count(*) FROM events WHERE codes[-{n}] < 500",
    "two elements": "SELECT count(*) FROM events WHERE readings[{n}] > readings[8] + 10",
    "guarded element": "SELECT max(CASE WHEN array_length(codes) > 8 THEN codes[{n}] END) FROM events",
    "absent element": "SELECT count(readings[8 + {n}]) FROM events",
    "far element": "SELECT min(samples[100 + {n}]) FROM large",
    "element by row": "SELECT max(readings[1 + (id + {n}) % 8]) FROM events",
    "key element": "SELECT count(*) FROM events WHERE orders[1] = 'order-77{n}'",
    "label element": "SELECT labels[-1], max(codes[{n}]) FROM events GROUP BY 1",
    "top elements": "SELECT id FROM events ORDER BY readings[{n}] DESC, id LIMIT 10",
    "slice": "SELECT count(*) FROM events WHERE list_max(readings[{n}:8]) > 190",
    "array position": "SELECT count(*) FROM events WHERE list_position(codes, {n}) > 2",
    "array maximum": "SELECT count(*) FROM events WHERE list_max(readings) > 190 + {n}",
    "long arrays": "SELECT count(*) FROM large WHERE list_max(samples) < 0.9{n}",
    "unnest": "SELECT tag, count(*) FROM (SELECT unnest(tags) AS tag FROM events WHERE id > {n}) GROUP BY 1",
    "joined unnest": "SELECT label, sum(id + {n})::BIGINT FROM events, unnest(labels) AS u(label) GROUP BY 1",
    "array sum": "SELECT count(*) FROM events WHERE list_sum(readings) > 800.05 + {n}",
    "any element": "SELECT count(*) FROM events WHERE 990 + {n} < ANY(codes)",
    "unnest numbers": "SELECT count(*), max(r) FROM (SELECT unnest(readings) AS r FROM events) WHERE r > {n}",
}


def measure_query(run_query: Callable[[], Any], process_ids: list[int]) -> tuple[float, list[str]]:
    """Returns the CPU milliseconds and the sorted rows."""
    start_us = read_cpu_microseconds(process_ids)
    table = run_query()
    cpu_ms = (read_cpu_microseconds(process_ids) - start_us) / 1e3
    return cpu_ms, sorted(map(repr, zip(*(column.to_pylist() for column in table), strict=True)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=BENCH_DIRECTORY.parent, help="with a release build")
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("queries", nargs="*", help="the labels of the queries to run; all by default")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory = Path(name)
        stage_package(arguments.checkout, directory)
        import restow

        binary = arguments.checkout / "target/release/restow"
        cluster_file = start_cluster(stack, binary, directory / "cluster", "--nodes", "3")
        client = stack.enter_context(restow.connect(cluster_file, organize=False))
        peer = stack.enter_context(duckdb.connect(directory / "peer.duckdb", config={"threads": 4}))
        for table, (share, columns) in TABLES.items():
            definition = f"CREATE TABLE {table} (id BIGINT, {', '.join(columns)})"
            source = f"SELECT i, {', '.join(columns.values())} FROM range({int(share * arguments.rows)}) t(i)"
            peer.execute(f"{definition}; INSERT INTO {table} {source}; CHECKPOINT")
            client.sql(definition)
            client.append(table, peer.sql(f"FROM {table}").to_arrow_reader())
        process_ids = [os.getpid(), *read_node_process_ids(cluster_file)]
        runners = [lambda query: client.sql(query).to_arrow(), lambda query: peer.sql(query).to_arrow_table()]
        print(f"{'query':16}{'Restow ms':>12}{'DuckDB ms':>12}{'ratio':>8}")
        for label in arguments.queries or QUERIES:
            rounds = []
            for constant in range(1, 7):
                query = QUERIES[label].format(n=constant)
                own, other = (measure_query(partial(run, query), process_ids) for run in runners)
                assert own[1] == other[1], query
                rounds.append((own[0], other[0]))
            own_ms, peer_ms = map(statistics.median, zip(*rounds[1:], strict=True))
            print(f"{label:16}{own_ms:12.1f}{peer_ms:12.1f}{own_ms / peer_ms:8.2f}", flush=True)


if __name__ == "__main__":
    main()
