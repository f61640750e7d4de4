//! Checks the types and the size of expressions, and turns them into trees that are ready to evaluate.

use std::fmt::Display;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, Mutex, OnceLock};

use arrow::array::{ArrayRef, StringArray};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use restow_format::{ValueSet, build_array};
use restow_sandbox::{Filter, Program};
use restow_types::{ColumnType, ContentHash, Error, Result, Value, serialize};

use super::evaluate::evaluate_like;
use super::function::WorkBudget;
use super::function::{ScalarFunction, compile_function};
use super::lookup::LookupTable;
use super::{ArithmeticOperator, ComparisonOperator, Expression, MAX_EXPRESSION_DEPTH, NumericFunction};
use crate::aggregate::MAX_GROUP_KEY_COUNT;
use crate::columns::{Slot, SlotTable};
use crate::plan::MAX_PLAN_BYTES;
use crate::{MAX_VERTEX_COUNT, PreparedRegion};

/// The limits apply to a whole plan.
const MAX_NODE_COUNT: usize = 4096;
const MAX_LIST_VALUE_COUNT: usize = 1 << 17;
const MAX_PATTERN_BYTES: usize = 4096;
const MAX_DEFINITION_BYTES: usize = 64 << 10;
const MAX_LOOKUP_VALUE_COUNT: usize = 1 << 18;

/// A checked expression.
pub(crate) struct Node {
    pub operation: Operation,
    pub operands: Vec<Node>,
    pub column_type: ColumnType,
    /// The latest stage of any operation in this tree.
    pub stage: Stage,
    /// The last dictionary that this tree was evaluated on.
    pub entry_results: Mutex<Option<Box<EntryResults>>>,
}

pub(crate) struct EntryResults {
    pub entries: ArrayRef,
    /// One value for each entry, or `None` if one of them fails.
    pub results: Option<ArrayRef>,
}

/// The operands of `AND` and `OR` are evaluated stage by stage, on the rows that earlier stages left
/// undecided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Infallible,
    /// Fails only on integer overflow. It precedes division, so that `a - b <> 0` can guard `1 / (a - b)`.
    Overflowing,
    Fallible,
    Program,
}

pub(crate) enum Operation {
    Column(Slot),
    /// An array of length 1.
    Literal(ArrayRef),
    Compare(ComparisonOperator),
    /// True for a value in `set`. For another non-null value it is null if `has_null`, and else false.
    InSet {
        set: ValueSet,
        has_null: bool,
    },
    And,
    Or,
    Not,
    IsNull,
    Like {
        pattern: String,
        ignore_case: bool,
    },
    Arithmetic(ArithmeticOperator),
    Function(NumericFunction),
    Cast,
    TimeBucket {
        width: i64,
        origin: i64,
    },
    InRegion(Arc<PreparedRegion>),
    /// `filter` is compiled on first use, so a client that pushes the scan down never compiles it.
    Program {
        program: Arc<Program>,
        filter: OnceLock<Result<Filter>>,
    },
    /// The operands are each condition and its value, and then the value for the other rows.
    Case,
    Call(Arc<dyn ScalarFunction>),
    /// Lookups with the same `probe_id` have the same keys, and the same columns as their inputs.
    Lookup {
        table: Box<LookupTable>,
        probe_id: Option<ContentHash>,
    },
    /// `is_descending` applies to the first operand.
    EncodeRow {
        converter: RowConverter,
        is_descending: bool,
    },
}

impl Node {
    fn new(operation: Operation, operands: Vec<Node>, column_type: ColumnType, stage: Stage) -> Self {
        let stage = operands.iter().map(|operand| operand.stage).fold(stage, Stage::max);
        Self { operation, operands, column_type, stage, entry_results: Mutex::default() }
    }

    fn new_boolean(operation: Operation, operands: Vec<Node>) -> Self {
        Self::new(operation, operands, ColumnType::Boolean, Stage::Infallible)
    }

    /// Appends the slots of the columns that this tree reads, possibly with repeats.
    pub fn collect_slots(&self, slots: &mut Vec<Slot>) {
        if let Operation::Column(slot) = self.operation {
            slots.push(slot);
        }
        self.operands.iter().for_each(|operand| operand.collect_slots(slots));
    }

