//! The snapshot that a mirror is receiving, so that it can pass each piece on at once.

use crate::node::relays::SHARED_FOR;
use bytes::Bytes;
use ledger::Revision;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

pub type Piece = (Bytes, Ending);

/// What the pieces since the last ending add up to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    More,
    Requests,
    /// Nothing: they were part of a snapshot that broke off, if there are any. One of this revision follows.
    SnapshotBegins(Revision),
    Snapshot,
    /// A [`Referral`](crate::node::relays::Referral) to the mirror that is to be asked for the next message. The feed ends here.
    Referral,
}

#[derive(Default)]
pub struct Incoming(watch::Sender<Transfer>);

#[derive(Default)]
struct Transfer {
    /// Counts the transfers, since one that breaks off is followed by another.
    serial: u64,
    /// Zero while there is none.
    revision: Revision,
    pieces: Vec<Piece>,
}

/// The transfer that a relay is passing on to one mirror, and how many of its pieces have gone.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    serial: u64,
    sent: usize,
}

/// Adds to one transfer. Its pieces are dropped a while after this is.
pub struct Receiving(watch::Sender<Transfer>);

impl Incoming {
    pub fn begin(&self, revision: Revision) -> Receiving {
        let pieces = vec![(Bytes::new(), Ending::SnapshotBegins(revision))];
        self.0.send_modify(|transfer| *transfer = Transfer { serial: transfer.serial + 1, revision, pieces });
        Receiving(self.0.clone())
    }

    /// Waits for the next piece of a snapshot that is past `seen`. If another transfer has begun, it is that one's first.
    pub async fn next_piece(&self, seen: Revision, cursor: &mut Cursor) -> Piece {
        let sent_of = |transfer: &Transfer| if transfer.serial == cursor.serial { cursor.sent } else { 0 };
        let mut transfers = self.0.subscribe();
        let has_more = |transfer: &Transfer| transfer.revision > seen && sent_of(transfer) < transfer.pieces.len();
        let transfer = transfers.wait_for(has_more).await.expect("this is the sender");
        let sent = sent_of(&transfer);
        *cursor = Cursor { serial: transfer.serial, sent: sent + 1 };
        transfer.pieces[sent].clone()
    }
}

impl Cursor {
    pub fn has_begun(self) -> bool {
        self.sent > 0
    }
}

impl Receiving {
    pub fn push(&self, piece: Piece) {
        self.0.send_modify(|transfer| transfer.pieces.push(piece));
    }
}

impl Drop for Receiving {
    fn drop(&mut self) {
        let (transfers, serial) = (self.0.clone(), self.0.borrow().serial);
        let expire = move |transfer: &mut Transfer| {
            if transfer.serial == serial {
                *transfer = Transfer { serial, ..Transfer::default() };
            }
        };
        tokio::spawn(async move {
            sleep(SHARED_FOR).await;
            transfers.send_modify(expire);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test(start_paused = true)]
    async fn pieces_are_passed_on_before_the_last_has_come_and_a_new_transfer_starts_over() {
        let (incoming, mut cursor) = (Incoming::default(), Cursor::default());
        let mut ready = |seen| {
            std::iter::from_fn(|| incoming.next_piece(Revision(seen), &mut cursor).now_or_never()).collect::<Vec<_>>()
        };
        let begins = |revision| (Bytes::new(), Ending::SnapshotBegins(Revision(revision)));
        let (first, last) = ((Bytes::from("a"), Ending::More), (Bytes::from("b"), Ending::Snapshot));
        let broken = incoming.begin(Revision(5));
        broken.push(first.clone());
        assert_eq!(ready(5), []);
        assert_eq!(ready(0), [begins(5), first]);
        drop(broken);
        let second = incoming.begin(Revision(6));
        second.push(last.clone());
        sleep(2 * SHARED_FOR).await;
        assert_eq!(ready(0), [begins(6), last]);
        drop(second);
        sleep(2 * SHARED_FOR).await;
        assert!(incoming.0.borrow().pieces.is_empty());
    }
}
