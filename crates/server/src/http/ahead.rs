//! Begins a question from this node's own view, while that view is confirmed.
//!
//! That takes a round trip or more. The result is used only if the confirmed question turns out to be the same.

use super::error::ApiError;
use super::parts;
use super::question::Question;
use super::request::Caller;
use crate::node::Node;
use axum::extract::{FromRequestParts, Query};
use axum::http::request;
use futures::future::{FutureExt, maybe_done};
use futures::{Stream, StreamExt, stream};
use holdings::{AsOf, HoldingsError, Parts, Subject};
use ledger::{Ledger, View};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Questions that may be under way on a node before they have a turn.
static AHEAD: Semaphore = Semaphore::const_new(8);

/// How long a statement may run unconfirmed. That is longer than any round trip, and bounds what an election wastes.
const LONGEST_LEAD: Duration = Duration::from_millis(250);

type Rows = Result<Parts<Vec<u8>>, HoldingsError>;

/// It must be extracted before the [`Caller`]. Dropping it ends the work.
pub struct Ahead(Option<(AsOf, admission::Task<Rows>, SemaphorePermit<'static>)>);

impl FromRequestParts<Arc<Node>> for Ahead {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut request::Parts, node: &Arc<Node>) -> Result<Self, Infallible> {
        let begin = |((as_of, subject, omits_items), permit): ((AsOf, Subject, bool), _)| {
            let (node, expected) = (node.clone(), as_of.clone());
            let rows = async move {
                let mut rows = rows(&node, &as_of, &subject, omits_items).await?;
                // An answer of several parts waits for its turn.
                let only = if rows.size_hint().1 == Some(1) { rows.next().await } else { None };
                Ok(stream::iter(only).chain(rows).boxed())
            };
            (expected, admission::spawn(rows), permit)
        };
        Ok(Self(expected(request, node).zip(AHEAD.try_acquire().ok()).map(begin)))
    }
}

impl Ahead {
    /// The rows of the request's subject at `as_of`.
    pub async fn rows(self, node: &Node, as_of: &AsOf, subject: &Subject, omits_items: bool) -> Rows {
        match self.0.filter(|(expected, ..)| has_same_rows(expected, as_of)).map(|(_, rows, _)| rows) {
            Some(rows) => rows.await,
            None => rows(node, as_of, subject, omits_items).await,
        }
    }
}

async fn rows(node: &Node, as_of: &AsOf, subject: &Subject, omits_items: bool) -> Rows {
    match omits_items {
        true => node.holdings.holdings_without_items(as_of, subject, parts::balances).await,
        false => node.holdings.holdings_in_parts(as_of, subject, parts::balances).await,
    }
}

/// What `answer` gives for the request's confirmed caller. If it `may_begin`, it begins with this node's own view.
pub async fn confirmed<T, F: Future<Output = Result<T, ApiError>>>(
    node: &Arc<Node>,
    request: &mut request::Parts,
    may_begin: bool,
    answer: impl Fn(Caller) -> F,
) -> Result<T, ApiError> {
    let expected =
        Caller::identify(node.ledger.view(), &request.headers).ok().filter(|it| may_begin && it.view.is_upgraded());
    let confirming = Caller::from_request_parts(request, node);
    let Some((expected, permit)) = expected.zip(AHEAD.try_acquire().ok()) else {
        return answer(confirming.await?).await;
    };
    speculate(expected, confirming.inspect(move |_| drop(permit)), |caller| &caller.view, answer).await
}

/// Runs `answer` for `expected` during `confirming`. It begins again unless that gives the very same view.
async fn speculate<C, T, E, F: Future<Output = Result<T, E>>>(
    expected: C,
    confirming: impl Future<Output = Result<C, E>>,
    view_of: fn(&C) -> &View,
    answer: impl Fn(C) -> F,
) -> Result<T, E> {
    let mut early = Some((view_of(&expected).clone(), Box::pin(maybe_done(answer(expected)))));
    let lead = async {
        if let Some((_, answering)) = &mut early {
            tokio::time::timeout(LONGEST_LEAD, answering.then(|()| std::future::pending::<()>())).await.ok();
        }
        early = None;
        std::future::pending().await
    };
    let caller = tokio::select! {
        biased;
        caller = confirming => caller?,
        never = lead => never,
    };
    let Some((_, mut answering)) = early.filter(|(view, _)| Arc::ptr_eq(view, view_of(&caller))) else {
        return Box::pin(answer(caller)).await;
    };
    answering.as_mut().await;
    answering.as_mut().take_output().expect("it is done")
}

/// What the request will most likely come to, if it is plain and this node knows its block to be certified.
fn expected(request: &request::Parts, node: &Node) -> Option<(AsOf, Subject, bool)> {
    let Query::<Question>(question) = Query::try_from_uri(&request.uri).ok()?;
    let caller = Caller::identify(node.ledger.view(), &request.headers).ok()?;
    let is_pinned = question.funds_version.or(question.tokens_version).or(question.decoder_version).is_some();
    if is_pinned || question.period.is_some() || question.provisional || !question.is_whole() {
        return None;
    }
    let (subject, view) = (question.subject(&caller).ok()?, caller.view);
    let last = view.log.certified_end().checked_sub(1)?;
    let block = question.at.map_or(Ok(last), |at| at.parse()).ok().filter(|&block| block <= last)?;
    let (funds, tokens, decoder) = (view.funds.version, view.tokens.version, view.decoders.active);
    // Only cursors have a use for the hash.
    Some((
        AsOf { view, block, block_hash: Default::default(), funds, tokens, decoder },
        subject,
        question.items == Some(false),
    ))
}

/// A certified block never changes, so a later view matters only for its versions and its generation of the index. One
/// with an earlier W may be so old that its files are gone.
fn has_same_rows(expected: &AsOf, asked: &AsOf) -> bool {
    let terms =
        |it: &AsOf| (it.block, it.funds, it.tokens, it.decoder, it.view.index_generation, it.view.log.certified_end());
    terms(expected) == terms(asked)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_not_taken_from_another_block_version_or_generation() {
        let as_of = |nth: usize| {
            let number = |of: usize| u64::from(nth == of);
            let mut view = ledger::State::default();
            view.index_generation.0 = number(1);
            AsOf {
                view: view.into(),
                block: number(2),
                block_hash: Default::default(),
                funds: ledger::FundsVersion(number(3)),
                tokens: ledger::TokensVersion(number(4)),
                decoder: ledger::DecoderVersion(number(5)),
            }
        };
        assert!((0..=5).all(|nth| has_same_rows(&as_of(0), &as_of(nth)) == (nth == 0)));
    }

    #[tokio::test(start_paused = true)]
    async fn an_early_answer_is_given_only_if_its_own_view_is_confirmed_in_time() {
        let views: [View; 2] = Default::default();
        for (confirmed, after, used) in [
            (Ok(0), LONGEST_LEAD / 2, &[0][..]),
            (Ok(0), LONGEST_LEAD * 2, &[0, 0]),
            (Ok(1), LONGEST_LEAD / 2, &[0, 1]),
            (Err("revoked"), LONGEST_LEAD / 2, &[0]),
        ] {
            let runs = std::cell::RefCell::new(Vec::new());
            let confirming = tokio::time::sleep(after).map(|()| confirmed.map(|nth| (nth, views[nth].clone())));
            let answer = async |(nth, _)| Ok(nth).inspect(|_| runs.borrow_mut().push(nth));
            let given = speculate((0, views[0].clone()), confirming, |it: &(usize, View)| &it.1, answer).await;
            assert_eq!((given, &runs.take()[..]), (confirmed, used));
        }
    }
}
