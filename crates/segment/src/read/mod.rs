//! Reads stored segments.

mod fetch;
mod pick;
mod scan;
mod search;
mod sieve;

pub use pick::WholeTransfer;
pub use scan::{AnyOf, Scan, scan};
pub(crate) use search::Packed;
pub(crate) use sieve::Wanted;

use crate::decode::types::{Scalar, Word};
use crate::events::Needs;
use crate::pages::Content;
use crate::table::Source;
use crate::transfers::Collector;
use crate::{Damage, Decoder, ReadError, Record, Transfers, records, unseal};
use corvid::{Address, B256, Checkpoint, Height, Millis, Position, Span, VerifiedBlock, body::Event};
use fetch::{BySize, Remote};
use foldhash::HashSet;
use ledger::{FileId, Segment, State};
use quick_cache::sync::Cache;
use search::{Found, Keep, Query, Search};
use std::sync::{Arc, LazyLock};
use store::{Store, blocking};

/// The memory for pages of records, which every answer needs one of: about 100,000 blocks.
const RECORD_CACHE_BYTES: u64 = 64 << 20;

/// By the file's hash and the page's number.
type RecordCache = Cache<(B256, usize), (Arc<[Record]>, usize), BySize>;
static RECORDS: LazyLock<RecordCache> = LazyLock::new(|| Cache::with_weighter(1000, RECORD_CACHE_BYTES, BySize));

/// Addresses to search segments for. Making a large set takes a good part of one search, so keep it for the next.
pub struct Wallets(Arc<HashSet<Word>>);

impl Wallets {
    pub fn new(wallets: &[Address]) -> Self {
        Self(Arc::new(wallets.iter().map(|wallet| wallet.into_word().0).collect()))
    }
}

