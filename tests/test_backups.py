"""A backup or an export that succeeds can be read back, and no later one overwrites it."""

import pyarrow as pa
import pytest
from cluster import INVALID_INPUT

MAX_VALUE_BYTES = 16 << 20


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize(
    ("first", "second"), [("backup", "export"), ("export", "backup"), ("export", "export")]
)
def test_used_directory_is_rejected_and_unchanged(cluster, table_name, tmp_path, first, second):
    for start in (0, 10):
        cluster.append_rows(table_name, pa.table({"k": range(start, start + 10)}), "--container-rows", 10)
    directory = tmp_path / "new" / "files"
    cluster.run_command(first, table_name, directory)
    expected = read_files(directory)
    cluster.run_query(f"CREATE OR REPLACE TABLE {table_name} AS SELECT 1 AS k")
    error = cluster.run_command(second, table_name, directory, expected_code=INVALID_INPUT).stderr.decode()
    assert "use a new directory" in error
    assert read_files(directory) == expected


def test_export_of_one_version_can_be_repeated_and_completed(cluster, table_name, tmp_path):
    for start in (0, 10):
        cluster.append_rows(table_name, pa.table({"k": range(start, start + 10)}), "--container-rows", 10)
    cluster.run_command("export", table_name, tmp_path, "--container", 1)
    cluster.run_command("export", table_name, tmp_path)
    cluster.run_command("import", f"{table_name}_copy", *sorted(tmp_path.iterdir()))
    assert cluster.fetch_column(f"SELECT k FROM {table_name}_copy ORDER BY k") == list(range(20))


def test_largest_row_is_rewritten_indexed_and_restored_after_added_columns(cluster, table_name, tmp_path):
    # With its number and two offsets, the first row has 32 MiB.
    texts = {"a": ["x" * MAX_VALUE_BYTES, "x"], "b": ["y" * (MAX_VALUE_BYTES - 16), "y"]}
    cluster.append_rows(table_name, pa.table({"k": [2, 1], **texts}))
    cluster.run_query(f"ALTER TABLE {table_name} ADD COLUMN added DECIMAL(38, 0)")
    cluster.run_command("recluster", table_name, "--by", "k")
    cluster.run_command("index", table_name, "--column", "k", "--include", "a,b,added")
    cluster.run_command("global-index", "create", table_name, "--key", "k", "--hash")
    cluster.run_command("backup", table_name, tmp_path)
    cluster.run_command("restore", f"{table_name}_copy", tmp_path)
    for name in (table_name, f"{table_name}_copy"):
        assert cluster.fetch_column(f"SELECT length(a) + length(b) FROM {name} WHERE k = 2") == [
            (32 << 20) - 16
        ]
        cluster.run_query(f"DROP TABLE {name}")


def test_views_are_restored_with_their_table(cluster, table_name, tmp_path):
    cluster.append_rows(table_name, pa.table({"k": range(10)}))
    sources = {
        "inner": table_name,
        "outer": f"{table_name}_inner",
        "kept": table_name,
        "other": "(SELECT 9 k)",
    }
    for suffix, source in sources.items():
        cluster.run_command("sql", f"CREATE VIEW {table_name}_{suffix} AS SELECT * FROM {source} WHERE k > 7")
    cluster.run_command("backup", table_name, tmp_path)
    for statement in [
        *(f"DROP VIEW {table_name}_{suffix}" for suffix in ["inner", "outer", "other"]),
        f"CREATE OR REPLACE VIEW {table_name}_kept AS SELECT 1 AS k",
        f"DROP TABLE {table_name}",
    ]:
        cluster.run_command("sql", statement)
    warnings = cluster.run_command("restore", f"{table_name}_copy", tmp_path).stderr.decode()
    assert warnings.count("was not restored: it reads the table by the name") == 3
    [warning] = cluster.run_command("restore", table_name, tmp_path).stderr.decode().splitlines()
    assert f'"{table_name}_kept" already exists' in warning
    assert cluster.fetch_column(f"SELECT k FROM {table_name}_outer ORDER BY k") == [8, 9]
    assert cluster.fetch_column(f"SELECT k FROM {table_name}_kept") == [1]
    cluster.run_command("sql", f"SELECT * FROM {table_name}_other", expected_code=INVALID_INPUT)
