//! The end of the log: numbered slots, each of which names a round and is taken by whichever node came first.
//!
//! An archive that loses slots gives their numbers out again, and may get the old ones back. So a slot only decides who goes
//! first. The spools remember the last round too, and a round that is no ancestor of the newest becomes a [`Branch`] of it.

use super::{Books, Branch, FORMAT, Round, RoundId, SLOTS, read_slot};
use crate::Loss;
use crate::account::Accounts;
use crate::archived::Objects;
use crate::piece::Piece;
use crate::spool::LastRound;
use anyhow::Result;
use archive::{Appended, Archive, Error, Position};
use jiff::Timestamp;

const GONE_BACK: &str = "the archive lacks rounds of the query log that it once had, and no store that is up has them";

/// As it was when it was read.
#[derive(Clone)]
pub(crate) struct Head {
    /// The newest round that can be read.
    pub round: Round,
    /// Those that it does not list yet.
    branches: Vec<Branch>,
    /// That of the last slot.
    position: Position,
    /// Whether the last slot can be read.
    is_sound: bool,
    /// Whether the last slot names another round than `round`.
    has_moved: bool,
}

impl Head {
    pub fn empty() -> Self {
        let (round, branches) = Default::default();
        Self { round, branches, position: Position::START, is_sound: true, has_moved: false }
    }

    pub async fn last_slot(archive: &Archive) -> Result<u64> {
        Ok(archive.log(SLOTS).last_number().await?)
    }

    /// Slot 0 stands for the empty log.
    pub async fn has_slot(archive: &Archive, slot: u64) -> Result<bool> {
        Ok(slot == 0 || read_slot(archive, slot).await?.is_some())
    }

    pub async fn load(objects: &Objects, now: Timestamp) -> Result<Self> {
        let (last, mut head, mut unread) = (Self::last_slot(&objects.archive).await?, Self::empty(), Vec::new());
        for slot in (1..=last).rev() {
            let (id, position) = RoundId::read(&objects.archive, slot).await?;
            if let Some(round) = Round::read(objects, id).await? {
                (head.round, head.position) = (round, position.unwrap_or_default());
                break;
            }
            unread.push(id);
        }
        head.branches.extend(unread.into_iter().map(|round| {
            let (since, error) = (head.round.whole_until(), round.unreadable());
            Branch { round, time: None, loss: Loss { since, until: now, node: None, error } }
        }));
        (head.is_sound, head.position.number) = (head.position.number == last, last);
        Ok(head)
    }

    /// Makes the log include a round that a spool has `remembered`.
    pub async fn include(&mut self, objects: &Objects, remembered: LastRound) -> Result<()> {
        let (id, time) = (remembered.id(), remembered.time);
        if !self.round.includes(objects, id, time).await? {
            match Round::read(objects, id).await?.filter(|round| round.time == time && time >= self.round.time) {
                // Its books agree with the spools, so the log goes on from it.
                Some(newer) => {
                    let older = std::mem::replace(&mut self.round, newer);
                    self.has_moved = true;
                    if !self.round.includes(objects, older.id, older.time).await? {
                        self.add_branch(objects, older.id, older.time).await?;
                    }
                }
                None => self.add_branch(objects, id, time).await?,
            }
        }
        // It stands in for what was only guessed from its slot, and from earlier ones.
        let is_covered = |it: RoundId| it == id || (it.nonce.is_none() && it.number <= remembered.slot);
        self.branches.retain(|it| it.time.is_some() || !is_covered(it.round));
        Ok(())
    }

    /// This log's rounds from before its `time` are its ancestors, so its own entries are later than theirs.
    pub(super) async fn add_branch(&mut self, objects: &Objects, id: RoundId, time: Timestamp) -> Result<()> {
        let (mut ancestor, mut end) = (Round::default(), id.number.min(self.round.id.number + 1));
        while ancestor.id.number + 1 < end {
            let middle = ancestor.id.number.midpoint(end);
            match self.round.ancestor(objects, middle).await? {
                Some(round) if round.time <= time => ancestor = round,
                _ => end = middle,
            }
        }
        let loss = Loss { since: ancestor.whole_until(), until: time, node: None, error: GONE_BACK.into() };
        self.branches.push(Branch { round: id, time: Some(time), loss });
        Ok(())
    }

    /// A mark that outlived a lost round names its stream as lost. That ends when the round is back, as a branch.
    pub async fn settle_by_branches(&self, objects: &Objects, accounts: &mut Accounts) -> Result<()> {
        for branch in self.round.branches.iter().chain(&self.branches) {
            if !accounts.are_whole()
                && let Some(round) = branch.read(objects).await?
            {
                accounts.settle_by(&round.books.accounts);
            }
        }
        Ok(())
    }

    /// The number of the last slot, whether or not it can be read.
    pub fn slot(&self) -> u64 {
        self.position.number
    }

    /// Whether the last slot leads to less than this has.
    pub fn is_unsaved(&self) -> bool {
        !self.is_sound || self.has_moved || !self.branches.is_empty()
    }

    pub async fn is_newest(&self, archive: &Archive) -> Result<bool> {
        Ok(Self::last_slot(archive).await? == self.slot())
    }

    pub fn successor(&self, pieces: Vec<Piece>, books: Books, time: Timestamp) -> Round {
        let id = RoundId { number: self.round.id.number + 1, nonce: Some(rand::random()) };
        let branches = [&self.round.branches[..], &self.branches].concat();
        Round { id, time, pieces, earlier: self.round.spans(), branches, released: self.round.released, books }
    }

    /// Writes this head's successor. Returns false if another node has taken the slot.
    pub async fn append(&self, objects: &Objects, round: &Round) -> Result<bool> {
        objects.archive.create(&round.id.name(), postcard::to_extend(round, vec![FORMAT])?.into()).await?;
        let (slots, content) = (objects.archive.log(SLOTS), postcard::to_extend(&round.id, vec![FORMAT])?.into());
        let appended = match self.is_sound {
            true => slots.append(self.position, content).await,
            false => slots.mend(self.position, content).await.map(Appended::Done),
        };
        match appended {
            Ok(Appended::Done(_)) => Ok(true),
            Ok(Appended::Taken(_)) | Err(Error::Lacks { .. }) => {
                objects.archive.delete(&round.id.name()).await.ok();
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }
}
