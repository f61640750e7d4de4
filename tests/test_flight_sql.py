"""Flight SQL, through the ADBC driver."""

import datetime
import json
import math
import ssl
import subprocess
import urllib.request
from contextlib import suppress
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute
import pytest
from adbc_driver_flightsql import dbapi
from adbc_driver_manager import AdbcStatusCode, Error
from cluster import INVALID_INPUT, REPOSITORY, wait_until
from gateway import create_token, encode_field, get_root_token, revoke_token, start_gateway
from pyarrow import flight

PROGRAM_OPTIONS = ["--program", f"is_warm={REPOSITORY / 'examples/programs/is_warm.wat'}"]
ROWS = pa.table({"id": [1, 2, 3], "label": ["a", None, "c"]})
KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster, "--no-organize", *PROGRAM_OPTIONS) as running_gateway:
        yield running_gateway


@pytest.fixture
def connection(cluster, gateway):
    with gateway.connect(get_root_token(cluster)) as open_connection:
        yield open_connection


def run_query(connection, query, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(query, parameters)
        return cursor.fetch_arrow_table()


def ingest_rows(connection, table_name, rows, mode):
    with connection.cursor() as cursor:
        return cursor.adbc_ingest(table_name, rows, mode=mode)


def get_status_code(function, *arguments):
    try:
        function(*arguments)
    except Error as error:
        return error.status_code
    return AdbcStatusCode.OK


def assert_same_rows(actual, expected):
    """Compares text, because NaN does not equal itself."""
    assert actual.schema == expected.schema
    assert repr(actual.to_pydict()) == repr(expected.to_pydict())


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM split ORDER BY id",
        "SELECT * FROM split WHERE id < 0",
        "SELECT label, count(*), sum(price), min(ts_ms) FROM indexed GROUP BY label ORDER BY label",
        "SELECT a.id, b.day FROM split a JOIN indexed b ON a.id = b.i32 ORDER BY a.id, b.id LIMIT 50",
        "SELECT count(*) FROM appended WHERE is_warm(f64, 8.0)",
        "DESCRIBE appended",
    ],
)
def test_answers_equal_those_of_the_command_line(cluster, connection, layouts, query):
    assert_same_rows(run_query(connection, query), cluster.run_query(query, *PROGRAM_OPTIONS))


@pytest.mark.parametrize("query", ["SELECT id FROM split WHERE {}", "SELECT id + 0 FROM split WHERE {}"])
def test_a_value_of_each_column_type_finds_its_rows(connection, layouts, sample_rows, query):
    for name, column in zip(sample_rows.column_names, sample_rows.columns, strict=True):
        value = column.drop_null()[7]
        expected = pa.compute.filter(sample_rows["id"], pa.compute.equal(column, value)).to_pylist()
        parameters = pa.record_batch({"value": pa.array([value], column.type)})
        actual = run_query(connection, query.format(f"{name} = ?"), parameters).column(0).to_pylist()
        assert expected and sorted(actual) == expected, name


def test_parameters_stay_values(connection):
    values = ["'; DROP TABLE split; --", "a''b\\'?$1", -(2**63), 1e300, -math.inf, None, True, b"\0'"]
    values += [Decimal("12345678901234567890.123"), datetime.date(2026, 2, 3)]
    query = "SELECT '?', " + ", ".join(f"? AS c{index}" for index in range(len(values)))
    assert list(run_query(connection, query, values).to_pylist()[0].values()) == ["?", *values]


def test_a_prepared_statement_runs_again_with_other_values(connection, layouts):
    with connection.cursor() as cursor:
        for first_id in [5, 20000]:
            cursor.execute("SELECT id FROM split WHERE id >= $2 ORDER BY id LIMIT $1", (2, first_id))
            assert cursor.fetchall() == [(first_id,), (first_id + 1,)]
        assert cursor.adbc_execute_schema("SELECT id, day FROM split WHERE id = ?").names == ["id", "day"]


