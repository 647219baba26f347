//! The log alone, at a fixed rate: nodes in three zones in one process, with real spools, calls and a folder as the archive.
//!
//! `cargo bench --bench rate -- [ENTRIES A SECOND] [SECONDS]`. Its files go in the temporary folder.

use anyhow::{Result, ensure};
use archive::{Archive, Key, Location};
use ledger::{Command, Genesis, LocalLedger, NodeInfo, Roles};
use query_log::{Config, Filter, QueryLog};
use std::path::Path;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const NODES: u32 = 12;

#[tokio::main]
async fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u32>().ok());
    let (rate, seconds, dir) = (numbers.next().unwrap_or(2000), numbers.next().unwrap_or(60), tempfile::tempdir()?);
    let archive = Archive::open(&Location::Folder(dir.path().join("archive")), Key(rand::random()))?;
    archive.establish().await?;
    let roles = Roles { query: false, ledger: false, ..Roles::ALL };
    let ledger = LocalLedger::new(NodeInfo { name: "store".into(), address: String::new(), zone: None, roles });
    ledger.apply(Command::Found(Genesis::default().into()))?;
    let (credentials, mut nodes) = (net::testing::credentials(), Vec::new());
    for nth in 0..NODES {
        let (name, (listener, address)) = (format!("n{nth:02}"), net::testing::listener().await);
        let info =
            NodeInfo { name: name.as_str().into(), address, zone: Some((nth % 3).to_string()), roles: Roles::ALL };
        let (config, mut routes) = (Config::new(dir.path().join(&name), archive.clone()), net::Routes::of(&name));
        let log = QueryLog::open(config, ledger.join(info), net::Peers::new(&credentials)?, &mut routes)?;
        tokio::spawn(log.clone().maintain(store::MemoryStore::new(ledger.clone())));
        nodes.push((log, routes.serve(listener, &credentials)?));
    }

    // Each wait is counted from when its question was due, so a stall shows in all that it delays.
    let (began, mut asking) = (Instant::now(), JoinSet::new());
    for nth in 0..rate * seconds {
        let (due, log) = (began + Duration::from_secs(nth.into()) / rate, nodes[(nth % NODES) as usize].0.clone());
        sleep_until(due).await;
        asking.spawn(async move {
            let (user, wallet) = (rand::random_range(0..1000), rand::random::<u128>());
            let mut request = log.request(&format!("analyst-{user}"), format!("/v1/holdings?wallet=0x{wallet:040x}"));
            request.open();
            request.record(Ok(None)).await.map(|()| due.elapsed())
        });
    }
    let mut waits = asking.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    waits.sort();
    let [median, p99, worst] = [500, 990, 1000].map(|part| waits[(waits.len() - 1) * part / 1000]);
    println!(
        "{} entries in {:.1?}: median {median:.1?}, p99 {p99:.1?}, worst {worst:.1?}",
        waits.len(),
        began.elapsed()
    );

    let (began, mut count) = (Instant::now(), 0);
    let mut reading = nodes[0].0.read(Filter::default(), None).await?;
    println!("the last round took {:.1?}", began.elapsed());
    while let Some(page) = reading.next_page().await {
        count += page.iter().filter(|entry| entry.error.is_none()).count();
    }
    ensure!(count == waits.len() && reading.losses().is_empty(), "the log has {count} answered entries, or a loss");
    let (objects, bytes) = measure(&dir.path().join("archive/query-log"))?;
    println!("read back in {:.1?}; {objects} objects, {} bytes an entry", began.elapsed(), bytes / count as u64);
    Ok(())
}

/// The files below `dir` and their bytes, but for marks.
fn measure(dir: &Path) -> Result<(u64, u64)> {
    let (mut files, mut bytes) = (0, 0);
    for entry in std::fs::read_dir(dir)?.flatten().filter(|entry| entry.file_name() != "marks") {
        let (more, size) = if entry.path().is_dir() { measure(&entry.path())? } else { (1, entry.metadata()?.len()) };
        (files, bytes) = (files + more, bytes + size);
    }
    Ok((files, bytes))
}
