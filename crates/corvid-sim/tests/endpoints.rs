//! A replica as its clients see it, over loopback.

use corvid::{
    Block, Header, Span,
    wire::{self, Compression, Frame, Request, Tip, WireError},
};
use corvid_sim::{Profile, Simulator};
use serde_json::{Value, json};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant, SystemTime},
};

const PATIENCE: Duration = Duration::from_secs(60);
const HISTORY: &str = "history_blocks = 256\nhistory_events = 40000\ntip_events = [20, 40]\nfork_rate = 0\n";
/// The head stays at 285 for as long as a test runs.
const STILL: &str = "block_time_ms = 3600000\n";

struct Replica {
    url: String,
    http: reqwest::Client,
}

fn open(keys: &str) -> (Simulator, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Simulator::open(Profile::parse(&format!("{HISTORY}{keys}")).unwrap(), &dir).unwrap(), dir)
}

fn canonical(simulator: &Simulator, height: u64) -> Block {
    simulator.blocks(Span::single(height)).next().unwrap()
}

impl Replica {
    async fn start(simulator: &Simulator) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(simulator.serve(listener));
        Self { url, http: reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap() }
    }

    /// A replica of a [`STILL`] chain that started long enough ago to have reached `head`.
    async fn start_at(simulator: &Simulator, head: u64) -> Self {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        simulator.start_at(now_ms - (head - 285) * 3_600_000 - 1_800_000).unwrap();
        let replica = Self::start(simulator).await;
        assert_eq!(replica.tip(None).await.head.height, head);
        replica
    }

    /// The served blocks that are not canonical, after a check that all verify and link.
    async fn doomed_blocks(&self, simulator: &Simulator) -> Vec<Block> {
        let served = self.blocks(255, u64::MAX).await;
        assert!(served.iter().all(|block| block.clone().verify().is_ok()));
        assert!(served.is_sorted_by(|a, b| a.header.hash() == b.header.parent));
        let pairs = served.into_iter().zip(simulator.blocks(Span::new(255, u64::MAX)));
        pairs.filter_map(|(served, canonical)| (served != canonical).then_some(served)).collect()
    }

    fn get(&self, request: Request) -> reqwest::RequestBuilder {
        self.http.get(format!("{}{}", self.url, request.path()))
    }

    async fn ask(&self, request: Request) -> Result<Vec<Frame>, WireError> {
        wire::decode(&self.get(request).send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap())
    }

    async fn blocks(&self, start: u64, end: u64) -> Vec<Block> {
        let frames = self.ask(Request::Blocks { span: Span::new(start, end), compression: Compression::Packed }).await;
        let block = |frame| if let Frame::Block(block) = frame { Some(block) } else { None };
        frames.unwrap().into_iter().filter_map(block).collect()
    }

    async fn tip(&self, seen: Option<Tip>) -> Tip {
        match self.ask(Request::Tip { seen: seen.map(|tip| tip.mark()) }).await.unwrap()[..] {
            [Frame::Tip(tip)] => tip,
            ref other => panic!("{other:?}"),
        }
    }

    async fn post(&self, path: &str, body: Value) -> Value {
        self.http.post(format!("{}{path}", self.url)).json(&body).send().await.unwrap().json().await.unwrap()
    }

    /// Makes `call` the only fault.
    async fn only(&self, call: &str, body: Value) {
        self.post("/control/release", json!({})).await;
        assert_eq!(self.post(&format!("/control/{call}"), body).await["error"], Value::Null);
    }

    async fn rpc(&self, method: &str, params: Value) -> Value {
        self.post("/rpc", json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params})).await["result"].take()
    }
}

