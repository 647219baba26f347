//! Raft's log. It is read from memory, and every change goes on to the disk in the same order.

use crate::storage::disk::{Disk, Header, Write};
use crate::types::{Encoded, Entry, LogId, Membership, Types, Vote};
use ledger::Mark;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::{EntryPayload, OptionalSend};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{fmt::Debug, io, ops::RangeBounds, sync::Arc};
use tokio::{sync::oneshot, time::Instant};

/// A batch for a follower ends with the entry that takes it past this size.
const BATCH_BYTES: usize = 2 << 20;

/// The time that an election is given after a vote is saved, in multiples of what the saving took.
const SYNCS_PER_ELECTION: u32 = 3;

#[derive(Clone)]
pub struct Log {
    memory: Arc<Mutex<Memory>>,
    disk: Arc<Disk>,
}

struct Memory {
    header: Header,
    entries: BTreeMap<u64, Entry>,
    election_ends: Instant,
}

fn request(entry: &Entry) -> Option<&Encoded> {
    if let EntryPayload::Normal(request) = &entry.payload { Some(request) } else { None }
}

pub fn size(entry: &Entry) -> usize {
    request(entry).map_or(0, |request| request.0.len())
}

impl Log {
    pub fn new(disk: Disk, header: Header, entries: BTreeMap<u64, Entry>) -> Self {
        let memory = Memory { header, entries, election_ends: Instant::now() };
        Self { memory: Arc::new(Mutex::new(memory)), disk: Arc::new(disk) }
    }

    pub fn header(&self) -> Header {
        self.memory.lock().header.clone()
    }

    /// Changes the header at once, and returns when the change is synced.
    pub async fn amend(&self, change: impl FnOnce(&mut Header)) -> io::Result<()> {
        let (done, synced) = oneshot::channel();
        {
            let header = &mut self.memory.lock().header;
            change(header);
            self.disk.write(vec![Write::Header(header.clone())], |result| drop(done.send(result)));
        }
        synced.await.map_err(io::Error::other)?
    }

    /// The requests past the entry `id`, committed or not.
    pub fn requests_after(&self, id: Option<LogId>) -> Vec<Encoded> {
        let memory = self.memory.lock();
        let entries = memory.entries.range(id.map_or(0, |id| id.index + 1)..);
        entries.filter_map(|(_, entry)| request(entry)).cloned().collect()
    }

    /// The last entry of the record that any request here says is there. That is so whether or not it is committed.
    pub fn last_recorded(&self) -> Option<Mark> {
        self.memory.lock().entries.values().rev().filter_map(request).find_map(|it| ledger::stored::recorded(&it.0))
    }

    /// Whether the election that this member last voted in may still be waiting for disks as slow as its own.
    pub fn awaits_election(&self) -> bool {
        Instant::now() < self.memory.lock().election_ends
    }

    pub fn last(&self) -> Option<LogId> {
        let memory = self.memory.lock();
        memory.entries.last_key_value().map(|(_, entry)| entry.log_id).or(memory.header.purged)
    }

    /// The index of the newest entry that does not fit in `room` bytes with all later ones.
    pub fn last_beyond(&self, mut room: usize) -> Option<u64> {
        let overflows = |entry: &&Entry| room.checked_sub(size(entry)).inspect(|&left| room = left).is_none();
        self.memory.lock().entries.values().rev().find(overflows).map(|entry| entry.log_id.index)
    }

    pub fn last_membership(&self) -> Option<(LogId, Membership)> {
        self.memory.lock().entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some((entry.log_id, membership.clone())),
            _ => None,
        })
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + OptionalSend,
    {
        Ok(self.memory.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let has_room = |entry: &&Entry| {
            let before = bytes;
            bytes += size(entry);
            before < BATCH_BYTES
        };
        let memory = self.memory.lock();
        Ok(memory.entries.range(start..end).map(|(_, entry)| entry).take_while(has_room).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.memory.lock().header.vote))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState { last_purged_log_id: self.header().purged, last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        // Only the ballot must survive: a start forgets whether it was won.
        if self.header().vote.leader_id == vote.leader_id {
            self.memory.lock().header.vote = *vote;
            return Ok(());
        }
        let began = Instant::now();
        self.amend(|header| header.vote = *vote).await?;
        self.memory.lock().election_ends = Instant::now() + began.elapsed() * SYNCS_PER_ELECTION;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + OptionalSend,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        let mut memory = self.memory.lock();
        memory.entries.extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        self.disk.write(vec![Write::Append(entries)], |result| flushed.io_completed(result));
        Ok(())
    }

    // Nothing waits for a removal. Entries that rely on one are written after it, and fail if it did. A snapshot may
    // overtake it, which `recovery` mends.
    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.map_or(0, |last| last.index + 1);
        let mut memory = self.memory.lock();
        memory.entries.split_off(&from);
        self.disk.write(vec![Write::Remove(from..u64::MAX)], drop);
        Ok(())
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        let mut memory = self.memory.lock();
        memory.entries = memory.entries.split_off(&(through.index + 1));
        memory.header.purged = Some(through);
        self.disk.write(vec![Write::Header(memory.header.clone()), Write::Remove(0..through.index + 1)], drop);
        Ok(())
    }
}
