"""Values that DataFusion or Arrow alone get wrong. The rows are PostgreSQL's unless a comment differs."""

import math
import statistics
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest
import restow
from gateway import get_root_token, start_gateway

# The second run of a query with a filter creates a reusable plan, and the third reuses it.
RUN_OPTIONS = [{}, {}, {}, {"no_pushdown": True}]
LONG_AMOUNT = Decimal("12345678901234567.89")
REAL_TENTH = pa.scalar(0.1, pa.float32()).as_py()


@pytest.fixture(scope="module", autouse=True)
def value_tables(client):
    tables = {
        "parcels": {
            "id": [1, 2, 3],
            "depot": [3, 2, 3],
            "n": [100, 3, 9],
            "big": [2**60, 2**53 + 1, None],
            "total": pa.array([7, 2**64 - 1, 9], pa.uint64()),
            "reading": pa.array([3.0, 100.0, None], pa.float32()),
            "price": pa.array(map(Decimal, ["2.50", "19.99", "0.00"]), pa.decimal128(6, 2)),
            "label": ["10---5", "1234-X", "İSTANBUL # x"],
            "at": pa.array([datetime(2026, 1, 31)] * 3, pa.timestamp("ns")),
            "tokyo": pa.array([datetime(2026, 1, 30, 20, tzinfo=UTC)] * 3, pa.timestamp("us", "Asia/Tokyo")),
        },
        "depot": {"id": [1, 2, 3], "name": ["one", "two", "three"]},
        "far_times": {
            "paris": pa.array([datetime(2150, 7, 1, 22, 30, tzinfo=UTC)], pa.timestamp("us", "Europe/Paris"))
        },
        "operands": {
            "n": pa.array([100], pa.int32()),
            "a": pa.array([7], pa.uint64()),
            "i": pa.array([0], pa.int32()),
            "r": pa.array([0.1], pa.float32()),
            "d": pa.array([LONG_AMOUNT], pa.decimal128(20, 2)),
            "distant": pa.array([2_000_000_000], pa.date32()),
        },
        "validities": {
            "id": [1, 2, 3, 4],
            "ns": pa.array([0, 2**63 - 1, 1, None], pa.timestamp("ns")),
            "us": pa.array([datetime(1970, 1, 1), datetime(9999, 12, 31), datetime(1500, 1, 1), None]),
        },
        "number_texts": {"id": [1, 2, 3], "s": ["1.26", "12.449", None]},
        "draws": {"id": range(2000), "bucket": [index % 40 for index in range(2000)]},
    }
    for name, columns in tables.items():
        client.append(name, pa.table(columns), create=True)


def fetch_rows(client, query, parameters=None, **options):
    result = client.sql(query, parameters, **options).to_arrow()
    return list(zip(*(column.to_pylist() for column in result.columns), strict=True))


