//! The registers as they are shown.

use crate::reach::warnings_of_rows;
use crate::registers::{Register, Seen, key};
use crate::standing::{Run, Step};
use crate::{
    Attachment, Basis, BreakId, Closed, Compared, Error, EventId, Finding, Funds, Method, Reader, Result, Saved, State,
};
use admission::Metered;
use corvid::{B256, Height};
use jiff::Timestamp;
use ledger::PeriodName;
use reconciliation::Policy;
use serde::Serialize;
use std::collections::{BTreeSet, HashSet};
use std::{fmt, str::FromStr};

#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub id: BreakId,
    pub register: PeriodName,
    pub compared: Compared,
    /// The last block of the run in which it stands so.
    pub run_block: Height,
    /// A closed period that this run has compared.
    pub period: Option<PeriodName>,
    #[serde(flatten)]
    pub finding: Finding,
    pub state: State,
    /// Why it is set aside.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<&'static str>,
    /// The register whose later run the package of `period` has instead.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub superseded_by: Option<PeriodName>,
    /// Whether its run has looked at disputed blocks, and is not known to be later than a resolution.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disputed: bool,
    pub version: u64,
    pub opened_at: Timestamp,
    pub note: Option<String>,
    pub events: Vec<EventId>,
    pub files: Vec<Attachment>,
    pub explained_by: Option<String>,
    pub explained_at: Option<Timestamp>,
    pub approved_by: Option<String>,
    pub approved_at: Option<Timestamp>,
    /// Whether the one who explained it made the token of the one who approved it, or the other way round.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub one_made_the_others_token: bool,
}

impl Row {
    /// About what it takes, in memory or as text.
    pub fn bytes(&self) -> usize {
        let Finding { lines, candidates, .. } = &self.finding;
        let lists = 12 * lines.len() + 70 * candidates.len() + 40 * self.events.len() + 320 * self.files.len();
        size_of::<Self>() + lists + self.note.as_ref().map_or(0, String::len)
    }
}

/// A run, without the names of its funds.
#[derive(Clone, Debug, Serialize)]
pub struct RunRow {
    pub register: PeriodName,
    pub saved_by: String,
    pub saved_at: Timestamp,
    #[serde(flatten)]
    pub basis: Basis,
    pub until_block: Option<Height>,
    #[serde(rename = "final")]
    pub is_final: bool,
    /// The closed periods that it has compared. A year and its last quarter may have the same balances.
    pub periods: Vec<PeriodName>,
    pub books_sha256: B256,
    pub policy: Option<Policy>,
    #[serde(flatten)]
    pub method: Method,
    /// Of the reader's funds, if that is known.
    pub material_in_aggregate: Option<bool>,
}

/// A run that has just been saved.
#[derive(Debug, Serialize)]
pub struct SavedRun {
    #[serde(flatten)]
    pub run: RunRow,
    #[serde(flatten)]
    pub counts: Saved,
    pub warnings: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct RegisterRow {
    pub register: PeriodName,
    pub runs: usize,
    pub last_run: RunRow,
    pub open: u64,
    pub explained: u64,
    pub approved: u64,
    pub set_aside: u64,
    pub cleared: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Filter<'a> {
    pub state: Option<State>,
    /// Only those that the last run added or reopened. That is the last of the fund and the period, if they are named.
    pub is_new: bool,
    pub fund: Option<&'a str>,
    /// The breaks as its package has them.
    pub period: Option<PeriodName>,
}

/// Where a page ends. It keeps later pages to the entries that the first had.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    through: u64,
    last: BreakId,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.through, self.last)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse =
            |(through, last): (&str, &str)| Some(Self { through: through.parse().ok()?, last: last.parse().ok()? });
        text.split_once('.').and_then(parse).ok_or_else(|| Error::Invalid("the cursor is not a page's `next`".into()))
    }
}

#[derive(Debug, Serialize)]
pub struct Page {
    pub last_run: RunRow,
    pub breaks: Vec<Row>,
    pub next: Option<String>,
    pub warnings: Vec<String>,
}

/// A break as one entry left it.
#[derive(Debug, Serialize)]
pub struct History {
    /// `found`, `cleared`, `set_aside`, `explained` or `approved`.
    pub step: &'static str,
    pub by: String,
    pub time: Timestamp,
    #[serde(flatten)]
    pub after: Row,
}

/// How a break stands in a closed period.
#[derive(Debug, Serialize)]
pub struct InPeriod {
    pub period: PeriodName,
    pub state: State,
}

impl<'a> Reader<'a> {
    fn periods_of(&self, run: &Run) -> impl Iterator<Item = PeriodName> {
        self.periods.iter().filter(|it| it.has(&run.terms.basis)).map(|it| it.name)
    }

