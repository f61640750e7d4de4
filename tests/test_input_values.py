"""Appends store the given values, and output has the stored ones, or else the operation is rejected."""

import collections
import datetime
import gzip
import io
import subprocess
import sys
from decimal import Decimal

import numpy
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as parquet
import pytest
import restow
from cluster import INVALID_INPUT, TIMEOUT_SECONDS

INFINITE_DATE = pa.array([2**31 - 1], pa.date32())


def encode_parquet(rows):
    buffer = io.BytesIO()
    parquet.write_table(rows, buffer)
    return buffer.getvalue()


def encode_arrow_file(rows):
    buffer = io.BytesIO()
    with pa.ipc.new_file(buffer, rows.schema) as writer:
        writer.write_table(rows)
    return buffer.getvalue()


@pytest.fixture
def load_files(cluster, tmp_path):
    """Returns a function that appends a directory or a file, and returns the columns and stderr."""

    def append_files(files, *options, columns=None, path=None, expected_code=0):
        name = f"values_{next(cluster.file_numbers)}"
        path = path or ("." if isinstance(files, dict) else "rows")
        for file_name, contents in (files if isinstance(files, dict) else {"rows": files}).items():
            (tmp_path / name / file_name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name / file_name).write_bytes(
                contents.encode() if isinstance(contents, str) else contents
            )
        if columns:
            cluster.run_command("sql", f"CREATE TABLE {name} ({columns})")
        arguments = ("append", name, tmp_path / name / path, "--create", "--id", "load", *options)
        message = cluster.run_command(*arguments, expected_code=expected_code).stderr.decode()
        if expected_code == 0:
            # The retry finds an existing table, and fails unless it reads the same rows.
            cluster.run_command(*arguments)
        elif name not in cluster.fetch_column("SHOW TABLES"):
            return None, message
        rows = cluster.run_query(f"SELECT * FROM {name} ORDER BY _row_id")
        assert expected_code == 0 or len(rows) == 0
        return rows.to_pydict(), message

    return append_files


@pytest.mark.parametrize("columns", [None, "id BIGINT, weight DOUBLE"])
def test_every_chunk_of_a_file_has_one_decimal_mark(load_files, columns):
    text = "id\tweight\n0\t12,5\n" + "1000000\t1.234\n" * 500_000
    assert collections.Counter(load_files(text, columns=columns)[0]["weight"]) == {12.5: 1, 1234: 500_000}


@pytest.mark.parametrize("columns", [None, "weight DOUBLE, day DATE"])
def test_every_file_of_a_directory_has_the_same_conventions(load_files, columns):
    proof, ambiguous = "weight\tday\n1.234,5\t13/04/2026\n", "Weight\tday\n1.234\t03/04/2026\n"
    rows, _ = load_files({"a": proof, "b": gzip.compress(ambiguous.encode())}, columns=columns)
    assert rows == {"weight": [1234.5, 1234], "day": [datetime.date(2026, 4, day) for day in (13, 3)]}
    rows, message = load_files({"a": ambiguous, "b": proof}, columns=columns, expected_code=INVALID_INPUT)
    assert "b: line 2" in message and "--decimal-mark" in message and (columns or rows is None)


@pytest.mark.parametrize("columns", [None, "id BIGINT, tonnes DOUBLE"])
@pytest.mark.parametrize("names", ["ab", "ba"])
def test_a_file_of_another_locale_proves_no_decimal_mark(load_files, columns, names):
    def load_pair(comma_value, point_value, **options):
        texts = [f"id;tonnes\n1;{comma_value}\n", f"id,tonnes\n2,{point_value}\n"]
        return load_files(dict(zip(names, texts, strict=True)), columns=columns, **options)

    for values in [
        ("1,5", "1.500"),
        ("1.500", "2.5"),
        ("1,5", '"1,500"'),
        ("1,234", '"1,234,567"'),
        ("1.234.567", "1.234"),
    ]:
        assert "different delimiters" in load_pair(*values, expected_code=INVALID_INPUT)[1]
    assert sorted(load_pair("1.234,5", "2.5")[0]["tonnes"]) == [2.5, 1234.5]
    assert sorted(load_pair("7", "1.500")[0]["tonnes"]) == [1.5, 7]


@pytest.mark.parametrize("columns", [None, "price DOUBLE, weight DOUBLE"])
@pytest.mark.parametrize("text", ["price\tweight\n2,50\t1.234\n", 'price,weight\n"2,50",1.234\n'])
def test_a_decimal_comma_makes_the_points_of_other_columns_ambiguous(load_files, columns, text):
    assert "--decimal-mark" in load_files(text, columns=columns, expected_code=INVALID_INPUT)[1]
    assert load_files(text, "--decimal-mark", "comma", columns=columns)[0]["weight"] == [1234]
    load_files(text, columns="price TEXT, weight DOUBLE", expected_code=INVALID_INPUT)
    rows, _ = load_files(text, "--decimal-mark", "point", columns="price TEXT, weight DOUBLE")
    assert rows["weight"] == [1.234]


