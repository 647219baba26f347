//! Encrypted objects, and what is known of the archive's troubles.

use crate::bucket::Bucket;
use crate::folder::Folder;
use crate::link::{Link, Load};
use crate::marker::{self, Marker};
use crate::storage::{Blocks, Page, Storage};
use crate::{Error, Key, Location, Log, Result};
use bytes::Bytes;
use net::Progress;
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// An object is unreadable once its reads have failed so often and for so long, and another was read after each of them.
const ROT_FAILURES: u32 = 3;
const ROT_PATIENCE: Duration = Duration::from_secs(5);
const REREAD_INTERVAL: Duration = Duration::from_millis(500);

/// Larger objects are encrypted off the runtime's threads, which may carry heartbeats.
const MOST_INLINE_BYTES: usize = 256 << 10;

/// See [`Archive::rest`].
const REST_DIVISOR: u32 = 4;

const PROBE: &str = "probe";

/// After a write has failed, a probe fills a large packet, since a link may lose only those.
static PADDING: [u8; 10 << 10] = [0; _];

const ABSENT: &str = "nothing is there, so it is lost or not mounted";

/// A handle on an archive. Clones share its connections. Every call ends by itself, and may be dropped at any point.
///
/// A name is a path whose parts have letters, digits, `-`, `_` and inner dots. No name may also be a folder.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    location: String,
    storage: Box<dyn Storage>,
    key: Key,
    link: Link,
    is_probed: AtomicBool,
    problems: Mutex<[Option<String>; 3]>,
}

/// What can go wrong by itself: a full disk can still be read, and another cluster's archive too.
#[derive(Clone, Copy)]
enum Aspect {
    Marker,
    Reads,
    Writes,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Created {
    /// The object holds the bytes given, whether this call or an earlier one wrote them.
    Yes,
    /// It holds these others.
    Taken(Bytes),
}

impl Archive {
    /// Contacts nothing yet. A bucket's endpoint and credentials come from the usual `AWS_*` variables, and its
    /// connections run on the present runtime, whichever runtime calls.
    pub fn open(location: &Location, key: Key) -> Result<Self> {
        Self::open_with(location, key, AmazonS3Builder::from_env())
    }

    pub fn open_with(location: &Location, key: Key, settings: AmazonS3Builder) -> Result<Self> {
        let storage: Box<dyn Storage> = match location {
            Location::Folder(path) => Box::new(Folder::new(path)),
            Location::Bucket { name, prefix } => Box::new(
                Bucket::new(settings, name, prefix)
                    .map_err(|error| Error::Refused(format!("the archive {location} cannot be used: {error}")))?,
            ),
        };
        Ok(Self::new(location.to_string(), storage, key))
    }

    pub(crate) fn new(location: String, storage: Box<dyn Storage>, key: Key) -> Self {
        let (link, is_probed, problems) = Default::default();
        Self(Arc::new(Shared { location, storage, key, link, is_probed, problems }))
    }

    pub(crate) fn reopen(&self, levels_up: usize) -> Result<Self> {
        let storage = self.0.storage.reopen(levels_up).map_err(|error| self.unreachable(error))?;
        Ok(Self::new(self.0.location.clone(), storage, self.key().clone()))
    }

    pub fn is_bucket(&self) -> bool {
        self.0.storage.is_bucket()
    }

    /// The rest between two checks of something that has been found sound for so long.
    ///
    /// A bucket charges for each request and seldom loses an object, so there the rest grows from the least to the most.
    pub fn rest(&self, sound_for: Duration, limits: RangeInclusive<Duration>) -> Duration {
        if self.is_bucket() {
            (sound_for / REST_DIVISOR).clamp(*limits.start(), *limits.end())
        } else {
            *limits.start()
        }
    }

    pub fn log(&self, name: &str) -> Log {
        Log::new(self.clone(), name)
    }

    pub fn location(&self) -> &str {
        &self.0.location
    }

    /// Why this handle's latest calls failed or are slow.
    pub fn problem(&self) -> Option<String> {
        self.0.problems.lock().iter().flatten().next().cloned()
    }

