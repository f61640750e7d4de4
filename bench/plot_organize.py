"""Plots latency over time from the JSON of `restow-bench organize learn`.

Usage: plot_organize.py OUTPUT.svg TITLE=REPORT.json...
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

EVENT_LABELS = ["organizing starts", "the hot region moves"]


def plot_reports(output_path: Path, reports: dict[str, Path]) -> None:
    figure = Figure(figsize=(8, 2.4 * len(reports)), layout="constrained")
    for index, (title, path) in enumerate(reports.items()):
        report = json.loads(path.read_text())
        axes = figure.add_subplot(len(reports), 1, index + 1)
        seconds = [point["end_seconds"] for point in report["timeline"]]
        for field, label in [("p99_ms", "p99"), ("p50_ms", "median")]:
            axes.plot(seconds, [point[field] for point in report["timeline"]], label=label)
        for second, label in zip(report["event_seconds"], EVENT_LABELS, strict=True):
            axes.axvline(second, color="gray", linestyle="--", linewidth=1)
            axes.text(second, 0.02, f" {label}", color="gray", transform=axes.get_xaxis_transform())
        axes.set(title=title, xlabel="seconds", ylabel="latency (ms)", yscale="log")
        axes.legend(loc="upper right")
    figure.savefig(output_path)


if __name__ == "__main__":
    pairs = (argument.split("=", 1) for argument in sys.argv[2:])
    plot_reports(Path(sys.argv[1]), {title: Path(path) for title, path in pairs})
