"""The retry of an unknown outcome stores no row twice, although its table has been renamed."""

import json
import re
import signal
import socket
import subprocess
import threading
from functools import partial

import pyarrow as pa
import pytest
import restow
from adbc_driver_manager import Error
from cluster import TIMEOUT_SECONDS, start_cluster, wait_until
from gateway import create_token, get_root_token, start_gateway
from reply_proxy import ReplyProxy
from request_proxy import serve_proxy, start_proxy

ROWS = pa.table({"a": [2]})
UNKNOWN_OUTCOME_CODE = 7
DELIVERY_SECONDS = 10


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("renames"), node_count=1) as running_cluster:
        (running_cluster.directory / "rows.csv").write_text("a\n2\n")
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


@pytest.fixture
def proxy(cluster, client, table_name):
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    with serve_proxy(cluster, ReplyProxy(cluster)) as reply_proxy:
        yield reply_proxy


def count_rows(client, table):
    return client.sql(f"SELECT * FROM {table}").to_arrow().num_rows


def rotate_table(client, table, has_successor):
    client.sql(f"ALTER TABLE {table} RENAME TO old_{table}")
    if has_successor:
        client.sql(f"CREATE TABLE {table} (a BIGINT)")


def interrupt_commit(client, proxy, table, method, run_call):
    """Interrupts `run_call` once its rows are visible, and returns the id that its exception states."""

    def send_signal(_):
        wait_until(lambda: count_rows(client, table) == 1)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    proxy.set_trigger(method, 0, send_signal)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt) as interruption:
            run_call()
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
        proxy.set_trigger(None, 0)
    return re.search(r"id='(\w+)'", interruption.value.__notes__[0])[1]


def run_operation(proxy, loader, table, operation, id):
    {
        "append": lambda: loader.append(table, ROWS, id=id),
        "create": lambda: loader.append(table, ROWS, id=id, create=True),
        "file": lambda: loader.append(table, proxy.directory / "rows.csv", id=id, create=True),
        "insert": lambda: loader.sql(f"INSERT INTO {table} VALUES (2)", id=id),
        "replace": lambda: loader.sql(f"CREATE OR REPLACE TABLE {table} AS SELECT 2 AS a", id=id),
    }[operation]()


def interrupt_operation(client, proxy, loader, table, operation, id):
    """Returns the stated id, and a function that runs the operation with an id."""
    method = "directory.publish_table" if operation == "replace" else "container.commit_append"
    run_call = partial(run_operation, proxy, loader, table, operation)
    return interrupt_commit(client, proxy, table, method, lambda: run_call(id)), run_call


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("operation", ["insert", "replace", "append", "create", "file"])
def test_python_gets_the_first_receipt(client, proxy, table_name, operation, has_successor):
    with restow.connect(proxy.cluster_file, organize=False) as loader:
        stated_id, run_call = interrupt_operation(client, proxy, loader, table_name, operation, None)
        rotate_table(client, table_name, has_successor)
        run_call(stated_id)
    assert count_rows(client, f"old_{table_name}") == 1
    assert count_rows(client, table_name) == 0 if has_successor else table_name not in client.list_tables()


@pytest.mark.parametrize("operation", ["insert", "append", "file"])
def test_a_rename_at_any_request_of_a_retry_stores_nothing_twice(client, proxy, table_name, operation):
    def run_trial(table, method, index):
        def rotate_and_release(_):
            rotate_table(client, table, True)
            proxy.release.set()

        client.sql(f"CREATE TABLE {table} (a BIGINT)")
        with restow.connect(proxy.cluster_file, organize=False) as loader:
            stated_id, _ = interrupt_operation(client, proxy, loader, table, operation, None)
        with restow.connect(proxy.cluster_file, organize=False) as loader:
            proxy.set_trigger(method, index, rotate_and_release)
            run_operation(proxy, loader, table, operation, stated_id)
        if proxy.has_request.is_set():
            assert [count_rows(client, name) for name in [f"old_{table}", table]] == [1, 0]
        return proxy.has_request.is_set(), dict(proxy.request_counts)

    _, counts = run_trial(f"{table_name}_clean", None, 0)
    requests = [(method, index) for method, count in counts.items() for index in range(count)]
    assert sum(run_trial(f"{table_name}_{number}", *it)[0] for number, it in enumerate(requests)) > 1


