//! Pages of balances and of statements' lines, from excerpts.

use crate::tokens::Tokens;
use crate::{Amount, Holding, Label, StatementLine, Warnings};
use corvid::{Address, Asset, Height};
use holdings_index::definition::Definition;
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{self, Excerpt, Malformed, rank};
use ledger::TokenRule;
use std::mem::replace;

/// Up to `limit` rows from the asset `first` on, through the token `last`.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub first: Asset,
    pub last: Address,
    /// One token with all its items, or one item.
    pub only: Option<Asset>,
    pub limit: usize,
}

impl Wanted {
    pub const ALL: Self = Self {
        first: Asset { token: Address::ZERO, token_id: None },
        last: Address::repeat_byte(0xff),
        only: None,
        limit: usize::MAX,
    };

    pub fn only(asset: Asset) -> Self {
        Self { only: Some(asset), ..Self::ALL }
    }

    /// `None` for all.
    pub fn tokens(&self) -> Option<Vec<Address>> {
        self.only.map(|only| vec![only.token])
    }
}

/// The rows of a range of assets, and the warnings of the contracts that start in that range. So pages' warnings add up,
/// however the nodes that made them cut the tokens into shards.
pub struct Page<T> {
    pub rows: Vec<T>,
    pub warnings: Warnings,
    /// Where the range ends, if some row lies beyond it. It is an item only if its token has a row before it.
    pub next: Option<Asset>,
}

pub trait Row {
    fn key(&mut self) -> (Asset, &mut Label);
}

impl Row for Holding {
    fn key(&mut self) -> (Asset, &mut Label) {
        (self.asset(), &mut self.label)
    }
}

impl Row for StatementLine {
    fn key(&mut self) -> (Asset, &mut Label) {
        (self.asset(), &mut self.label)
    }
}

impl<T: Row> Page<T> {
    /// Marks and counts those of the `overdrawn` assets, which rise from the page's first on, that are in its range.
    pub fn with_overdrawn(mut self, overdrawn: impl Iterator<Item = Asset>) -> Self {
        let mut rows = self.rows.iter_mut().map(Row::key).peekable();
        for asset in overdrawn.take_while(|&asset| self.next.is_none_or(|next| asset < next)) {
            while rows.next_if(|row| row.0 < asset).is_some() {}
            let was_marked = rows.next_if(|row| row.0 == asset).is_some_and(|row| replace(&mut row.1.negative, true));
            self.warnings.negative_balances += u64::from(!was_marked);
        }
        self
    }
}

/// `excerpts` must cover the blocks from 0 through `block`.
pub fn balances(
    (tokens, subject): (&Tokens, &Definition),
    excerpts: &[Excerpt],
    block: Height,
    wanted: Wanted,
) -> Result<Page<Holding>, Malformed> {
    let is_judged = !subject.has_zero_address(block, block);
    let row = |Asset { token, token_id }, rule, postings: &[Posting]| {
        let amount = postings.iter().fold(Amount::ZERO, |sum, posting| sum + posting.change_under(rule));
        let label = Label { negative: is_judged && amount.is_negative(), ..Label::default() };
        (!amount.is_zero()).then_some(Holding { token, token_id, amount, label })
    };
    page(tokens, excerpts, block, wanted, row)
}

/// The lines for the blocks from `first` through `last`, and the warnings through `last`.
///
/// `excerpts` must cover the blocks from 0 through `last`, and none may be a sum across `first`.
pub fn roll_forward(
    (tokens, subject): (&Tokens, &Definition),
    excerpts: &[Excerpt],
    (first, last): (Height, Height),
    wanted: Wanted,
) -> Result<Page<StatementLine>, Malformed> {
    let before = first.saturating_sub(1);
    let judged = [(before, before), (before, last), (before, last), (last, last)];
    let judged = judged.map(|(first, last)| !subject.has_zero_address(first, last));
    let row = |asset, rule, postings: &[Posting]| {
        let mut line = line(asset, rule, postings, first);
        let mut balances = [line.opening, line.joined, line.left, line.closing].into_iter().zip(judged);
        line.label.negative = balances.any(|(balance, is_judged)| is_judged && balance.is_negative());
        let amounts = [line.opening, line.inflow, line.outflow, line.joined, line.left, line.internal];
        amounts.iter().any(|amount| !amount.is_zero()).then_some(line)
    };
    page(tokens, excerpts, last, wanted, row)
}

fn page<T: Row>(
    tokens: &Tokens,
    excerpts: &[Excerpt],
    block: Height,
    Wanted { first, last, only, limit }: Wanted,
    row: impl Fn(Asset, TokenRule, &[Posting]) -> Option<T>,
) -> Result<Page<T>, Malformed> {
    let (mut rows, mut warnings, mut next) = (Vec::new(), Warnings::default(), None);
    let continued = first.token_id.map(|_| first.token);
    section::merge_with_items(excerpts, |token, postings, items| {
        if next.is_some()
            || !(rank(&first.token)..=rank(&last)).contains(&rank(&token))
            || only.is_some_and(|only| only.token != token)
        {
            return;
        }
        postings.retain(|posting| posting.effective <= block);
        items.retain(|(_, posting)| posting.effective <= block);
        let mut has_begun = continued == Some(token);
        tokens.each_asset(token, (postings, items), |asset, rule, postings| {
            let is_wanted = next.is_none() && first <= asset && only.is_none_or(|only| only.includes(&asset));
            match is_wanted.then(|| row(asset, rule, postings)).flatten() {
                Some(_) if rows.len() == limit => next = Some(if has_begun { asset } else { token.into() }),
                Some(row) => {
                    rows.push(row);
                    has_begun = true;
                }
                None => {}
            }
        });
        if continued != Some(token) && next != Some(token.into()) {
            count_events(&mut warnings, postings);
        }
    })?;
    let (labels, mut counted) = (tokens.labels(rows.iter_mut().map(|row| row.key().0)), continued);
    for ((asset, place), label) in rows.iter_mut().map(Row::key).zip(labels) {
        if counted.replace(asset.token) != Some(asset.token) {
            warnings.count_token(label.marks);
        }
        warnings.negative_balances += u64::from(place.negative);
        *place = Label { negative: place.negative, ..label };
    }
    Ok(Page { rows, warnings, next })
}

/// Adds up the events that name the wallets.
fn count_events(warnings: &mut Warnings, postings: &[Posting]) {
    for posting in postings {
        match posting.kind {
            Kind::Undecoded => warnings.undecoded.wallet_events += posting.count.unsigned_abs(),
            Kind::Irregular => warnings.unexplained.wallet_events += posting.count.unsigned_abs(),
            _ => {}
        }
    }
}

fn line(Asset { token, token_id }: Asset, rule: TokenRule, postings: &[Posting], first: Height) -> StatementLine {
    let [opening, inflow, outflow, joined, left, closing, internal] = [Amount::ZERO; 7];
    let label = Label::default();
    let mut line = StatementLine { token, token_id, opening, inflow, outflow, joined, left, closing, internal, label };
    for posting in postings {
        let (size, change) = (posting.size_under(rule), posting.change_under(rule));
        line.closing += change;
        match posting.kind {
            _ if posting.effective < first => line.opening += change,
            Kind::In => line.inflow += size,
            Kind::Out => line.outflow += size,
            Kind::Internal => line.internal += size,
            Kind::Joined => line.joined += size,
            Kind::Left => line.left += size,
            Kind::Undecoded | Kind::Irregular => {}
        }
    }
    line
}
