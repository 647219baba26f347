//! Tells a break from digits that a spreadsheet has dropped. It keeps 15 of a number, and saves the others as zeros.

use crate::ImportError;
use corvid::Address;
use holdings::{Amount, Break, BreakKind};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

/// The significant digits that a spreadsheet keeps.
pub const KEPT: usize = f64::DIGITS as usize;

/// An amount that has more digits than are kept, and only zeros after those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub token: Address,
    /// Its place among the books' wallets, counted from 1. 0 if the row names none.
    pub wallet: u32,
    pub line: u32,
    /// How many zeros may stand for other digits.
    pub zeros: u8,
}

/// The zeros of a [`Round`], for an amount with no more significant digits than are kept. 0 if it is too short to have any.
pub fn zeros_after_kept(amount: Amount) -> u8 {
    (POWERS_OF_TEN.partition_point(|&power| power <= amount.max(-amount))).saturating_sub(KEPT) as u8
}

static POWERS_OF_TEN: LazyLock<Vec<Amount>> = LazyLock::new(|| {
    (0..Amount::MAX_DIGITS).map(|zeros| format!("1{}", "0".repeat(zeros)).parse().expect("it fits")).collect()
});

/// What the file alone cannot show: a true amount may be round.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct DigitsCheck {
    /// By fund, in order of token and wallet.
    pub(super) round: BTreeMap<String, Vec<Round>>,
    pub(super) wallets: Arc<[Address]>,
    /// How many amounts have more significant digits than are kept. Each speaks against a spreadsheet having cut the column.
    pub(super) long: usize,
}

impl DigitsCheck {
    /// Whether some breaks could make it refuse the books.
    pub fn is_needed(&self) -> bool {
        self.round.values().map(Vec::len).sum::<usize>() >= self.long.max(1)
    }

    /// Refuses the books if dropped digits would explain a break, unless more amounts have kept theirs.
    pub fn judge<'a>(&self, breaks: impl Iterator<Item = &'a Break>) -> Result<(), ImportError> {
        refuse_cut(breaks.filter_map(|row| Some((self.line_of_cut(row)?, row.books, row.chain))).collect(), self.long)
    }

    /// The first line of the round amounts behind a break, if it is smaller than what they may have lost together.
    fn line_of_cut(&self, row: &Break) -> Option<u32> {
        let all = self.round.get(&*row.fund).filter(|_| row.kind != BreakKind::WalletNotOwned)?;
        let wallet = row.wallet.as_deref().map(|it| self.wallets.binary_search(it).map(|nth| nth as u32 + 1));
        let wallet = wallet.transpose().ok()?;
        let rest = &all[all.partition_point(|it| (it.token, it.wallet) < (row.token, wallet.unwrap_or(0)))..];
        let own = || rest.iter().take_while(|it| it.token == row.token && wallet.is_none_or(|own| own == it.wallet));
        let most_lost = own().fold(Amount::ZERO, |sum, it| sum + POWERS_OF_TEN[usize::from(it.zeros)]);
        own().map(|it| it.line).min().filter(|_| row.difference.max(-row.difference) < most_lost)
    }
}

/// Whether `books` could be `chain` with the digits lost that are not kept.
pub fn may_be_cut(books: Amount, chain: Amount) -> bool {
    let zeros = usize::from(zeros_after_kept(books));
    books != chain
        && books.to_string().ends_with(&"0".repeat(zeros))
        && (books - chain).max(chain - books) < POWERS_OF_TEN[zeros]
}

/// `cut` has the line and both amounts of each break that lost digits would explain, and `long` amounts have lost none.
pub fn refuse_cut(cut: Vec<(u32, Amount, Amount)>, long: usize) -> Result<(), ImportError> {
    let Some((line, books, chain)) = cut.iter().min().filter(|_| cut.len() >= long) else { return Ok(()) };
    Err(ImportError::at(
        (*line).into(),
        format!(
            "the books have {books} base units and the chain has {chain}, so a spreadsheet, which keeps {KEPT} \
             digits, may have saved the others as zeros. Format the column as text and enter the amounts again. \
             Or, if this is a true break, state that the digits are exact (--exact-digits)"
        ),
    ))
}
