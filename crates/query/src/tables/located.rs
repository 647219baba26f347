//! Asks the indexes which blocks a filter on addresses or hashes can pass.
//!
//! The index by account has the parties of ERC-20 transfers, and the locator has all else.

use crate::threads::run_within;
use crate::{QueryError, Snapshot};
use corvid::Span;
use futures::FutureExt;
use locator::Spans;
use segment::{AnyOf, Key, Table};

/// The blocks of `spans` that may have a row which passes all of `filters`.
pub(super) async fn blocks(
    snapshot: &Snapshot,
    table: &Table,
    mut spans: Spans,
    filters: &[AnyOf],
) -> Result<Spans, QueryError> {
    let mut lists = Vec::from_iter(filters.iter().filter_map(|filter| Some((filter, filter.keys(table)?))));
    lists.sort_by_key(|(_, keys)| keys.len());
    for (filter, mut keys) in lists {
        let Some((first, last)) = spans.0.first().zip(spans.0.last()) else { break };
        let (span, sides) = (Span::new(first.start, last.end), filter.parties(table, &snapshot.decoder));
        let party = |key: &Key| {
            if let (&Key::Address(party), true) = (key, sides.contains(&true)) { Some(party) } else { None }
        };
        let parties = Vec::from_iter(keys.iter().filter_map(party));
        keys.retain(|key| !(table.is_of_transfers() && party(key).is_some()));
        let by_keys = async {
            let Some(locator) = &snapshot.locator else { return vec![span] };
            locator.locate(&snapshot.view, &keys, span).await.spans
        };
        let by_parties = async {
            let (accounts, view) = (snapshot.accounts.clone(), snapshot.view.clone());
            match accounts {
                _ if parties.is_empty() => Ok(Vec::new()),
                None => Ok(vec![span]),
                Some(accounts) => {
                    let locate = async move { Ok(accounts.locate(&view, &parties, sides, span).await.0) };
                    run_within(&snapshot.holders.home, locate.boxed()).await
                }
            }
        };
        let (by_keys, by_parties) = futures::join!(by_keys, by_parties);
        spans = spans.intersect(&Spans::union([by_keys, by_parties?].concat()));
    }
    Ok(spans)
}
