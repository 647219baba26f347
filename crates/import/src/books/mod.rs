//! The books file.
//!
//! Most files are read in one pass. A second is made only to learn how the amounts are written (`amounts`), and
//! another only if there is a total to check (`totals`).

mod amounts;
mod lists;
mod totals;
mod unit;

pub use lists::Lists;
pub use unit::{Unit, UnitCheck};

use crate::cell::{self, Cell, quoted};
use crate::header::Column;
use crate::number::TOO_LONG;
use crate::table::read_rows;
use crate::{ImportError, Options};
use amounts::Amounts;
use corvid::Address;
use foldhash::HashMap;
use holdings::{Amount, Books};
use lists::{FundNames, TokenNames};
use std::sync::LazyLock;

const COLUMNS: [Column; 7] = [
    crate::funds::FUND,
    Column::required(
        "token",
        &["token address", "contract address", "contract", "token", "asset", "token symbol", "symbol", "ticker"],
    ),
    Column::required("amount", &["amount", "balance", "closing balance", "quantity"]).of_amounts(),
    Column::optional("wallet", &["wallet", "wallet address"]),
    Column::optional("symbol", &["token symbol", "symbol", "ticker", "token", "asset"]),
    Column::optional("decimals", &["decimals", "token decimals"]).of_numbers(),
    Column::optional("as_of", &["as_of", "as at", "as of date", "as of block"]),
];

#[derive(Debug, PartialEq, Eq)]
pub struct BooksFile {
    /// In base units, under the funds' registered names.
    pub books: Books,
    /// What the column `as_of` says, in every row.
    pub as_of: Option<String>,
    /// The unit that the amounts were taken to be in, if the user did not state it.
    pub assumed_unit: Option<Unit>,
}

/// A file that can be read any number of times.
#[derive(Clone, Copy)]
struct File<'a> {
    bytes: &'a [u8],
    options: &'a Options,
}

impl File<'_> {
    fn read(self, each: impl FnMut(u64, [Cell<'_>; 7]) -> Result<(), String>) -> Result<(), ImportError> {
        read_rows(self.bytes, self.options, &COLUMNS, each)
    }
}

/// One row. It is kept small, since there may be millions.
struct Balance {
    token: Address,
    amount: Amount,
    line: u32,
    /// Counted from 1 in order of appearance. 0 if the row names none.
    wallet: u32,
}

/// Reads what each fund holds, with amounts in `unit` if the user has stated it.
pub fn books(bytes: &[u8], options: &Options, unit: Option<Unit>, lists: Lists) -> Result<BooksFile, ImportError> {
    let file = File { bytes, options };
    let mut amounts = Amounts::new(file, unit);
    let (mut funds, mut tokens) = (FundNames::new(lists), TokenNames::new(lists));
    let (mut balances, mut totals) = (Vec::<Vec<Balance>>::new(), Vec::new());
    let (mut wallets, mut first_as_of) = (Wallets::default(), None);
    file.read(|line, [fund, token, amount, wallet, symbol, decimals, as_of]| {
        if is_total(fund, token, wallet, &funds, &tokens) && !amount.text.is_empty() {
            totals.push(line);
            return Ok(());
        }
        let (nth, token) = (funds.number(fund)?, tokens.identify(token, symbol, decimals)?);
        let first = first_as_of.get_or_insert_with(|| as_of.text.to_owned());
        if first != as_of.text {
            let (now, first) = (quoted(as_of.text), quoted(first));
            return Err(format!("as_of is {now} here and {first} above: a file holds the books of one moment"));
        }
        let amount = amounts.in_base_units(amount, || tokens.decimals(token))?;
        let line = u32::try_from(line).map_err(|_| "the file has too many lines")?;
        balances.resize_with(balances.len().max(nth + 1), Vec::new);
        balances[nth].push(Balance { token, amount, line, wallet: wallets.number(wallet)? });
        Ok(())
    })?;
    totals::check(file, &totals, &amounts)?;
    if balances.is_empty() {
        return Err(ImportError::of_file("there are no rows but totals"));
    }
    let sum = |(fund, rows): (String, _)| sum_by_token(&fund, rows).map(|sums| (fund, sums));
    let books = Books { funds: funds.into_names().into_iter().zip(balances).map(sum).collect::<Result<_, _>>()? };
    Ok(BooksFile { books, as_of: first_as_of.filter(|as_of| !as_of.is_empty()), assumed_unit: amounts.assumed_unit() })
}

/// A total names no fund, token or wallet. Its label, in any language, may stand in one of their columns.
fn is_total(fund: Cell, token: Cell, wallet: Cell, funds: &FundNames, tokens: &TokenNames) -> bool {
    let is_label = match (fund.text, token.text) {
        (fund, "") => !funds.knows(fund),
        ("", token) => !tokens.knows(token),
        _ => false,
    };
    is_label && cell::hex_digits(wallet.text).is_none()
}

#[derive(Default)]
struct Wallets {
    by_address: HashMap<Address, u32>,
    /// The last one as it was written, since a wallet's rows mostly stand together.
    last: (String, u32),
}

impl Wallets {
    fn number(&mut self, wallet: Cell) -> Result<u32, String> {
        if wallet.text != self.last.0 {
            let next = self.by_address.len() as u32 + 1;
            self.last.1 = match wallet.text {
                "" => 0,
                _ => *self.by_address.entry(wallet.parse(cell::address)?).or_insert(next),
            };
            wallet.text.clone_into(&mut self.last.0);
        }
        Ok(self.last.1)
    }
}

/// Adds up the rows of a fund's wallets. Any other repeat of a token may be a mistake, or a subtotal.
fn sum_by_token(fund: &str, mut rows: Vec<Balance>) -> Result<Vec<(Address, Amount)>, ImportError> {
    let prefix = |row: &Balance| u128::from_be_bytes(*row.token.first_chunk().expect("16 of 20 bytes"));
    let rest = |row: &Balance| (row.token, row.wallet, row.line);
    rows.sort_unstable_by(|a, b| prefix(a).cmp(&prefix(b)).then_with(|| rest(a).cmp(&rest(b))));
    let mut sums = Vec::with_capacity(rows.chunk_by(|a, b| a.token == b.token).count());
    for rows in rows.chunk_by(|a, b| a.token == b.token) {
        let (token, mut sum) = (rows[0].token, rows[0].amount);
        for [earlier, row] in rows.array_windows() {
            let (first, last) = (earlier.line.min(row.line), earlier.line.max(row.line).into());
            if earlier.wallet == row.wallet || earlier.wallet == 0 {
                let advice = "give one row for each token, or one for each wallet and token";
                return Err(ImportError::at(
                    last,
                    format!("{fund} has token {token:#x} on line {first} too: {advice}"),
                ));
            }
            sum = add(sum, row.amount).ok_or_else(|| ImportError::at(last, format!("the sum {TOO_LONG}")))?;
        }
        sums.push((token, sum));
    }
    Ok(sums)
}

/// `None` if the sum is longer than an amount may be.
fn add(a: Amount, b: Amount) -> Option<Amount> {
    static LARGEST: LazyLock<Amount> = LazyLock::new(|| "9".repeat(Amount::MAX_DIGITS).parse().expect("it fits"));
    Some(a + b).filter(|sum| (-*LARGEST..=*LARGEST).contains(sum))
}
