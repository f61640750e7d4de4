"""ASOF joins against the independent engine, with nulls, extreme times and every comparison."""

import numpy as np
import pyarrow as pa
import pytest
from comparison import assert_same_values


@pytest.fixture(scope="module")
def tables(client):
    def create_rows(row_count: int, step: int):
        ids = np.arange(row_count)
        # No two rows have one time, since the engines break ties differently.
        times = ids * step % row_count - row_count // 2
        times[[1, 2]] = [-(2**63), 2**63 - 1]
        return pa.table(
            {
                "id": ids,
                "n": pa.array(ids % (step % 9 + 20), mask=ids % 31 == 0),
                "label": pa.array([f"label {index % 3}" for index in ids], mask=ids % 17 == 0),
                "t": pa.array(times, mask=ids % 13 == 0),
            }
        )

    tables = {"asof_left": create_rows(3000, 7919), "asof_right": create_rows(500, 613)}
    for name, rows in tables.items():
        client.append(name, rows, create=True)
    return tables


@pytest.mark.parametrize("operator", [">", ">=", "<", "<="])
@pytest.mark.parametrize("keys", ["", "l.n = r.n", "l.label = r.label AND l.n % 5 = r.n"])
def test_each_row_gets_its_nearest_match(client, exchange_client, engine, tables, keys, operator):
    for name, rows in tables.items():
        engine.register(name, rows)
    select = "SELECT l.id, r.id, r.label FROM asof_left l"
    condition = f"l.t {operator} r.t"
    query = (
        f"{select} ASOF JOIN asof_right r MATCH_CONDITION ({condition}) {keys and 'ON ' + keys} ORDER BY 1"
    )
    reference = f"""
        SELECT l.id, r.id, r.label FROM asof_left l LEFT JOIN asof_right r ON {condition} AND {keys or "true"}
        QUALIFY row_number() OVER (PARTITION BY l.id ORDER BY r.t {"DESC" if ">" in operator else "ASC"}) = 1
        ORDER BY 1"""
    expected = engine.sql(reference).to_arrow_table()
    for connection in [client, exchange_client]:
        assert_same_values(connection.sql(query).to_arrow(), expected, query)