    /// Returns the slot of the column that this tree reads, if it reads exactly one.
    pub fn find_only_slot(&self) -> Option<Slot> {
        let mut slots = Vec::new();
        self.collect_slots(&mut slots);
        slots.first().copied().filter(|first| slots.iter().all(|slot| slot == first))
    }

    pub fn get_argument_types(&self) -> Vec<DataType> {
        self.operands.iter().map(|operand| operand.column_type.to_arrow()).collect()
    }
}

pub(crate) struct Compiler<'a> {
    pub slots: SlotTable<'a>,
    /// For the expressions of one batch of rows.
    pub work_limit: u64,
    programs: &'a [Arc<Program>],
    definition_bytes: usize,
    lookup_value_count: usize,
    lookup_string_bytes: usize,
    node_count: usize,
    list_value_count: usize,
    pattern_bytes: usize,
    vertex_count: usize,
    depth: usize,
}

impl<'a> Compiler<'a> {
    pub fn new(slots: SlotTable<'a>, programs: &'a [Arc<Program>], work_limit: u64) -> Self {
        Self {
            slots,
            work_limit,
            programs,
            definition_bytes: 0,
            lookup_value_count: 0,
            lookup_string_bytes: 0,
            node_count: 0,
            list_value_count: 0,
            pattern_bytes: 0,
            vertex_count: 0,
            depth: 0,
        }
    }

    pub fn compile_expression(&mut self, expression: &Expression) -> Result<Node> {
        self.node_count += 1;
        self.depth += 1;
        check_limit("expression nodes", self.node_count, MAX_NODE_COUNT)?;
        check_limit("levels of nesting", self.depth, MAX_EXPRESSION_DEPTH)?;
        let node = self.compile_node(expression);
        self.depth -= 1;
        node
    }

    pub fn compile_boolean(&mut self, expression: &Expression) -> Result<Node> {
        let node = self.compile_expression(expression)?;
        check_operand(node.column_type == ColumnType::Boolean, "a condition", &node.column_type)?;
        Ok(node)
    }

