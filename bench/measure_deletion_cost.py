"""Compares the main job's rate with 1% of the rows deleted and 20 deletions a second, and with none.

Two tables have the same rows and appends, and their trials alternate. The nodes have cores of their own,
fewer than the generator has, so that they limit the rate. `restow-bench scale` checks every answer.
"""

import argparse
import json
import math
import os
import subprocess
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import start_cluster

CHANGES_PER_SECOND = 20
DELETED_SHARE = 0.01
# A lower estimate, so that at least DELETED_SHARE is deleted.
SHIPMENT_ROWS = 200
# Enough that the table builds global indexes, as it does at full size.
CONTAINER_COUNT = 400
# Each node takes the bytes that it takes in the main job, which has 120 nodes.
APPEND_ROWS_PER_NODE = 4560 // 120


@dataclass
class Benchmark:
    arguments: argparse.Namespace
    cluster_file: Path

    def run_trials(self, table: str, run: str, trial_count: int, *options: object) -> dict[str, Any]:
        """Returns the report of the last trial. The earlier ones fill the clients' caches."""
        arguments = self.arguments
        report_file = self.cluster_file.with_name("report.json")
        command = [
            *(arguments.release / "restow-bench", "scale", "--cluster", self.cluster_file),
            *("--table", table, "--run", run, "--rows", arguments.rows, "--days", arguments.days),
            *("--container-rows", arguments.rows // CONTAINER_COUNT),
            *("--load-concurrency", 16, "--append-rows", APPEND_ROWS_PER_NODE * arguments.nodes),
            *("--clients", arguments.concurrency, "--duration", f"{arguments.seconds}s"),
            *("--concurrency", ",".join([str(arguments.concurrency)] * trial_count)),
            *("--json", report_file, *options),
        ]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"restow-bench scale failed: {result.stderr[-1000:]}")
        trial: dict[str, Any] = json.loads(report_file.read_text())["trials"][-1]
        return trial

    def measure_deleted_share(self, table: str) -> float:
        command = [
            self.arguments.release / "restow",
            "inspect",
            table,
            "--json",
            "--cluster",
            self.cluster_file,
        ]
        containers = json.loads(subprocess.check_output(command))["containers"]
        deleted_count: int = sum(container["deleted_row_count"] for container in containers)
        live_count: int = sum(container["row_count"] for container in containers)
        return deleted_count / (deleted_count + live_count)

    def measure_rate(self, table: str, run: str, *options: object) -> float:
        deleted_share = self.measure_deleted_share(table)
        trial = self.run_trials(table, run, 2, *options)
        queries = trial["interactive"]
        rate = float(trial["answered_rate"])
        node_cpu_ms = 1e3 * sum(node["cpu_seconds"] for node in trial["nodes"]) / queries["count"]
        line = (
            f"{table:8}{deleted_share:6.2%} deleted: {rate:6.0f}/s, p99 {queries['p99_ms']:.0f} ms, "
            f"{node_cpu_ms * rate / 1e3:.1f} node cores, {node_cpu_ms:.3f} ms each, "
            f"{trial['stored_bytes']['copy_count']} index copies, {queries['miss_count']} failed, "
            f"{trial['verification']['wrong_count']} wrong of {trial['verification']['checked_count']}"
        )
        if deletions := trial["operations"].get("deletion"):
            line += "; {count} deletions, p50 {p50_ms:.0f} ms, max {max_ms:.0f} ms".format(**deletions)
        print(line, flush=True)
        return rate

    def compare_rates(self, run: str, change_rate: int) -> None:
        plain_rate = self.measure_rate("plain", run)
        changed_rate = self.measure_rate("changed", run, "--delete-rate", change_rate)
        print(f"{run}: ratio {changed_rate / plain_rate:.3f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=Path, default=Path(__file__).parent.parent / "target/release")
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--days", type=int, default=12)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--node-cores", type=int, default=12)
    parser.add_argument("--concurrency", type=int, default=72)
    parser.add_argument("--seconds", type=int, default=8, help="of each trial")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        os.sched_setaffinity(0, cores[: arguments.node_cores])
        binary = arguments.release / "restow"
        benchmark = Benchmark(
            arguments, start_cluster(stack, binary, Path(directory), "--nodes", str(arguments.nodes))
        )
        os.sched_setaffinity(0, cores[arguments.node_cores :])
        for table in ("plain", "changed"):
            benchmark.run_trials(table, "organize", 3)
        # Each table has learned its own layout, so their rates can differ without any deletion.
        benchmark.compare_rates("control", 0)
        shipment_count = math.ceil(DELETED_SHARE * arguments.rows / SHIPMENT_ROWS / arguments.seconds)
        benchmark.run_trials("plain", "delete", 1)
        benchmark.run_trials("changed", "delete", 1, "--delete-rate", 1, "--delete-shipments", shipment_count)
        benchmark.compare_rates("no-changes", 0)
        for index in range(arguments.rounds):
            benchmark.compare_rates(f"round{index}", CHANGES_PER_SECOND)


if __name__ == "__main__":
    main()
