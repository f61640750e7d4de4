"""The rule of test_commit_outcomes.py for Python's further operations and requests."""

import pytest
import restow
from outcome_matrix import (
    FAULTS,
    FURTHER_STATEMENTS,
    REORGANIZATIONS,
    STATEMENTS,
    check_python,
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
@pytest.mark.parametrize("name", [*FURTHER_STATEMENTS, "create_append", "split containers"])
def test_further_operation(cluster, client, name, fault):
    check_python(cluster, client, name, fault, "all")


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("name", [*STATEMENTS, "append", *REORGANIZATIONS, "organize"])
def test_late_request(cluster, client, name, fault):
    check_python(cluster, client, name, fault, "late")
