//! Tells which of a register's breaks a new run has found again. No line of the books decides that.

use crate::entry::Outcome;
use crate::registers::key;
use crate::standing::{Break, Run, Series, Standing};
use crate::{Act, Basis, BreakId, Compared, Fate, Finding, MAX_RUN_BREAKS, Reader, Result, Terms, Witness, require};
use corvid::{Address, B256, Height, Millis, TokenId};
use std::cmp::Reverse;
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
    Row(std::result::Result<&'a str, Option<Millis>>, Option<&'a B256>),
}

impl<'a> Subject<'a> {
    fn of(compared: Compared, it: &'a Finding) -> Self {
        let anchor = match (it.block, it.tx_hash.as_deref()) {
            (Some(block), hash) => Anchor::Movement(block, hash, it.event_index),
            (None, Some(hash)) => Anchor::Hash(hash),
            (None, None) => Anchor::Row(it.date.as_deref().ok_or(it.booked_ms), it.candidates.iter().min()),
        };
        let transaction = (compared == Compared::Transactions).then_some((anchor, &*it.kind));
        Self { fund: &it.fund, token: it.token, token_id: it.token_id.as_deref(), wallet: it.wallet, transaction }
    }
}

/// One of the register's breaks, before the new run.
struct Known<'a> {
    id: BreakId,
    of: &'a Break,
    series: &'a Series,
    /// As it is listed, in the last run that compared it.
    last: (&'a Standing, &'a Run),
    is_passed: bool,
    /// As it stands in the run that the new one follows, if that has found it.
    followed: Option<(&'a Standing, &'a Run)>,
}

impl<'a> Known<'a> {
    fn new(id: BreakId, of: &'a Break, series: &'a Series, basis: &Basis, followed: &'a Run) -> Self {
        let (last, is_passed) = (of.last(series, u64::MAX).expect("it has been found"), of.is_passed(u64::MAX));
        let run = match followed.terms.basis == *basis {
            true => Some(followed),
            false => of.last(series, followed.origin.entry).map(|(_, run)| run),
        };
        Self { id, of, series, last, is_passed, followed: run.and_then(|run| Some((of.found_in(run, u64::MAX)?, run))) }
    }

    fn finding(&self) -> &'a Finding {
        &self.followed.unwrap_or(self.last).0.finding
    }

    /// `None` if that changes nothing.
    fn found_as(&self, finding: &Finding, is_moved: bool) -> Option<Outcome> {
        let Some((kept, run)) = self.followed.filter(|(it, _)| it.finding.is_as(finding)) else {
            return Some(Outcome::Opened(finding.clone()));
        };
        if is_moved {
            return Some(Outcome::Moved(run.origin.entry, finding.clone()));
        }
        let is_same = !self.is_passed && self.last.0.version == kept.version && *self.last.0.finding == *finding;
        (!is_same).then(|| Outcome::Kept(run.origin.entry, finding.clone()))
    }

    /// What changes in the register, and then in the packages of the run's basis, if another run had found it for those.
    fn not_found(&self, terms: &Terms, witness: &impl Witness) -> impl Iterator<Item = Outcome> {
        let (standing, last) = self.last;
        let finder = self.of.finder(self.series, u64::MAX).expect("it has been found");
        let of_basis = self.of.found_under(self.series, &terms.basis, u64::MAX);
        let changed = |was, finding: &Finding, finder: &Run| {
            let fate = terms.fate_of(finding, &finder.terms, witness);
            (was != Some(fate)).then_some(Outcome::Gone(finder.origin.entry, fate))
        };
        let was = standing.gone.as_ref().map(|(fate, _)| *fate);
        let in_register = if finder.terms.basis == terms.basis {
            changed(was.filter(|_| was == self.of.fate_after(finder, u64::MAX)), &standing.finding, finder)
        } else if !would_find(terms, &standing.finding, &finder.terms, witness) {
            (was.is_none() && !self.is_passed).then_some(Outcome::Passed)
        } else if was == Some(Fate::Cleared) && last.terms.basis != terms.basis {
            // A witness stands until other books are saved in its place.
            None
        } else {
            changed(was, &standing.finding, finder)
        };
        let in_package = of_basis
            .filter(|_| finder.terms.basis != terms.basis)
            .and_then(|(standing, finder)| changed(self.of.fate_after(finder, u64::MAX), &standing.finding, finder));
        in_register.into_iter().chain(in_package)
    }
}

/// Whether a run under `terms` would find what one under `earlier` did, if the books still had it.
fn would_find(terms: &Terms, finding: &Finding, earlier: &Terms, witness: &impl Witness) -> bool {
    let versions = |Terms { basis, .. }: &Terms| [basis.funds_version, basis.tokens_version, basis.decoder_version];
    let is_older = versions(terms).into_iter().zip(versions(earlier)).any(|(own, other)| own < other);
    if is_older && !terms.has_lists_of(earlier, &finding.fund, witness) {
        return false;
    }
    let Some(booked) = &terms.booked_ms else { return terms.covers(earlier) };
    let blocks = terms.basis.from_block.unwrap_or(0)..=terms.basis.block;
    let sides = [finding.block.map(|it| blocks.contains(&it)), finding.booked_ms.map(|it| booked.contains(&it))];
    let has_its_sides = !finding.is_of_edge() && sides.contains(&Some(true)) && !sides.contains(&Some(false));
    terms.covers(earlier) || has_its_sides
}

