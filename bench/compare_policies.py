"""Compares the rows that fresh queries scan after each of the advisor's policies, on one day of telemetry.

Usage: compare_policies.py RESTOW_BINARY
"""

import csv
import json
import random
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from measure_costs import ROW_COUNT, Cluster

QUERY_COUNT = 40
Row = dict[str, str]


def create_box(row: Row, radius: float) -> str:
    lat, lon = float(row["lat"]), float(row["lon"])
    return f"lat BETWEEN {lat - radius} AND {lat + radius} AND lon BETWEEN {lon - radius} AND {lon + radius}"


def create_hour(row: Row) -> str:
    return f"ts >= '{row['ts'][:13]}:00:00Z' AND ts <= '{row['ts'][:13]}:59:59Z'"


WORKLOADS: dict[str, Callable[[Row], str]] = {
    "box": lambda row: create_box(row, 0.15),
    "box and hour": lambda row: f"{create_box(row, 1.0)} AND {create_hour(row)}",
    "box and carrier": lambda row: f"{create_box(row, 0.5)} AND carrier = '{row['carrier']}'",
    "customer and hour": lambda row: f"customer_id = {row['customer_id']} AND {create_hour(row)}",
}


def run_queries(cluster: Cluster, table: str, predicates: list[str]) -> float:
    """Returns the mean rows scanned."""
    scans = (f"SELECT count(*) FROM {table} WHERE {predicate}" for predicate in predicates)
    cluster.run_command("sql", " UNION ALL ".join(scans), "--stats", "stats.json")
    return float(json.loads((cluster.directory / "stats.json").read_text())["rows_scanned"]) / len(predicates)


def compare_policies(cluster: Cluster) -> None:
    cluster.run_command("generate", "--rows", str(ROW_COUNT), "--devices", "23148", "--output", "t.arrow")
    cluster.run_command("append", "t", "t.arrow", "--create")
    is_moving = "status = 'in_transit' AND lat IS NOT NULL"
    sample = f"SELECT * FROM t WHERE _row_id % 997 = 0 AND {is_moving} ORDER BY _row_id"
    cluster.run_command("sql", sample, "--output", "sample.csv")
    rows = list(csv.DictReader((cluster.directory / "sample.csv").read_text().splitlines()))
    random.Random(1).shuffle(rows)
    for position, (name, create_predicate) in enumerate(WORKLOADS.items()):
        recorded, fresh = (
            [create_predicate(row) for row in rows[part::2][:QUERY_COUNT]] for part in range(2)
        )
        for policy in ["cuts", "quad-tree"]:
            table = f"t{position}_{policy[:4]}"
            cluster.run_command("append", table, "t.arrow", "--create")
            before = run_queries(cluster, table, recorded)
            cluster.run_command("organize", table, "--policy", policy, "--max-index-share", "0")
            print(
                f"{name}, {policy}: {before:.0f} rows, then {run_queries(cluster, table, fresh):.0f}",
                flush=True,
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        local_cluster = Cluster(str(Path(sys.argv[1]).resolve()), Path(temporary_directory))
        try:
            compare_policies(local_cluster)
        finally:
            local_cluster.stop()
