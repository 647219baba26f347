//! Negative balances and other warnings, through every interface.

use crate::operations::cli;
use crate::tokens::{address, ask, key_options, number, party};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use harness::oracle::TRANSFER_TOPIC as TRANSFER;
use harness::wait::until;
use serde_json::{Value, json};
use std::process::Command;
use tokio_postgres::{AsyncMessage, NoTls};

const WARNED: &str = "Negative balances: 1. No balance can be below zero";
const READ: &str = "Negative balances: 1";

/// Oak receives 100, and pays 110 to Elm at block 200.
async fn overdrawn() -> Result<World> {
    let log = |block, from, to, amount| {
        let topics = [TRANSFER.into(), party(from), party(to)];
        format!("{}\n", json!({"block": block, "address": address(1), "topics": topics, "data": number(amount)}))
    };
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &(log(100, 0, 0xa1, 100) + &log(200, 0xa1, 0xa2, 110)))?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    world.turn.site.write("funds.csv", &format!("fund,wallet\nOak,{}\nElm,{}\n", address(0xa1), address(0xa2)))?;
    ask(&world, "funds import funds.csv")?;
    for question in ["holdings Oak --by-wallet", "holdings Elm --by-wallet"] {
        until(question, || async { ask(&world, question) }).await?;
    }
    Ok(world)
}

