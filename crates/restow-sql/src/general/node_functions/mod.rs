//! Lets a scan evaluate DataFusion's operators, casts and functions, on a node or in the client.
//!
//! A [`definition`] names an operation, and the scan runs the physical expression that the client's own plan would
//! run. So a function has one implementation, wherever it is evaluated. See journal/expression-pushdown.md.

mod array_kernels;
mod cost;
mod definition;
#[cfg(test)]
mod tests;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use restow_format::ArrayPart;
use restow_scan::{ArrayUse, ScalarFunction, WorkBudget, expand_codes};
use restow_types::{ColumnType, Error, Result, deserialize};

use self::array_kernels::ArrayKernel;
use self::cost::CostRule;
pub(super) use self::cost::measure_pattern;
pub(crate) use self::definition::describe_definition;
pub(super) use self::definition::{Operation, Step};
use self::definition::{decode_literal, is_supported_type};
use super::bounded::bound_operation;
use super::infallible::is_infallible;
use super::session::SESSION;
use super::{convert_execution_error, convert_planning_error};

const MAX_STEP_COUNT: usize = 256;

/// Lets the scans of this process evaluate SQL's functions. A node calls it before it serves a scan.
pub fn install_scan_functions() {
    restow_scan::install_function_compiler(|definition, argument_types| {
        Ok(Box::new(convert_panic(|| compile_definition(definition, argument_types))?))
    });
}

struct CompiledFunction {
    root: Term,
    result_type: ColumnType,
    can_fail: bool,
    /// The indexes of the arguments that are read only as arrays.
    array_arguments: Vec<usize>,
}

enum Term {
    Argument(usize),
    /// With the type of its elements.
    ArrayArgument(usize, DataType),
    /// An array of length 1.
    Literal(ArrayRef),
    Operation(CompiledOperation),
}

struct CompiledOperation {
    /// Contains the literal operands, and has a column of `schema` for each of the others.
    expression: Arc<dyn PhysicalExpr>,
    /// The same, under the limits of a client's statement. A node has its budget instead.
    bounded_expression: OnceLock<Result<Arc<dyn PhysicalExpr>>>,
    expr: Box<Expr>,
    schema: SchemaRef,
    operands: Vec<Term>,
    cost_rule: CostRule,
    array_kernel: Option<ArrayKernel>,
    has_fixed_size: bool,
}

/// DataFusion assumes the operands that its own planner produces, and a definition is untrusted.
fn convert_panic<T>(operation: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(operation))
        .unwrap_or_else(|_| Err(Error::invalid_input("a function of the query failed on its arguments")))
}

