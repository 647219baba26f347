//! A user's own table, with any columns. Its numbers are read as the cells hold them, whatever a name, a format or another
//! sheet says.

mod column;
mod delimiter;
mod subtotals;
mod sum;
mod titles;
mod totals;

pub use column::TypedColumn;
pub use totals::TotalRow;

use crate::cell::{NO_RESULT, quoted};
use crate::header::{Header, Shape};
use crate::table::{NOT_CALCULATED, Row, Rows, is_workbook};
use crate::text::Text;
use crate::unread::Ignored;
use crate::workbook::Workbook;
use crate::{ImportError, Options};
use admission::checkpoint;
use column::{Written, is_value, is_words};

/// It is held in memory, and a small workbook can unpack to much.
const MAX_CELLS: usize = 10_000_000;
const MAX_BYTES: usize = 128 << 20;

/// As for text that a SQL function builds.
const MAX_CELL_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct AnyTable {
    pub columns: Vec<TypedColumn>,
    pub rows: usize,
    /// The lines that were left out, in order: titles, notes, totals and repeats of the headings.
    pub skipped_lines: Vec<u64>,
    /// The refusal that is due unless something outside the file shows that its first row is headings.
    pub doubt: Option<ImportError>,
}

/// Reads a CSV file or a workbook. Its headings are in the first row that is not text to ignore.
pub fn any_table(bytes: &[u8], options: &Options, total_row: Option<TotalRow>) -> Result<AnyTable, ImportError> {
    let cells = if is_workbook(bytes, options)? { of_workbook(bytes, options) } else { of_text(bytes, options) };
    let table = cells.and_then(|cells| cells.without_totals(total_row)?.typed(options));
    // Work that was stopped halfway proves nothing.
    checkpoint()?;
    table
}

fn of_workbook(bytes: &[u8], options: &Options) -> Result<Cells, ImportError> {
    let mut workbook = Workbook::open(bytes)?;
    let (rows, header) = workbook.table(&[], options)?;
    Cells::read(rows, header, options).or_else(|refusal| {
        let (rows, header) = workbook.table(&[], options)?;
        Err(titles::above_a_wider_row(rows, header.row, options).map_or(refusal, |it| it.refusal))
    })
}

fn of_text(bytes: &[u8], options: &Options) -> Result<Cells, ImportError> {
    let text = Text::decode(bytes)?;
    let cells = delimiter::cells(&text, options);
    // A title shows no delimiter, so the table below it may pass for one column.
    if cells.as_ref().is_ok_and(|it| it.columns.len() > 1 || it.states_a_type()) {
        return cells;
    }
    let titled = |(rows, header): (_, Header<0>)| titles::above_a_wider_row(rows, header.row, options);
    text.tables(options).flatten().filter_map(titled).max_by_key(|it| it.width).map_or(cells, |it| Err(it.refusal))
}

/// A table as it stands in the file.
struct Cells {
    header_line: u64,
    /// Those of the columns.
    headings: Vec<String>,
    columns: Vec<Written>,
    /// That of each row.
    lines: Vec<u64>,
    skipped_lines: Vec<u64>,
}

impl Cells {
    fn read(mut rows: impl Rows, header: Header<0>, options: &Options) -> Result<Self, ImportError> {
        let (mut skipped_lines, header, ignored) = (header.title_lines().0, header.row, Ignored::by(options));
        let mut columns = headed(&header).map_err(|cause| ImportError::at(header.line, cause))?;
        let (width, written_width, is_wide) = (columns.len(), header.cells.len(), header.values().nth(1).is_some());
        let shape = Shape { least_width: width, width, written_width, read: (0..width).collect(), has_address: false };
        let (mut row, mut lines, mut bytes) = (Row::default(), Vec::new(), 0);
        while rows.next(&mut row)? {
            if row.is_blank() {
                continue;
            }
            let refuse = |cause| ImportError::at(row.line, cause);
            rows.check_whole(&row, &shape).map_err(refuse)?;
            let is_note = is_wide && row.values().nth(1).is_none();
            if (is_note && !ignored.is_empty() && ignored.has(&row.joined())) || (is_wide && row.cells == header.cells)
            {
                skipped_lines.push(row.line);
                continue;
            }
            // A row of another length has had a value split or lost.
            let count = row.cells.len();
            if (rows.has_full_rows() && count != written_width) || row.width() > width {
                let advice = "give each row one for each, and quote a number with commas";
                let cause = format!("there are {count} values under {width} headings: {advice}");
                let of_note = is_note.then(|| format!(". This row may be a note. {}", ignored.advice(&[row.joined()])));
                return Err(refuse(cause + &of_note.unwrap_or_default()));
            }
            lines.push(row.line);
            bytes += row.cells.as_slice().len();
            if lines.len() * width > MAX_CELLS || bytes > MAX_BYTES {
                return Err(refuse(format!("a table may have {MAX_CELLS} cells, with {} MiB", MAX_BYTES >> 20)));
            }
            for (place, column) in columns.iter_mut().enumerate() {
                let (text, name) = (row.text(place), &column.name);
                if name.is_empty() && !text.is_empty() {
                    return Err(ImportError::at(header.line, no_heading(place)));
                } else if text == NO_RESULT {
                    return Err(refuse(format!("{name} {NOT_CALCULATED}")));
                } else if text.len() > MAX_CELL_BYTES {
                    return Err(refuse(format!("in {name}, a cell may have {} MiB", MAX_CELL_BYTES >> 20)));
                }
                column.push(text, row.numeric.binary_search(&place).is_ok());
            }
        }
        columns.retain(|column| !column.name.is_empty());
        let headings = header.values().map(Into::into).collect();
        Ok(Self { header_line: header.line, headings, columns, lines, skipped_lines })
    }

