"""The gateway's memory limits, its list of running queries, their cancellation, and its metrics."""

import http.client
import itertools
import os
import re
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from cluster import INVALID_INPUT, TIMEOUT_SECONDS, wait_until
from console import get_text, sign_in, start_proxy
from gateway import (
    count_caller_threads,
    count_running_threads,
    create_token,
    encode_field,
    get_root_token,
    list_queries,
    read_peak_bytes,
    revoke_token,
    run_query,
    send_request,
    start_gateway,
)
from pyarrow import flight
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

MEMORY_LIMIT_BYTES = 1 << 30
SMALL_LIMIT_BYTES = 512 << 20
# Without a check, each allocates over 1 GB in one call.
EXPANDING_QUERIES = [
    "SELECT max(cardinality(a)) FROM (SELECT array_agg(n) OVER () a FROM numbers WHERE n < 13000)",
    "SELECT max(length(a)) FROM (SELECT string_agg(lpad(CAST(n AS TEXT), 40), ',') OVER (ORDER BY n) a "
    "FROM numbers WHERE n < 8000)",
    "SELECT max(length(a)) FROM (SELECT first_value(repeat('x', 200000 - n)) OVER (ORDER BY n) a "
    "FROM numbers WHERE n < 8000)",
    "SELECT count(*) FROM (SELECT unnest(generate_series(1, 150000000)))",
    "SELECT cardinality(range(TIMESTAMP '2020-01-01', TIMESTAMP '2025-01-01', INTERVAL '1 second'))",
    "SELECT length(repeat('x', 1500000000))",
    "SELECT repeat('x', 200000) FROM numbers WHERE n < 8000",
    "SELECT replace(lpad('', 400 + n % 2, 'x'), 'x', repeat('y', 400)) FROM numbers WHERE n < 8000",
    "WITH RECURSIVE r AS (SELECT 'a' x UNION ALL SELECT x || x FROM r WHERE length(x) < 1e9) "
    "SELECT count(x) FROM r",
    "SELECT length(string_agg(CAST(n AS TEXT), repeat('x', 130000))) FROM numbers WHERE n < 20000",
    "SELECT cardinality(array_agg(repeat('x', 130000))) FROM numbers WHERE n < 20000",
    "SELECT first_value(repeat('x', 130000)) OVER (ORDER BY n) FROM numbers WHERE n < 20000",
    "SELECT count(*) FROM numbers WHERE n = 1 AND length(repeat(CAST(n AS TEXT), 1500000000)) > 5",
    "SELECT count(*) FROM numbers WHERE n < 20000 AND length(repeat(CAST(n AS TEXT), 60000)) > 5",
]
ENDLESS_QUERIES = [
    "SELECT count(*) FROM numbers a, numbers b WHERE a.n + b.n = -1",
    "SELECT max(a.n + b.n) FROM numbers a, numbers b",
    "SELECT count(*) FROM numbers a JOIN numbers b ON a.n % 2 = b.n % 2 AND a.n + b.n = -1",
    "SELECT * FROM numbers a, numbers b",
]
PIN_QUERIES = """Object.assign(document.getElementById("queries").closest("section").style,
    { position: "fixed", top: `${arguments[0]}px`, zIndex: 2 });
    document.querySelectorAll("#queries td").forEach((cell) => (cell.style.minWidth = "150px"));"""


@pytest.fixture(scope="module")
def gateway(cluster, numbers):
    limits = ["--memory-limit", str(MEMORY_LIMIT_BYTES), "--query-memory-limit", "64MiB"]
    with start_gateway(cluster, "--no-organize", *limits) as running_gateway:
        yield running_gateway


@pytest.fixture
def small_gateway(cluster, numbers):
    with start_gateway(cluster, "--no-organize", "--memory-limit", str(SMALL_LIMIT_BYTES)) as running_gateway:
        yield running_gateway


@pytest.fixture(scope="module")
def notes(client):
    """Creates the table `notes`, with 600 MB of text in 30,000 rows."""
    texts = pa.DictionaryArray.from_arrays(
        [index % 9 for index in range(30_000)], [c * 20_000 for c in "abcdefghi"]
    )
    client.append("notes", pa.table({"id": range(len(texts)), "note": texts}), create=True)


