//! What legs mean to a definition. Pure CPU.
//!
//! A leg counts while its wallet is owned. It is part of what the wallet brings whenever that joins later, and of what it
//! takes whenever it leaves. An event that names wallets counts once, from the first block at which any of them is owned.

use super::drafts::Drafts;
use super::memory::Charge;
use super::repeats::{Internal, Lots, Naming, Sides};
use super::threads::share;
use super::{Terms, Window};
use crate::definition::{Definition, end_of};
use crate::order::{Detail, Extent, Kinds};
use crate::overdrafts::{self, Changes, Kept, Listed, Seen, Tally, rule_of};
use crate::posting::{Kind, Posting};
use crate::section::{self, Excerpt, Malformed};
use crate::{Amount, HoldingsError};
use accounts::{Family, Leg, Role, TokenRange, Total, Visitor};
use bytes::Bytes;
use corvid::{Address, Asset, Height, Position, U256, token::Form};
use foldhash::HashMap;
use itertools::Itertools;
use ledger::{Ownership, TokenRule};
use std::sync::Arc;

/// A byte of stored legs is about as much work as so many of a section.
pub const GROWTH: usize = 4;

/// A watched window with no more is kept, so that wallets which may be below zero are judged with no second read.
const KEPT_BYTES: usize = 1 << 20;

/// A question holds no more of one wallet's dips in a window, since its answer may be about few of them.
const WALLET_DIPS: usize = 1 << 14;

/// One wallet's stakes, and the place of one of its slices.
type Task<'a> = (&'a [Ownership], usize);

/// `earlier` with the postings of the window. Unless every leg is wanted, no token is in two of the excerpts.
pub fn add(
    definition: &Definition,
    window: &Window,
    (terms, charge): (&Terms, &Charge),
    most_threads: usize,
    mut earlier: Vec<Excerpt>,
) -> Result<Vec<Excerpt>, HoldingsError> {
    let tasks = tasks(definition, window, terms);
    let bytes: usize = tasks.iter().map(|&(_, nth)| window.slices[nth].2.bytes()).sum();
    let most_threads = (bytes / terms.room.bytes_per_thread).clamp(1, most_threads);
    let (threads, has_several) =
        (most_threads.min(tasks.len().max(1)), !tasks.iter().map(|it| it.0[0].wallet).all_equal());
    if let Some(watch) = terms.focus.watch_of(definition, terms.extent.family) {
        watch.note_seen(definition, &[Arc::new(seen(&tasks, window, &watch.listed, threads)?)]);
    }
    let internal = if has_several { internal(&tasks, window, terms, threads)? } else { Internal::default() };
    let drafted = share(threads, tasks.iter(), |tasks| {
        let (drafts, named) =
            (Drafts::new(terms.extent, terms.room.drafts, charge), has_several.then(|| Lots::new(threads)));
        let mut drafting =
            Drafting { terms, internal: &internal, stakes: &[], drafts, carried: HashMap::default(), named };
        for &(stakes, nth) in tasks {
            drafting.turn_to(stakes);
            window.visit(nth, &mut drafting)?;
            if drafting.drafts.is_stopped {
                break;
            }
        }
        drafting.turn_to(&[]);
        Ok::<_, HoldingsError>((drafting.drafts, drafting.named))
    });
    let (mut drafts, named): (Vec<_>, Vec<_>) = drafted.into_iter().try_collect()?;
    if let Some(named) = named.into_iter().collect::<Option<Vec<_>>>() {
        Lots::each_event(&named, &mut drafts, |drafts, &Naming { position, effective, token, form }| {
            drafts.push(token, None, Posting::one_event(terms.counted(), form, position.block, effective));
        });
    }

    let finish = |all: &mut dyn Iterator<Item = Drafts<'_>>| all.flat_map(Drafts::finish).collect_vec();
    let sections = share(threads, drafts.into_iter(), finish).into_iter().flatten();
    charge.check()?;
    let known = earlier.len();
    earlier.extend(sections.map(|section| Excerpt { section, sources: terms.extent.span }));
    if terms.extent.detail == Detail::Legs || earlier.len() <= known.max(1) {
        return Ok(earlier);
    }
    Ok(combined(&earlier, terms.extent, most_threads)?)
}

