"""The only reorganizing client succeeds, however long after its start it reaches a container."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import start_cluster, wait_until
from request_proxy import start_proxy


@pytest.mark.parametrize("change", ["added column", "expired version"])
def test_a_container_is_planned_again_after_appends_and_merges(tmp_path, change):
    options = ("--version-retention", "1s") if change == "expired version" else ()
    with start_cluster(tmp_path, merges=True, node_count=1, extra_options=options) as cluster:
        cluster.run_query("CREATE TABLE t (k BIGINT)")
        cluster.run_query("INSERT INTO t VALUES (3), (1), (2)")
        with ThreadPoolExecutor(1) as executor, start_proxy(cluster, ["query.read_manifest"]) as proxy:
            result = executor.submit(proxy.run_command, "recluster", "t", "--by", "k")
            proxy.wait_for_request()
            added_value, append_counts = "", itertools.count(1)
            if change == "added column":
                cluster.run_query("ALTER TABLE t ADD COLUMN note TEXT")
                added_value = ", 'x'"

            def append_until_merged():
                cluster.run_query(f"INSERT INTO t VALUES (0{added_value})")
                layout = json.loads(cluster.run_command("inspect", "t", "--json").stdout)
                return len(layout["containers"][0]["blocks"]) <= next(append_counts)

            wait_until(append_until_merged)
            if change == "expired version":
                # Twice the version's lifetime, which has a second of slack.
                time.sleep(4)
            expected_rows = cluster.run_query("SELECT * FROM t ORDER BY _row_id")
            proxy.release.set()
            result.result()
        assert cluster.run_query("SELECT * FROM t ORDER BY _row_id") == expected_rows
