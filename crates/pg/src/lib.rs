//! The PostgreSQL wire protocol over the query engine. `docs/postgres.md` describes it as users see it.
//!
//! `server` accepts clients and signs them in. A `connection` then answers the messages that `wire` reads: it keeps a
//! `transaction` with its `settings`, and `execute`s each `statement`. `catalog` rewrites a query that reads
//! PostgreSQL's system tables into one that the engine can run. `params` and `lists` read values, and `rows` writes
//! them.

mod catalog;
mod cells;
mod connection;
mod error;
mod execute;
mod logging;
mod numeric;
mod params;
mod rows;
mod server;
mod settings;
mod statement;
mod transaction;
mod wire;

pub use server::{Config, MAX_CONNECTIONS, serve};
