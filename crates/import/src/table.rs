//! Reads the table in a saved spreadsheet, and lets no value in it go unread unless the user has said so.

use crate::cell::Cell;
use crate::header::{Column, Header, Shape};
use crate::number::is_digits;
use crate::text::Text;
use crate::workbook::Workbook;
use crate::{ImportError, Options};
use csv::StringRecord;
use std::collections::BTreeSet;

/// How a ZIP archive starts, and so a workbook.
const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

#[derive(Default)]
pub struct Row {
    pub line: u64,
    pub cells: StringRecord,
    /// The places that a workbook holds as numbers.
    pub numeric: Vec<usize>,
}

impl Row {
    pub fn text(&self, place: usize) -> &str {
        self.cells.get(place).unwrap_or("").trim()
    }

    pub fn is_blank(&self) -> bool {
        self.cells.iter().all(|cell| cell.trim().is_empty())
    }
}

/// The rows of one file format.
pub trait Rows {
    /// Fills `row` with the next one, if there is one.
    fn next(&mut self, row: &mut Row) -> Result<bool, ImportError>;

    /// Refuses the last row if it may not be what its writer meant.
    fn check_whole(&self, row: &Row, shape: &Shape) -> Result<(), String>;

    /// Whether the last row has these two values with only a comma between them.
    fn joins_by_comma(&self, _first: &str, _second: &str) -> bool {
        false
    }
}

/// Calls `each` with the line number and cells of every row below the header that is not blank, and gives the header.
pub fn read_rows<const N: usize>(
    bytes: &[u8],
    options: &Options,
    columns: &[Column; N],
    each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String>,
) -> Result<Header<N>, ImportError> {
    if bytes.starts_with(ZIP_SIGNATURE) {
        let mut workbook = Workbook::open(bytes)?;
        let (sheet, header) = workbook.table(columns, options)?;
        return read_below(sheet, header, columns, each);
    }
    if options.sheet.is_some() {
        return Err(ImportError::of_file("a sheet is named, but the file is not an .xlsx workbook"));
    }
    let text = Text::decode(bytes)?;
    let (records, header) = text.table(columns, options)?;
    read_below(records, header, columns, each)
}

/// Whether a file that starts so is neither a workbook nor UTF-16.
pub fn is_utf8_text(start: &[u8], options: &Options) -> bool {
    let is_utf8 = encoding_rs::Encoding::for_bom(start).is_none_or(|(encoding, _)| encoding == encoding_rs::UTF_8);
    is_utf8 && !start.starts_with(ZIP_SIGNATURE) && options.sheet.is_none()
}

fn read_below<const N: usize>(
    rows: impl Rows,
    header: Header<N>,
    columns: &[Column; N],
    each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String>,
) -> Result<Header<N>, ImportError> {
    let mut seen = Seen::default();
    seen.read(rows, &header, columns, each)?;
    seen.check(header, columns)
}

/// What the rows that were read show of the whole table.
#[derive(Default)]
pub struct Seen {
    has_rows: bool,
    /// The unknown columns that hold a value.
    filled: BTreeSet<usize>,
    /// Whether some row leaves out its last cells. A full row may then be a short one in which a number was split.
    has_short_rows: bool,
    /// The first full row that would be in doubt.
    split: Option<ImportError>,
}

impl Seen {
    pub fn and(mut self, other: Seen) -> Seen {
        self.filled.extend(other.filled);
        self.has_rows |= other.has_rows;
        self.has_short_rows |= other.has_short_rows;
        Seen { split: self.split.into_iter().chain(other.split).min_by_key(|error| error.line), ..self }
    }

    pub fn read<const N: usize>(
        &mut self,
        mut rows: impl Rows,
        header: &Header<N>,
        columns: &[Column; N],
        mut each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String>,
    ) -> Result<(), ImportError> {
        let (mut row, shape) = (Row::default(), header.shape(columns));
        while rows.next(&mut row)? {
            if row.is_blank() || row.cells == header.row.cells {
                continue;
            }
            self.filled.extend(header.unknown.iter().filter(|&&place| !row.text(place).is_empty()));
            let cells = std::array::from_fn(|nth| {
                let place = header.places[nth];
                Cell {
                    column: columns[nth].name,
                    text: place.map_or("", |place| row.text(place)),
                    is_present: place.is_some(),
                    is_numeric: place.is_some_and(|place| row.numeric.contains(&place)),
                }
            });
            let refuse = |cause| ImportError::at(row.line, cause);
            rows.check_whole(&row, &shape).map_err(refuse)?;
            let split = check_unsplit(&rows, &row, header, columns).map_err(refuse)?;
            each(row.line, cells).map_err(refuse)?;
            self.split = self.split.take().or(split.map(refuse));
            self.has_short_rows |= row.cells.len() < header.width;
            self.has_rows = true;
        }
        Ok(())
    }

    pub fn check<const N: usize>(self, header: Header<N>, columns: &[Column; N]) -> Result<Header<N>, ImportError> {
        let filled: Vec<usize> = self.filled.into_iter().collect();
        match self.split {
            _ if !self.has_rows => Err(ImportError::at(header.row.line, "there are no rows below the header")),
            Some(split) if self.has_short_rows => Err(split),
            _ if !filled.is_empty() => Err(header.refuse(&filled, columns)),
            _ => Ok(header),
        }
    }
}

/// Refuses a row in which a number may have been split at its own comma. If both halves fit columns that are read, it
/// gives the cause instead, since only the whole file can tell.
fn check_unsplit<const N: usize>(
    rows: &impl Rows,
    row: &Row,
    header: &Header<N>,
    columns: &[Column; N],
) -> Result<Option<String>, String> {
    if (header.width..row.cells.len()).any(|place| !row.text(place).is_empty()) {
        return Err("there are more values than headings: head every column, and quote a number with commas".into());
    }
    let (is_too_wide, mut doubt) = (row.cells.len() > header.row.cells.len(), None);
    for (column, place) in columns.iter().zip(header.places).filter(|(column, _)| column.is_number) {
        let Some(place) = place.filter(|place| place + 1 < row.cells.len()) else { continue };
        let (first, second) = (row.text(place), row.text(place + 1));
        let start = first.trim_start_matches(['-', '\u{2212}', '+', '(', '\'']);
        let next = second.split(['.', ')']).next().unwrap_or("");
        let last_group = start.rsplit(['.', ' ']).next().unwrap_or("");
        if !is_digits(last_group) || !is_digits(next) {
            continue;
        }
        let is_thousands = start.len() <= 3 && !start.starts_with('0') && next.len() == 3;
        let is_whole = last_group == start || last_group.len() == 3;
        let is_fraction = column.may_have_fraction && is_whole && is_digits(second.trim_end_matches(')'));
        let is_suspect = match header.places.contains(&Some(place + 1)) {
            true => is_thousands && (is_too_wide || next.starts_with('0')),
            false => is_thousands || is_fraction || is_too_wide || (next.len() > 1 && next.starts_with('0')),
        };
        if (is_suspect || is_thousands) && rows.joins_by_comma(first, second) {
            let cause = format!(
                "{} {first},{second} may be one number that is split at its comma: put the value in quotation marks, \
                 or save the file as .xlsx",
                column.name
            );
            if is_suspect {
                return Err(cause);
            }
            doubt = Some(cause);
        }
    }
    Ok(doubt)
}
