//! Shows a reply as a table, as JSON or as CSV.

use anyhow::{Result, bail};
use comfy_table::{CellAlignment, Table, presets};
use serde::Deserialize;
use serde_json::Value;
use std::io::{Write, stdout};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Table,
    Json,
    Csv,
    /// For `sql` only
    Parquet,
}

/// The rows of a reply.
pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
}

impl Rows {
    /// The fields named by `columns`, with spaces between, of each object in a list, or of a lone object.
    pub fn pick(objects: &Value, columns: &str) -> Self {
        let row = |object: &Value| columns.split(' ').map(|column| object[column].clone()).collect();
        let objects = objects.as_array().map_or(std::slice::from_ref(objects), Vec::as_slice);
        Self { columns: columns.split(' ').map(String::from).collect(), rows: objects.iter().map(row).collect() }
    }

    pub fn table(&self) -> Table {
        let mut table = Table::new();
        table.load_preset(presets::ASCII_MARKDOWN).set_header(self.columns.iter().map(|column| printable(column)));
        table.add_rows(self.rows.iter().map(|row| row.iter().map(|value| printable(&text(value)))));
        for (nth, column) in table.column_iter_mut().enumerate() {
            if self.rows.iter().all(|row| row[nth].is_null() || is_number(&text(&row[nth]))) {
                column.set_cell_alignment(CellAlignment::Right);
            }
        }
        table
    }
}

impl Format {
    /// Prints `rows`, with the bound if `reply` names one; or, as JSON, all of `reply`.
    pub fn print(self, reply: &Value, rows: &Rows) -> Result<()> {
        match self {
            Format::Table => Ok(writeln!(stdout(), "{}{}", rows.table(), bound_note(reply))?),
            Format::Json => Ok(writeln!(stdout(), "{reply}")?),
            Format::Csv => Ok(stdout().write_all(&csv(reply, rows)?)?),
            Format::Parquet => bail!("only `sql` writes Parquet"),
        }
    }

    /// Prints a remark where a program that reads the rows will not trip over it.
    pub fn remark(self, remark: &str) -> Result<()> {
        match self {
            Format::Table => Ok(writeln!(stdout(), "{remark}")?),
            _ => Ok(writeln!(std::io::stderr(), "{remark}")?),
        }
    }
}

fn csv(reply: &Value, rows: &Rows) -> Result<bytes::Bytes> {
    let bound = names_bound(reply).then(|| query::Stamp::deserialize(reply)).transpose()?;
    let mut out = query::Csv::new(&rows.columns, bound);
    rows.rows.iter().for_each(|row| out.row(row.iter().map(text)));
    Ok(out.take())
}

fn names_bound(reply: &Value) -> bool {
    reply["certified"].is_boolean() && !reply["block"].is_null()
}

fn bound_note(reply: &Value) -> String {
    if !names_bound(reply) {
        return String::new();
    }
    let [block, hash, time, funds, decoder] =
        ["block", "block_hash", "time", "funds_version", "decoder_version"].map(|field| text(&reply[field]));
    let standing = if reply["certified"] == true { "Certified" } else { "PROVISIONAL, not certified," };
    format!("\n{standing} through block {block} ({time}), fund list {funds}, decoder {decoder}\nBlock hash {hash}")
}

pub fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) if items.iter().all(Value::is_string) => {
            items.iter().map(text).collect::<Vec<_>>().join(", ")
        }
        other => other.to_string(),
    }
}

fn is_number(text: &str) -> bool {
    let digits = text.strip_prefix('-').unwrap_or(text);
    !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
}

/// Text from the chain must not drive the terminal.
fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    text.chars().for_each(|c| if c.is_control() { shown.extend(c.escape_default()) } else { shown.push(c) });
    shown
}
