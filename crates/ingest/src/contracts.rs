//! Chooses the contracts that get IDs in the ledger's dictionary, from those that sealing had to write in full.
//!
//! Nothing waits for it. Workers propose contracts as they meet them, the ledger drops those that it has, and a sealer
//! takes up the longer dictionary at its next page.

use crate::Ingest;
use corvid::{Address, PREFETCH_DISTANCE};
use ledger::{Command, Contracts, Ledger, NodeName, State};
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::sleep;

/// The pages on which one node must have met a contract. An entry costs every node memory for good, and most of a real
/// chain's contracts emit once. When little room is left, it goes to busier ones.
const PAGES_NEEDED: u16 = 2;
const PAGES_NEEDED_WHEN_FULL: u16 = COUNT_BITS;
const LITTLE_ROOM: u32 = 1 << 15;

const COUNTERS: usize = 1 << 20;
const COUNT_BITS: u16 = 0xf;

/// The contracts in one request, which is then small enough not to delay the tip's commits.
const MOST_PER_REQUEST: usize = 8192;
const MOST_WAITING: usize = 8 * MOST_PER_REQUEST;

/// Workers make their requests in turns, which last this long for each node, since the ledger's members send a request on
/// to every node. In a cluster of any size they then send at most 55 MB a second in all, and few contracts twice.
const TURN_PER_NODE: Duration = Duration::from_millis(3);

/// The least pause after a request that was not full. Every request wakes every node, and the voters sync it.
const PAUSE_AFTER_FEW: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Candidates {
    sketch: Mutex<Sketch>,
    found: Notify,
}

/// Counts pages by contract in fixed memory. Contracts that share a counter wear each other down, as in a majority vote.
/// That also forgets the past, and an error only gives an ID a little sooner or later.
#[derive(Default)]
struct Sketch {
    /// Each has a count under 12 bits of its contract's hash.
    counters: Vec<u16>,
    /// A contract is here once for each time that its count was reached.
    chosen: Vec<Address>,
}

impl Candidates {
    /// `unlisted` has a contract once for each page that has it in full. Pure CPU.
    pub fn note(&self, view: &State, unlisted: &[Address]) {
        if unlisted.is_empty() {
            return;
        }
        let needed = if view.room_for_contracts() < LITTLE_ROOM { PAGES_NEEDED_WHEN_FULL } else { PAGES_NEEDED };
        let Sketch { counters, chosen } = &mut *self.sketch.lock();
        counters.resize(COUNTERS, 0);
        let hashes = Vec::from_iter(unlisted.iter().map(|&contract| segment::Key::Address(contract).fingerprint()));
        let place = |hash: u64| (hash >> 32) as usize % COUNTERS;
        for (nth, (&contract, &hash)) in unlisted.iter().zip(&hashes).enumerate() {
            hashes.get(nth + PREFETCH_DISTANCE).inspect(|&&later| corvid::prefetch(&counters[place(later)]));
            let (counter, tag) = (&mut counters[place(hash)], (hash >> 48) as u16 & !COUNT_BITS);
            match *counter & COUNT_BITS {
                _ if *counter & !COUNT_BITS == tag => *counter += 1,
                0 | 1 => *counter = tag | 1,
                _ => {
                    *counter -= 1;
                    continue;
                }
            }
            if *counter & COUNT_BITS >= needed {
                *counter = tag;
                chosen.extend((chosen.len() < MOST_WAITING).then_some(contract));
            }
        }
        if !chosen.is_empty() {
            self.found.notify_one();
        }
    }

    /// It never returns.
    async fn propose(&self, ledger: &dyn Ledger) {
        loop {
            self.found.notified().await;
            let [before, mut pause] = waits(&ledger.view(), ledger.vitals().node());
            sleep(before).await;
            let contracts = self.take(&ledger.view());
            if contracts.len() < MOST_PER_REQUEST {
                pause = pause.max(PAUSE_AFTER_FEW);
            }
            if !contracts.is_empty() {
                // If this is lost, they are met again.
                ledger.submit(Command::AddContracts(contracts)).await.ok();
            }
            sleep(pause).await;
        }
    }

