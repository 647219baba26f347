//! The registers as they are shown.

use crate::registers::{Register, Seen, key};
use crate::run::Subject;
use crate::standing::{Run, Step};
use crate::{
    Attachment, Basis, BreakId, Closed, Compared, Error, EventId, Finding, Method, Reader, Result, Saved, State,
};
use corvid::{B256, Height};
use jiff::Timestamp;
use ledger::PeriodName;
use reconciliation::Policy;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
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
    pub version: u64,
    pub opened_at: Timestamp,
    pub note: Option<String>,
    pub events: Vec<EventId>,
    pub files: Vec<Attachment>,
    pub explained_by: Option<String>,
    pub explained_at: Option<Timestamp>,
    pub approved_by: Option<String>,
    pub approved_at: Option<Timestamp>,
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
    pub material_in_aggregate: bool,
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

/// A run, as far as it is about some chosen funds.
#[derive(Debug)]
pub struct ScheduledRun {
    pub run: RunRow,
    pub funds: Vec<String>,
    /// How many of them it has compared wallet by wallet.
    pub by_wallet: usize,
    /// How many of their differences it has set aside.
    pub set_aside: u64,
    /// Whether it is the last of its kind for any of them.
    pub is_last: bool,
}

/// The runs that have compared just one period, and their breaks.
#[derive(Debug, Default)]
pub struct Schedule {
    /// Oldest first.
    pub runs: Vec<ScheduledRun>,
    pub breaks: Vec<Row>,
    /// The SHA-256 of the books in each fund's last run of each kind.
    pub books: BTreeMap<(Compared, String), B256>,
    /// The first and the last entry of each lost file that may have been about it, and was given up.
    pub given_up: Vec<(u64, u64)>,
    /// When the registers went back to an earlier state, and the funds with a last run from before that, if any has one.
    pub stale: Option<(Timestamp, BTreeSet<String>)>,
    /// How many differences the funds' last runs have set aside.
    pub set_aside: u64,
}

fn subject<'a>(seen: &'a Seen) -> Subject<'a> {
    Subject::of(seen.series.compared, &seen.standing.finding)
}

impl<'a> Reader<'a> {
    fn periods_of(&self, run: &Run) -> impl Iterator<Item = PeriodName> {
        self.periods.iter().filter(|it| it.has(&run.terms.basis)).map(|it| it.name)
    }

