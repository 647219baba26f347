//! The leader appends the ledger's requests to the record, and mends the record if it has lost some.
//!
//! Each entry takes three steps: commit a cut, append through it, and commit that it is recorded. A leader that fails
//! between them leaves an entry that the next one knows by its cut. Any other entry ends the generation.

use crate::halt::Halt;
use crate::node::{LocalMember, LocalNode, Raft};
use crate::record::{End, Entry, Header, Record, Snapshot};
use crate::rule;
use crate::types::{Encoded, encode, seats};
use archive::{Error, Position};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Command, RecordStep, State, Urgency, Voters};
use openraft::{ReadPolicy, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use std::ops::{Range, RangeInclusive};
use std::{convert::Infallible, sync::atomic::Ordering, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Under which the leader reports what is wrong with the record.
const PROBLEM_KEY: &str = "record";

/// The least time between two entries, by how urgent the second is. Each is an object, which a bucket charges for.
const URGENT_SPACING: Duration = Duration::from_millis(20);
const COLLECTION_SPACING: Duration = Duration::from_secs(1);
const IDLE_SPACING: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(60);

/// So many requests are recorded after the least of that, as during backfill.
const MANY_REQUESTS: u64 = 500;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A snapshot is made once a replay would take so many entries, requests or bytes.
const ENTRIES_PER_SNAPSHOT: u64 = 500;
const REQUESTS_PER_SNAPSHOT: u64 = 50_000;
const BYTES_PER_SNAPSHOT: usize = 128 << 20;

/// What a replay needs is read again at this pace.
const SCRUB_REST: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(30);
const ENTRIES_AT_ONCE: usize = 8;
const SCRUBBED_BYTES_PER_SECOND: f64 = (256 << 10) as f64;

/// However many entries a replay needs, all are read again within about this time, unless they are too large for the pace.
const SCRUB_PASS: Duration = Duration::from_mins(3);

/// The snapshot is read again after this many times as long as the last reading took.
const SNAPSHOT_SCRUB_SHARE: u32 = 1000;

/// Why a leader has to look at the record's end again.
enum Setback {
    Archive(Error),
    /// It no longer leads, or another leader's entry came first.
    Overtaken,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Archive(error)
    }
}

/// The record's last entry, which is also the last that the ledger knows of.
type Last = Option<(Position, Header)>;

struct Writer<'a> {
    local: &'a LocalNode,
    member: &'a LocalMember,
    raft: &'a Raft,
    /// `None` while the record lacks something that a replay needs.
    last: Mutex<Last>,
    overrules: Mutex<u64>,
    /// Whether it has committed a [`RecordStep::Mend`], and has written no entry since.
    is_mending: Mutex<bool>,
}

impl LocalNode {
    pub async fn keep_recording(&self, member: &LocalMember, raft: &Raft) -> Infallible {
        tokio::select! {
            never = self.keep_writing(member, raft) => never,
            never = self.hand_over_without_archive(member, raft) => never,
        }
    }

    async fn keep_writing(&self, member: &LocalMember, raft: &Raft) -> Infallible {
        let (last, overrules, is_mending) = Default::default();
        let writer = Writer { local: self, member, raft, last, overrules, is_mending };
        let (mut is_flawed, mut told) = (false, None);
        loop {
            let setback = match writer.find_end(is_flawed).await {
                Err(setback) => setback,
                Ok(()) => tokio::select! {
                    Err(setback) = writer.write() => setback,
                    Err(error) = writer.scrub() => error.into(),
                },
            };
            // A flaw stays until an entry has been written past it.
            is_flawed &= writer.last.lock().is_none();
            if let Setback::Archive(error) = setback {
                if told.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(%error, "cannot write or read the record");
                }
                member.fails_to_record.fetch_or(matches!(error, Error::Unreachable(_)), Ordering::Relaxed);
                is_flawed |= Record::calls_for_new_start(&error);
                // The archive's handle reports it if calls fail.
                let problem = (!matches!(error, Error::Unreachable(_))).then(|| error.to_string());
                self.vitals.set_problem(PROBLEM_KEY, problem);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.local.vitals.set_problem(PROBLEM_KEY, None);
        self.member.fails_to_record.store(false, Ordering::Relaxed);
    }
}

impl Writer<'_> {
    /// Brings the ledger level with the record's last entry.
    async fn find_end(&self, is_flawed: bool) -> Result<(), Setback> {
        let (local, generation) = (self.local, self.member.generation);
        let earlier = self.current().await?.record.head;
        let End { last, entry } = local.record.end_for_writer(earlier.number).await?;
        // If it still leads, it knows of every entry that an earlier leader had written by then.
        let state = self.current().await?;
        let known = state.record.head;
        if known != earlier {
            return Err(Setback::Overtaken);
        }
        entry.iter().try_for_each(|last| local.check_writer(&last.header, known))?;
        let is_rival = |it: &Header| it.generation != generation && it.generation.number >= generation.number;
        entry.as_ref().inspect(|entry| *self.overrules.lock() = entry.header.overrules);
        *self.last.lock() = match entry {
            Some(Entry { position, header, .. }) if state.record.extends(header.end) => {
                if header.end != known {
                    self.commit(RecordStep::Recorded(header.end)).await?;
                }
                Some((position, header)).filter(|_| !is_flawed)
            }
            Some(Entry { header, .. }) if last > known.number => {
                local.note_successor(&header, generation);
                return Err(Setback::Overtaken);
            }
            Some(Entry { header, .. }) if last == known.number || is_rival(&header) => {
                local.alarm.raise(Halt::Conflict { node: local.node.name.clone(), entry: last });
                return Err(Setback::Overtaken);
            }
            // What is damaged there may be anyone's.
            None if last > known.number + state.record.cuts().take(1).count() as u64 => {
                local.ended.fetch_max(generation.number, Ordering::Relaxed);
                return Err(Error::Lacks { number: last }.into());
            }
            _ => None,
        };
        Ok(())
    }

