//! A block's receipts, in the encoding that its receipts root covers.

use crate::trie::{put_list_head, take_fields};
use crate::{List, bloom};
use alloy_primitives::Log;
use alloy_rlp::{Encodable, length_of_length};
use corvid::B256;
use corvid::body::{self, Event};

/// What a receipt holds besides its logs and their bloom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The transaction's type.
    pub kind: u8,
    pub outcome: Outcome,
    pub cumulative_gas: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Whether the transaction succeeded.
    Status(bool),
    /// Before Byzantium, the state's root after the transaction.
    StateRoot(B256),
    /// A deposit's since Canyon, whose sender's nonce and version follow the logs. An earlier one has only a status.
    Deposit { succeeded: bool, nonce: u64, version: u64 },
}

/// Puts a block's receipts together. `None` unless the events of `body` stand exactly where `counts` says.
pub fn encode_receipts(receipts: &[Receipt], counts: &[u32], body: &[u8]) -> Option<List> {
    let events = body::events(body).collect::<Result<Vec<_>, _>>().ok()?;
    let due = (0..).zip(counts).flat_map(|(tx_index, &count)| (0..count).map(move |nth| (tx_index, nth)));
    if receipts.len() != counts.len() || !events.iter().map(|it| (it.tx_index, it.event_index)).eq(due) {
        return None;
    }
    let blooms = bloom::of_each(receipts.len(), &events);
    let mut list = List::with_capacity(receipts.len(), size_of_val(&blooms[..]) * 9 / 8 + body.len() * 9 / 8);
    let (mut rest, mut start, mut logs) = (&events[..], Vec::new(), Vec::new());
    for ((receipt, &count), bloom) in receipts.iter().zip(counts).zip(&blooms) {
        start.clear();
        logs.clear();
        rest.split_off(..count as usize)?.iter().for_each(|event| put_log(event, &mut logs));
        match receipt.outcome {
            Outcome::Status(succeeded) | Outcome::Deposit { succeeded, .. } => succeeded.encode(&mut start),
            Outcome::StateRoot(root) => root.encode(&mut start),
        }
        receipt.cumulative_gas.encode(&mut start);
        bloom.encode(&mut start);
        put_list_head(logs.len(), &mut start);
        if let Outcome::Deposit { nonce, version, .. } = receipt.outcome {
            nonce.encode(&mut logs);
            version.encode(&mut logs);
        }
        list.push(receipt.kind, &[&start, &logs]);
    }
    Some(list)
}

/// One log of an encoded receipt.
pub fn log_in(mut receipt: &[u8], index: usize) -> Option<Log> {
    let mut logs = *take_fields(&mut receipt)?.get(3)?;
    alloy_rlp::decode_exact(take_fields(&mut logs)?.get(index)?).ok()
}

fn put_log(event: &Event<'_>, out: &mut Vec<u8>) {
    let topics = event.topics.len() * B256::ZERO.length();
    put_list_head(event.contract.length() + length_of_length(topics) + topics + event.data.length(), out);
    event.contract.encode(out);
    put_list_head(topics, out);
    event.topics.iter().for_each(|topic| topic.encode(out));
    event.data.encode(out);
}
