//! Evaluates checked expressions on decoded rows.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, PoisonError};

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, BooleanBufferBuilder, Datum, PrimitiveArray,
    StringArray, UInt32Array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::{boolean, comparison, numeric};
use arrow::compute::{CastOptions, cast, cast_with_options, filter, interleave, nullif, take};
use arrow::datatypes::{
    DataType, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type, Int64Type, UInt32Type,
};
use arrow::error::ArrowError;
use restow_format::collect_mapped;
use restow_sandbox::Argument;
use restow_types::{ContentHash, Error, Result};

use super::compile::{EntryResults, Node, Operation, Stage};
use super::float_tree::evaluate_float_tree;
use super::function::{ScalarFunction, WorkBudget};
use super::kernels::{compute_infallible_arithmetic, find_substring, select_branches, widen_numbers};
use super::{ArithmeticOperator, NumericFunction};
use crate::columns::DecodedRows;
use crate::function_input::expand_codes;
use crate::interruption::check_interruption;
use crate::{canonicalize_floats, compare_arrays};

/// A step compares one byte of text with one byte of a `LIKE` pattern.
const LIKE_SLICE_STEPS: usize = 16 << 20;
const LIKE_STEP_WORK: u64 = 4;

/// One value per row, or one value for all rows.
struct Operand {
    array: ArrayRef,
    is_constant: bool,
}

impl Datum for Operand {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.is_constant)
    }
}

impl Operand {
    /// Returns the size of the values of `row_count` rows, if they are strings or binary values.
    fn measure_strings(&self, row_count: usize) -> u64 {
        let offsets = match self.array.data_type() {
            DataType::Utf8 => self.array.as_string::<i32>().offsets(),
            DataType::Binary => self.array.as_binary::<i32>().offsets(),
            _ => return 0,
        };
        (offsets[offsets.len() - 1] - offsets[0]) as u64 * if self.is_constant { row_count as u64 } else { 1 }
    }
}

/// Evaluates expressions on one batch of rows, within one work limit.
pub(crate) struct Evaluator<'a> {
    rows: &'a DecodedRows,
    budget: Rc<WorkBudget>,
    has_dictionary: bool,
    /// A join has one lookup for each column of its small input.
    last_probe: Cell<Option<(ContentHash, UInt32Array)>>,
}

impl<'a> Evaluator<'a> {
    pub fn new(rows: &'a DecodedRows, work_limit: u64) -> Self {
        Self::with_budget(rows, Rc::new(WorkBudget::new(work_limit)))
    }

    fn with_budget(rows: &'a DecodedRows, budget: Rc<WorkBudget>) -> Self {
        let has_dictionary =
            rows.arrays.iter().flatten().any(|array| array.as_any_dictionary_opt().is_some());
        Self { rows, budget, has_dictionary, last_probe: Cell::default() }
    }

    /// Returns one value per row. Rows that `selection` clears cannot fail, and their values are arbitrary.
    pub fn evaluate_rows(&self, node: &Node, selection: Option<&BooleanBuffer>) -> Result<ArrayRef> {
        self.expand_operand(self.evaluate_operand(node, selection)?)
    }

    /// Returns the rows for which every one of `conjuncts`, which are sorted by stage, is true.
    pub fn evaluate_conjuncts(&self, conjuncts: &[Node]) -> Result<BooleanBuffer> {
        let mut matches: Option<BooleanBuffer> = None;
        for node in conjuncts {
            let rows = find_rows_with_value(self.evaluate_rows(node, matches.as_ref())?.as_boolean(), true);
            matches = Some(matches.map_or_else(|| rows.clone(), |matches| &matches & &rows));
        }
        Ok(matches.unwrap_or_else(|| BooleanBuffer::new_set(self.rows.row_count)))
    }

