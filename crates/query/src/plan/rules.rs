//! The optimiser rules that run. One that is not named here does not, also in a later version of DataFusion.
//!
//! Each is here because a query cannot run without it, or an ordinary one would read or hold far more.

use super::correlated::Decorrelate;
use super::floats::GroupByDistinctValue;
use super::keys::ForgetKeys;
use super::logic::SimplifyWithUnknowns;
use super::moves::{FindEqualKeys, PushFiltersToTotals, ReorderPlainJoins};
use crate::fences::{ForgetOrders, Restrain};
use crate::tables::{count::CountFromLedger, order::ReadInOrder};
use datafusion::optimizer::{self as logical, OptimizerRule};
use datafusion::physical_optimizer::{self as physical, PhysicalOptimizerRule};
use std::sync::Arc;

pub(crate) fn logical() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    vec![
        Arc::new(logical::optimize_unions::OptimizeUnions::new()),
        Arc::new(SimplifyWithUnknowns),
        Arc::new(ForgetKeys),
        Arc::new(logical::replace_distinct_aggregate::ReplaceDistinctWithAggregate::new()),
        Arc::new(Decorrelate),
        Arc::new(FindEqualKeys),
        Arc::new(ForgetKeys),
        Arc::new(logical::eliminate_duplicated_expr::EliminateDuplicatedExpr::new()),
        Arc::new(logical::eliminate_filter::EliminateFilter::new()),
        Arc::new(ReorderPlainJoins),
        Arc::new(logical::eliminate_limit::EliminateLimit::new()),
        Arc::new(logical::eliminate_outer_join::EliminateOuterJoin::new()),
        Arc::new(logical::push_down_limit::PushDownLimit::new()),
        Arc::new(PushFiltersToTotals),
        Arc::new(GroupByDistinctValue),
        Arc::new(ForgetKeys),
        Arc::new(logical::optimize_projections::OptimizeProjections::new()),
    ]
}

pub(crate) fn physical() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(ReadInOrder),
        Arc::new(ForgetOrders),
        Arc::new(physical::output_requirements::OutputRequirements::new_add_mode()),
        Arc::new(CountFromLedger),
        Arc::new(physical::join_selection::JoinSelection::new()),
        Arc::new(physical::ensure_requirements::EnsureRequirements::new()),
        Arc::new(physical::combine_partial_final_agg::CombinePartialFinalAggregate::new()),
        Arc::new(physical::projection_pushdown::ProjectionPushdown::new()),
        Arc::new(physical::output_requirements::OutputRequirements::new_remove_mode()),
        Arc::new(physical::limit_pushdown::LimitPushdown::new()),
        Arc::new(physical::ensure_coop::EnsureCooperative::new()),
        Arc::new(Restrain),
    ]
}
