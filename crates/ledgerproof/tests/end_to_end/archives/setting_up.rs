//! Naming an archive: for a new cluster, for one that an earlier version wrote, and wrongly.

use super::keeping::{copy, files_in};
use crate::operations::{cli, text, verdict};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::http::{Method, StatusCode, Uri};
use harness::chain::Site;
use harness::process::{free_ports, run};
use harness::wait::PATIENCE;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

/// Nothing is started on these, so nothing contacts them.
const REMOTE_HOSTS: [&str; 3] = ["a.invalid", "b.invalid", "c.invalid"];

fn init(site: &Site, name: &str, hosts: [&str; 3]) -> Command {
    let mut init = Command::new(&site.binary);
    init.args(["init", "--chain-id=1", "--source=http://127.0.0.1:1", "--dir", name]).current_dir(&site.dir);
    init.arg(format!("--chain-key=0x{}", "12".repeat(32)));
    init.args((1..).zip(hosts).map(|(nth, host)| format!("--node=n{nth}={host}:{}", free_ports(3))));
    init
}

fn assert_fails(command: &mut Command, expected: &str) {
    let error = format!("{:#}", run(command).expect_err("it should be refused"));
    assert!(error.split_once(" failed: ").is_some_and(|(_, said)| said.contains(expected)), "{error}");
}

/// What a node says as it ends by itself.
async fn last_words(site: &Site, config: &Path) -> Result<String> {
    let mut node = tokio::process::Command::new(&site.binary);
    let ended = node.args(["node", "--config", text(config)]).kill_on_drop(true).output();
    let output = tokio::time::timeout(PATIENCE, ended).await.context("the node went on")??;
    assert_eq!(output.status.code(), Some(2));
    Ok(String::from_utf8(output.stderr)?)
}

pub fn set_archive(site: &Site, place: &str) -> Command {
    let mut set = Command::new(&site.binary);
    set.args(["set-archive", "--dir=cluster", "--archive", place]).current_dir(&site.dir);
    set
}

/// Leaves the folder that `init` wrote as 0.4.0 would have.
pub fn remove_archive(dir: &Path) -> Result<()> {
    for path in fs::read_dir(dir)?.flatten().map(|entry| entry.path()) {
        if path.extension().is_some_and(|it| it == "toml") {
            let mut table: toml::Table = fs::read_to_string(&path)?.parse()?;
            let archive = table.remove("archive").context("an archive")?;
            fs::remove_dir_all(dir.join(archive.as_str().context("a folder")?)).ok();
            fs::write(&path, table.to_string())?;
            fs::remove_file(path.with_extension("keys").join("archive.key"))?;
        }
    }
    Ok(fs::remove_file(dir.join("archive.key"))?)
}

fn archive_of(config: &Path) -> Result<String> {
    Ok(fs::read_to_string(config)?.parse::<toml::Table>()?["archive"].as_str().context("an archive")?.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_off_loopback_must_name_an_archive_of_its_own() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("first"));
    assert_fails(&mut init(site, "first", REMOTE_HOSTS), "need --archive");
    for (archive, expected) in [("s3:/books", "neither a folder"), ("first/n2/kept", "outlive n2's disk")] {
        assert_fails(init(site, "first", REMOTE_HOSTS).args(["--archive", archive]), expected);
    }
    assert!(!dir.exists());

    run(init(site, "first", REMOTE_HOSTS).arg("--archive=shared"))?;
    run(Command::new(&site.binary).args(["add-node", "--dir", text(&dir), "n4=d.invalid:7401,roles=worker"]))?;
    for name in ["n1", "n4"] {
        assert_eq!(archive_of(&dir.join(name).with_extension("toml"))?, text(&site.dir.join("shared")));
    }
    let [key, wrapping_key] = ["archive.key", "wrapping.key"].map(|name| fs::read(dir.join(name)).unwrap());
    assert!(fs::read(dir.join("n4.keys/archive.key"))? == key && key != wrapping_key);
    assert!(!dir.join("n4.keys/wrapping.key").exists());
    assert_fails(init(site, "second", REMOTE_HOSTS).arg("--archive=shared"), "another cluster's");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_cluster_off_loopback_says_that_it_needs_an_archive_and_is_given_one() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("cluster"));
    run(init(site, "cluster", REMOTE_HOSTS).arg("--archive=shared"))?;
    let key = fs::read(dir.join("archive.key"))?;
    remove_archive(&dir)?;
    let said = last_words(site, &dir.join("n1.toml")).await?;
    assert!(said.contains("n1 has no archive") && said.contains("set-archive"), "{said}");

    let mut set = Command::new(&site.binary);
    assert_fails(set.args(["set-archive", "--dir=cluster"]).current_dir(&site.dir), "need --archive");
    run(set.arg("--archive=mounted"))?;
    assert_eq!(archive_of(&dir.join("n3.toml"))?, text(&site.dir.join("mounted")));
    assert_eq!(fs::read(dir.join("n3.keys/archive.key"))?, key, "the wrapping key no longer opens the archive");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn set_archive_draws_no_key_in_place_of_one_that_was_moved_away() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("cluster"));
    run(init(site, "cluster", REMOTE_HOSTS).arg("--archive=shared"))?;
    let copies = |name| [".", "n1.keys", "n2.keys", "n3.keys"].map(|folder| dir.join(folder).join(name));
    let mut set = Command::new(&site.binary);
    set.args(["set-archive", "--dir=cluster"]).current_dir(&site.dir);
    copies("wrapping.key").iter().try_for_each(fs::remove_file)?;
    run(&mut set)?;
    assert!(copies("wrapping.key").iter().all(|file| !file.exists()));
    copies("archive.key").iter().try_for_each(fs::remove_file)?;
    assert_fails(&mut set, "copy it from a query node");
    Ok(())
}

