//! A warning depends only on the question and its bound: not on the interface, the page, or what a node was asked before.

use crate::marks::{notices, printed};
use crate::tokens::{address, ask, number, party};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use corvid::{B256, token::TRANSFER_SINGLE};
use harness::oracle::TRANSFER_TOPIC as TRANSFER;
use harness::wait::until;
use serde_json::{Value, json};

/// More than the first page of balances by wallet looks at.
const CROWD: u64 = 4200;

fn in_crowd(nth: u64) -> String {
    format!("0x{:0>40x}", 0x1000 + nth)
}

/// Token 1 emits a harmless event with no ABI at block 20, and one that nothing explains at 900. Oak holds it from block 10,
/// is overdrawn in token 2 from block 300, and is named by an unexplained event of token 3, of which it holds none.
///
/// Elm's wallet holds token 1 too, and passes to Yew at block 640. In Ash, the balances of token 4's item 2 cancel out.
async fn marked() -> Result<World> {
    let log = |block: u64, token, topics: &[&str], data: String| {
        format!("{}\n", json!({"block": block, "address": address(token), "topics": topics, "data": data}))
    };
    let pay = |block, token, from, to, amount| log(block, token, &[TRANSFER, &party(from), &party(to)], number(amount));
    let item = |block, from: String, to: String, id| {
        let [from, to] = [from, to].map(|it| format!("0x{:0>64}", &it[2..]));
        log(block, 4, &[&B256::from(TRANSFER_SINGLE).to_string(), &party(1), &from, &to], number(id) + &number(5)[2..])
    };
    let (paused, unknown) = (alloy_primitives::keccak256("Paused(address)").to_string(), number(0x5e));
    let logs = [
        pay(10, 1, 0, 0xa1, 100),
        pay(10, 1, 0, 0xa2, 100),
        pay(11, 3, 0, 0xb1, 1),
        log(20, 1, &[&paused], party(7)),
        log(30, 3, &[&unknown, &party(0xa1)], number(2)),
        item(100, address(0), in_crowd(0), 1),
        item(101, in_crowd(CROWD - 2), in_crowd(CROWD - 1), 2),
        log(200, 4, &[&unknown], number(2)),
        pay(300, 2, 0xa1, 0xb1, 50),
        pay(700, 1, 0xb1, 0xa2, 5),
        log(900, 1, &[&unknown], number(2)),
    ];
    let turn = Turn::take().await?;
    turn.site.write("logs.jsonl", &logs.concat())?;
    let world =
        World::in_turn(turn, &format!("{SMALL_CHAIN}history_days = 365\nextra_events = \"logs.jsonl\""), THREE_NODES)
            .await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let crowd = String::from_iter((0..CROWD).map(|nth| format!("Ash,{},0,\n", in_crowd(nth))));
    let (oak, elm) = (address(0xa1), address(0xa2));
    let funds = format!("fund,wallet,from_block,to_block\nOak,{oak},0,\nElm,{elm},0,640\nYew,{elm},640,\n{crowd}");
    world.turn.site.write("funds.csv", &funds)?;
    ask(&world, "funds import funds.csv")?;
    for client in &world.cluster.clients {
        for fund in ["Oak", "Elm", "Yew", "Ash"] {
            until(fund, || async { client.get("/v1/holdings", &[("fund", fund.into())]).await?.ok() }).await?;
        }
    }
    Ok(world)
}

