"""A short run of the differential generator. `python -m differential` makes a long one."""

import pytest
from differential.comparison import ORACLE_ERROR_OUTCOME, compare_engines
from differential.engines import Answer, DuckDB

QUERIES_PER_SEED = 500


@pytest.mark.parametrize("seed", range(2))
def test_random_queries_equal_duckdb(client, seed):
    report = compare_engines(client, seed, QUERIES_PER_SEED)
    assert not report.differences, "\n\n".join(report.differences)
    assert report.outcome_counts["same as duckdb: rows"] > QUERIES_PER_SEED / 3


@pytest.mark.parametrize("seed", [3, 4])
def test_random_queries_equal_duckdb_with_exchanges(exchange_client, seed):
    report = compare_engines(exchange_client, seed, QUERIES_PER_SEED)
    assert not report.differences, "\n\n".join(report.differences)
    assert report.outcome_counts["same as duckdb: rows"] > QUERIES_PER_SEED / 3


def test_frequent_internal_errors_of_duckdb_are_differences(client, monkeypatch):
    monkeypatch.setattr(DuckDB, "run_query", lambda *_: Answer(error="INTERNAL Error: injected"))
    report = compare_engines(client, 2, 20)
    assert report.outcome_counts[ORACLE_ERROR_OUTCOME] == 1
    assert len(report.differences) == report.outcome_counts["different"] > 0
