//! Cuts a stage's rows into parts, and decides which node runs which.

use super::Job;
use super::shuffle::{ALL_HASHES, BUCKET_HASHES, Hashes, Sizes};
use crate::{QueryError, tables::scan::Morsel};
use corvid::{B256, Span};
use ledger::{NodeName, Segment, View};
use locator::overlap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

/// A part of an exchange has up to this fraction of a user's memory, unless one bucket has more.
const PART_SHARE: usize = 16;
/// More ranges have smaller tables of groups, which miss the cache less often. But each is fetched from every node.
const RANGES_PER_THREAD: usize = 8;
/// A task that so many nodes have refused is left to the one that was asked.
const MAX_REFUSALS: usize = 2;

/// A morsel that one of a fragment's scans reads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Named {
    pub input: usize,
    span: Span,
    last_hash: B256,
}

impl Named {
    pub fn new(input: usize, morsel: &Morsel) -> Self {
        Self { input, span: morsel.span, last_hash: morsel.segment.summary.last_hash }
    }

    pub fn find(&self, view: &View) -> Result<Morsel, QueryError> {
        Morsel::listed(view, self.span, self.last_hash)
    }
}

/// The rows that a fragment is run on at once. Its inputs of the other kind are then empty.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Part {
    /// All that the scans read of some blocks.
    Blocks(Vec<Named>),
    /// All that the exchanges have of some keys.
    Hashes(Hashes),
}

impl Part {
    /// `None` for one block, or one hash.
    pub fn halves(&self) -> Option<[Self; 2]> {
        let (start, end) = match self {
            Self::Blocks(morsels) => {
                let spans = morsels.iter().map(|morsel| morsel.span);
                (spans.clone().map(|span| span.start).min()?, spans.map(|span| span.end).max()?)
            }
            Self::Hashes(hashes) => (hashes.start, hashes.end),
        };
        let half = |half: Span| match self {
            Self::Blocks(morsels) => {
                let within = morsels.iter().filter(|morsel| morsel.span.overlaps(half));
                Self::Blocks(within.map(|morsel| Named { span: overlap(morsel.span, half), ..*morsel }).collect())
            }
            Self::Hashes(_) => Self::Hashes(half.start..half.end),
        };
        let middle = start.midpoint(end);
        (middle > start).then(|| [Span::new(start, middle), Span::new(middle, end)].map(half))
    }
}

/// Some parts, and the node that is to run them.
#[derive(Clone)]
pub(super) struct Task {
    pub node: NodeName,
    pub parts: Vec<Part>,
    /// Nodes that were reached, but could not run them.
    pub refused: Vec<NodeName>,
}

/// Gives each bit of work to whichever of its possible nodes has the least so far. The last resort is this node, which
/// reads whatever copies are left.
pub(super) struct Dealer<'a> {
    job: &'a Job,
    refused: Vec<NodeName>,
    avoided: BTreeSet<NodeName>,
    loads: BTreeMap<&'a NodeName, u64>,
}

impl<'a> Dealer<'a> {
    pub fn new(job: &'a Job, refused: Vec<NodeName>) -> Self {
        let avoided = job.failed.lock().iter().chain(&refused).cloned().collect();
        Self { job, refused, avoided, loads: BTreeMap::new() }
    }

    fn least_busy(&mut self, nodes: impl Iterator<Item = &'a NodeName>, work: u64) -> &'a NodeName {
        let usable = nodes.filter(|name| self.refused.len() < MAX_REFUSALS && !self.avoided.contains(*name));
        let node = usable.min_by_key(|name| self.loads.get(name).copied()).unwrap_or(&self.job.here);
        *self.loads.entry(node).or_default() += work;
        node
    }

    fn holder(&mut self, segment: &Segment, work: u64) -> &'a NodeName {
        let view = &self.job.source.view;
        let holders = view.files.get(segment.events).map_or_else(Vec::new, |file| store::holders(&view.nodes, file));
        self.least_busy(holders.into_iter().map(|holder| &holder.info.name), work)
    }

    fn task(&self, node: &NodeName, parts: Vec<Part>) -> Task {
        Task { node: node.clone(), parts, refused: self.refused.clone() }
    }