fn lines(reply: &Value) -> Vec<&str> {
    reply["warnings"].as_array().into_iter().flatten().filter_map(Value::as_str).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_has_the_warnings_of_the_same_question_in_every_format_and_at_every_later_bound() -> Result<()> {
    let world = marked().await?;
    for (call, question) in [
        ("fund_balances('Oak', 40)", "holdings Oak --at 40"),
        ("fund_balances('Oak', 1000)", "holdings Oak --at 1000"),
        ("wallet_balances('Oak', 400)", "holdings Oak --by-wallet --at 400"),
        ("statement('Oak', 15, 1000)", "statement Oak --after 15 --at 1000"),
        ("movements('Oak', 100, 200)", "statement Oak --movements --after 100 --at 200"),
        ("movements('Oak', 0, 1000)", "statement Oak --movements --at 1000"),
        ("movements('Oak') where block <= 250", "statement Oak --movements --at 250"),
    ] {
        let (wanted, sql) = (ask(&world, question)?, format!("select count(*) from {call}"));
        assert!(!lines(&wanted).is_empty(), "{question}");
        for (client, at) in world.cluster.clients.iter().zip([json!(1000), json!(1200), Value::Null]) {
            let reply = client.post("/v1/sql", &json!({"sql": sql, "at": at})).await?.ok()?;
            assert_eq!((&reply["final"], lines(&reply)), (&json!(true), lines(&wanted)), "{sql} at {at}");
        }
        let [[csv, _], [parquet, _]] =
            [printed(&world, &["sql", &sql], "csv")?, printed(&world, &["sql", &sql], "parquet")?];
        let all = notices(&world, &sql).await?;
        assert!(all[1..].iter().map(|it| it.trim_start_matches("WARNING: ")).eq(lines(&wanted)), "{sql}: {all:?}");
        for line in lines(&wanted) {
            assert!(parquet.contains(line) && csv.contains(line.split('.').next().unwrap_or(line)), "{sql}: {csv}");
        }
    }
    // A client may take the one row, and never ask whether there is another.
    let fetch = "begin; declare c cursor for select count(*) from movements('Oak', 0, 400); fetch 1 c; end";
    assert!(notices(&world, fetch).await?.iter().any(|it| it.contains("Negative balances: 1.")));

    ask(&world, "period close Q --at 255")?;
    let later = json!({"sql": "select count(*) from transfers where block between 300 and 400", "period": "Q"});
    assert_eq!(world.client().post("/v1/sql", &later).await?.error_code(), "invalid");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn intervals_and_pages_lose_no_warning() -> Result<()> {
    let (world, mut faults) = (marked().await?, Vec::new());
    for kind in ["holdings", "statement"] {
        let (whole, by_month) = (format!("{kind} Oak --at 1279"), format!("{kind} Oak --at 1279 --every month"));
        let [whole, by_month] = [ask(&world, &whole)?, ask(&world, &by_month)?];
        assert_eq!([&whole["unexplained"]["tokens"], &whole["undecoded"]["tokens"]], [1, 1]);
        assert!(by_month["intervals"].as_array().is_some_and(|all| all.len() >= 12), "the marks come months apart");
        if by_month["unexplained"] != whole["unexplained"] || by_month["undecoded"] != whole["undecoded"] {
            faults.push(format!("{kind} by month: {}", by_month["warnings"]));
        }
    }
    let item = ask(&world, &format!("holdings Ash --by-wallet --of-token {} --token-id 2 --at 1000", address(4)))?;
    assert_eq!(item["holdings"].as_array().map(Vec::len), Some(2));
    faults.extend((item["unexplained"]["tokens"] != 1).then(|| format!("an item by wallet: {}", item["warnings"])));
    assert!(faults.is_empty(), "{faults:#?}");

    for kind in ["holdings", "statement"] {
        let whole = ask(&world, &format!("{kind} Oak --at 1279"))?;
        let totals = [("fund", "Oak".into()), ("at", "1279".into()), ("totals", "true".into())];
        let totals = world.client().get(&format!("/v1/{kind}"), &totals).await?.ok()?;
        assert_eq!((&totals["rows"], lines(&totals)), (&json!(2), lines(&whole)));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reconciliation_has_its_own_blocks_marks_whatever_its_node_was_asked_before() -> Result<()> {
    let world = marked().await?;
    let (site, wallet, token) = (&world.turn.site, address(0xa2), address(1));
    let time = ask(&world, "holdings Yew --at 700")?["time"].take();
    let time = time.as_str().unwrap_or_default();
    site.write("rows.csv", &format!("fund,wallet,date,token,amount\nYew,{wallet},{time},{token},5\n"))?;
    site.write("books.csv", &format!("fund,wallet,token,amount\nElm,{wallet},{token},100\n"))?;
    // This reads what the wallet held at block 639, for a question whose bound is later.
    let earlier = ask(&world, "reconcile --transactions rows.csv --unit base --after 639 --at 1000")?;
    assert_eq!(earlier["unexplained"]["tokens"], 1, "{earlier}");
    let reply = ask(&world, "reconcile books.csv --unit base --at 639")?;
    assert_eq!([&reply["matched"], &reply["unexplained"]["tokens"]], [1, 0], "{reply}");
    Ok(())
}
