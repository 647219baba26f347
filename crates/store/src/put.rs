//! Writing new files to enough stores. One that stalls is not waited for: another is tried beside it.
//! If there is no other, the writer complains of it, so that the ledger may ask for fewer copies.

use crate::calls::Write;
use crate::chunks::Sums;
use crate::disk::{Batch, Stored};
use crate::node::Local;
use crate::owners::Owners;
use crate::pace::{Paces, Terms};
use crate::placement::{names, write_order, zone_mates};
use crate::{Priority, StoreError};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use jobs::rendezvous_hash;
use ledger::{CopyName, File, FileCopy, Incarnation, Node, NodeName, Nodes};
use net::Transfer;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

/// Writes that one put may have under way. When every store is slow, more would only make it worse.
const MOST_RUNNING: usize = 6;

/// How long to wait, with no store left to try, for the ledger to list a dead one as down and ask for fewer copies.
const LEDGER_PATIENCE: Duration = Duration::from_secs(5);

/// How much longer than a stall a store may hold a write up before the writer complains. A dead one is listed as down first.
const GRACE: Duration = Duration::from_millis(2200);

/// The wait before a store that failed is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The silence after which a store counts as stalled in a bulk write.
pub(crate) const BULK_PATIENCE: Duration = Duration::from_millis(1500);

const LARGE_BYTES: u64 = 1 << 20;

pub(crate) type Receipts = Vec<(Node, Incarnation)>;

/// Which of the [`Store`](crate::Store)'s ways to put files it is.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Placement {
    Near,
    Keyed(u64),
    Interim,
    /// What [`Placement::Interim`] becomes if it [may](Local::may_be_lone).
    Lone,
}

/// Files and their bytes, on the way to stores.
pub(crate) struct Parcel {
    pub copies: Vec<Stored>,
    pub priority: Priority,
    pub bytes: Vec<Bytes>,
    slack: Duration,
}

impl Parcel {
    pub fn empty(priority: Priority, slack: Duration) -> Self {
        Self { copies: Vec::new(), priority, bytes: Vec::new(), slack }
    }

    pub fn size(&self) -> u64 {
        self.copies.iter().map(|copy| copy.bytes).sum()
    }

    /// The silence after which a store counts as stalled.
    fn patience(&self) -> Duration {
        let usual = match self.priority {
            Priority::Tip => net::PULSE_INTERVAL * 4,
            Priority::Bulk => BULK_PATIENCE,
        };
        usual + self.slack
    }

    /// How often stalls and changes in the ledger are looked for.
    fn tick(&self) -> Duration {
        (self.patience() - self.slack) / 8
    }

    pub fn terms(&self) -> Terms {
        Terms { bytes: self.size(), priority: self.priority, slack: self.slack }
    }

    /// Whether it is worth the calls that it takes to choose its stores, and shows the pace of a link.
    fn is_large(&self) -> bool {
        self.priority == Priority::Bulk && self.size() >= LARGE_BYTES
    }

    /// The time without progress after which the write fails.
    fn limit(&self) -> Duration {
        Duration::from_secs(10) + self.terms().allowance() * 4
    }
}

struct Attempt {
    store: Node,
    since: Instant,
    /// This node's own disk has no pulse.
    is_here: bool,
    transfer: Arc<Transfer>,
    outcome: Option<Result<Incarnation, String>>,
}

impl Attempt {
    fn new(store: Node, here: &NodeName, outcome: Option<Result<Incarnation, String>>) -> Self {
        Self { is_here: store.info.name == *here, store, since: Instant::now(), transfer: Arc::default(), outcome }
    }

    fn silence(&self) -> Duration {
        if self.is_here { Duration::ZERO } else { self.transfer.pulse.silence() }
    }

    fn receipt(&self, nodes: &Nodes) -> Option<Incarnation> {
        let current = nodes.get(&self.store.info.name)?.incarnation;
        // A store may know of its new incarnation before this node does.
        self.outcome.clone()?.ok().filter(|incarnation| *incarnation >= current)
    }

    fn is_running(&self) -> bool {
        self.outcome.is_none()
    }

