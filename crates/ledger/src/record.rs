//! How far the ledger is recorded in the archive, and what waits for that.
//!
//! The record holds the ledger's requests in numbered entries. The leader commits a [`RecordStep::Cut`], appends the
//! requests through it, and commits [`RecordStep::Recorded`]. Only that step moves W, activates a decoder, makes a
//! version or gives a right, so no state shows one that the record could not give again. Revocations, changes of nodes and
//! disputes take effect at their commit.
//!
//! A state that has begun no generation has no record, and holds nothing back. So the logs of 0.4.0 replay as they ran.

use crate::command::require;
use crate::stored::guarded;
use crate::{Command, DecoderVersion, NodeName, Outcome, Refusal, Revision, SessionChange, State, Subject, Watermark};
use corvid::{B256, Height};
use imbl::Vector;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A generation raises each counter to a multiple of this, which is above whatever a lost tail of the log gave out.
pub const COUNTS_PER_GENERATION: u64 = 1 << 32;

/// A member that has missed more needs the archive to join.
const FOLLOWED_GENERATIONS: usize = 100;

/// One run of Raft, from an entry of the record until too few of its members are left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation {
    /// Zero before the first.
    pub number: u64,
    /// The ID of the request that began it. Numbers repeat if the archive and the disks go back together.
    pub id: u128,
}

/// An entry of the record, and the state at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub number: u64,
    pub revision: Revision,
    pub lineage: B256,
}

/// The names of the voters: one set, or two while they change. A quorum is a majority of each.
pub type Voters = BTreeSet<BTreeSet<NodeName>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordStep {
    /// The last request of entry `entry`, and the first of a generation. It never passes through Raft.
    Begin { entry: u64, generation: u64, voters: Voters, above: Revision },
    /// The record's next entry may end here.
    Cut(Voters),
    /// The record has an entry that ends at this cut.
    Recorded(Mark),
    /// The record is damaged or has gone back, and is about to be written anew. The archive may have lost files too.
    Mend,
}

/// How soon a state should be recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The record has all of it.
    None,
    Low,
    /// Files wait to be collected, or have been uploaded.
    Medium,
    /// W, an admin or a dispute waits.
    High,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recording {
    pub generation: Generation,
    /// The last entry that is known to be in the record.
    pub head: Mark,
    /// According to that entry.
    pub voters: Voters,
    /// Where the entry after `head` may end. There are several only if leaders change meanwhile.
    cuts: Vector<Cut>,
    waiting: Vector<Waiting>,
    /// The files that were uploaded since `head`, and when. A restore would not find them yet.
    pub(crate) uploads: Vector<(Revision, crate::FileId)>,
    /// The last [`RecordStep::Mend`], until a listing of the archive has shown which files it still has.
    pub mended_at: Option<Revision>,
    /// [`State::first_owed_block`] is not below this.
    pub(crate) uploaded_to: Height,
    /// The last [`RecordStep::Mend`], until the stores have put back what the archive lacks of the query log.
    #[serde(deserialize_with = "crate::stored::added_since_0_5")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub query_log_owed: Option<Revision>,
    /// The latest generations that this one has gone on from, newest first, each with the last entry that was taken over.
    #[serde(deserialize_with = "crate::stored::added_since_0_5")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub follows: Vector<(Generation, u64)>,
    #[serde(deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub(crate) repairs: crate::archived::Repairs,
}

/// What comes into force once the requests through `revision` are recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Cut {
    revision: Revision,
    lineage: B256,
    voters: Voters,
    decoder: DecoderVersion,
    watermark: Option<Watermark>,
}

/// A request that is not acknowledged until it is recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Waiting {
    revision: Revision,
    id: u128,
    /// Its command and subjects, if it takes effect only then.
    held: Option<(Arc<Command>, Vec<Subject>)>,
}

impl Command {
    /// Whether it makes a version, a period or a key that answers name.
    fn is_held_back(&self) -> bool {
        matches!(
            self,
            Self::ImportFunds(_)
                | Self::ImportStagedFunds(_)
                | Self::RemoveFund(_)
                | Self::ImportTokens(_)
                | Self::AddAbi(_)
                | Self::ClosePeriod(_)
                | Self::RotateSigningKey { .. }
        )
    }

