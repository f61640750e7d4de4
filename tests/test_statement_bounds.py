"""No statement within the size limits aborts a process or occupies a thread after its end."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import INVALID_INPUT, TIMEOUT_SECONDS, wait_until
from gateway import (
    count_running_threads,
    create_token,
    get_root_token,
    list_queries,
    revoke_token,
    run_query,
    start_gateway,
)


def nest_text(template, depth, innermost):
    prefix, suffix = template.split("@")
    return prefix * depth + innermost + suffix * depth


def chain_queries(expression, length):
    steps = "".join(f", t{index + 1} AS (SELECT {expression} AS x FROM t{index})" for index in range(length))
    return f"WITH t0 AS (SELECT n AS x FROM numbers WHERE n = 1){steps} SELECT x FROM t{length}"


LONG_LIST = ",".join(["n"] * 200_000)
# The name of each case, its statement, and a part of its error.
REJECTED_STATEMENTS = {
    "create_with_unions": ("CREATE TABLE copy AS VALUES (1)" + " UNION VALUES (1)" * 4000, "set operations"),
    "create_with_operators": ("CREATE TABLE copy AS SELECT 1" + "+1" * 8000, "nested operators"),
    "column_default": ("CREATE TABLE copy (a INT DEFAULT 1" + "+1" * 8000 + ")", "unsupported option"),
    "table_option": ("CREATE TABLE copy (a INT) WITH (retention = 1" + "+1" * 8000 + ")", "retention is"),
    "cached_template": ("SELECT n" + "+n" * 4000 + " FROM numbers WHERE n > 1", "nested operators"),
    "field_accesses": ("SELECT n" + ".a" * 4000 + " FROM numbers", "nested"),
    "row_pattern": (
        f"SELECT 1 FROM numbers MATCH_RECOGNIZE(PATTERN({nest_text('(@)', 100_000, 'a')}) DEFINE a AS true)",
        "nested",
    ),
    "type_in_string": (f"SELECT arrow_cast(NULL, '{nest_text('List(@)', 2000, 'Int8')}')", "nested types"),
    "deep_type": (chain_queries(nest_text("[@]", 10, "x"), 90), "levels deep"),
    "doubling_type": (chain_queries("struct(x, x)", 30), "nested fields"),
    "fixed_size_type": ("SELECT CAST(NULL AS INT[2000000000][2000000000])", "fixed size"),
    "fixed_size_binary": ("SELECT arrow_cast(NULL, 'FixedSizeBinary(2000000000)') IS NULL", "fixed size"),
    "parser_backtracking": ("SELECT " + nest_text("position(@, 'b')", 40, "'a'"), "too deeply to parse"),
    "function_aliases": (f"SELECT {nest_text('pow(@, 1)', 45, 'n')} FROM numbers", "aliases"),
    "maps": (f"SELECT {nest_text('map([1], [@])', 22, 'n')} FROM numbers", "calls of map"),
    "arguments": (f"SELECT greatest({LONG_LIST}) FROM numbers", "arguments in a call"),
    "window_keys": (f"SELECT rank() OVER (PARTITION BY {LONG_LIST}) FROM numbers", "32768 expressions"),
    "copied_constant": ("SELECT string_agg('a', repeat('x', 1000000)) FROM numbers", "constant arguments"),
    "quadratic_function": (
        "SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))",
        "steps for one row",
    ),
}
# One poll of each takes many minutes: the first while it is planned, the second for its first batch.
LONG_COMPUTATIONS = [
    "SELECT "
    + ", ".join(f"levenshtein(repeat('a', 10000), repeat('b', {10000 + index}))" for index in range(1000)),
    "SELECT max(levenshtein(repeat('a', 10000), lpad(CAST(a.n AS TEXT), 10000))) "
    "FROM numbers a, (VALUES (1), (2))",
    "SELECT median(n) OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM numbers",
    "SELECT count(*) FROM numbers WHERE levenshtein(repeat('a', 10000), lpad(CAST(n AS TEXT), 10000)) < 0",
]
PYTHON_PROGRAM = """import restow, sys
try:
    restow.connect(sys.argv[1], organize=False).sql(sys.stdin.read()).to_arrow()
except restow.InvalidInputError as error:
    print(error, file=sys.stderr)
    sys.exit(2)"""


@pytest.fixture(scope="module")
def gateway(cluster, numbers):
    with start_gateway(cluster, "--no-organize") as running_gateway:
        yield running_gateway


@pytest.mark.parametrize("name", REJECTED_STATEMENTS)
def test_every_client_rejects_the_statement(cluster, gateway, name):
    statement, expected_text = REJECTED_STATEMENTS[name]
    python_command = [sys.executable, "-c", PYTHON_PROGRAM, cluster.cluster_file]
    for command in [cluster.build_command("sql"), python_command]:
        result = subprocess.run(
            command, input=statement, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        assert result.returncode == INVALID_INPUT and expected_text in result.stderr, result.stderr[:500]
    token = create_token(cluster, "ada", "reader:numbers")
    assert expected_text in run_query(gateway, token, statement)
    assert run_query(gateway, token, "SELECT 1") == 1


@pytest.mark.parametrize("statement", LONG_COMPUTATIONS, ids=["planning", "batch", "window", "local_page"])
@pytest.mark.parametrize("ending", ["revocation", "disconnection"])
def test_a_long_computation_is_listed_and_ends_with_its_caller(cluster, gateway, statement, ending):
    token, root = create_token(cluster, "ada", "reader:numbers"), get_root_token(cluster)
    timeouts = {f"adbc.flight.sql.rpc.timeout_seconds.{call}": "5" for call in ["query", "fetch", "update"]}
    with ThreadPoolExecutor() as executor:
        options = timeouts if ending == "disconnection" else {}
        outcome = executor.submit(run_query, gateway, token, statement, **options)
        wait_until(lambda: [query for query in list_queries(gateway, root) if query["seconds"] > 0.5])
        if ending == "revocation":
            revoke_token(cluster, token)
        assert isinstance(outcome.result(TIMEOUT_SECONDS), str)
    wait_until(lambda: list_queries(gateway, root) == [] and count_running_threads(gateway) == 0)


@pytest.mark.parametrize(
    "call", ["regexp_count(@)", "regexp_instr(@, 1, 4000000)", "regexp_replace(@, 'c', 'g')"]
)
def test_a_search_for_all_matches_ends_with_its_token(cluster, numbers, call):
    token, root = create_token(cluster, "ada", "reader:numbers"), get_root_token(cluster)
    statement = "SELECT " + call.replace("@", "repeat('a', 5000000), 'a.*b|a'")
    with ThreadPoolExecutor() as executor, start_gateway(cluster, "--no-organize") as gateway:
        executor.submit(run_query, gateway, token, statement)
        wait_until(lambda: [query for query in list_queries(gateway, root) if query["seconds"] > 2])
        revoke_token(cluster, token)
        wait_until(lambda: list_queries(gateway, root) == [] and count_running_threads(gateway) == 0)
