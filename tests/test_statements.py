"""Names, table definitions, versions, plans and rejected statements."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from cluster import INVALID_INPUT

UNAVAILABLE = 6
DOUBLING_QUERIES = ", ".join(f"t{n + 1} AS (SELECT 1 FROM t{n} a, t{n} b)" for n in range(40))
SORTING_QUERIES = ", ".join(
    f"t{n + 1} AS (SELECT DISTINCT a FROM t{n} ORDER BY a LIMIT 9)" for n in range(120)
)
BAD_STATEMENTS = {
    "": "one SQL statement",
    "SELECT 1; SELECT 2": "one SQL statement",
    "SELEC 1": "syntax error",
    "SELECT 'open": "syntax error",
    "SELECT * FROM missing_table": "missing_table",
    "SELECT missing_column FROM appended": "missing_column",
    "SELECT missing_function(id) FROM appended": "missing_function",
    "SELECT id, count(*) FROM appended": "GROUP BY",
    "SELECT sum(label) FROM appended": "sum",
    "SELECT id FROM appended WHERE ts_us > 'tomorrow'": "tomorrow",
    "SELECT id FROM appended WHERE 1 / (id - 7) > 0": "zero",
    "SELECT CAST(label AS INT) FROM appended": "cast",
    "SELECT * FROM 'rows.parquet'": "does not exist",
    "SELECT * FROM read_parquet('rows.parquet')": "restow append",
    "SELECT 1 INTERSECT ALL SELECT 1": "not supported",
    "SELECT id FROM appended PREWHERE id < 5": "PREWHERE is not supported",
    "SELECT id FROM appended TABLESAMPLE (10 PERCENT)": "TABLESAMPLE is not supported",
    "SELECT id FROM (SELECT * FROM appended) t TABLESAMPLE (1)": "TABLESAMPLE is not supported",
    "SELECT id FROM appended PARTITION (p0)": "PARTITION is not supported",
    "SELECT id FROM appended START WITH id = 1 CONNECT BY id = i8": "CONNECT BY is not supported",
    "SELECT i8, count(*) FROM appended GROUP BY i8 WITH ROLLUP": "GROUP BY ROLLUP",
    "SELECT * ILIKE 'i%' FROM appended": "ILIKE is not supported",
    "SELECT id FROM appended ORDER BY id WITH FILL": "WITH FILL",
    "SELECT id FROM appended SETTINGS limit = 1": "SETTINGS is not supported",
    "SELECT array_agg(id ORDER BY i8) OVER () FROM appended": "move it into OVER",
    "SELECT round(1)(f64) FROM appended": "two lists",
    "SELECT (SELECT max(a.id) FROM appended b) FROM appended a": "write it as a join",
    "WITH RECURSIVE r (k) AS (SELECT 1 UNION ALL SELECT id + 1 FROM appended WHERE id IN (SELECT k FROM r)) "
    "SELECT * FROM r": 'reads the recursive query "r"',
    "WITH RECURSIVE r (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM r WHERE k < 4 "
    "AND k = (SELECT max(k) FROM r)) SELECT * FROM r": 'reads the recursive query "r"',
    "WITH RECURSIVE r (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM r WHERE k < 4 "
    "AND EXISTS (SELECT 1 FROM r)) SELECT * FROM r": 'reads the recursive query "r"',
    "SELECT * FROM (WITH RECURSIVE r (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM r WHERE k < 4) "
    "SELECT * FROM r) a, (WITH RECURSIVE r (k) AS (SELECT 1 UNION ALL SELECT id + 1 FROM appended "
    "WHERE id IN (SELECT k FROM r)) SELECT * FROM r) b": 'reads the recursive query "r"',
    "SELECT * INTO copied FROM appended": "not supported",
    "COPY appended TO 'rows.csv'": "not supported",
    "CREATE EXTERNAL TABLE t (a INT) STORED AS PARQUET LOCATION 'rows.parquet'": "restow append",
    "CREATE TABLE t (a INT) AS SELECT 1": "in place of the columns",
    "CREATE OR REPLACE TABLE IF NOT EXISTS t AS SELECT 1": "excludes",
    "CREATE TABLE appended AS SELECT 1 AS a": "already exists",
    "CREATE TABLE t AS SELECT _row_id FROM appended": "_row_id",
    "CREATE OR REPLACE TABLE appended AS SELECT 1 / (id - 20000) AS a FROM appended": "zero",
    "ALTER TABLE appended RENAME TO split": "already exists",
    "ALTER TABLE missing_table RENAME TO t": "missing_table",
    'ALTER TABLE appended RENAME TO ""': "1 to 255 bytes",
    "CREATE TABLE t (a INT NOT NULL)": "NOT NULL",
    "CREATE TABLE t (a INT[][])": "unsupported type",
    "CREATE TABLE t (a INT) WITH (color = 1)": "color",
    "CREATE TABLE appended (a INT)": "already exists",
    "INSERT INTO appended (id) VALUES (1) ON CONFLICT DO NOTHING": "only supported form",
    "INSERT OVERWRITE appended SELECT * FROM appended": "only supported form",
    "INSERT INTO appended VALUES (1)": "list the columns",
    "INSERT INTO appended (id, ID) VALUES (1, 2)": "twice",
    "WITH t AS (SELECT 1) DELETE FROM appended": "cannot change rows",
    "ALTER TABLE appended ALTER COLUMN id TYPE TEXT": "ADD COLUMN",
    "SET datafusion.execution.batch_size = 1": "not supported",
    "EXPLAIN ANALYZE DROP TABLE appended": "only to a SELECT",
    "SELECT " + "(" * 20_000 + "1" + ")" * 20_000: "nested",
    "SELECT * FROM " + "(" * 200 + "appended" + ")" * 200: "nested",
    "SELECT " + "CAST(" * 200 + "1" + " AS INT)" * 200: "nested",
    "SELECT " + "NOT " * 5000 + "true": "syntax error",
    "SELECT 1" + "+1" * 50_000: "operators",
    "SELECT 1" + "+1" * 8000: "nested operators",
    "SELECT count(*) FROM appended WHERE id" + "+1" * 8000: "nested operators",
    "SELECT 1" + " UNION SELECT 1" * 4000: "set operations",
    "SELECT 1 FROM appended" + ", appended" * 5000: "tables",
    "SELECT " + "coalesce(" * 30 + "id" + ", 1)" * 30 + " FROM appended": "nested",
    "SELECT " + "(SELECT " * 22 + "1" + ")" * 22: "nested",
    "SELECT CAST(1 AS INT" + "[]" * 4000 + ")": "nested",
    "SELECT 1" + ",1" * 60_000: "select list",
    "SELECT 1" + " |> WHERE true" * 2000: "pipe operators",
    "SELECT "
    + ",".join(f"sum(id) OVER (ORDER BY id + {n})" for n in range(900))
    + " FROM appended": "window",
    "SELECT 1 FROM appended" + " PIVOT (sum(id) FOR u8 IN (1))" * 900: "not supported",
    f"SELECT 1 FROM appended GROUP BY CUBE ({','.join(f'id + {n}' for n in range(30))})": "CUBE",
    f"WITH t0 AS (SELECT 1 a), {SORTING_QUERIES} SELECT * FROM t120": "nested steps",
    f"WITH t0 AS (SELECT 1), {DOUBLING_QUERIES} SELECT * FROM t40": "tables",
}


@pytest.mark.parametrize("statement", BAD_STATEMENTS, ids=lambda statement: statement[:50])
def test_a_bad_statement_is_rejected_with_a_reason(cluster, layouts, statement):
    assert BAD_STATEMENTS[statement].lower() in cluster.get_rejection(statement).lower()


def test_long_statements_within_the_limits_run(cluster, layouts):
    def chain_queries(expression: str, count: int) -> str:
        steps = "".join(f", t{n + 1} AS (SELECT {expression} AS id FROM t{n})" for n in range(count))
        first_step = f"WITH t0 AS (SELECT id FROM {layouts[0]} LIMIT 3)"
        return f"{first_step}{steps} SELECT count(*) FROM t{count} WHERE id > 0"

    windows = " + ".join(f"count(*) OVER (ORDER BY id + {n})" for n in range(64))
    count_query = f"SELECT count(*) FROM {layouts[0]} WHERE "
    for query, expected in [
        (count_query + " OR ".join(f"id = {n}" for n in range(1300)), 1300),
        (count_query + f"id IN ({','.join(map(str, range(20_000)))})", 20_000),
        (count_query + f"id + 1 IN ({','.join(map(str, range(20_000)))})", 19_999),
        (count_query + " OR ".join(f"gcd(id, 0) = {n} + id % 1" for n in range(250)), 250),
        (f"SELECT id{' + id' * 250} FROM {layouts[0]} WHERE id = 1", 251),
        (chain_queries("id + id - id", 100), 2),
        (chain_queries("id" + " * 1" * 120 + " % 7" * 120, 4), 2),
        (chain_queries("id" + " % 7" * 240, 4), 2),
        (f"SELECT {windows} FROM {layouts[0]} WHERE id = 1 LIMIT 1", 64),
        (f"SELECT count(*) FROM (SELECT 1{' UNION ALL SELECT 1' * 250})", 251),
    ]:
        assert cluster.fetch_column(query) == [expected]


def test_an_endless_query_stops_at_the_timeout(cluster):
    query = "WITH RECURSIVE t AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM t) SELECT max(n) FROM t"
    cluster.run_command("sql", query, "--timeout", "300ms", expected_code=UNAVAILABLE)


def test_a_table_is_created_altered_and_dropped(cluster):
    definition = "Orders (Id BIGINT, at TIMESTAMPTZ, price DECIMAL(9, 2)) WITH (container_rows = 10)"
    for statement in [
        f"CREATE TABLE {definition}",
        "CREATE TABLE IF NOT EXISTS orders (other INT)",
        "ALTER TABLE orders ADD COLUMN note TEXT",
        "ALTER TABLE orders ADD COLUMN IF NOT EXISTS NOTE INT",
        'ALTER TABLE orders RENAME COLUMN price TO "Unit Price"',
    ]:
        assert cluster.run_command("sql", statement).stdout == b""
    types = [pa.int64(), pa.timestamp("us", "UTC"), pa.decimal128(9, 2), pa.string()]
    expected_schema = pa.schema(zip(["Id", "at", "Unit Price", "note"], types, strict=True))
    assert cluster.run_query("SELECT * FROM orders") == expected_schema.empty_table()
    assert cluster.fetch_column("SELECT count(*) FROM orders") == [0]
    assert cluster.fetch_column("DESCRIBE orders") == expected_schema.names
    assert "Orders" in cluster.fetch_column("SHOW TABLES")
    cluster.run_command("sql", "DROP TABLE orders")
    cluster.run_command("sql", "DROP TABLE IF EXISTS orders")
    assert "Orders" not in cluster.fetch_column("SHOW TABLES")
    assert "does not exist" in cluster.get_rejection("DROP TABLE orders")


def test_insert_appends_all_rows_or_none(cluster):
    cluster.run_command(
        "sql", "CREATE TABLE inserted (id INT, cost DECIMAL(6, 2), at TIMESTAMPTZ, note TEXT)"
    )
    cluster.run_command(
        "sql", "INSERT INTO inserted VALUES (1, 19.99, '2026-01-30 08:00:00', 'a'), (2, 3, NULL, NULL)"
    )
    cluster.run_command(
        "sql", "INSERT INTO inserted (note, id) SELECT 'copy', id + 2 FROM inserted ORDER BY id"
    )
    cluster.run_command("sql", "INSERT INTO inserted SELECT * FROM inserted WHERE id < 0")
    assert '"cost"' in cluster.get_rejection("INSERT INTO inserted (id, cost) VALUES (5, 1), (6, 10000)")
    assert cluster.fetch_column("SELECT concat_ws(' ', id, cost, at, note) FROM inserted ORDER BY id") == [
        "1 19.99 2026-01-30 08:00:00+00 a",
        "2 3.00",
        "3 copy",
        "4 copy",
    ]


def test_information_schema_lists_tables_and_columns(cluster):
    cluster.run_command("sql", 'CREATE TABLE "Described" (id BIGINT, "It\'s" TEXT)')
    query = """SELECT concat_ws(' ', table_name, table_type, ordinal_position, column_name, data_type)
               FROM information_schema.tables JOIN INFORMATION_SCHEMA.COLUMNS c USING (table_name)
               WHERE tables.table_name = 'Described' ORDER BY c.ordinal_position"""
    data_types = cluster.run_query("DESCRIBE described")["data_type"].to_pylist()
    assert cluster.fetch_column(query) == [
        f"Described BASE TABLE 1 id {data_types[0]}",
        f"Described BASE TABLE 2 It's {data_types[1]}",
    ]


def test_names_match_in_any_case_and_keep_their_spelling(cluster):
    cluster.append_rows("Trips", pa.table({"VendorID": [1, 1], "Total Fare": [2.0, 3.0]}))
    for query, expected_names in {
        "SELECT * FROM trips": ["VendorID", "Total Fare"],
        'SELECT vendorid, T."total fare" AS Fare FROM TRIPS t ORDER BY fare': ["VendorID", "Fare"],
        "SELECT VENDORID, Max(VendorID), COUNT(*) FROM trips GROUP BY 1": [
            "VendorID",
            "Max(VendorID)",
            "COUNT(*)",
        ],
        "SELECT vendorid + 1, 'a', 'A' FROM trips": ["vendorid + 1", "'a'", "'A':1"],
        "SELECT VendorID, VendorID FROM trips": ["VendorID", "VendorID:1"],
        "WITH Trips AS (SELECT vendorid AS Vendor FROM trips) SELECT * FROM trips": ["Vendor"],
    }.items():
        for variant in [query, f"({query})"]:
            assert cluster.run_query(variant).column_names == expected_names, variant


def test_row_id_is_selectable_but_not_in_a_wildcard(cluster, table_name):
    cluster.append_rows(table_name, pa.table({"a": [7, 8]}))
    for query, expected_names in {
        "SELECT * FROM {t} WHERE _row_id >= 0": ["a"],
        "SELECT _row_id, * FROM {t}": ["_row_id", "a"],
        "SELECT x.* FROM {t} x ORDER BY x._row_id": ["a"],
        "SELECT * FROM {t} x JOIN {t} y ON x._row_id = y._row_id": ["a", "a:1"],
        "SELECT * FROM (SELECT _row_id FROM {t}) x JOIN {t} y ON x._row_id = y._row_id": ["_row_id", "a"],
        "WITH x AS (SELECT *, _row_id FROM {t}) SELECT * FROM x": ["a", "_row_id"],
    }.items():
        for variant in [query, f"({query})"]:
            result = cluster.run_query(variant.format(t=table_name))
            assert (result.column_names, len(result)) == (expected_names, 2), variant


def test_every_use_of_a_table_reads_one_version_while_appends_run(cluster, table_name):
    rows = pa.table({"a": [1]})
    cluster.append_rows(table_name, rows)
    query = " UNION ALL ".join([f"SELECT count(*) FROM {table_name}"] * 40)
    with ThreadPoolExecutor(2) as executor:
        appends = [executor.submit(cluster.append_rows, table_name, rows) for _ in range(40)]
        while not all(append.done() for append in appends):
            assert len(set(cluster.fetch_column(query))) == 1
    assert [append.exception() for append in appends] == [None] * len(appends)
    assert set(cluster.fetch_column(query)) == {1 + len(appends)}


@pytest.mark.parametrize("predicate", ["missing_column = 1", "id +", "id + 1", "true) UNION (SELECT 1"])
def test_a_bad_block_predicate_is_rejected(cluster, layouts, predicate):
    arguments = ("recluster", layouts[0], "--by", "id", "--where", predicate)
    assert predicate.encode() in cluster.run_command(*arguments, expected_code=INVALID_INPUT).stderr


def test_an_earlier_version_has_its_own_rows_and_names(cluster, table_name):
    version = cluster.append_rows(table_name, pa.table({"a": [3, 2]}))
    cluster.append_rows(table_name, pa.table({"a": [1]}))
    cluster.run_command("recluster", table_name, "--by", "a")
    cluster.run_command("sql", f"ALTER TABLE {table_name} RENAME COLUMN a TO b")
    for query in [f"SELECT a FROM {table_name} LIMIT 9", f"SELECT unnest(array_agg(a)) FROM {table_name}"]:
        assert cluster.fetch_column(query, "--at-version", version) == [3, 2]
        assert cluster.fetch_statistics(query, "--at-version", version)["version"] == version
    assert cluster.fetch_column(f"SELECT b FROM {table_name} LIMIT 9") == [3, 2, 1]
    assert "version" in cluster.get_rejection(f"SELECT * FROM {table_name}", "--at-version", version + 100)


@pytest.mark.parametrize(
    ("query", "expected_line"),
    [
        ("SELECT id + 1 FROM appended WHERE lat * 2 > lon", "filter: (lat * 2.0) > lon"),
        (
            "SELECT id + 1 FROM appended WHERE length(label) = 1 AND i8 > 1.5",
            "filter: i8 > 1 AND character_length(label) = 1",
        ),
        ("SELECT id + 1 FROM appended t WHERE i8 > 1", "columns: id"),
        ("SELECT id + 1 FROM appended LIMIT 5 OFFSET 2", "first 7 rows by _row_id"),
        ("SELECT id + 1, lat FROM appended ORDER BY lat DESC LIMIT 5", "first 5 rows by lat DESC, _row_id"),
        ("SELECT u8 FROM appended GROUP BY u8 HAVING avg(lat + 1) > 0", "aggregates: avg((lat + 1.0))"),
        ("SELECT count(DISTINCT label) FROM appended", "aggregates: count_distinct(label)"),
        ("SELECT DISTINCT i8, u8 FROM appended", "group by: i8, u8"),
        ("SELECT count(*) FROM appended WHERE ts_us > now() - INTERVAL '1 month'", "aggregates: count(*)"),
    ],
)
def test_the_general_planner_pushes_work_into_the_scan(cluster, layouts, query, expected_line):
    assert expected_line in [line.strip() for line in cluster.explain_query(query).splitlines()]


def test_statistics_show_pruning_and_pushdown(cluster, layouts, sample_rows):
    query = "SELECT label FROM appended WHERE id BETWEEN 10 AND 19"
    pushed = cluster.fetch_statistics(query)
    assert pushed["rows_returned"] == 10 <= pushed["rows_scanned"] < len(sample_rows) / 4
    assert cluster.fetch_statistics(query, "--no-index")["rows_scanned"] == len(sample_rows)
    assert cluster.fetch_statistics(query, "--no-pushdown")["bytes_received"] > pushed["bytes_received"]
    for variant in [query, f"({query})"]:
        analysis = cluster.explain_query(f"ANALYZE {variant}")
        assert f"rows_scanned={pushed['rows_scanned']} " in analysis and "rows_returned=10 " in analysis


def test_create_table_as_keeps_every_type_and_the_order(cluster, layouts, table_name):
    query = "SELECT * FROM reclustered ORDER BY label, id"
    cluster.run_command("sql", f"CREATE TABLE {table_name} WITH (container_rows = 1000) AS {query}")
    cluster.run_command("sql", f"CREATE TABLE IF NOT EXISTS {table_name} AS SELECT 1 AS a")
    actual, expected = (
        cluster.run_query(f"SELECT * FROM {table_name} ORDER BY _row_id"),
        cluster.run_query(query),
    )
    assert actual.schema == expected.schema
    assert repr(actual.to_pydict()) == repr(expected.to_pydict())


def test_a_client_with_cached_plans_follows_replacements_and_renames(cluster, client, table_name):
    def run_queries(name):
        selections = ["max(a)", "max(a) || ''"]
        queries = [f"SELECT {selection} FROM {name} WHERE a IS NOT NULL" for selection in selections]
        return [client.sql(query).to_arrow().column(0)[0].as_py() for query in queries * 3][-2:]

    client.sql(f"CREATE OR REPLACE TABLE {table_name} AS SELECT ? AS a", parameters=[1])
    assert run_queries(table_name) == [1, "1"]
    cluster.run_command(
        "sql", f"CREATE OR REPLACE TABLE {table_name} AS SELECT a AS b, 'x' AS a FROM {table_name}"
    )
    assert run_queries(table_name) == ["x", "x"]
    cluster.run_command("sql", f"ALTER TABLE {table_name} RENAME TO {table_name}_old")
    cluster.run_command("sql", f"CREATE OR REPLACE TABLE {table_name} (a INT)")
    assert run_queries(table_name) == [None, None]
    assert run_queries(f"{table_name}_old") == ["x", "x"]
