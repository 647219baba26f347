//! Which listed items go together: those of one row. So a period's start meets only its own end.

use super::origins::{Origin, Value, picked};
use super::samples::{Sample, Shape};
use super::{Walk, factors};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::OnceCell, cmp::Ordering, rc::Rc};

/// A column's outer items are its least and so many of the greatest, of which some may mean "no end".
const GREATEST: usize = 3;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Choice {
    /// The row that is taken of each list.
    rows: BTreeMap<usize, usize>,
    /// It has the end of a series, which stands for all the items before it.
    pub has_series: bool,
    /// It has a bound that `least` or `greatest` sets to a position, and that is judged there.
    pub has_clamp: bool,
}

impl Choice {
    pub fn is_listed(&self) -> bool {
        !self.rows.is_empty()
    }

    /// `None` if they take different rows of one list.
    pub fn and(&self, other: &Self) -> Option<Self> {
        let agrees = other.rows.iter().all(|(list, row)| self.rows.get(list).is_none_or(|own| own == row));
        agrees.then(|| Self {
            rows: self.rows.iter().chain(&other.rows).map(|(list, row)| (*list, *row)).collect(),
            has_series: self.has_series || other.has_series,
            has_clamp: self.has_clamp || other.has_clamp,
        })
    }
}

/// Rows that the query writes out.
#[derive(Default)]
pub(super) struct List {
    columns: Vec<Value>,
    /// The rows that have no column's outer items.
    inner: OnceCell<BTreeSet<usize>>,
    /// The subquery that gives it, which is the same wherever it is repeated.
    subquery: Option<Expr>,
}

/// Visits the choice of each item and each sample.
pub(super) fn each_choice(value: &mut [Origin], mut visit: impl FnMut(&mut Choice)) {
    for origin in value {
        match origin {
            Origin::Written { items, is_series, choices, .. } => {
                let choices = Rc::make_mut(choices);
                choices.resize(items.len(), Choice { has_series: *is_series, ..Choice::default() });
                choices.iter_mut().for_each(&mut visit);
            }
            Origin::Sample(sample) if sample.shape != Shape::Data => visit(&mut Rc::make_mut(sample).choice),
            _ => {}
        }
    }
}

/// Visits the choices of defaults too.
fn with_defaults(value: &mut Value, mut visit: impl FnMut(&mut Choice)) {
    for origin in value {
        let origin = if let Origin::Default { written, .. } = origin { &mut **written } else { origin };
        each_choice(std::slice::from_mut(origin), &mut visit);
    }
}

/// Gives the items that have no row yet the rows of `list`, in their order.
fn number(value: &mut Value, list: usize) {
    let mut rows = 0..;
    each_choice(value, |choice| {
        if !choice.is_listed() {
            choice.rows.extend(rows.next().map(|row| (list, row)));
        }
    });
}

/// The origins of a value of some other row, which goes with any of this one.
pub(super) fn unlisted(mut value: Value) -> Value {
    with_defaults(&mut value, |choice| choice.rows.clear());
    factors::take(&mut value);
    value
}

