//! Who leads, as far as this node knows, and by which way it answers.

use crate::messages::Lead;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::{sync::watch, time::Instant};

/// A leader that has not answered for this long, which is over one heartbeat interval, may have been replaced.
const DOUBT_AFTER: Duration = Duration::from_millis(450);

/// A leader that has not answered directly for this long is also asked through another member. It leaves a second
/// before the leader would list this node as down.
const DETOUR_AFTER: Duration = Duration::from_millis(700);

/// A leader that has not answered for this long is no longer reported as one.
const FORGET_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Finder {
    newest: watch::Sender<Option<Lead>>,
    answered: Mutex<Option<Instant>>,
    /// When it last answered directly, or else was first heard of.
    silent_since: Mutex<Option<Instant>>,
    /// The address of the member through which it last answered, while it does not answer directly.
    detour: watch::Sender<Option<String>>,
}

impl Finder {
    /// The leader with the highest generation and ballot heard of. It may be long gone.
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
            let rank = |lead: &Lead| (lead.generation.number, lead.ballot);
            let is_news = newest.as_ref().is_none_or(|known| rank(known) <= rank(&lead) && *known != lead);
            if is_news {
                *newest = Some(lead);
                *self.silent_since.lock() = Some(Instant::now());
            }
            is_news
        });
    }

    /// `through` is the member that forwarded the question, if any.
    pub fn note_answer(&self, through: Option<&str>) {
        *self.answered.lock() = Some(Instant::now());
        if through.is_none() {
            *self.silent_since.lock() = Some(Instant::now());
        }
        let through = through.filter(|_| self.needs_detour()).map(String::from);
        self.detour.send_if_modified(|detour| std::mem::replace(detour, through) != *detour);
    }

    pub fn needs_detour(&self) -> bool {
        self.silent_since.lock().is_some_and(|since| since.elapsed() > DETOUR_AFTER)
    }

    pub fn detour(&self) -> Option<String> {
        self.detour.borrow().clone()
    }

    /// Waits until there is a [`Finder::detour`].
    pub async fn next_detour(&self) -> String {
        let mut detours = self.detour.subscribe();
        detours.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()).expect("this has the sender")
    }

    /// Waits until [`Finder::newest`] is no longer `known`.
    pub async fn changed_from(&self, known: &Option<Lead>) {
        self.newest.subscribe().wait_for(|newest| newest != known).await.ok();
    }

    fn has_answered_within(&self, time: Duration) -> bool {
        self.answered.lock().is_some_and(|at| at.elapsed() < time)
    }
}
