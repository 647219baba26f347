//! Old blocks that the signer's own endpoints have pruned, proved by headers that the cluster brings.
//!
//! A header counts only if its hash is the parent hash of one that counts, beginning with the newest block that a quorum
//! has finalized. So whoever brings headers is not trusted, and can add nothing but that block's true ancestors.

use corvid::{B256, CHECKPOINT_INTERVAL, Checkpoint, Height};
use ethereum::Header;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// How long others are told to wait after a caller has brought headers, so that not all fetch the same ones.
const TURN: Duration = Duration::from_secs(3);

/// The reply to a caller that wants an old checkpoint, and offers headers for it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Progress {
    Signed(Checkpoint),
    /// The headers from this height down.
    Needs(Height),
    Wait,
}

type Block = (Height, B256);

#[derive(Default)]
pub(super) struct Lineage {
    /// By a checkpoint's height: its hash, and its lowest proved ancestor, down to the checkpoint before.
    windows: BTreeMap<Height, (B256, Block)>,
    turn_began: Option<Instant>,
}

impl Lineage {
    /// The hash of the ancestor of `newest` at a checkpoint's `height`, if that is proved.
    pub fn hash_at(&self, newest: &Checkpoint, height: Height) -> Option<B256> {
        let (_, (reached, hash)) = self.descend(newest, height);
        (reached == height).then_some(hash)
    }

    /// Takes headers in RLP, highest first. Gives the hash at `height`, or else what the caller should do.
    pub fn extend(&mut self, newest: &Checkpoint, height: Height, mut headers: &[u8]) -> Result<B256, Progress> {
        let (mut top, mut lowest) = self.descend(newest, height);
        let before = lowest;
        while let Ok(header) = Header::take(&mut headers) {
            if lowest.0 > height && (header.number, header.hash) == lowest {
                lowest = (header.number - 1, header.parent);
                self.windows.insert(top.0, (top.1, lowest));
                top = if lowest.0 + CHECKPOINT_INTERVAL == top.0 { lowest } else { top };
            }
            if self.windows.get(&lowest.0).is_some_and(|known| known.0 == lowest.1) {
                (top, lowest) = self.descend(newest, height);
            }
        }
        if lowest != before {
            self.turn_began = (lowest.0 > height).then(Instant::now);
        } else if lowest.0 > height && self.turn_began.is_some_and(|began| began.elapsed() < TURN) {
            return Err(Progress::Wait);
        }
        if lowest.0 == height { Ok(lowest.1) } else { Err(Progress::Needs(lowest.0)) }
    }

    /// The lowest checkpoint's block and the lowest of all blocks that are proved, from `newest` down to `height`.
    fn descend(&self, newest: &Checkpoint, height: Height) -> (Block, Block) {
        let mut top = (newest.height, newest.hash);
        for (&at, &(hash, lowest)) in self.windows.range(..=newest.height).rev() {
            if (at, hash) != top || at == height {
                break;
            } else if lowest.0 + CHECKPOINT_INTERVAL > at {
                return (top, lowest);
            }
            top = lowest;
        }
        (top, top)
    }
}
