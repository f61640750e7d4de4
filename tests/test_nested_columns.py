"""JSON and array columns: their values, their files, and what runs on the nodes."""

import json
import math
import random
from datetime import UTC, date, datetime
from decimal import Decimal
from itertools import product

import pandas
import polars
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import restow
from cluster import INVALID_INPUT
from comparison import assert_same_values
from gateway import get_root_token, start_gateway
from psycopg.types.json import Json, Jsonb

ROW_COUNT = 30_000
TAGS = ["cold", "late", "fragile", "Köln", ""]
ELEMENTS = {
    "BOOLEAN": (pa.bool_(), [True, False]),
    "SMALLINT": (pa.int16(), [-(2**15), 2**15 - 1]),
    "BIGINT": (pa.int64(), [-(2**63), 2**63 - 1]),
    "BIGINT UNSIGNED": (pa.uint64(), [0, 2**64 - 1]),
    "REAL": (pa.float32(), [-math.inf, 0.5]),
    "DOUBLE PRECISION": (pa.float64(), [5e-324, 0.1]),
    "DECIMAL(38, 2)": (pa.decimal128(38, 2), [Decimal("9" * 36 + ".99"), Decimal("-0.01")]),
    "TEXT": (pa.string(), ["", "NULL", 'é😀 "a",{\t}\\\r\n' + "x" * 200]),
    "BYTEA": (pa.binary(), [b"", bytes(range(256))]),
    "DATE": (pa.date32(), [date(1, 1, 1), date(9999, 12, 31)]),
    "TIMESTAMP": (pa.timestamp("us"), [datetime(1969, 12, 31, 23, 59, 59, 1)]),
    "TIMESTAMPTZ": (pa.timestamp("us", "UTC"), [datetime(2026, 3, 29, 1, 30, tzinfo=UTC)]),
}
EDGE_ROWS = pa.table(
    {
        f"c{index}": pa.array([values, [], None, [None, *values, None]], pa.list_(element_type))
        for index, (element_type, values) in enumerate(ELEMENTS.values())
    }
)
EDGE_DEFINITION = ", ".join(f"c{index} {name}[]" for index, name in enumerate(ELEMENTS))


def create_event(n):
    tags = [TAGS[(n + step * step) % len(TAGS)] for step in range(n % 4)]
    return {
        "n": n,
        "tags": None if n % 17 == 0 else tags + [None] * (n % 29 == 0),
        "readings": None if n % 19 == 0 else [(n * step) % 101 - 50 for step in range(1, n % 6)],
        "doc": None if n % 23 == 0 else json.dumps({"kind": f"k{n % 3}", "gps": {"sats": n % 13}}),
    }


@pytest.fixture(scope="module")
def event_rows():
    rows = pa.Table.from_pylist([create_event(n) for n in range(ROW_COUNT)])
    return rows.set_column(3, "doc", rows["doc"].cast(pa.json_()))


