"""Views: their rows, their names, their pruning and their rights."""

import json

import pyarrow as pa
import pytest
import restow
from cluster import start_cluster
from gateway import create_token, get_root_token, start_gateway


def fetch_rows(client, query):
    return list(zip(*(column.to_pylist() for column in client.sql(query).to_arrow().columns), strict=True))


@pytest.fixture
def table(client, table_name):
    client.append(table_name, pa.table({"n": [1, 2, 3], "label": ["a''b", "c", "d"]}), create=True)
    return table_name


def test_a_view_has_the_current_rows_of_its_query(client, table):
    client.sql(
        f"CREATE VIEW {table}_a (Number, Caption) AS SELECT * FROM {table} "
        "WHERE label <> 'c' AND label <> 'a''b';"
    )
    client.sql(
        f"CREATE VIEW {table}_b AS WITH big AS (SELECT * FROM {table}_a) SELECT sum(number) AS total FROM big"
    )
    assert client.sql(f"SELECT * FROM {table}_A ORDER BY 1").to_arrow().to_pydict() == {
        "Number": [1, 3],
        "Caption": ["a''b", "d"],
    }
    client.sql(f"INSERT INTO {table} SELECT total, 'e' FROM {table}_b")
    assert fetch_rows(client, f"SELECT total, x.number FROM {table}_b, {table}_a x WHERE number > 3") == [
        (8, 4)
    ]
    client.sql(f"CREATE OR REPLACE VIEW {table}_a AS SELECT n AS number FROM generate_series(1, 3) n")
    assert fetch_rows(client, f"SELECT * FROM {table}_b") == [(6,)]
    assert fetch_rows(client, f"DESCRIBE {table}_b") == [
        ("total", fetch_rows(client, f"DESCRIBE {table}")[0][1])
    ]
    assert "generate_series" in fetch_rows(client, f"SHOW CREATE VIEW {table}_a")[0][0]
    query = (
        "SELECT table_type, column_name FROM information_schema.tables "
        f"JOIN information_schema.columns USING (table_name) WHERE table_name = '{table}_b'"
    )
    assert fetch_rows(client, query) == [("VIEW", "total")]
    for statement in ["DROP VIEW", "DROP VIEW IF EXISTS"]:
        client.sql(f"{statement} {table}_a")
    with pytest.raises(restow.InvalidInputError, match="does not exist"):
        fetch_rows(client, f"SELECT * FROM {table}_b")
    client.sql(f"DROP VIEW {table}_b")


def test_a_view_prunes_as_its_query_does(client, layouts, table_name):
    client.sql(f"CREATE VIEW {table_name} AS SELECT id, i32 AS code FROM indexed WHERE id >= 0")
    [(code,)] = fetch_rows(
        client, "SELECT i32 FROM indexed WHERE id = 20001 OR i32 > 0 ORDER BY i32 DESC LIMIT 1 OFFSET 5000"
    )
    counts = []
    for query in [
        f"SELECT id FROM indexed WHERE id >= 0 AND i32 = {code}",
        f"SELECT id FROM {table_name} WHERE code = {code}",
    ]:
        result = client.sql(query)
        counts.append((len(result.to_arrow()), result.stats.rows_scanned))
    client.sql(f"DROP VIEW {table_name}")
    assert counts[0][0] == counts[1][0] and max(counts[0][1], counts[1][1]) < 30_000


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("CREATE VIEW {table} AS SELECT 1", "already exists"),
        ("CREATE VIEW {view} AS SELECT 1", "already exists"),
        ("CREATE TABLE {view} (n INT)", "already exists"),
        ("CREATE OR REPLACE TABLE {view} AS SELECT 1 AS n", "already exists"),
        ("ALTER TABLE {table} RENAME TO {view}", "already exists"),
        ("DROP VIEW {table}", "does not exist"),
        ("CREATE OR REPLACE VIEW {view} AS SELECT missing FROM {table}", "missing"),
        ("CREATE OR REPLACE VIEW {view} AS SELECT * FROM {view}", "reads itself"),
        ("CREATE OR REPLACE VIEW {view} AS SELECT 1 FROM {view} a, {view} b, {view} c", "more than 128"),
        ("CREATE MATERIALIZED VIEW other AS SELECT 1", "only supported form"),
        ("CREATE VIEW other AS SELECT '" + "x" * 70_000 + "'", "the limit is"),
        ("WITH {table} AS (SELECT 7 AS n) SELECT * FROM {view}", "rename the query"),
    ],
    ids=range(12),
)
def test_an_invalid_statement_leaves_the_view_as_it_is(client, table, statement, message):
    view = f"{table}_view"
    client.sql(f"CREATE VIEW {view} AS SELECT n FROM {table}")
    with pytest.raises(restow.InvalidInputError, match=message):
        client.sql(statement.format(table=table, view=view)).to_arrow()
    assert fetch_rows(client, f"SELECT sum(n) FROM {view}") == [(6,)]
    client.sql(f"DROP VIEW {view}")


