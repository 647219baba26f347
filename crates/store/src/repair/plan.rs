//! Deciding which copies to add and drop. It is pure: the time comes in as an argument.
//!
//! No node coordinates. Among a file's holders that are up, the one with the lowest lot looks after it, and all agree
//! on the lots. Where two nodes' views differ, the worst outcome is a surplus copy, which is dropped later.

use crate::changes::Seen;
use crate::placement::{holders, lot, zone_mates};
use ledger::{COPIES, Epoch, File, FileId, Node, NodeName, Nodes, State, Task};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How long a node may be down before its copies are made again elsewhere. It outlasts a restart or a 20 s pause.
const GRACE: Duration = Duration::from_secs(30);

/// How long a store that failed a repair is the last choice. It may be up and yet cut off from this node.
const SHUNNING: Duration = Duration::from_secs(60);

/// What one round may do. It ends in one commit.
const ROUND_BYTES: u64 = 256 << 20;
const ROUND_FILES: usize = 512;

/// A store is out of balance when it differs from the mean by this share of it, and by at least this much.
const IMBALANCE: f64 = 0.2;
const IMBALANCE_BYTES: f64 = (1 << 20) as f64;

/// The rest after finding nothing to hand to a light store, since looking takes a pass over this node's files.
const BALANCE_REST: Duration = Duration::from_secs(30);

/// A change to one file's copies. With both parts, it is a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub file: File,
    pub add: Option<NodeName>,
    pub drop: Option<NodeName>,
}

pub(super) struct Planner {
    node: NodeName,
    seen: Seen,
    nodes: Nodes,
    down_since: BTreeMap<NodeName, Instant>,
    /// The nodes that have been down for longer than [`GRACE`].
    gone: BTreeSet<NodeName>,
    shunned_since: BTreeMap<NodeName, Instant>,
    bytes_on: BTreeMap<NodeName, u64>,
    own_files: BTreeSet<FileId>,
    /// Those that have not been found in order since they, or the nodes, last changed.
    unsettled: BTreeSet<FileId>,
    balance_rested: Option<Instant>,
    draws: u64,
}

impl Planner {
    pub fn new(node: NodeName) -> Self {
        let (seen, nodes, down_since, gone, shunned_since, bytes_on, own_files, unsettled, balance_rested) =
            Default::default();
        Self {
            node,
            seen,
            nodes,
            down_since,
            gone,
            shunned_since,
            bytes_on,
            own_files,
            unsettled,
            balance_rested,
            draws: 0,
        }
    }

    pub fn shun(&mut self, store: NodeName, now: Instant) {
        self.shunned_since.insert(store, now);
    }

    /// This node's next round of work. Steps that are not carried out come again.
    pub fn plan(&mut self, state: &State, now: Instant) -> Vec<Step> {
        self.follow_files(state);
        self.follow_nodes(&state.nodes, now);
        let (mut steps, mut settled) = (Vec::new(), Vec::new());
        let mut round = Round::default();
        for &id in &self.unsettled {
            match state.files.get(id).and_then(|file| self.mend(file)) {
                Some(step) if round.takes(&step) => steps.push(step),
                Some(_) => break,
                None => settled.push(id),
            }
        }
        settled.iter().for_each(|id| _ = self.unsettled.remove(id));
        if steps.is_empty() { self.balance(state, now) } else { steps }
    }

    fn follow_files(&mut self, state: &State) {
        self.seen.advance(&state.files, |old, new| {
            if let Some(file) = old {
                file.copies.iter().for_each(|copy| *self.bytes_on.entry(copy.node.clone()).or_default() -= file.bytes);
                self.own_files.remove(&file.id);
            }
            if let Some(file) = new {
                file.copies.iter().for_each(|copy| *self.bytes_on.entry(copy.node.clone()).or_default() += file.bytes);
                if file.copy_on(&self.node).is_some() {
                    self.own_files.insert(file.id);
                    self.unsettled.insert(file.id);
                }
            }
        });
    }

