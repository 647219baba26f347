//! Refuses a query that sets a constant limit on a block or time column past the watermark.
//!
//! Each side of a comparison is traced down the plan. If one side is a steadily rising or falling function of a block
//! or time column and the other is constant, the function is evaluated at W and just after it.

mod spelling;

use super::lineage::{self, Scope, Source};
use super::{coercion::is_constant, times::text_of, times::unit_of};
use crate::QueryError;
use crate::exact::{arithmetic::Operation, function::Exact, time::Clock};
use crate::tables::{chain::ChainTable, series::Series};
use corvid::{Height, Millis};
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::default_table_source::source_as_provider;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::unicode::expr_fn::left as left_fn;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, binary_expr, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use spelling::Spelling;

/// Far enough above any block, and any time in milliseconds, to show which way a function goes: about 35 years.
const FAR: i64 = 1 << 40;
/// The most alternatives traced through one expression, since those of its operands multiply.
const MAX_COMBINATIONS: usize = 4096;
/// These give values of their first argument. A correlated lookup is planned as one of the last two.
const PICKERS: [&str; 6] = ["min", "max", "mode", "percentile_disc", "first_value", "array_agg"];

/// The last block that is certified, and its time.
#[derive(Clone, Copy)]
pub(crate) struct Horizon {
    pub block: Height,
    pub time: Millis,
}

/// One thing that a value may come from.
#[derive(Clone)]
enum Origin {
    Constant(Expr),
    /// What the value is at the horizon, just past it, and far past it.
    Chain(Box<[Expr; 3]>),
    /// The same for a month or an hour, which comes round again, and so is a limit only together with the year.
    Cycle(Box<[Expr; 3]>),
}

pub(crate) struct Checker {
    horizon: Horizon,
    simplifier: ExprSimplifier,
}

impl Checker {
    pub fn new(horizon: Horizon, context: SimplifyContext) -> Self {
        Self { horizon, simplifier: ExprSimplifier::new(context) }
    }

