//! Reconciliations of balances and of transactions. Their certificates start from the same two comparisons.

pub mod policy;
mod saving;
pub mod transactions;
mod warned;
mod witness;

use super::App;
use super::admitting::Pass;
use super::answers::with_warnings;
use super::books::BooksUpload;
use super::breaks::Addition;
use super::error::{ApiError, Result};
use super::files::{FileParams, Unread, compare, dated, with_lists, zone_of};
use super::question::Question;
use super::request::Caller;
use crate::node::Node;
use admission::Account;
use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use corvid::{Height, Span};
use holdings::{Books, Reconciliation, SharedWallet, Warnings};
use ledger::warning::{self, Warning};
use policy::{Asked, PolicyParams, check_threshold};
use query::Bound;
use reconciliation::transactions::{Bridge, Counts, Reconciled};
use reconciliation::{Assessment, Materiality, NamedWallets, Verdict, by_value};
use saving::{Found, Matching, RoundedOff, SaveParams, Scope, saving};
use serde::Serialize;
use std::sync::Arc;
use tokio::task::block_in_place;
use transactions::{MatchParams, Matched};
use utoipa_axum::{router::OpenApiRouter, routes};
use warned::Warned;
use witness::Exact;
use workpapers::SavedRun;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(reconcile)).routes(routes!(reconcile_transactions))
}

/// Balances that have been compared with the chain. It names no fund that the caller may not see.
pub struct Compared {
    pub bound: Bound,
    pub books: Books,
    pub named_wallets: Option<NamedWallets>,
    /// The bound that the file gives.
    pub as_of: Option<String>,
    pub unread: Unread,
    pub result: Reconciliation,
}

impl Compared {
    pub async fn new(node: &Node, asked: &Asked<Question>, upload: &BooksUpload, memory: &Account) -> Result<Self> {
        let (Asked { question, file: params, policy, .. }, caller) = (asked, &upload.caller);
        let (end, fund) = (question.end(caller)?, question.fund.as_deref());
        let (ask, at) = (question.ask(caller, end.as_ref().map(|end| end.at)), end.as_ref().map(|end| &*end.text));
        let mut file = upload.read(|books| params.books(caller, ask, fund, books)).await?;
        let named_wallets = block_in_place(|| file.books.use_wallets(policy.sum_wallets));
        let named_wallets = policy.with_wallet_column(named_wallets, file.has_wallet_column, file.books.funds.len());
        let ask = dated(node, caller, ask, at, &file).await?;
        let valuation = policy.valuation((node, upload), (ask, zone_of(at, &file)), params, &file.left_out).await?;
        let (bound, mut result) = compare(node, caller, ask, (&file, &valuation), memory).await?;
        with_lists(caller, ask, |lists| file.judge_set_aside(&result.breaks, lists))?;
        check_threshold(result.materiality.as_ref())?;
        result.not_in_books.retain(|name| fund.is_none() && caller.user.may_see(name));
        Ok(Self { bound, unread: Unread::of(&file), books: file.books, named_wallets, as_of: file.as_of, result })
    }
}

#[derive(Serialize)]
struct Reply<Row, Own> {
    funds: usize,
    #[serde(flatten)]
    own: Own,
    /// Until it is sent, it has the differences of all classes.
    breaks: Vec<Row>,
    #[serde(skip_serializing_if = "Option::is_none")]
    materiality: Option<Materiality>,
    #[serde(skip_serializing_if = "Option::is_none")]
    named_wallets: Option<NamedWallets>,
    not_in_books: Vec<String>,
    #[serde(flatten)]
    warnings: Warnings,
    shared_wallets: Vec<SharedWallet>,
    #[serde(skip_serializing_if = "Option::is_none")]
    saved: Option<SavedRun>,
}