    /// The busiest go first, since low IDs take fewer bytes. Those that do not fit will be met again if they matter.
    fn take(&self, view: &State) -> Vec<Address> {
        let mut chosen = std::mem::take(&mut self.sketch.lock().chosen);
        let mut ids = Vec::new();
        view.contracts.ids_of(&chosen, &mut ids);
        let mut ids = ids.into_iter();
        chosen.retain(|_| ids.next() == Some(Contracts::UNLISTED));
        chosen.sort_by_cached_key(|&contract| segment::Key::Address(contract).fingerprint());
        let mut distinct = Vec::from_iter(chosen.chunk_by(|a, b| a == b));
        distinct.sort_by_key(|repeats| Reverse(repeats.len()));
        let most = MOST_PER_REQUEST.min(view.room_for_contracts() as usize);
        distinct.into_iter().take(most).map(|repeats| repeats[0]).collect()
    }
}

/// How long a worker waits before its request, and after it. All meet the same new contracts at the same moment.
///
/// Those that are listed as down keep their turns, since an overloaded leader lists nodes so that are hard at work.
fn waits(view: &State, worker: &NodeName) -> [Duration; 2] {
    let workers = view.nodes.iter().filter(|node| node.info.roles.worker).map(|node| &node.info.name);
    let (turn, order) = (TURN_PER_NODE * view.nodes.iter().count() as u32, jobs::in_order(workers, 0));
    let place = order.iter().take_while(|&&other| other != worker).count();
    [place, order.len() - place].map(|turns| turn * turns as u32)
}

pub(crate) async fn run(ingest: Arc<Ingest>) {
    ingest.candidates.propose(&*ingest.ledger).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Health, LocalLedger, NodeInfo, Roles};

    fn contract(nth: u32) -> Address {
        Address::left_padding_from(&nth.to_be_bytes())
    }

    fn chosen(view: &State, pages: &[(u32, usize)]) -> Vec<Address> {
        let candidates = Candidates::default();
        pages.iter().for_each(|&(nth, count)| candidates.note(view, &vec![contract(nth); count]));
        candidates.take(view)
    }

    #[test]
    fn contracts_that_recur_are_chosen_busiest_first_and_the_last_room_is_kept_for_busy_ones() {
        let (mut view, pages) = (State::default(), [(1, 1), (2, 2), (3, 40), (4, 6), (5, 90)]);
        view.contracts.extend([contract(5)]);
        assert_eq!(chosen(&view, &pages), [3, 4, 2].map(contract));
        view.contracts.extend((100..view.room_for_contracts()).map(contract));
        assert_eq!(chosen(&view, &pages), [contract(3)]);
    }

    fn node(nth: u32) -> NodeInfo {
        NodeInfo { name: format!("n{nth}").as_str().into(), address: String::new(), zone: None, roles: Roles::ALL }
    }

    /// An overloaded leader lists nodes as down that are hard at work.
    #[tokio::test(start_paused = true)]
    async fn hundreds_of_workers_propose_one_at_a_time_even_if_they_are_listed_as_down() {
        for down in [0, 136, 189] {
            let first = LocalLedger::new(node(0));
            let workers = Vec::from_iter((0..189).map(|nth| (first.join(node(nth)), Candidates::default())));
            for vitals in workers[..down].iter().map(|(ledger, _)| ledger.vitals()) {
                let (node, incarnation) = (vitals.node().clone(), vitals.incarnation());
                first.apply(Command::SetHealth { node, incarnation, health: Health::DOWN }).unwrap();
            }
            let proposing = workers.iter().map(|(ledger, candidates)| candidates.propose(&**ledger));
            let (mut proposing, mut new) = (futures::future::join_all(proposing), (0..).map(contract));
            for _ in 0..120 {
                for (_, candidates) in &workers {
                    candidates.sketch.lock().chosen.extend(new.next());
                    candidates.found.notify_one();
                }
                let before = first.view().revision.0;
                tokio::time::timeout(Duration::from_secs(1), &mut proposing).await.unwrap_err();
                let requests = first.view().revision.0 - before;
                assert!((1..=2).contains(&requests), "{requests} requests in a second, with {down} nodes down");
            }
        }
    }

    #[tokio::test]
    async fn a_large_clusters_workers_make_their_requests_one_after_another() {
        let ledger = LocalLedger::new(node(0));
        (1..70).for_each(|nth| drop(ledger.join(node(nth))));
        let view = ledger.view();
        let mut all = Vec::from_iter(view.workers().map(|worker| waits(&view, worker)));
        all.sort_unstable();
        let turn = Duration::from_millis(210);
        assert_eq!(all, Vec::from_iter((0..70).map(|place| [turn * place, turn * (70 - place)])));
    }
}
