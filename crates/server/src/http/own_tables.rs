//! The tables that a user sends with a SQL query.

use super::answers::with_file;
use super::error::{ApiError, Result};
use api::export::own_tables::{self, Column, Summary};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use import::{Options, TotalRow};
use query::Extra;
use serde::Deserialize;
use std::collections::BTreeMap;
use utoipa::ToSchema;

const MOST_TABLES: usize = 32;
const MAX_NAME_BYTES: usize = 63;

/// A CSV file or a workbook, whose first row has the headings. Its numbers are read as the cells hold them.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnTable {
    text: Option<String>,
    /// In place of `text`: the file's bytes.
    base64: Option<String>,
    /// The sheet of a workbook. By default, the only one that holds anything.
    sheet: Option<String>,
    /// Titles above the headings and notes below the rows that change nothing, with `|` between. A refusal spells them out.
    ignore_text: Option<String>,
    /// Whether to `keep` or `drop` rows that are labelled as totals, and a first or last row that is the sum of the others.
    /// Without it, a table that has one is refused.
    #[schema(value_type = Option<String>)]
    total_row: Option<TotalRow>,
    /// The file's name, for the query log.
    file_name: Option<String>,
}

struct Decoded {
    name: String,
    file: Vec<u8>,
    /// What the user says of it.
    said: OwnTable,
}

/// Decoding and reading them blocks.
pub struct OwnTables(Vec<Decoded>);

impl OwnTables {
    pub fn decode(tables: BTreeMap<String, OwnTable>) -> Result<Self> {
        if tables.len() > MOST_TABLES {
            return Err(ApiError::limit(format!("a query may bring {MOST_TABLES} tables")));
        }
        let decode = |(name, mut said): (String, OwnTable)| {
            let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_';
            if name.len() > MAX_NAME_BYTES || !name.starts_with(char::is_alphabetic) || !name.chars().all(is_plain) {
                let rule = "starts with a letter, and has only lower-case letters, digits and _";
                return Err(ApiError::invalid(format!("{name:?} is no name for a table: one {rule}")));
            }
            let file = match (said.text.take(), said.base64.take()) {
                (Some(text), None) => text.into_bytes(),
                (None, Some(bytes)) => BASE64_STANDARD.decode(bytes).map_err(ApiError::invalid)?,
                _ => return Err(ApiError::invalid(format!("give the table {name} either `text` or `base64`"))),
            };
            Ok(Decoded { name, file, said })
        };
        tables.into_iter().map(decode).collect::<Result<_>>().map(Self)
    }

    /// How the query log names a request that came with them.
    pub fn noted_on(&self, request: String) -> String {
        self.0.iter().fold(request, |request, Decoded { name, file, said }| {
            let total_row = said.total_row.map(|it| if it == TotalRow::Keep { "keep" } else { "drop" });
            let said = [
                ("file_name", said.file_name.as_deref()),
                ("sheet", said.sheet.as_deref()),
                ("ignore_text", said.ignore_text.as_deref()),
                ("total_row", total_row),
            ];
            let said = String::from_iter(said.into_iter().filter_map(|(key, it)| Some(format!(", {key} {:?}", it?))));
            with_file(format_args!("{request} (table {name}{said})"), file)
        })
    }

    /// A refusal names every table that has a fault, since the option that it advises may then be given for all.
    pub fn read(self) -> Result<(Vec<Extra>, Summaries)> {
        let mut refusals = Vec::new();
        let read = |table: Decoded| table.read().map_err(|refusal| refusals.push(refusal)).ok();
        let (tables, summaries) = self.0.into_iter().filter_map(read).unzip();
        let joined = |all: ApiError, next: ApiError| match [all.code, next.code] {
            ["invalid", "invalid"] => ApiError::invalid(format!("{}. Also, {}", all.message, next.message)),
            _ => all,
        };
        refusals.into_iter().reduce(joined).map_or(Ok((tables, Summaries(summaries))), Err)
    }
}

impl Decoded {
    fn read(self) -> Result<(Extra, Summary)> {
        let Self { name, file, said } = self;
        let ignore_text = said.ignore_text.iter().flat_map(|it| it.split_terminator(Options::BETWEEN_TEXTS));
        let options =
            Options { sheet: said.sheet, ignore_text: ignore_text.map(Into::into).collect(), ..Options::default() };
        let refusal = |error| format!("the table {name}: {error}");
        let import::AnyTable { columns, rows, mut skipped_lines, doubt } =
            import::any_table(&file, &options, said.total_row).map_err(refusal).map_err(ApiError::invalid)?;
        let mut table = Extra::of_texts(&name, columns.iter().map(|it| (&*it.name, it.type_name(), it.values())))?;
        table.unless_named = doubt.map(refusal);
        for column in &columns {
            column.doubt_of_order().inspect(|value| table.doubt_order(&column.name, value));
        }
        let described = |it: &import::TypedColumn| Column {
            name: it.name.clone(),
            type_name: it.type_name().into(),
            sum: it.sum(),
        };
        let (columns, skipped_rows) = (columns.iter().map(described).collect(), skipped_lines.len());
        skipped_lines.truncate(Summary::SKIPPED_LINES);
        // A pass that was stopped gives too small a sum.
        admission::checkpoint().map_err(import::ImportError::from)?;
        Ok((table, Summary { name, rows, skipped_rows, skipped_lines, columns }))
    }
}

/// How a query's tables were read. Every answer tells that, if there are any.
pub struct Summaries(Vec<Summary>);

impl Summaries {
    /// Adds them to the JSON object in `answer`.
    pub fn added_to(&self, mut answer: Vec<u8>) -> Vec<u8> {
        if !self.0.is_empty() {
            let field = format!(",\"tables\":{}}}", serde_json::json!(self.0));
            answer.pop();
            answer.reserve_exact(field.len());
            answer.extend(field.bytes());
        }
        answer
    }

    pub fn noted_on(&self, export: impl IntoResponse) -> Response {
        ((!self.0.is_empty()).then(|| [(own_tables::HEADER, own_tables::header(&self.0))]), export).into_response()
    }
}
