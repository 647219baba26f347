//! Gets definitions' excerpts: from their stored sums as far as those go, and directly from their wallets elsewhere.

use crate::HoldingsError;
use crate::cache::Definitions;
use crate::definition::{Definition, Name};
use crate::direct::{Direct, Room, first_of};
use crate::order::{Detail, Extent, Focus};
use crate::section::Excerpt;
use crate::shared::Shared;
use crate::sums::{self, Stored, Sums};
use crate::waiting::{Progress, Seeks, Waiting};
use accounts::{Family, TokenRange, patience::Waits, token_range::finest_of};
use corvid::{Address, Height, Span};
use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use ledger::{DecoderVersion, State, View};
use std::{sync::Arc, time::Duration};
use store::blocking;

const SHARED_STAKES: usize = 512;

/// Without stored sums to go by, a definition whose work is shared has a range of tokens for so many stakes.
const STAKES_PER_RANGE: usize = 256;

/// The first window of legs of such a definition has so many blocks.
const FIRST_BLOCKS: u64 = 256;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A definition is summed in ranges of tokens that have about this much of its largest stored sum.
    pub shard_bytes: usize,
    /// A page first asks the stored sums for so many bytes for each of its rows, if that is under half of a range of tokens. A
    /// giant has each token in many pieces, and an item in one that brings it and one that takes it.
    pub page_row_bytes: usize,
    /// With so many stakes, what is summed directly is summed once for all questions, and outlives them.
    pub shared_stakes: usize,
    /// How long a question waits for that, or for stored sums, before it is told that the answer is not ready.
    pub patience: Duration,
    pub seeks: Seeks,
    pub room: Room,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            shard_bytes: 256 << 10,
            page_row_bytes: 320,
            shared_stakes: SHARED_STAKES,
            patience: Duration::from_secs(5),
            seeks: Seeks::default(),
            room: Room::default(),
        }
    }
}

/// The postings of some definitions from the blocks of a span.
#[derive(Clone)]
pub struct Order {
    pub view: View,
    pub definitions: Vec<Arc<Definition>>,
    pub decoder: DecoderVersion,
    pub span: Span,
    pub detail: Detail,
    pub shard: TokenRange,
    pub focus: Focus,
}

impl Order {
    /// The same for some of its tokens, which rise, or for all.
    pub fn narrowed_to(mut self, only: Option<Vec<Address>>) -> Self {
        let Some(only) = only else { return self };
        if let Some((first, last)) = only.first().zip(only.last()) {
            self.shard = TokenRange { first: finest_of(first), last: finest_of(last), ..self.shard };
        }
        self.focus.only = Some(only);
        self
    }

    fn extent(&self, family: Family, span: Span) -> Extent {
        Extent { family, span, detail: self.detail, tokens: self.shard }
    }

    /// The focus for any part of its span. No part need tell later blocks apart if nothing that is wanted takes effect after the whole.
    fn focus_of_parts(&self) -> Focus {
        let is_whole = self.detail != Detail::Legs && (self.focus.until < self.span.end || !self.focus.kinds.carried);
        Focus { period_start: self.focus.period_start.or(is_whole.then_some(self.span.end)), ..self.focus.clone() }
    }

    /// Their counts stand under the zero address.
    fn has_undecoded(&self) -> bool {
        let has_zero = self.focus.only.as_ref().is_none_or(|only| only.first() == Some(&Address::ZERO));
        self.focus.kinds.counts && has_zero && self.shard.has(&Address::ZERO)
    }
}

/// How much a window of legs is to have.
#[derive(Clone, Copy)]
pub struct Pace {
    pub legs: u64,
    /// Where legs cannot be counted before they are read, it has at least so many blocks.
    pub blocks: u64,
}

pub struct Gatherer {
    pub accounts: Arc<accounts::Reader>,
    pub sums: Arc<Sums>,
    pub limits: Limits,
    definitions: Arc<Definitions>,
    shared: Arc<Shared>,
    waits: Waits,
    progress: Progress,
}

