//! Reads the table in a saved spreadsheet, and lets no value in it go unread unless the user has said so.

use crate::cell::{self, Cell, NO_RESULT};
use crate::header::{Column, Header, Shape, words};
use crate::text::Text;
use crate::unread::Ignored;
use crate::workbook::Workbook;
use crate::{ImportError, Options, split};
use csv::StringRecord;
use std::collections::BTreeSet;

/// How a ZIP archive starts, and so a workbook.
const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

pub const NOT_CALCULATED: &str = "is a formula with no saved result, or in a workbook that is yet to be calculated: open it in a \
    spreadsheet, recalculate it and save it, or write values in place of formulas";

/// Four times what a spreadsheet has.
const MAX_ROW_CELLS: usize = 1 << 16;

pub fn check_width(line: u64, cells: usize) -> Result<(), ImportError> {
    match cells {
        ..=MAX_ROW_CELLS => Ok(()),
        _ => Err(ImportError::at(line, format!("a row may have {MAX_ROW_CELLS} cells"))),
    }
}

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
        self.values().next().is_none()
    }

    /// The number of places up to its last value.
    pub fn width(&self) -> usize {
        (0..self.cells.len()).rfind(|&place| !self.text(place).is_empty()).map_or(0, |last| last + 1)
    }

    /// All that it says, as one text.
    pub fn joined(&self) -> String {
        self.values().collect::<Vec<_>>().join(" ")
    }

    pub fn values(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(str::trim).filter(|cell| !cell.is_empty())
    }
}

/// The rows of one file format.
pub trait Rows {
    /// Fills `row` with the next one, if there is one.
    fn next(&mut self, row: &mut Row) -> Result<bool, ImportError>;

    /// Refuses the last row if it may not be what its writer meant.
    fn check_whole(&self, row: &Row, shape: &Shape) -> Result<(), String>;

    /// Whether a row has its empty cells at the end too. A sheet's rows end at their last value.
    fn has_full_rows(&self) -> bool {
        false
    }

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
    if is_workbook(bytes, options)? {
        let mut workbook = Workbook::open(bytes)?;
        let (sheet, header) = workbook.table(columns, options)?;
        return read_below(sheet, header, options, columns, each);
    }
    let text = Text::decode(bytes)?;
    let (records, header) = text.table(columns, options)?;
    read_below(records, header, options, columns, each)
}

/// Any other file is refused if a sheet is named.
pub fn is_workbook(bytes: &[u8], options: &Options) -> Result<bool, ImportError> {
    match bytes.starts_with(ZIP_SIGNATURE) {
        false if options.own_sheet().is_some() => {
            Err(ImportError::of_file("a sheet is named, but the file is not an .xlsx workbook"))
        }
        is_workbook => Ok(is_workbook),
    }
}

/// Whether a file that starts so is neither a workbook nor UTF-16.
pub fn is_utf8_text(start: &[u8], options: &Options) -> bool {
    let is_utf8 = encoding_rs::Encoding::for_bom(start).is_none_or(|(encoding, _)| encoding == encoding_rs::UTF_8);
    is_utf8 && !start.starts_with(ZIP_SIGNATURE) && options.own_sheet().is_none()
}

fn read_below<const N: usize>(
    rows: impl Rows,
    header: Header<N>,
    options: &Options,
    columns: &[Column; N],
    each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String>,
) -> Result<Header<N>, ImportError> {
    let mut seen = Seen::default();
    seen.read(rows, &header, options, columns, each)?;
    seen.check(header, options, columns)
}

/// What the rows that were read show of the whole table.
#[derive(Default)]
pub struct Seen {
    has_rows: bool,
    /// The unknown columns that hold a value.
    filled: BTreeSet<usize>,
    /// The words of the lines that were passed over.
    footnotes: BTreeSet<String>,
}

impl Seen {
    pub fn and(mut self, other: Seen) -> Seen {
        self.filled.extend(other.filled);
        self.footnotes.extend(other.footnotes);
        self.has_rows |= other.has_rows;
        self
    }

    pub fn read<const N: usize>(
        &mut self,
        mut rows: impl Rows,
        header: &Header<N>,
        options: &Options,
        columns: &[Column; N],
        mut each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String>,
    ) -> Result<(), ImportError> {
        let (mut row, shape, ignored) = (Row::default(), header.shape(columns), Ignored::by(options));
        let is_note = |row: &Row| row.values().nth(1).is_none();
        while rows.next(&mut row)? {
            if row.is_blank() || row.cells == header.row.cells {
                continue;
            }
            let refuse = |cause| ImportError::at(row.line, cause);
            rows.check_whole(&row, &shape).map_err(refuse)?;
            if !ignored.is_empty() && is_note(&row) && ignored.has(&row.joined()) {
                self.footnotes.insert(words(&row.joined()).collect());
                continue;
            }
            self.filled.extend(header.unknown.iter().filter(|&&place| !row.text(place).is_empty()));
            let halves = split::check(&rows, &row, (header, &shape), columns).map_err(refuse)?;
            let cells: [Cell; N] = std::array::from_fn(|nth| {
                let place = header.places[nth];
                Cell {
                    column: columns[nth].name,
                    text: place.map_or("", |place| row.text(place)),
                    is_present: place.is_some(),
                    is_numeric: place.is_some_and(|place| row.numeric.contains(&place)),
                    may_go_on: halves[nth],
                }
            });
            if let Some(cell) = cells.iter().find(|cell| cell.text == NO_RESULT) {
                return Err(refuse(format!("{} {NOT_CALCULATED}", cell.column)));
            }
            each(row.line, cells).map_err(|cause| match is_note(&row) {
                true => refuse(format!("{cause}, so this row is not read. {}", ignored.advice(&[row.joined()]))),
                false => refuse(cause),
            })?;
            self.has_rows = true;
        }
        Ok(())
    }

    pub fn check<const N: usize>(
        self,
        header: Header<N>,
        options: &Options,
        columns: &[Column; N],
    ) -> Result<Header<N>, ImportError> {
        if header.shape(columns).has_address {
            // Sorting a sheet can move its header down among the rows. No other title bears on a list of addresses.
            let has_address = |text: &str| text.split(|it: char| !it.is_alphanumeric()).any(cell::starts_an_address);
            let rows = header.titles.iter().filter(|title| title.values().any(has_address));
            let doubt = "may be a row that stands above the header";
            Ignored::by(options).check(rows.map(|row| (row.line, row.joined())), doubt)?;
        }
        let filled: Vec<usize> = self.filled.into_iter().collect();
        if !self.has_rows {
            return Err(ImportError::at(header.row.line, "there are no rows below the header"));
        }
        let header = Header { footnotes: self.footnotes.into_iter().collect(), ..header };
        if filled.is_empty() { Ok(header) } else { Err(header.refuse(&filled, columns, options)) }
    }
}
