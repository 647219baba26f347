//! What one answer knows of tokens: their rules and labels in its version of the list, and their marks at its block.

use crate::{AsOf, HoldingsError, Label, Marks};
use accounts::emitters::{Emitted, Sign};
use corvid::token::Form;
use corvid::{Address, Asset, B256, Height, Network};
use foldhash::HashMap;
use holdings_index::overdrafts::Listed;
use holdings_index::posting::{ItemPosting, Kind, Posting};
use holdings_index::section::{self, Excerpt, Malformed, rank};
use ledger::{DecoderVersion, State, TokenRule, TokensVersion};
use parking_lot::{Mutex, MutexGuard};
use segment::Decoder;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

/// How many pairs of a token list and a decoder have their rules kept.
const REMEMBERED_VERSIONS: usize = 8;

/// The rules other than the standard one, in one version of the list and one of the decoder.
#[derive(Clone, PartialEq, Eq)]
pub struct Rules {
    listed: Listed,
    counts_items: bool,
    coin_logs: Option<Address>,
}

/// How one contract's events enter balances.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    pub listed: TokenRule,
    counts_items: bool,
    /// It is no token, so its events are neither in a balance nor unexplained.
    is_coin: bool,
}

impl Rule {
    /// Whether events of this form enter the token's own balance.
    #[inline]
    pub fn counts(self, form: Form) -> bool {
        !self.is_coin && self.listed.counts(form)
    }

    #[inline]
    pub fn counts_items(self, form: Form) -> bool {
        !self.is_coin && self.counts_items && self.listed.counts_items(form)
    }

    /// Whether they enter either kind of balance.
    #[inline]
    pub fn reads(self, form: Form) -> bool {
        self.counts(form) || self.counts_items(form)
    }

    #[inline]
    pub fn leaves_unexplained(self, form: Form) -> bool {
        !self.is_coin && !self.reads(form)
    }

    /// Whether their count is a guess if the contract also reports in ERC-1155. Each may be a move, or a second report of one.
    #[inline]
    pub fn may_guess(self, form: Form) -> bool {
        form == Form::IndexedTransfer && self.counts_items(form)
    }

    /// The postings of each item that counts, in order of ID.
    #[inline]
    pub fn by_item(self, items: &mut Vec<ItemPosting>) -> impl Iterator<Item = &[ItemPosting]> {
        items.retain(|(_, posting)| self.counts_items(posting.form));
        // Sums have theirs in order, and a stable sort merges such runs.
        items.sort_by_key(|it| it.0);
        items.chunk_by(|a, b| a.0 == b.0)
    }
}

impl Rules {
    pub fn new(view: &State, tokens: TokensVersion, decoder: DecoderVersion) -> Result<Self, HoldingsError> {
        let counts_items = view.tokens.counts_items(tokens);
        let coin_logs =
            (!view.chain_kind.is_corvid()).then(|| Network::of(view.chain.unwrap_or_default().id).coin_logs);
        let listed = remembered(&view.tokens, tokens, self::decoder(view, decoder)?);
        Ok(Self { listed, counts_items, coin_logs })
    }

    /// How many tokens have one.
    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// The address whose logs are of the chain's native coin, and no token's.
    pub fn coin_logs(&self) -> Option<Address> {
        self.coin_logs
    }

    pub fn counts_items(&self) -> bool {
        self.counts_items
    }

    pub(crate) fn listed(&self) -> Listed {
        self.listed.clone()
    }

    /// By address.
    pub fn list(&self) -> BTreeMap<Address, TokenRule> {
        self.listed.iter().map(|(&token, &rule)| (token, rule)).collect()
    }

    #[inline]
    pub(crate) fn of(&self, token: &Address) -> Rule {
        let is_coin = self.coin_logs == Some(*token);
        Rule { listed: self.listed.get(token).copied().unwrap_or_default(), counts_items: self.counts_items, is_coin }
    }
}

pub(crate) fn decoder(view: &State, version: DecoderVersion) -> Result<Arc<Decoder>, HoldingsError> {
    Decoder::of(&view.decoders, version).map_err(|error| HoldingsError::Unavailable(error.to_string()))
}

