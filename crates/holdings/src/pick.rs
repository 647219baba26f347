//! Fetches the transfers that the index has led to, on the nodes that hold their segments.

use crate::HoldingsError;
use crate::times::{self, Times};
use crate::tokens::Tokens;
use corvid::echo::{ItemMove, echoes};
use corvid::{Address, B256, Height, Millis, Position, U256, token::Form};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use ledger::{File, FileId, Revision, Segment, State};
use segment::{Placed, Reader, WholeTransfer};
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};
use store::{Patience, Remote, RemoteTask, Store};
use tokio::sync::Semaphore;

/// Segments that are read at once for one caller. Most have a single row.
const SEGMENTS_AT_ONCE: usize = 32;
/// The same for all callers on a node. A read holds up to 4 MiB, mostly for other nodes, where its user is not known.
static READS: Semaphore = Semaphore::const_new(64);

/// How long a holder waits to learn of the segments that the caller has seen.
const CATCH_UP: Duration = Duration::from_secs(3);

type Found<T> = Result<Vec<T>, HoldingsError>;

/// What is known of some transfers, in order of their blocks.
#[derive(Clone, Serialize, Deserialize)]
pub enum Clues {
    /// Each one's block, and its amount or its item's ID. Other transfers may have the same.
    Amounts(Vec<(Height, U256)>),
    /// Their events, in chain order.
    Placed(Vec<Placed>),
}

impl Clues {
    fn block(&self, nth: usize) -> Option<Height> {
        match self {
            Self::Amounts(all) => all.get(nth).map(|it| it.0),
            Self::Placed(all) => all.get(nth).map(|it| it.position.block),
        }
    }

    fn blocks(&self, first: usize) -> impl Iterator<Item = Height> {
        (first..).map_while(|nth| self.block(nth))
    }

    fn part(&self, range: Range<usize>) -> Self {
        match self {
            Self::Amounts(all) => Self::Amounts(all[range].to_vec()),
            Self::Placed(all) => Self::Placed(all[range].to_vec()),
        }
    }
}

/// A segment's events and its first block, and the transfers that are wanted there.
type Item = (FileId, Height, Clues);

/// A [`WholeTransfer`], as it is sent, and its block's time.
type Row = (Position, B256, [Address; 3], u8, (U256, Option<U256>, u32), Millis);

#[derive(Serialize, Deserialize)]
pub struct Pick {
    items: Vec<Item>,
    /// Of the caller's view.
    revision: Revision,
}

impl net::Call for Pick {
    const NAME: &'static str = "holdings.pick";
    type Reply = Found<Vec<Row>>;
}

impl Pick {
    pub async fn serve(self, remote: &Remote, store: &dyn Store) -> Found<Vec<Row>> {
        let has_all = |view: &State| self.items.iter().all(|&(events, block, _)| listed(view, block, events).is_ok());
        let view = remote.view_with(CATCH_UP, |view| view.revision >= self.revision || has_all(view)).await?;
        Picking { store, view: &view }.here(self.items).await
    }
}

pub struct Picking<'a> {
    pub store: &'a dyn Store,
    pub view: &'a State,
}

