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
use reconciliation::transactions::Bridge;
use reconciliation::{Amount, Assessment, Materiality};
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

/// What one reconciliation found in one fund.
#[derive(Default, PartialEq)]
struct Outcome {
    books_sha256: B256,
    /// The digests of its breaks, in order.
    breaks: Vec<B256>,
    set_aside: u64,
}

impl Outcome {
    fn add(&mut self, (asset, wallet, difference): Difference) {
        self.breaks.push(ledger::digest(&(asset.token, asset.token_id, wallet, difference)));
    }
}

/// That of each fund's last run of each kind.
#[derive(Default)]
pub struct SavedBooks(BTreeMap<(Compared, String), Outcome>);

impl SavedBooks {
    pub fn new(last_runs: BTreeMap<(Compared, String), LastRun>, breaks: &[Row]) -> Self {
        let outcome = |LastRun { books_sha256, set_aside }| Outcome { books_sha256, set_aside, breaks: Vec::new() };
        let mut all = BTreeMap::from_iter(last_runs.into_iter().map(|(key, run)| (key, outcome(run))));
        for Row { compared, finding, .. } in breaks.iter().filter(|row| row.state.stands()) {
            let own = all.get_mut(&(*compared, finding.fund.to_string())).expect("its last run has found it");
            own.add((finding.asset(), finding.wallet, finding.difference.clone()));
        }
        all.values_mut().for_each(|own| own.breaks.sort_unstable());
        Self(all)
    }

    /// Whether a certificate has compared another file, or has found anything else in it, for any of its funds.
    ///
    /// A certificate does not say which sheet of a file it read, or how.
    fn differ_from(&self, report: &Report) -> bool {
        let materiality = match &report.answer {
            Answer::Reconciliation { materiality, .. } => materiality.as_deref(),
            Answer::Transactions(matched) => matched.materiality.as_ref(),
            Answer::Holdings { .. } | Answer::Statement { .. } => None,
        };
        let is_material = materiality.and_then(Materiality::material_in_aggregate).is_some();
        let mut found = BTreeMap::<String, Outcome>::new();
        let mut note = |fund: &String, assessment: &Assessment, difference: Difference| {
            let own = found.entry(fund.clone()).or_default();
            if assessment.is_saved(is_material) { own.add(difference) } else { own.set_aside += 1 }
        };
        let (compared, books_sha256) = match &report.answer {
            Answer::Reconciliation { books_sha256, rows, .. } => {
                rows.iter()
                    .for_each(|it| note(&it.fund, &it.assessment, (it.asset(), it.wallet, it.difference.clone())));
                (Compared::Balances, *books_sha256)
            }
            Answer::Transactions(matched) => {
                let rounded = |it: &'_ Bridge| Some((it.rounded_off()?, (it.asset(), it.wallet, it.rounding.clone())));
                for it in &matched.rows {
                    note(&it.fund, &it.assessment, (it.asset(), it.wallet, it.difference.clone()));
                }
                for (bridge, (assessment, difference)) in
                    matched.bridges.iter().filter_map(|it| Some((it, rounded(it)?)))
                {
                    note(&bridge.fund, &assessment, difference);
                }
                (Compared::Transactions, matched.books_sha256)
            }
            Answer::Holdings { .. } | Answer::Statement { .. } => return false,
        };
        report.funds.iter().filter_map(|fund| fund.name.clone()).any(|fund| {
            let mut own = Outcome { books_sha256, ..found.remove(&fund).unwrap_or_default() };
            own.breaks.sort_unstable();
            self.0.get(&(compared, fund)).is_some_and(|saved| *saved != own)
        })
    }
}
