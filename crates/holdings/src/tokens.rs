//! What one answer knows of tokens: their rules and labels in its version of the list, and their marks at its block.

use crate::emitters::Emitted;
use crate::{AsOf, Label, Marks};
use corvid::{Address, Height};
use foldhash::HashMap;
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::{self, Malformed, Piece};
use ledger::{TokenRule, TokensVersion};
use std::sync::Arc;

#[derive(Clone)]
pub struct Tokens {
    list: ledger::Tokens,
    version: TokensVersion,
    /// Those other than the standard one.
    rules: Arc<HashMap<Address, TokenRule>>,
    emitted: Emitted,
}

impl Tokens {
    pub fn new(as_of: &AsOf, emitted: Emitted) -> Self {
        let (list, version) = (as_of.view.tokens.clone(), as_of.tokens);
        Self { rules: Arc::new(list.rules(version).collect()), list, version, emitted }
    }

    #[inline]
    pub fn rule(&self, token: &Address) -> TokenRule {
        self.rules.get(token).copied().unwrap_or_default()
    }

    pub fn label(&self, token: &Address) -> Label {
        let (listed, rule) = (self.list.get(token, self.version), self.rule(token));
        Label {
            symbol: listed.map(|it| it.symbol.clone()),
            decimals: listed.map(|it| it.decimals),
            rule: Some(rule).filter(|&rule| rule != TokenRule::Standard),
            marks: self.marks(token),
        }
    }

    pub fn marks(&self, token: &Address) -> Marks {
        Marks { undecoded: self.emitted.has_undecoded(token), unexplained: self.first_unexplained(token).is_some() }
    }

    /// The block of the token's first event that is neither harmless nor in its balances.
    pub fn first_unexplained(&self, token: &Address) -> Option<Height> {
        let (rule, mut first) = (self.rule(token), None);
        self.emitted.each(token, |kind, form, block| {
            if kind == Kind::Irregular && !rule.counts(form) && first.is_none_or(|first| block < first) {
                first = Some(block);
            }
        });
        first
    }

    /// Like [`section::merge`], with each token's rule, and without the postings that it makes idle: legs that enter no
    /// balance, and counts of events that do or whose contract is no token.
    pub fn merge(
        &self,
        pieces: &[Piece],
        mut each: impl FnMut(Address, TokenRule, &mut Vec<Posting>),
    ) -> Result<(), Malformed> {
        section::merge(pieces, |token, postings| {
            let (rule, mut is_token) = (self.rule(&token), None);
            postings.retain(|posting| match posting.kind {
                Kind::Undecoded => true,
                Kind::Irregular => !rule.counts(posting.form) && *is_token.get_or_insert_with(|| self.is_token(&token)),
                _ => rule.counts(posting.form),
            });
            if !postings.is_empty() {
                each(token, rule, postings);
            }
        })
    }

    fn is_token(&self, contract: &Address) -> bool {
        let mut is_token = false;
        self.emitted.each(contract, |kind, _, _| is_token |= kind == Kind::Token);
        is_token || self.list.get(contract, self.version).is_some()
    }
}
