//! What an entry takes in a node's memory. A test holds these estimates above what is really allocated.

use crate::entry::{Entry, Outcome};
use crate::registers::key;
use crate::standing::{Break, Explained, Mark};
use crate::{Act, BreakId, Explanation, Finding, Registers, Terms};
use reconciliation::Amount;
use std::collections::BTreeSet;

/// What the allocator may add to a small block, and a shared one's counts.
const BLOCK_BYTES: usize = 16;
/// An entry's origin, digest and change.
const ENTRY_BYTES: usize = 512;
/// Who an author is, when that is first seen.
const HOLDER_BYTES: usize = 4 << 10;
/// A run's fixed part, a register for it, and the ledger's note of a file of entries.
const RUN_BYTES: usize = 3 << 10;
/// A tree's first node, and the blocks of a line and its funds.
const WARNING_BYTES: usize = 768;
const SERIES_BYTES: usize = 512;
/// With the ledger's note of it.
const FILE_BYTES: usize = 1 << 10;
/// A place in a list that may have doubled.
const PLACE_BYTES: usize = 2 * size_of::<usize>();
/// A break's list of marks grows by a quarter.
const MARK_BYTES: usize = size_of::<Mark>() * 5 / 4;
/// A tree's nodes may be half empty.
const BREAK_BYTES: usize = size_of::<(BreakId, Break)>() * 5 / 2 + 2 * PLACE_BYTES;
/// The digits of a sum of money.
const MONEY_BYTES: usize = 64;

fn block(bytes: usize) -> usize {
    if bytes == 0 { 0 } else { bytes + BLOCK_BYTES }
}

/// As parsing leaves it, with room for more.
fn list_bytes<T>(list: &[T]) -> usize {
    if list.is_empty() { 0 } else { list.len().next_power_of_two().max(4) * size_of::<T>() }
}

impl Registers {
    /// What the next entry would add.
    pub(crate) fn bytes_for(&self, Entry { by, holder, act, .. }: &Entry) -> usize {
        let is_new_holder = holder.as_deref().is_some_and(|holder| self.known_holder(by, holder).is_none());
        let of_act = match act {
            Act::Run { terms, outcomes } => self.bytes_for_terms(terms) + self.bytes_for_outcomes(terms, outcomes),
            Act::Explain(_, explanation) => MARK_BYTES + explanation.bytes(),
            Act::Approve(_) => MARK_BYTES,
            Act::GiveUp(lost) => list_bytes(lost),
        };
        ENTRY_BYTES + of_act + if is_new_holder { HOLDER_BYTES } else { 0 }
    }

    fn bytes_for_terms(&self, terms: &Terms) -> usize {
        let Terms { funds, by_wallet, set_aside, cancelled_rounding, small_values, warnings, method, .. } = terms;
        let texts = method.reading.iter().chain(&method.zone).map(|text| block(text.len()) + 4 * PLACE_BYTES);
        let lists = set_aside.bytes()
            + cancelled_rounding.bytes()
            + small_values.bytes()
            + MONEY_BYTES * small_values.iter().len();
        let of_wallets = if by_wallet == funds { 0 } else { by_wallet.bytes() };
        let warnings = warnings.iter().map(|(line, funds)| WARNING_BYTES + line.len() + funds.bytes());
        RUN_BYTES + self.runs.bytes_for(funds) + of_wallets + lists + texts.chain(warnings).sum::<usize>()
    }

    fn bytes_for_outcomes(&self, terms: &Terms, outcomes: &[(BreakId, Outcome)]) -> usize {
        let register = self.by_name.get(&key(terms.register));
        let mut series = BTreeSet::from_iter(register.into_iter().flat_map(|it| it.series_of(terms)).map(|it| it.0));
        let mut bytes = series.len() * PLACE_BYTES + outcomes.len() * MARK_BYTES;
        for (id, finding) in outcomes.iter().filter_map(|(id, outcome)| Some((id, outcome.finding()?))) {
            bytes += finding.bytes() + if self.breaks.contains_key(id) { 0 } else { BREAK_BYTES };
            if series.insert(&finding.fund) {
                bytes += SERIES_BYTES + 2 * finding.fund.len() + PLACE_BYTES * register.map_or(0, |it| it.runs.len());
            }
        }
        bytes
    }
}

impl Finding {
    fn bytes(&self) -> usize {
        let Self { fund, kind, symbol, date, books, chain, difference, token_id, tx_hash, value, .. } = self;
        let texts = [Some(fund), Some(kind), symbol.as_ref(), date.as_ref()].into_iter().flatten().map(|it| it.len());
        // Parsing leaves room for more digits.
        let amounts = [books, chain, difference].map(|Amount(number)| number.bits().div_ceil(4) as usize);
        let boxed = [token_id.as_deref().map(size_of_val), tx_hash.as_deref().map(size_of_val)].into_iter().flatten();
        let lists = [list_bytes(&self.lines), list_bytes(&self.candidates), size_of::<Self>()];
        let value = value.as_deref().map(|it| size_of_val(it) + MONEY_BYTES);
        texts.chain(amounts).chain(boxed).chain(lists).chain(value).map(block).sum()
    }
}

impl Explanation {
    fn bytes(&self) -> usize {
        let lists = [size_of::<Explained>(), self.note.len(), list_bytes(&self.events)];
        lists.map(block).iter().sum::<usize>() + FILE_BYTES * self.files.len()
    }
}
