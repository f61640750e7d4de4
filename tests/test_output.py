"""The output formats and destinations of `restow sql`."""

import csv
import io
import json
import subprocess

import pyarrow.parquet as parquet
import pytest
from cluster import TIMEOUT_SECONDS
from comparison import assert_same_bits

QUERY = (
    "SELECT 1 AS n, 'a,\"b' AS s, NULL::INT AS missing, 'NaN'::DOUBLE AS x, 0.1::REAL AS y, [1, 2] AS list"
)


def test_text_formats(cluster):
    def render_query(format_name: str, query: str = QUERY) -> str:
        return cluster.run_command("sql", query, "--format", format_name).stdout.decode()

    expected_row = {"n": 1, "s": 'a,"b', "missing": None, "x": "NaN", "y": 0.1, "list": [1, 2]}
    assert json.loads(render_query("json")) == [expected_row]
    expected_lines = [list(expected_row), ["1", 'a,"b', "", "NaN", "0.1", "[1,2]"]]
    assert list(csv.reader(io.StringIO(render_query("csv")))) == expected_lines
    assert '| 1 | a,"b | NULL    | NaN | 0.1 | [1, 2] |' in render_query("table")
    empty_query = "SELECT 1 AS n WHERE false"
    assert (render_query("json", empty_query), render_query("csv", empty_query)) == ("[]\n", "n\n")
    assert "| n |" in render_query("table", empty_query)


def test_csv_text_cannot_start_a_formula_unless_exact_text_is_requested(cluster):
    texts = ["=1+1", "@SUM(A1)", "-2+3", "\t+cmd", "-5", "a=b"]
    query = f"""SELECT unnest([{", ".join(f"'{text}'" for text in texts)}]) AS "=x", -1.5 AS n"""

    def render_rows(*options) -> list[list[str]]:
        output = cluster.run_command("sql", query, "--format", "csv", *options).stdout.decode()
        return list(csv.reader(io.StringIO(output)))

    assert render_rows("--exact-text") == [["=x", "n"], *[[text, "-1.5"] for text in texts]]
    escaped = ["'=1+1", "'@SUM(A1)", "'-2+3", "'\t'+cmd", "-5", "a=b"]
    assert render_rows() == [["'=x", "n"], *[[text, "-1.5"] for text in escaped]]


@pytest.mark.parametrize("format_name", ["csv", "tsv"])
def test_no_formula_appears_in_a_spreadsheet_that_expects_another_delimiter(cluster, format_name):
    texts = [f"x{separator}{formula}" for separator in ";\t\n" for formula in ["=1+1", ' "@A1', "-2+3"]]
    query = f"""SELECT 1 AS "a;=b", unnest([{", ".join(f"'{text}'" for text in texts)}]) AS note"""
    output = cluster.run_command("sql", query, "--format", format_name).stdout.decode()
    for delimiter in ",;\t":
        fields = [field for row in csv.reader(io.StringIO(output), delimiter=delimiter) for field in row]
        assert not [field for field in fields if field.lstrip(' "').startswith(tuple("=@+-"))]


def test_csv_distinguishes_null_from_an_empty_string_and_keeps_spaces(cluster):
    def render_query(query):
        return cluster.run_command("sql", query, "--format", "csv").stdout

    assert render_query("SELECT 1 AS id, unnest(['', NULL, ' a']) AS note") == b'id,note\n1,""\n1,\n1," a"\n'
    assert render_query("SELECT unnest(['', NULL]) AS note") == b'note\n""\n\n'
    assert render_query("SELECT unnest([1, NULL]) AS id") == b'id\n1\n""\n'


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o664])
def test_output_keeps_the_mode_of_the_file_that_it_replaces(cluster, tmp_path, mode):
    path = tmp_path / "rows.csv"
    path.write_text("previous")
    path.chmod(mode)
    cluster.run_command("sql", "SELECT 1 AS id", "--output", path)
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("id\n1\n", mode)


