//! The optimiser rules that run. One that is not named here does not, also in a later version of DataFusion.
//!
//! A query cannot run without some of them. The others are optional: each is here because an ordinary query would
//! otherwise read or hold far more, and the tests compare answers with and without them. journal/optimiser-rules.md
//! has what each gains.

use super::correlated::Decorrelate;
use super::floats::GroupByDistinctValue;
use super::keys::ForgetKeys;
use super::moves::{FindEqualKeys, PushFiltersToTotals};
use crate::fences::{ForgetOrders, Restrain};
use crate::tables::{count::CountFromLedger, order::ReadInOrder};
use datafusion::optimizer::{self as logical, OptimizerRule};
use datafusion::physical_optimizer::{self as physical, PhysicalOptimizerRule};
use std::sync::Arc;

type Logical = Arc<dyn OptimizerRule + Send + Sync>;
type Physical = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

#[derive(PartialEq)]
enum Need {
    Required,
    Optional,
}

use Need::{Optional, Required};

fn chosen<Rule>(rules: Vec<(Need, Rule)>, with_optional: bool) -> Vec<Rule> {
    rules.into_iter().filter(|(need, _)| with_optional || *need == Required).map(|(_, rule)| rule).collect()
}

pub(crate) fn logical(with_optional: bool) -> Vec<Logical> {
    let rules: Vec<(_, Logical)> = vec![
        (Optional, Arc::new(logical::optimize_unions::OptimizeUnions::new())),
        (Required, Arc::new(logical::simplify_expressions::SimplifyExpressions::new())),
        (Required, Arc::new(ForgetKeys)),
        (Required, Arc::new(logical::replace_distinct_aggregate::ReplaceDistinctWithAggregate::new())),
        (Required, Arc::new(Decorrelate)),
        (Required, Arc::new(FindEqualKeys)),
        (Required, Arc::new(ForgetKeys)),
        (Required, Arc::new(logical::eliminate_duplicated_expr::EliminateDuplicatedExpr::new())),
        // `EliminateFilter` is off. It skips the steps below `WHERE false`, but that condition reaches the scans, which
        // then read nothing. It also rewrites conditions with NULL. Turn it on if a benchmark shows a gain. See
        // journal/optimiser-rules.md.
        (Optional, Arc::new(logical::eliminate_cross_join::EliminateCrossJoin::new())),
        (Required, Arc::new(logical::eliminate_limit::EliminateLimit::new())),
        (Optional, Arc::new(logical::eliminate_outer_join::EliminateOuterJoin::new())),
        (Optional, Arc::new(logical::push_down_limit::PushDownLimit::new())),
        (Optional, Arc::new(PushFiltersToTotals)),
        (Optional, Arc::new(GroupByDistinctValue)),
        (Required, Arc::new(ForgetKeys)),
        (Optional, Arc::new(logical::optimize_projections::OptimizeProjections::new())),
    ];
    chosen(rules, with_optional)
}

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