PLANS = {
    # Two outputs of one expression are two keys.
    **{
        f"SELECT n AS x, (o.n) AS y, count(*) FROM operands o GROUP BY {keys} ORDER BY x, y": [
            (100, 100, 1),
            (100, None, 1),
            (None, None, 1),
        ]
        for keys in ["ROLLUP (1, 2)", "ROLLUP (x, y)", "GROUPING SETS ((n, 2), (1), ())"]
    },
    # The branches of a union are matched by position, whatever their names.
    **{
        f"SELECT * FROM (SELECT id AS a, n AS b FROM parcels WHERE id = 1 UNION ALL {branch} "
        "UNION ALL SELECT 0.5, 0.5) u ORDER BY a": [(0.5, 0.5), (1, 100), (3, 2)]
        for names in [("b", "a"), ("c", "d")]
        for branch in [
            "SELECT DISTINCT n AS {}, id AS {} FROM parcels WHERE id = 2".format(*names),
            "(SELECT n AS {}, id AS {} FROM parcels ORDER BY 1 LIMIT 1)".format(*names),
        ]
    },
    "SELECT count(p.id) FROM parcels p RIGHT JOIN depot d ON p.id = d.id AND "
    "CASE WHEN 3 IN (SELECT 3) THEN d.id END IN (SELECT e.id FROM depot e WHERE e.id = d.id)": [(3,)],
    "SELECT approx_percentile_cont(0.99) WITHIN GROUP (ORDER BY id * id), approx_median(id * id) "
    "FROM draws WHERE id < 1001": [(990**2, 500**2)],
    "SELECT approx_distinct(id), bit_or(bucket) FROM draws": [(2000, 63)],
    "SELECT max(n) FROM (SELECT approx_distinct(id) OVER () AS n FROM draws) s": [(2000,)],
    # Timestamp literals are exact to the nanosecond.
    "SELECT count(*) FROM parcels WHERE at < TIMESTAMP '2026-01-31' + INTERVAL '1 nanosecond'": [(3,)],
    "SELECT count(*) FROM (SELECT * FROM parcels) p "
    "WHERE at < TIMESTAMP '2026-01-31' + INTERVAL '1 nanosecond'": [(3,)],
}
# Each fails on a correct implementation with a probability below 1e-9.
RANDOM_DRAWS = {
    **{
        "SELECT count(*), count(*) FILTER (WHERE twice <> 2 * id), max(r) < 0.5 FROM "
        f"(SELECT DISTINCT ON (bucket) id, 2 * id AS twice, {value} AS r "
        f"FROM draws ORDER BY bucket, {key}) s": [(40, 0, True)]
        for value, key in [("0", "random()"), ("0", "uuid()"), ("random()", "r")]
    },
    "SELECT count(DISTINCT r), max(r) < 4 FROM "
    "(SELECT unnest(generate_series(1, 100)), id + random() AS r FROM parcels) s": [(300, True)],
    "SELECT count(DISTINCT r) FROM (SELECT unnest(unnest([[1, 2], [3]])), random() AS r) s": [(3,)],
    # Each of 50 outer rows draws among 50 ids, which gives about 32 different ones.
    **{
        f"SELECT count(*), count(DISTINCT pick) > 5, bool_and(pick % 40 = 7) FROM ({query}) s": [
            (50, True, True)
        ]
        for pick in ["SELECT o.id FROM draws o WHERE o.bucket = d.bucket ORDER BY random() LIMIT 1"]
        for query in [
            f"SELECT ({pick}) AS pick FROM draws d WHERE bucket = 7",
            f"SELECT pick FROM draws d, LATERAL ({pick}) p (pick) WHERE bucket = 7",
        ]
    },
    "SELECT (SELECT random()) = (SELECT random())": [(False,)],
    "SELECT count(*) FROM draws WHERE floor(random() * 2) IN (0, (SELECT 1))": [(2000,)],
    "SELECT count(*) FROM draws WHERE (floor(random() * 2), 1) IN ((0, 1), (1, 1))": [(2000,)],
    "SELECT bool_and((floor(random() * 2), 1) <= (1, 1)), count((random(), 1) > (NULL, 1)), "
    "count(*) FILTER (WHERE random() > ALL (ARRAY[0.5, 0.5, 0.5, 0.5])) > 600 FROM draws": [(True, 0, True)],
    "SELECT count(*), count(DISTINCT bucket), max(id) >= 40, bool_and(half = 1) FROM (SELECT *, "
    "row_number() OVER w AS position, ntile(2) OVER w AS half, count(*) OVER (PARTITION BY random() < 0.5) "
    "FROM draws WINDOW w AS (PARTITION BY bucket ORDER BY random())) s WHERE position = 1": [
        (40, 40, True, True)
    ],
    "SELECT min(n) FROM (SELECT count(*) AS n FROM draws GROUP BY bucket HAVING random() < 0.5) s": [(50,)],
    "SELECT count(*) < 40 FROM (SELECT DISTINCT bucket FROM draws) s WHERE random() < 0.5": [(True,)],
    **{
        f"SELECT count(DISTINCT a.id), count(DISTINCT b.id) FROM draws a {join} random() < 0.5": [
            (2000, 2000)
        ]
        for join in [
            "JOIN draws b ON a.bucket = b.bucket WHERE",
            "JOIN draws b ON a.bucket = b.bucket AND",
            "LEFT JOIN draws b ON a.bucket = b.bucket AND",
        ]
    },
    "WITH s AS (SELECT id * 1.5 AS v, random() < 0.5 AS p FROM draws) SELECT count(*), count(DISTINCT v) "
    "FROM (SELECT v FROM s WHERE p UNION ALL SELECT v FROM s WHERE NOT p) u": [(2000, 2000)],
    "WITH s AS (SELECT id, random() AS r FROM draws), t AS (SELECT * FROM s) "
    "SELECT count(*) FROM t a JOIN t b USING (id, r)": [(2000,)],
    "WITH s AS (SELECT random() AS r FROM draws) SELECT count(*) FROM s WHERE r = (SELECT max(r) FROM s)": [
        (1,)
    ],
    "SELECT count(*) FILTER (WHERE p) > 380 "
    "FROM (SELECT random() < 0.5 AND random() < 0.51 AS p FROM draws) s": [(True,)],
    "SELECT count(*) FROM draws WHERE floor(random() * 2) IN (SELECT 0 UNION SELECT 1)": [(2000,)],
    "WITH s AS (SELECT random() AS r FROM draws, LATERAL (SELECT id AS v) l) "
    "SELECT count(*) FROM s a JOIN s b USING (r)": [(2000,)],
    "SELECT min(nullif(floor(random() * 2), 0)) FROM draws": [(1,)],
}
EXACT_NUMBERS = {
    "SELECT ceil(n * 1.1), floor(n * 0.29), round((n - 99) * 0.35, 1) FROM parcels WHERE id = 1": [
        (110, 29, Decimal("0.4"))
    ],
    "SELECT n::INT * 0.1 + 0e0 FROM parcels WHERE id = 2": [(0.3,)],
    "SELECT id FROM parcels WHERE n * 0.1 = 0.3": [(2,)],
    "SELECT ceil(n * CASE WHEN id = 1 THEN 1.1 ELSE 1.2 END), ceil(n * -(-1.1)) FROM parcels WHERE id = 1": [
        (110, 110)
    ],
    "SELECT coalesce(big, 0.0), greatest(big, 0.5), big + 0.0 FROM parcels WHERE id = 2": [(2**53 + 1,) * 3],
    "SELECT max(v) FROM (SELECT big AS v FROM parcels WHERE id = 2 UNION ALL SELECT 0.5) s": [(2**53 + 1,)],
    "SELECT max(v), 9007199254740993 * 1.0 FROM (VALUES (9007199254740993), (0.5)) s (v)": [(2**53 + 1,) * 2],
    "SELECT sum(CASE WHEN id > 0 THEN 0.1 ELSE 0 END) FROM parcels": [(Decimal("0.3"),)],
    # As in DuckDB, a number with an exponent is a DOUBLE, and integers of any signedness truncate.
    "SELECT n * 1e-1 FROM parcels WHERE id = 2": [(3 * 0.1,)],
    "SELECT CASE WHEN n > 0 THEN total ELSE n END / 2, coalesce(total, n) / 2 FROM parcels WHERE id = 1": [
        (3, 3)
    ],
    "SELECT k / 7, max(k) OVER () / 7 FROM (SELECT sum(total) - 101 AS k FROM parcels WHERE id <> 2) s": [
        (-12, -12)
    ],
    "SELECT max(v / 2) FROM (SELECT total AS v FROM parcels WHERE id = 1 UNION SELECT -n FROM parcels) s": [
        (3,)
    ],
    "SELECT k / 2 FROM (SELECT total::DECIMAL(38, 0) AS k FROM parcels WHERE id = 1) s": [(3.5,)],
    "SELECT 123456789::FLOAT(53)::BIGINT, 123456789::FLOAT(24)::BIGINT": [(123456789, 123456792)],
    "SELECT median(n * 0.5), trunc(min(big), 0) FROM parcels WHERE id < 3": [(25.75, 2**53 + 1)],
    "SELECT id FROM parcels WHERE big >= power(2, 60)": [(1,)],
    "SELECT median(z), median(ceil(z * 1.9)), max(m) FROM (SELECT id * 0.5 AS z, "
    "median(abs(id * 0.5)) OVER () AS m FROM parcels WHERE id < 3) s": [(0.75, 1.5, 0.75)],
    "WITH RECURSIVE r (k, v, w) AS (SELECT 1, n * 1.0, CASE WHEN id > 0 THEN 1.0 ELSE 0.5 END FROM parcels "
    "WHERE id = 2 UNION ALL SELECT k + 1, v * 0.5, w * 8 FROM r WHERE k < 4) "
    "SELECT v, w FROM r WHERE k = 4": [(0.375, 512)],
    "SELECT round(a * 57.29577951308232) FROM (SELECT n * 10000000 * 0.017453292519943295 AS a FROM parcels "
    "WHERE id = 1) s": [(10**9,)],
    "SELECT 1.5 = ANY(array_agg(n * 0.5)), array_position(array_agg(n * 0.1), 0.3) "
    "FROM parcels WHERE id = 2": [(True, 1)],
    "SELECT ARRAY[n * 0.5] || ARRAY[1e-20], array_append(ARRAY[n, 0.5], 1e20) FROM parcels WHERE id = 2": [
        ([1.5, 1e-20], [3, 0.5, 1e20])
    ],
    "SELECT id FROM parcels WHERE reading < 3 + 1e-9::DOUBLE": [(1,)],
}
# Each has the column `rate`, whose greatest value is 1.1.
FRACTION_SOURCES = [
    "VALUES (1.1), (0.25), (NULL)",
    "VALUES (abs(-1.1)), (0.5 + 0.1)",
    "SELECT 1.1",
    "SELECT 1.1 UNION SELECT 0.25",
    "SELECT coalesce(NULL, greatest(1.1, 0.25))",
    "SELECT round(1.14, 1)",
    "SELECT (SELECT 1.1)",
    "SELECT unnest(ARRAY[1.1, 1])",
    "SELECT y + z FROM (VALUES (0.8, 0.3)) q (y, z)",
    "SELECT sum(z) FROM (VALUES (0.8), (0.3)) q (z)",
    "SELECT lag(z, 1, 1.1) OVER (ORDER BY z) FROM (VALUES (0.5), (0.75)) q (z)",
    "WITH w AS (SELECT 1.1 AS z, random() AS p) SELECT w.z FROM w, w other",
]
NUMBER_ORIGINS = {
    **{
        f"SELECT max(ceil(n * rate)), max(rate * 5)::INT FROM operands, ({source}) v (rate)": [(110, 6)]
        for source in FRACTION_SOURCES
    },
    "SELECT max(ceil(n * rate)) FROM operands, (VALUES (1.1e0), (1.1::DOUBLE)) v (rate)": [(111,)],
    # Each branch has its own origin.
    "SELECT v * n FROM (SELECT 1.5 AS v UNION ALL SELECT n / 400e0 FROM operands) s, operands ORDER BY 1": [
        (25,),
        (150,),
    ],
    "SELECT v / 2 FROM (SELECT a + i AS v FROM operands UNION SELECT 1::DECIMAL(38, 0)) s ORDER BY 1": [
        (0.5,),
        (3.5,),
    ],
    "SELECT ceil(v * 100) FROM (SELECT 1.1 AS v EXCEPT SELECT n::DOUBLE FROM operands) s": [(111,)],
    "SELECT y, y + z FROM (VALUES (0.1, 0.2)) v (y, z)": [(0.1, 0.3)],
    "SELECT (n * 1.50)::TEXT, z::TEXT, 'x' || 2.50 FROM operands, (SELECT 1.10) v (z)": [
        ("150.00", "1.10", "x2.50")
    ],
    "SELECT median(v) FROM (VALUES (1), (0.5)) s (v)": [(0.75,)],
    "SELECT median(v) FROM (SELECT n AS v FROM operands UNION ALL SELECT 0.5) s": [(50.25,)],
    "SELECT median(CASE WHEN d > 0 THEN CAST(d::TEXT AS DECIMAL(20, 2)) ELSE 0.0 END) FROM operands": [
        (LONG_AMOUNT,)
    ],
    "SELECT coalesce(array_agg(d), ARRAY[0.0]), array_agg(d) || ARRAY[1.5] FROM operands": [
        ([LONG_AMOUNT], [LONG_AMOUNT, 1.5])
    ],
    "SELECT 1.5 = ANY(array_agg(n)), array_position(array_agg(n * 0.5), 50), "
    "array_prepend(0.5, array_agg(n + 9007199254740893)) FROM operands": [(False, 1, [0.5, 2**53 + 1])],
    "SELECT count(*) OVER (ORDER BY z RANGE 0.1 PRECEDING) FROM (VALUES (0.7), (0.8)) v (z) ORDER BY z": [
        (1,),
        (2,),
    ],
    "SELECT a / 2 FROM (SELECT a FROM operands UNION ALL SELECT i FROM operands) s WHERE a > 0": [(3,)],
    "SELECT 10 / nullif(a + i, 0), round(a + i) / 2, (ARRAY[a, i])[1] / 2 FROM operands": [(1, 3, 3)],
    "WITH w AS (SELECT a + i AS k FROM operands) SELECT k / 2 FROM w JOIN w other USING (k)": [(3,)],
    # A number that is compared with a REAL is rounded to one.
    "SELECT count(*) FROM operands WHERE r = coalesce(1e-1, r) AND coalesce(r, 1e-1) = 1e-1": [(1,)],
    "SELECT count(*) FROM operands WHERE r = 1e-1::DOUBLE PRECISION OR r::DOUBLE = 0.1": [(0,)],
    **{
        f"SELECT count(*) FROM operands WHERE (r, i) IN ({rows})": [(1,)]
        for rows in (", ".join(f"({number}, {key})" for key in range(129)) for number in ["0.1", "1e-1"])
    },
    "WITH RECURSIVE s (v) AS (SELECT 0.1 UNION ALL SELECT v + 0.1 FROM s WHERE v < 1) "
    "SELECT count(*), max(v) FROM s": [(10, 1)],
    "WITH RECURSIVE s (k, v, w) AS (SELECT 1, 0.0, 1.0 UNION ALL SELECT k + 1, v + d, w * 1024 "
    "FROM s, operands WHERE k < 21) SELECT max(v), max(w) FROM s": [(LONG_AMOUNT * 20, 2**200)],
    "WITH RECURSIVE s (k, v) AS (SELECT 1, CASE WHEN n > 0 THEN CAST(1 AS DECIMAL(10, 2)) ELSE 0.0 END "
    "FROM operands UNION ALL SELECT k + 1, v FROM s WHERE k < 3) "
    "SELECT max(v) + 0.1 + 0.1 = 1.2 FROM s": [(True,)],
    # Text beside a fraction or an inferred decimal is a DOUBLE. PostgreSQL rejects these.
    **{
        f"SELECT {value} * 2 FROM number_texts WHERE id < 3 ORDER BY id": [(2.52,), (24.898,)]
        for number in ["0.5", "id * 0.5"]
        for value in [
            f"coalesce(s, {number})",
            f"coalesce(s, id, {number})",
            f"greatest(s, {number})",
            f"least(s, 99 + {number})",
            f"(ARRAY[s, {number}])[1]",
            f"(array_concat(ARRAY[{number}], ARRAY[s]))[2]",
            f"(coalesce(ARRAY[s], ARRAY[{number}]))[1]",
        ]
    },
    "SELECT max(v * 2) FROM (SELECT s AS v FROM number_texts) a FULL JOIN (SELECT 0.5 AS v) b USING (v)": [
        (24.898,)
    ],
    "SELECT s = id * 1.3, s IN (1, 1.3) FROM number_texts WHERE id = 1": [(False, False)],
    "SELECT id * 1.3 FROM number_texts INTERSECT SELECT s FROM number_texts": [],
    "SELECT ceil((array_sort(ARRAY[2.2, 1.1], 'ASC'))[1] * 100)": [(110,)],
    # INTERSECT and EXCEPT have the origin of both sides.
    **{
        f"SELECT v / 8 FROM (SELECT {left} AS v FROM operands {operation} FROM operands) s": [(12.5,)]
        for left in ["n", "n + a - a"]
        for operation in [
            "INTERSECT SELECT n::DECIMAL(38, 0)",
            "INTERSECT SELECT round(n * 1.0)",
            "EXCEPT SELECT i::DECIMAL(10, 0)",
        ]
    },
    "SELECT median(v) FROM (SELECT big AS v FROM parcels WHERE id = 2 EXCEPT SELECT d FROM operands) s": [
        (2**53 + 1,)
    ],
    "SELECT v = 0.1 FROM (SELECT r AS v FROM operands INTERSECT SELECT r::DOUBLE FROM operands) s": [
        (False,)
    ],
    # The text of a truncated number has no more decimal places than were requested.
    "SELECT 'x' || trunc(3.14159, 2), trunc(314.159, -1)::TEXT, trunc(3.1059, 2)::TEXT": [
        ("x3.14", "310", "3.10")
    ],
    "SELECT trunc(3.14159, id)::TEXT, round(3.14159, id)::TEXT FROM parcels WHERE id = 2": [("3.14", "3.14")],
    "SELECT trunc(n * 1.2345, 1)::TEXT, trunc(n * 1.2345)::TEXT, trunc(price, 1)::TEXT "
    "FROM parcels WHERE id = 2": [("3.7", "3", "19.9")],
    "SELECT trunc(price, 1 + 0)::TEXT, trunc(price, 1::INT)::TEXT, trunc(price, id - 1)::TEXT, "
    "'x' || round(n * 1.2345, id), concat(trunc(n * 1.2345, -id + 2)) FROM parcels WHERE id = 2": [
        ("19.9", "19.9", "19.9", "x3.70", "3")
    ],
    "SELECT array_append(ARRAY[n * 1.25], n * 1.5), array_position(ARRAY[n * 1.25], n * 1.5), "
    "n * 0.5 = ANY(array_sort(ARRAY[n * 0.25 * 2])) FROM parcels WHERE id = 2": [([3.75, 4.5], None, True)],
    # In a struct too, an integer or a decimal beside a float is a DOUBLE.
    "SELECT {'a': n * 0.5} FROM operands UNION ALL SELECT {'a': 1e-30}": [({"a": 50},), ({"a": 1e-30},)],
    "SELECT {'a': n * 0.5} < {'a': 'NaN'::DOUBLE}, ARRAY[{'a': n * 0.5}, {'a': 0.3333333333333333}], "
    "coalesce({'a': n + 16777117}, {'a': r}) FROM operands": [
        (True, [{"a": 50}, {"a": 1 / 3}], {"a": 16777217})
    ],
    "SELECT floor((CASE WHEN n > 0 THEN {'a': 19.99::DECIMAL(6, 2), 'b': r} ELSE {'a': 0.0, 'b': r} END)"
    "['a'] * 100)::BIGINT FROM operands": [(1999,)],
    "SELECT coalesce({'a': d, 'b': r}, {'a': 0.5, 'b': r})['a'] FROM operands": [(LONG_AMOUNT,)],
    "SELECT map([1], [n * 0.5]) FROM operands UNION ALL SELECT map([1], [1e-30])": [
        ([(1, 50)],),
        ([(1, 1e-30)],),
    ],
    "SELECT coalesce({'a': price, 'b': price}, {'a': sqrt(n), 'b': 0.5}) FROM parcels WHERE id = 2": [
        ({"a": 19.99, "b": Decimal("19.99")},)
    ],
    "SELECT coalesce({'a': d}, v)['a'] FROM operands, (VALUES ({'a': 0.5})) fractions (v)": [(LONG_AMOUNT,)],
    "SELECT map([1], [d]) FROM operands UNION ALL SELECT map([1], [0.5])": [
        ([(1, LONG_AMOUNT)],),
        ([(1, 0.5)],),
    ],
    "SELECT x::TEXT, 'x' || max(x) OVER (), (x * 0.25)::TEXT FROM (SELECT trunc(price, 1) x "
    "FROM parcels WHERE id = 2)": [("19.9", "x19.9", "4.9750")],
    "SELECT x::TEXT FROM (SELECT trunc(price) x "
    "FROM parcels WHERE id = 2 UNION ALL SELECT n * 0.25 FROM operands)": [
        ("19.00",),
        ("25.00",),
    ],
    "SELECT median(trunc(price)) FROM parcels WHERE id < 3": [(Decimal("10.5"),)],
    # A fraction from a subquery is rounded beside a constant REAL, as in DuckDB.
    "SELECT (SELECT 0.1) < 0.1::REAL, (SELECT 0.1) IN (0.1::REAL, 3), "
    "(SELECT 0.1) IS DISTINCT FROM 0.1::REAL, CASE (SELECT 0.1) WHEN 0.1::REAL THEN 1 END": [
        (False, True, False, 1)
    ],
    # Only the rows that come from a REAL are compared with rounded numbers.
    **{
        f"SELECT k FROM (SELECT r AS k FROM operands UNION ALL SELECT 16777217e0) u WHERE {condition}": [
            (value,) for value in values
        ]
        for condition, values in {
            "k > 16777216": [16777217],
            "k > 16777216.5": [16777217],
            "k IN (0.1, 16777216)": [REAL_TENTH],
            "k > 0.1": [16777217],
            "k = 0.1::DOUBLE": [],
        }.items()
    },
}
# PostgreSQL rejects a text column beside a number, and DuckDB rounds the literals.
TEXTS_AS_NUMBERS = {
    **{
        f"SELECT {test} FROM number_texts WHERE id = 1": [(False,)]
        for number in ["id * 1.3", "(id * 1.3)::DECIMAL(2, 1)"]
        for text in ["s", "'1.26'", "'126e-2'", "'1.26'::TEXT"]
        for test in [
            f"{text} >= {number}",
            f"{text} IN (2, {number})",
            f"{text} = ANY(ARRAY[{number}])",
            f"{text} IN (SELECT {number} FROM number_texts)",
            f"{number} IS NOT DISTINCT FROM {text}",
            f"CASE {number} WHEN {text} THEN true ELSE false END",
            f"ARRAY[{text}] = ARRAY[{number}]",
            f"{{'a': {text}}} = {{'a': {number}}}",
        ]
    },
    "SELECT '1.26' IN (1, 1.3), '1.30' IN (1, 1.3)": [(False, True)],
    "SELECT s = d, s > d FROM operands, (VALUES ('12345678901234567.89'), ('12345678901234567.891')) v (s)": [
        (True, False),
        (False, True),
    ],
    "SELECT count(*) FROM number_texts JOIN (SELECT 12.45::DECIMAL(4, 2) AS p) v ON s = p": [(0,)],
    "SELECT coalesce({'a': s, 'b': id}, {'a': id * 0.5, 'b': 1}) FROM number_texts WHERE id = 1": [
        ({"a": 1.26, "b": 1},)
    ],
    "SELECT coalesce(s, id * 0.5, 1::DECIMAL(6, 2)) FROM number_texts WHERE id = 2": [(12.449,)],
    "SELECT coalesce(s, trunc(id::DECIMAL(6, 2))) FROM number_texts WHERE id = 1": [(Decimal("1.26"),)],
    "VALUES ('1.26'), (1::DECIMAL(3, 1))": [(Decimal("1.26"),), (1,)],
    # A written cast rounds.
    "SELECT s::DECIMAL(3, 1), ARRAY[s]::DECIMAL(3, 1)[] FROM number_texts WHERE id = 1": [
        (Decimal("1.3"), [Decimal("1.3")])
    ],
    "VALUES (DECIMAL(3, 1) '1.26'), ('1.26'::DECIMAL(3, 1))": [(Decimal("1.3"),)] * 2,
}
ROWS = {
    "SELECT string_agg(DISTINCT (id * 7 % 12)::TEXT, ','), array_agg(DISTINCT id * 7 % 12), count(*) "
    "FROM draws": [("0,7,2,9,4,11,6,1,8,3,10,5", [0, 7, 2, 9, 4, 11, 6, 1, 8, 3, 10, 5], 2000)],
    "SELECT string_agg(DISTINCT (id * 7 % 12)::TEXT, ',') FROM draws GROUP BY id % 2 ORDER BY id % 2": [
        ("0,2,4,6,8,10",),
        ("7,9,11,1,3,5",),
    ],
    "SELECT array_agg(DISTINCT id * 7 % 12) OVER (ORDER BY id ROWS 20 PRECEDING) FROM draws "
    "ORDER BY id LIMIT 1 OFFSET 21": [([7, 2, 9, 4, 11, 6, 1, 8, 3, 10, 5, 0],)],
    "SELECT count(p.*) FROM depot d LEFT JOIN parcels p ON p.depot = d.id GROUP BY d.id ORDER BY d.id": [
        (0,),
        (1,),
        (2,),
    ],
    "WITH w AS (SELECT NULL::INT AS v) SELECT count(w.*), count(s.*) "
    "FROM depot LEFT JOIN w ON id = 1 LEFT JOIN (SELECT 1 AS a) s (b) ON id > 1": [(1, 2)],
    "SELECT DISTINCT ON (1) depot, id FROM parcels ORDER BY 1, 2 DESC": [(2, 2), (3, 3)],
    "SELECT count(*) FROM (SELECT DISTINCT ON (1) depot FROM parcels) s": [(2,)],
    "SELECT n FROM parcels ORDER BY (1) LIMIT 1": [(3,)],
    "SELECT array_agg(id ORDER BY 1 DESC) FROM parcels": [([1, 2, 3],)],
    "SELECT max(CASE WHEN id > 1 THEN n + 1 ELSE '0' END), max(greatest(n, '20')) FROM parcels": [(10, 100)],
    "SELECT regr_slope(y, x) OVER w, covar_pop(y, x) OVER w, corr(y, x) OVER w "
    "FROM (VALUES (1, 'NaN'::DOUBLE), (2, 1e18), (3, 5), (4, 7)) s (x, y) "
    "WINDOW w AS (ORDER BY x ROWS 1 PRECEDING) ORDER BY x DESC LIMIT 1": [(2, 0.5, 1)],
    "SELECT sum(CASE WHEN id = 1 THEN '5' ELSE n END + 1) FROM parcels": [(20,)],
    "SELECT (SELECT max(ARRAY[p.n, d.id]) FROM depot d) FROM parcels p WHERE id = 2": [([3, 3],)],
    "SELECT regr_r2(5, id), corr(id, 5) FROM parcels": [(1, None)],
    "SELECT name FROM depot WHERE EXISTS (SELECT 1 FROM parcels p WHERE p.depot = depot.id) ORDER BY id": [
        ("two",),
        ("three",),
    ],
    "SELECT count(NULLIF(NOT id = 1 AND n > 5, false)), count(NULLIF(NOT (id = 1 AND n > 5), false)), "
    "bool_or(id = 1 AND big > 0 IS NULL), bool_or((id = 3 AND big > 0) IS NULL) FROM parcels": [
        (1, 2, False, True)
    ],
    "WITH RECURSIVE r (x) AS (SELECT 'NaN'::DOUBLE UNION SELECT -x FROM r) SELECT count(*) FROM r": [(1,)],
    # The rows of a join are in the order of its inputs as written.
    "SELECT DISTINCT name FROM parcels p JOIN depot d ON p.depot = d.id LIMIT 2": [("three",), ("two",)],
    "SELECT DISTINCT name FROM parcels p RIGHT JOIN depot d ON p.depot = d.id LIMIT 1": [("three",)],
    "SELECT d.id, p.id FROM (SELECT 0 AS k FROM depot LIMIT 1) a, depot d, parcels p "
    "WHERE a.k = p.id / 9 AND d.id = p.depot LIMIT 2": [(2, 2), (3, 1)],
}
FUNCTIONS = {
    # As in DuckDB, and by the rule that a null is the greatest value.
    "SELECT array_sort([2, NULL, 1]), array_sort([2, NULL, 1], 'asc'), array_sort([2, NULL, 1], 'DESC')": [
        ([1, 2, None], [1, 2, None], [None, 2, 1])
    ],
    "SELECT min((p, id))['c1'], max((p, id))['c1'] FROM (VALUES (NULL, 1), (5, 2), (7, 3)) v (p, id)": [
        (2, 1)
    ],
    "SELECT array_min(a)['c1'], array_max(a)['c1'] FROM (SELECT [(NULL, 1), (5, 2), (7, 3)] AS a) s": [
        (2, 1)
    ],
    "SELECT (min((p, id)) OVER (ORDER BY id ROWS 1 PRECEDING))['c1'] "
    "FROM (VALUES (NULL, 1), (5, 2), (7, 3), (NULL, 4)) v (p, id) ORDER BY id": [(1,), (2,), (2,), (3,)],
    "SELECT cardinality(range(DATE '2026-01-01', DATE '2026-01-06', INTERVAL '2 days')), "
    "cardinality(range(DATE '2026-01-05', DATE '2026-01-01', INTERVAL '-2 days'))": [(3, 2)],
    "SELECT ifnull(big, 'none'), nvl2(big, n, 'none'), (n * 0.5)::BOOLEAN, to_unixtime(n * 2.0) "
    "FROM parcels WHERE id = 3": [("none", "none", True, 18)],
    "SELECT array_remove(ARRAY[NULL, 1, NULL], NULL), array_remove(ARRAY[big, 1], big) "
    "FROM parcels WHERE id > 1 ORDER BY id": [([1], [1])] * 2,
    "SELECT r.a FROM (SELECT named_struct('a', n, 'b', 1 / n) r FROM (VALUES (0), (1)) v (n)) s ORDER BY 1": [
        (0,),
        (1,),
    ],
    "SELECT arrow_cast(X'4142', 'FixedSizeBinary(2)') || arrow_cast(X'43', 'FixedSizeBinary(1)')": [
        (b"ABC",)
    ],
    "SELECT regexp_match(label, '^([A-Z]+-)?([0-9]+)-(x)$', 'i') FROM parcels WHERE id < 3 ORDER BY id": [
        (None,),
        ([None, "1234", "X"],),
    ],
    r"SELECT regexp_replace(label, '^(#)| #.*$', '\1') FROM parcels WHERE id = 3": [("İSTANBUL",)],
    "SELECT split_part(label, '--', -1), split_part(label, '--', -3) FROM parcels WHERE id = 1": [("-5", "")],
    "SELECT lpad(label, -n, '.'), rpad('', 5 - n, '.') FROM parcels WHERE id < 3 ORDER BY id": [
        ("", ""),
        ("", ".."),
    ],
    "SELECT id, 'ΑΣ' ILIKE 'ας' FROM parcels WHERE label ILIKE 'istanbul%'": [(3, False)],
    "SELECT exp(reading) < 3e43, sin(reading) - sin(100::DOUBLE) = 0 FROM parcels WHERE id = 2": [
        (True, True)
    ],
    "SELECT log(n * 10), log(10, n * 10), log(3, 243), sign('NaN'::DOUBLE) FROM parcels WHERE id = 1": [
        (3, 3, 5, 0)
    ],
    "SELECT ARRAY[2.5, 2.7]::INT[], ARRAY[price]::INT[] FROM parcels WHERE id = 2": [([3, 3], [20])],
    "SELECT ARRAY[1, big] < ARRAY[1, 7], greatest(ARRAY[big], ARRAY[7]) FROM parcels WHERE id = 3": [
        (False, [None])
    ],
    "SELECT id FROM parcels ORDER BY ARRAY[big] NULLS FIRST": [(2,), (1,), (3,)],
}
TIMES = {
    "SELECT generate_series(TIMESTAMP '9999-12-30', TIMESTAMP '9999-12-31', INTERVAL '1 day'), "
    "range('1600-01-02 06:00', '1599-12-31 06:00', INTERVAL '-1 day'), "
    "cardinality(range(at::TIMESTAMP(6), at::TIMESTAMP(6) + INTERVAL '1 microsecond', "
    "INTERVAL '300 nanoseconds')) "
    "FROM parcels WHERE id = 1": [
        (
            [datetime(9999, 12, 30), datetime(9999, 12, 31)],
            [datetime(1600, 1, 2, 6), datetime(1600, 1, 1, 6)],
            4,
        )
    ],
    # The clocks skip 02:30 on March 29.
    "SELECT cardinality(generate_series(TIMESTAMP '2026-03-27 02:30' AT TIME ZONE 'Europe/Berlin', "
    "TIMESTAMPTZ '2026-03-31 12:00', INTERVAL '1 day'))": [(5,)],
    "SELECT ns < us, ns = us, ns >= us::DATE, ns IS DISTINCT FROM us, ns IN (us, NULL) "
    "FROM validities ORDER BY id": [
        (False, True, True, False, True),
        (True, False, False, True, None),
        (False, False, True, True, None),
        (None, None, None, False, None),
    ],
    "SELECT a.id, b.id FROM validities a JOIN validities b ON a.ns = b.us": [(1, 1)],
    "SELECT id FROM validities WHERE ns IN (SELECT us FROM validities)": [(1,)],
    "SELECT to_char(v, 'DD HH24') FROM "
    "(SELECT unnest(generate_series('2026-01-01 06:00', '2026-01-03 05:00', INTERVAL '1 day')) AS v) s": [
        ("01 06",),
        ("02 06",),
    ],
    "SELECT DATE '2026-01-01' + INTERVAL '0.3 years' + INTERVAL '0.25 months', "
    "DATE '2026-01-01' + '1.3 years -0.25 months'::INTERVAL": [
        (datetime(2026, 5, 8, 12), datetime(2027, 4, 23, 12))
    ],
    "SELECT count(*) FROM parcels WHERE at = TIMESTAMP '2026-01-23 12:00' + INTERVAL '0.25 months'": [(3,)],
    "SELECT '2026-07-01T10:00:00Z' AT TIME ZONE 'Asia/Tokyo'": [(datetime(2026, 7, 1, 19),)],
    # As in DuckDB's strptime.
    "SELECT to_timestamp('2026-01-30 08:00:00.123', '%Y-%m-%d %H:%M:%S.%f')::TEXT": [
        ("2026-01-30 08:00:00.123+00",)
    ],
    "SELECT extract(timezone FROM paris), extract(timezone_hour FROM paris) FROM far_times": [(7200, 2)],
    "SELECT extract(year FROM distant), extract(month FROM distant), extract(day FROM distant) "
    "FROM operands": [(5_477_784, 1, 6)],
    "SELECT -INTERVAL '1 hour 30 minutes' = INTERVAL '-90 minutes', "
    "-INTERVAL '-2 hours' = INTERVAL '2 hours'": [(True, True)],
    "SELECT (INTERVAL '1.5' DAY)::TEXT, (INTERVAL '1.5' SECOND)::TEXT, TIME '10:00:00.5'::TEXT": [
        ("1 day", "00:00:01.5", "10:00:00.5")
    ],
    "SELECT count(*) FROM parcels WHERE at = TIMESTAMP '2026-01-30' + INTERVAL '1.5' DAY": [(3,)],
    "SELECT to_timestamp(1767225600.123)::TEXT, to_timestamp(n * 1e8)::TEXT FROM parcels WHERE id = 1": [
        ("2026-01-01 00:00:00.123+00", "2286-11-20 17:46:40+00")
    ],
    "SELECT to_timestamp('2026-01-05 07', 'YYYY-MM-DD HH24')::TEXT, "
    "to_timestamp('2026-01-05 07:30:15', 'YYYY-MM-DD HH:MI:SS')::TEXT": [
        ("2026-01-05 07:00:00+00", "2026-01-05 07:30:15+00")
    ],
    "SELECT array_to_string(ARRAY[at], ',') FROM parcels WHERE id = 1": [("2026-01-31 00:00:00",)],
    "SELECT (at::TIMESTAMPTZ(9) - tokyo)::TEXT FROM parcels WHERE id = 1": [("04:00:00",)],
    "SELECT '2026-01-31T23:00:00-05:00'::DATE": [(date(2026, 1, 31),)],
    # A timestamp has the calendar of its column's zone.
    "SELECT least(now() + INTERVAL '90 years', tokyo)::DATE FROM parcels WHERE id = 1": [
        (date(2026, 1, 31),)
    ],
    "SELECT paris::DATE, extract(hour FROM paris), to_char(paris, 'HH24'), paris::TEXT FROM far_times": [
        (date(2150, 7, 2), 0, "00", "2150-07-02 00:30:00+02")
    ],
    "SELECT paris AT TIME ZONE 'America/New_York', paris = '2150-07-02 00:30:00 Europe/Paris', "
    "paris = TIMESTAMP '2150-07-02 00:30:00' AT TIME ZONE 'Europe/Paris' FROM far_times": [
        (datetime(2150, 7, 1, 18, 30), True, True)
    ],
    # The boundary of a region is included.
    "SELECT within_polygon(-120.02, 5, 'POLYGON((170 0, 239.98 0, 239.98 10, 170 10, 170 0))')": [(True,)],
}
SYNTAX = {
    "SELECT depot, 1 AS level, -5 AS k, sum(n) FROM parcels GROUP BY level, k, ROLLUP (depot) ORDER BY 1": [
        (2, 1, -5, 3),
        (3, 1, -5, 109),
        (None, 1, -5, 112),
    ],
    "SELECT 2026 AS fiscal_year, count(*) FROM parcels GROUP BY fiscal_year": [(2026, 3)],
    "SELECT count(*) FROM (SELECT DISTINCT ON (id) id / 10 AS id FROM parcels JOIN depot USING (id)) s": [
        (1,)
    ],
    "SELECT DISTINCT ON (id) id FROM parcels JOIN depot USING (id) ORDER BY id DESC": [(3,), (2,), (1,)],
    # As in DuckDB.
    "SELECT DISTINCT id AS raw, -id AS id FROM parcels ORDER BY id + 0 LIMIT 1": [(1, -1)],
    "SELECT id AS raw, -id AS id, count(*) FROM parcels GROUP BY ALL ORDER BY id + 0 LIMIT 1": [(1, -1, 1)],
    "SELECT count(*) FROM parcels WHERE id >= 0 /*! AND id < 2 */": [(3,)],
    "SELECT interval - 1, (INTERVAL -1 DAY)::TEXT FROM (SELECT 600 AS interval) s": [(599, "-1 days")],
    # As in DuckDB.
    "SELECT count(*) FROM (FROM parcels UNION FROM parcels) s": [(3,)],
    "SELECT big ISNULL, big NOTNULL, 1 AS isnull FROM parcels WHERE id = 3": [(True, False, 1)],
    "SELECT 'keep '\n'frozen'": [("keep frozen",)],
    "SELECT id FROM parcels -- recent\rWHERE id > 2": [(3,)],
    "SELECT id FROM parcels WHERE id > 1 -- recent\rAND id > 2": [(3,)],
    "SELECT ROW(big, 1) > ROW(5, 1), ((big, 1)) = ((big, 1)), (1, big) BETWEEN (1, 1) AND (2, 1) "
    "FROM parcels WHERE id = 3": [(None, None, None)],
    "SELECT count(*) FROM (SELECT * FROM draws) s WHERE id = 1e-400": [(0,)],
    # A field is not the column of its name.
    "SELECT DISTINCT x.n AS field, -n AS n FROM (SELECT n, {'n': -id} x "
    "FROM parcels) ORDER BY n + 0 LIMIT 1": [(-1, -100)],
}
# The operands that cannot fail run first.
GUARDS = {
    **{
        f"SELECT count(*) FROM parcels WHERE {guard} AND big * 16 > 0": [(1,)]
        for guard in ["left(label, 2) = '12'", "label ~ '^12'", "abs(n) < 10", "n * 0.5 < 5"]
    },
    "SELECT 10 / (id - 1) > 1 AND length(label) <> 6 FROM parcels ORDER BY id": [(False,), (False,), (True,)],
}
ANSWERS = SYNTAX | GUARDS | PLANS | RANDOM_DRAWS | EXACT_NUMBERS | NUMBER_ORIGINS | ROWS | FUNCTIONS | TIMES
ANSWERS |= TEXTS_AS_NUMBERS
ERRORS = {
    **{
        f"SELECT {value} FROM number_texts": "would round it"
        for value in [
            "coalesce(s, 1::DECIMAL(3, 1))",
            "greatest(s, 1::DECIMAL(3, 1))",
            "ARRAY[s, 1::DECIMAL(3, 1)]",
            "coalesce({'a': s}, {'a': 1::DECIMAL(3, 1)})",
            "lag(s, 1, 0.5::DECIMAL(3, 1)) OVER (ORDER BY id)",
            "s = 1::DECIMAL(38, 1)",
            "s FROM number_texts EXCEPT SELECT 1.3::DECIMAL(3, 1)",
        ]
    },
    **{
        f"SELECT v FROM (SELECT {declared} v FROM operands "
        f"UNION ALL SELECT {floats} FROM operands)": "would round it"
        for declared, floats in [
            ("{'a': d, 'b': r}", "{'a': 1 / sqrt(9), 'b': r}"),
            ("map([1], [{'a': d, 'b': r}])", "map([1], [{'a': 1e-30, 'b': r}])"),
        ]
    },
    "CREATE TABLE rounded_sums AS SELECT 4503599627370497 * 1.0 + 0.9": "4503599627370497.9",
    "SELECT n FROM parcels ORDER BY -1": "position",
    "SELECT count(*) FROM parcels GROUP BY (-1)": "position",
    "SELECT '{{a},{b}}'::TEXT[][]": "cannot cast text",
    "SELECT 'a'::TEXT[]": "malformed",
    "SELECT to_char(at - TIMESTAMP '2026-01-01', 'HH24:MI') FROM parcels": "no patterns",
    "SELECT generate_series(DATE '2026-01-01', DATE '2026-01-06', INTERVAL '1 day 12 hours')": "whole days",
    "SELECT 1 FROM parcels POSITIONAL JOIN depot": "not supported",
    "SELECT sqrt(-1.0)": "negative",
    "SELECT 20260130::DATE": "number of type",
    "CREATE TABLE rounded_ids AS SELECT coalesce(big, 0.0) FROM parcels": "9007199254740993",
    "SELECT price / 0.0 FROM parcels": "zero",
    "SELECT n / 0.0 FROM parcels": "zero",
    "SELECT count(*) OVER (ORDER BY at RANGE INTERVAL '-1 day' PRECEDING) FROM parcels": "negative",
    "SELECT (WITH s AS (SELECT n + random() AS r) SELECT count(*) FROM s, s t) FROM parcels": "outer",
    "SELECT 1::FLOAT(54)": "1 to 53",
    "SELECT to_timestamp('NaN'::DOUBLE)": "overflows",
    "SELECT ARRAY[big]::INT[] FROM parcels": "overflows",
    "SELECT CASE WHEN id = 1 THEN n ELSE 'none' END FROM parcels": "not a number",
    "SELECT count(DISTINCT p.*) FROM parcels p": "not supported",
    "SELECT count(*) OVER (ORDER BY at::DATE RANGE 6 PRECEDING) FROM parcels": "no unit",
    "SELECT approx_percentile_cont_with_weight(n, 0.5) WITHIN GROUP (ORDER BY id) FROM parcels": "weights",
}