    /// A task for one morsel of a fragment's only scan.
    pub fn single(&mut self, morsel: &Morsel) -> Task {
        let node = self.holder(&morsel.segment, morsel.work());
        self.task(node, vec![Part::Blocks(vec![Named::new(0, morsel)])])
    }

    /// A task for each node. Blocks are cut anew, into parts of about `segments` segments' work.
    pub fn deal(mut self, parts: Vec<Part>, segments: usize, sizes: &Sizes) -> Result<Vec<Task>, QueryError> {
        let (mut morsels, mut ranges) = (Vec::new(), Vec::new());
        for part in parts {
            match part {
                Part::Blocks(own) => morsels.extend(own),
                Part::Hashes(hashes) => ranges.push(hashes),
            }
        }
        let mut shares = self.deal_blocks(morsels, segments)?;
        let mut stores = self.job.stores();
        // Small queries should not all start with the same nodes.
        let first = RandomState::new().hash_one(()) as usize % stores.len().max(1);
        stores.rotate_left(first);
        let bytes = |hashes: &Hashes| {
            let buckets = (hashes.start / BUCKET_HASHES) as usize..(hashes.end / BUCKET_HASHES) as usize;
            sizes.bytes[buckets].iter().sum::<usize>() as u64
        };
        ranges.sort_by_cached_key(|hashes| std::cmp::Reverse(bytes(hashes)));
        for hashes in ranges {
            let node = self.least_busy(stores.iter().copied().filter(|_| hashes != ALL_HASHES), bytes(&hashes));
            shares.entry(node).or_default().push(Part::Hashes(hashes));
        }
        Ok(shares.into_iter().map(|(node, parts)| self.task(node, parts)).collect())
    }

    fn deal_blocks(
        &mut self,
        morsels: Vec<Named>,
        most: usize,
    ) -> Result<BTreeMap<&'a NodeName, Vec<Part>>, QueryError> {
        let mut segments = BTreeMap::new();
        for named in morsels {
            let morsel = named.find(&self.job.source.view)?;
            let new = || (morsel.segment.clone(), Vec::new(), 0);
            let (_, morsels, work) = segments.entry(morsel.segment.span().start).or_insert_with(new);
            morsels.push(named);
            *work += morsel.work();
        }
        let largest = segments.values().map(|(segment, ..)| segment.summary.stored_events).max().unwrap_or(0);
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for (segment, morsels, work) in segments.into_values() {
            shares.entry(self.holder(&segment, work)).or_default().push((morsels, work));
        }
        let threads = self.job.cluster.node.threads as u64;
        let parts = |share: Vec<(Vec<Named>, u64)>| {
            let total: u64 = share.iter().map(|(_, work)| work).sum();
            let count = total.div_ceil((most as u64 * largest).max(1)).next_multiple_of(threads);
            let (mut parts, mut done) = (BTreeMap::<_, Vec<Named>>::new(), 0);
            for (morsels, work) in share {
                parts.entry((done + work / 2) * count / total).or_default().extend(morsels);
                done += work;
            }
            parts.into_values().map(Part::Blocks).collect()
        };
        Ok(shares.into_iter().map(|(node, share)| (node, parts(share))).collect())
    }
}

/// Cuts all hashes into ranges of whole buckets: enough for every thread to have work, and small enough for its memory.
pub(super) fn ranges(job: &Job, sizes: &Sizes) -> Vec<Part> {
    let cluster = &job.cluster;
    let turns = (job.stores().len() * cluster.node.threads * RANGES_PER_THREAD).max(1);
    let most = (sizes.total() / turns).min(cluster.node.memory_bytes / PART_SHARE).max(cluster.node.gathered_bytes);
    let (mut parts, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (bucket, &more) in (0..).zip(&sizes.bytes) {
        if bytes > 0 && more > 0 && bytes + more > most {
            parts.push(Part::Hashes(start..bucket * BUCKET_HASHES));
            (start, bytes) = (bucket * BUCKET_HASHES, 0);
        }
        bytes += more;
    }
    parts.push(Part::Hashes(start..ALL_HASHES.end));
    parts
}
