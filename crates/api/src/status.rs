//! The replies of `/v1/watermark` and `/v1/status`.

use corvid::{B256, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Everything through `block` is here.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Watermark {
    #[serde(default)]
    pub chain_id: u64,
    /// Null before the first checkpoint is certified.
    pub block: Option<Height>,
    #[schema(value_type = Option<String>)]
    pub block_hash: Option<B256>,
    pub time: Option<String>,
    pub events: u64,
    /// The RFC 6962 root of the ingest log through `block`.
    #[schema(value_type = Option<String>)]
    pub root: Option<B256>,
    /// The newest checkpoint that the cluster has seen.
    pub settled_tip: Option<Height>,
    /// Present if two signed checkpoints conflict: answers from this block on are not certified.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disputed_from: Option<Height>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[serde(default)]
    pub chain_id: u64,
    /// Null if the chain is unknown.
    pub chain_name: Option<String>,
    /// The node that replied.
    pub node: String,
    /// Another number after each start of that node, and 0 until it has registered.
    pub incarnation: u64,
    pub leader: Option<String>,
    pub tip_owner: Option<String>,
    /// Why W cannot advance, or why blocks below it cannot be read. Once the node has seen W stand for 10 s behind
    /// `settled_tip`, it always has `W waits for block B: ` and what that block waits on.
    pub stalled: Option<String>,
    pub archive: ArchiveStatus,
    /// Null while the cluster is being restored.
    pub watermark: Option<Watermark>,
    /// Present while `watermark` is null: what the restore waits for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restoring: Option<String>,
    /// Blocks from W to the settled tip. Null if no endpoint confirms that tip, since the chain may be far past it.
    pub lag_blocks: Option<u64>,
    /// The last block that a provisional answer can use.
    pub provisional_tip: Option<Height>,
    /// Files that are in no bucket, and have fewer than three copies in the archive and on nodes that are up.
    pub under_replicated: usize,
    /// Whether part of the query log lacks copies that the stores should have, as after a disk was replaced.
    #[serde(default)]
    pub query_log_under_replicated: bool,
    /// In words, all that cannot be made again and that the stores lack copies of, as just after a restore.
    #[serde(default)]
    pub unstored: Vec<String>,
    /// The rows of `/v1/gaps`.
    pub gaps: u64,
    /// Blocks through W that no node which is up can give. Questions that need them are refused.
    pub lost_blocks: u64,
    pub first_lost_block: Option<Height>,
    pub segments: usize,
    pub stored_events: u64,
    /// The size of one copy of everything.
    pub stored_bytes: u64,
    /// Ranges that are pending or leased.
    pub ranges_left: usize,
    /// Pieces of background work that the indexes and funds' stored sums still owe.
    pub index_backlog: u64,
    /// The settled events that the index by account has yet to cover.
    #[serde(default)]
    pub unindexed_events: u64,
    /// Commits that were refused because their lease had ended.
    pub fenced_commits: u64,
    pub funds_version: u64,
    pub decoder_version: u64,
    /// Present while a newer decoder version is being built.
    pub next_decoder: Option<NextDecoder>,
    /// Two validly signed checkpoints that cannot both be true.
    #[schema(value_type = Option<Object>)]
    pub conflict: Option<ledger::Conflict>,
    /// What nodes complain of, without repeats, and each zone whose loss could stop the cluster.
    pub problems: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub leases: Vec<LeaseStatus>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ArchiveStatus {
    /// As the node that replied names it.
    pub location: String,
    /// Whether a restore from it alone would give everything back. The node has then just seen its newest objects.
    #[serde(default)]
    pub is_whole: bool,
    /// Why not. The fields below give only some of the reasons.
    #[serde(default)]
    pub flaws: Vec<String>,
    /// Why the leader cannot write to it, or only slowly. Changes and W wait meanwhile.
    pub wait: Option<String>,
    /// Admins' changes that the archive does not have yet. Those of users and nodes show already, but could be lost.
    pub waiting_changes: usize,
    /// Files that it does not have yet, and their size. The blocks since the last checkpoint are always among them.
    pub waiting_files: usize,
    pub waiting_bytes: u64,
    /// Blocks through W that it lacks, after an upgrade or damage. A restore would need a source for them.
    pub missing_blocks: u64,
    /// It was lost, damaged or away, and does not have all of the query log yet.
    #[serde(default)]
    pub lacks_query_log: bool,
    /// Files that no store which is up has, and that are read from the archive.
    pub uncached_files: usize,
    /// With a bucket, the room that the stores lack to lose a zone without reading from it. During a backfill, an estimate for all of history.
    #[serde(default)]
    pub lacking_bytes: u64,
    /// The same for the indexes alone, which is all that holdings need.
    #[serde(default)]
    pub lacking_index_bytes: u64,
    /// Both in words, if any room is lacking.
    pub lack_of_room: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NextDecoder {
    pub version: u64,
    /// It has decoded every block below this.
    pub decoded_to: Height,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    /// Of LedgerProof, as the node last reported it.
    pub version: Option<String>,
    pub roles: Vec<String>,
    pub up: bool,
    pub writable: bool,
    pub draining: bool,
    /// Whether it has a vote in the ledger. Only a member knows that of a node with the ledger role: others give null.
    pub voter: Option<bool>,
    pub files: u64,
    pub bytes: u64,
    pub problems: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct LeaseStatus {
    pub epoch: u64,
    pub holder: String,
    pub task: String,
    pub from: Option<Height>,
    /// Exclusive.
    pub to: Option<Height>,
}