@pytest.mark.parametrize(
    "query, parameters, message",
    [
        ("SELEC 1", None, "syntax error"),
        ("SELECT * FROM missing", None, "does not exist"),
        ("SELECT ?, ?", (1,), "takes 2 parameters, but 1 are bound"),
        ("SELECT ?, $1", (1,), "use one kind"),
        ("SELECT $8193", None, "to \\$8192"),
        ("SELECT ?", ([1],), "use a column type"),
        ("SELECT ?", pa.record_batch({"value": [1, 2]}), "several rows"),
        pytest.param("SELECT ?", ("x" * (3 << 20),), "the limit is 3145728", id="large handle"),
        pytest.param("SELECT $1, $1, $1", ("x" * (2 << 20),), "exceed 4194304", id="repeated value"),
        ("SELECT 1 / (id - 29999) FROM appended", None, "zero"),
    ],
)
def test_invalid_input_is_rejected_with_its_cause(connection, layouts, query, parameters, message):
    with pytest.raises((Error, OSError, pa.ArrowException), match=f"InvalidInput: .*{message}"):
        run_query(connection, query, parameters)


@pytest.mark.parametrize("statement", ["SHOW TABLES", "DESCRIBE split", "EXPLAIN SELECT 1"])
def test_a_prepared_statement_with_rows_has_their_schema(connection, layouts, statement):
    with connection.cursor() as cursor:
        assert cursor.adbc_execute_schema(statement) == run_query(connection, statement).schema


def test_ddl_and_metadata(connection, table_name):
    run_query(connection, f"CREATE TABLE {table_name} (id BIGINT)")
    with connection.cursor() as cursor:
        cursor.executescript(f"ALTER TABLE {table_name} ADD COLUMN label VARCHAR")
    assert connection.adbc_get_table_schema(table_name) == ROWS.schema
    [catalog] = connection.adbc_get_objects(table_name_filter=table_name).read_all().to_pylist()
    [table] = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    assert [column["column_name"] for column in table["table_columns"]] == ["id", "label"]
    assert connection.adbc_get_table_types() == ["TABLE", "VIEW"]
    assert connection.adbc_get_info()["vendor_name"] == "Restow"
    run_query(connection, f"DROP TABLE {table_name}")
    assert (table_name,) not in connection.execute("SHOW TABLES").fetchall()


def test_ingest_modes(cluster, connection, sample_rows, table_name):
    invalid = AdbcStatusCode.INVALID_ARGUMENT
    assert get_status_code(ingest_rows, connection, table_name, sample_rows, "append") == invalid
    assert ingest_rows(connection, table_name, sample_rows, "create") == len(sample_rows)
    assert_same_rows(cluster.run_query(f"SELECT * FROM {table_name} ORDER BY id"), sample_rows)
    assert get_status_code(ingest_rows, connection, table_name, sample_rows, "create") == invalid
    ingest_rows(connection, table_name, sample_rows.slice(0, 10), "create_append")
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [len(sample_rows) + 10]
    assert ingest_rows(connection, table_name, ROWS, "replace") == len(ROWS)
    run_query(connection, f"ALTER TABLE {table_name} RENAME TO {table_name}_old")
    run_query(connection, f"CREATE TABLE {table_name} AS SELECT * FROM {table_name}_old WHERE id > ?", (1,))
    assert run_query(connection, f"SELECT * FROM {table_name} ORDER BY id") == ROWS.slice(1)


