//! Registers of breaks, by the command line and over HTTP. `archives::breaks` has what they survive.

mod clearing;
mod packages;

use crate::operations::{cli, text, verdict};
use crate::world::{SMALL_CHAIN, Turn, World};
use anyhow::{Context, Result, ensure};
use corvid::token::TRANSFER;
use harness::cluster::Manifest;
use harness::wait::{require, until};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::{collections::HashMap, fs, time::Instant};

pub const OAK: u64 = 0xa << 40;
pub const ELM: u64 = 0xb << 40;
pub const CASH: u64 = 1 << 40;
const GOLD: u64 = 2 << 40;

/// It must stay text in a terminal, a spreadsheet and a page.
const NOTE: &str = "=1+1 <b>In transit</b>\u{1b}[2J\u{202e}";

pub fn address(number: u64) -> String {
    format!("{number:#042x}")
}

/// One user's command line, in a scratch folder.
#[derive(Clone)]
pub struct Desk {
    dir: PathBuf,
    urls: Vec<String>,
    token: String,
}

impl Desk {
    pub fn of_admin(dir: &Path, cluster: &Manifest) -> Self {
        let urls = cluster.nodes.iter().filter(|node| node.has_role("query")).map(|node| node.http.clone()).collect();
        Self { dir: dir.into(), urls, token: cluster.token.clone() }
    }

    pub async fn of_analyst(dir: &Path, cluster: &Manifest, name_and_options: &str) -> Result<Self> {
        let added =
            verdict(cluster, &Vec::from_iter(["users", "add"].into_iter().chain(name_and_options.split(' ')))).await?;
        Ok(Self { token: added["token"].as_str().context("a token")?.into(), ..Self::of_admin(dir, cluster) })
    }

    async fn output(&self, line: &str) -> Result<std::process::Output> {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_ledgerproof"));
        command.current_dir(&self.dir).args(line.split(' ').map(|word| word.replace("NOTE", NOTE)));
        Ok(command.env("LEDGERPROOF_URL", self.urls.join(",")).env("LEDGERPROOF_TOKEN", &self.token).output().await?)
    }

    /// It must end with `status`. Gives its output, or its error if that is 2.
    pub async fn run(&self, status: i32, line: &str) -> Result<String> {
        let output = self.output(line).await?;
        let [printed, said] = [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
        ensure!(output.status.code() == Some(status), "`{line}` ended with {}: {printed:.2000}{said}", output.status);
        Ok(if status == 2 { said } else { printed })
    }

    pub async fn json(&self, status: i32, line: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run(status, &format!("{line} --format json")).await?)?)
    }

    pub async fn is_refused(&self, line: &str, words: &str) -> Result<()> {
        let said = self.run(2, line).await?;
        require(said.contains(words), format!("`{line}`: {said}"))
    }

    async fn list(&self, status: i32, options: &str) -> Result<String> {
        let listed = self.json(status, &format!("breaks list {options}")).await?;
        let fields = ["id", "fund", "kind", "difference", "state", "explained_by", "approved_by"];
        let words = |row: &Value| Vec::from_iter(fields.iter().filter_map(|it| row[it].as_str())).join(" ");
        Ok(Vec::from_iter(listed["breaks"].as_array().context("breaks")?.iter().map(words)).join(", "))
    }

    /// The options that `verify` needs.
    pub async fn keys(&self) -> Result<String> {
        let keys = self.json(0, "keys list").await?;
        Ok(format!("--chain-key {} --cluster-key {}", keys["chain_key"], keys["cluster_keys"][0]).replace('"', ""))
    }

    pub fn verify_in_python(&self, line: &str) -> Result<std::process::Output> {
        let mut command = std::process::Command::new(std::env::var("VERIFIER_PYTHON").unwrap_or("python3".into()));
        command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../verifier/verify.py")).args(line.split(' '));
        Ok(command.current_dir(&self.dir).output()?)
    }

    /// The breaks in a new package of a fund.
    pub async fn package(&self, fund: &str, period: &str) -> Result<String> {
        let out = format!("package-{}", rand::random::<u64>());
        self.run(0, &format!("certify {fund} --period {period} --out {out}/")).await?;
        let Ok(mut table) = csv::Reader::from_path(self.dir.join(out).join("breaks.csv")) else {
            return Ok("none".into());
        };
        let rows: Vec<HashMap<String, String>> = table.deserialize().collect::<Result<_, _>>()?;
        let words = |row: &HashMap<_, String>| ["id", "difference", "state", "note"].map(|it| &*row[it]).join(" ");
        Ok(Vec::from_iter(rows.iter().map(|row| words(row).trim().to_owned())).join(", "))
    }

    /// One attempt at a change, at the `nth` node.
    pub async fn post(&self, nth: usize, path: &str, id: Option<u128>, body: String) -> Result<(u16, Value)> {
        let mut request = reqwest::Client::new().post(format!("{}/v1/{path}", self.urls[nth % self.urls.len()]));
        if let Some(id) = id {
            request = request.header("Change-Id", format!("{id:032x}"));
        }
        let reply = request.bearer_auth(&self.token).body(body).send().await?;
        Ok((reply.status().as_u16(), reply.json().await?))
    }

    /// Saves books of Oak and Elm, whose rows are a fund, a token and an amount.
    async fn save(&self, options: &str, rows: &[(&str, u64, u64)]) -> Result<Value> {
        let rows = String::from_iter(
            rows.iter().map(|(fund, token, amount)| format!("{fund},{},{amount}\n", address(*token))),
        );
        fs::write(self.dir.join("books.csv"), format!("fund,token,amount\n{rows}"))?;
        Ok(self.json(1, &format!("reconcile books.csv --unit base {options}")).await?["saved"].take())
    }
}

