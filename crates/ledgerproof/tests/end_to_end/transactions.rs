//! A period's transactions and rounded books, from the file to a replayed certificate.

mod long_work;
mod planted;
mod styles;
mod sums_of_wallets;
mod wallets;

use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::world::{SMALL_CHAIN, World};
use anyhow::Result;
use serde_json::json;

const PERIOD: [&str; 4] = ["--after", "150", "--at", "450"];

/// A fund, and its movement's block, date, hash, token with any ID, and signed amount.
#[derive(Clone)]
struct Row(String, u64, String, String, String, holdings::Amount);

async fn movements(world: &World) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for fund in world.chain.funds()?.names() {
        let listed = verdict(&world.cluster.manifest, &["statement", &fund, "--movements", "--at", "600"]).await?;
        for it in serde_json::from_value::<Vec<holdings::Movement>>(listed["movements"].clone())? {
            let amount = match it.kind {
                holdings::MovementKind::In | holdings::MovementKind::Joined => it.amount,
                holdings::MovementKind::Out | holdings::MovementKind::Left => -it.amount,
                holdings::MovementKind::Internal => continue,
            };
            let [hash, id] =
                [json!(it.tx_hash), json!(it.token_id)].map(|it| it.as_str().unwrap_or_default().to_owned());
            rows.push(Row(fund.clone(), it.block, it.time.to_string(), hash, format!("{:#x},{id}", it.token), amount));
        }
    }
    Ok(rows)
}

