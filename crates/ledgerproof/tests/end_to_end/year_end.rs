//! A year-end by the command line, on a few planted events whose figures are known by hand.

use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::{Result, ensure};
use corvid::token::{TRANSFER, TRANSFER_BATCH, TRANSFER_SINGLE};
use harness::wait::until;
use serde_json::{Value, json};
use std::fs;
use std::path::PathBuf;

/// Of the funds Oak, a second fund and none, and someone else's.
const OAK: u64 = 0xa << 40;
const ODD: u64 = 0xb << 40;
const LONE: u64 = 0xc << 40;
const OTHER: u64 = 0xe << 40;

/// Of ERC-20, ERC-721 and ERC-1155, and one of ERC-721 that has the rule `non_fungible`.
const CASH: u64 = 1 << 40;
const DEED: u64 = 2 << 40;
const BOND: u64 = 3 << 40;
const RULED: u64 = 4 << 40;

/// They differ only in what a file's name, a page or a spreadsheet must not take as it is.
const ODD_NAMES: [&str; 5] = ["../a", "..\\a", "<b>a", "=a", "Manifest"];

fn address(number: u64) -> String {
    format!("{number:#042x}")
}

/// A block, a contract, the first topic, the others, and the words of the data.
type Event<'a> = (u64, u64, [u8; 32], &'a [u64], &'a [u64]);

fn logs() -> String {
    let [deposit, name_registered] = [
        "0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c",
        "0x69a150972de7d4391a899fecba93238515198c7410adb039faae835bfee2c549",
    ]
    .map(|topic| topic.parse::<corvid::B256>().unwrap().0);
    let events: [Event; 14] = [
        (50, CASH, TRANSFER, &[OTHER, OAK], &[1_500_000]),
        (60, DEED, TRANSFER, &[0, OAK, 7], &[]),
        (70, CASH, deposit, &[OAK], &[500_000]),
        (150, DEED, TRANSFER, &[0, OAK, 10], &[]),
        (160, BOND, TRANSFER_BATCH, &[OTHER, 0, OAK], &[64, 160, 2, 1, 2, 2, 100, 200]),
        (170, RULED, TRANSFER, &[0, OAK, 1], &[]),
        (171, RULED, TRANSFER, &[0, OAK, 2], &[]),
        (250, DEED, TRANSFER, &[OAK, LONE, 7], &[]),
        (260, BOND, TRANSFER_SINGLE, &[OTHER, OAK, ODD], &[2, 30]),
        (271, CASH, deposit, &[OAK], &[250_000]),
        (280, BOND, TRANSFER_SINGLE, &[OTHER, OTHER, OAK], &[2]),
        (285, DEED, name_registered, &[1, OAK], &[64, 5, 0]),
        (290, CASH, TRANSFER, &[OTHER, LONE], &[4]),
        (400, DEED, TRANSFER, &[OAK, OTHER, 10], &[]),
    ];
    let log = |(block, contract, first, topics, data): (u64, u64, [u8; 32], &[u64], &[u64])| {
        let topics =
            [corvid::B256::new(first).to_string()].into_iter().chain(topics.iter().map(|it| format!("{it:#066x}")));
        let data = Vec::from_iter(data.iter().map(|word| format!("{word:064x}"))).concat();
        json!({"block": block, "address": address(contract), "topics": Vec::from_iter(topics), "data": format!("0x{data}")})
    };
    events.map(|event| format!("{}\n", log(event))).concat()
}

/// A cluster that has closed Q1, which is February and March: about blocks 110 to 315.
struct Firm(World);

impl Firm {
    async fn start() -> Result<Self> {
        let turn = Turn::take().await?;
        turn.site.write("logs.jsonl", &logs())?;
        let profile = format!("{SMALL_CHAIN}history_days = 365\nextra_events = \"logs.jsonl\"");
        let firm = Self(World::in_turn(turn, &profile, THREE_NODES).await?);
        firm.0.cluster.start()?;
        firm.0.cluster.certified(firm.0.chain.history_end()).await?;
        let odd = ODD_NAMES.map(|name| format!("{name},{}\n", address(ODD))).concat();
        firm.import("funds", format!("fund,wallet\nOak,{}\n{odd}", address(OAK))).await?;
        firm.import_tokens("standard").await?;
        firm.ask("period close Q1 --after 2025-01-31Z --at 2025-03-31Z").await?;
        Ok(firm)
    }

    async fn import(&self, list: &str, rows: String) -> Result<Value> {
        cli(&self.0.cluster.manifest, &[list, "import", text(&self.0.turn.site.write("list.csv", &rows)?)]).await
    }

