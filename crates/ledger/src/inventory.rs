//! Totals over the catalogue of files, at the cost of what has changed since they were last asked for.
//!
//! They are a pure function of a state, and no part of it: a node that goes down would otherwise cost every node a pass
//! over all files in the middle of applying requests.

use crate::{File, FileId, Loss, NodeName, Nodes, State};
use imbl::{OrdMap, OrdSet, ordmap::DiffItem};
use parking_lot::Mutex;
use std::{fmt, sync::Arc};

/// The copies on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub files: u64,
    pub bytes: u64,
    /// Those of them that are in [lone](File::is_lone) files.
    pub lone_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Inventory {
    pub usage: OrdMap<NodeName, Usage>,
    /// See [`File::is_under_replicated`].
    pub under_replicated: usize,
    /// Those that cannot be read.
    pub lost: OrdMap<FileId, Loss>,
    /// Those that can be read only from the archive.
    pub uncached: OrdSet<FileId>,
    /// Those that the archive has yet to get, and their size. It gets no lone file.
    pub unarchived: OrdSet<FileId>,
    pub unarchived_bytes: u64,
    /// Those of them that nothing can make again.
    pub unarchived_originals: OrdSet<FileId>,
    /// What the totals are of. Unlike a view, this keeps no file from being collected.
    files: OrdMap<FileId, File>,
    down: OrdSet<NodeName>,
}

/// The last inventory of any state that descends from the same one.
#[derive(Clone, Default)]
pub(crate) struct LastInventory(Arc<Mutex<Inventory>>);

impl PartialEq for LastInventory {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for LastInventory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

impl State {
    /// Leaves out the files that are [beyond repair](State::is_beyond_repair).
    ///
    /// The first call, and the first after a store has gone down or come back, is a pass over all files.
    pub fn inventory(&self) -> Inventory {
        let mut inventory = self.files.last_inventory.0.lock().advance(self.files.all(), &self.nodes).clone();
        for id in inventory.lost.clone().keys().filter(|id| self.is_beyond_repair(&self.files.all()[*id])) {
            inventory.lost.remove(id);
            inventory.under_replicated -= 1;
        }
        for piece in self.query_log.pieces.keys() {
            inventory.unarchived_bytes -=
                inventory.unarchived.remove(piece).map_or(0, |id| self.files.all()[&id].bytes);
        }
        inventory
    }
}

impl Inventory {
    fn advance(&mut self, files: &OrdMap<FileId, File>, nodes: &Nodes) -> &Self {
        for item in std::mem::replace(&mut self.files, files.clone()).diff(files) {
            match item {
                DiffItem::Add(_, new) => self.add(new),
                DiffItem::Remove(_, old) => self.remove(old),
                DiffItem::Update { old: (_, old), new: (_, new) } => {
                    self.remove(old);
                    self.add(new);
                }
            }
        }
        let down: OrdSet<NodeName> = self.usage.keys().filter(|node| !nodes.is_up(node)).cloned().collect();
        if down != self.down {
            (self.down, self.under_replicated, self.lost) = (down, 0, OrdMap::new());
            self.uncached.clear();
            files.values().for_each(|file| self.note_shortage(file));
        }
        self
    }

    fn copies_up(&self, file: &File) -> usize {
        file.copies.iter().filter(|copy| !self.down.contains(&copy.node)).count()
    }

    fn note_shortage(&mut self, file: &File) {
        let copies_up = self.copies_up(file);
        self.under_replicated += usize::from(file.is_short_with(copies_up));
        self.uncached.extend(file.archive_copy().filter(|_| copies_up == 0).map(|_| file.id));
        self.lost.extend(file.loss_with(copies_up).map(|loss| (file.id, loss)));
    }

    fn add(&mut self, file: &File) {
        for copy in &file.copies {
            let usage = self.usage.entry(copy.node.clone()).or_default();
            (usage.files, usage.bytes) = (usage.files + 1, usage.bytes + file.bytes);
            usage.lone_bytes += u64::from(file.is_lone) * file.bytes;
        }
        if file.archive_copy().is_none() && !file.is_lone {
            self.unarchived.insert(file.id);
            self.unarchived_bytes += file.bytes;
            self.unarchived_originals.extend(file.is_original.then_some(file.id));
        }
        self.note_shortage(file);
    }

    fn remove(&mut self, file: &File) {
        for copy in &file.copies {
            let usage = &mut self.usage[&copy.node];
            (usage.files, usage.bytes) = (usage.files - 1, usage.bytes - file.bytes);
            usage.lone_bytes -= u64::from(file.is_lone) * file.bytes;
        }
        self.under_replicated -= usize::from(file.is_short_with(self.copies_up(file)));
        self.unarchived_bytes -= self.unarchived.remove(&file.id).map_or(0, |_| file.bytes);
        self.unarchived_originals.remove(&file.id);
        self.uncached.remove(&file.id);
        self.lost.remove(&file.id);
    }
}
