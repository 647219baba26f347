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
    /// Its registers go on after this entry, from where they stood before the hole.
    pub given_up_by: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Holes(pub Vec<Hole>);

impl Holes {
    /// Whether the entry `number` may build on one that is missing. If so, it is missing too.
    pub fn swallow(&mut self, number: u64, act: &Act) -> bool {
        let Some(register) = act.register().filter(|_| !self.0.is_empty()).map(key) else { return false };
        let holds =
            |it: &&mut Hole| it.given_up_by.is_none_or(|end| number < end) && it.topics.registers.may_have(&register);
        self.0.iter_mut().filter(holds).map(|hole| hole.topics.add(&act.topics())).count() > 0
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
