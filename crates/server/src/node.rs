//! Starts the parts of one node and wires them together.

use crate::http::{Admission, export::Spool};
use crate::sql_holdings::SqlHoldings;
use admission::WORKER_BYTES;
use anyhow::{Result, ensure};
use archive::Archive;
use consensus::Consensus;
use holdings::Holdings;
use ledger::Ledger;
use net::{Credentials, Peers, Routes, supervisor};
use query_log::QueryLog;
use runtime::{listen, stopping::Closer};
use setup::{Backup, Config, claim_data, lock, wrapping};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use store::Store;
use tokio::runtime::Handle;

/// How long a founder leaves it to the leader to found the ledger, so that the registries are usually sent once.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(3);

/// Registries of any size are sent to a new ledger in parts of this one.
const GENESIS_PART_BYTES: usize = consensus::MAX_COMMAND_BYTES / 16;

/// However high the limit on open files is. An idle connection takes about 20 KiB.
const MAX_CLIENT_DESCRIPTORS: u64 = 16_384;

/// HTTP's connections have threads of their own, which yield to the work on questions that were admitted. So a flood
/// that the node cannot even refuse slows the refusals, and not the answers. See journal/admission.md.
const HTTP_NICENESS: i32 = 4;

/// The sockets that such a thread takes up at once. In a flood the rest wait in the kernel, in order, and not in the
/// runtime's queue, where each finished answer would wait behind them all. See journal/prompt-refusals.md.
const HTTP_EVENTS_AT_ONCE: usize = 32;

/// docs/deployment.md allows [`WORKER_BYTES`] for each worker core, and so many times one user's share.
const SHARES_ALLOWED: usize = 4;

pub const VERSION: &str = env!("CARGO_PKG_VERSION");

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Run {
    /// A file that `init` wrote
    #[arg(long)]
    config: PathBuf,
}

/// The running parts that clients reach.
pub struct Node {
    pub ledger: Arc<Consensus>,
    pub peers: Peers,
    pub archive: Archive,
    pub store: Arc<dyn Store>,
    pub holdings: Arc<Holdings>,
    pub engine: Arc<query::Engine>,
    pub query_log: Arc<QueryLog>,
    pub workpapers: Arc<workpapers::Workpapers>,
    pub export_spool: Spool,
    pub admission: Admission,
    pub sign_in: crate::sign_in::Cache,
    /// Ethereum's, for questions about its state. Corvid has none.
    pub endpoints: ethereum_rpc::Choice<ethereum_rpc::Client>,
    /// The folder of its credentials.
    pub keys: PathBuf,
}

impl Node {
    /// The secret that signs certificates in `view`.
    pub fn signing_secret(&self, view: &ledger::State) -> Result<corvid::B256> {
        wrapping::reveal(&view.access.signing_key, &self.keys)
    }
}

impl Run {
    pub fn run(self) -> Result<()> {
        let config = Config::load_for_node(&self.config)?;
        runtime::become_server()?;
        let _lock = lock(&config)?;
        claim_data(&config)?;
        let roles = config.info().roles;
        let share = runtime::cores().div_ceil(config.nodes_on_host());
        // A source on this machine and the copies need as much CPU as sealing. More workers would only take more memory.
        let sealing = if config.source_urls()?.iter().all(ingest::is_loopback) { share.div_ceil(2) } else { share };
        let workers = if roles.worker { config.workers.unwrap_or(sealing) } else { 0 };
        if workers <= 1 {
            runtime::use_no_huge_pages();
        }
        let threads = if roles.store || roles.query { share } else { workers / 2 };
        // Heartbeats and Raft have threads of their own, so that a node that is only busy is never taken for down.
        let mut control = tokio::runtime::Builder::new_multi_thread();
        let control = control.thread_name("control").worker_threads(2).enable_all().build()?;
        let mut clients = tokio::runtime::Builder::new_multi_thread();
        clients.thread_name("http").on_thread_start(|| runtime::lower_priority(HTTP_NICENESS));
        clients.max_io_events_per_tick(HTTP_EVENTS_AT_ONCE);
        let clients = clients.worker_threads(if roles.query { share } else { 1 }).enable_all().build()?;
        let result = runtime::block_on(threads.max(2), serve(config, workers, control.handle(), clients.handle()));
        control.shutdown_background();
        clients.shutdown_background();
        result
    }
}