    fn follow_nodes(&mut self, nodes: &Nodes, now: Instant) {
        let down = nodes.iter().filter(|node| !node.health.up).map(|node| &node.info.name);
        self.down_since = down.map(|name| (name.clone(), self.down_since.get(name).copied().unwrap_or(now))).collect();
        let gone = self.down_since.iter().filter(|(_, since)| now - **since >= GRACE).map(|(name, _)| name.clone());
        let gone: BTreeSet<NodeName> = gone.collect();
        let standing = |node| (Node::takes_writes(node), node.health.up, node.draining, &node.info);
        let forgiven = self.shunned_since.extract_if(.., |_, since| now - *since > SHUNNING).count();
        if forgiven > 0 || gone != self.gone || !nodes.iter().map(standing).eq(self.nodes.iter().map(standing)) {
            self.unsettled = self.own_files.clone();
            self.balance_rested = None;
        }
        (self.gone, self.nodes) = (gone, nodes.clone());
    }

    /// The next step towards three copies, in as many zones as can be had, on stores that are staying.
    fn mend(&self, file: &File) -> Option<Step> {
        let all: Vec<&Node> = file.copies.iter().filter_map(|copy| self.nodes.get(&copy.node)).collect();
        let is_leaving = |node: &Node| node.draining || !node.info.roles.store;
        // A last copy cannot wait for the others to come back.
        let is_last = all.iter().filter(|node| node.health.up).count() == 1;
        let is_gone = |node: &Node| self.gone.contains(&node.info.name) || (is_last && !node.health.up);
        let staying: Vec<&Node> = all.iter().copied().filter(|node| !is_leaving(node) && !is_gone(node)).collect();
        let leaving = all.iter().copied().find(|node| is_leaving(node));
        // The last among equals, which is the newest copy, so that a file stays with its writer.
        let crowded = staying.iter().copied().max_by_key(|node| zone_mates(node, staying.iter().copied()));
        let up = staying.iter().filter(|node| node.health.up).count();
        let is_in_order = staying.len() == COPIES
            && leaving.is_none()
            && crowded.is_none_or(|node| zone_mates(node, staying.iter().copied()) == 0);
        if is_in_order || !self.looks_after(file) {
            return None;
        }
        let (add, drop) = if staying.len() < COPIES {
            (Some(self.target(file, &staying)?), leaving.filter(|_| up + 1 == COPIES))
        } else if up < staying.len() {
            return None;
        } else if leaving.is_some() || up > COPIES {
            (None, leaving.or(crowded))
        } else {
            let target = self.target(file, &staying).filter(|node| zone_mates(node, staying.iter().copied()) == 0)?;
            (Some(target), crowded)
        };
        let name = |node: &Node| node.info.name.clone();
        Some(Step { file: file.clone(), add: add.map(name), drop: drop.map(name) })
    }

    fn looks_after(&self, file: &File) -> bool {
        let rank = |node: &&Node| (!node.health.writable, lot(file.id.epoch, &node.info.name));
        holders(&self.nodes, file).into_iter().min_by_key(rank).is_some_and(|node| node.info.name == self.node)
    }

    fn target(&self, file: &File, beside: &[&Node]) -> Option<&Node> {
        let free = self.nodes.iter().filter(|node| node.takes_writes() && file.copy_on(&node.info.name).is_none());
        let is_shunned = |node: &Node| self.shunned_since.contains_key(&node.info.name);
        free.min_by_key(|node| {
            (is_shunned(node), zone_mates(node, beside.iter().copied()), lot(file.id.epoch, &node.info.name))
        })
    }

