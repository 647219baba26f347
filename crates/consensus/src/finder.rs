//! Who leads, as far as this node knows.

use crate::types::{Ballot, MemberInfo};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::watch, time::Instant};

/// A leader that has not answered for this long, which is over one heartbeat interval, may have been replaced.
const DOUBT_AFTER: Duration = Duration::from_millis(450);

/// A leader that has not answered for this long is no longer reported as one.
const FORGET_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    pub ballot: Ballot,
    pub info: MemberInfo,
}

#[derive(Default)]
pub struct Finder {
    newest: watch::Sender<Option<Lead>>,
    answered: Mutex<Option<Instant>>,
}

impl Finder {
    /// The leader with the highest ballot heard of. It may be long gone.
    pub fn newest(&self) -> Option<Lead> {
        self.newest.borrow().clone()
    }

    pub fn current(&self) -> Option<Lead> {
        self.newest().filter(|_| self.has_answered_within(FORGET_AFTER))
    }

    pub fn is_answering(&self) -> bool {
        self.has_answered_within(DOUBT_AFTER)
    }

    pub fn note(&self, lead: Lead) {
        self.newest.send_if_modified(|newest| {
            let is_news = newest.as_ref().is_none_or(|known| known.ballot <= lead.ballot && *known != lead);
            if is_news {
                *newest = Some(lead);
            }
            is_news
        });
    }

    pub fn note_answer(&self) {
        *self.answered.lock() = Some(Instant::now());
    }

    /// Waits until [`Finder::newest`] is no longer `known`.
    pub async fn changed_from(&self, known: &Option<Lead>) {
        self.newest.subscribe().wait_for(|newest| newest != known).await.ok();
    }

    fn has_answered_within(&self, time: Duration) -> bool {
        self.answered.lock().is_some_and(|at| at.elapsed() < time)
    }
}
