//! Replicates the ledger with Raft, and mirrors it to every other node.
//!
//! The files here are shared by the folders, each of which uses only those above it:
//!
//! - `storage`: a member's disk
//! - `record`: the ledger's requests in the archive, from which older disks catch up
//! - `node`: what one node knows, whatever its roles
//! - `raft`: a running member, and the leader's work
//! - `client`: requests, confirmed reads and heartbeats
//! - `mirror`: the feed of committed requests, which nodes outside Raft apply
//! - `rejoin`: how a member joins or founds a generation

mod client;
mod halt;
mod messages;
mod mirror;
mod node;
mod pace;
mod raft;
mod record;
mod rejoin;
mod replica;
pub mod rule;
mod storage;
mod types;

pub use client::{Consensus, MAX_COMMAND_BYTES, Member, REMOVAL_GRACE};
pub use halt::Halt;
pub use node::watch::VOUCHES_FOR;
pub use record::Record;
pub use rejoin::conflict::StoppedMember;
pub use storage::folder::{StartError, holds_ledger, log_file, mark_founder, trust_disk};

use ledger::{NodeInfo, NodeName, Vitals};
use net::supervisor::vital;
use node::{LocalNode, Phase, finder::Finder};
use std::{path::PathBuf, sync::Arc};
use storage::folder::Folder;

#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    pub archive: archive::Archive,
    /// Tells this cluster's entries in the record from those of one that is restored from it.
    pub cluster: String,
    pub node: NodeInfo,
    /// The cluster's first members, by name and address: the same on each of them. On a node that is added later, any
    /// of the present members will do.
    pub founders: Vec<(NodeName, String)>,
}

/// Starts this node's part in the background, on the current runtime.
pub fn start(config: Config, peers: net::Peers, routes: &mut net::Routes) -> Result<Arc<Consensus>, StartError> {
    let Config { dir, archive, cluster, node, founders } = config;
    if founders.is_empty() {
        return Err(StartError::NoFounders);
    }
    let folder = node.roles.ledger.then(|| Folder::open(&dir)).transpose()?;
    let local = Arc::new(LocalNode {
        watchdog: folder.as_ref().map(Folder::watchdog).unwrap_or_default(),
        commit_time: Default::default(),
        vitals: Vitals::new(node.name.clone()),
        replica: Arc::new(replica::Replica::new(node.roles.ledger)),
        leader: Finder::default(),
        phase: Phase::Closed.into(),
        alarm: Default::default(),
        has_joined: (!node.roles.ledger).into(),
        has_caught_up: Default::default(),
        is_displaced: Default::default(),
        registered: Default::default(),
        lag: Default::default(),
        incoming: Default::default(),
        ticket: Default::default(),
        callers: Default::default(),
        ended: Default::default(),
        last_run: Default::default(),
        missed_turns: Default::default(),
        comparisons: Default::default(),
        owned: Default::default(),
        answered: Default::default(),
        dispute: Default::default(),
        is_refused: Default::default(),
        record: record::RecordLog::new(&archive),
        cluster,
        node,
        founders,
        peers: peers.refusing(routes.revoked()),
    });
    if let Some(folder) = folder {
        local.start_member(folder, routes);
    }
    mirror::feed::serve(local.clone(), routes);
    client::hail::start(local.clone(), routes);
    node::one_archive::start(local.clone(), routes);
    rejoin::conflict::start(local.clone(), routes);
    let looking = local.clone();
    routes.handle(move |call| looking.clone().share_look(call));
    let looking = local.clone();
    routes.handle_question(move |call| looking.clone().look_for_reader(call));
    let told = local.clone();
    routes.handle(move |dispute: node::dispute::Dispute| {
        told.look_for_dispute(&dispute.checkpoints());
        async {}
    });
    let asked = local.clone();
    routes.handle(move |question: messages::Ask| {
        let local = asked.clone();
        async move { local.answer(question).await }
    });
    let (readers, queue) = tokio::sync::mpsc::unbounded_channel();
    let consensus = Arc::new(Consensus { local, readers, is_confirming: false.into() });
    // Every question waits for this. On a shared runtime each of its steps would wake a second thread.
    let thread = net::Threads::new("reads", 1, || {}).map_err(StartError::Thread)?;
    let confirming = consensus.clone().confirm_reads(queue);
    tokio::spawn(vital("confirming reads", async move { thread.run(confirming).await }));
    tokio::spawn(vital("finding the leader", consensus.clone().find_leader()));
    tokio::spawn(vital("examining late peers", consensus.clone().examine_late_peers()));
    tokio::spawn(vital("heartbeats", consensus.clone().send_heartbeats()));
    tokio::spawn(vital("reporting disputes", consensus.clone().report_disputes()));
    tokio::spawn(vital("refusing removed nodes", consensus.clone().refuse_removed_nodes(routes.revoked())));
    // A node that the ledger refuses stays up, and takes no part.
    let registering = consensus.clone();
    tokio::spawn(vital("registration", async move {
        registering.local.comparisons.until_unopposed().await;
        registering.stay_registered().await;
        std::future::pending::<()>().await;
    }));
    tokio::spawn(vital("mirror", mirror::run(consensus.clone(), dir)));
    Ok(consensus)
}