    /// Returns the index of each row in the table of `node`, which is a lookup.
    pub fn probe_lookup(&self, node: &Node, selection: Option<&BooleanBuffer>) -> Result<UInt32Array> {
        let Operation::Lookup { table, probe_id } = &node.operation else {
            return Err(Error::internal("the operation is no lookup"));
        };
        let indices = match self.last_probe.take().filter(|(id, _)| Some(id) == probe_id.as_ref()) {
            Some((_, indices)) => indices,
            None => table.find_indices(&self.evaluate_arrays(node, selection)?)?,
        };
        self.last_probe.set(probe_id.map(|id| (id, indices.clone())));
        Ok(indices)
    }

    fn expand_operand(&self, operand: Operand) -> Result<ArrayRef> {
        if !operand.is_constant {
            return Ok(operand.array);
        }
        self.budget.charge_work(operand.measure_strings(self.rows.row_count))?;
        Ok(take(&operand.array, &UInt32Array::from(vec![0; self.rows.row_count]), None)?)
    }

    fn evaluate_operand(&self, node: &Node, selection: Option<&BooleanBuffer>) -> Result<Operand> {
        let rows = self.rows;
        if !node.operands.is_empty() {
            check_interruption()?;
            if let Some(codes) = self.evaluate_entries(node)? {
                return Ok(Operand { array: self.expand_codes(&codes)?, is_constant: false });
            }
        }
        let array = match &node.operation {
            Operation::Column(slot) => self.expand_codes(rows.get_array(*slot)?)?,
            Operation::Literal(array) => return Ok(Operand { array: array.clone(), is_constant: true }),
            Operation::And => Arc::new(self.evaluate_connective(node, false, selection)?),
            Operation::Or => Arc::new(self.evaluate_connective(node, true, selection)?),
            Operation::InRegion(region) => {
                let coordinates = self.evaluate_arrays(node, selection)?;
                Arc::new(region.test_points(coordinates[0].as_primitive(), coordinates[1].as_primitive())?)
            }
            Operation::Program { .. } | Operation::Call(_)
                if selection.is_some_and(|selection| selection.count_set_bits() == 0) =>
            {
                return Ok(Operand {
                    array: new_null_array(&node.column_type.to_arrow(), 1),
                    is_constant: true,
                });
            }
            Operation::Program { program, filter } => {
                let arguments = self.evaluate_operands(node, selection)?.into_iter().map(|operand| {
                    if operand.is_constant {
                        Argument::Constant(operand.array)
                    } else {
                        Argument::Column(operand.array)
                    }
                });
                let filter = filter.get_or_init(|| program.bind(&node.get_argument_types()));
                let filter = filter.as_ref().map_err(Error::clone)?;
                Arc::new(filter.evaluate(&arguments.collect::<Vec<_>>(), rows.row_count, selection)?)
            }
            Operation::Case => self.evaluate_case(node, selection)?,
            Operation::Call(function) => self.expand_codes(&self.call_function(
                &**function,
                self.evaluate_arrays(node, selection)?,
                selection,
            )?)?,
            Operation::Lookup { table, .. } => {
                table.take_values(&self.probe_lookup(node, selection)?, &self.budget)?
            }
            Operation::EncodeRow { converter, .. } => {
                let mut fields = self.evaluate_arrays(node, selection)?;
                // A short string is padded to a block of 8 bytes and a length.
                let sizes =
                    fields.iter().map(|field| 2 * field.get_buffer_memory_size() + 16 * rows.row_count);
                self.budget.charge_work(sizes.sum::<usize>() as u64)?;
                let key_count = fields.len() - 1;
                fields[..key_count].iter_mut().for_each(|key| *key = canonicalize_floats(key));
                Arc::new(converter.convert_columns(&fields)?.try_into_binary()?)
            }
            Operation::Arithmetic(_) if let Some(array) = evaluate_float_tree(node, rows) => array,
            _ => {
                let mut operands = self.evaluate_operands(node, selection)?;
                let is_numeric = matches!(
                    node.operation,
                    Operation::Arithmetic(_) | Operation::Function(_) | Operation::Cast
                );
                if let Some(selection) = selection.filter(|_| is_numeric && node.stage > Stage::Infallible) {
                    // Kernels skip a row in which an operand is null.
                    let first = self.expand_operand(operands.remove(0))?;
                    let array = nullif(&first, &BooleanArray::new(!selection, None))?;
                    operands.insert(0, Operand { array, is_constant: false });
                }
                let is_constant = operands.iter().all(|operand| operand.is_constant);
                return Ok(Operand { array: node.apply_kernel(&operands, &self.budget)?, is_constant });
            }
        };
        Ok(Operand { array, is_constant: false })
    }

