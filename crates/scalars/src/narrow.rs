//! A column of `uint256` as a scan hands it to a sum.

/// Nearly all amounts have at most [`Narrow::BYTES`] bytes. Any 2^31 of those add up within an `i128`.
#[derive(Default)]
pub struct Narrow {
    /// Zero in place of each wider one.
    pub values: Vec<i128>,
    /// The wider ones with their rows, which rise. They are big-endian.
    pub wide: Vec<(usize, [u8; 32])>,
}

impl Narrow {
    pub const BYTES: usize = 12;

    /// Sets a row that is zero so far, and is after all wide ones.
    #[inline]
    pub fn set(&mut self, row: usize, word: &[u8; 32]) {
        match word.starts_with(&[0; 32 - Self::BYTES]) {
            true => self.values[row] = i128::from_be_bytes(word.as_chunks().0[1]),
            false => self.wide.push((row, *word)),
        }
    }
}
