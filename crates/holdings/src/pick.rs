//! Fetches the transfers whose blocks and amounts the index gave, on the nodes that hold their segments.

use crate::HoldingsError;
use crate::times::{self, Times};
use crate::tokens::Tokens;
use corvid::echo::{ItemMove, echoes};
use corvid::{Address, B256, Height, Position, U256, token::Form};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use jiff::Timestamp;
use ledger::{File, FileId, Revision, Segment, State};
use segment::{Reader, WholeTransfer};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use store::{Patience, Remote, RemoteTask, Store};
use tokio::sync::Semaphore;

/// Segments that are read at once for one caller. Most have a single row.
const SEGMENTS_AT_ONCE: usize = 16;
/// The same for all callers on a node. A read holds up to 4 MiB, mostly for other nodes, where its user is not known.
static READS: Semaphore = Semaphore::const_new(64);

/// How long a holder waits to learn of the segments that the caller has seen.
const CATCH_UP: Duration = Duration::from_secs(3);

type Found<T> = Result<Vec<T>, HoldingsError>;

/// A segment's events, and the block and amount of each transfer wanted there. It has at least one.
type Item = (FileId, Vec<(Height, U256)>);

/// A [`WholeTransfer`], as it is sent, and its block's time.
type Row = (Position, B256, [Address; 3], u8, (U256, Option<U256>, u32), Timestamp);

#[derive(Serialize, Deserialize)]
pub struct Pick {
    items: Vec<Item>,
    /// Of the caller's view.
    revision: Revision,
}

impl net::Call for Pick {
    const NAME: &'static str = "holdings.pick";
    type Reply = Found<Row>;
}

impl Pick {
    pub async fn serve(self, remote: &Remote, store: &dyn Store) -> Found<Row> {
        let has_all = |view: &State| self.items.iter().all(|(events, it)| listed(view, it[0].0, *events).is_ok());
        let view = remote.view_with(CATCH_UP, |view| view.revision >= self.revision || has_all(view)).await?;
        Picking { store, view: &view }.here(self.items).await
    }
}

pub struct Picking<'a> {
    pub store: &'a dyn Store,
    pub view: &'a State,
}

impl Picking<'_> {
    /// Every transfer but an echo whose block and amount are among `wanted`, and those blocks' times. Both are in chain order.
    pub async fn run(
        &self,
        remote: &Remote,
        tokens: &Tokens,
        wanted: Vec<(Height, U256)>,
    ) -> Result<(Vec<WholeTransfer>, Times), HoldingsError> {
        let (mut items, mut rest) = (Vec::new(), &wanted[..]);
        while let Some(&(block, _)) = rest.first() {
            let absent = || HoldingsError::Unavailable(format!("block {block} is not stored"));
            let segment = self.view.log.segment_at(block).ok_or_else(absent)?;
            let (within, beyond) = rest.split_at(rest.partition_point(|it| it.0 < segment.span().end));
            items.push((segment.events, within.to_vec()));
            rest = beyond;
        }
        let rows = store::on_holders(remote, self.view, self, items).try_concat().await?;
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
        let times = rows.iter().map(|&(position, .., time)| (position.block, time)).collect();
        Ok((without_echoes(&rows.into_iter().sorted_by_key(|row| row.0).map(transfer).collect_vec(), tokens), times))
    }

    async fn read(&self, (events, wanted): Item) -> Found<Row> {
        let _read = READS.acquire().await;
        let reader = Reader::new(self.store, self.view, listed(self.view, wanted[0].0, events)?);
        let times = times::within(reader, wanted.iter().map(|it| it.0).collect());
        let (transfers, times) =
            futures::try_join!(reader.transfers_of(wanted.into_iter().collect()).err_into(), times)?;
        let times = Times::from_iter(times);
        let row = |WholeTransfer { position, tx_hash, token, form, sender, recipient, amount, item, batch_index }| {
            (
                position,
                tx_hash,
                [token, sender, recipient],
                form as u8,
                (amount, item, batch_index),
                times[&position.block],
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
    type Result = Row;
    type Error = HoldingsError;
    type Call = Pick;

    fn file<'a>(&'a self, (events, _): &'a Item) -> Option<(&'a File, usize)> {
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

    fn here(&self, items: Vec<Item>) -> BoxFuture<'_, Found<Row>> {
        stream::iter(items).map(|item| self.read(item)).buffer_unordered(SEGMENTS_AT_ONCE).try_concat().boxed()
    }
}
