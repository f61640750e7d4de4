"""What the console's panels show, and how they answer the user, in headless Chromium."""

import math
import os
import random
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pyarrow as pa
import pytest
import restow
from cluster import start_cluster, wait_until
from console import get_text, request_answer, sign_in, start_proxy
from gateway import get_root_token, start_gateway
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

ROW_COUNT = 400_000
QUERY_COUNT = 150
HOT_QUERY = "SELECT count(*) FROM places WHERE x BETWEEN 20 AND 20.5 AND y BETWEEN 70 AND 70.5"
UNIX_SECONDS = 1_767_225_600
RECORD_LABELS = """const fillText = CanvasRenderingContext2D.prototype.fillText;
    window.labels = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
        labels.push([this.textAlign, text]);
        fillText.call(this, text, ...rest);
    };
    dispatchEvent(new Event("resize"));
    CanvasRenderingContext2D.prototype.fillText = fillText;
    return labels"""
COUNT_PIXELS = """const canvas = document.getElementById(arguments[0]);
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const counts = { hot: 0, white: 0, all: data.length / 4 };
    for (let offset = 0; offset < data.length; offset += 4) {
        const [red, , blue, alpha] = data.subarray(offset, offset + 4);
        if (alpha === 255 && red > 200) counts[blue > 250 ? "white" : "hot"]++;
    }
    return counts"""


def generate_points(row_count, seed):
    generator = random.Random(seed)
    return pa.table({name: [generator.uniform(0, 100) for _ in range(row_count)] for name in "xy"})


@pytest.fixture(scope="module")
def gateway(cluster, client):
    """`places` is clustered, has one small hot region, and ends with an unordered append."""
    client.append("places", generate_points(ROW_COUNT, 1), create=True)
    cluster.run_command("recluster", "places", "--by", "x,y")
    client.append("places", generate_points(500, 2))
    for _ in range(QUERY_COUNT):
        client.sql(HOT_QUERY).to_arrow()
    for container in range(3):
        seconds = [UNIX_SECONDS + 1000 * container + row for row in range(600)]
        readings = pa.table({"seconds": seconds, "level": [math.nan, *map(float, range(1, 600))]})
        client.append("readings", readings, create=True, container_rows=600)
    for container, query_count in enumerate([2, 9, 5]):
        for _ in range(query_count):
            client.sql(
                "SELECT level FROM readings WHERE seconds = ?", [UNIX_SECONDS + 1000 * container + 5]
            ).to_arrow()
    with start_gateway(cluster, "--no-organize") as gateway:
        yield gateway


@pytest.fixture
def open_table(cluster, gateway, browser):
    def sign_in_and_select(name):
        sign_in(browser, gateway, get_root_token(cluster))
        wait_until(lambda: get_text(browser, "table-summary"))
        select_option(browser, "table", name)
        wait_until(lambda: get_text(browser, "map-summary"))

    yield sign_in_and_select
    assert [entry for entry in browser.get_log("browser") if entry["source"] == "javascript"] == []


def replace_map_answer(browser, answer):
    """The page's other requests, such as its polls of the running queries, still reach the gateway."""
    script = """const [answer, send] = [arguments[0], window.fetch];
        window.fetch = async (url, options) =>
            url.startsWith("api/map?") ? Response.json(answer) : send(url, options);"""
    browser.execute_script(script, answer)


def select_option(browser, element_id, value):
    Select(browser.find_element(By.ID, element_id)).select_by_value(value)


def click_element(browser, element_id):
    browser.find_element(By.ID, element_id).click()


def list_cells(browser, element_id):
    script = """return Array.from(document.getElementById(arguments[0]).rows,
        (row) => Array.from(row.cells, (cell) => cell.innerText.trim()))"""
    return browser.execute_script(script, element_id)


def read_ticks(browser):
    """Returns the values of the ticks of x and of y. The names of the axes are drawn last."""
    labels = browser.execute_script(RECORD_LABELS)[:-2]
    return [[float(text) for side, text in labels if side == alignment] for alignment in ["center", "right"]]


def measure_hot_share(browser, canvas_id="map"):
    counts = browser.execute_script(COUNT_PIXELS, canvas_id)
    return counts["hot"] / counts["all"]


@contextmanager
def pause_processes(process_ids):
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


