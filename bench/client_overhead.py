"""Times a tiny and a 10-million-row result through each client, against the Rust client.

Needs the installed package restow; see docs/python.md. Starts its own cluster, and checks every row count.
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sized
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

import restow

ROW_COUNT = 10_000_000
STARTUP_TIMEOUT_SECONDS = 60

# Runs a statement a number of times, and returns its row count and the seconds of each run.
Timer = Callable[[str, int], tuple[int, list[float]]]


class Case(NamedTuple):
    statement: str
    row_count: int
    runs_per_round: int


CASES = {
    "tiny": Case("SELECT ts, lat, lon FROM tiny", 10, 200),
    "large": Case("SELECT ts, shipment_id, carrier, lat, lon, temperature_c FROM large", ROW_COUNT, 1),
}


@contextmanager
def start_cluster(binary: Path, directory: Path) -> Iterator[Path]:
    cluster_file = directory / "cluster.json"
    command = [str(binary), "cluster", "up", "--nodes", "3", "--data-dir", str(directory), "--no-merge"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
            while not cluster_file.exists():
                if supervisor.poll() is not None or time.monotonic() > deadline:
                    raise SystemExit(f"the cluster did not start within {STARTUP_TIMEOUT_SECONDS} s")
                time.sleep(0.05)
            yield cluster_file
        finally:
            supervisor.terminate()


@contextmanager
def start_rust_timer(program: Path, cluster_file: Path) -> Iterator[Timer]:
    pipe = subprocess.PIPE
    with subprocess.Popen([program, cluster_file], stdin=pipe, stdout=pipe, text=True) as process:

        def time_runs(statement: str, run_count: int) -> tuple[int, list[float]]:
            assert process.stdin and process.stdout
            print(run_count, statement, file=process.stdin, flush=True)
            row_count, *durations = process.stdout.readline().split()
            return int(row_count), list(map(float, durations))

        yield time_runs


def create_timer(fetch_table: Callable[[str], Sized]) -> Timer:
    """Like the Rust timer, it leaves out the time to free the rows."""

    def time_runs(statement: str, run_count: int) -> tuple[int, list[float]]:
        row_count, durations = 0, []
        for _ in range(run_count):
            start = time.perf_counter()
            table = fetch_table(statement)
            durations.append(time.perf_counter() - start)
            row_count = len(table)
            del table
        return row_count, durations

    return time_runs


def compare_clients(name: str, case: Case, timers: dict[str, Timer], round_count: int) -> None:
    """Alternates the clients, after one round of warm-up. The first client is the baseline."""
    medians: dict[str, list[float]] = {client: [] for client in timers}
    for _ in range(round_count + 1):
        for client, time_runs in timers.items():
            row_count, durations = time_runs(case.statement, case.runs_per_round)
            if row_count != case.row_count:
                raise SystemExit(f"{client} returned {row_count} rows, expected {case.row_count}")
            medians[client].append(statistics.median(durations) * 1e3)
    baseline = statistics.median(next(iter(medians.values()))[1:])
    for client, (_, *values) in medians.items():
        median = statistics.median(values)
        print(
            f"{name:5} {client:7} {median:9.3f} ms (rounds {min(values):.3f} to {max(values):.3f}), "
            f"{median - baseline:+.3f} ms, {median / baseline - 1:+.1%}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/restow"))
    parser.add_argument("--rust-timer", type=Path, default=Path("target/release/examples/time_query"))
    parser.add_argument("--rounds", type=int, default=15)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster_file = stack.enter_context(start_cluster(arguments.binary, directory / "cluster"))
        client = stack.enter_context(restow.connect(cluster_file, organize=False))
        for name, case in CASES.items():
            path = directory / f"{name}.arrow"
            command = [arguments.binary, "generate", "--rows", str(case.row_count), "--output", path]
            subprocess.run(command, check=True)
            client.append(name, path, create=True)
            path.unlink()
        timers = {
            "rust": stack.enter_context(start_rust_timer(arguments.rust_timer, cluster_file)),
            "python": create_timer(lambda statement: client.sql(statement).to_arrow()),
        }
        for name, case in CASES.items():
            compare_clients(name, case, timers, arguments.rounds)


if __name__ == "__main__":
    main()
