//! For the tests of code that uses the processor's vectors.

use fearless_simd::Level;

/// Every set of vector instructions that a program may be dispatched to, and that this processor has.
pub fn simd_levels() -> Vec<Level> {
    let best = Level::new();
    let mut levels = vec![Level::baseline()];
    #[cfg(target_arch = "x86_64")]
    levels.extend([best.as_sse4_2().map(Level::Sse4_2), best.as_avx2().map(Level::Avx2)].into_iter().flatten());
    levels.push(best);
    levels
}