@pytest.mark.parametrize("columns", [None, "price DOUBLE, weight DOUBLE"])
def test_a_decimal_comma_in_a_later_chunk_makes_points_ambiguous(load_files, columns):
    text = "price\tweight\n" + "2\t1.234\n" * 300_000 + "2,50\t7\n"
    assert "--decimal-mark" in load_files(text, columns=columns, expected_code=INVALID_INPUT)[1]
    assert load_files(text + "3\t0.5\n", columns=columns)[0]["weight"][0] == 1.234


@pytest.mark.parametrize("columns", [None, "price TEXT, weight DOUBLE"])
@pytest.mark.parametrize(
    "prices",
    [
        ["1,5", "2,5", "k.A."],
        ["k.A."] * 300 + ["1,5"],
        ["1.234", "k.A.", "2,5"],
        ["1.234.567"] * 2 + ["k.A."],
    ],
    ids=["one word", "one number", "late proof", "groups"],
)
def test_decimal_commas_beside_a_word_make_points_ambiguous(load_files, columns, prices):
    text = "price\tweight\n" + "".join(f"{price}\t1.234\n" for price in prices)
    assert "--decimal-mark" in load_files(text, columns=columns, expected_code=INVALID_INPUT)[1]
    rows, _ = load_files(text, "--decimal-mark", "comma", columns=columns)
    assert rows == {"price": prices, "weight": [1234] * len(prices)}


@pytest.mark.parametrize("columns", [None, "price TEXT, weight DOUBLE"])
@pytest.mark.parametrize("price", ["1,5 €", "+1,5%", "-€1.234,50", "EUR 1,50", "R$ 1,50", "1,5\u00a0kg"])
def test_a_decimal_comma_with_a_unit_makes_points_ambiguous(load_files, columns, price):
    text = f"price\tweight\n{price}\t1.234\n"
    assert "--decimal-mark" in load_files(text, columns=columns, expected_code=INVALID_INPUT)[1]
    rows, _ = load_files(text, "--decimal-mark", "comma", columns=columns)
    assert rows == {"price": [price], "weight": [1234]}


@pytest.mark.parametrize("columns", [None, "note TEXT, weight DOUBLE"])
def test_other_text_with_a_comma_does_not_make_points_ambiguous(load_files, columns):
    notes = ["$1,234", "$1,234.50", "1,234 kg", "[1,2]", "1,2 Main Street", "rooms 1,2", "a,b", ",", "€,"]
    text = "note\tweight\n" + "".join(f"{note}\t1.234\n" for note in notes)
    assert load_files(text, columns=columns)[0] == {"note": notes, "weight": [1.234] * len(notes)}


def test_addresses_do_not_make_points_ambiguous(load_files):
    assert load_files("host,seconds\n192.168.100.200,1.234\n10.0.0.1,2.500\n")[0]["seconds"] == [1.234, 2.5]


def test_a_later_comma_does_not_turn_decimal_points_into_thousands(load_files):
    load_files("weight,id\n" + "1.234,1\n" * 100 + '"2,5",2\n', expected_code=INVALID_INPUT)
    assert load_files('weight,ids\n1.234,"1,2"\n1.234,"1,2,3"\n1.234,4\n')[0]["weight"] == [1.234] * 3


@pytest.mark.parametrize("earlier_row_count", [0, 300])
def test_a_decimal_comma_counts_in_an_ignored_column_and_beside_another_file(load_files, earlier_row_count):
    text = "price\tweight\n" + "2\t1.234\n" * earlier_row_count + "2,50\t1.234\n"
    load_files(text, "--ignore-unknown-columns", columns="weight DOUBLE", expected_code=INVALID_INPUT)
    load_files(
        text.replace("2,50", "1.234.567"), columns="price INT, weight DOUBLE", expected_code=INVALID_INPUT
    )
    load_files({"a": text, "b": "price,weight\n3,1.5\n"}, expected_code=INVALID_INPUT)


def test_a_real_column_does_not_round_a_whole_number_with_a_point(load_files):
    for value in ["16777217.0", "-16777217.00", "123456789.0"]:
        load_files(f"x\n{value}\n", columns="x REAL", expected_code=INVALID_INPUT)
    # The last has the shortest digits of a REAL.
    rows, _ = load_files("x\n16777216.0\n123456792.0\n0.1\n123456790.0\n", columns="x REAL")
    assert rows["x"] == [16777216, 123456792, numpy.float32(0.1), 123456792]


