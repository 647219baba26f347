//! What the entries add up to, and the rules for explaining and approving.
//!
//! A break is the list of its steps, each with its entry's number. So the registers can be read as of any entry.

use crate::entry::Entry;
use crate::{Act, BreakId, Compared, Error, Explanation, Finding, Result, Terms, require};
use corvid::B256;
use jiff::Timestamp;
use ledger::{PeriodName, User};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Open,
    Explained,
    /// It is still a break.
    Approved,
    /// The last run of its fund did not find it.
    Cleared,
}

/// Who made an entry, and when. Entries are numbered from 1.
pub(crate) struct Origin {
    pub entry: u64,
    pub by: String,
    pub time: Timestamp,
}

pub(crate) enum Step {
    Found(Box<Finding>),
    Cleared,
    Explained(Box<Explanation>),
    Approved,
}

pub(crate) struct Break {
    pub register: PeriodName,
    pub compared: Compared,
    /// The first is [`Step::Found`].
    pub steps: Vec<(Arc<Origin>, Step)>,
}

/// A break after some of its steps.
#[derive(Clone, Copy)]
pub(crate) struct Standing<'a> {
    pub finding: &'a Finding,
    pub state: State,
    /// The run that added it, or last reopened it.
    pub opened: &'a Origin,
    pub explanation: Option<(&'a Origin, &'a Explanation)>,
    pub approval: Option<&'a Origin>,
    /// It rises whenever its difference, state or explanation changes.
    pub version: u64,
}

impl<'a> Standing<'a> {
    fn open(finding: &'a Finding, opened: &'a Origin, version: u64) -> Self {
        Self { finding, state: State::Open, opened, explanation: None, approval: None, version }
    }

    /// Whether what was said of it holds for `finding` too.
    pub fn goes_on_as(&self, finding: &Finding) -> bool {
        self.state != State::Cleared && self.finding.difference == finding.difference
    }

    pub fn after(self, (origin, step): &'a (Arc<Origin>, Step)) -> Self {
        let version = self.version + 1;
        match step {
            Step::Found(finding) if self.goes_on_as(finding) => Self { finding, ..self },
            Step::Found(finding) => Self::open(finding, origin, version),
            Step::Cleared => Self { state: State::Cleared, version, ..self },
            Step::Explained(it) => {
                Self { state: State::Explained, explanation: Some((origin, it)), approval: None, version, ..self }
            }
            Step::Approved => Self { state: State::Approved, approval: Some(origin), version, ..self },
        }
    }
}

impl Break {
    pub fn first(&self) -> Standing<'_> {
        let (origin, Step::Found(finding)) = &self.steps[0] else { unreachable!("a break begins by being found") };
        Standing::open(finding, origin, 1)
    }

    pub fn fund(&self) -> &str {
        &self.first().finding.fund
    }

    /// `None` if it had yet to be found.
    pub fn standing(&self, through: u64) -> Option<Standing<'_>> {
        let steps = self.steps[1..].iter().take_while(|(origin, _)| origin.entry <= through);
        Some(self.first()).filter(|first| first.opened.entry <= through).map(|first| steps.fold(first, Standing::after))
    }
}

/// What a run did to its register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Saved {
    pub added: u64,
    pub reopened: u64,
    pub cleared: u64,
}

pub(crate) struct Run {
    pub origin: Arc<Origin>,
    pub terms: Terms,
    pub saved: Saved,
}

#[derive(Default)]
pub(crate) struct Register {
    pub runs: Vec<Run>,
    /// In order.
    pub breaks: Vec<BreakId>,
}

#[derive(Default)]
pub struct Registers {
    /// By ID.
    pub(crate) breaks: Vec<Break>,
    /// By [`key`].
    pub(crate) by_name: BTreeMap<String, Register>,
    /// The request and the entry of each change.
    changes: HashMap<B256, (B256, u64)>,
    pub(crate) attached_bytes: u64,
}

/// Names that differ only in case are one name.
pub(crate) fn key(register: PeriodName) -> String {
    register.to_string().to_lowercase()
}