def test_a_short_query_of_a_deep_view_has_enough_stack(client, table):
    with pytest.raises(restow.InvalidInputError):
        client.sql(f"CREATE VIEW {table}_view AS SELECT n{' + n' * 8000} FROM {table}")
    client.sql(f"CREATE VIEW {table}_view AS SELECT n FROM {table} WHERE n = 1{' OR n = 1' * 200}")
    assert fetch_rows(client, f"SELECT * FROM {table}_view") == [(1,)]
    client.sql(f"DROP VIEW {table}_view")


def test_a_view_needs_the_rights_on_its_name_and_on_its_tables(cluster, client, table):
    view = f"{table}_view"
    client.sql(f"CREATE VIEW {view} AS SELECT label AS secret FROM {table}")

    def connect(*grants):
        path = cluster.create_path(".json")
        path.write_text(
            json.dumps(
                {
                    **json.loads(cluster.cluster_file.read_text()),
                    "token": create_token(cluster, "ada", *grants),
                }
            )
        )
        return restow.connect(path, organize=False)

    for grant in [f"admin:{view}", f"admin:{table}"]:
        with connect(grant) as outsider:
            for statement in [
                "SELECT count(*) FROM",
                "DESCRIBE",
                "SHOW CREATE VIEW",
                "EXPLAIN SELECT * FROM",
            ]:
                with pytest.raises(restow.PermissionDeniedError):
                    fetch_rows(outsider, f"{statement} {view}")
            assert (view,) not in fetch_rows(outsider, "SHOW TABLES")
            assert ("secret",) not in fetch_rows(
                outsider, "SELECT column_name FROM information_schema.columns"
            )
    with connect(f"reader:{view}", f"reader:{table}") as reader:
        assert fetch_rows(reader, f"SELECT count(*) FROM {view}") == [(3,)]
        assert fetch_rows(reader, "SHOW TABLES") == [(table,), (view,)]
        with pytest.raises(restow.PermissionDeniedError):
            reader.sql(f"DROP VIEW {view}")
    client.sql(f"DROP VIEW {view}")


def test_every_interface_reads_a_view_that_postgresql_has_created(cluster, client, table):
    view = f"{table}_view"
    token = get_root_token(cluster)
    with start_gateway(cluster, "--no-organize") as gateway:
        with gateway.connect_postgres(token) as connection:
            connection.execute(
                f"CREATE VIEW public.{view} AS SELECT n::oid AS n FROM public.{table} "
                f"WHERE n = ANY('{{1,2}}')"
            )
            query = (
                "SELECT relkind, attname FROM pg_class JOIN pg_attribute ON oid = attrelid WHERE relname = %s"
            )
            assert connection.execute(query, [view]).fetchall() == [("v", "n")]
        with gateway.connect(token) as connection:
            assert connection.adbc_get_table_schema(view).names == ["n"]
    assert fetch_rows(client, f"SELECT sum(n) FROM {view}") == [(3,)]
    client.sql(f"DROP VIEW {view}")


def test_a_view_survives_a_restart(tmp_path):
    with start_cluster(tmp_path) as cluster:
        cluster.run_command("sql", "CREATE VIEW answer AS SELECT 42 AS n")
    # `start_cluster` would take the earlier file as the sign that the nodes serve.
    cluster.cluster_file.unlink()
    with start_cluster(tmp_path) as cluster:
        assert cluster.fetch_column("SELECT n FROM answer") == [42]


def test_the_nodes_plan_a_query_of_a_view(client, exchange_client, layouts, table_name):
    client.sql(f"CREATE VIEW {table_name} AS SELECT id, label FROM {layouts[0]} WHERE id % 2 = 0")
    query = f"SELECT id, lag(id) OVER (PARTITION BY label ORDER BY id) FROM {table_name} ORDER BY id"
    assert fetch_rows(exchange_client, query) == fetch_rows(client, query)
    assert "on the nodes" in str(fetch_rows(exchange_client, f"EXPLAIN ANALYZE {query}"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the inner column's spelling is used")
def test_a_column_list_can_change_the_letter_case_of_a_name(client, table):
    client.sql(f"CREATE VIEW {table}_a (N, Label) AS SELECT * FROM {table}")
    assert client.sql(f"SELECT * FROM {table}_a").to_arrow().column_names == ["N", "Label"]
