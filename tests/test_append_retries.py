"""A retry of `restow append` with the same id duplicates no rows, whatever has happened to its files."""

import json
import subprocess

import pyarrow as pa
import pytest
import restow
from cluster import INVALID_INPUT, TIMEOUT_SECONDS


@pytest.fixture
def append_files(cluster, table_name):
    """Returns a function that appends one file per value, under new names, and returns the table's values."""

    def run_append(values, expected_code=0):
        directory = cluster.create_path("")
        directory.mkdir()
        paths = [directory / f"{index}.csv" for index in range(len(values))]
        for path, value in zip(paths, values, strict=True):
            path.write_text(f"id\n{value}\n")
        cluster.run_command("append", table_name, *paths, "--id", "load", expected_code=expected_code)
        return cluster.fetch_column(f"SELECT id FROM {table_name} ORDER BY id")

    cluster.run_command(
        "sql", f"CREATE TABLE {table_name} (id BIGINT) WITH (write_streams = 3, container_rows = 2)"
    )
    return run_append


def test_a_retry_appends_only_the_new_files(append_files):
    assert append_files([2, 4]) == [2, 4]
    assert append_files([1, 2, 3, 4, 5]) == [1, 2, 3, 4, 5]
    assert append_files([5, 4, 3, 2, 1]) == [1, 2, 3, 4, 5]
    assert append_files([3, 5]) == [1, 2, 3, 4, 5]


def test_a_retry_completes_a_run_in_which_files_failed(append_files):
    assert append_files(["bad", "bad", 3], INVALID_INPUT) == [3]
    assert append_files([3]) == [3]
    assert append_files([1, 2, 3]) == [1, 2, 3]


def test_files_with_equal_rows_count_separately(append_files):
    assert append_files([1, 1]) == [1, 1]
    assert append_files([1, 1]) == [1, 1]


def test_a_file_that_may_be_an_earlier_one_with_more_rows_is_rejected(append_files):
    assert append_files([1, 2]) == [1, 2]
    assert append_files([0, 1, "2\n3"], INVALID_INPUT) == [1, 2]


def test_the_ids_of_a_first_run_follow_the_order_of_its_files(cluster, client, table_name, tmp_path):
    """Earlier releases stored these ids too."""
    paths = [tmp_path / f"{value}.csv" for value in (1, 2)]
    for path in paths:
        path.write_text(f"id\n{path.stem}\n")
    client.append(table_name, paths[1], id="load/1", create=True)
    report = json.loads(cluster.run_command("append", table_name, *paths, "--id", "load", "--json").stdout)
    assert [item["id"] for item in report["items"]] == ["load/0", "load/1"]
    assert cluster.fetch_column(f"SELECT id FROM {table_name} ORDER BY id") == [1, 2]


@pytest.mark.parametrize("header", ["old_name,other", "new_name,other"])
def test_a_retry_after_a_column_rename_gets_the_first_receipt(cluster, client, table_name, tmp_path, header):
    path = tmp_path / "rows.csv"
    arguments = ["append", table_name, path, "--json", "--id"]
    path.write_text("old_name,other\n1,2\n")
    version = json.loads(cluster.run_command(*arguments, "load", "--create").stdout)["version"]
    cluster.run_command("sql", f"ALTER TABLE {table_name} RENAME COLUMN old_name TO new_name")
    cluster.run_command("sql", f"ALTER TABLE {table_name} ADD COLUMN later BIGINT")
    cluster.run_command(*arguments, "another", expected_code=INVALID_INPUT)
    path.write_text(f"{header}\n1,2\n")
    assert json.loads(cluster.run_command(*arguments, "load").stdout)["version"] == version
    for data in [path, pa.table([[1], [2]], header.split(","))]:
        assert client.append(table_name, data, id="load/0").version == version
    path.write_text(f"{header}\n1,3\n")
    cluster.run_command(*arguments, "load", expected_code=INVALID_INPUT)
    assert cluster.fetch_column(f"SELECT new_name FROM {table_name}") == [1]


@pytest.mark.parametrize("options", [[], ["--ignore-unknown-columns"]])
@pytest.mark.parametrize("name", ["old_name", "new_name"])
@pytest.mark.parametrize("template", ["NAME,other\n1,2\n", '{"NAME": 1, "other": 2}\n'], ids=["csv", "json"])
def test_a_piped_retry_after_a_column_rename_gets_the_first_receipt(
    cluster, table_name, name, options, template
):
    def append_text(column_name):
        command = cluster.build_command("append", table_name, "-", "--json", "--id", "load", *options)
        text = template.replace("NAME", column_name).encode()
        return json.loads(subprocess.check_output(command, input=text, timeout=TIMEOUT_SECONDS))["version"]

    cluster.run_command("sql", f"CREATE TABLE {table_name} (old_name BIGINT, other BIGINT)")
    version = append_text("old_name")
    cluster.run_command("sql", f"ALTER TABLE {table_name} RENAME COLUMN old_name TO new_name")
    assert append_text(name) == version
    assert cluster.fetch_column(f"SELECT new_name FROM {table_name}") == [1]


