//! Pages of movements. The index gives the balances and says where to look, and the stored events give the rows.

use crate::definition::Definition;
use crate::plan::Detail;
use crate::scan;
use crate::section::{self, Kind, Malformed, Piece, Posting};
use crate::service::label;
use crate::totals::Totals;
use crate::{Amount, AsOf, Cursor, Holdings, HoldingsError, Label, Movement, MovementKind, Movements, Undecoded};
use corvid::{Address, Height, Position, Span, U256};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::Segment;
use segment::{Reader, WholeTransfer};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use store::blocking;

/// The most rows in a page of movements.
pub const MAX_PAGE_ROWS: usize = 10_000;

/// The most segments whose legs are fetched at once. The number starts at one and doubles, so a busy fund reads few.
/// It starts again after a quiet stretch longer than this, since the next is likely to be as long.
const MAX_WINDOW_SEGMENTS: usize = 32;

/// The most segments whose events one page reads. A page of a quiet fund is cut short there, to bound its time.
const MAX_PAGE_SEGMENTS: usize = 256;

const SEGMENTS_AT_ONCE: usize = 8;

/// What the index says of the blocks that a page may reach.
#[derive(Default)]
struct Outline {
    /// The page's first block, and the end of those outlined so far.
    span: Span,
    token: Option<Address>,
    /// At the start of `span`.
    balances: HashMap<Address, Amount>,
    /// The amounts of each block's transfers.
    transfers: BTreeMap<Height, Vec<U256>>,
    /// Balances brought and taken by wallets, at blocks that may lie beyond `span`.
    carried: BTreeMap<(Height, Kind, Address), Amount>,
}

impl Outline {
    fn postings(&self, pieces: &[Piece], mut each: impl FnMut(Address, &Posting)) -> Result<(), Malformed> {
        let only = self.token;
        section::merge(pieces, |token, postings| {
            let wanted = postings.iter().filter(|posting| posting.kind != Kind::Undecoded);
            wanted.filter(|_| only.is_none_or(|only| only == token)).for_each(|posting| each(token, posting));
        })
    }

    /// Takes in pieces that end at `end`. They may be sums only if they lie before the page.
    fn add(mut self, pieces: &[Piece], end: Height) -> Result<Self, Malformed> {
        let only = Outline { token: self.token, ..Outline::default() };
        only.postings(pieces, |token, posting| match posting.kind {
            _ if posting.effective < self.span.start => *self.balances.entry(token).or_default() += posting.change(),
            kind if kind.is_transfer() => {
                self.transfers.entry(posting.source).or_default().push(posting.amount.as_word())
            }
            kind => *self.carried.entry((posting.effective, kind, token)).or_default() += posting.amount,
        })?;
        self.span.end = end;
        Ok(self)
    }

    /// Ends the outline with the block that gives it more than `limit` transfers beyond its first block's, if any does.
    fn cut_after(&mut self, limit: usize) -> bool {
        let mut sum = 0;
        let is_enough = |(_, amounts): &(&Height, &Vec<U256>)| {
            sum += amounts.len();
            sum > limit
        };
        let Some((&last, _)) = self.transfers.range(self.span.start + 1..).find(is_enough) else { return false };
        self.span.end = last + 1;
        self.transfers.split_off(&self.span.end);
        true
    }
}

impl Holdings {
    /// Up to `limit` movements, from [`Cursor::first`] or from a page's `next`. A page may be short and not the last.
    pub async fn movements(&self, as_of: &AsOf, cursor: &Cursor, limit: usize) -> Result<Movements, HoldingsError> {
        if !(1..=MAX_PAGE_ROWS).contains(&limit) {
            return Err(HoldingsError::Invalid(format!("a page has from 1 to {MAX_PAGE_ROWS} rows")));
        }
        cursor.check(as_of)?;
        let definition = self.definition(as_of, &cursor.subject).await?;
        let skip = usize::try_from(cursor.skip).unwrap_or(usize::MAX);
        // One row more than the page shows whether there is another page.
        let wanted = skip.saturating_add(limit + 1);
        let outline = self.outline(as_of, &definition, cursor, limit).await?;
        let end = outline.span.end;
        let mut rows = self.rows(as_of, &definition, outline, wanted).await?;
        let next = match rows.get(wanted - 1).map(|row| row.block) {
            Some(block) => Some((block, wanted - 1 - rows.partition_point(|row| row.block < block))),
            None => (end <= as_of.block).then_some((end, 0)),
        };
        rows.truncate(wanted - 1);
        let mut movements = rows.split_off(skip.min(rows.len()));
        movements.iter_mut().for_each(|row| row.label = label(as_of, &row.token));

        let pieces = self.pieces_below(as_of, &definition, as_of.block + 1).await?;
        let block = as_of.block;
        let wallet_events = blocking(move || Totals::at(&pieces, block)).await?.undecoded_events;
        let emitted = self.emitters.at(as_of).await?;
        movements.iter_mut().for_each(|row| row.undecoded = emitted.by(&row.token));
        let tokens = movements.iter().filter(|row| row.undecoded).map(|row| row.token).unique().count() as u64;
        let next =
            next.map(|(from_block, skip)| Cursor { from_block, skip: skip as u64, ..cursor.clone() }.to_string());
        Ok(Movements { movements, next, undecoded: Undecoded { wallet_events, tokens } })
    }