#[tokio::test]
async fn the_native_endpoint_serves_the_generators_chain() {
    let (simulator, _dir) = open(STILL);
    let (replica, span) = (Replica::start(&simulator).await, Span::new(70, u64::MAX));
    let tip = Tip { head: canonical(&simulator, 285).header, checkpoint: simulator.checkpoint(255) };
    assert_eq!(replica.tip(Some(replica.tip(None).await)).await, tip);
    let expect = |frame: fn(Block) -> Option<Frame>| -> Vec<_> {
        let checkpoint = |height| (height % 64 == 63).then(|| Frame::Checkpoint(simulator.checkpoint(height)));
        (70..286).flat_map(|height| [frame(canonical(&simulator, height)), checkpoint(height)]).flatten().collect()
    };
    for compression in Compression::ALL {
        assert!(
            replica.ask(Request::Blocks { span, compression }).await == Ok(expect(|block| Some(Frame::Block(block))))
        );
    }
    assert_eq!(replica.ask(Request::Headers { span }).await, Ok(expect(|block| Some(Frame::Header(block.header)))));
    assert_eq!(replica.ask(Request::Checkpoints { span }).await, Ok(expect(|_| None)));
    let [Frame::Fingerprints(prints)] = &replica.ask(Request::Fingerprints { block: 200 }).await.unwrap()[..] else {
        panic!()
    };
    assert_eq!(Header::hash_fingerprints(prints), canonical(&simulator, 200).header.fingerprints_hash);
    let density = replica.ask(Request::Density { span: Span::new(0, 256), samples: 64 }).await.unwrap();
    assert!(matches!(&density[..], [Frame::Density(parts)] if parts.iter().sum::<u64>() == 40_000));
}

#[tokio::test]
async fn a_deep_fork_is_served_and_then_replaced() {
    for kind in ["fresh", "same_counts", "returning", "comeback"] {
        // It starts on a checkpoint's block, which must not be published while it is doomed.
        let (simulator, _dir) = open(&format!("{STILL}forks = [{{block = 319, depth = 30, kind = '{kind}'}}]"));
        let early = Replica::start_at(&simulator, 333).await.doomed_blocks(&simulator).await;
        assert_eq!(early.len(), if kind == "comeback" { 0 } else { 15 });
        let replica = Replica::start_at(&simulator, 348).await;
        assert_eq!(replica.tip(None).await.checkpoint, simulator.checkpoint(255));
        let doomed = replica.doomed_blocks(&simulator).await;
        assert_eq!(doomed.len(), 30);
        for (block, winner) in doomed.iter().zip(simulator.blocks(Span::new(319, 349))) {
            assert!(block.body != winner.body && (kind != "same_counts" || block.counts == winner.counts));
            let returns = canonical(&simulator, block.header.height + 1);
            let first = *block.events().next().unwrap().unwrap().tx_hash;
            assert_eq!(kind == "returning", returns.events().any(|event| *event.unwrap().tx_hash == first));
        }
        let replica = Replica::start_at(&simulator, 349).await;
        assert_eq!(replica.tip(None).await.checkpoint, simulator.checkpoint(319));
        assert!(replica.doomed_blocks(&simulator).await.is_empty());
    }
}

#[tokio::test]
async fn a_requested_fork_grows_on_a_live_tip_and_is_replaced() {
    let (simulator, _dir) = open("block_time_ms = 100");
    let replica = Replica::start(&simulator).await;
    let follow_a_fork = async || {
        let fork = replica.post("/control/fork", json!({"depth": 30, "kind": "same_counts"})).await;
        let start = fork["block"].as_u64().unwrap();
        let winners: Vec<_> = simulator.blocks(Span::new(start, start + 30)).collect();
        let (mut tip, mut deepest) = (replica.tip(None).await, 0);
        while tip.head.height < start + 30 {
            assert!(tip.checkpoint.height < start && tip.checkpoint == simulator.checkpoint(tip.checkpoint.height));
            let blocks = replica.blocks(start - 1, start + 31).await;
            assert!(blocks.is_sorted_by(|a, b| a.header.hash() == b.header.parent));
            if blocks.len() <= 31 {
                let mut pairs = blocks.iter().skip(1).zip(&winners);
                assert!(pairs.all(|(block, winner)| block.body != winner.body && block.counts == winner.counts));
                deepest = blocks.len().saturating_sub(1);
            }
            tip = replica.tip(Some(tip)).await;
        }
        assert!(replica.blocks(start, start + 30).await == winners);
        deepest
    };
    // A busy machine can sleep through a whole fork.
    tokio::time::timeout(PATIENCE, async { while follow_a_fork().await < 2 {} }).await.unwrap();
}

