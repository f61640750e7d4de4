//! Describes a global index: its state, what it covers, and where its load is.

use restow_client::{GlobalIndexStatus, MapCell, TableSnapshot, convert_bounds, convert_key_interval};
use restow_types::{ColumnType, CopyReport, NodeId, Statistics};
use serde_json::{Value, json};

pub(super) fn describe_index(snapshot: &TableSnapshot, status: &GlobalIndexStatus) -> Value {
    let GlobalIndexStatus { index, copies } = status;
    let mut entries = Vec::from_iter(snapshot.containers.iter());
    let container_count = entries.len();
    entries
        .retain(|entry| !index.excluded_row_ids.contains_row(entry.definition.id.get_first_row_id() as u64));
    let indexed_count = entries.len();
    // A partition that replaces others serves nothing until it is built.
    let serving =
        index.partitions.iter().zip(copies).filter(|(it, _)| it.is_readable() == index.is_readable());
    let count_containers = |copies: &[(NodeId, CopyReport)]| {
        let counts =
            copies.iter().map(|(_, copy)| match copy.is_built && index.excluded_row_ids.is_empty() {
                true => indexed_count,
                false => indexed_count.min(copy.container_count as usize),
            });
        counts.max().unwrap_or(0)
    };
    let counts = Vec::from_iter(serving.clone().map(|(_, copies)| count_containers(copies)));
    let covered_count = counts.iter().copied().min().unwrap_or(0);
    let mut statistics = Statistics::default();
    entries
        .iter()
        .rev()
        .take(covered_count)
        .for_each(|entry| statistics.merge(&entry.publication.statistics));
    let columns = &snapshot.schema.columns;
    let time_column =
        columns.iter().find(|it| matches!(it.column_type, ColumnType::Date | ColumnType::Timestamp { .. }));
    let period = time_column.and_then(|column| convert_bounds(column, &*statistics.get_column(column.id)?));

    let axes = &index.definition.axes;
    let get_column = |position: usize| snapshot.schema.get_column(axes[position].column);
    let is_latitude_first = get_column(0).is_some_and(|it| it.name.to_ascii_lowercase().starts_with("lat"));
    let last_position = axes.len().min(2) - 1;
    let positions = if is_latitude_first { [last_position, 0] } else { [0, last_position] };
    let cells = serving.filter_map(|(partition, copies)| {
        let [x, y] = positions.map(|position| {
            let column = get_column(position).filter(|_| !axes[position].is_hashed)?;
            convert_key_interval(column, &*statistics.get_column(column.id)?, partition.cell.0[position])
        });
        let reports = || copies.iter().map(|(_, copy)| copy);
        Some(MapCell {
            bounds: [x?, y?],
            row_count: reports().map(|copy| copy.size.row_count).max().unwrap_or(0),
            heat: reports().map(|copy| copy.recent_load.max(copy.sustained_load)).sum(),
        })
    });
    json!({
        "id": index.id,
        "key": Vec::from_iter((0..axes.len()).filter_map(get_column).map(|column| &column.name)),
        "is_serving": index.is_readable(),
        "progress": counts.iter().sum::<usize>() as f64 / (counts.len() * indexed_count).max(1) as f64,
        "container_count": container_count,
        "covered_container_count": covered_count,
        "period": period,
        "byte_count": status.sum_bytes(),
        "partition_count": index.partitions.len(),
        "copy_count": index.partitions.iter().map(|partition| partition.nodes.len()).sum::<usize>(),
        "built_copy_count": copies.iter().flatten().filter(|(_, copy)| copy.is_built).count(),
        "axes": positions.map(|position| get_column(position).map(|column| &column.name)),
        "cells": Vec::from_iter(cells),
    })
}
