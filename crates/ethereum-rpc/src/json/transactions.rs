//! A block's transactions, which are encoded only to get their hashes and their root.

use super::bounded::Long;
use super::{Hex, Types, put_list};
use alloy_rlp::Encodable;
use corvid::B256;
use ethereum::{DEPOSIT_TYPE, List};
use serde::Deserialize;
use serde::de::value::MapAccessDeserializer;
use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::fmt;

/// Marks a sidecar of EIP-7594.
const CELL_PROOFS_VERSION: u8 = 1;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", bound = "'de: 'a")]
struct Transaction<'a> {
    r#type: Hex<'a>,
    chain_id: Hex<'a>,
    nonce: Hex<'a>,
    gas_price: Hex<'a>,
    max_priority_fee_per_gas: Hex<'a>,
    max_fee_per_gas: Hex<'a>,
    gas: Hex<'a>,
    to: Hex<'a>,
    value: Hex<'a>,
    input: Hex<'a>,
    access_list: Option<Vec<Access<'a>>>,
    max_fee_per_blob_gas: Hex<'a>,
    blob_versioned_hashes: Option<Vec<Long<'a>>>,
    authorization_list: Option<Vec<Authorization<'a>>>,
    blobs: Option<Vec<Long<'a>>>,
    commitments: Option<Vec<Long<'a>>>,
    proofs: Option<Vec<Long<'a>>>,
    cell_proofs: Option<Vec<Long<'a>>>,
    y_parity: Hex<'a>,
    v: Hex<'a>,
    r: Hex<'a>,
    s: Hex<'a>,
    source_hash: Hex<'a>,
    from: Hex<'a>,
    mint: Hex<'a>,
    /// geth writes it as a boolean, and reth as a number. Both leave it out if it is false.
    is_system_tx: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", bound = "'de: 'a")]
struct Access<'a> {
    address: Long<'a>,
    storage_keys: Option<Vec<Long<'a>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", bound = "'de: 'a")]
struct Authorization<'a> {
    chain_id: Hex<'a>,
    address: Long<'a>,
    nonce: Hex<'a>,
    #[serde(default)]
    y_parity: Hex<'a>,
    #[serde(default)]
    v: Hex<'a>,
    r: Hex<'a>,
    s: Hex<'a>,
}

