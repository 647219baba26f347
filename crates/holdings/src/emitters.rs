//! Which contracts are tokens by a block, and which have emitted events that mark an answer, at a probe for each.
//!
//! Every file lists its emitters, and most are not new. So in a large cluster one keeper reads the lists, and tells the
//! nodes that take questions only the news.

use crate::{AsOf, HoldingsError, keepers};
use corvid::{Address, Height, Span, token::Form};
use foldhash::HashMap;
use futures::future::{self, BoxFuture, FutureExt, Shared, TryFutureExt};
use holdings_index::definition::Name;
use holdings_index::first_blocks::{Fact, FirstBlocks};
use holdings_index::gather::{Gatherer, PATIENCE};
use holdings_index::plan::Detail;
use holdings_index::posting::Kind;
use holdings_index::section;
use ledger::{DecoderVersion, IndexEdition, View};
use moka::{policy::EvictionPolicy, sync::Cache};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use store::Patience;
use store::blocking;
use tokio::task::JoinError;

/// Decoder versions kept in memory: the active one, and a few older ones that questions name.
const VERSIONS_KEPT: u64 = 4;

/// Some facts, each with its first block in some span.
type Firsts = Vec<(Fact, Height)>;

/// The reply has the facts whose first block is in `span`, which is certified.
#[derive(Serialize, Deserialize)]
pub struct News {
    decoder: DecoderVersion,
    span: Span,
    edition: IndexEdition,
}

impl net::Call for News {
    const NAME: &'static str = "holdings.emitters";
    type Reply = Result<Firsts, HoldingsError>;
}

pub struct Emitters {
    gatherer: Arc<Gatherer>,
    versions: Cache<(DecoderVersion, IndexEdition), Arc<Mutex<Version>>>,
}

/// One decoder version's first blocks below some certified block. They never change within an edition of the index, so
/// the map only grows.
#[derive(Default)]
struct Version {
    firsts: Arc<FirstBlocks>,
    /// Every fact from below this block is among them.
    end: Height,
    /// The last extension that is under way, and the block that it goes up to. Each ends after the one before.
    extending: Option<(Height, Extension)>,
}

type Extension = Shared<BoxFuture<'static, Result<(), HoldingsError>>>;

/// For whom the list is wanted.
#[derive(Clone, Copy, PartialEq)]
enum Asker {
    Question,
    /// It is not passed on, since nodes may disagree for a moment on who the keeper is.
    OtherNode,
}

/// What contracts had emitted by one block.
#[derive(Clone)]
pub struct Emitted {
    /// It may reach further than `certified_end`, and there be of another branch than the question's.
    certified: Arc<FirstBlocks>,
    certified_end: Height,
    above_watermark: Arc<HashMap<Fact, Height>>,
}

impl Emitted {
    pub fn first(&self, contract: &Address, kind: Kind, form: Form) -> Option<Height> {
        let fact = Fact::new(contract, kind, form);
        let certified = self.certified.get(fact).filter(|&first| first < self.certified_end);
        certified.or_else(|| self.above_watermark.get(&fact).copied())
    }
}

impl Emitters {
    pub fn new(gatherer: Arc<Gatherer>) -> Self {
        let versions = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(VERSIONS_KEPT).build();
        Self { gatherer, versions }
    }

    pub async fn at(&self, as_of: &AsOf) -> Result<Emitted, HoldingsError> {
        let certified_end = as_of.view.log.watermark_end().min(as_of.block + 1);
        let (certified, above_watermark) = futures::try_join!(
            self.known_through(as_of.decoder, as_of.view.index_edition, certified_end, Asker::Question),
            read(&self.gatherer, &as_of.view, as_of.decoder, Span::new(certified_end, as_of.block + 1)),
        )?;
        Ok(Emitted { certified, certified_end, above_watermark: Arc::new(above_watermark.into_iter().collect()) })
    }

    pub async fn serve(&self, News { decoder, span, edition }: News) -> Result<Firsts, HoldingsError> {
        let firsts = self.known_through(decoder, edition, span.end, Asker::OtherNode).await?;
        let news = move || firsts.iter().filter(|(_, first)| span.contains(*first)).collect();
        Ok(blocking(news).await)
    }

    /// Reads all of history's once after a restart, so that the first questions do not have to.
    pub async fn warm_up(&self) {
        let ledger = &self.gatherer.remote.ledger;
        let mut view = ledger.view();
        while view.chain.is_none() || ledger.vitals().incarnation().0 == 0 {
            view = ledger.view_after(view.revision).await;
        }
        if view.nodes.get(ledger.vitals().node()).is_some_and(|node| node.info.roles.query)
            && let Err(error) = self
                .known_through(view.decoders.active, view.index_edition, view.log.watermark_end(), Asker::Question)
                .await
        {
            tracing::debug!(%error, "the list of emitters is left to the first question");
        }
    }

