//! Gives every operation on an exact number, an address or a hash its exact form.
//!
//! [`make_exact`] runs before DataFusion's type coercion and leaves it nothing to do for these types. [`check`] runs
//! after it and refuses the query if it did something anyway, so a case that was overlooked is an error, not a wrong
//! answer.

use super::coercion::{
    as_text, choose_among, chosen_types, coerce, common_type, compare, conversion, is_constant, with_types,
};
use super::membership::{Place, as_result, with_unknowns};
use super::{
    floats, functions::Deferred, hex_text, intervals, lineage::Scope, numerics, texts, times, widths, windows,
};
use crate::desugar::{lists, refusals};
use crate::exact::{
    collecting::Collecting, is_hex, is_ours, like::stoppable, sizes::Size, sizes::is_short, time::INTERVAL,
};
use crate::optimise::{correlated, guards, repeats};
use crate::{error::invalid, supported};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ExprSchema, Result};
use datafusion::logical_expr::expr::{InSubquery, Placeholder, SetComparison, WindowFunction};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Projection, SortExpr, Subquery, Union,
    WindowFrameUnits, WindowFunctionDefinition,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use std::sync::Arc;

pub fn make_exact(plan: LogicalPlan) -> Result<LogicalPlan> {
    exact_plan(plan, &[]).map(|plan| plan.data)
}

/// The same for an expression that names no column.
pub(crate) fn exact_constant(expr: Expr) -> Result<Expr> {
    let schema = DFSchema::empty();
    let exact = |part| supported::types::check(&part, &schema).and_then(|()| exact_expr(part, &schema));
    Ok(expr.transform_up(|part| Ok(Transformed::yes(widths::bounded(exact(part)?, &[], &schema))))?.data)
}

/// The exact form of a cast of `value`, which is exact already.
pub(crate) fn exact_cast(value: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    let cast = datafusion::logical_expr::cast(value, to.clone());
    supported::types::check(&cast, schema)?;
    exact_expr(cast, schema)
}

/// `outer` has the final inputs of the enclosing queries.
fn exact_plan(plan: LogicalPlan, outer: &Scope) -> Result<Transformed<LogicalPlan>> {
    let (is_join, mut left) = (matches!(plan, LogicalPlan::Join(_)), None);
    let plan = super::lookups::below_aggregate(plan)?.map_children(|input| {
        // A lateral subquery sees the left side of its join.
        let input = exact_plan(input, &[left.as_ref().as_slice(), outer].concat())?;
        left = (is_join && left.is_none()).then(|| input.data.clone());
        Ok(input)
    })?;
    let inputs: Vec<LogicalPlan> = plan.data.inputs().into_iter().cloned().collect();
    let inputs: Vec<&LogicalPlan> = inputs.iter().collect();
    let (schema, scope) = (merge_schema(&inputs), [&inputs, outer].concat());
    let exact_subquery = |subquery: LogicalPlan| {
        subquery.map_children(|it| exact_plan(it, &scope))?.transform_data(correlated::with_outer_references)
    };
    let plan = plan.data.map_subqueries(exact_subquery)?.data;
    let has_results = matches!(plan, LogicalPlan::Projection(_));
    let exact_part = |part| {
        crate::stop::check()?;
        let mut part = named_by_type(retyped(part, outer));
        lists::check_searched(&part, &schema)?;
        supported::types::check(&part, &schema)?;
        widths::settle(&mut part, &scope, &schema)?;
        numerics::check_halves(&mut part, &scope);
        let part = widths::bounded(exact_expr(part, &schema)?, &scope, &schema);
        Ok(Transformed::yes(if has_results { as_result(part, &schema)? } else { part }))
    };
    let plan = crate::bind::names::rewrite_step(plan, &mut |expr, _| {
        expr.transform_up(exact_part)?
            .transform_data(|exact| exact.transform_up(|part| numerics::with_places(part, &scope)))
    })?;
    let plan = match plan.data {
        LogicalPlan::Subquery(subquery) => correlated::lateral(subquery)?,
        LogicalPlan::Sort(mut sort) => {
            refusals::check_order(&sort)?;
            exact_keys(&mut sort.expr, &schema)?;
            LogicalPlan::Sort(sort)
        }
        LogicalPlan::Distinct(Distinct::On(mut step)) => {
            // The first keys only bring each group together.
            if let Some(keys) = step.sort_expr.as_mut().and_then(|keys| keys.get_mut(step.on_expr.len()..)) {
                exact_keys(keys, &schema)?;
            }
            LogicalPlan::Distinct(Distinct::On(step))
        }
        LogicalPlan::Window(step) => windows::by_order(step)?,
        LogicalPlan::Limit(limit) => repeats::keep_order(limit),
        LogicalPlan::RecursiveQuery(query) => super::ctes::with_first_types(query)?,
        LogicalPlan::Union(union) => exact_union(union)?,
        LogicalPlan::Filter(mut filter) => {
            filter.predicate = with_unknowns(filter.predicate, Place::Tested, &schema)?;
            correlated::on_columns(filter)?
        }
        LogicalPlan::Join(mut join) => {
            widths::check_shared(&mut join)?;
            if repeats::is_set_operation(&join) {
                // An address stays one, though it is compared with topics.
                let types = chosen_types(&[join.left.clone(), join.right.clone()]);
                let types: Vec<_> = types.into_iter().map(|chosen| chosen.filter(|to| !is_hex(to))).collect();
                (join.left, join.right) = (with_types(&join.left, &types)?, with_types(&join.right, &types)?);
            }
            for (left, right) in &mut join.on {
                exact_join_keys(left, join.left.schema(), right, join.right.schema())?;
            }
            correlated::without_keys(&mut join);
            join.filter = join.filter.map(|filter| with_unknowns(filter, Place::Tested, &schema)).transpose()?;
            repeats::counted(join)?
        }
        other => other,
    };
    plan.recompute_schema().map(Transformed::yes)
}

