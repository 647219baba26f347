//! Makes an account's breaks and its bridge.

use super::account::{Account, Finding};
use super::answer::sums_by_kind;
use super::rivals::{Rivals, Run};
use super::{Break, Bridge, Candidates, Compared, Facts, Kind, Leg, Place};
use crate::{Amount, Assessment, Valuation, Version};
use corvid::{Address, Asset, Height, Millis};
use num_bigint::BigInt;

/// Whose account it is, and what is known of it apart from its rows and movements.
pub struct Subject<'a> {
    pub fund: &'a str,
    pub asset: Asset,
    pub wallet: Option<Address>,
    pub wallet_not_owned: bool,
    pub negative: bool,
    pub facts: Facts,
}

pub fn add(account: &Account, subject: Subject, valuation: &Valuation, to: &mut Compared) {
    let (rivals, first) = (Rivals::of(account), to.result.rows.len());
    let mut cases = Vec::from_iter(account.findings.iter().map(|finding| Case::new(account, &rivals, finding)));
    cases.sort_by_cached_key(Case::order);
    for case in &cases {
        let mut row = case.to_break(&subject);
        row.assessment = valuation.assess(subject.asset, row.assessed());
        to.result.rows.push(row);
    }
    let Subject { fund, asset, wallet, negative, facts, .. } = subject;
    // The balances come from all rows and movements, and the steps from the breaks. Only a sound matching makes them meet.
    let (booked, moved) = account.in_period(0..account.rows.len(), 0..account.legs.len());
    let opening = &facts.closing.0 - &moved;
    let [unrecorded, not_on_chain, duplicate, wrong_amount, wrong_period] = sums_by_kind(&to.result.rows[first..]);
    let bridge = Bridge {
        fund: fund.into(),
        token: asset.token,
        token_id: asset.token_id,
        wallet,
        negative,
        first_divergent_block: cases.iter().filter_map(Case::first_block).min(),
        books: Amount(&opening + &booked),
        opening: Amount(opening),
        chain: facts.closing,
        unrecorded,
        not_on_chain,
        duplicate,
        wrong_amount,
        wrong_period,
        rounding: Amount(account.rounded_off.clone()),
        difference: Amount(booked - moved),
        symbol: facts.symbol,
        decimals: facts.decimals,
        price: valuation.price(asset).filter(|_| account.rounded_off != BigInt::ZERO).cloned(),
    };
    assert!(bridge.adds_up(&to.result.rows[first..]), "each row and movement is in one match or one break");
    to.result.bridges.push(bridge);
    to.dates.push(cases.iter().filter(|case| case.first_block().is_none()).filter_map(Case::first_date).min());
}

/// A finding, and what else it could be about.
struct Case<'a> {
    account: &'a Account<'a>,
    finding: &'a Finding,
    other_rows: Option<Run>,
    other_legs: Option<Run>,
}

impl<'a> Case<'a> {
    /// It makes no difference which of two like rows is meant, or which of two like transfers in a transaction.
    fn new(account: &'a Account<'a>, rivals: &Rivals, finding: &'a Finding) -> Self {
        let (rows, legs) = (account.rows, account.legs);
        let other_rows = match finding.rows[..] {
            [row] if rows[row].tx_hash.is_none() && account.is_booked_inside[row] => {
                rivals.of_row(row).filter(|run| run.known().any(|it| rows[it.0].when != rows[row].when))
            }
            _ => None,
        };
        let is_named = finding.rows.iter().any(|&row| rows[row].tx_hash.is_some());
        let other_legs = match finding.legs[..] {
            [leg] if !is_named && account.is_inside(leg) && !legs[leg].is_internal() => rivals
                .of_leg(leg)
                .filter(|run| run.known().any(|it| legs[it.1].transaction() != legs[leg].transaction())),
            _ => None,
        };
        Self { account, finding, other_rows, other_legs }
    }

    fn leg(&self) -> Option<usize> {
        self.finding.legs.first().copied().or_else(|| self.finding.original?.1)
    }

    fn order(&self) -> impl Ord + use<> {
        let (row, leg) = (self.finding.rows.first().copied(), self.leg());
        (leg.map(|leg| self.account.legs[leg].time).or(row.map(|row| self.account.rows[row].when.first)), leg, row)
    }

    /// The earliest that it could be about, if it has a movement in the period.
    fn first_block(&self) -> Option<Height> {
        let own = self.leg().filter(|&leg| self.account.is_inside(leg))?;
        Some(self.account.legs[self.other_legs.as_ref().map_or(own, |run| own.min(run.ends[0].1))].block)
    }

    fn first_date(&self) -> Option<Millis> {
        let others = self.other_rows.iter().flat_map(Run::known).map(|it| it.0);
        let rows = self.finding.rows.iter().copied().chain(others).filter(|&row| self.account.is_booked_inside[row]);
        rows.map(|row| self.account.rows[row].when.first).min()
    }

    fn candidates(&self) -> Option<Candidates> {
        let Self { account, finding, other_rows, other_legs } = self;
        let rows = other_rows.iter().flat_map(|run| finding.rows.iter().chain(run.nearest.iter().map(|it| &it.0)));
        let legs = other_legs.iter().flat_map(|run| finding.legs.iter().chain(run.nearest.iter().map(|it| &it.1)));
        Some(Candidates {
            count: other_rows.iter().chain(other_legs).map(|run| run.count as u64 + 1).reduce(|a, b| a + b)?,
            lines: rows.map(|&row| account.rows[row].line).collect(),
            tx_hashes: legs.filter_map(|&leg| account.legs[leg].tx_hash()).collect(),
        })
    }

    fn to_break(&self, subject: &Subject) -> Break {
        let &Subject { fund, asset, wallet, wallet_not_owned, negative, ref facts } = subject;
        let Self { account, finding, .. } = *self;
        let (books, chain) = account.in_period(finding.rows.iter().copied(), finding.legs.iter().copied());
        let is_sure = self.other_rows.is_none();
        let rows = || finding.rows.iter().filter(|_| is_sure).map(|&row| &account.rows[row]);
        let leg = self.leg().filter(|_| self.other_legs.is_none()).map(|leg| &account.legs[leg]);
        Break {
            fund: fund.into(),
            token: asset.token,
            token_id: asset.token_id,
            wallet,
            wallet_not_owned,
            negative,
            kind: finding.kind,
            lines: rows().map(|row| row.line).collect(),
            date: rows().next().map(|row| row.date.to_string()),
            tx_hash: rows().find_map(|row| row.tx_hash).or_else(|| leg?.tx_hash()),
            place: leg.map(place),
            difference: Amount(&books - &chain),
            books: Amount(books),
            chain: Amount(chain),
            without_hash: account.context.version >= Version::V2
                && finding.kind == Kind::WrongAmount
                && finding.rows.iter().all(|&row| account.rows[row].tx_hash.is_none()),
            duplicate_of: finding.original.filter(|_| is_sure).map(|(row, _)| account.rows[row].line),
            candidates: self.candidates(),
            symbol: facts.symbol.clone(),
            decimals: facts.decimals,
            assessment: Assessment::default(),
        }
    }
}

fn place(leg: &Leg) -> Place {
    let time = i64::try_from(leg.time).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    Place {
        block: leg.block,
        time: time.unwrap_or(jiff::Timestamp::MAX).to_string(),
        movement: leg.direction,
        tx_index: leg.event.map(|event| event.0),
        event_index: leg.event.map(|event| event.2),
    }
}
