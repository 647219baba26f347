//! Certificates from real clusters, made and checked with the command line.

use anyhow::{Result, ensure};
use harness::chain::{Chain, Site};
use harness::client::Client;
use harness::cluster::{Cluster, NodeSpec};
use harness::wait::until;
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;
use tempfile::TempDir;

/// A short history, and a light tip with a checkpoint every 3.2 s.
const PROFILE: &str = "
    history_blocks = 1280
    history_events = 60_000
    block_time_ms = 50
    tip_events = [10, 50]
    funds = 12
";

struct World {
    cluster: Cluster,
    chain: Chain,
    site: Site,
    _dir: TempDir,
}

impl World {
    async fn start() -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let site = Site::for_tests(Path::new(env!("CARGO_BIN_EXE_ledgerproof")), dir.path())?;
        let chain = Chain::prepare(&site, site.write("profile.toml", PROFILE)?, "127.0.0.1", 1)?;
        chain.start().await?;
        let cluster = start_cluster(&site, &chain, "workers=1")?;
        cluster.certified(chain.history_end()).await?;
        Ok(Self { cluster, chain, site, _dir: dir })
    }

    fn client(&self) -> &Client {
        &self.cluster.clients[0]
    }

    /// Runs a command line, which must end with `status`, and gives all that it printed.
    fn run(&self, status: i32, line: &str) -> Result<String> {
        let mut command = Command::new(&self.site.binary);
        command.current_dir(&self.site.dir).args(line.split(' '));
        command.env("LEDGERPROOF_URL", self.client().url()).env("LEDGERPROOF_TOKEN", &self.cluster.manifest.token);
        let output = command.output()?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(output.status.code() == Some(status), "`{line}` ended with {}: {printed}", output.status);
        Ok(printed)
    }

    fn says(&self, status: i32, line: &str, expected: &str) -> Result<()> {
        let printed = self.run(status, line)?;
        ensure!(printed.contains(expected), "`{line}` did not say {expected:?}: {printed}");
        Ok(())
    }

    /// The options of `verify` that name the chain's key and all of the cluster's.
    async fn keys(&self) -> Result<String> {
        let listed = self.client().get("/v1/keys", &[]).await?.ok()?["cluster_keys"].take();
        let cluster: Vec<String> = serde_json::from_value(listed)?;
        Ok(format!(
            "--chain-key {} --cluster-key {}",
            self.chain.description.chain_key,
            cluster.join(" --cluster-key ")
        ))
    }

    fn read(&self, name: &str) -> Result<Value> {
        Ok(serde_json::from_slice(&std::fs::read(self.site.dir.join(name))?)?)
    }

    /// Registers a fund of the busiest wallets, which join, leave and come back.
    async fn add_restless_fund(&self) -> Result<()> {
        let sql = "SELECT recipient FROM transfers WHERE block < 1280 GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 30";
        let wallets: Vec<[String; 1]> = serde_json::from_value(self.client().rows(sql).await?)?;
        let holds = wallets.iter().zip(0..).map(|([wallet], nth)| {
            format!("restless,{wallet},{},{}\nrestless,{wallet},{},\n", nth * 30, 1000 + nth * 7, 1100 + nth * 10)
        });
        self.site.write("funds.csv", &format!("fund,wallet,from_block,to_block\n{}", holds.collect::<String>()))?;
        self.run(0, "funds import funds.csv").map(drop)
    }

    /// Has W pass a checkpoint whose signature is wrong until it is released, and gives its height.
    ///
    /// Only the tip can do without a checkpoint. If that falls behind, backfill lists a gap, and a later one is tried.
    async fn miss_a_checkpoint(&self) -> Result<u64> {
        let rpc = self.chain.rpc();
        let attempt = || async {
            self.chain.control("release", &json!({})).await?;
            let missed = self.cluster.certified(rpc.settled().await?).await? + 128;
            self.chain.control("bad_signature", &json!({"block": missed})).await?;
            ensure!(rpc.settled().await? < missed, "it was published too soon");
            let is_passed = || async {
                let gaps = self.client().get("/v1/gaps", &[]).await?.ok()?;
                let is_passed = self.client().watermark().await? > Some(missed);
                ensure!(is_passed || gaps["gaps"][0]["last_block"] == missed, "W is below it: {gaps}");
                Ok(is_passed)
            };
            ensure!(until("W or a gap to reach it", is_passed).await?, "its blocks were left to backfill");
            Ok(missed)
        };
        until("W to pass over a checkpoint", attempt).await
    }
}

