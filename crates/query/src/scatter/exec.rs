//! The plan node that hands out a fragment's tasks and gathers their rows.

use super::{Cluster, codec::Codec, task::Batches};
use crate::tables::scan::{Piece, ScanExec, leaf_plan};
use crate::{QueryError, threads::run_on};
use bytes::Bytes;
use datafusion::common::{Result, tree_node::TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, displayable};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Node, NodeName};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, sync::Arc};

/// Pieces in one task of an aggregate. More merge more groups before sending; fewer lose less work with a node.
const PIECES_PER_AGGREGATE: usize = 8;
/// A task's rows are held back until it ends, so that it can be run again. Past this they flow, and it cannot.
const HELD_BYTES: usize = 16 << 20;
/// Tasks under way for one scan, over all nodes.
const MAX_TASKS: usize = 512;

#[derive(Clone)]
pub(super) struct ScatterExec {
    cluster: Arc<Cluster>,
    scan: ScanExec,
    fragment: Bytes,
    description: Arc<str>,
    properties: Arc<PlanProperties>,
    pieces_per_task: usize,
    /// Tasks under way for each partition.
    depth: usize,
    /// Nodes that could not be reached, and are not waited for again.
    failed: Arc<Mutex<BTreeSet<NodeName>>>,
}

impl ScatterExec {
    /// `None` if the fragment uses something that cannot be sent, or reads nothing: `ROLLUP` has a row even then.
    pub fn plan(
        cluster: &Arc<Cluster>,
        fragment: Arc<dyn ExecutionPlan>,
        properties: &Arc<PlanProperties>,
        scan: &ScanExec,
        aggregates: bool,
    ) -> Option<Arc<dyn ExecutionPlan>> {
        let codec = Codec { source: scan.source.clone(), pieces: Arc::new([]) };
        let description = displayable(&*fragment).indent(false).to_string();
        let bytes = codec.encode(fragment).ok().filter(|_| !scan.pieces.is_empty())?;
        codec
            .decode(&bytes, &cluster.context)
            .ok()
            .filter(|decoded| decoded.schema() == *properties.eq_properties.schema())?;
        let stores = scan.source.view.nodes.iter().filter(|node| node.info.roles.store && node.health.up).count();
        let partitions = properties.partitioning.partition_count();
        let depth = stores.min(MAX_TASKS / partitions).max(1);
        // A scan too short to keep every node busy with larger tasks gets smaller ones.
        let share = (scan.pieces.len() / (partitions * depth)).clamp(1, PIECES_PER_AGGREGATE);
        Some(Arc::new(Self {
            cluster: cluster.clone(),
            scan: scan.clone(),
            fragment: bytes,
            description: description.lines().map(str::trim).collect::<Vec<_>>().join(" <- ").into(),
            properties: properties.clone(),
            pieces_per_task: if aggregates { share } else { 1 },
            depth,
            failed: Arc::default(),
        }))
    }

    /// The nodes that have a piece's events, starting at one that depends on the piece, which spreads the work.
    fn holders(&self, piece: &Piece) -> Vec<&Node> {
        let view = &self.scan.source.view;
        let mut holders =
            view.files.get(piece.segment.events).map_or_else(Vec::new, |file| store::holders(&view.nodes, file));
        let turn = usize::from(piece.segment.summary.last_hash[0]).checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(turn);
        holders
    }

    /// Groups pieces by the node that is asked first. Tasks of one piece keep the pieces' order.
    fn tasks(&self, partition: usize) -> Vec<Vec<Piece>> {
        let (mut tasks, mut open) = (Vec::new(), BTreeMap::<_, Vec<Piece>>::new());
        for piece in self.scan.pieces_of(partition) {
            let task = open.entry(self.holders(&piece).first().map(|node| &node.info.name)).or_default();
            task.push(piece);
            if task.len() == self.pieces_per_task {
                tasks.push(std::mem::take(task));
            }
        }
        tasks.extend(open.into_values().filter(|task| !task.is_empty()));
        tasks
    }

    /// Tries each holder in turn, and at last this node, which reads whatever copies are left.
    async fn run(self, pieces: Vec<Piece>) -> Result<Batches, QueryError> {
        let here = self.cluster.ledger.vitals().node();
        for node in self.holders(&pieces[0]).into_iter().take_while(|node| node.info.name != *here) {
            if self.failed.lock().contains(&node.info.name) {
                continue;
            }
            match self.hold(self.cluster.run_at(&node.info.address, self.fragment.clone(), &pieces)).await {
                Err(error @ (QueryError::Unavailable(_) | QueryError::Limit(_))) => {
                    tracing::debug!(node = %node.info.name, %error, "a task goes to another copy");
                    self.failed.lock().insert(node.info.name.clone());
                }
                outcome => return outcome,
            }
        }
        self.hold(self.cluster.run_here(&self.fragment, self.scan.source.clone(), pieces).await?).await
    }

    /// Waits until `batches` has ended, or has given as much as can be held.
    async fn hold(&self, batches: Batches) -> Result<Batches, QueryError> {
        let memory = MemoryConsumer::new("ScatterExec").register(self.cluster.context.memory_pool());
        let (mut rest, mut held) = (batches.fuse(), Vec::new());
        while let Some(batch) = rest.try_next().await? {
            let has_room =
                memory.try_grow(datafusion::physical_plan::spill::get_record_batch_memory_size(&batch)).is_ok();
            held.push(Ok(batch));
            if !has_room || memory.size() > HELD_BYTES {
                break;
            }
        }
        Ok(stream::iter(held).chain(rest).inspect(move |_| _ = &memory).boxed())
    }
}

impl fmt::Debug for ScatterExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ScatterExec: {}", self.description)
    }
}

impl DisplayAs for ScatterExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

impl ExecutionPlan for ScatterExec {
    leaf_plan!("ScatterExec");

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let scatter = self.clone();
        let start = move |pieces| run_on(&scatter.cluster.workers, scatter.clone().run(pieces));
        let batches = stream::iter(self.tasks(partition)).map(start).buffered(self.depth).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.err_into())))
    }
}
