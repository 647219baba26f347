//! The versioned list of tokens: how each is displayed, and which of its events move balances.

use crate::{TokensVersion, digest::digest, numbering::Numbering, size::Size};
use corvid::{Address, B256, token::Form};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeSeq};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// What a token takes in memory, and each of its descriptions beside the symbol.
const TOKEN_BYTES: usize = 96;
const DESCRIPTION_BYTES: usize = 64;

/// How a token's events enter balances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenRule {
    /// By ERC-20 transfers, and its items by those of ERC-721 and ERC-1155.
    #[default]
    Standard,
    /// It also mints by `Deposit` and burns by `Withdrawal`.
    Wrapped,
    /// Its transfers name an item, not an amount. Its one balance is the number of items.
    NonFungible,
    /// It is fungible, though its transfers have the amount in a topic.
    IndexedAmount,
    /// It is in no balance, since its ABI says that its transfers are not ERC-20's. No list has this rule: a decoder gives it.
    Unread,
}

impl TokenRule {
    /// Whether events of this form enter the token's own balance.
    #[inline]
    pub fn counts(self, form: Form) -> bool {
        match form {
            Form::Transfer => self != TokenRule::Unread,
            Form::IndexedTransfer => matches!(self, TokenRule::NonFungible | TokenRule::IndexedAmount),
            Form::Wrapping => self == TokenRule::Wrapped,
            Form::MultiToken | Form::Other => false,
        }
    }

    /// Whether they enter the balances of its single items, in a version that [counts those](Tokens::counts_items).
    /// No form is counted in both ways.
    #[inline]
    pub fn counts_items(self, form: Form) -> bool {
        match self {
            TokenRule::Standard | TokenRule::Wrapped => matches!(form, Form::IndexedTransfer | Form::MultiToken),
            TokenRule::IndexedAmount => form == Form::MultiToken,
            TokenRule::NonFungible | TokenRule::Unread => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub symbol: String,
    pub decimals: u8,
    pub rule: TokenRule,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tokens {
    /// Each description that a token has had, under the version that brought it, oldest first.
    by_address: OrdMap<Address, Vec<(TokensVersion, Token)>>,
    /// The tokens that have had another rule than the standard one.
    ever_ruled: OrdSet<Address>,
    /// From version 1 on.
    digests: Vector<B256>,
    pub version: TokensVersion,
    #[serde(skip)]
    pub(crate) numbering: Numbering,
    #[serde(skip)]
    by_symbol: BySymbol,
    /// The first version that counts items. `None` in a list that 0.4.0 or an earlier release left.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_4")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    items_from: Option<TokensVersion>,
}

/// Each token under the key of every symbol that it has had, sorted. It is made when first needed, once for all clones.
#[derive(Clone, Debug, Default)]
struct BySymbol(Arc<OnceLock<Vec<(u32, Address)>>>);

/// It follows from the rest of the list.
impl PartialEq for BySymbol {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// What a version's digest is of. The newest has every token.
struct NewestRows<'a>(&'a Tokens);

impl Serialize for NewestRows<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut rows = out.serialize_seq(Some(self.0.by_address.len()))?;
        for (address, token) in self.0.iter(self.0.version) {
            rows.serialize_element(&(address, &token.symbol, token.decimals, token.rule))?;
        }
        rows.end()
    }
}

impl Default for Tokens {
    fn default() -> Self {
        Self { items_from: Some(TokensVersion(0)), ..Self::without_items() }
    }
}

fn at(descriptions: &[(TokensVersion, Token)], version: TokensVersion) -> Option<&Token> {
    descriptions.iter().rfind(|(since, _)| *since <= version).map(|(_, token)| token)
}

impl Tokens {
    /// The empty list of an earlier release.
    pub fn without_items() -> Self {
        let (by_address, ever_ruled, digests, version, numbering, by_symbol) = Default::default();
        Self { by_address, ever_ruled, digests, version, numbering, by_symbol, items_from: None }
    }

