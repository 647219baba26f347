//! How a break stands in each run of its fund.
//!
//! A break is the list of its marks, each with its entry's number, so it can be read as of any entry. A run marks only the
//! breaks that it changes. Once a run is saved, nothing but a sign-off that names it changes how a break stands in it.

use crate::{Basis, BreakId, Compared, Explanation, Fate, Finding, Saved, Terms};
use jiff::Timestamp;
use ledger::{Holder, PeriodName};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Open,
    Explained,
    /// It is still a break.
    Approved,
    /// A later run did not find it, and did not show that it is corrected.
    SetAside,
    /// A later run of its fund and period was saved in another register.
    Superseded,
    /// A later run has shown that the very thing that it was about agrees exactly.
    Cleared,
}

impl State {
    pub const ALL: [Self; 6] =
        [Self::Open, Self::Explained, Self::Approved, Self::SetAside, Self::Superseded, Self::Cleared];

    pub fn name(self) -> &'static str {
        ["open", "explained", "approved", "set_aside", "superseded", "cleared"][self as usize]
    }

    /// Whether the last run has found it.
    pub fn stands(self) -> bool {
        self <= Self::Approved
    }
}

/// Who made an entry, and when. Entries are numbered from 1.
pub(crate) struct Origin {
    pub entry: u64,
    pub by: String,
    pub holder: Option<Arc<Holder>>,
    pub time: Timestamp,
}

impl Origin {
    pub fn holder(&self) -> Cow<'_, Holder> {
        self.holder.as_deref().map_or_else(|| Cow::Owned(Holder::named(&self.by)), Cow::Borrowed)
    }

    /// Whether the author of either entry made the token with which the other was made, and so could have made both.
    pub fn shares_token_with(&self, other: &Self) -> bool {
        let [own, theirs] = [self, other].map(Self::holder);
        own.has_token_from(&theirs) || theirs.has_token_from(&own)
    }
}

pub(crate) struct Run {
    pub origin: Arc<Origin>,
    pub terms: Terms,
    pub saved: Saved,
}

/// One register's runs of one fund's balances, or of its transactions, and their breaks. Both are in order.
/// A fund has one only once it has had a break there.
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

    /// The last first.
    pub fn runs_of(&self, basis: &Basis, through: u64) -> impl Iterator<Item = &Arc<Run>> + Clone {
        let basis = *basis;
        self.runs_through(through).iter().rev().filter(move |run| run.terms.basis == basis)
    }

    pub fn find_run(&self, entry: u64) -> Option<&Arc<Run>> {
        self.runs_through(entry).last().filter(|it| it.origin.entry == entry)
    }

    pub fn run(&self, entry: u64) -> &Arc<Run> {
        self.find_run(entry).expect("an entry names an earlier run")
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
    /// If it no longer stands: why, and the last run that found it.
    pub gone: Option<(Fate, Arc<Run>)>,
    /// Two standings of a break with one version have the same difference, state and explanation.
    pub version: u64,
}

impl Standing {
    pub fn state(&self) -> State {
        match self {
            Self { gone: Some((fate, _)), .. } => fate.state(),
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
    Gone,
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
    pub fn add(&mut self, mark: Mark) {
        // There may be millions of these lists, so they do not double.
        if self.marks.len() == self.marks.capacity() {
            self.marks.reserve_exact(self.marks.len() / 4 + 1);
        }
        self.marks.push(mark);
    }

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
        let is_left = mark.is_passed || mark.standing.gone.is_some();
        Some((&mark.standing, if is_left { &mark.run } else { series.runs_through(through).last()? }))
    }

    /// The last run that has found it.
    pub fn finder<'a>(&'a self, series: &'a Series, through: u64) -> Option<&'a Run> {
        self.last(series, through).map(|(standing, run)| standing.gone.as_ref().map_or(run, |(_, finder)| finder))
    }

    /// As it stands in a run of its series, if that has found it.
    pub fn found_in(&self, run: &Run, through: u64) -> Option<&Standing> {
        let entry = run.origin.entry;
        let found = self.current(entry).filter(|mark| !mark.is_passed && mark.standing.gone.is_none())?;
        let mut later = self.marks_through(through).iter().rev().take_while(|mark| mark.origin.entry > entry);
        Some(&later.find(|mark| mark.run.origin.entry == entry).unwrap_or(found).standing)
    }

    /// As it stands in the last run of just this basis that has found it.
    pub fn found_under<'a>(
        &self,
        series: &'a Series,
        basis: &Basis,
        through: u64,
    ) -> Option<(&Standing, &'a Arc<Run>)> {
        series.runs_of(basis, through).find_map(|run| Some((self.found_in(run, through)?, run)))
    }

    /// What the later runs of the finder's own basis have made of it.
    pub fn fate_after(&self, finder: &Run, through: u64) -> Option<Fate> {
        let marks = self.marks_through(through).iter().rev();
        let own = marks.filter(|mark| mark.step == Step::Gone && mark.run.terms.basis == finder.terms.basis);
        let mut fates = own.filter_map(|mark| mark.standing.gone.as_ref());
        fates.find(|(_, run)| run.origin.entry == finder.origin.entry).map(|(fate, _)| *fate)
    }

    /// As the runs of just this basis have left it, whatever others have found. `None` if none of them has found it.
    pub fn of_basis<'a>(&self, series: &'a Series, basis: &Basis, through: u64) -> Option<(Standing, &'a Arc<Run>)> {
        let (last, (standing, finder)) =
            (series.runs_of(basis, through).next()?, self.found_under(series, basis, through)?);
        let fate = || self.fate_after(finder, through).unwrap_or(Fate::Unproved);
        let gone = (!Arc::ptr_eq(finder, last)).then(|| (fate(), finder.clone()));
        Some((Standing { gone, ..standing.only_of(basis) }, last))
    }
}
