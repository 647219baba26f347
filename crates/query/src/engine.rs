//! Plans and runs SQL.
#![allow(unused)]

use crate::{Ask, QueryError, Stamp};
use datafusion::arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::stream::BoxStream;
use ledger::{Ledger, User};
use std::{path::PathBuf, sync::Arc, time::Duration};
use store::Store;

#[derive(Clone, Debug)]
pub struct Config {
    /// Where sorts and aggregates spill. It is emptied at the start.
    pub dir: PathBuf,
    /// Shared by all queries on this node.
    pub memory_bytes: usize,
    pub time_limit: Duration,
    pub threads: usize,
}

impl Config {
    pub fn new(dir: PathBuf) -> Self {
        todo!()
    }
}

/// A table that one request brings along.
pub struct Extra {
    pub name: String,
    pub rows: RecordBatch,
}

impl Extra {
    /// The table `books`, from each line's fund, token and decimal amount.
    pub fn books(lines: impl IntoIterator<Item = (String, corvid::Address, String)>) -> Result<Self, QueryError> {
        todo!()
    }
}

/// Dropping it cancels the query.
pub struct Answer {
    pub bound: Stamp,
    pub columns: SchemaRef,
    pub batches: BoxStream<'static, Result<RecordBatch, QueryError>>,
}

impl Answer {
    /// The whole body of a reply to `POST /v1/sql`.
    pub async fn json(self) -> Result<Vec<u8>, QueryError> {
        todo!()
    }

    pub fn csv(self) -> BoxStream<'static, Result<bytes::Bytes, QueryError>> {
        todo!()
    }

    pub fn parquet(self) -> BoxStream<'static, Result<bytes::Bytes, QueryError>> {
        todo!()
    }
}

pub struct Engine {}

impl Engine {
    /// Every node that keeps files starts one too, to run its share of other nodes' scans.
    pub fn start(
        config: Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> std::io::Result<Arc<Self>> {
        todo!()
    }

    pub async fn sql(&self, text: &str, ask: Ask, user: &User, extra: Vec<Extra>) -> Result<Answer, QueryError> {
        todo!()
    }
}
