//! `demo --rpc` against a real anvil, which must be on the path, as must the Python verifier's packages.

mod chain_key;
mod chains;
mod loss;
mod node;
mod rollup;
mod year_end;

use anyhow::{Context, Result, ensure};
use harness::chain::Site;
use harness::client::Client;
use harness::cluster::Manifest;
use harness::process::{Process, free_ports};
use harness::wait::{require, until};
use node::{Anvil, ETHEREUM, Lie, Proxy, SECRET, quantity, transfer, wallet};
use serde_json::{Value, json};
use std::process::Command;

struct World {
    anvil: Anvil,
    token: String,
    demo: Option<Process>,
    site: Site,
    _dir: tempfile::TempDir,
}

impl World {
    async fn new() -> Result<Self> {
        Self::of(ETHEREUM).await
    }

    async fn of(options: &str) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let site = Site::for_tests(env!("CARGO_BIN_EXE_ledgerproof").as_ref(), dir.path())?;
        let anvil = Anvil::start(&site, free_ports(1), options).await?;
        Ok(Self { token: anvil.deploy().await?, anvil, demo: None, site, _dir: dir })
    }

    async fn index(&mut self, endpoints: &str) -> Result<Client> {
        let dir = self.site.dir.join("demo");
        let line = format!("demo --nodes 3 --port {} {endpoints} --dir", free_ports(10));
        let demo = self.demo.insert(self.site.process("demo", &Vec::from_iter(line.split(' ').chain(dir.to_str()))));
        demo.start()?;
        let manifest =
            until("the demo", || async { Manifest::read(&dir) }).await.with_context(|| demo.last_words(5))?;
        Ok(manifest.clients()?.remove(0))
    }

    fn read(&self, name: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&std::fs::read(self.site.dir.join(name))?)?)
    }

    fn logs(&self) -> Result<String> {
        let files = self.site.dir.join("demo/logs").read_dir()?.flatten().map(|file| file.path());
        Ok(files.chain([self.site.log("demo")]).map(std::fs::read_to_string).collect::<Result<_, _>>()?)
    }

    /// Runs a command line, which must end with `status` and print `expected`. `KEYS` stands for both keys' options.
    fn says(&self, status: i32, line: &str, expected: &str) -> Result<()> {
        let cluster = self.read("demo/cluster.json")?;
        let text = |pointer| cluster.pointer(pointer).and_then(Value::as_str).unwrap_or_default();
        let keys = format!("--chain-key {} --cluster-key {}", text("/chain_key"), text("/cluster_key"));
        let mut command = Command::new(&self.site.binary);
        if line.starts_with("verify.py") {
            command = Command::new(std::env::var("VERIFIER_PYTHON").unwrap_or("python3".into()));
            command
                .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../verifier/verify.py"))
                .env("PYTHONDONTWRITEBYTECODE", "1");
        }
        command
            .current_dir(&self.site.dir)
            .args(line.trim_start_matches("verify.py ").replace("KEYS", &keys).split(' '));
        let output =
            command.env("LEDGERPROOF_URL", text("/nodes/0/http")).env("LEDGERPROOF_TOKEN", text("/token")).output()?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(
            output.status.code() == Some(status) && printed.contains(expected),
            "`{line}`: {}: {printed}",
            output.status
        );
        Ok(())
    }

    fn both_verifiers_say(&self, status: i32, files: &str, expected: &str) -> Result<()> {
        ["verify", "verify.py"].iter().try_for_each(|it| self.says(status, &format!("{it} {files} KEYS"), expected))
    }

    async fn pay(&self, to: u64, amount: u64) -> Result<()> {
        self.anvil.send(transfer(&self.token, [0, to], amount, false)).await.map(drop)
    }
}