fn exact_keys(keys: &mut [SortExpr], schema: &DFSchema) -> Result<()> {
    supported::types::check_keys(keys, schema)?;
    intervals::order_by_length(keys, schema);
    Ok(())
}

/// A reference to an enclosing query carries the type that its column had when it was planned.
fn retyped(expr: Expr, outer: &Scope) -> Expr {
    let Expr::OuterReferenceColumn(planned, column) = expr else { return expr };
    let field = outer.iter().find_map(|input| input.schema().field_from_column(&column).ok());
    let field = field.cloned().unwrap_or(planned);
    // Type coercion may yet give the column the other type of text.
    let is_text = *field.data_type() == DataType::Utf8;
    let reference = Expr::OuterReferenceColumn(field, column);
    if is_text { datafusion::logical_expr::cast(reference, DataType::Utf8View) } else { reference }
}

/// DataFusion gives each use of a parameter with no value the type of what it meets, and refuses two types under one name,
/// even two of text. The parameter's true type has been settled before.
fn named_by_type(expr: Expr) -> Expr {
    let Expr::Placeholder(parameter) = &expr else { return expr };
    Expr::Placeholder(Placeholder { id: crate::bind::names::own_name_of(&expr), ..parameter.clone() })
}

pub fn check(plan: &LogicalPlan) -> Result<()> {
    let check_node = |node: &LogicalPlan| {
        let schema = merge_schema(&node.inputs());
        intervals::check_keys(node, &schema)?;
        refusals::check_set_keys(node, &schema)?;
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                intervals::check_ordered(expr, &schema)?;
                if let Expr::WindowFunction(call) = expr {
                    windows::check_call(call, &schema)?;
                }
                if let Expr::Cast(Cast { expr, field }) = expr {
                    let (from, to) = (expr.get_type(&schema)?, field.data_type());
                    let is_null = from.is_null() || matches!(&from, DataType::List(item) if item.data_type().is_null());
                    if !is_null && !from.equals_datatype(to) && (holds_ours(&from) || holds_ours(to)) {
                        return invalid!("{from} cannot stand for {to} here: cast it first");
                    }
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    };
    lists::check_results(plan)?;
    plan.apply_with_subqueries(check_node).map(drop)
}

fn holds_ours(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        List(item) => holds_ours(item.data_type()),
        Struct(fields) => fields.iter().any(|field| holds_ours(field.data_type())),
        other => is_ours(other),
    }
}

