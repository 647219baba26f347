//! Reads stored segments.

mod encoded;
mod fetch;
mod old;
mod pick;
mod scan;
mod search;
mod sieve;
mod step;
mod turns;

pub use encoded::{Encoded, Encodings};
pub use pick::{Known, Placed, WholeTransfer};
pub use scan::{AnyOf, Scan, scan, scan_encoded};
pub(crate) use search::Picked;
pub(crate) use sieve::Wanted;

use crate::events::{Needs, Unpacked};
use crate::pages::{Content, File};
use crate::table::Source;
use crate::transfers::parties;
use crate::{Damage, Decoder, PageKeys, ReadError, Record, Transfers, records, seal::audit, unseal};
use chain::VerifiedBlock;
use corvid::{Address, B256, Checkpoint, Height, Millis, Position, Span, body::Event};
use fetch::{BySize, Remote};
use ledger::{FileId, Segment, State};
use quick_cache::sync::Cache;
use search::{Query, Search};
use sieve::{Sieve, Words};
use std::sync::{Arc, LazyLock};
use store::{Store, blocking};

/// The memory for pages of records, which every answer needs one of: about 100,000 blocks.
const RECORD_CACHE_BYTES: u64 = 64 << 20;

/// By the file's hash and the page's number.
type RecordCache = Cache<(B256, usize), (Arc<[Record]>, usize), BySize>;
static RECORDS: LazyLock<RecordCache> = LazyLock::new(|| Cache::with_weighter(1000, RECORD_CACHE_BYTES, BySize));

/// The memory for blocks' times, which each row of movements needs one of: about 7 million blocks a node.
const TIME_CACHE_BYTES: u64 = 64 << 20;

/// A file's hash, and the page's number in it.
type PageKey = (B256, usize);

/// Those of a page of records, likewise.
static TIMES: LazyLock<store::Cache<PageKey, Arc<[Millis]>>> =
    LazyLock::new(|| store::cache(TIME_CACHE_BYTES, |_, times| size_of_val(&**times)));

/// Addresses to search segments for. Making a large set takes a good part of one search, so keep it for the next.
pub struct Wallets(Arc<Words>);

impl Wallets {
    pub fn new(wallets: &[Address]) -> Self {
        Self(Arc::new(Words::new(wallets.iter().map(|wallet| wallet.into_word().0))))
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
        let page = file.directory().cuts.partition_point(|cut| cut.time <= time).saturating_sub(1);
        Ok(cached_records(&file, page).await?.iter().rfind(|record| record.header.time <= time).cloned())
    }

    pub async fn records(self, span: Span) -> Result<Vec<Record>, ReadError> {
        let remote = Remote::open(self, self.segment.records, Content::Records).await?;
        let pages = remote.directory().pages_in(span);
        let file = remote.pages(pages.clone(), &records::COLUMNS).await?;
        // The tip asks for so few, and it must use no other thread in the deterministic simulation.
        let (is_short, read) = (span.len() <= corvid::CHECKPOINT_INTERVAL, move || records::read(&file, pages));
        let mut records = if is_short { read() } else { blocking(read).await }?;
        records.retain(|record| span.contains(record.header.height));
        Ok(records)
    }

    /// The time of each block of `span`, which must be within the segment.
    pub async fn times(self, span: Span) -> Result<Vec<Millis>, ReadError> {
        let remote = Remote::open(self, self.segment.records, Content::Records).await?;
        let file = remote.pages(remote.directory().pages_in(span), &[records::TIME]).await?;
        Ok(records::times(&file, span)?)
    }

    /// The times of some of its blocks, which must rise.
    pub async fn times_of(self, blocks: &[Height]) -> Result<Vec<Millis>, ReadError> {
        let remote = Remote::open(self, self.segment.records, Content::Records).await?;
        let (directory, mut pages, mut rest) = (remote.directory(), Vec::new(), blocks);
        while let Some(&first) = rest.first() {
            let page = directory.page_of(first).ok_or_else(|| self.no_block(first))?;
            let (own, later) = rest.split_at(rest.partition_point(|&block| block < directory.cuts[page].span.end));
            pages.push((page, own, TIMES.get(&(remote.listed.hash, page))));
            rest = later;
        }
        let unknown = Vec::from_iter(pages.iter().filter(|it| it.2.is_none()).map(|it| it.0));
        let (file, mut times) = (remote.pages(unknown.into_iter(), &[records::TIME]).await?, Vec::new());
        for (page, own, known) in pages {
            let span = directory.cuts[page].span;
            let keep = |all: &Arc<[Millis]>| TIMES.insert((remote.listed.hash, page), all.clone());
            let all = known.map_or_else(|| records::times(&file, span).map(Arc::from).inspect(keep), Ok)?;
            times.extend(own.iter().map(|block| all[(block - span.start) as usize]));
        }
        Ok(times)
    }

