//! Files that a ledger which was given up may have listed.
//!
//! The chain can give any of them again but a piece of the query log, so each stays until the query log has seen it.

use ledger::CopyName;
use parking_lot::Mutex;
use std::{collections::BTreeMap, path::PathBuf};

/// Those on one node's disk. After a restart the store finds again all that it has not yet removed.
#[derive(Default)]
pub struct Strays(Mutex<BTreeMap<CopyName, PathBuf>>);

impl Strays {
    pub fn hold(&self, name: CopyName, path: PathBuf) {
        self.0.lock().insert(name, path);
    }

    /// No hash is known for them, so their reader must check their bytes.
    pub fn held(&self) -> BTreeMap<CopyName, PathBuf> {
        self.0.lock().clone()
    }

    /// Lets it be collected like any other unlisted file.
    pub fn release(&self, name: CopyName) {
        self.0.lock().remove(&name);
    }

    pub(crate) fn contains(&self, name: CopyName) -> bool {
        self.0.lock().contains_key(&name)
    }
}
