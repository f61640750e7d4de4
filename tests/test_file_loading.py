"""Files, directories and pipes from other writers load whole, and read back unchanged."""

import datetime
import gzip
import math
import re
import subprocess
import time
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
from cluster import INVALID_INPUT, TIMEOUT_SECONDS
from comparison import assert_same_bits, assert_same_values

ORDERS = pa.table({"id": [1, 2, 3], "city": ["Oslo", "Lima", "Pune"]})


@pytest.fixture(params=["command", "python"])
def load_path(request, cluster, table_name):
    """Returns a function that appends a path with one of the clients, and returns the table's rows."""

    def append_path(path):
        if request.param == "python":
            request.getfixturevalue("client").append(table_name, path, create=True)
        else:
            cluster.run_command("append", table_name, path, "--create")
        return cluster.run_query(f"SELECT * FROM {table_name} ORDER BY _row_id")

    return append_path


def encode_rows(rows, format_name):
    sink = pa.BufferOutputStream()
    if format_name == "parquet":
        parquet.write_table(rows, sink)
    elif format_name in ("stream", "file"):
        with getattr(pa.ipc, f"new_{format_name}")(sink, rows.schema) as writer:
            writer.write_table(rows)
    elif format_name == "csv":
        return rows.to_pandas().to_csv().encode()
    else:
        return rows.to_pandas().to_json(orient="records", lines=True).encode()
    return sink.getvalue().to_pybytes()


def append_from_pipe(cluster, table_name, contents):
    command = cluster.build_command("append", table_name, "-", "--create")
    return subprocess.run(command, input=contents, capture_output=True, timeout=TIMEOUT_SECONDS)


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


def test_types_that_tables_lack_are_stored_as_text_or_seconds(load_path, tmp_path):
    columns = {
        "nothing": (pa.nulls(2), None),
        "time": (pa.array([29_730_000_500, None], pa.time64("us")), "08:15:30.000500"),
        "duration": (pa.array([-42_001, None], pa.duration("ms")), Decimal("-42.001")),
        "lists": (pa.array([[[1.5, math.nan, None]], None]), '[[1.5,"NaN",null]]'),
        "struct": (pa.array([{"a": 'x"', "b": None, "c": [True]}, None]), '{"a":"x\\"","b":null,"c":[true]}'),
        "map": (pa.array([[("floor", 1)], None], pa.map_(pa.string(), pa.int8())), '{"floor":1}'),
        "int_map": (
            pa.array([[(7, "a"), (8, None)], None], pa.map_(pa.int8(), pa.string())),
            '{"7":"a","8":null}',
        ),
        "vector": (pa.array([[1, 2], [3, 4]], pa.list_(pa.int8(), 2)), [1, 2]),
    }
    parquet.write_table(pa.table({name: array for name, (array, _) in columns.items()}), tmp_path / "rows")
    assert load_path(tmp_path / "rows").to_pylist() == [
        {name: expected for name, (_, expected) in columns.items()},
        dict.fromkeys(columns) | {"vector": [3, 4]},
    ]


@pytest.mark.parametrize("value", ["INTERVAL 1 MONTH", "[INTERVAL 1 MONTH]"])
def test_an_unsupported_type_is_rejected_by_name(cluster, engine, tmp_path, value):
    engine.execute(f"COPY (SELECT {value} AS term) TO '{tmp_path / 'rows.parquet'}'")
    arguments = ("append", "intervals", tmp_path / "rows.parquet", "--create")
    assert b'"term"' in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr


@pytest.mark.parametrize("format_name", ["csv", "jsonl", "parquet", "stream"])
@pytest.mark.parametrize("codec", ["gzip", "zstd"])
def test_every_frame_of_a_compressed_file_loads(load_path, tmp_path, format_name, codec):
    contents = encode_rows(ORDERS, format_name)
    frames = [pa.compress(part, codec, asbytes=True) for part in (contents[:12], contents[12:])]
    (tmp_path / "rows").write_bytes(b"".join(frames))
    assert load_path(tmp_path / "rows") == ORDERS


@pytest.mark.parametrize("format_name", ["parquet", "file", "stream"])
def test_a_complete_pipe_loads(cluster, table_name, format_name):
    assert append_from_pipe(cluster, table_name, encode_rows(ORDERS, format_name)).returncode == 0
    assert cluster.run_query(f"SELECT * FROM {table_name} ORDER BY id") == ORDERS


