//! Makes certificates and proofs, and checks them with no cluster.

use super::Options;
use super::client::Call;
use super::files::BooksOptions;
use super::print::Format;
use anyhow::{Context, Result, bail, ensure};
use corvid::{B256, Height};
use evidence::{
    Claim, Conflict, Document, Head, Keys, MAX_FILE_BYTES, Preparation, Rejection, ReplayError, Replayed, Signed,
    Verdict,
};
use reqwest::{Method, Url};
use serde_json::json;
use setup::read_start;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Evidence {
    /// Makes a signed certificate of holdings, a statement or a reconciliation
    Certify(Box<Certify>),
    /// Makes a signed proof about the log
    #[command(subcommand)]
    Prove(Prove),
    /// Checks certificates and proofs with no cluster, and exits 1 if one is rejected or two conflict
    Verify(Verify),
}

#[derive(clap::Args)]
pub struct Certify {
    #[arg(required_unless_present_any = ["wallet", "books"])]
    fund: Option<String>,
    /// Any address, in place of a fund
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["fund", "books"])]
    wallet: Option<String>,
    /// A certified block, or a date or time with its zone [default: W]
    #[arg(long)]
    at: Option<String>,
    /// Certifies a roll-forward of each token, not the holdings
    #[arg(long)]
    statement: bool,
    /// Where the statement's opening balances stand, in the form of --at [default: before block 0]
    #[arg(long, requires = "statement")]
    after: Option<String>,
    /// Certifies the reconciliation of this books file: of FUND, or else of every fund in it
    #[arg(long, value_name = "FILE", conflicts_with = "statement")]
    books: Option<PathBuf>,
    #[command(flatten)]
    books_options: BooksOptions,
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
    /// Whom the page names as its preparer [default: a line to write on]
    #[arg(long, value_name = "NAME")]
    preparer: Option<String>,
}

#[derive(clap::Args)]
pub struct Verify {
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The public key that signs the chain's checkpoints
    #[arg(long, value_name = "KEY")]
    chain_key: B256,
    /// The cluster's public key. If it has had several, repeat this or put commas between
    #[arg(long = "cluster-key", value_name = "KEY", required = true, value_delimiter = ',')]
    cluster_keys: Vec<B256>,
    /// Also recomputes each report from an endpoint of its chain, which need not be trusted. The chain is read once
    #[arg(long, value_name = "URL")]
    replay: Option<Url>,
    /// Also checks that all the files belong to one append-only log
    #[arg(long)]
    one_log: bool,
    /// Writes the file's page, if it is accepted
    #[arg(long, value_name = "PAGE")]
    html: Option<PathBuf>,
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
        let since = self.since.as_deref().map(head_of).transpose()?;
        let call = match &self.books {
            Some(books) => self.books_options.upload("certificate", books)?,
            None => Call::get("certificate").with("kind", self.statement.then_some("statement")),
        };
        let call =
            call.with("fund", self.fund).with("wallet", self.wallet).with("at", self.at).with("after", self.after);
        let call = self.versions.add_to(call).with("log_size", self.log_size);
        self.output.fetch(options, call, since, None).await
    }
}

impl Prove {
    async fn run(self, options: &Options) -> Result<()> {
        let call = |what| Call::new(Method::GET, &["proof", what]);
        match self {
            Self::Event { block, tx_index, event_index, within, output } => {
                let call = call("event").with("block", Some(block)).with("tx_index", Some(tx_index));
                let log = within.as_deref().map(head_of).transpose()?;
                output.fetch(options, call.with("event_index", Some(event_index)), None, log).await
            }
            Self::Link { first, second, output } => {
                let mut heads = [head_of(&first)?, head_of(&second)?];
                heads.sort_by_key(|head| head.size);
                output.fetch(options, call("link"), Some(heads[0]), Some(heads[1])).await
            }
            Self::Dispute { output } => output.fetch(options, call("dispute"), None, None).await,
        }
    }
}

impl Output {
    /// Asks for a file under the root `log` and extending `since`, where those are given, and saves it.
    async fn fetch(self, options: &Options, call: Call, since: Option<Head>, log: Option<Head>) -> Result<()> {
        let call = call.with("since", since.map(|head| head.size)).with("log_size", log.map(|head| head.size));
        let file = options.connect()?.bytes(&call).await?;
        let document = Document::parse(&file).context("the node sent a wrong file")?;
        let signed = evidence::verify(&file, &document.own_keys()).context("the node sent a wrong file")?;
        for (wanted, given) in [(since, document.since.as_ref().map(|since| since.head())), (log, Some(document.log))] {
            if let Some(Head { size, root }) = wanted.filter(|&wanted| Some(wanted) != given) {
                bail!(
                    "the certificate is not of this cluster's log: its first {size} blocks do not have the root {root}"
                );
            }
        }
        let verdict = signed.verdict(None);
        write(&self.out, &file)?;
        self.html
            .map(|path| write(&path, signed.page(&verdict, &Preparation::now(self.preparer)).as_bytes()))
            .transpose()?;
        let (path, Document { chain_key, cluster_key, .. }) = (self.out.display(), document);
        if options.format == Format::Json {
            let summary = json!({"file": path.to_string(), "title": verdict.title, "warnings": verdict.warnings, "digest": signed.digest()});
            return Ok(writeln!(std::io::stdout(), "{summary}")?);
        }
        let command = format!("ledgerproof verify {path} --chain-key {chain_key} --cluster-key {cluster_key}");
        Ok(writeln!(
            std::io::stdout(),
            "{}\n{}Wrote {path}. Anyone who has the two keys can check it:\n  {command}",
            verdict.title,
            warning_lines(&verdict)
        )?)
    }
}

