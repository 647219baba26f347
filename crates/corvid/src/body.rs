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

/// An event's number of topics, and the length of its data.
#[inline(always)]
pub fn sizes_in(event_head: &[u8; EVENT_HEAD_BYTES]) -> (u8, u32) {
    (event_head[24], number(&event_head[25..]))
}

/// A transaction's index, number of events and hash.
#[inline(always)]
pub fn read_transaction_head(head: &[u8; TX_HEAD_BYTES]) -> (u32, u32, &[u8; 32]) {
    (number(head), number(&head[4..]), head.last_chunk().expect("a head has a hash"))
}

#[inline(always)]
fn number(head: &[u8]) -> u32 {
    u32::from_le_bytes(*head.first_chunk().expect("it is inside the head"))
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

/// How far a body has been read.
#[derive(Clone, Copy, Default)]
pub struct Walk {
    at: usize,
    tx_at: usize,
    left_in_tx: u32,
}

/// An event that lies whole within its body.
pub struct Step {
    /// Where its head is, and its transaction's.
    pub at: usize,
    pub tx_at: usize,
    pub tx_events: u32,
    pub event_index: u32,
    pub data_len: u32,
}

impl Walk {
    /// Passes the next event. Whether it starts a transaction is as good as random, so no branch asks.
    #[inline(always)]
    pub fn step(&mut self, body: &[u8]) -> Option<Step> {
        let is_first = self.left_in_tx == 0;
        let tx_at = select_unpredictable(is_first, self.at, self.tx_at);
        let at = select_unpredictable(is_first, self.at.wrapping_add(TX_HEAD_BYTES), self.at);
        let head = body.get(at..at.wrapping_add(EVENT_HEAD_BYTES))?.first_chunk()?;
        let tx_events = read_transaction_head(body.get(tx_at..tx_at.wrapping_add(TX_HEAD_BYTES))?.first_chunk()?).1;
        let left_in_tx = select_unpredictable(is_first, tx_events, self.left_in_tx).checked_sub(1)?;
        let (topics, data_len) = sizes_in(head);
        let end = (at as u64).wrapping_add(EVENT_HEAD_BYTES as u64 + 32 * u64::from(topics) + u64::from(data_len));
        if usize::from(topics) > MAX_TOPICS || end > body.len() as u64 {
            return None;
        }
        *self = Self { at: end as usize, tx_at, left_in_tx };
        Some(Step { at, tx_at, tx_events, event_index: number(head), data_len })
    }

    /// Where the last event ends.
    #[inline(always)]
    pub fn at(&self) -> usize {
        self.at
    }

    /// The events that the current transaction's head still promises.
    #[inline(always)]
    pub fn left_in_transaction(&self) -> u32 {
        self.left_in_tx
    }

    #[inline(always)]
    pub fn is_at_end_of(&self, body: &[u8]) -> bool {
        (self.at, self.left_in_tx) == (body.len(), 0)
    }
}

/// Reads a body's events in the order that they stand. It ends after the first error.
pub fn events(body: &[u8]) -> Events<'_> {
    Events { body, walk: Walk::default() }
}

/// See [`events`].
pub struct Events<'a> {
    body: &'a [u8],
    walk: Walk,
}

impl<'a> Events<'a> {
    /// The events that the current transaction's head still promises.
    #[inline]
    pub fn left_in_transaction(&self) -> u32 {
        self.walk.left_in_tx
    }

    #[inline(always)]
    fn event(&mut self) -> Option<Event<'a>> {
        let Step { at, tx_at, event_index, .. } = self.walk.step(self.body)?;
        let (tx_index, _, tx_hash) = read_transaction_head(self.body.get(tx_at..)?.first_chunk()?);
        let (head, rest) = self.body.get(at..self.walk.at)?.split_first_chunk()?;
        let (topics, data) = rest.split_at_checked(usize::from(sizes_in(head).0) * 32)?;
        Some(Event { tx_index, event_index, tx_hash, contract: contract_in(head), topics: topics.as_chunks().0, data })
    }
}

impl<'a> Iterator for Events<'a> {
    type Item = Result<Event<'a>, Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.walk.is_at_end_of(self.body) {
            return None;
        }
        let event = self.event();
        if event.is_none() {
            *self = events(&[]);
        }
        Some(event.ok_or(Malformed))
    }
}
