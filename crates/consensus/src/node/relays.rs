//! A tree of the mirrors that need a large message at about the same time, so that they can pass it to one another.
//!
//! No ring of mirrors can wait for each other, whichever members refer them and however stale their places are. Each
//! referral has a ticket, and a mirror that waits for a relay itself keeps only those waiting whose tickets are later than
//! its own. So tickets fall along every chain of waits.

use ledger::Revision;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, SystemTime};
use tokio::time::Instant;

/// How many others are sent to each mirror that needs a large message.
const FAN_OUT: usize = 2;

/// How long after it asked a mirror is offered to others, and an encoded snapshot is kept for them.
pub const SHARED_FOR: Duration = Duration::from_secs(10);

/// What a member would have had to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    Requests,
    Snapshot,
}

/// A mirror's claim on its relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Any order rules out a ring. That of time also keeps the waits that are worth it, since parents come first.
    number: u128,
    pub need: Need,
}

impl Ticket {
    /// Whether its holder may wait for a relay that has nothing for it yet, and that itself waits with `relays`, if at all.
    pub fn may_wait_behind(self, relays: Option<Self>) -> bool {
        relays.is_none_or(|relays| relays.number < self.number)
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Referral {
    pub relay: String,
    pub ticket: Ticket,
}

#[derive(Clone, Default)]
pub struct Relays {
    /// The open ones, oldest first.
    places: VecDeque<Place>,
    last_ticket: u128,
}

#[derive(Clone)]
struct Place {
    parent: String,
    need: Need,
    /// The mirrors that have seen one of these are brought further by the message that the parent is getting.
    serves: Range<Revision>,
    /// When that message leaves the member.
    since: Instant,
}

impl Relays {
    /// Gives a place to the mirror at `address`, whose next message takes it over `step`, and says when that message
    /// leaves the member. A root gets no referral, and has its own `turn`.
    pub fn place(
        &mut self,
        address: &str,
        need: Need,
        step: Range<Revision>,
        takes_referral: bool,
        turn: Instant,
    ) -> (Instant, Option<Referral>) {
        self.places.retain(|place| place.since.elapsed() < SHARED_FOR && place.parent != address);
        let nth = self.places.iter().position(|place| place.need == need && place.serves.contains(&step.start));
        let parent = nth.filter(|_| takes_referral).and_then(|nth| self.places.remove(nth));
        let (end, since) = parent.as_ref().map_or((step.end, turn), |it| (it.serves.end, it.since.max(Instant::now())));
        let serves = if need == Need::Snapshot { Revision(0) } else { step.start }..end;
        self.places.extend(std::iter::repeat_n(Place { parent: address.into(), need, serves, since }, FAN_OUT));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
        self.last_ticket = now.max(self.last_ticket + 1);
        (since, parent.map(|place| Referral { relay: place.parent, ticket: Ticket { number: self.last_ticket, need } }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    fn parents(relays: &mut Relays, mirrors: [&str; 4], need: Need, step: Range<u64>) -> [String; 4] {
        let step = Revision(step.start)..Revision(step.end);
        let referrals = mirrors.map(|mirror| relays.place(mirror, need, step.clone(), true, Instant::now()).1);
        referrals.map(|referral| referral.map(|it| it.relay).unwrap_or_default())
    }

    #[tokio::test(start_paused = true)]
    async fn a_referral_is_due_when_its_root_has_its_turn() {
        let (mut relays, turn) = (Relays::default(), |seconds| Instant::now() + Duration::from_secs(seconds));
        let mut place = |mirror, takes_referral, own| {
            let (due, referral) = relays.place(mirror, Need::Snapshot, Revision(0)..Revision(9), takes_referral, own);
            (due, referral.is_some())
        };
        assert_eq!(place("a", true, turn(1)), (turn(1), false));
        assert_eq!(place("b", true, turn(2)), (turn(1), true));
        assert_eq!(place("c", false, turn(2)), (turn(2), false));
    }

    #[test]
    fn each_large_message_has_a_tree_of_its_own() {
        let relays = &mut Relays::default();
        assert_eq!(parents(relays, ["a", "b", "c", "d"], Need::Requests, 3..5), ["", "a", "a", "b"]);
        assert_eq!(parents(relays, ["c", "b", "d", "a"], Need::Requests, 5..6), ["", "c", "c", "b"]);
        // No relay that has only later requests is asked for earlier ones, or for a whole state.
        assert_eq!(parents(relays, ["e", "f", "g", "h"], Need::Requests, 1..3), ["", "e", "e", "f"]);
        assert_eq!(parents(relays, ["i", "j", "k", "l"], Need::Snapshot, 1..6), ["", "i", "i", "j"]);
    }

    const MIRRORS: [&str; 3] = ["0", "1", "2"];
    const NEWEST: u64 = 2;
    const FAR_AHEAD: u128 = u128::MAX / 2;

    #[derive(Clone, Copy, PartialEq)]
    enum Doing {
        Nothing,
        Fetching,
        Waiting(usize, Ticket),
    }

    /// Mirrors that are two messages behind two members.
    #[derive(Clone)]
    struct World {
        members: [Relays; 2],
        mirrors: [(u64, Doing); 3],
    }

    impl World {
        fn ticket_of(&self, mirror: usize) -> Option<Ticket> {
            if let (_, Doing::Waiting(_, ticket)) = self.mirrors[mirror] { Some(ticket) } else { None }
        }

        /// Each world that one mirror's next step can lead to. A member may be wrong about how far a message goes.
        fn successors(&self, mirror: usize) -> Vec<Self> {
            let with = |mut world: Self, state| {
                world.mirrors[mirror] = state;
                world
            };
            let (seen, doing) = self.mirrors[mirror];
            let ask = |(member, end): (usize, u64)| {
                let mut world = self.clone();
                let step = Revision(seen)..Revision(end);
                let (_, referral) =
                    world.members[member].place(MIRRORS[mirror], Need::Requests, step, true, Instant::now());
                with(
                    world,
                    (seen, referral.map_or(Doing::Fetching, |it| Doing::Waiting(it.relay.parse().unwrap(), it.ticket))),
                )
            };
            match doing {
                Doing::Nothing if seen == NEWEST => Vec::new(),
                Doing::Nothing => (seen + 1..=NEWEST).flat_map(|end| [(0, end), (1, end)]).map(ask).collect(),
                Doing::Fetching => vec![with(self.clone(), (seen + 1, Doing::Nothing))],
                Doing::Waiting(relay, _) if self.mirrors[relay].0 > seen => {
                    vec![with(self.clone(), (seen + 1, Doing::Nothing))]
                }
                Doing::Waiting(relay, ticket) if ticket.may_wait_behind(self.ticket_of(relay)) => Vec::new(),
                Doing::Waiting(..) => vec![with(self.clone(), (seen, Doing::Fetching))],
            }
        }

        /// What decides its future. Of the tickets, that is only their order and whose clock made them.
        fn key(&self) -> String {
            let tickets = [0, 1, 2].map(|mirror| self.ticket_of(mirror).map(|it| it.number));
            let ranks = tickets.map(|own| (tickets.iter().filter(|&&it| it < own).count(), own > Some(FAR_AHEAD)));
            let mirrors = self.mirrors.map(|(seen, doing)| match doing {
                Doing::Waiting(relay, _) => (seen, false, Some(relay)),
                other => (seen, other == Doing::Fetching, None),
            });
            let places =
                self.members.each_ref().map(|it| Vec::from_iter(it.places.iter().map(|it| (&it.parent, &it.serves))));
            format!("{ranks:?} {mirrors:?} {places:?}")
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_no_order_of_referrals_do_mirrors_wait_for_each_other() {
        // The second member's clock agrees with the first's, or is far ahead.
        for last_ticket in [0, FAR_AHEAD] {
            let members = [Relays::default(), Relays { last_ticket, ..Relays::default() }];
            let (mut open, mut known) = (vec![World { members, mirrors: [(0, Doing::Nothing); 3] }], HashSet::new());
            while let Some(world) = open.pop() {
                let next = Vec::from_iter((0..MIRRORS.len()).flat_map(|mirror| world.successors(mirror)));
                let is_done = world.mirrors.iter().all(|(seen, _)| *seen == NEWEST);
                assert!(is_done || !next.is_empty(), "only a time-out ends this: {}", world.key());
                open.extend(next.into_iter().filter(|it| known.insert(it.key())));
            }
            println!("{} states", known.len());
            assert!(known.len() > 10_000);
        }
    }
}