@pytest.mark.parametrize("failure", ["gateway", "nodes"])
def test_no_node_stays_ready_after_a_failure(cluster, gateway, browser, open_table, failure):
    open_table("places")
    assert [row[1] for row in list_cells(browser, "nodes")] == ["ready"] * 3
    process_ids = (
        [gateway.process_id] if failure == "gateway" else [pid for _, pid in cluster.list_node_states()]
    )
    with pause_processes(process_ids):
        wait_until(lambda: get_text(browser, "status-error"))
        assert {row[1] for row in list_cells(browser, "nodes")} <= {"unknown", "unreachable"}
        assert browser.find_elements(By.CSS_SELECTOR, ".state.ready") == []
        if failure == "gateway":
            assert int(re.fullmatch(r"Updated (\d+) s ago", get_text(browser, "status-age"))[1]) >= 7
    wait_until(lambda: get_text(browser, "health") == "3 of 3 nodes healthy")


def test_nodes_show_their_free_space_and_scan_rates(cluster, client, browser, open_table):
    open_table("places")
    free, total = (text.split() for text in list_cells(browser, "nodes")[0][9].split(" free of "))
    free_bytes, total_bytes = (float(size) * 1024 ** "BKMGT".index(unit[0]) for size, unit in [free, total])
    usage = shutil.disk_usage(cluster.directory)
    assert free_bytes / total_bytes == pytest.approx(usage.free / usage.total, abs=0.05)

    def scan_and_sum_rates():
        client.sql("SELECT max(n) FROM (SELECT seconds + 1 AS n FROM readings)").to_arrow()
        return sum(float(row[3] or 0) for row in list_cells(browser, "nodes"))

    wait_until(scan_and_sum_rates)


def test_columns_are_listed_and_containers_and_partitions_are_ranked(cluster, browser, open_table):
    cluster.append_rows("indexed_places", generate_points(1000, 3))
    cluster.run_command("global-index", "create", "indexed_places", "--key", "x")
    open_table("readings")
    assert [(name, type.lower()) for name, type in list_cells(browser, "columns")] == [
        ("seconds", "int64"),
        ("level", "float64"),
    ]
    ranking = wait_until(lambda: list_cells(browser, "container-load"))
    assert [row[0] for row in ranking] == ["1", "2", "0"]
    browser.find_element(By.CSS_SELECTOR, "#container-load button").click()
    wait_until(lambda: get_text(browser, "map-summary").startswith("Container 1:"))

    select_option(browser, "table", "indexed_places")
    assert wait_until(lambda: list_cells(browser, "partition-load"))[0][0].endswith(" (x)")


def test_a_global_index_shows_its_state_its_size_and_its_hot_partition(cluster, client, browser, open_table):
    points = generate_points(100_000, 4)
    times = pa.array(range(UNIX_SECONDS, UNIX_SECONDS + len(points)), pa.timestamp("s"))
    client.append("mapped_places", points.append_column("time", times), create=True)
    cluster.run_command("global-index", "create", "mapped_places", "--key", "x,y")
    for _ in range(20):
        client.sql(HOT_QUERY.replace("places", "mapped_places")).to_arrow()
    open_table("mapped_places")
    [[name, state, coverage, size, *_]] = wait_until(lambda: list_cells(browser, "indexes"))
    assert (name, state) == ("0 (x, y)", "serving")
    assert coverage == "1 of 1 containers, 2026-01-01 00:00:00 to 2026-01-02 03:46:39"
    assert size.endswith(" MiB")
    assert "the busiest uses" in get_text(browser, "index-map-caption")
    counts = browser.execute_script(COUNT_PIXELS, "index-map")
    assert 0 < counts["hot"] < counts["all"] / 2


def test_query_counts_do_not_have_the_error_of_the_sample(cluster, client, gateway):
    """Cheap queries after expensive ones are rarely sampled."""
    client.append("counted_places", generate_points(ROW_COUNT, 5), create=True)
    start_time = time.monotonic()
    for limit in [50] * 800 + [0.01] * 800:
        client.sql(
            "SELECT count(*) FROM counted_places WHERE x < ? AND _row_id < ?", [limit, int(limit * 8000)]
        ).to_arrow()
    token = get_root_token(cluster)
    counts = [
        request_answer(gateway, "map", token, table="counted_places", container=0)[1]["map"]["query_count"],
        request_answer(gateway, "load", token, table="counted_places")[1]["containers"][0]["query_count"],
    ]
    decay = 0.5 ** ((time.monotonic() - start_time) / 3600)
    # A hedged page is counted on both nodes.
    assert all(1600 * decay <= count <= 1600 * 1.02 for count in counts), counts


def test_axes_resolve_unix_seconds_and_ignore_a_nan(browser, open_table):
    open_table("readings")
    select_option(browser, "x-axis", "seconds")
    select_option(browser, "y-axis", "level")
    wait_until(lambda: get_text(browser, "map-summary"))
    seconds, levels = read_ticks(browser)
    assert len(set(seconds)) == len(seconds) >= 3
    assert all(0 <= tick - UNIX_SECONDS - 2000 < 600 for tick in seconds)
    assert levels == [100, 200, 300, 400, 500]


