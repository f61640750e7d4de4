"""The layout never shows in an answer: order-sensitive results follow `_row_id`, and have identical bits."""

import math
from fractions import Fraction

import pyarrow as pa
import pytest
from cluster import ACCESS_MODES
from comparison import assert_same_bits, assert_same_values

# In each query, the text in brackets spells out the order of `_row_id`, for the other engine only.
QUERIES = [
    "SELECT id FROM {t} [ORDER BY id] LIMIT 7 OFFSET 20000",
    "SELECT id FROM {t} WHERE upper(label) = 'AB' [ORDER BY id] LIMIT 900",
    "SELECT id FROM {t} [ORDER BY id] OFFSET 29990",
    "SELECT id, f64 FROM {t} WHERE i8 = 1 ORDER BY f64 DESC[, id]",
    "SELECT id, f32 FROM {t} ORDER BY f32 * 0 DESC NULLS LAST[, id] LIMIT 3000",
    "SELECT id + 1 FROM {t} ORDER BY flag[, id] LIMIT 10",
    "SELECT id FROM (SELECT * FROM {t} ORDER BY u8[, id] LIMIT 5000) ORDER BY flag[, u8, id] LIMIT 50",
    "SELECT i16, count(*) FROM {t} GROUP BY i16 [ORDER BY min(id)] LIMIT 30",
    "SELECT upper(label), u8 FROM {t} GROUP BY 1, 2 HAVING count(*) > 3 ORDER BY u8[, min(id)]",
    "SELECT f64, min(f32), max(f32) FROM {t} WHERE length(label) < 99 GROUP BY f64 ORDER BY f64",
    "SELECT DISTINCT f32 FROM {t} ORDER BY f32",
    "SELECT DISTINCT ON (u8) u8, id FROM {t} ORDER BY u8, flag[, id]",
    "SELECT f32, flag, sum(lat) FROM {t} GROUP BY ROLLUP (f32, flag) ORDER BY 1, 2, count(*)",
    "SELECT u8, array_agg(id [ORDER BY id]), string_agg(label, ',' [ORDER BY id]) FROM {t} GROUP BY 1"
    " ORDER BY 1",
    "SELECT u8, array_agg(id ORDER BY f32[, id]) FROM {t} GROUP BY u8 ORDER BY u8",
    "SELECT array_agg(id ORDER BY u8[, id]), array_agg(id [ORDER BY id]),"
    " string_agg(label, ',' ORDER BY flag[, id]) FROM {t}",
    "SELECT u8, string_agg(label, ',' [ORDER BY id]), array_agg(id ORDER BY lat DESC[, id]),"
    " string_agg(label, ';' ORDER BY f32[, id]), string_agg(label, '' ORDER BY i16 DESC[, id]),"
    " any_value(id [ORDER BY id]), any_value(i32 ORDER BY lon[, id]) FROM {t} GROUP BY u8 ORDER BY u8",
    "SELECT string_agg(label, ',' [ORDER BY id]), array_agg(DISTINCT i8 ORDER BY i8 DESC),"
    " percentile_cont(0.25) WITHIN GROUP (ORDER BY lat DESC) FROM {t}",
    "SELECT u8, any_value(id [ORDER BY id]) FROM {t} GROUP BY u8 ORDER BY u8",
    "SELECT stddev(lat), var_pop(lon), corr(lat, lon), median(lat), median(f64) FROM {t}",
    "SELECT sum(lat), avg(lon), sum(DISTINCT lat), count(DISTINCT f64), count(DISTINCT f32) FROM {t}",
    "SELECT id, row_number() OVER ([ORDER BY id]) FROM {t} WHERE i8 = 2 ORDER BY id",
    "SELECT id, row_number() OVER (PARTITION BY f32 ORDER BY flag[, id]),"
    " lag(id) OVER (ORDER BY u8[, id]), rank() OVER (ORDER BY f64) FROM {t} ORDER BY i8[, id] LIMIT 4000",
    "SELECT id, sum(lat) OVER w, avg(price) OVER w, max(f64) OVER w, min(f32) OVER w FROM {t} WHERE u8 = 1"
    " WINDOW w AS (ORDER BY i8[, id] ROWS BETWEEN 3 PRECEDING AND 2 FOLLOWING) ORDER BY id",
    "SELECT id, sum(lat) OVER (PARTITION BY flag ORDER BY i16), sum(i32) OVER () FROM {t} WHERE u8 = 1"
    " ORDER BY id",
    "SELECT id, count(*) OVER (ORDER BY lat RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) FROM {t}"
    " WHERE u8 = 1 ORDER BY id",
    "SELECT a.id, b.id FROM {t} a JOIN {t} b ON a.i32 = b.i16 [ORDER BY a.id, b.id] LIMIT 500",
    "SELECT a.id, b.id FROM {t} a LEFT JOIN (SELECT * FROM {t} WHERE id < 300) b ON a.f64 = b.f64"
    " WHERE a.u8 = 3 ORDER BY a.flag[, a.id, b.id]",
    "SELECT id FROM {t} WHERE f64 IN (SELECT -f64 FROM {t} WHERE id < 200) [ORDER BY id] LIMIT 2000",
    "SELECT id FROM {t} a WHERE NOT EXISTS (SELECT 1 FROM {t} b WHERE b.i16 = a.i32) [ORDER BY id] LIMIT 9",
    "SELECT id FROM {t} WHERE lat > (SELECT avg(lat) + 89 FROM {t}) ORDER BY flag[, id]",
    "SELECT id FROM (SELECT id, 1 AS part FROM {t} WHERE i16 = 7 UNION ALL SELECT id, 2 FROM {t})"
    " [ORDER BY part, id] LIMIT 100",
    "SELECT f32 FROM {t} INTERSECT SELECT -f32 FROM {t} WHERE id < 999 ORDER BY 1",
    "WITH RECURSIVE chain AS (SELECT 0::BIGINT AS n UNION ALL SELECT n + 1 FROM chain JOIN {t} ON n = id"
    " WHERE n < 5) SELECT n FROM chain ORDER BY n",
    "WITH RECURSIVE r AS (SELECT id, 0 AS depth FROM {t} UNION ALL SELECT * FROM (SELECT id, depth + 1 FROM r"
    " WHERE depth = 0 AND id >= 10000 [ORDER BY id] LIMIT 5)) SELECT sum(id) FROM r WHERE depth = 1",
    "SELECT a.id, b.id FROM {t} a RIGHT JOIN {t} b ON a.id = 29999 - b.id [ORDER BY a.id] LIMIT 5 OFFSET 2",
    "SELECT a.id, b.id FROM {t} a RIGHT JOIN {t} b ON a.id = 29999 - b.id ORDER BY b.flag[, a.id] LIMIT 5",
    "SELECT a.id, b.id, c.id FROM {t} a RIGHT JOIN {t} b ON a.id = 29999 - b.id"
    " LEFT JOIN {t} c ON c.id = b.id + 1 ORDER BY b.flag[, a.id] LIMIT 5 OFFSET 2",
    "SELECT b.id, row_number() OVER ([ORDER BY a.id, b.id]) FROM (SELECT id FROM {t} WHERE u8 = 1) a"
    " RIGHT JOIN {t} b ON a.id = b.id ORDER BY b.id",
]


