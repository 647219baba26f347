//! Checks certificates, proofs and packages with no cluster.

use super::evidence::{warning_lines, write};
use super::package;
use super::print::{Format, verdict};
use anyhow::{Result, ensure};
use corvid::B256;
use evidence::{
    Claim, Conflict, Head, Keys, MAX_FILE_BYTES, Preparation, Rejection, ReplayError, Replayed, Signed, Verdict,
};
use reqwest::Url;
use serde_json::json;
use setup::read_start;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Verify {
    /// A certificate, a proof, or a package's folder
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
    /// Names the log of a single file too. Several files must always belong to one append-only log
    #[arg(long)]
    one_log: bool,
    /// Writes the file's page, if it is accepted
    #[arg(long, value_name = "PAGE")]
    html: Option<PathBuf>,
}

/// Why `verify` does not accept its files.
pub enum Failure {
    Rejected(String),
    /// The check could not be made.
    Error(anyhow::Error),
}

impl Failure {
    pub fn of(file: &Path, reason: Rejection) -> Self {
        Self::Rejected(format!("{}: {reason}", file.display()))
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::Error(error)
    }
}

impl Verify {
    pub(crate) async fn run(self, format: Format) -> Result<ExitCode> {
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
                    let printed = writeln!(std::io::stdout(), "{}", json!({"accepted": false, "reason": reason}));
                    return verdict(true, printed.map_err(Into::into));
                }
                return Ok(ExitCode::FAILURE);
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    async fn check(&self) -> Result<(Vec<Verdict>, Option<Head>), Failure> {
        let keys = Keys { chain: self.chain_key, cluster: self.cluster_keys.clone() };
        // Where each argument's files are. A package's manifest comes before its certificates.
        let (mut found, mut places) = (Vec::new(), Vec::new());
        for path in &self.files {
            let start = found.len();
            if path.is_dir() {
                found.extend(package::check(path, &keys)?);
            } else {
                let file = evidence::verify(&read_limited(path)?, &keys).map_err(|reason| Failure::of(path, reason))?;
                found.push((path.clone(), file));
            }
            let of_breaks = if path.is_dir() { package::warnings_of_breaks(path)? } else { Vec::new() };
            places.push((start..found.len(), path.is_dir(), of_breaks));
        }
        let (paths, files): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        evidence::check_no_conflict(&files).map_err(|Conflict { files, reason }| {
            let [one, other] = files.map(|nth| paths[nth].display());
            Failure::Rejected(format!("{one} conflicts with {other}: {reason}"))
        })?;
        let log = evidence::check_one_log(&files).map_err(|Rejection(reason)| Failure::Rejected(reason))?;
        let log = (self.one_log || files.len() > 1).then_some(log);
        let replayed = self.replay(&paths, &files).await?;
        let discontinuities = evidence::discontinuities(&files);
        let verdicts = Vec::from_iter(places.into_iter().map(|(own, is_package, of_breaks)| {
            let mut verdicts = Vec::from_iter(own.clone().map(|nth| files[nth].verdict(replayed.get(&nth))));
            let mut first = verdicts.remove(0);
            if is_package && let evidence::Claim::Package(_, manifest) = files[own.start].claim() {
                first = first.of_package(&verdicts, self.replay.is_some());
                first.warnings.extend(manifest.unchecked_starts(&files[own.start + 1..own.end]));
            }
            first.warnings.extend(of_breaks);
            first.warnings.extend(discontinuities.iter().filter(|(nth, _)| own.contains(nth)).map(|it| it.1.clone()));
            first
        }));
        if let Some(path) = &self.html {
            write(path, files[0].page(&verdicts[0], &Preparation::now(None)).as_bytes())?;
        }
        Ok((verdicts, log))
    }

    /// What was read for each certificate, by its place among the files.
    async fn replay(&self, paths: &[PathBuf], files: &[Signed]) -> Result<BTreeMap<usize, Replayed>, Failure> {
        let Some(url) = &self.replay else { return Ok(BTreeMap::new()) };
        let certificates = files.iter().enumerate().filter_map(|(nth, file)| match file.claim() {
            Claim::Certificate(bound, report) => Some((nth, (bound, report))),
            Claim::Event(..) | Claim::Link(_) | Claim::Dispute(_) | Claim::Package(..) => None,
        });
        let (places, certificates): (Vec<_>, Vec<_>) = certificates.unzip();
        let blocks = certificates.iter().map(|&it| evidence::last_block(it).0 + 1).max().unwrap_or(0);
        let document = files[places.first().copied().unwrap_or(0)].document();
        let source = (document.finality, document.chain_id.parse().unwrap_or_default(), url.as_str());
        let bar = indicatif::ProgressBar::new(blocks).with_finish(indicatif::ProgressFinish::AndClear);
        match evidence::replay(&certificates, source, runtime::cores(), |done| bar.set_position(done.blocks)).await {
            Ok(replayed) => Ok(places.into_iter().zip(replayed).collect()),
            Err(ReplayError::Rejected(nth, reason)) => Err(Failure::of(&paths[places[nth]], reason)),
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
            None => Ok(()),
        }
    }
}

/// Reads just enough of an oversized file to have it refused.
pub fn read_limited(path: &Path) -> Result<Vec<u8>> {
    read_start(path, MAX_FILE_BYTES + 1)
}