fn tasks<'a>(definition: &'a Definition, window: &Window, terms: &Terms) -> Vec<Task<'a>> {
    let mut tasks = Vec::new();
    for all in definition.stakes.chunk_by(|a, b| a.wallet == b.wallet) {
        let rest = &all[all.iter().take_while(|it| !terms.concerns(it)).count()..];
        let stakes = &rest[..rest.iter().take_while(|it| terms.concerns(it)).count()];
        let Some(&Ownership { wallet, .. }) = stakes.first() else { continue };
        let first = window.slices.partition_point(|it| it.0 < wallet);
        tasks.extend(
            (first..window.slices.len()).take_while(|&nth| window.slices[nth].0 == wallet).map(|nth| (stakes, nth)),
        );
    }
    tasks
}

fn seen(tasks: &[Task<'_>], window: &Window, listed: &Listed, threads: usize) -> Result<Seen, HoldingsError> {
    let span = window.want.span;
    let is_wanted =
        |asset: &Asset, tally| tally != Tally::Transfers || rule_of(listed, &asset.token) == TokenRule::NonFungible;
    let found = share(threads, tasks.chunk_by(|a, b| a.0[0].wallet == b.0[0].wallet), |wallets| {
        let (mut changes, mut dips, mut summed, mut crowded) = (Changes::default(), Vec::new(), Vec::new(), Vec::new());
        for own in wallets {
            let visit = |changes: &mut Changes| own.iter().try_for_each(|&(_, nth)| window.visit(nth, changes));
            let (wallet, has_blocks) = (own[0].0[0].wallet, changes.read((span.start, true), visit)?);
            summed.extend((!has_blocks).then_some(wallet));
            crowded
                .extend((!overdrafts::find(wallet, &changes, (is_wanted, WALLET_DIPS), &mut dips)).then_some(wallet));
        }
        Ok::<_, HoldingsError>((dips, summed, crowded))
    });
    let (dips, summed, crowded): (Vec<_>, Vec<_>, Vec<_>) = found.into_iter().try_collect()?;
    let longest = window.contracts.iter().max_by_key(|it| it.len()).filter(|_| window.bytes <= KEPT_BYTES);
    let kept = longest.map(|contracts| Kept {
        slices: tasks.iter().map(|&(stakes, nth)| (stakes[0].wallet, window.slices[nth].2.clone())).collect(),
        want: window.want.clone(),
        contracts: contracts.clone(),
    });
    Ok(Seen {
        span,
        dips: dips.into_iter().kmerge().collect(),
        summed: summed.concat(),
        crowded: crowded.concat(),
        kept,
    })
}

/// None, unless internal transfers are told from others.
fn internal(tasks: &[Task<'_>], window: &Window, terms: &Terms, threads: usize) -> Result<Internal, HoldingsError> {
    if terms.extent.detail == Detail::Net || !terms.focus.kinds.transfers || terms.extent.family != Family::Balances {
        return Ok(Internal::default());
    }
    let sides = share(threads, tasks.iter(), |tasks| {
        let mut noting = Noting { stakes: &[], sides: Sides::new(threads) };
        for &(stakes, nth) in tasks {
            noting.stakes = stakes;
            window.visit(nth, &mut noting)?;
        }
        Ok::<_, HoldingsError>(noting.sides)
    });
    Ok(Internal::among(&sides.into_iter().collect::<Result<Vec<_>, _>>()?))
}

/// An excerpt for each of some ranges of tokens.
fn combined(excerpts: &[Excerpt], extent: Extent, threads: usize) -> Result<Vec<Excerpt>, Malformed> {
    let of_range = |range| {
        let cut = |it: &Excerpt| Ok(Excerpt { section: section::cut(it.section.clone(), range)?, sources: it.sources });
        extent.detail.combine(&excerpts.iter().map(cut).collect::<Result<Vec<_>, _>>()?, extent.span)
    };
    let ranges = TokenRange::split(if threads > 1 { 2 * threads } else { 1 });
    let sections = share(threads, ranges.into_iter(), |ranges| ranges.map(of_range).collect_vec());
    let sections = sections.into_iter().flatten().filter_ok(|section: &Bytes| !section.is_empty());
    sections.map_ok(|section| Excerpt { section, sources: extent.span }).collect()
}

impl Window {
    /// Ends it with the block in which it has so many legs.
    pub fn shorten(&mut self, legs: usize) -> Result<(), HoldingsError> {
        struct Blocks(Vec<Height>);
        impl Visitor for Blocks {
            fn leg(&mut self, leg: &Leg) {
                self.0.push(leg.position.block);
            }

            fn total(&mut self, _: &Total) {}
        }
        let mut blocks = Blocks(Vec::new());
        for nth in 0..self.slices.len() {
            self.visit(nth, &mut blocks)?;
            if blocks.0.len() > legs {
                self.want.span.end = *blocks.0.select_nth_unstable(legs).1 + 1;
                blocks.0.truncate(legs);
            }
        }
        Ok(())
    }

    fn visit(&self, nth: usize, visitor: &mut impl Visitor) -> Result<(), HoldingsError> {
        let (_, dictionary, slice) = &self.slices[nth];
        let visited = slice.visit(&self.want, &self.contracts[*dictionary as usize], visitor);
        visited.map_err(|error| HoldingsError::Unavailable(error.to_string()))
    }
}

/// The place of the first of a wallet's stakes that has not ended by `block`.
#[inline]
fn next_at(stakes: &[Ownership], block: Height) -> usize {
    stakes.partition_point(|stake| end_of(stake) <= block)
}

/// A first pass, which looks for [`Internal`] transfers.
struct Noting<'a> {
    stakes: &'a [Ownership],
    sides: Sides,
}

impl Visitor for Noting<'_> {
    #[inline]
    fn leg(&mut self, &Leg { position, role, .. }: &Leg) {
        let next = || self.stakes.get(next_at(self.stakes, position.block));
        if matches!(role, Role::Received | Role::Sent) && next().is_some_and(|it| it.from_block <= position.block) {
            self.sides.add(position, role);
        }
    }

    fn total(&mut self, _: &Total) {}
}

