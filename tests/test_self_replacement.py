"""A replacement that reads its own table loses no change that commits beside it."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
import restow
from request_proxy import start_proxy

REPLACEMENT = "CREATE OR REPLACE TABLE {0} AS SELECT a + 10 AS a FROM {0}"


def read_values(client, table):
    return sorted(client.sql(f"SELECT a FROM {table}").to_arrow()["a"].to_pylist())


def replace_beside(cluster, statement, make_change):
    """Runs `make_change` after `statement` has read its rows. Returns the statement's exception, or None."""
    with (
        start_proxy(cluster, ["directory.publish_table"]) as proxy,
        restow.connect(proxy.cluster_file, organize=False) as loader,
        ThreadPoolExecutor(1) as executor,
    ):
        replacement = executor.submit(loader.sql, statement, id="rebuild")
        proxy.wait_for_request()
        make_change()
        proxy.release.set()
        error = replacement.exception()
        proxy.deliver_first_copy()
    return error


@pytest.mark.parametrize(
    ("table", "change", "expected"),
    [
        ("rebuilt_1", "INSERT INTO {0} VALUES (3)", [1, 2, 3]),
        ("rebuilt_2", "ALTER TABLE {0} ADD COLUMN b INT", [1, 2]),
        ("rebuilt_3", "CREATE OR REPLACE TABLE {0} AS SELECT 7 AS a", [7]),
        ("rebuilt_4", REPLACEMENT, [11, 12]),
    ],
)
def test_a_change_of_the_source_is_a_conflict_until_the_retry(cluster, client, table, change, expected):
    client.append(table, pa.table({"a": [1, 2]}), create=True)
    statement = REPLACEMENT.format(table.upper())
    error = replace_beside(cluster, statement, lambda: client.sql(change.format(table)))
    assert isinstance(error, restow.ConflictError), error
    assert read_values(client, table) == expected
    for _ in range(2):
        client.sql(statement, id="rebuild")
        assert read_values(client, table) == [value + 10 for value in expected]


def test_a_dropped_source_does_not_return(cluster, client):
    client.append("rebuilt_5", pa.table({"a": [1, 2]}), create=True)
    error = replace_beside(
        cluster, REPLACEMENT.format("rebuilt_5"), lambda: client.sql("DROP TABLE rebuilt_5")
    )
    assert isinstance(error, restow.ConflictError), error
    assert "rebuilt_5" not in client.list_tables()


def test_a_reorganization_of_the_source_is_no_conflict(cluster, client):
    client.append("rebuilt_6", pa.table({"a": [2, 1]}), create=True)

    def recluster_source():
        assert client.recluster("rebuilt_6", "a").row_count == 2

    assert replace_beside(cluster, REPLACEMENT.format("rebuilt_6"), recluster_source) is None
    assert read_values(client, "rebuilt_6") == [11, 12]
