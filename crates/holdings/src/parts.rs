//! Balances and statements, whole, in pages, or a shard of tokens at a time.

use crate::sheet::{Rows, Sheet};
use crate::tokens::Tokens;
use crate::totals::{self, Page};
use crate::{AsOf, Balances, BalancesPage, Cursor, Holdings, HoldingsError};
use crate::{Statement, StatementLine, Subject, Warnings, keepers};
use corvid::{Address, Height, Span};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use holdings_index::cpu::compute;
use holdings_index::definition::Definition;
use holdings_index::gather::Order;
use holdings_index::plan::Detail;
use holdings_index::posting::Share;
use holdings_index::section::{self, Malformed, Piece};
use holdings_index::shard::Shard;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// The shards of one answer that are under way at once: one for each keeper, within these limits. They bound its memory,
/// and what a small answer's calls may find queued on this node's link.
const SHARDS_AT_ONCE: RangeInclusive<usize> = 4..=MOST_PARTS_AHEAD;
pub const MOST_PARTS_AHEAD: usize = 16;

/// Some rows of an answer, as the caller rendered them, and their share of its warnings. They come in token order.
pub type Parts<T> = BoxStream<'static, Result<(T, Warnings), HoldingsError>>;

/// A subject at a bound.
#[derive(Clone)]
pub(crate) struct Asked {
    pub service: Arc<Holdings>,
    pub as_of: AsOf,
    pub definition: Arc<Definition>,
    /// More than one only if it holds very many tokens.
    pub shards: Vec<Shard>,
}

impl Holdings {
    pub async fn holdings(self: &Arc<Self>, as_of: &AsOf, subject: &Subject) -> Result<Balances, HoldingsError> {
        let (holdings, warnings) = whole(self.holdings_in_parts(as_of, subject, |rows| rows.collect()).await?).await?;
        Ok(Balances { holdings, warnings })
    }

    /// `render` runs beside the merge, on several threads at once.
    pub async fn holdings_in_parts<T: Send + 'static>(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        render: fn(Rows) -> T,
    ) -> Result<Parts<T>, HoldingsError> {
        Ok(self.asked(as_of, subject).await?.by_shard(move |asked, shard| async move {
            let (sheet, tokens) = asked.sheet(shard).await?;
            Ok(compute(sheet.bytes(), shard, move || (render(sheet.rows(&tokens)), sheet.warnings)).await)
        }))
    }

    /// One token's balance. Of the unexplained events, only that token's are counted.
    pub async fn holding(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        token: Address,
    ) -> Result<Balances, HoldingsError> {
        let (asked, block) = (self.asked(as_of, subject).await?, as_of.block);
        let of = |token| {
            asked.at_bound(asked.shard_of(&token), move |tokens, pieces| Page::of_token(tokens, pieces, block, token))
        };
        // The count of undecoded events stands under the zero address.
        let Page { holdings, mut warnings, .. } = of(token).await?;
        warnings.undecoded.wallet_events = of(Address::ZERO).await?.warnings.undecoded.wallet_events;
        Ok(Balances { holdings, warnings })
    }

    /// Up to `limit` balances, from [`Cursor::first_of_holdings`] or from a page's `next`. The pages' warnings add up.
    pub async fn holdings_page(
        self: &Arc<Self>,
        as_of: &AsOf,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<BalancesPage, HoldingsError> {
        let (subject, from) = cursor.place_in_holdings(as_of, limit)?;
        let (asked, block) = (self.asked(as_of, subject).await?, as_of.block);
        let mut page = BalancesPage::default();
        for &shard in asked.shards.iter().filter(|shard| !shard.is_below(&from)) {
            let rest = limit - page.holdings.len();
            let part = asked.at_bound(shard, move |tokens, pieces| Page::at(tokens, pieces, block, from, rest)).await?;
            page.holdings.extend(part.holdings);
            page.warnings.add(&part.warnings);
            if let Some(next) = part.next {
                page.next = Some(Cursor { from_token: Some(next), ..cursor.clone() }.to_string());
                break;
            }
        }
        Ok(page)
    }

    /// The roll-forward from the start of `from_block` through the bound.
    pub async fn statement(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        from_block: Height,
    ) -> Result<Statement, HoldingsError> {
        let (lines, warnings) = whole(self.statement_in_parts(as_of, subject, from_block, |rows| rows).await?).await?;
        Ok(Statement { from_block, lines, warnings })
    }

    pub async fn statement_in_parts<T: Send + 'static>(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        from_block: Height,
        render: fn(Vec<StatementLine>) -> T,
    ) -> Result<Parts<T>, HoldingsError> {
        as_of.check_start(from_block)?;
        let part = move |asked: Arc<Asked>, shard| async move { asked.statement(shard, from_block, render).await };
        Ok(self.asked(as_of, subject).await?.by_shard(part))
    }

    /// The events that name the subject's wallets, with no token counted.
    pub async fn wallets_warnings(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
    ) -> Result<Warnings, HoldingsError> {
        self.asked(as_of, subject).await?.wallets_warnings().await
    }

    pub(crate) async fn asked(self: &Arc<Self>, as_of: &AsOf, subject: &Subject) -> Result<Asked, HoldingsError> {
        self.asked_of(as_of, self.definition(as_of, subject).await?).await
    }

    pub(crate) async fn asked_of(
        self: &Arc<Self>,
        as_of: &AsOf,
        definition: Arc<Definition>,
    ) -> Result<Asked, HoldingsError> {
        let mut asked = Asked { service: self.clone(), as_of: as_of.clone(), definition, shards: Vec::new() };
        asked.shards =
            self.gatherer.shards(asked.order(Shard::ALL, Span::new(0, as_of.block + 1), Detail::Net)).await?;
        Ok(asked)
    }
}

