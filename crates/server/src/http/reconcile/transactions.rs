//! Reads a file of transactions, settles its period, and has it matched with the movements.

use super::policy::{Asked, check_threshold};
use crate::http::books::BooksUpload;
use crate::http::error::{ApiError, Result};
use crate::http::files::{Unread, check_dated_titles, with_lists};
use crate::http::question::Question;
use crate::http::request::Caller;
use crate::node::Node;
use crate::sql_holdings::as_of;
use admission::Account;
use corvid::{B256, Millis};
use holdings::{TransactionsAnswer, TransactionsQuestion};
use import::{Conventions, DateOrder, TransactionsFile};
use query::{At, Bound, Extent};
use reconciliation::Materiality;
use reconciliation::transactions::{Netting, Terms};
use serde::Deserialize;
use std::sync::Arc;
use tokio::task::block_in_place;
use utoipa::IntoParams;

/// It covers a long weekend.
const DEFAULT_WINDOW_DAYS: u16 = 3;
const MAX_WINDOW_DAYS: u16 = 366;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MatchParams {
    /// How many days may lie between a row with no hash and its movement. 3 by default, and 366 at most.
    window: Option<u16>,
    /// Of the file's dates, unless they have their own. By default that of `at` or `after`, or else UTC.
    zone: Option<String>,
    /// `dmy` or `mdy`, for a date such as 01/02/2026. By default, as the file's other dates show.
    #[param(value_type = Option<String>)]
    date_order: Option<DateOrder>,
    /// `day` or `transaction`: the most whose receipts and payments one row may net. Without it, a row that
    /// matches only as a day's net amount is refused.
    #[param(value_type = Option<String>)]
    netting: Option<Netting>,
    /// The last block in which a row's movement is looked for, in the form of `at`. By default, W, or W at a period's close.
    pub until: Option<String>,
}

/// Transactions that have been matched. It names no fund that the caller may not see.
pub struct Matched {
    pub caller: Caller,
    pub bound: Bound,
    /// The moments of `after` and `at`, unless they are blocks.
    pub cut_offs: [Option<Millis>; 2],
    pub sha256: B256,
    pub zone: String,
    pub question: Arc<TransactionsQuestion>,
    pub answer: TransactionsAnswer,
    pub materiality: Option<Materiality>,
    pub not_in_books: Vec<String>,
    pub unread: Unread,
}

impl Matched {
    pub async fn new(node: &Node, asked: &Asked<Question>, upload: BooksUpload, memory: &Account) -> Result<Self> {
        let (Asked { question, file: params, policy, matching, .. }, caller) = (asked, &upload.caller);
        let (ask, fund) = (question.ask(caller, None), question.fund.as_deref());
        let mut extent = question.extent(node, caller).await?;
        let terms = matching.terms(node, caller, question, &extent).await?;
        let horizon = extent.horizon(&*node.store, ask, matching.until.as_deref().map(str::parse).transpose()?).await?;
        let end = extent.at.as_ref().map_or(At::Block(extent.bound.block), |edge| edge.at);
        let (zone, cut_offs, bound) = (matching.zone(&extent), extent.cut_offs(), extent.bound);
        let unknown = |_| ApiError::invalid(format!("{zone:?} is no time zone, such as UTC, +01:00 or Europe/London"));
        let (unit, date_order, netting) = (params.unit, matching.date_order, matching.netting);
        let conventions = Conventions { unit, zone: api::parse_zone(&zone).map_err(unknown)?, date_order, netting };

        let reading = upload.read(|books| {
            Ok(with_lists(caller, ask, |lists| {
                import::transactions(books.input, &params.options_of(fund), &conventions, lists)
            })?)
        });
        let TransactionsFile { funds: mut entries, mut left_out, doubts, has_wallet_column } = reading.await?;
        let dated = (question.ask(caller, Some(end)), &*zone);
        check_dated_titles(node, caller, dated, &left_out).await?;
        let valuation = policy.valuation((node, &upload), dated, params, &left_out).await?;
        params.narrow(caller, ask, fund, &mut entries, &mut left_out)?;
        let (sha256, caller) = (upload.sha256, upload.into_caller());
        let registered = bound.view.funds.names(bound.funds_version).map(|(name, _)| name);
        let omitted =
            registered.filter(|&name| fund.is_none() && caller.user.may_see(name) && !entries.contains_key(name));
        let not_in_books = omitted.map(String::from).collect();

        let named =
            block_in_place(|| holdings::use_wallets(&mut entries, (&as_of(&bound), &terms), policy.sum_wallets))?;
        let named_wallets = policy.with_wallet_column(named, has_wallet_column, entries.len());
        let seeks_pairs = asked.save.is_given();
        let question =
            Arc::new(TransactionsQuestion { entries, terms, valuation, horizon, named_wallets, seeks_pairs });
        let answer = node.holdings.reconcile_transactions(&as_of(&bound), &question, memory).await?;
        let materiality = block_in_place(|| {
            doubts
                .judge(&answer.result, params.exact_digits)
                .map(|()| answer.result.materiality(&question.valuation.policy))
        })?;
        check_threshold(materiality.as_ref())?;
        Ok(Self {
            caller,
            bound,
            cut_offs,
            sha256,
            zone,
            question,
            answer,
            materiality,
            not_in_books,
            unread: Unread::from(&left_out),
        })
    }
}

impl MatchParams {
    async fn terms(&self, node: &Node, caller: &Caller, question: &Question, extent: &Extent) -> Result<Terms> {
        let window_days = self.window.unwrap_or(DEFAULT_WINDOW_DAYS);
        if window_days > MAX_WINDOW_DAYS {
            return Err(ApiError::invalid(format!("the window may have {MAX_WINDOW_DAYS} days at most")));
        }
        let (from_block, bound, [after, at]) = (extent.from_block, &extent.bound, extent.cut_offs());
        if from_block > bound.block {
            return Err(ApiError::invalid("the period has no block: `after` must be below `at`"));
        }
        let after_ms = match (after, from_block.checked_sub(1)) {
            (None, Some(block)) => Some(question.resolve(Some(At::Block(block)), node, caller).await?.time),
            (moment, _) => moment,
        };
        let at_ms = at.unwrap_or(bound.time);
        Ok(Terms { from_block, to_block: bound.block, after_ms, at_ms, window_days, netting: self.netting })
    }

    fn zone(&self, extent: &Extent) -> String {
        match self.zone.as_deref().or(extent.zone()) {
            None | Some("Z" | "z") => "UTC".into(),
            Some(zone) => zone.trim().into(),
        }
    }
}