@pytest.fixture(scope="module")
def events(cluster, event_rows):
    """Has been reclustered, and has a covering index."""
    for offset in range(0, ROW_COUNT, ROW_COUNT // 3):
        cluster.append_rows("nested_events", event_rows.slice(offset, ROW_COUNT // 3))
    cluster.run_command("recluster", "nested_events", "--by", "doc,n")
    cluster.run_command("index", "nested_events", "--column", "n", "--include", "tags,doc")
    return "nested_events"


@pytest.fixture(scope="module")
def tagged_rows(cluster):
    """Are in the table nested_tags. The arrays repeat in some zones, and have null elements in others."""
    generator = random.Random(1)
    tags = ["", *(f"tag{index}" for index in range(40))]

    def create_tags(n):
        choices = tags[:1] if n // 5000 == 2 else tags + [None] * (n > 20_000)
        return None if n % 13 == 0 else generator.choices(choices, k=generator.randrange(7))

    numbers = range(ROW_COUNT)
    columns = {"n": numbers, "kind": [f"k{n % 3}" for n in numbers], "tags": list(map(create_tags, numbers))}
    cluster.append_rows("nested_tags", pa.table(columns))
    return pa.table(columns)


@pytest.fixture(scope="module")
def connection(cluster):
    with (
        start_gateway(cluster, "--no-organize") as gateway,
        gateway.connect_postgres(get_root_token(cluster), autocommit=True) as open_connection,
    ):
        yield open_connection


def read_table(cluster, table_name):
    return cluster.run_query(f"SELECT * FROM {table_name} ORDER BY _row_id")


def load_text(cluster, table_name, text, *options, expected_code=0):
    path = cluster.create_path(".txt")
    path.write_text(text)
    return cluster.run_command("append", table_name, path, *options, expected_code=expected_code)


def test_arrays_of_every_type_survive_appends_copies_and_backups(cluster, client, table_name, tmp_path):
    client.sql(f"CREATE TABLE {table_name} ({EDGE_DEFINITION})")
    client.append(table_name, EDGE_ROWS)
    client.sql(f"ALTER TABLE {table_name} ADD COLUMN doc JSON")
    expected = EDGE_ROWS.append_column("doc", pa.nulls(4, pa.json_()))
    assert read_table(cluster, table_name) == expected
    client.sql(f"CREATE TABLE {table_name}_copy AS SELECT * FROM {table_name}")
    [definition] = cluster.fetch_column(f"SHOW CREATE TABLE {table_name}")
    client.sql(definition.replace(table_name, f"{table_name}_insert"))
    client.sql(f"INSERT INTO {table_name}_insert SELECT * FROM {table_name}")
    cluster.run_command("backup", table_name, tmp_path / "backup")
    cluster.run_command("restore", f"{table_name}_restored", tmp_path / "backup")
    cluster.run_command("export", table_name, tmp_path / "files")
    cluster.run_command("import", f"{table_name}_imported", *(tmp_path / "files").glob("*.restow"))
    for suffix in ["copy", "insert", "restored", "imported"]:
        assert read_table(cluster, f"{table_name}_{suffix}") == expected


def test_the_text_of_an_array_casts_back(client, table_name):
    client.append(table_name, EDGE_ROWS, create=True)
    types = [name + "(6)" * name.startswith("TIMESTAMP") for name in ELEMENTS]
    casts = ", ".join(f"c{index}::TEXT::{name}[] AS c{index}" for index, name in enumerate(types))
    assert client.sql(f"SELECT {casts} FROM {table_name} ORDER BY _row_id").to_arrow() == EDGE_ROWS
    texts = client.sql("SELECT ['x, y', 'z', NULL, '']::TEXT AS a, [[1, NULL], []]::TEXT AS b").to_arrow()
    assert texts.to_pylist() == [{"a": "['x, y', z, NULL, '']", "b": "[[1, NULL], []]"}]


@pytest.mark.parametrize("file_format", ["arrow", "parquet", "jsonl", "csv"])
def test_each_output_format_loads_again(cluster, client, table_name, file_format):
    rows = EDGE_ROWS.append_column("doc", pa.array(['{"a": [1, "x"]}', '"s"', None, "5"], pa.json_()))
    client.append(table_name, rows, create=True)
    path = cluster.create_path(f".{file_format}")
    cluster.run_command("sql", f"SELECT * FROM {table_name}", "--format", file_format, "--output", path)
    client.sql(f"CREATE TABLE {table_name}_loaded ({EDGE_DEFINITION}, doc JSON)")
    cluster.run_command("append", f"{table_name}_loaded", path)
    loaded = read_table(cluster, f"{table_name}_loaded")
    # A row of nulls is an empty row of a CSV file.
    assert loaded == (rows.take([0, 1, 3]) if file_format == "csv" else rows)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM {} WHERE n = 77",
        "SELECT tags AS n, n AS m FROM {} WHERE n < 50 ORDER BY 1 NULLS LAST, 2",
        "SELECT n, readings FROM {} ORDER BY readings NULLS LAST, n LIMIT 20",
        "SELECT tags, count(*) FROM {} GROUP BY tags ORDER BY 1 NULLS LAST",
        "SELECT count(DISTINCT readings), count(tags), min(readings), max(tags) FROM {}",
        "SELECT n FROM {} WHERE tags = ['late'] OR readings IS NULL ORDER BY n",
        "SELECT tag, count(*) FROM (SELECT unnest(tags) AS tag FROM {}) GROUP BY 1 ORDER BY 1 NULLS LAST",
        "SELECT a.n, b.tags FROM {0} a JOIN {0} b ON a.n = b.n + 1 WHERE a.readings[2] = 48 ORDER BY 1",
        "SELECT n, lag(tags) OVER (PARTITION BY n % 7 ORDER BY n) FROM {} WHERE n < 99 ORDER BY n",
        "SELECT n, tag, r FROM {}, unnest(tags) AS a(tag), unnest(readings) AS b(r) WHERE n < 28 "
        "ORDER BY 1, 2, 3",
        "SELECT n, r FROM {} LEFT JOIN unnest(readings) AS u(r) ON true WHERE n < 40 ORDER BY n, r",
        "SELECT count(*) FROM {} WHERE EXISTS (SELECT 1 FROM unnest(readings) AS u(r) WHERE r > n % 50)",
        "SELECT DISTINCT ON (n % 5) n, tags FROM {} ORDER BY n % 5, n DESC",
    ],
)
def test_queries_equal_those_of_the_independent_engine(
    client, exchange_client, engine, event_rows, events, query
):
    engine.register(events, event_rows)
    expected = engine.execute(query.format(events)).to_arrow_table()
    for each_client in [client, exchange_client]:
        actual = each_client.sql(query.format(events)).to_arrow()
        assert [column.to_pylist() for column in actual] == [column.to_pylist() for column in expected]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM {} WHERE 'late' = ANY(tags)",
        "SELECT count(*) FROM {} WHERE array_has(readings, 7) AND NOT array_has(tags, 'Köln')",
        "SELECT count(*) FROM {} WHERE array_has_all(tags, ['cold', 'late'])",
        "SELECT count(*) FROM {} WHERE tags @> ['late'] OR array_has_any(readings, [1, 2, 3])",
        "SELECT count(*) FROM {} WHERE tags IS NULL",
        "SELECT count(tags), count(doc) FROM {}",
        "SELECT tags[1], sum(readings[2]), max(array_length(readings)) FROM {} WHERE n % 6 > 1 GROUP BY 1",
        "SELECT sum(r[1]) FROM (SELECT readings AS r, n + 1 AS m FROM {}) WHERE m > 5",
        "SELECT n, tags FROM {} WHERE array_has(tags, 'cold') ORDER BY readings[1] NULLS LAST, n LIMIT 5",
        "SELECT doc ->> 'kind', sum((doc -> 'gps' ->> 'sats')::INT) FROM {} GROUP BY 1",
        "SELECT tag, count(*), sum(n) FROM (SELECT n, unnest(tags) AS tag FROM {} WHERE n > 9) GROUP BY 1",
        "SELECT count(*) FROM (SELECT unnest(readings) FROM {})",
        "SELECT tag, max(n) FROM {} AS e CROSS JOIN LATERAL unnest(e.tags) AS u(tag) WHERE n > 5 GROUP BY 1",
        "SELECT count(*) FROM {} JOIN unnest(readings) AS u(r) ON r > n % 9 WHERE tags && ['cold', 'late']",
        "SELECT count(*), max(r) FROM (SELECT n, unnest(readings) AS r FROM {}) WHERE r > n % 7",
        "SELECT kind, count(DISTINCT upper(t)), count(DISTINCT t) FROM "
        "(SELECT doc ->> 'kind' AS kind, unnest(tags) AS t FROM {}) GROUP BY 1",
        "SELECT doc, sum(r), max(tags[1]) FROM (SELECT *, unnest(readings) AS r FROM {}) "
        "WHERE n < 9 GROUP BY 1",
    ],
)
def test_filters_and_aggregates_run_on_the_nodes(client, engine, event_rows, events, query):
    engine.register(events, event_rows)
    result = client.sql(query.format(events))
    expected = engine.execute(query.format(events)).to_arrow_table()
    assert_same_values(result.to_arrow(), expected, query, is_ordered=False)
    assert result.stats.bytes_received < 5000


