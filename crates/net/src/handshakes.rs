//! A bound on the connections that are being made to each peer.
//!
//! Callers give up on a peer that is overloaded, and call again. If each attempt began a handshake and dropped it, the peer
//! would have time for nothing else. So few run at once, and one whose caller has gone is finished for the next.

use crate::pool::Pool;
use parking_lot::Mutex;
use std::{collections::HashMap, io, sync::Arc, time::Duration};
use tokio::runtime::{self, Handle};
use tokio::sync::{Semaphore, oneshot, watch};

/// For each peer and runtime.
const AT_ONCE: usize = 4;

/// After this long a handshake holds up no other, and lasts only while its caller waits. The peer may have lost power.
const LONGEST_TURN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Handshakes(Mutex<HashMap<(runtime::Id, String), Queue>>);

#[derive(Clone)]
struct Queue {
    turns: Arc<Semaphore>,
    /// Why the last one failed. Those who waited for it fail too, so a dead peer costs them one timeout in all.
    failure: watch::Sender<String>,
}

impl Handshakes {
    /// A connection that `connect` makes in its turn, unless `idle` has one by then.
    pub async fn connection<C: Send + 'static>(
        &self,
        idle: &Arc<Pool<C>>,
        address: &str,
        connect: impl Future<Output = io::Result<C>> + Send + 'static,
    ) -> io::Result<C> {
        let new = || Queue { turns: Arc::new(Semaphore::new(AT_ONCE)), failure: watch::Sender::default() };
        let queue = self.0.lock().entry((Handle::current().id(), address.into())).or_insert_with(new).clone();
        let mut failures = queue.failure.subscribe();
        let turn = tokio::select! {
            biased;
            _ = failures.changed() => return Err(io::Error::other(queue.failure.borrow().clone())),
            turn = queue.turns.clone().acquire_owned() => turn,
        };
        if let Some(connection) = idle.take(address) {
            return Ok(connection);
        }
        let (idle, address, (mut caller, made)) = (idle.clone(), address.to_owned(), oneshot::channel());
        tokio::spawn(async move {
            let mut turn = Some(turn);
            let abandoned = async {
                tokio::time::sleep(LONGEST_TURN).await;
                turn.take();
                caller.closed().await;
            };
            let result = tokio::select! {
                biased;
                result = connect => result,
                () = abandoned => return,
            };
            if let Err(error) = &result {
                queue.failure.send_replace(error.to_string());
            }
            if let Err(Ok(connection)) = caller.send(result) {
                idle.keep(&address, connection);
            }
        });
        made.await.map_err(io::Error::other)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use tokio::time::{Instant, sleep, timeout};

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn impatient_callers_begin_few_handshakes_and_leave_them_to_the_next() {
        let (handshakes, idle, begun) = (Handshakes::default(), Pool::new(), Arc::new(AtomicUsize::new(0)));
        let connect = |begun: Arc<AtomicUsize>| async move {
            begun.fetch_add(1, Relaxed);
            sleep(2 * SECOND).await;
            Ok(())
        };
        let call = |_| timeout(SECOND / 10, handshakes.connection(&idle, "peer", connect(begun.clone())));
        for _ in 0..15 {
            assert!(join_all((0..100).map(call)).await.iter().all(Result::is_err));
        }
        sleep(SECOND).await;
        assert!(call(0).await.is_ok());
        assert_eq!(begun.load(Relaxed), AT_ONCE);
    }

    #[tokio::test(start_paused = true)]
    async fn all_who_wait_for_a_dead_peer_fail_with_the_first() {
        let (handshakes, idle, began) = (Handshakes::default(), Pool::<()>::new(), Instant::now());
        let connect = || async {
            sleep(SECOND).await;
            Err(io::ErrorKind::TimedOut.into())
        };
        let results = join_all((0..100).map(|_| handshakes.connection(&idle, "peer", connect()))).await;
        assert!(results.iter().all(Result::is_err) && began.elapsed() < 2 * SECOND);
    }
}
