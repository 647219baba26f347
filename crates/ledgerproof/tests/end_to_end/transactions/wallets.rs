//! Books that name wallets, negative balances, the threshold's proportion and netting, from the file to a replay.

use super::planted::event;
use crate::operations::{assert_refused, cli, text};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use harness::oracle::TRANSFER_TOPIC;
use serde_json::{Value, json};

const CASH: &str = "0x0606060606060606060606060606060606060606";
const ART: &str = "0x0707070707070707070707070707070707070707";
const FAKE: &str = "0x0808080808080808080808080808080808080808";

/// Oak always owns the first two. The third is Oak's from block 200 until 300, and the fourth nobody's.
const A: u64 = 0xa000;
const B: u64 = 0xb000;
const C: u64 = 0xc000;
const X: u64 = 0xe000;

/// Elm's, with its two days on which 1,000 came and 50 went.
const E: u64 = 0xd000;

/// Yew's two, of which the first is overdrawn.
const Y: u64 = 0xf000;
const Z: u64 = 0xf100;

const PRICES: &str = "--prices=DIR/prices.csv";

struct Desk(World);

/// The wallet of a row that names none.
const NONE: u64 = 1;

fn address(wallet: u64) -> String {
    if wallet == NONE { String::new() } else { format!("0x{wallet:040x}") }
}

impl Desk {
    async fn open() -> Result<Self> {
        let of_oak = [(100, [X, A], 9000), (100, [X, C], 70), (160, [A, B], 2500), (170, [B, B], 5), (250, [C, X], 20)];
        let of_elm = [(180, [X, E], 1000), (180, [E, X], 50), (280, [X, E], 1000), (280, [E, X], 50)];
        let cash = of_oak.into_iter().chain(of_elm).chain([(100, [X, Z], 500), (160, [Y, X], 3)]);
        let mut events =
            String::from_iter(cash.map(|(block, parties, whole)| event(block, CASH, parties, whole * 100)));
        events += &(event(160, FAKE, [Y, X], 1) + &event(160, FAKE, [0, X], 1));
        let topics = [X, B, 7].map(|word| format!("0x{word:064x}"));
        events += &json!({"block": 100, "address": ART, "topics": [TRANSFER_TOPIC, topics[0], topics[1], topics[2]]})
            .to_string();
        let turn = Turn::take().await?;
        turn.site.write("logs.jsonl", &events)?;
        let profile = format!("{SMALL_CHAIN}history_days = 365\nextra_events = \"logs.jsonl\"");
        let world = World::in_turn(turn, &profile, THREE_NODES).await?;
        world.cluster.start()?;
        world.cluster.certified(world.chain.history_end()).await?;
        let holds = [
            ("Oak", A, ","),
            ("Oak", B, ","),
            ("Oak", C, "200,300"),
            ("Elm", E, ","),
            ("Yew", Y, ","),
            ("Yew", Z, ","),
        ];
        let holds = String::from_iter(holds.map(|(fund, wallet, span)| format!("\n{fund},{},{span}", address(wallet))));
        let tokens = format!("token,symbol,decimals\n{CASH},CASH,2\n{ART},ART,0\n{FAKE},FAKE,2");
        let site = &world.turn.site;
        for (list, rows) in [("funds", format!("fund,wallet,from_block,to_block{holds}")), ("tokens", tokens)] {
            cli(&world.cluster.manifest, &[list, "import", text(&site.write("list.csv", &rows)?)]).await?;
        }
        site.write("prices.csv", "token,price\nCASH,2\nFAKE,2")?;
        site.write("spam.csv", &format!("token\n{FAKE}"))?;
        Ok(Self(world))
    }

    async fn run(&self, line: &str) -> Result<Value> {
        let words =
            line.split_whitespace().map(|word| word.replace("DIR", text(&self.0.turn.site.dir))).collect::<Vec<_>>();
        cli(&self.0.cluster.manifest, &Vec::from_iter(words.iter().map(String::as_str))).await
    }

    /// Certifies a reconciliation and replays it. Gives its answer, once `reconcile` has the same verdict.
    async fn certify(&self, kind: &str, books: &str, options: &str) -> Result<Value> {
        let site = &self.0.turn.site;
        site.write("books.csv", books)?;
        let terms = format!("--at=450 --unit=tokens {options} {kind} DIR/books.csv");
        let made = self.run(&format!("certify --out=DIR/out.json {terms}")).await?;
        let (keys, url) = (self.0.client().get("/v1/keys", &[]).await?.ok()?, self.0.chain.rpc().url());
        let [chain, cluster] =
            [&keys["chain_key"], &keys["cluster_keys"][0]].map(|key| key.as_str().unwrap_or_default());
        self.run(&format!("verify DIR/out.json --chain-key={chain} --cluster-key={cluster} --replay={url}")).await?;
        let agrees = self.run(&format!("reconcile {}", terms.replace("--books", ""))).await.is_ok();
        assert_eq!(agrees, made.to_string().contains("(breaks: 0)"), "{made}");
        let document: Value = serde_json::from_slice(&std::fs::read(site.dir.join("out.json"))?)?;
        Ok(document["report"]["answer"].as_object().and_then(|it| it.values().next()).cloned().unwrap_or_default())
    }

