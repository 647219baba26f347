//! False copies of Ethereum blocks, kept until a true one shows what was wrong with them.
//!
//! A receipts root that fails names only its block, since a header has no counts.

use chain::{Block, VerifiedBlock};
use corvid::body::Event;
use corvid::{B256, fingerprint};
use std::collections::VecDeque;

/// Events whose fingerprints are kept, of the latest copies. They take 8 bytes each.
const MOST_EVENTS: u64 = 1 << 20;
const MOST_COPIES: usize = 1024;

struct Suspect {
    hash: B256,
    endpoint: usize,
    events: u64,
    fingerprints: Vec<Vec<u64>>,
}

#[derive(Default)]
pub(super) struct Suspects(VecDeque<Suspect>);

impl Suspects {
    pub fn add(&mut self, endpoint: usize, block: &Block) {
        let (hash, events) = (block.header.hash(), block.event_count() + block.counts.len() as u64);
        self.0.retain(|it| (it.hash, it.endpoint) != (hash, endpoint));
        self.0.push_back(Suspect { hash, endpoint, events, fingerprints: fingerprints(block) });
        while self.0.len() > MOST_COPIES || self.0.iter().map(|it| it.events).sum::<u64>() > MOST_EVENTS {
            self.0.pop_front();
        }
    }

    /// Each endpoint that served a false copy of this block, with that copy's first fault.
    pub fn resolve(&mut self, block: &VerifiedBlock) -> Vec<(usize, String)> {
        let fault = |it: &Suspect| (it.endpoint, first_fault(&it.fingerprints, &fingerprints(block)));
        let faults = self.0.iter().filter(|it| it.hash == block.hash()).map(fault).collect();
        self.0.retain(|it| it.hash != block.hash());
        faults
    }
}

/// By transaction. They leave out an event's index, which every earlier fault shifts.
fn fingerprints(block: &Block) -> Vec<Vec<u64>> {
    let mut all = block.events().flatten().map(|event| fingerprint::of(&Event { event_index: 0, ..event }));
    block.counts.iter().map(|&count| all.by_ref().take(count as usize).collect()).collect()
}

fn first_fault(served: &[Vec<u64>], truth: &[Vec<u64>]) -> String {
    let Some((tx_index, (served, truth))) = served.iter().zip(truth).enumerate().find(|(_, (a, b))| a != b) else {
        return "a receipt's type, status or gas was altered".into();
    };
    let at = served.iter().zip(truth).take_while(|(a, b)| a == b).count();
    let (event_index, fault) = match served.len().cmp(&truth.len()) {
        std::cmp::Ordering::Less => (at, "missing"),
        std::cmp::Ordering::Equal => (at, "altered"),
        _ => truth.iter().position(|it| *it == served[at]).map_or((at, "invented"), |twin| (twin, "repeated")),
    };
    format!("event {event_index} of transaction {tx_index} was {fault}")
}