@pytest.mark.parametrize("query", ANSWERS)
def test_a_query_has_one_answer_in_every_plan(client, query):
    for options in RUN_OPTIONS:
        assert fetch_rows(client, query, **options) == ANSWERS[query]


@pytest.mark.parametrize("query", ERRORS)
def test_a_query_without_an_answer_is_rejected(client, query):
    for options in RUN_OPTIONS:
        with pytest.raises(restow.InvalidInputError, match=ERRORS[query]):
            fetch_rows(client, query, **options)


@pytest.mark.parametrize(
    ("column_type", "literals", "expected"),
    [
        ("DECIMAL(20, 2)", ["123456789012345678", "19.99"], [123456789012345678, Decimal("19.99")]),
        ("TEXT", ["'00501'", "10115"], ["00501", "10115"]),
        ("TEXT", ["'007'", "1.50", "-2.50", "true", "1 + 1"], ["007", "1.50", "-2.50", "true", "2"]),
        ("BIGINT", ["9007199254740993", "2.5", "-2.5", "'7'"], [2**53 + 1, 3, -3, 7]),
        ("DOUBLE", ["1e-25", "3.14159265358979323846", "'2.5'", "1"], [1e-25, math.pi, 2.5, 1]),
        (
            "TIMESTAMP",
            ["1767225600", "0.5"],
            [datetime(2026, 1, 1), datetime(1970, 1, 1, microsecond=500_000)],
        ),
        ("FLOAT(53)", ["123456789.125"], [123456789.125]),
        ("DATE", ["'2026-01-31T23:00:00-05:00'", "NULL"], [date(2026, 1, 31), None]),
        (
            "TIMESTAMP",
            ["DATE '9999-12-31'", "'2026-01-31 10:00:00'"],
            [datetime(9999, 12, 31), datetime(2026, 1, 31, 10)],
        ),
    ],
)
def test_an_inserted_value_does_not_depend_on_other_rows(client, column_type, literals, expected):
    client.sql(f"CREATE OR REPLACE TABLE assigned (v {column_type})")
    client.sql("INSERT INTO assigned VALUES " + ", ".join(f"({literal})" for literal in literals))
    for literal in literals:
        client.sql(f"INSERT INTO assigned SELECT {literal}")
    assert fetch_rows(client, "SELECT v FROM assigned ORDER BY _row_id") == [
        (value,) for value in expected * 2
    ]


