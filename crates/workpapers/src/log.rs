//! Keeps the entries in files of the store.
//!
//! One writer at a time holds the lease. It waits until the record has every entry, checks its own against them all, and
//! commits on condition that they are still all there are. A change that is among them makes no second entry.
//!
//! A file has one zstd frame for each of its entries. While the last is short, a new entry goes into a copy of it.

#[cfg(test)]
mod tests;

use crate::entry::Entry;
use crate::loaded::{Loaded, chained, damaged};
use crate::reach::Disputes;
use crate::{Act, Closed, Error, Reader, Result, require};
use archive::Archive;
use bytes::Bytes;
use corvid::B256;
use futures::{StreamExt, stream};
use jiff::Timestamp;
use ledger::workpapers::{Append, Change, Head, Paper, Part};
use ledger::{COPIES, ChangeId, Grant, Ledger, LedgerError, Refusal, State, Task, User, View, Work};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use store::{Priority, Store};
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout_at};

/// A file of entries is extended while it stays below this.
const PART_BYTES: usize = 64 << 10;
const READS_AT_ONCE: usize = 8;

/// How often a query node looks for new entries, and tries again to read those that it could not.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

/// About the most of a backup's files that one commit takes over.
const ADOPTED_BYTES: usize = 32 << 20;
const ADOPTED_FILES: usize = 256;

/// How long a writer waits for those before it, and for the record.
const PATIENCE: Duration = Duration::from_secs(20);

/// Of all entries as text, since a query node keeps what they say in memory. Runs stop sooner, to leave room for sign-off.
const MAX_TEXT_BYTES: usize = 1 << 30;
const MAX_TEXT_BYTES_FOR_RUN: usize = 768 << 20;
const MAX_ALL_ATTACHED_BYTES: u64 = 256 << 30;

/// Attachments may take a tenth of the stores' room. None is ever evicted or deleted, so they must leave the rest to the chain.
const ATTACHED_SHARE_DIVISOR: u64 = 10;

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

/// Gives a state's closed periods. Only a caller that reads dates can tell the cut-offs of the oldest.
pub type ClosedPeriods = fn(&State) -> Vec<Closed>;

pub struct Workpapers {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    closed_periods: ClosedPeriods,
    loaded: RwLock<Loaded>,
    /// This node's writers take turns, so that only one of them asks for the lease.
    turn: Mutex<()>,
}

impl Workpapers {
    pub fn new(ledger: Arc<dyn Ledger>, store: Arc<dyn Store>, closed_periods: ClosedPeriods) -> Self {
        Self { ledger, store, closed_periods, loaded: RwLock::default(), turn: Mutex::default() }
    }

