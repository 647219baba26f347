//! Derives any block's events from the profile and its height alone.
//!
//! Blocks come without their parent hash, so that they can be made in parallel and only linking them is serial.

pub mod abi;
mod events;
pub mod flows;
pub mod population;
mod shape;
mod writer;

use crate::{
    Mix, Profile,
    fork::ForkKind,
    profile::ExtraEvent,
    random::{Rng, Stream, fraction, scale},
};
use anyhow::Result;
use corvid::{Block, Header, Height};
use events::{BATCH_SHARE, Emitter};
use flows::Flows;
use population::Population;
use shape::Shape;
use writer::Writer;

pub struct Generator {
    chain_id: u64,
    pub shape: Shape,
    pub population: Population,
    pub extra_events: Vec<ExtraEvent>,
    /// Of tokens, of single items and of batches.
    flows: [Flows; 3],
    item_flows: bool,
    counts: Rng,
    events: Rng,
    silent_share: f64,
    /// The fraction of the events that are hops of each of `flows`, among those that the ones before it leave.
    hop_fractions: [u64; 3],
    /// Where each of [`crate::profile::Mix::others`] but the last ends among random words.
    mix: [u64; 6],
    signatures: [[u8; 32]; 9],
}

/// A number as an ABI word.
#[inline]
fn word(value: u128) -> [u8; 32] {
    let mut word = [0; 32];
    word[16..].copy_from_slice(&value.to_be_bytes());
    word
}

/// The events of an emitting transaction: 1 half of the time, 3.5 on average, and now and then hundreds.
#[inline]
fn transaction_size(rng: &mut Rng) -> u64 {
    let (least, spread) = match rng.below(1000) {
        0..480 => (1, 1),
        480..800 => (2, 3),
        800..975 => (4, 6),
        975..999 => (10, 24),
        _ => (34, 400),
    };
    least + rng.below(spread)
}

/// How many of the chain's first `events` are hops of each kind of flow.
fn hops_among(mut events: u64, fractions: [u64; 3]) -> [u64; 3] {
    fractions.map(|fraction| {
        let hops = scale(fraction, events);
        events -= hops;
        hops
    })
}

impl Generator {
    pub fn new(profile: &Profile) -> Result<Self> {
        let Mix { transfers, nft_transfers, dynamic, .. } = profile.mix;
        let [items, batches] = if profile.item_flows { [nft_transfers, dynamic * BATCH_SHARE] } else { [0.0; 2] };
        let others = Mix { nft_transfers: nft_transfers - items, dynamic: dynamic - batches, ..profile.mix }.others();
        let rest = others.iter().sum::<f64>();
        let hop_fractions =
            [transfers / profile.mix.total(), items / (items + batches + rest), batches / (batches + rest)]
                .map(fraction);
        let share_up_to = |kind: usize| others[..=kind].iter().sum::<f64>() / rest;
        Ok(Self {
            chain_id: profile.chain_id,
            shape: Shape::new(profile)?,
            population: Population::new(profile),
            extra_events: profile.read_extra_events()?,
            flows: Flows::of_each_kind(profile.seed, hops_among(profile.history_events, hop_fractions)),
            item_flows: profile.item_flows,
            counts: Rng::new(profile.seed, Stream::Counts),
            events: Rng::new(profile.seed, Stream::Events),
            silent_share: profile.silent_share,
            hop_fractions,
            mix: std::array::from_fn(|kind| fraction(share_up_to(kind))),
            signatures: abi::signatures(),
        })
    }

    pub fn canonical(&self, height: Height) -> Block {
        self.write_canonical(height).commit(self.header(height))
    }

    /// The canonical block whose header is known, so that nothing needs hashing.
    pub fn under(&self, header: Header) -> Block {
        self.write_canonical(header.height).under(header)
    }

    fn write_canonical(&self, height: Height) -> Writer {
        self.write(height, self.counts.at(height), self.events.at(height), self.flows)
    }

    /// The block that a doomed branch has at `height`. It is a millisecond late, so that even an empty one differs.
    pub fn doomed(&self, height: Height, kind: ForkKind) -> Block {
        let (counts, salt) = (self.counts.at(height), kind as u64);
        let (events, flows) = (self.events.at(height).at(salt), self.flows.map(|flows| flows.salted(salt)));
        let writer = match kind {
            ForkKind::Fresh | ForkKind::Comeback => self.write(height, counts.at(salt), events, flows),
            ForkKind::SameCounts => self.write(height, counts, events, flows),
            ForkKind::Returning => self.reversed(height + 1),
        };
        writer.commit(Header { time: self.shape.time(height) + 1, ..self.header(height) })
    }

    fn header(&self, height: Height) -> Header {
        Header { chain_id: self.chain_id, height, time: self.shape.time(height), ..Header::default() }
    }

    /// The emitting transactions of a canonical block, last first.
    fn reversed(&self, height: Height) -> Writer {
        let block = self.canonical(height);
        let events: Vec<_> = block.events().flatten().collect();
        let mut out = Writer::new(events.len());
        for transaction in events.chunk_by(|a, b| a.tx_index == b.tx_index).rev() {
            out.transaction(transaction.len() as u32, transaction[0].tx_hash);
            transaction.iter().for_each(|event| out.event(event.contract, event.topics, event.data));
        }
        out
    }

    fn write(&self, height: Height, mut counts: Rng, rng: Rng, flows: [Flows; 3]) -> Writer {
        let numbers = self.shape.events(height);
        let mut left = numbers.end - numbers.start;
        let [mut next, end] = [numbers.start, numbers.end].map(|events| hops_among(events, self.hop_fractions));
        let mut emitter =
            Emitter { generator: self, rng, out: Writer::new(left as usize), contract: 0, origin: [0; 32] };
        loop {
            while counts.chance(self.silent_share) {
                emitter.out.silent_transaction();
            }
            if left == 0 {
                break;
            }
            let left_after = left.saturating_sub(transaction_size(&mut counts));
            emitter.out.transaction((left - left_after) as u32, &emitter.rng.bytes());
            emitter.contract = self.population.contracts.rank(emitter.rng.word());
            emitter.origin = self.population.account(emitter.contract, &mut emitter.rng).padded();
            while left > left_after {
                // Selection sampling places exactly this block's hops. Skipping one would break its flow.
                let tokens = end[0] - next[0];
                let items = tokens + end[1] - next[1];
                let hops = items + end[2] - next[2];
                let draw = emitter.rng.below(left);
                if draw >= hops {
                    left -= emitter.other((left - left_after).min(left - hops));
                    continue;
                }
                let kind = usize::from(draw >= tokens) + usize::from(draw >= items);
                match kind {
                    0 => emitter.transfer(&flows[0].transfer(next[0], &self.population)),
                    1 => emitter.item_transfer(flows[1].item_transfer(next[1], &self.population)),
                    _ => emitter.batch_transfer(flows[2].item_transfer(next[2], &self.population)),
                }
                next[kind] += 1;
                left -= 1;
            }
        }
        let first_extra = self.extra_events.partition_point(|event| event.block < height);
        for extra in self.extra_events[first_extra..].iter().take_while(|event| event.block == height) {
            let topics: Vec<_> = extra.topics.iter().map(|topic| topic.0).collect();
            emitter.out.transaction(1, &emitter.rng.bytes());
            emitter.out.event(&extra.address.0.0, &topics, &extra.data);
        }
        emitter.out
    }
}
