"""Measures what two global indexes add to the cost of a row, and appends at three times the capacity.

The nodes run on the first --node-cores cores, and the clients on the others. Latencies count from the
scheduled time.
"""

import argparse
import itertools
import math
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from compare_workloads import BENCH_DIRECTORY, read_cpu_microseconds, stage_package
from local_cluster import read_node_process_ids, start_cluster

LOADED_ROW_COUNT = 4_000_000
DEVICE_COUNT = LOADED_ROW_COUNT // 144
CYCLE_MICROSECONDS = 2 * 86_400_000_000
INDEXES = [
    ["--key", "shipment_id", "--hash", "--include", "ts,lat,lon,temperature_c,status"],
    ["--key", "lat,lon", "--include", "ts,shipment_id,temperature_c,carrier"],
]
PRODUCER_COUNT = 4
CLOSED_LOOP_THREAD_COUNT = 8
OPEN_LOOP_THREAD_COUNT = 1000
QUERY_RATE = 200
RECOVERY_SECONDS = 10
STARTUP_SECONDS = 3


class Sample(NamedTuple):
    start_seconds: float
    end_seconds: float
    error: str | None


@dataclass
class Load:
    package_directory: Path
    cluster_file: Path
    row_file: Path
    append_rows: int
    table: str = "indexed"
    start_time: float = 0
    first_index: int = 0


def read_rows(load: Load) -> pa.Table:
    sys.path.insert(0, str(load.package_directory))
    return pa.ipc.open_file(pa.memory_map(str(load.row_file))).read_all()


