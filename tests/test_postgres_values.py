"""Values, parameters and time zones over PostgreSQL's protocol."""

from datetime import UTC, datetime, time, timedelta

import psycopg
import pyarrow as pa
import pytest
from gateway import get_root_token, start_gateway
from postgres_edge_values import COLUMNS, DEFINITION, ROWS

# The clocks of Berlin move forward at 01:00 UTC on 29 March 2026.
INSTANTS = [datetime(2026, 3, 28, 21, 30, tzinfo=UTC) + timedelta(hours=2 * index) for index in range(30)]


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


@pytest.fixture
def connection(cluster, gateway):
    with gateway.connect_postgres(get_root_token(cluster), autocommit=True) as open_connection:
        yield open_connection


@pytest.fixture(scope="module")
def edge_values(cluster, gateway):
    with gateway.connect_postgres(get_root_token(cluster)) as connection, connection.cursor() as cursor:
        cursor.execute(f"CREATE TABLE postgres_edges ({DEFINITION})")
        cursor.executemany(f"INSERT INTO postgres_edges VALUES ({', '.join(['%t'] * len(COLUMNS))})", ROWS)
    return "postgres_edges"


@pytest.fixture(scope="module")
def instants(cluster):
    columns = {
        "n": range(len(INSTANTS)),
        "ts": pa.array(INSTANTS, pa.timestamp("us", "UTC")),
        "tokyo": pa.array(INSTANTS, pa.timestamp("us", "Asia/Tokyo")),
        "local": pa.array([value.replace(tzinfo=None) for value in INSTANTS], pa.timestamp("us")),
    }
    cluster.append_rows("postgres_instants", pa.table(columns))
    return pa.table(columns)


def assert_has_rows(connection, table, is_binary=False):
    """Compares text, because NaN does not equal itself."""
    rows = connection.execute(f"SELECT * FROM {table} ORDER BY _row_id", binary=is_binary).fetchall()
    rows = [(*row[:-1], row[-1] and row[-1].replace(tzinfo=UTC)) for row in rows]
    assert repr(rows) == repr(ROWS)


@pytest.mark.parametrize("is_binary", [False, True])
def test_every_column_type_returns_its_edge_values(connection, edge_values, is_binary):
    assert_has_rows(connection, edge_values, is_binary)


def test_flight_sql_reads_the_same_values(cluster, edge_values):
    rows = cluster.run_query(f"SELECT i64, f64, price, label, payload, day, ts FROM {edge_values} LIMIT 3")
    assert rows.to_pydict() == {name: COLUMNS[name][1] for name in rows.column_names}


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_a_parameter_of_every_type_finds_its_rows(connection, edge_values, placeholder):
    for name, (_, values) in COLUMNS.items():
        for value in values:
            query = f"SELECT count(*) FROM {edge_values} WHERE {name} = {placeholder}"
            assert connection.execute(query, [value]).fetchone() == (values.count(value),), (name, value)
        array_cast = {"flag": "::BOOL[]", "payload": "::BYTEA[]"}.get(name, "")
        query = f"SELECT count(*) FROM {edge_values} WHERE {name} = ANY({placeholder}{array_cast})"
        assert connection.execute(query, [values]).fetchone() == (3,), name


@pytest.mark.parametrize(
    "options", ["", "(FORMAT csv, HEADER)", "(FORMAT binary)", "DELIMITER '|' NULL 'none'"]
)
def test_copy_round_trip(connection, edge_values, table_name, options):
    connection.execute(f"CREATE TABLE {table_name} ({DEFINITION})")
    with connection.cursor() as cursor:
        with cursor.copy(f"COPY {edge_values} TO STDOUT {options}") as copy:
            data = b"".join(copy)
        with cursor.copy(f"COPY public.{table_name} FROM STDIN {options}") as copy:
            copy.write(data)
        assert cursor.rowcount == len(ROWS)
    assert_has_rows(connection, table_name)


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_copy_agrees_with_the_encoding_of_the_driver(connection, edge_values, table_name, options):
    connection.execute(f"CREATE TABLE {table_name} ({DEFINITION})")
    types = [column.type_code for column in connection.execute(f"SELECT * FROM {table_name}").description]
    with connection.cursor() as cursor:
        with cursor.copy(f"COPY {table_name} FROM STDIN {options}") as copy:
            copy.set_types(types)
            for row in ROWS:
                copy.write_row(row)
        with cursor.copy(f"COPY (SELECT * FROM {table_name}) TO STDOUT {options}") as copy:
            copy.set_types(types)
            assert repr([row[:-1] for row in copy.rows()]) == repr([row[:-1] for row in ROWS])
    assert_has_rows(connection, table_name)


