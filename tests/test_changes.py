"""DELETE, UPDATE, MERGE and appends that merge on a key, compared with the independent engine."""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
import restow
from cluster import ACCESS_MODES, REPOSITORY
from comparison import assert_same_bits, assert_same_values
from gateway import create_token, get_root_token, start_gateway

COLUMNS = ["id", "i16", "i32", "u8", "lon", "lat", "price", "label", "ts_us"]
STATEMENTS = [
    "DELETE FROM {t} WHERE i32 BETWEEN -900 AND 400",
    "DELETE FROM {t} WHERE id = 0 OR id >= 11990",
    "UPDATE {t} SET price = price + 1, label = upper(label) WHERE u8 = 3",
    "UPDATE {t} AS a SET i16 = (SELECT count(*) FROM {s} WHERE key < a.id), lat = NULL WHERE a.id % 997 = 1",
    "UPDATE {t} SET (lon, ts_us) = (1.5, '2026-03-01 10:00:00+00'), i32 = DEFAULT WHERE id < 50",
    "UPDATE {t} a SET i32 = b.value FROM {s} b WHERE a.id = b.key AND b.value % 2 = 0",
    "DELETE FROM {t} a WHERE EXISTS (SELECT 1 FROM {s} b WHERE b.key = a.id AND b.value % 7 = 0)",
    "DELETE FROM {t} USING {s} WHERE {t}.u8 = {s}.value % 100 AND {s}.value < 900 AND id % 5 = 0",
    """MERGE INTO {t} a USING {s} b ON a.id = b.key
       WHEN MATCHED AND a.u8 > 7 THEN DELETE
       WHEN MATCHED AND a.u8 = 1 THEN DO NOTHING
       WHEN MATCHED THEN UPDATE SET i32 = b.value + 1, label = 'merged'
       WHEN NOT MATCHED AND value % 3 = 0 THEN INSERT (id, i32) VALUES (key, value)
       WHEN NOT MATCHED BY SOURCE AND a.id % 11 = 0 THEN UPDATE SET i16 = -1""",
    """MERGE INTO {t} USING (SELECT * FROM {t} WHERE id % 13 = 0) AS copy ON {t}.id = copy.id + 1
       WHEN MATCHED AND copy.u8 = 2 THEN UPDATE SET lon = copy.lon""",
    "DELETE FROM {t} WHERE id < 0",
    "DELETE FROM {t} WHERE id NOT IN (SELECT max(id) FROM {t} GROUP BY i16)",
]
QUERIES = [
    "SELECT * FROM {t}",
    "SELECT count(*), min(id), max(id), count(price), max(lon) FROM {t}",
    "SELECT id, label FROM {t} WHERE i16 BETWEEN 10 AND 20",
    "SELECT * FROM {t} WHERE i32 IN (7, 450, 1000, -1000) OR i32 BETWEEN -3 AND 3",
    "SELECT u8, count(*), sum(price) FROM {t} WHERE lon BETWEEN -50 AND 50 AND lat > 0 GROUP BY u8",
    "SELECT id FROM {t} ORDER BY id DESC LIMIT 7",
]
INVALID_STATEMENTS = {
    "UPDATE {t} SET missing = 1": "missing",
    "UPDATE {t} SET _row_id = 1": "_row_id",
    "UPDATE {t} SET value = 1, VALUE = 2": "twice",
    "UPDATE {t} SET value = 'text'": "value",
    "UPDATE {t} SET value = 10 / (key - 2)": "zero",
    "UPDATE {t} SET value = b.n FROM (VALUES (1), (2)) b (n)": "twice",
    "UPDATE {t} SET value = unnest([key])": "several rows",
    "UPDATE {t} SET value = 1 + row_number() OVER ()": "several rows",
    "MERGE INTO {t} USING (SELECT 9 AS n) b ON key = n "
    "WHEN NOT MATCHED THEN INSERT VALUES (count(*), 1)": "several rows",
    "DELETE FROM {t} RETURNING key": "only supported form",
    "DELETE FROM {t} LIMIT 1": "only supported form",
    "DELETE FROM missing_table": "missing_table",
    "MERGE INTO {t} USING (VALUES (1), (1)) b (n) ON key = n WHEN MATCHED THEN DELETE": "twice",
    "MERGE INTO {t} USING (VALUES (9)) b (n) ON key = n WHEN NOT MATCHED THEN INSERT VALUES (n)": "2 values",
    "MERGE INTO {t} USING (SELECT random() AS n) b ON key < n "
    "WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1, 1)": "random",
}


