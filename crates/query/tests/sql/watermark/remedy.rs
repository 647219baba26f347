//! Does to a query just what its refusal says.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, JoinConstraint, JoinOperator, Query, SetExpr, TableFactor, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::{dialect::PostgreSqlDialect, parser::Parser};
use std::ops::ControlFlow;

/// `sql` with the conditions that `message` names, if it names any.
pub fn followed(sql: &str, message: &str) -> Option<String> {
    let parts: Vec<_> = message.split('`').skip(1).collect();
    let mut statement = Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap().remove(0);
    for named in parts.chunks(2) {
        let table = named[1].strip_prefix(" to the WHERE that reads ").unwrap().split([' ', ',']).next().unwrap();
        _ = statement.visit(&mut Adding { condition: named[0], table });
    }
    (!parts.is_empty()).then(|| statement.to_string())
}

struct Adding<'a> {
    condition: &'a str,
    table: &'a str,
}

impl VisitorMut for Adding<'_> {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.add_within(&mut query.body);
        ControlFlow::Continue(())
    }
}

impl Adding<'_> {
    fn add_within(&self, body: &mut SetExpr) {
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::SetOperation { left, right, .. } => {
                return [left, right].into_iter().for_each(|it| self.add_within(it));
            }
            _ => return,
        };
        for from in &mut select.from {
            let mut is_in_where = self.is_meant(&from.relation);
            for join in from.joins.iter_mut().filter(|join| self.is_meant(&join.relation)) {
                match &mut join.join_operator {
                    JoinOperator::Left(JoinConstraint::On(on)) => *on = self.and(Some(on.clone())),
                    _ => is_in_where = true,
                }
            }
            if is_in_where {
                select.selection = Some(self.and(select.selection.take()));
            }
        }
    }

    fn is_meant(&self, table: &TableFactor) -> bool {
        let TableFactor::Table { name, alias, .. } = table else { return false };
        let name = &name.0.last().unwrap().as_ident().unwrap().value;
        let alias = alias.as_ref().map_or(name, |alias| &alias.name.value);
        name == self.table && self.condition.replace('"', "").starts_with(&format!("{alias}."))
    }

    fn and(&self, known: Option<Expr>) -> Expr {
        let added = Parser::new(&PostgreSqlDialect {}).try_with_sql(self.condition).unwrap().parse_expr().unwrap();
        let Some(known) = known else { return added };
        Expr::BinaryOp { left: Expr::Nested(known.into()).into(), op: BinaryOperator::And, right: added.into() }
    }
}
