//! Reads holdings, statements and movements, and sums each up as the oracle does.

use crate::client::{Client, Unread};
use crate::digest::{Digest, Row};
use crate::fingerprint::Fingerprint;
use crate::question::{Answer, hex};
use anyhow::{Context, Result, ensure};
use dashu_int::{IBig, UBig};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use std::{collections::HashMap, fmt, sync::LazyLock};

/// The rows of a first page of holdings, or of a statement.
pub const PAGE_ROWS: usize = 1000;

/// The movements that one question asks for.
pub const MOVEMENTS: usize = 100;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    In,
    Out,
    Internal,
}

/// A movement's digest, from that of its transfer, and the balance after it.
pub fn movement_digest(transfer: Digest, side: Side, balance: Fingerprint) -> Digest {
    Digest::default().push(Row::default().bytes(&transfer.to_bytes()).bytes(&[side as u8]).bytes(&balance.to_bytes()))
}

/// The amounts of a wallet's statement, or of one line of it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Columns {
    pub opening: Fingerprint,
    pub inflow: Fingerprint,
    pub outflow: Fingerprint,
    pub internal: Fingerprint,
    pub closing: Fingerprint,
}

impl std::iter::Sum for Columns {
    fn sum<I: Iterator<Item = Self>>(lines: I) -> Self {
        lines.fold(Self::default(), |a, b| Self {
            opening: a.opening + b.opening,
            inflow: a.inflow + b.inflow,
            outflow: a.outflow + b.outflow,
            internal: a.internal + b.internal,
            closing: a.closing + b.closing,
        })
    }
}

impl fmt::Display for Columns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { opening, inflow, outflow, internal, closing } = self;
        write!(f, "opening {opening}, in {inflow}, out {outflow}, internal {internal}, closing {closing}")
    }
}

/// Asks for the first [`MOVEMENTS`], and joins the pages if they are short.
pub async fn fetch_movements(client: &Client, mut query: Vec<(&str, String)>) -> Result<Unread> {
    let mut rows = Vec::new();
    loop {
        query.push(("limit", (MOVEMENTS - rows.len()).to_string()));
        let reply = client.get_unread("/v1/movements", &query).await?;
        let mut page = reply.clone().read().body;
        let Some(more) = page.get_mut("movements").and_then(Value::as_array_mut) else { return Ok(reply) };
        rows.append(more);
        match page["next"].as_str() {
            Some(next) if rows.len() < MOVEMENTS => query = vec![("cursor", next.into())],
            _ => {
                page["movements"] = rows.into();
                return Ok(Unread { bytes: serde_json::to_vec(&page)?, ..reply });
            }
        }
    }
}

/// It builds no tree of values, which for a million rows would take a second and a gigabyte.
#[derive(Deserialize)]
struct Body<T> {
    certified: bool,
    block: u64,
    block_hash: String,
    #[serde(alias = "holdings", alias = "lines", alias = "movements")]
    rows: Vec<T>,
}

impl<T> Body<T> {
    fn answer(self, summary: impl fmt::Display) -> Answer {
        Answer {
            certified: self.certified,
            block: self.block,
            block_hash: self.block_hash,
            summary: summary.to_string(),
        }
    }

    /// A fingerprint would not show this.
    fn check_distinct<K: Eq + std::hash::Hash>(&self, asset: impl Fn(&T) -> K) -> Result<()> {
        ensure!(
            foldhash::HashSet::from_iter(self.rows.iter().map(asset)).len() == self.rows.len(),
            "an asset is listed twice"
        );
        Ok(())
    }
}

/// A giant's reply is read once for all that have the same bytes. Reading ten a second would take every core of the client.
pub fn recall_or_read_holdings(body: &[u8]) -> Result<Answer> {
    const LARGE_BYTES: usize = 1 << 20;
    static READ: LazyLock<Mutex<HashMap<blake3::Hash, Answer>>> = LazyLock::new(Mutex::default);
    if body.len() < LARGE_BYTES {
        return read_holdings(body);
    }
    let hash = blake3::hash(body);
    let known = READ.lock().get(&hash).cloned();
    known.map_or_else(|| read_holdings(body).inspect(|answer| _ = READ.lock().insert(hash, answer.clone())), Ok)
}

#[derive(Deserialize)]
struct Holding<'a> {
    token: &'a str,
    token_id: Option<&'a str>,
    amount: &'a str,
}

