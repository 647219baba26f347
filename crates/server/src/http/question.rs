//! What a question names: whose balances, and at which bound. The caller's right to a fund is checked here.

use super::error::{ApiError, Result};
use super::request::Caller;
use crate::node::Node;
use crate::sql_holdings::as_of;
use corvid::{Address, Asset, TokenId};
use holdings::{Cursor, Subject};
use ledger::{Period, PeriodName, Pin, TokensVersion};
use query::{Ask, At, Bound, Edge, Every, Extent};
use serde::Deserialize;
use tokio::task::block_in_place;
use utoipa::IntoParams;

/// The parameters of all questions but SQL. An unknown one is refused, since a misspelt bound would change the answer.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// The fund that is asked about.
    pub fund: Option<String>,
    /// Any address, in place of a fund.
    #[param(value_type = Option<String>)]
    #[serde(default, deserialize_with = "corvid::address::optional")]
    pub wallet: Option<Address>,
    /// The bound: a block, or a date or time with its zone. By default, W.
    pub at: Option<String>,
    /// A closed period. It gives the three versions, and is the default of `at` and `after`.
    #[param(value_type = Option<String>)]
    pub period: Option<PeriodName>,
    /// Allows a bound past W, and marks such an answer as not certified.
    #[serde(default)]
    pub provisional: bool,
    /// Says that `at` only repeats an earlier answer's W, so that this answer is not marked as final either.
    #[serde(default)]
    pub so_far: bool,
    /// By default, the newest. Like the next two, it may have its digest after a colon.
    #[param(value_type = Option<String>)]
    pub funds_version: Option<Pin>,
    /// By default, the newest.
    #[param(value_type = Option<String>)]
    pub tokens_version: Option<Pin>,
    /// By default, the active one.
    #[param(value_type = Option<String>)]
    pub decoder_version: Option<Pin>,
    /// For statements and lists: where the opening balances stand, in the form of `at`. By default, before block 0.
    pub after: Option<String>,
    /// Gives rows for each `day`, `month`, `quarter` or `year` from `after` through `at`.
    #[param(value_type = Option<String>)]
    pub every: Option<Every>,
    /// For lists: only this token's rows. It is an address, or a symbol that just one listed token has.
    pub token: Option<String>,
    /// With `token`: only this ERC-721 or ERC-1155 item of it.
    #[param(value_type = Option<String>)]
    pub token_id: Option<TokenId>,
    /// With `false`, holdings leave out ERC-721 and ERC-1155 items, and the answer has `omits_items`.
    pub items: Option<bool>,
    /// For lists: the `next` of the page before, which stands for all other parameters but `limit`.
    pub cursor: Option<String>,
    /// For lists: the rows in a page. 1,000 by default, and 10,000 at most.
    pub limit: Option<usize>,
    /// For holdings and statements: only the number of `rows` and the warnings of all pages together.
    #[serde(default)]
    pub totals: bool,
}

/// Where a list starts under a closed period, unless the question has its own `after`.
#[derive(Clone, Copy)]
pub enum Start {
    OfPeriod,
    /// Balances go back to block 0, and so do the events that their warnings count.
    OfHistory,
}

impl Question {
    /// Whether it asks for a whole answer at one bound, and not for a period, a token or a page.
    pub fn is_whole(&self) -> bool {
        self.after.is_none()
            && self.every.is_none()
            && self.token.is_none()
            && self.token_id.is_none()
            && self.cursor.is_none()
            && self.limit.is_none()
            && !self.totals
    }

    pub fn subject(&self, caller: &Caller) -> Result<Subject> {
        match (&self.fund, self.wallet) {
            (Some(fund), None) => caller.check_fund(fund).map(|()| Subject::Fund(fund.clone())),
            (None, Some(wallet)) => Ok(Subject::Wallet(wallet)),
            _ => Err(ApiError::invalid("name either a fund or a wallet")),
        }
    }

