"""The memory of a node that builds global indexes of wide rows beside queries."""

import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import restow
from cluster import start_cluster

MEMORY_LIMIT_MIB = 256
# The executable's resident pages depend on its build and on the page cache, and have reached 77 MiB.
MAX_EXECUTABLE_MIB = 80
TABLES = [f"table_{index}" for index in range(3)]
ROW_COUNT = 8000
TEXT_BYTES = 8000
QUERY_THREAD_COUNT = 16


def test_builds_beside_queries_keep_a_node_within_its_memory_limit(tmp_path):
    generator = random.Random(1)
    rows = pa.table(
        {
            "id": generator.sample(range(ROW_COUNT), ROW_COUNT),
            "position": generator.sample(range(ROW_COUNT), ROW_COUNT),
            "note": [generator.randbytes(TEXT_BYTES // 2).hex() for _ in range(ROW_COUNT)],
        }
    )
    is_built = threading.Event()
    options = ("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    with (
        start_cluster(tmp_path, node_count=1, extra_options=options) as cluster,
        restow.connect(cluster.cluster_file, organize=False) as client,
    ):

        def run_queries():
            while not is_built.wait(0.01):
                start = random.randrange(ROW_COUNT - 2)
                query = (
                    f"SELECT * FROM {random.choice(TABLES)} WHERE position BETWEEN {start} AND {start + 2}"
                )
                with suppress(restow.OverloadedError):
                    assert client.sql(query).to_arrow().num_rows == 3

        def create_indexes(table):
            for key in ["id", "position"]:
                cluster.run_command("global-index", "create", table, "--key", key)

        for table in TABLES:
            client.append(table, rows, create=True)
        with ThreadPoolExecutor(QUERY_THREAD_COUNT + len(TABLES)) as executor:
            queries = [executor.submit(run_queries) for _ in range(QUERY_THREAD_COUNT)]
            try:
                list(executor.map(create_indexes, TABLES))
            finally:
                is_built.set()
            for query in queries:
                query.result()
        [(_, pid)] = cluster.list_node_states()
        status = Path(f"/proc/{pid}/status").read_text()
    peak_mib, file_mib = (
        int(re.search(rf"{name}:\s*(\d+)", status)[1]) >> 10 for name in ["VmHWM", "RssFile"]
    )
    assert peak_mib - file_mib + MAX_EXECUTABLE_MIB <= MEMORY_LIMIT_MIB
