"""The forms of expressions, by the kind of their result.

`{kind}` is any expression of that kind, `{@kind}` a column, `{!kind}` a column of a table, `{#kind}` a
literal and `{a|b}` one of the words.
A `Dialects` gives the oracles a text that states one of the rules of docs/sql.md, such as 64-bit arithmetic.
Its texts name the same operands by number, so `{0}` is the first operand of Restow's text.
"""

from dataclasses import dataclass

from .tables import DATES, FAR_TIMES, INSTANTS, MICROSECONDS, TEXTS


@dataclass(frozen=True)
class Dialects:
    restow: str
    duckdb: str | None  # None if DuckDB has no such form, or gives it another meaning.
    postgres: str | None = None  # By default, DuckDB's text, or else Restow's.


def postgres_only(text, postgres=None):
    return Dialects(text, None, postgres)


def quote(value):
    return "'" + str(value).replace("'", "''") + "'"


def double_literal(text):
    return Dialects(text, f"CAST({text} AS DOUBLE PRECISION)")


def binary_literal(digits):
    return Dialects(f"X'{digits}'", f"unhex('{digits}')", f"decode('{digits}', 'hex')")


def cast_result(text, oracle_text, sql_type):
    return Dialects(text, f"CAST({oracle_text} AS {sql_type})")


LITERALS = {
    "int": ["0", "1", "2", "3", "(-1)", "5", "10"],
    "small": ["0", "1", "2", "3"],
    "positive": ["1", "2", "3", "7"],
    "bigint": ["0", "2", "(-1)", "2147483648", "9007199254740993", "9223372036854775807"],
    "unsigned": [Dialects(f"CAST({text} AS BIGINT UNSIGNED)", text) for text in "17"]
    + [str(2**63), str(2**64 - 1)],
    "decimal": [f"CAST({text} AS DECIMAL(6, 2))" for text in ["0.5", "2", "19.99", "-2.5"]],
    "wide_decimal": [f"CAST('{text}' AS DECIMAL(30, 6))" for text in ["0.1", "7654321.37"]],
    "factor": ["1.1", "0.29", "0.1", "0.35", "(-0.07)", "2.0"],
    # Each is a fraction without a declared type. The aliases of its subqueries hide no name that it uses.
    "rate": [
        "{#factor}",
        "{coalesce|greatest|least}({#factor}, {#factor})",
        "{abs|-}({#factor})",
        "nullif({#factor}, 0.1)",
        "round({1.14|0.285|2.675}, {1|2})",
        "(ARRAY[{#factor}, {#factor}])[{1|2}]",
        "(SELECT {#factor})",
        "(SELECT {min|max|sum}(z) FROM (VALUES ({#factor}), ({#factor}), (NULL)) AS rates (z))",
        "(SELECT y {+|-|*} z FROM (VALUES ({#factor}, {#factor})) AS rates (y, z))",
        "(SELECT {#factor} UNION SELECT {#factor} ORDER BY 1 LIMIT 1)",
        "(SELECT max(z) FROM (SELECT unnest(ARRAY[{#factor}, {#factor}]) AS z) AS rates)",
    ],
    "fraction": ["0.1", "0.5", "2.5", "19.99", "1234.37", "7654321.37", "(-0.01)", "2.0", "(0.3 - 0.2)"],
    "double": [f"CAST({text} AS DOUBLE PRECISION)" for text in ["0.5", "2.5", "-0.25", "1.0", "2e0"]],
    # It acts as a double only beside one, and in a comparison, where every type has its exact value.
    "bare_double": [double_literal(text) for text in ["0.5", "2.5", "(-0.25)", "1.0", "2e0"]],
    "any_double": [f"CAST('{text}' AS DOUBLE PRECISION)" for text in ["NaN", "Infinity", "-0.0", "0.1"]],
    "real": ["CAST(0.1 AS REAL)", "CAST('NaN' AS REAL)"],
    "text": [quote(text) for text in TEXTS],
    "word": ["'a'", "'b'", "'ab'", "' '", "','", "'é'", "'%'", "'_'", "'\\'"],
    "numeric_text": ["'7'"],
    "binary": [binary_literal(digits) for digits in ["00", "61", "ff00"]],
    "boolean": ["true", "false"],
    "date": [f"DATE '{value}'" for value in DATES],
    "timestamp": [f"TIMESTAMP '{value}'" for value in FAR_TIMES],
    "nanoseconds": [f"TIMESTAMP '{value}'" for value in MICROSECONDS],
    "instant": [f"TIMESTAMPTZ '{value}'" for value in INSTANTS] + ["TIMESTAMPTZ '2026-01-30 18:00:00+09:00'"],
    "time_text": [quote(value) for value in FAR_TIMES],
    "interval": [
        f"INTERVAL '{text}'"
        for text in [
            "1 day",
            "24 hours",
            "90 minutes",
            "1 month",
            "1 year",
            "0.5",
            "-3 days",
            "1 day 2 hours",
        ]
    ]
    + ["INTERVAL '2' HOUR", "INTERVAL '1.5' DAY", "(-INTERVAL '1 hour 30 minutes')"],
    "like": ["'a%'", "'%b'", "'%b%'", "'_'", "'a_c'", "'%'", "''", "'ab'", "'%%a'", "'_%_'", "'É'"],
    "escaped_like": ["'50!%'", "'a!_c'", "'a\\b'", "'%!%%'", "'%\\%'", "'a!!%'"],
    "regex": [
        "'^a'",
        "'b$'",
        "'a\\\\b'",
        "'^(a|ab)$'",
        "'.*'",
        "'a_c'",
        "'0%'",
        "'^$'",
        "'[0-9]+'",
        "''",
        "'a|b'",
    ],
}

