//! A node's copy of the first entries.

use crate::holes::Hole;
use crate::room::{Need, Room};
use crate::{Error, Lost, Registers, Result};
use corvid::B256;
use ledger::State;
use ledger::workpapers::{End, Part};
use sha2::{Digest, Sha256};

#[derive(Default)]
pub(crate) struct Loaded {
    pub registers: Registers,
    /// The [`End::digest`] of each. That of an entry inside a hole is unknown.
    digests: Vec<Option<B256>>,
    pub room: Room,
}

pub(crate) fn chained(before: B256, line: &[u8]) -> B256 {
    B256::new(Sha256::new_with_prefix(before).chain_update(line).finalize().into())
}

pub(crate) fn damaged(why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the entries of the workpapers cannot be read: {why}"))
}

impl Loaded {
    pub fn entries(&self) -> u64 {
        self.digests.len() as u64
    }

    /// Whether it has all that `view` has recorded, and nothing that was given up.
    pub fn has(&self, view: &State) -> bool {
        let End { entries, digest } = view.recorded_workpapers();
        let agrees = |last: u64| self.digests.get(last as usize).is_some_and(|own| own.is_none_or(|it| it == digest));
        let holes = &self.registers.holes.0;
        let is_given_up = |lost: &Lost| match *lost {
            Lost::Part(before) => holes.iter().any(|it| it.before == before && it.given_up_by.is_some()),
            Lost::Attachment(_) => true,
        };
        let mut given_up = self.registers.given_up.range(..=entries).flat_map(|(_, lost)| lost);
        entries.checked_sub(1).is_none_or(agrees) && given_up.all(is_given_up)
    }

    /// Adds what it lacks of a file that follows `before` entries, through the entry `last`.
    pub fn add(&mut self, before: u64, file: &[u8], last: u64) -> Result<()> {
        let text = zstd::decode_all(file).map_err(damaged)?;
        for (number, line) in (before + 1..=last).zip(text.split_inclusive(|&byte| byte == b'\n')) {
            let earlier = self.digests.last().copied().unwrap_or(Some(B256::ZERO));
            if number == self.entries() + 1 {
                let entry = serde_json::from_slice(line).map_err(damaged)?;
                Need::of(&entry, line, &self.registers).into_iter().for_each(|need| self.room.take(need));
                self.registers.apply(number, entry);
                self.digests.push(earlier.map(|earlier| chained(earlier, line)));
            }
        }
        Ok(())
    }

    /// Passes over what it lacks of a part that cannot be read.
    pub fn skip(&mut self, before: u64, Part { end, topics, given_up_by, salvages }: Part) {
        self.registers.holes.0.push(Hole { before, last: end.entries, topics, given_up_by, salvages });
        self.digests.resize(end.entries as usize - 1, None);
        self.digests.push(Some(end.digest));
    }
}
