//! A user's own table, with any columns. Each has the type that its values show, unless its heading names one.

mod totals;

use crate::cell::{self, Cell, NO_RESULT, Parsed, quoted};
use crate::dates::{self, DateOrder};
use crate::header::{Shape, is_unit};
use crate::number::{Mark, Notation, Number, ROUNDED, is_digits};
use crate::quantities::Units;
use crate::scales::states_a_scale;
use crate::stand_ins::is_stand_in;
use crate::table::{NOT_CALCULATED, Row, Rows, is_workbook};
use crate::text::Text;
use crate::workbook::{NumberFormat, Workbook};
use crate::{ImportError, Options};
use admission::{Metered, checkpoint};
use csv::StringRecord;
use jiff::{Timestamp, civil};
use std::cell::LazyCell;

/// It is held in memory, and a small workbook can unpack to much.
const MAX_CELLS: usize = 10_000_000;
const MAX_BYTES: usize = 128 << 20;

/// As for text that a SQL function builds.
const MAX_CELL_BYTES: usize = 1 << 20;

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
pub struct AnyTable {
    pub columns: Vec<TypedColumn>,
    /// The refusal that is due unless something outside the file shows that its first row is headings.
    pub doubt: Option<ImportError>,
}

#[derive(Debug)]
pub struct TypedColumn {
    pub name: String,
    kind: ColumnType,
    /// Whether its heading gives the type. That also says that its numbers are meant as the cells hold them.
    is_stated: bool,
    values: StringRecord,
}

impl AnyTable {
    /// Refuses a table whose file's name states a scale.
    pub fn check_file_name(&self, name: &str) -> Result<(), ImportError> {
        self.check_scale(Some(name).filter(|name| states_a_scale(name)), "the file's name")
    }

    /// Refuses it for the `statement` of a scale in some `place`, unless a heading shows that the user knows.
    fn check_scale(&self, statement: Option<&str>, place: &str) -> Result<(), ImportError> {
        let mut figures = self.columns.iter().filter(|it| it.kind == ColumnType::Numeric);
        let is_known = figures.clone().any(|it| it.is_stated || states_a_scale(&it.name));
        let Some((text, column)) = statement.zip(figures.next_back()).filter(|_| !is_known) else { return Ok(()) };
        let (text, advice) = (quoted(text), column.advice_on_scale());
        Err(ImportError::of_file(format!("{place} has {text}, but no scale is applied: {advice}")))
    }

    fn check_formats(&self, formats: &[NumberFormat]) -> Result<(), ImportError> {
        let column = |place: usize| self.columns.get(place).filter(|it| it.kind.is_number() && !it.is_stated);
        let scaled = formats.iter().filter(|it| it.has_scale()).find_map(|it| Some((it, column(it.place)?)));
        let Some((format, column)) = scaled else { return Ok(()) };
        let (name, code, advice) = (&column.name, quoted(&format.name()), column.advice_on_scale());
        Err(ImportError::at(
            format.line,
            format!("in {name}, {code} may show another amount than its cell holds: {advice}"),
        ))
    }
}

impl TypedColumn {
    fn advice_on_scale(&self) -> String {
        let (name, kind) = (&self.name, self.type_name());
        format!(
            "write whole amounts, and remove it. To read the numbers as the cells hold them, use the heading {name}::{kind}"
        )
    }

    pub fn type_name(&self) -> &'static str {
        TYPES[self.kind as usize].0
    }

    /// As SQL writes them. An empty cell is `None`.
    pub fn values(&self) -> impl Iterator<Item = Option<&str>> {
        self.values.iter().map(|value| Some(value).filter(|value| !value.is_empty()))
    }
}

/// A column as it stands in the file.
#[derive(Default)]
struct Written {
    name: String,
    stated: Option<ColumnType>,
    texts: StringRecord,
    /// Whether a workbook holds each as a number.
    is_numeric: Vec<bool>,
}

