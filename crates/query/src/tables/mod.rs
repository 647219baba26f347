//! The tables that one user sees at one bound.

pub(crate) mod breaks;
pub(crate) mod chain;
pub(crate) mod count;
pub(crate) mod encoded;
pub(crate) mod holders;
pub(crate) mod index;
pub(crate) mod legs;
mod lists;
mod located;
mod morsels;
pub(crate) mod order;
mod own;
pub(crate) mod registries;
pub(crate) mod scan;
mod selection;
mod signatures;

use crate::Snapshot;
use async_trait::async_trait;
use chain::ChainTable;
use datafusion::catalog::{SchemaProvider, TableProvider};
use datafusion::common::Result;
use ledger::User;
use parking_lot::Mutex;
use segment::OtherTable;
use sql::{guessed_text::GuessedText, tables::Kind};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, sync::Arc};

/// The schema `public`. A table is made when a query names it.
pub(crate) struct Tables {
    pub snapshot: Snapshot,
    pub user: User,
    pub extra: Mutex<BTreeMap<String, Arc<dyn TableProvider>>>,
    /// The columns of those that may not be ordered.
    pub guessed: Mutex<Vec<GuessedText>>,
}

impl Tables {
    /// A request's own table comes first, and then an event's. Only an ABI of 0.7.0 or earlier can have taken another's name.
    pub fn get(&self, name: &str) -> Option<Arc<dyn TableProvider>> {
        let chain = || {
            Some(Kind::Chain.table(ChainTable::new(self.snapshot.clone(), self.snapshot.decoder.table(name)?.clone())))
        };
        let extra = self.extra.lock().get(name).cloned();
        extra.or_else(chain).or_else(|| registries::table(OtherTable::named(name)?, &self.snapshot, &self.user))
    }

    /// Whether a request may bring a table of this name. Users had their own `breaks` before there was a built-in one.
    pub fn is_free(&self, name: &str) -> bool {
        let is_taken = self.extra.lock().contains_key(name) || self.snapshot.decoder.table(name).is_some();
        !is_taken && (name == OtherTable::Breaks.name() || self.get(name).is_none())
    }
}

impl fmt::Debug for Tables {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Tables")
    }
}

#[async_trait]
impl SchemaProvider for Tables {
    fn table_names(&self) -> Vec<String> {
        let chain = self.snapshot.decoder.tables().iter().map(|table| table.name.clone());
        let others = OtherTable::ALL.map(OtherTable::name).into_iter().filter(|name| self.get(name).is_some());
        let (others, mut seen) = (Vec::from_iter(others.map(String::from)), BTreeSet::new());
        let all = chain.chain(others).chain(Vec::from_iter(self.extra.lock().keys().cloned()));
        all.filter(|name| seen.insert(name.clone())).collect()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        Ok(self.get(name))
    }

    fn table_exist(&self, name: &str) -> bool {
        self.get(name).is_some()
    }
}
