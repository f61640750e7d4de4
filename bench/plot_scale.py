"""Draws the scaling plots from the JSON reports of `restow-bench scale`, one for each cluster size."""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

FINAL_TRIAL_COUNT = 4


def count_nodes(report: dict[str, Any]) -> int:
    return len(report["trials"][-1]["nodes"])


def draw_throughput(axes: Any, reports: list[dict[str, Any]]) -> None:
    for report in reports:
        rates = [trial["answered_rate"] for trial in report["trials"][-FINAL_TRIAL_COUNT:]]
        axes.scatter([count_nodes(report)] * len(rates), rates, s=18, color="C0")
    node_counts = [count_nodes(report) for report in reports]
    rate_per_node = max(trial["answered_rate"] for trial in reports[0]["trials"]) / node_counts[0]
    axes.plot(
        node_counts, [rate_per_node * count for count in node_counts], "--", color="gray", label="linear"
    )
    axes.set(xscale="log", yscale="log", xlabel="live nodes", ylabel="queries/s")
    axes.set_xticks(node_counts, node_counts)
    axes.set_title(f"Throughput in the last {FINAL_TRIAL_COUNT} trials")
    axes.legend()


def draw_organization(axes: Any, report: dict[str, Any]) -> None:
    for kind in ("region", "lookup", "aggregate"):
        row_counts = [trial["operations"][kind]["mean_rows_scanned"] for trial in report["trials"]]
        axes.plot(range(1, len(row_counts) + 1), row_counts, marker="o", markersize=3, label=kind)
    axes.set(
        yscale="log", xlabel=f"trial of {report['options']['duration']}", ylabel="rows scanned per query"
    )
    axes.set_title(f"Self-organization on {count_nodes(report)} nodes")
    axes.legend()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    reports = sorted((json.loads(path.read_text()) for path in arguments.reports), key=count_nodes)
    figure, (left, right) = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
    draw_throughput(left, reports)
    draw_organization(right, reports[-1])
    figure.savefig(arguments.image, dpi=100)


if __name__ == "__main__":
    main()
