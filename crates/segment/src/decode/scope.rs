//! Whose events a rule reads, where several ABIs declare what looks like one event.

use corvid::Address;
use foldhash::HashMap;
use std::collections::BTreeSet;

/// What the ABIs that declare one event, with the same fields, ask for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Claims {
    /// One of them is bound to no contract.
    pub on_all: bool,
    pub bound: BTreeSet<Address>,
    /// An earlier version took an ABI that names the fields otherwise, and gave it no table.
    pub has_hidden_rival: bool,
}

impl Claims {
    /// Those of one ABI.
    pub fn of(contracts: BTreeSet<Address>) -> Self {
        Self { on_all: contracts.is_empty(), bound: contracts, has_hidden_rival: false }
    }

    pub fn extend(&mut self, other: &Claims) {
        self.on_all |= other.on_all;
        self.bound.extend(&other.bound);
    }

    /// Whether some contract is claimed by both, with equal right.
    pub fn clash_with(&self, other: &Claims) -> bool {
        (self.on_all && other.on_all) || !self.bound.is_disjoint(&other.bound)
    }
}

/// A rule's right to one contract's events.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Right {
    None,
    #[default]
    Sole,
    /// Another rule has as good a one, so neither decodes them.
    Contested,
}

#[derive(Debug, Default)]
pub struct Scope {
    usual: Right,
    exceptions: HashMap<[u8; 20], Right>,
}

impl Scope {
    /// A bound ABI comes before an unbound one. The order of `rivals` makes no difference.
    pub fn new(own: &Claims, rivals: &[&Claims]) -> Self {
        let right = |is_contested| if is_contested { Right::Contested } else { Right::Sole };
        let usual = right(own.has_hidden_rival || rivals.iter().any(|rival| rival.on_all));
        let ceded = rivals.iter().flat_map(|rival| &rival.bound).map(|contract| (contract.into_array(), Right::None));
        let bound = own
            .bound
            .iter()
            .map(|contract| (contract.into_array(), right(rivals.iter().any(|rival| rival.bound.contains(contract)))));
        Self { usual: if own.on_all { usual } else { Right::None }, exceptions: ceded.chain(bound).collect() }
    }

    pub fn contest(&mut self, contracts: &BTreeSet<Address>) {
        self.exceptions.extend(contracts.iter().map(|contract| (contract.into_array(), Right::Contested)));
    }

    /// Whether the rule alone has the right to every contract.
    pub fn is_for_all(&self) -> bool {
        self.usual == Right::Sole && self.exceptions.is_empty()
    }

    #[inline]
    pub fn right_to(&self, contract: &[u8; 20]) -> Right {
        if self.exceptions.is_empty() { self.usual } else { *self.exceptions.get(contract).unwrap_or(&self.usual) }
    }
}