#[tokio::test]
async fn each_block_fault_fails_verification_until_released() {
    let (simulator, _dir) = open(STILL);
    let (replica, truth) = (Replica::start(&simulator).await, canonical(&simulator, 250));
    let tx_index = truth.counts.iter().position(|&count| count == 3).unwrap();
    let events = truth.header.event_count as usize;
    for (call, served) in [
        ("withhold", events - 1),
        ("repeat", events + 1),
        ("invent", events + 1),
        ("reorder", events),
        ("substitute", events),
        ("renumber", events),
        ("alter", events),
        ("other_branch", events),
        ("mixed_branches", events),
        ("empty_block", 0),
    ] {
        replica.only(call, json!({"block": 250, "tx_index": tx_index, "event_index": 1})).await;
        let [before, block] = &replica.blocks(249, 251).await[..] else { panic!("{call}") };
        assert!(block.header == truth.header && block.clone().verify().is_err(), "{call}");
        assert!(block.events().flatten().count() == served && before.clone().verify().is_ok(), "{call}");
    }
    for call in ["orphan_block", "wrong_parent", "wrong_chain"] {
        replica.only(call, json!({"block": 250})).await;
        assert_ne!(replica.blocks(250, 251).await.remove(0).verify().unwrap().hash(), truth.header.hash());
    }
    replica.only("withhold", json!({"block": 250, "tx_index": tx_index})).await;
    assert_eq!(replica.blocks(250, 251).await[0].events().count(), events - 3);
    let logs = replica.rpc("eth_getLogs", json!([{"fromBlock": "0xfa", "toBlock": "0xfa"}])).await;
    assert_eq!(logs.as_array().unwrap().len(), events);
    replica.only("withhold", json!({"block": 250, "tx_index": tx_index, "event_index": 3})).await;
    assert!(replica.blocks(250, 251).await == [truth]);
}

#[tokio::test]
async fn ranges_notices_and_checkpoints_can_be_wrong() {
    let (simulator, _dir) = open(STILL);
    let (replica, chain) = (Replica::start(&simulator).await, simulator.chain());
    for (call, body, blocks, head) in [
        ("behind", json!({"blocks": 100}), 186, 185),
        ("pruned", json!({"block": 100}), 186, 285),
        ("short_range", json!({}), 143, 285),
        ("skip_block", json!({"block": 5}), 285, 285),
        ("lose_heads", json!({"block": 285}), 286, 284),
        ("reorder_heads", json!({}), 286, 282),
    ] {
        replica.only(call, body).await;
        assert_eq!((replica.blocks(0, 999).await.len(), replica.tip(None).await.head.height), (blocks, head), "{call}");
    }
    replica.only("phantom_head", json!({})).await;
    assert_ne!(replica.tip(None).await.head, replica.blocks(285, 286).await[0].header);
    replica.only("bad_signature", json!({})).await;
    assert!(!replica.tip(None).await.checkpoint.is_signed_by(&chain));
    replica.only("conflicting_checkpoint", json!({"block": 127})).await;
    let forged = replica.tip(None).await.checkpoint;
    assert!(forged.is_signed_by(&chain) && forged.height == 127 && forged.hash != simulator.checkpoint(127).hash);
    for (call, body) in [("fork", json!({"depth": 31})), ("explode", json!({})), ("down", json!({"rate": 2}))] {
        assert!(replica.post(&format!("/control/{call}"), body).await["error"].is_string());
    }
}

#[tokio::test]
async fn connections_fail_by_call_or_by_profile_for_one_endpoint() {
    let faults = "faults = [{kind = 'down', endpoint = 1}, {kind = 'error', after_ms = 9999999}]";
    let (simulator, _dir) = open(&format!("{STILL}{faults}"));
    let (replica, broken) = (Replica::start(&simulator).await, Replica::start(&simulator.as_endpoint(1)).await);
    assert_eq!(broken.get(Request::ChainId).send().await.unwrap().status(), 503);
    assert_eq!(replica.ask(Request::ChainId).await, Ok(vec![Frame::ChainId(simulator.chain().id)]));
    replica.only("rate_limit", json!({})).await;
    assert_eq!(replica.get(Request::ChainId).send().await.unwrap().status(), 429);
    replica.only("cut", json!({})).await;
    assert_eq!(replica.ask(Request::ChainId).await, Err(WireError::CutShort));
    for call in ["silent", "stall"] {
        replica.only(call, json!({})).await;
        assert!(tokio::time::timeout(Duration::from_millis(300), replica.ask(Request::ChainId)).await.is_err());
    }
    replica.only("skip_block", json!({"rate": 0.5, "sticky": true})).await;
    let kept = replica.blocks(0, 200).await;
    assert!((70..130).contains(&kept.len()) && kept == replica.blocks(0, 200).await);
}