    /// Each row has a wallet, and its token, ID and amount.
    async fn balances(&self, fund: &str, rows: &[(u64, &str)], options: &str) -> Result<Value> {
        let rows = String::from_iter(rows.iter().map(|&(wallet, rest)| format!("\n{fund};{};{rest}", address(wallet))));
        self.certify("--books", &format!("fund;wallet;token;token_id;amount{rows}"), options).await
    }

    /// Each row has the block of its date, a wallet and an amount of `CASH`.
    async fn transactions(&self, fund: &str, rows: &[(u64, u64, i64)], options: &str) -> Result<Value> {
        let mut books = "fund;date;wallet;token;amount".to_owned();
        for &(block, wallet, amount) in rows {
            let day =
                self.0.client().rows(&format!("select time::date::text from blocks where block = {block}")).await?;
            books += &format!("\n{fund};{};{};CASH;{amount}", day[0][0].as_str().unwrap_or_default(), address(wallet));
        }
        self.certify("--after=150 --transactions", &books, options).await
    }
}

/// Each difference's kind, its wallet's last digits, its size and its class.
fn differences(answer: &Value) -> String {
    let words = |row: &Value| {
        let [kind, wallet, size, class] = ["kind", "wallet", "difference", "class"].map(|it| row[it].as_str());
        Vec::from_iter([kind, wallet.map(|it| &it[38..]), size, class].into_iter().flatten()).join(" ")
    };
    Vec::from_iter(answer["rows"].as_array().into_iter().flatten().map(words)).join("; ")
}

