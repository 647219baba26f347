//! CSV that names its bound and is safe to open in a spreadsheet.

use bytes::Bytes;
use ledger::{Stamp, warning};
use std::borrow::Cow;

/// Where a spreadsheet may start a new cell or row, whatever the file's own delimiter is.
const SEPARATORS: [char; 5] = [',', ';', '\t', '\n', '\r'];

/// The bound is the heading of a last, empty column: any reader takes that, and it is there with no rows too.
pub struct Csv {
    out: String,
    has_bound: bool,
}

impl Csv {
    pub fn new(columns: impl IntoIterator<Item = impl AsRef<str>>, bound: Option<Stamp>) -> Self {
        Self::narrowed(columns, bound, "")
    }

    /// The same for part of a list. The heading says which, or a file with few rows would pass for the whole.
    pub fn narrowed(columns: impl IntoIterator<Item = impl AsRef<str>>, bound: Option<Stamp>, part: &str) -> Self {
        let mut csv = Self { out: String::new(), has_bound: bound.is_some() };
        csv.write(columns, bound.map(|bound| heading(bound, part)).as_deref());
        csv
    }

    /// For more rows of a file that names its bound.
    pub fn continued() -> Self {
        Self { out: String::new(), has_bound: true }
    }

    /// There must be one cell for each column.
    pub fn row(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>) {
        self.write(cells, self.has_bound.then_some(""));
    }

    /// The same with a remark in the bound's column, for what was not known when the heading was written.
    pub fn row_with(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>, remark: &str) {
        self.write(cells, Some(&csv_cell(remark, ',', |_| false)));
    }

    /// The same where `write` adds the cells, of which there are several.
    #[inline]
    pub fn row_by(&mut self, write: impl FnOnce(&mut Cells<'_>)) {
        write(&mut Cells(&mut self.out));
        if !self.has_bound {
            self.out.pop();
        }
        self.out.push('\n');
    }

    /// What was written since the last call.
    pub fn take(&mut self) -> Bytes {
        std::mem::take(&mut self.out).into()
    }

    fn write(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>, last: Option<&str>) {
        let start = self.out.len();
        cells.into_iter().for_each(|cell| Cells(&mut self.out).text(cell.as_ref()));
        match last {
            Some(last) => self.out += last,
            None => self.out.truncate(start.max(self.out.len().saturating_sub(1))),
        }
        // Readers skip an empty line.
        self.out += if self.out.len() == start { "\"\"\n" } else { "\n" };
    }
}

/// The row that is being written.
pub struct Cells<'a>(&'a mut String);

impl Cells<'_> {
    #[inline]
    pub fn text(&mut self, text: &str) {
        if is_word(text) { self.plain(text) } else { self.plain(&csv_cell(&inert(text), ',', |_| false)) }
    }

    /// A number, a hash or a time. No user may have chosen its characters.
    #[inline]
    pub fn plain(&mut self, text: &str) {
        self.0.push_str(text);
        self.0.push(',');
    }
}

/// Whether it can drive a terminal, or reorder the text around it.
pub fn is_active(c: char) -> bool {
    c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// The text with each such character written as an escape, apart from tabs and the ends of lines.
pub fn inert(text: &str) -> Cow<'_, str> {
    let is_escaped = |c: char| is_active(c) && !matches!(c, '\t' | '\n' | '\r');
    let shown = |c: char| if is_escaped(c) { c.escape_default().to_string() } else { c.into() };
    if text.contains(is_escaped) { text.chars().map(shown).collect() } else { text.into() }
}

/// Whether [`csv_cell`] surely leaves it as it is, as it does numbers and hashes. The loop has no branch, and so uses vectors.
fn is_word(text: &str) -> bool {
    text.bytes().fold(true, |all, byte| all & byte.is_ascii_alphanumeric())
}

fn heading(bound: Stamp, part: &str) -> String {
    let standing = if bound.certified { "certified" } else { "provisional" };
    let block =
        bound.block.zip(bound.block_hash).map_or("no block".into(), |(block, hash)| format!("block {block} {hash}"));
    let warnings = String::from_iter(warning::of_bound(&bound).iter().map(|it| format!("; {}", it.briefly())));
    let heading = format!(
        "{standing} at {block} (funds version {}; decoder version {}{part}; {}{warnings}) [{}]",
        bound.funds_version,
        bound.decoder_version,
        bound.finality(),
        bound.pins()
    );
    if heading.contains(',') { format!("\"{heading}\"") } else { heading }
}

/// Any text as a cell of a CSV file. It is quoted if it must be, or if it `is_reserved` for another meaning.
pub fn csv_cell(text: &str, delimiter: char, is_reserved: impl Fn(&str) -> bool) -> Cow<'_, str> {
    let is_special = |c: char| SEPARATORS.contains(&c) || c == delimiter || c == '"';
    let is_plain = !text.contains(is_special);
    let cell = if is_plain && !is_formula(text) { text.into() } else { Cow::from(defused(text, delimiter)) };
    if is_plain && !is_reserved(&cell) { cell } else { format!("\"{}\"", cell.replace('"', "\"\"")).into() }
}

/// Puts an apostrophe wherever a spreadsheet could start a formula. One that does not split at `delimiter` misses the quotes
/// around a cell, and then starts a cell after each of its own separators.
fn defused(text: &str, delimiter: char) -> String {
    let is_separator = |c: char| SEPARATORS.contains(&c) && (c != delimiter || c != ',');
    let mut out = String::with_capacity(text.len() + 1);
    for (nth, piece) in text.split_inclusive(is_separator).enumerate() {
        // A number in a list, such as the -2 of [1,-2], is still a number.
        let bare = piece.trim_start_matches(|c: char| c == '"' || c.is_whitespace());
        let bare = bare.trim_end_matches(|c| is_separator(c) || matches!(c, '"' | ']' | '}'));
        let would_run = if nth == 0 { text.starts_with(['\t', '\r']) || is_formula(text) } else { is_formula(bare) };
        out.extend([if would_run { "'" } else { "" }, piece]);
    }
    out
}

/// A negative number is not one.
fn is_formula(text: &str) -> bool {
    let is_number = || {
        text.strip_prefix('-')
            .is_some_and(|digits| digits.bytes().all(|c| b"0123456789.e-".contains(&c)) && text.parse::<f64>().is_ok())
    };
    text.trim_start().starts_with(['=', '+', '-', '@']) && !is_number()
}
