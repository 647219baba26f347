//! What one answer knows of tokens: their rules and labels in its version of the list, and their marks at its block.

use crate::emitters::Emitted;
use crate::{AsOf, HoldingsError, Label, Marks};
use corvid::{Address, Height, token::Form};
use foldhash::HashMap;
use holdings_index::first_blocks::Fact;
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{self, Excerpt, Malformed, rank};
use ledger::{DecoderVersion, State, TokenRule, TokensVersion};
use std::{collections::BTreeMap, sync::Arc};

/// The rules other than the standard one, in one version of the list and one of the decoder.
#[derive(Clone)]
pub struct Rules(Arc<HashMap<Address, TokenRule>>);

impl Rules {
    pub fn new(view: &State, tokens: TokensVersion, decoder: DecoderVersion) -> Result<Self, HoldingsError> {
        let decoder = holdings_index::scan::decoder(view, decoder)?;
        let mut rules: HashMap<Address, TokenRule> = view.tokens.rules(tokens).collect();
        // No rule counts an event that the token's bound ABI lays out in another way.
        for token in decoder.contested_wrappers() {
            if rules.get(&token) == Some(&TokenRule::Wrapped) {
                rules.remove(&token);
            }
        }
        rules.extend(decoder.contested_tokens().map(|token| (token, TokenRule::Unread)));
        Ok(Self(Arc::new(rules)))
    }

    /// By address.
    pub fn list(&self) -> BTreeMap<Address, TokenRule> {
        self.0.iter().map(|(&token, &rule)| (token, rule)).collect()
    }

    #[inline]
    pub fn of(&self, token: &Address) -> TokenRule {
        self.0.get(token).copied().unwrap_or_default()
    }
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
}

impl Tokens {
    pub fn new(as_of: &AsOf, emitted: Emitted) -> Result<Self, HoldingsError> {
        let (list, version) = (as_of.view.tokens.clone(), as_of.tokens);
        Ok(Self { rules: Rules::new(&as_of.view, version, as_of.decoder)?, list, version, emitted })
    }

    #[inline]
    pub fn rule(&self, token: &Address) -> TokenRule {
        self.rules.of(token)
    }

    pub fn labels(&self, tokens: impl Iterator<Item = Address>) -> Vec<Label> {
        let tokens: Vec<Address> = tokens.collect();
        tokens.iter().zip(self.marks(&tokens)).map(|(token, marks)| self.label(token, marks)).collect()
    }

    pub fn label(&self, token: &Address, marks: Marks) -> Label {
        let listed = self.list.get(token, self.version);
        Label {
            symbol: listed.map(|it| it.symbol.clone()),
            decimals: listed.map(|it| it.decimals),
            rule: Some(self.rule(token)).filter(|&rule| rule != TokenRule::Standard),
            marks,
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
        self.emitted.each(tokens, |nth, fact| marks[nth].unexplained |= self.is_unexplained(&tokens[nth], fact));
        marks
    }

    /// The block of the token's first event that is neither harmless nor in its balances.
    pub fn first_unexplained(&self, token: &Address) -> Option<Height> {
        let mut blocks = Vec::new();
        self.emitted.each(&[*token], |_, fact| blocks.extend(self.is_unexplained(token, fact).then(|| fact.block())));
        blocks.into_iter().min()
    }

    #[inline]
    fn is_unexplained(&self, token: &Address, fact: Fact) -> bool {
        let (kind, form) = fact.kind();
        kind == Kind::Irregular && !self.rule(token).counts(form)
    }

    /// Which of some contracts, in rising order, are tokens.
    pub fn are_tokens(&self, contracts: &[Address]) -> Vec<bool> {
        let mut are_tokens: Vec<bool> = contracts.iter().map(self.is_listed_in_order()).collect();
        self.emitted.each(contracts, |nth, fact| are_tokens[nth] |= fact.kind().0 == Kind::Token);
        are_tokens
    }

    /// Gives a contract's rule, and drops the postings that it makes idle: legs that enter no balance, and counts of
    /// events that do or whose contract is no token.
    pub fn apply_rule(&self, token: &Address, postings: &mut Vec<Posting>) -> TokenRule {
        let (rule, mut is_token) = (self.rule(token), postings.iter().any(shows_token).then_some(true));
        postings.retain(|posting| match posting.kind {
            Kind::Undecoded => true,
            Kind::Irregular => {
                !rule.counts(posting.form) && *is_token.get_or_insert_with(|| self.are_tokens(&[*token])[0])
            }
            _ => rule.counts(posting.form),
        });
        rule
    }

    /// Like [`section::merge`], with each token's rule applied.
    pub fn merge(
        &self,
        excerpts: &[Excerpt],
        mut each: impl FnMut(Address, TokenRule, &mut Vec<Posting>),
    ) -> Result<(), Malformed> {
        section::merge(excerpts, |token, postings| {
            let rule = self.apply_rule(&token, postings);
            if !postings.is_empty() {
                each(token, rule, postings);
            }
        })
    }
}
