"""Measures the main job on a local cluster with ten times more data than memory, on disks of limited IOPS.

It loads the table, and runs the mix until the organizers have built both global indexes. `restow-bench scale`
checks every answer of the mix, and single queries are compared with scans of the containers. Disk reads are
the requests that the kernel's blkio controller counts.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np
from compare_workloads import BENCH_DIRECTORY, stage_package
from limited_cluster import LimitedCluster, wait_until

TABLE = "telemetry"
MEBIBYTE = 1 << 20
REGION_ROWS_PER_DAY = 3000
MAX_LEARNING_ROUND_COUNT = 12
ROW_COLUMNS = "ts, shipment_id, lat, lon, temperature_c"
SCANNED_COLUMNS = "shipment_id customer_id device_id lat lon speed_kmh temperature_c humidity_pct battery_pct"


class Experiment:
    def __init__(self, cluster: LimitedCluster, arguments: argparse.Namespace):
        self.cluster = cluster
        self.arguments = arguments

    def are_indexes_built(self) -> bool:
        indexes = self.cluster.read_json("inspect", TABLE).get("global_indexes", [])
        partitions = [partition for index in indexes for partition in index["partitions"]]
        return [index["is_serving"] for index in indexes] == [True, True] and all(
            copy["state"] == "built" for partition in partitions for copy in partition["copies"]
        )

    def restart_nodes(self, is_limited: bool) -> None:
        arguments = self.arguments
        self.cluster.stop_nodes()
        os.sync()
        self.cluster.evict_files()
        if is_limited:
            self.cluster.start_nodes(arguments.node_memory_mib * MEBIBYTE)
        else:
            self.cluster.start_nodes(arguments.cached_memory_mib * MEBIBYTE, "--memory-limit", "1GiB")

    def restart_with_indexes(self, is_limited: bool) -> None:
        self.restart_nodes(is_limited)
        wait_until("the global indexes are loaded", self.are_indexes_built, 300)
        if is_limited:
            self.cluster.limit_reads(self.arguments.reads_per_second, self.arguments.read_bytes_per_second)

    def run_trials(self, *options: object) -> list[dict[str, Any]]:
        """Returns the trials of `restow-bench scale`, each with the nodes' usage per second."""
        arguments = self.arguments
        report_file = self.cluster.directory / "report.json"
        report_file.unlink(missing_ok=True)
        command = [self.cluster.binary.with_name("restow-bench"), "scale", "--json", report_file]
        command += ["--cluster", self.cluster.cluster_file, "--run", uuid.uuid4().hex, "--clients", 30]
        command += ["--rows", arguments.rows, "--days", arguments.days, "--container-rows", 1_000_000]
        command += ["--load-concurrency", 6, "--scan-rate", 0, "--append-rate", 3, *options]
        samples: list[tuple[float, Counter[str]]] = []

        def record_sample() -> None:
            samples.append((time.time(), self.cluster.read_usage()))
            time.sleep(0.2)

        with open(self.cluster.directory / "benchmark.log", "a") as log_file, repeat_on_thread(record_sample):
            subprocess.run(list(map(str, command)), stdout=log_file, stderr=log_file, check=True)
        trials = json.loads(report_file.read_text())["trials"] if report_file.exists() else []
        for trial in trials:
            inside = [it for it in samples if 0 <= it[0] - trial["start_unix_seconds"] <= trial["seconds"]]
            (start_time, first), (end_time, last) = inside[0], inside[-1]
            trial["usage"] = {key: (last[key] - first[key]) / (end_time - start_time) for key in last}
            trial["usage"]["heap_bytes"] = last["heap_bytes"]
        return trials

    def print_trials(self, label: str, *options: object) -> None:
        """The first trial only warms the caches, so it is left out unless a query has failed."""
        node_count = len(self.cluster.names)
        trials = self.run_trials(*options, "--duration", f"{self.arguments.trial_seconds}s")
        for trial in trials if trials[0]["interactive"]["miss_count"] else trials[1:]:
            rate, latency, usage = trial["answered_rate"], trial["interactive"], trial["usage"]
            print(
                f"{label}, {trial['only_kind'] or 'mix'}: {rate:.0f}/s, "
                f"p50 {latency['p50_ms'] or np.inf:.1f} ms, "
                f"p99 {latency['p99_ms'] or np.inf:.0f} ms, {latency['miss_count']} failed, "
                f"{trial['verification']['wrong_count']} wrong; "
                f"node: {usage['reads'] / node_count:.0f} reads/s, "
                f"{usage['read_bytes'] / node_count / 1e6:.0f} MB/s, "
                f"heap {usage['heap_bytes'] // node_count // MEBIBYTE} MiB; "
                f"all write {usage['written_bytes'] / 1e6:.1f} MB/s",
                flush=True,
            )

    def print_open_trials(self, label: str, *options: object) -> None:
        self.print_trials(label, "--rate", f"{self.arguments.rate},{self.arguments.rate}", *options)

    def prepare_table(self) -> None:
        self.restart_nodes(is_limited=False)
        self.run_trials()
        start_time = time.monotonic()
        for _ in range(MAX_LEARNING_ROUND_COUNT):
            self.run_trials("--concurrency", 8, "--duration", "15s")
            if self.are_indexes_built():
                break
        wait_until("the global indexes are built", self.are_indexes_built, 300)
        seconds = time.monotonic() - start_time
        self.cluster.wait_until_idle()
        gigabytes = self.cluster.sum_disk_bytes() / len(self.cluster.names) / 1e9
        print(f"indexed within {seconds:.0f} s; {gigabytes:.2f} GB a node", flush=True)

    def measure_closed_loop(self, is_limited: bool) -> None:
        self.restart_with_indexes(is_limited)
        if not is_limited:
            self.cluster.cache_files()
        options = ["--concurrency", ",".join([str(self.arguments.concurrency)] * 3)]
        options += ["--kinds-alone"] if self.arguments.kinds_alone else []
        self.print_trials("limited" if is_limited else "cached", *options)

    def measure_empty_caches(self) -> None:
        """Each query has another period or key, so the nodes' own caches seldom have one of its blocks."""
        import restow

        self.restart_with_indexes(is_limited=False)
        with restow.connect(self.cluster.cluster_file, organize=False) as client:
            queries = create_queries(client, self.arguments.rows // self.arguments.days, self.arguments.days)
        for kind, statements in queries.items():
            self.restart_with_indexes(is_limited=False)
            self.cluster.wait_until_idle()
            usages, answers = [], []
            with restow.connect(self.cluster.cluster_file, organize=False) as client:
                for statement in statements:
                    self.cluster.evict_files()
                    start_usage = self.cluster.read_usage()
                    answers.append(client.sql(statement).to_arrow())
                    usages.append(self.cluster.read_usage() - start_usage)
                for statement, answer in zip(statements, answers, strict=True):
                    expected = client.sql(statement, no_index=True).to_arrow()
                    order = [(name, "ascending") for name in answer.column_names]
                    assert answer.sort_by(order).equals(expected.sort_by(order)), statement
            print(
                f"empty caches, {kind}: {np.mean([len(answer) for answer in answers]):.0f} rows, "
                f"{np.mean([usage['read_bytes'] for usage in usages]) / 1e3:.0f} kB, "
                f"{np.mean([usage['reads'] for usage in usages]):.1f} reads: "
                f"{sorted(usage['reads'] for usage in usages)}",
                flush=True,
            )

    def measure_scan(self) -> None:
        self.restart_with_indexes(is_limited=True)
        self.print_open_trials("without a scan")
        durations = []

        def scan_table() -> None:
            # The constant keeps the nodes from reusing partial aggregates.
            sums = ", ".join(f"max({name} + {random.randrange(1 << 14)})" for name in SCANNED_COLUMNS.split())
            start_time = time.monotonic()
            self.cluster.run_command("sql", f"SELECT {sums} FROM {TABLE}")
            durations.append(round(time.monotonic() - start_time))

        with repeat_on_thread(scan_table):
            self.print_open_trials("beside a scan")
        print(f"the scans took {durations} s", flush=True)

    def measure_writes(self) -> None:
        self.restart_with_indexes(is_limited=True)
        self.print_open_trials("organizing")
        self.cluster.update_config(no_merge=True)
        self.restart_with_indexes(is_limited=True)
        self.cluster.update_config(no_merge=False)
        self.print_open_trials("not organizing", "--no-organize")

    def measure_kills(self) -> None:
        """Each node is killed in the first measured trial, and is back for the next node's trials."""
        for name in self.cluster.names:
            self.restart_with_indexes(is_limited=True)
            timer = threading.Timer(self.arguments.trial_seconds + 5, self.cluster.processes[name].kill)
            timer.start()
            self.print_trials(f"{name} killed", "--rate", ",".join([str(self.arguments.rate)] * 3))
            timer.join()


@contextmanager
def repeat_on_thread(function: Callable[[], None]) -> Iterator[None]:
    is_finished = threading.Event()

    def repeat_function() -> None:
        while not is_finished.is_set():
            function()

    thread = threading.Thread(target=repeat_function)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def create_queries(client: Any, day_rows: int, day_count: int) -> dict[str, list[str]]:
    """Returns lookups, and for every other day a square of about REGION_ROWS_PER_DAY rows without a depot."""
    stride = day_rows * day_count // 400_000 | 1
    statement = (
        f"SELECT ts, shipment_id, lat, lon FROM {TABLE} WHERE _row_id % {stride} = 0 AND lat IS NOT NULL"
    )
    sample = client.sql(f"{statement} ORDER BY 1, 2").to_arrow()
    latitudes, longitudes = sample["lat"].to_numpy(), sample["lon"].to_numpy()
    point_count = len(sample) * REGION_ROWS_PER_DAY // day_rows
    generator = random.Random(1)
    regions: list[str] = []
    while len(regions) < min(day_count // 2, 20):
        row = generator.randrange(len(sample))
        lat, lon = latitudes[row], longitudes[row]
        distances = np.maximum(abs(latitudes - lat), abs(longitudes - lon))
        radius = np.partition(distances, point_count)[point_count]
        if radius > 0 and (distances <= 1.4 * radius).sum() <= 3 * point_count:
            start_time = sample["ts"][0].as_py() + timedelta(days=2 * len(regions) + generator.random())
            regions.append(
                f"lat BETWEEN {lat - radius} AND {lat + radius} "
                f"AND lon BETWEEN {lon - radius} AND {lon + radius} "
                f"AND ts >= '{start_time}' AND ts < '{start_time + timedelta(days=1)}'"
            )
    keys = generator.sample(sample["shipment_id"].to_pylist(), 20)
    return {
        "lookup": [f"SELECT {ROW_COLUMNS}, status FROM {TABLE} WHERE shipment_id = {key}" for key in keys],
        "region": [f"SELECT {ROW_COLUMNS} FROM {TABLE} WHERE {region}" for region in regions],
    }


STEPS: dict[str, Callable[[Experiment], None]] = {
    "prepare": Experiment.prepare_table,
    "cached": lambda experiment: experiment.measure_closed_loop(is_limited=False),
    "limited": lambda experiment: experiment.measure_closed_loop(is_limited=True),
    "empty-caches": Experiment.measure_empty_caches,
    "scan": Experiment.measure_scan,
    "writes": Experiment.measure_writes,
    "kills": Experiment.measure_kills,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("steps", nargs="*", default=list(STEPS), help="what to measure, in this order")
    parser.add_argument("--rows", type=int, default=180_000_000, help="of the table")
    parser.add_argument("--days", type=int, default=45, help="that they span")
    parser.add_argument("--nodes", type=int, default=6, help="of the cluster")
    parser.add_argument("--base-port", type=int, default=7100, help="that of the first node")
    parser.add_argument("--concurrency", type=int, default=32, help="of the closed loop")
    parser.add_argument("--kinds-alone", action="store_true", help="also run it with each kind of query")
    parser.add_argument("--rate", type=int, default=500, help="queries a second of the other trials")
    parser.add_argument("--trial-seconds", type=int, default=10, help="of each trial")
    parser.add_argument(
        "--node-memory-mib", type=int, default=224, help="of a limited node, with its page cache"
    )
    parser.add_argument("--cached-memory-mib", type=int, default=4096, help="the same without the limits")
    parser.add_argument("--reads-per-second", type=int, default=3000, help="of a limited node")
    parser.add_argument("--read-bytes-per-second", type=int, default=125_000_000, help="of a limited node")
    parser.add_argument("--cgroup-root", type=Path, default=Path("/sys/fs/cgroup"), help="of cgroup v1")
    parser.add_argument("--directory", type=Path, help="keeps the cluster's files for the next run")
    parser.add_argument("--checkout", type=Path, default=BENCH_DIRECTORY.parent, help="with a release build")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        temporary_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stage_package(arguments.checkout, temporary_directory)
        directory = arguments.directory or temporary_directory / "cluster"
        directory.mkdir(exist_ok=True)
        binary = arguments.checkout / "target/release/restow"
        cluster = LimitedCluster(
            binary, directory, arguments.nodes, arguments.base_port, arguments.cgroup_root
        )
        stack.callback(cluster.stop_nodes)
        for step in arguments.steps:
            STEPS[step](Experiment(cluster, arguments))


if __name__ == "__main__":
    main()
