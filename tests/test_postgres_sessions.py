"""Transactions, cursors, cancellation, rights and limits over PostgreSQL's protocol."""

import json
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from cluster import wait_until
from gateway import create_token, get_root_token, list_queries, revoke_token, send_request, start_gateway
from psycopg import errors

RUNAWAY_QUERY = "SELECT count(*) FROM numbers a, numbers b WHERE a.n + b.n < 0"


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


@pytest.fixture
def token(cluster):
    return get_root_token(cluster)


@pytest.fixture
def connection(gateway, token):
    with gateway.connect_postgres(token, autocommit=True) as open_connection:
        yield open_connection


@pytest.fixture
def table(connection, table_name):
    connection.execute(f"CREATE TABLE {table_name} (n BIGINT); INSERT INTO {table_name} VALUES (1)")
    return table_name


def list_values(connection, table):
    return [row[0] for row in connection.execute(f"SELECT * FROM {table} ORDER BY 1")]


def list_stored_values(cluster, table):
    return cluster.fetch_column(f"SELECT * FROM {table} ORDER BY 1")


def test_the_inserts_of_a_transaction_are_one_commit(cluster, gateway, token, table):
    with gateway.connect_postgres(token) as connection:
        connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s)", [[2], [3]])
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write_row([4])
        assert (list_values(connection, table), list_stored_values(cluster, table)) == ([1, 2, 3, 4], [1])
    commits = json.loads(cluster.run_command("history", table, "--json").stdout)["commits"]
    assert list_stored_values(cluster, table) == [1, 2, 3, 4]
    assert sum(commit["kind"] == "append" for commit in commits) == 2


def test_a_transaction_reads_its_rows_after_another_session_has_changed_the_columns(
    gateway, token, connection, table
):
    connection.execute(f"ALTER TABLE {table} ADD COLUMN tags TEXT[]")
    with gateway.connect_postgres(token) as writer:
        writer.execute(f"INSERT INTO {table} VALUES (2, ['a', NULL])")
        connection.execute(f"ALTER TABLE {table} RENAME COLUMN n TO m")
        connection.execute(f"ALTER TABLE {table} ADD COLUMN n INT[]")
        query = f"SELECT m, tags, n FROM {table} ORDER BY 1"
        expected = [(1, None, None), (2, ["a", None], None)]
        assert writer.execute(query).fetchall() == expected
    assert connection.execute(query).fetchall() == expected


@pytest.mark.parametrize("source", ["VALUES (2)", "SELECT n FROM numbers"])
@pytest.mark.parametrize("ending", ["rollback", "close", "error"])
def test_a_transaction_without_a_commit_changes_nothing(
    cluster, gateway, token, numbers, table, source, ending
):
    connection = gateway.connect_postgres(token)
    assert connection.execute(f"INSERT INTO {table} {source}").rowcount in (1, 1_000_000)
    if ending == "rollback":
        connection.rollback()
    elif ending == "error":
        with pytest.raises(errors.DivisionByZero):
            connection.execute("SELECT 1 / 0")
        with pytest.raises(errors.InFailedSqlTransaction):
            connection.execute("SELECT 1")
        assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    connection.close()
    cluster.run_command("sql", f"INSERT INTO {table} VALUES (5)")
    assert list_stored_values(cluster, table) == [1, 5]


def test_a_large_transaction_commits_all_its_rows(connection, numbers, table):
    with connection.transaction():
        connection.execute(f"INSERT INTO {table} SELECT n FROM numbers")
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("1234567\n" * 500_000)
    expected = (1_500_001, 1 + sum(range(1_000_000)) + 1234567 * 500_000)
    assert connection.execute(f"SELECT count(*), sum(n) FROM {table}").fetchone() == expected


def test_dropping_and_creating_a_table_replaces_it_at_the_commit(cluster, connection, table):
    with connection.transaction():
        connection.execute(f"DROP TABLE {table}")
        connection.execute(f"CREATE TABLE {table} (label TEXT)")
        connection.execute(f"INSERT INTO {table} VALUES ('new')")
        assert (list_values(connection, table), list_stored_values(cluster, table)) == (["new"], [1])
    assert list_stored_values(cluster, table) == ["new"]
    connection.execute(f"BEGIN; DROP TABLE {table}; ROLLBACK")
    assert list_values(connection, table) == ["new"]
    connection.execute(f"DROP TABLE public.{table}")
    with pytest.raises(errors.UndefinedTable):
        list_values(connection, table)


