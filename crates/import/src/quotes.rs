//! Tells a CSV file's quoted values from stray quotation marks, such as ditto marks, which take in cells or whole rows.

use crate::cell::{self, Parsed};
use crate::header::Shape;
use crate::number::Number;
use admission::Metered;
use csv::StringRecord;

const STRAY: &str = "a quotation mark is not closed, so later rows or cells would be lost: close it or remove it";

const LINE_ENDS: [char; 2] = ['\n', '\r'];

/// Refuses a value that runs on into a line like a row. This needs no header.
pub fn check_closed(cells: &StringRecord, delimiter: char) -> Parsed<()> {
    let holds_a_row = |value: &str| value.split(LINE_ENDS).skip(1).any(|line| is_like_a_row(line, delimiter));
    if cells.iter().any(holds_a_row) { Err(STRAY) } else { Ok(()) }
}

/// Refuses a row, as it is `written`, that makes more sense with its quotation marks as plain text.
pub fn check_meant(written: &str, cells: &StringRecord, delimiter: char, shape: &Shape) -> Parsed<()> {
    let width = |text: &str| text.split(delimiter).count();
    let is_row = |line: &&str| {
        width(line) >= shape.least_width
            && is_like_a_row(line, delimiter)
            && (!shape.has_address || has_address(line, delimiter))
    };
    // Had it taken in the start of a row, its closing mark would stand among that row's notes.
    let may_end_in_a_row = |value: &str| {
        let last_line = value.rsplit_once(LINE_ENDS).map(|(_, last)| last);
        width(value) >= shape.least_width && last_line.is_some_and(|last| !shape.read.contains(&(width(last) - 1)))
    };
    let takes_in_a_row = cells.iter().any(may_end_in_a_row) && written.split(LINE_ENDS).filter(is_row).count() > 1;
    // A delimiter at the end of each line makes a row look whole that has lost a cell.
    let ends_empty = cells.iter().next_back().is_some_and(|last| last.trim().is_empty());
    let is_short = cells.len() < if ends_empty { shape.written_width } else { shape.width };
    let has_room = (shape.width - 1..cells.len()).all(|place| cells[place].trim().is_empty());
    let is_between_marks = |value: &str| value.starts_with(delimiter) && value.ends_with(delimiter);
    let runs_on = |value: &str| value.trim_end().contains(LINE_ENDS) || (is_short && value.contains(delimiter));
    let is_stray = takes_in_a_row
        || (has_room && cells.iter().any(is_between_marks))
        || (cells.iter().any(runs_on) && !is_well_quoted(written, delimiter))
        || (has_room && closes_where_a_cell_starts(written, cells, delimiter));
    if is_stray { Err(STRAY) } else { Ok(()) }
}

/// As in `"old,"new"`, where the mark that opens one cell has closed the one before.
fn closes_where_a_cell_starts(written: &str, cells: &StringRecord, delimiter: char) -> bool {
    let is_joined = |value: &str| {
        Metered(value.match_indices(delimiter))
            .any(|(at, _)| written.contains(&format!("\"{}\"", &value[..=at])) && at + 1 < value.len())
    };
    !is_well_quoted(written, delimiter) && cells.iter().any(is_joined)
}

/// A reader of CSV takes a quotation mark for text if a space stands before it, as in `1, "Oak"`.
pub fn unquote_after_spaces(cells: &mut StringRecord) {
    let unquoted = |value: &str| {
        let inner = value.strip_prefix(char::is_whitespace)?.trim().strip_prefix('"')?.strip_suffix('"')?;
        inner.split("\"\"").all(|part| !part.contains('"')).then(|| inner.replace("\"\"", "\""))
    };
    if cells.iter().any(|value| unquoted(value).is_some()) {
        *cells = cells.iter().map(|value| unquoted(value).unwrap_or_else(|| value.into())).collect();
    }
}

/// A ditto mark in the file's very last cell opens a value with nothing in it, which would read as an empty cell.
pub fn keep_last_mark(written: &str, cells: &mut StringRecord, delimiter: char) {
    let is_empty = cells.iter().next_back().is_some_and(|last| last.trim().is_empty());
    if is_empty && written.trim_end().ends_with(&format!("{delimiter}\"")) && !is_well_quoted(written, delimiter) {
        cells.truncate(cells.len() - 1);
        cells.push_field("\"");
    }
}

/// Whether each cell that opens with a quotation mark also ends with one. The reader takes those that do not, and tells nobody.
fn is_well_quoted(written: &str, delimiter: char) -> bool {
    let mut rest = written;
    loop {
        let is_quoted = rest.starts_with('"');
        // A doubled mark closes the value and opens it again.
        while let Some(inner) = rest.strip_prefix('"') {
            let Some((_, after)) = inner.split_once('"') else { return false };
            rest = after;
        }
        let (tail, next) = rest.split_once(delimiter).unwrap_or((rest, ""));
        if is_quoted && !tail.trim().is_empty() {
            return false;
        }
        if next.is_empty() {
            return true;
        }
        rest = next;
    }
}

/// Cells with an address, or three or more with a number.
fn is_like_a_row(line: &str, delimiter: char) -> bool {
    let cells = || bare_cells(line, delimiter);
    (line.contains(delimiter) && has_address(line, delimiter))
        || (cells().count() >= 3 && cells().any(|cell| Number::parse(cell).is_ok()))
}

fn has_address(line: &str, delimiter: char) -> bool {
    bare_cells(line, delimiter).any(cell::is_address)
}

fn bare_cells(line: &str, delimiter: char) -> impl Iterator<Item = &str> {
    line.split(delimiter).map(|cell| cell.trim().trim_matches('"'))
}
