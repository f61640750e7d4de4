"""Every client tells the truth about its commit, whichever request a fault hits.

Success means that the change has taken effect once. After `OutcomeUnknown`, a retry with the stated id makes
it so. Any other error means that nothing has changed, so a retry with a new id does.
"""

import itertools
import json
import re
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import pyarrow as pa
import pytest
import restow
from adbc_driver_manager import Error
from cluster import INVALID_INPUT, TIMEOUT_SECONDS, start_cluster, wait_until
from gateway import get_root_token, start_gateway
from reply_proxy import ReplyProxy
from request_proxy import serve_proxy, start_proxy

ROWS = pa.table({"a": [2]})
INITIAL_STATE = {"a": [1]}
SHORT_TIMEOUT_SECONDS = 1
MAX_REQUESTS_PER_METHOD = 2
UNAVAILABLE_CODE = 6
UNKNOWN_OUTCOME_CODE = 7
TABLE_NUMBERS = itertools.count()
BOX = (0, 0, 9, 9)
TOKEN_IDS = {}
LAYOUT_VERSIONS = {}
UNORDERED_ROWS = pa.table({"a": [number * 7919 % 70_000 for number in range(70_000)]})
UNORDERED_STATE = {"a": sorted([1, *range(70_000)])}
# A few queries then justify a change for `organize`, but not for a node's own organizer.
RECURRENCE = 1e9
NODE_COMMANDS = {
    "drain": ["cluster", "drain", "node4", "--no-wait"],
    "undrain": ["cluster", "undrain", "node4"],
}


@dataclass
class Operation:
    """`{t}` is a table with `INITIAL_STATE`, and `{new}` is unused. A missing table has the state None."""

    statement: str | None
    checked_table: str
    expected_state: dict | None
    # Without an id of its own, the retry of a change that has taken effect is rejected.
    has_id: bool = True
    # For a change that keeps the rows. It takes the cluster and the table's name.
    count_changes: Callable | None = None
    # It takes the cluster, a client and the table's name, and runs before the operation.
    prepare: Callable | None = None


def read_json(cluster, *arguments):
    return json.loads(cluster.run_command(*arguments, "--json").stdout)


def count_reorganizations(cluster, table):
    return read_json(cluster, "inspect", table)["containers"][0]["version"] - 1


def count_global_indexes(cluster, table):
    return len(read_json(cluster, "inspect", table)["global_indexes"])


def count_tokens(cluster, table):
    """The secret of a token whose creation has an unknown outcome is lost, so a retry creates another."""
    return int(any(token["user"] == table for token in read_json(cluster, "token", "list")["tokens"]))


def add_points(cluster, client, table):
    client.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT 1 AS a, 1 AS b")


def add_block_beside_tree(cluster, client, table):
    add_points(cluster, client, table)
    client.split(table, ("a", "b"), BOX)
    client.sql(f"INSERT INTO {table} VALUES (2, 2)")


def add_token(cluster, client, table):
    TOKEN_IDS[table] = read_json(cluster, "token", "create", table)["id"]


def count_partition_splits(cluster, table):
    changes = read_json(cluster, "history", table)["global_index_changes"]
    return sum(change["counts"].get("split", 0) for change in changes)


def count_organizer_commits(cluster, table):
    """Returns 0 or 1, because a further pass may find a further change."""
    commits = read_json(cluster, "history", table)["commits"]
    return int(any(commit["description"].startswith("organize: ") for commit in commits))


def count_layout_changes(cluster, table):
    return int(read_json(cluster, "inspect", table)["version"] > LAYOUT_VERSIONS[table])


def add_global_index(cluster, client, table):
    client.append(table, pa.table({"a": range(2, 100)}))
    cluster.run_command("global-index", "create", table, "--key", "a")


def add_workload(cluster, client, table):
    client.append(table, UNORDERED_ROWS)
    # The lookups outweigh the full scans of `read_state`.
    for key in range(1000, 60_000, 5000):
        client.sql(f"SELECT a FROM {table} WHERE a = {key}").to_arrow()


def add_layout(cluster, client, table):
    add_workload(cluster, client, table)
    assert client.organize(table, recurrence=RECURRENCE).items
    LAYOUT_VERSIONS[table] = read_json(cluster, "inspect", table)["version"]


