//! The catalogue of files and where their copies are. A copy that is not listed here is not read.

use crate::inventory::LastInventory;
use crate::{ArchiveCopy, CopyName, FileId, Incarnation, NodeName, Nodes, Refusal, Revision};
use corvid::B256;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// The copies that every file should have.
pub const COPIES: usize = 3;

/// The copies on stores that suffice once the archive has one.
pub const COPIES_BESIDE_FOLDER: usize = COPIES - 1;
pub const COPIES_BESIDE_BUCKET: usize = 1;

/// A store's receipt for one synced, hash-checked copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCopy {
    pub node: NodeName,
    pub incarnation: Incarnation,
    pub name: CopyName,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub id: FileId,
    pub hash: B256,
    pub bytes: u64,
    /// On distinct nodes, the writer's own first. Empty if every copy is reported lost, or only the archive has it.
    pub copies: Vec<FileCopy>,
    #[serde(deserialize_with = "crate::stored::added_since_0_4")]
    pub archived: Option<ArchiveCopy>,
    /// Nothing can make it again, so the archive stands in for none of its copies. Its commit decides this.
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub is_original: bool,
    /// It is of a run that only waits to be merged. It needs a single copy, the archive gets none, and its run is given up as
    /// soon as it cannot be read. See [`Task::allows_lone_files`](crate::Task::allows_lone_files).
    #[serde(deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub is_lone: bool,
}

impl File {
    pub fn copy_on(&self, node: &NodeName) -> Option<&FileCopy> {
        self.copies.iter().find(|copy| copy.node == *node)
    }

    pub fn copies_up(&self, nodes: &Nodes) -> usize {
        self.copies.iter().filter(|copy| nodes.is_up(&copy.node)).count()
    }

    /// The copies that it should have on stores. It may keep up to [`COPIES`].
    pub fn copies_wanted(&self) -> usize {
        if self.is_lone {
            return 1;
        }
        let stand_in = self.archive_copy().filter(|_| !self.is_original);
        stand_in.map_or(COPIES, |it| if it.in_bucket { COPIES_BESIDE_BUCKET } else { COPIES_BESIDE_FOLDER })
    }

    /// Whether its copies on stores must outlive the loss of a zone.
    pub fn needs_two_zones(&self) -> bool {
        !self.is_lone && !self.is_in_bucket()
    }

    pub fn is_under_replicated(&self, nodes: &Nodes) -> bool {
        self.is_short_with(self.copies_up(nodes))
    }

    pub(crate) fn is_short_with(&self, copies_up: usize) -> bool {
        copies_up < self.copies_wanted() && !self.is_in_bucket()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Files {
    pub(crate) by_id: OrdMap<FileId, File>,
    /// The size of one copy of everything.
    pub bytes: u64,
    /// The last revision that took a copy off the list.
    pub last_unlisted: Revision,
    /// No running reader holds a view older than this, so what this revision does not list may go.
    pub reader_floor: Revision,
    #[serde(skip)]
    pub(crate) last_inventory: LastInventory,
}

impl Files {
    pub fn get(&self, id: FileId) -> Option<&File> {
        self.by_id.get(&id)
    }

    /// Every file. Two views share structure, so `diff` between them costs only what changed.
    pub fn all(&self) -> &OrdMap<FileId, File> {
        &self.by_id
    }

    pub(crate) fn list(&mut self, file: File) -> Result<(), Refusal> {
        self.bytes += file.bytes;
        match self.by_id.insert(file.id, file) {
            Some(twin) => Err(Refusal::Invalid(format!("file {} is already listed", twin.id))),
            None => Ok(()),
        }
    }

    pub(crate) fn unlist(&mut self, ids: impl IntoIterator<Item = FileId>, now: Revision) {
        for file in ids.into_iter().filter_map(|id| self.by_id.remove(&id)) {
            self.bytes -= file.bytes;
            self.last_unlisted = now;
        }
    }

    /// Does nothing if the file has gone meanwhile, or has a copy on that node.
    pub(crate) fn add_copy(&mut self, id: FileId, copy: FileCopy) {
        if let Some(file) = self.by_id.get_mut(&id).filter(|file| file.copy_on(&copy.node).is_none()) {
            file.copies.push(copy);
        }
    }

    pub(crate) fn drop_copies(&mut self, id: FileId, is_dropped: impl Fn(&FileCopy) -> bool, now: Revision) {
        if self.get(id).is_some_and(|file| file.copies.iter().any(&is_dropped)) {
            self.by_id[&id].copies.retain(|copy| !is_dropped(copy));
            self.last_unlisted = now;
        }
    }
}
