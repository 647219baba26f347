//! Closed periods, and what later corrections have restated in them.

use super::App;
use super::admitting::Pass;
use super::answers::with_warnings;
use super::body::Upload;
use super::change::Change;
use super::error::{ApiError, Result};
use super::question::Question;
use super::request::{Caller, NoParams, Params};
use crate::node::Node;
use crate::sql_holdings::as_of;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use holdings::{Restatements, Subject};
use jiff::Timestamp;
use ledger::warning::{self, Warning};
use ledger::{Command, Ledger, Period, PeriodName, PeriodPins, PeriodTerms, Pin};
use query::{Bound, Edge, Extent};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_periods, close_period))
        .routes(routes!(preview))
        .routes(routes!(restatements))
}

#[derive(Serialize)]
struct PeriodEntry {
    name: PeriodName,
    #[serde(flatten)]
    terms: PeriodTerms,
    /// That of `at`, or else that of `after`.
    zone: Option<String>,
    until_block: corvid::Height,
    log_size: u64,
    closed_by: String,
    closed_at: Timestamp,
}

impl PeriodEntry {
    fn of(period: &Period) -> Self {
        let Period { name, terms, log_size, closed_by, closed_at, .. } = period.clone();
        let zone = api::zone_of([&terms.at].into_iter().chain(&terms.after)).map(String::from);
        Self { name, terms, zone, until_block: period.horizon(), log_size, closed_by, closed_at }
    }
}

#[derive(Serialize)]
struct PeriodList {
    periods: Vec<PeriodEntry>,
}

/// The closed periods, in the order of their last blocks.
#[utoipa::path(get, path = "/v1/periods", responses(
    (status = OK, body = Object, description = "`periods`: `name`, `after`, `at`, `from_block`, `block`, `block_hash`, \
        `time`, the three versions, `zone`, `until_block`, `log_size`, `closed_by` and `closed_at` of each."),
    ApiError,
))]
async fn list_periods(Caller { view, .. }: Caller, _: Params<NoParams>) -> Json<PeriodList> {
    let mut periods = Vec::from_iter(view.periods.iter().map(PeriodEntry::of));
    periods.sort_by_key(|period| (period.terms.block, period.closed_at));
    Json(PeriodList { periods })
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Closing {
    name: String,
    /// Its end: a certified block, or a date or time with its zone.
    at: Value,
    /// Where its opening balances stand, in the form of `at`. By default, before block 0.
    after: Option<Value>,
    /// By default, the newest. So are the next two.
    #[schema(value_type = Option<Value>)]
    funds_version: Option<Pin>,
    #[schema(value_type = Option<Value>)]
    tokens_version: Option<Pin>,
    #[schema(value_type = Option<Value>)]
    decoder_version: Option<Pin>,
}

impl Closing {
    /// It is read apart from the body, so that a refusal has only the rule for names.
    fn name(&self) -> Result<PeriodName> {
        self.name.parse().map_err(ApiError::invalid)
    }

    /// The period that it would be now, and its bound.
    async fn resolve(self, node: &Node, caller: &Caller) -> Result<(Period, Bound)> {
        let (name, Self { at, after, funds_version, tokens_version, decoder_version, .. }) = (self.name()?, self);
        let text = |value: Value| api::rows::text(&value).trim().to_owned();
        let (at, after) = (text(at), after.map(text));
        let question = Question {
            at: Some(at.clone()),
            after: after.clone(),
            funds_version,
            tokens_version,
            decoder_version,
            ..Question::default()
        };
        let Extent { from_block, bound, after: opening, at: closing } = question.extent(node, caller).await?;
        if from_block > bound.block {
            return Err(ApiError::invalid("a period needs a block: `after` must be below `at`"));
        }
        require_every_abi(&question, &bound)?;
        let Bound { block, block_hash, funds_version, tokens_version, decoder_version, .. } = bound;
        let time = bound.stamp().time.ok_or_else(|| ApiError::invalid(format!("block {block} has no valid time")))?;
        let horizon = question.resolve(None, node, caller).await?;
        let moment = |edge: Option<Edge>| edge?.at.time();
        let period = Period {
            name,
            terms: PeriodTerms {
                after,
                at,
                from_block,
                block,
                block_hash,
                time,
                funds_version,
                tokens_version,
                decoder_version,
            },
            // A dispute of later blocks would give a longer log another root.
            log_size: block + 1,
            closed_by: caller.user.name.clone(),
            closed_at: Timestamp::from_second(Timestamp::now().as_second()).expect("it is the present"),
            pins: Some(PeriodPins {
                after: moment(opening),
                at: moment(closing),
                horizon: horizon.block,
                horizon_hash: horizon.block_hash,
            }),
        };
        Ok((period, bound))
    }
}

/// Other questions use the earlier decoder while a new one is built. A close or a comparison must not, unless it names it.
fn require_every_abi(question: &Question, bound: &Bound) -> Result<()> {
    let newest = bound.view.decoders.newest();
    if question.decoder_version.is_none() && bound.decoder_version != newest {
        let why = format!("decoder version {newest}, which has the newest ABI, is still being built: try again later");
        return Err(ApiError::not_ready(why));
    }
    Ok(())
}

/// The period that the same request to `/v1/periods` would close. It changes nothing.
#[utoipa::path(post, path = "/v1/console/period", request_body = Closing, responses(
    (status = OK, body = Object, description = "The period, as it would be listed."),
    ApiError,
))]
async fn preview(
    State(node): App,
    _: Params<NoParams>,
    Upload(caller, body): Upload<Caller>,
) -> Result<Json<PeriodEntry>> {
    let (period, _) = body.json::<Closing>().await?.resolve(&node, &caller).await?;
    caller.view.periods.clone().close(period.clone()).map_err(ledger::LedgerError::from)?;
    Ok(Json(PeriodEntry::of(&period)))
}