    async fn known_through(
        &self,
        decoder: DecoderVersion,
        edition: IndexEdition,
        end: Height,
        asker: Asker,
    ) -> Result<Arc<FirstBlocks>, HoldingsError> {
        let view = keepers::view_for(&self.gatherer.remote, end, decoder, edition).await?;
        let version = self.versions.get_with((decoder, view.index_edition), Arc::default);
        let not_ready = |_| HoldingsError::NotReady(Name::Emitters.to_string());
        let reached = async {
            match self.reach(&version, view.clone(), decoder, end, asker).await {
                // What could not be read may lie above `end`.
                Err(HoldingsError::Unavailable(_)) => self.reach_alone(&version, &view, decoder, end).await,
                result => result,
            }
        };
        tokio::time::timeout(PATIENCE, reached).await.map_err(not_ready)??;
        Ok(version.lock().firsts.clone())
    }

    /// Reads the blocks below `end` that are not known, and no others, whoever else is reading them.
    async fn reach_alone(
        &self,
        version: &Mutex<Version>,
        view: &View,
        decoder: DecoderVersion,
        end: Height,
    ) -> Result<(), HoldingsError> {
        let (start, firsts) = {
            let version = version.lock();
            (version.end.min(end), version.firsts.clone())
        };
        add(firsts, read(&self.gatherer, view, decoder, Span::new(start, end)).await?).await;
        version.lock().finish(end, true);
        Ok(())
    }

    /// Starts to read the blocks below `end` that nobody is reading yet. It does not wait for earlier reads to end,
    /// because during backfill nearly every question at W finds one under way.
    fn reach(
        &self,
        shared: &Arc<Mutex<Version>>,
        view: View,
        decoder: DecoderVersion,
        end: Height,
        asker: Asker,
    ) -> BoxFuture<'static, Result<(), HoldingsError>> {
        let mut version = shared.lock();
        let (start, before) = match &version.extending {
            Some((start, extension)) if version.end < end => (*start, extension.clone().boxed()),
            _ => (version.end, future::ok(()).boxed()),
        };
        if end <= start {
            return before;
        }
        // Going on to W spares the questions that follow. An older version is scanned, so it goes no further than asked.
        let span = Span::new(start, if decoder == view.decoders.active { view.log.watermark_end() } else { end });
        let (news, shared) = (news(self.gatherer.clone(), view, decoder, span, asker), shared.clone());
        let firsts = version.firsts.clone();
        // In a task, since it must go on if this question is given up.
        let task = tokio::spawn(async move {
            let result = futures::try_join!(before, news.and_then(|news| add(firsts, news).map(Ok))).map(drop);
            shared.lock().finish(span.end, result.is_ok());
            result
        });
        let ended = |task: Result<_, JoinError>| task.map_err(|error| HoldingsError::Unavailable(error.to_string()))?;
        version.extending.insert((span.end, task.map(ended).boxed().shared())).1.clone().boxed()
    }
}

impl Version {
    /// A failure ends the extensions behind it too, so the next question starts again from what is known.
    fn finish(&mut self, end: Height, is_done: bool) {
        if is_done {
            self.end = self.end.max(end);
        }
        self.extending.take_if(|(last_end, _)| !is_done || *last_end <= self.end);
    }
}

async fn add(firsts: Arc<FirstBlocks>, news: Firsts) {
    blocking(move || news.into_iter().for_each(|(fact, block)| _ = firsts.note(fact, block))).await
}

/// At least the facts whose first block is in `span`.
async fn news(
    gatherer: Arc<Gatherer>,
    view: View,
    decoder: DecoderVersion,
    span: Span,
    asker: Asker,
) -> Result<Firsts, HoldingsError> {
    let keeper = keepers::choose(keepers::of_index(&view), 0, 0).filter(|_| asker == Asker::Question);
    let patience = if decoder == view.decoders.active { Patience::LookUp } else { Patience::Scan };
    let here = read(&gatherer, &view, decoder, span).boxed();
    gatherer.remote.call_or(keeper, || News { decoder, span, edition: view.index_edition }, patience, here).await
}

/// The facts that the index lists for `span`, each with its first block there.
async fn read(
    gatherer: &Arc<Gatherer>,
    view: &View,
    decoder: DecoderVersion,
    span: Span,
) -> Result<Firsts, HoldingsError> {
    if span.is_empty() {
        return Ok(Firsts::default());
    }
    let definition = gatherer.define(view, vec![Name::Emitters]).await?.remove(0);
    let pieces = gatherer.pieces(view, &definition, decoder, span, Detail::SUMS).await?;
    blocking(move || {
        let mut firsts = Firsts::default();
        section::merge(&pieces, |contract, postings| {
            postings.sort_unstable();
            postings.dedup_by_key(|posting| (posting.kind, posting.form));
            firsts.extend(postings.iter().map(|posting| (Fact::of(&contract, posting), posting.source)));
        })?;
        Ok(firsts)
    })
    .await
}