SWAP = ["RENAME COLUMN lat TO swapped", "RENAME COLUMN lon TO lat", "RENAME COLUMN swapped TO lon"]


@pytest.mark.parametrize("earlier_changes", [[], SWAP], ids=["unchanged", "swapped"])
@pytest.mark.parametrize(
    "changes",
    [[], SWAP, ["RENAME COLUMN weight TO old_weight", "ADD COLUMN weight DOUBLE"], ["ADD COLUMN note TEXT"]],
    ids=["none", "swap", "reuse", "ignored"],
)
def test_a_retry_keeps_the_meaning_of_its_column_names(
    cluster, client, table_name, tmp_path, earlier_changes, changes
):
    def append_inputs(weight):
        rows = pa.table({"lat": [53.5], "lon": [10.5], "weight": [weight]})
        (tmp_path / "rows.csv").write_text(f"lat,lon,weight,note\n53.5,10.5,{weight},a\n")
        (tmp_path / "rows.jsonl").write_text(json.dumps(rows.to_pylist()[0] | {"note": "a"}) + "\n")
        options = {"text_options": restow.TextOptions(ignore_unknown_columns=True)}
        return [
            client.append(table_name, rows, id="rows").version,
            client.append(table_name, tmp_path / "rows.csv", id="csv", **options).version,
            client.append(table_name, tmp_path / "rows.jsonl", id="json", **options).version,
        ]

    def alter_table(changes):
        for change in changes:
            client.sql(f"ALTER TABLE {table_name} {change}")

    client.sql(f"CREATE TABLE {table_name} (lat DOUBLE, lon DOUBLE)")
    alter_table(["ADD COLUMN weight BIGINT", *earlier_changes])
    versions = append_inputs(7)
    alter_table(changes)
    assert append_inputs(7) == versions
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        append_inputs(8)
    # A new id has the current names.
    client.append(table_name, pa.table({"lat": [1.5], "lon": [2.5]}), id="next")
    expected = [1.5, *[10.5 if changes == SWAP else 53.5] * 3]
    assert cluster.fetch_column(f"SELECT lat FROM {table_name} ORDER BY lat") == expected


@pytest.mark.xfail(strict=True, raises=restow.InvalidInputError, reason="a receipt lacks the upload's schema")
def test_a_retry_keeps_the_names_from_before_a_swap_during_its_upload(cluster, client, table_name):
    def swap_during_upload():
        yield rows
        # The upload has begun once the queue of batches has drained.
        yield from [rows.slice(0, 0)] * 10
        for change in SWAP:
            client.sql(f"ALTER TABLE {table_name} {change}")

    rows = pa.table({"lat": [53.5], "lon": [10.5]})
    client.sql(f"CREATE TABLE {table_name} (lat DOUBLE, lon DOUBLE)")
    # With a cached schema, a client would read the batches before it has confirmed that schema.
    with restow.connect(cluster.cluster_file, organize=False) as loader:
        version = loader.append(table_name, swap_during_upload(), id="load").version
        assert loader.append(table_name, rows, id="load").version == version


def test_a_retry_beside_a_slow_run_stores_no_file_twice(cluster, table_name, tmp_path):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (id BIGINT)")
    path = tmp_path / "second.csv"
    path.write_text("id\n2\n")
    command = cluster.build_command("append", table_name, "-", path, "--id", "load")
    first_rows = b"id\n" + b"1\n" * 200_000
    with subprocess.Popen(command, stdin=subprocess.PIPE) as slow_run:
        # The write exceeds the pipe's buffer, so the run has listed the used ids when it returns.
        slow_run.stdin.write(first_rows)
        slow_run.stdin.flush()
        cluster.run_command("append", table_name, path, "--id", "load")
    assert slow_run.returncode == INVALID_INPUT
    assert cluster.fetch_column(f"SELECT id FROM {table_name}") == [2]
    subprocess.run(command, input=first_rows, check=True, timeout=TIMEOUT_SECONDS)
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name} GROUP BY id ORDER BY id") == [200_000, 1]


def test_a_repeated_import_adds_only_the_new_file(cluster, table_name, tmp_path):
    for value in range(3):
        cluster.append_rows(table_name, pa.table({"id": [value]}), "--container-rows", 1)
    cluster.run_command("export", table_name, tmp_path)
    paths = sorted(tmp_path.glob("*.restow"))
    for files in [paths[1:], paths]:
        cluster.run_command("import", f"{table_name}_copy", *files, "--id", "load")
    assert cluster.fetch_column(f"SELECT id FROM {table_name}_copy ORDER BY id") == [0, 1, 2]