def test_a_real_column_rounds_only_a_fraction(load_files):
    for value in ["123456789.12", "-16777217.5"]:
        load_files(f"x\n{value}\n", columns="x REAL", expected_code=INVALID_INPUT)
    values = ["123456792.25", "0.999999999", "16777215.75", "1.23456789e8"]
    rows, _ = load_files("x\n" + "\n".join(values) + "\n", columns="x REAL")
    assert rows["x"] == list(map(numpy.float32, values))


def test_a_real_column_takes_its_shortest_digits_beyond_bigint(load_files):
    rows, _ = load_files(f"x\n{10**20}\n{-(10**19)}\n", columns="x REAL")
    assert rows["x"] == [numpy.float32(1e20), numpy.float32(-1e19)]
    for value in [2**70 + 2**30, 123456790]:
        load_files(f"x\n{value}\n", columns="x REAL", expected_code=INVALID_INPUT)


def test_a_column_without_a_zone_does_not_mix_two_zones(load_files):
    text = "ts\n2026-01-01 11:00\n2026-01-01T10:00Z\n"
    options = ["--time-zone", "Europe/Berlin"]
    assert "TIMESTAMPTZ" in load_files(text, *options, columns="ts TIMESTAMP", expected_code=INVALID_INPUT)[1]
    rows, _ = load_files(text, "--time-zone", "UTC", columns="ts TIMESTAMP")
    assert [value.hour for value in rows["ts"]] == [11, 10]


@pytest.mark.parametrize("columns", [None, "n BIGINT, region TEXT"])
def test_an_empty_partition_value_is_not_null(load_files, columns):
    values = ["", "__HIVE_DEFAULT_PARTITION__", "north"]
    files = {f"region={value}/rows": encode_parquet(pa.table({"n": [n]})) for n, value in enumerate(values)}
    rows, _ = load_files(files, columns=columns)
    assert dict(zip(rows["n"], rows["region"], strict=True)) == {0: "", 1: None, 2: "north"}


@pytest.mark.parametrize(
    "text",
    [
        "# code, city\nHAM, Hamburg\nRTM, Rotterdam\n",
        "# code, name of the city\nHAM, Hamburg\nRTM, Rotterdam\n",
        "# port code, city\nHAM,Hamburg\nRTM,Rotterdam\n",
        "# of trucks\nfew\nmany\n",
    ],
)
def test_a_header_with_a_hash_is_not_skipped_as_a_comment(load_files, text):
    assert "--header-line" in load_files(text, expected_code=INVALID_INPUT)[1]
    assert all(len(values) == 2 for values in load_files(text, "--header-line", "1")[0].values())


@pytest.mark.parametrize("header", ["# code, zip", "#code,zip"])
def test_a_word_above_numbers_does_not_replace_a_header_with_a_hash(load_files, header):
    text = f"{header}\nHAM,unknown\nBER,10115\nMUC,80331\n"
    assert "--header-line" in load_files(text, expected_code=INVALID_INPUT)[1]
    assert all(len(values) == 3 for values in load_files(text, "--header-line", "1")[0].values())


@pytest.mark.parametrize("comment", ["# code, zip", "# rows: 2, source: post", "# by billing, do not edit"])
def test_a_comment_as_wide_as_the_header_is_skipped(load_files, comment):
    rows, _ = load_files(f"{comment}\ncode,zip\nBER,10115\nMUC,80331\n")
    assert rows == {"code": ["BER", "MUC"], "zip": [10115, 80331]}


@pytest.mark.parametrize("header", ["# code, name of city", "# code, full city name"])
def test_a_header_that_reads_as_a_sentence_is_not_skipped(load_files, header):
    text = f"{header}\nHAM,Hamburg\nRTM,Rotterdam\n"
    assert "--header-line" in load_files(text, expected_code=INVALID_INPUT)[1]
    assert all(len(values) == 2 for values in load_files(text, "--header-line", "1")[0].values())


@pytest.mark.parametrize(
    "text",
    [
        "# zip\nunknown\n10115\n80331\n",
        "# number of trucks\nfew\n3\n4\n",
        "# total annual revenue\nN/A\n3\n4\n",
        "# zip, n\nunknown,few\n10115,3\n80331,4\n",
        "# x, y, z\nN/A,unknown,lost\n1,2,3\n4,5,6\n",
    ],
)
def test_a_header_with_a_hash_above_words_and_numbers_is_not_skipped(load_files, text):
    assert "--header-line" in load_files(text, expected_code=INVALID_INPUT)[1]
    assert all(len(values) == 2 for values in load_files(text, "--header-line", "2")[0].values())


