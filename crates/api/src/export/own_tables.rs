//! How the tables that came with a query were read, so that their user can check that against the files.

use serde::{Deserialize, Serialize};
use std::fmt;

/// An export has no other place for the summaries, which a JSON answer has under `tables`.
pub const HEADER: &str = "own-tables";

/// Proxies refuse a reply whose headers pass 4 KiB together.
const MOST_HEADER_BYTES: usize = 3 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub name: String,
    pub rows: usize,
    /// How many rows of the file were left out: titles, notes, totals and repeats of the headings.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub skipped_rows: usize,
    /// The lines of the first [`Self::SKIPPED_LINES`] of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_lines: Vec<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub type_name: String,
    /// With every digit. Only a column of numbers has one.
    pub sum: Option<String>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl Summary {
    pub const SKIPPED_LINES: usize = 20;
}

/// The value of [`HEADER`], which is JSON in ASCII. If that would be too long, it has only the names and the counts of rows.
pub fn header(tables: &[Summary]) -> String {
    let written = |tables: &[Summary]| {
        let escaped = |unit| match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => char::from(byte).to_string(),
            _ => format!("\\u{unit:04x}"),
        };
        String::from_iter(serde_json::to_string(tables).expect("they are plain data").encode_utf16().map(escaped))
    };
    let brief = |it: &Summary| Summary { name: it.name.clone(), columns: Vec::new(), skipped_lines: Vec::new(), ..*it };
    let whole = Some(written(tables)).filter(|whole| whole.len() <= MOST_HEADER_BYTES);
    whole.unwrap_or_else(|| written(&Vec::from_iter(tables.iter().map(brief))))
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let plural = |count| if count == 1 { "" } else { "s" };
        write!(out, "Your table {} has {} row{}", self.name, self.rows, plural(self.rows))?;
        let lines = Vec::from_iter(self.skipped_lines.iter().map(u64::to_string)).join(", ");
        match (self.skipped_lines.len(), self.skipped_rows) {
            (_, 0) => {}
            (0, all) => write!(out, ", without {all} line{} of its file", plural(all))?,
            (named, all) if named == all => write!(out, ", without line{} {lines}", plural(all))?,
            (named, all) => write!(out, ", without lines {lines} and {} more", all - named)?,
        }
        if self.columns.is_empty() {
            return write!(out, ". A table or JSON also shows its columns");
        }
        for (nth, Column { name, type_name, sum }) in self.columns.iter().enumerate() {
            write!(out, "{} {name} {type_name}", if nth == 0 { ":" } else { "," })?;
            sum.iter().try_for_each(|sum| write!(out, " (sum {sum})"))?;
        }
        Ok(())
    }
}
