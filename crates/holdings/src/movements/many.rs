//! The movements of many funds at once. Funds share blocks, so each block is read once for them all.

use super::{Moved, Outline, movement, outline};
use crate::parts::Asked;
use crate::pick::{Clues, Picking};
use crate::times::{self, Times};
use crate::tokens::Tokens;
use crate::{AsOf, Cursor, Holdings, HoldingsError, Movement};
use corvid::{Address, Height, Span, U256};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use holdings_index::definition::Definition;
use holdings_index::section::rank;
use itertools::Itertools;
use segment::WholeTransfer;
use std::sync::Arc;
use store::blocking;

/// About the most movements that are outlined before they are charged for.
const OUTLINE_ROWS: usize = 1 << 17;
const OUTLINES_AT_ONCE: usize = 16;

/// About the most transfers that are fetched together.
const PICK_ROWS: usize = 1 << 14;
const PICKS_AT_ONCE: usize = 8;

/// A fund, and what the index says of its spans, in order.
struct Part {
    definition: Arc<Definition>,
    /// Their transfers have been taken out, and only `amounts` is kept of those.
    outlines: Vec<Outline>,
    amounts: Vec<(Height, U256)>,
}

struct Parts {
    all: Vec<Part>,
    /// Each wallet with each part that it is in, in order.
    wallets: Vec<(Address, u32)>,
}

impl Holdings {
    /// What `convert` makes of each fund's movements in its spans, in any order and with no balances. Spans rise, and may go past the bound.
    ///
    /// `charge` is told of the movements before they are read.
    pub(crate) async fn movements_of<T: Send + 'static>(
        &self,
        (as_of, tokens): (&AsOf, &Tokens),
        wanted: Vec<(&Asked, Vec<Span>)>,
        charge: &(dyn Fn(usize) -> Result<(), HoldingsError> + Sync),
        convert: fn(Movement) -> T,
    ) -> Result<Vec<Vec<T>>, HoldingsError> {
        let parts = wanted.into_iter().map(|(asked, spans)| Part::of(asked, spans, tokens, charge).boxed());
        let parts: Vec<Part> = stream::iter(parts.collect_vec()).buffered(OUTLINES_AT_ONCE).try_collect().await?;
        let count = |part: &Part| part.amounts.len() + part.outlines.iter().flat_map(Outline::carried_rows).count();
        let counts: Vec<usize> = parts.iter().map(count).collect();
        let mut all = Vec::from_iter(counts.iter().map(|&count| Vec::with_capacity(count)));

        let blocks = parts.iter().flat_map(|part| &part.outlines).flat_map(Outline::carried_blocks).collect();
        let times = times::of(&*self.store, &as_of.view, blocks).await?;
        for (rows, part) in all.iter_mut().zip(&parts) {
            rows.extend(part.outlines.iter().flat_map(|it| it.carried_movements(&times)).map(convert));
        }

        let (parts, picks) = blocking(move || Parts::index(parts)).await;
        let picking = &Picking { store: &*self.store, view: &as_of.view };
        let pick = |some| {
            let parts = parts.clone();
            let dealt = async move {
                let (found, times) = picking.run(&self.remote, tokens, Clues::Amounts(some)).await?;
                Ok::<_, HoldingsError>(blocking(move || parts.deal(found, &times, convert)).await)
            };
            dealt.boxed()
        };
        let mut picks = stream::iter(picks.into_iter().map(pick).collect_vec()).buffer_unordered(PICKS_AT_ONCE);
        while let Some(dealt) = picks.try_next().await? {
            dealt.into_iter().for_each(|(nth, it)| all[nth].push(it));
        }
        let disagree = || HoldingsError::Unavailable("the holdings index and the transfers disagree".into());
        all.iter().map(Vec::len).eq(counts).then_some(all).ok_or_else(disagree)
    }
}

impl Part {
    async fn of(
        asked: &Asked,
        spans: Vec<Span>,
        tokens: &Tokens,
        charge: &(dyn Fn(usize) -> Result<(), HoldingsError> + Sync),
    ) -> Result<Self, HoldingsError> {
        let (mut outlines, mut amounts) = (Vec::new(), Vec::new());
        for mut span in spans {
            while !span.is_empty() {
                let asked = asked.at(span.last());
                let cursor = Cursor::first(&asked.as_of, None, span.start, None);
                let outline = outline((&asked, tokens), &cursor, OUTLINE_ROWS, false, None).await?;
                charge(outline.transfers.len() + outline.carried.len())?;
                span.start = outline.span.end;
                amounts.extend(outline.transfers.iter().filter_map(Moved::amount));
                outlines.push(Outline { transfers: Vec::new(), ..outline });
            }
        }
        Ok(Self { definition: asked.definition.clone(), outlines, amounts })
    }
}

impl Parts {
    /// Also gives the block and amount of every transfer, in lots of whole blocks.
    fn index(all: Vec<Part>) -> (Arc<Self>, Vec<Vec<(Height, U256)>>) {
        let moving = all.iter().zip(0..).filter(|(part, _)| !part.amounts.is_empty());
        let wallets = moving.flat_map(|(part, nth)| part.definition.stakes.iter().map(move |it| (it.wallet, nth)));
        let wallets = wallets.sorted_unstable().dedup().collect();
        let wanted = all.iter().flat_map(|part| &part.amounts).copied();
        let wanted = wanted.sorted_by_key(|it| it.0).collect_vec();
        let mut picks = Vec::<Vec<_>>::new();
        for block in wanted.chunk_by(|a, b| a.0 == b.0) {
            match picks.last_mut().filter(|last| last.len() < PICK_ROWS) {
                Some(last) => last.extend(block),
                None => picks.push(block.to_vec()),
            }
        }
        (Arc::new(Self { all, wallets }), picks)
    }

    fn deal<T>(&self, found: Vec<WholeTransfer>, times: &Times, convert: fn(Movement) -> T) -> Vec<(usize, T)> {
        let mut dealt = Vec::with_capacity(found.len());
        let parts_with = |wallet: Address| {
            let rest = &self.wallets[self.wallets.partition_point(|it| rank(&it.0) < rank(&wallet))..];
            rest.iter().take_while(move |it| it.0 == wallet).map(|it| it.1 as usize)
        };
        for transfer in found {
            for nth in parts_with(transfer.sender).merge(parts_with(transfer.recipient)).dedup() {
                let Part { definition, outlines, .. } = &self.all[nth];
                let outline = outlines.iter().find(|it| it.span.contains(transfer.position.block));
                dealt.extend(
                    outline.and_then(|it| movement(definition, it, times, transfer)).map(|it| (nth, convert(it))),
                );
            }
        }
        dealt
    }
}
