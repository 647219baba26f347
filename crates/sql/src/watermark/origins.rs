//! What is known of where a value comes from.

use super::forms::cast_to;
use datafusion::{arrow::datatypes::DataType, logical_expr::Expr};
use std::rc::Rc;

/// The column that stands for the operand of a step.
pub(super) const OPERAND: &str = "operand";

/// Calls, innermost first, whose other operands are constants.
pub(super) type Steps = Vec<Rc<Expr>>;

/// A union or a `CASE` gives a value several origins.
pub(super) type Value = Vec<Origin>;

#[derive(Clone, PartialEq)]
pub(super) enum Origin {
    Position(Position),
    /// Constants, after some steps. Of a series they are the two ends.
    Written {
        items: Rc<[Expr]>,
        steps: Steps,
        is_series: bool,
    },
    /// A mark of this scan, on its way from the call to the query. Whatever reads it makes it [`Self::Other`].
    Mark(usize),
    /// Anything else. It may be the end of a period.
    Other,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Axis {
    Block,
    Time,
}

/// What steps have made of a block or a time. It decides which conditions the result may stand in.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    /// It keeps the order of the blocks, or reverses it, so a limit on it can be evaluated.
    Ordered,
    /// A period's name that has its year, such as `Mar 2025`. One that is over may be left out.
    Period,
    /// The hour of the day, which may be compared with constants.
    Hour,
    /// It may only be shown, sorted and grouped by.
    Label,
}

/// A block or a time, after some steps.
#[derive(Clone, PartialEq)]
pub(super) struct Position {
    /// `None` for the blocks that `funds` and `gaps` name.
    pub scan: Option<usize>,
    pub axis: Axis,
    pub steps: Steps,
    pub form: Form,
    /// Each row has its own, so that to limit it is to limit the scan.
    pub is_of_row: bool,
    /// An outer join or a grouping set makes rows in which it is NULL. Any block may bear on those.
    pub is_padded: bool,
    /// It is the `max` of all rows, which "the last 100 blocks" are counted back from.
    pub is_latest: bool,
    /// A number or a date was added or subtracted. That may be a period's end, so only a condition may use the result.
    pub is_shifted: bool,
}

impl Position {
    pub fn of(scan: Option<usize>, axis: Axis) -> Origin {
        let (steps, is_padded, is_latest, is_shifted) = Default::default();
        Origin::Position(Self {
            scan,
            axis,
            steps,
            form: Form::Ordered,
            is_of_row: true,
            is_padded,
            is_latest,
            is_shifted,
        })
    }

    /// Whether it is a block or a time as it stands. Two tables' times may need a cast to one unit.
    pub fn is_bare(&self) -> bool {
        self.form == Form::Ordered
            && self.steps.iter().all(|step| matches!(cast_to(step), Some(DataType::Timestamp(..))))
    }
}

impl Origin {
    pub fn written(items: impl IntoIterator<Item = Expr>) -> Self {
        Self::Written { items: items.into_iter().collect(), steps: Vec::new(), is_series: false }
    }

    pub fn position(&self) -> Option<&Position> {
        if let Self::Position(position) = self { Some(position) } else { None }
    }

    pub fn scan(&self) -> Option<usize> {
        self.position()?.scan
    }

    pub fn is_position(&self) -> bool {
        self.position().is_some()
    }

    pub fn is_written(&self) -> bool {
        matches!(self, Self::Written { .. })
    }
}

/// `value`, with a change to each of its positions.
pub(super) fn changed(mut value: Value, change: impl Fn(&mut Position)) -> Value {
    for origin in &mut value {
        if let Origin::Position(position) = origin {
            change(position);
        }
    }
    value.dedup();
    value
}

/// The origins of a value that is picked from among several rows or operands.
pub(super) fn picked(value: Value) -> Value {
    changed(value, |position| position.is_of_row = false)
}

/// The origins of columns that some rows lack.
pub(super) fn padded(columns: Vec<Value>) -> Vec<Value> {
    columns.into_iter().map(|column| changed(column, |position| position.is_padded = true)).collect()
}

/// The one constant that `value` is, wherever it is not NULL.
pub(super) fn constant(value: &Value) -> Option<&Expr> {
    match &value[..] {
        [Origin::Written { items, steps, .. }] if steps.is_empty() && items.len() == 1 => items.first(),
        _ => None,
    }
}
