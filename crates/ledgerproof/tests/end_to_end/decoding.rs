//! Events that break decoders, planted in the chain. The right answers are written out here by hand.

use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use harness::oracle::TRANSFER_TOPIC as TRANSFER;
use serde_json::{Value, json};

const MAX: &str = "115792089237316195423570985008687907853269984665640564039457584007913129639935";
const TWICE_MAX: &str = "231584178474632390847141970017375815706539969331281128078915168015826259279870";

/// Amounts on either side of where a narrower type gives out, as hex and as decimal.
const AMOUNTS: [(&str, &str); 7] = [
    ("20000000000001", "9007199254740993"),
    ("ffffffffffffffff", "18446744073709551615"),
    ("10000000000000001", "18446744073709551617"),
    ("1000000000000000000000001", "79228162514264337593543950337"),
    ("100000000000000000000000000000001", "340282366920938463463374607431768211457"),
    (
        "8000000000000000000000000000000000000000000000000000000000000001",
        "57896044618658097711785492504343953926634992332820282019728792003956564819969",
    ),
    ("ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff", MAX),
];

const NOBODY: &str = "0";
const ALICE: &str = "a11ce";
const BOB: &str = "b0b";
const CAROL: &str = "ca401";
const MALLORY: &str = "bad";

const PLAIN_TOKEN: &str = "c0de01";
const BROKEN_TOKEN: &str = "c0de02";
const NFT: &str = "c0de03";
const HUGE_TOKEN: &str = "c0de04";

fn address(hex: &str) -> String {
    format!("0x{hex:0>40}")
}

fn word(hex: &str) -> String {
    format!("0x{hex:0>64}")
}

fn log(block: u64, contract: &str, topics: &[&str], data: &str) -> Value {
    let topics: Vec<_> = topics.iter().map(|topic| word(topic.trim_start_matches("0x"))).collect();
    json!({"block": block, "address": address(contract), "topics": topics, "data": data})
}

fn transfer(block: u64, token: &str, sender: &str, recipient: &str, amount: &str) -> Value {
    log(block, token, &[TRANSFER, sender, recipient], &word(amount))
}

fn amount_token(index: usize) -> String {
    format!("c0de1{index}")
}

fn planted() -> Vec<Value> {
    let dirty = format!("01{MALLORY:0>62}");
    let mut logs = vec![
        transfer(100, PLAIN_TOKEN, NOBODY, ALICE, "64"),
        transfer(101, PLAIN_TOKEN, ALICE, ALICE, "32"),
        transfer(102, PLAIN_TOKEN, ALICE, BOB, "0"),
        transfer(103, PLAIN_TOKEN, ALICE, BOB, "5"),
        transfer(103, PLAIN_TOKEN, ALICE, BOB, "5"),
        transfer(104, PLAIN_TOKEN, ALICE, NOBODY, "14"),
        transfer(105, PLAIN_TOKEN, BOB, NOBODY, "b"),
        log(200, BROKEN_TOKEN, &[TRANSFER, NOBODY, MALLORY], "0x"),
        log(201, BROKEN_TOKEN, &[TRANSFER, NOBODY, MALLORY], "0x01"),
        log(202, BROKEN_TOKEN, &[TRANSFER, NOBODY, MALLORY], &format!("{}00", word("1"))),
        log(203, BROKEN_TOKEN, &[TRANSFER, NOBODY, MALLORY], &format!("{}{}", word("1"), &word("2")[2..])),
        log(204, BROKEN_TOKEN, &[TRANSFER, NOBODY, &dirty], &word("1")),
        log(205, BROKEN_TOKEN, &[TRANSFER, &dirty, MALLORY], &word("1")),
        log(206, BROKEN_TOKEN, &[TRANSFER, MALLORY], &word("1")),
        log(207, BROKEN_TOKEN, &[], "0x00ff"),
        log(208, BROKEN_TOKEN, &["1", "2", "3", "4"], "0x"),
        log(300, NFT, &[TRANSFER, NOBODY, MALLORY, "7"], "0x"),
        transfer(400, HUGE_TOKEN, NOBODY, CAROL, AMOUNTS[6].0),
        transfer(401, HUGE_TOKEN, NOBODY, CAROL, AMOUNTS[6].0),
    ];
    logs.extend(
        AMOUNTS.iter().enumerate().map(|(index, (hex, _))| transfer(500, &amount_token(index), NOBODY, CAROL, hex)),
    );
    logs
}

#[tokio::test(flavor = "multi_thread")]
async fn events_that_break_decoders_have_the_right_outcomes() -> Result<()> {
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &planted().iter().map(|log| format!("{log}\n")).collect::<String>())?;
    // The chain adds malformed and awkward events of its own for every ABI, here many times more often than usual.
    let profile = format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\"\nmix = {{ malformed = 3, awkward = 3 }}");
    let world = World::in_turn(turn, &profile, THREE_NODES).await?;
    let load = world.start_under_load()?;
    world.cluster.certified(world.chain.history_end()).await?;

    ordinary_oddities_give_right_balances(&world).await?;
    malformed_events_credit_nobody(&world).await?;
    large_amounts_are_exact(&world).await?;
    every_event_has_one_outcome(&world).await?;
    world.judge(load).await.map(drop)
}

