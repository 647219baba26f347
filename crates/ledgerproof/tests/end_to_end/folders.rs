//! Data folders that an operator may well have, and that a node's start must neither refuse nor spoil.

use crate::world::{THREE_NODES, World};
use harness::process::run;
use harness::wait::until;
use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

const TINY_CHAIN: &str = "history_blocks = 128\nhistory_events = 1000\nfunds = 2";

/// A cluster whose first node has run once, and that node's data folder.
async fn stopped() -> (World, PathBuf) {
    let world = World::new(TINY_CHAIN, THREE_NODES).await.unwrap();
    start(&world).await.unwrap();
    let data = world.cluster.nodes[0].dir.clone();
    (world, data)
}

/// Runs the first node until it answers a request. If it exits instead, the error has its last words.
async fn start(world: &World) -> Result<(), String> {
    let process = &world.cluster.nodes[0].process;
    process.start().unwrap();
    let outcome = until("an answer or an exit", || async {
        match process.take_exit() {
            Some(_) => Ok(Err(process.last_words(3))),
            None => world.client().get_unread("/healthz", &[]).await.map(|_| Ok(())),
        }
    });
    let outcome = outcome.await.unwrap();
    process.kill();
    outcome
}

#[tokio::test(flavor = "multi_thread")]
async fn what_root_writes_in_a_members_folder_belongs_to_the_member() {
    let world = World::certified(TINY_CHAIN).await.unwrap();
    world.cluster.kill().unwrap();
    let (site, data) = (&world.turn.site, &world.cluster.nodes[0].dir);
    let ledger = data.join("ledger");
    // Only root can give files away. For anyone else, this checks that they stay their own.
    let owner = Some(fs::metadata(data).unwrap().uid()).filter(|&own| own != 0).unwrap_or(61_099);
    run(Command::new("chown").args(["-R", &owner.to_string()]).arg(&site.dir)).unwrap();
    let config = data.with_extension("toml");
    for command in [&["trust-disk"][..], &["resolve-conflict", "--keep"]] {
        run(Command::new(&site.binary).args(command).arg("--config").arg(&config)).unwrap();
        assert_eq!(
            run(Command::new("find").arg(&ledger).arg(data.with_file_name("archive")).args([
                "!",
                "-uid",
                &owner.to_string()
            ]))
            .unwrap(),
            ""
        );
    }
}

/// Whether the node starts while `folder` is changed by `chmod` with the arguments `change`.
async fn starts_after_chmod(world: &mut World, change: &[&str], folder: &Path) -> bool {
    if fs::metadata(folder).unwrap().uid() == 0 {
        // Root is bound by a folder's mode only without these.
        let unprivileged = ["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"];
        world.cluster.nodes[0].process.wrap(unprivileged.map(String::from).into());
        start(world).await.unwrap();
    }
    run(Command::new("chmod").args(change).arg(folder)).unwrap();
    let outcome = start(world).await;
    run(Command::new("chmod").args(["-R", "u+rw"]).arg(folder)).unwrap();
    outcome.inspect_err(|words| assert!(words.contains("Permission denied"), "{words}")).is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_disk_takes_no_writes_starts() {
    let (mut world, data) = stopped().await;
    assert!(starts_after_chmod(&mut world, &["-R", "a-w"], &data).await, "the node exits");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_may_not_list_the_folder_above_its_own_starts() {
    let (mut world, data) = stopped().await;
    assert!(starts_after_chmod(&mut world, &["a-r"], data.parent().unwrap()).await, "the node exits");
}

/// A mount point cannot be removed, so a start that tries it fails.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_clears_the_spill_folder_without_removing_it() {
    let (world, data) = stopped().await;
    let spill = data.join("spill");
    // While it is open, no other folder gets its number.
    let before = fs::File::open(&spill).unwrap();
    let left_over = fs::read_dir(&spill).unwrap().next().unwrap().unwrap().path().join("left-over");
    fs::write(&left_over, "").unwrap();
    start(&world).await.unwrap();
    assert!(!left_over.exists());
    assert!(before.metadata().unwrap().ino() == fs::metadata(spill).unwrap().ino(), "the folder itself was removed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_keeps_a_spill_folder_that_is_a_link_to_another_disk() {
    let (world, data) = stopped().await;
    let (spill, elsewhere) = (data.join("spill"), world.turn.site.dir.join("other-disk"));
    fs::rename(&spill, &elsewhere).unwrap();
    symlink(elsewhere, &spill).unwrap();
    start(&world).await.unwrap();
    assert!(spill.is_symlink(), "the link was replaced");
}
