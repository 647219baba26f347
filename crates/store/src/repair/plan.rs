//! Deciding which copies to add and drop. It is pure: the time comes in as an argument.
//!
//! No node coordinates. Among a file's holders that are up, the one with the lowest rendezvous hash looks after it.
//! If it gets no further, as when its link to the target is cut, the others take turns beside it. Where two
//! nodes act on one file, the worst outcome is a surplus copy, which is dropped later.

use super::balance::share_of;
use super::handover::{Awaited, PATIENCE};
use super::space::Space;
use crate::changes::Seen;
use crate::placement::{copy_sets, names, stores_with, zone_mates};
use jobs::rendezvous_hash;
use ledger::{COPIES, File, FileId, Node, NodeName, Nodes, State, Task};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How long a node may be down before its copies are made again elsewhere. It outlasts a restart or a 20 s pause.
pub(crate) const GRACE: Duration = Duration::from_secs(22);

/// How long balancing waits after backfill, a repair or a node's grace period, since those go first.
pub(super) const QUIET: Duration = Duration::from_secs(30);

/// A store with this share of its space free is as good for a repair as any. Favouring the emptiest would swamp them.
const ROOMY: f64 = 0.3;

/// How long a store that failed a repair is the last choice. It may be up and yet cut off from this node.
const SHUNNING: Duration = Duration::from_secs(60);

/// What one round may do. It ends in one commit.
const ROUND_BYTES: u64 = 1 << 30;
const ROUND_FILES: usize = 512;

/// A change to one file's copies. With both parts, it is a move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub file: File,
    pub add: Vec<NodeName>,
    pub drop: Vec<NodeName>,
}

/// Why a file gets no step.
#[derive(PartialEq)]
enum Idle {
    /// It is in order, or must wait for nodes to change.
    Settled,
    NoRoom,
}

pub(super) struct RepairPlanner {
    pub node: NodeName,
    seen: Seen,
    pub nodes: Nodes,
    /// The copy sets of the stores that are not gone.
    pub sets: BTreeSet<Vec<NodeName>>,
    down_since: BTreeMap<NodeName, Instant>,
    /// The nodes that have been down for longer than [`GRACE`].
    gone: BTreeSet<NodeName>,
    shunned_since: BTreeMap<NodeName, Instant>,
    pub space: Space,
    pub own_files: BTreeSet<FileId>,
    /// How many of those each node holds too.
    shared_with: BTreeMap<NodeName, usize>,
    /// Those that have not been looked at since they, or the nodes that matter to them, last changed.
    unsettled: BTreeSet<FileId>,
    /// Those that are not in order, and for which this node can do nothing now.
    blocked: BTreeSet<FileId>,
    /// Of those, the ones for which another holder has a step to take.
    awaited: Awaited,
    /// Those whose holders are no copy set, and since when.
    pub strays: BTreeMap<FileId, Instant>,
    busy_at: Option<Instant>,
    pub balance_rested: Option<Instant>,
    pub draws: u64,
}