/// A token, its item, and the form of its events.
type Measured = (Address, Option<U256>, Form);

/// The pass that makes the postings.
struct Drafting<'a> {
    terms: &'a Terms,
    internal: &'a Internal,
    /// Those of the wallet that is being visited. Their *edges* are their starts and ends, which are numbered in order.
    stakes: &'a [Ownership],
    drafts: Drafts<'a>,
    /// The sums of the wallet's legs, by the first wanted edge that comes after them.
    carried: HashMap<(Measured, usize), Posting>,
    /// The events that may name other wallets too. `None` if there is only one.
    named: Option<Lots<Naming>>,
}

impl<'a> Drafting<'a> {
    fn turn_to(&mut self, stakes: &'a [Ownership]) {
        if !std::ptr::eq(stakes, self.stakes) {
            self.draft_carried();
            self.stakes = stakes;
        }
    }

    /// A total has no position, and stands at the span's first block.
    #[inline]
    fn take(&mut self, total: &Total, position: Option<Position>) {
        let (&Total { token, item, form, role, amount, count }, extent) = (total, &self.terms.extent);
        let source = position.map_or(extent.span.start, |it| it.block);
        let posting = Posting { kind: Kind::In, form, source, effective: source, amount, count };
        if role == Role::Named {
            return self.count(token, position, posting);
        }
        // All that a wallet has brought and taken within the span cancels out of a net balance.
        let block = if extent.detail == Detail::Net { extent.span.last() } else { source };
        let next = next_at(self.stakes, block);
        let is_owned = self.stakes.get(next).is_some_and(|stake| stake.from_block <= block);
        let change = if role == Role::Sent { Posting { amount: -amount, count: -count, ..posting } } else { posting };
        let is_internal = || position.is_some_and(|it| self.internal.has(it));
        let own = match (role, extent.detail) {
            _ if !is_owned || !self.terms.focus.kinds.transfers => None,
            (_, Detail::Net) => (role != Role::ToSelf).then_some(change),
            (Role::Received, _) => (!is_internal()).then_some(posting),
            (Role::Sent, _) if !is_internal() => Some(Posting { kind: Kind::Out, ..posting }),
            _ => Some(Posting { kind: Kind::Internal, ..posting }),
        };
        own.inspect(|&own| self.drafts.push(token, item, own));
        let edge = 2 * next + usize::from(is_owned);
        // A net balance may be put together from several spans, so it needs what an earlier one brings to a later one.
        let Kinds { transfers, carried, .. } = self.terms.focus.kinds;
        let is_carried = carried || (transfers && extent.detail == Detail::Net);
        if role == Role::ToSelf || !is_carried || self.edge(edge).is_none() {
            return;
        }
        self.carried.entry(((token, item, form), edge)).and_modify(|sum| sum.add(&change)).or_insert(change);
        if self.carried.len() >= self.terms.room.drafts / 2 {
            self.draft_carried();
        }
    }