    /// Whether ERC-721 and ERC-1155 items are in balances. An earlier release's versions keep their answers.
    pub fn counts_items(&self, version: TokensVersion) -> bool {
        self.items_from.is_some_and(|first| first <= version)
    }

    /// Gives an earlier release's list a new version, with the same tokens, that counts items.
    pub(crate) fn start_counting_items(&mut self) {
        if self.items_from.is_none() {
            self.digests.push_back(self.digests.last().copied().unwrap_or_default());
            self.version = TokensVersion(self.numbering.number(self.count()));
            self.items_from = Some(self.version);
        }
    }

    pub fn get(&self, address: &Address, version: TokensVersion) -> Option<&Token> {
        at(self.by_address.get(address)?, version)
    }

    /// The lowest token from `address` on that some version has.
    pub fn first_from(&self, address: &Address) -> Option<&Address> {
        self.by_address.get_next(address).map(|(address, _)| address)
    }

    /// Every token in `version`, by address.
    pub fn iter(&self, version: TokensVersion) -> impl Iterator<Item = (&Address, &Token)> {
        self.by_address.iter().filter_map(move |(address, all)| Some((address, at(all, version)?)))
    }

    /// Like [`Self::iter`], for a reader that keeps its place for long.
    pub fn into_listed(self, version: TokensVersion) -> impl Iterator<Item = (Address, Token)> {
        let describe = move |(address, all): (_, Vec<(TokensVersion, Token)>)| {
            Some((address, all.into_iter().rfind(|(since, _)| *since <= version)?.1))
        };
        self.by_address.into_iter().filter_map(describe)
    }

    /// The tokens in `version` whose symbols have the key of `symbol`, and perhaps others, by address.
    ///
    /// All callers must pass the same `key`. The first call after an import passes over the list, and others wait for that.
    pub fn with_symbol_like(
        &self,
        symbol: &str,
        key: fn(&str) -> u32,
        version: TokensVersion,
    ) -> impl Iterator<Item = (Address, &Token)> + use<'_> {
        let index = self.by_symbol.0.get_or_init(|| {
            let mut index = Vec::with_capacity(self.by_address.len());
            for (&address, descriptions) in &self.by_address {
                index.extend(descriptions.iter().map(|(_, token)| (key(&token.symbol), address)));
            }
            index.sort_unstable();
            index.dedup();
            index.shrink_to_fit();
            index
        });
        let sought = key(symbol);
        let alike = index[index.partition_point(|it| it.0 < sought)..].iter().take_while(move |it| it.0 == sought);
        alike.filter_map(move |&(_, address)| Some((address, self.get(&address, version)?)))
    }

    /// The tokens whose rule in `version` is not the standard one, by address. It visits no ordinary token.
    pub fn rules(&self, version: TokensVersion) -> impl Iterator<Item = (Address, TokenRule)> {
        let rules =
            self.ever_ruled.iter().filter_map(move |address| Some((*address, self.get(address, version)?.rule)));
        rules.filter(|(_, rule)| *rule != TokenRule::Standard)
    }

    /// Equal lists have equal digests, however they came about, unless only one of them counts items.
    pub fn digest(&self, version: TokensVersion) -> B256 {
        let place = self.numbering.place(version.0, self.count()).expect("the version is there");
        let of_list = place.checked_sub(1).map_or(B256::ZERO, |nth| self.digests[nth]);
        if self.counts_items(version) { digest(&("items", of_list)) } else { of_list }
    }

    /// False for one that is yet to come, or whose number was skipped.
    pub fn has(&self, version: TokensVersion) -> bool {
        self.numbering.place(version.0, self.count()).is_some()
    }

    pub(crate) fn count(&self) -> usize {
        self.digests.len()
    }

    pub(crate) fn size(&self) -> Size {
        let (count, descriptions) = (self.by_address.len(), self.by_address.values().flatten());
        let described: usize = descriptions.map(|(_, token)| DESCRIPTION_BYTES + token.symbol.len()).sum();
        Size { count, bytes: count * TOKEN_BYTES + described }
    }

