//! A small chain that grows with virtual time, and endpoints that fork, fail and lie about it.

use crate::dice::Dice;
use alloy_primitives::hex;
use corvid::body::{self, Event};
use corvid::wire::{self, Frame, Request, Tip};
use corvid::{B256, Block, Chain, Checkpoint, Header, Height, Span, ends_on_checkpoint, fingerprint};
use ed25519_dalek::SigningKey;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use ingest::{Endpoint, SourceError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, sleep};

pub const BLOCK_TIME: Duration = Duration::from_millis(200);
const CHAIN_ID: u64 = 7;
const MAX_FORK_DEPTH: u64 = 30;
const TRANSFER: [u8; 32] = hex!("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef");

/// The canonical chain, past and future.
pub struct Canon {
    pub chain: Chain,
    pub blocks: Vec<Block>,
    pub checkpoints: BTreeMap<Height, Checkpoint>,
    history: u64,
    started: Instant,
}

impl Canon {
    /// `history` blocks exist at the start, and the chain stops after `growth` more.
    pub fn new(dice: &Dice, history: u64, growth: u64) -> Arc<Self> {
        let key = SigningKey::from_bytes(&[1; 32]);
        let (mut blocks, mut checkpoints, mut parent, mut most_txs) = (Vec::new(), BTreeMap::new(), B256::ZERO, 0);
        for height in 0..history + growth {
            if ends_on_checkpoint(height) {
                most_txs = [0, 2, 2, 3, 3, 12][dice.index(6)];
            }
            blocks.push(new_block(dice, height, parent, most_txs));
            parent = blocks[height as usize].header.hash();
            if ends_on_checkpoint(height + 1) {
                checkpoints.insert(height, Checkpoint::sign(&key, CHAIN_ID, height, parent));
            }
        }
        let chain = Chain { id: CHAIN_ID, key: key.verifying_key().to_bytes().into() };
        Arc::new(Self { chain, blocks, checkpoints, history, started: Instant::now() })
    }

    /// The end of the blocks that exist now.
    pub fn end(&self) -> Height {
        let grown = self.started.elapsed().as_millis() / BLOCK_TIME.as_millis();
        (self.history + grown as u64).min(self.blocks.len() as u64)
    }

    /// The newest checkpoint that is published when the chain ends at `end`.
    pub fn settled(&self, end: Height) -> Checkpoint {
        *self.checkpoints.range(..end.saturating_sub(MAX_FORK_DEPTH).max(64)).next_back().expect("there is history").1
    }

    pub fn hash_before(&self, end: Height) -> B256 {
        end.checked_sub(1).map_or(B256::ZERO, |last| self.blocks[last as usize].header.hash())
    }
}

fn new_block(dice: &Dice, height: Height, parent: B256, most_txs: u64) -> Block {
    let counts: Vec<u32> = (0..dice.roll(0..most_txs + 1)).map(|_| dice.roll(0..4) as u32).collect();
    let word = |bound| B256::left_padding_from(&dice.roll(0..bound).to_be_bytes()).0;
    let mut body = Vec::new();
    for (tx_index, &count) in (0..).zip(&counts).filter(|(_, count)| **count > 0) {
        body::put_transaction(&mut body, tx_index, count, &word(u64::MAX));
        for event_index in 0..count {
            let topic = if dice.percent(80) { TRANSFER } else { word(3) };
            body::put_event(&mut body, event_index, &[9; 20], &[topic, word(8), word(8)], &word(1000));
        }
    }
    let header = Header {
        chain_id: CHAIN_ID,
        height,
        parent,
        time: 1000 * height + dice.roll(0..1000),
        tx_count: counts.len() as u32,
        event_count: counts.iter().sum(),
        counts_hash: Header::hash_counts(&counts),
        content_hash: Header::hash_content(&body),
        fingerprints_hash: Header::hash_fingerprints(&fingerprint::of_body(&body).unwrap()),
    };
    Block { header, counts, body: body.into() }
}

/// Doomed blocks, which an endpoint serves in place of the canonical ones until the chain has passed them.
#[derive(Clone)]
pub struct Fork(pub Vec<Block>);

impl Fork {
    pub fn new(dice: &Dice, canon: &Canon) -> Self {
        let start = canon.end() - dice.roll(0..3);
        let end = (start + dice.roll(1..MAX_FORK_DEPTH + 1)).min(canon.blocks.len() as u64 - 1);
        Self::over(Span::new(start, end), dice, canon)
    }

    pub fn over(span: Span, dice: &Dice, canon: &Canon) -> Self {
        let blocks = span.heights().scan(canon.hash_before(span.start), |parent, height| {
            let block = new_block(dice, height, *parent, 3);
            *parent = block.header.hash();
            Some(block)
        });
        Self(blocks.collect())
    }
}

/// What an endpoint does to one block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    WithholdFirst,
    Alter,
    Repeat,
    Reverse,
    Skip,
    WrongParent,
    WrongCounts,
}

impl Lie {
    pub const ALL: [Lie; 7] =
        [Lie::WithholdFirst, Lie::Alter, Lie::Repeat, Lie::Reverse, Lie::Skip, Lie::WrongParent, Lie::WrongCounts];

    fn tell(self, true_block: &Block) -> Option<Block> {
        let mut block = true_block.clone();
        let mut events: Vec<Event> = true_block.events().flatten().collect();
        match self {
            Lie::Skip => return None,
            Lie::WrongParent => block.header.parent[0] ^= 1,
            Lie::WrongCounts => block.counts.push(0),
            _ if events.is_empty() => {}
            Lie::WithholdFirst => drop(events.remove(0)),
            Lie::Alter => events[0].data = b"altered",
            Lie::Repeat => events.push(events[0]),
            Lie::Reverse => events.reverse(),
        }
        Some(Block { body: body::encode(&events).into(), ..block })
    }
}

