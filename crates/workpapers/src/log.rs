//! Keeps the entries in files of the store.
//!
//! One writer at a time holds the lease. It waits until the record has every entry, checks its own against them all, and
//! commits on condition that they are still all there are. A change that is among them makes no second entry.
//!
//! A file has one zstd frame for each of its entries. While the last is short, a new entry goes into a copy of it.

mod adoption;
#[cfg(test)]
mod tests;
mod writers;

use crate::entry::Entry;
use crate::loaded::{Loaded, chained, damaged};
use crate::reach::Disputes;
use crate::room::Need;
use crate::{Act, Closed, Error, Lost, Reader, Result, require};
use admission::{Account, Meter};
use archive::Archive;
use bytes::Bytes;
use corvid::B256;
use futures::{StreamExt, stream};
use jiff::Timestamp;
use ledger::workpapers::{Append, Change, Head, Paper, Part};
use ledger::{ChangeId, File, Grant, Ledger, State, User, View, Work};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use store::{Priority, Store};
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use writers::Writers;
use zstd::zstd_safe::find_frame_compressed_size;

/// A file of entries is extended while it stays below this.
const PART_BYTES: usize = 64 << 10;
const READS_AT_ONCE: usize = 8;

/// How often a query node looks for new entries, and tries again to read those that it could not.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

/// How long a writer waits for those before it, and for the record.
const PATIENCE: Duration = Duration::from_secs(20);

/// Who asks for an entry.
pub struct Request {
    pub author: User,
    /// Of an author's requests with one ID, only one makes an entry.
    pub id: ChangeId,
    /// Of all that is asked.
    pub digest: B256,
}

impl Request {
    fn change(&self) -> B256 {
        ledger::digest(&(self.author.name.to_lowercase(), self.id))
    }
}

/// What one entry has given up.
pub struct GivenUp {
    /// The first and the last entry of each file of them.
    pub entries: Vec<(u64, u64)>,
    /// By SHA-256.
    pub attachments: Vec<B256>,
}

/// Gives a state's closed periods. Only a caller that reads dates can tell the cut-offs of the oldest.
pub type ClosedPeriods = fn(&State) -> Vec<Closed>;

pub struct Workpapers {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    closed_periods: ClosedPeriods,
    loaded: RwLock<Loaded>,
    writers: Writers,
}

impl Workpapers {
    pub fn new(ledger: Arc<dyn Ledger>, store: Arc<dyn Store>, closed_periods: ClosedPeriods) -> Self {
        Self { ledger, store, closed_periods, loaded: RwLock::default(), writers: Writers::new() }
    }

