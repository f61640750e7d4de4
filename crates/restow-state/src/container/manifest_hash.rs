//! The hash chain over a container's commits.
//!
//! Table logs and backups store these hashes, and a replica computes them again when it replays its log. So the
//! hashed bytes of an existing commit never change: they are listed here, and do not follow the types' definitions.
//! A block's `fingerprint.hash` covers its bytes, so a field that derives from them needs no entry.

use restow_types::{BlockContent, BlockDescriptor, BlockId, ContentHash, IndexDefinition, Statistics, Value};

use super::{Commit, CommitKind};

/// Returns the hash of the version that a commit makes from the version with `previous_hash`.
pub(super) fn compute_manifest_hash(previous_hash: ContentHash, commit: &Commit) -> ContentHash {
    let mut input = HashInput(previous_hash.0.to_vec());
    match &commit.kind {
        CommitKind::Append => input.add_unsigned(0_u8),
        CommitKind::Reorganization { base_version, removed_blocks } => {
            input.add_numbers([1, base_version.0]);
            input.add_list(removed_blocks, HashInput::add_block_id);
        }
    }
    input.add_list(&commit.added_blocks, HashInput::add_block);
    for block in commit.get_deletion_blocks() {
        input.add_block_id(&block.id);
        input.0.extend(block.fingerprint.hash.0);
    }
    ContentHash::compute(&input.0)
}

struct HashInput(Vec<u8>);

impl HashInput {
    /// LEB128.
    fn add_unsigned(&mut self, number: impl Into<u128>) {
        let mut rest = number.into();
        while rest >= 0x80 {
            self.0.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.0.push(rest as u8);
    }

    /// Zigzag, then LEB128.
    fn add_signed(&mut self, number: i128) {
        self.add_unsigned(((number << 1) ^ (number >> 127)) as u128);
    }

    fn add_numbers<const COUNT: usize>(&mut self, numbers: [u64; COUNT]) {
        numbers.into_iter().for_each(|number| self.add_unsigned(number));
    }

    fn add_list<T>(&mut self, items: &[T], add_item: impl Fn(&mut Self, &T)) {
        self.add_unsigned(items.len() as u64);
        items.iter().for_each(|item| add_item(self, item));
    }

    fn add_block_id(&mut self, id: &BlockId) {
        self.add_numbers([id.upload.term, id.upload.sequence, id.index.into()]);
    }

    fn add_block(&mut self, block: &BlockDescriptor) {
        let fingerprint = &block.fingerprint;
        self.add_block_id(&block.id);
        self.0.extend(fingerprint.hash.0);
        self.add_numbers([fingerprint.length, fingerprint.footer_length.into(), fingerprint.footer_checksum]);
        match &block.content {
            BlockContent::Data(data) => {
                self.add_unsigned(0_u8);
                self.add_statistics(&data.statistics);
                self.add_numbers([data.row_offset_base, data.row_offsets.start, data.row_offsets.end]);
            }
            BlockContent::Index(index) => {
                self.add_unsigned(1_u8);
                self.add_index_definition(&index.definition);
                self.add_list(&index.covered_blocks, Self::add_block_id);
            }
            BlockContent::IndexPart(part) => {
                self.add_unsigned(2_u8);
                self.add_block_id(&part.root);
            }
        }
    }

    fn add_index_definition(&mut self, definition: &IndexDefinition) {
        match definition {
            IndexDefinition::QuadTree { x, y } => self.add_numbers([0, x.0.into(), y.0.into()]),
            IndexDefinition::Secondary { key } => self.add_numbers([1, key.0.into()]),
            IndexDefinition::Hash { key } => self.add_numbers([3, key.0.into()]),
            IndexDefinition::Covering { key, included } => {
                self.add_numbers([2, key.0.into()]);
                self.add_list(included, |input, column| input.add_unsigned(column.0));
            }
        }
    }

    fn add_statistics(&mut self, statistics: &Statistics) {
        self.add_unsigned(statistics.row_count);
        self.add_list(&Vec::from_iter(statistics.columns.iter()), |input, (id, column)| {
            input.add_numbers([id.0.into(), column.null_count]);
            input.add_list(column.min.as_slice(), Self::add_value);
            input.add_list(column.max.as_slice(), Self::add_value);
        });
    }

    fn add_value(&mut self, value: &Value) {
        match value {
            Value::Boolean(flag) => self.add_numbers([0, (*flag).into()]),
            Value::Int(number) => {
                self.add_unsigned(1_u8);
                self.add_signed((*number).into());
            }
            Value::UInt(number) => self.add_numbers([2, *number]),
            Value::Float(number) => {
                self.add_unsigned(3_u8);
                self.0.extend(number.to_le_bytes());
            }
            Value::Decimal(number) => {
                self.add_unsigned(4_u8);
                self.add_signed(*number);
            }
            Value::Bytes(bytes) => {
                self.add_numbers([5, bytes.len() as u64]);
                self.0.extend(bytes);
            }
        }
    }
}
