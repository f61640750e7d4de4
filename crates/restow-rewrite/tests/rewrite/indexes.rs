//! Adding and dropping indexes, and carrying them over.

use std::collections::BTreeSet;

use restow_rewrite::{Reorganization, RowOrder};
use restow_types::{BlockId, IndexDefinition};

use crate::container::*;

fn list_definitions() -> [IndexDefinition; 2] {
    [
        IndexDefinition::Secondary { key: KEY },
        IndexDefinition::Covering { key: NAME, included: vec![X, TIME] },
    ]
}

fn list_unindexed_blocks(container: &TestContainer, definition: &IndexDefinition) -> Vec<BlockId> {
    let indexes = container.manifest.iter_index_blocks().filter(|(_, index)| index.definition == *definition);
    let covered: BTreeSet<_> = indexes.flat_map(|(_, index)| &index.covered_blocks).collect();
    container.list_data_blocks().into_iter().filter(|id| !covered.contains(id)).collect()
}

#[test]
fn every_rewrite_carries_the_indexes_of_its_inputs() {
    let rows_before_added_columns = create_uniform_rows(900, 1).project(&[0, 1, 2]).unwrap();
    let mut container = TestContainer::new(&[rows_before_added_columns, create_uniform_rows(9000, 2)]);
    for definition in list_definitions() {
        let addition = Reorganization::AddIndex(definition);
        assert!(container.reorganize(&addition) && !container.reorganize(&addition));
    }
    let recluster = Reorganization::Recluster(RowOrder::Columns(vec![TIME]));
    for rewrite in [Reorganization::Merge, create_whole_split(), create_split(1.0, 1.0, 2.0, 2.0), recluster]
    {
        assert!(container.reorganize(&rewrite));
        for definition in list_definitions() {
            assert_eq!(list_unindexed_blocks(&container, &definition), [], "after {rewrite:?}");
        }
    }
    assert_eq!(container.manifest.iter_index_blocks().count(), 2);
}

#[test]
fn adding_covers_only_new_blocks_and_dropping_removes_one_definition() {
    let mut container = TestContainer::new(&[create_uniform_rows(1000, 1)]);
    let [secondary, covering] = list_definitions();
    container.reorganize(&Reorganization::AddIndex(secondary.clone()));
    container.append_batch(&create_uniform_rows(1000, 2));
    let addition = Reorganization::AddIndex(secondary.clone());
    assert_eq!(
        container.create_plan(&addition).unwrap().get_touched_blocks(),
        container.list_data_blocks()[1..]
    );
    container.reorganize(&addition);
    container.reorganize(&Reorganization::AddIndex(covering.clone()));
    let removal = Reorganization::DropIndex(secondary.clone());
    assert!(container.reorganize(&removal) && !container.reorganize(&removal));
    assert_eq!(list_unindexed_blocks(&container, &secondary).len(), 2);
    assert_eq!(list_unindexed_blocks(&container, &covering), []);
}

#[test]
fn adding_an_index_again_replaces_its_mostly_dead_blocks() {
    let mut container = TestContainer::new(&[create_uniform_rows(4000, 1)]);
    let addition = Reorganization::AddIndex(IndexDefinition::Secondary { key: KEY });
    container.reorganize(&create_whole_split());
    container.reorganize(&addition);
    container.reorganize(&create_split(1.0, -90.0, 2.0, 90.0));
    assert!(container.create_plan(&addition).is_none());
    container.reorganize(&create_split(-2.0, 1.0, -1.0, 2.0));
    assert_eq!(container.create_plan(&addition).unwrap().get_removed_blocks().len(), 1);
    assert!(container.reorganize(&addition) && !container.reorganize(&addition));
}

#[test]
fn adding_an_index_again_consolidates_its_small_blocks() {
    let mut container = TestContainer::new(&[create_uniform_rows(100, 0)]);
    let addition = Reorganization::AddIndex(IndexDefinition::Secondary { key: KEY });
    for (seed, expected_count) in (1..).zip([1, 2, 3, 4, 5, 6, 7, 8, 1, 2]) {
        container.append_batch(&create_uniform_rows(100, seed));
        container.reorganize(&addition);
        assert_eq!(container.manifest.iter_index_blocks().count(), expected_count);
    }
}