impl Asked {
    pub fn shard_of(&self, token: &Address) -> Shard {
        *self.shards.iter().find(|shard| shard.has(token)).expect("the shards have every token")
    }

    /// Pieces that give the balances before block `end`, and what is yet to take effect by the bound.
    pub async fn below(&self, shard: Shard, end: Height) -> Result<Vec<Piece>, HoldingsError> {
        let definitions = std::slice::from_ref(&self.definition);
        Ok(self.service.openings.pieces(&self.as_of, definitions, shard, end).await?.remove(0))
    }

    /// The fewest pieces that have the postings from the blocks of `span`.
    pub async fn gather(&self, shard: Shard, span: Span, detail: Detail) -> Result<Vec<Piece>, HoldingsError> {
        Ok(self.service.gatherer.for_question(self.order(shard, span, detail)).boxed().await?.remove(0))
    }

    fn order(&self, shard: Shard, span: Span, detail: Detail) -> Order {
        let AsOf { view, decoder, .. } = self.as_of.clone();
        Order { view, definitions: vec![self.definition.clone()], decoder, span, detail, shard, share: Share::All }
    }

    async fn sheet(&self, shard: Shard) -> Result<(Sheet, Tokens), HoldingsError> {
        let (Self { service, as_of, .. }, definitions) = (self, std::slice::from_ref(&self.definition));
        let (mut sheets, tokens) = service.openings.sheets(as_of, definitions, shard, service.tokens(as_of)).await?;
        Ok((sheets.remove(0), tokens))
    }

    /// What `make` makes of the pieces through the bound.
    pub async fn at_bound<T: Send + 'static>(
        &self,
        shard: Shard,
        make: impl Fn(&Tokens, &[Piece]) -> Result<T, Malformed> + Send + 'static,
    ) -> Result<T, HoldingsError> {
        let (pieces, tokens) =
            futures::try_join!(self.below(shard, self.as_of.block + 1), self.service.tokens(&self.as_of))?;
        Ok(section::combine_each(vec![pieces], shard, move |pieces| make(&tokens, pieces)).await?.remove(0))
    }

    /// A shard's lines from the start of `from_block` through the bound.
    pub async fn statement<T: Send + 'static>(
        &self,
        shard: Shard,
        from_block: Height,
        render: fn(Vec<StatementLine>) -> T,
    ) -> Result<(T, Warnings), HoldingsError> {
        let block = self.as_of.block;
        let (mut pieces, period, tokens) = futures::try_join!(
            self.below(shard, from_block),
            self.gather(shard, Span::new(from_block, block + 1), Detail::SUMS),
            self.service.tokens(&self.as_of),
        )?;
        pieces.extend(period);
        let part = move |pieces: &[Piece]| {
            totals::roll_forward(&tokens, pieces, from_block, block).map(|(lines, warnings)| (render(lines), warnings))
        };
        Ok(section::combine_each(vec![pieces], shard, part).await?.remove(0))
    }

    /// The events through the bound that name the wallets.
    pub async fn wallets_warnings(self) -> Result<Warnings, HoldingsError> {
        let parts = self.by_shard(async |asked, shard| asked.sheet(shard).await.map(|(sheet, _)| sheet.warnings));
        let mut warnings = Warnings::default();
        parts.try_collect::<Vec<_>>().await?.iter().for_each(|part| warnings.add_wallets(part));
        Ok(warnings)
    }

    /// Each shard's result, in order. A few are made ahead, in tasks that end if the stream is dropped.
    pub fn by_shard<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self,
        part: impl Fn(Arc<Asked>, Shard) -> F + Send + 'static,
    ) -> BoxStream<'static, T> {
        if let [only] = self.shards[..] {
            return part(Arc::new(self), only).into_stream().boxed();
        }
        let width = keepers::of_index(&self.as_of.view).len().clamp(*SHARDS_AT_ONCE.start(), *SHARDS_AT_ONCE.end());
        let (shards, asked) = (self.shards.clone(), Arc::new(self));
        let start = move |shard| {
            let (task, result) = part(asked.clone(), shard).remote_handle();
            tokio::spawn(task);
            result
        };
        stream::iter(shards).map(start).buffered(width).boxed()
    }
}

async fn whole<T>(mut parts: Parts<Vec<T>>) -> Result<(Vec<T>, Warnings), HoldingsError> {
    let (mut rows, mut warnings) = parts.try_next().await?.unwrap_or_default();
    while let Some((more, theirs)) = parts.try_next().await? {
        rows.extend(more);
        warnings.add(&theirs);
    }
    Ok((rows, warnings))
}
