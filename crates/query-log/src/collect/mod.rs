//! Moves every spool's entries into the archive, in one round. Any node may, and the archive picks the first.

mod copying;
mod schedule;
mod survey;
mod turn;

pub use schedule::WAITS_FOR_ARCHIVE;
pub(crate) use turn::{Place, Turns};

use crate::account::{Account, Finding};
use crate::archived::{Objects, Replication, newest_on_stores, note_last_round};
use crate::calls::{Read, Release};
use crate::line::{self, Damaged, Splitter};
use crate::piece::{Packer, Piece};
use crate::round::{self, Books, Head, Round, RoundId};
use crate::spool::LastRound;
use crate::stream::{Header, MARKS, StreamId};
use crate::{Entry, Filter, Loss, QueryLog};
use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use ledger::NodeName;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use survey::Survey;
use tokio::task::block_in_place;

const READ_BYTES: u64 = 1 << 20;

/// A round begins no further stream once it has read so much.
const ROUND_BYTES: u64 = 256 << 20;

/// Rounds to try while other nodes write theirs first.
const ATTEMPTS: usize = 10;

const DAMAGED_MARK: &str = "a mark in the archive is damaged, so entries may be missing unnoticed";
const NOT_SHOWN: &str =
    "too many entries wait for the archive to be shown at once: ask for a shorter period or one user";

/// The log as a collector or a reader has found it.
pub(crate) struct Collected {
    pub round: Round,
    /// The nodes that still have an earlier version's spool.
    pub migrating: Vec<NodeName>,
    /// False if the round is only a reader's.
    pub is_archived: bool,
    /// Whether the stores have it too, and the spools have been told to remember it.
    pub is_released: bool,
}

/// One pass over the spools.
struct Pass<'a> {
    log: &'a QueryLog,
    survey: Survey,
    began: jiff::Timestamp,
    books: Books,
    /// As they were before this pass.
    before: &'a Books,
    packer: Packer,
    /// Set if the pieces are only for a reader, and stay in memory.
    filter: Option<&'a Filter>,
    bytes_read: u64,
    /// The copies that the round makes needless, by their holders.
    spent: BTreeMap<NodeName, Vec<(StreamId, u64)>>,
    /// Holders whose reads have failed. Each further try might take as long.
    failed: BTreeSet<NodeName>,
}

impl QueryLog {
    /// On return, the archive has every entry that was recorded before the call, or names what it may lack.
    pub async fn collect(&self) -> Result<()> {
        self.archive_spools().await.map(drop)
    }

    /// Whether entries would be lost for good, or be left in the archive alone, if `node` were removed now.
    pub async fn depends_on(&self, node: &NodeName) -> Result<bool> {
        let round = self.archive_spools().await?.round;
        Ok(round.books.accounts.depend_on(node) || self.needs_copies_on(node, &round).await?)
    }

    pub(crate) async fn archive_spools(&self) -> Result<Collected> {
        self.write_rounds(self.take_turn().await?).await
    }

    /// A round ends every stream and reads every spool. So after one has failed, the next waits until a write succeeds.
    async fn write_rounds(&self, _turn: turn::Turn<'_>) -> Result<Collected> {
        if self.has_failed.load(Relaxed) {
            let probe = format!("{MARKS}/probe");
            self.links.archive.put(&probe, "[]".into()).await?;
            self.links.archive.delete(&probe).await.ok();
        }
        let collected = self.write_until_first().await;
        self.has_failed.store(collected.is_err(), Relaxed);
        collected
    }

