//! Three nodes on loopback that hold a short simulated chain.
//!
//! W is 511. Blocks 512 to 519 follow it unsettled, and 530 to 534 are stored beyond a hole.

use bytes::Bytes;
use corvid::{Address, B256, Header, Span, U256, VerifiedBlock};
use corvid_sim::{Profile, Simulator};
use ledger::{
    Command, Genesis, Grant, Ledger, LocalLedger, NodeInfo, Ownership, Role, Roles, Segment, Task, User, Work,
};
use locator::Locator;
use query::{Answer, Ask, Config, Engine, QueryError};
use segment::Decoder;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use store::{MemoryStore, Priority, Store};

pub const W: u64 = 511;
pub const LINKED: u64 = 519;
/// The token whose transfers have [`edge_amounts`], one in each block from 10 on, from [`ALICE`] to [`BOB`].
pub const EDGE: &str = "0x00000000000000000000000000000000000ed6ee";
pub const ALICE: &str = "0xa11ce000000000000000000000000000000abcde";
pub const BOB: &str = "0xb0b0000000000000000000000000000000fedcba";

pub fn edge_amounts() -> Vec<U256> {
    let around = |bits: usize| [(U256::ONE << bits) - U256::ONE, U256::ONE << bits, (U256::ONE << bits) + U256::ONE];
    let listed = [U256::ZERO, U256::from(100_000_000_000_000_000_001u128), U256::MAX, U256::MAX, U256::MAX];
    listed.into_iter().chain([53, 63, 64, 96, 127, 128, 255].into_iter().flat_map(around)).collect()
}

static CHAIN: LazyLock<(Simulator, Vec<VerifiedBlock>)> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let word = |address: &str| address.parse::<Address>().unwrap().into_word();
    let topics = [alloy_primitives::keccak256("Transfer(address,address,uint256)"), word(ALICE), word(BOB)];
    let line = |(amount, block)| {
        json!({"block": block, "address": EDGE, "topics": topics, "data": B256::from(amount)}).to_string()
    };
    let extra = dir.path().join("extra.jsonl");
    std::fs::write(&extra, edge_amounts().into_iter().zip(10..).map(line).collect::<Vec<_>>().join("\n")).unwrap();
    let profile = format!("history_blocks = 640\nhistory_events = 30000\nhistory_days = 10\nextra_events = {extra:?}");
    let simulator = Simulator::open(Profile::parse(&profile).unwrap(), dir.path()).unwrap();
    let blocks = simulator.blocks(Span::new(0, 640)).map(|block| block.verify().unwrap()).collect();
    (simulator, blocks)
});

pub fn simulator() -> &'static Simulator {
    &CHAIN.0
}

pub fn blocks() -> &'static [VerifiedBlock] {
    &CHAIN.1
}

pub fn header(block: u64) -> Header {
    blocks()[block as usize].header
}

pub fn time(block: u64, later_ms: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(header(block).time as i64 + later_ms).unwrap()
}

pub fn events_in(span: Span) -> u64 {
    span.heights().map(|block| u64::from(header(block).event_count)).sum()
}

pub fn user(funds: Option<&[&str]>) -> User {
    let funds = funds.map(|funds| funds.iter().map(|fund| fund.to_string()).collect());
    User { name: "analyst".into(), role: Role::Analyst, funds, token_hash: B256::ZERO }
}

pub fn at(text: impl ToString) -> Ask {
    Ask { at: Some(text.to_string().parse().unwrap()), ..Ask::default() }
}

pub fn provisional() -> Ask {
    Ask { provisional: true, ..Ask::default() }
}

/// The answer that `sql` got from a node while W was `block`.
pub async fn when(node: &Node, sql: &str, block: u64) -> Result<Answer, QueryError> {
    let mut snapshot = node.engine.pin(at(block)).await?;
    let (time, stated) = (header(block).time, sql::watermark::Stated::Nothing);
    snapshot.horizon = Some(query::Horizon { block, time, time_falls: false, bound: None, stated });
    node.engine.session(snapshot, &user(None)).run(sql, Vec::new()).await
}

pub fn so_far() -> Ask {
    Ask { so_far: true, ..Ask::default() }
}

