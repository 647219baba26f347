//! The record: the ledger's committed requests, in a hash-chained log in the archive.
//!
//! An entry has the requests since the one before, and names the latest snapshot. So the last entry says where to start,
//! however long the record is. The leader appends (`writer`), members look for entries that they did not write (`watch`),
//! and `restore` reads it with no cluster running (`offline`).

mod offline;

pub use offline::Record;

use crate::rule::{Head, Reading};
use crate::types::{Encoded, MemberInfo};
use archive::{Appended, Archive, Error, Position, Result};
use futures::{StreamExt, TryStreamExt};
use ledger::{Command, Generation, Mark, RecordStep, Revision, State, Voters, stored::Versioned};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

const ENTRIES: &str = "record";
const SNAPSHOTS: &str = "snapshots";
const OWNER: &str = "owner";
const MADE_FOR: &str = "made-for";
const CUT_SHORT: &str = "cut-short";

/// The first byte of an entry. Requests and snapshots say their own.
const FORMAT: u8 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The cluster that wrote it, or for which `restore` did.
    pub cluster: String,
    pub generation: Generation,
    /// See [`Head::overrules`].
    pub overrules: u64,
    pub voters: Voters,
    /// Where a member that has lost its disk finds the others.
    pub members: Vec<MemberInfo>,
    /// The revision to which its first request applies.
    pub after: Revision,
    pub end: Mark,
    pub snapshot: Snapshot,
}

/// An object with the state at the end of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    pub at: Mark,
    /// So that no two writers share a name.
    nonce: u64,
}

impl Snapshot {
    fn name(&self) -> String {
        format!("{SNAPSHOTS}/{:012}-{:016x}", self.at.number, self.nonce)
    }
}

pub struct Entry {
    pub position: Position,
    pub header: Header,
    /// None if the entry's snapshot is at its own end.
    pub requests: Vec<Encoded>,
}

/// The end of a record.
pub struct End {
    pub last: u64,
    /// Unless there is none, or it is damaged.
    pub entry: Option<Entry>,
}

#[derive(Clone)]
pub struct RecordLog(pub archive::Log);

impl RecordLog {
    pub fn new(archive: &Archive) -> Self {
        Self(archive.log(ENTRIES))
    }

    /// Why this node's calls to the archive fail or hang, if they do.
    pub fn problem(&self) -> Option<String> {
        self.0.archive().problem()
    }

    pub async fn get(&self, number: u64) -> Result<Option<Entry>> {
        self.0.get(number).await?.map(decode).transpose()
    }

    /// The same, with a damaged entry taken for an absent one.
    pub async fn get_sound(&self, number: u64) -> Result<Option<Entry>> {
        unless_damaged(self.get(number).await)
    }

    /// The cluster for which `restore` ran last, if it ever has.
    pub async fn owner(&self) -> Result<Option<String>> {
        self.text_of(OWNER).await
    }

    /// The cluster for which `set-archive` made this archive anew, if it has.
    pub async fn made_for(&self) -> Result<Option<String>> {
        self.text_of(MADE_FOR).await
    }

    /// Whether the operator has accepted this record, up to the entry `last`, in place of one that may have gone on.
    pub async fn is_cut_short_at(&self, last: u64) -> Result<bool> {
        Ok(self.text_of(CUT_SHORT).await? == Some(last.to_string()))
    }

    async fn text_of(&self, object: &str) -> Result<Option<String>> {
        Ok(unless_damaged(self.0.archive().get(object).await)?.map(|text| String::from_utf8_lossy(&text).into()))
    }

    async fn set_owner(&self, cluster: &str) -> Result<()> {
        self.0.archive().put(OWNER, cluster.to_owned().into()).await?;
        self.0.archive().delete(MADE_FOR).await
    }

    pub async fn end(&self) -> Result<End> {
        let last = self.0.last_number().await?;
        Ok(End { last, entry: self.get_sound(last).await? })
    }

    /// The same for the leader, whose ledger has all that the entry `own` holds, and can go on without reading it.
    pub async fn end_for_writer(&self, own: u64) -> Result<End> {
        match self.end().await {
            Err(Error::Unreadable { name, .. }) if name == self.0.name(own) => Ok(End { last: own, entry: None }),
            end => end,
        }
    }

    /// What the record says to a node that remembers `mark`.
    pub async fn reading(&self, end: &End, mark: Mark) -> Result<Reading> {
        let head = |Entry { header, .. }: &Entry| Head {
            generation: header.generation,
            voters: header.voters.clone(),
            overrules: header.overrules,
        };
        let there = match &end.entry {
            Some(entry) if mark.number == end.last => Some(entry.header.end),
            _ if (1..end.last).contains(&mark.number) => self.get_sound(mark.number).await?.map(|it| it.header.end),
            _ => None,
        };
        Ok(Reading {
            last: end.last,
            head: end.entry.as_ref().map(head),
            contradicts: there.is_some_and(|it| it != mark),
        })
    }

    /// Writes the entry that follows `after`. `None` if another came first.
    pub async fn append(&self, after: Position, header: &Header, requests: &[Encoded]) -> Result<Option<Position>> {
        Ok(match self.0.append(after, encode(header, requests)).await? {
            Appended::Done(position) => Some(position),
            Appended::Taken(_) => None,
        })
    }

    /// Writes an entry whose snapshot is at its own end, whatever has become of the one before.
    pub async fn start_anew(&self, header: &Header) -> Result<Position> {
        // It replaces a damaged entry, which must not be one that a later generation has gone on from.
        if self.0.last_number().await? > header.end.number {
            return Err(Error::Lacks { number: header.end.number });
        }
        let number = header.end.number - 1;
        let before = match self.get_sound(number).await {
            Err(Error::Unreadable { .. }) => None,
            before => before?,
        };
        let before = before.map_or(Position { number, ..Position::START }, |it| it.position);
        self.0.mend(before, encode(header, &[])).await
    }