    /// Reads entries as they are recorded, so that no question waits for that. It never ends.
    pub async fn follow(self: Arc<Self>, archive: Archive) {
        let (mut has_papers_to_adopt, mut unreadable, mut last_error) = (true, Default::default(), None);
        loop {
            let mut adopted = Ok(false);
            if has_papers_to_adopt && self.ledger.view().chain.is_some() {
                adopted = self.adopt(&archive, &mut unreadable).await;
                has_papers_to_adopt = adoption::waiting(&self.ledger.view()).next().is_some();
            }
            let goes_on = matches!(adopted, Ok(true));
            let error = self.mend(&self.ledger.view()).await.and(adopted).err().map(|error| error.to_string());
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(%error, "could not follow the registers of breaks");
            }
            last_error = error;
            if !goes_on {
                sleep(FOLLOW_INTERVAL).await;
            }
        }
    }

    /// Loads the entries, and starts again if the file of a hole can now be read.
    async fn mend(&self, view: &State) -> Result<()> {
        let holes = Vec::from_iter(self.load(view).await?.registers.holes.open().map(|hole| hole.before));
        for before in holes {
            if self.file(view, Paper::Entries(before)).await.is_ok() {
                *self.loaded.write().await = Loaded::default();
                return self.load(view).await.map(drop);
            }
        }
        Ok(())
    }

    /// Runs `read`, which may block, on the entries that are recorded in `view`. What it builds is charged to the current account.
    pub async fn read<T>(&self, view: &State, user: &User, read: impl FnOnce(Reader) -> Result<T>) -> Result<T> {
        let loaded = self.load(view).await?;
        self.read_loaded(&loaded, view, user, |reader| match Account::current() {
            Some(account) => Meter::new(account).run(|| read(reader))?,
            None => read(reader),
        })
    }

    fn read_loaded<T>(&self, loaded: &Loaded, view: &State, user: &User, read: impl FnOnce(Reader) -> T) -> T {
        let (through, &Head { last_break, went_back, .. }) = (view.recorded_workpapers().entries, &view.workpapers);
        let periods = &(self.closed_periods)(view);
        let resolved = &Vec::from_iter(view.resolved_disputes.values().copied());
        let disputes =
            Disputes { from: view.log.conflict.map(|_| view.log.undisputed_end()), resolved, restored: view.restored };
        let registers = &loaded.registers;
        block_in_place(|| {
            read(Reader { registers, through, user, access: &view.access, periods, last_break, went_back, disputes })
        })
    }

    pub async fn file(&self, view: &State, paper: Paper) -> Result<Bytes> {
        let absent =
            |why| Error::Unavailable(format!("the file {} of the registers of breaks {why}", String::from(paper)));
        let id = view.workpapers.papers.get(&paper).ok_or_else(|| absent("is lost"))?;
        let file = id.and_then(|id| view.files.get(id)).ok_or_else(|| absent("is still being restored"))?;
        let bytes = self.store.read_all(file).await?;
        Ok(match paper {
            Paper::Entries(before) => last_entries(bytes, view.workpapers.parts[&before].end.entries - before),
            Paper::Attachment(_) => bytes,
        })
    }

    async fn load(&self, view: &State) -> Result<RwLockReadGuard<'_, Loaded>> {
        if let Some(loaded) = Some(self.loaded.read().await).filter(|loaded| loaded.has(view)) {
            return Ok(loaded);
        }
        let mut loaded = self.loaded.write().await;
        self.catch_up(view, &mut loaded).await?;
        if !loaded.has(view) {
            // Entries were given up. Or an operator has taken the ledger back, and it has gone on in another way.
            *loaded = Loaded::default();
            self.catch_up(view, &mut loaded).await?;
        }
        if loaded.has(view) { Ok(loaded.downgrade()) } else { Err(damaged("they do not have the ledger's digest")) }
    }

    async fn catch_up(&self, view: &State, loaded: &mut Loaded) -> Result<()> {
        let (last, parts) = (view.recorded_workpapers().entries, &view.workpapers.parts);
        if loaded.entries() >= last {
            return Ok(());
        }
        let start = parts.get_prev(&loaded.entries()).map_or(0, |(before, _)| *before);
        let read = |&before: &u64| async move { (before, self.file(view, Paper::Entries(before)).await) };
        let reads = Vec::from_iter(parts.range(start..last).map(|(before, _)| read(before)));
        let mut files = stream::iter(reads).buffered(READS_AT_ONCE);
        while let Some((before, file)) = files.next().await {
            let part = &parts[&before];
            match file {
                Ok(file) => block_in_place(|| loaded.add(before, &file, last))?,
                Err(_) => {
                    loaded.skip(before, Part { given_up_by: part.given_up_by.filter(|&by| by <= last), ..part.clone() })
                }
            }
        }
        Ok(())
    }

    /// Adds what `decide` gives, unless this change was made before. The `attachments` are by SHA-256.
    ///
    /// Once the record has the entry, this runs `reply` on the entries through it. After an error it may still be made.
    pub async fn add<T>(
        &self,
        request: &Request,
        attachments: BTreeMap<B256, Bytes>,
        decide: impl FnOnce(Reader, &State) -> Result<Act>,
        reply: impl FnOnce(Reader) -> Result<T>,
    ) -> Result<T> {
        let entry = match self.made(&self.ledger.view(), request).await? {
            Some(entry) => entry,
            None => {
                let late = |_| Error::Unavailable("other entries, or the archive, have held this one up".into());
                let lease = self.writers.lease(&self.ledger, &*self.store, &request.author.name);
                let (_turn, grant, view) = timeout(PATIENCE, lease).await.map_err(late)??;
                let entry = self.write(&grant, view, request, attachments, decide).await;
                grant.release().await;
                entry?
            }
        };
        // The entry is made, so a lack of memory must not be reported as a refusal.
        let view = self.ledger.view();
        let loaded = self.load(&view).await?;
        self.read_loaded(&loaded, &view, &request.author, |reader| reply(reader.through(entry)?))
    }

    /// Accepts the loss of the files that nobody has.
    pub async fn give_up(&self, request: &Request, archive: &Archive) -> Result<GivenUp> {
        let objects = self.lost_objects(archive).await?;
        let decide = |_: Reader, view: &State| {
            let waiting = objects.into_iter().filter(|&paper| view.workpapers.is_object(paper));
            let lost = Vec::from_iter(view.lost_papers().chain(waiting).map(|paper| match paper {
                Paper::Entries(before) => Lost::Part(before),
                Paper::Attachment(sha256) => Lost::Attachment(sha256),
            }));
            require!(
                !lost.is_empty(),
                Conflict,
                "no file of the registers is known to be lost: `check` looks for that"
            );
            Ok(Act::GiveUp(lost))
        };
        let reply = |Reader { registers, through, .. }: Reader| {
            let holes = registers.holes.0.iter().filter(|hole| hole.given_up_by == Some(through));
            let attachments = Lost::split(registers.given_up.get(&through).map_or(&[], Vec::as_slice)).1;
            Ok(GivenUp { entries: holes.map(|hole| (hole.before + 1, hole.last)).collect(), attachments })
        };
        self.add(request, BTreeMap::new(), decide, reply).await
    }

    /// The entry that an earlier attempt at `request` has made.
    pub async fn made(&self, view: &State, request: &Request) -> Result<Option<u64>> {
        let entry = self.load(view).await?.registers.made(request.change(), request.digest)?;
        Ok(entry.filter(|&entry| entry <= view.recorded_workpapers().entries))
    }

    async fn write(
        &self,
        grant: &Grant,
        view: View,
        request: &Request,
        mut attachments: BTreeMap<B256, Bytes>,
        decide: impl FnOnce(Reader, &State) -> Result<Act>,
    ) -> Result<u64> {
        // To replace such a file would make earlier explanations depend on a later pack.
        for sha256 in Vec::from_iter(attachments.keys().copied()) {
            if self.is_kept(&view, Paper::Attachment(sha256)).await {
                attachments.remove(&sha256);
            }
        }
        let (after, loaded) = (view.recorded_workpapers(), self.load(&view).await?);
        if loaded.entries() != after.entries {
            // The lease has lapsed, or the ledger was taken back. Either way this entry would rest on others than `after`.
            drop(loaded);
            *self.loaded.write().await = Loaded::default();
            return Err(Error::Unavailable("another entry came first".into()));
        }
        // Under the same guard as the decision. A hole may hide the first attempt, and must then refuse this one.
        if let Some(entry) = loaded.registers.made(request.change(), request.digest)? {
            return Ok(entry);
        }
        let (mut append, frame) = self.read_loaded(&loaded, &view, &request.author, |reader| {
            let act = decide(reader, &view)?;
            let (topics, mut last_break, mut lost) = (act.topics(), view.workpapers.last_break, Default::default());
            match &act {
                Act::Run { outcomes, .. } => last_break = last_break.max(outcomes.last().map_or(0, |(id, _)| id.0)),
                Act::GiveUp(files) => lost = Lost::split(files),
                Act::Explain(..) | Act::Approve(_) => {}
            }
            let (line, (gives_up, gives_up_attachments)) = (line(&loaded, &view, request, act)?, lost);
            let append = Append {
                after,
                digest: chained(after.digest, &line),
                topics,
                last_break,
                attachments: attachments.keys().map(|&sha256| (sha256, grant.next_name())).collect(),
                part: grant.next_name(),
                extends_last: false,
                gives_up,
                gives_up_attachments,
                author: request.author.clone(),
            };
            Ok::<_, Error>((append, zstd::encode_all(&line[..], 1).expect("it is in memory")))
        })?;
        drop(loaded);

        let last = if append.gives_up.is_empty() { self.last_part_with_room(&view, frame.len()).await } else { None };
        drop(view);
        append.extends_last = last.is_some();
        let part = (append.part, [&last.unwrap_or_default()[..], &frame].concat().into());
        let files = append.attachments.iter().map(|it| it.1).zip(attachments.into_values()).chain([part]).collect();
        let files = self.store.put(files, Priority::Bulk).await?;
        grant.commit(files, Work::Workpapers(Change::Append(append.into()))).await?;
        Ok(after.entries + 1)
    }

    /// Whether it is as safe as a new file would be, and can be read.
    async fn is_kept(&self, view: &State, paper: Paper) -> bool {
        let is_safe = |it: &&File| it.archive_copy().is_some() && it.copies.len() >= view.nodes.copies_required();
        let Some(file) = file_of(view, paper).filter(is_safe) else { return false };
        self.store.read_all(file).await.is_ok()
    }

    /// `None` too if it cannot be read, since that must not stop other registers.
    async fn last_part_with_room(&self, view: &State, bytes: usize) -> Option<Bytes> {
        let file = file_of(view, Paper::Entries(view.workpapers.parts.get_max()?.0))?;
        self.store.read_all(Some(file).filter(|it| it.bytes as usize + bytes < PART_BYTES)?).await.ok()
    }
}

