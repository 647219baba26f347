//! Runs the bottom of a wide plan on the nodes that hold its segments.
//!
//! A fragment is a scan with the filters, projections and partial aggregate or top-N above it. Its output for
//! different pieces can simply be concatenated, so each task runs it on a few pieces, anywhere and as often as need be.

mod codec;
mod exec;
mod task;

use crate::tables::scan::ScanExec;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::{ExecutionPlan, coop::CooperativeExec, filter::FilterExec};
use datafusion::physical_plan::{projection::ProjectionExec, sorts::sort::SortExec};
use exec::ScatterExec;
use ledger::Ledger;
use std::sync::Arc;
use store::Store;
use tokio::runtime::Handle;

/// This node's part in scattered scans, its own and others'.
pub(crate) struct Cluster {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    peers: net::Peers,
    /// The functions that a fragment may name, and the memory that it may use.
    context: Arc<TaskContext>,
    /// The node's own runtime, which has the sockets.
    home: Handle,
    workers: Handle,
}

impl Cluster {
    pub fn start(
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        context: Arc<TaskContext>,
        workers: Handle,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let cluster = Arc::new(Self { ledger, store, peers, context, home: Handle::current(), workers });
        let serving = cluster.clone();
        routes.handle_stream(move |call| serving.clone().serve(call));
        cluster
    }

    /// Replaces each fragment that leaves less than it reads. Whole rows travel more cheaply as the files they are in.
    pub fn scatter(self: &Arc<Self>, plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
        let replace = |node: Arc<dyn ExecutionPlan>| {
            let scattered = match (node.downcast_ref::<SortExec>(), node.downcast_ref::<AggregateExec>()) {
                (Some(sort), _) if sort.fetch().is_some() => match rows_of(sort.input()) {
                    Some((scan, _)) if scan.reading.order.is_none() => {
                        let top = SortExec::new(sort.expr().clone(), sort.input().clone()).with_fetch(sort.fetch());
                        let tops = ScatterExec::new(self, Arc::new(top), sort.input().properties(), scan, true);
                        tops.map(|tops| replace_children_if_necessary(node.clone(), vec![tops])).transpose()?
                    }
                    _ => None,
                },
                (_, Some(aggregate)) if *aggregate.mode() == AggregateMode::Partial => rows_of(aggregate.input())
                    .filter(|(scan, _)| scan.reading.order.is_none() && node.properties().output_ordering().is_none())
                    .and_then(|(scan, _)| ScatterExec::new(self, node.clone(), node.properties(), scan, true)),
                _ => rows_of(&node)
                    .filter(|(_, is_filtered)| *is_filtered)
                    .and_then(|(scan, _)| ScatterExec::new(self, node.clone(), node.properties(), scan, false)),
            };
            Ok(scattered.map_or(Transformed::no(node), |plan| Transformed::new(plan, true, TreeNodeRecursion::Jump)))
        };
        Ok(plan.transform_down(replace)?.data)
    }
}

/// The scan at the bottom of `plan`, if all above it works a row at a time, and whether any of it drops rows.
fn rows_of(plan: &Arc<dyn ExecutionPlan>) -> Option<(&ScanExec, bool)> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return Some((scan, !scan.reading.any_of.is_empty()));
    }
    let is_filter = plan.is::<FilterExec>() && plan.fetch().is_none();
    let is_rowwise = is_filter || plan.is::<ProjectionExec>() || plan.is::<CooperativeExec>();
    let (scan, is_filtered) = is_rowwise.then(|| rows_of(plan.children()[0]))??;
    Some((scan, is_filtered || is_filter))
}
