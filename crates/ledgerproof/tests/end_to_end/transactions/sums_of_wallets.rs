//! What a fund's sum must not hide of its wallets: a negative balance, an invented one, or that they were not compared.

use crate::tokens::{address, ask, key_options, number, party};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use harness::oracle::TRANSFER_TOPIC as TRANSFER;
use harness::wait::until;
use serde_json::{Value, json};
use std::process::Command;

const WALLETS: std::ops::Range<u8> = 0xa1..0xc1;
const NEARLY_EMPTY: std::ops::Range<u8> = 0xd0..0xd8;

/// Of Oak's 32 wallets, the first is at -400 of `OWED` and of `EVEN` from block 200 on. The second has 900 of the one and 400 of
/// the other. Each has 1.4 of `DUST`, and eight wallets of no fund have 0.4. All tokens have one decimal, and are worth 1.
async fn world() -> Result<World> {
    let log = |(block, token, from, to, amount)| {
        let topics = [TRANSFER.into(), party(from), party(to)];
        format!("{}\n", json!({"block": block, "address": address(token), "topics": topics, "data": number(amount)}))
    };
    let planted =
        [(100, 1, 0, 0xa2, 9000), (100, 2, 0, 0xa2, 4000), (200, 1, 0xa1, 0xee, 4000), (200, 2, 0xa1, 0xee, 4000)];
    let dust = WALLETS.map(|wallet| (210, 3, 0, wallet, 14)).chain(NEARLY_EMPTY.map(|wallet| (210, 3, 0, wallet, 4)));
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &String::from_iter(planted.into_iter().chain(dust).map(log)))?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let site = &world.turn.site;
    site.write(
        "funds.csv",
        &WALLETS.fold("fund,wallet".into(), |file: String, it| format!("{file}\nOak,{}", address(it))),
    )?;
    let symbols = ["OWED", "EVEN", "DUST", "NONE"];
    let listed =
        String::from_iter((1..).zip(symbols).map(|(token, symbol)| format!("\n{},{symbol},1", address(token))));
    site.write("tokens.csv", &format!("token,symbol,decimals{listed}"))?;
    site.write("prices.csv", &format!("token,price\n{},1", symbols.join(",1\n")))?;
    ask(&world, "funds import funds.csv")?;
    ask(&world, "tokens import tokens.csv")?;
    until("the holdings", || async { ask(&world, "holdings Oak") }).await?;
    Ok(world)
}

/// The reply of a command that may exit 1.
fn reply(world: &World, question: &str) -> Result<Value> {
    let mut command = Command::new(&world.turn.site.binary);
    let access =
        ["--format", "json", "--url", world.client().url(), "--token", &world.cluster.manifest.token].map(String::from);
    let output = command.args(question.split(' ')).args(access).current_dir(&world.turn.site.dir).output()?;
    serde_json::from_slice(&output.stdout).map_err(|_| anyhow::anyhow!("{}", String::from_utf8_lossy(&output.stderr)))
}

/// Each difference's symbol and class, and whether it is marked `negative`.
fn classes(reply: &Value) -> Vec<String> {
    let rows = ["breaks", "set_aside"].into_iter().flat_map(|list| reply[list].as_array().into_iter().flatten());
    let words =
        |row: &Value| format!("{} {} {}", row["symbol"], row["class"], row["negative"] == true).replace('"', "");
    Vec::from_iter(std::collections::BTreeSet::from_iter(rows.map(words)))
}

