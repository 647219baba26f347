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
    /// The events with the Transfer signature that no built-in table takes, in chain order. Like `rows`, they are
    /// the same for every decoder version.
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

/// What looks like a transfer, but moves no balance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Undecoded {
    pub position: Position,
    pub contract: Address,
    /// The last 20 bytes of `topic1` and `topic2`, as far as it has them.
    pub parties: Vec<Address>,
}
