//! Finds the rows of a user's own table that may add up others, so that a sum would count those twice.
//!
//! Three rules find them: an exact label in any row, a first or last row that is the sum of the others, and a row that is the
//! sum of those just above it. Each can be met by chance, so the user says which it is. That a table has a total does not say
//! where, so a row with no label is left out only if no other may be one, or if a labelled total needs it to be.

use super::column::Written;
use super::subtotals;
use super::sum::sum;
use crate::ImportError;
use crate::cell::quoted;
use crate::header::same_words;
use admission::Metered;

/// The labels that mark a total whatever its figures.
const LABELS: [&str; 6] = ["total", "totals", "subtotal", "grand total", "total result", "gesamtergebnis"];

/// Beside a group's name, these mark its total too.
const WORDS: &str = "sum result ergebnis summe gesamt totaal somme 合計 集計 汇总 итог";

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

/// Whether a word of `text` is one for a total, as in `Europe Total`.
pub fn speaks_of_a_total(text: &str) -> bool {
    let is_for_a_total = |word: &str| {
        is_label(word) || word.to_lowercase().contains("total") || WORDS.split(' ').any(|it| same_words(it, word))
    };
    text.split(|c: char| !c.is_alphanumeric()).any(is_for_a_total)
}

/// `lines` has that of each row. It fails if they cannot be told from ordinary rows.
pub fn find(columns: &[Written], lines: &[u64]) -> Result<Option<Totals>, ImportError> {
    let mut rows = vec![false; lines.len()];
    for column in columns {
        rows.iter_mut().zip(column.texts()).for_each(|(is_total, text)| *is_total |= is_label(text));
    }
    let mut subtotals = subtotals::find(columns, &rows);
    if !subtotals.is_empty() {
        let mut with_subtotals = rows.clone();
        subtotals.iter().for_each(|&(row, _)| with_subtotals[row] = true);
        // A labelled total of all rows shows whether they are among its terms.
        match [&rows, &with_subtotals].map(|others| has_grand_total(columns, &rows, others, &subtotals[0].1)) {
            [true, false] => subtotals.clear(),
            [false, true] => (rows, subtotals) = (with_subtotals, Vec::new()),
            _ => {}
        }
    }
    let of_ends = adding_up(columns, &rows).into_iter().map(|(row, name)| (row, "the others", name));
    let adding_up =
        Vec::from_iter(of_ends.chain(subtotals.into_iter().map(|(row, name)| (row, "those above it", name))));
    adding_up.iter().for_each(|&(row, ..)| rows[row] = true);
    let (row, what) = match (adding_up.first(), rows.iter().position(|&is_total| is_total)) {
        (Some((row, terms, name)), _) => (*row, format!("is the sum of {terms} in {name}")),
        (None, Some(row)) if columns.iter().any(|it| is_label(it.text(row))) => (row, "is labelled as a total".into()),
        (None, Some(row)) => (row, "is a subtotal".into()),
        (None, None) => return Ok(None),
    };
    let mut others = (0..rows.len()).filter(|&other| rows[other] && other != row);
    let mut named = Vec::from_iter(others.by_ref().take(NAMED_LINES).map(|row| lines[row].to_string())).join(", ");
    if let more @ 1.. = others.count() {
        named += &format!(" and {more} more");
    }
    let cells = Vec::from_iter(columns.iter().map(|it| it.text(row)).filter(|it| !it.is_empty())).join(" ");
    let refusal = |rest: String| ImportError::at(lines[row], format!("the row {} {what}, {rest}", quoted(&cells)));
    if !adding_up.is_empty() && !named.is_empty() {
        return Err(refusal(format!(
            "but maybe by chance, since there may be a total in line {named}. Label each real total \"Total\", or remove \
             them all and have the rest read as ordinary rows (--total-row keep)"
        )));
    }
    let others = if named.is_empty() { named } else { format!(" The same goes for line {named}.") };
    let refusal = refusal(format!(
        "so a sum could count twice.{others} Have totals left out (--total-row drop), or read as ordinary rows \
         (--total-row keep)"
    ));
    Ok(Some(Totals { refusal, rows }))
}

/// Whether a `labelled` row is the sum of all but `others` in the column `name`.
fn has_grand_total(columns: &[Written], labelled: &[bool], others: &[bool], name: &str) -> bool {
    columns.iter().filter(|it| it.name == name).any(|column| {
        let figures = Figures::of(column, others);
        Metered(0..labelled.len()).any(|row| labelled[row] && figures.shows(row, figures.sum))
    })
}