/// Every scan counts as wide, and so is scattered if it can be. A few groups are enough to be shuffled, and a few
/// hundred rows too many to be broadcast.
pub fn all_wide(config: &mut Config) {
    (config.wide_rows, config.part_segments, config.gathered_bytes) = (0, 2, 2000);
    config.broadcast_share = config.memory_bytes / 20_000;
}

/// One node's way to the shared files, which counts its reads and can be made to hang.
pub struct Disk {
    files: Arc<MemoryStore>,
    pub reads: std::sync::atomic::AtomicUsize,
    pub stall: tokio::sync::RwLock<()>,
}

#[async_trait::async_trait]
impl Store for Disk {
    async fn put(
        &self,
        files: Vec<(ledger::CopyName, Bytes)>,
        priority: Priority,
    ) -> Result<Vec<ledger::File>, store::StoreError> {
        self.files.put(files, priority).await
    }

    async fn read(&self, file: &ledger::File, range: std::ops::Range<u64>) -> Result<Bytes, store::StoreError> {
        self.reads.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
        let _running = self.stall.read().await;
        self.files.read(file, range).await
    }
}

pub struct Node {
    pub engine: Arc<Engine>,
    pub disk: Arc<Disk>,
    pub server: net::Server,
}

pub struct Cluster {
    pub ledger: Arc<LocalLedger>,
    pub store: Arc<MemoryStore>,
    /// The first leads every query, and keeps no files.
    pub nodes: Vec<Node>,
    ledgers: BTreeMap<ledger::NodeName, Arc<LocalLedger>>,
    is_strict: bool,
    _dir: tempfile::TempDir,
}

impl Cluster {
    pub async fn new() -> Self {
        Self::empty(None, |_| {}).await.filled().await
    }

    /// It passes on every refusal, as a node does.
    pub async fn strict() -> Self {
        Self { is_strict: true, ..Self::new().await }
    }

    pub async fn wide() -> Self {
        Self::empty(None, all_wide).await.filled().await
    }

    pub async fn empty(issued: Option<u64>, configure: impl Fn(&mut Config)) -> Self {
        Self::start(issued, configure, false).await
    }

    async fn start(issued: Option<u64>, configure: impl Fn(&mut Config), has_accounts: bool) -> Self {
        let (dir, credentials) = (tempfile::tempdir().unwrap(), net::testing::credentials());
        let (mut first, mut nodes) = (None::<(Arc<LocalLedger>, Arc<MemoryStore>)>, Vec::new());
        let mut ledgers = BTreeMap::new();
        for name in ["n1", "n2", "n3"] {
            let (listener, address) = net::testing::listener().await;
            let info = NodeInfo {
                name: name.into(),
                address,
                zone: None,
                roles: Roles { store: first.is_some(), ..Roles::ALL },
            };
            let ledger =
                first.as_ref().map_or_else(|| LocalLedger::new(info.clone()), |(ledger, _)| ledger.join(info.clone()));
            let files = first.get_or_insert_with(|| (ledger.clone(), MemoryStore::new(ledger.clone()))).1.clone();
            ledgers.insert(info.name, ledger.clone());
            let disk = Arc::new(Disk { files, reads: 0.into(), stall: Default::default() });
            let mut config = Config { threads: 2, ..Config::new(dir.path().join(name)) };
            // A wait for a turn may be long on a busy machine.
            config.queue_limit = config.time_limit;
            configure(&mut config);
            let (peers, mut routes) = (net::Peers::new(&credentials).unwrap(), net::Routes::default());
            let idle = locator::Config::default();
            let locator = Locator::start(idle, ledger.clone(), disk.clone(), peers.clone(), &mut routes);
            // It reads by itself, which other tests would count.
            let mut start = || {
                accounts::Reader::start(
                    Default::default(),
                    ledger.clone(),
                    disk.clone(),
                    locator.clone(),
                    peers.clone(),
                    &mut routes,
                )
            };
            config.accounts = has_accounts.then(&mut start);
            config.locator = Some(locator);
            let engine = Engine::start(config, ledger, disk.clone(), peers, &mut routes).unwrap();
            nodes.push(Node { engine, disk, server: routes.serve(listener, &credentials).unwrap() });
        }
        let (ledger, store) = first.unwrap();
        let issued = issued.map(|height| simulator().checkpoint(height));
        let mut genesis = Genesis { chain: simulator().chain(), issued, ..Genesis::default() };
        for (name, json) in simulator().abis() {
            genesis.decoders.active = genesis.decoders.add(ledger::Abi { name, json: json.into() });
        }
        let owns = |wallet: &str| vec![Ownership { wallet: wallet.parse().unwrap(), from_block: 0, to_block: None }];
        genesis.funds.import([("alpha".into(), owns(ALICE)), ("beta".into(), owns(BOB))].into());
        ledger.apply(Command::Found(Box::new(genesis))).unwrap();
        Self { ledger, store, nodes, ledgers, is_strict: false, _dir: dir }
    }

