//! An open-addressing hash index over entries that its owner stores, and the hash functions for group keys.

use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use foldhash::quality::RandomState;

/// The index reserves space and loads its slots for this many rows at a time.
const CHUNK_ROWS: usize = 256;
/// An index with more slots does not fit the L1 cache.
const MAX_CACHED_SLOTS: usize = 1 << 12;
/// The entries of an index with more slots seldom stay in the L2 cache.
const MAX_SLOTS_OF_CACHED_ENTRIES: usize = 1 << 15;
/// A smaller index grows by a factor of four, which reinserts fewer entries.
const MAX_QUADRUPLED_SLOTS: usize = 1 << 17;
/// A smaller index has a load of at most an eighth, since each collision is a mispredicted branch.
const MAX_SPARSE_SLOTS: usize = 1 << 15;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Hashes with a random seed, so that neither stored values nor a plan can be chosen to collide.
pub(super) struct KeyHasher {
    seed: u64,
    bytes: RandomState,
}

/// Selects a key's slot in a [`HashIndex`].
pub(super) static SLOT_HASHER: LazyLock<KeyHasher> = LazyLock::new(KeyHasher::new);
/// Selects a key's partition. The keys of one partition still spread over all slots, since the seeds differ.
pub(super) static PARTITION_HASHER: LazyLock<KeyHasher> = LazyLock::new(KeyHasher::new);

#[inline(always)]
pub(super) fn mix_word(hash: u64, word: u64) -> u64 {
    let product = u128::from(hash ^ word) * u128::from(MULTIPLIER);
    product as u64 ^ (product >> 64) as u64
}

#[inline(always)]
pub(super) fn finish_hash(hash: u64) -> u32 {
    (hash.wrapping_mul(MULTIPLIER) >> 32) as u32
}

impl KeyHasher {
    fn new() -> Self {
        let bytes = RandomState::default();
        Self { seed: bytes.hash_one(0), bytes }
    }

    pub fn get_seed(&self) -> u64 {
        self.seed
    }

    #[inline(always)]
    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        let mut hasher = self.bytes.build_hasher();
        hasher.write(bytes);
        hasher.finish()
    }

    #[inline(always)]
    pub fn hash_words(&self, words: &[u64]) -> u32 {
        finish_hash(words.iter().fold(self.seed, |hash, word| mix_word(hash, *word)))
    }
}

/// The entries of a [`HashIndex`], and the rows that are looked up in it.
pub(super) trait Entries {
    fn hash_row(&self, row: usize) -> u32;
    fn is_equal(&self, row: usize, entry: usize) -> bool;
    /// Appends the key of `row`, and returns its index.
    fn append_entry(&mut self, row: usize) -> usize;
    /// Returns any word of `entry` that a comparison reads, or 0 if there is no such entry.
    fn load_entry(&self, _entry: usize) -> u64 {
        0
    }
}

/// Linear probing at a load of at most a half. A slot holds a hash and an entry's index plus 1, or is 0.
#[derive(Default)]
pub(super) struct HashIndex {
    slots: Vec<u64>,
    entry_count: usize,
}

impl HashIndex {
    /// Returns the entry for which `is_equal` is true, or else the position of the empty slot for `hash`.
    #[inline(always)]
    fn probe_slots(slots: &[u64], hash: u32, is_equal: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let mask = slots.len() - 1;
        let mut position = hash as usize & mask;
        loop {
            let slot = slots[position];
            if slot == 0 {
                return Err(position);
            }
            let entry = (slot as u32 - 1) as usize;
            if (slot >> 32) as u32 == hash && is_equal(entry) {
                return Ok(entry);
            }
            position = (position + 1) & mask;
        }
    }

    #[inline(always)]
    pub fn find_entry(&self, hash: u32, is_equal: impl Fn(usize) -> bool) -> Option<usize> {
        if self.slots.is_empty() { None } else { Self::probe_slots(&self.slots, hash, is_equal).ok() }
    }

