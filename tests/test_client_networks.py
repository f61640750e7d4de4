"""Clients with a slow name server or tunnel, with few file descriptors, and beside unresponsive nodes."""

import json
import random
import resource
import socket
import socketserver
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import pyarrow as pa
from cluster import REPOSITORY, Cluster, start_cluster
from gateway import get_root_token, send_request, start_gateway

# The first exceeds the 10 s after which a node closes a stalled connection.
THROTTLE_SECONDS = 15
THROTTLED_BYTES_PER_SECOND = 45_000


def replace_nodes(cluster, change_nodes) -> Cluster:
    """Returns a view of `cluster` through a cluster file with other nodes."""
    config = json.loads(cluster.cluster_file.read_text())
    view = Cluster(cluster.directory)
    view.file_numbers = cluster.file_numbers
    view.cluster_file = cluster.create_path(".json")
    view.cluster_file.touch(0o600)
    view.cluster_file.write_text(json.dumps(config | {"nodes": change_nodes(config["nodes"])}))
    return view


def test_a_query_succeeds_although_each_name_lookup_takes_seconds(cluster, tmp_path, monkeypatch):
    cluster.append_rows("slow_names", pa.table({"n": [1, 2, 3]}))
    library = tmp_path / "slow_resolver.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, REPOSITORY / "tests/slow_resolver.c"], check=True
    )
    view = replace_nodes(
        cluster,
        lambda nodes: [
            node | {"address": node["address"].replace("127.0.0.1", "localhost")} for node in nodes
        ],
    )
    monkeypatch.setenv("LD_PRELOAD", str(library))
    assert view.fetch_column("SELECT sum(n) FROM slow_names") == [6]


def copy_bytes(source, target, throttle_seconds) -> bool:
    """Returns whether `source` has ended."""
    throttle_end = time.monotonic() + throttle_seconds
    with suppress(OSError):
        while data := source.recv(4096):
            target.sendall(data)
            time.sleep(len(data) / THROTTLED_BYTES_PER_SECOND if time.monotonic() < throttle_end else 0)
        return True
    return False


class TunnelHandler(socketserver.BaseRequestHandler):
    def handle(self):
        has_client_closed = threading.Event()

        def copy_requests():
            copy_bytes(self.request, node, 0)
            has_client_closed.set()
            with suppress(OSError):
                node.shutdown(socket.SHUT_WR)

        with socket.create_connection(self.server.node_address) as node:
            threading.Thread(target=copy_requests, daemon=True).start()
            if copy_bytes(node, self.request, THROTTLE_SECONDS) and not has_client_closed.is_set():
                self.server.has_node_closed = True


def test_a_large_result_passes_a_tunnel_that_starts_each_connection_slowly(tmp_path):
    values = [random.Random(index).randbytes(1 << 20) for index in range(12)]
    with (
        start_cluster(tmp_path, node_count=1) as cluster,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), TunnelHandler) as tunnel,
    ):
        cluster.append_rows("images", pa.table({"content": values}))
        host, port = json.loads(cluster.cluster_file.read_text())["nodes"][0]["address"].split(":")
        tunnel.node_address = (host, int(port))
        tunnel.has_node_closed = False
        tunnel.daemon_threads = True
        threading.Thread(target=tunnel.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{tunnel.server_address[1]}"
        view = replace_nodes(cluster, lambda nodes: [nodes[0] | {"address": address}])
        try:
            assert view.fetch_column("SELECT content FROM images") == values
            assert not tunnel.has_node_closed
        finally:
            tunnel.shutdown()


@contextmanager
def add_unresponsive_nodes(cluster, node_count):
    """Yields a view whose cluster file starts with nodes that accept connections and never answer."""
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(node_count)]
        added_nodes = [
            {
                "id": 100 + index,
                "name": f"removed{index}",
                "address": f"127.0.0.1:{listener.getsockname()[1]}",
                "joined": True,
            }
            for index, listener in enumerate(listeners)
        ]
        yield replace_nodes(cluster, lambda nodes: added_nodes + nodes)


def test_a_client_connects_to_more_nodes_than_its_soft_descriptor_limit(cluster):
    limits = (32, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    with add_unresponsive_nodes(cluster, 40) as view:
        process = subprocess.run(
            view.build_command("status", "--json"),
            capture_output=True,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits),
        )
    assert b"Too many open files" not in process.stdout + process.stderr
    assert sum(node["pid"] is not None for node in json.loads(process.stdout)["nodes"]) == 3


def test_a_gateway_verifies_a_token_although_most_listed_nodes_are_unresponsive(cluster):
    with add_unresponsive_nodes(cluster, 15) as view, start_gateway(view) as gateway:
        assert send_request(gateway, get_root_token(cluster), "/api/queries")[0] == 200
