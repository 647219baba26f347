//! Tells PostgreSQL's `integer` from its `bigint`, which are one type here.
//!
//! The `sum` of `integer` is a `bigint`, and that of `bigint` a `numeric`. Arithmetic on `integer` fails past 32 bits.

use super::lineage::{self, Scope, Source, is_scan_of};
use super::{functions::Deferred, numerics};
use crate::error::invalid;
use crate::exact::{WHOLE, arithmetic::Operation, function::Exact, is_whole, sum::Summing};
use crate::optimise::repeats;
use crate::tables::series::Series;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, WindowFunctionDefinition,
    utils::merge_schema,
};
use std::sync::Arc;

/// Gives a `sum` its type, and checks a division. The operands must be in their exact form.
pub(crate) fn settle(expr: &mut Expr, scope: &Scope, schema: &DFSchema) -> Result<()> {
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
    let has_sum_of = |is_term: &dyn Fn(&Source) -> bool| {
        has(&|source| {
            matches!(*source, Source::Computed(total, step)
                if Summing::of(total).is_some_and(|it| is_made_of(it.1, &step.inputs(), is_term)))
        })
    };
    let is_series = |source: &Source| matches!(source, Source::Computed(_, LogicalPlan::Projection(step)) if is_scan_of::<Series>(&step.input));
    let is_recursive_numeric = |source: &Source| {
        matches!(*source, Source::Given(step, nth)
            if is_scan_of::<CteWorkTable>(step) && *step.schema().field(nth).data_type() == WHOLE)
    };
    // As in the share `sum(case ... then 1 end) / count(*)`.
    let names_sum =
        |part: &Expr| part.try_as_col().is_some_and(|it| it.relation.is_none() && it.name.starts_with("sum("));
    let is_cut = || operands.iter().any(|it| has_uncast(it, schema, &names_sum)) || has_sum_of(&is_series);
    if types.iter().all(DataType::is_integer) && is_cut() || types.iter().all(is_whole) && has_sum_of(&is_shared) {
        return invalid!(
            Unsupported: "PostgreSQL would cut this quotient to an integer, since its sum is a bigint: \
             write sum(...)::numeric to keep the fraction, or sum(...)::bigint to drop it"
        );
    } else if types.iter().all(is_whole) && has(&is_recursive_numeric) {
        return invalid!(
            Unsupported: "in a recursive CTE, cast a sum, an extract or a rounding before it is divided: \
             to numeric to keep the fraction, or to bigint to drop it"
        );
    }
    Ok(())
}

fn is_shared(source: &Source) -> bool {
    matches!(source, Source::Computed(Expr::Alias(alias), _) if matches!(Exact::of(&alias.expr), Some((Exact::Shared, _))))
}

/// PostgreSQL gives the shared column of `USING` a type that holds both sides, and here it is one of the two.
/// So a side that differs is marked as in doubt.
pub(super) fn check_shared(join: &mut Join) -> Result<()> {
    if repeats::is_set_operation(join) {
        return Ok(());
    }
    for (left, right) in &join.on.clone() {
        let types = [left.get_type(join.left.schema())?, right.get_type(join.right.schema())?];
        let [one, other] = types.each_ref().map(crate::type_name);
        if one != other && types.iter().all(|it| it.is_numeric() || it.is_temporal() || *it == crate::NUMERIC) {
            return invalid!(Unsupported: "USING joins {one} with {other} here: cast one side, or write ON");
        }
        let (side, key) = match (is_int4(left, &[&join.left]), is_int4(right, &[&join.right])) {
            _ if one == "numeric"
                && join.join_type == JoinType::Inner
                && numerics::places(left, &[&join.left]) != numerics::places(right, &[&join.right]) =>
            {
                (&mut join.left, left)
            }
            _ if !types.iter().all(DataType::is_integer) => continue,
            (true, false) => (&mut join.left, left),
            (false, true) => (&mut join.right, right),
            _ => continue,
        };
        let marked = |column: Column| match Expr::from(column.clone()) {
            own if key.column_refs().contains(&column) => {
                Exact::Shared.call(vec![own]).alias_qualified(column.relation, column.name)
            }
            other => other,
        };
        if !crate::optimise::correlated::is_correlated(side) {
            let columns: Vec<_> = side.schema().columns().into_iter().map(marked).collect();
            *side = LogicalPlanBuilder::from(side.clone()).project(columns)?.build()?.into();
        }
    }
    Ok(())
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
    let in_part = |part: &Expr| lineage::of_value(part, scope).is_some_and(|sources| sources.iter().any(is_within));
    has_uncast(operand, &merge_schema(scope), &in_part)
}

