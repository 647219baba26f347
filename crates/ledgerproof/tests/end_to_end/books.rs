//! Files mean the same on every path that takes one.

use crate::operations::{assert_refused, cli, text};
use crate::world::{SMALL_CHAIN, THREE_NODES, Turn, World};
use anyhow::Result;
use harness::oracle::TRANSFER_TOPIC;
use serde_json::{Value, json};

const CASH: &str = "0x0606060606060606060606060606060606060606";
const WALLET: &str = "0xa3a3a3a3a3a3a3a3a3a3a3a3a3a3a3a3a3a3a3a3";

/// The fund `Oak I` gets 2,500 whole `CASH`, of 6 decimals, in block 100.
async fn oak() -> Result<World> {
    let turn = Turn::take().await?;
    let word = |hex: &str| format!("0x{hex:0>64}");
    let topics = [TRANSFER_TOPIC.to_owned(), word("0"), word(&WALLET[2..])];
    let mint = json!({"block": 100, "address": CASH, "topics": topics, "data": word("9502f900")});
    turn.site.write("logs.jsonl", &format!("{mint}\n"))?;
    let world = World::in_turn(turn, &format!("{SMALL_CHAIN}extra_events = \"logs.jsonl\""), THREE_NODES).await?;
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let lists = [
        ("funds", format!("fund,wallet,Closed\nOak I,{WALLET},50"), "closed"),
        ("tokens", format!("token,symbol,decimals,Name\n{CASH},CASH,6,Cash"), "name"),
    ];
    for (list, rows, column) in lists {
        let (admin, file) = (&world.cluster.manifest, world.turn.site.write("list.csv", &rows)?);
        assert_refused(cli(admin, &[list, "import", text(&file)]).await, "unknown columns");
        cli(admin, &[list, "import", text(&file), "--ignore-columns", column]).await?;
    }
    Ok(world)
}

/// Sends `books` to `reconcile`, `certify` and `sql`, and gives the block of each answer that found no break.
async fn on_every_path(world: &World, books: &[u8], options: &[&str]) -> Result<[Result<Value>; 3]> {
    named_on_every_path(world, ("books", books), options).await
}

async fn named_on_every_path(
    world: &World,
    (name, books): (&str, &[u8]),
    options: &[&str],
) -> Result<[Result<Value>; 3]> {
    let (file, certificate) = (world.turn.site.dir.join(name), world.turn.site.dir.join("certificate.json"));
    std::fs::write(&file, books)?;
    let run = async |command: &[&str]| cli(&world.cluster.manifest, &[command, &[text(&file)], options].concat()).await;
    let reconciled = run(&["reconcile"]).await.map(|reply| reply["block"].clone());
    let certified = run(&["certify", "--out", text(&certificate), "--books"]).await.and_then(|_| {
        let document = evidence::Document::parse(&std::fs::read(&certificate)?)?;
        let signed = evidence::verify(&std::fs::read(&certificate)?, &document.own_keys())?;
        let evidence::Claim::Certificate(bound, report) = signed.claim() else { panic!("it is no certificate") };
        assert!(matches!(&report.answer, evidence::Answer::Reconciliation { rows, .. } if rows.is_empty()));
        Ok(json!(bound.block))
    });
    let query = "select count(*) from books b join holdings('Oak I') h on b.token = h.token and b.amount = h.amount \
        where b.fund = 'Oak I'";
    let joined = run(&["sql", query, "--books"]).await;
    Ok([
        reconciled,
        certified,
        joined.map(|reply| if reply["rows"] == json!([[1]]) { reply["block"].clone() } else { reply }),
    ])
}