    fn compile_node(&mut self, expression: &Expression) -> Result<Node> {
        Ok(match expression {
            Expression::Column(id) => {
                let slot = self.slots.assign_slot(*id)?;
                let column_type = self.slots.get_column(slot).column_type.clone();
                Node::new(Operation::Column(slot), Vec::new(), column_type, Stage::Infallible)
            }
            Expression::Literal { value, column_type } => {
                column_type.validate()?;
                let literal = Operation::Literal(build_array(column_type, [value.as_ref()])?);
                Node::new(literal, Vec::new(), column_type.clone(), Stage::Infallible)
            }
            Expression::Compare { operator, left, right } => {
                self.compile_comparison(*operator, left, right)?
            }
            Expression::And(operands) => self.compile_connective(Operation::And, operands)?,
            Expression::Or(operands) => self.compile_connective(Operation::Or, operands)?,
            Expression::Not(input) => Node::new_boolean(Operation::Not, vec![self.compile_boolean(input)?]),
            Expression::IsNull(input) => {
                Node::new_boolean(Operation::IsNull, vec![self.compile_expression(input)?])
            }
            Expression::InList { input, values } => {
                self.list_value_count += values.len();
                check_limit("values in IN lists", self.list_value_count, MAX_LIST_VALUE_COUNT)?;
                let input = remove_widening_cast(self.compile_expression(input)?);
                let set = ValueSet::from_values(&input.column_type, values.iter().flatten().cloned())?;
                Node::new_boolean(Operation::InSet { set, has_null: values.contains(&None) }, vec![input])
            }
            Expression::StartsWith { input, prefix } => {
                let input = self.compile_expression(input)?;
                let is_valid = matches!(input.column_type, ColumnType::String | ColumnType::Binary);
                check_operand(is_valid, "a prefix test", &input.column_type)?;
                let set = ValueSet::from_ranges(&input.column_type, [ValueSet::get_prefix_range(prefix)])?;
                Node::new_boolean(Operation::InSet { set, has_null: false }, vec![input])
            }
            Expression::Like { input, pattern, ignore_case } => {
                self.pattern_bytes += pattern.len();
                check_limit("bytes of LIKE patterns", self.pattern_bytes, MAX_PATTERN_BYTES)?;
                let input = self.compile_expression(input)?;
                check_operand(input.column_type == ColumnType::String, "LIKE", &input.column_type)?;
                // An invalid pattern must fail whether or not any zone is read.
                evaluate_like(
                    &StringArray::from(vec!["é"]),
                    pattern,
                    *ignore_case,
                    &WorkBudget::unlimited(),
                )?;
                let like = Operation::Like { pattern: pattern.clone(), ignore_case: *ignore_case };
                Node::new_boolean(like, vec![input])
            }
            Expression::Arithmetic { operator, left, right } => {
                self.compile_arithmetic(*operator, left, right)?
            }
            Expression::Function { function, input } => self.compile_function(*function, input)?,
            Expression::Cast { input, column_type } => {
                column_type.validate()?;
                let input = self.compile_expression(input)?;
                let stage = get_cast_stage(&input.column_type, column_type)?;
                Node::new(Operation::Cast, vec![input], column_type.clone(), stage)
            }
            Expression::TimeBucket { input, width, origin } => {
                let input = self.compile_expression(input)?;
                let column_type = input.column_type.clone();
                check_operand(
                    matches!(column_type, ColumnType::Timestamp { .. }),
                    "a time bucket",
                    &column_type,
                )?;
                if *width <= 0 {
                    return Err(Error::invalid_input(format!("the bucket width {width} must be positive")));
                }
                let bucket = Operation::TimeBucket { width: *width, origin: origin.rem_euclid(*width) };
                Node::new(bucket, vec![input], column_type, Stage::Infallible)
            }
            Expression::InRegion { lon, lat, region } => {
                self.vertex_count += region.get_vertex_count();
                check_limit("polygon vertices", self.vertex_count, MAX_VERTEX_COUNT)?;
                let operands = vec![self.compile_expression(lon)?, self.compile_expression(lat)?];
                for Node { column_type, .. } in &operands {
                    check_operand(*column_type == ColumnType::Float64, "a region test", column_type)?;
                }
                Node::new_boolean(Operation::InRegion(region.prepare().into()), operands)
            }
            Expression::Program { program_index, arguments } => {
                self.compile_call(*program_index, arguments)?
            }
            Expression::Case { branches, otherwise } => {
                let otherwise = self.compile_expression(otherwise)?;
                let mut operands = Vec::new();
                for (condition, value) in branches {
                    operands.push(self.compile_boolean(condition)?);
                    let value = self.compile_expression(value)?;
                    check_same_type(format_args!("CASE"), &value.column_type, &otherwise.column_type)?;
                    operands.push(value);
                }
                let column_type = otherwise.column_type.clone();
                operands.push(otherwise);
                Node::new(Operation::Case, operands, column_type, Stage::Infallible)
            }
            Expression::Call { definition, .. } => {
                self.definition_bytes += definition.len();
                check_limit("bytes of function definitions", self.definition_bytes, MAX_DEFINITION_BYTES)?;
                let (operands, operand_types) = self.compile_operands(expression)?;
                let function = compile_function(definition, &operand_types)?;
                let column_type = function.get_result_type().clone();
                let stage = if function.can_fail() { Stage::Fallible } else { Stage::Infallible };
                Node::new(Operation::Call(function), operands, column_type, stage)
            }
            Expression::Lookup { inputs, keys, values } => {
                check_limit("lookup keys", inputs.len(), MAX_GROUP_KEY_COUNT)?;
                let (operands, key_types) = self.compile_operands(expression)?;
                if key_types != keys.list_types() {
                    return Err(Error::invalid_input("a lookup needs one key of the type of each input"));
                }
                for column in keys.columns.iter().chain([&**values]) {
                    self.lookup_value_count += column.get_row_count();
                    check_limit("values in lookup tables", self.lookup_value_count, MAX_LOOKUP_VALUE_COUNT)?;
                    if column.column_type.has_bytes() {
                        self.lookup_string_bytes +=
                            column.decode_values()?.to_data().get_slice_memory_size()?;
                        check_limit("bytes in lookup tables", self.lookup_string_bytes, MAX_PLAN_BYTES)?;
                    }
                }
                let has_plain_inputs = inputs.iter().all(|input| matches!(input, Expression::Column(_)));
                let probe_id = has_plain_inputs.then(|| ContentHash::compute(&serialize(&(inputs, keys))));
                let table = LookupTable::new(keys.clone(), values)?;
                Node::new(
                    Operation::Lookup { table: Box::new(table), probe_id },
                    operands,
                    values.column_type.clone(),
                    Stage::Infallible,
                )
            }
            Expression::EncodeRow { sort_keys, .. } => {
                let (operands, operand_types) = self.compile_operands(expression)?;
                let options = sort_keys
                    .iter()
                    .map(|key| SortOptions { descending: key.descending, nulls_first: key.nulls_first })
                    .chain([SortOptions::default()]);
                let fields = operand_types.iter().zip(options);
                let fields = fields
                    .map(|(field_type, options)| SortField::new_with_options(field_type.to_arrow(), options));
                let converter = RowConverter::new(fields.collect())?;
                let is_descending = sort_keys.first().is_some_and(|key| key.descending);
                Node::new(
                    Operation::EncodeRow { converter, is_descending },
                    operands,
                    ColumnType::Binary,
                    Stage::Infallible,
                )
            }
        })
    }

