//! Finds what the numbers of an expression are made of, which their Arrow type does not show.
//!
//! A statement declares no type for a number such as `1.1`. That number, and any value that only selects among such
//! numbers, is held as a `DOUBLE` until it meets an operand with a type. A decimal that results from it has a scale that
//! nobody chose, so nothing may be rounded to that scale.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, ScalarValue};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{
    Cast, Distinct, Expr, ExprSchemable, LogicalPlan, MaterializedCtePlan, cast, lit,
};

use super::arithmetic::convert_to_decimal;
use super::common_type::UNIFYING_FUNCTIONS;
use super::functions::{
    FORMAT_ROUNDED, SINGLE_VALUE, TO_WIDE_INTEGER, WIDE_INTEGER, WIDE_OPERATORS, call_function,
};

/// The name of the field of a cast that the statement has written. A cast that coercion adds has no name.
pub(super) const DECLARED_CAST: &str = "declared";
/// That of the cast around a number with an exponent.
pub(super) const APPROXIMATE_CAST: &str = "approximate";
/// That of the cast of a decimal that was computed from fractions alone, or written with trailing zeros.
pub(super) const FRACTION_CAST: &str = "fraction";
/// That of the cast of an integer to the type of an inferred decimal.
pub(super) const INFERRED_CAST: &str = "inferred";

/// The numbers in their results are among those in their arguments, but for the sign.
const SELECTING_FUNCTIONS: [&str; 24] = [
    "abs",
    "any_value",
    "arg_max",
    "arg_min",
    "array_agg",
    "array_append",
    "array_concat",
    "array_distinct",
    "array_element",
    "array_max",
    "array_min",
    "array_prepend",
    "array_reverse",
    "array_slice",
    "array_sort",
    "first_value",
    "lag",
    "last_value",
    "lead",
    "max",
    "min",
    "nth_value",
    "nvl2",
    SINGLE_VALUE,
];
/// They give a `DOUBLE` the same integer as its shortest digits.
const ROUNDING_FUNCTIONS: [&str; 4] = ["ceil", "floor", "round", "trunc"];

/// A value that has several origins has the greatest. That of a list or a struct is that of its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Origin {
    /// A null, or a type without numbers.
    NoNumber,
    /// An integer. A `BIGINT UNSIGNED` together with a signed integer is held as a decimal.
    Integer,
    /// A `DOUBLE` that stands for the decimal of its shortest digits, which are at most these. With `is_padded`, its text
    /// has `scale` decimal places, as that of `1.50` does.
    Fraction { integer_digits: u8, scale: u8, is_padded: bool },
    /// A decimal that comes from fractions and integers alone.
    Inferred,
    /// A number with an exponent, within the range of `REAL`.
    Approximate,
    /// A `REAL`, or a `DOUBLE` that is either a `REAL` or a written number.
    Real,
    /// A declared decimal in which `trunc` has left at most `scale` decimal places. Only the outputs of nodes have it.
    Truncated { scale: i8 },
    /// A decimal or a `DOUBLE` from a table or a cast, or a `DOUBLE` that was computed.
    Declared,
}

/// The origins of the outputs of nodes, by the address of their schemas. An entry keeps its schema allocated.
type OutputCache = HashMap<*const DFSchema, (DFSchemaRef, Rc<[Origin]>)>;

/// The origins of the columns that the expressions of one node can name.
#[derive(Default)]
pub(super) struct Origins {
    inputs: Vec<(DFSchemaRef, Rc<[Origin]>)>,
    cache: Rc<RefCell<OutputCache>>,
}

impl Origin {
    /// Returns the origin of a table's column.
    pub fn for_type(data_type: &DataType) -> Self {
        match get_element_type(data_type) {
            DataType::Float32 => Self::Real,
            element if element.is_integer() => Self::Integer,
            element if element.is_numeric() || element.is_nested() => Self::Declared,
            _ => Self::NoNumber,
        }
    }

