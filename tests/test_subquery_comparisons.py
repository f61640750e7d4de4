"""Comparisons with subqueries and searches past nulls are exact, and avoid a pass for each row."""

import itertools
import operator

import pyarrow as pa
import pytest

PAIRS = list(itertools.product([1, 2, None], repeat=2))
TEXTS = ["a", "b", "c", None]


def fetch_column(client, query):
    return client.sql(query).to_arrow().column(0).to_pylist()


def compute_any(verdicts):
    verdicts = list(verdicts)
    return True if True in verdicts else None if None in verdicts else False


def compute_all(verdicts):
    return negate(compute_any(map(negate, verdicts)))


def negate(verdict):
    return None if verdict is None else not verdict


def compare_values(compare, left, right):
    return None if None in (left, right) else compare(left, right)


def test_a_row_in_a_subquery_is_unknown_only_if_a_null_hides_a_match(client, table_name):
    first, second = zip(*PAIRS, strict=True)
    client.append(table_name, pa.table({"id": range(len(PAIRS)), "a": first, "b": second}), create=True)
    for ids in [(-1, -1), *itertools.combinations_with_replacement(range(len(PAIRS)), 2)]:
        rows = [PAIRS[id] for id in ids if id >= 0]
        subquery = f"SELECT a, b FROM {table_name} WHERE id IN {ids}"
        expected = [
            compute_any(compute_all(map(compare_values, [operator.eq] * 2, pair, row)) for row in rows)
            for pair in PAIRS
        ]
        assert (
            fetch_column(client, f"SELECT (a, b) IN ({subquery}) FROM {table_name} ORDER BY id") == expected
        )


@pytest.mark.parametrize(
    ("symbol", "compare"), [(">", operator.gt), ("<=", operator.le), ("=", operator.eq), ("<>", operator.ne)]
)
def test_a_quantified_comparison_of_text_follows_its_nulls(client, table_name, symbol, compare):
    client.append(table_name, pa.table({"id": range(len(TEXTS)), "name": TEXTS}), create=True)
    for ids in [(-1, -1), (1, 1), (0, 1), (1, 3), (3, 3), (0, 2)]:
        values = [TEXTS[id] for id in ids if id >= 0]
        for quantifier, combine in [("ANY", compute_any), ("ALL", compute_all)]:
            test = f"name {symbol} {quantifier} (SELECT name FROM {table_name} WHERE id IN {ids})"
            expected = [combine(compare_values(compare, text, value) for value in values) for text in TEXTS]
            assert fetch_column(client, f"SELECT {test} FROM {table_name} ORDER BY id") == expected


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        (
            "SELECT count(*) FROM numbers WHERE (n, n % 500) NOT IN (SELECT n + 500, n % 500 FROM numbers)",
            500,
        ),
        (
            "SELECT count(*) FROM numbers WHERE (n % 500, n) IN (SELECT n % 500, n * 2 FROM numbers)",
            1000,
        ),
        (
            "SELECT count(*) FROM numbers WHERE (-n, n % 500) NOT IN (SELECT -n - 500, n % 500 FROM numbers)",
            500,
        ),
        ("SELECT count(*) FROM numbers WHERE 'k' || n > ALL (SELECT 'k' || (n % 999998) FROM numbers)", 2),
        ("SELECT count(*) FROM numbers WHERE n = ALL (SELECT n * 0 FROM numbers)", 1),
        (
            "SELECT sum(following) FROM (SELECT lead(CASE WHEN n <= 10 THEN n END IGNORE NULLS) "
            "OVER (ORDER BY n) AS following FROM numbers)",
            55,
        ),
    ],
)
def test_a_million_rows_are_not_compared_in_pairs(client, numbers, query, expected):
    assert fetch_column(client, query) == [expected]


@pytest.mark.parametrize("call", ["lead(v, {0}, -1 IGNORE NULLS)", "lag(v, -{0}, -1 IGNORE NULLS)"])
@pytest.mark.parametrize("offset", [1, 3])
def test_a_search_past_nulls_ends_with_its_partition(client, numbers, call, offset):
    values = [n if n % 20_000 in (0, 5, 6, 9000, 9001) else None for n in range(40_000)]
    source = (
        "SELECT n, CASE WHEN n % 20000 IN (0, 5, 6, 9000, 9001) THEN n END AS v FROM numbers WHERE n < 40000"
    )
    window = f"{call.format(offset)} OVER (PARTITION BY n / 20000 ORDER BY n)"
    present = [value for value in values if value is not None]
    following = ([it for it in present if it > n and it // 20_000 == n // 20_000] for n in range(40_000))
    expected = [later[offset - 1] if len(later) >= offset else -1 for later in following]
    assert fetch_column(client, f"SELECT {window} FROM ({source}) ORDER BY n") == expected


@pytest.mark.parametrize(
    "keys", ["ROLLUP((n / 10) * 10)", "CUBE ( (n / 10) * 10 )", "GROUPING SETS ((n / 10) * (10), ())"]
)
def test_a_grouping_key_may_start_with_a_parenthesis(client, numbers, keys):
    query = f"SELECT count(*), (n / 10) * 10 AS ten FROM numbers WHERE n < 19 GROUP BY {keys} ORDER BY ten"
    assert fetch_column(client, query) == [10, 9, 19]
