//! The harness's command line. `docs/internals/testing.md` is its manual.

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use corvid_sim::Simulator;
use futures::{StreamExt, TryStreamExt, stream};
use harness::Oracle;
use harness::bench::{
    SAMPLED_WALLETS, ageing, backfill, cold, gap, mixed, new_fund, onboarding, overload, queries, wallets,
};
use harness::chain::Site;
use harness::check::{Report, Timing, check, check_against_chain};
use harness::client::Client;
use harness::load::{Load, Plan, Sample, Target};
use harness::oracle::{Detail, Funds, Grid};
use harness::record::{self, Recorder};
use harness::rpc::Rpc;
use harness::scenario::{self, RECORD_FILE, Scenario};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Faults, checks and benchmarks for LedgerProof, on real processes.
#[derive(Parser)]
enum Command {
    /// Measures certified events per CPU-second, from an empty cluster.
    Backfill {
        #[command(flatten)]
        options: backfill::Options,
        #[command(flatten)]
        place: Place,
    },
    /// Measures holdings latency and the reconciliation of all funds.
    Queries {
        #[command(flatten)]
        options: queries::Options,
        #[command(flatten)]
        place: Place,
    },
    /// Measures look-ups of wallets that are in no fund, of transactions, and of a fund's movements.
    Wallets {
        #[command(flatten)]
        options: wallets::Options,
        #[command(flatten)]
        place: Place,
    },
    /// Measures many analysts' questions about funds, other wallets and transactions, second by second.
    Mixed {
        #[command(flatten)]
        options: mixed::Options,
        #[command(flatten)]
        place: Place,
    },
    /// Measures right answers under a flood of questions, and beside one analyst who takes all that the limits allow.
    Overload {
        #[command(flatten)]
        options: overload::Options,
        #[command(flatten)]
        local: Local,
    },
    /// Measures holdings while hundreds of imports, a giant fund and an ABI arrive. They stay registered.
    Onboarding {
        #[command(flatten)]
        options: onboarding::Options,
        #[command(flatten)]
        place: Place,
    },
    /// Counts the requests to a distant bucket, and times a restore from it and questions about cold files.
    Cold {
        #[command(flatten)]
        options: cold::Options,
        #[command(flatten)]
        local: Local,
    },
    /// Reports what grows while a cluster follows the tip, takes imports and questions, and is restarted.
    Ageing {
        #[command(flatten)]
        options: ageing::Options,
        #[command(flatten)]
        local: Local,
    },
    /// Measures how soon a running cluster answers for newly registered funds, which stay registered.
    NewFund {
        #[command(flatten)]
        remote: Remote,
        /// A file from `harness oracle`.
        #[arg(long)]
        oracle: PathBuf,
        /// The funds file.
        #[arg(long)]
        funds: PathBuf,
        /// The funds to register again under new names [default: the median and the largest, by wallets].
        #[arg(long, value_delimiter = ',')]
        copy: Vec<String>,
    },
    /// Measures how soon a running cluster reports withheld events.
    Gap {
        #[command(flatten)]
        remote: Remote,
        /// Every Corvid replica that the cluster reads.
        #[arg(long, value_delimiter = ',', required = true)]
        source: Vec<String>,
        /// A block of history that backfill has not reached [default: a coming block of the tip].
        #[arg(long)]
        block: Option<u64>,
    },
    /// Runs fault scenarios, and checks each record against the promises.
    Run(Run),
    /// Runs one scenario in the namespaces that `run` has made for it.
    #[command(hide = true)]
    RunOne { scenario: PathBuf, binary: PathBuf, dir: PathBuf },
    /// Puts a running cluster under load, and records what every client sent and got.
    Load(LoadCommand),
    /// Checks records against the promises.
    Check(Check),
    /// Works out a history's answers from the generator, and saves them.
    Oracle(OracleCommand),
    /// Learns first pages for a brief oracle, from the whole answers of a running cluster that match its fingerprints.
    Pages {
        #[command(flatten)]
        remote: Remote,
        /// A file from `harness oracle`.
        #[arg(long)]
        oracle: PathBuf,
        /// The most blocks to learn them at. A load then asks for them at those alone.
        #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..))]
        marks: u64,
        #[arg(long)]
        out: PathBuf,
    },
}

