//! Events that are lost after they were certified.

use crate::node::{Proxy, wallet};
use crate::{World, shows, with_receipt};
use anyhow::Result;
use harness::wait::{require, until};
use serde_json::json;
use std::path::{Path, PathBuf};

fn files_below(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else { return vec![path.into()] };
    entries.flatten().flat_map(|entry| files_below(&entry.path())).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn lost_events_are_named_from_the_records_while_no_endpoint_has_them() -> Result<()> {
    let mut world = World::new().await?;
    world.anvil.send(json!({"to": wallet(1), "value": "0x1"})).await?;
    world.pay(1, 5).await?;
    world.pay(1, 20).await?;
    world.anvil.mine_to(80, 1).await?;
    let proxy = Proxy::start(&world.anvil, |_| ()).await?;
    let client = world.index(&format!("--rpc {}", proxy.url)).await?;
    client.certified(63).await?;

    *proxy.lie.lock() = |it| with_receipt(it, |receipt| receipt["logs"] = json!([]));
    // A lease names its first segment's records first, and its events second.
    let has_events = |file: &PathBuf| file.to_string_lossy().ends_with("-1");
    let demo = world.site.dir.join("demo");
    // A repair may put one copy back before the last is gone.
    let is_named = || async {
        let stored = ["n1", "n2", "n3"].iter().flat_map(|node| files_below(&demo.join(node).join("store")));
        let copies = Vec::from_iter(stored.filter(has_events).chain(files_below(&demo.join("archive/files"))));
        copies.iter().for_each(|file| drop(std::fs::remove_file(file)));
        world.says(1, "check", "").ok();
        let rows = client.rows("SELECT block, tx_index, event_index FROM gaps WHERE block < 64 ORDER BY 1, 2").await?;
        require(rows == json!([[0, null, null], [2, 1, 0], [2, 2, 0]]), rows.to_string())
    };
    until("the events to be named", is_named).await?;

    *proxy.lie.lock() = |_| ();
    shows(&client, "/v1/gaps", r#""gaps":[]"#).await
}
