"""The geography functions equal independent computations, prune, and run on the nodes."""

import math
import random
from fractions import Fraction

import pyarrow as pa
import pytest
from cluster import ACCESS_MODES

EARTH_RADIUS_M = 6_371_008.8
GENERATOR = random.Random(1)
GRID = [(float(lon), float(lat)) for lon in range(-180, 181, 5) for lat in range(-90, 91, 5)]
SCATTERED = [(GENERATOR.uniform(-180, 180), GENERATOR.uniform(-90, 90)) for _ in range(40_000)]
POINTS = GRID + SCATTERED
INVALID_POINTS = [(math.nan, 0.0), (0.0, math.nan), (190.0, 0.0), (0.0, 91.0), (None, 0.0), (0.0, None)]


@pytest.fixture(scope="module")
def points_table(cluster):
    lon, lat = zip(*POINTS, *INVALID_POINTS, strict=True)
    cluster.append_rows("points", pa.table({"id": range(len(lon)), "lon": lon, "lat": lat}))
    cluster.run_command("recluster", "points", "--by", "lat")
    return "points"


@pytest.fixture
def assert_selects(cluster, points_table):
    def check_call(call: str, is_match):
        expected = [index for index, point in enumerate(POINTS) if is_match(*point)]
        assert expected
        for mode in ACCESS_MODES:
            assert cluster.fetch_column(f"SELECT id FROM points WHERE {call} ORDER BY id", *mode) == expected
        verdicts = cluster.fetch_column(f"SELECT {call} FROM points ORDER BY id")
        assert [index for index, verdict in enumerate(verdicts) if verdict] == expected

    return check_call


@pytest.mark.parametrize(
    "box",
    [
        (-10, 35, 30, 60),
        (170, -20, -170, 20),
        (160, 80, 180, 90),
        (-180, -90, -175, 0),
        (-180, -90, 180, 90),
        (5, 5, 5, 5),
    ],
    ids=str,
)
def test_box(assert_selects, box):
    west, south, east, north = box
    width = east - west if west <= east else east - west + 360
    assert_selects(
        f"within_box(lon, lat, {west}, {south}, {east}, {north})",
        lambda lon, lat: (lon - west) % 360 <= width and south <= lat <= north,
    )


def convert_to_vector(lon: float, lat: float) -> tuple[float, float, float]:
    lon, lat = math.radians(lon), math.radians(lat)
    return math.cos(lat) * math.cos(lon), math.cos(lat) * math.sin(lon), math.sin(lat)


@pytest.mark.parametrize(
    "circle",
    [
        (4.5, 52, 900e3),
        (179, -17, 1500e3),
        (-180, 0, 0),
        (33, 90, 0),
        (0, -90, 1200e3),
        (100, 85, 800e3),
        (-170, 70, 2200e3),
        (20, 10, 15_000e3),
        (0, 0, 30_000e3),
    ],
    ids=str,
)
def test_radius(assert_selects, circle):
    center_lon, center_lat, radius_m = circle
    center = convert_to_vector(center_lon, center_lat)

    def is_match(lon, lat):
        chord = math.dist(center, convert_to_vector(lon, lat))
        return 2 * math.asin(min(chord / 2, 1)) * EARTH_RADIUS_M <= radius_m + 1e-6

    assert_selects(f"within_radius(lon, lat, {center_lon}, {center_lat}, {radius_m})", is_match)


def locate_point(ring: list[tuple[int, int]], lon: Fraction, lat: Fraction) -> str:
    """Sums the angles that the edges subtend, after an exact test of the boundary."""
    angle = 0.0
    for (x1, y1), (x2, y2) in zip(ring, ring[1:] + ring[:1], strict=True):
        cross = (x1 - lon) * (y2 - lat) - (x2 - lon) * (y1 - lat)
        dot = (x1 - lon) * (x2 - lon) + (y1 - lat) * (y2 - lat)
        if cross == 0 and dot <= 0:
            return "boundary"
        angle += math.atan2(cross, dot)
    return "inside" if abs(angle) > math.pi else "outside"