    fn for_literal(value: &ScalarValue) -> Self {
        match value {
            _ if value.is_null() => Self::NoNumber,
            ScalarValue::Float64(_) => Self::for_digits(&lit(value.clone())),
            _ if get_element_type(&value.data_type()).is_decimal() => Self::Inferred,
            _ => Self::for_type(&value.data_type()),
        }
    }

    fn for_digits(literal: &Expr) -> Self {
        match convert_to_decimal(literal).as_ref().and_then(Expr::as_literal) {
            Some(decimal) => Self::for_fraction_type(&decimal.data_type(), false),
            None => Self::for_approximate_number(literal),
        }
    }

    fn for_fraction_type(data_type: &DataType, is_padded: bool) -> Self {
        match get_element_type(data_type) {
            &DataType::Decimal128(precision, scale @ 0..) => {
                Self::create_fraction(precision.saturating_sub(scale as u8), scale as u8, is_padded)
            }
            _ => Self::Declared,
        }
    }

    fn for_approximate_number(literal: &Expr) -> Self {
        match literal.as_literal() {
            Some(ScalarValue::Float64(Some(value))) if *value == 0.0 || (*value as f32).is_normal() => {
                Self::Approximate
            }
            _ => Self::Declared,
        }
    }

    fn create_fraction(integer_digits: u8, scale: u8, is_padded: bool) -> Self {
        match integer_digits + scale {
            ..=DECIMAL128_MAX_PRECISION => Self::Fraction { integer_digits, scale, is_padded },
            _ => Self::Approximate,
        }
    }

    fn combine(self, other: Self) -> Self {
        match (self, other) {
            (
                Self::Fraction { integer_digits, scale, is_padded },
                Self::Fraction {
                    integer_digits: other_digits,
                    scale: other_scale,
                    is_padded: is_other_padded,
                },
            ) => Self::create_fraction(
                integer_digits.max(other_digits),
                scale.max(other_scale),
                is_padded || is_other_padded,
            ),
            (
                Self::Truncated { .. },
                Self::Fraction { .. } | Self::Inferred | Self::Approximate | Self::Real,
            )
            | (
                Self::Fraction { .. } | Self::Inferred | Self::Approximate | Self::Real,
                Self::Truncated { .. },
            ) => Self::Declared,
            _ => self.max(other),
        }
    }

    fn remove_truncation(self) -> Self {
        if matches!(self, Self::Truncated { .. }) { Self::Declared } else { self }
    }

    pub fn is_padded(self) -> bool {
        matches!(self, Self::Fraction { is_padded: true, .. })
    }

    /// Returns the type of the decimals that a fraction stands for.
    pub fn get_decimal_type(self) -> Option<DataType> {
        let Self::Fraction { integer_digits, scale, .. } = self else { return None };
        Some(DataType::Decimal128(integer_digits + scale, scale as i8))
    }

    /// Returns `expr`, which has this origin, as decimals if it is a fraction of at most `max_scale` decimal places.
    pub fn convert_fraction(self, expr: &Expr, data_type: &DataType, max_scale: i8) -> Option<Expr> {
        let decimal_type = self
            .get_decimal_type()
            .filter(|it| matches!(it, DataType::Decimal128(_, scale) if *scale <= max_scale))?;
        Some(match expr {
            Expr::Cast(node) if node.field.name() == FRACTION_CAST => *node.expr.clone(),
            _ => convert_to_decimal(expr)
                .unwrap_or_else(|| cast(expr.clone(), replace_element_type(data_type, decimal_type))),
        })
    }

    /// Returns a constant with this origin. Binding it again does not change it.
    pub fn create_constant(self, value: ScalarValue) -> Expr {
        let data_type = value.data_type();
        let literal = lit(value);
        match self {
            Self::Integer if data_type == WIDE_INTEGER => call_function(TO_WIDE_INTEGER, vec![literal]),
            _ if let Some(decimal_type) = self.get_decimal_type()
                && (self.is_padded() || data_type.is_nested()) =>
            {
                let decimals = cast(literal, replace_element_type(&data_type, decimal_type));
                create_named_cast(decimals, data_type, FRACTION_CAST)
            }
            Self::Approximate => create_named_cast(literal, data_type, APPROXIMATE_CAST),
            Self::Real | Self::Declared => create_named_cast(literal, data_type, DECLARED_CAST),
            _ => literal,
        }
    }
}

