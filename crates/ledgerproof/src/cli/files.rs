//! Sends a funds, tokens or books file, with what the user says of it.

use super::client::{Call, read_up_to, read_upload};
use crate::http::{MAX_BODY_BYTES, MAX_BOOKS_BYTES};
use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use import::{Options, Unit};
use serde_json::{Value, json};
use std::path::Path;

#[derive(clap::Args)]
pub struct BooksOptions {
    /// The unit of the books' amounts [default: as they are written, unless that leaves a doubt]
    #[arg(long, requires = "books")]
    unit: Option<Unit>,
    #[command(flatten)]
    file: Options,
}

pub fn upload(path: &str, file: &Path, options: &Options) -> Result<Call> {
    upload_up_to(path, file, options, MAX_BODY_BYTES)
}

fn upload_up_to(path: &str, file: &Path, options: &Options, most_bytes: usize) -> Result<Call> {
    let call = Call::post(path, read_up_to(file, most_bytes)?);
    Ok(call.with("ignore_columns", ignored(options)).with("sheet", options.sheet.as_ref()))
}

fn ignored(options: &Options) -> Option<String> {
    (!options.ignore_columns.is_empty()).then(|| options.ignore_columns.join(","))
}

impl BooksOptions {
    pub fn upload(&self, path: &str, books: &Path) -> Result<Call> {
        Ok(upload_up_to(path, books, &self.file, MAX_BOOKS_BYTES)?.with("unit", self.unit))
    }

    /// Puts the books into a SQL request.
    pub fn embed(&self, books: &Path, request: &mut Value) -> Result<()> {
        match String::from_utf8(read_upload(books)?) {
            Ok(text) => request["books"] = text.into(),
            Err(other) => request["books_base64"] = BASE64_STANDARD.encode(other.as_bytes()).into(),
        }
        let unit = self.unit.map(|unit| unit.to_string());
        request["books_options"] =
            json!({"unit": unit, "ignore_columns": ignored(&self.file), "sheet": self.file.sheet});
        Ok(())
    }
}
