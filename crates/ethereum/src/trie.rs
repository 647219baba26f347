//! The trie of a block's transactions or receipts, whose keys are their positions.

use crate::LAST_TYPE;
use alloy_rlp::PayloadView;
use corvid::B256;

/// Encoded transactions or receipts, end to end.
#[derive(Default)]
pub struct List {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl List {
    pub fn with_capacity(items: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ends: Vec::with_capacity(items) }
    }

    /// The inverse of [`List::into_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut rest, mut ends) = (bytes, Vec::new());
        while !rest.is_empty() {
            take_fields(&mut rest)?;
            ends.push(bytes.len() - rest.len());
        }
        Some(Self { bytes: bytes.to_vec(), ends })
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// Adds an item in EIP-2718's envelope: its type unless that is 0, and then `fields` as an RLP list.
    pub fn push(&mut self, kind: u8, fields: &[&[u8]]) {
        self.bytes.extend((kind != 0).then_some(kind));
        put_list_head(fields.iter().map(|part| part.len()).sum(), &mut self.bytes);
        fields.iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.ends.push(self.bytes.len());
    }

    pub fn items(&self) -> impl Iterator<Item = &[u8]> {
        self.ends.iter().scan(0, |start, &end| Some(&self.bytes[std::mem::replace(start, end)..end]))
    }

    /// The hash of each item. That of a transaction is its name.
    pub fn hashes(&self) -> Vec<B256> {
        self.items().map(alloy_primitives::keccak256).collect()
    }

    pub fn root(&self) -> B256 {
        alloy_trie::root::ordered_trie_root_encoded(&Vec::from_iter(self.items()))
    }
}

/// Takes an RLP list, after any type, from the start of `bytes`, and gives its encoded items.
pub(crate) fn take_fields<'a>(bytes: &mut &'a [u8]) -> Option<Vec<&'a [u8]>> {
    if let [1..=LAST_TYPE, rest @ ..] = *bytes {
        *bytes = rest;
    }
    match alloy_rlp::Header::decode_raw(bytes).ok()? {
        PayloadView::List(fields) => Some(fields),
        PayloadView::String(_) => None,
    }
}

pub(crate) fn put_list_head(payload_length: usize, out: &mut Vec<u8>) {
    alloy_rlp::Header { list: true, payload_length }.encode(out);
}
