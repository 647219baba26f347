//! Which contracts have emitted undecoded events by a block, at the cost of one probe for each token of an answer.
//!
//! Every file lists its emitters, and most are not new. So in a large cluster one keeper reads the lists, and tells the
//! nodes that take questions only the news.

use crate::definition::Name;
use crate::gather::{Gatherer, PATIENCE};
use crate::plan::Detail;
use crate::remote::Patience;
use crate::{AsOf, HoldingsError, keepers, section};
use corvid::{Address, Height, Span};
use foldhash::HashMap;
use futures::future::{self, BoxFuture, FutureExt, Shared};
use ledger::{DecoderVersion, IndexEdition, View};
use moka::{policy::EvictionPolicy, sync::Cache};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use store::blocking;
use tokio::task::JoinError;

/// Decoder versions kept in memory: the active one, and a few older ones that questions name.
const VERSIONS_KEPT: u64 = 4;

/// For each contract, the first block with an undecoded event.
type Firsts = HashMap<Address, Height>;

/// The reply has the contracts whose first undecoded event is in `span`, which is certified.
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
    known: Known,
    /// The last extension that is under way, and the block that it goes up to. Each ends after the one before.
    extending: Option<(Height, Extension)>,
}

#[derive(Clone, Default)]
struct Known {
    end: Height,
    firsts: Arc<Firsts>,
}

type Extension = Shared<BoxFuture<'static, Result<Arc<Firsts>, HoldingsError>>>;

/// For whom the list is wanted.
#[derive(Clone, Copy, PartialEq)]
enum Asker {
    Question,
    /// It is not passed on, since nodes may disagree for a moment on who the keeper is.
    OtherNode,
}

/// The contracts that had emitted undecoded events by one block.
#[derive(Clone)]
pub struct Emitted {
    /// It may reach further than `certified_end`, and there be of another branch than the question's.
    certified: Arc<Firsts>,
    certified_end: Height,
    above_watermark: Arc<Firsts>,
}

impl Emitted {
    pub fn by(&self, contract: &Address) -> bool {
        self.certified.get(contract).is_some_and(|&first| first < self.certified_end)
            || self.above_watermark.contains_key(contract)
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
        Ok(Emitted { certified, certified_end, above_watermark: Arc::new(above_watermark) })
    }

    pub async fn serve(&self, News { decoder, span, edition }: News) -> Result<Firsts, HoldingsError> {
        let firsts = self.known_through(decoder, edition, span.end, Asker::OtherNode).await?;
        let news = move || firsts.iter().filter(|(_, first)| span.contains(**first)).map(|(&a, &b)| (a, b)).collect();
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
            tracing::debug!(%error, "the undecoded events are left to the first question");
        }
    }

    async fn known_through(
        &self,
        decoder: DecoderVersion,
        edition: IndexEdition,
        end: Height,
        asker: Asker,
    ) -> Result<Arc<Firsts>, HoldingsError> {
        let view = keepers::view_for(&self.gatherer.remote, end, decoder, edition).await?;
        let not_ready = |_| HoldingsError::NotReady(Name::Emitters.to_string());
        let firsts = async {
            match self.reach(view.clone(), decoder, end, asker).await {
                // What could not be read may lie above `end`.
                Err(HoldingsError::Unavailable(_)) => self.reach_alone(&view, decoder, end).await,
                result => result,
            }
        };
        tokio::time::timeout(PATIENCE, firsts).await.map_err(not_ready)?
    }

    /// Reads the blocks below `end` that are not known, and no others, whoever else is reading them.
    async fn reach_alone(
        &self,
        view: &View,
        decoder: DecoderVersion,
        end: Height,
    ) -> Result<Arc<Firsts>, HoldingsError> {
        let version = self.versions.get_with((decoder, view.index_edition), Arc::default);
        let known = version.lock().known.clone();
        let news = read(&self.gatherer, view, decoder, Span::new(known.end.min(end), end)).await?;
        let firsts = Ok(blocking(move || with_news(known.firsts, news)).await);
        version.lock().finish(end, &firsts);
        firsts
    }

    /// Starts to read the blocks below `end` that nobody is reading yet. It does not wait for earlier reads to end,
    /// because during backfill nearly every question at W finds one under way.
    fn reach(
        &self,
        view: View,
        decoder: DecoderVersion,
        end: Height,
        asker: Asker,
    ) -> BoxFuture<'static, Result<Arc<Firsts>, HoldingsError>> {
        let shared = self.versions.get_with((decoder, view.index_edition), Arc::default);
        let mut version = shared.lock();
        let known = future::ready(Ok(version.known.firsts.clone())).boxed();
        let (start, before) = match &version.extending {
            Some((start, extension)) if version.known.end < end => (*start, extension.clone().boxed()),
            _ => (version.known.end, known),
        };
        if end <= start {
            return before;
        }
        // Going on to W spares the questions that follow. An older version is scanned, so it goes no further than asked.
        let span = Span::new(start, if decoder == view.decoders.active { view.log.watermark_end() } else { end });
        let (news, shared) = (news(self.gatherer.clone(), view, decoder, span, asker), shared.clone());
        // In a task, since it must go on if this question is given up.
        let task = tokio::spawn(async move {
            let firsts = async {
                let (firsts, news) = futures::try_join!(before, news)?;
                Ok(blocking(move || with_news(firsts, news)).await)
            };
            let firsts = firsts.await;
            shared.lock().finish(span.end, &firsts);
            firsts
        });
        let ended = |task: Result<_, JoinError>| task.map_err(|error| HoldingsError::Unavailable(error.to_string()))?;
        version.extending.insert((span.end, task.map(ended).boxed().shared())).1.clone().boxed()
    }
}

impl Version {
    /// A failure ends the extensions behind it too, so the next question starts again from what is known.
    fn finish(&mut self, end: Height, result: &Result<Arc<Firsts>, HoldingsError>) {
        match result {
            Ok(firsts) if self.known.end < end => self.known = Known { end, firsts: firsts.clone() },
            Ok(_) => {}
            Err(_) => self.extending = None,
        }
        self.extending.take_if(|(last_end, _)| *last_end <= self.known.end);
    }
}

/// `news` is of the blocks that follow those of `firsts`.
fn with_news(mut firsts: Arc<Firsts>, mut news: Firsts) -> Arc<Firsts> {
    news.retain(|contract, _| !firsts.contains_key(contract));
    if !news.is_empty() {
        Arc::make_mut(&mut firsts).extend(news);
    }
    firsts
}

/// At least the contracts whose first undecoded event is in `span`.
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

/// Every emitter in `span`, with its first block there.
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
            firsts.extend(postings.iter().map(|posting| (contract, posting.source)).min());
        })?;
        Ok(firsts)
    })
    .await
}