    /// `None` too for an unknown name, which is refused where the bound is resolved.
    pub fn period<'a>(&self, caller: &'a Caller) -> Option<&'a Period> {
        caller.view.periods.get(self.period?).ok()
    }

    /// Its own `at`, or else its period's end.
    pub fn end(&self, caller: &Caller) -> Result<Option<Edge>> {
        let [_, at] = self.ask(caller, None).edges(&caller.view, [None, self.at.as_deref()])?;
        Ok(at)
    }

    pub async fn bound(&self, node: &Node, caller: &Caller) -> Result<Bound> {
        self.resolve(self.at.as_deref().map(str::parse).transpose()?, node, caller).await
    }

    pub async fn extent(&self, node: &Node, caller: &Caller) -> Result<Extent> {
        let written = [self.after.as_deref(), self.at.as_deref()];
        Ok(Extent::resolve(caller.view.clone(), &*node.store, self.ask(caller, None), written).await?)
    }

    /// The one token or item that is asked about, by a version of the token list.
    pub fn asset(&self, caller: &Caller, version: TokensVersion) -> Result<Option<Asset>> {
        match (&self.token, self.token_id) {
            (Some(text), token_id) => {
                let find = || import::token_named(text, &caller.view.tokens, version);
                let is_address = text.starts_with("0x") && text.parse::<Address>().is_ok();
                let token = if is_address { find() } else { block_in_place(find) }?;
                let rule = caller.view.tokens.get(&token, version).map(|listed| listed.rule);
                if token_id.is_some() && rule == Some(ledger::TokenRule::NonFungible) {
                    return Err(ApiError::invalid(format!(
                        "the rule non_fungible keeps one count for all items of {token:#x}: leave out `token_id`, or \
                         give the token the rule standard"
                    )));
                }
                Ok(Some(Asset { token, token_id }))
            }
            (None, Some(_)) => Err(ApiError::invalid("a `token_id` needs its `token`")),
            (None, None) => Ok(None),
        }
    }

    /// The subject, if one is named.
    pub fn any_subject(&self, caller: &Caller) -> Result<Option<Subject>> {
        (self.fund.is_some() || self.wallet.is_some()).then(|| self.subject(caller)).transpose()
    }

    /// The bound of a list that comes in pages, and where this page starts.
    pub async fn page(&self, node: &Node, caller: &Caller, start: Start) -> Result<(Bound, Cursor)> {
        if let Some(cursor) = &self.cursor {
            return self.resume(node, caller, cursor.parse()?, start).await;
        }
        let (subject, extent) = (self.any_subject(caller)?, self.extent_of_list(node, caller, start).await?);
        let only = self.asset(caller, extent.bound.tokens_version)?;
        let cursor = Cursor::first(&as_of(&extent.bound), subject, extent.from_block, only);
        let cursor = cursor.so_far_unless(extent.bound.is_final);
        Ok((extent.bound, cursor))
    }

    async fn extent_of_list(&self, node: &Node, caller: &Caller, start: Start) -> Result<Extent> {
        let extent = self.extent(node, caller).await?;
        Ok(match (start, &self.after) {
            (Start::OfHistory, None) => Extent { from_block: 0, after: None, ..extent },
            _ => extent,
        })
    }

    /// Like [`Self::page`], for a fund's balances by wallet.
    pub async fn page_by_wallet(&self, node: &Node, caller: &Caller) -> Result<(Bound, Cursor)> {
        let (bound, cursor) = self.page(node, caller, Start::OfHistory).await?;
        let cursor = match (&self.cursor, &self.fund) {
            (Some(_), _) => cursor,
            (None, Some(fund)) => {
                Cursor::first_by_wallet(&as_of(&bound), fund.clone(), cursor.only).so_far_unless(bound.is_final)
            }
            (None, None) => return Err(ApiError::invalid("name a fund")),
        };
        Ok((bound, cursor))
    }

    /// Whether a page of balances or of a statement is asked for, and not the whole or one token's.
    pub fn is_paged(&self) -> Result<bool> {
        match (self.cursor.is_some() || self.limit.is_some(), &self.token) {
            (true, Some(_)) => Err(ApiError::invalid("one token's rows have no pages: leave out `limit` and `cursor`")),
            (is_paged, _) => Ok(is_paged),
        }
    }

    /// The bound that an earlier page had. Whatever else is named must agree with its cursor.
    async fn resume(&self, node: &Node, caller: &Caller, cursor: Cursor, start: Start) -> Result<(Bound, Cursor)> {
        let [names_start, names_end] = [&self.after, &self.at].map(|edge| edge.is_some() || self.period.is_some());
        let has_other_blocks = (names_start || names_end) && {
            let Extent { from_block, bound, .. } = self.extent_of_list(node, caller, start).await?;
            (names_start && from_block != cursor.period_start) || (names_end && bound.block != cursor.block)
        };
        let contradicts = self.any_subject(caller)?.is_some_and(|subject| Some(subject) != cursor.subject)
            || has_other_blocks
            || self.asset(caller, cursor.tokens)?.is_some_and(|asset| Some(asset) != cursor.only)
            || self.funds_version.is_some_and(|pin| pin.version != cursor.funds.0)
            || self.tokens_version.is_some_and(|pin| pin.version != cursor.tokens.0)
            || self.decoder_version.is_some_and(|pin| pin.version != cursor.decoder.0);
        if self.items == Some(cursor.omits_items()) {
            return Err(ApiError::invalid("`items` must be as it was for the first page"));
        } else if contradicts {
            return Err(ApiError::invalid("the cursor belongs to another fund, wallet, token, period or version"));
        }
        if let Some(Subject::Fund(fund)) = &cursor.subject {
            caller.check_fund(fund)?;
        }
        // Earlier pages of a block that W has passed may have been called certified, so a dispute ends that list.
        let log = &caller.view.log;
        let ask = Ask {
            provisional: cursor.block >= if self.provisional { log.certified_end() } else { log.watermark_end() },
            so_far: cursor.so_far,
            funds_version: Some(cursor.funds),
            tokens_version: Some(cursor.tokens),
            decoder_version: Some(cursor.decoder),
            ..self.ask(caller, Some(At::Block(cursor.block)))
        };
        Ok((Bound::resolve(caller.view.clone(), &*node.store, ask).await?, cursor))
    }

    pub async fn resolve(&self, at: Option<At>, node: &Node, caller: &Caller) -> Result<Bound> {
        Ok(Bound::resolve(caller.view.clone(), &*node.store, self.ask(caller, at)).await?)
    }

    pub fn ask(&self, caller: &Caller, at: Option<At>) -> Ask {
        let ask = Ask { at, provisional: self.provisional, so_far: self.so_far, period: self.period, ..caller.ask() };
        ask.pinned([self.funds_version, self.tokens_version, self.decoder_version])
    }
}
