//! The text of `EXPLAIN` and `EXPLAIN ANALYZE`.

use arrow::util::display::array_value_to_string;
use restow_format::build_array;
use restow_scan::{
    Aggregate, ArithmeticOperator, ComparisonOperator, Expression, ScanOutput, SortKey, TopK, Unnest,
};
use restow_types::{ColumnId, ColumnType, Value};

use super::general::describe_definition;
use super::scan::Scan;

const MAX_LISTED_VALUES: usize = 8;

/// Describes what `scan` pushes down, and what it has read if it has run. Each item is one line.
pub(crate) fn describe_scan(scan: &Scan) -> Vec<String> {
    let mut lines = Vec::new();
    if !scan.filters.is_empty() {
        lines.push(format!("filter: {}", join_expressions(scan, &scan.filters, " AND ")));
    }
    match &scan.output {
        ScanOutput::Rows { projection, top_k } => {
            lines.push(format!("columns: {}", join_items(projection, |id| get_column_name(scan, *id))));
            lines.extend(top_k.as_ref().map(|top_k| describe_top_k(scan, top_k)));
        }
        ScanOutput::Aggregates { group_keys, aggregates, limit, unnest } => {
            if let Some(unnest) = unnest {
                lines.push(format!("unnest: {}", get_column_name(scan, unnest.column)));
                lines.extend(
                    unnest.filter.iter().map(|it| format!("filter: {}", describe_expression(scan, it))),
                );
            }
            if !group_keys.is_empty() {
                lines.push(format!("group by: {}", join_expressions(scan, group_keys, ", ")));
            }
            lines.push(format!(
                "aggregates: {}",
                join_items(aggregates, |item| describe_aggregate(scan, item))
            ));
            lines.extend(limit.as_ref().map(|limit| format!("first {} groups", limit.row_count)));
        }
    }
    if let Some(statistics) = scan.get_statistics() {
        let work = statistics.scan;
        lines.push(format!(
            "rows_scanned={} rows_matched={} bytes_received={}",
            work.rows_scanned, work.rows_matched, statistics.bytes_received
        ));
        lines.push(format!(
            "containers_scanned={} containers_pruned={} requests={} retries={}",
            statistics.containers_scanned,
            statistics.containers_pruned,
            statistics.request_count,
            statistics.retry_count
        ));
        if statistics.exchange_task_count > 0 {
            lines.push(format!(
                "merged on the nodes: tasks={} exchanged_bytes={} time={:.1?}",
                statistics.exchange_task_count, statistics.exchanged_bytes, statistics.exchange_duration
            ));
        }
        if let [median, last] = statistics.scan_task_durations
            && !last.is_zero()
        {
            lines.push(format!("median_scan_task={median:.1?} last_scan_task={last:.1?}"));
        }
        if statistics.partitions_scanned > 0 {
            lines.push(format!("global index: partitions_scanned={}", statistics.partitions_scanned));
        }
        lines.push(format!(
            "blocks_read={} blocks_pruned={} zones_read={} zones_pruned={}",
            work.blocks_read, work.blocks_pruned, work.zones_read, work.zones_pruned
        ));
        lines.push(format!(
            "secondary_indexes_used={} covering_indexes_used={}",
            work.secondary_indexes_used, work.covering_indexes_used
        ));
    }
    let heading = format!(
        "Scan {} at version {}",
        scan.table.name,
        scan.table.reader.get_version().unwrap_or_default()
    );
    std::iter::once(heading).chain(lines.into_iter().map(|line| format!("  {line}"))).collect()
}

fn join_items<T>(items: &[T], describe_item: impl Fn(&T) -> String) -> String {
    items.iter().map(describe_item).collect::<Vec<_>>().join(", ")
}

fn join_expressions(scan: &Scan, expressions: &[Expression], separator: &str) -> String {
    expressions
        .iter()
        .map(|expression| describe_expression(scan, expression))
        .collect::<Vec<_>>()
        .join(separator)
}

fn get_column_name(scan: &Scan, id: ColumnId) -> String {
    match id {
        Unnest::ELEMENT => "_element".to_owned(),
        Unnest::ELEMENT_INDEX => "_element_index".to_owned(),
        _ => scan.table.get_column(id).map_or_else(|| format!("#{id}"), |column| column.name.clone()),
    }
}

fn describe_sort_keys(scan: &Scan, keys: &[SortKey]) -> String {
    let describe_key = |key: &SortKey| {
        format!(
            "{}{}, ",
            describe_expression(scan, &key.expression),
            if key.descending { " DESC" } else { "" }
        )
    };
    keys.iter().map(describe_key).collect()
}

