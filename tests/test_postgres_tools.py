"""psql, SQLAlchemy, pandas and the JDBC driver, with their own catalog queries."""

import os
import subprocess
import tempfile
from datetime import date, datetime
from itertools import cycle
from pathlib import Path

import pandas as pd
import psycopg
import pytest
import sqlalchemy
from gateway import create_token, get_root_token, start_gateway
from postgres_edge_values import COLUMNS, DEFINITION, ROWS
from psycopg.adapt import Transformer
from psycopg.types.json import Json

JDBC_DRIVER = "/usr/share/java/postgresql.jar"
TABLE = "tool_readings"
DOCUMENTS = [{"é": ['"\\', None, 1e300], "": {}}, [], "text", None]
# Each column has an array with all values and a null, an empty one, one with a single value, and a null.
ARRAYS = [[*values, None] for _, values in COLUMNS.values()]
EDGE_ROWS = [
    (*row, document, *(None if length is None else array[:length] for array in ARRAYS))
    for row, document, length in zip(ROWS, DOCUMENTS, [4, 0, 1, None], strict=True)
]


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


@pytest.fixture(scope="module")
def token(cluster):
    """Sees only the tables of this file."""
    columns = "id BIGINT, label TEXT, price DECIMAL(10, 2), ts TIMESTAMPTZ(3), day DATE, ratio REAL"
    cluster.run_command("sql", f"CREATE TABLE {TABLE} ({columns})")
    cluster.run_command(
        "sql", f"INSERT INTO {TABLE} VALUES (1, 'a', 1.5, '2026-01-30 08:00:00', '2026-01-30', 0.5)"
    )
    return create_token(
        cluster, "ada", *(f"admin:{name}" for name in [TABLE, "tool_frame", "tool_jdbc", "tool_jdbc_nested"])
    )


@pytest.fixture(scope="module")
def edge_token(cluster, gateway):
    """Sees only the table tool_edges, which has a column of every type and of every array type."""
    arrays = ", ".join(f"{name}_array {sql_type}[]" for name, (sql_type, _) in COLUMNS.items())
    index = len(COLUMNS)
    rows = [
        (*row[:index], row[index] if row[index] is None else Json(row[index]), *row[index + 1 :])
        for row in EDGE_ROWS
    ]
    with gateway.connect_postgres(get_root_token(cluster)) as connection, connection.cursor() as cursor:
        cursor.execute(f"CREATE TABLE tool_edges ({DEFINITION}, doc JSON, {arrays})")
        cursor.executemany(f"INSERT INTO tool_edges VALUES ({', '.join(['%t'] * len(rows[0]))})", rows)
    return create_token(cluster, "eve", "reader:tool_edges")


def normalize_value(value):
    """Returns a form in which NaN equals itself, and which is the same for every driver."""
    if isinstance(value, list | tuple):
        return list(map(normalize_value, value))
    if isinstance(value, datetime) and value.tzinfo:
        return repr(value.replace(tzinfo=None)), value.utcoffset()
    return repr(bytes(value) if isinstance(value, memoryview) else value)


@pytest.fixture
def run_psql(gateway, token):
    def run(command, text=None, expected_notice="", token=token, options=()):
        arguments = [
            "psql",
            "-X",
            "-At",
            *options,
            "-h",
            "127.0.0.1",
            "-p",
            str(gateway.postgres_port),
            "-c",
            command,
            "restow",
        ]
        result = subprocess.run(
            arguments, env={**os.environ, "PGPASSWORD": token}, input=text, capture_output=True, text=True
        )
        assert (result.returncode, result.stderr) == (0, expected_notice)
        return result.stdout.splitlines()

    return run


def test_psql_lists_and_describes_tables(run_psql):
    assert run_psql("\\dt") == run_psql("\\d") == [f"public|{TABLE}|table|ada"]
    expected = [
        "id|bigint",
        "label|text",
        "price|numeric(10,2)",
        "ts|timestamp(3) with time zone",
        "day|date",
        "ratio|real",
    ]
    for command in ("\\d", "\\d+"):
        assert ["|".join(line.split("|")[:2]) for line in run_psql(f"{command} {TABLE}")] == expected
    assert run_psql("\\dt+ public.tool_r*")[0].startswith(f"public|{TABLE}|table|ada|permanent")
    assert run_psql("\\dn") == ["public|ada"]
    assert run_psql("\\l")[0].startswith("restow|ada|UTF8")
    assert run_psql("\\du")[0].startswith("ada|")
    assert run_psql("\\di", expected_notice="Did not find any relations.\n") == run_psql("\\df") == []


def test_psql_runs_queries_and_copies(run_psql):
    assert run_psql(f"SELECT * FROM {TABLE}") == ["1|a|1.50|2026-01-30 08:00:00+00|2026-01-30|0.5"]
    assert run_psql(f"\\copy (SELECT id, label FROM {TABLE}) TO STDOUT CSV HEADER") == ["id,label", "1,a"]
    assert run_psql(f"\\copy {TABLE} (id) FROM pstdin CSV HEADER", "id\n") == ["COPY 0"]