#[tokio::test(flavor = "multi_thread")]
async fn balances_are_compared_by_wallet_unless_their_sums_are_asked_for() -> Result<()> {
    let desk = Desk::open().await?;
    let (a, b, art) = ((A, "CASH;;6500"), (B, "CASH;;2500"), (B, "ART;7;1"));
    let right = desk.balances("Oak", &[a, b, art, (A, "FAKE;;0")], "").await?;
    assert_eq!(
        (differences(&right), &right["matched"], &right["named_wallets"]),
        ("".into(), &json!(4), &json!({"funds": ["Oak"]}))
    );
    for (rows, expected, of_sums) in [
        (&[(A, "CASH;;9000"), art][..], "differs a000 250000; only_on_chain b000 -250000", ""),
        (&[(A, "CASH;;2500"), (B, "CASH;;6500"), art], "differs a000 -400000; differs b000 400000", ""),
        (&[a, b, (A, "ART;7;1")], "only_in_books a000 1; only_on_chain b000 -1", ""),
        (&[a], "only_on_chain b000 -250000; only_on_chain b000 -1", "differs -250000; only_on_chain -1"),
        (&[(NONE, "CASH;;9001"), art], "differs 100", "differs 100"),
        (
            &[a, (C, "CASH;;2500"), art],
            "only_on_chain b000 -250000; wallet_not_owned c000 250000",
            "differs -250000; wallet_not_owned c000 250000",
        ),
    ] {
        assert_eq!(differences(&desk.balances("Oak", rows, "").await?), expected);
        let summed = desk.balances("Oak", rows, "--sum-wallets").await?;
        assert_eq!((differences(&summed), &summed["named_wallets"]["summed"]), (of_sums.into(), &json!(true)));
    }
    // No wallet's rounding covers another's, and misplaced amounts do not offset one another.
    let shifted = [(A, "CASH;;6499"), (B, "CASH;;2501"), art];
    let rounded = desk.balances("Oak", &shifted, "--places=0").await?;
    assert_eq!(differences(&rounded), "differs a000 -100 unpriced; differs b000 100 unpriced");
    desk.balances("Oak", &shifted, &format!("{PRICES} --threshold=3")).await?;
    let reconciled = desk.run(&format!("reconcile DIR/books.csv --at=450 --unit=tokens {PRICES} --threshold=3")).await;
    assert_refused(reconciled, "they are worth 4.00. So the books do not agree");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_are_matched_by_wallet_unless_their_sums_are_asked_for() -> Result<()> {
    let desk = Desk::open().await?;
    let (internal, of_c) = ([(160, A, -2500), (160, B, 2500)], [(200, C, 70), (250, C, -20), (300, C, -50)]);
    let right = desk.transactions("Oak", &[&internal[..], &of_c].concat(), "").await?;
    assert_eq!((differences(&right), &right["counts"]["matched"]), ("".into(), &json!(5)));
    let misplaced = [internal[0], internal[1], of_c[0], (250, A, -20), of_c[2]];
    let foreign = [of_c[0], (250, X, -20), of_c[2]];
    for (rows, expected, of_sums) in [
        (&of_c[..], "unrecorded a000 250000; unrecorded b000 -250000", ""),
        (&misplaced, "not_on_chain a000 -2000; unrecorded c000 2000", ""),
    ] {
        assert_eq!(differences(&desk.transactions("Oak", rows, "").await?), expected);
        assert_eq!(differences(&desk.transactions("Oak", rows, "--sum-wallets").await?), of_sums);
    }
    let policy = format!("--sum-wallets {PRICES} --threshold=100 --accept-threshold");
    let summed = desk.transactions("Oak", &foreign, &policy).await?;
    assert_eq!(differences(&summed), "unrecorded 2000 immaterial; not_on_chain e000 -2000 material");
    let bridges = desk.transactions("Oak", &misplaced, "").await?["bridges"].take();
    assert_eq!([&bridges[0]["opening"], &bridges[0]["chain"], &bridges[1]["chain"]], ["900000", "650000", "0"]);
    let unnamed = desk.transactions("Oak", &[of_c[0], (250, NONE, -20)], "").await;
    assert_refused(unnamed, "line 3: this row names no wallet");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_exclusion_sets_aside_a_difference_in_a_negative_balance() -> Result<()> {
    let (desk, policy) = (Desk::open().await?, format!("--places=0 {PRICES} --threshold=50 --accept-threshold"));
    let (by_wallet, sum) = ([(Z, "CASH;;500")], [(NONE, "CASH;;500")]);
    let answer = desk.balances("Yew", &by_wallet, &policy).await?;
    assert_eq!(differences(&answer), "only_on_chain f000 300 material; only_on_chain f000 1 material");
    assert_eq!(
        differences(&desk.balances("Yew", &sum, &policy).await?),
        "differs 300 material; only_on_chain 1 material"
    );
    let excluded = desk.balances("Yew", &sum, &format!("{policy} --exclude=DIR/spam.csv")).await?;
    assert_eq!(differences(&excluded), "differs 300 material; only_on_chain 1 excluded");
    let matched = desk.transactions("Yew", &[(160, Z, 0)], &policy.replace("--places=0", "")).await?;
    assert_eq!(differences(&matched), "unrecorded f000 300 material; unrecorded f000 1 material");
    assert_eq!([&matched["rows"][0]["negative"], &matched["bridges"][0]["negative"]], [true, true]);

    // Books that have the negative balances agree, with a warning.
    desk.balances("Yew", &[(Z, "CASH;;500"), (Y, "CASH;;-3"), (Y, "FAKE;;-0.01")], "").await?;
    assert_eq!(desk.run("reconcile DIR/books.csv --at=450 --unit=tokens").await?["negative_balances"], 2);

    desk.0.turn.site.write("list.csv", &format!("fund,wallet\nMint,{}", address(0)))?;
    desk.run("funds import DIR/list.csv").await?;
    for wallet in [0, NONE] {
        let minted = desk.balances("Mint", &[(wallet, "FAKE;;-1")], &policy).await?;
        let own = minted["rows"].as_array().into_iter().flatten().find(|row| row["token"] == FAKE);
        assert_eq!(own.map(|row| &row["class"]), Some(&json!("immaterial")));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_threshold_above_a_tenth_of_the_value_compared_and_a_days_net_amount_need_consent() -> Result<()> {
    let desk = Desk::open().await?;
    let (net, policy) = ([(180, NONE, 950), (280, NONE, 950)], |threshold| format!("{PRICES} --threshold={threshold}"));
    assert_refused(desk.transactions("Elm", &net, "").await, "line 2: this row matches only as the net amount");
    assert_eq!(desk.transactions("Elm", &net, "--netting=day").await?["counts"]["netted"], 2);

    // Elm holds 1,900, of 2,100 that came and went.
    let short = [(NONE, "CASH;;1899")];
    assert_eq!(desk.balances("Elm", &short, &policy("380")).await?["materiality"]["compared_value"], "3800");
    assert_refused(desk.balances("Elm", &short, &policy("380.01")).await, "is worth 3800.00. The threshold is 380.01.");
    let reconciled = desk.run(&format!("reconcile DIR/books.csv --at=450 --unit=tokens {}", policy("381"))).await;
    assert_refused(reconciled, "(--accept-threshold)");
    let accepted = desk.balances("Elm", &short, &policy("381 --accept-threshold")).await?;
    assert_eq!(accepted["materiality"]["policy"]["accept_threshold"], true);
    assert_eq!(
        desk.transactions("Elm", &net, &policy("420 --netting=day")).await?["materiality"]["compared_value"],
        "4200"
    );
    assert_refused(desk.transactions("Elm", &net, &policy("421 --netting=day")).await, "(--accept-threshold)");
    Ok(())
}