fn warning_lines(verdict: &Verdict) -> String {
    verdict.warnings.iter().map(|line| format!("WARNING: {line}\n")).collect()
}

/// What `verify` says of several files that it accepts, unless it has shown them to be of one history.
const UNLINKED: &str = "No file contradicts another, but nothing here shows that all are of one history. \
    To have that proved, add the files that `prove link` makes, and --one-log.";

/// Why `verify` does not accept its files.
enum Failure {
    Rejected(String),
    /// The check could not be made.
    Error(anyhow::Error),
}

impl Failure {
    fn of(file: &Path, reason: Rejection) -> Self {
        Self::Rejected(format!("{}: {reason}", file.display()))
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Error(error)
    }
}

impl Verify {
    async fn run(self, format: Format) -> Result<ExitCode> {
        ensure!(self.html.is_none() || self.files.len() == 1, "--html draws one file at a time");
        match (self.check().await, format) {
            (Ok((verdicts, log)), Format::Json) => {
                writeln!(std::io::stdout(), "{}", json!({"accepted": true, "files": verdicts, "one_log": log}))?;
            }
            (Ok((verdicts, log)), _) => self.print(&verdicts, log)?,
            (Err(Failure::Error(error)), _) => return Err(error),
            (Err(Failure::Rejected(reason)), _) => {
                eprintln!("REJECTED: {reason}");
                if format == Format::Json {
                    // A closed pipe must not turn a rejection into a success.
                    writeln!(std::io::stdout(), "{}", json!({"accepted": false, "reason": reason})).ok();
                }
                return Ok(ExitCode::FAILURE);
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    async fn check(&self) -> Result<(Vec<Verdict>, Option<Head>), Failure> {
        let keys = Keys { chain: self.chain_key, cluster: self.cluster_keys.clone() };
        let mut files = Vec::new();
        for path in &self.files {
            files.push(evidence::verify(&read_limited(path)?, &keys).map_err(|reason| Failure::of(path, reason))?);
        }
        evidence::check_no_conflict(&files).map_err(|Conflict { files, reason }| {
            let [one, other] = files.map(|nth| self.files[nth].display());
            Failure::Rejected(format!("{one} conflicts with {other}: {reason}"))
        })?;
        let replayed = self.replay(&files).await?;
        let verdicts: Vec<_> = files.iter().enumerate().map(|(nth, file)| file.verdict(replayed.get(&nth))).collect();
        let log = match evidence::check_one_log(&files) {
            Err(Rejection(reason)) if self.one_log => return Err(Failure::Rejected(reason)),
            log => log.ok().filter(|_| self.one_log || files.len() > 1),
        };
        if let Some(path) = &self.html {
            write(path, files[0].page(&verdicts[0], &Preparation::now(None)).as_bytes())?;
        }
        Ok((verdicts, log))
    }

    /// What was read for each certificate, by its place among the files.
    async fn replay(&self, files: &[Signed]) -> Result<BTreeMap<usize, Replayed>, Failure> {
        let Some(url) = &self.replay else { return Ok(BTreeMap::new()) };
        let certificates = files.iter().enumerate().filter_map(|(nth, file)| match file.claim() {
            Claim::Certificate(bound, report) => Some((nth, (bound, report))),
            Claim::Event(..) | Claim::Link(_) | Claim::Dispute(_) | Claim::Package(..) => None,
        });
        let (places, certificates): (Vec<_>, Vec<_>) = certificates.unzip();
        let blocks = certificates.iter().map(|(bound, _)| bound.block + 1).max().unwrap_or(0);
        let kind = files[places.first().copied().unwrap_or(0)].document().finality;
        let bar = indicatif::ProgressBar::new(blocks).with_finish(indicatif::ProgressFinish::AndClear);
        match evidence::replay(&certificates, (kind, url.as_str()), runtime::cores(), |done| {
            bar.set_position(done.blocks)
        })
        .await
        {
            Ok(replayed) => Ok(places.into_iter().zip(replayed).collect()),
            Err(ReplayError::Rejected(nth, reason)) => Err(Failure::of(&self.files[places[nth]], reason)),
            Err(error @ ReplayError::Source(..)) => Err(Failure::Error(error.into())),
        }
    }

    fn print(&self, verdicts: &[Verdict], log: Option<Head>) -> std::io::Result<()> {
        let mut out = std::io::stdout().lock();
        for (path, verdict @ Verdict { title, proved, attested, trusted, .. }) in self.files.iter().zip(verdicts) {
            write!(out, "ACCEPTED: {}: {title}\n{}", path.display(), warning_lines(verdict))?;
            let sections = [
                ("It proves", proved),
                ("It only attests, on the cluster's word", attested),
                ("For finality it trusts", trusted),
            ];
            for (heading, lines) in sections.into_iter().filter(|(_, lines)| !lines.is_empty()) {
                writeln!(out, "{heading}:\n  - {}", lines.join("\n  - "))?;
            }
        }
        match log {
            Some(Head { size, root }) => {
                writeln!(out, "All belong to one append-only log, of {size} blocks with the root {root}.")
            }
            None if self.files.len() > 1 => writeln!(out, "{UNLINKED}"),
            None => Ok(()),
        }
    }
}

/// Reads just enough of an oversized file to have it refused.
fn read_limited(path: &Path) -> Result<Vec<u8>> {
    read_start(path, MAX_FILE_BYTES + 1)
}

fn head_of(path: &Path) -> Result<Head> {
    Ok(Document::parse(&read_limited(path)?).with_context(|| format!("{} is no certificate", path.display()))?.log)
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}