def ingest_rows(gateway, token, table_name, rows):
    """Returns the number of rows, or the error message."""
    try:
        with gateway.connect(token) as connection, connection.cursor() as cursor:
            return cursor.adbc_ingest(table_name, rows, mode="append")
    except Error as error:
        return str(error)


def wait_for_long_query(gateway, token, outcome):
    """Skips the calls that only plan the statement. Each is listed under an id of its own."""

    def find_query():
        assert not outcome.done(), outcome.result()
        queries = list_queries(gateway, token)
        return [query for query in queries if query["seconds"] > 0.5 and query["memory_bytes"] > 0]

    return wait_until(find_query)[0]


def press_cancel(row):
    """Uses the keyboard, because a click misses if the page's other panels load and move the button."""
    row.find_element(By.TAG_NAME, "button").send_keys(Keys.ENTER)


@pytest.mark.parametrize("query", ENDLESS_QUERIES)
def test_only_its_user_or_an_admin_lists_and_cancels_a_query(cluster, gateway, query):
    ada, bob, root = create_token(cluster, "ada"), create_token(cluster, "bob"), get_root_token(cluster)
    with ThreadPoolExecutor() as executor:
        for canceller in [ada, root]:
            outcome = executor.submit(run_query, gateway, ada, query)
            listed = wait_for_long_query(gateway, ada, outcome)
            assert (listed["user"], listed["statement"]) == ("ada", query)
            assert run_query(gateway, bob, "SELECT n % 3 FROM numbers GROUP BY 1") == 3
            assert list_queries(gateway, bob) == []
            path = f"/api/cancel?id={listed['id']}"
            assert send_request(gateway, bob, path, "POST")[0] == 400
            assert send_request(gateway, canceller, path)[0] == 405
            assert send_request(gateway, canceller, path, "POST")[0] == 200
            assert "cancelled the query" in outcome.result(TIMEOUT_SECONDS)
            wait_until(lambda: list_queries(gateway, root) == [] and count_running_threads(gateway) == 0)


def test_the_console_cancels_a_query(cluster, gateway, browser):
    token = create_token(cluster, "eve")
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(run_query, gateway, token, ENDLESS_QUERIES[1])
        wait_for_long_query(gateway, token, outcome)
        browser.get(gateway.console_url)
        browser.find_element(By.ID, "token").send_keys(token + "\n")
        [row] = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#queries tr"))
        assert ENDLESS_QUERIES[1] in row.text
        press_cancel(row)
        assert "cancelled the query" in outcome.result(TIMEOUT_SECONDS)


def test_the_console_loses_no_click_on_cancel(cluster, gateway, browser):
    token = create_token(cluster, "fay")
    with ThreadPoolExecutor() as executor:
        outcomes = [executor.submit(run_query, gateway, token, ENDLESS_QUERIES[1]) for _ in range(3)]
        try:
            wait_until(lambda: sum(query["memory_bytes"] > 0 for query in list_queries(gateway, token)) == 3)
            sign_in(browser, gateway, token)
            buttons = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#queries button"))
            # Only the test moves the buttons: between a press and its release.
            browser.execute_script(PIN_QUERIES, 0)
            ActionChains(browser).click_and_hold(buttons[0]).perform()
            browser.execute_script(PIN_QUERIES, 300)
            ActionChains(browser).release().perform()
            wait_until(lambda: sum(outcome.done() for outcome in outcomes) == 1)
            browser.execute_script("[...arguments].forEach((button) => button.click())", *buttons[1:])
            wait_until(lambda: all(outcome.done() for outcome in outcomes))
            assert all("cancelled the query" in outcome.result() for outcome in outcomes)
        finally:
            revoke_token(cluster, token)