def test_psql_prints_the_edge_values_of_every_type(gateway, run_psql, edge_token):
    with gateway.connect_postgres(edge_token) as connection:
        columns = connection.execute("SELECT * FROM tool_edges").description
        loaders = [Transformer(connection).get_loader(it.type_code, psycopg.pq.Format.TEXT) for it in columns]
    # The text mode of a pipe would translate a carriage return.
    with tempfile.NamedTemporaryFile() as output:
        options = ["-z", "-0", "-P", "null=(null)", "-o", output.name]
        run_psql("SELECT * FROM tool_edges ORDER BY _row_id", token=edge_token, options=options)
        texts = output.read().split(b"\0")[:-1]
    values = [None if text == b"(null)" else loader.load(text) for text, loader in zip(texts, cycle(loaders))]
    assert normalize_value(values) == normalize_value([value for row in EDGE_ROWS for value in row])
    types = dict(line.split("|")[:2] for line in run_psql("\\d tool_edges", token=edge_token))
    assert len(types) == len(columns)
    assert [types[name] for name in ["doc", "label_array", "u64_array"]] == [
        "json",
        "text[]",
        "numeric[]",
    ]


def test_the_information_schema_has_the_names_of_postgresql(run_psql):
    query = "SELECT table_schema, data_type, udt_name FROM information_schema.columns LIMIT 1"
    assert run_psql(query) == ["public|bigint|int8"]
    query = f"SELECT attname FROM pg_attribute WHERE attrelid = 'public.{TABLE}'::regclass AND attnum = 2"
    assert run_psql(query) == ["label"]
    assert run_psql(f'SELECT "public"."{TABLE}"."id" FROM "public"."{TABLE}" FETCH FIRST 1 ROWS ONLY') == [
        "1"
    ]


@pytest.fixture(params=["psycopg", "psycopg2"])
def database(request, gateway, token):
    engine = sqlalchemy.create_engine(
        f"postgresql+{request.param}://ada:{token}@127.0.0.1:{gateway.postgres_port}/restow"
    )
    yield engine
    engine.dispose()


def test_sqlalchemy_reflects_a_table(database):
    inspector = sqlalchemy.inspect(database)
    assert "public" in inspector.get_schema_names()
    assert (inspector.get_table_names(), inspector.get_view_names()) == ([TABLE], [])
    table = sqlalchemy.Table(TABLE, sqlalchemy.MetaData(), schema="public", autoload_with=database)
    assert [str(column.type) for column in table.columns] == [
        "BIGINT",
        "TEXT",
        "NUMERIC(10, 2)",
        "TIMESTAMP",
        "DATE",
        "REAL",
    ]
    day = sqlalchemy.func.date_trunc("day", table.c.ts).label("bucket")
    query = (
        sqlalchemy.select(day, sqlalchemy.func.count())
        .where(table.c.day >= date(2026, 1, 1))
        .group_by(day)
        .limit(5)
    )
    with database.connect() as connection:
        assert [(bucket.date(), count) for bucket, count in connection.execute(query)] == [
            (date(2026, 1, 30), 1)
        ]


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_sqlalchemy_and_pandas_read_the_edge_values_of_every_type(gateway, edge_token, driver):
    url = f"postgresql+{driver}://eve:{edge_token}@127.0.0.1:{gateway.postgres_port}/restow"
    with sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool).connect() as connection:
        table = sqlalchemy.Table("tool_edges", sqlalchemy.MetaData(), autoload_with=connection)
        query = sqlalchemy.select(table).order_by(sqlalchemy.text("_row_id"))
        assert normalize_value(list(map(tuple, connection.execute(query)))) == normalize_value(EDGE_ROWS)
        # A null would turn a column of integers into floats.
        frame = pd.read_sql(query.limit(3), connection, coerce_float=False)
    assert [column.type.python_type for column in table.columns[len(COLUMNS) + 1 :]] == [list] * len(COLUMNS)
    rows = [
        [value.to_pydatetime() if isinstance(value, pd.Timestamp) else value for value in row]
        for row in frame.itertuples(index=False)
    ]
    assert normalize_value(rows) == normalize_value(EDGE_ROWS[:3])


def test_pandas_writes_and_reads_a_frame(database):
    times = pd.to_datetime(["2026-01-30 08:00:00.5", None], utc=True).as_unit("us")
    frame = pd.DataFrame(
        {"id": [1, 2], "ratio": [0.1, None], "label": ["a'b", None], "flag": [True, False], "ts": times}
    )
    for mode, copy_count in [("fail", 1), ("append", 2), ("replace", 1)]:
        frame.to_sql("tool_frame", database, index=False, if_exists=mode)
        expected = pd.concat([frame] * copy_count, ignore_index=True)
        pd.testing.assert_frame_equal(pd.read_sql_table("tool_frame", database), expected)
    assert pd.read_sql("SELECT sum(id) AS total FROM tool_frame", database)["total"].tolist() == [3]
    with database.begin() as connection:
        connection.exec_driver_sql("DROP TABLE tool_frame")


def test_the_jdbc_driver(gateway, token):
    source = Path(__file__).with_name("JdbcCheck.java")
    command = ["java", "-Duser.timezone=Europe/Berlin", "-XX:TieredStopAtLevel=1", "-cp", JDBC_DRIVER, source]
    url = f"jdbc:postgresql://127.0.0.1:{gateway.postgres_port}/restow"
    result = subprocess.run(
        [*command, url], env={**os.environ, "PGPASSWORD": token}, capture_output=True, text=True
    )
    assert (result.returncode, result.stdout) == (0, "ok\n"), result.stderr
