//! Two of five machines are restored from snapshots, after changes that only one other member has.

use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use harness::cluster::Node;
use harness::process::run;
use harness::wait::{require, until};
use std::{fs, process::Command, time::Duration};

/// What n1, n2 and n3 acknowledged while n4 and n5 were down, and n1 and n2 have now forgotten. No node is running.
struct Forgotten {
    world: World,
    revoked_token: String,
    watermark: u64,
}

impl Forgotten {
    async fn new() -> Result<Self> {
        let world = World::new(SMALL_CHAIN, &["workers=1"; 5]).await?;
        let (cluster, admin) = (&world.cluster, &world.cluster.manifest);
        cluster.start()?;
        cluster.certified(world.chain.history_end()).await?;
        let added = cli(admin, &["users", "add", "auditor"]).await?;
        let revoked_token = added["token"].as_str().context("a token")?.to_owned();

        let restored = &cluster.nodes[..2];
        cluster.kill()?;
        for node in restored {
            run(Command::new("cp").arg("-aT").arg(&node.dir).arg(node.dir.with_extension("copy")))?;
        }
        cluster.start()?;
        let everyone_votes = || async {
            for client in &cluster.clients {
                client.watermark().await?;
                let problems = client.get("/v1/status", &[]).await?.ok()?["problems"].to_string();
                require(!problems.contains("ledger member"), problems)?;
            }
            Ok(())
        };
        until("every member to run", everyone_votes).await?;
        cluster.nodes[3..].iter().for_each(|node| node.process.kill());

        until("a leader among three", || cli(admin, &["users", "add", "witness"])).await?;
        cli(admin, &["users", "remove", "auditor"]).await?;
        let fund = world.turn.site.write("late.csv", &format!("fund,wallet\nlate,0x{}\n", "12".repeat(20)))?;
        assert_eq!(cli(admin, &["funds", "import", text(&fund)]).await?["funds_version"], 2);
        let tokens = format!("token,symbol,decimals,rule\n0x{},WCOR,18,wrapped\n", "34".repeat(20));
        cli(admin, &["tokens", "import", text(&world.turn.site.write("tokens.csv", &tokens)?)]).await?;
        let watermark = cluster.certified(world.chain.rpc().settled().await? + 1).await?;
        cluster.kill()?;
        for node in restored {
            fs::remove_dir_all(&node.dir)?;
            fs::rename(node.dir.with_extension("copy"), &node.dir)?;
        }
        Ok(Self { world, revoked_token, watermark })
    }

    fn start_all_but_n3(&self) -> Result<()> {
        self.world.cluster.nodes.iter().filter(|node| node.name != "n3").try_for_each(|node| node.process.start())
    }

    async fn assert_remembered(&self) -> Result<()> {
        let (cluster, admin) = (&self.world.cluster, &self.world.cluster.manifest);
        for client in &cluster.clients {
            assert!(cluster.watching(until("the first W shown", || client.watermark())).await? >= Some(self.watermark));
        }
        assert_refused(cli_as(admin, &self.revoked_token, &["gaps"]).await, "revoked");
        until("the fund's holdings", || cli(admin, &["holdings", "late"])).await?;
        Ok(())
    }

    fn resolve(&self, node: &Node, choice: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.world.turn.site.binary);
        run(command.arg("resolve-conflict").arg("--config").arg(node.dir.with_extension("toml")).args(choice))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_lost_however_late_the_intact_member_starts() -> Result<()> {
    let forgotten = Forgotten::new().await?;
    forgotten.start_all_but_n3()?;
    // Longer than a start waits when no folder is a copy.
    tokio::time::sleep(Duration::from_secs(10)).await;
    forgotten.world.cluster.start()?;
    forgotten.assert_remembered().await
}

#[tokio::test(flavor = "multi_thread")]
async fn if_it_was_given_up_every_node_refuses_until_the_operator_keeps_its_ledger() -> Result<()> {
    let forgotten = Forgotten::new().await?;
    let (world, cluster) = (&forgotten.world, &forgotten.world.cluster);
    forgotten.start_all_but_n3()?;
    let trust = async |node: &Node, force: &[&str]| {
        cli(&cluster.manifest, &[&["trust-disk", "--config", text(&node.dir.with_extension("toml"))], force].concat())
            .await
    };
    assert_refused(trust(&cluster.nodes[0], &[]).await, "is a copy");
    for node in cluster.nodes.iter().filter(|node| node.name != "n3") {
        trust(node, &["--accept-loss"]).await?;
    }
    cluster.certified(forgotten.watermark).await?;
    let other_wallet = world.turn.site.write("late.csv", &format!("fund,wallet\nlate,0x{}\n", "56".repeat(20)))?;
    let import = ["funds", "import", text(&other_wallet)];
    let given_up = until("the import", || cli(&cluster.manifest, &import)).await?["funds_version"].to_string();
    assert_refused(
        verdict(&cluster.manifest, &["holdings", "late", "--funds-version", "2"]).await,
        "no funds version 2",
    );
    cluster.start()?;
    for client in &cluster.clients {
        let refusal = || async {
            let reply = client.post("/v1/sql", &serde_json::json!({"sql": "select count(*) from blocks"})).await?;
            require(reply.status == 503 && reply.body.to_string().contains("resolve-conflict"), reply.body.to_string())
        };
        cluster.watching(until("a refusal that says what to do", refusal)).await?;
        let status = client.get("/v1/status", &[]).await?;
        let reason = status.body["error"]["message"].as_str().unwrap_or_default();
        assert!(status.status == 503 && reason.contains("n3") && reason.contains("resolve-conflict"), "{reason}");
        // A member that hears of the conflict as it starts knows no token until it has read its log.
        let metrics = until("the metrics", || async { client.get("/metrics", &[]).await?.ok() }).await?;
        assert!(metrics.as_str().is_some_and(|metrics| metrics.contains("ledgerproof_ledger_conflict 1")));
    }
    let (n1, n3) = (cluster.node("n1")?, cluster.node("n3")?);
    assert!(format!("{:#}", forgotten.resolve(n3, &["--keep"]).unwrap_err()).contains("a running node"));

    cluster.kill()?;
    let (older, intact) = (forgotten.resolve(n1, &[])?, forgotten.resolve(n3, &[])?);
    assert!(older.contains("user \"auditor\"") && !older.contains("WCOR"), "{older}");
    assert!(!intact.contains("user \"auditor\"") && intact.contains("\"WCOR\", 18 decimals, rule Wrapped"), "{intact}");
    let [one, other] = [&older, &intact].map(|listing| listing.lines().find(|line| line.starts_with("fund \"late\"")));
    assert!(one.is_some() && other.is_some() && one != other, "{one:?} and {other:?}");
    for node in &cluster.nodes {
        forgotten.resolve(node, &[if node.name == "n3" { "--keep" } else { "--discard" }])?;
    }
    let load = world.start_under_load()?;
    forgotten.assert_remembered().await?;
    until("another import", || cli(&cluster.manifest, &import)).await?;
    for lost in ["3", &given_up] {
        assert_refused(verdict(&cluster.manifest, &["holdings", "late", "--funds-version", lost]).await, "skipped");
    }
    let is_whole = || async {
        let status = world.client().get("/v1/status", &[]).await?.ok()?;
        let voters = status["nodes"].as_array().into_iter().flatten().filter(|node| node["voter"] == true).count();
        require(voters == 5 && status["under_replicated"] == 0 && status["gaps"] == 0, status.to_string())
    };
    cluster.watching(until("five voters and every copy", is_whole)).await?;
    world.judge(load).await.map(drop)
}
