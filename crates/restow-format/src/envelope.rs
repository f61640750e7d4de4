//! The layout that every kind of block shares: sections, a footer and a trailer.
//!
//! The manifest holds the checksum of the footer and trailer, and the footer holds the checksum of each
//! section, directly or through another section. So any part of a block is verified without reading the rest.

use std::ops::Range;

use bytes::Bytes;
use restow_types::{BlockFingerprint, ContentHash, Error, Result};
use serde::{Deserialize, Serialize};

use crate::{BlockSource, read_verified_ranges};

pub const FORMAT_VERSION: u16 = 3;
/// Version 3 only added encodings, so one reader serves both.
const OLDEST_FORMAT_VERSION: u16 = 2;
pub const MAX_BLOCK_BYTES: usize = 64 << 20;

const MAGIC: [u8; 4] = *b"RSTB";
/// The footer's length (u32), the format version (u16), the kind (u8) and the magic number.
const TRAILER_BYTES: usize = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockKind {
    Data = 1,
    QuadTree = 2,
    SecondaryIndex = 3,
    CoveringIndex = 4,
    Deletions = 5,
}

/// A checksummed byte range of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
}

impl Section {
    fn get_range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }
}

/// A hostile client can compute checksums and a fuzzer cannot, so fuzz builds make them constant.
#[allow(unexpected_cfgs)]
fn compute_checksum(bytes: &[u8]) -> u64 {
    if cfg!(fuzzing) { 0 } else { xxhash_rust::xxh3::xxh3_64(bytes) }
}

/// A whole block in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedBlock {
    pub bytes: Bytes,
    pub fingerprint: BlockFingerprint,
}

impl EncodedBlock {
    /// Checks the size and the trailer of untrusted `bytes`, and computes their fingerprint.
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        if bytes.len() > MAX_BLOCK_BYTES {
            return Err(Error::invalid_input(format!(
                "the block has {} bytes and the limit is {MAX_BLOCK_BYTES}; write smaller blocks",
                bytes.len()
            )));
        }
        let (_, footer) = parse_trailer(&bytes).map_err(Error::invalid_input)?;
        let fingerprint = BlockFingerprint {
            hash: ContentHash::compute(&bytes),
            length: bytes.len() as u64,
            footer_length: (bytes.len() - footer.start) as u32,
            footer_checksum: compute_checksum(&bytes[footer.start..]),
        };
        Ok(Self { bytes, fingerprint })
    }

    pub fn get_kind(&self) -> Result<BlockKind> {
        Ok(parse_trailer(&self.bytes).map_err(Error::invalid_input)?.0)
    }
}

/// Returns the footer of a whole, untrusted block that must have no sections.
pub(crate) fn get_footer(bytes: &[u8], expected_kind: BlockKind) -> Result<&[u8]> {
    let (kind, footer) = parse_trailer(bytes).map_err(Error::invalid_input)?;
    if kind != expected_kind || footer.start > 0 {
        return Err(Error::invalid_input(format!(
            "the block has kind {kind:?} and {} bytes of sections, expected {expected_kind:?} and none",
            footer.start
        )));
    }
    Ok(&bytes[footer])
}

/// Returns the kind, and the range of the footer in `bytes`, which is a suffix of a block.
fn parse_trailer(bytes: &[u8]) -> Result<(BlockKind, Range<usize>), String> {
    let Some((body, trailer)) =
        bytes.split_last_chunk::<TRAILER_BYTES>().filter(|(_, trailer)| trailer.ends_with(&MAGIC))
    else {
        return Err(format!("the {} bytes do not end with a Restow block trailer", bytes.len()));
    };
    let footer_length = u32::from_le_bytes([trailer[0], trailer[1], trailer[2], trailer[3]]) as usize;
    let version = u16::from_le_bytes([trailer[4], trailer[5]]);
    if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
        return Err(format!(
            "the block has format version {version} and this build reads {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}; use the \
             same Restow release on every client and node"
        ));
    }
    let kind = [
        BlockKind::Data,
        BlockKind::QuadTree,
        BlockKind::SecondaryIndex,
        BlockKind::CoveringIndex,
        BlockKind::Deletions,
    ]
    .into_iter()
    .find(|kind| *kind as u8 == trailer[6])
    .ok_or_else(|| format!("the block has the unknown kind {}", trailer[6]))?;
    let footer_start = (body.len().checked_sub(footer_length))
        .ok_or_else(|| format!("the footer length {footer_length} exceeds the block"))?;
    Ok((kind, footer_start..body.len()))
}

/// Writes sections, then the footer that lists them.
#[derive(Debug)]
pub struct BlockBuilder {
    kind: BlockKind,
    bytes: Vec<u8>,
}

