//! Runs the analyser's and the optimiser's rules over a plan.
//!
//! DataFusion's own loops check each subquery again for every one around it. That doubles their time with each level,
//! as in a chain of CTEs that each read the last in a subquery, and nothing can stop them. These check each one once.

use crate::stop;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, assert_expected_schema, check_subquery_expr};
use datafusion::optimizer::ApplyOrder;

pub fn analyzed(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let mut rules = state.analyzer().rules.iter();
    checked(rules.try_fold(plan, |plan, rule| {
        stop::check()?;
        rule.analyze(plan, state.config_options())
    })?)
}

/// `plan` must have been analysed.
pub fn optimized(mut plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let columns = plan.schema().clone();
    for _ in 0..state.config_options().optimizer.max_passes {
        let before = plan.clone();
        for rule in state.optimizers() {
            let rewrite = |step| {
                stop::check()?;
                rule.rewrite(step, state)
            };
            plan = match rule.apply_order() {
                Some(ApplyOrder::TopDown) => plan.transform_down_with_subqueries(rewrite)?.data,
                Some(ApplyOrder::BottomUp) => plan.transform_up_with_subqueries(rewrite)?.data,
                None => rewrite(plan)?.data,
            };
            assert_expected_schema(&columns, &plan)?;
        }
        if plan == before {
            break;
        }
    }
    checked(plan)
}

/// Refuses a subquery that DataFusion cannot run where it stands.
fn checked(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.schema().check_names()?;
    let check = |step: &LogicalPlan, part: &Expr| {
        if let Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. })
        | Expr::ScalarSubquery(subquery) = part
        {
            check_subquery_expr(step, &with_empty_subqueries(&subquery.subquery)?, part)?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|step| step.apply_expressions(|expr| expr.apply(|part| check(step, part))))?;
    // A rule may have taken a stop for a type that it could not tell, and such a plan must not be kept.
    stop::check()?;
    Ok(plan)
}

fn with_empty_subqueries(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let emptied = |rows: LogicalPlan| {
        let none = EmptyRelation { produce_one_row: false, schema: rows.schema().clone() };
        Ok(Transformed::yes(LogicalPlan::EmptyRelation(none)))
    };
    Ok(plan.clone().transform_up(|step| step.map_subqueries(|subquery| subquery.map_children(emptied)))?.data)
}