    /// Whether any cluster has made an archive here.
    pub async fn is_established(&self) -> Result<bool> {
        Ok(self.download(marker::NAME, None).await?.is_some())
    }

    /// Makes this place an archive under this key, unless it is one already. Only an operator's command may call this,
    /// since a node cannot tell a new place from one that is not mounted.
    pub async fn establish(&self) -> Result<()> {
        if self.is_established().await? || !self.create_sealed(marker::NAME, marker::text(self.key()).into()).await? {
            return self.check().await;
        }
        let checked = match self.is_probe_ours().await? {
            Some(false) => Err(self.refused("has lost its marker, and holds another cluster's objects")),
            _ => self.check().await,
        };
        if checked.is_err() {
            self.request(Aspect::Writes, self.0.storage.delete(marker::NAME)).await.ok();
        }
        checked
    }

    /// Succeeds if the archive is there, is this cluster's, and honours conditional writes. The last is probed once,
    /// and again after a write has failed or was slow.
    pub async fn check(&self) -> Result<()> {
        self.0.is_probed.fetch_and(self.0.problems.lock()[Aspect::Writes as usize].is_none(), Relaxed);
        self.check_for_write().await
    }

    /// The same, but a write that was only slow does not make the next wait for a probe.
    pub(crate) async fn check_for_write(&self) -> Result<()> {
        self.identify().await?;
        self.probe().await
    }

    /// Writes the object if there is none of that name. It is durable when this returns.
    pub async fn create(&self, name: &str, bytes: Bytes) -> Result<Created> {
        self.check_for_write().await?;
        if self.create_sealed(name, self.seal(name, bytes.clone()).await).await? {
            return Ok(Created::Yes);
        }
        let found = self.get(name).await?.ok_or_else(|| self.vanished(name))?;
        Ok(if found == bytes { Created::Yes } else { Created::Taken(found) })
    }

    /// Replaces whatever has that name.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.check_for_write().await?;
        self.put_sealed(name, self.seal(name, bytes).await).await
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let Some(sealed) = self.download(name, None).await? else { return self.identify().await.map(|()| None) };
        let plain = self.crypt(name, sealed, |key, name, sealed| key.open(name, &sealed)).await;
        self.or_damaged(name, plain).await.map(|plain| Some(plain.into()))
    }

    /// Whether there is an object of that name, whole or not.
    pub async fn has(&self, name: &str) -> Result<bool> {
        match self.download(name, Some(0..1)).await? {
            Some(_) => Ok(true),
            None => self.identify().await.map(|()| false),
        }
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        self.identify().await?;
        self.request(Aspect::Writes, self.0.storage.delete(checked(name))).await
    }