    /// Evaluates `node` once for each entry, if its only column has a dictionary, and returns a dictionary. Returns `None` also if an entry
    /// fails, since no selected row need have that entry.
    fn evaluate_entries(&self, node: &Node) -> Result<Option<ArrayRef>> {
        let slot = (self.has_dictionary && node.stage < Stage::Program).then(|| node.find_only_slot());
        let Some(slot) = slot.flatten() else { return Ok(None) };
        let Some(column) = self.rows.get_array(slot)?.as_dictionary_opt::<UInt32Type>() else {
            return Ok(None);
        };
        // A null element of an array has no entry.
        if column.null_count() > 0 {
            return Ok(None);
        }
        let entries = column.values();
        let lock_results = || node.entry_results.lock().unwrap_or_else(PoisonError::into_inner);
        let known = lock_results().take().filter(|known| Arc::ptr_eq(&known.entries, entries));
        let known = known.unwrap_or_else(|| {
            let mut rows =
                DecodedRows { row_count: entries.len(), arrays: vec![None; self.rows.arrays.len()] };
            rows.arrays[slot] = Some(entries.clone());
            let results = Evaluator::with_budget(&rows, self.budget.clone()).evaluate_rows(node, None).ok();
            Box::new(EntryResults { entries: entries.clone(), results })
        });
        let Some(results) = lock_results().insert(known).results.clone() else { return Ok(None) };
        Ok(Some(Arc::new(column.with_values(results))))
    }

    /// Charges for the copies of long strings. Lists keep their dictionary.
    pub fn expand_codes(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let Some(dictionary) = array.as_dictionary_opt::<UInt32Type>() else { return Ok(array.clone()) };
        if let DataType::Utf8 | DataType::Binary = dictionary.values().data_type() {
            let get_bytes = crate::aggregate::get_bytes_accessor(dictionary.values());
            let lengths =
                dictionary.keys().iter().flatten().map(|code| get_bytes(code as usize).len() as u64);
            self.budget.charge_work(lengths.sum())?;
        }
        expand_codes(array)
    }

    /// Like [`Self::evaluate_rows`], but the result can be a dictionary.
    pub fn evaluate_codes(&self, node: &Node) -> Result<ArrayRef> {
        match &node.operation {
            Operation::Column(slot) => Ok(self.rows.get_array(*slot)?.clone()),
            _ if let Some(codes) = self.evaluate_entries(node)? => Ok(codes),
            Operation::Call(function) => {
                self.call_function(&**function, self.evaluate_arrays(node, None)?, None)
            }
            _ => self.evaluate_rows(node, None),
        }
    }

    fn evaluate_operands(&self, node: &Node, selection: Option<&BooleanBuffer>) -> Result<Vec<Operand>> {
        node.operands.iter().map(|operand| self.evaluate_operand(operand, selection)).collect()
    }

    fn evaluate_arrays(&self, node: &Node, selection: Option<&BooleanBuffer>) -> Result<Vec<ArrayRef>> {
        node.operands.iter().map(|operand| self.evaluate_rows(operand, selection)).collect()
    }

