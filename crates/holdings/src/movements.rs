//! Pages of movements. The index gives the balances and says where to look, and the stored events give the rows.

mod carriers;
mod direct;
mod many;
mod negative;
mod running;
mod text;

pub(crate) use running::Kept;

use crate::cursor::{List, MAX_PAGE_ROWS, MAX_PAGE_SEGMENTS};
use crate::legs::{Legs, merging};
use crate::parts::Asked;
use crate::pick::{Clues, Picking};
use crate::times::{self, Times};
use crate::tokens::Tokens;
use crate::{
    Amount, AsOf, Cursor, Holdings, HoldingsError, Label, Marks, Movement, MovementKind, Movements, Subject, Warnings,
};
use admission::{Account, Halt, Meter};
use corvid::{Address, Asset, Height, Position, Span, TokenId, U256};
use foldhash::{HashMap, HashSet};
use futures::{FutureExt, Stream, TryStreamExt, stream};
use holdings_index::definition::Definition;
use holdings_index::gather::Pace;
use holdings_index::order::{Detail, Kinds};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::Excerpt;
use itertools::Itertools;
use ledger::{State, TokenRule};
use running::Running;
use segment::{Placed, WholeTransfer};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a row takes while its page is made: as it is outlined, picked, listed and written out.
pub const MOVEMENT_BYTES: usize = 1 << 10;

/// What a row takes while it is only outlined.
const OUTLINED_BYTES: usize = 320;

/// A page outlines all of its first block, whatever it skips. So one in a whole list goes on to its last block's end, or
/// to this many rows. Otherwise a block's time would grow with the square of its rows.
const LONG_PAGE_ROWS: usize = 1 << 18;

/// The blocks at which wallets join or leave are outlined so many at first, and twice as many each time after.
const FIRST_EDGES: usize = 2;

/// What the index says of a row that is a transfer.
struct Moved {
    block: Height,
    asset: Asset,
    clue: Clue,
}

/// An outline has only one kind.
enum Clue {
    /// Or its item's ID.
    Amount(U256),
    Placed(Placed),
}

impl Moved {
    fn amount(&self) -> Option<(Height, U256)> {
        if let Clue::Amount(amount) = self.clue { Some((self.block, amount)) } else { None }
    }

    fn placed(&self) -> Option<Placed> {
        if let Clue::Placed(placed) = self.clue { Some(placed) } else { None }
    }
}

/// What the index says of the blocks that a page may reach.
struct Outline {
    tokens: Tokens,
    /// The page's first block, and the end of those outlined so far.
    span: Span,
    only: Option<Asset>,
    /// In order of their blocks, and in chain order if they are placed.
    transfers: Vec<Moved>,
    /// Balances brought and taken by wallets.
    carried: BTreeMap<(Height, Kind, Asset), Amount>,
    /// `None` if its maker does the charging.
    meter: Option<Meter>,
}

impl Outline {
    /// Takes in the postings that `is_new` picks of those that are wanted.
    fn add(mut self, excerpts: &[Excerpt], is_new: impl Fn(&Posting) -> bool) -> Result<Self, HoldingsError> {
        let (mut rows, mut charged) = (self.transfers.len() + self.carried.len(), Ok(()));
        let Self { tokens, only, transfers, carried, meter, .. } = &mut self;
        let earlier = transfers.len();
        tokens.merge(excerpts, |asset, rule, postings| {
            let new = || postings.iter().filter(|it| is_wanted(*only, asset, it) && is_new(it));
            rows += new().count();
            charged = charge(meter.as_ref(), rows * OUTLINED_BYTES);
            for posting in new().take_while(|_| charged.is_ok()) {
                if posting.kind.is_transfer() {
                    let sought = asset.token_id.map_or_else(|| posting.amount.as_word(), |id| id.0);
                    transfers.push(Moved { block: posting.source, asset, clue: Clue::Amount(sought) });
                } else {
                    *carried.entry((posting.effective, posting.kind, asset)).or_default() += posting.size_under(rule);
                }
            }
        })?;
        transfers[earlier..].sort_by_cached_key(|it| it.block);
        charged.map(|()| self)
    }

