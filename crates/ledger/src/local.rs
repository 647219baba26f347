//! A ledger in one process's memory, for testing the parts that use one.

use crate::{Command, Ledger, LedgerError, NodeInfo, Outcome, Refusal, Request, Revision, View, Vitals};
use async_trait::async_trait;
use std::sync::Arc;
use tokio::sync::watch;

/// One node's handle on a state that is neither replicated nor saved.
pub struct LocalLedger {
    state: watch::Sender<View>,
    vitals: Vitals,
}

impl LocalLedger {
    /// Makes an unfounded ledger with `node` as its first node.
    pub fn new(node: NodeInfo) -> Arc<Self> {
        Self::register(watch::Sender::default(), node)
    }

    /// Registers another node, or a new incarnation of one, with the same ledger.
    pub fn join(&self, node: NodeInfo) -> Arc<Self> {
        Self::register(self.state.clone(), node)
    }

    fn register(state: watch::Sender<View>, node: NodeInfo) -> Arc<Self> {
        let ledger = Self { state, vitals: Vitals::new(node.name.clone()) };
        let Ok(Outcome::Registered(incarnation)) = ledger.apply(Command::Register(node)) else { unreachable!() };
        ledger.vitals.set_incarnation(incarnation);
        Arc::new(ledger)
    }

    pub fn apply(&self, command: Command) -> Result<Outcome, Refusal> {
        let mut result = Ok(Outcome::Done);
        self.state.send_modify(|view| {
            let id = view.revision.0.into();
            result = Arc::make_mut(view).apply(Request { id, command });
        });
        result
    }
}

#[async_trait]
impl Ledger for LocalLedger {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        Ok(self.apply(command)?)
    }

    fn view(&self) -> View {
        self.state.borrow().clone()
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        Ok(self.view())
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.state.subscribe().wait_for(|view| view.revision > seen).await.expect("this handle is a sender").clone()
    }

    fn vitals(&self) -> &Vitals {
        &self.vitals
    }
}