    /// Stores `state`, at which the entry `number` ends or is to end.
    pub async fn save(&self, number: u64, state: State) -> Result<Snapshot> {
        let at = Mark { number, revision: state.revision, lineage: state.lineage };
        let snapshot = Snapshot { at, nonce: rand::random() };
        let bytes = blocking(|| postcard::to_stdvec(&Versioned::from(state)).expect("a state always encodes")).await;
        self.0.archive().create(&snapshot.name(), bytes.into()).await.map(|_| snapshot)
    }

    /// Deletes the snapshots before `kept`.
    pub async fn prune(&self, kept: Snapshot) -> Result<()> {
        for name in self.0.archive().list(SNAPSHOTS).await? {
            let number = name.split_once('-').and_then(|(number, _)| number.parse::<u64>().ok());
            if number.is_some_and(|number| number < kept.at.number) {
                self.0.archive().delete(&format!("{SNAPSHOTS}/{name}")).await?;
            }
        }
        Ok(())
    }

    pub async fn fetch(&self, snapshot: Snapshot) -> Result<bytes::Bytes> {
        self.0.archive().get(&snapshot.name()).await?.ok_or_else(|| Error::Damaged { name: snapshot.name() })
    }

    /// The state at the end of `last`. It goes on from `own` if that is on the way, and saves reading a snapshot.
    pub async fn replay(&self, last: &Header, own: Option<State>) -> Result<State> {
        let is_near = |own: &State| (last.snapshot.at.number..=last.end.number).contains(&own.record.head.number);
        if let Some(own) = own.filter(is_near) {
            match self.replay_after(own.record.head.number, own, last.end).await {
                Err(Error::Lacks { .. } | Error::Damaged { .. }) => {}
                replayed => return replayed,
            }
        }
        let bytes = self.fetch(last.snapshot).await?;
        let state = blocking(move || Versioned::decode(&bytes).map(|state| state.current().cloned())).await;
        let state = state.map_err(unreadable)?.ok_or_else(|| Error::Damaged { name: last.snapshot.name() })?;
        self.replay_after(last.snapshot.at.number, state, last.end).await
    }

    /// Applies what `state` lacks of the entries after `number`. Each must then end with the state's own lineage.
    async fn replay_after(&self, number: u64, mut state: State, end: Mark) -> Result<State> {
        if number < end.number {
            let after = self.get(number).await?.ok_or(Error::Lacks { number })?.position;
            let mut entries = self.0.read(after).take((end.number - number) as usize);
            while let Some(Entry { header, requests, .. }) = entries.try_next().await?.map(decode).transpose()? {
                let lacks = Error::Lacks { number: header.end.number };
                let known = state.revision.0.checked_sub(header.after.0).ok_or(lacks.clone())?;
                state = apply(state.into(), requests.into_iter().skip(known as usize).collect()).await?;
                if state.revision <= header.end.revision && state.lineage != header.end.lineage {
                    return Err(lacks);
                }
            }
        }
        if state.lineage == end.lineage { Ok(state) } else { Err(Error::Lacks { number: end.number }) }
    }
}

impl Record {
    /// Whether the leader should start the record anew. That loses nothing, so it also does for a part that may only be away.
    pub fn calls_for_new_start(error: &Error) -> bool {
        match error {
            Error::Damaged { .. } | Error::Lacks { .. } => true,
            Error::Unreadable { name, .. } => name.starts_with(ENTRIES) || name.starts_with(SNAPSHOTS),
            Error::Unreachable(_) | Error::Refused(_) => false,
        }
    }
}

pub fn unless_damaged<T>(got: Result<Option<T>>) -> Result<Option<T>> {
    match got {
        Err(Error::Damaged { .. }) => Ok(None),
        got => got,
    }
}

/// The request that brings into force what the entry at `end` holds, unless `state` has had it.
pub fn closing(state: &State, end: Mark) -> Option<Encoded> {
    let cut = state.record.cuts().find(|cut| cut.lineage == end.lineage)?;
    Some(crate::types::encode(Command::Record(RecordStep::Recorded(cut))))
}

/// Applies requests off the async threads. The last must be of this version, unless `state` is.
pub async fn apply(mut state: Versioned, requests: Vec<Encoded>) -> Result<State> {
    blocking(move || {
        requests.iter().try_for_each(|request| state.apply(&request.0).map(drop)).map_err(unreadable)?;
        state.current().cloned().ok_or_else(|| unreadable("it has no request of this version"))
    })
    .await
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

fn encode(header: &Header, requests: &[Encoded]) -> bytes::Bytes {
    postcard::to_stdvec(&(FORMAT, header, requests)).expect("an entry always encodes").into()
}

fn decode(archive::Entry { position, content, .. }: archive::Entry) -> Result<Entry> {
    let [FORMAT, rest @ ..] = &content[..] else {
        return Err(unreadable(format!("entry {} is of a later format", position.number)));
    };
    let (header, requests) = postcard::from_bytes(rest).map_err(unreadable)?;
    Ok(Entry { position, header, requests })
}

/// For what is authentic and makes no sense to this version. It must not be taken for damage, and mended.
fn unreadable(why: impl std::fmt::Display) -> Error {
    refused(format!("has a record that this version cannot read: {why}"))
}

pub fn refused(why: impl std::fmt::Display) -> Error {
    Error::Refused(format!("{}{why}", Error::PREFIX))
}
