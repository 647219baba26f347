//! Entries whose file cannot be read, and the answers that cannot do without them.
//!
//! An entry builds only on those of its own register. So a hole stops the registers that it may be about, and no other.

use crate::registers::key;
use crate::{Act, Error, Result};
use corvid::Height;
use ledger::PeriodName;
use ledger::workpapers::Topics;

pub(crate) struct Hole {
    /// The entries before its part.
    pub before: u64,
    pub last: u64,
    /// With those of the later entries that build on it.
    pub topics: Topics,
    /// Its registers go on after this entry.
    pub given_up_by: Option<u64>,
    /// Whether the entries up to there are [salvaged](crate::salvage). 0.7.0 dropped them.
    pub salvages: bool,
}

/// The entries between which an entry may build on lost ones.
#[derive(Clone, Copy)]
pub(crate) struct Missing {
    pub before: u64,
    pub last: u64,
}

/// What the holes mean for a later entry.
pub(crate) enum Bearing {
    Nothing,
    /// It counts as missing too.
    Hides,
    Salvages(Missing),
}

#[derive(Default)]
pub(crate) struct Holes(pub Vec<Hole>);

impl Holes {
    /// Those on which the entry `number` may build take on its topics.
    pub fn bearing_on(&mut self, number: u64, act: &Act) -> Bearing {
        let Some(register) = act.register().filter(|_| !self.0.is_empty()).map(key) else { return Bearing::Nothing };
        let holds =
            |it: &&mut Hole| it.given_up_by.is_none_or(|end| number < end) && it.topics.registers.may_have(&register);
        let mut holes = Vec::from_iter(self.0.iter_mut().filter(holds));
        holes.iter_mut().for_each(|hole| hole.topics.add(&act.topics()));
        match holes.first().zip(holes.last()) {
            None => Bearing::Nothing,
            Some(_) if holes.iter().any(|hole| hole.given_up_by.is_none() || !hole.salvages) => Bearing::Hides,
            Some((first, last)) => Bearing::Salvages(Missing { before: first.before, last: last.last }),
        }
    }

    /// For whoever is shown a register's breaks as the run that is the entry `run` has them.
    pub fn warnings(&self, register: PeriodName, run: u64) -> impl Iterator<Item = String> {
        let bears = move |it: &&Hole| it.given_up_by > Some(run) && it.topics.registers.may_have(&key(register));
        self.0.iter().filter(bears).map(|Hole { before, last, .. }| {
            format!(
                "The entries {} to {last} were lost, and may have been of this register. So breaks may be missing, or stand \
                 as they did earlier. Save the books again.",
                before + 1
            )
        })
    }

    pub fn open(&self) -> impl Iterator<Item = &Hole> {
        self.0.iter().filter(|hole| hole.given_up_by.is_none())
    }

    /// Fails if entries that `matter` cannot be read.
    pub fn check(&self, matter: impl Fn(&Topics) -> bool) -> Result<()> {
        let Some(Hole { before, last, .. }) = self.open().find(|hole| matter(&hole.topics)) else { return Ok(()) };
        Err(Error::Unavailable(format!(
            "the entries {} to {last} of the registers of breaks cannot be read, and may bear on this answer. If their file \
             is lost for good, restore a backup that has it, or have an admin run `breaks give-up`",
            before + 1
        )))
    }

    pub fn check_register(&self, name: PeriodName) -> Result<()> {
        self.check(|topics| topics.registers.may_have(&key(name)))
    }

    /// For an answer about runs that end at `block`. Gives the first and the last entry of each hole there that was given up.
    pub fn check_block(&self, block: Height, funds: &[&str]) -> Result<Vec<(u64, u64)>> {
        let matter = |topics: &Topics| topics.may_have_block(block) && funds.iter().any(|it| topics.funds.may_have(it));
        self.check(matter)?;
        Ok(self.0.iter().filter(|hole| matter(&hole.topics)).map(|hole| (hole.before + 1, hole.last)).collect())
    }
}
