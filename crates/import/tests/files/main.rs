//! Files as people save them.

mod any_table;
mod books;
mod large;
mod limits;
mod readings;
mod tables;
mod transactions;
mod typos;
mod workbooks;

use corvid::Address;
use import::{BooksFile, ImportError, Lists, Options, Unit};
use ledger::{Funds, Ownership, Token, TokenRule, Tokens};
use std::collections::BTreeMap;
use std::fmt::Debug;

const WALLET: &str = "0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed";
const CHECKSUMMED: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";

/// Listed as `CASH`, with 6 decimals.
const CASH: Address = Address::repeat_byte(6);
/// Listed as `GOLD`, with 18 decimals.
const GOLD: Address = Address::repeat_byte(7);
/// Both listed as `TWIN`.
const TWINS: [Address; 2] = [Address::repeat_byte(8), Address::repeat_byte(9)];

fn token(symbol: &str, decimals: u8) -> Token {
    Token { symbol: symbol.into(), decimals, rule: TokenRule::Standard }
}

fn token_list() -> Tokens {
    let mut tokens = Tokens::default();
    tokens.import([(CASH, token("CASH", 6)), (GOLD, token("GOLD", 18))]);
    tokens.import(TWINS.map(|twin| (twin, token("TWIN", 2))));
    tokens
}

fn ignoring(columns: &str) -> Options {
    Options { ignore_columns: columns.split_terminator(',').map(Into::into).collect(), ..Options::default() }
}

fn naming(text: &str) -> Options {
    Options { ignore_text: text.split('|').map(Into::into).collect(), ..Options::default() }
}

/// Reads books against the funds `Oak I` and `Yew`, and [`token_list`].
fn books_with(file: impl AsRef<[u8]>, options: &Options, unit: Option<Unit>) -> Result<BooksFile, ImportError> {
    let tokens = token_list();
    let lists = Lists { funds: &["Oak I", "Yew"], tokens: &tokens, tokens_version: tokens.version };
    import::books(file.as_ref(), options, unit, lists)
}

fn books(file: impl AsRef<[u8]>) -> Result<BooksFile, ImportError> {
    books_with(file, &Options::default(), None)
}

fn funds_with(file: impl AsRef<[u8]>, options: &Options) -> Result<BTreeMap<String, Vec<Ownership>>, ImportError> {
    import::funds(file.as_ref(), options, &Funds::default()).map(|(funds, _)| funds)
}

fn funds(file: impl AsRef<[u8]>) -> Result<BTreeMap<String, Vec<Ownership>>, ImportError> {
    funds_with(file, &Options::default())
}

fn own_table(file: impl AsRef<[u8]>) -> Result<import::AnyTable, ImportError> {
    import::any_table(file.as_ref(), &Options::default(), None)
}

/// Every balance in base units, by fund and token.
#[track_caller]
fn amounts(read: Result<BooksFile, ImportError>) -> Vec<String> {
    read.unwrap()
        .books
        .funds
        .values()
        .flat_map(holdings::FundBooks::totals)
        .map(|(_, amount)| amount.to_string())
        .collect()
}

#[track_caller]
fn assert_refused(result: Result<impl Debug, ImportError>, line: impl Into<Option<u64>>, cause: &str) {
    let error = result.expect_err(cause);
    assert!(error.line == line.into() && error.cause.contains(cause), "{cause}: {error}");
}
