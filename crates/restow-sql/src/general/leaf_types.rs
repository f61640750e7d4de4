//! Converts the leaves of operands that get a common type. A leaf is a value, an element or a field that is not nested.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::logical_expr::{Expr, cast};

use super::number_origins::get_element_type;
use crate::scan::find_or_append;

/// Takes the type of one leaf, and those of all leaves that get a common type with it. Returns `None` to keep it.
pub(super) type TypeRule = fn(&DataType, &[&DataType]) -> Option<DataType>;

/// `types` are those of `operands`.
pub(super) fn convert_leaves<'a>(
    operands: impl Iterator<Item = &'a mut Expr>,
    types: &[DataType],
    choose_type: TypeRule,
) {
    convert_leaves_beside(operands, types, types, choose_type);
}

/// Like [`convert_leaves`], and passes the leaves of `other_types` to `choose_type` as those of all operands.
pub(super) fn convert_leaves_beside<'a>(
    operands: impl Iterator<Item = &'a mut Expr>,
    types: &[DataType],
    other_types: &[DataType],
    choose_type: TypeRule,
) {
    let mut distinct_types = Vec::new();
    other_types.iter().for_each(|data_type| _ = find_or_append(&mut distinct_types, &data_type));
    for (operand, data_type) in operands.zip(types) {
        let target = replace_leaf_types(data_type, &distinct_types, choose_type);
        if target != *data_type {
            *operand = cast(std::mem::take(operand), target);
        }
    }
}

pub(super) fn replace_leaf_types(
    data_type: &DataType,
    all_types: &[&DataType],
    choose_type: TypeRule,
) -> DataType {
    let element_types = Vec::from_iter(all_types.iter().map(|other| get_element_type(other)));
    let replace_field_type = |field: &FieldRef, all_types: &[&DataType]| {
        let data_type = replace_leaf_types(field.data_type(), all_types, choose_type);
        Arc::new(field.as_ref().clone().with_data_type(data_type))
    };
    match data_type {
        DataType::List(item) => DataType::List(replace_field_type(item, all_types)),
        DataType::Map(entries, is_sorted) => {
            let entry_types = element_types.iter().filter_map(|other| match other {
                DataType::Map(entries, _) => Some(entries.data_type()),
                _ => None,
            });
            DataType::Map(replace_field_type(entries, &Vec::from_iter(entry_types)), *is_sorted)
        }
        DataType::Struct(fields) => {
            let replace_struct_field = |field: &FieldRef| {
                let field_types = element_types.iter().filter_map(|other| match other {
                    DataType::Struct(fields) => Some(fields.find(field.name())?.1.data_type()),
                    _ => None,
                });
                replace_field_type(field, &Vec::from_iter(field_types))
            };
            DataType::Struct(fields.iter().map(replace_struct_field).collect())
        }
        _ => choose_type(data_type, &element_types).unwrap_or_else(|| data_type.clone()),
    }
}

/// Returns whether `is_match` accepts any leaf of `data_type`.
pub(super) fn contains_type(data_type: &DataType, is_match: fn(&DataType) -> bool) -> bool {
    match get_element_type(data_type) {
        DataType::Struct(fields) => fields.iter().any(|field| contains_type(field.data_type(), is_match)),
        DataType::Map(entries, _) => contains_type(entries.data_type(), is_match),
        DataType::Dictionary(_, value_type) => is_match(value_type),
        element_type => is_match(element_type),
    }
}