/// The run that one of `basis` follows: the last of that very basis, or else the nearest before it in the chain, or after.
fn followed<'a>(series: &'a Series, basis: &Basis) -> Option<&'a Run> {
    let nearness =
        |other: &Basis| (other == basis, other.block <= basis.block, Reverse(other.block.abs_diff(basis.block)));
    series.runs.iter().map(|run| &**run).max_by_key(|run| nearness(&run.terms.basis))
}

/// The register's breaks and the run's findings of one subject.
#[derive(Default)]
struct Group<'a> {
    known: Vec<Known<'a>>,
    found: Vec<&'a Finding>,
}

impl<'a> Group<'a> {
    /// Pairs those with equal differences first, so that a break whose amount is unchanged keeps its ID. Leaves the others.
    fn pair(&mut self, mut paired: impl FnMut(Known<'a>, &Finding)) {
        // The last is taken first: one that stands in the run that is followed, and then the oldest.
        let order = |it: &Known| Reverse((it.followed.is_none(), it.last.0.gone.is_some(), it.id));
        self.known.sort_by_key(order);
        self.found.sort_by_key(|it| (&it.difference.0, &it.books.0));
        let mut by_amount = BTreeMap::<_, Vec<Known>>::new();
        self.known.drain(..).for_each(|it| by_amount.entry(&it.finding().difference.0).or_default().push(it));
        for (amount, twins) in &mut by_amount {
            let up_to = |is_in: fn(&_, &_) -> bool| self.found.partition_point(|it| is_in(&it.difference.0, amount));
            // Nothing shows which of several equal rows has gone, so those that stay keep nothing that was said of one.
            if twins.iter().filter(|it| it.followed.is_some()).count() > up_to(|a, b| a <= b) - up_to(|a, b| a < b) {
                twins.iter_mut().for_each(|it| _ = it.followed.take_if(|(it, _)| it.explained.is_some()));
                twins.sort_by_key(order);
            }
        }
        self.found
            .retain(|it| by_amount.get_mut(&it.difference.0).and_then(Vec::pop).map(|old| paired(old, it)).is_none());
        self.known.extend(by_amount.into_values().flatten());
        self.known.sort_by_key(order);
        self.found.retain(|it| self.known.pop().map(|old| paired(old, it)).is_none());
    }
}

impl Reader<'_> {
    /// A run that has found just `findings` in the funds of its `terms`. The reader must have all entries.
    pub fn save(&self, terms: Terms, findings: Vec<Finding>, witness: &impl Witness) -> Result<Act> {
        let terms = Terms { resolved_disputes: Some(self.disputes.resolved.len()), ..terms };
        let (count, basis) = (findings.len(), &terms.basis.clone());
        require!(count <= MAX_RUN_BREAKS, Limit, "a run may save {MAX_RUN_BREAKS} breaks: compare fewer funds at once");
        let may_save = terms.funds.iter().all(|fund| self.user.may_see(fund));
        require!(may_save, Forbidden, "the run is of a fund that you may not see");
        assert!(findings.iter().all(|it| terms.funds.contains(&it.fund)), "a break is of a fund that was compared");
        self.registers.holes.check_register(terms.register)?;

        let mut groups = BTreeMap::<Subject, Group>::new();
        let register = self.registers.by_name.get(&key(terms.register));
        for (_, nth) in register.into_iter().flat_map(|it| it.series_of(&terms)) {
            let series = &self.registers.series[nth];
            let followed = followed(series, basis).expect("a series begins with a run");
            for &id in &series.breaks {
                let known = Known::new(id, &self.registers.breaks[&id], series, basis, followed);
                groups.entry(Subject::of(basis.compared, known.finding())).or_default().known.push(known);
            }
        }
        findings.iter().for_each(|it| groups.entry(Subject::of(basis.compared, it)).or_default().found.push(it));
        let is_moved = |known: &Known| {
            let last = &known.last.1.terms.basis;
            last != basis && (self.is_closed(last) || self.is_closed(basis))
        };
        let (mut outcomes, mut new_ids) = (Vec::new(), (self.last_break + 1..).map(BreakId));
        for mut group in groups.into_values() {
            group.pair(|known, finding| {
                outcomes.extend(known.found_as(finding, is_moved(&known)).map(|it| (known.id, it)))
            });
            for known in &group.known {
                outcomes.extend(known.not_found(&terms, witness).map(|it| (known.id, it)));
            }
            outcomes
                .extend(group.found.into_iter().zip(&mut new_ids).map(|(it, id)| (id, Outcome::Opened(it.clone()))));
        }
        outcomes.sort_by_cached_key(|(id, _)| *id);
        Ok(Act::Run { terms: terms.into(), outcomes })
    }
}