fn put_numbers(numbers: &[Hex<'_>], out: &mut Vec<u8>) -> Option<()> {
    numbers.iter().try_for_each(|number| number.put_number(out))
}

fn put_each<T>(items: &Option<Vec<T>>, out: &mut Vec<u8>, put: fn(&T, &mut Vec<u8>) -> Option<()>) -> Option<()> {
    put_list(out, |out| items.iter().flatten().try_for_each(|item| put(item, out)))
}

impl Transaction<'_> {
    /// Appends its fields. Types 1 to 4 are those of EIP-2930, EIP-1559, EIP-4844 and EIP-7702.
    fn put(&self, kind: u8, out: &mut Vec<u8>) -> Option<()> {
        match kind {
            DEPOSIT_TYPE => return self.put_deposit(out),
            0 => put_numbers(&[self.nonce, self.gas_price], out),
            1 => put_numbers(&[self.chain_id, self.nonce, self.gas_price], out),
            _ => put_numbers(&[self.chain_id, self.nonce, self.max_priority_fee_per_gas, self.max_fee_per_gas], out),
        }?;
        self.gas.put_number(out)?;
        Hex(self.to.0.or(Some("0x"))).put_bytes(out)?;
        self.value.put_number(out)?;
        self.input.put_bytes(out)?;
        if kind == 0 {
            return put_numbers(&[self.v, self.r, self.s], out);
        }
        put_each(&self.access_list, out, |access, out| {
            put_list(out, |out| {
                access.address.0.put_bytes(out)?;
                put_each(&access.storage_keys, out, |key, out| key.0.put_bytes(out))
            })
        })?;
        if kind == 3 {
            self.max_fee_per_blob_gas.put_number(out)?;
            put_each(&self.blob_versioned_hashes, out, |hash, out| hash.0.put_bytes(out))?;
        } else if kind == 4 {
            put_each(&self.authorization_list, out, |it, out| {
                put_list(out, |out| {
                    it.chain_id.put_number(out)?;
                    it.address.0.put_bytes(out)?;
                    put_numbers(&[it.nonce, Hex(it.y_parity.0.or(it.v.0)), it.r, it.s], out)
                })
            })?;
        }
        put_numbers(&[Hex(self.y_parity.0.or(self.v.0)), self.r, self.s], out)
    }

    /// A deposit has no signature, and the nonce that it is served with is not its own.
    fn put_deposit(&self, out: &mut Vec<u8>) -> Option<()> {
        [self.source_hash, self.from, Hex(self.to.0.or(Some("0x")))].iter().try_for_each(|it| it.put_bytes(out))?;
        put_numbers(&[Hex(self.mint.0.or(Some("0x0"))), self.value, self.gas], out)?;
        matches!(self.is_system_tx.map(RawValue::get), Some("true" | r#""0x1""#)).encode(out);
        self.input.put_bytes(out)
    }

    /// What follows it in its network form, if it was served with its blobs.
    fn sidecar(&self) -> Option<Vec<u8>> {
        let mut out =
            Vec::from_iter(self.blobs.as_ref().map(|_| self.cell_proofs.is_some().then_some(CELL_PROOFS_VERSION))?);
        for list in [&self.blobs, &self.commitments, if out.is_empty() { &self.proofs } else { &self.cell_proofs }] {
            put_each(list, &mut out, |bytes, out| bytes.0.put_bytes(out))?;
        }
        Some(out)
    }
}

#[derive(Default)]
pub struct Transactions {
    list: List,
    /// By the index of their transactions.
    sidecars: BTreeMap<u32, Vec<u8>>,
}

impl Transactions {
    /// Their hashes, if they have this root.
    pub fn hashes(&self, root: B256) -> Option<Vec<B256>> {
        let is_proved =
            self.list.root() == root || (!self.sidecars.is_empty() && self.in_network_form()?.root() == root);
        is_proved.then(|| self.list.hashes())
    }

    /// anvil makes the root of this form, unlike every real chain.
    fn in_network_form(&self) -> Option<List> {
        let mut all = Vec::new();
        for (tx_index, item) in (0..).zip(self.list.items()) {
            if let ([3, fields @ ..], Some(sidecar)) = (item, self.sidecars.get(&tx_index)) {
                let mut wrapped = List::default();
                wrapped.push(3, &[fields, sidecar]);
                all.extend(wrapped.into_bytes());
            } else {
                all.extend(item);
            }
        }
        List::from_bytes(&all)
    }
}

/// A block's list of transactions.
pub struct Encoded {
    /// `None` if any cannot be encoded, as the mere hashes that a request for a header gets cannot.
    pub all: Option<Transactions>,
    /// Those up to the first that cannot be encoded.
    pub types: Types,
}

impl Default for Encoded {
    fn default() -> Self {
        Self { all: Some(Transactions::default()), types: Types::default() }
    }
}

impl<'de> Deserialize<'de> for Encoded {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Encoded {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of transactions")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        let (mut fields, mut tx_index) = (Vec::new(), 0);
        while let Some(transaction) = items.next_element_seed(ObjectOrHash)? {
            self.all = self.all.and_then(|mut all| {
                let kind = self.types.note(transaction.r#type, tx_index)?;
                fields.clear();
                transaction.put(kind, &mut fields)?;
                all.list.push(kind, &[&fields]);
                all.sidecars.extend(transaction.sidecar().map(|sidecar| (tx_index, sidecar)));
                Some(all)
            });
            tx_index += 1;
        }
        Ok(self)
    }
}

/// Reads a hash as a transaction with no fields. An untagged enum would first copy every object into a tree.
struct ObjectOrHash;

impl<'de> serde::de::DeserializeSeed<'de> for ObjectOrHash {
    type Value = Transaction<'de>;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<Self::Value, D::Error> {
        input.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ObjectOrHash {
    type Value = Transaction<'de>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a transaction or its hash")
    }

    fn visit_str<E>(self, _: &str) -> Result<Self::Value, E> {
        Ok(Transaction::default())
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Self::Value, A::Error> {
        Transaction::deserialize(MapAccessDeserializer::new(members))
    }
}
