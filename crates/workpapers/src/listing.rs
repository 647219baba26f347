//! The registers as they are shown.

use crate::registers::{Break, Register, Run, Standing, Step, key};
use crate::{Attachment, BreakId, Compared, Error, EventId, Finding, Reader, Result, Saved, State, Terms};
use corvid::{B256, Height};
use jiff::Timestamp;
use ledger::{FileId, PeriodName};
use reconciliation::Policy;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::{fmt, str::FromStr};

#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub id: BreakId,
    pub register: PeriodName,
    pub compared: Compared,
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
    /// Where `files` are in the store.
    #[serde(skip)]
    pub file_ids: Vec<FileId>,
}

impl Row {
    fn new(id: BreakId, of: &Break, standing: Standing) -> Self {
        let Standing { finding, state, opened, explanation, approval, version } = standing;
        let (explained, explanation) = explanation.unzip();
        let (files, file_ids) = explanation.iter().flat_map(|it| &it.files).cloned().unzip();
        Self {
            id,
            register: of.register,
            compared: of.compared,
            finding: finding.clone(),
            state,
            version,
            opened_at: opened.time,
            note: explanation.map(|it| it.note.clone()),
            events: explanation.map(|it| it.events.clone()).unwrap_or_default(),
            files,
            explained_by: explained.map(|it| it.by.clone()),
            explained_at: explained.map(|it| it.time),
            approved_by: approval.map(|it| it.by.clone()),
            approved_at: approval.map(|it| it.time),
            file_ids,
        }
    }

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
    pub compared: Compared,
    pub saved_by: String,
    pub saved_at: Timestamp,
    pub from_block: Option<Height>,
    pub block: Height,
    pub block_hash: B256,
    pub funds_version: u64,
    pub tokens_version: u64,
    pub decoder_version: u64,
    pub books_sha256: B256,
    pub policy: Option<Policy>,
}

