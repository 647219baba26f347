//! The books file.
//!
//! Most files are read in one pass. A second is made only to learn how the amounts are written (`amounts`), and
//! another only if there is a total to check (`totals`).

mod amounts;
mod digits;
mod labels;
mod left_out;
mod lists;
mod titles;
mod totals;
pub mod transactions;
mod unit;
pub mod valuation;

pub use digits::DigitsCheck;
pub use left_out::LeftOut;
pub use lists::{Lists, token_named};
pub use unit::{Unit, UnitCheck};

use crate::cell::{self, Cell, quoted};
use crate::header::{Column, Holds, same_words};
use crate::large::{Input, map_in_parallel};
use crate::number::TOO_LONG;
use crate::{ImportError, Options};
use amounts::{Amounts, Figure};
use corvid::{Address, Asset, TokenId};
use digits::Round;
use foldhash::HashMap;
use holdings::{Amount, BookEntry, Books, Break, FundBooks};
use left_out::check_outside_text;
use lists::{FirstLines, FundNames, TokenNames};
use parking_lot::Mutex;
use reconciliation::Class;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::{Arc, LazyLock, OnceLock};
use unit::Small;

const TOKEN: Column = Column::required(
    "token",
    &["token address", "contract address", "contract", "token", "asset", "token symbol", "symbol", "ticker"],
);
const TOKEN_ID: Column = Column::optional("token_id", &["token_id", "item id", "nft id"]).of(Holds::Ids);
const WALLET: Column = Column::optional("wallet", &["wallet", "wallet address"]);
const SYMBOL: Column = Column::optional("symbol", &["token symbol", "symbol", "ticker", "token", "asset"]);
const DECIMALS: Column = Column::optional("decimals", &["decimals", "token decimals"]).of(Holds::Decimals);

const COLUMNS: [Column; 8] = [
    crate::funds::FUND,
    TOKEN,
    Column::required("amount", &["amount", "balance", "closing balance", "quantity"]).of(Holds::Amounts),
    TOKEN_ID,
    WALLET,
    SYMBOL,
    DECIMALS,
    Column::optional("as_of", &["as_of", "as at", "as of date", "as of block"]).of(Holds::Blocks),
];

#[derive(Debug, PartialEq, Eq)]
pub struct BooksFile {
    /// In base units, under the funds' registered names. One that is not [asked about](Options::fund) has no rows.
    pub books: Books,
    /// What the column `as_of` says, in every row.
    pub as_of: Option<String>,
    pub as_of_heading: AsOfHeading,
    /// The refusal that is due unless the user gives that bound too, if in every row it could be part of an amount.
    pub as_of_doubt: Option<ImportError>,
    pub left_out: LeftOut,
    /// The unit that the amounts were taken to be in, if the user did not state it.
    pub assumed_unit: Option<Unit>,
    pub digits: DigitsCheck,
    pub has_wallet_column: bool,
}

impl BooksFile {
    /// Refuses the books if one of their `differences` is set aside on the strength of a unit that was only assumed.
    pub fn judge_set_aside(&self, differences: &[Break], lists: Lists) -> Result<(), ImportError> {
        let small = differences.iter().filter(|row| row.assessment.class.is_some_and(Class::is_small)).map(|row| {
            Small { fund: &row.fund, token: row.token, decimals: row.label.decimals, is_booked: !row.books.is_zero() }
        });
        let far = differences.iter().filter(|row| !unit::nearly_agrees(row)).map(|row| (&*row.fund, row.asset()));
        let (far, tokens) = (LazyCell::new(|| foldhash::HashSet::from_iter(far)), TokenNames::new(lists));
        let is_proved = |fund: &str| {
            let mut agreeing = self.books.funds[fund].totals().filter(|it| !far.contains(&(fund, it.0)));
            agreeing.any(|(asset, amount)| tokens.has_two_units(asset) && unit::is_telling(amount))
        };
        self.assumed_unit.map_or(Ok(()), |unit| unit.judge_assumed(small, is_proved))
    }
}

/// What the heading of `as_of` says of a bare number in it, which may be a block, or a date that has lost its format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AsOfHeading {
    Block,
    Date,
    Neither,
}

impl AsOfHeading {
    fn of(heading: &str) -> Self {
        match heading {
            _ if same_words(heading, "as of block") => Self::Block,
            _ if same_words(heading, "as of date") => Self::Date,
            _ => Self::Neither,
        }
    }
}

