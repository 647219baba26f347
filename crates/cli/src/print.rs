//! Shows a reply as a table, as JSON or as CSV.

use anyhow::{Result, ensure};
use api::rows::{Rows, names_bound, text};
use comfy_table::{CellAlignment, Table, presets};
use serde::Deserialize;
use serde_json::Value;
use std::io::{Write, stdout};
use std::process::ExitCode;

pub const PROVISIONAL: &str = "PROVISIONAL, not certified,";
/// No fork can change such an answer, but asking again later may.
pub const READS_PRESENT: &str = "NOT CERTIFIED, since the query reads the clock, the open gaps or the breaks,";

const OMITS_ITEMS: &str = "\nThis leaves out ERC-721 and ERC-1155 items";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Table,
    Json,
    Csv,
    /// For `sql` only
    Parquet,
}

pub fn table(rows: &Rows) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN).set_header(rows.columns.iter().map(|column| printable(column)));
    table.add_rows(rows.rows.iter().map(|row| row.iter().map(|value| printable(&text(value)))));
    for (nth, column) in table.column_iter_mut().enumerate() {
        if rows.rows.iter().all(|row| row[nth].is_null() || is_number(&text(&row[nth]))) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table
}

/// On a screen, the column `token_id` stands beside `token`. It and `negative` are left out if they are empty. A file's
/// columns never move.
fn for_screen(Rows { columns, rows }: &Rows) -> Rows {
    let [token, id] = ["token", "token_id"].map(|name| columns.iter().position(|column| column == name));
    let moved = token.zip(id).filter(|(token, id)| token < id);
    let is_used = |nth: usize| rows.iter().any(|row| !row[nth].is_null());
    let stays = |&nth: &usize| moved.is_none_or(|(_, id)| nth != id) && (columns[nth] != "negative" || is_used(nth));
    let mut order = Vec::from_iter((0..columns.len()).filter(stays));
    if let Some((token, id)) = moved.filter(|&(_, id)| is_used(id)) {
        order.insert(token + 1, id);
    }
    let rows = rows.iter().map(|row| order.iter().map(|&nth| row[nth].clone()).collect()).collect();
    Rows { columns: order.iter().map(|&nth| columns[nth].clone()).collect(), rows }
}

impl Format {
    /// Prints `rows`, with the bound and the warnings of `reply`; or, as JSON, all of `reply`.
    pub fn print(self, reply: &Value, rows: &Rows) -> Result<()> {
        self.print_unwarned(reply, rows)?;
        self.warn(reply)
    }

    /// For a caller that shows the warnings later.
    pub fn print_unwarned(self, reply: &Value, rows: &Rows) -> Result<()> {
        match self {
            Format::Table => Ok(writeln!(stdout(), "{}{}", table(&for_screen(rows)), bound_note(reply, PROVISIONAL))?),
            Format::Json => Ok(writeln!(stdout(), "{reply}")?),
            Format::Csv => Ok(stdout().write_all(&rows.add_to(&mut rows.csv_heading(reply)?))?),
            Format::Parquet => self.check_printable(),
        }
    }

    pub fn check_printable(self) -> Result<()> {
        ensure!(self != Format::Parquet, "only `sql` writes Parquet");
        Ok(())
    }

    /// Shows the server's warnings. JSON has them already.
    pub fn warn(self, reply: &Value) -> Result<()> {
        let lines = reply["warnings"].as_array().filter(|_| self != Format::Json).into_iter().flatten();
        lines.map(text).try_for_each(|line| self.remark(&format!("WARNING: {}", printable(&line))))
    }

    /// Lists the reply's `shared_wallets`, if it has any. JSON has them already.
    pub fn remark_on_shared_wallets(self, reply: &Value) -> Result<()> {
        match &reply["shared_wallets"] {
            shared @ Value::Array(all) if !all.is_empty() && self != Format::Json => {
                self.remark(&format!("Shared wallets:\n{}", table(&Rows::pick(shared, "wallet funds other_funds"))))
            }
            _ => Ok(()),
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

/// `uncertified` is what the answer is called unless it is certified.
pub fn bound_note(reply: &Value, uncertified: &str) -> String {
    if !names_bound(reply) {
        return String::new();
    }
    let [block, hash, time, funds, decoder] =
        ["block", "block_hash", "time", "funds_version", "decoder_version"].map(|field| text(&reply[field]));
    let standing = if reply["certified"] == true { "Certified" } else { uncertified };
    let stamp = ledger::Stamp::deserialize(reply);
    let (pins, finality) = stamp.map(|stamp| (stamp.pins(), stamp.finality())).unwrap_or_default();
    let items = if reply["omits_items"] == true { OMITS_ITEMS } else { "" };
    format!(
        "\n{standing} through block {block} ({time}), fund list {funds}, decoder {decoder}\nBlock hash {hash}\nVersions {pins}\nThe figures are {finality}{items}"
    )
}

/// Whether a reader such as `head` has seen enough. That is the only failure to write that is no error.
pub fn is_closed_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe)
}

/// Whether a check has found something wrong. A closed pipe must not hide that.
pub fn found(is_wrong: bool, printed: Result<()>) -> Result<bool> {
    match printed {
        Err(error) if !is_wrong || !is_closed_pipe(&error) => Err(error),
        _ => Ok(is_wrong),
    }
}

/// [`found`], as the exit status.
pub fn verdict(is_wrong: bool, printed: Result<()>) -> Result<ExitCode> {
    Ok(if found(is_wrong, printed)? { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn is_number(text: &str) -> bool {
    let digits = text.strip_prefix('-').unwrap_or(text);
    !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
}

/// Text from the chain must not drive the terminal.
fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    text.chars().for_each(|c| if api::is_active(c) { shown.extend(c.escape_default()) } else { shown.push(c) });
    shown
}
