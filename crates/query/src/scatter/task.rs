//! Running a fragment on some pieces, here or on another node.

use super::{Cluster, codec::Codec};
use crate::QueryError;
use crate::tables::scan::{Piece, Source};
use crate::threads::{forward, produce_on};
use bytes::Bytes;
use corvid::{B256, Span};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::{Stream, StreamExt, TryStreamExt, stream, stream::BoxStream};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// How often a node that is working on a task shows that it is alive.
const PULSE: Duration = Duration::from_millis(250);
/// The silence after which a task goes to another copy.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) type Batches = BoxStream<'static, Result<RecordBatch, QueryError>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct RunFragment {
    /// Whose turns and memory it takes.
    pub user: String,
    fragment: Bytes,
    /// Each piece's blocks, and the hash of its segment's last block, which vouches for all before it.
    pieces: Vec<(Span, B256)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Progress {
    Working,
    /// One batch, in Arrow's stream format.
    Rows(Bytes),
    Failed(QueryError),
}

impl net::Call for RunFragment {
    const NAME: &'static str = "query.fragment";
    type Reply = Progress;
}

impl Cluster {
    /// Reads each file from whichever copy the store can reach.
    pub(super) async fn run_here(
        self: Arc<Self>,
        fragment: Bytes,
        source: Source,
        pieces: Vec<Piece>,
    ) -> Result<Batches, QueryError> {
        if pieces.len() > self.node.task_pieces {
            let plan = Codec { source: source.clone(), pieces: Arc::new([]) }.decode(&fragment, &self.context)?;
            if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
                return Ok(self.run_merged(aggregate.clone(), fragment, source, pieces));
            }
        }
        self.run_in_turn(&fragment, source, pieces).await
    }

    /// The turn ends with the first batch: by then an aggregate has done its reading, and from then on a task may be
    /// held up by its reader, who may be waiting for another task.
    pub(super) async fn run_in_turn(
        &self,
        fragment: &[u8],
        source: Source,
        pieces: Vec<Piece>,
    ) -> Result<Batches, QueryError> {
        let _turn = self.node.turns.wait(&self.user).await;
        let plan = Codec { source, pieces: pieces.into() }.decode(fragment, &self.context)?;
        let mut batches = crate::groups::with_quick_groups(plan)?.execute(0, self.context.clone())?.fuse();
        Ok(stream::iter(batches.next().await).chain(batches).err_into().boxed())
    }

    pub(super) fn run_at(&self, address: &str, fragment: Bytes, pieces: &[Piece]) -> Batches {
        let pieces = pieces.iter().map(|piece| (piece.span, piece.segment.summary.last_hash)).collect();
        let replies =
            self.node.peers.stream(address, &RunFragment { user: self.user.clone(), fragment, pieces }, PATIENCE);
        let replies = replies.map_err(|error| QueryError::Unavailable(error.to_string()));
        let batch = async |progress| match progress {
            Progress::Working => Ok(None),
            Progress::Rows(bytes) => Ok(StreamReader::try_new(&bytes[..], None)?.next().transpose()?),
            Progress::Failed(error) => Err(error),
        };
        produce_on(&self.node.home, |sender| forward(replies, sender)).try_filter_map(batch).boxed()
    }

    /// Any view will do that has the same blocks, so this one need not be confirmed.
    pub(crate) fn serve(self: Arc<Self>, call: RunFragment) -> impl Stream<Item = Progress> {
        let rows = produce_on(&self.node.workers.clone(), async move |sender| {
            let view = self.node.ledger.view();
            let piece = |&(span, last_hash): &(Span, B256)| Piece::listed(&view, span, last_hash);
            let pieces = call.pieces.iter().map(piece).collect::<Result<_, _>>()?;
            let batches =
                self.clone().run_here(call.fragment, Source { store: self.node.store.clone(), view }, pieces).await?;
            forward(batches.map(|batch| encode(&batch?)), sender).await
        });
        stream::unfold(rows, async |mut rows| match tokio::time::timeout(PULSE, rows.next()).await {
            Ok(item) => Some((item?.map_or_else(Progress::Failed, Progress::Rows), rows)),
            Err(_) => Some((Progress::Working, rows)),
        })
    }
}

fn encode(batch: &RecordBatch) -> Result<Bytes, QueryError> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}
