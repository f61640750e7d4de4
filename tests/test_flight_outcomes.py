"""The rule of test_commit_outcomes.py for each request of each kind of Flight SQL call."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from queue import SimpleQueue

import pytest
import restow
from adbc_driver_manager import Error
from gateway import get_root_token, start_gateway
from outcome_matrix import (
    FURTHER_STATEMENTS,
    OPERATIONS,
    ROWS,
    Outcome,
    check_trial,
    list_requests,
    lose_reply,
    start_outcome_cluster,
)
from reply_proxy import ALL_METHODS, ReplyProxy
from request_proxy import serve_proxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_outcome_cluster(tmp_path_factory.mktemp("outcomes")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


BOUND_INSERT = "INSERT INTO {t} SELECT a + ? FROM {t}"
CALLS = [
    *[("query", name) for name in ["replace", *FURTHER_STATEMENTS]],
    ("update", "insert"),
    ("update", "drop"),
    ("bound query", "insert"),
    ("bound update", "insert"),
    ("ingest", "create_append"),
]
DRIVER_TIMEOUT_SECONDS = 0.25
GATEWAY_COUNT = 4


@pytest.fixture(scope="module")
def idle_gateways(cluster):
    """A queue of proxies with their gateways. Each serves one trial at a time."""
    with ExitStack() as stack:
        gateways = SimpleQueue()
        for _ in range(GATEWAY_COUNT):
            proxy = stack.enter_context(serve_proxy(cluster, ReplyProxy(cluster, ALL_METHODS)))
            gateways.put((proxy, stack.enter_context(start_gateway(proxy, "--no-organize"))))
        yield gateways


def execute_call(cursor, call, name, tables):
    operation = OPERATIONS[name]
    if call == "query":
        cursor.execute(operation.statement.format(**tables))
    elif call == "update":
        cursor.adbc_statement.set_sql_query(operation.statement.format(**tables))
        cursor.adbc_statement.execute_update()
    elif call == "bound query":
        cursor.execute(BOUND_INSERT.format(**tables), (1,))
    elif call == "bound update":
        cursor.executemany(BOUND_INSERT.format(**tables), [(1,)])
    else:
        cursor.adbc_ingest(operation.checked_table.format(**tables), ROWS, mode=name.removeprefix("ingest "))


def parse_outcome(message, id):
    if "OutcomeUnknown: " in message:
        return Outcome("unknown", *re.findall(r"idempotency-key: (\w+)", message))
    # The driver's own errors have no kind.
    return (
        Outcome("failure")
        if re.search("(Input|Unavailable|Overloaded): ", message)
        else Outcome("unknown", id)
    )


def check_call(cluster, client, proxy, gateway, call, name, fault, faulty_request):
    """Returns the requests of the first attempt."""
    token = get_root_token(cluster)
    # It keeps a cursor open during its cancellation.
    cursor_lock = threading.Lock()
    running_cursors = []

    def cancel_cursor(_):
        try:
            with cursor_lock:
                for cursor in running_cursors:
                    cursor.adbc_cancel()
        finally:
            proxy.release.set()

    def run_call(tables, id, request=None):
        options = {"adbc.flight.sql.rpc.call_header.idempotency-key": id} if id else {}
        for kind in ["query", "update"] if request and fault == "timeout" else []:
            options[f"adbc.flight.sql.rpc.timeout_seconds.{kind}"] = str(DRIVER_TIMEOUT_SECONDS)
        actions = {
            "lost reply": lose_reply(proxy),
            "timeout": lambda _: None,
            "driver cancellation": cancel_cursor,
        }
        try:
            with gateway.connect(token) as connection, connection.cursor() as cursor:
                cursor.adbc_statement.set_options(**options)
                running_cursors.append(cursor)
                proxy.set_trigger(*(request or (None, 0)), actions[fault])
                try:
                    execute_call(cursor, call, name, tables)
                finally:
                    requests[:] = requests or list_requests(proxy)
                    proxy.set_trigger(None, 0)
                    with cursor_lock:
                        running_cursors.clear()
            return Outcome("success")
        except Error as error:
            return parse_outcome(str(error), id)

    requests = []
    # An error of the driver states no id.
    id = "chosen" if fault in ["timeout", "driver cancellation"] else None
    outcome = check_trial(cluster, client, name, partial(run_call, id=id, request=faulty_request), run_call)
    assert faulty_request or outcome.kind == "success"
    return requests


@pytest.mark.parametrize("fault", ["lost reply", "timeout", "driver cancellation"])
@pytest.mark.parametrize(("call", "name"), CALLS)
def test_call(cluster, client, idle_gateways, call, name, fault):
    def run_trial(request):
        proxy, gateway = idle_gateways.get()
        try:
            return check_call(cluster, client, proxy, gateway, call, name, fault, request)
        finally:
            idle_gateways.put((proxy, gateway))

    requests = run_trial(None)
    assert requests
    with ThreadPoolExecutor(GATEWAY_COUNT) as executor:
        list(executor.map(run_trial, requests))