def test_ticks_differ_on_every_interval(gateway, browser):
    browser.get(gateway.console_url)
    intervals = [
        (0, 0),
        (-1.7e308, 1.7e308),
        (5e-324, 1e-323),
        (2.0**63, 2.0**63),
        (0.1, 0.1 + 1e-9),
        (-3, 1e15),
    ]
    times = [(1.7e12, 1.7e12 + span) for span in [0, 40, 9e3, 2e5, 1e7, 2e8, 3e8, 1e12]]
    script = """const { Axis } = await import("./axis.js");
        return arguments[0].map(([is_time, min, max]) =>
            new Axis({ is_time }, min, max).listTicks(8).map((tick) => tick.label))"""
    cases = [(False, *map(float, interval)) for interval in intervals] + [
        (True, *interval) for interval in times
    ]
    for case, labels in zip(cases, browser.execute_script(script, cases), strict=True):
        assert len(set(labels)) == len(labels) >= 2 and "NaN" not in str(labels), (case, labels)


def test_a_slow_load_hides_the_previous_map_and_a_reload_keeps_the_selection(gateway, browser, open_table):
    open_table("readings")
    with pause_processes([gateway.process_id]):
        select_option(browser, "container", "1")
        assert not browser.find_element(By.ID, "map").is_displayed()
    wait_until(lambda: get_text(browser, "map-summary").startswith("Container 1:"))
    select_option(browser, "x-axis", "level")
    select_option(browser, "y-axis", "level")
    browser.refresh()
    assert wait_until(lambda: get_text(browser, "map-summary")).startswith("Container 1:")
    values = [
        browser.find_element(By.ID, name).get_property("value") for name in ["table", "x-axis", "y-axis"]
    ]
    assert values == ["readings", "level", "level"]


def test_the_hot_region_stands_out_beside_an_unordered_append_and_can_be_enlarged(browser, open_table):
    open_table("places")
    assert int(re.search(r"about (\d+) recent", get_text(browser, "max-heat"))[1]) == pytest.approx(
        QUERY_COUNT, rel=0.05
    )
    hot_share = measure_hot_share(browser)
    assert 0 < hot_share < 0.06
    whole_ticks = read_ticks(browser)

    click_element(browser, "zoom-hottest")
    assert measure_hot_share(browser) > 1.5 * hot_share
    click_element(browser, "zoom-reset")
    assert read_ticks(browser) == whole_ticks
    canvas = browser.find_element(By.ID, "map")
    ActionChains(browser).move_to_element(canvas).click_and_hold().move_by_offset(80, -60).release().perform()
    assert all(40 < tick < 70 for ticks in read_ticks(browser) for tick in ticks)
    for _ in range(3):
        click_element(browser, "zoom-out")
    assert read_ticks(browser) == whole_ticks


def test_a_hot_zone_of_one_pixel_gets_a_ring(cluster, gateway, browser, open_table):
    open_table("places")
    answer = request_answer(gateway, "map", get_root_token(cluster), table="places", container=0)[1]
    for zone in answer["map"]["zones"]:
        zone["heat"] = 0
    answer["map"]["zones"].append({"bounds": [[50, 50.01], [50, 50.01]], "row_count": 1024, "heat": 100})
    assert browser.execute_script(COUNT_PIXELS, "map")["white"] == 0
    replace_map_answer(browser, answer)
    browser.execute_script("document.getElementById('x-axis').dispatchEvent(new Event('change'))")
    wait_until(lambda: browser.execute_script(COUNT_PIXELS, "map")["white"] > 50)


def test_an_unordered_container_is_hot_everywhere(client, browser, open_table):
    client.append("unordered_places", generate_points(ROW_COUNT, 4), create=True)
    client.sql(HOT_QUERY.replace("places", "unordered_places")).to_arrow()
    open_table("unordered_places")
    assert measure_hot_share(browser) > 0.5


def test_a_commit_is_shown_before_and_after(browser, open_table):
    open_table("places")
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#timeline button"))[0].click()
    wait_until(lambda: get_text(browser, "before"))
    assert measure_hot_share(browser, "map-before") > 0.5 > 0.06 > measure_hot_share(browser) > 0
    click_element(browser, "show-current")
    wait_until(lambda: get_text(browser, "map-summary"))
    assert not get_text(browser, "before")


