//! Counter-based random numbers, so that a value depends on its key and not on what was generated before.
//!
//! Only integer and basic float arithmetic is used, which gives the same data on every platform.

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A SplitMix64 sequence.
pub struct KeyedRandom(u64);

impl KeyedRandom {
    #[inline]
    pub fn new(seed: u64, key: [u64; 2]) -> Self {
        key.iter().fold(Self(seed), |mut random, part| {
            Self(random.next_u64() ^ part.wrapping_mul(GOLDEN_RATIO).rotate_left(32))
        })
    }

    #[inline]
    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// Returns a uniform integer in `0..limit`.
    #[inline]
    pub fn next_below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(limit)) >> 64) as u64
    }

    /// Returns true once in `period` calls on average.
    #[inline]
    pub fn next_one_in(&mut self, period: u64) -> bool {
        self.next_below(period) == 0
    }

    /// Returns a number in `-1.0..1.0` with a triangular distribution.
    #[inline]
    pub fn next_deviation(&mut self) -> f64 {
        let bits = self.next_u64();
        (f64::from(bits as u32) - f64::from((bits >> 32) as u32)) / 4_294_967_296.0
    }
}

/// A Zipf distribution with exponent 1, as a table of quantiles.
pub struct ZipfTable(Vec<u16>);

impl ZipfTable {
    pub fn new(item_count: u16) -> Self {
        let weights = (1..=item_count).map(|rank| 1.0 / f64::from(rank));
        // The rarest item gets two entries.
        let entries = weights.zip(0..).flat_map(|(weight, index)| {
            std::iter::repeat_n(index, (weight * 2.0 * f64::from(item_count)).round() as usize)
        });
        Self(entries.collect())
    }

    /// Returns an index below `item_count`. Index 0 is the most frequent.
    pub fn sample_index(&self, random: &mut KeyedRandom) -> usize {
        usize::from(self.0[random.next_below(self.0.len() as u64) as usize])
    }
}
