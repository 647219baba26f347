//! Finds the top holders on three worker processes that can all read every file: undisturbed, with a worker killed
//! halfway, and with one paused halfway. `cargo run -- [TRANSFERS]`

use anyhow::{Context, Result};
use datafusion::common::DataFusionError;
use datafusion::execution::SessionStateBuilder;
use datafusion::prelude::{CsvReadOptions, SessionConfig, SessionContext};
use datafusion_distributed::{DistributedExt, SessionStateBuilderExt, Worker, WorkerResolver, display_plan_ascii};
use std::io::{BufWriter, Write};
use std::time::{Duration, Instant};
use std::{fs::File, path::Path, process::Stdio};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tonic::transport::{Server, server::TcpIncoming};
use url::Url;

const WORKERS: usize = 3;
const FILES: u64 = 12;
const TOP_HOLDERS: &str =
    "select recipient, sum(amount) as held from transfers group by 1 order by held desc, 1 limit 20";
/// How long a disturbed query is waited for.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone)]
struct Workers(Vec<Url>);

impl WorkerResolver for Workers {
    fn get_urls(&self) -> Result<Vec<Url>, DataFusionError> {
        Ok(self.0.clone())
    }
}

async fn serve() -> Result<()> {
    let incoming = TcpIncoming::bind("127.0.0.1:0".parse()?)?;
    println!("http://{}", incoming.local_addr()?);
    Ok(Server::builder().add_service(Worker::default().into_worker_server()).serve_with_incoming(incoming).await?)
}

fn write_transfers(dir: &Path, rows: u64) -> Result<()> {
    for nth in 0..FILES {
        let mut file = BufWriter::new(File::create(dir.join(format!("{nth}.csv")))?);
        writeln!(file, "recipient,amount")?;
        for row in (nth..rows).step_by(FILES as usize) {
            let mixed = row.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
            writeln!(file, "w{:039x},{}", mixed % (rows / 4), mixed % 1_000_003)?;
        }
        file.flush()?;
    }
    Ok(())
}

async fn cluster(dir: &Path) -> Result<(Vec<Child>, SessionContext)> {
    let (mut workers, mut urls) = (Vec::new(), Vec::new());
    for _ in 0..WORKERS {
        let mut command = Command::new(std::env::current_exe()?);
        let mut worker = command.arg("worker").stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let line = BufReader::new(worker.stdout.take().context("no output")?).lines().next_line().await?;
        urls.push(line.context("a worker did not start")?.parse()?);
        workers.push(worker);
    }
    let state = SessionStateBuilder::new()
        .with_config(SessionConfig::new().with_target_partitions(2))
        .with_default_features()
        .with_distributed_worker_resolver(Workers(urls))
        .with_distributed_planner()
        .with_distributed_file_scan_config_bytes_per_partition(1)?;
    let session = SessionContext::from(state.build());
    session.register_csv("transfers", dir.to_str().context("an odd path")?, CsvReadOptions::new()).await?;
    Ok((workers, session))
}

/// Sends `signal` to a worker after `delay`, and says how the query ended.
async fn trial(dir: &Path, signal: &str, delay: Duration) -> Result<Duration> {
    let (workers, session) = cluster(dir).await?;
    let (query, worker) = (session.sql(TOP_HOLDERS).await?, workers[0].id().context("a worker has ended")?);
    let started = Instant::now();
    let asking = async { (tokio::time::timeout(PATIENCE, query.collect()).await, started.elapsed()) };
    let disturbing = async {
        tokio::time::sleep(delay).await;
        Command::new("sh").args(["-c", &format!("kill -s {signal} {worker}")]).status().await
    };
    let ((outcome, took), sent) = tokio::join!(asking, disturbing);
    anyhow::ensure!(sent?.success(), "the signal was not sent");
    let outcome = match outcome {
        Ok(Ok(batches)) => format!("{} rows", batches.iter().map(|batch| batch.num_rows()).sum::<usize>()),
        Ok(Err(error)) => format!("failed: {error}"),
        Err(_) => "no answer".into(),
    };
    println!("SIG{signal} after {delay:.1?}: after {took:.1?}, {outcome}");
    Ok(took)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let rows = match std::env::args().nth(1).as_deref() {
        Some("worker") => return serve().await,
        rows => rows.map_or(Ok(3_000_000), str::parse)?,
    };
    let dir = tempfile::tempdir()?;
    write_transfers(dir.path(), rows)?;
    let plan = cluster(dir.path()).await?.1.sql(TOP_HOLDERS).await?.create_physical_plan().await?;
    println!("{}", display_plan_ascii(&*plan, false));
    // It does nothing to a process that is running.
    let undisturbed = trial(dir.path(), "CONT", Duration::ZERO).await?;
    for signal in ["KILL", "KILL", "KILL", "STOP"] {
        trial(dir.path(), signal, undisturbed / 2).await?;
    }
    Ok(())
}