impl Gatherer {
    pub fn new(accounts: Arc<accounts::Reader>, sums: Arc<Sums>, cache_bytes: u64, limits: Limits) -> Self {
        let definitions = Arc::new(Definitions::new(cache_bytes / 4));
        let shared = Arc::new(Shared::new(accounts.clone(), cache_bytes as usize / 4 * 3, limits.room));
        Self {
            accounts,
            sums,
            limits,
            definitions,
            shared,
            waits: Waits::new(limits.patience),
            progress: Progress::default(),
        }
    }

    /// See [`Waiting::view_for`].
    pub async fn view_for(
        &self,
        view: &View,
        definition: &Definition,
        bound: (Height, DecoderVersion),
    ) -> Result<View, HoldingsError> {
        let (Sums { remote, config, .. }, waits, seeks) = (&*self.sums, &self.waits, self.limits.seeks);
        Waiting { progress: &self.progress, remote, waits, config, seeks }
            .view_for(view.clone(), definition, bound)
            .await
    }

    pub async fn define(&self, view: &State, names: Vec<Name>) -> Result<Vec<Arc<Definition>>, HoldingsError> {
        let at_hand = |name: &Name| match name {
            Name::Wallet(wallet) => Some(Arc::new(Definition::of_wallet(*wallet))),
            _ => self.definitions.get(name),
        };
        if let Some(known) = names.iter().map(at_hand).collect() {
            return Ok(known);
        }
        let (cache, funds) = (self.definitions.clone(), view.funds.clone());
        let made =
            blocking(move || names.into_iter().map(|name| cache.get_or_make(name, &funds)).collect::<Option<_>>());
        made.await.ok_or_else(|| HoldingsError::Unavailable("the fund is not listed here yet".into()))
    }

    /// The ranges in which a definition is best summed, and about its size. `None` if only reading its legs would tell.
    pub async fn shards(
        &self,
        view: &View,
        definition: &Definition,
        has_items: bool,
    ) -> Option<(Vec<TokenRange>, usize)> {
        let guess = || definition.stakes.len().div_ceil(STAKES_PER_RANGE) * self.limits.shard_bytes;
        let stored = self.sums.size(view, definition, has_items).await.map(|size| size.bytes);
        let bytes = stored.or_else(|| self.is_shared(definition).then(guess))?;
        let shards = TokenRange::split(bytes.div_ceil(self.limits.shard_bytes));
        Some((shards.into_iter().map(|shard| TokenRange { has_items, ..shard }).collect(), bytes))
    }

