//! Tokens that move balances by other events than ERC-20 transfers, through the command line.

use crate::operations::{cli, verdict};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use corvid::token::MOVING_TOPICS;
use harness::cluster::Manifest;
use harness::oracle::TRANSFER_TOPIC as TRANSFER;
use harness::process::run;
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::process::Command;

const DEPOSIT: &str = "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c";
const WITHDRAWAL: &str = "0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65";
const ABI: &str = r#"[
    {"type": "event", "name": "Deposit", "inputs": [{"name": "dst", "type": "address", "indexed": true}, {"name": "wad", "type": "uint256", "indexed": false}]},
    {"type": "event", "name": "Withdrawal", "inputs": [{"name": "src", "type": "address", "indexed": true}, {"name": "wad", "type": "uint256", "indexed": false}]}
]"#;

pub fn address(byte: u8) -> String {
    format!("0x{}", format!("{byte:02x}").repeat(20))
}

pub fn party(byte: u8) -> String {
    format!("0x{:0>64}", &address(byte)[2..])
}

pub fn number(value: u64) -> String {
    format!("{value:#066x}")
}

/// Token 1 wraps, 7 has its IDs in the data, 8 has its amount in a topic, and 9 and 10 emit malformed transfers.
fn planted() -> String {
    let log = |token, topics: &[&str], data: &[String]| {
        let data: String = data.iter().map(|word| &word[2..]).collect();
        format!("{}\n", json!({"block": 100, "address": address(token), "topics": topics, "data": format!("0x{data}")}))
    };
    let [nobody, one, two, odd, named] = [0, 0xa1, 0xa2, 0xa5, 0xa6].map(party);
    let logs = [
        log(1, &[DEPOSIT, &one], &[number(1000)]),
        log(1, &[TRANSFER, &one, &party(0xa9)], &[number(300)]),
        log(1, &[WITHDRAWAL, &one], &[number(200)]),
        log(1, &[DEPOSIT, &two], &[number(750)]),
        log(7, &[TRANSFER, &nobody, &odd], &[number(7001)]),
        log(7, &[TRANSFER, &nobody, &odd], &[number(7002)]),
        log(8, &[TRANSFER, &nobody, &odd, &number(40)], &[]),
        log(9, &[TRANSFER], &[nobody.clone(), named.clone(), number(40)]),
        log(10, &[TRANSFER, &one, &named.replacen("0x00", "0x01", 1)], &[number(70)]),
    ];
    logs.concat()
}