def remove_brackets(query: str, keep_contents: bool) -> str:
    parts = query.replace("]", "[").split("[")
    return "".join(parts if keep_contents else parts[::2])


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_result_follows_row_id_order_with_identical_bits(cluster, layouts, oracle, query):
    text = remove_brackets(query, keep_contents=False)
    first_result = cluster.run_query(text.format(t=layouts[0]))
    expected = oracle.sql(remove_brackets(query, keep_contents=True).format(t="sample")).to_arrow_table()
    assert_same_values(first_result, expected, text)
    for layout in layouts[1:]:
        for mode in ACCESS_MODES[:2]:
            assert_same_bits(
                cluster.run_query(text.format(t=layout), *mode), first_result, f"{layout} {mode}"
            )


def test_first_and_last_values_follow_row_id_order(cluster, layouts, oracle):
    arguments = ["id", "id ORDER BY flag", "id ORDER BY f32 DESC"]
    for argument in arguments:
        total_order = argument + (", id" if "ORDER" in argument else " ORDER BY id")
        tail = "FROM {} GROUP BY u8 ORDER BY u8"
        expected = oracle.sql(f"SELECT first({total_order}), last({total_order}) {tail.format('sample')}")
        query = f"SELECT first_value({argument}), last_value({argument}) {tail.format(layouts[-1])}"
        assert_same_values(cluster.run_query(query), expected.to_arrow_table(), query)