    /// Evaluates `AND` if `deciding_value` is false, and `OR` if it is true.
    fn evaluate_connective(
        &self,
        node: &Node,
        deciding_value: bool,
        selection: Option<&BooleanBuffer>,
    ) -> Result<BooleanArray> {
        let combine = if deciding_value { boolean::or_kleene } else { boolean::and_kleene };
        let mut result = BooleanArray::new(create_mask(self.rows.row_count, !deciding_value), None);
        for operand in &node.operands {
            let mut undecided = !&find_rows_with_value(&result, deciding_value);
            if let Some(selection) = selection {
                undecided &= selection;
            }
            result = combine(&result, self.evaluate_rows(operand, Some(&undecided))?.as_boolean())?;
        }
        Ok(result)
    }

    fn evaluate_case(&self, node: &Node, selection: Option<&BooleanBuffer>) -> Result<ArrayRef> {
        let row_count = self.rows.row_count;
        let mut remaining = selection.cloned().unwrap_or_else(|| BooleanBuffer::new_set(row_count));
        let mut branches = Vec::new();
        for operands in node.operands.chunks(2) {
            let mut branch_rows = remaining.clone();
            if let [condition, _] = operands {
                branch_rows &= &find_rows_with_value(
                    self.evaluate_rows(condition, Some(&remaining))?.as_boolean(),
                    true,
                );
                remaining &= &!&branch_rows;
            }
            let value = self.evaluate_operand(&operands[operands.len() - 1], Some(&branch_rows))?;
            branches.push((value, branch_rows));
        }
        // An aggregate's `FILTER` has this form, which needs no copy.
        if let [(value, branch_rows), (Operand { array: otherwise, is_constant: true }, _)] = &branches[..]
            && otherwise.is_null(0)
        {
            let value = self.expand_operand(Operand { array: value.array.clone(), ..*value })?;
            return Ok(nullif(&value, &BooleanArray::new(!branch_rows, None))?);
        }
        let operands = branches.iter().map(|(value, branch_rows)| (value as &dyn Datum, branch_rows));
        if let Some(array) = select_branches(&Vec::from_iter(operands), row_count) {
            return Ok(array);
        }
        self.budget.charge_work(branches.iter().map(|(value, _)| value.measure_strings(row_count)).sum())?;
        let mut indices = vec![(0, 0); row_count];
        for (index, (value, branch_rows)) in branches.iter().enumerate() {
            branch_rows
                .set_indices()
                .for_each(|row| indices[row] = (index, if value.is_constant { 0 } else { row }));
        }
        // An unselected row would otherwise copy the first value of a branch, which may be long.
        let null = new_null_array(&node.column_type.to_arrow(), 1);
        let mut values: Vec<&dyn Array> = branches.iter().map(|(value, _)| value.array.as_ref()).collect();
        if let Some(selection) = selection {
            (!selection).set_indices().for_each(|row| indices[row] = (values.len(), 0));
            values.push(&null);
        }
        Ok(interleave(&values, &indices)?)
    }

    /// Passes only the selected rows to `function`, since it may fail on any argument, null included.
    fn call_function(
        &self,
        function: &dyn ScalarFunction,
        arguments: Vec<ArrayRef>,
        selection: Option<&BooleanBuffer>,
    ) -> Result<ArrayRef> {
        let row_count = self.rows.row_count;
        // Selecting the rows would cost more than returning a part of an array that is already decoded.
        let is_filtered = |selection: &&BooleanBuffer| {
            selection.count_set_bits() < row_count
                && !(function.is_array_part() && arguments[0].as_struct_opt().is_some())
        };
        let Some(selection) = selection.filter(is_filtered) else {
            return function.evaluate_rows(&arguments, row_count, &self.budget);
        };
        let predicate = BooleanArray::new(selection.clone(), None);
        self.budget
            .charge_work(arguments.iter().map(|argument| argument.get_buffer_memory_size() as u64).sum())?;
        let arguments = arguments.iter().map(|argument| filter(argument, &predicate));
        let results = function.evaluate_rows(
            &arguments.collect::<Result<Vec<_>, _>>()?,
            predicate.true_count(),
            &self.budget,
        )?;
        let mut indices = vec![0; row_count];
        selection.set_indices().zip(0..).for_each(|(row, index)| indices[row] = index);
        Ok(take(&results, &UInt32Array::new(indices.into(), Some(NullBuffer::new(selection.clone()))), None)?)
    }
}