@pytest.mark.parametrize(("id", "commit_count"), [(b"retried", 1), (b"", 2)])
def test_an_ingest_with_an_id_commits_once_and_compression_is_rejected(
    cluster, gateway, table_name, id, commit_count
):
    """ADBC sends no ingest option, so this test encodes the command in Protocol Buffers itself."""

    def send_rows(compression):
        headers = [(b"authorization", f"Bearer {get_root_token(cluster)}".encode())]
        write_options = pa.ipc.IpcWriteOptions(compression=compression)
        options = flight.FlightCallOptions(headers=headers, write_options=write_options)
        with flight.connect(gateway.flight_url) as client:
            writer, _ = client.do_put(flight.FlightDescriptor.for_command(command), ROWS.schema, options)
            writer.write_table(ROWS)
            writer.close()

    option = encode_field(b"\x0a", b"id") + encode_field(b"\x12", id)
    ingest = encode_field(b"\x12", table_name.encode()) + encode_field(b"\xc2\x3e", option)
    type_url = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest"
    command = encode_field(b"\x0a", type_url) + encode_field(b"\x12", ingest)
    cluster.append_rows(table_name, ROWS)
    with pytest.raises(pa.ArrowInvalid, match="compressed"):
        send_rows("zstd")
    send_rows(None)
    send_rows(None)
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [(1 + commit_count) * len(ROWS)]


def test_an_ingest_with_an_idempotency_key_commits_once(cluster, gateway, table_name):
    for key, expected_row_count in [("first", 3), ("first", 3), ("second", 6)]:
        options = {KEY_OPTION: key}
        with gateway.connect(get_root_token(cluster), **options) as keyed_connection:
            ingest_rows(keyed_connection, table_name, ROWS, "create_append")
        assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [expected_row_count]


def test_an_interrupted_ingest_appends_nothing(cluster, connection, table_name):
    def generate_batches():
        yield from ROWS.to_batches() * 1000
        raise RuntimeError("the source failed")

    ingest_rows(connection, table_name, ROWS, "create")
    reader = pa.RecordBatchReader.from_batches(ROWS.schema, generate_batches())
    with pytest.raises(Error):
        ingest_rows(connection, table_name, reader, "append")
    ingest_rows(connection, table_name, ROWS, "append")
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [2 * len(ROWS)]


@pytest.mark.parametrize(
    "right, allowed_count", [(None, 0), ("reader", 1), ("organizer", 1), ("writer", 2), ("admin", 3)]
)
def test_each_right_is_enforced(cluster, gateway, table_name, right, allowed_count):
    cluster.append_rows(table_name, ROWS)
    token = create_token(cluster, "ada", f"{right}:{table_name}" if right else "admin:another")
    with gateway.connect(token) as connection:
        objects = connection.adbc_get_objects().read_all().to_pylist()
        assert (table_name in str(objects)) == (right is not None)
        codes = [
            get_status_code(run_query, connection, f"SELECT * FROM {table_name}"),
            get_status_code(ingest_rows, connection, table_name, ROWS, "append"),
            get_status_code(run_query, connection, f"DROP TABLE {table_name}"),
            get_status_code(ingest_rows, connection, f"{table_name}_new", ROWS, "create"),
        ]
    assert codes == [AdbcStatusCode.OK] * allowed_count + [AdbcStatusCode.UNAUTHORIZED] * (4 - allowed_count)


@pytest.mark.parametrize("header", [None, b"Bearer wrong", b"Bearer restow_999999_wrong", b"Basic ???"])
def test_no_method_answers_without_a_valid_token(gateway, header):
    options = flight.FlightCallOptions(headers=[(b"authorization", header)] if header else [])
    descriptor = flight.FlightDescriptor.for_command(b"")
    with flight.connect(gateway.flight_url) as client:
        for call in [
            lambda: client.list_actions(options),
            lambda: client.get_flight_info(descriptor, options),
            lambda: client.do_get(flight.Ticket(b""), options).read_all(),
            lambda: client.do_put(descriptor, ROWS.schema, options)[0].close(),
            lambda: list(client.do_action("CreatePreparedStatement", options)),
        ]:
            with pytest.raises(flight.FlightUnauthenticatedError):
                call()


