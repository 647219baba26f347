//! Finds the funds and tokens that a books file names in the registered lists.

use crate::ImportError;
use crate::cell::{self, Cell, quoted};
use crate::names::{Names, as_typed, key, outline, plain, spelled};
use corvid::{Address, Asset};
use foldhash::HashMap;
use ledger::{TokenRule, Tokens, TokensVersion};
use std::{collections::BTreeMap, sync::Arc};

/// Spellings of tokens that are remembered, so that a checksum or a symbol is worked out once.
const MAX_REMEMBERED: usize = 1 << 18;

/// What books are read against.
#[derive(Clone, Copy)]
pub struct Lists<'a> {
    /// The registered funds that the user may see.
    pub funds: &'a [&'a str],
    pub tokens: &'a Tokens,
    pub tokens_version: TokensVersion,
}

/// That of each fund in a file.
pub type FirstLines = BTreeMap<String, u64>;

/// Numbers a file's funds in order of appearance. All spellings of a name are one fund.
pub struct FundNames<'a> {
    registered: Names<'a>,
    names: Vec<String>,
    /// The first line of each.
    lines: Vec<u64>,
    by_written: HashMap<String, usize>,
    /// By the registered name, or by the plain form of one that is not registered.
    by_identity: HashMap<Result<&'a str, String>, usize>,
}

impl<'a> FundNames<'a> {
    pub fn new(lists: Lists<'a>) -> Self {
        Self {
            registered: Names::new(lists.funds),
            names: Vec::new(),
            lines: Vec::new(),
            by_written: HashMap::default(),
            by_identity: HashMap::default(),
        }
    }

    pub fn knows(&self, name: &str) -> bool {
        self.by_written.contains_key(name) || !self.registered.find(name).is_empty()
    }

    pub fn number(&mut self, fund: Cell, line: u64) -> Result<usize, String> {
        if let Some(&nth) = self.by_written.get(fund.text) {
            return Ok(nth);
        }
        let written = fund.parse(cell::name)?;
        let (identity, name) = match self.registered.find(written)[..] {
            [] => (Err(plain(written)), as_typed(written)),
            [name] => (Ok(name), name.to_owned()),
            [a, b, ..] => return Err(fund.complaint(&format!("could be {a:?} or {b:?}: spell it as one"))),
        };
        let nth = *self.by_identity.entry(identity).or_insert_with(|| {
            self.names.push(name);
            self.lines.push(line);
            self.names.len() - 1
        });
        self.by_written.insert(written.to_owned(), nth);
        Ok(nth)
    }

    /// Whether a row is of another fund than the `only` one that is asked about. A total or a note is of none.
    pub fn is_other(&mut self, only: Option<&str>, [fund, token]: [Cell; 2], line: u64) -> bool {
        only.is_some_and(|only| {
            !token.text.is_empty() && self.number(fund, line).is_ok_and(|nth| self.names[nth] != only)
        })
    }

    /// Gives each fund's name with its `rows`, which are in the order of the numbers. It notes their `first_lines`.
    pub fn into_funds<T: Default>(self, mut rows: Vec<T>, first_lines: &mut FirstLines) -> Vec<(String, T)> {
        for (name, line) in self.names.iter().zip(self.lines) {
            first_lines.entry(name.clone()).and_modify(|first| *first = line.min(*first)).or_insert(line);
        }
        rows.resize_with(self.names.len(), T::default);
        self.names.into_iter().zip(rows).collect()
    }
}

/// The token that `text` names, as a books file might: by its address, or by a symbol that just one listed token has.
///
/// For a symbol it may block.
pub fn token_named(text: &str, tokens: &Tokens, tokens_version: TokensVersion) -> Result<Address, ImportError> {
    let found = TokenNames::new(Lists { funds: &[], tokens, tokens_version }).find(text.trim());
    found.map_err(|cause| ImportError::of_file(format!("the token {} {cause}", quoted(text))))
}

/// A cell that says nothing contradicts nothing.
fn is_spelling(symbol: Cell, listed: &str) -> bool {
    symbol.is_nil() || outline(cell::as_text(symbol.text)) == outline(listed)
}

pub struct TokenNames<'a> {
    lists: Lists<'a>,
    remembered: HashMap<String, Result<Address, String>>,
    /// The tokens of each symbol that several have.
    shared: HashMap<String, Arc<[Address]>>,
}

impl<'a> TokenNames<'a> {
    pub fn new(lists: Lists<'a>) -> Self {
        Self { lists, remembered: HashMap::default(), shared: HashMap::default() }
    }

    pub fn knows(&self, text: &str) -> bool {
        cell::hex_digits(text).is_some() || self.alike(text).any(|(symbol, _)| plain(symbol) == plain(text))
    }