/// Reads one segment. A span is cut to the segment's own. Heavy work runs on the runtime's blocking threads.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    store: &'a dyn Store,
    view: &'a State,
    segment: &'a Segment,
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a dyn Store, view: &'a State, segment: &'a Segment) -> Self {
        Self { store, view, segment }
    }

    fn listed(self, id: FileId) -> Result<&'a ledger::File, ReadError> {
        self.view.files.get(id).ok_or_else(|| ReadError::Invalid(format!("file {id} is not listed")))
    }

    fn no_block(self, block: Height) -> ReadError {
        ReadError::Invalid(format!("block {block} is not in {}", self.segment.span()))
    }

    /// The record of one of the segment's blocks.
    pub async fn record(self, block: Height) -> Result<Record, ReadError> {
        let file = Remote::open(self, self.segment.records, Content::Records).await?;
        let records =
            cached_records(&file, file.directory().page_of(block).ok_or_else(|| self.no_block(block))?).await?;
        Ok(records[(block - records[0].header.height) as usize].clone())
    }

    /// The segment's last block whose time is at most `time`.
    pub async fn record_at(self, time: Millis) -> Result<Option<Record>, ReadError> {
        let file = Remote::open(self, self.segment.records, Content::Records).await?;
        let page = file.directory().pages.partition_point(|page| page.cut.time <= time).saturating_sub(1);
        Ok(cached_records(&file, page).await?.iter().rfind(|record| record.header.time <= time).cloned())
    }

    pub async fn records(self, span: Span) -> Result<Vec<Record>, ReadError> {
        let remote = Remote::open(self, self.segment.records, Content::Records).await?;
        let pages = remote.directory().pages_in(span);
        let file = remote.pages(pages.clone(), &records::COLUMNS).await?;
        let mut records = blocking(move || records::read(&file, pages)).await?;
        records.retain(|record| span.contains(record.header.height));
        Ok(records)
    }

    /// The time of each block of `span`, which must be within the segment.
    pub async fn times(self, span: Span) -> Result<Vec<Millis>, ReadError> {
        let remote = Remote::open(self, self.segment.records, Content::Records).await?;
        let file = remote.pages(remote.directory().pages_in(span), &[records::TIME]).await?;
        Ok(records::times(&file, span)?)
    }

    /// What the segment was sealed from.
    pub async fn blocks(self) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), ReadError> {
        let records = self.store.read_all(self.listed(self.segment.records)?).await?;
        let events = self.store.read_all(self.listed(self.segment.events)?).await?;
        let summary = self.segment.summary.clone();
        Ok(blocking(move || unseal(&summary, &records, &events)).await.map_err(|error| Damage(error.to_string()))?)
    }

    /// The keys of all its pages, in chain order. It reads the whole events file.
    pub async fn keys(self) -> Result<Vec<crate::PageKeys>, ReadError> {
        let (events, scope) =
            (self.store.read_all(self.listed(self.segment.events)?).await?, (&self.segment.summary).into());
        let found = blocking(move || crate::audit::audit(scope, &events, &[])).await;
        Ok(found.map_err(|error| Damage(error.to_string()))?.keys)
    }

    /// The events in `span` that bear on balances: all of them, or those that name one of `wallets`.
    pub async fn transfers(
        self,
        decoder: &Arc<Decoder>,
        span: Span,
        wallets: Option<&Wallets>,
    ) -> Result<Transfers, ReadError> {
        let wallets = wallets.map(|wallets| wallets.0.clone());
        let sources = (1..=3).map(|nth| Source::Topic(nth, Scalar::Address)).collect();
        let wanted = wallets.clone().map(|values| Wanted { sources, values, is_by_name: true }).into_iter().collect();
        let needs = Needs { tx_hash: false, ..Needs::ALL };
        let query = Query { decoder: decoder.clone(), span, keep: Keep::Any, needs, wanted };
        let (mut search, mut collector) = (Search::start(self, query).await?, Collector::new(0));
        while let Some(found) = search.next().await? {
            let wallets = wallets.clone();
            collector = blocking(move || collect(collector, &found, wallets.as_deref())).await?;
        }
        let dictionaries = search.dictionaries;
        let mut found = blocking(move || collector.finish(&dictionaries)).await?;
        if let Some(wallets) = wallets {
            found
                .undecoded
                .retain(|event| event.parties.iter().flatten().any(|it| wallets.contains(&it.into_word().0)));
        }
        Ok(found)
    }

    /// What `pick` makes of the events that `contracts` emitted in `span`, in chain order. It stops soon after `enough`.
    pub async fn events_of<T: Send + 'static>(
        self,
        decoder: &Arc<Decoder>,
        span: Span,
        contracts: &[Address],
        enough: usize,
        pick: impl Fn(Position, &Event<'_>) -> Option<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>, ReadError> {
        let values = Wallets::new(contracts).0;
        let wanted = vec![Wanted { sources: vec![Source::Contract], values, is_by_name: false }];
        let query = Query { decoder: decoder.clone(), span, keep: Keep::All, needs: Needs::ALL, wanted };
        let (mut search, mut picked) = (Search::start(self, query).await?, Vec::new());
        while picked.len() < enough
            && let Some(found) = search.next().await?
        {
            let pick = pick.clone();
            let add = move || {
                let added = found.each(|piece| {
                    let events = piece.numbers.iter().zip(&piece.events);
                    picked.extend(events.filter_map(|(&number, event)| pick(piece.index.position(number), event)));
                    Ok(())
                });
                added.map(|()| picked)
            };
            picked = blocking(add).await?;
        }
        Ok(picked)
    }
}

/// Adds the events that name one of `wallets`, or else all.
fn collect(mut collector: Collector, found: &Found, wallets: Option<&HashSet<Word>>) -> Result<Collector, Damage> {
    found.each(|piece| {
        for ((&number, event), outcome) in piece.numbers.iter().zip(&piece.events).zip(piece.outcomes) {
            // A wrapped token's mints and burns do not name the zero address.
            let mut names = event.names().chain(event.movement().into_iter().flat_map(|it| [it.sender, it.recipient]));
            if wallets.is_none_or(|wallets| names.any(|name| wallets.contains(&Address::from(name).into_word().0))) {
                collector.push(piece.index, number, event, outcome)?;
            }
        }
        Ok(())
    })?;
    Ok(collector)
}

/// A page is small enough to decode where it is asked for.
async fn cached_records(remote: &Remote<'_>, page: usize) -> Result<Arc<[Record]>, ReadError> {
    let key = (remote.listed.hash, page);
    if let Some((records, _)) = RECORDS.get(&key) {
        return Ok(records);
    }
    let file = remote.pages(page..page + 1, &records::COLUMNS).await?;
    let records: Arc<[Record]> = records::read(&file, page..page + 1)?.into();
    let size = records.iter().map(|record| size_of_val(record) + size_of_val(&record.counts[..])).sum();
    RECORDS.insert(key, (records.clone(), size));
    Ok(records)
}
