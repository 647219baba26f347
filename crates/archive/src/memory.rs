//! An archive in memory, with faults, for tests.

use crate::storage::{Download, PIECE_BYTES, Page, Storage};
use crate::{Archive, Key, marker};
use async_trait::async_trait;
use bytes::Bytes;
use net::Progress;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, ErrorKind, Result};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// Every call fails.
    Gone,
    /// Every call waits this long before it acts.
    Slow(Duration),
    /// All transfers share a link of so many bytes a second. A buffer ahead of it takes the last 4 MiB of each write at once.
    Narrow(u32),
    /// Writes fail, and reads do not.
    Full,
    /// Writes are made, and reported as failed.
    LosesReplies,
    /// A create replaces the object that is there.
    IgnoresConditions,
}

/// As in S3.
const NAMES_PER_PAGE: usize = 1000;

const BUFFER_BYTES: usize = 4 << 20;

type Objects = BTreeMap<String, Bytes>;

/// The objects at one moment.
#[derive(Clone)]
pub struct Image(Objects);

#[derive(Clone)]
pub struct Memory {
    key: Key,
    objects: Arc<Mutex<Objects>>,
    /// Those of what this is a view of, and last its own.
    faults: Vec<Arc<Mutex<Fault>>>,
    /// The objects that it will not serve until they are replaced, with the kind of its error.
    withheld: Arc<Mutex<BTreeMap<String, ErrorKind>>>,
    bytes_read: Arc<Mutex<usize>>,
    requests: Arc<Mutex<usize>>,
    link_free_at: Arc<Mutex<Option<Instant>>>,
    is_bucket: bool,
}

impl Default for Memory {
    fn default() -> Self {
        Self::new()
    }
}

impl Memory {
    /// An archive that has been established, and holds nothing.
    pub fn new() -> Self {
        Self::with_key(Key(rand::random()))
    }

    pub fn with_key(key: Key) -> Self {
        let objects = Objects::from([(marker::NAME.into(), marker::text(&key).into())]);
        Self {
            key,
            objects: Arc::new(objects.into()),
            faults: vec![Arc::default()],
            withheld: Arc::default(),
            bytes_read: Arc::default(),
            requests: Arc::default(),
            link_free_at: Arc::default(),
            is_bucket: true,
        }
    }

    /// One that counts for as little as a folder does.
    pub fn like_a_folder() -> Self {
        Self { is_bucket: false, ..Self::new() }
    }

    pub fn archive(&self) -> Archive {
        self.archive_with(self.key.clone())
    }

    /// As another cluster would open it.
    pub fn archive_with(&self, key: Key) -> Archive {
        Archive::new("in memory".into(), Box::new(self.clone()), key)
    }

    /// The same objects, under this one's fault and another of the view's own.
    pub fn view(&self) -> Self {
        let mut view = Self { requests: Arc::default(), ..self.clone() };
        view.faults.push(Arc::default());
        view
    }

    pub fn set(&self, fault: Fault) {
        *self.faults.last().expect("each has its own").lock() = fault;
    }

    /// Through any view.
    pub fn bytes_read(&self) -> usize {
        *self.bytes_read.lock()
    }

    /// Through this view alone.
    pub fn requests(&self) -> usize {
        *self.requests.lock()
    }

    pub fn image(&self) -> Image {
        Image(self.objects.lock().clone())
    }

    /// Another with its key, which has just been established.
    pub fn emptied(&self) -> Self {
        Self::with_key(self.key.clone())
    }

    pub fn roll_back(&self, image: &Image) {
        self.objects.lock().clone_from(&image.0);
    }

    /// Flips a bit of an object, which must be there.
    pub fn damage(&self, name: &str) {
        let mut bytes = self.raw(name).to_vec();
        *bytes.last_mut().expect("no object is empty") ^= 1;
        self.replace(name, bytes.into());
    }

    /// Fails every read of an object, as a store does when its own checksum differs.
    pub fn withhold(&self, name: &str, error: ErrorKind) {
        self.withheld.lock().insert(name.into(), error);
    }

    /// An object's bytes as they are stored. It must be there.
    pub fn raw(&self, name: &str) -> Bytes {
        self.objects.lock()[name].clone()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.objects.lock().contains_key(name)
    }

