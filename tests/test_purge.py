"""Purges: no file of a node keeps a deleted value, and no answer changes."""

import json
import os
import signal
import subprocess

import numpy as np
import pyarrow as pa
import pytest
import restow
from cluster import start_cluster, wait_until

UNAVAILABLE = 6
# The least and the greatest name, so that bounds have them too. No compression finds a repetition in them.
DELETED = "!q7Zk2Wx9Lm4Tv8R"
OVERWRITTEN = "~h3Jn6Bc1Yd5Gs0P"
ROW_COUNT = 120_000


def list_directories_with(cluster, value):
    """Returns the entries of the nodes' data directories under which a file has `value`."""
    paths = [path for path in (cluster.directory / "data").glob("*/**/*") if path.is_file()]
    value = value.encode() if isinstance(value, str) else value
    directories = set()
    for path in paths:
        try:
            if value in path.read_bytes():
                directories.add(path.relative_to(cluster.directory / "data").parts[1])
        except FileNotFoundError:
            pass
    return directories


def create_drivers(cluster):
    for start in range(0, ROW_COUNT, ROW_COUNT // 4):
        keys = range(start, start + ROW_COUNT // 4)
        special_names = {7: DELETED, ROW_COUNT - 7: OVERWRITTEN}
        names = [special_names.get(key, f"driver {key * 7919 % 1000003}") for key in keys]
        # Small segments of partitions have no file.
        readings = np.random.default_rng(start).random((8, len(keys)))
        columns = {"key": keys, "name": names, "x": [float(key % 97) for key in keys]}
        rows = pa.table(columns | {f"reading_{index}": values for index, values in enumerate(readings)})
        cluster.append_rows("drivers", rows, "--container-rows", ROW_COUNT // 2)


def change_drivers(cluster):
    cluster.run_query(f"DELETE FROM drivers WHERE name = '{DELETED}' OR key % 100 = 1")
    cluster.run_query(f"UPDATE drivers SET name = 'anonymous' WHERE key = {ROW_COUNT - 7}")


def test_a_purge_erases_every_file_and_waits_for_a_node_that_is_down(tmp_path):
    query = "SELECT _row_id, * FROM drivers ORDER BY key"
    with start_cluster(tmp_path) as cluster:
        create_drivers(cluster)
        cluster.run_command("index", "drivers", "--column", "name", "--include", "key")
        cluster.run_command("recluster", "drivers", "--by", "x", "--where", f"key < {ROW_COUNT // 4}")
        cluster.run_command("global-index", "create", "drivers", "--key", "name", "--hash")
        wait_until(lambda: list_directories_with(cluster, DELETED) == {"containers", "partitions", "raft"})
        earlier_version = cluster.fetch_statistics(query)["version"]
        node = json.loads(cluster.cluster_file.read_text())["nodes"][2]
        os.kill(node["pid"], signal.SIGKILL)
        change_drivers(cluster)
        expected = cluster.run_query(query)

        failure = cluster.run_command("purge", "drivers", expected_code=UNAVAILABLE)
        assert f'node "{node["name"]}" may still have deleted rows' in failure.stderr.decode()
        with subprocess.Popen(node["command"], stderr=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: subprocess.run(cluster.build_command("purge", "drivers")).returncode == 0)
                for value in [DELETED, OVERWRITTEN]:
                    assert list_directories_with(cluster, value) == set()
                assert cluster.run_query(query) == cluster.run_query(query, "--no-pushdown") == expected
                cluster.run_command("verify", "drivers")
            finally:
                process.terminate()
        with pytest.raises(restow.VersionExpiredError, match="purged"):
            restow.connect(cluster.cluster_file).sql(query, at_version=earlier_version).to_arrow()


def test_nodes_purge_after_the_delay(tmp_path):
    options = ("--version-retention", "1s", "--purge-delay", "1s")
    with start_cluster(tmp_path, merges=True, extra_options=options) as cluster:
        create_drivers(cluster)
        assert list_directories_with(cluster, DELETED) == {"containers", "raft"}
        client = restow.connect(cluster.cluster_file)
        client.sql(f"DELETE FROM drivers WHERE name IN ('{DELETED}', '{OVERWRITTEN}')")
        wait_until(lambda: not any(list_directories_with(cluster, it) for it in [DELETED, OVERWRITTEN]))
        assert cluster.fetch_column("SELECT count(*) FROM drivers") == [ROW_COUNT - 2]


def test_a_purged_table_keeps_its_ids_layout_and_backups(cluster, client, table_name, tmp_path):
    def append_keys(keys):
        rows = pa.table({"key": keys, "x": [float(key % 31) for key in keys], "y": map(float, keys)})
        client.append(table_name, rows, create=True, container_rows=20_000)

    def purge_rows():
        return json.loads(cluster.run_command("purge", table_name, "--json").stdout)["row_count"]

    for start in range(0, 50_000, 10_000):
        append_keys(range(start, start + 10_000))
    cluster.run_command("split", table_name, "--columns", "x,y", "--box=0,0,50,50000")
    cluster.run_command("index", table_name, "--column", "key")
    client.sql(f"DELETE FROM {table_name} WHERE key < 29000 OR key % 10 = 0 OR key >= 49000")
    query = "SELECT _row_id, * FROM {} ORDER BY key"
    expected = cluster.run_query(query.format(table_name))
    assert purge_rows() == 32_000
    assert cluster.run_query(query.format(table_name)) == expected
    counts = f"SELECT count(*), count(x), min(key), max(key) FROM {table_name} WHERE key IS NULL OR key > 0"
    assert [column[0].as_py() for column in cluster.run_query(counts)] == [18_000, 18_000, 29_001, 48_999]

    append_keys(range(50_000, 50_010))
    cluster.run_command("absorb", table_name, "--columns", "x,y")
    client.sql(f"DELETE FROM {table_name} WHERE key IN (30001, 50009)")
    expected = cluster.run_query(query.format(table_name))
    assert len(expected) == 18_008
    cluster.run_command("verify", table_name)
    cluster.run_command("backup", table_name, tmp_path / "backup")
    cluster.run_command("restore", f"{table_name}_restored", tmp_path / "backup")
    assert cluster.run_query(query.format(f"{table_name}_restored")) == expected
    cluster.run_command("verify", f"{table_name}_restored")
    cluster.run_command("export", table_name, tmp_path / "export")
    cluster.run_command("import", f"{table_name}_imported", *(tmp_path / "export").glob("*.restow"))
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}_imported") == [18_008]
    assert purge_rows() == 2


def list_encodings(marker):
    """Returns the first bytes of a number with these low 42 bits: little-endian, and as a signed varint."""
    return [
        marker.to_bytes(6, "little")[:5],
        bytes(marker << 1 >> shift & 0x7F | 0x80 for shift in range(0, 42, 7)),
    ]


def test_a_purge_erases_split_points_tree_bounds_layouts_and_descriptions(tmp_path):
    deleted_marker, kept_marker = 0x2B5_9E37_79B1, 0x1C6_A4A7_935D
    random = np.random.default_rng(1)
    is_deleted = np.arange(ROW_COUNT) % 50 != 0

    def create_bits():
        """As floats, they are from 1,024 to 2^40. Most split points and bounds are those of deleted rows."""
        prefixes = random.integers(0x409 << 10, 0x427 << 10, ROW_COUNT)
        return prefixes << 42 | np.where(is_deleted, deleted_marker, kept_marker)

    columns = {"key": create_bits(), "x": create_bits().view(np.float64), "y": create_bits().view(np.float64)}
    rows = pa.table(columns | {"is_deleted": is_deleted, "number": np.arange(ROW_COUNT)})
    deleted_keys = columns["key"][is_deleted].tolist()
    with start_cluster(tmp_path) as cluster:
        for table in ["indexed", "learned"]:
            cluster.append_rows(table, rows)
        client = restow.connect(cluster.cluster_file, organize=False)
        for key in deleted_keys[:200]:
            # Both bounds are deleted keys. A purge keeps a constant that no row has, even with the marker.
            last_key = max(other_key for other_key in deleted_keys if other_key <= key + (4 << 42))
            client.sql(f"SELECT sum(x) FROM learned WHERE key BETWEEN {key} AND {last_key}").to_arrow()
        cluster.run_command("organize", "learned", "--recurrence", "100000")
        for _ in range(3):
            cluster.run_command(
                "split", "indexed", "--columns", "x,y", f"--box=0,0,{float(columns['x'][1])},1e12"
            )
        cluster.run_command("index", "indexed", "--column", "number", "--where", f"key <> {deleted_keys[0]}")
        cluster.run_command("global-index", "create", "indexed", "--key", "key")
        cluster.run_command("global-index", "create", "indexed", "--key", "x,y", "--include", "number")
        values = [*list_encodings(deleted_marker), str(deleted_keys[0]), repr(float(columns["x"][1]))]
        assert all(list_directories_with(cluster, value) for value in values)

        for table in ["indexed", "learned"]:
            client.sql(f"DELETE FROM {table} WHERE is_deleted")
            cluster.run_command("purge", table)
        cluster.run_command("organize", "learned", "--recurrence", "100000")
        assert [list_directories_with(cluster, value) for value in values] == [set()] * len(values)
        assert all(list_directories_with(cluster, value) for value in list_encodings(kept_marker))
        for condition in [
            f"key BETWEEN 0 AND {deleted_keys[0]}",
            "x BETWEEN 1e4 AND 1e9 AND y BETWEEN 0 AND 1e8",
        ]:
            query = f"SELECT number FROM indexed WHERE {condition} ORDER BY number"
            assert cluster.fetch_column(query) == cluster.fetch_column(query, "--no-index") != []
        indexes = json.loads(cluster.run_command("inspect", "indexed", "--json").stdout)["global_indexes"]
        assert [{partition["state"] for partition in it["partitions"]} for it in indexes] == [{"serving"}] * 2
        cluster.run_command("verify", "indexed")


def test_a_purge_erases_a_dropped_column_from_blocks_and_every_kind_of_index(tmp_path):
    query = "SELECT _row_id, * FROM drivers WHERE key BETWEEN 100 AND 50000 ORDER BY key"
    with start_cluster(tmp_path) as cluster:
        create_drivers(cluster)
        cluster.run_command(
            "split", "drivers", "--columns", "x,reading_0", "--box=0,0,9,1", "--where", "key > 70000"
        )
        cluster.run_command("index", "drivers", "--column", "name")
        cluster.run_command("index", "drivers", "--column", "key", "--include", "name,reading_1")
        cluster.run_command("global-index", "create", "drivers", "--key", "name", "--hash")
        cluster.run_command("global-index", "create", "drivers", "--key", "key")
        expected = cluster.run_query(query).drop_columns(["name", "x"])
        cluster.run_query("ALTER TABLE drivers DROP COLUMN name, DROP COLUMN x")
        assert cluster.run_query(query) == expected
        # It leaves the old indexes' entries behind.
        cluster.run_command("recluster", "drivers", "--by", "reading_2", "--where", "key < 10")
        assert "containers" in list_directories_with(cluster, DELETED)

        cluster.run_command("purge", "drivers")
        assert not any(list_directories_with(cluster, value) for value in [DELETED, OVERWRITTEN])
        assert cluster.run_query(query) == cluster.run_query(query, "--no-index") == expected
        report = json.loads(cluster.run_command("inspect", "drivers", "--json").stdout)
        [index] = report["global_indexes"]
        assert index["is_serving"] and index["columns"] == expected.column_names[1:]
        indexes = [index for container in report["containers"] for index in container["indexes"]]
        assert [(it["kind"], it["columns"]) for it in indexes] == [("covering", ["key", "reading_1"])] * 2
        cluster.run_command("verify", "drivers")


def test_nodes_purge_a_dropped_column_after_the_delay(tmp_path):
    options = ("--version-retention", "1s", "--purge-delay", "1s")
    with start_cluster(tmp_path, merges=True, extra_options=options) as cluster:
        create_drivers(cluster)
        cluster.run_query("ALTER TABLE drivers DROP COLUMN name")
        wait_until(lambda: not any(list_directories_with(cluster, it) for it in [DELETED, OVERWRITTEN]))
        assert cluster.fetch_column("SELECT count(x) FROM drivers") == [ROW_COUNT]
