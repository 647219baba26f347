//! What was acknowledged outlives the disks, the cluster, and trouble with the archive.

use crate::backups::restore_with;
use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::{Context, Result};
use harness::cluster::{Manifest, ManifestNode};
use harness::minio::{self, BUCKET, Link, Minio, Proxy};
use harness::process::{Process, run};
use harness::wait::{require, until};
use serde_json::Value;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Runs each test with its archive in a folder, and in a bucket.
macro_rules! in_both {
    ($($test:ident),* $(,)?) => {
        mod in_a_folder {
            $(#[tokio::test(flavor = "multi_thread")]
            async fn $test() -> anyhow::Result<()> {
                super::$test(super::Archived::new(false).await?).await
            })*
        }
        mod in_a_bucket {
            $(#[tokio::test(flavor = "multi_thread")]
            #[ignore = "needs minio"]
            async fn $test() -> anyhow::Result<()> {
                super::$test(super::Archived::new(true).await?).await
            })*
        }
    };
}
pub(super) use in_both;

/// A cluster that has certified its history.
pub struct Archived {
    pub world: World,
    pub location: String,
    pub bucket: Option<(Minio, Proxy)>,
}

/// What a cluster has told its clients.
pub struct Acknowledged {
    revoked_token: String,
    token: String,
    keys: Value,
    holdings: Value,
    pub watermark: u64,
}

impl Archived {
    pub async fn new(in_bucket: bool) -> Result<Self> {
        let mut turn = Turn::take().await?;
        let (mut location, mut bucket) = (turn.site.dir.join("shared").display().to_string(), None);
        let mut wrapper = vec!["env".to_owned()];
        if in_bucket {
            let server = Minio::start(&turn.site.family, &turn.site.dir).await?;
            let proxy = Proxy::start(server.address).await?;
            (location, wrapper) = (format!("s3://{BUCKET}/cluster"), minio::wrapper(proxy.address));
            bucket = Some((server, proxy));
        }
        // This stands in for the product, so that each command has the bucket's variables and `init` the archive.
        let (words, binary) = (wrapper.join(" "), turn.site.binary.display());
        let script =
            format!("#!/bin/sh\n[ $1 = init ] && set -- \"$@\" --archive={location}\nexec {words} {binary} \"$@\"\n");
        let source = turn.site.write("ledgerproof.sh", &script)?;
        fs::set_permissions(&source, PermissionsExt::from_mode(0o755))?;
        // Another test's child may have inherited the file that was written here, which could then not be run.
        turn.site.binary = source.with_extension("");
        run(Command::new("cp").args([&source, &turn.site.binary]))?;

        let mut world = World::in_turn(turn, SMALL_CHAIN, THREE_NODES).await?;
        world.cluster.nodes.iter_mut().for_each(|node| node.process.wrap(wrapper.clone()));
        world.cluster.start()?;
        world.cluster.certified(world.chain.history_end()).await?;
        Ok(Self { world, location, bucket })
    }

    pub fn dir(&self) -> &Path {
        &self.world.turn.site.dir
    }

    pub fn admin(&self) -> &Manifest {
        &self.world.cluster.manifest
    }

    /// Where the archive's objects are on this machine. MinIO keeps a folder for each.
    pub fn stored(&self) -> PathBuf {
        self.bucket.as_ref().map_or(self.dir().join("shared"), |(server, _)| server.data.join(BUCKET).join("cluster"))
    }

    pub fn set_gone(&self, is_gone: bool) -> Result<()> {
        let (there, away) = (self.stored(), self.dir().join("away"));
        match &self.bucket {
            Some((_, proxy)) => proxy.set(if is_gone { Link::Cut } else { Link::SOUND }),
            None if is_gone => fs::rename(there, away)?,
            None => fs::rename(away, there)?,
        }
        Ok(())
    }

    /// Changes the stored objects while nobody can reach them.
    pub async fn tamper<T>(&self, change: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let Some((server, _)) = &self.bucket else {
            self.set_gone(true)?;
            let changed = change(&self.dir().join("away"))?;
            return self.set_gone(false).map(|()| changed);
        };
        server.process.kill();
        let changed = change(&self.stored())?;
        server.restart().await.map(|()| changed)
    }

    pub async fn back_up(&self) -> Result<PathBuf> {
        let backup = self.dir().join("backup.json");
        let arguments = ["backup", "--out", text(&backup)];
        until("a backup", || cli(self.admin(), &arguments)).await?;
        Ok(backup)
    }

    /// Writes a cluster in the folder `name`, from whatever `from` names.
    pub fn restore(&self, name: &str, from: &[&str]) -> Result<Manifest> {
        restore_with(&self.world.turn.site, from, name, self.world.chain.rpc().url(), 3)
    }

