//! Where a query and the user's own tables come from.

use super::client::read_upload;
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::ValueEnum;
use import::{Options, TotalRow};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct SqlInput {
    // It may start with a comment.
    #[arg(allow_hyphen_values = true, required_unless_present = "query_file", conflicts_with = "query_file")]
    query: Option<String>,
    /// Reads the query from a file, or with - from standard input
    #[arg(long = "file", value_name = "FILE")]
    query_file: Option<PathBuf>,
    /// A CSV or .xlsx file, which this query can read as the table NAME. Give any number. FILE.xlsx#SHEET names a sheet
    #[arg(long = "table", value_name = "NAME=FILE")]
    tables: Vec<String>,
    /// What to do with an own table's rows that are labelled as totals, and with a first or last row that is the sum of the
    /// others. NAME=keep and NAME=drop are for one table [default: refuse the table]
    #[arg(long, value_name = "keep|drop", value_parser = total_row, requires = "tables")]
    total_row: Vec<(Option<String>, TotalRow)>,
}

fn total_row(text: &str) -> Result<(Option<String>, TotalRow), &'static str> {
    let (table, choice) = text.split_once('=').map_or((None, text), |(name, it)| (Some(name.to_lowercase()), it));
    Ok((table, TotalRow::from_str(choice, false).or(Err("give keep or drop, or NAME=keep or NAME=drop"))?))
}

impl SqlInput {
    /// Puts them into a SQL request. A workbook that names no sheet has `usual_sheet`.
    pub fn embed(&self, request: &mut Value, usual_sheet: Option<&str>, ignore_text: &[String]) -> Result<()> {
        request["sql"] = match &self.query_file {
            Some(file) => query_in(file)?.trim_start_matches('\u{feff}').into(),
            None => json!(self.query),
        };
        for table in &self.tables {
            let (name, file) = table.split_once('=').with_context(|| format!("--table {table} is not NAME=FILE"))?;
            let is_workbook = |file: &str| file.to_lowercase().ends_with(".xlsx");
            let (file, sheet) = match file.rsplit_once('#').filter(|(file, _)| is_workbook(file)) {
                Some((file, sheet)) => (file, Some(sheet)),
                None => (file, usual_sheet.filter(|_| is_workbook(file))),
            };
            let entry = &mut request["tables"][name.to_lowercase()];
            ensure!(entry.is_null(), "two tables are named {name}");
            *entry = match String::from_utf8(read_upload(file.as_ref())?) {
                Ok(text) => json!({"text": text, "sheet": sheet}),
                Err(other) => json!({"base64": BASE64_STANDARD.encode(other.as_bytes()), "sheet": sheet}),
            };
            if !ignore_text.is_empty() {
                entry["ignore_text"] = ignore_text.join(&Options::BETWEEN_TEXTS.to_string()).into();
            }
            let choice = |table: Option<String>| self.total_row.iter().rfind(|it| it.0 == table);
            if let Some((_, choice)) = choice(Some(name.to_lowercase())).or(choice(None)) {
                entry["total_row"] = json!(choice);
            }
        }
        for name in self.total_row.iter().flat_map(|it| &it.0) {
            ensure!(request["tables"].get(name).is_some(), "--total-row names {name}, which no --table does");
        }
        Ok(())
    }
}

fn query_in(file: &Path) -> Result<String> {
    if file == "-" {
        return std::io::read_to_string(std::io::stdin()).context("cannot read the query from standard input");
    }
    String::from_utf8(read_upload(file)?).with_context(|| format!("{} is not UTF-8 text", file.display()))
}
