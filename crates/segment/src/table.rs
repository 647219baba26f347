//! The tables that a segment can be read as.

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `Int64`: positions, counts, and the ABI integers that always fit.
    Int64,
    /// `Timestamp(Millisecond, "UTC")`.
    Time,
    Bool,
    /// `FixedSizeBinary(20)`.
    Address,
    /// `FixedSizeBinary(32)`: hashes, topics and `bytes32`.
    Hash,
    /// `FixedSizeBinary(32)`, big-endian: `uint64` to `uint256`, with that number of bits.
    Uint(u16),
    /// `FixedSizeBinary(32)`, big-endian two's complement: `int72` to `int256`, with that number of bits.
    Int(u16),
    /// `Binary`.
    Bytes,
    /// `Utf8`, never with a NUL: strings, reasons, and arrays as JSON.
    Text,
}

impl Kind {
    pub fn data_type(self) -> DataType {
        match self {
            Kind::Int64 => DataType::Int64,
            Kind::Time => DataType::Timestamp(TimeUnit::Millisecond, Some("UTC".into())),
            Kind::Bool => DataType::Boolean,
            Kind::Address => DataType::FixedSizeBinary(20),
            Kind::Hash | Kind::Uint(_) | Kind::Int(_) => DataType::FixedSizeBinary(32),
            Kind::Bytes => DataType::Binary,
            Kind::Text => DataType::Utf8,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// Lower case, and unique in its table.
    pub name: String,
    pub kind: Kind,
    pub nullable: bool,
}

/// A table whose rows come from segments. Its first column is `block`, and its rows are in chain order.
#[derive(Debug)]
pub struct Table {
    /// Lower case, unique, and the same in every later decoder version.
    pub name: String,
    pub columns: Vec<Column>,
    pub schema: SchemaRef,
    /// The declaration of the event that it decodes, if it is a decoded table.
    pub event: Option<String>,
}

impl Table {
    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }
}
