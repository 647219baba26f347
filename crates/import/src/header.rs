//! Finds the header row, and which heading names which column.

use crate::cell::{argument, quoted};
use crate::table::{Row, Rows};
use crate::unread::{Ignored, says_something};
use crate::workbook::NumberFormat;
use crate::{ImportError, Options, TitleLines};
use admission::Metered;
use foldhash::HashSet;
use std::cell::LazyCell;

/// Rows that may stand above the header: titles, notes and blanks.
pub const MAX_TITLE_ROWS: usize = 50;

#[derive(Clone, Copy)]
pub struct Column {
    pub name: &'static str,
    /// The headings that name it. If a file has several, the first here is taken.
    headings: &'static [&'static str],
    is_required: bool,
    pub holds: Holds,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holds {
    Text,
    Addresses,
    Decimals,
    Blocks,
    Amounts,
    Ids,
}

impl Holds {
    /// Whether a value may be written with thousands separators.
    pub fn may_be_grouped(self) -> bool {
        matches!(self, Self::Blocks | Self::Amounts)
    }
}

impl Column {
    pub const fn required(name: &'static str, headings: &'static [&'static str]) -> Self {
        Self { name, headings, is_required: true, holds: Holds::Text }
    }

    pub const fn optional(name: &'static str, headings: &'static [&'static str]) -> Self {
        Self { is_required: false, ..Self::required(name, headings) }
    }

    pub const fn of(self, holds: Holds) -> Self {
        Self { holds, ..self }
    }

    pub fn is_headed(&self, text: &str) -> bool {
        self.headings.iter().any(|heading| same_words(heading, text))
    }
}

/// `From Block`, `from-block` and `FromBlock` are all the same. A sign of a unit counts: `Amount ($)` is not `Amount`.
pub fn same_words(a: &str, b: &str) -> bool {
    words(a).eq(words(b))
}

/// What [`same_words`] compares.
pub fn words(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|&c| c.is_alphanumeric() || is_unit(c)).flat_map(char::to_lowercase)
}

/// The sign of a rate or of a currency, also in the full width of East Asian scripts.
pub fn is_unit(c: char) -> bool {
    is_rate(c)
        || matches!(c, '$' | '\u{a2}'..='\u{a5}' | '\u{20a0}'..='\u{20cf}' | '฿' | '֏' | '৳' | '៛' | '\u{fdfc}' | '﹩' | '＄' | '￠' | '￡' | '￥' | '￦')
}

pub fn is_rate(c: char) -> bool {
    matches!(c, '%' | '‰' | '‱' | '％' | '﹪' | '\u{609}' | '\u{60a}' | '\u{66a}')
}

pub struct Header<const N: usize> {
    pub row: Row,
    /// Where each column stands.
    pub places: [Option<usize>; N],
    /// Where the columns stand that are neither read nor to be ignored.
    pub unknown: Vec<usize>,
    /// The number of places up to the last that has a heading.
    pub width: usize,
    /// The rows above it that are not blank.
    pub titles: Vec<Row>,
    /// What its sheet says outside the cells.
    pub remarks: Vec<String>,
    /// Those of its amounts that show more than the number.
    pub formats: Vec<NumberFormat>,
    /// What may state a scale in its sheet's name, and on the other sheets.
    pub scales: Vec<String>,
    /// The lines below it that were passed over, since the user has named them.
    pub footnotes: Vec<String>,
}

/// What a row of the table looks like.
pub struct Shape {
    /// The number of places up to the last required column.
    pub least_width: usize,
    /// The same up to the last heading.
    pub width: usize,
    /// The same with the empty cells that end the header.
    pub written_width: usize,
    /// The places of the columns that are read.
    pub read: Vec<usize>,
    /// Whether every row has an address.
    pub has_address: bool,
}

impl<const N: usize> Header<N> {
    /// The header is the first row that names every required column, or with no `columns` the first that is not text to ignore.
    /// `rows` is left below it. If there is none, `nearest` has learnt of the rows that were tried.
    pub fn find(
        rows: &mut impl Rows,
        columns: &[Column; N],
        options: &Options,
        nearest: &mut Nearest,
    ) -> Result<Option<Self>, ImportError> {
        let named_text = LazyCell::new(|| Ignored::by(options));
        let is_title = |row: &Row| !row.values().any(says_something) || named_text.has(&row.joined());
        let mut titles = Vec::new();
        let mut row = Row::default();
        while titles.len() <= MAX_TITLE_ROWS && rows.next(&mut row)? {
            let ignored: HashSet<usize> =
                Metered(options.ignore_columns.iter()).flat_map(|name| named(name, &row, columns)).collect();
            let width = row.width();
            let mut unknown: Vec<usize> = (0..width).filter(|place| !ignored.contains(place)).collect();
            let places = columns.map(|column| Some(unknown.remove(position(&column, &row, &unknown)?)));
            let has_headings = width > 0 && !row.text(0).starts_with("sep=") && (N > 0 || !is_title(&row));
            if has_headings && columns.iter().zip(places).all(|(column, place)| place.is_some() || !column.is_required)
            {
                titles.retain(|title: &Row| !title.is_blank() && !names_the_delimiter(title));
                let (remarks, formats, scales, footnotes) = Default::default();
                let header = Self { row, places, unknown, width, titles, remarks, formats, scales, footnotes };
                return header.check(columns, options).map(|()| Some(header));
            }
            nearest.consider(&row, columns.iter().zip(places), &unknown);
            titles.push(std::mem::take(&mut row));
        }
        Ok(None)
    }