#[tokio::test]
async fn errors_latency_and_repeated_heads_strike_requests() {
    let (simulator, _dir) = open(STILL);
    let replica = Replica::start(&simulator).await;
    let tip = replica.tip(None).await;
    replica.only("error", json!({"rate": 0.5})).await;
    let mut statuses = BTreeSet::new();
    for _ in 0..64 {
        statuses.insert(replica.get(Request::ChainId).send().await.unwrap().status().as_u16());
    }
    assert_eq!(statuses, [200, 500].into());

    replica.only("latency", json!({"ms": 300})).await;
    let asked = Instant::now();
    assert!(replica.tip(None).await == tip && asked.elapsed() >= Duration::from_millis(300));

    // A busy machine can only delay a reply, so one early repeat shows the fault, and none may come without it.
    let repeats_early = async || {
        let asked = Instant::now();
        assert_eq!(replica.tip(Some(tip)).await, tip);
        asked.elapsed() < wire::LONG_POLL
    };
    replica.only("repeat_heads", json!({})).await;
    tokio::time::timeout(PATIENCE, async { while !repeats_early().await {} }).await.unwrap();
    replica.post("/control/release", json!({"kind": "repeat_heads"})).await;
    assert!(!repeats_early().await);
}

#[tokio::test]
async fn wrong_fingerprints_fail_the_headers_hash_for_the_named_block_alone() {
    let (simulator, _dir) = open(STILL);
    let replica = Replica::start(&simulator).await;
    replica.only("wrong_fingerprints", json!({"block": 250})).await;
    for block in replica.blocks(249, 252).await {
        let Header { height, event_count, fingerprints_hash, .. } = block.verify().unwrap().header;
        let frames = replica.ask(Request::Fingerprints { block: height }).await.unwrap();
        let [Frame::Fingerprints(prints)] = &frames[..] else { panic!("{frames:?}") };
        assert_eq!(prints.len(), event_count as usize);
        assert_eq!(Header::hash_fingerprints(prints) == fingerprints_hash, height != 250);
    }
}

#[tokio::test]
async fn a_scheduled_fork_dooms_its_blocks_and_no_others() {
    let (simulator, _dir) = open(&format!("{STILL}forks = [{{block = 290, depth = 5, kind = 'same_counts'}}]"));
    for (head, doomed) in [(289, 0), (290, 1), (294, 5), (295, 0)] {
        let replica = Replica::start_at(&simulator, head).await;
        let blocks = replica.doomed_blocks(&simulator).await;
        assert!(blocks.iter().map(|block| block.header.height).eq(290..290 + doomed), "at {head}");
        assert!(blocks.iter().all(|block| block.counts == canonical(&simulator, block.header.height).counts));
    }
}

#[tokio::test]
async fn drawn_forks_keep_to_their_depths_and_replicas_agree_on_them() {
    let profile = Profile::parse(&format!("{HISTORY}{STILL}fork_depths = [3, 6]")).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let simulator = Simulator::open(Profile { fork_rate: 0.1, ..profile }, &dir).unwrap();
    let mut depths = Vec::new();
    for head in 285..385 {
        let doomed = Replica::start_at(&simulator, head).await.doomed_blocks(&simulator).await;
        let twin = Replica::start_at(&simulator.as_endpoint(1), head).await;
        assert!(doomed == twin.doomed_blocks(&simulator).await);
        depths.push(doomed.len());
    }
    // About a third of heads are doomed: a tenth of blocks start a fork, which lasts some four blocks.
    assert!((10..60).contains(&depths.iter().filter(|&&depth| depth > 0).count()), "{depths:?}");
    assert!((3..=6).contains(depths.iter().max().unwrap()), "{depths:?}");
}

