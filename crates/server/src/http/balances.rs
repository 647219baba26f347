//! Balances from Ethereum's state, which show what no event does: the native coin, and tokens that rebase.

use super::App;
use super::answers::with_stamp;
use super::error::{ApiError, Result};
use super::question::Question;
use super::request::{Caller, Params};
use crate::node::Node;
use crate::sql_holdings::as_of;
use alloy_primitives::U512;
use axum::{extract::State, response::Response};
use corvid::{Address, U256};
use ethereum::Header;
use ethereum_rpc::{Client, StateError};
use holdings::{HoldingsError, Subject};
use query::{Bound, Stamp};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Arc;
use utoipa_axum::{router::OpenApiRouter, routes};

/// Calls to an endpoint that one question may take.
const MOST_CALLS: usize = 10_000;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(native_balances)).routes(routes!(token_balances))
}

/// On Ethereum, each wallet's balance in the native coin, proved against the state root of the bound's header.
#[utoipa::path(get, path = "/v1/balances/native", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `state_root`, `total`, and `balances`: `wallet` and `amount` of each."),
    ApiError,
))]
async fn native_balances(State(node): App, caller: Caller, Params(question): Params<Question>) -> Result<Response> {
    let Asked { bound, header, wallets, .. } = &Asked::new(&node, &caller, &question).await?;
    check_size(wallets.len(), "ask for one wallet at a time")?;
    let (_, amounts) = from_any(&node, |endpoint| endpoint.native_balances(header, wallets)).await?;
    let rows =
        wallets.iter().zip(&amounts).map(|(wallet, amount)| json!({"wallet": wallet, "amount": amount.to_string()}));
    let body = json!({"state_root": header.state_root, "total": total(&amounts), "balances": Value::from_iter(rows)});
    Ok(with_stamp(Stamp { lacks_native_coin: false, ..bound.stamp() }, body))
}

/// On Ethereum, the sum of each token's events beside what `balanceOf` gives. That is one endpoint's word, and has no proof.
#[utoipa::path(get, path = "/v1/balances/tokens", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `on_the_word_of`, and `balances`: `token`, `symbol`, `by_events`, \
        `balance_of` and `agrees` of each. The last two are null if the contract gives no number."),
    ApiError,
))]
async fn token_balances(State(node): App, caller: Caller, Params(question): Params<Question>) -> Result<Response> {
    let Asked { subject, bound, header, wallets } = &Asked::new(&node, &caller, &question).await?;
    let named = question.asset(&caller, bound.tokens_version)?;
    if named.is_some_and(|asset| asset.token_id.is_some()) {
        return Err(ApiError::invalid("`balanceOf` says nothing of single items: leave out `token_id`"));
    }
    // A statement also has the tokens whose events add up to nothing, and which may still have a balance.
    let lines = match named {
        Some(asset) => node.holdings.statement_of_token(&as_of(bound), subject, 0, asset).await?.lines,
        None => node.holdings.statement(&as_of(bound), subject, 0).await?.lines,
    };
    let fungible = lines.iter().filter(|line| line.token_id.is_none());
    let mut sums = Vec::from_iter(fungible.map(|line| (line.token, line.closing.to_string())));
    match named.filter(|_| sums.is_empty()) {
        // A token's first supply often comes with no event.
        Some(asset) if lines.is_empty() => sums.push((asset.token, "0".into())),
        Some(asset) => return Err(ApiError::invalid(format!("{} has items, which are not compared", asset.token))),
        None => {}
    }
    check_size(sums.len().saturating_mul(wallets.len()), "name one token or one wallet")?;
    let pairs = &Vec::from_iter(sums.iter().flat_map(|(token, _)| wallets.iter().map(|&wallet| (*token, wallet))));
    let (endpoint, amounts) = from_any(&node, |endpoint| endpoint.token_balances(header, pairs)).await?;
    let rows = sums.iter().enumerate().map(|(nth, (token, by_events))| {
        let own: Option<Vec<U256>> = amounts[nth * wallets.len()..][..wallets.len()].iter().copied().collect();
        let balance_of = own.map(|own| total(&own));
        let agrees = balance_of.as_ref().map(|it| it == by_events);
        let symbol = bound.view.tokens.get(token, bound.tokens_version).map(|listed| &listed.symbol);
        json!({"token": token, "symbol": symbol, "by_events": by_events, "balance_of": balance_of, "agrees": agrees})
    });
    Ok(with_stamp(bound.stamp(), json!({"on_the_word_of": endpoint, "balances": Value::from_iter(rows)})))
}

struct Asked {
    subject: Subject,
    bound: Bound,
    header: Header,
    /// Those that the subject owns at the bound, in order.
    wallets: Vec<Address>,
}

impl Asked {
    async fn new(node: &Node, caller: &Caller, question: &Question) -> Result<Self> {
        let (subject, bound) = (question.subject(caller)?, question.bound(node, caller).await?);
        let segment = bound.view.log.segment_at(bound.block).expect("a bound is stored");
        let record = segment::Reader::new(&*node.store, &bound.view, segment).record(bound.block).await;
        let header = record.map_err(ApiError::unavailable)?.header.ethereum().cloned();
        let header = header.ok_or_else(|| ApiError::invalid("Corvid has no state to ask, and no native coin"))?;
        let wallets = match &subject {
            Subject::Wallet(wallet) => BTreeSet::from([*wallet]),
            Subject::Fund(name) => {
                let unknown = || HoldingsError::UnknownFund { name: name.clone(), version: bound.funds_version };
                let (_, holds) = bound.view.funds.get(name, bound.funds_version).ok_or_else(unknown)?;
                let holds = holds
                    .iter()
                    .filter(|it| it.from_block <= bound.block && it.to_block.is_none_or(|to| bound.block < to));
                holds.map(|hold| hold.wallet).collect()
            }
        };
        Ok(Self { subject, bound, header, wallets: Vec::from_iter(wallets) })
    }
}

fn check_size(calls: usize, advice: &str) -> Result<()> {
    let refusal =
        || ApiError::limit(format!("that takes {calls} calls to an endpoint, and {MOST_CALLS} are allowed: {advice}"));
    (calls <= MOST_CALLS).then_some(()).ok_or_else(refusal)
}

/// The first endpoint that can answer, and its answer.
async fn from_any<'a, T, F>(node: &'a Node, ask: impl Fn(&'a Client) -> F) -> Result<(&'a str, T)>
where
    F: Future<Output = std::result::Result<T, StateError>>,
{
    let (endpoint, answer) = node.endpoints.first(ask).await.map_err(|problems| {
        let problems = problems.iter().map(|(endpoint, problem)| format!("source {} {problem}", endpoint.name()));
        ApiError::unavailable(Vec::from_iter(problems).join("; "))
    })?;
    Ok((endpoint.name(), answer))
}

fn total(amounts: &[U256]) -> String {
    amounts.iter().map(|&amount| U512::from(amount)).sum::<U512>().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn known_issue_the_balances_of_20_000_wallets_are_refused() {
        assert_eq!([10_000, 20_000].map(|calls| check_size(calls, "").map_err(|it| it.code)), [Ok(()), Err("limit")]);
    }
}
