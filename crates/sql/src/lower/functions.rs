//! What DataFusion's SQL planner needs in order to accept exact numbers, addresses and hashes.
//!
//! The planner's idea of a type is provisional: it gives a CASE or a UNION the type of its first branch. So functions
//! and operators are only noted here, and [`super::exactness`] picks their final form.

use super::coercion::{self, choose_among, coerce, is_constant, unify};
use super::{floats, texts, times};
use crate::bind::names;
use crate::error::invalid;
use crate::exact::{ADDRESS, HASH, NUMERIC, arithmetic::Operation, function::Exact, is_hex, is_ours, time::INTERVAL};
use crate::supported::{Form, find, types::check_call};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::{DFSchema, ExprSchema, Result, ScalarValue, internal_err};
use datafusion::execution::SessionStateDefaults;
use datafusion::functions::{datetime, math, unicode};
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawBinaryExpr, RawFieldAccessExpr, TypePlanner,
};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, GetFieldAccess, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, TypeSignature, Volatility, cast, lit,
};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, TimezoneInfo};
use std::sync::{Arc, LazyLock};

/// The function that unary minus is parsed into.
pub(crate) const NEGATE: &str = "negate";
/// The function that `AT TIME ZONE` is parsed into.
pub(crate) const TIMEZONE: &str = "timezone";

/// What a computed key or operand is wrapped in, with a number that tells it from others. See [`crate::desugar::twins`].
pub(crate) const NUMBERED: &str = "numbered";
/// The function that `ARRAY[...]` is planned as.
pub(crate) const MAKE_ARRAY: &str = "make_array";

/// These pick one of their arguments, or list them, so all must have one type.
const CHOOSERS: [&str; 5] = ["coalesce", "nullif", "greatest", "least", "make_array"];
/// These count an array's items without reading them.
const COUNTERS: [&str; 2] = ["cardinality", "array_length"];
/// These read an address, a hash or bytes as bytes. All others get the hex text.
pub(super) const BYTE_READERS: [&str; 6] = ["encode", "md5", "sha224", "sha256", "sha384", "sha512"];

/// DataFusion's scalar functions that are supported, and ours, each deferred.
pub fn deferred(functions: Vec<Arc<ScalarUDF>>) -> Vec<Arc<ScalarUDF>> {
    let is_offered = |name: &str| name == MAKE_ARRAY || find(&[Form::Function], name).is_some();
    let offered = functions.into_iter().filter(|function| is_offered(function.name()));
    let offered = offered.map(|function| match function.name() {
        "ceil" => Arc::new(Arc::unwrap_or_clone(function).with_aliases(["ceiling"])),
        _ => function,
    });
    let ours = [Operation::Div, Operation::Fit, Operation::Remainder, Operation::Sign].map(Deferred::Operation);
    let all = offered.map(Deferred::Function).chain(ours).chain([Deferred::Negate, Deferred::Zone, Deferred::Numbered]);
    all.map(|function| Arc::new(function.into())).collect()
}

/// The name that DataFusion has for a function, if `name` is another for it. It would give a call by that name an alias that
/// spells out the arguments with their own aliases, and so doubles at each level of nesting.
pub(crate) fn main_name(name: &str) -> Option<&'static str> {
    static ALL: LazyLock<Vec<Arc<ScalarUDF>>> =
        LazyLock::new(|| deferred(SessionStateDefaults::default_scalar_functions()));
    ALL.iter().find(|function| function.aliases().iter().any(|alias| alias == name)).map(|function| function.name())
}

/// A call whose final form waits for the final types of its arguments.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) enum Deferred {
    Function(Arc<ScalarUDF>),
    Operation(Operation),
    Negate,
    Zone,
    Numbered,
}

impl Deferred {
    fn operation(&self) -> Option<Operation> {
        match self {
            Self::Operation(operation) => Some(*operation),
            Self::Negate | Self::Zone | Self::Numbered => None,
            Self::Function(function) => match function.name() {
                "abs" => Some(Operation::Abs),
                "round" => Some(Operation::Round),
                "trunc" => Some(Operation::Trunc),
                "floor" => Some(Operation::Floor),
                "ceil" => Some(Operation::Ceil),
                "power" => Some(Operation::Power),
                _ => None,
            },
        }
    }

    fn is_arithmetic(&self) -> bool {
        !matches!(self, Self::Function(function) if !is_maths(function.name()))
    }

