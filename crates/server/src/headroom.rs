//! Keeps an import from ending nodes that have too little memory for the lists, which each of them holds.
//!
//! The ledger's own limits must be the same for all, and so cannot go by any machine's size.

use admission::Gauge;
use futures::future::join_all;
use ledger::{Command, NodeName, State};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Lists take up to this many times their stated size while a node saves a snapshot. See journal/lists-in-memory.md.
const PEAK_FACTOR: usize = 3;
/// What a node needs besides, if it only keeps up with the chain.
const OTHER_BYTES: usize = 256 << 20;
/// Smaller lists end no node that runs at all.
const SMALL_BYTES: usize = 16 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The most memory that a node's process could have now.
#[derive(Serialize, Deserialize)]
struct Capacity;

impl net::Call for Capacity {
    const NAME: &'static str = "memory.capacity";
    type Reply = Option<usize>;
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error(
    "each node needs {} MiB of memory for the lists that this import would make, and {node} has {}: give it more, or import less",
    .needed >> 20, .capacity >> 20
)]
pub struct TooSmall {
    node: NodeName,
    capacity: usize,
    needed: usize,
}

pub fn serve(gauge: impl Gauge + Clone + Send + Sync + 'static, routes: &mut net::Routes) {
    routes.handle(move |Capacity| {
        let mut gauge = gauge.clone();
        store::blocking(move || gauge.read().map(|usage| usage.resident + usage.free))
    });
}

/// A node that is down, or cannot tell its memory, holds up no import.
pub async fn check(peers: &net::Peers, view: &State, command: &Command) -> Result<(), TooSmall> {
    let lists = net::on_disk::waiting(|| view.bytes_of_lists_after(command));
    let Some(lists) = lists.filter(|&bytes| bytes > SMALL_BYTES) else { return Ok(()) };
    let needed = PEAK_FACTOR * lists + OTHER_BYTES;
    let asked = view.nodes.iter().filter(|node| node.health.up).map(|node| async move {
        let capacity = peers.call(&node.info.callee(), &Capacity, CALL_TIMEOUT).await.ok()??;
        (capacity < needed).then(|| TooSmall { node: node.info.name.clone(), capacity, needed })
    });
    let too_small = join_all(Vec::from_iter(asked)).await.into_iter().flatten();
    too_small.min_by_key(|it| it.capacity).map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Ledger, LocalLedger, NodeInfo, Ownership, Roles};

    #[derive(Clone)]
    struct Machine(usize);

    impl Gauge for Machine {
        fn read(&mut self) -> Option<admission::Usage> {
            Some(admission::Usage { resident: self.0 / 2, free: self.0 / 2 })
        }

        fn release(&mut self) {}
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn an_import_is_refused_if_any_node_is_too_small_for_it() {
        let (credentials, mut ledger, mut servers) = (net::testing::credentials(), None, Vec::new());
        for (name, mib) in [("large", 4096), ("small", 384)] {
            let ((listener, address), mut routes) = (net::testing::listener().await, net::Routes::default());
            let info = NodeInfo { name: name.into(), address, zone: None, roles: Roles::ALL };
            ledger.get_or_insert_with(|| LocalLedger::new(info.clone())).join(info);
            serve(Machine(mib << 20), &mut routes);
            servers.push(routes.serve(listener, &credentials).unwrap());
        }
        let (ledger, peers) = (ledger.unwrap(), net::Peers::new(&credentials).unwrap());
        ledger.apply(Command::Found(Default::default())).unwrap();
        let row = Ownership { wallet: Default::default(), from_block: 0, to_block: None };
        let import =
            |funds: std::ops::Range<u32>| Command::ImportFunds(funds.map(|it| (it.to_string(), vec![row])).collect());
        let refused_for = async |funds| check(&peers, &ledger.view(), &import(funds)).await.err().map(|it| it.node);

        assert_eq!(refused_for(0..20_000).await, None);
        ledger.apply(import(0..20_000)).unwrap();
        assert_eq!(refused_for(20_000..40_000).await, Some("small".into()));
        ledger.apply(import(20_000..40_000)).unwrap();
        // It adds nothing.
        assert_eq!(refused_for(0..40_000).await, None);
    }
}