    fn compile_operands(&mut self, expression: &Expression) -> Result<(Vec<Node>, Vec<ColumnType>)> {
        let operands = expression.list_operands().into_iter().map(|operand| self.compile_expression(operand));
        let operands: Vec<_> = operands.collect::<Result<_>>()?;
        let operand_types = operands.iter().map(|operand| operand.column_type.clone()).collect();
        Ok((operands, operand_types))
    }

    fn compile_connective(&mut self, operation: Operation, expressions: &[Expression]) -> Result<Node> {
        let mut operands = Vec::new();
        for expression in expressions {
            let operand = self.compile_boolean(expression)?;
            match (&operation, &operand.operation) {
                (Operation::And, Operation::And) | (Operation::Or, Operation::Or) => {
                    operands.extend(operand.operands);
                }
                _ => operands.push(operand),
            }
        }
        operands.sort_by_key(|operand| operand.stage);
        Ok(Node::new_boolean(operation, operands))
    }

    fn compile_comparison(
        &mut self,
        operator: ComparisonOperator,
        left: &Expression,
        right: &Expression,
    ) -> Result<Node> {
        let (input, operator, value, literal_type) = match (left, right) {
            (_, Expression::Literal { value: Some(value), column_type }) => {
                (left, operator, value, column_type)
            }
            (Expression::Literal { value: Some(value), column_type }, _) => {
                (right, operator.swap_operands(), value, column_type)
            }
            _ => {
                let operands = vec![self.compile_expression(left)?, self.compile_expression(right)?];
                check_same_type(operator, &operands[0].column_type, &operands[1].column_type)?;
                return Ok(Node::new_boolean(Operation::Compare(operator), operands));
            }
        };
        let input = self.compile_expression(input)?;
        check_same_type(operator, &input.column_type, literal_type)?;
        let input = remove_widening_cast(input);
        let set = create_comparison_set(&input.column_type, operator, value)?;
        Ok(Node::new_boolean(Operation::InSet { set, has_null: false }, vec![input]))
    }

    fn compile_arithmetic(
        &mut self,
        operator: ArithmeticOperator,
        left: &Expression,
        right: &Expression,
    ) -> Result<Node> {
        let operands = vec![self.compile_expression(left)?, self.compile_expression(right)?];
        let column_type = operands[0].column_type.clone();
        check_same_type(operator, &column_type, &operands[1].column_type)?;
        let data_type = column_type.to_arrow();
        check_operand(data_type.is_integer() || data_type.is_floating(), "arithmetic", &column_type)?;
        let has_safe_divisor = matches!(
            right,
            Expression::Literal { value: Some(Value::Int(..-1 | 1..) | Value::UInt(1..)), .. }
        );
        let is_division = matches!(operator, ArithmeticOperator::Divide | ArithmeticOperator::Remainder);
        let stage = match (data_type.is_integer(), is_division) {
            (true, false) => Stage::Overflowing,
            (true, true) if !has_safe_divisor => Stage::Fallible,
            _ => Stage::Infallible,
        };
        Ok(Node::new(Operation::Arithmetic(operator), operands, column_type, stage))
    }