    pub async fn filled(self) -> Self {
        self.filled_by(32).await
    }

    /// With segments of so many blocks.
    pub async fn filled_by(self, blocks: u64) -> Self {
        self.ledger.apply(Command::Settle { checkpoints: vec![simulator().checkpoint(W)], cuts: Vec::new() }).unwrap();
        let ends = (0..=W).filter(|block| (block + 1).is_multiple_of(blocks.max(corvid::CHECKPOINT_INTERVAL)));
        let checkpoints = ends.map(|block| simulator().checkpoint(block)).collect();
        let range = self.grant(None).await;
        let (files, segments) =
            self.stored(&range, (0..=W).step_by(blocks as usize).map(|start| Span::new(start, start + blocks))).await;
        range.commit(files, Work::Range { through: W + 1, segments, checkpoints, gaps: Vec::new() }).await.unwrap();
        let tip = self.grant(Some(Task::Tip)).await;
        let (files, segments) = self.stored(&tip, (W + 1..=LINKED).chain(530..535).map(Span::single)).await;
        let events = Some(ledger::EventRun { tx_index: 3, event_index: 1, count: 2 });
        let gap = ledger::Gap {
            blocks: Span::single(520),
            block_hash: None,
            events,
            kind: ledger::GapKind::Missing,
            reason: None,
        };
        tip.commit(files, Work::Tip { rollback_from: None, segments, gaps: vec![gap] }).await.unwrap();
        self
    }

    /// One whose settled blocks the locator covers, and the index by account too.
    pub async fn located(configure: impl Fn(&mut Config)) -> Self {
        let cluster = Self::with_locator(configure).await;
        let config = accounts::UpkeepConfig { patience: std::time::Duration::ZERO, ..accounts::upkeep_config(1) };
        for ledger in cluster.ledgers.values().skip(1) {
            accounts::Upkeep::start(config.clone(), ledger.clone(), cluster.store.clone());
        }
        let mut view = cluster.ledger.view();
        // A node keeps small runs whole, and would have to read a later one after its disk has stalled. `backlog` leaves
        // out the segments that await compaction, and small merges.
        while view.accounts.of(accounts::Family::Balances).uncovered(Span::new(0, W + 1)).next().is_some()
            || !accounts::is_merged(&view)
        {
            view = cluster.ledger.view_after(view.revision).await;
        }
        cluster
    }

    /// The same before the index by account has any run.
    pub async fn with_locator(configure: impl Fn(&mut Config)) -> Self {
        Self::start(None, configure, true).await.filled().await.locate().await
    }

    async fn locate(self) -> Self {
        let config = locator::Config { builds: true, patience: std::time::Duration::ZERO, ..Default::default() };
        let peers = net::Peers::new(&net::testing::credentials()).unwrap();
        for node in self.ledger.view().nodes.iter().filter(|node| node.info.roles.store) {
            let (ledger, routes) = (self.ledgers[&node.info.name].clone(), &mut net::Routes::default());
            Locator::start(config.clone(), ledger, self.store.clone(), peers.clone(), routes);
        }
        let mut view = self.ledger.view();
        while view.locator.uncovered(Span::new(0, W + 1)).next().is_some() {
            view = self.ledger.view_after(view.revision).await;
        }
        self
    }

