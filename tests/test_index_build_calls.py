"""The rate of the calls of a first build, which take the cores of appends when a host has many nodes."""

import json
import os
import re
import time
from contextlib import suppress
from urllib.request import Request, urlopen

import pyarrow as pa
import pytest
import restow
from cluster import start_cluster

NODE_COUNT = 16
CONTAINER_COUNT = 4 * NODE_COUNT
CONTAINER_ROWS = 1000
CORE_SECONDS_PER_CALL = 0.012


def count_build_calls(cluster):
    config = json.loads(cluster.cluster_file.read_text())
    call_count = 0
    for node in config["nodes"]:
        request = Request(
            f"http://{node['address']}/metrics", headers={"Authorization": f"Bearer {config['token']}"}
        )
        with urlopen(request) as response:
            call_count += sum(
                map(int, re.findall(rb'_count\{method="index.shuffle_rows"\} (\d+)', response.read()))
            )
    return call_count


@pytest.fixture
def cores():
    """Limits this process and its new children to one core, and yields the cores that it had."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    yield cores
    os.sched_setaffinity(0, cores)


def test_the_nodes_of_a_one_core_host_space_the_calls_of_a_first_build(tmp_path, cores):
    with start_cluster(tmp_path, node_count=NODE_COUNT) as cluster:
        # The nodes have counted their cores, so with more of them only the spacing limits the rate.
        os.sched_setaffinity(0, cores)
        for _, pid in cluster.list_node_states():
            for thread in os.listdir(f"/proc/{pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)
        with restow.connect(cluster.cluster_file, organize=False) as client:
            for start in range(0, CONTAINER_COUNT * CONTAINER_ROWS, CONTAINER_ROWS):
                rows = pa.table({"id": range(start, start + CONTAINER_ROWS)})
                client.append("t", rows, create=True, container_rows=CONTAINER_ROWS)
        start_time = time.monotonic()
        cluster.run_command("global-index", "create", "t", "--key", "id", "--hash")
        seconds = time.monotonic() - start_time
        call_count = count_build_calls(cluster)
    assert NODE_COUNT**2 / 4 <= call_count <= 2 * seconds / CORE_SECONDS_PER_CALL
