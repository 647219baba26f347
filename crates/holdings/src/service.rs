//! A node's holdings service.
#![allow(unused)]

use crate::{AsOf, Balances, Cursor, HoldingsError, Movements, Reconciliation, Statement, Subject, import::Books};
use corvid::Height;
use ledger::{Ledger, State};
use std::sync::Arc;
use store::Store;

/// The most rows in a page of movements.
pub const MAX_PAGE_ROWS: usize = 10_000;

#[derive(Clone, Debug)]
pub struct Config {
    /// Whether this node takes part in folding the index. Workers should.
    pub folds: bool,
    /// Memory for pieces of the index.
    pub cache_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self { folds: true, cache_bytes: 512 << 20 }
    }
}

/// How many pieces of background work the index still owes. It is 0 once folding has caught up with W.
pub fn backlog(view: &State) -> u64 {
    0
}

/// Every node runs one, whatever its roles: it also scans the node's own segments for the others.
pub struct Holdings {}

impl Holdings {
    pub fn start(
        config: Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        Arc::new(Self {})
    }

    pub async fn holdings(&self, as_of: &AsOf, subject: &Subject) -> Result<Balances, HoldingsError> {
        todo!()
    }

    /// The roll-forward from the start of `from_block` through the bound.
    pub async fn statement(
        &self,
        as_of: &AsOf,
        subject: &Subject,
        from_block: Height,
    ) -> Result<Statement, HoldingsError> {
        todo!()
    }

    /// Up to `limit` movements, from [`Cursor::first`] or from a page's `next`.
    pub async fn movements(&self, as_of: &AsOf, cursor: &Cursor, limit: usize) -> Result<Movements, HoldingsError> {
        todo!()
    }

    /// Compares every fund in the books with the chain, or only `fund`.
    pub async fn reconcile(
        &self,
        as_of: &AsOf,
        books: Books,
        fund: Option<&str>,
    ) -> Result<Reconciliation, HoldingsError> {
        todo!()
    }
}