    async fn write_until_first(&self) -> Result<Collected> {
        let (archive, objects, mut attempts) = (&self.links.archive, &Objects::mending(&self.links), 0);
        // Set once a round has been lost before it had its copies. The spools still have its entries.
        let mut rereads = false;
        while attempts < ATTEMPTS {
            let mut head = Head::load(objects, self.links.clock.now()).await?;
            let survey = self.survey(&mut head).await?;
            // A replaced cluster may archive its last entries until its successor's first round, which ends the gap.
            let is_succeeded =
                self.links.ledger.is_replaced() && head.round.books.roster.is_foreign_to(&survey.disks());
            ensure!(!is_succeeded, "another cluster has taken over the query log");
            let mut pass = Pass::run(self, &head, survey, None).await?;
            if rereads {
                pass.read_again().await?;
            }
            let pieces = std::mem::replace(&mut pass.packer, Packer::new(None)).finish().await?;
            let (old, new) = (&head.round.books, &pass.books);
            let is_new = !pieces.is_empty()
                || head.is_unsaved()
                || old.losses != new.losses
                || old.roster != new.roster
                || old.starts != new.starts
                || !old.accounts.says_as_much_as(&new.accounts);
            let round =
                if is_new { head.successor(pieces, new.clone(), self.links.clock.now()) } else { head.round.clone() };
            // A round that came first may have removed copies that this one took for lost.
            if !if is_new { head.append(objects, &round).await? } else { head.is_newest(archive).await? } {
                attempts += 1;
                if is_new {
                    round::discard(archive, round).await;
                }
                continue;
            }
            let replication = copying::replicate_unreleased(objects, &round, &pass.survey).await?;
            if replication == Replication::Lost && !std::mem::replace(&mut rereads, true) {
                continue;
            }
            // What has been read again is in this round alone.
            let is_copied = match replication {
                Replication::Lost if is_new => objects.replicate(round.objects()).await? == Replication::Done,
                outcome => outcome != Replication::Refused,
            };
            rereads = false;
            if round.id.number > 0 && pass.survey.last_rounds().last().is_none_or(|last| last.id() != round.id) {
                note_last_round(archive, round.id).await?;
            }
            let (migrating, is_partial) = (pass.survey.migrating(), pass.bytes_read >= ROUND_BYTES);
            let (RoundId { number, nonce }, slot) = (round.id, head.slot() + u64::from(is_new));
            pass.release(LastRound { number, time: round.time, nonce, slot }, is_copied).await;
            if !is_partial {
                return Ok(Collected { round, migrating, is_archived: true, is_released: is_copied });
            }
        }
        bail!("other nodes keep collecting the query log at the same time")
    }

    /// Also gives `head` the rounds that the spools remember. If those lead nowhere, it gets the stores' newest.
    async fn survey(&self, head: &mut Head) -> Result<Survey> {
        let survey = Survey::take(&self.links, &head.round.books.accounts, true).await?;
        let objects = &Objects::of(&self.links);
        let is_adrift = match survey.last_rounds().last() {
            Some(last) => last.number > head.round.id.number && Round::read(objects, last.id()).await?.is_none(),
            None => true,
        };
        if is_adrift
            && let Some(id) = newest_on_stores(&self.links).await.filter(|id| id.number > head.round.id.number)
            && let Some(Round { time, id: RoundId { number, nonce }, .. }) = Round::read(objects, id).await?
        {
            head.include(objects, LastRound { number, time, nonce, slot: 0 }).await?;
        }
        for remembered in survey.last_rounds().into_iter().rev() {
            head.include(objects, remembered).await?;
        }
        Ok(survey)
    }

    /// What the next round would be, as far as `filter` admits it. Nothing is written.
    ///
    /// `head` is why the archive cannot be read, if it cannot.
    pub(crate) async fn hold_spools(&self, head: Result<&Head, String>, filter: &Filter) -> Result<Collected> {
        let mut base = head.clone().map_or_else(|_| Head::empty(), Head::clone);
        let survey = match head {
            Ok(_) => self.survey(&mut base).await?,
            Err(_) => Survey::take(&self.links, &base.round.books.accounts, false).await?,
        };
        let mut pass = Pass::run(self, &base, survey, Some(filter)).await?;
        let now = self.links.clock.now();
        if let Err(error) = &head {
            // Without marks, the streams of two nodes that are silent or have other disks may be unknown.
            let last = pass.survey.last_rounds().pop_last().filter(|&last| pass.survey.count_unaware_of(last) < 2);
            let until = last.map(|round| round.time).filter(|&time| !pass.survey.may_hide_since(time)).unwrap_or(now);
            pass.books.losses.insert(Loss { since: None, until, node: None, error: error.clone() });
        }
        let (migrating, pieces) = (pass.survey.migrating(), pass.packer.finish().await?);
        Ok(Collected {
            round: base.successor(pieces, pass.books, now),
            migrating,
            is_archived: false,
            is_released: false,
        })
    }
}

