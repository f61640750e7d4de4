"""Queries that DataFusion alone answers wrongly or rejects. The expected rows are PostgreSQL's."""

from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

UUID_TEXT = "123e4567-e89b-12d3-a456-426614174000"


@pytest.fixture(scope="module", autouse=True)
def semantics_tables(cluster):
    def create_times(texts, zone=None):
        return pa.array([datetime.fromisoformat(text) for text in texts], pa.timestamp("us", zone))

    tables = {
        "stock": {
            "id": [1, 2, 3, 4],
            "shelf": pa.array([0, 2, None, 5], pa.int32()),
            "units": pa.array([7, 20, 30, 500], pa.int16()),
            "serial": pa.array([7, 2**64 - 1, 0, None], pa.uint64()),
            "cost": pa.array(map(Decimal, ["2.00", "9876543.21", "0.10", "-2.50"]), pa.decimal128(12, 2)),
            "share": pa.array([0.1, 0.5, 2.5, None], pa.float32()),
            "path": ["dialogs", "d:\\logs", "10%", "100"],
            "tag": [bytes.fromhex(UUID_TEXT.replace("-", "")), b"", None, b"a"],
        },
        "west": {"k": [1, 2, None], "w": ["w1", "w2", "w0"]},
        "east": {"e": ["e2", "e3", "e0"], "k": [2, 3, None]},
        "times": {
            "plain": create_times(["9999-12-31 23:59:59"]),
            "tokyo": create_times(["2026-01-30 00:00Z"], "Asia/Tokyo"),
            "spring": create_times(["2026-03-28 02:30+01:00"], "Europe/Berlin"),
            "autumn": create_times(["2026-10-24 02:30+02:00"], "Europe/Berlin"),
        },
    }
    for name, columns in tables.items():
        cluster.append_rows(name, pa.table(columns))


def create_utc_time(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC)


