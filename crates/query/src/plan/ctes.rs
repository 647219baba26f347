//! Where DataFusion would misread a `WITH`.

use super::names::normalized;
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{Cte, Query, SetExpr, visit_relations};
use std::ops::ControlFlow;

pub(super) fn prepare(query: &mut Query) -> Result<(), QueryError> {
    query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables).try_for_each(keep_clauses)
}

fn times_named(cte: &Cte, query: &Query) -> usize {
    let (name, mut uses) = (Some(normalized(&cte.alias.name)), 0);
    let ControlFlow::Continue(()) = visit_relations(query, |table| {
        uses += usize::from(table.0.last().and_then(|part| part.as_ident()).map(normalized) == name);
        ControlFlow::<std::convert::Infallible>::Continue(())
    });
    uses
}

/// Under `WITH RECURSIVE`, DataFusion drops the clauses around any union, unless the union is in parentheses.
fn keep_clauses(cte: &mut Cte) -> Result<(), QueryError> {
    let Query { with, body, order_by, limit_clause, fetch, .. } = &*cte.query;
    let has_clauses = with.is_some() || order_by.is_some() || limit_clause.is_some() || fetch.is_some();
    if !has_clauses || !matches!(**body, SetExpr::SetOperation { .. }) {
        return Ok(());
    } else if times_named(cte, &cte.query) > 0 {
        return invalid!("{} is recursive, so it cannot have its own WITH, ORDER BY or LIMIT", cte.alias.name);
    }
    let union = Query { with: None, order_by: None, limit_clause: None, fetch: None, ..Query::clone(&cte.query) };
    *cte.query.body = SetExpr::Query(Box::new(union));
    Ok(())
}
