"""Signals, timeouts, the GIL, fork and exit in a process that uses the Python package."""

import json
import signal
import socket
import subprocess
import sys
import textwrap
import threading

import pyarrow as pa
import pytest
import restow
from cluster import REPOSITORY, TIMEOUT_SECONDS

pytestmark = pytest.mark.usefixtures("numbers")

# It would run for hours, and yields no row until then.
ENDLESS_QUERY = "SELECT max(a.n + b.n) FROM numbers a, numbers b"
PRELUDE = f"""
import multiprocessing, os, signal, sys, threading, time
# A shell starts a background job with SIGINT ignored.
signal.signal(signal.SIGINT, signal.default_int_handler)
import pyarrow as pa, restow
sys.path.append({str(REPOSITORY / "tests")!r})
from cluster import wait_until
client = restow.connect(sys.argv[1])
ENDLESS_QUERY = {ENDLESS_QUERY!r}
def is_process_idle():
    cpu_seconds = time.process_time()
    time.sleep(0.2)
    return time.process_time() - cpu_seconds < 0.01
"""


def run_script(cluster_file, script: str, expected_code: int = 0) -> str:
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(script), cluster_file]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert process.returncode == expected_code, process.stderr
    return process.stdout + process.stderr


@pytest.fixture
def unresponsive_cluster_file(cluster, tmp_path):
    """A cluster file whose nodes accept connections and never answer."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        contents = json.loads(cluster.cluster_file.read_text())
        contents["nodes"] = [{**contents["nodes"][0], "address": f"127.0.0.1:{listener.getsockname()[1]}"}]
        (tmp_path / "cluster.json").write_text(json.dumps(contents))
        yield tmp_path / "cluster.json"


@pytest.mark.parametrize(
    "read_call", ["result.to_arrow()", "list(result)", "pa.RecordBatchReader.from_stream(result).read_all()"]
)
def test_sigint_cancels_a_query(cluster, read_call):
    # The timer's thread can send the signal only if the reader has released the GIL.
    script = f"""
        result = client.sql(ENDLESS_QUERY)
        try:
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            {read_call}
        except (KeyboardInterrupt, pa.ArrowException) as error:
            assert "KeyboardInterrupt" in repr(error), error
        wait_until(is_process_idle)
        print(client.sql("SELECT 42 AS n").to_arrow().to_pylist())
    """
    assert run_script(cluster.cluster_file, script) == "[{'n': 42}]\n"


@pytest.mark.parametrize("call", ["append('t', pa.table({'n': [1]}), id='a')", "merge('t', id='a')"])
def test_sigint_names_the_id_of_a_commit(unresponsive_cluster_file, call):
    script = f"""
        pa.table({{'n': [1]}})
        threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
        client.{call}
    """
    assert "retry with id='a'" in run_script(unresponsive_cluster_file, script, -signal.SIGINT)


def test_another_thread_can_close_a_result(client):
    result = client.sql(ENDLESS_QUERY)
    threading.Timer(0.1, result.close).start()
    with pytest.raises(restow.InvalidInputError, match="cancelled"):
        result.to_arrow()


def test_a_timeout_is_unavailable(client, unresponsive_cluster_file):
    with pytest.raises(restow.UnavailableError):
        client.sql(ENDLESS_QUERY, timeout=0.2).to_arrow()
    unresponsive_client = restow.connect(unresponsive_cluster_file, timeout=0.2)
    with pytest.raises(restow.UnavailableError):
        unresponsive_client.list_tables()
    with pytest.raises(restow.UnavailableError):
        unresponsive_client.append("t", pa.table({"n": [1]}), create=True)


def test_a_timeout_does_not_wait_for_a_task_that_never_yields(cluster):
    script = """
        query = "SELECT a.n FROM numbers a, numbers b WHERE gcd(a.n + 1, b.n + 1) = 0"
        client.sql(query, timeout=1).to_arrow()
    """
    assert "UnavailableError" in run_script(cluster.cluster_file, script, expected_code=1)


def test_exit_waits_for_no_query_and_no_organizer(cluster, client, table_name):
    client.append(table_name, pa.table({"n": range(1000)}), create=True)
    script = f"""
        client.sql("SELECT * FROM {table_name} WHERE n = 1").to_arrow()
        unread = client.sql(ENDLESS_QUERY)
        threading.Thread(target=client.sql(ENDLESS_QUERY).to_arrow, daemon=True).start()
        wait_until(lambda: not is_process_idle())
    """
    assert run_script(cluster.cluster_file, script) == ""


def test_a_fork_works_before_the_first_operation_and_fails_clearly_after_it(cluster):
    script = """
        def run_in_child(function):
            if os.fork() == 0:
                try:
                    print(function(), flush=True)
                except restow.InvalidInputError as error:
                    print("spawn" in str(error), flush=True)
                sys.exit()
            assert os.wait()[1] == 0

        import warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        run_in_child(lambda: len(client.sql("SELECT 1").to_arrow()))
        result = client.sql("SELECT * FROM numbers")
        run_in_child(client.list_tables)
        run_in_child(result.to_arrow)
        run_in_child(lambda: restow.connect(sys.argv[1]).list_tables())
        print(len(result.to_arrow()))
    """
    assert run_script(cluster.cluster_file, script).split() == ["1", "True", "True", "True", "1000000"]


def test_a_client_and_its_errors_cross_to_a_spawned_process(cluster):
    script = """
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            assert pool.apply(client.list_tables) == client.list_tables()
            try:
                pool.apply(client.merge, ["missing"], {"id": "a"})
            except restow.InvalidInputError as error:
                print(error.id)
    """
    assert run_script(cluster.cluster_file, script) == "a\n"


def test_a_trap_is_an_error_after_other_code_has_replaced_the_signal_handlers(cluster):
    script = """
        import faulthandler
        program = b'(module (func (export "filter") (param i64) (result i32) unreachable))'
        for _ in range(2):
            try:
                client.sql("SELECT p(1)", programs={"p": program}).to_arrow()
            except restow.InvalidInputError:
                print("rejected")
            faulthandler.enable()
    """
    assert run_script(cluster.cluster_file, script) == "rejected\n" * 2