/// What a command prints, and what it says beside that.
pub fn printed(world: &World, words: &[&str], format: &str) -> Result<[String; 2]> {
    let mut command = Command::new(&world.turn.site.binary);
    command.args(words).args([
        "--format",
        format,
        "--url",
        world.client().url(),
        "--token",
        &world.cluster.manifest.token,
    ]);
    let output = command.current_dir(&world.turn.site.dir).output()?;
    Ok([output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
}

pub async fn notices(world: &World, sql: &str) -> Result<Vec<String>> {
    let (client, mut connection) = tokio_postgres::connect(&world.cluster.manifest.nodes[0].pg, NoTls).await?;
    let listening = tokio::spawn(async move {
        let mut all = Vec::new();
        while let Some(Ok(AsyncMessage::Notice(notice))) = std::future::poll_fn(|cx| connection.poll_message(cx)).await
        {
            all.push(format!("{}: {}", notice.severity(), notice.message()));
        }
        all
    });
    client.batch_execute(sql).await?;
    drop(client);
    Ok(listening.await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_negative_balance_is_marked_and_warned_of_in_every_answer() -> Result<()> {
    let world = overdrawn().await?;
    let keys = cli(&world.cluster.manifest, &["sql", "select movement_id from movements('Oak') order by 1"]).await?;
    assert_eq!(keys["rows"], json!([["100-0-0-0"], ["200-1-0-0"]]));
    for (fund, is_negative) in [("Oak", true), ("Elm", false)] {
        for question in [
            "holdings FUND --at 255",
            "holdings FUND --at 255 --by-wallet",
            &format!("holdings FUND --at 255 --of-token {}", address(1)),
            "holdings FUND --at 255 --every year --after 250",
            "statement FUND --at 255",
            "statement FUND --at 255 --every year --after 250",
            "statement FUND --at 255 --movements",
        ] {
            let question = question.replace("FUND", fund);
            let (words, reply) = (Vec::from_iter(question.split(' ')), ask(&world, &question)?);
            assert_eq!(reply["negative_balances"], u64::from(is_negative), "{question}");
            assert_eq!(reply.to_string().contains(r#""negative":true"#), is_negative, "{question}");
            assert_eq!(reply["warnings"].to_string().contains(WARNED), is_negative, "{question}");
            let [screen, _] = printed(&world, &words, "table")?;
            assert_eq!([screen.contains(WARNED), screen.contains("| negative |")], [is_negative; 2], "{screen}");
            let [file, beside] = printed(&world, &words, "csv")?;
            assert!(file.contains(",negative,"), "{file}");
            assert_eq!([file.contains(",true,"), beside.contains(WARNED)], [is_negative; 2], "{file}");
        }

        for function in ["holdings", "fund_balances", "wallet_balances", "statement", "movements"] {
            let sql = format!("select count(*) filter (where negative) from {function}('{fund}')");
            let reply = cli(&world.cluster.manifest, &["sql", &sql]).await?;
            assert_eq!(reply["rows"], json!([[u64::from(is_negative)]]), "{sql}");
        }
        let sum = format!("select sum(amount) from holdings('{fund}')");
        for format in ["table", "json", "csv", "parquet"] {
            assert_eq!(printed(&world, &["sql", &sum], format)?[0].contains(READ), is_negative, "{fund} as {format}");
        }
        // Oak is overdrawn only at the last of these, and the first rows are as a rule written before that is read.
        let blocks = String::from_iter((1..=200).map(|block| format!(", {block}")));
        let long = format!("select amount from fund_balances('{fund}'{blocks})");
        let [file, _] = printed(&world, &["sql", &long], "csv")?;
        assert_eq!((file.starts_with("amount,"), file.matches(READ).count()), (true, is_negative.into()), "{file}");
        for sql in [&sum, &format!("begin; declare c cursor for {sum}; fetch c; fetch c; end")] {
            let warnings =
                notices(&world, sql).await?.into_iter().filter(|it| it.starts_with("WARNING") && it.contains(READ));
            assert_eq!(warnings.count(), usize::from(is_negative), "{sql}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_and_packages_have_the_warnings_of_their_answers() -> Result<()> {
    let world = overdrawn().await?;
    let (site, keys) = (&world.turn.site, key_options(&world.cluster.manifest).await?.join(" "));
    let movements = ask(&world, "statement Oak --movements")?["movements"].take();
    let row = |nth: usize, amount| {
        format!("Oak,{},{},{amount}\n", movements[nth]["time"].as_str().unwrap_or_default(), address(1))
    };
    site.write("rows.csv", &format!("fund,date,token,amount\n{}{}", row(0, 100), row(1, -110)))?;
    site.write("books.csv", &format!("fund,token,amount\nOak,{},-10\n", address(1)))?;
    for (question, certify) in [
        ("holdings Oak", "certify Oak"),
        ("statement Oak", "certify Oak --statement"),
        ("reconcile books.csv --unit base", "certify --books books.csv --unit base"),
        ("reconcile --transactions rows.csv --unit base", "certify --transactions rows.csv --unit base"),
    ] {
        let answered = ask(&world, &format!("{question} --at 255"))?["warnings"].take();
        assert!(answered.to_string().contains(WARNED), "{question}: {answered}");
        ask(&world, &format!("{certify} --at 255 --out oak.json"))?;
        let verdict = ask(&world, &format!("verify oak.json {keys} --replay {}", world.chain.rpc().url()))?;
        let sorted = |lines: &Value| {
            std::collections::BTreeSet::from_iter(lines.as_array().into_iter().flatten().map(Value::to_string))
        };
        assert_eq!(sorted(&verdict["files"][0]["warnings"]), sorted(&answered), "{question}");
        std::fs::remove_file(site.dir.join("oak.json"))?;
    }

    ask(&world, "period close Q --at 255")?;
    ask(&world, "certify Oak --period Q --out pack/")?;
    assert!(
        ask(&world, &format!("verify pack {keys}"))?.to_string().contains("Negative balances: in 1 of 1 certificates.")
    );
    let [page, table] =
        ["html", "csv"].map(|kind| std::fs::read_to_string(site.dir.join(format!("pack/index.{kind}"))));
    let (page, table) = (page?, table?);
    assert!(page.contains(WARNED) && page.contains("(negative balance)"), "{page}");
    assert!(table.contains(",negative,") && table.contains(",-10,,,,true,"), "{table}");
    Ok(())
}
