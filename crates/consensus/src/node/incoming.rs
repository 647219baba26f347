//! The large messages that a mirror is receiving, so that it can pass each piece on at once, before it applies anything.

use crate::node::relays::{Need, SHARED_FOR};
use bytes::Bytes;
use ledger::Revision;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tokio::{sync::watch, time::sleep};

pub type Piece = (Bytes, Ending);

/// What the pieces since the last ending add up to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    More,
    Requests,
    /// Nothing yet. A snapshot follows, or requests in several pieces.
    Begins(Heading),
    Snapshot,
    /// A [`Referral`](crate::node::relays::Referral) to the mirror that is to be asked for the next message. The feed ends here.
    Referral,
}

impl Ending {
    pub fn ends_message(&self) -> bool {
        !matches!(self, Self::More | Self::Begins(_))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    pub need: Need,
    /// The message brings a mirror that has seen one of these to their end.
    pub serves: Range<Revision>,
}

/// The latest message of each kind, while it arrives and for a while after.
#[derive(Default)]
pub struct Incoming(watch::Sender<Vec<(Heading, Cursor)>>);

/// One message, and how many of its pieces have gone to one mirror.
#[derive(Clone)]
pub struct Cursor {
    pieces: watch::Receiver<Vec<Piece>>,
    sent: usize,
}

/// Adds to one message. If that is not whole when this is dropped, it has broken off for all who are being passed it.
pub struct Receiving {
    messages: watch::Sender<Vec<(Heading, Cursor)>>,
    pieces: watch::Sender<Vec<Piece>>,
}

impl Incoming {
    pub fn begin(&self, heading: Heading) -> Receiving {
        let (sender, pieces) = watch::channel(vec![(Bytes::new(), Ending::Begins(heading.clone()))]);
        self.0.send_modify(|messages| {
            messages.retain(|(earlier, _)| earlier.need != heading.need);
            messages.push((heading, Cursor { pieces, sent: 0 }));
        });
        Receiving { messages: self.0.clone(), pieces: sender }
    }

    /// Waits for a message of this kind that takes a mirror past `seen`.
    pub async fn find(&self, need: Need, seen: Revision) -> Cursor {
        let (mut messages, mut found) = (self.0.subscribe(), None);
        let has_one = |messages: &Vec<(Heading, Cursor)>| {
            found = messages.iter().find(|(it, _)| it.need == need && it.serves.contains(&seen)).cloned();
            found.is_some()
        };
        drop(messages.wait_for(has_one).await);
        found.expect("this is the sender").1
    }
}

impl Cursor {
    /// `None` once the message has ended or broken off.
    pub async fn next(&mut self) -> Option<Piece> {
        let piece = self.pieces.wait_for(|pieces| self.sent < pieces.len()).await.ok()?[self.sent].clone();
        self.sent += 1;
        Some(piece)
    }
}

impl Receiving {
    pub fn push(&self, piece: Piece) {
        self.pieces.send_modify(|pieces| pieces.push(piece));
    }
}

impl Drop for Receiving {
    fn drop(&mut self) {
        let (messages, own) = (self.messages.clone(), self.pieces.subscribe());
        let forget = move || messages.send_modify(|all| all.retain(|(_, it)| !it.pieces.same_channel(&own)));
        if self.pieces.borrow().last().is_some_and(|(_, ending)| ending.ends_message()) {
            tokio::spawn(async move {
                sleep(SHARED_FOR).await;
                forget();
            });
        } else {
            self.pieces.send_replace(Vec::new());
            forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn heading(need: Need, serves: Range<u64>) -> Heading {
        Heading { need, serves: Revision(serves.start)..Revision(serves.end) }
    }

    fn find(incoming: &Incoming, need: Need, seen: u64) -> Option<Cursor> {
        incoming.find(need, Revision(seen)).now_or_never()
    }

    fn ready(cursor: &mut Cursor) -> Vec<Piece> {
        std::iter::from_fn(|| cursor.next().now_or_never().flatten()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn pieces_are_passed_on_before_the_last_has_come_and_after_the_next_message_has_begun() {
        let (incoming, begins) = (Incoming::default(), heading(Need::Requests, 3..5));
        let (first, last) = ((Bytes::from("a"), Ending::More), (Bytes::from("b"), Ending::Requests));
        let receiving = incoming.begin(begins.clone());
        receiving.push(first.clone());
        assert_eq!(
            [2, 3, 4, 5].map(|seen| find(&incoming, Need::Requests, seen).is_some()),
            [false, true, true, false]
        );
        assert!(find(&incoming, Need::Snapshot, 3).is_none());
        let mut cursor = find(&incoming, Need::Requests, 4).unwrap();
        assert_eq!(ready(&mut cursor), [(Bytes::new(), Ending::Begins(begins)), first]);
        receiving.push(last.clone());
        drop(receiving);
        let _next = incoming.begin(heading(Need::Requests, 5..6));
        sleep(2 * SHARED_FOR).await;
        assert_eq!(ready(&mut cursor), [last]);
        assert!(find(&incoming, Need::Requests, 5).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_that_breaks_off_ends_at_once_and_a_whole_one_is_kept_for_a_while() {
        let (incoming, begins) = (Incoming::default(), heading(Need::Snapshot, 0..5));
        let broken = incoming.begin(begins.clone());
        let mut cursor = find(&incoming, Need::Snapshot, 0).unwrap();
        drop(broken);
        assert_eq!(cursor.next().now_or_never(), Some(None));
        assert!(find(&incoming, Need::Snapshot, 0).is_none());
        incoming.begin(begins).push((Bytes::new(), Ending::Snapshot));
        assert_eq!(ready(&mut find(&incoming, Need::Snapshot, 0).unwrap()).len(), 2);
        sleep(2 * SHARED_FOR).await;
        assert!(incoming.0.borrow().is_empty());
    }
}
