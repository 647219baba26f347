//! Pages of the events behind the mark `unexplained`.

use crate::cursor::{List, MAX_PAGE_ROWS, MAX_PAGE_SEGMENTS, not_a_cursor};
use crate::legs::Legs;
use crate::parts::Asked;
use crate::tokens::Tokens;
use crate::{AsOf, Cursor, Holdings, HoldingsError, UnexplainedEvent, UnexplainedEvents};
use corvid::{Address, Asset, Height, Position, Span, body::Event, token::Form};
use futures::{FutureExt, StreamExt, stream};
use holdings_index::definition::{Definition, end_of};
use holdings_index::order::Kinds;
use holdings_index::posting::{Kind, Posting};
use itertools::Itertools;
use segment::Reader;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use store::blocking;

pub(crate) const SEGMENTS_AT_ONCE: usize = 32;

/// Where to look: blocks of one segment, and the tokens whose events are wanted there.
pub(crate) type Place = (Span, Vec<Address>);

impl Holdings {
    /// Up to `limit` events that name the cursor's subject, or that its token emitted, or both. Pages are as movements'.
    pub async fn unexplained(
        self: &Arc<Self>,
        as_of: &AsOf,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<UnexplainedEvents, HoldingsError> {
        let (ref cursor, wanted) = cursor.rows_wanted(List::Unexplained, as_of, limit)?;
        let tokens = self.tokens(as_of).await?;
        self.check_skip(as_of, cursor).await?;
        let (definition, places, end) = self.places(as_of, &tokens, cursor, wanted).await?;
        let bound = as_of.block;
        let read = |place| {
            let definition = definition.clone();
            let pick = move |position: Position, event: &Event<'_>| {
                let is_wanted = definition.as_ref().is_none_or(|it| is_named(it, event, position.block, bound));
                is_wanted.then(|| row(position, event))
            };
            self.unexplained_at(as_of, tokens.clone(), place, wanted, pick).boxed()
        };
        let reads: Vec<_> = places.into_iter().map(read).collect();
        let (mut reads, mut rows) = (stream::iter(reads).buffered(SEGMENTS_AT_ONCE), Vec::new());
        while rows.len() < wanted
            && let Some(more) = reads.next().await
        {
            rows.extend(more?);
        }
        let (events, next) = cursor.page(rows, wanted, end, |row| row.block);
        Ok(UnexplainedEvents { events, next })
    }

    /// The subject's definition, the places of its next events, and the end of the blocks that those account for.
    pub(crate) async fn places(
        self: &Arc<Self>,
        as_of: &AsOf,
        tokens: &Tokens,
        cursor: &Cursor,
        wanted: usize,
    ) -> Result<(Option<Arc<Definition>>, Vec<Place>, Height), HoldingsError> {
        let (definition, (places, end)) = match (&cursor.subject, cursor.only.map(|only| only.token)) {
            (Some(subject), _) => {
                let asked = self.asked(as_of, subject).await?;
                let places = self.places_naming(&asked, tokens, cursor, wanted).await?;
                (Some(asked.definition), places)
            }
            (None, Some(token)) => (None, self.places_of(as_of, tokens, token, cursor.from_block).await),
            (None, None) => return Err(HoldingsError::Invalid("name a fund, a wallet or a token".into())),
        };
        Ok((definition, places, end))
    }

