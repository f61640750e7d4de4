"""Measures a dashboard's refresh against its first run, and the rate of long aggregates in an overload.

The rows are those of `restow generate`, of which some arrive a day late. The overload's queries each have
their own constant, so no cache answers them. Every refreshed answer is compared with a scan of all rows.
"""

import argparse
import datetime
import multiprocessing
import random
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pyarrow as pa
from compare_workloads import BENCH_DIRECTORY, read_cpu_microseconds, stage_package
from local_cluster import read_node_process_ids, start_cluster

CONTAINER_ROWS = 250_000
DEVICE_COUNT = 28_000
REFRESH_COUNT = 30
REFRESH_INTERVAL = datetime.timedelta(minutes=1)
DASHBOARD = "SELECT date_trunc('hour', ts), carrier, count(*), avg(temperature_c) FROM telemetry WHERE {}"
GROUPING = " GROUP BY 1, 2 ORDER BY 1, 2"
TIMEOUT_SECONDS = 5
STARTUP_SECONDS = 2


def load_rows(client: Any, binary: Path, row_count: int) -> None:
    options = ["--format", "arrow", "--devices", str(DEVICE_COUNT), "--rows", str(row_count)]
    with subprocess.Popen([str(binary), "generate", *options], stdout=subprocess.PIPE) as process:
        batches = []
        for batch in pa.ipc.open_stream(process.stdout):
            batches.append(batch.select(["ts", "carrier", "temperature_c", "speed_kmh"]))
    rows = pa.Table.from_batches(batches)
    for start in range(0, len(rows), CONTAINER_ROWS):
        part = rows.slice(start, CONTAINER_ROWS)
        client.append("telemetry", part, create=True, container_rows=CONTAINER_ROWS)


def measure_refreshes(client: Any, process_ids: list[int]) -> None:
    """The times are the CPU time of the nodes and the client, without that of idle nodes."""
    end_time = client.sql("SELECT max(ts) FROM telemetry").to_arrow()[0][0].as_py()

    def read_cpu_ms() -> float:
        return read_cpu_microseconds(process_ids) / 1000 + time.process_time() * 1000

    start_cpu_ms = read_cpu_ms()
    time.sleep(2)
    idle_ms_per_second = (read_cpu_ms() - start_cpu_ms) / 2
    cpu_ms, answers = [], {}
    for index in range(REFRESH_COUNT + 1):
        start_time = end_time - datetime.timedelta(days=7) + index * REFRESH_INTERVAL
        statement = DASHBOARD.format(f"ts >= '{start_time.isoformat()}'") + GROUPING
        start_cpu_ms, start_seconds = read_cpu_ms(), time.monotonic()
        answers[statement] = client.sql(statement).to_arrow()
        cpu_ms.append(read_cpu_ms() - start_cpu_ms - idle_ms_per_second * (time.monotonic() - start_seconds))
    for statement, answer in answers.items():
        assert answer == client.sql(statement, no_index=True).to_arrow(), statement
    first_ms, mean_ms = cpu_ms[0], statistics.mean(cpu_ms[3:])
    print(
        f"first three runs: {first_ms:.0f}, {cpu_ms[1]:.0f} and {cpu_ms[2]:.0f} ms; later refreshes: "
        f"mean {mean_ms:.1f} ms ({mean_ms / first_ms:.1%}), median {statistics.median(cpu_ms[3:]):.1f} ms"
    )


def send_queries(cluster_file: Path, rate: float | None, start_time: float, seconds: float) -> Counter[str]:
    """Sends Poisson arrivals at `rate`, or one query at a time. Counts outcomes after the first third."""
    import restow

    outcomes = []
    with restow.connect(cluster_file, organize=False) as client, ThreadPoolExecutor(256) as pool:

        def send_query() -> None:
            statement = DASHBOARD.format(f"speed_kmh * 2 > {-random.random()}") + GROUPING
            try:
                client.sql(statement, timeout=TIMEOUT_SECONDS).to_arrow()
                outcome = "answered"
            except restow.RestowError as error:
                outcome = type(error).__name__
            if seconds / 3 <= time.time() - start_time < seconds:
                outcomes.append(outcome)

        send_time = start_time
        while send_time < start_time + seconds:
            time.sleep(max(0, send_time - time.time()))
            future = pool.submit(send_query)
            if rate is None:
                future.result()
            send_time = time.time() if rate is None else send_time + random.expovariate(rate)
    return Counter(outcomes)


def measure_rate(cluster_file: Path, client_count: int, rate: float | None, seconds: float) -> float:
    """Prints the outcomes of each second, and returns the answers among them."""
    start_time = time.time() + STARTUP_SECONDS
    arguments = cluster_file, rate and rate / client_count, start_time, seconds
    cpu_microseconds = []
    with ProcessPoolExecutor(client_count, multiprocessing.get_context("spawn")) as pool:
        futures = [pool.submit(send_queries, *arguments) for _ in range(client_count)]
        for sample_time in (start_time + seconds / 3, start_time + seconds):
            time.sleep(max(0, sample_time - time.time()))
            cpu_microseconds.append(read_cpu_microseconds(read_node_process_ids(cluster_file)))
        counts = sum((future.result() for future in futures), Counter[str]())
    counted_seconds = seconds * 2 / 3
    rates = {outcome: round(count / counted_seconds, 1) for outcome, count in counts.items()}
    core_count = (cpu_microseconds[1] - cpu_microseconds[0]) / 1e6 / counted_seconds
    load = f"{rate:.0f} a second" if rate else "closed loop"
    print(f"{client_count} clients, {load}: {rates}, on {core_count:.1f} cores", flush=True)
    return rates.get("answered", 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=BENCH_DIRECTORY.parent, help="with a release build")
    parser.add_argument("--rows", type=int, default=36_000_000, help="at 4 million a day")
    parser.add_argument("--nodes", default="6")
    parser.add_argument("--base-port", default="6900")
    parser.add_argument("--seconds", type=float, default=15, help="of each load; 0 skips the overload")
    arguments = parser.parse_args()
    binary = arguments.checkout / "target/release/restow"
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stage_package(arguments.checkout, directory)
        import restow

        options = "--nodes", arguments.nodes, "--base-port", arguments.base_port
        cluster_file = start_cluster(stack, binary, directory / "cluster", *options)
        client = stack.enter_context(restow.connect(cluster_file, organize=False))
        load_rows(client, binary, arguments.rows)
        measure_refreshes(client, read_node_process_ids(cluster_file))
        if arguments.seconds:
            peak_rate = measure_rate(cluster_file, 8, None, arguments.seconds / 2)
            for client_count in (2, 8):
                rate = measure_rate(cluster_file, client_count, 5 * peak_rate, arguments.seconds)
                print(f"{rate / peak_rate:.0%} of the closed loop's rate")


if __name__ == "__main__":
    main()
