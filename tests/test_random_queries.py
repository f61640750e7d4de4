"""Seeded random queries equal an independent engine's answers, in every layout and access mode."""

import os

import pytest
from cluster import ACCESS_MODES
from comparison import assert_same_bits, assert_same_values
from random_queries import QueryGenerator

SEEDS = range(int(os.environ.get("RESTOW_TEST_SEEDS", "4")))
QUERIES_PER_SEED = 15


@pytest.mark.parametrize("is_simple", [True, False])
@pytest.mark.parametrize("seed", SEEDS)
def test_answers_equal_the_independent_engine(cluster, layouts, sample_rows, oracle, seed, is_simple):
    generator = QueryGenerator(sample_rows, seed, is_simple)
    for _ in range(QUERIES_PER_SEED):
        query = generator.generate_query()
        expected = oracle.sql(query.oracle_text.format(table="sample")).to_arrow_table()
        for layout in layouts:
            text = query.text.format(table=layout)
            for mode in [(), generator.random.choice(ACCESS_MODES[1:])]:
                actual = cluster.run_query(text, *mode)
                assert_same_values(actual, expected, f"{text} {mode}", query.is_ordered)


@pytest.mark.parametrize("seed", SEEDS)
def test_both_planners_give_the_same_names_types_and_bits(cluster, layouts, sample_rows, seed):
    generator = QueryGenerator(sample_rows, 1000 + seed, is_simple=True)
    for _ in range(2 * QUERIES_PER_SEED):
        query = generator.generate_query()
        text = query.text.format(table=generator.random.choice(layouts))
        # The direct planner declines a query in parentheses.
        variants = {"direct": text, "general": f"({text})"}
        results = []
        for planner, variant in variants.items():
            assert cluster.explain_query(f"ANALYZE {variant}").startswith(f"Planner: {planner}"), variant
            result = cluster.run_query(variant)
            if not query.is_ordered:
                result = result.sort_by([(name, "ascending") for name in result.column_names])
            results.append(result)
        assert_same_bits(*results, text)
