//! Versions of the funds, the tokens and the ABIs, through the command line of a running cluster.

mod changes;
mod other_funds;

use crate::operations::{assert_refused, cli, text};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::{Context, Result, ensure};
use harness::oracle::TRANSFER_TOPIC as TRANSFER;
use harness::process::run;
use harness::wait::until;
use serde_json::{Value, json};
use std::process::Command;

/// The Keccak-256 of `Exited(uint256,uint256)`.
const EXITED: &str = "0x2a218cc18e10de49275d2c9f6cbbccee12ec2202a028f3e245d3a8163791981c";

const DEPOSIT: &str = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c";
const WITHDRAWAL: &str = "0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65";

fn address(byte: u8) -> String {
    format!("0x{}", format!("{byte:02x}").repeat(20))
}

async fn with_events(events: &[Value]) -> Result<World> {
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &events.iter().map(|event| format!("{event}\n")).collect::<String>())?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    world.cluster.start()?;
    world.cluster.certified(255).await?;
    Ok(world)
}

/// The option that names a version of `answer`, with its digest.
fn pin(registry: &str, answer: &Value) -> Result<String> {
    let digest = answer[format!("{registry}_digest")].as_str().context("a digest")?;
    Ok(format!("--{registry}-version={}:{digest}", answer[format!("{registry}_version")]))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_is_served_only_with_the_content_that_was_named() -> Result<()> {
    let world = World::certified(SMALL_CHAIN).await?;
    let (admin, site) = (&world.cluster.manifest, &world.turn.site);
    let describe = async |decimals: u8| {
        let file = site.write("tokens.csv", &format!("token,symbol,decimals\n{},OAK,{decimals}\n", address(7)))?;
        cli(admin, &["tokens", "import", text(&file)]).await
    };
    let question = ["sql", "select decimals from tokens where symbol = 'OAK'", "--at=100"];
    let imported = describe(2).await?;
    let before = cli(admin, &question).await?;
    assert_eq!((&before["rows"], &before["tokens_version"]), (&json!([[2]]), &imported["tokens_version"]));
    assert_eq!(describe(2).await?, imported);
    describe(6).await?;
    let after = cli(admin, &question).await?;
    assert_eq!(after["rows"], json!([[6]]));
    assert_ne!(after["tokens_digest"], before["tokens_digest"]);

    let pins = [pin("funds", &before)?, pin("tokens", &before)?, pin("decoder", &before)?];
    assert_eq!(cli(admin, &[&question[..], &pins.each_ref().map(String::as_str)].concat()).await?, before);
    let (wallet, out) = (address(1), site.dir.join("certificate.json"));
    for pin in &pins {
        let (number, _) = pin.split_once(':').context("a colon")?;
        let (short, other) =
            (&pin[..number.len() + 19], format!("{number}:{}", after["tokens_digest"].as_str().context("a digest")?));
        for call in
            [&question[..], &["holdings", "--wallet", &wallet], &["certify", "--wallet", &wallet, "--out", text(&out)]]
        {
            assert_refused(cli(admin, &[call, &[&other]].concat()).await, "has other content");
        }
        cli(admin, &["holdings", "--wallet", &wallet, short]).await?;
        assert_refused(
            cli(admin, &["holdings", "--wallet", &wallet, &short[..short.len() - 2]]).await,
            "16 to 64 digits",
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_abis_with_one_signature_read_their_own_contracts() -> Result<()> {
    let data = format!("0x{:064x}{:064x}", 700, 90_000);
    let exit = |pool| json!({"block": 100, "address": address(pool), "topics": [EXITED], "data": data});
    let world = with_events(&[exit(2), exit(3)]).await?;
    let (admin, site) = (&world.cluster.manifest, &world.turn.site);
    let abi = |names: [&str; 2]| {
        let inputs = names.map(|name| json!({"name": name, "type": "uint256", "indexed": false}));
        json!([{"type": "event", "name": "Exited", "inputs": inputs}])
    };
    let pool =
        site.write("pool.json", &json!({"abi": abi(["slot", "paid"]), "ast": "x".repeat(2 << 20)}).to_string())?;
    let meta = site.write("meta.json", &json!({"result": abi(["paid", "supply"]).to_string()}).to_string())?;
    let earlier = cli(admin, &["abi", "add", text(&pool)]).await?;
    assert_refused(cli(admin, &["abi", "add", text(&meta)]).await, "bind it");
    assert_refused(cli(admin, &["abi", "add", text(&meta), "--contract=0x03"]).await, "is not an address");
    let added = cli(admin, &["abi", "add", text(&meta), "--contract", &address(3)]).await?;
    assert_eq!(added["tables"], json!(["meta_exited"]));
    let is_active = || async {
        let listed = cli(admin, &["abi", "list"]).await?;
        let last = listed["abis"].as_array().and_then(|abis| abis.last()).context("an ABI")?;
        ensure!(last["active"] == true && last["contracts"] == json!([address(3)]), "{last}");
        Ok(())
    };
    until("the bound ABI", is_active).await?;

    let both = "select contract, paid from exited union all select contract, paid from meta_exited order by 1";
    assert_eq!(cli(admin, &["sql", both]).await?["rows"], json!([[address(2), "90000"], [address(3), "700"]]));
    let version = format!("--decoder-version={}", earlier["decoder_version"]);
    assert_eq!(cli(admin, &["sql", "select count(*) from exited", &version]).await?["rows"], json!([[2]]));
    assert_eq!(cli(admin, &["check"]).await?["clean"], true);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_is_replayed_under_the_rules_that_it_lists() -> Result<()> {
    let (word, wallet) = (|number: u64| format!("0x{number:064x}"), address(0xb1));
    let party = format!("0x{:0>64}", &wallet[2..]);
    let event = |token, topics: &[&str], data: &str| json!({"block": 100, "address": address(token), "topics": topics, "data": data});
    let world = with_events(&[
        event(1, &[DEPOSIT, &party], &word(800)),
        event(1, &[WITHDRAWAL, &party], &word(50)),
        event(1, &[TRANSFER, &party, &word(9)], &word(300)),
        event(2, &[TRANSFER, &word(0), &party, &word(7001)], "0x"),
        event(2, &[TRANSFER, &word(0), &party], &word(7002)),
        event(3, &[TRANSFER, &word(0), &party, &word(40)], "0x"),
    ])
    .await?;
    let (admin, site) = (&world.cluster.manifest, &world.turn.site);
    let out = site.dir.join("certificate.json");
    let replayed = async || {
        let file =
            world.client().get("/v1/certificate", &[("wallet", wallet.clone()), ("at", "255".into())]).await?.ok()?;
        std::fs::write(&out, file.to_string())?;
        let keys = ["chain", "cluster"]
            .map(|key| format!("--{key}-key={}", file[format!("{key}_key")].as_str().unwrap_or_default()));
        run(Command::new(&site.binary).args(["verify", text(&out), "--replay", world.chain.rpc().url()]).args(keys))?;
        let rows = file["report"]["answer"]["holdings"]["rows"].as_array().context("rows")?;
        let rows: Value = rows.iter().map(|row| json!([row["amount"], row["unexplained"]])).collect();
        anyhow::Ok((rows, file["report"].clone()))
    };
    let (rows, before) = replayed().await?;
    assert_eq!(rows, json!([["-300", true], ["7002", null], ["1", null], ["1", null]]));
    assert_eq!(before["unexplained"]["wallet_events"], 2);

    let rules = ["wrapped", "non_fungible", "indexed_amount"].iter().zip(1..);
    let lines: String = rules.map(|(rule, token)| format!("{},T{token},0,{rule}\n", address(token))).collect();
    cli(
        admin,
        &["tokens", "import", text(&site.write("tokens.csv", &format!("token,symbol,decimals,rule\n{lines}"))?)],
    )
    .await?;
    let (rows, after) = replayed().await?;
    assert_eq!(rows, json!([["450", null], ["2", null], ["40", null]]));
    assert_eq!(after["token_rules"][0], json!({"token": address(1), "rule": "wrapped"}));
    let answer = cli(admin, &["holdings", "--wallet", &wallet, "--at=255"]).await?;
    for field in ["tokens_version", "tokens_digest", "decoder_digest", "unexplained"] {
        assert!(after[field] == answer[field] && !answer[field].is_null(), "{field}");
    }
    Ok(())
}

/// History is long enough that the takeover waits for the recount, and the tip moves meanwhile.
#[tokio::test(flavor = "multi_thread")]
async fn an_abi_that_explains_nothing_takes_over_and_changes_no_answer() -> Result<()> {
    let world = World::certified(&SMALL_CHAIN.replace("60_000", "300_000")).await?;
    let (admin, site) = (&world.cluster.manifest, &world.turn.site);
    let late = site.write("late.csv", &format!("fund,wallet,from_block,to_block\nlate,{},0,\n", address(0)))?;
    cli(admin, &["funds", "import", text(&late)]).await?;
    let ask = || cli(admin, &["holdings", "late", "--at=1200"]);
    let before = until("the late fund", ask).await?;
    let abi = site.write("idle.json", r#"[{"type": "event", "name": "NeverEmitted", "inputs": []}]"#)?;
    let version = cli(admin, &["abi", "add", text(&abi)]).await?["decoder_version"].take();
    let after = until("the ABI to take over", || async {
        let answer = ask().await?;
        ensure!(answer["decoder_version"] == version, "it has not");
        Ok(answer)
    });
    let after = after.await?;
    assert!(before["undecoded"]["tokens"].as_u64() > Some(0), "{}", before["undecoded"]);
    assert_eq!((&after["holdings"], &after["undecoded"]), (&before["holdings"], &before["undecoded"]));
    assert_eq!(cli(admin, &["check"]).await?["clean"], true);
    Ok(())
}