SUBQUERIES = {
    "SELECT id FROM stock WHERE id IN (0.5, (SELECT max(k) FROM west))": [(2,)],
    "SELECT (SELECT count(*) FROM stock WHERE id > 1), (SELECT count(*) FROM stock)": [(3, 4)],
    "SELECT (SELECT max(id) FROM stock WHERE id < 2) + (SELECT max(id) FROM stock WHERE id < 4)": [(4,)],
    "SELECT (SELECT e FROM east WHERE east.k = west.k) FROM west ORDER BY w": [(None,), (None,), ("e2",)],
    "SELECT w FROM west WHERE EXISTS (SELECT FROM east WHERE k = west.k HAVING count(*) = 0) ORDER BY w": [
        ("w0",),
        ("w1",),
    ],
    "SELECT (SELECT count(*) + 1 FROM east WHERE east.k > west.k) FROM west ORDER BY w": [(1,), (3,), (2,)],
    "SELECT k IN (SELECT k FROM east), k > ALL (SELECT k FROM east) FROM west ORDER BY w": [
        (None, None),
        (None, False),
        (True, False),
    ],
    "SELECT e FROM west, LATERAL (SELECT e FROM east WHERE k >= west.k ORDER BY e DESC LIMIT 1) s": [("e3",)]
    * 2,
    "SELECT w, e FROM west JOIN LATERAL (SELECT * FROM east WHERE e < w) s USING (k)": [("w2", "e2")],
    "SELECT w FROM west ORDER BY (SELECT count(*) FROM east WHERE east.k > west.k)": [
        ("w0",),
        ("w2",),
        ("w1",),
    ],
    "SELECT 9876543.21 IN (SELECT cost FROM stock)": [(True,)],
}
JOINS = {
    "SELECT a.id FROM stock a JOIN stock b ON a.share = b.share AND a.share = b.share::DOUBLE AND a.id = 2": [
        (2,)
    ],
    "SELECT k FROM west FULL JOIN east USING (k) ORDER BY k": [(1,), (2,), (3,), (None,), (None,)],
    "SELECT * FROM west z NATURAL RIGHT JOIN east a WHERE k > 0 ORDER BY k": [
        (2, "w2", "e2"),
        (3, None, "e3"),
    ],
    "SELECT * FROM east JOIN west USING (k) WHERE west._row_id >= 0": [(2, "e2", "w2")],
    "SELECT count(*) FROM west FULL JOIN east USING (k) FULL JOIN east again USING (k)": [(6,)],
    "SELECT x FROM (SELECT a.k x, b.k y FROM west a JOIN east b "
    "ON a.k IS NOT DISTINCT FROM b.k) s WHERE x = y": [(2,)],
    "SELECT k FROM (SELECT k FROM west INTERSECT SELECT k FROM east) s ORDER BY k": [(2,), (None,)],
}
NUMBERS = {
    "SELECT max(ceil(CASE WHEN a.id IS NULL THEN cost ELSE 2.5 END)) FILTER (WHERE a.id < -k) "
    "FROM stock a JOIN west ON a.id > k": [(None,)],
    "SELECT coalesce(serial, 7) / 2 FROM stock WHERE id = 4": [(3,)],
    "SELECT count(*) FROM stock WHERE share = 0.1::DOUBLE": [(0,)],
    "SELECT units << units, 1.50::TEXT, '\\x6162'::BYTEA FROM stock WHERE id = 2": [
        (20 << 20, "1.50", b"ab")
    ],
    "SELECT id FROM (SELECT id, 'NaN'::REAL AS v FROM stock) s WHERE -v < v": [],
    "SELECT 2 * 3 ^ 2, -2 ^ 2, 2 ^ 3 ^ 2, 'a' || 1 + 2, 1 | 2 & 2": [(18, 4, 64, "a3", 2)],
    "SELECT CAST(2.5 AS INT), CAST(2.5::DOUBLE AS INT), CAST(cost AS INT) FROM stock WHERE id = 4": [
        (3, 2, -3)
    ],
    "SELECT TRY_CAST(units AS DECIMAL(4, 2)) > 1 FROM stock WHERE id > 2 ORDER BY id": [(True,), (None,)],
    "SELECT serial / shelf, serial / 2, (serial + 2) / 2 FROM stock WHERE id = 2": [
        (2**63 - 1, 2**63 - 1, 2**63)
    ],
    "SELECT cost / 3 FROM stock WHERE id = 1": [(2 / 3,)],
    "SELECT 0.1 + 0.2 = 0.3, 99999999999999999999 + 1": [(True, 10**20)],
    "SELECT id FROM stock WHERE share = ANY (ARRAY[0.1, 7])": [(1,)],
    "SELECT lag(units, 1, 0.5) OVER (ORDER BY id) FROM stock ORDER BY id LIMIT 2": [(0.5,), (7,)],
    "SELECT sum(id * (id + 1)), sum(id * id + 1), sum(CAST(id AS REAL)), sum(id) FROM stock": [
        (40, 34, 10, 10)
    ],
    "SELECT id FROM stock WHERE coalesce(shelf, 0) <> 0 AND 10 / shelf > 2": [(2,)],
    "SELECT id FROM stock WHERE shelf > (SELECT min(id) FROM stock) AND 10 / shelf > 2": [(2,)],
    "SELECT shelf = 0 OR 10 / shelf > 2 FROM stock ORDER BY id": [(True,), (True,), (None,), (False,)],
    "SELECT (1, NULL) = (1, NULL), (1, 2) < (1, 3), 3 = ANY (array_agg(shelf)) FROM stock": [
        (None, True, None)
    ],
}
TEXTS = {
    r"SELECT id FROM stock WHERE path ~ '\\logs'": [(2,)],
    "SELECT id FROM stock WHERE path LIKE '10#%' ESCAPE '#'": [(3,)],
    r"SELECT regexp_replace('ab', '(a)', '$1\1\\1')": [("$1a\\1b",)],
    "SELECT to_char(plain, 'DD Mon YYYY HH24:MI'), to_char(plain, '%Y') FROM times": [
        ("31 Dec 9999 23:59", "9999")
    ],
    "SELECT plain::TEXT, tokyo::TEXT, 1e20::DOUBLE::TEXT FROM times": [
        ("9999-12-31 23:59:59", "2026-01-30 09:00:00+09", "1e+20")
    ],
}
TIMES = {
    "SELECT greatest(tokyo, TIMESTAMP '2026-01-30 09:00:00'), "
    "coalesce(nullif(tokyo, tokyo), '2026-01-30') FROM times": [
        (create_utc_time("2026-01-30 09:00"), create_utc_time("2026-01-30"))
    ],
    "SELECT tokyo FROM times UNION SELECT TIMESTAMP '2026-01-30 00:00:00'": [
        (create_utc_time("2026-01-30"),)
    ],
    "SELECT (spring + INTERVAL '1 day')::TIMESTAMP, (autumn + INTERVAL '1 day')::TIMESTAMP FROM times": [
        (datetime(2026, 3, 29, 1, 30), datetime(2026, 10, 25, 1, 30))
    ],
    "SELECT date_trunc('quarter', plain), least(plain, DATE '9000-01-01') FROM times": [
        (datetime(9999, 10, 1), datetime(9000, 1, 1))
    ],
    "SELECT extract(minute FROM spring - tokyo), extract(epoch FROM INTERVAL '1 year') FROM times": [
        (30, 31557600)
    ],
    "SELECT count(*) FROM times WHERE tokyo < TIMESTAMP '2026-01-30 00:00:00' + INTERVAL '0.5'": [(1,)],
    "SELECT count(*) FROM times WHERE tokyo > TIMESTAMP '2026-01-29 23:59:00' + INTERVAL '1'": [(1,)],
    "SELECT INTERVAL '25 hours' > INTERVAL '1 day', (DATE '2026-01-01' + 1.5 * INTERVAL '2 days')::DATE": [
        (True, date(2026, 1, 4))
    ],
    "WITH RECURSIVE r (t) AS (SELECT '2026-01-01'::DATE + INTERVAL '1 hour' UNION ALL "
    "SELECT t + INTERVAL '1 hour' FROM r WHERE t < '2026-01-01 03:00:00') SELECT max(t) FROM r": [
        (datetime(2026, 1, 1, 3),)
    ],
}
GROUPS_AND_ORDER = {
    "SELECT id % 2, count(*) FROM stock GROUP BY CUBE (1) ORDER BY 1": [(0, 2), (1, 2), (None, 4)],
    "SELECT id / 2 FROM (SELECT id FROM stock INTERSECT SELECT 1.0) s": [(0.5,)],
    "SELECT max(v)::TEXT, count(DISTINCT v) FROM (VALUES (INTERVAL '1 day'), ('24 hours'::INTERVAL), "
    "('90000'::INTERVAL)) s (v)": [("1 day 01:00:00", 2)],
    "SELECT k, count(*) FROM (SELECT k, id FROM (SELECT k FROM west GROUP BY k) w, stock GROUP BY k, id) s "
    "WHERE k > 0 GROUP BY k ORDER BY k": [(1, 4), (2, 4)],
    "SELECT percentile_cont(1.0 / 3) WITHIN GROUP (ORDER BY units) FROM stock WHERE id < 3": [(7 + 13 / 3,)],
    "SELECT n / 2 FROM (SELECT row_number() OVER (ORDER BY id) - 1 AS n FROM stock) s WHERE n = 3": [(1,)],
    "SELECT count(*) OVER (ORDER BY serial RANGE BETWEEN 9 PRECEDING AND 1 PRECEDING) FROM stock "
    "WHERE serial < 9 ORDER BY id": [(1,), (0,)],
    "SELECT id % 2, count(*) FROM stock GROUP BY ROLLUP (id % 2) ORDER BY 1": [(0, 2), (1, 2), (None, 4)],
    "SELECT count(*) FROM (SELECT 1 FROM stock GROUP BY ROLLUP (id, (id, units))) s": [(9,)],
    "SELECT grouping(id) FROM stock WHERE id = 1 GROUP BY GROUPING SETS ((id, units), (units, id))": [
        (0,),
        (0,),
    ],
    "SELECT n FROM (SELECT count(*) AS n, 1 AS one FROM stock) s WHERE one = 2": [],
    "SELECT -id AS id FROM stock ORDER BY id + 0 LIMIT 1": [(-1,)],
    "SELECT -id AS id FROM stock ORDER BY stock.id LIMIT 1": [(-1,)],
    "SELECT id AS x, units AS x, stock.id FROM stock WHERE id = 1": [(1, 7, 1)],
}
ANSWERS = SUBQUERIES | JOINS | NUMBERS | TEXTS | TIMES | GROUPS_AND_ORDER
ERRORS = {
    "SELECT id FROM stock WHERE CAST(units AS DECIMAL(4, 2)) > 1": "overflows",
    "SELECT id FROM stock WHERE CAST(units AS TINYINT) > 1": "overflows",
    "SELECT cost / shelf FROM stock": "zero",
    "SELECT (SELECT id FROM stock WHERE id > west.k) FROM west": "returned 3 rows",
    "SELECT cost FROM stock UNION ALL SELECT k FROM west ORDER BY units": "not a column of the set operation",
    "SELECT to_char(plain, 'Q') FROM times": "unsupported field",
    f"SELECT id FROM stock WHERE tag = '{UUID_TEXT}'": "hexadecimal",
    "SELECT " + "(" * 8 + "true" + " > ALL (ARRAY[false]))" * 8: "nested uses",
    "SELECT 1_000": "without underscores",
}