    async fn import_tokens(&self, rule_of_cash: &str) -> Result<Value> {
        let [cash, ruled] = [CASH, RULED].map(address);
        let rows = format!("token,symbol,decimals,rule\n{cash},USDX,6,{rule_of_cash}\n{ruled},ART,0,non_fungible");
        self.import("tokens", rows).await
    }

    async fn ask(&self, line: &str) -> Result<Value> {
        verdict(&self.0.cluster.manifest, &Vec::from_iter(line.split(' '))).await
    }

    /// The fields of each row of a list in the answer, in short.
    async fn rows(&self, line: &str, list: &str, fields: &str) -> Result<String> {
        Ok(in_short(&self.ask(line).await?[list], fields))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.turn.site.dir.join(name)
    }

    /// Runs a command line in the scratch folder. It must end with `status`.
    async fn run(&self, status: i32, line: &str) -> Result<String> {
        let mut command = tokio::process::Command::new(&self.0.turn.site.binary);
        command.current_dir(self.path("")).args(line.split(' ')).env("LEDGERPROOF_URL", self.0.client().url());
        let output = command.env("LEDGERPROOF_TOKEN", &self.0.cluster.manifest.token).output().await?;
        let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(output.status.code() == Some(status), "`{line}` ended with {}: {printed}", output.status);
        Ok(printed)
    }

    async fn verify(&self, status: i32, arguments: &str, expected: &str) -> Result<()> {
        let keys = self.ask("keys list").await?;
        let keys = format!("--chain-key {} --cluster-key {}", keys["chain_key"], keys["cluster_keys"][0]);
        let printed = self.run(status, &format!("verify {arguments} {}", keys.replace('"', ""))).await?;
        ensure!(printed.contains(expected), "{printed}");
        Ok(())
    }
}

fn in_short(rows: &Value, fields: &str) -> String {
    let cell = |value: &Value| match (1..=4).find(|nth| *value == address(nth << 40)) {
        Some(nth) => ["CASH", "DEED", "BOND", "RULED"][nth as usize - 1].into(),
        None => value.to_string().replace('"', ""),
    };
    let row = |row: &Value| Vec::from_iter(fields.split(' ').filter_map(|name| row.get(name)).map(cell)).join(" ");
    Vec::from_iter(rows.as_array().into_iter().flatten().map(row)).join(", ")
}

