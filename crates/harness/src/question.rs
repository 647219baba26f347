//! The questions that the oracle can judge, how each is put to a node, and how its answer is summed up.

use crate::client::{Client, Unread};
use crate::digest::{Digest, Row};
use crate::lists::{self, PAGE_ROWS};
use crate::oracle::LAST_TRANSFERS;
use crate::rpc::Position;
use anyhow::{Context, Result, bail, ensure};
use dashu_int::UBig;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// What a bounded query is about. `from` is its first block, and its bound is the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Of a fund.
    Holdings {
        owner: String,
    },
    /// The first page of those.
    FirstHoldings {
        owner: String,
    },
    /// The first page of any address's holdings.
    Wallet {
        wallet: String,
    },
    /// The first page of its statement.
    Statement {
        wallet: String,
        from: u64,
    },
    /// Its first movements.
    Movements {
        wallet: String,
        from: u64,
    },
    /// The newest rows of `transfers` that an address sent or received.
    LastTransfers {
        wallet: String,
    },
    /// Every column of a transaction's events.
    Transaction {
        hash: String,
    },
    /// Every column of every event.
    Events {
        from: u64,
    },
    Transfers {
        from: u64,
    },
    /// The ingest log: each block's hash and counts.
    Blocks {
        from: u64,
    },
    EventCount {
        from: u64,
    },
    /// The number of transfers and the exact sum of their amounts.
    TransferSum {
        from: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    Watermark,
    Gaps,
    Status,
    /// How many blocks up to `through` have a record, certified or not.
    Records {
        through: u64,
    },
    Query {
        subject: Subject,
        at: Option<u64>,
        provisional: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// `None` before the first checkpoint.
    Watermark(Option<Watermark>),
    /// The gaps that name an event.
    Gaps(Vec<Position>),
    Progress(Progress),
    Records(u64),
    Answer(Answer),
    Refused {
        status: u16,
        code: String,
        message: String,
    },
    /// A reply that claims success and does not have the documented form.
    Malformed(String),
    /// No whole reply came.
    Unanswered(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub block: u64,
    pub block_hash: String,
    pub events: u64,
    pub root: String,
}

/// What a status says of W.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Of the process that replied. No two in a cluster have the same, but for 0.
    pub incarnation: u64,
    pub watermark: Option<u64>,
    pub settled_tip: Option<u64>,
    pub stalled: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub certified: bool,
    pub block: u64,
    pub block_hash: String,
    /// Comparable with [`crate::Oracle::expect`].
    pub summary: String,
}

impl Question {
    /// A certified query at a block.
    pub fn at(subject: Subject, block: u64) -> Self {
        Self::Query { subject, at: Some(block), provisional: false }
    }

    /// The wallet whose holdings, statement or movements it asks for.
    pub fn wallet(&self) -> Option<&str> {
        use Subject::{Movements, Statement, Wallet};
        let Self::Query { subject, .. } = self else { return None };
        let (Wallet { wallet } | Statement { wallet, .. } | Movements { wallet, .. }) = subject else { return None };
        Some(wallet)
    }

    pub async fn ask(&self, client: &Client) -> Outcome {
        self.outcome(self.send(client).await)
    }

    pub async fn send(&self, client: &Client) -> Result<Unread> {
        match self {
            Self::Watermark => client.get_unread("/v1/watermark", &[]).await,
            Self::Gaps => client.get_unread("/v1/gaps", &[]).await,
            Self::Status => client.get_unread("/v1/status", &[]).await,
            Self::Records { through } => {
                let sql = format!("SELECT count(*) FROM blocks WHERE block <= {through}");
                client.post_unread("/v1/sql", &json!({"sql": sql, "provisional": true})).await
            }
            Self::Query { subject, at, provisional } => subject.send(client, *at, *provisional).await,
        }
    }

    pub fn outcome(&self, reply: Result<Unread>) -> Outcome {
        if let Self::Query { subject, .. } = self
            && let Ok(Unread { status: 200, bytes, .. }) = &reply
            && let Some(answer) = subject.read_list(bytes)
        {
            return answer.map_or_else(|error| Outcome::Malformed(format!("{error:#}")), Outcome::Answer);
        }
        match reply.map(Unread::read) {
            Err(error) => Outcome::Unanswered(error.root_cause().to_string()),
            Ok(reply) if reply.status != 200 => {
                let message = reply.body["error"]["message"].as_str().map_or(reply.body.to_string(), str::to_owned);
                Outcome::Refused { status: reply.status, code: reply.error_code().into(), message }
            }
            Ok(reply) => self.read(&reply.body).unwrap_or_else(|error| Outcome::Malformed(format!("{error:#}"))),
        }
    }

    fn read(&self, body: &Value) -> Result<Outcome> {
        Ok(match self {
            Self::Watermark if body.get("block") == Some(&Value::Null) => Outcome::Watermark(None),
            Self::Watermark => Outcome::Watermark(Some(Watermark::deserialize(body)?)),
            Self::Gaps => {
                let named = list(body, "gaps")?.iter().filter(|gap| !gap["event_index"].is_null());
                let failed_roots = list(body, "gaps")?
                    .iter()
                    .filter(|gap| gap["note"].as_str().is_some_and(|it| it.contains("receipts root")));
                let blocks = failed_roots.filter_map(|gap| Some(Ok(Position::whole_block(gap["block"].as_u64()?))));
                Outcome::Gaps(named.map(Position::deserialize).chain(blocks).collect::<Result<_, _>>()?)
            }
            Self::Status => Outcome::Progress(Progress {
                incarnation: body["incarnation"].as_u64().context("no `incarnation`")?,
                watermark: body["watermark"]["block"].as_u64(),
                settled_tip: body["watermark"]["settled_tip"].as_u64(),
                stalled: body["stalled"].as_str().map(str::to_owned),
            }),
            Self::Records { .. } => Outcome::Records(decimal(&body["rows"][0][0])?.parse()?),
            Self::Query { subject, .. } => Outcome::Answer(Answer {
                certified: body["certified"].as_bool().context("no `certified`")?,
                block: body["block"].as_u64().context("no `block`")?,
                block_hash: body["block_hash"].as_str().context("no `block_hash`")?.into(),
                summary: subject.summarise(body)?,
            }),
        })
    }
}

impl Subject {
    async fn send(&self, client: &Client, at: Option<u64>, provisional: bool) -> Result<Unread> {
        let query = |kind, name: &str, from: u64| {
            let bound = [("after", from.checked_sub(1)), ("at", at)].into_iter();
            let bound = bound.filter_map(|(name, block)| Some((name, block?.to_string())));
            let provisional = provisional.then(|| ("provisional", "true".into()));
            Vec::from_iter(bound.chain(provisional).chain([(kind, name.into())]))
        };
        let first_page = |query| [query, vec![("limit", PAGE_ROWS.to_string())]].concat();
        match self {
            Self::Holdings { owner } => {
                let mut query = query("fund", owner, 0);
                query.extend(client.omits_items.then(|| ("items", "false".into())));
                client.get_unread("/v1/holdings", &query).await
            }
            Self::FirstHoldings { owner } => {
                client.get_unread("/v1/holdings", &first_page(query("fund", owner, 0))).await
            }
            Self::Wallet { wallet } => client.get_unread("/v1/holdings", &first_page(query("wallet", wallet, 0))).await,
            Self::Statement { wallet, from } => {
                client.get_unread("/v1/statement", &first_page(query("wallet", wallet, *from))).await
            }
            Self::Movements { wallet, from } => lists::fetch_movements(client, query("wallet", wallet, *from)).await,
            _ => {
                let mut request = json!({"sql": self.sql(), "provisional": provisional});
                if let Some(at) = at {
                    request["at"] = json!(at);
                }
                client.post_unread("/v1/sql", &request).await
            }
        }
    }

    /// `None` if it is asked in SQL.
    fn read_list(&self, body: &[u8]) -> Option<Result<Answer>> {
        Some(match self {
            Self::Holdings { .. } | Self::FirstHoldings { .. } | Self::Wallet { .. } => {
                lists::recall_or_read_holdings(body)
            }
            Self::Statement { .. } => lists::read_statement(body),
            Self::Movements { .. } => lists::read_movements(body),
            _ => return None,
        })
    }

    fn sql(&self) -> String {
        const POSITION: &str = "block, tx_index, event_index, tx_hash";
        let events = format!("SELECT {POSITION}, contract, topic0, topic1, topic2, topic3, data FROM events");
        let transfers = format!("SELECT {POSITION}, token, sender, recipient, amount FROM transfers");
        let (select, from) = match self {
            Self::Events { from } => (events, from),
            Self::Transfers { from } => (transfers, from),
            Self::Blocks { from } => ("SELECT block, hash, committed_events, stored_events FROM blocks".into(), from),
            Self::EventCount { from } => ("SELECT count(*) FROM events".into(), from),
            Self::TransferSum { from } => ("SELECT count(*), sum(amount) FROM transfers".into(), from),
            Self::Transaction { hash } => return format!("{events} WHERE tx_hash = '{hash}'"),
            Self::LastTransfers { wallet } => {
                let newest = format!("ORDER BY block DESC, tx_index DESC, event_index DESC LIMIT {LAST_TRANSFERS}");
                return format!("{transfers} WHERE sender = '{wallet}' OR recipient = '{wallet}' {newest}");
            }
            _ => unreachable!("lists have their own calls"),
        };
        format!("{select} WHERE block >= {from}")
    }

    fn summarise(&self, body: &Value) -> Result<String> {
        let first = &body["rows"][0];
        Ok(match self {
            Self::EventCount { .. } => decimal(&first[0])?,
            Self::TransferSum { .. } if first[1].is_null() => describe_sum(decimal(&first[0])?, 0),
            Self::TransferSum { .. } => describe_sum(decimal(&first[0])?, text(&first[1])?),
            _ => digest_rows(list(body, "rows")?)?.to_string(),
        })
    }
}

pub(crate) fn describe_sum(count: impl std::fmt::Display, sum: impl std::fmt::Display) -> String {
    format!("{count} transfers of {sum} in all")
}

fn digest_rows(rows: &[Value]) -> Result<Digest> {
    let (mut digest, mut row) = (Digest::default(), Row::default());
    for cells in rows {
        for cell in cells.as_array().context("a row is not an array")? {
            match cell {
                Value::Null => row.null(),
                Value::String(text) if text.starts_with("0x") => row.bytes(&hex(text)?),
                _ => row.number(&decimal(cell)?.parse::<UBig>()?.to_be_bytes()),
            };
        }
        digest.push(&mut row);
    }
    Ok(digest)
}

fn list<'a>(body: &'a Value, field: &str) -> Result<&'a Vec<Value>> {
    body[field].as_array().with_context(|| format!("no `{field}`"))
}

fn text(cell: &Value) -> Result<&str> {
    cell.as_str().with_context(|| format!("{cell} is not a string"))
}

pub(crate) fn hex(text: &str) -> Result<Vec<u8>> {
    ensure!(text.starts_with("0x") && !text.bytes().any(|byte| byte.is_ascii_uppercase()), "{text} is not 0x hex");
    Ok(const_hex::decode(text)?)
}

fn decimal(cell: &Value) -> Result<String> {
    match cell {
        Value::String(text) => Ok(text.clone()),
        Value::Number(number) if number.is_u64() => Ok(number.to_string()),
        _ => bail!("{cell} is not a whole number"),
    }
}
