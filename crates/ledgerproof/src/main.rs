//! The one program: it parses the arguments, and hands over to the server, the command line, the set-up or the demo.

mod chain;
mod demo;
mod signer;

use admission::CountingAllocator;
use clap::{Parser, Subcommand};
use ethereum_rpc::{Url, origin};
use runtime::{block_on, exit, logs};
use std::io::Write;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: CountingAllocator<mimalloc::MiMalloc> = CountingAllocator(mimalloc::MiMalloc);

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
    /// Starts a cluster on this machine, for a simulated chain or an Ethereum endpoint, and runs until interrupted
    Demo(demo::Demo),
    #[command(flatten)]
    Ask(cli::Ask),
    #[command(flatten)]
    Evidence(cli::Evidence),
    /// Closes a period, lists the closed ones, or shows what has been restated in one
    #[command(subcommand)]
    Period(cli::Period),
    /// Lists the breaks of saved reconciliations, and explains and approves them
    #[command(subcommand)]
    Breaks(cli::Breaks),
    #[command(flatten)]
    Administer(cli::Administer),
    #[command(flatten)]
    Account(cli::Account),
    /// Runs one node
    Node(server::Run),
    #[command(flatten)]
    Setup(setup::Setup),
    /// Signs the Ethereum blocks that its endpoints call finalized, for a cluster to certify
    Signer(signer::Run),
    /// Runs or describes the simulated chain
    #[command(subcommand)]
    Corvid(chain::Corvid),
}

/// The error quotes the argument, which may be a URL with a provider's key in it.
fn refuse(error: &clap::Error) -> ! {
    if !error.use_stderr() {
        error.exit();
    }
    let shown = |quoted: &str| match quoted.parse::<Url>() {
        Ok(url) if url.origin().is_tuple() => origin(&url),
        _ => quoted.to_owned(),
    };
    eprint!("{}", Vec::from_iter(error.to_string().split('\'').map(shown)).join("'"));
    exit(2)
}

fn main() {
    let Arguments { command, client, tethered } = Arguments::try_parse().unwrap_or_else(|error| refuse(&error));
    let tether = if tethered { demo::exit_with_parent() } else { Ok(()) };
    let done = |()| ExitCode::SUCCESS;
    let result = tether.and_then(|()| runtime::checked_cores()).and_then(|cores| match command {
        Command::Demo(demo) => block_on(1, demo.run()).map(done),
        Command::Ask(ask) => block_on(1, ask.run(client)),
        Command::Evidence(evidence) => block_on(cores, evidence.run(client)),
        Command::Period(period) => block_on(1, period.run(client)),
        Command::Breaks(breaks) => block_on(1, breaks.run(client)),
        Command::Administer(administer) => block_on(1, administer.run(client)),
        Command::Account(account) => block_on(1, account.run(client)).map(done),
        Command::Node(node) => node.run().map(done),
        Command::Setup(setup) => setup.run().map(done),
        Command::Signer(signer) => signer.run().map(done),
        Command::Corvid(corvid) => corvid.run().map(done),
    });
    let flushed = std::io::stdout().flush().map_err(Into::into);
    let status = match result.and_then(|code| cli::found(code != ExitCode::SUCCESS, flushed)) {
        Ok(is_wrong) => i32::from(is_wrong),
        Err(error) if cli::is_closed_pipe(&error) => 0,
        Err(error) => {
            logs::last_words(&format!("error: {error:#}"));
            2
        }
    };
    exit(status)
}
