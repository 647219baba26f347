//! Pages of movements. The index gives the balances and says where to look, and the stored events give the rows.

use crate::cursor::MAX_PAGE_SEGMENTS;
use crate::legs::Legs;
use crate::tokens::Tokens;
use crate::totals::Totals;
use crate::{Amount, AsOf, Cursor, Holdings, HoldingsError, Label, Movement, MovementKind, Movements};
use corvid::{Address, Height, Position, Span, U256};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::definition::Definition;
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{Malformed, Piece};
use itertools::Itertools;
use ledger::{Segment, TokenRule};
use segment::{Reader, WholeTransfer};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use store::blocking;

const SEGMENTS_AT_ONCE: usize = 8;

/// What the index says of the blocks that a page may reach.
struct Outline {
    tokens: Tokens,
    /// The page's first block, and the end of those outlined so far.
    span: Span,
    token: Option<Address>,
    /// At the start of `span`.
    balances: HashMap<Address, Amount>,
    /// The amounts of each block's transfers.
    transfers: BTreeMap<Height, Vec<U256>>,
    /// Balances brought and taken by wallets, at blocks that may lie beyond `span`.
    carried: BTreeMap<(Height, Kind, Address), Amount>,
}

impl Outline {
    /// Takes in pieces that end at `end`. They may be sums only if they lie before the page.
    fn add(mut self, pieces: &[Piece], end: Height) -> Result<Self, Malformed> {
        let Self { tokens, span, token: only, balances, transfers, carried } = &mut self;
        tokens.merge(pieces, |token, rule, postings| {
            for posting in postings.iter().filter(|posting| is_wanted(*only, token, posting)) {
                match posting.kind {
                    _ if posting.effective < span.start => {
                        *balances.entry(token).or_default() += posting.change_under(rule)
                    }
                    kind if kind.is_transfer() => {
                        transfers.entry(posting.source).or_default().push(posting.amount.as_word())
                    }
                    kind => *carried.entry((posting.effective, kind, token)).or_default() += posting.size_under(rule),
                }
            }
        })?;
        self.span.end = end;
        Ok(self)
    }

    /// Ends the outline with the block that gives it more than `limit` transfers beyond its first block's, if any does.
    fn cut_after(&mut self, limit: usize) -> bool {
        let mut sum = 0;
        let is_enough = |(_, amounts): &(&Height, &Vec<U256>)| {
            sum += amounts.len();
            sum > limit
        };
        let Some((&last, _)) = self.transfers.range(self.span.start + 1..).find(is_enough) else { return false };
        self.span.end = last + 1;
        self.transfers.split_off(&self.span.end);
        true
    }
}

fn is_wanted(only: Option<Address>, token: Address, posting: &Posting) -> bool {
    !posting.kind.is_count() && only.is_none_or(|only| only == token)
}

impl Holdings {
    /// Up to `limit` movements, from [`Cursor::first`] or from a page's `next`. A page may be short and not the last.
    pub async fn movements(&self, as_of: &AsOf, cursor: &Cursor, limit: usize) -> Result<Movements, HoldingsError> {
        let wanted = cursor.rows_wanted(as_of, limit)?;
        let subject =
            cursor.subject.as_ref().ok_or_else(|| HoldingsError::Invalid("name a fund or a wallet".into()))?;
        let (definition, tokens) = futures::try_join!(self.definition(as_of, subject), self.tokens(as_of))?;
        let outline = self.outline(as_of, &definition, &tokens, cursor, limit).await?;
        let end = outline.span.end;
        let rows = self.rows(as_of, &definition, outline, wanted).await?;
        let (mut movements, next) = cursor.page(rows, wanted, end, |row| row.block);
        movements.iter_mut().for_each(|row| row.label = tokens.label(&row.token));

        let (pieces, block) = (self.pieces_below(as_of, &definition, as_of.block + 1).await?, as_of.block);
        let mut warnings = blocking(move || Totals::at(&tokens, &pieces, block)).await?.warnings;
        movements.iter().unique_by(|row| row.token).for_each(|row| warnings.count_token(row.label.marks));
        Ok(Movements { movements, next, warnings })
    }