@pytest.mark.parametrize("statement", ["DROP TABLE {0}", "CREATE OR REPLACE TABLE {0} AS SELECT * FROM {0}"])
@pytest.mark.parametrize("operation", ["insert", "append", "create", "file"])
def test_a_stated_id_stays_unknown_after_a_drop(client, proxy, table_name, operation, statement):
    with restow.connect(proxy.cluster_file, organize=False) as loader:
        stated_id, run_call = interrupt_operation(client, proxy, loader, table_name, operation, None)
        client.sql(statement.format(table_name))
        with pytest.raises(restow.OutcomeUnknownError, match="use a new id"):
            run_call(stated_id)
    assert (
        table_name not in client.list_tables() if "DROP" in statement else count_rows(client, table_name) == 1
    )


def test_the_id_of_a_certain_failure_loads_the_next_table(cluster, client, table_name):
    def replace_table():
        yield ROWS
        # The upload has begun once the queue of batches has drained.
        yield from [ROWS.slice(0, 0)] * 10
        client.sql(f"CREATE OR REPLACE TABLE {table_name} (a BIGINT)")

    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    with restow.connect(cluster.cluster_file, organize=False) as loader:
        with pytest.raises(restow.InvalidInputError) as failure:
            loader.append(table_name, replace_table())
        assert loader.append(table_name, ROWS, id=failure.value.id).row_count == 1


@pytest.mark.parametrize("mode", ["append", "create_append", "create", "replace"])
def test_adbc_gets_the_first_receipt(cluster, client, proxy, table_name, mode):
    def run_ingest(gateway, id):
        with gateway.connect(token) as connection, connection.cursor() as cursor:
            cursor.adbc_statement.set_options(**{"adbc.flight.sql.rpc.call_header.idempotency-key": id})
            return cursor.adbc_ingest(table_name, ROWS, mode=mode)

    def revoke_token(connection):
        """The gateway then cannot ask for the outcome."""
        wait_until(lambda: table_name in client.list_tables() and count_rows(client, table_name) == 1)
        cluster.run_command("token", "revoke", created["id"])
        connection.shutdown(socket.SHUT_RDWR)
        proxy.release.set()

    created = json.loads(
        cluster.run_command("token", "create", table_name, "--grant", "admin", "--json").stdout
    )
    token = created["token"]
    if mode == "create":
        client.sql(f"DROP TABLE {table_name}")
    with start_gateway(proxy, "--no-organize") as gateway:
        method = "container.commit_append" if "append" in mode else "directory.publish_table"
        proxy.set_trigger(method, 0, revoke_token)
        with pytest.raises(Error, match="OutcomeUnknown") as failure:
            run_ingest(gateway, "")
        id = re.search(r"idempotency-key: (\w+)", str(failure.value))[1]
        token = get_root_token(cluster)
        client.sql(f"ALTER TABLE {table_name} RENAME TO old_{table_name}")
        assert run_ingest(gateway, id) == 1
    assert count_rows(client, f"old_{table_name}") == 1 and table_name not in client.list_tables()


@pytest.mark.parametrize("operation", ["append", "insert", "replace"])
def test_a_chosen_id_loads_the_next_table_after_an_unknown_outcome(client, proxy, table_name, operation):
    with restow.connect(proxy.cluster_file, organize=False) as loader:
        _, run_call = interrupt_operation(client, proxy, loader, table_name, operation, "load")
        rotate_table(client, table_name, True)
        run_call("load")
    assert count_rows(client, table_name) == 1


def test_chosen_ids_that_resemble_a_stated_one_stay_distinct(client, table_name):
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    suffixes = ["_table0", "_table1", "_table0_0000000000000000", "_table1_0000000000000000"]
    for suffix in suffixes:
        client.sql(f"INSERT INTO {table_name} VALUES (2)", id="a" * 32 + suffix)
    assert count_rows(client, table_name) == len(suffixes)


def run_until_unknown_outcome(client, proxy, table, *arguments):
    """Returns the stated id of a command whose commit has taken effect."""
    timeout_seconds = 1
    while True:
        proxy.set_trigger("container.commit_append", 0)
        command = proxy.build_command(*arguments, "--timeout", f"{timeout_seconds}s")
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        # The timeout can also end the command just before it sends the request.
        if process.returncode == UNKNOWN_OUTCOME_CODE and proxy.has_request.wait(DELIVERY_SECONDS):
            wait_until(lambda: count_rows(client, table) == 1)
            return re.search(r"--id (\w+)", process.stderr)[1]
        timeout_seconds *= 2
        assert timeout_seconds < TIMEOUT_SECONDS, process.stderr