/// The sockets that HTTP's clients may have, and likewise PostgreSQL's. Half of all are left for files and peers.
fn client_descriptors() -> Result<usize> {
    Ok((open_files()? / 4).min(MAX_CLIENT_DESCRIPTORS) as usize)
}

/// The connections that this node may make to others, the ledger's aside. They make about as many to it.
fn peer_connections() -> Result<u32> {
    Ok(u32::try_from(open_files()? / 8).unwrap_or(u32::MAX >> 3))
}

fn open_files() -> Result<u64> {
    Ok(nix::sys::resource::getrlimit(nix::sys::resource::Resource::RLIMIT_NOFILE)?.0)
}

async fn serve(config: Config, workers: usize, control: &Handle, clients: &Handle) -> Result<()> {
    let credentials = Credentials::load(&config.keys)?;
    let archive = within(control, || config.open_archive())?;
    let peer_listener = within(control, || listen((config.bind, config.peer_port()).into()))?;
    let http_listener = within(clients, || listen((config.bind, config.port).into()))?;
    let postgres_listener = crate::postgres::bind(&config)?;
    let client_credentials = Credentials::load(config.client_keys.as_ref().unwrap_or(&config.keys))?;
    let has_moved = config.uses_tls() && !credentials.is_for(config.host.trim_matches(['[', ']']))?;
    ensure!(
        !(has_moved && config.info().roles.query && config.client_keys.is_none()),
        "clients would refuse this node, since its certificate is not for {}: give {}.toml that host in the folder that \
        `init` wrote, run `ledgerproof reissue`, and copy its new keys here",
        config.host,
        config.name
    );
    let tls = config.uses_tls().then(|| client_credentials.server_config()).transpose()?;

    let mut routes = Routes::of(&config.name);
    let ledger = within(control, || start_ledger(&config, archive.clone(), Peers::new(&credentials)?, &mut routes))?;
    let peers = Peers::new(&credentials)?.limited_to(peer_connections()?).refusing(routes.revoked());
    let node = Arc::new(start(&config, workers, ledger, peers, archive, &mut routes)?);
    within(control, || routes.serve(peer_listener, &credentials))?;
    tracing::info!(node = config.name, http = config.http_url(), workers, "started");

    if config.info().roles.query {
        let node = node.clone();
        supervisor::spawn_restarting("sign-in", move || crate::sign_in::renewal::run(node.clone()));
    }
    let service = crate::http::Service::new(node.clone(), config.info().roles.query);
    let closer = Closer::default();
    let http = admission::spawn_on(
        clients,
        crate::http::serve(service, http_listener, tls.clone(), client_descriptors()?, closer.open()),
    );
    let postgres = crate::postgres::serve(&node, postgres_listener, tls, client_descriptors()?, closer.open());
    let prepared = async {
        found_ledger(&config, &node.ledger).await?;
        crate::abi_repair::run(&*node.ledger).await
    };
    tokio::select! {
        Err(error) = async { tokio::try_join!(async { http.caught().await? }, postgres, prepared) } => Err(error),
        never = crate::stopping::stop_on_sigterm(&node.ledger, &node.query_log, closer) => never,
        never = report_version(&node.ledger) => never,
        refused = crate::archive_watch::watch(&node.archive, &node.ledger, config.info().roles.ledger) => refused,
        never = crate::disks::report(&node) => never,
        stopped = supervisor::watch(|problem| node.ledger.vitals().set_problem("tasks", problem)) => Err(stopped.into()),
    }
}

