"""Input just past each limit of docs/limits.md is rejected with its cause, and the servers go on."""

import json
import resource
import socket
import subprocess
from contextlib import ExitStack
from urllib.parse import urlsplit

import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from cluster import BINARY, INVALID_INPUT, REPOSITORY, TIMEOUT_SECONDS, wait_until
from gateway import get_root_token, start_gateway


def list_names(count: int, pattern: str = "c{}") -> str:
    return ",".join(map(pattern.format, range(count)))


PROGRAM_OPTIONS = [f"--program=p{index}={REPOSITORY}/examples/programs/is_warm.wat" for index in range(65)]
POLYGON = "POLYGON((" + ",".join(f"{index / 100} {index % 2}" for index in range(4097)) + ",0 0))"
SUBQUERIES = "".join(f", t{n + 1} AS (SELECT n{' + 1' * 250} AS n FROM t{n})" for n in range(5))
COMMANDS = {
    "1024": ["sql", f"CREATE TABLE wide ({list_names(1025, 'c{} INT')})"],
    "name of 1 to 255 bytes": ["sql", f"CREATE TABLE t ({'c' * 256} INT)"],
    "1 to 255 bytes and no control": ["sql", f"CREATE TABLE {'t' * 256} (c INT)"],
    "from 1 to 1024": ["sql", "CREATE TABLE t (c INT) WITH (write_streams = 1025)"],
    "at least '1s'": ["sql", "CREATE TABLE t (c INT) WITH (retention = '999ms')"],
    "the limit is 4096": ["sql", f"SELECT n FROM numbers WHERE within_polygon(n, n, '{POLYGON}')"],
    "summed over": ["sql", f"WITH t0 AS (SELECT 1 AS n){SUBQUERIES} SELECT * FROM t5"],
    "number of programs": ["sql", "SELECT n FROM numbers WHERE p0(n, 1)", *PROGRAM_OPTIONS],
    "name 1 to 8": ["recluster", "appended", "--by", "id,i8,i16,i32,u8,f32,f64,lat,lon"],
    "100000": ["history", "numbers", "--limit", 100_001],
    "1 to 64 bytes": ["token", "create", "u" * 65],
    "the limit is 100": ["token", "create", "ada", *(f"--grant=reader:t{index}" for index in range(101))],
}
TEXT_FILES = {
    "33554432": lambda: "a\n" + "x" * (33 << 20) + "\n",
    "16777216": lambda: "a\n" + "x" * ((16 << 20) + 1) + "\n",
    "16384 fields": lambda: "a,b\n1,2\n" + list_names(16_385) + "\n",
    "1024 different keys": lambda: json.dumps(dict.fromkeys(range(1025), 1)),
}


@pytest.fixture(scope="module")
def gateway(cluster):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


def connect_to(url: str) -> socket.socket:
    address = urlsplit(url)
    return socket.create_connection((address.hostname, address.port), TIMEOUT_SECONDS)


def read_until_closed(connection: socket.socket) -> bytes:
    received = b""
    try:
        while chunk := connection.recv(1 << 16):
            received += chunk
    except ConnectionResetError:
        pass
    return received


def is_served(url: str, path: str, headers: str = "") -> bool:
    with connect_to(url) as connection:
        try:
            connection.sendall(f"GET {path} HTTP/1.1\r\nConnection: close\r\n{headers}\r\n".encode())
        except ConnectionError:
            return False
        return read_until_closed(connection).startswith(b"HTTP/1.1 200")


def get_node_url(cluster) -> str:
    return "http://" + json.loads(cluster.cluster_file.read_text())["nodes"][0]["address"]


@pytest.mark.parametrize("expected_text", COMMANDS)
def test_a_command_past_a_limit_is_rejected(cluster, numbers, layouts, expected_text):
    process = cluster.run_command(*COMMANDS[expected_text], expected_code=INVALID_INPUT)
    assert expected_text in process.stderr.decode()