def is_drained(cluster):
    return read_json(cluster, "cluster", "nodes")["nodes"][-1]["state"] != "active"


def create_node_change(drains):
    def restore_state(cluster, *_):
        cluster.run_command(*NODE_COMMANDS["undrain" if drains else "drain"])

    return Operation(
        None, "{t}", INITIAL_STATE, False, lambda cluster, _: is_drained(cluster) == drains, restore_state
    )


def create_reorganization(expected_state, prepare=None):
    return Operation(None, "{t}", expected_state, True, count_reorganizations, prepare)


OPERATIONS = {
    # The queries read their own target, so a second run would give other rows.
    "insert": Operation("INSERT INTO {t} SELECT a + 1 FROM {t}", "{t}", {"a": [1, 2]}),
    "replace": Operation("CREATE OR REPLACE TABLE {t} AS SELECT a + 1 AS a FROM {t}", "{t}", {"a": [2]}),
    "create as": Operation("CREATE TABLE {new} AS SELECT * FROM {t}", "{new}", INITIAL_STATE),
    "create": Operation("CREATE TABLE {new} (a BIGINT)", "{new}", {"a": []}, False),
    "alter": Operation("ALTER TABLE {t} ADD COLUMN b BIGINT", "{t}", {"a": [1], "b": [None]}, False),
    "rename": Operation("ALTER TABLE {t} RENAME TO {new}", "{new}", INITIAL_STATE, False),
    "drop": Operation("DROP TABLE {t}", "{t}", None, False),
    "append": Operation(None, "{t}", {"a": [1, 2]}),
    "ingest create": Operation(None, "{new}", {"a": [2]}),
    "ingest replace": Operation(None, "{t}", {"a": [2]}),
    "import": Operation(None, "{t}", {"a": [1, 2]}),
    "restore": Operation(None, "{new}", {"a": [2]}, False),
    "recluster": create_reorganization(INITIAL_STATE),
    "split": create_reorganization({"a": [1], "b": [1]}, add_points),
    "absorb": create_reorganization({"a": [1, 2], "b": [1, 2]}, add_block_beside_tree),
    "merge": create_reorganization({"a": [1, 2]}, lambda _, client, table: client.append(table, ROWS)),
    "index": create_reorganization(INITIAL_STATE),
    "drop index": create_reorganization(INITIAL_STATE, lambda _, client, table: client.index(table, "a")),
    "drop global index": Operation(
        None,
        "{t}",
        INITIAL_STATE,
        False,
        lambda cluster, table: -count_global_indexes(cluster, table),
        lambda cluster, _, table: cluster.run_command("global-index", "create", table, "--key", "a"),
    ),
    "revoke": Operation(
        None, "{t}", INITIAL_STATE, False, lambda cluster, table: -count_tokens(cluster, table), add_token
    ),
    "global index": Operation(None, "{t}", INITIAL_STATE, False, count_global_indexes),
    "token": Operation(None, "{t}", INITIAL_STATE, False, count_tokens),
    "split global index": Operation(
        None, "{t}", {"a": [1, *range(2, 100)]}, False, count_partition_splits, add_global_index
    ),
    "organize": Operation(None, "{t}", UNORDERED_STATE, False, count_organizer_commits, add_workload),
    "forget": Operation(None, "{t}", UNORDERED_STATE, False, count_layout_changes, add_layout),
    "drain": create_node_change(True),
    "undrain": create_node_change(False),
}
STATEMENTS = [name for name, operation in OPERATIONS.items() if operation.statement]
REORGANIZATIONS = ["recluster", "split", "absorb", "merge", "index", "drop index"]
ADMINISTRATION = ["restore", "global index", "drop global index", "token", "revoke"]
ADMINISTRATION += ["split global index", "organize", "forget"]


@dataclass
class Outcome:
    kind: str  # "success", "failure" or "unknown"
    id: str | None = None


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("outcomes"), node_count=1) as running_cluster:
        running_cluster.append_rows("source", ROWS)
        running_cluster.run_command("backup", "source", running_cluster.directory / "backup")
        (running_cluster.directory / "rows.csv").write_text("a\n2\n")
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