/// What a command prints as JSON, whatever its exit code.
pub fn ask(world: &World, line: &str) -> Result<Value> {
    let mut command = Command::new("sh");
    command.args(["-c", r#""$@" || [ $? = 1 ]"#, "sh"]).arg(&world.turn.site.binary).args(line.split(' '));
    command.args(["--format", "json", "--url", world.client().url(), "--token", &world.cluster.manifest.token]);
    Ok(serde_json::from_str(&run(command.current_dir(&world.turn.site.dir))?)?)
}

/// The options of `verify` that name the chain's key and the cluster's first.
pub async fn key_options(cluster: &Manifest) -> Result<[String; 2]> {
    let known = cli(cluster, &["keys", "list"]).await?;
    Ok([("chain", &known["chain_key"]), ("cluster", &known["cluster_keys"][0])]
        .map(|(whose, key)| format!("--{whose}-key={}", key.as_str().unwrap_or_default())))
}

fn column(answer: &Value, list: &str, name: &str) -> Value {
    answer[list].as_array().into_iter().flatten().map(|row| row[name].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_abi_removes_a_mark_and_a_rule_gives_the_true_balance() -> Result<()> {
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &planted())?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    let (site, [wrapped, items, indexed]) = (&world.turn.site, [1, 7, 8].map(address));
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let funds = [("One", 0xa1), ("Two", 0xa2), ("Odd", 0xa5), ("Named", 0xa6)]
        .map(|(name, it)| format!("{name},{}\n", address(it)));
    site.write("funds.csv", &format!("fund,wallet\n{}", funds.concat()))?;
    site.write("books.csv", &format!("fund,token,amount\nTwo,{wrapped},0\n"))?;
    site.write("wrapped.json", ABI)?;
    let rules = format!("{wrapped},W,0,wrapped\n{items},N,0,non_fungible\n{indexed},I,0,indexed_amount\n");
    site.write("tokens.csv", &format!("token,symbol,decimals,rule\n{rules}"))?;
    ask(&world, "funds import funds.csv")?;
    let version = ask(&world, "abi add wrapped.json")?["decoder_version"].take();
    let taken_over = || async { require(ask(&world, "holdings Two")?["decoder_version"] == version, "it has not") };
    until("the ABI to take over", taken_over).await?;

    let before = ask(&world, "reconcile books.csv --at 255")?;
    assert_eq!((&before["breaks"], &before["undecoded"]["wallet_events"]), (&json!([]), &json!(0)));
    assert_eq!(before["unexplained"], json!({"wallet_events": 1, "tokens": 1, "harmless_version": 2}));
    assert_eq!(column(&ask(&world, "unexplained Two")?, "events", "data"), json!([number(750)]));
    assert_eq!(
        column(&ask(&world, &format!("unexplained --of-token {wrapped}"))?, "events", "block"),
        json!([100, 100, 100])
    );
    assert_eq!(ask(&world, "holdings Named")?["unexplained"]["wallet_events"], 2);
    assert_eq!(column(&ask(&world, "unexplained Named")?, "events", "token"), json!([address(9), address(10)]));

    ask(&world, "tokens import tokens.csv")?;
    let after = ask(&world, "reconcile books.csv --at 255")?;
    assert_eq!(column(&after, "breaks", "chain"), json!(["750"]));
    assert_eq!(after["unexplained"], json!({"wallet_events": 0, "tokens": 0, "harmless_version": 2}));
    assert_eq!(
        column(&ask(&world, "statement One --movements")?, "movements", "balance"),
        json!(["1000", "700", "500"])
    );
    assert_eq!(column(&ask(&world, "holdings Odd")?, "holdings", "amount"), json!(["2", "40"]));
    let moved = ask(&world, "statement Odd --movements")?;
    assert_eq!(column(&moved, "movements", "moved_id"), json!(["7001", "7002", null]));
    assert_eq!(column(&moved, "movements", "token_id"), json!([null, null, null]));
    for question in ["holdings Odd", "holdings Odd --by-wallet", "statement Odd", "statement Odd --movements"] {
        let words = Vec::from_iter(question.split(' ').chain(["--of-token=N", "--token-id=7001"]));
        let of_item = verdict(&world.cluster.manifest, &words).await;
        crate::operations::assert_refused(of_item, "keeps one count for all items");
    }
    let earlier = ask(&world, &format!("holdings Odd --tokens-version {}", before["tokens_version"]))?;
    assert_eq!(column(&earlier, "holdings", "amount"), json!(["14003", "1"]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_whose_bound_abi_contradicts_erc_20_is_in_no_balance_and_both_parties_are_warned() -> Result<()> {
    const ODD: &str = r#"[{"type": "event", "name": "Transfer", "inputs": [{"name": "from", "type": "address", "indexed": true},
        {"name": "to", "type": "address", "indexed": false}, {"name": "value", "type": "uint256", "indexed": true}]}]"#;
    let log = |token, second: String, data: String| json!({"block": 100, "address": address(token), "topics": [TRANSFER, party(0xa1), second], "data": data});
    let turn = Turn::take().await?;
    turn.site
        .write("logs.jsonl", &format!("{}\n{}\n", log(1, party(0xa2), number(9)), log(2, number(5), party(0xa3))))?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    let (site, [plain, odd]) = (&world.turn.site, [1, 2].map(address));
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    site.write("funds.csv", &format!("fund,wallet\nPayer,{}\nPayee,{}\n", address(0xa1), address(0xa3)))?;
    site.write("odd.json", ODD)?;
    ask(&world, "funds import funds.csv")?;
    let answer = async |line: &str| until(line, || async { ask(&world, line) }).await;
    let before = answer("holdings Payer").await?;
    assert_eq!(column(&before, "holdings", "token"), json!([plain, odd]));
    let version = ask(&world, &format!("abi add odd.json --contract {odd}"))?["decoder_version"].take();
    let taken_over = || async { require(ask(&world, "holdings Payer")?["decoder_version"] == version, "it has not") };
    until("the ABI to take over", taken_over).await?;

    let [payer, payee] = [0xa1, 0xa3].map(|wallet| format!("--wallet {}", address(wallet)));
    for (subject, tokens) in
        [("Payer", json!([plain])), (&payer, json!([plain])), ("Payee", json!([])), (&payee, json!([]))]
    {
        for (question, option, list) in
            [("holdings", "", "holdings"), ("statement", "", "lines"), ("statement", " --movements", "movements")]
        {
            let said = answer(&format!("{question} {subject}{option}")).await?;
            assert!(said[list].is_array(), "{said}");
            assert_eq!(
                (&column(&said, list, "token"), &said["undecoded"]["wallet_events"]),
                (&tokens, &json!(1)),
                "{said}"
            );
        }
    }
    let earlier = answer(&format!("holdings Payer --decoder-version {}", before["decoder_version"])).await?;
    assert_eq!(earlier["holdings"], before["holdings"]);
    let sql = format!(
        "select (select count(*) from transfers where token = '{odd}'), (select max(reason) from undecoded where contract = '{odd}')"
    );
    assert_eq!(verdict(&world.cluster.manifest, &["sql", &sql]).await?["rows"], json!([[0, "ambiguous_abi"]]));

    let certificate = || async { world.client().get("/v1/certificate", &[("fund", "Payer".into())]).await?.ok() };
    let certificate: Value = until("a certificate", certificate).await?;
    assert_eq!(certificate["report"]["token_rules"], json!([{"token": odd, "rule": "unread"}]));
    let file = site.write("certificate.json", &certificate.to_string())?;
    let keys = key_options(&world.cluster.manifest).await?;
    run(Command::new(&site.binary).arg("verify").arg(&file).args(&keys).args(["--replay", world.chain.rpc().url()]))?;
    assert_eq!(cli(&world.cluster.manifest, &["check"]).await?["clean"], true);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standard_event_that_is_in_no_balance_is_flagged_in_every_answer_with_or_without_an_abi() -> Result<()> {
    const ODD: &str = r#"[{"type": "event", "name": "Deposit", "inputs": [
        {"name": "holder", "type": "address", "indexed": false}, {"name": "amount", "type": "uint256", "indexed": true}]}]"#;
    const SINGLE: &str = r#"[{"type": "event", "name": "TransferSingle", "inputs": [
        {"name": "operator", "type": "address", "indexed": true}, {"name": "from", "type": "address", "indexed": true},
        {"name": "to", "type": "address", "indexed": true}, {"name": "id", "type": "uint256", "indexed": false},
        {"name": "value", "type": "uint256", "indexed": false}]}]"#;
    // Each event has a contract of its own, and a word too many for `TransferSingle`.
    // The last indexes its amount, and so does not fit the rule `wrapped`.
    let mut logs = Vec::from_iter(MOVING_TOPICS[1..].iter().zip(1..).map(|(topic0, token)| {
        let topics = json!([corvid::B256::new(*topic0), party(0), party(0), party(0xa1)]);
        json!({"block": 100, "address": address(token), "topics": topics, "data": number(7) + &number(530)[2..].repeat(2)})
    }));
    logs.push(json!({"block": 100, "address": address(99), "topics": [DEPOSIT, number(7000)], "data": party(0xa1)}));
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &logs.iter().map(|log| format!("{log}\n")).collect::<String>())?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    let (site, admin, wallet) = (&world.turn.site, &world.cluster.manifest, address(0xa1));
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    site.write("funds.csv", &format!("fund,wallet\nOak,{wallet}\n"))?;
    site.write("books.csv", &format!("fund,token,amount\nOak,{},0\n", address(1)))?;
    site.write("tokens.csv", &format!("token,symbol,decimals,rule\n{},W,0,wrapped\n", address(99)))?;
    site.write("odd.json", ODD)?;
    site.write("single.json", SINGLE)?;
    ask(&world, "funds import funds.csv")?;
    let answer = async |line: &str| until(line, || async { ask(&world, line) }).await;
    let check = async || {
        for line in ["holdings Oak", &format!("holdings --wallet {wallet}"), "statement Oak", "reconcile books.csv"] {
            assert_eq!(answer(line).await?["unexplained"]["wallet_events"], logs.len(), "{line}");
        }
        assert_eq!(answer("unexplained Oak").await?["events"].as_array().map(Vec::len), Some(logs.len()));
        let warning = format!("are in no balance: {}.", logs.len());
        assert!(answer("certify --books books.csv --out oak.json").await?["warnings"].to_string().contains(&warning));
        let keys = key_options(admin).await?.join(" ");
        let verdict = ask(&world, &format!("verify oak.json {keys} --replay {}", world.chain.rpc().url()))?;
        assert!(verdict["files"][0]["proved"].to_string().contains(&format!("no rule counts: {}.", logs.len())));
        anyhow::Ok(())
    };
    check().await?;

    ask(&world, "abi add single.json")?;
    let version = ask(&world, &format!("abi add odd.json --contract {}", address(99)))?["decoder_version"].take();
    ask(&world, "tokens import tokens.csv")?;
    let taken_over = || async { require(ask(&world, "holdings Oak")?["decoder_version"] == version, "it has not") };
    until("the ABIs to take over", taken_over).await?;
    check().await?;
    assert_eq!(answer(&format!("holdings --wallet {:#042x}", 7000)).await?["holdings"], json!([]));
    Ok(())
}
