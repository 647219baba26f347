//! A node's holdings service.

use crate::greeting::{self, Greeting};
use crate::movements::Kept;
use crate::pick::Pick;
use crate::sheet::Sheet;
use crate::sheets::Sheets;
use crate::tokens::Tokens;
use crate::{AsOf, HoldingsError, Subject};
use futures::FutureExt;
use holdings_index::definition::{Definition, Name};
use holdings_index::gather::{Gatherer, Limits};
use holdings_index::sums::{self, Sums};
use ledger::Ledger;
use locator::Locator;
use net::supervisor::spawn_restarting;
use std::{sync::Arc, time::Duration};
use store::{Remote, Store, cache};

#[derive(Clone, Debug)]
pub struct Config {
    pub sums: sums::Config,
    /// Memory for balances that have been worked out.
    pub cache_bytes: u64,
    /// The most memory for the rows of one answer that is not given in parts.
    pub whole_bytes: usize,
    /// Whole balances with more bytes of legs are summed a range of tokens at a time, even without stored sums.
    pub unsharded_bytes: u64,
    /// How long a node may be silent before its work is begun another way as well. One that works on a call says so
    /// every 40 ms. Going by elapsed time instead would double the traffic just when a link is full.
    pub look_up_silence: Duration,
    /// The same for a scan, which costs far more when it is made away from the segments.
    pub scan_silence: Duration,
    pub limits: Limits,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            sums: sums::Config::default(),
            cache_bytes: 384 << 20,
            whole_bytes: 1 << 30,
            unsharded_bytes: 32 << 20,
            look_up_silence: Duration::from_millis(120),
            scan_silence: Duration::from_millis(1500),
            limits: Limits::default(),
        }
    }
}

/// Every node runs one, whatever its roles: it also reads the node's own files for the others.
pub struct Holdings {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) remote: Remote,
    pub(crate) locator: Arc<Locator>,
    pub(crate) gatherer: Gatherer,
    pub(crate) sheets: Sheets,
    pub(crate) running: Kept,
    pub(crate) whole_bytes: usize,
    pub(crate) unsharded_bytes: u64,
}

impl Holdings {
    pub fn start(
        config: Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        locator: Arc<Locator>,
        accounts: Arc<accounts::Reader>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let remote = Remote::new(ledger, peers, [config.look_up_silence, config.scan_silence]);
        let sums = Sums::start(config.sums, remote.clone(), store.clone(), accounts.clone(), routes);
        let holdings = Arc::new(Self {
            store,
            remote: remote.clone(),
            locator,
            gatherer: Gatherer::new(accounts, sums, config.cache_bytes / 3, config.limits),
            sheets: cache(config.cache_bytes / 3, |_, sheet: &Sheet| sheet.bytes()),
            running: Kept::new(config.cache_bytes / 3),
            whole_bytes: config.whole_bytes,
            unsharded_bytes: config.unsharded_bytes,
        });
        holdings.serve(routes, |this, pick: Pick| async move { pick.serve(&this.remote, &*this.store).await });
        holdings.serve(routes, |_, Greeting| async { Ok(()) });
        spawn_restarting("greeting stores", move || greeting::stay_connected(remote.clone()));
        holdings
    }

    fn serve<C: net::Call, F>(self: &Arc<Self>, routes: &mut net::Routes, handler: fn(Arc<Self>, C) -> F)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let this = self.clone();
        routes.handle_question(move |call| handler(this.clone(), call));
    }

    /// How many jobs on funds' stored sums are owed.
    pub async fn backlog(&self) -> u64 {
        self.gatherer.sums.backlog().await
    }

    pub fn sums(&self) -> &Arc<Sums> {
        &self.gatherer.sums
    }

    pub(crate) async fn tokens(&self, as_of: &AsOf) -> Result<Tokens, HoldingsError> {
        Tokens::new(as_of, self.gatherer.accounts.emitted(&as_of.view, as_of.decoder, as_of.block).boxed().await?)
    }

    pub(crate) async fn definition(&self, as_of: &AsOf, subject: &Subject) -> Result<Arc<Definition>, HoldingsError> {
        let name = Name::of(subject, &as_of.view.funds, as_of.funds)?;
        Ok(self.gatherer.define(&as_of.view, vec![name]).await?.remove(0))
    }
}
