//! What can be judged only by comparing exchanges with each other, in real-time order.

use super::{Promise, Violation, certified_block};
use crate::question::{Outcome, Question};
use crate::record::{Entry, Exchange, Time};
use crate::rpc::Position;
use std::collections::{BTreeSet, HashMap};

/// The highest value that any client had received by each moment.
pub struct HighWater(Vec<(Time, u64)>);

impl HighWater {
    pub fn new(exchanges: &[&Exchange], value: impl Fn(&Exchange) -> Option<u64>) -> Self {
        let mut seen: Vec<_> = exchanges.iter().filter_map(|each| Some((each.received, value(each)?))).collect();
        seen.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut highest = 0;
        for (_, value) in &mut seen {
            highest = highest.max(*value);
            *value = highest;
        }
        Self(seen)
    }

    pub fn before(&self, moment: Time) -> Option<u64> {
        self.0[..self.0.partition_point(|(received, _)| *received < moment)].last().map(|(_, highest)| *highest)
    }
}

/// W only grows, so it is linearizable exactly when no reply shows it below one received before the question left.
pub fn watermark_falls(exchanges: &[&Exchange]) -> Vec<Violation> {
    let certified = HighWater::new(exchanges, certified_block);
    let fall = |exchange: &&Exchange| {
        let known = certified.before(exchange.sent)?;
        let fell = match (&exchange.question, &exchange.outcome) {
            (_, Outcome::Watermark(_)) => certified_block(exchange) < Some(known),
            (Question::Query { at: None, .. }, Outcome::Answer(answer)) => answer.block < known,
            (Question::Query { at, .. }, Outcome::Refused { status: 409, .. }) => at.is_none_or(|at| at <= known),
            _ => false,
        };
        fell.then(|| Promise::WatermarkNeverFalls.broken(exchange, format!("block {known} had been certified")))
    };
    exchanges.iter().filter_map(fall).collect()
}

/// The last block that was counted, and the number of records.
pub fn record_count(exchange: &Exchange) -> Option<(u64, u64)> {
    match (&exchange.question, &exchange.outcome) {
        (Question::Records { through }, Outcome::Records(count)) => Some((*through, *count)),
        _ => None,
    }
}

/// Settled blocks are never rolled back, so the number of their records never falls.
pub fn lost_records(exchanges: &[&Exchange]) -> Vec<Violation> {
    let mut violations = Vec::new();
    for limit in exchanges.iter().filter_map(|exchange| Some(record_count(exchange)?.0)).collect::<BTreeSet<_>>() {
        let count =
            |exchange: &Exchange| record_count(exchange).filter(|(through, _)| *through == limit).map(|pair| pair.1);
        let highest = HighWater::new(exchanges, count);
        for exchange in exchanges {
            match (count(exchange), highest.before(exchange.sent)) {
                (Some(count), Some(known)) if count < known => {
                    violations.push(Promise::NoLostRecords.broken(exchange, format!("there were {known}")));
                }
                (Some(count), _) if count > limit + 1 => {
                    violations.push(Promise::RightAnswers.broken(exchange, "more records than blocks"));
                }
                _ => {}
            }
        }
    }
    violations
}

/// The log's root depends on the chain alone, so one W has one root.
pub fn differing_roots(exchanges: &[&Exchange]) -> Vec<Violation> {
    let mut roots = HashMap::new();
    let mut violations = Vec::new();
    for exchange in exchanges {
        if let Outcome::Watermark(Some(watermark)) = &exchange.outcome {
            let first = *roots.entry(watermark.block).or_insert(&watermark.root);
            if *first != watermark.root {
                violations.push(Promise::RightAnswers.broken(exchange, format!("the root was {first}")));
            }
        }
    }
    violations
}

pub fn inexact_gaps(entries: &[Entry], exchanges: &[&Exchange]) -> Vec<Violation> {
    let reports: Vec<_> = exchanges
        .iter()
        .filter_map(|exchange| match &exchange.outcome {
            Outcome::Gaps(gaps) => Some((*exchange, gaps)),
            _ => None,
        })
        .collect();
    let mut violations = Vec::new();
    let mut withheld = BTreeSet::<&Position>::new();
    for entry in entries {
        let Entry::Withheld { events, absent, released } = entry else { continue };
        withheld.extend(events.iter().chain(absent));
        let Some(first) = events.iter().map(|event| event.block).min() else { continue };
        let passed = exchanges.iter().filter(|each| each.received < *released && certified_block(each) >= Some(first));
        violations.extend(passed.map(|each| Promise::ExactGaps.broken(each, format!("block {first} was incomplete"))));
        if !reports.iter().any(|(_, gaps)| events.iter().all(|event| gaps.contains(event))) {
            violations.push(Violation { promise: Promise::ExactGaps, detail: format!("never listed: {events:?}") });
        }
    }
    if !entries.contains(&Entry::SourceLied) {
        let invented = reports.iter().filter(|(_, gaps)| gaps.iter().any(|gap| !withheld.contains(gap)));
        violations.extend(invented.map(|(exchange, _)| Promise::ExactGaps.broken(exchange, "that was not withheld")));
    }
    violations
}
