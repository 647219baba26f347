//! Keeps a fund's crossings so that they grow, and are branched for a provisional question, with no copy of the earlier ones.

use super::trace::Crossing;
use corvid::Height;
use itertools::Itertools;
use std::sync::Arc;

/// The crossings of a fund's wallets in the blocks below `end`.
#[derive(Clone, Default)]
pub struct Known {
    pub end: Height,
    /// Each is of later blocks than the one before.
    runs: Vec<Run>,
}

#[derive(Clone)]
struct Run {
    /// In order.
    crossings: Arc<Vec<Crossing>>,
    /// Those of this block and of later ones do not count.
    end: Height,
}

impl Known {
    /// Adds `more`, which are in order, and are those of the next blocks below `end`.
    pub fn extended(mut self, mut more: Vec<Crossing>, end: Height) -> Self {
        more.shrink_to_fit();
        self.runs.extend((!more.is_empty()).then(|| Run { crossings: Arc::new(more), end }));
        Self { end, ..self }
    }

    /// Merges runs until each is over twice as long as the next, so that they are few and a long one is seldom copied.
    pub fn compacted(mut self) -> Self {
        while let [.., earlier, later] = &self.runs[..]
            && earlier.crossings.len() <= 2 * later.crossings.len()
        {
            let mut merged = Vec::with_capacity(earlier.crossings.len() + later.crossings.len());
            merged.extend(earlier.counted(|all| all).merge(later.counted(|all| all)));
            let run = Run { crossings: Arc::new(merged), end: later.end };
            self.runs.splice(self.runs.len() - 2.., [run]);
        }
        self
    }

    /// Forgets the blocks from `end` on.
    pub fn below(mut self, end: Height) -> Self {
        self.runs.iter_mut().for_each(|run| run.end = run.end.min(end));
        Self { end: self.end.min(end), ..self }
    }

    /// In order, those in the `part` of each run.
    pub fn select(&self, part: impl Fn(&[Crossing]) -> &[Crossing] + Copy) -> impl Iterator<Item = &Crossing> {
        self.runs.iter().map(move |run| run.counted(part)).kmerge()
    }

    pub fn bytes(&self) -> usize {
        self.runs.iter().map(|run| size_of_val(&run.crossings[..])).sum()
    }
}

impl Run {
    fn counted(&self, part: impl Fn(&[Crossing]) -> &[Crossing]) -> impl Iterator<Item = &Crossing> {
        part(&self.crossings).iter().filter(|it| it.block < self.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use corvid::Address;

    /// Each of the first `wallets` crosses zero in `block`.
    fn in_block(block: Height, wallets: u8) -> Vec<Crossing> {
        let crossing = |nth| Crossing { asset: Address::ZERO.into(), wallet: Address::repeat_byte(nth), block };
        (0..wallets).map(crossing).collect()
    }

    fn all(known: &Known) -> Vec<Crossing> {
        known.select(|all| all).copied().collect()
    }

    #[test]
    fn neither_a_new_block_nor_a_provisional_question_copies_the_earlier_crossings() {
        let first = Known::default().extended(in_block(0, 250), 1);
        let grow = |known: Known, block| known.extended(in_block(block, 2), block + 1).compacted();
        let grown = (1..40).fold(first.clone(), grow);
        let branch = grown.clone().below(30).extended(in_block(30, 3), 31);
        for known in [&grown, &branch] {
            assert!(std::ptr::eq(first.select(|all| all).next().unwrap(), known.select(|all| all).next().unwrap()));
            assert!(known.runs.len() < 8);
        }
        let before = |end| in_block(0, 250).into_iter().chain((1..end).flat_map(|block| in_block(block, 2)));
        assert!(all(&grown) == before(40).sorted().collect_vec());
        assert!(all(&branch) == before(30).chain(in_block(30, 3)).sorted().collect_vec());
    }
}
