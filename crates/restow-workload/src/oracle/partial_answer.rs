//! The part of an expected answer that comes from some of the segments.

use crate::digest::{Digest, RowHash};

#[derive(Clone, Default)]
pub struct PartialAnswer {
    pub rows: Digest,
    /// The result of an ungrouped `count(*)`.
    pub match_count: Option<i64>,
    /// One bit for each container that has a match, modulo 64.
    container_bits: u64,
}

impl PartialAnswer {
    pub(super) fn is_empty(&self) -> bool {
        self.rows.row_count == 0 && self.match_count.is_none()
    }

    pub fn add_container(&mut self, container: u32) {
        self.container_bits |= 1 << (container % u64::BITS);
    }

    /// Returns the number of containers with a match, or 0 if the segments do not record them.
    pub fn count_containers(&self) -> u32 {
        self.container_bits.count_ones()
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.rows.merge(other.rows);
        if let Some(count) = other.match_count {
            *self.match_count.get_or_insert(0) += count;
        }
        self.container_bits |= other.container_bits;
    }

    /// Returns the digest of the whole answer, once every segment is merged.
    pub(super) fn compute_digest(&self) -> Digest {
        let mut digest = self.rows;
        if self.match_count.is_some() {
            digest.add_row(RowHash::default().add_integer(self.match_count));
        }
        digest
    }
}
