//! Balances and statements, whole, in pages, or a shard of tokens at a time.

use crate::overdrafts::Watching;
use crate::sheet::{Rows, Sheet};
use crate::tokens::Tokens;
use crate::totals::{self, Page, Row, Wanted};
use crate::{AsOf, Balances, BalancesPage, Cursor, Holding, Holdings, HoldingsError};
use crate::{Statement, StatementLine, Subject, Warnings};
use accounts::token_range::{FINEST, finest_of};
use accounts::{Family, TokenRange};
use admission::FairSemaphore;
use corvid::{Address, Asset, Height, Span};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use holdings_index::cpu::compute;
use holdings_index::definition::Definition;
use holdings_index::gather::Order;
use holdings_index::order::{Detail, Kinds};
use holdings_index::overdrafts::Scope;
use holdings_index::section::{self, Excerpt, Malformed};
use std::sync::{Arc, LazyLock};

/// The most shards of one answer that are under way at once. It bounds the answer's memory, and what a small answer's calls
/// may find queued on this node's link.
pub const MOST_PARTS_AHEAD: usize = 16;

/// A subject with this much in one file has millions of rows, and the text of one shard takes many megabytes. So few of
/// those are under way for one answer, and on one node.
const GIANT_BYTES: usize = 32 << 20;
const GIANT_SHARDS_AT_ONCE: usize = 3;
static GIANT_SHARDS: LazyLock<FairSemaphore> = LazyLock::new(|| FairSemaphore::new(8, 8));

/// Unless its rows tell better, a page's next range of tokens is about this many times those that it has read.
const RANGE_GROWTH: usize = 2;

/// The values of a token's first four bytes in one of the finest ranges. A giant's page reads from 1/256 to half of those at first.
const RANGE_PREFIXES: u64 = (1 << 32) / FINEST as u64;
const NARROW_GROWTH: u64 = 4;

/// More than a row usually takes in the stored sums, so that a page's first range of tokens is mostly enough.
const STORED_ROW_BYTES: usize = 40;

/// Some rows of an answer, as the caller rendered them, and their share of its warnings. They come in token order.
pub type Parts<T> = BoxStream<'static, Result<(T, Warnings), HoldingsError>>;

/// A subject at a bound.
#[derive(Clone)]
pub(crate) struct Asked {
    pub service: Arc<Holdings>,
    pub as_of: AsOf,
    pub definition: Arc<Definition>,
    /// More than one only if it holds very many tokens.
    pub shards: Vec<TokenRange>,
    /// About how much it holds, if that is known before its legs are read.
    pub bytes: Option<usize>,
    pub watching: Option<Watching>,
}

impl Holdings {
    pub async fn holdings(self: &Arc<Self>, as_of: &AsOf, subject: &Subject) -> Result<Balances, HoldingsError> {
        let parts = self.holdings_in_parts(as_of, subject, |rows| rows.collect()).await?;
        let (holdings, warnings) = whole(parts, subject, self.whole_bytes).await?;
        Ok(Balances { holdings, warnings })
    }

