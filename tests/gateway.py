"""Runs `restow gateway` in front of a test cluster."""

import json
import re
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psycopg
from adbc_driver_flightsql import dbapi
from adbc_driver_manager import Error
from cluster import BINARY, Cluster, wait_until


@dataclass
class Gateway:
    flight_url: str
    console_url: str
    process_id: int
    cluster_file: Path
    postgres_port: int

    def connect(self, token: str, **options: str) -> dbapi.Connection:
        options["adbc.flight.sql.authorization_header"] = f"Bearer {token}"
        return dbapi.connect(self.flight_url, db_kwargs=options, autocommit=True)

    def connect_postgres(self, token: str, **options) -> psycopg.Connection:
        options = {"user": "analyst", "dbname": "restow", **options}
        return psycopg.connect(host="127.0.0.1", port=self.postgres_port, password=token, **options)


@contextmanager
def start_gateway(cluster: Cluster, *options) -> Iterator[Gateway]:
    """The gateway's cluster file has no token."""
    path = cluster.create_path(".json")
    path.write_text(json.dumps({**json.loads(cluster.cluster_file.read_text()), "token": ""}))
    command = [BINARY, "gateway", "--cluster", path, "--flight-port", "0", "--http-port", "0", *options]
    command += ["--postgres-port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            flight_url, console_url, postgres_url = (process.stdout.readline().split()[-1] for _ in range(3))
            yield Gateway(flight_url, console_url, process.pid, path, int(postgres_url.rsplit(":", 1)[1]))
        finally:
            process.terminate()


def get_root_token(cluster: Cluster) -> str:
    return json.loads(cluster.cluster_file.read_text())["token"]


def create_token(cluster: Cluster, user: str, *grants: str) -> str:
    options = [f"--grant={grant}" for grant in grants]
    return cluster.run_command("token", "create", user, *options).stdout.decode().strip()


def revoke_token(cluster: Cluster, token: str) -> None:
    cluster.run_command("token", "revoke", token.split("_")[1])


def encode_field(tag, value):
    assert len(value) < 128
    return tag + bytes([len(value)]) + value


def send_request(gateway, token, path, method="GET"):
    request = urllib.request.Request(gateway.console_url + path, method=method)
    request.add_header("Authorization", f"Bearer {token}")
    try:
        return 200, urllib.request.urlopen(request).read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def list_queries(gateway, token):
    return json.loads(send_request(gateway, token, "/api/queries")[1])["queries"]


def run_query(gateway, token, query, **options):
    """Returns the number of rows, or the error message."""
    try:
        with gateway.connect(token, **options) as connection, connection.cursor() as cursor:
            cursor.execute(query)
            return sum(len(batch) for batch in cursor.fetch_record_batch())
    except (Error, OSError, ValueError) as error:
        return str(error)


def count_caller_threads(gateway, state=""):
    thread_count = 0
    for directory in Path(f"/proc/{gateway.process_id}/task").iterdir():
        # A thread can exit after the listing.
        with suppress(FileNotFoundError, ProcessLookupError):
            thread_count += f"(caller) {state}" in (directory / "stat").read_text()
    return thread_count


def count_running_threads(gateway):
    return count_caller_threads(gateway, "R")


def read_peak_bytes(gateway):
    """Waits for the computations of cancelled queries, which can outlast their calls."""
    wait_until(lambda: count_running_threads(gateway) == 0)
    status = Path(f"/proc/{gateway.process_id}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) * 1024
