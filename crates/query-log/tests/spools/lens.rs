//! The ledger as one node sees it, which gives that node faults of its own.

use async_trait::async_trait;
use ledger::{Command, Ledger, LedgerError, LocalLedger, NodeInfo, Outcome, Request, Revision, View, Vitals};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::Semaphore;

pub struct Lens {
    ledger: Arc<LocalLedger>,
    /// The nodes that it cannot reach, each with an address that does not lead there.
    pub cut_from: Mutex<Vec<NodeInfo>>,
    /// What it sees until it next confirms a view.
    pub outdated: Mutex<Option<View>>,
    /// Each command takes one.
    pub commands: Semaphore,
    pub has_submitted: AtomicBool,
}

impl Lens {
    pub fn new(ledger: Arc<LocalLedger>) -> Arc<Self> {
        let (cut_from, outdated, has_submitted) = Default::default();
        Arc::new(Self { ledger, cut_from, outdated, commands: Semaphore::new(1 << 20), has_submitted })
    }
}

#[async_trait]
impl Ledger for Lens {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        self.has_submitted.store(true, Ordering::Relaxed);
        self.commands.acquire().await.expect("it is never closed").forget();
        self.ledger.submit(command).await
    }

    fn view(&self) -> View {
        let mut view = self.outdated.lock().clone().unwrap_or_else(|| self.ledger.view());
        for node in self.cut_from.lock().iter() {
            let (revision, state) = (view.revision, Arc::make_mut(&mut view));
            state.apply(Request { id: rand::random(), command: Command::Register(node.clone()) }).expect("it may move");
            state.revision = revision;
        }
        view
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        self.outdated.lock().take();
        Ok(self.view())
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.ledger.view_after(seen).await;
        self.view()
    }

    fn vitals(&self) -> &Vitals {
        self.ledger.vitals()
    }
}
