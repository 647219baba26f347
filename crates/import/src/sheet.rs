//! Finds the table in a saved spreadsheet.

use super::{ImportError, cell};
use csv::{ReaderBuilder, StringRecord};

const DELIMITERS: [u8; 4] = *b",;\t|";

/// Rows that may stand above the header: titles, notes and blanks.
const MAX_TITLE_ROWS: usize = 50;

#[derive(Clone, Copy)]
pub enum Column {
    Required(&'static str),
    Optional(&'static str),
}

impl Column {
    fn name(self) -> &'static str {
        let (Column::Required(name) | Column::Optional(name)) = self;
        name
    }

    /// `From Block`, `from-block` and `FromBlock` all name `from_block`.
    fn is_named_by(self, heading: &str) -> bool {
        letters(heading).eq(letters(self.name()))
    }
}

fn letters(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase)
}

/// One value, without the spaces around it. It is empty if the file lacks an optional column.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    column: &'static str,
    text: &'a str,
}

impl<'a> Cell<'a> {
    /// Names the column and the value in the parser's complaint.
    pub fn parse<T>(self, parser: impl FnOnce(&'a str) -> Result<T, &'static str>) -> Result<T, String> {
        parser(self.text).map_err(|cause| match self.text {
            "" => format!("{} is empty", self.column),
            text => format!("{} {:?} {cause}", self.column, text.chars().take(100).collect::<String>()),
        })
    }
}

/// Calls `each` with the line number and cells of every row below the header that is not blank.
pub fn read_rows<const N: usize>(
    bytes: &[u8],
    columns: [Column; N],
    mut each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String>,
) -> Result<(), ImportError> {
    // A byte-order mark overrides UTF-8, and is dropped.
    let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
    let mut lines = Lines::of(&text);
    if is_damaged {
        let line = lines.at(text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
        return Err(ImportError { line, cause: "this is not UTF-8 text: save the file as \"CSV UTF-8\"".into() });
    }
    let (mut reader, header) = find_header(&text, &columns)?;
    let header_line = lines.of_record(&header);
    let places = place_columns(&header, columns).map_err(|cause| ImportError { line: header_line, cause })?;
    let is_filled = |cell: &str| !cell.trim().is_empty();
    let width = header.len() - header.iter().rev().take_while(|heading| !is_filled(heading)).count();
    let (mut row, mut rows) = (StringRecord::new(), 0);
    while reader.read_record(&mut row).expect("text in memory is read without error") {
        if !row.iter().any(is_filled) || row == header {
            continue;
        }
        let line = lines.of_record(&row);
        let cell = |nth: usize| {
            let text = places[nth].and_then(|place| row.get(place)).unwrap_or("").trim();
            Cell { column: columns[nth].name(), text }
        };
        // A value beyond the last heading is most often the rest of a number that was split at its comma.
        if row.iter().skip(width).any(is_filled) {
            let cause = "there are more values than headings: write numbers without separators".into();
            return Err(ImportError { line, cause });
        }
        if b"\n\r".iter().any(|end| row.as_slice().as_bytes().contains(end)) && row.iter().any(holds_a_row) {
            let cause = "a quotation mark is not closed, so later rows would be lost: close it or remove it".into();
            return Err(ImportError { line, cause });
        }
        each(line, std::array::from_fn(cell)).map_err(|cause| ImportError { line, cause })?;
        rows += 1;
    }
    match rows {
        0 => Err(ImportError { line: header_line, cause: "there are no rows below the header".into() }),
        _ => Ok(()),
    }
}

/// Whether a quoted value runs on into a line with several cells, one of them an address, as every row has.
fn holds_a_row(value: &str) -> bool {
    let is_delimiter = |c| u8::try_from(c).is_ok_and(|byte| DELIMITERS.contains(&byte));
    let is_row = |line: &str| {
        line.contains(is_delimiter) && line.split(is_delimiter).any(|cell| cell::address(cell.trim()).is_ok())
    };
    value.split(['\n', '\r']).skip(1).any(is_row)
}

/// The header is the first row that names every required column, under any of the delimiters.
fn find_header<'a>(text: &'a str, columns: &[Column]) -> Result<(csv::Reader<&'a [u8]>, StringRecord), ImportError> {
    let required = || columns.iter().filter(|column| matches!(column, Column::Required(_)));
    let is_header = |row: &StringRecord| required().all(|column| row.iter().any(|cell| column.is_named_by(cell)));
    let found = DELIMITERS.into_iter().find_map(|delimiter| {
        let mut builder = ReaderBuilder::new();
        let mut reader = builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
        let header = reader.records().take(MAX_TITLE_ROWS + 1).flatten().find(is_header)?;
        Some((reader, header))
    });
    found.ok_or_else(|| {
        let names: Vec<&str> = required().map(|column| column.name()).collect();
        ImportError { line: 1, cause: format!("no header row names the columns {}", names.join(", ")) }
    })
}

fn place_columns<const N: usize>(header: &StringRecord, columns: [Column; N]) -> Result<[Option<usize>; N], String> {
    let mut places = [None; N];
    for (place, heading) in header.iter().enumerate() {
        if let Some(nth) = columns.iter().position(|column| column.is_named_by(heading))
            && places[nth].replace(place).is_some()
        {
            return Err(format!("two columns are named {}", columns[nth].name()));
        }
    }
    // Other columns are ignored, but ignoring `start_block` would silently give a fund a wallet for all time.
    let absent = columns.iter().zip(places).filter(|(_, place)| place.is_none()).map(|(column, _)| column.name());
    for heading in header.iter().filter(|heading| !columns.iter().any(|column| column.is_named_by(heading))) {
        if let Some(name) = absent.clone().find(|name| may_stand_for(heading, name)) {
            return Err(format!("column {heading:?} is unknown: name it {name} or remove it"));
        }
    }
    Ok(places)
}

/// Whether an unknown heading may be meant as `from_block` or as `to_block`, whichever `column` is.
fn may_stand_for(heading: &str, column: &str) -> bool {
    let word: String = letters(heading).collect();
    let padding = ["valid", "effective", "owned", "date", "height", "block"];
    match &*padding.iter().fold(word.clone(), |word, part| word.replace(part, "")) {
        "from" | "start" | "since" => column == "from_block",
        "to" | "end" | "until" => column == "to_block",
        _ => word.contains("block"),
    }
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
        self.line += self.text[self.offset..offset].iter().filter(|&&byte| byte == self.ending).count() as u64;
        self.offset = offset;
        self.line
    }

    /// A record's position is before the empty lines that the reader skipped to reach it.
    fn of_record(&mut self, record: &StringRecord) -> u64 {
        let start = record.position().map_or(self.offset, |position| position.byte() as usize);
        self.at(start + self.text[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count())
    }
}