@pytest.mark.parametrize(
    ("comment", "rows"),
    [
        ("# exported by billing", "zip\n10115\n"),
        ("# Daily temperature readings", "celsius\n21\n"),
        ("# source: post", "zip\n10115\n"),
        ("# export 2026", "zip\n10115\n"),
        ("# ------", "zip\n10115\n"),
        ("# export", "zip\n10115\n"),
        ("# Sales report", "n\n3\n"),
        ("# postal codes\n#", "zip\n10115\n"),
        ("# export", "zip,n\n10115,3\n"),
        ("# km, kg, s", "distance,weight,duration\n1,2,3\n"),
        ("# Generated by billing, do not edit", "Name,City\nAda,Oslo\n"),
        ("# Acme, customer master list", "name,city\nAda,Oslo\n"),
        ("# Acme, customer master list", "Name,Zip\nAda,10115\n"),
    ],
)
def test_an_ordinary_comment_is_skipped(load_files, comment, rows):
    columns, _ = load_files(f"{comment}\n{rows}")
    assert list(columns) == rows.splitlines()[0].split(",")
    assert all(len(values) == 1 for values in columns.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the header has the form of a comment")
@pytest.mark.parametrize(
    "text", ["# total annual revenue\nlow\n3\n4\n", "# code, port of call on arrival\nHAM,Kiel\nRTM,Oslo\n"]
)
def test_a_header_with_the_form_of_an_ordinary_comment_is_not_skipped(load_files, text):
    load_files(text, expected_code=INVALID_INPUT)


@pytest.mark.parametrize("delimiter", [";", "\t", "|"])
def test_a_header_with_a_hash_decides_the_delimiter(load_files, delimiter):
    text = "#;Driver;Depot\n1;Doe, Jane;Bonn\n2;Roe, Eva;Ulm\n".replace(";", delimiter)
    assert load_files(text)[0] == {"#": [1, 2], "Driver": ["Doe, Jane", "Roe, Eva"], "Depot": ["Bonn", "Ulm"]}


@pytest.mark.parametrize("columns", [None, "day DATE"])
@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        ("9-Jan-26", ["--date-order", "ymd"], "2026-01-09"),
        ("26-Jan-99", ["--date-order", "ymd"], "1999-01-26"),
        ("26-Jan-15", ["--date-order", "mdy"], "2015-01-26"),
        ("26-Jan-15", [], "2015-01-26"),
        ("26-Jan-2015", ["--date-order", "ymd"], "2015-01-26"),
    ],
)
def test_the_date_order_applies_to_a_month_name(load_files, columns, text, options, expected):
    rows, _ = load_files(f"day\n{text}\n", *options, columns=columns)
    assert rows == {"day": [datetime.date.fromisoformat(expected)]}


@pytest.mark.parametrize("columns", [None, "booked DATE, due DATE"])
@pytest.mark.parametrize("dates", [["26-Jan-15"], ["9-Jan-26", "10-Jan-26"], ["15 January 26"]])
def test_a_month_name_with_two_readings_is_rejected_with_ymd(load_files, columns, dates):
    text = "booked,due\n" + "".join(f"26/01/02,{date}\n" for date in dates)
    _, message = load_files(text, "--date-order", "ymd", columns=columns, expected_code=INVALID_INPUT)
    assert "ambiguous with --date-order ymd" in message
    assert load_files(text, "--date-order", "ymd", "--text-column", "due")[0]["due"] == dates


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("item;weight, kg\napple;1,5\npear;2,25\n", {"item": ["apple", "pear"], "weight, kg": [1.5, 2.25]}),
        ("city, state\tn\nAustin, TX\t5\n", {"city, state": ["Austin, TX"], "n": [5]}),
        ("Name, Vorname;Betrag\nDoe, Jane;5\n", {"Name, Vorname": ["Doe, Jane"], "Betrag": [5]}),
    ],
)
def test_a_comment_does_not_decide_the_delimiter(load_files, rows, expected):
    assert load_files(f"# Source: Statistics Office, 2020\n{rows}")[0] == expected


def test_a_header_with_a_hash_is_found_above_trailing_delimiters(load_files):
    rows, _ = load_files("#;name\n1;Doe, Jane;\n2;Roe, Rick;\n")
    assert rows == {"#": [1, 2], "name": ["Doe, Jane", "Roe, Rick"]}


@pytest.mark.parametrize(
    "text",
    [
        "#;name;city\n1;Doe, Jane;Kiel\n2;Roe, Rick\n",
        "#;name;city\n1;Doe, Jane;Kiel\n2;Roe, Rick\n3;Poe, Al\n4;Loe, Bo;Ulm\n",
        "#,name\nDNF,Jane\n2,Rick\n3,Al\n",
        "#code;name\nHAM;Hamburg;\nRTM;Rotterdam;\n",
    ],
)
def test_a_header_with_a_hash_above_irregular_rows_is_not_skipped(load_files, text):
    load_files(text, expected_code=INVALID_INPUT)