    pub fn start(&self, cluster: &Manifest) -> Result<Vec<Process>> {
        let start = |node: &ManifestNode| {
            let arguments = Vec::from_iter(node.command[1..].iter().map(String::as_str));
            let process = self.world.turn.site.process(&node.name, &arguments);
            process.start().map(|()| process)
        };
        cluster.nodes.iter().map(start).collect()
    }

    /// Revokes a token, issues one, imports a fund and rotates the key, and then lets W move.
    pub async fn make_changes(&self) -> Result<Acknowledged> {
        let (admin, world) = (self.admin(), &self.world);
        let token_of = |added: Value| added["token"].as_str().map(String::from).context("a token");
        let revoked_token = token_of(verdict(admin, &["users", "add", "leaver"]).await?)?;
        cli(admin, &["users", "remove", "leaver"]).await?;
        let token = token_of(cli(admin, &["users", "add", "auditor-of-oak"]).await?)?;
        let rows = cli(admin, &["sql", "select recipient from transfers order by block limit 1"]).await?;
        let fund = format!("fund,wallet\nlate-oak-fund,{}\n", rows["rows"][0][0].as_str().context("a wallet")?);
        cli(admin, &["funds", "import", text(&world.turn.site.write("late.csv", &fund)?)]).await?;
        cli(admin, &["keys", "rotate"]).await?;
        let (keys, holdings) = (cli(admin, &["keys", "list"]).await?, verdict(admin, HOLDINGS).await?);
        let watermark = world.cluster.certified(world.chain.rpc().settled().await? + 1).await?;
        Ok(Acknowledged { revoked_token, token, keys, holdings, watermark })
    }
}

const HOLDINGS: &[&str] = &["holdings", "late-oak-fund", "--at=1000"];

impl Acknowledged {
    /// The first answer of each node is held to it, so none may have shown the past.
    pub async fn assert_kept(&self, cluster: &Manifest) -> Result<()> {
        for client in cluster.clients()? {
            assert!(until("the first W shown", || client.watermark()).await? >= Some(self.watermark));
        }
        assert_refused(cli_as(cluster, &self.revoked_token, &["gaps"]).await, "[unauthorized]");
        assert_eq!(until("the fund's holdings", || cli_as(cluster, &self.token, HOLDINGS)).await?, self.holdings);
        assert_eq!(cli(cluster, &["keys", "list"]).await?, self.keys);
        let file = cluster.nodes[0].dir.with_extension("certificate");
        verdict(cluster, &["certify", "late-oak-fund", "--at=1000", "--out", text(&file)]).await?;
        let [chain, cluster_key] = [&self.keys["chain_key"], &self.keys["cluster_keys"][1]].map(Value::as_str);
        let keys = ["--chain-key", chain.context("a key")?, "--cluster-key", cluster_key.context("a key")?];
        cli(cluster, &[&["verify", text(&file)], &keys[..]].concat()).await.map(drop)
    }
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::remove_dir_all(to).ok();
    run(Command::new("cp").arg("-aT").args([from, to])).map(drop)
}

pub fn files_in(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::from_iter(run(Command::new("find").arg(dir).args(["-type", "f"]))?.lines().map(PathBuf::from));
    files.sort();
    Ok(files)
}

in_both!(
    changes_and_w_outlive_images_of_all_disks,
    w_and_changes_wait_for_an_archive_that_is_gone_and_status_says_so,
    a_running_cluster_mends_an_archive_that_went_back,
    nothing_is_in_the_archive_in_the_clear,
);

async fn changes_and_w_outlive_images_of_all_disks(it: Archived) -> Result<()> {
    let cluster = &it.world.cluster;
    cluster.kill()?;
    cluster.nodes.iter().try_for_each(|node| copy(&node.dir, &node.dir.with_extension("image")))?;
    cluster.start()?;
    let acknowledged = it.make_changes().await?;
    cluster.kill()?;
    cluster.nodes.iter().try_for_each(|node| copy(&node.dir.with_extension("image"), &node.dir))?;
    cluster.start()?;
    cluster.watching(acknowledged.assert_kept(it.admin())).await
}