def read_state(client, table):
    try:
        return client.sql(f"SELECT * FROM {table} ORDER BY a").to_arrow().to_pydict()
    except restow.InvalidInputError as error:
        return "incomplete" if "being restored" in str(error) else None


def check_trial(cluster, client, name, run_faulty, run_retry):
    """Both functions take the table names. `run_retry` also takes an id. Returns the first outcome."""
    operation = OPERATIONS[name]
    number = next(TABLE_NUMBERS)
    tables = {"t": f"old_{number}", "new": f"new_{number}"}
    client.append(tables["t"], pa.table(INITIAL_STATE), create=True)
    checked_table = operation.checked_table.format(**tables)
    if operation.prepare:
        operation.prepare(cluster, client, checked_table)
    initial_state = read_state(client, checked_table)
    count_changes = partial(operation.count_changes or (lambda *_: 0), cluster, checked_table)
    initial_count = count_changes()
    outcome = run_faulty(tables)
    if outcome.kind == "failure":
        assert read_state(client, checked_table) == initial_state
        assert count_changes() == initial_count
    if name == "organize" and outcome.kind != "success":
        # It leaves the blocks to the first attempt until that attempt's reservation expires.
        wait_until(lambda: run_retry(tables, None).kind == "success" and count_changes())
    elif outcome.kind == "failure":
        if name in REORGANIZATIONS:
            # The failed attempt's reservation gives a conflict until it expires.
            wait_until(lambda: run_retry(tables, None).kind == "success")
        else:
            assert run_retry(tables, None).kind == "success"
    elif outcome.kind == "unknown":
        assert outcome.id or not operation.has_id
        assert run_retry(tables, outcome.id).kind == "success" or not operation.has_id
        if name == "restore" and read_state(client, checked_table) == "incomplete":
            client.sql(f"DROP TABLE {checked_table}")
            assert run_retry(tables, None).kind == "success"
    assert read_state(client, checked_table) == operation.expected_state
    assert not operation.count_changes or count_changes() == initial_count + 1
    for table in tables.values():
        client.sql(f"DROP TABLE IF EXISTS {table}")
    return outcome


def list_requests(proxy):
    counts = proxy.request_counts.items()
    return [
        (method, index) for method, count in counts for index in range(min(count, MAX_REQUESTS_PER_METHOD))
    ]


def lose_reply(proxy):
    def close_connection(connection):
        # The node has most likely handled the request by then. The rule must hold either way.
        time.sleep(0.05)
        connection.shutdown(socket.SHUT_RDWR)
        proxy.release.set()

    return close_connection


def check_each_request(cluster, client, name, fault, run_operation, thread_count):
    """`run_operation` takes a cluster or proxy, tables, an id, a timeout and a list for its cancellation."""

    def run_retry(tables, id):
        return run_operation(cluster, tables, id, None, [])

    def run_trial(request, timeout=SHORT_TIMEOUT_SECONDS):
        cancellations = []
        with serve_proxy(cluster, ReplyProxy(cluster)) as proxy:
            actions = {
                "lost reply": lose_reply(proxy),
                "timeout": lambda _: None,
                "cancellation": lambda _: wait_until(lambda: cancellations)[0](),
            }
            proxy.set_trigger(*request, actions[fault])

            def run_faulty(tables):
                outcome = run_operation(
                    proxy, tables, None, timeout if fault == "timeout" else None, cancellations
                )
                proxy.release.set()
                return outcome

            outcome = check_trial(cluster, client, name, run_faulty, run_retry)
        if outcome.kind != "success" and not proxy.has_request.is_set():
            assert fault == "timeout" and timeout < TIMEOUT_SECONDS
            return run_trial(request, 2 * timeout)
        return outcome, proxy

    _, clean_proxy = run_trial((None, 0))
    with ThreadPoolExecutor(thread_count) as executor:
        trials = (executor.map if thread_count > 1 else map)(run_trial, list_requests(clean_proxy))
        kinds = {outcome.kind for outcome, _ in trials}
    assert ("success" if fault == "lost reply" else "unknown") in kinds


