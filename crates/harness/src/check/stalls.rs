//! A W that stands must be explained. Only the node's own replies show that it stood, so a slow machine breaks nothing.

use super::{Promise, Violation};
use crate::question::{Outcome, Progress};
use crate::record::Exchange;
use std::collections::HashMap;

/// The 10 s that W may lag, and a little for the difference between two machines' clocks.
const LIMIT: f64 = 10.1;

/// Replies that do not name the block, though the same process had long before shown the same W behind a checkpoint.
pub fn unexplained(exchanges: &[&Exchange]) -> Vec<Violation> {
    let behind = || {
        exchanges.iter().filter_map(|exchange| match &exchange.outcome {
            Outcome::Progress(progress) if progress.incarnation > 0 && progress.watermark < progress.settled_tip => {
                Some((exchange, progress, (progress.incarnation, progress.watermark)))
            }
            _ => None,
        })
    };
    let mut first_shown = HashMap::new();
    for (exchange, _, standstill) in behind() {
        first_shown.entry(standstill).and_modify(|at| *at = exchange.received.min(*at)).or_insert(exchange.received);
    }
    let overdue = behind().filter(|(exchange, _, standstill)| exchange.sent > first_shown[standstill] + LIMIT);
    let silent = overdue.filter(|(_, progress, _)| !names_a_block(progress));
    silent.map(|(exchange, ..)| Promise::StallsExplained.broken(exchange, "W has stood for over 10 s")).collect()
}

fn names_a_block(Progress { watermark, settled_tip, stalled, .. }: &Progress) -> bool {
    let named = || stalled.as_ref()?.split_once("W waits for block ")?.1.split_once(": ")?.0.parse().ok();
    *watermark < named() && named() <= *settled_tip
}