SQL_TYPES = {
    "int": "BIGINT",
    "bigint": "BIGINT",
    "decimal": "DECIMAL(6, 2)",
    "double": "DOUBLE PRECISION",
    "any_double": "DOUBLE PRECISION",
    "text": "TEXT",
    "boolean": "BOOLEAN",
    "date": "DATE",
    "timestamp": "TIMESTAMP",
}

# The kinds that a value of each kind is compared with, and those whose values are also of that kind.
EXACT_NUMBERS = ["int", "bigint", "unsigned", "decimal", "wide_decimal"]
COMPARABLE_KINDS = {
    **{kind: [*EXACT_NUMBERS, "double", "any_double"] for kind in [*EXACT_NUMBERS, "double", "any_double"]},
    "real": ["real", "double", "any_double"],
    "date": ["date", "timestamp"],
    "timestamp": ["timestamp", "date", "instant"],
    "instant": ["instant", "timestamp", "date"],
}
NARROWER_KINDS = {
    "bigint": ["int"],
    "decimal": ["int"],
    "wide_decimal": ["int", "decimal", "bigint", "unsigned"],
    "double": ["int"],
    "any_double": ["double", "decimal", "bigint", "real"],
    "timestamp": ["date"],
    "instant": ["timestamp"],
}

COMPARISON = "{=|<>|<|<=|>|>=}"
# A difference in nanoseconds spans at most 292 years.
NEAR_INSTANT = (
    "least(greatest({instant}, TIMESTAMPTZ '1900-01-01 00:00:00'), TIMESTAMPTZ '2100-01-01 00:00:00')"
)
DATE_FIELDS = "{year|quarter|month|week|day|dow|doy|isodow}"
TRUNCATION_FIELDS = "{year|quarter|month|week|day|hour|minute|second|milliseconds}"

# None of these can fail.


def list_bare_double_choices(kind):
    """Returns the templates that choose between a floating-point expression of `kind` and a bare literal."""
    operands = [f"{{{kind}}}", "{#bare_double}"]
    return [f"nullif({operands[0]}, {operands[1]})"] + [
        template
        for first, second in [operands, operands[::-1]]
        for template in [
            f"{{coalesce|greatest|least}}({first}, {second})",
            f"CASE WHEN {{boolean}} THEN {first} ELSE {second} END",
        ]
    ]


