//! The checks across files: that none contradicts another, and that all are in one log.

use crate::proof::{consistency_nodes, halves, inclusion_nodes};
use crate::rejection::{Rejection, require};
use crate::{Bound, Claim, Document, Head, Signed, Since};
use corvid::{B256, ChainKind, Height, Span};
use foldhash::HashSet;
use ledger::merkle::{hash_children, hash_leaf};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Two files that cannot both stand, by their places among those given. They are one if a file contradicts itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub files: [usize; 2],
    pub reason: Rejection,
}

/// A hash, and the first file that gives it.
type Said = (B256, usize);

/// What the files of one chain say of its history.
#[derive(Default)]
struct History {
    blocks: BTreeMap<Height, Said>,
    /// The hashes of subtrees of the log. One depends only on its blocks, and not on the size of the log.
    nodes: BTreeMap<Span, Said>,
}

/// Rejects files that give different hashes to the same blocks, and any whose block is in a dispute among them.
///
/// Honest files pass whenever they were made. So may files of two histories that have no hash of the same blocks
/// since those parted: only [`check_one_log`] rules that out.
pub fn check_no_conflict(files: &[Signed]) -> Result<(), Conflict> {
    let mut chains = BTreeMap::<&str, History>::new();
    for (nth, file) in files.iter().enumerate() {
        chains.entry(&file.document.chain_id).or_default().add(&file.document, nth)?;
    }
    chains.values().try_for_each(History::check_subtrees)?;
    for (nth, file) in files.iter().enumerate() {
        let Claim::Dispute(dispute) = file.claim() else { continue };
        let is_disputed = |other: &Signed| {
            other.document.chain_id == file.document.chain_id
                && (proofs(&other.document)
                    .flat_map(|it| it.bounds)
                    .any(|bound| bound.checkpoint.height >= dispute.lower.height)
                    || other.document.horizon().is_some_and(|(block, _)| block >= dispute.first_block()))
        };
        if let Some(disputed) = files.iter().position(is_disputed) {
            let reason = format!("the first rests on blocks from {} on, which are disputed", dispute.first_block());
            return Err(Conflict { files: [disputed, nth], reason: Rejection(reason) });
        }
    }
    Ok(())
}

/// One log, with the earlier logs and the blocks that a file proves to be in it.
struct Proofs<'a> {
    log: Head,
    beginnings: &'a [Since],
    bounds: Vec<&'a Bound>,
}

/// Those of a file's own log, and those of its extension.
fn proofs(document: &Document) -> impl Iterator<Item = Proofs<'_>> {
    let Document { log, since, bound, opening, extension, .. } = document;
    let own = Proofs { log: *log, beginnings: since.as_slice(), bounds: bound.iter().chain(opening).collect() };
    let extended = extension.iter().map(|it| Proofs {
        log: it.log,
        beginnings: &it.beginnings,
        bounds: it.blocks.iter().collect(),
    });
    std::iter::once(own).chain(extended)
}

impl History {
    fn add(&mut self, document: &Document, file: usize) -> Result<(), Conflict> {
        proofs(document).try_for_each(|it| self.add_proofs(it, document.finality, file))?;
        let Some((height, hash)) = document.horizon() else { return Ok(()) };
        agree(Span::single(height), *self.blocks.entry(height).or_insert((hash, file)), (hash, file))
    }

    fn add_proofs(&mut self, proofs: Proofs, kind: ChainKind, file: usize) -> Result<(), Conflict> {
        let Proofs { log: Head { size, root }, beginnings, bounds } = proofs;
        let mut nodes = vec![(Span::new(0, size), root)];
        for bound in bounds {
            for header in bound.decode_headers(kind).expect("verification has decoded them") {
                let parent = header.height.checked_sub(1).map(|height| (height, header.parent));
                for (height, hash) in parent.into_iter().chain([(header.height, header.hash())]) {
                    agree(Span::single(height), *self.blocks.entry(height).or_insert((hash, file)), (hash, file))?;
                }
                nodes.push((Span::single(header.height), header.with_bytes(hash_leaf)));
            }
            nodes.extend(inclusion_nodes(bound.block, size).into_iter().flatten().zip(bound.inclusion.clone()));
        }
        for since in beginnings {
            nodes.push((Span::new(0, since.size), since.root));
            nodes.extend(consistency_nodes(since.size, size).into_iter().flatten().zip(since.proof.clone()));
        }
        let note = |(node, hash)| agree(node, *self.nodes.entry(node).or_insert((hash, file)), (hash, file));
        nodes.into_iter().try_for_each(note)
    }

