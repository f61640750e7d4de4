"""Values that other systems pruned or compared wrongly are found through every kind of index."""

import math
from decimal import Decimal

import pyarrow as pa
import pytest
from cluster import ACCESS_MODES
from comparison import assert_same_bits

LAYOUT_COMMANDS = {
    "zones": None,
    "secondary": ("index", "--column", "x"),
    "covering": ("index", "--column", "x", "--include", "id"),
    "reclustered": ("recluster", "--by", "x"),
}


@pytest.fixture(params=LAYOUT_COMMANDS)
def load_values(request, cluster, table_name):
    """Returns a function that appends each array as one block of the column `x`, and then reorganizes."""

    def load_blocks(*blocks: pa.Array):
        first_id = 0
        for block in blocks:
            cluster.append_rows(
                table_name, pa.table({"id": range(first_id, first_id + len(block)), "x": block})
            )
            first_id += len(block)
        if command := LAYOUT_COMMANDS[request.param]:
            cluster.run_command(command[0], table_name, *command[1:])

    return load_blocks


@pytest.fixture
def assert_matches(cluster, table_name):
    """Returns a function that checks the ids that a predicate selects, in both planners and in DataFusion."""

    def check_predicate(predicate: str, expected_ids):
        query = f"SELECT id FROM {table_name} WHERE {predicate}"
        # A filter cannot move below a LIMIT, so DataFusion evaluates it.
        local_query = f"SELECT id FROM (SELECT * FROM {table_name} LIMIT 1000000) WHERE {predicate}"
        for variant, *mode in [(query, *mode) for mode in ACCESS_MODES] + [(f"({query})",), (local_query,)]:
            assert sorted(cluster.fetch_column(variant, *mode)) == list(expected_ids), (variant, mode)

    return check_predicate


@pytest.mark.parametrize("data_type", [pa.float32(), pa.float64()], ids=str)
def test_nan_is_above_every_number(load_values, assert_matches, data_type):
    load_values(pa.array([3, math.nan, 3], data_type), pa.array([3, -math.nan, None], data_type))
    for predicate in [
        "x != 3",
        "x > 10",
        "NOT (x < 10)",
        "x = 'NaN'",
        "x > 1e300",
        "x NOT IN (1, 2, 3, 4, 5)",
    ]:
        assert_matches(predicate, [1, 4])
    assert_matches("x = 3", [0, 2, 3])
    assert_matches("x < 10", [0, 2, 3])


def test_zeros_are_equal_and_keep_their_sign(cluster, table_name, load_values, assert_matches):
    load_values(pa.array([-0.0, -1.0]), pa.array([0.0, 1.0]))
    for predicate in ["x = 0.0", "x = -0.0", "x IN (0.0, 2, 3, 4, 5)", "x >= 0.0 AND x <= -0.0", "-x = x"]:
        assert_matches(predicate, [0, 2])
    assert_matches("x < 0", [1])
    for query in [
        "SELECT x FROM {} WHERE x = 0 ORDER BY x",
        "SELECT nullif(x, 1) x FROM {} WHERE -x = 0 LIMIT 2",
    ]:
        assert_same_bits(cluster.run_query(query.format(table_name)), pa.table({"x": [-0.0, 0.0]}), query)


def test_long_strings_with_a_common_prefix_are_found(load_values, assert_matches):
    values = ["p" * length + "日本" + suffix for length in (62, 63, 64) for suffix in ("a", "b")]
    values.append("\U0010ffff" * 40)
    load_values(*[pa.array([value]) for value in values])
    for index, value in enumerate(values):
        assert_matches(f"x = '{value}'", [index])
    assert_matches(f"x LIKE '{'p' * 63}日%'", [2, 3])
    assert_matches(f"x > '{values[0]}'", [1, 6])


