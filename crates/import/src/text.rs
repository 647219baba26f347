//! The rows of a CSV file.

use crate::header::{Column, Header};
use crate::number::Number;
use crate::table::{Row, Rows};
use crate::{ImportError, Options, cell};
use csv::ReaderBuilder;
use std::borrow::Cow;

const DELIMITERS: [u8; 4] = *b",;\t|";

const NOT_UTF8: &str = "this is not UTF-8 text: save the file as \"CSV UTF-8\" or as .xlsx";

pub struct Text<'a>(Cow<'a, str>);

impl<'a> Text<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, ImportError> {
        // A byte-order mark overrides UTF-8, and is dropped.
        let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
        if is_damaged {
            let line = Lines::of(&text).at(text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
            return Err(ImportError::at(line, NOT_UTF8));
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
            let mut records = Records::new(&self.0, delimiter, Lines::of(&self.0));
            if let Some(header) = Header::find(&mut records, columns, options)? {
                return Ok((records, header));
            }
        }
        Err(Header::missing(columns))
    }
}

/// How a file separates its values and ends its lines.
#[derive(Clone, Copy)]
pub struct Dialect {
    delimiter: u8,
    ending: u8,
}

impl Dialect {
    /// The rows of a part of the file that starts with a row, on `line`.
    pub fn records(self, bytes: &[u8], line: u64) -> Result<Records<'_>, ImportError> {
        let damaged = |error: std::str::Utf8Error| line + self.lines_in(&bytes[..error.valid_up_to()]);
        let text = str::from_utf8(bytes).map_err(|error| ImportError::at(damaged(error), NOT_UTF8))?;
        Ok(Records::new(text, self.delimiter, Lines { text: bytes, ending: self.ending, offset: 0, line }))
    }

    pub fn lines_in(self, bytes: &[u8]) -> u64 {
        memchr::memchr_iter(self.ending, bytes).count() as u64
    }

    /// How many of `bytes`, which start with a row, are in rows that end there.
    pub fn whole_rows(self, bytes: &[u8]) -> usize {
        if memchr::memchr(b'"', bytes).is_none() {
            return memchr::memrchr2(b'\n', b'\r', bytes).map_or(0, |last| last + 1);
        }
        let (mut reader, mut row, mut start) = (reader(bytes, self.delimiter), csv::ByteRecord::new(), 0);
        while reader.read_byte_record(&mut row).expect("bytes in memory are read without error") {
            start = row.position().map_or(0, csv::Position::byte);
        }
        start as usize
    }
}

fn reader(bytes: &[u8], delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(bytes)
}

pub struct Records<'a> {
    reader: csv::Reader<&'a [u8]>,
    delimiter: u8,
    text: &'a str,
    lines: Lines<'a>,
    /// The last row, as it stands in the file.
    written: &'a str,
}

impl<'a> Records<'a> {
    fn new(text: &'a str, delimiter: u8, lines: Lines<'a>) -> Self {
        Self { reader: reader(text.as_bytes(), delimiter), delimiter, text, lines, written: "" }
    }

    /// How the text is written, how many of its bytes are unread, and the line that they start on.
    pub fn rest(mut self) -> (Dialect, usize, u64) {
        let (dialect, read) =
            (Dialect { delimiter: self.delimiter, ending: self.lines.ending }, self.reader.position());
        (dialect, self.text.len() - read.byte() as usize, self.lines.at(read.byte() as usize))
    }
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