@pytest.mark.parametrize("has_successor", [False, True])
def test_a_statement_of_a_new_process_gets_the_first_receipt(
    cluster, client, proxy, table_name, has_successor
):
    arguments = ["sql", f"INSERT INTO {table_name} VALUES (2)"]
    id = run_until_unknown_outcome(client, proxy, table_name, *arguments)
    rotate_table(client, table_name, has_successor)
    cluster.run_command(*arguments, "--id", id)
    assert count_rows(client, table_name) == 0 if has_successor else table_name not in client.list_tables()


@pytest.mark.parametrize("has_successor", [False, True])
def test_the_append_command_names_the_renamed_table(cluster, client, proxy, table_name, has_successor):
    path = cluster.directory / "rows.csv"
    id = run_until_unknown_outcome(client, proxy, table_name, "append", table_name, path)
    rotate_table(client, table_name, has_successor)
    process = cluster.run_command("append", table_name, path, "--id", id, expected_code=UNKNOWN_OUTCOME_CODE)
    assert f'pass the table "old_{table_name}"' in process.stderr.decode()
    cluster.run_command("append", f"old_{table_name}", path, "--id", id)
    assert count_rows(client, f"old_{table_name}") == 1


def test_the_append_command_stays_unknown_after_a_drop(cluster, client, proxy, table_name):
    arguments = ["append", table_name, cluster.directory / "rows.csv"]
    id = run_until_unknown_outcome(client, proxy, table_name, *arguments)
    client.sql(f"CREATE OR REPLACE TABLE {table_name} AS SELECT * FROM {table_name}")
    process = cluster.run_command(*arguments, "--id", id, expected_code=UNKNOWN_OUTCOME_CODE)
    assert process.stderr.decode().strip().endswith("use a new id")
    assert count_rows(client, table_name) == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the same requests can be a load of the new table"
)
@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_new_process_recognizes_a_chosen_id(cluster, client, proxy, table_name, is_dropped):
    arguments = ["append", table_name, cluster.directory / "rows.csv", "--id", "load"]
    run_until_unknown_outcome(client, proxy, table_name, *arguments)
    rotate_table(client, table_name, True)
    if is_dropped:
        client.sql(f"DROP TABLE old_{table_name}")
    subprocess.run(cluster.build_command(*arguments), timeout=TIMEOUT_SECONDS)
    assert count_rows(client, table_name) == 0


@pytest.mark.parametrize("change", ["CREATE OR REPLACE TABLE {} AS SELECT 3 AS a", "DROP TABLE {}"])
def test_the_retry_of_a_replacement_does_not_undo_a_later_change(client, proxy, table_name, change):
    statement = f"CREATE OR REPLACE TABLE {table_name} AS SELECT 2 AS a"
    with restow.connect(proxy.cluster_file, organize=False) as loader:
        id = interrupt_commit(
            client, proxy, table_name, "directory.publish_table", partial(loader.sql, statement)
        )
    client.sql(change.format(table_name))
    with pytest.raises(restow.OutcomeUnknownError, match="use a new id"):
        client.sql(statement, id=id)
    if change.startswith("DROP"):
        assert table_name not in client.list_tables()
    else:
        assert client.sql(f"SELECT a FROM {table_name}").to_arrow()[0].to_pylist() == [3]


def lose_publication(request_proxy, statement):
    """Returns the stated id of an attempt whose request `request_proxy` has withheld."""
    timeout_seconds = 1
    while not request_proxy.has_request.is_set():
        command = request_proxy.build_command("sql", statement, "--timeout", f"{timeout_seconds}s")
        message = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS).stderr
        timeout_seconds *= 2
    return re.search(r"--id (\w+)", message)[1]


def publish_by_retry(cluster, client, statement):
    """Loses the first attempt's publication, and returns the stated id with which a retry has published."""
    with start_proxy(cluster, ["directory.publish_table"]) as request_proxy:
        id = lose_publication(request_proxy, statement)
        client.sql(statement, id=id)
    return id


@pytest.mark.parametrize("change", ["replacement", "new source", "rename"])
def test_a_second_retry_of_a_replacement_does_not_undo_a_later_one(cluster, client, table_name, change):
    client.sql(f"CREATE TABLE source_{table_name} AS SELECT 2 AS a")
    statement = f"CREATE OR REPLACE TABLE {table_name} AS SELECT * FROM source_{table_name}"
    id = publish_by_retry(cluster, client, statement)
    if change == "rename":
        client.sql(f"ALTER TABLE {table_name} RENAME TO old_{table_name}")
    elif change == "new source":
        client.sql(f"ALTER TABLE source_{table_name} ADD COLUMN b BIGINT")
    client.sql(f"CREATE OR REPLACE TABLE {table_name} AS SELECT 3 AS a")
    expected_code = 0 if change == "rename" else UNKNOWN_OUTCOME_CODE
    cluster.run_command("sql", statement, "--id", id, expected_code=expected_code)
    assert cluster.fetch_column(f"SELECT a FROM {table_name}") == [3]


