//! Fetches a closed period's package into a folder, and checks such a folder.

use super::Options;
use super::client::{Call, read_upload};
use super::download::download;
use super::verify::{Failure, read_limited};
use anyhow::{Context, Result, anyhow, ensure};
use evidence::package::{BREAKS_TABLE, BREAKS_WARNINGS, MANIFEST, is_file_name};
use evidence::{Claim, Keys, Rejection, Signed, Verdict};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

const FILE_MANAGERS_FILES: [&str; 4] = [".DS_Store", "Thumbs.db", "desktop.ini", ".directory"];

/// What a package has, beside the fund or the wallet that `certify` names.
#[derive(clap::Args)]
#[command(next_help_heading = "Options of a package")]
pub struct PackageOptions {
    /// A text file with the name of one fund on each line [default: every fund that you may see]
    #[arg(long, value_name = "FILE", requires = "period")]
    funds: Option<PathBuf>,
    /// Adds certificates that were made with the same --period, such as reconciliations
    #[arg(long, value_name = "CERTIFICATE", requires = "period", num_args = 1..)]
    include: Vec<PathBuf>,
}

impl PackageOptions {
    pub fn are_given(&self) -> bool {
        self.funds.is_some() || !self.include.is_empty()
    }

    pub fn order(&self, period: &str, [fund, wallet]: [Option<String>; 2], is_statement: bool) -> Result<Call> {
        let text = |path: &PathBuf| {
            String::from_utf8(read_upload(path)?).with_context(|| format!("{} is not text in UTF-8", path.display()))
        };
        let listed = self.funds.as_ref().map(text).transpose()?;
        let lines = listed.iter().flat_map(|text| text.trim_start_matches('\u{feff}').split(['\r', '\n']));
        let names = lines.map(str::trim).filter(|name| !name.is_empty()).chain(fund.as_deref());
        let order = json!({
            "period": period,
            "funds": (listed.is_some() || fund.is_some()).then(|| Vec::from_iter(names)),
            "wallets": wallet.map(|wallet| [wallet]),
            "kind": is_statement.then_some("statement"),
            "include": self.include.iter().map(text).collect::<Result<Vec<_>>>()?,
        });
        Ok(Call::post("package", order.to_string()))
    }
}

/// Makes the folder `out`, whole and checked, or leaves it as it was. Gives its verdict, its manifest and the keys to check it with.
pub async fn fetch(options: &Options, call: &Call, out: &Path) -> Result<(Verdict, Signed, Keys)> {
    let is_free = fs::read_dir(out).map_or(!out.exists(), |mut files| files.next().is_none());
    ensure!(is_free, "{} exists: a package needs a new or empty folder", out.display());
    let (client, cannot_write) = (options.connect()?, || format!("cannot write {}", out.display()));
    let absolute = fs::canonicalize(out).or_else(|_| std::path::absolute(out))?;
    let parent = absolute.parent().with_context(cannot_write)?;
    let scratch = fs::create_dir_all(parent).and_then(|()| tempfile::tempdir_in(parent)).with_context(cannot_write)?;
    let (zip, folder) = (tempfile::tempfile_in(&scratch)?, scratch.path().join("package"));
    download(client.stream(call).await?, &zip).await?;
    unpack(zip, &folder).with_context(cannot_write)?;

    let mut listed: Value = client.json(&Call::get("keys")).await?;
    let [chain, cluster] = ["chain_key", "cluster_keys"].map(|name| listed[name].take());
    let mut keys = Keys { chain: serde_json::from_value(chain)?, cluster: serde_json::from_value(cluster)? };
    let mut files = check(&folder, &keys).map_err(|failure| match failure {
        Failure::Rejected(reason) => anyhow!("the node sent a wrong package: {reason}"),
        Failure::Error(error) => error,
    })?;
    keys.cluster.retain(|key| files.iter().any(|(_, file)| file.document().cluster_key == *key));
    let of_breaks = warnings_of_breaks(&folder)?;
    fs::rename(folder, absolute).with_context(cannot_write)?;
    let (_, manifest) = files.remove(0);
    let certificates = Vec::from_iter(files.iter().map(|(_, file)| file.verdict(None)));
    let mut verdict = manifest.verdict(None).of_package(&certificates, false);
    verdict.warnings.extend(of_breaks);
    Ok((verdict, manifest, keys))
}

