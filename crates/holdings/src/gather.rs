//! Gets the pieces that a plan names, from files or by scanning. Every answer and every fold is made from these.

use crate::cache::{Sections, weight};
use crate::definition::{Definition, Key, Name};
use crate::plan::{Detail, Source, plan};
use crate::scan::{Scanner, Target};
use crate::section::Piece;
use crate::{HoldingsError, compute};
use bytes::Bytes;
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::{File, FileId, State, View};
use moka::sync::Cache;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use store::Store;
use tokio::sync::Semaphore;

/// Files that one question reads at once.
const READS_AT_ONCE: usize = 32;

/// A scan of more segments than this is long: it waits its turn, and outlives the request that started it.
const SHORT_SCAN_SEGMENTS: usize = 16;

/// Long scans that one node runs at once. Each keeps the whole cluster busy.
const LONG_SCANS_AT_ONCE: usize = 2;

/// How long a question waits for a long scan before it is told that the answer is not ready.
const PATIENCE: Duration = Duration::from_secs(5);

/// A place in the result that is still to be filled: a definition's number, and the blocks wanted.
type Slot = (usize, Span);

pub struct Gatherer {
    sections: Sections,
    pub scanner: Scanner,
    definitions: Cache<Name, Arc<Definition>>,
    scanned: Cache<(Key, Target), Bytes>,
    long_scans: Arc<Semaphore>,
}

/// Who waits for the pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caller {
    /// Scans are remembered, and a long one may give [`HoldingsError::NotReady`].
    Question,
    Fold,
}

impl Gatherer {
    pub fn new(store: Arc<dyn Store>, scanner: Scanner, cache_bytes: u64) -> Self {
        let size = |_: &Name, each: &Arc<Definition>| (256 + size_of_val(&*each.stakes)).try_into().unwrap_or(u32::MAX);
        Self {
            sections: Sections::new(store, cache_bytes / 8 * 5),
            scanner,
            definitions: Cache::builder().max_capacity(cache_bytes / 8).weigher(size).build(),
            scanned: Cache::builder().max_capacity(cache_bytes / 4).weigher(|_, bytes| weight(bytes)).build(),
            long_scans: Arc::new(Semaphore::new(LONG_SCANS_AT_ONCE)),
        }
    }

    /// The names must come from `view`.
    pub async fn define(&self, view: &State, names: Vec<Name>) -> Vec<Arc<Definition>> {
        if let Some(known) = names.iter().map(|name| self.definitions.get(name)).collect() {
            return known;
        }
        let (cache, funds) = (self.definitions.clone(), view.funds.clone());
        let make = move |name: &Name| Arc::new(Definition::new(name.clone(), &funds).expect("the view named it"));
        compute(move || names.iter().map(|name| cache.get_with_by_ref(name, || make(name))).collect()).await
    }

    /// The pieces that hold one definition's postings from the blocks of `span`.
    pub async fn pieces(
        self: &Arc<Self>,
        view: &View,
        definition: &Arc<Definition>,
        span: Span,
        detail: Detail,
    ) -> Result<Vec<Piece>, HoldingsError> {
        Ok(self.gather(view, std::slice::from_ref(definition), span, detail, Caller::Question).await?.remove(0))
    }

