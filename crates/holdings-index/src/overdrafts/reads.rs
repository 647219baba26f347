//! Reads some wallets' changes from the index by account, in parts that fit the memory.

use super::Seen;
use super::changes::Changes;
use crate::HoldingsError;
use crate::direct::GROWTH;
use accounts::format::Slice;
use accounts::token_range::finest_of;
use accounts::{Detail, Family, Found, ReadError, TokenRange, Want, quota};
use corvid::{Address, Asset, Span};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use ledger::{Contracts, View};
use std::sync::Arc;

const PART_BYTES: u64 = 16 << 20;

/// With more tokens, their whole range is read.
const MOST_NAMED_TOKENS: usize = 4096;

#[derive(Clone, Copy)]
pub struct Index<'a> {
    pub accounts: &'a accounts::Reader,
    pub view: &'a View,
    pub is_for_job: bool,
    /// What these have is not read again.
    pub seen: &'a [Arc<Seen>],
}

/// The legs that a direct sum has read.
pub struct Kept {
    /// In order.
    pub slices: Vec<(Address, Slice)>,
    pub want: Want,
    pub contracts: Contracts,
}

impl Kept {
    /// Whether it has the first blocks of `want`, and no others.
    fn begins(&self, want: &Want) -> bool {
        let Want { span, detail, tokens, only, .. } = &self.want;
        let is_legs = |detail: &Detail| matches!(detail, Detail::Legs { .. });
        (span.start == want.span.start
            && (span.start + 1..=want.span.end).contains(&span.end)
            && is_legs(detail) >= is_legs(&want.detail))
            && (tokens.first <= want.tokens.first && want.tokens.last <= tokens.last)
            && (tokens.has_items >= want.tokens.has_items && (only.is_none() || *only == want.only))
    }

    fn read(&self, wallets: &[Address], want: &Want) -> Read {
        let of = |(place, wallet): (u32, &Address)| {
            let rest = self.slices[self.slices.partition_point(|it| it.0 < *wallet)..].iter();
            rest.take_while(|it| it.0 == *wallet).map(|it| (place, it.1.clone())).collect_vec()
        };
        let (slices, want) = ((0..).zip(wallets).flat_map(of).collect(), Want { span: self.want.span, ..want.clone() });
        Read { wallets: wallets.to_vec(), found: Found { slices, want, contracts: self.contracts.clone() } }
    }
}

/// That in which the blocks of one wallet's token come.
#[derive(Clone, Copy)]
pub enum Order {
    Forward,
    Backward,
}

/// A part. Its slices are in the order of their wallets' places.
pub struct Read {
    wallets: Vec<Address>,
    found: Found,
}

/// It has at least some assets, of which there must be one.
pub fn want_of(assets: impl Iterator<Item = Asset> + Clone, span: Span, detail: Detail) -> Want {
    let has_items = assets.clone().any(|it| it.token_id.is_some());
    let only = assets.map(|it| it.token).dedup().sorted_unstable().dedup().collect_vec();
    let tokens = TokenRange { first: finest_of(&only[0]), last: finest_of(&only[only.len() - 1]), has_items };
    Want { span, detail, tokens, only: (only.len() <= MOST_NAMED_TOKENS).then_some(only), only_names: false }
}

impl<'a> Index<'a> {
    pub fn read(self, wallets: Vec<Address>, want: Want, order: Order) -> BoxStream<'a, Result<Read, HoldingsError>> {
        if want.span.is_empty() {
            return stream::empty().boxed();
        } else if let (Order::Forward, Some(kept)) = (order, self.kept(&want)) {
            let rest = Want { span: Span::new(kept.want.span.end, want.span.end), ..want.clone() };
            return stream::iter([Ok(kept.read(&wallets, &want))]).chain(self.read(wallets, rest, order)).boxed();
        }
        let read = async move {
            let (Self { accounts, view, .. }, asked) = (self, want.clone());
            let is_least = wallets.len() == 1 && want.tokens.first == want.tokens.last && want.span.len() <= 1;
            let quota = quota::up_to(if is_least { u64::MAX } else { PART_BYTES });
            let found = match self.is_for_job {
                true => accounts.read_in_background(view, Family::Balances, &wallets, asked, &quota).await,
                false => accounts.read_within(view, Family::Balances, &wallets, asked, &quota).await,
            };
            match found {
                Ok(mut found) => {
                    found.slices.sort_by_key(|it| it.0);
                    stream::iter([Ok(Read { wallets, found })]).boxed()
                }
                Err(ReadError::TooLarge(bytes)) if !is_least => {
                    let parts = divided(wallets, want, (bytes / PART_BYTES + 1).max(2), order);
                    stream::iter(parts).flat_map(move |(wallets, want)| self.read(wallets, want, order)).boxed()
                }
                Err(error) => stream::iter([Err(error.into())]).boxed(),
            }
        };
        read.boxed().flatten_stream().boxed()
    }

    fn kept(self, want: &Want) -> Option<&'a Kept> {
        self.seen.iter().flat_map(|it| &it.kept).find(|it| it.begins(want))
    }

    /// Runs `work`, which goes through so many bytes of stored legs.
    pub async fn compute<T: Send + 'static>(self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self.is_for_job {
            true => store::blocking(work).await,
            false => crate::cpu::compute(bytes * GROWTH, TokenRange::ALL, work).await,
        }
    }
}

/// At least two parts, and about `count`. Blocks are cut last, since a busy wallet's saved sums spare most in a long span.
fn divided(wallets: Vec<Address>, want: Want, count: u64, order: Order) -> Vec<(Vec<Address>, Want)> {
    let Want { span, tokens, .. } = want;
    if wallets.len() > 1 {
        let parts = wallets.chunks(wallets.len().div_ceil(count as usize));
        return parts.map(|some| (some.to_vec(), want.clone())).collect();
    }
    let wants = if tokens.first < tokens.last {
        let ranges = (tokens.first..=tokens.last).collect_vec();
        let of = |some: &[u8]| TokenRange { first: some[0], last: some[some.len() - 1], ..tokens };
        let ranges = ranges.chunks((ranges.len() / count as usize).max(1)).map(of);
        let has_any = |range: &TokenRange| want.only.as_ref().is_none_or(|only| only.iter().any(|it| range.has(it)));
        ranges.filter(has_any).map(|tokens| Want { tokens, ..want.clone() }).collect_vec()
    } else {
        let width = span.len().div_ceil(count);
        let spans = span.heights().step_by(width as usize).map(|start| Span::new(start, span.end.min(start + width)));
        let mut wants = spans.map(|span| Want { span, ..want.clone() }).collect_vec();
        if let Order::Backward = order {
            wants.reverse();
        }
        wants
    };
    wants.into_iter().map(|want| (wallets.clone(), want)).collect()
}

impl Read {
    pub fn bytes(&self) -> usize {
        self.found.slices.iter().map(|it| it.1.bytes()).sum()
    }

    /// Gives the changes of each wallet that has a slice. See [`Changes::read`] for `with_blocks`. Pure CPU.
    pub fn each_wallet(&self, with_blocks: bool, mut each: impl FnMut(Address, &Changes)) -> Result<(), ReadError> {
        let (Found { slices, want, contracts }, mut changes) = (&self.found, Changes::default());
        for own in slices.chunk_by(|a, b| a.0 == b.0) {
            let visit = |changes: &mut Changes| own.iter().try_for_each(|it| it.1.visit(want, contracts, changes));
            changes.read((want.span.start, with_blocks), visit)?;
            each(self.wallets[own[0].0 as usize], &changes);
        }
        Ok(())
    }
}