@pytest.mark.parametrize("expected_text", TEXT_FILES)
def test_a_text_file_past_a_limit_is_rejected(cluster, table_name, tmp_path, expected_text):
    (path := tmp_path / "rows.txt").write_text(TEXT_FILES[expected_text]())
    process = cluster.run_command("append", table_name, path, "--create", expected_code=INVALID_INPUT)
    assert expected_text in process.stderr.decode()


def test_endless_input_is_rejected_at_its_limit(cluster):
    with subprocess.Popen(["yes", "SELECT"], stdout=subprocess.PIPE) as source:
        command = cluster.build_command("sql")
        process = subprocess.run(command, stdin=source.stdout, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert process.returncode == INVALID_INPUT and b"the limit is 1048576" in process.stderr
    assert "file size" in cluster.get_rejection("SELECT 1", "--program=p=/dev/zero")


def test_a_local_cluster_has_at_most_256_nodes(tmp_path):
    command = [BINARY, "cluster", "up", "--nodes", "257", "--data-dir", tmp_path]
    process = subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert process.returncode == INVALID_INPUT and b"1 to 256" in process.stderr


def test_the_client_computes_what_exceeds_the_limits_of_a_scan(cluster, numbers):
    for query, expected in [
        (f"SELECT count(*) FROM numbers WHERE n < 3 GROUP BY {list_names(33, 'n % 1 + {}')}", [3]),
        (f"SELECT {list_names(257, 'sum(n + {})')} FROM numbers WHERE n < 3", [3]),
        (f"SELECT n FROM numbers WHERE n < 3 AND n::TEXT LIKE '{'%' * 5000}2'", [2]),
        ("SELECT n FROM numbers WHERE n < 3 ORDER BY n DESC LIMIT 1048577", [2, 1, 0]),
    ]:
        assert cluster.fetch_column(query) == expected


def test_oversized_http_requests_are_rejected(cluster, gateway):
    for url, path, byte_limit, header_limit in [
        (get_node_url(cluster), "/health/live", 8 << 10, 64),
        (gateway.console_url, "/", 16 << 10, 100),
    ]:
        assert not is_served(url, path, f"a: {'x' * byte_limit}\r\n")
        assert not is_served(url, path, "a: b\r\n" * header_limit)
        assert is_served(url, path, f"a: {'x' * (byte_limit - 1000)}\r\n" + "a: b\r\n" * (header_limit - 2))


def test_connections_without_a_token_are_closed(cluster, gateway):
    urls = [get_node_url(cluster), gateway.console_url, gateway.flight_url]
    with ExitStack() as stack:
        connections = [stack.enter_context(connect_to(url)) for url in urls * 2]
        for connection in connections[:2]:
            connection.sendall(b"GET / HTTP/1.1\r\n")
        connections[2].sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        assert not any(b"200 OK" in read_until_closed(connection) for connection in connections)


def test_the_gateway_accepts_8192_connections_on_a_port(gateway):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:

        def is_rejected():
            stack.enter_context(connect_to(gateway.console_url))
            return not is_served(gateway.console_url, "/")

        for _ in range(8191):
            stack.enter_context(connect_to(gateway.console_url))
        wait_until(is_rejected)
    wait_until(lambda: is_served(gateway.console_url, "/"))


def test_oversized_flight_calls_are_rejected(cluster, gateway, table_name):
    with gateway.connect("x" * 257) as connection, pytest.raises(Error, match="UNAUTHENTICATED"):
        connection.execute("SELECT 1")
    options = {"adbc.flight.sql.client_option.with_max_msg_size": str(1 << 30)}
    with gateway.connect(get_root_token(cluster), **options) as connection, connection.cursor() as cursor:
        with pytest.raises(Error):
            cursor.adbc_ingest(table_name, pa.table({"text": ["x" * (1 << 20)] * 65}), mode="create")
        assert (table_name,) not in cursor.execute("SHOW TABLES").fetchall()
        with pytest.raises(Error, match="InvalidInput") as rejection:
            cursor.execute(f"SELECT {'c' * 100_000}")
        assert len(str(rejection.value)) < 2500