@pytest.mark.parametrize(
    ("definition", "source", "expected"),
    [
        ("AS SELECT n * 1.0 AS v FROM operands", "VALUES (0.25)", [100, 0.25]),
        ("AS SELECT n AS v FROM operands UNION ALL SELECT 0.5 LIMIT 0", "VALUES (0.25)", [0.25]),
        ("AS SELECT d + 0.5 - 0.5 AS v FROM operands", "VALUES (0.25)", [LONG_AMOUNT, 0.25]),
        ("(v INT)", "SELECT 2.5 UNION ALL SELECT 4.5 ORDER BY 1", [3, 5]),
        ("(v INT)", "SELECT * FROM (SELECT (2.5)) s", [3]),
        ("(v INT)", "SELECT 2.5 AS z FROM operands GROUP BY n HAVING z = 2.5", [3]),
        ("(v INT)", "SELECT 2.5e0", [2]),
        ("(v TEXT)", "SELECT 1.50 UNION SELECT 2.25 ORDER BY 1", ["1.50", "2.25"]),
        ("(v TEXT)", "SELECT trunc(3.14159, 2)", ["3.14"]),
        ("(v TEXT)", "SELECT trunc(price, 1) FROM parcels WHERE id = 2", ["19.9"]),
        ("AS SELECT max(coalesce(s, 0.0) * 2) AS v FROM number_texts", "VALUES (0.25)", [24.898, 0.25]),
        ("AS SELECT n AS v FROM operands INTERSECT SELECT 100.0", "VALUES (0.25)", [100, 0.25]),
    ],
)
def test_a_stored_fraction_keeps_its_value(client, definition, source, expected):
    client.sql(f"CREATE OR REPLACE TABLE fractions {definition}")
    client.sql(f"INSERT INTO fractions {source}")
    assert fetch_rows(client, "SELECT v FROM fractions ORDER BY _row_id") == [(value,) for value in expected]


