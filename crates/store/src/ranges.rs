//! Ranges of a file's bytes.

use std::ops::{Add, Range};

/// The fewest reads that cover `ranges`, in order, if one may take in up to `gap` unwanted bytes between two of them.
pub fn coalesce<T: Copy + Ord + Add<Output = T>>(ranges: impl Iterator<Item = Range<T>>, gap: T) -> Vec<Range<T>> {
    let mut reads = Vec::from_iter(ranges);
    reads.sort_unstable_by_key(|range| range.start);
    reads.dedup_by(|next, read| {
        let is_near = next.start <= read.end + gap;
        if is_near {
            read.end = read.end.max(next.end);
        }
        is_near
    });
    reads
}

#[cfg(test)]
mod tests {
    #[test]
    fn ranges_that_overlap_or_are_near_become_one() {
        assert_eq!(super::coalesce([23..30, 0..10, 2..4, 12..20, 0..10].into_iter(), 2), [0..20, 23..30]);
    }
}