impl Node {
    fn apply_kernel(&self, operands: &[Operand], budget: &WorkBudget) -> Result<ArrayRef> {
        let input = &operands[0].array;
        Ok(match &self.operation {
            Operation::Compare(operator) => Arc::new(compare_arrays(*operator, &operands[0], &operands[1])?),
            Operation::InSet { set, has_null } => {
                let matches = set.filter_array(input)?;
                let nulls =
                    if *has_null { Some(NullBuffer::new(matches.clone())) } else { input.nulls().cloned() };
                Arc::new(BooleanArray::new(matches, nulls))
            }
            Operation::Not => Arc::new(boolean::not(input.as_boolean())?),
            Operation::IsNull => Arc::new(boolean::is_null(input)?),
            Operation::Like { pattern, ignore_case } => {
                Arc::new(evaluate_like(input.as_string(), pattern, *ignore_case, budget)?)
            }
            Operation::Arithmetic(operator) => compute_arithmetic(*operator, &operands[0], &operands[1])?,
            Operation::Function(function) => {
                apply_function(*function, input).map_err(Error::invalid_input)?
            }
            Operation::Cast => {
                if let Some(result) = widen_numbers(input, &self.column_type.to_arrow()) {
                    return Ok(result);
                }
                let options = CastOptions { safe: false, ..CastOptions::default() };
                cast_with_options(input, &self.column_type.to_arrow(), &options)
                    .map_err(Error::invalid_input)?
            }
            Operation::TimeBucket { width, origin } => {
                let buckets = map_values::<Int64Type>(&cast(input, &DataType::Int64)?, |time| {
                    let offset = time.rem_euclid(*width) - origin;
                    time.saturating_sub(if offset < 0 { offset + width } else { offset })
                });
                cast(&buckets, input.data_type())?
            }
            Operation::Column(_)
            | Operation::Literal(_)
            | Operation::And
            | Operation::Or
            | Operation::InRegion(_)
            | Operation::Program { .. }
            | Operation::Case
            | Operation::Call(_)
            | Operation::Lookup { .. }
            | Operation::EncodeRow { .. } => {
                return Err(Error::internal("the operation has no kernel"));
            }
        })
    }
}

/// Computes `left operator right` on operands of one type. Integer overflow and division by zero are errors.
pub fn compute_arithmetic(
    operator: ArithmeticOperator,
    left: &dyn Datum,
    right: &dyn Datum,
) -> Result<ArrayRef> {
    if let Some(result) = compute_infallible_arithmetic(operator, left, right) {
        return Ok(result);
    }
    let kernel = match operator {
        ArithmeticOperator::Add => numeric::add,
        ArithmeticOperator::Subtract => numeric::sub,
        ArithmeticOperator::Multiply => numeric::mul,
        ArithmeticOperator::Divide => numeric::div,
        ArithmeticOperator::Remainder => numeric::rem,
    };
    kernel(left, right).map_err(|error| match error {
        ArrowError::ArithmeticOverflow(cause) => Error::invalid_input(format!(
            "{} overflow in {}; cast an operand to DECIMAL(38, 0) or DOUBLE",
            left.get().0.data_type(),
            cause.trim_start_matches("Overflow happened on: ")
        )),
        error => Error::invalid_input(error),
    })
}

fn create_mask(length: usize, value: bool) -> BooleanBuffer {
    if value { BooleanBuffer::new_set(length) } else { BooleanBuffer::new_unset(length) }
}