def test_a_fraction_from_a_subquery_is_rounded_beside_a_constant_real(client):
    assert fetch_rows(client, "SELECT CAST(0.1 AS REAL) = (SELECT 0.1)") == [(True,)]


def test_a_text_literal_beside_an_inferred_decimal_keeps_its_digits(client):
    query = "SELECT id * 1.3 IS DISTINCT FROM '1.26' FROM parcels WHERE id = 1"
    assert fetch_rows(client, query) == [(True,)]
    assert fetch_rows(client, query.replace("'1.26'", "?"), ["1.26"]) == [(True,)]


def test_text_is_not_rounded_to_a_truncated_decimal(client):
    query = "SELECT s > trunc(p) FROM (VALUES ('1.26', 1.99::DECIMAL(6, 2))) v (s, p)"
    assert fetch_rows(client, query) == [(True,)]


def test_a_float_in_a_struct_is_not_rounded_beside_a_long_decimal(client):
    query = "SELECT (CASE WHEN n < 0 THEN {'a': d} ELSE {'a': 1e-30} END)['a'] FROM operands"
    assert fetch_rows(client, query) == [(1e-30,)]


def test_a_large_float_in_a_struct_is_compared_with_a_declared_decimal(client):
    assert fetch_rows(client, "SELECT {'a': n::DECIMAL(6, 2)} < {'a': 1e300} FROM operands") == [(True,)]


