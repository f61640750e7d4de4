"""The worker's side of the protocol in crates/restow-bench/src/worker.rs."""

import json
import socket
import struct
import traceback
from collections.abc import Callable
from typing import Any

import pyarrow as pa

FRAME_PREFIX = struct.Struct("<QQ")

Message = dict[str, Any]
Payload = bytes | memoryview
Handler = Callable[[Message, bytes], tuple[Message, Payload]]


def decode_table(payload: bytes) -> pa.Table:
    return pa.ipc.open_stream(payload).read_all()


def encode_table(table: pa.Table) -> memoryview:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return memoryview(sink.getvalue())


def serve_requests(socket_path: str, handle_request: Handler) -> None:
    """Answers the requests of one connection until the benchmark closes it."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        reader = connection.makefile("rb")
        while prefix := reader.read(FRAME_PREFIX.size):
            message_length, payload_length = FRAME_PREFIX.unpack(prefix)
            request = json.loads(reader.read(message_length))
            try:
                response, payload = handle_request(request, reader.read(payload_length))
                message = json.dumps({"Ok": response}).encode()
            except Exception:
                message, payload = json.dumps({"Err": traceback.format_exc()}).encode(), b""
            header = FRAME_PREFIX.pack(len(message), len(payload)) + message
            sent_length = connection.sendmsg([header, payload])
            if sent_length < len(header) + len(payload):
                connection.sendall(header[sent_length:])
                connection.sendall(memoryview(payload)[max(0, sent_length - len(header)) :])
