//! Immutable, hash-checked files with copies on separate nodes.
//!
//! `put` and `read` are the callers' side, and `calls` is what a node answers from its `disk`. A write goes where
//! `placement` allows, to its `owners` or where a `survey` finds the least `load`. One that is held up raises `complaints`.
//! In the background each node looks after the copies that it holds, as the ledger directs: `collect` with its `spares`,
//! `strays` and `refill`, `repair` and `scrub`. None gives a copy up without asking `last_copies`.
//! All that concerns the archive's copies is in `archived`.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod archived;
mod cache;
mod calls;
mod changes;
mod checksums;
mod chunks;
mod collect;
mod complaints;
#[expect(clippy::disallowed_methods, reason = "it has threads for that")]
mod disk;
mod hedging;
mod interface;
mod last_copies;
mod load;
mod memory;
mod node;
mod owners;
mod pace;
mod placement;
mod publish;
mod put;
mod ranges;
mod read;
#[expect(clippy::disallowed_methods, reason = "it runs on the collector's thread")]
mod refill;
mod remote;
mod remote_task;
mod repair;
mod room;
mod rounds;
mod scrub;
mod spares;
mod strays;
mod survey;
mod threads;
mod tree;
mod turns;

pub use archived::collect::{has_pack_of, reserve_packs};
pub use archived::{Traffic, offline::OfflineStore, room::Shortfall};
pub use cache::{Cache, cache};
pub use checksums::Checksums;
pub use chunks::file_hash;
pub use disk::{Space, block_buffer};
pub use interface::{Priority, Store, StoreError};
pub use memory::MemoryStore;
pub use net::durable;
pub use node::{Config, start};
pub use owners::{Owners, owner_bits, shard_key};
pub use placement::{holders, stores_by_draw};
pub use publish::{NewFiles, Unpublished};
pub use ranges::coalesce;
pub use remote::{Behind, Patience, Remote, RemoteError};
pub use remote_task::{PAGES_PER_CALL, RemoteTask, on_holders, usual_holder};
pub use rounds::{Chore, Rounds};
pub use scrub::{CheckReport, NodeCheck, check, check_archive};
pub use strays::Strays;
pub use threads::{blocking, in_background, on_background_thread, with_callers_rank};
pub use tree::{CHUNK_BYTES, LEAF_BYTES};