    /// `render` runs beside the merge, on several threads at once.
    pub async fn holdings_in_parts<T: Send + 'static>(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        render: fn(Rows) -> T,
    ) -> Result<Parts<T>, HoldingsError> {
        Ok(self.asked(as_of, subject).await?.rendered(render).boxed().await)
    }

    /// The same without ERC-721 and ERC-1155 items. It costs by the rows that are left.
    pub async fn holdings_without_items<T: Send + 'static>(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        render: fn(Rows) -> T,
    ) -> Result<Parts<T>, HoldingsError> {
        Ok(self
            .asked_for(as_of, self.definition(as_of, subject).await?, TokenRange::WITHOUT_ITEMS)
            .await?
            .rendered(render)
            .boxed()
            .await)
    }

    /// One token's balances, or one item's. Of the unexplained events, only that token's are counted.
    pub async fn holding(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        asset: Asset,
    ) -> Result<Balances, HoldingsError> {
        let asked = self.asked(as_of, subject).await?.watched(None)?;
        let page = asked.balance(asset).await?;
        let overdrafts = asked.overdrafts_in(Scope::of(TokenRange::ALL, Some(asset))).await?;
        let Page { rows: holdings, warnings, .. } = page.with_overdrawn(overdrafts.into_iter());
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
        let all = if cursor.omits_items() { TokenRange::WITHOUT_ITEMS } else { TokenRange::ALL };
        let asked = self.asked_for(as_of, self.definition(as_of, subject).await?, all).await?;
        let block = as_of.block;
        let page = asked
            .page((from, limit), block + 1, move |of, excerpts, wanted| totals::balances(of, excerpts, block, wanted));
        let Page { rows: holdings, warnings, next } = page.await?;
        Ok(BalancesPage { holdings, warnings, next: cursor.going_on_at(next) })
    }

    /// The roll-forward from the start of `from_block` through the bound.
    pub async fn statement(
        self: &Arc<Self>,
        as_of: &AsOf,
        subject: &Subject,
        from_block: Height,
    ) -> Result<Statement, HoldingsError> {
        let parts = self.statement_in_parts(as_of, subject, from_block, |rows| rows).await?;
        let (lines, warnings) = whole(parts, subject, self.whole_bytes).await?;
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
        let part = move |asked: Arc<Asked>, shard| async move {
            let render = move |page: Page<_>| (render(page.rows), page.warnings);
            asked.statement(shard, from_block, Wanted::ALL, render).await
        };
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
        self.asked_for(as_of, definition, TokenRange::ALL).await
    }

    async fn asked_for(
        self: &Arc<Self>,
        as_of: &AsOf,
        definition: Arc<Definition>,
        all: TokenRange,
    ) -> Result<Asked, HoldingsError> {
        let view = self.gatherer.view_for(&as_of.view, &definition, (as_of.block, as_of.decoder)).boxed().await?;
        let as_of = AsOf { view, ..as_of.clone() };
        let size = self.gatherer.shards(&as_of.view, &definition, all.has_items).boxed().await;
        let (shards, bytes) = size.map_or((vec![all], None), |(shards, bytes)| (shards, Some(bytes)));
        Ok(Asked { service: self.clone(), as_of, definition, shards, bytes, watching: None })
    }
}

impl Asked {
    pub fn at(&self, block: Height) -> Self {
        Self { as_of: AsOf { block, ..self.as_of.clone() }, ..self.clone() }
    }

    pub fn shard_of(&self, token: &Address) -> TokenRange {
        *self.shards.iter().find(|shard| shard.has(token)).expect("the shards have every token")
    }

    pub fn order(&self, shard: TokenRange, span: Span, detail: Detail) -> Order {
        let mut order = self.as_of.order(vec![self.definition.clone()], shard, span, detail);
        order.focus.watch = self.watching.as_ref().and_then(|it| it.watch.clone());
        order
    }

    /// That of the balances before block `end`, and of what is yet to take effect by the bound.
    pub fn below(&self, shard: TokenRange, end: Height) -> Order {
        self.order(shard, Span::new(0, end), Detail::Net)
    }

    /// The same for a statement from `from_block` on, which needs only the sums of what wallets bring and take in its period.
    pub fn opening(&self, shard: TokenRange, from_block: Height) -> Order {
        let mut order = self.below(shard, from_block);
        order.focus.period_start = Some(from_block);
        order
    }

    pub async fn gather(&self, order: Order) -> Result<Vec<Excerpt>, HoldingsError> {
        Ok(self.service.gatherer.excerpts(&order).boxed().await?.remove(0))
    }

    /// The excerpts of an order from [`Self::below`], and those of the blocks from there through the bound.
    pub async fn gather_through(&self, below: Order, detail: Detail) -> Result<Vec<Excerpt>, HoldingsError> {
        let mut rest = Order { span: Span::new(below.span.end, self.as_of.block + 1), detail, ..below.clone() };
        rest.focus.period_start = None;
        let (before, within) = futures::try_join!(self.gather(below), self.gather(rest))?;
        Ok([before, within].concat())
    }

