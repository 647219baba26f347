//! The unit of a books file, and a check of an assumed one against the chain.

use crate::ImportError;
use corvid::Address;
use holdings::{Amount, Books, Break, FundBooks};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    /// Each token's smallest unit, in which the chain counts
    Base,
    /// Whole tokens, by the decimals in the token list
    Tokens,
}

impl Unit {
    pub(super) const ADVICE: &str = "state the unit, as whole tokens (--unit tokens) or base units (--unit base)";

    /// Refuses books that were taken to be in this unit, if one of the differences that are `small` may be so only for that.
    ///
    /// A fraction proves that amounts are whole tokens, but only the chain can prove that they are base units:
    /// `is_proved` says whether it has an amount of a fund that is [telling](is_telling). A file may join several funds'
    /// books, so none speaks for another.
    pub(super) fn judge_assumed<'a>(
        self,
        small: impl Iterator<Item = Small<'a>>,
        is_proved: impl Fn(&str) -> bool,
    ) -> Result<(), ImportError> {
        let mut in_doubt = small.filter(|it| self == Self::Base && it.is_booked && it.decimals > Some(0));
        let mut funds = foldhash::HashSet::default();
        match in_doubt.find(|it| funds.insert(it.fund) && !is_proved(it.fund)) {
            Some(Small { fund, token, .. }) => Err(ImportError::of_file(format!(
                "the unit is in doubt, and the difference of {token:#x} in {fund} could be set aside only if the amounts are \
                 base units: {}",
                Self::ADVICE
            ))),
            None => Ok(()),
        }
    }
}

/// So many significant digits of the books and the chain do not agree by chance.
const TELLING_DIGITS: usize = 6;

/// Whether it shows the books' unit, if the chain has it too and its token has decimals.
pub(super) fn is_telling(amount: impl ToString) -> bool {
    amount.to_string().trim_matches(['-', '0']).len() >= TELLING_DIGITS
}

/// Whether the two sides agree in a telling number of digits.
pub(super) fn nearly_agrees(row: &Break) -> bool {
    is_telling(row.chain) && digits(row.difference) + TELLING_DIGITS <= digits(row.chain)
}

fn digits(amount: Amount) -> usize {
    amount.max(-amount).to_string().len()
}

/// A difference that is immaterial, or due to rounding.
pub(super) struct Small<'a> {
    pub fund: &'a str,
    pub token: Address,
    pub decimals: Option<u8>,
    /// Whether an amount of the books may be in it.
    pub is_booked: bool,
}

impl std::fmt::Display for Unit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if *self == Self::Base { "base" } else { "tokens" })
    }
}

/// What the books and the chain have of one thing.
#[derive(Clone, Copy)]
pub struct Difference<'a> {
    pub fund: &'a str,
    pub token: Address,
    pub books: Amount,
    pub chain: Amount,
    pub decimals: Option<u8>,
}

impl<'a> From<&'a Break> for Difference<'a> {
    fn from(row: &'a Break) -> Self {
        Self { fund: &row.fund, token: row.token, books: row.books, chain: row.chain, decimals: row.label.decimals }
    }
}

/// No spelling tells 50000 whole tokens from 50000 base units, but the chain's balances can.
pub struct UnitCheck {
    pub(super) assumed: Unit,
    /// How many amounts in the books are not zero.
    pub(super) booked: usize,
}

impl UnitCheck {
    pub fn new(assumed: Unit, books: &Books) -> Self {
        let balances = books.funds.values().flat_map(FundBooks::balances);
        Self { assumed, booked: balances.filter(|it| !it.amount.is_zero()).count() }
    }

    /// Refuses the books if the other unit would fix more breaks than there are balances that agree.
    pub fn judge<'a>(
        &self,
        breaks: impl Iterator<Item = impl Into<Difference<'a>>> + Clone,
    ) -> Result<(), ImportError> {
        let booked = || breaks.clone().map(Into::into).filter(|row: &Difference| !row.books.is_zero());
        let agreed = self.booked.saturating_sub(booked().count());
        let is_fixed = |row: &Difference| match (self.assumed, row.decimals) {
            (_, None | Some(0)) => false,
            (Unit::Base, Some(decimals)) => is_in_tokens(row.books, row.chain, decimals),
            (Unit::Tokens, Some(decimals)) => is_in_tokens(row.chain, row.books, decimals),
        };
        let Some(Difference { fund, token, .. }) = booked().filter(is_fixed).nth(agreed) else { return Ok(()) };
        let other = if self.assumed == Unit::Base { "whole tokens" } else { "base units" };
        Err(ImportError::of_file(format!(
            "the unit is in doubt, since more amounts agree with the chain if they are {other}, such as that of \
             {token:#x} in {fund}: {}",
            Unit::ADVICE
        )))
    }
}

/// Whether `tokens` is `base_units` in whole tokens, cut or rounded.
fn is_in_tokens(tokens: Amount, base_units: Amount, decimals: u8) -> bool {
    let digits = base_units.max(-base_units).to_string();
    let Some(cut) = digits.len().checked_sub(decimals.into()) else { return false };
    let (whole, fraction) = digits.split_at(cut);
    let whole = whole.parse().unwrap_or(Amount::ZERO);
    let tokens = if base_units.is_negative() { -tokens } else { tokens };
    !tokens.is_zero() && (tokens == whole || (fraction >= "5" && tokens == whole + Amount::ONE))
}
