//! A sealed segment in a store, without a cluster.

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::TryStreamExt;
use ledger::{Contracts, CopyName, Epoch, Files, Segment, State, View};
use segment::{ReadError, Reader, Scan, Sealed};
use std::sync::Arc;
use store::{MemoryStore, Priority, Store};

pub struct Stored {
    pub store: Arc<dyn Store>,
    pub view: View,
    pub segment: Arc<Segment>,
}

impl Stored {
    pub async fn new(sealed: &Sealed) -> Self {
        Self::with(sealed, &Contracts::default(), None).await
    }

    /// With the ledger's `contracts`, and perhaps the outcomes in a file of their own.
    pub async fn with(sealed: &Sealed, contracts: &Contracts, outcomes: Option<&Bytes>) -> Self {
        let name = |seq| CopyName { epoch: Epoch(1), seq };
        let files = (0..).map(name).zip([&sealed.records, &sealed.events].into_iter().chain(outcomes).cloned());
        let store = Arc::new(MemoryStore::default());
        let files = store.put(files.collect(), Priority::Bulk).await.unwrap();
        // Only a commit can list files, so the catalogue is made from its serialised form.
        let listed: Vec<_> = files.iter().map(|file| (file.id, file)).collect();
        let mut catalogue = postcard::to_stdvec(&listed).unwrap();
        catalogue.extend(&postcard::to_stdvec(&Files::default()).unwrap()[1..]);
        let mut view = State::default();
        view.files = postcard::from_bytes(&catalogue).unwrap();
        view.contracts = contracts.clone();
        let holder = name(if outcomes.is_some() { 2 } else { 1 });
        let decodings = sealed.outcomes.iter().map(|it| (it.version, it.decoding(holder))).collect();
        let segment = Segment {
            summary: sealed.summary.clone(),
            records: name(0),
            events: name(1),
            decodings,
            index: None,
            legs: None,
        };
        Self { store, view: view.into(), segment: segment.into() }
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader::new(&*self.store, &self.view, &self.segment)
    }

    pub fn stream(&self, scan: Scan) -> futures::stream::BoxStream<'static, Result<RecordBatch, ReadError>> {
        segment::scan(self.store.clone(), self.view.clone(), self.segment.clone(), scan.into())
    }

    pub async fn count(&self, scan: Scan) -> Result<usize, ReadError> {
        self.stream(scan).try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())).await
    }
}

/// Every row and column of a table.
pub fn whole(decoder: &Arc<segment::Decoder>, table: &str) -> Scan {
    let table = decoder.table(table).unwrap().clone();
    let projection = (0..table.columns.len()).collect();
    Scan {
        decoder: decoder.clone(),
        table,
        projection,
        span: corvid::Span::new(0, u64::MAX),
        filters: Vec::new(),
        is_limited: false,
    }
}

/// The columns of a table with these names.
pub fn columns(scan: &Scan, names: &[&str]) -> Vec<usize> {
    names.iter().map(|name| scan.table.column(name).unwrap()).collect()
}
