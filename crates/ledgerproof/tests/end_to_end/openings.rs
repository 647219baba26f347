//! A package and the one of the period before.

use crate::breaks::{CASH, Desk, ELM, OAK, address, firm};
use crate::world::World;
use anyhow::Result;
use std::{collections::HashMap, fs};

/// Oak closes Q2 with both wallets, and loses one before the close of Q3. Elm is removed then. Gives what verifies both.
async fn two_packages() -> Result<(World, [Desk; 3], String)> {
    let (world, desks) = firm().await?;
    let (site, admin) = (&world.turn.site, Desk::of_admin(&world.turn.site.dir, &world.cluster.manifest));
    site.write("both.csv", &format!("fund,wallet\nOak,{}\nOak,{}", address(OAK), address(ELM)))?;
    site.write("one.csv", &format!("fund,wallet\nOak,{}", address(OAK)))?;
    for line in [
        "funds import both.csv",
        "period close Q2 --at 100",
        "period close kept --after 100 --at 200",
        "funds import one.csv",
        "funds remove Elm",
        "period close Q3 --after 100 --at 200",
        "certify Oak --period Q2 --out q2/",
        "certify Oak --period kept --statement --out kept/",
        "certify Oak --period Q3 --statement --out q3/",
        "prove link q2 q3 --out link.json",
    ] {
        admin.run(0, line).await?;
    }
    let rest = format!("link.json {}", admin.keys().await?);
    Ok((world, desks, rest))
}

fn said_of_both() -> [String; 3] {
    let (cash, elm) = (address(CASH), address(ELM));
    [
        "openings.csv lists them".into(),
        format!("{cash} closed at 1300 base units, and opens at 1000"),
        format!("the wallet {elm} is no longer counted there"),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_package_and_verify_show_each_opening_that_is_not_the_last_closing() -> Result<()> {
    let (world, [ann, ..], rest) = two_packages().await?;
    let dir = &world.turn.site.dir;
    let rows = |folder: &str| -> Result<Vec<String>> {
        let mut table = csv::Reader::from_path(dir.join(folder).join("openings.csv"))?;
        let words = |row: HashMap<String, String>| {
            ["period_before", "fund", "closing", "opening"].map(|it| &*row[it]).join(" ")
        };
        Ok(table.deserialize().map(|row| row.map(words)).collect::<Result<_, _>>()?)
    };
    assert_eq!(rows("q3")?, ["Q2 Oak 1300 1000"]);
    let page = fs::read_to_string(dir.join("q3/index.html"))?;
    assert!(page.contains(&address(ELM)) && page.contains("not owned") && !page.contains("Elm"), "{page}");
    let verdict = ann.run(0, &format!("verify q2 q3 {rest}")).await?;
    assert!(said_of_both().iter().all(|it| verdict.contains(it)), "{verdict}");

    // Holdings have no opening, but their wallets show it.
    assert!(ann.run(0, "certify --period Q3 --out all").await?.contains(&said_of_both()[0]));
    assert_eq!(rows("all")?, ["Q2 Oak 1300 1000", "Q2 Elm 300 0"]);
    assert!(ann.run(0, &format!("verify q2 all {rest}")).await?.contains(&said_of_both()[2]));

    assert!(fs::read_to_string(dir.join("kept/index.html"))?.contains("Every closing balance of Q2"));
    let verdict = ann.run(0, &format!("verify q2 kept {rest}")).await?;
    assert!(!verdict.contains("differ") && rows("kept").is_err(), "{verdict}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the Python verifier's packages"]
async fn the_python_verifier_shows_an_opening_that_is_not_the_last_closing() -> Result<()> {
    let (_world, [ann, ..], rest) = two_packages().await?;
    for (later, differs) in [("q3", true), ("kept", false)] {
        let output = ann.verify_in_python(&format!("q2 {later} {rest}"))?;
        let verdict = String::from_utf8(output.stdout)?;
        assert!(
            output.status.success() && said_of_both().iter().all(|it| verdict.contains(it) == differs),
            "{verdict}"
        );
    }
    Ok(())
}
