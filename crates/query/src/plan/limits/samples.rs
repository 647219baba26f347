//! Follows arithmetic on lists and defaults item by item, as if each item had been written in their place.

use super::defaults::reads_clock;
use super::origins::{Axis, OPERAND, Origin, Steps, Value};
use super::{Scope, Walk, forms};
use crate::exact::{NUMERIC, function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, col, lit};
use std::{cmp::Ordering, collections::BTreeMap, rc::Rc};

/// The columns of a `VALUES` of up to so many rows are taken row by row.
const MAX_ROWS: usize = 64;
/// Other lists are taken by their least item and so many of the greatest, of which some may mean "no end".
const GREATEST: usize = 3;
/// The most ways to combine the operands of one call that are followed.
const MAX_SAMPLES: usize = 512;

/// What a value is for one choice of listed items.
#[derive(Clone, PartialEq)]
pub(super) struct Sample {
    pub shape: Shape,
    pub choice: Choice,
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

#[derive(Clone, Default, PartialEq)]
pub(super) struct Choice {
    /// The row that is taken of each `VALUES`.
    rows: BTreeMap<usize, usize>,
    /// It has the end of a series, which stands for all the items before it.
    pub has_series: bool,
}

impl Choice {
    pub fn forget_rows(&mut self) {
        self.rows.clear();
    }

    /// `None` if they take different rows of one list.
    pub fn and(&self, other: &Self) -> Option<Self> {
        let mut rows = self.rows.clone();
        let agrees = other.rows.iter().all(|(list, row)| rows.entry(*list).or_insert(*row) == row);
        agrees.then_some(Self { rows, has_series: self.has_series || other.has_series })
    }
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
        let is_sampled = value.iter().any(Origin::is_sample);
        let (mut samples, mut items) = (Vec::new(), [Vec::new(), Vec::new()]);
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
                Origin::Written { items: written, steps, is_series, list } => {
                    match (self.written(written, steps).ok().flatten(), list) {
                        (None, _) => samples.push(Shape::Unknown.into()),
                        (Some(rows), Some(list)) if rows.len() <= MAX_ROWS => {
                            samples.extend(rows.into_iter().enumerate().map(|(row, item)| Sample {
                                shape: Shape::Constant(lit(item)),
                                choice: Choice { rows: [(*list, row)].into(), has_series: false },
                            }));
                        }
                        (Some(rows), _) => items[usize::from(*is_series)].extend(rows),
                    }
                }
                Origin::Generated if !is_sampled => samples.push(Shape::Unknown.into()),
                Origin::Data | Origin::Derived => samples.push(Shape::Data.into()),
                _ => {}
            }
        }
        for (items, has_series) in items.into_iter().zip([false, true]) {
            let choice = Choice { has_series, ..Choice::default() };
            samples
                .extend(outermost(items).map(|it| Sample { shape: Shape::Constant(lit(it)), choice: choice.clone() }));
        }
        samples.extend(samples.is_empty().then(|| Shape::Data.into()));
        distinct(samples)
    }

    /// The samples of `call`, whose operands are `args`.
    pub(super) fn sampled(&self, call: &Expr, args: &[&Expr], operands: &[Value], scope: &Scope) -> Result<Value> {
        let mut ways = vec![(Vec::new(), Choice::default())];
        for (arg, operand) in args.iter().zip(operands) {
            let mut samples = self.samples(operand);
            // Data that is added is taken to move nothing.
            for sample in samples.iter_mut().filter(|it| it.shape == Shape::Data && forms::is_additive(call)) {
                let zero = arg.get_type(&scope.schema).ok().and_then(|data_type| self.zero(&data_type));
                sample.shape = zero.map_or(Shape::Data, |zero| Shape::Constant(lit(zero)));
            }
            let longer = ways.iter().flat_map(|(shapes, choice): &(Vec<Shape>, Choice)| {
                samples.iter().filter_map(move |next| {
                    let choice = choice.and(&next.choice)?;
                    Some(([shapes, std::slice::from_ref(&next.shape)].concat(), choice))
                })
            });
            ways = longer.take(MAX_SAMPLES + 1).collect();
            if ways.len() > MAX_SAMPLES {
                return Ok(vec![unknown()]);
            }
        }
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

    /// The samples of an aggregate of `operand`. A `mean`, of that type, lies among the values.
    pub(super) fn totalled(&self, operand: &Value, mean: Option<DataType>) -> Value {
        let samples = self.samples(operand).into_iter().filter_map(|mut sample| match (&mut sample.shape, &mean) {
            (Shape::Form(_, steps), Some(to)) => {
                steps.extend((!to.is_temporal()).then(|| Rc::new(Exact::Cast(to.clone()).call(vec![col(OPERAND)]))));
                Some(sample)
            }
            // The lengths of listed periods add up to their ends.
            (Shape::Constant(_), _) if !sample.choice.rows.is_empty() => Some(Shape::Unknown.into()),
            _ => sample.scaled(),
        });
        [origins(distinct(samples.collect())), vec![data()]].concat()
    }

    pub(super) fn zero(&self, data_type: &DataType) -> Option<ScalarValue> {
        match data_type {
            _ if *data_type == NUMERIC => self.fold(&Exact::Cast(NUMERIC).call(vec![lit(0i64)])).ok(),
            DataType::Date32 | DataType::Timestamp(..) => None,
            _ => ScalarValue::new_zero(data_type).ok(),
        }
    }
}

fn origins(samples: impl IntoIterator<Item = Sample>) -> Value {
    samples.into_iter().map(|sample| Origin::Sample(Rc::new(sample))).collect()
}

/// What a step of a recursion hands to the next. Its samples would differ each time.
pub(super) fn repeated(origin: Origin) -> Option<Origin> {
    match &origin {
        Origin::Sample(sample) if matches!(sample.shape, Shape::Constant(_) | Shape::Unknown) => Some(unknown()),
        Origin::Sample(_) => None,
        _ => Some(origin),
    }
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

fn outermost(mut items: Vec<ScalarValue>) -> impl Iterator<Item = ScalarValue> {
    items.retain(|item| !item.is_null());
    let data_type = items.first().map(ScalarValue::data_type);
    if items.iter().all(|item| Some(item.data_type()) == data_type) {
        items.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Ordering::Equal));
        items.dedup();
        if items.len() > GREATEST {
            items.drain(1..items.len() - GREATEST);
        }
    }
    items.into_iter()
}
