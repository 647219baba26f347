//! The rows of a CSV file.

use crate::header::{Column, Header};
use crate::number::Number;
use crate::table::{Row, Rows};
use crate::{ImportError, Options, cell};
use csv::ReaderBuilder;
use std::borrow::Cow;

const DELIMITERS: [u8; 4] = *b",;\t|";

pub struct Text<'a>(Cow<'a, str>);

impl<'a> Text<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, ImportError> {
        // A byte-order mark overrides UTF-8, and is dropped.
        let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
        if is_damaged {
            let line = Lines::of(&text).at(text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
            return Err(ImportError::at(line, "this is not UTF-8 text: save the file as \"CSV UTF-8\" or as .xlsx"));
        }
        Ok(Self(text))
    }

    /// The rows below the header, under whichever delimiter gives one.
    pub fn table<const N: usize>(
        &self,
        columns: &[Column; N],
        options: &Options,
    ) -> Result<(Records<'_>, Header<N>), ImportError> {
        for delimiter in DELIMITERS {
            let mut builder = ReaderBuilder::new();
            let reader = builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(self.0.as_bytes());
            let mut records = Records { reader, delimiter, text: &self.0, lines: Lines::of(&self.0), written: "" };
            if let Some(header) = Header::find(&mut records, columns, options)? {
                return Ok((records, header));
            }
        }
        Err(Header::missing(columns))
    }
}

pub struct Records<'a> {
    reader: csv::Reader<&'a [u8]>,
    delimiter: u8,
    text: &'a str,
    lines: Lines<'a>,
    /// The last row, as it stands in the file.
    written: &'a str,
}

impl Rows for Records<'_> {
    fn next(&mut self, row: &mut Row) -> Result<bool, ImportError> {
        let start = self.reader.position().byte() as usize;
        if !self.reader.read_record(&mut row.cells).expect("text in memory is read without error") {
            return Ok(false);
        }
        // The reader has also passed the empty lines before the row.
        let end = self.reader.position().byte() as usize;
        self.written = self.text[start..end].trim_start_matches(['\r', '\n']);
        row.line = self.lines.at(end - self.written.len());
        if self.written.contains('"') && row.cells.iter().any(|value| holds_a_row(value, self.delimiter.into())) {
            let cause = "a quotation mark is not closed, so later rows would be lost: close it or remove it";
            return Err(ImportError::at(row.line, cause));
        }
        Ok(true)
    }

    fn joins_by_comma(&self, first: &str, second: &str) -> bool {
        self.delimiter == b',' && self.written.contains(&format!("{first},{second}"))
    }
}

/// Whether a quoted value runs on into a line like a row: cells with an address, or three or more with a number.
fn holds_a_row(value: &str, delimiter: char) -> bool {
    let is_row = |line: &str| {
        let cells = || line.split(delimiter).map(str::trim);
        (line.contains(delimiter) && cells().any(cell::is_address))
            || (cells().count() >= 3 && cells().any(|cell| Number::parse(cell).is_ok()))
    };
    value.split(['\n', '\r']).skip(1).any(is_row)
}

/// Turns rising byte offsets into line numbers, whichever way lines end.
struct Lines<'a> {
    text: &'a [u8],
    ending: u8,
    offset: usize,
    line: u64,
}

impl<'a> Lines<'a> {
    fn of(text: &'a str) -> Self {
        Self { text: text.as_bytes(), ending: if text.contains('\n') { b'\n' } else { b'\r' }, offset: 0, line: 1 }
    }

    fn at(&mut self, offset: usize) -> u64 {
        self.line += memchr::memchr_iter(self.ending, &self.text[self.offset..offset]).count() as u64;
        self.offset = offset;
        self.line
    }
}
