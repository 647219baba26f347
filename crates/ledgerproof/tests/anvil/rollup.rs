//! Base's deposits and its slow finality.

use crate::node::{SENDER, transfer, wallet};
use crate::{World, shows};
use alloy_primitives::{Address, B256, Bytes, hex};
use alloy_rlp::Encodable;
use anyhow::{Context, Result};
use harness::client::Client;
use harness::wait::{require, until};
use serde_json::{Value, json};

impl World {
    /// Pays wallet 1 by a deposit, as the bridge would.
    async fn deposit(&self, amount: u64, is_system: bool) -> Result<Value> {
        let data: Bytes = serde_json::from_value(transfer(&self.token, [0, 1], amount, false)["data"].take())?;
        let (source, from, to) =
            (B256::with_last_byte(amount as u8), SENDER.parse::<Address>()?, self.token.parse::<Address>()?);
        let fields: [&dyn Encodable; 8] = [&source, &from, &to, &9u64, &0u64, &200_000u64, &is_system, &data];
        let mut raw = vec![0x7e];
        alloy_rlp::encode_list::<_, dyn Encodable>(&fields, &mut raw);
        self.anvil.call("eth_sendRawTransaction", json!([hex::encode_prefixed(raw)])).await
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn bases_deposits_are_indexed_up_to_certificates_that_verify() -> Result<()> {
    let mut world = World::of("--optimism --chain-id 8453 --slots-in-an-epoch 4").await?;
    let hash = world.deposit(5, false).await?;
    world.anvil.mine_to(2, 2).await?;
    // Since Regolith, one that calls itself the system's fails.
    world.deposit(100, true).await?;
    world.anvil.mine_to(3, 2).await?;
    world.pay(1, 20).await?;
    world.anvil.mine_to(80, 2).await?;
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    client.certified(63).await?;
    assert_eq!(client.rows("SELECT tx_hash FROM transfers WHERE block = 2").await?, json!([[hash]]));
    shows(&client, &format!("/v1/holdings?wallet={}", wallet(1)), r#""amount":"25""#).await?;

    world.says(0, &format!("certify --wallet {} --out held.json", wallet(1)), "at block 63")?;
    world.says(0, "prove event 2 0 0 --out event.json", "Event 0 of transaction 0")?;
    world.both_verifiers_say(0, "held.json event.json", "chain 8453")?;
    world.says(0, &format!("verify held.json KEYS --replay {}", world.anvil.url), "same block 63 finalized")?;
    // The last byte of the receipts is the deposit's version.
    let mut file = world.read("event.json")?;
    let body = file["event"]["block_body"].as_str().and_then(|it| it.strip_suffix("01")).context("no version")?;
    file["event"]["block_body"] = format!("{body}02").into();
    world.site.write("forged.json", &file.to_string())?;
    world.both_verifiers_say(1, "forged.json", "REJECTED")?;

    world.says(0, "status", "8453, Base")?;
    world.says(0, &format!("holdings --wallet {} --format csv", wallet(1)), "chain 8453")?;
    for path in ["/v1/watermark", "/v1/gaps"] {
        shows(&client, path, r#""chain_id":8453"#).await?;
    }
    let metrics = String::from_utf8(client.get_unread("/metrics", &[]).await?.bytes)?;
    assert!(metrics.lines().all(|line| line.starts_with('#') || line.contains(r#"chain_id="8453""#)), "{metrics}");
    world.says(0, "check", "")
}

async fn reaches(client: &Client, head: u64) -> Result<()> {
    shows(client, "/v1/status", &format!(r#""provisional_tip":{head},"#)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn provisional_answers_reach_a_tip_that_is_far_above_finality() -> Result<()> {
    // The last 600 blocks are not finalized.
    let mut world = World::of("--chain-id 56 --slots-in-an-epoch 300 --hardfork prague").await?;
    world.anvil.mine_to(649, 1).await?;
    world.pay(1, 5).await?;
    world.anvil.mine_to(670, 1).await?;
    let client = world.index(&format!("--rpc {}", world.anvil.url)).await?;
    let holdings = format!("/v1/holdings?wallet={}", wallet(1));
    let provisional = format!("{holdings}&provisional=true");
    shows(&client, &provisional, r#""amount":"5""#).await?;

    // Blocks that come one by one are merged once they are deep.
    for head in 671..=680 {
        world.pay(1, 100).await?;
        world.anvil.mine_to(head, 1).await?;
        reaches(&client, head).await?;
    }
    world.anvil.mine_to(900, 1).await?;
    reaches(&client, 900).await?;
    let is_merged =
        || async { require(world.logs()?.contains("blocks from 640 to 703 were merged"), "it is not logged") };
    until("the merge", is_merged).await?;
    shows(&client, &provisional, r#""amount":"1005""#).await?;

    // A fork into the middle of a merged segment, and deeper than one reply of headers.
    world.anvil.call("anvil_reorg", json!([900 - 675, []])).await?;
    shows(&client, &provisional, r#""amount":"505""#).await?;
    world.anvil.mine_to(1320, 1).await?;
    reaches(&client, 1320).await?;
    assert_eq!(client.certified(703).await?, 703);
    shows(&client, &holdings, r#""amount":"505""#).await?;
    world.says(0, "status", "56, BNB Chain")?;
    world.says(0, "check", "")
}
