//! Whether this node's clock may speak for the cluster. The ledger has none, and takes a node's word that a session is over.

use super::{Result, unavailable};
use crate::node::Node;
use futures::{StreamExt, stream::FuturesUnordered};
use jiff::{SignedDuration, Timestamp};
use ledger::Ledger;
use query_log::ReadClock;
use std::time::Duration;

/// A sign-out may wait this long for a silent node.
const TIMEOUT: Duration = Duration::from_millis(500);

/// Clocks agree within this part of `revocation_seconds`. A session is renewed at half, so it does not lapse by such a clock.
const TOLERANCE_DIVISOR: i32 = 4;

/// Fails if sign-in is on, and the clocks of the nodes with the ledger role outvote this one's.
pub(super) async fn check(node: &Node) -> Result<()> {
    let Some(limit) = node.ledger.view().access.sign_in.as_ref().map(|it| it.revocation_time()) else { return Ok(()) };
    match is_outvoted(readings(node), limit / TOLERANCE_DIVISOR).await {
        true => Err(unavailable("its clock differs from most other nodes'")),
        false => Ok(()),
    }
}

/// The time by the middle one of this node's clock and those of the nodes with the ledger role.
pub async fn median(node: &Node) -> Timestamp {
    let mut times: Vec<Timestamp> = readings(node).filter_map(std::future::ready).collect().await;
    times.push(Timestamp::now());
    times.sort();
    times[times.len() / 2]
}

/// Lasts for the rest of the second of `now`. Tokens are dated in whole seconds, and one that is issued after it must work.
pub fn second_after(now: Timestamp) -> tokio::time::Sleep {
    tokio::time::sleep(Duration::from_millis(1000 - now.as_millisecond().rem_euclid(1000) as u64))
}

/// Of the other nodes with the ledger role.
fn readings(node: &Node) -> FuturesUnordered<impl Future<Output = Option<Timestamp>>> {
    let view = node.ledger.view();
    let up = view.nodes.iter().filter(|it| it.info.roles.ledger && it.health.up);
    let others = up.filter(|it| it.info.name != *node.ledger.vitals().node()).map(|it| it.info.address.clone());
    others.map(|address| async move { node.peers.call(&address, &ReadClock, TIMEOUT).await.ok() }).collect()
}

/// Whether most clocks, counting this one, are behind it, or most are ahead. So the middle one is never outvoted.
///
/// A reading is taken between its request and its reply, so no delay makes it differ.
async fn is_outvoted(
    mut readings: FuturesUnordered<impl Future<Output = Option<Timestamp>>>,
    tolerance: SignedDuration,
) -> bool {
    let (asked, mut agreeing, mut behind, mut ahead) = (Timestamp::now(), 1, 0usize, 0);
    while behind.abs_diff(ahead) + readings.len() > agreeing
        && let Some(reading) = readings.next().await
    {
        match reading {
            Some(time) if time < asked - tolerance => behind += 1,
            Some(time) if time > Timestamp::now() + tolerance => ahead += 1,
            Some(_) => agreeing += 1,
            None => {}
        }
    }
    behind.abs_diff(ahead) > agreeing
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const TOLERANCE: SignedDuration = SignedDuration::from_mins(1);

    async fn reading(hours_ahead: Option<i64>) -> Option<Timestamp> {
        Some(Timestamp::now() + SignedDuration::from_hours(hours_ahead?))
    }

    #[test]
    fn a_clock_is_outvoted_only_by_most_of_those_that_are_read() {
        let judge =
            |others: [Option<i64>; 2]| is_outvoted(others.map(reading).into_iter().collect(), TOLERANCE).now_or_never();
        for others in [[Some(-1), Some(-1)], [Some(1), Some(1)]] {
            assert_eq!(judge(others), Some(true), "{others:?}");
        }
        for others in [[Some(0), Some(0)], [Some(1), Some(0)], [Some(1), Some(-1)], [Some(1), None], [None, None]] {
            assert_eq!(judge(others), Some(false), "{others:?}");
        }
    }

    #[test]
    fn a_paused_node_does_not_delay_a_clock_that_another_agrees_with() {
        let readings = [std::future::pending().boxed(), reading(Some(0)).boxed()];
        assert_eq!(is_outvoted(readings.into_iter().collect(), TOLERANCE).now_or_never(), Some(false));
    }
}