@pytest.mark.parametrize(("unit", "digit_count"), [("ms", 3), ("ns", 9)])
@pytest.mark.parametrize("zone", [None, "Asia/Kolkata"])
def test_the_greatest_timestamp_is_found(load_values, assert_matches, unit, digit_count, zone):
    fraction = "123456789"[:digit_count]
    greatest = 1_767_225_600 * 10**digit_count + int(fraction)
    load_values(pa.array([greatest - 1, greatest], pa.timestamp(unit, zone)))
    for literal in [
        f"'2026-01-01 00:00:00.{fraction}'",
        f"TIMESTAMP '2026-01-01T00:00:00.{fraction}Z'",
        f"TIMESTAMPTZ '2026-01-01 05:30:00.{fraction}+05:30'",
        f"'2025-12-31 19:00:00.{fraction} America/New_York'::TIMESTAMPTZ",
    ]:
        assert_matches(f"x = {literal}", [1])
    assert_matches("x >= '2026-01-01 00:00:00.123456789'", [1] if unit == "ns" else [])
    assert_matches("x < TIMESTAMP '9999-12-31 00:00:00'", [0, 1])


def test_decimal_literals_are_not_rounded(load_values, assert_matches):
    values = ["0.1", "19.99", "12345678901234567890.0000000001", "12345678901234567890.0000000002"]
    load_values(pa.array(map(Decimal, values), pa.decimal128(38, 10)))
    for index, value in enumerate(values):
        assert_matches(f"x = {value}", [index])
    assert_matches("x > 19.98999999999", [1, 2, 3])
    assert_matches("x NOT IN (0.10000000001)", [0, 1, 2, 3])


def test_a_decimal_literal_finds_the_nearest_float32(load_values, assert_matches):
    load_values(pa.array([0.1, 0.2], pa.float32()))
    assert_matches("x = 0.1", [0])
    assert_matches("x > 0.1", [1])


def test_arithmetic_on_narrow_integers_does_not_wrap(cluster, table_name, assert_matches):
    cluster.append_rows(table_name, pa.table({"id": [0, 1], "x": pa.array([1, 2**31 - 1], pa.int32())}))
    assert_matches("x + x > 2", [1])
    assert_matches("x * x > 2", [1])


def test_each_point_is_found_once_after_splits(cluster, table_name, assert_matches):
    longitudes = [-180.0, -170.0, -90.0, -0.0, 0.0, 90.0, 170.0, 180.0, 400.0, math.nan, -math.inf, None]
    latitudes = [-90.0, 0.0, 45.0, 90.0, -100.0, math.nan, None]
    points = [(lon, lat) for lon in longitudes for lat in latitudes] * 200 + [(13.5, 52.5)] * 30_000
    lon, lat = zip(*points, strict=True)
    cluster.append_rows(table_name, pa.table({"id": range(len(points)), "lon": lon, "lat": lat}))
    for box in ["-180,-90,180,90", "170,-90,-170,90", *["13.5,52.5,13.5,52.5"] * 4]:
        cluster.run_command("split", table_name, "--columns", "lon,lat", f"--box={box}")
    for predicate, is_match in {
        "true": lambda lon, lat: True,
        "lon >= 170 OR lon <= -170": lambda lon, lat: lon is not None and not -170 < lon < 170,
        "lon = 0 AND lat = 90": lambda lon, lat: (lon, lat) == (0, 90),
        "lon BETWEEN -180 AND -90 AND lat IS NULL": lambda lon, lat: lon in (-180, -170, -90) and lat is None,
        "lon = 13.5 AND lat = 52.5": lambda lon, lat: lon == 13.5,
    }.items():
        assert_matches(predicate, [index for index, point in enumerate(points) if is_match(*point)])


@pytest.mark.parametrize("layout", LAYOUT_COMMANDS)
def test_an_added_column_is_null_in_old_rows(cluster, table_name, assert_matches, layout):
    cluster.append_rows(table_name, pa.table({"id": [0, 1]}))
    cluster.run_command("sql", f"ALTER TABLE {table_name} ADD COLUMN x BIGINT")
    assert_matches("x IS NULL", [0, 1])
    cluster.append_rows(table_name, pa.table({"id": [2, 3], "x": [5, None]}))
    if command := LAYOUT_COMMANDS[layout]:
        cluster.run_command(command[0], table_name, *command[1:])
    assert_matches("x IS NULL", [0, 1, 3])
    assert_matches("NOT (x <> 5)", [2])
