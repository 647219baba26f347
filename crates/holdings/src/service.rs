//! A node's holdings service.

use crate::emitters::{Emitters, News};
use crate::keepers::{self, Greeting};
use crate::openings::{Draft, Net, Openings};
use crate::pick::Pick;
use crate::tokens::Tokens;
use crate::{AsOf, HoldingsError, Subject};
use holdings_index::agenda::Agenda;
use holdings_index::definition::{Definition, Key, Name};
use holdings_index::gather::{Gatherer, Limits};
use holdings_index::holders::Read;
use holdings_index::rollup_worker::RollupWorker;
use holdings_index::scan::{Scan, Scanning};
use ledger::Ledger;
use locator::Locator;
use net::supervisor::restarting;
use std::{sync::Arc, time::Duration};
use store::Remote;
use store::{Cache, RemoteTask, Store, blocking, cache};

/// Room for thousands of funds.
const CROWDED_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// Whether this node rolls up the index. The work is shared out among the workers, so each of those must.
    pub rollups: bool,
    /// The segments that a rollup of the lowest level sums. A look-up reads fewer than this many segments' files.
    pub segments_per_rollup: usize,
    /// Memory for excerpts of the index. What a scan or a rollup holds at once follows from it.
    pub cache_bytes: u64,
    /// The most memory for the rows of one answer that is not given in parts.
    pub whole_bytes: usize,
    /// How long a node may be silent before its work is begun another way as well. One that works on a call says so
    /// every 40 ms. Going by elapsed time instead would double the traffic just when a link is full.
    pub look_up_silence: Duration,
    /// The same for a scan, which costs far more when it is made away from the segments.
    pub scan_silence: Duration,
    /// How often a node that takes questions reads the new emitters unasked.
    pub emitters_interval: Duration,
    /// How long a file of the index may have copies only on nodes that are down before it is made again.
    pub stranded: Duration,
    pub limits: Limits,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            rollups: true,
            segments_per_rollup: 32,
            cache_bytes: 640 << 20,
            whole_bytes: 1 << 30,
            look_up_silence: Duration::from_millis(120),
            scan_silence: Duration::from_millis(1500),
            emitters_interval: Duration::from_secs(1),
            stranded: ledger::STRANDED,
            limits: Limits::default(),
        }
    }
}

/// Every node runs one, whatever its roles: it also reads and scans the node's own files for the others.
pub struct Holdings {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) gatherer: Arc<Gatherer>,
    pub(crate) emitters: Emitters,
    pub(crate) openings: Openings,
    pub(crate) whole_bytes: usize,
    /// The definitions that were lately too much to scan whole.
    pub(crate) crowded: Cache<Key, ()>,
    agenda: Arc<Agenda>,
}

impl Holdings {
    pub fn start(
        config: Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        locator: Arc<Locator>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let remote = Remote::new(ledger.clone(), peers, [config.look_up_silence, config.scan_silence]);
        let gatherer = Arc::new(Gatherer::new(remote, store.clone(), locator, config.cache_bytes / 2, config.limits));
        let agenda = Arc::new(Agenda::new(ledger.clone(), config.stranded, config.segments_per_rollup));
        if config.rollups {
            let (store, batch_bytes) = (store.clone(), config.cache_bytes.div_ceil(20));
            let (gatherer, agenda) = (gatherer.clone(), agenda.clone());
            tokio::spawn(restarting("holdings index", move || {
                let (ledger, store, gatherer, agenda) =
                    (ledger.clone(), store.clone(), gatherer.clone(), agenda.clone());
                RollupWorker { ledger, store, gatherer, agenda, batch_bytes }.run()
            }));
        }
        let holdings = Arc::new(Self {
            store,
            emitters: Emitters::new(gatherer.clone()),
            openings: Openings::new(gatherer.clone(), config.cache_bytes / 2),
            whole_bytes: config.whole_bytes,
            crowded: cache(CROWDED_BYTES, |_, ()| size_of::<Key>()),
            gatherer,
            agenda,
        });
        holdings.serve(routes, |this, read: Read| async move { this.gatherer.holders.serve(&read).await });
        holdings.serve(routes, |this, net: Net| async move { this.openings.serve_net(net).await });
        holdings.serve(routes, |this, draft: Draft| async move { this.openings.serve_draft(draft).await });
        holdings.serve(routes, |this, news: News| async move { this.emitters.serve(news).await });
        holdings.serve(routes, |this, scan: Scan| async move {
            let view = scan.view(&this.gatherer.remote).await?;
            let definitions = this.gatherer.define(&view, scan.names.clone()).await?;
            let (scanner, Scan { extent, class, jobs, .. }) = (&this.gatherer.scanner, scan);
            Scanning { scanner, view: &view, definitions, extent, class }.here(jobs).await
        });
        holdings.serve(routes, |this, pick: Pick| async move { pick.serve(&this.gatherer.remote, &*this.store).await });
        holdings.serve(routes, |_, Greeting| async { Ok(()) });
        let remote = holdings.gatherer.remote.clone();
        tokio::spawn(restarting("greeting stores", move || keepers::stay_connected(remote.clone())));
        let this = holdings.clone();
        tokio::spawn(async move { restarting("emitters", || this.emitters.follow(config.emitters_interval)).await });
        holdings
    }

    fn serve<C: net::Call, F>(self: &Arc<Self>, routes: &mut net::Routes, handler: fn(Arc<Self>, C) -> F)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let this = self.clone();
        routes.handle_question(move |call| handler(this.clone(), call));
    }

    /// How many background jobs the index could start now. It is 0 once the rollups have caught up with W.
    pub async fn backlog(&self) -> u64 {
        let agenda = self.agenda.clone();
        blocking(move || agenda.look().1.len() as u64).await
    }

    pub(crate) async fn tokens(&self, as_of: &AsOf) -> Result<Tokens, HoldingsError> {
        Tokens::new(as_of, self.emitters.at(as_of).await?)
    }

    pub(crate) async fn definition(&self, as_of: &AsOf, subject: &Subject) -> Result<Arc<Definition>, HoldingsError> {
        let name = Name::of(subject, &as_of.view.funds, as_of.funds)?;
        Ok(self.gatherer.define(&as_of.view, vec![name]).await?.remove(0))
    }
}
