//! A table that a user brings in a file.

use super::registries::{batch, schema, texts};
use crate::{ADDRESS, Extra, HASH, NUMERIC, QueryError};
use datafusion::arrow::datatypes::{DataType, TimeUnit::Microsecond};
use sql::exact::{convert::strict_cast, type_name};
use sql::guessed_text::GuessedText;

impl Extra {
    /// From each column's name, the name of its type in SQL, and its values as SQL writes them.
    pub fn of_texts<'a, V: Iterator<Item = Option<&'a str>>>(
        name: &str,
        columns: impl Iterator<Item = (&'a str, &'a str, V)>,
    ) -> Result<Self, QueryError> {
        let [local, zoned] = [None, Some("UTC".into())].map(|zone| DataType::Timestamp(Microsecond, zone));
        let types = [ADDRESS, HASH, NUMERIC, DataType::Int64, DataType::Date32, local, zoned, DataType::Utf8];
        let (mut fields, mut arrays) = (Vec::new(), Vec::new());
        for (column, kind, values) in columns {
            let (kind, values) = (types.iter().find(|it| type_name(it) == kind).expect("a file's type"), texts(values));
            arrays.push(if kind.is_temporal() { strict_cast(&values, kind)? } else { values });
            fields.push((column, kind.clone()));
        }
        Ok(Self { name: name.into(), rows: batch(schema(&fields), arrays)?, unless_named: None, guessed: Vec::new() })
    }

    /// Says that `column` was only guessed to be text, and has a value with a digit, so that no statement may order it.
    pub fn doubt_order(&mut self, column: &str, value: &str) {
        let example = value.chars().take(100).collect();
        self.guessed.push(GuessedText { table: self.name.clone(), column: column.into(), example });
    }
}