async fn w_and_changes_wait_for_an_archive_that_is_gone_and_status_says_so(it: Archived) -> Result<()> {
    let (admin, client, chain) = (it.admin(), it.world.client(), it.world.chain.rpc());
    let acknowledged = it.make_changes().await?;
    it.set_gone(true)?;
    let names_the_wait = || async {
        let status = cli(admin, &["status"]).await?;
        let wait = status["archive"]["wait"].as_str().context("no wait")?;
        require(status["stalled"].as_str().is_some_and(|it| it.contains(wait)), status.to_string())
    };
    until("status to name the wait", names_the_wait).await?;
    let metrics = reqwest::Client::new().get(format!("{}/metrics", client.url())).bearer_auth(&admin.token);
    assert!(metrics.send().await?.text().await?.contains(r#"ledgerproof_archive_wait{chain_id="7447"} 1"#));
    let mut status = Command::new(&it.world.turn.site.binary);
    let shown = run(status.args(["status", "--url", client.url(), "--token", &admin.token]))?;
    assert!(shown.contains(&format!("{}: changes and W wait for it", it.location)), "{shown}");

    let (stood, later) = (client.watermark().await?, chain.settled().await? + 64);
    let stores_the_tip = || async {
        let status = cli(admin, &["status"]).await?;
        require(status["provisional_tip"].as_u64() > Some(later), status.to_string())
    };
    until("the tip to be stored", stores_the_tip).await?;
    assert_eq!(client.watermark().await?, stood);
    acknowledged.assert_kept(admin).await?;
    let (added, removed) =
        tokio::join!(cli(admin, &["users", "add", "early"]), cli(admin, &["users", "remove", "auditor-of-oak"]));
    assert_refused(added, "archive");
    assert_refused(removed, "archive");
    assert_refused(cli_as(admin, &acknowledged.token, &["gaps"]).await, "[unauthorized]");

    it.set_gone(false)?;
    it.world.cluster.certified(later).await?;
    verdict(admin, &["users", "add", "late"]).await?;
    let has_no_wait = || async { require(cli(admin, &["status"]).await?["archive"]["wait"].is_null(), "it waits") };
    until("the wait to end", has_no_wait).await
}

async fn a_running_cluster_mends_an_archive_that_went_back(it: Archived) -> Result<()> {
    let (backup, image) = (it.back_up().await?, it.dir().join("image"));
    it.tamper(|stored| copy(stored, &image)).await?;
    let mut acknowledged = it.make_changes().await?;
    it.tamper(|stored| copy(&image, stored)).await?;
    acknowledged.watermark = it.world.cluster.certified(it.world.chain.rpc().settled().await? + 1).await?;
    it.world.cluster.kill()?;
    let restored = match it.restore("restored", &[text(&backup)]) {
        // W does not wait for the query log. This refusal comes only once the record and every block have been found.
        Err(error) if error.root_cause().to_string().contains("archive lacks parts of the query log") => {
            it.restore("restored", &[text(&backup), "--accept-missing-blocks"])?
        }
        other => other?,
    };
    let _running = it.start(&restored)?;
    acknowledged.assert_kept(&restored).await
}

async fn nothing_is_in_the_archive_in_the_clear(it: Archived) -> Result<()> {
    let acknowledged = it.make_changes().await?;
    let backup: Value = serde_json::from_slice(&fs::read(it.back_up().await?)?)?;
    it.world.cluster.kill()?;
    let access = &backup["genesis"]["access"];
    let keys = [&access["signing_key"]["plain"], &access["users"]["admin"]["token_hash"]];
    let keys = keys.into_iter().chain(["key", "wrapping_key"].map(|key| &backup["archive"][key]));
    let mut secrets =
        Vec::from(["late-oak-fund", "auditor-of-oak", &acknowledged.token].map(|it| it.as_bytes().to_vec()));
    for key in keys {
        let digits = &key.as_str().context("a key")?[2..];
        secrets.extend([digits.into(), const_hex::decode(digits)?]);
    }
    let files = files_in(&it.stored())?;
    assert!(files.len() > 8, "{files:?}");
    for file in files {
        let bytes = fs::read(&file)?;
        assert!(secrets.iter().all(|secret| memchr::memmem::find(&bytes, secret).is_none()), "{}", file.display());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_note_of_a_change_says_no_success_unless_the_log_has_its_outcome() -> Result<()> {
    let it = Archived::new(false).await?;
    let client = it.world.client();
    // On a busy machine the node may give up before the client does.
    let hang_up = || async {
        let name = format!("user-{}", rand::random::<u32>());
        let are_waiting = |count: u64| async move {
            let archive = client.get("/v1/status", &[]).await?.ok()?["archive"].take();
            require(archive["waiting_changes"] == count, archive.to_string())
        };
        until("earlier changes to be recorded", || are_waiting(0)).await?;
        it.set_gone(true)?;
        tokio::select! {
            _ = client.add_analyst(&name) => {}
            committed = until("the commit", || are_waiting(1)) => committed?,
        }
        it.set_gone(false)?;
        let both_entries = || async {
            let log = client.get("/v1/log", &[]).await?.ok()?;
            let own =
                log["entries"].as_array().into_iter().flatten().filter(|it| it["request"].to_string().contains(&name));
            let errors = Vec::from_iter(own.filter(|it| it["unfinished"] != true).map(|it| it["error"].to_string()));
            require(errors.len() == 2, format!("{errors:?}")).map(|()| errors)
        };
        let errors = until("both entries", both_entries).await?;
        require(errors.iter().any(|it| it.contains("the client left")), format!("{errors:?}")).map(|()| errors)
    };
    let errors = until("a hang-up", hang_up).await?;
    assert!(errors.iter().all(|it| it.contains("may or may not")), "{errors:?}");
    Ok(())
}
