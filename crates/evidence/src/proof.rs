//! RFC 6962 proofs: which nodes they hold, and whether they lead to a root.
//!
//! Making and checking share one description of a proof's shape, a list of spans of leaves.

use corvid::{B256, Span};
use ledger::merkle::hash_children;

/// Descends from the root towards `leaf` until `has_arrived`. Gives that node, and the siblings from it upwards.
fn descend(leaf: u64, size: u64, has_arrived: impl Fn(Span) -> bool) -> (Span, Vec<Span>) {
    let (mut node, mut siblings) = (Span::new(0, size), Vec::new());
    while !has_arrived(node) {
        let (left, right) = halves(node);
        let (next, sibling) = if left.contains(leaf) { (left, right) } else { (right, left) };
        siblings.push(sibling);
        node = next;
    }
    siblings.reverse();
    (node, siblings)
}

/// The children of a node with at least two leaves. The left one is the largest perfect tree that leaves some over.
pub(crate) fn halves(node: Span) -> (Span, Span) {
    let middle = node.start + (1 << (node.len() - 1).ilog2());
    (Span::new(node.start, middle), Span::new(middle, node.end))
}

/// The nodes that prove `leaf` to be in a tree of `size` leaves, or `None` if it is not below `size`.
pub fn inclusion_nodes(leaf: u64, size: u64) -> Option<Vec<Span>> {
    (leaf < size).then(|| descend(leaf, size, |node| node.len() == 1).1)
}

/// The nodes that prove a tree to extend its first `old` leaves, or `None` unless `old` is from 1 to `size`.
pub fn consistency_nodes(old: u64, size: u64) -> Option<Vec<Span>> {
    let (last, mut nodes) = (1..=size).contains(&old).then(|| descend(old - 1, size, |node| node.end == old))?;
    // A node that starts at 0 is the old root, which the verifier has.
    if last.start > 0 {
        nodes.insert(0, last);
    }
    Some(nodes)
}

/// The root that a proof of inclusion leads to, or `None` if it has the wrong shape.
pub fn root_from_inclusion(leaf: u64, size: u64, leaf_hash: B256, proof: &[B256]) -> Option<B256> {
    let nodes = inclusion_nodes(leaf, size).filter(|nodes| nodes.len() == proof.len())?;
    Some(nodes.iter().zip(proof).fold(leaf_hash, |hash, (node, sibling)| {
        if node.start < leaf { hash_children(sibling, &hash) } else { hash_children(&hash, sibling) }
    }))
}

/// The root of the larger tree that a proof of consistency leads to, or `None` if it does not start from `old_root`.
pub fn root_from_consistency(old: u64, size: u64, old_root: B256, proof: &[B256]) -> Option<B256> {
    let nodes = consistency_nodes(old, size).filter(|nodes| nodes.len() == proof.len())?;
    let mut steps = nodes.iter().zip(proof).peekable();
    let seed = steps.next_if(|(node, _)| node.end == old).map_or(old_root, |(_, &hash)| hash);
    let (before, after) = steps.fold((seed, seed), |(before, after), (node, sibling)| {
        if node.start < old {
            (hash_children(sibling, &before), hash_children(sibling, &after))
        } else {
            (before, hash_children(&after, sibling))
        }
    });
    (before == old_root).then_some(after)
}