    pub fn check(&self, plan: &LogicalPlan, outer: &[&LogicalPlan]) -> Result<()> {
        plan.inputs().into_iter().try_for_each(|input| self.check(input, outer))?;
        let scope = [&plan.inputs(), outer].concat();
        if let LogicalPlan::Join(join) = plan {
            for (left, right) in &join.on {
                self.check_pair(&self.origins(left, &[&join.left]), Operator::Eq, || {
                    self.origins(right, &[&join.right])
                })?;
            }
        }
        plan.apply_subqueries(|subquery| {
            subquery.inputs().into_iter().try_for_each(|input| self.check(input, &scope))?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        plan.apply_expressions(|expr| self.check_expr(expr, false, &scope)).map(drop)
    }

    fn check_expr(&self, expr: &Expr, negated: bool, scope: &Scope) -> Result<TreeNodeRecursion> {
        let check = |left: &Expr, operator: Operator, negated: bool, right: &dyn Fn() -> Vec<Origin>| {
            let operator = if negated { operator.negate() } else { Some(operator) };
            operator.map_or(Ok(()), |operator| self.check_pair(&self.origins(left, scope), operator, right))
        };
        let of = |expr| self.origins(expr, scope);
        match expr {
            Expr::Not(inner) | Expr::IsFalse(inner) | Expr::IsNotTrue(inner) => {
                return self.check_expr(inner, !negated, scope);
            }
            Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => {
                return expr.apply_children(|child| self.check_expr(child, negated, scope));
            }
            Expr::BinaryExpr(binary) => check(&binary.left, binary.op, negated, &|| of(&binary.right))?,
            Expr::Between(between) => {
                check(&between.expr, Operator::GtEq, negated != between.negated, &|| of(&between.low))?;
                check(&between.expr, Operator::LtEq, negated != between.negated, &|| of(&between.high))?;
            }
            Expr::InList(list) => {
                check(&list.expr, Operator::Eq, negated != list.negated, &|| list.list.iter().flat_map(of).collect())?
            }
            Expr::Case(case) if let Some(subject) = &case.expr => check(subject, Operator::Eq, false, &|| {
                case.when_then_expr.iter().flat_map(|(when, _)| of(when)).collect()
            })?,
            Expr::ScalarFunction(call) if let ("array_has", [list, item]) = (call.name(), &call.args[..]) => {
                let items = || of(list).into_iter().flat_map(|list| self.items(list)).collect();
                check(item, Operator::Eq, negated, &items)?
            }
            Expr::Like(like) if let Some(prefix) = text_of(&like.pattern).and_then(spelling::prefix_of) => {
                let start = left_fn((*like.expr).clone(), lit(prefix.chars().count() as i64));
                check(&start, Operator::Eq, negated != like.negated, &|| vec![Origin::Constant(lit(prefix))])?
            }
            Expr::InSubquery(test) => {
                check(&test.expr, Operator::Eq, negated != test.negated, &|| self.column(&test.subquery.subquery, 0))?
            }
            Expr::SetComparison(test) => {
                check(&test.expr, test.op, negated, &|| self.column(&test.subquery.subquery, 0))?
            }
            _ => {}
        }
        expr.apply_children(|child| self.check_expr(child, false, scope))
    }

    fn check_pair(&self, left: &[Origin], operator: Operator, right: impl Fn() -> Vec<Origin>) -> Result<()> {
        let Some(swapped) = operator.swap().filter(|_| !left.is_empty()) else { return Ok(()) };
        let right = right();
        for (columns, operator, constants) in [(left, operator, &right[..]), (&right, swapped, left)] {
            let constants = || {
                constants
                    .iter()
                    .filter_map(|origin| if let Origin::Constant(value) = origin { Some(value) } else { None })
            };
            for column in columns {
                if let Origin::Chain(probes) = column
                    && self.reaches_past(probes, operator, constants())
                {
                    let Horizon { block, time } = self.horizon;
                    let time = crate::bound::timestamp(time).unwrap_or_default();
                    return Err(QueryError::PastWatermark(format!(
                        "the query sets a limit past the watermark, block {block} at {time}: \
                         lower it, ask later, or ask for provisional data"
                    ))
                    .into());
                }
            }
        }
        Ok(())
    }

    /// An upper limit may not admit the first value past the horizon, and a lower one must admit the last within it.
    fn reaches_past<'a>(
        &self,
        probes: &[Expr; 3],
        operator: Operator,
        constants: impl Iterator<Item = &'a Expr>,
    ) -> bool {
        use Operator::*;
        let mut constants = constants.peekable();
        if constants.peek().is_none() {
            return false;
        }
        if let Some(spelling) = Spelling::of(&probes[1], |part| self.fold(part.clone())) {
            let is_past =
                |constant: &Expr| text_of(&self.fold(constant.clone())).is_some_and(|text| spelling.is_past(text));
            return matches!(operator, Eq | IsNotDistinctFrom) && constants.any(is_past);
        }
        let [last, next, far] = probes.each_ref().map(|probe| self.fold(probe.clone()));
        let falls = self.holds(&far, Lt, &last) == Some(true);
        let (below, at_most) = if falls { (Gt, GtEq) } else { (Lt, LtEq) };
        constants.any(|constant| match if falls { operator.swap() } else { Some(operator) } {
            Some(Lt) => self.holds(&next, below, constant) == Some(true),
            Some(LtEq | Eq | IsNotDistinctFrom) => self.holds(&next, at_most, constant) == Some(true),
            Some(Gt) => self.holds(&last, at_most, constant) == Some(true),
            Some(GtEq) => self.holds(&last, below, constant) == Some(true),
            _ => false,
        })
    }

    /// What cannot be evaluated stays as it is, and fails the query when it runs.
    fn fold(&self, expr: Expr) -> Expr {
        let coerced = self.simplifier.coerce(expr.clone(), &DFSchema::empty());
        coerced.and_then(|expr| self.simplifier.simplify(expr)).unwrap_or(expr)
    }

    fn holds(&self, left: &Expr, operator: Operator, right: &Expr) -> Option<bool> {
        if let (
            Expr::Literal(ScalarValue::Int64(Some(a)), _),
            Operator::LtEq,
            Expr::Literal(ScalarValue::Int64(Some(b)), _),
        ) = (left, operator, right)
        {
            // The case of a long IN list.
            return Some(a <= b);
        }
        let (mut left, mut right) = (left.clone(), right.clone());
        super::coercion::compare(vec![&mut left, &mut right], &DFSchema::empty()).ok()?;
        match self.fold(binary_expr(left, operator, right)) {
            Expr::Literal(ScalarValue::Boolean(holds), _) => holds,
            _ => None,
        }
    }

    fn origins(&self, expr: &Expr, scope: &Scope) -> Vec<Origin> {
        match expr {
            _ if is_constant(expr) => vec![Origin::Constant(expr.clone().unalias())],
            Expr::Alias(alias) => self.origins(&alias.expr, scope),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                self.of_sources(lineage::of_column(column, scope))
            }
            Expr::ScalarSubquery(subquery) => self.column(&subquery.subquery, 0),
            Expr::AggregateFunction(call) if PICKERS.contains(&call.func.name()) => {
                call.params.args.iter().take(1).flat_map(|arg| self.origins(arg, scope)).collect()
            }
            _ if let Some((Exact::Only, [list])) = Exact::of(expr) => self.origins(list, scope),
            Expr::BinaryExpr(_) | Expr::Cast(_) | Expr::TryCast(_) | Expr::ScalarFunction(_) => {
                self.computed(expr, scope)
            }
            _ => Vec::new(),
        }
    }