    async fn write(&self) -> Result<Infallible, Setback> {
        let (record, mut saving) = (&self.local.record, JoinSet::new());
        let (began, mut written_at, mut bytes) = (Instant::now(), Instant::now() - *IDLE_SPACING.start(), 0);
        loop {
            let last = self.last.lock().clone();
            if let Some((_, header)) = &last {
                self.local.vitals.set_problem(PROBLEM_KEY, None);
                self.until_due(header, written_at, record.0.archive().rest(began.elapsed(), IDLE_SPACING)).await?;
            } else {
                self.begin_mending().await?;
            }
            written_at = Instant::now();
            let state = self.cut().await?;
            let (after, end) = (state.record.head.revision, state.record.cuts().next_back().expect("it is at a cut"));
            if last.as_ref().is_some_and(|(_, header)| header.end != state.record.head) {
                return Err(Setback::Overtaken);
            }
            let requests = last.as_ref().and_then(|_| self.local.replica.requests_between(after, end.revision));
            let snapshot = match (&last, &requests) {
                (Some((_, header)), Some(_)) => {
                    let saved = saving.try_join_next().and_then(|saved| saved.ok()).and_then(Result::ok);
                    saved.filter(|it: &Snapshot| it.at.number > header.snapshot.at.number).unwrap_or(header.snapshot)
                }
                _ => record.save(end.number, state.clone()).await?,
            };
            let members = self.raft.metrics().borrow_watched().membership_config.clone();
            let header = Header {
                cluster: self.local.cluster.clone(),
                generation: self.member.generation,
                overrules: *self.overrules.lock(),
                voters: state.record.voters_at_cut().clone(),
                members: members.nodes().map(|(_, info)| info.clone()).collect(),
                after,
                end,
                snapshot,
            };
            let requests = requests.unwrap_or_default();
            self.local.check_owner().await?;
            let position = match &last {
                Some((after, _)) => record.append(*after, &header, &requests).await?.ok_or(Setback::Overtaken)?,
                None => {
                    self.local.check_reservation().await?;
                    tracing::warn!(entry = end.number, "the record is damaged or has gone back, so it starts anew");
                    record.start_anew(&header).await?
                }
            };
            (*self.last.lock(), *self.is_mending.lock()) = (Some((position, header)), false);
            self.member.fails_to_record.store(false, Ordering::Relaxed);
            // This process may have been frozen since the check above.
            self.local.check_owner().await?;
            self.commit(RecordStep::Recorded(end)).await?;

            if let Some((_, earlier)) = last.filter(|(_, earlier)| earlier.snapshot != snapshot) {
                // The one before stays, for whoever has just read the entry before.
                let record = record.clone();
                tokio::spawn(async move { record.prune(earlier.snapshot).await });
            }
            bytes += size(&requests);
            let is_far = end.number - snapshot.at.number >= ENTRIES_PER_SNAPSHOT
                || end.revision.0 - snapshot.at.revision.0 >= REQUESTS_PER_SNAPSHOT;
            if saving.is_empty() && (is_far || bytes >= BYTES_PER_SNAPSHOT) {
                let record = record.clone();
                saving.spawn(async move { record.save(end.number, state).await });
                bytes = 0;
            }
        }
    }

    /// What lacks part of the record may be an old copy of the archive, or a successor's.
    async fn begin_mending(&self) -> Result<(), Setback> {
        self.local.compare_archives(&self.voters(), self.local.member_addresses()).await.require_shared()?;
        *self.local.owned.lock() = None;
        // The repairs that an earlier mend began may have gone to an archive that is lost again.
        if !*self.is_mending.lock() || self.local.replica.view().record.mended_at.is_none() {
            self.commit(RecordStep::Mend).await?;
            *self.is_mending.lock() = true;
        }
        Ok(())
    }