fn exact_expr(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Some(tests) = hex_text::split(&expr, schema, &|test| exact_expr(test, schema))? {
        return Ok(tests);
    }
    match &mut expr {
        Expr::Cast(Cast { expr: inner, field }) if involves_ours(inner, field.data_type(), schema)? => {
            return conversion(std::mem::take(inner), field.data_type(), schema);
        }
        Expr::Cast(Cast { expr: inner, field }) => {
            let (from, to) = (inner.get_type(schema)?, field.data_type());
            if from.is_temporal() || to.is_temporal() {
                return times::converted(std::mem::take(inner), &from, to);
            }
        }
        Expr::ScalarFunction(call) => {
            if let Some(deferred) = call.func.inner().downcast_ref::<Deferred>() {
                return deferred.resolve(std::mem::take(&mut call.args), schema);
            }
            lists::mend_subscripts(call);
        }
        Expr::BinaryExpr(binary) if is_comparison(binary.op) => {
            lists::check_list_end(&binary.left, &binary.right, schema)?;
            compare(vec![&mut binary.left, &mut binary.right], schema)?;
            // Later steps look for a constant on the right, where DataFusion does not put it in a join.
            if let Some(swapped) = binary.op.swap().filter(|_| is_constant(&binary.left)) {
                std::mem::swap(&mut binary.left, &mut binary.right);
                binary.op = swapped;
            }
        }
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => {}
        Expr::BinaryExpr(binary) => {
            for operand in
                [&mut binary.left, &mut binary.right].into_iter().filter(|_| binary.op == Operator::StringConcat)
            {
                let data_type = operand.get_type(schema)?;
                times::as_text(operand, &data_type);
                floats::as_text(operand, &data_type);
            }
            as_text(vec![&mut binary.left, &mut binary.right], schema)?;
            match binary.op {
                Operator::StringConcat => return Ok(texts::limited(expr, Size::Result)),
                Operator::ILikeMatch | Operator::NotILikeMatch => {
                    binary.op =
                        if binary.op == Operator::ILikeMatch { Operator::LikeMatch } else { Operator::NotLikeMatch };
                    texts::lower_both([&mut binary.left, &mut binary.right]);
                }
                operator if is_regex(operator) => {
                    let [text, pattern] = [&mut binary.left, &mut binary.right].map(|side| std::mem::take(&mut **side));
                    return Ok(texts::regex_match(text, operator, pattern));
                }
                _ => {}
            }
        }
        Expr::Like(like) => {
            as_text(vec![&mut like.expr, &mut like.pattern], schema)?;
            // In lower case, a letter could become the escape character, or cease to be it.
            if !like.escape_char.is_some_and(|escape| escape.is_ascii_alphabetic()) {
                hex_text::lower_literals(&mut [&mut like.expr, &mut like.pattern], schema);
            }
            texts::use_backslashes(like);
            if std::mem::take(&mut like.case_insensitive) {
                texts::lower_both([&mut like.expr, &mut like.pattern]);
            }
            // The optimiser would search a constant with Arrow's.
            if !is_short(&like.pattern) {
                return Ok(stoppable(like));
            }
        }
        Expr::Between(between) => {
            // Each limit meets the operand alone.
            let operand = between.expr.get_type(schema)?;
            for limit in [&mut between.low, &mut between.high] {
                if times::text_of(limit).is_some() && matches!(operand, DataType::Date32 | DataType::Timestamp(..)) {
                    coerce(limit, &operand, schema)?;
                }
            }
            compare(vec![&mut between.expr, &mut between.low, &mut between.high], schema)?
        }
        Expr::InList(list) => compare([&mut *list.expr].into_iter().chain(&mut list.list).collect(), schema)?,
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            choose_among(thens.into_iter().chain(case.else_expr.as_deref_mut()).collect(), schema)?;
            if let Some(subject) = &mut case.expr {
                compare([&mut **subject].into_iter().chain(whens).collect(), schema)?;
            }
            guards::keep_lazy(case);
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => exact_subquery(expr, subquery, schema)?,
        Expr::ScalarSubquery(subquery) => return correlated::scalar(subquery.clone()),
        Expr::Exists(test) => correlated::check(&test.subquery, true)?,
        Expr::AggregateFunction(call) => {
            floats::interpolate_floats(call, schema)?;
            if matches!(call.func.name(), "string_agg" | "array_agg") {
                intervals::order_by_length(&mut call.params.order_by, schema);
            }
            Collecting::replace(call)?;
            floats::keep_extremes_finite(call, schema)?
        }
        Expr::WindowFunction(call) => exact_window(call, schema)?,
        _ => {}
    }
    Ok(expr)
}