/// It looks again and again, since a ledger that goes on from its record may have forgotten.
async fn report_version(ledger: &Consensus) -> ! {
    loop {
        let (node, incarnation) = (ledger.vitals().node().clone(), ledger.vitals().incarnation());
        let is_due = |nodes: &ledger::Nodes| {
            nodes.get(&node).is_some_and(|it| it.incarnation == incarnation) && nodes.version(&node) != Some(VERSION)
        };
        if is_due(&ledger.view().nodes) {
            ledger.submit(ledger::Command::SetVersion { node, incarnation, version: VERSION.into() }).await.ok();
        }
        tokio::time::sleep(ledger::HEARTBEAT_INTERVAL).await;
    }
}

/// What `start` spawns, listens on or adds to routes belongs to `runtime`.
fn within<T>(runtime: &Handle, start: impl FnOnce() -> T) -> T {
    let _entered = runtime.enter();
    start()
}

fn start_ledger(
    config: &Config,
    archive: archive::Archive,
    peers: Peers,
    routes: &mut Routes,
) -> Result<Arc<Consensus>> {
    let founders = config.ledger.iter().map(|(name, address)| (name.as_str().into(), address.clone())).collect();
    let (dir, cluster) = (config.ledger_dir(), config.cluster.clone());
    let config = consensus::Config { dir, archive, cluster, node: config.info(), founders };
    Ok(consensus::start(config, peers, routes)?)
}