async fn holdings(world: &World, wallet: &str, at: u64) -> Result<Value> {
    let query = [("wallet", address(wallet)), ("at", at.to_string())];
    Ok(world.client().get("/v1/holdings", &query).await?.ok()?["holdings"].take())
}

async fn balance(world: &World, wallet: &str, token: &str, at: u64) -> Result<Value> {
    let holdings = holdings(world, wallet, at).await?;
    let held = holdings.as_array().into_iter().flatten().find(|holding| holding["token"] == address(token));
    Ok(held.map_or(Value::Null, |holding| holding["amount"].clone()))
}

async fn ordinary_oddities_give_right_balances(world: &World) -> Result<()> {
    for (block, alice, bob) in [
        (99, None, None),
        (100, Some("100"), None),
        (102, Some("100"), None),
        (103, Some("90"), Some("10")),
        (104, Some("70"), Some("10")),
        (1000, Some("70"), Some("-1")),
    ] {
        assert_eq!(balance(world, ALICE, PLAIN_TOKEN, block).await?, json!(alice), "Alice at {block}");
        assert_eq!(balance(world, BOB, PLAIN_TOKEN, block).await?, json!(bob), "Bob at {block}");
    }
    Ok(())
}

async fn malformed_events_credit_nobody(world: &World) -> Result<()> {
    let (client, broken, nft) = (world.client(), address(BROKEN_TOKEN), address(NFT));
    let item = json!({"token": nft, "token_id": "7", "amount": "1", "decimals": 0});
    assert_eq!(holdings(world, MALLORY, 1000).await?, json!([item]), "only one transfer to her is well formed");
    let summed = format!("SELECT count(*) FROM transfers WHERE token IN ('{broken}', '{nft}')");
    assert_eq!(client.rows(&summed).await?, json!([[0]]));
    let undecoded =
        format!("SELECT block FROM undecoded WHERE contract IN ('{broken}', '{nft}') AND reason <> '' ORDER BY 1");
    assert_eq!(client.rows(&undecoded).await?, (200..=208).map(|block| json!([block])).collect::<Value>());
    let raw =
        format!("SELECT topic0, topic3, data FROM events WHERE contract = '{broken}' AND block >= 207 ORDER BY block");
    assert_eq!(client.rows(&raw).await?, json!([[null, null, "0x00ff"], [word("1"), word("4"), "0x"]]));
    Ok(())
}

async fn large_amounts_are_exact(world: &World) -> Result<()> {
    let client = world.client();
    for (index, (_, decimal)) in AMOUNTS.iter().enumerate() {
        let token = amount_token(index);
        assert_eq!(balance(world, CAROL, &token, 1000).await?, json!(decimal));
        let sql = format!("SELECT amount FROM transfers WHERE token = '{}' AND amount = {decimal}", address(&token));
        assert_eq!(client.rows(&sql).await?, json!([[decimal]]));
    }
    let sorted =
        format!("SELECT amount FROM transfers WHERE recipient = '{}' AND block = 500 ORDER BY 1 DESC", address(CAROL));
    assert_eq!(
        client.rows(&sorted).await?,
        AMOUNTS.iter().rev().map(|(_, decimal)| json!([decimal])).collect::<Value>()
    );
    assert_eq!(balance(world, CAROL, HUGE_TOKEN, 1000).await?, json!(TWICE_MAX));
    let sum = format!("SELECT sum(amount) FROM transfers WHERE token = '{}'", address(HUGE_TOKEN));
    assert_eq!(client.rows(&sum).await?, json!([[TWICE_MAX]]));
    Ok(())
}

/// Lists every table of decoded rows in full, so each kind of value also passes through JSON.
async fn every_event_has_one_outcome(world: &World) -> Result<()> {
    let (client, end) = (world.client(), world.chain.history_end());
    let tables = "SELECT table_name FROM information_schema.columns WHERE column_name = 'event_index' \
                  AND table_name NOT IN ('events', 'gaps')";
    let tables: Vec<(String,)> = serde_json::from_value(client.rows(tables).await?)?;
    let mut outcomes = Vec::new();
    for (table,) in tables {
        let rows = client.rows(&format!("SELECT * FROM \"{table}\" WHERE block <= {end}")).await?;
        let position = |row: &Value| [0, 1, 2].map(|column| row[column].as_u64());
        outcomes.extend(rows.as_array().into_iter().flatten().map(position));
    }
    outcomes.sort();
    let logs = world.chain.rpc().logs(0..=end).await?;
    let events: Vec<_> =
        logs.iter().map(|log| [log.block_number, log.transaction_index, log.event_index].map(Some)).collect();
    assert!(outcomes == events, "{} outcomes for {} events", outcomes.len(), events.len());
    Ok(())
}
