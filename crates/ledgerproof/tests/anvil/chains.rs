//! Which chains are taken, and which tokens `balances` compares.

use crate::World;
use crate::node::{Lie, Proxy, wallet};
use anyhow::Result;
use corvid::token::{DEPOSIT, TRANSFER, TRANSFER_SINGLE};
use corvid::{B256, U256};
use serde_json::{Value, json};

const ANVIL: &str = "0x7a69";

fn with_id<const ID: u64>(result: &mut Value) {
    if result == ANVIL {
        *result = format!("{ID:#x}").into();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn a_chain_whose_holdings_would_be_wrong_is_refused_by_name_and_an_unknown_one_needs_consent() -> Result<()> {
    let world = World::new().await?;
    std::fs::create_dir(world.site.dir.join("demo"))?;
    world.site.write("demo/cluster.json", "{}")?;
    let consent = " --accept-unknown-chain";
    for (id, lie, consent, expected) in [
        (137, with_id::<137> as Lie, consent, "chain 137 is Polygon"),
        (80_002, with_id::<80_002>, consent, "Polygon's Amoy"),
        (999, with_id::<999>, consent, "chain 999 is HyperEVM"),
        (10, with_id::<10>, consent, "chain 10 is OP Mainnet"),
        (777, with_id::<777>, "", "add --accept-unknown-chain"),
    ] {
        let url = Proxy::start(&world.anvil, lie).await?.url;
        let init = format!("--signer {url} --chain-id {id} --chain-key {} --node n1=127.0.0.1:1", B256::ZERO);
        for command in [
            "demo --dir refused --port 0",
            "signer --key signer.key --listen 127.0.0.1:0",
            &format!("init --dir refused {init}"),
        ] {
            world.says(2, &format!("{command} --rpc {url}{consent}"), expected)?;
        }
    }
    assert!(["signer.key", "refused/signer.key"].iter().all(|key| !world.site.dir.join(key).exists()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn answers_and_certificates_of_an_unknown_chain_say_so() -> Result<()> {
    let mut world = World::new().await?;
    world.pay(1, 700).await?;
    world.anvil.mine_to(80, 1).await?;
    let url = Proxy::start(&world.anvil, with_id::<777>).await?.url;
    let client = world.index(&format!("--rpc {url} --accept-unknown-chain")).await?;
    client.certified(63).await?;
    let answer = client.post("/v1/sql", &json!({"sql": "select count(*) from events"})).await?.ok()?;
    assert_eq!([&answer["chain_id"], &answer["unknown_chain"]], [&json!(777), &json!(true)]);
    let warning = "777 is unknown to LedgerProof";
    for command in ["holdings", "holdings --format csv", "balances", "certify --out held.json"] {
        world.says(0, &format!("{command} --wallet {}", wallet(1)), warning)?;
    }
    world.both_verifiers_say(0, "held.json", warning)?;
    world.says(0, &format!("verify held.json KEYS --replay {url}"), warning)
}

/// Answers 2 to a call of `balance_call` bytes. Any other call is four topics, of which it logs the first few, and the data.
fn emitter(balance_call: u8, topics: u8) -> String {
    let load = String::from_iter((0..topics).rev().map(|nth| format!("60{:02x}35", 32 * nth)));
    let log = format!("608036036080600037{load}608036036000a{topics}00");
    format!("0x3660{balance_call:02x}1460{:02x}57{log}5b600260005260206000f3", 7 + log.len() / 2)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs anvil"]
async fn balances_compares_items_and_tokens_with_only_unexplained_events_and_fails_for_any_that_it_cannot() -> Result<()>
{
    let mut world = World::new().await?;
    // Each has a wallet of its own, which gets 2 of it.
    for (nth, balance_call, topics, topic0, logs) in [
        (1, 36, 2, DEPOSIT, vec![vec![1 << 32, 0, 0, 2]]),
        (2, 36, 4, TRANSFER, vec![vec![0, 2 << 32, 7], vec![0, 2 << 32, 8]]),
        (3, 68, 4, TRANSFER_SINGLE, vec![vec![0, 0, 3 << 32, 7, 2]]),
        (4, 68, 4, TRANSFER_SINGLE, vec![vec![0, 0, 4 << 32, 7, 1]]),
        (5, 0, 3, TRANSFER, vec![vec![0, 5 << 32, 0, 2]]),
    ] {
        let token = wallet(100 + nth);
        world.anvil.call("anvil_setCode", json!([token, emitter(balance_call, topics)])).await?;
        for words in logs {
            let words = String::from_iter(words.into_iter().map(|word: u64| format!("{:064x}", U256::from(word))));
            world.anvil.send(json!({"to": token, "data": format!("{}{words}", B256::new(topic0))})).await?;
        }
    }
    world.anvil.mine_to(80, 1).await?;
    world.index(&format!("--rpc {}", world.anvil.url)).await?.certified(63).await?;
    for (nth, status, expected) in [
        (1, 1, ",0,2,false"),
        (2, 0, ",2,2,true"),
        (3, 0, ",2,2,true,7"),
        (4, 1, ",1,2,false,7"),
        (5, 1, "compared: 1"),
    ] {
        world.says(status, &format!("balances --wallet {} --tokens --format csv", wallet(nth)), expected)?;
    }
    Ok(())
}
