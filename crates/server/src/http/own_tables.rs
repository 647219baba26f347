//! The tables that a user sends with a SQL query.

use super::answers::with_file;
use super::error::{ApiError, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use query::Extra;
use serde::Deserialize;
use std::collections::BTreeMap;
use utoipa::ToSchema;

const MOST_TABLES: usize = 32;
const MAX_NAME_BYTES: usize = 63;

/// A CSV file or a workbook, whose first row has the headings.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnTable {
    text: Option<String>,
    /// In place of `text`: the file's bytes.
    base64: Option<String>,
    /// The sheet of a workbook. By default, the only one that holds anything.
    sheet: Option<String>,
    /// The file's name. One that states a scale, such as "in thousands", is refused.
    file_name: Option<String>,
}

struct Decoded {
    name: String,
    file: Vec<u8>,
    sheet: Option<String>,
    file_name: String,
}

/// Decoding and reading them blocks.
pub struct OwnTables(Vec<Decoded>);

impl OwnTables {
    pub fn decode(tables: BTreeMap<String, OwnTable>) -> Result<Self> {
        if tables.len() > MOST_TABLES {
            return Err(ApiError::limit(format!("a query may bring {MOST_TABLES} tables")));
        }
        let decode = |(name, OwnTable { text, base64, sheet, file_name }): (String, OwnTable)| {
            let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_';
            if name.len() > MAX_NAME_BYTES || !name.starts_with(char::is_alphabetic) || !name.chars().all(is_plain) {
                let rule = "starts with a letter, and has only lower-case letters, digits and _";
                return Err(ApiError::invalid(format!("{name:?} is no name for a table: one {rule}")));
            }
            let file = match (text, base64) {
                (Some(text), None) => text.into_bytes(),
                (None, Some(bytes)) => BASE64_STANDARD.decode(bytes).map_err(ApiError::invalid)?,
                _ => return Err(ApiError::invalid(format!("give the table {name} either `text` or `base64`"))),
            };
            Ok(Decoded { name, file, sheet, file_name: file_name.unwrap_or_default() })
        };
        tables.into_iter().map(decode).collect::<Result<_>>().map(Self)
    }

    /// How the query log names a request that came with them.
    pub fn noted_on(&self, request: String) -> String {
        self.0.iter().fold(request, |request, Decoded { name, file, sheet, .. }| {
            let sheet = sheet.as_ref().map_or(String::new(), |sheet| format!(", sheet {sheet:?}"));
            with_file(format_args!("{request} (table {name}{sheet})"), file)
        })
    }

    pub fn read(self) -> Result<Vec<Extra>> {
        let read = |Decoded { name, file, sheet, file_name }| {
            let refusal = |error| format!("the table {name}: {error}");
            let table = import::any_table(&file, sheet).and_then(|it| it.check_file_name(&file_name).map(|()| it));
            let import::AnyTable { columns, doubt } = table.map_err(refusal).map_err(ApiError::invalid)?;
            let table = Extra::of_texts(&name, columns.iter().map(|it| (&*it.name, it.type_name(), it.values())))?;
            Ok(Extra { unless_named: doubt.map(refusal), ..table })
        };
        self.0.into_iter().map(read).collect()
    }
}
