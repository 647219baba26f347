//! Keeps the entries in files of the store, and a node's copy of what they add up to.
//!
//! One writer at a time holds the lease. It waits until the record has every entry, checks its own against them all, and
//! commits on condition that they are still all there are. A change that is among them makes no second entry.
//!
//! A file has one zstd frame for each of its entries. While the last is short, a new entry goes into a copy of it.

use crate::entry::Entry;
use crate::{Act, Error, Reader, Registers, Result, require};
use bytes::Bytes;
use corvid::B256;
use futures::{StreamExt, stream};
use jiff::Timestamp;
use ledger::workpapers::{Append, End};
use ledger::{ChangeId, FileId, Grant, Ledger, LedgerError, Refusal, State, Task, User, View, Work};
use sha2::{Digest, Sha256};
use std::{sync::Arc, time::Duration};
use store::{Priority, Store};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

/// A file of entries is extended while it stays below this.
const PART_BYTES: usize = 64 << 10;
const READS_AT_ONCE: usize = 8;

/// How long a writer waits for those before it, and for the record.
const PATIENCE: Duration = Duration::from_secs(20);

/// Of all entries as text, since a query node keeps what they say in memory. Runs stop sooner, to leave room for sign-off.
const MAX_TEXT_BYTES: usize = 1 << 30;
const MAX_TEXT_BYTES_FOR_RUN: usize = 768 << 20;
const MAX_ALL_ATTACHED_BYTES: u64 = 256 << 30;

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

/// The first entries.
#[derive(Default)]
struct Loaded {
    registers: Registers,
    /// The [`End::digest`] of each.
    digests: Vec<B256>,
    text_bytes: usize,
}

fn chained(before: B256, line: &[u8]) -> B256 {
    B256::new(Sha256::new_with_prefix(before).chain_update(line).finalize().into())
}

fn damaged(why: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the entries of the workpapers cannot be read: {why}"))
}

impl Loaded {
    fn entries(&self) -> u64 {
        self.digests.len() as u64
    }

    fn has(&self, end: End) -> bool {
        end.entries.checked_sub(1).is_none_or(|last| self.digests.get(last as usize) == Some(&end.digest))
    }

    /// Adds what it lacks of a file that follows `first` entries, up to `end`.
    fn add(&mut self, first: u64, file: &[u8], end: End) -> Result<()> {
        let text = zstd::decode_all(file).map_err(damaged)?;
        for (number, line) in (first + 1..=end.entries).zip(text.split_inclusive(|&byte| byte == b'\n')) {
            if number == self.entries() + 1 {
                self.registers.apply(number, serde_json::from_slice(line).map_err(damaged)?);
                self.digests.push(chained(self.digests.last().copied().unwrap_or_default(), line));
                self.text_bytes += line.len();
            }
        }
        Ok(())
    }
}

pub struct Workpapers {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    loaded: RwLock<Loaded>,
    /// This node's writers take turns, so that only one of them asks for the lease.
    turn: Mutex<()>,
}

impl Workpapers {
    /// It reads nothing until it is asked.
    pub fn new(ledger: Arc<dyn Ledger>, store: Arc<dyn Store>) -> Self {
        Self { ledger, store, loaded: RwLock::default(), turn: Mutex::default() }
    }

    /// Runs `read`, which may block, on the entries that are recorded in `view`.
    pub async fn read<T>(&self, view: &State, user: &User, read: impl FnOnce(Reader) -> Result<T>) -> Result<T> {
        let (loaded, through) = (self.load(view).await?, view.recorded_workpapers().entries);
        block_in_place(|| read(Reader { registers: &loaded.registers, through, user }))
    }

    /// A file of entries, or an attachment.
    pub async fn file(&self, view: &State, id: FileId) -> Result<Bytes> {
        let file = view.files.get(id).ok_or_else(|| damaged(format_args!("file {id} is not listed")))?;
        Ok(self.store.read_all(file).await?)
    }