@pytest.mark.parametrize(
    "second",
    [
        "CREATE TABLE {}_b (n INT)",
        "CREATE OR REPLACE TABLE {} AS SELECT 7",
        "ALTER TABLE {} ADD COLUMN b INT",
    ],
)
def test_changes_that_cannot_be_atomic_are_rejected(connection, table, second):
    with pytest.raises(errors.FeatureNotSupported, match="atomic"):
        connection.execute(f"INSERT INTO {table} VALUES (2); {second.format(table)}")
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == [(1,)]


@pytest.mark.parametrize("ending", ["ROLLBACK", "ROLLBACK TO start"])
def test_a_rollback_fails_after_a_statement_has_committed(connection, table, ending):
    connection.execute(f"BEGIN; SAVEPOINT start; ALTER TABLE {table} ADD COLUMN b INT")
    with pytest.raises(psycopg.Error, match="has committed"):
        connection.execute(ending)
    connection.close()


def test_a_savepoint_survives_an_error_but_undoes_no_part_of_the_changes(connection, table):
    connection.execute(f"BEGIN; SAVEPOINT a; INSERT INTO {table} VALUES (2); ROLLBACK TO a")
    connection.execute(f"INSERT INTO {table} VALUES (3); SAVEPOINT b")
    with pytest.raises(errors.UndefinedColumn):
        connection.execute(f"SELECT missing FROM {table}")
    connection.execute("ROLLBACK TO b; COMMIT")
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute(
            f"BEGIN; INSERT INTO {table} VALUES (4); SAVEPOINT c; DROP TABLE {table}; ROLLBACK TO c"
        )
    connection.execute("COMMIT")
    assert list_values(connection, table) == [1, 3]


@pytest.mark.parametrize(
    ("modes", "expected"), [("READ ONLY", [1]), ("ISOLATION LEVEL REPEATABLE READ", [1]), ("", [1, 2])]
)
def test_the_version_that_a_transaction_reads(cluster, connection, table, modes, expected):
    connection.execute(f"BEGIN {modes}")
    assert list_values(connection, table) == [1]
    cluster.append_rows(table, pa.table({"n": [2]}))
    assert list_values(connection, table) == expected
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (len(expected),)
    connection.execute("COMMIT")
    assert list_values(connection, table) == [1, 2]


def test_a_retry_with_an_idempotency_key_commits_once(connection, table):
    for _ in range(2):
        connection.execute("SET restow.idempotency_key = 'batch-1'")
        connection.execute(f"INSERT INTO {table} VALUES (2)")
    connection.execute(f"INSERT INTO {table} VALUES (2)")
    assert list_values(connection, table) == [1, 2, 2]


def test_settings_follow_their_transaction(connection):
    def show_zone():
        return connection.execute("SHOW TIME ZONE").fetchone()[0]

    connection.execute("SET timezone TO 'Asia/Tokyo'")
    connection.execute("BEGIN; SET TIME ZONE 'Europe/Paris'; ROLLBACK")
    connection.execute("BEGIN; SET LOCAL TIME ZONE 'Europe/Rome'")
    assert show_zone() == "Europe/Rome"
    connection.execute("COMMIT")
    assert show_zone() == connection.info.parameter_status("TimeZone") == "Asia/Tokyo"
    connection.execute("DISCARD ALL")
    assert show_zone() == "UTC"


