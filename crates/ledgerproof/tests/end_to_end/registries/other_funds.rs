//! What reconciliations, certificates and digests say of the funds that they are not about.

use super::address;
use crate::operations::{assert_refused, cli, cli_as, text, verdict};
use crate::tokens::key_options;
use crate::world::{SMALL_CHAIN, World};
use anyhow::{Context, Result};
use harness::wait::until;
use serde_json::{Value, json};

/// Oak and Secret own wallet 1 together from block 100. Yew hands wallet 2 over to Oak at block 150.
async fn firm() -> Result<(World, Value, String)> {
    let world = World::certified(SMALL_CHAIN).await?;
    let [one, two] = [1, 2].map(address);
    let rows = format!("Oak,{one},0,\nSecret,{one},100,200\nYew,{two},0,150\nOak,{two},150,");
    let imported = import(&world, &rows).await?;
    let ann = cli(&world.cluster.manifest, &["users", "add", "ann", "--fund=Oak", "--fund=Yew"]).await?;
    Ok((world, imported, ann["token"].as_str().context("a token")?.into()))
}

async fn import(world: &World, rows: &str) -> Result<Value> {
    let file = world.turn.site.write("funds.csv", &format!("fund,wallet,from_block,to_block\n{rows}"))?;
    cli(&world.cluster.manifest, &["funds", "import", text(&file)]).await
}

fn shared(funds: &[&str], other_funds: u64) -> Value {
    json!([{"wallet": address(1), "funds": funds, "other_funds": other_funds}])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_wallet_is_shown_and_one_that_is_not_owned_is_a_break() -> Result<()> {
    let (world, imported, ann) = firm().await?;
    assert_eq!(imported["shared_wallets"], shared(&["Oak", "Secret"], 0));
    let books = format!("fund,wallet,token,amount\nOak,{},{},0", address(2), address(9));
    let reconcile = async |token: &str, at: u64| {
        let (client, at) = (world.client().with_token(token), [("at", at.to_string())]);
        until("an answer", || async { client.upload("/v1/reconcile", &at, books.clone().into()).await?.ok() }).await
    };
    let admin = &world.cluster.manifest.token;
    let [early, late] = [reconcile(admin, 149).await?, reconcile(admin, 200).await?];
    assert_eq!([&early["shared_wallets"], &late["shared_wallets"]], [&shared(&["Oak", "Secret"], 0), &json!([])]);
    let [only] = &early["breaks"].as_array().context("breaks")?[..] else { panic!("{early}") };
    assert_eq!([&only["kind"], &only["wallet"]], ["wallet_not_owned", &address(2)]);
    assert_eq!((&late["breaks"], &late["matched"]), (&json!([]), &json!(1)));
    let limited = reconcile(&ann, 149).await?;
    assert!(limited["shared_wallets"] == shared(&["Oak"], 1) && !limited.to_string().contains("Secret"), "{limited}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_certificate_names_another_fund_a_user_or_a_file() -> Result<()> {
    let (world, ..) = firm().await?;
    let (admin, site, [two, token]) = (&world.cluster.manifest, &world.turn.site, [2, 9].map(address));
    let books =
        site.write("q4-books.csv", &format!("fund,wallet,token,amount\nOak,{two},{token},5\nYew,,{token},0"))?;
    let ([file, page], others) = (["file.json", "page.html"].map(|it| site.dir.join(it)), world.chain.funds()?.names());
    let (books, digest) = (text(&books), verdict(admin, &["holdings", "Oak"]).await?["funds_digest"].take());
    let keys = key_options(admin).await?;
    for (order, omitted, is_shared) in [
        (&["--books", books, "--at=120"][..], json!(others.len() + 1), true),
        (&["Oak", "--books", books, "--at=120"], Value::Null, true),
        (&["Oak", "--at=120"], Value::Null, true),
        (&["Oak", "--at=200"], Value::Null, false),
        (&["Oak", "--statement", "--after=199", "--at=255"], Value::Null, true),
        (&["Oak", "--statement", "--after=200", "--at=255"], Value::Null, false),
    ] {
        let out = ["certify", "--log-size=256", "--out", text(&file), "--html", text(&page)];
        verdict(admin, &[&out, order].concat()).await?;
        let [json, html] = [std::fs::read_to_string(&file)?, std::fs::read_to_string(&page)?];
        let mut private = vec!["Secret", "admin", "q4-books", digest.as_str().context("a digest")?];
        private.extend(others.iter().map(String::as_str).chain((order[0] == "Oak").then_some("Yew")));
        assert!(private.iter().all(|it| !json.contains(it) && !html.contains(it)), "{order:?}: {json}");
        let Value::Object(whole) = serde_json::from_str(&json)? else { panic!("{json}") };
        assert_eq!(whole["report"]["answer"]["reconciliation"]["omitted_funds"], omitted, "{order:?}");
        assert_eq!(whole["report"]["shared_wallets"], if is_shared { shared(&["Oak"], 1) } else { json!([]) });
        assert_eq!(whole["log"]["size"], 256);
        cli(admin, &["verify", text(&file), &keys[0], &keys[1], "--replay", world.chain.rpc().url()]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_a_limited_user_gets_depends_on_the_wallets_of_other_funds() -> Result<()> {
    let (world, _, ann) = firm().await?;
    let admin = &world.cluster.manifest;
    let digests = async |token: &str| {
        let mut digests = Vec::new();
        for question in [&["holdings", "Oak"][..], &["sql", "select 1"], &["statement", "Oak"]] {
            digests.push(until("an answer", || cli_as(admin, token, question)).await?["funds_digest"].take());
        }
        assert!(digests.iter().all(|digest| *digest == digests[0]));
        digests[0].as_str().map(String::from).context("a digest")
    };
    let (own, whole) = (digests(&ann).await?, digests(&admin.token).await?);
    let version = import(&world, &format!("Secret,{},0,", address(3))).await?["funds_version"].take();
    let changed = digests(&admin.token).await?;
    assert!(digests(&ann).await? == own && whole != own && changed != whole);

    // Nor does a pin confirm a guess at the whole list.
    let pinned = async |digest: &str| {
        cli_as(admin, &ann, &["sql", "select 1", &format!("--funds-version={version}:{digest}")]).await
    };
    assert_refused(pinned(&changed).await, &format!("its digest is {own}"));
    import(&world, &format!("Yew,{},0,", address(4))).await?;
    assert!(digests(&ann).await? != own && pinned(&own).await?["funds_digest"] == own);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn outside_the_fault_model_the_versions_number_shows_that_another_fund_has_changed() -> Result<()> {
    let (world, _, ann) = firm().await?;
    let ask = || until("an answer", || cli_as(&world.cluster.manifest, &ann, &["holdings", "Oak"]));
    let before = ask().await?;
    import(&world, &format!("Secret,{},0,", address(3))).await?;
    assert_ne!(ask().await?["funds_version"], before["funds_version"]);
    Ok(())
}