impl<Row: Serialize + Send + 'static, Own: Serialize + Send + 'static> Reply<Row, Own> {
    async fn send(mut self, bound: &Bound, own: Vec<Warning>, assessment: fn(&Row) -> &Assessment) -> Response {
        #[derive(Serialize)]
        struct Sent<Row, Own> {
            agrees: bool,
            #[serde(flatten)]
            reply: Reply<Row, Own>,
            #[serde(skip_serializing_if = "Option::is_none")]
            set_aside: Option<Vec<Row>>,
        }
        let stamp = bound.stamp();
        holdings::long_work(self.breaks.len(), move || {
            let set_aside = self.materiality.is_some().then(|| {
                self.breaks.sort_by_cached_key(|row| by_value(assessment(row)));
                self.breaks.extract_if(.., |row| !assessment(row).is_break()).collect()
            });
            let Verdict { agrees, mut warnings } = Verdict::new(self.breaks.len(), self.materiality.as_ref());
            warnings.extend(self.named_wallets.as_ref().and_then(NamedWallets::warning));
            let shared = Warning::SharedWallets(self.shared_wallets.len() as u64);
            warnings.extend(warning::lines(own.into_iter().chain([shared]).chain(self.warnings.list())));
            with_warnings(stamp, warnings, Sent { agrees, reply: self, set_aside })
        })
        .await
    }
}

/// Those of the compared funds, at any block from `first` through the bound.
fn shared_wallets(
    (caller, memory): (&Caller, &Account),
    (first, bound): (Height, &Bound),
    is_compared: impl Fn(&str) -> bool,
) -> Result<Vec<SharedWallet>> {
    let (registry, blocks) = ((&bound.view.funds, bound.funds_version), Span::new(first, bound.block + 1));
    let shared =
        block_in_place(|| holdings::shared_wallets(registry, blocks, is_compared, |fund| caller.user.may_see(fund)));
    // Once as they are, and once as JSON.
    memory.try_grow(2 * shared.iter().map(SharedWallet::bytes).sum::<usize>())?;
    Ok(shared)
}

/// Compares a books file with the chain: every fund in it, or only `fund`.
#[utoipa::path(post, path = "/v1/reconcile", params(Question, FileParams, PolicyParams, SaveParams),
    request_body(content((String = "text/csv"), (Object = "multipart/form-data")),
        description = "Books, as CSV or .xlsx. Or a form with the files `books`, and `prices` or `exclude` or both."),
    responses(
        (status = OK, body = Object, description = "The bound, `agrees`, `warnings`, `funds`, `matched`, `not_in_books`, `shared_wallets`, \
            `undecoded`, `unexplained`, and `breaks`: `fund`, `token`, `kind`, `books`, `chain` and `difference` of \
            each, and its `wallet` if it is of one. If the books name wallets, also `named_wallets`. Unless it is exact, also \
            `set_aside` and `materiality`. With `save`, also `saved`."),
        ApiError,
    ),
)]
async fn reconcile(
    State(node): App,
    Extension(pass): Extension<Pass>,
    mut asked: Asked<Question>,
    addition: Addition,
    upload: BooksUpload,
) -> Result<Response> {
    let (memory, saving) = (pass.memory(), saving(&node, &mut asked, addition, &upload).await?);
    let Compared { bound, books, named_wallets, unread, result, .. } =
        Compared::new(&node, &asked, &upload, &memory).await?;
    let shared_wallets =
        shared_wallets((&upload.caller, &memory), (bound.block, &bound), |it| books.funds.contains_key(it))?;
    let Reconciliation { matched, breaks, materiality, not_in_books, warnings, warnings_by_fund, .. } = result;
    let (funds, own) = (books.funds.len(), serde_json::json!({"matched": matched}));
    let mut saved = None;
    if let Some(saving) = saving {
        let (materiality, named_wallets) = (materiality.as_ref(), named_wallets.as_ref());
        let funds = books.funds.keys().cloned().collect();
        let warned = Warned {
            of_balances: &warnings_by_fund,
            of_rows: &[],
            shared_wallets: &shared_wallets,
            has_rows_without_wallet: &|fund| books.funds[fund].has_rows_without_wallet(),
        };
        let scope = Scope { bound: &bound, matched: None, funds, materiality, named_wallets, warned };
        let is_material = materiality.and_then(Materiality::material_in_aggregate).is_some();
        let is_saved = |row: &holdings::Break| row.assessment.is_saved(is_material);
        let witness = block_in_place(|| Exact::of_balances(&bound, &books, &breaks, is_saved));
        let rows = Vec::from_iter(breaks.iter().map(|row| row as &dyn Found));
        saved = Some(saving.save((&node, &memory), scope, &rows, &witness).await?);
    }
    block_in_place(|| drop(books));
    let reply = Reply { funds, own, breaks, materiality, named_wallets, not_in_books, warnings, shared_wallets, saved };
    Ok(unread.noted_on(reply.send(&bound, Vec::new(), |row| &row.assessment).await))
}