def test_unnested_groups_are_in_the_order_of_their_first_elements(client, exchange_client, table_name):
    lists = [[f"t{(n * 7 + step * 5) % 23}" for step in range(n % 4, 0, -1)] for n in range(3, 20_000)]
    client.append(table_name, pa.table({"tags": lists}), create=True)
    elements = [tag for tags in lists for tag in tags]
    sources = [f"(SELECT unnest(tags) AS tag FROM {table_name})", f"{table_name}, unnest(tags) AS tag"]
    for each_client, source in product([client, exchange_client], sources):
        groups = each_client.sql(f"SELECT tag FROM {source} GROUP BY 1 LIMIT 9").to_arrow()
        assert groups["tag"].to_pylist() == list(dict.fromkeys(elements))[:9]
        ends = each_client.sql(f"SELECT first_value(tag) AS a, last_value(tag) AS b FROM {source}").to_arrow()
        assert ends.to_pylist() == [{"a": elements[0], "b": elements[-1]}]


@pytest.mark.parametrize("type_name", ELEMENTS)
@pytest.mark.parametrize("has_null_elements", [False, True])
def test_array_functions_give_the_same_results_in_a_scan_and_in_the_client(
    client, table_name, type_name, has_null_elements
):
    element_type, values = ELEMENTS[type_name]
    if pa.types.is_floating(element_type):
        values = [*values, math.nan, -0.0, 0.0]
    generator = random.Random(1)
    choices = values + [None] * has_null_elements
    lengths = [generator.choice([None, 0, 1, 2, 3, 9, 57, 70]) for _ in range(600)]
    lists = [None if length is None else generator.choices(choices, k=length) for length in lengths]
    rows = pa.table({"n": range(len(lists)), "a": pa.array(lists, pa.list_(element_type))})
    client.append(table_name, rows, create=True)
    first, last = (f"CAST(${number} AS {type_name})" for number in [1, 2])
    expressions = [
        *(f"a[{index}]" for index in [-70, -1, 0, 1, 3, 2**31 - 1]),
        *(f"{name}(a)" for name in ["array_length", "cardinality", "array_max", "array_min"]),
        f"array_has(a, {first})",
        f"array_has_any(a, [{first}, {last}])",
        f"array_has_all(a, [{first}, {last}])",
    ]
    parameters = [values[0], values[-1]]
    source = f"FROM {table_name} WHERE n % 5 <> 1"
    # A scan evaluates the keys of a grouping, and the client evaluates a projection.
    grouped, projected = (
        client.sql(f"SELECT n, {', '.join(expressions)} {source} {grouping} ORDER BY n", parameters)
        for grouping in ["GROUP BY ALL", ""]
    )
    assert_same_values(grouped.to_arrow(), projected.to_arrow(), type_name, is_ordered=True)


