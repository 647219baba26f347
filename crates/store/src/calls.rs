//! What stores ask of one another. A failure is a text: the caller's next move is always to try another store.

use crate::disk::{Batch, Stored};
use crate::load::Load;
use crate::node::{ClusterStore, Local};
use crate::{Priority, last_copies, scrub};
use bytes::Bytes;
use ledger::Incarnation;
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// Bulk uploads taken at once. Each holds 4 MiB, and the rest wait in their senders' memory.
const BULK_UPLOADS: usize = 16;

/// The most that one [`Read`] may ask for.
pub(crate) const READ_BYTES: u64 = 1 << 20;

/// The copies' bytes follow, one after another. The reply is the receipt for all of them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Write<const IS_BULK: bool>(pub Vec<Stored>);

impl<const IS_BULK: bool> Call for Write<IS_BULK> {
    const NAME: &'static str = if IS_BULK { "store.write" } else { "store.write_tip" };
    type Reply = Result<Incarnation, String>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub copy: Stored,
    pub range: Range<u64>,
}

impl Call for Read {
    const NAME: &'static str = "store.read";
    type Reply = Result<Bytes, String>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AskLoad;

impl Call for AskLoad {
    const NAME: &'static str = "store.load";
    type Reply = Result<Load, String>;
}

/// Asks when so many bytes of copies that can wait may be sent. The reply is how long from now, or `None` for not soon.
///
/// It comes before the upload, since even one that is refused takes its bytes over the link.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskTurn(pub u64);

impl Call for AskTurn {
    const NAME: &'static str = "store.turn";
    type Reply = Option<Duration>;
}

/// Asks for a test write. The reply is whether it was synced in good time.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe;

impl Call for Probe {
    const NAME: &'static str = "store.probe";
    type Reply = bool;
}

pub(crate) fn add_routes(store: &Arc<ClusterStore>, routes: &mut Routes) {
    let (own, admission) = (store.clone(), Arc::new(Semaphore::new(BULK_UPLOADS)));
    routes.on(store.threads(Priority::Bulk), |routes| {
        routes.handle_upload(move |Write::<true>(copies), upload| {
            let (node, admission) = (own.node.clone(), admission.clone());
            async move {
                let intake = node.meter.begin(upload.bytes_left());
                let _place = admission.acquire().await;
                node.check_room(&copies).await?;
                node.write_here(copies, Priority::Bulk, |batch| batch.receive(upload, Some(intake))).await
            }
        });
        let node = store.node.clone();
        routes.handle(move |AskLoad| {
            let node = node.clone();
            async move { node.load().await }
        });
        let node = store.node.clone();
        routes.handle(move |AskTurn(bytes)| std::future::ready(node.meter.book(bytes)));
    });
    routes.on(store.threads(Priority::Tip), |routes| {
        let node = store.node.clone();
        routes.handle_upload(move |Write::<false>(copies), upload| {
            let node = node.clone();
            async move { node.write_here(copies, Priority::Tip, |batch| batch.receive(upload, None)).await }
        });
        let node = store.node.clone();
        routes.handle(move |Probe| {
            let node = node.clone();
            async move { node.probe_here().await }
        });
    });
    let node = store.node.clone();
    routes.handle(move |Read { copy, range }| {
        let node = node.clone();
        async move {
            if range.start > range.end || range.end > copy.bytes || range.end - range.start > READ_BYTES {
                return Err(format!("{range:?} is too much to ask of {}", copy.name));
            }
            node.read_here(copy, range).await
        }
    });
    let node = store.node.clone();
    routes.handle_stream(move |call| last_copies::verify_here(node.clone(), call));
    let node = store.node.clone();
    routes.handle_stream(move |call| scrub::check_here(node.clone(), call));
}

impl Local {
    /// Stores copies with the bytes that `write` gives them, and returns the receipt.
    pub async fn write_here<F: Future<Output = io::Result<()>>>(
        &self,
        copies: Vec<Stored>,
        priority: Priority,
        write: impl FnOnce(Batch) -> F,
    ) -> Result<Incarnation, String> {
        if !self.config.keeps_files {
            return Err("it is not a store".into());
        }
        let batch = self.disk().await?.batch(copies, priority);
        let incarnation = self.ledger.vitals().incarnation();
        write(batch).await.map(|()| incarnation).map_err(|error| error.to_string())
    }

    pub async fn load(&self) -> Result<Load, String> {
        let health = &self.disk().await?.health;
        Ok(self.meter.load(health.held_bytes(), health.capacity_bytes()))
    }

    pub async fn read_here(&self, copy: Stored, range: Range<u64>) -> Result<Bytes, String> {
        self.disk().await?.read(copy, range).await.map_err(|error| error.to_string())
    }
}