#[derive(Args)]
struct Local {
    /// The product [default: the ledgerproof beside this program, which serves a benchmark's chain in either case].
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Where scratch folders go.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

/// A cluster that is already running.
#[derive(Args)]
struct Remote {
    /// Its query nodes.
    #[arg(long, value_delimiter = ',', requires = "token")]
    url: Vec<String>,
    #[arg(long, env = "LEDGERPROOF_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Its certificate authority's PEM file, for https.
    #[arg(long)]
    ca: Option<PathBuf>,
    /// Asks for funds' holdings without their items.
    #[arg(long)]
    no_items: bool,
    /// A file from `harness pages`, for a brief oracle.
    #[arg(long)]
    pages: Option<PathBuf>,
}

/// Where a benchmark runs: on a cluster of its own, or with --oracle on a running one.
#[derive(Args)]
struct Place {
    #[command(flatten)]
    local: Local,
    #[command(flatten)]
    remote: Remote,
    /// A file from `harness oracle`, for the cluster at --url.
    #[arg(long, requires = "url")]
    oracle: Option<PathBuf>,
}

#[derive(Args)]
struct Run {
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    #[command(flatten)]
    local: Local,
    /// Scenarios at a time [default: one for every 6 cores].
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Also fails if lag or recovery passed its limit, which means something only on a quiet machine.
    #[arg(long)]
    timed: bool,
}

#[derive(Args)]
struct LoadCommand {
    #[command(flatten)]
    remote: Remote,
    /// Corvid replicas, whose checkpoints lag is measured from.
    #[arg(long, value_delimiter = ',')]
    source: Vec<String>,
    /// The funds file.
    #[arg(long)]
    funds: PathBuf,
    /// A TOML file with the keys of a scenario's [load].
    #[arg(long)]
    plan: Option<PathBuf>,
    /// Keeps holdings and scans to the blocks that this file from `harness oracle` knows.
    #[arg(long)]
    oracle: Option<PathBuf>,
    #[arg(long)]
    seconds: u64,
    #[arg(long)]
    out: PathBuf,
}

#[derive(Args)]
struct Check {
    /// Records, and files of faults injected from outside. Their times must come from one clock.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A Corvid replica to read the right answers from.
    #[arg(long, requires = "funds", required_unless_present = "oracle", conflicts_with = "oracle")]
    source: Option<String>,
    /// The funds file.
    #[arg(long)]
    funds: Option<PathBuf>,
    /// A file from `harness oracle`. Answers at blocks that it does not know go unjudged.
    #[arg(long)]
    oracle: Option<PathBuf>,
}

#[derive(Args)]
struct OracleCommand {
    /// A Corvid profile's name or file.
    #[arg(long)]
    profile: PathBuf,
    /// The chain's state folder. If it has no checkpoints yet, they are made too.
    #[arg(long)]
    dir: PathBuf,
    /// About how many blocks, evenly spread, to keep the answers at. The last of history is always one.
    #[arg(long, default_value_t = 64)]
    marks: u64,
    /// The most wallets of no fund to follow.
    #[arg(long, default_value_t = SAMPLED_WALLETS)]
    wallets: usize,
    /// The wallets of a further fund that a brief oracle follows, for `harness onboarding` to import.
    #[arg(long, default_value_t = 0)]
    giant: usize,
    #[arg(long, default_value = "full")]
    detail: Detail,
    #[arg(long)]
    out: PathBuf,
}

#[tokio::main]
async fn main() -> Result<()> {
    // An interrupt drops the running command, which deletes its scratch folders.
    let mut terminated = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = terminated.recv() => anyhow::bail!("terminated"),
        outcome = execute(Command::parse()) => outcome,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
}

async fn execute(command: Command) -> Result<()> {
    match command {
        Command::Backfill { options, place } => match &place.oracle {
            Some(oracle) => backfill::run_against(&place.remote.clients()?, &place.remote.oracle(oracle)?).await,
            None => backfill::run(&options, &place.local.site(&place.scratch()?)?).await,
        },
        Command::Queries { options, place } => match &place.oracle {
            Some(oracle) => {
                queries::run_against(&options, &place.remote.clients()?, &place.remote.oracle(oracle)?).await
            }
            None => queries::run(&options, &place.local.site(&place.scratch()?)?).await,
        },
        Command::Overload { options, local } => overload::run(&options, &local.site(&local.scratch("bench")?)?).await,
        Command::Wallets { options, place } => match &place.oracle {
            Some(oracle) => {
                wallets::run_on(&options, &place.remote.clients()?, None, &place.remote.oracle(oracle)?).await
            }
            None => wallets::run(&options, &place.local.site(&place.scratch()?)?).await,
        },
        Command::Mixed { options, place } => match &place.oracle {
            Some(oracle) => {
                mixed::run_on(&options, &place.remote.clients()?, None, &place.remote.oracle(oracle)?).await
            }
            None => mixed::run(&options, &place.local.site(&place.scratch()?)?).await,
        },
        Command::Onboarding { options, place } => match &place.oracle {
            Some(oracle) => {
                onboarding::run_on(&options, &place.remote.clients()?, None, &place.remote.oracle(oracle)?).await
            }
            None => onboarding::run(&options, &place.local.site(&place.scratch()?)?).await,
        },
        Command::Cold { options, local } => cold::run(&options, &local.site(&local.scratch("bench")?)?).await,
        Command::Ageing { options, local } => ageing::run(&options, &local.site(&local.scratch("bench")?)?).await,
        Command::NewFund { remote, oracle, funds, copy } => {
            new_fund::run(&remote.clients()?, &remote.oracle(&oracle)?, &funds, &copy).await
        }
        Command::Gap { remote, source, block } => gap::run(&remote.clients()?, &sources(&source)?, block).await,
        Command::Run(run) => run.all().await,
        Command::RunOne { scenario, binary, dir } => {
            print!("{}", scenario::run(&Scenario::read(&scenario)?, &Site::for_tests(&binary, &dir)?).await?);
            Ok(())
        }
        Command::Load(load) => load.run().await,
        Command::Check(command) => {
            let report = command.run().await?;
            report.full_verdict()?;
            print!("{report}");
            Ok(())
        }
        Command::Oracle(OracleCommand { profile, dir, marks, wallets, giant, detail, out }) => {
            let simulator = Simulator::load_unprepared(profile, &dir)?;
            let funds = Funds::parse(&simulator.funds_csv())?;
            let is_ethereum = simulator.profile().ethereum;
            ensure!(detail == Detail::Full || !is_ethereum, "a chain in Ethereum's format needs a full oracle");
            let grid = Grid::spread(simulator.history_blocks(), marks);
            match detail {
                Detail::Full => Oracle::from_generator(&simulator, funds, grid, detail, wallets)?.save(&out),
                Detail::Brief => Oracle::of_long_history(&simulator, funds, grid, wallets, giant)?.save(&out),
            }
        }
        Command::Pages { remote, oracle, marks, out } => {
            let mut oracle = Oracle::load(&oracle)?;
            oracle.learn_pages(&remote.clients()?, marks).await?;
            oracle.save_pages(&out)
        }
    }
}

fn sources(urls: &[String]) -> Result<Vec<Rpc>> {
    urls.iter().map(|url| Rpc::new(url)).collect()
}

fn own_ledgerproof() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("ledgerproof"))
}