def test_a_double_between_two_shortest_forms_stays_a_double(load_files):
    values = numpy.random.default_rng(1).uniform(-180, 180, 5000).astype("float32").tolist()
    assert load_files("x\n" + "".join(f"{value!r}\n" for value in values))[0]["x"] == values
    assert load_files("x\n133.86611938476562\n")[0]["x"] == [133.86611938476562]


@pytest.mark.parametrize(
    ("unit", "options"),
    [
        ("s", {}),
        ("us", {"coerce_timestamps": "ms"}),
        ("ns", {"version": "1.0"}),
        ("us", {"use_deprecated_int96_timestamps": True}),
    ],
)
def test_parquet_keeps_the_zone_of_a_converted_timestamp(load_files, unit, options):
    times = pa.array([datetime.datetime(2026, 6, 30, 22, 30)], pa.timestamp(unit, "Europe/Berlin"))
    contents = io.BytesIO()
    parquet.write_table(pa.table({"ts": times}), contents, **options)
    assert load_files(contents.getvalue())[0]["ts"][0].isoformat() == "2026-07-01T00:30:00+02:00"


def test_binned_values_are_stored_as_their_intervals(client, table_name):
    client.append(table_name, pandas.DataFrame({"band": pandas.cut([1], [0, 2, 9])}), create=True)
    assert client.sql(f"SELECT band FROM {table_name}").to_arrow()[0].to_pylist() == ['{"left":0,"right":2}']


def test_an_empty_id_does_not_make_a_retry(cluster, client, table_name, tmp_path):
    client.sql(f"CREATE TABLE {table_name} (n INT)")
    (tmp_path / "rows.csv").write_text("n\n1\n")
    for _ in range(2):
        client.sql(f"INSERT INTO {table_name} VALUES (1)", id="")
        client.append(table_name, pa.table({"n": [1]}), id="")
    cluster.run_command("append", table_name, tmp_path / "rows.csv", "--id", "", expected_code=INVALID_INPUT)
    assert len(client.sql(f"SELECT n FROM {table_name}").to_arrow()) == 4


def test_a_named_range_index_of_an_arrow_file_is_a_column(load_files):
    frame = pandas.DataFrame({"x": range(100_000)}, index=pandas.RangeIndex(5, 200_005, 2, name="id"))
    file, stream = io.BytesIO(), io.BytesIO()
    frame.to_feather(file)
    assert load_files(file.getvalue())[0] == frame.reset_index().to_dict("list")
    table = pa.Table.from_pandas(frame)
    with pa.ipc.new_stream(stream, table.schema) as writer:
        writer.write(table)
    assert 'index "id" is not a column' in load_files(stream.getvalue())[1]


def test_every_file_of_a_directory_decides_the_types(load_files):
    files = {"a": '{"n": 1, "x": 0.5}\n', "b": '{"n": 1.5, "x": 99999999999999.99, "late": true}\n'}
    expected = {"n": [1, 1.5], "x": [Decimal("0.5"), Decimal("99999999999999.99")], "late": [None, True]}
    assert load_files(files)[0] == expected
    _, message = load_files({"a": "n\n1\n2\n", "b": "n\n3\nN/A\n"}, expected_code=INVALID_INPUT)
    assert "line 3 of b" in message


@pytest.mark.parametrize("columns", [None, "day DATE"])
def test_a_date_with_points_has_the_month_first_only_by_option(load_files, columns):
    text = "day\n12/25/2026\n03.04.2026\n"
    assert "--date-order" in load_files(text, columns=columns, expected_code=INVALID_INPUT)[1]
    assert load_files(text, "--date-order", "mdy", columns=columns)[0]["day"][1] == datetime.date(2026, 3, 4)


@pytest.mark.parametrize(
    ("text", "columns"),
    [
        ("1,Ada\n2,Bo\nid,name\n", "id BIGINT, name TEXT"),
        ("1,Ada\n\nid,name\n2,Bo\n", "id BIGINT, name TEXT"),
        ("Ada,Oslo\nname,city\nzoe,Lima\n", "name TEXT, city TEXT"),
        ("Ada,\nname,city\nzoe,\n", "name TEXT, city TEXT"),
        ("Ada,Rome,\nname,city,zone\nzoe,Lima,a\n", "name TEXT, city TEXT, zone TEXT"),
        ("Ada\nname\nzoe\n", "name TEXT"),
        ("Re:,5\nsubject,count\nhello,7\n", "subject TEXT, count INT"),
        ("N/A,Ada\nid,name\n2,Bo\n", "id BIGINT, name TEXT"),
        ("#ff0000,255\ncolor,red\n#000000,0\n", "color TEXT, red INT"),
        ("1,Ada\n2,Bo\nid,name,city\n3,Cy,Oslo\n4,Di,Lima\n5,Ed,Pune\n", None),
        ("1,,,\nid,name,city,zone\n3,Cy,Oslo,a\n", None),
        ("page url\n/cart;visit=a\n/home;visit=b\n/help;visit=c\n", None),
        ("tags\nred|green\nblue|cyan\nwhite|black\n", None),
    ],
)
def test_rows_that_could_be_data_are_not_skipped(load_files, text, columns):
    assert "--header-line" in load_files(text, columns=columns, expected_code=INVALID_INPUT)[1]