    /// Reads entries as they are recorded, so that no question waits for that. It never ends.
    pub async fn follow(self: Arc<Self>, archive: Archive) {
        let (mut has_papers_to_adopt, mut last_error) = (true, None);
        loop {
            let round = async {
                let is_founded = self.ledger.view().chain.is_some();
                while has_papers_to_adopt && is_founded {
                    has_papers_to_adopt = self.adopt(&archive).await?;
                }
                self.mend(&self.ledger.view()).await
            };
            let error = round.await.err().map(|error| error.to_string());
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(%error, "could not follow the registers of breaks");
            }
            last_error = error;
            sleep(FOLLOW_INTERVAL).await;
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

    /// Makes files of the store from some papers that a restore has left in the archive. Tells whether there were any.
    async fn adopt(&self, archive: &Archive) -> Result<bool> {
        let waiting = |view: &State| {
            Vec::from_iter(
                view.workpapers.papers.iter().filter(|it| it.1.is_none()).map(|it| *it.0).take(ADOPTED_FILES),
            )
        };
        if waiting(&self.ledger.view()).is_empty() {
            return Ok(false);
        }
        let _turn = self.turn.lock().await;
        let (grant, papers) = self.lease().await.map(|(grant, view)| (grant, waiting(&view)))?;
        let adopt = async {
            let (mut adopted, mut files, mut bytes) = (Vec::new(), Vec::new(), 0);
            for paper in papers {
                let file = archive.get(&paper.object()).await.map_err(damaged)?;
                let file = file.ok_or_else(|| damaged(format_args!("the archive lacks {}", paper.object())))?;
                let name = grant.next_name();
                bytes += file.len();
                adopted.push((paper, name));
                files.push((name, file));
                if bytes >= ADOPTED_BYTES {
                    break;
                }
            }
            if !files.is_empty() {
                let files = self.store.put(files, Priority::Bulk).await?;
                grant.commit(files, Work::Workpapers(Change::Adopt(adopted.clone()))).await?;
            }
            Ok::<_, Error>(adopted)
        };
        let adopted = adopt.await;
        grant.release().await;
        for (paper, _) in adopted? {
            // One that stays only takes room.
            archive.delete(&paper.object()).await.ok();
        }
        Ok(true)
    }

    /// Runs `read`, which may block, on the entries that are recorded in `view`.
    pub async fn read<T>(&self, view: &State, user: &User, read: impl FnOnce(Reader) -> Result<T>) -> Result<T> {
        let loaded = self.load(view).await?;
        self.read_loaded(&loaded, view, user, read)
    }

    fn read_loaded<T>(&self, loaded: &Loaded, view: &State, user: &User, read: impl FnOnce(Reader) -> T) -> T {
        let (through, &Head { last_break, went_back, .. }) = (view.recorded_workpapers().entries, &view.workpapers);
        let periods = &(self.closed_periods)(view);
        let resolved = &Vec::from_iter(view.resolved_disputes.values().copied());
        let disputes = Disputes { from: view.log.conflict.map(|_| view.log.undisputed_end()), resolved };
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
        Ok(self.store.read_all(file).await?)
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

    /// Accepts the loss of the files of entries that nobody has. Gives the first and the last entry of each.
    pub async fn give_up(&self, request: &Request) -> Result<Vec<(u64, u64)>> {
        let decide = |_: Reader, view: &State| {
            let lost = view.lost_workpapers();
            require!(!lost.is_empty(), Conflict, "no file of entries is known to be lost: `check` looks for that");
            Ok(Act::GiveUp(lost))
        };
        let reply = |reader: Reader| {
            let holes = reader.registers.holes.0.iter().filter(|hole| hole.given_up_by == Some(reader.through));
            Ok(holes.map(|hole| (hole.before + 1, hole.last)).collect())
        };
        self.add(request, BTreeMap::new(), decide, reply).await
    }

    /// The entry that an earlier attempt at `request` has made.
    pub async fn made(&self, view: &State, request: &Request) -> Result<Option<u64>> {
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
        attachments: BTreeMap<B256, Bytes>,
        decide: impl FnOnce(Reader, &State) -> Result<Act>,
    ) -> Result<u64> {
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
            let (topics, mut last_break, mut gives_up) = (act.topics(), view.workpapers.last_break, Vec::new());
            match &act {
                Act::Run { outcomes, .. } => last_break = last_break.max(outcomes.last().map_or(0, |(id, _)| id.0)),
                Act::GiveUp(parts) => gives_up.clone_from(parts),
                Act::Explain(..) | Act::Approve(_) => {}
            }
            check_attached(&loaded, &view, attachments.values().map(|it| it.len() as u64).sum())?;
            let line = line(&loaded, &view, request, act)?;
            let append = Append {
                after,
                digest: chained(after.digest, &line),
                topics,
                last_break,
                attachments: attachments.keys().map(|&sha256| (sha256, grant.next_name())).collect(),
                part: grant.next_name(),
                extends_last: false,
                gives_up,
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

    /// `None` too if it cannot be read, since that must not stop other registers.
    async fn last_part_with_room(&self, view: &State, bytes: usize) -> Option<Bytes> {
        let paper = Paper::Entries(view.workpapers.parts.get_max()?.0);
        let file = view.files.get((*view.workpapers.papers.get(&paper)?)?)?;
        self.store.read_all(Some(file).filter(|it| it.bytes as usize + bytes < PART_BYTES)?).await.ok()
    }
}

/// The bytes that the stores can hold with all their copies, in equal parts on those that are large enough.
fn room_for_originals(view: &State) -> Option<u64> {
    let stores = view.nodes.iter().filter(|node| node.takes_writes());
    let mut rooms = Vec::from_iter(stores.filter_map(|store| store.lasting_bytes()));
    rooms.sort_unstable_by(|a, b| b.cmp(a));
    let copies = COPIES.min(rooms.len()) as u64;
    (1..).zip(rooms).filter(|&(count, _)| count >= copies).map(|(count, room)| count * room / copies).max()
}

/// Refuses so many further `bytes` of attachments if they are past the share.
fn check_attached(loaded: &Loaded, view: &State, bytes: u64) -> Result<()> {
    let share = room_for_originals(view).map_or(u64::MAX, |room| room / ATTACHED_SHARE_DIVISOR);
    let (most, why) = match share < MAX_ALL_ATTACHED_BYTES {
        true => (share, ", a tenth of its stores' room: leave the files out, or have an admin give the stores more"),
        false => (MAX_ALL_ATTACHED_BYTES, ""),
    };
    let fits = bytes == 0 || loaded.registers.attached_bytes + bytes <= most;
    require!(fits, Limit, "nothing was saved: this cluster may hold {} MiB of attachments{why}", most >> 20);
    Ok(())
}

/// The entry as text, if there is room for it.
fn line(loaded: &Loaded, view: &State, request: &Request, act: Act) -> Result<Vec<u8>> {
    let most = if matches!(act, Act::Run { .. }) { MAX_TEXT_BYTES_FOR_RUN } else { MAX_TEXT_BYTES };
    let time = Timestamp::from_second(Timestamp::now().as_second()).expect("it is the present");
    let (by, holder) = (request.author.name.clone(), act.holder(&request.author, &view.access));
    let entry = Entry { change: request.change(), request: request.digest, by, holder, time, act };
    let mut line = serde_json::to_vec(&entry).expect("an entry is plain data");
    line.push(b'\n');
    let full = "nothing was saved: a cluster may hold";
    require!(loaded.text_bytes + line.len() <= most, Limit, "{full} {} MiB of such entries", most >> 20);
    // An entry that cannot be read back would shut every register for good.
    serde_json::from_slice::<Entry>(&line).map_err(|why| Error::Invalid(format!("this cannot be saved: {why}")))?;
    Ok(line)
}
