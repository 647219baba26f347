//! One replica's HTTP server.

mod control;
mod lies;
mod native;
mod rpc;

use crate::{
    canon::Canon,
    ethereum::Twins,
    fault::Faults,
    tip::{self, Branch, Grower, Pace},
};
use axum::{
    Router,
    routing::{get, post},
    serve::ListenerExt,
};
use corvid::{B256, Height};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use std::{io, sync::Arc, time::Duration};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, watch},
};

/// Blocks lately shown over JSON-RPC that can be asked for again by hash. They take about 50 MB.
const REMEMBERED_HASHES: usize = 1 << 20;

struct Replica {
    canon: Arc<Canon>,
    pace: Pace,
    grower: Mutex<Grower>,
    branch: watch::Sender<Arc<Branch>>,
    faults: Faults,
    /// One permit a core. Only work on history waits here, so the tip never queues behind it.
    bulk: Arc<Semaphore>,
    heights: Cache<B256, Height>,
    twins: Option<Twins>,
}

/// Runs CPU-bound work away from the threads that answer long polls.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}

impl Replica {
    fn new(canon: Arc<Canon>, endpoint: u32) -> io::Result<Self> {
        let twins = canon.profile.ethereum.then(|| Twins::new(&canon));
        let pace = Pace::resume(&canon, tip::now()).map_err(io::Error::other)?;
        let faults = Faults::new(canon.profile.seed, endpoint);
        canon.profile.faults.iter().for_each(|fault| faults.add(fault.clone(), pace.start_ms));
        let mut grower = Grower::new(canon.clone());
        Ok(Self {
            branch: watch::Sender::new(Arc::new(grower.grow(pace.head_at(tip::now())))),
            grower: Mutex::new(grower),
            bulk: Arc::new(Semaphore::new(std::thread::available_parallelism()?.get())),
            heights: Cache::new(REMEMBERED_HASHES),
            twins,
            canon,
            pace,
            faults,
        })
    }

    fn branch(&self) -> Arc<Branch> {
        self.branch.borrow().clone()
    }

    async fn grow(self: Arc<Self>) -> io::Result<()> {
        loop {
            let due = self.pace.time_of(self.branch().head().height + 1);
            tokio::time::sleep(Duration::from_millis(due.saturating_sub(tip::now()))).await;
            let replica = self.clone();
            compute(move || {
                let branch = replica.grower.lock().grow(replica.pace.head_at(tip::now()));
                replica.branch.send_replace(Arc::new(branch));
            })
            .await?;
        }
    }

    /// As [`compute`], waiting for a free core if the work `is_bulk`.
    async fn run<T: Send + 'static>(&self, is_bulk: bool, work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        let permit = if is_bulk { self.bulk.clone().acquire_owned().await.ok() } else { None };
        compute(move || {
            let _core = permit;
            work()
        })
        .await
    }
}

pub async fn serve(canon: Arc<Canon>, endpoint: u32, listener: TcpListener) -> io::Result<()> {
    let replica = Arc::new(compute(move || Replica::new(canon, endpoint)).await??);
    let routes = Router::new()
        .route("/v1/{*request}", get(native::answer))
        .route("/rpc", post(rpc::answer))
        .route("/ethereum", post(rpc::answer_with_faults))
        .route("/control/state", get(control::state))
        .route("/control/{call}", post(control::call))
        .with_state(replica.clone());
    let listener = listener.tap_io(|socket| {
        if let Err(error) = socket.set_nodelay(true) {
            tracing::debug!("cannot turn off Nagle's algorithm: {error}");
        }
    });
    tokio::select! {
        ended = axum::serve(listener, routes) => ended,
        ended = replica.grow() => ended,
    }
}