impl Picking<'_> {
    /// Every transfer but an echo that fits a clue, in chain order, and their blocks' times.
    pub async fn run(
        &self,
        remote: &Remote,
        tokens: &Tokens,
        clues: Clues,
    ) -> Result<(Vec<WholeTransfer>, Times), HoldingsError> {
        let (mut items, mut first) = (Vec::new(), 0);
        while let Some(block) = clues.block(first) {
            let absent = || HoldingsError::Unavailable(format!("block {block} is not stored"));
            let segment = self.view.log.segment_at(block).ok_or_else(absent)?;
            let end = first + clues.blocks(first).take_while(|&block| block < segment.span().end).count();
            items.push((segment.events, segment.span().start, clues.part(first..end)));
            first = end;
        }
        let mut parts = store::on_holders(remote, self.view, self, items).try_concat().await?;
        let transfer =
            |(position, tx_hash, [token, sender, recipient], form, (amount, item, nth), _): Row| WholeTransfer {
                position,
                tx_hash,
                token,
                form: Form::ALL[usize::from(form)],
                sender,
                recipient,
                amount,
                item,
                batch_index: nth,
            };
        parts.sort_unstable_by_key(|part| part.first().map(|row| row.0));
        let rows = parts.iter().flatten();
        let times =
            rows.clone().map(|&(position, .., time)| (position.block, time)).dedup().map(times::dated).try_collect()?;
        let transfers = rows.copied().map(transfer).collect_vec();
        // No leg is of an echo, so only amounts can lead to one.
        Ok((if let Clues::Amounts(_) = clues { without_echoes(&transfers, tokens) } else { transfers }, times))
    }

    async fn read(&self, (events, block, clues): Item) -> Found<Row> {
        let _read = READS.acquire().await;
        let reader = Reader::new(self.store, self.view, listed(self.view, block, events)?);
        let blocks = clues.blocks(0).dedup().collect_vec();
        let transfers = async {
            match clues {
                Clues::Amounts(all) => reader.transfers_of(all.into_iter().collect()).await,
                Clues::Placed(all) => reader.transfers_at(&all).await,
            }
        };
        let (transfers, times) = futures::try_join!(transfers, reader.times_of(&blocks))?;
        let row = |WholeTransfer { position, tx_hash, token, form, sender, recipient, amount, item, batch_index }| {
            (
                position,
                tx_hash,
                [token, sender, recipient],
                form as u8,
                (amount, item, batch_index),
                times[blocks.partition_point(|&block| block < position.block)],
            )
        };
        Ok(transfers.into_iter().map(row).collect())
    }
}

fn listed(view: &State, block: Height, events: FileId) -> Result<&Segment, HoldingsError> {
    let segment = view.log.segment_at(block).filter(|segment| segment.events == events);
    segment.map(AsRef::as_ref).ok_or_else(|| HoldingsError::Unavailable(format!("block {block} is not listed here")))
}

/// An echo stays if its token's rule reads it as an amount, and not as an item.
fn without_echoes(transfers: &[WholeTransfer], tokens: &Tokens) -> Vec<WholeTransfer> {
    let item_move = |&WholeTransfer { token, sender, recipient, amount, item, .. }: &_| ItemMove {
        token,
        id: item.unwrap_or(amount),
        sender,
        recipient,
        amount: item.and(Some(amount)),
    };
    let transaction = |it: &WholeTransfer| (it.position.block, it.position.tx_index);
    let mut kept = Vec::with_capacity(transfers.len());
    for same in transfers.chunk_by(|a, b| transaction(a) == transaction(b)) {
        let items = same.iter().positions(|it| tokens.rule(&it.token).counts_items(it.form)).collect_vec();
        let echoes = echoes(&items.iter().map(|&nth| item_move(&same[nth])).collect_vec());
        let is_echo = |nth| echoes.binary_search_by_key(&nth, |&echo| items[echo]).is_ok();
        kept.extend((0..).zip(same).filter(|&(nth, _)| !is_echo(nth)).map(|(_, it)| it));
    }
    kept
}

impl RemoteTask for Picking<'_> {
    type Item = Item;
    /// A segment's, in chain order.
    type Result = Vec<Row>;
    type Error = HoldingsError;
    type Call = Pick;

    fn file<'a>(&'a self, (events, ..): &'a Item) -> Option<(&'a File, usize)> {
        store::usual_holder(self.view, *events)
    }

    fn pages(&self, _: &Item) -> u64 {
        1
    }

    fn patience(&self) -> Patience {
        Patience::LookUp
    }

    fn call(&self, items: Vec<Item>) -> Pick {
        Pick { items, revision: self.view.revision }
    }

    fn here(&self, items: Vec<Item>) -> BoxFuture<'_, Found<Vec<Row>>> {
        stream::iter(items).map(|item| self.read(item)).buffer_unordered(SEGMENTS_AT_ONCE).try_collect().boxed()
    }
}
