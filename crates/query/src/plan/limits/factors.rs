//! Takes out data that all operands are multiples of, so that `least(amount, amount * block / 600)` is judged as
//! `least(1, block / 600)` is. That is not done where a clamp or a condition may stop the position before its end.

use super::forms::{self, Form};
use super::origins::{Origin, Value, constant};
use super::{Scope, Walk};
use crate::exact::{NUMERIC, function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use std::rc::Rc;

/// What stands for a factor: the first that fits its type. It is large, so that rounding moves no end.
const UNITS: [f64; 2] = [1e24, 1e3];

/// A product of columns of data and of something else.
#[derive(Clone, PartialEq)]
pub(super) struct Multiple {
    /// The columns, by their numbers and in order.
    factors: Vec<usize>,
    /// The origins that it has if they are constants. A column itself has none.
    rest: Option<Value>,
}

/// Takes the multiples out of `value`, and gives the one that it is.
pub(super) fn take(value: &mut Value) -> Option<Rc<Multiple>> {
    let taken: Value = value.extract_if(.., |origin| matches!(origin, Origin::Multiple(_))).collect();
    if let [Origin::Multiple(only)] = &taken[..] { Some(only.clone()) } else { None }
}

impl Walk<'_> {
    /// A column of data is the same factor wherever it is named.
    pub(super) fn name_factor(&mut self, column: &mut Value) {
        let is_data = column.contains(&Origin::Data) && column.iter().all(|origin| origin.scan().is_none());
        let own = || is_data.then(|| Rc::new(Multiple { factors: vec![self.factors], rest: None }));
        let multiple = take(column).or_else(own);
        column.extend(multiple.map(Origin::Multiple));
        self.factors += 1;
    }

    /// Walks what is computed only for the rows that meet a condition, which may have ended by the horizon.
    pub(super) fn conditionally<T>(&mut self, applies: bool, walk: impl FnOnce(&mut Self) -> T) -> T {
        let was_conditional = self.is_conditional;
        self.is_conditional |= applies;
        let found = walk(self);
        self.is_conditional = was_conditional;
        found
    }

    /// The origins that `combine` gives to `operands`. If `expr` is a multiple, it also combines their rests.
    pub(super) fn factored(
        &mut self,
        expr: &Expr,
        args: &[&Expr],
        mut operands: Vec<Value>,
        scope: &Scope,
        combine: impl Fn(&mut Self, Vec<Value>) -> Result<Value>,
    ) -> Result<Value> {
        let mut multiples: Vec<_> = operands.iter_mut().map(take).collect();
        let mut product = None;
        if let Some(factors) = self.factors_of(expr, args, &operands, &mut multiples, scope) {
            let rest = |((arg, operand), multiple): ((&&Expr, &Value), Option<Rc<Multiple>>)| match multiple {
                Some(multiple) => multiple.rest.clone().or_else(|| self.unit(&arg.get_type(&scope.schema).ok()?)),
                None => Some(operand.clone()),
            };
            let rests: Option<Vec<_>> = args.iter().zip(&operands).zip(multiples).map(rest).collect();
            if let Some(rests) = rests.filter(|rests| !rests.iter().any(|rest| rest.contains(&Origin::Capped))) {
                let rest = combine(self, rests)?;
                self.count(rest.len())?;
                product = Some(Origin::Multiple(Rc::new(Multiple { factors, rest: Some(rest) })));
            }
        }
        Ok(combine(self, operands)?.into_iter().chain(product).collect())
    }

    /// The factors that can be taken out of `expr`. Of `multiples`, only those that they come from are left.
    fn factors_of(
        &self,
        expr: &Expr,
        args: &[&Expr],
        operands: &[Value],
        multiples: &mut [Option<Rc<Multiple>>],
        scope: &Scope,
    ) -> Option<Vec<usize>> {
        let first = multiples.iter().flatten().next().filter(|_| !self.is_conditional)?.factors.clone();
        if forms::shares_factors(expr) {
            let shares = |(multiple, operand): (&Option<Rc<Multiple>>, &Value)| match multiple {
                Some(multiple) => multiple.factors == first,
                None => constant(operand).is_some_and(|it| self.is_zero(it)),
            };
            return multiples.iter().zip(operands).all(shares).then_some(first);
        }
        let mut factors = Vec::new();
        for (nth, multiple) in multiples.iter_mut().enumerate().filter(|(_, it)| it.is_some()) {
            let scales = |from| forms::is_arithmetic(expr) && matches!(forms::of(expr, nth, &from), Form::Ordered);
            multiple.take_if(|_| !args[nth].get_type(&scope.schema).is_ok_and(scales));
            factors.extend(multiple.iter().flat_map(|it| &it.factors));
        }
        factors.sort_unstable();
        (!factors.is_empty()).then_some(factors)
    }

    fn is_zero(&self, constant: &Expr) -> bool {
        self.fold(constant).is_ok_and(|value| self.zero(&value.data_type()) == Some(value))
    }

    fn unit(&self, to: &DataType) -> Option<Value> {
        let units = UNITS.iter().filter(|_| to.is_numeric() || *to == NUMERIC);
        let unit = units.filter_map(|unit| self.fold(&Exact::Cast(to.clone()).call(vec![lit(*unit)])).ok()).next()?;
        Some(vec![Origin::written([lit(unit)])])
    }
}