impl Walk<'_> {
    /// Makes one list of `columns`, each of which has an item for every row.
    pub(super) fn side_by_side(&mut self, mut columns: Vec<&mut Value>) {
        columns.iter_mut().for_each(|column| number(column, self.listed.len()));
        self.listed.push(List { columns: columns.into_iter().map(|it| it.clone()).collect(), ..List::default() });
    }

    /// A column that may be one of several items is the same one wherever it is named.
    pub(super) fn settle(&mut self, column: &mut Value) {
        let loose = |origin: &Origin| match origin {
            Origin::Written { items, choices, .. } if !choices.iter().any(Choice::is_listed) => items.len(),
            Origin::Sample(sample) => usize::from(sample.shape != Shape::Data && !sample.choice.is_listed()),
            _ => 0,
        };
        let has_rows = |origin: &Origin| matches!(origin, Origin::Written { choices, .. } if choices.iter().any(Choice::is_listed));
        let is_loose = |it: &Origin| loose(if let Origin::Default { written, .. } = it { written } else { it }) > 0;
        if column.iter().map(loose).sum::<usize>() > 1 {
            self.side_by_side(vec![column]);
        } else if column.iter().any(has_rows) && column.iter().any(is_loose) {
            // It is either a listed item or the other one, as in `coalesce(lead(start) over ..., end)`.
            let list = self.listed.len();
            with_defaults(column, |choice| _ = choice.rows.insert(list, usize::from(choice.is_listed())));
            self.listed.push(List::default());
        }
    }

    pub(super) fn of_subquery(&mut self, subquery: &Expr, value: Value) -> Value {
        let mut value = picked(unlisted(value));
        if matches!(subquery, Expr::ScalarSubquery(rows) if rows.outer_ref_columns.is_empty()) {
            let known = self.listed.iter().position(|list| list.subquery.as_ref() == Some(subquery));
            number(&mut value, known.unwrap_or(self.listed.len()));
            let list = || List { columns: vec![value.clone()], subquery: Some(subquery.clone()), ..List::default() };
            self.listed.extend(known.is_none().then(list));
        }
        value
    }

    /// Makes one list of the `sides` of a union. One that is a single list hands its rows over, and any other is one row.
    pub(super) fn one_below_another(&mut self, sides: &mut [Vec<Value>]) {
        let (list, mut first) = (self.listed.len(), 0);
        for side in sides.iter_mut() {
            let mut lists = BTreeSet::new();
            for column in side.iter_mut() {
                factors::take(column);
                each_choice(column, |choice| _ = lists.insert(choice.rows.keys().copied().collect::<Vec<_>>()));
            }
            let only = lists.first().filter(|only| lists.len() == 1 && only.len() == 1).map(|only| only[0]);
            let mut last = first;
            for column in side {
                each_choice(column, |choice| {
                    let row = first + only.and_then(|only| choice.rows.remove(&only)).unwrap_or(0);
                    choice.rows.insert(list, row);
                    last = last.max(row);
                });
            }
            only.into_iter().for_each(|only| self.listed[only].columns.clear());
            first = last + 1;
        }
        let width = sides.first().map_or(0, Vec::len);
        let columns = (0..width).map(|nth| sides.iter().flat_map(|side| side[nth].clone()).collect()).collect();
        self.listed.push(List { columns, ..List::default() });
    }

    /// Whether it takes only rows that have some column's outer items. These stand for a list that is too long.
    pub(super) fn is_outer(&self, sample: &Sample) -> bool {
        let inner = |list: usize| self.listed[list].inner.get_or_init(|| self.inner_rows(list));
        sample.choice.rows.iter().all(|(list, row)| !inner(*list).contains(row))
    }

    fn inner_rows(&self, list: usize) -> BTreeSet<usize> {
        let (mut all, mut outer) = (BTreeSet::new(), BTreeSet::new());
        for column in &self.listed[list].columns {
            let mut items = Vec::new();
            for Sample { shape, choice } in self.all_samples(column) {
                let Some(&row) = choice.rows.get(&list) else { continue };
                all.insert(row);
                match shape {
                    Shape::Constant(item) if let Ok(item) = self.fold(&item) => items.push((item, row)),
                    _ => _ = outer.insert(row),
                }
            }
            outer.extend(outermost(items));
        }
        &all - &outer
    }
}

fn outermost(mut items: Vec<(ScalarValue, usize)>) -> impl Iterator<Item = usize> {
    items.retain(|(item, _)| !item.is_null());
    let data_type = items.first().map(|(item, _)| item.data_type());
    if items.iter().all(|(item, _)| Some(item.data_type()) == data_type) {
        items.sort_by(|a, b| a.0.partial_cmp(&b.0).unwrap_or(Ordering::Equal));
        items.dedup_by(|a, b| a.0 == b.0);
        if items.len() > GREATEST {
            items.drain(1..items.len() - GREATEST);
        }
    }
    items.into_iter().map(|(_, row)| row)
}
