"""Draws the figures of docs/benchmarks.md from the JSON report of `restow-bench compare`."""

import argparse
import itertools
import json
import statistics
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

NAMES = {"restow": "Restow", "clickhouse": "ClickHouse", "duckdb": "DuckDB"}


def draw_latency(axes: Any, report: dict[str, Any]) -> None:
    for system in report["systems"]:
        trials = [trial for job in system["jobs"] for trial in job["trials"]]
        points = [(trial["pacing"]["rate"], trial["interactive"]["p99_ms"]) for trial in trials]
        finite_points = [point for point in points if point[1] is not None]
        axes.scatter(*zip(*finite_points, strict=True), label=NAMES[system["system"]], s=18)
    axes.axhline(100, color="gray", linestyle="--", linewidth=1)
    axes.set(xscale="log", yscale="log", xlabel="offered queries/s", ylabel="p99, ms")
    axes.set_title("Main job: every open-loop trial")
    axes.legend()


def draw_kinds(axes: Any, report: dict[str, Any]) -> None:
    kinds = list(report["systems"][0]["kinds_alone"])
    width = 0.8 / len(report["systems"])
    for index, system in enumerate(report["systems"]):
        rates = [[compute_rate(trial, kind) for trial in system["kinds_alone"][kind]] for kind in kinds]
        medians = [statistics.median(values) for values in rates]
        below = [median - min(values) for median, values in zip(medians, rates, strict=True)]
        above = [max(values) - median for median, values in zip(medians, rates, strict=True)]
        positions = [position - 0.4 + width * (index + 0.5) for position in range(len(kinds))]
        axes.bar(positions, medians, width, yerr=[below, above])
    axes.set_xticks(range(len(kinds)), [kind.replace("_", " ") for kind in kinds])
    axes.set(yscale="log", ylabel="queries/s")
    axes.set_title("Each kind alone: median and range")


def draw_learning(axes: Any, report: dict[str, Any]) -> None:
    for system in report["systems"]:
        if trials := system["learning"]:
            seconds = list(itertools.accumulate(trial["usage"]["seconds"] for trial in trials))
            axes.plot(seconds, [trial["answered_rate"] for trial in trials])
    axes.set(yscale="log", xlabel="seconds since the first query", ylabel="queries/s, one analyst per core")
    axes.set_title("Restow organizes itself, from arrival order")


def compute_rate(trial: dict[str, Any], kind: str) -> float:
    summary = trial["kinds"][kind]
    return float((summary["count"] - summary["miss_count"]) / trial["usage"]["seconds"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    figure, (left, middle, right) = plt.subplots(1, 3, figsize=(15, 4), layout="constrained")
    draw_latency(left, report)
    draw_kinds(middle, report)
    draw_learning(right, report)
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
