//! Finds the rows of a user's own table that may add up others, so that a sum would count those twice.
//!
//! Two rules find them: an exact label in any row, and a first or last row that is the sum of the others. Either can be met
//! by chance, so the user says which it is.

use super::column::Written;
use super::sum::sum;
use crate::ImportError;
use crate::cell::quoted;
use crate::header::same_words;
use admission::Metered;

/// The labels that mark a total whatever its figures.
const LABELS: [&str; 6] = ["total", "totals", "subtotal", "grand total", "total result", "gesamtergebnis"];

/// How many more lines a refusal names.
const NAMED_LINES: usize = 10;

/// What the user says of such rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TotalRow {
    Keep,
    Drop,
}

pub struct Totals {
    /// Whether each row is one.
    pub rows: Vec<bool>,
    pub refusal: ImportError,
}

pub fn is_label(text: &str) -> bool {
    LABELS.iter().any(|label| same_words(label, text))
}

/// `lines` has that of each row.
pub fn find(columns: &[Written], lines: &[u64]) -> Option<Totals> {
    let mut rows = vec![false; lines.len()];
    for column in columns {
        rows.iter_mut().zip(column.texts()).for_each(|(is_total, text)| *is_total |= is_label(text));
    }
    let adding_up = adding_up(columns, &rows);
    adding_up.iter().for_each(|&(row, _)| rows[row] = true);
    let mut found = (0..rows.len()).filter(|&row| rows[row]);
    let first = found.next()?;
    let what = match adding_up.filter(|&(row, _)| row == first) {
        Some((_, name)) => format!("is the sum of the others in {name}"),
        None => "is labelled as a total".into(),
    };
    let named = Vec::from_iter(found.by_ref().take(NAMED_LINES).map(|row| lines[row].to_string())).join(", ");
    let others = match found.count() {
        _ if named.is_empty() => named,
        0 => format!(" The same goes for line {named}."),
        more => format!(" The same goes for line {named} and {more} more."),
    };
    let cells = Vec::from_iter(columns.iter().map(|it| it.text(first)).filter(|it| !it.is_empty())).join(" ");
    let cause = format!(
        "the row {} {what}, so a sum could count twice.{others} Have totals left out (--total-row drop), or read as \
         ordinary rows (--total-row keep)",
        quoted(&cells)
    );
    Some(Totals { refusal: ImportError::at(lines[first], cause), rows })
}

/// The last or the first row with figures if it is the sum of the others that are not `labelled`, and a column in which it is.
fn adding_up(columns: &[Written], labelled: &[bool]) -> Option<(usize, String)> {
    let figures = columns.iter().filter(|it| it.has_figures()).map(|column| Figures::of(column, labelled));
    let figures = Vec::from_iter(figures);
    // A note below the table, or a section's name above it, is no row of figures.
    let has_figure = |row: &usize| figures.iter().any(|it| it.value(*row).is_some());
    let ends = [Metered((0..labelled.len()).rev()).find(has_figure)?, Metered(0..labelled.len()).find(has_figure)?];
    let of_row = |row: usize| {
        // A year or a fee often equals that of the only other row.
        let fits = |it: &Figures| it.value(row).is_none_or(|value| value == 0.0) || it.terms_of(row).is_some();
        let fits_in_all = figures.iter().all(fits);
        let is_total = |it: &&Figures| it.terms_of(row).is_some_and(|terms| terms > 1 || fits_in_all);
        figures.iter().find(is_total).map(|it| (row, it.column.name.clone()))
    };
    ends.into_iter().filter(|&row| !labelled[row]).find_map(of_row)
}

/// A column of numbers.
struct Figures<'a> {
    column: &'a Written,
    labelled: &'a [bool],
    /// That of the rows with no label.
    sum: f64,
}

impl<'a> Figures<'a> {
    fn of(column: &'a Written, labelled: &'a [bool]) -> Self {
        let ordinary = (0..labelled.len()).filter(|&row| !labelled[row]).filter_map(|row| column.figure(row));
        Self { column, labelled, sum: sum(ordinary).parse().expect("a sum is a number") }
    }

    fn value(&self, row: usize) -> Option<f64> {
        self.column.figure(row)?.parse().ok()
    }

    /// If `row` is the sum of the others: whether one of them makes a difference to it, or two or more do.
    fn terms_of(&self, row: usize) -> Option<usize> {
        let total = self.value(row).filter(|total| total.is_normal())?;
        // A spreadsheet adds in floating point, and may round each cell when it saves it.
        let inexact = total.abs() / 1e12;
        let places = self.column.figure(row)?.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let rounded_off = (self.labelled.len() as f64 / 2.0 / 10f64.powi(places as i32)).min(total.abs() / 1e4);
        let is_near = |a: f64, b: f64, tolerance: f64| (a - b).abs() <= inexact + tolerance;
        let rows = || Metered(0..self.labelled.len());
        // Such a total shows that this row is one of its terms.
        let is_grand_total = |other| self.value(other).is_some_and(|it| is_near(it, self.sum, rounded_off));
        if !is_near(self.sum - total, total, rounded_off) || rows().any(|it| self.labelled[it] && is_grand_total(it)) {
            return None;
        }
        let others = rows().filter(|&other| other != row && !self.labelled[other]).filter_map(|it| self.value(it));
        let terms = others.filter(|term| term.abs() > inexact).take(2).count();
        (terms > 1 || is_near(self.sum - total, total, 0.0)).then_some(terms)
    }
}
