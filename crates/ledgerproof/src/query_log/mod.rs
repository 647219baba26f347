//! The record of who asked what, at which bound.
//!
//! An entry is written to the spools of two nodes before its answer is sent, and synced just after. Every few seconds
//! each spool is moved into the store, and readers drop the repeats.

mod archive;
mod request;
mod spool;

use anyhow::{Result, anyhow, ensure};
use archive::Archive;
use bytes::Bytes;
use corvid::{B256, Height};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use ledger::{Ledger, NodeName, State};
use net::{Call, Peers, Routes};
pub use request::Request;
use serde::{Deserialize, Serialize};
use spool::Spool;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use store::Store;
use tokio::time::timeout;

/// The spools that an entry is written to, so that it outlasts the loss of any one disk.
const SPOOLS: usize = 2;

/// Nodes that may be asked in place of one that is silent or fails.
const STAND_INS: usize = 2;

/// Silence after which the next node is asked as well.
const HEDGE_DELAY: Duration = Duration::from_millis(20);

/// How long an answer waits if every node that is asked stays silent.
const APPEND_TIMEOUT: Duration = Duration::from_secs(1);

/// The most of a request or an error that is kept. Only a statement that is refused for its size is longer.
const MAX_TEXT_BYTES: usize = 8 << 20;

/// Each archiving costs two ledger entries.
const ARCHIVE_INTERVAL: Duration = Duration::from_secs(5);

const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = LogEntry)]
pub struct Entry {
    /// By the node's clock.
    #[schema(value_type = String)]
    pub time: jiff::Timestamp,
    /// Tells equal questions apart, and a repeat of an entry from another entry.
    pub nonce: u32,
    pub node: String,
    pub user: String,
    pub request: String,
    pub block: Option<Height>,
    #[schema(value_type = Option<String>)]
    pub block_hash: Option<B256>,
    pub certified: Option<bool>,
    pub funds_version: Option<u64>,
    pub decoder_version: Option<u64>,
    pub error: Option<String>,
    /// No end is recorded: the answer is still being sent, or its node stopped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unfinished: bool,
}

impl Entry {
    fn set_bound(&mut self, stamp: Option<query::Stamp>) {
        self.block = stamp.and_then(|stamp| stamp.block);
        self.block_hash = stamp.and_then(|stamp| stamp.block_hash);
        self.certified = stamp.map(|stamp| stamp.certified);
        self.funds_version = stamp.map(|stamp| stamp.funds_version.0);
        self.decoder_version = stamp.map(|stamp| stamp.decoder_version.0);
    }

    /// Part of an answer is not certified.
    fn set_end(&mut self, result: Result<(), String>) {
        self.certified = self.certified.filter(|_| result.is_ok());
        (self.error, self.unfinished) = (result.err().map(abridged), false);
    }

    /// Whether this is the cluster's own note that entries from before its time may be missing. No user's name is empty.
    pub fn is_loss(&self) -> bool {
        self.user.is_empty()
    }
}

/// A request's bound, if it has one, or why it failed.
pub type Outcome = Result<Option<query::Stamp>, String>;

/// Asks a node to archive its spool now.
#[derive(Serialize, Deserialize)]
struct Flush;

impl Call for Flush {
    const NAME: &'static str = "query-log/flush";
    type Reply = Result<(), String>;
}

/// Asks a node to add a line to its spool.
#[derive(Serialize, Deserialize)]
struct Append(Bytes);

impl Call for Append {
    const NAME: &'static str = "query-log/append";
    type Reply = Result<(), String>;
}

pub struct QueryLog {
    ledger: Arc<dyn Ledger>,
    peers: Peers,
    spool: Arc<Spool>,
    archive: Archive,
}

impl QueryLog {
    /// Leaves a backup's entries where the node will archive them.
    pub fn restore(dir: &Path, entries: &BTreeSet<Entry>) -> Result<()> {
        Ok(spool::create(dir, &entries.iter().flat_map(line).collect::<Vec<u8>>())?)
    }