    async fn outline(
        &self,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        tokens: &Tokens,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<Outline, HoldingsError> {
        let (start, token, (balances, transfers, carried)) = (cursor.from_block, cursor.token, Default::default());
        let outline =
            Outline { tokens: tokens.clone(), span: Span::new(start, start), token, balances, transfers, carried };
        let before = self.pieces_below(as_of, definition, start).await?;
        let mut outline = blocking(move || outline.add(&before, start)).await?;
        let mut legs = Legs { holdings: self, as_of, definition, tokens, end: start, width: 1 };
        while !outline.cut_after(limit)
            && active_segments(as_of, &outline).len() < MAX_PAGE_SEGMENTS
            && let Some(pieces) = legs.next(move |of, posting| is_wanted(token, of, posting)).await?
        {
            let end = legs.end;
            outline = blocking(move || outline.add(&pieces, end)).await?;
        }
        Ok(outline)
    }

    /// The outline's first `count` rows, with running balances.
    async fn rows(
        &self,
        as_of: &AsOf,
        definition: &Arc<Definition>,
        outline: Outline,
        count: usize,
    ) -> Result<Vec<Movement>, HoldingsError> {
        let reads: Vec<_> = (active_segments(as_of, &outline).into_iter())
            .map(|(segment, span)| self.transfers(as_of, definition, &outline, segment, span).boxed())
            .collect();
        let transfers: Vec<Movement> = stream::iter(reads).buffered(SEGMENTS_AT_ONCE).try_concat().boxed().await?;
        if transfers.len() != outline.transfers.values().map(Vec::len).sum::<usize>() {
            let span = outline.span;
            return Err(HoldingsError::Unavailable(format!("the holdings index and the transfers disagree in {span}")));
        }
        let Outline { span, mut balances, carried, .. } = outline;
        let carried = carried.into_iter().filter(|((block, ..), amount)| span.contains(*block) && !amount.is_zero());
        let carried = carried.map(|((block, kind, token), amount)| {
            row(block, if kind == Kind::Joined { MovementKind::Joined } else { MovementKind::Left }, token, amount)
        });
        let mut rows: Vec<Movement> = carried.merge_by(transfers, |a, b| a.block <= b.block).take(count).collect();
        for row in &mut rows {
            let balance = balances.entry(row.token).or_default();
            *balance += match row.kind {
                MovementKind::In | MovementKind::Joined => row.amount,
                MovementKind::Out | MovementKind::Left => -row.amount,
                MovementKind::Internal => Amount::ZERO,
            };
            row.balance = *balance;
        }
        Ok(rows)
    }

    async fn transfers(
        &self,
        as_of: &AsOf,
        definition: &Definition,
        outline: &Outline,
        segment: &Segment,
        span: Span,
    ) -> Result<Vec<Movement>, HoldingsError> {
        let blocks = outline.transfers.range(span.heights());
        let wanted = blocks.flat_map(|(&block, amounts)| amounts.iter().map(move |&amount| (block, amount))).collect();
        let found = Reader::new(&*self.store, &as_of.view, segment).transfers_of(wanted).await?;
        let movement = |WholeTransfer { position, tx_hash, token, form, sender, recipient, amount }| {
            let rule = Some(outline.tokens.rule(&token)).filter(|rule| rule.counts(form))?;
            let token_id = (rule == TokenRule::NonFungible).then_some(amount.into());
            let Position { block, tx_index, event_index } = position;
            let kind = match (definition.owns(sender, block), definition.owns(recipient, block)) {
                (true, true) => MovementKind::Internal,
                (true, false) => MovementKind::Out,
                (false, true) => MovementKind::In,
                (false, false) => return None,
            };
            let (tx_index, event_index, tx_hash) = (Some(tx_index), Some(event_index), Some(tx_hash));
            let (sender, recipient) = (Some(sender), Some(recipient));
            Some(Movement {
                tx_index,
                event_index,
                tx_hash,
                sender,
                recipient,
                token_id,
                ..row(block, kind, token, token_id.map_or(amount.into(), |_| Amount::ONE))
            })
        };
        let found = found.into_iter().filter(|transfer| outline.token.is_none_or(|only| only == transfer.token));
        Ok(found.filter_map(movement).collect())
    }
}

/// The segments in which the outline has transfers, each with the blocks from the first of them through the last.
fn active_segments<'a>(as_of: &'a AsOf, outline: &Outline) -> Vec<(&'a Segment, Span)> {
    let mut active = Vec::<(&Segment, Span)>::new();
    for &block in outline.transfers.keys() {
        match active.last_mut() {
            Some((segment, span)) if segment.span().contains(block) => span.end = block + 1,
            _ => active.extend(as_of.view.log.segment_at(block).map(|segment| (&**segment, Span::single(block)))),
        }
    }
    active
}

fn row(block: Height, kind: MovementKind, token: Address, amount: Amount) -> Movement {
    Movement {
        block,
        tx_index: None,
        event_index: None,
        tx_hash: None,
        kind,
        token,
        sender: None,
        recipient: None,
        amount,
        token_id: None,
        balance: Amount::ZERO,
        label: Label::default(),
    }
}
