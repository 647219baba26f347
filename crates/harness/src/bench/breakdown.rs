//! Prints which of a phase's questions were slow or got no answer.

use crate::check::Latency;
use crate::oracle::Oracle;
use crate::question::{Outcome, Question, Subject};
use crate::record::{Entry, Exchange, Time, exchanges};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// Answers are grouped by their rows: fewer than this, and then by powers of ten.
const FEW_ROWS: usize = 1000;

const REASONS_SHOWN: usize = 8;

const OUTAGE_SECONDS: f64 = 3.0;

/// The latency of funds' holdings, by the rows that the right answer has.
pub fn by_size(exchanges: &[&Exchange], oracle: &Oracle) {
    fn asked(exchange: &Exchange) -> Option<(&str, u64)> {
        match &exchange.question {
            Question::Query { subject: Subject::Holdings { owner }, at, .. } => Some((owner, (*at)?)),
            _ => None,
        }
    }
    let different: BTreeSet<_> = exchanges.iter().filter_map(|it| asked(it)).collect();
    let rows = |(fund, block)| Some(((fund, block), oracle.most_rows(fund, block)?));
    let rows: BTreeMap<_, _> = different.into_par_iter().filter_map(rows).collect();
    let limit = |it: &Exchange| Some(10usize.pow(rows.get(&asked(it)?)?.max(&(FEW_ROWS - 1)).ilog10() + 1));
    for (limit, group) in grouped(exchanges.iter().copied(), limit) {
        println!("    under {limit:>7} rows: {}", Latency::of(group.into_iter()));
    }
}

/// The latency of the questions that were due in each second from `start`.
pub fn by_second(exchanges: &[&Exchange], start: Time) {
    for (second, latency) in seconds(exchanges, start) {
        println!("    second {second:>3}: {latency}");
    }
}

/// The same for the one with the highest p99.
pub fn worst_second(exchanges: &[&Exchange], start: Time) {
    let worst = seconds(exchanges, start).max_by(|a, b| a.1.quantile(0.99).total_cmp(&b.1.quantile(0.99)));
    if let Some((second, latency)) = worst {
        println!("  the worst second, {second}: {latency}");
    }
}

/// The longest time between two answers, if that is an outage.
pub fn outage(exchanges: &[&Exchange], start: Time) {
    let answers = exchanges.iter().filter(|it| matches!(it.outcome, Outcome::Answer(_)));
    let mut times = Vec::from_iter(answers.map(|it| it.received - start));
    times.sort_by(f64::total_cmp);
    let longest = times.windows(2).max_by(|a, b| (a[1] - a[0]).total_cmp(&(b[1] - b[0])));
    if let Some(&[from, to]) = longest.filter(|pair| pair[1] - pair[0] > OUTAGE_SECONDS) {
        println!("    none was answered from second {from:.1} to {to:.1}");
    }
}

/// Where the time went, by the nodes' own account: the means of the middle fifth of the answers, and of the slowest hundredth.
///
/// `outside` is the rest: the client, the network, the connection's threads and sending the reply.
pub fn time_spent(exchanges: &[&Exchange]) {
    let mut timed = Vec::from_iter(exchanges.iter().filter_map(|it| Some((it.received - it.due, it.timing.as_ref()?))));
    timed.sort_by(|a, b| a.0.total_cmp(&b.0));
    let count = timed.len();
    for (name, group) in [("typical", count * 2 / 5..count * 3 / 5), ("slowest 1%", count * 99 / 100..count)] {
        let (group, mut means) = (&timed[group], BTreeMap::<_, [f64; 2]>::new());
        for metric in group.iter().flat_map(|(_, header)| header.split(", ")) {
            let value = |key| metric.split(';').find_map(|it| it.strip_prefix(key)?.parse().ok()).unwrap_or(0.0);
            let [ms, rounds] = means.entry(metric.split(';').next().unwrap_or_default()).or_default();
            *ms += value("dur=") / group.len() as f64;
            *rounds += value("desc=") / group.len() as f64;
        }
        let whole = group.iter().map(|(seconds, _)| seconds * 1e3).sum::<f64>() / group.len() as f64;
        let outside = whole - means.values().map(|[ms, _]| ms).sum::<f64>();
        let part = |(name, [ms, rounds]): (&str, [f64; 2])| match name {
            "peer" | "disk" => format!("{name} {ms:.1} in {rounds:.1} rounds"),
            _ => format!("{name} {ms:.1}"),
        };
        let parts = Vec::from_iter(means.into_iter().filter(|(_, [ms, _])| *ms >= 0.05).map(part)).join(", ");
        if !group.is_empty() {
            println!("    {name} {whole:.1} ms: {parts}, outside {outside:.1}");
        }
    }
}

/// Each checkpoint's lag, by the second from `start` in which it was published.
pub fn lags(entries: &[Entry], start: Time) {
    for entry in entries {
        let Entry::Published { block, at } = *entry else { continue };
        let serves = |it: &&Exchange| matches!(&it.outcome, Outcome::Answer(it) if it.certified && it.block >= block);
        let served = exchanges(entries).filter(serves).map(|it| it.received).fold(Time::INFINITY, Time::min);
        println!("    second {:>5.1}: block {block} lagged {:.2} s", at - start, served - at);
    }
}

fn seconds(exchanges: &[&Exchange], start: Time) -> impl Iterator<Item = (u64, Latency)> {
    let groups = grouped(exchanges.iter().copied(), |it| Some((it.due - start) as u64));
    groups.into_iter().map(|(second, group)| (second, Latency::of(group.into_iter())))
}

/// The commonest reasons why questions got no answer.
pub fn unanswered<'a>(exchanges: impl Iterator<Item = &'a Exchange>) {
    let reason = |exchange: &Exchange| match &exchange.outcome {
        Outcome::Refused { status, code, message } => Some(format!("HTTP {status} {code}: {message}")),
        Outcome::Unanswered(cause) => Some(cause.clone()),
        _ => None,
    };
    let mut reasons: Vec<_> = grouped(exchanges, reason).into_iter().collect();
    reasons.sort_by_key(|(_, group)| std::cmp::Reverse(group.len()));
    for (reason, group) in reasons.iter().take(REASONS_SHOWN) {
        let longest = group.iter().map(|it| it.received - it.due).fold(0.0, f64::max);
        println!("    {} got no answer, after up to {longest:.2} s: {reason}", group.len());
    }
    if reasons.len() > REASONS_SHOWN {
        println!("    and there were {} rarer reasons", reasons.len() - REASONS_SHOWN);
    }
}

pub fn grouped<'a, K: Ord>(
    exchanges: impl Iterator<Item = &'a Exchange>,
    key: impl Fn(&Exchange) -> Option<K>,
) -> BTreeMap<K, Vec<&'a Exchange>> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    exchanges.filter_map(|it| Some((key(it)?, it))).for_each(|(key, it)| groups.entry(key).or_default().push(it));
    groups
}
