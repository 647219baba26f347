//! The SQL that is supported. All else is refused by name.
//!
//! [`TABLE`] lists it. `syntax` holds a parsed statement against the table's names, and `types` holds each planned
//! expression against its signatures. The comparisons with PostgreSQL and `docs/sql-supported.md` are generated from it,
//! so a new row is tested and documented, or the tests fail.

pub mod syntax;
mod table;
pub(crate) mod types;

pub use table::TABLE;

use crate::{QueryError, error::invalid};
use std::{collections::HashMap, sync::LazyLock};

/// The types that signatures tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Integer,
    Numeric,
    Float,
    Boolean,
    Text,
    Address,
    Hash,
    Bytea,
    Date,
    Timestamp,
    Timestamptz,
    Time,
    Interval,
    /// An interval between two times. It has no months, so it can be ordered.
    Difference,
    IntegerArray,
    TextArray,
    OtherArray,
    Row,
}

/// What one argument may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Argument {
    /// Any value of these kinds. The name is the manual's.
    Value(&'static str, &'static [Kind]),
    /// The same, but with one value for all rows.
    Constant(&'static str, &'static [Kind]),
    /// A literal that is one of these, in any letter case.
    Word(&'static str, &'static [&'static str]),
    /// Any number of further arguments like the one before.
    More,
}

pub type Signature = &'static [Argument];

/// A clause of an aggregate's or a window function's call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Modifier {
    Distinct,
    Filter,
    OrderBy,
    WithinGroup,
    Over,
}

impl Modifier {
    pub fn name(self) -> &'static str {
        match self {
            Self::Distinct => "DISTINCT",
            Self::Filter => "FILTER",
            Self::OrderBy => "ORDER BY",
            Self::WithinGroup => "WITHIN GROUP",
            Self::Over => "OVER",
        }
    }
}

/// The section of the table that a row is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// A clause or an expression that has no types of its own.
    Construct,
    Operator,
    /// A type's names, and what may be cast to it.
    Type,
    Function,
    Aggregate,
    Window,
    /// A function in `FROM`.
    Rows,
}

#[derive(Debug)]
pub struct Row {
    pub form: Form,
    pub names: &'static [&'static str],
    pub signatures: &'static [Signature],
    /// The clauses that a call may have.
    pub modifiers: &'static [Modifier],
    /// It must have one of these, if there are any.
    pub needs: &'static [Modifier],
}

impl Row {
    pub(crate) fn takes_constant(&self, nth: usize) -> bool {
        self.signatures.iter().any(|it| matches!(it.get(nth), Some(Argument::Constant(..) | Argument::Word(..))))
    }
}

pub fn find(forms: &[Form], name: &str) -> Option<&'static Row> {
    static ROWS: LazyLock<HashMap<(Form, &str), &Row>> = LazyLock::new(|| {
        TABLE.iter().flat_map(|row| row.names.iter().map(move |&name| ((row.form, name), row))).collect()
    });
    let rows: &HashMap<(Form, &str), &'static Row> = &ROWS;
    forms.iter().find_map(|&form| rows.get(&(form, name)).copied())
}

fn row(forms: &[Form], name: &str) -> Result<&'static Row, QueryError> {
    find(forms, name).map_or_else(|| refuse(name), Ok)
}

fn refuse<T>(name: &str) -> Result<T, QueryError> {
    match table::INSTEAD.iter().find(|(names, _)| names.contains(&name.split('(').next().unwrap_or(name))) {
        Some((_, instead)) => invalid!(Unsupported: "{name:.100} is not supported: use {instead}"),
        None => invalid!(Unsupported: "{name:.100} is not supported"),
    }
}