impl Origins {
    /// The expressions of `inputs` have their final types.
    pub fn for_inputs(&self, inputs: &[&LogicalPlan]) -> Self {
        let inputs = inputs.iter().map(|input| (input.schema().clone(), self.list_outputs(input)));
        Self { inputs: inputs.collect(), cache: self.cache.clone() }
    }

    /// Returns the origin of each column of `plan`, whose expressions have their final types.
    pub fn list_outputs(&self, plan: &LogicalPlan) -> Rc<[Origin]> {
        if let Some((_, origins)) = self.cache.borrow().get(&DFSchemaRef::as_ptr(plan.schema())) {
            return origins.clone();
        }
        let origins: Rc<[Origin]> = self.compute_outputs(plan).into();
        self.set_outputs(plan.schema(), origins.clone());
        origins
    }

    /// Sets the origins of the nodes that share the allocation of `schema`.
    pub fn set_outputs(&self, schema: &DFSchemaRef, origins: Rc<[Origin]>) {
        self.cache.borrow_mut().insert(DFSchemaRef::as_ptr(schema), (schema.clone(), origins));
    }

    /// Returns the origins of the columns of a recursive query. Its later steps can compute any `DOUBLE`.
    pub fn list_recursive_outputs(&self, first_term: &LogicalPlan) -> Vec<Origin> {
        let origins = self.list_outputs(first_term);
        let columns = first_term.schema().fields().iter().zip(origins.iter());
        let convert_origin = |data_type: &DataType, origin: Origin| {
            if data_type.is_decimal() { origin.remove_truncation() } else { Origin::for_type(data_type) }
        };
        columns.map(|(field, origin)| convert_origin(field.data_type(), *origin)).collect()
    }

