"""The metadata of a table of 1,024 text columns."""

import re
from pathlib import Path

import pyarrow as pa
import pytest
import restow
from cluster import start_cluster

MEMORY_LIMIT_MIB = 256
CONTAINER_COUNT = 500


@pytest.fixture(scope="module")
def node_memory_kib(tmp_path_factory):
    """Returns the memory of a node after it has got its replicas, each with bounds of its own."""
    options = ("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    with (
        start_cluster(tmp_path_factory.mktemp("wide"), node_count=1, extra_options=options) as cluster,
        restow.connect(cluster.cluster_file, organize=False) as client,
    ):
        for container in range(CONTAINER_COUNT):
            row = pa.table([pa.array([f"{container:064}"])] * 1024, [f"c{index}" for index in range(1024)])
            client.append("wide", row, create=True, container_rows=1)
        [(_, pid)] = cluster.list_node_states()
        memory_kib = int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
        result = client.sql(
            f"SELECT count(*), min(c1023) FROM wide WHERE c1000 >= '{CONTAINER_COUNT - 3:064}'"
        )
        assert [column[0].as_py() for column in result.to_arrow()] == [3, f"{CONTAINER_COUNT - 3:064}"]
    return memory_kib


def test_a_wide_replica_takes_under_1200_kib(node_memory_kib):
    assert node_memory_kib / CONTAINER_COUNT < 1200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bounds and Raft logs stay in memory")
def test_a_node_with_many_wide_replicas_stays_within_its_memory_limit(node_memory_kib):
    assert node_memory_kib <= MEMORY_LIMIT_MIB * 1024
