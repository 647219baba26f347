//! Remembers the definitions that have been made from the registry.

use crate::definition::{Definition, Name};
use foldhash::HashMap;
use ledger::Funds;
use parking_lot::RwLock;
use std::sync::Arc;
use store::{Cache, cache};

/// Making a definition costs a pass over its wallets.
pub struct Definitions {
    /// Each fund's newest. Nearly all share their stakes with the registry.
    newest: RwLock<HashMap<String, Arc<Definition>>>,
    others: Cache<Name, Arc<Definition>>,
}

impl Definitions {
    pub fn new(cache_bytes: u64) -> Self {
        Self {
            newest: RwLock::default(),
            others: cache(cache_bytes, |_, it: &Arc<Definition>| size_of_val(&*it.stakes)),
        }
    }

    pub fn get(&self, name: &Name) -> Option<Arc<Definition>> {
        let newest = if let Name::Fund { name, .. } = name { self.newest.read().get(name).cloned() } else { None };
        newest.filter(|it| it.name == *name).or_else(|| self.others.get(name))
    }

    pub fn get_or_make(&self, name: Name, funds: &Funds) -> Option<Arc<Definition>> {
        self.get(&name).or_else(|| {
            let made = Arc::new(Definition::new(name.clone(), funds)?);
            match name {
                Name::Fund { name, since } if funds.since(&name, funds.version) == Some(since) => {
                    self.newest.write().insert(name, made.clone());
                }
                other => self.others.insert(other, made.clone()),
            }
            Some(made)
        })
    }
}
