//! What the entries add up to.

use crate::entry::{Entry, Outcome, Target};
use crate::holes::{Bearing, Holes};
use crate::reach::Disputes;
use crate::run_index::RunIndex;
use crate::standing::{Break, Explained, Mark, Origin, Run, Series, Standing, Step};
use crate::{Act, Basis, BreakId, Compared, Error, Explanation, Fate, Lost, Result, Terms, require};
use corvid::B256;
use ledger::{Access, Holder, PeriodName, User, workpapers::WentBack};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

/// What a run did to its register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Saved {
    pub added: u64,
    pub reopened: u64,
    pub cleared: u64,
    pub set_aside: u64,
}

#[derive(Default)]
pub(crate) struct Register {
    pub runs: Vec<Arc<Run>>,
    /// In order.
    pub breaks: Vec<BreakId>,
    /// Places in [`Registers::series`], by fund.
    pub series: BTreeMap<Compared, BTreeMap<String, usize>>,
}

impl Register {
    /// Those that a run under `terms` is a part of, by fund.
    pub fn series_of<'a>(&'a self, terms: &'a Terms) -> impl Iterator<Item = (&'a str, usize)> {
        let own = self.series.get(&terms.basis.compared).into_iter();
        own.flat_map(|own| terms.funds.iter().filter_map(|fund| Some((fund, *own.get(fund)?))))
    }
}

#[derive(Default)]
pub struct Registers {
    pub(crate) breaks: BTreeMap<BreakId, Break>,
    pub(crate) series: Vec<Series>,
    pub(crate) runs: RunIndex,
    /// By [`key`].
    pub(crate) by_name: BTreeMap<String, Register>,
    /// The request and the entry of each change.
    changes: HashMap<B256, (B256, u64)>,
    /// What each such entry gave up.
    pub(crate) given_up: BTreeMap<u64, Vec<Lost>>,
    pub(crate) holes: Holes,
    /// The last of each name, which its later entries share.
    holders: HashMap<String, Arc<Holder>>,
}

/// Names that differ only in case are one name.
pub(crate) fn key(register: PeriodName) -> String {
    register.to_string().to_lowercase()
}

impl Registers {
    /// Adds the entry `number`. It judges nothing, so a later change of the rules leaves the past as it was.
    pub(crate) fn apply(&mut self, number: u64, Entry { change, request, by, holder, time, act }: Entry) {
        let act = match self.holes.bearing_on(number, &act) {
            Bearing::Nothing => Some(act),
            Bearing::Hides => None,
            Bearing::Salvages(missing) => self.salvage(number, act, missing),
        };
        let Some(act) = act else { return };
        self.changes.insert(change, (request, number));
        let holder = holder.map(|holder| self.known_holder(&by, &holder).cloned().unwrap_or_else(|| holder.into()));
        self.holders.extend(holder.clone().map(|holder| (by.clone(), holder)));
        let origin = Arc::new(Origin { entry: number, by, holder, time });
        match act {
            Act::Run { terms, outcomes } => self.apply_run(origin, *terms, outcomes),
            Act::Explain(target, explanation) => self.apply_sign_off(origin, target, Some(explanation)),
            Act::Approve(target) => self.apply_sign_off(origin, target, None),
            Act::GiveUp(lost) => drop(self.given_up.insert(number, lost)),
        }
    }

    pub(crate) fn known_holder(&self, name: &str, holder: &Holder) -> Option<&Arc<Holder>> {
        self.holders.get(name).filter(|known| ***known == *holder)
    }

