//! What all pages of holdings or of a statement come to, for a reader who is shown only one of them.

use super::stamped;
use crate::http::error::{ApiError, Result};
use crate::http::question::Question;
use crate::http::request::Caller;
use crate::node::Node;
use crate::sql_holdings::as_of;
use axum::response::Response;
use futures::TryStreamExt;
use holdings::{Parts, Subject, Warnings};
use query::{Bound, Extent};
use serde::Serialize;

#[derive(Default, Serialize)]
struct Totals {
    rows: usize,
    #[serde(flatten)]
    counts: Warnings,
}

pub async fn of_holdings(node: &Node, caller: &Caller, question: &Question) -> Result<Response> {
    if question.after.is_some() {
        return Err(ApiError::invalid("holdings have an `after` only with `every`"));
    }
    let (subject, bound) = (subject(caller, question)?, question.bound(node, caller).await?);
    reply(&bound, node.holdings.holdings_in_parts(&as_of(&bound), &subject, |rows| rows.len()).await?).await
}

pub async fn of_statement(node: &Node, caller: &Caller, question: &Question) -> Result<Response> {
    let (subject, Extent { from_block, bound, .. }) =
        (subject(caller, question)?, question.extent(node, caller).await?);
    let parts = node.holdings.statement_in_parts(&as_of(&bound), &subject, from_block, |lines| lines.len()).await?;
    reply(&bound, parts).await
}

fn subject(caller: &Caller, question: &Question) -> Result<Subject> {
    let Question { every, token, token_id, items, .. } = question;
    if every.is_some() || token.is_some() || token_id.is_some() || items.is_some() || question.is_paged()? {
        return Err(ApiError::invalid("`totals` are of a whole answer: name only its fund or wallet, and its blocks"));
    }
    question.subject(caller)
}

async fn reply(bound: &Bound, mut parts: Parts<usize>) -> Result<Response> {
    let mut totals = Totals::default();
    while let Some((rows, counts)) = parts.try_next().await? {
        totals.rows += rows;
        totals.counts.add(&counts);
    }
    stamped(bound, &totals.counts, &totals)
}