impl<'a> Pass<'a> {
    async fn run(log: &'a QueryLog, head: &'a Head, survey: Survey, filter: Option<&'a Filter>) -> Result<Self> {
        let (mut books, now) = (head.round.books.clone(), log.links.clock.now());
        let (streams, packer) = (survey.streams(), Packer::new(Some(&log.links.archive).filter(|_| filter.is_none())));
        if !log.links.ledger.is_replaced() {
            books.close_gap(now);
        }
        books.migration.begin(&log.links.ledger.view(), now);
        books.surveyed = Some(survey.began);
        let since = head.round.whole_until();
        let restarted = survey.note_starts(&mut books.starts).then(|| Loss::restart_gap(since, now));
        books.losses.extend(books.roster.update(&survey.voters, &survey.disks(), since, now).or(restarted));
        if survey.has_damaged_mark {
            books.losses.insert(Loss { since, until: now, node: None, error: DAMAGED_MARK.into() });
        }
        books.accounts.open.retain(|stream, account| streams.contains_key(stream) || !account.is_whole());
        for (&stream, mark) in &streams {
            mark.iter().for_each(|mark| books.accounts.note(stream, mark.clone(), now));
        }
        let all = BTreeSet::from_iter(streams.into_keys().chain(books.accounts.open.keys().copied()));
        let ((spent, failed), before) = (Default::default(), &head.round.books);
        let mut pass = Self { log, survey, began: now, books, before, packer, filter, bytes_read: 0, spent, failed };
        for entry in pass.survey.retractions.values().flatten().filter_map(|(_, line)| line::parse(line.get(1..)?)) {
            pass.packer.add(entry);
        }
        for stream in all {
            if filter.is_some() || pass.bytes_read < ROUND_BYTES {
                pass.take(stream).await?;
            }
        }
        head.settle_by_branches(&Objects::of(&log.links), &mut pass.books.accounts).await?;
        Ok(pass)
    }

    /// Reads what the archive lacks of a stream, and brings its account up to date.
    async fn take(&mut self, stream: StreamId) -> Result<()> {
        let (copies, now) = (self.survey.copies(stream), self.log.links.clock.now());
        let known = self.books.accounts.open.remove(&stream);
        let mut account = known.clone().unwrap_or_else(|| Account::headless(copies[0].0.clone(), now));
        // One copy may make up for another's damage, so they take turns while any gets further without a gap.
        let mut ends = BTreeMap::new();
        loop {
            let before = account.archived;
            for (node, length) in &copies {
                if !matches!(ends.get(node), Some(End::Whole | End::Unread)) {
                    ends.insert(node.clone(), self.read_copy(stream, node, *length, &mut account).await?);
                }
            }
            if account.archived == before || !ends.values().any(|end| *end == End::Damaged) {
                break;
            }
        }
        for (node, length) in copies.iter().filter(|(node, _)| ends[node] != End::Unread) {
            self.spent.entry(node.clone()).or_default().push((stream, *length));
            if ends[node] == End::Damaged {
                tracing::warn!(%node, %stream, "a copy of the query log is damaged");
                account.damaged_until = account.damaged_until.max(*length);
            }
        }
        for (nth, holder) in account.mark.header.holders.clone().iter().enumerate() {
            let finding = match copies.iter().find(|(node, _)| *node == holder.node) {
                Some((node, _)) if ends[node] == End::Unread => Finding::Nothing,
                Some(&(_, length)) => Finding::Read { length },
                None => self.survey.absence(&holder.node, account.mark.header.opened, &self.before.roster),
            };
            account.note_copy(nth, finding);
        }
        if !self.before.accounts.open.get(&stream).is_some_and(Account::is_whole) {
            let has_restarted =
                |node: &_| self.survey.has_restarted(node, account.mark.header.opened, &self.before.starts);
            let is_new = |doubt: &Loss| !self.books.losses.iter().any(|named| named.covers(doubt));
            self.books.losses.extend(account.doubt(has_restarted, self.began).filter(is_new));
        }
        if known.is_some_and(|known| known.archived < account.archived) {
            account.grown = now;
        }
        self.books.accounts.open.insert(stream, account);
        Ok(())
    }

