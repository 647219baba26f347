//! A block's header and transactions, checked against its hash and its transactions root.

use super::transactions::Encoded;
use super::{Hex, Receipts, Types, put_list};
use alloy_primitives::U64;
use chain::{Block, Flaw, Unreadable};
use corvid::{B256, Height, Network};
use ethereum::{HEADER_FIELDS, Header, LEAST_HEADER_FIELDS};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, Visitor};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::fmt;

/// The header's fields that are numbers. The others are strings of bytes.
const NUMBERS: [&str; 9] = [
    "difficulty",
    "number",
    "gasLimit",
    "gasUsed",
    "timestamp",
    "baseFeePerGas",
    "blobGasUsed",
    "excessBlobGas",
    "slotNumber",
];

/// Members of a block that are known not to be in its header.
const BESIDE_HEADER: [&str; 7] =
    ["hash", "size", "totalDifficulty", "uncles", "withdrawals", "milliTimestamp", "timestampMs"];

/// Several times as many as any chain's blocks have.
const MOST_MEMBERS: usize = 256;

/// A reply to `eth_getBlockByNumber`.
pub struct Served {
    /// As the endpoint names it.
    pub height: Height,
    pub hash: B256,
    header: Result<Header, Flaw>,
    /// Those of the transactions that the header commits to, if those were served.
    tx_hashes: Option<Vec<B256>>,
    types: Types,
}

impl Served {
    pub fn header(&self) -> Result<Header, Unreadable> {
        self.header.clone().map_err(|flaw| self.unreadable(flaw))
    }

    pub fn tx_hashes(&self) -> &[B256] {
        self.tx_hashes.as_deref().unwrap_or_default()
    }

    pub fn needs_receipts(&self) -> bool {
        !self.tx_hashes().is_empty()
    }

    pub fn with(&self, receipts: Receipts, network: &Network) -> Result<Block, Unreadable> {
        let header = self.header()?;
        let tx_hashes = self.types.check(network).and(self.tx_hashes.as_deref().ok_or(Flaw::Transactions));
        tx_hashes.and_then(|hashes| receipts.into_block(header, hashes, network)).map_err(|flaw| self.unreadable(flaw))
    }

    fn unreadable(&self, flaw: Flaw) -> Unreadable {
        Unreadable { height: self.height, hash: self.hash, parent: self.header.as_ref().ok().map(|it| it.parent), flaw }
    }
}

/// All but the transactions.
#[derive(Default)]
struct Members<'a>(BTreeMap<&'a str, &'a RawValue>);

impl<'a> Members<'a> {
    fn get<T: Deserialize<'a>>(&self, name: &str) -> Option<T> {
        serde_json::from_str(self.0.get(name)?.get()).ok()
    }

    /// Some nodes give an old block the fields of a later fork, so the hash decides how many belong to it.
    fn header(&self, hash: B256) -> Result<Header, Flaw> {
        let fields = Vec::from_iter(HEADER_FIELDS.iter().filter_map(|name| Some((name, Hex(Some(self.get(name)?))))));
        let of_first = |count: usize| {
            let put = |name, value: Hex<'_>, out: &mut _| {
                if NUMBERS.contains(name) { value.put_number(out) } else { value.put_bytes(out) }
            };
            let mut rlp = Vec::new();
            put_list(&mut rlp, |out| fields[..count].iter().try_for_each(|&(name, value)| put(name, value, out)))?;
            Header::decode(&rlp).ok().filter(|header| header.hash == hash)
        };
        (LEAST_HEADER_FIELDS..=fields.len()).rev().find_map(of_first).ok_or_else(|| self.flaw())
    }

    fn flaw(&self) -> Flaw {
        let is_unknown = |name: &&str| !HEADER_FIELDS.contains(name) && !BESIDE_HEADER.contains(name);
        if self.0.keys().any(is_unknown) { Flaw::UnknownFields } else { Flaw::Hash }
    }
}

impl<'de> Deserialize<'de> for Served {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(Members::default())
    }
}

impl<'de> Visitor<'de> for Members<'de> {
    type Value = Served;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a block")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<Served, A::Error> {
        let mut transactions = Encoded::default();
        while let Some(name) = members.next_key()? {
            match name {
                "transactions" => transactions = members.next_value()?,
                _ if self.0.len() == MOST_MEMBERS => return Err(A::Error::custom("too many members")),
                _ => drop(self.0.insert(name, members.next_value()?)),
            }
        }
        let named = self.get::<U64>("number").zip(self.get("hash"));
        let (height, hash) =
            named.map(|(number, hash)| (number.to(), hash)).ok_or_else(|| A::Error::custom("unnamed"))?;
        let header = self.header(hash).and_then(|it| if it.number == height { Ok(it) } else { Err(Flaw::Hash) });
        let Encoded { all, types } = transactions;
        let tx_hashes = header.as_ref().ok().and_then(|header| all?.hashes(header.transactions_root));
        Ok(Served { height, hash, header, tx_hashes, types })
    }
}
