//! Bounds the time and the memory of one operation on one batch, before it runs.

use std::sync::OnceLock;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::kernels::length::length;
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::{Expr, Operator};
use regex_syntax::ParserBuilder;
use regex_syntax::hir::{Class, Hir, HirKind};
use restow_scan::WorkBudget;
use restow_types::{Error, Result};

use crate::general::json_functions::{CAST_TO_JSON, JSON_EXISTS, JSON_TEXT, JSON_VALUE, find_checked_name};

/// The work for each operand of a row, and for a result of variable width, apart from their strings.
const VALUE_WORK: u64 = 32;
const STRING_RESULT_WORK: u64 = 128;
/// A case conversion can triple the length of a string.
const LINEAR_BYTE_WORK: u64 = 4;
/// A format specifier of two bytes can expand to 32.
const FORMAT_BYTE_WORK: u64 = 16;
const MAX_PATTERN_BYTES: usize = 2048;
/// Folding the case of a Unicode class, which is three bytes of a pattern, takes about 0.1 ms.
const PATTERN_BYTE_WORK: u64 = 20_000;
const CLASS_RANGE_WORK: u64 = 500;
const REGEX_BASE_BYTES: u64 = 4096;
const REGEX_PART_BYTES: u64 = 64;
/// Finding all matches takes quadratic time in the worst case. Below this length, that counts as linear.
const RESCANNED_BYTES: u64 = 256;

/// Their work is linear in the total length of their operands.
const LINEAR_FUNCTIONS: [&str; 16] = [
    "array_has",
    "array_position",
    "array_slice",
    "canonical",
    "coalesce",
    "concat",
    "ends_with",
    "greatest",
    "least",
    "nullif",
    "overlay",
    "starts_with",
    CAST_TO_JSON,
    JSON_EXISTS,
    JSON_TEXT,
    JSON_VALUE,
];
/// Their integer operands select a part of their input. An integer operand of another function that returns a string
/// or a list could be the length of its result.
const SELECTING_FUNCTIONS: [&str; 9] =
    ["array_element", "chr", "left", "overlay", "right", "split_part", "substr", "substr_index", "to_hex"];

pub(super) enum CostRule {
    Linear,
    /// The length of the first operand times that of the others.
    Product,
    /// The length of the first operand times the number of elements in the second.
    ListSearch,
    /// The second operand is a number of copies of the first.
    Repetition,
    /// The second operand is the length of the result.
    Padding,
    Regex {
        pattern: String,
        finds_all: bool,
        size: OnceLock<Option<PatternSize>>,
    },
}

/// The size of a pattern with its repetitions written out.
#[derive(Clone, Copy, Default)]
pub(in crate::general) struct PatternSize {
    state_count: u64,
    class_range_count: u64,
}

/// The strings of one operand.
#[derive(Clone, Copy, Default)]
struct OperandSize {
    total_bytes: u64,
    max_bytes: u64,
}

impl PatternSize {
    /// Returns about the size of the compiled pattern.
    pub fn estimate_bytes(self) -> usize {
        let part_count = self.state_count.saturating_add(self.class_range_count);
        part_count.saturating_mul(REGEX_PART_BYTES).saturating_add(REGEX_BASE_BYTES) as usize
    }
}

impl CostRule {
    /// `expr` is one operation, whose operands have `operand_types`. Fails if its work has no known bound.
    pub fn select_rule(expr: &Expr, operand_types: &[DataType], result_type: &DataType) -> Result<Self> {
        let create_error = || Error::invalid_input(format!("a node cannot bound the work of {expr}"));
        let create_regex_rule = |pattern: Option<&Expr>, finds_all: bool| {
            let pattern = pattern.and_then(|pattern| pattern.as_literal()?.try_as_str()?);
            let pattern =
                pattern.filter(|pattern| pattern.len() <= MAX_PATTERN_BYTES).ok_or_else(create_error)?;
            Ok(Self::Regex { pattern: pattern.to_owned(), finds_all, size: OnceLock::new() })
        };
        let call = match expr {
            Expr::ScalarFunction(call) => call,
            Expr::BinaryExpr(binary) => {
                use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
                let is_regex = matches!(binary.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch);
                return if is_regex {
                    create_regex_rule(Some(&binary.right), false)
                } else {
                    Ok(Self::Linear)
                };
            }
            _ => return Ok(Self::Linear),
        };
        let has_fixed_size = result_type.is_primitive() || *result_type == DataType::Boolean;
        match find_checked_name(call.name()).unwrap_or(call.name()) {
            // Flags that vary would compile the pattern for each row.
            name if name.starts_with("regexp_")
                && call.args[1..].iter().all(|argument| argument.as_literal().is_some()) =>
            {
                let has_global_flag = |flags: &Expr| {
                    flags
                        .as_literal()
                        .and_then(|flags| flags.try_as_str()?)
                        .is_some_and(|flags| flags.contains('g'))
                };
                let finds_first = match name {
                    "regexp_like" | "regexp_match" => true,
                    "regexp_replace" => !call.args.get(3).is_some_and(has_global_flag),
                    _ => false,
                };
                create_regex_rule(call.args.get(1), !finds_first)
            }
            name if name.starts_with("regexp_") => Err(create_error()),
            "array_has_all" | "array_has_any" if matches!(operand_types, [_, DataType::List(_)]) => {
                Ok(Self::ListSearch)
            }
            "repeat" => Ok(Self::Repetition),
            "lpad" | "rpad" => Ok(Self::Padding),
            name if LINEAR_FUNCTIONS.contains(&name) => Ok(Self::Linear),
            _ if operand_types[1..].iter().any(DataType::is_nested) => Err(create_error()),
            "string_to_array" => Ok(Self::Product),
            _ if result_type.is_nested() => Err(create_error()),
            name if has_fixed_size || SELECTING_FUNCTIONS.contains(&name) => Ok(Self::Product),
            _ if operand_types[1..].iter().any(DataType::is_integer) => Err(create_error()),
            _ => Ok(Self::Product),
        }
    }