    /// Refuses arguments that the table of supported SQL does not list.
    pub fn check(&self, args: &[Expr], schema: &dyn ExprSchema) -> Result<()> {
        let (form, name) = match (self, self.name()) {
            (Self::Numbered | Self::Operation(Operation::Fit), _) => return Ok(()),
            (Self::Negate, _) => (Form::Operator, "-"),
            (Self::Operation(it), _) if let Some(operator) = operator_of(*it) => {
                (Form::Operator, &*operator.to_string())
            }
            (_, "make_array") => (Form::Operator, "ARRAY[...]"),
            (_, "substr") => (Form::Function, "substring"),
            (_, name) => (Form::Function, name),
        };
        check_call(form, name, args.iter(), schema)
    }

    pub fn resolve(&self, args: Vec<Expr>, schema: &dyn ExprSchema) -> Result<Expr> {
        let call = self.pick(args, schema)?;
        let is_float = self.is_arithmetic() && call.get_type(schema).is_ok_and(|result| result.is_floating());
        Ok(if is_float { Exact::Finite.call(vec![call]) } else { call })
    }

    fn pick(&self, mut args: Vec<Expr>, schema: &dyn ExprSchema) -> Result<Expr> {
        // Some drivers cast each parameter, also one that names a unit or a format.
        let listed = find(&[Form::Function], self.name());
        for (nth, arg) in args.iter_mut().enumerate() {
            if let Expr::Cast(cast) = arg
                && listed.is_some_and(|row| row.takes_constant(nth))
                && cast.field.data_type().is_string()
                && times::text_of(&cast.expr).is_some()
            {
                *arg = std::mem::take(&mut cast.expr);
            }
        }
        let mut types = args.iter().map(|arg| arg.get_type(schema)).collect::<Result<Vec<_>>>()?;
        if self.is_arithmetic() {
            floats::align(&mut args, &mut types);
        }
        let is_exact = |data_type: &DataType| {
            *data_type == NUMERIC || data_type.is_integer() || data_type.is_decimal() || data_type.is_null()
        };
        let are_exact = types.iter().any(is_exact) && types.iter().all(|arg| is_exact(arg) || arg.is_string());
        if let Some(operation) = self.operation().filter(|_| are_exact) {
            return Ok(apply(operation, args, &types));
        }
        match (self, &args[..]) {
            (Self::Numbered, [_, _]) => Ok(args.remove(0)),
            (Self::Negate, [_]) if are_exact => {
                Ok(Exact::Apply(Operation::Subtract).call(vec![lit(0i16), args.remove(0)]))
            }
            (Self::Negate, [_]) if matches!(types[0], DataType::Duration(_)) => {
                Ok(Expr::Negative(times::converted(args.remove(0), &types[0], &INTERVAL)?.into()))
            }
            (Self::Negate, [_]) => Ok(Expr::Negative(Box::new(args.remove(0)))),
            (Self::Function(function), [_]) if function.name() == "octet_length" && is_hex(&types[0]) => {
                let characters = function.call(adapt(function, args, &types, schema)?);
                Ok(cast(characters, DataType::Int64) / lit(2i64) - lit(1i64))
            }
            (Self::Function(function), [_]) if function.name() == "to_timestamp" && !types[0].is_string() => {
                Ok(times::from_seconds(args.remove(0)))
            }
            (Self::Function(function), [_]) if function.name() == "round" && types[0].is_floating() => {
                Ok(Exact::RoundFloat.call(args))
            }
            // DataFusion's divides two logarithms, and so puts that of 1000 below 3.
            (Self::Function(function), [_]) if function.name() == "log" => {
                Self::Function(math::log10()).pick(args, schema)
            }
            (Self::Operation(Operation::Sign), [_]) if types[0].is_floating() => Ok(math::signum().call(args)),
            (Self::Zone, _) => times::in_zone(&args, &types),
            (Self::Function(function), _) if let Some(call) = times::call(function, &args, &types)? => Ok(call),
            (Self::Function(function), _) => texts::call(function, adapt(function, args, &types, schema)?, schema),
            (Self::Operation(operation), [_, _]) if let Some(operator) = operator_of(*operation) => {
                if types.iter().any(DataType::is_floating) {
                    unify(args.iter_mut().collect(), schema)?;
                }
                times::arithmetic(operator, args, &types)
            }
            _ => invalid!("{} takes exact numbers", self.name()),
        }
    }
}

fn is_maths(name: &str) -> bool {
    static MATHS: LazyLock<Vec<Arc<ScalarUDF>>> = LazyLock::new(math::functions);
    MATHS.iter().any(|maths| maths.name() == name)
}