    fn apply_run(&mut self, origin: Arc<Origin>, mut terms: Terms, outcomes: Vec<(BreakId, Outcome)>) {
        let mut saved = Saved::default();
        for (id, outcome) in outcomes.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last) {
            match outcome {
                Outcome::Opened(_) if self.breaks.contains_key(id) => saved.reopened += 1,
                Outcome::Opened(_) => saved.added += 1,
                Outcome::Gone(_, Fate::Cleared) => saved.cleared += 1,
                Outcome::Gone(..) | Outcome::Unproved => saved.set_aside += 1,
                Outcome::Kept(..) | Outcome::Moved(..) | Outcome::Passed => {}
            }
        }
        terms.funds = self.runs.shared(terms.funds);
        if terms.by_wallet == terms.funds {
            terms.by_wallet = terms.funds.clone();
        }
        let (register, compared) = (self.by_name.entry(key(terms.register)).or_default(), terms.basis.compared);
        let run = Arc::new(Run { origin, terms, saved });
        self.runs.add(run.clone());
        register.runs.push(run.clone());
        register.series_of(&run.terms).for_each(|(_, nth)| self.series[nth].runs.push(run.clone()));
        for (id, outcome) in outcomes {
            let marked = self.breaks.entry(id).or_insert_with(|| {
                let Outcome::Opened(finding) = &outcome else { unreachable!("a break begins by being found") };
                let places = register.series.entry(compared).or_default();
                let series = *places.entry(finding.fund.to_string()).or_insert_with_key(|fund| {
                    let is_own = |it: &&Arc<Run>| it.terms.basis.compared == compared && it.terms.funds.contains(fund);
                    let runs = Vec::from_iter(register.runs.iter().filter(is_own).cloned());
                    // Not as the register's first run has it, which may be of funds that this one's users may not see.
                    let register = runs[0].terms.register;
                    self.series.push(Series { register, compared, fund: fund.clone(), runs, breaks: Vec::new() });
                    self.series.len() - 1
                });
                // One that a lost run had opened comes after later ones.
                for ids in [&mut register.breaks, &mut self.series[series].breaks] {
                    ids.insert(ids.partition_point(|&other| other < id), id);
                }
                Break { series, marks: Vec::new(), version: 0 }
            });
            let mark = mark(marked, &self.series[marked.series], &run, outcome);
            marked.version = marked.version.max(mark.standing.version);
            marked.add(mark);
        }
    }

    /// With no explanation, it is an approval.
    fn apply_sign_off(&mut self, origin: Arc<Origin>, target: Target, explanation: Option<Explanation>) {
        let (marked, entry) = (self.breaks.get_mut(&target.id).expect("an entry names a known break"), origin.entry);
        let series = &self.series[marked.series];
        let run = series.run(target.run).clone();
        let mut standing = marked.found_in(&run, entry).expect("a break is signed off where it stands").clone();
        let step = if let Some(explanation) = explanation {
            let explained = Explained { origin: origin.clone(), run: run.clone(), explanation };
            (standing.explained, standing.approved) = (Some(explained.into()), None);
            Step::Explained
        } else {
            standing.approved = Some(origin.clone());
            Step::Approved
        };
        marked.version += 1;
        standing.version = marked.version;
        let is_current = marked.last(series, entry).is_some_and(|(_, last)| last.origin.entry == target.run);
        let is_passed = marked.is_passed(entry);
        marked.add(Mark { origin, step, run, standing, is_current, is_passed });
    }

    /// The entry that an earlier attempt at this change has made.
    pub(crate) fn made(&self, change: B256, request: B256) -> Result<Option<u64>> {
        let Some(&(first, entry)) = self.changes.get(&change) else { return Ok(None) };
        require!(
            first == request,
            Invalid,
            "another change has had this ID, so this one was not made: draw a new ID for each change"
        );
        Ok(Some(entry))
    }
}

fn mark(of: &Break, series: &Series, run: &Arc<Run>, outcome: Outcome) -> Mark {
    let (origin, version) = (run.origin.clone(), of.version + 1);
    let before = || of.last(series, origin.entry - 1).expect("it was found before");
    let kept =
        |from| of.found_in(series.run(from), origin.entry).expect("it stands in the run that is followed").clone();
    let finder = || of.finder(series, origin.entry - 1).expect("it was found before").origin.entry;
    let gone = |fate, from| Some((fate, series.run(from).clone()));
    let is_current = !matches!(outcome, Outcome::Gone(from, _) if from != finder());
    let (step, run, standing) = match outcome {
        Outcome::Opened(finding) => {
            let (finding, opened) = (finding.into(), origin.clone());
            (Step::Found, run, Standing { finding, opened, explained: None, approved: None, gone: None, version })
        }
        Outcome::Kept(from, finding) => (Step::Found, run, Standing { finding: finding.into(), ..kept(from) }),
        Outcome::Moved(from, finding) => {
            (Step::Found, run, Standing { finding: finding.into(), version, ..kept(from) })
        }
        Outcome::Gone(from, fate) if !is_current => {
            (Step::Gone, run, Standing { gone: gone(fate, from), ..kept(from) })
        }
        Outcome::Gone(from, fate) => {
            (Step::Gone, run, Standing { gone: gone(fate, from), version, ..before().0.clone() })
        }
        Outcome::Unproved => {
            (Step::Gone, run, Standing { gone: gone(Fate::Unproved, finder()), version, ..before().0.clone() })
        }
        Outcome::Passed => (Step::Passed, series.run(before().1.origin.entry), before().0.clone()),
    };
    Mark { origin, step, run: run.clone(), standing, is_current, is_passed: step == Step::Passed }
}

