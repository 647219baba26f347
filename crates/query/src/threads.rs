//! The threads that queries run on, apart from those that carry heartbeats, Raft and the tip.

use crate::QueryError;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream, stream::BoxStream};
use ledger::{CopyName, File};
use sql::STACK_BYTES;
use sql::stop;
use std::{io, ops::Range, sync::Arc};
use store::{Priority, Store, StoreError};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::{sync::mpsc, task::JoinSet};

/// A runtime whose threads have a lower priority than the rest of the node.
pub(crate) struct Threads {
    pub handle: Handle,
    pub count: usize,
    runtime: Option<Runtime>,
}

impl Threads {
    /// It has no sockets: one that it polled might later carry a heartbeat.
    pub fn start(name: &str, threads: usize, niceness: i32) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads)
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(move || runtime::lower_priority(niceness))
            .enable_time()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), count: threads, runtime: Some(runtime) })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Starts `work` on another runtime at once. Dropping the result stops it.
pub(crate) fn run_on<T, F>(runtime: &Handle, work: F) -> impl Future<Output = Result<T, QueryError>> + use<T, F>
where
    T: Send + 'static,
    F: Future<Output = Result<T, QueryError>> + Send + 'static,
{
    let (mut task, (scope, work)) = (JoinSet::new(), stop::scoped(work));
    task.spawn_on(work, runtime);
    async move {
        let outcome = task.join_next().await.expect("a task was spawned");
        scope.finish();
        outcome.map_err(|error| QueryError::from(&error))?
    }
}

/// As [`run_on`], but in the caller's own task if that is on `runtime` already. Each new task may wake another thread.
pub(crate) async fn run_within<T, F>(runtime: &Handle, work: F) -> Result<T, QueryError>
where
    T: Send + 'static,
    F: Future<Output = Result<T, QueryError>> + Send + 'static,
{
    if Handle::current().id() == runtime.id() { work.await } else { run_on(runtime, work).await }
}

/// For work that may compute for long without yielding. The runtime's other tasks move to another thread meanwhile.
pub(crate) async fn preemptible<F: Future>(work: F) -> F::Output {
    let mut work = std::pin::pin!(work);
    std::future::poll_fn(|context| tokio::task::block_in_place(|| work.as_mut().poll(context))).await
}

/// Yields what `work` sends from another runtime, and then its error, if any. Dropping the stream stops it.
pub(crate) fn produce_on<T, F>(
    runtime: &Handle,
    work: impl FnOnce(mpsc::Sender<T>) -> F,
) -> BoxStream<'static, Result<T, QueryError>>
where
    T: Send + 'static,
    F: Future<Output = Result<(), QueryError>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(2);
    let failure = stream::once(run_on(runtime, work(sender))).filter_map(async |outcome| outcome.err().map(Err));
    stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(failure).boxed()
}

/// Makes each item in a task of its own, begun when that item is asked for. So one that is under way is finished, and gives
/// back whatever it holds, even if the stream is never polled again. Dropping the stream stops it.
pub(crate) fn each_on<T: Send + 'static>(
    runtime: Handle,
    items: BoxStream<'static, Result<T, QueryError>>,
) -> BoxStream<'static, Result<T, QueryError>> {
    let next = move |mut items: BoxStream<'static, _>| {
        run_on(&runtime, async move { Ok(items.next().await.transpose()?.map(|item| (item, items))) })
    };
    stream::try_unfold(items, next).boxed()
}

/// Sends each item, up to the first error.
pub(crate) async fn forward<T>(
    items: impl Stream<Item = Result<T, QueryError>>,
    sender: mpsc::Sender<T>,
) -> Result<(), QueryError> {
    let mut items = std::pin::pin!(items);
    while let Some(item) = items.next().await {
        if sender.send(item?).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// A store that calls other nodes on the node's own runtime, whichever thread asks.
pub(crate) struct HomeStore {
    pub store: Arc<dyn Store>,
    pub home: Handle,
}

#[async_trait]
impl Store for HomeStore {
    async fn put(&self, _: Vec<(CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
        Err(StoreError::TooFewStores("queries never write".into()))
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        if let Some(bytes) = self.read_local(file, range.clone()).await {
            return Ok(bytes);
        }
        let (store, wanted) = (self.store.clone(), file.clone());
        let read = run_on(&self.home, store::with_callers_rank(async move { Ok(store.read(&wanted, range).await) }));
        read.await.map_err(|error| StoreError::Unreadable { file: file.id, cause: error.to_string() })?
    }

    fn read_cached(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        self.store.read_cached(file, range)
    }

    async fn read_local(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        self.store.read_local(file, range).await
    }
}
