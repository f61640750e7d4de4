"""The rule of test_commit_outcomes.py for the requests of its commands that it leaves out."""

import signal

import pytest
import restow
from outcome_matrix import (
    ADMINISTRATION,
    FAULTS,
    REORGANIZATIONS,
    STATEMENTS,
    check_command,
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
@pytest.mark.parametrize("name", [*STATEMENTS, "append", "import", *REORGANIZATIONS, *ADMINISTRATION])
def test_late_request(cluster, client, name, fault):
    check_command(cluster, client, name, fault, 12, "late", signal.SIGINT)
