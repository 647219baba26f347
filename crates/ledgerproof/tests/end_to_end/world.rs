//! What every test starts from: a chain, a cluster and a record.

use anyhow::Result;
use harness::chain::{Chain, Site};
use harness::check::{Report, check_against_chain};
use harness::client::Client;
use harness::cluster::{Cluster, NodeSpec};
use harness::load::{Load, Plan};
use harness::record::Recorder;
use serde_json::{Value, json};
use std::path::Path;
use std::sync::LazyLock;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A cluster and its chain keep about this many cores busy.
const CORES_PER_TEST: usize = 4;

/// Questions a second: what an unoptimised build on two cores answers with room to spare.
const LOAD_RATE: f64 = 10.0;

pub const THREE_NODES: &[&str] = &["workers=1"; 3];

/// A short history, and a light tip with a checkpoint every 6.4 s.
pub const SMALL_CHAIN: &str = "
    history_blocks = 1280
    history_events = 60_000
    block_time_ms = 100
    tip_events = [10, 50]
    funds = 40
";

/// A scratch folder, and a turn at the machine's cores.
pub struct Turn {
    pub site: Site,
    _dir: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl Turn {
    pub async fn take() -> Result<Self> {
        static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
            Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_PER_TEST))
        });
        let permit = TURNS.acquire().await?;
        let dir = tempfile::tempdir()?;
        Ok(Self {
            site: Site::for_tests(Path::new(env!("CARGO_BIN_EXE_ledgerproof")), dir.path())?,
            _dir: dir,
            _permit: permit,
        })
    }
}

/// An address that refuses every connection. It is held, or another test's chain could come to serve it.
pub struct NoSource {
    pub url: String,
    _socket: TcpSocket,
}

impl NoSource {
    pub fn new() -> Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(([127, 0, 0, 1], 0).into())?;
        Ok(Self { url: format!("http://{}", socket.local_addr()?), _socket: socket })
    }
}

pub struct World {
    pub cluster: Cluster,
    pub chain: Chain,
    pub recorder: Recorder,
    pub turn: Turn,
}

impl World {
    /// A running chain with two sources, and a cluster that is not yet started.
    pub async fn new(profile: &str, nodes: &[&str]) -> Result<Self> {
        Self::in_turn(Turn::take().await?, profile, nodes).await
    }

    /// Three running nodes that have certified the chain's history.
    pub async fn certified(profile: &str) -> Result<Self> {
        let world = Self::new(profile, THREE_NODES).await?;
        world.cluster.start()?;
        world.cluster.certified(world.chain.history_end()).await?;
        Ok(world)
    }

    pub async fn in_turn(turn: Turn, profile: &str, nodes: &[&str]) -> Result<Self> {
        let chain = Chain::prepare(&turn.site, turn.site.write("profile.toml", profile)?, "127.0.0.1", 2)?;
        let specs: Vec<_> = nodes.iter().map(|options| NodeSpec::on_loopback(options)).collect();
        let cluster = Cluster::init(&turn.site, &chain, &specs)?;
        chain.start().await?;
        Ok(Self { cluster, chain, recorder: Recorder::default(), turn })
    }

    pub fn client(&self) -> &Client {
        &self.cluster.clients[0]
    }

    /// Starts the nodes, and analysts who keep asking until [`World::judge`].
    pub fn start_under_load(&self) -> Result<Load> {
        self.cluster.start()?;
        Load::start(&Plan { rate: LOAD_RATE, ..Plan::default() }, &self.cluster.target(&self.chain)?, &self.recorder)
    }

    /// The ingest log as `[block, hash]` rows, past W and across holes too.
    pub async fn log_from(&self, block: u64) -> Result<Vec<(u64, String)>> {
        let sql = format!("SELECT block, hash FROM blocks WHERE block >= {block} ORDER BY block");
        let mut reply: Value = self.client().post("/v1/sql", &json!({"sql": sql, "provisional": true})).await?.ok()?;
        Ok(serde_json::from_value(reply["rows"].take())?)
    }

    /// Waits for W to reach the settled tip, asks for everything through it, and checks the whole record.
    pub async fn judge(&self, load: Load) -> Result<Report> {
        self.cluster.certified(self.chain.rpc().settled().await?).await?;
        let funds = self.chain.funds()?;
        self.recorder.audit(self.client(), self.chain.rpc(), &funds.names()).await?;
        load.finish().await?;
        self.cluster.kill()?;
        let report = check_against_chain(&self.recorder.take(), self.chain.rpc(), funds).await?;
        report.verdict()?;
        Ok(report)
    }
}