impl RepairPlanner {
    pub fn new(node: NodeName) -> Self {
        let (seen, nodes, down_since, gone, shunned_since, space, own_files, unsettled, balance_rested) =
            Default::default();
        let (sets, shared_with, blocked, awaited, strays) = Default::default();
        Self {
            node,
            seen,
            nodes,
            sets,
            shared_with,
            blocked,
            awaited,
            strays,
            down_since,
            gone,
            shunned_since,
            space,
            own_files,
            unsettled,
            balance_rested,
            busy_at: None,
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
        let mut round = Round::of(ROUND_BYTES);
        self.unsettled.extend(self.space.begin_round(now));
        for &id in &self.unsettled {
            self.awaited.remove(id);
            self.space.waiting.remove(&id);
            let file = state.files.get(id);
            match file.map_or(Err(Idle::Settled), |file| self.mend(file)) {
                Ok(step) if !self.looks_after(&step.file) => settled.push((id, true)),
                Ok(step) if round.takes(&step) => {
                    step.add.iter().for_each(|store| self.space.plan(store, step.file.bytes));
                    steps.push(step);
                }
                Ok(_) => break,
                Err(idle) => {
                    self.space.waiting.extend((idle == Idle::NoRoom && self.own_files.contains(&id)).then_some(id));
                    settled.push((id, false));
                }
            }
        }
        for (id, is_awaited) in settled {
            self.unsettled.remove(&id);
            let Some(file) = state.files.get(id).filter(|_| self.own_files.contains(&id)) else { continue };
            _ = if self.is_in_order(file) { self.blocked.remove(&id) } else { self.blocked.insert(id) };
            if let Some(holder) = self.line(file).first().filter(|_| is_awaited) {
                self.awaited.insert((*holder).clone(), id);
            }
            if self.share_a_set(names(&stores_with(&self.nodes, file))) {
                self.strays.remove(&id);
            } else {
                self.strays.entry(id).or_insert(now);
            }
        }
        self.awaited.note_progress(now);
        steps.extend(self.stand_in(state, now));
        let is_backfilling = crate::owners::are_files_unsettled(state)
            || state.leases.iter().any(|lease| matches!(lease.task, Task::Range(_)));
        if is_backfilling || steps.iter().any(|step| !step.add.is_empty()) {
            self.busy_at = Some(now);
        }
        let is_quiet = steps.is_empty() && self.busy_at.is_none_or(|busy_at| now - busy_at > QUIET);
        if is_quiet { self.balance(state, now) } else { steps }
    }

    /// The overdue steps of other holders for which it is this node's turn. They have a round of their own, since
    /// this node's may all be failing too.
    fn stand_in(&self, state: &State, now: Instant) -> Vec<Step> {
        let mut round = Round::of(ROUND_BYTES);
        let overdue = self.awaited.overdue(now).filter(|(id, _)| !self.unsettled.contains(id));
        let steps = overdue.filter_map(|(id, standstill)| {
            let file =
                state.files.get(id).filter(|file| jobs::falls_to(&self.node, &self.line(file), standstill, PATIENCE));
            self.mend(file?).ok()
        });
        steps.take_while(|step| round.takes(step)).collect()
    }

    fn follow_files(&mut self, state: &State) {
        self.seen.advance(&state.files, |old, new| {
            if let Some(file) = old {
                self.space.unlist(file);
                if self.own_files.remove(&file.id) {
                    file.copies.iter().for_each(|copy| *self.shared_with.entry(copy.node.clone()).or_default() -= 1);
                    self.blocked.remove(&file.id);
                    self.awaited.remove(file.id);
                    self.strays.remove(&file.id);
                }
            }
            if let Some(file) = new {
                self.space.list(file);
                if file.copy_on(&self.node).is_some() {
                    file.copies.iter().for_each(|copy| *self.shared_with.entry(copy.node.clone()).or_default() += 1);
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
        if self.down_since.len() > self.gone.len() {
            self.busy_at = Some(now);
        }
        let forgiven = self.shunned_since.extract_if(.., |_, since| now - *since > SHUNNING).count();
        let standing = |node| (Node::takes_writes(node), node.health.up, node.draining, &node.info);
        let is_changed = |name: &NodeName| {
            nodes.get(name).map(standing) != self.nodes.get(name).map(standing)
                || gone.contains(name) != self.gone.contains(name)
        };
        if forgiven > 0 || gone != self.gone || !nodes.iter().map(standing).eq(self.nodes.iter().map(standing)) {
            let sets: BTreeSet<Vec<_>> =
                copy_sets(nodes, &gone).iter().map(|set| names(set).cloned().collect()).collect();
            let touches_own = self.shared_with.iter().any(|(partner, &files)| files > 0 && is_changed(partner))
                || sets.symmetric_difference(&self.sets).any(|set| set.contains(&self.node));
            self.unsettled.extend(if touches_own { &self.own_files } else { &self.blocked });
            (self.sets, self.balance_rested) = (sets, None);
        }
        (self.gone, self.nodes) = (gone, nodes.clone());
    }

    fn share_a_set<'a>(&self, stores: impl Iterator<Item = &'a NodeName>) -> bool {
        let stores = Vec::from_iter(stores);
        self.sets.iter().any(|set| stores.iter().all(|store| set.contains(store)))
    }

    /// Whether it has enough copies and no more than three, no two in one zone, on stores that are up and staying.
    fn is_in_order(&self, file: &File) -> bool {
        let up = stores_with(&self.nodes, file);
        let is_well = |node: &&Node| !is_leaving(node) && zone_mates(node, up.iter().copied()) == 0;
        (file.copies_wanted()..=COPIES).contains(&up.len()) && up.len() == file.copies.len() && up.iter().all(is_well)
    }

    /// The next step towards enough copies, in as many zones as can be had, on stores that are staying.
    fn mend(&self, file: &File) -> Result<Step, Idle> {
        if self.is_in_order(file) {
            return Err(Idle::Settled);
        }
        let all: Vec<&Node> = file.copies.iter().filter_map(|copy| self.nodes.get(&copy.node)).collect();
        // A last copy cannot wait for the others to come back.
        let is_last = all.iter().filter(|node| node.health.up).count() == 1 && file.archive_copy().is_none();
        let is_gone = |node: &Node| self.gone.contains(&node.info.name) || (is_last && !node.health.up);
        let staying: Vec<&Node> = all.iter().copied().filter(|node| !is_leaving(node) && !is_gone(node)).collect();
        let leaving = all.iter().copied().find(|node| is_leaving(node));
        // The last among equals, which is the newest copy, so that a file stays with its writer.
        let crowded = staying.iter().copied().max_by_key(|node| zone_mates(node, staying.iter().copied()));
        let up = staying.iter().filter(|node| node.health.up).count();
        let are_apart_with = |added: Option<&Node>| {
            !file.needs_two_zones()
                || self.nodes.are_apart_enough(names(&staying).chain(added.map(|store| &store.info.name)))
        };
        let (add, drop) = if staying.len() < file.copies_wanted() {
            let target = self.target(file, &staying, |_| true)?;
            (Some(target), leaving.filter(|_| up + 1 == file.copies_wanted() && are_apart_with(Some(target))))
        } else if up < staying.len() {
            return Err(Idle::Settled);
        } else if (leaving.is_some() || up > COPIES) && are_apart_with(None) {
            let is_surplus = |node: &&Node| self.share_a_set(names(&staying).filter(|name| **name != node.info.name));
            (None, leaving.or(staying.iter().copied().rfind(is_surplus)).or(crowded))
        } else {
            crowded.filter(|node| zone_mates(node, staying.iter().copied()) > 0).ok_or(Idle::Settled)?;
            (Some(self.target(file, &staying, |store| zone_mates(store, staying.iter().copied()) == 0)?), crowded)
        };
        let name = |node: &Node| node.info.name.clone();
        Ok(Step { file: file.clone(), add: Vec::from_iter(add.map(name)), drop: Vec::from_iter(drop.map(name)) })
    }

    pub fn looks_after(&self, file: &File) -> bool {
        self.line(file).first() == Some(&&self.node)
    }

    /// The holders that are up, in the order of their turns. The files of one lease have the same order, and so stay together.
    fn line(&self, file: &File) -> Vec<&NodeName> {
        let mut line = stores_with(&self.nodes, file);
        line.sort_by_key(|node| (!node.health.writable, rendezvous_hash(file.id.epoch.0, &node.info.name)));
        line.into_iter().map(|node| &node.info.name).collect()
    }

    /// Of the stores with room in the best zones, one that completes a set, or else a draw in which a full one has less chance.
    fn target(&self, file: &File, beside: &[&Node], suits: impl Fn(&Node) -> bool) -> Result<&Node, Idle> {
        let free = self.nodes.iter().filter(|node| node.takes_writes() && file.copy_on(&node.info.name).is_none());
        let (roomy, full): (Vec<_>, Vec<_>) = free.filter(|it| suits(it)).partition(|it| self.has_room(it, file));
        if roomy.is_empty() {
            return Err(if full.is_empty() { Idle::Settled } else { Idle::NoRoom });
        }
        let company = self.company(file);
        let sets = self.sets.iter().filter(|set| names(beside).all(|holder| set.contains(holder)));
        let completing: BTreeSet<&NodeName> = sets.flatten().collect();
        let rank = |store: &Node| {
            let name = &store.info.name;
            let completes = completing.contains(name);
            // One that has not told its capacity yet is taken to be like this one.
            let capacity = store.lasting_bytes().or_else(|| self.nodes.get(&self.node)?.lasting_bytes());
            let weight = capacity.map_or(0.0, |all| (self.space.free(name, all) as f64).min(all as f64 * ROOMY));
            let seed = if completes { file.id.epoch.0 } else { company };
            let draw = -share_of(rendezvous_hash(seed, name)).ln() / (weight + 1.0);
            // It would never be evicted.
            let overfills = file.is_original && self.space.would_evict(store, file);
            (
                self.is_shunned(store),
                overfills,
                zone_mates(store, beside.iter().copied()),
                !completes,
                draw.abs().to_bits(),
            )
        };
        roomy.into_iter().min_by_key(|store| rank(store)).ok_or(Idle::Settled)
    }

    /// This node's seed for the files that have these holders. They move together, so that sets of holders stay few.
    fn company(&self, file: &File) -> u64 {
        rendezvous_hash(file.copies.iter().fold(0, |seed, copy| seed ^ rendezvous_hash(0, &copy.node)), &self.node)
    }

    pub fn has_room(&self, store: &Node, file: &File) -> bool {
        self.space.has_room(store, file, &self.nodes)
    }

    pub fn is_shunned(&self, store: &Node) -> bool {
        self.shunned_since.contains_key(&store.info.name)
    }
}

fn is_leaving(node: &Node) -> bool {
    node.draining || !node.info.roles.store
}

/// What is left of a round. Its last step may overdraw it.
pub(super) struct Round {
    files: usize,
    bytes: u64,
}

impl Round {
    pub fn of(bytes: u64) -> Self {
        Self { files: ROUND_FILES, bytes }
    }

    pub fn takes(&mut self, step: &Step) -> bool {
        let has_room = self.files > 0 && self.bytes > 0;
        self.files = self.files.saturating_sub(1);
        self.bytes = self.bytes.saturating_sub(step.add.len() as u64 * step.file.bytes);
        has_room
    }
}
