//! What one request, one funds file or a closed log may cost a node.

use crate::world::{THREE_NODES, Turn, World};
use anyhow::{Context, Result, bail};
use harness::chain::Chain;
use harness::cluster::{Cluster, NodeSpec};
use harness::wait::{require, until};
use serde_json::json;
use std::{cell::Cell, fs};

/// Certified at once, and then still.
pub const TINY_CHAIN: &str = "
    history_blocks = 64
    history_events = 500
    block_time_ms = 3_600_000
    funds = 2
";

/// Has a shell run `script` and then become the first node. Its `$0` is the path that is returned.
pub fn before_first_node(world: &mut World, script: &str) -> String {
    let path = world.turn.site.dir.join("note").display().to_string();
    let script = format!(r#"{script} && exec "$@""#);
    world.cluster.nodes[0].process.wrap(vec!["sh".into(), "-c".into(), script, path.clone()]);
    path
}

/// Whether any of a process's threads for SQL wants a core, and the seconds of CPU time that they have had.
/// Neither depends on how busy the machine is.
fn sql_threads(pid: &str) -> Result<(bool, f64)> {
    let (mut is_runnable, mut ticks) = (false, 0.0);
    for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
        let stat = fs::read_to_string(thread?.path().join("stat")).unwrap_or_default();
        if let Some((_, rest)) = stat.split_once(") ").filter(|(name, _)| name.contains("(sql-")) {
            let fields: Vec<_> = rest.split(' ').collect();
            is_runnable |= fields[0] == "R";
            ticks += fields[11].parse::<f64>()? + fields[12].parse::<f64>()?;
        }
    }
    Ok((is_runnable, ticks / 100.0))
}

/// Hangs up on a statement while it runs, and returns whether it stops within 2 s of CPU time. `sql` takes its size.
async fn stops_when_abandoned(world: &World, pid: &str, sql: impl Fn(u64) -> String) -> Result<bool> {
    const QUIET_LOOKS: u32 = 20;
    assert_eq!(until("a small answer", || async { world.client().rows(&sql(9)).await }).await?, json!([[0]]));

    let (endless, before) = (sql(400_000), sql_threads(pid)?.1);
    let has_run = || async { require(sql_threads(pid)?.1 > before + 0.5, "it has hardly run") };
    tokio::select! {
        reply = world.client().rows(&endless) => bail!("the statement ended: {reply:?}"),
        began = until("the statement to run", has_run) => began?,
    }
    let (at_hang_up, quiet_looks) = (sql_threads(pid)?.1, Cell::new(0));
    let is_decided = || async {
        let (is_runnable, seconds) = sql_threads(pid)?;
        quiet_looks.set(if is_runnable { 0 } else { quiet_looks.get() + 1 });
        require(quiet_looks.get() == QUIET_LOOKS || seconds > at_hang_up + 2.0, "its threads still run")
    };
    until("the statement to stop, or to go on for long", is_decided).await?;
    Ok(quiet_looks.get() == QUIET_LOOKS)
}

