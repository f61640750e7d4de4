"""DuckDB, tuned by hand for the main job. journal/peer-tuning.md has the alternatives that were slower.

DuckDB tests the zone map of every row group of a table. So each day is a table of small row groups in Morton
order, and the copy for lookups and table scans is in a second file, with large row groups.
"""

import shutil
import threading
import warnings
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow as pa
from peer_sql import COPIED_COLUMNS, MICROSECONDS_PER_DAY, format_box, format_query
from worker import Message, Payload, encode_table

DAY = f"epoch_us(ts) // {MICROSECONDS_PER_DAY}"
SPATIAL_ORDER = "spread(((lon + 180) * 182)::BIGINT) | (spread(((lat + 90) * 182)::BIGINT) << 1)"
CREATE_MACROS = """
    CREATE MACRO spread_step(x, shift, mask) AS (x | (x << shift)) & mask;
    CREATE MACRO spread(x) AS
        spread_step(spread_step(spread_step(spread_step(
            x, 8, 16711935), 4, 252645135), 2, 858993459), 1, 1431655765);
"""
USE_FILES = "SET search_path = 'spatial,copy'"

# It recommends `sql` over `execute`, but `sql` answered a third fewer queries a second.
warnings.filterwarnings("ignore", "Arrow output on a DB-API result")


@dataclass
class Tuning:
    spatial_group_rows: int = 4096
    copy_group_rows: int = 122_880
    query_memory_limit_bytes: int = 0
    query_disabled_optimizers: str = (
        "statistics_propagation,join_order,compressed_materialization,late_materialization,common_subplan"
    )


class Database:
    def __init__(self, tuning: Tuning) -> None:
        self.tuning = tuning
        self.connection = duckdb.connect()
        self.thread_state = threading.local()
        self.days: set[int] = set()
        self.unsorted_days: set[int] = set()

    def build(self, parquet_files: str, directory: Path) -> None:
        self.attach_files(directory)
        self.connection.execute(f"""
            {CREATE_MACROS}
            CREATE TYPE carrier_name AS ENUM (SELECT DISTINCT carrier FROM '{parquet_files}');
            CREATE VIEW loaded AS
                SELECT * REPLACE (ts::TIMESTAMP AS ts, carrier::carrier_name AS carrier), true AS is_sorted
                FROM '{parquet_files}';
            CREATE TABLE no_rows AS FROM loaded LIMIT 0;
            CREATE TABLE copy.shipments AS
                SELECT {COPIED_COLUMNS}, is_sorted FROM loaded ORDER BY shipment_id, ts;
        """)
        for (day,) in self.connection.execute(f"SELECT DISTINCT {DAY} FROM loaded").fetchall():
            period = format_period(day * MICROSECONDS_PER_DAY, (day + 1) * MICROSECONDS_PER_DAY)
            self.connection.execute(
                f"CREATE TABLE day_{day} AS FROM loaded WHERE {period} ORDER BY {SPATIAL_ORDER}"
            )
        self.connection.close()
        self.connection = duckdb.connect()

    def open(self, built_directory: Path, working_directory: Path) -> None:
        shutil.copytree(built_directory, working_directory, dirs_exist_ok=True)
        self.attach_files(working_directory)
        # Each query runs on its caller's thread alone.
        self.connection.execute(
            f"SET threads = 1; SET disabled_optimizers = '{self.tuning.query_disabled_optimizers}'"
        )
        if self.tuning.query_memory_limit_bytes:
            self.connection.execute(f"SET memory_limit = '{self.tuning.query_memory_limit_bytes}B'")
        names = self.connection.execute("SELECT table_name FROM duckdb_tables() WHERE table_name LIKE 'day%'")
        self.days = {int(name.removeprefix("day_")) for (name,) in names.fetchall()}

    def attach_files(self, directory: Path) -> None:
        for name, group_rows in [
            ("spatial", self.tuning.spatial_group_rows),
            ("copy", self.tuning.copy_group_rows),
        ]:
            self.connection.execute(
                f"ATTACH '{directory}/{name}.duckdb' AS {name} "
                f"(ROW_GROUP_SIZE {group_rows}, STORAGE_VERSION 'latest')"
            )
        self.connection.execute(f"SET GLOBAL TimeZone = 'UTC'; {USE_FILES}")

    def get_cursor(self) -> duckdb.DuckDBPyConnection:
        if not hasattr(self.thread_state, "cursor"):
            self.thread_state.cursor = self.connection.cursor().execute(USE_FILES)
        cursor: duckdb.DuckDBPyConnection = self.thread_state.cursor
        return cursor

    def append_rows(self, rows: pa.Table) -> None:
        cursor = self.get_cursor().register(
            "appended", rows.set_column(0, "ts", rows["ts"].cast(pa.timestamp("us")))
        )
        days = {time // MICROSECONDS_PER_DAY for time in rows["ts"].cast(pa.int64()).to_pylist()}
        for day in days - self.days:
            cursor.execute(f"CREATE TABLE day_{day} AS FROM no_rows")
        self.days |= days
        self.unsorted_days |= days
        inserts = "".join(
            f"INSERT INTO day_{day} SELECT *, false FROM appended WHERE {DAY} = {day};" for day in days
        )
        cursor.execute(
            f"BEGIN; {inserts} COMMIT; INSERT INTO shipments SELECT {COPIED_COLUMNS}, false FROM appended"
        )

    def maintain_layout(self) -> None:
        """Sorts the appended rows, whose zone maps would otherwise prune nothing."""
        orders = {f"day_{day}": SPATIAL_ORDER for day in self.unsorted_days} | {
            "shipments": "shipment_id, ts"
        }
        self.unsorted_days.clear()
        for table, order in orders.items():
            self.get_cursor().execute(f"""
                BEGIN;
                INSERT INTO {table} SELECT * REPLACE (true AS is_sorted) FROM {table} WHERE NOT is_sorted
                    ORDER BY {order};
                DELETE FROM {table} WHERE NOT is_sorted;
                COMMIT;
            """)

    def run_query(self, kind: str, parameters: Message) -> Payload:
        query = format_query(kind, parameters, self.format_source)
        return encode_table(self.get_cursor().execute(query).to_arrow_table())

    def format_source(self, window: Message) -> tuple[str, str]:
        start, end = window["start_time"], window["end_time"]
        days = range(start // MICROSECONDS_PER_DAY, end // MICROSECONDS_PER_DAY + 1)
        tables = " UNION ALL ".join(f"FROM day_{day}" for day in days if day in self.days) or "FROM no_rows"
        return f"({tables})", f"{format_box(window)} AND {format_period(start, end)}"


def format_period(start_time: int, end_time: int) -> str:
    return f"ts >= make_timestamp({start_time}) AND ts < make_timestamp({end_time})"
