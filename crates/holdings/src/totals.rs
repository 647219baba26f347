//! Pages of balances, and statements, from pieces.

use crate::tokens::Tokens;
use crate::{Amount, Holding, Label, StatementLine, Warnings};
use corvid::{Address, Height};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{Malformed, Piece, rank};
use ledger::TokenRule;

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
        let labels = tokens.labels(page.holdings.iter().map(|holding| holding.token));
        for (holding, label) in page.holdings.iter_mut().zip(labels) {
            page.warnings.count_token(label.marks);
            holding.label = label;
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
    let (mut lines, mut warnings) = (Vec::new(), Warnings::default());
    tokens.merge(pieces, |token, rule, postings| {
        postings.retain(|posting| posting.effective <= last);
        count_events(&mut warnings, postings);
        let line = line(token, rule, postings, first);
        let amounts = [line.opening, line.inflow, line.outflow, line.joined, line.left, line.internal];
        if amounts.iter().any(|amount| !amount.is_zero()) {
            lines.push(line);
        }
    })?;
    let labels = tokens.labels(lines.iter().map(|line| line.token));
    for (line, label) in lines.iter_mut().zip(labels) {
        warnings.count_token(label.marks);
        line.label = label;
    }
    Ok((lines, warnings))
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