/// A file that can be read any number of times.
#[derive(Clone, Copy)]
struct File<'a> {
    input: Input<'a>,
    options: &'a Options,
    lists: Lists<'a>,
    read_amounts: fn(File, &mut EachAmount) -> Result<(), ImportError>,
}

/// Takes a row's line, its cell in each column of amounts, and what those are.
type EachAmount<'a> = dyn FnMut(u64, &[Cell], Figure) -> Result<(), String> + Send + 'a;

impl File<'_> {
    fn read<const N: usize>(
        self,
        columns: &[Column; N],
        each: impl FnMut(u64, [Cell<'_>; N]) -> Result<(), String> + Send,
    ) -> Result<(), ImportError> {
        self.input.read(self.options, columns, vec![each]).map(drop)
    }

    /// Tells what a row's amounts are by its line, and its cells of the fund, the token and the ID.
    fn figures(self) -> impl FnMut(u64, [Cell; 3]) -> Figure + Send {
        let mut funds = FundNames::new(self.lists);
        move |line, [fund, token, token_id]| match () {
            () if fund.text.is_empty() || token.text.is_empty() => Figure::Total,
            () if funds.is_other(self.options.fund.as_deref(), [fund, token], line) => Figure::LeftOut,
            () if token_id.is_nil() => Figure::Amount,
            () => Figure::Count,
        }
    }
}

fn read_amounts(file: File, each: &mut EachAmount) -> Result<(), ImportError> {
    let mut figure = file.figures();
    file.read(&COLUMNS, |line, [fund, token, amount, token_id, ..]| {
        each(line, &[amount], figure(line, [fund, token, token_id]))
    })
}

/// One row. It is kept small, since there may be millions.
struct Balance {
    token: Address,
    token_id: Option<Box<TokenId>>,
    amount: Amount,
    line: u32,
    /// Counted from 1 in order of appearance. 0 if the row names none.
    wallet: u32,
    /// Those of a [`Round`] amount, or else 0.
    zeros: u8,
}

/// Reads what each fund holds, with amounts in `unit` if the user has stated it.
pub fn books(bytes: &[u8], options: &Options, unit: Option<Unit>, lists: Lists) -> Result<BooksFile, ImportError> {
    books_from(Input::Memory(bytes), options, unit, lists)
}

/// The same for a file that may be on disk. Only its balances are held in memory.
pub fn books_from(input: Input, options: &Options, unit: Option<Unit>, lists: Lists) -> Result<BooksFile, ImportError> {
    let file = File { input, options, lists, read_amounts };
    let shared = Shared { amounts: Amounts::new(file, unit), wallets: Mutex::default(), as_of: OnceLock::new() };
    let mut readers: Vec<_> = (0..input.threads()).map(|_| Reader::new(&shared, file)).collect();
    let header = input.read(options, &COLUMNS, readers.iter_mut().map(Reader::taker).collect())?;
    let as_of_doubt = Split::in_every_row(readers.iter().map(|reader| &reader.split));
    let mut digits = DigitsCheck { long: readers.iter().map(|reader| reader.long_amounts).sum(), ..Default::default() };
    let (mut totals, mut funds) = (Vec::new(), BTreeMap::<String, Vec<Vec<Balance>>>::new());
    let mut first_lines = FirstLines::new();
    for reader in readers {
        totals.extend(reader.totals);
        let read = reader.funds.into_funds(reader.balances, &mut first_lines).into_iter();
        read.for_each(|(fund, rows)| funds.entry(fund).or_default().push(rows));
    }
    let left_out = LeftOut::check(file, &header, (totals, &shared.amounts), first_lines)?;
    let (wallets, places) = in_order(shared.wallets.into_inner());
    let sum = |(fund, parts): (String, Vec<Vec<_>>)| {
        let rows = parts.into_iter().reduce(|mut all, part| (all.extend(part), all).1).unwrap_or_default();
        entries(&fund, rows, &places).map(|(entries, round)| (fund, FundBooks::new(entries, wallets.clone()), round))
    };
    let mut sums = map_in_parallel(input.threads(), funds.into_iter(), sum);
    sums.sort_by_key(|sum| sum.as_ref().err().map(|error| error.line));
    let mut books = Books::default();
    for sum in sums {
        let (fund, entries, round) = sum?;
        digits.round.extend((!round.is_empty()).then(|| (fund.clone(), round)));
        books.funds.insert(fund, entries);
    }
    digits.wallets = wallets;
    let assumed_unit = shared.amounts.assumed_unit();
    let [.., wallet, _, _, _] = header.places;
    let [.., as_of_heading] = header.texts(&header.row).map(AsOfHeading::of);
    let as_of = shared.as_of.into_inner().filter(|as_of| !as_of.is_empty());
    Ok(BooksFile {
        books,
        as_of,
        as_of_heading,
        as_of_doubt,
        left_out,
        assumed_unit,
        digits,
        has_wallet_column: wallet.is_some(),
    })
}

/// What all readers of a file must agree on.
struct Shared<'a> {
    amounts: Amounts<'a>,
    /// Their numbers.
    wallets: Mutex<HashMap<Address, u32>>,
    /// Of the first row.
    as_of: OnceLock<String>,
}