    /// What [`Picking`] needs to find its transfers.
    fn clues(&self) -> Clues {
        let mut placed = Vec::from_iter(self.transfers.iter().map_while(Moved::placed));
        placed.dedup_by_key(|it| it.position);
        match placed.is_empty() {
            true => Clues::Amounts(self.transfers.iter().filter_map(Moved::amount).collect()),
            false => Clues::Placed(placed),
        }
    }

    /// Leaves out the transactions that are known to come after its first `count` transfers.
    fn keep_first(&mut self, count: usize) {
        let place = |it: &Moved| (it.block, it.placed().map(|it| it.position.tx_index));
        if let Some(last) = self.transfers.get(count - 1).map(place) {
            self.transfers.truncate(self.transfers.partition_point(|it| place(it) <= last));
        }
    }

    fn carried_rows(&self) -> impl Iterator<Item = (&(Height, Kind, Asset), &Amount)> {
        self.carried.iter().filter(|(_, amount)| !amount.is_zero())
    }

    /// At least those of its first `count` rows.
    fn assets(&self, count: usize) -> HashSet<Asset> {
        let carried = self.carried_rows().take(count).map(|(&(.., asset), _)| asset);
        self.transfers.iter().map(|it| it.asset).chain(carried).collect()
    }

    /// The block of each row that is no transfer.
    fn carried_blocks(&self) -> impl Iterator<Item = Height> {
        self.carried_rows().map(|(&(block, ..), _)| block)
    }

    fn carried_movements(&self, times: &Times) -> impl Iterator<Item = Movement> {
        self.carried_rows().map(|(&(block, kind, asset), &amount)| {
            let kind = if kind == Kind::Joined { MovementKind::Joined } else { MovementKind::Left };
            row(block, times, kind, asset, amount)
        })
    }

    /// Its first `count` rows, with running balances. `found` is in chain order, and may have any other transfers of its span too.
    fn into_rows(
        self,
        definition: &Definition,
        (found, mut balances): (Vec<WholeTransfer>, HashMap<Asset, Amount>),
        times: &Times,
        count: usize,
    ) -> Result<Vec<Movement>, HoldingsError> {
        let transfers = found.into_iter().filter_map(|it| {
            let row = movement(definition, &self, times, it)?;
            Some(Movement { movement_id: text::transfer_id(it.position, it.batch_index), ..row })
        });
        let transfers = transfers.collect_vec();
        if transfers.len() != self.transfers.len() {
            let span = self.span;
            return Err(HoldingsError::Unavailable(format!("the holdings index and the transfers disagree in {span}")));
        }
        let carried = self
            .carried_movements(times)
            .take(count)
            .map(|row| Movement { movement_id: text::carried_id(&row), ..row });
        let mut all = carried.merge_by(transfers, |a, b| a.block <= b.block);
        let mut rows: Vec<Movement> = all.by_ref().take(count).collect();
        // The rest of the last transaction decides which of its rows are marked.
        let last = rows.last().filter(|row| row.tx_index.is_some()).map(|row| (row.block, row.tx_index));
        rows.extend(all.take_while(|row| Some((row.block, row.tx_index)) == last));
        carriers::name(&mut rows, definition);
        for row in &mut rows {
            let balance = balances.entry(row.asset()).or_default();
            *balance += match row.kind {
                MovementKind::In | MovementKind::Joined => row.amount,
                MovementKind::Out | MovementKind::Left => -row.amount,
                MovementKind::Internal => Amount::ZERO,
            };
            row.balance = *balance;
        }
        negative::mark(&mut rows, definition);
        rows.truncate(count);
        Ok(rows)
    }