    /// Two periods may end at one block, so one that was asked about is `named`.
    fn row_of(&self, seen: Seen, named: Option<&Closed>) -> Row {
        let (superseded_by, Seen { id, series, run, standing, .. }) = (self.superseded_by(&seen), seen);
        let (explained, approved) = (standing.explained.as_deref(), standing.approved.as_deref());
        let explanation = explained.map(|it| &it.explanation);
        Row {
            id,
            register: series.register,
            compared: series.compared,
            run_block: run.terms.basis.block,
            period: named.map(|it| it.name).or_else(|| self.periods_of(run).next()),
            finding: Finding::clone(&standing.finding),
            state: standing.state(),
            reason: standing.gone.as_ref().and_then(|(fate, _)| fate.reason()),
            superseded_by,
            disputed: self.disputes.touch(run),
            version: standing.version,
            opened_at: standing.opened.time,
            note: explanation.map(|it| it.note.clone()),
            events: explanation.map(|it| it.events.clone()).unwrap_or_default(),
            files: explanation.map(|it| it.files.clone()).unwrap_or_default(),
            explained_by: explained.map(|it| it.origin.by.clone()),
            explained_at: explained.map(|it| it.origin.time),
            approved_by: approved.map(|it| it.by.clone()),
            approved_at: approved.map(|it| it.time),
            one_made_the_others_token: explained
                .zip(approved)
                .is_some_and(|(it, approved)| it.origin.shares_token_with(approved)),
        }
    }

    fn run_row(&self, run: &Run) -> RunRow {
        self.run_row_for(run, self.user.funds.as_ref())
    }

    /// For a reader who may see some `funds`, or all.
    pub(crate) fn run_row_for(&self, run: &Run, funds: Option<&BTreeSet<String>>) -> RunRow {
        let Run { origin, terms, .. } = run;
        RunRow {
            register: terms.register,
            saved_by: origin.by.clone(),
            saved_at: origin.time,
            basis: terms.basis,
            until_block: terms.until_block,
            is_final: terms.is_final,
            periods: self.periods_of(run).collect(),
            books_sha256: terms.books_sha256,
            policy: terms.policy.clone(),
            method: if funds.is_some() { terms.method.without_texts() } else { terms.method.clone() },
            material_in_aggregate: terms.is_material_for(|fund| funds.is_none_or(|own| own.contains(fund))),
        }
    }

    /// Those that compared a fund which the user may see.
    pub(crate) fn runs(&self, register: &'a Register) -> impl DoubleEndedIterator<Item = &'a Run> + use<'a> {
        let (user, through) = (self.user, self.through);
        let is_visible =
            move |run: &Run| user.funds.as_ref().is_none_or(|own| run.terms.funds.among(own).next().is_some());
        register.runs.iter().map(|run| &**run).filter(move |run| run.origin.entry <= through && is_visible(run))
    }

    /// Fails if a hole may hide a break of some funds, or of any, that the user may see.
    pub(crate) fn check_funds(&self, chosen: Option<&BTreeSet<String>>) -> Result<()> {
        let funds = chosen.or(self.user.funds.as_ref());
        self.registers.holes.check(|it| funds.is_none_or(|all| all.iter().any(|fund| it.funds.may_have(fund))))
    }

