//! What a waiting member makes of its own log, while it looks for the others.
//!
//! If it comes to found a generation, it has the state to go on from. If another does, a few requests turn this state into
//! that one's first snapshot, which then need not be sent.

use crate::storage::log::Log;
use crate::storage::machine::Machine;
use crate::types::Encoded;
use futures::future::{BoxFuture, FutureExt, Shared};
use ledger::{Revision, stored::Versioned};
use std::{io, sync::Arc};
use tokio::task::JoinSet;

/// Dropping it ends the replay.
pub struct HeadStart {
    /// That of the state which the whole log leads to, committed or not.
    pub revision: Revision,
    /// The log's requests, those behind its snapshot too.
    pub requests: Vec<Encoded>,
    state: Shared<BoxFuture<'static, Result<Versioned, Arc<io::Error>>>>,
    _replay: JoinSet<()>,
}

impl HeadStart {
    /// The log must stand still from now on.
    pub fn begin(log: &Log, machine: &Machine) -> Self {
        let unapplied = log.requests_after(machine.last_applied());
        let revision = Revision(machine.shown.lock().revision.0 + unapplied.len() as u64);
        let state = machine.after(unapplied).map(|state| state.map_err(Arc::new)).boxed().shared();
        let _replay = JoinSet::from_iter([state.clone().map(drop)]);
        Self { revision, requests: log.requests_after(None), state, _replay }
    }

    pub async fn state(&self) -> Result<Versioned, Arc<io::Error>> {
        self.state.clone().await
    }
}
