//! What an exported file says of where its rows end.

use crate::bound::{blocks_within, hash_and_time};
use crate::{QueryError, Snapshot, Stamp, threads::preemptible};
use corvid::{B256, Height};
use datafusion::{execution::SessionState, logical_expr::LogicalPlan};
use serde::Serialize;
use sql::exact::time::timestamp;
use sql::watermark::{self, Ends};
use std::collections::BTreeSet;

#[derive(Serialize)]
pub(crate) struct Ending {
    /// Its block is the last that the query reads.
    #[serde(flatten)]
    pub stamp: Stamp,
    /// The bound that the query was answered at.
    bound: Option<Height>,
    bound_hash: Option<B256>,
    /// Through this block no table's rows are cut short, so a loader that goes on after it skips none.
    resume_after: Option<Height>,
}

impl Ending {
    /// For the heading of a CSV file: whatever is not the stamp's block.
    pub fn in_heading(&self) -> String {
        let bound = self.bound.zip(self.bound_hash).filter(|_| self.bound != self.stamp.block);
        let bound = bound.map(|(block, hash)| format!("; bound {block} {hash}"));
        let resume = match self.resume_after {
            same if same == self.stamp.block => String::new(),
            Some(block) => format!("; resume after block {block}"),
            None => "; not for resuming".into(),
        };
        bound.unwrap_or_default() + &resume
    }

    /// Of an answer with this `stamp`. `plan` is the one whose limits were checked.
    pub async fn of(
        stamp: Stamp,
        plan: &LogicalPlan,
        snapshot: &Snapshot,
        state: &SessionState,
    ) -> Result<Self, QueryError> {
        let (bound, bound_hash) = (stamp.block, stamp.block_hash);
        let (Some(horizon), Some(last)) = (snapshot.horizon, bound) else {
            return Ok(Self { stamp, bound, bound_hash, resume_after: None });
        };
        let Ends { tables, first, .. } = preemptible(async { watermark::ends(plan, horizon, state) }).await?;
        let (view, store) = (&snapshot.view, &*snapshot.store);
        let blocks_within = |end| blocks_within(view, store, last, end);
        let mut blocks = if tables.is_empty() { last + 1 } else { 1 };
        for end in BTreeSet::from_iter(tables) {
            blocks = blocks.max(blocks_within(end).await?);
        }
        let resume_after = if let Some(first) = first { blocks_within(first).await?.checked_sub(1) } else { None };
        let (hash, time) = hash_and_time(view, store, blocks - 1).await?;
        let stamp = Stamp { block: Some(blocks - 1), block_hash: Some(hash), time: timestamp(time), ..stamp };
        Ok(Self { stamp, bound, bound_hash, resume_after })
    }
}
