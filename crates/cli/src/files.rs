//! Sends a funds, tokens or books file, with what the user says of it.

use super::client::{Call, read_up_to, read_upload};
use anyhow::Result;
use api::{MAX_BODY_BYTES, MAX_TABLE_BYTES};
use base64::prelude::{BASE64_STANDARD, Engine};
use import::{Options, Unit};
use serde_json::{Value, json};
use std::path::Path;

#[derive(clap::Args)]
pub struct BooksOptions {
    /// The unit of the books' amounts [default: as they are written, unless that leaves a doubt]
    #[arg(long, requires = "books")]
    unit: Option<Unit>,
    /// States that no spreadsheet has cut the amounts to 15 digits, so that a difference after those is a break
    #[arg(long, requires = "books")]
    exact_digits: bool,
    #[command(flatten)]
    file: Options,
}

pub fn upload(path: &str, file: &Path, options: &Options) -> Result<Call> {
    upload_up_to(path, file, options, MAX_BODY_BYTES)
}

pub fn upload_funds(file: &Path, options: &Options) -> Result<Call> {
    upload_up_to("funds", file, options, MAX_TABLE_BYTES)
}

fn upload_up_to(path: &str, file: &Path, options: &Options, most_bytes: usize) -> Result<Call> {
    let call = Call::post(path, read_up_to(file, most_bytes)?);
    Ok(said(options).into_iter().fold(call, |call, (name, value)| call.with(name, value)))
}

/// Under the names that they have over HTTP.
fn said(options: &Options) -> [(&'static str, Option<String>); 3] {
    let joined = |list: &[String], between: char| (!list.is_empty()).then(|| list.join(&between.to_string()));
    [
        ("ignore_columns", joined(&options.ignore_columns, ',')),
        ("ignore_text", joined(&options.ignore_text, Options::BETWEEN_TEXTS)),
        ("sheet", options.sheet.clone()),
    ]
}

/// Those of the files' names that state a scale. A node has no use for any other.
fn telling_names<'a>(files: impl IntoIterator<Item = &'a Path>) -> Option<String> {
    let names = files.into_iter().filter_map(|file| Some(file.file_name()?.to_string_lossy().into_owned()));
    names
        .filter(|name| import::states_a_scale(name))
        .reduce(|all, name| format!("{all}{}{name}", Options::BETWEEN_TEXTS))
}

impl BooksOptions {
    pub fn upload(&self, path: &str, books: &Path, prices: Option<&Path>) -> Result<Call> {
        let call = upload_up_to(path, books, &self.file, MAX_TABLE_BYTES)?;
        let call = call.with("file_names", telling_names([books].into_iter().chain(prices)));
        Ok(call.with("unit", self.unit).with("exact_digits", self.exact_digits.then_some(true)))
    }

    pub fn sheet(&self) -> Option<&str> {
        self.file.sheet.as_deref()
    }

    pub fn ignore_text(&self) -> &[String] {
        &self.file.ignore_text
    }

    /// Puts the books into a SQL request.
    pub fn embed(&self, books: &Path, request: &mut Value) -> Result<()> {
        match String::from_utf8(read_upload(books)?) {
            Ok(text) => request["books"] = text.into(),
            Err(other) => request["books_base64"] = BASE64_STANDARD.encode(other.as_bytes()).into(),
        }
        let unit = self.unit.map(|unit| unit.to_string());
        request["books_options"] = json!({"unit": unit});
        let exact = self.exact_digits.then_some(("exact_digits", json!(true)));
        let said = said(&self.file).into_iter().chain([("file_names", telling_names([books]))]);
        let said = said.filter_map(|(name, value)| Some((name, json!(value?))));
        said.chain(exact).for_each(|(name, value)| request["books_options"][name] = value);
        Ok(())
    }
}