    /// Moves to light stores. Backfill goes first, and evens things out by itself.
    fn balance(&mut self, state: &State, now: Instant) -> Vec<Step> {
        let is_backfilling = || {
            state.log.pending.values().any(|pending| !pending.faulty)
                || state.leases.iter().any(|lease| matches!(lease.task, Task::Range(_)))
        };
        if self.balance_rested.is_some_and(|rested| now < rested) || is_backfilling() {
            return Vec::new();
        }
        self.draws += 1;
        let mut debts = self.debts();
        if debts.is_empty() {
            return Vec::new();
        }
        // In a large cluster each node owes less than a lease's files, and moves them with that probability.
        let draw = lot(Epoch(self.draws), &self.node);
        let rounding = draw as f64 / u64::MAX as f64;
        let files: Vec<&File> = self.own_files.iter().filter_map(|&id| state.files.get(id)).collect();
        let (mut steps, mut round) = (Vec::new(), Round::default());
        // The files of a live lease are the tip's, which are soon replaced.
        let leases = files.chunk_by(|a, b| a.id.epoch == b.id.epoch);
        let mut leases: Vec<&[&File]> = leases.filter(|files| state.leases.get(files[0].id.epoch).is_none()).collect();
        // Holders that are all heavy would otherwise all move the same files.
        leases.sort_by_cached_key(|files| !self.looks_after(files[0]));
        let mut owed: f64 = debts.iter().map(|(_, debt)| debt).sum();
        for files in leases {
            if owed <= 0.0 {
                break;
            }
            let bytes = files.iter().map(|file| file.bytes as f64).sum::<f64>();
            let takes = |(store, debt): &&mut (&Node, f64)| {
                let evens_out = bytes < self.load(&self.node) - self.load(&store.info.name);
                !self.shunned_since.contains_key(&store.info.name)
                    && evens_out
                    && bytes * rounding < *debt
                    && files.iter().all(|file| self.may_move(file, store))
            };
            let key = |(store, _): &&mut (&Node, f64)| lot(files[0].id.epoch, &store.info.name) ^ draw;
            let Some((store, debt)) = debts.iter_mut().filter(takes).min_by_key(key) else { continue };
            *debt -= bytes;
            owed -= bytes;
            let (add, drop) = (Some(store.info.name.clone()), Some(self.node.clone()));
            let moves = files.iter().map(|&file| Step { file: file.clone(), add: add.clone(), drop: drop.clone() });
            steps.extend(moves.take_while(|step| round.takes(step)));
        }
        self.balance_rested = steps.is_empty().then_some(now + BALANCE_REST);
        steps
    }

    fn load(&self, store: &NodeName) -> f64 {
        self.bytes_on.get(store).copied().unwrap_or(0) as f64
    }

    /// The bytes that this node owes each light store: its excess over the mean, shared out by what each lacks.
    /// So all that the heavy stores send at once add up to no more than a light one lacks.
    fn debts(&self) -> Vec<(&Node, f64)> {
        let stores: Vec<&Node> = self.nodes.iter().filter(|node| node.takes_writes()).collect();
        let mean = stores.iter().map(|store| self.load(&store.info.name)).sum::<f64>() / stores.len() as f64;
        let lack = |store: &Node| (mean - self.load(&store.info.name)).max(0.0);
        let (excess, all_lack) = (self.load(&self.node) - mean, stores.iter().map(|store| lack(store)).sum::<f64>());
        let is_owed = |store: &&Node| {
            excess.min(lack(store)) > 0.0 && excess.max(lack(store)) > IMBALANCE_BYTES.max(mean * IMBALANCE)
        };
        stores.into_iter().filter(is_owed).map(|store| (store, excess * lack(store) / all_lack)).collect()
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

#[derive(Default)]
struct Round {
    files: usize,
    bytes: u64,
}

impl Round {
    fn takes(&mut self, step: &Step) -> bool {
        let has_room = self.files < ROUND_FILES && self.bytes < ROUND_BYTES;
        self.files += 1;
        self.bytes += if step.add.is_some() { step.file.bytes } else { 0 };
        has_room
    }
}
