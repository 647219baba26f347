//! Makes certificates, proofs and packages.

use super::Options;
use super::client::Call;
use super::package::{self, PackageOptions};
use super::print::Format;
use super::reconcile::Comparison;
use super::verify::{Verify, read_limited};
use anyhow::{Context, Result, bail, ensure};
use corvid::Height;
use evidence::package::{INCLUDED, MANIFEST, is_file_name};
use evidence::{Document, Head, Keys, Preparation, Signed, Verdict};
use reqwest::Method;
use serde_json::json;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Evidence {
    /// Makes a signed certificate of holdings, a statement or a reconciliation, or a period's package
    Certify(Box<Certify>),
    /// Makes a signed proof about the log
    #[command(subcommand)]
    Prove(Prove),
    /// Checks certificates, proofs and packages with no cluster, and exits 1 if one is rejected or two conflict
    Verify(Verify),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("over_time").args(["statement", "transactions"]))]
pub struct Certify {
    #[arg(required_unless_present_any = ["period", "wallet", "books"])]
    fund: Option<String>,
    /// Any address, in place of a fund
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["fund", "books"])]
    wallet: Option<String>,
    /// A certified block, or a date or time with its zone [default: W]
    #[arg(long)]
    at: Option<String>,
    /// Certifies at a closed period's block, versions and log. With no FUND, or if --out ends in /, makes a package there
    #[arg(long, value_name = "NAME")]
    period: Option<String>,
    /// Certifies a roll-forward of each token, not the holdings
    #[arg(long)]
    statement: bool,
    /// Where the period of a statement or of transactions starts, in the form of --at [default: before block 0]
    #[arg(long, requires = "over_time")]
    after: Option<String>,
    /// Certifies the reconciliation of this books file: of FUND, or else of every fund in it
    #[arg(long = "books", value_name = "FILE", group = "books", conflicts_with = "statement")]
    balances: Option<PathBuf>,
    #[command(flatten)]
    comparison: Comparison,
    /// Adds the proof that the log has only been appended to since this certificate
    #[arg(long, value_name = "EARLIER_CERTIFICATE")]
    since: Option<PathBuf>,
    /// Signs the log of this many blocks, so that certificates of one size pass `verify --one-log` with no link [default: W + 1]
    #[arg(long, value_name = "BLOCKS")]
    log_size: Option<u64>,
    #[command(flatten)]
    versions: super::ask::VersionOptions,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    package: PackageOptions,
}

