//! Whether a later certificate goes on from where an earlier one of the same fund or wallet ends.
//!
//! Both may be valid and still differ, since each has its own versions of the lists. So this warns, and rejects nothing.

use crate::{Amount, Answer, Claim, Fund, Report, Signed};
use corvid::{Address, Asset, Height};
use std::collections::{BTreeMap, BTreeSet};

/// The most differences that a warning spells out.
const NAMED: usize = 5;

/// A certificate of holdings or of a statement.
#[derive(Clone, Copy)]
struct Balances<'a> {
    /// Its place among the files.
    nth: usize,
    block: Height,
    report: &'a Report,
    fund: &'a Fund,
}

impl Balances<'_> {
    fn closing(&self) -> BTreeMap<Asset, &Amount> {
        match &self.report.answer {
            Answer::Holdings { rows } => rows.iter().map(|row| (row.asset(), &row.amount)).collect(),
            Answer::Statement { rows, .. } => rows.iter().map(|row| (row.asset(), &row.closing)).collect(),
            _ => unreachable!("it is of balances"),
        }
    }

    /// The block at which a statement's opening balances stand.
    fn opens_at(&self) -> Option<Height> {
        if let Answer::Statement { from_block, .. } = self.report.answer { from_block.checked_sub(1) } else { None }
    }

    fn wallets_at(&self, block: Height) -> BTreeSet<Address> {
        self.fund.wallets.iter().filter(|it| it.covers(block)).map(|it| it.wallet).collect()
    }

    /// How it differs from an `earlier` one, at that one's block.
    fn differences(&self, earlier: &Self) -> Vec<String> {
        let mut all = Vec::new();
        if let Answer::Statement { rows, .. } = &self.report.answer
            && self.opens_at() == Some(earlier.block)
        {
            let (closing, zero) = (earlier.closing(), Amount::default());
            let opening = BTreeMap::from_iter(rows.iter().map(|row| (row.asset(), &row.opening)));
            for asset in BTreeSet::from_iter(closing.keys().chain(opening.keys())) {
                let [closed, opened] = [&closing, &opening].map(|side| side.get(asset).copied().unwrap_or(&zero));
                all.extend(
                    (closed != opened).then(|| format!("{asset} closed at {closed} base units, and opens at {opened}")),
                );
            }
        }
        let [then, now] = [earlier, self].map(|it| it.wallets_at(earlier.block));
        all.extend(then.difference(&now).map(|wallet| format!("the wallet {wallet:#x} is no longer counted there")));
        all.extend(now.difference(&then).map(|wallet| format!("the wallet {wallet:#x} is now counted there")));
        all
    }
}

/// A warning for each file, by its place, that does not go on from the one before it.
///
/// That is the one at which a statement opens, or else the nearest earlier one.
pub fn discontinuities(files: &[Signed]) -> Vec<(usize, String)> {
    let mut subjects = BTreeMap::<String, Vec<Balances>>::new();
    for (nth, file) in files.iter().enumerate() {
        if let Claim::Certificate(bound, report) = file.claim()
            && let (Answer::Holdings { .. } | Answer::Statement { .. }, [fund]) = (&report.answer, &report.funds[..])
        {
            let whose =
                fund.name.as_ref().map_or_else(|| format!("{:#x}", fund.wallets[0].wallet), |it| format!("{it:?}"));
            subjects.entry(whose).or_default().push(Balances { nth, block: bound.block, report, fund });
        }
    }
    let mut warnings = Vec::new();
    for (whose, all) in &subjects {
        for later in all {
            let blocks = all.iter().map(|it| it.block).filter(|&block| block < later.block);
            let Some(block) = blocks.max_by_key(|&block| (Some(block) == later.opens_at(), block)) else { continue };
            for found in
                all.iter().filter(|it| it.block == block).map(|it| later.differences(it)).filter(|it| !it.is_empty())
            {
                let more =
                    if found.len() > NAMED { format!("; and {} more", found.len() - NAMED) } else { String::new() };
                let named = found[..found.len().min(NAMED)].join("; ");
                let words =
                    format!("The opening of {whose} differs from the closing in its certificate of block {block}");
                warnings.push((later.nth, format!("{words}: {named}{more}.")));
            }
        }
    }
    warnings
}