fn start_cluster(site: &Site, chain: &Chain, options: &str) -> Result<Cluster> {
    let cluster = Cluster::init(site, chain, &vec![NodeSpec::on_loopback(options); 3])?;
    cluster.start().map(|()| cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_report_is_verified_and_replayed_with_the_cluster_gone() -> Result<()> {
    let world = World::start().await?;
    world.add_restless_fund().await?;
    world.run(0, "certify fund-0001 --at 1200 --log-size 1280 --out holdings.json --html holdings.html")?;
    let mut certificate = world.read("holdings.json")?;
    let answer = world.client().get("/v1/holdings?fund=fund-0001&at=1200", &[]).await?.ok()?;
    let rows = answer["holdings"].as_array().unwrap();
    assert!(rows.len() > 3 && certificate["report"]["answer"]["holdings"]["rows"] == answer["holdings"]);
    assert_eq!(certificate["report"]["undecoded"], answer["undecoded"]);
    let token = rows[0]["token"].as_str().unwrap();
    assert!(std::fs::read_to_string(world.site.dir.join("holdings.html"))?.contains(token));

    let asset = |row: &Value| format!("{},{}", row["token"], row["token_id"].as_str().unwrap_or_default());
    let line = |row: &Value| format!("fund-0001,{},{}\n", asset(row), row["amount"]);
    let (first, agreeing): (_, String) = (asset(&rows[0]), rows[2..].iter().map(line).collect());
    let books = format!("fund,token,token_id,amount\nfund-0001,{first},1\n{agreeing}fund-0012,{first},5\n");
    world.site.write("books.csv", &books)?;
    world.says(
        0,
        "certify --books books.csv --at 1200 --log-size 1280 --out books.json",
        "Reconciliation of 2 funds",
    )?;
    world.site.write("nothing.csv", &format!("fund,token,amount\nfund-0001,{token},1\nfund-0002,{token},0\n"))?;
    world.run(0, "certify fund-0002 --books nothing.csv --at 63 --log-size 1280 --out absent.json")?;
    world.run(0, "certify restless --statement --after 599 --at 1250 --log-size 1280 --out statement.json")?;
    world.run(0, "certify restless --statement --at 0 --log-size 1280 --out first.json")?;
    let wallet = certificate["report"]["funds"][0]["wallets"][0]["wallet"].as_str().unwrap();
    world.run(0, &format!("certify --wallet {wallet} --at 1279 --log-size 1280 --out wallet.json"))?;
    let lines = world.read("statement.json")?["report"]["answer"]["statement"]["rows"].take();
    for column in ["opening", "in", "out", "joined", "left", "internal"] {
        assert!(lines.as_array().unwrap().iter().any(|line| line[column] != "0"), "nothing is under {column}");
    }

    // Both dates lie just after a checkpoint's block, so that each proof must go on to the next checkpoint.
    let sql = "SELECT time + interval '1 millisecond' FROM blocks WHERE block IN (639, 1215) ORDER BY 1";
    let [[after], [at]]: [[String; 1]; 2] = serde_json::from_value(world.client().rows(sql).await?)?;
    let dates = format!("for the period after {after} through the cut-off {at}");
    world.says(
        0,
        &format!("certify restless --statement --after {after} --at {at} --log-size 1280 --out dated.json"),
        &dates,
    )?;
    let dated = world.read("dated.json")?;
    assert_eq!([&dated["opening"]["block"], &dated["bound"]["block"]], [639, 1215]);
    world.site.write("dated.csv", &format!("fund,token,amount,as_of\nfund-0001,{token},0,{at}\n"))?;
    world.says(0, "certify --books dated.csv --out dated-books.json", &format!("for the cut-off {at}"))?;

    let keys = world.keys().await?;
    world.cluster.kill()?;
    let all =
        format!("verify dated.json holdings.json books.json absent.json statement.json first.json wallet.json {keys}");
    world.says(0, &all, "`ledgerproof verify --replay` proves or refutes this")?;
    let replayed = world.run(0, &format!("{all} --replay {}", world.chain.rpc().url()))?;
    assert_eq!(replayed.matches("they were recomputed").count(), 7);

    certificate["report"]["answer"]["holdings"]["rows"].as_array_mut().unwrap().remove(1);
    world.site.write("short.json", &certificate.to_string())?;
    world.says(1, &format!("verify short.json {keys}"), "a row was removed")?;
    let chain_key = &world.chain.description.chain_key;
    world.says(
        1,
        &format!("verify books.json --chain-key {chain_key} --cluster-key {chain_key}"),
        "another cluster key",
    )?;
    world.says(2, &format!("verify nowhere.json {keys}"), "cannot read")
}

#[tokio::test(flavor = "multi_thread")]
async fn files_from_before_and_after_a_new_key_belong_to_one_log() -> Result<()> {
    let world = World::start().await?;
    world.run(0, "certify fund-0003 --out early.json")?;
    let (old_keys, size) = (world.keys().await?, world.read("early.json")?["log"]["size"].as_u64().unwrap());
    world.run(0, "keys rotate")?;
    world.cluster.certified(size + 64).await?;
    world.run(0, &format!("certify fund-0004 --at {} --out late.json", size + 3))?;
    world.run(0, "certify fund-0004 --since early.json --out since.json")?;
    world.run(0, "prove link late.json early.json --out link.json")?;
    let sql = "SELECT block, tx_index, event_index, tx_hash FROM events WHERE block BETWEEN 1000 AND 1100 LIMIT 1";
    let event = world.client().rows(sql).await?[0].take();
    world.run(0, &format!("prove event {} {} {} --in early.json --out event.json", event[0], event[1], event[2]))?;
    assert_eq!(world.read("event.json")?["event"]["tx_hash"], event[3]);
    world.says(2, "prove event 1000 99999 0 --out none.json", "not_found")?;

    let mut foreign = world.read("early.json")?;
    foreign["log"]["root"] = foreign["bound"]["block_hash"].clone();
    world.site.write("foreign.json", &foreign.to_string())?;
    world.says(2, "certify fund-0004 --since foreign.json --out none.json", "not of this cluster's log")?;

    let keys = world.keys().await?;
    world.cluster.kill()?;
    world.says(1, &format!("verify late.json {old_keys}"), "another cluster key")?;
    world.says(1, &format!("verify --one-log early.json late.json {keys}"), "nothing here links")?;
    world.says(1, &format!("verify early.json late.json {keys}"), "nothing here links")?;
    world.says(0, &format!("verify --one-log early.json late.json link.json {keys}"), "one append-only log")?;
    world.says(0, &format!("verify --one-log early.json since.json event.json {keys}"), "one append-only log")
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_node_with_the_wrapping_key_can_sign_and_no_data_folder_has_the_secret() -> Result<()> {
    let world = World::start().await?;
    let mut secrets = Vec::new();
    for file in ["first.json", "second.json"] {
        world.run(0, &format!("backup --out {file}"))?;
        let secret = world.read(file)?["genesis"]["access"]["signing_key"]["plain"].take();
        secrets.push(serde_json::from_value::<corvid::B256>(secret)?);
        world.run(0, "keys rotate")?;
    }
    assert_ne!(secrets[0], secrets[1]);
    let dir = world.site.dir.join("cluster");
    let mut paths = vec![dir.clone()];
    while let Some(path) = paths.pop() {
        paths.extend(std::fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path()));
        let bytes = std::fs::read(&path).unwrap_or_default();
        let mut forms = secrets.iter().flat_map(|secret| [secret.to_vec(), format!("{secret:x}").into_bytes()]);
        ensure!(forms.all(|form| memchr::memmem::find(&bytes, &form).is_none()), "{} has a secret", path.display());
    }

    world.run(0, &format!("add-node --dir {} w=127.0.0.1:1,roles=worker+store", dir.display()))?;
    assert!(dir.join("w.keys/node.key").exists() && !dir.join("w.keys/wrapping.key").exists());
    world.run(0, "certify fund-0003 --out signed.json")?;
    std::fs::write(dir.join(format!("{}.keys/wrapping.key", world.cluster.nodes[0].name)), "11".repeat(32))?;
    world.says(2, "certify fund-0003 --out unsigned.json", "does not open the signing key")
}

#[tokio::test(flavor = "multi_thread")]
async fn another_wrapping_key_is_taken_up_only_when_no_node_has_the_present_one() -> Result<()> {
    let world = World::start().await?;
    let replace_key = |nth: usize, digits: &str| {
        let keys = world.site.dir.join(format!("cluster/{}.keys", world.cluster.nodes[nth].name));
        std::fs::write(keys.join("wrapping.key"), digits.repeat(32))
    };
    let refuses = |reason: &str| {
        let printed = world.run(2, "keys rotate")?;
        ensure!(printed.contains(reason) && !printed.contains("may have made the change"), "{printed}");
        Ok(())
    };
    let before = world.run(0, "keys list")?;
    for nth in 0..2 {
        replace_key(nth, "11")?;
        refuses("copy it from there")?;
    }
    replace_key(2, "22")?;
    refuses("must be the same on every query node")?;
    assert_eq!(world.run(0, "keys list")?, before);
    replace_key(2, "11")?;
    world.run(0, "keys rotate")?;
    world.run(0, "certify fund-0003 --out signed.json").map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_certified_blocks_and_permitted_funds_are_signed_and_every_request_is_logged() -> Result<()> {
    let world = World::start().await?;
    let user: Value = serde_json::from_str(&world.run(0, "users add ann --fund fund-0002 --format json")?)?;
    let token = user["token"].as_str().unwrap();
    let ann = world.client().with_token(token);
    let cases = [
        ("certificate?fund=fund-0002&format=html", ""),
        ("certificate?fund=fund-0001", "forbidden"),
        ("certificate?fund=fund-0002&at=9000000", "past_watermark"),
        ("certificate?fund=fund-0002&since=9000000", "past_watermark"),
        ("certificate?fund=fund-0002&at=100&log_size=64", "invalid"),
        ("certificate?fund=fund-0002&after=5", "invalid"),
        ("proof/event?block=9000000&tx_index=0&event_index=0", "past_watermark"),
        ("proof/link?since=0", "invalid"),
        ("proof/link?since=128&log_size=64", "invalid"),
        ("proof/link?since=1&log_size=0", "invalid"),
    ];
    for (path, code) in cases {
        let reply = ann.get(&format!("/v1/{path}"), &[]).await?;
        assert_eq!((reply.error_code(), reply.status == 200), (code, code.is_empty()), "{path}");
    }
    assert_eq!(ann.get("/v1/certificate?fund=fund-0002&provisional=true", &[]).await?.error_code(), "invalid");
    let books = format!("fund,token,amount\nfund-0001,0x{0},1\nfund-0002,0x{0},1\n", "ab".repeat(20)).into_bytes();
    assert_eq!(ann.upload("/v1/certificate", &[], books.clone()).await?.error_code(), "forbidden");
    // She is told the same of a registered fund and of one that is not, so she learns nothing of the list.
    let books = String::from_utf8(books)?;
    for other in ["fund-0001", "fund-9001"] {
        world.site.write("mixed.csv", &books.replace("fund-0001", other))?;
        let line = format!("certify fund-0002 --books mixed.csv --out {other}.json --token {token}");
        world.says(2, &line, &format!("\"{other}\" is not read, and may be meant for the fund"))?;
        let line = format!("{line} --ignore-text {other}");
        world.says(0, &line, &format!("not compared (1). The most like this one: [\"{other}\"]"))?;
    }
    let path = "/v1/certificate?fund=fund-0002&ignore_text=fund-0001";
    let of_own_fund = async |books: String| ann.upload(path, &[], books.into()).await;
    assert_eq!(of_own_fund(books.replace("fund-0001", "fund-002")).await?.error_code(), "invalid");
    let own = of_own_fund(books).await?.ok()?.to_string();
    assert!(own.contains("fund-0002") && !own.contains("fund-0001") && !own.contains("fund-0003"));
    until("the query log", || async {
        let log = world.run(0, "log --user ann --format json")?;
        ensure!(cases.iter().all(|(path, _)| log.contains(path)), "{log}");
        Ok(())
    })
    .await
}

/// The first cluster stores the tip block by block. The second starts later, and backfills the same blocks as ranges.
#[tokio::test(flavor = "multi_thread")]
async fn clusters_with_different_range_borders_sign_the_same_root() -> Result<()> {
    let world = World::start().await?;
    world.cluster.certified(world.chain.rpc().settled().await? + 128).await?;
    let watermark = world.client().get("/v1/watermark", &[]).await?.ok()?;
    let size = watermark["block"].as_u64().unwrap() + 1;
    let path = format!("/v1/certificate?fund=fund-0001&at={}&since=1000&log_size={size}", size - 70);
    let mut first = world.client().get(&path, &[]).await?.ok()?;
    assert_eq!(first["log"], json!({"size": size, "root": watermark["root"]}));
    world.cluster.kill()?;

    let dir = tempfile::tempdir()?;
    let site = Site::for_tests(&world.site.binary, dir.path())?;
    let other = start_cluster(&site, &world.chain, "workers=3")?;
    other.certified(size).await?;
    let mut second = other.clients[0].get(&path, &[]).await?.ok()?;
    for own in ["cluster_key", "signature"] {
        assert_ne!(first[own].take(), second[own].take());
    }
    assert_eq!(first, second);
    Ok(())
}

/// The checkpoint stays wrong for longer than the cluster asks for it at every new block.
#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_that_comes_late_changes_no_certificate() -> Result<()> {
    let world = World::start().await?;
    let missed = world.miss_a_checkpoint().await?;
    world.cluster.certified(missed + 9 * 64).await?;
    let path = format!("/v1/certificate?fund=fund-0002&at={}&log_size={}", missed - 5, missed + 65);
    let early = world.client().get(&path, &[]).await?;
    world.chain.control("release", &json!({})).await?;
    let late = until("the checkpoint", || async {
        let file = world.client().get(&path, &[]).await?.ok()?;
        ensure!(file["bound"]["checkpoint"]["height"] == missed, "it links to {}", file["bound"]["checkpoint"]);
        Ok(file)
    });
    let late = late.await?;
    assert!(early.error_code() == "unavailable" || early.ok()? == late);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_checkpoint_is_taken_while_a_higher_one_is_in_dispute() -> Result<()> {
    let world = World::start().await?;
    let missed = world.miss_a_checkpoint().await?;
    let known = world.cluster.certified(missed + 128).await?;
    world.chain.control("conflicting_checkpoint", &json!({"block": known})).await?;
    until("the dispute", || async {
        let watermark = world.client().get("/v1/watermark", &[]).await?.ok()?;
        ensure!(watermark["disputed_from"].as_u64() > Some(missed), "{watermark}");
        Ok(())
    })
    .await?;
    world.chain.control("release", &json!({})).await?;
    let path = format!("/v1/certificate?fund=fund-0002&at={}", missed - 5);
    let file = until("the certificate", || async { world.client().get(&path, &[]).await?.ok() }).await?;
    assert_eq!(file["bound"]["checkpoint"]["height"], missed);
    Ok(())
}
