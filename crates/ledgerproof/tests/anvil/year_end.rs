//! A closed period of Ethereum, with an item in it.

use crate::World;
use crate::node::{transfer, wallet};
use anyhow::Result;
use serde_json::json;
use std::fs;

/// Emits ERC-721's `Transfer` with the first three words of any call.
const DEED: &str = "0x6040356020356000357fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef60006000a400";

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn both_verifiers_judge_a_package_with_an_item_alike() -> Result<()> {
    let (mut world, deed, owner) = (World::new().await?, wallet(9), wallet(1));
    world.anvil.call("anvil_setCode", json!([deed, DEED])).await?;
    for (parties, id) in [([0, 1], 7), ([0, 1], 8), ([1, 2], 7)] {
        world.anvil.send(transfer(&deed, parties, id, false)).await?;
    }
    world.pay(1, 5).await?;
    world.anvil.mine_to(80, 1).await?;
    world.index(&format!("--rpc {}", world.anvil.url)).await?.certified(63).await?;
    world.says(0, "period close FY --at 40", "FY")?;
    world.says(0, &format!("certify --period FY --wallet {owner} --out fy/"), "FY")?;
    let rows = world.read(&format!("fy/{owner}.json"))?["report"]["answer"]["holdings"]["rows"].take();
    assert_eq!(
        json!([rows[0]["token_id"], rows[0]["amount"], rows[1]["amount"], rows[2]]),
        json!(["8", "1", "5", null])
    );
    world.both_verifiers_say(0, "fy", "native coin")?;
    world.says(0, &format!("verify fy KEYS --replay {}", world.anvil.url), "ACCEPTED")?;

    for name in [".DS_Store", "._index.csv", "Thumbs.db"] {
        world.site.write(&format!("fy/{name}"), "")?;
    }
    world.both_verifiers_say(0, "fy", ".DS_Store")?;
    let stranger = world.site.write("fy/._more.json", "")?;
    world.both_verifiers_say(1, "fy", "is not in the manifest")?;
    fs::remove_file(stranger)?;

    let table = world.site.dir.join("fy/index.csv");
    fs::write(&table, "")?;
    world.both_verifiers_say(1, "fy", "not the file that the manifest lists")?;
    fs::copy(&table, table.with_extension("txt"))?;
    world.both_verifiers_say(1, "fy", "is not in the manifest")?;
    fs::remove_file(table)?;
    world.both_verifiers_say(1, "fy", "is missing")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_balance_that_joins_or_leaves_names_its_wallets() -> Result<()> {
    let (mut world, [first, second]) = (World::new().await?, [1, 2].map(wallet));
    world.pay(1, 5).await?;
    world.anvil.mine_to(80, 1).await?;
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    client.certified(63).await?;
    let funds = format!("fund,wallet,from_block,to_block\noak,{first},10,20\noak,{first},20,30\noak,{second},10,\n");
    world.site.write("funds.csv", &funds)?;
    world.says(0, "funds import funds.csv", "")?;
    world.site.write("funds.csv", &format!("fund,wallet,to_block\noak,{second},50\n"))?;
    world.says(2, "funds import funds.csv --add", "would move that to block 0")?;
    let sql = "SELECT block, kind, wallet_count, wallets FROM movements('oak') ORDER BY block";
    let rows = harness::wait::until("the fund's movements", || client.rows(sql)).await?;
    assert_eq!(rows, json!([[10, "joined", 2, format!("{first}, {second}")], [30, "left", 1, first]]));
    world.says(0, "statement oak --movements --format csv", &format!(",1,{first}"))
}