def run_producer(load: Load, producer: int, offsets: list[float] | None, seconds: float) -> list[Sample]:
    """Sends its share of the appends at `offsets`, or without them keeps a few in flight."""
    rows = read_rows(load)
    import restow

    client = restow.connect(load.cluster_file, organize=False)
    indexes = itertools.count(producer, PRODUCER_COUNT)
    samples = []

    def append_rows(index: int, start_seconds: float) -> None:
        cycle, position = divmod(load.first_index + index, len(rows) // load.append_rows)
        part = rows.slice(position * load.append_rows, load.append_rows)
        shift = pa.scalar((cycle + 1) * CYCLE_MICROSECONDS, pa.duration("us"))
        part = part.set_column(0, "ts", pc.add(part["ts"], shift))
        part = part.set_column(1, "shipment_id", pc.add(part["shipment_id"], (cycle + 1) * 1000))
        error = None
        try:
            client.append(load.table, part)
        except restow.RestowError as cause:
            error = type(cause).__name__
        samples.append(Sample(start_seconds, time.monotonic() - load.start_time, error))

    def append_in_turn(_: int) -> None:
        while (start_seconds := time.monotonic() - load.start_time) < seconds:
            append_rows(next(indexes), start_seconds)

    time.sleep(max(0, load.start_time - time.monotonic()))
    with ThreadPoolExecutor(OPEN_LOOP_THREAD_COUNT) as pool:
        if offsets is None:
            futures = [pool.submit(append_in_turn, index) for index in range(CLOSED_LOOP_THREAD_COUNT)]
        else:
            futures = []
            for index in range(producer, len(offsets), PRODUCER_COUNT):
                time.sleep(max(0, load.start_time + offsets[index] - time.monotonic()))
                futures.append(pool.submit(append_rows, index, offsets[index]))
        for future in futures:
            future.result()
    return samples


def run_queries(load: Load, seconds: float) -> list[Sample]:
    """Looks up keys and regions of any age, and checks the count of the loaded rows among them."""
    rows = read_rows(load)
    import restow

    client = restow.connect(load.cluster_file, organize=False)
    keys, lats, lons = (rows[name].to_numpy() for name in ["shipment_id", "lat", "lon"])
    queries = []
    for row in random.Random(1).sample(list(np.flatnonzero(~np.isnan(lats))[::997]), 60):
        lat, lon = round(lats[row], 2), round(lons[row], 2)
        box = [round(bound, 2) for bound in (lat - 0.05, lat + 0.05, lon - 0.05, lon + 0.05)]
        count = ((lats >= box[0]) & (lats <= box[1]) & (lons >= box[2]) & (lons <= box[3])).sum()
        queries.append((f"shipment_id = {keys[row]}", (keys == keys[row]).sum()))
        if count < 1000:
            queries.append(("lat BETWEEN {} AND {} AND lon BETWEEN {} AND {}".format(*box), count))
    end_time = np.datetime64(pc.max(rows["ts"]).value, "us")
    samples = []

    def run_query(predicate: str, expected: int, start_seconds: float) -> None:
        error = None
        try:
            times = client.sql(f"SELECT ts FROM indexed WHERE {predicate}", timeout=10).to_arrow()["ts"]
            assert (times.to_numpy() <= end_time).sum() == expected, predicate
        except restow.RestowError as cause:
            error = type(cause).__name__
        samples.append(Sample(start_seconds, time.monotonic() - load.start_time, error))

    run_query(*queries[0], 0)
    samples.clear()
    with ThreadPoolExecutor(OPEN_LOOP_THREAD_COUNT) as pool:
        futures = []
        for offset in list_offsets(QUERY_RATE, 0, seconds):
            time.sleep(max(0, load.start_time + offset - time.monotonic()))
            futures.append(pool.submit(run_query, *random.choice(queries), offset))
        for future in futures:
            future.result()
    return samples


def list_offsets(rate: float, start_seconds: float, end_seconds: float) -> list[float]:
    return [start_seconds + index / rate for index in range(int((end_seconds - start_seconds) * rate))]


def run_load(
    load: Load, offsets: list[float] | None, seconds: float, has_queries: bool
) -> tuple[list[Sample], list[Sample]]:
    load.start_time = time.monotonic() + STARTUP_SECONDS
    with ProcessPoolExecutor(PRODUCER_COUNT + 1, multiprocessing.get_context("spawn")) as pool:
        queries = pool.submit(run_queries, load, seconds) if has_queries else None
        producers = [pool.submit(run_producer, load, it, offsets, seconds) for it in range(PRODUCER_COUNT)]
        appends = [sample for producer in producers for sample in producer.result()]
    load.first_index += len(appends)
    return appends, queries.result() if queries else []


def describe_latencies(samples: list[Sample], start_seconds: float = 0, end_seconds: float = math.inf) -> str:
    samples = [it for it in samples if start_seconds <= it.start_seconds < end_seconds]
    latencies = [1000 * (it.end_seconds - it.start_seconds) for it in samples if not it.error]
    errors = [it.error for it in samples if it.error]
    median, p99 = np.percentile(latencies or [math.nan], [50, 99])
    return (
        f"p50 {median:.0f} ms, p99 {p99:.0f} ms, {len(errors)} of {len(samples)} failed {set(errors) or ''}"
    )


def count_commits(appends: list[Sample], start_seconds: float = 0, end_seconds: float = math.inf) -> int:
    return sum(start_seconds <= it.end_seconds < end_seconds and not it.error for it in appends)


def read_written_bytes(process_ids: list[int]) -> int:
    texts = (Path(f"/proc/{process_id}/io").read_text() for process_id in process_ids)
    return sum(int(text.split("\nwrite_bytes: ")[1].split()[0]) for text in texts)


def measure_cost(load: Load, row_rate: float, seconds: float, appended_bytes: int) -> int:
    """Includes the work of the 10 s after the last append. Returns the number of appends."""
    process_ids = read_node_process_ids(load.cluster_file)
    start_microseconds = read_cpu_microseconds(process_ids)
    start_bytes = read_written_bytes(process_ids)
    appends, _ = run_load(load, list_offsets(row_rate / load.append_rows, 0, seconds), seconds, False)
    time.sleep(10)
    count = count_commits(appends)
    microseconds = (read_cpu_microseconds(process_ids) - start_microseconds) / count / load.append_rows
    ratio = (read_written_bytes(process_ids) - start_bytes) / count / appended_bytes
    print(f"{load.table}: {microseconds:.2f} µs a row, {ratio:.1f} bytes written a byte")
    print(f"  appends {describe_latencies(appends)}")
    return count


def measure_overload(load: Load, seconds: float) -> int:
    """Returns the number of committed appends."""
    print(f"queries alone: {describe_latencies(run_load(load, [], 5, True)[1])}")
    peak_appends, queries = run_load(load, None, seconds, True)
    peak_rate = count_commits(peak_appends, seconds / 4, seconds) / (seconds * 3 / 4)
    print(f"peak: {peak_rate * load.append_rows / 1e6:.2f} million rows/s")
    print(f"  queries {describe_latencies(queries)}")
    end_seconds = seconds + RECOVERY_SECONDS
    offsets = list_offsets(3 * peak_rate, 0, seconds) + list_offsets(peak_rate / 2, seconds, end_seconds)
    appends, queries = run_load(load, offsets, end_seconds, True)
    share = count_commits(appends, seconds / 4, seconds) / (seconds * 3 / 4) / peak_rate
    print(f"three times that: {share:.0%} of the peak; appends {describe_latencies(appends, 0, seconds)}")
    print(f"  queries {describe_latencies(queries, 0, seconds)}")
    slow_appends = [it for it in appends if it.error or it.end_seconds - it.start_seconds > 1]
    recovery_seconds = max((it.start_seconds - seconds for it in slow_appends), default=0)
    print(f"half of it: no append fails or takes 1 s from {max(recovery_seconds, 0):.1f} s on")
    print(f"  queries {describe_latencies(queries, seconds)}")
    return count_commits(peak_appends + appends)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", default="12", help="of the cluster")
    parser.add_argument("--node-cores", type=int, default=8, help="that they share")
    parser.add_argument("--memory-limit", default="1536MiB", help="of each node")
    parser.add_argument("--append-rows", type=int, default=45_600, help="of each append")
    parser.add_argument("--row-rate", type=float, default=1.1e6, help="at which the cost is measured")
    parser.add_argument("--seconds", type=float, default=30, help="of that measurement, or 0")
    parser.add_argument(
        "--overload-seconds", type=float, default=20, help="of the peak and the overload, or 0"
    )
    parser.add_argument("--checkout", type=Path, default=BENCH_DIRECTORY.parent, help="with a release build")
    arguments = parser.parse_args()
    binary = arguments.checkout / "target/release/restow"
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stage_package(arguments.checkout, directory)
        import restow

        os.sched_setaffinity(0, cores[: arguments.node_cores])
        options = ["--nodes", arguments.nodes, "--memory-limit", arguments.memory_limit]
        cluster_file = start_cluster(stack, binary, directory / "cluster", *options)
        os.sched_setaffinity(0, cores[arguments.node_cores :] or cores)
        load = Load(directory, cluster_file, directory / "rows.arrow", arguments.append_rows)
        options = ["--rows", str(LOADED_ROW_COUNT), "--devices", str(DEVICE_COUNT), "--format", "arrow"]
        stream = subprocess.run([binary, "generate", *options], check=True, capture_output=True).stdout
        rows = pa.ipc.open_stream(stream).read_all().combine_chunks()
        with pa.ipc.new_file(load.row_file, rows.schema) as writer:
            writer.write_table(rows)
        client = restow.connect(cluster_file, organize=False)
        appended_bytes = client.append("plain", rows.slice(0, load.append_rows), create=True).bytes_written
        client.append("indexed", rows, create=True)
        for options in INDEXES:
            command = [binary, "global-index", "create", "indexed", *options, "--cluster", cluster_file]
            subprocess.run(command, check=True, capture_output=True)

        append_count = 0
        for load.table in ["plain", "indexed"] if arguments.seconds else []:
            append_count = measure_cost(load, arguments.row_rate, arguments.seconds, appended_bytes)
        if arguments.overload_seconds:
            append_count += measure_overload(load, arguments.overload_seconds)
        [[row_count]] = client.sql("SELECT count(*) FROM indexed").to_arrow().to_pydict().values()
        assert row_count == LOADED_ROW_COUNT + append_count * load.append_rows, row_count


if __name__ == "__main__":
    main()