    /// It fails if another node has found a flaw in what a replay of `last` needs.
    async fn until_due(&self, last: &Header, written_at: Instant, idle_spacing: Duration) -> archive::Result<()> {
        sleep_until(written_at + URGENT_SPACING).await;
        loop {
            let view = self.local.replica.view();
            let spacing = match view.urgency() {
                _ if view.last_mend() > Some(last.snapshot.at.revision) => {
                    return Err(Error::Damaged { name: "record".into() });
                }
                _ if self.voters() != view.record.voters => return Ok(()),
                // Its next entry then finds its place taken, and that ends the generation.
                _ if self.member.looks.lock().are_ahead_of(&view) => return Ok(()),
                Urgency::High => return Ok(()),
                Urgency::Medium => COLLECTION_SPACING,
                Urgency::Low if view.revision.0 - view.recorded_revision().0 >= MANY_REQUESTS => *IDLE_SPACING.start(),
                Urgency::Low => idle_spacing,
                Urgency::None => Duration::MAX,
            };
            if written_at.elapsed() >= spacing {
                return Ok(());
            }
            let next = view.revision.next();
            drop(view);
            timeout(RETRY_INTERVAL, self.local.replica.reach(next)).await.ok();
        }
    }

    /// The state at a new cut, or at one that an earlier attempt left open.
    async fn cut(&self) -> Result<State, Setback> {
        let open = || self.local.replica.at_cut().filter(|it| it.record.head == self.local.replica.view().record.head);
        if open().is_none() {
            self.commit(RecordStep::Cut(self.voters())).await?;
        }
        open().ok_or(Setback::Overtaken)
    }

    fn voters(&self) -> Voters {
        rule::names(&seats(self.raft.metrics().borrow_watched().committed_membership_config.membership()))
    }

    async fn commit(&self, step: RecordStep) -> Result<(), Setback> {
        let reply = self.raft.client_write(encode(Command::Record(step))).await;
        matches!(reply.map(|reply| reply.data), Ok(Some((Ok(_), _)))).then_some(()).ok_or(Setback::Overtaken)
    }

    /// A clone, since a view would keep files from being collected while the archive is slow.
    async fn current(&self) -> Result<State, Setback> {
        self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.or(Err(Setback::Overtaken))?;
        Ok(State::clone(&self.local.replica.view()))
    }

    /// Reads the last entry, the others that a replay needs and their snapshot, over and over, until one is not whole.
    async fn scrub(&self) -> archive::Result<Infallible> {
        let (record, started, mut pass) = (&self.local.record, Instant::now(), ScrubPass::default());
        let (mut entries_due, mut snapshot_due) = (Instant::now(), Instant::now());
        loop {
            let rest = record.0.archive().rest(started.elapsed(), SCRUB_REST);
            sleep(rest).await;
            let Some((position, Header { snapshot, .. })) = self.last.lock().clone() else { continue };
            let is_due = Instant::now() >= entries_due;
            let numbers = if is_due { pass.next(snapshot.at.number..position.number, rest) } else { 0..0 };
            let read =
                |number| async move { Ok(size(&record.get(number).await?.ok_or(Error::Lacks { number })?.requests)) };
            let scrubbed = async {
                let sizes = stream::iter(numbers).map(read).buffer_unordered(ENTRIES_AT_ONCE).try_collect::<Vec<_>>();
                let ((), sizes) = tokio::try_join!(record.0.confirm(position), sizes)?;
                let pause = Duration::from_secs_f64(sizes.iter().sum::<usize>() as f64 / SCRUBBED_BYTES_PER_SECOND);
                entries_due = entries_due.max(Instant::now() + pause);
                if let began = Instant::now()
                    && began >= snapshot_due
                {
                    record.fetch(snapshot).await?;
                    snapshot_due = began + began.elapsed() * SNAPSHOT_SCRUB_SHARE;
                }
                Ok(())
            };
            match scrubbed.await {
                Ok(()) | Err(Error::Unreachable(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
}

/// The entries that the present pass has yet to read. Later ones wait for the next, so a record that grows delays no pass.
#[derive(Default)]
struct ScrubPass(Range<u64>);

impl ScrubPass {
    /// Those of the `needed` entries to read after a `rest`.
    fn next(&mut self, needed: Range<u64>, rest: Duration) -> Range<u64> {
        let share = needed.end.saturating_sub(needed.start) as f64 * rest.div_duration_f64(SCRUB_PASS);
        let left = self.0.start.max(needed.start)..self.0.end.min(needed.end);
        let left = if left.is_empty() { needed } else { left };
        let end = left.end.min(left.start + (share.ceil() as u64).max(ENTRIES_AT_ONCE as u64));
        self.0 = end..left.end;
        left.start..end
    }
}

fn size(requests: &[Encoded]) -> usize {
    requests.iter().map(|request| request.0.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_entry_is_read_again_within_minutes_however_fast_the_record_grows() {
        let rest = *SCRUB_REST.end();
        for (mut last, growth) in [(ENTRIES_PER_SNAPSHOT, 0), (20, 10), (20, 40)] {
            let (mut pass, mut unread_for) = (ScrubPass::default(), Duration::ZERO);
            for _ in 0..20 {
                unread_for = if pass.next(1..last, rest).contains(&3) { Duration::ZERO } else { unread_for + rest };
                assert!(unread_for <= SCRUB_PASS, "{last} entries, and {growth} more in each rest");
                last += growth;
            }
        }
    }
}