impl Registers {
    /// Adds the entry `number`. It judges nothing, so a later change of the rules leaves the past as it was.
    pub(crate) fn apply(&mut self, number: u64, Entry { change, request, by, time, act }: Entry) {
        self.changes.insert(change, (request, number));
        let origin = Arc::new(Origin { entry: number, by, time });
        match act {
            Act::Run { terms, found, cleared } => self.apply_run(origin, *terms, found, cleared),
            Act::Explain(id, explanation) => {
                self.attached_bytes += explanation.files.iter().map(|(file, _)| file.bytes).sum::<u64>();
                self.breaks[id.0 - 1].steps.push((origin, Step::Explained(explanation.into())));
            }
            Act::Approve(id) => self.breaks[id.0 - 1].steps.push((origin, Step::Approved)),
        }
    }

    fn apply_run(&mut self, origin: Arc<Origin>, terms: Terms, found: Vec<(BreakId, Finding)>, cleared: Vec<BreakId>) {
        let register = self.by_name.entry(key(terms.register)).or_default();
        let name = register.runs.first().map_or(terms.register, |first| first.terms.register);
        let mut saved = Saved { cleared: cleared.len() as u64, ..Saved::default() };
        for (id, finding) in found {
            if let Some(known) = self.breaks.get_mut(id.0 - 1) {
                saved.reopened += u64::from(known.standing(origin.entry).is_some_and(|it| !it.goes_on_as(&finding)));
                known.steps.push((origin.clone(), Step::Found(finding.into())));
            } else {
                let steps = vec![(origin.clone(), Step::Found(finding.into()))];
                self.breaks.push(Break { register: name, compared: terms.compared, steps });
                assert_eq!(id.0, self.breaks.len(), "new breaks take the next IDs");
                register.breaks.push(id);
                saved.added += 1;
            }
        }
        cleared.into_iter().for_each(|id| self.breaks[id.0 - 1].steps.push((origin.clone(), Step::Cleared)));
        register.runs.push(Run { origin, terms, saved });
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

/// The registers through one entry, as one user may see them.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub(crate) registers: &'a Registers,
    pub(crate) through: u64,
    pub(crate) user: &'a User,
}

impl<'a> Reader<'a> {
    /// The same, through an earlier entry.
    pub fn through(self, entry: u64) -> Result<Self> {
        require!(entry <= self.through, Unavailable, "this node has yet to see entry {entry} of the workpapers");
        Ok(Self { through: entry, ..self })
    }

    pub(crate) fn visible(&self, id: BreakId) -> Option<(&'a Break, Standing<'a>)> {
        let found = self.registers.breaks.get(id.0 - 1).filter(|it| self.user.may_see(it.fund()))?;
        Some((found, found.standing(self.through)?))
    }

    pub(crate) fn find(&self, id: BreakId) -> Result<(&'a Break, Standing<'a>)> {
        self.visible(id).ok_or_else(|| Error::NotFound(format!("there is no break {id} that you may see")))
    }

    /// A break that is still there, and is as the user saw it at `version`.
    fn current(&self, id: BreakId, version: Option<u64>) -> Result<Standing<'a>> {
        let (_, standing) = self.find(id)?;
        require!(standing.state != State::Cleared, Conflict, "{id} is cleared: the last run did not find it");
        let now = standing.version;
        require!(
            version.is_none_or(|seen| seen == now),
            Conflict,
            "{id} has changed, and is at version {now}: read it again"
        );
        Ok(standing)
    }

    /// A new explanation takes the place of the last, and needs its own approval.
    pub fn explain(&self, id: BreakId, version: Option<u64>, explanation: Explanation) -> Result<Act> {
        self.current(id, version).map(|_| Act::Explain(id, explanation))
    }

    pub fn approve(&self, id: BreakId, version: Option<u64>) -> Result<Act> {
        let Standing { explanation, approval, .. } = self.current(id, version)?;
        if let Some(Origin { by, .. }) = approval {
            return Err(Error::Conflict(format!("{id} is approved already, by {by}")));
        }
        let (Origin { by, .. }, _) =
            explanation.ok_or_else(|| Error::Conflict(format!("{id} has no explanation to approve")))?;
        let is_other = !User::is_one_name(by, &self.user.name);
        require!(is_other, Forbidden, "you explained {id}, so another person must approve it");
        Ok(Act::Approve(id))
    }
}
