//! Nodes, leases and files.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub ledger: bool,
    pub worker: bool,
    pub store: bool,
    pub query: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: NodeName,
    pub address: String,
    pub zone: Option<String>,
    pub roles: Roles,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub up: bool,
    pub writable: bool,
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub info: NodeInfo,
    pub incarnation: Incarnation,
    pub health: Health,
    pub draining: bool,
}

impl Node {
    pub fn takes_writes(&self) -> bool {
        self.info.roles.store && self.health.up && self.health.writable && !self.draining
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Nodes {
    pub by_name: OrdMap<NodeName, Node>,
    pub removed: OrdSet<NodeName>,
    pub last_incarnation: Incarnation,
}

impl Nodes {
    pub fn get(&self, name: &NodeName) -> Option<&Node> {
        self.by_name.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        self.by_name.values()
    }

    pub fn is_removed(&self, name: &NodeName) -> bool {
        self.removed.contains(name)
    }

    pub fn is_up(&self, name: &NodeName) -> bool {
        self.get(name).is_some_and(|node| node.health.up)
    }

    pub fn copies_required(&self) -> usize {
        self.iter().filter(|node| node.takes_writes()).take(COPIES).count().max(2)
    }

    pub fn check_current(&self, name: &NodeName, incarnation: Incarnation) -> Result<(), Refusal> {
        match self.get(name) {
            Some(node) if node.incarnation == incarnation => Ok(()),
            _ => Err(Refusal::StaleIncarnation(name.clone())),
        }
    }

    pub fn register(&mut self, info: NodeInfo) -> Incarnation {
        self.last_incarnation = self.last_incarnation.next();
        let draining = self.get(&info.name).is_some_and(|node| node.draining);
        let health = Health { up: true, writable: true, problems: Vec::new() };
        self.by_name.insert(info.name.clone(), Node { info, incarnation: self.last_incarnation, health, draining });
        self.last_incarnation
    }

    pub fn get_mut(&mut self, name: &NodeName) -> Result<&mut Node, Refusal> {
        self.by_name.get_mut(name).ok_or_else(|| Refusal::Invalid(format!("there is no node named {name}")))
    }

    pub fn remove(&mut self, name: &NodeName) {
        self.by_name.remove(name);
        self.removed.insert(name.clone());
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    Range(Span),
    Tip,
    Rewrite(Span),
    Decode(DecoderVersion, Span),
    Index(IndexTask),
    Copy,
    Archive,
}

impl Task {
    fn excludes(&self, other: &Task) -> bool {
        match (self, other) {
            (Task::Tip, Task::Tip) => true,
            (Task::Rewrite(a) | Task::Decode(_, a), Task::Rewrite(b) | Task::Decode(_, b)) => a.overlaps(*b),
            (Task::Index(a), Task::Index(b)) => a.excludes(b),
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub epoch: Epoch,
    pub holder: NodeName,
    pub task: Task,
    pub next_seq: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leases {
    pub live: OrdMap<Epoch, Lease>,
    pub last_epoch: Epoch,
    pub fenced_commits: u64,
}

impl Leases {
    pub fn get(&self, epoch: Epoch) -> Option<&Lease> {
        self.live.get(&epoch)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lease> {
        self.live.values()
    }

    pub fn tip(&self) -> Option<&Lease> {
        self.iter().find(|lease| lease.task == Task::Tip)
    }

    pub fn is_free(&self, task: &Task) -> bool {
        !self.iter().any(|lease| lease.task.excludes(task))
    }

    pub fn can_publish(&self, name: CopyName) -> bool {
        name.epoch > self.last_epoch || self.get(name.epoch).is_some_and(|lease| name.seq >= lease.next_seq)
    }

    pub fn grant(&mut self, holder: NodeName, task: Task) -> Result<Lease, Refusal> {
        if !self.is_free(&task) {
            return Err(Refusal::Taken);
        }
        self.last_epoch = self.last_epoch.next();
        let lease = Lease { epoch: self.last_epoch, holder, task, next_seq: 0 };
        self.keep(lease.clone());
        Ok(lease)
    }

    pub fn keep(&mut self, lease: Lease) {
        self.live.insert(lease.epoch, lease);
    }

    pub fn take(&mut self, epoch: Epoch) -> Option<Lease> {
        self.live.remove(&epoch)
    }
}

pub const COPIES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub node: NodeName,
    pub incarnation: Incarnation,
    pub name: CopyName,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub id: FileId,
    pub hash: B256,
    pub bytes: u64,
    pub copies: Vec<Replica>,
}

impl File {
    pub fn copy_on(&self, node: &NodeName) -> Option<&Replica> {
        self.copies.iter().find(|copy| copy.node == *node)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Files {
    pub by_id: OrdMap<FileId, File>,
    pub bytes: u64,
    pub last_unlisted: Revision,
    pub reader_floor: Revision,
}

impl Files {
    pub fn get(&self, id: FileId) -> Option<&File> {
        self.by_id.get(&id)
    }

    pub fn all(&self) -> &OrdMap<FileId, File> {
        &self.by_id
    }

    pub fn list(&mut self, file: File) -> Result<(), Refusal> {
        self.bytes += file.bytes;
        match self.by_id.insert(file.id, file) {
            Some(twin) => Err(Refusal::Invalid(format!("file {} is already listed", twin.id))),
            None => Ok(()),
        }
    }

    pub fn unlist(&mut self, ids: impl IntoIterator<Item = FileId>, now: Revision) {
        for file in ids.into_iter().filter_map(|id| self.by_id.remove(&id)) {
            self.bytes -= file.bytes;
            self.last_unlisted = now;
        }
    }

    pub fn add_copy(&mut self, id: FileId, copy: Replica) {
        if let Some(file) = self.by_id.get_mut(&id).filter(|file| file.copy_on(&copy.node).is_none()) {
            file.copies.push(copy);
        }
    }

    pub fn drop_copies(&mut self, id: FileId, is_dropped: impl Fn(&Replica) -> bool, now: Revision) {
        if self.get(id).is_some_and(|file| file.copies.iter().any(&is_dropped)) {
            self.by_id[&id].copies.retain(|copy| !is_dropped(copy));
            self.last_unlisted = now;
        }
    }
}
