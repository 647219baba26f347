//! Finds a row of a user's own table that adds up other rows, so that a sum would count those twice.
//!
//! No list has every label, and small numbers often add up by chance. So the less a label shows, the more the figures must.

use super::{ColumnType, TypedColumn};
use crate::header::same_words;
use admission::Metered;
use std::ops::Range;

/// The labels that mark a total whatever its figures.
const LABELS: [&str; 6] = ["total", "totals", "subtotal", "grand total", "total result", "gesamtergebnis"];

/// Parts of words, and whole words, that a total's label may have. So may a fund's name.
const STEMS: &str = "total totaal totaux zwischensumme gesamt итог всего 合计 合計 总计 總計 総計 小计 小計 합계";
const WORDS: &str = "sum summe summa suma soma somme razem toplam result ergebnis all overall net combined";

/// A sum with so many significant digits is no coincidence.
const TELLING_DIGITS: usize = 4;

/// A mark is one of totals if one in so many of the rows that have it adds up. In a long table, some row does by chance.
const ONE_IN: usize = 3;

pub fn is_label(text: &str) -> bool {
    LABELS.iter().any(|label| same_words(label, text))
}

fn has_stem(text: &str) -> bool {
    let text = text.to_lowercase();
    STEMS.split(' ').any(|stem| text.contains(stem))
}

fn may_be_label(text: &str) -> bool {
    let is_known = |word: &str| WORDS.split(' ').any(|known| known == word);
    has_stem(text) || text.to_lowercase().split(|c: char| !c.is_alphanumeric()).any(is_known)
}

/// The place of one among the rows, and the column in which it adds up.
pub fn find(columns: &[TypedColumn]) -> Option<(usize, &str)> {
    let (numeric, others): (Vec<_>, Vec<_>) = columns.iter().partition(|column| column.kind.is_number());
    let (first, count) = (&columns[0], numeric.first()?.values.len());
    let texts = Vec::from_iter(others.iter().filter(|it| it.kind == ColumnType::Text));
    let has_label = |row: usize| texts.iter().any(|it| may_be_label(&it.values[row]));
    let adds_up = |row: usize, above: Range<usize>, below: Range<usize>| {
        // A year or a fee often equals that of the row before.
        let repeats = |it: &&TypedColumn| {
            it.values[row].is_empty() || Figure { column: it, row }.adds_up(above.clone(), true).is_some()
        };
        let is_total = |column: &&&TypedColumn| {
            let figure = Figure { column, row };
            let may_repeat_one =
                || has_label(row) && (row + 1 == count || figure.is_telling()) && numeric.iter().all(repeats);
            figure.adds_up(above.clone(), true).is_some_and(|terms| terms > 1 || may_repeat_one())
                || figure.adds_up(below.clone(), true) > Some(1)
        };
        numeric.iter().find(is_total).map(|column| (row, &*column.name))
    };
    // A fund whose name looks like a label parts the rows of a total, so the rows are parted in several ways.
    let is_marked = |row: usize| first.values[row].is_empty() || has_label(row);
    let markings: [&dyn Fn(usize) -> bool; 4] = [
        &is_marked,
        &|row| texts.iter().any(|it| has_stem(&it.values[row])),
        &|row| texts.first().is_some_and(|it| it.values[row].is_empty()),
        &|row| (row == 0 || row + 1 == count) && is_marked(row),
    ];
    let of_marked = markings.into_iter().find_map(|is_marked| {
        let marked = Vec::from_iter(Metered(0..count).filter(|&row| is_marked(row)));
        let parts = Metered(marked.iter()).enumerate().map(|(nth, &row)| {
            let above = nth.checked_sub(1).map_or(0, |before| marked[before] + 1)..row;
            (row, [above, row + 1..marked.get(nth + 1).copied().unwrap_or(count)])
        });
        let figures = |row| numeric.iter().map(move |&column| Figure { column, row });
        let fitting = parts.clone().filter(|(row, sides)| {
            figures(*row).any(|figure| sides.iter().any(|rows| figure.adds_up(rows.clone(), true).is_some()))
        });
        let marks_totals = fitting.count() * ONE_IN >= marked.len();
        let is_telling = |row| has_label(row) && figures(row).all(|it| it.text().is_empty() || it.is_telling());
        let mut likely = parts.filter(|(row, _)| marks_totals || is_telling(*row));
        likely.find_map(|(row, [above, below])| adds_up(row, above, below))
    });
    let of_all_others = |(row, rest): (usize, Range<usize>)| {
        // A date that every row has says nothing of this one.
        let is_blank =
            |it: &TypedColumn| it.values[row].is_empty() || it.values.iter().all(|value| *value == it.values[row]);
        let mut figures = numeric.iter().map(|&column| Figure { column, row });
        let is_bare = others.iter().all(|it| it.kind == ColumnType::Text || is_blank(it));
        let is_total = |it: &Figure| is_bare && it.is_telling() && it.adds_up(rest.clone(), false) > Some(1);
        figures.find(is_total).map(|it| (row, &*it.column.name))
    };
    let last = count.checked_sub(1)?;
    of_marked.or_else(|| [(last, 0..last), (0, 1..count)].into_iter().find_map(of_all_others))
}

/// A cell of a column of numbers.
struct Figure<'a> {
    column: &'a TypedColumn,
    row: usize,
}

impl Figure<'_> {
    fn text(&self) -> &str {
        &self.column.values[self.row]
    }

    fn is_telling(&self) -> bool {
        self.text().trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count() >= TELLING_DIGITS
    }

    /// If it is the sum of `rows`, as closely as a spreadsheet adds: how many of them make a difference to it.
    fn adds_up(&self, rows: Range<usize>, may_be_rounded: bool) -> Option<usize> {
        let total = self.text().parse().ok().filter(|&total: &f64| total != 0.0)?;
        let terms = Metered(rows).filter_map(|row| self.column.values[row].parse::<f64>().ok());
        let places = self.text().split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let rounded_off = ((terms.clone().count() + 1) as f64 / 2.0 / 10f64.powi(places as i32)).min(total.abs() / 1e4);
        let tolerance = total.abs() / 1e12 + if may_be_rounded && self.is_telling() { rounded_off } else { 0.0 };
        let is_sum = (terms.clone().sum::<f64>() - total).abs() <= tolerance;
        is_sum.then(|| terms.filter(|term| term.abs() > tolerance).count())
    }
}
