"""Statements and appends have a serial order, and take effect once, however late a request arrives."""

import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pyarrow as pa
import pytest
import restow
from cluster import INVALID_INPUT, start_cluster, wait_until
from request_proxy import start_proxy

CONFLICT = 3
UNAVAILABLE = 6
OUTCOME_UNKNOWN = 7


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The only node leads every group, so it serves every delayed request."""
    directory = tmp_path_factory.mktemp("catalog")
    with start_cluster(directory, node_count=1) as running_cluster:
        yield running_cluster
    shutil.rmtree(directory)


@pytest.fixture(autouse=True)
def create_tables(cluster):
    for name in cluster.fetch_column("SHOW TABLES"):
        cluster.run_query(f"DROP TABLE {name}")
    cluster.run_query("CREATE TABLE a AS SELECT 1 AS x, 2 AS y")


@contextmanager
def delay_statement(cluster, methods, statement, expected_code=0):
    """The statement has looked up its table before the block runs, and its request arrives afterwards."""
    with ThreadPoolExecutor(1) as executor, start_proxy(cluster, methods) as proxy:
        result = executor.submit(proxy.run_command, "sql", statement, expected_code=expected_code)
        proxy.wait_for_request()
        yield
        proxy.release.set()
        result.result()


def test_drop_spares_a_table_that_was_renamed_meanwhile(cluster):
    with delay_statement(cluster, ["directory.drop_table", "table.drop"], "DROP TABLE a", INVALID_INPUT):
        cluster.run_query("ALTER TABLE a RENAME TO b")
    assert cluster.fetch_column("SELECT x FROM b") == [1]


def test_rename_takes_the_table_that_has_replaced_the_first(cluster):
    with delay_statement(cluster, ["directory.rename_table"], "ALTER TABLE a RENAME TO b"):
        cluster.run_query("CREATE OR REPLACE TABLE a AS SELECT 5 AS x")
    assert cluster.fetch_column("SELECT x FROM b") == [5]


def test_alter_follows_the_name_and_not_the_renamed_table(cluster):
    with delay_statement(cluster, ["table.alter"], "ALTER TABLE a RENAME COLUMN x TO z"):
        cluster.run_query("ALTER TABLE a RENAME TO b")
        cluster.run_query("CREATE TABLE a (w BIGINT, x BIGINT)")
    assert cluster.fetch_column("DESCRIBE a") == ["w", "z"]
    assert cluster.fetch_column("DESCRIBE b") == ["x", "y"]


def test_alter_with_an_unanswered_copy_is_not_repeated_on_a_replacement(cluster):
    with delay_statement(cluster, ["table.alter"], "ALTER TABLE a RENAME COLUMN x TO z", OUTCOME_UNKNOWN):
        cluster.run_query("CREATE OR REPLACE TABLE a (w BIGINT, x BIGINT)")
    assert cluster.fetch_column("DESCRIBE a") == ["w", "x"]


def test_one_of_two_renames_of_a_column_succeeds(cluster):
    with delay_statement(cluster, ["table.alter"], "ALTER TABLE a RENAME COLUMN x TO z", INVALID_INPUT):
        cluster.run_query("ALTER TABLE a RENAME COLUMN x TO w")
    assert cluster.fetch_column("DESCRIBE a") == ["w", "y"]


@pytest.mark.parametrize(
    ("method", "statement", "expected_code", "later_statement"),
    [
        ("directory.rename_table", "ALTER TABLE a RENAME TO b", 0, "ALTER TABLE b RENAME TO a"),
        ("directory.create_table", "CREATE TABLE b (x BIGINT)", 0, "DROP TABLE b"),
        ("directory.create_table", "CREATE TABLE a (x BIGINT)", INVALID_INPUT, "DROP TABLE a"),
        ("directory.drop_table", "DROP TABLE a", 0, "CREATE TABLE a (x BIGINT)"),
        ("directory.drop_table", "DROP TABLE IF EXISTS b", 0, "CREATE TABLE b (x BIGINT)"),
        (
            "table.alter",
            "ALTER TABLE a ADD COLUMN y TEXT",
            INVALID_INPUT,
            "ALTER TABLE a RENAME COLUMN y TO z",
        ),
    ],
)
def test_late_copy_of_a_statement_has_no_effect(cluster, method, statement, expected_code, later_statement):
    def describe_tables():
        return {
            name: cluster.fetch_column(f"DESCRIBE {name}") for name in cluster.fetch_column("SHOW TABLES")
        }

    with start_proxy(cluster, [method]) as proxy:
        proxy.release.set()
        proxy.run_command("sql", statement, expected_code=expected_code)
        cluster.run_query(later_statement)
        expected = describe_tables()
        proxy.deliver_first_copy()
    assert describe_tables() == expected


def test_late_copy_does_not_bring_back_a_revoked_token(cluster):
    def list_tokens():
        return json.loads(cluster.run_command("token", "list", "--json").stdout)["tokens"]

    with start_proxy(cluster, ["token.create"]) as proxy:
        proxy.release.set()
        proxy.run_command("token", "create", "ada")
        [token] = list_tokens()
        cluster.run_command("token", "revoke", token["id"])
        proxy.deliver_first_copy()
    assert list_tokens() == []


@pytest.mark.parametrize(
    "methods", [["container.open_upload"], ["container.commit_append", "container.commit_upload"]]
)
def test_append_does_not_commit_into_a_table_that_was_renamed(cluster, methods):
    with delay_statement(cluster, methods, "INSERT INTO a VALUES (3, 4)", INVALID_INPUT):
        cluster.run_query("ALTER TABLE a RENAME TO b")
    assert cluster.fetch_column("SELECT x FROM b") == [1]
    cluster.run_query("INSERT INTO b VALUES (3, 4)")


def test_append_succeeds_after_a_rename_and_back(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as client:
        client.append("a", pa.table({"x": [2], "y": [2]}))
        cluster.run_query("ALTER TABLE a RENAME TO b")
        cluster.run_query("ALTER TABLE b RENAME TO a")
        client.append("a", pa.table({"x": [3], "y": [3]}))
    assert cluster.fetch_column("SELECT x FROM a ORDER BY x") == [1, 2, 3]


@pytest.mark.parametrize(
    ("other_statement", "expected_code", "expected"),
    [
        ("ALTER TABLE a RENAME COLUMN y TO z", 0, [1, 3]),
        ("CREATE OR REPLACE TABLE a (x DOUBLE, y BIGINT)", INVALID_INPUT, []),
    ],
)
def test_insert_keeps_the_table_that_it_was_planned_for(cluster, other_statement, expected_code, expected):
    cluster.run_query("CREATE TABLE source AS SELECT 3 AS x UNION ALL SELECT 4")
    # The subquery runs while the statement is planned.
    statement = "INSERT INTO a (x) SELECT x FROM source WHERE x = (SELECT min(x + 0) FROM source)"
    with delay_statement(cluster, ["query.scan_page"], statement, expected_code):
        cluster.run_query(other_statement)
    assert cluster.fetch_column("SELECT x FROM a ORDER BY x") == expected


def test_altered_table_is_read_without_the_directory(cluster):
    # The client's first query looks the name up once.
    with (
        start_proxy(cluster, ["directory.find_table"], skipped_count=1) as proxy,
        restow.connect(proxy.cluster_file, organize=False, timeout=10) as client,
    ):
        assert client.sql("SELECT * FROM a").to_arrow().num_columns == 2
        cluster.run_query("ALTER TABLE a ADD COLUMN z BIGINT")
        assert client.sql("SELECT * FROM a").to_arrow().num_columns == 3


def test_restore_keeps_the_complete_table_when_its_last_reply_is_lost(cluster, tmp_path):
    cluster.run_command("backup", "a", tmp_path)
    with ThreadPoolExecutor(1) as executor, start_proxy(cluster, ["table.restore"], skipped_count=1) as proxy:
        restore = executor.submit(proxy.run_command, "restore", "b", tmp_path, expected_code=OUTCOME_UNKNOWN)
        proxy.wait_for_request()
        proxy.deliver_first_copy()
        cluster.run_query("INSERT INTO b VALUES (3, 4)")
        restore.result()
    assert cluster.fetch_column("SELECT x FROM b ORDER BY x") == [1, 3]


def test_backup_waits_for_another_into_the_same_directory(cluster, tmp_path):
    with ThreadPoolExecutor(1) as executor, start_proxy(cluster, ["query.read_block_ranges"]) as proxy:
        backup = executor.submit(proxy.run_command, "backup", "a", tmp_path)
        proxy.wait_for_request()
        cluster.run_query("INSERT INTO a VALUES (3, 4)")
        cluster.run_command("backup", "a", tmp_path, "--timeout", "1s", expected_code=UNAVAILABLE)
        proxy.release.set()
        backup.result()
    cluster.run_command("restore", "b", tmp_path)
    assert cluster.fetch_column("SELECT x FROM b") == [1]


def test_reader_of_the_new_name_is_never_denied_during_a_rename(tmp_path):
    is_done = threading.Event()

    def read_table(token_file):
        with restow.connect(token_file, organize=False) as client:
            while not is_done.is_set():
                with suppress(restow.InvalidInputError):
                    assert client.sql("SELECT sum(x) FROM live").to_arrow()[0].to_pylist() == [1]

    with start_cluster(tmp_path, node_count=7) as cluster, ThreadPoolExecutor(2) as executor:
        token_file = tmp_path / "reader.json"
        cluster.run_command("token", "create", "ada", "--grant", "reader:live", "--output", token_file)
        readers = [executor.submit(read_table, token_file) for _ in range(2)]
        try:
            for _ in range(15):
                cluster.run_query("CREATE TABLE staging AS SELECT 1 AS x")
                cluster.run_query("DROP TABLE IF EXISTS live")
                cluster.run_query("ALTER TABLE staging RENAME TO live")
        finally:
            is_done.set()
        for reader in readers:
            reader.result()


def test_query_reads_no_version_that_had_another_name(cluster):
    with (
        ThreadPoolExecutor(1) as executor,
        start_proxy(cluster, ["table.read"]) as read_proxy,
        start_proxy(read_proxy, ["directory.find_table"], skipped_count=1) as lookup_proxy,
    ):
        query = executor.submit(lookup_proxy.fetch_column, "SELECT x FROM a ORDER BY x")
        read_proxy.wait_for_request()
        cluster.run_query("ALTER TABLE a RENAME TO b")
        cluster.run_query("INSERT INTO b (x) VALUES (2)")
        read_proxy.release.set()
        lookup_proxy.wait_for_request()
        cluster.run_query("INSERT INTO b (x) VALUES (3)")
        cluster.run_query("ALTER TABLE b RENAME TO a")
        lookup_proxy.release.set()
        assert query.result() == [1, 2, 3]


@pytest.mark.parametrize("uses_python", [False, True])
def test_text_that_is_parsed_for_one_table_is_not_appended_to_its_replacement(cluster, tmp_path, uses_python):
    def append_file():
        if not uses_python:
            return cluster.run_command("append", "a", path, expected_code=INVALID_INPUT)
        with (
            restow.connect(cluster.cluster_file, organize=False) as client,
            pytest.raises(restow.InvalidInputError),
        ):
            client.append("a", path)

    cluster.run_query("CREATE OR REPLACE TABLE a (x REAL)")
    path = tmp_path / "rows.csv"
    os.mkfifo(path)
    with ThreadPoolExecutor(1) as executor:
        append = executor.submit(append_file)
        # The append opens the pipe after it has read the table's schema.
        with path.open("w") as pipe:
            cluster.run_query("CREATE OR REPLACE TABLE a (x DOUBLE)")
            pipe.write("x\n0.1\n")
        append.result()
    assert cluster.fetch_column("SELECT x FROM a") == []


def test_reorganization_of_a_container_that_expires_meanwhile_is_a_conflict(cluster):
    cluster.run_query("CREATE TABLE b (x BIGINT) WITH (container_rows = 3)")
    cluster.run_query("INSERT INTO b VALUES (3), (1), (2)")
    with ThreadPoolExecutor(1) as executor, start_proxy(cluster, ["container.commit_upload"]) as proxy:
        result = executor.submit(proxy.run_command, "recluster", "b", "--by", "x", expected_code=CONFLICT)
        proxy.wait_for_request()
        cluster.run_query("ALTER TABLE b SET (retention = '1s')")
        wait_until(lambda: cluster.fetch_column("SELECT x FROM b") == [])
        proxy.release.set()
        assert b"retention, and nothing was committed" in result.result().stderr
