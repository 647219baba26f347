//! Tells PostgreSQL's `integer` from its `bigint`, which are one type here.
//!
//! Only `sum` shows the difference: that of `integer` is a `bigint`, and that of `bigint` a `numeric`.

use super::functions::Deferred;
use super::lineage::{self, Scope, Source};
use crate::error::invalid;
use crate::exact::{WHOLE, arithmetic::Operation, function::Exact, is_whole, sum::Summing};
use crate::tables::series::Series;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::{TableProvider, cte_worktable::CteWorkTable, default_table_source::source_as_provider};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Operator, WindowFunctionDefinition, utils::merge_schema,
};
use std::sync::Arc;

/// Gives a `sum` its type, and checks a division. The operands must be in their exact form.
pub(super) fn settle(expr: &mut Expr, scope: &Scope, schema: &DFSchema) -> Result<()> {
    let is_integer = |operand: &Expr| operand.get_type(schema).is_ok_and(|it| it.is_integer());
    let (function, args) = match expr {
        Expr::AggregateFunction(call) => (&mut call.func, &call.params.args),
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function) => (function, &call.params.args),
            WindowFunctionDefinition::WindowUDF(_) => return Ok(()),
        },
        Expr::ScalarFunction(call)
            if call.func.inner().downcast_ref() == Some(&Deferred::Operation(Operation::Divide)) =>
        {
            return check_quotient(&call.args, scope, schema);
        }
        _ => return Ok(()),
    };
    if function.inner().downcast_ref() == Some(&Summing::Sum)
        && args.iter().all(|arg| is_integer(arg) && is_int4(arg, scope))
    {
        *function = Arc::new(Summing::SumOfInt4.into());
    }
    Ok(())
}

/// Refuses a quotient of whole numbers where a reader could not tell whether it keeps its fraction.
fn check_quotient(operands: &[Expr], scope: &Scope, schema: &DFSchema) -> Result<()> {
    let types = operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let has = |is_found: &dyn Fn(&Source) -> bool| operands.iter().any(|it| is_made_of(it, scope, is_found));
    let is_series = |source: &Source| matches!(source, Source::Computed(_, LogicalPlan::Projection(step)) if is_scan_of::<Series>(&step.input));
    let is_sum_of_series = |source: &Source| match *source {
        Source::Computed(total, step) => {
            Summing::of(total).is_some_and(|it| is_made_of(it.1, &step.inputs(), &is_series))
        }
        Source::Given(..) => false,
    };
    let is_recursive_numeric = |source: &Source| {
        matches!(*source, Source::Given(step, nth)
            if is_scan_of::<CteWorkTable>(step) && *step.schema().field(nth).data_type() == WHOLE)
    };
    // As in the share `sum(case ... then 1 end) / count(*)`.
    let names_sum =
        |part: &Expr| part.try_as_col().is_some_and(|it| it.relation.is_none() && it.name.starts_with("sum("));
    if types.iter().all(DataType::is_integer)
        && (operands.iter().any(|it| has_uncast(it, schema, &names_sum)) || has(&is_sum_of_series))
    {
        return invalid!(
            "PostgreSQL would cut this quotient to an integer, since its sum is a bigint: \
             write sum(...)::numeric to keep the fraction, or sum(...)::bigint to drop it"
        );
    } else if types.iter().all(is_whole) && has(&is_recursive_numeric) {
        return invalid!(
            "in a recursive CTE, cast a sum, an extract or a rounding before it is divided: \
             to numeric to keep the fraction, or to bigint to drop it"
        );
    }
    Ok(())
}

fn is_scan_of<T: TableProvider>(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::TableScan(scan)
        if source_as_provider(&scan.source).is_ok_and(|table| table.downcast_ref::<T>().is_some()))
}