@pytest.mark.parametrize(
    "polygons",
    [
        [[[(0, 40), (30, 40), (15, 50), (30, 60), (0, 60), (-10, 50)]]],
        [[[(160, -30), (200, -20), (190, 20), (170, 10)], [(175, -10), (185, -10), (180, 0)]]],
        [[[(-200, 0), (-170, 0), (-180, 30)]]],
        [[[(-180, -90), (180, -90), (180, -70), (0, -60), (-180, -70)]]],
        [[[(170, 80), (180, 80), (180, 90)]], [[(0, 0), (10, 0), (10, 10)]]],
    ],
    ids=["concave", "antimeridian_with_hole", "westward", "polar_cap", "multiple"],
)
def test_polygon(assert_selects, polygons):
    def format_ring(ring):
        return "(" + ", ".join(f"{lon} {lat}" for lon, lat in ring + ring[:1]) + ")"

    def is_in_polygon(rings, lon, lat):
        longitudes, latitudes = zip(*rings[0], strict=True)
        if not (min(longitudes) <= lon <= max(longitudes) and min(latitudes) <= lat <= max(latitudes)):
            return False
        outer, *holes = [locate_point(ring, Fraction(lon), Fraction(lat)) for ring in rings]
        return outer != "outside" and "inside" not in holes

    texts = ["(" + ", ".join(map(format_ring, rings)) + ")" for rings in polygons]
    wkt = f"POLYGON {texts[0]}" if len(texts) == 1 else f"MULTIPOLYGON({', '.join(texts)})"
    assert_selects(
        f"within_polygon(lon, lat, '{wkt}')",
        lambda lon, lat: any(
            is_in_polygon(rings, lon + shift, lat) for rings in polygons for shift in (0, 360, -360)
        ),
    )


@pytest.mark.parametrize(
    "call",
    [
        "within_box(lon, lat, 170, 0, -170, 5)",
        "within_radius(lon, lat, 180, 0, 500 * 1000)",
        "within_polygon(lon, lat, 'POLYGON((170 0, 190 0, 180 5, 170 0))')",
    ],
)
def test_a_call_prunes_and_is_aggregated_on_the_nodes(cluster, points_table, call):
    query = f"SELECT count(*) FROM points WHERE {call}"
    assert cluster.fetch_statistics(query)["rows_scanned"] < len(POINTS) / 2
    plan = cluster.explain_query(query)
    assert "lon >= " in plan and "FilterExec" not in plan and "AggregateExec" not in plan


def test_coordinates_may_have_any_numeric_type(cluster):
    query = "SELECT within_radius(4::INT, 52.1::REAL, 4, 52, 12000),"
    query += " within_box(NULL, 1.5::DECIMAL(3, 1), 0, 0, 2, 2)"
    assert list(cluster.run_query(query).to_pylist()[0].values()) == [True, None]


@pytest.mark.parametrize(
    ("call", "expected_text"),
    [
        ("within_box(lon, lat, 0, 10, 5, 5)", "north"),
        ("within_box(lon, lat, 0, 0, 5)", "west, south, east, north"),
        ("within_radius(lon, lat, 35, 139, 5)", "center_lat"),
        ("within_radius(lon, lat, 0, 0, id)", "constant"),
        ("within_polygon(lon, lat, 'POLYGON((170 0, -170 0, 180 5, 170 0))')", "antimeridian"),
        ("within_polygon(lon, lat, 'POLYGON((0 0, 1 1))')", "3 vertices"),
        ("within_polygon(lon, lat, 'POLYGON((0 0, 1 1, 1 0)')", "expected text"),
    ],
)
def test_invalid_arguments_are_rejected(cluster, points_table, call, expected_text):
    assert expected_text in cluster.get_rejection(f"SELECT id FROM points WHERE {call}")