    /// Ends the outline once it has more than `limit` transfers beyond the first block's that are skipped, or as many segments as a page
    /// may read, or a first block that fills any page. Until then, it says how many transfers are lacking.
    fn cut_or_count_lacking(&mut self, view: &State, skip: u64, limit: usize) -> Option<usize> {
        let first = self.transfers.partition_point(|it| it.block == self.span.start);
        let (mut lacking, mut segments, mut segment_end) = (first.min(skip as usize) + limit + 1, 0, 0);
        let is_enough = |same: &&[Moved]| {
            let block = same[0].block;
            if block >= segment_end {
                segments += 1;
                segment_end = view.log.segment_at(block).map_or(block, |segment| segment.span().end);
            }
            lacking = lacking.saturating_sub(same.len());
            lacking == 0 || segments == MAX_PAGE_SEGMENTS
        };
        let found = || self.transfers.chunk_by(|a, b| a.block == b.block).find(is_enough).map(|same| same[0].block);
        let Some(last) = (first > MAX_PAGE_ROWS).then_some(self.span.start).or_else(found) else {
            return Some(lacking);
        };
        self.end_at(last + 1);
        None
    }

    fn end_at(&mut self, end: Height) {
        self.span.end = end;
        self.transfers.truncate(self.transfers.partition_point(|it| it.block < end));
    }
}

fn charge(meter: Option<&Meter>, bytes: usize) -> Result<(), HoldingsError> {
    meter.map_or(Ok(()), |meter| meter.reserve(bytes)).map_err(|halt| match halt {
        Halt::TooLarge(_) => HoldingsError::Limit(format!(
            "one block has so many movements that {halt}: ask for one token or wallet, or ask a larger node"
        )),
        Halt::Busy(_) | Halt::Abandoned | Halt::Revoked => HoldingsError::Busy(halt.to_string()),
    })
}

fn is_wanted(only: Option<Asset>, asset: Asset, posting: &Posting) -> bool {
    !posting.kind.is_count() && only.is_none_or(|only| only.includes(&asset))
}

#[derive(Clone, Copy, PartialEq)]
enum Extent {
    /// Up to so many rows.
    Page(usize),
    /// It aims at [`MAX_PAGE_ROWS`], gives up to [`LONG_PAGE_ROWS`] if their blocks have more, and has no warnings.
    PartOfAll,
}

impl Holdings {
    /// Up to `limit` movements, from [`Cursor::first`] or from a page's `next`. A page may be short and not the last.
    ///
    /// The pages' warnings add up: a token is counted on the page of its first row.
    pub async fn movements(
        self: &Arc<Self>,
        as_of: &AsOf,
        cursor: &Cursor,
        limit: usize,
        memory: &Account,
    ) -> Result<Movements, HoldingsError> {
        self.page_of_movements(as_of, cursor, Extent::Page(limit), &Meter::new(memory.clone())).await
    }

    /// All from `first` on, as `render` makes them, up to [`MAX_PAGE_ROWS`] at a time.
    pub fn all_movements<T>(
        self: Arc<Self>,
        as_of: AsOf,
        first: Cursor,
        memory: Account,
        render: fn(&[Movement]) -> T,
    ) -> impl Stream<Item = Result<T, HoldingsError>> {
        let pages = stream::try_unfold(
            (self, as_of, memory, Some(first)),
            move |(service, as_of, memory, cursor)| async move {
                let Some(cursor) = cursor else { return Ok::<_, HoldingsError>(None) };
                let meter = Meter::new(memory.clone());
                let Movements { movements, next, .. } =
                    service.page_of_movements(&as_of, &cursor, Extent::PartOfAll, &meter).await?;
                drop(meter);
                let held = memory.hold(size_of_val(&movements[..]));
                let parts = (0..movements.len().max(1)).step_by(MAX_PAGE_ROWS).map(move |start| {
                    let _held = &held;
                    Ok(render(&movements[start..movements.len().min(start + MAX_PAGE_ROWS)]))
                });
                Ok(Some((stream::iter(parts), (service, as_of, memory, next.as_deref().map(str::parse).transpose()?))))
            },
        );
        pages.try_flatten()
    }

