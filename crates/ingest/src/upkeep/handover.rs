//! Which chores a node does: its own, and in its turn those of a worker that makes no progress with them.

use super::plan::Chore;
use crate::turns;
use corvid::Height;
use ledger::{NodeName, State, falls_to};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// How long a worker may leave its first chore of a kind undone: one that answers may wait for, and any other.
const PATIENCE_SHORT: Duration = Duration::from_secs(5);
const PATIENCE_LONG: Duration = Duration::from_secs(60);

/// For each worker and kind of chore, where its first one begins, and since when.
///
/// The age of a chore would not do: a worker that is well takes hours to decode its share of history.
#[derive(Default)]
pub(super) struct Queues(BTreeMap<(NodeName, u8), (Height, Instant)>);

impl Queues {
    /// Those of `all` that fall to `node`, its own first among equals. `all` are sorted, and each has its owner.
    pub fn share(&mut self, view: &State, node: &NodeName, all: &[(Chore, NodeName)], now: Instant) -> Vec<Chore> {
        let (before, mut is_mine) = (std::mem::take(&mut self.0), BTreeMap::new());
        let mut chores = Vec::new();
        for (chore, owner) in all {
            let (kind, patience) = kind_of(*chore);
            let judge = || {
                let (queue, start) = ((owner.clone(), kind), chore.span().start);
                let since = before.get(&queue).filter(|(first, _)| *first == start).map_or(now, |(_, since)| *since);
                self.0.insert(queue, (start, since));
                let others = turns::line(view, start).into_iter().filter(|other| *other != owner);
                falls_to(node, &Vec::from_iter([owner].into_iter().chain(others)), now - since, patience)
            };
            if *is_mine.entry((owner, kind)).or_insert_with(judge) {
                chores.push((kind, owner != node, *chore));
            }
        }
        chores.sort_unstable();
        chores.into_iter().map(|(.., chore)| chore).collect()
    }
}

/// In order of urgency, each with its patience.
fn kind_of(chore: Chore) -> (u8, Duration) {
    match chore {
        Chore::Restore(_) => (0, PATIENCE_SHORT),
        Chore::Compact(_) => (1, PATIENCE_LONG),
        Chore::Decode(..) => (2, PATIENCE_SHORT),
        Chore::Convert(_) => (3, PATIENCE_LONG),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use corvid::Span;
    use ledger::{DecoderVersion, Ledger, LocalLedger, NodeInfo, Roles};

    #[test]
    fn decoding_is_handed_on_only_while_its_owner_gets_no_further() {
        let node = |name: &str| NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL };
        let view = LocalLedger::new(node("a")).join(node("b")).view();
        let chore = |nth: u64| Chore::Decode(DecoderVersion(1), Span::new(64 * nth, 64 * (nth + 1)));
        let all = Vec::from_iter((0..100).map(|nth| (chore(nth), NodeName::from("a"))));
        let (mut queues, began) = (Queues::default(), Instant::now());
        let mut share_of_b = |done: usize, seconds| {
            queues.share(&view, &"b".into(), &all[done..], began + Duration::from_secs(seconds)).len()
        };
        assert!((0..60).all(|second| share_of_b(second as usize, second) == 0));
        assert_eq!([share_of_b(59, 62), share_of_b(59, 65), share_of_b(60, 66)], [0, 41, 0]);
    }
}
