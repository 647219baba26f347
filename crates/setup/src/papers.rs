//! The files of the workpapers in a backup. They may come to many gigabytes, so each has a line of the JSON to itself.

use super::{Backup, checksum};
use anyhow::{Context, Result};
use archive::Archive;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use ledger::workpapers::Paper;
use std::fs::File;
use std::io::{BufRead, BufReader};
use tokio::task::block_in_place;

impl Backup {
    /// The text of its file, with each of the `papers` that could be read.
    pub fn stream(self, papers: BoxStream<'static, (Paper, Option<Bytes>)>) -> impl Stream<Item = Vec<u8>> {
        let (mut start, mut sum) = (serde_json::to_vec(&self).expect("it is plain data"), checksum::Running::default());
        start.pop();
        // Each line ends in a comma, and a null follows the last.
        start.extend(b",\"papers\":[\n");
        let start = sum.add(start);
        let rest = stream::unfold(Some((papers, sum, Vec::new())), async |state| {
            let (mut papers, mut sum, mut lacking) = state?;
            while let Some((paper, file)) = papers.next().await {
                let Some(file) = file else {
                    lacking.push(paper);
                    continue;
                };
                let line = || format!("[\"{}\",\"{}\"],\n", String::from(paper), BASE64_STANDARD.encode(file));
                return Some((block_in_place(|| sum.add(line().into())), Some((papers, sum, lacking))));
            }
            let end = sum.add(format!("null],\"lacking_papers\":{}", serde_json::json!(lacking)).into());
            Some(([end, sum.trailer()].concat(), None))
        });
        stream::iter([start]).chain(rest)
    }

    /// Leaves its papers in a new archive, from which the cluster takes them into its stores.
    pub(crate) async fn unpack_papers(&mut self, archive: &Archive) -> Result<()> {
        let head = self.genesis.workpapers.as_mut().filter(|head| !head.parts.is_empty());
        let (Some(head), Some(path)) = (head, &self.file) else { return Ok(()) };
        head.papers.clear();
        for line in BufReader::new(File::open(path)?).split(b'\n').skip(1) {
            if let Some(pair) = line?.strip_suffix(b",") {
                let (paper, text): (Paper, &str) = serde_json::from_slice(pair).context("the backup has changed")?;
                archive.put(&paper.object(), BASE64_STANDARD.decode(text)?.into()).await?;
                head.papers.insert(paper, None);
            }
        }
        note_lacking_papers(self.lacking_papers.len());
        Ok(())
    }
}

pub fn note_lacking_papers(count: usize) {
    if count > 0 {
        eprintln!(
            "note: {count} files of the registers of breaks are missing. The registers and packages that need them are refused \
             until an admin runs `breaks give-up`, or a lost attachment's break is explained anew"
        );
    }
}
