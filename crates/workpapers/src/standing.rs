//! How a break stands in each run of its fund.
//!
//! A break is the list of its marks, each with its entry's number, so it can be read as of any entry. A run marks only the
//! breaks that it changes. Once a run is saved, nothing but a sign-off that names it changes how a break stands in it.

use crate::{Basis, BreakId, Compared, Explanation, Finding, Saved, Terms};
use jiff::Timestamp;
use ledger::PeriodName;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Open,
    Explained,
    /// It is still a break.
    Approved,
    /// A later run has compared the same, and did not find it.
    Cleared,
}

/// Who made an entry, and when. Entries are numbered from 1.
pub(crate) struct Origin {
    pub entry: u64,
    pub by: String,
    pub time: Timestamp,
}

pub(crate) struct Run {
    pub origin: Arc<Origin>,
    pub terms: Terms,
    pub saved: Saved,
}

/// One register's runs of one fund's balances, or of its transactions, and their breaks. Both are in order.
pub(crate) struct Series {
    pub register: PeriodName,
    pub compared: Compared,
    pub fund: String,
    pub runs: Vec<Arc<Run>>,
    pub breaks: Vec<BreakId>,
}

impl Series {
    pub fn runs_through(&self, entry: u64) -> &[Arc<Run>] {
        &self.runs[..self.runs.partition_point(|run| run.origin.entry <= entry)]
    }

    pub fn run(&self, entry: u64) -> &Arc<Run> {
        self.runs_through(entry).last().filter(|it| it.origin.entry == entry).expect("an entry names an earlier run")
    }
}

pub(crate) struct Explained {
    pub origin: Arc<Origin>,
    /// In which it was given.
    pub run: Arc<Run>,
    pub explanation: Explanation,
}

#[derive(Clone)]
pub(crate) struct Standing {
    pub finding: Arc<Finding>,
    /// The run that added it, or last reopened it.
    pub opened: Arc<Origin>,
    pub explained: Option<Arc<Explained>>,
    pub approved: Option<Arc<Origin>>,
    pub is_cleared: bool,
    /// Two standings of a break with one version have the same difference, state and explanation.
    pub version: u64,
}

impl Standing {
    pub fn state(&self) -> State {
        match self {
            Self { is_cleared: true, .. } => State::Cleared,
            Self { approved: Some(_), .. } => State::Approved,
            Self { explained: Some(_), .. } => State::Explained,
            _ => State::Open,
        }
    }

    /// Without what was said of another basis.
    pub fn only_of(&self, basis: &Basis) -> Self {
        match self.explained.as_ref().is_some_and(|it| it.run.terms.basis != *basis) {
            true => Self { explained: None, approved: None, ..self.clone() },
            false => self.clone(),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Step {
    Found,
    Cleared,
    Explained,
    Approved,
    /// From here on the fund's runs say nothing of it.
    Passed,
}

/// What one entry made of a break.
pub(crate) struct Mark {
    pub origin: Arc<Origin>,
    pub step: Step,
    /// The run in which it stands so.
    pub run: Arc<Run>,
    pub standing: Standing,
    /// Whether `run` was then the last that had compared the break, so that later ones start from this.
    pub is_current: bool,
    /// Whether a run of the fund had come since `run`, which did not compare the break.
    pub is_passed: bool,
}

pub(crate) struct Break {
    /// Its place in `Registers::series`.
    pub series: usize,
    pub marks: Vec<Mark>,
    /// The highest so far.
    pub version: u64,
}

impl Break {
    pub fn marks_through(&self, entry: u64) -> &[Mark] {
        &self.marks[..self.marks.partition_point(|mark| mark.origin.entry <= entry)]
    }

    fn current(&self, through: u64) -> Option<&Mark> {
        self.marks_through(through).iter().rfind(|mark| mark.is_current)
    }

    pub fn is_passed(&self, through: u64) -> bool {
        self.current(through).is_some_and(|mark| mark.is_passed)
    }

    /// As it stands in the last run that has compared it. `None` if it had yet to be found.
    pub fn last<'a>(&'a self, series: &'a Series, through: u64) -> Option<(&'a Standing, &'a Run)> {
        let mark = self.current(through)?;
        let is_left = mark.is_passed || mark.standing.is_cleared;
        Some((&mark.standing, if is_left { &mark.run } else { series.runs_through(through).last()? }))
    }

    /// As it stands in a run of its series, if that has found it.
    pub fn found_in(&self, run: &Run, through: u64) -> Option<&Standing> {
        let entry = run.origin.entry;
        let found = self.current(entry).filter(|mark| !mark.is_passed && !mark.standing.is_cleared)?;
        let mut later = self.marks_through(through).iter().rev().take_while(|mark| mark.origin.entry > entry);
        Some(&later.find(|mark| mark.run.origin.entry == entry).unwrap_or(found).standing)
    }

    /// As the runs of just this basis have left it, whatever others have found. `None` if none of them has found it.
    pub fn of_basis<'a>(&self, series: &'a Series, basis: &Basis, through: u64) -> Option<(Standing, &'a Run)> {
        let runs = series.runs_through(through).iter().rev().filter(|run| run.terms.basis == *basis);
        let last = runs.clone().next()?;
        let (later, standing) = runs.enumerate().find_map(|(nth, run)| Some((nth, self.found_in(run, through)?)))?;
        Some((Standing { is_cleared: later > 0, ..standing.only_of(basis) }, last))
    }
}
