//! The file that holds what the chain cannot give again. A new cluster is founded from one too.

use crate::query_log::Entry;
use anyhow::{Context, Result, bail};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ledger::Genesis;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct Backup {
    format: u32,
    pub genesis: Genesis,
    /// It comes last, so that it can be streamed. The text may have repeats, in any order.
    pub query_log: BTreeSet<Entry>,
}

/// As 0.1.0 and 0.2.0 wrote it.
#[derive(Deserialize)]
struct FirstFormat {
    #[serde(deserialize_with = "ledger::stored::released_genesis")]
    genesis: Genesis,
    query_log: BTreeSet<Entry>,
}

impl Backup {
    pub fn new(genesis: Genesis) -> Self {
        Self { format: FORMAT, genesis, query_log: BTreeSet::new() }
    }

    /// The file's text, a batch of the query log at a time.
    pub fn stream(
        genesis: Genesis,
        query_log: impl Stream<Item = Result<Vec<Entry>>>,
    ) -> impl Stream<Item = Result<Vec<u8>>> {
        let mut head = serde_json::to_vec(&Self::new(genesis)).expect("a backup is plain data");
        let end = head.split_off(head.len() - "]}".len());
        let mut separator = "";
        let entries = query_log.map_ok(move |entries| {
            let mut text = Vec::new();
            for entry in entries {
                text.extend(std::mem::replace(&mut separator, ",").as_bytes());
                serde_json::to_writer(&mut text, &entry).expect("an entry is plain data");
            }
            text
        });
        stream::iter([Ok(head)]).chain(entries).chain(stream::iter([Ok(end)]))
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Head {
            format: u32,
        }
        match serde_json::from_slice::<Head>(bytes)?.format {
            FORMAT => Ok(serde_json::from_slice(bytes)?),
            1 => {
                let FirstFormat { genesis, query_log } = serde_json::from_slice(bytes)?;
                Ok(Self { query_log, ..Self::new(genesis) })
            }
            other => bail!("it has format {other}, and this version reads formats up to {FORMAT}"),
        }
    }

    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&super::read(path)?).with_context(|| format!("cannot use {} as a backup", path.display()))
    }
}
