"""Measures deletes, updates, merges and a purge, each beside the queries and appends that do the same work.

Each driver has 1,000 rows, which are spread over the table and found by an index.
"""

import argparse
import itertools
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from compare_workloads import BENCH_DIRECTORY, read_cpu_microseconds, stage_package
from local_cluster import read_node_process_ids, start_cluster

DRIVER_ROWS = 1000
DEVICE_COUNT = 10_000
APPEND_ROWS = 1_000_000
MERGED_ROWS = 10_000
REPEAT_COUNT = 40
QUERY_COUNT = 1000
CHANGES_PER_SECOND = 20
ADJACENT_ROWS = "SELECT * FROM t WHERE time = {time} AND device BETWEEN 2000 AND 4999"


def create_rows(start: int, end: int, driver_count: int) -> pa.Table:
    ids = np.arange(start, end)
    values = np.random.default_rng(start).normal(5, 3, len(ids)).round(1)
    columns = {"device": ids % DEVICE_COUNT, "time": ids // DEVICE_COUNT, "driver": ids * 7919 % driver_count}
    return pa.table({**columns, "sensor": ids * 31 % 997, "value": values})


def time_calls(name: str, call: Callable[[], object], process_ids: list[int], count: int) -> None:
    start_microseconds = read_cpu_microseconds(process_ids)
    durations = []
    for _ in range(count):
        start_time = time.perf_counter()
        call()
        durations.append(time.perf_counter() - start_time)
    cpu_ms = (read_cpu_microseconds(process_ids) - start_microseconds) / count / 1000
    print(f"{name:48} {1000 * statistics.median(durations):10.2f} {cpu_ms:12.2f}", flush=True)


def measure_table(client: Any, row_count: int, process_ids: list[int], run: Callable[..., object]) -> None:
    driver_count = row_count // DRIVER_ROWS
    for start in range(0, row_count, APPEND_ROWS):
        client.append("t", create_rows(start, min(row_count, start + APPEND_ROWS), driver_count), create=True)
    run("index", "t", "--column", "driver", "--include", "device,time,sensor,value")
    drivers = itertools.cycle(range(driver_count))

    def time_statement(name: str, statement: str, count: int = REPEAT_COUNT) -> None:
        def run_statement() -> None:
            driver = next(drivers)
            client.sql(statement.format(driver=driver, time=driver % (row_count // DEVICE_COUNT))).to_arrow()

        time_calls(name, run_statement, process_ids, count)

    def time_queries(condition: str) -> None:
        time_statement(f"lookup, {condition}", "SELECT * FROM t WHERE driver = {driver}", QUERY_COUNT)
        time_statement(f"3,000 adjacent rows, {condition}", ADJACENT_ROWS, QUERY_COUNT)

    print(f"{'':48} {'median ms':>10} {'node CPU ms':>12}")
    time_queries("cold")
    time_queries("no deletions")
    client.sql("DELETE FROM t WHERE sensor < 10")
    time_queries("1% deleted")
    is_stopped = threading.Event()

    def delete_rows() -> None:
        for row_id in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(0, 1009)):
            client.sql(f"DELETE FROM t WHERE _row_id = {row_id}")
            is_stopped.wait(1 / CHANGES_PER_SECOND)

    thread = threading.Thread(target=delete_rows)
    thread.start()
    time_queries("1% deleted, with changes")
    is_stopped.set()
    thread.join()
    next_rows = itertools.count(row_count, DRIVER_ROWS)

    def append_rows() -> None:
        start = next(next_rows)
        client.append("t", create_rows(start, start + DRIVER_ROWS, 1))

    time_calls("append of 1,000 rows", append_rows, process_ids, REPEAT_COUNT)
    time_statement("delete of 1,000 rows", "DELETE FROM t WHERE driver = {driver}")
    time_statement("update of 1,000 rows", "UPDATE t SET value = value + 1 WHERE driver = {driver}")
    time_statement("scan of a tenth's ids", "SELECT _row_id FROM t WHERE sensor BETWEEN 100 AND 199", 3)
    time_statement("delete of a tenth", "DELETE FROM t WHERE sensor BETWEEN 100 AND 199", 1)
    # Each batch repeats half of the previous one.
    starts = range(next(next_rows), 2 * row_count, MERGED_ROWS // 2)
    batches = iter([create_rows(start, start + MERGED_ROWS, 1) for start in starts[: 5 * REPEAT_COUNT]])

    def merge_rows() -> None:
        client.append("t", next(batches), merge_on=["device", "time"])

    time_calls("merge of 10,000 rows", merge_rows, process_ids, 5 * REPEAT_COUNT)
    time_calls("purge", lambda: run("purge", "t"), process_ids, 1)
    time_queries("purged")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rows", type=int, default=10_000_000, help="of the table")
    parser.add_argument("--nodes", default="12", help="of the cluster")
    parser.add_argument("--checkout", type=Path, default=BENCH_DIRECTORY.parent, help="with a release build")
    arguments = parser.parse_args()
    binary = arguments.checkout / "target/release/restow"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stage_package(arguments.checkout, directory)
        import restow

        cluster_file = start_cluster(stack, binary, directory / "cluster", "--nodes", arguments.nodes)

        def run_command(*options: str) -> None:
            subprocess.run([binary, *options, "--cluster", cluster_file], check=True, capture_output=True)

        client = restow.connect(cluster_file, organize=False)
        measure_table(client, arguments.rows, read_node_process_ids(cluster_file), run_command)


if __name__ == "__main__":
    main()