def test_a_truncated_or_concatenated_pipe_appends_nothing(cluster, table_name):
    cluster.append_rows(table_name, ORDERS.slice(0, 0))
    stream, text = encode_rows(ORDERS, "stream"), encode_rows(ORDERS, "csv")
    truncated = [stream[:-length] for length in (1, 4, 6, 8, 9)]
    truncated += [
        gzip.compress(text)[:-4],
        pa.compress(text, "zstd", asbytes=True)[:-4],
        gzip.compress(stream)[:-4],
    ]
    for contents in [*truncated, stream + stream]:
        assert append_from_pipe(cluster, table_name, contents).returncode == INVALID_INPUT
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [0]


def test_a_partitioned_directory_loads_with_its_partition_columns(load_path, tmp_path):
    days = [datetime.date(2027, 1, 1), datetime.date(2027, 1, 2), None]
    rows = pa.table({"id": [1, 2, 3], "day": days, "zone": ["01", "a/b=ö", "7"], "hour": [5, 12, 23]})
    parquet.write_to_dataset(rows, tmp_path / "rows", partition_cols=["day", "zone", "hour"])
    (tmp_path / "rows/_SUCCESS").touch()
    (tmp_path / "rows/.part-0.crc").write_bytes(b"crc\0")
    assert load_path(tmp_path / "rows") == rows


@pytest.mark.parametrize("format_name", ["csv", "jsonl", "parquet"])
def test_listed_files_get_the_columns_of_their_paths(cluster, table_name, tmp_path, format_name):
    paths = [tmp_path / f"shard={shard}/rows" for shard in (7, 8)]
    for path in paths:
        path.parent.mkdir()
        path.write_bytes(encode_rows(ORDERS, format_name))
    cluster.run_command("append", table_name, *paths, "--create")
    assert cluster.fetch_column(f"SELECT shard FROM {table_name} ORDER BY _row_id") == [7] * 3 + [8] * 3

    cluster.append_rows(f"{table_name}_plain", ORDERS)
    arguments = ("append", f"{table_name}_plain", paths[0])
    assert b'"shard"' in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr
    cluster.run_command(*arguments, "--ignore-unknown-columns")


def test_a_directory_with_a_bad_file_or_a_transaction_log_appends_nothing(cluster, table_name, tmp_path):
    arguments = ("append", table_name, tmp_path, "--create")
    assert b"no files" in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr
    (tmp_path / "a.parquet").write_bytes(encode_rows(ORDERS, "parquet"))
    (tmp_path / "b.parquet").write_bytes(encode_rows(ORDERS, "parquet")[:-9])
    assert b"b.parquet" in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr
    (tmp_path / "b.parquet").unlink()
    (tmp_path / "_delta_log").mkdir()
    assert b"_delta_log" in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [0]


def test_int96_timestamps_keep_their_range_and_precision(load_path, tmp_path):
    distant = [datetime.datetime(9999, 12, 31, 23, 59, 59, 999_999), datetime.datetime(1, 1, 1)]
    nested = [[value] for value in distant]
    rows = pa.table(
        {"nested": nested, "distant": distant, "precise": pa.array([1, None], pa.timestamp("ns"))}
    )
    parquet.write_table(rows, tmp_path / "rows", use_deprecated_int96_timestamps=True, store_schema=False)
    assert load_path(tmp_path / "rows") == rows


@pytest.mark.parametrize("encoding", ["dictionary", "prefix", "arrow"])
def test_repeated_long_values_load_in_bounded_memory(cluster, table_name, tmp_path, encoding):
    row_count, path = 12_000, tmp_path / "rows"
    rows = pa.table({"note": pa.DictionaryArray.from_arrays(pa.repeat(0, row_count), ["x" * 100_000])})
    if encoding == "arrow":
        path.write_bytes(encode_rows(rows, "file"))
    elif encoding == "prefix":
        chunk = rows["note"].slice(0, 100).cast(pa.string()).chunk(0)
        rows = pa.table({"note": pa.chunked_array([chunk] * (row_count // 100))})
        parquet.write_table(rows, path, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY")
    else:
        parquet.write_table(rows, path, store_schema=False)
    process = subprocess.Popen(cluster.build_command("append", table_name, path, "--create"))
    peak_kib = 0
    while process.poll() is None:
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak_kib = max([peak_kib, *map(int, re.findall(r"VmHWM:\s*(\d+)", status))])
        time.sleep(0.01)
    assert process.returncode == 0 and peak_kib < 1 << 20
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [row_count]