    async fn page_of_movements(
        self: &Arc<Self>,
        as_of: &AsOf,
        cursor: &Cursor,
        extent: Extent,
        meter: &Meter,
    ) -> Result<Movements, HoldingsError> {
        let (limit, most) =
            if let Extent::Page(limit) = extent { (limit, limit) } else { (MAX_PAGE_ROWS, LONG_PAGE_ROWS) };
        let (ref cursor, mut wanted) = cursor.rows_wanted(List::Movements, as_of, limit)?;
        let subject =
            cursor.subject.as_ref().ok_or_else(|| HoldingsError::Invalid("name a fund or a wallet".into()))?;
        let (asked, tokens) = futures::try_join!(self.asked(as_of, subject), self.tokens(as_of))?;
        wanted = wanted.saturating_add(most - limit);
        let mut running =
            self.running.take(cursor.to_string(), &asked).unwrap_or_else(|| Running::new(cursor.from_block));
        let rows = async {
            let mut outline =
                outline((&asked, &tokens), cursor, limit, direct::suits(&asked.definition), Some(meter.clone()))
                    .await?;
            let (end, carried) = (outline.span.end, outline.carried_rows().take(wanted).count());
            let (made, others) = (outline.transfers.len() + carried, outline.carried.len() - carried);
            charge(Some(meter), made * MOVEMENT_BYTES + others * OUTLINED_BYTES)?;
            outline.keep_first(wanted);
            Ok((self.rows(&asked, outline, &running, wanted).await?, end))
        };
        let warnings = async {
            match (subject, cursor.only) {
                _ if extent == Extent::PartOfAll || !cursor.is_first() => Ok(Warnings::default()),
                (&Subject::Wallet(wallet), None) => direct::warnings((&asked, &tokens), wallet).boxed().await,
                _ => asked.warnings_of_page(cursor).boxed().await,
            }
        };
        let ((mut rows, end), mut warnings) = futures::try_join!(rows, warnings)?;
        let labels = tokens.labels(rows.iter().map(Movement::asset));
        rows.iter_mut()
            .zip(labels)
            .for_each(|(row, label)| row.label = Label { negative: row.label.negative, ..label });

        if extent != Extent::PartOfAll {
            let (given, own) = rows[..rows.len().min(wanted - 1)].split_at(rows.len().min(cursor.skip as usize));
            let given: HashSet<Address> = given.iter().map(|row| row.token).collect();
            warnings.count_negative(own.iter().map(|row| &row.label));
            let marked = own.iter().filter(|row| row.label.marks.any() && !given.contains(&row.token));
            let mut marked: HashMap<_, _> = marked.map(|row| (row.token, row.label.marks)).collect();
            match running.marked_since(cursor.period_start) {
                Some(earlier) => marked.retain(|token, _| !earlier.contains(token)),
                None => marked = unmoved(&asked, &tokens, cursor, marked, meter).boxed().await?,
            }
            marked.into_values().for_each(|marks| warnings.count_token(marks));
        }
        let next_block = rows.get(wanted - 1).map_or(end, |row| row.block);
        running.pass(&rows[..rows.partition_point(|row| row.block < next_block)]);
        let (movements, next) = cursor.page(rows, wanted, end, |row| row.block);
        if let Some(next) = &next {
            self.running.put(next.clone(), &asked, running);
        }
        Ok(Movements { movements, next, warnings })
    }

    async fn rows(
        &self,
        asked: &Asked,
        outline: Outline,
        running: &Running,
        count: usize,
    ) -> Result<Vec<Movement>, HoldingsError> {
        let picking = Picking { store: &*self.store, view: &asked.as_of.view };
        let ((found, mut times), of_carried, opening) = futures::try_join!(
            picking.run(&self.remote, &outline.tokens, outline.clues()),
            times::of(&*self.store, picking.view, outline.carried_blocks().take(count).collect()),
            running.opening((asked, &outline.tokens), outline.assets(count)),
        )?;
        times.extend(of_carried);
        let mut rows = outline.into_rows(&asked.definition, (found, opening), &times, count)?;
        negative::mark_hidden(&mut rows, asked).boxed().await?;
        Ok(rows)
    }
}

