//! What is known of where a value comes from.

use datafusion::logical_expr::Expr;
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
    /// Made from a position of this scan, in a way that need not keep its order. A label may have a formula.
    Derived(usize, Derived, Option<Formula>),
    /// Constants, after some steps. Of a series they are the two ends.
    Written {
        items: Rc<[Expr]>,
        steps: Steps,
        is_series: bool,
    },
    /// A part of this scan's position that comes round again, as the hour does. No limit on it ends a period.
    /// `tx_index` and small constants are like one, and have no scan.
    Cyclic(Option<usize>),
    /// Anything else. It may be the end of a period.
    Other,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Derived {
    /// It names a row or a period, as `Mar 2025` or a row's number does.
    Label,
    /// A label of a position that a constant has moved.
    MovedLabel,
    /// The distance between two positions, or a total of positions or of distances.
    Measure,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Axis {
    Block,
    Time,
}

/// How a value follows from one block or time, by steps of any kind.
#[derive(Clone, PartialEq)]
pub(super) struct Formula {
    pub axis: Axis,
    pub steps: Steps,
}

/// A block or a time, after steps that keep its order or reverse it.
#[derive(Clone, PartialEq)]
pub(super) struct Position {
    /// `None` for the blocks that `funds` and `gaps` name.
    pub scan: Option<usize>,
    pub axis: Axis,
    pub steps: Steps,
    /// Each row has its own, so that to limit it is to limit the scan.
    pub is_of_row: bool,
    /// It is a `max` or the one value of a subquery, which "the last 100 blocks" are counted back from.
    pub is_latest: bool,
    /// A constant was added or subtracted, or may stand in for it.
    pub is_moved: bool,
    /// It is the distance from a constant past the watermark, as in `END - block`.
    pub counts_down: bool,
}

impl Position {
    pub fn of(scan: Option<usize>, axis: Axis) -> Origin {
        let (steps, is_latest, is_moved, counts_down) = Default::default();
        Origin::Position(Self { scan, axis, steps, is_of_row: true, is_latest, is_moved, counts_down })
    }
}

impl Origin {
    pub fn written(items: impl IntoIterator<Item = Expr>) -> Self {
        Self::Written { items: items.into_iter().collect(), steps: Vec::new(), is_series: false }
    }

    pub fn scan(&self) -> Option<usize> {
        match self {
            Self::Position(position) => position.scan,
            Self::Derived(scan, ..) => Some(*scan),
            _ => None,
        }
    }

    /// The scan that it tells anything of.
    pub fn source(&self) -> Option<usize> {
        if let Self::Cyclic(scan) = self { *scan } else { self.scan() }
    }

    pub fn formula(&self) -> Option<Formula> {
        match self {
            Self::Position(Position { axis, steps, .. }) => Some(Formula { axis: *axis, steps: steps.clone() }),
            Self::Derived(.., formula) => formula.clone(),
            _ => None,
        }
    }

    pub fn is_label(&self) -> bool {
        matches!(self, Self::Derived(_, Derived::Label | Derived::MovedLabel, _))
    }

    pub fn is_cyclic(&self) -> bool {
        matches!(self, Self::Cyclic(_))
    }

    /// Whether it is a position, or is made from the whole of one.
    pub fn is_marked(&self) -> bool {
        matches!(self, Self::Position(_) | Self::Derived(..))
    }

    pub fn is_written(&self) -> bool {
        matches!(self, Self::Written { .. })
    }

    pub fn is_moved(&self) -> bool {
        matches!(self, Self::Position(Position { is_moved: true, .. }) | Self::Derived(_, Derived::MovedLabel, _))
    }
}

/// The origins of a value that is picked from among several rows or operands.
pub(super) fn picked(mut value: Value) -> Value {
    positions(&mut value).for_each(|position| position.is_of_row = false);
    value.dedup();
    value
}

pub(super) fn latest(mut value: Value) -> Value {
    positions(&mut value).for_each(|position| position.is_latest = true);
    picked(value)
}

/// Gives each label among the origins this formula.
pub(super) fn with_formula(mut value: Value, formula: Option<Formula>) -> Value {
    for label in value.iter_mut().filter(|origin| origin.is_label()) {
        if let Origin::Derived(.., known) = label {
            known.clone_from(&formula);
        }
    }
    value
}

pub(super) fn positions(value: &mut Value) -> impl Iterator<Item = &mut Position> {
    value.iter_mut().filter_map(|origin| if let Origin::Position(position) = origin { Some(position) } else { None })
}

/// The one constant that `value` is, wherever it is not NULL.
pub(super) fn constant(value: &Value) -> Option<&Expr> {
    match &value[..] {
        [Origin::Written { items, steps, .. }] if steps.is_empty() && items.len() == 1 => items.first(),
        _ => None,
    }
}