    pub fn registers(&self) -> Result<Vec<RegisterRow>> {
        self.check_funds(None)?;
        let row = |register: &'a Register| {
            let (last_run, mut counts) = (self.run_row(self.runs(register).next_back()?), [0; State::ALL.len()]);
            let breaks = register.breaks.iter().filter_map(|&id| self.visible(id, None));
            breaks.for_each(|it| counts[it.standing.state() as usize] += 1);
            let ([open, explained, approved, set_aside, _, cleared], runs) = (counts, self.runs(register).count());
            Some(RegisterRow {
                register: last_run.register,
                runs,
                last_run,
                open,
                explained,
                approved,
                set_aside,
                cleared,
            })
        };
        Ok(Metered(self.registers.by_name.values().filter_map(row)).collect())
    }

    /// Up to `limit` breaks, by ID.
    pub fn page(self, name: PeriodName, filter: Filter, cursor: Option<Cursor>, limit: usize) -> Result<Page> {
        let this = self.through(cursor.map_or(self.through, |it| it.through))?;
        this.registers.holes.check_register(name)?;
        let period = filter.period.map(|it| this.period(it)).transpose()?;
        let register = this.registers.by_name.get(&key(name)).filter(|it| this.runs(it).next().is_some());
        let register =
            register.ok_or_else(|| Error::NotFound(format!("there is no register {name} that you may see")))?;
        if let Some(period) = period.filter(|_| this.registers.holes.open().next().is_some()) {
            let sets = HashSet::<&Funds>::from_iter(register.runs.iter().map(|run| &run.terms.funds));
            let funds = sets.into_iter().flat_map(Funds::iter);
            let mut listed = funds.filter(|&it| this.user.may_see(it) && filter.fund.is_none_or(|fund| fund == it));
            listed.try_for_each(|fund| this.check_period(period, fund))?;
        }
        let is_asked = |run: &&Run| {
            filter.fund.is_none_or(|it| run.terms.funds.contains(it))
                && period.is_none_or(|it| it.has(&run.terms.basis))
        };
        let Some(last_run) = this.runs(register).rfind(is_asked) else {
            let fund = filter.fund.map(|it| format!(" the fund {it:?}")).unwrap_or_default();
            let period = period.map(|it| format!(" over just the period {}", it.name)).unwrap_or_default();
            return Err(Error::NotFound(format!("no run of the register {name} has compared{fund}{period}")));
        };
        let is_wanted = |Seen { standing, series, .. }: &Seen| {
            filter.state.is_none_or(|state| standing.state() == state)
                && (!filter.is_new || (standing.opened.entry == last_run.origin.entry && standing.gone.is_none()))
                && filter.fund.is_none_or(|fund| series.fund == fund)
        };
        let start = register.breaks.partition_point(|&id| cursor.is_some_and(|it| id <= it.last));
        let mut wanted = register.breaks[start..].iter().filter_map(|&id| this.visible(id, period).filter(is_wanted));
        let breaks = Vec::from_iter(Metered(wanted.by_ref().take(limit).map(|it| this.row_of(it, period))));
        let next =
            wanted.next().and(breaks.last()).map(|row| Cursor { through: this.through, last: row.id }.to_string());
        let of_losses = this.registers.holes.warnings(name, last_run.origin.entry);
        let warnings = of_losses.chain(warnings_of_rows(&breaks)).collect();
        Ok(Page { last_run: this.run_row(last_run), warnings, breaks, next })
    }

    /// If the user may see it, and it is of some `funds`, or of any.
    pub(crate) fn row_among(
        &self,
        id: BreakId,
        funds: Option<&BTreeSet<String>>,
        period: Option<&Closed>,
    ) -> Option<Row> {
        let seen = self.visible(id, period).filter(|it| funds.is_none_or(|funds| funds.contains(&it.series.fund)))?;
        Some(self.row_of(seen, period))
    }

    pub fn row(&self, id: BreakId, period: Option<PeriodName>) -> Result<Row> {
        Ok(self.row_of(self.find(id, period)?, period.map(|it| self.period(it)).transpose()?))
    }

    /// The closed periods whose packages have the break, unless a lost entry may bear on that.
    pub fn in_periods(&self, id: BreakId) -> Vec<InPeriod> {
        let of = |period: &Closed| {
            let seen =
                self.visible(id, Some(period)).filter(|it| self.check_period(period, &it.series.fund).is_ok())?;
            Some(InPeriod { period: period.name, state: seen.standing.state() })
        };
        self.periods.iter().filter_map(of).collect()
    }

    /// In all runs, oldest first.
    pub fn history(&self, id: BreakId) -> Result<Vec<History>> {
        let Seen { of, series, .. } = self.find(id, None)?;
        let history = of.marks_through(self.through).iter().filter_map(|mark| {
            let step = match mark.step {
                Step::Found => "found",
                Step::Gone => mark.standing.state().name(),
                Step::Explained => "explained",
                Step::Approved => "approved",
                Step::Passed => return None,
            };
            let seen = Seen { id, of, series, run: &mark.run, standing: self.as_shown(&mark.standing, &mark.run) };
            Some(History { step, by: mark.origin.by.clone(), time: mark.origin.time, after: self.row_of(seen, None) })
        });
        Ok(Metered(history).collect())
    }

    /// The SHA-256 of a file that was attached to the break, in a period or anywhere: the one with this SHA-256, or else the
    /// last with this name.
    pub fn attachment(&self, id: BreakId, period: Option<PeriodName>, name: &str) -> Result<B256> {
        let Seen { of, run, .. } = self.find(id, period)?;
        let marks = of.marks_through(self.through).iter().filter(|it| it.step == Step::Explained);
        let marks = marks.filter(|it| period.is_none() || it.run.terms.basis == run.terms.basis);
        let mut files = marks.filter_map(|it| it.standing.explained.as_ref()).flat_map(|it| &it.explanation.files);
        let file = files.clone().find(|it| name.parse() == Ok(it.sha256)).or_else(|| files.rfind(|it| it.name == name));
        file.map(|it| it.sha256).ok_or_else(|| Error::NotFound(format!("{id} has no file {name:?}")))
    }

    /// The run that is the last entry, and what it did.
    pub fn saved(&self, name: PeriodName) -> Option<SavedRun> {
        let last = self.runs(self.registers.by_name.get(&key(name))?).next_back()?;
        let saved = || SavedRun { run: self.run_row(last), counts: last.saved, warnings: self.warnings_of_run(last) };
        (last.origin.entry == self.through).then(saved)
    }
}