    pub fn shape(&self, columns: &[Column; N]) -> Shape {
        Shape {
            least_width: required(columns, self.places).max().map_or(0, |last| last + 1),
            width: self.width,
            written_width: self.row.cells.len(),
            read: self.places.into_iter().flatten().collect(),
            has_address: columns.iter().any(|column| column.holds == Holds::Addresses),
        }
    }

    pub fn title_lines(&self) -> TitleLines {
        TitleLines(self.titles.iter().map(|title| title.line).collect())
    }

    /// All that stands outside the table.
    pub fn outside_text(&self) -> impl Iterator<Item = String> {
        let others = self.remarks.iter().chain(&self.scales).chain(&self.footnotes).cloned();
        self.titles.iter().map(Row::joined).chain(others).chain(self.formats.iter().map(NumberFormat::name))
    }

    /// What `row` has in each column.
    pub fn texts<'a>(&self, row: &'a Row) -> [&'a str; N] {
        self.places.map(|place| place.map_or("", |place| row.text(place)))
    }

    fn check(&self, columns: &[Column; N], options: &Options) -> Result<(), ImportError> {
        for (column, place) in columns.iter().zip(self.places) {
            if let (Some(first), Some(second)) = (place, position(column, &self.row, &self.unknown)) {
                let places = [first, self.unknown[second]];
                let [first, second] = places.map(|place| quoted(self.row.text(place)));
                let [a, b] = places.map(|place| options.scope.prefix.to_owned() + &numbered(place));
                let cause = format!(
                    "two columns are named {}, {first} and {second}: remove one, or give it as a column to ignore \
                     (--ignore-columns {a:?} or {b:?})",
                    column.name
                );
                return Err(ImportError::at(self.row.line, cause));
            }
        }
        Ok(())
    }

    /// The refusal of unknown columns that hold values.
    pub fn refuse(&self, places: &[usize], columns: &[Column; N], options: &Options) -> ImportError {
        let labels: Vec<String> = places.iter().map(|&place| label(&self.row, place)).collect();
        let known: Vec<&str> = columns.iter().map(|column| column.name).collect();
        let cause = format!(
            "unknown columns could change what the file means: {}. Rename each to one of {}. Or, if they are only \
             notes, give them as the columns to ignore (--ignore-columns {})",
            labels.iter().map(|label| quoted(label)).collect::<Vec<_>>().join(", "),
            known.join(", "),
            argument(&Vec::from_iter(labels.iter().map(|label| [options.scope.prefix, label].concat())).join(",")),
        );
        ImportError::at(self.row.line, cause)
    }
}

