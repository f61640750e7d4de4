"""Generates one query from a seed, in the dialect of one engine.

The random choices do not depend on the dialect. No result depends on the order of rows.
"""

import random
import re
from dataclasses import dataclass

from .tables import COLUMNS, ID_COLUMN
from .templates import (
    COMPARABLE_KINDS,
    FALLIBLE_TEMPLATES,
    GUARDED_PREDICATES,
    LITERALS,
    NARROWER_KINDS,
    QUERY_TEMPLATES,
    SQL_TYPES,
    TEMPLATES,
    Dialects,
    postgres_only,
)

TABLE_COLUMNS = [(column.name, column.kind) for column in [ID_COLUMN, *COLUMNS]]
KINDS = [kind for _, kind in TABLE_COLUMNS if kind != "numeric_text"] + ["int"] * 8 + ["text", "decimal"] * 2
OPERATORS = ["=", "=", "<>", "<", "<=", ">", ">="]
PLACEHOLDER = re.compile(r"\{([^{}]*)\}")


@dataclass(frozen=True)
class Scope:
    columns: list  # The text and the kind of each.
    outer_columns: list = ()
    unique_keys: list | None = None  # Columns that identify a row, if any do.

    def without_outer_columns(self):
        return Scope(self.columns, (), self.unique_keys)

    def without_computed_columns(self):
        def list_stored(columns):
            return [(text, kind) for text, kind in columns if (text.partition(".")[2], kind) in TABLE_COLUMNS]

        return Scope(list_stored(self.columns), list_stored(self.outer_columns), self.unique_keys)


@dataclass(frozen=True)
class Query:
    text: str
    is_ordered: bool
    needs_postgres: bool  # Whether DuckDB cannot decide it.