async fn shows(client: &Client, path: &str, expected: &str) -> Result<()> {
    let look = || async {
        let reply = client.get(path, &[]).await?.body.to_string();
        assert!(!reply.contains(SECRET), "{reply}");
        require(reply.contains(expected), reply)
    };
    until(expected, look).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn every_kind_of_transaction_is_indexed_up_to_certificates_that_verify() -> Result<()> {
    let mut world = World::new().await?;
    let (anvil, token, zero, owner) = (&world.anvil, &world.token, format!("{:#066x}", 0), wallet(1));
    let (blob, infinity) = (format!("0x{}", "0".repeat(1 << 18)), format!("0xc{:095}", 0));
    let kinds = [
        json!({"type": "0x0", "gasPrice": "0x77359400"}),
        json!({"type": "0x1", "gasPrice": "0x77359400", "accessList": [{"address": token, "storageKeys": [zero]}]}),
        json!({"type": "0x2"}),
        json!({"type": "0x3", "maxFeePerBlobGas": "0xffff", "blobs": [blob], "commitments": [infinity], "proofs": [infinity],
            "blobVersionedHashes": ["0x010657f37554c781402a22917dee2f75def7ab966d7b770905398eba3c444014"]}),
        json!({"type": "0x4", "authorizationList": [{"chainId": "0x0", "address": token, "nonce": "0x0", "yParity": "0x1", "r": "0x1", "s": "0x80"}]}),
    ];
    for (nth, mut transaction) in (0..).zip(kinds) {
        (transaction["to"], transaction["data"]) =
            (json!(token), transfer(token, [0, 1], 10u64.pow(nth), false)["data"].take());
        anvil.send(transaction).await?;
    }
    anvil.send(json!({"to": owner, "value": "0x309"})).await?;
    anvil.send(json!({"data": "0xfe"})).await?;
    anvil.mine_to(30, 1).await?;
    let mined = anvil.call("eth_getBlockReceipts", json!(["0x2"])).await?;
    assert!((0..5).all(|nth| mined[nth]["type"] == format!("0x{nth}")) && mined[6]["status"] == "0x0", "{mined}");
    // Blocks 30 to 70 share one second, and so do those from 100 on. Block 71 rebases.
    anvil.send(transfer(token, [1, 2], 111, false)).await?;
    anvil.mine_to(70, 0).await?;
    anvil.send(transfer(token, [0, 1], 5, true)).await?;
    anvil.mine_to(100, 1).await?;
    anvil.mine_to(140, 0).await?;
    let time_of = async |block: &str| {
        let seconds = quantity(&anvil.call("eth_getBlockByNumber", json!([block, false])).await?["timestamp"])?;
        anyhow::Ok(jiff::Timestamp::from_second(seconds as i64)?.strftime("%FT%T.000Z").to_string())
    };
    let (shared, open) = (time_of("0x1e").await?, time_of("latest").await?);
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    assert_eq!(client.certified(127).await?, 127);

    let hashes = Value::from_iter((0..5).map(|nth| json!([mined[nth]["transactionHash"]])));
    assert_eq!(client.rows("SELECT tx_hash FROM transfers WHERE block = 2 ORDER BY tx_index").await?, hashes);
    world.says(0, &format!("holdings --wallet {owner}"), "leaves out the native coin")?;
    world.says(0, &format!("balances --wallet {owner}"), "Total: 777 wei")?;
    world.says(0, &format!("balances --wallet {owner} --tokens --at 70 --format csv"), "11000,11000,true")?;
    world.says(1, &format!("balances --wallet {owner} --tokens --format csv"), "11000,11005,false")?;
    let of_a_stranger = |token| format!("balances --wallet {} --tokens --of-token {token} --format csv", wallet(9));
    world.says(0, &of_a_stranger(&world.token), ",0,0,true")?;
    world.says(1, &of_a_stranger(&owner), "were not compared: 1")?;
    world.says(2, &format!("holdings --wallet {owner} --at {open}"), "past the watermark")?;
    let sql = json!({"sql": format!("SELECT count(*) FROM blocks WHERE time <= '{open}'")});
    assert_eq!(client.post("/v1/sql", &sql).await?.error_code(), "past_watermark");

    world.says(0, &format!("certify --wallet {owner} --at {shared} --out held.json"), "at block 70")?;
    world.says(0, "prove event 2 3 0 --out event.json", "Event 0 of transaction 3")?;
    world.both_verifiers_say(0, "held.json event.json", "finality signer")?;
    world.says(0, &format!("verify held.json KEYS --replay {}", world.anvil.url), "same block 70 finalized")?;
    let forgeries =
        [("/event/tx_index", json!(2), "no such event"), ("/finality/ethereum/quorum", json!(2), "finality rule")];
    for (pointer, value, reason) in forgeries {
        let mut file = world.read("event.json")?;
        *file.pointer_mut(pointer).context(pointer)? = value;
        world.site.write("forged.json", &file.to_string())?;
        world.both_verifiers_say(1, "forged.json", reason)?;
    }
    world.says(0, "check", "")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_reorg_is_followed_above_finalized_and_is_a_dispute_below() -> Result<()> {
    let mut world = World::new().await?;
    world.pay(1, 5).await?;
    world.anvil.mine_to(80, 1).await?;
    world.pay(1, 1000).await?;
    world.anvil.mine_to(82, 1).await?;
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    let holdings = format!("/v1/holdings?wallet={}", wallet(1));
    shows(&client, &format!("{holdings}&provisional=true"), r#""amount":"1005""#).await?;
    world.anvil.call("anvil_reorg", json!([3, []])).await?;
    shows(&client, &format!("{holdings}&provisional=true"), r#""amount":"5""#).await?;
    world.pay(1, 20).await?;
    world.anvil.mine_to(140, 1).await?;
    shows(&client, &holdings, r#""amount":"25""#).await?;
    for block in [63, 127] {
        world.says(0, &format!("certify --wallet {} --at {block} --out {block}.json", wallet(1)), "Wrote")?;
    }

    world.anvil.call("anvil_reorg", json!([60, []])).await?;
    shows(&client, "/v1/status", "conflicting checkpoints, which differ on block 127").await?;
    world.says(0, "prove dispute --out dispute.json", "from 64 on")?;
    world.both_verifiers_say(0, "63.json dispute.json", "ACCEPTED")?;
    world.both_verifiers_say(1, "127.json dispute.json", "disputed")
}

/// Changes the receipt of block 2's second transaction, if `result` has it.
fn with_receipt(result: &mut Value, change: fn(&mut Value)) {
    result.get_mut(1).filter(|receipt| receipt["blockNumber"] == "0x2").map(change);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn false_logs_stop_w_at_their_block_and_are_named_once_a_true_copy_comes() -> Result<()> {
    let mut world = World::new().await?;
    world.pay(1, 5).await?;
    world.pay(1, 20).await?;
    world.anvil.mine_to(330, 1).await?;
    let lies: [Lie; 4] = [
        |it| with_receipt(it, |receipt| receipt["logs"] = json!([])),
        |it| with_receipt(it, |receipt| receipt["logs"] = json!([receipt["logs"][0], receipt["logs"][0]])),
        |it| with_receipt(it, |receipt| receipt["logs"][0]["data"] = json!(format!("{:#066x}", 21))),
        |it| with_receipt(it, |receipt| receipt["status"] = json!("0x0")),
    ];
    let proxies = futures::future::try_join_all(lies.map(|lie| Proxy::start(&world.anvil, lie))).await?;
    let options: String = proxies.iter().map(|proxy| format!("--rpc {} ", proxy.url)).collect();
    let client = world.index(&format!("{options}--finality-rpc {}", proxies[0].url)).await?;
    shows(&client, "/v1/status", "block 2 is missing: no endpoint gave receipts that match").await?;
    *proxies[3].lie.lock() = |block| {
        if block["number"] == "0x2" {
            (block[SECRET], block["gasUsed"]) = (json!("0x"), json!("0x1"));
        }
    };
    shows(&client, "/v1/status", "has fields that this version does not know").await?;
    *proxies[3].lie.lock() = |it| with_receipt(it, |receipt| receipt["type"] = json!("0x6a"));
    shows(&client, "/v1/gaps", "transaction 1 has the type 0x6a").await?;
    assert_eq!(client.watermark().await?, None);

    *proxies[3].lie.lock() = |_| ();
    client.certified(319).await?;
    shows(&client, &format!("/v1/holdings?wallet={}", wallet(1)), r#""amount":"25""#).await?;
    let names_faults = || async {
        let logs = world.logs()?;
        assert!(!logs.contains(SECRET), "{logs}");
        let is_named = |fault| logs.contains(&format!("block 2 in which event 0 of transaction 1 was {fault}"));
        require(["missing", "repeated", "altered"].into_iter().all(is_named), &logs)
    };
    until("the faults to be named", names_faults).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_demo_waits_for_an_anvil_that_is_still_starting() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, free_ports(1));
    let (site, folder) =
        (Site::for_tests(env!("CARGO_BIN_EXE_ledgerproof").as_ref(), dir.path())?, dir.path().join("demo"));
    let line = format!("demo --nodes 3 --port {} --rpc http://127.0.0.1:{port} --dir", free_ports(10));
    let demo = site.process("demo", &Vec::from_iter(line.split(' ').chain(folder.to_str())));
    demo.start()?;
    until("its first words", || async { require(demo.last_words(5).contains("127.0.0.1"), "none") }).await?;
    ensure!(demo.last_words(5).contains("Waiting for"), "{}", demo.last_words(5));
    let _anvil = Anvil::start(&site, port, ETHEREUM).await?;
    until("the demo", || async { Manifest::read(&folder) }).await.map(drop)
}

#[test]
fn a_slip_in_a_nodes_sources_is_reported_without_their_keys() -> Result<()> {
    let (dir, url) = (tempfile::tempdir()?, format!("https://127.0.0.1/{SECRET}"));
    let refuses = |line: &str, expected: &str| {
        let output =
            Command::new(env!("CARGO_BIN_EXE_ledgerproof")).current_dir(&dir).args(line.split(' ')).output()?;
        let error = String::from_utf8(output.stderr)?;
        require(error.contains(expected) && !error.contains(SECRET), error)
    };
    for sources in [format!("[{url:?} {url:?}]"), format!("{url:?}"), format!("[{url}]")] {
        std::fs::write(dir.path().join("a.toml"), format!("name = 'a'\nsources = {sources}\n"))?;
        refuses("node --config a.toml", "line 2")?;
    }
    refuses(&format!("demo --rpc {url} {url}"), "unexpected argument 'https://127.0.0.1'")?;
    let chain = format!("--chain-id 1 --chain-key {:#066x}", 1);
    let nodes = "--node a=127.0.0.1:7401 --node b=127.0.0.1:7404 --node c=127.0.0.1:7407";
    refuses(&format!("init --dir new {nodes} {chain} --source {url}"), "not an http:// URL")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_resumed_demo_keeps_the_endpoints_that_it_was_told_to_trust() -> Result<()> {
    let (mut world, liar) = (World::new().await?, World::new().await?);
    world.anvil.mine_to(80, 1).await?;
    liar.anvil.mine_to(140, 1).await?;
    let (log, untrusted) = (world.site.dir.join("demo/logs/signer.log"), format!("--rpc {}", liar.anvil.url));
    world.index(&format!("{untrusted} --finality-rpc {}", world.anvil.url)).await?;
    let demo = world.demo.take().context("no demo")?;
    demo.signal("INT")?;
    until("the demo to end", || async { demo.take_exit().context("it is running") }).await?;

    std::fs::remove_file(&log)?;
    let (line, dir) = (format!("demo {untrusted} --dir"), world.site.dir.join("demo"));
    let demo = world.site.process("resumed", &Vec::from_iter(line.split(' ').chain(dir.to_str())));
    demo.start()?;
    let signed = || async { Some(std::fs::read_to_string(&log)?).filter(|it| it.contains("hash")).context("none") };
    let signed = until("a checkpoint", signed).await?;
    require(signed.contains(r#""height":63"#), signed)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn once_the_clock_is_set_back_only_blocks_are_answered_for() -> Result<()> {
    // Between two segments, within one, and in blocks that are not signed yet.
    for (falls_at, head) in [(64, 140), (70, 330), (70, 90)] {
        let mut world = World::new().await?;
        world.anvil.mine_to(falls_at - 1, 10).await?;
        let header = world.anvil.call("eth_getBlockByNumber", json!(["0x28", false])).await?;
        let seconds = quantity(&header["timestamp"])?;
        world.anvil.call("evm_setTime", json!([seconds - 300])).await?;
        world.anvil.mine_to(head, 1).await?;
        let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
        assert_eq!(client.certified(63).await?, 63);
        let (time, why) =
            (jiff::Timestamp::from_second(seconds as i64)?, format!("block {falls_at} has an earlier time"));
        shows(&client, &format!("/v1/holdings?wallet={}&at={time}", wallet(1)), &why).await?;
        world.says(2, &format!("certify --wallet {} --at {time} --out held.json", wallet(1)), &why)?;
        let sql = json!({"sql": format!("SELECT count(*) FROM blocks WHERE time <= '{time}'")});
        assert_eq!(client.post("/v1/sql", &sql).await?.error_code(), "past_watermark");
        world.says(0, &format!("holdings --wallet {} --at 40", wallet(1)), "Certified through block 40")?;
        world.says(2, &format!("holdings --wallet {} --provisional --at {falls_at}", wallet(1)), &why)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn known_issue_a_balance_that_moves_with_no_event_is_reported_by_its_events() -> Result<()> {
    let mut world = World::new().await?;
    world.pay(1, 700).await?;
    world.anvil.send(transfer(&world.token, [0, 1], 5, true)).await?;
    world.anvil.mine_to(80, 1).await?;
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    client.certified(63).await?;
    let path = format!("/v1/holdings?wallet={}", wallet(1));
    let answer = until("the holdings", || async { client.get(&path, &[]).await?.ok() }).await?;
    assert_eq!(answer["holdings"][0]["amount"], "700", "{answer}");
    world.says(1, &format!("balances --wallet {} --tokens --format csv", wallet(1)), "700,705,false")
}