fn parse_holdings(body: &[u8]) -> Result<Body<Holding<'_>>> {
    let body: Body<Holding<'_>> = serde_json::from_slice(body)?;
    body.check_distinct(|row| (row.token, row.token_id))?;
    ensure!(body.rows.iter().all(|row| row.amount != "0"), "a balance of zero is listed");
    Ok(body)
}

fn sum_holdings<'a>(rows: impl Iterator<Item = &'a Holding<'a>>) -> Result<Fingerprint> {
    rows.map(|row| fingerprint(row.token, row.token_id, row.amount)).sum()
}

fn read_holdings(body: &[u8]) -> Result<Answer> {
    let body = parse_holdings(body)?;
    let sum = sum_holdings(body.rows.iter())?;
    Ok(body.answer(sum))
}

/// Also gives the fingerprint of what should be the first page, whatever the order of the rows.
pub fn read_first_page_of_whole(body: &[u8]) -> Result<(Answer, Fingerprint)> {
    let mut body = parse_holdings(body)?;
    // Lower-case hex sorts as its bytes do, and the shortest decimals by their length first.
    body.rows.sort_by_key(|row| (row.token, row.token_id.map(|id| (id.len(), id))));
    let (sum, page) = (sum_holdings(body.rows.iter())?, sum_holdings(body.rows.iter().take(PAGE_ROWS))?);
    Ok((body.answer(sum), page))
}

/// Of a wallet, which nothing joins or leaves.
pub fn read_statement(body: &[u8]) -> Result<Answer> {
    #[derive(Deserialize)]
    struct Line<'a> {
        token: &'a str,
        token_id: Option<&'a str>,
        opening: &'a str,
        r#in: &'a str,
        out: &'a str,
        joined: &'a str,
        left: &'a str,
        internal: &'a str,
        closing: &'a str,
    }
    let body: Body<Line<'_>> = serde_json::from_slice(body)?;
    body.check_distinct(|line| (line.token, line.token_id))?;
    let columns = |line: &Line<'_>| {
        ensure!([line.joined, line.left] == ["0"; 2], "a wallet's statement has a balance that joined or left");
        let of = |amount| fingerprint(line.token, line.token_id, amount);
        let (opening, closing) = (of(line.opening)?, of(line.closing)?);
        Ok(Columns { opening, inflow: of(line.r#in)?, outflow: of(line.out)?, internal: of(line.internal)?, closing })
    };
    let sum = body.rows.iter().map(columns).sum::<Result<Columns>>()?;
    Ok(body.answer(sum))
}

/// Of a wallet, so that each is a transfer.
pub fn read_movements(body: &[u8]) -> Result<Answer> {
    #[derive(Deserialize)]
    struct Movement<'a> {
        block: u64,
        tx_index: u64,
        event_index: u64,
        tx_hash: &'a str,
        kind: Side,
        token: &'a str,
        token_id: Option<&'a str>,
        sender: &'a str,
        recipient: &'a str,
        amount: &'a str,
        balance: &'a str,
    }
    let body: Body<Movement<'_>> = serde_json::from_slice(body)?;
    let position = |it: &Movement<'_>| [it.block, it.tx_index, it.event_index];
    ensure!(body.rows.is_sorted_by_key(position), "the movements are not in chain order");
    let digest = |it: &Movement<'_>| {
        let mut row = Row::default();
        for number in position(it) {
            row.number(&number.to_be_bytes());
        }
        for cell in [it.tx_hash, it.token, it.sender, it.recipient] {
            row.bytes(&hex(cell)?);
        }
        for number in [it.amount].into_iter().chain(it.token_id) {
            row.number(&natural(number)?.to_be_bytes());
        }
        Ok(movement_digest(Digest::default().push(&mut row), it.kind, fingerprint(it.token, it.token_id, it.balance)?))
    };
    let sum = body.rows.iter().map(digest).sum::<Result<Digest>>()?;
    Ok(body.answer(sum))
}

fn fingerprint(token: &str, id: Option<&str>, amount: &str) -> Result<Fingerprint> {
    Ok(Fingerprint::of_balance(&hex(token)?, id.map(natural).transpose()?.as_ref(), integer(amount)?))
}

fn natural(text: &str) -> Result<UBig> {
    Ok(integer(text)?.try_into()?)
}

fn integer(text: &str) -> Result<IBig> {
    let is_shortest = |number: &IBig| number.to_string() == text;
    text.parse().ok().filter(is_shortest).with_context(|| format!("{text} is not a whole number"))
}