    pub fn replace(&self, name: &str, raw: Bytes) {
        self.withheld.lock().remove(name);
        self.objects.lock().insert(name.into(), raw);
    }

    pub fn remove(&self, name: &str) {
        self.objects.lock().remove(name);
    }

    fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|it| *it.lock() == fault)
    }

    /// Takes the time of the whole pieces of `bytes` on a narrow link. `progress` runs ahead by those that are `buffered`.
    async fn carry(&self, bytes: usize, buffered: usize, progress: &Progress) {
        progress.advance(bytes.min(buffered));
        for start in (0..bytes - bytes % PIECE_BYTES).step_by(PIECE_BYTES) {
            let rate =
                |fault: &Arc<Mutex<Fault>>| if let Fault::Narrow(rate) = *fault.lock() { Some(rate) } else { None };
            let Some(rate) = self.faults.iter().find_map(rate) else { return };
            let arrival = {
                let (mut free_at, now) = (self.link_free_at.lock(), Instant::now());
                let departure = free_at.map_or(now, |free_at| free_at.max(now));
                *free_at.insert(departure + Duration::from_secs(PIECE_BYTES as u64) / rate)
            };
            sleep_until(arrival).await;
            progress.advance(PIECE_BYTES.min(bytes.saturating_sub(start + buffered)));
        }
    }

    async fn read<T>(&self, act: impl FnOnce(&mut Objects) -> T) -> Result<T> {
        *self.requests.lock() += 1;
        for fault in &self.faults {
            let fault = *fault.lock();
            if let Fault::Slow(delay) = fault {
                sleep(delay).await;
            }
        }
        if self.has(Fault::Gone) { Err(Error::other("it is gone")) } else { Ok(act(&mut self.objects.lock())) }
    }

    async fn write<T>(&self, act: impl FnOnce(&mut Objects) -> T) -> Result<T> {
        if self.has(Fault::Full) {
            return Err(ErrorKind::StorageFull.into());
        }
        let result = self.read(act).await;
        if self.has(Fault::LosesReplies) { Err(Error::other("the reply was lost")) } else { result }
    }
}

#[async_trait]
impl Storage for Memory {
    async fn create(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<bool> {
        self.carry(bytes.len(), BUFFER_BYTES, progress).await;
        self.write(|objects| {
            let is_free = !objects.contains_key(name) || self.has(Fault::IgnoresConditions);
            is_free.then(|| objects.insert(name.into(), bytes)).is_some()
        })
        .await
    }

    async fn put(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<()> {
        self.carry(bytes.len(), BUFFER_BYTES, progress).await;
        self.withheld.lock().remove(name);
        self.write(|objects| drop(objects.insert(name.into(), bytes))).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>, progress: Progress) -> Result<Option<Download>> {
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let part = |bytes: &Bytes| bytes.slice(bytes.len().min(start as usize)..bytes.len().min(end as usize));
        let found = self.read(|objects| objects.get(name).map(part)).await?;
        self.withheld.lock().get(name).map_or(Ok(()), |&error| Err(error))?;
        let (Some(bytes), this) = (found, self.clone()) else { return Ok(None) };
        let size = bytes.len();
        *self.bytes_read.lock() += size;
        let carried = async move {
            this.carry(size, 0, &progress).await;
            Ok(bytes)
        };
        Ok(Some(Download { size: size as u64, bytes: Box::pin(carried) }))
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.write(|objects| drop((objects.remove(name), self.withheld.lock().remove(name)))).await
    }

    async fn list(&self, folder: &str, from: Option<String>) -> Result<Page> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        self.read(|objects| {
            let inside = objects.range(prefix.clone()..).map_while(|(name, _)| name.strip_prefix(&prefix));
            let children: BTreeSet<&str> = inside.filter_map(|rest| rest.split('/').next()).collect();
            let mut rest = children.into_iter().filter(|name| Some(*name) >= from.as_deref()).map(String::from);
            Page { names: rest.by_ref().take(NAMES_PER_PAGE).collect(), next: rest.next() }
        })
        .await
    }

    fn reopen(&self, levels_up: usize) -> Result<Box<dyn Storage>> {
        if levels_up == 0 { Ok(Box::new(self.clone())) } else { Err(Error::other("it lies in no other")) }
    }

    fn is_bucket(&self) -> bool {
        self.is_bucket
    }
}
