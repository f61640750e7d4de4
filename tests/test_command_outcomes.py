"""The rule of test_commit_outcomes.py for further commands, SIGINT and the prompt."""

import signal
import subprocess

import pytest
import restow
from cluster import TIMEOUT_SECONDS
from outcome_matrix import (
    FAULTS,
    FURTHER_OPERATIONS,
    RECURRENCE,
    ROWS,
    STATEMENTS,
    add_workload,
    check_command,
    check_prompt,
    count_organizer_commits,
    start_outcome_cluster,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_outcome_cluster(tmp_path_factory.mktemp("outcomes")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def client(cluster):
    with restow.connect(cluster.cluster_file, organize=False) as python_client:
        yield python_client


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("name", FURTHER_OPERATIONS)
def test_further_operation(cluster, client, name, fault):
    check_command(cluster, client, name, fault, 12, "all", signal.SIGINT)


@pytest.mark.parametrize("name", ["insert", "replace", "append", "import", "recluster"])
def test_sigint(cluster, client, name):
    check_command(cluster, client, name, "cancellation", 12, "early", signal.SIGINT)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("name", STATEMENTS)
def test_prompt(cluster, client, name, fault):
    check_prompt(cluster, client, name, fault)


def test_organize_whose_output_fails_reports_its_effect(cluster, client, table_name):
    client.append(table_name, ROWS, create=True)
    add_workload(cluster, client, table_name)
    with open("/dev/full", "w") as output:
        command = cluster.build_command("organize", table_name, "--recurrence", RECURRENCE)
        assert subprocess.run(command, stdout=output, timeout=TIMEOUT_SECONDS).returncode == 0
    assert count_organizer_commits(cluster, table_name) == 1