    /// Two periods may end at one block, so one that was asked about is `named`.
    fn row_of(&self, Seen { id, series, run, standing, .. }: Seen, named: Option<&Closed>) -> Row {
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
            version: standing.version,
            opened_at: standing.opened.time,
            note: explanation.map(|it| it.note.clone()),
            events: explanation.map(|it| it.events.clone()).unwrap_or_default(),
            files: explanation.map(|it| it.files.clone()).unwrap_or_default(),
            explained_by: explained.map(|it| it.origin.by.clone()),
            explained_at: explained.map(|it| it.origin.time),
            approved_by: approved.map(|it| it.by.clone()),
            approved_at: approved.map(|it| it.time),
        }
    }

    fn run_row(&self, run @ Run { origin, terms, .. }: &Run) -> RunRow {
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
            method: terms.method.clone(),
            material_in_aggregate: terms.is_material_in_aggregate,
        }
    }

    /// Those that compared a fund which the user may see.
    fn runs(&self, register: &'a Register) -> impl DoubleEndedIterator<Item = &'a Run> + use<'a> {
        let (user, through) = (self.user, self.through);
        let is_visible = move |run: &Run| user.funds.as_ref().is_none_or(|own| !own.is_disjoint(&run.terms.funds));
        register.runs.iter().map(|run| &**run).filter(move |run| run.origin.entry <= through && is_visible(run))
    }

    /// Fails if a hole may hide a break of some funds, or of any, that the user may see.
    fn check_funds(&self, chosen: Option<&BTreeSet<String>>) -> Result<()> {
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
        Ok(self.registers.by_name.values().filter_map(row).collect())
    }

    /// Up to `limit` breaks, by ID.
    pub fn page(self, name: PeriodName, filter: Filter, cursor: Option<Cursor>, limit: usize) -> Result<Page> {
        let this = self.through(cursor.map_or(self.through, |it| it.through))?;
        this.registers.holes.check_register(name)?;
        let period = filter.period.map(|it| this.period(it)).transpose()?;
        let register = this.registers.by_name.get(&key(name)).filter(|it| this.runs(it).next().is_some());
        let register =
            register.ok_or_else(|| Error::NotFound(format!("there is no register {name} that you may see")))?;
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
        let breaks = Vec::from_iter(wanted.by_ref().take(limit).map(|it| this.row_of(it, period)));
        let next =
            wanted.next().and(breaks.last()).map(|row| Cursor { through: this.through, last: row.id }.to_string());
        Ok(Page { last_run: this.run_row(last_run), breaks, next })
    }

    /// Those of all registers, in some funds or in all, by ID.
    pub fn rows(
        self,
        funds: Option<&'a BTreeSet<String>>,
        period: Option<PeriodName>,
    ) -> Result<impl Iterator<Item = Row>> {
        self.check_funds(funds)?;
        Ok(self.rows_of(funds, period.map(|it| self.period(it)).transpose()?))
    }

    fn rows_of(self, funds: Option<&'a BTreeSet<String>>, period: Option<&'a Closed>) -> impl Iterator<Item = Row> {
        let seen = self.registers.breaks.keys().filter_map(move |&id| self.visible(id, period));
        let chosen = seen.filter(move |it| funds.is_none_or(|funds| funds.contains(&it.series.fund)));
        let mut repeats = BTreeSet::new();
        if let Some(period) = period {
            // What several registers have is listed once, as the last one has it.
            let is_last = |it: &&Seen| {
                let last = self.registers.last_run(&it.series.fund, &period.basis_of(it.series.compared), self.through);
                last.is_some_and(|last| last.origin.entry == it.run.origin.entry)
            };
            let all = Vec::from_iter(chosen.clone());
            let (last, earlier): (Vec<_>, Vec<_>) = all.iter().partition(is_last);
            let last = BTreeSet::from_iter(last.into_iter().take_while(|_| !earlier.is_empty()).map(subject));
            repeats.extend(earlier.into_iter().filter(|it| last.contains(&subject(it))).map(|it| it.id));
        }
        chosen.filter(move |it| !repeats.contains(&it.id)).map(move |it| self.row_of(it, period))
    }

    pub fn row(&self, id: BreakId, period: Option<PeriodName>) -> Result<Row> {
        Ok(self.row_of(self.find(id, period)?, period.map(|it| self.period(it)).transpose()?))
    }

    /// The closed periods whose packages have the break.
    pub fn in_periods(&self, id: BreakId) -> Vec<InPeriod> {
        let of = |it: &Closed| Some(InPeriod { period: it.name, state: self.visible(id, Some(it))?.standing.state() });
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
        Ok(history.collect())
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
    pub fn saved(&self, name: PeriodName) -> Option<(RunRow, Saved)> {
        let last = self.runs(self.registers.by_name.get(&key(name))?).next_back()?;
        (last.origin.entry == self.through).then(|| (self.run_row(last), last.saved))
    }

    /// What a package of these funds has, from all registers. The user may see them all.
    pub fn schedule(&self, period: PeriodName, funds: &BTreeSet<String>) -> Result<Schedule> {
        let (period, mut schedule) = (self.period(period)?, Schedule::default());
        let names = Vec::from_iter(funds.iter().map(String::as_str));
        schedule.given_up = self.registers.holes.check_block(period.basis.block, &names)?;
        let all = self.registers.by_name.values().flat_map(|register| self.runs(register));
        let mut runs =
            Vec::from_iter(all.filter(|run| period.has(&run.terms.basis) && !run.terms.funds.is_disjoint(funds)));
        runs.sort_by_key(|run| run.origin.entry);
        for run @ Run { origin, terms, .. } in runs {
            let own = Vec::from_iter(terms.funds.intersection(funds).cloned());
            schedule.books.extend(own.iter().map(|fund| ((terms.basis.compared, fund.clone()), terms.books_sha256)));
            let set_aside = own.iter().filter_map(|fund| terms.set_aside.get(fund)).sum();
            let by_wallet = own.iter().filter(|&fund| terms.by_wallet.contains(fund)).count();
            let last = |fund: &String| self.registers.last_run(fund, &terms.basis, self.through);
            let ended =
                Vec::from_iter(own.iter().filter(|it| last(it).is_some_and(|it| it.origin.entry == origin.entry)));
            let is_last = !ended.is_empty();
            schedule.set_aside += ended.iter().filter_map(|&fund| terms.set_aside.get(fund)).sum::<u64>();
            if let Some(back) = self.went_back.filter(|it| is_last && origin.entry <= it.entries) {
                schedule.stale.get_or_insert((back.time, BTreeSet::new())).1.extend(ended.into_iter().cloned());
            }
            schedule.runs.push(ScheduledRun { run: self.run_row(run), funds: own, by_wallet, set_aside, is_last });
        }
        if !schedule.runs.is_empty() {
            schedule.breaks.extend(Reader::rows_of(*self, Some(funds), Some(period)));
        }
        Ok(schedule)
    }
}
