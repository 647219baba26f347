//! The type of each function's result, and what it asks of its arguments.

use super::{Type, Typer, Value};
use crate::bind::names::normalized;
use crate::supported::{Argument, Form, find};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};

pub(super) fn plain(args: &[FunctionArg]) -> impl Iterator<Item = &Expr> {
    args.iter()
        .filter_map(|arg| if let FunctionArg::Unnamed(FunctionArgExpr::Expr(arg)) = arg { Some(arg) } else { None })
}

impl Typer {
    /// `None` for an expression that is no call.
    pub(super) fn written_call(&mut self, expr: &Expr) -> Option<Value> {
        let (name, args): (_, Vec<&Expr>) = match expr {
            Expr::Function(call) => return Some(self.function(call)),
            Expr::AtTimeZone { timestamp, time_zone } => ("timezone", vec![time_zone, timestamp]),
            Expr::Extract { expr, .. } => {
                let time = self.expr(expr);
                return Some(self.call("extract", &[Value::Literal, time]));
            }
            Expr::Ceil { expr, .. } | Expr::Floor { expr, .. } => ("floor", vec![expr]),
            Expr::Position { expr, r#in } => ("strpos", vec![r#in, expr]),
            Expr::Trim { expr, trim_what, .. } => ("trim", [&**expr].into_iter().chain(trim_what.as_deref()).collect()),
            Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let args = [Some(&**expr), substring_from.as_deref(), substring_for.as_deref()];
                (
                    if *shorthand || substring_for.is_some() { "substr" } else { "substring" },
                    args.into_iter().flatten().collect(),
                )
            }
            _ => return None,
        };
        let args = self.each(args);
        Some(self.call(name, &args))
    }

    fn function(&mut self, call: &Function) -> Value {
        let (args, clauses) = match &call.args {
            FunctionArguments::List(list) => (&list.args[..], &list.clauses[..]),
            _ => (&[][..], &[][..]),
        };
        let args = self.each(plain(args));
        let args = [self.each(call.within_group.iter().map(|key| &key.expr)), args].concat();
        call.filter.iter().for_each(|condition| self.expect(condition, &Type::Boolean));
        let name = call.name.0.last().and_then(|name| name.as_ident()).map(normalized).unwrap_or_default();
        let result = self.call(&name, &args);
        for clause in clauses {
            if let FunctionArgumentClause::OrderBy(keys) = clause {
                self.each(keys.iter().map(|key| &key.expr));
            }
        }
        if let Some(WindowType::WindowSpec(window)) = &call.over {
            self.window(window);
        }
        result
    }

    pub(super) fn window(&mut self, window: &WindowSpec) {
        self.each(window.order_by.iter().map(|key| &key.expr).chain(&window.partition_by));
        let frames = window.window_frame.iter().filter(|frame| frame.units != WindowFrameUnits::Range);
        for bound in frames.flat_map(|frame| [&frame.start_bound].into_iter().chain(&frame.end_bound)) {
            if let WindowFrameBound::Preceding(Some(count)) | WindowFrameBound::Following(Some(count)) = bound {
                self.expect(count, &Type::Integer);
            }
        }
    }

    pub(super) fn call(&mut self, name: &str, args: &[Value]) -> Value {
        match (name, args) {
            ("row", _) => return Value::Row(args.into()),
            ("coalesce" | "greatest" | "least", _) => return self.unify(args),
            ("nullif", [first, _]) => {
                let common = self.unify(args);
                return self.type_of(first).filter(|it| !it.is_number()).map_or(common, Value::Typed);
            }
            ("lag" | "lead", [value, count, default]) => {
                self.want(count, &Type::Integer);
                return self.unify(&[value.clone(), default.clone()]);
            }
            ("generate_series", _) if args.iter().all(|arg| self.type_of(arg).is_none()) => return Value::Other,
            ("generate_series" | "date_bin", _) => return self.stepped(name == "date_bin", args),
            ("mod", [left, right]) => return self.arithmetic(&BinaryOperator::Modulo, &[left.clone(), right.clone()]),
            ("power" | "pow", _) if args.iter().any(|arg| self.type_of(arg) == Some(Type::Float)) => {
                return self.unify(args);
            }
            ("min" | "max", [value]) if self.type_of(value).is_none() => self.want(value, &Type::Text),
            ("substring", [_, pattern]) => self.want(pattern, &Type::Text),
            ("round" | "to_timestamp", [number]) | ("percentile_cont" | "percentile_disc", [_, number]) => {
                self.want(number, &Type::Float)
            }
            _ => {}
        }
        let listed =
            find(&[Form::Function, Form::Aggregate, Form::Window], name).into_iter().flat_map(|row| row.signatures);
        let fitting = listed.into_iter().find(|it| it.len() == args.len() || it.ends_with(&[Argument::More]));
        for (arg, wanted) in args.iter().zip(fitting.into_iter().flat_map(|it| it.iter().map(preferred))) {
            if let (None, Some(wanted)) = (self.type_of(arg), wanted) {
                self.want(arg, &wanted);
            }
        }
        result(name, &Vec::from_iter(args.iter().map(|arg| self.type_of(arg)))).into()
    }

