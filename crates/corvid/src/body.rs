//! A block's events in the chain's row-wise form, which is what `content_hash` covers.
//!
//! A body is its emitting transactions in order. Integers are little-endian.
//!
//! ```text
//! transaction = tx_index:u32 events:u32 tx_hash:[32] event*
//! event       = event_index:u32 contract:[20] topics:u8 data_len:u32 topic:[32]* data
//! ```

use std::hint::select_unpredictable;

/// The most topics that an event can have.
pub const MAX_TOPICS: usize = 4;
pub const TX_HEAD_BYTES: usize = 40;
pub const EVENT_HEAD_BYTES: usize = 29;

/// One event, borrowed from a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event<'a> {
    pub tx_index: u32,
    pub event_index: u32,
    pub tx_hash: &'a [u8; 32],
    pub contract: &'a [u8; 20],
    pub topics: &'a [[u8; 32]],
    pub data: &'a [u8],
}

/// The bytes are not a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block's body is cut short or malformed")]
pub struct Malformed;

/// Writes the start of a transaction, which `events` events must follow.
#[inline(always)]
pub fn write_transaction_head(head: &mut [u8; TX_HEAD_BYTES], tx_index: u32, events: u32, tx_hash: &[u8; 32]) {
    head[..4].copy_from_slice(&tx_index.to_le_bytes());
    head[4..8].copy_from_slice(&events.to_le_bytes());
    head[8..].copy_from_slice(tx_hash);
}

/// Writes the start of an event, which its topics and data must follow.
#[inline(always)]
pub fn write_event_head(
    head: &mut [u8; EVENT_HEAD_BYTES],
    event_index: u32,
    contract: &[u8; 20],
    topics: u8,
    data_len: u32,
) {
    head[..4].copy_from_slice(&event_index.to_le_bytes());
    head[4..24].copy_from_slice(contract);
    head[24] = topics;
    head[25..].copy_from_slice(&data_len.to_le_bytes());
}

#[inline(always)]
pub fn contract_in(event_head: &[u8; EVENT_HEAD_BYTES]) -> &[u8; 20] {
    event_head[4..].first_chunk().expect("a head has a contract")
}

/// Appends the head of a transaction, which `events` calls of [`put_event`] must follow.
#[inline]
pub fn put_transaction(body: &mut Vec<u8>, tx_index: u32, events: u32, tx_hash: &[u8; 32]) {
    write_transaction_head(grow(body), tx_index, events, tx_hash);
}

/// Appends the start of an event, which its topics and data must follow.
#[inline(always)]
pub fn put_event_head(body: &mut Vec<u8>, event_index: u32, contract: &[u8; 20], topics: u8, data_len: u32) {
    write_event_head(grow(body), event_index, contract, topics, data_len);
}

/// Appends room to write in. Bytes that are put together elsewhere stall the processor when they are copied at once.
#[inline(always)]
pub(crate) fn grow<const N: usize>(bytes: &mut Vec<u8>) -> &mut [u8; N] {
    bytes.extend_from_slice(&[0; N]);
    bytes.last_chunk_mut().expect("they were just added")
}

/// Appends one event of the current transaction. Inlined, it copies an event of a known size without a call.
#[inline(always)]
pub fn put_event(body: &mut Vec<u8>, event_index: u32, contract: &[u8; 20], topics: &[[u8; 32]], data: &[u8]) {
    assert!(topics.len() <= MAX_TOPICS && u32::try_from(data.len()).is_ok());
    put_event_head(body, event_index, contract, topics.len() as u8, data.len() as u32);
    body.extend_from_slice(topics.as_flattened());
    body.extend_from_slice(data);
}

/// Encodes events in the order given. Neighbours with one `tx_index` and `tx_hash` form a transaction.
pub fn encode(events: &[Event<'_>]) -> Vec<u8> {
    let mut body = Vec::new();
    for tx in events.chunk_by(|a, b| (a.tx_index, a.tx_hash) == (b.tx_index, b.tx_hash)) {
        put_transaction(&mut body, tx[0].tx_index, tx.len() as u32, tx[0].tx_hash);
        for event in tx {
            put_event(&mut body, event.event_index, event.contract, event.topics, event.data);
        }
    }
    body
}

/// Reads a body's events in the order that they stand. It ends after the first error.
pub fn events(body: &[u8]) -> Events<'_> {
    Events { rest: body, from_tx: body, left_in_tx: 0 }
}

/// See [`events`].
pub struct Events<'a> {
    rest: &'a [u8],
    /// From the head of the current transaction.
    from_tx: &'a [u8],
    left_in_tx: u32,
}

impl<'a> Events<'a> {
    /// The events that the current transaction's head still promises.
    #[inline]
    pub fn left_in_transaction(&self) -> u32 {
        self.left_in_tx
    }

    /// Whether a transaction starts is as good as random, so no branch asks.
    #[inline(always)]
    fn event(&mut self) -> Option<Event<'a>> {
        let number = |bytes: &[u8]| u32::from_le_bytes(*bytes.first_chunk().expect("it is inside the head"));
        let is_first = self.left_in_tx == 0;
        self.from_tx = select_unpredictable(is_first, self.rest, self.from_tx);
        let tx: &[u8; TX_HEAD_BYTES] = self.from_tx.first_chunk()?;
        self.left_in_tx = select_unpredictable(is_first, number(&tx[4..]), self.left_in_tx).checked_sub(1)?;
        let rest = self.rest.get(select_unpredictable(is_first, TX_HEAD_BYTES, 0)..)?;
        let (head, mut rest) = rest.split_first_chunk()?;
        let contract = contract_in(head);
        let topics = Some(usize::from(head[24])).filter(|&count| count <= MAX_TOPICS)?;
        let (topics, data) = (rest.split_off(..topics * 32)?.as_chunks().0, rest.split_off(..number(&head[25..]) as usize)?);
        self.rest = rest;
        Some(Event { tx_index: number(tx), event_index: number(head), tx_hash: tx.last_chunk()?, contract, topics, data })
    }
}

impl<'a> Iterator for Events<'a> {
    type Item = Result<Event<'a>, Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.rest.is_empty() && self.left_in_tx == 0 {
            return None;
        }
        let event = self.event();
        if event.is_none() {
            *self = events(&[]);
        }
        Some(event.ok_or(Malformed))
    }
}
