"""Every client tells the truth about its commit, whichever request a fault hits.

Success means that the change has taken effect once. After `OutcomeUnknown`, a retry with the stated id makes
it so. Any other error means that nothing has changed, so a retry with a new id does.
"""

import itertools
import json
import re
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import pyarrow as pa
import pytest
import restow
from adbc_driver_manager import Error
from cluster import INVALID_INPUT, TIMEOUT_SECONDS, start_cluster, wait_until
from gateway import get_root_token, start_gateway
from outcome_matrix import (
    ADMINISTRATION,
    NODE_COMMANDS,
    OPERATIONS,
    REORGANIZATIONS,
    ROWS,
    SHORT_TIMEOUT_SECONDS,
    STATEMENTS,
    TABLE_NUMBERS,
    UNAVAILABLE_CODE,
    UNKNOWN_OUTCOME_CODE,
    Outcome,
    check_command,
    check_python,
    check_trial,
    count_global_indexes,
    count_tokens,
    lose_reply,
    read_json,
    read_state,
    start_outcome_cluster,
)
from reply_proxy import ReplyProxy
from request_proxy import serve_proxy, start_proxy


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_outcome_cluster(tmp_path_factory.mktemp("outcomes")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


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
    check_python(cluster, client, name, fault)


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