def test_a_column_named_positional_can_precede_a_join(client):
    query = (
        "WITH t AS (SELECT 1 AS positional) SELECT 1 FROM t a JOIN t b ON 1 = a.positional JOIN t c ON true"
    )
    assert fetch_rows(client, query) == [(1,)]


def test_a_comma_join_beside_a_random_subquery_is_no_cross_product(cluster):
    pick = "SELECT x.id FROM parcels x WHERE x.n = a.n ORDER BY random() LIMIT 1"
    query = f"SELECT count(*) FROM parcels a, parcels c WHERE a.id = c.id AND c.id <> ({pick})"
    assert "CrossJoin" not in cluster.explain_query(query)


def test_a_row_with_a_random_value_is_compared_with_text(client):
    assert fetch_rows(client, "SELECT (n, random(), 1) < ('999.5', 2, 1) FROM operands") == [(True,)]


def test_a_subquery_of_two_time_zones_is_subtracted_from_an_instant(client, table_name):
    zones = {"tokyo": "Asia/Tokyo", "utc": "UTC"}
    columns = {name: pa.array([0], pa.timestamp("us", zone)) for name, zone in zones.items()}
    client.append(table_name, pa.table(columns), create=True)
    latest = f"(SELECT max(coalesce(tokyo, utc)) FROM {table_name})"
    query = f"SELECT to_timestamp('2026-01-05', 'YYYY-MM-DD') - nullif({latest}, tokyo) FROM {table_name}"
    assert fetch_rows(client, query) == [(None,)]