    /// The last parts of the objects and folders that are directly in `folder`, sorted.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let page = |from| self.request(Aspect::Reads, self.0.storage.list(checked(folder), from));
        let Page { mut names, mut next } = page(None).await?;
        while next.is_some() {
            let more = page(next).await?;
            names.extend(more.names);
            next = more.next;
        }
        self.identify().await?;
        names.sort();
        Ok(names)
    }

    pub(crate) fn key(&self) -> &Key {
        &self.0.key
    }

    pub(crate) fn link(&self) -> &Link {
        &self.0.link
    }

    pub(crate) async fn seal(&self, name: &str, plain: Bytes) -> Bytes {
        self.crypt(name, plain, |key, name, plain| key.seal(name, &plain).into()).await
    }

    /// Runs `work`, whose time grows with `bytes`.
    pub(crate) async fn crypt<T: Send + 'static>(
        &self,
        name: &str,
        bytes: Bytes,
        work: impl FnOnce(&Key, &str, Bytes) -> T + Send + 'static,
    ) -> T {
        if bytes.len() <= MOST_INLINE_BYTES {
            return work(self.key(), name, bytes);
        }
        let (key, name) = (self.key().clone(), name.to_owned());
        match tokio::task::spawn_blocking(move || work(&key, &name, bytes)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_runtime_is_ending) => std::future::pending().await,
        }
    }

    /// What does not open is damaged, unless the whole archive is another cluster's.
    pub(crate) async fn or_damaged<T>(&self, name: &str, opened: Option<T>) -> Result<T> {
        match opened {
            Some(opened) => Ok(opened),
            None => self.identify().await.and(Err(Error::Damaged { name: name.into() })),
        }
    }

    pub(crate) async fn identify(&self) -> Result<()> {
        let found = self.download(marker::NAME, None).await;
        let result = match found.map(|found| found.map(|found| marker::judge(&found, self.key()))) {
            Ok(None) => Err(self.unreachable(ABSENT)),
            Ok(Some(Marker::Ours)) => Ok(()),
            Ok(Some(Marker::Foreign)) => Err(self.refused("is another cluster's: it has another key")),
            Ok(Some(Marker::LaterFormat)) => Err(self.refused("was made by a later version")),
            Ok(Some(Marker::Damaged)) => self.mend_marker(Error::Damaged { name: marker::NAME.into() }).await,
            Err(error @ Error::Unreadable { .. }) => self.mend_marker(error).await,
            Err(error) => return Err(error),
        };
        self.note(Aspect::Marker, result.as_ref().err());
        result
    }

    async fn mend_marker(&self, flaw: Error) -> Result<()> {
        match self.is_probe_ours().await? {
            Some(true) => self.put_sealed(marker::NAME, marker::text(self.key()).into()).await,
            _ => Err(flaw),
        }
    }

    /// The probe's object is a second witness of whose archive it is.
    async fn is_probe_ours(&self) -> Result<Option<bool>> {
        Ok(self.download(PROBE, None).await?.map(|sealed| self.key().open(PROBE, &sealed).is_some()))
    }

    /// Creates one object twice. The second must be refused, and must not be what is stored.
    pub(crate) async fn probe(&self) -> Result<()> {
        if self.0.is_probed.load(Relaxed) {
            return Ok(());
        }
        let padding = if self.0.problems.lock()[Aspect::Writes as usize].is_some() { &PADDING[..] } else { &[] };
        let [first, second] = [&[], padding].map(|plain| Bytes::from(self.key().seal(PROBE, plain)));
        self.create_sealed(PROBE, first.clone()).await?;
        let stored = async {
            match self.download(PROBE, None).await {
                // It holds nothing, so the next probe may as well have a new one.
                Err(error @ Error::Unreadable { .. }) => self.put_sealed(PROBE, first).await.and(Err(error)),
                stored => stored,
            }
        };
        if self.create_sealed(PROBE, second.clone()).await? || stored.await? == Some(second) {
            let error = self.refused("ignores conditional writes (If-None-Match): use a store that honours them");
            self.0.is_probed.store(false, Relaxed);
            self.note(Aspect::Writes, Some(&error));
            return Err(error);
        }
        self.0.is_probed.store(true, Relaxed);
        Ok(())
    }

    pub(crate) async fn create_sealed(&self, name: &str, sealed: Bytes) -> Result<bool> {
        let load = Load::written(sealed.len() as u64);
        let create = self.0.storage.create(checked(name), sealed, &load.progress);
        self.timed(Aspect::Writes, &load, create).await.map_err(|error| self.explain(&error))
    }

    pub(crate) async fn create_large(
        &self,
        name: &str,
        size: u64,
        blocks: Box<dyn Blocks>,
        progress: Progress,
    ) -> Result<()> {
        self.identify().await?;
        let load = Load { progress, ..Load::written(size) };
        let create = self.0.storage.create_large(checked(name), size, blocks, &load.progress);
        self.0.link.in_turn(size, self.timed(Aspect::Writes, &load, create)).await.map_err(|error| self.explain(&error))
    }

    pub(crate) async fn put_sealed(&self, name: &str, sealed: Bytes) -> Result<()> {
        let load = Load::written(sealed.len() as u64);
        let put = self.0.storage.put(checked(name), sealed, &load.progress);
        self.timed(Aspect::Writes, &load, put).await.map_err(|error| self.explain(&error))
    }

    /// A read that fails gives an error, however long it does. [`Error::Unreadable`] is for an object that may have rotted.
    pub(crate) async fn download(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let (started, mut failures) = (Instant::now(), 0);
        let bytes = range.as_ref().map_or(0, |range| range.end - range.start);
        loop {
            let cause = match self.0.link.in_turn(bytes, self.download_once(name, range.clone())).await {
                Err(error) if may_be_rot(&error) && self.gives_other_than(name).await => error.to_string(),
                result => return result.map_err(|error| self.explain(&error)),
            };
            failures += 1;
            if failures >= ROT_FAILURES && started.elapsed() >= ROT_PATIENCE {
                return Err(Error::Unreadable { location: self.0.location.clone(), name: name.into(), cause });
            }
            sleep(REREAD_INTERVAL).await;
        }
    }

    async fn gives_other_than(&self, name: &str) -> bool {
        let other = if name == marker::NAME { PROBE } else { marker::NAME };
        matches!(self.download_once(other, None).await, Ok(Some(_)))
    }

    async fn download_once(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let progress = Progress::default();
        let get = self.0.storage.get(checked(name), range, progress.clone());
        let Some(download) = self.timed(Aspect::Reads, &Load::default(), get).await? else { return Ok(None) };
        let load = Load { bytes: download.size, progress, is_write: false };
        self.timed(Aspect::Reads, &load, download.bytes).await.map(Some)
    }

    async fn request<T>(&self, aspect: Aspect, request: impl Future<Output = io::Result<T>>) -> Result<T> {
        self.timed(aspect, &Load::default(), request).await.map_err(|error| self.explain(&error))
    }

    /// Gives `request` up if it stands still, and notes how it went.
    async fn timed<T>(
        &self,
        aspect: Aspect,
        load: &Load,
        request: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut slowness = None;
        let on_slow = |is_slow: bool| {
            slowness = is_slow.then(|| Error::Unreachable(format!("the archive {} is slow", self.0.location)));
            self.note(aspect, slowness.as_ref());
        };
        let result = self.0.link.watch(load, request, on_slow).await;
        match &result {
            Ok(_) if slowness.is_some() => {}
            Ok(_) => self.note(aspect, None),
            Err(error) => {
                self.0.is_probed.fetch_and(!matches!(aspect, Aspect::Writes), Relaxed);
                self.note(aspect, Some(&self.explain(error)));
            }
        }
        result
    }

    fn explain(&self, error: &io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::NotFound => self.unreachable(ABSENT),
            _ => self.unreachable(error),
        }
    }

    fn note(&self, aspect: Aspect, problem: Option<&Error>) {
        self.0.problems.lock()[aspect as usize] = problem.map(ToString::to_string);
    }

    pub(crate) fn vanished(&self, name: &str) -> Error {
        self.unreachable(format!("it neither takes nor gives {name}"))
    }

    fn refused(&self, why: &str) -> Error {
        Error::Refused(format!("the archive {} {why}", self.0.location))
    }

    fn unreachable(&self, why: impl std::fmt::Display) -> Error {
        Error::Unreachable(format!("the archive {} cannot be reached: {why}", self.0.location))
    }
}

/// The others come from a mount, a policy, a limit on the rate or a narrow link, and say nothing of an object's bytes.
fn may_be_rot(error: &io::Error) -> bool {
    use io::ErrorKind::{NotFound, PermissionDenied, ResourceBusy, TimedOut};
    !matches!(error.kind(), NotFound | PermissionDenied | ResourceBusy | TimedOut)
}

/// Whether it may be a part of an object's name.
pub(crate) fn is_plain(part: &str) -> bool {
    part.starts_with(|c: char| c != '.') && part.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
}

/// Names come from this program, and never from a user.
fn checked(name: &str) -> &str {
    assert!(name.is_empty() || name.split('/').all(is_plain), "{name:?} is no name for an object");
    name
}
