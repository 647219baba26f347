//! Reads the log for a user, with all that it may lack.

use crate::archived::Objects;
use crate::collect::Collected;
use crate::entry::{Entry, Key, Order};
use crate::piece::Packer;
use crate::round::{self, Head};
use crate::scan::{Filter, Scan};
use crate::{Loss, QueryLog, legacy};
use anyhow::{Context, Result, anyhow, ensure};
use jiff::Timestamp;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Times that the spools are read while other nodes' rounds empty them.
const ATTEMPTS: usize = 3;

/// Entries, oldest first, as the log was when the reading began.
pub struct Reading {
    filter: Filter,
    scan: Scan,
    left: usize,
    /// The whole answer, if finding its start has read it already.
    found: Option<Vec<Entry>>,
    losses: Vec<Loss>,
}

impl QueryLog {
    /// The entries that `filter` admits, or the newest `limit` of them. Those still in spools are archived first.
    ///
    /// If they cannot be, they are read from there. If the archive cannot be read either, that is one of the losses.
    pub async fn read(self: &Arc<Self>, filter: Filter, limit: Option<usize>) -> Result<Reading> {
        let (collected, mut losses) = self.collect_with_losses(&filter).await?;
        let round = &collected.round;
        let objects = Objects::of(&self.links);
        let scan = |order, after| Scan::new(&objects, round, &filter, order, after);
        let Some(limit) = limit else {
            return Ok(Reading { scan: scan(Order::OldestFirst, None), filter, left: usize::MAX, found: None, losses });
        };
        // It reads back from the newest entry, only as far as the limit.
        let mut backwards = scan(Order::NewestFirst, None);
        let mut newest = backwards.next_page(limit).await;
        let mut count = newest.len();
        while let further @ 1.. = backwards.next_page(limit - count).await.len() {
            count += further;
        }
        losses.extend(backwards.take_losses());
        let just_before = |oldest: Key| Key { time: -oldest.time, tie: -oldest.tie - 1 };
        let (scan, is_found) = (scan(Order::OldestFirst, backwards.after.map(just_before)), count == newest.len());
        newest.reverse();
        Ok(Reading { scan, filter, left: if is_found { 0 } else { count }, found: is_found.then_some(newest), losses })
    }

    /// With the losses that are known without reading earlier rounds.
    async fn collect_with_losses(self: &Arc<Self>, filter: &Filter) -> Result<(Collected, Vec<Loss>)> {
        let (began, mut collected) = (Instant::now(), self.collect_for(filter).await?);
        while began.elapsed() < self.links.timeouts.read && legacy::is_under_way(&self.links, &collected) {
            sleep(POLL_INTERVAL).await;
            collected = self.collect_for(filter).await?;
        }
        let now = self.links.clock.now();
        let mut losses = legacy::losses(&self.links.ledger.view(), &collected, now);
        losses.extend(collected.round.books.all_losses(now));
        Ok((collected, losses))
    }

    async fn collect_for(self: &Arc<Self>, filter: &Filter) -> Result<Collected> {
        // In a task, so that a round which is too slow for this reader goes on.
        let log = self.clone();
        let archived = self.links.home.spawn(async move { log.archive_spools().await });
        if let Ok(Ok(Ok(collected))) = timeout(self.links.timeouts.read, archived).await {
            return Ok(collected);
        }
        let (archive, mut failure) = (&self.links.archive, anyhow!("other nodes keep collecting the query log"));
        for _ in 0..ATTEMPTS {
            let held = async {
                let head = self.in_time(Head::load(&Objects::of(&self.links), self.links.clock.now())).await?;
                let held = self.hold_spools(Ok(&head), filter).await?;
                anyhow::Ok(self.in_time(head.is_newest(archive)).await?.then_some(held))
            };
            match held.await {
                Ok(Some(held)) => return Ok(held),
                Ok(None) => {}
                Err(error) => {
                    failure = error;
                    break;
                }
            }
        }
        self.hold_spools(Err(format!("the archive has them, and cannot be read now: {failure}")), filter).await
    }

    async fn in_time<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        timeout(self.links.timeouts.read, call).await.context("it is too slow")?
    }

    /// Logs that `user` takes a backup, brings the archive up to date, reads it back, and returns all that it may lack.
    ///
    /// A backup is wanted most before work on full disks, so its entry goes straight to the archive if no spool takes it.
    pub async fn back_up(self: &Arc<Self>, user: &str) -> Result<Vec<Loss>> {
        let (entry, links) = (self.entry(user, "take a backup".into()), &self.links);
        let (writer, line) = self.line(&entry);
        if let Err(refusal) = writer.write(line).await {
            let mut packer = Packer::new(Some(&links.archive));
            packer.add(entry);
            round::add_from(links, packer.finish().await?, |_| {}).await.context(refusal)?;
        }
        let (collected, mut losses) = self.collect_with_losses(&Filter::default()).await?;
        let scan = Scan::open_objects(&Objects::mending(links), &collected.round).await;
        let mended = async {
            ensure!(collected.is_archived, "it has not taken the newest ones");
            self.mend(&collected.round, false).await
        };
        if let Err(error) = mended.await {
            let error = format!("the archive is not shown to have them: {error:#}");
            losses.push(Loss { since: None, until: collected.round.time, node: None, error });
        }
        Ok(Reading { filter: Filter::default(), scan, left: 0, found: None, losses }.losses())
    }
}

impl Reading {
    pub async fn next_page(&mut self) -> Option<Vec<Entry>> {
        let page = self.scan.next_page(self.left).await;
        self.left -= page.len();
        if page.is_empty() { self.found.take() } else { Some(page) }
    }

    /// The periods that were asked for, and in which entries may be missing. They are complete after the last page.
    pub fn losses(mut self) -> Vec<Loss> {
        self.losses.extend(self.scan.take_losses());
        self.losses.retain(|loss| self.filter.overlaps(loss.since.unwrap_or(Timestamp::MIN), loss.until));
        self.losses.sort_by(|a, b| (&a.error, &a.node, a.since).cmp(&(&b.error, &b.node, b.since)));
        self.losses.dedup_by(|next, kept| {
            let is_joined = (&next.error, &next.node) == (&kept.error, &kept.node) && next.since <= Some(kept.until);
            kept.until = if is_joined { kept.until.max(next.until) } else { kept.until };
            is_joined
        });
        self.losses.sort();
        self.losses
    }
}