    /// What `pick` makes of a place's unexplained events, until it has made `wanted` rows.
    pub(crate) async fn unexplained_at<T: Send + 'static>(
        &self,
        as_of: &AsOf,
        tokens: Tokens,
        (span, contracts): Place,
        wanted: usize,
        pick: impl Fn(Position, &Event<'_>) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<Vec<T>, HoldingsError> {
        let (segment, contracts) = (as_of.view.log.segment_at(span.start), Arc::<[_]>::from(contracts));
        let segment = segment.ok_or_else(|| HoldingsError::Unavailable(format!("{span} is not stored")))?;
        let sought = contracts.clone();
        let pick = move |position: Position, event: &Event<'_>| {
            let token = Address::from(event.contract);
            let is_unexplained = sought.binary_search(&token).is_ok()
                && event.form().is_some_and(|form| form != Form::Transfer && tokens.is_unexplained(&token, form));
            is_unexplained.then(|| pick(position, event)).flatten()
        };
        Ok(Reader::new(&*self.store, &as_of.view, segment).events_of(span, &contracts, wanted, pick).await?)
    }

    /// Anyone can write a cursor, and the rows that it skips are read into memory. Earlier pages gave only its first block's.
    async fn check_skip(&self, as_of: &AsOf, cursor: &Cursor) -> Result<(), HoldingsError> {
        let most = match as_of.view.log.segment_at(cursor.from_block).filter(|_| cursor.skip > MAX_PAGE_ROWS as u64) {
            Some(it) => {
                Reader::new(&*self.store, &as_of.view, it).record(cursor.from_block).await?.stored_events.into()
            }
            None => MAX_PAGE_ROWS as u64,
        };
        if cursor.skip <= most { Ok(()) } else { Err(not_a_cursor()) }
    }

    /// The places that hold the next `wanted` events, or fewer, and the end of the blocks that they account for.
    async fn places_naming(
        &self,
        asked: &Asked,
        tokens: &Tokens,
        cursor: &Cursor,
        wanted: usize,
    ) -> Result<(Vec<Place>, Height), HoldingsError> {
        let (as_of, only, bound) = (&asked.as_of, cursor.only, asked.as_of.block);
        let is_wanted = move |asset: Asset, posting: &Posting| {
            posting.kind == Kind::Irregular
                && posting.effective <= bound
                && only.is_none_or(|only| only.token == asset.token)
        };
        let mut legs = Legs::new(asked, tokens, cursor.from_block, (only, Kinds::COUNTS));
        let (mut places, mut found) = (BTreeMap::<Height, (Span, BTreeSet<Address>)>::new(), 0);
        while found < wanted
            && places.len() < MAX_PAGE_SEGMENTS
            && let Some(excerpts) = legs.next(wanted - found, is_wanted).await?
        {
            let (tokens, mut events) = (tokens.clone(), Vec::new());
            let events = blocking(move || {
                let merged = tokens.merge(&excerpts, |asset, _, postings| {
                    events.extend(postings.iter().filter(|it| is_wanted(asset, it)).map(|it| (it.source, asset.token)));
                });
                merged.map(|()| events)
            });
            for (block, token) in events.await? {
                let segment = as_of.view.log.segment_at(block).map_or(block, |segment| segment.span().start);
                let (span, tokens) = places.entry(segment).or_insert((Span::single(block), BTreeSet::new()));
                *span = Span::new(span.start.min(block), span.end.max(block + 1));
                tokens.insert(token);
                found += 1;
            }
        }
        Ok((places.into_values().map(|(span, tokens)| (span, tokens.into_iter().collect())).collect(), legs.end))
    }

    /// The index has only a token's first such event, so its pages from there on are searched.
    async fn places_of(
        &self,
        as_of: &AsOf,
        tokens: &Tokens,
        token: Address,
        from_block: Height,
    ) -> (Vec<Place>, Height) {
        let (view, end) = (&as_of.view, as_of.block + 1);
        let rest = Span::new(tokens.first_unexplained(&token).map_or(end, |first| first.max(from_block)), end);
        let located = self.locator.locate(view, &[segment::Key::Contract(token)], rest).await;
        let by_segment = |&found: &Span| {
            let clip = move |span: Span| Span::new(span.start.max(found.start), span.end.min(found.end));
            view.log.segments_in(found).map(move |segment| (clip(segment.span()), vec![token]))
        };
        let mut places = located.spans.iter().flat_map(by_segment).take(MAX_PAGE_SEGMENTS + 1).collect_vec();
        let beyond = places.split_off(places.len().min(MAX_PAGE_SEGMENTS));
        (places, beyond.first().map_or(end, |(span, _)| span.start))
    }
}

/// Whether it names a wallet that has joined by `bound`, and had not left by `block`.
pub(crate) fn is_named(definition: &Definition, event: &Event<'_>, block: Height, bound: Height) -> bool {
    let mut stakes = event.names().flat_map(|name| definition.stakes_on(name.into()));
    stakes.any(|stake| stake.from_block <= bound && block < end_of(stake))
}

fn row(Position { block, tx_index, event_index }: Position, event: &Event<'_>) -> UnexplainedEvent {
    UnexplainedEvent {
        block,
        tx_index,
        event_index,
        tx_hash: event.tx_hash.into(),
        token: event.contract.into(),
        topics: event.topics.iter().map(Into::into).collect(),
        data: event.data.to_vec().into(),
    }
}
