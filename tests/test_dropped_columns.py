"""ALTER TABLE ... DROP COLUMN, before any purge. test_purge.py has its erasure."""

import numpy as np
import pyarrow as pa
import pytest
import restow

ROW_COUNT = 50_000


def create_rows(start, end, names=("a", "b", "c", "d")):
    numbers = np.arange(start, end)
    columns = {
        "a": numbers,
        "b": numbers.astype(str),
        "c": numbers * 7919 % 1000 / 10,
        "d": numbers * 31 % 997,
    }
    return pa.table({name: columns[name] for name in names})


def read_table(cluster, table_name, *options):
    return cluster.run_query(f"SELECT * FROM {table_name} ORDER BY a", *options)


def test_statements_and_appends_see_only_the_remaining_columns(cluster, client, table_name):
    version = client.append(table_name, create_rows(0, 10), create=True).version
    client.sql(f"CREATE VIEW {table_name}_all AS SELECT * FROM {table_name}")
    client.sql(f"CREATE VIEW {table_name}_b AS SELECT b FROM {table_name}")
    client.sql(f"SELECT * FROM {table_name}").to_arrow()
    client.sql(f"ALTER TABLE {table_name} DROP COLUMN B")
    expected = create_rows(0, 10, "acd")
    assert client.sql(f"SELECT * FROM {table_name}").to_arrow() == expected
    assert read_table(cluster, table_name, "--at-version", version) == expected
    assert read_table(cluster, f"{table_name}_all") == expected
    for statement in [f"SELECT b FROM {table_name}", f"SELECT * FROM {table_name}_b"]:
        assert "b" in cluster.get_rejection(statement)
    with pytest.raises(restow.InvalidInputError, match='no column is named "b"'):
        client.append(table_name, create_rows(10, 20))
    with pytest.raises(restow.InvalidInputError, match='lacks column "d"'):
        client.append(table_name, create_rows(10, 20, "ac"))

    client.append(table_name, create_rows(5, 20, "dca"), merge_on=["d"])
    client.sql(f"ALTER TABLE {table_name} ADD COLUMN b BIGINT")
    client.append(table_name, create_rows(20, 30, "acd"))
    client.sql(f"UPDATE {table_name} SET b = d WHERE a = 3")
    client.sql(f"INSERT INTO {table_name} VALUES (30, 57.0, 930, NULL)")
    new_column = pa.array([93 if number == 3 else None for number in range(31)], pa.int64())
    assert read_table(cluster, table_name) == create_rows(0, 31, "acd").append_column("b", new_column)


def test_invalid_drops_change_nothing(cluster, client, table_name):
    client.append(table_name, create_rows(0, 10, "ab"), create=True)
    for clause, expected in [
        ("DROP COLUMN e", 'no column is named "e"'),
        ("DROP COLUMN _row_id", "no column is named"),
        ("DROP COLUMN a, DROP COLUMN b", "last column"),
        ("DROP COLUMN a, ADD COLUMN e INT", "takes one change"),
    ]:
        assert expected in cluster.get_rejection(f"ALTER TABLE {table_name} {clause}")
    client.sql(f"ALTER TABLE {table_name} DROP COLUMN IF EXISTS e")
    assert read_table(cluster, table_name) == create_rows(0, 10, "ab")


def test_the_retry_of_an_earlier_append_returns_its_receipt(cluster, client, table_name):
    version = client.append(table_name, create_rows(0, 10), create=True, id="first").version
    client.sql(f"ALTER TABLE {table_name} DROP COLUMN b")
    assert client.append(table_name, create_rows(0, 10), id="first").version == version
    assert read_table(cluster, table_name) == create_rows(0, 10, "acd")


def test_a_running_query_keeps_the_column(cluster, client, table_name):
    client.append(table_name, create_rows(0, 20 * ROW_COUNT), create=True)
    batches = iter(client.sql(f"SELECT b FROM {table_name}"))
    first_batch = next(batches)
    client.sql(f"ALTER TABLE {table_name} DROP COLUMN b")
    cluster.run_command("recluster", table_name, "--by", "d")
    column = pa.Table.from_batches([first_batch, *batches])["b"]
    assert (len(column), column.null_count) == (20 * ROW_COUNT, 0)


def test_reorganizations_backups_and_exports_follow_the_column_ids(cluster, client, table_name, tmp_path):
    client.append(table_name, create_rows(0, ROW_COUNT), create=True)
    client.sql(f"ALTER TABLE {table_name} ADD COLUMN e TEXT")
    client.sql(f"ALTER TABLE {table_name} ADD COLUMN f TEXT")
    cluster.run_command("index", table_name, "--column", "a", "--include", "b,c")
    client.sql(f"ALTER TABLE {table_name} DROP COLUMN e, DROP COLUMN b, DROP COLUMN f")
    cluster.run_command("backup", table_name, tmp_path / "backup")
    cluster.run_command("restore", f"{table_name}_restored", tmp_path / "backup")
    cluster.run_command("export", table_name, tmp_path / "export")
    cluster.run_command("import", f"{table_name}_imported", *(tmp_path / "export").glob("*.restow"))

    for number in range(100):
        client.sql(
            f"SELECT sum(a) FROM {table_name} WHERE c BETWEEN {number} AND {number + 1} AND d < 50"
        ).to_arrow()
    cluster.run_command("organize", table_name, "--recurrence", "100000")
    tables = [table_name, f"{table_name}_restored", f"{table_name}_imported"]
    for table in tables:
        client.append(table, create_rows(ROW_COUNT, 2 * ROW_COUNT, "acd"))
        cluster.run_command("split", table, "--columns", "c,d", "--box=0,0,10,10")
        cluster.run_command("recluster", table, "--by", "d,c")
        assert read_table(cluster, table) == create_rows(0, 2 * ROW_COUNT, "acd")
        cluster.run_command("verify", table)
