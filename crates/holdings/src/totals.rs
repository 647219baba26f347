//! Balances and statements from pieces.

use crate::section::{self, Kind, Malformed, Piece, Posting};
use crate::{Amount, Label, StatementLine};
use corvid::{Address, Height};

/// What a definition holds at a block.
#[derive(Default)]
pub struct Totals {
    /// By token, without zeros.
    pub balances: Vec<(Address, Amount)>,
    pub undecoded_events: u64,
}

impl Totals {
    /// `pieces` must cover the blocks from 0 through `block`.
    pub fn at(pieces: &[Piece], block: Height) -> Result<Self, Malformed> {
        let mut totals = Self::default();
        section::merge(pieces, |token, postings| {
            let mut balance = Amount::ZERO;
            for posting in postings.iter().filter(|posting| posting.effective <= block) {
                balance += posting.change();
                totals.undecoded_events += posting.undecoded_events();
            }
            if !balance.is_zero() {
                totals.balances.push((token, balance));
            }
        })?;
        Ok(totals)
    }
}

/// The lines for the blocks from `first` through `last`, and the undecoded events through `last`.
///
/// `pieces` must cover the blocks from 0 through `last`, and none may be a sum across `first`.
pub fn roll_forward(pieces: &[Piece], first: Height, last: Height) -> Result<(Vec<StatementLine>, u64), Malformed> {
    let (mut lines, mut undecoded_events) = (Vec::new(), 0);
    section::merge(pieces, |token, postings| {
        postings.retain(|posting| posting.effective <= last);
        undecoded_events += postings.iter().map(Posting::undecoded_events).sum::<u64>();
        let line = line(token, postings, first);
        let amounts = [line.opening, line.inflow, line.outflow, line.joined, line.left, line.internal];
        if amounts.iter().any(|amount| !amount.is_zero()) {
            lines.push(line);
        }
    })?;
    Ok((lines, undecoded_events))
}

fn line(token: Address, postings: &[Posting], first: Height) -> StatementLine {
    let [opening, inflow, outflow, joined, left, closing, internal] = [Amount::ZERO; 7];
    let (label, undecoded) = (Label::default(), false);
    let mut line = StatementLine { token, opening, inflow, outflow, joined, left, closing, internal, label, undecoded };
    for posting in postings {
        line.closing += posting.change();
        match posting.kind {
            _ if posting.effective < first => line.opening += posting.change(),
            Kind::In => line.inflow += posting.amount,
            Kind::Out => line.outflow += posting.amount,
            Kind::Internal => line.internal += posting.amount,
            Kind::Joined => line.joined += posting.amount,
            Kind::Left => line.left += posting.amount,
            Kind::Undecoded => {}
        }
    }
    line
}