impl Local {
    fn binary(&self) -> Result<PathBuf> {
        self.binary.clone().map_or_else(own_ledgerproof, Ok)
    }

    fn site(&self, scratch: &tempfile::TempDir) -> Result<Site> {
        Ok(Site { simulator: own_ledgerproof()?, ..Site::new(&self.binary()?, scratch.path())? })
    }

    fn scratch(&self, name: &str) -> Result<tempfile::TempDir> {
        Ok(tempfile::Builder::new().prefix(&format!("harness-{name}-")).tempdir_in(&self.dir)?)
    }
}

impl Place {
    fn scratch(&self) -> Result<tempfile::TempDir> {
        ensure!(self.remote.url.is_empty(), "--url needs --oracle");
        self.local.scratch("bench")
    }
}

impl Remote {
    fn clients(&self) -> Result<Vec<Client>> {
        ensure!(!self.url.is_empty(), "--url is needed");
        let token = self.token.as_deref().context("--token is needed")?;
        let mut clients = Client::for_nodes(&self.url, token, self.ca.as_deref())?;
        clients.iter_mut().for_each(|client| client.omits_items = self.no_items);
        Ok(clients)
    }

    fn oracle(&self, path: &Path) -> Result<Oracle> {
        let mut oracle = Oracle::load(path)?;
        if self.no_items {
            oracle.drop_items();
        }
        self.pages.iter().try_for_each(|pages| oracle.load_pages(pages))?;
        Ok(oracle)
    }
}

