//! Tells PostgreSQL's `integer` from its `bigint`, which are one type here.
//!
//! The `sum` of `integer` is a `bigint`, and that of `bigint` a `numeric`. Arithmetic on `integer` fails past 32 bits.

use super::functions::Deferred;
use super::lineage::{self, Scope, Source, is_scan_of};
use crate::error::invalid;
use crate::exact::{WHOLE, arithmetic::Operation, function::Exact, is_whole, sum::Summing};
use crate::tables::series::Series;
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Join, JoinConstraint, LogicalPlan, LogicalPlanBuilder, Operator, WindowFunctionDefinition,
    utils::merge_schema,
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
    if types.iter().all(DataType::is_integer) && is_cut()
        || types.iter().all(is_whole) && has_sum_of(&is_of_either_width)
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

fn is_of_either_width(source: &Source) -> bool {
    matches!(source, Source::Computed(Expr::Alias(alias), _) if matches!(Exact::of(&alias.expr), Some((Exact::EitherWidth, _))))
}

/// PostgreSQL gives the shared column of `USING` a type that holds both sides, and here it is one of the two.
pub(super) fn check_shared(join: &mut Join) -> Result<()> {
    for (left, right) in join.on.clone().iter().filter(|_| join.join_constraint == JoinConstraint::Using) {
        let types = [left.get_type(join.left.schema())?, right.get_type(join.right.schema())?];
        let [one, other] = types.each_ref().map(crate::type_name);
        if one != other && types.iter().all(|it| it.is_numeric() || it.is_temporal() || *it == crate::NUMERIC) {
            return invalid!("USING joins {one} with {other} here: cast one side, or write ON");
        }
        let (side, key) = match (is_int4(left, &[&join.left]), is_int4(right, &[&join.right])) {
            _ if !types.iter().all(DataType::is_integer) => continue,
            (true, false) => (&mut join.left, left),
            (false, true) => (&mut join.right, right),
            _ => continue,
        };
        let marked = |column: Column| match Expr::from(column.clone()) {
            own if own == *key => Exact::EitherWidth.call(vec![own]).alias_qualified(column.relation, column.name),
            other => other,
        };
        if side.all_out_ref_exprs().is_empty() {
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
    let Some((Exact::Apply(Add | Subtract | Multiply | Divide | Abs), operands)) = Exact::of(&expr) else {
        return expr;
    };
    let is_int2 = |operand: &Expr| {
        matches!(Exact::of(operand), Some((Exact::Within(16), _)))
            || matches!(operand.get_type(schema), Ok(DataType::Int16))
    };
    let bits = if operands.iter().all(is_int2) { 16 } else { 32 };
    let is_narrow = matches!(expr.get_type(schema), Ok(DataType::Int64)) && is_int4(&expr, scope);
    if is_narrow { Exact::Within(bits).call(vec![expr]) } else { expr }
}

/// Whether PostgreSQL holds this integer in 32 bits or fewer.
pub(crate) fn is_int4(expr: &Expr, scope: &Scope) -> bool {
    const COUNTS: [&str; 8] =
        ["character_length", "octet_length", "strpos", "ascii", "ntile", "grouping", "cardinality", "array_length"];
    match (expr, Exact::of(expr)) {
        (_, Some((Exact::Within(_), _))) => true,
        (_, Some((Exact::EitherWidth, _))) => false,
        _ if let Some(choices) = lineage::choices(expr) => choices.into_iter().all(|it| is_int4(it, scope)),
        _ if let Some(sources) = lineage::of_value(expr, scope) => are_int4(sources),
        (_, Some((Exact::Apply(_), args))) => args.iter().all(|arg| is_int4(arg, scope)),
        (_, Some((Exact::Cast(to), _))) => is_narrow(to),
        (Expr::Cast(cast), _) => is_narrow(cast.field.data_type()),
        (Expr::Literal(ScalarValue::Int64(Some(value)), _), _) => i32::try_from(*value).is_ok(),
        (Expr::Literal(..), _) => true,
        // The days between two dates, or an operation on bits.
        (Expr::BinaryExpr(binary), _) => {
            binary.op == Operator::Minus || is_int4(&binary.left, scope) && is_int4(&binary.right, scope)
        }
        _ => lineage::call_of(expr).is_some_and(|(name, _)| COUNTS.contains(&name)),
    }
}

fn is_narrow(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => is_narrow(item.data_type()),
        other => matches!(other, DataType::Null | DataType::Int16 | DataType::Int32),
    }
}

pub(super) fn are_int4(sources: Vec<Source>) -> bool {
    let of_source = |source: &Source| match *source {
        // The planner casts each cell to the type of its column.
        Source::Computed(Expr::Cast(cell), LogicalPlan::Values(_))
            if cell.expr.get_type(&DFSchema::empty()).is_ok_and(|from| is_narrow(&from)) =>
        {
            true
        }
        Source::Computed(expr, step) => is_int4(expr, &step.inputs()),
        Source::Given(step, index) => is_narrow(step.schema().field(index).data_type()),
    };
    !sources.is_empty() && sources.iter().all(of_source)
}