/// Matches booked transactions with the movements from `after` through `at`: of every fund in the file, or only `fund`.
#[utoipa::path(post, path = "/v1/reconcile/transactions", params(Question, FileParams, PolicyParams, MatchParams, SaveParams),
    request_body(content((String = "text/csv"), (Object = "multipart/form-data")),
        description = "Transactions, as CSV or .xlsx. Or a form with those as `books`, and `prices` or `exclude` or both."),
    responses(
        (status = OK, body = Object, description = "As for balances, with `bridges`, `from_block`, `until_block`, `zone`, \
            `window_days`, `without_hash`, `outside_period` and `need_no_row`. A break also has its \
            `lines`, `date`, `tx_hash` and `block`, or else `candidates`. See docs/transactions.md."),
        ApiError,
    ),
)]
async fn reconcile_transactions(
    State(node): App,
    Extension(pass): Extension<Pass>,
    mut asked: Asked<Question>,
    addition: Addition,
    upload: BooksUpload,
) -> Result<Response> {
    #[derive(Serialize)]
    struct Own {
        from_block: Height,
        until_block: Height,
        zone: String,
        window_days: u16,
        #[serde(flatten)]
        counts: Counts,
        bridges: Vec<Bridge>,
        marked_tokens: std::collections::BTreeMap<corvid::Address, holdings::Marks>,
    }
    let (memory, saving) = (pass.memory(), saving(&node, &mut asked, addition, &upload).await?);
    let Matched { caller, bound, cut_offs, question, answer, zone, materiality, not_in_books, unread, .. } =
        Matched::new(&node, &asked, upload, &memory).await?;
    let (entries, from_block, window_days) = (&question.entries, question.terms.from_block, question.terms.window_days);
    let blocks = (from_block.saturating_sub(1), &bound);
    let shared_wallets = shared_wallets((&caller, &memory), blocks, |fund| entries.contains_key(fund))?;
    let (Reconciled { counts, rows: breaks, bridges, cancelled_rounding, .. }, warnings) =
        (answer.result, answer.warnings);
    let own = Own {
        from_block,
        until_block: answer.until_block,
        zone,
        window_days,
        counts,
        bridges,
        marked_tokens: answer.marked,
    };
    let (funds, named_wallets) = (entries.len(), question.named_wallets.clone());
    let mut saved = None;
    if let Some(saving) = saving {
        let (materiality, named_wallets) = (materiality.as_ref(), named_wallets.as_ref());
        let matched = Some(Matching {
            question: &question,
            cut_offs,
            until_block: own.until_block,
            zone: &own.zone,
            cancelled_rounding: &cancelled_rounding,
        });
        let warned = Warned {
            of_balances: &answer.warnings_by_fund,
            of_rows: &answer.counts_by_fund,
            shared_wallets: &shared_wallets,
            has_rows_without_wallet: &|fund| entries[fund].iter().any(|row| row.wallet.is_none()),
        };
        let funds = entries.keys().cloned().collect();
        let scope = Scope { bound: &bound, matched, funds, materiality, named_wallets, warned };
        let rounded = Vec::from_iter(own.bridges.iter().filter_map(RoundedOff::of));
        let rows = breaks.iter().map(|row| row as &dyn Found).chain(rounded.iter().map(|row| row as _));
        let mut rows = Vec::from_iter(rows);
        block_in_place(|| rows.sort_by_key(|row| row.fund()));
        let witness = Exact::of_transactions(&bound, &answer.pairs, named_wallets);
        saved = Some(saving.save((&node, &memory), scope, &rows, &witness).await?);
    }
    block_in_place(|| drop((question, answer.pairs)));
    let reply = Reply { funds, own, breaks, materiality, named_wallets, not_in_books, warnings, shared_wallets, saved };
    Ok(unread.noted_on(reply.send(&bound, warned::of_rows(counts), |row| &row.assessment).await))
}