/// It may end before the bound although it has fewer than `limit` transfers.
async fn outline(
    (asked, tokens): (&Asked, &Tokens),
    cursor: &Cursor,
    limit: usize,
    is_placed: bool,
    meter: Option<Meter>,
) -> Result<Outline, HoldingsError> {
    let (start, only, (transfers, carried)) = (cursor.from_block, cursor.only, Default::default());
    let mut outline =
        Outline { tokens: tokens.clone(), span: Span::new(start, start), only, transfers, carried, meter };
    let (mut legs, mut lacking) = (Legs::new(asked, tokens, start, (only, Kinds::TRANSFERS)), Some(limit + 1));
    let is_wanted = move |asset, it: &Posting| it.kind.is_transfer() && is_wanted(only, asset, it);
    while let Some(count) = lacking {
        if is_placed {
            let charged = (outline.meter.clone(), outline.transfers.len());
            let read = |order, pace: Pace| direct::first_transfers((asked, tokens, only), order, pace.legs, charged);
            let Some(more) = legs.next_by(count, is_wanted, read).boxed().await? else { break };
            outline.transfers.extend(more);
        } else {
            let Some(excerpts) = legs.next(count, is_wanted).boxed().await? else { break };
            outline = merging(excerpts, move |excerpts| outline.add(excerpts, |it| it.kind.is_transfer())).await?;
        }
        outline.span.end = legs.end;
        lacking = outline.cut_or_count_lacking(&asked.as_of.view, cursor.skip, limit);
    }
    with_carried(asked, outline, limit).boxed().await
}

/// Adds what wallets bring and take, and ends the outline sooner once that has more than `limit` rows.
async fn with_carried(asked: &Asked, mut outline: Outline, limit: usize) -> Result<Outline, HoldingsError> {
    let edges =
        asked.definition.edges().filter(|&edge| outline.span.contains(edge)).sorted_unstable().dedup().collect_vec();
    let (mut rest, mut count) = (&edges[..], FIRST_EDGES);
    while let Some(&first) = rest.first() {
        if outline.carried_rows().nth(limit).is_some() {
            outline.end_at(first);
            break;
        }
        let some = rest.split_off(..count.min(rest.len())).expect("it has so many");
        let span = Span::new(first, some[some.len() - 1] + 1);
        count *= 2;
        let mut asked = carriers::asked(asked, span).await?;
        let only = outline.only.map(|only| vec![only.token]);
        only.iter().for_each(|only| asked.shards.retain(|shard| shard.has(&only[0])));
        let mut parts = asked.by_shard(move |asked, shard| {
            let mut below = asked.below(shard, first).narrowed_to(only.clone());
            below.focus.kinds = Kinds::CARRIED;
            async move { asked.gather_through(below, Detail::Legs).await }
        });
        while let Some(excerpts) = parts.try_next().await? {
            let is_new = move |it: &Posting| !it.kind.is_transfer() && span.contains(it.effective);
            outline = merging(excerpts, move |excerpts| outline.add(excerpts, is_new)).await?;
        }
    }
    Ok(outline)
}

