//! Creating a quad-tree, splitting its leaves and absorbing blocks.

use std::collections::BTreeSet;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{Decimal128Array, Int32Array};
use restow_format::quad_tree::BoundingBox;
use restow_rewrite::{Reorganization, plan_reorganization};
use restow_types::ErrorKind;

use crate::container::*;

const ABSORB: Reorganization = Reorganization::Absorb { x: X, y: Y };

fn create_tree(row_count: usize, max_leaf_rows: usize) -> TestContainer {
    let mut container = TestContainer::new(&[create_uniform_rows(row_count, 1)]);
    container.options.max_leaf_rows = max_leaf_rows;
    assert!(container.reorganize(&create_split(0.0, 0.0, 1.0, 1.0)));
    container
}

/// Returns the number of splits that had an effect.
fn split_until_unchanged(container: &mut TestContainer) -> usize {
    let split_count = (0..200).take_while(|_| container.reorganize(&create_whole_split())).count();
    assert!(split_count < 200, "splitting does not terminate");
    split_count
}

#[test]
fn a_new_tree_descends_several_levels_until_its_leaves_are_small() {
    let container = create_tree(32_000, 1000);
    assert_eq!(container.read_tree().grid.root, BoundingBox::GEOGRAPHIC);
    let leaf_rows = container.count_leaf_rows();
    assert_eq!((leaf_rows.len(), leaf_rows.iter().sum()), (64, 32_000));
    assert!(leaf_rows.iter().all(|row_count| *row_count <= 1000));
}

#[test]
fn a_box_selects_the_leaves_on_its_edges_and_wraps_around() {
    let container = create_tree(8000, 1000);
    let count_leaves =
        |split| container.create_plan(&split).map_or(0, |plan| plan.get_touched_blocks().len());
    assert_eq!(count_leaves(create_split(1.0, 1.0, 89.0, 44.0)), 1);
    assert_eq!(count_leaves(create_split(1.0, 1.0, 90.0, 45.0)), 4);
    assert_eq!(count_leaves(create_split(180.0, 90.0, 180.0, 90.0)), 1);
    assert_eq!(count_leaves(create_split(170.0, 1.0, -170.0, 2.0)), 2);
    assert_eq!(count_leaves(create_split(200.0, 1.0, 300.0, 2.0)), 0);
}

#[test]
fn splits_of_different_leaves_commit_from_one_base_version_and_a_repeated_one_conflicts() {
    let mut container = create_tree(8000, 1000);
    container.append_batch(&create_uniform_rows(100, 2));
    let base = container.manifest.clone();
    let plans: Vec<_> = (0..16)
        .map(|leaf| (f64::from(leaf % 4) * 90.0 - 135.0, f64::from(leaf / 4) * 45.0 - 67.5))
        .map(|(x, y)| container.create_plan(&create_split(x, y, x, y)).unwrap())
        .collect();
    for plan in &plans {
        container.commit_plan(plan, &base).unwrap();
        assert_eq!(container.commit_plan(plan, &base).unwrap_err().kind, ErrorKind::Conflict);
    }
    assert_eq!(container.count_leaf_rows().len(), 64);
    assert_eq!(container.manifest.iter_index_blocks().count(), 16, "the first quad-tree block is removed");
}

#[test]
fn every_special_point_gets_its_own_leaf_and_splitting_terminates() {
    let coordinates =
        [-180.0, -90.0, 0.0, 1e-9, 45.0, 90.0, 180.0, 181.0, -1e300, f64::INFINITY, f64::NAN].map(Some);
    let coordinates = [&coordinates[..], &[None]].concat();
    let points = coordinates.iter().flat_map(|x| coordinates.iter().map(|y| (*x, *y)));
    // The repeated point makes the root geographic. The other two points equal points of the list.
    let duplicates =
        repeat_n((Some(45.0), Some(45.0)), 5000).chain([(Some(-0.0), Some(0.0)), (Some(-f64::NAN), None)]);
    let batches = [create_points(points.chain(duplicates))];
    // No box contains a null or a NaN, so only the row limit separates all such points.
    for (max_leaf_rows, expected_leaf_counts) in [(10_000, 100..=144), (1, 144..=144)] {
        let mut container = TestContainer::new(&batches);
        container.options.max_leaf_rows = max_leaf_rows;
        split_until_unchanged(&mut container);
        assert_eq!(container.read_tree().grid.root, BoundingBox::GEOGRAPHIC);
        let leaf_rows = container.count_leaf_rows();
        assert!(expected_leaf_counts.contains(&leaf_rows.len()), "{leaf_rows:?}");
        assert_eq!((leaf_rows.iter().max(), leaf_rows.iter().sum()), (Some(&5001), 144 + 5002));
    }
}