    async fn outline(
        &self,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<Outline, HoldingsError> {
        let (start, end) = (cursor.from_block, as_of.block + 1);
        let outline = Outline { span: Span::new(start, start), token: cursor.token, ..Outline::default() };
        let before = self.pieces_below(as_of, definition, start).await?;
        let mut outline = blocking(move || outline.add(&before, start)).await?;
        let mut width = 1;
        while outline.span.end < end
            && !outline.cut_after(limit)
            && active_segments(as_of, &outline).len() < MAX_PAGE_SEGMENTS
        {
            // Sums keep their first block, so a quiet stretch of any length is crossed in one step.
            let ahead = self.pieces(as_of, definition, Span::new(outline.span.end, end)).await?;
            let (only, mut next) = (Outline { token: cursor.token, ..Outline::default() }, end);
            let next =
                blocking(move || only.postings(&ahead, |_, posting| next = next.min(posting.source)).map(|()| next));
            let mut window = Span::new(next.await?, end);
            if as_of.view.log.segments_in(Span::new(outline.span.end, window.start)).nth(MAX_WINDOW_SEGMENTS).is_some()
            {
                width = 1;
            }
            window.end = as_of.view.log.segments_in(window).nth(width).map_or(end, |beyond| beyond.span().start);
            let legs = self.gatherer.pieces(&as_of.view, definition, as_of.decoder, window, Detail::Legs).await?;
            outline = blocking(move || outline.add(&legs, window.end)).await?;
            width = MAX_WINDOW_SEGMENTS.min(width * 2);
        }
        outline.cut_after(limit);
        Ok(outline)
    }

    /// The outline's first `count` rows, with running balances.
    async fn rows(
        &self,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        outline: Outline,
        count: usize,
    ) -> Result<Vec<Movement>, HoldingsError> {
        let reads: Vec<_> = (active_segments(as_of, &outline).into_iter())
            .map(|(segment, span)| self.transfers(as_of, definition, &outline, segment, span).boxed())
            .collect();
        let transfers: Vec<Movement> = stream::iter(reads).buffered(SEGMENTS_AT_ONCE).try_concat().boxed().await?;
        if transfers.len() != outline.transfers.values().map(Vec::len).sum::<usize>() {
            let span = outline.span;
            return Err(HoldingsError::Unavailable(format!("the holdings index and the transfers disagree in {span}")));
        }
        let Outline { span, mut balances, carried, .. } = outline;
        let carried = carried.into_iter().filter(|((block, ..), amount)| span.contains(*block) && !amount.is_zero());
        let carried = carried.map(|((block, kind, token), amount)| {
            row(block, if kind == Kind::Joined { MovementKind::Joined } else { MovementKind::Left }, token, amount)
        });
        let mut rows: Vec<Movement> = carried.merge_by(transfers, |a, b| a.block <= b.block).take(count).collect();
        for row in &mut rows {
            let balance = balances.entry(row.token).or_default();
            *balance += match row.kind {
                MovementKind::In | MovementKind::Joined => row.amount,
                MovementKind::Out | MovementKind::Left => -row.amount,
                MovementKind::Internal => Amount::ZERO,
            };
            row.balance = *balance;
        }
        Ok(rows)
    }

    async fn transfers(
        &self,
        as_of: &AsOf,
        definition: &Definition,
        outline: &Outline,
        segment: &Segment,
        span: Span,
    ) -> Result<Vec<Movement>, HoldingsError> {
        let blocks = outline.transfers.range(span.heights());
        let wanted = blocks.flat_map(|(&block, amounts)| amounts.iter().map(move |&amount| (block, amount))).collect();
        let decoder = scan::decoder(&as_of.view, as_of.decoder)?;
        let found = Reader::new(&*self.store, &as_of.view, segment).transfers_of(&decoder, wanted).await?;
        let movement = |WholeTransfer { position, tx_hash, token, sender, recipient, amount }| {
            let Position { block, tx_index, event_index } = position;
            let kind = match (definition.owns(sender, block), definition.owns(recipient, block)) {
                (true, true) => MovementKind::Internal,
                (true, false) => MovementKind::Out,
                (false, true) => MovementKind::In,
                (false, false) => return None,
            };
            let (tx_index, event_index, tx_hash) = (Some(tx_index), Some(event_index), Some(tx_hash));
            let (sender, recipient) = (Some(sender), Some(recipient));
            Some(Movement {
                tx_index,
                event_index,
                tx_hash,
                sender,
                recipient,
                ..row(block, kind, token, amount.into())
            })
        };
        let found = found.into_iter().filter(|transfer| outline.token.is_none_or(|only| only == transfer.token));
        Ok(found.filter_map(movement).collect())
    }
}

/// The segments in which the outline has transfers, each with the blocks from the first of them through the last.
fn active_segments<'a>(as_of: &'a AsOf, outline: &Outline) -> Vec<(&'a Segment, Span)> {
    let mut active = Vec::<(&Segment, Span)>::new();
    for &block in outline.transfers.keys() {
        match active.last_mut() {
            Some((segment, span)) if segment.span().contains(block) => span.end = block + 1,
            _ => active.extend(as_of.view.log.segment_at(block).map(|segment| (&**segment, Span::single(block)))),
        }
    }
    active
}

fn row(block: Height, kind: MovementKind, token: Address, amount: Amount) -> Movement {
    Movement {
        block,
        tx_index: None,
        event_index: None,
        tx_hash: None,
        kind,
        token,
        sender: None,
        recipient: None,
        amount,
        balance: Amount::ZERO,
        label: Label::default(),
        undecoded: false,
    }
}
