//! When a doomed branch is served. Canonical blocks never depend on this.

use crate::{
    Profile,
    random::{Rng, Stream},
};
use anyhow::{Result, ensure};
use corvid::Height;
use serde::{Deserialize, Serialize};

/// The most blocks that a fork replaces, and so how far the head must pass a checkpoint before it is published.
pub const MAX_FORK_DEPTH: u64 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForkKind {
    /// Transactions that never return.
    #[default]
    Fresh,
    /// Other events under the same per-transaction counts.
    SameCounts,
    /// Transactions that return in the canonical branch, a block later and in another order.
    Returning,
    /// The canonical branch is served for half of the depth, is abandoned, and wins after all.
    Comeback,
}

/// A doomed branch of `depth` blocks, the first of them at `block`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduledFork {
    pub block: Height,
    pub depth: u64,
    #[serde(default)]
    pub kind: ForkKind,
}

impl ScheduledFork {
    pub(crate) fn check(&self, history_blocks: u64) -> Result<()> {
        ensure!((1..=MAX_FORK_DEPTH).contains(&self.depth), "a fork's depth must be from 1 to {MAX_FORK_DEPTH}");
        ensure!(self.block >= history_blocks, "a fork's block must be past history, from {history_blocks}");
        Ok(())
    }

    pub(crate) fn covers(&self, head: Height) -> bool {
        head.checked_sub(self.block).is_some_and(|grown| grown < self.depth)
    }

    /// Whether the doomed branch is the one served at a `head` that the fork covers.
    pub(crate) fn leads_at(&self, head: Height) -> bool {
        self.kind != ForkKind::Comeback || head >= self.block + self.depth / 2
    }
}

/// The profile's fork that covers `head`: a scheduled one, or else the earliest drawn at `fork_rate`.
pub fn of_profile(profile: &Profile, head: Height) -> Option<ScheduledFork> {
    let drawn = |block: Height| {
        let mut rng = Rng::new(profile.seed, Stream::Forks).at(block);
        let (least, most) = profile.fork_depths;
        rng.chance(profile.fork_rate).then(|| {
            // Most forks are shallow.
            let bound = 1 + rng.below(most - least + 1);
            let depth = least + (rng.below(most - least + 1) * bound).div_ceil(most - least + 1);
            let kinds = [ForkKind::Fresh, ForkKind::SameCounts, ForkKind::Returning, ForkKind::Comeback];
            ScheduledFork { block, depth, kind: kinds[rng.below(4) as usize] }
        })
    };
    let starts = profile.history_blocks.max(head.saturating_sub(MAX_FORK_DEPTH))..=head;
    profile.forks.iter().copied().chain(starts.filter_map(drawn)).find(|fork| fork.covers(head))
}