/// How many of a row's unknown headings a refusal quotes.
const QUOTED_HEADINGS: usize = 10;

/// The row that names the most columns without being a header.
#[derive(Default)]
pub struct Nearest {
    named: usize,
    refusal: Option<ImportError>,
}

impl Nearest {
    fn consider<'a>(
        &mut self,
        row: &Row,
        places: impl Iterator<Item = (&'a Column, Option<usize>)>,
        unknown: &[usize],
    ) {
        let (named, absent): (Vec<_>, Vec<_>) = places.partition(|(_, place)| place.is_some());
        let lacking = absent.iter().filter(|(column, _)| column.is_required);
        let lacking = Vec::from_iter(lacking.map(|(it, _)| format!("{} (as {})", it.name, it.headings.join(", "))));
        if named.len() <= self.named || lacking.is_empty() {
            return;
        }
        let others = unknown.iter().map(|&place| row.text(place)).filter(|text| !text.is_empty());
        let advice = match Vec::from_iter(others.take(QUOTED_HEADINGS).map(quoted)).join(", ") {
            others if others.is_empty() => others,
            others => format!(". If one of its unknown headings is meant, rename it: {others}"),
        };
        let cause = format!(
            "no header row is complete: this one lacks the column {}{advice}",
            lacking.join(" and the column ")
        );
        *self = Self { named: named.len(), refusal: Some(ImportError::at(row.line, cause)) };
    }

    /// That of a file with no header.
    pub fn refusal(self, columns: &[Column]) -> ImportError {
        let names: Vec<&str> = columns.iter().filter(|column| column.is_required).map(|column| column.name).collect();
        let cause = match columns {
            [] => "no header row is found: the file is empty, or has only titles".into(),
            _ => format!("no header row names the columns {}", names.join(", ")),
        };
        self.refusal.unwrap_or_else(|| ImportError::at(1, cause))
    }
}

/// As `sep=;` does for Excel.
fn names_the_delimiter(row: &Row) -> bool {
    row.line == 1 && same_words(&row.joined(), "sep")
}

/// The places of the required columns.
fn required<const N: usize>(columns: &[Column; N], places: [Option<usize>; N]) -> impl Iterator<Item = usize> {
    columns.iter().zip(places).filter(|(column, _)| column.is_required).flat_map(|(_, place)| place)
}

/// The places that a user means by `name`. Of like headings that could be read, that is only the one that is spelt just so,
/// or a column that matters would be dropped along with the notes.
fn named(name: &str, header: &Row, columns: &[Column]) -> Vec<usize> {
    let fits = |&place: &usize| same_words(name, &label(header, place)) || same_words(name, &numbered(place));
    let mut places: Vec<usize> = (0..header.cells.len()).filter(fits).collect();
    if places.len() > 1 && columns.iter().any(|column| column.is_headed(name)) {
        places.retain(|&place| label(header, place) == name.trim());
        if places.len() > 1 {
            places.clear();
        }
    }
    places
}

/// Which of `free` has the column's best heading.
fn position(column: &Column, row: &Row, free: &[usize]) -> Option<usize> {
    column.headings.iter().find_map(|heading| free.iter().position(|&place| same_words(heading, row.text(place))))
}

/// What a user calls a column: its heading, or its number if the heading has no letter or digit.
fn label(header: &Row, place: usize) -> String {
    match header.text(place) {
        // Commas stand between the names of columns to ignore.
        heading if heading.contains(char::is_alphanumeric) => heading.replace(',', " "),
        _ => numbered(place),
    }
}

fn numbered(place: usize) -> String {
    format!("column {}", place + 1)
}

/// Whether `name` gives a column by its place.
pub fn is_numbered(name: &str) -> bool {
    String::from_iter(words(name)).strip_prefix("column").is_some_and(crate::number::is_digits)
}
