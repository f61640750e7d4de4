"""The rule of test_commit_outcomes.py for `cluster drain` with its wait, `remove` and `recover`."""

import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import TIMEOUT_SECONDS, start_cluster, wait_until
from outcome_matrix import (
    FAULTS,
    MAX_REQUESTS_PER_METHOD,
    enable_sigint,
    list_requests,
    lose_reply,
    parse_command_outcome,
    read_json,
)
from reply_proxy import ALL_METHODS, ReplyProxy
from request_proxy import serve_proxy

RECOVERY = ["cluster", "recover", "--lost", "node2,node3"]
INITIAL_TIMEOUT_SECONDS = 2


def read_node_states(cluster):
    return {node["name"]: node["state"] for node in read_json(cluster, "cluster", "nodes")["nodes"]}


def list_recoverable_groups(cluster):
    return [group["group"] for group in json.loads(wait_for_recovery_command(cluster, "--json"))["groups"]]


def wait_for_recovery_command(cluster, *options):
    """Returns its output. It fails while a lost node still answers, or if the survivor takes over 2 s."""

    def run_command():
        command = cluster.build_command(*RECOVERY, *options)
        process = subprocess.run(command, stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS)
        return process.returncode == 0 and process.stdout

    return wait_until(run_command)


def run_faulty_command(cluster, arguments, fault, request, timeout):
    """Returns the kind of the outcome, and the proxy."""
    with serve_proxy(cluster, ReplyProxy(cluster, ALL_METHODS)) as proxy:
        processes = []
        actions = {
            "lost reply": lose_reply(proxy),
            "timeout": lambda _: None,
            "cancellation": lambda _: wait_until(lambda: processes)[0].send_signal(signal.SIGINT),
        }
        proxy.set_trigger(*request, actions[fault])
        options = ["--timeout", f"{timeout}s"] if fault == "timeout" and request[0] else []
        with subprocess.Popen(proxy.build_command(*arguments, *options)) as process:
            processes.append(process)
            exit_code = process.wait(TIMEOUT_SECONDS)
    return "unknown" if exit_code < 0 else parse_command_outcome(exit_code, "").kind, proxy


def check_node_change(directory, command, *fault_arguments):
    arguments = ["cluster", command, "node4"]
    with start_cluster(directory, node_count=4) as cluster:
        kind, proxy = run_faulty_command(cluster, arguments, *fault_arguments)
        if kind == "failure":
            assert read_node_states(cluster)["node4"] == "active"
        if kind != "success":
            cluster.run_command(*arguments)
        assert read_node_states(cluster).get("node4") == {"drain": "drained", "remove": None}[command]
    return kind, proxy


def check_recovery(directory, _, *fault_arguments):
    arguments = [*RECOVERY, "--accept-data-loss"]
    with start_cluster(directory) as cluster:
        for _, process_id in cluster.list_node_states()[1:]:
            os.kill(process_id, signal.SIGKILL)
        groups = wait_until(lambda: list_recoverable_groups(cluster))
        kind, proxy = run_faulty_command(cluster, arguments, *fault_arguments)
        if kind == "failure":
            assert list_recoverable_groups(cluster) == groups
        if kind != "success":
            wait_for_recovery_command(cluster, "--accept-data-loss")
        assert list_recoverable_groups(cluster) == []
    return kind, proxy


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("command", ["drain", "remove", "recover"])
def test_command(tmp_path, command, fault):
    """Each trial has its own cluster, because a removal or a recovery cannot be undone."""
    check_change = check_recovery if command == "recover" else check_node_change

    def run_trial(request, timeout=INITIAL_TIMEOUT_SECONDS):
        directory = tmp_path / f"{request[0]}-{request[1]}-{timeout}"
        directory.mkdir()
        kind, proxy = check_change(directory, command, fault, request, timeout)
        shutil.rmtree(directory)
        if kind != "success" and not proxy.has_request.is_set():
            assert (fault == "timeout" or command == "recover") and timeout < TIMEOUT_SECONDS
            return run_trial(request, 2 * timeout)
        return kind, proxy

    # The number of later requests depends on the duration of the wait.
    requests = [
        request for request in list_requests(run_trial((None, 0))[1]) if request[1] < MAX_REQUESTS_PER_METHOD
    ]
    with enable_sigint(), ThreadPoolExecutor(4) as executor:
        kinds = {kind for kind, _ in executor.map(run_trial, requests)}
    assert fault == "lost reply" or "unknown" in kinds
