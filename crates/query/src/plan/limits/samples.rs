//! Follows arithmetic on lists and defaults item by item, as if each item had been written in their place.

use super::defaults::reads_clock;
use super::origins::{Axis, OPERAND, Origin, Steps, Value};
use super::rows::{Choice, unlisted};
use super::{Scope, Walk, forms};
use crate::exact::{NUMERIC, function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, col, lit};
use std::rc::Rc;

/// The most ways to combine the operands of one call that are followed. Of more, those of outer rows are.
const MAX_SAMPLES: usize = 512;

/// What a value is for one choice of listed items.
#[derive(Clone, PartialEq)]
pub(super) struct Sample {
    pub choice: Choice,
    pub shape: Shape,
}

#[derive(Clone, PartialEq)]
pub(super) enum Shape {
    Constant(Expr),
    /// A position after these steps, of any form.
    Form(Axis, Steps),
    /// Computed from such a form and from data, as by a product. Only its zero is still known.
    Scaled(Axis, Steps),
    Data,
    /// It may end anywhere.
    Unknown,
}

impl From<Shape> for Sample {
    fn from(shape: Shape) -> Self {
        Self { shape, choice: Choice::default() }
    }
}

impl Sample {
    /// What is left of it after a call that cannot be evaluated.
    fn scaled(&self) -> Option<Self> {
        let shape = match self.shape.clone() {
            Shape::Form(axis, steps) | Shape::Scaled(axis, steps) => Shape::Scaled(axis, steps),
            Shape::Unknown => Shape::Unknown,
            Shape::Constant(_) | Shape::Data => return None,
        };
        Some(Self { shape, choice: self.choice.clone() })
    }
}

