//! A block's receipts, with their logs laid out as a body.

use super::transactions::known_type;
use super::{Hex, decode};
use chain::{Block, Flaw};
use corvid::{B256, body};
use ethereum::{Header, Outcome, Receipt};
use serde::{Deserialize, Deserializer};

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
}

#[derive(Deserialize)]
#[serde(bound = "'de: 'a")]
struct Log<'a> {
    address: Hex<'a>,
    topics: Vec<Hex<'a>>,
    data: Hex<'a>,
}

#[derive(Default)]
pub struct Receipts {
    receipts: Vec<Receipt>,
    counts: Vec<u32>,
    /// Its transactions' hashes are still zeros.
    body: Vec<u8>,
    /// Where each of those ends, with its transaction's index.
    hash_ends: Vec<(usize, usize)>,
    flaw: Option<Flaw>,
}

impl<'de> Deserialize<'de> for Receipts {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        all.flaw = Vec::<Object<'de>>::deserialize(input)?.iter().try_for_each(|object| all.push(object)).err();
        Ok(all)
    }
}

impl Receipts {
    pub fn is_empty(&self) -> bool {
        self.receipts.is_empty() && self.flaw.is_none()
    }

    fn push(&mut self, object: &Object<'_>) -> Result<(), Flaw> {
        let kind = known_type(object.r#type.kind().ok_or(Flaw::Receipts)?, self.receipts.len() as u32)?;
        let outcome = match object.status.number() {
            Some(status @ (0 | 1)) => Outcome::Status(status == 1),
            _ => Outcome::StateRoot(B256::new(object.root.array().ok_or(Flaw::Receipts)?)),
        };
        let cumulative_gas = object.cumulative_gas_used.number().ok_or(Flaw::Receipts)?;
        self.push_logs(&object.logs).ok_or(Flaw::Receipts)?;
        self.receipts.push(Receipt { kind, outcome, cumulative_gas });
        Ok(())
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
                &log.address.array()?,
                log.topics.len() as u8,
                (data.len() / 2) as u32,
            );
            for topic in &log.topics {
                out.extend_from_slice(&topic.array::<32>()?);
            }
            decode(data, out)?;
        }
        Some(())
    }

    pub(super) fn into_block(self, header: Header, tx_hashes: &[B256]) -> Result<Block, Flaw> {
        let Self { receipts, counts, mut body, hash_ends, flaw } = self;
        if let Some(flaw) = flaw.or((receipts.len() != tx_hashes.len()).then_some(Flaw::Receipts)) {
            return Err(flaw);
        }
        for (end, tx_index) in hash_ends {
            body[end - size_of::<B256>()..end].copy_from_slice(tx_hashes[tx_index].as_slice());
        }
        Ok(Block { header: header.into(), counts, body: body.into(), receipts })
    }
}