    fn compute_outputs(&self, plan: &LogicalPlan) -> Vec<Origin> {
        let scope = self.for_inputs(&plan.inputs());
        let find_origins = |exprs: Vec<&Expr>| {
            let schema = merge_schema(&plan.inputs());
            Vec::from_iter(exprs.into_iter().map(|expr| scope.find_output_origin(expr, &schema)))
        };
        let combine_rows = |left: Vec<Origin>, right: Vec<Origin>| {
            Vec::from_iter(left.into_iter().zip(right).map(|(left, right)| left.combine(right)))
        };
        let input_origins = scope.inputs.iter().map(|(_, origins)| origins.to_vec());
        match plan {
            LogicalPlan::Projection(node) => find_origins(node.expr.iter().collect()),
            LogicalPlan::Distinct(Distinct::On(node)) => find_origins(node.select_expr.iter().collect()),
            LogicalPlan::Aggregate(node) => {
                let mut origins =
                    find_origins(grouping_set_to_exprlist(&node.group_expr).unwrap_or_default());
                // The id of a grouping set follows the keys.
                origins.resize(node.schema.fields().len() - node.aggr_expr.len(), Origin::Integer);
                [origins, find_origins(node.aggr_expr.iter().collect())].concat()
            }
            LogicalPlan::Window(node) => {
                input_origins.flatten().chain(find_origins(node.window_expr.iter().collect())).collect()
            }
            LogicalPlan::Values(node) => {
                let rows = node.values.iter().map(|row| find_origins(row.iter().collect()));
                rows.reduce(combine_rows).unwrap_or_default()
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                input_origins.reduce(combine_rows).unwrap_or_default()
            }
            LogicalPlan::Unnest(node) => {
                let origins = self.list_outputs(&node.input);
                let columns = node.dependency_indices.iter().zip(node.schema.fields());
                columns.map(|(index, field)| restrict_to_type(origins[*index], field.data_type())).collect()
            }
            LogicalPlan::RecursiveQuery(node) => self.list_recursive_outputs(&node.static_term),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(node)) => {
                self.list_outputs(&node.continuation).to_vec()
            }
            _ => {
                let find_origin = |(relation, field)| {
                    let origin = scope.find_column(&Column::from((relation, field)));
                    origin.unwrap_or_else(|| Origin::for_type(Field::data_type(field)))
                };
                plan.schema().iter().map(|(relation, field)| find_origin((relation, &**field))).collect()
            }
        }
    }

    fn find_column(&self, column: &Column) -> Option<Origin> {
        self.inputs
            .iter()
            .find_map(|(schema, origins)| origins.get(schema.maybe_index_of_column(column)?).copied())
    }

    /// Also returns true for a null without a type.
    pub fn is_integer(&self, expr: &Expr, schema: &DFSchema) -> bool {
        match expr.get_type(schema) {
            Ok(DataType::Decimal128(_, 0)) => self.find_origin(expr, schema) <= Origin::Integer,
            data_type => data_type.is_ok_and(|data_type| data_type.is_integer() || data_type.is_null()),
        }
    }

    /// Returns `expr` as decimals if it is a fraction of at most `max_scale` decimal places.
    pub fn convert_fraction(&self, expr: &Expr, schema: &DFSchema, max_scale: i8) -> Option<Expr> {
        let data_type = expr.get_type(schema).ok().filter(|it| *get_element_type(it) == DataType::Float64)?;
        self.find_origin(expr, schema).convert_fraction(expr, &data_type, max_scale)
    }

    /// Returns a value that has the text of `expr`, if the type of `expr` could give it other decimal places.
    pub fn convert_for_text(&self, expr: &Expr, schema: &DFSchema) -> Option<Expr> {
        let data_type = expr.get_type(schema).ok()?;
        if let Expr::ScalarFunction(call) = expr
            && data_type.is_decimal()
            && (call.name() == "trunc" || has_variable_scale(expr))
        {
            let scale = cast(call.args.get(1).cloned().unwrap_or(lit(0)), DataType::Int64);
            return Some(call_function(FORMAT_ROUNDED, vec![expr.clone(), scale]));
        }
        if data_type.is_decimal()
            && let Origin::Truncated { scale } = self.find_output_origin(expr, schema)
        {
            return Some(call_function(FORMAT_ROUNDED, vec![expr.clone(), lit(i64::from(scale))]));
        }
        let data_type = Some(data_type).filter(|data_type| *data_type == DataType::Float64)?;
        let origin = Some(self.find_origin(expr, schema))
            .filter(|it| it.is_padded() || expr.as_literal().is_some())?;
        origin.convert_fraction(expr, &data_type, i8::MAX)
    }

    /// Like [`Self::find_origin`], and can return [`Origin::Truncated`].
    fn find_output_origin(&self, expr: &Expr, schema: &DFSchema) -> Origin {
        match self.find_origin(expr, schema) {
            Origin::Declared
                if let Some(scale) = self.find_truncated_scale(expr, schema)
                    && let Ok(DataType::Decimal128(_, type_scale)) = expr.get_type(schema) =>
            {
                Origin::Truncated { scale: scale.min(type_scale) }
            }
            origin => origin,
        }
    }

    /// Returns the most decimal places of `expr`, if its values come only from `trunc`, integers and literals.
    fn find_truncated_scale(&self, expr: &Expr, schema: &DFSchema) -> Option<i8> {
        let get_scale = |origin: Origin| match origin {
            Origin::NoNumber | Origin::Integer => Some(0),
            Origin::Truncated { scale } => Some(scale),
            _ => None,
        };
        let name = get_function_name(expr);
        match expr {
            Expr::Column(_) if !expr.get_type(schema).is_ok_and(is_numeric_or_null) => return None,
            Expr::Column(column) => return get_scale(self.find_column(column)?),
            Expr::ScalarSubquery(node) if expr.get_type(schema).is_ok_and(is_numeric_or_null) => {
                return get_scale(*self.list_outputs(&node.subquery).first()?);
            }
            Expr::Literal(ScalarValue::Decimal128(_, _, scale), _) => return Some(*scale),
            Expr::Literal(ScalarValue::Null | ScalarValue::Int64(_), _) => return Some(0),
            Expr::ScalarFunction(call) if name == "trunc" && expr.get_type(schema).ok()?.is_decimal() => {
                return match call.args.get(1).map(Expr::as_literal) {
                    None => Some(0),
                    Some(Some(ScalarValue::Int64(Some(scale)))) => (*scale).max(0).try_into().ok(),
                    _ => None,
                };
            }
            Expr::Cast(node) if node.field.name().is_empty() => {}
            Expr::Alias(_) | Expr::Case(_) | Expr::Negative(_) => {}
            _ if name == "sum"
                || UNIFYING_FUNCTIONS.contains(&name)
                || SELECTING_FUNCTIONS.contains(&name) => {}
            _ => return None,
        }
        let mut scales =
            list_value_operands(expr).into_iter().map(|it| self.find_truncated_scale(it, schema));
        scales.try_fold(0, |max_scale, scale| Some(scale?.max(max_scale)))
    }

    /// `expr` has its final type.
    pub fn find_origin(&self, expr: &Expr, schema: &DFSchema) -> Origin {
        let combine_operands = || {
            let origins =
                list_value_operands(expr).into_iter().map(|operand| self.find_origin(operand, schema));
            origins.fold(Origin::NoNumber, Origin::combine)
        };
        let name = get_function_name(expr);
        match expr {
            Expr::Literal(value, _) => return Origin::for_literal(value),
            Expr::Column(column) if let Some(origin) = self.find_column(column) => {
                return origin.remove_truncation();
            }
            Expr::Alias(_) | Expr::Negative(_) => return combine_operands(),
            Expr::Cast(node) if node.field.name() == INFERRED_CAST => return Origin::Inferred,
            Expr::ScalarSubquery(node) if let [origin] = *self.list_outputs(&node.subquery) => {
                return origin.remove_truncation();
            }
            // Computing the type at each level of a long chain would take quadratic time.
            Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => {
                if let origin @ (Origin::Integer | Origin::Inferred | Origin::Declared) = combine_operands() {
                    return origin;
                }
                return expr
                    .get_type(schema)
                    .map_or(Origin::Declared, |data_type| Origin::for_type(&data_type));
            }
            _ if name == TO_WIDE_INTEGER
                || WIDE_OPERATORS.iter().any(|(_, candidate)| *candidate == name) =>
            {
                return Origin::Integer;
            }
            _ => {}
        }
        let Ok(data_type) = expr.get_type(schema) else { return Origin::Declared };
        let is_declared = match expr {
            Expr::Cast(node) => node.field.name() == DECLARED_CAST,
            Expr::TryCast(_) | Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_) => {
                true
            }
            _ => name.starts_with("arrow_"),
        };
        match Origin::for_type(&data_type) {
            Origin::Declared if is_declared => Origin::Declared,
            Origin::Declared if *get_element_type(&data_type) == DataType::Float64 => {
                self.find_double_origin(expr, schema)
            }
            Origin::Declared => restrict_to_type(combine_operands(), &data_type),
            origin => origin,
        }
    }

    fn find_double_origin(&self, expr: &Expr, schema: &DFSchema) -> Origin {
        let name = get_function_name(expr);
        let is_rounded = ROUNDING_FUNCTIONS.contains(&name);
        match expr {
            Expr::Cast(node) if node.field.name() == APPROXIMATE_CAST => {
                return Origin::for_approximate_number(&node.expr);
            }
            Expr::Cast(node) => match node.expr.get_type(schema) {
                Ok(source) if node.field.name() == FRACTION_CAST => {
                    return Origin::for_fraction_type(&source, !has_variable_scale(&node.expr));
                }
                Ok(source)
                    if get_element_type(&source).is_floating() || get_element_type(&source).is_null() => {}
                _ => return Origin::Declared,
            },
            Expr::Case(_) => {}
            _ if is_rounded || UNIFYING_FUNCTIONS.contains(&name) || SELECTING_FUNCTIONS.contains(&name) => {}
            _ => return Origin::Declared,
        }
        let find_origin = |operand: &Expr| match self.find_origin(operand, schema) {
            Origin::Integer if !is_rounded => Origin::for_digits(operand),
            Origin::Integer | Origin::Inferred => Origin::Declared,
            // Coercion converts an operand such as text to a `DOUBLE` of any scale.
            Origin::NoNumber if !operand.get_type(schema).is_ok_and(is_numeric_or_null) => Origin::Declared,
            origin => origin,
        };
        match list_value_operands(expr).into_iter().map(find_origin).fold(Origin::NoNumber, Origin::combine) {
            Origin::Fraction { integer_digits, .. } if is_rounded => {
                Origin::create_fraction(integer_digits + 1, 0, true)
            }
            origin => origin,
        }
    }
}