    /// One file may give a subtree's hash, and others those of its parts.
    fn check_subtrees(&self) -> Result<(), Conflict> {
        self.nodes.iter().try_for_each(|(&node, &said)| {
            self.hash_of_parts(node, said.1).map_or(Ok(()), |computed| agree(node, said, computed))
        })
    }

    /// It names another file than `own` if any has given a part.
    fn hash_of_parts(&self, node: Span, own: usize) -> Option<Said> {
        let (left, right) = (node.len() > 1).then(|| halves(node))?;
        let hash_of = |part| self.nodes.get(&part).copied().or_else(|| self.hash_of_parts(part, own));
        let (left, right) = (hash_of(left)?, hash_of(right)?);
        Some((hash_children(&left.0, &right.0), if left.1 == own { right.1 } else { left.1 }))
    }
}

fn agree(blocks: Span, one: Said, other: Said) -> Result<(), Conflict> {
    if one.0 == other.0 {
        return Ok(());
    }
    let place = match blocks.len() {
        1 => format!("block {}", blocks.start),
        _ => format!("blocks {} to {}", blocks.start, blocks.last()),
    };
    let reason = Rejection(format!("they are of two histories, with different hashes of {place}"));
    Err(Conflict { files: [one.1.min(other.1), one.1.max(other.1)], reason })
}

/// Checks that every file's log is a beginning of the longest one, by the proofs among them. Gives that one.
pub fn check_one_log(files: &[Signed]) -> Result<Head, Rejection> {
    let mut documents: Vec<&Document> = files.iter().map(Signed::document).collect();
    documents.sort_by_key(|document| Reverse(document.log.size));
    let longest = documents.first().ok_or_else(|| Rejection("there are no files".into()))?;
    let (beginnings, blocks) = linked_to(longest.log, &documents);
    for document in &documents {
        let Head { size, root } = document.log;
        require!(document.chain_id == longest.chain_id, "the files are of different chains");
        let has_rival = beginnings.iter().any(|known| known.size == size && known.root != root);
        require!(!has_rival, "the files give two different roots for the first {size} blocks");
        require!(
            beginnings.contains(&document.log),
            "nothing here links the log of {size} blocks to that of {}, so they may be of two histories: add the file that \
             `prove link` makes, certify all with one --period or --log-size, or verify each by itself",
            longest.log.size
        );
        if let Some(last @ (block, _)) = document.horizon().filter(|it| it.0 >= size && size < longest.log.size) {
            require!(
                blocks.contains(&last),
                "a certificate of transactions rests on block {block}, which is past its log, and nothing here links that \
                 block to the longer log: add the file that `prove link` makes from it or from its package, or verify each by itself"
            );
        }
    }
    Ok(longest.log)
}

/// The logs that are shown to begin `longest`, and the blocks that are shown to be in it or in an extension of it.
fn linked_to(longest: Head, documents: &[&Document]) -> (Vec<Head>, HashSet<(Height, B256)>) {
    let mut all = Vec::from_iter(documents.iter().flat_map(|it| proofs(it)));
    all.sort_by_key(|it| Reverse(it.log.size));
    let (mut logs, mut blocks) = (vec![longest, Head::empty()], HashSet::default());
    for Proofs { log, beginnings, bounds } in all {
        let heads = beginnings.iter().map(Since::head);
        if logs.contains(&log) || heads.clone().any(|it| it == longest) {
            logs.extend(heads.filter(|it| it.size < longest.size));
            blocks.extend(bounds.iter().map(|it| (it.block, it.block_hash)));
        }
    }
    (logs, blocks)
}