/// A question about many funds needs the rules for each of them.
fn remembered(list: &ledger::Tokens, version: TokensVersion, decoder: Arc<Decoder>) -> Listed {
    /// The last that was used comes first.
    static KEPT: Mutex<Vec<(B256, Weak<Decoder>, Listed)>> = Mutex::new(Vec::new());
    let Some(digest) = list.has(version).then(|| list.digest(version)) else { return listed(list, version, &decoder) };
    let mut kept = KEPT.lock();
    let entry = match kept.iter().position(|it| it.0 == digest && it.1.as_ptr() == Arc::as_ptr(&decoder)) {
        Some(nth) => kept.remove(nth),
        None => (digest, Arc::downgrade(&decoder), MutexGuard::unlocked(&mut kept, || listed(list, version, &decoder))),
    };
    kept.truncate(REMEMBERED_VERSIONS - 1);
    kept.insert(0, entry);
    kept[0].2.clone()
}

fn listed(list: &ledger::Tokens, version: TokensVersion, decoder: &Decoder) -> Listed {
    let mut rules: HashMap<Address, TokenRule> = list.rules(version).collect();
    // No rule counts an event that the token's bound ABI lays out in another way.
    for token in decoder.contested_wrappers() {
        if rules.get(&token) == Some(&TokenRule::Wrapped) {
            rules.remove(&token);
        }
    }
    rules.extend(decoder.contested_tokens().map(|token| (token, TokenRule::Unread)));
    Arc::new(rules)
}

/// Whether a posting comes from an event that only tokens emit. That spares a probe of the list of emitters.
#[inline]
pub fn shows_token(posting: &Posting) -> bool {
    posting.form != Form::Other
}

#[derive(Clone)]
pub struct Tokens {
    list: ledger::Tokens,
    version: TokensVersion,
    rules: Rules,
    emitted: Emitted,
    /// That of the marks.
    pub(crate) block: Height,
}

impl Tokens {
    pub fn new(as_of: &AsOf, emitted: Emitted) -> Result<Self, HoldingsError> {
        let (list, version) = (as_of.view.tokens.clone(), as_of.tokens);
        Ok(Self { rules: Rules::new(&as_of.view, version, as_of.decoder)?, list, version, emitted, block: as_of.block })
    }

    #[inline]
    pub(crate) fn rule(&self, token: &Address) -> Rule {
        self.rules.of(token)
    }

    pub fn labels(&self, assets: impl Iterator<Item = Asset>) -> Vec<Label> {
        let assets: Vec<Asset> = assets.collect();
        let by_token = || assets.chunk_by(|a, b| a.token == b.token);
        let marked = by_token().zip(self.marks(&Vec::from_iter(by_token().map(|same| same[0].token))));
        marked.flat_map(|(same, marks)| same.iter().map(move |&asset| self.label(asset, marks))).collect()
    }

    /// An item's amount is a count, whatever the decimals of its contract.
    pub fn label(&self, Asset { token, token_id }: Asset, marks: Marks) -> Label {
        let listed = self.list.get(&token, self.version);
        Label {
            symbol: listed.map(|it| it.symbol.clone()),
            decimals: token_id.map(|_| 0).or(listed.map(|it| it.decimals)),
            rule: Some(self.rule(&token).listed).filter(|&rule| rule != TokenRule::Standard),
            marks,
            negative: false,
        }
    }

    /// Tells of contracts that come in rising order whether the list has them, at a look-up for each that it does.
    pub fn is_listed_in_order(&self) -> impl FnMut(&Address) -> bool {
        let mut next = Some(&Address::ZERO);
        move |contract| {
            if next.is_some_and(|next| rank(next) < rank(contract)) {
                next = self.list.first_from(contract);
            }
            next == Some(contract) && self.list.get(contract, self.version).is_some()
        }
    }

    /// Many at once take far less time for each.
    pub fn marks(&self, tokens: &[Address]) -> Vec<Marks> {
        let mut marks = vec![Marks::default(); tokens.len()];
        self.emitted.each_undecoded(tokens, |nth| marks[nth].undecoded = true);
        self.each_unexplained(tokens, |nth, _| marks[nth].unexplained = true);
        marks
    }

    /// The block of the token's first unexplained event.
    pub fn first_unexplained(&self, token: &Address) -> Option<Height> {
        let mut blocks = Vec::new();
        self.each_unexplained(&[*token], |_, block| blocks.push(block));
        blocks.into_iter().min()
    }

    /// Gives a token's place with the first block of each form of event that is unexplained.
    fn each_unexplained(&self, tokens: &[Address], mut each: impl FnMut(usize, Height)) {
        // The list of emitters is locked while it is read, so it is not asked again from within.
        let mut irregular = Vec::new();
        self.emitted.each(tokens, |nth, sign, block| {
            if let Sign::Irregular(form) = sign {
                irregular.push((nth, form, block));
            }
        });
        irregular.retain(|&(nth, form, _)| self.is_unexplained(&tokens[nth], form));
        irregular.into_iter().for_each(|(nth, _, block)| each(nth, block));
    }

