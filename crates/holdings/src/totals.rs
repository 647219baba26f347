//! Balances and statements from pieces.

use crate::tokens::Tokens;
use crate::{Amount, Label, StatementLine, Warnings};
use corvid::{Address, Height};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{Malformed, Piece};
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
            let balance = postings.iter().fold(Amount::ZERO, |sum, posting| sum + posting.change_under(rule));
            balances.extend((!balance.is_zero()).then_some((token, balance)));
        })?;
        Ok(Self { balances, warnings })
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
        for posting in postings.iter() {
            match posting.kind {
                Kind::Undecoded => warnings.undecoded.wallet_events += posting.count.unsigned_abs(),
                Kind::Irregular => warnings.unexplained.wallet_events += posting.count.unsigned_abs(),
                _ => {}
            }
        }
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
