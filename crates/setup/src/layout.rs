//! Which of a new cluster's nodes get the ledger role.

use super::NodeSpec;
use super::config::Role;
use std::collections::BTreeSet;

/// The names of the nodes that were given no roles, and should have the ledger's. They are taken from the zones in turn.
pub fn default_members(nodes: &[NodeSpec]) -> BTreeSet<&str> {
    let is_named = |node: &&NodeSpec| node.roles.iter().flatten().any(|&role| role == Role::Ledger);
    let mut members: Vec<&NodeSpec> = nodes.iter().filter(is_named).collect();
    let zones: BTreeSet<&String> = nodes.iter().filter_map(|node| node.zone.as_ref()).collect();
    let wanted = match nodes.len() {
        ..5 => 3,
        // The sixth stands by, so that four voters are up again after the loss of any zone.
        _ if zones.len() >= 3 && members.len() < 5 => 6,
        _ => 5,
    };
    let mut chosen = BTreeSet::new();
    while members.len() < wanted {
        let free = nodes.iter().filter(|node| node.roles.is_none() && !chosen.contains(&*node.name));
        let zone_mates =
            |node: &&NodeSpec| members.iter().filter(|it| it.zone.is_some() && it.zone == node.zone).count();
        let Some(next) = free.min_by_key(zone_mates) else { break };
        chosen.insert(&*next.name);
        members.push(next);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's zone is its letter, unless that is `n`.
    fn members(nodes: &str) -> String {
        let spec = |node: &str| {
            let (name, options) = node.split_at(2);
            let zone = if name.starts_with('n') { String::new() } else { format!(",zone={}", &name[..1]) };
            format!("{name}=host:7401{zone}{options}").parse().unwrap()
        };
        let nodes: Vec<NodeSpec> = nodes.split(' ').map(spec).collect();
        Vec::from_iter(default_members(&nodes)).join(" ")
    }

    #[test]
    fn the_ledger_role_goes_round_the_zones_in_whatever_order_the_nodes_are_listed() {
        assert_eq!(members("a1 a2 a3 b1 b2 b3 c1 c2 c3"), "a1 a2 b1 b2 c1 c2");
        assert_eq!(members("a1 a2 b1 c1"), "a1 b1 c1");
        assert_eq!(members("a1,roles=ledger a2,roles=ledger a3 b1 b2 c1,roles=store c2 c3"), "b1 b2 c2 c3");
    }

    #[test]
    fn without_zones_the_first_five_or_three_nodes_get_it() {
        assert_eq!(members("n1 n2 n3 n4 n5 n6 n7"), "n1 n2 n3 n4 n5");
        assert_eq!(members("n1 n2 n3 n4"), "n1 n2 n3");
    }
}