fn operator_of(operation: Operation) -> Option<Operator> {
    match operation {
        Operation::Add => Some(Operator::Plus),
        Operation::Subtract => Some(Operator::Minus),
        Operation::Multiply => Some(Operator::Multiply),
        Operation::Divide => Some(Operator::Divide),
        Operation::Remainder => Some(Operator::Modulo),
        _ => None,
    }
}

/// A quoted operand takes the type of the other, as in PostgreSQL, if it can.
fn apply(operation: Operation, args: Vec<Expr>, types: &[DataType]) -> Expr {
    let operand = |(arg, data_type): (Expr, &DataType)| match &arg {
        Expr::Literal(value, _)
            if let Some(Some(Ok(whole))) = value.try_as_str().map(|text| text.map(str::parse::<i64>)) =>
        {
            lit(whole)
        }
        _ if data_type.is_string() => Exact::Cast(NUMERIC).call(vec![arg]),
        _ => arg,
    };
    Exact::Apply(operation).call(args.into_iter().zip(types).map(operand).collect())
}

/// Converts the arguments that `function` would misread.
fn adapt(function: &ScalarUDF, mut args: Vec<Expr>, types: &[DataType], schema: &dyn ExprSchema) -> Result<Vec<Expr>> {
    let name = function.name();
    if CHOOSERS.contains(&name) {
        choose_among(args.iter_mut().collect(), schema)?;
    } else if !COUNTERS.contains(&name) {
        if name.starts_with("concat") {
            args.iter_mut().zip(types).try_for_each(|(arg, data_type)| floats::as_output(arg, data_type))?;
            args.iter_mut().zip(types).for_each(|(arg, data_type)| times::as_text(arg, data_type));
        }
        for (arg, _) in args.iter_mut().zip(types).filter(|(_, data_type)| is_ours(data_type)) {
            let wanted = if BYTE_READERS.contains(&name) {
                DataType::Binary
            } else if is_maths(name) {
                DataType::Float64
            } else {
                DataType::Utf8
            };
            coerce(arg, &wanted, schema)?;
        }
    }
    Ok(args)
}

impl ScalarUDFImpl for Deferred {
    fn name(&self) -> &str {
        match self {
            Self::Function(function) => function.name(),
            Self::Operation(operation) => operation.name(),
            Self::Negate => NEGATE,
            Self::Zone => TIMEZONE,
            Self::Numbered => NUMBERED,
        }
    }

    /// A client sees no number.
    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        Ok(match (self, args) {
            (Self::Numbered, [value, Expr::Literal(nth, _)]) => {
                names::numbered(&value.schema_name().to_string(), nth).value
            }
            _ => format!(
                "{}({})",
                self.name(),
                args.iter().map(|arg| arg.schema_name().to_string()).collect::<Vec<_>>().join(",")
            ),
        })
    }

    fn aliases(&self) -> &[String] {
        if let Self::Function(function) = self { function.aliases() } else { &[] }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| {
            Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], Volatility::Immutable)
        });
        match self {
            Self::Function(function) if function.signature().volatility != Volatility::Immutable => {
                function.signature()
            }
            _ => &ANY,
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} comes from its fields", self.name())
    }

    /// That of the call which arguments of these types would resolve to.
    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        crate::stop::check()?;
        let stand_in = |(field, value): (&FieldRef, &Option<&ScalarValue>)| match value {
            Some(value) => Ok(lit((*value).clone())),
            None => ScalarValue::try_from(field.data_type()).map(|null| cast(lit(null), field.data_type().clone())),
        };
        let args = call.arg_fields.iter().zip(call.scalar_arguments).map(stand_in).collect::<Result<_>>()?;
        let schema = DFSchema::empty();
        Ok(Arc::new(Field::new(self.name(), self.resolve(args, &schema)?.get_type(&schema)?, true)))
    }

    /// The arguments of a table function are evaluated while the statement is still being planned.
    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.check(&args, context.schema().as_ref())?;
        self.resolve(args, context.schema().as_ref()).map(ExprSimplifyResult::Simplified)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        invalid!("{} cannot be used here", self.name())
    }
}

/// Plans operators and type names.
#[derive(Debug)]
pub struct ExactPlanner;

fn defer(function: Deferred, args: Vec<Expr>) -> Expr {
    ScalarUDF::from(function).call(args)
}

/// The planner needs operands of our types converted at once, after which the types that they had are not known.
fn check_before_conversion(raw: &RawBinaryExpr, schema: &DFSchema) -> Result<()> {
    let operands = [&raw.left, &raw.right];
    let name = if raw.op == BinaryOperator::Spaceship { "IS DISTINCT FROM".into() } else { raw.op.to_string() };
    match operands.iter().any(|operand| operand.get_type(schema).is_ok_and(|it| is_ours(&it))) {
        true => check_call(Form::Operator, &name, operands.into_iter(), schema),
        false => Ok(()),
    }
}

