//! A file of text alone cannot show that its first row is headings. A statement that names one of its columns does.

use super::{Session, Sql};
use crate::{Extra, QueryError, threads::preemptible};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::datasource::empty::EmptyTable;
use datafusion::logical_expr::Expr;
use std::sync::Arc;

impl Session {
    /// Refuses a statement that reads `table` and would mean the same under any other headings. The table must have been added.
    pub(crate) async fn confirm_headings(&self, text: &str, table: &Extra) -> Result<(), QueryError> {
        let Some(refusal) = table.unless_named.clone() else { return Ok(()) };
        let renamed = |field: &Arc<Field>| Field::clone(field).with_name(format!("not {}", field.name()));
        let renamed = Schema::new(Vec::from_iter(table.rows.schema().fields().iter().map(renamed)));
        let (session, text, name) = (self.clone(), text.to_owned(), table.name.clone());
        let confirming = async move {
            let as_given = session.outer_references(&text).await?;
            let is_same = |outcome| match outcome {
                Err(QueryError::Invalid(_) | QueryError::Mistaken(..)) => Ok(false),
                other => other.map(|references| references == as_given),
            };
            let given = session.replace_table(&name, Some(Arc::new(EmptyTable::new(renamed.into()))));
            if is_same(session.outer_references(&text).await)? {
                session.replace_table(&name, None);
                if !is_same(session.outer_references(&text).await)? {
                    return Err(QueryError::Invalid(refusal));
                }
            }
            session.replace_table(&name, given);
            Ok(())
        };
        self.in_turn(&self.engine.quick, &self.supervisor(), preemptible(Box::pin(confirming))).await.map(drop)
    }

    fn replace_table(&self, name: &str, table: Option<Arc<dyn TableProvider>>) -> Option<Arc<dyn TableProvider>> {
        match table {
            Some(table) => self.tables.extra.lock().insert(name.into(), table),
            None => self.tables.extra.lock().remove(name),
        }
    }

    /// Plans a statement, and counts these. A name that a subquery's table has lost may still be found in the query around it.
    async fn outer_references(&self, text: &str) -> Result<usize, QueryError> {
        let (mut statement, _tree) = Sql::from(text).statement(&self.memory)?;
        sql::supported::syntax::check(&mut statement)?;
        let ((plan, _memory), mut count) = (self.parse(statement, Some(&[])).await?, 0);
        let mut note = |expr: &Expr| {
            count += usize::from(matches!(expr, Expr::OuterReferenceColumn(..)));
            Ok(Continue)
        };
        plan.apply_with_subqueries(|step| step.apply_expressions(|expr| expr.apply(&mut note)))?;
        Ok(count)
    }
}