    /// Whether it is acknowledged only once it is recorded.
    pub fn awaits_record(&self) -> bool {
        let is_founding = matches!(self, Self::Found(_) | Self::FoundInParts(_));
        let is_of_nodes = matches!(self, Self::SetDraining { .. } | Self::RemoveNode { .. });
        let is_sign_out = matches!(self, Self::Sessions(SessionChange::Close(_) | SessionChange::Void(_)));
        // A restore is refused until the record has this.
        let ends_mending = matches!(self, Self::ReportArchive(crate::ArchiveReport::QueryLogPutBack(_)));
        matches!(self, Self::Admin(_) | Self::Commit { work: crate::Work::Workpapers(_), .. })
            || ends_mending
            || is_founding
            || is_of_nodes
            || is_sign_out
            || self.changes_rights()
            || self.is_held_back()
    }
}

impl Recording {
    pub fn has_begun(&self) -> bool {
        self.generation.number > 0
    }

    /// The marks that the entry after `head` may have, if this ledger wrote it.
    pub fn cuts(&self) -> impl DoubleEndedIterator<Item = Mark> {
        let number = self.head.number + 1;
        self.cuts.iter().map(move |cut| Mark { number, revision: cut.revision, lineage: cut.lineage })
    }

    /// Whether a record that ends at `mark` has nothing that this ledger lacks, and all that it knows to be recorded.
    pub fn extends(&self, mark: Mark) -> bool {
        self.head == mark || self.cuts().any(|cut| cut == mark)
    }

    /// Whether the request `id` is committed, and waits to be recorded.
    pub fn awaits(&self, id: u128) -> bool {
        self.waiting.iter().any(|waiting| waiting.id == id)
    }

    /// The ID of the last request that waits to be recorded.
    pub fn last_awaited(&self) -> Option<u128> {
        self.waiting.last().map(|waiting| waiting.id)
    }

    /// How many changes are committed, and wait to be recorded.
    pub fn waiting_changes(&self) -> usize {
        self.waiting.len()
    }

    /// The voters at the last cut.
    pub fn voters_at_cut(&self) -> &Voters {
        self.cuts.last().map_or(&self.voters, |cut| &cut.voters)
    }

    /// Where W will stand once a cut is recorded.
    pub(crate) fn coming_watermark_ends(&self) -> impl Iterator<Item = Height> {
        self.cuts.iter().filter_map(|cut| Some(cut.watermark.as_ref()?.checkpoint.end()))
    }

    pub(crate) fn upgrade_subjects(&mut self) {
        for (_, subjects) in self.waiting.iter_mut().filter_map(|waiting| waiting.held.as_mut()) {
            *subjects = subjects.iter().map(Subject::upgraded).collect();
        }
    }

    /// Replaces the held commands for which `rewrite` gives another.
    pub(crate) fn rewrite_held(&mut self, rewrite: impl Fn(&Command) -> Option<Command>) {
        for (command, _) in self.waiting.iter_mut().filter_map(|waiting| waiting.held.as_mut()) {
            if let Some(rewritten) = rewrite(command) {
                *command = rewritten.into();
            }
        }
    }

    /// The commands that are held back, in order, with their subjects.
    pub(crate) fn held(&self) -> impl Iterator<Item = (&Command, &[Subject])> {
        self.waiting
            .iter()
            .filter_map(|waiting| waiting.held.as_ref())
            .map(|(command, subjects)| (&**command, &**subjects))
    }
}

impl State {
    /// The result of the request `id`, unless it is unknown here or waits to be recorded.
    pub fn recorded_result(&self, id: u128) -> Option<Result<Outcome, Refusal>> {
        self.result(id).filter(|_| !self.record.awaits(id))
    }

    /// The last revision that no disk can take back.
    pub fn recorded_revision(&self) -> Revision {
        if self.record.has_begun() { self.record.head.revision } else { self.revision }
    }

    pub fn urgency(&self) -> Urgency {
        let (recorded, decoder) = (self.recorded_revision(), self.next_decoder());
        if !self.record.waiting.is_empty() || decoder != self.decoders.active || self.next_watermark(decoder).is_some()
        {
            Urgency::High
        } else if self.files.last_unlisted > recorded || !self.record.uploads.is_empty() {
            Urgency::Medium
        } else if self.revision > recorded.next() {
            // The step that says what is recorded needs no entry of its own.
            Urgency::Low
        } else {
            Urgency::None
        }
    }

    /// Notes that the request being applied is not to be acknowledged yet.
    pub(crate) fn await_record(&mut self, id: u128) {
        if self.record.has_begun() && self.record.waiting.last().is_none_or(|last| last.id != id) {
            self.record.waiting.push_back(Waiting { revision: self.revision, id, held: None });
        }
    }