fn find_rows_with_value(array: &BooleanArray, value: bool) -> BooleanBuffer {
    let rows = if value { array.values().clone() } else { !array.values() };
    match array.nulls() {
        Some(nulls) => &rows & nulls.inner(),
        None => rows,
    }
}

pub(super) fn evaluate_like(
    input: &StringArray,
    pattern: &str,
    ignore_case: bool,
    budget: &WorkBudget,
) -> Result<BooleanArray> {
    let literal = pattern.strip_prefix('%').and_then(|rest| rest.strip_suffix('%'));
    if let Some(literal) =
        literal.filter(|it| !ignore_case && !it.is_empty() && !it.contains(['%', '_', '\\']))
    {
        return Ok(find_substring(input, literal));
    }
    let kernel = if ignore_case { comparison::ilike } else { comparison::like };
    // A pattern usually takes linear time, but at worst its length for each byte. So the rows are matched in slices
    // that take a bounded time, and only a single row that is longer than a slice counts toward the work limit.
    let slice_bytes = LIKE_SLICE_STEPS / pattern.len().max(1);
    let offsets = input.value_offsets();
    let mut matches = BooleanBufferBuilder::new(input.len());
    while matches.len() < input.len() {
        let start = matches.len();
        let count_bytes = |end: &i32| (end - offsets[start]) as usize;
        let row_count = offsets[start + 1..].partition_point(|end| count_bytes(end) <= slice_bytes);
        let long_row_bytes = if row_count == 0 { count_bytes(&offsets[start + 1]) } else { 0 };
        budget.charge_work((long_row_bytes * pattern.len()) as u64 * LIKE_STEP_WORK)?;
        let slice_matches = kernel(&input.slice(start, row_count.max(1)), &StringArray::new_scalar(pattern))
            .map_err(|error| Error::invalid_input(format!("LIKE pattern {pattern:?}: {error}")))?;
        matches.append_buffer(slice_matches.values());
    }
    Ok(BooleanArray::new(matches.finish(), input.nulls().cloned()))
}

fn map_values<T: ArrowPrimitiveType>(input: &ArrayRef, map: impl Fn(T::Native) -> T::Native) -> ArrayRef {
    let input = input.as_primitive::<T>();
    Arc::new(PrimitiveArray::<T>::new(collect_mapped(input.values(), map).into(), input.nulls().cloned()))
}

fn apply_function(function: NumericFunction, input: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    macro_rules! compute_abs {
        ($arrow_type:ty) => {
            Arc::new(input.as_primitive::<$arrow_type>().try_unary::<_, $arrow_type, _>(|value| {
                value.checked_abs().ok_or_else(|| ArrowError::ArithmeticOverflow(format!("abs({value})")))
            })?)
        };
    }
    Ok(match (function, input.data_type()) {
        (NumericFunction::Negate, _) => numeric::neg(input)?,
        (NumericFunction::Abs, DataType::Int8) => compute_abs!(Int8Type),
        (NumericFunction::Abs, DataType::Int16) => compute_abs!(Int16Type),
        (NumericFunction::Abs, DataType::Int32) => compute_abs!(Int32Type),
        (NumericFunction::Abs, DataType::Int64) => compute_abs!(Int64Type),
        (NumericFunction::Abs, DataType::Float32) => map_values::<Float32Type>(input, f32::abs),
        (NumericFunction::Abs, _) => map_values::<Float64Type>(input, f64::abs),
        (NumericFunction::Floor, DataType::Float32) => map_values::<Float32Type>(input, f32::floor),
        (NumericFunction::Floor, _) => map_values::<Float64Type>(input, f64::floor),
        (NumericFunction::Ceil, DataType::Float32) => map_values::<Float32Type>(input, f32::ceil),
        (NumericFunction::Ceil, _) => map_values::<Float64Type>(input, f64::ceil),
    })
}