    /// Takes every line of the copies that it would release, whatever their accounts say.
    async fn read_again(&mut self) -> Result<()> {
        for (node, copies) in std::mem::take(&mut self.spent) {
            for (stream, length) in copies {
                let mut account = Account::headless(node.clone(), self.began);
                if self.read_copy(stream, &node, length, &mut account).await? != End::Unread {
                    self.spent.entry(node.clone()).or_default().push((stream, length));
                }
            }
        }
        Ok(())
    }

    /// Takes the sound lines of a copy that follow the archived ones.
    async fn read_copy(
        &mut self,
        stream: StreamId,
        node: &NodeName,
        length: u64,
        account: &mut Account,
    ) -> Result<End> {
        let (start, mut splitter, mut end) = (account.archived, Splitter::default(), End::Whole);
        for offset in (start..length).step_by(READ_BYTES as usize) {
            let read = Read(stream, offset..length.min(offset + READ_BYTES));
            let reply = match self.failed.contains(node) {
                true => Err(String::new()),
                false => self.log.links.transfer(node, &read, self.log.links.timeouts.collect).await,
            };
            self.failed.extend(reply.is_err().then(|| node.clone()));
            let Ok(Ok(bytes)) = reply else { return Ok(End::Unread) };
            self.bytes_read += bytes.len() as u64;
            block_in_place(|| {
                splitter.push(&bytes, read.1.end == length, |text, through| {
                    let Ok(entry) = text.and_then(parse_entry) else { return end = End::Damaged };
                    if end == End::Whole {
                        account.archived = start + through;
                        account.newest = entry.iter().map(|entry| entry.time).fold(account.newest, Ord::max);
                    }
                    let is_wanted = |entry: &Entry| self.filter.is_none_or(|filter| filter.admits(entry));
                    entry.filter(is_wanted).into_iter().for_each(|entry| self.packer.add(entry));
                });
            });
            self.packer.pack_if_full().await?;
            self.drop_oldest_held();
        }
        Ok(end)
    }

    /// Keeps a reader's pieces within its memory.
    fn drop_oldest_held(&mut self) {
        let pieces = &mut self.packer.pieces;
        while self.filter.is_some() && pieces.iter().map(Piece::inline_bytes).sum::<usize>() > self.log.held_bytes {
            let oldest = (0..pieces.len()).min_by_key(|&nth| pieces[nth].extent.last).expect("they have bytes");
            let extent = pieces.swap_remove(oldest).extent;
            self.books.losses.insert(Loss {
                since: Some(extent.first),
                until: extent.last,
                node: None,
                error: NOT_SHOWN.into(),
            });
        }
    }

    /// Lets the nodes and the archive forget what `round` has taken over, if it `is_copied` to the stores.
    ///
    /// What this misses, the next round finds again.
    async fn release(mut self, round: LastRound, is_copied: bool) {
        let links = &self.log.links;
        let marks = Vec::from_iter(self.survey.streams().into_keys());
        let releases = self.survey.answering.iter().map(|node| {
            let round = self.survey.listings.contains_key(node).then_some(round);
            let (copies, was_read) =
                (self.spent.remove(node).unwrap_or_default(), round.is_some() && !self.failed.contains(node));
            let retractions = self.survey.retractions.get(node).into_iter().flatten().map(|(id, _)| *id).collect();
            let release = Release { round, was_read, is_copied, copies, marks: marks.clone(), retractions };
            async move { links.call(node, &release, links.timeouts.collect).await }
        });
        join_all(Vec::from_iter(releases)).await;
        if !is_copied {
            return;
        }
        let archive = links.archive.clone();
        let deletions = stream::iter(self.survey.marked).for_each_concurrent(survey::CONCURRENT_CALLS, move |name| {
            let archive = archive.clone();
            async move { drop(archive.delete(&name).await) }
        });
        links.home.spawn(deletions);
    }
}

/// `None` for a stream's header, which is its only other line.
fn parse_entry(text: &[u8]) -> Result<Option<Entry>, Damaged> {
    serde_json::from_slice(text)
        .map(Some)
        .or_else(|_| serde_json::from_slice::<Header>(text).map(|_| None))
        .or(Err(Damaged))
}

/// How the reading of a copy ended.
#[derive(Clone, Copy, PartialEq)]
enum End {
    Whole,
    /// The lines that can be read were taken.
    Damaged,
    Unread,
}