/// A query node has both keys that a restore asks for, so a new key would shut out earlier backups along with it.
#[tokio::test(flavor = "multi_thread")]
async fn known_issue_a_removed_nodes_key_opens_what_is_archived_after_a_rotation() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("cluster"));
    run(init(site, "cluster", REMOTE_HOSTS).arg("--archive=shared"))?;
    let archive_of = |node: &str| setup::Config::load(&dir.join(node).with_extension("toml"))?.open_archive();
    let removed = archive_of("n3")?;
    for _ in 0..3 {
        run(Command::new(&site.binary).args(["rotate-credentials", "--dir", text(&dir)]))?;
    }
    archive_of("n1")?.put("later", "a secret".into()).await?;
    assert_eq!(removed.get("later").await?, Some("a secret".into()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_added_at_once_are_all_listed() -> Result<()> {
    let turn = Turn::take().await?;
    let (site, dir) = (&turn.site, turn.site.dir.join("cluster"));
    run(&mut init(site, "cluster", ["127.0.0.1"; 3]))?;
    let add = |nth| {
        let node = format!("n{nth}=127.0.0.1:{}", free_ports(3));
        tokio::process::Command::new(&site.binary).args(["add-node", "--dir", text(&dir), &node]).output()
    };
    assert!(futures::future::try_join_all((4..=12).map(add)).await?.iter().all(|done| done.status.success()));
    assert_eq!(harness::cluster::Manifest::read(&dir)?.nodes.len(), 12);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_needs_a_copy_and_a_node_that_has_missed_it_ends() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, config) = (&world.turn.site, world.turn.site.dir.join("cluster/n1.toml"));
    world.cluster.kill()?;
    let (earlier, mut set) = (fs::read(&config)?, set_archive(site, "moved"));
    assert_fails(&mut set, "holds no copy");
    assert_fails(set_archive(site, "moved").arg("--accept-older-copy"), "holds no copy");
    assert!(!site.dir.join("moved").exists() && fs::read(&config)? == earlier);

    copy(&site.dir.join("cluster/archive"), &site.dir.join("moved"))?;
    run(&mut set)?;
    fs::write(&config, earlier)?;
    // As if the old place had taken no writes just then.
    fs::remove_file(site.dir.join("cluster/archive/moved-to"))?;
    world.cluster.nodes[1..].iter().try_for_each(|node| node.process.start())?;
    let said = last_words(site, &config).await?;
    assert!(said.contains("is not the one of n2, n3"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn most_nodes_do_not_start_on_the_copy_that_a_move_left_behind() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let site = &world.turn.site;
    let configs = ["n1", "n2"].map(|name| site.dir.join(format!("cluster/{name}.toml")));
    world.cluster.kill()?;
    let earlier = [fs::read(&configs[0])?, fs::read(&configs[1])?];
    copy(&site.dir.join("cluster/archive"), &site.dir.join("moved"))?;
    run(&mut set_archive(site, "moved"))?;
    configs.iter().zip(earlier).try_for_each(|(config, text)| fs::write(config, text))?;
    let entries = || files_in(&site.dir.join("cluster/archive/record"));
    let before = entries()?;
    world.cluster.nodes[2].process.start()?;
    for said in futures::future::try_join_all(configs.iter().map(|config| last_words(site, config))).await? {
        assert!(said.contains("has moved to") && said.contains("/moved"), "{said}");
    }
    assert_eq!(entries()?, before);
    assert!(world.cluster.clients[2].get("/healthz", &[]).await.is_ok(), "the node with the real archive has ended");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_of_a_running_cluster_is_not_left_behind() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let site = &world.turn.site;
    assert_fails(set_archive(site, "moved").arg("--empty"), "is running on");
    assert!(!site.dir.join("cluster/archive/moved-to").exists());
    assert!(!site.dir.join("moved/made-for").exists(), "a move that was refused has reserved the new place");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_to_an_outdated_copy_needs_consent() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (site, cluster) = (&world.turn.site, &world.cluster);
    let [first, second] = ["cluster/archive", "moved"].map(|name| site.dir.join(name));
    let add_user = async |name| {
        cluster.start()?;
        verdict(&cluster.manifest, &["users", "add", name]).await?;
        cluster.kill()
    };
    cluster.kill()?;
    copy(&first, &second)?;
    add_user("late").await?;
    assert_fails(&mut set_archive(site, "moved"), "is an old copy");
    copy(&first, &second)?;
    fs::rename(&first, site.dir.join("away"))?;
    assert_fails(&mut set_archive(site, "moved"), "to be told of the move");
    fs::rename(site.dir.join("away"), &first)?;
    run(&mut set_archive(site, "moved"))?;
    // A second pass brings the note of the move along.
    copy(&first, &second)?;

    add_user("later").await?;
    let refuses_the_way_back = || assert_fails(&mut set_archive(site, "cluster/archive"), "is an old copy");
    refuses_the_way_back();
    fs::remove_dir_all(&second)?;
    assert_fails(&mut set_archive(site, "cluster/archive"), "to be told of the move");
    // An empty archive in the place of the lost one does not show that nothing was recorded there.
    run(&mut set_archive(site, "moved"))?;
    refuses_the_way_back();
    fs::write(first.join("moved-to"), "rot")?;
    refuses_the_way_back();

    run(set_archive(site, "cluster/archive").arg("--accept-older-copy"))?;
    cluster.start()?;
    assert!(verdict(&cluster.manifest, &["users", "list"]).await?.to_string().contains("later"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_another_clusters_archive_and_makes_none_that_is_missing() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let (site, dir) = (&world.turn.site, world.turn.site.dir.join("cluster"));
    run(&mut init(site, "other", ["127.0.0.1"; 3]))?;
    fs::rename(dir.join("archive"), site.dir.join("away"))?;
    fs::rename(site.dir.join("other/archive"), dir.join("archive"))?;
    let said = last_words(site, &dir.join("n1.toml")).await?;
    assert!(said.contains("is another cluster's"), "{said}");

    fs::remove_dir_all(dir.join("archive"))?;
    world.cluster.start()?;
    let names_it = || async {
        let said = format!("{:?}", cli(&world.cluster.manifest, &["status"]).await);
        harness::wait::require(said.contains("lost or not mounted"), said)
    };
    world.cluster.watching(harness::wait::until("status to name the archive", names_it)).await?;
    assert!(!dir.join("archive").exists());
    fs::rename(site.dir.join("away"), dir.join("archive"))?;
    world.cluster.certified(world.chain.history_end()).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_ignores_conditional_writes_is_refused() -> Result<()> {
    let objects = Arc::new(parking_lot::Mutex::new(BTreeMap::<String, Bytes>::new()));
    let kept = objects.clone();
    let careless = move |method: Method, uri: Uri, body: Bytes| async move {
        let headers = [("etag", "\"1\""), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")];
        let (mut objects, name) = (kept.lock(), uri.path().to_owned());
        let reply = match method {
            Method::PUT => objects.insert(name, body).or(Some(Bytes::new())).map(|_| Bytes::new()),
            Method::DELETE => objects.remove(&name).map(|_| Bytes::new()),
            _ => objects.get(&name).cloned(),
        };
        reply.map(|bytes| (headers, bytes)).ok_or(StatusCode::NOT_FOUND)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let environment = harness::minio::environment(listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(careless)).into_future());

    let turn = Turn::take().await?;
    let mut init = init(&turn.site, "cluster", ["127.0.0.1"; 3]);
    assert_fails(init.arg("--archive=s3://books/a").envs(environment), "ignores conditional writes");
    assert!(!turn.site.dir.join("cluster/n1").exists() && !objects.lock().contains_key("/books/a/ledgerproof-archive"));
    Ok(())
}