@pytest.mark.parametrize("type_name", ["bool", "int8", "int32"])
@pytest.mark.parametrize("lengths", [[0, 1, 2, 3, 5, 9, 40], [2, 4, 8, 16]], ids=["any", "even"])
def test_lengths_are_exact_if_the_stored_bytes_fit_another_type(client, table_name, type_name, lengths):
    generator = random.Random(1)
    lists = [generator.choices([0, 0, 0, 1], k=generator.choice(lengths)) for _ in range(3000)]
    arrays = pa.array(lists, pa.list_(pa.int64())).cast(pa.list_(pa.type_for_alias(type_name)))
    client.append(table_name, pa.table({"a": arrays}), create=True)
    result = client.sql(f"SELECT sum(array_length(a)) FROM {table_name}").to_arrow()
    assert result.column(0).to_pylist() == [sum(map(len, lists))]


@pytest.mark.parametrize("type_name", ELEMENTS)
def test_subscripts_give_the_same_elements_in_a_scan_and_in_the_client(client, table_name, type_name):
    element_type, values = ELEMENTS[type_name]
    generator = random.Random(1)
    # The second append repeats one array, so its chunk has a dictionary in place of chunks of elements.
    lengths = [generator.choice([None, 0, 1, 2, 3, 9, 70]) for _ in range(900)]
    lists = [None if length is None else generator.choices([*values, None], k=length) for length in lengths]
    lists += [values * 9] * 300
    rows = pa.table({"n": range(len(lists)), "a": pa.array(lists, pa.list_(element_type))})
    for part in [rows[:900], rows[900:]]:
        client.append(table_name, part, create=True)
    outputs = [
        "a[3]",
        "a[2:3][-1], a[4:2][1], array_length(a[3:999999999]), array_length(a[-3:2]), array_max(a[1:9:2])",
        "a[-70], a[-1], a[0], a[71]",
        "CASE WHEN array_length(a) > 2 THEN a[2] ELSE a[-1] END",
        "a[nullif(n % 13 - 6, 5)], a[2147483647 - n], a[-2147483648 + n]",
    ]
    for output, condition in product(outputs, ["true", "n % 5 <> 1", "n % 97 = 1", "a[2] IS NOT NULL"]):
        # A scan evaluates the keys of a grouping, and the client evaluates a projection.
        grouped, projected = (
            client.sql(f"SELECT n, {output} FROM {table_name} WHERE {condition} {grouping} ORDER BY n")
            for grouping in ["GROUP BY ALL", ""]
        )
        assert_same_values(grouped.to_arrow(), projected.to_arrow(), output, is_ordered=True)
    for output in ["a[n * 1000000000000]", "a[1000000000000]", "a[3:1000000000000][1]"]:
        with pytest.raises(restow.InvalidInputError, match="invalid index"):
            client.sql(f"SELECT count({output}) FROM {table_name}").to_arrow()


