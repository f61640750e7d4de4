"""Tokens share a gateway's connections and caches, but not their rights."""

import json
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from os import kill
from pathlib import Path

import pyarrow as pa
import pytest
from cluster import wait_until
from gateway import count_caller_threads, create_token, revoke_token, run_query, start_gateway

ROWS = pa.table({"n": range(100)})


@pytest.fixture
def gateway(cluster):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


def count_descriptors(gateway):
    return len(list(Path(f"/proc/{gateway.process_id}/fd").iterdir()))


def test_tokens_with_equal_rights_add_no_connections_or_threads(cluster, gateway, table_name):
    cluster.append_rows(table_name, ROWS)
    query = f"SELECT n FROM {table_name} WHERE n < 10"
    with ThreadPoolExecutor(4) as pool:
        tokens = list(pool.map(lambda index: create_token(cluster, f"member{index}", "reader"), range(80)))
    assert run_query(gateway, tokens[0], query) == 10
    descriptor_count = count_descriptors(gateway)
    thread_count = count_caller_threads(gateway)
    assert [run_query(gateway, token, query) for token in tokens] == [10] * len(tokens)
    # The threads of a statement can be in use for a moment after its result has ended.
    assert count_caller_threads(gateway) <= 10 * thread_count
    wait_until(lambda: count_descriptors(gateway) < descriptor_count + len(tokens) // 2)


def test_a_cached_table_stays_hidden_from_a_token_with_other_rights(cluster, gateway, table_name):
    cluster.append_rows(table_name, ROWS)
    reader = create_token(cluster, "ada", f"reader:{table_name}")
    outsider = create_token(cluster, "ada", "reader:another_table")
    for query in [f"SELECT count(*) FROM {table_name}", f"SELECT n FROM {table_name} WHERE n = 1"]:
        assert run_query(gateway, reader, query) == 1
        assert "PermissionDenied" in run_query(gateway, outsider, query)


def test_revoking_the_token_of_shared_connections_stops_only_that_token(cluster, gateway, table_name):
    cluster.append_rows(table_name, ROWS)
    query = f"SELECT n FROM {table_name} WHERE n < 10"
    first, second, third = (create_token(cluster, user, f"reader:{table_name}") for user in "abc")
    assert [run_query(gateway, token, query) for token in (first, second, third)] == [10] * 3
    for revoked in (first, third):
        revoke_token(cluster, revoked)

        def is_rejected(revoked=revoked):
            assert run_query(gateway, second, query) == 10
            return "revoked" in str(run_query(gateway, revoked, query))

        wait_until(is_rejected)
        assert run_query(gateway, second, query) == 10


def test_a_change_has_the_user_of_its_own_token(cluster, gateway, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (n BIGINT)")
    users = ["ada", "grace"]
    for user in users:
        token = create_token(cluster, user, f"appender:{table_name}")
        assert run_query(gateway, token, f"SELECT count(*) FROM {table_name}") == 1
        assert run_query(gateway, token, f"/* SELECT */ INSERT INTO {table_name} VALUES (1)") == 0
    commits = json.loads(cluster.run_command("history", table_name, "--json").stdout)["commits"]
    assert sorted(commit["author"] for commit in commits if commit["kind"] == "append") == users


def test_a_burst_of_connections_fits_the_listen_backlog(gateway):
    port = int(gateway.flight_url.rsplit(":", 1)[1])
    kill(gateway.process_id, signal.SIGSTOP)
    with ExitStack() as stack:
        stack.callback(kill, gateway.process_id, signal.SIGCONT)
        for _ in range(300):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=30))
        assert connection.getpeername()[1] == port