    /// The same for many definitions, reading each file and scanning each segment once.
    pub async fn gather(
        self: &Arc<Self>,
        view: &View,
        definitions: &[Arc<Definition>],
        span: Span,
        detail: Detail,
        caller: Caller,
    ) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        let mut reads = BTreeMap::<FileId, (&File, Vec<Slot>)>::new();
        let mut scans = Vec::<(Slot, Target)>::new();
        for (nth, definition) in definitions.iter().enumerate() {
            for (sources, source) in plan(view, definition, span, detail)? {
                match source {
                    Source::File(file) => reads.entry(file.id).or_insert((file, Vec::new())).1.push((nth, sources)),
                    Source::Events(segment) => {
                        let summed = detail != Detail::Legs && sources == segment.span();
                        scans.push(((nth, sources), Target { span: segment.span(), events: segment.events, summed }));
                    }
                }
            }
        }
        let reads: Vec<_> =
            reads.into_values().map(|(file, slots)| self.read(definitions, file, slots).boxed()).collect();
        let reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().boxed();
        let (read, scanned) = futures::try_join!(reads, self.scan(view, definitions, scans, caller))?;
        let mut pieces = vec![Vec::new(); definitions.len()];
        for ((nth, sources), section) in read.into_iter().chain(scanned).filter(|(_, section)| !section.is_empty()) {
            pieces[nth].push(Piece { section, sources });
        }
        Ok(pieces)
    }

    async fn read(
        &self,
        definitions: &[Arc<Definition>],
        file: &File,
        slots: Vec<Slot>,
    ) -> Result<Vec<(Slot, Bytes)>, HoldingsError> {
        let keys: Vec<Key> = slots.iter().map(|&(nth, _)| definitions[nth].key).collect();
        Ok(slots.into_iter().zip(self.sections.read(file, &keys).await?).collect())
    }

    async fn scan(
        self: &Arc<Self>,
        view: &View,
        definitions: &[Arc<Definition>],
        wanted: Vec<(Slot, Target)>,
        caller: Caller,
    ) -> Result<Vec<(Slot, Bytes)>, HoldingsError> {
        let mut scan = Unfinished { definitions: definitions.to_vec(), wanted, found: Vec::new(), caller };
        if caller == Caller::Fold || scan.recall(self) <= SHORT_SCAN_SEGMENTS {
            return scan.finish(self, view).await;
        }
        let not_ready = HoldingsError::NotReady(definitions[scan.wanted[0].0.0].name.to_string());
        let long = async {
            let turn = self.long_scans.clone().acquire_owned().await;
            // The scan that it waited for may have been the same one.
            scan.recall(self);
            let (this, view) = (self.clone(), view.clone());
            let task = tokio::spawn(async move { (scan.finish(&this, &view).await, turn).0 });
            task.await.map_err(|error| HoldingsError::Unavailable(error.to_string()))?
        };
        tokio::time::timeout(PATIENCE, long).await.unwrap_or(Err(not_ready))
    }
}

struct Unfinished {
    definitions: Vec<Arc<Definition>>,
    wanted: Vec<(Slot, Target)>,
    found: Vec<(Slot, Bytes)>,
    caller: Caller,
}

impl Unfinished {
    /// Takes what earlier scans found, and gives the number of segments that remain.
    fn recall(&mut self, gatherer: &Gatherer) -> usize {
        self.wanted.retain(|&(slot, target)| {
            let section = gatherer.scanned.get(&(self.definitions[slot.0].key, target));
            section.map(|section| self.found.push((slot, section))).is_none()
        });
        self.wanted.iter().map(|(_, target)| target.events).collect::<BTreeSet<_>>().len()
    }

    async fn finish(mut self, gatherer: &Gatherer, view: &View) -> Result<Vec<(Slot, Bytes)>, HoldingsError> {
        if self.wanted.is_empty() {
            return Ok(self.found);
        }
        let lacking: Vec<usize> =
            self.wanted.iter().map(|((nth, _), _)| *nth).collect::<BTreeSet<_>>().into_iter().collect();
        let definitions: Vec<_> = lacking.iter().map(|&nth| self.definitions[nth].clone()).collect();
        let mut slots = foldhash::HashMap::<Target, Vec<Slot>>::default();
        self.wanted.iter().for_each(|&(slot, target)| slots.entry(target).or_default().push(slot));
        let targets: Vec<Target> = slots.keys().copied().collect();
        for (target, sections) in gatherer.scanner.scan(view, &definitions, &targets).await? {
            for &slot in &slots[&target] {
                let section = &sections[lacking.partition_point(|&nth| nth < slot.0)];
                if self.caller == Caller::Question {
                    gatherer.scanned.insert((self.definitions[slot.0].key, target), section.clone());
                }
                self.found.push((slot, section.clone()));
            }
        }
        Ok(self.found)
    }
}
