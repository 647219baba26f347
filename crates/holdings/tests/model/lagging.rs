//! A node whose view of the ledger is behind, as a mirror's is.

#![allow(clippy::disallowed_methods)]

use async_trait::async_trait;
use ledger::{Command, Ledger, LedgerError, LocalLedger, Outcome, Revision, View, Vitals};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

/// The longest time between two updates. It is more than a keeper waits for one, so some calls are refused.
const MOST_LAG: Duration = Duration::from_millis(600);

pub struct Lagging {
    ledger: Arc<LocalLedger>,
    seen: watch::Sender<View>,
}

impl Lagging {
    pub fn start(ledger: Arc<LocalLedger>, seed: u64) -> Arc<Self> {
        let lagging = Arc::new(Self { seen: watch::Sender::new(ledger.view()), ledger });
        let (this, mut rng) = (lagging.clone(), StdRng::seed_from_u64(seed));
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(rng.random_range(Duration::ZERO..MOST_LAG)).await;
                this.catch_up();
            }
        });
        lagging
    }

    fn catch_up(&self) {
        self.seen.send_modify(|seen| *seen = self.ledger.view());
    }
}

#[async_trait]
impl Ledger for Lagging {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        let result = self.ledger.submit(command).await;
        self.catch_up();
        result
    }

    fn view(&self) -> View {
        self.seen.borrow().clone()
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        self.catch_up();
        Ok(self.view())
    }

    async fn view_after(&self, seen: Revision) -> View {
        self.seen.subscribe().wait_for(|view| view.revision > seen).await.unwrap().clone()
    }

    fn vitals(&self) -> &Vitals {
        self.ledger.vitals()
    }
}