    fn is_promising(&self, parcel: &Parcel, paces: &Paces) -> bool {
        self.is_running()
            && self.silence() < parcel.patience()
            && !parcel.terms().is_lagging(self.since, &self.transfer.progress, paces)
    }

    /// Whether it is to blame for a write that is still short after `waited`, and had two receipts after `second`.
    ///
    /// A store that is at work is held only against the other two, since all may be slow.
    fn holds_up(&self, parcel: &Parcel, waited: Duration, second: Option<Duration>) -> bool {
        let most = parcel.patience() + GRACE;
        match &self.outcome {
            Some(outcome) => outcome.is_err() && waited > most,
            None if self.silence().min(waited) > most => true,
            None => second.is_some_and(|second| {
                self.since.elapsed().min(waited) > 2 * second + parcel.terms().allowance() + GRACE
            }),
        }
    }

    /// Whether its store has failed this write, in this attempt or another. Sending it the same bytes again is no progress.
    fn has_failed_at_all(&self, attempts: &[Self]) -> bool {
        attempts.iter().any(|it| it.store.info.name == self.store.info.name && matches!(it.outcome, Some(Err(_))))
    }

    /// Whether its store is not to be tried again now.
    fn bars_retry(&self) -> bool {
        !matches!(self.outcome, Some(Err(_))) || self.since.elapsed() < RETRY_AFTER
    }
}