class Generator:
    def __init__(self, seed, dialect, table_prefix=""):
        self.random = random.Random(seed)
        self.dialect = dialect
        self.table_prefix = table_prefix
        self.needs_postgres = False
        self.name_count = 0
        self.common_tables = []
        # Most queries are small, so that a difference has a short example.
        self.subquery_budget = self.choose([0, 0, 1, 1, 2, 3, 4])
        self.max_depth = self.choose([0, 1, 1, 2, 3])

    def choose(self, items):
        return self.random.choice(items)

    def decide(self, probability):
        return self.random.random() < probability

    def create_name(self, prefix):
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def take_subquery(self, probability):
        is_taken = self.subquery_budget > 0 and self.decide(probability)
        self.subquery_budget -= is_taken
        return is_taken

    def select_dialect(self, restow, oracle):
        return restow if self.dialect == "restow" else oracle

    def fill_template(self, template, scope, depth):
        operands = []

        def fill_placeholder(match):
            name = match[1]
            if "|" in name:
                operands.append(self.choose(name.split("|")))
            elif name.startswith("#"):
                operands.append(self.generate_literal(name[1:]))
            elif name.startswith("@"):
                operands.append(self.generate_column(name[1:], scope))
            elif name.startswith("!"):
                operands.append(self.generate_column(name[1:], scope.without_computed_columns()))
            else:
                operands.append(self.generate_expression(name, scope, depth - 1))
            return operands[-1]

        if not isinstance(template, Dialects):
            return PLACEHOLDER.sub(fill_placeholder, template)
        text = PLACEHOLDER.sub(fill_placeholder, template.restow)
        self.needs_postgres |= template.duckdb is None
        oracle_text = (template.postgres if self.dialect == "postgres" else None) or template.duckdb
        return self.select_dialect(text, oracle_text.format(*operands) if oracle_text else text)

    def generate_literal(self, kind):
        return self.fill_template(self.choose(LITERALS[kind]), None, 0)

    def generate_column(self, kind, scope):
        columns = scope.outer_columns if scope.outer_columns and self.decide(0.15) else scope.columns
        texts = [text for text, column_kind in columns if column_kind == kind]
        if texts:
            return self.choose(texts)
        literal = self.generate_literal(kind)
        return f"CAST({literal} AS {SQL_TYPES[kind]})" if kind in SQL_TYPES else literal

    def generate_expression(self, kind, scope, depth):
        if kind == "boolean" and depth >= 0 and self.decide(0.65):
            return self.generate_comparison(scope, depth)
        if kind in ("inexact", "interval"):
            return self.fill_template(self.choose(TEMPLATES[kind]), scope, depth)
        if depth >= 0 and self.take_subquery(0.15):
            return self.generate_scalar_subquery(kind, scope)
        if depth <= 0 or self.decide(0.2):
            if kind in SQL_TYPES and self.decide(0.02):
                return f"CAST(NULL AS {SQL_TYPES[kind]})"
            return self.generate_column(kind, Scope([]) if self.decide(0.12) else scope)
        if kind in TEMPLATES and self.decide(0.75):
            return self.fill_template(self.choose(TEMPLATES[kind]), scope, depth)
        other_kind = self.choose([kind, kind, *NARROWER_KINDS.get(kind, [])])
        first, second = self.random.sample([f"{{{kind}}}", f"{{{other_kind}}}"], 2)
        templates = [
            f"{{coalesce|greatest|least}}({first}, {second})",
            f"nullif({{{kind}}}, {{{kind}}})",
            f"CASE WHEN {{boolean}} THEN {first} ELSE {second} END",
            f"CASE WHEN {{boolean}} THEN {first} WHEN {{boolean}} THEN {second} END",
            f"CASE {{int}} WHEN {{#int}} THEN {first} WHEN {{int}} THEN NULL ELSE {second} END",
        ]
        return self.fill_template(self.choose(templates), scope, depth)

    def choose_kind(self, scope):
        kind = self.choose(KINDS)
        has_column = any(column_kind == kind for _, column_kind in scope.columns)
        return kind if has_column or not scope.columns else self.choose(scope.columns)[1]

    def choose_comparable_kind(self, kind):
        return self.choose(COMPARABLE_KINDS.get(kind, [kind])) if self.decide(0.3) else kind

    def generate_comparison(self, scope, depth):
        if self.take_subquery(0.5):
            return self.generate_subquery_test(scope, depth)
        kind = self.choose_kind(scope)
        other = self.choose_comparable_kind(kind)
        operator = self.choose(OPERATORS)
        literal = "{#bare_double}" if other == "double" and self.decide(0.7) else f"{{#{other}}}"
        templates = [
            f"({{{kind}}} {operator} {{{other}}})",
            f"({{{kind}}} {operator} {{{other}}})",
            f"({{{kind}}} {operator} {literal})",
            f"({{{kind}}} {operator} {literal})",
            f"({{{kind}}} IS {{|NOT }}NULL)",
            f"({{{kind}}} IS {{|NOT }}DISTINCT FROM {{{other}}})",
            f"({{{kind}}} {{|NOT }}BETWEEN {literal} AND {{{other}}})",
            f"({{{kind}}} {{|NOT }}IN ({literal}, {literal}{{|, NULL}}))",
            f"({{{kind}}} {{|NOT }}IN ({literal}, {{{other}}}, {literal}, {literal}))",
            f"({{{kind}}} {operator} {{ANY|ALL}} (ARRAY[{literal}, {literal}{{|, NULL}}]))",
        ]
        return self.fill_template(self.choose(templates), scope, depth)

    def list_visible_columns(self, scope):
        return [*scope.columns, *scope.outer_columns] if self.decide(0.75) else []

    def generate_subquery_test(self, scope, depth):
        outer_columns = self.list_visible_columns(scope)
        negation = self.choose(["", "NOT "])
        if self.decide(0.35):
            return f"({negation}EXISTS ({self.generate_relation(['int'], outer_columns)}))"
        if self.decide(0.1):
            self.needs_postgres = True
            row = self.fill_template("({@int}, {@text})", scope, 0)
            return f"({row} {negation}IN ({self.generate_relation(['int', 'text'], outer_columns)}))"
        kind = self.choose_kind(scope)
        subject = self.generate_expression(kind, scope, depth - 1)
        quantified = f"{self.choose(OPERATORS)} {self.choose(['ANY', 'ALL'])}"
        subquery = self.generate_relation([self.choose_comparable_kind(kind)], outer_columns)
        return f"({subject} {self.choose([f'{negation}IN', quantified])} ({subquery}))"

    def generate_scalar_subquery(self, kind, scope):
        outer_columns = self.list_visible_columns(scope)
        if self.decide(0.3):
            return f"({self.generate_relation([kind], outer_columns, can_limit=False)} ORDER BY 1 LIMIT 1)"
        if self.decide(0.2):
            source, inner = self.generate_table()
            key = self.generate_column("int", scope)
            value = self.generate_column(kind, inner)
            return f"(SELECT {value} FROM {source} WHERE {inner.unique_keys[0]} = {key})"
        source, inner = self.generate_filtered_source(outer_columns)
        having = f" HAVING count(*) {self.choose(OPERATORS)} 1" if self.decide(0.15) else ""
        return f"(SELECT {self.generate_aggregate(kind, inner)} FROM {source}{having})"

    def generate_aggregate(self, kind, scope, window=""):
        """Each argument has a column of `scope`, or else it would be an aggregate of an outer query."""
        scope = scope.without_outer_columns()
        budget, self.subquery_budget = self.subquery_budget, 0

        def create_call(name, argument_kind, sql_type=None):
            distinct = (
                "DISTINCT "
                if self.decide(0.15) and not window and not name.startswith(("stddev", "var"))
                else ""
            )
            argument = (
                self.generate_expression(argument_kind, scope, self.max_depth - 1) if argument_kind else ""
            )
            condition = f" FILTER (WHERE {self.generate_expression('boolean', scope, 0)})"
            call = (
                f"{name}({distinct + argument if argument else '*'}){condition * self.decide(0.15)}{window}"
            )
            return f"CAST({call} AS {sql_type})" if sql_type else call

        if kind == "int" and scope.unique_keys and self.decide(0.1):
            relation = self.choose(scope.unique_keys).split(".")[0]
            text = f"count({relation}.*){window}"
        elif kind == "int" and self.decide(0.05) and not window:
            text = self.fill_template(Dialects("approx_distinct({@int})", "count(DISTINCT {0})"), scope, 0)
        elif kind == "int" and self.decide(0.6):
            text = self.choose(
                [("count", None), ("count", self.choose_kind(scope)), ("sum", "int", "BIGINT")]
            )
            text = create_call(*text)
        elif kind in ("decimal", "double") and self.decide(0.4):
            text = create_call("sum", kind)
        elif kind == "inexact" and self.decide(0.2) and not window:
            templates = [
                Dialects(
                    "median({@double})", "median({0})", "percentile_cont(0.5) WITHIN GROUP (ORDER BY {0})"
                ),
                Dialects("median({@int})", "median({0})", "percentile_cont(0.5) WITHIN GROUP (ORDER BY {0})"),
                Dialects(
                    "approx_percentile_cont({0.25|0.9}) WITHIN GROUP (ORDER BY {@double})",
                    "percentile_cont({0}) WITHIN GROUP (ORDER BY {1})",
                ),
                "percentile_cont({0|0.25|0.9|1}) WITHIN GROUP (ORDER BY {@double}{| DESC})",
                "{covar_pop|covar_samp|regr_avgx|regr_count}({@double}, {@int})",
            ]
            text = self.fill_template(self.choose(templates), scope, 0)
        elif kind == "inexact" and self.decide(0.25):
            # DuckDB gives NaN for a constant argument.
            templates = [
                "{covar_pop|covar_samp|regr_sxy|regr_avgy}({@double}, {@int})",
                postgres_only("{corr|regr_slope|regr_intercept|regr_r2}({@double}, {@int})"),
            ]
            text = self.fill_template(self.choose(templates), scope, 0) + window
        elif kind == "inexact":
            name = self.choose(["avg", "avg", "stddev_samp", "stddev_pop", "var_samp", "var_pop"])
            text = create_call(name, self.choose(["int", "decimal", "double"]))
        elif kind == "boolean" and not re.search("ROWS|RANGE|GROUPS", window):
            text = create_call(self.choose(["bool_and", "bool_or"]), kind)
        elif kind == "text" and self.decide(0.3) and not window:
            argument = self.generate_column(kind, scope)
            text = f"string_agg({argument}, ',' ORDER BY {argument} {self.choose(['ASC', 'DESC'])})"
        elif kind == "boolean":
            text = f"({create_call('count', kind)} > 1)"
        else:
            text = create_call(self.choose(["min", "max"]), kind)
        self.subquery_budget = budget
        return text

    def generate_direction(self):
        return self.choose(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])

    def generate_window(self, kind, scope):
        scope = scope.without_outer_columns()
        partition = self.generate_column(self.choose_kind(scope), scope)
        partition = f"PARTITION BY {partition} " * self.decide(0.6)
        key_kind = self.choose_kind(scope)
        order = f"ORDER BY {self.generate_column(key_kind, scope)}{self.generate_direction()}"
        total_order = f"{order}, {', '.join(scope.unique_keys)}"
        first = self.choose(["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"])
        bounds = f"BETWEEN {first} AND {self.choose(['CURRENT ROW', '1 FOLLOWING', 'UNBOUNDED FOLLOWING'])}"
        if self.decide(0.2):
            bounds = self.choose(
                ["BETWEEN 3 PRECEDING AND 1 PRECEDING", "BETWEEN 1 FOLLOWING AND 2 FOLLOWING"]
            )
        rows = f" OVER ({partition}{total_order} ROWS {bounds})"
        if kind == "int" and self.decide(0.4):
            calls = [f"{name} OVER ({partition}{order})" for name in ["rank()", "dense_rank()"]]
            calls += [f"{name} OVER ({partition}{total_order})" for name in ["row_number()", "ntile(3)"]]
            return self.choose(calls)
        if kind == "inexact" and self.decide(0.4):
            return f"{self.choose(['percent_rank', 'cume_dist'])}() OVER ({partition}{order})"
        if kind != "inexact" and self.decide(0.4):
            templates = [
                f"{{lag|lead}}({{@{kind}}}{{|, 2|, 0}}) OVER ({partition}{total_order})",
                f"{{lag|lead}}({{@{kind}}}, 1, {{#{kind}}}) OVER ({partition}{total_order})",
                f"{{first_value|last_value}}({{@{kind}}}){rows}",
                f"nth_value({{@{kind}}}, 2){rows}",
            ]
            return self.fill_template(self.choose(templates), scope, 0)
        windows = [rows, f" OVER ({partition})", f" OVER ({partition}{order})"]
        windows.append(f" OVER ({partition}{order} GROUPS {bounds})")
        if key_kind in ("int", "bigint", "unsigned", "decimal", "double", "real", "wide_decimal"):
            windows.append(f" OVER ({partition}{order} RANGE {bounds})")
        if key_kind in ("date", "timestamp"):
            length = self.choose(["1 day", "12 hours", "1 month"])
            windows.append(f" OVER ({partition}{order} RANGE INTERVAL '{length}' PRECEDING)")
        return self.generate_aggregate(kind, scope, self.choose(windows))

    def generate_table(self):
        name = self.choose(["t1"] * 10 + ["t2"] * 8 + ["t3"] * 5 + ["t4"])
        alias = self.create_name(self.choose("mz"))
        # The first table can have the name of a column.
        alias = "bin" if self.name_count == 1 and self.decide(0.1) else alias
        columns = [(f"{alias}.{column}", kind) for column, kind in TABLE_COLUMNS]
        return f"{self.table_prefix}{name} AS {alias}", Scope(columns, (), [f"{alias}.id"])

    def generate_factor(self, outer_columns, lateral_columns=()):
        alias = self.create_name(self.choose("mz"))
        if self.common_tables and self.decide(0.5):
            source, kinds = self.choose(self.common_tables)
        elif self.take_subquery(0.35):
            kinds = ["int", *self.random.choices(KINDS, k=2)]
            relation = self.generate_relation(kinds, [*outer_columns, *lateral_columns])
            source = f"{'LATERAL ' * bool(lateral_columns)}({relation})"
        elif self.decide(0.05):
            kinds = ["int", self.choose(KINDS)]
            source = f"({self.generate_first_rows(kinds)})"
        elif self.decide(0.04):
            kinds = ["int", self.choose(KINDS)]
            rows = [f"({self.generate_literal('int')}, {self.generate_literal(kinds[1])})" for _ in range(2)]
            source = f"(VALUES {', '.join(rows)}, (NULL, NULL))"
        else:
            return self.generate_table()
        names = [f"v{index}" for index in range(len(kinds))]
        columns = [(f"{alias}.{name}", kind) for name, kind in zip(names, kinds, strict=True)]
        return f"{source} AS {alias} ({', '.join(names)})", Scope(columns)

    def generate_first_rows(self, kinds):
        """Selects the first rows of a table or of each of its groups, by keys that are not in the result."""
        table, scope = self.generate_table()
        items = [
            f"{self.generate_expression(kind, scope, 1)} AS {name}"
            for kind, name in zip(kinds, "ab", strict=True)
        ]
        # A key of DISTINCT ON has no subquery.
        keyed_items = f"{self.fill_template('({@int} % 3)', scope, 0)} AS a, {items[1]}"
        items = ", ".join(items)
        group, key = (self.generate_column(self.choose(KINDS), scope) for _ in range(2))
        # In an expression, `a` is the column and not the output.
        key = self.choose([key, key, "a + 0", f"{table.split()[-1]}.b"])
        order = f"{key}{self.generate_direction()}, id"
        numbered = (
            f"SELECT {items}, row_number() OVER (PARTITION BY {group} ORDER BY {order}) AS n FROM {table}"
        )
        return self.choose(
            [
                f"SELECT {items} FROM {table} ORDER BY {order} LIMIT 4",
                f"SELECT DISTINCT ON ({group}) {items} FROM {table} ORDER BY {group}, id DESC",
                f"SELECT DISTINCT ON (1) {keyed_items} FROM {table} ORDER BY 1, id DESC",
                f"SELECT a, b FROM ({numbered}) AS numbered WHERE n {self.choose(['= 1', '<= 2', '= 2'])}",
            ]
        )

    def generate_link(self, left_columns, right_columns, operators):
        text, kind = self.choose([column for column in left_columns if column[1] == "int"] * 8 + left_columns)
        other = self.generate_column(self.choose_comparable_kind(kind), Scope(right_columns))
        return f"({text} {self.choose(operators)} {other})"

    def generate_using_join(self):
        """Returns a chain of joins with USING or NATURAL, whose keys are named without a qualifier."""
        keys = self.choose([["k"], ["k"], ["a", "r"], ["d1"]])
        is_natural = self.decide(0.3)
        columns = [(key, dict(TABLE_COLUMNS)[key]) for key in keys]
        parts = []
        for _ in range(self.choose([2, 2, 3])):
            table, scope = self.generate_table()
            alias = table.split()[-1]
            if is_natural:
                table = f"(SELECT b AS {alias}b, {', '.join(keys)} FROM {table}) AS {alias}"
                scope = Scope([(f"{alias}b", "int"), (f"{alias}.{keys[0]}", columns[0][1])])
            join = f"{self.choose(['', 'LEFT ', 'RIGHT ', 'FULL '])}JOIN {table}"
            join = f"NATURAL {join}" if is_natural else f"{join} USING ({', '.join(keys)})"
            parts.append(join if parts else table)
            columns += self.random.sample(scope.columns, 2) + [(f"{alias}.{keys[0]}", columns[0][1])]
        return " ".join(parts), Scope(columns)

    def generate_source(self, outer_columns):
        # An inner query would capture the unqualified names.
        if not outer_columns and self.decide(0.06):
            self.subquery_budget = 0
            return self.generate_using_join()
        text, scope = self.generate_factor(outer_columns)
        for _ in range(self.choose([0, 0, 0, 0, 1, 1, 2] if not outer_columns else [0, 0, 0, 0, 1])):
            join = self.choose(
                ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "CROSS JOIN"]
            )
            is_lateral = join in ("JOIN", "LEFT JOIN", "CROSS JOIN") and self.decide(0.4)
            right_text, right = self.generate_factor(outer_columns, scope.columns if is_lateral else ())
            keys = scope.unique_keys and right.unique_keys and scope.unique_keys + right.unique_keys
            # PostgreSQL's full join needs an equality.
            operators = ["="] if join == "FULL JOIN" else ["=", "=", "=", "IS NOT DISTINCT FROM", "<"]
            conditions = [self.generate_link(scope.columns, right.columns, operators)]
            if join == "FULL JOIN" and not re.fullmatch(r"\([\w.]+ = \w+\.\w+\)", conditions[0]):
                join = "LEFT JOIN"
            if self.decide(0.2):
                conditions.append(
                    self.generate_link(scope.columns, right.columns, ["=", "IS NOT DISTINCT FROM"])
                )
            if self.decide(0.3):
                # A subquery in an outer join can name only one side.
                visible = scope.columns + right.columns
                if join != "JOIN" and self.subquery_budget:
                    visible = self.choose([scope.columns, right.columns])
                conditions.append(self.generate_expression("boolean", Scope(visible), self.max_depth - 1))
            text += f" {join} {right_text}" + f" ON {' AND '.join(conditions)}" * (join != "CROSS JOIN")
            scope = Scope(scope.columns + right.columns, (), keys)
        return text, Scope(scope.columns, outer_columns, scope.unique_keys)

    def generate_filtered_source(self, outer_columns):
        text, scope = self.generate_source(outer_columns)
        conditions = []
        if outer_columns and self.decide(0.85):
            operators = ["=", "=", "=", "=", "<", "<>", "IS NOT DISTINCT FROM"]
            conditions.append(self.generate_link(scope.columns, outer_columns, operators))
        if self.decide(0.04):
            conditions.append(self.generate_link(scope.columns, scope.columns, ["="]))
        for _ in range(self.choose([0, 0, 0, 1, 1, 1, 2])):
            conditions.append(self.generate_expression("boolean", scope, self.max_depth))
        connective = " OR " if self.decide(0.3) else " AND "
        return text + f" WHERE {connective.join(conditions)}" * bool(conditions), scope

    def generate_grouping(self, scope, can_have_sets):
        """Returns the GROUP BY clause, and the scope of its keys."""
        keys = []
        budget, self.subquery_budget = self.subquery_budget, 0
        for text, kind in self.random.choices(
            scope.columns[:4] * 4 + scope.columns, k=self.choose([0, 1, 1, 2, 3])
        ):
            if kind == "int" and self.decide(0.3):
                text, kind = self.choose([(f"({text} % 2)", kind), (f"CAST({text} AS TEXT)", "text")])
            keys.append((text, kind))
        self.subquery_budget = budget
        texts = [text for text, _ in keys]
        listed = ", ".join(texts)
        if not keys or not can_have_sets or self.decide(0.6):
            return f" GROUP BY {listed}" * bool(keys), Scope(keys)
        subsets = [", ".join(self.random.sample(texts, self.random.randint(0, len(texts)))) for _ in range(2)]
        sets = f"GROUPING SETS (({listed}), ({subsets[0]}), ({subsets[1]}))"
        clause = self.choose(
            [f"ROLLUP ({listed})", f"CUBE ({listed})", sets, f"{texts[0]}, ROLLUP ({listed})"]
        )
        return f" GROUP BY {clause}", Scope(
            [*keys, (f"grouping({', '.join(dict.fromkeys(texts[::-1]))})", "int")]
        )

    def generate_select(self, kinds, outer_columns):
        source, scope = self.generate_filtered_source(outer_columns)
        clauses = ""
        if self.decide(0.3):
            clauses, keys = self.generate_grouping(scope, not outer_columns)
            aggregates = [(self.generate_aggregate(kind, scope), kind) for kind in [*kinds, "int"]]
            groups = Scope(keys.columns + [column for column in aggregates if column[1] != "inexact"])
            # A subquery would take an aggregate or a computed key for its own.
            budget, self.subquery_budget = self.subquery_budget, 0
            items = [
                text
                if kind == "inexact" or not clauses or self.decide(0.3)
                else self.generate_expression(kind, groups, self.max_depth - 1)
                for text, kind in aggregates[:-1]
            ]
            if self.decide(0.3):
                clauses += f" HAVING {self.generate_expression('boolean', groups, 0)} OR count(*) = 0"
            self.subquery_budget = budget
        else:
            has_windows = scope.unique_keys and self.decide(0.2)
            items = [
                self.generate_window(kind, scope)
                if has_windows and self.decide(0.7)
                else self.generate_expression(kind, scope, self.max_depth)
                for kind in kinds
            ]
        distinct = "DISTINCT " * (self.decide(0.12) and "inexact" not in kinds)
        items = [item + f" AS {self.create_name('o')}" * self.decide(0.5) for item in items]
        return f"SELECT {distinct}{', '.join(items)} FROM {source}{clauses}"

    def generate_order(self, column_count):
        positions = self.random.sample(range(1, column_count + 1), column_count)
        positions = [self.choose([position] * 5 + [f"({position})"]) for position in positions]
        order = " ORDER BY " + ", ".join(f"{position}{self.generate_direction()}" for position in positions)
        return order + self.choose(
            ["", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1", " OFFSET 2", " LIMIT 9"] * 3 + [" LIMIT 0"]
        )

    def generate_relation(self, kinds, outer_columns, can_limit=True):
        text = self.generate_select(kinds, outer_columns)
        while "inexact" not in kinds and self.take_subquery(0.2):
            operator = self.choose(["UNION", "UNION ALL", "UNION ALL", "INTERSECT", "EXCEPT"])
            other_kinds = [self.choose([kind, kind, *NARROWER_KINDS.get(kind, [])]) for kind in kinds]
            text += f" {operator} {self.generate_select(other_kinds, outer_columns)}"
        return text + self.generate_order(len(kinds)) * (can_limit and self.decide(0.12))

    def generate_fallible_query(self):
        table, scope = self.generate_table()
        if self.decide(0.3):
            guard, predicate, kind = self.choose(GUARDED_PREDICATES)
            column = self.generate_column(kind, scope)
            guard, predicate = guard.format(column), predicate.format(column)
            oracle_condition = f"CASE WHEN {guard} THEN {predicate} ELSE false END"
            condition = self.select_dialect(f"{guard} AND {predicate}", oracle_condition)
            forms = [
                f"SELECT id FROM {table} WHERE {condition}",
                f"SELECT id, ({condition}) IS TRUE FROM {table}",
            ]
            return self.choose([*forms, f"SELECT count(*) FROM {table} WHERE id = 1 OR ({condition})"])
        expression = self.fill_template(self.choose(FALLIBLE_TEMPLATES), scope, 0)
        expression = self.choose([expression, f"({expression}) > 1"])
        return f"SELECT {expression} FROM {table} WHERE id = {self.random.randrange(5)}"

    def generate_random_split(self):
        """Returns a query that calls random(), and whose result does not depend on its values."""
        relation = self.generate_relation(["int", self.choose(KINDS)], [])
        return self.choose(
            [
                f"WITH drawn AS (SELECT *, random() < 0.5 AS is_drawn FROM ({relation}) AS source (v0, v1)) "
                "SELECT v0, v1 FROM drawn WHERE is_drawn "
                "UNION ALL SELECT v0, v1 FROM drawn WHERE NOT is_drawn",
                f"WITH source AS (SELECT * FROM ({relation}) AS source (v0, v1)) "
                "SELECT v0, count(*) FROM source GROUP BY v0 HAVING random() < 0.5 "
                "UNION SELECT v0, count(*) FROM source GROUP BY v0",
            ]
        )

    def generate_query(self):
        is_ordered = False
        if self.decide(0.06):
            text = self.generate_fallible_query()
        elif self.decide(0.02):
            text = self.generate_random_split()
        elif self.decide(0.02):
            table, scope = self.generate_table()
            text = self.fill_template(self.choose(QUERY_TEMPLATES), scope, 0).replace("source", table)
        elif self.decide(0.01):
            # DuckDB does not put the keys first.
            self.needs_postgres = True
            text = f"SELECT * FROM {self.generate_using_join()[0]}"
        else:
            text = ""
            if self.take_subquery(0.15):
                kinds = ["int", *self.random.choices(KINDS, k=2)]
                text = f"WITH common AS ({self.generate_relation(kinds, [])}) "
                self.common_tables.append(("common", kinds))
            kinds = self.random.choices(
                [*KINDS, "inexact", "inexact", "boolean"], k=self.choose([1, 1, 2, 3])
            )
            text += self.generate_relation(kinds, [], can_limit=False)
            is_ordered = "inexact" not in kinds and self.decide(0.3)
            text += self.generate_order(len(kinds)) * is_ordered
        return Query(text, is_ordered, self.needs_postgres)