impl Walk<'_> {
    pub(super) fn samples(&self, value: &Value) -> Vec<Sample> {
        let mut samples = self.all_samples(value);
        if samples.len() > MAX_SAMPLES {
            samples.retain(|sample| self.is_outer(sample));
        }
        distinct(samples)
    }

    pub(super) fn all_samples(&self, value: &Value) -> Vec<Sample> {
        let is_sampled = value.iter().any(Origin::is_sample);
        let mut samples = Vec::new();
        for origin in value {
            match if let Origin::Default { written, .. } = origin { written } else { origin } {
                Origin::Sample(sample) => samples.push(Sample::clone(sample)),
                Origin::Plain { steps, .. } | Origin::Written { steps, .. }
                    if steps.iter().any(|step| reads_clock(step)) => {}
                Origin::Written { items, .. } if items.iter().all(reads_clock) => {}
                Origin::Plain { axis, steps, .. } => samples.push(Shape::Form(*axis, steps.clone()).into()),
                Origin::Written { items, steps, .. } if value.len() == 1 && items.len() == 1 && steps.is_empty() => {
                    samples.push(Shape::Constant(items[0].clone()).into());
                }
                Origin::Written { items, steps, choices, .. } => match self.written(items, steps).ok().flatten() {
                    None => samples.push(Shape::Unknown.into()),
                    Some(items) => samples.extend(items.into_iter().enumerate().map(|(nth, item)| Sample {
                        choice: choices.get(nth).cloned().unwrap_or_default(),
                        shape: Shape::Constant(lit(item)),
                    })),
                },
                Origin::Generated if !is_sampled => samples.push(Shape::Unknown.into()),
                Origin::Derived if !is_sampled => samples.push(Shape::Data.into()),
                Origin::Data => samples.push(Shape::Data.into()),
                _ => {}
            }
        }
        samples.extend(samples.is_empty().then(|| Shape::Data.into()));
        samples
    }

    /// One of the forms that `value` may be of a position.
    pub(super) fn first_form(&self, value: &Value) -> Option<(Axis, Steps)> {
        value.iter().find_map(Origin::scan)?;
        let form =
            |sample: Sample| if let Shape::Form(axis, steps) = sample.shape { Some((axis, steps)) } else { None };
        self.all_samples(value).into_iter().find_map(form)
    }

    /// The samples of `call`, whose operands are `args`.
    pub(super) fn sampled(&self, call: &Expr, args: &[&Expr], operands: &[Value], scope: &Scope) -> Result<Value> {
        let mut sides = Vec::new();
        for (arg, operand) in args.iter().zip(operands) {
            let mut samples = self.samples(operand);
            // Data that is added is taken to move nothing.
            for sample in samples.iter_mut().filter(|it| it.shape == Shape::Data && forms::is_additive(call)) {
                let zero = arg.get_type(&scope.schema).ok().and_then(|data_type| self.zero(&data_type));
                sample.shape = zero.map_or(Shape::Data, |zero| Shape::Constant(lit(zero)));
            }
            sides.push(samples);
        }
        let Some(ways) = ways(&sides).or_else(|| {
            sides.iter_mut().for_each(|side| side.retain(|sample| self.is_outer(sample)));
            ways(&sides)
        }) else {
            return Ok(vec![unknown()]);
        };
        let mut samples = Vec::new();
        for (shapes, choice) in ways {
            let mut constants =
                shapes.iter().map(|it| if let Shape::Constant(it) = it { it.clone() } else { col(OPERAND) });
            let step = call.clone().map_children(|arg| Ok(Transformed::yes(constants.next().unwrap_or(arg))))?.data;
            let varying: Vec<_> = shapes.iter().filter(|it| !matches!(it, Shape::Constant(_))).collect();
            let shape = match varying[..] {
                // No row has items that cannot be computed with each other.
                [] => self.fold(&step).map_or(Shape::Data, |value| Shape::Constant(lit(value))),
                [Shape::Form(axis, steps)] => Shape::Form(*axis, [&steps[..], &[Rc::new(step)]].concat()),
                [Shape::Form(..), Shape::Form(..)] if forms::is_difference(call) => Shape::Data,
                _ => {
                    let each = varying.into_iter().map(|shape| Sample { shape: shape.clone(), choice: choice.clone() });
                    samples.extend(each.filter_map(|sample| sample.scaled()));
                    Shape::Data
                }
            };
            samples.push(if shape == Shape::Data { shape.into() } else { Sample { shape, choice } });
        }
        Ok(origins(distinct(samples)))
    }

    /// The samples of a `part` such as the month. It counts as what it is at the horizon, so `year * 12 + month` does too.
    pub(super) fn cyclic_parts(&self, operand: &Value, part: &Rc<Expr>) -> Value {
        let at_horizon = |origin: &Origin| {
            let Origin::Plain { axis, steps, .. } = origin else { return None };
            self.at_horizon(*axis, &[steps, std::slice::from_ref(part)].concat())
        };
        origins(operand.iter().filter_map(at_horizon).map(|value| Shape::Constant(lit(value)).into()))
    }

    /// The samples of the aggregate `name` of `operand`, whose type is `result`.
    pub(super) fn totalled(&self, name: &str, operand: &Value, result: Option<DataType>) -> Value {
        // It lies among the values.
        let is_mean = matches!(name, "avg" | "percentile_cont");
        let (mut samples, mut items) = (Vec::new(), Vec::new());
        for mut sample in self.samples(operand) {
            match (&mut sample.shape, &result) {
                (Shape::Form(_, steps), Some(to)) if is_mean => {
                    steps.extend(conversion(to));
                    samples.push(sample);
                }
                (Shape::Constant(item), _) if sample.choice.is_listed() => items.push(item.clone()),
                _ => samples.extend(sample.scaled()),
            }
        }
        if !items.is_empty() && (is_mean || name == "sum") {
            match result.and_then(|to| self.totals(&items, &to, !is_mean)) {
                Some(totals) => samples.extend(totals.into_iter().map(|total| Shape::Constant(lit(total)).into())),
                None => samples.push(Shape::Unknown.into()),
            }
        }
        [unlisted(origins(distinct(samples))), vec![data()]].concat()
    }

    /// `items` as values of a type. If it `adds` them, their running totals too: the lengths of periods add up to their ends.
    fn totals(&self, items: &[Expr], to: &DataType, adds: bool) -> Option<Vec<ScalarValue>> {
        let converted = |items: &[Expr], to| self.written(items, &Vec::from_iter(conversion(to))).ok().flatten();
        let addable = if to.is_temporal() { to } else { &DataType::Float64 };
        let mut totals: Vec<ScalarValue> = Vec::new();
        let mut items = converted(items, addable)?;
        items.retain(|item| !item.is_null());
        for item in items.iter().filter(|_| adds) {
            totals.push(totals.last().map_or(Ok(item.clone()), |total| total.add_checked(item)).ok()?);
        }
        // Only so many are followed, and the last totals are the latest ends.
        let all: Vec<_> = items.into_iter().chain(totals).rev().take(MAX_SAMPLES / 2).map(lit).collect();
        if all.is_empty() { Some(Vec::new()) } else { converted(&all, to) }
    }

    pub(super) fn zero(&self, data_type: &DataType) -> Option<ScalarValue> {
        match data_type {
            _ if *data_type == NUMERIC => self.fold(&Exact::Cast(NUMERIC).call(vec![lit(0i64)])).ok(),
            DataType::Date32 | DataType::Timestamp(..) => None,
            _ => ScalarValue::new_zero(data_type).ok(),
        }
    }
}