fn start(
    config: &Config,
    workers: usize,
    ledger: Arc<Consensus>,
    peers: Peers,
    archive: Archive,
    routes: &mut Routes,
) -> Result<Node> {
    let roles = config.info().roles;
    let store_config = store::Config {
        archive: Some(archive.clone()),
        cache_bytes: config.cache_mib.map(|mib| mib.saturating_mul(1 << 20)),
        ..store::Config::new(config.store_dir(), roles.store)
    };
    let store = store::start(store_config, ledger.clone(), peers.clone(), routes)?;

    let locator_config = locator::Config { builds: workers > 0, threads: 1 + workers / 8, ..Default::default() };
    let locator = locator::Locator::start(locator_config, ledger.clone(), store.clone(), peers.clone(), routes);

    let sources = config.source_urls()?;
    let endpoints =
        sources.iter().filter(|_| !config.signers.is_empty()).cloned().map(ethereum_rpc::Client::new).collect();
    let spill_dir = config.data.join("spill");
    let mut engine_config = query::Config::new(spill_dir.clone());
    let allowed = workers * WORKER_BYTES + engine_config.memory_bytes * SHARES_ALLOWED;
    let mut gauge = crate::gauge::Kernel("/".into());
    let free = admission::Gauge::read(&mut gauge).map_or(0, |usage| usage.free / config.nodes_on_host());
    let sums = holdings::SumsConfig { builds: roles.worker, ..holdings::SumsConfig::of_workers(workers) };
    let ingest_config = ingest::Config {
        sources,
        signers: setup::rpc_urls(&config.signers)?,
        workers,
        spare_bytes: free.saturating_sub(allowed) as u64,
        job_memory: Some(sums.memory.clone()),
        watch_checkpoints: roles.ledger,
        range_blocks: config.segment_blocks,
        ..Default::default()
    };

    let holdings_config = holdings::Config { sums, whole_bytes: engine_config.memory_bytes, ..Default::default() };
    let mut reading = accounts::ReadConfig::default();
    reading.least_table_cost = config.least_table_cost.unwrap_or(reading.least_table_cost);
    let accounts =
        accounts::Reader::start(reading, ledger.clone(), store.clone(), locator.clone(), peers.clone(), routes);
    let holdings = Holdings::start(
        holdings_config,
        ledger.clone(),
        store.clone(),
        locator.clone(),
        accounts.clone(),
        peers.clone(),
        routes,
    );
    let audited = ingest::Audited {
        accounts: accounts::Auditor::new(accounts.clone(), store.clone()),
        sums: holdings.sums().clone(),
    };
    let ingest = ingest::start(ingest_config, ledger.clone(), store.clone(), locator.clone(), audited)?;
    ingest.serve_audits(routes);

    if !roles.store && !roles.query {
        engine_config.threads = 1;
    }
    engine_config.holdings = Some(Arc::new(SqlHoldings(holdings.clone())));
    let workpapers =
        Arc::new(workpapers::Workpapers::new(ledger.clone(), store.clone(), crate::sql_breaks::closed_periods));
    if roles.query {
        let (workpapers, archive) = (workpapers.clone(), archive.clone());
        supervisor::spawn_restarting("workpapers", move || workpapers.clone().follow(archive.clone()));
    }
    engine_config.breaks = Some(crate::sql_breaks::source(workpapers.clone()));
    (engine_config.locator, engine_config.accounts) = (Some(locator), Some(accounts));
    engine_config.examine = Some(Arc::new(move |blocks, hash| {
        let ingest = ingest.clone();
        Box::pin(async move { ingest.examine(blocks, hash).await })
    }));
    let engine = query::Engine::start(engine_config, ledger.clone(), store.clone(), peers.clone(), routes)?;
    crate::headroom::serve(gauge.clone(), routes);
    let backstop = admission::Backstop::new(engine.budget(), gauge, allowed);
    supervisor::vital_thread("backstop", || backstop.run())?;

    crate::rotation::serve(config.keys.clone(), routes);
    let log_config = query_log::Config::new(config.query_log_dir(), archive.clone());
    let query_log = QueryLog::open(log_config, ledger.clone(), peers.clone(), routes)?;
    let (maintained, old_pieces) = (query_log.clone(), store.clone());
    supervisor::spawn_restarting("query log", move || maintained.clone().maintain(old_pieces.clone()));
    Ok(Node {
        workpapers,
        ledger,
        peers,
        archive,
        store,
        holdings,
        admission: Admission::new(runtime::cores(), client_descriptors()?, &engine.congestion),
        engine,
        query_log,
        endpoints,
        export_spool: Spool::new(spill_dir),
        keys: config.keys.clone(),
        sign_in: Default::default(),
    })
}

/// Waits until the ledger has a chain, founding it if this node holds the genesis, and fails if it is another chain.
async fn found_ledger(config: &Config, ledger: &Consensus) -> Result<()> {
    let (file, started) = (config.genesis_file(), Instant::now());
    let chain = loop {
        if let Some(chain) = ledger.view().chain {
            break chain;
        }
        let is_our_turn = |leader| leader == *ledger.vitals().node() || started.elapsed() > FOUNDING_PATIENCE;
        // Until it has registered, its view may only be on its way.
        if ledger.vitals().incarnation().0 > 0 && ledger.leader().is_some_and(is_our_turn) && file.exists() {
            let genesis = tokio::task::block_in_place(|| Backup::read(&file))?.genesis;
            let commands = tokio::task::block_in_place(|| genesis.into_commands(GENESIS_PART_BYTES));
            for command in commands.into_iter().take_while(|_| ledger.view().chain.is_none()) {
                if let Err(error) = ledger.submit(command).await {
                    tracing::warn!(%error, "could not found the ledger yet");
                    break;
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    ensure!(
        chain == config.chain,
        "the ledger holds chain {} with key {}, and this node is configured for chain {} with key {}",
        chain.id,
        chain.key,
        config.chain.id,
        config.chain.key
    );
    match store::blocking(|| std::fs::remove_file(file)).await {
        // A read-only disk says so even if the file is absent.
        Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ReadOnlyFilesystem) => Err(error.into()),
        _ => Ok(()),
    }
}
