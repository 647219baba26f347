//! Judges a record against each promise.

mod answers;
mod coverage;
mod order;
mod stalls;
mod timing;

pub use timing::{Latency, Timing};

use crate::oracle::{Funds, Grid, Oracle};
use crate::question::Outcome;
use crate::record::{Entry, Exchange, exchanges};
use crate::rpc::Rpc;
use anyhow::{Result, ensure};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fmt;

/// How many violations of one promise a report spells out.
const EXAMPLES_SHOWN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A bounded answer has each event of the canonical chain exactly once, and nothing else.
    RightAnswers,
    /// No orphaned block is ever certified.
    NoOrphans,
    /// Whichever node is asked, W is at least what any client had seen before the question was sent.
    WatermarkNeverFalls,
    /// A question past W is refused, or answered as provisional if it asked for that.
    RefusedPastWatermark,
    /// Withheld events are listed by position, W stays below them, and nothing else is listed.
    ExactGaps,
    /// Once W has stood for 10 s behind a checkpoint, the status names the block that it waits for.
    StallsExplained,
    NoLostRecords,
    /// A node that cannot answer says 503, and every reply has the documented form.
    CleanReplies,
    /// No node ends by itself, and after the last fault every node serves and every file has its copies.
    HealsUnaided,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Promise {
    fn broken(self, exchange: &Exchange, why: impl fmt::Display) -> Violation {
        let Exchange { url, question, sent, outcome, .. } = exchange;
        Violation {
            promise: self,
            detail: format!("{why}: at {sent:.3}, {url} answered {question:?} with {outcome:?}"),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    pub faults: usize,
    pub questions: usize,
    /// Answers to queries that were compared with the oracle's.
    pub judged: usize,
    /// Certified answers at blocks that the oracle does not know.
    pub unjudged: usize,
    /// Provisional answers from a branch that was orphaned or is not yet settled.
    pub off_chain: usize,
    /// Questions that got 503 or no reply.
    pub unavailable: usize,
    pub untested: Vec<Promise>,
    pub timing: Timing,
}

pub fn check(entries: &[Entry], oracle: &Oracle) -> Report {
    let all: Vec<_> = exchanges(entries).collect();
    let (untested, timing) = (coverage::untested(&all), Timing::of(entries));
    let mut report = Report { questions: all.len(), untested, timing, ..Report::default() };
    for verdict in all.par_iter().map(|exchange| answers::judge(exchange, oracle)).collect::<Vec<_>>() {
        match verdict {
            Ok(answers::Verdict::Right) => report.judged += 1,
            Ok(answers::Verdict::Unjudged) => report.unjudged += 1,
            Ok(answers::Verdict::OffChain) => report.off_chain += 1,
            Ok(answers::Verdict::Unavailable) => report.unavailable += 1,
            Ok(answers::Verdict::RightWatermark | answers::Verdict::NoClaim) => {}
            Err(violation) => report.violations.push(violation),
        }
    }
    report.violations.extend(order::watermark_falls(&all));
    report.violations.extend(order::lost_records(&all));
    report.violations.extend(order::differing_roots(&all));
    report.violations.extend(order::inexact_gaps(entries, &all));
    report.violations.extend(stalls::unexplained(&all));
    let unaided = |detail| Violation { promise: Promise::HealsUnaided, detail };
    for entry in entries {
        match entry {
            Entry::Fault(_) => report.faults += 1,
            Entry::Exited { node, at, last_words } => {
                report.violations.push(unaided(format!("{node} ended by itself at {at:.3}: {last_words}")));
            }
            Entry::End { unhealed } => report.violations.extend(unhealed.iter().cloned().map(unaided)),
            _ => {}
        }
    }
    report
}

/// Checks a record against the chain as it stands now. Whatever is certified and is not settled by now is wrong.
pub async fn check_against_chain(entries: &[Entry], rpc: &Rpc, funds: Funds) -> Result<Report> {
    let settled = rpc.settled().await?;
    let wallets = Vec::from_iter(exchanges(entries).filter_map(|exchange| exchange.question.wallet()));
    let oracle = Oracle::from_rpc_with_wallets(rpc, funds, Grid::every_block(settled), &wallets).await?;
    let mut report = check(entries, &oracle);
    let unsettled = exchanges(entries).filter(|exchange| certified_block(exchange) > Some(settled));
    let why = format!("the chain has settled only block {settled}");
    report.violations.extend(unsettled.map(|exchange| Promise::RefusedPastWatermark.broken(exchange, &why)));
    Ok(report)
}

/// The block that an exchange shows to be certified.
fn certified_block(exchange: &Exchange) -> Option<u64> {
    match &exchange.outcome {
        Outcome::Watermark(watermark) => watermark.as_ref().map(|watermark| watermark.block),
        Outcome::Answer(answer) => answer.certified.then_some(answer.block),
        _ => None,
    }
}

impl Report {
    /// Fails if a promise was broken, or if no query's answer was judged.
    pub fn verdict(&self) -> Result<()> {
        ensure!(self.violations.is_empty(), "promises were broken\n{self}");
        ensure!(self.judged > 0, "no answer could be judged\n{self}");
        Ok(())
    }

    /// The verdict on a run that is to show all promises kept. It also fails if one was never put to the test.
    pub fn full_verdict(&self) -> Result<()> {
        self.verdict()?;
        ensure!(self.untested.is_empty(), "never put to the test: {:?}\n{self}", self.untested);
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, questions, judged, unjudged, off_chain, unavailable, .. } = self;
        writeln!(
            f,
            "{faults} faults, {questions} questions: {judged} answers right, {unjudged} unjudged, {off_chain} \
             provisional off the settled chain, {unavailable} unavailable, {} violations",
            self.violations.len()
        )?;
        write!(f, "{}", self.timing)?;
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        for violation in &self.violations {
            by_promise.entry(violation.promise).or_default().push(&violation.detail);
        }
        for (promise, details) in by_promise {
            writeln!(f, "BROKEN {promise:?}, {} times", details.len())?;
            details.iter().take(EXAMPLES_SHOWN).try_for_each(|detail| writeln!(f, "  {detail}"))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