/// Returns the origin of a value of `data_type` that is taken or computed exactly from numbers of `origin`.
fn restrict_to_type(origin: Origin, data_type: &DataType) -> Origin {
    let element_type = get_element_type(data_type);
    match origin {
        Origin::NoNumber => origin,
        Origin::Fraction { .. } | Origin::Approximate | Origin::Real
            if *element_type == DataType::Float64 =>
        {
            origin
        }
        _ if !element_type.is_decimal() && !element_type.is_nested() => Origin::for_type(data_type),
        Origin::Integer => origin,
        Origin::Fraction { .. } | Origin::Inferred => Origin::Inferred,
        _ => Origin::Declared,
    }
}

fn is_numeric_or_null(data_type: DataType) -> bool {
    let element_type = get_element_type(&data_type);
    element_type.is_numeric() || element_type.is_null()
}

/// Returns whether `expr` rounds to a scale that is not a literal. Its type then keeps the scale of its operand.
fn has_variable_scale(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if ROUNDING_FUNCTIONS.contains(&call.name())
        && call.args.get(1).is_some_and(|scale| scale.as_literal().is_none()))
}

/// Returns the empty string unless `expr` is a call.
fn get_function_name(expr: &Expr) -> &str {
    match expr {
        Expr::ScalarFunction(call) => call.name(),
        Expr::AggregateFunction(call) => call.func.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => "",
    }
}