def test_stored_rows_are_private_to_their_owner(cluster, numbers, tmp_path):
    cluster.run_command("backup", "numbers", tmp_path / "backup")
    cluster.run_command("export", "numbers", tmp_path / "export")
    copies = [*tmp_path.glob("backup/*"), *tmp_path.glob("export/*")]
    assert len(copies) >= 3 and {path.stat().st_mode & 0o777 for path in copies} == {0o600}
    assert (cluster.cluster_file.parent / "node1").stat().st_mode & 0o777 == 0o700


def test_parquet_output_keeps_types_and_bits(cluster, layouts, sample_rows, tmp_path):
    path = tmp_path / "rows.parquet"
    cluster.run_command("sql", f"SELECT * EXCLUDE (ts_s) FROM {layouts[-1]} ORDER BY id", "--output", path)
    assert_same_bits(parquet.read_table(path), sample_rows.drop_columns("ts_s"), "parquet")
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("previous_contents", [[], ["previous"]])
def test_a_failed_query_leaves_the_output_as_it_was(cluster, layouts, tmp_path, previous_contents):
    for contents in previous_contents:
        (tmp_path / "rows.csv").write_text(contents)
    cluster.get_rejection(f"SELECT 1 / (id - 29999) FROM {layouts[0]}", "--output", tmp_path / "rows.csv")
    assert [path.read_text() for path in tmp_path.iterdir()] == previous_contents


def test_an_unwritable_output_is_rejected(cluster, tmp_path):
    assert "--output" in cluster.get_rejection("SELECT 1", "--output", tmp_path / "missing/rows.csv")


@pytest.mark.parametrize("format_name", ["table", "csv", "json", "arrow", "parquet"])
def test_a_closed_pipe_ends_the_command_without_an_error(cluster, layouts, format_name):
    command = cluster.build_command("sql", f"SELECT * FROM {layouts[0]}", "--format", format_name)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout.read(10)
        process.stdout.close()
        assert (process.wait(TIMEOUT_SECONDS), process.stderr.read()) == (0, b"")


@pytest.mark.parametrize(
    "extension, expected", [("tsv", "n\ts\n1\ta,b\n"), ("jsonl", '{"n":1,"s":"a,b"}\n')], ids=["tsv", "jsonl"]
)
def test_output_by_extension_appends_again_from_stdin(cluster, table_name, tmp_path, extension, expected):
    path = tmp_path / f"rows.{extension}"
    cluster.run_command("sql", "SELECT 1 AS n, 'a,b' AS s", "--output", path)
    assert path.read_text() == expected
    command = cluster.build_command("append", table_name, "-", "--create")
    subprocess.run(command, input=path.read_bytes(), check=True, timeout=TIMEOUT_SECONDS)
    assert cluster.run_query(f"SELECT * FROM {table_name}").to_pylist() == [{"n": 1, "s": "a,b"}]


@pytest.mark.parametrize("path", ["/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "/dev/stderr"])
def test_output_to_a_descriptor_keeps_the_other_lines_of_its_file(cluster, tmp_path, path):
    command = cluster.build_command("sql", "SELECT 1 AS n", "--format", "csv", "--output", path)
    for mode in ["ab", "wb"]:
        with open(tmp_path / mode, mode, buffering=0) as file:
            file.write(b"before\n")
            stream = {"stderr" if path == "/dev/stderr" else "stdout": file}
            subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS, **stream)
            file.write(b"after\n")
        assert (tmp_path / mode).read_text() == "before\nn\n1\nafter\n"


def test_statistics_to_a_descriptor_keep_the_other_lines_of_its_file(cluster, tmp_path):
    command = cluster.build_command("sql", "SELECT 1 AS n", "--format", "csv", "--stats", "/dev/stdout")
    path = tmp_path / "job.log"
    path.write_text("before\n")
    with path.open("ab") as file:
        subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS, stdout=file)
    *lines, statistics = path.read_text().splitlines()
    assert lines == ["before", "n", "1"] and '"rows_returned":1' in statistics
