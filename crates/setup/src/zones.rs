//! What a cluster would lack after the loss of each of its zones.

use ledger::{NodeInfo, Roles};
use std::collections::BTreeSet;

/// What an event takes in one copy, and in its indexes, on the chains that `docs/performance.md` measures.
const EVENT_BYTES: u64 = 68;
const INDEX_BYTES: u64 = 26;

/// The operator's estimate. `init` sees neither the nodes' disks nor the chain.
#[derive(Default, clap::Args)]
pub struct Sizes {
    /// The events that history will have. With --disk-gib, it says if the stores are too small to lose a zone
    #[arg(long, value_name = "N", requires = "disk_gib")]
    events: Option<u64>,
    /// The free room on each store's disk
    #[arg(long, value_name = "GIB", requires = "events")]
    disk_gib: Option<u64>,
}

impl Sizes {
    pub fn warning(&self, nodes: &[NodeInfo]) -> Option<String> {
        let (events, room) = (self.events?, self.disk_gib?.saturating_mul(1 << 30));
        let stores = nodes.iter().filter(|node| node.roles.store).map(|node| (node.failure_domain(), room));
        let [all, indexes] = [EVENT_BYTES, INDEX_BYTES].map(|bytes| events.saturating_mul(bytes));
        store::Shortfall::of(stores, all, || indexes).describe()
    }
}

/// One sentence for each zone whose loss would stop the cluster, with what to add.
pub fn warnings<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Vec<String> {
    let nodes: Vec<&NodeInfo> = nodes.into_iter().collect();
    let zones: BTreeSet<&String> = nodes.iter().filter_map(|node| node.zone.as_ref()).collect();
    let members = || nodes.iter().filter(|node| node.roles.ledger);
    // With members in three, the leader can and does keep every zone below half of the votes.
    let are_votes_spread = BTreeSet::from_iter(members().map(|node| node.failure_domain())).len() >= 3;
    let warning = |zone: &String| {
        let is_inside = |node: &&&NodeInfo| node.zone.as_ref() == Some(zone);
        let outside = |has: fn(&Roles) -> bool| nodes.iter().filter(|it| has(&it.roles) && !is_inside(it)).count();
        let needs = [
            (!are_votes_spread && members().any(|it| is_inside(&it)), "nodes with the ledger role in three zones"),
            (outside(|roles| roles.store) < 2, "two stores outside it"),
            (outside(|roles| roles.worker) == 0, "a worker outside it"),
            (outside(|roles| roles.query) == 0, "a query node outside it"),
        ];
        let needs: Vec<&str> = needs.iter().filter(|(is_lacking, _)| *is_lacking).map(|(_, need)| *need).collect();
        (!needs.is_empty())
            .then(|| format!("the loss of zone {zone} could stop the cluster, which needs {}", needs.join(", and ")))
    };
    zones.into_iter().filter_map(warning).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a zone's letter, a number, and the initials of the node's roles.
    fn nodes(nodes: &str) -> Vec<NodeInfo> {
        let node = |word: &str| {
            let [ledger, worker, store, query] = ['L', 'W', 'S', 'Q'].map(|role| word.contains(role));
            let zone = (!word.starts_with('n')).then(|| word[..1].to_owned());
            NodeInfo { name: word.into(), address: String::new(), zone, roles: Roles { ledger, worker, store, query } }
        };
        nodes.split(' ').map(node).collect()
    }

    fn warned(layout: &str) -> Vec<String> {
        warnings(&nodes(layout))
    }

    #[test]
    fn disks_that_are_too_small_to_lose_a_zone_are_named_with_what_they_lack() {
        let warning = |disk_gib| Sizes { events: Some(1 << 30), disk_gib }.warning(&nodes("a1S b1S c1S c2L"));
        assert_eq!([warning(None), warning(Some(65))], [None, None]);
        assert!(warning(Some(30)).is_some_and(|it| it.contains("by 105 GiB in all") && it.ends_with("would not")));
        assert!(warning(Some(20)).is_some_and(|it| it.ends_with("Holdings alone need 15 GiB more")));
    }

    #[test]
    fn a_layout_that_survives_any_zone_or_has_none_gets_no_warning() {
        for nodes in ["a1LWSQ b1LWSQ c1LWSQ", "a1LWSQ a2LS a3L b1LWSQ b2S c1L", "n1LWSQ n2LS n3LS"] {
            assert_eq!(warned(nodes), [""; 0], "{nodes}");
        }
    }

    #[test]
    fn a_warning_names_the_zone_and_what_is_lacking() {
        let stops = |zone, needs| format!("the loss of zone {zone} could stop the cluster, which needs {needs}");
        let votes = "nodes with the ledger role in three zones";
        assert_eq!(warned("a1LWSQ a2L b1LWSQ c1WSQ"), [stops("a", votes), stops("b", votes)]);
        assert_eq!(warned("a1LWS a2S b1LSQ c1LQ"), [stops("a", "two stores outside it, and a worker outside it")]);
    }
}