def check_command(cluster, client, name, fault, thread_count):
    def run_command(target, tables, id, timeout, cancellations):
        backup = cluster.directory / "backup"
        arguments = {
            "append": ["append", tables["t"], cluster.directory / "rows.csv"],
            "import": ["import", tables["t"], *backup.glob("*.restow")],
            "restore": ["restore", tables["new"], backup],
            "recluster": ["recluster", tables["t"], "--by", "a"],
            "global index": ["global-index", "create", tables["t"], "--key", "a"],
            "split": ["split", tables["t"], "--columns", "a,b", "--box", "0,0,9,9"],
            "absorb": ["absorb", tables["t"], "--columns", "a,b"],
            "merge": ["merge", tables["t"]],
            "index": ["index", tables["t"], "--column", "a"],
            "drop index": ["index", tables["t"], "--column", "a", "--drop"],
            "drop global index": ["global-index", "drop", tables["t"], "0"],
            "token": ["token", "create", tables["t"]],
            "revoke": ["token", "revoke", TOKEN_IDS.get(tables["t"])],
            "split global index": ["global-index", "split", tables["t"], "1"],
            "organize": ["organize", tables["t"], "--recurrence", RECURRENCE],
            "forget": ["organize", tables["t"], "--forget"],
            "drain": [*NODE_COMMANDS["drain"]],
            "undrain": [*NODE_COMMANDS["undrain"]],
        }.get(name) or ["sql", OPERATIONS[name].statement.format(**tables)]
        # A killed command states nothing, so its caller needs an id of its own.
        if fault == "cancellation" and name not in [*ADMINISTRATION, *NODE_COMMANDS]:
            id = "chosen"
        arguments += ["--id", id] if id else []
        arguments += ["--timeout", f"{timeout}s"] if timeout else []
        with subprocess.Popen(
            target.build_command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as process:
            cancellations.append(process.kill)
            message = process.communicate(timeout=TIMEOUT_SECONDS)[1]
        if process.returncode < 0:
            return Outcome("unknown", id)
        if process.returncode == UNKNOWN_OUTCOME_CODE:
            assert "--id" not in message or arguments[0] != "organize"
            return Outcome("unknown", *re.findall(r"--id (\w+)", message))
        return Outcome("failure" if process.returncode else "success")

    check_each_request(cluster, client, name, fault, run_command, thread_count)


@pytest.mark.parametrize("fault", ["lost reply", "timeout", "cancellation"])
@pytest.mark.parametrize("name", [*STATEMENTS, "append", "import", *REORGANIZATIONS, *ADMINISTRATION])
def test_command(cluster, client, name, fault):
    check_command(cluster, client, name, fault, 32 if name == "restore" else 12)


@pytest.mark.parametrize("fault", ["lost reply", "timeout", "cancellation"])
def test_node_command(tmp_path, fault):
    with (
        start_cluster(tmp_path, node_count=4) as cluster,
        restow.connect(cluster.cluster_file, organize=False) as client,
    ):
        for name in NODE_COMMANDS:
            check_command(cluster, client, name, fault, 1)


@pytest.mark.parametrize("fault", ["lost reply", "timeout", "cancellation"])
@pytest.mark.parametrize("name", [*STATEMENTS, "append", *REORGANIZATIONS, "organize"])
def test_python(cluster, client, name, fault):
    is_armed = threading.Event()

    def raise_interrupt(*_):
        if is_armed.is_set():
            is_armed.clear()
            raise KeyboardInterrupt

    def run_call(target, tables, id, timeout, cancellations):
        cancellations.append(lambda: signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1))
        with restow.connect(target.cluster_file, organize=False, timeout=timeout) as faulty_client:
            try:
                if isinstance(target, ReplyProxy):
                    is_armed.set()
                try:
                    if name == "append":
                        faulty_client.append(tables["t"], ROWS, id=id)
                    elif name == "organize":
                        faulty_client.organize(tables["t"], recurrence=RECURRENCE)
                    elif name in REORGANIZATIONS:
                        options = {
                            "recluster": {"by": ["a"]},
                            "split": {"columns": ("a", "b"), "box": BOX},
                            "absorb": {"columns": ("a", "b")},
                            "index": {"column": "a"},
                            "drop index": {"column": "a", "drop": True},
                        }.get(name, {})
                        getattr(faulty_client, name.removeprefix("drop "))(tables["t"], id=id, **options)
                    else:
                        result = faulty_client.sql(OPERATIONS[name].statement.format(**tables), id=id)
                finally:
                    is_armed.clear()
                if name in STATEMENTS:
                    result.to_arrow()
                return Outcome("success")
            except (restow.RestowError, KeyboardInterrupt) as error:
                if name == "organize":
                    # It takes no id, since a further pass only does what remains.
                    is_unknown = isinstance(error, restow.OutcomeUnknownError | KeyboardInterrupt)
                    return Outcome("unknown" if is_unknown else "failure")
                ids = re.findall(r"id='(\w+)'", " ".join(getattr(error, "__notes__", [])))
                assert isinstance(error, KeyboardInterrupt) or bool(ids) == isinstance(
                    error, restow.OutcomeUnknownError
                )
                return Outcome("unknown", *ids) if ids else Outcome("failure")

    previous_handler = signal.signal(signal.SIGUSR1, raise_interrupt)
    try:
        check_each_request(cluster, client, name, fault, run_call, 1 if fault == "cancellation" else 12)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