/// How an endpoint misbehaves just now. The default is honest.
#[derive(Clone, Default)]
pub struct Mood {
    pub fork: Option<Fork>,
    pub lies: BTreeMap<Height, Lie>,
    pub behind: u64,
    pub pruned: Height,
    pub bad_signatures: bool,
    /// It announces its newest checkpoint, and lists none.
    pub lists_no_checkpoints: bool,
    /// The time that each block, header or estimate takes to arrive.
    pub drip: Duration,
    /// What goes wrong with a request, and how often in a hundred.
    pub failure: Option<(SourceError, u64)>,
    /// Counted since this mood began.
    pub requests_for_blocks: u64,
}

#[derive(Clone)]
pub struct Replica {
    pub name: String,
    pub canon: Arc<Canon>,
    pub dice: Dice,
    pub mood: Arc<Mutex<Mood>>,
}

impl Replica {
    fn served(&self, mood: &Mood) -> Span {
        Span::new(mood.pruned, self.canon.end().saturating_sub(mood.behind).max(64))
    }

    fn true_block<'a>(&'a self, mood: &'a Mood, height: Height) -> &'a Block {
        let doomed = mood.fork.iter().flat_map(|fork| &fork.0);
        let is_alive = doomed.clone().any(|block| block.header.height + 1 >= self.canon.end());
        let mut doomed = doomed.filter(|block| is_alive && block.header.height == height);
        doomed.next().unwrap_or(&self.canon.blocks[height as usize])
    }

    fn published(&self, mood: &Mood, mut checkpoint: Checkpoint) -> Checkpoint {
        checkpoint.signature[0] ^= u8::from(mood.bad_signatures);
        checkpoint
    }

    fn tip(&self) -> Tip {
        let mood = self.mood.lock();
        let end = self.served(&mood).end;
        Tip { head: self.true_block(&mood, end - 1).header, checkpoint: self.published(&mood, self.canon.settled(end)) }
    }

    fn walk(&self, span: Span, frame: impl Fn(Block) -> Option<Frame>) -> Vec<Frame> {
        let mood = self.mood.lock();
        let served = self.served(&mood);
        let mut frames = Vec::new();
        for height in span.start.max(served.start)..span.end.min(served.end) {
            let block = self.true_block(&mood, height);
            frames.extend(mood.lies.get(&height).map_or(Some(block.clone()), |lie| lie.tell(block)).and_then(&frame));
            let checkpoint =
                self.canon.checkpoints.get(&height).filter(|_| height <= self.canon.settled(served.end).height);
            frames.extend(checkpoint.map(|&checkpoint| Frame::Checkpoint(self.published(&mood, checkpoint))));
        }
        frames
    }

    async fn answer(&self, request: Request) -> Vec<Frame> {
        match request {
            Request::ChainId => vec![Frame::ChainId(CHAIN_ID)],
            Request::Blocks { span, .. } => self.walk(span, |block| Some(Frame::Block(block))),
            Request::Headers { span } => self.walk(span, |block| Some(Frame::Header(block.header))),
            Request::Checkpoints { .. } if self.mood.lock().lists_no_checkpoints => Vec::new(),
            Request::Checkpoints { span } => self.walk(span, |_| None),
            Request::Fingerprints { block } if block >= self.canon.end() => Vec::new(),
            Request::Fingerprints { block } => {
                let body = self.true_block(&self.mood.lock(), block).body.clone();
                vec![Frame::Fingerprints(fingerprint::of_body(&body).unwrap())]
            }
            Request::Density { samples, .. } => {
                vec![Frame::Density((0..samples).map(|_| self.dice.roll(0..300)).collect())]
            }
            Request::Tip { seen } => {
                let asked = Instant::now();
                while seen == Some(self.tip().mark()) && asked.elapsed() < wire::LONG_POLL {
                    sleep(BLOCK_TIME / 2).await;
                }
                vec![Frame::Tip(self.tip())]
            }
        }
    }

    async fn reply(self, request: Request) -> Vec<Result<Frame, SourceError>> {
        self.mood.lock().requests_for_blocks += u64::from(matches!(request, Request::Blocks { .. }));
        self.dice.delay(1..20).await;
        let mut frames: Vec<_> = self.answer(request).await.into_iter().map(Ok).collect();
        let failure = self.mood.lock().failure.filter(|&(_, chance)| self.dice.percent(chance));
        if let Some((error, _)) = failure {
            sleep(Duration::from_secs(if error == SourceError::Silent { 2 } else { 0 })).await;
            frames.truncate(self.dice.index(frames.len().max(1)));
            frames.push(Err(error));
        }
        frames
    }
}

impl Endpoint for Replica {
    fn name(&self) -> &str {
        &self.name
    }

    fn request(&self, request: Request, _: Priority) -> BoxStream<'static, Result<chain::Frame, SourceError>> {
        let (reply, drip) = (self.clone().reply(request).map(stream::iter).flatten_stream(), self.mood.lock().drip);
        let reply = reply.map(|frame| frame.map(chain::Frame::from));
        if drip.is_zero() || matches!(request, Request::ChainId | Request::Tip { .. }) {
            return reply.boxed();
        }
        reply.then(move |frame| sleep(drip).map(|()| frame)).boxed()
    }
}
