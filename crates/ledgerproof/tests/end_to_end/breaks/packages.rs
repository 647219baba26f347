//! A package has every break of its period, only true warnings, and nothing of another client.

use super::{BOOKS, CASH, Desk, ELM, GOLD, OAK, address, firm, firm_with};
use crate::world::World;
use anyhow::{Context, Result};
use harness::wait::{require, until};
use serde_json::json;
use std::fs;

/// Lists both tokens with two decimals and a price of 1, and closes the period `FY` under that list.
async fn list_tokens(world: &World, symbol: &str) -> Result<()> {
    let (site, [cash, gold]) = (&world.turn.site, [CASH, GOLD].map(address));
    site.write("tokens.csv", &format!("token,symbol,decimals\n{cash},{symbol},2\n{gold},GOLD,2"))?;
    site.write("prices.csv", &format!("token,price\n{cash},1\n{gold},1"))?;
    let admin = Desk::of_admin(&site.dir, &world.cluster.manifest);
    admin.run(0, "tokens import tokens.csv").await?;
    admin.run(0, "period close FY --at 1000").await.map(drop)
}

/// What `certify` says of a new package, and then the text of all its files.
async fn certify(desk: &Desk, options: &str) -> Result<[String; 2]> {
    let out = format!("package-{}", rand::random::<u64>());
    let said = desk.run(0, &format!("certify {options} --out {out}/")).await?;
    let files = fs::read_dir(desk.dir.join(out))?.map(|file| Ok(fs::read_to_string(file?.path())?));
    Ok([said, files.collect::<Result<_>>()?])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_in_another_register_loses_no_break_and_whoever_it_affects_is_told() -> Result<()> {
    let (world, [ann, bob, _]) = firm().await?;
    world.turn.site.write("letter.txt", "From the custodian")?;
    ann.save("--period Q1 --save draft", &BOOKS[1..]).await?;
    ann.run(0, "breaks explain B-1 --note Late --attach letter.txt").await?;
    let saved = bob.run(1, "reconcile books.csv --unit base --period Q1 --save final").await?;
    assert_eq!(
        ann.package("Oak", "Q1").await?,
        "B-1 -100 superseded Late, B-2 5 superseded, B-3 -100 open, B-4 5 open"
    );
    assert!(certify(&ann, "Oak --period Q1").await?[1].contains("From the custodian"));
    assert!(
        saved.contains("WARNING: In the package, this run takes the place of one in the register draft"),
        "{saved}"
    );
    for line in ["breaks approve B-1", "breaks explain B-2 --note Fees", "breaks list draft"] {
        let said = bob.run(0, line).await?;
        assert!(said.contains("WARNING: In the package of Q1") && said.contains("register final"), "{line}: {said}");
    }
    assert!(!bob.run(0, "breaks explain B-3 --note Late").await?.contains("WARNING"));

    let order = json!({"period": "Q1"}).to_string();
    let reply = reqwest::Client::new().post(format!("{}/v1/package", ann.urls[0])).bearer_auth(&ann.token).body(order);
    let told = reply.send().await?.headers().get("package-warnings").context("warnings")?.to_str()?.replace('+', " ");
    assert!(
        told.starts_with("count=2&") && told.contains("2 superseded") && told.contains("No reconciliation"),
        "{told}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_or_a_sign_off_that_is_in_no_package_says_so() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    world.turn.site.write("funds.csv", &format!("fund,wallet\nYew,{}", address(7 << 40)))?;
    Desk::of_admin(&world.turn.site.dir, &world.cluster.manifest).run(0, "funds import funds.csv").await?;
    let saved = ann.save("--at 1000 --save r", &BOOKS).await?;
    assert!(saved["warnings"].to_string().contains("ends with the period Q1, but is not in its package"), "{saved}");
    assert!(ann.run(0, "breaks explain B-1 --note Fees").await?.contains("is in no package"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rounding_of_transactions_is_warned_of_and_is_a_break_once_it_reaches_the_threshold() -> Result<()> {
    let (world, [ann, ..]) = firm_with(&[(80, GOLD, OAK, 40)]).await?;
    list_tokens(&world, "CASH").await?;
    let moved = ann.json(0, "statement Oak --movements --at 1000").await?["movements"].take();
    let row = |(nth, amount): (usize, u8)| {
        let [time, token, hash] = ["time", "token", "tx_hash"].map(|it| moved[nth][it].as_str().unwrap_or_default());
        format!("\nOak,{time},{token},{amount},{hash}")
    };
    world.turn.site.write(
        "moves.csv",
        &format!("fund,date,token,amount,tx_hash{}", [(0, 10), (1, 0), (2, 0)].map(row).concat()),
    )?;
    let question = "--transactions moves.csv --unit tokens --period FY --places 0 --prices prices.csv";
    ann.run(0, &format!("reconcile {question} --save r")).await?;
    assert!(certify(&ann, "Oak --period FY").await?[0].contains("set aside as small or excluded: 1."));
    ann.run(1, &format!("reconcile {question} --threshold 0.5 --save r")).await?;
    assert_eq!(ann.list(1, "r --new").await?, "B-1 Oak rounding -90 open");
    ann.run(0, &format!("certify {question} --threshold 0.5 --out moves.json")).await?;
    let [said, _] = certify(&ann, "Oak --period FY --include moves.json").await?;
    assert!(said.contains("So the books do not agree") && !said.contains("other books"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rounding_that_cancels_is_warned_of() -> Result<()> {
    let (world, [ann, ..]) = firm_with(&[(80, CASH, ELM, 130), (90, CASH, ELM, 170)]).await?;
    list_tokens(&world, "CASH").await?;
    let moved = ann.json(0, "statement Elm --movements --at 1000").await?["movements"].take();
    let row = |(nth, amount): (usize, u8)| format!("\nElm,{},{},{amount}", moved[nth]["time"], address(CASH));
    let rows = [(0, 3), (1, 1), (2, 2)].map(row).concat();
    world.turn.site.write("moves.csv", &format!("fund,date,token,amount{rows}"))?;
    let question = "--transactions moves.csv --unit tokens --period FY --places 0";
    ann.run(0, &format!("reconcile {question} --save r")).await?;
    ann.run(0, &format!("certify {question} --out moves.json")).await?;
    let [said, _] = certify(&ann, "Elm --period FY --include moves.json").await?;
    assert!(said.contains("set aside as small or excluded: 1.") && !said.contains("other books"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn another_clients_small_differences_do_not_make_a_certificate_one_of_other_books() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    list_tokens(&world, "CASH").await?;
    let policy = "--period FY --prices prices.csv --threshold 0.1";
    ann.save(&format!("{policy} --save r"), &[("Elm", CASH, 306), ("Oak", CASH, 1006), ("Oak", GOLD, 50)]).await?;
    ann.run(0, &format!("certify Elm --books books.csv --unit base {policy} --out elm.json")).await?;
    let [said, _] = certify(&ann, "Elm --period FY --include elm.json").await?;
    assert!(said.contains("1 open") && !said.contains("other books"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_warns_of_its_own_funds_only_and_of_each_that_nothing_has_compared() -> Result<()> {
    let (world, [ann, _, eve]) = firm().await?;
    list_tokens(&world, "CASH").await?;
    let lacks = |fund| format!("WARNING: No reconciliation of this period has compared the books of [{fund:?}].");
    assert!(certify(&ann, "Elm --period FY").await?[0].contains(&lacks("Elm")));
    let (policy, small) =
        ("--period FY --prices prices.csv --threshold 0.1 --save r", [("Oak", CASH, 1006), ("Oak", GOLD, 56)]);
    ann.save(policy, &small).await?;
    world.turn.site.write("both.txt", "Oak\nElm")?;
    assert!(certify(&ann, "--funds both.txt --period FY").await?[0].contains(&lacks("Elm")));
    for (elms, is_warned) in [(300, false), (301, true)] {
        ann.save(policy, &[("Elm", CASH, elms), small[0], small[1]]).await?;
        let [said, files] = certify(&ann, "Elm --period FY").await?;
        assert!(said.contains("WARNING") == is_warned && !files.contains("do not agree"), "{said}");
        assert_eq!(eve.json(0, "breaks list r").await?["last_run"]["material_in_aggregate"], false);
        assert!(certify(&ann, "Oak --period FY").await?[0].contains("So the books do not agree"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_read_the_saved_file_in_another_way_is_warned_of() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    world.turn.site.write("both.csv", &format!("fund,token,amount,balance\nElm,{},9,\"300\"", address(CASH)))?;
    let read = |ignored| format!("both.csv --unit base --period Q1 --ignore-columns {ignored}");
    ann.run(1, &format!("reconcile {} --save r", read("balance"))).await?;
    for (ignored, is_other) in [("balance", false), ("amount", true)] {
        ann.run(0, &format!("certify --books {} --out {ignored}.json", read(ignored))).await?;
        let [said, _] = certify(&ann, &format!("Elm --period Q1 --include {ignored}.json")).await?;
        assert_eq!(said.contains("is of other books"), is_other, "{said}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_rests_on_disputed_blocks_is_approved_or_packaged() -> Result<()> {
    let (world, [ann, bob, _]) = firm_with(&[(1160, CASH, ELM, 77)]).await?;
    let moved = ann.json(0, "statement Elm --movements --at 1200").await?["movements"].take();
    let [time, hash] = [&moved[0]["time"], &moved[1]["tx_hash"]].map(|it| it.as_str().unwrap_or_default());
    world
        .turn
        .site
        .write("moves.csv", &format!("fund,date,token,amount,tx_hash\nElm,{time},{},77,{hash}", address(CASH)))?;
    let question = "--transactions moves.csv --unit base --period Q1";
    ann.run(1, &format!("reconcile {question} --save r")).await?;
    ann.run(0, &format!("certify {question} --out late.json")).await?;
    ann.run(0, "breaks explain B-2 --note Late").await?;
    world.chain.control("conflicting_checkpoint", &json!({"block": 1215})).await?;
    until("the dispute", || async {
        let watermark = world.client().get("/v1/watermark", &[]).await?.ok()?;
        require(watermark["disputed_from"] == 1152, watermark.to_string())
    })
    .await?;

    for line in ["breaks approve B-2", "certify Elm --period Q1 --out refused/"] {
        bob.is_refused(line, "disputed").await?;
    }
    assert_eq!(bob.json(0, "breaks list r").await?["breaks"][1]["disputed"], true);
    ann.run(1, &format!("reconcile {question} --until 1151 --save r")).await?;
    bob.is_refused("certify Elm --period Q1 --include late.json --out refused/", "disputed").await?;
    assert!(certify(&bob, "Elm --period Q1").await?[0].contains("looked at blocks that were disputed"));
    Ok(())
}

/// Every text that is typed for Oak, or for a file with Oak's rows, has the marker.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_was_typed_for_one_client_reaches_anothers_analyst_or_package() -> Result<()> {
    const MARKER: &str = "Zq7";
    let (world, [ann, bob, eve]) = firm().await?;
    let (site, cash) = (&world.turn.site, address(CASH));
    let own = Desk::of_analyst(&site.dir, &world.cluster.manifest, &format!("{MARKER}-clerk --fund Oak")).await?;
    site.write("Zq7.txt", "Zq7's letter")?;
    site.write("oak.csv", &format!("fund,token,amount\nOak,{cash},1"))?;
    for register in ["Zq7-only", "zQ7-GUESSED"] {
        own.run(1, &format!("reconcile oak.csv --unit base --period Q1 --save {register}")).await?;
    }
    own.run(0, "breaks explain B-1 --note Zq7 --attach Zq7.txt").await?;
    bob.run(0, "breaks approve B-1").await?;
    let reading = "--unit base --period Q1 --ignore-text Zq7-title --ignore-columns Zq7-notes";
    for (kind, [column, cell]) in [("", ["", ""]), ("--transactions ", [",date", ",2001-01-02"])] {
        let rows = format!("Oak,{cash},2,Zq7{cell}\nElm,{cash},3,Zq7{cell}");
        site.write("Zq7.csv", &format!("Zq7-title\nfund,token,amount,Zq7-notes{column}\n{rows}"))?;
        for funds in ["", " --fund Elm"] {
            ann.run(1, &format!("reconcile {kind}Zq7.csv {reading}{funds} --save shared")).await?;
        }
    }
    assert!(ann.json(0, "breaks list shared").await?.to_string().contains("ignore_text=Zq7-title"));

    site.write("elm.csv", &format!("fund,token,amount\nElm,{cash},1"))?;
    site.write("query.sql", "select * from breaks")?;
    let mut seen = vec![eve.json(1, "reconcile elm.csv --unit base --period Q1 --save zq7-guessed").await?.to_string()];
    let mut lines =
        Vec::from(["breaks list", "sql --file query.sql", "sql --file query.sql --period Q1"].map(String::from));
    for register in ["shared", "zq7-guessed"] {
        let listed = eve.json(0, &format!("breaks list {register}")).await?;
        let ids = listed["breaks"].as_array().context("breaks")?.iter().filter_map(|row| row["id"].as_str());
        lines.extend(ids.map(|id| format!("breaks show {id}")));
        lines.extend(["", " --period Q1"].map(|period| format!("breaks list {register}{period}")));
    }
    for line in lines {
        seen.push(eve.json(0, &line).await?.to_string());
    }
    seen.extend([certify(&eve, "--period Q1").await?, certify(&ann, "Elm --period Q1").await?].concat());
    for text in seen.iter().map(|text| text.replace("zq7-guessed", "")) {
        assert!(!text.to_lowercase().contains(&MARKER.to_lowercase()) && !text.contains("Oak"), "{text}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_text_can_reorder_a_page() -> Result<()> {
    let (world, [ann, ..]) = firm().await?;
    list_tokens(&world, "US\u{202e}CD").await?;
    ann.save("--period FY --save r", &BOOKS).await?;
    ann.run(0, "certify Oak --period FY --out pack/").await?;
    let page = fs::read_to_string(world.turn.site.dir.join("pack/index.html"))?;
    assert!(!page.contains('\u{202e}') && page.matches(r"US\u{202e}CD").count() == 2, "{page}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_says_if_one_of_a_sign_offs_two_people_made_the_others_token() -> Result<()> {
    let (world, [ann, bob, _]) = firm().await?;
    let admin = Desk::of_admin(&world.turn.site.dir, &world.cluster.manifest);
    ann.save("--period Q1 --save year", &BOOKS[1..]).await?;
    for (id, explainer, approver, is_warned) in [
        ("B-1", &ann, &bob, false),
        ("B-2", &admin, &bob, true),
        ("B-2", &ann, &admin, true),
        ("B-2", &bob, &ann, false),
    ] {
        explainer.run(0, &format!("breaks explain {id} --note Late")).await?;
        approver.run(0, &format!("breaks approve {id}")).await?;
        let [said, files] = certify(&ann, "Oak --period Q1").await?;
        assert_eq!([&said, &files].map(|it| it.contains("One of the two made the other")), [is_warned; 2], "{said}");
    }
    Ok(())
}