def test_runaway_queries_fail_within_the_memory_limit_and_are_counted(cluster, gateway):
    queries = [
        "SELECT count(*) FROM (SELECT a.n + b.n AS n FROM numbers a, numbers b) x "
        "JOIN (SELECT a.n - b.n AS n FROM numbers a, numbers b) y USING (n)",
        "SELECT cardinality(array_agg(a.n + b.n)) FROM numbers a, numbers b",
        # DataFusion reserves no memory for a window.
        "SELECT max(total) FROM (SELECT sum(a.n) OVER () AS total FROM numbers a, numbers b)",
    ]
    tokens = [create_token(cluster, "greedy") for _ in queries]
    with ThreadPoolExecutor() as executor:
        for outcome in executor.map(lambda token, query: run_query(gateway, token, query), tokens, queries):
            assert "memory" in outcome
    assert read_peak_bytes(gateway) <= MEMORY_LIMIT_BYTES
    assert run_query(gateway, tokens[0], "SELECT * FROM numbers JOIN numbers b USING (n) WHERE n < 9") == 9

    assert send_request(gateway, tokens[0], "/metrics")[0] == 403
    wait_until(lambda: list_queries(gateway, tokens[0]) == [])
    _, metrics = send_request(gateway, get_root_token(cluster), "/metrics")
    pattern = r'restow_gateway_query_duration_seconds_count{outcome="(\w+)",user="greedy"} (\d+)'
    counts = {outcome: int(count) for outcome, count in re.findall(pattern, metrics)}
    assert counts.pop("Ok") == 1 and sum(counts.values()) == len(queries)
    assert f"restow_gateway_memory_limit_bytes {MEMORY_LIMIT_BYTES}" in metrics


@pytest.mark.parametrize("options", [("--memory-limit", "1MiB"), ("--query-memory-limit", "1000TiB")])
def test_an_invalid_limit_is_rejected(cluster, options):
    assert options[0] in cluster.run_command("gateway", *options, expected_code=INVALID_INPUT).stderr.decode()


@pytest.mark.parametrize("query", EXPANDING_QUERIES)
def test_one_call_of_a_function_stays_within_the_memory_limit(cluster, small_gateway, query):
    assert "memory" in run_query(small_gateway, get_root_token(cluster), query)
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def test_one_batch_of_an_unnest_stays_within_the_memory_limit(cluster, small_gateway):
    query = "SELECT repeat('x', 100000 + n), unnest(range(8000)) FROM numbers WHERE n = 1"
    assert run_query(small_gateway, get_root_token(cluster), query) == 8000
    wait_until(lambda: list_queries(small_gateway, get_root_token(cluster)) == [])
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def test_any_of_a_long_range_stays_within_the_memory_limit(cluster, small_gateway):
    query = "SELECT count(*) FROM numbers WHERE n < 2 AND n = ANY(range(0, 2000000))"
    assert run_query(small_gateway, get_root_token(cluster), query) == 1
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def test_a_pattern_for_each_row_stays_within_the_memory_limit(cluster, small_gateway):
    query = "SELECT * FROM numbers WHERE n < 400 AND repeat('a', 50) || n ~ ('\\w{50}' || n)"
    assert run_query(small_gateway, get_root_token(cluster), query) == 400
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def test_similar_to_with_a_pattern_for_each_row_stays_within_the_memory_limit(cluster, small_gateway):
    query = "SELECT * FROM numbers WHERE n < 8000 AND repeat('a', 300) || n SIMILAR TO ('[aé-ÿ]{300}' || n)"
    assert run_query(small_gateway, get_root_token(cluster), query) == 8000
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def test_a_sort_spills_under_a_small_query_limit(cluster, gateway):
    query = "SELECT n, CAST(n * 7919 AS TEXT) FROM numbers ORDER BY n % 1000"
    assert run_query(gateway, get_root_token(cluster), query) == 1_000_000


def test_a_small_gateway_spills_a_sort_of_wide_rows(cluster, client, small_gateway, table_name):
    texts = [f"{index:032}" * 60 for index in range(200_000)]
    client.append(table_name, pa.table({"n": range(len(texts)), "text": texts}), create=True)
    query = f"SELECT * FROM {table_name} ORDER BY n % 1000"
    assert run_query(small_gateway, get_root_token(cluster), query) == len(texts)