/// One thread's rows.
struct Reader<'a> {
    shared: &'a Shared<'a>,
    options: &'a Options,
    funds: FundNames<'a>,
    tokens: TokenNames<'a>,
    /// The last wallet as it was written, and its number, since a wallet's rows mostly stand together.
    last_wallet: (String, u32),
    /// For each of `funds`.
    balances: Vec<Vec<Balance>>,
    /// Their lines and labels.
    totals: Vec<(u64, String)>,
    /// How many have more digits than a spreadsheet keeps.
    long_amounts: usize,
    split: Split,
}

/// Whether `as_of` and the amount could be one number.
#[derive(Default)]
struct Split {
    /// The first row in which they could.
    first: Option<ImportError>,
    /// Whether they could not in some row. All rows have one `as_of`.
    is_ruled_out: bool,
}

impl Split {
    fn add(&mut self, line: u64, refusal: impl FnOnce() -> Option<String>) {
        if self.is_ruled_out {
            return;
        }
        match refusal() {
            Some(cause) => _ = self.first.get_or_insert(ImportError::at(line, cause)),
            None => self.is_ruled_out = true,
        }
    }

    fn in_every_row<'a>(mut parts: impl Iterator<Item = &'a Self> + Clone) -> Option<ImportError> {
        let first = parts.clone().filter_map(|it| it.first.as_ref()).min_by_key(|error| error.line);
        first.filter(|_| parts.all(|it| !it.is_ruled_out)).cloned()
    }
}

impl<'a> Reader<'a> {
    fn new(shared: &'a Shared<'a>, File { options, lists, .. }: File<'a>) -> Self {
        let (last_wallet, balances, totals, long_amounts, split) = Default::default();
        let (funds, tokens) = (FundNames::new(lists), TokenNames::new(lists));
        Self { shared, options, funds, tokens, last_wallet, balances, totals, long_amounts, split }
    }

