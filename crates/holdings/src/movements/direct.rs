//! The transfers, opening balances and warnings of a few wallets, straight from their legs.
//!
//! Unlike a posting, a leg has its event's position, so its row takes fewer reads.

use super::{Clue, Moved, OUTLINED_BYTES, charge};
use crate::parts::Asked;
use crate::tokens::Tokens;
use crate::{Amount, HoldingsError, Warnings};
use accounts::{Detail, Family, Found, Leg, Role, TokenRange, Total, Visitor, Want};
use admission::Meter;
use corvid::{Address, Asset, Height, Span, TokenId, U256, token::Form};
use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use holdings_index::cpu::compute;
use holdings_index::definition::{Definition, end_of};
use holdings_index::gather::Order;
use holdings_index::posting::{Kind, Posting};
use itertools::Itertools;
use segment::{Known, Placed};
use std::cell::{Cell, RefCell};

/// A fund with more has stored sums, which cost less than its wallets' legs.
const MOST_STAKES: usize = 16;

/// A byte of stored legs is about as much work as so many of a section.
const GROWTH: usize = 2;

const FEW_TOKENS: usize = 512;

/// The counts whose contracts are looked up together.
const COUNTS_AT_ONCE: usize = 4096;

pub(super) fn suits(definition: &Definition) -> bool {
    definition.stakes.len() <= MOST_STAKES
}

/// Those that are owned at some block of `span`.
fn wallets(definition: &Definition, span: Span) -> Vec<Address> {
    let stakes = definition.stakes.iter().filter(|it| it.from_block < span.end && span.start < end_of(it));
    stakes.map(|stake| stake.wallet).dedup().collect()
}

async fn read(asked: &Asked, family: Family, wallets: &[Address], want: Want) -> Result<(Found, usize), HoldingsError> {
    let found = asked.service.gatherer.accounts.read(&asked.as_of.view, family, wallets, want).await?;
    let bytes = found.slices.iter().map(|(_, slice)| slice.bytes() * GROWTH).sum();
    Ok((found, bytes))
}

/// Gives each wallet's place with each of its legs or totals.
fn visit(found: &Found, leg: impl FnMut(usize, &Leg), total: impl FnMut(&Total)) -> Result<(), HoldingsError> {
    struct Both<L, T>(usize, L, T);
    impl<L: FnMut(usize, &Leg), T: FnMut(&Total)> Visitor for Both<L, T> {
        #[inline(always)]
        fn leg(&mut self, leg: &Leg) {
            self.1(self.0, leg);
        }

        #[inline(always)]
        fn total(&mut self, total: &Total) {
            self.2(total);
        }
    }
    let mut both = Both(0, leg, total);
    for (nth, slice) in &found.slices {
        both.0 = *nth as usize;
        slice.visit(&found.want, &found.contracts, &mut both).map_err(accounts::ReadError::from)?;
    }
    Ok(())
}

/// Gives a single leg as a total too.
fn visit_totals(found: &Found, take: impl Fn(&Total)) -> Result<(), HoldingsError> {
    let leg = |_, &Leg { token, item, form, role, amount, .. }: &Leg| {
        take(&Total { token, item, form, role, amount: amount.into(), count: 1 });
    };
    visit(found, leg, &take)
}

/// The balance that a leg enters, if any.
#[inline(always)]
fn asset_of(tokens: &Tokens, token: Address, item: Option<U256>, form: Form, role: Role) -> Option<Asset> {
    let counts = |rule: crate::tokens::Rule| if item.is_some() { rule.counts_items(form) } else { rule.counts(form) };
    (role != Role::Named && counts(tokens.rule(&token))).then_some(Asset { token, token_id: item.map(TokenId) })
}

/// The first blocks of the order's span, which have about so many `legs`, with the number of their transfers and those in
/// chain order. `meter` already has so many `rows`.
pub(super) async fn first_transfers(
    (asked, tokens, only): (&Asked, &Tokens, Option<Asset>),
    order: Order,
    legs: u64,
    (meter, rows): (Option<Meter>, usize),
) -> Result<(Span, u64, Vec<Moved>), HoldingsError> {
    let (span, detail) = (order.span, Detail::Legs { at_least: legs });
    let (wallets, definition, tokens) = (wallets(&asked.definition, span), asked.definition.clone(), tokens.clone());
    let want = Want { span, detail, tokens: order.shard, only: order.focus.only, only_names: false };
    let (mut found, bytes) = read(asked, Family::Balances, &wallets, want).await?;
    let list = move || {
        let wanted = |nth: usize, &Leg { position, token, item, form, role, .. }: &Leg| {
            let asset = asset_of(&tokens, token, item, form, role)?;
            (only.is_none_or(|only| only.includes(&asset)) && definition.owns(wallets[nth], position.block))
                .then_some(asset)
        };
        let mut blocks = Vec::new();
        visit(&found, |nth, leg| blocks.extend(wanted(nth, leg).map(|_| leg.position.block)), |_| ())?;
        if blocks.len() > legs as usize {
            found.want.span.end = *blocks.select_nth_unstable(legs as usize).1 + 1;
        }
        let count = blocks.into_iter().filter(|&block| block < found.want.span.end).count();
        charge(meter.as_ref(), (rows + count) * OUTLINED_BYTES)?;
        let mut all = Vec::with_capacity(count);
        visit(&found, |nth, leg| all.extend(wanted(nth, leg).map(|asset| (nth, *leg, asset))), |_| ())?;
        let transfers = transfers(&all, &wallets);
        Ok((found.want.span, transfers.len() as u64, transfers))
    };
    compute(bytes, TokenRange::ALL, list).await
}

