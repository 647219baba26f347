//! Decides which node reads which pieces, and in what tasks.

use crate::tables::scan::{Piece, ScanExec};
use ledger::NodeName;
use std::collections::{BTreeMap, BTreeSet};

/// The most pieces whose groups one node merges. More send less; fewer lose less work with a node.
const MERGED_PIECES: usize = 512;

/// Some pieces, and the node that is to read them. There is none if no holder is left.
#[derive(Clone)]
pub(super) struct Task {
    pub node: Option<NodeName>,
    pub pieces: Vec<Piece>,
}

/// A task for each piece, at whichever of its holders has the least to read so far.
pub(super) fn assigned(scan: &ScanExec, pieces: &[Piece], failed: &BTreeSet<NodeName>) -> Vec<Task> {
    let (view, mut loads) = (&scan.source.view, BTreeMap::<&NodeName, u64>::new());
    let assign = |piece: &Piece| {
        let holders =
            view.files.get(piece.segment.events).map_or_else(Vec::new, |file| store::holders(&view.nodes, file));
        let names = holders.into_iter().map(|holder| &holder.info.name).filter(|name| !failed.contains(name));
        let node = names.min_by_key(|name| loads.get(name).copied());
        node.into_iter().for_each(|name| *loads.entry(name).or_default() += piece.work());
        Task { node: node.cloned(), pieces: vec![piece.clone()] }
    };
    pieces.iter().map(assign).collect()
}

/// A task for each node, with all that it is assigned.
pub(super) fn shares(scan: &ScanExec, pieces: &[Piece], failed: &BTreeSet<NodeName>) -> Vec<Task> {
    let mut shares = BTreeMap::<_, Vec<Piece>>::new();
    for task in assigned(scan, pieces, failed) {
        shares.entry(task.node).or_default().extend(task.pieces);
    }
    shares.into_iter().map(|(node, pieces)| Task { node, pieces }).collect()
}

/// Cuts each node's share into tasks, and deals those to the partitions. A long share of groups is left to the node.
pub(super) fn queues(
    shares: Vec<Task>,
    partitions: usize,
    task_pieces: usize,
    has_groups: bool,
) -> Vec<Vec<Vec<Task>>> {
    let (mut queues, mut turns) = (vec![Vec::new(); partitions], (0..partitions).cycle());
    for Task { node, pieces } in shares {
        let (queue_pieces, task_pieces) = match has_groups && pieces.len() > partitions * task_pieces {
            true => (MERGED_PIECES, MERGED_PIECES),
            false => (pieces.len().div_ceil(partitions), task_pieces),
        };
        for (queue, nth) in pieces.chunks(queue_pieces).zip(&mut turns) {
            let task = |pieces: &[Piece]| Task { node: node.clone(), pieces: pieces.to_vec() };
            queues[nth].push(queue.chunks(task_pieces).map(task).collect());
        }
    }
    queues
}
