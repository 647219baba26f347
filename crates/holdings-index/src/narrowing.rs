//! A fund that takes a wallet many times, as far as one period needs it.
//!
//! An event has postings for each later stake on its wallet, which may be thousands. A period needs only the last stake that
//! begins before it, and those that begin within it. If they are still many, all but the first and the last are *inner* stakes.
//! Those begin and end within the period, so its totals need only their number.
//!
//! A narrowed definition therefore has the right balances and counts just before the period and at its end, and the right sum
//! of each kind of posting within it. Its single postings are right only up to [`Definition::exact_end`].

use crate::claims::Claim;
use crate::crowding::FREE_CLAIMS;
use crate::definition::{Definition, Name, end_of};
use corvid::{Address, Height, Span};
use ledger::Ownership;

fn by_wallet(stakes: &[Ownership]) -> impl Iterator<Item = &[Ownership]> {
    stakes.chunk_by(|a, b| a.wallet == b.wallet)
}

/// Those of one wallet's stakes that `period` needs.
fn needed(stakes: &[Ownership], period: Span) -> &[Ownership] {
    let begun_before = |block| stakes.partition_point(|stake| stake.from_block < block);
    &stakes[begun_before(period.start).saturating_sub(1)..begun_before(period.end)]
}

/// The stakes that a fund keeps for `period`, and its inner ones.
pub(crate) fn split(stakes: &[Ownership], period: Span) -> (Vec<Ownership>, Vec<Ownership>) {
    let (mut kept, mut inner) = (Vec::new(), Vec::new());
    for all in by_wallet(stakes) {
        match if all.len() > FREE_CLAIMS { needed(all, period) } else { all } {
            many @ [first, between @ .., last] if many.len() > FREE_CLAIMS => {
                kept.extend([first, last]);
                inner.extend(between);
            }
            few => kept.extend(few),
        }
    }
    (kept, inner)
}

impl Definition {
    fn often_taken(&self) -> impl Iterator<Item = &[Ownership]> {
        by_wallet(&self.stakes).filter(|stakes| stakes.len() > FREE_CLAIMS)
    }

    /// Names what `period` needs of it. Periods that need the same get one name, and so share what nodes remember.
    pub fn narrowed(&self, period: Span) -> Name {
        let starts = || self.often_taken().flatten().map(|stake| stake.from_block);
        let start = starts().filter(|&block| block < period.start).max().map_or(0, |block| block + 1);
        let end = starts().filter(|&block| block >= period.end).min().unwrap_or(Height::MAX);
        match self.name.clone() {
            Name::Fund { name, since } if starts().next().is_some() => {
                Name::Narrowed { name, since, period: Span::new(start, end) }
            }
            whole => whole,
        }
    }

    /// The end of the longest period from `start` that has no inner stakes. It is not empty.
    pub fn exact_end(&self, start: Height) -> Height {
        let excess = self.often_taken().filter_map(|all| needed(all, Span::new(start, Height::MAX)).get(FREE_CLAIMS));
        excess.map(|stake| stake.from_block).min().unwrap_or(Height::MAX)
    }

    /// Stands for the inner stakes on `wallet` that have not ended by `block`: the first, which may own that block, and all others.
    pub(crate) fn inner_claims(&self, definition: u32, wallet: &Address, block: Height) -> impl Iterator<Item = Claim> {
        let ended_by = |block| self.inner.partition_point(|stake| (&stake.wallet, end_of(stake)) <= (wallet, block));
        let unended = &self.inner[ended_by(block)..ended_by(Height::MAX)];
        <[_; 2]>::from(unended.split_at(unended.len().min(1)))
            .into_iter()
            .filter_map(move |same| Some(Claim { times: same.len() as u32, ..Claim::new(definition, same.first()?) }))
    }
}
