//! What a cluster would lack after the loss of each of its zones.

use ledger::{NodeInfo, Roles};
use std::collections::BTreeSet;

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
    fn warned(nodes: &str) -> Vec<String> {
        let node = |word: &str| {
            let [ledger, worker, store, query] = ['L', 'W', 'S', 'Q'].map(|role| word.contains(role));
            let zone = (!word.starts_with('n')).then(|| word[..1].to_owned());
            NodeInfo { name: word.into(), address: String::new(), zone, roles: Roles { ledger, worker, store, query } }
        };
        warnings(&Vec::from_iter(nodes.split(' ').map(node)))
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
