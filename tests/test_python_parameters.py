"""Bound parameters, through both planners."""

from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal

import numpy
import pandas
import polars
import pyarrow as pa
import pytest
import restow

TIME = datetime(2026, 1, 2, 3, 4, 5, 678901, UTC)
ROWS = pa.table(
    {
        "id": [0, 1],
        "number": [-7, 2**62],
        "ratio": [0.1, float("nan")],
        "price": [Decimal("-0.05"), Decimal("1200.00")],
        "name": ["it's; -- ?", "b"],
        "digest": [b"\x00\xff", b""],
        "day": [date(2026, 1, 2), date(1969, 1, 1)],
        "ts": [TIME, TIME + timedelta(microseconds=1)],
        "flag": [True, False],
    }
)


@pytest.fixture(scope="module")
def select_ids(client):
    client.append("parameters", ROWS, create=True)

    def select(predicate, parameters):
        # A subquery needs the general planner.
        statements = [
            "SELECT id FROM parameters WHERE {}",
            "SELECT id FROM (SELECT * FROM parameters WHERE {})",
        ]
        direct, general = (client.sql(it.format(predicate), parameters).to_arrow() for it in statements)
        assert sorted(direct["id"].to_pylist()) == sorted(general["id"].to_pylist())
        return sorted(direct["id"].to_pylist())

    return select


@pytest.mark.parametrize("column", ROWS.column_names)
def test_a_value_of_each_type_finds_its_row(select_ids, column):
    for index, scalar in enumerate(ROWS[column]):
        assert select_ids(f"{column} = ?", [scalar.as_py()]) == [index]
        assert select_ids(f"{column} IN ($1)", [[scalar]]) == [index]


def test_other_forms_of_a_value_are_converted(select_ids):
    naive_time = TIME.replace(tzinfo=None)
    zoned_time = TIME.astimezone(timezone(timedelta(hours=5, minutes=30)))
    for time in [naive_time, zoned_time, pandas.Timestamp(TIME), numpy.datetime64(naive_time, "ns")]:
        assert select_ids("ts = ?", [time]) == [0]
    assert select_ids("number = ? AND flag = ?", (numpy.int8(-7), numpy.True_)) == [0]
    assert select_ids("price = ?", [Decimal("12E+2")]) == [1]
    assert select_ids("number = -?", [7]) == [0]
    assert select_ids("id = -?", [-1]) == [1]
    for null in [None, pandas.NaT, numpy.datetime64("NaT")]:
        assert select_ids("ts <> ?", [null]) == []


def test_a_list_binds_to_in(select_ids):
    for items in [[1, 5], {1}, range(1, 20_000), numpy.array([1]), pa.array([1, None]), pandas.Series([1])]:
        assert select_ids("id IN (?)", [items]) == [1]
    assert select_ids("id IN (?)", [[]]) == []
    assert select_ids("id NOT IN (?)", [[]]) == [0, 1]
    assert select_ids("id NOT IN (?)", [[1, None]]) == []


def test_parameters_bind_outside_the_filter(client, select_ids):
    result = client.sql("SELECT id + $2 AS n FROM parameters WHERE id < $2 ORDER BY id LIMIT $1", [1, 10])
    assert result.to_arrow().to_pydict() == {"n": [10]}


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        (None, "takes 1 parameters, but 0"),
        ([1, 2], "takes 1 parameters, but 2"),
        ("a", "parameters is a str"),
        ({"id": 1}, "parameters is a dict"),
        ([object()], "parameter 1 has a value of type object"),
        ([numpy.timedelta64(1, "ns")], "type timedelta64"),
        ([[[1]]], "type list"),
        ([[1]], r"Int64 = List\(Int64\)"),
        ([2**200], "exceeds 128 bits"),
        ([Decimal("NaN")], "finite Decimal"),
    ],
)
def test_invalid_parameters_are_rejected(select_ids, parameters, message):
    with pytest.raises(restow.InvalidInputError, match=message):
        select_ids("id = ?", parameters)


@pytest.mark.parametrize("convert", [pandas.Series.copy, pandas.Series.tolist, pandas.Series.unique])
def test_a_missing_text_in_a_list_matches_no_other_text(client, table_name, convert):
    client.append(table_name, pa.table({"zip": ["01067", "1067", "1067.0"]}), create=True)
    values = convert(pandas.Series(["01067", float("nan")]))
    rows = client.sql(f"SELECT zip FROM {table_name} WHERE zip IN (?)", [values]).to_arrow()
    assert rows[0].to_pylist() == ["01067"]


