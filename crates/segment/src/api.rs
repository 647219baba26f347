use crate::*;
use arrow::array::RecordBatch;
use bytes::Bytes;
use corvid::{Address, B256, Checkpoint, Header, Height, Millis, Position, Span, VerifiedBlock, body::Event};
use futures::stream::BoxStream;
use ledger::{Abi, DecoderVersion, Decoders, Decoding, FileId, Segment, State, Summary, View};
use std::sync::Arc;
use store::Store;

/// The rules of one decoder version.
#[derive(Debug)]
pub struct Decoder {}

impl Decoder {
    /// Validates `abis`, which come after the built-in ERC-20 and ERC-721 events.
    pub fn new<'a>(version: DecoderVersion, abis: impl IntoIterator<Item = &'a Abi>) -> Result<Self, AbiError> {
        todo!()
    }
    /// A registered version, from a cache.
    pub fn of(decoders: &Decoders, version: DecoderVersion) -> Result<Arc<Self>, AbiError> {
        todo!()
    }
    pub fn version(&self) -> DecoderVersion {
        todo!()
    }
    /// `blocks`, `tx_counts`, `events`, `undecoded`, and then a table for each event.
    pub fn tables(&self) -> &[Arc<Table>] {
        todo!()
    }
    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        todo!()
    }
}

/// What became of one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is a row of the decoder's nth event table. 0 is `transfers`.
    Decoded(u32),
    NoAbi,
}

/// A decoder's word on the event at a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub position: Position,
    pub outcome: Outcome,
}

/// Whatever produces rows. The anti-join does not trust it.
pub trait Decode: Send + Sync {
    /// The rules that the rows are checked against.
    fn rules(&self) -> &Decoder;
    /// Appends a row for each of a block's events, in order.
    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>);
}

impl Decode for Decoder {
    fn rules(&self) -> &Decoder {
        self
    }
    fn decode(&self, block: Height, events: &[Event<'_>], rows: &mut Vec<Row>) {
        todo!()
    }
}

/// A segment's files, read back and found complete.
#[derive(Clone, Debug)]
pub struct Sealed {
    pub summary: Summary,
    pub records: Bytes,
    pub events: Bytes,
    /// One for each decoder, in the order given.
    pub outcomes: Vec<Outcomes>,
    pub transfers: Transfers,
}

/// An outcomes file that has passed the anti-join, with the counts read back from it.
#[derive(Clone, Debug)]
pub struct Outcomes {
    pub version: DecoderVersion,
    pub file: Bytes,
    pub decoded: u64,
    pub no_abi: u64,
    pub failed: u64,
}

impl Outcomes {
    /// The ledger's entry, once the file is stored as `outcomes`.
    pub fn decoding(&self, outcomes: FileId) -> Decoding {
        Decoding { outcomes, decoded: self.decoded, no_abi: self.no_abi, failed: self.failed }
    }
}

/// Encodes linked blocks, reads them back, and decodes and anti-joins what it read. Pure CPU.
///
/// It keeps those of `checkpoints` that name one of the blocks by height and hash.
pub fn seal<D: Decode + ?Sized>(
    blocks: &[VerifiedBlock],
    checkpoints: &[Checkpoint],
    decoders: &[Arc<D>],
) -> Result<Sealed, SealError> {
    todo!()
}

/// Makes another decoder version's outcomes from a segment's events file. Pure CPU.
pub fn redecode(summary: &Summary, events: &Bytes, decoder: &(impl Decode + ?Sized)) -> Result<Outcomes, SealError> {
    todo!()
}

/// Recomputes a stored segment's summary and anti-joins, and compares them with the ledger's. Pure CPU.
///
/// `outcomes` has the file of each decoder version to check.
pub fn verify(
    segment: &Segment,
    records: &Bytes,
    events: &Bytes,
    outcomes: &[(Arc<Decoder>, Bytes)],
) -> Result<(), SealError> {
    todo!()
}

/// One block's entry in the ingest log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub header: Header,
    pub hash: B256,
    /// Each transaction's committed event count, zeros included.
    pub counts: Vec<u32>,
    pub stored_events: u32,
    /// The chain's checkpoint at this block, if the segment was sealed with it.
    pub checkpoint: Option<Checkpoint>,
}

/// Reads one segment. A span is cut to the segment's own. Heavy work runs on the runtime's blocking threads.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    store: &'a dyn Store,
    view: &'a State,
    segment: &'a Segment,
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a dyn Store, view: &'a State, segment: &'a Segment) -> Self {
        Self { store, view, segment }
    }
    /// The record of one of the segment's blocks.
    pub async fn record(self, block: Height) -> Result<Record, ReadError> {
        todo!()
    }
    pub async fn records(self, span: Span) -> Result<Vec<Record>, ReadError> {
        todo!()
    }
    /// The segment's last block whose time is at most `time`.
    pub async fn record_at(self, time: Millis) -> Result<Option<Record>, ReadError> {
        todo!()
    }
    /// What the segment was sealed from.
    pub async fn blocks(self) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), ReadError> {
        todo!()
    }
    /// The transfers in `span`: all of them, or those from or to one of `wallets`.
    pub async fn transfers(
        self,
        decoder: &Arc<Decoder>,
        span: Span,
        wallets: Option<&[Address]>,
    ) -> Result<Transfers, ReadError> {
        todo!()
    }
    /// The transaction hash of the event at each of `positions`.
    pub async fn tx_hashes(self, positions: &[Position]) -> Result<Vec<B256>, ReadError> {
        todo!()
    }
}

/// Which rows and columns of a table to read. Its filters are exact.
#[derive(Clone, Debug)]
pub struct Scan {
    pub decoder: Arc<Decoder>,
    /// One of `decoder`'s.
    pub table: Arc<Table>,
    /// Indexes into the table's columns. If it is empty, batches have only a row count.
    pub projection: Vec<usize>,
    pub span: Span,
    /// A row must pass all of them.
    pub filters: Vec<AnyOf>,
}

/// Passes a row in which one of `columns` has one of `values`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnyOf {
    /// Indexes of the table's [`Kind::Address`] or [`Kind::Hash`] columns, projected or not.
    pub columns: Vec<usize>,
    /// An address is given as [`Address::into_word`] makes it.
    pub values: Vec<B256>,
}

/// Reads a segment's part of a table, in chain order. Decoding runs on the runtime's blocking threads.
pub fn scan(
    store: Arc<dyn Store>,
    view: View,
    segment: Arc<Segment>,
    scan: Arc<Scan>,
) -> BoxStream<'static, Result<RecordBatch, ReadError>> {
    todo!()
}