@pytest.mark.parametrize("condition", ["true", "n % 3 <> 1", "n % 97 = 1"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM {0} WHERE {1} AND array_has(tags, 'tag7')",
        "SELECT count(*) FROM {0} WHERE {1} AND (tags && ['tag7', ''] OR array_length(tags) = 2)",
        "SELECT array_length(tags), count(*) FROM {0} WHERE {1} GROUP BY 1",
        "SELECT tags[2], max(upper(tags[-1])), count(DISTINCT tags[1]) FROM {0} WHERE {1} GROUP BY 1",
        "SELECT array_position(tags, 'tag3'), count(*) FROM {0} WHERE {1} GROUP BY 1",
        "SELECT coalesce(upper(tag), 'none'), sum(n) FROM {0}, unnest(tags) AS u(tag) WHERE {1} GROUP BY 1",
        "SELECT t, kind, count(*) FROM {0}, unnest(tags) AS u(t) WHERE {1} AND t > 'tag3' GROUP BY 1, 2",
    ],
)
def test_arrays_whose_elements_have_a_dictionary(client, engine, tagged_rows, query, condition):
    engine.register("nested_tags", tagged_rows)
    query = query.format("nested_tags", condition)
    expected = engine.execute(query).to_arrow_table()
    assert_same_values(client.sql(query).to_arrow(), expected, query, is_ordered=False)


@pytest.mark.xfail(reason="DataFusion puts the alias and the column into one projection", strict=True)
def test_an_output_beside_unnest_can_have_the_name_of_its_column(client, events):
    client.sql(f"SELECT upper(doc) AS doc, unnest(tags) FROM {events} LIMIT 1").to_arrow()


