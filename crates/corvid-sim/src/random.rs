//! Randomness that is the same on every machine and in every release, which general-purpose crates do not promise.
//!
//! Floating point appears only as IEEE 754's exactly rounded operations and `libm`'s software `pow`.

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A SplitMix64 stream.
#[derive(Clone, Copy, Debug)]
pub struct Rng(u64);

/// Keeps apart the streams that one seed gives.
#[derive(Clone, Copy)]
pub enum Stream {
    Density = 1,
    Counts,
    Events,
    Flows,
    Addresses,
    Funds,
    Forks,
    Faults,
    Items,
    Batches,
}

impl Rng {
    pub fn new(seed: u64, stream: Stream) -> Self {
        Self(seed).at(0).at(stream as u64)
    }

    /// An independent stream for `key`, reached in constant time.
    #[inline]
    pub fn at(self, key: u64) -> Self {
        Self(Self(self.0 ^ key.wrapping_mul(0xd134_2543_de82_ef95)).word())
    }

    #[inline]
    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Uniform in `0..bound`, or 0 if that is empty.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        scale(self.word(), bound)
    }

    #[inline]
    pub fn chance(&mut self, probability: f64) -> bool {
        ((self.word() >> 11) as i64 as f64) < probability * (1u64 << 53) as f64
    }

    /// A number of exactly `bits` bits, from 1 to 128.
    #[inline]
    pub fn wide(&mut self, bits: u64) -> u128 {
        (u128::from(self.word() | 1 << 63) << 64 | u128::from(self.word())) >> (128 - bits)
    }

    #[inline]
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        for chunk in bytes.chunks_mut(8) {
            chunk.copy_from_slice(&self.word().to_le_bytes()[..chunk.len()]);
        }
        bytes
    }
}

/// `bound` times `fraction / 2^64`.
#[inline]
pub fn scale(fraction: u64, bound: u64) -> u64 {
    ((u128::from(fraction) * u128::from(bound)) >> 64) as u64
}

/// A probability as a fraction of 2^64, for [`scale`] or to compare with a random word.
pub fn fraction(probability: f64) -> u64 {
    (probability * u64::MAX as f64) as u64
}

const QUANTILE_BITS: u32 = 9;
const QUANTILES: usize = 1 << QUANTILE_BITS;
const FIXED_POINT_BITS: u32 = 24;

/// Zipf-distributed ranks from 0, by interpolating in a table of quantiles that fits the first-level cache.
#[derive(Debug)]
pub struct Zipf {
    quantiles: [u64; QUANTILES + 1],
    count: u64,
    skew: f64,
}

impl Zipf {
    pub fn new(count: u64, skew: f64) -> Self {
        // Rank r owns [r + 0.5, r + 1.5) of the continuous power law.
        let (low, high, power) = (0.5, count as f64 + 0.5, 1.0 - skew);
        let quantiles = std::array::from_fn(|index| {
            let share = index as f64 / QUANTILES as f64;
            let point = if power.abs() < 1e-6 {
                low * libm::pow(high / low, share)
            } else {
                libm::pow(libm::pow(low, power) * (1.0 - share) + libm::pow(high, power) * share, 1.0 / power)
            };
            ((point - low) * f64::from(1 << FIXED_POINT_BITS)) as u64
        });
        Self { quantiles, count, skew }
    }

    #[inline]
    pub fn rank(&self, word: u64) -> u64 {
        let index = (word >> (64 - QUANTILE_BITS)) as usize;
        let (low, high) = (self.quantiles[index], self.quantiles[index + 1]);
        ((low + scale(word << QUANTILE_BITS, high - low)) >> FIXED_POINT_BITS).min(self.count - 1)
    }

    /// Roughly how often `rank` is drawn.
    pub fn probability(&self, rank: u64) -> f64 {
        let (high, power) = (self.count as f64 + 0.5, 1.0 - self.skew);
        let total = if power.abs() < 1e-6 {
            libm::log(high / 0.5)
        } else {
            (libm::pow(high, power) - libm::pow(0.5, power)) / power
        };
        libm::pow(rank as f64 + 1.0, -self.skew) / total
    }
}
