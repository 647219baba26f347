//! Pages of balances and of statements' lines, from excerpts.

use crate::tokens::Tokens;
use crate::{Amount, Holding, Label, StatementLine, Warnings};
use corvid::{Address, Height};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{self, Excerpt, Malformed, rank};
use ledger::TokenRule;

/// Up to `limit` rows, of the tokens from `first` through `last`.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub first: Address,
    pub last: Address,
    pub limit: usize,
}

impl Wanted {
    pub const ALL: Self = Self { first: Address::ZERO, last: Address::repeat_byte(0xff), limit: usize::MAX };

    pub fn only(token: Address) -> Self {
        Self { first: token, last: token, limit: 1 }
    }
}

/// The rows of a range of tokens, and the warnings of the contracts in that range. So pages' warnings add up, however
/// the nodes that made them cut the tokens into shards.
pub struct Page<T> {
    pub rows: Vec<T>,
    pub warnings: Warnings,
    /// Where the range ends, if some row lies beyond it.
    pub next: Option<Address>,
}

/// `excerpts` must cover the blocks from 0 through `block`.
pub fn balances(
    tokens: &Tokens,
    excerpts: &[Excerpt],
    block: Height,
    wanted: Wanted,
) -> Result<Page<Holding>, Malformed> {
    let row = |token, rule, postings: &[Posting]| {
        let amount = postings.iter().fold(Amount::ZERO, |sum, posting| sum + posting.change_under(rule));
        (!amount.is_zero()).then(|| Holding { token, token_id: None, amount, label: Label::default() })
    };
    page(tokens, excerpts, block, wanted, row, |row| (row.token, &mut row.label))
}

/// The lines for the blocks from `first` through `last`, and the warnings through `last`.
///
/// `excerpts` must cover the blocks from 0 through `last`, and none may be a sum across `first`.
pub fn roll_forward(
    tokens: &Tokens,
    excerpts: &[Excerpt],
    (first, last): (Height, Height),
    wanted: Wanted,
) -> Result<Page<StatementLine>, Malformed> {
    let row = |token, rule, postings: &[Posting]| {
        let line = line(token, rule, postings, first);
        let amounts = [line.opening, line.inflow, line.outflow, line.joined, line.left, line.internal];
        amounts.iter().any(|amount| !amount.is_zero()).then_some(line)
    };
    page(tokens, excerpts, last, wanted, row, |row| (row.token, &mut row.label))
}

fn page<T>(
    tokens: &Tokens,
    excerpts: &[Excerpt],
    block: Height,
    Wanted { first, last, limit }: Wanted,
    row: impl Fn(Address, TokenRule, &[Posting]) -> Option<T>,
    key: fn(&mut T) -> (Address, &mut Label),
) -> Result<Page<T>, Malformed> {
    let (mut rows, mut warnings, mut next) = (Vec::new(), Warnings::default(), None);
    section::merge(excerpts, |token, postings| {
        if next.is_some() || !(rank(&first)..=rank(&last)).contains(&rank(&token)) {
            return;
        }
        postings.retain(|posting| posting.effective <= block);
        let rule = tokens.apply_rule(&token, postings);
        match row(token, rule, postings) {
            Some(_) if rows.len() == limit => return next = Some(token),
            row => rows.extend(row),
        }
        count_events(&mut warnings, postings);
    })?;
    let labels = tokens.labels(rows.iter_mut().map(|row| key(row).0));
    for (row, label) in rows.iter_mut().zip(labels) {
        warnings.count_token(label.marks);
        *key(row).1 = label;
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

fn line(token: Address, rule: TokenRule, postings: &[Posting], first: Height) -> StatementLine {
    let [opening, inflow, outflow, joined, left, closing, internal] = [Amount::ZERO; 7];
    let label = Label::default();
    let mut line =
        StatementLine { token, token_id: None, opening, inflow, outflow, joined, left, closing, internal, label };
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
            Kind::Undecoded | Kind::Irregular | Kind::Token => {}
        }
    }
    line
}