@pytest.fixture(scope="module")
def proxied_gateway(cluster):
    with serve_proxy(cluster, ReplyProxy(cluster)) as proxy, start_gateway(proxy, "--no-organize") as gateway:
        yield proxy, gateway


@pytest.mark.parametrize("fault", ["lost reply", "timeout", "cancellation"])
@pytest.mark.parametrize("name", [*STATEMENTS, "append", "ingest create", "ingest replace"])
def test_flight_sql(cluster, client, proxied_gateway, name, fault):
    proxy, gateway = proxied_gateway
    token = get_root_token(cluster)
    operation = OPERATIONS[name]

    def send_request(path, method):
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(gateway.console_url + path, headers=headers, method=method)
        return json.load(urllib.request.urlopen(request))

    def cancel_queries(_):
        try:
            for query in send_request("/api/queries", "GET")["queries"]:
                with suppress(urllib.error.HTTPError):
                    send_request(f"/api/cancel?id={query['id']}", "POST")
        finally:
            proxy.release.set()

    def run_call(tables, id, timeout=None):
        options = {"adbc.flight.sql.rpc.call_header.idempotency-key": id} if id else {}
        for call in ["query", "update"] if timeout else []:
            options[f"adbc.flight.sql.rpc.timeout_seconds.{call}"] = str(timeout)
        try:
            with gateway.connect(token) as connection, connection.cursor() as cursor:
                cursor.adbc_statement.set_options(**options)
                if operation.statement:
                    cursor.execute(operation.statement.format(**tables))
                else:
                    table = operation.checked_table.format(**tables)
                    cursor.adbc_ingest(table, ROWS, mode=name.removeprefix("ingest "))
            return Outcome("success")
        except Error as error:
            if "OutcomeUnknown: " in str(error):
                return Outcome("unknown", *re.findall(r"idempotency-key: (\w+)", str(error)))
            # The driver's own errors have no kind.
            return (
                Outcome("failure")
                if re.search("(Input|Unavailable|Overloaded): ", str(error))
                else Outcome("unknown", id)
            )

    def run_faulty(tables, request):
        actions = {"lost reply": lose_reply(proxy), "timeout": lambda _: None, "cancellation": cancel_queries}
        proxy.set_trigger(*request, actions[fault])
        outcome = (
            run_call(tables, "chosen", 0.15) if fault == "timeout" and request[0] else run_call(tables, None)
        )
        requests = [(method, 0) for method in proxy.request_counts]
        proxy.set_trigger(None, 0)
        clean_requests[:] = clean_requests or requests
        return outcome

    clean_requests = []
    for request in itertools.chain([(None, 0)], clean_requests):
        check_trial(
            cluster, client, name, lambda tables, request=request: run_faulty(tables, request), run_call
        )
    assert clean_requests


