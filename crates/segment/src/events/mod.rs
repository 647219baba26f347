//! The events file.
//!
//! An event is a contract, a [`Shape`] and some 32-byte words: its topics after the first, and then its data. A word
//! that looks like an address is an ID in its page's dictionary, and any other is stored without its padding.

mod columns;
mod dictionary;
mod page;
mod places;
mod rows;
mod shape;
mod split;
mod write;

pub use columns::{Cells, Part};
pub use page::{Layout, Needs, Page};
pub use rows::Unpacked;
pub use shape::{Shape, is_address};
pub use write::EventsWriter;

use crate::pages::Field;

/// In an order that keeps together what common queries read.
pub const FIELDS: [Field; 8] = [
    Field::List("tx_hash", "fixed_len_byte_array(32)"),
    Field::List("tx_count", "int32"),
    Field::List("tx_events", "int32"),
    Field::List("contract", "fixed_len_byte_array(20)"),
    Field::List("shape", "fixed_len_byte_array(41)"),
    Field::List("word_form", "int32"),
    Field::One("word_bytes", "binary"),
    Field::List("address", "fixed_len_byte_array(20)"),
];
pub const TX_HASH: usize = 0;
const TX_COUNT: usize = 1;
const TX_EVENTS: usize = 2;
pub const CONTRACT: usize = 3;
pub const SHAPE: usize = 4;
const FORM: usize = 5;
const BYTES: usize = 6;
pub const ADDRESS: usize = 7;
