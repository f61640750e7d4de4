"""psql, SQLAlchemy, pandas and the JDBC driver, with their own catalog queries."""

import os
import subprocess
from datetime import date
from pathlib import Path

import pandas as pd
import pytest
import sqlalchemy
from gateway import create_token, start_gateway

JDBC_DRIVER = "/usr/share/java/postgresql.jar"
TABLE = "tool_readings"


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
    return create_token(cluster, "ada", *(f"admin:{name}" for name in [TABLE, "tool_frame", "tool_jdbc"]))


@pytest.fixture
def run_psql(gateway, token):
    def run(command, text=None, expected_notice=""):
        arguments = [
            "psql",
            "-X",
            "-At",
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
