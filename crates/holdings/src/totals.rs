//! Balances and statements from pieces.

use crate::tokens::Tokens;
use crate::{Amount, Holding, Label, StatementLine, Warnings};
use corvid::{Address, Height};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{Malformed, Piece, rank};
use ledger::TokenRule;

/// What a definition holds at a block.
#[derive(Default)]
pub struct Totals {
    /// By token, without zeros.
    pub balances: Vec<(Address, Amount)>,
    /// Of the wallets only: no token is counted yet.
    pub warnings: Warnings,
}

impl Totals {
    /// `pieces` must cover the blocks from 0 through `block`.
    pub fn at(tokens: &Tokens, pieces: &[Piece], block: Height) -> Result<Self, Malformed> {
        let mut balances = Vec::new();
        let warnings = through(tokens, pieces, block, |token, rule, postings| {
            let balance = balance(rule, postings);
            balances.extend((!balance.is_zero()).then_some((token, balance)));
        })?;
        Ok(Self { balances, warnings })
    }
}

/// The balances of a range of tokens, and the warnings of the contracts in that range.
#[derive(Default)]
pub struct Page {
    pub holdings: Vec<Holding>,
    pub warnings: Warnings,
    /// Where the range ends, if some balance lies beyond it.
    pub next: Option<Address>,
}

impl Page {
    /// Up to `limit` balances, starting at the token `from`. `pieces` must cover the blocks from 0 through `block`.
    pub fn at(
        tokens: &Tokens,
        pieces: &[Piece],
        block: Height,
        from: Address,
        limit: usize,
    ) -> Result<Self, Malformed> {
        let from = rank(&from);
        Self::of(tokens, pieces, block, limit, |token| rank(token) >= from)
    }

    pub fn of_token(tokens: &Tokens, pieces: &[Piece], block: Height, only: Address) -> Result<Self, Malformed> {
        Self::of(tokens, pieces, block, 1, |token| *token == only)
    }

    fn of(
        tokens: &Tokens,
        pieces: &[Piece],
        block: Height,
        limit: usize,
        is_wanted: impl Fn(&Address) -> bool,
    ) -> Result<Self, Malformed> {
        let mut page = Self::default();
        tokens.merge(pieces, |token, rule, postings| {
            if page.next.is_some() || !is_wanted(&token) {
                return;
            }
            postings.retain(|posting| posting.effective <= block);
            let amount = balance(rule, postings);
            if !amount.is_zero() {
                if page.holdings.len() == limit {
                    return page.next = Some(token);
                }
                page.holdings.push(Holding { token, amount, label: Label::default() });
            }
            count_events(&mut page.warnings, postings);
        })?;
        for holding in &mut page.holdings {
            holding.label = tokens.label(&holding.token);
            page.warnings.count_token(holding.label.marks);
        }
        Ok(page)
    }
}

fn balance(rule: TokenRule, postings: &[Posting]) -> Amount {
    postings.iter().fold(Amount::ZERO, |sum, posting| sum + posting.change_under(rule))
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

/// The lines for the blocks from `first` through `last`, and the warnings through `last`.
///
/// `pieces` must cover the blocks from 0 through `last`, and none may be a sum across `first`.
pub fn roll_forward(
    tokens: &Tokens,
    pieces: &[Piece],
    first: Height,
    last: Height,
) -> Result<(Vec<StatementLine>, Warnings), Malformed> {
    let mut lines = Vec::new();
    let mut warnings = through(tokens, pieces, last, |token, rule, postings| {
        let line = line(token, rule, postings, first);
        let amounts = [line.opening, line.inflow, line.outflow, line.joined, line.left, line.internal];
        if amounts.iter().any(|amount| !amount.is_zero()) {
            lines.push(StatementLine { label: tokens.label(&token), ..line });
        }
    })?;
    lines.iter().for_each(|line| warnings.count_token(line.label.marks));
    Ok((lines, warnings))
}

/// Gives `each` a token's postings that count by `block`, and adds up the events that name the wallets.
fn through(
    tokens: &Tokens,
    pieces: &[Piece],
    block: Height,
    mut each: impl FnMut(Address, TokenRule, &[Posting]),
) -> Result<Warnings, Malformed> {
    let mut warnings = Warnings::default();
    tokens.merge(pieces, |token, rule, postings| {
        postings.retain(|posting| posting.effective <= block);
        count_events(&mut warnings, postings);
        each(token, rule, postings);
    })?;
    Ok(warnings)
}

fn line(token: Address, rule: TokenRule, postings: &[Posting], first: Height) -> StatementLine {
    let [opening, inflow, outflow, joined, left, closing, internal] = [Amount::ZERO; 7];
    let label = Label::default();
    let mut line = StatementLine { token, opening, inflow, outflow, joined, left, closing, internal, label };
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
