//! The trie of a block's transactions or receipts, whose keys are their positions.

use crate::keccak::hash_all;
use crate::{DEPOSIT_TYPE, LAST_TYPE};
use alloy_rlp::{EMPTY_STRING_CODE, Encodable, PayloadView};
use alloy_trie::Nibbles;
use alloy_trie::nodes::{ExtensionNodeRef, LeafNodeRef};
use alloy_trie::root::{adjust_index_for_rlp, ordered_trie_root_encoded};
use corvid::B256;

const HASH_BYTES: usize = size_of::<B256>();
/// The RLP of a hash that is filled in later.
const BLANK: [u8; 1 + HASH_BYTES] = [EMPTY_STRING_CODE + HASH_BYTES as u8; 1 + HASH_BYTES];
/// One for each nibble, and one for a value, which no branch here has.
const BRANCH_SLOTS: u8 = 17;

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
        hash_all(&Vec::from_iter(self.items()))
    }

    pub fn root(&self) -> B256 {
        let items = Vec::from_iter(self.items());
        // A node that is shorter than a hash stands inside its parent. No real item is so short.
        if items.is_empty() || items.iter().any(|item| item.len() < HASH_BYTES) {
            return ordered_trie_root_encoded(&items);
        }
        let in_order = (0..items.len()).map(|nth| adjust_index_for_rlp(nth, items.len()));
        let leaves = in_order.map(|index| (Nibbles::unpack(alloy_rlp::encode_fixed_size(&index)), items[index]));
        hash_level(&[(&Vec::from_iter(leaves), 0)])[0]
    }
}

/// The leaves under a node, in the order of their keys, and the nibbles of those keys that lead to it.
type Node<'a> = (&'a [(Nibbles, &'a [u8])], usize);

/// The hashes of nodes that are equally far from the root. The library's builder would hash them one at a time.
fn hash_level(nodes: &[Node<'_>]) -> Vec<B256> {
    let leaf_bytes = nodes.iter().map(|(leaves, _)| if let [(_, item)] = leaves { item.len() + 16 } else { 0 }).sum();
    let mut level = List::with_capacity(nodes.len(), leaf_bytes);
    // Each child, and where its hash ends in `level`.
    let (mut children, mut ends) = (Vec::new(), Vec::new());
    for &(leaves, depth) in nodes {
        let ((first, item), (last, _), out) = (&leaves[0], &leaves[leaves.len() - 1], &mut level.bytes);
        let shared = first.common_prefix_length(last);
        if leaves.len() == 1 {
            LeafNodeRef::new(&first.slice(depth..), item).encode(out);
        } else if shared > depth {
            ExtensionNodeRef::new(&first.slice(depth..shared), &BLANK).encode(out);
            children.push((leaves, shared));
            ends.push(out.len());
        } else {
            let groups = Vec::from_iter(leaves.chunk_by(|a, b| a.0.get(depth) == b.0.get(depth)));
            put_list_head(usize::from(BRANCH_SLOTS) + HASH_BYTES * groups.len(), out);
            let mut groups = groups.into_iter().peekable();
            for nibble in 0..BRANCH_SLOTS {
                let group = groups.next_if(|group| group[0].0.get(depth) == Some(nibble));
                out.extend_from_slice(if group.is_some() { &BLANK } else { &[EMPTY_STRING_CODE] });
                children.extend(group.map(|group| (group, depth + 1)));
                ends.extend(group.map(|_| out.len()));
            }
        }
        level.ends.push(out.len());
    }
    if !children.is_empty() {
        for (end, hash) in ends.into_iter().zip(hash_level(&children)) {
            level.bytes[end - HASH_BYTES..end].copy_from_slice(hash.as_slice());
        }
    }
    level.hashes()
}

/// Takes an RLP list, after any type, from the start of `bytes`, and gives its encoded items.
pub(crate) fn take_fields<'a>(bytes: &mut &'a [u8]) -> Option<Vec<&'a [u8]>> {
    if let [1..=LAST_TYPE | DEPOSIT_TYPE, rest @ ..] = *bytes {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trie_of_any_size_has_the_librarys_root() {
        for (count, least_bytes) in
            (0..20).chain(127..131).chain([145, 256, 257, 258, 273, 600]).flat_map(|it| [(it, 1), (it, 31)])
        {
            let mut list = List::default();
            (0..count)
                .for_each(|nth: usize| list.push((nth % 3) as u8, &[&vec![nth as u8 / 2; least_bytes + nth % 150]]));
            assert_eq!(list.root(), ordered_trie_root_encoded(&Vec::from_iter(list.items())), "{count}");
            assert_eq!(List::from_bytes(&list.bytes).unwrap().ends, list.ends);
        }
    }
}