fn compile_definition(definition: &[u8], argument_types: &[ColumnType]) -> Result<CompiledFunction> {
    let create_error = || Error::invalid_input("the definition of a function is malformed");
    let steps = Some(deserialize::<Vec<Step>>(definition)?).filter(|steps| steps.len() <= MAX_STEP_COUNT);
    let mut can_fail = false;
    let mut plain_arguments = Vec::new();
    let mut array_arguments = Vec::new();
    // Each element has its expression if it is a literal.
    let mut stack: Vec<(Term, DataType, Option<Expr>)> = Vec::new();
    for step in steps.ok_or_else(create_error)? {
        let element = match step {
            Step::Argument(index) => {
                plain_arguments.push(index);
                (Term::Argument(index), argument_types.get(index).ok_or_else(create_error)?.to_arrow(), None)
            }
            Step::ArrayArgument { index, element_type } => {
                argument_types.get(index).filter(|it| **it == ColumnType::Binary).ok_or_else(create_error)?;
                element_type.validate()?;
                array_arguments.push(index);
                let element_type = element_type.to_arrow();
                (
                    Term::ArrayArgument(index, element_type.clone()),
                    DataType::new_list(element_type, true),
                    None,
                )
            }
            Step::Literal { type_name, bytes } => {
                let value = decode_literal(&type_name, bytes.as_deref())?;
                let array = value.to_array().map_err(convert_planning_error)?;
                (Term::Literal(array), value.data_type(), Some(Expr::Literal(value, None)))
            }
            Step::Operation(operation) => {
                let start =
                    stack.len().checked_sub(operation.get_operand_count()).ok_or_else(create_error)?;
                let (operands, operand_types, literals): (Vec<_>, Vec<_>, Vec<_>) =
                    stack.drain(start..).collect();
                let mut fields = Vec::new();
                let create_operand = |(literal, data_type): (Option<Expr>, &DataType)| {
                    literal.unwrap_or_else(|| {
                        let name = fields.len().to_string();
                        fields.push(Field::new(&name, data_type.clone(), true));
                        Column::from_name(name).into()
                    })
                };
                let expr = operation
                    .to_expr(literals.into_iter().zip(&operand_types).map(create_operand).collect())?;
                let schema = Arc::new(Schema::new(fields));
                let (expression, result_type) =
                    plan_operation(&expr, &schema).map_err(convert_planning_error)?;
                if !is_supported_type(&result_type) {
                    return Err(Error::invalid_input(format!(
                        "a node does not support the type {result_type}"
                    )));
                }
                can_fail |= !is_infallible(&expr, &operand_types, &result_type);
                let cost_rule = CostRule::select_rule(&expr, &operand_types, &result_type)?;
                let has_fixed_size = result_type.is_primitive() || result_type == DataType::Boolean;
                let operation = CompiledOperation {
                    array_kernel: ArrayKernel::select_kernel(&expr, &operand_types),
                    expression,
                    bounded_expression: OnceLock::new(),
                    expr: Box::new(expr),
                    schema,
                    operands,
                    cost_rule,
                    has_fixed_size,
                };
                (Term::Operation(operation), result_type, None)
            }
        };
        stack.push(element);
    }
    let Ok([(root @ Term::Operation(_), data_type, _)]) = <[_; 1]>::try_from(stack) else {
        return Err(create_error());
    };
    let result_type = ColumnType::from_arrow(&data_type).ok_or_else(create_error)?;
    result_type.validate()?;
    array_arguments.retain(|index| !plain_arguments.contains(index));
    Ok(CompiledFunction { root, result_type, can_fail, array_arguments })
}

fn plan_operation(
    expr: &Expr,
    schema: &SchemaRef,
) -> datafusion::common::Result<(Arc<dyn PhysicalExpr>, DataType)> {
    let mut properties = ExecutionProps::new();
    properties.config_options = Some(SESSION.config_options().clone());
    let input_schema = DFSchema::try_from(schema.clone())?;
    let expression =
        create_physical_expr(expr, &input_schema, &properties, &PhysicalPlanningContext::default())?;
    let result_type = expression.data_type(schema)?;
    Ok((expression, result_type))
}

impl CompiledOperation {
    fn get_expression(&self, budget: &WorkBudget) -> Result<&Arc<dyn PhysicalExpr>> {
        if !budget.is_unlimited() {
            return Ok(&self.expression);
        }
        let plan_bounded = || {
            let expr = bound_operation(*self.expr.clone(), &DFSchema::try_from(self.schema.clone())?)?.data;
            Ok(plan_operation(&expr, &self.schema)?.0)
        };
        let expression =
            self.bounded_expression.get_or_init(|| plan_bounded().map_err(convert_planning_error));
        expression.as_ref().map_err(Error::clone)
    }
}

fn check_element_type(elements: &ArrayRef, element_type: &DataType) -> Result<()> {
    let stored_type = match elements.data_type() {
        DataType::Dictionary(_, stored_type) => stored_type,
        stored_type => stored_type,
    };
    if stored_type != element_type {
        return Err(Error::invalid_input(format!("a column is not an array of the type {element_type}")));
    }
    Ok(())
}

impl Term {
    /// If this is a part of an argument, returns the argument's index, the type of its elements, and the part.
    fn as_array_part(&self) -> Option<(usize, &DataType, ArrayPart)> {
        match self {
            Self::Operation(CompiledOperation {
                array_kernel: Some(ArrayKernel::Part(part)),
                operands,
                ..
            }) if let Self::ArrayArgument(index, element_type) = &operands[0] => {
                Some((*index, element_type, *part))
            }
            _ => None,
        }
    }