@pytest.mark.parametrize("columns", [None, "name TEXT, city TEXT, count INT"])
@pytest.mark.parametrize(
    "title", ["Customers,,\n", "Exported by,Ada,\n,,\n", "As of:,2026-01-30,\n", "2026\n\n"]
)
def test_the_title_of_any_file_is_skipped_with_a_note(load_files, title, columns):
    text = "name,city,count\nAda,Oslo,1\n"
    rows, notes = load_files({"a": text, "b": title + text}, columns=columns)
    assert rows["name"] == ["Ada", "Ada"] and "b: skipped the title" in notes


@pytest.mark.parametrize("last_label", ["ABC-1", "900000", "", "0200000"])
def test_an_unnamed_column_is_skipped_only_if_it_counts_every_row(load_files, last_label):
    text = ",value\n" + "".join(f"{index},7\n" for index in range(200_000))
    assert list(load_files(text)[0]) == ["value"]
    text += f"{last_label},8\n"
    assert list(load_files(text)[0]) == ["index", "value"]
    assert "--ignore-unknown-columns" in load_files(text, columns="value INT", expected_code=INVALID_INPUT)[1]
    assert load_files(text, "--ignore-unknown-columns", columns="value INT")[0]["value"][-1] == 8


@pytest.mark.parametrize("text", ["99999999999999.99", "-1234567890123456.7", "100000000000000.09"])
def test_a_new_column_keeps_sixteen_and_seventeen_digits(load_files, text):
    assert load_files(f"x\n{text}\n")[0]["x"] == [Decimal(text)]


def test_printed_doubles_stay_doubles_and_do_not_underflow(load_files):
    rows, _ = load_files("x,y\n0.30000000000000004,0.10000000000000001\n12.50000000000000000,1e-05\n")
    assert rows == {"x": [0.1 + 0.2, 12.5], "y": [0.1, 1e-5]}
    assert "without loss" in load_files("x\n1e-400\n", columns="x DOUBLE", expected_code=INVALID_INPUT)[1]


def test_floats_and_decimals_convert_by_their_digits(load_files):
    texts = ["1234.567", "0.1", "-7.000001", "123456789.123"]
    floats, decimals = list(map(float, texts)), list(map(Decimal, texts))
    rows = pa.table({"a": floats, "b": pa.array(decimals, pa.decimal128(38, 18))})
    assert load_files(encode_parquet(rows), columns="a DECIMAL(38, 18), b DOUBLE")[0] == {
        "a": decimals,
        "b": floats,
    }
    rows = encode_parquet(pa.table({"a": [0.125]}))
    assert "would become" in load_files(rows, columns="a DECIMAL(9, 2)", expected_code=INVALID_INPUT)[1]


def test_a_nested_date_without_text_is_rejected(load_files):
    rows = pa.table({"validity": pa.StructArray.from_arrays([INFINITE_DATE], ["valid_to"])})
    assert "outside the range" in load_files(encode_parquet(rows), expected_code=INVALID_INPUT)[1]


@pytest.mark.parametrize("format_name", ["table", "csv", "json", "jsonl"])
@pytest.mark.parametrize("expression", ["day", "ARRAY[day]"])
def test_a_date_without_text_fails_the_output(cluster, table_name, format_name, expression):
    cluster.append_rows(table_name, pa.table({"day": INFINITE_DATE}))
    message = cluster.get_rejection(f"SELECT {expression} FROM {table_name}", "--format", format_name)
    assert "cannot write the result" in message


def test_parquet_output_keeps_timestamps_of_seconds(cluster, table_name, tmp_path):
    time = datetime.datetime(2026, 1, 1, 10)
    cluster.append_rows(table_name, pa.table({"at": pa.array([time], pa.timestamp("s"))}))
    query = f'SELECT "at", ARRAY["at"] AS times FROM {table_name}'
    cluster.run_command("sql", query, "--output", tmp_path / "rows.parquet")
    assert parquet.read_table(tmp_path / "rows.parquet").to_pylist() == [{"at": time, "times": [time]}]


