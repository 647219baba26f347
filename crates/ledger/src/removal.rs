//! Taking a node out of the cluster, unless that would strand files or the ledger itself.

use crate::command::require;
use crate::stored::Rules;
use crate::{File, FileId, Loss, Node, NodeName, Refusal, Roles, State};
use corvid::{Height, Span};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// A sole member has nobody to tell it that its disk is an older one, so not even force leaves fewer than this.
const FEWEST_MEMBERS: usize = 2;

type HasRole = fn(&Roles) -> bool;

/// How many nodes of each role a cluster needs.
const NEEDED: [(&str, HasRole, usize); 4] = [
    ("ledger", |roles| roles.ledger, 3),
    ("store", |roles| roles.store, 2),
    ("worker", |roles| roles.worker, 1),
    ("query", |roles| roles.query, 1),
];

/// For each piece of the query log, the nodes that have reported their copies lost, or were removed with the last one.
/// Their disks may still have the bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerHolders(OrdMap<FileId, OrdSet<NodeName>>);

impl Rules {
    /// No node is removed on the strength of an archive that may have lost files, until that has been listed.
    fn doubts_a_mended_archive(self) -> bool {
        self > Self::V0_5
    }

    /// A store that joins is not taken for a former holder of a piece that was lost before.
    fn tells_new_stores_apart(self) -> bool {
        self > Self::V0_5
    }
}

impl State {
    pub(crate) fn note_former_holder(&mut self, node: &NodeName, files: impl Iterator<Item = FileId>) {
        if !self.rules.guards_removals() {
            return;
        }
        let (holders, pieces) = (&mut self.former_holders.0, &self.query_log.pieces);
        for merged in holders.clone().keys().filter(|id| !pieces.contains_key(*id)) {
            holders.remove(merged);
        }
        for id in files.filter(|id| pieces.contains_key(id)) {
            holders.entry(id).or_default().insert(node.clone());
        }
    }

    /// Before a node joins, notes today's stores for each lost piece whose former holders are unknown.
    pub(crate) fn note_possible_holders(&mut self) {
        if !self.rules.tells_new_stores_apart() {
            return;
        }
        let stores = || self.nodes.iter().filter(|it| it.info.roles.store).map(|it| it.info.name.clone()).collect();
        let is_lost = |id: &&FileId| self.files.get(**id).is_some_and(|file| file.copies.is_empty());
        for &id in self.query_log.pieces.keys().filter(is_lost) {
            self.former_holders.0.entry(id).or_insert_with(stores);
        }
    }

    pub(crate) fn remove_node(&mut self, name: &NodeName, force: bool) -> Result<(), Refusal> {
        let mut objections = Vec::from_iter(self.only_copy_on(name));
        if let Some(node) = self.nodes.get(name).filter(|_| self.rules.guards_removals()) {
            require!(
                !node.info.roles.ledger || self.others(node, |roles| roles.ledger).count() >= FEWEST_MEMBERS,
                "the ledger cannot do without {name}: first add a node with the ledger role"
            );
            if objections.is_empty() {
                objections.extend(self.second_copy_on(name).or_else(|| self.second_zone_on(name)));
            }
            objections.extend(self.last_bytes_on(node).into_iter().chain(self.last_entries_on(name)));
            objections.extend(self.needs_of(node));
        }
        require!(force || objections.is_empty(), "{}", objections.join("; "));
        let files = self.files.all().clone();
        let is_last = |file: &&File| matches!(&file.copies[..], [only] if only.node == *name);
        self.note_former_holder(name, files.values().filter(is_last).map(|file| file.id));
        for file in files.values() {
            self.files.drop_copies(file.id, |copy| copy.node == *name, self.revision);
        }
        self.revoke_all_of(name);
        self.nodes.remove(name);
        self.give_up_lone_runs();
        Ok(())
    }

    /// Those that must outlive any one node.
    pub fn kept_files(&self) -> impl Iterator<Item = &File> {
        self.files.all().values().filter(|file| !file.is_lone)
    }

