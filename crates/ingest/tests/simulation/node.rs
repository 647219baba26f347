//! One run of a node's process: real ingest over a lossy network, which can be paused, cut off and killed.

use crate::sickness::Sickness;
use crate::world::World;
use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use ingest::{Class, Cpu, Endpoint, Ingest, Parts, Sizes};
use ledger::{
    COPIES, Command, CopyName, File, HEARTBEAT_INTERVAL, Ledger, LedgerError, NodeInfo, Outcome, Revision, Roles, View,
    Vitals,
};
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Poll, Waker};
use store::{Priority, Store, StoreError};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

/// Small enough that a short chain has many ranges, and windows too large for one segment.
pub const SIZES: Sizes = Sizes {
    range_events: 1500,
    least_range_events: 100,
    range_blocks: 512,
    segment_bytes: 64 << 10,
    window_bytes: 96 << 10,
};

pub struct Node {
    world: Arc<World>,
    vitals: Vitals,
    view: Mutex<View>,
    view_changed: Notify,
    cut_off_until: Mutex<Instant>,
    /// While it is paused, the tasks that wanted to run.
    paused: Mutex<Option<Vec<Waker>>>,
    tasks: Mutex<Vec<JoinHandle<()>>>,
    pub sickness: Mutex<Option<Arc<Sickness>>>,
}