def run_change(client, statement, *arguments, **options):
    return client.sql(statement, *arguments, **options).to_arrow()["row_count"][0].as_py()


def list_rows(client, table, **options):
    rows = client.sql(f"SELECT * FROM {table} ORDER BY 1, 2", **options).to_arrow().to_pylist()
    return [tuple(row.values()) for row in rows]


@pytest.fixture
def table(client, table_name):
    client.append(table_name, pa.table({"key": [1, 2, 3], "value": [10, 20, 30]}), create=True)
    return table_name


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


def test_every_layout_and_version_equals_the_other_engine(
    cluster, client, exchange_client, engine, sample_rows, table_name
):
    rows = sample_rows.select(COLUMNS).slice(0, 12_000)
    source = pa.table({"key": range(0, 14_000, 17), "value": range(824)})
    names = {"t": table_name, "s": f"{table_name}_source"}
    for offset in range(0, len(rows), 2000):
        client.append(table_name, rows.slice(offset, 2000), create=True, container_rows=4000)
    client.append(names["s"], source, create=True)
    engine.execute("CREATE TABLE {t} AS FROM rows; CREATE TABLE {s} AS FROM source".format(**names))
    reorganizations = [
        ("index", "--column", "i32"),
        ("index", "--column", "i16", "--include", "id,label"),
        ("split", "--columns", "lon,lat", "--box=-180,-90,180,90"),
        ("recluster", "--by", "label"),
    ]
    versions = {}
    for index, statement in enumerate(text.format(**names) for text in STATEMENTS):
        command, *options = reorganizations[index % len(reorganizations)]
        if index < 6:
            cluster.run_command(command, table_name, *options)
        result = client.sql(statement)
        assert result.to_arrow().to_pylist() == [{"row_count": engine.execute(statement).fetchone()[0]}]
        for query in (text.format(**names) for text in QUERIES):
            expected = engine.execute(query).to_arrow_table()
            for reader, options in [(client, {}), (client, {"no_pushdown": True}), (exchange_client, {})]:
                actual = reader.sql(query, **options).to_arrow()
                assert_same_values(actual, expected, f"{statement}: {query}", is_ordered=False)
        versions[result.version] = client.sql(f"SELECT _row_id, * FROM {table_name} ORDER BY 1").to_arrow()
    for version, expected in versions.items():
        actual = client.sql(f"SELECT _row_id, * FROM {table_name} ORDER BY 1", at_version=version).to_arrow()
        assert_same_bits(actual, expected, f"version {version}")
    report = json.loads(cluster.run_command("inspect", table_name, "--json").stdout)
    assert report["row_count"] == sum(it["row_count"] for it in report["containers"]) == len(expected)
    cluster.run_command("verify", table_name)


def test_an_update_keeps_the_bits_of_every_type(client, sample_rows, table_name):
    rows = sample_rows.slice(0, 3000)
    client.append(table_name, rows, create=True)
    assert run_change(client, f"UPDATE {table_name} SET id = id") == len(rows)
    assert_same_bits(client.sql(f"SELECT * FROM {table_name} ORDER BY id").to_arrow(), rows, table_name)


