//! A purge leaves no value of its rows in a quad-tree.

use std::ops::Range;

use restow_format::RowIdBitmap;
use restow_format::quad_tree::{BoundingBox, Cell, Grid, QuadTreeBlock};
use restow_rewrite::{BlockSink, plan_purge};

use crate::container::*;

const OUTLIER: f64 = 98_765.432_1;

fn purge_rows(container: &mut TestContainer, row_offsets: Range<u64>) {
    let rows = container.read_sorted_rows();
    container.purged_rows.rows = (&RowIdBitmap::from_iter(row_offsets.clone())).into();
    let base = container.manifest.clone();
    let plan = plan_purge(&container.get_view(&base), container.purged_rows.clone()).unwrap().unwrap();
    container.commit_plan(&plan, &base).unwrap();
    assert_eq!(container.read_sorted_rows(), rows.slice(0, row_offsets.start as usize));
    assert!(
        plan_purge(&container.get_view(&container.manifest), container.purged_rows.clone())
            .unwrap()
            .is_none()
    );
}

/// The last 100 of its 1,100 rows are at one distant point.
fn create_container() -> TestContainer {
    let points = (0..1000).map(|row| f64::from(1000 + row)).chain([OUTLIER; 100]);
    let mut container = TestContainer::new(&[create_points(points.map(|value| (Some(value), Some(value))))]);
    container.options.max_leaf_rows = 90;
    container
}

#[test]
fn the_cell_of_a_purged_leaf_goes_and_the_other_leaves_stay() {
    let mut container = create_container();
    container.reorganize(&create_whole_split());
    let mut expected = container.read_tree();
    assert_eq!(expected.leaves.pop_last().unwrap().0.get_depth(), Cell::MAX_DEPTH);
    purge_rows(&mut container, 1000..1100);
    let tree = container.read_tree();
    assert_eq!((tree.grid, tree.leaves), (expected.grid, expected.leaves));
    let covered_blocks = container.manifest.iter_index_blocks().flat_map(|(_, index)| &index.covered_blocks);
    assert_eq!(covered_blocks.count(), container.list_data_blocks().len());
}

#[test]
fn a_tree_whose_root_has_the_exact_bounds_is_built_again() {
    let mut container = create_container();
    let root = BoundingBox { x_min: 1000.0, y_min: 1000.0, x_max: OUTLIER, y_max: OUTLIER };
    let tree_block =
        QuadTreeBlock { grid: Grid { x: X, y: Y, root }, cells: vec![Cell::for_key(0, Cell::ROOT_DEPTH)] };
    let mut upload = container.open_upload();
    upload.write_block(tree_block.encode_block().unwrap(), container.list_data_blocks()).unwrap();
    container.commit_upload(&container.manifest.clone(), Vec::new(), &upload).unwrap();

    purge_rows(&mut container, 1000..1100);
    assert_eq!(container.manifest.iter_index_blocks().count(), 1);
    assert_eq!(container.read_tree().grid.root.x_max % 1024.0, 0.0);
    assert_eq!(container.count_leaf_rows().iter().sum::<u64>(), 1000);
}
