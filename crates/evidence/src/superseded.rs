//! Finds what a certificate of an earlier release let pass by a rule that has been corrected since.
//!
//! Such a file does not say how its books were read. So all is counted that a rule could have let pass.

use crate::{Answer, Report, Transactions};
use corvid::{ChainKind, Network, token::ETHER_LOGS};
use foldhash::HashSet;
use ledger::TokenRule;
use reconciliation::transactions::{Break, Kind};
use reconciliation::{Class, Version};

/// A count, with what it counts and what may be wrong.
type Doubt = (u64, &'static str, &'static str);

pub fn doubts(report: &Report) -> Vec<Doubt> {
    let own = match report.compared_under() {
        Version::V1 => of_first_rules(report),
        Version::V2 => of_second_rules(report),
        Version::V3 => Vec::new(),
        Version::V4 => return Vec::new(),
    };
    let summed = report.answer.differences().filter(|it| it.1.summed_rows.is_some());
    let summed = (
        summed.count() as u64,
        "Sums of wallets' rows that passed as rounding by a rule of 0.7.0 and earlier, since corrected",
        "It let any row, even one of zero, widen the tolerance. Reconcile the books again",
    );
    own.into_iter().chain([summed]).collect()
}

fn of_second_rules(report: &Report) -> Vec<Doubt> {
    let immaterial = report.answer.differences().filter(|it| it.1.class == Some(Class::Immaterial));
    let guessed = match &report.answer {
        Answer::Transactions(it) if it.terms.netting.is_none() => it.counts.netted,
        _ => 0,
    };
    vec![
        (
            immaterial.count() as u64,
            "Differences that are immaterial by rules of 0.6.0, since corrected",
            "It could take prices in millions, or pass a negative balance. Reconcile the books again",
        ),
        (
            guessed,
            "Rows that a rule of 0.6.0, since corrected, took for a day's net amount",
            "The user did not say that the books are kept so. Reconcile them again",
        ),
    ]
}

fn of_first_rules(report: &Report) -> Vec<Doubt> {
    let matched = if let Answer::Transactions(it) = &report.answer { Some(&**it) } else { None };
    let of_class = |class| report.answer.differences().filter(move |it| it.1.class == Some(class)).map(|it| it.0);
    let is_truncated = report.answer.materiality().is_some_and(|it| it.policy.truncated);
    let raised = of_class(Class::Rounding).filter(|it| &it.books.0 * (&it.books.0 - &it.chain.0) > 0.into());
    let bridged = matched.iter().flat_map(|it| &it.bridges).filter(|it| !it.rounding.is_zero());
    let doubts = [
        (
            if is_truncated { raised.count() + bridged.count() } else { 0 },
            "Truncated sums that passed as rounding by a rule of 0.5.0, since corrected",
            "It let books have more than the chain. Reconcile them again",
        ),
        (
            of_class(Class::Immaterial).count(),
            "Differences that are immaterial by rules of 0.5.0, since corrected",
            "It could guess the unit, take a wrong price, or pair a row with no hash. Reconcile the books again",
        ),
        (
            matched.map_or(0, |it| immaterial_pairs(it, report)),
            "Rows with no hash that a rule of 0.5.0, since corrected, valued by their difference from a like movement",
            "The row may be invented, and the movement omitted",
        ),
        (
            of_class(Class::Excluded).count(),
            "Differences that are excluded by a rule of 0.5.0, since corrected",
            "It could go by a symbol. Check that the list has these tokens' addresses",
        ),
        (
            matched.map_or(0, |it| it.counts.without_hash as usize),
            "Rows with no hash that match by rules of 0.5.0, since corrected",
            "Any could pass for a day's net amount. Reconcile the books again",
        ),
        (
            matched.map_or(0, |it| rows_of_counted_tokens(it, report)),
            "Rows whose items were not compared, by a rule of 0.5.0, since corrected",
            "It dropped any ID of a token that is listed as not fungible",
        ),
    ];
    doubts.map(|(count, what, more)| (count as u64, what, more)).into()
}

/// The same for the balances that were made of ether's logs.
pub fn false_ether(report: &Report, chain: ChainKind) -> Doubt {
    let may_have_any = !chain.is_corvid() && !report.omits_ether_logs;
    let keys = if may_have_any { report.answer.keys() } else { Vec::new() };
    (
        keys.iter().filter(|key| key.1.token == ETHER_LOGS).count() as u64,
        "Rows that take ether's logs for the token 0xff…fe, by a rule of 0.5.0, since corrected",
        "Their amounts are no balances of ether. Certify again",
    )
}

/// And for those that were made of the logs of another chain's native coin.
pub fn false_coin(report: &Report, chain: ChainKind, chain_id: u64) -> (u64, &'static str, &'static str) {
    let coin = Network::of(chain_id).coin_logs;
    let may_have_any = !chain.is_corvid() && coin != ETHER_LOGS && report.coin_logs.is_none();
    let keys = if may_have_any { report.answer.keys() } else { Vec::new() };
    (
        keys.iter().filter(|key| key.1.token == coin).count() as u64,
        "Rows that take the native coin's logs for a token, by a rule of 0.6.0, since corrected",
        "Their amounts are no balances of the coin. Certify again",
    )
}

fn immaterial_pairs(matched: &Transactions, report: &Report) -> usize {
    let mut with_hash = HashSet::default();
    for (fund, entries) in report.funds.iter().zip(&matched.entries) {
        with_hash.extend(entries.iter().filter(|it| it.tx_hash.is_some()).map(|it| (fund.name.as_ref(), it.line)));
    }
    let is_small = |row: &&Break| row.kind == Kind::WrongAmount && row.assessment.class == Some(Class::Immaterial);
    let has_hash = |row: &Break| row.lines.iter().any(|&line| with_hash.contains(&(Some(&row.fund), line)));
    matched.rows.iter().filter(is_small).filter(|row| !has_hash(row)).count()
}

fn rows_of_counted_tokens(matched: &Transactions, report: &Report) -> usize {
    let counted = report.rules().iter().filter(|it| it.rule == TokenRule::NonFungible);
    let counted = HashSet::from_iter(counted.map(|it| it.token));
    matched.entries.iter().flatten().filter(|entry| counted.contains(&entry.asset.token)).count()
}
