//! A tree of the mirrors that need a large message at about the same time, so that they can pass it to one another.

use ledger::Revision;
use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// How many others are sent to each mirror that needs a large message.
const FAN_OUT: usize = 2;

/// How long after it asked a mirror is offered to others, and an encoded snapshot is kept for them.
pub const SHARED_FOR: Duration = Duration::from_secs(10);

/// The open places, oldest first.
#[derive(Default)]
pub struct Relays(Mutex<VecDeque<Place>>);

#[derive(Clone)]
struct Place {
    parent: String,
    /// The revision that the parent was on its way to.
    bound_for: Revision,
    since: Instant,
}

impl Relays {
    /// Gives a place to the mirror at `address`, which is between two revisions. Returns its parent, unless it is the root.
    ///
    /// A place that is left from an earlier message will not do: its parent may need this one too, and be sent to its child.
    pub fn place(&self, address: &str, seen: Revision, bound_for: Revision) -> Option<String> {
        let mut places = self.0.lock();
        places.retain(|place| place.bound_for > seen && place.since.elapsed() < SHARED_FOR && place.parent != address);
        let parent = places.pop_front().map(|place| place.parent);
        places.extend(std::iter::repeat_n(Place { parent: address.into(), bound_for, since: Instant::now() }, FAN_OUT));
        parent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_large_message_has_a_tree_of_its_own() {
        let relays = Relays::default();
        let parents = |mirrors: [&str; 4], seen, bound_for| {
            mirrors.map(|mirror| relays.place(mirror, Revision(seen), Revision(bound_for)).unwrap_or_default())
        };
        assert_eq!(parents(["a", "b", "c", "d"], 0, 5), ["", "a", "a", "b"]);
        assert_eq!(parents(["c", "b", "d", "a"], 5, 6), ["", "c", "c", "b"]);
    }
}