    /// Two ends and a step, which may come first.
    fn stepped(&mut self, is_step_first: bool, args: &[Value]) -> Value {
        let (step, ends) = args.split_at(if is_step_first { args.len().min(1) } else { args.len().min(2) });
        let (step, ends) = if is_step_first { (step, ends) } else { (ends, step) };
        let common = match args.iter().filter_map(|arg| self.type_of(arg)).filter(|it| *it < Type::Interval).max() {
            Some(number) if number.is_number() => number,
            Some(Type::Timestamp) => Type::Timestamp,
            _ => Type::Timestamptz,
        };
        ends.iter().for_each(|end| self.want(end, &common));
        step.iter().for_each(|step| self.want(step, if common.is_number() { &common } else { &Type::Interval }));
        Value::Typed(common)
    }
}

/// What an argument with no type becomes. It stays without one where nearly any type will do.
fn preferred(argument: &Argument) -> Option<Type> {
    let types: Vec<_> = match argument {
        Argument::Value(_, kinds) | Argument::Constant(_, kinds) => {
            kinds.iter().copied().filter_map(Type::of_kind).collect()
        }
        Argument::Word(..) => vec![Type::Text],
        Argument::More => Vec::new(),
    };
    match types.iter().max() {
        Some(widest) if *widest != Type::Text && types.contains(&Type::Text) => None,
        // PostgreSQL would take a float, and so lose digits of an amount.
        _ if types.contains(&Type::Numeric) => Some(Type::Numeric),
        widest => widest.cloned(),
    }
}

fn result(name: &str, args: &[Option<Type>]) -> Option<Type> {
    use Type::*;
    let arg = |nth: usize| args.get(nth).cloned().flatten();
    Some(match name {
        "abs" | "min" | "max" | "mode" | "percentile_disc" | "first_value" | "last_value" | "nth_value" | "lag"
        | "lead" => arg(0)?,
        "sum" if arg(0) == Some(Integer) => Bigint,
        "sum" | "avg" | "stddev" | "stddev_samp" | "stddev_pop" | "variance" | "var_samp" | "var_pop" | "sign"
        | "floor" | "ceil" | "ceiling" | "round" | "trunc" | "div" | "power" | "pow" => arg(0)?.max(Numeric),
        "extract" => Numeric,
        "sqrt" | "exp" | "ln" | "log" | "log10" | "date_part" | "percentile_cont" | "percent_rank" | "cume_dist" => {
            Float
        }
        "count" | "row_number" | "rank" | "dense_rank" => Bigint,
        "length" | "char_length" | "character_length" | "octet_length" | "ascii" | "position" | "strpos"
        | "cardinality" | "array_length" | "grouping" | "ntile" => Integer,
        "starts_with" | "regexp_like" | "bool_and" | "bool_or" | "every" => Boolean,
        "date" | "make_date" | "to_date" | "current_date" => Date,
        "timezone" if arg(1) != Some(Timestamp) => Timestamp,
        "date_trunc" if args.len() == 2 && arg(1) == Some(Timestamp) => Timestamp,
        "now" | "current_timestamp" | "to_timestamp" | "timezone" | "date_trunc" => Timestamptz,
        "array_agg" => Array(arg(0)?.into()),
        "regexp_match" => Array(Text.into()),
        "unnest" => match arg(0)? {
            Array(item) => *item,
            _ => return None,
        },
        "lower" | "upper" | "initcap" | "reverse" | "chr" | "left" | "right" | "substr" | "substring" | "lpad"
        | "rpad" | "trim" | "btrim" | "ltrim" | "rtrim" | "replace" | "translate" | "split_part" | "concat"
        | "concat_ws" | "regexp_replace" | "md5" | "sha224" | "sha256" | "sha384" | "sha512" | "encode" | "decode"
        | "to_char" | "array_to_string" | "string_agg" => Text,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::supported::TABLE;

    #[test]
    fn every_supported_function_gives_a_type() {
        let rows = TABLE.iter().filter(|row| [Form::Function, Form::Aggregate, Form::Window].contains(&row.form));
        for &name in rows.flat_map(|row| row.names) {
            let args = [Type::Integer, Type::Array(Type::Text.into())].map(|it| vec![Value::Typed(it); 2]);
            assert!(args.iter().any(|args| matches!(Typer::default().call(name, args), Value::Typed(_))), "{name}");
        }
    }
}