@pytest.mark.parametrize("fault", ["revocation", "outage"])
def test_adbc_reports_no_error_after_a_commit(cluster, client, table_name, fault):
    client.sql(f"CREATE TABLE {table_name} (a TEXT)")
    created = read_json(cluster, "token", "create", table_name, "--grant", "writer")
    with (
        serve_proxy(cluster, ReplyProxy(cluster)) as proxy,
        start_gateway(proxy, "--no-organize") as gateway,
        gateway.connect(created["token"]) as connection,
        connection.cursor() as cursor,
    ):
        # The handle that closes the statement takes several frames.
        cursor.execute(f"INSERT INTO {table_name} VALUES ('{'x' * 100_000}')")
        if fault == "revocation":
            cluster.run_command("token", "revoke", created["id"])
        else:
            proxy.release.clear()

        def is_rejected():
            try:
                connection.adbc_get_table_types()
            # The rejection is an OSError if it begins between the call's two requests.
            except (Error, OSError):
                return True

        wait_until(is_rejected)
        assert cursor.fetchall() == []
    assert len(read_state(client, table_name)["a"]) == 1


def test_a_retry_does_not_depend_on_the_query(cluster, client):
    client.sql("CREATE TABLE staging AS SELECT 1 AS a")
    statements = {
        "creation": "CREATE OR REPLACE TABLE target AS SELECT a, random() AS b FROM staging",
        "insertion": "INSERT INTO target (a, b) SELECT a, random() FROM staging",
    }
    versions = {id: client.sql(statement, id=id).version for id, statement in statements.items()}
    client.sql("DROP TABLE staging")
    client.sql("ALTER TABLE target RENAME COLUMN a TO c")
    assert {id: client.sql(statement, id=id).version for id, statement in statements.items()} == versions
    for id in statements:
        with pytest.raises(restow.InvalidInputError, match="different contents"):
            client.sql("INSERT INTO target VALUES (5, 5)", id=id)
    assert cluster.fetch_column("SELECT c FROM target") == [1, 1]


def test_a_late_publication_does_not_replace_the_table_of_its_retry(cluster, client):
    arguments = ["sql", "CREATE OR REPLACE TABLE late AS SELECT 1 AS a", "--id", "load"]
    with start_proxy(cluster, ["directory.publish_table"]) as proxy:
        with subprocess.Popen(proxy.build_command(*arguments)) as process:
            proxy.wait_for_request()
            process.kill()
        cluster.run_command(*arguments)
        client.append("late", ROWS)
        proxy.deliver_first_copy()
    assert read_state(client, "late") == {"a": [1, 2]}


@pytest.mark.parametrize("method", ["container.commit_append", "directory.publish_table"])
def test_overlapping_attempts_of_a_replacement_both_succeed(cluster, client, table_name, method):
    arguments = ["sql", f"CREATE OR REPLACE TABLE {table_name} AS SELECT 1 AS a", "--id", "load"]
    with start_proxy(cluster, [method]) as proxy:
        with subprocess.Popen(proxy.build_command(*arguments)) as process:
            proxy.wait_for_request()
            cluster.run_command(*arguments)
            client.append(table_name, ROWS)
            proxy.release.set()
        assert process.returncode == 0
    assert read_state(client, table_name) == {"a": [1, 2]}


def test_a_retried_replacement_asks_the_directory_despite_a_cached_name(cluster):
    """Only the directory knows of a pending replacement, so a retry must ask it before publishing."""
    with (
        serve_proxy(cluster, ReplyProxy(cluster)) as proxy,
        restow.connect(proxy.cluster_file, organize=False) as cached_client,
    ):
        cached_client.sql("CREATE TABLE cached (a BIGINT)")
        proxy.set_trigger(None, 0)
        cached_client.sql("CREATE OR REPLACE TABLE cached AS SELECT 1 AS a", id="load")
        # A Counter keeps the order of the first requests.
        methods = list(proxy.request_counts)
    staging, publication = methods.index("directory.create_table"), methods.index("directory.publish_table")
    assert "directory.find_table" in methods[staging:publication]