pub(crate) fn is_comparison(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

fn is_regex(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
}

/// DataFusion would cut a float's fraction off where PostgreSQL rounds, spell it differently, and let it overflow.
/// Its casts of text to numbers could not be told from those that never fail.
fn involves_ours(expr: &Expr, to: &DataType, schema: &DFSchema) -> Result<bool> {
    let from = expr.get_type(schema)?;
    Ok(is_ours(to)
        || is_ours(&from)
        || from.is_floating() && (to.is_numeric() || to.is_string())
        || from.is_string() && to.is_numeric())
}

fn exact_join_keys(left: &mut Expr, left_schema: &DFSchema, right: &mut Expr, right_schema: &DFSchema) -> Result<()> {
    let Some(common) = common_type(&[left.get_type(left_schema)?, right.get_type(right_schema)?]) else {
        return Ok(());
    };
    coerce(left, &common, left_schema)?;
    coerce(right, &common, right_schema)
}

fn exact_subquery(expr: &mut Expr, subquery: &mut Subquery, schema: &DFSchema) -> Result<()> {
    correlated::check(subquery, true)?;
    let [field] = &subquery.subquery.schema().fields()[..] else { return Ok(()) };
    let types = [expr.get_type(schema)?, field.data_type().clone()];
    let mut operand = Expr::from(subquery.subquery.schema().qualified_field(0));
    if let Some(common) = common_type(&types) {
        coerce(expr, &common, schema)?;
        coerce(&mut operand, &common, subquery.subquery.schema().as_ref())?;
    } else if times::common_type(&types) == Some(INTERVAL) {
        times::compare(&mut [expr, &mut operand], &types)?;
    }
    if operand.try_as_col().is_none() {
        let converted = Projection::try_new(vec![operand.alias("operand")], subquery.subquery.clone())?;
        subquery.subquery = Arc::new(LogicalPlan::Projection(converted));
    }
    Ok(())
}

fn exact_union(union: Union) -> Result<LogicalPlan> {
    let types = chosen_types(&union.inputs);
    let inputs = union.inputs.iter().map(|input| with_types(input, &types)).collect::<Result<_>>()?;
    TypeCoercionRewriter::coerce_union(Union::try_new_with_loose_types(inputs)?)
}

fn exact_window(call: &mut WindowFunction, schema: &DFSchema) -> Result<()> {
    // The default of `lag` and `lead`.
    if let (WindowFunctionDefinition::WindowUDF(_), [value, _, default]) = (&call.fun, &mut call.params.args[..]) {
        choose_among(vec![value, default], schema)?;
    }
    windows::widen_range(call, schema)?;
    intervals::order_by_length(&mut call.params.order_by, schema);
    // DataFusion has no RANGE over bytes, times of day or differences. With no offsets, GROUPS is the same frame.
    let frame = &mut call.params.window_frame;
    let first_key = call.params.order_by.first().map(|sort| sort.expr.get_type(schema)).transpose()?;
    let has_no_range = |key| is_ours(&key) || matches!(key, DataType::Time64(_) | DataType::Duration(_));
    if frame.units == WindowFrameUnits::Range && first_key.is_some_and(has_no_range) {
        frame.units = WindowFrameUnits::Groups;
    }
    Ok(())
}
