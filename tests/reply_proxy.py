"""Passes one client's requests on to the nodes, and withholds the replies from a chosen request on."""

import re
import socket
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from cluster import REPOSITORY, TIMEOUT_SECONDS, Cluster
from request_proxy import RequestProxy, encode_method_id

ALL_METHODS = {
    encode_method_id(method): method
    for path in (REPOSITORY / "crates/restow-messages/src").rglob("*.rs")
    for method in re.findall(r'METHOD: &\'static str = "(\w+\.\w+)"', path.read_text())
}
METHODS = {
    method_id: method
    for method_id, method in ALL_METHODS.items()
    if method.split(".")[0] in ["container", "table", "directory", "token", "workload", "index"]
}


class ReplyProxy(RequestProxy):
    """Replies wait for `release` once the request of `set_trigger` has been sent."""

    def __init__(self, cluster: Cluster, methods: dict[bytes, str] = METHODS):
        super().__init__(cluster, [], 0)
        self.methods = methods
        self.lock = threading.Lock()
        self.set_trigger(None, 0)

    def set_trigger(
        self, method: str | None, index: int, action: Callable[[socket.socket], None] = lambda client: None
    ):
        """`action` gets the client's socket, after the request number `index` of `method` has been sent."""
        with self.lock:
            self.trigger, self.action = (method, index), action
            self.request_counts = Counter()
            self.has_request.clear()
            self.release.set()

    def count_requests(self, data: bytes) -> bool:
        """Returns whether `data` has the trigger."""
        with self.lock:
            for method in (method for method_id, method in self.methods.items() if method_id in data):
                self.request_counts[method] += 1
                if self.trigger == (method, self.request_counts[method] - 1):
                    self.release.clear()
                    self.has_request.set()
                    return True
        return False

    def forward_requests(self, client: socket.socket, address: tuple[str, int]):
        with client, suppress(OSError), socket.create_connection(address) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=self.forward_replies, args=(server, client), daemon=True)
            replies.start()
            with suppress(OSError):
                while data := client.recv(1 << 20):
                    is_trigger = self.count_requests(data)
                    server.sendall(data)
                    if is_trigger:
                        self.action(client)
            # The node cancels the calls of a closed connection, and they have to take effect.
            self.release.wait(TIMEOUT_SECONDS)
            server.shutdown(socket.SHUT_WR)
            replies.join(TIMEOUT_SECONDS)

    def forward_replies(self, server: socket.socket, client: socket.socket):
        with suppress(OSError):
            while data := server.recv(1 << 20):
                self.release.wait(TIMEOUT_SECONDS)
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)