    async fn grant(&self, task: Option<Task>) -> Grant {
        Grant::acquire(&(self.ledger.clone() as Arc<dyn Ledger>), task).await.unwrap()
    }

    async fn stored(&self, grant: &Grant, spans: impl Iterator<Item = Span>) -> (Vec<ledger::File>, Vec<Segment>) {
        let decoders = self.ledger.view().decoders.clone();
        let decoder = Decoder::of(&decoders, decoders.active).unwrap();
        let (mut files, mut segments) = (Vec::new(), Vec::new());
        for (nth, span) in spans.enumerate() {
            let blocks = &blocks()[span.start as usize..span.end as usize];
            // A contract is stored by its ID in some segments, and as an address in others.
            let mut sealer = segment::Sealer::new(std::slice::from_ref(&decoder), events_in(span) as usize);
            if nth % 3 > 0 {
                sealer.use_contracts(&self.ledger.view().contracts);
            }
            blocks.iter().for_each(|block| sealer.push(block.clone()).unwrap());
            let mut sealed = sealer.finish(&[]).unwrap();
            sealed.unlisted.truncate(20);
            self.ledger.apply(Command::AddContracts(sealed.unlisted)).unwrap();
            let [records, events] = [(); 2].map(|()| grant.next_name());
            let named = vec![(records, sealed.records), (events, sealed.events)];
            files.extend(self.store.put(named, Priority::Bulk).await.unwrap());
            let decodings = [(decoders.active, sealed.outcomes[0].decoding(events))].into();
            segments.push(Segment { summary: sealed.summary, records, events, decodings, index: None, legs: None });
        }
        (files, segments)
    }

    pub fn engine(&self) -> &Arc<Engine> {
        &self.nodes[0].engine
    }

    /// Many tests use `block` as a handy integer, and a limit would change the plan that they are about. So unless the
    /// cluster is [strict](Self::strict), a query that is told to add one is run for the figures so far.
    pub async fn answer(&self, sql: &str, ask: Ask) -> Result<Answer, QueryError> {
        let answer = async |ask| self.engine().sql(self.ledger.view(), sql, ask, &user(None), Vec::new()).await;
        match answer(ask).await {
            Err(QueryError::PastWatermark(why)) if !self.is_strict && why.contains("to the WHERE that reads") => {
                answer(Ask { so_far: true, ..ask }).await
            }
            answer => answer,
        }
    }

    pub async fn ask(&self, sql: &str, ask: Ask) -> Result<Value, QueryError> {
        to_json(self.answer(sql, ask).await?).await
    }

    pub async fn rows(&self, sql: &str) -> Value {
        self.ask(sql, Ask::default()).await.unwrap_or_else(|error| panic!("{sql}: {error}"))["rows"].take()
    }

    /// The error's code, or "ok".
    pub async fn outcome(&self, sql: &str, ask: Ask) -> &'static str {
        self.ask(sql, ask).await.map_or_else(|error| error.code(), |_| "ok")
    }

    /// Checks each query's first row, its values joined with spaces, or else words of its error after a `!`.
    pub async fn expect(&self, cases: &[(impl AsRef<str>, impl AsRef<str>)]) {
        let mut wrong = Vec::new();
        for (sql, wanted) in cases.iter().map(|(sql, wanted)| (sql.as_ref(), wanted.as_ref())) {
            let got = match self.ask(sql, Ask::default()).await {
                Ok(answer) => answer["rows"][0].as_array().map_or("no rows".into(), |row| joined(row, " ")),
                Err(error) => format!("!{}: {error}", error.code()),
            };
            if got != wanted
                && !wanted.strip_prefix('!').is_some_and(|words| got.starts_with('!') && got.contains(words))
            {
                wrong.push(format!("{sql}\n  wanted {wanted}\n  got    {got}"));
            }
        }
        assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    }
}

pub fn joined(row: &[Value], separator: &str) -> String {
    row.iter()
        .map(|value| value.as_str().map_or_else(|| value.to_string(), String::from))
        .collect::<Vec<_>>()
        .join(separator)
}

pub async fn to_json(answer: Answer) -> Result<Value, QueryError> {
    Ok(serde_json::from_slice(&answer.json().await?).unwrap())
}