/// Reads a CSV file or a workbook whose first row has the headings.
pub fn any_table(bytes: &[u8], sheet: Option<String>) -> Result<AnyTable, ImportError> {
    let options = Options { sheet, ..Options::default() };
    if is_workbook(bytes, &options)? {
        let mut workbook = Workbook::open(bytes)?;
        let (rows, header) = workbook.table(&[], &options)?;
        let table = read(rows, &header.row, false)?;
        table.check_formats(&header.formats)?;
        let remark = || header.remarks.iter().find(|it| states_a_scale(it));
        table.check_scale(header.scales.first().or_else(remark).map(String::as_str), "the workbook")?;
        return Ok(table);
    }
    let text = Text::decode(bytes)?;
    let (rows, header) = text.widest_table()?;
    read(rows, &header.row, true)
}

/// A sheet's rows end at their last value. In a file of `full_rows`, one of another length has had a value split or lost.
fn read(mut rows: impl Rows, header: &Row, full_rows: bool) -> Result<AnyTable, ImportError> {
    let mut columns = headings(header).map_err(|cause| ImportError::at(header.line, cause))?;
    let (width, written_width) = (columns.len(), header.cells.len());
    let shape = Shape { least_width: width, width, written_width, read: (0..width).collect(), has_address: false };
    let (mut row, mut lines, mut bytes) = (Row::default(), Vec::new(), 0);
    while rows.next(&mut row)? {
        if row.is_blank() {
            continue;
        }
        let refuse = |cause| ImportError::at(row.line, cause);
        rows.check_whole(&row, &shape).map_err(refuse)?;
        let count = row.cells.len();
        if (full_rows && count != written_width) || (width..count).any(|place| !row.text(place).is_empty()) {
            let advice = "give each row one for each, and quote a number with commas";
            return Err(refuse(format!("there are {count} values under {width} headings: {advice}")));
        }
        lines.push(row.line);
        bytes += row.cells.as_slice().len();
        if lines.len() * width > MAX_CELLS || bytes > MAX_BYTES {
            return Err(refuse(format!("a table may have {MAX_CELLS} cells, with {} MiB", MAX_BYTES >> 20)));
        }
        for (place, column) in columns.iter_mut().enumerate() {
            if row.text(place) == NO_RESULT {
                return Err(refuse(format!("{} {NOT_CALCULATED}", column.name)));
            }
            if row.text(place).len() > MAX_CELL_BYTES {
                return Err(refuse(format!("in {}, a cell may have {} MiB", column.name, MAX_CELL_BYTES >> 20)));
            }
            column.texts.push_field(row.text(place));
            column.is_numeric.push(row.numeric.binary_search(&place).is_ok());
        }
    }
    let states_a_type = columns.iter().any(|column| column.stated.is_some());
    let typed = |(place, column): (usize, Written)| {
        let (heading, column) = (header.text(place), column.typed(&lines)?);
        if is_value(heading) && (looks(heading) == column.kind || lines.is_empty()) {
            let cause = format!("{} is a value, and no heading: add a first row with the headings", quoted(heading));
            return Err(ImportError::at(header.line, cause));
        }
        Ok(column)
    };
    let columns: Vec<_> = columns.into_iter().enumerate().map(typed).collect::<Result<_, _>>()?;
    if let Some((row, name)) = totals::find(&columns) {
        let cause = format!(
            "in {name}, this row is the total of others, which a sum would count twice: remove it. If it is no total, move \
             it to another place among them"
        );
        return Err(ImportError::at(lines[row], cause));
    }
    let doubt = (!states_a_type && !shows_headings(header, &columns)).then(|| {
        let (first, name) = (quoted(header.text(0)), &columns[0].name);
        let cause = format!(
            "{first} could be a value or a heading, and the query names none of the table's columns. If it is a value, add \
             a first row with the headings. If it is a heading, name the column {name} in the query, or head it {name}::text"
        );
        ImportError::at(header.line, cause)
    });
    Ok(AnyTable { columns, doubt })
}

