//! Lets the copies that have fallen behind read each missed row from the containers only once.
//!
//! After a restart, each copy lacks the rows since its own last spill. A pass over those rows costs the same for one cell
//! as for all of a node's.

use std::sync::atomic::Ordering;

use restow_types::RowIdSet;

use super::fill::Fill;

/// Replaces the catch-ups among `fills` by fills of disjoint rows for each index.
pub(super) fn share_catch_ups(mut fills: Vec<Fill>) -> Vec<Fill> {
    let is_catch_up = |fill: &mut Fill| {
        fill.state.find_index(&fill.copies[0]).is_some_and(|index| index.is_readable())
            && fill.copies.iter().all(|copy| !copy.is_built() && !fill.lacks_most_containers(copy))
    };
    let mut catch_ups = Vec::from_iter(fills.extract_if(.., is_catch_up));
    catch_ups.sort_by_key(|fill| fill.copies[0].index);
    for group in catch_ups.chunk_by(|left, right| left.copies[0].index == right.copies[0].index) {
        for (row_ids, positions) in split_into_disjoint_sets(group.iter().map(|fill| &fill.row_ids)) {
            let copies = Vec::from_iter(positions.iter().flat_map(|it| &group[*it].copies).cloned());
            copies.iter().for_each(|copy| _ = copy.running_fill_count.fetch_add(1, Ordering::Relaxed));
            fills.push(Fill {
                follower: group[0].follower.clone(),
                state: group[0].state.clone(),
                copies,
                row_ids,
            });
        }
    }
    for copy in catch_ups.iter().flat_map(|fill| &fill.copies) {
        copy.running_fill_count.fetch_sub(1, Ordering::Relaxed);
    }
    fills
}

/// Returns each part of the union of `sets`, with the positions of the sets that contain it.
fn split_into_disjoint_sets<'a>(sets: impl Iterator<Item = &'a RowIdSet>) -> Vec<(RowIdSet, Vec<usize>)> {
    let mut parts: Vec<(RowIdSet, Vec<usize>)> = Vec::new();
    for (position, set) in sets.enumerate() {
        let mut remainder = set.clone();
        for (part, positions) in std::mem::take(&mut parts) {
            remainder = remainder.to_difference(&part);
            parts.push((part.to_intersection(set), [&positions[..], &[position]].concat()));
            parts.push((part.to_difference(set), positions));
        }
        parts.push((remainder, vec![position]));
        parts.retain(|(part, _)| !part.is_empty());
    }
    parts
}

#[cfg(test)]
mod tests {
    use restow_types::ContainerId;

    use super::*;

    #[test]
    fn each_row_is_in_one_part_with_all_the_sets_that_have_it() {
        let create_set = |offsets| RowIdSet::for_container(ContainerId(0), offsets);
        let sets = [10..100, 40..100, 0..50, 200..300].map(create_set);
        let mut parts = split_into_disjoint_sets(sets.iter());
        parts.sort_by_key(|(part, _)| part.get_ranges()[0].start);
        let expected = [
            (0..10, vec![2]),
            (10..40, vec![0, 2]),
            (40..50, vec![0, 1, 2]),
            (50..100, vec![0, 1]),
            (200..300, vec![3]),
        ];
        assert_eq!(parts, expected.map(|(offsets, positions)| (create_set(offsets), positions)));
    }
}
