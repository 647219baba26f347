//! A block's receipts, with their logs laid out as a body.

use super::bounded::Long;
use super::{Hex, Types, decode};
use chain::{Block, Flaw};
use corvid::{B256, Network, body};
use ethereum::{DEPOSIT_TYPE, Header, Outcome, Receipt, encode_receipts};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::fmt;

/// The version of a deposit's receipt since Canyon.
const CANYON_VERSION: u64 = 1;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", bound = "'de: 'a")]
struct Object<'a> {
    #[serde(default)]
    r#type: Hex<'a>,
    #[serde(default)]
    status: Hex<'a>,
    #[serde(default)]
    root: Hex<'a>,
    cumulative_gas_used: Hex<'a>,
    logs: Vec<Log<'a>>,
    #[serde(default)]
    deposit_nonce: Hex<'a>,
    #[serde(default)]
    deposit_receipt_version: Hex<'a>,
}

#[derive(Deserialize)]
#[serde(bound = "'de: 'a")]
struct Log<'a> {
    address: Long<'a>,
    topics: Vec<Long<'a>>,
    data: Hex<'a>,
}

#[derive(Default)]
pub struct Receipts {
    receipts: Vec<Receipt>,
    /// Of the receipts that were served with one.
    state_roots: Vec<B256>,
    counts: Vec<u32>,
    /// Its transactions' hashes are still zeros.
    body: Vec<u8>,
    /// Where each of those ends, with its transaction's index.
    hash_ends: Vec<(usize, usize)>,
    types: Types,
    /// Whether one could not be read. The rest were then passed over.
    is_flawed: bool,
}

impl<'de> Deserialize<'de> for Receipts {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Receipts {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of receipts")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(object) = items.next_element()? {
            self.add(&object);
        }
        Ok(self)
    }
}

impl Receipts {
    pub fn is_empty(&self) -> bool {
        self.are_fewer_than(1)
    }

    pub fn are_fewer_than(&self, count: usize) -> bool {
        self.receipts.len() < count && !self.is_flawed
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        let Self { receipts, state_roots, counts, body, hash_ends, .. } = self;
        size_of_val(&receipts[..])
            + size_of_val(&state_roots[..])
            + size_of_val(&counts[..])
            + size_of_val(&hash_ends[..])
            + body.len()
    }

    /// Adds the next receipt from its own text.
    pub fn add_text(&mut self, text: &str) -> serde_json::Result<()> {
        serde_json::from_str(text).map(|object| self.add(&object))
    }

    fn add(&mut self, object: &Object<'_>) {
        self.is_flawed = self.is_flawed || self.push(object).is_none();
    }

    fn push(&mut self, object: &Object<'_>) -> Option<()> {
        let kind = self.types.note(object.r#type, self.receipts.len() as u32)?;
        let state_root = object.root.array().map(B256::new);
        let outcome = match (object.status.number(), object.deposit_nonce.number()) {
            (Some(status @ (0 | 1)), Some(nonce)) if kind == DEPOSIT_TYPE => {
                let version = object.deposit_receipt_version.number().unwrap_or(0);
                Outcome::Deposit { succeeded: status == 1, nonce, version }
            }
            (Some(status @ (0 | 1)), _) => Outcome::Status(status == 1),
            _ => Outcome::StateRoot(state_root?),
        };
        let cumulative_gas = object.cumulative_gas_used.number()?;
        self.push_logs(&object.logs)?;
        self.state_roots.extend(state_root);
        self.receipts.push(Receipt { kind, outcome, cumulative_gas });
        Some(())
    }

    fn push_logs(&mut self, logs: &[Log<'_>]) -> Option<()> {
        let (tx_index, out) = (self.counts.len(), &mut self.body);
        self.counts.push(logs.len() as u32);
        if !logs.is_empty() {
            body::put_transaction(out, tx_index as u32, logs.len() as u32, &B256::ZERO);
            self.hash_ends.push((out.len(), tx_index));
        }
        for (event_index, log) in (0..).zip(logs) {
            let data = log.data.digits().filter(|it| it.len() % 2 == 0 && log.topics.len() <= body::MAX_TOPICS)?;
            body::put_event_head(
                out,
                event_index,
                &log.address.0.array()?,
                log.topics.len() as u8,
                (data.len() / 2) as u32,
            );
            for topic in &log.topics {
                out.extend_from_slice(&topic.0.array::<32>()?);
            }
            decode(data, out)?;
        }
        Some(())
    }

    pub(super) fn into_block(self, header: Header, tx_hashes: &[B256], network: &Network) -> Result<Block, Flaw> {
        let Self { mut receipts, state_roots, counts, mut body, hash_ends, types, is_flawed } = self;
        types.check(network)?;
        if is_flawed || receipts.len() != tx_hashes.len() {
            return Err(Flaw::Receipts);
        }
        // Regolith serves a deposit's nonce, but only Canyon hashes it. The header tells them apart if no version is served.
        for receipt in &mut receipts {
            if let Outcome::Deposit { succeeded, nonce, version: 0 } = receipt.outcome {
                receipt.outcome = match header.has("withdrawalsRoot") {
                    true => Outcome::Deposit { succeeded, nonce, version: CANYON_VERSION },
                    false => Outcome::Status(succeeded),
                };
            }
        }
        for (end, tx_index) in hash_ends {
            body[end - size_of::<B256>()..end].copy_from_slice(tx_hashes[tx_index].as_slice());
        }
        let is_proved = |receipts: &[Receipt]| {
            encode_receipts(receipts, &counts, &body).is_some_and(|list| list.root() == header.receipts_root)
        };
        // A receipt holds a status or a root. Some nodes serve both, on either side of Byzantium.
        let has_status = receipts.iter().any(|it| matches!(it.outcome, Outcome::Status(_)));
        if has_status && state_roots.len() == receipts.len() && !is_proved(&receipts) {
            receipts.iter_mut().zip(state_roots).for_each(|(it, root)| it.outcome = Outcome::StateRoot(root));
        } else if has_status
            && header.number < network.byzantium
            && !header.has("baseFeePerGas")
            && !is_proved(&receipts)
        {
            return Err(Flaw::NoStateRoots);
        }
        Ok(Block { header: header.into(), counts, body: body.into(), receipts })
    }
}
