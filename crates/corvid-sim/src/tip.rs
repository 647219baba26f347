//! The live tip. The clock alone decides the head's height and the newest checkpoint, so replicas agree on both.
//!
//! A fork that covers the head began under 30 blocks below it, and a checkpoint is published 30 blocks below the head
//! at the least. So no fork reaches a published checkpoint, and a fork that starts now needs no permission.

use crate::{
    canon::Canon,
    fork::{self, ForkKind, MAX_FORK_DEPTH, ScheduledFork},
    state::Clock,
};
use anyhow::Result;
use corvid::{B256, Block, CHECKPOINT_INTERVAL, Checkpoint, Header, Height, Millis, Span};
use serde::Serialize;
use std::{collections::VecDeque, sync::Arc, time::SystemTime};

/// Blocks kept in memory: all that are not settled, and the last checkpoint's for a follower that lags a little.
const RECENT_BLOCKS: usize = (2 * CHECKPOINT_INTERVAL + MAX_FORK_DEPTH) as usize;
/// Checkpoints and forks remembered for `/control/state`.
const REMEMBERED: usize = 1024;
/// A chain that nobody served for longer than this has paused, and is not made to catch up.
const LONGEST_CATCH_UP_MS: Millis = 3_600_000;

pub fn now() -> Millis {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// The height of the newest checkpoint at or below `height`, which is 63 or more.
pub fn checkpoint_at_or_below(height: Height) -> Height {
    height - (height + 1) % CHECKPOINT_INTERVAL
}

/// Turns time into height.
#[derive(Clone, Copy)]
pub struct Pace {
    pub start_ms: Millis,
    first_head: Height,
    block_time_ms: u64,
}

impl Pace {
    /// Reads the start time, after setting it if this is the first replica to serve or the chain has paused.
    pub fn resume(canon: &Canon, now: Millis) -> Result<Self> {
        let _lock = canon.folder.lock()?;
        let clock = canon.folder.read_clock()?;
        let mut pace = Self {
            start_ms: clock.map_or(now, |clock| clock.start_ms),
            first_head: canon.profile.history_blocks - 1 + MAX_FORK_DEPTH,
            block_time_ms: canon.profile.block_time_ms,
        };
        // No replica that uses this folder can have passed the head that publishes the first unsaved checkpoint.
        let saved_end = canon.folder.read_table()?.len() as u64 * CHECKPOINT_INTERVAL;
        let idle = now.saturating_sub(pace.time_of(saved_end - 1 + CHECKPOINT_INTERVAL + MAX_FORK_DEPTH));
        let has_paused = idle > LONGEST_CATCH_UP_MS && clock.is_some_and(|clock| !clock.pinned);
        if has_paused {
            pace.start_ms += idle;
        }
        if has_paused || clock.is_none() {
            canon.folder.write_clock(Clock::new(pace.start_ms, false))?;
        }
        Ok(pace)
    }

    pub fn head_at(&self, now: Millis) -> Height {
        self.first_head + now.saturating_sub(self.start_ms) / self.block_time_ms
    }

    pub fn time_of(&self, head: Height) -> Millis {
        self.start_ms.saturating_add(head.saturating_sub(self.first_head).saturating_mul(self.block_time_ms))
    }
}

/// What a replica takes to be the chain at one moment.
pub struct Branch {
    /// Linked, up to the head, and never empty. Every block below them is canonical.
    pub recent: Vec<Arc<Block>>,
    pub settled: Checkpoint,
}

impl Branch {
    pub fn head(&self) -> &Header {
        &self.recent[self.recent.len() - 1].header
    }

    pub fn recent_block(&self, height: Height) -> Option<&Block> {
        self.recent.get(height.checked_sub(self.recent[0].header.height)? as usize).map(|block| &**block)
    }

    /// The header at `height`, which is not past the head.
    pub fn header(&self, canon: &Canon, height: Height) -> Header {
        self.recent_block(height).map_or_else(|| canon.header(height), |block| block.header)
    }

    /// The block at `height`, which is not past the head. Its parent's hash saves time if the caller has it.
    pub fn block(&self, canon: &Canon, height: Height, parent: Option<B256>) -> Block {
        self.recent_block(height).cloned().unwrap_or_else(|| canon.block(height, parent))
    }
}

#[derive(Clone, Copy, Serialize)]
pub struct Publication {
    pub block: Height,
    pub hash: B256,
    pub published_ms: Millis,
}

/// Grows one replica's tip.
pub struct Grower {
    canon: Arc<Canon>,
    canonical: VecDeque<Arc<Block>>,
    /// The fork whose branch is being served, and that branch.
    doomed: Option<(ScheduledFork, Vec<Arc<Block>>)>,
    /// The last fork that a control call asked for. It overrides the profile's.
    requested: Option<ScheduledFork>,
    settled: Checkpoint,
    saved_end: Height,
    pub publications: VecDeque<Publication>,
    pub forks: VecDeque<ScheduledFork>,
    pub fork_count: u64,
}

fn remember<T>(items: &mut VecDeque<T>, item: T, most: usize) {
    items.push_back(item);
    if items.len() > most {
        items.pop_front();
    }
}

impl Grower {
    /// A grower with no blocks, which [`Grower::grow`] gives it.
    pub fn new(canon: Arc<Canon>) -> Self {
        Self {
            canonical: VecDeque::new(),
            doomed: None,
            requested: None,
            settled: canon.checkpoint(CHECKPOINT_INTERVAL - 1),
            saved_end: canon.profile.history_blocks,
            publications: VecDeque::new(),
            forks: VecDeque::new(),
            fork_count: 0,
            canon,
        }
    }

    fn next_height(&self) -> Height {
        self.canonical.back().map_or(0, |block| block.header.height + 1)
    }

    /// Dooms the next `depth` blocks, and ends any fork under way.
    pub fn fork(&mut self, depth: u64, kind: ForkKind) -> Result<ScheduledFork> {
        let fork = ScheduledFork { block: self.next_height(), depth, kind };
        fork.check(self.canon.profile.history_blocks)?;
        Ok(*self.requested.insert(fork))
    }

    /// Moves the head to `target` if that is higher.
    pub fn grow(&mut self, target: Height) -> Branch {
        let settled = checkpoint_at_or_below(target - MAX_FORK_DEPTH);
        let mut next = self.next_height();
        if next < settled {
            // The table catches up on every core, which beats adding blocks one by one.
            self.canonical.clear();
            next = settled + 1;
        }
        for height in next..=target {
            let block = self.canon.block(height, self.canonical.back().map(|parent| parent.header.hash()));
            self.canon.learn(&block.header);
            remember(&mut self.canonical, Arc::new(block), RECENT_BLOCKS);
        }
        if settled > self.settled.height || self.publications.is_empty() {
            self.publish(settled);
        }
        self.follow_fork();
        let (fork_block, doomed) = self.doomed.as_ref().map_or((Height::MAX, &[][..]), |(fork, at)| (fork.block, at));
        let trunk = self.canonical.iter().take_while(|block| block.header.height < fork_block);
        Branch { recent: trunk.chain(doomed).cloned().collect(), settled: self.settled }
    }

    fn publish(&mut self, height: Height) {
        self.settled = self.canon.checkpoint(height);
        match self.canon.save(Span::new(self.saved_end, height + 1)) {
            Ok(()) => self.saved_end = height + 1,
            Err(error) => tracing::warn!("cannot save checkpoint {height}, so a restart will compute it: {error}"),
        }
        let publication = Publication { block: height, hash: self.settled.hash, published_ms: now() };
        remember(&mut self.publications, publication, REMEMBERED);
    }

    fn follow_fork(&mut self) {
        let head = self.next_height() - 1;
        let fork =
            self.requested.filter(|fork| fork.covers(head)).or_else(|| fork::of_profile(&self.canon.profile, head));
        let grown = self.doomed.take();
        let Some(fork) = fork.filter(|fork| fork.leads_at(head)) else { return };
        let mut blocks = grown.filter(|(served, _)| *served == fork).map(|(_, blocks)| blocks).unwrap_or_default();
        if blocks.is_empty() {
            self.fork_count += 1;
            remember(&mut self.forks, fork, REMEMBERED);
        }
        let root = self.canonical[(fork.block - self.canonical[0].header.height) as usize].header.parent;
        for height in fork.block + blocks.len() as u64..=head {
            let parent = blocks.last().map_or(root, |parent| parent.header.hash());
            blocks.push(Arc::new(self.canon.doomed(height, fork.kind, parent)));
        }
        self.doomed = Some((fork, blocks));
    }
}