    fn taker(&mut self) -> impl FnMut(u64, [Cell<'_>; 8]) -> Result<(), String> + Send {
        |line, cells| self.take(line, cells)
    }

    fn take(&mut self, line: u64, cells: [Cell<'_>; 8]) -> Result<(), String> {
        let [fund, token, amount, token_id, wallet, symbol, decimals, as_of] = cells;
        if is_total(fund, token, wallet, &self.funds, &self.tokens) && !amount.text.is_empty() {
            let label = [fund, token, wallet, symbol].map(|cell| cell.text).join(" ");
            self.totals.push((line, label.trim().into()));
            return Ok(());
        }
        if self.funds.is_other(self.options.fund.as_deref(), [fund, token], line) {
            return Ok(());
        }
        let (nth, token) = (self.funds.number(fund, line)?, self.tokens.identify(token, symbol, decimals)?);
        let first = self.shared.as_of.get_or_init(|| as_of.text.to_owned());
        if !is_same(first, as_of.text) {
            let (now, first) = (quoted(as_of.text), quoted(first));
            return Err(format!("as_of is {now} here and {first} above: a file holds the books of one moment"));
        }
        self.split.add(line, || self.shared.amounts.split(amount).or_else(|| as_of.split()));
        let number = self.shared.amounts.as_written(amount)?;
        let asset = Asset { token, token_id: token_id.token_id()? };
        let amount = self.shared.amounts.in_base_units(amount, &number, asset, &self.tokens)?;
        let is_long = number.significant_digits() > digits::KEPT;
        self.long_amounts += usize::from(is_long);
        let zeros = if is_long { 0 } else { digits::zeros_after_kept(amount) };
        let line = u32::try_from(line).map_err(|_| "the file has too many lines")?;
        let wallet = self.number_wallet(wallet)?;
        self.balances.resize_with(self.balances.len().max(nth + 1), Vec::new);
        self.balances[nth].push(Balance { token, token_id: asset.token_id.map(Box::new), amount, line, wallet, zeros });
        Ok(())
    }

    fn number_wallet(&mut self, wallet: Cell) -> Result<u32, String> {
        if !is_same(wallet.text, &self.last_wallet.0) {
            self.last_wallet.1 = match wallet.text {
                "" => 0,
                _ => {
                    let (address, mut numbers) = (wallet.parse(cell::address)?, self.shared.wallets.lock());
                    let next = numbers.len() as u32 + 1;
                    *numbers.entry(address).or_insert(next)
                }
            };
            wallet.text.clone_into(&mut self.last_wallet.0);
        }
        Ok(self.last_wallet.1)
    }
}

/// `==` hands `memcmp` the dangling pointer of an empty text, which with AVX-512 costs more than the rest of a row.
fn is_same(a: &str, b: &str) -> bool {
    a.bytes().eq(b.bytes())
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

/// The wallets by address, and for each number of a [`Balance`] its place among them. So the threads leave no trace.
fn in_order(numbers: HashMap<Address, u32>) -> (Arc<[Address]>, Vec<u32>) {
    let (mut places, mut wallets) = (vec![0; numbers.len() + 1], Vec::from_iter(numbers));
    wallets.sort_unstable();
    wallets.iter().zip(1..).for_each(|(&(_, number), place)| places[number as usize] = place);
    (wallets.into_iter().map(|(wallet, _)| wallet).collect(), places)
}

/// A fund's rows in order. A token may stand once for each wallet. Any other repeat may be a mistake, or a subtotal.
fn entries(fund: &str, mut rows: Vec<Balance>, places: &[u32]) -> Result<(Vec<BookEntry>, Vec<Round>), ImportError> {
    rows.iter_mut().for_each(|row| row.wallet = places[row.wallet as usize]);
    let prefix = |row: &Balance| u128::from_be_bytes(*row.token.first_chunk().expect("16 of 20 bytes"));
    let rest = |row: &Balance| (row.token, row.token_id.as_deref().copied(), row.wallet, row.line);
    // A stable sort merges the runs that a sorted file gives each thread.
    rows.sort_by(|a, b| prefix(a).cmp(&prefix(b)).then_with(|| rest(a).cmp(&rest(b))));
    for rows in rows.chunk_by(|a, b| a.token == b.token && a.token_id == b.token_id) {
        let asset = Asset { token: rows[0].token, token_id: rows[0].token_id.as_deref().copied() };
        for [earlier, row] in rows.array_windows() {
            let (first, last) = (earlier.line.min(row.line), earlier.line.max(row.line).into());
            if earlier.wallet == row.wallet || earlier.wallet == 0 {
                let advice = "give one row for each token, or one for each wallet and token. \
                              If they are different ERC-721 or ERC-1155 items, give each its token_id";
                return Err(ImportError::at(last, format!("{fund} has {asset} on line {first} too: {advice}")));
            }
        }
        // Any of the rows may be left out of the sum, and what remains lies between these two.
        let (mut by_sign, last) = ([Amount::ZERO; 2], rows.iter().fold(0, |last, row| last.max(row.line.into())));
        for row in rows {
            let sum = &mut by_sign[usize::from(row.amount.is_negative())];
            *sum = add(*sum, row.amount).ok_or_else(|| ImportError::at(last, format!("the sum {TOO_LONG}")))?;
        }
    }
    let round =
        |&Balance { token, wallet, line, zeros, .. }| (zeros > 0).then_some(Round { token, wallet, line, zeros });
    let (mut round, mut entries) = (Vec::from_iter(rows.iter().filter_map(round)), Vec::with_capacity(rows.len()));
    round.sort_by_key(|it| (it.token, it.wallet));
    entries.extend(rows.into_iter().map(|Balance { token, token_id, amount, wallet, .. }| BookEntry {
        token,
        token_id,
        wallet: NonZeroU32::new(wallet),
        amount,
    }));
    Ok((entries, round))
}

/// `None` if the sum is longer than an amount may be.
fn add(a: Amount, b: Amount) -> Option<Amount> {
    static LARGEST: LazyLock<Amount> = LazyLock::new(|| "9".repeat(Amount::MAX_DIGITS).parse().expect("it fits"));
    Some(a + b).filter(|sum| (-*LARGEST..=*LARGEST).contains(sum))
}