@pytest.mark.parametrize("query", ANSWERS)
def test_a_query_has_the_standard_answer(client, query):
    for no_pushdown in [False, True]:
        result = client.sql(query, no_pushdown=no_pushdown).to_arrow()
        rows = list(zip(*(column.to_pylist() for column in result.columns), strict=True))
        assert rows == ANSWERS[query]


def test_long_lists_of_rows_and_elements_are_compared(client):
    rows = ", ".join(f"({index}, {index * 10})" for index in range(5000))
    elements = ", ".join(map(str, range(5000)))
    query = f"SELECT id FROM stock WHERE (id, units) IN ({rows}) AND id > ANY (ARRAY[{elements}]) ORDER BY id"
    assert client.sql(query).to_arrow()["id"].to_pylist() == [2, 3]


@pytest.mark.parametrize("query", ERRORS)
def test_a_query_without_an_answer_has_a_clear_error(cluster, query):
    for mode in [(), ("--no-pushdown",)]:
        assert ERRORS[query] in cluster.get_rejection(query, *mode)


def test_a_grouping_whose_order_exceeds_the_lookup_limit_runs_in_the_client(cluster, client):
    # The lookups of the group key and of the row order are each within the limit, but not together.
    cluster.append_rows("lookup_small", pa.table({"k": range(90_000), "g": [k % 3 for k in range(90_000)]}))
    cluster.append_rows("lookup_large", pa.table({"k": [k // 2 for k in range(180_000)]}))
    query = "SELECT g, count(*) AS n FROM lookup_small JOIN lookup_large USING (k) GROUP BY g ORDER BY n"
    assert client.sql(query).to_arrow().to_pylist() == [{"g": g, "n": 60_000} for g in range(3)]


def test_a_sort_expression_reads_a_column_that_is_selected_with_its_schema(cluster, table_name):
    cluster.append_rows(table_name, pa.table({"n": [2, 1, 3]}))
    query = f"SELECT DISTINCT public.{table_name}.n AS o, -n AS n FROM {table_name} ORDER BY n + 0"
    assert cluster.fetch_column(query) == [1, 2, 3]


@pytest.mark.parametrize("key", ["e.ts + INTERVAL '3 seconds'", "date_trunc('minute', e.ts)", "e.ts::DATE"])
def test_a_join_of_nanoseconds_with_a_coarser_expression_skips_data(cluster, key):
    if "nanosecond_readings" not in cluster.fetch_column("SHOW TABLES"):
        for start in range(0, 40_000, 10_000):
            seconds = pa.array(range(start, start + 10_000), pa.timestamp("s"))
            cluster.append_rows("nanosecond_readings", pa.table({"ts": seconds.cast(pa.timestamp("ns"))}))
        cluster.append_rows("coarse_events", pa.table({"ts": pa.array([5_000_000], pa.timestamp("us"))}))
    query = f"SELECT count(*) FROM nanosecond_readings r JOIN coarse_events e ON r.ts = {key}"
    assert cluster.fetch_column(query) == [1]
    assert cluster.fetch_statistics(query)["rows_scanned"] <= 10_001


@pytest.mark.parametrize(("function", "direction"), [("min", "ASC"), ("max", "DESC")])
def test_the_extreme_of_a_shrinking_frame_is_sorted_with_its_nulls(cluster, table_name, function, direction):
    values = sorted([5, 6, 7], reverse=direction == "DESC")
    cluster.append_rows(table_name, pa.table({"a": [1, 2, 3, 4], "v": [*values, None]}))
    window = f"{function}(v) OVER (ORDER BY a ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
    query = f"SELECT {window} FROM {table_name} ORDER BY 1 {direction} NULLS FIRST"
    assert cluster.fetch_column(query) == [None, *values]
    assert cluster.fetch_column(f"{query} LIMIT 1") == [None]
    distinct_query = query.replace("SELECT", "SELECT DISTINCT")
    assert cluster.fetch_column(f"{distinct_query} LIMIT 1") == [None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DataFusion's operator rejects float keys")
def test_an_asof_join_accepts_a_float_key(cluster):
    join = "stock a ASOF JOIN stock b MATCH_CONDITION (a.id >= b.id) ON a.share = b.share"
    assert cluster.fetch_column(f"SELECT count(b.id) FROM {join}") == [3]