/// Whether such a part is reached through whole numbers, and through no cast.
fn has_uncast(operand: &Expr, schema: &DFSchema, is_found: &dyn Fn(&Expr) -> bool) -> bool {
    let find = |part: &Expr| {
        Ok(match (part, Exact::of(part)) {
            (Expr::Cast(_), _) | (_, Some((Exact::Cast(_), _))) => TreeNodeRecursion::Jump,
            _ if !part.get_type(schema).is_ok_and(|it| is_whole(&it)) => TreeNodeRecursion::Jump,
            _ if is_found(part) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    };
    matches!(operand.apply(find), Ok(TreeNodeRecursion::Stop))
}

/// The same, for a source at any depth.
fn is_made_of(operand: &Expr, scope: &Scope, is_found: &dyn Fn(&Source) -> bool) -> bool {
    let is_within = |source: &Source| {
        is_found(source)
            || matches!(*source, Source::Computed(expr, step) if is_made_of(expr, &step.inputs(), is_found))
    };
    let in_part = |part: &Expr| match part {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
            lineage::of_column(column, scope).iter().any(is_within)
        }
        Expr::ScalarSubquery(value) => lineage::of_output(&value.subquery, 0).iter().any(is_within),
        _ => false,
    };
    has_uncast(operand, &merge_schema(scope), &in_part)
}

/// Whether PostgreSQL holds this integer in 32 bits or fewer.
pub(crate) fn is_int4(expr: &Expr, scope: &Scope) -> bool {
    let all = |exprs: &[Expr]| exprs.iter().all(|expr| is_int4(expr, scope));
    let of_call = |name: &str, args: &[Expr]| match name {
        "coalesce" | "nullif" | "greatest" | "least" | "min" | "max" | "array_agg" | "make_array" => all(args),
        "sorted_array_agg" => all(&args[args.len() - 1..]),
        "mode" | "percentile_disc" | "lag" | "lead" | "first_value" | "last_value" | "nth_value" | "array_element" => {
            args.first().is_some_and(|value| is_int4(value, scope))
        }
        "character_length" | "strpos" | "ascii" | "ntile" | "grouping" => true,
        "octet_length" | "cardinality" | "array_length" => true,
        _ => false,
    };
    match (expr, Exact::of(expr)) {
        (_, Some((Exact::Apply(_) | Exact::Nullable | Exact::Only | Exact::Limited(_), args))) => all(args),
        (_, Some((Exact::Cast(to), _))) => is_narrow(to),
        (Expr::Cast(cast), _) => is_narrow(cast.field.data_type()),
        (Expr::Literal(ScalarValue::Int64(Some(value)), _), _) => i32::try_from(*value).is_ok(),
        (Expr::Literal(..), _) => true,
        (Expr::Alias(alias), _) => is_int4(&alias.expr, scope),
        (Expr::Case(case), _) => {
            case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).all(|it| is_int4(it, scope))
        }
        // The days between two dates, or an operation on bits.
        (Expr::BinaryExpr(binary), _) => {
            binary.op == Operator::Minus || is_int4(&binary.left, scope) && is_int4(&binary.right, scope)
        }
        (Expr::Column(column) | Expr::OuterReferenceColumn(_, column), _) => {
            are_int4(lineage::of_column(column, scope))
        }
        (Expr::ScalarSubquery(value), _) => are_int4(lineage::of_output(&value.subquery, 0)),
        (Expr::ScalarFunction(call), _) => of_call(call.name(), &call.args),
        (Expr::AggregateFunction(call), _) => of_call(call.func.name(), &call.params.args),
        (Expr::WindowFunction(call), _) => of_call(call.fun.name(), &call.params.args),
        _ => false,
    }
}

fn is_narrow(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => is_narrow(item.data_type()),
        other => matches!(other, DataType::Null | DataType::Int16 | DataType::Int32),
    }
}

fn are_int4(sources: Vec<Source>) -> bool {
    let of_source = |source: &Source| match *source {
        // The planner casts each cell to the type of its column.
        Source::Computed(Expr::Cast(cell), LogicalPlan::Values(_))
            if cell.expr.get_type(&DFSchema::empty()).is_ok_and(|from| is_narrow(&from)) =>
        {
            true
        }
        Source::Computed(expr, step) => is_int4(expr, &step.inputs()),
        Source::Given(LogicalPlan::Unnest(step), index) => {
            step.dependency_indices.get(index).is_some_and(|&list| are_int4(lineage::of_output(&step.input, list)))
        }
        Source::Given(step, index) => is_narrow(step.schema().field(index).data_type()),
    };
    !sources.is_empty() && sources.iter().all(of_source)
}