impl Run {
    async fn all(&self) -> Result<()> {
        self.scenarios.iter().try_for_each(|path| Scenario::read(path).map(drop))?;
        let jobs = self.jobs.map_or(std::thread::available_parallelism()?.get().div_ceil(6), usize::from);
        let runs = stream::iter(&self.scenarios).map(|path| self.one(path)).buffer_unordered(jobs);
        let runs: Vec<_> = runs.try_collect().await?;
        let (mut timing, mut faults) = (Timing::default(), 0);
        for (_, entries) in &runs {
            timing.merge(&Timing::of(entries));
            faults += entries.iter().filter(|entry| matches!(entry, record::Entry::Fault(_))).count();
        }
        let causes = Vec::from_iter(runs.iter().filter_map(|(cause, _)| cause.as_deref()));
        let failed = causes.len();
        print!("== in all: {} scenarios, {failed} failed, {faults} faults\n{timing}", runs.len());
        ensure!(failed == 0, "{failed} scenarios failed\n{}", causes.join("\n"));
        if self.timed { timing.verdict() } else { Ok(()) }
    }

    /// Returns why the scenario failed, if it did, and its record. Its folder is kept if it failed or was slow.
    async fn one(&self, path: &Path) -> Result<(Option<String>, Vec<record::Entry>)> {
        let dir = self.local.scratch(&path.file_stem().unwrap_or_default().to_string_lossy())?;
        let arguments = [Path::new("run-one"), path, &self.local.binary()?, dir.path()];
        let (passed, text) = scenario::run_apart(&std::env::current_exe()?, &arguments, dir.path()).await?;
        print!("== {}: {}\n{text}", path.display(), if passed { "passed" } else { "FAILED" });
        let entries = record::read(&dir.path().join(RECORD_FILE)).unwrap_or_default();
        if !passed || (self.timed && !Timing::of(&entries).within_limits()) {
            println!("its record and logs are in {}", dir.keep().display());
        }
        let (seed, cause) = (Scenario::read(path)?.seed, first_cause(&text));
        Ok(((!passed).then(|| format!("FAILED {}, seed {seed}: {cause}", path.display())), entries))
    }
}

/// The first promise that a scenario's output names as broken or untested, with its first violation. Or else how that begins.
fn first_cause(output: &str) -> String {
    let lines = Vec::from_iter(output.lines().map(str::trim));
    let start = ["BROKEN", "UNTESTED"].iter().find_map(|word| lines.iter().position(|line| line.contains(word)));
    Vec::from_iter(lines.into_iter().skip(start.unwrap_or(0)).take(3)).join(" | ")
}

impl LoadCommand {
    async fn run(&self) -> Result<()> {
        ensure!(!self.remote.no_items, "a record is checked with items, so --no-items cannot be used");
        let plan = match &self.plan {
            Some(path) => toml::from_str(&std::fs::read_to_string(path)?)?,
            None => Plan::default(),
        };
        let oracle = self.oracle.as_deref().map(Oracle::load).transpose()?;
        let target = Target {
            clients: self.remote.clients()?,
            sources: sources(&self.source)?,
            funds: Funds::read(&self.funds)?.names(),
            sample: oracle.as_ref().map(Sample::of).unwrap_or_default(),
            grid: oracle.map(|oracle| oracle.grid()),
        };
        let load = Load::start(&plan, &target, &Recorder::to_file(&self.out)?)?;
        tokio::time::sleep(Duration::from_secs(self.seconds)).await;
        load.finish().await
    }
}

impl Check {
    async fn run(&self) -> Result<Report> {
        let entries = self.records.iter().map(|path| record::read(path)).collect::<Result<Vec<_>>>()?.concat();
        match (&self.source, &self.funds, &self.oracle) {
            (Some(source), Some(funds), _) => {
                check_against_chain(&entries, &Rpc::new(source)?, Funds::read(funds)?).await
            }
            (.., oracle) => Ok(check(&entries, &Oracle::load(oracle.as_deref().context("--oracle is needed")?)?)),
        }
    }
}
