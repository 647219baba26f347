//! The physical optimiser's rules that run. [`sql::optimise::rules`] says how they are chosen.

use super::barriers::{ForgetOrders, Restrain};
use crate::tables::{count::CountFromLedger, order::ReadInOrder};
use datafusion::physical_optimizer::{self as physical, PhysicalOptimizerRule};
use sql::optimise::rules::{Need::*, chosen};
use std::sync::Arc;

type Physical = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

pub(crate) fn physical(with_optional: bool) -> Vec<Physical> {
    let rules: Vec<(_, Physical)> = vec![
        (Optional, Arc::new(ReadInOrder)),
        (Required, Arc::new(ForgetOrders)),
        (Required, Arc::new(physical::output_requirements::OutputRequirements::new_add_mode())),
        (Optional, Arc::new(CountFromLedger)),
        (Required, Arc::new(physical::join_selection::JoinSelection::new())),
        (Required, Arc::new(physical::ensure_requirements::EnsureRequirements::new())),
        (Optional, Arc::new(physical::combine_partial_final_agg::CombinePartialFinalAggregate::new())),
        // `ProjectionPushdown` is off. It spares a join the copying of its keys, which no benchmark's question shows,
        // and it computes guarded parts of a join's condition for all rows. Turn it on once a release has mended that,
        // if a benchmark then gains. See journal/optimiser-rules.md.
        (Required, Arc::new(physical::output_requirements::OutputRequirements::new_remove_mode())),
        (Optional, Arc::new(physical::limit_pushdown::LimitPushdown::new())),
        (Required, Arc::new(physical::ensure_coop::EnsureCooperative::new())),
        (Required, Arc::new(Restrain)),
    ];
    chosen(rules, with_optional)
}
