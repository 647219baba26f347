//! First pages of the holdings that a brief oracle knows only by fingerprint.
//!
//! A whole answer that has the right fingerprint has the right rows, so its lowest assets are the right first page.

use super::{Detail, Oracle};
use crate::client::Client;
use crate::fingerprint::Fingerprint;
use crate::lists::read_first_page_of_whole;
use crate::question::Answer;
use crate::wait::{PATIENCE, until};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// Each may take a gigabyte.
const ANSWERS_AT_ONCE: usize = 16;

/// By a fund's name or a wallet's address, and block.
pub(super) type Pages = BTreeMap<(String, u64), Fingerprint>;

impl Oracle {
    pub fn judges_first_pages(&self) -> bool {
        self.detail == Detail::Full || !self.pages.is_empty()
    }

    /// The wallets whose first pages it has learnt.
    pub fn learnt_wallets(&self) -> Vec<String> {
        self.unlisted.busiest.keys().filter(|_| !self.pages.is_empty()).cloned().collect()
    }

    /// The blocks at which it has learnt them.
    pub fn learnt_blocks(&self) -> Vec<u64> {
        Vec::from_iter(BTreeSet::from_iter(self.pages.keys().map(|(_, block)| *block)))
    }

    /// Asks for the whole holdings of each fund and busiest wallet at up to so many marks. One that is wrong is an error.
    pub async fn learn_pages(&mut self, clients: &[Client], marks: u64) -> Result<()> {
        let blocks = BTreeSet::from_iter(self.marks_by_events(marks));
        let funds = self.owners.iter().map(|(name, history)| ("fund", name, history));
        let all = self.unlisted.busiest.iter().map(|(name, history)| ("wallet", name, history)).chain(funds);
        let questions = all.flat_map(|subject| blocks.iter().map(move |&block| (subject, block)));
        let pages = questions.zip(clients.iter().cycle()).map(|(((kind, name, history), block), client)| {
            let expected = self.certified(block, history.fingerprint(block).to_string());
            async move {
                let (answer, page) = ask_for_whole(client, kind, name, block).await?;
                ensure!(
                    Some(&answer) == expected.as_ref(),
                    "the run is void: {name} gave {answer:?}, not {expected:?}"
                );
                Ok(((name.clone(), block), page))
            }
        });
        self.pages = stream::iter(pages).buffer_unordered(ANSWERS_AT_ONCE).try_collect().await?;
        Ok(())
    }

    pub fn save_pages(&self, path: &Path) -> Result<()> {
        std::fs::write(path, postcard::to_extend(&self.pages, Vec::new())?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load_pages(&mut self, path: &Path) -> Result<()> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        self.pages = postcard::from_bytes(&bytes)?;
        Ok(())
    }
}

async fn ask_for_whole(client: &Client, kind: &str, name: &str, block: u64) -> Result<(Answer, Fingerprint)> {
    let (client, query) = (client.with_timeout(PATIENCE), [(kind, name.to_owned()), ("at", block.to_string())]);
    let ask = || async {
        let reply = client.get_unread("/v1/holdings", &query).await?;
        ensure!(reply.status == 200, "{:?}", reply.read());
        Ok(reply)
    };
    let reply = until(&format!("the holdings of {name} at block {block}"), ask).await?;
    tokio::task::spawn_blocking(move || read_first_page_of_whole(&reply.bytes)).await?
}
