"""ClickHouse (chdb), tuned by hand for the main job. journal/peer-tuning.md has the slower alternatives."""

import math
import os
import shutil
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import chdb
import pyarrow as pa
from peer_sql import COPIED_COLUMNS, MICROSECONDS_PER_DAY, format_box, format_query
from worker import Message, Payload, encode_table

COLUMN_TYPES = {
    "ts": "Int64",
    "shipment_id": "Int64",
    "customer_id": "Int32",
    "device_id": "Int32",
    "carrier": "LowCardinality(String)",
    "status": "LowCardinality(String)",
    "lat": "Nullable(Float64)",
    "lon": "Nullable(Float64)",
    "speed_kmh": "Nullable(Float32)",
    "temperature_c": "Nullable(Float64)",
    "humidity_pct": "Nullable(Int16)",
    "battery_pct": "Int16",
    "door_open": "Bool",
}
# A null map is one more stream to read. No box contains this coordinate.
SPATIAL_COLUMN_TYPES = COLUMN_TYPES | {"lat": "Float64 DEFAULT 999", "lon": "Float64 DEFAULT 999"}
QUERY_SETTINGS = """max_threads = 1, use_query_condition_cache = 0, use_query_cache = 0, async_insert = 0,
    use_uncompressed_cache = 1,
    output_format_arrow_compression_method = 'none', local_filesystem_read_method = 'pread'"""


@dataclass
class Tuning:
    order: str = "strips"
    strips_per_degree: int = 4
    granule_rows: int = 1024
    codec: str = "LZ4"
    query_settings: str = ""
    query_memory_limit_bytes: int = 0


class Database:
    def __init__(self, tuning: Tuning) -> None:
        self.tuning = tuning
        self.thread_state = threading.local()
        self.directory = Path()

    def build(self, parquet_files: str, directory: Path) -> None:
        connection = chdb.connect(str(directory))
        tuning = self.tuning
        settings = f"""SETTINGS index_granularity = {tuning.granule_rows}, min_compress_block_size = 1,
            old_parts_lifetime = 1, default_compression_codec = '{tuning.codec}'"""
        day = f"intDiv(ts, {MICROSECONDS_PER_DAY})"
        strip = f"toInt32(floor(lat * {tuning.strips_per_degree}))"
        morton = "mortonEncode(toUInt16((lon + 180) * 182), toUInt16((lat + 90) * 182))"
        minmax = ", INDEX box (lat, lon) TYPE minmax GRANULARITY 1"
        indexes, order = {
            "strips": ("", "ORDER BY (day, strip, lon)"),
            "morton_daily": (minmax, f"PARTITION BY day ORDER BY {morton}"),
        }[tuning.order]
        spatial_columns = ", ".join(f"{name} {type_name}" for name, type_name in SPATIAL_COLUMN_TYPES.items())
        lookup_columns = ", ".join(f"{name} {COLUMN_TYPES[name]}" for name in COPIED_COLUMNS.split(", "))
        source = f"(SELECT * REPLACE (toUnixTimestamp64Micro(ts) AS ts) FROM file('{parquet_files}'))"
        for statement in [
            "CREATE DATABASE peer",
            "USE peer",
            "SET max_insert_threads = 8",
            f"""CREATE TABLE telemetry ({spatial_columns}, day Int32 MATERIALIZED {day},
                strip Int32 MATERIALIZED {strip} {indexes}) ENGINE = MergeTree {order} {settings}""",
            f"CREATE TABLE shipments ({lookup_columns}) ENGINE = MergeTree ORDER BY shipment_id "
            "SETTINGS index_granularity = 2048, min_compress_block_size = 16384, old_parts_lifetime = 1",
            f"INSERT INTO telemetry SELECT * FROM {source}",
            f"INSERT INTO shipments SELECT {COPIED_COLUMNS} FROM {source}",
            "OPTIMIZE TABLE telemetry FINAL",
            "OPTIMIZE TABLE shipments FINAL",
        ]:
            connection.query(statement)
        inactive_parts = (
            connection.query("SELECT path FROM system.parts WHERE NOT active", "TSV").data().split()
        )
        connection.close()
        for part in inactive_parts:
            shutil.rmtree(part, ignore_errors=True)

    def open(self, built_directory: Path, working_directory: Path) -> None:
        # Parts are immutable, so hard links are enough.
        shutil.copytree(
            built_directory, working_directory, symlinks=True, dirs_exist_ok=True, copy_function=os.link
        )
        self.directory = working_directory
        self.get_connection()

    def get_connection(self) -> Any:
        if not hasattr(self.thread_state, "connection"):
            limit = self.tuning.query_memory_limit_bytes
            cache_sizes = (
                f"?uncompressed_cache_size={limit // 2}&mark_cache_size={limit // 4}" if limit else ""
            )
            self.thread_state.connection = chdb.connect(f"{self.directory}{cache_sizes}")
            self.thread_state.connection.query("USE peer")
            self.thread_state.connection.query(f"SET {QUERY_SETTINGS} {self.tuning.query_settings}")
        return self.thread_state.connection

    def append_rows(self, rows: pa.Table) -> None:
        file = self.directory / "appended.arrows"
        file.write_bytes(encode_table(rows.set_column(0, "ts", rows["ts"].cast(pa.int64()))))
        source = f"file('{file}', ArrowStream)"
        self.get_connection().query(f"INSERT INTO telemetry SELECT * FROM {source}")
        self.get_connection().query(f"INSERT INTO shipments SELECT {COPIED_COLUMNS} FROM {source}")

    def maintain_layout(self) -> None:
        """ClickHouse merges its parts by itself."""

    def run_query(self, kind: str, parameters: Message) -> Payload:
        query = format_query(kind, parameters, self.format_source)
        answer: bytes = self.get_connection().query(query, "ArrowStream").bytes()
        return answer

    def format_source(self, window: Message) -> tuple[str, str]:
        start, end = window["start_time"], window["end_time"]
        min_strip, max_strip = (
            math.floor(window[name] * self.tuning.strips_per_degree) for name in ["min_lat", "max_lat"]
        )
        return "telemetry", (
            f"day BETWEEN {start // MICROSECONDS_PER_DAY} AND {end // MICROSECONDS_PER_DAY} "
            f"AND strip BETWEEN {min_strip} AND {max_strip} AND {format_box(window)} "
            f"AND ts >= {start} AND ts < {end}"
        )