#[tokio::test(flavor = "multi_thread")]
async fn items_are_in_every_answer_and_what_is_left_over_is_summed_up() -> Result<()> {
    let (firm, held) = (Firm::start().await?, "token token_id amount");
    let at_close = "CASH 1500000, DEED 10 1, BOND 1 100, BOND 2 170, RULED 2";
    assert_eq!(firm.rows("holdings Oak --period Q1", "holdings", held).await?, at_close);
    let lone = format!("holdings --wallet {} --period Q1", address(LONE));
    assert_eq!(firm.rows(&lone, "holdings", held).await?, "CASH 4, DEED 7 1");
    assert_eq!(
        firm.rows("statement Oak --period Q1", "lines", "token token_id opening in out closing").await?,
        "CASH 1500000 0 0 1500000, DEED 7 1 0 1 0, DEED 10 0 1 0 1, BOND 1 0 100 0 100, BOND 2 0 200 30 170, RULED 0 2 0 2"
    );
    for path in ["/v1/holdings", "/v1/holdings/wallets"] {
        let (mut rows, mut query) = (Vec::new(), "fund=Oak&period=Q1".to_owned());
        while !query.is_empty() {
            let page = firm.0.client().get(&format!("{path}?limit=1&{query}"), &[]).await?.ok()?;
            rows.extend(page["holdings"].as_array().into_iter().flatten().cloned());
            query = page["next"].as_str().map(|next| format!("cursor={next}")).unwrap_or_default();
        }
        assert_eq!(in_short(&rows.into(), held), at_close, "{path}");
    }
    let item = format!("--of-token {} --token-id 2", address(BOND));
    let moved = firm.run(0, &format!("statement Oak --period Q1 --movements {item} --format csv")).await?;
    assert_eq!(moved.matches(&format!(",{},", address(BOND))).count(), 2, "{moved}");
    let monthly =
        firm.rows(&format!("holdings Oak --period Q1 --every month {item}"), "holdings", "as_of amount").await?;
    assert_eq!(monthly, "2025-02-28Z 200, 2025-03-31Z 170");
    let sql = "select as_of, closing from statement('Oak', '2025-01-31Z', '2025-03-31Z', 'every month') \
        where token_id = 2 union all select 'Q1', amount from holdings('Oak') where token_id = 10 order by 1";
    let answer = verdict(&firm.0.cluster.manifest, &["sql", sql, "--period=Q1"]).await?;
    assert_eq!(answer["rows"], json!([["2025-02-28Z", "200"], ["2025-03-31Z", "170"], ["Q1", "1"]]));

    let groups =
        firm.rows("unexplained Oak --summary --period Q1", "by_contract", "token event events cause rule").await?;
    assert_eq!(
        groups,
        "CASH Deposit(address,uint256) 2 needs_rule wrapped, DEED name_registered 1 own_event null, \
         BOND TransferSingle(address,address,address,uint256,uint256) 1 malformed null"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_period_stands_and_corrections_show_as_restatements() -> Result<()> {
    let firm = Firm::start().await?;
    let closed = firm.ask("holdings Oak --period Q1").await?;
    assert_eq!(firm.ask("period diff Q1").await?["restatements"], json!([]));
    assert_refused(firm.ask("period close q1 --at 500").await, "[invalid]");
    assert_refused(firm.ask("holdings Oak --period Q1 --at 500").await, "past the period's last");

    firm.import("funds", format!("fund,wallet\nOak,{}\nOak,{}", address(OAK), address(LONE))).await?;
    firm.import_tokens("wrapped").await?;
    assert_eq!(firm.ask("holdings Oak --period Q1").await?, closed);
    let newest = firm.ask("holdings Oak").await?["funds_version"].take();
    assert_refused(firm.ask(&format!("holdings Oak --period Q1 --funds-version {newest}")).await, "its own versions");
    let printed = firm.run(1, "period diff Q1 --format json").await?;
    let diff: Value = serde_json::Deserializer::from_str(&printed).into_iter().next().expect("it prints")?;
    let restated = in_short(&diff["restatements"], "fund token token_id closed restated");
    assert_eq!(restated, "Oak CASH 1500000 2250004, Oak DEED 7 0 1");
    assert_eq!(diff["corrections"].as_array().map(Vec::len), Some(2));

    // An analyst learns nothing of other funds, and closes nothing.
    let added = firm.ask("users add clerk --fund =a").await?;
    let as_clerk = async |line: &str| {
        let token = added["token"].as_str().unwrap_or_default();
        cli_as(&firm.0.cluster.manifest, token, &Vec::from_iter(line.split(' '))).await
    };
    assert!(!as_clerk("period diff Q1").await?.to_string().contains("Oak"));
    let folder = firm.path("own");
    for line in
        ["period close Q2 --at 500", "period diff Q1 Oak", &format!("certify Oak --period Q1 --out {}/", text(&folder))]
    {
        assert_refused(as_clerk(line).await, "[forbidden]");
    }
    as_clerk(&format!("certify --period Q1 --out {}", text(&folder))).await?;
    assert_eq!(fs::read_dir(folder)?.count(), 5, "one certificate, two indexes, the warnings and the manifest");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_is_replayed_whole_and_rejected_if_any_file_is_missing_added_or_changed() -> Result<()> {
    let firm = Firm::start().await?;
    let books = [(DEED, 7, 1), (DEED, 10, 1), (BOND, 1, 100), (BOND, 2, 170)];
    let books = books.map(|(token, id, amount)| format!("Oak,{},{id},{amount}\n", address(token))).concat();
    fs::write(firm.path("books.csv"), format!("fund,token,token_id,amount\n{books}"))?;
    firm.run(0, "certify Oak --books books.csv --unit base --period Q1 --out books.json").await?;
    firm.run(0, "certify --period Q1 --out all --include books.json").await?;
    firm.run(0, &format!("certify --period Q1 --statement --wallet {} --out lone/", address(LONE))).await?;
    let replay = format!("all lone --one-log --replay {}", firm.0.chain.rpc().url());
    firm.verify(0, &replay, "All belong to one append-only log").await?;

    let read = |name: &str| fs::read_to_string(firm.path("all").join(name));
    let funds = firm.0.chain.funds()?.names().len() + 1 + ODD_NAMES.len();
    assert_eq!(fs::read_dir(firm.path("all"))?.count(), funds + 5);
    assert!(read("index.html")?.contains("&lt;b&gt;a") && !read("index.html")?.contains("<b>a"));
    assert!(read("index.csv")?.contains(",USDX,1.5") && !read("index.csv")?.contains("\n=a"));

    firm.run(0, "certify Oak --at 200 --out early.json").await?;
    firm.run(2, "certify --period Q1 --out none --include early.json").await?;
    firm.run(2, "certify =a --period Q1 --out none --include books.json").await?;
    assert!(!firm.path("none").exists());

    let (first, page) = (firm.path("all/fund-0001.json"), read("index.html")?);
    fs::write(firm.path("all/index.html"), page.replace("170", "171"))?;
    firm.verify(1, "all", "index.html: it is not the file that the manifest lists").await?;
    fs::write(firm.path("all/index.html"), page)?;
    fs::copy(firm.path("early.json"), &first)?;
    firm.verify(1, "all", "fund-0001.json: it is not the file that the manifest lists").await?;
    fs::copy(&first, firm.path("all/more.json"))?;
    firm.verify(1, "all", "\"more.json\" is not in the manifest").await?;
    fs::remove_file(first)?;
    firm.verify(1, "all", "\"fund-0001.json\" is missing").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_close_and_a_comparison_have_the_abi_that_was_just_added() -> Result<()> {
    let firm = Firm::start().await?;
    for (nth, line) in ["period close Q2 --at 500", "period diff Q1"].into_iter().enumerate() {
        let abi = json!([{"type": "event", "name": format!("Noted{nth}"), "anonymous": false, "inputs": []}]);
        let file = firm.0.turn.site.write(&format!("noted{nth}.json"), &abi.to_string())?;
        let added = firm.ask(&format!("abi add {}", text(&file))).await?["decoder_version"].take();
        assert!(added.is_u64());
        assert_eq!(firm.ask(line).await?["decoder_version"], added, "{line}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn corrected_decimals_restate_a_balance() -> Result<()> {
    let firm = Firm::start().await?;
    firm.import("tokens", format!("token,symbol,decimals\n{},USDX,18", address(CASH))).await?;
    let printed = firm.run(1, "period diff Q1 --format csv").await?;
    assert!(printed.contains(",USDX,closing,1500000,1500000,0,-1.4999999999985,1.5,0.0000000000015"), "{printed}");
    assert!(printed.contains("Restated figures: 1."), "{printed}");
    firm.run(0, "period diff Q1 =a").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_goes_on_under_its_own_period_and_no_other() -> Result<()> {
    let firm = Firm::start().await?;
    firm.ask("period close Longer --after 2025-01-31Z --at 500").await?;
    firm.ask("period close Later --after 155 --at 2025-03-31Z").await?;
    let lists = [
        ("movements", true),
        ("statement", true),
        ("holdings", false),
        ("holdings/wallets", false),
        ("unexplained", false),
    ];
    for (list, starts_with_period) in lists {
        let page =
            async |query: String| firm.0.client().get(&format!("/v1/{list}?fund=Oak&limit=1&{query}"), &[]).await;
        let first = until("the first page", async || page("period=Q1".into()).await?.ok()).await?;
        assert!(starts_with_period || first["narrowed"].is_null(), "{first}");
        let cursor = first["next"].as_str().expect("it has another page");
        let alone = page(format!("cursor={cursor}")).await?.ok()?;
        assert_eq!(page(format!("period=Q1&cursor={cursor}")).await?.ok()?, alone, "{list}");
        assert_eq!(page(format!("period=Longer&cursor={cursor}")).await?.error_code(), "invalid", "{list}");
        assert_eq!(page(format!("period=Later&cursor={cursor}")).await?.ok().is_err(), starts_with_period, "{list}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_takes_no_certificate_that_starts_or_is_cut_off_elsewhere() -> Result<()> {
    let firm = Firm::start().await?;
    firm.ask("period close March --after 2025-02-28Z --at 2025-03-31Z").await?;
    fs::write(firm.path("ledger.csv"), format!("fund,date,token,amount\nOak,2025-02-10,{},1", address(CASH)))?;
    let log_size = firm.ask("period list").await?["periods"][0]["log_size"].take();
    let matching = "--transactions ledger.csv --unit base";
    for (nth, (kind, bounds, status)) in [
        (matching, "Q1", 0),
        ("--statement", "Q1", 0),
        (matching, "March", 2),
        ("--statement", "March", 2),
        (matching, "Q1 --after 200", 2),
        (matching, "Q1 --after 2025-02-01T00:00Z", 2),
        (matching, "Q1 --at 2025-03-31T23:59:59Z", 2),
    ]
    .into_iter()
    .enumerate()
    {
        firm.run(0, &format!("certify Oak {kind} --period {bounds} --log-size {log_size} --out {nth}.json")).await?;
        let printed = firm.run(status, &format!("certify Oak --period Q1 --include {nth}.json --out {nth}/")).await?;
        assert_eq!(printed.contains("not a certificate of the period Q1"), status == 2, "{printed}");
    }
    Ok(())
}