@pytest.mark.parametrize("is_binary", [False, True])
def test_values_that_only_expressions_have(connection, is_binary):
    expected = {
        "NULL": None,
        "ARRAY['a b', NULL, 'NULL', '', '\\\"{']": ["a b", None, "NULL", "", '\\"{'],
        "ARRAY[1, 2]": [1, 2],
        "'{}'::INT[]": [],
        "named_struct('a', 1, 'b', ARRAY['x'])": {"a": 1, "b": ["x"]},
        "INTERVAL '-2 days 3 hours 0.5 seconds'": timedelta(days=-2, hours=3, seconds=0.5),
        "TIMESTAMP '2026-01-03 00:00:00' - TIMESTAMP '2026-01-01 12:00:00'": timedelta(hours=36),
        "TIME '01:02:03.5'": time(1, 2, 3, 500000),
        "TIMESTAMP '2026-01-01 00:00:00.123456789'": datetime(2026, 1, 1, 0, 0, 0, 123456),
        "0.1::FLOAT": 0.1,
    }
    row = connection.execute(f"SELECT {', '.join(expected)}", binary=is_binary).fetchone()
    assert dict(zip(expected, row, strict=True)) == expected


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_an_interval_parameter(connection, placeholder):
    length = timedelta(days=-1, hours=2, microseconds=5)
    query = f"SELECT TIMESTAMP '2026-01-02 00:00:00' + {placeholder}"
    assert connection.execute(query, [length]).fetchone() == (datetime(2026, 1, 2) + length,)


def test_parameters_stay_values(connection):
    text = "'; DROP TABLE t; -- $2 ?"
    assert connection.execute("SELECT %s, %s LIMIT %s", [text, "007", "1"]).fetchall() == [(text, "007")]


def test_distant_dates_have_text_but_no_binary_value(cluster, connection, table_name):
    days = pa.array([-719163, 2**31 - 1], pa.int32()).cast(pa.date32())
    cluster.append_rows(table_name, pa.table({"day": days, "ts": pa.array([0, 2**62], pa.timestamp("s"))}))
    result = connection.execute(f"SELECT day FROM {table_name} ORDER BY day").pgresult
    assert [result.get_value(row, 0) for row in range(2)] == [b"0001-12-31 BC", b"5881580-07-11"]
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
        connection.execute(f"SELECT ts FROM {table_name}", binary=True)


ZONE_EXPRESSIONS = [
    "date_trunc('day', ts)",
    "date_trunc('day', tokyo)",
    "ts::DATE",
    "tokyo::DATE",
    "ts::TIMESTAMP",
    "tokyo::TEXT",
    "local::TIMESTAMPTZ",
    "local::DATE::TIMESTAMPTZ",
    "local::TEXT::TIMESTAMPTZ",
    "extract(hour FROM ts)",
    "ts + INTERVAL '1 day'",
    "ts AT TIME ZONE 'Asia/Tokyo'",
    "ts > local",
    "least(ts, '2026-03-29 12:00:00')",
    "CASE WHEN n > 3 THEN ts ELSE local END",
    "TIMESTAMPTZ '2026-07-01 12:00:00'",
]
ZONE_FILTERS = [
    "ts >= '2026-03-29'",
    "tokyo < '2026-03-29 12:00:00'",
    "ts >= TIMESTAMP '2026-03-29 00:00:00'",
    "ts >= TIMESTAMPTZ '2026-03-29 00:00:00'",
    "ts >= TIMESTAMPTZ '2026-03-29 00:00:00+00'",
    "ts >= TIMESTAMPTZ '2026-03-29 00:00:00' + INTERVAL '1 day'",
    "ts BETWEEN DATE '2026-03-29' AND DATE '2026-03-30'",
    "ts IN ('2026-03-29 00:30:00', '2026-03-29 05:30:00')",
    "ts::DATE = '2026-03-29'",
    "date_trunc('day', ts) = '2026-03-30'",
    "local >= '2026-03-29 00:00:00'",
    "local >= TIMESTAMP '2026-03-29 00:00:00'",
    "local >= TIMESTAMPTZ '2026-03-29 12:00:00+00'",
]


