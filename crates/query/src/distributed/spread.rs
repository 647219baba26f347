//! A fragment while it is planned, with what is known of how its rows fall into parts.

use super::input::{InputExec, Origin};
use super::{Plan, exchange::Exchange};
use datafusion::physical_expr::{PhysicalExpr, expressions::Column};
use std::sync::Arc;

/// Columns whose values, NULL too, decide which part a row is in.
#[derive(Clone, PartialEq)]
pub(super) struct Key {
    /// By the hash of the columns in this order. Otherwise the one column is a block's number.
    pub is_hashed: bool,
    pub columns: Vec<usize>,
}

/// Steps whose rows for all parts, one after another, are their rows for the whole input.
#[derive(Clone)]
pub(super) struct Spread {
    pub plan: Plan,
    pub keys: Vec<Key>,
    /// It only scans and filters, and so can as well be run as it is.
    pub is_plain: bool,
    /// It holds the rows of the blocks that it reads.
    pub is_by_segment: bool,
}

/// The column that `expr` is, if it is no more.
pub(super) fn column(expr: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    expr.downcast_ref().map(Column::index)
}

/// A column of `plan`, with its name.
pub(super) fn nth_column(plan: &Plan, nth: usize) -> (Arc<dyn PhysicalExpr>, String) {
    let name = plan.schema().field(nth).name().clone();
    (Arc::new(Column::new(&name, nth)), name)
}

impl Spread {
    pub fn scan(plan: Plan) -> Self {
        let block = plan.schema().index_of("block").ok();
        let keys = block.map(|block| Key { is_hashed: false, columns: vec![block] }).into_iter().collect();
        Self { plan, keys, is_plain: true, is_by_segment: false }
    }

    /// The rows of an exchange: for each part those with its hashes, or else all.
    pub fn reading(exchange: &Arc<Exchange>, is_whole: bool) -> Self {
        let key = Key { is_hashed: true, columns: exchange.keys.clone() };
        let keys = Some(key).filter(|key| !is_whole && !key.columns.is_empty()).into_iter().collect();
        let origin = Origin::Exchange { exchange: exchange.clone(), is_whole };
        let plan = InputExec::plan(exchange.schema.clone(), exchange.sizes.rows, origin);
        Self { plan, keys, is_plain: false, is_by_segment: false }
    }

    /// `plan`, which reads `inputs` and has `keys`.
    pub fn over(inputs: &[Self], plan: Plan, keys: Vec<Key>) -> Self {
        let is_by_segment = inputs.iter().any(|input| input.is_by_segment);
        Self { plan, keys, is_plain: false, is_by_segment }
    }

    /// The keys whose columns all have a place in a later step's rows.
    pub fn keys_at(&self, place: impl Fn(usize) -> Option<usize>) -> Vec<Key> {
        let moved = |key: &Key| {
            Some(Key { columns: key.columns.iter().map(|&old| place(old)).collect::<Option<_>>()?, ..*key })
        };
        self.keys.iter().filter_map(moved).collect()
    }

    /// What each node holds for all of its parts.
    pub fn broadcast_bytes(&self) -> usize {
        InputExec::total(&self.plan, |origin| match origin {
            Origin::Exchange { exchange, is_whole: true } => exchange.sizes.total(),
            _ => 0,
        })
    }
}