@pytest.mark.parametrize("is_first_published", [True, False])
def test_a_retry_under_the_new_name_does_not_undo_a_replacement(
    cluster, client, proxy, table_name, is_first_published
):
    statement = f"CREATE OR REPLACE TABLE {table_name} AS SELECT 2 AS a"
    if is_first_published:
        with restow.connect(proxy.cluster_file, organize=False) as loader:
            id, _ = interrupt_operation(client, proxy, loader, table_name, "replace", None)
    else:
        id = publish_by_retry(cluster, client, statement)
    new_name = f"old_{table_name}"
    rotate_table(client, table_name, False)
    client.sql(f"CREATE OR REPLACE TABLE {new_name} AS SELECT 3 AS a")
    with pytest.raises(restow.OutcomeUnknownError, match="use a new id"):
        client.sql(statement.replace(table_name, new_name), id=id)
    assert cluster.fetch_column(f"SELECT a FROM {new_name}") == [3]


def test_a_token_for_one_table_retries_a_lost_replacement(cluster, table_name):
    statement = f"CREATE OR REPLACE TABLE {table_name} AS SELECT 2 AS a"
    config = json.loads(cluster.cluster_file.read_text())
    path = cluster.create_path(".json")
    path.touch(0o600)
    path.write_text(json.dumps({**config, "token": create_token(cluster, "loader", f"admin:{table_name}")}))
    with restow.connect(path, organize=False) as loader:
        loader.sql(statement, id=publish_by_retry(cluster, loader, statement))
    assert cluster.fetch_column(f"SELECT a FROM {table_name}") == [2]


def test_a_stated_id_does_not_replace_a_table_under_each_name(cluster, client, table_name):
    statement, new_name = "CREATE OR REPLACE TABLE {} AS SELECT 2 AS a", f"old_{table_name}"
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    with start_proxy(cluster, ["directory.publish_table"]) as request_proxy:
        id = lose_publication(request_proxy, statement.format(table_name))
        rotate_table(client, table_name, False)
        client.sql(statement.format(new_name), id=id)
        client.sql(f"CREATE TABLE {table_name} AS SELECT 3 AS a")
        request_proxy.deliver_first_copy()
    with pytest.raises(restow.InvalidInputError, match="committed under another table name"):
        client.sql(statement.format(table_name), id=id)
    client.sql(statement.format(new_name), id=id)
    assert [cluster.fetch_column(f"SELECT a FROM {name}") for name in [new_name, table_name]] == [[2], [3]]


@pytest.mark.parametrize(
    ("statement", "expected_values"),
    [
        ("INSERT INTO {0} VALUES (2)", [1, 2]),
        ("INSERT INTO {0} SELECT a + 1 FROM {0}", [1, 2]),
        ("CREATE OR REPLACE TABLE {0} AS SELECT a + 1 AS a FROM {0}", [2]),
        ("INSERT INTO {0} SELECT {0}.a + 1 FROM {0}", [1, 2]),
        ("INSERT INTO {0} (a) SELECT {0}.* FROM {0}", [1, 1]),
    ],
)
def test_a_statement_with_a_chosen_id_is_retried_under_the_new_name(
    cluster, client, table_name, statement, expected_values
):
    new_name = f"old_{table_name}"
    client.sql(f"CREATE TABLE {table_name} AS SELECT 1 AS a")
    client.sql(statement.format(table_name), id="load")
    rotate_table(client, table_name, True)
    client.sql(statement.format(new_name), id="load")
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.sql(f"INSERT INTO {new_name} SELECT a + 1 FROM {table_name} WHERE a > 0", id="load")
    assert cluster.fetch_column(f"SELECT a FROM {new_name} ORDER BY a") == expected_values


def test_a_statement_is_retried_after_its_table_gets_the_name_of_its_source(cluster, client, table_name):
    target = f"rebuilt_{table_name}"
    statement = f"INSERT INTO {{}} SELECT {table_name}.a FROM {table_name}"
    client.sql(f"CREATE TABLE {table_name} AS SELECT 1 AS a")
    client.sql(f"CREATE TABLE {target} (a BIGINT)")
    client.sql(statement.format(target), id="load")
    rotate_table(client, table_name, False)
    client.sql(f"ALTER TABLE {target} RENAME TO {table_name}")
    client.sql(statement.format(table_name), id="load")
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.sql(statement.format(table_name) + " WHERE a > 0", id="load")
    assert cluster.fetch_column(f"SELECT a FROM {table_name}") == [1]


