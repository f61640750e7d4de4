"""Conditions and limits on the outer rows of a correlated subquery that calls `random()`."""

import duckdb
import pyarrow as pa
import pytest
import restow

ROW_COUNT = 100_000
ROWS = pa.table({"id": range(ROW_COUNT), "bucket": [index % 4 for index in range(ROW_COUNT)]})
# For all outer rows, it would sort 2.5 billion. Its value does not depend on the draw.
PICK = "SELECT x.id % 4 AS pick FROM lots x WHERE x.bucket = a.bucket ORDER BY random() LIMIT 1"
PICKS = f"SELECT id AS n, bucket, ({PICK}) AS pick FROM lots a"
QUERIES = [
    f"SELECT a.id, pick FROM lots a, LATERAL ({PICK}) p WHERE a.id = 5",
    f"SELECT a.id, pick FROM lots a, LATERAL ({PICK}) p WHERE a.id < 5 AND pick > 1 ORDER BY 1",
    f"SELECT a.id, pick FROM lots a LEFT JOIN LATERAL ({PICK}) p ON pick > 1 "
    "WHERE a.id < 5 AND pick IS NULL ORDER BY 1",
    f"SELECT a.id, pick FROM lots a LEFT JOIN LATERAL ({PICK}) p ON pick > 1 ORDER BY 1 DESC LIMIT 3",
    f"SELECT count(*) FROM lots a, lots c WHERE a.id = c.id AND a.id < 6 AND c.id <> ({PICK})",
    f"SELECT count(*) FROM lots a JOIN lots c ON a.id = c.id AND c.id <> ({PICK}) WHERE a.id < 6",
    f"SELECT count(*) FROM lots a WHERE id IN (SELECT id + 1 FROM lots WHERE id < 5) AND id = ({PICK})",
    f"SELECT * FROM ({PICKS}) s WHERE n < 6 AND pick <> 1 ORDER BY n",
    f"{PICKS} LIMIT 2 OFFSET 3",
    f"{PICKS} ORDER BY bucket DESC, id DESC LIMIT 3 OFFSET 1",
    f"SELECT ({PICK}) FROM lots a ORDER BY id DESC LIMIT 3",
    # These limits and conditions must stay above the subquery.
    f"{PICKS} WHERE id < 6 ORDER BY pick DESC, id LIMIT 2",
    f"SELECT * FROM ({PICKS} LIMIT 5) s WHERE n > 2 ORDER BY n",
    f"SELECT id FROM lots a WHERE id < 8 AND ({PICK}) = 3 ORDER BY id LIMIT 1",
    f"SELECT id FROM lots a JOIN LATERAL ({PICK}) p ON pick = 3 WHERE id < 8 ORDER BY id LIMIT 1",
    f"SELECT c.id FROM lots c LEFT JOIN ({PICKS} WHERE id < 3) s ON n = c.id "
    "WHERE c.id < 5 AND n IS NULL ORDER BY 1",
]


@pytest.fixture(scope="module", autouse=True)
def lots(client):
    client.append("lots", ROWS, create=True)


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_a_random_subquery_runs_only_for_the_remaining_outer_rows(cluster, query):
    reference = duckdb.connect()
    reference.register("lots", ROWS)
    expected = reference.sql(query.replace(PICK, "SELECT a.bucket AS pick")).fetchall()
    result = cluster.run_query(query, "--timeout", "120s")
    assert list(zip(*(column.to_pylist() for column in result.columns), strict=True)) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limit stays above the subquery")
@pytest.mark.parametrize(
    "query", [f"{PICKS} ORDER BY -id LIMIT 3", f"SELECT pick FROM lots a, LATERAL ({PICK}) p LIMIT 3"]
)
def test_a_limit_applies_before_the_outer_rows_are_numbered(cluster, query):
    plan = cluster.explain_query(query)
    assert "fetch=3" in plan[plan.index("wdw=[OuterRow") :]


@pytest.mark.xfail(strict=True, raises=restow.InvalidInputError, reason="the list becomes a subquery")
def test_a_random_row_of_both_sides_is_searched_in_an_outer_join(client):
    rows = "(SELECT id FROM lots WHERE id < 3)"
    condition = "(floor(random()) + a.id, b.id) IN ((1, 1), (1, 2))"
    query = f"SELECT a.id FROM {rows} a LEFT JOIN {rows} b ON {condition}"
    assert len(client.sql(query).to_arrow()) == 4
