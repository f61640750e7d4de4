"""Lookups by a column whose sample exceeds the limit of a global index's design do not stop organizers."""

import json

import pyarrow as pa
import restow
from cluster import start_cluster

TABLE = "long_key_lookups"


def create_message(key):
    return f"{key % 10} {key} " + "lorem ipsum " * 333


def test_a_table_is_organized_after_lookups_by_long_texts(tmp_path):
    with (
        start_cluster(tmp_path, node_count=6) as cluster,
        restow.connect(cluster.cluster_file, organize=False) as client,
    ):
        # The first container alone exceeds the limit. The others make each lookup ask most nodes.
        for row_count in [10_000] + [10] * 24:
            rows = pa.table({"k": range(row_count), "message": list(map(create_message, range(row_count)))})
            client.append(TABLE, rows, create=True, container_rows=10)
        cluster.run_command("global-index", "create", TABLE, "--key", "k", "--hash", "--include", "k")
        for _ in range(20):
            answer = client.sql(f"SELECT k FROM {TABLE} WHERE message = ?", [create_message(5)]).to_arrow()
            assert answer["k"].to_pylist() == [5] * 25
        cluster.run_command("organize", TABLE)
        report = json.loads(cluster.run_command("inspect", TABLE, "--partitions", "--json").stdout)
        [index] = report["global_indexes"]
        assert any(len(partition["copies"]) > 1 for partition in index["partitions"])


def test_lookups_by_long_texts_do_not_prevent_an_index_on_another_column(tmp_path):
    with (
        start_cluster(tmp_path, node_count=10) as cluster,
        restow.connect(cluster.cluster_file, organize=False) as client,
    ):
        # With 61 containers on 10 nodes, no three nodes hold them all, so nodes record every lookup.
        for row_count in [10_000] + [10] * 60:
            rows = pa.table({"k": range(row_count), "message": list(map(create_message, range(row_count)))})
            client.append(TABLE, rows, create=True, container_rows=10)
        # The lookups by `message` cost more, so a review tries their class first.
        for _ in range(20):
            client.sql(f"SELECT k FROM {TABLE} WHERE message = ?", [create_message(5)]).to_arrow()
            client.sql(f"SELECT k FROM {TABLE} WHERE k = 5").to_arrow()
        # On a loaded machine, the reports of one review can time out.
        for _ in range(5):
            cluster.run_command("organize", TABLE)
            report = json.loads(cluster.run_command("inspect", TABLE, "--partitions", "--json").stdout)
            if report["global_indexes"]:
                break
        assert len(report["global_indexes"]) == 1
