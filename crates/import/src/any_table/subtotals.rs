//! Finds the rows of a user's own table that are the sum of the rows just above them.
//!
//! Among many round amounts, some add up by chance. So in a long table a sum needs many digits, or the subtotals must have most rows.

use super::column::Written;
use super::totals::{could_show, speaks_of_a_total};
use admission::Metered;

/// A subtotal of more rows is found only if they begin at the top, or below another total or a section's name.
const NEAR_ROWS: usize = 16;

/// In a table of up to so many rows, any sum counts.
const SHORT_ROWS: usize = 32;

/// In a longer one, a sum counts by itself if it has so many more significant digits than the number of rows has.
const TELLING_DIGITS: u32 = 3;

/// One column's numbers. A row that has none counts as zero.
struct Numbers<'a> {
    column: &'a Written,
    values: Vec<f64>,
}

impl<'a> Numbers<'a> {
    fn of(column: &'a Written, rows: usize) -> Self {
        let value = |row| column.figure(row).and_then(|it| it.parse().ok()).unwrap_or(0.0);
        Self { column, values: Metered(0..rows).map(value).collect() }
    }

    /// Whether it only numbers the rows, so that its third is always the sum of the first two.
    fn is_serial(&self) -> bool {
        self.values.array_windows().all(|[a, b]| a + 1.0 == *b)
    }

    fn is_telling(&self, row: usize) -> bool {
        let digits = self.column.figure(row).map_or(0, |it| it.trim_matches(['-', '0', '.']).replace('.', "").len());
        digits as u32 > self.values.len().ilog10() + TELLING_DIGITS
    }

    fn shows(&self, row: usize, Sum { value, terms, .. }: Sum) -> bool {
        let total = self.values[row];
        let is_near = total != 0.0 && (total - value).abs() <= total.abs() / 1e3;
        is_near
            && self
                .column
                .figure(row)
                .is_some_and(|figure| could_show(&figure, value, if terms > 1 { terms + 1 } else { 0 }))
    }
}

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    /// Without signs.
    gross: f64,
    /// Those that are not zero.
    terms: usize,
}

/// Some rows' sum in each column.
#[derive(Clone)]
struct Sums(Vec<Sum>);

impl Sums {
    fn add(&mut self, numbers: &[Numbers], row: usize) {
        for (sum, value) in self.0.iter_mut().zip(numbers.iter().map(|it| it.values[row])) {
            *sum = Sum {
                value: sum.value + value,
                gross: sum.gross + value.abs(),
                terms: sum.terms + usize::from(value != 0.0),
            };
        }
    }

    fn clear(&mut self) {
        self.0.fill(Sum::default());
    }
}

struct Subtotal<'a> {
    row: usize,
    /// The first of the rows that it adds up.
    from: usize,
    column: &'a str,
    terms: usize,
    /// Whether it counts by itself.
    is_telling: bool,
}

/// Each such row with no label, and the name of a column in which it adds up. The sum of all rows in the last is left to
/// the test of the table's ends.
pub fn find(columns: &[Written], labelled: &[bool]) -> Vec<(usize, String)> {
    let of_column = |column| Numbers::of(column, labelled.len());
    let mut numbers = Vec::from_iter(columns.iter().filter(|it| it.has_figures()).map(of_column));
    if !numbers.iter().all(Numbers::is_serial) {
        numbers.retain(|it| !it.is_serial());
    }
    let mut found = scan(columns, &numbers, labelled, &vec![false; labelled.len()]);
    if !found.is_empty() {
        // The table has groups, so a row that is in none of these may be the subtotal of a group of one.
        let mut is_ungrouped = vec![true; labelled.len()];
        let mut end = labelled.len();
        for &Subtotal { from, row, .. } in found.iter().rev() {
            is_ungrouped[from.min(end)..end.min(row + 1)].fill(false);
            end = end.min(from);
        }
        found = scan(columns, &numbers, labelled, &is_ungrouped);
    }
    found.into_iter().map(|it| (it.row, it.column.into())).collect()
}