def test_a_phone_shows_a_zone_after_a_tap(browser, open_table):
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 2, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    open_table("places")
    assert browser.execute_script("return document.documentElement.scrollWidth") == 390
    point = browser.execute_script("""const canvas = document.getElementById("map");
        canvas.scrollIntoView({ block: "center" });
        const { x, y, width, height } = canvas.getBoundingClientRect();
        return { x: x + width / 2, y: y + height / 2 }""")
    for event_type, points in [("touchStart", [point]), ("touchEnd", [])]:
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": event_type, "touchPoints": points})
    assert "rows, heat" in wait_until(lambda: get_text(browser, "map-tooltip"))


def test_a_token_with_other_characters_is_rejected_at_sign_in(gateway, browser):
    sign_in(browser, gateway, "restow_1_ключ")
    assert "ASCII" in wait_until(lambda: get_text(browser, "sign-in-error"))
    assert browser.get_log("browser") == []


def test_appends_and_merges_do_not_displace_a_reorganization(tmp_path, browser):
    (tmp_path / "cluster").mkdir()
    with (
        start_cluster(tmp_path / "cluster", merges=True) as cluster,
        restow.connect(cluster.cluster_file, organize=False) as client,
        start_gateway(cluster, "--no-organize") as gateway,
    ):
        client.append("places", generate_points(10_000, 1), create=True)
        cluster.run_command("recluster", "places", "--by", "x,y")
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda seed: client.append("places", generate_points(1, seed)), range(1050)))
        sign_in(browser, gateway, get_root_token(cluster))
        assert "recluster" in wait_until(lambda: get_text(browser, "timeline"))
        assert "small blocks" not in get_text(browser, "timeline")
        click_element(browser, "show-merges")
        assert "small blocks" in get_text(browser, "timeline")


def test_the_hottest_zone_is_hot_even_if_it_is_sparse(cluster, gateway, browser, open_table):
    open_table("places")
    answer = request_answer(gateway, "map", get_root_token(cluster), table="places", container=0)[1]
    answer["map"]["zones"] = [
        {"bounds": [[0, 10], [0, 10]], "row_count": 3_000_000, "heat": 206},
        {"bounds": [[0, 100], [95, 100]], "row_count": 3_000_000, "heat": 0},
        {"bounds": [[70, 80], [30, 40]], "row_count": 46, "heat": 997},
    ]
    replace_map_answer(browser, answer)
    browser.execute_script("document.getElementById('x-axis').dispatchEvent(new Event('change'))")
    wait_until(lambda: "3 zones" in get_text(browser, "map-summary"))
    assert get_text(browser, "max-heat").startswith("997 of")
    click_element(browser, "zoom-hottest")
    x_ticks, y_ticks = read_ticks(browser)
    assert min(x_ticks) >= 50 and min(y_ticks) >= 10 and measure_hot_share(browser) > 0.02


def test_a_change_of_a_global_index_is_listed(cluster, browser, table_name, open_table):
    cluster.append_rows(table_name, generate_points(1000, 3))
    cluster.run_command("global-index", "create", table_name, "--key", "x")
    open_table(table_name)
    wait_until(lambda: get_text(browser, "timeline") or get_text(browser, "timeline-summary"))
    assert "global indexes" in get_text(browser, "timeline")


def test_an_expired_container_leaves_the_load(cluster, client, gateway, table_name):
    def list_ranked_containers():
        answer = request_answer(gateway, "load", get_root_token(cluster), table=table_name)[1]
        return [load["container"] for load in answer["containers"]]

    client.append(table_name, generate_points(600, 1), create=True, container_rows=600)
    client.append(table_name, generate_points(10, 2))
    client.sql(f"SELECT max(y) FROM {table_name} WHERE x < 50").to_arrow()
    assert 0 in list_ranked_containers()
    client.sql(f"ALTER TABLE {table_name} SET (retention = '1s')")
    query = f"SELECT count(*) FROM {table_name}"
    wait_until(lambda: cluster.fetch_column(query)[0] < 600)
    assert 0 not in list_ranked_containers()


def test_the_load_is_marked_as_partial_without_a_node(cluster, browser, open_table):
    open_table("readings")
    assert wait_until(lambda: list_cells(browser, "container-load"))[0][2] == "≈600"
    assert get_text(browser, "load-summary") == ""
    with pause_processes([cluster.list_node_states()[2][1]]):
        click_element(browser, "refresh")
        assert wait_until(lambda: get_text(browser, "load-summary")).startswith("Partial")


def test_an_axis_without_values_keeps_the_counts_of_the_container(client, browser, table_name, open_table):
    client.append(table_name, pa.table({"a": [1.0], "b": pa.nulls(1, pa.float64())}), create=True)
    open_table(table_name)
    assert "1 block · 1 zone (1 not drawn" in get_text(browser, "map-summary")


