//! Lag, recovery time and latency, as clients saw them.

use crate::question::Outcome;
use crate::record::{Entry, Exchange, Fault, Reach, Time, exchanges};
use anyhow::{Result, ensure};
use std::fmt;

const HEALTHY_LAG_LIMIT: f64 = 1.0;
const ONE_FAULT_LAG_LIMIT: f64 = 10.0;
const RESTART_LIMIT: f64 = 20.0;

/// Seconds after a fault is undone in which lag is still put down to it: a node that returns is not back at once.
const AFTERMATH: f64 = 5.0;

/// Waits in seconds, each with what was going on.
#[derive(Clone, Debug, Default)]
pub struct Waits(Vec<(f64, String)>);

impl Waits {
    pub fn worst(&self) -> Option<f64> {
        self.0.iter().map(|(seconds, _)| *seconds).reduce(f64::max)
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut waits: Vec<_> = self.0.iter().collect();
        waits.sort_by(|a, b| a.0.total_cmp(&b.0));
        let Some((worst, cause)) = waits.last() else { return write!(f, "none") };
        write!(f, "median {:.2} s, worst {worst:.2} s of {} ({cause})", waits[waits.len() / 2].0, waits.len())
    }
}

/// Lag runs from a checkpoint's publication until a query bounded by it succeeds.
#[derive(Clone, Debug, Default)]
pub struct Timing {
    pub healthy_lag: Waits,
    pub one_fault_lag: Waits,
    /// During backfill, overlapping faults, or faults of the source.
    pub other_lag: Waits,
    /// From starting every node again until the first certified answer.
    pub restart: Waits,
}

impl Timing {
    pub fn of(entries: &[Entry]) -> Self {
        let answers: Vec<_> = exchanges(entries)
            .filter_map(|exchange| match &exchange.outcome {
                Outcome::Answer(answer) if answer.certified => Some((exchange, answer.block)),
                _ => None,
            })
            .collect();
        let first = |wanted: &dyn Fn(&Exchange, u64) -> bool| {
            let matching = answers.iter().filter(|(exchange, block)| wanted(exchange, *block));
            matching.map(|(exchange, _)| exchange.received).reduce(f64::min)
        };
        let end = exchanges(entries).map(|exchange| exchange.sent).fold(0.0, f64::max);
        let faults: Vec<_> = entries
            .iter()
            .filter_map(|entry| match entry {
                Entry::Fault(fault) if fault.reach != Reach::Nothing => Some(fault),
                _ => None,
            })
            .collect();
        let mut timing = Self::default();
        // A checkpoint counts once the one before it was served on time for it: before that, history is loading.
        let (mut caught_up, mut last_served) = (false, Time::INFINITY);
        for entry in entries {
            let Entry::Published { block, at } = *entry else { continue };
            // One that was never served has lagged until the end of the record.
            let served = first(&|_, bound| bound >= block).unwrap_or(end).max(at);
            caught_up |= last_served <= at;
            last_served = served;
            timing.add_lag(block, at, served, caught_up, &faults);
        }
        for fault in faults.iter().filter(|fault| fault.reach == Reach::AllNodes) {
            let served = first(&|exchange, _| exchange.received > fault.to).unwrap_or(end);
            timing.restart.0.push((served - fault.to, format!("at {:.3}", fault.to)));
        }
        timing
    }

    fn add_lag(&mut self, block: u64, published: Time, served: Time, caught_up: bool, faults: &[&Fault]) {
        let is_one_loss = |fault: &Fault| matches!(fault.reach, Reach::OneNode | Reach::OneZone);
        let aftermath = |fault: &Fault| if is_one_loss(fault) { AFTERMATH } else { RESTART_LIMIT };
        let near: Vec<_> =
            faults.iter().filter(|fault| fault.from < served && published < fault.to + aftermath(fault)).collect();
        // Faults that follow one another still leave only one node or zone failing at a time.
        let overlap = near.iter().any(|a| near.iter().any(|b| a.from < b.from && b.from < a.to));
        let waits = match near[..] {
            _ if !caught_up => &mut self.other_lag,
            [] => &mut self.healthy_lag,
            _ if !overlap && near.iter().all(|fault| is_one_loss(fault)) => &mut self.one_fault_lag,
            _ => &mut self.other_lag,
        };
        let causes: String = near.iter().map(|fault| format!(", {}", fault.what)).collect();
        waits.0.push((served - published, format!("block {block}{causes}")));
    }

    pub fn merge(&mut self, other: &Self) {
        self.healthy_lag.0.extend_from_slice(&other.healthy_lag.0);
        self.one_fault_lag.0.extend_from_slice(&other.one_fault_lag.0);
        self.other_lag.0.extend_from_slice(&other.other_lag.0);
        self.restart.0.extend_from_slice(&other.restart.0);
    }

    fn with_limits(&self) -> [(&str, &Waits, f64); 4] {
        [
            ("lag, healthy", &self.healthy_lag, HEALTHY_LAG_LIMIT),
            ("lag, one node or zone failing", &self.one_fault_lag, ONE_FAULT_LAG_LIMIT),
            ("lag, otherwise", &self.other_lag, f64::INFINITY),
            ("serving after a total restart", &self.restart, RESTART_LIMIT),
        ]
    }

    pub fn within_limits(&self) -> bool {
        self.with_limits().iter().all(|(_, waits, limit)| waits.worst() <= Some(*limit))
    }

    /// Fails if a limit was passed, or if nothing that has one was measured.
    pub fn verdict(&self) -> Result<()> {
        ensure!(self.within_limits(), "a limit on time was passed");
        let is_measured = self.with_limits().iter().any(|(_, waits, limit)| limit.is_finite() && !waits.0.is_empty());
        ensure!(is_measured, "nothing was measured that has a limit on time");
        Ok(())
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, waits, limit) in self.with_limits() {
            match waits.worst() {
                Some(worst) if worst > limit => writeln!(f, "{name}: {waits} OVER THE LIMIT of {limit} s")?,
                Some(_) => writeln!(f, "{name}: {waits}")?,
                None => {}
            }
        }
        Ok(())
    }
}

/// Seconds from when each question was due until its answer. One that got no answer counts as endless.
#[derive(Clone, Debug)]
pub struct Latency(Vec<f64>);

impl Latency {
    pub fn of<'a>(exchanges: impl Iterator<Item = &'a Exchange>) -> Self {
        let wait = |exchange: &Exchange| match exchange.outcome {
            Outcome::Answer(_) => exchange.received - exchange.due,
            _ => f64::INFINITY,
        };
        let mut waits: Vec<_> = exchanges.map(wait).collect();
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }

    /// NaN if nothing was asked.
    pub fn quantile(&self, share: f64) -> f64 {
        let rank = (self.0.len() as f64 * share).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return write!(f, "none asked");
        }
        let [median, p99, worst] = [0.5, 0.99, 1.0].map(|share| self.quantile(share) * 1e3);
        let (asked, failed) = (self.0.len(), self.0.iter().filter(|wait| wait.is_infinite()).count());
        write!(f, "p50 {median:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms ({asked} asked, {failed} failed)")
    }
}