def test_a_dictionary_entry_fails_a_query_only_if_a_selected_row_has_it(client, table_name):
    texts = [None if n % 11 == 0 else "none" if n % 3 == 0 else str(n % 7) for n in range(40_000)]
    client.append(table_name, pa.table({"n": range(len(texts)), "text": texts}), create=True)
    query = f"SELECT sum(text::INT) AS total FROM {table_name} WHERE "
    expected = sum(int(text) for text in texts if text not in [None, "none"])
    for condition in ["n % 3 <> 0", "text <> 'none' AND text::INT >= 0", "upper(text) NOT LIKE '%ON%'"]:
        assert client.sql(query + condition).to_arrow()["total"].to_pylist() == [expected]
    with pytest.raises(restow.InvalidInputError, match="none"):
        client.sql(query + "n > 39990").to_arrow()


@pytest.mark.parametrize(
    ("query", "is_json"),
    [
        ("SELECT doc FROM {}", True),
        ("SELECT doc FROM {} WHERE n % 2 = 0", True),
        ("SELECT d FROM (SELECT b.doc AS d FROM {0} a JOIN {0} b USING (n)) ORDER BY 1", True),
        ("SELECT doc -> 'gps' FROM {} GROUP BY 1", True),
        ("SELECT coalesce(doc, '1'::JSON) FROM {0} UNION ALL SELECT doc FROM {0}", True),
        ("SELECT tags::JSON FROM {}", True),
        ("SELECT doc::TEXT FROM {}", False),
        ("SELECT upper(doc) AS doc FROM {}", False),
        ("SELECT doc ->> 'gps' FROM {}", False),
        ("SELECT coalesce(doc, 'none') FROM {}", False),
        ("SELECT doc FROM {} UNION ALL SELECT 'none'", False),
    ],
)
def test_an_output_is_json_only_if_every_value_is(client, events, query, is_json):
    assert client.sql(query.format(events)).to_arrow().schema.types == [
        pa.json_() if is_json else pa.string()
    ]


def test_data_frames_have_lists_and_text(client, events, event_rows, table_name):
    expected = event_rows.slice(0, 40).to_pydict()
    query = f"SELECT * FROM {events} WHERE n < 40 ORDER BY n"
    frame = client.sql(query).to_polars()
    assert frame.to_dict(as_series=False) == expected
    assert frame.schema["doc"] == polars.String
    assert client.scan(events).filter(polars.col("n") < 40).sort("n").collect().equals(frame)
    assert client.sql(query).to_pandas()["doc"][1] == expected["doc"][1]
    client.append(
        table_name, pandas.DataFrame({"tags": [["a"], None], "gps": [{"lat": 1.5}, None]}), create=True
    )
    client.append(table_name, polars.DataFrame({"tags": [["b", None]], "gps": ["[]"]}))
    rows = client.sql(f"SELECT * FROM {table_name} ORDER BY _row_id").to_arrow()
    assert rows.to_pydict() == {"tags": [["a"], None, ["b", None]], "gps": ['{"lat":1.5}', None, "[]"]}


def test_insert_takes_literals_text_and_parameters(client, table_name):
    client.sql(f"CREATE TABLE {table_name} (readings INT[], doc JSON)")
    client.sql(
        f"INSERT INTO {table_name} VALUES ([1, NULL], '{{\"a\": 1}}'), ('{{2,3}}', {{'a': [2]}}), ([], 7), "
        "(NULL, NULL), (?, ?)",
        parameters=[[4, 5], "[]"],
    )
    client.sql(f"INSERT INTO {table_name} (readings) VALUES ('[6]'), (NULL)")
    assert client.sql(f"SELECT * FROM {table_name} ORDER BY _row_id").to_arrow().to_pydict() == {
        "readings": [[1, None], [2, 3], [], None, [4, 5], [6], None],
        "doc": ['{"a": 1}', '{"a":[2]}', "7", None, "[]", None, None],
    }


@pytest.mark.parametrize(
    ("column", "value", "expected_message"),
    [
        ("doc", "{'a': 1}", "invalid JSON"),
        ("doc", "", "invalid JSON"),
        ("doc", "[" * 100_000 + "]" * 100_000, "200 levels"),
        ("readings", [1.5], "1.5 would become 1"),
        ("readings", [2**40], "1099511627776"),
        ("readings", ["1"], "has type"),
        ("readings", [[1]], "has type"),
        ("readings", b"\0\1\0\0\0", "has type"),
    ],
    ids=range(8),
)
def test_an_invalid_value_appends_nothing(client, table_name, column, value, expected_message):
    client.sql(f"CREATE TABLE {table_name} (readings INT[], doc JSON)")
    rows = {"readings": [None, None], "doc": [None, None], column: [None, value]}
    with pytest.raises(restow.InvalidInputError, match=f'"{column}".*{expected_message}'):
        client.append(table_name, pa.table(rows))
    assert client.sql(f"SELECT * FROM {table_name}").to_arrow().num_rows == 0


@pytest.mark.parametrize("row", ["'{1', NULL", "'{a}', NULL", "5, NULL", "[[1]], NULL", "NULL, 'x'"])
def test_insert_rejects_an_invalid_value(client, table_name, row):
    client.sql(f"CREATE TABLE {table_name} (readings INT[], doc JSON)")
    with pytest.raises(restow.InvalidInputError):
        client.sql(f"INSERT INTO {table_name} VALUES ({row})")
    assert client.sql(f"SELECT * FROM {table_name}").to_arrow().num_rows == 0


def test_json_lines_give_arrays_and_json(cluster, table_name):
    text = (
        '{"tags": ["a", "1"], "ids": [9007199254740993], "floats": [1, NaN], '
        '"gps": {"lat": NaN}, "mixed": [1, "a"]}\n'
        '{"tags": [], "ids": [null], "floats": [0.1], "gps": [2], "mixed": null, "text": [1], "empty": []}\n'
        '{"text": "a"}\n'
    )
    load_text(cluster, table_name, text, "--create")
    rows = read_table(cluster, table_name)
    arrays = [pa.list_(element_type) for element_type in [pa.string(), pa.int64(), pa.float64()]]
    assert rows.schema.types == [*arrays, pa.json_(), pa.json_(), pa.string(), arrays[0]]
    assert repr(rows.drop_columns("empty").to_pydict()) == repr(
        {
            "tags": [["a", "1"], [], None],
            "ids": [[2**53 + 1], [None], None],
            "floats": [[1.0, math.nan], [0.1], None],
            "gps": ['{"lat": "NaN"}', "[2]", None],
            "mixed": ['[1, "a"]', None, None],
            "text": [None, "[1]", "a"],
        }
    )


def test_csv_takes_the_arrays_of_other_tools(cluster, client, table_name):
    client.sql(f"CREATE TABLE {table_name} (tags TEXT[], readings DOUBLE[])")
    frame = pandas.DataFrame({"tags": [["it's", "a, b", None]], "readings": [[1.5, 1234.0]]})
    load_text(cluster, table_name, frame.to_csv(index=False))
    load_text(cluster, table_name, 'tags;readings\n"{it\'s,""a, b"",NULL}";{1.5,1234}\n')
    assert read_table(cluster, table_name).to_pylist() == frame.to_dict("records") * 2
    for value in ["[1 234]", "[[1]]", "1", "[x]", "['']"]:
        result = load_text(cluster, table_name, f"tags,readings\n[],{value}\n", expected_code=INVALID_INPUT)
        assert 'line 2, column "readings": cannot parse' in result.stderr.decode()


def test_flatten_gives_each_field_a_column(cluster, table_name):
    records = [
        {"id": 1, "gps": {"lat": 1.5, "fix": {"sats": 7, "bands": ["l1"]}}},
        {"id": 2, "gps": {"lat": None, "fix": None}},
        {"id": 3, "gps": None},
    ]
    load_text(
        cluster, table_name, "".join(json.dumps(record) + "\n" for record in records), "--create", "--flatten"
    )
    path = cluster.create_path(".parquet")
    pq.write_table(pa.Table.from_pylist(records), path)
    cluster.run_command("append", table_name, path, "--flatten")
    assert read_table(cluster, table_name).to_pydict() == {
        "id": [1, 2, 3] * 2,
        "gps_lat": [1.5, None, None] * 2,
        "gps_fix_sats": [7, None, None] * 2,
        "gps_fix_bands": [["l1"], None, None] * 2,
    }
    deep_object = '{"a":' * 100_000 + "1" + "}" * 100_000
    result = load_text(cluster, table_name, deep_object + "\n", "--flatten", expected_code=INVALID_INPUT)
    assert "255 bytes" in result.stderr.decode()


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_postgres_drivers_send_and_get_arrays_and_documents(connection, table_name, placeholder):
    connection.execute(f"CREATE TABLE {table_name} ({EDGE_DEFINITION}, doc JSONB)")
    documents = [Json({"a": ["é", None]}), Jsonb([1.5]), None, Json("text")]
    rows = [(*row.values(), document) for row, document in zip(EDGE_ROWS.to_pylist(), documents, strict=True)]
    for row in rows:
        connection.execute(f"INSERT INTO {table_name} VALUES ({', '.join([placeholder] * len(row))})", row)
    expected = [(*row[:-1], row[-1] and row[-1].obj) for row in rows]
    query = f"SELECT * FROM {table_name} ORDER BY _row_id"
    assert connection.execute(query, binary=placeholder == "%b").fetchall() == expected
    options = "(FORMAT binary)" if placeholder == "%b" else "(FORMAT csv)"
    with connection.cursor() as cursor:
        with cursor.copy(f"COPY {table_name} TO STDOUT {options}") as copy:
            data = b"".join(copy)
        with cursor.copy(f"COPY {table_name} FROM STDIN {options}") as copy:
            copy.write(data)
    assert connection.execute(query).fetchall() == expected * 2
    with pytest.raises(psycopg.Error, match="invalid JSON"):
        connection.execute(f"INSERT INTO {table_name} (doc) VALUES (%s)", ["{"])
    types = connection.execute(
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute "
        "WHERE attrelid = %s::regclass ORDER BY attnum",
        [table_name],
    ).fetchall()
    assert [types[0], types[-1]] == [("boolean[]",), ("json",)]


def test_a_text_column_stores_lists_as_json_text(client, table_name):
    client.sql(f"CREATE TABLE {table_name} (readings TEXT)")
    client.append(table_name, pa.table({"readings": [[1.5, math.nan, None], None]}))
    rows = client.sql(f"SELECT * FROM {table_name}").to_arrow()
    assert rows == pa.table({"readings": ['[1.5,"NaN",null]', None]})


def test_changes_read_and_write_arrays_and_documents(client, table_name):
    client.sql(f"CREATE TABLE {table_name} (id INT, tags TEXT[], doc JSON)")
    client.sql(f"INSERT INTO {table_name} VALUES (1, ['a'], '1'), (2, ['b'], '2'), (3, ['c'], '3')")
    client.sql(
        f"UPDATE {table_name} SET tags = array_append(tags, 'x'), doc = {{'n': id}} WHERE 'a' = ANY(tags)"
    )
    client.sql(f"DELETE FROM {table_name} WHERE tags[1] = 'b'")
    client.append(table_name, pa.table({"id": [3], "tags": [["d"]], "doc": ["[]"]}), merge_on=["id"])
    with pytest.raises(restow.InvalidInputError, match="invalid JSON"):
        client.sql(f"UPDATE {table_name} SET doc = 'x'")
    assert client.sql(f"SELECT * FROM {table_name} ORDER BY id").to_arrow().to_pydict() == {
        "id": [1, 3],
        "tags": [["a", "x"], ["d"]],
        "doc": ['{"n":1}', "[]"],
    }
