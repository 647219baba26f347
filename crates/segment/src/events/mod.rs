//! The events file. `docs/internals/segment-format.md` specifies it.
//!
//! An event is a contract, a [`Shape`] and some 32-byte words: its topics after the first, and then its data. A word
//! that looks like an address is a reference into its page's dictionary, and any other is stored without its padding.
//! ERC-20 transfers have columns of their own.

mod addresses;
mod amounts;
mod columns;
mod dictionary;
mod encoded;
mod fill;
mod layout;
mod needs;
mod numbering;
mod numbers;
mod outline;
mod page;
mod places;
mod positions;
mod references;
mod rows;
mod seek;
mod shape;
mod shapes;
mod split;
mod transcode;
mod write;

pub use addresses::{Addresses, INLINE, WINDOW_BYTES, tag};
pub use amounts::{AmountSearch, Amounts};
pub use columns::{Cells, Part};
pub use encoded::ContractCodes;
pub use layout::Layout;
pub use needs::Needs;
pub use outline::Outline;
pub use page::Page;
pub use rows::Unpacked;
pub use seek::References;
pub use shape::{Shape, is_address};
pub use write::EventsWriter;

macro_rules! columns {
    ($($number:literal $constant:ident $name:literal,)*) => {
        pub const FIELDS: [&str; [$($number),*].len()] = [$($name),*];
        $(pub const $constant: usize = $number;)*
    };
}

// The narrow columns are one stretch of a page, and so are those that a sum of transfers reads.
columns! {
    0 TX_CELLS "tx_cells",
    1 NUMBER_BYTES "number_bytes",
    2 ADDRESS_CELLS "address_cells",
    3 ADDRESS_TAGS "address_tags",
    4 PARTIES "parties",
    5 ADDRESSES "addresses",
    6 NUMBER_FORMS "number_forms",
    7 SHAPE_LIST "shape_list",
    8 SHAPES "shapes",
    9 CONTRACTS "contracts",
    10 TX_TAGS "tx_tags",
    11 TX_COUNT "tx_count",
    12 TX_EVENTS "tx_events",
    13 IS_TRANSFER "is_transfer",
    14 TOKENS "tokens",
    15 CONTRACT_TAGS "contract_tags",
    16 AMOUNT_FORMS "amount_forms",
    17 AMOUNT_BYTES "amount_bytes",
    18 CONTRACT_CELLS "contract_cells",
}