def test_a_statement_that_differs_in_a_quote_is_not_a_retry(client):
    client.sql("CREATE TABLE quoted (a TEXT)")
    for _ in range(2):
        client.sql("INSERT INTO quoted VALUES (?)", ["a'b"], id="load")
    for statement, parameters in [("VALUES (?)", ["a''b"]), ("VALUES ('a''''b')", [])]:
        with pytest.raises(restow.InvalidInputError, match="different contents"):
            client.sql(f"INSERT INTO quoted {statement}", parameters, id="load")
    assert read_state(client, "quoted") == {"a": ["a'b"]}


def is_small(a: int) -> bool:
    return a < 2


def is_large(a: int) -> bool:
    return a >= 2


def test_a_statement_with_another_program_is_not_a_retry(client):
    client.append("unfiltered", pa.table({"a": [1, 2]}), create=True)
    client.sql("CREATE TABLE filtered (a BIGINT)")
    statement = "INSERT INTO filtered SELECT a FROM unfiltered WHERE keep(a)"
    for programs in [{"keep": is_small}, {"unused": is_large, "keep": is_small}]:
        client.sql(statement, programs=programs, id="load")
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.sql(statement, programs={"keep": is_large}, id="load")
    assert read_state(client, "filtered") == {"a": [1]}


@pytest.mark.parametrize("failure", ["stats", "stdout"])
def test_an_output_that_fails_after_the_commit_is_a_warning(cluster, client, tmp_path, failure):
    client.sql("CREATE OR REPLACE TABLE printed (a BIGINT)")
    arguments = {
        "stats": ["sql", "INSERT INTO printed VALUES (2)", "--stats", tmp_path / "missing/stats.json"],
        "stdout": ["append", "printed", cluster.directory / "rows.csv"],
    }[failure]
    with open("/dev/full", "w") as output:
        process = subprocess.run(cluster.build_command(*arguments), stdout=output, stderr=subprocess.PIPE)
    assert process.returncode == 0 and b"warning: " in process.stderr
    assert read_state(client, "printed") == {"a": [2]}


def test_a_token_command_whose_output_fails_reports_its_effect(cluster):
    def run_command(*arguments):
        with open("/dev/full", "w") as output:
            return subprocess.run(cluster.build_command("token", *arguments), stdout=output).returncode

    assert run_command("create", "unprinted") != 0
    assert run_command("revoke", read_json(cluster, "token", "create", "unprinted")["id"]) == 0
    assert count_tokens(cluster, "unprinted") == 0


def test_other_commands_whose_output_fails_report_their_effect(cluster, client, table_name):
    client.append(table_name, ROWS, create=True)
    node = read_json(cluster, "cluster", "nodes")["nodes"][0]["name"]
    for arguments in [["global-index", "create", table_name, "--key", "a"], ["cluster", "undrain", node]]:
        with open("/dev/full", "w") as output:
            assert subprocess.run(cluster.build_command(*arguments), stdout=output).returncode == 0
    assert count_global_indexes(cluster, table_name) == 1


def test_a_failure_after_the_change_of_a_node_is_no_certain_failure(cluster):
    node = read_json(cluster, "cluster", "nodes")["nodes"][0]["name"]
    with start_proxy(cluster, ["directory.describe_cluster"]) as proxy:
        timeout_seconds = SHORT_TIMEOUT_SECONDS
        while not proxy.has_request.is_set():
            command = proxy.build_command("cluster", "undrain", node, "--timeout", f"{timeout_seconds}s")
            process = subprocess.run(command, timeout=TIMEOUT_SECONDS)
            timeout_seconds *= 2
    assert process.returncode == UNKNOWN_OUTCOME_CODE


@pytest.mark.parametrize("method", ["table.change_global_indexes", "workload.list"])
def test_organize_reports_no_certain_failure_after_a_change_of_a_global_index(cluster, client, method):
    with serve_proxy(cluster, ReplyProxy(cluster)) as proxy:
        timeout_seconds = SHORT_TIMEOUT_SECONDS
        while True:
            table = f"unfinished_{next(TABLE_NUMBERS)}"
            client.append(table, ROWS, create=True)
            # This leaves the activation to `organize`, unless a node's organizer is faster.
            proxy.set_trigger("table.change_global_indexes", 0)
            with subprocess.Popen(
                proxy.build_command("global-index", "create", table, "--key", "a")
            ) as creation:
                proxy.wait_for_request()
                wait_until(partial(count_global_indexes, cluster, table))
                creation.kill()
            proxy.set_trigger(method, 0)
            command = proxy.build_command("organize", table, "--timeout", f"{timeout_seconds}s")
            process = subprocess.run(command, timeout=TIMEOUT_SECONDS)
            if proxy.has_request.is_set() and proxy.request_counts["table.change_global_indexes"]:
                break
            timeout_seconds += 1
            assert timeout_seconds < TIMEOUT_SECONDS
    assert process.returncode == UNKNOWN_OUTCOME_CODE