#[derive(clap::Subcommand)]
pub enum Prove {
    /// Proves that an event is in the chain and in the log
    Event {
        block: Height,
        tx_index: u32,
        event_index: u32,
        /// Proves it under this certificate's root [default: the root at W]
        #[arg(long = "in", value_name = "CERTIFICATE")]
        within: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// Proves that two certificates belong to one append-only log, for `verify --one-log`
    Link {
        first: PathBuf,
        second: PathBuf,
        #[command(flatten)]
        output: Output,
    },
    /// Proves that the chain has signed two histories. Given it, `verify` rejects the certificates of the disputed blocks
    Dispute {
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct Output {
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Also writes a page fit to print
    #[arg(long, value_name = "PAGE")]
    html: Option<PathBuf>,
    /// Whom the page names as its preparer. A package always names the user who makes it [default: a line to write on]
    #[arg(long, value_name = "NAME")]
    preparer: Option<String>,
}

impl Evidence {
    pub async fn run(self, options: Options) -> Result<ExitCode> {
        match self {
            Self::Certify(certify) => certify.run(&options).await?,
            Self::Prove(prove) => prove.run(&options).await?,
            Self::Verify(verify) => return verify.run(options.format).await,
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Certify {
    async fn run(self, options: &Options) -> Result<()> {
        let has_books = self.balances.is_some() || self.comparison.transactions.is_some();
        let (out, has_subject) = (&self.output.out, self.fund.is_some() || self.wallet.is_some() || has_books);
        let is_folder = out.is_dir() || out.to_string_lossy().ends_with(std::path::is_separator);
        if let Some(period) = self.period.as_ref().filter(|_| !has_subject || is_folder || self.package.are_given()) {
            ensure!(!has_books, "certify the reconciliation to a file, and add that to a package with --include");
            let has_own_terms = self.at.or(self.after).is_some() || self.since.is_some() || self.log_size.is_some();
            ensure!(
                !has_own_terms && !self.versions.are_given() && self.output.html.is_none(),
                "a package has its period's blocks, versions and log, and an index for its page: leave those options out"
            );
            if self.output.preparer.is_some() {
                eprintln!("note: a package names the user who makes it, so --preparer is ignored");
            }
            let call = self.package.order(period, [self.fund, self.wallet], self.statement)?;
            let (verdict, manifest, keys) = package::fetch(options, &call, out).await?;
            return announce(options.format, out, &verdict, &manifest, keys);
        }
        let since = self.since.as_deref().map(Linked::read).transpose()?;
        let call = match self.comparison.upload("certificate", self.balances.as_deref())? {
            Some(call) => call,
            None => Call::get("certificate").with("kind", self.statement.then_some("statement")),
        };
        let call =
            call.with("fund", self.fund).with("wallet", self.wallet).with("at", self.at).with("after", self.after);
        let call = self.versions.add_to(call).with("period", self.period).with("log_size", self.log_size);
        self.output.fetch(options, call, since, None).await
    }
}

impl Prove {
    async fn run(self, options: &Options) -> Result<()> {
        let call = |what| Call::new(Method::GET, &["proof", what]);
        match self {
            Self::Event { block, tx_index, event_index, within, output } => {
                let call = call("event").with("block", Some(block)).with("tx_index", Some(tx_index));
                let log = within.as_deref().map(document_at).transpose()?.map(|it| it.log);
                output.fetch(options, call.with("event_index", Some(event_index)), None, log).await
            }
            Self::Link { first, second, output } => {
                let mut both = [Linked::read(&first)?, Linked::read(&second)?];
                both.sort_by_key(|it| it.log.size);
                let [earlier, later] = both;
                output.fetch(options, call("link"), Some(earlier), Some(later.log)).await
            }
            Self::Dispute { output } => output.fetch(options, call("dispute"), None, None).await,
        }
    }
}

impl Output {
    /// Asks for a file under the root `log` and extending `since`, where those are given, and saves it.
    async fn fetch(self, options: &Options, call: Call, earlier: Option<Linked>, log: Option<Head>) -> Result<()> {
        let (since, blocks) =
            earlier.map(|it| (it.log, Vec::from_iter(it.horizons.iter().map(u64::to_string)))).unzip();
        let call = call.with("until_blocks", blocks.filter(|it| !it.is_empty()).map(|it| it.join(",")));
        let call = call.with("since", since.map(|head| head.size)).with("log_size", log.map(|head| head.size));
        let file = options.connect()?.bytes(&call).await?;
        let document = Document::parse(&file).context("the node sent a wrong file")?;
        let signed = evidence::verify(&file, &document.own_keys()).context("the node sent a wrong file")?;
        let unlinked = since.filter(|&since| !document.links(since)).or(log.filter(|&log| log != document.log));
        if let Some(Head { size, root }) = unlinked {
            bail!("the certificate is not of this cluster's log: its first {size} blocks do not have the root {root}");
        }
        let verdict = signed.verdict(None);
        write(&self.out, &file)?;
        self.html
            .map(|path| write(&path, signed.page(&verdict, &Preparation::now(self.preparer)).as_bytes()))
            .transpose()?;
        announce(options.format, &self.out, &verdict, &signed, document.own_keys())
    }
}

fn announce(
    format: Format,
    path: &Path,
    verdict: &Verdict,
    signed: &Signed,
    Keys { chain, cluster }: Keys,
) -> Result<()> {
    let (path, title) = (path.display(), &verdict.title);
    if format == Format::Json {
        let summary =
            json!({"file": path.to_string(), "title": title, "warnings": verdict.warnings, "digest": signed.digest()});
        return Ok(writeln!(std::io::stdout(), "{summary}")?);
    }
    let (cluster, warnings) =
        (Vec::from_iter(cluster.iter().map(ToString::to_string)).join(","), warning_lines(verdict));
    let command = format!("ledgerproof verify {path} --chain-key {chain} --cluster-key {cluster}");
    Ok(writeln!(
        std::io::stdout(),
        "{title}\n{warnings}Wrote {path}. Anyone who has the two keys can check it:\n  {command}"
    )?)
}

pub fn warning_lines(verdict: &Verdict) -> String {
    verdict.warnings.iter().map(|line| format!("WARNING: {line}\n")).collect()
}

/// What must be linked of a file, or of a whole package.
struct Linked {
    log: Head,
    /// The blocks past that log on which its certificates rest.
    horizons: BTreeSet<Height>,
}

impl Linked {
    /// A manifest stands for those of its certificates that lie beside it.
    fn read(path: &Path) -> Result<Self> {
        let path = if path.is_dir() { path.join(MANIFEST) } else { path.into() };
        let document = document_at(&path)?;
        let mut horizons = BTreeSet::from_iter(document.horizon());
        let listed = document.package.iter().flat_map(|manifest| &manifest.files);
        let included = listed.filter(|it| it.name.starts_with(INCLUDED) && is_file_name(&it.name));
        for path in included.map(|it| path.with_file_name(&it.name)).filter(|path| path.exists()) {
            horizons.extend(document_at(&path)?.horizon());
        }
        let horizons = horizons.into_iter().map(|(block, _)| block).filter(|&block| block >= document.log.size);
        Ok(Self { log: document.log, horizons: horizons.collect() })
    }
}

fn document_at(path: &Path) -> Result<Document> {
    Document::parse(&read_limited(path)?).with_context(|| format!("{} is no certificate", path.display()))
}

pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}
