//! Has the holder of a located page search it, so that a few rows travel, once, in place of a directory and then the page.

use super::scan::{Morsel, Reading, ScanExec, Source};
use crate::{QueryError, threads::run_on};
use bytes::Bytes;
use corvid::{B256, Span};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use futures::{TryFutureExt, TryStreamExt};
use ledger::Ledger;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use store::{Patience, Remote, RemoteError, Store};
use tokio::runtime::Handle;

/// The silence after which the page is also fetched, from whichever copy answers.
const SILENCE: Duration = Duration::from_millis(100);
/// Rows of more bytes travel more cheaply as the page that they are in.
const REPLY_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct SearchMorsel {
    reading: Arc<Reading>,
    span: Span,
    /// The hash of the segment's last block, which vouches for all before it.
    last_hash: B256,
}

impl net::Call for SearchMorsel {
    const NAME: &'static str = "query.search";
    /// Arrow's stream format.
    type Reply = Result<Bytes, SearchError>;
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error(transparent)]
struct SearchError(QueryError);

impl RemoteError for SearchError {
    /// The holder may have another view, or a damaged copy.
    fn is_final(&self) -> bool {
        false
    }
}

pub(crate) struct Holders {
    remote: Remote,
    /// The node's own runtime, which has the sockets.
    home: Handle,
}

impl Holders {
    /// Other nodes' morsels are searched on `threads`.
    pub fn start(
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        threads: Handle,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let remote = Remote::new(ledger.clone(), peers, [SILENCE; 2]);
        routes.handle(move |call| {
            run_on(&threads, serve(Source { store: store.clone(), view: ledger.view() }, call)).map_err(SearchError)
        });
        Arc::new(Self { remote, home: Handle::current() })
    }

    /// The rows of one short morsel.
    pub(super) async fn search(
        self: Arc<Self>,
        scan: Arc<ScanExec>,
        morsel: Morsel,
    ) -> Result<Vec<RecordBatch>, QueryError> {
        let view = scan.source.view.clone();
        let file = view.files.get(morsel.segment.events).filter(|file| file.copy_on(self.remote.here()).is_none());
        let holder = file.and_then(|file| store::holders(&view.nodes, file).first().map(|it| it.info.name.clone()));
        let Some(holder) = holder else { return scan.read(morsel).try_collect().await };
        let (threads, last_hash) = (Handle::current(), morsel.segment.summary.last_hash);
        let call = SearchMorsel { reading: scan.reading.clone(), span: morsel.span, last_hash };
        let rows = run_on(&self.home.clone(), async move {
            let here = async { run_on(&threads, encoded(scan, morsel, usize::MAX)).await.map_err(SearchError) };
            self.remote.call_or(view.nodes.get(&holder), || call, Patience::LookUp, here).await.map_err(|error| error.0)
        });
        Ok(StreamReader::try_new(&rows.await?[..], None)?.collect::<Result<_, _>>()?)
    }
}

async fn serve(source: Source, call: SearchMorsel) -> Result<Bytes, QueryError> {
    let morsel = Morsel::listed(&source.view, call.span, call.last_hash)?;
    let scan = ScanExec::new(source, Arc::unwrap_or_clone(call.reading), std::iter::empty().collect(), 1)?;
    encoded(Arc::new(scan), morsel, REPLY_BYTES).await
}

async fn encoded(scan: Arc<ScanExec>, morsel: Morsel, most_bytes: usize) -> Result<Bytes, QueryError> {
    let mut writer = StreamWriter::try_new(Vec::new(), &scan.read_schema)?;
    let mut batches = scan.read(morsel);
    while let Some(batch) = batches.try_next().await? {
        writer.write(&batch)?;
        if writer.get_ref().len() > most_bytes {
            return Err(QueryError::Limit("the rows are larger than their pages".into()));
        }
    }
    Ok(writer.into_inner()?.into())
}