def test_a_restore_that_times_out_leaves_no_table_without_another_request(cluster, client, table_name):
    with serve_proxy(cluster, ReplyProxy(cluster)) as proxy:
        timeout_seconds = SHORT_TIMEOUT_SECONDS
        while not proxy.has_request.is_set():
            proxy.set_trigger("container.commit_append", 0)
            arguments = [
                "restore",
                table_name,
                cluster.directory / "backup",
                "--timeout",
                f"{timeout_seconds}s",
            ]
            process = subprocess.run(proxy.build_command(*arguments), timeout=TIMEOUT_SECONDS)
            timeout_seconds *= 2
        assert process.returncode == UNAVAILABLE_CODE and table_name not in client.list_tables()


def test_a_timeout_near_the_latency_hides_no_commit(client):
    client.sql("CREATE TABLE raced (a BIGINT)")
    numbers = itertools.count()

    def list_failed_numbers(_):
        failed_numbers, timeout = [], 0.01
        for number in itertools.islice(numbers, 300):
            try:
                client.sql(f"INSERT INTO raced SELECT {number}", timeout=timeout).to_arrow()
                timeout *= 0.97
            except (restow.UnavailableError, restow.OverloadedError, restow.OutcomeUnknownError) as error:
                if not isinstance(error, restow.OutcomeUnknownError):
                    failed_numbers.append(number)
                timeout *= 1.03
        return failed_numbers

    with ThreadPoolExecutor(8) as executor:
        failed_numbers = set(itertools.chain(*executor.map(list_failed_numbers, range(8))))
    assert failed_numbers.isdisjoint(read_state(client, "raced")["a"])


def test_a_commit_whose_reply_is_lost_gets_its_receipt_after_a_drop(cluster, client):
    def drop_table(connection):
        wait_until(lambda: read_state(client, "rotated") == {"a": [2]})
        client.sql("DROP TABLE rotated")
        lose_reply(proxy)(connection)

    client.sql("CREATE TABLE rotated (a BIGINT)")
    with serve_proxy(cluster, ReplyProxy(cluster)) as proxy:
        proxy.set_trigger("container.commit_append", 0, drop_table)
        proxy.run_command("sql", "INSERT INTO rotated VALUES (2)")


def test_a_commit_whose_request_is_lost_is_rejected_after_a_drop(cluster, client):
    client.sql("CREATE TABLE abandoned (a BIGINT)")
    with start_proxy(cluster, ["container.commit_append"]) as proxy:
        # The client then repeats the upload, and its next commit waits for `release`.
        with subprocess.Popen(proxy.build_command("sql", "INSERT INTO abandoned VALUES (2)")) as process:
            proxy.wait_for_request()
            client.sql("DROP TABLE abandoned")
            proxy.release.set()
        assert process.returncode == INVALID_INPUT


@pytest.mark.parametrize("skipped_count", [0, 2])
def test_a_replacement_with_an_id_follows_another_replacement(cluster, client, skipped_count):
    """The name's table is asked for the id before and after the staged table."""
    client.sql("CREATE OR REPLACE TABLE contended (a BIGINT)")
    arguments = ["sql", "CREATE OR REPLACE TABLE contended AS SELECT 1 AS a", "--id", "load"]
    with start_proxy(cluster, ["container.find_append"], skipped_count) as proxy:
        with subprocess.Popen(proxy.build_command(*arguments)) as process:
            proxy.wait_for_request()
            client.sql("CREATE OR REPLACE TABLE contended AS SELECT 2 AS a")
            proxy.release.set()
        assert process.returncode == 0
    assert read_state(client, "contended") == {"a": [1]}