    /// Each definition's excerpts, of both families.
    pub async fn excerpts(&self, order: &Order) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        let balances = self.of_family(order, Family::Balances).boxed();
        if !order.has_undecoded() {
            return balances.await;
        }
        let (mut all, counts) =
            futures::try_join!(balances, self.of_family(order, Family::Undecoded(order.decoder)).boxed())?;
        all.iter_mut().zip(counts).for_each(|(all, counts)| all.extend(counts));
        Ok(all)
    }

    pub async fn of_family(&self, order: &Order, family: Family) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        let Order { view, definitions, span, .. } = order;
        let focus = &order.focus_of_parts();
        if span.is_empty() {
            return Ok(vec![Vec::new(); definitions.len()]);
        }
        let stored =
            match definitions.iter().any(|it| it.name.since().is_some()) && !self.is_ahead(order, family, focus) {
                true => self.sums.read(view, definitions, order.extent(family, *span), focus).boxed().await?,
                false => definitions.iter().map(|_| Stored { excerpts: Vec::new(), lacking: vec![*span] }).collect(),
            };
        // Definitions that lack the same blocks are read together, unless each has its work shared.
        let apart = |nth: usize| (order.detail != Detail::Legs && self.is_shared(&definitions[nth])).then_some(nth);
        let lacking = stored.iter().enumerate().flat_map(|(nth, it)| it.lacking.iter().map(move |span| (nth, *span)));
        let lots = lacking.map(|(nth, span)| ((span.start, span.end, apart(nth)), nth)).sorted_unstable().collect_vec();
        let lots = lots.chunk_by(|a, b| a.0 == b.0).collect_vec();
        let read = |lot: &[((_, _, Option<usize>), usize)]| {
            let ((start, end, alone), some) = (lot[0].0, lot.iter().map(|it| definitions[it.1].clone()).collect_vec());
            let extent = order.extent(family, Span::new(start, end));
            async move {
                let excerpts = match alone {
                    Some(_) => {
                        let patience = self.waits.begin(family, extent.span);
                        self.shared.excerpts(view, &some[0], (extent, focus), patience).await.map(|it| vec![it])
                    }
                    None => Direct { focus, ..self.direct(order, &some, extent) }.excerpts().await,
                };
                excerpts.map_err(|error| naming(&some, error))
            }
            .boxed()
        };
        let found = try_join_all(lots.iter().copied().map(read).collect_vec()).await?;
        let mut all = stored.into_iter().map(|it| it.excerpts).collect_vec();
        lots.into_iter().flatten().zip(found.into_iter().flatten()).for_each(|(it, more)| all[it.1].extend(more));
        Ok(all)
    }

    /// The excerpts of one definition that has no stored sums. Unless its wallets are busy, they have all later tokens too.
    /// Gives their range as well.
    pub async fn first_tokens(&self, order: &Order) -> Result<(TokenRange, Vec<Excerpt>), HoldingsError> {
        let direct = self.direct(order, &order.definitions, order.extent(Family::Balances, order.span));
        let balances = direct.first_tokens().map_err(|error| naming(&order.definitions, error)).boxed();
        let counts = order.has_undecoded().then(|| self.of_family(order, Family::Undecoded(order.decoder)).boxed());
        let ((range, balances), counts) = futures::try_join!(balances, try_join_all(counts))?;
        Ok((range, balances.into_iter().chain(counts.into_iter().flatten()).flatten().collect()))
    }

    /// The first blocks of the order's span, and its one definition's postings of balances there, with one for every leg.
    pub async fn first_legs(&self, order: &Order, pace: Pace) -> Result<(Span, Vec<Excerpt>), HoldingsError> {
        let (Order { view, definitions, .. }, mut span) = (order, order.span);
        if definitions[0].name.since().is_some()
            && let Some(window) = self.sums.window(view, &definitions[0], span).boxed().await?
        {
            let order = Order { span: first_of(span, window.len().max(pace.blocks)), ..order.clone() };
            return Ok((order.span, self.of_family(&order, Family::Balances).await?.remove(0)));
        }
        if self.is_shared(&definitions[0]) {
            span = first_of(span, pace.blocks.max(FIRST_BLOCKS));
        }
        let direct = self.direct(order, definitions, order.extent(Family::Balances, span));
        let (span, mut excerpts) =
            direct.first_legs(pace.legs).boxed().await.map_err(|error| naming(definitions, error))?;
        Ok((span, excerpts.remove(0)))
    }

    fn direct<'a>(&'a self, order: &'a Order, definitions: &'a [Arc<Definition>], extent: Extent) -> Direct<'a> {
        let Order { view, focus, .. } = order;
        Direct { accounts: &self.accounts, view, definitions, extent, focus, room: self.limits.room }
    }

    /// Whether shared work has blocks that the stored sums lack. While those are built their gaps keep changing, and each new gap
    /// would be summed anew.
    fn is_ahead(&self, order: &Order, family: Family, focus: &Focus) -> bool {
        let [only] = &order.definitions[..] else { return false };
        let begun = || self.shared.begun(&order.view, only, order.extent(family, order.span), focus);
        order.detail != Detail::Legs
            && self.is_shared(only)
            && begun().is_some_and(|span| !sums::lacking(&order.view, only.key, family, span).is_empty())
    }

    fn is_shared(&self, definition: &Definition) -> bool {
        definition.stakes.len() >= self.limits.shared_stakes
    }
}

fn naming(definitions: &[Arc<Definition>], error: HoldingsError) -> HoldingsError {
    match (definitions, error) {
        ([only], HoldingsError::NotReady(_)) => HoldingsError::NotReady(only.name.to_string()),
        (_, error) => error,
    }
}
