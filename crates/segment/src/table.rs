//! The tables that a segment can be read as.

use crate::decode::Field;
use crate::decode::types::{Scalar, Type};
use arrow::datatypes::{DataType, Schema, SchemaRef, TimeUnit};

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
    /// `LargeBinary`, as in [`crate::whole`]: `uint64` to `uint256`, with that number of bits.
    Uint(u16),
    /// The same: `int72` to `int256`, with that number of bits.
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
            Kind::Hash => DataType::FixedSizeBinary(32),
            Kind::Uint(_) | Kind::Int(_) => DataType::LargeBinary,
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
    pub(crate) source: Source,
}

/// Where a column's values come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Block,
    TxIndex,
    EventIndex,
    TxHash,
    Contract,
    Topic(usize, Scalar),
    Data,
    /// A value in the data, `at` bytes past where the offsets at `hops` lead, one after another.
    Field {
        hops: Vec<usize>,
        at: usize,
        kind: Type,
    },
    Reason,
    Record(Fact),
}

/// What a block's record says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fact {
    Hash,
    ParentHash,
    Time,
    TxCount,
    CommittedEvents,
    StoredEvents,
    CountsHash,
    ContentHash,
    FingerprintsHash,
    Signature,
    /// The committed count of one transaction.
    TxEvents,
}

/// What a table has a row for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rows {
    Blocks,
    Transactions,
    Events,
    Undecoded,
    Decoded(u32),
}

/// A table whose rows come from segments. Its first column is `block`, and its rows are in chain order.
#[derive(Debug)]
pub struct Table {
    /// Lower case, unique, and the same in every later decoder version.
    pub name: String,
    pub columns: Vec<Column>,
    pub schema: SchemaRef,
    pub(crate) rows: Rows,
}

impl Table {
    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// The column of the contract that emitted each event, in a table of events.
    pub fn contracts(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.source == Source::Contract)
    }

    /// The column of amounts, in the table of ERC-20 transfers.
    pub fn amounts(&self) -> Option<usize> {
        let is_data = |column: &Column| matches!(column.source, Source::Field { .. });
        self.columns.iter().position(is_data).filter(|_| self.is_of_transfers())
    }

    /// Whether it is the table of ERC-20 transfers.
    pub fn is_of_transfers(&self) -> bool {
        self.rows == Rows::Decoded(0)
    }

    pub(crate) fn new(name: String, rows: Rows, fields: Vec<Field>) -> Self {
        let column = |Field { name, kind, source }| {
            let is_raw = matches!(rows, Rows::Events | Rows::Undecoded);
            let nullable =
                matches!(source, Source::Record(Fact::Signature | Fact::CountsHash | Fact::FingerprintsHash))
                    || (is_raw && matches!(source, Source::Topic(..)));
            Column { name, kind, nullable, source }
        };
        let columns: Vec<_> = fields.into_iter().map(column).collect();
        let arrow =
            |column: &Column| arrow::datatypes::Field::new(&column.name, column.kind.data_type(), column.nullable);
        let schema = Schema::new(columns.iter().map(arrow).collect::<Vec<_>>()).into();
        Self { name, columns, schema, rows }
    }

    /// The columns that every table of events starts with. `emitter` names the contract's.
    pub(crate) fn provenance(emitter: &str) -> Vec<Field> {
        vec![
            field("block", Kind::Int64, Source::Block),
            field("tx_index", Kind::Int64, Source::TxIndex),
            field("event_index", Kind::Int64, Source::EventIndex),
            field("tx_hash", Kind::Hash, Source::TxHash),
            field(emitter, Kind::Address, Source::Contract),
        ]
    }

    /// The tables that every decoder version has alike.
    pub(crate) fn raw() -> [Self; 4] {
        let fact = |name, kind, fact| field(name, kind, Source::Record(fact));
        let topic = |nth| field(&format!("topic{nth}"), Kind::Hash, Source::Topic(nth, Scalar::FixedBytes(32)));
        let blocks = vec![
            field("block", Kind::Int64, Source::Block),
            fact("hash", Kind::Hash, Fact::Hash),
            fact("parent_hash", Kind::Hash, Fact::ParentHash),
            fact("time", Kind::Time, Fact::Time),
            fact("committed_events", Kind::Int64, Fact::CommittedEvents),
            fact("stored_events", Kind::Int64, Fact::StoredEvents),
            fact("tx_count", Kind::Int64, Fact::TxCount),
            fact("counts_hash", Kind::Hash, Fact::CountsHash),
            fact("content_hash", Kind::Hash, Fact::ContentHash),
            fact("fingerprints_hash", Kind::Hash, Fact::FingerprintsHash),
            fact("checkpoint_signature", Kind::Bytes, Fact::Signature),
        ];
        let tx_counts = vec![
            field("block", Kind::Int64, Source::Block),
            field("tx_index", Kind::Int64, Source::TxIndex),
            fact("committed_events", Kind::Int64, Fact::TxEvents),
        ];
        let (mut events, mut undecoded) = (Self::provenance("contract"), Self::provenance("contract"));
        events.extend((0..4).map(topic).chain([field("data", Kind::Bytes, Source::Data)]));
        undecoded.extend([topic(0), field("reason", Kind::Text, Source::Reason)]);
        [
            Self::new("blocks".into(), Rows::Blocks, blocks),
            Self::new("tx_counts".into(), Rows::Transactions, tx_counts),
            Self::new("events".into(), Rows::Events, events),
            Self::new("undecoded".into(), Rows::Undecoded, undecoded),
        ]
    }
}

fn field(name: &str, kind: Kind, source: Source) -> Field {
    Field { name: name.into(), kind, source }
}