/// Leaves out the operands that only decide which value `expr` has.
fn list_value_operands(expr: &Expr) -> Vec<&Expr> {
    let arguments = match expr {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|(_, result)| result).chain(&case.else_expr);
            return results.map(Box::as_ref).collect();
        }
        Expr::ScalarFunction(call) => &call.args,
        Expr::AggregateFunction(call) => &call.params.args,
        Expr::WindowFunction(call) => &call.params.args,
        _ => {
            let mut operands = Vec::new();
            let _ = expr.apply_children(|operand| {
                operands.push(operand);
                Ok(TreeNodeRecursion::Continue)
            });
            return operands;
        }
    };
    match get_function_name(expr) {
        "lag" | "lead" => arguments.iter().step_by(2).collect(),
        "nvl2" => arguments.iter().skip(1).collect(),
        "arg_max" | "arg_min" | "array_element" | "array_slice" | "array_sort" | "nth_value" | "nullif"
        | "round" | "trunc" | SINGLE_VALUE => arguments.iter().take(1).collect(),
        _ => arguments.iter().collect(),
    }
}

pub(super) fn create_named_cast(operand: Expr, data_type: DataType, name: &str) -> Expr {
    Expr::Cast(Cast::new_from_field(Box::new(operand), Field::new(name, data_type, true).into()))
}

/// Returns `data_type` itself unless it is a list.
pub(super) fn get_element_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::List(item) => get_element_type(item.data_type()),
        _ => data_type,
    }
}

pub(super) fn replace_element_type(data_type: &DataType, element_type: DataType) -> DataType {
    match data_type {
        DataType::List(item) => {
            DataType::new_list(replace_element_type(item.data_type(), element_type), true)
        }
        _ => element_type,
    }
}