/// A closed period.
#[derive(Clone, Copy)]
pub struct Closed {
    pub name: PeriodName,
    /// Of its transactions.
    pub basis: Basis,
}

impl Closed {
    pub(crate) fn basis_of(&self, compared: Compared) -> Basis {
        if compared == Compared::Balances { self.basis.of_balances() } else { self.basis }
    }

    pub(crate) fn has(&self, basis: &Basis) -> bool {
        self.basis.block == basis.block && self.basis_of(basis.compared) == *basis
    }
}

/// The registers through one entry, as one user may see them.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub(crate) registers: &'a Registers,
    pub(crate) through: u64,
    pub(crate) user: &'a User,
    pub(crate) access: &'a Access,
    pub(crate) periods: &'a [Closed],
    /// The highest number that a break has had.
    pub(crate) last_break: usize,
    pub(crate) went_back: Option<WentBack>,
    pub(crate) disputes: Disputes<'a>,
}

/// A break as it stands in one run.
pub(crate) struct Seen<'a> {
    pub id: BreakId,
    pub of: &'a Break,
    pub series: &'a Series,
    pub run: &'a Run,
    pub standing: Standing,
}

impl<'a> Reader<'a> {
    /// The same, through an earlier entry.
    pub fn through(self, entry: u64) -> Result<Self> {
        require!(entry <= self.through, Unavailable, "this node has yet to see entry {entry} of the workpapers");
        Ok(Self { through: entry, ..self })
    }

    pub(crate) fn period(&self, name: PeriodName) -> Result<&'a Closed> {
        let found = self.periods.iter().find(|it| key(it.name) == key(name));
        found.ok_or_else(|| Error::Invalid(format!("no period named {name} has been closed")))
    }

    pub(crate) fn is_closed(&self, basis: &Basis) -> bool {
        self.periods.iter().any(|it| it.has(basis))
    }

    /// A closed period takes over nothing that was said elsewhere.
    pub(crate) fn as_shown(&self, standing: &Standing, run: &Run) -> Standing {
        if standing.explained.is_some() && standing.gone.is_none() && self.is_closed(&run.terms.basis) {
            standing.only_of(&run.terms.basis)
        } else {
            standing.clone()
        }
    }

    /// In the runs of a period, or else in the last run that has compared it.
    pub(crate) fn visible(&self, id: BreakId, period: Option<&Closed>) -> Option<Seen<'a>> {
        let of = self.registers.breaks.get(&id)?;
        let series = Some(&self.registers.series[of.series]).filter(|it| self.user.may_see(&it.fund))?;
        let (standing, run) = match period {
            Some(period) => {
                let basis = &period.basis_of(series.compared);
                let (mut standing, run) = of.of_basis(series, basis, self.through)?;
                if !Arc::ptr_eq(run, self.registers.runs.last(&series.fund, basis, self.through)?) {
                    let finder = standing.gone.take().map_or_else(|| run.clone(), |(_, finder)| finder);
                    standing.gone = Some((Fate::Superseded, finder));
                }
                (standing, &**run)
            }
            None => of.last(series, self.through).map(|(standing, run)| (self.as_shown(standing, run), run))?,
        };
        Some(Seen { id, of, series, run, standing })
    }

    pub(crate) fn find(&self, id: BreakId, period: Option<PeriodName>) -> Result<Seen<'a>> {
        let Some(last) = self.visible(id, None) else {
            self.registers.holes.check(|_| id.0 <= self.last_break && !self.registers.breaks.contains_key(&id))?;
            return Err(Error::NotFound(format!("there is no break {id} that you may see")));
        };
        self.registers.holes.check_register(last.series.register)?;
        let Some(name) = period else { return Ok(last) };
        let absent = || Error::NotFound(format!("no run of the period {name} has found {id}"));
        let period = self.period(name)?;
        self.check_period(period, &last.series.fund)?;
        self.visible(id, Some(period)).ok_or_else(absent)
    }
}