def test_caches_statistics_and_programs_see_no_deleted_row(cluster, client, table_name):
    row_count = 200_000
    values = range(row_count)
    rows = pa.table({"n": values, "kind": [n % 2 for n in values], "heat": map(float, values)})
    version = client.append(table_name, rows, create=True).version
    program = {"is_warm": REPOSITORY / "examples/programs/is_warm.wat"}
    queries = {
        "SELECT count(*), min(n), max(n) FROM {}": [(row_count, 0, row_count - 1)],
        "SELECT kind, count(*) FROM {} GROUP BY 1 ORDER BY 1": [(0, row_count // 2), (1, row_count // 2)],
        "SELECT count(*) FROM {} WHERE is_warm(heat, 199990.5)": [(9,)],
        "SELECT count(*) FROM {} WHERE n % 1000000 = 0": [(1,)],
    }

    def run_queries(**options):
        results = [client.sql(it.format(table_name), programs=program, **options) for it in queries]
        return [[tuple(row.values()) for row in result.to_arrow().to_pylist()] for result in results]

    assert run_queries() == run_queries() == list(queries.values())
    assert run_change(client, f"DELETE FROM {table_name} WHERE n = ?", [0]) == 1
    assert (
        run_change(client, f"DELETE FROM {table_name} WHERE is_warm(heat, 199997.5)", programs=program) == 2
    )
    expected = [[(row_count - 3, 1, row_count - 3)], [(0, 99_998), (1, 99_999)], [(7,)], [(0,)]]
    assert run_queries() == run_queries() == expected
    assert run_queries(at_version=version) == list(queries.values())
    for mode in ACCESS_MODES:
        assert cluster.fetch_column(f"SELECT count(*) FROM {table_name} WHERE 10 / n > 2", *mode) == [3]


def test_an_invalid_statement_changes_nothing(client, table):
    for statement, expected in INVALID_STATEMENTS.items():
        with pytest.raises(restow.InvalidInputError, match=expected):
            client.sql(statement.format(t=table))
    assert list_rows(client, table) == [(1, 10), (2, 20), (3, 30)]


def test_a_retry_returns_the_first_count_and_changes_nothing(cluster, client, table):
    update = f"UPDATE {table} SET value = value + 1 WHERE key < 3"
    deletion = f"DELETE FROM {table} WHERE key = 9"
    for _ in range(2):
        assert run_change(client, update, id="update") == 2
        assert cluster.fetch_column(deletion, "--id", "deletion") == [0]
        client.append(table, pa.table({"key": [9], "value": [0]}), id="append")
        assert (
            client.append(table, pa.table({"key": [3], "value": [0]}), id="merge", merge_on="key").row_count
            == 1
        )
        client.sql(f"UPDATE {table} SET value = value + 100 WHERE key = 3")
    assert list_rows(client, table) == [(1, 11), (2, 21), (3, 200), (9, 0)]
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.sql(f"DELETE FROM {table}", id="update")
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.append(table, pa.table({"key": [3], "value": [0]}), id="merge", merge_on="value")
    assert client.get_offsets(table) == {}


def test_an_append_merges_on_a_key(cluster, client, table_name):
    def create_rows(*rows):
        return pa.table(list(map(pa.array, zip(*rows, strict=True))), ["device", "time", "value"])

    stored = create_rows(("a", 0.0, 1), ("a", 2.0, 2), ("a", 2.0, 3), ("b", 0.0, 4), (None, 0.0, 5))
    client.append(table_name, stored, create=True)
    new_rows = create_rows(("a", 2.0, 6), ("b", 2.0, 7), ("a", -0.0, 8), (None, 0.0, 9), ("b", 2.0, 10))
    receipt = client.append(table_name, new_rows.to_batches(2), merge_on=["DEVICE", "time"])
    assert receipt.row_count == 4
    query = f"SELECT value FROM {table_name} ORDER BY 1"
    assert cluster.fetch_column(query) == [4, 5, 6, 8, 9, 10]
    cluster.append_rows(table_name, create_rows(("b", 0, 11)), "--merge-on", "device,time")
    assert cluster.fetch_column(query) == [5, 6, 8, 9, 10, 11]
    for options in [{"merge_on": []}, {"merge_on": "missing"}, {"merge_on": "time", "routing_key": "a"}]:
        with pytest.raises(restow.InvalidInputError, match="merge_on"):
            client.append(table_name, new_rows, **options)


def test_an_append_merges_more_keys_than_a_filter_lists(client, table_name):
    client.append(table_name, pa.table({"key": range(0, 300_000, 2), "new": [0] * 150_000}), create=True)
    client.append(table_name, pa.table({"key": range(3, 300_000, 3), "new": [1] * 99_999}), merge_on="key")
    query = f"SELECT count(*), count(DISTINCT key), sum(new) FROM {table_name}"
    assert [column[0].as_py() for column in client.sql(query).to_arrow()] == [200_000, 200_000, 99_999]


def test_concurrent_changes_lose_no_update_and_repeat_no_key(cluster, client, table):
    def run_changes(worker):
        for key in range(100, 112):
            client.sql(f"UPDATE {table} SET value = value + 1 WHERE key = 1")
            client.sql(
                f"MERGE INTO {table} USING (SELECT {key} AS key, 1 AS value) s ON {table}.key = s.key "
                f"WHEN MATCHED THEN UPDATE SET value = {table}.value + 1 WHEN NOT MATCHED THEN INSERT *"
            )
            client.append(table, pa.table({"key": [-key], "value": [0]}), merge_on="key")
            client.append(table, pa.table({"key": [1000], "value": [worker]}))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_changes, range(4)))
    expected = [(1, 58), (2, 20), (3, 30)] + [(1000, worker) for worker in range(4)] * 12
    expected += [row for key in range(100, 112) for row in [(key, 4), (-key, 0)]]
    # A new process reads the merged deletion blocks.
    rows = cluster.run_query(f"SELECT * FROM {table} ORDER BY 1, 2", "--no-pushdown").to_pylist()
    assert [tuple(row.values()) for row in rows] == list_rows(client, table) == sorted(expected)


