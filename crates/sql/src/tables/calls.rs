//! Plans the functions in `FROM`. DataFusion would work their arguments out by its own rules, and in UTC.

use super::{is_index_function, series};
use crate::lower::{exactness::exact_constant, zones::localize_expr};
use crate::{Zone, error::invalid};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, TableReference};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, cast, lit, placeholder};
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor, TableFunctionArgs};

/// It has the session's zone.
#[derive(Debug)]
pub struct CallPlanner(pub Zone);

impl RelationPlanner for CallPlanner {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let (name, args, alias) = match relation {
            TableFactor::Table { name, alias, args: Some(TableFunctionArgs { args, .. }), .. }
            | TableFactor::Function { name, alias, args, .. }
                if name.to_string() == series::NAME || is_index_function(&name.to_string()) =>
            {
                (name.to_string(), args, alias)
            }
            other => return Ok(RelationPlanning::Original(Box::new(other))),
        };
        let planned = |arg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(arg)) => {
                context.sql_expr_to_logical_expr(arg, &DFSchema::empty())
            }
            _ => invalid!("{name} takes constants"),
        };
        let args = args.into_iter().map(planned).collect::<Result<Vec<_>>>()?;
        let (args, shown_as) = match &*name {
            series::NAME => series::with_one_type(args.into_iter().map(for_series).collect::<Result<_>>()?, &self.0)?,
            _ => (args.into_iter().map(|arg| self.for_index(arg)).collect::<Result<_>>()?, None),
        };
        let source = context.context_provider().get_table_function_source(&name, args)?;
        let table = TableReference::bare(format!("{name}()"));
        let mut rows = LogicalPlanBuilder::scan(table.clone(), source, None)?;
        if let Some(to) = shown_as {
            let value = rows.schema().columns().remove(0);
            rows = rows.project([cast(value.clone().into(), to).alias_qualified(Some(table), value.name)])?;
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(rows.build()?, alias))))
    }
}

/// While a statement is only described, NULL stands for each parameter, under the cast that gives its type.
fn for_series(arg: Expr) -> Result<Expr> {
    let filled = |part| match part {
        Expr::Placeholder(_) => Ok(Transformed::yes(lit(ScalarValue::Null))),
        other => Ok(Transformed::no(other)),
    };
    exact_constant(arg.transform_up(filled)?.data)
}

impl CallPlanner {
    /// An argument with a parameter in it has no value while its statement is only described.
    fn for_index(&self, arg: Expr) -> Result<Expr> {
        if arg.exists(|part| Ok(matches!(part, Expr::Placeholder(_))))? {
            return Ok(placeholder("$1"));
        }
        Ok(localize_expr(exact_constant(arg)?, &self.0, &DFSchema::empty())?.data)
    }
}
