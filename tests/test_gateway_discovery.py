"""A gateway finds nodes that were added to its cluster file after its start."""

import json
import socket

from cluster import Cluster
from gateway import get_root_token, start_gateway


def test_a_gateway_verifies_a_new_token_after_every_node_has_been_replaced(cluster, tmp_path):
    config = json.loads(cluster.cluster_file.read_text())
    outdated = Cluster(tmp_path)
    outdated.cluster_file = tmp_path / "cluster.json"
    outdated.cluster_file.touch(0o600)
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        replaced_node = {"id": 99, "name": "replaced", "address": f"127.0.0.1:{closed_port.getsockname()[1]}"}
        outdated.cluster_file.write_text(json.dumps(config | {"nodes": [replaced_node]}))
        with start_gateway(outdated) as gateway:
            gateway.cluster_file.write_text(json.dumps(config))
            with gateway.connect(get_root_token(cluster)) as connection, connection.cursor() as cursor:
                cursor.execute("SELECT count(*) >= 0 FROM information_schema.tables")
                assert cursor.fetchall() == [(True,)]
