//! Merged statistics over the blocks of a segment, which find those of a query in logarithmic time.

use restow_types::{Manifest, Statistics};

const FAN_OUT: usize = 8;

/// An entry of the first level describes [`FAN_OUT`] adjacent blocks, and one of each later level as many entries.
/// Both orders of segments put similar rows in adjacent blocks.
pub(crate) struct BlockTree {
    block_count: usize,
    /// The last has at most [`FAN_OUT`] entries. A segment with that few blocks has none.
    levels: Vec<Vec<Statistics>>,
}

pub(crate) fn merge_statistics<'a>(parts: impl IntoIterator<Item = &'a Statistics>) -> Statistics {
    let mut statistics = Statistics::default();
    parts.into_iter().for_each(|part| statistics.merge(part));
    statistics
}

impl BlockTree {
    /// Also returns the statistics of all blocks.
    pub fn new(manifest: &Manifest) -> (Self, Statistics) {
        let mut levels: Vec<Vec<Statistics>> = Vec::new();
        let block_count = manifest.blocks.len();
        loop {
            let entries = match levels.last() {
                Some(level) => Vec::from_iter(level),
                None => Vec::from_iter(manifest.iter_data_blocks().map(|(_, data)| &data.statistics)),
            };
            assert!(!levels.is_empty() || entries.len() == block_count, "a segment has only data blocks");
            if entries.len() <= FAN_OUT {
                let statistics = merge_statistics(entries);
                return (Self { block_count, levels }, statistics);
            }
            levels
                .push(entries.chunks(FAN_OUT).map(|group| merge_statistics(group.iter().copied())).collect());
        }
    }

    /// Returns the ascending positions of at least the blocks whose statistics pass `may_match`.
    pub fn list_blocks(&self, may_match: impl Fn(&Statistics) -> bool) -> Vec<u32> {
        let get_length = |depth: usize| self.levels[..depth].last().map_or(self.block_count, Vec::len);
        let mut positions = Vec::from_iter(0..get_length(self.levels.len()) as u32);
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let matches = positions.iter().map(|it| *it as usize).filter(|it| may_match(&level[*it]));
            let children = matches.flat_map(|it| it * FAN_OUT..get_length(depth).min((it + 1) * FAN_OUT));
            positions = children.map(|position| position as u32).collect();
        }
        positions
    }
}
