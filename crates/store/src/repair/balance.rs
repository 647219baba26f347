//! Moving files in quiet times: those whose holders are no copy set into one, and others from fuller sets to emptier.

use super::plan::{QUIET, RepairPlanner, Round, Step};
use crate::placement::{CopySet, includes, names, stores_with, zone_mates};
use jobs::rendezvous_hash;
use ledger::{COPIES, File, FileId, Node, NodeName, State};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A store is out of balance when it differs from its fair load by this share of it, and by at least this much.
const IMBALANCE: f64 = 0.2;
const IMBALANCE_BYTES: f64 = (1 << 20) as f64;

/// A round is short, since a repair waits for its end.
const ROUND_BYTES: u64 = 128 << 20;

/// The rest after a pass that moved no file.
const BALANCE_REST: Duration = Duration::from_secs(30);

/// Bytes for each store.
type Amounts<'a> = BTreeMap<&'a NodeName, f64>;

impl RepairPlanner {
    pub(super) fn balance(&mut self, state: &State, now: Instant) -> Vec<Step> {
        if self.balance_rested.is_some_and(|rested| now < rested) {
            return Vec::new();
        }
        self.draws += 1;
        let (excess, debts) = self.debts();
        if debts.is_empty() && self.strays.is_empty() {
            return Vec::new();
        }
        let sets = self.writable_sets();
        let mut steps = self.gather_strays(state, &sets, now);
        if steps.is_empty() && !debts.is_empty() {
            steps = self.pay(state, &sets, excess, debts);
        }
        steps.retain(|step| self.space.plan_move(step, &self.nodes));
        self.balance_rested = steps.is_empty().then_some(now + BALANCE_REST);
        steps
    }

