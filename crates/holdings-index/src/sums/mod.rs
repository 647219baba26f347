//! Large funds' stored sums. They are built in the background from the index by account, and only save work.

use crate::HoldingsError;
use crate::definition::Definition;
use crate::order::Extent;
use crate::section::Excerpt;
use accounts::Family;
use corvid::{Height, Span};
use ledger::{Ledger, View};
use std::sync::Arc;
use std::time::Duration;
use store::{Remote, Store};

#[derive(Clone, Debug)]
pub struct Config {
    /// Whether this node builds sums. The work is shared out among the workers, so each of those must.
    pub builds: bool,
    pub cache_bytes: u64,
    /// How long a file may have copies only on nodes that are down before it is made again.
    pub stranded: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self { builds: true, cache_bytes: 192 << 20, stranded: ledger::STRANDED }
    }
}

/// What the stored sums have of one definition's extent.
pub struct Stored {
    pub excerpts: Vec<Excerpt>,
    /// The rest of its span, in order. That is to be summed directly.
    pub lacking: Vec<Span>,
}

/// How large a definition is in the stored sums, so that an answer can be cut up.
#[derive(Clone, Copy, Default)]
pub struct Size {
    /// Of its largest sum, with items or without.
    pub bytes: usize,
}

pub struct Sums;

impl Sums {
    pub fn start(
        config: Config,
        remote: Remote,
        store: Arc<dyn Store>,
        accounts: Arc<accounts::Reader>,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        Arc::new(Self)
    }

    /// For each definition. A wallet or a small fund lacks all of the span, at no cost.
    pub async fn read(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        extent: Extent,
    ) -> Result<Vec<Stored>, HoldingsError> {
        Ok(definitions.iter().map(|_| Stored { excerpts: Vec::new(), lacking: vec![extent.span] }).collect())
    }

    /// The first blocks of `span` in which the definition has a few thousand postings, if the stored sums have its start.
    pub async fn window(
        &self,
        view: &View,
        definition: &Definition,
        span: Span,
    ) -> Result<Option<Span>, HoldingsError> {
        Ok(None)
    }

    /// `None` if it has no stored sums.
    pub async fn size(&self, view: &View, definition: &Definition, has_items: bool) -> Option<Size> {
        None
    }

    /// How many jobs are owed.
    pub async fn backlog(&self) -> u64 {
        0
    }
}