    /// Whether the token's events of this form are in no balance, or are counted by a guess.
    #[inline]
    pub fn is_unexplained(&self, token: &Address, form: Form) -> bool {
        let rule = self.rule(token);
        rule.leaves_unexplained(form) || (rule.may_guess(form) && self.use_erc_1155(&[*token])[0])
    }

    /// How many are unexplained of some events that name a wallet. They are counted by contract and form, in any order.
    pub(crate) fn count_unexplained(&self, counts: &[(Address, Form, i64)]) -> i64 {
        let (mut sum, mut contracts, mut doubts) = (0, Vec::new(), Vec::new());
        for &(contract, form, count) in counts {
            let rule = self.rule(&contract);
            let needed = match (rule.leaves_unexplained(form), rule.may_guess(form)) {
                (true, _) if form != Form::Other || self.list.get(&contract, self.version).is_some() => {
                    sum += count;
                    continue;
                }
                (true, _) => Sign::Token,
                (false, true) => Sign::Irregular(Form::MultiToken),
                (false, false) => continue,
            };
            contracts.push(contract);
            doubts.push((needed, count));
        }
        self.emitted.each(&contracts, |nth, sign, _| {
            sum += if sign == doubts[nth].0 { std::mem::take(&mut doubts[nth].1) } else { 0 };
        });
        sum
    }

    /// Which of some contracts have emitted a well-formed ERC-1155 transfer.
    pub fn use_erc_1155(&self, contracts: &[Address]) -> Vec<bool> {
        let mut use_it = vec![false; contracts.len()];
        self.emitted.each(contracts, |nth, sign, _| use_it[nth] |= sign == Sign::Irregular(Form::MultiToken));
        use_it
    }

    /// Which of some contracts, in rising order, are tokens.
    pub fn are_tokens(&self, contracts: &[Address]) -> Vec<bool> {
        let mut are_tokens: Vec<bool> = contracts.iter().map(self.is_listed_in_order()).collect();
        self.emitted.each(contracts, |nth, sign, _| are_tokens[nth] |= sign == Sign::Token);
        are_tokens
    }

    /// Gives each of a contract's assets in order, with the rule that measures it and its postings. It first drops those that
    /// the rule makes idle: legs that enter no balance, and counts of events that are explained or whose contract is no token.
    pub fn each_asset(
        &self,
        token: Address,
        (postings, items): (&mut Vec<Posting>, &mut Vec<ItemPosting>),
        mut each: impl FnMut(Asset, TokenRule, &[Posting]),
    ) {
        let (rule, mut is_token) = (self.rule(&token), postings.iter().any(shows_token).then_some(true));
        postings.retain(|posting| match posting.kind {
            Kind::Undecoded => true,
            Kind::Irregular => {
                self.is_unexplained(&token, posting.form)
                    && *is_token.get_or_insert_with(|| self.are_tokens(&[token])[0])
            }
            _ => rule.counts(posting.form),
        });
        if !postings.is_empty() {
            each(token.into(), rule.listed, postings);
        }
        let mut own = Vec::new();
        for same in rule.by_item(items) {
            own.clear();
            own.extend(same.iter().map(|(_, posting)| posting.of_item()));
            each(Asset::item(token, same[0].0), TokenRule::Standard, &own);
        }
    }

    /// [`Self::each_asset`] of every contract in the excerpts, in order.
    pub fn merge(
        &self,
        excerpts: &[Excerpt],
        mut each: impl FnMut(Asset, TokenRule, &[Posting]),
    ) -> Result<(), Malformed> {
        section::merge_with_items(excerpts, |token, postings, items| {
            self.each_asset(token, (postings, items), &mut each)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rules_of_one_list_are_built_once_and_never_taken_for_those_of_another() {
        let rules = |rule| {
            let mut view = State::default();
            let version =
                view.tokens.import([(Address::ZERO, ledger::Token { symbol: "A".into(), decimals: 0, rule })]);
            Rules::new(&view, version, view.decoders.active).unwrap()
        };
        let [first, other, again] = [TokenRule::Wrapped, TokenRule::NonFungible, TokenRule::Wrapped].map(rules);
        assert!(Arc::ptr_eq(&first.listed, &again.listed));
        assert_eq!(other.of(&Address::ZERO).listed, TokenRule::NonFungible);
    }
}