@pytest.mark.parametrize(
    "query",
    [
        "WITH {first} AS (SELECT 1 AS a), {second} AS (SELECT 2 AS a) SELECT a FROM {source}",
        "SELECT {source}.a FROM (SELECT 1 AS a) AS {first}, (SELECT 2 AS a) AS {second}",
    ],
    ids=["cte", "alias"],
)
def test_a_name_that_shadows_the_target_distinguishes_statements(cluster, client, table_name, query):
    new_name = f"old_{table_name}"
    format_query = partial(query.format, first=table_name, second=new_name)
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    client.sql(f"INSERT INTO {table_name} {format_query(source=table_name)}", id="load")
    rotate_table(client, table_name, False)
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.sql(f"INSERT INTO {new_name} {format_query(source=new_name)}", id="load")
    client.sql(f"INSERT INTO {new_name} {format_query(source=table_name)}", id="load")
    assert cluster.fetch_column(f"SELECT a FROM {new_name}") == [1]


def withhold_publication(request_proxy, statement, id):
    """Kills an attempt with `id` once `request_proxy` has withheld its request, so its table stays staged."""
    with subprocess.Popen(request_proxy.build_command("sql", statement, "--id", id)) as process:
        try:
            request_proxy.wait_for_request()
        finally:
            process.kill()


@pytest.mark.parametrize(
    "id_kind",
    [
        "stated",
        pytest.param(
            "chosen",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the same requests can be two independent loads"
            ),
        ),
    ],
)
def test_a_delayed_attempt_does_not_replace_a_later_table(cluster, client, table_name, id_kind):
    statement, id = "CREATE OR REPLACE TABLE {} AS SELECT 2 AS a", "load"
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    start_publication_proxy = partial(start_proxy, cluster, ["directory.publish_table"])
    with start_publication_proxy() as first_proxy, start_publication_proxy() as second_proxy:
        if id_kind == "stated":
            id = lose_publication(first_proxy, statement.format(table_name))
        withhold_publication(second_proxy, statement.format(table_name), id)
        rotate_table(client, table_name, False)
        client.sql(statement.format(f"old_{table_name}"), id=id)
        client.sql(f"CREATE TABLE {table_name} AS SELECT 3 AS a")
        second_proxy.deliver_first_copy()
        assert cluster.fetch_column(f"SELECT a FROM {table_name}") == [3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the id names only the first attempt's table")
@pytest.mark.parametrize("is_renamed_twice", [False, True])
def test_a_stated_id_inserts_once_after_a_commit_to_the_next_table(
    cluster, client, table_name, is_renamed_twice
):
    statement, names = "INSERT INTO {} VALUES (2)", [table_name, f"old_{table_name}"]
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    with start_proxy(cluster, ["container.commit_upload", "container.commit_append"]) as request_proxy:
        id = lose_publication(request_proxy, statement.format(table_name))
        rotate_table(client, table_name, True)
        client.sql(statement.format(table_name), id=id)
        if is_renamed_twice:
            names.append(f"second_{table_name}")
            client.sql(f"ALTER TABLE {table_name} RENAME TO {names[-1]}")
            client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
        client.sql(statement.format(table_name if is_renamed_twice else f"old_{table_name}"), id=id)
        assert sum(count_rows(client, name) for name in names) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first error's id names no table")
def test_the_id_of_a_failure_before_the_table_exists_survives_a_rename(client, table_name):
    with pytest.raises(restow.InvalidInputError, match="does not exist") as failure:
        client.append(table_name, ROWS)
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    client.append(table_name, ROWS, id=failure.value.id)
    rotate_table(client, table_name, True)
    client.append(table_name, ROWS, id=failure.value.id)
    assert count_rows(client, table_name) == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the digest takes it for a qualifier")
def test_a_struct_with_the_name_of_the_target_distinguishes_statements(client, table_name):
    source = f"(SELECT named_struct('a', 1) AS {table_name}, named_struct('a', 2) AS old_{table_name})"
    statement = f"INSERT INTO {{0}} SELECT {{0}}.a FROM {source}"
    client.sql(f"CREATE TABLE {table_name} (a BIGINT)")
    client.sql(statement.format(table_name), id="load")
    rotate_table(client, table_name, False)
    with pytest.raises(restow.InvalidInputError, match="different contents"):
        client.sql(statement.format(f"old_{table_name}"), id="load")