def test_a_tooltip_has_exact_bounds_and_names_the_time_zone(client, browser, table_name, open_table):
    times = pa.array([UNIX_SECONDS + 1, UNIX_SECONDS + 10**7], pa.timestamp("s", "Asia/Tokyo"))
    client.append(table_name, pa.table({"id": [1234567, 9876543], "time": times}), create=True)
    open_table(table_name)
    ActionChains(browser).move_to_element(browser.find_element(By.ID, "map")).perform()
    tooltip = wait_until(lambda: get_text(browser, "map-tooltip"))
    assert "id: 1234567 to 9876543" in tooltip and "time (UTC): 2026-01-01 00:00:01" in tooltip


def test_a_replaced_table_is_not_compared_and_a_renamed_one_is_reported(
    cluster, browser, table_name, open_table
):
    def recluster_table():
        cluster.run_command("recluster", table_name, "--by", "x,y")

    cluster.append_rows(table_name, generate_points(5000, 1))
    recluster_table()
    open_table(table_name)
    button = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#timeline button"))[0]
    cluster.run_command("sql", f"CREATE OR REPLACE TABLE {table_name} AS SELECT * FROM {table_name}")
    recluster_table()
    button.click()
    wait_until(lambda: get_text(browser, "map-error") or get_text(browser, "before"))
    assert "has been replaced" in get_text(browser, "map-error")
    click_element(browser, "refresh")
    wait_until(lambda: get_text(browser, "map-summary"))
    assert not get_text(browser, "comparison")

    summary = get_text(browser, "table-summary")
    cluster.run_command("sql", f"ALTER TABLE {table_name} RENAME TO {table_name}_renamed")
    wait_until(lambda: get_text(browser, "table-summary") not in ("", summary))
    assert "renamed or dropped" in get_text(browser, "table-summary")


def test_an_error_of_a_proxy_is_reported_with_its_status(cluster, gateway, browser):
    with start_proxy(lambda path: None if path.startswith("/api/") else gateway) as proxy:
        sign_in(browser, proxy, get_root_token(cluster))
        assert "HTTP status 502" in wait_until(lambda: get_text(browser, "status-error"))


def test_an_empty_cluster_and_an_expired_version_have_true_messages(tmp_path, browser):
    (tmp_path / "cluster").mkdir()
    with (
        start_cluster(tmp_path / "cluster", extra_options=("--version-retention", "1s")) as cluster,
        start_gateway(cluster, "--no-organize") as gateway,
    ):
        token = get_root_token(cluster)
        sign_in(browser, gateway, token)
        assert wait_until(lambda: get_text(browser, "table-summary")).startswith("There is no table")
        cluster.append_rows("places", generate_points(5000, 1))
        cluster.run_command("recluster", "places", "--by", "x,y")
        wait_until(
            lambda: request_answer(gateway, "map", token, table="places", container=0, version=1)[0] != 200
        )
        browser.refresh()
        wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#timeline button"))[0].click()
        assert "past the version retention" in wait_until(lambda: get_text(browser, "map-error"))


def test_no_dead_node_needs_scrolling_on_a_laptop(tmp_path, browser):
    (tmp_path / "cluster").mkdir()
    browser.set_window_size(1280, 900)
    script = """const list = document.getElementById("nodes").closest(".scroll").getBoundingClientRect();
        return Array.from(document.querySelectorAll("#nodes .unreachable"), (cell) => {
            const row = cell.parentElement.getBoundingClientRect();
            return row.bottom <= list.bottom && row.right <= list.right + 1;
        })"""
    with start_cluster(tmp_path / "cluster", node_count=7) as cluster, start_gateway(cluster) as gateway:
        for _, process_id in cluster.list_node_states()[1:]:
            os.kill(process_id, signal.SIGKILL)
        sign_in(browser, gateway, get_root_token(cluster))
        assert wait_until(lambda: browser.execute_script(script)) == [True] * 6


def test_a_phone_shows_all_load_figures(browser, open_table):
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 2, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    open_table("readings")
    wait_until(lambda: list_cells(browser, "container-load"))
    script = """const list = document.getElementById(arguments[0]).closest(".scroll");
        return list.scrollWidth - list.clientWidth"""
    assert [browser.execute_script(script, name) for name in ["container-load", "nodes"]] == [0, 0]
    headings = browser.execute_script('return document.querySelector(".nodes thead").innerText').split()
    assert headings == ["Node", "State", "Scans/s", "Busy", "cores", "Queued", "scans", "Queue", "delay"]