@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin", "America/St_Johns"])
def test_the_time_zone_governs_literals_casts_and_truncation(connection, instants, engine, zone):
    engine.register("postgres_instants", instants)
    queries = [f"SELECT ({value})::TEXT FROM postgres_instants ORDER BY n" for value in ZONE_EXPRESSIONS]
    for test in ZONE_FILTERS:
        # The direct planner, the general one, and a reused plan
        queries.append(f"SELECT n FROM postgres_instants WHERE {test} ORDER BY n")
        queries.append(f"SELECT n FROM postgres_instants WHERE {test} UNION SELECT -1 ORDER BY n")
        queries += [f"SELECT sum(n + 1) FROM postgres_instants WHERE n >= 0 AND {test}"] * 2
    queries.append("SELECT count(*) FROM postgres_instants GROUP BY date_trunc('day', ts) ORDER BY min(n)")
    for database in (connection, engine):
        database.execute(f"SET TIME ZONE '{zone}'")
    for query in queries:
        assert connection.execute(query).fetchall() == engine.execute(query).fetchall(), query


def test_the_time_zone_governs_results_parameters_and_writes(cluster, connection, table_name):
    connection.execute(f"CREATE TABLE {table_name} (ts TIMESTAMPTZ)")
    connection.execute("SET TIME ZONE 'Europe/Berlin'")
    noon = datetime(2026, 7, 1, 12)
    connection.execute(f"INSERT INTO {table_name} VALUES ('2026-07-01 12:00:00')")
    connection.execute(f"INSERT INTO {table_name} VALUES (%s)", [noon])
    connection.execute(f"INSERT INTO {table_name} SELECT to_timestamp('2026-07-01 12', 'YYYY-MM-DD HH24')")
    with connection.cursor().copy(f"COPY {table_name} FROM STDIN") as copy:
        copy.write("2026-07-01 12:00:00\n")
    assert (
        cluster.run_query(f"SELECT ts FROM {table_name}")["ts"].to_pylist()
        == [noon.replace(hour=10, tzinfo=UTC)] * 4
    )
    result = connection.execute(f"SELECT ts FROM {table_name} WHERE ts = %s", [noon]).pgresult
    assert [result.get_value(row, 0) for row in range(result.ntuples)] == [b"2026-07-01 12:00:00+02"] * 4
    assert connection.info.timezone.key == "Europe/Berlin"


def test_an_offset_with_seconds_is_read_back(connection):
    connection.execute("SET TIME ZONE 'Europe/Berlin'")
    text = "1800-01-01 00:00:00+00:53:28"
    result = connection.execute(f"SELECT '{text}'::TIMESTAMPTZ, '{text}'::TIMESTAMP").pgresult
    assert [result.get_value(0, index).decode() for index in range(2)] == [text, text[:19]]


def test_the_current_date_is_that_of_the_time_zone(connection):
    def read_date(hours):
        connection.execute(f"SET TIME ZONE {hours}")
        return connection.execute("SELECT current_date").fetchone()[0]

    assert read_date(-12) < read_date(14)


def test_a_local_literal_still_prunes(connection, instants):
    connection.execute("SET TIME ZONE 'Europe/Berlin'")
    for test in [
        "ts > '2030-01-01'",
        "ts > DATE '2030-01-01' + INTERVAL '1 day'",
        "local > now() + INTERVAL '1 day'",
    ]:
        query = f"SELECT n FROM public.postgres_instants WHERE {test}"
        connection.execute(query)
        log_query = "SELECT rows_scanned FROM system.query_log WHERE statement = %s"
        assert connection.execute(log_query, [query]).fetchall() == [(0,)]