    /// What the segment was sealed from.
    pub async fn blocks(self) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), ReadError> {
        blocking(self.unsealing().await?).await
    }

    /// Reads the files for [`Reader::blocks`], and gives the rest of it as a job for a thread of the caller's choice.
    pub async fn unsealing(
        self,
    ) -> Result<impl FnOnce() -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), ReadError> + use<>, ReadError> {
        let records = self.store.read_all(self.listed(self.segment.records)?).await?;
        let events = self.store.read_all(self.listed(self.segment.events)?).await?;
        let (summary, contracts) = (self.segment.summary.clone(), self.view.contracts.clone());
        Ok(move || Ok(unseal(&summary, &records, &events, &contracts).map_err(|error| Damage(error.to_string()))?))
    }

    /// The keys of all its pages, in chain order. It reads the whole events file.
    pub async fn keys(self) -> Result<Vec<PageKeys>, ReadError> {
        let (events, scope) =
            (self.store.read_all(self.listed(self.segment.events)?).await?, (&self.segment.summary).into());
        let contracts = self.view.contracts.clone();
        let found =
            blocking(move || audit(&File::whole(&events, Content::Events, scope)?, scope, &[], &contracts)).await;
        Ok(found.map_err(|error| Damage(error.to_string()))?.extract.keys)
    }

    /// The events in `span` that bear on balances: all of them, or those that name one of `wallets`.
    pub async fn transfers(
        self,
        decoder: &Arc<Decoder>,
        span: Span,
        wallets: Option<&Wallets>,
    ) -> Result<Transfers, ReadError> {
        let (decoder, wallets) = (decoder.clone(), wallets.map(|wallets| wallets.0.clone()));
        // No dictionary has the party in a contested transfer's data.
        let sieved = wallets.iter().filter(|_| decoder.contested_tokens().next().is_none());
        let (needs, sieves) =
            (Needs { tx_hash: false, ..Needs::ALL }, sieved.flat_map(|it| Sieve::of_names(it, &decoder)).collect());
        let search = Search::start(self, Query::new(span, needs, sieves)).await?;
        search
            .fold(
                Transfers::default(),
                |_| false,
                move |found, picked| collect(found, picked, &decoder, wallets.as_deref()),
            )
            .await
    }

    /// What `pick` makes of the events that `contracts` emitted in `span`, in chain order. It stops soon after `enough`.
    pub async fn events_of<T: Send + 'static>(
        self,
        span: Span,
        contracts: &[Address],
        enough: usize,
        pick: impl Fn(Position, &Event<'_>) -> Option<T> + Clone + Send + 'static,
    ) -> Result<Vec<T>, ReadError> {
        let wanted = Wanted { sources: vec![Source::Contract], values: Wallets::new(contracts).0 };
        let query = Query::new(span, Needs::ALL, Vec::from_iter(Sieve::of(&wanted)));
        let visit = move |found: &mut Vec<T>, Picked { page, numbers, .. }: Picked<'_>| {
            let mut room = Unpacked::default();
            let events = numbers.iter().zip(page.events(numbers, &mut room)?);
            found.extend(events.filter_map(|(&number, event)| pick(page.position(number), &event)));
            Ok(())
        };
        Search::start(self, query).await?.fold(Vec::new(), |found| found.len() >= enough, visit).await
    }
}

/// Adds the events that name one of `wallets`, or else all. A decoded transfer's amount does not count as a name.
fn collect(
    found: &mut Transfers,
    picked: Picked<'_>,
    decoder: &Decoder,
    wallets: Option<&Words>,
) -> Result<(), Damage> {
    let (Picked { page, numbers, .. }, mut room) = (picked, Unpacked::default());
    let is_wanted = |name: &[u8; 20]| wallets.is_none_or(|wallets| wallets.contains(name));
    let has_party = |number| (page.start(number).0..).take(2).any(|nth| is_wanted(page.addresses.get(nth)));
    let rows = page.pick(numbers.iter().copied(), |number| page.layout(number).is_transfer);
    found.add_rows(page, page.pick(rows.into_iter(), has_party).into_iter());
    let is_all_read = decoder.contested_tokens().next().is_none();
    let others = page.pick(numbers.iter().copied(), |number| !(page.layout(number).is_transfer & is_all_read));
    let first = found.irregular.len();
    for (&number, event) in others.iter().zip(page.events(&others, &mut room)?) {
        // A wrapped token's mints and burns do not name the zero address.
        let mut names = event.names().chain(event.movement().into_iter().flat_map(|it| [it.sender, it.recipient]));
        if wallets.is_none() || names.any(is_wanted) {
            let is_party =
                wallets.is_none() || parties(&event, event.form()).iter().flatten().any(|it| is_wanted(&it.0));
            found.add_other(page, number, &event, is_party && decoder.outcome(&event).code().is_skip());
        }
    }
    found.mute_echoes(first);
    Ok(())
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
