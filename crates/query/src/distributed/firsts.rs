//! The first few rows of each of a window's partitions, found in each part before any are shuffled.

use super::{Plan, codec::windows, spread::column, spread::nth_column};
use datafusion::common::Result;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary as over;
use datafusion::physical_plan::windows::WindowUDFExpr;
use datafusion::physical_plan::{filter::FilterExec, projection::ProjectionExec};
use std::sync::Arc;

/// A row's number among some of the rows is no higher than among all.
const NUMBERINGS: [&str; 3] = ["row_number", "rank", "dense_rank"];

/// A window that computes only a number for each row, under a filter that keeps no number above a constant.
pub(super) struct Firsts {
    /// The window, the projection above it if there is one, and the filter.
    pub steps: Vec<Plan>,
    limit: Arc<dyn PhysicalExpr>,
}

impl Firsts {
    pub fn of(step: &Plan) -> Option<Self> {
        let filter = step.downcast_ref::<FilterExec>()?;
        let projection = filter.input().downcast_ref::<ProjectionExec>();
        let window = projection.map_or(filter.input(), ProjectionExec::input);
        let [numbering] = windows(window)? else { return None };
        let function = WindowExpr::as_any(&**numbering).downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr();
        let is_numbering = NUMBERINGS.contains(&function.as_any().downcast_ref::<WindowUDFExpr>()?.fun().name());
        let number = window.schema().fields().len() - 1;
        let limit = |condition: &Arc<dyn PhysicalExpr>| {
            let test = condition.downcast_ref::<BinaryExpr>().filter(|test| test.right().is::<Literal>())?;
            let tested =
                column(test.left()).and_then(|nth| projection.map_or(Some(nth), |it| column(&it.expr()[nth].expr)));
            let is_limit = matches!(test.op(), Operator::Eq | Operator::Lt | Operator::LtEq) && tested == Some(number);
            let at_most = BinaryExpr::new(nth_column(window, number).0, Operator::LtEq, test.right().clone());
            (is_numbering && is_limit).then(|| Arc::new(at_most) as _)
        };
        let limit = split_conjunction(filter.predicate()).into_iter().find_map(limit)?;
        let steps = [Some(window), projection.and(Some(filter.input())), Some(step)];
        Some(Self { steps: steps.into_iter().flatten().cloned().collect(), limit })
    }

    /// Those of `rows` that are among the first of `rows`.
    pub fn among(&self, rows: Plan) -> Result<Plan> {
        let columns: Vec<_> = (0..rows.schema().fields().len()).map(|nth| nth_column(&rows, nth)).collect();
        let kept = FilterExec::try_new(self.limit.clone(), over(self.steps[0].clone(), vec![rows])?)?;
        Ok(Arc::new(ProjectionExec::try_new(columns, Arc::new(kept))?))
    }
}
