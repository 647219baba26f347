//! Balances or statements for each day, month, quarter or year of a period, as one list.

use super::error::{ApiError, Result};
use super::logging::bounded;
use super::parts;
use super::question::Question;
use super::request::Caller;
use crate::node::Node;
use crate::sql_holdings::as_of;
use axum::http::Version;
use axum::response::Response;
use corvid::{Address, Asset, Height};
use futures::{StreamExt, TryStreamExt, stream};
use holdings::{Holding, Holdings, HoldingsError, Label, Marks, Parts, StatementLine, Subject, Warnings};
use query::{Every, Interval};
use serde::Serialize;
use std::collections::BTreeMap;
use std::{mem::replace, sync::Arc};

/// Intervals that are read ahead of the one that is being sent.
const INTERVALS_AT_ONCE: usize = 8;

type Listing<T> = std::result::Result<Parts<Vec<T>>, HoldingsError>;

/// A row that each interval has a list of.
pub trait Row: Serialize + Send + Sized + 'static {
    const LIST: &str;

    fn list(
        service: Arc<Holdings>,
        subject: Subject,
        only: Option<Asset>,
        of: Interval,
    ) -> impl Future<Output = Listing<Self>> + Send;
    fn label(&self) -> (Address, &Label);
}

impl Row for Holding {
    const LIST: &str = "holdings";

    async fn list(service: Arc<Holdings>, subject: Subject, only: Option<Asset>, of: Interval) -> Listing<Self> {
        let as_of = as_of(&of.bound);
        let Some(asset) = only else { return service.holdings_in_parts(&as_of, &subject, |rows| rows.collect()).await };
        let found = service.holding(&as_of, &subject, asset).await?;
        Ok(stream::iter([Ok((found.holdings, found.warnings))]).boxed())
    }

    fn label(&self) -> (Address, &Label) {
        (self.token, &self.label)
    }
}

impl Row for StatementLine {
    const LIST: &str = "lines";

    async fn list(service: Arc<Holdings>, subject: Subject, only: Option<Asset>, of: Interval) -> Listing<Self> {
        let (as_of, first) = (as_of(&of.bound), of.from_block);
        let Some(asset) = only else { return service.statement_in_parts(&as_of, &subject, first, |rows| rows).await };
        let found = service.statement_of_token(&as_of, &subject, first, asset).await?;
        Ok(stream::iter([Ok((found.lines, found.warnings))]).boxed())
    }

    fn label(&self) -> (Address, &Label) {
        (self.token, &self.label)
    }
}

#[derive(Serialize)]
struct Head<'a> {
    from_block: Height,
    /// All of them, since one in which nothing is held has no row.
    intervals: Vec<Dated<'a, ()>>,
}

#[derive(Serialize)]
struct Dated<'a, T> {
    as_of: &'a str,
    from_block: Height,
    block: Height,
    #[serde(flatten)]
    row: T,
}

fn dated<T>(Interval { as_of, from_block, bound }: &Interval, row: T) -> Dated<'_, T> {
    Dated { as_of, from_block: *from_block, block: bound.block, row }
}

/// The warnings are those through the bound, with each mark that a token has in any interval counted once, and each negative row.
pub async fn reply<T: Row>(
    node: &Node,
    caller: &Caller,
    version: Version,
    question: &Question,
    every: Every,
) -> Result<Response> {
    if question.cursor.is_some() || question.limit.is_some() {
        return Err(ApiError::invalid("an answer for every interval has no pages: leave out `limit` and `cursor`"));
    }
    let (subject, extent) = (question.subject(caller)?, question.extent(node, caller).await?);
    let (from_block, bound) = (extent.from_block, &extent.bound);
    let only = question.asset(caller, bound.tokens_version)?;
    let intervals = every.intervals(&*node.store, &extent, question.period).await?;
    let head = (bound.stamp(), Head { from_block, intervals: intervals.iter().map(|it| dated(it, ())).collect() });

    let (service, count) = (node.holdings.clone(), intervals.len());
    let lists = stream::iter(intervals.clone().into_iter().enumerate()).map(move |(nth, interval)| {
        let list = T::list(service.clone(), subject.clone(), only, interval.clone());
        async move {
            let mut parts = list.await?;
            // A list of several parts is read only in its turn.
            let whole = if parts.size_hint().1 == Some(1) { parts.next().await } else { None };
            let parts = stream::iter(whole).chain(parts);
            Ok::<_, HoldingsError>(parts.map_ok(move |part| (interval.clone(), nth + 1 == count, part)))
        }
    });
    let mut counted = BTreeMap::<Address, Marks>::new();
    let rows = lists.buffered(INTERVALS_AT_ONCE).try_flatten().map_ok(move |(interval, is_last, (rows, theirs))| {
        let mut warnings = Warnings::default();
        if is_last {
            warnings.add_wallets(&theirs);
        }
        // A token may gain a mark in a later interval.
        for (token, label) in rows.iter().map(T::label).filter(|(_, label)| label.marks.any()) {
            let (known, marks) = (counted.entry(token).or_default(), label.marks);
            let undecoded = marks.undecoded && !replace(&mut known.undecoded, true);
            let unexplained = marks.unexplained && !replace(&mut known.unexplained, true);
            warnings.count_token(Marks { undecoded, unexplained });
        }
        warnings.negative_balances = theirs.negative_balances;
        (interval, rows, warnings)
    });
    let rows = rows.and_then(|(interval, rows, warnings)| {
        store::blocking(move || {
            Ok((parts::render(rows.into_iter().map(|row| dated(&interval, row)).collect()), warnings))
        })
    });
    let user = (caller.user.name.as_str(), node.engine.memory(&caller.user.name));
    Ok(bounded(bound.stamp(), parts::reply(head, T::LIST, rows.boxed(), version, &node.export_spool, user).await?))
}