@pytest.mark.parametrize("dtype", ["str", "object", "category"])
def test_a_column_of_only_missing_texts_matches_no_text(client, table_name, dtype):
    client.append(table_name, pa.table({"code": ["1", "NaN", "nan"]}), create=True)
    codes = pandas.Series([None, None], dtype="str").astype(dtype)
    for values in [codes, codes.unique(), codes.to_numpy()]:
        assert client.sql(f"SELECT * FROM {table_name} WHERE code IN (?)", [values]).to_arrow().num_rows == 0


def test_a_missing_value_in_a_column_of_any_type_is_null(select_ids):
    for column in ["number", "price", "day", "flag"]:
        values = pandas.Series([ROWS[column][1].as_py(), float("nan")], dtype=object)
        for items in [values, values.astype("category")]:
            assert select_ids(f"{column} IN (?)", [items]) == [1]
            assert select_ids(f"{column} NOT IN (?)", [items]) == []


def test_nan_in_a_list_for_floats_is_a_value(select_ids):
    assert select_ids("ratio NOT IN (?)", [[Decimal(5), float("nan")]]) == [0]
    assert select_ids("ratio IN (?)", [numpy.array([numpy.float32(5), float("nan")], object)]) == [1]
    encoded = pandas.arrays.ArrowExtensionArray(pa.array([float("nan")]).dictionary_encode())
    assert select_ids("ratio IN (?)", [encoded]) == [1]
    for floats in [[float("nan")], numpy.array([float("nan")]), polars.Series([float("nan")])]:
        assert select_ids("ratio IN (?)", [floats]) == [1]


@pytest.mark.parametrize("zone", [None, "Asia/Tokyo"])
@pytest.mark.parametrize("start", [-1200, 1_767_225_600 * 10**9])
def test_a_polars_column_keeps_its_nanoseconds(client, table_name, zone, start):
    times = pa.array([start + 200 * index for index in range(9)] + [None], pa.timestamp("ns", zone))
    client.append(table_name, pa.table({"id": range(10), "ts": times}), create=True)
    column = polars.Series(times.take([2, 6, 7, 9]))
    for predicate, parameters in [("IN (?)", [column]), ("IN (?, ?, ?, ?)", column)]:
        result = client.sql(f"SELECT id FROM {table_name} WHERE ts {predicate} ORDER BY id", parameters)
        assert result.to_arrow()[0].to_pylist() == [2, 6, 7]


def test_nan_in_a_row_of_parameters_is_a_value(select_ids):
    values = (1, float("nan"))
    for row in [pandas.Series(values, dtype=object), numpy.rec.fromrecords([values])[0]]:
        assert select_ids("id = ? AND ratio = ?", row) == [1]
    assert select_ids("name = ? AND ratio = ?", pandas.Series(["b", float("nan")])) == [1]


def test_a_missing_text_in_a_row_of_parameters_is_null(client):
    frame = pandas.DataFrame({"name": pandas.Series([None], dtype="str"), "ratio": [2.5]})
    assert client.sql("SELECT ?::TEXT, ?", frame.iloc[0]).to_arrow()[0].to_pylist() == [None]


@pytest.mark.parametrize(
    "source", ["VALUES (?, ?, ?, ?)", "SELECT ?, ?, ?, ?", "VALUES (? || 'x', ?::INT, (?), ?)"]
)
def test_nan_is_inserted_as_null_except_into_a_float(client, source):
    client.sql("CREATE OR REPLACE TABLE missing_values (name TEXT, amount INT, day DATE, ratio DOUBLE)")
    client.sql(f"INSERT INTO missing_values {source}", [numpy.nan] * 4)
    [row] = client.sql("SELECT name, amount, day, isnan(ratio) FROM missing_values").to_arrow().to_pylist()
    assert list(row.values()) == [None, None, None, True]


def test_a_written_nan_keeps_its_text(client):
    query = "SELECT CAST('NaN' AS DOUBLE PRECISION)::TEXT, ?"
    assert client.sql(query, [1]).to_arrow()[0].to_pylist() == ["NaN"]