@pytest.mark.parametrize(
    ("statement", "state"),
    [
        ("SELEC 1", "42601"),
        ("SELECT 'open; SELECT 1", "42601"),
        ("SELECT * FROM missing_table", "42P01"),
        ("SELECT missing FROM numbers", "42703"),
        ("INSERT INTO numbers (missing) VALUES (1)", "42703"),
        ("SELECT n FROM numbers a, numbers b", "42702"),
        ("SELECT missing_function(1)", "42883"),
        ("SELECT n, count(*) FROM numbers", "42803"),
        ("CREATE TABLE numbers (n INT)", "42P07"),
        ("SELECT 1 / n FROM numbers", "22012"),
        ("SELECT 'x'::INT", "22P02"),
        ("SELECT 'x'::DATE", "22007"),
        ("SELECT n * 9223372036854775807 FROM numbers", "22003"),
        ("SELECT (SELECT n FROM numbers)", "21000"),
        ("SELECT " + "(" * 200 + "1" + ")" * 200, "54001"),
        ("SELECT " + "quote_ident(" * 20 + "'a'" + ")" * 20, "54000"),
        ("SELECT '" + "x" * (1 << 20) + "'", "54000"),
        ("GRANT ALL ON numbers TO ada", "0A000"),
        ("COPY numbers TO '/tmp/numbers'", "0A000"),
        ("BEGIN READ ONLY; INSERT INTO numbers VALUES (1)", "25006"),
        ("SET TIME ZONE 'Mars/Olympus'", "22023"),
        ("SET client_encoding = 'LATIN1'", "22023"),
        ("SET missing_setting = 1", "42704"),
        ("FETCH missing_cursor", "34000"),
        (f"SET statement_timeout = 50; {RUNAWAY_QUERY}", "57014"),
    ],
    ids=lambda value: value[:40],
)
def test_an_error_has_its_sqlstate_and_leaves_the_connection_usable(connection, numbers, statement, state):
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(statement)
    assert failure.value.sqlstate == state, failure.value
    connection.rollback()
    assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("data", ["2\nx\n", "2\n3\t4\n"])
def test_a_malformed_copy_adds_no_row(connection, table, data):
    with (
        pytest.raises(psycopg.DataError, match="row"),
        connection.cursor().copy(f"COPY {table} FROM STDIN") as copy,
    ):
        copy.write(data)
    assert list_values(connection, table) == [1]


def test_a_cursor_yields_its_rows_on_demand(gateway, token, connection, numbers):
    with connection.transaction(), connection.cursor("first") as first, connection.cursor("second") as second:
        first.execute("SELECT n FROM numbers WHERE n >= %s ORDER BY n", [10])
        second.execute("SELECT n FROM numbers", binary=True)
        first.scroll(5)
        assert first.fetchmany(2) == [(15,), (16,)]
        assert sum(n for (n,) in second.fetchall()) == sum(range(1_000_000))
        assert [query["statement"][:9] for query in list_queries(gateway, token)] == ["SELECT n "]
    wait_until(lambda: not list_queries(gateway, token))


def test_a_prepared_statement_notices_new_columns(connection, table):
    query = f"SELECT * FROM {table} WHERE n = %s"
    assert [connection.execute(query, [n], prepare=True).fetchall() for n in (1, 2)] == [[(1,)], []]
    connection.execute(f"ALTER TABLE {table} ADD COLUMN b INT")
    assert connection.execute(query, [1], prepare=True).fetchall() == [(1, None)]


@pytest.mark.parametrize("method", ["request", "console", "disconnection"])
def test_a_running_query_is_listed_and_can_be_cancelled(gateway, token, numbers, method):
    connection = gateway.connect_postgres(token, autocommit=True)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(connection.execute, RUNAWAY_QUERY)
        [query] = wait_until(lambda: list_queries(gateway, token))
        if method == "request":
            connection.cancel_safe()
        elif method == "console":
            assert send_request(gateway, token, f"/api/cancel?id={query['id']}", "POST")[0] == 200
        else:
            with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
                duplicate.shutdown(socket.SHUT_RDWR)
        assert isinstance(
            result.exception(60),
            psycopg.OperationalError if method == "disconnection" else errors.QueryCanceled,
        )
    connection.close()
    wait_until(lambda: not list_queries(gateway, token))


def test_a_token_has_only_its_rights_until_it_is_revoked(cluster, gateway, numbers, table):
    token = create_token(cluster, "grace", f"reader:{table}")
    with gateway.connect_postgres(token, autocommit=True, user="anyone", dbname="anything") as connection:
        assert connection.execute("SELECT current_user, current_database()").fetchone() == (
            "grace",
            "anything",
        )
        assert connection.execute("SELECT relname FROM pg_class").fetchall() == [(table,)]
        assert connection.execute("SELECT attname FROM pg_attribute").fetchall() == [("n",)]
        for statement in ["SELECT * FROM numbers", f"INSERT INTO {table} VALUES (2)", f"DROP TABLE {table}"]:
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(statement)
        revoke_token(cluster, token)
        with pytest.raises(psycopg.OperationalError, match="revoked"):
            wait_until(lambda: not connection.execute("SELECT 1"))
    for password in (token, "wrong"):
        with pytest.raises(psycopg.OperationalError, match="token"):
            gateway.connect_postgres(password)