    /// Refuses the requests whose held commands `is_replaced` picks. Each still gets its result only once it is recorded.
    pub(crate) fn refuse_held(&mut self, is_replaced: impl Fn(&Self, &Command) -> bool) {
        for Waiting { revision, id, held } in self.record.waiting.clone() {
            if held.is_some_and(|(command, _)| is_replaced(self, &command)) {
                self.withdraw_receipt(revision);
                self.remember(id, Err(Refusal::Replaced));
            }
        }
    }

    /// Keeps what takes effect only once an admitted command is recorded, and returns what is to be done now.
    pub(crate) fn hold_back(&mut self, id: u128, command: Command, subjects: Vec<Subject>) -> Result<Command, Refusal> {
        let (due, is_held) = match &command {
            _ if !self.record.has_begun() => return Ok(command),
            it if it.changes_rights() && self.rules.holds_back_rights() => self.split_change_of_rights(it)?,
            it if it.is_held_back() => (Command::Noop, true),
            _ => return Ok(command),
        };
        if !is_held {
            return Ok(due);
        }
        if !self.rules.serialises_changes() {
            self.last_changes.set(&subjects, Revision(u64::MAX));
        }
        self.record.waiting.push_back(Waiting { revision: self.revision, id, held: Some((command.into(), subjects)) });
        Ok(due)
    }

    pub(crate) fn take_step(&mut self, id: u128, step: RecordStep) -> Result<(), Refusal> {
        match step {
            RecordStep::Begin { entry, generation, voters, above } => {
                self.record.follows.push_front((self.record.generation, self.record.head.number));
                self.record.follows.truncate(FOLLOWED_GENERATIONS);
                self.begin(Generation { number: generation, id }, above);
                self.record.head = Mark { number: entry, revision: self.revision, lineage: self.lineage };
                self.record.voters = voters;
            }
            RecordStep::Cut(voters) => {
                let (revision, lineage, decoder) = (self.revision, self.lineage, self.next_decoder());
                let watermark = self.next_watermark(decoder);
                self.record.cuts.push_back(Cut { revision, lineage, voters, decoder, watermark });
            }
            RecordStep::Recorded(mark) => {
                let nth = self.record.cuts().position(|cut| cut == mark);
                require!(nth.is_some(), "entry {} of the record ends at no open cut", mark.number);
                let Cut { voters, decoder, watermark, .. } = self.record.cuts.remove(nth.unwrap_or(0));
                self.record.cuts.clear();
                (self.record.head, self.record.voters) = (mark, voters);
                self.show(decoder, watermark.filter(|_| !self.owes_archive()));
                self.release_through(mark.revision);
            }
            RecordStep::Mend => [self.record.mended_at, self.record.query_log_owed] = [Some(self.revision); 2],
        }
        Ok(())
    }

    /// All that came before is in the record. Requests that came after it may have been lost, with any counter or name.
    fn begin(&mut self, generation: Generation, above: Revision) {
        let skip = |counter: &mut u64| *counter = (above.0.max(*counter) + 1).next_multiple_of(COUNTS_PER_GENERATION);
        skip(&mut self.revision.0);
        let granted = self.leases.last_epoch;
        skip(&mut self.leases.last_epoch.0);
        self.pack_folders.begin(generation, granted, self.leases.last_epoch.next());
        skip(&mut self.nodes.last_incarnation.0);
        skip(&mut self.index_generation.0);
        self.revoke_where(|_| true);
        self.files.last_unlisted = self.revision;
        self.record.generation = generation;
        // A tail that was lost may have shown it, whatever the archive has lost since.
        if let Some(cut) = std::mem::take(&mut self.record.cuts).into_iter().rfind(|cut| cut.watermark.is_some()) {
            self.show(cut.decoder, cut.watermark);
        }
        self.show_all();
        self.release_through(self.revision);
    }

    fn release_through(&mut self, recorded: Revision) {
        self.record.uploads = self.record.uploads.iter().copied().filter(|(at, _)| *at > recorded).collect();
        while self.record.waiting.front().is_some_and(|first| first.revision <= recorded) {
            let Some(Waiting { id, held: Some((command, subjects)), .. }) = self.record.waiting.pop_front() else {
                continue;
            };
            self.last_changes.set(&subjects, self.revision);
            let mut next = self.clone();
            let result = guarded(|| next.execute(id, Arc::unwrap_or_clone(command)));
            if result.is_ok() {
                *self = next;
            }
            if self.result(id) != Some(Err(Refusal::Replaced)) {
                self.remember(id, result);
            }
        }
    }
}