impl Node {
    pub fn start(
        world: &Arc<World>,
        name: &str,
        replicas: &[impl Endpoint + Clone + 'static],
        watch_checkpoints: bool,
    ) -> Arc<Self> {
        Self::start_in(None, world, name, replicas, watch_checkpoints)
    }

    pub fn start_in(
        zone: Option<&str>,
        world: &Arc<World>,
        name: &str,
        replicas: &[impl Endpoint + Clone + 'static],
        watch_checkpoints: bool,
    ) -> Arc<Self> {
        let info = NodeInfo { name: name.into(), address: name.into(), zone: zone.map(Into::into), roles: Roles::ALL };
        let vitals = Vitals::new(info.name.clone());
        let Ok(Outcome::Registered(incarnation)) = world.command(Command::Register(info)) else { unreachable!() };
        vitals.set_incarnation(incarnation);
        let node = Arc::new(Self {
            world: world.clone(),
            vitals,
            view: Mutex::new(world.state()),
            view_changed: Notify::new(),
            cut_off_until: Mutex::new(Instant::now()),
            paused: Mutex::default(),
            tasks: Mutex::default(),
            sickness: Mutex::default(),
        });
        let accounts = accounts::Upkeep::new(
            admission::JobMemory::of_workers(1),
            world.upkeep.lock().clone(),
            node.clone(),
            node.clone(),
        );
        let ingest = Ingest::new(Parts {
            locator: None,
            accounts: Some(accounts.clone()),
            audited: None,
            ledger: node.clone(),
            store: node.clone(),
            endpoints: replicas.iter().map(|replica| Arc::new(replica.clone()) as _).collect(),
            cpu: node.clone(),
            decoders: Arc::new(|decoders, version| Ok(segment::Decoder::of(decoders, version)?)),
            sizes: SIZES,
            workers: 1,
            watch_checkpoints,
        });
        let own = [node.clone().mirror().boxed(), node.clone().beat().boxed(), accounts.run().boxed()];
        ingest.tasks().into_iter().chain(own).for_each(|task| node.spawn(task));
        node
    }

    fn spawn(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let node = self.clone();
        let pausable = std::future::poll_fn(move |context| {
            if let Some(waiting) = &mut *node.paused.lock() {
                waiting.push(context.waker().clone());
                return Poll::Pending;
            }
            task.poll_unpin(context)
        });
        self.tasks.lock().push(tokio::spawn(pausable));
    }

    pub fn kill(&self) {
        self.tasks.lock().drain(..).for_each(|task| task.abort());
    }

    pub fn is_dead(&self) -> bool {
        self.tasks.lock().is_empty()
    }

    /// A task ends only by a panic.
    pub fn is_sound(&self) -> bool {
        !self.tasks.lock().iter().any(JoinHandle::is_finished)
    }

    pub fn pause(&self) {
        self.paused.lock().get_or_insert_default();
    }

    pub fn resume(&self) {
        self.paused.lock().take().into_iter().flatten().for_each(Waker::wake);
    }

    /// Parts it from the other nodes, though not from the source.
    pub fn cut_off_until(&self, until: Instant) {
        *self.cut_off_until.lock() = until;
    }

    fn loses_message(&self) -> bool {
        Instant::now() < *self.cut_off_until.lock() || self.world.loses_message()
    }

    fn catch_up(&self) -> View {
        *self.view.lock() = self.world.state();
        self.view_changed.notify_waiters();
        self.view()
    }

    async fn mirror(self: Arc<Self>) {
        loop {
            let changed = self.world.changed.notified();
            if self.view().revision == self.world.state().revision {
                changed.await;
            }
            self.world.dice.delay(1..60).await;
            if !self.loses_message() {
                self.catch_up();
            }
        }
    }

    async fn beat(self: Arc<Self>) {
        loop {
            if !self.loses_message() {
                let heartbeat = self.vitals.heartbeat(self.view().revision);
                self.world.detector.lock().hear(heartbeat, self.world.started.elapsed());
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}

#[async_trait]
impl Ledger for Node {
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError> {
        let (world, request) = (self.world.clone(), self.world.request(command));
        for _ in 0..2 {
            world.dice.delay(1..15).await;
            let result = (!self.loses_message()).then(|| world.apply(request.clone()));
            world.dice.delay(1..15).await;
            if let Some(result) = result.filter(|_| !self.loses_message()) {
                self.catch_up();
                return Ok(result?);
            }
            world.dice.delay(100..500).await;
        }
        // It may yet arrive, long after its sender has moved on or died.
        if world.dice.percent(50) {
            tokio::spawn(async move {
                world.dice.delay(1..4000).await;
                world.apply(request)
            });
        }
        Err(LedgerError::Unavailable("no answer".into()))
    }

    fn view(&self) -> View {
        self.view.lock().clone()
    }

    async fn confirmed_view(&self) -> Result<View, LedgerError> {
        if self.loses_message() { Err(LedgerError::Unavailable("no answer".into())) } else { Ok(self.catch_up()) }
    }

    async fn view_after(&self, seen: Revision) -> View {
        loop {
            let changed = self.view_changed.notified();
            if self.view().revision > seen {
                return self.view();
            }
            changed.await;
        }
    }

    fn vitals(&self) -> &Vitals {
        &self.vitals
    }
}

#[async_trait]
impl Store for Node {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
        let sickness = self.sickness.lock().clone();
        if let Some((sickness, lease)) = sickness.zip(self.view().leases.get(files[0].0.epoch).cloned()) {
            sickness.strike(&lease.task).await?;
        }
        let view = self.view();
        let mut nodes: Vec<_> = view.nodes.iter().filter(|node| node.takes_writes()).collect();
        nodes.sort_by_key(|node| node.info.name != *self.vitals.node());
        self.world.dice.delay(1..50).await;
        if self.loses_message() {
            return Err(StoreError::TooFewStores("no answer".into()));
        }
        let put = |(id, bytes): (CopyName, Bytes)| {
            let receipt = |node: &&ledger::Node| ledger::FileCopy {
                node: node.info.name.clone(),
                incarnation: node.incarnation,
                name: id,
            };
            let copies = nodes.iter().take(COPIES).map(receipt).collect();
            let file = File {
                id,
                hash: self.world.hash_of(&bytes),
                bytes: bytes.len() as u64,
                copies,
                archived: None,
                is_original: false,
                is_lone: false,
            };
            assert!(self.world.files.lock().insert(id, bytes).is_none(), "the name {id} is used twice");
            file
        };
        Ok(files.into_iter().map(put).collect())
    }

    async fn put_interim(&self, files: Vec<(CopyName, Bytes)>) -> Result<Vec<File>, StoreError> {
        let lone = |file: File| File { is_lone: true, copies: file.copies.iter().take(1).cloned().collect(), ..file };
        Ok(self.put(files, Priority::Bulk).await?.into_iter().map(lone).collect())
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.world.dice.delay(0..3).await;
        let is_reached = file.copy_on(self.vitals.node()).is_some() || !self.loses_message();
        let bytes = self.world.files.lock().get(&file.id).filter(|_| is_reached).cloned();
        let bytes = bytes.ok_or(StoreError::Unreadable { file: file.id, cause: "no copy answers".into() })?;
        Ok(bytes.slice(range.start as usize..range.end as usize))
    }
}

impl Cpu for Node {
    fn drive(&self, _: Class, job: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        job
    }

    fn compute(&self, class: Class, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let millis = if class == Class::Backfill { self.world.sealing.lock().clone() } else { 0..10 };
        sleep(self.world.dice.millis(millis)).map(|()| job()).boxed()
    }
}