/// The step that makes a number one of this type.
fn conversion(to: &DataType) -> Option<Rc<Expr>> {
    (!to.is_temporal()).then(|| Rc::new(Exact::Cast(to.clone()).call(vec![col(OPERAND)])))
}

/// Each way to take one sample of each side, unless there are too many.
fn ways(sides: &[Vec<Sample>]) -> Option<Vec<(Vec<Shape>, Choice)>> {
    sides.iter().try_fold(vec![(Vec::new(), Choice::default())], |ways, samples| {
        let longer = ways.iter().flat_map(|(shapes, choice)| {
            samples.iter().filter_map(move |next| {
                let choice = choice.and(&next.choice)?;
                Some(([shapes, std::slice::from_ref(&next.shape)].concat(), choice))
            })
        });
        Some(longer.take(MAX_SAMPLES + 1).collect::<Vec<_>>()).filter(|ways| ways.len() <= MAX_SAMPLES)
    })
}

pub(super) fn origins(samples: impl IntoIterator<Item = Sample>) -> Value {
    samples.into_iter().map(|sample| Origin::Sample(Rc::new(sample))).collect()
}

/// What a step of a recursion hands to the next. Its samples would differ each time.
pub(super) fn repeated(origin: Origin) -> Option<Origin> {
    match &origin {
        Origin::Sample(sample) if matches!(sample.shape, Shape::Constant(_) | Shape::Unknown) => Some(unknown()),
        Origin::Sample(_) | Origin::Length(_) => None,
        _ => Some(origin),
    }
}

/// The numbers from 1 to `last`, as values of a type.
pub(super) fn counted(last: usize, to: &DataType) -> Option<Origin> {
    let last = ScalarValue::from(last as u64).cast_to(to).ok().filter(|_| last > 0)?;
    let mut sample = Sample::from(Shape::Constant(lit(last)));
    sample.choice.has_series = true;
    Some(Origin::Sample(Rc::new(sample)))
}

pub(super) fn data() -> Origin {
    Origin::Sample(Rc::new(Shape::Data.into()))
}

pub(super) fn unknown() -> Origin {
    Origin::Sample(Rc::new(Shape::Unknown.into()))
}

fn distinct(samples: Vec<Sample>) -> Vec<Sample> {
    let mut kept = Vec::new();
    for sample in samples {
        if kept.len() > MAX_SAMPLES {
            return vec![Shape::Unknown.into()];
        }
        kept.extend((!kept.contains(&sample)).then_some(sample));
    }
    kept
}