@pytest.mark.parametrize(
    "call",
    [
        "within_box(lon, lat, 10, 40, 12, 50)",
        "within_radius(lon, lat, 11.5, 48.1, 5000)",
        "within_polygon(lon, lat, 'POLYGON((10 40, 12 40, 12 50, 10 50, 10 40))')",
    ],
)
def test_a_null_coordinate_makes_the_result_null(cluster, call):
    table = call.partition("(")[0] + "_with_nulls"
    points = [
        (11.5, 48.1),
        (30.5, 20.5),
        (None, 48.1),
        (None, 20.5),
        (11.5, None),
        (30.5, None),
        (None, None),
    ]
    lon, lat = zip(*points, strict=True)
    cluster.append_rows(table, pa.table({"id": range(len(points)), "lon": lon, "lat": lat}))
    assert cluster.fetch_column(f"SELECT {call} FROM {table} ORDER BY id") == [True, False, *[None] * 5]
    for condition, expected in [(f"NOT {call}", [1]), (f"({call}) IS NULL", [2, 3, 4, 5, 6]), (call, [0])]:
        for mode in ACCESS_MODES:
            query = f"SELECT id FROM {table} WHERE {condition} ORDER BY id"
            assert cluster.fetch_column(query, *mode) == expected


FENCES = [
    "POLYGON((10 40, 30 40, 30 50, 20 45, 10 50, 10 40))",
    "POLYGON((15 35, 25 35, 25 55, 15 55, 15 35), (18 40, 22 40, 20 45, 18 40))",
    "POLYGON((170 -10, 190 -10, 190 10, 170 10, 170 -10))",
    "POLYGON((-180 0, -170 0, -170 20, -180 20, -180 0))",
    "POLYGON((-180 80, 180 80, 180 90, -180 90, -180 80))",
    "POLYGON((10 40, 30 40, 30 50, 20 45, 10 50, 10 40))",
]


@pytest.fixture(scope="module")
def fences_table(cluster):
    cluster.append_rows("fences", pa.table({"fence_id": range(len(FENCES) + 1), "wkt": [*FENCES, None]}))


@pytest.mark.parametrize("coordinates", ["lon, lat", "lon::REAL, lat::REAL"])
def test_a_column_of_polygons_equals_each_constant(
    client, exchange_client, points_table, fences_table, coordinates
):
    def read_rows(query, connection=client):
        return connection.sql(query).to_arrow().to_pylist()

    constants = " UNION ALL ".join(
        f"SELECT {index} AS fence_id, id FROM points WHERE within_polygon({coordinates}, '{wkt}')"
        for index, wkt in enumerate(FENCES)
    )
    expected = read_rows(f"SELECT * FROM ({constants}) ORDER BY 1, 2")
    assert {row["fence_id"] for row in expected} == set(range(len(FENCES)))
    call = f"within_polygon({coordinates}, wkt)"
    for source in [
        f"points JOIN fences ON {call}",
        f"fences, points WHERE {call}",
        f"points LEFT JOIN fences ON {call} WHERE fence_id IS NOT NULL",
        f"(SELECT fence_id, id, {call} AS is_inside FROM points, fences) WHERE is_inside IS TRUE",
    ]:
        for connection in [client, exchange_client]:
            assert read_rows(f"SELECT fence_id, id FROM {source} ORDER BY 1, 2", connection) == expected, (
                source
            )
    query = f"SELECT id FROM points WHERE EXISTS (SELECT 1 FROM fences WHERE {call}) ORDER BY id"
    assert [row["id"] for row in read_rows(query)] == sorted({row["id"] for row in expected})
    query = "SELECT within_polygon(20, 42, wkt) AS is_inside FROM fences ORDER BY fence_id"
    assert [row["is_inside"] for row in read_rows(query)] == [True, False, False, False, False, True, None]


def test_an_invalid_polygon_in_a_column_is_an_error(cluster, points_table, fences_table):
    query = "SELECT count(*) FROM points JOIN fences ON within_polygon(lon, lat, left(wkt, 20))"
    assert "expected text" in cluster.get_rejection(query)
