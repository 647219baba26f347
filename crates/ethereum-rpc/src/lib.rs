//! Reads Ethereum from untrusted JSON-RPC endpoints, and signs what they call finalized. See `docs/internals/ethereum.md`.
//!
//! A URL may hold a key, and an endpoint's messages may repeat it. So no error or log line here has more of a URL than
//! its origin, more of a refusal than its code, or any other text that an endpoint chose.

mod batching;
mod blocks;
mod choice;
mod client;
mod dispatch;
mod http;
mod json;
mod pace;
pub mod signer;
mod silence;
mod state;

pub use blocks::Head;
pub use choice::Choice;
pub use client::{Call, Client};
pub use http::{Http, is_loopback, origin, retry_after};
pub use reqwest::Url;
pub use state::StateError;

/// Why an endpoint gave no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("is unreachable")]
    Unreachable,
    #[error("has a TLS certificate that this machine does not trust")]
    Untrusted,
    #[error("is silent")]
    Silent,
    #[error("stops in the middle of replies")]
    CutShort,
    #[error("is rate-limiting requests")]
    RateLimited,
    #[error("replies with HTTP status {0}")]
    Status(u16),
    #[error("replies with JSON-RPC error {0}")]
    Refused(i64),
    #[error("sends malformed replies")]
    Malformed,
    #[error("sends replies that are too large")]
    TooLarge,
}

impl Error {
    /// By the standard's code, or by EIP-1474's for a method that is not supported.
    fn is_unknown_method(self) -> bool {
        matches!(self, Self::Refused(-32601 | -32004))
    }

    /// Whether the same request may well succeed a moment later.
    fn may_pass(self) -> bool {
        match self {
            Self::Status(status) => status == 408 || status >= 500,
            Self::Refused(code) => !matches!(code, -32600 | -32602) && !self.is_unknown_method(),
            _ => true,
        }
    }

    /// Whether it would befall any other request too.
    fn is_outage(self) -> bool {
        matches!(self, Self::Unreachable | Self::Untrusted | Self::Silent)
    }
}