def test_a_password_signs_in_until_its_token_is_revoked(cluster, gateway):
    token = create_token(cluster, "grace")
    options = {"username": "grace", "password": token}
    with dbapi.connect(gateway.flight_url, db_kwargs=options, autocommit=True) as connection:
        assert run_query(connection, "SELECT 1 AS one").to_pylist() == [{"one": 1}]
        revoke_token(cluster, token)
        wait_until(
            lambda: get_status_code(run_query, connection, "SELECT 1") == AdbcStatusCode.UNAUTHENTICATED
        )


def test_another_address_than_loopback_needs_tls(cluster):
    process = cluster.run_command("gateway", "--listen", "0.0.0.0", expected_code=INVALID_INPUT)
    assert b"--tls-certificate" in process.stderr


def test_tls(cluster, numbers):
    certificate, key = cluster.create_path(".pem"), cluster.create_path(".pem")
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(command, check=True, capture_output=True)
    with start_gateway(cluster, "--tls-certificate", certificate, "--tls-key", key) as gateway:
        options = {"adbc.flight.sql.client_option.tls_root_certs": certificate.read_text()}
        with gateway.connect(get_root_token(cluster), **options) as connection:
            assert run_query(connection, "SELECT 1 AS one").to_pylist() == [{"one": 1}]
            rows = run_query(connection, "SELECT n FROM numbers")
            assert pa.compute.sum(rows["n"]).as_py() == sum(range(1_000_000))
        context = ssl.create_default_context(cafile=certificate)
        with urllib.request.urlopen(gateway.console_url, context=context) as response:
            assert response.url.startswith("https:") and b"Restow" in response.read()


def test_queries_cause_a_reorganization_in_the_name_of_their_user(cluster, table_name):
    row_count = 200_000
    cluster.append_rows(
        table_name, pa.table({"code": [index * 7919 % row_count for index in range(row_count)]})
    )
    with start_gateway(cluster) as gateway, gateway.connect(create_token(cluster, "analyst")) as connection:

        def query_and_list_authors():
            for code in range(0, row_count, 1000):
                query = f"SELECT count(*) FROM {table_name} WHERE code BETWEEN ? AND ?"
                assert run_query(connection, query, (code, code + 99)).column(0).to_pylist() == [100]
            commits = json.loads(cluster.run_command("history", table_name, "--json").stdout)["commits"]
            return {commit["author"] for commit in commits if commit["kind"] == "reorganization"}

        assert wait_until(query_and_list_authors) == {"analyst"}


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("SELECT id FROM appended WHERE i32 = ? AND ? < f64 LIMIT ?", ["i32", "f64", "id"]),
        ("SELECT id FROM appended WHERE ts_us BETWEEN ? AND ? AND i8 IN (?, 3)", ["ts_us", "ts_us", "i8"]),
        ("SELECT label FROM appended WHERE label LIKE ? GROUP BY 1 HAVING count(*) > ?", ["label", "id"]),
        ("SELECT 1 FROM appended WHERE id IN (SELECT id FROM split WHERE price >= ?)", ["price"]),
        ("SELECT id FROM appended WHERE within_box(lon, lat, ?, ?, ?, ?)", ["f64"] * 4),
        ("SELECT id FROM appended WHERE within_radius(lon, lat, ?, 48, ?)", ["f64"] * 2),
        ("SELECT CAST(? AS INT), ?", ["i32", "label"]),
        ("INSERT INTO appended (price, i16) VALUES (?, ?)", ["price", "i16"]),
    ],
)
def test_a_parameter_has_the_type_of_its_context(cluster, connection, layouts, statement, expected):
    schema = cluster.run_query("SELECT * FROM appended LIMIT 0").schema
    with connection.cursor() as cursor:
        assert cursor.adbc_prepare(statement).types == [schema.field(name).type for name in expected]