    fn count(&mut self, token: Address, position: Option<Position>, posting: Posting) {
        let next = self.stakes.get(next_at(self.stakes, posting.source));
        let Some(stake) = next.filter(|_| self.terms.focus.kinds.counts) else { return };
        let (kind, effective) = (self.terms.counted(), posting.source.max(stake.from_block));
        match self.named.as_mut().zip(position) {
            Some((named, position)) => named.add(Naming { position, effective, token, form: posting.form }),
            None => self.drafts.push(token, None, Posting { kind, effective, amount: Amount::ZERO, ..posting }),
        }
    }

    /// What happens at an edge, and its block, if that is wanted.
    #[inline]
    fn edge(&self, nth: usize) -> Option<(Kind, Height)> {
        let stake = self.stakes.get(nth / 2)?;
        let (kind, block) =
            if nth.is_multiple_of(2) { (Kind::Joined, stake.from_block) } else { (Kind::Left, end_of(stake)) };
        (block <= self.terms.focus.until && block != Height::MAX).then_some((kind, block))
    }

    /// How many edges come before `block`, which is above 0.
    #[inline]
    fn edges_before(&self, block: Height) -> usize {
        let next = next_at(self.stakes, block - 1);
        2 * next + usize::from(self.stakes.get(next).is_some_and(|stake| stake.from_block < block))
    }

    /// A posting of each kind for each asset and [stretch of blocks](Terms::stretch_end), however many legs and edges it has.
    fn draft_carried(&mut self) {
        if self.carried.is_empty() {
            return;
        }
        let carried = std::mem::take(&mut self.carried).into_iter().sorted_unstable_by_key(|it| it.0).collect_vec();
        for same in carried.chunk_by(|a, b| a.0.0 == b.0.0) {
            let ((((token, item, _), mut edge), mut sum), mut rest) = (same[0], same[1..].iter().peekable());
            while let Some((_, block)) = self.edge(edge).filter(|_| !self.drafts.is_stopped) {
                // The wallet has the same balance at each of these edges.
                let end =
                    self.edges_before(self.terms.stretch_end(block)).min(rest.peek().map_or(usize::MAX, |it| it.0.1));
                for first in (edge..end).take(2).filter(|_| !sum.amount.is_zero() || sum.count != 0) {
                    let ((kind, effective), times) =
                        (self.edge(first).expect("it is wanted"), (end - first).div_ceil(2));
                    let (amount, count) = (sum.amount.times(times as u32), sum.count * times as i64);
                    self.drafts.push(token, item, Posting { kind, effective, amount, count, ..sum });
                }
                edge = end;
                rest.next_if(|it| it.0.1 == edge).inspect(|more| sum.add(&more.1));
            }
        }
    }
}

impl Visitor for Drafting<'_> {
    #[inline]
    fn leg(&mut self, &Leg { position, token, item, form, role, amount }: &Leg) {
        self.take(&Total { token, item, form, role, amount: amount.into(), count: 1 }, Some(position));
    }

    #[inline]
    fn total(&mut self, total: &Total) {
        self.take(total, None);
    }
}