    fn compile_function(&mut self, function: NumericFunction, input: &Expression) -> Result<Node> {
        let input = self.compile_expression(input)?;
        let column_type = input.column_type.clone();
        let data_type = column_type.to_arrow();
        let stage = match function {
            _ if data_type.is_floating() => Stage::Infallible,
            NumericFunction::Abs if data_type.is_unsigned_integer() => return Ok(input),
            NumericFunction::Abs | NumericFunction::Negate if data_type.is_signed_integer() => {
                Stage::Overflowing
            }
            _ => return Err(describe_operand_error(format_args!("{function:?}"), &column_type)),
        };
        Ok(Node::new(Operation::Function(function), vec![input], column_type, stage))
    }

    fn compile_call(&mut self, program_index: u32, arguments: &[Expression]) -> Result<Node> {
        let programs = self.programs;
        let program = programs.get(program_index as usize).ok_or_else(|| {
            Error::invalid_input(format!(
                "the plan calls program {program_index}, but {} programs were supplied",
                programs.len()
            ))
        })?;
        let operands = arguments.iter().map(|argument| self.compile_expression(argument));
        let call = Operation::Program { program: program.clone(), filter: OnceLock::new() };
        let node = Node::new(call, operands.collect::<Result<_>>()?, ColumnType::Boolean, Stage::Program);
        program.check_arguments(&node.get_argument_types())?;
        Ok(node)
    }
}

/// Returns the values `x` for which `x operator value` is true.
pub(crate) fn create_comparison_set(
    column_type: &ColumnType,
    operator: ComparisonOperator,
    value: &Value,
) -> Result<ValueSet> {
    let value = value.clone();
    let range = match operator {
        ComparisonOperator::Equal => (Included(value.clone()), Included(value)),
        ComparisonOperator::NotEqual => {
            return Ok(ValueSet::from_values(column_type, [value])?.to_complement());
        }
        ComparisonOperator::Less => (Unbounded, Excluded(value)),
        ComparisonOperator::LessOrEqual => (Unbounded, Included(value)),
        ComparisonOperator::Greater => (Excluded(value), Unbounded),
        ComparisonOperator::GreaterOrEqual => (Included(value), Unbounded),
    };
    ValueSet::from_ranges(column_type, [range])
}

/// Removes a cast that changes no [`Value`], so that a test of its result can prune.
fn remove_widening_cast(mut node: Node) -> Node {
    let (Operation::Cast, [input]) = (&node.operation, &node.operands[..]) else { return node };
    if is_widening(&input.column_type.to_arrow(), &node.column_type.to_arrow()) {
        return node.operands.swap_remove(0);
    }
    node
}

fn is_widening(source: &DataType, target: &DataType) -> bool {
    let kinds = [DataType::is_signed_integer, DataType::is_unsigned_integer, DataType::is_floating];
    kinds.iter().any(|is_kind| is_kind(source) && is_kind(target))
        && source.primitive_width() <= target.primitive_width()
}

fn get_cast_stage(source_type: &ColumnType, target_type: &ColumnType) -> Result<Stage> {
    let source = source_type.to_arrow();
    let target = target_type.to_arrow();
    for (data_type, column_type) in [(&source, source_type), (&target, target_type)] {
        let has_negative_scale = matches!(column_type, ColumnType::Decimal { scale: ..0, .. });
        check_operand(data_type.is_numeric() && !has_negative_scale, "a cast", column_type)?;
    }
    let gains_sign = source.is_unsigned_integer()
        && target.is_signed_integer()
        && source.primitive_width() < target.primitive_width();
    let is_total = target.is_floating() || gains_sign || is_widening(&source, &target);
    Ok(if is_total { Stage::Infallible } else { Stage::Fallible })
}

pub(crate) fn check_limit(subject: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        return Err(Error::invalid_input(format!(
            "the scan plan has {count} {subject} and the limit is {limit}; simplify the query"
        )));
    }
    Ok(())
}

pub(crate) fn describe_operand_error(operation: impl Display, column_type: &ColumnType) -> Error {
    Error::invalid_input(format!("{operation} does not apply to the type {column_type}"))
}

fn check_operand(is_valid: bool, operation: &str, column_type: &ColumnType) -> Result<()> {
    if is_valid { Ok(()) } else { Err(describe_operand_error(operation, column_type)) }
}

fn check_same_type(operator: impl std::fmt::Debug, left: &ColumnType, right: &ColumnType) -> Result<()> {
    if left != right {
        return Err(Error::invalid_input(format!(
            "the operands of {operator:?} have the types {left} and {right}; cast one of them"
        )));
    }
    Ok(())
}