impl Local {
    pub async fn put(
        &self,
        files: Vec<(CopyName, Bytes)>,
        priority: Priority,
        placement: Placement,
    ) -> Result<Vec<File>, StoreError> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let (parcel, sums) = pack(files, priority, self.config.slack);
        let lease = parcel.copies[0].name.epoch;
        let is_lone = placement == Placement::Interim && self.may_be_lone(lease, parcel.size());
        let placement = if is_lone { Placement::Lone } else { placement };
        let mut set = match placement {
            Placement::Lone => vec![self.name().clone()],
            Placement::Keyed(key) => names(Owners::among(&self.ledger.view().nodes).of(key)).cloned().collect(),
            _ if parcel.is_large() => self.choose_set(lease, parcel.size()).await,
            _ => self.usual_set(),
        };
        // If the archive stands in for some of the set, each store is left out equally often.
        if !matches!(placement, Placement::Keyed(_)) {
            set.sort_by_cached_key(|store| rendezvous_hash(lease.0, store));
        }
        let (mut receipts, archived) = self.write_everywhere(&parcel, &sums, &set, placement).await?;
        // The writer's copy is listed first even if its disk was slow for a moment, and so was tried last.
        receipts.sort_by_key(|(store, _)| store.info.name != *self.name());
        let file = |(nth, &Stored { name, hash, bytes, .. })| {
            let replica = |(store, incarnation): &(Node, Incarnation)| FileCopy {
                node: store.info.name.clone(),
                incarnation: *incarnation,
                name,
            };
            File {
                id: name,
                hash,
                bytes,
                copies: receipts.iter().map(replica).collect(),
                archived: archived.get::<usize>(nth).copied(),
                is_original: false,
                is_lone,
            }
        };
        Ok(parcel.copies.iter().enumerate().map(file).collect())
    }

    /// Sends to one store, and gives up if that falls silent.
    pub async fn send_while_heard(&self, address: &str, parcel: &Parcel) -> Result<Incarnation, String> {
        let transfer = Transfer::default();
        let silence = async {
            while let Some(left) = parcel.patience().checked_sub(transfer.pulse.silence()) {
                tokio::time::sleep(left).await;
            }
        };
        tokio::select! {
            biased;
            receipt = self.send(address, parcel, &transfer) => receipt,
            () = silence => Err("it fell silent".into()),
        }
    }

    async fn send(&self, address: &str, parcel: &Parcel, transfer: &Transfer) -> Result<Incarnation, String> {
        let (copies, bytes, limit) = (parcel.copies.clone(), &parcel.bytes, parcel.limit());
        let reply = match parcel.priority {
            Priority::Tip => self.peers.transfer(address, &Write::<false>(copies), bytes, transfer, limit).await,
            Priority::Bulk => self.peers.transfer(address, &Write::<true>(copies), bytes, transfer, limit).await,
        };
        reply.map_err(|error| error.to_string())?
    }

    /// Adds to `receipts` until they are as many as a commit needs, or `most`.
    pub async fn replicate(
        &self,
        parcel: &Parcel,
        sums: &[Sums],
        set: &[NodeName],
        most: usize,
        receipts: Receipts,
    ) -> Result<Receipts, StoreError> {
        let started = Instant::now();
        let mut last_news = started;
        // This leaves out the time in which the writer itself stood still.
        let (mut waited, mut looked, mut second) = (Duration::ZERO, started, None);
        let done = |(store, incarnation)| Attempt::new(store, self.name(), Some(Ok(incarnation)));
        let mut attempts = Vec::from_iter(receipts.into_iter().map(done));
        let mut running = FuturesUnordered::new();
        loop {
            let nodes = self.ledger.view().nodes.clone();
            let receipts: Vec<_> =
                attempts.iter().filter_map(|attempt| Some((attempt.store.clone(), attempt.receipt(&nodes)?))).collect();
            if are_enough(&Vec::from_iter(receipts.iter().map(|(store, _)| store)), &nodes, most) {
                let stalled = attempts
                    .iter()
                    .filter(|attempt| attempt.is_running() && !attempt.is_promising(parcel, &self.paces));
                stalled.for_each(|attempt| self.suspect(&attempt.store.info.name));
                return Ok(receipts);
            }
            while running.len() < MOST_RUNNING
                && let Some(store) = self.next_store(set, &nodes, &attempts, parcel, most)
            {
                let (nth, attempt) = (attempts.len(), Attempt::new(store.clone(), self.name(), None));
                let address = (!attempt.is_here).then(|| store.info.callee());
                let write = self.write_to(address, attempt.transfer.clone(), parcel, sums);
                running.push(write.map(move |outcome| (nth, outcome)));
                attempts.push(attempt);
            }
            waited += std::mem::replace(&mut looked, Instant::now()).elapsed().min(parcel.patience());
            second = second.or((receipts.len() >= 2).then_some(waited));
            if !are_enough(&counted(&attempts, &nodes, parcel, &self.paces), &nodes, most) {
                let has_receipt = |store: &NodeName| receipts.iter().any(|(other, _)| other.info.name == *store);
                let late = attempts.iter().filter(|attempt| attempt.holds_up(parcel, waited, second));
                let late = late.map(|attempt| &attempt.store.info.name).filter(|store| !has_receipt(store));
                late.for_each(|store| self.complain_of(store));
            }
            let is_stuck = running.is_empty() && last_news.elapsed() > LEDGER_PATIENCE;
            let transfers = attempts.iter().filter(|it| !it.has_failed_at_all(&attempts)).map(|it| &it.transfer);
            let moved = transfers.fold(started, |moved, transfer| transfer.progress.last_since(moved));
            if is_stuck || moved.elapsed() > parcel.limit() {
                return Err(shortfall(&attempts, receipts.len(), nodes.copies_required().min(most)));
            }
            if running.is_empty() {
                tokio::time::sleep(parcel.tick()).await;
            } else if let Ok(Some((nth, outcome))) = timeout(parcel.tick(), running.next()).await {
                let store = &attempts[nth].store.info.name;
                if outcome.is_err() {
                    self.suspect(store);
                }
                if attempts[..nth].iter().all(|earlier| earlier.store.info.name != *store) {
                    last_news = Instant::now();
                }
                attempts[nth].outcome = Some(outcome);
            }
        }
    }

    /// The store to try next, if those that have answered or are likely to are too few.
    fn next_store<'a>(
        &self,
        set: &[NodeName],
        nodes: &'a Nodes,
        attempts: &[Attempt],
        parcel: &Parcel,
        most: usize,
    ) -> Option<&'a Node> {
        let counted = counted(attempts, nodes, parcel, &self.paces);
        if are_enough(&counted, nodes, most) {
            return None;
        }
        // The last place is kept for another zone, however suspect its stores are.
        let is_last = most > 1 && counted.len() + 1 >= nodes.copies_required().min(most);
        let helps = |store: &&Node| !is_last || nodes.are_apart_enough(names(&counted).chain([&store.info.name]));
        let is_free = |store: &&Node| {
            !attempts.iter().any(|attempt| attempt.store.info.name == store.info.name && attempt.bars_retry())
        };
        let stores = write_order(set, self.name(), nodes).into_iter().filter(is_free).filter(helps);
        let too_full = self.too_full_to_keep(parcel.copies[0].name.epoch, parcel.size());
        stores.min_by_key(|store| {
            let name = &store.info.name;
            (self.is_suspect(name), too_full.contains(name), zone_mates(store, counted.iter().copied()))
        })
    }

    /// Without an address, it writes to this node's own disk.
    async fn write_to(
        &self,
        address: Option<String>,
        transfer: Arc<Transfer>,
        parcel: &Parcel,
        sums: &[Sums],
    ) -> Result<Incarnation, String> {
        if let Some(address) = address {
            let (began, receipt) = (Instant::now(), self.send(&address, parcel, &transfer).await?);
            if parcel.is_large() {
                self.paces.note(parcel.size(), began.elapsed());
            }
            return Ok(receipt);
        }
        let store = |batch: Batch| batch.store(parcel.bytes.clone(), sums.to_vec(), transfer.progress.clone());
        self.write_here(parcel.copies.clone(), parcel.priority, store).await
    }
}