    /// The token of a row, whose `symbol` and `decimals`, if it has them, must not contradict the list.
    pub fn identify(&mut self, token: Cell, symbol: Cell, decimals: Cell) -> Result<Address, String> {
        let address = self.find(token.text).map_err(|cause| token.complaint(&cause))?;
        if !symbol.text.is_empty() && self.find(symbol.text) != Ok(address) {
            let meant = match cell::is_address(symbol.text) {
                true => [symbol.parse(cell::address)?].into(),
                false => self.all_listed_as(symbol.text),
            };
            if let Some(other) = meant.first().filter(|_| !meant.contains(&address)) {
                return Err(symbol.complaint(&format!("stands for {other:#x}, but the row's token is {address:#x}")));
            }
            let listed = self.lists.tokens.get(&address, self.lists.tokens_version);
            if let Some(listed) = listed.filter(|it| meant.is_empty() && !is_spelling(symbol, &it.symbol)) {
                return Err(symbol.complaint(&format!(
                    "is {} in the token list, for {address:#x}: correct one of them, or have the column ignored \
                     (--ignore-columns)",
                    quoted(&listed.symbol)
                )));
            }
        }
        if !decimals.text.is_empty() {
            let written = decimals.decimals()?;
            if let Some(listed) = self.listed_decimals(address).filter(|&listed| listed != written) {
                return Err(decimals.complaint(&format!("is {listed} in the token list: correct one of them")));
            }
        }
        Ok(address)
    }

    pub fn decimals(&self, token: Address) -> Result<u8, String> {
        self.listed_decimals(token).ok_or_else(|| {
            format!("the decimals of {token:#x} are unknown: have it added to the token list, or use base units")
        })
    }

    /// A token with the rule `non_fungible` has one balance for all its items, so an ID would go unread.
    pub fn asset(&self, token: Address, token_id: Cell) -> Result<Asset, String> {
        let rule = || self.lists.tokens.get(&token, self.lists.tokens_version).map(|token| token.rule);
        match token_id.token_id()? {
            Some(_) if rule() == Some(TokenRule::NonFungible) => Err(token_id.complaint(&format!(
                "cannot be told from the other items of {token:#x}, whose rule non_fungible keeps only their count: leave \
                 its IDs empty, or have it given the rule standard"
            ))),
            token_id => Ok(Asset { token, token_id }),
        }
    }

    /// Whether a whole one is known to be more than a base unit.
    pub fn has_two_units(&self, asset: Asset) -> bool {
        asset.token_id.is_none() && self.listed_decimals(asset.token) > Some(0)
    }

    fn listed_decimals(&self, token: Address) -> Option<u8> {
        self.lists.tokens.get(&token, self.lists.tokens_version).map(|token| token.decimals)
    }

    fn find(&mut self, text: &str) -> Result<Address, String> {
        // With no capital there is no checksum, and decoding is quicker than looking up.
        if text.starts_with("0x")
            && !text.bytes().fold(false, |has, byte| has | byte.is_ascii_uppercase())
            && let Ok(address) = cell::address(text)
        {
            return Ok(address);
        }
        if let Some(found) = self.remembered.get(text) {
            return found.clone();
        }
        let found = self.look_up(text);
        if self.remembered.len() < MAX_REMEMBERED {
            self.remembered.insert(text.to_owned(), found.clone());
        }
        found
    }

    fn look_up(&self, text: &str) -> Result<Address, String> {
        // An address is never taken for a symbol, which a token's maker chooses freely.
        if cell::is_address(text) {
            return Ok(cell::address(text)?);
        }
        match spelled(text, self.alike(text))[..] {
            [(_, token)] => Ok(token),
            [] if cell::hex_digits(text).is_some() => Ok(cell::address(text)?),
            [] => Err("is neither an address nor a symbol in the token list".into()),
            [(symbol, a), (_, b), ..] => {
                Err(format!("could be {a:#x} or {b:#x}, both listed as {}: give the address", quoted(symbol)))
            }
        }
    }

    fn all_listed_as(&mut self, symbol: &str) -> Arc<[Address]> {
        if let Some(tokens) = self.shared.get(symbol) {
            return tokens.clone();
        }
        let tokens: Arc<[_]> = spelled(symbol, self.alike(symbol)).into_iter().map(|(_, token)| token).collect();
        if tokens.len() > 1 && self.shared.len() < MAX_REMEMBERED {
            self.shared.insert(symbol.to_owned(), tokens.clone());
        }
        tokens
    }

    /// The tokens whose symbols may be spellings of this one.
    fn alike(&self, symbol: &str) -> impl Iterator<Item = (&'a str, Address)> + use<'a> {
        let Lists { tokens, tokens_version, .. } = self.lists;
        tokens.with_symbol_like(symbol, key, tokens_version).map(|(address, token)| (token.symbol.as_str(), address))
    }
}
