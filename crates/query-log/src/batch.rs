//! Saves the marks of all nodes in one object, since a bucket charges for each write.
//!
//! The first running node gathers them. It has a *slot* as often as each stream is to be marked, and tells a writer that comes
//! sooner when to come back. So no mark is older than if its writer had saved it.

use crate::links::{Links, running};
use crate::stream::{MARKS, Mark, StreamId};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

/// How a batch's name begins, in the folder of marks.
pub(crate) const PREFIX: &str = "batch-";

/// A stream is marked again after this time for each node.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(250);

/// A slot is open for so long before and after its time.
const MARGIN: Duration = Duration::from_millis(25);

pub(crate) type Batch = Vec<(StreamId, Mark)>;

/// Asks a node to save marks in its next batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct Gather {
    pub marks: Batch,
    /// It was told to come back now. If it has missed the slot, it does not wait for another.
    pub has_waited: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Gathered {
    Saved,
    ComeBackIn(Duration),
    Failed,
}

impl net::Call for Gather {
    const NAME: &'static str = "query-log/gather";
    type Reply = Gathered;
}

#[derive(Clone, Default)]
pub(crate) struct Gatherer(Arc<Mutex<Slots>>);

#[derive(Default)]
struct Slots {
    next: Option<Instant>,
    /// With whether it gets saved.
    open: Option<(Batch, Shared<BoxFuture<'static, bool>>)>,
}

impl Gatherer {
    pub async fn gather(self, links: Arc<Links>, Gather { marks, has_waited }: Gather) -> Gathered {
        let is_saved = {
            let (slots, now) = (&mut *self.0.lock(), Instant::now());
            let slot = slots.next.unwrap_or(now).max(now);
            let is_early = slot > now + MARGIN;
            if slots.open.is_none() && is_early && !has_waited {
                return Gathered::ComeBackIn(slot - now);
            }
            if !is_early {
                slots.next = Some(slot + MARGIN + interval(&links));
            }
            let (batch, is_saved) = slots.open.get_or_insert_with(|| {
                let saving = tokio::spawn(self.clone().save_at(if is_early { now } else { slot } + MARGIN, links));
                (Batch::new(), saving.map(|is_saved| is_saved.unwrap_or(false)).boxed().shared())
            });
            batch.extend(marks);
            is_saved.clone()
        };
        if is_saved.await { Gathered::Saved } else { Gathered::Failed }
    }

    async fn save_at(self, time: Instant, links: Arc<Links>) -> bool {
        sleep_until(time).await;
        let (batch, _) = self.0.lock().open.take().expect("only this closes it");
        let name = format!("{MARKS}/{PREFIX}{:032x}", rand::random::<u128>());
        links.archive.put(&name, serde_json::to_vec(&batch).expect("it is plain data").into()).await.is_ok()
    }
}

pub(crate) fn interval(links: &Links) -> Duration {
    INTERVAL_PER_NODE * running(&links.ledger.view()).count().max(2) as u32
}