def test_flight_info_and_get_schema_have_the_schema_of_the_result(cluster, gateway, layouts):
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {get_root_token(cluster)}".encode())]
    )
    commands = {
        b"CommandStatementQuery": encode_field(b"\x0a", b"SELECT *, price * 2 FROM appended LIMIT 3"),
        b"CommandGetTables": b"",
        b"CommandGetSqlInfo": b"",
    }
    with flight.connect(gateway.flight_url) as client:
        for name, message in commands.items():
            type_url = encode_field(b"\x0a", b"type.googleapis.com/arrow.flight.protocol.sql." + name)
            descriptor = flight.FlightDescriptor.for_command(type_url + encode_field(b"\x12", message))
            info = client.get_flight_info(descriptor, options)
            expected = client.do_get(info.endpoints[0].ticket, options).read_all().schema
            assert info.schema == client.get_schema(descriptor, options).schema == expected


def test_a_change_has_taken_effect_once_when_execute_returns(cluster, connection, table_name):
    with connection.cursor() as cursor:
        cursor.execute(f"CREATE TABLE {table_name} AS SELECT -1 AS id")
        for value in range(20):
            cursor.execute(f"INSERT INTO {table_name} VALUES (?)", (value,))
            if value % 2:
                assert cursor.fetchall() == []
        with pytest.raises(Error, match="does not exist"):
            cursor.execute("INSERT INTO missing VALUES (1)")
    assert cluster.fetch_column(f"SELECT id FROM {table_name} ORDER BY id") == list(range(-1, 20))


def test_describing_a_change_or_reading_its_ticket_does_not_run_it(cluster, gateway, connection):
    cluster.run_command("sql", "CREATE TABLE described_changes (id BIGINT)")
    statement = "INSERT INTO described_changes VALUES (1)"
    with connection.cursor() as cursor:
        cursor.adbc_prepare(statement)
    type_url = encode_field(b"\x0a", b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery")
    command = type_url + encode_field(b"\x12", encode_field(b"\x0a", statement.encode()))
    descriptor = flight.FlightDescriptor.for_command(command)
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {get_root_token(cluster)}".encode())]
    )
    with flight.connect(gateway.flight_url) as client:
        assert client.get_schema(descriptor, options).schema == pa.schema([])
        assert cluster.fetch_column("SELECT id FROM described_changes") == []
        ticket = client.get_flight_info(descriptor, options).endpoints[0].ticket
        for _ in range(2):
            assert client.do_get(ticket, options).read_all().shape == (0, 0)
    assert cluster.fetch_column("SELECT id FROM described_changes") == [1]


