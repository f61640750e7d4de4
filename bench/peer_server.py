"""Serves ClickHouse or DuckDB to `restow-bench main-job`, with one thread for each connection.

`directory` keeps the loaded rows as zstd Parquet, and one database for each layout. A run appends to a copy.
"""

import argparse
import dataclasses
import os
import shutil
import threading
from pathlib import Path
from typing import Protocol

import pyarrow as pa
import pyarrow.parquet as pq
from worker import Message, Payload, decode_table, serve_requests

TABLE_SCAN_NICENESS_INCREMENT = 15


class Database(Protocol):
    def build(self, parquet_files: str, directory: Path) -> None:
        """Writes the laid-out tables into `directory`."""

    def open(self, built_directory: Path, working_directory: Path) -> None: ...

    def append_rows(self, rows: pa.Table) -> None: ...

    def maintain_layout(self) -> None: ...

    def run_query(self, kind: str, parameters: Message) -> Payload:
        """Returns an Arrow IPC stream. Several threads call it at once."""


def create_database(system: str, settings: list[str]) -> tuple[Database, str]:
    """Returns the database, and the name of its layout. Each of `settings` is NAME=VALUE."""
    module = __import__(f"peer_{system}")
    tuning = module.Tuning()
    for name, value in (setting.split("=", 1) for setting in settings):
        setattr(tuning, name, type(getattr(tuning, name))(value))
    fields = [field for field in dataclasses.fields(tuning) if not field.name.startswith("query_")]
    return module.Database(tuning), "-".join(
        [system, *(str(getattr(tuning, field.name)) for field in fields)]
    )


class Server:
    def __init__(
        self, database: Database, directory: Path, layout_name: str, working_directory: Path
    ) -> None:
        self.database = database
        self.parquet_directory = directory / "parquet"
        self.built_directory = directory / layout_name
        self.working_directory = working_directory
        self.table_scan_niceness = os.nice(0) + TABLE_SCAN_NICENESS_INCREMENT

    def handle_request(self, request: Message, payload: bytes) -> tuple[Message, Payload]:
        match request["command"]:
            case "query":
                [(kind, parameters)] = request["query"].items()
                if kind == "table_scan":
                    # Table scans have their own threads. As on a Restow node, they yield to short queries.
                    os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), self.table_scan_niceness)
                return {}, self.database.run_query(kind, parameters)
            case "append":
                self.database.append_rows(decode_table(payload))
            case "maintain":
                self.database.maintain_layout()
            case "load":
                self.write_parquet_file(request["id"], decode_table(payload))
            case "open":
                self.open_database()
        return {}, b""

    def write_parquet_file(self, name: str, rows: pa.Table) -> None:
        self.parquet_directory.mkdir(parents=True, exist_ok=True)
        partial_file = self.parquet_directory / f"{name}.partial"
        pq.write_table(rows, partial_file, compression="zstd")
        partial_file.rename(partial_file.with_suffix(".parquet"))

    def open_database(self) -> None:
        if not self.built_directory.exists():
            partial_directory = self.built_directory.with_name(f"{self.built_directory.name}.partial")
            shutil.rmtree(partial_directory, ignore_errors=True)
            partial_directory.mkdir()
            self.database.build(f"{self.parquet_directory}/*.parquet", partial_directory)
            partial_directory.rename(self.built_directory)
        self.database.open(self.built_directory, self.working_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["clickhouse", "duckdb"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("working_directory", type=Path)
    parser.add_argument("settings", nargs="*")
    parser.add_argument("--connections", type=int, required=True)
    parser.add_argument("--socket", required=True)
    arguments = parser.parse_args()
    database, layout_name = create_database(arguments.system, arguments.settings)
    server = Server(database, arguments.directory, layout_name, arguments.working_directory)
    for _ in range(arguments.connections):
        threading.Thread(target=serve_requests, args=(arguments.socket, server.handle_request)).start()


if __name__ == "__main__":
    main()