def test_many_ingests_stay_within_the_memory_limit(cluster, small_gateway, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (note TEXT)")
    batch = pa.record_batch({"note": [f"{index % 100}" * 50 for index in range(20_000)]})
    token = get_root_token(cluster)
    with ThreadPoolExecutor(48) as executor:
        tables = [pa.Table.from_batches([batch] * 12)] * 48
        outcomes = executor.map(lambda rows: ingest_rows(small_gateway, token, table_name, rows), tables)
        assert set(outcomes) == {12 * len(batch)}
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def open_ingest(flight_client, token, table_name):
    """Returns the writer of an ingest with the column `n`."""
    options = flight.FlightCallOptions(headers=[(b"authorization", f"Bearer {token}".encode())])
    type_url = encode_field(b"\x0a", b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementIngest")
    command = type_url + encode_field(b"\x12", encode_field(b"\x12", table_name.encode()))
    descriptor = flight.FlightDescriptor.for_command(command)
    return flight_client.do_put(descriptor, pa.schema({"n": pa.int64()}), options)[0]


def test_a_token_keeps_its_ingest_limit_while_other_tokens_fill_the_cache(cluster, small_gateway, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (n BIGINT)")
    token, count_query = get_root_token(cluster), f"SELECT count(*) FROM {table_name}"
    with ThreadPoolExecutor(8) as pool:
        other_tokens = list(
            pool.map(lambda index: create_token(cluster, f"evictor{index}", "reader"), range(200))
        )
    with flight.connect(small_gateway.flight_url) as client:
        writers = [open_ingest(client, token, table_name) for _ in range(SMALL_LIMIT_BYTES >> 27)]
        wait_until(lambda: len(list_queries(small_gateway, token)) == len(writers))
        # The cache evicts an entry with several hits only in favor of others with several hits.
        for other_token in other_tokens * 2:
            for _ in range(3):
                list_queries(small_gateway, other_token)
        queued_writer = open_ingest(client, token, table_name)
        queued_writer.write_table(pa.table({"n": [1]}))
        queued_writer.done_writing()
        time.sleep(1)
        early_counts = cluster.fetch_column(count_query)
        for writer in writers:
            writer.done_writing()
        for writer in [*writers, queued_writer]:
            writer.close()
    assert (early_counts, cluster.fetch_column(count_query)) == ([0], [1])


def test_concurrent_first_calls_of_a_token_share_its_threads_and_limits(cluster, small_gateway, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (n BIGINT)")
    token = get_root_token(cluster)
    with flight.connect(small_gateway.flight_url) as client:
        writers = [open_ingest(client, token, table_name) for _ in range(16)]
        wait_until(lambda: len(list_queries(small_gateway, token)) == len(writers))
        thread_count = count_caller_threads(small_gateway)
        for writer in writers:
            writer.done_writing()
        for writer in writers:
            writer.close()
    assert thread_count <= len(os.sched_getaffinity(0))


@pytest.mark.parametrize(
    ("right", "expected_text"), [("reader", "PermissionDenied"), ("appender", "limit is")]
)
def test_an_ingested_row_is_checked_before_it_is_expanded(
    cluster, small_gateway, table_name, right, expected_text
):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (note TEXT)")
    items = pa.DictionaryArray.from_arrays([0] * 1000, ["x" * 1_000_000])
    rows = pa.table({"note": pa.ListArray.from_arrays([0, len(items)], items)})
    assert expected_text in ingest_rows(small_gateway, create_token(cluster, "ada", right), table_name, rows)
    assert read_peak_bytes(small_gateway) <= SMALL_LIMIT_BYTES


def test_an_ingest_is_listed_and_commits_nothing_once_it_is_cancelled(cluster, gateway, table_name):
    cluster.run_command("sql", f"CREATE TABLE {table_name} (n BIGINT)")
    token, batch = get_root_token(cluster), pa.record_batch({"n": [1]})

    def generate_batches():
        yield batch
        [listed] = wait_until(lambda: list_queries(gateway, token))
        assert table_name in listed["statement"]
        assert send_request(gateway, token, f"/api/cancel?id={listed['id']}", "POST")[0] == 200

    rows = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    assert "cancelled the query" in ingest_rows(gateway, token, table_name, rows)
    assert cluster.fetch_column(f"SELECT count(*) FROM {table_name}") == [0]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id + 1, note FROM notes WHERE id >= 0",
        "SELECT id + 1, note FROM notes WHERE id >= 0 LIMIT 2000000",
    ],
)
def test_a_repeated_query_of_wide_rows_is_streamed(cluster, notes, small_gateway, query):
    assert [run_query(small_gateway, get_root_token(cluster), query) for _ in range(2)] == [30_000] * 2


def test_a_few_large_rows_are_sent_in_several_messages(cluster, gateway, table_name):
    cluster.append_rows(table_name, pa.table({"note": ["x" * 3_000_000] * 7 + ["y"] * 1000}))
    assert run_query(gateway, get_root_token(cluster), f"SELECT note FROM {table_name} ORDER BY note") == 1007


def test_public_requests_do_not_keep_a_console_connection_open(cluster, gateway):
    def request_icon(connection):
        try:
            connection.request("GET", "/icon.svg")
            return bool(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            return False

    address = urllib.parse.urlsplit(gateway.console_url).netloc
    anonymous, authenticated = http.client.HTTPConnection(address), http.client.HTTPConnection(address)
    authenticated.request("GET", "/metrics", headers={"Authorization": f"Bearer {get_root_token(cluster)}"})
    authenticated.getresponse().read()
    assert request_icon(anonymous)
    anonymous.auto_open = authenticated.auto_open = False
    deadline = time.monotonic() + 40
    while request_icon(anonymous):
        assert request_icon(authenticated) and time.monotonic() < deadline
        time.sleep(0.5)
    assert request_icon(authenticated)


def test_a_query_is_hidden_from_a_token_of_its_user_that_has_fewer_rights(cluster, gateway, browser):
    owner, peer = create_token(cluster, "kim", "reader:numbers"), create_token(cluster, "kim", "reader")
    stranger = create_token(cluster, "kim", "reader:other")
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(run_query, gateway, owner, ENDLESS_QUERIES[1])
        path = f"/api/cancel?id={wait_for_long_query(gateway, peer, outcome)['id']}"
        try:
            sign_in(browser, gateway, stranger)
            wait_until(lambda: get_text(browser, "queries-summary") or get_text(browser, "queries"))
            assert "numbers" not in browser.page_source
            assert send_request(gateway, stranger, path, "POST")[0] == 400
        finally:
            send_request(gateway, peer, path, "POST")
        assert "cancelled the query" in outcome.result(TIMEOUT_SECONDS)


def test_the_console_cancels_the_right_query_behind_a_load_balancer(cluster, numbers, browser):
    root = get_root_token(cluster)
    with (
        ThreadPoolExecutor() as executor,
        start_gateway(cluster, "--no-organize") as first,
        start_gateway(cluster, "--no-organize") as second,
    ):
        outcomes = []
        for gateway, user in [(first, "ada"), (second, "bob")]:
            outcomes.append(
                executor.submit(run_query, gateway, create_token(cluster, user), ENDLESS_QUERIES[1])
            )
            wait_for_long_query(gateway, root, outcomes[-1])
        # The page lists the first gateway's queries, and its first cancellation reaches the second.
        cancel_targets = itertools.cycle([second, first])
        with start_proxy(lambda path: next(cancel_targets) if "cancel" in path else first) as proxy:
            sign_in(browser, proxy, root)
            [row] = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#queries tr"))
            assert row.text.startswith("ada")
            press_cancel(row)
            wait_until(lambda: any(outcome.done() for outcome in outcomes))
        assert [query["user"] for query in list_queries(second, root)] == ["bob"]
        assert "cancelled the query" in outcomes[0].result(TIMEOUT_SECONDS)


def test_a_change_of_columns_between_planning_and_reading_is_a_conflict(cluster, gateway, table_name):
    cluster.append_rows(table_name, pa.table({"n": [1]}))
    with gateway.connect(get_root_token(cluster)) as connection, connection.cursor() as cursor:
        [partition], _ = cursor.adbc_execute_partitions(f"SELECT * FROM {table_name}")
        cluster.run_command("sql", f"ALTER TABLE {table_name} ADD COLUMN m INT")
        with pytest.raises(Error, match="Conflict: the columns"):
            cursor.adbc_read_partition(partition)
