//! Closed periods of Ethereum, and what later blocks must not change in them.

use crate::node::{quantity, transfer, wallet};
use crate::{World, shows};
use anyhow::Result;
use harness::client::Client;
use jiff::Timestamp;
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

/// A cluster whose W is block 127, with blocks of an hour, in which the fund oak has been paid 77. FY is closed by the
/// times of blocks 10 and 60, which this gives.
async fn with_closed_year() -> Result<(World, Client, [Timestamp; 2])> {
    let mut world = World::new().await?;
    world.pay(1, 77).await?;
    world.anvil.mine_to(140, 3600).await?;
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    client.certified(127).await?;
    world.site.write("funds.csv", &format!("fund,wallet\noak,{}\n", wallet(1)))?;
    world.says(0, "funds import funds.csv", "")?;
    let time_of = async |block: &str| {
        let header = world.anvil.call("eth_getBlockByNumber", json!([block, false])).await?;
        anyhow::Ok(Timestamp::from_second(quantity(&header["timestamp"])? as i64)?)
    };
    let [after, at] = [time_of("0xa").await?, time_of("0x3c").await?];
    world.says(0, &format!("period close FY --after {after} --at {at}"), "FY")?;
    Ok((world, client, [after, at]))
}

/// Pays oak 9 now, books that at `booked`, and gives the command that reconciles the row under FY.
async fn book_a_late_payment(world: &World, booked: Timestamp) -> Result<&'static str> {
    let (token, hash) = (&world.token, world.anvil.send(transfer(&world.token, [0, 1], 9, false)).await?);
    world.site.write("ledger.csv", &format!("fund,date,token,amount,tx_hash\noak,{booked},{token},9,{hash}\n"))?;
    Ok("reconcile --transactions ledger.csv --unit base --period FY")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_closed_period_answers_after_the_clock_falls() -> Result<()> {
    let (world, client, [after, at]) = with_closed_year().await?;
    world.anvil.call("evm_setTime", json!([at.as_second() + 86_400])).await?;
    world.anvil.mine_to(240, 1).await?;
    shows(&client, &format!("/v1/holdings?fund=oak&at={at}"), "has an earlier time").await?;

    world.site.write("books.csv", &format!("fund,token,amount,as_of\noak,{},77,{at}\n", world.token))?;
    for line in [
        "holdings oak",
        "statement oak --movements",
        "statement oak --every day",
        "reconcile books.csv --unit base",
        "certify --statement --out fy",
    ] {
        world.says(0, &format!("{line} --period FY"), "block 60")?;
    }
    world.says(0, "period diff FY", "block 60")?;
    for (sql, expected) in [
        (format!("select closing from statement('oak', '{after}', '{at}')"), json!("77")),
        (format!("select count(*) from blocks where time <= '{at}'"), json!(61)),
    ] {
        let answer = client.post("/v1/sql", &json!({"sql": sql, "period": "FY"})).await?.ok()?;
        assert_eq!(answer["rows"], json!([[expected]]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_closed_period_s_breaks_stay_as_w_moves() -> Result<()> {
    let (world, client, [_, at]) = with_closed_year().await?;
    let reconcile = book_a_late_payment(&world, at).await?;
    world.says(1, &format!("{reconcile} --format csv"), ",not_on_chain,")?;
    world.anvil.mine_to(200, 1).await?;
    client.certified(191).await?;
    world.says(1, &format!("{reconcile} --format csv"), ",not_on_chain,")?;
    world.says(1, &format!("{reconcile} --format csv --until 191"), ",wrong_period,")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_period_s_certificates_rest_on_no_block_of_a_later_dispute() -> Result<()> {
    let (world, client, [_, at]) = with_closed_year().await?;
    let reconcile = book_a_late_payment(&world, at).await?;
    world.says(0, "certify oak --period FY --out before.json", "Wrote")?;
    world.anvil.call("anvil_reorg", json!([60, []])).await?;
    shows(&client, "/v1/watermark", r#""disputed_from":64"#).await?;

    world.says(0, "certify oak --period FY --out after.json", "Wrote")?;
    assert_eq!(world.read("after.json")?, world.read("before.json")?);
    world.says(2, reconcile, "disputed since the close")?;
    world.says(1, &format!("{reconcile} --until 63"), "not_on_chain")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_package_with_transactions_verifies_with_any_file_that_it_is_linked_to() -> Result<()> {
    let (world, _, [_, at]) = with_closed_year().await?;
    book_a_late_payment(&world, at).await?;
    for line in [
        "period close Next --after 60 --at 70",
        "certify --transactions ledger.csv --unit base --period FY --out ledger.json",
        "certify oak --period FY --include ledger.json --out fy/",
        "certify oak --period Next --out next/",
        "prove link next/manifest.json fy/manifest.json --out link.json",
    ] {
        world.says(0, line, "")?;
    }
    world.both_verifiers_say(0, "fy next link.json", "ACCEPTED")?;
    world.says(0, "certify oak --since ledger.json --out now.json", "Wrote")?;
    world.both_verifiers_say(0, "fy now.json", "ACCEPTED")?;
    world.both_verifiers_say(1, "fy next", "prove link")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_certificate_stays_in_its_period_s_log_though_the_earlier_file_s_is_longer() -> Result<()> {
    let (world, _, [_, at]) = with_closed_year().await?;
    book_a_late_payment(&world, at).await?;
    world.says(0, "certify oak --at 30 --log-size 100 --out interim.json", "Wrote")?;
    for (what, folder) in [("oak --statement", "one"), ("--transactions ledger.csv --unit base", "two")] {
        world.says(0, &format!("certify {what} --period FY --since interim.json --out year.json"), "Wrote")?;
        world.says(0, &format!("certify oak --period FY --include year.json --out {folder}/"), "Wrote")?;
        world.both_verifiers_say(0, folder, "ACCEPTED")?;
        world.both_verifiers_say(0, &format!("{folder} interim.json"), "ACCEPTED")?;
    }
    Ok(())
}
