//! Balances from Ethereum's state, which show what no event does: the native coin, and tokens that rebase.

use super::App;
use super::admitting::Pass;
use super::answers::with_stamp;
use super::error::{ApiError, Result};
use super::question::Question;
use super::request::{Caller, Params};
use crate::node::Node;
use crate::sql_holdings::as_of;
use alloy_primitives::U512;
use axum::{Extension, extract::State, response::Response};
use corvid::{Address, Asset, U256};
use ethereum::Header;
use ethereum_rpc::{Client, StateError};
use holdings::{Amount, Cursor, HoldingsError, Subject};
use query::{Bound, Stamp};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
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
    (status = OK, body = Object, description = "The bound, `on_the_word_of`, `all_agree`, and `balances`: `token`, `symbol`, \
        `by_events`, `balance_of` and `agrees` of each, and the `token_id` of an ERC-1155 item. `balance_of` and `agrees` \
        are null if the contract gives no number, and `all_agree` is then false."),
    ApiError,
))]
async fn token_balances(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(question): Params<Question>,
) -> Result<Response> {
    let asked = &Asked::new(&node, &caller, &question).await?;
    let Asked { bound, wallets, .. } = asked;
    let named = question.asset(&caller, bound.tokens_version)?;
    if named.is_some_and(|asset| asset.token_id.is_some()) {
        return Err(ApiError::invalid("a token's items are compared together: leave out `token_id`"));
    }
    let tokens = &asked.by_events(&node, named, &pass).await?;
    // Which tokens are asked about item by item is known only once an endpoint has answered.
    let assets = tokens.values().map(|token| 1 + token.items.len());
    check_size(assets.sum::<usize>().saturating_mul(wallets.len()), "name one token or one wallet")?;
    let (endpoint, compared) = from_any(&node, |endpoint| asked.compare(endpoint, tokens)).await?;
    let rows = Vec::from_iter(compared.into_iter().map(|(asset, (by_events, balance_of))| {
        let by_events = by_events.to_string();
        let agrees = balance_of.as_ref().map(|it| *it == by_events);
        let symbol = bound.view.tokens.get(&asset.token, bound.tokens_version).map(|listed| &listed.symbol);
        let mut row = json!({"token": asset.token, "symbol": symbol, "by_events": by_events, "balance_of": balance_of, "agrees": agrees});
        if let Some(id) = asset.token_id {
            row["token_id"] = json!(id);
        }
        row
    }));
    let all_agree = rows.iter().all(|row| row["agrees"] == true);
    Ok(with_stamp(bound.stamp(), json!({"on_the_word_of": endpoint, "all_agree": all_agree, "balances": rows})))
}

/// What one token's events add up to.
#[derive(Default)]
struct ByEvents {
    fungible: Option<Amount>,
    items: Vec<(Asset, Amount)>,
}

impl ByEvents {
    /// What `balanceOf(address)` should give. That of ERC-721 counts a wallet's items.
    fn whole(&self) -> Amount {
        self.fungible.unwrap_or_else(|| self.items.iter().fold(Amount::ZERO, |sum, item| sum + item.1))
    }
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

    /// The token that is `named`, or else each that has a transfer or an unexplained event of these wallets.
    async fn by_events(&self, node: &Node, named: Option<Asset>, pass: &Pass) -> Result<BTreeMap<Address, ByEvents>> {
        let (as_of, subject) = (&as_of(&self.bound), &self.subject);
        // A statement also has the tokens whose events add up to nothing, and which may still have a balance.
        let (lines, others) = match named {
            // A token's first supply often comes with no event.
            Some(asset) => (node.holdings.statement_of_token(as_of, subject, 0, asset).await?.lines, vec![asset.token]),
            None => {
                let lists = vec![Cursor::first(as_of, Some(subject.clone()), 0, None)];
                let unexplained = node.holdings.summarise(as_of, lists, &pass.memory()).await?.by_contract;
                let tokens = unexplained.into_iter().map(|group| group.token).collect();
                (node.holdings.statement(as_of, subject, 0).await?.lines, tokens)
            }
        };
        let mut tokens = BTreeMap::from_iter(others.into_iter().map(|token| (token, ByEvents::default())));
        for line in lines {
            let token = tokens.entry(line.token).or_default();
            match line.token_id {
                Some(_) => token.items.push((line.asset(), line.closing)),
                None => token.fungible = Some(line.closing),
            }
        }
        Ok(tokens)
    }

    /// Each asset's amount by its events, and by the endpoint. Items that no `balanceOf(address)` counts are asked for singly.
    async fn compare(
        &self,
        endpoint: &Client,
        tokens: &BTreeMap<Address, ByEvents>,
    ) -> std::result::Result<BTreeMap<Asset, (Amount, Option<String>)>, StateError> {
        let wholes = tokens.iter().map(|(&token, events)| (token.into(), events.whole())).collect();
        let (mut rows, mut items) = (self.ask(endpoint, wholes).await?, Vec::new());
        for (&token, events) in tokens.iter().filter(|(_, events)| !events.items.is_empty()) {
            if events.fungible.is_none() {
                if rows[&token.into()].1.is_some() {
                    continue;
                }
                rows.remove(&token.into());
            }
            items.extend(&events.items);
        }
        if !items.is_empty() {
            rows.extend(self.ask(endpoint, items).await?);
        }
        Ok(rows)
    }

    /// Puts beside each amount the wallets' total by `balanceOf`, if each has one.
    async fn ask(
        &self,
        endpoint: &Client,
        assets: Vec<(Asset, Amount)>,
    ) -> std::result::Result<BTreeMap<Asset, (Amount, Option<String>)>, StateError> {
        let wallets = &self.wallets;
        let pairs = assets.iter().flat_map(|&(asset, _)| wallets.iter().map(move |&wallet| (asset, wallet)));
        let amounts = endpoint.token_balances(&self.header, &Vec::from_iter(pairs)).await?;
        let rows = assets.into_iter().enumerate().map(|(nth, (asset, by_events))| {
            let own: Option<Vec<U256>> = amounts[nth * wallets.len()..][..wallets.len()].iter().copied().collect();
            (asset, (by_events, own.map(|own| total(&own))))
        });
        Ok(rows.collect())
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