#[tokio::test(flavor = "multi_thread")]
async fn work_that_gives_no_rows_stops_when_its_client_has_gone() -> Result<()> {
    let powers = Vec::from_iter((1..=9).map(|nth| format!("power(1.000{nth}, (150 + n % 50)::int)"))).join(" + ");
    let (a, b) = ("generate_series(1, {rows}) a(n)", "generate_series(1, {rows}) b(n)");
    let mut world = World::new(TINY_CHAIN, THREE_NODES).await?;
    let pid_file = before_first_node(&mut world, r#"printf $$ > "$0""#);
    world.cluster.start()?;
    world.cluster.certified(world.chain.history_end()).await?;
    let pid = fs::read_to_string(pid_file)?;
    for rows in [
        format!("{a} JOIN {b} ON a.n % 2 = b.n % 2 AND a.n + b.n < 0"),
        format!("{a} JOIN {b} ON a.n + b.n < 0"),
        format!("{a} WHERE NOT EXISTS (SELECT FROM {b} WHERE a.n % 2 = b.n % 2 AND a.n + b.n > 0)"),
        format!("generate_series(1, {{rows}}::bigint * {{rows}}) a(n) WHERE {powers} < 0"),
        format!("(SELECT n FROM {a} GROUP BY n) g WHERE {powers} + {} < 0", powers.replace("150", "140")),
    ] {
        let sql = |size: u64| format!("SELECT count(*) FROM {}", rows.replace("{rows}", &size.to_string()));
        assert!(stops_when_abandoned(&world, &pid, sql).await?, "{rows} goes on");
    }
    Ok(())
}

/// The first node's standard error is a pipe, which is open as descriptor 3 too when `script` runs.
async fn answers_while_logging_to_a_pipe(script: &str) -> Result<()> {
    let mut world = World::new(TINY_CHAIN, THREE_NODES).await?;
    let script = format!(r#"export RUST_LOG=info && mkfifo "$0" && exec 3<>"$0" 2>"$0" && {script}"#);
    before_first_node(&mut world, &script);
    first_node_answers_and_stops(&world).await
}

async fn first_node_answers_and_stops(world: &World) -> Result<()> {
    world.cluster.start()?;
    world.cluster.watching(world.client().certified(world.chain.history_end())).await?;
    world.cluster.nodes[0].process.signal("TERM")?;
    let exit = || async { world.cluster.nodes[0].process.take_exit().context("it still runs") };
    let status = until("the node to stop", exit).await?;
    assert_eq!(status.code(), Some(143), "{status}");
    Ok(())
}

/// The crash that one can cause is rare, so this asks the dynamic linker what it has run.
#[cfg(target_env = "gnu")]
#[tokio::test(flavor = "multi_thread")]
async fn no_destructor_runs_beside_the_threads_of_a_node_or_command_that_ends() -> Result<()> {
    let mut world = World::new(TINY_CHAIN, THREE_NODES).await?;
    before_first_node(&mut world, "export LD_DEBUG=files");
    first_node_answers_and_stops(&world).await?;
    let mut command = std::process::Command::new(&world.turn.site.binary);
    let failed = command.args(["node", "--config"]).arg(world.turn.site.dir.join("none")).env("LD_DEBUG", "files");
    for said in [world.cluster.nodes[0].process.last_words(usize::MAX), String::from_utf8(failed.output()?.stderr)?] {
        assert!(said.contains("calling init") && !said.contains("calling fini"), "{said}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_answers_and_stops_although_the_reader_of_its_log_has_gone() -> Result<()> {
    answers_while_logging_to_a_pipe("exec 3<&-").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_answers_and_stops_although_its_log_is_a_full_pipe() -> Result<()> {
    answers_while_logging_to_a_pipe(r#"! dd if=/dev/zero of="$0" bs=4096 oflag=nonblock 2>/dev/null"#).await
}

/// Half of what a worker core is given for segments that are many times the size of [`TINY_CHAIN`].
const WORKER_BYTES: u64 = 512 << 20;

/// The worker's peak memory once a wallet with 3,200 transfers is indexed for 2,000 funds, or once that is too much.
async fn peak_with_shared_wallet(is_imported_later: bool) -> Result<u64> {
    let (turn, wallet) = (Turn::take().await?, "b0".repeat(20));
    let transfer = |nth: u64| {
        let signature = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";
        let topics = [signature.to_owned(), format!("0x{nth:064x}"), format!("0x{wallet:0>64}")];
        let (token, amount) = (format!("0x{nth:040x}"), format!("0x{}", "7".repeat(64)));
        format!("{}\n", json!({"block": 10, "address": token, "topics": topics, "data": amount}))
    };
    let events = turn.site.write("extra.jsonl", &(1..=3200).map(transfer).collect::<String>())?;
    let profile = turn.site.write("profile.toml", &format!("{TINY_CHAIN}extra_events = {events:?}"))?;
    let mut chain = Chain::prepare(&turn.site, profile, "127.0.0.1", 1)?;
    let funds = (0..2000).fold("fund,wallet\n".to_owned(), |file, nth| file + &format!("shared-{nth},0x{wallet}\n"));
    if !is_imported_later {
        chain.description.funds_csv = turn.site.write("funds.csv", &funds)?;
    }
    let specs = ["workers=1", "roles=ledger+store", "roles=ledger+store"].map(NodeSpec::on_loopback);
    let cluster = Cluster::init(&turn.site, &chain, &specs)?;
    chain.start().await?;
    cluster.start()?;
    let index = async {
        cluster.certified(chain.history_end()).await?;
        if is_imported_later {
            let import = || async { cluster.clients[0].upload("/v1/funds", &[], funds.clone().into()).await?.ok() };
            until("the import", import).await?;
        }
        until("the index", || async { require(cluster.status().await?.index_backlog == 0, "it has a backlog") })
            .await?;
        let held = || async { cluster.clients[0].rows("SELECT count(*) FROM holdings('shared-7')").await };
        require(until("a fund's holdings", held).await? == json!([[3200]]), "the fund has every token")
    };
    let peak = || anyhow::Ok(cluster.nodes[0].process.usage()?.peak_memory_bytes);
    tokio::select! {
        indexed = index => indexed?,
        full = until("the worker to be full", || async { require(peak()? > WORKER_BYTES, "it is not") }) => full?,
    }
    peak()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_wallet_in_many_funds_is_indexed_within_the_workers_memory() {
    let peak = peak_with_shared_wallet(false).await.unwrap();
    assert!(peak <= WORKER_BYTES, "a small segment is indexed within the worker's memory: {} MiB", peak >> 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_wallet_that_is_imported_into_many_funds_fits_the_workers_memory() {
    let peak = peak_with_shared_wallet(true).await.unwrap();
    assert!(peak <= WORKER_BYTES, "an import is indexed within the worker's memory: {} MiB", peak >> 20);
}
