"""Runs the queries of one seed on the engines, and reports the differences."""

import re
from collections import Counter
from dataclasses import dataclass, field

from .engines import DuckDB, PostgreSQL, Restow
from .generator import Generator
from .tables import generate_tables

ACCESS_MODES = [{}, {}, {}, {"no_pushdown": True}]
# PostgreSQL cannot run a full join on a constant condition, nor DuckDB some lateral joins.
UNSUPPORTED_JOINS = re.compile("FULL JOIN is only supported with|not supported in LATERAL join conditions")
# DuckDB has internal errors on a few subqueries. Those above this share of a seed's queries are differences.
MAX_ORACLE_ERROR_SHARE = 0.01
ORACLE_ERROR_OUTCOME = "undecided: internal error of duckdb"
STATED_LIMIT = "steps of the plan"


@dataclass
class Report:
    outcome_counts: Counter = field(default_factory=Counter)
    differences: list = field(default_factory=list)


def compare_engines(client, seed, query_count, postgres_connection=None):
    """Each seed has its own tables. Without PostgreSQL, the queries that need it are skipped."""
    tables = generate_tables(seed)
    restow = Restow(client, tables, f"s{seed}_")
    oracles = [DuckDB(tables)] + ([PostgreSQL(tables, postgres_connection)] if postgres_connection else [])
    report = Report()
    for index in range(query_count):
        query, *oracle_queries = [
            Generator(f"{seed}/{index}", engine.dialect, engine.table_prefix).generate_query()
            for engine in [restow, *oracles]
        ]
        deciders = list(zip(oracles, oracle_queries, strict=True))[query.needs_postgres :]
        if not deciders:
            continue
        mode = ACCESS_MODES[index % len(ACCESS_MODES)]
        actual = restow.run_query(query.text, **mode)
        lines = [f"{seed}/{index} {mode}: {query.text}", f"  restow: {actual}"]
        # A repeated query of one table runs on a reused plan.
        repeated = restow.run_query(query.text, **mode)
        if repeated != actual and not repeated.matches(actual, query.is_ordered):
            report.outcome_counts["different"] += 1
            report.differences.append("\n".join([*lines, f"  its second run: {repeated}"]))
            continue
        for oracle, oracle_query in deciders:
            expected = oracle.run_query(oracle_query.text)
            if actual.matches(expected, query.is_ordered):
                outcome = "error" if actual.rows is None else "rows" if actual.rows else "no rows"
                report.outcome_counts[f"same as {oracle.dialect}: {outcome}"] += 1
                break
            lines.append(f"  {oracle.dialect}: {expected}")
        else:
            oracle_error = "" if actual.rows is None else expected.error or ""
            if UNSUPPORTED_JOINS.search(oracle_error):
                report.outcome_counts["undecided"] += 1
            elif (
                oracle_error.startswith("INTERNAL Error")
                and report.outcome_counts[ORACLE_ERROR_OUTCOME] < MAX_ORACLE_ERROR_SHARE * query_count
            ):
                report.outcome_counts[ORACLE_ERROR_OUTCOME] += 1
            elif STATED_LIMIT in (actual.error or ""):
                report.outcome_counts["past a stated limit"] += 1
            else:
                report.outcome_counts["different"] += 1
                report.differences.append("\n".join(lines))
    for name in tables:
        client.sql(f"DROP TABLE {restow.table_prefix}{name}")
    return report