@pytest.mark.parametrize("columns", [None, "v INT, day TEXT"])
def test_a_null_gets_the_value_of_its_directory(load_files, columns):
    files = {"day=1/a": '{"v": 1, "day": null}\n', "day=2/a": '{"v": 2}\n{"v": 3, "day": "x"}\n'}
    assert load_files(files, columns=columns)[0]["day"] == ["1", "2", "x"]


@pytest.mark.parametrize(
    "log", ["_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/v1.metadata.json"]
)
@pytest.mark.parametrize("path", [".", "table/day=1", "table/day=1/a"])
def test_any_part_of_a_table_with_a_log_is_rejected(load_files, log, path):
    files = {f"table/{log}": "{}\n", "table/day=1/a": encode_parquet(pa.table({"id": [1]}))}
    assert "transaction log" in load_files(files, path=path, expected_code=INVALID_INPUT)[1]


@pytest.mark.parametrize("encode_rows", [encode_parquet, encode_arrow_file])
def test_binary_files_skip_unknown_columns_and_cannot_be_concatenated(load_files, encode_rows):
    contents = encode_rows(pa.table({"extra": [2], "A": [1]}))
    assert load_files(contents, "--ignore-unknown-columns", columns="a INT")[0] == {"a": [1]}
    for first in [contents, encode_rows(pa.table({"extra": range(5000), "A": range(5000)}))]:
        assert "concatenation" in load_files(first + contents, expected_code=INVALID_INPUT)[1]


def test_a_directory_fills_a_parquet_column_of_text_with_its_own_spelling(load_files):
    files = {"version=1.10/a": encode_parquet(pa.table({"version": [None, "x"]}))}
    assert load_files(files)[0]["version"] == ["1.10", "x"]


def test_a_named_range_index_of_pandas_is_a_column(load_files):
    frame = pandas.DataFrame({"x": range(20_000)}, index=pandas.RangeIndex(60_000, 1, -3, name="id"))
    assert load_files(frame.to_parquet())[0] == frame.reset_index().to_dict("list")


