//! Gets accounts' legs over a span of blocks: from runs where there are any, and from the stored events elsewhere.

use crate::emitters::Emitted;
use crate::format::Slice;
use crate::{Family, Leg, TokenRange, Total};
use corvid::{Address, Height, Span};
use ledger::{DecoderVersion, Ledger, View};
use locator::Locator;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use store::Store;

/// How much a caller needs to know of the legs within a span. It may always be given single legs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Detail {
    /// Totals will do, and what was sent may be taken off what was received.
    Net,
    /// The same for balances, but each leg that [names](crate::Role::Named) the account comes alone. An event that names two
    /// wallets of a fund counts once.
    NetAndNames,
    /// Totals of each role will do.
    Totals,
    /// Every leg, of whole blocks. A busy account's may end before the span does, once there are at least so many.
    Legs { at_least: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    pub span: Span,
    pub detail: Detail,
    pub tokens: TokenRange,
    /// Only these of the range's tokens, in rising order.
    pub only: Option<Vec<Address>>,
}

pub trait Visitor {
    fn leg(&mut self, leg: &Leg);
    fn total(&mut self, total: &Total);
}

/// Slices that have each wanted leg exactly once.
pub struct Found {
    /// Each with the place of its account in the question. An account may have several, or none.
    pub slices: Vec<(u32, Slice)>,
    /// What they are to be visited with. Under [`Detail::Legs`] its span may end sooner than was asked, but is not empty.
    pub want: Want,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ReadError {
    /// Ask again shortly.
    #[error("the index by account is still being built for blocks {0}, so ask again in a few seconds")]
    NotReady(Span),
    /// Ask again, perhaps on another node.
    #[error("{0}")]
    Unavailable(String),
}

/// Every node runs one, whatever its roles: it also reads the node's own files for the others.
pub struct Reader;

impl Reader {
    /// `silence` is how long a node may be silent in a look-up, and in a scan, before its work is begun another way as well.
    pub fn start(
        (cache_bytes, silence): (u64, [Duration; 2]),
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        locator: Arc<Locator>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        todo!()
    }

    /// The accounts must be distinct. The span may reach the view's provisional blocks.
    pub async fn read(
        &self,
        view: &View,
        family: Family,
        accounts: &[Address],
        want: Want,
    ) -> Result<Found, ReadError> {
        todo!()
    }

    /// The same at a low priority, for a job. It is never [`ReadError::NotReady`].
    pub async fn read_in_background(
        &self,
        view: &View,
        family: Family,
        accounts: &[Address],
        want: Want,
    ) -> Result<Found, ReadError> {
        todo!()
    }

    /// What contracts had emitted through `block`.
    pub async fn emitted(&self, view: &View, decoder: DecoderVersion, block: Height) -> Result<Emitted, ReadError> {
        todo!()
    }
}
