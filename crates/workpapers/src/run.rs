//! Tells which of a register's breaks a new run has found again. No line of the books decides that.

use crate::registers::{Standing, key};
use crate::{Act, BreakId, Compared, Finding, MAX_RUN_BREAKS, Reader, Result, State, Terms, require};
use corvid::{Address, B256, Height, TokenId};
use std::collections::BTreeMap;

/// What a break is about. Several breaks of transactions may share it, such as two rows of one day with no hash.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Subject<'a> {
    fund: &'a str,
    token: Address,
    token_id: Option<&'a TokenId>,
    wallet: Option<Address>,
    transaction: Option<(Anchor<'a>, &'a str)>,
}

/// The surest thing that ties a break to a transaction.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Anchor<'a> {
    Movement(Height, Option<&'a B256>, Option<u32>),
    Hash(&'a B256),
    Row(Option<&'a str>, Option<&'a B256>),
}

impl<'a> Subject<'a> {
    fn of(compared: Compared, it: &'a Finding) -> Self {
        let anchor = match (it.block, it.tx_hash.as_deref()) {
            (Some(block), hash) => Anchor::Movement(block, hash, it.event_index),
            (None, Some(hash)) => Anchor::Hash(hash),
            (None, None) => Anchor::Row(it.date.as_deref(), it.candidates.iter().min()),
        };
        let transaction = (compared == Compared::Transactions).then_some((anchor, &*it.kind));
        Self { fund: &it.fund, token: it.token, token_id: it.token_id.as_deref(), wallet: it.wallet, transaction }
    }
}

/// The register's breaks and the run's findings of one subject.
#[derive(Default)]
struct Group<'a> {
    known: Vec<(BreakId, Standing<'a>)>,
    found: Vec<(usize, &'a Finding)>,
}

impl<'a> Group<'a> {
    /// Pairs those with equal differences first, so that a break whose amount is unchanged keeps its ID. Leaves the others.
    fn pair(&mut self, mut paired: impl FnMut(usize, BreakId, Standing<'a>)) {
        // The last is taken first: a break that stands before a cleared one, and then the oldest.
        self.known.sort_by_key(|(id, it)| std::cmp::Reverse((it.state == State::Cleared, *id)));
        self.found.sort_by_key(|(_, it)| (&it.difference.0, &it.books.0));
        let mut by_amount = BTreeMap::<_, Vec<_>>::new();
        self.known.drain(..).for_each(|it| by_amount.entry(&it.1.finding.difference.0).or_default().push(it));
        self.found.retain(|(nth, finding)| {
            let same = by_amount.get_mut(&finding.difference.0).and_then(Vec::pop);
            same.map(|(id, standing)| paired(*nth, id, standing)).is_none()
        });
        self.known.extend(by_amount.into_values().flatten());
        self.known.sort_by_key(|(id, it)| std::cmp::Reverse((it.state == State::Cleared, *id)));
        self.found.retain(|(nth, _)| self.known.pop().map(|(id, standing)| paired(*nth, id, standing)).is_none());
    }
}

impl Reader<'_> {
    /// A run that has found just `findings` in the funds of its `terms`.
    pub fn save(&self, terms: Terms, findings: Vec<Finding>) -> Result<Act> {
        let count = findings.len();
        require!(count <= MAX_RUN_BREAKS, Limit, "a run may save {MAX_RUN_BREAKS} breaks: compare fewer funds at once");
        let may_save = terms.funds.iter().all(|fund| self.user.may_see(fund));
        require!(may_save, Forbidden, "the run is of a fund that you may not see");
        assert!(findings.iter().all(|it| terms.funds.contains(&*it.fund)), "a break is of a fund that was compared");

        let mut groups = BTreeMap::<Subject, Group>::new();
        let register = self.registers.by_name.get(&key(terms.register));
        for &id in register.iter().flat_map(|register| &register.breaks) {
            let is_compared = |fund| terms.funds.contains(fund);
            if let Some((it, standing)) = self.visible(id)
                && it.compared == terms.compared
                && is_compared(it.fund())
            {
                groups.entry(Subject::of(it.compared, standing.finding)).or_default().known.push((id, standing));
            }
        }
        for (nth, finding) in findings.iter().enumerate() {
            groups.entry(Subject::of(terms.compared, finding)).or_default().found.push((nth, finding));
        }
        // A finding that changes nothing gets no ID, and is left out.
        let (mut ids, mut cleared, mut last) = (vec![None; count], Vec::new(), self.registers.breaks.len());
        for mut group in groups.into_values() {
            group.pair(|nth, id, standing| {
                ids[nth] = Some(id).filter(|_| standing.state == State::Cleared || *standing.finding != findings[nth]);
            });
            cleared.extend(group.known.iter().filter(|(_, it)| it.state != State::Cleared).map(|(id, _)| *id));
            for (nth, _) in group.found {
                last += 1;
                ids[nth] = Some(BreakId(last));
            }
        }
        let mut found = Vec::from_iter(ids.into_iter().zip(findings).filter_map(|(id, it)| Some((id?, it))));
        found.sort_by_cached_key(|(id, _)| *id);
        Ok(Act::Run { terms: terms.into(), found, cleared })
    }
}
