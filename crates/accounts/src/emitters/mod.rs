//! The first block at which each contract showed itself a token, or emitted an irregular or an undecoded event.

use crate::Family;
use corvid::{Address, Height, token::Form};
use segment::Transfers;
use serde::{Deserialize, Serialize};

/// What an event shows of its contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Token,
    Irregular(Form),
    Undecoded,
}

/// From the top: 80 bits of a contract's hash, a byte for the [`Sign`], and a block in 40 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fact(pub u128);

/// At least each contract's first event with each of the family's signs, but for some that `seen` has from an earlier block.
pub fn facts(transfers: &Transfers, family: Family, seen: Option<&SeenEmitters>) -> Vec<Fact> {
    Vec::new()
}

#[derive(Default)]
pub struct SeenEmitters;

/// What contracts had emitted by one block.
#[derive(Clone)]
pub struct Emitted;

impl Emitted {
    /// Gives a contract's place with the first block of each sign but undecoded, and perhaps a later one too.
    pub fn each(&self, contracts: &[Address], each: impl FnMut(usize, Sign, Height)) {
        todo!()
    }

    /// Gives the place of each contract that has emitted an undecoded event, perhaps twice.
    pub fn each_undecoded(&self, contracts: &[Address], each: impl FnMut(usize)) {
        todo!()
    }
}