    /// Each shard that has any of some tokens, which rise, with those.
    pub fn shards_of(&self, tokens: &[Address]) -> Vec<(TokenRange, Vec<Address>)> {
        let together = tokens.chunk_by(|a, b| self.shard_of(a).has(b));
        together.map(|some| (self.shard_of(&some[0]), some.to_vec())).collect()
    }

    /// A subject whose size is not known is read at once. If it turns out to be a giant, it is read again in the finest shards.
    async fn rendered<T: Send + 'static>(mut self, render: fn(Rows) -> T) -> Parts<T> {
        if let (None, &[all]) = (self.bytes, &self.shards[..]) {
            match self.part(all, self.service.unsharded_bytes, render).await {
                Err(HoldingsError::Limit(_)) => (self.shards, self.bytes) = (all.finest().collect(), Some(GIANT_BYTES)),
                whole => return stream::iter([whole]).boxed(),
            }
        }
        self.by_shard(move |asked, shard| async move { asked.part(shard, u64::MAX, render).await })
    }

    async fn part<T: Send + 'static>(
        &self,
        shard: TokenRange,
        most_bytes: u64,
        render: fn(Rows) -> T,
    ) -> Result<(T, Warnings), HoldingsError> {
        let (sheet, tokens) = self.sheet(shard, Kinds::ALL, most_bytes).await?;
        Ok(compute(sheet.bytes(), shard, move || (render(sheet.rows(&tokens)), sheet.warnings)).await)
    }

    async fn sheet(&self, shard: TokenRange, kinds: Kinds, most_bytes: u64) -> Result<(Sheet, Tokens), HoldingsError> {
        let Self { service, as_of, definition, .. } = self;
        let (mut sheets, tokens) = service
            .sheets(as_of, std::slice::from_ref(definition), (shard, kinds), most_bytes, service.tokens(as_of))
            .await?;
        Ok((sheets.remove(0), tokens))
    }

    async fn balances(&self, shard: TokenRange, wanted: Wanted) -> Result<Page<Holding>, HoldingsError> {
        let block = self.as_of.block;
        let below = self.gather(self.below(shard, block + 1).narrowed_to(wanted.tokens()));
        let (excerpts, tokens) = futures::try_join!(below, self.service.tokens(&self.as_of))?;
        let subject = self.definition.clone();
        let page = move |excerpts: &[Excerpt]| totals::balances((&tokens, &subject), excerpts, block, wanted);
        Ok(section::combine_each(vec![excerpts], shard, page).await?.remove(0))
    }

    async fn balance(&self, asset: Asset) -> Result<Page<Holding>, HoldingsError> {
        self.with_undecoded(self.balances(self.shard_of(&asset.token), Wanted::only(asset)).boxed()).await
    }

    /// A shard's lines from the start of `from_block` through the bound.
    pub async fn statement<T: Send + 'static>(
        &self,
        shard: TokenRange,
        from_block: Height,
        wanted: Wanted,
        render: impl Fn(Page<StatementLine>) -> T + Send + 'static,
    ) -> Result<T, HoldingsError> {
        let (block, asked) = (self.as_of.block, self.watched(Some(from_block))?);
        let sums = asked.gather_through(asked.opening(shard, from_block).narrowed_to(wanted.tokens()), Detail::Sums);
        let (excerpts, tokens) = futures::try_join!(sums, self.service.tokens(&self.as_of))?;
        let overdrafts = asked.overdrafts_in(Scope::of(shard, wanted.only)).await?;
        let subject = self.definition.clone();
        let part = move |excerpts: &[Excerpt]| {
            let page = totals::roll_forward((&tokens, &subject), excerpts, (from_block, block), wanted)?;
            Ok(render(page.with_overdrawn(overdrafts.iter().copied())))
        };
        Ok(section::combine_each(vec![excerpts], shard, part).await?.remove(0))
    }

    /// Excerpts of the balances before `from_block`, and of the sums from there through the bound, with their range of tokens.
    async fn first_tokens(
        &self,
        shard: TokenRange,
        from_block: Height,
    ) -> Result<(TokenRange, Vec<Excerpt>), HoldingsError> {
        let below = self.opening(shard, from_block);
        if self.bytes.is_some() {
            return Ok((shard, self.gather_through(below, Detail::Sums).await?));
        }
        let (rest, gatherer) =
            (self.order(shard, Span::new(from_block, self.as_of.block + 1), Detail::Sums), &self.service.gatherer);
        let (before, within) =
            futures::try_join!(gatherer.first_tokens(&below).boxed(), gatherer.first_tokens(&rest).boxed())?;
        let range = before.0.min(within.0);
        let cut = |it: Excerpt| {
            Ok(Excerpt {
                section: if before.0 == within.0 { it.section } else { section::cut(it.section, range)? },
                ..it
            })
        };
        Ok((range, before.1.into_iter().chain(within.1).map(cut).collect::<Result<_, HoldingsError>>()?))
    }

    /// Up to `limit` rows from the asset `first` on, which `make` makes of [`Self::first_tokens`]. It reads the ranges of tokens
    /// that it reaches, and no others.
    pub async fn page<T: Row + Send + 'static>(
        &self,
        (first, limit): (Asset, usize),
        from_block: Height,
        make: impl Fn((&Tokens, &Definition), &[Excerpt], Wanted) -> Result<Page<T>, Malformed> + Copy + Send + 'static,
    ) -> Result<Page<T>, HoldingsError> {
        let asked = self.watched(Some(from_block))?;
        let page = asked.rows_from((first, limit), from_block, make).await?;
        let tokens = TokenRange { has_items: self.shards[0].has_items, ..TokenRange::ALL };
        let overdrafts = asked.overdrafts_in(Scope { tokens, first, end: page.next, only: None }).await?;
        Ok(page.with_overdrawn(overdrafts.into_iter()))
    }

    async fn rows_from<T: Send + 'static>(
        &self,
        (mut first, limit): (Asset, usize),
        from_block: Height,
        make: impl Fn((&Tokens, &Definition), &[Excerpt], Wanted) -> Result<Page<T>, Malformed> + Copy + Send + 'static,
    ) -> Result<Page<T>, HoldingsError> {
        let (mut rows, mut warnings, bytes) = (Vec::new(), Warnings::default(), self.bytes_by_now());
        let wanted_bytes = (limit * self.service.gatherer.limits.page_row_bytes) as u128;
        let width = bytes.and_then(|bytes| (wanted_bytes << 32).checked_div(bytes as u128)).unwrap_or(u128::MAX);
        let mut width = width.clamp((RANGE_PREFIXES / 256).into(), RANGE_PREFIXES.into()) as u64;
        // Even the finest range of a giant has far more than a page, so its holders send only the first of those tokens.
        while width < RANGE_PREFIXES / 2 {
            let (last, after) = stretch(&first.token, width);
            let shard = self.range(finest_of(&first.token), 0);
            let mut below = self.opening(shard, from_block);
            below.focus.between = [first.token, last];
            let (excerpts, tokens) =
                futures::try_join!(self.gather_through(below, Detail::Sums), self.service.tokens(&self.as_of))?;
            let (subject, wanted) =
                (self.definition.clone(), Wanted { first, last, limit: limit - rows.len(), only: None });
            let make = move |it: &[Excerpt]| make((&tokens, &subject), it, wanted);
            let part = section::combine_each(vec![excerpts], shard, make).await?.remove(0);
            rows.extend(part.rows);
            warnings.add(&part.warnings);
            let (None, Some(after)) = (part.next, after) else { return Ok(Page { rows, warnings, next: part.next }) };
            (first, width) = (after.into(), width * NARROW_GROWTH);
        }
        let start = finest_of(&first.token);
        let mut shard = self.range(start, bytes.map_or(0, |bytes| FINEST * limit * STORED_ROW_BYTES / bytes.max(1)));
        loop {
            let ((range, excerpts), tokens) =
                futures::try_join!(self.first_tokens(shard, from_block), self.service.tokens(&self.as_of))?;
            let (subject, wanted) =
                (self.definition.clone(), Wanted { first, limit: limit - rows.len(), ..Wanted::ALL });
            let part = section::combine_each(vec![excerpts], range, move |it| make((&tokens, &subject), it, wanted))
                .await?
                .remove(0);
            shard = range;
            rows.extend(part.rows);
            warnings.add(&part.warnings);
            if part.next.is_some() || shard.last == TokenRange::ALL.last {
                return Ok(Page { rows, warnings, next: part.next });
            }
            let next = shard.last + 1;
            // The rows so far tell how many more ranges are needed, unless the page began at the end of its first.
            let read = usize::from(next - start);
            let needed = ((limit + 1 - rows.len()) * read * 3 / 2).checked_div(rows.len()).unwrap_or(usize::MAX);
            let more =
                if first == Asset::default() && !rows.is_empty() { needed } else { needed.min(read * RANGE_GROWTH) };
            shard = self.range(next, more);
        }
    }

    /// About how much it holds at the bound, were that to grow with the blocks.
    fn bytes_by_now(&self) -> Option<usize> {
        let share = (self.as_of.block + 1) as f64 / self.as_of.view.log.frontier.max(1) as f64;
        self.bytes.map(|bytes| (bytes as f64 * share.min(1.0)) as usize)
    }

    /// The finest range `first`, and up to so many `more` of its shard.
    fn range(&self, first: u8, more: usize) -> TokenRange {
        let shard = *self.shards.iter().find(|it| first <= it.last).expect("the shards have every token");
        TokenRange { first, last: first + more.min(usize::from(shard.last - first)) as u8, ..shard }
    }

    /// One token's page, with the count of all undecoded events.
    pub async fn with_undecoded<T>(
        &self,
        page: BoxFuture<'_, Result<Page<T>, HoldingsError>>,
    ) -> Result<Page<T>, HoldingsError> {
        let AsOf { block, decoder, .. } = self.as_of;
        let order = self.below(self.shard_of(&Address::ZERO), block + 1);
        let (mut page, counts) =
            futures::try_join!(page, self.service.gatherer.of_family(&order, Family::Undecoded(decoder)).boxed())?;
        let mut events = 0;
        section::merge(&counts[0], |_, postings| {
            events += postings.iter().filter(|it| it.effective <= block).map(|it| it.count.unsigned_abs()).sum::<u64>();
        })?;
        page.warnings.undecoded.wallet_events = events;
        Ok(page)
    }

    /// The events through the bound that name the wallets. Items add nothing to them.
    pub async fn wallets_warnings(&self) -> Result<Warnings, HoldingsError> {
        let asked = self.service.asked_for(&self.as_of, self.definition.clone(), TokenRange::WITHOUT_ITEMS).await?;
        let parts = asked.by_shard(async |asked, shard| {
            asked.sheet(shard, Kinds::COUNTS, u64::MAX).await.map(|(sheet, _)| sheet.warnings)
        });
        let mut warnings = Warnings::default();
        parts.try_collect::<Vec<_>>().await?.iter().for_each(|part| warnings.add_wallets(part));
        Ok(warnings)
    }

    /// The same on the first page of a list, and none on the others. A list of one token has only its unexplained events.
    pub async fn warnings_of_page(&self, cursor: &Cursor) -> Result<Warnings, HoldingsError> {
        let mut warnings = Warnings::default();
        match cursor.only {
            _ if !cursor.is_first() => {}
            Some(asset) => warnings.add_wallets(&self.balance(asset).await?.warnings),
            None => warnings = self.wallets_warnings().await?,
        }
        Ok(warnings)
    }

    /// Each shard's result, in order. A few are made ahead, in tasks that end if the stream is dropped.
    pub fn by_shard<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self,
        part: impl Fn(Arc<Asked>, TokenRange) -> F + Send + 'static,
    ) -> BoxStream<'static, T> {
        if let [only] = self.shards[..] {
            return part(Arc::new(self), only).into_stream().boxed();
        }
        let is_giant = self.bytes >= Some(GIANT_BYTES);
        let width = if is_giant { GIANT_SHARDS_AT_ONCE } else { runtime::cores().clamp(4, MOST_PARTS_AHEAD) };
        let (shards, asked) = (self.shards.clone(), Arc::new(self));
        let start = move |shard| {
            let work = part(asked.clone(), shard);
            admission::spawn(async move {
                let _turn =
                    if is_giant { Some(GIANT_SHARDS.acquire(&admission::current_user(), 1).await) } else { None };
                work.await
            })
        };
        stream::iter(shards).map(start).buffered(width).boxed()
    }
}

