//! The certificates that a package's maker adds to it, and how they stand to its saved runs.

use super::certified;
use super::package::title;
use super::packing::Packed;
use super::schedule::never_compared;
use crate::http::error::{ApiError, Result};
use crate::http::request::Caller;
use crate::node::Node;
use corvid::{Address, Asset, B256, Height};
use evidence::package::{FileNames, INCLUDED, Manifest};
use evidence::{Answer, BreakList, Draft, Keys, Report};
use holdings::Subject;
use query::Bound;
use reconciliation::{Amount, Assessment};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use workpapers::{Compared, LastRun, Row};

pub struct Including {
    pub bound: Bound,
    pub blank: Draft,
    pub manifest: Manifest,
    pub subjects: HashSet<Subject>,
    pub books: SavedBooks,
}

pub struct Included {
    file: Packed,
    name: String,
    /// Than those that were saved.
    is_of_other_books: bool,
    /// The funds whose books it has compared.
    reconciled: Vec<String>,
    /// The last block in which it looked for a movement, and that block's hash.
    until: Option<(Height, B256)>,
}

impl Including {
    /// Takes a certificate that this cluster made of the period, unless it names a fund that the package is not of.
    pub fn admit(&self, nth: usize, text: &str, names: &mut FileNames) -> Result<Included> {
        let refusal = |why: String| ApiError::invalid(format!("included file {}: {why}", nth + 1));
        let keys = Keys { chain: self.blank.chain.key, cluster: self.bound.view.access.cluster_keys.to_vec() };
        let signed = evidence::verify(text.as_bytes(), &keys).map_err(|why| refusal(why.to_string()))?;
        let end = self.blank.bound.as_ref().expect("a period has a bound");
        if !self.manifest.admits((end, self.blank.log), &signed) {
            let period = &self.manifest.period;
            return Err(refusal(format!(
                "it is not a certificate of the period {period}: make it again, with that period and no bounds of its own"
            )));
        }
        let funds = signed.document().report.iter().flat_map(|report| &report.funds);
        let subject = |fund: &evidence::Fund| {
            fund.name.clone().map_or_else(|| Subject::Wallet(fund.wallets[0].wallet), Subject::Fund)
        };
        let subjects = Vec::from_iter(funds.map(subject));
        if let Some(other) = subjects.iter().find(|&subject| !self.subjects.contains(subject)) {
            return Err(refusal(format!("it is of {:?}, which is not in this package", title(other))));
        }
        let whose = if let [only] = &subjects[..] { title(only) } else { format!("{} funds", subjects.len()) };
        let name = names.take(&format!("{INCLUDED} {} - {whose}", nth + 1));
        let report = signed.document().report.as_ref().expect("a certificate has a report");
        let (has_books, until) = match &report.answer {
            Answer::Transactions(it) => (true, Some((it.until_block, it.until_hash))),
            Answer::Reconciliation { .. } => (true, None),
            Answer::Holdings { .. } | Answer::Statement { .. } => (false, None),
        };
        Ok(Included {
            file: Packed::new(name.clone(), None, text.as_bytes(), &signed)?,
            name,
            is_of_other_books: self.books.differ_from(report),
            reconciled: subjects.iter().filter(|_| has_books).map(title).collect(),
            until,
        })
    }
}

/// Refuses a certificate that rests on disputed blocks, and adds the warnings that depend on what is included.
pub async fn noted(node: &Node, caller: &Caller, included: Vec<Included>, list: &mut BreakList) -> Result<Vec<Packed>> {
    let (mut files, mut reconciled) = (Vec::new(), BTreeSet::new());
    for (nth, Included { file, name, is_of_other_books, reconciled: funds, until }) in (1..).zip(included) {
        if let Some((block, hash)) = until
            && (block >= caller.view.log.certified_end()
                || certified(node, caller, Some(block)).await?.block_hash != hash)
        {
            return Err(ApiError::invalid(format!(
                "included file {nth}: it looked for movements through block {block}, which has been disputed since: make it \
                 again, with --until below the dispute or once that is resolved"
            )));
        }
        list.warnings.extend(is_of_other_books.then(|| {
            format!(
                "{name:?} is of other books than the last saved run, or compared them in another way, so the listed breaks \
                 are not its own."
            )
        }));
        reconciled.extend(funds);
        files.push(file);
    }
    list.warnings.extend(never_compared(list, &reconciled));
    Ok(files)
}

/// A difference, as a certificate and a register both have it.
type Difference = (Asset, Option<Address>, Amount);

fn digest((asset, wallet, difference): &Difference) -> B256 {
    ledger::digest(&(asset.token, asset.token_id, wallet, difference))
}

/// Each fund's last run of each kind, with the digests of its breaks, in order.
#[derive(Default)]
pub struct SavedBooks(BTreeMap<(Compared, String), (LastRun, Vec<B256>)>);

impl SavedBooks {
    pub fn new(last_runs: BTreeMap<(Compared, String), LastRun>, breaks: &[Row]) -> Self {
        let mut all = BTreeMap::from_iter(last_runs.into_iter().map(|(key, run)| (key, (run, Vec::new()))));
        for Row { compared, finding, .. } in breaks.iter().filter(|row| row.state.stands()) {
            let (_, own) = all.get_mut(&(*compared, finding.fund.to_string())).expect("its last run has found it");
            own.push(digest(&(finding.asset(), finding.wallet, finding.difference.clone())));
        }
        all.values_mut().for_each(|(_, own)| own.sort_unstable());
        Self(all)
    }

    /// Whether a certificate has compared another file, or has found anything else in it, for any of its funds.
    ///
    /// A certificate does not say which sheet of a file it read, or how. Its differences count as the run would have kept them.
    fn differ_from(&self, report: &Report) -> bool {
        let (compared, books_sha256) = match &report.answer {
            Answer::Reconciliation { books_sha256, .. } => (Compared::Balances, *books_sha256),
            Answer::Transactions(matched) => (Compared::Transactions, matched.books_sha256),
            Answer::Holdings { .. } | Answer::Statement { .. } => return false,
        };
        let saved = |fund: &String| self.0.get(&(compared, fund.clone()));
        let mut found = BTreeMap::<String, (Vec<B256>, u64)>::new();
        let mut note = |fund: &String, assessment: &Assessment, difference: Difference| {
            let (breaks, set_aside) = found.entry(fund.clone()).or_default();
            let is_saved = saved(fund).is_some_and(|(run, _)| assessment.is_saved(run.has_small_breaks));
            if is_saved { breaks.push(digest(&difference)) } else { *set_aside += 1 }
        };
        if let Answer::Reconciliation { rows, .. } = &report.answer {
            rows.iter().for_each(|it| note(&it.fund, &it.assessment, (it.asset(), it.wallet, it.difference.clone())));
        } else if let Answer::Transactions(matched) = &report.answer {
            for it in &matched.rows {
                note(&it.fund, &it.assessment, (it.asset(), it.wallet, it.difference.clone()));
            }
            for it in matched.bridges.iter().filter(|it| saved(&it.fund).is_some_and(|(run, _)| !run.may_hide_rounding))
            {
                if let Some(assessment) = it.rounded_off() {
                    note(&it.fund, &assessment, (it.asset(), it.wallet, it.rounding.clone()));
                }
            }
        }
        report.funds.iter().filter_map(|fund| fund.name.as_ref()).any(|fund| {
            let (mut breaks, set_aside) = found.remove(fund).unwrap_or_default();
            breaks.sort_unstable();
            saved(fund)
                .is_some_and(|(run, own)| (run.books_sha256, run.set_aside, own) != (books_sha256, set_aside, &breaks))
        })
    }
}