TEMPLATES = {
    "int": [
        Dialects("({int} {+|-|*} {int})", "(CAST({0} AS BIGINT) {1} {2})"),
        "({int} {/|%} {#positive})",
        "({int} {/|%} nullif({int}, 0))",
        "({@int} {+|-|*} {@int} {+|-|*} {#int})",
        "({@int} {+|-|*} ({@int} {+|-} {#int}))",
        "(- CAST({int} AS BIGINT))",
        "abs({int})",
        "({bigint} % {#positive})",
        "({@int} | {#positive} & {#positive})",
        "CAST(sign({double}) AS BIGINT)",
        "CAST({decimal} AS BIGINT)",
        "CAST({double} AS BIGINT)",
        "(CAST({#fraction} AS INT) % 100)",
        "CAST({boolean} AS INT)",
        # The oracles would compute in the narrow type, and overflow.
        Dialects("CAST({@int} AS {SMALLINT|INT})", "CAST(CAST({0} AS {1}) AS BIGINT)"),
        "{length|char_length|ascii}({text})",
        Dialects("octet_length({text})", "strlen({0})", "octet_length({0})"),
        "strpos({text}, {text})",
        "position({#word} IN {text})",
        cast_result(f"extract({DATE_FIELDS} FROM {{date}})", "extract({0} FROM {1})", "BIGINT"),
        cast_result(f"extract({DATE_FIELDS} FROM {{timestamp}})", "extract({0} FROM {1})", "BIGINT"),
        cast_result("date_part('{hour|minute}', {timestamp})", "date_part('{0}', {1})", "BIGINT"),
        cast_result(
            "(extract({day|hour|minute} FROM {interval}) % 1000)", "extract({0} FROM {1}) % 1000", "BIGINT"
        ),
        "(({date} - {date}) % 1000)",
        Dialects(
            "(TRY_CAST({@bigint} AS SMALLINT) % 100)",
            "(TRY_CAST({0} AS SMALLINT) % 100)",
            "CASE WHEN {0} BETWEEN -32768 AND 32767 THEN {0} % 100 END",
        ),
        Dialects("(abs({@int} % 8) {<<|>>} {#small})", "(abs({0} % 8) {1} {2})"),
        "floor({@int})::BIGINT",
        "CAST({ceil|floor|round}({@int} * 100 * {#factor}) AS BIGINT)",
        "CAST({ceil|floor}({@int} * CASE WHEN {boolean} THEN {#factor} ELSE {#factor} END * 10) AS BIGINT)",
        "CAST({@int} * 0.5 AS BIGINT)",
        "CAST({ceil|floor|round}({@int} * 100 * {#rate}) AS BIGINT)",
        "CAST({#rate} * 5 AS BIGINT)",
        postgres_only(
            "CAST(cardinality(array_remove(ARRAY[CAST({@int} AS BIGINT), NULL, {#int}], "
            "CAST(NULL AS BIGINT))) AS BIGINT)"
        ),
        "CASE WHEN {boolean} THEN {@int} + 0 ELSE '{0|10|-3}' END",
        "CASE WHEN {boolean} THEN '{0|10|-3}' ELSE {@int} + 0 END",
        "CAST(sign({any_double}) AS BIGINT)",
        "CAST(floor(log(power(10, abs({@int} % 7)))) AS BIGINT)",
        "(CAST(ARRAY[{@decimal}, 2.5] AS BIGINT[]))[{1|2}]",
        "CAST(extract(hour FROM TIMESTAMPTZ '{2099|2100|2150|2400}-{01|07}-01 12:00:00+00' "
        "AT TIME ZONE '{Europe/Paris|Australia/Sydney}') AS BIGINT)",
        Dialects("gcd({@int}, {@int})", "gcd(CAST({0} AS BIGINT), {1})"),
    ],
    "unsigned": [
        Dialects("({@unsigned} / {#positive})", "(CAST({0} AS HUGEINT) // {1})", "div({0}, {1})"),
        Dialects("({@unsigned} % {#positive})", "(CAST({0} AS HUGEINT) % {1})", "({0} % {1})"),
    ],
    "wide_decimal": [
        Dialects(
            "({@unsigned} / nullif({@int}, 0))",
            "(CAST({0} AS HUGEINT) // nullif({1}, 0))",
            "div({0}, nullif({1}, 0))",
        ),
        Dialects("(({@unsigned} + 1) / 2)", "((CAST({0} AS HUGEINT) + 1) // 2)", "div({0} + 1, 2)"),
        Dialects(
            "(coalesce({@unsigned}, {@int}) / {#positive})",
            "(CAST(coalesce({0}, {1}) AS HUGEINT) // {2})",
            "div(coalesce({0}, {1}), {2})",
        ),
        Dialects(
            "({round|trunc|abs}(nullif({@unsigned} + CAST({@int} AS BIGINT), 0)) / 2)",
            "({0}(nullif(CAST({1} AS HUGEINT) + {2}, 0)) // 2)",
            "div({0}(nullif(CAST({1} AS NUMERIC) + {2}, 0)), 2)",
        ),
        Dialects(
            "((ARRAY[{@unsigned}, {@int}])[{1|2}] / 2)",
            "((ARRAY[CAST({0} AS HUGEINT), {1}])[{2}] // 2)",
            "div((ARRAY[{0}, {1}])[{2}], 2)",
        ),
        "{coalesce|greatest|least}({@bigint}, {#fraction})",
        "{coalesce|greatest|least}({@bigint}, {#rate})",
        "(coalesce(ARRAY[{@wide_decimal}], ARRAY[{#factor}]))[1]",
        "(ARRAY[{@wide_decimal}] || ARRAY[{#factor}])[{1|2}]",
        "({@bigint} {+|-} {#factor})",
        "trunc({@bigint}, 0)",
        "(- {@wide_decimal})",
        "abs({@wide_decimal})",
        "({@wide_decimal} {+|-} {@decimal})",
        "CAST({bigint} AS DECIMAL(30, 6))",
        "{round|trunc}({@wide_decimal}, {#small})",
        "coalesce({@wide_decimal}, {#fraction})",
    ],
    "decimal": [
        "({@decimal} {+|-|*} {@decimal})",
        "({@decimal} {+|-|*} {@int})",
        "({@decimal} {+|-|*} {0.1|2.5|1})",
        "({@decimal} % {2|0.3})",
        "({@int} {+|-|*|%} {#factor})",
        "({#factor} {+|-|*} {@int})",
        "({@int} {+|-|*} {#rate})",
        "({@decimal} {+|-|*} {#rate})",
        "{coalesce|greatest|least}({@int}, {#factor})",
        "CASE WHEN {boolean} THEN {#factor} ELSE {int} END",
        "(- {decimal})",
        "{abs|floor|ceil|round|trunc}({decimal})",
        "{round|trunc}({decimal}, {1|0|-1})",
        "CAST({@decimal} AS DECIMAL({8, 1|5, 0|12, 4}))",
        "CAST({@double} AS DECIMAL(8, {1|2}))",
        "CAST({@int} AS DECIMAL(8, 1))",
        "{coalesce|greatest|least}({@decimal}, {#fraction})",
        "CASE WHEN {boolean} THEN {#fraction} ELSE {@decimal} END",
    ],
    "double": [
        "({double} {+|-|*} {double})",
        "({double} {+|-|*} {int})",
        "({double} {+|-|*} {0.5|2.5|1.0|2e0})",
        "({double} / {2|4|0.5})",
        *list_bare_double_choices("double"),
        "{abs|floor|ceil|trunc}({double})",
        "CAST({int} AS DOUBLE PRECISION)",
        cast_result("({@int} ^ {#small})", "({0} ^ {1})", "DOUBLE PRECISION"),
        "(2 * {@double} ^ 2 + 1)",
        cast_result("power({@int}, {#small})", "power({0}, {1})", "DOUBLE PRECISION"),
    ],
    "any_double": [
        "(- {any_double})",
        "{abs|floor|ceil}({any_double})",
        "({any_double} {+|-} {double})",
        *list_bare_double_choices("any_double"),
        "CAST({decimal} AS DOUBLE PRECISION)",
        "CAST({bigint} AS {DOUBLE PRECISION|FLOAT(53)})",
        "CAST({real} AS DOUBLE PRECISION)",
        cast_result(
            "extract(epoch FROM {@nanoseconds} - {!instant})",
            "extract(epoch FROM {0} - {1})",
            "DOUBLE PRECISION",
        ),
        cast_result(
            f"extract(epoch FROM {{@nanoseconds}} - {NEAR_INSTANT})",
            f"extract(epoch FROM {{0}} - {NEAR_INSTANT.format(instant='{1}')})",
            "DOUBLE PRECISION",
        ),
    ],
    "real": ["(- {real})", "abs({real})", "CAST({@decimal} AS REAL)", "coalesce({@real}, 0.1)"],
    # Their last bits differ between engines, so they appear only in a result.
    "inexact": [
        "({decimal} / nullif({decimal}, 0))",
        "({decimal} / {#positive})",
        "({int} / nullif({@decimal}, 0))",
        "({double} / nullif({double}, 0))",
        "({int} * {#fraction})",
        "({#fraction} {+|-|*|/} {#fraction})",
        "round({#fraction} / 3.0, 2)",
        "round({2.675|1.005|-0.125}, 2)",
        "{sqrt|cbrt}(abs({double}))",
        "{ln|log10|log}(abs({double}) + 1)",
        "{sin|cos|atan|exp|degrees|radians}({@double})",
        "{sin|cos|atan|exp|degrees|radians|cbrt}(CAST({@decimal} % 50 AS REAL))",
        "({int} / {#factor})",
        "atan2({@double}, {@double})",
        "power(abs({@decimal}) + 1, {0.5|2|-1})",
        "CAST({wide_decimal} AS DOUBLE PRECISION)",
        "extract(epoch FROM {timestamp})",
        "extract(epoch FROM {date})",
        "extract(epoch FROM {interval})",
    ],
    "text": [
        "({text} || {text})",
        "({@text} || {@int} + 1)",
        "concat({text}, {int}, {text})",
        "concat_ws({#word}, {text}, {text})",
        "{upper|lower|trim|ltrim|rtrim|reverse}({text})",
        "{ltrim|rtrim}({text}, {#word})",
        "trim({BOTH|LEADING|TRAILING} {#word} FROM {text})",
        "{left|right}({text}, {#int})",
        Dialects("{left|right|repeat}({text}, {@int} % 4)", "{0}({1}, CAST({2} % 4 AS INT))"),
        "substr({text}, {#positive})",
        "substring({text} FROM {#small} FOR {#small})",
        postgres_only("substr({text}, {#int}, {#small})"),
        "{lpad|rpad}({text}, {#small}, {#word})",
        "{lpad|rpad}({text}, CAST({@int} % 9 AS INT), {#word})",
        "split_part({text} || '---' || {text}, '--', {-1|-2|-3})",
        Dialects("(regexp_match({text}, '(a)?(b)'))[2]", None),
        "regexp_replace({text}, '^(a)|b.*$', '\\1')",
        "CAST(CAST({@timestamp} AS TIME) AS TEXT)",
        "{replace|translate}({text}, {#word}, {text})",
        "split_part({text}, {#word}, {1|2|-1})",
        "regexp_replace({text}, {#regex}, 'z')",
        "regexp_replace({text}, '{a|[ab]+|.}', 'z', 'g')",
        postgres_only("overlay({text} PLACING {#word} FROM {#positive} FOR {#small})"),
        postgres_only("to_char({timestamp}, '{YYYY-MM-DD|HH24:MI:SS.MS|Dy, DD Mon YY|IYYY-IW|HH12 AM}')"),
        "CAST({int} AS TEXT)",
        "CAST({@int} {+|*} {1.50|0.10|2.0|0.25} AS TEXT)",
        "({@text} || (SELECT {1.50|0.10|2.0|0.25}))",
        "CAST({@bigint} AS TEXT)",
        "CAST({@decimal} AS TEXT)",
        "CAST({@wide_decimal} AS TEXT)",
        "CAST({boolean} AS TEXT)",
        Dialects("regexp_replace({text}, '(a)', '{$1|\\1\\1|\\\\1}')", "regexp_replace({0}, '(a)', '{1}')"),
        "CAST({@timestamp} - TIMESTAMP '1400-01-01 00:00:00' AS TEXT)",
        "CAST(CAST({@nanoseconds} AS TIMESTAMP) AS TEXT)",
        "CAST({date} AS TEXT)",
        "CAST({timestamp} AS TEXT)",
        "({@text} || {@date})",
        "({@text} || {@timestamp})",
        "concat({@timestamp}, {@decimal})",
    ],
    "boolean": [
        "({boolean} {AND|OR} {boolean})",
        "({boolean} {AND|OR} {boolean})",
        "({boolean} {AND|OR} {boolean} {AND|OR} {boolean})",
        "(NOT {boolean})",
        "({boolean} IS {|NOT }{TRUE|FALSE|UNKNOWN})",
        "({text} {|NOT }{LIKE|ILIKE} {#like})",
        Dialects("({text} {|NOT }LIKE {#word} || '%%')", "({0} {1}LIKE {2} || '%%' ESCAPE '\\')"),
        "({text} {|NOT }LIKE {#escaped_like} ESCAPE '!')",
        Dialects("({text} ~ {#regex})", "regexp_matches({0}, {1})", "({0} ~ {1})"),
        Dialects("({text} !~* {#regex})", "(NOT regexp_matches({0}, {1}, 'i'))", "({0} !~* {1})"),
        postgres_only("({text} {|NOT }SIMILAR TO {#like})"),
        "starts_with({text}, {#word})",
        "({text} {|NOT }ILIKE {@text} || '{s|i|}%' ESCAPE '!')",
        "(NOT {@boolean} {AND|OR} {@boolean})",
        f"({{@int}} * {{#factor}} {COMPARISON} {{0.3|1.1|0.58|0.7}})",
        f"({{@bigint}} {COMPARISON} power(2, {{53|63}}))",
        f"({{@real}} {COMPARISON} {{0.5|1}} + CAST(1e-9 AS DOUBLE PRECISION))",
        "(ARRAY[CAST({@int} AS BIGINT), {@int}] " + COMPARISON + " ARRAY[CAST({@int} AS BIGINT), {@int}])",
        f"({{int}} {COMPARISON} {{#fraction}})",
        f"({{decimal}} {COMPARISON} {{#fraction}})",
        f"({{#fraction}} {COMPARISON} {{wide_decimal}})",
        f"({{any_double}} {COMPARISON} {{#fraction}})",
        f"({{#bare_double}} {COMPARISON} {{double}})",
        f"(coalesce({{@int}}, {{#bare_double}}) {COMPARISON} {{double}})",
        f"(CASE WHEN {{boolean}} THEN {{#bare_double}} ELSE {{#bare_double}} END {COMPARISON} {{double}})",
        Dialects(f"({{@real}} {COMPARISON} {{#fraction}})", "({0} {1} CAST({2} AS REAL))"),
        Dialects(
            f"({{@real}} {COMPARISON} coalesce({{0.1|1e-1|25e-1}}, {{@real}}))",
            "({0} {1} coalesce(CAST({2} AS REAL), {3}))",
        ),
        Dialects(f"({{@real}} {COMPARISON} {{#rate}})", "({0} {1} CAST({2} AS REAL))"),
        f"({{@decimal}} {COMPARISON} {{#rate}})",
        "({decimal} {|NOT }IN ({#fraction}, {#int}, {#fraction}))",
        "({decimal} {|NOT }BETWEEN {#fraction} AND {#fraction})",
        f"({{timestamp}} {COMPARISON} {{#time_text}})",
        f"({{@instant}} {COMPARISON} {{#time_text}})",
        f"({{@instant}} {COMPARISON} {{nanoseconds}})",
        f"({{nanoseconds}} {COMPARISON} {{@timestamp}})",
        f"({NEAR_INSTANT} {COMPARISON} {{nanoseconds}})",
        f"({{interval}} {COMPARISON} {{#interval}})",
        f"(extract(year FROM {{@timestamp}}) {COMPARISON} 2026)",
        f"(floor({{@double}}) {COMPARISON} {{#int}})",
        f"(floor({{@decimal}}) {COMPARISON} {{#int}})",
        Dialects(f"(({{@int}}, {{@text}}) {COMPARISON} ({{#int}}, {{#text}}))", None),
        Dialects("(({@int}, {@int}) {|NOT }IN ((1, 2), (0, NULL), (2, 1)))", None),
        "CAST({@int} % 2 AS INT)::BOOLEAN",
    ],
    "date": [
        "CAST({timestamp} AS DATE)",
        Dialects("({date} {+|-} {@int})", "({0} {1} CAST({2} AS INT))"),
        "make_date(2026, {#positive}, {#positive})",
        "CAST(CAST({date} AS TEXT) AS DATE)",
        "CAST(CAST({date} AS TEXT) || ' {23:00:00-05|01:00:00+09}:00' AS DATE)",
    ],
    "timestamp": [
        "({timestamp} {+|-} {#interval})",
        "({#interval} + {timestamp})",
        "({date} {+|-} {#interval})",
        "({@timestamp} - (TIMESTAMP '2026-01-30 10:00:01' - {#nanoseconds}))",
        Dialects("({timestamp} + {@int} * INTERVAL '1 hour')", "({0} + {1} * INTERVAL '1 hour')"),
        f"CAST(date_trunc('{TRUNCATION_FIELDS}', {{timestamp}}) AS TIMESTAMP)",
        "CAST(date_trunc('{year|month|week}', {date}) AS TIMESTAMP)",
        Dialects(
            "date_bin(INTERVAL '{15 minutes|1 day}', {timestamp}, TIMESTAMP '2001-01-01 00:05:00')",
            "time_bucket(INTERVAL '{0}', {1}, TIMESTAMP '2001-01-01 00:05:00')",
            "date_bin(INTERVAL '{0}', {1}, TIMESTAMP '2001-01-01 00:05:00')",
        ),
        "CAST({date} AS TIMESTAMP)",
        "CAST({instant} AS TIMESTAMP)",
        "CAST(CAST({timestamp} AS TEXT) AS TIMESTAMP)",
        "coalesce({@timestamp}, {#time_text})",
        "({@instant} AT TIME ZONE '{UTC|Europe/Berlin}')",
    ],
    "nanoseconds": [
        f"CAST(date_trunc('{TRUNCATION_FIELDS}', {{@nanoseconds}}) AS TIMESTAMP)",
        "({@nanoseconds} {+|-} {#interval})",
    ],
    "instant": [
        "({instant} {+|-} INTERVAL '90 minutes')",
        "CAST({timestamp} AS TIMESTAMPTZ)",
        "date_trunc('{hour|minute}', {@instant})",
        "to_timestamp({1767225600|10000000000} + {@double} + {0.125|0.123})",
        postgres_only("to_timestamp('2026-01-05 {07|12}', 'YYYY-MM-DD {HH24|HH|MI}')"),
        "({#nanoseconds} AT TIME ZONE '{Asia/Tokyo|Europe/Berlin}')",
    ],
    "interval": ["({timestamp} - {timestamp})", "({instant} - {instant})"],
}