def test_the_query_log_shows_a_user_only_their_own_statements(cluster, gateway, connection, table):
    ada, grace = (create_token(cluster, f"{name}_{table[:8]}", "reader") for name in ("ada", "grace"))
    with gateway.connect_postgres(ada, autocommit=True) as own:
        own.execute(f"SELECT n FROM {table}")
        with pytest.raises(errors.DivisionByZero):
            own.execute("SELECT 1 / 0")
        query = (
            "SELECT statement, row_count, byte_count > 0, outcome, error IS NULL, "
            "seconds > 0 AND start_time < now() "
            f"FROM system.query_log WHERE user_name = 'ada_{table[:8]}' "
            "AND statement NOT LIKE '%system.query_log%' ORDER BY 1"
        )
        expected = [
            ("SELECT 1 / 0", 0, False, "InvalidInput", False, True),
            (f"SELECT n FROM {table}", 1, True, "Ok", True, True),
        ]
        assert own.execute(query).fetchall() == expected
    assert connection.execute(query).fetchall() == expected
    with gateway.connect(grace) as other, other.cursor() as cursor:
        cursor.execute(query)
        assert cursor.fetchall() == []


def encode_message(kind, body):
    return kind + struct.pack(">I", len(body) + 4) + body


@pytest.mark.parametrize(
    ("is_authenticated", "data", "state"),
    [
        (False, struct.pack(">II", 1 << 30, 196608), b"08P01"),
        (False, b"GET / HTTP/1.1\r\n\r\n", b"08P01"),
        (False, encode_message(b"", struct.pack(">I", 196608) + b"user\0a\0\0") + b"p\0\x10\0\0", b"08P01"),
        (
            False,
            encode_message(b"", struct.pack(">I", 196608) + b"user\0a\0\0")
            + encode_message(b"Q", b"SELECT 1\0"),
            b"08P01",
        ),
        (True, b"Q" + struct.pack(">I", 1 << 29), b"54000"),
        (True, b"Q\0\0\0\0", b"08P01"),
        (True, encode_message(b"?", b""), b"08P01"),
        (True, encode_message(b"B", b"\0\0\0\0\xff\xff"), b"08P01"),
        (True, encode_message(b"Q", b"SELECT '\xff'\0"), b"22021"),
    ],
)
def test_a_malformed_message_ends_only_its_connection(
    gateway, token, connection, is_authenticated, data, state
):
    if is_authenticated:
        startup = encode_message(b"", struct.pack(">I", 196608) + b"user\0a\0\0")
        data = startup + encode_message(b"p", token.encode() + b"\0") + data
    with socket.create_connection(("127.0.0.1", gateway.postgres_port), timeout=60) as client:
        client.sendall(data)
        response = client.makefile("rb").read()
    assert b"FATAL\0C" + state in response
    assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_a_connection_stores_a_bounded_number_of_cursors(connection):
    with pytest.raises(errors.ProgramLimitExceeded):
        connection.execute(
            "BEGIN;" + "".join(f"DECLARE c{index} CURSOR FOR SELECT 1;" for index in range(200))
        )


def test_tls_is_required_once_the_gateway_has_a_certificate(cluster, token, numbers):
    certificate, key = cluster.create_path(".pem"), cluster.create_path(".pem")
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(command, check=True, capture_output=True)
    with start_gateway(
        cluster, "--no-organize", "--tls-certificate", certificate, "--tls-key", key
    ) as gateway:
        with gateway.connect_postgres(token, sslmode="verify-full", sslrootcert=certificate) as connection:
            assert sum(n for (n,) in connection.execute("SELECT n FROM numbers")) == sum(range(1_000_000))
        with pytest.raises(psycopg.OperationalError, match="requires TLS"):
            gateway.connect_postgres(token, sslmode="disable")