    /// Returns the entry of each of `hashes`, or `u32::MAX`. `is_equal` takes a row and an entry, and `load_entry` is
    /// like [`Entries::load_entry`].
    #[inline(always)]
    pub fn find_rows(
        &self,
        hashes: &[u32],
        is_equal: impl Fn(usize, usize) -> bool,
        load_entry: impl Fn(usize) -> u64,
    ) -> Vec<u32> {
        let mut entries = Vec::with_capacity(hashes.len());
        for hashes in hashes.chunks(CHUNK_ROWS) {
            Self::load_slots(&self.slots, hashes, &load_entry);
            let find_row = |(hash, row): (&u32, usize)| self.find_entry(*hash, |entry| is_equal(row, entry));
            let rows = hashes.iter().zip(entries.len()..);
            entries.extend(rows.map(|row| find_row(row).map_or(u32::MAX, |entry| entry as u32)));
        }
        entries
    }

    /// These loads are independent, so their cache misses overlap. Those of the probes would not.
    #[inline(always)]
    fn load_slots(slots: &[u64], hashes: &[u32], load_entry: impl Fn(usize) -> u64) {
        let get_slot = |hash: u32| slots[hash as usize & (slots.len() - 1)];
        if slots.len() > MAX_CACHED_SLOTS {
            std::hint::black_box(hashes.iter().fold(0, |bits, hash| bits ^ get_slot(*hash)));
        }
        if slots.len() > MAX_SLOTS_OF_CACHED_ENTRIES {
            let load_match = |hash: u32| {
                let slot = get_slot(hash);
                let entry = std::hint::select_unpredictable((slot >> 32) as u32 == hash, slot as u32, 1);
                load_entry(entry.wrapping_sub(1) as usize)
            };
            std::hint::black_box(hashes.iter().fold(0, |bits, hash| bits ^ load_match(*hash)));
        }
    }

    /// Sets each of `indices` to the entry of the row at its position. A key that is absent is appended.
    #[inline(always)]
    pub fn intern_rows(&mut self, entries: &mut impl Entries, indices: &mut [usize]) {
        let mut hashes = [0; CHUNK_ROWS];
        for (chunk_index, indices) in indices.chunks_mut(CHUNK_ROWS).enumerate() {
            let first_row = chunk_index * CHUNK_ROWS;
            let hashes = &mut hashes[..indices.len()];
            self.reserve_entries(indices.len());
            hashes.iter_mut().zip(first_row..).for_each(|(hash, row)| *hash = entries.hash_row(row));
            let slots = &mut self.slots[..];
            Self::load_slots(slots, hashes, |entry| entries.load_entry(entry));
            for ((index, hash), row) in indices.iter_mut().zip(&*hashes).zip(first_row..) {
                *index = match Self::probe_slots(slots, *hash, |entry| entries.is_equal(row, entry)) {
                    Ok(entry) => entry,
                    Err(position) => {
                        let entry = entries.append_entry(row);
                        slots[position] = u64::from(*hash) << 32 | (entry as u64 + 1);
                        self.entry_count += 1;
                        entry
                    }
                };
            }
        }
    }

    #[inline]
    pub fn reserve_entries(&mut self, additional_count: usize) {
        let entry_count = self.entry_count + additional_count;
        let min_slot_count = (entry_count * 2).max(MAX_SPARSE_SLOTS.min(self.entry_count * 8));
        if min_slot_count > self.slots.len() {
            self.grow_slots(min_slot_count);
        }
    }

    #[cold]
    fn grow_slots(&mut self, min_slot_count: usize) {
        let slot_count = min_slot_count.max(MAX_QUADRUPLED_SLOTS.min(self.slots.len() * 4));
        let mut slots = vec![0; slot_count.next_power_of_two()];
        // Packing the used slots first takes no branch on whether a slot is used.
        let mut used_count = 0;
        for index in 0..self.slots.len() {
            let slot = self.slots[index];
            self.slots[used_count] = slot;
            used_count += usize::from(slot != 0);
        }
        for slot in &self.slots[..used_count] {
            if let Err(position) = Self::probe_slots(&slots, (slot >> 32) as u32, |_| false) {
                slots[position] = *slot;
            }
        }
        self.slots = slots;
    }
}