/// Oak has 1,000 of `CASH` and 50 of `GOLD`, and Elm 300 of `CASH`. The last node only answers.
pub async fn firm() -> Result<(World, [Desk; 3])> {
    firm_with(&[]).await
}

/// The same with `more` receipts: the block, the token, the wallet and the amount of each.
async fn firm_with(more: &[(u64, u64, u64, u64)]) -> Result<(World, [Desk; 3])> {
    let log = |(block, token, wallet, amount): (u64, u64, u64, u64)| {
        let topics = [corvid::B256::new(TRANSFER).to_string(), format!("{:#066x}", 9), format!("{wallet:#066x}")];
        format!(
            "{}\n",
            json!({"block": block, "address": address(token), "topics": topics, "data": format!("{amount:#066x}")})
        )
    };
    let turn = Turn::take().await?;
    let mut receipts = [&[(50, CASH, OAK, 1000), (60, GOLD, OAK, 50), (70, CASH, ELM, 300)], more].concat();
    receipts.sort_unstable();
    turn.site.write("logs.jsonl", &String::from_iter(receipts.into_iter().map(log)))?;
    let profile = format!("{SMALL_CHAIN}history_days = 365\nextra_events = \"logs.jsonl\"");
    let world = World::in_turn(turn, &profile, &["workers=1", "workers=1", "workers=1", "roles=query"]).await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let (dir, admin) = (&world.turn.site.dir, &world.cluster.manifest);
    let funds =
        world.turn.site.write("own.csv", &format!("fund,wallet\nOak,{}\nElm,{}", address(OAK), address(ELM)))?;
    verdict(admin, &["funds", "import", text(&funds)]).await?;
    verdict(admin, &["period", "close", "Q1", "--at", "1000"]).await?;
    let mut desks = Vec::new();
    for name in ["ann", "bob", "eve --fund Elm"] {
        desks.push(Desk::of_analyst(dir, admin, name).await?);
    }
    desks[0].urls.reverse();
    let desks = desks.try_into().ok().context("three desks")?;
    Ok((world, desks))
}

const BOOKS: [(&str, u64, u64); 3] = [("Elm", CASH, 301), ("Oak", CASH, 900), ("Oak", GOLD, 55)];