/// Whether the first row has words above numbers, dates or addresses. Above other words, any could be a value.
fn shows_headings(header: &Row, columns: &[TypedColumn]) -> bool {
    let mut headed = columns.iter().enumerate().map(|(place, column)| (header.text(place), column));
    let is_words =
        |heading| looks(heading) == ColumnType::Text && !is_lacking(heading) && !Units::default().is_quantity(heading);
    headed.any(|(heading, column)| column.kind != ColumnType::Text && is_words(heading))
}

fn is_lacking(text: &str) -> bool {
    cell::is_null(text) || PLACEHOLDERS.iter().any(|it| it.eq_ignore_ascii_case(text)) || is_stand_in(text)
}

/// A year may head a column of figures.
fn is_value(heading: &str) -> bool {
    looks(heading) != ColumnType::Text && !heading.parse().is_ok_and(|year: u16| (2001..2100).contains(&year))
}

/// `Unit Price` makes the column `unit_price`, and `Code::text` the column `code` of that type.
fn headings(header: &Row) -> Result<Vec<Written>, String> {
    /// As in PostgreSQL.
    const MAX_COLUMNS: usize = 1600;
    /// A plan has many copies of each name.
    const MAX_NAME_BYTES: usize = 1000;
    let width = (0..header.cells.len()).rfind(|&place| !header.text(place).is_empty()).map_or(0, |last| last + 1);
    if width > MAX_COLUMNS {
        return Err(format!("a table may have {MAX_COLUMNS} columns"));
    }
    let mut columns = Vec::<Written>::new();
    for place in 0..width {
        let heading = header.text(place).to_lowercase();
        let (words, kind) =
            heading.split_once("::").map_or((&*heading, None), |(words, kind)| (words, Some(kind.trim())));
        let name = Vec::from_iter(words.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty())).join("_");
        let stated = kind.map(|kind| {
            let unknown = || format!("the type {} is none of {}", quoted(kind), TYPES.map(|it| it.0).join(", "));
            TYPES.iter().find(|(name, _)| *name == kind).map(|it| it.1).ok_or_else(unknown)
        });
        if name.is_empty() {
            return Err(format!("column {} has no heading", place + 1));
        } else if name.len() > MAX_NAME_BYTES {
            return Err(format!("the heading of column {} is longer than {MAX_NAME_BYTES} bytes", place + 1));
        } else if columns.iter().any(|other| other.name == name) {
            return Err(format!("two columns are named {}", quoted(&name)));
        }
        columns.push(Written { name, stated: stated.transpose()?, ..Written::default() });
    }
    Ok(columns)
}

