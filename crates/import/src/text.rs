//! The rows of a CSV file.

use crate::header::{Column, Header, Nearest, Shape};
use crate::table::{Row, Rows, check_width};
use crate::{ImportError, Options, quotes};
use admission::checkpoint;
use csv::ReaderBuilder;
use std::borrow::Cow;
use std::io::{Read, Take};

const DELIMITERS: [u8; 4] = *b",;\t|";

pub const MAX_ROW_BYTES: usize = 2 << 20;
pub const ENDLESS_ROW: &str = "this row does not end within 2 MiB: a quotation mark may not be closed";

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
        let mut nearest = Nearest::default();
        for delimiter in DELIMITERS {
            let mut records = Records::new(&self.0, delimiter, Lines::of(&self.0));
            if let Some(header) = Header::find(&mut records, columns, options, &mut nearest)? {
                return Ok((records, header));
            }
        }
        Err(nearest.refusal(columns))
    }

    /// The first row that is not text to ignore and those below it, under each delimiter, unless the file states one. The most usual is last.
    pub fn tables(&self, options: &Options) -> impl Iterator<Item = Result<(Records<'_>, Header<0>), ImportError>> {
        let stated = self.0.strip_prefix("sep=").and_then(|it| it.bytes().next()).filter(|it| DELIMITERS.contains(it));
        DELIMITERS.into_iter().rev().filter(move |&it| stated.is_none_or(|stated| it == stated)).map(|delimiter| {
            let mut records = Records::new(&self.0, delimiter, Lines::of(&self.0));
            let mut nearest = Nearest::default();
            let header = Header::find(&mut records, &[], options, &mut nearest)?;
            Ok((records, header.ok_or_else(|| nearest.refusal(&[]))?))
        })
    }
}

/// How a file separates its values.
#[derive(Clone, Copy)]
pub struct Dialect {
    delimiter: u8,
}

impl Dialect {
    /// The rows of a part of the file that starts with a row, on `line`.
    pub fn records(self, bytes: &[u8], line: u64) -> Result<Records<'_>, ImportError> {
        let damaged = |error: std::str::Utf8Error| line + lines_in(&bytes[..error.valid_up_to()]);
        let text = str::from_utf8(bytes).map_err(|error| ImportError::at(damaged(error), NOT_UTF8))?;
        Ok(Records::new(text, self.delimiter, Lines { text: bytes, offset: 0, line }))
    }

    /// How many of `bytes`, which start with a row, are in rows that end there.
    pub fn whole_rows(self, bytes: &[u8]) -> usize {
        if memchr::memchr(b'"', bytes).is_none() {
            return cut(bytes, memchr::memrchr2(b'\n', b'\r', bytes).map_or(0, |last| last + 1));
        }
        let (mut reader, mut row, mut start) = (reader(bytes, self.delimiter), csv::ByteRecord::new(), 0);
        while reader.read_byte_record(&mut row).expect("bytes in memory are read without error") {
            start = row.position().map_or(0, csv::Position::byte);
        }
        cut(bytes, start as usize)
    }
}

/// Where to cut after a row that ends at `end`, so that a CR is not parted from its LF and counted as a line of its own.
fn cut(bytes: &[u8], end: usize) -> usize {
    bytes[..end].iter().rposition(|&byte| byte != b'\r').map_or(0, |last| last + 1)
}

/// Counts line endings, of which one file may have all three kinds.
pub fn lines_in(bytes: &[u8]) -> u64 {
    let is_last = |&at: &usize| bytes[at] == b'\n' || bytes.get(at + 1) != Some(&b'\n');
    memchr::memchr2_iter(b'\n', b'\r', bytes).filter(is_last).count() as u64
}

fn reader<R: Read>(bytes: R, delimiter: u8) -> csv::Reader<R> {
    ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(bytes)
}

pub struct Records<'a> {
    reader: csv::Reader<Take<&'a [u8]>>,
    delimiter: u8,
    text: &'a str,
    lines: Lines<'a>,
    /// The last row, as it stands in the file.
    written: &'a str,
}

impl<'a> Records<'a> {
    fn new(text: &'a str, delimiter: u8, lines: Lines<'a>) -> Self {
        Self { reader: reader(text.as_bytes().take(0), delimiter), delimiter, text, lines, written: "" }
    }

    pub fn delimiter(&self) -> char {
        self.delimiter.into()
    }

    /// How the text is written, how many of its bytes are unread, and the line that they start on.
    pub fn rest(mut self) -> (Dialect, usize, u64) {
        let read = cut(self.text.as_bytes(), self.reader.position().byte() as usize);
        (Dialect { delimiter: self.delimiter }, self.text.len() - read, self.lines.at(read))
    }
}

impl Rows for Records<'_> {
    fn next(&mut self, row: &mut Row) -> Result<bool, ImportError> {
        checkpoint()?;
        // The reader also passes the empty lines before the row.
        let position = self.reader.position().byte() as usize;
        let start = self.text.len() - self.text[position..].trim_start_matches(['\r', '\n']).len();
        self.reader.get_mut().set_limit((start - position + MAX_ROW_BYTES + 1) as u64);
        let has_row = self.reader.read_record(&mut row.cells);
        let end = self.reader.position().byte() as usize;
        if end > start + MAX_ROW_BYTES {
            return Err(ImportError::at(self.lines.at(start), ENDLESS_ROW));
        } else if !has_row.expect("text in memory is read without error") {
            return Ok(false);
        }
        self.written = &self.text[start..end];
        row.line = self.lines.at(start);
        check_width(row.line, row.cells.len())?;
        if self.written.contains('"') {
            quotes::check_closed(&row.cells, self.delimiter.into())
                .map_err(|cause| ImportError::at(row.line, cause))?;
            quotes::unquote_after_spaces(&mut row.cells);
            quotes::keep_last_mark(self.written, &mut row.cells, self.delimiter.into());
        }
        Ok(true)
    }

    fn check_whole(&self, row: &Row, shape: &Shape) -> Result<(), String> {
        match self.written.contains('"') {
            true => Ok(quotes::check_meant(self.written, &row.cells, self.delimiter.into(), shape)?),
            false => Ok(()),
        }
    }

    fn has_full_rows(&self) -> bool {
        true
    }

    fn joins_by_comma(&self, first: &str, second: &str) -> bool {
        self.delimiter == b',' && self.written.contains(&format!("{first},{second}"))
    }
}

/// Turns rising byte offsets into line numbers, whichever way lines end.
struct Lines<'a> {
    text: &'a [u8],
    offset: usize,
    line: u64,
}

impl<'a> Lines<'a> {
    fn of(text: &'a str) -> Self {
        Self { text: text.as_bytes(), offset: 0, line: 1 }
    }

    fn at(&mut self, offset: usize) -> u64 {
        self.line += lines_in(&self.text[self.offset..offset]);
        self.offset = offset;
        self.line
    }
}
