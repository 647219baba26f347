//! How soon a newly registered fund is answerable. It is a known fund under a new name, so the oracle can judge it.

use crate::client::{Client, Roaming};
use crate::oracle::{Funds, Oracle};
use crate::question::{Question, Subject};
use crate::record::Recorder;
use crate::wait::{require, within};
use anyhow::{Context, Result, ensure};
use csv::StringRecord;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

/// Registers a copy of each of `funds`. By default they are the file's median and largest, by wallets.
pub async fn run(clients: &[Client], oracle: &Oracle, funds_file: &Path, funds: &[String]) -> Result<()> {
    let file = FundsFile::read(funds_file)?;
    let (nodes, block) = (Roaming::new(clients)?, oracle.grid().through);
    let indexed = || async { require(nodes.ask(Client::status).await?.index_backlog == 0, "there is a backlog") };
    clients[0].certified(block).await?;
    for fund in if funds.is_empty() { file.median_and_largest()? } else { funds.to_vec() } {
        let expected = oracle.answer(&Subject::Holdings { owner: fund.clone() }, block);
        let expected = expected.with_context(|| format!("the oracle does not know {fund}"))?;
        let name = Funds::name_of_copy(&fund, rand::random());
        let copy = file.copy(&fund, &name)?;
        within(super::BACKFILL_LIMIT, "the index to be idle", indexed).await?;

        let started = Instant::now();
        let report = |what: &str| println!("  {what} after {:.2} s", started.elapsed().as_secs_f64());
        println!("{name}, of {} wallets", file.rows[&fund].len());
        clients[0].upload("/v1/funds", &[], copy).await?.ok()?;
        report("registered");
        for (client, node) in clients.iter().zip(["the first node", "a second node"]) {
            let question = Question::at(Subject::Holdings { owner: name.clone() }, block);
            let answer = Recorder::default().insist(client, question).await?;
            ensure!(answer == expected, "the run is void: {name} gave {answer:?}, not {expected:?}");
            report(&format!("right holdings from {node}"));
        }
        within(super::BACKFILL_LIMIT, "the index to take the fund in", indexed).await?;
        report("no sums owed");
    }
    Ok(())
}

/// A clean funds file, whose first column is `fund`.
pub(crate) struct FundsFile {
    header: StringRecord,
    rows: BTreeMap<String, Vec<StringRecord>>,
}

impl FundsFile {
    pub fn read(path: &Path) -> Result<Self> {
        let mut file = csv::Reader::from_path(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (header, mut rows) = (file.headers()?.clone(), BTreeMap::<_, Vec<_>>::new());
        ensure!(header.get(0) == Some("fund"), "the first column of {} is not `fund`", path.display());
        for row in file.into_records() {
            let row = row?;
            rows.entry(row[0].to_owned()).or_default().push(row);
        }
        Ok(Self { header, rows })
    }

    pub fn median_and_largest(&self) -> Result<Vec<String>> {
        let mut funds: Vec<_> = self.rows.keys().collect();
        funds.sort_by_key(|fund| self.rows[*fund].len());
        let largest = *funds.last().context("the file has no funds")?;
        Ok(vec![funds[funds.len() / 2].clone(), largest.clone()])
    }

    pub fn copy(&self, fund: &str, name: &str) -> Result<Vec<u8>> {
        let mut file = csv::Writer::from_writer(Vec::new());
        file.write_record(&self.header)?;
        for row in self.rows.get(fund).with_context(|| format!("the file has no fund {fund}"))? {
            file.write_record([name].into_iter().chain(row.iter().skip(1)))?;
        }
        Ok(file.into_inner()?)
    }
}