#[test]
fn a_million_rows_at_one_point_stay_in_one_leaf() {
    let points = repeat_n((Some(8.5), Some(47.4)), 1_000_000).chain([(Some(8.5000001), Some(47.4))]);
    let mut container = TestContainer::new(&[create_points(points)]);
    assert_eq!(split_until_unchanged(&mut container), 1);
    assert_eq!(container.count_leaf_rows(), [1_000_000, 1]);
}

#[test]
fn other_numeric_coordinates_get_a_root_that_ignores_outliers() {
    let x = Int32Array::from_iter_values(
        (0..10_000).map(|row| if row == 7 { i32::MIN } else { 5000 + row % 100 }),
    );
    let y = Decimal128Array::from_iter_values((0..10_000).map(|row| row / 100 * 1000));
    let y = y.with_precision_and_scale(12, 2).unwrap();
    let mut container = TestContainer::new(&[create_rows(Arc::new(x), Arc::new(y), 1)]);
    container.options.max_leaf_rows = 1000;
    container.reorganize(&create_whole_split());
    let root = container.read_tree().grid.root;
    assert!((4800.0..=5000.0).contains(&root.x_min), "{root:?}");
    assert_eq!((root.x_max, root.y_min, root.y_max), (5104.0, 0.0, 992.0));
    assert_eq!(container.count_leaf_rows().iter().sum::<u64>(), 10_000);
}

#[test]
fn absorbing_touches_only_new_blocks_and_merging_keeps_the_leaves() {
    let mut container = create_tree(8000, 1000);
    let old_cells: BTreeSet<_> = container.read_tree().leaves.into_keys().collect();
    container.append_batch(&create_uniform_rows(3000, 2));
    container.append_batch(&create_points([(None, Some(1.0))]));
    assert_eq!(container.create_plan(&ABSORB).unwrap().get_touched_blocks().len(), 2);
    assert!(container.reorganize(&ABSORB) && !container.reorganize(&ABSORB));
    assert_eq!(container.list_data_blocks().len(), 33);
    assert!(container.reorganize(&Reorganization::Merge) && !container.reorganize(&Reorganization::Merge));
    assert_eq!(container.list_data_blocks().len(), 17);
    assert!(old_cells.is_subset(&container.read_tree().leaves.into_keys().collect()));
    assert_eq!(container.count_leaf_rows().iter().sum::<u64>(), 11_001);
}

#[test]
fn a_block_absorbed_into_a_leaf_that_was_split_meanwhile_is_absorbed_again() {
    let mut container = create_tree(8000, 1000);
    container.append_batch(&create_uniform_rows(3000, 2));
    let base = container.manifest.clone();
    let plans =
        [ABSORB, create_split(1.0, 1.0, 2.0, 2.0)].map(|request| container.create_plan(&request).unwrap());
    plans.iter().for_each(|plan| container.commit_plan(plan, &base).unwrap());
    assert_eq!(container.create_plan(&ABSORB).unwrap().get_touched_blocks().len(), 1);
    container.reorganize(&ABSORB);
    let leaf_rows = container.count_leaf_rows();
    assert_eq!((leaf_rows.len(), leaf_rows.iter().sum()), (19, 11_000));
}

#[test]
fn invalid_parameters_are_named() {
    let container = create_tree(10, 1000);
    let region = BoundingBox::GEOGRAPHIC;
    for (split, expected) in [
        (Reorganization::Split { x: X, y: NAME, region }, "\"name\" has type"),
        (Reorganization::Split { x: X, y: X, region }, "two different columns"),
        (create_split(0.0, 2.0, 1.0, 1.0), "YMIN at most YMAX"),
        (create_split(f64::NAN, 0.0, 1.0, 1.0), "NaN"),
    ] {
        let error =
            plan_reorganization(&container.get_view(&container.manifest), &split, &|_| true).unwrap_err();
        assert!(error.kind == ErrorKind::InvalidInput && error.message.contains(expected), "{error}");
    }
}