def test_the_text_of_a_truncated_aggregate_has_the_requested_scale(client):
    value = "trunc(CASE WHEN min(n) < 0 THEN 0.5 ELSE max(19.99::DECIMAL(6, 2)) END, 1)"
    assert fetch_rows(client, f"SELECT x::TEXT FROM (SELECT {value} x FROM operands)") == [("19.9",)]


def test_real_points_of_a_binary_grid_are_on_a_slanted_edge(client, table_name):
    steps = [index / 128 for index in range(257)]
    starts = {"lon": 140, "lat": 10}
    columns = {
        name: pa.array([start + step for step in steps], pa.float32()) for name, start in starts.items()
    }
    client.append(table_name, pa.table(columns), create=True)
    condition = "within_polygon(lon, lat, 'POLYGON((140 10, 142 10, 142 12, 140 10))')"
    assert fetch_rows(client, f"SELECT count(*) FROM {table_name} WHERE {condition}") == [(len(steps),)]


def test_an_ambiguous_name_in_a_sort_expression_is_rejected(client):
    join = "parcels a JOIN parcels b ON a.id = b.id + 1"
    with pytest.raises(restow.InvalidInputError, match="mbiguous"):
        fetch_rows(client, f"SELECT sum(a.n) AS n, b.n AS previous FROM {join} GROUP BY ALL ORDER BY abs(n)")


def test_a_series_between_texts_takes_distant_dates(client):
    series = "generate_series(first_day, last_day, INTERVAL '1 day')"
    bounds = "(VALUES ('1600-01-01', '1600-01-03')) v (first_day, last_day)"
    assert fetch_rows(client, f"SELECT cardinality({series}) FROM {bounds}") == [(3,)]


def test_a_number_is_not_inserted_as_a_date(client):
    client.sql("CREATE TABLE deliveries (day DATE)")
    for source in ["VALUES (20260130)", "SELECT n FROM parcels"]:
        with pytest.raises(restow.InvalidInputError, match="to DATE"):
            client.sql(f"INSERT INTO deliveries {source}")


def test_regressions_are_rounded_once(client):
    xs = [1e9 + math.sin(index) for index in range(200)]
    ys = [math.cos(index * index) * 10.0 ** (index % 9) for index in range(200)]
    client.append("samples", pa.table({"x": xs, "y": ys}), create=True)
    mean_x, mean_y = (sum(map(Fraction, values)) / len(values) for values in (xs, ys))
    sxy = sum((Fraction(x) - mean_x) * (Fraction(y) - mean_y) for x, y in zip(xs, ys, strict=True))
    slope = sxy / sum((Fraction(x) - mean_x) ** 2 for x in xs)
    query = "SELECT covar_pop(y, x), regr_slope(y, x), regr_intercept(y, x), regr_avgy(y, x) FROM samples"
    expected = (sxy / len(xs), slope, mean_y - slope * mean_x, mean_y)
    assert fetch_rows(client, query) == [tuple(map(float, expected))]


def test_a_float_parameter_is_a_double(client):
    for options in RUN_OPTIONS:
        query = "SELECT n * ?, price * ?, CAST(? AS INT) FROM parcels WHERE id = 2"
        assert fetch_rows(client, query, [0.1, 0.1, 2.5], **options) == [(3 * 0.1, 19.99 * 0.1, 2)]
        assert fetch_rows(
            client, "SELECT id + 0 FROM parcels WHERE n * ? = ?", [0.1, 3 * 0.1], **options
        ) == [(2,)]
        assert fetch_rows(client, "SELECT id FROM parcels WHERE big = ?", [2.0**60], **options) == [(1,)]
        assert fetch_rows(client, "SELECT id FROM parcels WHERE price = ?", [19.99], **options) == [(2,)]


def test_a_timestamp_parameter_keeps_its_zone(client):
    instant = datetime(2026, 7, 1, 10, tzinfo=UTC)
    query = "SELECT ? AT TIME ZONE 'Asia/Tokyo', ?, ?"
    expected = (datetime(2026, 7, 1, 19), instant, datetime(2026, 7, 1))
    assert fetch_rows(client, query, [instant, instant, datetime(2026, 7, 1)]) == [expected]


@pytest.mark.parametrize("column_type", ["REAL", "DOUBLE"])
def test_a_region_includes_its_boundary(client, column_type):
    client.sql(f"""
        CREATE TABLE grid_{column_type} AS SELECT (a * 0.1)::{column_type} lon, (b * 0.1)::{column_type} lat
        FROM (SELECT unnest(range(100)) a), (SELECT unnest(range(500, 540)) b)""")
    for condition, expected in {
        "within_polygon(lon, lat, 'POLYGON((4.1 51.1, 5.3 51.1, 5.3 52.4, 4.1 52.4, 4.1 51.1))')": 13 * 14,
        "within_polygon(lon, lat, 'POLYGON((4 51, 6 51, 6 53, 4 51))')": 21 * 22 // 2,
        "within_radius(lon, lat, 4.1, 51.1, 0)": 1,
    }.items():
        for options in RUN_OPTIONS:
            query = f"SELECT count(*) FROM grid_{column_type} WHERE {condition}"
            assert fetch_rows(client, query, **options) == [(expected,)]


def test_a_real_point_one_step_outside_an_edge_is_excluded(client):
    points = f"(VALUES (1, 141, 11), (2, 141 - {2**-16}, 11), (3, 141, 11 + {2**-16})) v (id, lon, lat)"
    condition = "within_polygon(lon::REAL, lat::REAL, 'POLYGON((140 10, 142 10, 142 12, 140 10))')"
    assert fetch_rows(client, f"SELECT id FROM {points} WHERE {condition}") == [(1,)]