@pytest.mark.parametrize("grouping", ["", "GROUP BY u8 ORDER BY u8"])
def test_a_sorted_aggregate_does_not_change_the_bits_of_another(cluster, layouts, grouping):
    query = f"SELECT stddev(lat), corr(lat, lon), nth_value(id, 3){{}} FROM {layouts[-1]} {grouping}"
    sorted_aggregates = ", array_agg(id ORDER BY lon), nth_value(id, 2 ORDER BY lon)"
    result = cluster.run_query(query.format(sorted_aggregates))
    assert_same_bits(result.select([0, 1, 2]), cluster.run_query(query.format("")), query)
    assert result.column(4).to_pylist() == [ids[1] for ids in result.column(3).to_pylist()]


def test_distinct_values_are_aggregated_in_a_fixed_order(cluster, layouts):
    query = "SELECT array_agg(DISTINCT i16), string_agg(DISTINCT label, ','), count(*) FROM {}"
    results = [cluster.run_query(query.format(layout)) for layout in layouts]
    assert all(result == results[0] for result in results)


@pytest.mark.parametrize("filter_clause", ["", "WHERE upper(name) = 'A'"], ids=["pushed", "local"])
def test_sums_are_exact(cluster, table_name, filter_clause):
    floats = [1e300, 0.1, -1e300, 1e-300, 0.2, 2.0**60, 0.3, -(2.0**60)]
    integers = [2**63 - 1] * 4 + [-(2**63)] * 4
    cluster.append_rows(table_name, pa.table({"x": floats, "n": integers, "name": ["a"] * 8}))
    result = cluster.run_query(f"SELECT sum(x), avg(x), sum(n), avg(n) FROM {table_name} {filter_clause}")
    exact_mean = float(sum(map(Fraction, floats)) / len(floats))
    assert [column[0].as_py() for column in result.columns] == [math.fsum(floats), exact_mean, -4, -0.5]
    assert "sum" in cluster.get_rejection(f"SELECT sum(n) FROM (SELECT * FROM {table_name} LIMIT 2)")


def test_order_is_kept_across_the_ranges_of_a_long_table(cluster, table_name):
    row_count = 400_000
    rows = pa.table({"id": range(row_count), "key": [index * 7919 % 1000 for index in range(row_count)]})
    for offset in range(0, row_count, 100_000):
        cluster.append_rows(table_name, rows.slice(offset, 100_000), "--container-rows", 200_000)
    limited_query = f"SELECT id FROM {table_name} WHERE gcd(id, 2) = 2 LIMIT 5"
    assert cluster.fetch_statistics(limited_query)["rows_scanned"] < row_count
    cluster.run_command("recluster", table_name, "--by", "key")
    query = f"SELECT count(*) FROM (SELECT id, row_number() OVER () AS n FROM {table_name}) WHERE n = id + 1"
    assert cluster.fetch_column(query) == [row_count]
    assert cluster.fetch_column(limited_query) == [0, 2, 4, 6, 8]


@pytest.mark.parametrize("join", ["JOIN {t} b ON a.k = b.i16 WHERE", "LEFT JOIN {t} b ON a.k = b.i16 AND"])
def test_a_predicate_on_a_join_key_does_not_fail_on_the_other_side(
    cluster, layouts, oracle, table_name, join
):
    """Only `b` has a zero."""
    keys = pa.table({"k": pa.array([1, 2, 24], pa.int16())})
    cluster.append_rows(table_name, keys)
    oracle.register(table_name, keys)
    query = f"SELECT count(*) FROM {table_name} a {join} 12 % a.k = 0"
    # The other engine copies the predicate to `b`.
    [(expected,)] = oracle.sql(query.format(t="sample").replace("% a.k", "% nullif(a.k, 0)")).fetchall()
    assert cluster.fetch_column(query.format(t=layouts[0])) == [expected]
