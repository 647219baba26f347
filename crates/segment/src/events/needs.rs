//! What a read wants of events, and the columns that this takes.

use super::*;

/// The parts of events that are wanted. The others are not read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    /// Each event's block. Positions have that too.
    pub blocks: bool,
    pub positions: bool,
    pub tx_hash: bool,
    pub contract: bool,
    /// `topic0`, and the number of topics and of data bytes.
    pub shape: bool,
    /// The words that are stored as addresses.
    pub addresses: bool,
    /// The other words.
    pub numbers: bool,
    /// Whether a page is read as if its ERC-20 transfers were its only events.
    pub only_transfers: bool,
    /// Whether the IDs of listed contracts will do, without their addresses.
    pub skips_shared: bool,
}

impl Needs {
    pub const ALL: Self = Self {
        blocks: true,
        positions: true,
        tx_hash: true,
        contract: true,
        shape: true,
        addresses: true,
        numbers: true,
        only_transfers: false,
        skips_shared: false,
    };

    pub(super) fn has_positions(self) -> bool {
        self.positions || self.tx_hash
    }

    pub(super) fn has_blocks(self) -> bool {
        self.blocks || self.has_positions()
    }

    pub(super) fn has_words(self) -> bool {
        self.numbers || self.addresses
    }

    pub(super) fn has_shapes(self) -> bool {
        self.shape || self.has_words()
    }

    /// Whether it matters where the transfers stand among the other events.
    pub(super) fn has_order(self) -> bool {
        if self.only_transfers { self.has_blocks() } else { self.contract || self.has_shapes() }
    }

    /// The narrow columns, which make an [`Outline`].
    pub fn narrow_columns(self) -> Vec<usize> {
        let others = !self.only_transfers;
        wanted([
            (ADDRESS_TAGS, self.addresses),
            (PARTIES, self.addresses),
            (ADDRESSES, self.addresses && others),
            (NUMBER_FORMS, self.numbers && others),
            (SHAPE_LIST, self.has_shapes() && others),
            (SHAPES, self.has_shapes() && others),
            (CONTRACTS, self.contract && others),
            (TX_TAGS, self.tx_hash),
            (TX_COUNT, self.has_blocks()),
            (TX_EVENTS, self.has_blocks()),
            (IS_TRANSFER, self.has_order()),
            (TOKENS, self.contract),
            (CONTRACT_TAGS, self.contract),
            (AMOUNT_FORMS, self.numbers),
        ])
    }

    /// The wide columns that later pages use too.
    pub fn shared_columns(self) -> Vec<usize> {
        wanted([(ADDRESS_CELLS, self.addresses), (CONTRACT_CELLS, self.contract)])
    }

    /// The columns with the values, of which a few events need only a few bytes.
    pub fn wide_columns(self) -> Vec<usize> {
        wanted([
            (TX_CELLS, self.tx_hash),
            (NUMBER_BYTES, self.numbers && !self.only_transfers),
            (ADDRESS_CELLS, self.addresses),
            (AMOUNT_BYTES, self.numbers),
            (CONTRACT_CELLS, self.contract),
        ])
    }
}

fn wanted<const N: usize>(columns: [(usize, bool); N]) -> Vec<usize> {
    columns.into_iter().filter_map(|(column, is_wanted)| is_wanted.then_some(column)).collect()
}
