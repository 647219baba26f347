//! Keeps the fraction of a quotient wherever PostgreSQL does.
//!
//! `extract`, the roundings and a `sum` of `bigint` give integers here, and `numeric` there. Only `/` can tell.

use super::functions::Deferred;
use super::lineage::{self, Scope, Source};
use crate::exact::{NUMERIC, arithmetic::Operation, function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};

/// The type that PostgreSQL gives to what is an integer here. Where two meet, the later one stands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Width {
    Integer,
    Bigint,
    Numeric,
}

/// If `expr` is a division, makes NUMERIC of each operand that PostgreSQL would. They must be in their exact form.
pub(super) fn widen_operands(expr: &mut Expr, scope: &Scope, schema: &DFSchema) -> Result<()> {
    let Expr::ScalarFunction(call) = expr else { return Ok(()) };
    if call.func.inner().downcast_ref() == Some(&Deferred::Operation(Operation::Divide)) {
        for operand in &mut call.args {
            if operand.get_type(schema)?.is_integer()
                && (Place { scope, is_operand: true }).width(operand) == Width::Numeric
            {
                *operand = Exact::Cast(NUMERIC).call(vec![std::mem::take(operand)]);
            }
        }
    }
    Ok(())
}

/// Where an expression stands.
#[derive(Clone, Copy)]
struct Place<'a> {
    scope: &'a Scope<'a>,
    /// It is written in the operand itself. Any sum then counts, so that `sum(case ... then 1 end) / count(*)` is a share.
    is_operand: bool,
}

impl Place<'_> {
    fn width(self, expr: &Expr) -> Width {
        use Operation::{Ceil, Floor, Round, Sign, Trunc};
        let is_sum = |column: &Column| column.relation.is_none() && column.name.starts_with("sum(");
        match (expr, Exact::of(expr)) {
            (_, Some((Exact::Apply(Round | Trunc | Floor | Ceil | Sign), _))) => Width::Numeric,
            (_, Some((Exact::Apply(_) | Exact::Nullable | Exact::Only, args))) => self.widest(args),
            (_, Some((Exact::Cast(to) | Exact::TryCast(to), _))) => of_type(to),
            (Expr::Cast(cast), _) => of_type(cast.field.data_type()),
            (Expr::Literal(ScalarValue::Int64(Some(value)), _), _) if i32::try_from(*value).is_err() => Width::Bigint,
            (Expr::Literal(..), _) => Width::Integer,
            (Expr::Alias(alias), _) => self.width(&alias.expr),
            (Expr::Case(case), _) => {
                self.widest(case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).map(Box::as_ref))
            }
            // The days between two dates, or an operation on bits.
            (Expr::BinaryExpr(binary), _) if binary.op == Operator::Minus => Width::Integer,
            (Expr::BinaryExpr(binary), _) => self.widest([&*binary.left, &*binary.right]),
            (Expr::Column(column), _) if self.is_operand && is_sum(column) => Width::Numeric,
            (Expr::Column(column) | Expr::OuterReferenceColumn(_, column), _) => {
                of_sources(lineage::of_column(column, self.scope))
            }
            (Expr::ScalarSubquery(value), _) => of_sources(lineage::of_output(&value.subquery, 0)),
            (Expr::ScalarFunction(call), _) => self.of_call(call.name(), &call.args),
            (Expr::AggregateFunction(call), _) => self.of_call(call.func.name(), &call.params.args),
            (Expr::WindowFunction(call), _) => self.of_call(call.fun.name(), &call.params.args),
            _ => Width::Bigint,
        }
    }

    fn of_call(self, name: &str, args: &[Expr]) -> Width {
        match name {
            "sum" if self.widest(args) == Width::Integer => Width::Bigint,
            "sum" | "date_part" | "factorial" => Width::Numeric,
            "coalesce" | "nullif" | "greatest" | "least" | "min" | "max" | "array_agg" => self.widest(args),
            "gcd" | "lcm" | "bit_and" | "bit_or" | "bit_xor" => self.widest(args),
            "mode" | "percentile_disc" | "lag" | "lead" | "first_value" | "last_value" | "nth_value" => {
                self.widest(args.first())
            }
            "character_length" | "strpos" | "ascii" | "ntile" | "grouping" => Width::Integer,
            "octet_length" | "bit_length" | "cardinality" | "array_length" => Width::Integer,
            _ => Width::Bigint,
        }
    }

    fn widest<'a>(self, exprs: impl IntoIterator<Item = &'a Expr>) -> Width {
        exprs.into_iter().map(|expr| self.width(expr)).max().unwrap_or(Width::Integer)
    }
}

fn of_type(data_type: &DataType) -> Width {
    if matches!(data_type, DataType::Int16 | DataType::Int32) { Width::Integer } else { Width::Bigint }
}

fn of_sources(sources: Vec<Source>) -> Width {
    let of_source = |source| match source {
        // The planner casts each cell to the type of its column.
        Source::Computed(Expr::Cast(cell), LogicalPlan::Values(_))
            if matches!(
                cell.expr.get_type(&DFSchema::empty()),
                Ok(DataType::Null | DataType::Int16 | DataType::Int32)
            ) =>
        {
            Width::Integer
        }
        Source::Computed(expr, step) => Place { scope: &step.inputs(), is_operand: false }.width(expr),
        Source::Given(step, index) => of_type(step.schema().field(index).data_type()),
    };
    sources.into_iter().map(of_source).max().unwrap_or(Width::Bigint)
}
