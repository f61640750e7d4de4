"""Compares the gateway's CPU time for a small query over PostgreSQL's protocol with a direct client's.

Each query has another constant, and both answers are compared. The nodes do the same work for both.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg
from compare_workloads import BENCH_DIRECTORY, read_cpu_microseconds, stage_package
from local_cluster import start_cluster

ROW_COUNT = 1_000_000
QUERIES = {
    "10 rows": "SELECT * FROM events WHERE id BETWEEN {0} AND {0} + 9 ORDER BY id",
    "grouping": "SELECT kind, count(*) FROM events WHERE id BETWEEN {0} AND {0} + 999 GROUP BY 1 ORDER BY 1",
    "expressions": "SELECT upper(kind), round(price * 2) FROM events WHERE id = {0}",
}
ROUND_COUNT = 5
QUERY_COUNT = 500


def measure_round(
    run_query: Callable[[int], Any], process_id: int, keys: list[int]
) -> tuple[float, list[Any]]:
    """Returns the CPU milliseconds of the process for each query, and the results."""
    start_us = read_cpu_microseconds([process_id])
    results = [run_query(key) for key in keys]
    return (read_cpu_microseconds([process_id]) - start_us) / 1e3 / len(keys), results


def compare_interfaces(client: Any, connection: psycopg.Connection[Any], gateway_id: int, query: str) -> str:
    def run_prepared(key: int) -> list[Any]:
        return connection.execute(query.format("%(key)s"), {"key": key}, prepare=True, binary=True).fetchall()

    times: list[tuple[float, ...]] = []
    for _ in range(1 + ROUND_COUNT):
        keys = random.sample(range(ROW_COUNT), QUERY_COUNT)
        direct_ms, tables = measure_round(
            lambda key: client.sql(query.format(key)).to_arrow(), os.getpid(), keys
        )
        text_ms, rows = measure_round(
            lambda key: connection.execute(query.format(key)).fetchall(), gateway_id, keys
        )
        prepared_ms, prepared_rows = measure_round(run_prepared, gateway_id, keys)
        assert (
            rows == prepared_rows == [[tuple(row.values()) for row in table.to_pylist()] for table in tables]
        )
        times.append((direct_ms, text_ms, prepared_ms, max(text_ms, prepared_ms) - direct_ms))
    columns = list(zip(*times[1:], strict=True))
    return "".join(f"{statistics.median(column):10.3f}" for column in columns) + f"{max(columns[-1]):10.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=BENCH_DIRECTORY.parent, help="with a release build")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        stage_package(arguments.checkout, Path(name))
        import restow

        binary = arguments.checkout / "target/release/restow"
        cluster_file = start_cluster(stack, binary, Path(name) / "cluster", "--nodes", "3")
        client = stack.enter_context(restow.connect(cluster_file, organize=False))
        client.sql(
            "CREATE TABLE events AS SELECT n AS id, 'kind' || n % 9 AS kind, n % 977 / 8.0::DOUBLE AS price, "
            f"to_timestamp(n)::TIMESTAMP AS ts FROM generate_series(0, {ROW_COUNT}) AS n"
        )
        ports = ["--flight-port=0", "--http-port=0", "--postgres-port=0"]
        command = [binary, "gateway", "--cluster", cluster_file, "--no-organize", *ports]
        gateway = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(gateway.terminate)
        assert gateway.stdout
        port = [gateway.stdout.readline() for _ in ports][-1].rsplit(":", 1)[1].strip()
        token = json.loads(cluster_file.read_text())["token"]
        connection = stack.enter_context(
            psycopg.connect(host="127.0.0.1", port=port, password=token, user="analyst", autocommit=True)
        )
        print(f"{'CPU ms':12}{'direct':>10}{'text':>10}{'prepared':>10}{'added':>10}{'at most':>10}")
        for label, query in QUERIES.items():
            print(f"{label:12}{compare_interfaces(client, connection, gateway.pid, query)}", flush=True)


if __name__ == "__main__":
    main()