impl RunRow {
    fn new(Run { origin, terms, .. }: &Run) -> Self {
        let &Terms { register, compared, from_block, block, block_hash, books_sha256, .. } = terms;
        Self {
            register,
            compared,
            saved_by: origin.by.clone(),
            saved_at: origin.time,
            from_block,
            block,
            block_hash,
            funds_version: terms.funds_version,
            tokens_version: terms.tokens_version,
            decoder_version: terms.decoder_version,
            books_sha256,
            policy: terms.policy.clone(),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct RegisterRow {
    pub register: PeriodName,
    pub runs: usize,
    pub last_run: RunRow,
    pub open: u64,
    pub explained: u64,
    pub approved: u64,
    pub cleared: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Filter<'a> {
    pub state: Option<State>,
    /// Only those that the last run added or reopened.
    pub is_new: bool,
    pub fund: Option<&'a str>,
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
    /// `found`, `cleared`, `explained` or `approved`.
    pub step: &'static str,
    pub by: String,
    pub time: Timestamp,
    #[serde(flatten)]
    pub after: Row,
}

/// The runs of one block, and their breaks.
#[derive(Debug, Default)]
pub struct Schedule {
    pub runs: Vec<RunRow>,
    pub breaks: Vec<Row>,
}

impl<'a> Reader<'a> {
    /// Those that compared a fund which the user may see.
    fn runs(&self, register: &'a Register) -> impl DoubleEndedIterator<Item = &'a Run> + use<'a> {
        let (user, through) = (self.user, self.through);
        let is_visible = move |run: &Run| user.funds.as_ref().is_none_or(|own| !own.is_disjoint(&run.terms.funds));
        register.runs.iter().filter(move |run| run.origin.entry <= through && is_visible(run))
    }

    pub fn registers(&self) -> Vec<RegisterRow> {
        let row = |register: &'a Register| {
            let (last_run, mut counts) = (RunRow::new(self.runs(register).next_back()?), [0; 4]);
            register
                .breaks
                .iter()
                .filter_map(|&id| self.visible(id))
                .for_each(|(_, it)| counts[it.state as usize] += 1);
            let ([open, explained, approved, cleared], runs) = (counts, self.runs(register).count());
            Some(RegisterRow { register: last_run.register, runs, last_run, open, explained, approved, cleared })
        };
        self.registers.by_name.values().filter_map(row).collect()
    }

    /// Up to `limit` breaks, by ID.
    pub fn page(self, name: PeriodName, filter: Filter, cursor: Option<Cursor>, limit: usize) -> Result<Page> {
        let this = self.through(cursor.map_or(self.through, |it| it.through))?;
        let register = this.registers.by_name.get(&key(name));
        let (register, last_run) = register
            .and_then(|it| Some((it, this.runs(it).next_back()?)))
            .ok_or_else(|| Error::NotFound(format!("there is no register {name} that you may see")))?;
        let is_wanted = |it: &Standing| {
            filter.state.is_none_or(|state| it.state == state)
                && (!filter.is_new || it.opened.entry == last_run.origin.entry)
                && filter.fund.is_none_or(|fund| *it.finding.fund == *fund)
        };
        let start = register.breaks.partition_point(|&id| cursor.is_some_and(|it| id <= it.last));
        let mut wanted = register.breaks[start..].iter().filter_map(|&id| {
            this.visible(id).filter(|(_, it)| is_wanted(it)).map(|(of, standing)| Row::new(id, of, standing))
        });
        let breaks = Vec::from_iter(wanted.by_ref().take(limit));
        let next =
            wanted.next().and(breaks.last()).map(|row| Cursor { through: this.through, last: row.id }.to_string());
        Ok(Page { last_run: RunRow::new(last_run), breaks, next })
    }

    /// Those of all registers in the chosen funds, by ID.
    pub fn rows(self, is_chosen: impl Fn(&str) -> bool) -> impl Iterator<Item = Row> {
        (1..=self.registers.breaks.len()).map(BreakId).filter_map(move |id| {
            self.visible(id).filter(|(of, _)| is_chosen(of.fund())).map(|(of, standing)| Row::new(id, of, standing))
        })
    }

    pub fn row(&self, id: BreakId) -> Result<Row> {
        self.find(id).map(|(of, standing)| Row::new(id, of, standing))
    }

    /// Oldest first.
    pub fn history(&self, id: BreakId) -> Result<Vec<History>> {
        let (of, _) = self.find(id)?;
        let steps = of.steps.iter().take_while(|(origin, _)| origin.entry <= self.through);
        let history = steps.scan(of.first(), |standing, next @ (origin, step)| {
            *standing = standing.after(next);
            let step = match step {
                Step::Found(_) => "found",
                Step::Cleared => "cleared",
                Step::Explained(_) => "explained",
                Step::Approved => "approved",
            };
            Some(History { step, by: origin.by.clone(), time: origin.time, after: Row::new(id, of, *standing) })
        });
        Ok(history.collect())
    }

    /// The last file with this name or SHA-256 that was attached to the break.
    pub fn attachment(&self, id: BreakId, name: &str) -> Result<FileId> {
        let (of, _) = self.find(id)?;
        let files = of.steps.iter().flat_map(|(origin, step)| match step {
            Step::Explained(it) if origin.entry <= self.through => &it.files[..],
            _ => &[],
        });
        let file = files.rev().find(|(it, _)| it.name == name || name.parse() == Ok(it.sha256));
        file.map(|(_, file)| *file).ok_or_else(|| Error::NotFound(format!("{id} has no file {name:?}")))
    }

    /// The run that is the last entry, and what it did.
    pub fn saved(&self, name: PeriodName) -> Option<(RunRow, Saved)> {
        let last = self.runs(self.registers.by_name.get(&key(name))?).next_back()?;
        (last.origin.entry == self.through).then(|| (RunRow::new(last), last.saved))
    }

    /// Every break that a run at this block has found in the chosen funds, as the last such run of its fund left it.
    ///
    /// Runs at other blocks change no figure and clear nothing here. What was said of a break counts until one reopened it.
    pub fn schedule(&self, block_hash: B256, is_chosen: impl Fn(&str) -> bool) -> Schedule {
        let mut schedule = Schedule::default();
        for register in self.registers.by_name.values() {
            let mut entries = BTreeMap::<Compared, HashMap<&str, Vec<u64>>>::new();
            for run in self.runs(register).filter(|run| run.terms.block_hash == block_hash) {
                let funds = Vec::from_iter(run.terms.funds.iter().filter(|it| self.user.may_see(it) && is_chosen(it)));
                schedule.runs.extend((!funds.is_empty()).then(|| RunRow::new(run)));
                let of_funds = entries.entry(run.terms.compared).or_default();
                funds.into_iter().for_each(|fund| of_funds.entry(fund).or_default().push(run.origin.entry));
            }
            let row = |&id: &BreakId| {
                let of = &self.registers.breaks[id.0 - 1];
                let runs = entries.get(&of.compared)?.get(of.fund())?;
                let stood = |&run: &u64| Some((run, of.standing(run).filter(|it| it.state != State::Cleared)?));
                let (run, found) = runs.iter().rev().find_map(stood)?;
                let state = (Some(&run) != runs.last()).then_some(State::Cleared);
                let said = self.with_what_was_said(of, run, found);
                Some(Row::new(id, of, Standing { finding: found.finding, state: state.unwrap_or(said.state), ..said }))
            };
            schedule.breaks.extend(register.breaks.iter().filter_map(row));
        }
        schedule
    }

    /// A break as the entry `run` found it, with the explanations and approvals that came before it went or changed.
    fn with_what_was_said(&self, of: &'a Break, run: u64, found: Standing<'a>) -> Standing<'a> {
        let later = of.steps.iter().filter(|(origin, _)| (run + 1..=self.through).contains(&origin.entry));
        let lasts = |(_, step): &&(_, Step)| match step {
            Step::Found(finding) => found.goes_on_as(finding),
            Step::Cleared => false,
            Step::Explained(_) | Step::Approved => true,
        };
        later.take_while(lasts).fold(found, Standing::after)
    }
}