/// How many are not cleared, and what the cluster warns of, in a folder that has been checked.
pub fn warnings_of_breaks(folder: &Path) -> Result<Vec<String>> {
    #[derive(serde::Deserialize)]
    struct Row {
        state: String,
    }
    let (path, mut counts) = (folder.join(BREAKS_TABLE), BTreeMap::<_, u64>::new());
    if path.exists() {
        for row in csv::Reader::from_path(&path)?.deserialize::<Row>() {
            *counts.entry(row.with_context(|| format!("cannot read {}", path.display()))?.state).or_default() += 1;
        }
    }
    counts.remove("cleared");
    let counts =
        Vec::from_iter(counts.iter().map(|(state, count)| format!("{count} {}", api::inert(state).replace('_', " "))));
    let counts = (!counts.is_empty()).then(|| format!("{BREAKS_TABLE} has breaks: {}.", counts.join(", ")));
    let path = folder.join(BREAKS_WARNINGS);
    let lines = if path.exists() { String::from_utf8(read_limited(&path)?)? } else { String::new() };
    Ok(counts.into_iter().chain(lines.lines().map(|line| api::inert(line).into())).collect())
}

fn unpack(zip: File, folder: &Path) -> Result<()> {
    let mut zip = zip::ZipArchive::new(zip)?;
    fs::create_dir(folder)?;
    for nth in 0..zip.len() {
        let mut file = zip.by_index(nth)?;
        let name = file.name()?.into_owned();
        ensure!(is_file_name(&name), "the node sent a file named {name:?}");
        std::io::copy(&mut file, &mut File::create_new(folder.join(name))?)?;
    }
    Ok(())
}

/// All but the files that a file manager leaves in a folder that it opens or copies.
fn names_in(folder: &Path) -> Result<BTreeSet<String>> {
    let name = |file: std::io::Result<fs::DirEntry>| Ok(file?.file_name().to_string_lossy().into_owned());
    let all: BTreeSet<String> = fs::read_dir(folder)?.map(name).collect::<Result<_>>()?;
    let is_left = |name: &String| {
        // macOS keeps a file's attributes so on a disk that has none.
        let is_companion = name.strip_prefix("._").is_some_and(|other| all.contains(other));
        (is_companion || FILE_MANAGERS_FILES.contains(&name.as_str())) && folder.join(name).is_file()
    };
    let (left, names): (BTreeSet<_>, _) = all.iter().cloned().partition(is_left);
    if let Some(first) = left.first() {
        eprintln!(
            "A file manager's files, such as {first:?}, are not part of the package and were not checked: {}.",
            left.len()
        );
    }
    Ok(names)
}

/// Checks a package's folder. Gives its manifest, and then its certificates.
pub fn check(folder: &Path, keys: &Keys) -> Result<Vec<(PathBuf, Signed)>, Failure> {
    let (names, path) =
        (names_in(folder).with_context(|| format!("cannot read {}", folder.display()))?, folder.join(MANIFEST));
    if !names.contains(MANIFEST) {
        return Err(Failure::of(folder, Rejection(format!("the file {MANIFEST:?} is missing"))));
    }
    let signed = evidence::verify(&read_limited(&path)?, keys).map_err(|reason| Failure::of(&path, reason))?;
    let Claim::Package(_, manifest) = signed.claim() else {
        return Err(Failure::of(&path, Rejection("it is not a manifest".into())));
    };
    manifest.check_folder(&names).map_err(|reason| Failure::of(folder, reason))?;
    let checks = manifest.files.par_iter().with_max_len(1).map(|entry| {
        let path = folder.join(&entry.name);
        let file = if entry.is_certificate() { read_limited(&path)? } else { setup::read(&path)? };
        let certificate = signed.verify_listed(entry, &file, keys).map_err(|reason| Failure::of(&path, reason))?;
        Ok(certificate.map(|certificate| (path, certificate)))
    });
    // All are checked before any failure counts, so that the first is the same in every run.
    let checked: Vec<Result<_, Failure>> = checks.collect();
    [Ok(Some((path, signed)))].into_iter().chain(checked).filter_map(Result::transpose).collect()
}
