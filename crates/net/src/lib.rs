//! Authenticated calls between nodes, over mutual TLS.
//!
//! A connection carries one call at a time, and a caller that finds none idle opens another. So no call ever queues
//! behind a larger one, and giving up on a call is just closing its connection.

mod client;
mod credentials;
pub mod durable;
mod handshakes;
mod names;
pub mod on_disk;
mod pool;
mod progress;
mod revoked;
mod server;
mod shares;
mod socket;
pub mod supervisor;
pub mod testing;
mod threads;
mod upload;
mod wire;

pub use client::{CONNECT_TIMEOUT, CallError, Peers, Pulse, Transfer};
pub use credentials::{Authority, Credentials, CredentialsError};
pub use names::look_up;
pub use progress::Progress;
pub use revoked::{REVOKED, Revoked};
pub use server::{Routes, Server};
pub use socket::BATCH_BYTES;
pub use threads::Threads;
pub use upload::Upload;
pub use wire::{MAX_MESSAGE_BYTES, PULSE_INTERVAL};

use serde::{Serialize, de::DeserializeOwned};

/// A request to another node, encoded with postcard. It may arrive twice if its connection breaks.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among a node's routes.
    const NAME: &'static str;
    /// The reply, or each item of a streamed one.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}