impl ExprPlanner for ExactPlanner {
    fn plan_binary_op(&self, mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::*;
        let operation = match raw.op {
            Plus => Operation::Add,
            Minus => Operation::Subtract,
            Multiply => Operation::Multiply,
            Divide => Operation::Divide,
            Modulo => Operation::Remainder,
            And | Or => return Ok(PlannerResult::Original(raw)),
            _ => {
                // A name that only an enclosing query or a later step can resolve has no type yet.
                if raw.left.get_type(schema).is_ok() && raw.right.get_type(schema).is_ok() {
                    check_before_conversion(&raw, schema)?;
                    match raw.op {
                        Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship => {
                            coercion::compare(vec![&mut raw.left, &mut raw.right], schema)?
                        }
                        PGExp => {}
                        _ => coercion::as_text(vec![&mut raw.left, &mut raw.right], schema)?,
                    }
                }
                return Ok(PlannerResult::Original(raw));
            }
        };
        Ok(PlannerResult::Planned(defer(Deferred::Operation(operation), vec![raw.left, raw.right])))
    }

    fn plan_substring(&self, args: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        Ok(PlannerResult::Planned(defer(Deferred::Function(unicode::substr()), args)))
    }

    fn plan_extract(&self, args: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        Ok(PlannerResult::Planned(defer(Deferred::Function(datetime::date_part()), args)))
    }

    fn plan_position(&self, args: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        Ok(PlannerResult::Planned(defer(Deferred::Function(unicode::strpos()), args)))
    }

    fn plan_array_literal(&self, items: Vec<Expr>, _: &DFSchema) -> Result<PlannerResult<Vec<Expr>>> {
        let make_array = datafusion::functions_nested::make_array::make_array_udf();
        Ok(PlannerResult::Planned(defer(Deferred::Function(make_array), items)))
    }

    /// DataFusion would make `nth_value` of `(array_agg(x))[n]`, which ignores `DISTINCT`.
    fn plan_field_access(&self, raw: RawFieldAccessExpr, _: &DFSchema) -> Result<PlannerResult<RawFieldAccessExpr>> {
        Ok(match raw.field_access {
            GetFieldAccess::ListIndex { key } => PlannerResult::Planned(array_element(raw.expr, *key)),
            _ => PlannerResult::Original(raw),
        })
    }

    /// The fraction in `percentile_cont(0.5)` is a float. `string_agg` joins the text of what it is given.
    fn plan_aggregate(&self, mut raw: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        match (raw.func.name(), &mut raw.args[..]) {
            ("string_agg", [value, ..]) => {
                // A constant's cast is folded, after which nothing shows that it was bytes.
                if value.get_type(&DFSchema::empty()).is_ok_and(|from| is_hex(&from)) {
                    check_call(Form::Aggregate, "string_agg", [&*value, &lit("")].into_iter(), &DFSchema::empty())?;
                }
                *value = cast(value.clone(), DataType::Utf8)
            }
            (name, [_, rest @ ..]) if name.contains("percentile") => {
                for fraction in rest.iter_mut().filter(|arg| is_constant(arg)) {
                    if fraction.get_type(&DFSchema::empty())? == NUMERIC {
                        *fraction = cast(fraction.clone(), DataType::Float64);
                    }
                }
            }
            _ => {}
        }
        Ok(PlannerResult::Original(raw))
    }
}

impl TypePlanner for ExactPlanner {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        let data_type = match sql_type {
            _ if crate::desugar::exact_number_info(sql_type).is_some() => Some(NUMERIC),
            ast::DataType::Custom(name, _) => match name.to_string().to_lowercase().as_str() {
                "address" => Some(ADDRESS),
                "hash" => Some(HASH),
                _ => None,
            },
            // As in PostgreSQL. DataFusion's FLOAT has 32 bits, and its nanoseconds end in 2262.
            ast::DataType::Float(ast::ExactNumberInfo::None | ast::ExactNumberInfo::Precision(25..=53)) => {
                Some(DataType::Float64)
            }
            ast::DataType::CharacterVarying(_) => Some(DataType::Utf8View),
            ast::DataType::Timestamp(_, zone) => {
                let is_zoned = matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone);
                Some(DataType::Timestamp(TimeUnit::Microsecond, is_zoned.then(|| "UTC".into())))
            }
            _ => None,
        };
        Ok(data_type.map(|data_type| Arc::new(Field::new("", data_type, true))))
    }
}
