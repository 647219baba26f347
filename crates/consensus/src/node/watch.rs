//! Looking for entries of the record that this node's ledger did not write.
//!
//! Each running member looks several times a second, and *vouches* for its generation to readers for a moment after each
//! look. So a healthy read costs no call to the archive. A look that fails counts too, since questions are answered
//! without the archive. But a process that was frozen vouches for nothing until it has looked again.

use crate::halt::Halt;
use crate::node::{LocalMember, LocalNode};
use crate::record::Header;
use ledger::{Generation, Mark, State};
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};
use std::{convert::Infallible, sync::Arc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// How long a member vouches after it began a look. A new generation waits that out before it shows anything.
pub const VOUCHES_FOR: Duration = Duration::from_secs(1);

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// A look that takes longer counts as failed. It goes on, in case it finds something.
const LOOK_PATIENCE: Duration = Duration::from_millis(400);

const LOOKS_IN_FLIGHT: usize = 8;

/// What a member's looks have shown.
#[derive(Default)]
pub struct Looks {
    /// When the latest began. The monotonic clock may stand still while a machine is suspended, so both are noted.
    began: Option<(Instant, SystemTime)>,
    /// The latest entry that its view lacked.
    unknown: Option<Mark>,
}

impl Looks {
    /// Whether they have found an entry that the ledger with `state` does not know.
    pub fn are_ahead_of(&self, state: &State) -> bool {
        self.unknown.is_some_and(|mark| !has_written(state, mark))
    }
}

pub enum Look {
    /// At some moment of the look, the record had nothing that the view lacks.
    Current,
    /// An entry of the same generation. The view is behind, or it is of machines that were resumed from the past.
    Unknown(Mark),
    Superseded,
}

/// Whether the ledger that has `state` wrote the entry at `mark`.
fn has_written(state: &State, mark: Mark) -> bool {
    state.record.head.number > mark.number || state.record.extends(mark)
}

impl LocalNode {
    /// Looks past this node's view, which must be of `generation`.
    pub async fn look(&self, generation: Generation) -> archive::Result<Look> {
        let (viewed, mut number) = {
            let record = &self.replica.view().record;
            (record.generation, record.head.number + 1)
        };
        if viewed != generation {
            return Ok(Look::Superseded);
        }
        while let Some(entry) = self.record.get(number).await? {
            if entry.header.generation != generation {
                self.note_successor(&entry.header, generation);
                return Ok(Look::Superseded);
            }
            if !has_written(&self.replica.view(), entry.header.end) {
                return Ok(Look::Unknown(entry.header.end));
            }
            number += 1;
        }
        Ok(Look::Current)
    }

    /// Takes in an entry that `generation` did not write, and that comes after all that it did.
    pub fn note_successor(&self, entry: &Header, generation: Generation) {
        if entry.cluster != self.cluster {
            self.alarm.raise(Halt::TakenOver);
        } else if entry.generation.number <= generation.number && entry.generation != generation {
            self.alarm.raise(Halt::Conflict { node: self.node.name.clone(), entry: entry.end.number });
        }
        self.ended.fetch_max(generation.number, Ordering::Relaxed);
    }

    pub fn vouches(&self, member: &LocalMember) -> bool {
        let (looks, view) = (member.looks.lock(), self.replica.view());
        let is_recent = |(monotonic, wall): (Instant, SystemTime)| {
            monotonic.elapsed().max(wall.elapsed().unwrap_or_default()) < VOUCHES_FOR
        };
        looks.began.is_some_and(is_recent)
            && !looks.are_ahead_of(&view)
            && view.record.generation == member.generation
            && self.ended.load(Ordering::Relaxed) < member.generation.number
    }

    pub async fn keep_looking(self: &Arc<Self>, member: &Arc<LocalMember>) -> Infallible {
        while self.replica.view().record.generation != member.generation {
            self.replica.reach(self.replica.revision().next()).await;
        }
        let mut in_flight = JoinSet::new();
        loop {
            while in_flight.try_join_next().is_some() {}
            let began = (Instant::now(), SystemTime::now());
            if in_flight.len() < LOOKS_IN_FLIGHT {
                in_flight.spawn(self.clone().look_for(member.clone(), began));
            } else {
                // Each of those has outlasted its patience, unless the process was frozen, and then the next look tells.
                let (member, waited) = (member.clone(), sleep(LOOK_PATIENCE));
                tokio::spawn(async move { (waited.await, member.note_look(began)) });
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn look_for(self: Arc<Self>, member: Arc<LocalMember>, began: (Instant, SystemTime)) {
        let mut look = Box::pin(async {
            if let Ok(Look::Unknown(mark)) = self.look(member.generation).await {
                let unknown = &mut member.looks.lock().unknown;
                *unknown = Some(unknown.filter(|earlier| earlier.number > mark.number).unwrap_or(mark));
            }
        });
        let is_late = timeout(LOOK_PATIENCE, &mut look).await.is_err();
        member.note_look(began);
        if is_late {
            look.await;
        }
    }
}

impl LocalMember {
    fn note_look(&self, began: (Instant, SystemTime)) {
        let looks = &mut *self.looks.lock();
        looks.began = looks.began.max(Some(began));
    }
}