/// The last token with one of so many values of the first four bytes from `first`'s on, within its finest range, and the token after it.
fn stretch(first: &Address, prefixes: u64) -> (Address, Option<Address>) {
    let start = u64::from(u32::from_be_bytes([first[0], first[1], first[2], first[3]]));
    let end = (start + prefixes).min((start + 1).next_multiple_of(RANGE_PREFIXES));
    let mut last = Address::repeat_byte(0xff);
    last[..4].copy_from_slice(&((end - 1) as u32).to_be_bytes());
    (last, u32::try_from(end).ok().map(|end| Address::right_padding_from(&end.to_be_bytes())))
}

/// The rows are one allocation, which could otherwise outgrow the node before any request is ended.
async fn whole<T>(
    mut parts: Parts<Vec<T>>,
    subject: &Subject,
    most_bytes: usize,
) -> Result<(Vec<T>, Warnings), HoldingsError> {
    let (mut rows, mut warnings) = parts.try_next().await?.unwrap_or_default();
    while let Some((more, theirs)) = parts.try_next().await? {
        let most = most_bytes / size_of::<T>();
        if rows.len() + more.len() > most {
            let name = match subject {
                Subject::Fund(fund) => format!("the fund {fund:?}"),
                Subject::Wallet(wallet) => format!("the wallet {wallet:#x}"),
            };
            return Err(HoldingsError::Limit(format!(
                "{name} has over {most} assets, which is more than this node can hold at once: leave it out, or ask a node with more cores"
            )));
        }
        rows.extend(more);
        warnings.add(&theirs);
    }
    Ok((rows, warnings))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_of_tokens_follow_one_another_and_keep_to_their_ranges() {
        let (mut next, mut count) = (Some(Address::repeat_byte(0x7b)), 0);
        while let Some(first) = next {
            let last;
            (last, next) = stretch(&first, RANGE_PREFIXES / 3 + 1);
            assert!(first <= last && finest_of(&first) == finest_of(&last));
            let number = |it: Address| corvid::U256::from_be_slice(it.as_slice());
            assert_eq!(next.map_or(corvid::U256::ONE << 160_usize, number), number(last) + corvid::U256::ONE);
            count += 1;
        }
        assert_eq!(count, 1 + 3 * 33);
    }

    #[tokio::test]
    async fn rows_that_would_outgrow_their_room_are_refused() {
        let (parts, oak) = (
            |count| stream::repeat(Ok((vec![0u64; 10], Warnings::default()))).take(count).boxed(),
            Subject::Fund("oak".into()),
        );
        assert_eq!(whole(parts(3), &oak, 240).await.unwrap().0.len(), 30);
        let refusal = whole(parts(4), &oak, 240).await.unwrap_err();
        assert!(matches!(refusal, HoldingsError::Limit(why) if why.contains("\"oak\" has over 30 assets")));
    }
}
