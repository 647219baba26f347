//! The record of a run: what every client sent and got, what the chain published, and what was done to the cluster.
//!
//! On disk it is JSON, one [`Entry`] a line, so a script that injects faults from outside can add its own.

use crate::client::Client;
use crate::question::{Answer, Outcome, Question, Subject};
use crate::rpc::{Position, Rpc};
use crate::wait::{require, until};
use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Instant, SystemTime};

const VERSION: u32 = 1;

const UNASKED: &str = "it was not asked, since every connection was in use";

/// Seconds since the Unix epoch.
pub type Time = f64;

/// The time, from a clock that never steps.
pub fn now() -> Time {
    static ORIGIN: LazyLock<(Instant, Time)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()));
    ORIGIN.1 + ORIGIN.0.elapsed().as_secs_f64()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Version(u32),
    Exchange(Exchange),
    /// The source published a checkpoint.
    Published {
        block: u64,
        at: Time,
    },
    Fault(Fault),
    /// Events that every endpoint held back, from before their block existed until `released`. Those `absent` from
    /// the canonical block were held back too, and may have stood in an orphan.
    Withheld {
        events: Vec<Position>,
        absent: Vec<Position>,
        released: Time,
    },
    /// The source altered or dropped events of its own choosing, so gaps may be reported anywhere.
    SourceLied,
    /// A node's process ended by itself.
    Exited {
        node: String,
        at: Time,
        last_words: String,
    },
    /// The state after the last fault was undone and the cluster had time to heal.
    End {
        unhealed: Vec<String>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    pub url: String,
    pub question: Question,
    /// When the question was due. Latency counts from here, so a client that falls behind hides nothing.
    pub due: Time,
    pub sent: Time,
    pub received: Time,
    pub outcome: Outcome,
    /// The reply's `Server-Timing` header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<String>,
}

impl Exchange {
    pub fn was_asked(&self) -> bool {
        !matches!(&self.outcome, Outcome::Unanswered(cause) if cause == UNASKED)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub what: String,
    pub reach: Reach,
    pub from: Time,
    pub to: Time,
}

/// Which limit on lag holds while a fault lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// Part of normal life, such as a fork.
    Nothing,
    OneNode,
    OneZone,
    /// Every node was down until `to`.
    AllNodes,
    /// The chain's data could not be had, or several nodes were hit, so no limit holds.
    Wide,
}

/// Collects entries, and writes each through to a file if it has one.
#[derive(Clone, Debug, Default)]
pub struct Recorder {
    entries: Arc<Mutex<Vec<Entry>>>,
    file: Option<Arc<Mutex<LineWriter<File>>>>,
}

impl Recorder {
    pub fn to_file(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let recorder = Self { entries: Arc::default(), file: Some(Arc::new(Mutex::new(LineWriter::new(file)))) };
        recorder.push(Entry::Version(VERSION));
        Ok(recorder)
    }

    pub fn push(&self, entry: Entry) {
        if let Some(file) = &self.file {
            let line = serde_json::to_string(&entry).expect("entries are plain data");
            writeln!(file.lock(), "{line}").expect("a run that cannot be recorded is worthless");
        }
        self.entries.lock().push(entry);
    }

    /// Asks now, and records the exchange.
    pub async fn ask(&self, client: &Client, question: Question) -> Outcome {
        self.ask_due(client, question, now()).await
    }

    pub async fn ask_due(&self, client: &Client, question: Question, due: Time) -> Outcome {
        let sent = now();
        let reply = question.send(client).await;
        let (received, timing) = (now(), reply.as_ref().ok().and_then(|reply| reply.timing.clone()));
        // On this thread, the time that it takes would be added to other questions' latency.
        let read = tokio::task::spawn_blocking(move || (question.outcome(reply), question));
        let (outcome, question) = read.await.expect("any reply has an outcome");
        let url = client.url().into();
        self.push(Entry::Exchange(Exchange { url, question, due, sent, received, outcome: outcome.clone(), timing }));
        outcome
    }

    /// Records a question that was due while the client had no connection for it.
    pub fn leave_unasked(&self, client: &Client, question: Question, due: Time) {
        let (url, outcome, at) = (client.url().into(), Outcome::Unanswered(UNASKED.into()), now());
        self.push(Entry::Exchange(Exchange { url, question, due, sent: at, received: at, outcome, timing: None }));
    }

    /// Asks until the query is answered, or is refused for a reason that will not pass.
    pub async fn insist(&self, client: &Client, question: Question) -> Result<Answer> {
        let attempt = || async {
            match self.ask(client, question.clone()).await {
                Outcome::Answer(answer) => Ok(Ok(answer)),
                outcome @ (Outcome::Unanswered(_) | Outcome::Refused { status: 409 | 429 | 503, .. }) => {
                    bail!("{outcome:?}")
                }
                outcome => Ok(Err(anyhow!("{question:?} got {outcome:?}"))),
            }
        };
        until(&format!("{} to answer {question:?}", client.url()), attempt).await?
    }

    /// Waits for a node to certify the settled tip as it is now, then asks for everything through it: all rows'
    /// totals, the newest rows, and some funds' holdings.
    pub async fn audit(&self, client: &Client, source: &Rpc, funds: &[String]) -> Result<()> {
        self.audit_listing(client, source, funds, corvid::CHECKPOINT_INTERVAL).await
    }

    /// The same, where the newest rows are those of the last block and of `blocks` before it.
    pub async fn audit_listing(&self, client: &Client, source: &Rpc, funds: &[String], blocks: u64) -> Result<()> {
        let block = client.certified(source.settled().await?).await?;
        let from = block.saturating_sub(blocks);
        let whole = [Subject::EventCount { from: 0 }, Subject::TransferSum { from: 0 }, Subject::Blocks { from: 0 }];
        let holdings = funds.iter().map(|fund| Subject::Holdings { owner: fund.clone() });
        for subject in whole.into_iter().chain([Subject::Events { from }]).chain(holdings) {
            self.insist(client, Question::at(subject, block)).await?;
        }
        Ok(())
    }

    /// Asks until the outcome is of the wanted kind.
    pub async fn ask_until(&self, client: &Client, question: Question, wanted: fn(&Outcome) -> bool) -> Result<()> {
        let attempt = || async {
            let outcome = self.ask(client, question.clone()).await;
            require(wanted(&outcome), format!("{outcome:?}"))
        };
        until(&format!("{} to reply as it should to {question:?}", client.url()), attempt).await
    }

    pub fn has_an_answer(&self) -> bool {
        exchanges(&self.entries.lock()).any(|exchange| matches!(exchange.outcome, Outcome::Answer(_)))
    }

    /// Hands over the entries so far.
    pub fn take(&self) -> Vec<Entry> {
        std::mem::take(&mut self.entries.lock())
    }
}

pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let entry = |(line, number): (std::io::Result<String>, usize)| {
        let entry = serde_json::from_str(&line?).with_context(|| format!("{}, line {number}", path.display()))?;
        ensure!(!matches!(entry, Entry::Version(version) if version != VERSION), "a record of another version");
        Ok(entry)
    };
    BufReader::new(file).lines().zip(1..).map(entry).collect()
}

pub fn exchanges(entries: &[Entry]) -> impl Iterator<Item = &Exchange> {
    entries.iter().filter_map(|entry| match entry {
        Entry::Exchange(exchange) => Some(exchange),
        _ => None,
    })
}