    fn states_a_type(&self) -> bool {
        self.columns.iter().any(Written::is_stated)
    }

    fn without_totals(mut self, total_row: Option<TotalRow>) -> Result<Self, ImportError> {
        let found = (total_row != Some(TotalRow::Keep)).then(|| totals::find(&self.columns, &self.lines));
        let Some(totals) = found.transpose()?.flatten() else { return Ok(self) };
        total_row.ok_or(totals.refusal)?;
        self.columns = self.columns.into_iter().map(|column| column.without(&totals.rows)).collect();
        let mut is_total = totals.rows.into_iter();
        self.skipped_lines.extend(self.lines.extract_if(.., |_| is_total.next() == Some(true)));
        self.skipped_lines.sort_unstable();
        Ok(self)
    }

    fn typed(self, options: &Options) -> Result<AnyTable, ImportError> {
        let (headings, line) = (Vec::from_iter(self.headings.iter().map(String::as_str)), self.header_line);
        let with_advice = |refusal| {
            let cells = |row| Vec::from_iter(self.columns.iter().map(|column| column.text(row)));
            let rows = self.lines.iter().enumerate().map(|(row, &line)| (line, cells(row)));
            titles::with_advice(refusal, std::iter::once((line, headings.clone())).chain(rows), options)
        };
        let columns = self.columns.iter().map(|column| column.typed(&self.lines));
        let columns: Vec<_> = columns.collect::<Result<_, _>>().map_err(with_advice)?;
        let headed = || headings.iter().zip(&columns);
        if let Some((heading, _)) =
            headed().find(|(it, column)| is_value(it) && (column.would_hold(it) || self.lines.is_empty()))
        {
            let cause = format!("{} is a value, and no heading: add a first row with the headings", quoted(heading));
            return Err(ImportError::at(line, cause));
        }
        // Above other words, any could be a value.
        let shows_headings = headed().any(|(heading, column)| !column.is_text() && is_words(heading));
        let doubt = (!self.states_a_type() && !shows_headings).then(|| {
            let (first, name) = (quoted(headings[0]), &columns[0].name);
            let cause = format!(
                "{first} could be a value or a heading, and the query names none of the table's columns. If it is a value, add \
                 a first row with the headings. If it is a heading, name the column {name} in the query, or head it {name}::text"
            );
            ImportError::at(line, cause)
        });
        Ok(AnyTable { columns, rows: self.lines.len(), skipped_lines: self.skipped_lines, doubt })
    }
}

fn no_heading(place: usize) -> String {
    format!("column {} has no heading", place + 1)
}

/// A column for each place of the header. One with a blank heading has no name, and must stay blank.
fn headed(header: &Row) -> Result<Vec<Written>, String> {
    /// As in PostgreSQL.
    const MAX_COLUMNS: usize = 1600;
    /// A plan has many copies of each name.
    const MAX_NAME_BYTES: usize = 1000;
    if header.width() > MAX_COLUMNS {
        return Err(format!("a table may have {MAX_COLUMNS} columns"));
    }
    let mut columns = Vec::<Written>::new();
    for place in 0..header.width() {
        let column = Written::headed(header.text(place))?;
        match &column.name {
            _ if header.text(place).is_empty() => {}
            name if name.is_empty() => return Err(no_heading(place)),
            name if name.len() > MAX_NAME_BYTES => {
                return Err(format!("the heading of column {} is longer than {MAX_NAME_BYTES} bytes", place + 1));
            }
            name if columns.iter().any(|other| other.name == *name) => {
                return Err(format!("two columns are named {}", quoted(name)));
            }
            _ => {}
        }
        columns.push(column);
    }
    Ok(columns)
}
