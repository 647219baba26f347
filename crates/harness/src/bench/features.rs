//! How long each of an analyst's tasks takes through HTTP, PostgreSQL and the command line, on a quiet cluster.

use crate::client::Client;
use crate::cluster::Cluster;
use crate::oracle::Oracle;
use anyhow::{Context, Result};
use serde_json::json;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

/// Each figure is the median of this many tries.
const TRIES: usize = 3;

enum Task {
    /// An HTTP path, and the command that does the same, for a fund.
    Fund(&'static str, &'static [&'static str], String),
    Sql(String),
}

pub async fn run(binary: &Path, cluster: &Cluster, oracle: &Oracle) -> Result<()> {
    let (client, block) = (&cluster.clients[0], oracle.grid().through.to_string());
    println!("{:<34}{:>12}{:>12}{:>12}", "milliseconds", "HTTP", "psql", "CLI");
    for (name, task) in tasks(oracle)? {
        let mut cli = Command::new(binary);
        cli.args(["--url", client.url(), "--format", "csv"]).env("LEDGERPROOF_TOKEN", &cluster.manifest.token);
        let sql = match &task {
            Task::Fund(path, command, fund) => {
                cli.args(*command).args([fund, "--at", &block]);
                (*path == "/v1/holdings").then(|| format!("SELECT * FROM holdings('{fund}')"))
            }
            Task::Sql(sql) => {
                cli.args(["sql", sql]);
                Some(sql.clone())
            }
        };
        let psql = match sql {
            Some(sql) => {
                time_command(Command::new("psql").args([&cluster.manifest.nodes[0].pg, "--csv", "-c", &sql])).await
            }
            None => "-".into(),
        };
        let http = median(async || over_http(client, &task, &block).await).await;
        println!("{name:<34}{http:>12}{psql:>12}{:>12}", time_command(&mut cli).await);
    }
    Ok(())
}

fn tasks(oracle: &Oracle) -> Result<Vec<(String, Task)>> {
    let (block, funds) = (oracle.grid().through, oracle.owners());
    let largest = oracle.largest_owner().context("the chain has no funds")?;
    let token = oracle
        .holdings(largest, block)
        .and_then(|mut held| held.find(|(asset, _)| asset.id.is_none()))
        .context("no fund holds a token")?
        .0
        .token;
    let mut tasks = Vec::new();
    for (size, fund) in [("a typical", funds[funds.len() / 2].as_str()), ("the largest", largest)] {
        tasks.extend([
            (format!("holdings of {size} fund"), Task::Fund("/v1/holdings", &["holdings"], fund.into())),
            (format!("statement of {size} fund"), Task::Fund("/v1/statement", &["statement"], fund.into())),
        ]);
    }
    let queries = [
        ("one block's events", format!("SELECT * FROM events WHERE block = {}", block - 1)),
        (
            "one token's transfers",
            format!("SELECT * FROM transfers WHERE token = '{}' LIMIT 1000", const_hex::encode_prefixed(token)),
        ),
        ("count of all events", "SELECT count(*) FROM events".into()),
        (
            "ten busiest tokens, with sums",
            "SELECT token, count(*) n, sum(amount) FROM transfers GROUP BY 1 ORDER BY n DESC LIMIT 10".into(),
        ),
    ];
    tasks.extend(queries.map(|(name, sql)| (name.into(), Task::Sql(sql))));
    Ok(tasks)
}

async fn over_http(client: &Client, task: &Task, block: &str) -> Result<()> {
    let reply = match task {
        Task::Fund(path, _, fund) => client.get(path, &[("fund", fund.clone()), ("at", block.into())]).await,
        Task::Sql(sql) => client.post("/v1/sql", &json!({"sql": sql})).await,
    };
    reply?.ok().map(drop)
}

async fn time_command(command: &mut Command) -> String {
    median(async || tokio::task::block_in_place(|| crate::process::run(command)).map(drop)).await
}

/// A cell of the table. A failure is printed beside it, and does not end the run.
async fn median(mut attempt: impl AsyncFnMut() -> Result<()>) -> String {
    let mut times = Vec::new();
    for _ in 0..TRIES {
        let started = Instant::now();
        if let Err(error) = attempt().await {
            // The rest of the error would quote the command, credentials and all.
            eprintln!("{}", error.root_cause());
            return "failed".into();
        }
        times.push(started.elapsed());
    }
    times.sort();
    format!("{:.1}", times[TRIES / 2].as_secs_f64() * 1e3)
}
