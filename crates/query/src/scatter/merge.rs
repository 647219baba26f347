//! Runs a partial aggregate over many pieces on all of a node's threads, and merges their groups before any is sent.
//!
//! Nearly every piece has the same tokens or days, and the node that was asked would get each of them from every piece.

use super::{Cluster, TASKS_PER_THREAD, task::Batches};
use crate::QueryError;
use crate::tables::scan::{Piece, Source};
use crate::threads::{forward, produce_on, run_on};
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::{ExecutionPlan, collect};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;

/// Groups are merged whenever so many wait. If more than half are left, they hardly repeat, and are sent as they come.
const MERGED_ROWS: usize = 256 << 10;
/// The same for groups whose state is large.
const MERGED_BYTES: usize = 32 << 20;

impl Cluster {
    pub(super) fn run_merged(
        self: Arc<Self>,
        aggregate: AggregateExec,
        fragment: Bytes,
        source: Source,
        pieces: Vec<Piece>,
    ) -> Batches {
        produce_on(&self.node.workers.clone(), async move |sender| {
            let start = |pieces: Vec<Piece>| {
                let (cluster, fragment, source) = (self.clone(), fragment.clone(), source.clone());
                run_on(&self.node.workers, async move { cluster.run_in_turn(&fragment, source, pieces).await })
            };
            let parts: Vec<_> = pieces.chunks(self.node.task_pieces).map(<[Piece]>::to_vec).collect();
            let parts = stream::iter(parts).map(start).buffer_unordered(TASKS_PER_THREAD * self.node.threads);
            let (mut batches, mut waiting) = (parts.try_flatten().fuse().boxed(), Vec::new());
            loop {
                let next = batches.try_next().await?;
                let has_ended = next.is_none();
                waiting.extend(next);
                if has_ended || fills(&waiting, 1)? {
                    waiting = self.merged(&aggregate, waiting).await?;
                    if has_ended || fills(&waiting, 2)? {
                        break;
                    }
                }
            }
            forward(stream::iter(waiting).map(Ok::<_, QueryError>).chain(batches), sender).await
        })
    }

    async fn merged(&self, partial: &AggregateExec, groups: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
        let groups = MemorySourceConfig::try_new_exec(&[groups], partial.schema(), None)?;
        let (keys, totals) = (partial.group_expr().as_final(), partial.aggr_expr().to_vec());
        let filters = vec![None; totals.len()];
        let merge = AggregateExec::try_new(
            AggregateMode::PartialReduce,
            keys,
            totals,
            filters,
            groups,
            partial.input_schema(),
        )?;
        collect(Arc::new(merge), self.context.clone()).await
    }
}

/// Whether `times` as many groups would be due for merging.
fn fills(groups: &[RecordBatch], times: usize) -> Result<bool> {
    let rows: usize = groups.iter().map(RecordBatch::num_rows).sum();
    let mut bytes = 0;
    for column in groups.iter().flat_map(RecordBatch::columns) {
        bytes += column.to_data().get_slice_memory_size()?;
    }
    Ok(times * rows >= MERGED_ROWS || times * bytes >= MERGED_BYTES)
}
