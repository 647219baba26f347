//! The ledger as one node sees it, which gives that node faults of its own.

use async_trait::async_trait;
use ledger::{Command, Ledger, LedgerError, LocalLedger, NodeInfo, Outcome, Request, Revision, View, Vitals};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Lens {
    ledger: Arc<LocalLedger>,
    /// The nodes that it cannot reach, each with an address that does not lead there.
    pub cut_from: Mutex<Vec<NodeInfo>>,
    /// Whatever needs a leader then waits for ever.
    pub has_no_leader: AtomicBool,
    pub is_replaced: AtomicBool,
}

impl Lens {
    pub fn new(ledger: Arc<LocalLedger>) -> Arc<Self> {
        Arc::new(Self { ledger, cut_from: Mutex::default(), has_no_leader: false.into(), is_replaced: false.into() })
    }

    async fn await_leader(&self) {
        if self.has_no_leader.load(Relaxed) {
            std::future::pending().await
        }
    }
}

#[async_trait]
impl Ledger for Lens {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        self.await_leader().await;
        self.ledger.submit(command).await
    }

    fn view(&self) -> View {
        let mut view = self.ledger.view();
        for node in self.cut_from.lock().iter().filter(|node| self.ledger.view().nodes.is_up(&node.name)) {
            let (revision, state) = (view.revision, Arc::make_mut(&mut view));
            state.apply(Request { id: rand::random(), command: Command::Register(node.clone()) }).expect("it may move");
            state.revision = revision;
        }
        view
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        self.await_leader().await;
        Ok(self.view())
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.ledger.view_after(seen).await;
        self.view()
    }

    fn is_replaced(&self) -> bool {
        self.is_replaced.load(Relaxed)
    }

    fn vitals(&self) -> &Vitals {
        self.ledger.vitals()
    }
}