/// Gives a bound and its versions a name, for good. To close it again on the same terms changes nothing.
#[utoipa::path(post, path = "/v1/periods", request_body = Closing, responses(
    (status = OK, body = Object, description = "The period, as it is listed."),
    ApiError,
))]
async fn close_period(
    State(node): App,
    _: Params<NoParams>,
    Upload(mut change, body): Upload<Change>,
) -> Result<Json<PeriodEntry>> {
    let mut closing: Closing = body.json().await?;
    let name = closing.name()?;
    change
        .settle_versions(name, [&mut closing.funds_version, &mut closing.tokens_version, &mut closing.decoder_version]);
    let (period, bound) = closing.resolve(&node, &change.caller()).await?;
    let request = format!("close the period {name} at block {}, with {}", bound.block, bound.stamp().pins());
    drop(bound);
    change.make(&node, request, vec![ledger::Subject::period(name)], Command::ClosePeriod(period.into())).await?;
    let view = node.ledger.confirmed_view().await?;
    Ok(Json(PeriodEntry::of(view.periods.get(name).map_err(ApiError::unavailable)?)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Comparison {
    #[param(value_type = String)]
    period: PeriodName,
    /// By default, every fund that the user may see.
    fund: Option<String>,
    /// Any address, in place of a fund.
    #[param(value_type = Option<String>)]
    #[serde(default, deserialize_with = "corvid::address::optional")]
    wallet: Option<corvid::Address>,
    /// Compares every figure of the period's statement, and not only the closing balances.
    #[serde(default)]
    statement: bool,
    /// The version to compare the period with. By default, the newest. So are the next two.
    #[param(value_type = Option<String>)]
    funds_version: Option<Pin>,
    #[param(value_type = Option<String>)]
    tokens_version: Option<Pin>,
    #[param(value_type = Option<String>)]
    decoder_version: Option<Pin>,
}

/// The figures of a closed period that later versions of the lists would change.
#[utoipa::path(get, path = "/v1/restatements", params(Comparison), responses(
    (status = OK, body = Object, description = "The period's block with the later versions; the `period`; `restatements`: \
        `fund` or `wallet`, `token`, `token_id`, `figure`, `closed`, `restated` and `difference` of each; `corrections`: \
        `fund` and `wallet`, or `token`, with `was` and `now`; and `new_funds`."),
    ApiError,
))]
async fn restatements(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(asked): Params<Comparison>,
) -> Result<Response> {
    #[derive(Serialize)]
    struct Reply {
        period: PeriodEntry,
        #[serde(flatten)]
        result: Restatements,
    }
    let Comparison { period: name, fund, wallet, statement, funds_version, tokens_version, decoder_version } = asked;
    let closed = Question { period: Some(name), ..Question::default() }.bound(&node, &caller).await?;
    let (period, at) =
        (PeriodEntry::of(caller.view.periods.get(name).map_err(ApiError::invalid)?), Some(closed.block.to_string()));
    let question = Question { fund, wallet, at, funds_version, tokens_version, decoder_version, ..Question::default() };
    let now = question.bound(&node, &caller).await?;
    require_every_abi(&question, &now)?;
    let subjects = question.any_subject(&caller)?.map(|subject| vec![subject]).unwrap_or_else(|| {
        let names = [&closed, &now].into_iter().flat_map(|it| caller.visible_funds(it.funds_version));
        BTreeSet::from_iter(names).into_iter().map(Subject::Fund).collect()
    });
    let (sides, from_block) = ([&closed, &now].map(as_of), statement.then_some(period.terms.from_block));
    let result = node.holdings.restatements(sides, subjects, from_block, &pass.memory()).await?;
    let negative = Warning::NegativeBalances(result.restatements.iter().filter(|row| row.negative).count() as u64);
    Ok(block_in_place(|| with_warnings(now.stamp(), warning::lines([negative]), Reply { period, result })))
}
