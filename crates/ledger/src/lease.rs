//! Who may write what. Every grant has a new epoch, and only a live epoch can commit.

use crate::command::require;
use crate::stored::holdings_index::IndexTask;
use crate::{CopyName, DecoderVersion, Epoch, NodeName, Refusal, accounts::Family, runs::RunTask};
use corvid::Span;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    /// Backfill pending blocks. The span shrinks as its lower part is committed.
    Range(Span),
    /// Follow the blocks above the frontier.
    Tip,
    /// Store the settled segments of exactly this span anew: to compact them, or because their files are lost.
    Rewrite(Span),
    /// Add a decoder version's outcomes to the settled segments of exactly this span.
    Decode(DecoderVersion, Span),
    /// Only logs of 0.6.0 and earlier have it.
    Index(IndexTask),
    /// Add and drop copies of listed files, or upload them to the archive. Any number of nodes may at once.
    Copy,
    /// Add to the query log. Any number of nodes may at once.
    Archive,
    Locate(RunTask),
    Accounts(Family, RunTask),
    Sums(crate::sums::JobId),
    /// Write a family's table of emitters anew.
    Emitters(Family),
    /// Add one entry to the workpapers.
    Workpapers,
    /// Its holder has held up a job, and comes last for others meanwhile. Nothing is committed under it.
    Rest,
}

impl Task {
    /// Only the first runs of the index by account may be [lone](crate::File::is_lone).
    pub fn allows_lone_files(&self) -> bool {
        matches!(self, Task::Accounts(_, RunTask::Build))
    }

    /// Whether a second node may [race](crate::Command::Race) its holder. It ends with one commit, and anyone can do it.
    pub fn may_be_raced(&self) -> bool {
        let is_shard = matches!(self, Task::Locate(RunTask::Shard(..)) | Task::Accounts(_, RunTask::Shard(..)));
        is_shard || matches!(self, Task::Rewrite(_) | Task::Decode(..) | Task::Sums(_))
    }

    pub(crate) fn excludes(&self, other: &Task) -> bool {
        match (self, other) {
            (Task::Tip, Task::Tip) | (Task::Workpapers, Task::Workpapers) => true,
            (Task::Rewrite(a) | Task::Decode(_, a), Task::Rewrite(b) | Task::Decode(_, b)) => a.overlaps(*b),
            (Task::Index(a), Task::Index(b)) => a.excludes(b),
            (Task::Locate(RunTask::Shard(..)) | Task::Accounts(_, RunTask::Shard(..)) | Task::Sums(_), _) => {
                self == other
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub epoch: Epoch,
    pub holder: NodeName,
    pub task: Task,
    /// Names with a lower sequence number have been published or never can be.
    pub next_seq: u64,
}

impl Lease {
    /// Refuses a name that its commit may not list, since what has that name may have been collected.
    pub(crate) fn check_name(&self, name: CopyName) -> Result<(), Refusal> {
        require!(name.epoch == self.epoch && name.seq >= self.next_seq, "{name} cannot be published");
        Ok(())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leases {
    live: OrdMap<Epoch, Lease>,
    pub last_epoch: Epoch,
    /// How many commits were refused because their lease had ended.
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

    /// Whether no live lease stands in the way of `task`.
    pub fn is_free(&self, task: &Task) -> bool {
        self.rivals(task).next().is_none()
    }

    /// Those that do, from the oldest.
    pub fn rivals<'a>(&'a self, task: &'a Task) -> impl Iterator<Item = &'a Lease> {
        self.iter().filter(move |lease| lease.task.excludes(task))
    }

    /// Whether a commit could still list a copy of this name. Once false, it is false in every later state.
    pub fn can_publish(&self, name: CopyName) -> bool {
        name.epoch > self.last_epoch || self.get(name.epoch).is_some_and(|lease| name.seq >= lease.next_seq)
    }

    /// It is granted only if its newest rival is that `beside`. The older ones end.
    pub(crate) fn grant(&mut self, holder: NodeName, task: Task, beside: Option<Epoch>) -> Result<Lease, Refusal> {
        if self.rivals(&task).last().map(|rival| rival.epoch) != beside {
            return Err(Refusal::Taken);
        }
        self.end_rivals(&task, beside);
        self.last_epoch = self.last_epoch.next();
        let lease = Lease { epoch: self.last_epoch, holder, task, next_seq: 0 };
        self.keep(lease.clone());
        Ok(lease)
    }

    /// Of the leases in a race, only the first to commit may. So none commits after a rival has changed what it read.
    pub(crate) fn end_rivals(&mut self, task: &Task, but: Option<Epoch>) {
        if task.may_be_raced() {
            let ended = Vec::from_iter(self.rivals(task).map(|rival| rival.epoch).filter(|&it| Some(it) != but));
            ended.into_iter().for_each(|epoch| _ = self.take(epoch));
        }
    }

    pub(crate) fn keep(&mut self, lease: Lease) {
        self.live.insert(lease.epoch, lease);
    }

    pub(crate) fn take(&mut self, epoch: Epoch) -> Option<Lease> {
        self.live.remove(&epoch)
    }
}
