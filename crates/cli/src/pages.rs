//! Lists that come in pages: gaps, movements, balances by wallet and unexplained events, with their summary.

use super::client::{Call, Client};
use super::download::mark_cut;
use super::print::{Format, found, table};
use anyhow::{Context, Result};
use api::rows::{MOVEMENT_COLUMNS, Rows, WALLET_COLUMNS};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdings::Warnings;
use ledger::{Stamp, warning};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use std::io::Write;

const GAP_COLUMNS: &str = "block tx_index event_index kind last_block note";
/// For reading on a screen, what matters most comes first.
const SHOWN_MOVEMENT_COLUMNS: &str = "time block tx_index event_index kind symbol whole_amount whole_balance \
    negative token amount balance sender recipient tx_hash token_id wallet_count wallets movement_id";
const EVENT_COLUMNS: &str = "block tx_index event_index token topics data tx_hash";
const GROUP_COLUMNS: &str = "token symbol event cause rule events funds first_block last_block topic0";

/// The most groups of a summary on a screen.
const SHOWN_GROUPS: usize = 40;

/// Returns whether there are any.
pub async fn gaps(client: &Client, format: Format) -> Result<bool> {
    let pages = pages(client, Call::get("gaps"), |next| Call::get("gaps").with("after", Some(next)));
    let reply = joined(pages, "gaps").await?;
    if let Some(reason) = reply["stalled"].as_str().filter(|_| format != Format::Json) {
        eprintln!("No gap is open, but W is stalled: {reason}");
    }
    found(!reply["gaps"][0].is_null(), format.print(&reply, &Rows::pick(&reply["gaps"], GAP_COLUMNS)))
}

/// `question` adds the first page's parameters.
pub async fn movements(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    let columns = if format == Format::Table { SHOWN_MOVEMENT_COLUMNS } else { MOVEMENT_COLUMNS };
    print_marked(format, cursor_pages(client, &["movements"], question), "movements", columns).await
}

pub async fn by_wallet(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    print_marked(format, cursor_pages(client, &["holdings", "wallets"], question), "holdings", WALLET_COLUMNS).await
}

/// Prints rows that have tokens, and then the warnings of them all.
async fn print_marked(
    format: Format,
    pages: impl Stream<Item = Result<Value>>,
    list: &str,
    columns: &str,
) -> Result<()> {
    let mut warnings = Warnings::default();
    let pages = pages.map(|page| {
        let page = page?;
        warnings.add(&Warnings::deserialize(&page)?);
        Ok(page)
    });
    let mut reply = read(format, pages, list, columns).await?;
    (reply["undecoded"], reply["unexplained"]) = (json!(warnings.undecoded), json!(warnings.unexplained));
    reply["negative_balances"] = warnings.negative_balances.into();
    let of_bound = warning::of_bound(&Stamp::deserialize(&reply)?);
    reply["warnings"] = warning::lines(of_bound.into_iter().chain(warnings.list())).into();
    finish(format, &reply, list, columns)
}

pub async fn unexplained(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    let reply = read(format, cursor_pages(client, &["unexplained"], question), "events", EVENT_COLUMNS).await?;
    finish(format, &reply, "events", EVENT_COLUMNS)
}

pub async fn summary(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    let reply: Value = client.json(&question(Call::new(Method::GET, &["unexplained", "summary"]))).await?;
    let mut groups = Rows::pick(&reply["by_contract"], GROUP_COLUMNS);
    if format != Format::Table {
        return format.print(&reply, &groups);
    }
    let mut kinds = Rows::pick(&reply["by_event"], "event cause rule events contracts topic0");
    let [of_kinds, of_groups] = [&mut kinds, &mut groups].map(|Rows { rows, .. }| {
        let all = rows.len();
        rows.truncate(SHOWN_GROUPS);
        if all > SHOWN_GROUPS {
            format!(" (the first {SHOWN_GROUPS} of {all}: --format csv lists every contract)")
        } else {
            String::new()
        }
    });
    let (events, kinds) = (&reply["events"], table(&kinds));
    format
        .remark(&format!("Unexplained events: {events}.\n\nBy event{of_kinds}:\n{kinds}\n\nBy contract{of_groups}:"))?;
    format.print(&reply, &groups)
}

/// CSV is written page by page, so it has no limit on size. The other formats get all rows in one reply.
async fn read(format: Format, pages: impl Stream<Item = Result<Value>>, list: &str, columns: &str) -> Result<Value> {
    if format == Format::Csv { write_csv(pages, list, columns).await } else { joined(pages, list).await }
}

/// The rows of a CSV file have been written by now.
fn finish(format: Format, reply: &Value, list: &str, columns: &str) -> Result<()> {
    if format == Format::Csv { format.warn(reply) } else { format.print(reply, &Rows::pick(&reply[list], columns)) }
}

fn cursor_pages(
    client: &Client,
    path: &'static [&str],
    question: impl FnOnce(Call) -> Call,
) -> impl Stream<Item = Result<Value>> {
    let page = move || Call::new(Method::GET, path).with("limit", Some(holdings::MAX_PAGE_ROWS));
    pages(client, question(page()), move |next| page().with("cursor", Some(next)))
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
async fn write_csv(pages: impl Stream<Item = Result<Value>>, list: &str, columns: &str) -> Result<Value> {
    let mut pages = std::pin::pin!(pages);
    let mut page = pages.try_next().await?.context("there is no first page")?;
    let mut csv = Rows::pick(&json!([]), columns).csv_heading(&page)?;
    loop {
        std::io::stdout().write_all(&Rows::pick(&page[list], columns).add_to(&mut csv))?;
        match pages.try_next().await.map_err(|error| mark_cut(std::io::stdout(), format!("{error:#}")))? {
            Some(next) => page = next,
            None => return Ok(page),
        }
    }
}
