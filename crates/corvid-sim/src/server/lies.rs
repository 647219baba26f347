//! What faults make of true blocks, headers and checkpoints.

use crate::{
    Fault, FaultKind, ForkKind, MAX_FORK_DEPTH,
    canon::Canon,
    fault::Active,
    random::Rng,
    tip::{Branch, checkpoint_at_or_below},
};
use corvid::{
    Block, CHECKPOINT_INTERVAL, Checkpoint, Header, Height, Span,
    body::{self, Event},
    ends_on_checkpoint,
    wire::Tip,
};
use std::ops::Range;

/// How many blocks back a reordered head notice is.
const REORDERED_BY: u64 = 3;

/// A branch as one try sees it.
pub struct View<'a> {
    pub canon: &'a Canon,
    pub branch: &'a Branch,
    pub active: Active,
}

impl View<'_> {
    /// The blocks that the endpoint admits to having.
    pub fn served(&self) -> Span {
        let lag = self.active.on_request(FaultKind::Behind).and_then(|fault| fault.blocks).unwrap_or(0);
        let lowest = self.active.on_request(FaultKind::Pruned).and_then(|fault| fault.block).unwrap_or(0);
        Span::new(lowest, (self.branch.head().height + 1).saturating_sub(lag).max(CHECKPOINT_INTERVAL))
    }

    pub fn settled(&self) -> Height {
        checkpoint_at_or_below((self.served().last() - MAX_FORK_DEPTH).max(CHECKPOINT_INTERVAL - 1))
    }

    pub fn chain_id(&self) -> u64 {
        self.canon.profile.chain_id ^ u64::from(self.active.on_request(FaultKind::WrongChain).is_some())
    }

    pub fn checkpoint(&self, height: Height) -> Option<Checkpoint> {
        (ends_on_checkpoint(height + 1) && height <= self.settled()).then(|| self.published(height))
    }

    fn published(&self, height: Height) -> Checkpoint {
        let settled = self.branch.settled;
        let mut checkpoint = if height == settled.height { settled } else { self.canon.checkpoint(height) };
        if self.active.strikes_block(FaultKind::ConflictingCheckpoint, height) {
            checkpoint = self.canon.sign(height, Header::hash_content(checkpoint.hash.as_slice()));
        }
        checkpoint.signature[0] ^= u8::from(self.active.strikes_block(FaultKind::BadSignature, height));
        checkpoint
    }

    pub fn tip(&self) -> Tip {
        let (last, settled) = (self.served().last(), self.settled());
        let strikes = |kind, height| self.active.strikes_block(kind, height);
        let heard = (settled..=last).rfind(|&height| !strikes(FaultKind::LoseHeads, height)).unwrap_or(settled);
        let heard = if strikes(FaultKind::ReorderHeads, last) { heard - REORDERED_BY } else { heard };
        let mut head = self.branch.header(self.canon, heard);
        if strikes(FaultKind::PhantomHead, heard) {
            head.content_hash = Header::hash_content(head.content_hash.as_slice());
        }
        // A conflict over an old checkpoint is announced, or nobody would ask for it again.
        let disputed = self.active.faults.iter().filter(|fault| fault.kind == FaultKind::ConflictingCheckpoint);
        let disputed = disputed.filter_map(|fault| self.checkpoint(fault.block?.min(Height::MAX - 1))).next();
        Tip { head: self.bend(head), checkpoint: disputed.unwrap_or_else(|| self.published(settled)) }
    }

    fn bend(&self, mut header: Header) -> Header {
        header.parent[0] ^= u8::from(self.active.strikes_block(FaultKind::WrongParent, header.height));
        header.chain_id ^= u64::from(self.active.strikes_block(FaultKind::WrongChain, header.height));
        header
    }

    pub fn header(&self, mut header: Header) -> Option<Header> {
        if self.active.strikes_block(FaultKind::OrphanBlock, header.height) {
            header = self.canon.doomed(header.height, ForkKind::SameCounts, header.parent).header;
        }
        (!self.active.strikes_block(FaultKind::SkipBlock, header.height)).then(|| self.bend(header))
    }

    pub fn block(&self, mut block: Block) -> Option<Block> {
        let Header { height, parent, .. } = block.header;
        let twin = || self.canon.doomed(height, ForkKind::SameCounts, parent);
        let mut event_faults = Vec::new();
        for (fault, rng) in self.active.on_block(height) {
            match fault.kind {
                FaultKind::EmptyBlock => (block.counts, block.body) = Default::default(),
                FaultKind::OtherBranch | FaultKind::OrphanBlock => {
                    let twin = twin();
                    block.body = twin.body;
                    block.counts = if fault.kind == FaultKind::OrphanBlock { twin.counts } else { block.counts };
                }
                FaultKind::MixedBranches => {
                    let (twin, half) = (twin(), block.header.event_count as usize / 2);
                    let events: Vec<_> = block.events().take(half).chain(twin.events().skip(half)).flatten().collect();
                    block.body = body::encode(&events).into();
                }
                _ => event_faults.push((fault, rng)),
            }
        }
        if !event_faults.is_empty() {
            let mut events: Vec<_> = block.events().flatten().collect();
            let mut altered = vec![Vec::new(); event_faults.len()];
            for ((fault, rng), scratch) in event_faults.into_iter().zip(&mut altered) {
                if let Some(target) = target(fault, rng, &events) {
                    tamper(fault.kind, target, &mut events, scratch);
                }
            }
            block.body = body::encode(&events).into();
        }
        Some(Block { header: self.header(block.header)?, ..block })
    }
}

/// The events that a fault names, if the block has them, or else one drawn at random.
fn target(fault: &Fault, mut rng: Rng, events: &[Event<'_>]) -> Option<Range<usize>> {
    let Some(tx_index) = fault.tx_index else {
        let index = rng.below(events.len() as u64) as usize;
        return (!events.is_empty()).then_some(index..index + 1);
    };
    let named = |event: &Event| event.tx_index == tx_index && fault.event_index.is_none_or(|i| i == event.event_index);
    let first = events.iter().position(named)?;
    Some(first..first + events[first..].iter().take_while(|event| named(event)).count())
}

fn tamper<'a>(kind: FaultKind, target: Range<usize>, events: &mut Vec<Event<'a>>, scratch: &'a mut Vec<u8>) {
    let (index, event) = (target.start, events[target.start]);
    let neighbour = if index + 1 < events.len() { index + 1 } else { index.saturating_sub(1) };
    match kind {
        FaultKind::Withhold => drop(events.drain(target)),
        FaultKind::Repeat => drop(events.splice(index..index, events[target].to_vec())),
        FaultKind::Reorder => events.swap(index, neighbour),
        FaultKind::Substitute => events[index] = events[neighbour],
        FaultKind::Renumber => {
            let Event { contract, topics, data, .. } = events[neighbour];
            events[index] = Event { contract, topics, data, ..event };
        }
        FaultKind::Alter => {
            scratch.extend_from_slice(event.data);
            match scratch.last_mut() {
                Some(last) => *last ^= 1,
                None => scratch.push(1),
            }
            events[index].data = scratch;
        }
        FaultKind::Invent => {
            let last = events.iter().rposition(|other| other.tx_index == event.tx_index).unwrap_or(index);
            events.insert(last + 1, Event { event_index: events[last].event_index + 1, ..event });
        }
        _ => {}
    }
}
