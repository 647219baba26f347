//! Machines are restored from snapshots, after changes that at most one other member has.

use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use harness::cluster::Node;
use harness::process::run;
use harness::wait::{require, until};
use std::{fs, path::PathBuf, process::Command};

/// What n1, n2 and n3 acknowledged while n4 and n5 were down, and some have now forgotten. No node is running.
struct Forgotten {
    world: World,
    revoked_token: String,
    watermark: u64,
}

impl Forgotten {
    /// These nodes go back, and with them the archive if `with_archive`.
    async fn new(nodes: &[usize], with_archive: bool) -> Result<Self> {
        let world = World::new(SMALL_CHAIN, &["workers=1"; 5]).await?;
        let (cluster, admin) = (&world.cluster, &world.cluster.manifest);
        cluster.start()?;
        cluster.certified(world.chain.history_end()).await?;
        let added = cli(admin, &["users", "add", "auditor"]).await?;
        let revoked_token = added["token"].as_str().context("a token")?.to_owned();

        let archive = with_archive.then(|| cluster.nodes[0].dir.with_file_name("archive"));
        let restored: Vec<PathBuf> = nodes.iter().map(|&nth| cluster.nodes[nth].dir.clone()).chain(archive).collect();
        cluster.kill()?;
        for dir in &restored {
            run(Command::new("cp").arg("-aT").arg(dir).arg(dir.with_extension("copy")))?;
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

        until("a leader among three", || cli(admin, &["users", "add", "witness", "--replace"])).await?;
        cli(admin, &["users", "remove", "auditor"]).await?;
        let fund = world.turn.site.write("late.csv", &format!("fund,wallet\nlate,0x{}\n", "12".repeat(20)))?;
        assert_eq!(cli(admin, &["funds", "import", text(&fund)]).await?["funds_version"], 2);
        let tokens = format!("token,symbol,decimals,rule\n0x{},WCOR,18,wrapped\n", "34".repeat(20));
        cli(admin, &["tokens", "import", text(&world.turn.site.write("tokens.csv", &tokens)?)]).await?;
        let watermark = cluster.certified(world.chain.rpc().settled().await? + 1).await?;
        cluster.kill()?;
        for dir in restored {
            fs::remove_dir_all(&dir)?;
            fs::rename(dir.with_extension("copy"), &dir)?;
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

    async fn await_whole(&self) -> Result<()> {
        let is_whole = || async {
            let status = self.world.client().get("/v1/status", &[]).await?.ok()?;
            let voters = status["nodes"].as_array().into_iter().flatten().filter(|node| node["voter"] == true).count();
            require(voters == 5 && status["under_replicated"] == 0 && status["gaps"] == 0, status.to_string())
        };
        self.world.cluster.watching(until("five voters and every copy", is_whole)).await
    }

    fn resolve(&self, node: &Node, choice: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.world.turn.site.binary);
        run(command.arg("resolve-conflict").arg("--config").arg(node.dir.with_extension("toml")).args(choice))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_lost_without_the_only_intact_member() -> Result<()> {
    let forgotten = Forgotten::new(&[0, 1], false).await?;
    forgotten.start_all_but_n3()?;
    let cluster = &forgotten.world.cluster;
    assert!(until("the first W shown", || cluster.clients[0].watermark()).await? >= Some(forgotten.watermark));
    assert_refused(cli_as(&cluster.manifest, &forgotten.revoked_token, &["gaps"]).await, "revoked");
    cluster.start()?;
    forgotten.assert_remembered().await
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_lost_if_every_machine_goes_back() -> Result<()> {
    let forgotten = Forgotten::new(&[0, 1, 2, 3, 4], false).await?;
    let world = &forgotten.world;
    world.cluster.start()?;
    forgotten.assert_remembered().await?;
    let next = world.turn.site.write("late.csv", &format!("fund,wallet\nlate,0x{}\n", "56".repeat(20)))?;
    assert_eq!(cli(&world.cluster.manifest, &["funds", "import", text(&next)]).await?["funds_version"], 3);
    forgotten.await_whole().await
}

#[tokio::test(flavor = "multi_thread")]
async fn if_the_archive_went_back_too_every_node_refuses_until_the_operator_keeps_a_ledger() -> Result<()> {
    let forgotten = Forgotten::new(&[0, 1, 3, 4], true).await?;
    let (world, cluster) = (&forgotten.world, &forgotten.world.cluster);
    forgotten.start_all_but_n3()?;
    cluster.certified(forgotten.watermark).await?;
    let other_wallet = world.turn.site.write("late.csv", &format!("fund,wallet\nlate,0x{}\n", "56".repeat(20)))?;
    let import = ["funds", "import", text(&other_wallet)];
    until("the import", || cli(&cluster.manifest, &import)).await?;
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
        let metrics = until("the metrics", || async { client.get("/metrics", &[]).await?.ok() }).await?;
        assert!(
            metrics
                .as_str()
                .is_some_and(|metrics| metrics.contains(r#"ledgerproof_ledger_conflict{chain_id="7447"} 1"#))
        );
    }
    let (n1, n3) = (cluster.node("n1")?, cluster.node("n3")?);
    assert!(format!("{:#}", forgotten.resolve(n3, &["--keep"]).unwrap_err()).contains("a running node"));

    cluster.kill()?;
    let (older, intact) = (forgotten.resolve(n1, &[])?, forgotten.resolve(n3, &[])?);
    assert!(older.contains("user \"auditor\"") && !older.contains("WCOR"), "{older}");
    assert!(!intact.contains("user \"auditor\"") && intact.contains("\"WCOR\", 18 decimals, rule Wrapped"), "{intact}");
    let [one, other] = [&older, &intact].map(|listing| listing.lines().find(|line| line.starts_with("fund \"late\"")));
    assert!(one.is_some() && other.is_some() && one != other, "{one:?} and {other:?}");
    forgotten.resolve(n3, &["--keep"])?;
    let load = world.start_under_load()?;
    forgotten.assert_remembered().await?;
    until("another import", || cli(&cluster.manifest, &import)).await?;
    assert_refused(verdict(&cluster.manifest, &["holdings", "late", "--funds-version", "3"]).await, "skipped");
    forgotten.await_whole().await?;
    world.judge(load).await.map(drop)
}
