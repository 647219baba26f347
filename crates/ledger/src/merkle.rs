//! The RFC 6962 tree over the ingest log, held as compact ranges so that spans join in O(log n).

use corvid::{B256, Header, Height, Span};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The hash of a block's leaf, whose data is its encoded header: chain facts only, so all deployments agree.
pub fn leaf(header: &Header) -> B256 {
    hash_leaf(&header.to_bytes())
}

pub fn hash_leaf(data: &[u8]) -> B256 {
    B256::new(Sha256::new().chain_update([0]).chain_update(data).finalize().into())
}

pub fn hash_children(left: &B256, right: &B256) -> B256 {
    B256::new(Sha256::new().chain_update([1]).chain_update(left).chain_update(right).finalize().into())
}

/// The fewest perfect subtrees that cover `span`, from left to right.
pub fn subtrees(span: Span) -> impl Iterator<Item = Span> {
    let mut start = span.start;
    std::iter::from_fn(move || {
        let level = span.end.saturating_sub(start).checked_ilog2()?.min(start.trailing_zeros());
        let subtree = Span::new(start, start + (1 << level));
        start = subtree.end;
        Some(subtree)
    })
}

/// The roots of the [`subtrees`] of a span of leaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactRange {
    span: Span,
    hashes: Vec<B256>,
}

impl CompactRange {
    pub fn empty_at(start: Height) -> Self {
        Self { span: Span::new(start, start), hashes: Vec::new() }
    }

    pub fn span(&self) -> Span {
        self.span
    }

    pub fn is_well_formed(&self) -> bool {
        subtrees(self.span).count() == self.hashes.len()
    }

    /// Each subtree with its root, from left to right.
    pub fn nodes(&self) -> impl Iterator<Item = (Span, B256)> + '_ {
        subtrees(self.span).zip(self.hashes.iter().copied())
    }

    pub fn push_leaf(&mut self, leaf_hash: B256) {
        self.push_subtree(1, leaf_hash);
    }

    /// Extends this range by the one that starts where it ends.
    pub fn append(&mut self, next: &CompactRange) {
        assert_eq!(self.span.end, next.span.start, "compact ranges must be adjacent");
        for (subtree, hash) in next.nodes() {
            self.push_subtree(subtree.len(), hash);
        }
    }

    fn push_subtree(&mut self, mut leaves: u64, mut hash: B256) {
        self.span.end += leaves;
        while self.span.end.is_multiple_of(2 * leaves) && self.span.len() >= 2 * leaves {
            let left = self.hashes.pop().expect("the range holds the left sibling");
            hash = hash_children(&left, &hash);
            leaves *= 2;
        }
        self.hashes.push(hash);
    }

    /// The tree hash of these leaves. It is the log's root when the range starts at 0.
    pub fn root(&self) -> B256 {
        let root = self.hashes.iter().rev().copied().reduce(|right, left| hash_children(&left, &right));
        root.unwrap_or_else(|| B256::new(Sha256::digest([]).into()))
    }
}
