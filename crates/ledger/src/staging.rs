//! A large import of funds, which reaches the ledger in small parts and takes effect in one step.
//!
//! No request is then large enough to hold up heartbeats or the tip's commits. Each fund is sorted and hashed as its last
//! part arrives, so the last step has little to do. Staged funds are in no version, and no answer reads them.

use crate::digest::digest;
use crate::funds::{FUND_BYTES, ROW_BYTES, Wallets};
use crate::stored::Rules;
use crate::{Command, FundsVersion, Outcome, Ownership, Refusal, Revision, State};
use corvid::B256;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A request of so many rows has less than a megabyte.
const ROWS_PER_PART: usize = 1 << 15;

/// An import whose sender has gone is dropped after this many requests, or once this many others are staged, or once
/// it takes this much together with others.
const STALE_AFTER: u64 = 50_000;
const MOST_IMPORTS: usize = 8;
const MOST_BYTES: usize = 512 << 20;

impl Rules {
    fn bounds_staged_bytes(self) -> bool {
        self > Self::V0_5
    }
}

/// Names an import by a digest of its rows, so that a retry stages nothing twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StagedImport {
    digest: B256,
    rows: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FundsPart {
    import: StagedImport,
    /// The rows in the parts before it.
    offset: usize,
    /// The funds that end in it. The first begins with what earlier parts left open.
    ended: Vec<(String, Vec<Ownership>)>,
    open: Arc<[Ownership]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Staging(OrdMap<StagedImport, Staged>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Staged {
    rows: usize,
    funds: OrdMap<String, Wallets>,
    open: Vector<Arc<[Ownership]>>,
    last_part: Revision,
    /// Once it has taken effect, only the version that resulted is kept. Another sender of the same rows may still be at work.
    made: Option<FundsVersion>,
}

impl Command {
    /// The commands to submit first, one after another, and the one that then stands for this. Only a large import has any.
    pub fn in_parts(self) -> (impl Iterator<Item = Command> + Send, Command) {
        let is_large = |funds: &BTreeMap<_, Vec<_>>| {
            funds.values().map(Vec::len).sum::<usize>() > ROWS_PER_PART && !funds.values().any(Vec::is_empty)
        };
        let (parts, last) = match self {
            Self::ImportFunds(funds) if is_large(&funds) => {
                let (parts, import) = cut(funds);
                (Some(parts), Self::ImportStagedFunds(import))
            }
            whole => (None, whole),
        };
        (parts.into_iter().flatten().map(Self::StageFunds), last)
    }
}

fn cut(mut funds: BTreeMap<String, Vec<Ownership>>) -> (impl Iterator<Item = FundsPart>, StagedImport) {
    // Every node sorts them again, which then takes one pass.
    funds.values_mut().for_each(|rows| rows.sort_unstable());
    let digests = Vec::from_iter(funds.iter().map(|(name, rows)| (name, digest(rows))));
    let import = StagedImport { digest: digest(&digests), rows: funds.values().map(Vec::len).sum() };
    let mut sent = 0;
    let part = move |offset| {
        let (mut part, mut room) = (FundsPart { import, offset, ended: Vec::new(), open: [].into() }, ROWS_PER_PART);
        while let Some(fund) = funds.first_entry() {
            let rest = &fund.get()[sent..];
            if rest.len() > room {
                (part.open, sent) = (rest[..room].into(), sent + room);
                break;
            }
            (room, sent) = (room - rest.len(), 0);
            part.ended.push((fund.key().clone(), rest.to_vec()));
            fund.remove();
        }
        part
    };
    ((0..import.rows).step_by(ROWS_PER_PART).map(part), import)
}

impl Staging {
    /// `current` is the version of the funds.
    pub fn add(&mut self, part: FundsPart, now: Revision, current: FundsVersion) -> Result<(), Refusal> {
        let FundsPart { import, offset, ended, open } = part;
        let staged = self.0.entry(import).or_default();
        staged.made.take_if(|made| *made != current);
        if staged.made.is_some() {
            return Ok(());
        } else if offset > staged.rows {
            return Err(Refusal::Interrupted);
        }
        staged.last_part = now;
        if offset == staged.rows {
            for (name, last) in ended {
                staged.rows += last.len();
                let earlier = std::mem::take(&mut staged.open);
                let all = Vec::from_iter(earlier.iter().map(|rows| &rows[..]).chain([&last[..]]));
                staged.funds.insert(name, Wallets::new(all.concat()));
            }
            staged.rows += open.len();
            staged.open.push_back(open);
        }
        Ok(())
    }

    pub fn funds_of(&self, import: StagedImport) -> impl Iterator<Item = (&String, &Wallets)> {
        self.0.get(&import).into_iter().flat_map(|staged| &staged.funds)
    }

    pub fn has_all_of(&self, import: StagedImport) -> bool {
        self.0.get(&import).is_some_and(|staged| staged.rows == import.rows)
    }
}

impl State {
    /// An import that is committed keeps its parts, however long it waits for the record.
    pub(crate) fn drop_stale_import(&mut self) {
        let is_held = |&import: &StagedImport| {
            self.rules.serialises_changes() && self.record.held().any(|it| *it.0 == Command::ImportStagedFunds(import))
        };
        let loose = Vec::from_iter(self.staging.0.iter().filter(|(import, _)| !is_held(import)));
        let bytes: usize = loose.iter().map(|(_, it)| it.rows * ROW_BYTES + it.funds.len() * FUND_BYTES).sum();
        let is_crowded =
            loose.len() > MOST_IMPORTS || (self.rules.bounds_staged_bytes() && loose.len() > 1 && bytes > MOST_BYTES);
        if let Some(&(&import, oldest)) = loose.iter().min_by_key(|(_, staged)| staged.last_part)
            && (is_crowded || oldest.last_part.0 + STALE_AFTER < self.revision.0)
        {
            self.staging.0.remove(&import);
        }
    }

    pub(crate) fn import_staged(&mut self, import: StagedImport) -> Result<Outcome, Refusal> {
        let staged = self.staging.0.remove(&import).unwrap_or_default();
        if staged.rows != import.rows && staged.made != Some(self.funds.version) {
            return Err(Refusal::Interrupted);
        }
        let version = self.funds.redefine(staged.funds);
        self.staging.0.insert(import, Staged { last_part: staged.last_part, made: Some(version), ..Staged::default() });
        Ok(Outcome::Funds(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Request;
    use corvid::Address;

    fn import(sizes: &[usize]) -> Command {
        let row = |nth: usize| Ownership {
            wallet: Address::right_padding_from(&nth.to_le_bytes()),
            from_block: 0,
            to_block: None,
        };
        let fund = |(nth, &size): (usize, &usize)| (format!("fund-{nth}"), (nth..nth + size).map(row).collect());
        Command::ImportFunds(sizes.iter().enumerate().map(fund).collect())
    }

    fn apply(state: &mut State, command: Command) -> Result<Outcome, Refusal> {
        state.apply(Request { id: state.revision.0.into(), command })
    }

    #[test]
    fn a_staged_import_takes_effect_at_once_and_as_a_whole_one_does() {
        let whole = import(&[5, ROWS_PER_PART - 5, 2 * ROWS_PER_PART + 1, 3]);
        let (mut state, mut expected) = (State::default(), State::default());
        // The first attempt is cut short, and another import comes before the second.
        let other = import(&[ROWS_PER_PART + 1]).in_parts().0;
        let (parts, last) = whole.clone().in_parts();
        for part in whole.clone().in_parts().0.take(2).chain(other).chain(parts) {
            assert!(postcard::to_stdvec(&part).unwrap().len() < 1 << 20);
            assert_eq!((apply(&mut state, part), state.funds.version), (Ok(Outcome::Done), FundsVersion(0)));
        }
        assert_eq!(apply(&mut state, last), apply(&mut expected, whole));
        assert!(state.funds == expected.funds && state.staging.0.values().filter(|it| it.rows > 0).count() == 1);
        state.revision.0 += STALE_AFTER;
        (0..2).for_each(|_| _ = apply(&mut state, Command::Noop).unwrap());
        assert!(state.staging.0.is_empty());
    }

    #[test]
    fn large_imports_that_were_given_up_do_not_pile_up() {
        let mut state = State::default();
        for nth in 1..=3 {
            let staged = Staged { rows: nth * MOST_BYTES / ROW_BYTES, last_part: state.revision, ..Staged::default() };
            let import = StagedImport { digest: B256::ZERO, rows: staged.rows };
            state.staging.0.insert(import, staged);
            apply(&mut state, Command::Noop).unwrap();
            assert!(state.staging.0.keys().eq([&import]));
        }
    }

    #[test]
    fn an_import_that_lacks_a_part_changes_nothing() {
        for lost in 0..3 {
            let (mut state, (parts, last)) = (State::default(), import(&[7, 2 * ROWS_PER_PART]).in_parts());
            parts.enumerate().filter(|it| it.0 != lost).for_each(|(_, part)| _ = apply(&mut state, part));
            assert_eq!(apply(&mut state, last), Err(Refusal::Interrupted));
            assert_eq!(state.funds.version, FundsVersion(0));
        }
    }

    #[test]
    fn senders_of_the_same_rows_all_succeed_and_a_later_one_imports_them_again() {
        let (mut state, whole) = (State::default(), import(&[2 * ROWS_PER_PART]));
        let (parts, last) = whole.clone().in_parts();
        let commands = Vec::from_iter(parts.chain([last]));
        let send = |state: &mut State, order: &[usize]| {
            order.iter().try_fold(Outcome::Done, |_, &nth| apply(state, commands[nth].clone()))
        };
        assert_eq!(send(&mut state, &[0, 0, 0, 1, 1, 2, 2, 1, 2]), Ok(Outcome::Funds(FundsVersion(1))));
        apply(&mut state, import(&[1])).unwrap();
        assert_eq!([1, 2].map(|nth| send(&mut state, &[nth])), [const { Err(Refusal::Interrupted) }; 2]);
        assert_eq!(send(&mut state, &[0, 1, 2]), Ok(Outcome::Funds(FundsVersion(3))));
    }
}
