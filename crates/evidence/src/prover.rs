//! Makes proofs from the compact ranges in the ledger, and the record pages at a proof's edges.
//!
//! A node of a proof hangs off the path to the proved leaf or to the tree's last leaf. So any segment that holds
//! neither is crossed only by nodes that its compact range already has, and its page is never read.

use crate::proof::{consistency_nodes, halves, inclusion_nodes};
use crate::{Head, Since};
use chain::Header;
use corvid::{B256, Height, Span};
use foldhash::HashMap;
use ledger::IngestLog;
use ledger::merkle::{hash_children, hash_leaf};
use parking_lot::Mutex;

/// Perfect subtrees of at least this many blocks are remembered: about 5,500 hashes for 45 million blocks.
const REMEMBERED_BLOCKS: u64 = 1 << 14;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// Ask for other sizes or another block.
    #[error("{0}")]
    Invalid(String),
    /// The caller did not supply a page that [`Prover::tree`] asks for.
    #[error("the record of block {0} is not at hand")]
    NoRecord(Height),
}

/// Remembers the upper levels of one log's tree. Certified blocks never change, so nothing is ever forgotten.
#[derive(Default)]
pub struct Prover {
    remembered: Mutex<HashMap<Span, B256>>,
}

/// The tree over the first blocks of a log.
pub struct Tree<'a> {
    prover: &'a Prover,
    log: &'a IngestLog,
    size: u64,
    headers: &'a [Header],
}

impl Prover {
    /// The tree of `size` certified blocks.
    ///
    /// `headers`, in order of height, must cover the segments that hold its last block, any block to be proved, and
    /// the last block of any earlier tree to be proved.
    pub fn tree<'a>(&'a self, log: &'a IngestLog, size: u64, headers: &'a [Header]) -> Result<Tree<'a>, ProofError> {
        if !(1..=log.certified_end()).contains(&size) {
            return Err(ProofError::Invalid(format!("the log's size is from 1 to {}", log.certified_end())));
        }
        Ok(Tree { prover: self, log, size, headers })
    }
}

impl Tree<'_> {
    pub fn head(&self) -> Result<Head, ProofError> {
        Ok(Head { size: self.size, root: self.hash(Span::new(0, self.size))? })
    }

    pub fn inclusion(&self, block: Height) -> Result<Vec<B256>, ProofError> {
        let outside = || ProofError::Invalid(format!("block {block} is not in a log of {} blocks", self.size));
        self.hashes(inclusion_nodes(block, self.size).ok_or_else(outside)?)
    }

    /// The tree of the first `size` blocks, and the proof that this one extends it.
    pub fn since(&self, size: u64) -> Result<Since, ProofError> {
        let outside = || ProofError::Invalid(format!("the earlier log's size is from 1 to {}", self.size));
        let proof = self.hashes(consistency_nodes(size, self.size).ok_or_else(outside)?)?;
        Ok(Since { size, root: self.hash(Span::new(0, size))?, proof })
    }

    fn hashes(&self, nodes: Vec<Span>) -> Result<Vec<B256>, ProofError> {
        nodes.into_iter().map(|node| self.hash(node)).collect()
    }

    fn hash(&self, node: Span) -> Result<B256, ProofError> {
        let is_remembered = node.len() >= REMEMBERED_BLOCKS && node.len().is_power_of_two();
        let remembered = is_remembered.then(|| self.prover.remembered.lock().get(&node).copied()).flatten();
        if let Some(hash) = remembered.or_else(|| self.in_ledger(node)) {
            return Ok(hash);
        }
        if node.len() == 1 {
            let found = self.headers.binary_search_by_key(&node.start, |header| header.height);
            return found
                .map(|nth| self.headers[nth].with_bytes(hash_leaf))
                .map_err(|_| ProofError::NoRecord(node.start));
        }
        let (left, right) = halves(node);
        let hash = hash_children(&self.hash(left)?, &self.hash(right)?);
        if is_remembered {
            self.prover.remembered.lock().insert(node, hash);
        }
        Ok(hash)
    }

    fn in_ledger(&self, node: Span) -> Option<B256> {
        let segment = self.log.segment_at(node.start).filter(|segment| segment.span().covers(node))?;
        segment.summary.leaves.nodes().find_map(|(span, hash)| (span == node).then_some(hash))
    }
}
