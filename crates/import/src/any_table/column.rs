//! One column of a user's own table. It has the type that its values show, unless its heading names one.

use super::sum::sum;
use crate::ImportError;
use crate::cell::{self, Cell, Parsed, quoted};
use crate::dates::{self, DateOrder};
use crate::header::is_unit;
use crate::number::{Mark, Notation, Number, ROUNDED, is_digits};
use crate::stand_ins::is_stand_in;
use admission::{Metered, checkpoint};
use csv::StringRecord;
use jiff::{Timestamp, civil};
use std::cell::{LazyCell, OnceCell};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ColumnType {
    Address,
    Hash,
    Numeric,
    Bigint,
    Date,
    TimestampTz,
    Timestamp,
    Text,
}

impl ColumnType {
    fn is_number(self) -> bool {
        matches!(self, Self::Numeric | Self::Bigint)
    }
}

/// In their order, each with its name in SQL.
const TYPES: [(&str, ColumnType); 8] = [
    ("address", ColumnType::Address),
    ("hash", ColumnType::Hash),
    ("numeric", ColumnType::Numeric),
    ("bigint", ColumnType::Bigint),
    ("date", ColumnType::Date),
    ("timestamptz", ColumnType::TimestampTz),
    ("timestamp", ColumnType::Timestamp),
    ("text", ColumnType::Text),
];

/// These are `bigint` in the chain's tables, and `USING` needs one type. Any other column of whole numbers is `numeric`,
/// or its values would decide whether a division drops the fraction.
const WHOLE_COLUMNS: [&str; 5] = ["block", "tx_index", "event_index", "from_block", "to_block"];

/// What people and programs write where a value is lacking. However many there are, they say nothing of a column's type.
const PLACEHOLDERS: [&str; 8] = ["n/a", "na", "nan", "none", "tbd", "-", "–", "—"];

#[derive(Debug)]
pub struct TypedColumn {
    pub name: String,
    kind: ColumnType,
    /// Whether its heading gives the type.
    is_stated: bool,
    values: StringRecord,
}

impl TypedColumn {
    pub fn type_name(&self) -> &'static str {
        TYPES[self.kind as usize].0
    }

    /// As SQL writes them. An empty cell is `None`.
    pub fn values(&self) -> impl Iterator<Item = Option<&str>> {
        self.values.iter().map(|value| Some(value).filter(|value| !value.is_empty()))
    }

    /// With every digit, if it is a column of numbers.
    pub fn sum(&self) -> Option<String> {
        self.kind.is_number().then(|| sum(self.values().flatten()))
    }

    /// One of its values that has a digit, if it was only guessed to be text. It may then hold times or numbers in some form
    /// that is not known, which the order of text would misplace.
    pub fn doubt_of_order(&self) -> Option<&str> {
        let is_guessed = self.kind == ColumnType::Text && !self.is_stated;
        is_guessed.then(|| Metered(self.values.iter()).find(|value| value.contains(char::is_numeric)))?
    }

    pub(super) fn is_text(&self) -> bool {
        self.kind == ColumnType::Text
    }

    /// Whether `text` could be one of its values.
    pub(super) fn would_hold(&self, text: &str) -> bool {
        looks(text) == self.kind
    }
}

/// A column as it stands in the file.
#[derive(Default)]
pub struct Written {
    pub name: String,
    stated: Option<ColumnType>,
    texts: StringRecord,
    /// Whether a workbook holds each as a number.
    is_numeric: Vec<bool>,
    /// These two are asked for only once it has all its cells.
    kind: OnceCell<ColumnType>,
    mark: OnceCell<Option<Mark>>,
}

/// Exporters write `="007"` or `'007` just so that the zeros stay. Any other text is kept whole.
fn code(text: &str) -> &str {
    Some(cell::as_text(text)).filter(|it| is_digits(it)).unwrap_or(text)
}

fn is_lacking(text: &str) -> bool {
    cell::is_null(text) || PLACEHOLDERS.iter().any(|it| it.eq_ignore_ascii_case(text)) || is_stand_in(text)
}

/// A year may head a column of figures.
pub fn is_value(heading: &str) -> bool {
    looks(heading) != ColumnType::Text && !heading.parse().is_ok_and(|year: u16| (2001..2100).contains(&year))
}

/// Whether it is neither a value, nor what stands in for one, nor a number with a unit.
pub fn is_words(heading: &str) -> bool {
    looks(heading) == ColumnType::Text && !is_lacking(heading) && !heading.starts_with(char::is_numeric)
}