/// Whether `figure` could show the `sum` of so many rows. A spreadsheet adds in floating point, and may round each cell when it
/// saves it.
pub fn could_show(figure: &str, sum: f64, rows: usize) -> bool {
    figure.parse().is_ok_and(|total: f64| {
        let places = figure.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let rounded_off = (rows as f64 / 2.0 / 10f64.powi(places as i32)).min(total.abs() / 1e4);
        (sum - total).abs() <= total.abs() / 1e12 + rounded_off
    })
}

/// Those of the first and the last row with figures that are the sum of the others with no label, each with a column in
/// which it is.
fn adding_up(columns: &[Written], labelled: &[bool]) -> Vec<(usize, String)> {
    let figures = columns.iter().filter(|it| it.has_figures()).map(|column| Figures::of(column, labelled));
    let figures = Vec::from_iter(figures);
    // A note below the table, or a section's name above it, is no row of figures. Nor is one of zeros, such as a check.
    let has_figure = |row: &usize| figures.iter().any(|it| it.value(*row).is_some_and(|value| value != 0.0));
    let ends = Metered(0..labelled.len()).find(has_figure).zip(Metered((0..labelled.len()).rev()).find(has_figure));
    let Some((first, last)) = ends else { return Vec::new() };
    let of_end = |(row, other_end): (usize, usize)| {
        // A year or a fee often equals that of the only other row.
        let fits = |it: &Figures| it.value(row).is_none_or(|value| value == 0.0) || it.terms_of(row).is_some();
        let fits_in_all = figures.iter().all(fits);
        // A term that dwarfs the others is nearly their total.
        let is_outdone = |it: &Figures| it.is_exact_sum(other_end) && !it.is_exact_sum(row);
        let is_total =
            |it: &&Figures| it.terms_of(row).is_some_and(|terms| terms > 1 || fits_in_all) && !is_outdone(it);
        let name = figures.iter().find(is_total)?.column.name.clone();
        (!figures.iter().any(|it| it.is_in_a_grand_total(row))).then_some((row, name))
    };
    [(first, last), (last, first)].into_iter().filter(|&(row, _)| !labelled[row]).filter_map(of_end).collect()
}

/// A column of numbers.
struct Figures<'a> {
    column: &'a Written,
    labelled: &'a [bool],
    /// That of the rows with no label.
    exact_sum: String,
    sum: f64,
}

impl<'a> Figures<'a> {
    fn of(column: &'a Written, labelled: &'a [bool]) -> Self {
        let exact_sum = sum((0..labelled.len()).filter(|&row| !labelled[row]).filter_map(|row| column.figure(row)));
        Self { column, labelled, sum: exact_sum.parse().expect("a sum is a number"), exact_sum }
    }

    fn value(&self, row: usize) -> Option<f64> {
        self.column.figure(row)?.parse().ok()
    }

    /// Whether `row` has no label, and is the sum of the others to the last digit.
    fn is_exact_sum(&self, row: usize) -> bool {
        self.column.figure(row).filter(|_| !self.labelled[row]).is_some_and(|figure| {
            let opposite = figure.strip_prefix('-').map_or_else(|| format!("-{figure}"), String::from);
            sum([&self.exact_sum, &opposite, &opposite].into_iter()).chars().all(|it| matches!(it, '0' | '.'))
        })
    }

    fn shows(&self, row: usize, sum: f64) -> bool {
        self.column.figure(row).is_some_and(|figure| could_show(&figure, sum, self.labelled.len()))
    }

    /// Whether a labelled row is the sum of all, and needs `row` and some other for that.
    fn is_in_a_grand_total(&self, row: usize) -> bool {
        self.value(row).is_some_and(|term| {
            let needs_it = |total| self.shows(total, self.sum) && !self.shows(total, self.sum - term);
            Metered(0..self.labelled.len()).any(|it| self.labelled[it] && needs_it(it) && !self.shows(it, term))
        })
    }

    /// If `row` is the sum of the others: whether one of them is not zero, or two or more.
    fn terms_of(&self, row: usize) -> Option<usize> {
        let total = self.value(row).filter(|&total| total.is_normal() && self.shows(row, self.sum - total))?;
        let others = Metered(0..self.labelled.len()).filter(|&other| other != row && !self.labelled[other]);
        let terms = others.filter_map(|it| self.value(it)).filter(|&term| term != 0.0).take(2).count();
        // One figure is repeated with no rounding.
        (terms > 1 || (self.sum - total - total).abs() <= total.abs() / 1e12).then_some(terms)
    }
}
