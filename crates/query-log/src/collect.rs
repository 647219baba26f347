//! Moves every spool's entries into the store, in one round.

use crate::copies::Holders;
use crate::coverage::{self, Finding};
use crate::piece::Builder;
use crate::relay::{Relayable, Way, ways};
use crate::writer::{Lines, Writer, is_taken};
use crate::{Loss, QueryLog, has_spool};
use anyhow::{Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use ledger::query_log::{Change, Position, Spools};
use ledger::{NodeName, Revision};
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use store::{StoreError, blocking};

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const READ_BYTES: u64 = 1 << 20;

/// Rounds to try while other nodes commit theirs first.
const ATTEMPTS: usize = 10;

/// Asks for the [number](crate::spool::Spool::process) that the node's process drew, and the end of each file of its spool.
#[derive(Serialize, Deserialize)]
struct List {
    /// The position that the ledger has. Files before it may go.
    collected: Option<Position>,
    /// Of the collector's view.
    revision: Revision,
}

impl Call for List {
    const NAME: &'static str = "query-log/list";
    type Reply = Result<(u64, Vec<Position>), String>;
}

impl Relayable for List {
    const RELAYED_NAME: &'static str = "query-log/relay-list";
}

#[derive(Serialize, Deserialize)]
struct Read {
    file: String,
    range: Range<u64>,
}

impl Call for Read {
    const NAME: &'static str = "query-log/read";
    type Reply = Result<Bytes, String>;
}

impl Relayable for Read {
    const RELAYED_NAME: &'static str = "query-log/relay-read";
}

struct Round<'a> {
    losses: Vec<Loss>,
    writer: Writer<'a>,
    /// The silent spools, if it has committed the first miss of any.
    missed: Vec<NodeName>,
}

impl QueryLog {
    pub(crate) fn serve_collectors(self: &Arc<Self>, routes: &mut Routes) {
        let (listed, read, listed_at) = (self.spool.clone(), self.spool.clone(), self.listed_at.clone());
        routes.handle(move |List { collected, revision }| {
            let mut newest = listed_at.lock();
            *newest = newest.max(Some(revision));
            let spool = listed.clone();
            blocking(move || {
                spool.list(collected.as_ref()).map(|files| (spool.process(), files)).map_err(|error| error.to_string())
            })
        });
        routes.handle(move |Read { file, range }| {
            let spool = read.clone();
            blocking(move || spool.read(&file, range).map_err(|error| error.to_string()))
        });
        self.relay::<List>(routes);
        self.relay::<Read>(routes);
    }

    /// On return, the pieces have every entry that was recorded before the call, but for the losses returned.
    pub async fn collect(&self) -> Result<Vec<Loss>> {
        let round = self.round(false, &[]).await?;
        self.follow_up(&round.missed).await;
        Ok(round.losses)
    }

    /// The same, or if no piece can be stored, the writer holds those that it would have been.
    pub(crate) async fn collect_or_hold(&self) -> Result<(Vec<Loss>, Writer<'_>)> {
        let round = self.round_or_hold(&[]).await?;
        self.follow_up(&round.missed).await;
        Ok((round.losses, round.writer))
    }

    /// A spool takes entries until its miss is committed. One more round saves their other copies, and so ends the time in
    /// which a fault counts together with that miss. If it fails, the next collection does so.
    async fn follow_up(&self, missed: &[NodeName]) {
        if !missed.is_empty() {
            self.round_or_hold(missed).await.ok();
        }
    }

