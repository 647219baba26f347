//! Gives a cluster's registers of breaks an entry of each kind.

use super::indexed::OAKS_TOKENS;
use super::{files_with, recorded};
use crate::breaks::{Desk, OAK, address};
use anyhow::{Context, Result};
use harness::chain::Site;
use harness::cluster::Manifest;
use harness::wait::{require, until};
use serde_json::Value;
use std::{fs, io::Read};

/// How the acts and a run's outcomes are spelled in a file of entries.
const KINDS: [&str; 9] = [
    r#"{"run":"#,
    r#"{"explain":"#,
    r#"{"approve":"#,
    r#"{"opened":"#,
    r#"{"kept":"#,
    r#"{"moved":"#,
    r#","cleared"]}"#,
    r#","differs"]}"#,
    r#","passed"]"#,
];

fn has_entries(manifest: &Manifest, kinds: &[&str]) -> Result<()> {
    let (magic, mut text) = (zstd::zstd_safe::MAGICNUMBER.to_le_bytes(), Vec::new());
    for file in files_with(manifest, &magic) {
        for start in memchr::memmem::find_iter(&file, &magic) {
            // Not every file is one of entries.
            zstd::Decoder::new(&file[start..])?.single_frame().read_to_end(&mut text).ok();
        }
    }
    let text = String::from_utf8_lossy(&text);
    kinds.iter().try_for_each(|kind| require(text.contains(kind), format!("no entry has {kind}")))
}

/// Repeats a command until it ends with `status`.
async fn done(desk: &Desk, status: i32, line: &str) -> Result<Value> {
    until(line, || desk.json(status, line)).await
}

/// Saves runs of the funds `small` and `added`, the latter from the period's books. Gives the ID of an approved break.
pub async fn fill(site: &Site, manifest: &Manifest, event: &str) -> Result<String> {
    let admin = Desk::of_admin(&site.dir, manifest);
    let partner = Desk::of_analyst(&site.dir, manifest, "partner").await?;
    let save = async |amounts: [u32; 3], options: &str| {
        let rows = OAKS_TOKENS.iter().zip(amounts);
        let rows = rows.map(|(&token, amount)| format!("small,{},{},{amount}\n", address(OAK), address(token)));
        site.write("wallets.csv", &format!("fund,wallet,token,amount\n{}", String::from_iter(rows)))?;
        let line = format!("reconcile wallets.csv --fund=small --save=nightly {options}");
        done(&admin, (amounts != [1000; 3]).into(), &line).await
    };
    save([1001, 1002, 1003], "--at=40 --unit=base").await?;
    save([1000; 3], "--at=20 --unit=base").await?;
    save([1001, 1000, 1003], "--at=45 --unit=base").await?;
    save([1001, 1000, 1003], "--period=FY2025 --unit=base").await?;
    let listed = done(&admin, 0, "breaks list nightly --open").await?;
    let id = listed["breaks"][0]["id"].as_str().context("a break")?;
    site.write("advice.txt", "The custodian's advice.\n")?;
    done(&admin, 0, &format!("breaks explain {id} --note=Fees --event={event} --attach=advice.txt")).await?;
    done(&partner, 0, &format!("breaks approve {id}")).await?;
    site.write("excluded.csv", &format!("token\n{}", address(OAKS_TOKENS[2])))?;
    save([1001, 1000, 1003], "--period=FY2025 --unit=base --exclude=excluded.csv").await?;

    done(&admin, 1, "reconcile books.csv --fund=added --period=FY2025 --save=year-end").await?;
    done(&admin, 1, "reconcile --transactions=transactions.csv --fund=added --period=FY2025 --save=year-end").await?;
    has_entries(manifest, &KINDS)?;
    Ok(id.into())
}

/// Saves a run that [`lose_from_archive`] can lose.
pub async fn save_one(site: &Site, manifest: &Manifest) -> Result<()> {
    site.write("lost.csv", &format!("fund,token,amount\nfund-0005,{},5", address(OAKS_TOKENS[0])))?;
    let line = "reconcile lost.csv --fund=fund-0005 --unit=base --at=100 --save=lost";
    done(&Desk::of_admin(&site.dir, manifest), 1, line).await.map(drop)
}

/// The cluster must be stopped.
pub async fn lose_from_archive(site: &Site) -> Result<()> {
    let state = recorded(site).await?;
    let copy = state.workpapers.files().find_map(|id| state.files.get(id)?.archive_copy()).context("a copy")?;
    let packs = super::files_under(&site.dir.join("cluster/archive/files"));
    Ok(fs::remove_file(packs.iter().find(|path| path.ends_with(copy.pack.to_string())).context("its pack")?)?)
}

pub async fn give_up(site: &Site, manifest: &Manifest) -> Result<()> {
    done(&Desk::of_admin(&site.dir, manifest), 0, "breaks give-up").await?;
    has_entries(manifest, &[r#"{"give_up":"#])
}
