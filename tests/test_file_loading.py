"""Parquet files from other writers load with every supported type, and read back unchanged."""

import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
from cluster import INVALID_INPUT
from comparison import assert_same_bits, assert_same_values


@pytest.mark.parametrize("compression", ["none", "snappy", "zstd", "gzip"])
def test_a_pyarrow_file_keeps_its_types_and_bits(cluster, table_name, sample_rows, tmp_path, compression):
    # Parquet has no timestamp in seconds.
    rows = sample_rows.drop_columns("ts_s").slice(0, 9000)
    parquet.write_table(rows, tmp_path / "rows.parquet", compression=compression, row_group_size=2500)
    cluster.run_command("append", table_name, tmp_path / "rows.parquet", "--create")
    assert_same_bits(cluster.run_query(f"SELECT * FROM {table_name} ORDER BY _row_id"), rows, compression)


def test_a_duckdb_file_keeps_its_values(cluster, table_name, oracle, tmp_path):
    oracle.execute(f"COPY sample TO '{tmp_path / 'rows.parquet'}'")
    cluster.run_command("append", table_name, tmp_path / "rows.parquet", "--create")
    actual = cluster.run_query(f"SELECT * FROM {table_name} ORDER BY id")
    assert_same_values(actual, oracle.sql("SELECT * FROM sample ORDER BY id").to_arrow_table(), table_name)


def test_dictionary_and_large_types_load_as_plain_ones(cluster, table_name, tmp_path):
    values = ["b", None, "a"]
    columns = {"coded": pa.array(values).dictionary_encode(), "large": pa.array(values, pa.large_string())}
    parquet.write_table(pa.table(columns), tmp_path / "rows.parquet")
    cluster.run_command("append", table_name, tmp_path / "rows.parquet", "--create")
    assert cluster.run_query(f"SELECT * FROM {table_name} LIMIT 3") == pa.table(
        dict.fromkeys(columns, values)
    )


def test_an_unsupported_type_is_refused_by_name(cluster, table_name, tmp_path):
    parquet.write_table(pa.table({"tags": [[1, 2]]}), tmp_path / "rows.parquet")
    arguments = ("append", table_name, tmp_path / "rows.parquet", "--create")
    assert b'"tags"' in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr
