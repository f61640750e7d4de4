"""The operators and functions that read JSON text."""

import json

import duckdb
import pyarrow as pa
import pytest
import restow

DOCUMENTS = [
    '{"a": 1, "b": {"c": [10, "x", null]}, "tags": ["cold", "late"]}',
    ' { "a" : "caf\\u00e9 \\"x\\"" , "tags" : [ ] }\n',
    '{"\\u0061": true, "b": {"c": []}, "tags": ["l\\u0061te"]}',
    '{"a": null, "b": 5}',
    '{"a": "}],", "": -7}',
    '["a", {"a": 2}, -7]',
    '"a"',
    "12",
    "null",
    "{}",
    None,
]


def fetch_rows(client, query):
    return list(zip(*(column.to_pylist() for column in client.sql(query).to_arrow().columns), strict=True))


@pytest.mark.parametrize(
    "expression",
    [
        "doc ->> 'a'",
        "doc -> 'b' -> 'c' ->> 1",
        "doc -> 'b' -> 'c' ->> 2",
        "(doc -> 'b' -> 'c' ->> 0)::INT + 1",
        "doc -> 1 ->> 'a'",
        "doc -> 'tags' ->> (-1)",
        "doc -> 'tags' ->> 7",
        "(doc ->> 'a') = 'true'",
    ],
)
@pytest.mark.parametrize("column_type", [pa.string(), pa.json_()], ids=["text", "json"])
def test_members_equal_those_of_the_independent_engine(client, table_name, expression, column_type):
    rows = pa.table({"id": range(len(DOCUMENTS)), "doc": pa.array(DOCUMENTS, column_type)})
    client.append(table_name, rows, create=True)
    with duckdb.connect() as engine:
        engine.register(table_name, rows)
        query = f"SELECT {expression} FROM {table_name} ORDER BY id"
        assert fetch_rows(client, query) == engine.execute(query).fetchall()


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("""'{"a": 1, "a": 2}' ->> 'a'""", "2"),
        ("""'{"a": [1,  2.50]}'::JSON -> 'a'""", "[1,  2.50]"),
        ("""'{"a": null}' -> 'a'""", "null"),
        ("""'{"0": 1}' -> 0""", None),
        ("""'[1]' -> '0'""", None),
        ("""'[1]' -> -2""", None),
        ("""'[1]' -> NULL""", None),
        ("""'{"a": "x"}' ->> 'a' || 'y' = 'xy'""", True),
        ("""json_array_length(' [1, [2, 3], {}] ')""", 3),
        ("""json_array_length('{"a": 1}')""", None),
        ("""jsonb_exists('["l\\u0061te"]', 'late')""", True),
        ("""jsonb_exists('{"a": "late"}', 'late')""", False),
        ("""jsonb_exists('{"late": 1}', 'late')""", True),
        ("""jsonb_exists('[1]', '1')""", False),
        ("""TRY_CAST('{' AS JSON)""", None),
        ("""json_array_length(repeat('[', 200) || repeat(']', 200))""", 1),
        ("""TRY_CAST(repeat('[', 1000000) || repeat(']', 1000000) AS JSON)""", None),
    ],
)
def test_values(client, expression, expected):
    assert fetch_rows(client, f"SELECT {expression}") == [(expected,)]


@pytest.mark.parametrize(
    "text",
    [
        "",
        "{",
        "[1,]",
        "[,1]",
        "[1 2]",
        '{"a" 1}',
        "{1: 2}",
        '{"a": 1,}',
        '{"a": 1} x',
        "[1}",
        "[01]",
        "[nul]",
    ],
)
def test_invalid_json_is_rejected(client, text):
    for expression in [f"'{text}' ->> 'a'", f"'{text}' -> 0", f"'{text}'::JSON"]:
        with pytest.raises(restow.InvalidInputError, match="invalid JSON: .* line 1"):
            fetch_rows(client, f"SELECT {expression}")


def test_filters_and_aggregates_run_on_the_nodes(client, table_name):
    documents = [
        json.dumps({"kind": f"k{n % 3}", "n": n, "tags": ["late"] * (n % 2), "padding": str(n**9)})
        for n in range(30_000)
    ]
    client.append(table_name, pa.table({"doc": documents}), create=True)
    query = (
        f"SELECT doc ->> 'kind', sum((doc ->> 'n')::BIGINT) FROM {table_name} "
        "WHERE jsonb_exists(doc -> 'tags', 'late') GROUP BY 1 ORDER BY 1"
    )
    expected = [(f"k{kind}", sum(n for n in range(1, 30_000, 2) if n % 3 == kind)) for kind in range(3)]
    assert fetch_rows(client, query) == expected
    result = client.sql(query)
    result.to_arrow()
    assert result.stats.bytes_received < 20_000


@pytest.mark.parametrize("expression", ["json_array_length({})", "{} -> 0", "jsonb_exists({}, 'a')"])
def test_deep_nesting_is_rejected(client, expression):
    with pytest.raises(restow.InvalidInputError, match="200 levels"):
        fetch_rows(client, "SELECT " + expression.format("(repeat('[', 1000000) || repeat(']', 1000000))"))