/// A row that `may_repeat` counts if it has the figures of its section's only row.
fn scan<'a>(columns: &[Written], numbers: &[Numbers<'a>], labelled: &[bool], may_repeat: &[bool]) -> Vec<Subtotal<'a>> {
    let (are_serial, has_labels) = (numbers.iter().all(Numbers::is_serial), labelled.contains(&true));
    let has_figure = |row: &usize| numbers.iter().any(|it| it.values[*row] != 0.0);
    let ends = (0..labelled.len()).find(has_figure).zip((0..labelled.len()).rfind(has_figure));
    let Some((first, last)) = ends else { return Vec::new() };
    let [mut all, mut section, mut near] = [(); 3].map(|()| Sums(vec![Sum::default(); numbers.len()]));
    let (mut found, mut section_start) = (Vec::new(), first);
    for row in Metered(first..last + 1) {
        if labelled[row] || (!has_figure(&row) && numbers.iter().all(|it| it.column.figure(row).is_none())) {
            section.clear();
            section_start = row + 1;
            continue;
        }
        let adding_up = |sums: &Sums, from: usize, is_whole: bool| {
            let shown = numbers.iter().zip(&sums.0).filter(|(it, sum)| it.shows(row, **sum));
            let (column, sum) = shown.max_by_key(|(it, sum)| (sum.terms, it.is_telling(row)))?;
            let texts = || columns.iter().filter(|it| !it.has_figures()).map(|it| (it.text(row - 1), it.text(row)));
            // As `Oak Total` does below `Oak`.
            let extensions = || texts().filter_map(|(above, own)| added_words(own, above));
            // `Oak II` may well have the figure of `Oak`.
            let names_group = extensions().any(|added| sum.terms > 1 || speaks_of_a_total(added));
            let is_called_total = texts().any(|(above, own)| own != above && speaks_of_a_total(own));
            let lacks_text = texts().any(|(above, own)| !above.is_empty() && own.is_empty());
            // A year or a price is repeated, and not added up.
            let fits = |(it, sum): (&Numbers, &Sum)| {
                [0.0, it.values[row - 1]].contains(&it.values[row]) || it.shows(row, *sum)
            };
            let fits_in_all = !are_serial && numbers.iter().zip(&sums.0).all(fits);
            // With so many digits, it does not matter what the other columns have, such as an average.
            let is_beyond_chance = sum.terms > 1 && column.is_telling(row);
            let is_telling = labelled.len() <= SHORT_ROWS || is_beyond_chance;
            // A running sum of both signs comes back to the same values again and again.
            let is_likely = is_telling || (is_whole && sum.gross == sum.value.abs());
            let subtotal = Subtotal { row, from, column: &column.column.name, terms: sum.terms, is_telling };
            let looks_like_one = sum.terms > 1 && (lacks_text || is_called_total || fits_in_all);
            // `Total Return` may well have the figure of the row above it.
            let ends_in_total = texts().any(|(above, own)| own != above && speaks_of_a_total(last_word(own)));
            let is_named = ends_in_total || (is_called_total && has_labels);
            let repeats_one = sum.terms == 1 && fits_in_all && (is_named || (is_whole && may_repeat[row]));
            (names_group || repeats_one || is_beyond_chance || (is_likely && looks_like_one)).then_some(subtotal)
        };
        let is_left_to_ends = |start: usize| row == last && start <= first;
        near.clear();
        let above = (first..row).rev().take(NEAR_ROWS).take_while(|&start| !labelled[start] && !is_left_to_ends(start));
        let of_near = { above }.find_map(|start| (near.add(numbers, start), adding_up(&near, start, false)).1);
        let of_section = || (!is_left_to_ends(section_start)).then(|| adding_up(&section, section_start, true))?;
        let of_all = || (row != last || !found.is_empty()).then(|| adding_up(&all, first, true))?;
        match of_near.or_else(of_section).or_else(of_all) {
            Some(subtotal) => {
                found.push(subtotal);
                section.clear();
                section_start = row + 1;
            }
            None => [&mut all, &mut section].into_iter().for_each(|sums| sums.add(numbers, row)),
        }
    }
    let have_most_rows = 2 * found.iter().map(|it| it.terms + 1).sum::<usize>() >= labelled.len();
    found.into_iter().filter(|it| it.is_telling || have_most_rows).collect()
}

fn last_word(text: &str) -> &str {
    text.rsplit(|it: char| !it.is_alphanumeric()).find(|word| !word.is_empty()).unwrap_or_default()
}

/// The rest of `text`, if it begins or ends with the whole words of `part`.
fn added_words<'a>(text: &'a str, part: &str) -> Option<&'a str> {
    let is_apart = |next: Option<char>| !part.is_empty() && next.is_some_and(|it| !it.is_alphanumeric());
    let after = text.strip_prefix(part).filter(|rest| is_apart(rest.chars().next()));
    after.or_else(|| text.strip_suffix(part).filter(|rest| is_apart(rest.chars().next_back())))
}
