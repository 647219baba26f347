//! Lists that come in pages: gaps and movements.

use super::client::{Call, Client};
use super::print::{Format, Rows};
use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt, stream};
use holdings::Undecoded;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::Write;

const GAP_COLUMNS: &str = "block tx_index event_index kind last_block note";
const MOVEMENT_COLUMNS: &str = "block tx_index event_index kind token amount balance symbol sender recipient tx_hash";

pub async fn gaps(client: &Client, format: Format) -> Result<()> {
    let pages = pages(client, Call::get("gaps"), |next| Call::get("gaps").with("after", Some(next)));
    let reply = joined(pages, "gaps").await?;
    format.print(&reply, &Rows::pick(&reply["gaps"], GAP_COLUMNS))
}

/// CSV is written page by page, so it has no limit on size. `question` adds the first page's parameters.
pub async fn movements(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    let page = || Call::get("movements").with("limit", Some(holdings::MAX_PAGE_ROWS));
    // Each page counts only its own tokens.
    let mut marked = BTreeSet::new();
    let pages = pages(client, question(page()), |next| page().with("cursor", Some(next))).inspect_ok(|page| {
        let rows = page["movements"].as_array().into_iter().flatten().filter(|row| row["undecoded"] == true);
        marked.extend(rows.map(|row| row["token"].to_string()));
    });
    let mut reply = match format {
        Format::Csv => write_csv(pages).await?,
        _ => joined(pages, "movements").await?,
    };
    reply["undecoded"]["tokens"] = json!(marked.len());
    if format != Format::Csv {
        format.print(&reply, &Rows::pick(&reply["movements"], MOVEMENT_COLUMNS))?;
    }
    format.remark_on(&Undecoded::deserialize(&reply["undecoded"])?)
}

fn pages(client: &Client, first: Call, after: impl Fn(&str) -> Call) -> impl Stream<Item = Result<Value>> {
    stream::try_unfold((Some(first), after), move |(call, after)| async move {
        let Some(call) = call else { return Ok(None) };
        let page: Value = client.json(&call).await?;
        let next = page["next"].as_str().map(&after);
        Ok(Some((page, (next, after))))
    })
}

/// The last page, with the rows under `list` of all pages.
async fn joined(pages: impl Stream<Item = Result<Value>>, list: &str) -> Result<Value> {
    let (mut pages, mut rows, mut last) = (std::pin::pin!(pages), Vec::new(), Value::Null);
    while let Some(mut page) = pages.try_next().await? {
        rows.append(page[list].as_array_mut().context("a page has no rows")?);
        last = page;
    }
    last[list] = rows.into();
    Ok(last)
}

/// Returns the last page.
async fn write_csv(pages: impl Stream<Item = Result<Value>>) -> Result<Value> {
    let mut pages = std::pin::pin!(pages);
    let mut page = pages.try_next().await?.context("there is no first page")?;
    let mut csv = Rows::pick(&json!([]), MOVEMENT_COLUMNS).csv_heading(&page)?;
    loop {
        std::io::stdout().write_all(&Rows::pick(&page["movements"], MOVEMENT_COLUMNS).add_to(&mut csv))?;
        match pages.try_next().await.context("a later page failed, so discard this output")? {
            Some(next) => page = next,
            None => return Ok(page),
        }
    }
}
