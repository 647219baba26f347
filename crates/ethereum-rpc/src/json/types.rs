//! The types of a block's transactions. What a number means depends on the chain, so they are judged after parsing.

use super::Hex;
use chain::Flaw;
use corvid::Network;
use ethereum::{DEPOSIT_TYPE, LAST_TYPE};

/// Each type with the first transaction that has it, in their order.
#[derive(Default)]
pub struct Types(Vec<(u64, u32)>);

impl Types {
    /// Gives the type if some chain's encoding of it is known. Those from before Berlin may be served with none.
    pub(super) fn note(&mut self, served: Hex<'_>, tx_index: u32) -> Option<u8> {
        let kind = if served.0.is_some() { served.number()? } else { 0 };
        if self.0.iter().all(|&(known, _)| known != kind) {
            self.0.push((kind, tx_index));
        }
        u8::try_from(kind).ok().filter(|kind| matches!(*kind, 0..=LAST_TYPE | DEPOSIT_TYPE))
    }

    pub fn check(&self, network: &Network) -> Result<(), Flaw> {
        let is_known = |kind: u64| network.receipt_types.iter().any(|&known| u64::from(known) == kind);
        let foreign = self.0.iter().find(|&&(kind, _)| !is_known(kind));
        foreign.map_or(Ok(()), |&(kind, tx_index)| Err(Flaw::UnknownType { tx_index, kind }))
    }
}