/// Makes arithmetic fail where its result does not fit the type that PostgreSQL gives it.
pub(super) fn bounded(expr: Expr, scope: &Scope, schema: &DFSchema) -> Expr {
    use Operation::{Abs, Add, Divide, Multiply, Subtract};
    let is_arithmetic = matches!(Exact::of(&expr), Some((Exact::Apply(Add | Subtract | Multiply | Divide | Abs), _)));
    match (is_arithmetic && matches!(expr.get_type(schema), Ok(DataType::Int64))).then(|| bits(&expr, scope)) {
        Some(bits @ (16 | 32)) => Exact::Within(bits).call(vec![expr]),
        _ => expr,
    }
}

pub(crate) fn is_int4(expr: &Expr, scope: &Scope) -> bool {
    bits(expr, scope) <= 32
}

/// The bits in which PostgreSQL holds this integer. NULL and quoted literals have none of their own.
fn bits(expr: &Expr, scope: &Scope) -> u8 {
    const COUNTS: [&str; 7] =
        ["character_length", "octet_length", "strpos", "ascii", "ntile", "grouping", "cardinality"];
    let widest = |operands: Vec<&Expr>| operands.into_iter().map(|it| bits(it, scope)).max().unwrap_or(0);
    match (expr, Exact::of(expr)) {
        (_, Some((Exact::Within(bits), _))) => *bits,
        (_, Some((Exact::Shared, _))) => 64,
        _ if let Some(("nullif", [first, _])) = lineage::call_of(expr) => bits(first, scope),
        _ if let Some(choices) = lineage::choices(expr) => widest(choices),
        _ if let Some(sources) = lineage::of_value(expr, scope) => bits_of(sources),
        (_, Some((Exact::Apply(_), operands))) => widest(operands.iter().collect()),
        (_, Some((Exact::Cast(to), _))) => bits_in(to),
        (Expr::Cast(cast), _) => bits_in(cast.field.data_type()),
        (Expr::Literal(ScalarValue::Int64(Some(value)), _), _) if i32::try_from(*value).is_ok() => 32,
        (Expr::Literal(value, _), _) if value.is_null() => 0,
        (Expr::Literal(value, _), _) => bits_in(&value.data_type()),
        // The days between two dates, or an operation on bits.
        (Expr::BinaryExpr(binary), _) if binary.op == Operator::Minus => 32,
        (Expr::BinaryExpr(binary), _) => widest(vec![&binary.left, &binary.right]),
        _ if lineage::call_of(expr).is_some_and(|(name, _)| COUNTS.contains(&name)) => 32,
        _ => 64,
    }
}

fn bits_in(data_type: &DataType) -> u8 {
    match data_type {
        DataType::List(item) => bits_in(item.data_type()),
        DataType::Int16 => 16,
        DataType::Int32 => 32,
        other if other.is_null() || other.is_string() => 0,
        _ => 64,
    }
}

pub(super) fn bits_of(sources: Vec<Source>) -> u8 {
    let of_source = |source: Source| match source {
        // The planner casts each cell to the type of its column.
        Source::Computed(Expr::Cast(cell), LogicalPlan::Values(_))
            if let Ok(from @ (DataType::Null | DataType::Int16 | DataType::Int32)) =
                cell.expr.get_type(&DFSchema::empty()) =>
        {
            bits_in(&from)
        }
        Source::Computed(expr, step) => bits(expr, &step.inputs()),
        Source::Given(step, index) => bits_in(step.schema().field(index).data_type()),
    };
    sources.into_iter().map(of_source).max().unwrap_or(64)
}
