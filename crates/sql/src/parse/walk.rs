//! The one walk over a statement's syntax tree. The parser's own is compiled anew for each visitor, at over a megabyte each.

use crate::{QueryError, stop};
use datafusion::sql::sqlparser::ast::{
    Expr, OrderBy, Query, Select, SelectItem, Statement, TableFactor, VisitMut, VisitorMut, WindowSpec,
};
use std::ops::ControlFlow;

pub enum Node<'a> {
    Statement(&'a mut Statement),
    Query(&'a mut Query),
    Select(&'a mut Select),
    Relation(&'a mut TableFactor),
    Expr(&'a mut Expr),
}

/// A node is entered before its parts, and left after them.
pub enum Step<'a> {
    Enter(Node<'a>),
    Leave(Node<'a>),
}

type Visit<'a> = dyn FnMut(Step) -> ControlFlow<()> + 'a;

/// What a walk can start from.
pub trait Tree {
    fn accept(&mut self, visit: &mut Visit);

    /// Stops at the first error, or when the query is stopped.
    fn try_walk<E: From<QueryError>>(&mut self, mut visit: impl FnMut(Step) -> Result<(), E>) -> Result<(), E> {
        let mut result = Ok(());
        self.all(|step| {
            result = stop::check().map_err(E::from).and_then(|()| visit(step));
            result.is_ok()
        });
        result
    }

    fn walk(&mut self, mut visit: impl FnMut(Step)) {
        self.all(|step| {
            visit(step);
            true
        });
    }

    /// Stops at the first step that does not pass.
    fn all(&mut self, mut passes: impl FnMut(Step) -> bool) -> bool {
        let mut has_passed = true;
        self.accept(&mut |step| {
            has_passed = passes(step);
            if has_passed { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        has_passed
    }

    /// Visits each expression after its operands.
    fn each_expr(&mut self, mut visit: impl FnMut(&mut Expr)) {
        self.walk(|step| {
            if let Step::Leave(Node::Expr(expr)) = step {
                visit(expr)
            }
        })
    }

    /// The same, but for those in subqueries.
    fn each_own_expr(&mut self, mut visit: impl FnMut(&mut Expr)) {
        let mut depth = 0;
        self.walk(|step| match step {
            Step::Enter(Node::Query(_)) => depth += 1,
            Step::Leave(Node::Query(_)) => depth -= 1,
            Step::Leave(Node::Expr(expr)) if depth == 0 => visit(expr),
            _ => {}
        })
    }
}

macro_rules! trees {
    ($($tree:ty),+) => {
        $(impl Tree for $tree {
            fn accept(&mut self, visit: &mut Visit) {
                _ = self.visit(&mut Walker(visit));
            }
        })+
    };
}
trees!(Statement, Query, Select, Expr, Vec<SelectItem>, OrderBy, WindowSpec);

struct Walker<'a, 'b>(&'a mut Visit<'b>);

macro_rules! steps {
    ($($enter:ident $leave:ident $node:ident $tree:ty),+) => {
        $(fn $enter(&mut self, node: &mut $tree) -> ControlFlow<()> {
            self.0(Step::Enter(Node::$node(node)))
        }

        fn $leave(&mut self, node: &mut $tree) -> ControlFlow<()> {
            self.0(Step::Leave(Node::$node(node)))
        })+
    };
}

impl VisitorMut for Walker<'_, '_> {
    type Break = ();

    steps! {
        pre_visit_statement post_visit_statement Statement Statement,
        pre_visit_query post_visit_query Query Query,
        pre_visit_select post_visit_select Select Select,
        pre_visit_table_factor post_visit_table_factor Relation TableFactor,
        pre_visit_expr post_visit_expr Expr Expr
    }
}