    fn writable_sets(&self) -> Vec<CopySet<'_>> {
        let store = |name| self.nodes.get(name).filter(|store| store.takes_writes() && !self.is_shunned(store));
        let sets = self.sets.iter().filter(|set| set.len() == COPIES);
        sets.filter_map(|set| set.iter().map(store).collect()).collect()
    }

    /// Each goes to the set that has most of its holders, once whatever led it astray has had time to pass.
    fn gather_strays(&self, state: &State, sets: &[CopySet], now: Instant) -> Vec<Step> {
        let mut round = Round::of(ROUND_BYTES);
        let due = self.strays.iter().filter(|(_, since)| now - **since >= QUIET).map(|(id, _)| *id);
        let steps = self.movable(state, due).filter_map(|file| {
            let rank =
                |set: &&CopySet| (newcomers(file, set).count(), names(set).fold(file.id.epoch.0, rendezvous_hash));
            let sets = Vec::from_iter(sets.iter().map(|set| places_for(file, set, |_| 0.0)));
            Some(move_to(file, sets.iter().filter(|set| self.may_move(file, set)).min_by_key(rank)?))
        });
        steps.take_while(|step| round.takes(step)).collect()
    }

    /// What each store holds beyond its fair load, and this node's excess, shared out by what each light store lacks.
    /// So all that the heavy stores send at once adds up to no more than a light one lacks.
    fn debts(&self) -> (Amounts<'_>, Amounts<'_>) {
        let writable = self.nodes.iter().filter(|node| node.takes_writes());
        let capacities: Amounts = writable.filter_map(|it| Some((&it.info.name, it.lasting_bytes()? as f64))).collect();
        let load = |store: &NodeName| self.space.bytes_on(store) as f64;
        let share = capacities.keys().copied().map(load).sum::<f64>() / capacities.values().sum::<f64>();
        let excess: Amounts = capacities.iter().map(|(&store, all)| (store, load(store) - share * all)).collect();
        let own = excess.get(&self.node).copied().unwrap_or(0.0);
        let all_lack: f64 = excess.values().map(|excess| (-excess).max(0.0)).sum();
        let is_off = |store| excess[store].abs() > self.tolerance(store, excess[store]);
        // A light store can fill up only as fast as the others in its sets make room.
        let own_sets = self.sets.iter().filter(|set| set.contains(&self.node));
        let must_shed = own_sets.flatten().any(|store| excess.get(store).is_some_and(|&it| it < 0.0 && is_off(store)));
        let is_owed = |store| own > 0.0 && (must_shed || is_off(&self.node) || is_off(store));
        let light = excess.iter().filter(|&(&store, &excess)| excess < 0.0 && is_owed(store));
        let debts = light.map(|(&store, excess)| (store, own * -excess / all_lack)).collect();
        (excess, debts)
    }

    /// How far a store may be from its fair load.
    fn tolerance(&self, store: &NodeName, excess: f64) -> f64 {
        IMBALANCE_BYTES.max((self.space.bytes_on(store) as f64 - excess) * IMBALANCE)
    }

    fn pay(&self, state: &State, sets: &[CopySet], mut excess: Amounts, mut debts: Amounts) -> Vec<Step> {
        // In a large cluster each node owes less than a lease's files, and moves them with that probability.
        let rounding = share_of(rendezvous_hash(self.draws, &self.node));
        let files: Vec<&File> = self.movable(state, self.own_files.iter().copied()).collect();
        let (mut steps, mut round) = (Vec::new(), Round::of(ROUND_BYTES));
        let bounds: Amounts = excess.iter().map(|(&store, &it)| (store, self.tolerance(store, it))).collect();
        let mut owed: f64 = debts.values().sum();
        let have_same_holders = |a: &File, b: &File| {
            a.copies.len() == b.copies.len() && a.copies.iter().all(|copy| b.copy_on(&copy.node).is_some())
        };
        for files in files.chunk_by(|a, b| a.id.epoch == b.id.epoch && have_same_holders(a, b)) {
            if owed <= 0.0 {
                break;
            }
            let (file, bytes) = (files[0], files.iter().map(|file| file.bytes as f64).sum::<f64>());
            let due = |set: &CopySet| newcomers(file, set).filter_map(|it| debts.get(it)).sum::<f64>().max(0.0);
            // Moving as much as the two sides differ would only swap their parts.
            let gain = |set: &CopySet| {
                let of = |store: &NodeName| excess.get(store).copied().unwrap_or(0.0);
                leavers(file, set).map(of).sum::<f64>() - newcomers(file, set).map(|it| of(it) + bytes).sum::<f64>()
            };
            // A store that is far too light is filled even at its partners' expense, as long as they stay in bounds.
            let rescues = |set: &CopySet| {
                let is_beyond =
                    |store, sign: f64, more| excess.get(store).is_none_or(|it| sign * it + more > bounds[store]);
                newcomers(file, set).any(|store| is_beyond(store, -1.0, 0.0))
                    && !newcomers(file, set).any(|store| is_beyond(store, 1.0, bytes))
                    && !leavers(file, set).any(|store| is_beyond(store, -1.0, bytes))
            };
            let load = |store: &NodeName| {
                if *store == self.node { f64::INFINITY } else { excess.get(store).copied().unwrap_or(0.0) }
            };
            let sets = Vec::from_iter(sets.iter().map(|set| places_for(file, set, load)));
            let takers = sets.iter().filter(|set| !includes(set, &self.node) && due(set) > 0.0);
            let takers = takers.filter(|set| gain(set) > 0.0 || rescues(set));
            // A draw by what each is owed, so that the heavy stores do not all choose the lightest.
            let seed = rendezvous_hash(self.draws ^ file.id.epoch.0.rotate_left(32), &self.node);
            let draw =
                |set: &&CopySet| (-share_of(names(set).fold(seed, rendezvous_hash)).ln() / due(set)).abs().to_bits();
            let Some(set) = takers.filter(|set| self.may_move(file, set)).min_by_key(draw) else { continue };
            if bytes * newcomers(file, set).count() as f64 * rounding >= owed {
                continue;
            }
            for (store, added) in
                newcomers(file, set).map(|it| (it, bytes)).chain(leavers(file, set).map(|it| (it, -bytes)))
            {
                excess.get_mut(store).into_iter().for_each(|excess| *excess += added);
                debts.get_mut(store).into_iter().for_each(|debt| *debt -= added.max(0.0));
                owed -= added.max(0.0);
            }
            steps.extend(files.iter().map(|file| move_to(file, set)).take_while(|step| round.takes(step)));
        }
        steps
    }

    /// Those that this node alone would move. The files of a live lease are the tip's, which are soon replaced.
    fn movable<'a>(&self, state: &'a State, ids: impl Iterator<Item = FileId>) -> impl Iterator<Item = &'a File> {
        let files = ids.filter(|id| state.leases.get(id.epoch).is_none()).filter_map(|id| state.files.get(id));
        let is_whole = |file: &File| (file.copies_wanted()..=COPIES).contains(&file.copies_up(&self.nodes));
        files.filter(move |file| is_whole(file) && self.looks_after(file))
    }

    /// Whether `set` has the room, and leaves the file in no fewer zones.
    fn may_move(&self, file: &File, set: &CopySet) -> bool {
        let crowding = |set: &[&Node]| set.iter().map(|node| zone_mates(node, set.iter().copied())).sum::<usize>();
        let takes = |store: &Node| self.has_room(store, file) && !self.space.would_evict(store, file);
        let has_room = |store: &&Node| file.copy_on(&store.info.name).is_some() || takes(store);
        set.iter().all(has_room) && crowding(set) <= crowding(&stores_with(&self.nodes, file))
    }
}

/// A hash as a number from 0 to 1.
pub(super) fn share_of(hash: u64) -> f64 {
    hash as f64 / u64::MAX as f64
}

/// As many stores of `set` as `file` has copies: those with the least `load`, and among equals its holders.
fn places_for<'a>(file: &File, set: &CopySet<'a>, load: impl Fn(&NodeName) -> f64) -> CopySet<'a> {
    let rank = |store: &Node| (load(&store.info.name) as i64, file.copy_on(&store.info.name).is_none());
    let mut places = set.clone();
    if file.copies.len() < set.len() {
        places.sort_by_key(|store| rank(store));
        places.truncate(file.copies.len());
    }
    places
}

fn newcomers<'a>(file: &File, set: &[&'a Node]) -> impl Iterator<Item = &'a NodeName> {
    names(set).filter(|store| file.copy_on(store).is_none())
}

fn leavers<'a>(file: &'a File, set: &[&Node]) -> impl Iterator<Item = &'a NodeName> {
    file.copies.iter().map(|copy| &copy.node).filter(|holder| !includes(set, holder))
}

fn move_to(file: &File, set: &CopySet) -> Step {
    Step {
        file: file.clone(),
        add: newcomers(file, set).cloned().collect(),
        drop: leavers(file, set).cloned().collect(),
    }
}