    /// Returns the parts that this reads of the array argument at `index`, or `None` if it reads all of it.
    fn list_array_parts(&self, index: usize) -> Option<Vec<ArrayPart>> {
        match self {
            _ if let Some((other_index, _, part)) = self.as_array_part() => {
                Some(Vec::from_iter((other_index == index).then_some(part)))
            }
            Self::ArrayArgument(other_index, _) if *other_index == index => None,
            Self::Operation(CompiledOperation { operands, .. }) => {
                let parts = operands.iter().map(|operand| operand.list_array_parts(index));
                Some(parts.collect::<Option<Vec<_>>>()?.concat())
            }
            _ => Some(Vec::new()),
        }
    }

    fn evaluate_rows(
        &self,
        arguments: &[ArrayRef],
        row_count: usize,
        budget: &WorkBudget,
    ) -> Result<ArrayRef> {
        let operation @ CompiledOperation { schema, operands, cost_rule, has_fixed_size, .. } = match self {
            Self::Argument(index) => return Ok(arguments[*index].clone()),
            Self::ArrayArgument(index, element_type)
                if let Some(lists) = arguments[*index].as_list_opt::<i32>() =>
            {
                check_element_type(lists.values(), element_type)?;
                return Ok(arguments[*index].clone());
            }
            _ if let Some((index, element_type, part)) = self.as_array_part()
                && let Some(parts) = arguments[index].as_struct_opt() =>
            {
                let column = &parts[part.get_name().as_str()];
                if part != ArrayPart::Length {
                    check_element_type(column, element_type)?;
                }
                return Ok(column.clone());
            }
            Self::ArrayArgument(index, element_type) => {
                let stored = arguments[*index].as_binary();
                // A null element of one byte grows to its slot.
                let slot_bytes = element_type.primitive_width().unwrap_or(size_of::<i32>());
                budget.charge_work((stored.value_data().len() * slot_bytes) as u64)?;
                return Ok(Arc::new(restow_nested::decode_arrays(stored, element_type)?));
            }
            Self::Literal(array) => return Ok(array.clone()),
            Self::Operation(operation) => operation,
        };
        let values = operands.iter().map(|operand| operand.evaluate_rows(arguments, row_count, budget));
        let values: Vec<_> = values.collect::<Result<_>>()?;
        if let Some(kernel) = &operation.array_kernel {
            budget.charge_work(kernel.estimate_work(values[0].as_list()))?;
            if let Some(results) = kernel.evaluate_rows(&values)? {
                return Ok(results);
            }
        }
        let values: Vec<_> = values.iter().map(expand_codes).collect::<Result<_>>()?;
        cost_rule.charge_work(&values, row_count, *has_fixed_size, budget)?;
        let columns =
            values.into_iter().zip(operands).filter(|(_, operand)| !matches!(operand, Self::Literal(_)));
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        let batch = RecordBatch::try_new_with_options(
            schema.clone(),
            columns.map(|(value, _)| value).collect(),
            &options,
        )?;
        operation
            .get_expression(budget)?
            .evaluate(&batch)
            .and_then(|value| value.into_array_of_size(row_count))
            .map_err(convert_execution_error)
    }
}

impl ScalarFunction for CompiledFunction {
    fn get_result_type(&self) -> &ColumnType {
        &self.result_type
    }

    fn get_array_use(&self, index: usize) -> Option<ArrayUse> {
        let find_use = || self.root.list_array_parts(index).map_or(ArrayUse::Elements, ArrayUse::Parts);
        self.array_arguments.contains(&index).then(find_use)
    }

    fn is_array_part(&self) -> bool {
        matches!(self.root.as_array_part(), Some((0, ..)))
    }

    fn can_fail(&self) -> bool {
        self.can_fail
    }

    fn evaluate_rows(
        &self,
        arguments: &[ArrayRef],
        row_count: usize,
        budget: &WorkBudget,
    ) -> Result<ArrayRef> {
        convert_panic(|| {
            let results = self.root.evaluate_rows(arguments, row_count, budget)?;
            match results.data_type() {
                DataType::Dictionary(..) => Ok(results),
                _ => Ok(cast(&results, &self.result_type.to_arrow())?),
            }
        })
    }
}
