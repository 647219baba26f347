//! A closed period's package: a folder of certificates, and a signed manifest that lists every other file in it.

use crate::rejection::{Rejection, require};
use crate::{Answer, Bound, Claim, Keys, Signed};
use corvid::{B256, Height, Millis};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;

pub const MANIFEST: &str = "manifest.json";
pub const INDEX_PAGE: &str = "index.html";
pub const INDEX_TABLE: &str = "index.csv";
pub const BREAKS_TABLE: &str = "breaks.csv";
/// A line for each thing that those rows do not show.
pub const BREAKS_WARNINGS: &str = "breaks-warnings.txt";
/// A package has it just if a closing balance of the period before is another under this period's lists.
pub const OPENINGS_TABLE: &str = "openings.csv";

/// How the name of a certificate that the preparer added begins.
pub const INCLUDED: &str = "included";

/// A file with this ending must be a certificate.
const CERTIFICATE: &str = ".json";

/// The most of a fund's name that its file's name keeps. Windows allows a whole path 260 characters.
const STEM_CHARS: usize = 80;

/// Bytes of a name's hash that tell it from others with the same safe characters.
const SUFFIX_BYTES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub period: String,
    /// The period's first block. A manifest of 0.5.0 has neither this nor the next.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_block: Option<Height>,
    /// The moment that it starts after, if one was named.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_ms: Option<Millis>,
    pub closed_ms: Millis,
    pub issued_ms: Millis,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prepared_by: Option<String>,
    pub funds_version: u64,
    pub tokens_version: u64,
    pub decoder_version: u64,
    /// In order of name.
    pub files: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub name: String,
    /// Of the file's bytes.
    pub sha256: B256,
    /// The fund that the file is named after.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fund: Option<String>,
}

impl Entry {
    pub fn new(name: String, file: &[u8], fund: Option<String>) -> Self {
        Self { name, sha256: sha256(file), fund }
    }

    pub fn is_certificate(&self) -> bool {
        self.name.ends_with(CERTIFICATE) || self.fund.is_some()
    }
}

fn sha256(bytes: &[u8]) -> B256 {
    B256::new(Sha256::digest(bytes).into())
}

impl Manifest {
    pub(crate) fn check(&self) -> Result<(), Rejection> {
        require!(self.files.is_sorted_by(|a, b| a.name < b.name), "a listed file is repeated or out of order");
        let is_sound = |entry: &Entry| is_file_name(&entry.name) && entry.name != MANIFEST;
        require!(self.files.iter().all(is_sound), "a listed file has a name that no package may use");
        Ok(())
    }

    /// Checks that a folder with these names has every listed file, and no other.
    pub fn check_folder(&self, names: &BTreeSet<String>) -> Result<(), Rejection> {
        let listed = BTreeSet::from_iter(self.files.iter().map(|entry| entry.name.clone()).chain([MANIFEST.into()]));
        for (wrong, why) in [(&listed - names, "is missing"), (names - &listed, "is not in the manifest")] {
            if let Some(first) = wrong.first() {
                let more = if wrong.len() > 1 { format!(", like {} more", wrong.len() - 1) } else { String::new() };
                return Err(Rejection(format!("the file {first:?} {why}{more}")));
            }
        }
        Ok(())
    }

    /// Whether `file` is a certificate of this manifest's period, which ends at `end`, under its versions and in this log.
    pub fn admits(&self, (end, log): (&Bound, crate::Head), file: &Signed) -> bool {
        let Claim::Certificate(bound, report) = file.claim() else { return false };
        let has_same_edges = |first| match &report.answer {
            Answer::Holdings { .. } | Answer::Reconciliation { .. } => true,
            Answer::Statement { from_block, .. } => *from_block == first,
            // Its cut-offs decide which of the books' rows are compared, even if they lie between the same blocks.
            Answer::Transactions(matched) => {
                let after_ms = file.document.opening.as_ref().map_or(matched.terms.after_ms, |it| it.cut_off_ms);
                (matched.terms.from_block, after_ms, bound.cut_off_ms) == (first, self.after_ms, end.cut_off_ms)
            }
        };
        (bound.block_hash, file.document.log) == (end.block_hash, log)
            && (report.funds_version, report.tokens_version, report.decoder_version)
                == (self.funds_version, Some(self.tokens_version), self.decoder_version)
            && self.from_block.is_none_or(has_same_edges)
    }

    /// A warning for each included one of its `certificates`, given in its order, whose start it cannot vouch for.
    pub fn unchecked_starts(&self, certificates: &[Signed]) -> Vec<String> {
        let listed = self.files.iter().filter(|entry| entry.is_certificate()).zip(certificates);
        let warning = |(Entry { name, fund, .. }, file): (&Entry, &Signed)| {
            let first = match &file.document.report.as_ref()?.answer {
                Answer::Holdings { .. } | Answer::Reconciliation { .. } => return None,
                Answer::Statement { from_block, .. } => *from_block,
                Answer::Transactions(matched) => matched.terms.from_block,
            };
            (self.from_block.is_none() && fund.is_none() && name.starts_with(INCLUDED)).then(|| {
                format!("{name:?} starts at block {first}, and may be of another period: the manifest does not say where its own starts.")
            })
        };
        listed.filter_map(warning).collect()
    }
}