    pub fn start(
        dir: PathBuf,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: Peers,
        routes: &mut Routes,
    ) -> Result<Arc<Self>> {
        let archive = Archive::new(ledger.clone(), store);
        let log = Arc::new(Self { ledger, peers, spool: Spool::open(dir)?, archive });
        let (appended, flushed, timed) = (log.clone(), log.clone(), log.clone());
        routes.handle(move |Append(line)| std::future::ready(appended.append_here(&line)));
        routes.handle(move |Flush| {
            let log = flushed.clone();
            async move { log.archive.take_from(&log.spool).await.map_err(|error| format!("{error:#}")) }
        });
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(ARCHIVE_INTERVAL).await;
                if let Err(error) = timed.archive.take_from(&timed.spool).await {
                    tracing::warn!(error = format!("{error:#}"), "could not archive the query log yet");
                }
            }
        });
        Ok(log)
    }

    fn name(&self) -> &NodeName {
        self.ledger.vitals().node()
    }

    pub fn request(self: &Arc<Self>, user: &str, request: String) -> Request {
        Request::new(self.clone(), self.entry(user, request, Ok(())))
    }

    /// Notes a request and how it ended. An answer that cannot be noted must not be sent.
    pub async fn record(self: &Arc<Self>, user: &str, request: String, outcome: Outcome) -> Result<()> {
        self.request(user, request).record(outcome).await
    }

    fn entry(&self, user: &str, request: String, result: Result<(), String>) -> Entry {
        Entry {
            time: jiff::Timestamp::now(),
            nonce: rand::random(),
            node: self.name().to_string(),
            user: user.to_owned(),
            request: abridged(request),
            error: result.err(),
            ..Entry::default()
        }
    }

    /// This node's spool has the entry on return. The rest goes on even if nobody waits for it.
    fn write(self: &Arc<Self>, entry: &Entry) -> tokio::task::JoinHandle<Result<()>> {
        let (log, line) = (self.clone(), line(entry));
        let here = self.append_here(&line);
        tokio::spawn(async move { log.keep(line.into(), here).await })
    }

    /// Writes to this node's spool and the next node's, with others standing in. If only one can write, one must do.
    async fn keep(&self, line: Bytes, here: Result<(), String>) -> Result<()> {
        let mut failures = Vec::from_iter(here.err());
        let mut kept = usize::from(failures.is_empty());
        let (neighbours, append) = (self.neighbours(SPOOLS - 1 + STAND_INS), Append(line));
        let mut appends = neighbours.iter().map(|address| self.call(address, &append, APPEND_TIMEOUT));
        let mut under_way: FuturesUnordered<_> = appends.by_ref().take(SPOOLS - kept).collect();
        while kept < SPOOLS && !under_way.is_empty() {
            match timeout(HEDGE_DELAY, under_way.select_next_some()).await {
                Ok(Ok(())) => kept += 1,
                failure_or_silence => {
                    failures.extend(failure_or_silence.ok().and_then(Result::err));
                    under_way.extend(appends.next());
                }
            }
        }
        ensure!(kept > 0, "no node can write the query log: {}", failures.join("; "));
        Ok(())
    }

    fn append_here(&self, line: &[u8]) -> Result<(), String> {
        self.spool.append(line).map_err(|error| error.to_string())
    }

    /// The addresses of the keepers that follow this node by name, round the ring.
    fn neighbours(&self, count: usize) -> Vec<String> {
        let (view, own) = (self.ledger.view(), self.name());
        let [after, before] = [true, false]
            .map(|after| keepers(&view).filter(move |node| node.name != *own && (node.name > *own) == after));
        after.chain(before).take(count).map(|node| node.address.clone()).collect()
    }

    /// Every entry, with those still in the spools of nodes that are up. They come in no order and with repeats.
    pub async fn entries(&self) -> Result<impl Stream<Item = Result<Vec<Entry>>> + use<>> {
        let view = self.ledger.view();
        let flush = async |node: &ledger::NodeInfo| {
            let flushed = self.call(&node.address, &Flush, FLUSH_TIMEOUT).await;
            flushed.map_err(|error| anyhow!("{} could not archive its query log: {error}", node.name))
        };
        try_join_all(keepers(&view).map(flush)).await?;
        let view = self.ledger.confirmed_view().await?;
        let lost = || Err("it has lost every copy, so entries from before this time may be missing".into());
        self.archive.read(view, &|piece| self.entry("", format!("piece {piece} of the query log"), lost())).await
    }

    async fn call<C>(&self, address: &str, call: &C, timeout: Duration) -> Result<(), String>
    where
        C: Call<Reply = Result<(), String>>,
    {
        self.peers.call(address, call, timeout).await.map_err(|error| error.to_string()).flatten()
    }
}

/// The nodes that are up and may have entries in their spools, by name.
fn keepers(view: &State) -> impl Iterator<Item = &ledger::NodeInfo> {
    let up = view.nodes.iter().filter(|node| node.health.up).map(|node| &node.info);
    up.filter(|node| node.roles.query || node.roles.ledger)
}

fn abridged(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
    text
}

/// The line break comes first, so that an entry never joins one that was cut short.
fn line(entry: &Entry) -> Vec<u8> {
    let mut line = vec![b'\n'];
    serde_json::to_writer(&mut line, entry).expect("an entry is plain data");
    line
}