fn csv(rows: &[Row]) -> String {
    let line = |Row(fund, _, date, hash, asset, amount): &Row| format!("{fund},{date},{hash},{asset},{amount}\n");
    ["fund,date,tx_hash,token,token_id,amount\n".into()].into_iter().chain(rows.iter().map(line)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn just_the_planted_errors_in_transactions_are_found_certified_and_replayed() -> Result<()> {
    let world = World::certified(&format!("{SMALL_CHAIN}history_days = 365")).await?;
    let (admin, site, all) = (&world.cluster.manifest, &world.turn.site, movements(&world).await?);
    let is_alone = |row: &Row| !row.5.is_zero() && all.iter().filter(|other| other.3 == row.3).count() == 1;
    let mut rows = Vec::from_iter(all.iter().filter(|row| (151..=450).contains(&row.1)).cloned());
    let alone = Vec::from_iter((0..rows.len()).filter(|&nth| is_alone(&rows[nth])).take(40));
    alone[4..].iter().for_each(|&nth| rows[nth].3.clear());
    let clean = site.write("clean.csv", &csv(&rows))?;
    let agreed = cli(admin, &[&["reconcile", "--transactions", text(&clean)][..], &PERIOD].concat()).await?;
    assert_eq!((&agreed["matched"], &agreed["bridges"]), (&json!(rows.len()), &json!([])));

    // Both of these moved weeks outside the period, so only their hashes can find them.
    let [early, late] =
        [0..100, 500..600].map(|blocks| all.iter().find(|it| blocks.contains(&it.1) && is_alone(it)).unwrap());
    let [date, unknown] = [rows[alone[0]].2.clone(), format!("0x{}", "7".repeat(64))];
    rows.extend([early, late].map(|row| Row { 2: date.clone(), ..row.clone() }));
    rows.extend([rows[alone[0]].clone(), Row { 3: unknown, ..rows[alone[1]].clone() }]);
    rows[alone[2]].5 += holdings::Amount::ONE;
    let omitted = rows.remove(alone[3]);
    let kinds = ["wrong_period", "wrong_period", "duplicate", "not_on_chain"];
    let planted = kinds
        .into_iter()
        .zip(&rows[rows.len() - 4..])
        .chain([("wrong_amount", &rows[alone[2]]), ("unrecorded", &omitted)]);
    let mut planted = Vec::from_iter(planted.map(|(kind, row)| json!([kind, row.0, row.3]).to_string()));
    let period = [("after", PERIOD[1].into()), ("at", PERIOD[3].into())];
    let answer = world.client().upload("/v1/reconcile/transactions", &period, csv(&rows).into()).await?.ok()?;
    let found = answer["breaks"].as_array().into_iter().flatten();
    let mut found = Vec::from_iter(found.map(|it| json!([it["kind"], it["fund"], it["tx_hash"]]).to_string()));
    [&mut planted, &mut found].into_iter().for_each(|list| list.sort());
    assert_eq!((found, &answer["until_block"]), (planted, &json!(late.1)));

    let (file, out) = (site.write("planted.csv", &csv(&rows))?, site.dir.join("certificate.json"));
    let exclude = site.write("exclude.csv", &format!("token,token_id\n{}", omitted.4))?;
    let keys = world.client().get("/v1/keys", &[]).await?.ok()?;
    let keys = [&keys["chain_key"], &keys["cluster_keys"][0]].map(|key| key.as_str().unwrap_or_default());
    for policy in [&[][..], &["--places", "2", "--exclude", text(&exclude)]] {
        let made = cli(
            admin,
            &[&["certify", "--transactions", text(&file), "--out", text(&out)], &PERIOD[..], policy].concat(),
        )
        .await?;
        assert_eq!(made.to_string().contains("(breaks: 6)"), policy.is_empty(), "{made}");
        let check = [
            "verify",
            text(&out),
            "--chain-key",
            keys[0],
            "--cluster-key",
            keys[1],
            "--replay",
            world.chain.rpc().url(),
        ];
        assert_eq!(cli(admin, &check).await?["accepted"], true);
    }
    assert!(verdict(admin, &["log"]).await?.to_string().contains("exclude (file with SHA-256 "));

    let own = &rows[0].0;
    let ann = cli(admin, &["users", "add", "ann", "--fund", own]).await?["token"].take();
    let ask = async |rows: &[Row]| {
        let file = site.write("ann.csv", &csv(rows))?;
        cli_as(admin, ann.as_str().unwrap(), &[&["reconcile", "--transactions", text(&file)][..], &PERIOD].concat())
            .await
    };
    assert_refused(ask(&rows).await, "may not see the fund");
    let reply = ask(&Vec::from_iter(all.iter().filter(|row| row.0 == *own).cloned())).await?;
    assert!(reply["not_in_books"] == json!([]) && reply["outside_period"] != 0, "{reply}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rounded_books_with_a_spreadsheets_date_are_read_by_the_token_list_of_their_period() -> Result<()> {
    let world = World::certified(&format!("{SMALL_CHAIN}history_days = 365")).await?;
    let (admin, site, token) = (&world.cluster.manifest, &world.turn.site, format!("0x{}", "06".repeat(20)));
    let import =
        async |list: &str, rows: String| cli(admin, &[list, "import", text(&site.write("list.csv", &rows)?)]).await;
    import("funds", format!("fund,wallet\nOak,0x{}", "a3".repeat(20))).await?;
    import("tokens", format!("token,symbol,decimals\n{token},CASH,6")).await?;
    cli(admin, &["period", "close", "Q1", "--at", "2025-03-31Z"]).await?;
    import("tokens", format!("token,symbol,decimals\n{token},CASH,9")).await?;
    let prices = site.write("prices.csv", "token,price\nCASH,2")?;
    for date in ["45747", "3/31/2025"] {
        let books = site.write("books.csv", &format!("fund,As Of Date,token,amount\nOak,{date},CASH,0.25"))?;
        let policy = ["--places", "2", "--prices", text(&prices), "--threshold", "1", "--accept-threshold"];
        let reply = verdict(admin, &[&["reconcile", text(&books), "--period", "Q1"][..], &policy].concat()).await?;
        assert_eq!(["books", "value", "class"].map(|it| &reply["set_aside"][0][it]), ["250000", "0.5", "immaterial"]);
        assert_refused(
            verdict(admin, &["reconcile", text(&books), "--at", "2025-03-31Z"]).await,
            "Those are \"fund-0001\"",
        );
    }
    Ok(())
}
