//! The node, its HTTP interface and the command line.

mod abi_repair;
mod archive_watch;
mod chain;
mod cli;
mod demo;
mod gauge;
mod http;
mod logs;
mod node;
mod postgres;
mod rotation;
mod rows;
mod setup;
mod sql_holdings;
mod zones;

use clap::{Parser, Subcommand};
use std::io::Write;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Turns a blockchain's events into queryable tables, and proves for every block that nothing was missed or counted
/// twice.
#[derive(Parser)]
#[command(version, after_help = "Exit status: 0 for success, 1 if a check found something wrong, 2 for an error.")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    client: cli::Options,
    /// Exits when standard input closes, so that a child does not outlive whatever started it.
    #[arg(long, global = true, hide = true, env = demo::TETHER_VARIABLE)]
    tethered: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Starts a simulated chain and a cluster on this machine, and runs until interrupted
    Demo(demo::Demo),
    #[command(flatten)]
    Ask(cli::Ask),
    #[command(flatten)]
    Evidence(cli::Evidence),
    #[command(flatten)]
    Administer(cli::Administer),
    /// Runs one node
    Node(node::Run),
    #[command(flatten)]
    Setup(setup::Setup),
    /// Runs or describes the simulated chain
    #[command(subcommand)]
    Corvid(chain::Corvid),
}

fn main() {
    let Arguments { command, client, tethered } = Arguments::parse();
    if tethered {
        demo::exit_with_parent();
    }
    let done = |()| ExitCode::SUCCESS;
    let result = match command {
        Command::Demo(demo) => block_on(1, demo.run()).map(done),
        Command::Ask(ask) => block_on(1, ask.run(client)),
        Command::Evidence(evidence) => block_on(cores(), evidence.run(client)),
        Command::Administer(administer) => block_on(1, administer.run(client)),
        Command::Node(node) => node.run().map(done),
        Command::Setup(setup) => setup.run().map(done),
        Command::Corvid(corvid) => corvid.run().map(done),
    };
    // A reader such as `head` that has seen enough is no failure.
    let is_unread = |error: &std::io::Error| error.kind() == std::io::ErrorKind::BrokenPipe;
    let status = match result {
        Ok(code) => i32::from(code != ExitCode::SUCCESS),
        Err(error) if error.downcast_ref().is_some_and(is_unread) => 0,
        Err(error) => {
            logs::last_words(&format!("error: {error:#}"));
            2
        }
    };
    std::io::stdout().flush().ok();
    exit(status)
}

/// Runs no destructor of a C library. Other threads still run, and AWS-LC aborts if they use what its destructors have freed.
#[allow(unsafe_code)]
fn exit(status: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { nix::libc::_exit(status) }
}

/// Runs `work` on a new runtime, and abandons whatever it leaves running.
fn block_on<T>(threads: usize, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A container's first process ignores every signal that it does not ask for. Later threads inherit the mask.
fn exit_on_signals() -> anyhow::Result<()> {
    use nix::sys::signal::{SigSet, Signal};
    let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    signals.thread_block()?;
    let wait = move || {
        if let Ok(signal) = signals.wait() {
            tracing::info!(%signal, "stopping");
            logs::flush();
            exit(128 + signal as i32);
        }
    };
    Ok(net::supervisor::vital_thread("signals", wait)?)
}

/// Readies a process that serves: signals, its log, and room for many sockets.
fn become_server() -> anyhow::Result<()> {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    const OPEN_FILES: u64 = 65_536;
    // Freed memory is kept for the next segment, which would otherwise fault it in again. See journal/copy-cost.md.
    const PURGE_DELAY_MS: std::ffi::c_long = 10_000;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    exit_on_signals()?;
    logs::start()?;
    let (soft, hard) = getrlimit(RLIMIT_NOFILE)?;
    Ok(setrlimit(RLIMIT_NOFILE, hard.min(OPEN_FILES).max(soft), hard)?)
}
