//! Immutable, hash-checked files with copies on separate nodes.

mod chunks;
mod interface;
mod memory;

pub use chunks::{CHUNK_BYTES, file_hash};
pub use interface::{Priority, Store, StoreError, holders};
pub use memory::MemoryStore;
pub use net::durable;

pub struct Config {
    /// The store's own folder.
    pub dir: std::path::PathBuf,
    /// Whether this node has the store role. Without it, it writes to and reads from the others.
    pub keeps_files: bool,
}

/// Opens the folder, adds the store's routes and starts its background work.
pub fn start(
    _config: Config,
    _ledger: std::sync::Arc<dyn ledger::Ledger>,
    _peers: net::Peers,
    _routes: &mut net::Routes,
) -> std::io::Result<std::sync::Arc<dyn Store>> {
    todo!()
}