#[tokio::test(flavor = "multi_thread")]
async fn books_are_read_alike_by_reconcile_certify_and_sql() -> Result<()> {
    let world = oak().await?;
    let headed = |heading: &str, as_of: &str| {
        format!("fund,token,amount,{heading}\nOak I,CASH,\"2500000000\",{as_of}").into_bytes()
    };
    let dated = |as_of: &str| headed("as_of", as_of);
    let day = "select time::date - date '1899-12-30', replace(time::date::text, '-', '') from blocks where block = 200";
    let (serial, digits): (u64, String) = serde_json::from_value(world.client().rows(day).await?[0].take())?;
    let moment = "select to_char(time + interval '1 hour', 'YYYY-MM-DD HH24:MI:SS.MS') from blocks where block = 200";
    let local: String = serde_json::from_value(world.client().rows(moment).await?[0][0].take())?;
    let titled = format!("Quarter end\n\nAs of block 60\nfund,token,amount\nOak I,{CASH},2500000000");
    let title = ["--ignore-text", "Quarter end|As of block 60"];
    let of_cash = |amount: &str| format!("fund,token,amount\nOak I,{CASH},{amount}").into_bytes();
    let noted = "\u{feff}Fund Name\tSymbol\tBalance\tNote\nOak\u{a0}I\tCASH\t2.500,00\tx\nTotal\t\t2.500";
    let noted: Vec<u8> = noted.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (books, options) in [
        (&dated("200"), &[][..]),
        (&dated("200"), &["--at", "200"]),
        (&headed("As Of Date", "200"), &["--at", "200"]),
        (&headed("As Of Block", "200"), &[]),
        (&dated("last year"), &["--at", "200", "--ignore-columns", "as_of"]),
        (&headed("As Of Date", &local), &["--at", &format!("{local}+01:00")]),
        (&titled.clone().into(), &["--at", "200", title[0], title[1]]),
        (&of_cash("2500"), &["--at", "200", "--unit", "tokens"]),
        (&noted, &["--at", "200", "--unit", "tokens", "--ignore-columns", "note"]),
    ] {
        for block in on_every_path(&world, books, options).await? {
            assert_eq!(block?, 200, "{options:?}");
        }
    }
    for (books, options, cause) in [
        (&dated("200"), &["--at", "300"][..], "but block 300 was asked for"),
        (&dated("2026-12-31"), &[], "with its zone"),
        (&dated(&local[..10]), &["--at", &format!("{local}+01:00")], "the books' as_of is"),
        (&dated("2025-03-31"), &["--at", "2025-03-30Z"], "with its zone"),
        (&titled.clone().into(), &[], "line 3: \"As of block 60\" is not read"),
        (&b"fund,token,amount,as_of\nOak I,CASH,2,500".into(), &[], "line 2: amount 2,500 may be one number"),
        (&dated("99999999"), &[], "[past_watermark]"),
        (&headed("As Of Date", "200"), &[], "may be a date"),
        (&dated(&serial.to_string()), &[], "may be a date"),
        (&dated(&digits), &[], "may be a date"),
        (&headed("As Of Block", &digits), &[], "[past_watermark]"),
        (&of_cash("2500"), &[], "if they are whole tokens"),
        (&of_cash("2500.00"), &[], "--unit tokens"),
        (&of_cash("2500000000\nTotal,CASH,2500000000"), &[], "no fund named \"Total\""),
        (&of_cash("2500000000\nOak 1,CASH,5"), &[], "no fund named \"Oak 1\""),
        (&noted, &["--unit", "tokens"], "--ignore-columns \"Note\""),
    ] {
        on_every_path(&world, books, options).await?.into_iter().for_each(|answer| assert_refused(answer, cause));
    }

    let (admin, other) = (&world.cluster.manifest, &world.chain.funds()?.names()[0]);
    let (books, out) = (world.turn.site.dir.join("books"), world.turn.site.dir.join("certificate.json"));
    std::fs::write(&books, of_cash("2500"))?;
    assert_refused(cli(admin, &["reconcile", text(&books), "--unit", "base"]).await, "Breaks: 1.");
    assert_refused(cli(admin, &["reconcile", text(&books), "--fund", other]).await, "no row of the fund");
    let (titled, list) = (world.turn.site.write("titled.csv", &titled)?, format!("a\n\nb\nfund,wallet\nElm,{WALLET}"));
    let list = world.turn.site.write("titled-list.csv", &list)?;
    for command in [
        &["reconcile", text(&titled)][..],
        &["certify", "--out", text(&out), "--books", text(&titled)],
        &["sql", "select * from books", "--books", text(&titled)],
        &["funds", "import", text(&list)],
    ] {
        let mut product = std::process::Command::new(&world.turn.site.binary);
        let output = product
            .args(command)
            .args(title)
            .args(["--url", world.client().url(), "--token", &admin.token])
            .output()?;
        let notes = String::from_utf8(output.stderr)?;
        assert!(output.status.success() && notes.contains("were not read: 1, 3"), "{command:?}: {notes}");
    }
    let certify = ["certify", other, "--books", text(&books), "--out", text(&out)];
    assert_refused(cli(admin, &certify).await, "no row of the fund");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_only_the_chain_shows_to_read_two_ways_is_refused() -> Result<()> {
    let world = oak().await?;
    let admin = &world.cluster.manifest;
    let import = async |blocks: &str| {
        let list = format!("fund,wallet,from_block,to_block\nElm,{WALLET},{blocks}");
        cli(admin, &["funds", "import", text(&world.turn.site.write("list.csv", &list)?)]).await
    };
    assert_refused(import("1,100").await, "line 2: from_block 1,100 may be one number");
    import("900,950").await?;

    let at = (world.chain.history_end() - 1).to_string();
    let largest = "select fund, token, amount from fund_balances(null) order by 3 desc limit 1";
    let whale = cli(admin, &["sql", largest, "--at", &at]).await?["rows"].take();
    let [fund, token, amount]: [String; 3] = serde_json::from_value(whale[0].clone())?;
    let cut = format!("fund,token,amount\n{fund},{token},{:0<1$}", &amount[..15], amount.len());
    for answer in on_every_path(&world, cut.as_bytes(), &["--at", &at, "--unit", "base"]).await? {
        assert_refused(answer, "may have saved the others as zeros");
    }
    let file = world.turn.site.write("cut.csv", &cut)?;
    assert_refused(cli(admin, &["reconcile", text(&file), "--at", &at, "--exact-digits"]).await, "Breaks: ");
    cli(admin, &["sql", "select * from books", "--books", text(&file), "--at", &at, "--exact-digits"]).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_filters_and_sql_agree_with_whole_answers() -> Result<()> {
    let world = oak().await?;
    let (admin, client, at) = (&world.cluster.manifest, &world.cluster.clients[0], world.chain.history_end() - 1);
    let sql = async |query: &str| {
        Ok::<_, anyhow::Error>(cli(admin, &["sql", query, "--at", &at.to_string()]).await?["rows"].take())
    };
    let largest = sql("select fund from fund_balances(null) group by 1 order by count(*) desc, 1 limit 1").await?;
    let fund = largest[0][0].as_str().unwrap_or_default();
    let asked = [("fund", fund.to_owned()), ("at", at.to_string())];
    let whole = client.get("/v1/holdings", &asked).await?.ok()?["holdings"].take();
    let rows = whole.as_array().cloned().unwrap_or_default();
    let (mut paged, mut next) = (Vec::new(), Some(asked.to_vec()));
    while let Some(mut query) = next {
        query.push(("limit", rows.len().div_ceil(3).to_string()));
        let page = client.get("/v1/holdings", &query).await?.ok()?;
        paged.extend(page["holdings"].as_array().cloned().unwrap_or_default());
        next = page["next"].as_str().map(|cursor| vec![("cursor", cursor.to_owned())]);
    }
    assert!(rows.len() > 3 && paged == rows);
    let token = rows[2]["token"].as_str().unwrap_or_default();
    let one = cli(admin, &["holdings", fund, "--of-token", token, "--at", &at.to_string()]).await?;
    assert_eq!(one["holdings"], Value::from_iter(rows.iter().filter(|row| row["token"] == token).cloned()));

    let expected: Value = rows
        .iter()
        .map(|row| json!([row["token"], row["token_id"], row["amount"], row["undecoded"] == true]))
        .collect();
    for table in [
        format!("holdings('{fund}')"),
        format!("fund_balances('{fund}', 300, {at}) where block > 300"),
        format!(
            "(select token, token_id, closing as amount, undecoded from statement('{fund}', 300)) s where amount <> 0"
        ),
        format!(
            "(select token, token_id, sum(amount) as amount, bool_or(undecoded) as undecoded \
             from wallet_balances('{fund}') group by 1, 2) s where amount <> 0"
        ),
    ] {
        assert_eq!(
            sql(&format!("select token, token_id, amount, undecoded from {table} order by 1, 2 nulls first")).await?,
            expected,
            "{table}"
        );
    }
    let moved = format!(
        "select m.kind, m.balance from movements('{WALLET}') m join transfers t using (block, tx_index, event_index) \
         where t.amount = m.amount and t.block_time = m.block_time"
    );
    assert_eq!(sql(&moved).await?, json!([["in", "2500000000"]]));
    assert_refused(sql("select * from movements('Oak I') where block <= 99999999").await, "past_watermark");
    assert_refused(sql("select * from movements('Oak I') where block_time < '2999-01-01'").await, "past_watermark");
    assert_eq!(sql("select count(*) from movements('Oak I', 100)").await?, json!([[0]]));
    assert_refused(sql("select * from fund_balances('Oak I', '2999-01-01Z')").await, "past_watermark");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_break_leads_to_its_movements_and_wallets() -> Result<()> {
    let world = oak().await?;
    let (admin, client) = (&world.cluster.manifest, world.client());
    let shell = |line: &str| {
        let mut shell = std::process::Command::new("sh");
        shell.arg("-c").arg(line.replacen("ledgerproof", text(&world.turn.site.binary), 1));
        let output = shell.env("LEDGERPROOF_URL", client.url()).env("LEDGERPROOF_TOKEN", &admin.token).output()?;
        Ok::<_, anyhow::Error>(String::from_utf8(output.stdout)?)
    };
    let books = world.turn.site.write("books.csv", "fund,token,amount\nOak I,CASH,2400.5")?;
    let report = shell(&format!("ledgerproof reconcile {} --at 200", text(&books)))?;
    let commands: Vec<_> = report.lines().filter(|line| line.starts_with("  ledgerproof")).collect();
    for version in ["--funds-version", "--tokens-version", "--decoder-version"] {
        assert!(commands.iter().all(|command| command.contains(version)), "{version}: {report}");
    }
    let time = client.rows("select time from blocks where block = 100").await?[0][0].take();
    let time: jiff::Timestamp = serde_json::from_value(time)?;
    let moved = shell(&format!("{} --format csv", commands[0]))?;
    let (row, key) = moved.trim_end_matches([',', '\n']).rsplit_once(',').unwrap_or_default();
    assert!(row.ends_with(&format!(",{time},2500,2500,,,")) && key.starts_with("100-"), "{moved}");
    let held = shell(&format!("{} --format csv", commands[1]))?;
    assert!(held.contains(&format!("\n{WALLET},{CASH},CASH,2500,2500000000,6,")), "{held}");
    let by_symbol = cli(admin, &["statement", "Oak I", "--of-token", "cash"]).await?;
    assert_eq!(by_symbol["lines"][0]["in"], "2500000000");
    assert_refused(cli(admin, &["holdings", "Oak I", "--of-token", "GOLD"]).await, "neither an address nor a symbol");

    // More wallets than a page looks up, some of which have left or are yet to join.
    let busiest = client.rows("select recipient from transfers group by 1 order by count(*) desc, 1 limit 140").await?;
    let stake =
        |(row, nth): (&Value, usize)| format!("Wide,{},{}\n", row[0], ["0,1200", "1201,"].get(nth).unwrap_or(&"0,"));
    let stakes: String = busiest.as_array().into_iter().flatten().zip(0..).map(stake).collect();
    let list = world.turn.site.write("wide.csv", &format!("fund,wallet,from_block,to_block\n{stakes}"))?;
    cli(admin, &["funds", "import", text(&list)]).await?;
    let whole = cli(admin, &["holdings", "Wide", "--by-wallet", "--at", "1200"]).await?["holdings"].take();
    let rows = whole.as_array().cloned().unwrap_or_default();
    let found: Value =
        rows.iter().map(|row| json!([row["wallet"], row["token"], row["token_id"], row["amount"]])).collect();
    assert_eq!(
        found,
        client
            .rows(
                "select wallet, token, token_id, amount from wallet_balances('Wide', 1200) order by 1, 2, 3 nulls first"
            )
            .await?
    );
    let (mut paged, mut next) = (Vec::new(), Some(vec![("fund", "Wide".to_owned()), ("at", "1200".to_owned())]));
    while let Some(mut query) = next {
        // The first pages end within a wallet that has more than one page of its own.
        query.push(("limit", if paged.len() < 10 { 1 } else { rows.len().div_ceil(3) }.to_string()));
        let page = client.get("/v1/holdings/wallets", &query).await?.ok()?;
        paged.extend(page["holdings"].as_array().cloned().unwrap_or_default());
        next = page["next"].as_str().map(|cursor| vec![("cursor", cursor.to_owned())]);
    }
    assert!(rows.len() > 140, "only {} balances", rows.len());
    assert_eq!(paged, rows);
    Ok(())
}

/// Most of the file is a column of notes, which keeps the test quick.
#[tokio::test(flavor = "multi_thread")]
async fn books_that_are_larger_than_any_other_request_are_reconciled() -> Result<()> {
    let (world, note) = (oak().await?, "n".repeat(2000));
    let zeros: String = (1..=70_000).map(|nth| format!("Oak I,{nth:#042x},0,{note}\n")).collect();
    let file =
        world.turn.site.write("books.csv", &format!("fund,token,amount,note\n{zeros}Oak I,CASH,2500000000,\n"))?;
    assert!(std::fs::metadata(&file)?.len() > 128 << 20);
    let reply = cli(&world.cluster.manifest, &["reconcile", text(&file), "--ignore-columns", "note"]).await?;
    assert_eq!((&reply["matched"], &reply["breaks"]), (&json!(70_001), &json!([])));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_misspelt_fund_or_a_mistyped_address_is_refused_in_any_question() -> Result<()> {
    let world = oak().await?;
    let (admin, other) = (&world.cluster.manifest, &world.chain.funds()?.names()[0]);
    let reconcile = async |second: &str| {
        let books = format!("fund,token,amount\nOak I,CASH,2500000000\n{second},CASH,5");
        cli(admin, &["reconcile", text(&world.turn.site.write("books.csv", &books)?), "--fund", "Oak I"]).await
    };
    assert_eq!(reconcile(other).await?["matched"], 1);
    let misspelt = reconcile("Oak 1").await;

    let ask = async |wallet: &str| {
        let mut refusals = Vec::new();
        for path in ["holdings", "statement", "movements", "unexplained", "certificate"] {
            let reply = world.client().get(&format!("/v1/{path}?wallet={wallet}"), &[]).await;
            refusals.push(reply.and_then(|reply| reply.ok()).err());
        }
        for query in [
            format!("select count(*) from transfers where sender = '{wallet}'"),
            format!("select count(*) from events where contract in ('{CASH}', '{wallet}')"),
            format!("select '{wallet}'::address"),
            format!("select * from wallet_balances('{wallet}')"),
            format!("select * from movements('{wallet}')"),
        ] {
            refusals.push(cli(admin, &["sql", &query]).await.err());
        }
        refusals.push(cli(admin, &["holdings", "--wallet", wallet]).await.err());
        refusals.into_iter().map(|error| error.map(|error| format!("{error:#}"))).collect::<Vec<_>>()
    };
    let checksummed = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
    for wallet in [checksummed.into(), checksummed.to_lowercase(), checksummed.to_uppercase()] {
        let refusals = ask(&wallet).await;
        assert!(refusals.iter().all(Option::is_none), "{wallet}: {refusals:?}");
    }
    let refusals = ask(&checksummed.replace("53F3", "58F3")).await;
    assert!(refusals.iter().all(|it| it.as_ref().is_some_and(|it| it.contains("EIP-55"))), "{refusals:?}");
    assert_refused(misspelt, "line 3: ");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_counts_no_row_of_a_wallet_that_the_fund_does_not_own() -> Result<()> {
    let (world, stranger) = (oak().await?, WALLET.replace("a3", "c4"));
    let in_sql = async |wallet: &str, options: &[&str]| {
        let books = format!("fund,wallet,token,amount\nOak I,{wallet},CASH,2500000000");
        let [.., joined] = on_every_path(&world, books.as_bytes(), options).await?;
        joined
    };
    assert_eq!(in_sql(WALLET, &["--at=200"]).await?, 200);
    assert_eq!(in_sql(&stranger, &["--at=200", "--ignore-columns=wallet"]).await?, 200);
    let file = world.turn.site.dir.join("books");
    let sql = ["sql", "select sum(amount) from books", "--unit=base", "--books", text(&file)];
    assert_refused(cli(&world.cluster.manifest, &sql).await, &format!("does not own the wallet {stranger}"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_fraction_of_a_long_amount_passes_for_no_block() -> Result<()> {
    let world = oak().await?;
    let books = |amount: &str| format!("fund,token,amount,as_of\nOak I,CASH,{amount},150").into_bytes();
    // The chain has 2500000000.
    for amount in ["1700000000000", "2500000007", "2500000000"] {
        for answer in on_every_path(&world, &books(amount), &[]).await? {
            assert_refused(answer, &format!("line 2: amount {amount},150 may be one number"));
        }
    }
    for (amount, options) in [
        ("1700000000000", &["--unit", "base"][..]),
        ("1700000000000", &["--at", "150"]),
        ("\"1700000000000\"", &[]),
        ("2500000007", &["--unit", "base"]),
    ] {
        let file = world.turn.site.write("books.csv", str::from_utf8(&books(amount))?)?;
        let reconciled = cli(&world.cluster.manifest, &[&["reconcile", text(&file)], options].concat()).await;
        assert_refused(reconciled, "Breaks: 1.");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scale_in_a_files_name_is_refused_until_it_is_named() -> Result<()> {
    let (world, name) = (oak().await?, "oak in thousands.csv");
    let books = (name, &b"fund,token,amount\nOak I,CASH,2500000000"[..]);
    for answer in named_on_every_path(&world, books, &[]).await? {
        assert_refused(answer, "It is a file's name");
    }
    for block in named_on_every_path(&world, books, &["--at", "200", "--ignore-text", name]).await? {
        assert_eq!(block?, 200);
    }
    let prices = world.turn.site.write("prices kUSD.csv", "token,price\nCASH,1")?;
    let [reconciled, ..] = on_every_path(&world, books.1, &["--prices", text(&prices)]).await?;
    assert_refused(reconciled, "It is a file's name");
    let query = ["sql", "select price from prices", "--table", &format!("prices={}", text(&prices))];
    cli(&world.cluster.manifest, &query).await?;
    Ok(())
}