impl Written {
    fn texts(&self) -> impl Iterator<Item = &str> {
        Metered(self.texts.iter())
    }

    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        let cell = |(text, &is_numeric)| Cell { column: "value", text, is_present: true, is_numeric, may_go_on: None };
        self.texts().zip(&self.is_numeric).map(cell)
    }

    /// That of at least half of its values. The others are then refused, where as text they would sort and join wrongly.
    fn apparent_type(&self) -> ColumnType {
        let mut counts = [0usize; TYPES.len()];
        let units = LazyCell::new(|| Units::of(self.texts()));
        for text in self.texts().filter(|text| !is_lacking(text)) {
            // One code such as 007 shows that the others are no numbers either.
            if text.starts_with('0') && is_digits(text.trim_start_matches('0')) {
                return ColumnType::Text;
            }
            let kind = match looks(text) {
                ColumnType::Text if units.is_quantity(text) => ColumnType::Numeric,
                kind => kind,
            };
            counts[kind as usize] += 1;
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
        [Mark::Point, Mark::Comma].into_iter().find(|&mark| shows(mark) && !shows(mark.other()))
    }

    /// That of day and month, if some date shows it and none shows the other.
    fn order(&self) -> Option<DateOrder> {
        let mut shown = self.texts().filter_map(|text| dates::Written::parse(text).ok()?.shows());
        shown.next().filter(|&first| shown.all(|order| order == first))
    }

    /// Refuses text among which are numbers that it would put in the wrong order.
    fn check_order_as_text(&self, lines: &[u64]) -> Result<(), ImportError> {
        let mark = LazyCell::new(|| self.mark().or(Some(Mark::Point)));
        let value = |text| Number::parse(text).ok()?.settled(|| *mark).ok()?.to_string().parse::<f64>().ok();
        let numbers = self.texts().zip(lines).filter_map(|(text, &line)| Some((text, value(text)?, line)));
        let mut numbers = Vec::from_iter(numbers);
        numbers.sort_unstable_by_key(|&(text, _, line)| (text, line));
        let Some([large, small]) = numbers.array_windows().find(|[a, b]| a.1 > b.1) else { return Ok(()) };
        let (name, [first, second]) = (&self.name, [large.0, small.0].map(quoted));
        let cause = format!(
            "{name} has words or codes among its numbers, and as text {first} would sort before {second}. If it is text, head \
             it {name}::text. If not, head it {name}::numeric, and empty any cell that has no number"
        );
        Err(ImportError::at(large.2.max(small.2), cause))
    }

    fn typed(self, lines: &[u64]) -> Result<TypedColumn, ImportError> {
        let kind = self.stated.unwrap_or_else(|| match self.apparent_type() {
            ColumnType::Numeric if WHOLE_COLUMNS.contains(&&*self.name) => ColumnType::Bigint,
            other => other,
        });
        if self.stated.is_none() && kind == ColumnType::Text {
            self.check_order_as_text(lines)?;
        }
        let mut values = StringRecord::new();
        let (mark, order) = (LazyCell::new(|| self.mark()), LazyCell::new(|| self.order()));
        let units = LazyCell::new(|| Units::of(self.texts()));
        let exact = |cell: Cell| {
            match kind {
            ColumnType::Text if self.stated.is_none() && totals::is_label(cell.text) => {
                Err(cell.complaint("marks a total, which a sum would count twice: remove that row"))
            }
            ColumnType::Text => Ok(cell.text.to_owned()),
            _ if cell::is_null(cell.text) => Ok(String::new()),
            ColumnType::Address => cell.parse(cell::address).map(|address| format!("{address:#x}")),
            ColumnType::Hash => cell.parse(|text| hash(text).ok_or("is not a hash")),
            ColumnType::Numeric if cell.number().is_err() && units.is_quantity(cell.text) => Err(cell.complaint(
                "is not a number, and as text 9 would sort after 10: write the number alone, and its unit in another column",
            )),
            ColumnType::Numeric => cell.number().and_then(|it| cell.parse(|_| Ok(it.settled(|| *mark)?.to_string()))),
            ColumnType::Bigint => {
                cell.integer()?.map(|it: i64| it.to_string()).ok_or_else(|| cell.complaint("is not a bigint"))
            }
            ColumnType::Date => cell.parse(|text| in_any_form(date, text, || *order)),
            ColumnType::TimestampTz => cell.parse(|text| in_any_form(moment, text, || *order)),
            ColumnType::Timestamp => cell.parse(|text| in_any_form(local_time, text, || *order)),
        }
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
    // `$1.50` is refused as a number, and not left to sort as text.
    match Number::parse(text.trim_matches(is_unit).trim()) {
        _ if cell::is_address(text) => ColumnType::Address,
        _ if hash(text).is_some() => ColumnType::Hash,
        Ok(_) | Err(ROUNDED) => ColumnType::Numeric,
        _ => type_of_time(text)
            .or_else(|| {
                let bare = dates::Written::parse(text).ok().filter(|it| matches!(it.zone(), Ok(None)))?;
                Some(if bare.time().is_some() { ColumnType::Timestamp } else { ColumnType::Date })
            })
            // Any words after a time may be its zone.
            .or_else(|| dates::starts_with_time(text).then_some(ColumnType::TimestampTz))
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