# Each can fail, and the engines must agree on whether it does.
FALLIBLE_TEMPLATES = [
    Dialects("{@bigint} {+|-|*|/|%} {@bigint}", "CAST({0} AS BIGINT) {1} {2}"),
    "{@int} {/|%} {@int}",
    "{@int} {/|%} {0.0|0.5}",
    "{@decimal} / {0.0|0.5}",
    postgres_only("{@decimal} {/|%} {@decimal}"),
    *[
        f"CAST({{@{kind}}} AS {{SMALLINT|INT|BIGINT|DECIMAL(4, 2)|DECIMAL(20, 0)|DECIMAL(30, 8)|REAL}})"
        for kind in ["int", "bigint", "unsigned", "decimal", "wide_decimal", "double"]
    ],
    "CAST({@any_double} AS {SMALLINT|BIGINT})",
    "CAST({@real} AS {SMALLINT|BIGINT})",
    "CAST({@numeric_text} AS {INT|BIGINT|DECIMAL(6, 2)|DOUBLE PRECISION|REAL})",
    # Outside the domain, PostgreSQL fails, and DuckDB gives NaN or an infinity.
    Dialects(
        "sqrt({@double})",
        "CASE WHEN {0} < 0 THEN error('square root of a negative number') ELSE sqrt({0}) END",
        "sqrt({0})",
    ),
    "ln({@double})",
    postgres_only("{@int} / (SELECT {0.0|0.5})"),
]
LONG_ROW_LIST = ", ".join(f"(0.1, {key})" for key in range(129))
# Each has the column `v`, whose rows have different origins.
MIXED_BRANCHES = [
    f"SELECT {first} AS v FROM source {{UNION|UNION ALL|EXCEPT}} SELECT {second} FROM source"
    for other in ["{@int}", "{@decimal}", "{@double}", "{#rate}", "{@int} * {#factor}"]
    for first, second in [("{#rate}", other), (other, "{#rate}")]
]
# Whole queries. `source` is a table.
QUERY_TEMPLATES = [
    # The names of a later branch have no effect.
    "SELECT {@int} AS v, {@int} AS w FROM source {UNION|UNION ALL} "
    "SELECT {|DISTINCT }{@int} AS w, {@int} AS {v|u} FROM source {UNION|UNION ALL} SELECT 0.5, 2.5",
    *[f"SELECT v, v * 100 + 1, 0 - v FROM ({branches}) AS s" for branches in MIXED_BRANCHES],
    postgres_only(
        "WITH RECURSIVE steps (k, v) AS (SELECT 1, {#factor} {|* 2} UNION ALL SELECT k + 1, "
        "{v + 0.1|v - 0.05|round(v * 1.015, 2)|v + k} FROM steps WHERE k < 9) "
        "SELECT k, v, ceil(v * 100) FROM steps"
    ),
    Dialects(
        "SELECT median(v) FROM (SELECT {@int} AS v FROM source UNION ALL SELECT {#factor}) AS s",
        "SELECT median(CAST(v AS DOUBLE)) FROM (SELECT {0} AS v FROM source UNION ALL SELECT {1}) AS s",
    ),
    Dialects(
        "SELECT v / 2 FROM (SELECT {@unsigned} AS v FROM source {UNION|UNION ALL|EXCEPT} "
        "SELECT {@int} FROM source) AS s",
        "SELECT v // 2 FROM (SELECT CAST({0} AS HUGEINT) AS v FROM source {1} SELECT {2} FROM source) AS s",
    ),
    Dialects(
        f"SELECT id FROM source WHERE ({{@real}}, id) IN ({LONG_ROW_LIST})",
        "SELECT id FROM source WHERE {0} = CAST(0.1 AS REAL)",
    ),
]
# The second part can fail only where the first is not true.
GUARDED_PREDICATES = [
    ("{0} <> 0", "10 / {0} > 1", "int"),
    ("coalesce({0}, 0) <> 0", "10 % {0} = 0", "int"),
    ("abs({0}) > 0", "10 / {0} > 1", "decimal"),
    ("{0} BETWEEN -99 AND 99", "CAST({0} AS DECIMAL(4, 2)) > 1", "bigint"),
    ("{0} IN ('0', '7', '-3')", "CAST({0} AS INT) > 1", "numeric_text"),
    ("ltrim({0}, '07') = '' AND length({0}) > 0", "CAST({0} AS INT) > 1", "numeric_text"),
]
