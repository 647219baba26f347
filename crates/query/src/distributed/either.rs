//! A join on one equality or another, such as `wallet in (sender, recipient)`, as a hash join for each.

use super::{Plan, spread::column, spread::nth_column};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, lit};
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode, utils::JoinFilter};
use std::sync::Arc;

type Expr = Arc<dyn PhysicalExpr>;

/// Each reads the rows again.
const MAX_ALTERNATIVES: usize = 4;

fn alternatives(condition: &Expr) -> Vec<&Expr> {
    match condition.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::Or) {
        Some(either) => [alternatives(either.left()), alternatives(either.right())].concat(),
        None => vec![condition],
    }
}

/// Joins that give the rows of `step` between them, each row in the first whose equality it meets.
pub(super) fn hash_joins(step: &Plan) -> Result<Option<Vec<Plan>>> {
    let inner = step.downcast_ref::<NestedLoopJoinExec>().filter(|join| *join.join_type() == JoinType::Inner);
    let Some((join, filter)) = inner.and_then(|join| Some((join, join.filter()?))) else { return Ok(None) };
    let keys = |alternative: &Expr| {
        let equality = alternative.downcast_ref::<BinaryExpr>().filter(|it| *it.op() == Operator::Eq)?;
        let operands = [column(equality.left())?, column(equality.right())?].map(|nth| &filter.column_indices()[nth]);
        let key = |side, rows| Some(nth_column(rows, operands.iter().find(|operand| operand.side == side)?.index).0);
        Some((alternative.clone(), (key(JoinSide::Left, join.left())?, key(JoinSide::Right, join.right())?)))
    };
    let equalities = |condition| alternatives(condition).into_iter().map(keys).collect::<Option<Vec<_>>>();
    let mut usable = split_conjunction(filter.expression()).into_iter().filter_map(equalities);
    let Some(equalities) = usable.find(|all| all.len() <= MAX_ALTERNATIVES) else { return Ok(None) };
    let (mut condition, mut joins) = (filter.expression().clone(), Vec::<Plan>::new());
    for (equality, on) in equalities {
        let rest = JoinFilter::new(condition.clone(), filter.column_indices().to_vec(), filter.schema().clone());
        let (left, right, kind) = (join.left().clone(), join.right().clone(), &JoinType::Inner);
        let (mode, nulls) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNothing);
        joins.push(Arc::new(HashJoinExec::try_new(left, right, vec![on], Some(rest), kind, None, mode, nulls, false)?));
        let is_unmet = Arc::new(BinaryExpr::new(equality, Operator::IsDistinctFrom, lit(true)));
        condition = Arc::new(BinaryExpr::new(is_unmet, Operator::And, condition));
    }
    Ok(Some(joins))
}