    async fn round_or_hold(&self, skipped: &[NodeName]) -> Result<Round<'_>> {
        match self.round(false, skipped).await {
            Err(error) if error.is::<StoreError>() => self.round(true, skipped).await,
            collected => collected,
        }
    }

    async fn round(&self, holds: bool, skipped: &[NodeName]) -> Result<Round<'_>> {
        let _collecting = self.collecting.lock().await;
        for _ in 0..ATTEMPTS {
            let mut writer = Writer::new(self);
            writer.held = holds.then(Vec::new);
            match self.try_round(writer, skipped).await {
                Ok(Some(round)) => return Ok(round),
                Err(error) if !is_taken(&error) => return Err(error),
                _ => {}
            }
        }
        bail!("other nodes keep collecting the query log at the same time")
    }

    /// `None` if another round came first, which may have removed files that this one expected.
    ///
    /// It does not wait for the `skipped` spools, if they are still silent.
    async fn try_round<'a>(&self, mut writer: Writer<'a>, skipped: &[NodeName]) -> Result<Option<Round<'a>>> {
        let view = self.ledger.confirmed_view().await?;
        self.check_clock().await;
        let started = self.clock.now();
        let (before, revision) = (view.query_log.spools.clone(), view.revision);
        let removed = before.by_node.keys().filter(|node| view.nodes.get(node).is_none());
        let mut findings = Vec::from_iter(removed.map(|node| (node.clone(), Finding::Removed)));
        let nodes = view.nodes.iter().filter(|node| has_spool(node) || before.by_node.contains_key(&node.info.name));
        let nodes = Vec::from_iter(nodes.map(|node| (node.info.name.clone(), ways(&view, self.name(), node))));
        let down = Vec::from_iter(view.nodes.iter().filter(|node| !node.health.up).map(|node| node.info.name.clone()));
        drop(view);

        // All at once, so that the round is one moment for all of them.
        let lists = nodes.into_iter().map(|(node, ways)| {
            let collected = before.by_node.get(&node).and_then(|spool| spool.position.clone());
            let is_skipped = skipped.contains(&node) && coverage::is_silent(&before, &node);
            let list = List { collected: collected.clone(), revision };
            let listing = async move {
                let way = self.find_way(if is_skipped { Vec::new() } else { ways }).await?;
                Some((self.call(&way, list).await.ok()?.ok()?, way))
            };
            async move { (node, collected, listing.await) }
        });
        let mut holders = Holders::new();
        for (node, collected, listing) in join_all(Vec::from_iter(lists)).await {
            let Some((files, way)) = listing else {
                findings.push((node, Finding::Silent));
                continue;
            };
            let finding = self.take(&way, collected, files, &mut writer).await?;
            let records = std::mem::take(&mut writer.held_records);
            holders.extend(matches!(finding, Finding::Collected { .. }).then_some((way, records)));
            findings.push((node, finding));
        }

        // Damage stays in a spool whose position does not move, and would be another lapse in each round.
        let keeps_damage = findings.iter().any(|(node, finding)| {
            let position = before.by_node.get(node).and_then(|spool| spool.position.as_ref());
            matches!(finding, Finding::Collected { end, is_intact: false, .. } if Some(end) == position)
        });
        let found = coverage::advance(&before, findings, started, self.clock.now());
        let after = coverage::prune(&before, found.clone(), self.clock.now());
        let losses = coverage::losses(&after, self.clock.now());
        let differs = coverage::differs(&before, &after, &down);
        let mut missed = coverage::silent_if_any_is_new(&after);
        // A commit is refused if another round came first.
        let is_checked = if writer.held.is_some() {
            writer.commit(Change::default()).await?;
            let may_commit = differs && (!keeps_damage || coverage::admits(&before, &after));
            may_commit && self.commit_held(&writer, &holders, &before, &found, after).await?
        } else {
            if differs {
                writer.commit(Change { spools: Some(after), ..Change::default() }).await?;
            }
            differs
        };
        if !is_checked && self.ledger.confirmed_view().await?.query_log.spools.round != before.round {
            return Ok(None);
        }
        missed.retain(|_| is_checked);
        Ok(Some(Round { losses, writer, missed }))
    }

    /// Commits a round that stored nothing, if every entry can be left in two of the spools that it read. Otherwise all
    /// the restarts and lapses of a shortage would fall in one round.
    ///
    /// If some entry cannot, it commits only for a node that waits for it, and what the round `found` goes on counting.
    async fn commit_held(
        &self,
        writer: &Writer<'_>,
        holders: &Holders,
        before: &Spools,
        found: &Spools,
        mut after: Spools,
    ) -> Result<bool> {
        if writer.has_overflowed || !self.restore_copies(writer.held.as_deref().unwrap_or_default(), holders).await {
            tracing::warn!("could not give all the query log's entries a second copy yet");
            if !coverage::admits(before, &after) {
                return Ok(false);
            }
            coverage::carry_over(found, &mut after, self.clock.now());
        }
        for (node, spool) in &mut after.by_node {
            spool.time = before.by_node.get(node).and_then(|earlier| earlier.time);
        }
        self.commit(Builder::default(), Change { spools: Some(after), ..Change::default() }).await.map(|()| true)
    }

    /// Gives `writer` what follows `collected`, or everything if the spool does not have that position.
    async fn take(
        &self,
        way: &Way,
        collected: Option<Position>,
        (process, files): (u64, Vec<Position>),
        writer: &mut Writer<'_>,
    ) -> Result<Finding> {
        let (Some(first), Some(last)) = (files.first(), files.last()) else { return Ok(Finding::Silent) };
        let has =
            |position: &&Position| files.iter().any(|end| end.file == position.file && end.offset >= position.offset);
        let start = collected.as_ref().filter(has);
        let end = match writer.held {
            Some(_) => start.cloned().unwrap_or(Position { file: first.file.clone(), offset: 0 }),
            None => last.clone(),
        };
        let mut is_intact = collected.is_none() || start.is_some();
        for Position { file, offset: size } in files {
            let from = match start {
                Some(start) if file < start.file => continue,
                Some(start) if file == start.file => start.offset,
                _ => 0,
            };
            let chunks = stream::iter((from..size).step_by(READ_BYTES as usize)).then(|at| {
                let read = Read { file: file.clone(), range: at..size.min(at + READ_BYTES) };
                async move { self.call(way, read).await?.map_err(anyhow::Error::msg) }
            });
            match writer.add_lines(chunks).await? {
                Lines::Whole => {}
                Lines::Damaged => {
                    tracing::warn!(node = %way.to, file, "a spool of the query log is damaged");
                    is_intact = false;
                }
                Lines::Unread => return Ok(Finding::Silent),
            }
        }
        Ok(Finding::Collected { end, is_intact, process })
    }
}