impl BlockBuilder {
    pub fn new(kind: BlockKind) -> Self {
        Self { kind, bytes: Vec::new() }
    }

    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.bytes.reserve(byte_count);
    }

    /// Offsets past [`MAX_BLOCK_BYTES`] are meaningless, and [`Self::finish`] then fails.
    pub fn add_section(&mut self, bytes: &[u8]) -> Section {
        let offset = self.bytes.len() as u32;
        self.bytes.extend_from_slice(bytes);
        Section { offset, length: bytes.len() as u32, checksum: compute_checksum(bytes) }
    }

    pub fn finish(mut self, footer: &[u8]) -> Result<EncodedBlock> {
        self.bytes.extend_from_slice(footer);
        self.bytes.extend_from_slice(&(footer.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(&FORMAT_VERSION.to_le_bytes());
        self.bytes.push(self.kind as u8);
        self.bytes.extend_from_slice(&MAGIC);
        EncodedBlock::from_bytes(self.bytes.into())
    }
}

/// Reads and verifies the footer that was passed to [`BlockBuilder::finish`].
pub fn read_footer(
    source: &dyn BlockSource,
    fingerprint: &BlockFingerprint,
    expected_kind: BlockKind,
) -> Result<Bytes> {
    let offset = (fingerprint.length.checked_sub(fingerprint.footer_length.into()))
        .filter(|_| fingerprint.length <= MAX_BLOCK_BYTES as u64)
        .ok_or_else(|| Error::corruption(format!("{fingerprint:?} has invalid lengths")))?;
    let section = Section {
        offset: offset as u32,
        length: fingerprint.footer_length,
        checksum: fingerprint.footer_checksum,
    };
    let bytes = read_sections(source, &[section])?.swap_remove(0);
    let (kind, footer) = parse_trailer(&bytes).map_err(Error::corruption)?;
    if kind != expected_kind {
        return Err(Error::corruption(format!("the block has kind {kind:?}, expected {expected_kind:?}")));
    }
    Ok(bytes.slice(footer))
}

/// Reads and verifies `sections` with one call to `source`, and returns one buffer for each.
///
/// Sections that are adjacent in the block are read as one range, in whatever order they are listed.
pub fn read_sections(source: &dyn BlockSource, sections: &[Section]) -> Result<Vec<Bytes>> {
    read_section_runs(source, &Vec::from_iter(sections.chunks(1)))
}

/// Like [`read_sections`], with one buffer for each run of consecutive sections. No run is empty.
pub(crate) fn read_section_runs(source: &dyn BlockSource, runs: &[&[Section]]) -> Result<Vec<Bytes>> {
    let mut order: Vec<usize> = (0..runs.len()).collect();
    order.sort_unstable_by_key(|&index| runs[index][0].offset);
    let mut ranges: Vec<Range<u64>> = Vec::with_capacity(runs.len());
    let mut range_indexes = vec![0; runs.len()];
    for index in order {
        let range = get_run_range(runs[index]);
        if range.end > MAX_BLOCK_BYTES as u64 {
            return Err(Error::corruption(format!("section {range:?} ends past the block size limit")));
        }
        match ranges.last_mut() {
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => ranges.push(range),
        }
        range_indexes[index] = ranges.len() - 1;
    }
    let verify_run = |buffers: &[Bytes], run: &[Section], range_index: usize| {
        let start = ranges[range_index].start;
        let get_offsets = |range: Range<u64>| (range.start - start) as usize..(range.end - start) as usize;
        for section in run {
            let bytes =
                buffers.get(range_index).and_then(|buffer| buffer.get(get_offsets(section.get_range())));
            if bytes.is_none_or(|bytes| compute_checksum(bytes) != section.checksum) {
                return Err(Error::corruption(format!(
                    "bytes {:?} of a block fail their checksum",
                    section.get_range()
                )));
            }
        }
        Ok(buffers[range_index].slice(get_offsets(get_run_range(run))))
    };
    read_verified_ranges(source, &ranges, |buffers| {
        runs.iter().zip(&range_indexes).map(|(run, index)| verify_run(&buffers, run, *index)).collect()
    })
}

pub(crate) fn get_run_range(run: &[Section]) -> Range<u64> {
    run[0].get_range().start..run[run.len() - 1].get_range().end
}

/// Checks that `sections` cover every byte before the footer exactly once, so that an upload can neither
/// carry unverified bytes nor have the same bytes decoded many times.
pub fn check_section_layout(fingerprint: &BlockFingerprint, mut sections: Vec<Section>) -> Result<()> {
    sections.sort_unstable_by_key(|section| (section.offset, section.length));
    let end = sections
        .iter()
        .try_fold(0, |end, section| (u64::from(section.offset) == end).then(|| section.get_range().end));
    if end.map(|end| end + u64::from(fingerprint.footer_length)) != Some(fingerprint.length) {
        return Err(Error::invalid_input("the sections of the block overlap or leave a gap"));
    }
    Ok(())
}