impl Signed {
    /// Checks one of the files that this manifest lists. Gives it, if it is a certificate.
    pub fn verify_listed(&self, entry: &Entry, file: &[u8], keys: &Keys) -> Result<Option<Signed>, Rejection> {
        let Claim::Package(bound, manifest) = self.claim() else { return Err(Rejection("it has no manifest".into())) };
        require!(
            sha256(file) == entry.sha256,
            "it is not the file that the manifest lists: it was changed or replaced"
        );
        if !entry.is_certificate() {
            return Ok(None);
        }
        let signed = crate::verify(file, keys)?;
        let is_of_period = manifest.admits((bound, self.document.log), &signed);
        require!(is_of_period, "it is not a certificate of the period's blocks, dates, versions and log");
        let funds = signed.document.report.iter().flat_map(|report| &report.funds).map(|fund| &fund.name);
        require!(entry.fund.is_none() || funds.eq([&entry.fund]), "it is not of the fund that the manifest says");
        Ok(Some(signed))
    }
}

fn is_safe(c: char) -> bool {
    c.is_ascii_alphanumeric() || " _-.".contains(c)
}

/// Whether it names a file in the folder itself, in the same way on every system.
pub fn is_file_name(name: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_alphanumeric();
    name.starts_with(is_plain) && name.ends_with(is_plain) && name.chars().all(|c| is_safe(c) || c == '~')
}

fn safe_words(text: &str) -> String {
    Vec::from_iter(text.split(|c| !is_safe(c)).filter(|word| !word.is_empty())).join("-")
}

fn trimmed(text: &str) -> &str {
    text.trim_matches(|c: char| !c.is_ascii_alphanumeric())
}

/// `prefix` must be safe, and the attachment's alone. The name keeps its ending, unless that is a certificate's.
pub fn attachment_name(prefix: &str, name: &str) -> String {
    let words = safe_words(name);
    let name = format!("{prefix} {}", &words[words.len().saturating_sub(STEM_CHARS)..]);
    let name = trimmed(&name);
    if name.to_ascii_lowercase().ends_with(CERTIFICATE) { format!("{name}.txt") } else { name.into() }
}

/// Names a package's certificates. No two get names that a file system could take for one.
#[derive(Default)]
pub struct FileNames(BTreeSet<String>);

impl FileNames {
    /// `title` itself, if that is safe and free. Otherwise its safe characters, a `~` and some of its hash.
    pub fn take(&mut self, title: &str) -> String {
        let words = safe_words(title);
        let stem = trimmed(&words[..words.len().min(STEM_CHARS)]);
        let own = (stem == title && !stem.is_empty() && !is_device(stem)).then(|| format!("{stem}{CERTIFICATE}"));
        let (stem, hash) =
            (if stem.is_empty() { "fund".into() } else { stem.replace('.', "-") }, sha256(title.as_bytes()));
        let suffix = |attempt: u32| {
            let hash = if attempt == 0 { hash } else { sha256(format!("{hash}{attempt}").as_bytes()) };
            format!("{stem}~{}{CERTIFICATE}", alloy_primitives::hex::encode(&hash[..SUFFIX_BYTES]))
        };
        let mut names = own.into_iter().chain((0..).map(suffix));
        let is_free = |name: &String| !name.eq_ignore_ascii_case(MANIFEST) && self.0.insert(name.to_ascii_lowercase());
        names.find(is_free).expect("some suffix is free")
    }
}

/// Windows takes these for devices, whatever follows a dot.
fn is_device(stem: &str) -> bool {
    let first = stem.split('.').next().unwrap_or_default().trim_end().to_ascii_lowercase();
    matches!(first.as_bytes(), b"con" | b"prn" | b"aux" | b"nul")
        || matches!(first.as_bytes(), [b'c', b'o', b'm', b'0'..=b'9'] | [b'l', b'p', b't', b'0'..=b'9'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_attachment_gets_a_safe_name_that_is_no_certificates() {
        let long = format!("{}.pdf", "a".repeat(196));
        let names =
            ["advice.pdf", "a.JSON", "<b>.json ", "基金", &long].map(|name| attachment_name("B-1 file 1", name));
        assert_eq!(
            names[..4],
            ["B-1 file 1 advice.pdf", "B-1 file 1 a.JSON.txt", "B-1 file 1 b-.json.txt", "B-1 file 1"]
        );
        assert!(names.iter().all(|it| is_file_name(it) && it.len() < 100) && names[4].ends_with(".pdf"));
    }

    #[test]
    fn any_funds_get_safe_and_distinct_file_names_and_plain_ones_their_own() {
        let mut names = FileNames::default();
        assert_eq!(["fund-0001", "Oak Income II"].map(|it| names.take(it)), ["fund-0001.json", "Oak Income II.json"]);
        let long = "a".repeat(300);
        let odd =
            ["../a", "a/b", "a\\b", "a:b", "-a", ".a", "a.", "a ", "基金", "Фонд", "", "NUL", "con.x", "Manifest"];
        let repeated = ["OAK INCOME II", "fund-0001", "fund-0001", &long, &long[1..]];
        let taken = Vec::from_iter(odd.into_iter().chain(repeated).map(|title| names.take(title)));
        assert!(taken.iter().all(|it| is_file_name(it) && it.contains('~') && !is_device(it) && it.len() < 100));
        assert_eq!(BTreeSet::from_iter(taken.iter().map(|it| it.to_lowercase())).len(), taken.len());
    }
}