/// Whether the ledger would list a file with copies on these stores, if it wants `most`.
fn are_enough(stores: &[&Node], nodes: &Nodes, most: usize) -> bool {
    stores.len() >= nodes.copies_required().min(most) && (most == 1 || nodes.are_apart_enough(names(stores)))
}

/// The stores that have answered or are likely to.
fn counted<'a>(attempts: &'a [Attempt], nodes: &Nodes, parcel: &Parcel, paces: &Paces) -> Vec<&'a Node> {
    let counts = |attempt: &&Attempt| attempt.receipt(nodes).is_some() || attempt.is_promising(parcel, paces);
    attempts.iter().filter(counts).map(|attempt| &attempt.store).collect()
}

fn pack(files: Vec<(CopyName, Bytes)>, priority: Priority, slack: Duration) -> (Parcel, Vec<Sums>) {
    let sums: Vec<Sums> = files.iter().map(|(_, bytes)| Sums::of(bytes)).collect();
    let copy = |((name, bytes), sums): (&(CopyName, Bytes), &Sums)| Stored {
        file: *name,
        name: *name,
        hash: sums.file_hash(),
        bytes: bytes.len() as u64,
    };
    let copies = files.iter().zip(&sums).map(copy).collect();
    (Parcel { copies, priority, bytes: files.into_iter().map(|(_, bytes)| bytes).collect(), slack }, sums)
}

fn shortfall(attempts: &[Attempt], receipts: usize, required: usize) -> StoreError {
    let mut causes = std::collections::BTreeMap::new();
    for attempt in attempts {
        let cause = attempt.outcome.as_ref().map_or(Some("no answer"), |outcome| outcome.as_ref().err().map(|e| &**e));
        if let Some(cause) = cause {
            causes.entry(&attempt.store.info.name).or_insert(cause);
        }
    }
    let causes: String = causes.iter().map(|(store, cause)| format!("; {store}: {cause}")).collect();
    let lack = if receipts < required { format!("of the {required} needed") } else { "in one zone".into() };
    StoreError::TooFewStores(format!("{receipts} {lack}{causes}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Ledger, LocalLedger, NodeInfo, Roles};

    #[tokio::test(start_paused = true)]
    async fn a_slow_disk_is_blamed_only_if_two_others_were_much_quicker() {
        let info = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
        let store = LocalLedger::new(info).view().nodes.iter().next().unwrap().clone();
        let attempt = Attempt::new(store, &"a".into(), None);
        let parcel = Parcel::empty(Priority::Tip, Duration::ZERO);
        let [quick, slow, waited] = [10, 2000, 4000].map(Duration::from_millis);
        tokio::time::advance(waited).await;
        assert!(attempt.holds_up(&parcel, waited, Some(quick)));
        assert!(!attempt.holds_up(&parcel, waited, Some(slow)) && !attempt.holds_up(&parcel, waited, None));
        assert!(!attempt.holds_up(&parcel, parcel.patience(), Some(quick)), "the writer was the one that stood still");
    }
}