@pytest.mark.parametrize(("west", "east"), [(182, 188), (-178, -172)])
def test_a_hole_is_subtracted_in_either_form_of_its_longitudes(client, west, east):
    rings = f"(170 0, 190 0, 190 10, 170 10), ({west} 2, {east} 2, {east} 8, {west} 8)"
    points = "(VALUES (175), (-179), (-178), (-175), (-171), (-169)) v (lon)"
    query = f"SELECT lon FROM {points} WHERE within_polygon(lon, 5, 'POLYGON({rings})')"
    assert fetch_rows(client, query) == [(175,), (-179,), (-178,), (-171,)]


@pytest.mark.parametrize("year", [1700, 2300])
def test_a_difference_that_overflows_nanoseconds_is_rejected(client, year):
    """1700 is over 292 years before the other operand, and 2300 has no value in nanoseconds."""
    times = {
        "ns": pa.array([datetime(2026, 1, 1)], pa.timestamp("ns")),
        "instant": pa.array([datetime(year, 1, 1, tzinfo=UTC)], pa.timestamp("us", "UTC")),
    }
    client.append(f"times_{year}", pa.table(times), create=True)
    for instant in ["instant", "(instant + INTERVAL '90 minutes')", f"TIMESTAMPTZ '{year}-01-01 00:00:00'"]:
        for difference in [f"ns - {instant}", f"{instant} - ns"]:
            for query in [
                f"SELECT extract(epoch FROM {difference}) FROM times_{year}",
                f"SELECT count(*) FROM times_{year} WHERE extract(epoch FROM {difference}) > 0",
            ]:
                for options in RUN_OPTIONS:
                    with pytest.raises(restow.InvalidInputError, match="overflow"):
                        fetch_rows(client, query, **options)


def test_a_parameter_is_not_a_position(client):
    assert fetch_rows(client, "SELECT n FROM parcels ORDER BY ?, (?), id LIMIT 1", [1, 1]) == [(100,)]
    assert fetch_rows(client, "SELECT count(*) FROM parcels GROUP BY ?", [1]) == [(3,)]


def test_moments_of_extreme_floats_do_not_overflow(client):
    groups = [
        [1e308, 1e308],
        [1.7e308, 1.5e308, -1e300],
        [1e160, 3e160, 1.0],
        [1e-200, 3e-200],
        [2e135, 4e135],
    ]
    rows = [{"g": index, "x": value} for index, values in enumerate(groups) for value in values]
    client.append("extreme_floats", pa.Table.from_pylist(rows), create=True)
    query = "SELECT avg(x), stddev(x) FROM extreme_floats GROUP BY g ORDER BY g"
    for options in RUN_OPTIONS:
        for row, values in zip(fetch_rows(client, query, **options), groups, strict=True):
            assert row == pytest.approx((statistics.mean(values), statistics.stdev(values)), rel=1e-14, abs=0)


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_a_range_of_days_follows_the_clocks_of_the_zone(client, direction):
    zone = ZoneInfo("Europe/Berlin")
    times = [datetime(2026, 3, 1, tzinfo=UTC)]
    times += [datetime(2026, 3, day, hour, 30, tzinfo=UTC) for day in (28, 29, 30) for hour in (0, 1, 9)]
    table = pa.table(
        {"id": range(len(times) + 1), "at": pa.array([*times, None], pa.timestamp("us", zone.key))}
    )
    client.append(f"pings_{direction}", table, create=True)
    expected = []
    for time in times:
        bound = (time.astimezone(zone) + timedelta(days=-1 if direction == "ASC" else 1)).astimezone(UTC)
        ids = [index for index, other in enumerate(times) if min(time, bound) <= other <= max(time, bound)]
        expected.append((len(ids), sum(ids) - ids.count(2) * 2 or None, ids[0 if direction == "ASC" else -1]))
    query = f"""
        SELECT count(*) OVER w, nullif(sum(id) FILTER (WHERE id <> 2) OVER w, 0), first_value(id) OVER w
        FROM pings_{direction}
        WINDOW w AS (ORDER BY at {direction} RANGE INTERVAL '1 day' PRECEDING) ORDER BY id"""
    assert fetch_rows(client, query) == [*expected, (1, len(times), len(times))]


def test_a_program_may_have_the_name_of_a_function(client):
    def is_large(n: int) -> bool:
        return n > 50

    for name in ["power", "concat", "to_char", "label"]:
        query = f"SELECT id::INT + 1 FROM parcels WHERE {name}(n)"
        assert fetch_rows(client, query, programs={name: is_large}) == [(2,)]


def test_a_program_runs_after_the_other_operands_in_the_client(client):
    def is_divisor(n: int) -> bool:
        return 10 % n == 0

    programs = {"is_divisor": is_divisor}
    query = "SELECT is_divisor(id - 1) AND (id <> 1 AND NOT is_divisor(n)) FROM parcels ORDER BY id"
    assert fetch_rows(client, query, programs=programs) == [(False,), (True,), (True,)]
    query = "SELECT id = 1 OR is_divisor(n) OR 10 / (id - 1) > 5 FROM parcels ORDER BY id"
    assert fetch_rows(client, query, programs=programs) == [(True,), (True,), (False,)]


def test_a_grouping_that_spills_keeps_the_order_of_its_rows(cluster, numbers):
    query = """
        SELECT count(*) FILTER (WHERE a::BIGINT <> lo OR b::BIGINT <> hi OR ns <> array_sort(ns))
        FROM (SELECT min(n) lo, max(n) hi, first_value(n::TEXT) a, last_value(n::TEXT) b, array_agg(n) ns
              FROM numbers GROUP BY n % 200000) g"""
    with (
        start_gateway(cluster, "--no-organize", "--query-memory-limit", "64MiB") as gateway,
        gateway.connect(get_root_token(cluster)) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(query)
        assert cursor.fetchall() == [(0,)]


def test_a_grouping_that_spills_keeps_its_last_and_distinct_values(cluster, numbers):
    query = """
        SELECT count(*) FILTER (WHERE last <> hi), count(*) FILTER (WHERE texts <> '0,1,2,3,4')
        FROM (SELECT max(n) hi, nth_value(n, -1) last, string_agg(DISTINCT (n / 100000)::TEXT, ',') texts
              FROM numbers WHERE n < 500000 GROUP BY n % 100000) g"""
    with (
        start_gateway(cluster, "--no-organize", "--query-memory-limit", "64MiB") as gateway,
        gateway.connect(get_root_token(cluster)) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(query)
        assert cursor.fetchall() == [(0, 0)]


def test_a_correlation_does_not_depend_on_spilling(client, cluster, numbers):
    query = """
        SELECT sum(c * 1e15 % 1000)
        FROM (SELECT corr(sin(n), n % 77) c FROM numbers WHERE n < 800000 GROUP BY n % 200000) g"""
    with (
        start_gateway(cluster, "--no-organize", "--query-memory-limit", "64MiB") as gateway,
        gateway.connect(get_root_token(cluster)) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(query)
        assert cursor.fetchall() == fetch_rows(client, query)


def test_every_kind_of_string_is_an_operand(client):
    query = "SELECT E'keep '\n'frozen', X'41'\n'42', E'a' ISNULL, X'00' NOTNULL, $$a$$ ISNULL"
    assert fetch_rows(client, query) == [("keep frozen", b"AB", False, True, False)]
    with pytest.raises(restow.InvalidInputError, match="backslash"):
        fetch_rows(client, "SELECT E'a'\n'\\n'")


def test_having_sees_an_inserted_value_before_its_conversion(client):
    client.sql("CREATE TABLE filtered_insert (v INT)")
    client.sql("INSERT INTO filtered_insert SELECT 2.75 AS z FROM parcels GROUP BY id HAVING z = 2.75")
    assert fetch_rows(client, "SELECT v FROM filtered_insert") == [(3,)] * 3


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("length(replace('NAME' || repeat('x', 1000000), 'NAME', repeat('y', 100000)))", 1_100_000),
        ("length(regexp_replace('NAME' || repeat('x', 1000000), 'NAME', repeat('y', 5000)))", 1_005_000),
        ("length(array_to_string(array_agg(repeat('x', 2000) || id), repeat('y', 2000))) / 1000000", 8),
        ("cardinality(array_replace(array_agg(repeat('x', 2000) || id), 'x', repeat('y', 2000)))", 2000),
        ("array_has_any(range(max(id) * 6), range(20000, 32000 + max(id)))", False),
    ],
)
def test_a_small_result_is_within_the_cost_limits(client, expression, expected):
    assert fetch_rows(client, f"SELECT {expression} FROM draws LIMIT 1") == [(expected,)]