    /// The origins of an expression with operands, for each combination of theirs.
    fn computed(&self, expr: &Expr, scope: &Scope) -> Vec<Origin> {
        let mut combinations = vec![Vec::new()];
        let traced = expr.apply_children(|operand| {
            let origins = self.origins(operand, scope);
            let extend = |known: &Vec<Origin>| {
                origins.iter().map(|next| [&known[..], std::slice::from_ref(next)].concat()).collect::<Vec<_>>()
            };
            combinations = combinations.iter().flat_map(extend).take(MAX_COMBINATIONS).collect();
            Ok(TreeNodeRecursion::Continue)
        });
        // The shared column of a full join.
        let is_coalesce = is_call(expr, "coalesce");
        let origin = |operands: Vec<Origin>| {
            let with = |probe: usize| {
                let mut operands = operands.iter().map(|operand| match operand {
                    Origin::Constant(value) => value.clone(),
                    Origin::Chain(probes) | Origin::Cycle(probes) => probes[probe].clone(),
                });
                let replace = |old| Ok(datafusion::common::tree_node::Transformed::yes(operands.next().unwrap_or(old)));
                expr.clone().map_children(replace).ok().map(|replaced| replaced.data)
            };
            let probes = || Some(Box::new([with(0)?, with(1)?, with(2)?]));
            let has_cycle = operands.iter().any(|operand| matches!(operand, Origin::Cycle(_)));
            let mut varying = (0..operands.len()).filter(|&nth| matches!(operands[nth], Origin::Chain(_)));
            match (varying.next(), varying.next()) {
                _ if expr.is_volatile_node() => None,
                (None, _) if has_cycle => probes().map(Origin::Cycle),
                (None, _) => Some(Origin::Constant(with(0)?)),
                (Some(nth), other) if is_steady(expr, nth) && (other.is_none() || is_coalesce) => {
                    probes().map(Origin::Chain)
                }
                (Some(_), None) if is_call(expr, "date_part") => probes().map(Origin::Cycle),
                _ => None,
            }
        };
        traced.map_or_else(|_| Vec::new(), |_| combinations.into_iter().filter_map(origin).collect())
    }

    /// The items of a constant list, or else the origin itself.
    fn items(&self, origin: Origin) -> Vec<Origin> {
        let Origin::Constant(constant) = &origin else { return vec![origin] };
        let Expr::Literal(ScalarValue::List(list), _) = self.fold(constant.clone()) else { return vec![origin] };
        let item = |nth| ScalarValue::try_from_array(list.values(), nth).ok();
        (0..list.values().len()).filter_map(item).map(|item| Origin::Constant(lit(item))).collect()
    }

