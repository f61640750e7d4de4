"""A client that knows the leader sends a small append in one call, and tells the truth after any fault."""

import itertools

import pyarrow as pa
import pytest
import restow
from cluster import wait_until
from outcome_matrix import SHORT_TIMEOUT_SECONDS, lose_reply, read_state
from reply_proxy import ReplyProxy
from request_proxy import serve_proxy, start_proxy

COMMIT = "container.commit_append"
FIRST_ROW = pa.table({"a": [1]})
SECOND_ROW = pa.table({"a": [2]})
BOTH_ROWS = {"a": [1, 2]}


def run_with_single_call(cluster, client, table_name, run_trial):
    """Repeats `run_trial` until it hits a single call. A client that has missed a ping opens an upload."""
    numbers = itertools.count()

    def hit_single_call():
        table = f"{table_name}_{next(numbers)}"
        client.sql(f"CREATE TABLE {table} (a BIGINT)")
        open_counts = []

        def set_fault(action):
            def record_and_act(connection):
                open_counts.append(proxy.request_counts["container.open_upload"])
                action(connection)

            proxy.set_trigger(COMMIT, 0, record_and_act)

        with (
            serve_proxy(cluster, ReplyProxy(cluster)) as proxy,
            restow.connect(proxy.cluster_file, organize=False) as loader,
        ):
            loader.append(table, FIRST_ROW)
            run_trial(proxy, loader, table, set_fault)
        return open_counts == [0]

    wait_until(hit_single_call)


@pytest.mark.parametrize(
    "statement", ["SELECT * FROM {0}", "DROP TABLE {0}", "ALTER TABLE {0} RENAME TO new_{0}"]
)
def test_a_lost_reply_gets_its_receipt(cluster, client, table_name, statement):
    def run_trial(proxy, loader, table, set_fault):
        def run_statement(connection):
            wait_until(lambda: read_state(client, table) == BOTH_ROWS)
            client.sql(statement.format(table))
            lose_reply(proxy)(connection)

        set_fault(run_statement)
        assert loader.append(table, SECOND_ROW).row_count == 1
        name = f"new_{table}" if "RENAME" in statement else table
        assert read_state(client, name) == (None if "DROP" in statement else BOTH_ROWS)

    run_with_single_call(cluster, client, table_name, run_trial)


def test_a_timeout_is_an_unknown_outcome_and_its_retry_counts_once(cluster, client, table_name):
    def run_trial(proxy, loader, table, set_fault):
        set_fault(lambda _: None)
        with pytest.raises((restow.OutcomeUnknownError, restow.UnavailableError)) as failure:
            loader.append(table, SECOND_ROW, timeout=SHORT_TIMEOUT_SECONDS)
        if proxy.has_request.is_set():
            assert failure.type is restow.OutcomeUnknownError
            proxy.release.set()
            client.append(table, SECOND_ROW, id=failure.value.id)
            assert read_state(client, table) == BOTH_ROWS

    run_with_single_call(cluster, client, table_name, run_trial)


@pytest.mark.parametrize("container_rows", [2, 1000])
def test_a_request_that_arrives_after_its_retry_adds_nothing(cluster, client, table_name, container_rows):
    client.sql(f"CREATE TABLE {table_name} (a BIGINT) WITH (container_rows = {container_rows})")
    with (
        start_proxy(cluster, [COMMIT], skipped_count=1) as proxy,
        restow.connect(proxy.cluster_file, organize=False) as loader,
    ):
        proxy.release.set()
        loader.append(table_name, FIRST_ROW)
        loader.append(table_name, SECOND_ROW)
        proxy.deliver_first_copy()
    assert read_state(client, table_name) == BOTH_ROWS
