"""The changing operations, and the trials that check their reported outcomes against the table's contents."""

import itertools
import json
import os
import pty
import re
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

import pyarrow as pa
import restow
from cluster import TIMEOUT_SECONDS, start_cluster, wait_until
from reply_proxy import ALL_METHODS, METHODS, ReplyProxy
from request_proxy import serve_proxy

ROWS = pa.table({"a": [2]})
INITIAL_STATE = {"a": [1]}
SHORT_TIMEOUT_SECONDS = 1
FAULTS = ["lost reply", "timeout", "cancellation"]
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
    return sum(token["user"] == table for token in read_json(cluster, "token", "list")["tokens"])


def list_descriptions(cluster, table, prefix):
    commits = read_json(cluster, "history", table)["commits"]
    return [commit["description"] for commit in commits if commit["description"].startswith(prefix)]


def count_split_rounds(cluster, table):
    """Returns the number of splits per container of `add_containers`."""
    return len(list_descriptions(cluster, table, "split")) / 2


def add_containers(cluster, client, table):
    client.sql(f"CREATE OR REPLACE TABLE {table} (a BIGINT, b BIGINT) WITH (container_rows = 1)")
    for value in [1, 2]:
        client.sql(f"INSERT INTO {table} VALUES ({value}, {value})")


def count_retention_changes(cluster, table):
    """Only a backup shows the option."""
    directory = cluster.create_path(".backup")
    cluster.run_command("backup", table, directory)
    return (directory / "backup.json").read_text().count(str(45 * 86_400_000))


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
    """Returns the most commits of one kind, because a further pass may find a change of another kind."""
    kinds = Counter(description.split()[1] for description in list_descriptions(cluster, table, "organize: "))
    return max(kinds.values(), default=0)


def count_layout_changes(cluster, table):
    return read_json(cluster, "inspect", table)["version"] - LAYOUT_VERSIONS[table]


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
FURTHER_OPERATIONS = {
    "rename column": Operation(
        "ALTER TABLE {t} RENAME COLUMN b TO c", "{t}", {"a": [1], "c": [1]}, False, None, add_points
    ),
    "retention": Operation(
        "ALTER TABLE {t} SET (retention = '45d')", "{t}", INITIAL_STATE, False, count_retention_changes
    ),
    "replace without query": Operation("CREATE OR REPLACE TABLE {t} (a BIGINT)", "{t}", {"a": []}, False),
    "create if missing": Operation("CREATE TABLE IF NOT EXISTS {new} (a BIGINT)", "{new}", {"a": []}, False),
    "create as if missing": Operation(
        "CREATE TABLE IF NOT EXISTS {new} AS SELECT * FROM {t}", "{new}", INITIAL_STATE
    ),
    "drop if present": Operation("DROP TABLE IF EXISTS {t}", "{t}", None, False),
    "create_append": Operation(None, "{new}", {"a": [2]}),
    "append files": Operation(None, "{t}", {"a": [1, 2, 3]}),
    "split containers": Operation(
        None, "{t}", {"a": [1, 2], "b": [1, 2]}, True, count_split_rounds, add_containers
    ),
}
FURTHER_STATEMENTS = [name for name, operation in FURTHER_OPERATIONS.items() if operation.statement]
OPERATIONS |= FURTHER_OPERATIONS


@dataclass
class Outcome:
    kind: str  # "success", "failure", "unknown", or "partial" if only other items have committed
    id: str | None = None


@contextmanager
def start_outcome_cluster(directory):
    with start_cluster(directory, node_count=1) as cluster:
        cluster.append_rows("source", ROWS)
        cluster.run_command("backup", "source", directory / "backup")
        (directory / "rows.csv").write_text("a\n2\n")
        (directory / "other_rows.csv").write_text("a\n3\n")
        yield cluster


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
        # The creation is a commit of its own, which precedes the append.
        permitted_states = [initial_state, {"a": []}] if name == "create_append" else [initial_state]
        assert read_state(client, checked_table) in permitted_states
        assert count_changes() == initial_count
    if name == "organize" and outcome.kind != "success":
        # It leaves the blocks to the first attempt until that attempt's reservation expires.
        wait_until(lambda: run_retry(tables, None).kind == "success" and count_changes())
    elif name == "split containers" and outcome.kind != "success":
        assert outcome.id or outcome.kind == "failure"
        wait_until(lambda: run_retry(tables, outcome.id).kind == "success")
    elif outcome.kind == "partial":
        assert name == "append files" and run_retry(tables, outcome.id).kind == "success"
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
    # The secret of a token whose creation has an unknown outcome is lost, so a retry creates another.
    expected_counts = [1, 2] if (name, outcome.kind) == ("token", "unknown") else [1]
    assert not operation.count_changes or count_changes() - initial_count in expected_counts
    for table in tables.values():
        client.sql(f"DROP TABLE IF EXISTS {table}")
    return outcome


def list_requests(proxy):
    with proxy.lock:
        return [(method, index) for method, count in proxy.request_counts.items() for index in range(count)]


def is_early_request(request, count=MAX_REQUESTS_PER_METHOD):
    """Returns whether test_commit_outcomes.py has a trial for `request`."""
    method, index = request
    return method in METHODS.values() and index < count


def lose_reply(proxy):
    def close_connection(connection):
        # The node has most likely handled the request by then. The rule must hold either way.
        time.sleep(0.05)
        connection.shutdown(socket.SHUT_RDWR)
        proxy.release.set()

    return close_connection