/// A file that a restore has split begins before its part.
fn last_entries(file: Bytes, count: u64) -> Bytes {
    let next =
        |start: &usize| Some(start + find_frame_compressed_size(&file[*start..]).ok()?).filter(|&it| it < file.len());
    let starts = Vec::from_iter(std::iter::successors(Some(0), next));
    file.slice(starts[starts.len().saturating_sub(count as usize)]..)
}

fn file_of(view: &State, paper: Paper) -> Option<&File> {
    view.files.get((*view.workpapers.papers.get(&paper)?)?)
}

/// The entry as text, if there is room for it.
fn line(loaded: &Loaded, view: &State, request: &Request, act: Act) -> Result<Vec<u8>> {
    let time = Timestamp::from_second(Timestamp::now().as_second()).expect("it is the present");
    let (by, holder) = (request.author.name.clone(), act.holder(&request.author, &view.access));
    let entry = Entry { change: request.change(), request: request.digest, by, holder, time, act };
    let mut line = serde_json::to_vec(&entry).expect("an entry is plain data");
    line.push(b'\n');
    Need::of(&entry, &line, &loaded.registers).map_or(Ok(()), |need| loaded.room.check(&need, view))?;
    // An entry that cannot be read back would shut every register for good.
    serde_json::from_slice::<Entry>(&line).map_err(|why| Error::Invalid(format!("this cannot be saved: {why}")))?;
    Ok(line)
}
