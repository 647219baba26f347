//! The tokens file.

use crate::cell::{self, Cell};
use crate::header::{Column, Holds, same_words};
use crate::names::as_typed;
use crate::table::read_rows;
use crate::{ImportError, Options, TitleLines};
use corvid::Address;
use ledger::{Token, TokenRule, Tokens};
use std::collections::BTreeMap;

const COLUMNS: [Column; 4] = [
    Column::required("token", &["token address", "contract address", "contract", "address", "token"])
        .of(Holds::Addresses),
    Column::required("symbol", &["symbol", "token symbol", "ticker", "token"]),
    Column::required("decimals", &["decimals", "token decimals"]).of(Holds::Decimals),
    Column::optional("rule", &["rule"]),
];

const RULES: [(&str, TokenRule); 5] = [
    ("standard", TokenRule::Standard),
    ("wrapped", TokenRule::Wrapped),
    ("non_fungible", TokenRule::NonFungible),
    ("not fungible", TokenRule::NonFungible),
    ("indexed_amount", TokenRule::IndexedAmount),
];

/// Reads a file for [`ledger::Command::ImportTokens`]. A token keeps its rule in `list` unless the file gives another.
pub fn tokens(
    bytes: &[u8],
    options: &Options,
    list: &Tokens,
) -> Result<(Vec<(Address, Token)>, TitleLines), ImportError> {
    let mut tokens = BTreeMap::new();
    let header = read_rows(bytes, options, &COLUMNS, |_, [token, symbol, decimals, rule]| {
        let address = token.parse(cell::address)?;
        let listed = list.get(&address, list.version);
        if listed.is_none_or(|listed| listed.symbol != symbol.text) {
            symbol.parse(cell::check_new_name)?;
        }
        let (symbol, listed) =
            (as_typed(symbol.parse(cell::name)?), listed.map(|token| token.rule).unwrap_or_default());
        let token = Token { symbol, decimals: decimals.decimals()?, rule: rule_of(rule, listed)? };
        match tokens.insert(address, token.clone()) {
            Some(other) if other != token => Err(format!("an earlier line describes {address:#x} differently")),
            _ => Ok(()),
        }
    })?;
    Ok((tokens.into_iter().collect(), header.title_lines()))
}

fn rule_of(cell: Cell, listed: TokenRule) -> Result<TokenRule, String> {
    match cell.text {
        "" if cell.is_present && listed != TokenRule::Standard => {
            Err("rule is empty, but the token has one: repeat it, or write standard to remove it".into())
        }
        "" => Ok(listed),
        text => {
            let rule = RULES.iter().find(|(name, _)| same_words(name, text)).map(|&(_, rule)| rule);
            rule.ok_or_else(|| cell.complaint("is none of standard, wrapped, non_fungible and indexed_amount"))
        }
    }
}
