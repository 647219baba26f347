//! Funds, books and token lists from CSV files as people save them. A file is taken whole or not at all.

mod cell;
mod sheet;

use corvid::Address;
use foldhash::HashMap;
use holdings::{Amount, Books};
use ledger::{Funds, Ownership, Token};
use sheet::{Column, read_rows};
use std::collections::BTreeMap;
use unicode_normalization::UnicodeNormalization;

/// Why a file was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct ImportError {
    /// Counted from 1, as an editor shows it.
    pub line: u64,
    pub cause: String,
}

/// Reads `fund`, `wallet` and optionally `from_block` and `to_block`, for [`ledger::Command::ImportFunds`].
pub fn funds(bytes: &[u8]) -> Result<BTreeMap<String, Vec<Ownership>>, ImportError> {
    funds_beside(bytes, &Funds::default())
}

/// Like [`funds`], and also refuses a new name that is another spelling of a registered one.
pub fn funds_beside(bytes: &[u8], registry: &Funds) -> Result<BTreeMap<String, Vec<Ownership>>, ImportError> {
    let registered: HashMap<_, _> = registry.iter(registry.version).map(|(name, _)| (plain(name), name)).collect();
    let columns = [
        Column::Required("fund"),
        Column::Required("wallet"),
        Column::Optional("from_block"),
        Column::Optional("to_block"),
    ];
    let mut funds = HashMap::default();
    let mut spellings = BTreeMap::new();
    read_rows(bytes, columns, |_, [fund, wallet, from, to]| {
        let fund = fund.parse(cell::name)?;
        if !funds.contains_key(fund) {
            // Taken as two funds, each would silently lack the other's wallets.
            if let Some(other) = registered.get(&plain(fund)).filter(|_| registry.get(fund, registry.version).is_none())
            {
                return Err(format!(
                    "fund {fund:?} is registered as {other:?}: use that spelling, or a different name"
                ));
            }
            if let Some(other) = spellings.insert(plain(fund), fund.to_owned()) {
                return Err(format!("fund {fund:?} is spelled {other:?} on an earlier line: use one spelling"));
            }
        }
        let (from_block, to_block) = (from.parse(cell::block)?.unwrap_or(0), to.parse(cell::block)?);
        if let Some(to) = to_block.filter(|&to| to <= from_block) {
            return Err(format!(
                "to_block {to} must be above from_block {from_block}: it is the first block not owned"
            ));
        }
        let ownership = Ownership { wallet: wallet.parse(cell::address)?, from_block, to_block };
        rows_of(&mut funds, fund).push(ownership);
        Ok(())
    })?;
    Ok(funds.into_iter().collect())
}

/// Reads `fund`, `token` and `amount`, the last in the token's smallest unit.
pub fn books(bytes: &[u8]) -> Result<Books, ImportError> {
    let columns = ["fund", "token", "amount"].map(Column::Required);
    let mut rows = HashMap::<String, Vec<(Address, u64, Amount)>>::default();
    read_rows(bytes, columns, |line, [fund, token, amount]| {
        let row = (token.parse(cell::address)?, line, amount.parse(cell::amount)?);
        rows_of(&mut rows, fund.parse(cell::name)?).push(row);
        Ok(())
    })?;
    let mut books = Books::default();
    for (fund, mut rows) in BTreeMap::from_iter(rows) {
        rows.sort_unstable_by_key(|(token, line, _)| (*token, *line));
        if let Some([(token, first, _), (_, line, _)]) = rows.array_windows().find(|[a, b]| a.0 == b.0) {
            let cause = format!("{fund} has token {token:#x} on line {first} too: give one total for each token");
            return Err(ImportError { line: *line, cause });
        }
        books.funds.insert(fund, rows.into_iter().map(|(token, _, amount)| (token, amount)).collect());
    }
    Ok(books)
}

/// Reads `token`, `symbol` and `decimals`, for [`ledger::Command::ImportTokens`].
pub fn tokens(bytes: &[u8]) -> Result<Vec<(Address, Token)>, ImportError> {
    let mut tokens = BTreeMap::new();
    read_rows(bytes, ["token", "symbol", "decimals"].map(Column::Required), |_, [token, symbol, decimals]| {
        let address = token.parse(cell::address)?;
        let (symbol, decimals) = (symbol.parse(cell::name)?.to_owned(), decimals.parse(cell::decimals)?);
        let token = Token { symbol, decimals, rule: Default::default() };
        match tokens.insert(address, token.clone()) {
            Some(other) if other != token => Err(format!("an earlier line describes {address:#x} differently")),
            _ => Ok(()),
        }
    })?;
    Ok(tokens.into_iter().collect())
}

/// What all spellings of a name share, whatever their case, their spacing and the way that accents are encoded.
fn plain(name: &str) -> String {
    let is_unseen =
        |c: &char| c.is_whitespace() || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    name.nfkc().filter(|c| !is_unseen(c)).collect::<String>().to_lowercase()
}

/// Like `entry`, without copying the name for every row.
fn rows_of<'a, T>(funds: &'a mut HashMap<String, Vec<T>>, fund: &str) -> &'a mut Vec<T> {
    if !funds.contains_key(fund) {
        funds.insert(fund.to_owned(), Vec::new());
    }
    funds.get_mut(fund).expect("it was just added")
}