@pytest.mark.parametrize("write_streams", [None, 3])
def test_backups_and_exports_keep_deletions(cluster, client, table_name, tmp_path, write_streams):
    for start in range(0, 600, 100):
        rows = pa.table({"key": range(start, start + 100), "value": [0] * 100})
        client.append(table_name, rows, create=True, container_rows=200, write_streams=write_streams)
    client.sql(f"DELETE FROM {table_name} WHERE key % 3 = 0 OR key < 200")
    client.sql(f"UPDATE {table_name} SET value = 1 WHERE key % 3 = 1")
    query = "SELECT _row_id, * FROM {} ORDER BY key"
    expected = cluster.run_query(query.format(table_name))
    summary = cluster.run_command("backup", table_name, tmp_path / "backup", "--json").stdout
    assert json.loads(summary)["row_count"] == len(expected) == 267
    cluster.run_command("restore", f"{table_name}_restored", tmp_path / "backup")
    assert cluster.run_query(query.format(f"{table_name}_restored")) == expected
    assert run_change(client, f"DELETE FROM {table_name}_restored WHERE value = 0") == 134
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}_restored") == [133]
    cluster.run_command("export", table_name, tmp_path / "export")
    cluster.run_command("import", f"{table_name}_imported", *(tmp_path / "export").glob("*.restow"))
    assert list_rows(client, f"{table_name}_imported") == list_rows(client, table_name)


def test_only_an_editor_changes_rows(cluster, gateway, client, table):
    statements = [f"DELETE FROM {table} WHERE key = 1", f"UPDATE {table} SET value = 0"]
    with gateway.connect_postgres(create_token(cluster, "loader", "writer"), autocommit=True) as connection:
        for statement in statements:
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="editor"):
                connection.execute(statement)
    with (
        gateway.connect(create_token(cluster, "clerk", "editor")) as connection,
        connection.cursor() as cursor,
    ):
        for statement, expected in zip(statements, [1, 2], strict=True):
            cursor.adbc_statement.set_sql_query(statement)
            assert cursor.adbc_statement.execute_update() == expected
    assert list_rows(client, table) == [(2, 0), (3, 0)]


def test_a_transaction_commits_or_discards_its_change(cluster, gateway, client, table):
    with gateway.connect_postgres(get_root_token(cluster)) as connection:
        assert connection.execute(f"DELETE FROM {table} WHERE key < %s", [3]).statusmessage == "DELETE 2"
        assert len(list_rows(client, table)) == 3
        with pytest.raises(psycopg.Error, match="commit first"):
            connection.execute(f"SELECT * FROM {table}")
        connection.rollback()
        cursor = connection.execute(f"UPDATE {table} SET value = %s WHERE key = %s", ["7", "1"], prepare=True)
        assert cursor.statusmessage == "UPDATE 1"
        connection.commit()
        merge = f"MERGE INTO {table} USING (VALUES (2)) s (n) ON key = n WHEN MATCHED THEN DELETE"
        assert connection.execute(merge).statusmessage == "MERGE 1"
        connection.commit()
        connection.execute(f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT * FROM {table}")
        client.sql(f"UPDATE {table} SET value = value + 1 WHERE key = 3")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(f"UPDATE {table} SET value = 31 WHERE key = 3")
        connection.rollback()
    assert list_rows(client, table) == [(1, 7), (3, 31)]


@pytest.mark.parametrize("outlier", [100_000, 10**15])
@pytest.mark.parametrize("step", [1, 300])
def test_a_merge_finds_its_keys_whether_few_or_many_rows_lie_between_them(client, table_name, outlier, step):
    """A distant outlier makes the table's bounds underestimate those rows."""
    keys = [*range(100_000), outlier]
    client.append(table_name, pa.table({"key": keys, "value": [0] * len(keys)}), create=True)
    client.append(
        table_name, pa.table({"key": range(0, 300 * step, step), "value": [1] * 300}), merge_on=["key"]
    )
    totals = client.sql(f"SELECT count(*), sum(value) FROM {table_name}").to_arrow()
    assert [column[0].as_py() for column in totals] == [len(keys), 300]