def test_a_sorted_table_with_a_range_index_has_the_bytes_of_an_unsorted_one():
    def convert_frame(values):
        return pa.Table.from_pandas(pandas.DataFrame({"x": values}, index=pandas.RangeIndex(3, name="id")))

    assert encode_parquet(convert_frame([30, 20, 10]).sort_by("x")) == encode_parquet(
        convert_frame([10, 20, 30])
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file does not show that it was sorted")
def test_a_range_index_follows_rows_that_pyarrow_has_sorted(load_files):
    frame = pandas.DataFrame({"x": [30, 20, 10]}, index=pandas.RangeIndex(3, name="id"))
    contents = io.BytesIO()
    parquet.write_table(pa.Table.from_pandas(frame).sort_by("x"), contents)
    assert load_files(contents.getvalue())[0] == {"id": [2, 1, 0], "x": [10, 20, 30]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the row has the bytes of a padded title")
def test_a_row_with_only_its_first_field_is_not_skipped(load_files):
    load_files("Alice,,\nname,city,count\nAda,Oslo,1\n", expected_code=INVALID_INPUT)


@pytest.mark.parametrize("text", ["id,amount\n1,2000\n", '{"id": 1, "amount": 2000}\n'])
def test_plain_text_from_a_pipe_needs_a_last_line_break(cluster, load_files, text):
    name = f"values_{next(cluster.file_numbers)}"
    command = cluster.build_command("append", name, "-", "--create")
    cut = text[:-1].encode()
    process = subprocess.run(command, input=cut, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert process.returncode == INVALID_INPUT and b"line break" in process.stderr
    for contents in [text.encode(), gzip.compress(cut)]:
        subprocess.run(command, input=contents, check=True, timeout=TIMEOUT_SECONDS)
    assert cluster.fetch_column(f"SELECT amount FROM {name}") == [2000, 2000]
    assert load_files(cut)[0]["amount"] == [2000]


@pytest.mark.parametrize("text", ["9999-12-31", "1600-01", "1600-01-01T10", "2262-04-12T00:00:00.001"])
def test_a_datetime64_parameter_keeps_its_time(client, text):
    value = numpy.datetime64(text)
    actual = client.sql("SELECT ?", [value]).to_arrow()[0][0].as_py()
    assert actual == value.astype("datetime64[us]").item()


@pytest.mark.parametrize("create_table", [pandas.DataFrame, polars.DataFrame, pa.table])
def test_a_table_is_no_parameter(client, create_table):
    table = create_table({"carrier": ["dhl"]})
    for parameters in [[table], table]:
        with pytest.raises(restow.InvalidInputError, match="DataFrame|Table"):
            client.sql("SELECT 'dhl' IN (?)", parameters)


@pytest.mark.parametrize(
    "create_column", [pandas.Series, polars.Series, lambda rows: pa.chunked_array([rows])]
)
def test_a_null_struct_is_a_row_of_nulls(client, create_column):
    name = f"structs_{id(create_column)}"
    client.append(name, create_column([{"a": 1, "b": "x"}, None]), create=True)
    rows = client.sql(f"SELECT * FROM {name} ORDER BY _row_id").to_arrow()
    assert rows.to_pydict() == {"a": [1, None], "b": ["x", None]}


MONTHS = pandas.period_range("2026-01", periods=2, freq="M")
DAY = datetime.date(2026, 1, 1)
NOON = datetime.datetime(2026, 1, 1, 12)


@pytest.mark.parametrize(
    "frame",
    [
        pandas.DataFrame({"value": MONTHS}),
        pandas.DataFrame({"value": pandas.Categorical(MONTHS)}),
        pandas.DataFrame({"value": pandas.Categorical([DAY, NOON], pandas.Index([DAY, NOON], dtype=object))}),
        polars.DataFrame({"value": polars.Series([object()], dtype=polars.Object)}),
        *[
            pandas.DataFrame({"value": pandas.Series(values, dtype=object)})
            for values in [
                [DAY, NOON],
                [[DAY], None, [NOON]],
                [{"at": DAY}, {"at": NOON}],
                [NOON, NOON.replace(tzinfo=datetime.UTC)],
                [pandas.Timestamp("2026-01-01 00:00:00.123456789")],
                [pandas.Timedelta(1)],
            ]
        ],
    ],
)
def test_a_column_that_arrow_would_change_is_rejected(client, table_name, frame):
    with pytest.raises(restow.InvalidInputError, match="column .value."):
        client.append(table_name, frame, create=True)


def test_object_columns_of_one_type_load(client, table_name):
    columns = {"day": [DAY, None], "at": [None, NOON], "days": [None, [DAY]]}
    frame = pandas.DataFrame(columns, dtype=object)
    client.append(table_name, frame, create=True)
    rows = client.sql(f"SELECT * FROM {table_name} ORDER BY _row_id").to_arrow()
    assert rows.to_pydict() == columns


def test_self_destruct_destroys_no_table_that_is_in_use(cluster):
    source = """
import restow, sys
result = restow.connect(sys.argv[1]).sql("SELECT * FROM (VALUES (9007199254740993), (NULL))")
table = result.to_arrow()
print(result.to_pandas(self_destruct=True, split_blocks=True).iloc[0, 0], table[0][0])
"""
    output = subprocess.check_output(
        [sys.executable, "-c", source, cluster.cluster_file], timeout=TIMEOUT_SECONDS
    )
    assert output.split() == [b"9007199254740993"] * 2


@pytest.mark.parametrize(
    "text",
    [
        '#code,"weight, kg"\nHAM,unknown\nKEL,5\nBRV,7\n',
        '#code,"gross weight, kg"\nHAM,heavy\nKEL,5\nBRV,7\n',
        '#code,"weight,\nkg"\nHAM,unknown\nKEL,5\nBRV,7\n',
        '#code,"city, country"\nHAM,Hamburg\nKEL,Kiel\nBRV,Bremerhaven\n',
        '#code;"name; title"\nHAM;Doe, Jane\nKEL;Roe, Al\nBRV;Poe, Ed\n',
    ],
)
def test_a_header_with_a_hash_and_a_quoted_delimiter_is_not_skipped(load_files, text):
    assert "--header-line" in load_files(text, expected_code=INVALID_INPUT)[1]
    assert [len(values) for values in load_files(text, "--header-line", "1")[0].values()] == [3, 3]


@pytest.mark.parametrize("comment", ['# from "Ports, 2020", unchanged', '# 5" disks, old, new'])
def test_a_comment_with_quotes_is_skipped(load_files, comment):
    assert load_files(f"{comment}\ncode,zip\nBER,10115\nMUC,80331\n")[0]["zip"] == [10115, 80331]


@pytest.mark.parametrize("columns", [None, "day DATE"])
def test_a_year_that_comes_first_has_two_digits(load_files, columns):
    rows, _ = load_files("day\n00/12/31\n09/1/26\n", "--date-order", "ymd", columns=columns)
    assert rows == {"day": [datetime.date(2000, 12, 31), datetime.date(2009, 1, 26)]}
    _, message = load_files(
        "day\n9/1/26\n", "--date-order", "ymd", columns=columns, expected_code=INVALID_INPUT
    )
    assert "which is year first" in message


@pytest.mark.parametrize("options", [[], ["--date-order", "dmy"]])
def test_a_leading_zero_year_stays_text_without_ymd(load_files, options):
    assert load_files("code\n00/12/31\n01/02/03\n", *options)[0] == {"code": ["00/12/31", "01/02/03"]}