#[tokio::test(flavor = "multi_thread")]
async fn breaks_are_saved_explained_approved_reopened_and_cleared() -> Result<()> {
    let (world, [ann, bob, eve]) = firm().await?;
    let (dir, admin) = (&world.turn.site.dir, &world.cluster.manifest);
    assert_eq!(ann.save("--period Q1 --save fy25", &BOOKS).await?["added"], 3);
    let found = "B-1 Elm differs 1 open, B-2 Oak differs -100 open, B-3 Oak differs 5 open";
    assert_eq!(bob.list(1, "fy25 --new").await?, found);

    let advice = Vec::from_iter((0..300_000).map(|_| rand::random::<u8>()));
    fs::write(dir.join("advice.pdf"), &advice)?;
    let place = verdict(
        admin,
        &[
            "sql",
            &format!(
                "select tx_index, event_index from transfers where block = 50 and amount = 1000 and token = '{}'",
                address(CASH)
            ),
        ],
    )
    .await?;
    let event = format!("50/{}/{}", place["rows"][0][0], place["rows"][0][1]);
    bob.is_refused("breaks approve B-2", "no explanation").await?;
    ann.is_refused("breaks explain B-2 --note x --event 50/9999/0", "has no event").await?;
    ann.run(0, &format!("breaks explain B-2 --note NOTE --event {event} --attach advice.pdf")).await?;
    ann.is_refused("breaks approve B-2", "another person").await?;
    bob.is_refused("breaks approve B-2 --if-version 1", "has changed").await?;
    bob.run(0, "breaks approve B-2 --if-version 2").await?;
    bob.run(0, "breaks explain B-3 --note Fees").await?;
    assert_eq!(ann.list(0, "fy25 --open").await?, "B-1 Elm differs 1 open");
    bob.run(0, "breaks fetch B-2 advice.pdf --out fetched.pdf").await?;
    assert!(fs::read(dir.join("fetched.pdf"))? == advice);
    let shown = bob.json(0, "breaks show B-2").await?;
    assert_eq!((&shown["note"], &shown["events"]), (&json!(NOTE), &json!([event])));
    for line in ["breaks show B-2", "breaks list fy25 --format csv"] {
        let printed = bob.run(0, line).await?;
        assert!(printed.contains(r"\u{1b}[2J\u{202e}") && !printed.contains(['\u{1b}', '\u{202e}']), "{printed}");
    }
    assert!(bob.run(0, "breaks list fy25 --format csv").await?.contains("'=1+1"));

    // Limits on funds hold for breaks and their files.
    assert_eq!(eve.list(0, "fy25").await?, "B-1 Elm differs 1 open");
    for line in [
        "show B-2",
        "explain B-2 --note x --if-version 3",
        "approve B-3 --if-version 2",
        "fetch B-2 advice.pdf --out x",
    ] {
        eve.is_refused(&format!("breaks {line}"), "[not_found]").await?;
    }

    // The books still have breaks, whoever has approved them and in whichever order they are.
    ann.save("--period Q1 --save FY25", &[BOOKS[2], BOOKS[0], BOOKS[1]]).await?;
    assert_eq!(ann.list(0, "fy25 --new").await?, "");
    let saved = ann.save("--save fy25", &[("Oak", GOLD, 56), BOOKS[1], ("Elm", CASH, 300)]).await?;
    assert_eq!([&saved["added"], &saved["reopened"], &saved["cleared"]], [0, 1, 1]);
    let now = "B-1 Elm differs 1 cleared, B-2 Oak differs -100 approved ann bob, B-3 Oak differs 6 open";
    assert_eq!(
        (bob.list(0, "fy25").await?, bob.list(1, "fy25 --new").await?),
        (now.into(), "B-3 Oak differs 6 open".into())
    );

    let rows = [format!("Oak,2025-01-02,{},77\n", address(CASH)), format!("Oak,2025-01-02,{},88\n", address(CASH))];
    for (rows, added) in [(rows.concat(), 4), ([&*rows[1], &rows[0]].concat(), 0)] {
        fs::write(dir.join("moves.csv"), format!("fund,date,token,amount\n{rows}"))?;
        let saved = ann.json(1, "reconcile --transactions moves.csv --unit base --period Q1 --save moves").await?;
        assert_eq!([&saved["saved"]["added"], &saved["saved"]["reopened"]], [added, 0], "{saved}");
    }
    let moves = "B-4 Oak unrecorded -1000 open, B-5 Oak not_on_chain 77 open, B-6 Oak not_on_chain 88 open, B-7 Oak unrecorded -50 open";
    assert_eq!(ann.list(0, "moves").await?, moves);
    eve.is_refused("breaks list moves", "[not_found]").await?;
    assert_eq!(eve.json(0, "breaks list").await?["registers"].as_array().map(Vec::len), Some(1));

    let is_logged = async |user: &str, words: &[&str]| {
        let log = cli(admin, &["log", "--user", user]).await?.to_string();
        require(words.iter().all(|it| log.contains(it)), log)
    };
    until("the log", || is_logged("ann", &["save a run", "explain the break B-2", "advice.pdf", "another person"]))
        .await?;
    until("the log", || is_logged("bob", &["approve the break B-2", "/v1/breaks?register", "B-2/files/advice.pdf"]))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_or_bad_request_makes_no_entry() -> Result<()> {
    let (world, [ann, bob, _]) = firm().await?;
    let (save, books) = ("reconcile?unit=base&save=r&period=Q1", format!("fund,token,amount\nElm,{},1", address(CASH)));
    verdict(&world.cluster.manifest, &["holdings", "Elm"]).await?;
    let (explain, note) = ("breaks/B-1/explanation", |note: &str| json!({"note": note}).to_string());
    let changes = [(&ann, save, books.clone()), (&ann, explain, note("first")), (&ann, explain, note("second"))];
    let changes = [&changes[..], &[(&bob, "breaks/B-1/approval", String::new())]].concat();
    let mut replies = Vec::new();
    // Each goes to all nodes at once, and then again after all that followed it.
    for (nth, (desk, path, body)) in changes.iter().enumerate().cycle().take(2 * changes.len()) {
        let attempt = |node| {
            until("a reply", move || async move {
                let (status, reply) = desk.post(node, path, Some(nth as u128), body.clone()).await?;
                require(status == 200, reply.to_string()).map(|()| reply)
            })
        };
        for reply in futures::future::try_join_all((0..4).map(attempt)).await? {
            replies.extend((replies.len() == nth).then(|| reply.clone()));
            assert_eq!(reply, replies[nth]);
        }
    }

    let file = |name: &str, base64: &str| json!({"note": "x", "files": [{"name": name, "base64": base64}]}).to_string();
    for (path, id, body, status, words) in [
        (save, None, books.clone(), 400, "Change-Id"),
        ("reconcile?unit=base&save=a/b", Some(9), books.clone(), 400, "a register's name"),
        ("certificate?unit=base&save=r", Some(9), books, 400, "does not take"),
        (explain, None, note("x"), 400, "Change-Id"),
        (explain, Some(1), note("other"), 400, "another change has had this ID"),
        (explain, Some(9), note(" "), 400, "needs a note"),
        (explain, Some(9), note(&"x".repeat(10_001)), 422, "10000 characters"),
        (explain, Some(9), file("../a", "AAAA"), 400, "no slash"),
        (explain, Some(9), file("a", ""), 400, "is empty"),
        (explain, Some(9), file("a", &"AAAA".repeat((32 << 20) / 3 + 1)), 422, "32 MiB"),
        ("breaks/B-2/explanation", Some(9), note("x"), 404, "no break"),
    ] {
        let (got, reply) = ann.post(0, path, id, body).await?;
        assert!(got == status && reply.to_string().contains(words), "{path}: {got} {reply}");
    }
    let history = ann.json(0, "breaks show B-1").await?["history"].take();
    let steps = Vec::from_iter(history.as_array().context("a history")?.iter().map(|it| &it["step"]));
    assert_eq!(steps, ["found", "explained", "explained", "approved"]);
    assert_eq!(ann.json(0, "breaks list").await?["registers"][0]["runs"], 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_has_the_breaks_that_its_user_may_see_as_they_stand() -> Result<()> {
    let (world, [ann, bob, eve]) = firm().await?;
    let ask = async |desk: &Desk, sql: &str, options: &str| {
        world.turn.site.write("query.sql", sql)?;
        desk.json(0, &format!("sql --file query.sql{options}")).await
    };
    assert_eq!(ask(&ann, "select * from breaks", "").await?["rows"], json!([]));
    ann.save("--period Q1 --save fy25", &BOOKS).await?;
    ann.run(0, "breaks explain B-2 --note NOTE").await?;
    let oak = "select id, token, difference, state, note, explained_by, approved_by, approved_at >= opened_at \
        from breaks where fund = 'Oak' and difference < 0";
    let row = |state, by, is_later| json!([["B-2", address(CASH), "-100", state, NOTE, "ann", by, is_later]]);
    assert_eq!(ask(&bob, oak, "").await?["rows"], row("explained", None, None));
    bob.run(0, "breaks approve B-2").await?;
    ann.save("--save fy25", &[BOOKS[2], ("Oak", CASH, 1000)]).await?;
    assert_eq!(ask(&bob, oak, "").await?["rows"], row("cleared", Some("bob"), Some(true)));
    let answer = ask(&bob, oak, " --period Q1").await?;
    assert_eq!(answer["rows"], row("approved", Some("bob"), Some(true)));
    assert_eq!([&answer["certified"], &answer["final"]], [false, false]);

    let joined = "select distinct id from breaks join transfers using (token) order by id";
    assert_eq!(ask(&eve, joined, " --period Q1").await?["rows"], json!([["B-1"]]));
    assert_eq!(ask(&eve, oak, "").await?["rows"], json!([]));
    world.turn.site.write("own.csv", "mine\n7")?;
    assert_eq!(ask(&ann, "select count(mine) from breaks", " --table breaks=own.csv").await?["rows"], json!([[1]]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_of_other_blocks_clears_no_transaction_that_it_did_not_compare() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    fs::write(
        world.turn.site.dir.join("moves.csv"),
        format!("fund,date,token,amount\nOak,2001-01-02,{},7", address(CASH)),
    )?;
    let save = "reconcile --transactions moves.csv --unit base --save r";
    ann.run(1, &format!("{save} --period Q1")).await?;
    ann.run(0, &format!("{save} --after 100 --at 1000")).await?;
    assert_eq!(ann.package("Oak", "Q1").await?, "B-1 -1000 open, B-2 7 open, B-3 -50 open");
    assert_eq!(ann.list(0, "r --state cleared").await?, "");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restatement_has_its_own_breaks_and_leaves_the_first_periods() -> Result<()> {
    let (world, [ann, bob, _]) = firm().await?;
    let books = [("Oak", CASH, 1300), BOOKS[2]];
    ann.save("--period Q1 --save r", &books).await?;
    ann.run(0, "breaks explain B-2 --note Fees").await?;
    bob.run(0, "breaks approve B-2").await?;
    let funds = format!("fund,wallet\nOak,{}\nOak,{}", address(OAK), address(ELM));
    let (funds, admin) = (world.turn.site.write("more.csv", &funds)?, &world.cluster.manifest);
    verdict(admin, &["funds", "import", text(&funds)]).await?;
    verdict(admin, &["period", "close", "Q1-restated", "--at", "1000"]).await?;
    ann.save("--period Q1-restated --save r", &books).await?;
    assert_eq!(ann.package("Oak", "Q1").await?, "B-1 300 open, B-2 5 approved Fees");
    assert_eq!(ann.package("Oak", "Q1-restated").await?, "B-2 5 open");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nightly_run_and_what_is_said_of_it_leave_a_periods_sign_off() -> Result<()> {
    let (_world, [ann, bob, _]) = firm().await?;
    ann.save("--period Q1 --save r", &BOOKS[1..]).await?;
    ann.run(0, "breaks explain B-1 --note Late").await?;
    bob.run(0, "breaks approve B-1").await?;
    ann.save("--save r", &[("Oak", CASH, 1000), BOOKS[2]]).await?;
    ann.save("--period Q1 --save r", &BOOKS[1..]).await?;
    assert_eq!(ann.package("Oak", "Q1").await?, "B-1 -100 approved Late, B-2 5 open");

    ann.save("--save r", &[("Oak", CASH, 1000), BOOKS[2]]).await?;
    assert!(ann.run(0, "breaks explain B-2 --note Tonight").await?.contains("In the package of Q1, B-2 is open"));
    ann.is_refused("breaks explain B-1 --note x", "It stands in the period Q1").await?;
    bob.is_refused("breaks approve B-2 --period Q1", "no explanation").await?;
    bob.run(0, "breaks explain B-2 --period q1 --note Fees").await?;
    assert_eq!(ann.package("Oak", "Q1").await?, "B-1 -100 approved Late, B-2 5 explained Fees");
    let of_period = "B-1 Oak differs -100 approved ann bob, B-2 Oak differs 5 explained bob";
    assert_eq!(ann.list(0, "r --period Q1").await?, of_period);

    // Another fund's run does not silence this one's monitor.
    ann.save("--save r", &[("Oak", CASH, 1001), BOOKS[2]]).await?;
    ann.save("--save r", &BOOKS[..1]).await?;
    assert_eq!(ann.list(1, "r --new --fund Oak").await?, "B-1 Oak differs 1 open");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_of_comparing_clears_a_break_that_the_books_still_have() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    let (site, [cash, gold, oak]) = (&world.turn.site, [CASH, GOLD, OAK].map(address));
    site.write("tokens.csv", &format!("token,symbol,decimals\n{cash},CASH,0\n{gold},GOLD,0"))?;
    Desk::of_admin(&site.dir, &world.cluster.manifest).run(0, "tokens import tokens.csv").await?;
    verdict(&world.cluster.manifest, &["period", "close", "Q2", "--at", "1000"]).await?;
    site.write("prices.csv", &format!("token,price\n{cash},1\n{gold},1"))?;
    site.write("own.csv", &format!("fund,wallet,token,amount\nOak,{oak},{cash},1009\nOak,{oak},{gold},59"))?;
    let save = "reconcile own.csv --unit base --period Q2 --save r";
    ann.run(1, &format!("{save} --prices prices.csv --threshold 10")).await?;
    assert_eq!(ann.package("Oak", "Q2").await?, "B-1 9 open, B-2 9 open");
    assert!(ann.run(0, "certify Oak --period Q2 --out small/").await?.contains("So the books do not agree."));
    assert!(
        ann.run(0, &format!("{save} --prices prices.csv --threshold 20")).await?.contains("Cleared: 0. Set aside: 2.")
    );
    assert!(ann.run(0, "certify Oak --period Q2 --out aside/").await?.contains("as small or excluded: 2."));
    ann.run(1, &format!("{save} --sum-wallets")).await?;
    assert_eq!(ann.package("Oak", "Q2").await?, "B-1 9 set_aside, B-2 9 set_aside, B-3 9 open, B-4 9 open");

    site.write("other.csv", &format!("fund,token,amount\nOak,{cash},1000\nOak,{gold},50"))?;
    ann.run(0, "certify Oak --books other.csv --unit base --period Q2 --out other.json").await?;
    let warning = "WARNING: breaks.csv has breaks: 2 open, 2 set aside.";
    assert!(ann.run(0, "certify --period Q2 --include other.json --out pack").await?.contains(warning));
    assert!(ann.run(0, &format!("verify pack {}", ann.keys().await?)).await?.contains(warning));
    let page = fs::read_to_string(site.dir.join("pack/index.html"))?;
    for words in [
        "wallet by wallet.",
        "Differences that it set aside: 2.",
        "exactly, by fund.",
        "is of other books",
        "compared the balances of these funds: <bdi class=\"name\">Elm",
        "compared the transactions of these funds",
    ] {
        assert!(page.contains(words), "{words}: {page}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn books_that_leave_out_a_wallet_or_a_hash_clear_no_break_that_it_showed() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    let (site, [cash, gold, oak, elm]) = (&world.turn.site, [CASH, GOLD, OAK, ELM].map(address));
    verdict(&world.cluster.manifest, &["period", "close", "March", "--after", "900", "--at", "1000"]).await?;
    // However they are spelled, these options read the books in one way.
    for (wallet, ignored, status, state) in
        [(&*elm, "A,B", 1, "open"), ("", "A,B", 0, "set_aside"), (&oak, "B,A", 0, "cleared")]
    {
        site.write(
            "own.csv",
            &format!("fund,wallet,token,amount,A,B\nOak,{wallet},{cash},1000,,\nOak,{oak},{gold},50,,"),
        )?;
        let save = format!("reconcile own.csv --unit base --ignore-columns {ignored} --period March --save r");
        let said = ann.run(status, &save).await?;
        assert!(said.contains("for the packages of ") && said.contains("March") && said.contains("Q1"), "{said}");
        assert_eq!(ann.package("Oak", "March").await?, format!("B-1 -1000 {state}, B-2 1000 {state}"));
    }

    let moved = ann.json(0, "statement Elm --movements --at 1000").await?["movements"][0].take();
    let [time, hash] = ["time", "tx_hash"].map(|it| moved[it].as_str().unwrap_or_default());
    for (amounts, hash, status, expected) in [
        (&[300][..], &*format!("{:#066x}", 7), 1, "B-3 -300 open, B-4 300 open"),
        (&[100, 200], "", 0, "B-3 -300 set_aside, B-4 300 set_aside"),
        (&[300], "", 0, "B-3 -300 set_aside, B-4 300 set_aside"),
        (&[300], hash, 0, "B-3 -300 cleared, B-4 300 cleared"),
    ] {
        let rows = String::from_iter(amounts.iter().map(|amount| format!("\nElm,{time},{cash},{amount},{hash}")));
        site.write("moves.csv", &format!("fund,date,token,amount,tx_hash{rows}"))?;
        ann.run(status, "reconcile --transactions moves.csv --unit base --period Q1 --save r").await?;
        assert_eq!(ann.package("Elm", "Q1").await?, expected);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_password_for_sql_adds_no_entry() -> Result<()> {
    let (_world, [ann, bob, _]) = firm().await?;
    ann.save("--save r", &BOOKS).await?;
    ann.run(0, "breaks explain B-1 --note Fees").await?;
    let (_, reply) = bob.post(0, "password", None, String::new()).await?;
    let sql = Desk { token: reply["token"].as_str().context(reply.to_string())?.into(), ..bob };
    sql.run(0, "breaks list r").await?;
    for line in ["breaks approve B-1", "breaks explain B-2 --note x", "reconcile books.csv --unit base --save r"] {
        sql.is_refused(line, "only asks questions").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_by_hash_has_that_hash_whatever_other_files_are_named() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    ann.save("--save r", &BOOKS).await?;
    world.turn.site.write("true.txt", "true")?;
    let explained = ann.json(0, "breaks explain B-1 --note x --attach true.txt").await?;
    let hash = explained["files"][0]["sha256"].as_str().context("a hash")?;
    world.turn.site.write(hash, "false")?;
    world.turn.site.write("copy.txt", "true")?;
    ann.run(0, &format!("breaks explain B-1 --note x --attach true.txt --attach copy.txt --attach {hash}")).await?;
    ann.run(0, &format!("breaks fetch B-1 {hash} --out got")).await?;
    assert_eq!(fs::read_to_string(world.turn.site.dir.join("got"))?, "true");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_save_gives_the_breaks_that_were_saved_whatever_has_changed() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    let (cash, admin) = (address(CASH), &world.cluster.manifest);
    let saves = [
        (1, "reconcile?unit=base&save=r", format!("fund,token,amount\nOak,{cash},1300")),
        (2, "reconcile/transactions?unit=base&save=r", format!("fund,date,token,amount\nOak,2001-01-02,{cash},7")),
    ];
    let save = async |(id, path, books): &(u128, &str, String)| {
        let attempt = || async {
            let (status, mut reply) = ann.post(0, path, Some(*id), books.clone()).await?;
            require(status == 200, reply.to_string())?;
            Ok(["block", "funds_version", "final", "breaks", "saved"].map(|field| reply[field].take()))
        };
        until("a reply", attempt).await
    };
    let first = [save(&saves[0]).await?, save(&saves[1]).await?];
    let funds = world.turn.site.write("more.csv", &format!("fund,wallet\nOak,{}", address(ELM)))?;
    verdict(admin, &["funds", "import", text(&funds)]).await?;
    world.cluster.certified(first[1][0].as_u64().context("a block")? + 1).await?;
    assert_eq!([save(&saves[0]).await?, save(&saves[1]).await?], first);
    Ok(())
}

/// Oak's B-2 is signed off with two files, and its B-3 is open at the period's end, whatever a later run has found.
async fn make_package() -> Result<(World, [Desk; 3], String)> {
    let (world, [ann, bob, eve]) = firm().await?;
    fs::write(world.turn.site.dir.join("advice.pdf"), "advice")?;
    fs::write(world.turn.site.dir.join("reply.json"), "{}")?;
    ann.save("--period Q1 --save fy25", &BOOKS).await?;
    ann.run(0, "breaks explain B-2 --note NOTE --attach advice.pdf --attach reply.json").await?;
    bob.run(0, "breaks approve B-2").await?;
    ann.save("--save fy25", &[BOOKS[1], ("Oak", GOLD, 50)]).await?;
    bob.run(0, "certify Oak --period Q1 --preparer Partner --out pack/").await?;
    let keys = bob.keys().await?;
    Ok((world, [ann, bob, eve], keys))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_lists_its_funds_breaks_with_both_names_and_is_its_makers() -> Result<()> {
    let (world, [ann, _, eve], keys) = make_package().await?;
    let read = |name: &str| fs::read_to_string(world.turn.site.dir.join(name));
    let mut table = csv::Reader::from_path(world.turn.site.dir.join("pack/breaks.csv"))?;
    let rows: Vec<HashMap<String, String>> = table.deserialize().collect::<Result<_, _>>()?;
    let fields = ["id", "difference", "state", "explained_by", "approved_by", "files"];
    let files = "B-2 file 1 advice.pdf, B-2 file 2 reply.json.txt";
    let expected = [["B-2", "-100", "approved", "ann", "bob", files], ["B-3", "5", "open", "", "", ""]];
    assert_eq!(Vec::from_iter(rows.iter().map(|row| fields.map(|it| &*row[it]))), expected);
    assert_eq!(
        (&rows[0]["note"], read("pack/B-2 file 1 advice.pdf")?),
        (&r"'=1+1 <b>In transit</b>\u{1b}[2J\u{202e}".into(), "advice".into())
    );
    let page = read("pack/index.html")?;
    let words = ["&lt;b&gt;In transit", "<bdi>ann</bdi>", "<bdi>bob</bdi><br>", "Open: 1.", "Approved: 1."];
    assert!(words.iter().all(|it| page.contains(it)) && !page.contains("Elm") && !page.contains("Partner"), "{page}");
    assert_eq!(
        serde_json::from_str::<Value>(&read("pack/manifest.json")?)?
            .to_string()
            .matches(r#""prepared_by":"bob""#)
            .count(),
        1
    );

    eve.run(0, "certify --period Q1 --out own").await?;
    assert!(
        read("own/breaks.csv")?.contains("B-1,")
            && !(read("own/breaks.csv")? + &read("own/index.html")?).contains("Oak")
    );
    ann.run(0, &format!("verify pack {keys}")).await?;
    fs::write(world.turn.site.dir.join("pack/breaks.csv"), read("pack/breaks.csv")?.replace("open", "approved"))?;
    ann.run(1, &format!("verify pack {keys}")).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the Python verifier's packages"]
async fn the_python_verifier_checks_a_package_with_breaks() -> Result<()> {
    let (world, [ann, ..], keys) = make_package().await?;
    let verify = || ann.verify_in_python(&format!("pack {keys}")).map(|output| output.status.code());
    assert_eq!(verify()?, Some(0));
    assert!(String::from_utf8(ann.verify_in_python(&format!("pack {keys}"))?.stdout)?.contains("1 approved, 1 open."));
    fs::write(world.turn.site.dir.join("pack/B-2 file 1 advice.pdf"), "other")?;
    assert_eq!(verify()?, Some(1));
    Ok(())
}

/// With `--nocapture` it prints the times.
#[tokio::test(flavor = "multi_thread")]
async fn a_hundred_thousand_breaks_are_saved_and_listed_in_pages() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    let rows = Vec::from_iter((1..100_000).map(|nth| ("Elm", CASH + nth, nth)));
    ann.save("--period Q1", &rows[..1]).await?;
    for (options, added) in [("", Value::Null), (" --save large", 100_000.into()), (" --save large", 0.into())] {
        let began = Instant::now();
        assert_eq!(ann.save(&format!("--period Q1{options}"), &rows).await?["added"], added);
        println!("reconcile{options}: {:?}", began.elapsed());
    }
    ann.run(0, "breaks explain B-100000 --note Last").await?;
    for (state, count) in [("open", 1000), ("open", 1000), ("open", 1000), ("explained", 1)] {
        let (began, query) = (Instant::now(), [("register", "large".into()), ("state", state.into())]);
        let page = world.client().get_unread("/v1/breaks", &query).await?;
        println!("a page of {state} breaks: {:?}", began.elapsed());
        assert_eq!(page.read().ok()?["breaks"].as_array().map(Vec::len), Some(count));
    }
    let listed = ann.run(0, "breaks list large --format csv").await?;
    let ids = listed.lines().skip(1).map(|line| line.split(',').next().unwrap_or_default().to_owned());
    assert!(ids.eq((1..=100_000).map(|nth| format!("B-{nth}"))));
    let counts = "select count(*), count(distinct id), count(note) from breaks";
    assert_eq!(cli(&world.cluster.manifest, &["sql", counts]).await?["rows"], json!([[100_000, 100_000, 1]]));
    Ok(())
}
