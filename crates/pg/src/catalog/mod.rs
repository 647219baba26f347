//! PostgreSQL's system tables and functions, as far as clients use them to browse a schema.
//!
//! A statement is rewritten before the engine sees it: each system table becomes its definition in `views.sql`, each
//! system function its definition in `functions`, and what reads only `empty` tables is folded away. The definitions
//! read three small tables, which are built only for a statement that needs them.

mod asyncpg;
mod clients;
mod empty;
pub mod functions;
mod lookup;
mod rewrite;

pub use rewrite::{Rewritten, rewrite};

use crate::cells::{TYPES, type_of};
use crate::error::Result;
use crate::settings::Settings;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use datafusion::catalog::{MemTable, MemorySchemaProvider, SchemaProvider};
use pgwire::api::Type;
use query::Session;
use std::sync::Arc;

const SCHEMA: &str = "pg_catalog";
/// Where PostgreSQL starts to number what users create.
const FIRST_OID: i64 = 16_384;

struct Column<'a> {
    table: &'a str,
    table_oid: i64,
    width: usize,
    name: &'a str,
    nth: i64,
    kind: (Type, &'static str, i16),
}

/// Gives the session the tables that `views.sql` reads.
pub fn install(session: &Session, settings: &Settings) -> Result<()> {
    let tables = session.tables();
    let mut columns = Vec::new();
    for ((table, schema), table_oid) in tables.iter().zip(FIRST_OID..) {
        columns.extend(schema.fields().iter().zip(1..).map(|(field, nth)| {
            let (width, name, kind) = (schema.fields().len(), field.name(), type_of(field.data_type()));
            Column { table, table_oid, width, name, nth, kind }
        }));
    }
    let mut base_columns = type_columns(&columns.iter().map(|column| column.kind.clone()).collect::<Vec<_>>());
    base_columns.extend([
        ("table_oid", numbers(&columns, |column| column.table_oid)),
        ("table_name", texts(&columns, |column| column.table)),
        ("width", numbers(&columns, |column| column.width as i64)),
        ("column_name", texts(&columns, |column| column.name)),
        ("nth", numbers(&columns, |column| column.nth)),
    ]);
    let settings: Vec<_> = settings.all().collect();
    let base_settings = vec![("name", texts(&settings, |row| row.0)), ("setting", texts(&settings, |row| row.1))];

    let schema = MemorySchemaProvider::new();
    for (name, columns) in
        [("base_columns", base_columns), ("base_types", type_columns(&TYPES)), ("base_settings", base_settings)]
    {
        let rows = RecordBatch::try_from_iter(columns)?;
        schema.register_table(name.into(), Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?))?;
    }
    session.add_schema(SCHEMA, Arc::new(schema));
    Ok(())
}

fn type_columns(types: &[(Type, &str, i16)]) -> Vec<(&'static str, ArrayRef)> {
    vec![
        ("type_oid", numbers(types, |(kind, ..)| kind.oid().into())),
        ("type_name", texts(types, |(kind, ..)| kind.name())),
        ("sql_name", texts(types, |(_, name, _)| name)),
        ("type_size", numbers(types, |&(.., size)| size.into())),
    ]
}

fn numbers<T>(rows: &[T], cell: impl Fn(&T) -> i64) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(rows.iter().map(cell)))
}

fn texts<'a, T>(rows: &'a [T], cell: impl Fn(&'a T) -> &'a str) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(rows.iter().map(cell)))
}