impl Written {
    /// `Unit Price` makes the column `unit_price`, and `Code::text` the column `code` of that type. The name may be empty.
    pub fn headed(heading: &str) -> Result<Self, String> {
        let heading = heading.to_lowercase();
        let (words, kind) =
            heading.split_once("::").map_or((&*heading, None), |(words, kind)| (words, Some(kind.trim())));
        let name = Vec::from_iter(words.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty())).join("_");
        let stated = kind.map(|kind| {
            let unknown = || format!("the type {} is none of {}", quoted(kind), TYPES.map(|it| it.0).join(", "));
            TYPES.iter().find(|(name, _)| *name == kind).map(|it| it.1).ok_or_else(unknown)
        });
        Ok(Self { name, stated: stated.transpose()?, ..Self::default() })
    }

    pub fn is_stated(&self) -> bool {
        self.stated.is_some()
    }

    pub fn push(&mut self, text: &str, is_numeric: bool) {
        self.texts.push_field(text);
        self.is_numeric.push(is_numeric);
    }

    /// The same without the rows that are `dropped`.
    pub fn without(self, dropped: &[bool]) -> Self {
        let mut rest = Self { name: self.name.clone(), stated: self.stated, ..Self::default() };
        self.cells().zip(dropped).filter(|it| !it.1).for_each(|(cell, _)| rest.push(cell.text, cell.is_numeric));
        rest
    }

    pub fn text(&self, row: usize) -> &str {
        &self.texts[row]
    }

    pub fn texts(&self) -> impl Iterator<Item = &str> {
        Metered(self.texts.iter())
    }

    fn cell(&self, row: usize) -> Cell<'_> {
        let (text, is_numeric) = (self.text(row), self.is_numeric[row]);
        Cell { column: "value", text, is_present: true, is_numeric, may_go_on: None }
    }

    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        Metered(0..self.texts.len()).map(|row| self.cell(row))
    }

    /// Whether it has numbers that a total could add up. Places in the chain are none.
    pub fn has_figures(&self) -> bool {
        self.kind().is_number() && !WHOLE_COLUMNS.contains(&&*self.name)
    }

    /// The number in `row` as SQL writes it, even if a spreadsheet has rounded it, as it does with many a sum.
    pub fn figure(&self, row: usize) -> Option<String> {
        let cell = self.cell(row);
        match cell.number() {
            Ok(number) => Some(number.settled(|| self.mark()).ok()?.to_string()),
            Err(_) => {
                cell.text.replace(',', ".").parse().ok().filter(|it: &f64| it.is_finite()).map(|it| it.to_string())
            }
        }
    }

    fn kind(&self) -> ColumnType {
        let apparent = || match self.apparent_type() {
            ColumnType::Numeric if WHOLE_COLUMNS.contains(&&*self.name) => ColumnType::Bigint,
            other => other,
        };
        self.stated.unwrap_or_else(|| *self.kind.get_or_init(apparent))
    }

    /// That of at least half of its values. The others are then refused, where as text they would sort and join wrongly.
    fn apparent_type(&self) -> ColumnType {
        let mut counts = [0usize; TYPES.len()];
        for text in self.texts().map(code).filter(|text| !is_lacking(text)) {
            // One code such as 007 shows that the others are no numbers either.
            if text.starts_with('0') && is_digits(text.trim_start_matches('0')) {
                return ColumnType::Text;
            }
            counts[looks(text) as usize] += 1;
        }
        // A spreadsheet gives midnight as a date.
        if counts[ColumnType::Timestamp as usize] > 0 {
            counts[ColumnType::Timestamp as usize] += std::mem::take(&mut counts[ColumnType::Date as usize]);
        }
        let half = counts.iter().sum::<usize>().div_ceil(2).max(1);
        TYPES.into_iter().map(|it| it.1).find(|&kind| counts[kind as usize] >= half).unwrap_or(ColumnType::Text)
    }

    /// The decimal mark, if some value shows it and none shows the other.
    fn mark(&self) -> Option<Mark> {
        let shows = |mark| self.cells().any(|cell| cell.number().is_ok_and(|it| it.notation == Notation::Shows(mark)));
        *self
            .mark
            .get_or_init(|| [Mark::Point, Mark::Comma].into_iter().find(|&mark| shows(mark) && !shows(mark.other())))
    }

    /// That of day and month, if some date shows it and none shows the other.
    fn order(&self) -> Option<DateOrder> {
        let mut shown = self.texts().filter_map(|text| dates::Written::parse(text).ok()?.shows());
        shown.next().filter(|&first| shown.all(|order| order == first))
    }

    /// `lines` has that of each row.
    pub fn typed(&self, lines: &[u64]) -> Result<TypedColumn, ImportError> {
        let (kind, order, mut values) = (self.kind(), LazyCell::new(|| self.order()), StringRecord::new());
        let exact = |cell: Cell| match kind {
            ColumnType::Text => Ok(code(cell.text).to_owned()),
            _ if cell::is_null(cell.text) => Ok(String::new()),
            ColumnType::Address => cell.parse(cell::address).map(|address| format!("{address:#x}")),
            ColumnType::Hash => cell.parse(|text| hash(text).ok_or("is not a hash")),
            ColumnType::Numeric => {
                cell.number().and_then(|it| cell.parse(|_| Ok(it.settled(|| self.mark())?.to_string())))
            }
            ColumnType::Bigint => {
                cell.integer()?.map(|it: i64| it.to_string()).ok_or_else(|| cell.complaint("is not a bigint"))
            }
            ColumnType::Date => cell.parse(|text| in_any_form(date, text, || *order)),
            ColumnType::TimestampTz => cell.parse(|text| in_any_form(moment, text, || *order)),
            ColumnType::Timestamp => cell.parse(|text| in_any_form(local_time, text, || *order)),
        };
        for (cell, &line) in self.cells().zip(lines) {
            let (name, advice) = (&self.name, "To read the column as text, head it");
            let refuse = |cause| ImportError::at(line, format!("in {name}, the {cause}. {advice} {name}::text"));
            values.push_field(&exact(cell).map_err(refuse)?);
        }
        checkpoint()?;
        Ok(TypedColumn { name: self.name.clone(), kind, is_stated: self.stated.is_some(), values })
    }
}

