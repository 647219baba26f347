//! Finds the blocks in which some accounts have ERC-20 transfers, for a scan. The locator has no keys for their parties.
//!
//! It may name too many blocks, and never too few. It waits for no run, since the caller can scan whatever is not covered.

use super::runs::Unread;
use super::scan::{self, PAGE_EVENTS};
use super::turns::Class;
use super::{Accounts, Detail, Parts, Reader, Slices, Want, holes};
use crate::format::Malformed;
use crate::{Family, TokenRange};
use corvid::{Address, Span};
use futures::FutureExt;
use itertools::Itertools;
use ledger::{State, View};
use locator::{Spans, overlap};
use segment::Key;
use std::sync::Arc;

/// Blocks are scanned if more than one of their pages in this many is wanted.
const DENSE: u64 = 5;

/// So few blocks are read one by one, and so few accounts are sought, however short the span.
const FEW: usize = 256;

/// Each round seeks this many times the accounts of the last, so that little is read for a list that is everywhere.
const ROUND_GROWTH: usize = 4;

/// Slices of no more are decoded on the caller's thread.
const INLINE_BYTES: usize = 64 << 10;

impl Reader {
    /// The blocks of `span` that may have a transfer which one of `accounts` has sent, or has received, as `sides` say.
    ///
    /// The accounts must be distinct.
    pub async fn locate(&self, view: &View, accounts: &[Address], sides: [bool; 2], span: Span) -> Spans {
        let (mut found, mut rest, mut count) = (Spans::default(), accounts, FEW);
        let pages = |spans: &[Span]| scan::targets(view, spans).iter().map(|target| target.pages).sum::<u64>();
        let all = if accounts.len() > FEW { pages(&[span]) } else { u64::MAX };
        while let Some(some) = rest.split_off(..count.min(rest.len())).filter(|some| !some.is_empty()) {
            // Seeking an account costs about as much as reading a page.
            let is_scanned = accounts.len() as u64 > all || pages(&found.0) * DENSE > all;
            let more = if is_scanned { None } else { self.0.locate(view, some, sides, span).boxed().await.ok() };
            let Some(more) = more else { return Spans(vec![span]) };
            (found, count) = (Spans::union([found.0, more].concat()), count * ROUND_GROWTH);
        }
        coarsened(view, found)
    }
}

impl Parts {
    async fn locate(
        &self,
        view: &View,
        addresses: &[Address],
        sides: [bool; 2],
        span: Span,
    ) -> Result<Vec<Span>, Malformed> {
        let (accounts, family, class) = (Arc::new(Accounts::new(addresses)), Family::Balances, Class::LookUp);
        let want =
            Want { span, detail: Detail::Blocks { sides }, tokens: TokenRange::ALL, only: None, only_names: false };
        let mut unreadable = Vec::new();
        let mut slices: Slices = loop {
            match self.read_runs(view, (family, &accounts, &want), &unreadable, (class, super::quota::UNLIMITED)).await
            {
                Ok(slices) => break slices,
                Err(Unread::Failed(failed)) => unreadable.extend(failed),
                Err(Unread::TooLarge(_)) => return Ok(vec![span]),
            }
        };
        let mut holes = holes(view, family, span, &unreadable);
        if let Ok((small, large)) = self.recent.split(view, &holes)
            && let Ok(recent) = self.read_recent(view, family, &accounts, (&small, span), class).await
        {
            slices.extend(recent);
            holes = large;
        }
        let holes = self.locate_in_holes(view, addresses, [Key::Transfers], &holes).await;
        let is_small = slices.iter().map(|(_, slice)| slice.bytes()).sum::<usize>() <= INLINE_BYTES;
        let list = move || {
            let blocks = slices.iter().map(|(_, slice)| slice.blocks(sides)).flatten_ok();
            Ok(Spans::union(blocks.map_ok(|it| overlap(it, span)).chain(holes.0.into_iter().map(Ok)).try_collect()?).0)
        };
        if is_small { list() } else { store::blocking(list).await }
    }

    /// The blocks of `holes` for which the locator has one of the accounts, or one of the `other` keys.
    pub(super) async fn locate_in_holes(
        &self,
        view: &View,
        accounts: &[Address],
        other: impl IntoIterator<Item = Key>,
        holes: &Spans,
    ) -> Spans {
        let Some((first, last)) = holes.0.first().zip(holes.0.last()) else { return Spans::default() };
        let keys = accounts.iter().copied().map(Key::Address).chain(other).collect_vec();
        holes.intersect(&Spans(self.locator.locate(view, &keys, Span::new(first.start, last.end)).await.spans))
    }
}

/// Joins the spans that may share a page, which would be read for each. Of many, it also joins all of a crowded segment's.
fn coarsened(view: &State, Spans(spans): Spans) -> Spans {
    let (mut joined, mut rest) = (Vec::<Span>::new(), &spans[..]);
    while let Some(first) = rest.first() {
        let (end, pages) = view.log.segment_at(first.start).map_or((first.end, None), |segment| {
            (
                segment.span().end,
                Some((segment.span().len(), segment.summary.stored_events.div_ceil(PAGE_EVENTS).max(1))),
            )
        });
        let (own, later) = rest.split_at(rest.partition_point(|it| it.start < end));
        let gap = pages.map_or(0, |(blocks, pages)| match spans.len() > FEW && own.len() as u64 * DENSE > pages {
            true => blocks,
            false => blocks / pages / 2,
        });
        joined.push(own[0]);
        for &span in &own[1..] {
            match joined.last_mut().filter(|last| span.start - last.end <= gap) {
                Some(last) => last.end = span.end,
                None => joined.push(span),
            }
        }
        rest = later;
    }
    Spans(joined)
}
