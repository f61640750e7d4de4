"""Hashes, distances, time buckets, series in FROM, and SHOW CREATE TABLE."""

import pytest
import restow


@pytest.mark.parametrize(
    "query",
    [
        "SELECT md5(label), sha256(label), md5(NULL) FROM {} ORDER BY id",
        "SELECT count(*) FROM {} WHERE md5(label) < '8'",
        "SELECT time_bucket(INTERVAL '1 week', ts)::TEXT, time_bucket(INTERVAL '5 months', ts)::TEXT, "
        "time_bucket(INTERVAL '7 minutes', ts)::TEXT, time_bucket('2 days', ts::DATE)::TEXT, "
        "time_bucket(INTERVAL '1 hour', ts, TIMESTAMP '2001-01-01 00:05:00')::TEXT "
        "FROM (SELECT TIMESTAMP '1999-03-04 05:06:07' + INTERVAL '1234567 seconds' * id AS ts, id "
        "FROM {} WHERE id < 99) ORDER BY id",
        "SELECT * FROM generate_series(1, 10, 3) ORDER BY 1",
        "SELECT n, count(id) FROM range(-2, 3) AS series (n) LEFT JOIN {} ON id = n GROUP BY n ORDER BY n",
        "SELECT day::TEXT "
        "FROM generate_series(TIMESTAMP '2026-01-30', TIMESTAMP '2026-02-02', INTERVAL '1 day') "
        "AS days (day) ORDER BY 1",
    ],
)
def test_answers_equal_those_of_the_independent_engine(client, layouts, oracle, query):
    columns = client.sql(query.format(layouts[0])).to_arrow().columns
    rows = list(zip(*(column.to_pylist() for column in columns), strict=True))
    assert rows == oracle.execute(query.format("sample")).fetchall()


def test_a_distance_agrees_with_within_radius(client, layouts):
    query = f"SELECT count(*) FROM {layouts[0]} WHERE {{}}"
    tests = ["distance_m(lon, lat, 11.5, 48.1) <= 3e6", "within_radius(lon, lat, 11.5, 48.1, 3e6)"]
    by_distance, by_radius = (client.sql(query.format(test)).to_arrow()[0][0].as_py() for test in tests)
    assert by_distance == by_radius > 0
    row = (
        client.sql("SELECT distance_m(179.5, 0, -179.5, 0) AS a, distance_m(0, 91, 0, 0) AS b")
        .to_arrow()
        .to_pylist()
    )
    assert row == [{"a": pytest.approx(111_195, abs=1), "b": None}]


@pytest.mark.parametrize(
    "call", ["md5(1)", "sha256()", "distance_m(1, 2)", "time_bucket(5, DATE '2026-01-01')", "* FROM range()"]
)
def test_invalid_arguments_are_rejected(client, call):
    with pytest.raises(restow.InvalidInputError):
        client.sql(f"SELECT {call}").to_arrow()


def test_a_shown_definition_creates_the_same_table(client, table_name):
    columns = '"a ""b""" INT UNSIGNED, c DECIMAL(9, 2), d TIMESTAMP(9), e TIMESTAMPTZ(0), f BYTEA, g DOUBLE'
    client.sql(f"CREATE TABLE {table_name} ({columns}) WITH (container_rows = 5000, retention = '45d')")

    def describe_table():
        definition = client.sql(f"SHOW CREATE TABLE {table_name}").to_arrow()[0][0].as_py()
        return definition, client.sql(f"SELECT * FROM {table_name}").to_arrow().schema

    definition, schema = describe_table()
    assert "container_rows = 5000" in definition and "retention" in definition
    client.sql(f"DROP TABLE {table_name}")
    client.sql(definition)
    assert describe_table() == (definition, schema)
