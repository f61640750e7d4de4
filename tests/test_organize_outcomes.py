"""`organize` reports each of its commits, however it ends."""

import json
import signal
import subprocess
from contextlib import contextmanager

import pyarrow as pa
import pytest
import restow
from cluster import TIMEOUT_SECONDS, wait_until
from outcome_matrix import (
    RECURRENCE,
    ROWS,
    TABLE_NUMBERS,
    UNKNOWN_OUTCOME_CODE,
    UNORDERED_ROWS,
    count_global_indexes,
    list_descriptions,
    read_json,
    start_outcome_cluster,
)
from reply_proxy import ReplyProxy
from request_proxy import serve_proxy

# At 1 byte per second, the pause after a commit outlasts each test.
THROTTLE_OPTIONS = ("--max-write-rate", "0.000001")
PERMISSION_DENIED_CODE = 8


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_outcome_cluster(tmp_path_factory.mktemp("organize_outcomes")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


def create_queried_table(client, container_count=1):
    table = f"queried_{next(TABLE_NUMBERS)}"
    for _ in range(container_count):
        client.append(table, UNORDERED_ROWS, create=True, container_rows=len(UNORDERED_ROWS))
    run_lookups(client, table)
    return table


def run_lookups(client, table):
    for key in range(1000, 60_000, 5000):
        client.sql(f"SELECT a FROM {table} WHERE a = {key}").to_arrow()


def count_commits(cluster, table):
    return len(list_descriptions(cluster, table, "organize: "))


def wait_for_commit(cluster, client, table):
    """A node offers a container to a watcher only once queries have wasted enough time in it."""
    wait_until(lambda: count_commits(cluster, table) or run_lookups(client, table))


def create_token(cluster, right="admin"):
    """Returns the id of a new token, and the path of a cluster file with it."""
    path = cluster.create_path(".json")
    return read_json(cluster, "token", "create", "watcher", "--grant", right, "--output", path)["id"], path


@contextmanager
def start_organizer(cluster, table, *options, cluster_file=None):
    command = cluster.build_command("organize", table, "--recurrence", RECURRENCE, *options)
    command[-1] = cluster_file or command[-1]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("trigger", ["signal", "revocation", "drop"])
def test_a_throttled_watcher_reports_its_commit(cluster, client, trigger):
    table = create_queried_table(client)
    token_id, cluster_file = create_token(cluster)
    options = ["--watch", "--json", *THROTTLE_OPTIONS]
    with start_organizer(cluster, table, *options, cluster_file=cluster_file) as process:
        wait_for_commit(cluster, client, table)
        if trigger == "signal":
            process.send_signal(signal.SIGTERM)
        elif trigger == "revocation":
            cluster.run_command("token", "revoke", token_id)
        else:
            client.sql(f"DROP TABLE {table}")
        stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == (0 if trigger == "signal" else UNKNOWN_OUTCOME_CODE), stderr
    report = json.loads(stdout)
    # The history can show the commit before its reply has reached the watcher.
    assert report["items"] or report["has_unknown_outcome"]


def test_a_watcher_reports_a_commit_that_is_in_flight_at_its_end(cluster, client):
    table = create_queried_table(client)
    with serve_proxy(cluster, ReplyProxy(cluster)) as proxy:
        proxy.set_trigger("container.commit_upload", 0)
        with start_organizer(proxy, table, "--watch") as process:
            wait_for_commit(cluster, client, table)
            process.send_signal(signal.SIGTERM)
            stdout, _ = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0
    assert "may have committed" in stdout and "nothing to do" not in stdout


def test_a_watcher_reports_its_change_of_a_global_index(cluster, client):
    table = f"unfinished_{next(TABLE_NUMBERS)}"
    client.append(table, ROWS, create=True)
    token_id, cluster_file = create_token(cluster)
    with serve_proxy(cluster, ReplyProxy(cluster)) as proxy:
        # This leaves the activation to the watcher.
        proxy.set_trigger("table.change_global_indexes", 0)
        with subprocess.Popen(proxy.build_command("global-index", "create", table, "--key", "a")) as creation:
            proxy.wait_for_request()
            wait_until(lambda: count_global_indexes(cluster, table))
            creation.kill()
    with start_organizer(cluster, table, "--watch", "--json", cluster_file=cluster_file) as process:
        wait_until(lambda: len(read_json(cluster, "history", table)["global_index_changes"]) > 1)
        cluster.run_command("token", "revoke", token_id)
        stdout, stderr = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == UNKNOWN_OUTCOME_CODE, stderr
    report = json.loads(stdout)
    assert report["global_index_changes"] or report["has_unknown_outcome"]


def test_a_watcher_without_a_change_keeps_the_kind_of_its_error(cluster, client, table_name):
    client.append(table_name, pa.table({"a": [1]}), create=True)
    _, cluster_file = create_token(cluster, "reader")
    with start_organizer(cluster, table_name, "--watch", cluster_file=cluster_file) as process:
        assert process.wait(TIMEOUT_SECONDS) == PERMISSION_DENIED_CODE


def run_throttled_pass(cluster, client, container_count):
    """Doubles the timeout until a pass has committed within it. Returns its exit code and its items."""
    timeout_seconds = 2
    while True:
        table = create_queried_table(client, container_count)
        options = ["--json", "--jobs", 1, "--timeout", f"{timeout_seconds}s", *THROTTLE_OPTIONS]
        with start_organizer(cluster, table, *options) as process:
            stdout, _ = process.communicate(timeout=timeout_seconds + 60)
        items = json.loads(stdout)["items"]
        kinds = [item["error"]["kind"] if "error" in item else None for item in items]
        if None in kinds and "OutcomeUnknown" not in kinds:
            assert kinds.count(None) == count_commits(cluster, table)
            return process.returncode, kinds
        timeout_seconds *= 2
        assert timeout_seconds < TIMEOUT_SECONDS


def test_a_throttled_pass_ends_at_its_timeout_and_exits_7_if_it_is_partial(cluster, client):
    # One job reviews four containers at a time, so the fifth waits for the end of a pause.
    exit_code, kinds = run_throttled_pass(cluster, client, 5)
    assert exit_code == UNKNOWN_OUTCOME_CODE and "Unavailable" in kinds
