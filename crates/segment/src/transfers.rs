//! A segment's ERC-20 transfers in the form that the holdings index wants.

use corvid::{Address, Position, U256};

/// Transfers whose addresses are dense IDs, so that each distinct address is looked up once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transfers {
    /// Sorted and distinct. It may hold contracts that no row uses.
    pub contracts: Vec<Address>,
    /// Sorted and distinct. It may hold addresses that no row uses.
    pub accounts: Vec<Address>,
    /// In chain order.
    pub rows: Vec<Transfer>,
    /// The events that the decoder skipped, in chain order. Unlike `rows`, they depend on its version.
    pub undecoded: Vec<Undecoded>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub position: Position,
    /// An index into [`Transfers::contracts`].
    pub token: u32,
    /// An index into [`Transfers::accounts`], as is `recipient`.
    pub sender: u32,
    pub recipient: u32,
    pub amount: U256,
}

/// An event that has no ABI or failed to decode.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undecoded {
    pub position: Position,
    pub contract: Address,
    /// Those of `topic1` to `topic3` that are a well-padded address.
    pub parties: [Option<Address>; 3],
}
