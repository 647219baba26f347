//! Holdings that leave out items.

use super::ready;
use futures::TryStreamExt;
use holdings::{AsOf, Balances, Cursor, Holdings, Subject, Warnings};
use std::sync::Arc;

/// They are the other rows of `whole`, at once and in pages, and warn of the same events.
pub async fn check(nodes: &[Arc<Holdings>], whole: &Balances, as_of: &AsOf, subject: &Subject) {
    let mut nodes = nodes.iter().cycle().skip(as_of.block as usize % 5);
    let (node, expected) = (nodes.next().unwrap(), || whole.holdings.iter().filter(|row| row.token_id.is_none()));
    let ask = async || node.holdings_without_items(as_of, subject, |rows| rows.collect()).await?.try_collect().await;
    let (parts, mut warnings): (Vec<(Vec<_>, _)>, _) = (ready(ask).await, Warnings::default());
    parts.iter().for_each(|part| warnings.add(&part.1));
    assert!(parts.iter().flat_map(|part| &part.0).eq(expected()));
    let events = |it: &Warnings| (it.undecoded.wallet_events, it.unexplained.wallet_events);
    assert_eq!(events(&warnings), events(&whole.warnings));

    let (mut next, mut rows) = (Some(Cursor::first_of_holdings(as_of, subject.clone()).without_items()), Vec::new());
    while let (Some(cursor), Some(node)) = (next, nodes.next()) {
        let page = ready(async || node.holdings_page(as_of, &cursor, 1 + expected().count() / 2).await).await;
        rows.extend(page.holdings);
        next = page.next.map(|text| text.parse().unwrap());
    }
    assert!(rows.iter().eq(expected()));
}