/// An event that has both of its sides among the legs gives its rows once.
fn transfers(legs: &[(usize, Leg, Asset)], wallets: &[Address]) -> Vec<Moved> {
    let mut order = Vec::from_iter(legs.iter().enumerate().map(|(nth, (_, leg, _))| (leg.position, nth)));
    order.sort_unstable();
    let mut transfers = Vec::with_capacity(legs.len());
    for event in order.chunk_by(|a, b| a.0 == b.0) {
        let event = || event.iter().map(|&(_, nth)| &legs[nth]);
        let party = |other| event().find(|(_, leg, _)| leg.role != other).map(|&(nth, ..)| wallets[nth]);
        let parties = [party(Role::Received), party(Role::Sent)];
        let one_side = event().filter(|(_, leg, _)| leg.role != Role::Received || parties[0].is_none());
        transfers.extend(one_side.map(|&(_, Leg { position, token, form, amount, .. }, asset)| {
            let known = (form == Form::Transfer).then_some(Known { token, amount, parties });
            Moved { block: position.block, asset, clue: Clue::Placed(Placed { position, known }) }
        }));
    }
    transfers
}

/// The balances of `assets` before block `end`, which is above 0.
pub(super) async fn balances(
    (asked, tokens): (&Asked, &Tokens),
    assets: Vec<Asset>,
    end: Height,
) -> Result<Vec<(Asset, Amount)>, HoldingsError> {
    // Each of these reads more of a busy wallet than the one before.
    let needs = |asset: &Asset| match asset.token_id {
        None if Form::ALL[1..].iter().all(|&form| !tokens.rule(&asset.token).counts(form)) => {
            (Detail::NetOfPlain, false)
        }
        None => (Detail::Net, false),
        Some(_) => (Detail::Net, true),
    };
    let wallets = &wallets(&asked.definition, Span::single(end - 1));
    let read = |((detail, has_items), assets): ((Detail, bool), Vec<Asset>)| {
        let only = Some(assets.iter().map(|it| it.token).sorted_unstable().dedup().collect());
        let (span, range, tokens) = (Span::new(0, end), TokenRange { has_items, ..TokenRange::ALL }, tokens.clone());
        async move {
            let want = Want { span, detail, tokens: range, only, only_names: false };
            let (found, bytes) = read(asked, Family::Balances, wallets, want).await?;
            compute(bytes, TokenRange::ALL, move || add_up(found, &tokens, assets)).await
        }
        .boxed()
    };
    let reads = assets.into_iter().into_group_map_by(needs).into_iter().map(read).collect_vec();
    Ok(futures::future::try_join_all(reads).await?.concat())
}

fn add_up(mut found: Found, tokens: &Tokens, assets: Vec<Asset>) -> Result<Vec<(Asset, Amount)>, HoldingsError> {
    // Its search of many tokens would take longer than this one.
    found.want.only.take_if(|only| only.len() > FEW_TOKENS);
    let tail = |token: &Address| u64::from_le_bytes(*token.last_chunk().expect("8 of 20 bytes"));
    let tails = HashSet::from_iter(assets.iter().map(|it| tail(&it.token)));
    let balances = HashMap::from_iter(assets.into_iter().map(|asset| (asset, Cell::new(Amount::ZERO))));
    let add = |&Total { token, item, form, role, amount, count }: &Total| {
        let asset = tails.contains(&tail(&token)).then(|| asset_of(tokens, token, item, form, role));
        let Some(balance) = asset.flatten().and_then(|it| balances.get(&it)) else { return };
        let kind = match role {
            Role::Received => Kind::In,
            Role::Sent => Kind::Out,
            Role::ToSelf | Role::Named => Kind::Internal,
        };
        let posting = Posting { kind, form, source: 0, effective: 0, amount, count };
        let change = if item.is_some() {
            posting.of_item().change().0
        } else {
            posting.change_under(tokens.rule(&token).listed)
        };
        balance.set(balance.get() + change);
    };
    visit_totals(&found, add)?;
    Ok(balances.into_iter().map(|(asset, balance)| (asset, balance.get())).collect())
}

/// How many events of a contract have one form.
type EventCount = (Address, Form, i64);

/// The events through the bound that name one wallet. A busy one's are of so many contracts that postings would take long.
pub(super) async fn warnings((asked, tokens): (&Asked, &Tokens), wallet: Address) -> Result<Warnings, HoldingsError> {
    let (span, range) = (Span::new(0, asked.as_of.block + 1), TokenRange::WITHOUT_ITEMS);
    let count = |family, sum: fn(&Tokens, &[EventCount]) -> i64| async move {
        let (want, tokens) =
            (Want { span, detail: Detail::Net, tokens: range, only: None, only_names: true }, tokens.clone());
        let (found, bytes) = read(asked, family, &[wallet], want).await?;
        let add_up = move || {
            let (total, counts) = (Cell::new(0), RefCell::new(Vec::new()));
            let add = |it: &Total| {
                let mut counts = counts.borrow_mut();
                counts.extend((it.role == Role::Named).then_some((it.token, it.form, it.count)));
                if counts.len() == COUNTS_AT_ONCE {
                    total.set(total.get() + sum(&tokens, &counts));
                    counts.clear();
                }
            };
            visit_totals(&found, add).map(|()| (total.get() + sum(&tokens, &counts.borrow())).unsigned_abs())
        };
        compute(bytes, TokenRange::ALL, add_up).await
    };
    let mut warnings = Warnings::default();
    (warnings.unexplained.wallet_events, warnings.undecoded.wallet_events) = futures::try_join!(
        count(Family::Balances, Tokens::count_unexplained).boxed(),
        count(Family::Undecoded(asked.as_of.decoder), |_, counts| counts.iter().map(|it| it.2).sum()).boxed(),
    )?;
    Ok(warnings)
}