/// Those of `marked` that have no row from the start of the cursor's period up to the block that its page starts in.
async fn unmoved(
    asked: &Asked,
    tokens: &Tokens,
    cursor: &Cursor,
    mut marked: HashMap<Address, Marks>,
    meter: &Meter,
) -> Result<HashMap<Address, Marks>, HoldingsError> {
    let earlier = Span::new(cursor.period_start.min(cursor.from_block), cursor.from_block);
    if earlier.is_empty() {
        return Ok(marked);
    }
    let mut carried = HashMap::<(Asset, Kind), Amount>::default();
    let then = asked.at(earlier.last());
    for (shard, some) in asked.shards_of(&marked.keys().copied().sorted_unstable().collect_vec()) {
        let mut below = then.below(shard, earlier.start).narrowed_to(Some(some));
        below.focus.kinds = Kinds::AMOUNTS;
        let excerpts = then.gather_through(below, Detail::Sums).await?;
        let tokens = tokens.clone();
        let sifting = merging(excerpts, move |excerpts| {
            let merged = tokens.merge(excerpts, |asset, rule, postings| {
                for posting in postings.iter().filter(|it| !it.kind.is_count() && earlier.contains(it.effective)) {
                    if posting.kind.is_transfer() && posting.count != 0 {
                        marked.remove(&asset.token);
                    } else if !posting.kind.is_transfer() && marked.contains_key(&asset.token) {
                        *carried.entry((asset, posting.kind)).or_default() += posting.size_under(rule);
                    }
                }
            });
            merged.map(|()| (marked, carried))
        });
        (marked, carried) = sifting.await?;
    }
    let are_zero = carried.into_iter().map(|((asset, _), sum)| (asset.token, sum.is_zero()));
    for (token, is_zero) in are_zero.into_grouping_map().min() {
        // The rows of several blocks may add up to nothing.
        let has_row = async || {
            let mut first = cursor.clone();
            (first.only, first.from_block) = (Some(token.into()), earlier.start);
            while first.from_block < earlier.end {
                let outline = outline((asked, tokens), &first, 1, false, Some(meter.clone())).await?;
                if outline.carried_blocks().any(|block| block < earlier.end) {
                    return Ok(true);
                }
                first.from_block = outline.span.end;
            }
            Ok::<_, HoldingsError>(false)
        };
        if marked.contains_key(&token) && (!is_zero || has_row().await?) {
            marked.remove(&token);
        }
    }
    Ok(marked)
}

/// `None` for a transfer that only shares its block and amount with one of the outline's.
fn movement(definition: &Definition, outline: &Outline, times: &Times, transfer: WholeTransfer) -> Option<Movement> {
    let WholeTransfer { position, tx_hash, token, form, sender, recipient, amount, item, .. } = transfer;
    let rule = outline.tokens.rule(&token);
    let (id, amount) = match item {
        Some(id) => (Some(TokenId(id)), amount.into()),
        None if rule.counts_items(form) || rule.listed == TokenRule::NonFungible => {
            (Some(TokenId(amount)), Amount::ONE)
        }
        None => (None, amount.into()),
    };
    let asset = Asset { token, token_id: id.filter(|_| rule.counts_items(form)) };
    if !rule.reads(form) || outline.only.is_some_and(|only| !only.includes(&asset)) {
        return None;
    }
    let Position { block, tx_index, event_index } = position;
    let kind = match (definition.owns(sender, block), definition.owns(recipient, block)) {
        (true, true) => MovementKind::Internal,
        (true, false) => MovementKind::Out,
        (false, true) => MovementKind::In,
        (false, false) => return None,
    };
    let (tx_index, event_index, tx_hash) = (Some(tx_index), Some(event_index), Some(tx_hash));
    let (sender, recipient) = (Some(sender), Some(recipient));
    let (row, moved_id) = (row(block, times, kind, asset, amount), id.filter(|_| asset.token_id.is_none()));
    Some(Movement { tx_index, event_index, tx_hash, sender, recipient, moved_id, ..row })
}

fn row(block: Height, times: &Times, kind: MovementKind, Asset { token, token_id }: Asset, amount: Amount) -> Movement {
    Movement {
        movement_id: String::new(),
        block,
        time: times[&block],
        tx_index: None,
        event_index: None,
        tx_hash: None,
        kind,
        token,
        sender: None,
        recipient: None,
        amount,
        token_id,
        moved_id: None,
        balance: Amount::ZERO,
        label: Label::default(),
        carriers: None,
    }
}
