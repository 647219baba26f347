//! Checks the facts about emitters. A run lists no false one, and leaves one out only if an earlier block shows the same.

use super::{AuditError, Auditor, Events, loss};
use crate::emitters::{Emitter, Fact, Sign, table};
use crate::{Family, ReadError};
use corvid::{Address, Height, Span};
use itertools::Itertools;
use ledger::View;
use std::sync::Arc;
use store::blocking;

/// What every event of a segment shows.
struct Shown {
    /// In order, and each once.
    facts: Vec<Fact>,
    contracts: Vec<Address>,
}

impl Shown {
    fn of(Events { family, transfers, .. }: &Events) -> Self {
        let mut all = Vec::new();
        if *family == Family::Balances {
            let tokens = transfers.rows.iter().map(|row| (row.token, row.position.block)).sorted_unstable().dedup();
            all.extend(tokens.map(|(token, block)| (transfers.contracts[token as usize], Sign::Token, block)));
            for event in &transfers.irregular {
                let signs = [Sign::Irregular(event.form)].into_iter().chain(event.is_of_token.then_some(Sign::Token));
                all.extend(signs.map(|sign| (event.contract, sign, event.position.block)));
            }
        } else {
            all.extend(transfers.undecoded.iter().map(|it| (it.contract, Sign::Undecoded, it.position.block)));
        }
        Self {
            facts: all.iter().map(|&it| fact(it)).sorted_unstable().dedup().collect(),
            contracts: all.into_iter().map(|(contract, ..)| contract).sorted_unstable().dedup().collect(),
        }
    }

    /// The earliest of each contract and sign.
    fn firsts(&self) -> impl Iterator<Item = Fact> {
        self.facts.iter().copied().dedup_by(|a, b| at_start(*a) == at_start(*b))
    }

    /// Whether each of `listed` that is about `span` is among them.
    fn bears_out(&self, listed: &[Fact], span: Span) -> bool {
        listed.iter().filter(|it| span.contains(it.block())).all(|it| self.facts.binary_search(it).is_ok())
    }
}

fn fact((contract, sign, block): (Address, Sign, Height)) -> Fact {
    Fact::new(Emitter::new(&contract), sign, block)
}

fn at_start(fact: Fact) -> Fact {
    Fact::new(fact.emitter(), fact.sign(), 0)
}

/// Whether `listed`, which are in order, have the same contract and sign at that block or an earlier one.
fn implies(listed: &[Fact], fact: Fact) -> bool {
    listed.get(listed.partition_point(|&it| it < at_start(fact))).is_some_and(|&first| first <= fact)
}

impl Auditor {
    /// From the runs' own lists. This node's table may have learnt the same blocks from the events.
    pub(super) async fn compare_facts(&self, view: &View, events: &Events) -> Result<(), AuditError> {
        let (span, own, wrong) = (events.span, events.clone(), Err(AuditError::Emitters(events.span)));
        let (shown, mut unlisted) = (Arc::new(blocking(move || Shown::of(&own)).await), Vec::new());
        for (_, run, parts) in events.runs(view) {
            let (listed, shown, cover) = (self.stored_facts(view, run).await?, shown.clone(), run.cover.clone());
            let compare = move || {
                let is_within = |spans: &[Span], it: &Fact| {
                    spans
                        .get(spans.partition_point(|span| span.end <= it.block()))
                        .is_some_and(|span| span.start <= it.block())
                };
                let is_true = listed.iter().all(|it| is_within(&cover, it)) && shown.bears_out(&listed, span);
                is_true.then(|| {
                    shown.firsts().filter(|it| is_within(&parts.0, it) && !implies(&listed, *it)).collect_vec()
                })
            };
            let Some(more) = blocking(compare).await else { return wrong };
            unlisted.extend(more);
        }
        if let Some(table) = table::readable(view, events.family) {
            // Beyond a hole, a fact may be left out for an earlier one in that hole.
            let end = table.cover.first().filter(|it| it.start == 0).map_or(0, |it| it.end);
            let (listed, shown) = (self.table_facts(view, table).await?, shown.clone());
            let has_all = move || {
                shown.bears_out(&listed, span) && shown.firsts().all(|it| it.block() >= end || implies(&listed, it))
            };
            if !blocking(has_all).await {
                return wrong;
            }
        }

        let (runs, so_far) = (view.accounts.of(events.family), Span::new(0, span.end));
        let mut has_all = runs.uncovered(so_far).next().is_none();
        let earlier = runs.by_id.iter().filter(|(_, run)| run.reach().start < span.end);
        for (_, run) in earlier.sorted_by_key(|(_, run)| run.reach().start) {
            if unlisted.is_empty() {
                break;
            }
            let listed = if loss(view, run).is_none() { self.stored_facts(view, run).await.ok() } else { None };
            has_all &= listed.is_some();
            let listed = listed.unwrap_or_default();
            unlisted = blocking(move || unlisted.into_iter().filter(|&it| !implies(&listed, it)).collect()).await;
        }
        if !unlisted.is_empty() && !has_all {
            // The earlier block may be one that no run covers.
            let known = self.known_facts(view, events, shown).await?;
            unlisted.retain(|&it| !implies(&known, it));
        }
        if unlisted.is_empty() { Ok(()) } else { wrong }
    }

    /// As a question would. It is left out while that would take a scan.
    pub(super) async fn look_up_emitters(&self, view: &View, events: &Events) -> Result<(), AuditError> {
        let has_holes = |family| view.accounts.of(family).uncovered(Span::new(0, events.span.end)).next().is_some();
        if [events.family, Family::Balances, Family::Undecoded(view.decoders.active)].into_iter().any(has_holes) {
            return Ok(());
        }
        let (own, family, span) = (events.clone(), events.family, events.span);
        let shown = Arc::new(blocking(move || Shown::of(&own)).await);
        let known = self.known_facts(view, events, shown.clone()).await?;
        let agree = move || {
            shown.firsts().all(|it| implies(&known, it))
                && (family != Family::Balances || shown.bears_out(&known, span))
        };
        blocking(agree).await.then_some(()).ok_or(AuditError::Emitters(span))
    }

    /// What a question at the segment's last block is told of its contracts, in order. It is not told when one's
    /// events were first undecoded, so those facts have block 0.
    async fn known_facts(&self, view: &View, events: &Events, shown: Arc<Shown>) -> Result<Vec<Fact>, ReadError> {
        let family = events.family;
        let decoder = if let Family::Undecoded(version) = family { version } else { view.decoders.active };
        let emitted = self.reader.emitted(view, decoder, events.span.last()).await?;
        let probe = move || {
            let (contracts, mut known) = (&shown.contracts, Vec::new());
            match family {
                Family::Balances => {
                    emitted.each(contracts, |nth, sign, at| known.push(fact((contracts[nth], sign, at))))
                }
                _ => emitted.each_undecoded(contracts, |nth| known.push(fact((contracts[nth], Sign::Undecoded, 0)))),
            }
            known.sort_unstable();
            known
        };
        Ok(blocking(probe).await)
    }
}