fn looks(text: &str) -> ColumnType {
    // `$1.50` is refused as a number, which it is surely meant to be.
    match Number::parse(text.trim_matches(is_unit).trim()) {
        _ if cell::is_address(text) => ColumnType::Address,
        _ if hash(text).is_some() => ColumnType::Hash,
        Ok(_) | Err(ROUNDED) => ColumnType::Numeric,
        _ => type_of_time(text)
            .or_else(|| {
                let written = dates::Written::parse(text).ok()?;
                match (written.time(), written.zone().ok()?) {
                    (None, None) => Some(ColumnType::Date),
                    (None, Some(_)) => None,
                    (Some(_), None) => Some(ColumnType::Timestamp),
                    (Some(_), Some(_)) => Some(ColumnType::TimestampTz),
                }
            })
            .unwrap_or(ColumnType::Text),
    }
}

fn type_of_time(iso: &str) -> Option<ColumnType> {
    match iso.as_bytes().get("2026".len())? {
        b'-' if date(iso).is_ok() => Some(ColumnType::Date),
        b'-' if moment(iso).is_ok() => Some(ColumnType::TimestampTz),
        b'-' if local_time(iso).is_ok() => Some(ColumnType::Timestamp),
        _ => None,
    }
}

/// Reads a date or a time with `read`, which knows only ISO 8601, in any form that the books may have it.
fn in_any_form<T: ToString>(
    read: fn(&str) -> Parsed<T>,
    text: &str,
    order: impl FnOnce() -> Option<DateOrder>,
) -> Parsed<String> {
    let rewritten = |cause| {
        let written = dates::Written::parse(text).or(Err(cause))?;
        let date = written.date(order).or(Err("could have its day or its month first: write dates as 2026-12-31"))?;
        if written.is_century_in_doubt(date) {
            return Err("could be of either century: write its year with four digits");
        }
        let unknown = "ends in words that are no zone, or one with several meanings: give its offset, or a name such as Europe/Paris";
        let zone = written.zone().map_err(|cause| if written.time().is_some() { unknown } else { cause })?;
        read(&match (written.time(), zone) {
            (None, None) => date.to_string(),
            (None, Some(_)) => return Err("is more than a date"),
            (Some(time), None) => date.to_datetime(time).to_string(),
            (_, Some(zone))
                if zone.iana_name().is_some_and(|name| !name.contains('/') && !["UTC", "GMT"].contains(&name)) =>
            {
                return Err(
                    "has a zone that may or may not have summer time: give its offset, or a name such as Europe/Paris",
                );
            }
            (Some(time), Some(zone)) => {
                let moment = zone.to_ambiguous_timestamp(date.to_datetime(time)).unambiguous();
                moment
                    .or(Err("is skipped or repeated when the clocks change: give its offset, as in +01:00"))?
                    .to_string()
            }
        })
    };
    let value = read(text).or_else(rewritten)?.to_string();
    let places = value.split_once('.').map_or(0, |(_, fraction)| fraction.trim_end_matches('Z').len());
    match places {
        // The parser would make it the second before.
        _ if text.contains(":60") => Err("is a leap second, which SQL does not have"),
        0..=6 => Ok(value),
        _ => Err("is finer than a microsecond: round it to six places"),
    }
}

fn hash(text: &str) -> Option<String> {
    let digits = cell::hex_digits(text).filter(|it| it.len() == 64 && it.bytes().all(|byte| byte.is_ascii_hexdigit()));
    digits.map(|digits| format!("0x{digits}"))
}

fn date(text: &str) -> Parsed<civil::Date> {
    text.parse().ok().filter(|_| text.len() == "2026-12-31".len()).ok_or("is not a date such as 2026-12-31")
}

fn moment(text: &str) -> Parsed<Timestamp> {
    text.parse().or(Err("is not a time with its zone, such as 2026-12-31T17:00Z"))
}

/// The parser would drop a zone without a word.
fn local_time(text: &str) -> Parsed<civil::DateTime> {
    let has_zone = moment(text).is_ok() || text.contains('[');
    text.parse().ok().filter(|_| !has_zone).ok_or("is not a time with no zone, such as 2026-12-31T17:00")
}