    fn only_copy_on(&self, node: &NodeName) -> Option<String> {
        let trusts_archive = self.record.mended_at.is_none() || !self.rules.doubts_a_mended_archive();
        let is_no_help = |file: &File| trusts_archive && file.archive_copy().is_some() && !self.nodes.is_up(node);
        let mut held = self.kept_files().filter(|file| file.copy_on(node).is_some() && !is_no_help(file));
        let file =
            held.find(|file| file.copies.iter().all(|copy| copy.node == *node || !self.nodes.is_up(&copy.node)))?;
        let is_down = !self.nodes.is_up(node) && self.rules.guards_removals();
        let advice = if is_down { "start it, or wait if the file can be made again" } else { "drain it" };
        Some(format!("{node} holds the only copy of file {} that may be read: {advice}", file.id))
    }

    /// A node that is down is no help to such a file, and may go.
    fn second_copy_on(&self, node: &NodeName) -> Option<String> {
        let is_one_of_two = |file: &&File| {
            file.copy_on(node).is_some() && file.copies_up(&self.nodes) == 2 && file.archive_copy().is_none()
        };
        let file = self.kept_files().find(is_one_of_two).filter(|_| self.nodes.is_up(node))?;
        Some(format!("without {node}, file {} would have a single copy that may be read: drain it", file.id))
    }

    fn second_zone_on(&self, node: &NodeName) -> Option<String> {
        let is_needed = |file: &&File| {
            let up = || file.copies.iter().filter(|copy| self.nodes.is_up(&copy.node));
            self.are_apart_enough(file, up()) && !self.are_apart_enough(file, up().filter(|copy| copy.node != *node))
        };
        let file = self.files.all().values().find(is_needed)?;
        Some(format!("without {node}, the copies of file {} would all be in one zone: drain it", file.id))
    }

    /// An entry of the query log is in two spools until it is collected, and the other one may be gone already.
    fn last_entries_on(&self, node: &NodeName) -> Option<String> {
        let spools = &self.query_log.spools;
        let collected = spools.by_node.get(node).filter(|spool| spool.position.is_some())?.round;
        let lapsed = spools.lapses.iter().filter(|lapse| lapse.rounds.end > collected).map(|lapse| &lapse.node);
        let removed = spools.by_node.keys().filter(|other| self.nodes.get(other).is_none());
        let other = lapsed.chain(removed).find(|other| *other != node)?;
        Some(format!(
            "{node} may have the last copies of entries of the query log, since {other} has lost its own: start {node} if it is down, and try again"
        ))
    }

    /// A store keeps a copy that it has reported lost, and has it listed again if it comes to read whole.
    fn last_bytes_on(&self, node: &Node) -> Option<String> {
        let (name, is_store) = (&node.info.name, node.info.roles.store);
        // Any store may have held a piece that was lost before former holders were noted.
        let once_held = |id: &FileId| self.former_holders.0.get(id).map_or(is_store, |holders| holders.contains(name));
        let is_lost = |id: &FileId| self.files.get(*id).is_some_and(|file| file.copies.is_empty());
        let piece = self.query_log.pieces.keys().find(|id| is_lost(id) && once_held(id));
        let piece = piece.map(|id| format!("file {id} of the query log"));
        let blocks = self.losses_in(Span::new(0, Height::MAX)).find(|(_, loss)| is_store && *loss == Loss::Destroyed);
        let lost = piece.or(blocks.map(|(blocks, _)| format!("blocks {} to {}", blocks.start, blocks.last())))?;
        Some(format!("no copy of {lost} is listed, and the disk of {name} may have the last bytes"))
    }

    /// What the cluster would lack without `node`.
    fn needs_of(&self, node: &Node) -> Vec<String> {
        let (name, roles) = (&node.info.name, &node.info.roles);
        let short = NEEDED.iter().filter(|&&(_, has, needed)| has(roles) && self.others(node, has).count() < needed);
        let mut needs: Vec<String> = short
            .map(|(role, _, needed)| {
                format!("the cluster needs {needed} with the {role} role besides {name}: first add one")
            })
            .collect();
        let members = || self.others(node, |roles| roles.ledger);
        if roles.ledger && node.health.up && members().filter(|other| other.health.up).count() <= members().count() / 2
        {
            needs.push(format!(
                "without {name}, too few of the ledger's members are up: first start or remove the others"
            ));
        }
        needs
    }

    fn others<'a>(&'a self, node: &'a Node, has: HasRole) -> impl Iterator<Item = &'a Node> {
        self.nodes.iter().filter(move |other| other.info.name != node.info.name && has(&other.info.roles))
    }
}