    async fn load(&self, view: &State) -> Result<RwLockReadGuard<'_, Loaded>> {
        let end = view.recorded_workpapers();
        if let Some(loaded) = Some(self.loaded.read().await).filter(|loaded| loaded.has(end)) {
            return Ok(loaded);
        }
        let mut loaded = self.loaded.write().await;
        self.catch_up(view, &mut loaded).await?;
        if !loaded.has(end) {
            // An operator has taken the ledger back, and it has gone on in another way.
            *loaded = Loaded::default();
            self.catch_up(view, &mut loaded).await?;
        }
        if loaded.has(end) { Ok(loaded.downgrade()) } else { Err(damaged("they do not have the ledger's digest")) }
    }

    async fn catch_up(&self, view: &State, loaded: &mut Loaded) -> Result<()> {
        let (end, parts) = (view.recorded_workpapers(), &view.workpapers.parts);
        if loaded.entries() >= end.entries {
            return Ok(());
        }
        let start = parts.get_prev(&loaded.entries()).map_or(0, |(first, _)| *first);
        let read = |(&first, &id): (&u64, &FileId)| async move { self.file(view, id).await.map(|file| (first, file)) };
        let mut files = stream::iter(Vec::from_iter(parts.range(start..end.entries).map(read))).buffered(READS_AT_ONCE);
        while let Some((first, file)) = files.next().await.transpose()? {
            block_in_place(|| loaded.add(first, &file, end))?;
        }
        Ok(())
    }

    /// Adds what `decide` gives, unless this change was made before. It is told where the `attachments` will be.
    ///
    /// Once the record has the entry, this runs `reply` on the entries through it. After an error it may still be made.
    pub async fn add<T>(
        &self,
        request: &Request,
        attachments: Vec<Bytes>,
        decide: impl FnOnce(Reader, &[FileId]) -> Result<Act>,
        reply: impl FnOnce(Reader) -> Result<T>,
    ) -> Result<T> {
        let entry = match self.made(&self.ledger.view(), request).await? {
            Some(entry) => entry,
            None => {
                let deadline = Instant::now() + PATIENCE;
                let late = |_| Error::Unavailable("other entries, or the archive, have held this one up".into());
                let _turn = timeout_at(deadline, self.turn.lock()).await.map_err(late)?;
                let (grant, view) = timeout_at(deadline, self.lease()).await.map_err(late)??;
                let entry = self.write(&grant, view, request, attachments, decide).await;
                grant.release().await;
                entry?
            }
        };
        self.read(&self.ledger.view(), &request.author, |reader| reply(reader.through(entry)?)).await
    }

    async fn made(&self, view: &State, request: &Request) -> Result<Option<u64>> {
        let entry = self.load(view).await?.registers.made(request.change(), request.digest)?;
        Ok(entry.filter(|&entry| entry <= view.recorded_workpapers().entries))
    }

    /// The lease, and a view in which the record has every entry.
    async fn lease(&self) -> Result<(Grant, View)> {
        // A restore can read an entry only with all those before it.
        self.view_where(|view| view.unarchived_workpapers() == 0).await;
        loop {
            self.view_where(|view| view.leases.is_free(&Task::Workpapers)).await;
            match Grant::acquire(&self.ledger, Some(Task::Workpapers)).await {
                Ok(grant) => return Ok((grant, self.view_where(|view| !view.awaits_workpaper()).await)),
                Err(LedgerError::Refused(Refusal::Taken)) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn view_where(&self, is_wanted: impl Fn(&State) -> bool) -> View {
        let mut view = self.ledger.view();
        while !is_wanted(&view) {
            let seen = view.revision;
            drop(view);
            view = self.ledger.view_after(seen).await;
        }
        view
    }

    async fn write(
        &self,
        grant: &Grant,
        view: View,
        request: &Request,
        attachments: Vec<Bytes>,
        decide: impl FnOnce(Reader, &[FileId]) -> Result<Act>,
    ) -> Result<u64> {
        if let Some(entry) = self.made(&view, request).await? {
            return Ok(entry);
        }
        let (after, author) = (view.recorded_workpapers(), request.author.clone());
        let names = Vec::from_iter(attachments.iter().map(|_| grant.next_name()));
        let loaded = self.load(&view).await?;
        if loaded.entries() != after.entries {
            // The lease has lapsed, or the ledger was taken back. Either way this entry would rest on others than `after`.
            drop(loaded);
            *self.loaded.write().await = Loaded::default();
            return Err(Error::Unavailable("another entry came first".into()));
        }
        let (digest, frame) = block_in_place(|| {
            let act = decide(Reader { registers: &loaded.registers, through: after.entries, user: &author }, &names)?;
            let line = line(&loaded, request, act, &attachments)?;
            Ok::<_, Error>((chained(after.digest, &line), zstd::encode_all(&line[..], 1).expect("it is in memory")))
        })?;
        drop(loaded);

        let is_short = |id: &FileId| view.files.get(*id).is_some_and(|it| it.bytes as usize + frame.len() < PART_BYTES);
        let last = view.workpapers.parts.get_max().map(|(_, id)| *id).filter(is_short);
        let bytes = match last {
            Some(last) => [&self.file(&view, last).await?[..], &frame].concat(),
            None => frame,
        };
        drop(view);
        let part = grant.next_name();
        let files = names.iter().copied().zip(attachments).chain([(part, bytes.into())]).collect();
        let files = self.store.put(files, Priority::Bulk).await?;
        let append = Append { after, digest, part, extends_last: last.is_some(), attachments: names, author };
        grant.commit(files, Work::Workpapers(append.into())).await?;
        Ok(after.entries + 1)
    }
}

/// The entry as text, if there is room for it.
fn line(loaded: &Loaded, request: &Request, act: Act, attachments: &[Bytes]) -> Result<Vec<u8>> {
    let most = if matches!(act, Act::Run { .. }) { MAX_TEXT_BYTES_FOR_RUN } else { MAX_TEXT_BYTES };
    let time = Timestamp::from_second(Timestamp::now().as_second()).expect("it is the present");
    let entry = Entry { change: request.change(), request: request.digest, by: request.author.name.clone(), time, act };
    let mut line = serde_json::to_vec(&entry).expect("an entry is plain data");
    line.push(b'\n');
    let full = "nothing was saved: a cluster may hold";
    require!(loaded.text_bytes + line.len() <= most, Limit, "{full} {} MiB of such entries", most >> 20);
    let attached = loaded.registers.attached_bytes + attachments.iter().map(|it| it.len() as u64).sum::<u64>();
    require!(attached <= MAX_ALL_ATTACHED_BYTES, Limit, "{full} {} GiB of attachments", MAX_ALL_ATTACHED_BYTES >> 30);
    // An entry that cannot be read back would shut every register for good.
    serde_json::from_slice::<Entry>(&line).map_err(|why| Error::Invalid(format!("this cannot be saved: {why}")))?;
    Ok(line)
}