def check_each_request(cluster, client, name, fault, run_operation, thread_count, selection="early"):
    """`run_operation` takes a cluster or proxy, tables, an id, a timeout and a list for its cancellation.

    `selection` is "early" for the requests of `is_early_request`, "late" for the others, or "all".
    """

    def run_retry(tables, id):
        return run_operation(cluster, tables, id, None, [])

    def run_trial(request, timeout=SHORT_TIMEOUT_SECONDS):
        cancellations = []
        with serve_proxy(
            cluster, ReplyProxy(cluster, METHODS if selection == "early" else ALL_METHODS)
        ) as proxy:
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
    requests = list_requests(clean_proxy)
    assert requests
    if selection != "all":
        requests = [request for request in requests if is_early_request(request) == (selection == "early")]
    with ThreadPoolExecutor(thread_count) as executor:
        trials = (executor.map if thread_count > 1 else map)(run_trial, requests)
        kinds = {outcome.kind for outcome, _ in trials}
    assert selection == "late" or ("success" if fault == "lost reply" else "unknown") in kinds


@contextmanager
def set_signal_handler(number, handler):
    previous_handler = signal.signal(number, handler)
    try:
        yield
    finally:
        signal.signal(number, previous_handler)


def enable_sigint():
    """A child process inherits an ignored SIGINT, but gets the default action for a handled one."""
    return set_signal_handler(signal.SIGINT, signal.default_int_handler)


def parse_command_outcome(exit_code, message):
    ids = re.findall(r"--id (\w+)", message)
    if exit_code == UNKNOWN_OUTCOME_CODE:
        return Outcome("unknown", *ids)
    if exit_code and "other items have committed" in message:
        return Outcome("partial", *ids)
    return Outcome("failure" if exit_code else "success")


def check_command(
    cluster, client, name, fault, thread_count, selection="early", signal_number=signal.SIGKILL
):
    def run_command(target, tables, id, timeout, cancellations):
        backup = cluster.directory / "backup"
        arguments = {
            "append": ["append", tables["t"], cluster.directory / "rows.csv"],
            "create_append": ["append", tables["new"], cluster.directory / "rows.csv", "--create"],
            "append files": [
                "append",
                tables["t"],
                cluster.directory / "rows.csv",
                cluster.directory / "other_rows.csv",
            ],
            "split containers": ["split", tables["t"], "--columns", "a,b", "--box", "0,0,9,9", "--jobs", 1],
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
            cancellations.append(partial(process.send_signal, signal_number))
            message = process.communicate(timeout=TIMEOUT_SECONDS)[1]
        if process.returncode < 0:
            return Outcome("unknown", id)
        assert "--id" not in message or arguments[0] != "organize"
        return parse_command_outcome(process.returncode, message)

    with enable_sigint():
        check_each_request(cluster, client, name, fault, run_command, thread_count, selection)


def check_prompt(cluster, client, name, fault):
    def run_statement(target, tables, id, timeout, cancellations):
        statement = OPERATIONS[name].statement.format(**tables)
        if target is cluster:
            # The prompt takes no id, so the retry is a command.
            command = cluster.build_command("sql", statement, *(["--id", id] if id else []))
            process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            return parse_command_outcome(process.returncode, process.stderr)
        descriptor, child_descriptor = pty.openpty()
        with (
            open(descriptor, "wb", buffering=0) as keyboard,
            open(child_descriptor, "rb") as terminal,
            subprocess.Popen(
                target.build_command("sql", *(["--timeout", f"{timeout}s"] if timeout else [])),
                stdin=terminal,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
                env=os.environ | {"TERM": "dumb", "XDG_STATE_HOME": str(cluster.directory)},
            ) as process,
        ):
            cancellations.append(partial(process.send_signal, signal.SIGINT))
            keyboard.write(f"{statement};\n".encode())

            def exit_prompt():
                # An error discards the lines that were typed ahead.
                keyboard.write(b"exit\n")
                with suppress(subprocess.TimeoutExpired):
                    return process.communicate(timeout=1)

            try:
                message = wait_until(exit_prompt)[1]
            finally:
                process.kill()
        if "error (OutcomeUnknown)" in message:
            return parse_command_outcome(UNKNOWN_OUTCOME_CODE, message)
        return Outcome("success" if re.search(r"\d rows? in ", message) else "failure")

    with enable_sigint():
        check_each_request(cluster, client, name, fault, run_statement, 12, "all")


def check_python(cluster, client, name, fault, selection="early"):
    is_armed = threading.Event()

    def raise_interrupt(*_):
        if is_armed.is_set():
            is_armed.clear()
            raise KeyboardInterrupt

    def run_call(target, tables, id, timeout, cancellations):
        with restow.connect(target.cluster_file, organize=False, timeout=timeout) as faulty_client:
            try:
                if isinstance(target, ReplyProxy):
                    is_armed.set()
                try:
                    cancellations.append(
                        partial(signal.pthread_kill, threading.main_thread().ident, signal.SIGUSR1)
                    )
                    if name == "append":
                        faulty_client.append(tables["t"], ROWS, id=id)
                    elif name == "create_append":
                        faulty_client.append(tables["new"], ROWS, id=id, create=True)
                    elif name == "split containers":
                        faulty_client.split(tables["t"], ("a", "b"), BOX, id=id)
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
                if OPERATIONS[name].statement:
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
                report = getattr(error, "report", None)
                if not ids and report and any(item.error is None for item in report.items):
                    return Outcome("partial", error.id)
                return Outcome("unknown", *ids) if ids else Outcome("failure")

    with set_signal_handler(signal.SIGUSR1, raise_interrupt):
        check_each_request(
            cluster, client, name, fault, run_call, 1 if fault == "cancellation" else 12, selection
        )
