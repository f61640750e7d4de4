//! Evaluates a whole tree of `Float64` arithmetic and casts in place, a few hundred rows at a time.
//!
//! Operator by operator, each intermediate result would be a new array that does not fit the L1 cache.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, Float64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use multiversion::multiversion;
use restow_types::ColumnType;

use super::compile::{Node, Operation};
use super::{ArithmeticOperator, NumericFunction};
use crate::columns::DecodedRows;

const TILE_ROWS: usize = 512;

/// Fills a tile with the rows of a column from the given one.
type TileLoader<'a> = Box<dyn Fn(usize, &mut [f64]) + 'a>;

enum Tree<'a> {
    Constant(f64),
    Floats(&'a [f64]),
    Cast(TileLoader<'a>),
    Abs(Box<Self>),
    Arithmetic(ArithmeticOperator, Box<[Self; 2]>),
}

/// Returns `None` unless `node` is `Float64` arithmetic on columns and non-null constants.
pub(super) fn evaluate_float_tree(node: &Node, rows: &DecodedRows) -> Option<ArrayRef> {
    let mut nulls = None;
    let tree = Tree::bind(node, rows, &mut nulls)?;
    let (mut values, mut scratch) =
        (Vec::with_capacity(rows.row_count), vec![0.0; tree.count_scratch_tiles() * TILE_ROWS]);
    for start in (0..rows.row_count).step_by(TILE_ROWS) {
        values.resize(rows.row_count.min(start + TILE_ROWS), 0.0);
        tree.evaluate_tile(start, &mut values[start..], &mut scratch);
    }
    Some(Arc::new(Float64Array::new(values.into(), nulls)))
}

impl<'a> Tree<'a> {
    /// Adds the nulls of each column to `nulls`.
    fn bind(node: &'a Node, rows: &'a DecodedRows, nulls: &mut Option<NullBuffer>) -> Option<Self> {
        let mut get_column = |slot: usize| {
            let array = rows.arrays[slot].as_ref()?;
            *nulls = NullBuffer::union(nulls.as_ref(), array.nulls());
            Some(array)
        };
        Some(match (&node.operation, &node.operands[..]) {
            _ if node.column_type != ColumnType::Float64 => return None,
            (Operation::Literal(array), _) => {
                Self::Constant(array.as_primitive::<Float64Type>().iter().next()??)
            }
            (Operation::Column(slot), _) => {
                Self::Floats(get_column(*slot)?.as_primitive::<Float64Type>().values())
            }
            (Operation::Cast, [Node { operation: Operation::Column(slot), .. }]) => {
                Self::Cast(create_loader(get_column(*slot)?)?)
            }
            (Operation::Function(NumericFunction::Abs), [input]) => {
                Self::Abs(Self::bind(input, rows, nulls)?.into())
            }
            (Operation::Arithmetic(operator), [left, right]) => Self::Arithmetic(
                *operator,
                [Self::bind(left, rows, nulls)?, Self::bind(right, rows, nulls)?].into(),
            ),
            _ => return None,
        })
    }

    fn count_scratch_tiles(&self) -> usize {
        match self {
            Self::Abs(input) => input.count_scratch_tiles(),
            Self::Arithmetic(_, operands) => {
                operands[0].count_scratch_tiles().max(operands[1].count_scratch_tiles() + 1)
            }
            _ => 0,
        }
    }

    fn evaluate_tile(&self, start: usize, tile: &mut [f64], scratch: &mut [f64]) {
        match self {
            Self::Constant(value) => tile.fill(*value),
            Self::Floats(values) => tile.copy_from_slice(&values[start..][..tile.len()]),
            Self::Cast(load_tile) => load_tile(start, tile),
            Self::Abs(input) => {
                input.evaluate_tile(start, tile, scratch);
                update_values(tile, f64::abs);
            }
            Self::Arithmetic(operator, operands) => match operator {
                ArithmeticOperator::Add => {
                    Self::combine_operands(operands, start, tile, scratch, |left, right| left + right)
                }
                ArithmeticOperator::Subtract => {
                    Self::combine_operands(operands, start, tile, scratch, |left, right| left - right)
                }
                ArithmeticOperator::Multiply => {
                    Self::combine_operands(operands, start, tile, scratch, |left, right| left * right)
                }
                ArithmeticOperator::Divide => {
                    Self::combine_operands(operands, start, tile, scratch, |left, right| left / right)
                }
                ArithmeticOperator::Remainder => {
                    Self::combine_operands(operands, start, tile, scratch, |left, right| left % right)
                }
            },
        }
    }

    fn combine_operands(
        operands: &[Self; 2],
        start: usize,
        tile: &mut [f64],
        scratch: &mut [f64],
        combine: impl Fn(f64, f64) -> f64 + Copy,
    ) {
        let is_read_directly = |operand: &Self| matches!(operand, Self::Constant(_) | Self::Floats(_));
        match operands {
            [left, right] if is_read_directly(left) && !is_read_directly(right) => {
                right.evaluate_tile(start, tile, scratch);
                left.combine_into(start, tile, scratch, move |right, left| combine(left, right));
            }
            [left, right] => {
                left.evaluate_tile(start, tile, scratch);
                right.combine_into(start, tile, scratch, combine);
            }
        }
    }

    /// Replaces each value of `tile` by `combine` of it and the value of this tree.
    fn combine_into(
        &self,
        start: usize,
        tile: &mut [f64],
        scratch: &mut [f64],
        combine: impl Fn(f64, f64) -> f64,
    ) {
        match *self {
            Self::Constant(constant) => update_values(tile, move |value| combine(value, constant)),
            Self::Floats(values) => update_from(tile, &values[start..], combine),
            _ => {
                let (other, scratch) = scratch.split_at_mut(TILE_ROWS);
                self.evaluate_tile(start, &mut other[..tile.len()], scratch);
                update_from(tile, other, combine);
            }
        }
    }
}

fn create_loader(array: &ArrayRef) -> Option<TileLoader<'_>> {
    macro_rules! try_types {
        ($($source:ty),+) => {
            $(if let Some(array) = array.as_primitive_opt::<$source>() {
                let convert = |_, value: <$source as ArrowPrimitiveType>::Native| value as f64;
                return Some(Box::new(move |start, tile| update_from(tile, &array.values()[start..], convert)));
            })+
        };
    }
    try_types!(Int16Type, Int32Type, Int64Type, Float32Type, Int8Type, UInt8Type, UInt16Type, UInt32Type);
    None
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn update_values<F: Fn(f64) -> f64>(tile: &mut [f64], update: F) {
    for value in tile {
        *value = update(*value);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn update_from<T: Copy, F: Fn(f64, T) -> f64>(tile: &mut [f64], others: &[T], update: F) {
    for (value, other) in tile.iter_mut().zip(others) {
        *value = update(*value, *other);
    }
}
