//! Workers that backfill history and follow the tip.

use ledger::Ledger;
pub use reqwest::Url;
use std::sync::Arc;
use store::Store;

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The chain's native endpoints. None of them is trusted.
    pub sources: Vec<Url>,
    /// The cores that this node gives to ingest. 0 for a node without the worker role.
    pub workers: usize,
    /// Whether this node reports new checkpoints to the ledger. Set it on every node with the ledger role.
    pub watch_checkpoints: bool,
    /// Whether to ask for compressed blocks. By default, only from endpoints on other machines.
    pub compress: Option<bool>,
}

/// A node's running ingest. Dropping it stops nothing.
pub struct Ingest {}

/// Starts this node's share of ingest on the current runtime.
pub fn start(_config: Config, _ledger: Arc<dyn Ledger>, _store: Arc<dyn Store>) -> std::io::Result<Arc<Ingest>> {
    todo!()
}