def test_zero_rows_of_parameters_do_not_repeat_the_previous_row(cluster, connection, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (id BIGINT)")
    statement = f"INSERT INTO {table_name} VALUES (?)"
    no_rows = pa.table({"id": pa.array([], pa.int64())})
    with connection.cursor() as cursor:
        cursor.execute(statement, (7,))
        cursor.fetchall()
        cursor.executemany(statement, no_rows)
        assert cursor.rowcount == 0
        with pytest.raises(Error, match="no row"):
            cursor.execute(statement, no_rows)
    assert cluster.fetch_column(f"SELECT id FROM {table_name}") == [7]


@pytest.mark.parametrize("is_stream", [False, True])
def test_an_empty_batch_without_columns_is_rejected(cluster, connection, table_name, is_stream):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (id BIGINT)")
    statement = f"INSERT INTO {table_name} VALUES (?)"
    with connection.cursor() as cursor:
        cursor.execute(statement, (7,))
        with pytest.raises(Error, match="takes 1 parameters, but 0 are bound"):
            cursor.executemany(statement, pa.Table.from_pylist([]) if is_stream else iter([]))
    assert cluster.fetch_column(f"SELECT id FROM {table_name}") == [7]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the driver sends its earlier values again")
def test_an_execution_without_parameters_does_not_repeat_the_previous_row(cluster, connection, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (id BIGINT)")
    statement = f"INSERT INTO {table_name} VALUES (?)"
    with connection.cursor() as cursor:
        cursor.execute(statement, (7,))
        with suppress(Error):
            cursor.execute(statement)
    assert cluster.fetch_column(f"SELECT id FROM {table_name}") == [7]


def test_a_key_of_the_database_that_hides_the_key_of_a_cursor_is_rejected(cluster, gateway, table_name):
    with gateway.connect(get_root_token(cluster), **{KEY_OPTION: "database"}) as connection:
        for _ in range(2):
            ingest_rows(connection, table_name, ROWS, "create_append")
        with connection.cursor() as cursor:
            cursor.adbc_statement.set_options(**{KEY_OPTION: "cursor"})
            with pytest.raises(Error, match="InvalidInput: .* remove it from db_kwargs"):
                cursor.adbc_ingest(table_name, ROWS, mode="append")
            with pytest.raises(Error, match="InvalidInput: .* remove it from db_kwargs"):
                cursor.execute(f"INSERT INTO {table_name} SELECT * FROM {table_name}")
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [len(ROWS)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the driver does not send the new key")
def test_a_new_key_of_a_connection_applies_to_an_open_cursor(cluster, connection, table_name):
    connection.adbc_connection.set_options(**{KEY_OPTION: "first"})
    with connection.cursor() as cursor:
        cursor.adbc_ingest(table_name, ROWS, mode="create_append")
        connection.adbc_connection.set_options(**{KEY_OPTION: "second"})
        cursor.adbc_ingest(table_name, ROWS, mode="create_append")
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [2 * len(ROWS)]


def test_the_latest_idempotency_key_of_a_cursor_counts(cluster, connection, table_name):
    with connection.cursor() as cursor:
        for key, expected_row_count in [("first", 3), ("second", 6), ("first", 6), ("", 9), ("", 12)]:
            cursor.adbc_statement.set_options(**{KEY_OPTION: key})
            cursor.adbc_ingest(table_name, ROWS, mode="create_append")
            assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [expected_row_count]
        # The driver sends every key that the cursor has had.
        for number in range(1000):
            cursor.adbc_statement.set_options(**{KEY_OPTION: f"{number:032}"})
        assert cursor.adbc_ingest(table_name, ROWS, mode="append") == len(ROWS)


def test_a_replacement_by_an_ingest_has_default_options(cluster, connection, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (id BIGINT) WITH (write_streams = 3)")
    ingest_rows(connection, table_name, ROWS, "replace")
    assert len(json.loads(cluster.run_command("inspect", table_name, "--json").stdout)["containers"]) == 1


@pytest.mark.parametrize("mode", ["create", "replace"])
def test_a_retried_creation_by_an_ingest_commits_once(cluster, connection, table_name, mode):
    with connection.cursor() as cursor:
        cursor.adbc_statement.set_options(**{KEY_OPTION: "load"})
        assert cursor.adbc_ingest(table_name, ROWS, mode=mode) == len(ROWS)
        cluster.append_rows(table_name, ROWS)
        assert cursor.adbc_ingest(table_name, ROWS, mode=mode) == len(ROWS)
        with pytest.raises(Error, match="different contents"):
            cursor.adbc_ingest(table_name, ROWS.slice(1), mode=mode)
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [2 * len(ROWS)]


def test_a_statement_with_an_idempotency_key_commits_once(cluster, connection, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (id BIGINT)")
    statement = f"INSERT INTO {table_name} VALUES (?)"
    with connection.cursor() as cursor:
        for key in ["first", "second", "first"]:
            cursor.adbc_statement.set_options(**{KEY_OPTION: key})
            cursor.execute(statement, (1,))
            cursor.executemany(statement, [(1,)])
            assert cursor.rowcount == 1
        with pytest.raises(Error, match="different contents"):
            cursor.execute(statement, (2,))
    assert cluster.fetch_column(f"SELECT id FROM {table_name}") == [1, 1]
