//! Shows a reply as a table, as JSON or as CSV.

use anyhow::{Result, ensure};
use api::rows::{Rows, names_bound, text};
use comfy_table::{CellAlignment, Table, presets};
use holdings::{Undecoded, Unexplained, Warnings};
use serde::Deserialize;
use serde_json::Value;
use std::io::{Write, stdout};

pub const PROVISIONAL: &str = "PROVISIONAL, not certified,";
/// No fork can change such an answer, but asking again later may.
pub const READS_PRESENT: &str = "NOT CERTIFIED, since the query reads the clock or the open gaps,";

const LACKS_NATIVE_COIN: &str = "\nThis leaves out the native coin, which has no events: see `ledgerproof balances`";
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

/// On a screen, the column `token_id` stands beside `token`, and is left out if it is empty. A file's columns never move.
fn with_ids_in_sight(Rows { columns, rows }: &Rows) -> Option<Rows> {
    let [token, id] = ["token", "token_id"].map(|name| columns.iter().position(|column| column == name));
    let (token, id) = token.zip(id).filter(|(token, id)| token < id)?;
    let mut order = Vec::from_iter((0..columns.len()).filter(|&nth| nth != id));
    if rows.iter().any(|row| !row[id].is_null()) {
        order.insert(token + 1, id);
    }
    let rows = rows.iter().map(|row| order.iter().map(|&nth| row[nth].clone()).collect()).collect();
    Some(Rows { columns: order.iter().map(|&nth| columns[nth].clone()).collect(), rows })
}

impl Format {
    /// Prints `rows`, with the bound if `reply` names one; or, as JSON, all of `reply`.
    pub fn print(self, reply: &Value, rows: &Rows) -> Result<()> {
        match self {
            Format::Table => Ok(writeln!(
                stdout(),
                "{}{}",
                table(with_ids_in_sight(rows).as_ref().unwrap_or(rows)),
                bound_note(reply, PROVISIONAL)
            )?),
            Format::Json => Ok(writeln!(stdout(), "{reply}")?),
            Format::Csv => Ok(stdout().write_all(&rows.add_to(&mut rows.csv_heading(reply)?))?),
            Format::Parquet => self.check_printable(),
        }
    }

    pub fn check_printable(self) -> Result<()> {
        ensure!(self != Format::Parquet, "only `sql` writes Parquet");
        Ok(())
    }

    /// Warns of events that are in no balance, if there are any. JSON has the counts already.
    pub fn remark_on(self, Warnings { undecoded, unexplained }: &Warnings) -> Result<()> {
        if self == Format::Json {
            return Ok(());
        }
        let Undecoded { wallet_events, tokens } = undecoded;
        if wallet_events + tokens > 0 {
            self.remark(&format!(
                "Undecoded events: {wallet_events} name these wallets, and {tokens} of these tokens have some."
            ))?;
        }
        let Unexplained { wallet_events, tokens, .. } = unexplained;
        if wallet_events + tokens > 0 {
            self.remark(&format!(
                "Tokens' events that are in no balance: {wallet_events} name these wallets, and {tokens} of these tokens \
                 have some. `ledgerproof unexplained` lists them, and with --summary says what would explain them."
            ))?;
        }
        Ok(())
    }

    /// Lists the reply's `shared_wallets`, if it has any. JSON has them already.
    pub fn remark_on_shared_wallets(self, reply: &Value) -> Result<()> {
        match &reply["shared_wallets"] {
            shared @ Value::Array(all) if !all.is_empty() && self != Format::Json => self.remark(&format!(
                "Wallets that several funds own at once, and that count in full in each: {}.\n{}",
                all.len(),
                table(&Rows::pick(shared, "wallet funds other_funds"))
            )),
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
    let pins = ledger::Stamp::deserialize(reply).map(|stamp| stamp.pins()).unwrap_or_default();
    let coin = if reply["lacks_native_coin"] == true { LACKS_NATIVE_COIN } else { "" };
    let items = if reply["omits_items"] == true { OMITS_ITEMS } else { "" };
    format!(
        "\n{standing} through block {block} ({time}), fund list {funds}, decoder {decoder}\nBlock hash {hash}\nVersions {pins}{coin}{items}"
    )
}

/// Whether a check has found something wrong. A closed pipe must not hide that.
pub fn found(is_wrong: bool, printed: Result<()>) -> Result<bool> {
    match printed {
        Err(error) if !is_wrong || !error.is::<std::io::Error>() => Err(error),
        _ => Ok(is_wrong),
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