fn describe_top_k(scan: &Scan, top_k: &TopK) -> String {
    format!("first {} rows by {}_row_id", top_k.row_count, describe_sort_keys(scan, &top_k.sort_keys))
}

fn describe_aggregate(scan: &Scan, aggregate: &Aggregate) -> String {
    let argument = aggregate.argument.as_ref().map(|argument| describe_expression(scan, argument));
    format!("{}({})", aggregate.function, argument.as_deref().unwrap_or("*"))
}

fn describe_value(value: &Option<Value>, column_type: &ColumnType) -> String {
    let array = build_array(column_type, [value.as_ref()]).ok();
    match array.and_then(|array| array_value_to_string(&array, 0).ok()) {
        Some(_) if value.is_none() => "NULL".to_owned(),
        Some(text) if *column_type == ColumnType::String => format!("'{text}'"),
        Some(text) => text,
        None => format!("{value:?}"),
    }
}

fn describe_expression(scan: &Scan, expression: &Expression) -> String {
    let describe = |operand: &Expression| describe_expression(scan, operand);
    match expression {
        Expression::Column(id) => get_column_name(scan, *id),
        Expression::Literal { value, column_type } => describe_value(value, column_type),
        Expression::Compare { operator, left, right } => {
            let symbol = match operator {
                ComparisonOperator::Equal => "=",
                ComparisonOperator::NotEqual => "<>",
                ComparisonOperator::Less => "<",
                ComparisonOperator::LessOrEqual => "<=",
                ComparisonOperator::Greater => ">",
                ComparisonOperator::GreaterOrEqual => ">=",
            };
            format!("{} {symbol} {}", describe(left), describe(right))
        }
        Expression::Arithmetic { operator, left, right } => {
            let symbol = match operator {
                ArithmeticOperator::Add => "+",
                ArithmeticOperator::Subtract => "-",
                ArithmeticOperator::Multiply => "*",
                ArithmeticOperator::Divide => "/",
                ArithmeticOperator::Remainder => "%",
            };
            format!("({} {symbol} {})", describe(left), describe(right))
        }
        Expression::And(operands) => format!("({})", join_expressions(scan, operands, " AND ")),
        Expression::Or(operands) => format!("({})", join_expressions(scan, operands, " OR ")),
        Expression::Not(input) => format!("NOT ({})", describe(input)),
        Expression::IsNull(input) => format!("{} IS NULL", describe(input)),
        Expression::InList { input, values } => {
            let column = if let Expression::Column(id) = **input { scan.table.get_column(id) } else { None };
            let list = match column.filter(|_| values.len() <= MAX_LISTED_VALUES) {
                Some(column) => join_items(values, |value| describe_value(value, &column.column_type)),
                None => format!("{} values", values.len()),
            };
            format!("{} IN ({list})", describe(input))
        }
        Expression::StartsWith { input, prefix } => {
            format!("starts_with({}, '{}')", describe(input), String::from_utf8_lossy(prefix))
        }
        Expression::Like { input, pattern, ignore_case } => {
            format!("{} {} '{pattern}'", describe(input), if *ignore_case { "ILIKE" } else { "LIKE" })
        }
        Expression::Function { function, input } => {
            format!("{}({})", format!("{function:?}").to_lowercase(), describe(input))
        }
        Expression::Cast { input, column_type } => format!("CAST({} AS {column_type})", describe(input)),
        Expression::TimeBucket { input, width, origin } => {
            format!("time_bucket({}, width {width}, origin {origin})", describe(input))
        }
        Expression::InRegion { lon, lat, region } => {
            format!("({}, {}) IN {region}", describe(lon), describe(lat))
        }
        Expression::Program { program_index, arguments } => {
            let program = scan.table.query.options.programs.get(*program_index as usize);
            let name = program.map_or("program", |(name, _)| name);
            format!("{name}({})", join_expressions(scan, arguments, ", "))
        }
        Expression::Case { branches, otherwise } => {
            let describe_branch = |(condition, value): &(Expression, Expression)| {
                format!("WHEN {} THEN {} ", describe(condition), describe(value))
            };
            format!(
                "CASE {}ELSE {} END",
                branches.iter().map(describe_branch).collect::<String>(),
                describe(otherwise)
            )
        }
        Expression::Call { definition, arguments } => {
            let arguments: Vec<_> = arguments.iter().map(describe).collect();
            describe_definition(definition, &arguments).unwrap_or_else(|error| error.message)
        }
        Expression::Lookup { inputs, values, .. } => {
            format!("lookup({}, {} rows)", join_expressions(scan, inputs, ", "), values.get_row_count())
        }
        Expression::EncodeRow { sort_keys, value } => {
            format!("row({}{})", describe_sort_keys(scan, sort_keys), describe(value))
        }
    }
}
