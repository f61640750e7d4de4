"""A repeated aggregate reuses the groups of whole blocks, and stays exact as its bounds and table change."""

import datetime

import numpy as np
import pyarrow as pa
from comparison import assert_same_values

BLOCK_ROWS = 20_000
START = datetime.datetime(2026, 1, 1)


def create_rows(first_id: int) -> pa.Table:
    ids = np.arange(first_id, first_id + BLOCK_ROWS)
    times = pa.array(np.datetime64(START, "s") + ids, mask=ids == 3 * BLOCK_ROWS + 5)
    return pa.table(
        {"ts": times, "id": ids, "label": np.array(["a", "b", "c"])[ids % 3], "x": ids % 1000 / 8}
    )


def test_refreshes_are_exact(client, engine, table_name):
    blocks = []
    versions = []

    def append_block():
        blocks.append(create_rows(len(blocks) * BLOCK_ROWS))
        client.append(table_name, blocks[-1], create=True, container_rows=2 * BLOCK_ROWS)
        versions.append(client.sql(f"SELECT count(*) FROM {table_name}").version)

    def check_query(condition: str, block_count: int | None = None):
        engine.register(table_name, pa.concat_tables(blocks[:block_count]))
        options = {"at_version": versions[block_count - 1]} if block_count else {}
        for select in ["label, count(*), sum(x), min(id)", "label, count(*), avg(x), arg_max(id, ts)"]:
            query = f"SELECT {select} FROM {table_name} WHERE {condition} GROUP BY 1 ORDER BY 1"
            expected = engine.sql(query).to_arrow_table()
            # Every replica gets its turn.
            for _ in range(4):
                assert_same_values(client.sql(query, **options).to_arrow(), expected, query)

    def format_time(seconds: int) -> str:
        return f"TIMESTAMP '{START + datetime.timedelta(seconds=seconds)}'"

    for _ in range(6):
        append_block()
    check_query("id >= 0")
    for offset in [-1, 0, 1]:
        for low, high in [(">", "<"), (">=", "<=")]:
            bounds = f"ts {low} {format_time(BLOCK_ROWS + offset)}"
            bounds += f" AND ts {high} {format_time(5 * BLOCK_ROWS - 1 + offset)}"
            check_query(bounds)
            check_query(f"{bounds} AND label <> '{'abc'[offset]}'")
        append_block()
    check_query(f"ts <> {format_time(BLOCK_ROWS + 7)}")
    check_query("id >= 0")
    check_query("id >= 0", block_count=3)
