//! Moving copies from stores that use a larger share of their disks to those that use a smaller one.

use super::plan::{Planner, Round, Step};
use crate::placement::{holders, lot, zone_mates};
use ledger::{COPIES, File, Node, NodeName, State};
use std::time::{Duration, Instant};

/// A store is out of balance when it differs from its fair load by this share of it, and by at least this much.
const IMBALANCE: f64 = 0.2;
const IMBALANCE_BYTES: f64 = (1 << 20) as f64;

/// A round is short, since a repair waits for its end.
const ROUND_BYTES: u64 = 128 << 20;

/// The rest after a pass over this node's files that moved none.
const BALANCE_REST: Duration = Duration::from_secs(30);

/// What this node owes a light store.
struct Debt<'a> {
    store: &'a Node,
    bytes: f64,
    /// This node's excess and that store's lack together. Moving as much would only swap their parts.
    gap_bytes: f64,
}

impl Planner {
    pub(super) fn balance(&mut self, state: &State, now: Instant) -> Vec<Step> {
        if self.balance_rested.is_some_and(|rested| now < rested) {
            return Vec::new();
        }
        self.draws += 1;
        let debts = self.debts();
        if debts.is_empty() {
            return Vec::new();
        }
        let steps = self.pay(state, debts);
        self.balance_rested = steps.is_empty().then_some(now + BALANCE_REST);
        steps
    }

    /// This node's excess, shared out by what each light store lacks. So all that the heavy stores send at once adds
    /// up to no more than a light one lacks.
    fn debts(&self) -> Vec<Debt<'_>> {
        let capacity = |store: &NodeName| self.capacities.get(store).map(|&bytes| bytes as f64);
        let Some(own_capacity) = capacity(&self.node) else { return Vec::new() };
        let writable = self.nodes.iter().filter(|node| node.takes_writes());
        let stores: Vec<(&Node, f64)> = writable.filter_map(|node| Some((node, capacity(&node.info.name)?))).collect();
        let load = |store: &Node| self.bytes_on(&store.info.name) as f64;
        let total_capacity: f64 = stores.iter().map(|(_, capacity)| capacity).sum();
        let share = stores.iter().map(|(store, _)| load(store)).sum::<f64>() / total_capacity;
        let own_fair = share * own_capacity;
        let excess = self.bytes_on(&self.node) as f64 - own_fair;
        let lack = |(store, capacity): (&Node, f64)| (share * capacity - load(store)).max(0.0);
        let all_lack: f64 = stores.iter().copied().map(lack).sum();
        let is_off = |bytes: f64, fair: f64| bytes > IMBALANCE_BYTES.max(fair * IMBALANCE);
        let debt = |(store, capacity)| {
            let lack = lack((store, capacity));
            let is_owed = excess.min(lack) > 0.0 && (is_off(excess, own_fair) || is_off(lack, share * capacity));
            is_owed.then(|| Debt { store, bytes: excess * lack / all_lack, gap_bytes: excess + lack })
        };
        stores.into_iter().filter_map(debt).collect()
    }

    fn pay(&self, state: &State, mut debts: Vec<Debt<'_>>) -> Vec<Step> {
        // In a large cluster each node owes less than a lease's files, and moves them with that probability.
        let rounding = lot(self.draws, &self.node) as f64 / u64::MAX as f64;
        let files: Vec<&File> = self.own_files.iter().filter_map(|&id| state.files.get(id)).collect();
        // The files of a live lease are the tip's, which are soon replaced.
        let leases = files.chunk_by(|a, b| a.id.epoch == b.id.epoch);
        let mut leases: Vec<&[&File]> = leases.filter(|files| state.leases.get(files[0].id.epoch).is_none()).collect();
        // Holders that are all heavy would otherwise all move the same files.
        leases.sort_by_cached_key(|files| (!self.looks_after(files[0]), self.company(files[0])));
        let (mut steps, mut round) = (Vec::new(), Round::of(ROUND_BYTES));
        let mut owed: f64 = debts.iter().map(|debt| debt.bytes).sum();
        for files in leases {
            if owed <= 0.0 {
                break;
            }
            let (bytes, company) = (files.iter().map(|file| file.bytes as f64).sum::<f64>(), self.company(files[0]));
            let takes = |debt: &&mut Debt| {
                !self.is_shunned(debt.store)
                    && bytes < debt.gap_bytes
                    && bytes * rounding < debt.bytes
                    && files.iter().all(|file| self.may_move(file, debt.store))
            };
            let takers = debts.iter_mut().filter(takes);
            let Some(debt) = takers.min_by_key(|debt| lot(company, &debt.store.info.name)) else { continue };
            debt.bytes -= bytes;
            owed -= bytes;
            let (add, drop) = (Some(debt.store.info.name.clone()), Some(self.node.clone()));
            let moves = files.iter().map(|&file| Step { file: file.clone(), add: add.clone(), drop: drop.clone() });
            steps.extend(moves.take_while(|step| round.takes(step)));
        }
        steps
    }

    /// Whether this node's copy may go to `store` without leaving the file in fewer zones.
    fn may_move(&self, file: &File, store: &Node) -> bool {
        let holders = holders(&self.nodes, file);
        let Some(own) = holders.iter().find(|node| node.info.name == self.node) else { return false };
        let others = || holders.iter().copied().filter(|node| node.info.name != self.node);
        holders.len() == COPIES
            && file.copy_on(&store.info.name).is_none()
            && zone_mates(store, others()) <= zone_mates(own, others())
    }
}
