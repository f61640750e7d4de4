"""Loads that keep several appends in flight: the Python appender, and one command with many files."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import restow


def read_column(client, query):
    return client.sql(query).to_arrow().column(0).to_pylist()


def test_an_appender_has_read_its_input_when_append_returns(client, table_name, capsys):
    buffer = np.zeros(1000, np.int64)
    with client.open_appender(table_name, create=True, concurrency=4, progress=True) as appender:
        futures = []
        for index in range(20):
            buffer[:] = index
            futures.append(appender.append(pa.table({"n": buffer}), id=f"part-{index}"))
    assert [future.result().id for future in futures] == [f"part-{index}" for index in range(20)]
    assert read_column(client, f"SELECT count(*) FROM {table_name} GROUP BY n") == [1000] * 20
    assert "20 appends, 20,000 rows" in capsys.readouterr().err


def test_an_appender_raises_the_error_of_any_append(client, table_name):
    client.append(table_name, pa.table({"n": [1]}), create=True)
    with pytest.raises(restow.InvalidInputError, match="other"), client.open_appender(table_name) as appender:
        appender.append(pa.table({"n": [2]}))
        appender.append(pa.table({"other": [3]}))
    assert read_column(client, f"SELECT n FROM {table_name}") == [1, 2]


@pytest.mark.parametrize("options", [[], ["--container-rows", "200000"]])
def test_large_files_commit_in_order_and_a_failed_one_leaves_its_id(
    cluster, client, table_name, tmp_path, options
):
    random = np.random.default_rng(1)
    paths = [tmp_path / f"{index}.parquet" for index in range(7)]
    for index, path in enumerate(paths):
        name = "other" if index == 3 else "noise"
        pq.write_table(
            pa.table({"file": np.full(150_000, index), name: random.integers(2**62, size=150_000)}), path
        )
    for _ in range(2):
        result = cluster.run_command(
            "append", table_name, *paths, "--id", "load", "--create", "--json", *options, expected_code=2
        )
        items = json.loads(result.stdout)["items"]
        assert [item["id"] for item in items if item["row_count"]] == [
            f"load/{number}" for number in range(6)
        ]
        query = f"SELECT file FROM {table_name} GROUP BY file HAVING count(*) = 150000 ORDER BY min(_row_id)"
        assert read_column(client, query) == [0, 1, 2, 4, 5, 6]


def test_only_one_fixed_stream_can_become_automatic(cluster, table_name):
    for streams in ["1", "'auto'"]:
        cluster.run_command(
            "sql", f"CREATE OR REPLACE TABLE {table_name} (n BIGINT) WITH (write_streams = {streams})"
        )
        cluster.run_command("sql", f"ALTER TABLE {table_name} SET (write_streams = 'auto')")
    cluster.run_command("sql", f"CREATE OR REPLACE TABLE {table_name} (n BIGINT) WITH (write_streams = 2)")
    assert "only 1 can become" in cluster.get_rejection(
        f"ALTER TABLE {table_name} SET (write_streams = 'auto')"
    )
