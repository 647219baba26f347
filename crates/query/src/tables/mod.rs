//! The tables that one user sees at one bound.

pub(crate) mod breaks;
pub(crate) mod chain;
pub(crate) mod count;
pub(crate) mod encoded;
pub(crate) mod holders;
pub(crate) mod index;
pub(crate) mod legs;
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
use sql::{guessed_text::GuessedText, tables::Kind};
use std::{collections::BTreeMap, fmt, sync::Arc};

/// The schema `public`. A table is made when a query names it.
pub(crate) struct Tables {
    pub snapshot: Snapshot,
    pub user: User,
    pub extra: Mutex<BTreeMap<String, Arc<dyn TableProvider>>>,
    /// The columns of those that may not be ordered.
    pub guessed: Mutex<Vec<GuessedText>>,
}

impl Tables {
    pub fn get(&self, name: &str) -> Option<Arc<dyn TableProvider>> {
        self.holder_of(name).or_else(|| (name == breaks::NAME).then(|| breaks::table(&self.snapshot, &self.user))?)
    }

    /// The table that keeps its name from any other. `breaks` gives way to an event's or a user's own, as those came first.
    pub fn holder_of(&self, name: &str) -> Option<Arc<dyn TableProvider>> {
        let chain = || {
            Some(Kind::Chain.table(ChainTable::new(self.snapshot.clone(), self.snapshot.decoder.table(name)?.clone())))
        };
        let extra = self.extra.lock().get(name).cloned();
        extra.or_else(|| registries::table(name, &self.snapshot, &self.user)).or_else(chain)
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
        let has_breaks = self.snapshot.breaks.is_some() && self.holder_of(breaks::NAME).is_none();
        let registries = registries::NAMES.into_iter().chain(has_breaks.then_some(breaks::NAME));
        chain.chain(registries.map(String::from)).chain(self.extra.lock().keys().cloned()).collect()
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        Ok(self.get(name))
    }

    fn table_exist(&self, name: &str) -> bool {
        self.get(name).is_some()
    }
}