    /// The origins of one of a plan's output columns.
    fn column(&self, plan: &LogicalPlan, index: usize) -> Vec<Origin> {
        self.of_sources(lineage::of_output(plan, index))
    }

    fn of_sources(&self, sources: Vec<Source>) -> Vec<Origin> {
        let origins = |source| match source {
            Source::Computed(expr, step) => self.origins(expr, &step.inputs()),
            Source::Given(step, index) => self.given(step, index),
        };
        sources.into_iter().flat_map(origins).collect()
    }

    fn given(&self, plan: &LogicalPlan, index: usize) -> Vec<Origin> {
        match plan {
            LogicalPlan::Unnest(unnest) => {
                let origins = unnest.dependency_indices.get(index).map(|&source| self.column(&unnest.input, source));
                origins.into_iter().flatten().flat_map(|origin| self.items(origin)).collect()
            }
            LogicalPlan::TableScan(scan) => {
                let Ok(table) = source_as_provider(&scan.source) else { return Vec::new() };
                if let Some(series) = table.downcast_ref::<Series>() {
                    return series.ends.iter().cloned().map(Origin::Constant).collect();
                }
                let is_chain = table.downcast_ref::<ChainTable>().is_some();
                let (block, time) = (self.horizon.block as i64, self.horizon.time as i64);
                let moment = |step: i64| {
                    lit(ScalarValue::TimestampMicrosecond(Some((time + step).saturating_mul(1000)), Some("UTC".into())))
                };
                let field = plan.schema().field(index);
                let probes = match field.name().as_str() {
                    "block" if is_chain => [0, 1, FAR].map(|step| lit(block + step)),
                    _ if is_chain && field.data_type().is_temporal() => [0, 1, FAR].map(moment),
                    _ => return Vec::new(),
                };
                vec![Origin::Chain(Box::new(probes))]
            }
            _ => Vec::new(),
        }
    }
}

fn is_call(expr: &Expr, name: &str) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == name)
}

/// Whether `expr` only rises, or only falls, as its `nth` operand rises, or else has a [`Spelling`].
fn is_steady(expr: &Expr, nth: usize) -> bool {
    use Operation::*;
    let keeps_order = |to: &DataType| {
        use DataType::*;
        to.is_numeric() || to.is_string() || matches!(to, &crate::NUMERIC | Date32 | Date64 | Timestamp(..))
    };
    match (expr, Exact::of(expr)) {
        (_, Some((Exact::Apply(Add | Subtract | Multiply), _))) => true,
        (_, Some((Exact::Apply(Divide | Div | Round | Trunc | Floor | Ceil | Abs), _))) => nth == 0,
        (_, Some((Exact::Cast(to) | Exact::TryCast(to), _))) => keeps_order(to),
        (_, Some((Exact::Time(Clock::WithinMinute), _))) => false,
        (_, Some((Exact::Time(_) | Exact::Nullable | Exact::Finite | Exact::RoundFloat, _))) => true,
        (Expr::Cast(cast), _) => keeps_order(cast.field.data_type()),
        (Expr::TryCast(cast), _) => keeps_order(cast.field.data_type()),
        (Expr::BinaryExpr(binary), _) => matches!(binary.op, Operator::Plus | Operator::Minus | Operator::Multiply),
        (Expr::ScalarFunction(call), _) => match (call.name(), &call.args[..]) {
            // A difference of times has no larger part than its days.
            ("date_part", [part, of]) if matches!(Exact::of(of), Some((Exact::Time(Clock::Split), _))) => {
                unit_of(part).is_some_and(|part| ["day", "days"].contains(&&*part))
            }
            ("date_part", [part, _]) => unit_of(part).is_some_and(|part| ["year", "isoyear"].contains(&&*part)),
            ("to_char", [_, format]) => text_of(format).is_some_and(spelling::has_year),
            ("substr", [_, start, ..]) => nth == 0 && *start == lit(1i64),
            ("left" | "make_date" | "nullif", _) => nth == 0,
            (name, _) => {
                matches!(name, "date_trunc" | "date_bin" | "to_unixtime" | "to_date" | "to_local_time" | "coalesce")
            }
        },
        _ => false,
    }
}
