"""A token with a right on one name, while the table of that name is renamed under its query."""

import copy
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import INVALID_INPUT, start_cluster
from request_proxy import start_proxy

QUERY = "SELECT x FROM live WHERE x >= (SELECT min(x) FROM live)"


@pytest.fixture
def clusters(tmp_path):
    """Gives the cluster as root, and as a reader of `live` alone."""
    with start_cluster(tmp_path, node_count=1) as cluster:
        cluster.run_query("CREATE TABLE live AS SELECT 1 AS x")
        cluster.run_query("CREATE TABLE staging AS SELECT 2 AS x")
        reader = copy.copy(cluster)
        reader.cluster_file = tmp_path / "reader.json"
        cluster.run_command(
            "token", "create", "ada", "--grant", "reader:live", "--output", reader.cluster_file
        )
        yield cluster, reader


def run_during_swap(clusters, method, expected_code):
    cluster, reader = clusters
    with ThreadPoolExecutor(1) as executor, start_proxy(reader, [method]) as proxy:
        result = executor.submit(
            proxy.run_command, "sql", "--format", "csv", QUERY, expected_code=expected_code
        )
        proxy.wait_for_request()
        cluster.run_query("ALTER TABLE live RENAME TO archive")
        cluster.run_query("ALTER TABLE staging RENAME TO live")
        proxy.release.set()
        return result.result()


def test_a_query_that_has_read_no_version_reads_the_new_holder_of_the_name(clusters):
    result = run_during_swap(clusters, "table.read", 0)
    assert result.stdout.split() == [b"x", b"2"]


def test_a_running_query_reports_the_rename_and_reads_no_more_rows(clusters):
    result = run_during_swap(clusters, "query.scan_page", INVALID_INPUT)
    assert 'table "live" was renamed during the query' in result.stderr.decode()
    assert "archive" not in result.stderr.decode()