    /// A constant among `operands` has one element, and the others have `row_count`.
    pub fn charge_work(
        &self,
        operands: &[ArrayRef],
        row_count: usize,
        has_fixed_size: bool,
        budget: &WorkBudget,
    ) -> Result<()> {
        let sizes: Vec<_> =
            operands.iter().map(|operand| measure_operand(operand, row_count)).collect::<Result<_>>()?;
        let row_count = row_count as u64;
        let total_bytes: u64 = sizes.iter().map(|size| size.total_bytes).sum();
        let row_work =
            VALUE_WORK * operands.len() as u64 + if has_fixed_size { 0 } else { STRING_RESULT_WORK };
        budget.charge_work(row_count * row_work + LINEAR_BYTE_WORK * total_bytes)?;
        let first_bytes = sizes[0].total_bytes + row_count;
        let sum_max_bytes = |start: usize| sizes.iter().skip(start).map(|size| size.max_bytes).sum::<u64>();
        let find_max_count = || {
            let counts = cast(&operands[1], &DataType::Int64)?;
            Ok::<_, Error>(max(counts.as_primitive::<Int64Type>()).map_or(0, |count| count.max(0) as u64))
        };
        let factors = match self {
            Self::Linear => return Ok(()),
            // `concat_ws` repeats its first operand for each of the others.
            Self::Product => {
                [first_bytes.max(row_count * FORMAT_BYTE_WORK), sum_max_bytes(1) + operands.len() as u64, 1]
            }
            Self::ListSearch => {
                let element_count = operands[1].as_list::<i32>().offsets().lengths().max();
                [first_bytes, element_count.unwrap_or(0) as u64, 1]
            }
            Self::Repetition => [first_bytes, find_max_count()?, 1],
            Self::Padding => [row_count, find_max_count()?, LINEAR_BYTE_WORK],
            Self::Regex { pattern, finds_all, size } => {
                budget.charge_work(pattern.len() as u64 * PATTERN_BYTE_WORK)?;
                // The client reports an invalid pattern.
                let Some(size) = size.get_or_init(|| measure_pattern(pattern)) else {
                    return budget.charge_work(u64::MAX);
                };
                budget.charge_work(size.class_range_count.saturating_mul(CLASS_RANGE_WORK))?;
                let pass_count = if *finds_all { 1 + sizes[0].max_bytes / RESCANNED_BYTES } else { 1 };
                [first_bytes, size.state_count.saturating_add(sum_max_bytes(2)), pass_count]
            }
        };
        budget.charge_work(factors.into_iter().fold(1, u64::saturating_mul))
    }
}

fn measure_operand(operand: &ArrayRef, row_count: usize) -> Result<OperandSize> {
    let max_bytes = match operand.data_type() {
        DataType::Utf8 => operand.as_string::<i32>().offsets().lengths().max().unwrap_or(0) as u64,
        DataType::List(_) => {
            let total_bytes = operand.get_buffer_memory_size() as u64;
            return Ok(OperandSize { total_bytes, max_bytes: total_bytes });
        }
        data_type if data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null) => {
            return Ok(OperandSize::default());
        }
        _ => max(cast(&length(operand)?, &DataType::Int64)?.as_primitive::<Int64Type>()).unwrap_or(0) as u64,
    };
    let upper_bound = max_bytes * row_count as u64;
    // Views can share their bytes.
    let has_views = matches!(operand.data_type(), DataType::Utf8View | DataType::BinaryView);
    let is_constant = operand.len() < row_count;
    let total_bytes = match has_views || is_constant {
        true => upper_bound,
        false => upper_bound.min(operand.get_buffer_memory_size() as u64),
    };
    Ok(OperandSize { total_bytes, max_bytes })
}

/// Returns `None` for an invalid pattern. A flag that is a separate operand can make its whitespace insignificant.
pub(in crate::general) fn measure_pattern(pattern: &str) -> Option<PatternSize> {
    let parse_pattern = |ignores_whitespace| {
        ParserBuilder::new().ignore_whitespace(ignores_whitespace).build().parse(pattern).ok()
    };
    let size = measure_hir(&parse_pattern(false)?);
    let other = parse_pattern(true).map_or(size, |hir| measure_hir(&hir));
    Some(PatternSize {
        state_count: size.state_count.max(other.state_count),
        class_range_count: size.class_range_count.max(other.class_range_count),
    })
}

fn measure_hir(hir: &Hir) -> PatternSize {
    let (state_count, class_range_count, copy_count) = match hir.kind() {
        HirKind::Literal(literal) => (literal.0.len(), 0, 1),
        HirKind::Class(Class::Unicode(class)) => (1, class.ranges().len(), 1),
        HirKind::Repetition(repetition) => (0, 0, repetition.max.unwrap_or(repetition.min).max(1).into()),
        _ => (1, 0, 1),
    };
    let own_size =
        PatternSize { state_count: state_count as u64, class_range_count: class_range_count as u64 };
    hir.kind().subs().iter().map(measure_hir).fold(own_size, |total, part| PatternSize {
        state_count: total.state_count.saturating_add(part.state_count.saturating_mul(copy_count)),
        class_range_count: total
            .class_range_count
            .saturating_add(part.class_range_count.saturating_mul(copy_count)),
    })
}
