//! Lists that come in pages: gaps, movements, balances by wallet and unexplained events, with their summary.

use super::client::{Call, Client};
use super::download::mark_cut;
use super::print::{Format, found, table};
use anyhow::{Context, Result};
use api::Csv;
use api::rows::{MOVEMENT_COLUMNS, Rows, WALLET_COLUMNS};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdings::{Movement, Warnings};
use ledger::{Stamp, warning};
use reqwest::Method;
use serde::{Deserialize, de::DeserializeOwned};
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

/// A reply that has a list of rows.
pub trait Page: DeserializeOwned + Into<Value> {
    /// It may lack the rows.
    fn reply(&self) -> &Value;

    /// Returns what the file has gained.
    fn add_to(&self, csv: &mut Csv, list: &str, columns: &str) -> Bytes;
}

impl Page for Value {
    fn reply(&self) -> &Value {
        self
    }

    fn add_to(&self, csv: &mut Csv, list: &str, columns: &str) -> Bytes {
        Rows::pick(&self[list], columns).add_to(csv)
    }
}

/// A file may have millions of these rows, which take several times as long by way of JSON values.
#[derive(Deserialize)]
struct Movements {
    movements: Vec<Movement>,
    #[serde(flatten)]
    rest: Value,
}

impl From<Movements> for Value {
    fn from(Movements { movements, mut rest }: Movements) -> Self {
        rest["movements"] = json!(movements);
        rest
    }
}

impl Page for Movements {
    fn reply(&self) -> &Value {
        &self.rest
    }

    fn add_to(&self, csv: &mut Csv, _: &str, _: &str) -> Bytes {
        Movement::add_to(&self.movements, csv);
        csv.take()
    }
}

/// Returns whether there are any.
pub async fn gaps(client: &Client, format: Format) -> Result<bool> {
    let pages = pages::<Value>(client, Call::get("gaps"), |next| Call::get("gaps").with("after", Some(next)));
    let reply = joined(pages, "gaps").await?;
    if let Some(reason) = reply["stalled"].as_str().filter(|_| format != Format::Json) {
        eprintln!("No gap is open, but W is stalled: {reason}");
    }
    found(!reply["gaps"][0].is_null(), format.print(&reply, &Rows::pick(&reply["gaps"], GAP_COLUMNS)))
}

/// `question` adds the first page's parameters.
pub async fn movements(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    let (path, list) = (&["movements"], "movements");
    match format {
        Format::Csv => {
            print_marked(format, cursor_pages::<Movements>(client, path, question), list, MOVEMENT_COLUMNS).await
        }
        _ => print_marked(format, cursor_pages::<Value>(client, path, question), list, SHOWN_MOVEMENT_COLUMNS).await,
    }
}

pub async fn by_wallet(client: &Client, format: Format, question: impl FnOnce(Call) -> Call) -> Result<()> {
    print_marked(format, cursor_pages::<Value>(client, &["holdings", "wallets"], question), "holdings", WALLET_COLUMNS)
        .await
}

/// Prints rows that have tokens, and then the warnings of them all.
async fn print_marked(
    format: Format,
    pages: impl Stream<Item = Result<impl Page>>,
    list: &str,
    columns: &str,
) -> Result<()> {
    let mut warnings = Warnings::default();
    let pages = pages.map(|page| {
        let page = page?;
        warnings.add(&Warnings::deserialize(page.reply())?);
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
    let reply =
        read(format, cursor_pages::<Value>(client, &["unexplained"], question), "events", EVENT_COLUMNS).await?;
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
pub async fn read(
    format: Format,
    pages: impl Stream<Item = Result<impl Page>>,
    list: &str,
    columns: &str,
) -> Result<Value> {
    if format == Format::Csv { write_csv(pages, list, columns).await } else { joined(pages, list).await }
}

/// The rows of a CSV file have been written by now.
fn finish(format: Format, reply: &Value, list: &str, columns: &str) -> Result<()> {
    if format == Format::Csv { format.warn(reply) } else { format.print(reply, &Rows::pick(&reply[list], columns)) }
}

fn cursor_pages<P: Page>(
    client: &Client,
    path: &'static [&str],
    question: impl FnOnce(Call) -> Call,
) -> impl Stream<Item = Result<P>> {
    let page = move || Call::new(Method::GET, path).with("limit", Some(holdings::MAX_PAGE_ROWS));
    pages(client, question(page()), move |next| page().with("cursor", Some(next)))
}

pub fn pages<P: Page>(client: &Client, first: Call, after: impl Fn(&str) -> Call) -> impl Stream<Item = Result<P>> {
    stream::try_unfold((Some(first), after), move |(call, after)| async move {
        let Some(call) = call else { return Ok(None) };
        let page: P = client.json(&call).await?;
        let next = page.reply()["next"].as_str().map(&after);
        Ok(Some((page, (next, after))))
    })
}

/// The last page, with the rows under `list` of all pages.
async fn joined(pages: impl Stream<Item = Result<impl Page>>, list: &str) -> Result<Value> {
    let (mut pages, mut rows, mut last) = (std::pin::pin!(pages), Vec::new(), Value::Null);
    while let Some(mut page) = pages.try_next().await?.map(Into::<Value>::into) {
        rows.append(page[list].as_array_mut().context("a page has no rows")?);
        last = page;
    }
    last[list] = rows.into();
    Ok(last)
}

/// Returns the last page.
async fn write_csv(pages: impl Stream<Item = Result<impl Page>>, list: &str, columns: &str) -> Result<Value> {
    let mut pages = std::pin::pin!(pages);
    let mut page = pages.try_next().await?.context("there is no first page")?;
    let mut csv = Rows::pick(&json!([]), columns).csv_heading(page.reply())?;
    loop {
        std::io::stdout().write_all(&page.add_to(&mut csv, list, columns))?;
        match pages.try_next().await.map_err(|error| mark_cut(std::io::stdout(), format!("{error:#}")))? {
            Some(next) => page = next,
            None => return Ok(page.into()),
        }
    }
}