#[tokio::test]
async fn damaged_or_absent_saved_headers_change_nothing_served() {
    let (simulator, dir) = open(STILL);
    let (truth, path) = (Replica::start(&simulator).await.blocks(1, 256).await, dir.path().join("headers.bin"));
    let saved = std::fs::read(&path).unwrap();
    assert!(truth.iter().all(|block| block.clone().verify().is_ok()) && saved.len() == 256 * Header::BYTES);
    let mut flipped = saved.clone();
    flipped[100 * Header::BYTES + 96] ^= 1;
    let shifted = saved[64 * Header::BYTES..].to_vec();
    for bytes in [Some(flipped), Some(shifted), Some(saved[..20_000].to_vec()), None] {
        bytes.map_or_else(|| std::fs::remove_file(&path), |bytes| std::fs::write(&path, bytes)).unwrap();
        let reopened = Simulator::open(Profile::parse(&format!("{HISTORY}{STILL}")).unwrap(), &dir).unwrap();
        assert!(Replica::start(&reopened).await.blocks(1, 256).await == truth);
    }
}

#[tokio::test]
async fn a_pinned_chain_catches_up_and_an_idle_one_pauses() {
    let (simulator, dir) = open("block_time_ms = 60000");
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 1000 * 60_000;
    let clock = json!({"version": 1, "start_ms": start_ms, "pinned": false});
    std::fs::write(dir.path().join("clock.json"), clock.to_string()).unwrap();
    assert_eq!(Replica::start(&simulator).await.tip(None).await.checkpoint, simulator.checkpoint(319));
    simulator.start_at(start_ms).unwrap();
    assert_eq!(Replica::start(&simulator).await.tip(None).await.checkpoint, simulator.checkpoint(1215));
}

#[tokio::test]
async fn json_rpc_shows_the_same_chain() {
    let (simulator, _dir) = open(STILL);
    let (replica, block) = (Replica::start(&simulator).await, canonical(&simulator, 255));
    let finalized = replica.rpc("eth_getBlockByNumber", json!(["finalized", false])).await;
    assert_eq!(finalized["hash"], json!(block.header.hash()));
    assert_eq!(replica.rpc("eth_getBlockByHash", json!([finalized["hash"], false])).await, finalized);
    assert_eq!(replica.rpc("eth_getBlockByNumber", json!(["0x11e", true])).await, Value::Null);
    let hex = |bytes: &[u8]| json!(alloy_primitives::hex::encode_prefixed(bytes));
    let logs = replica.rpc("eth_getLogs", json!([{"blockHash": finalized["hash"]}])).await;
    for (index, event) in block.events().flatten().enumerate() {
        let log = &logs[index];
        assert_eq!(log["logIndex"], format!("{index:#x}"));
        assert_eq!(log["transactionIndex"], format!("{:#x}", event.tx_index));
        assert_eq!(log["transactionHash"], finalized["transactions"][event.tx_index as usize]);
        assert_eq!([&log["address"], &log["data"]], [&hex(event.contract), &hex(event.data)]);
        assert_eq!(log["topics"], event.topics.iter().map(|topic| hex(topic)).collect::<Value>());
    }
    let (address, topic) = (&logs[0]["address"], &logs[0]["topics"][0]);
    let filter = json!([{"fromBlock": "0xff", "toBlock": "0xff", "address": [address], "topics": [topic, null]}]);
    let wanted = logs.as_array().unwrap().iter().filter(|log| log["address"] == *address && log["topics"][0] == *topic);
    assert_eq!(replica.rpc("eth_getLogs", filter).await, wanted.cloned().collect::<Value>());
    let calls = json!([{"id": 1, "method": "eth_blockNumber"}, {"id": "b", "method": "eth_mine"}, 7]);
    let batch = replica.post("/rpc", calls).await;
    let outcomes = [&batch[0]["result"], &batch[1]["error"]["code"], &batch[2]["error"]["code"]];
    assert_eq!(json!(outcomes), json!(["0x11d", -32601, -32600]));
}
