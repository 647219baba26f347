//! Totals of distinct values, for groups that have more of them than one thread can hold.
//!
//! Each such total becomes two aggregates: one groups by the value too, and so is shuffled by it, and one counts or adds
//! what is left. All results have the same groups, and are joined by them.

use super::{Plan, spread::nth_column};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use sql::exact::{distinct::CountDistinct, sum::Summing};
use std::sync::Arc;

type Expr = Arc<dyn PhysicalExpr>;
type Total = (Arc<AggregateFunctionExpr>, Option<Expr>);

/// The function that gives `total` from values that are distinct already.
fn plain(total: &AggregateFunctionExpr) -> Option<Arc<AggregateUDF>> {
    let function = total.fun();
    let is_plain = total.is_distinct() && (function.name() == "count" || function.inner().is::<Summing>());
    let plain = if function.inner().is::<CountDistinct>() { Some(count_udaf()) } else { None };
    plain.or_else(|| is_plain.then(|| Arc::new(function.clone()))).filter(|_| total.expressions().len() == 1)
}

pub(super) fn can_be_split(partial: &AggregateExec) -> bool {
    partial.group_expr().is_single() && partial.aggr_expr().iter().any(|total| plain(total).is_some())
}

fn aggregate(input: Plan, keys: Vec<(Expr, String)>, totals: Vec<Total>) -> Result<Plan> {
    let mode = if keys.is_empty() { AggregateMode::Final } else { AggregateMode::FinalPartitioned };
    let (schema, keys) = (input.schema(), PhysicalGroupBy::new_single(keys));
    let (totals, filters): (_, Vec<_>) = totals.into_iter().unzip();
    let first = AggregateExec::try_new(AggregateMode::Partial, keys, totals, filters.clone(), input, schema.clone())?;
    let (keys, totals) = (first.group_expr().as_final(), first.aggr_expr().to_vec());
    Ok(Arc::new(AggregateExec::try_new(mode, keys, totals, filters, Arc::new(first), schema)?))
}

/// A plan with the rows that both phases of `partial` give. It reads the input once for each total that it splits.
pub(super) fn split(partial: &AggregateExec) -> Result<Plan> {
    let (input, keys) = (partial.input(), partial.group_expr().expr().to_vec());
    let keys_of = |plan: &Plan| (0..keys.len()).map(|nth| nth_column(plan, nth)).collect::<Vec<_>>();
    let (mut arms, mut others) = (Vec::new(), Vec::new());
    for (place, (total, filter)) in partial.aggr_expr().iter().zip(partial.filter_expr()).enumerate() {
        let Some(function) = plain(total) else {
            others.push((place, (total.clone(), filter.clone())));
            continue;
        };
        let more = total.expressions().into_iter().chain(filter.clone()).zip(["value", "counts"].map(String::from));
        let values = aggregate(input.clone(), keys.iter().cloned().chain(more).collect(), Vec::new())?;
        let after_keys = |nth| nth_column(&values, keys.len() + nth).0;
        let plain = AggregateExprBuilder::new(function, vec![after_keys(0)]).schema(values.schema());
        let plain = (Arc::new(plain.alias(total.name()).build()?), filter.as_ref().map(|_| after_keys(1)));
        arms.push((vec![place], aggregate(values.clone(), keys_of(&values), vec![plain])?));
    }
    if !others.is_empty() {
        let (places, totals) = others.into_iter().unzip();
        arms.push((places, aggregate(input.clone(), keys.clone(), totals)?));
    }
    let (mut joined, mut columns) = (None::<Plan>, vec![0; partial.aggr_expr().len()]);
    for (places, arm) in arms {
        let before = joined.as_ref().map_or(0, |joined| joined.schema().fields().len());
        places.into_iter().zip(before + keys.len()..).for_each(|(place, column)| columns[place] = column);
        joined = Some(match joined {
            None => arm,
            Some(left) if keys.is_empty() => Arc::new(CrossJoinExec::new(left, arm)),
            Some(left) => {
                let on = keys_of(&left).into_iter().zip(keys_of(&arm)).map(|(a, b)| (a.0, b.0)).collect();
                let (mode, nulls) = (PartitionMode::Auto, NullEquality::NullEqualsNull);
                Arc::new(HashJoinExec::try_new(left, arm, on, None, &JoinType::Inner, None, mode, nulls, false)?)
            }
        });
    }
    let joined = joined.expect("there is a total to split");
    let results: Vec<_> = (0..keys.len()).chain(columns).map(|nth| nth_column(&joined, nth)).collect();
    Ok(Arc::new(ProjectionExec::try_new(results, joined)?))
}