/// The warnings of a question's certificate, which a replay must accept.
async fn certified(world: &World, question: &str) -> Result<String> {
    let keys = key_options(&world.cluster.manifest).await?.join(" ");
    ask(world, &format!("certify {question} --out oak.json"))?;
    let offline = ask(world, &format!("verify oak.json {keys}"))?["files"][0]["warnings"].take();
    let replayed = ask(world, &format!("verify oak.json {keys} --replay {}", world.chain.rpc().url()))?;
    assert_eq!(replayed["files"][0]["warnings"], offline, "{question}");
    std::fs::remove_file(world.turn.site.dir.join("oak.json"))?;
    Ok(offline.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_funds_sum_hides_no_wallets_negative_balance() -> Result<()> {
    let world = world().await?;
    let site = &world.turn.site;
    assert_eq!(ask(&world, "holdings Oak --at 199")?["negative_balances"], 0);
    let held = ask(&world, "holdings Oak --at 205")?;
    assert_eq!((&held["holdings"][0]["amount"], &held["holdings"][0]["negative"]), (&json!("5000"), &json!(true)));
    assert_eq!((held["holdings"].as_array().map(Vec::len), &held["negative_balances"]), (Some(1), &json!(2)));

    let moved = ask(&world, "statement Oak --movements --after 199 --at 205")?;
    let time = moved["movements"][0]["time"].as_str().unwrap_or_default();
    site.write("rows.csv", &format!("fund,date,token,amount\nOak,{time},OWED,-399\nOak,{time},EVEN,-400"))?;
    site.write("books.csv", "fund,token,amount\nOak,OWED,501\nOak,EVEN,1")?;
    site.write("right.csv", "fund,token,amount\nOak,OWED,500")?;
    let policy = "--unit tokens --at 205 --prices prices.csv --threshold 5000 --accept-threshold";
    let of_rows = format!("--transactions rows.csv --after 199 {policy}");
    let found = reply(&world, &format!("reconcile books.csv {policy}"))?;
    assert_eq!(classes(&found), ["EVEN material true", "OWED material true"]);
    assert_eq!(classes(&reply(&world, &format!("reconcile {of_rows}"))?), ["OWED material true"]);
    for question in [
        "Oak --at 205",
        "Oak --statement --after 202 --at 255",
        "--books right.csv --unit tokens --at 205",
        &format!("--books books.csv {policy}"),
        &of_rows,
    ] {
        let warnings = certified(&world, question).await?;
        assert!(warnings.contains("Negative balances: 2."), "{question}: {warnings}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_that_leaves_below_zero_is_warned_of_and_replayed() -> Result<()> {
    let world = world().await?;
    let (site, [owing, other]) = (&world.turn.site, [0xa1, 0xa2].map(address));
    let holds = format!("Elm,{owing},0,220\nElm,{other},0,230\nYew,{owing},0,220");
    site.write("funds.csv", &format!("fund,wallet,from_block,to_block\n{holds}"))?;
    ask(&world, "funds import funds.csv")?;
    for fund in ["Elm", "Yew"] {
        site.write("rows.csv", &format!("fund,date,token,amount\n{fund},2020-01-01,OWED,1"))?;
        site.write("wallets.csv", &format!("fund,date,wallet,token,amount\n{fund},2020-01-01,{owing},OWED,1"))?;
        let [summed, by_wallet] = ["rows", "wallets"].map(|file| format!("--transactions {file}.csv --unit tokens"));
        for question in [format!("{fund} --statement"), summed, by_wallet] {
            for (period, is_warned) in [("150 --at 255", true), ("150 --at 199", false), ("220 --at 255", false)] {
                let warnings = certified(&world, &format!("{question} --after {period}")).await?;
                assert_eq!(warnings.contains("Negative balances: 2."), is_warned, "{question} {period}: {warnings}");
            }
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_warning_of_a_saved_run_is_in_the_package_of_the_fund_that_it_is_about() -> Result<()> {
    let world = world().await?;
    let (site, [owing, other, apart]) = (&world.turn.site, [0xa1, 0xa2, 0xd0].map(address));
    let holds = format!("Elm,{owing},0,220\nElm,{other},0,\nYew,{apart},0,");
    site.write("funds.csv", &format!("fund,wallet,from_block,to_block\n{holds}"))?;
    ask(&world, "funds import funds.csv")?;
    until("the period", || async { ask(&world, "period close Q1 --at 255") }).await?;
    let moved =
        |fund| ask(&world, &format!("statement {fund} --movements --period Q1")).map(|it| it["movements"][0].clone());
    let [of_elm, of_yew] = [moved("Elm")?, moved("Yew")?]
        .map(|it| ["time", "tx_hash"].map(|key| it[key].as_str().map(String::from).unwrap_or_default()));
    let rows = format!("Elm,{},,,OWED,900\nYew,{},{},{apart},DUST,0.4", of_elm[0], of_yew[0], of_yew[1]);
    site.write("rows.csv", &format!("fund,date,tx_hash,wallet,token,amount\n{rows}"))?;
    site.write("books.csv", &format!("fund,wallet,token,amount\nElm,,OWED,900\nYew,{apart},DUST,0.4"))?;
    let warnings_of = |fund: &str| {
        let out = format!("package-{}", rand::random::<u64>());
        ask(&world, &format!("certify {fund} --period Q1 --out {out}/"))?;
        anyhow::Ok(std::fs::read_to_string(site.dir.join(out).join("breaks-warnings.txt")).unwrap_or_default())
    };
    let (summed, shared) = ("wrong one of a fund's wallets", "several funds own");
    for (file, expected) in [
        ("books.csv", &[summed, shared][..]),
        ("--transactions rows.csv", &[summed, shared, "Negative balances", "by amount and date alone"]),
    ] {
        let said = reply(&world, &format!("reconcile {file} --unit tokens --period Q1 --save q1"))?["warnings"].take();
        let (elm, yew) = (warnings_of("Elm")?, warnings_of("Yew")?);
        assert_eq!(said.as_array().map(Vec::len), Some(expected.len()), "{said}");
        for words in expected {
            assert!(said.to_string().contains(words) && elm.contains(words), "{words}: {said}\n{elm}");
        }
        assert_eq!(yew, "");
    }
    reply(
        &world,
        "reconcile books.csv --unit tokens --period Q1 --save q1 --prices prices.csv --threshold 5000 --accept-threshold",
    )?;
    assert!(warnings_of("Yew")?.contains("accepted a threshold"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restated_sum_hides_no_wallets_negative_balance() -> Result<()> {
    let world = world().await?;
    let (site, [owing, other]) = (&world.turn.site, [0xa1, 0xa2].map(address));
    site.write("funds.csv", &format!("fund,wallet\nElm,{other}"))?;
    ask(&world, "funds import funds.csv")?;
    ask(&world, "period close Year --at 205")?;
    site.write("funds.csv", &format!("fund,wallet\nElm,{other}\nElm,{owing}"))?;
    ask(&world, "funds import funds.csv")?;
    for (option, figures) in [("", &["closing true"][..]), (" --statement", &["out false", "closing true"])] {
        let found = reply(&world, &format!("period diff Year Elm{option}"))?;
        let words = |row: &Value| format!("{} {}", row["figure"], row["negative"] == true).replace('"', "");
        let rows = found["restatements"].as_array().into_iter().flatten();
        assert_eq!(Vec::from_iter(rows.map(words)), figures.repeat(2));
        assert!(found["warnings"].to_string().contains("Negative balances: 2."), "{found}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_names_every_table_that_would_lose_a_row_by_its_advice() -> Result<()> {
    let world = world().await?;
    world.turn.site.write("costs.csv", "desk,value\nNorth,4\nSouth,9\nTotal,13")?;
    world.turn.site.write("caps.csv", "desk,value\nNorth,10\nSouth,20\nEast,30\nWest,5")?;
    world.turn.site.write("query.sql", "select sum(value) from caps")?;
    let question = "sql --file query.sql --table costs=costs.csv --table caps=caps.csv";
    let refusal = reply(&world, question).err().map(|it| it.to_string()).unwrap_or_default();
    assert!(["costs: line 4", "caps: line 4"].iter().all(|it| refusal.contains(it)), "{refusal}");
    let chosen = reply(&world, &format!("{question} --total-row drop --total-row caps=keep"))?;
    assert_eq!(chosen["rows"], json!([["65"]]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_row_of_a_sum_loosens_the_rounding_of_another() -> Result<()> {
    let world = world().await?;
    let options = "books.csv --unit tokens --at 255 --places 0 --sum-wallets";
    let compare = |rows: &dyn Fn(u8) -> [u8; 2]| {
        let of_wallet = |it| {
            ["DUST", "NONE"]
                .into_iter()
                .zip(rows(it))
                .map(move |(token, n)| format!("\nOak,{},{token},{n}", address(it)))
        };
        let rows = String::from_iter(WALLETS.flat_map(of_wallet));
        world.turn.site.write("books.csv", &format!("fund,wallet,token,amount\nOak,,OWED,500{rows}"))?;
        reply(&world, &format!("reconcile {options}")).map(|it| classes(&it))
    };
    let first = |wallet| u8::from(wallet == WALLETS.start);
    assert_eq!(compare(&|wallet| [1, 3 * first(wallet)])?, ["DUST rounding false", "NONE unpriced false"]);
    assert_eq!(compare(&|wallet| [1 + 25 * first(wallet), 0])?, ["DUST unpriced false"]);
    // The wallets' own balances show that 12.8 were lost in rounding.
    assert_eq!(compare(&|_| [1, 0])?, ["DUST rounding false"]);
    assert!(!certified(&world, &format!("--books {options}")).await?.contains("Breaks"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rounded_books_need_no_rows_for_the_wallets_that_round_to_zero() -> Result<()> {
    let world = world().await?;
    let (site, options) = (&world.turn.site, "books.csv --unit tokens --at 255 --places 0 --sum-wallets");
    let holds = String::from_iter((0xb1..WALLETS.end).chain(NEARLY_EMPTY).map(|it| format!("\nElm,{}", address(it))));
    site.write("funds.csv", &format!("fund,wallet{holds}"))?;
    ask(&world, "funds import funds.csv")?;
    // The first leaves out a wallet of 1.4 too.
    for (first, class) in [(0xb2, "DUST unpriced false"), (0xb1, "DUST rounding false")] {
        let rows = String::from_iter((first..WALLETS.end).map(|it| format!("\nElm,{},DUST,1", address(it))));
        site.write("books.csv", &format!("fund,wallet,token,amount{rows}"))?;
        assert_eq!(classes(&reply(&world, &format!("reconcile {options}"))?), [class]);
    }
    assert!(!certified(&world, &format!("--books {options}")).await?.contains("Breaks"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_of_wallets_that_a_fund_leaves_empty_is_warned_of() -> Result<()> {
    const WARNED: &str = "Funds whose rows name no wallet, and were compared by their sums: 1.";
    let world = world().await?;
    world.turn.site.write("books.csv", "fund,wallet,token,amount\nOak,,OWED,900\nOak,,EVEN,400")?;
    world.turn.site.write("rows.csv", "fund,date,wallet,token,amount\nOak,2020-01-01,,OWED,900")?;
    for (file, option) in [("books.csv", "--books "), ("--transactions rows.csv", "")] {
        let question = format!("{file} --unit tokens --at 150");
        assert!(reply(&world, &format!("reconcile {question}"))?["warnings"].to_string().contains(WARNED), "{file}");
        assert!(certified(&world, &format!("{option}{question}")).await?.contains(WARNED), "{file}");
        assert!(
            !reply(&world, &format!("reconcile {question} --sum-wallets"))?["warnings"].to_string().contains(WARNED)
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn prices_and_other_funds_rows_are_read_by_the_question() -> Result<()> {
    let world = world().await?;
    let site = &world.turn.site;
    let day = ask(&world, "holdings Oak --at 150")?["time"].as_str().map(|it| it[..10].to_owned()).unwrap_or_default();
    site.write("books.csv", "fund,token,amount\nOak,OWED,900\nOak,EVEN,400")?;
    site.write("rows.csv", &format!("fund,date,token,amount\nOak,{day},OWED,900"))?;
    for file in ["books.csv", "--transactions rows.csv"] {
        let priced = |date: &str| {
            site.write("dated.csv", &format!("token,price,date\nOWED,1,{date}"))?;
            reply(&world, &format!("reconcile {file} --unit tokens --at 150 --prices dated.csv"))
        };
        assert!(
            priced("2019-03-31").is_err_and(|it| it.to_string().contains(&format!("bound's day, {day}"))),
            "{file}"
        );
        priced(&day)?;
    }
    site.write("funds.csv", &format!("fund,wallet\nElm,{}", address(0xee)))?;
    ask(&world, "funds import funds.csv")?;
    site.write("books.csv", "fund;token;amount\nOak;OWED;1,500\nElm;OWED;0,5")?;
    site.write("rows.csv", "fund,date,token,amount\nOak,03/04/2025,OWED,1\nElm,25/04/2025,OWED,1")?;
    for (file, cause) in [("books.csv", "decimal mark"), ("--transactions rows.csv", "--date-order")] {
        let refused = reply(&world, &format!("reconcile {file} --unit tokens --at 150 --fund Oak"));
        assert!(refused.is_err_and(|it| it.to_string().contains(cause)), "{file}");
    }
    Ok(())
}