    /// What a description would add to that.
    pub(crate) fn growth(&self, address: &Address, token: &Token) -> Size {
        let bytes = DESCRIPTION_BYTES + token.symbol.len();
        match self.get(address, self.version) {
            None => Size { count: 1, bytes: TOKEN_BYTES + bytes },
            Some(known) if known != token => Size { count: 0, bytes },
            Some(_) => Size::default(),
        }
    }

    /// Whether making its imports again gives the same, digests included.
    pub(crate) fn is_intact(&self) -> bool {
        let mut imports = BTreeMap::<TokensVersion, Vec<_>>::new();
        for (&address, descriptions) in &self.by_address {
            for (version, token) in descriptions {
                imports.entry(*version).or_default().push((address, token.clone()));
            }
        }
        let mut again = Self { numbering: self.numbering.clone(), ..Self::without_items() };
        again.items_from = self.items_from.filter(|first| first.0 == 0);
        imports.extend(self.items_from.map(|first| (first, Vec::new())));
        for tokens in imports.into_values() {
            if tokens.is_empty() { again.start_counting_items() } else { _ = again.import(tokens) }
        }
        again == *self
    }

    /// Describes the tokens named, and leaves the others. An import that changes nothing makes no version.
    pub fn import(&mut self, tokens: impl IntoIterator<Item = (Address, Token)>) -> TokensVersion {
        let after = TokensVersion(self.numbering.number(self.count() + 1));
        for (address, token) in tokens {
            if self.get(&address, after) != Some(&token) {
                self.ever_ruled.extend((token.rule != TokenRule::Standard).then_some(address));
                self.by_address.entry(address).or_insert_with(|| Vec::with_capacity(1)).push((after, token));
                self.version = after;
            }
        }
        if self.version == after {
            self.by_symbol = BySymbol::default();
            self.digests.push_back(digest(&NewestRows(self)));
        }
        self.version
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn a_digest_is_that_of_the_encoded_rows() {
        use sha2::{Digest, Sha256};
        let token = Token { symbol: "CASH".into(), decimals: 6, rule: TokenRule::Wrapped };
        let mut tokens = Tokens::without_items();
        tokens.import((0..200).map(|nth| (Address::with_last_byte(nth), token.clone())));
        let version = tokens.import([(Address::ZERO, Token { decimals: 2, ..token })]);
        let rows =
            Vec::from_iter(tokens.iter(version).map(|(address, it)| (address, &it.symbol, it.decimals, it.rule)));
        assert_eq!(tokens.digest(version)[..], Sha256::digest(postcard::to_stdvec(&rows).unwrap())[..]);
    }

    #[test]
    fn the_list_is_passed_over_once_after_each_import_however_many_ask_by_symbol() {
        thread_local!(static KEYS: Cell<usize> = const { Cell::new(0) });
        fn key(symbol: &str) -> u32 {
            KEYS.set(KEYS.get() + 1);
            symbol.parse().unwrap()
        }
        let listed = |nth: u8, symbol: u8| {
            (Address::with_last_byte(nth), Token { symbol: symbol.to_string(), decimals: 0, rule: TokenRule::Standard })
        };
        let find = |tokens: &Tokens, symbol, version| {
            Vec::from_iter(tokens.clone().with_symbol_like(symbol, key, version).map(|(address, _)| address[19]))
        };
        let mut tokens = Tokens::default();
        let first = tokens.import((0..100).map(|nth| listed(nth, nth)));
        assert_eq!((find(&tokens, "7", first), KEYS.take()), (vec![7], 101));
        assert_eq!((find(&tokens, "8", first), KEYS.take()), (vec![8], 1));

        let second = tokens.import([listed(200, 7)]);
        assert_eq!((find(&tokens, "7", second), KEYS.take()), (vec![7, 200], 102));
        assert_eq!((find(&tokens, "7", first), KEYS.take()), (vec![7], 1));
    }
}
