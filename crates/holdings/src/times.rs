//! The times of scattered blocks, and the blocks of scattered times.

use crate::HoldingsError;
use corvid::{Height, Millis, Span};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use jiff::Timestamp;
use ledger::State;
use segment::Reader;
use std::collections::{BTreeMap, BTreeSet};
use store::Store;

/// Each is a small read from another node.
const SEGMENTS_AT_ONCE: usize = 64;

pub type Times = BTreeMap<Height, Timestamp>;

/// Reads only the column of times, once in each segment.
pub async fn of(store: &dyn Store, view: &State, mut blocks: BTreeSet<Height>) -> Result<Times, HoldingsError> {
    let mut reads = Vec::new();
    while let Some(&last) = blocks.last() {
        let absent = || HoldingsError::Unavailable(format!("block {last} is not stored"));
        let segment = view.log.segment_at(last).ok_or_else(absent)?;
        let own = Vec::from_iter(blocks.split_off(&segment.span().start));
        reads.push(within(Reader::new(store, view, segment), own).boxed());
    }
    Ok(stream::iter(reads).buffer_unordered(SEGMENTS_AT_ONCE).try_concat().await?.into_iter().collect())
}

/// The first block of `span` at or after each moment that has one.
pub async fn first_blocks(
    store: &dyn Store,
    view: &State,
    span: Span,
    mut moments: BTreeSet<Millis>,
) -> Result<BTreeMap<Millis, Height>, HoldingsError> {
    let mut reads = Vec::new();
    for segment in view.log.segments_in(span) {
        let own = Vec::from_iter(moments.extract_if(..=segment.summary.last_time, |_| true));
        let (reader, part) = (Reader::new(store, view, segment), locator::overlap(segment.span(), span));
        reads.extend((!own.is_empty()).then(|| {
            let found = move |times: Vec<Millis>| {
                let blocks =
                    own.into_iter().map(|it| (it, part.start + times.partition_point(|&time| time < it) as u64));
                Vec::from_iter(blocks.filter(|it| part.contains(it.1)))
            };
            reader.times(part).map_ok(found).boxed()
        }));
    }
    Ok(stream::iter(reads).buffer_unordered(SEGMENTS_AT_ONCE).try_concat().await?.into_iter().collect())
}

/// The blocks must rise.
async fn within(segment: Reader<'_>, blocks: Vec<Height>) -> Result<Vec<(Height, Timestamp)>, HoldingsError> {
    let times = segment.times_of(&blocks).await?;
    blocks.into_iter().zip(times).map(dated).collect()
}

pub fn dated((block, time): (Height, Millis)) -> Result<(Height, Timestamp), HoldingsError> {
    let time = time.try_into().ok().and_then(|millis| Timestamp::from_millisecond(millis).ok());
    Ok((block, time.ok_or_else(|| HoldingsError::Invalid(format!("block {block} is dated after the year 9999")))?))
}
