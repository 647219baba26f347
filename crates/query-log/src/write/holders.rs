//! Which spools a new stream goes to.

use crate::links::running;
use crate::stream::Holder;
use ledger::{NodeInfo, NodeName, State};
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// Any two in different zones let a line count, so one that is slow or lost holds up no answer.
pub(super) const HOLDERS: usize = 3;

/// How long a holder that failed or was slow is passed over, while others will do.
pub(super) const SHUNNED: Duration = Duration::from_secs(10);

/// The holders that have lately failed a writer.
#[derive(Default)]
pub(super) struct Troubles(HashMap<NodeName, Trouble>);

struct Trouble {
    time: Instant,
    /// It answered that its disk takes no lines.
    is_refusal: bool,
}

impl Troubles {
    pub fn note(&mut self, node: &NodeName, is_refusal: bool) {
        self.0.insert(node.clone(), Trouble { time: Instant::now(), is_refusal });
    }

    fn within(&self, node: &NodeName, period: Duration) -> Option<&Trouble> {
        self.0.get(node).filter(|trouble| trouble.time.elapsed() < period)
    }

    pub fn has_none(&self, node: &NodeName, period: Duration) -> bool {
        self.within(node, period).is_none()
    }
}

/// The writer's own spool comes first, and then those of other zones. A node without a zone is one by itself.
pub(super) fn choose(view: &State, own: &NodeName, troubles: &Troubles) -> Vec<Holder> {
    let mut nodes = Vec::from_iter(running(view).map(|node| &node.info));
    // Nodes of like rank in their zones hold each other's streams, which spreads the load.
    let rank = |info: &NodeInfo| nodes.iter().filter(|it| it.shares_zone_with(info) && it.name < info.name).count();
    let own_rank = nodes.iter().find(|info| info.name == *own).map_or(0, |info| rank(info));
    let places: HashMap<_, _> = nodes.iter().map(|&info| (&info.name, rank(info).wrapping_sub(own_rank))).collect();
    nodes.sort_by_key(|info| (places[&info.name], info.name < *own));

    let (is_spread, mut chosen) = (must_spread(view, troubles), Vec::<&NodeInfo>::new());
    while chosen.len() < HOLDERS && !nodes.is_empty() {
        let cost = |nth: &usize| {
            let repeats_zone = chosen.iter().any(|other| other.shares_zone_with(nodes[*nth]));
            let trouble = troubles.within(&nodes[*nth].name, SHUNNED).map(|it| (it.is_refusal, it.time));
            (is_spread && chosen.len() == 1 && repeats_zone, trouble, repeats_zone)
        };
        chosen.push(nodes.remove((0..nodes.len()).min_by_key(cost).expect("some are left")));
    }
    grouped(&chosen, is_spread)
}

/// Whether one of `holders` is down, or a zone has gone or come back since they were chosen.
pub(super) fn are_outdated(view: &State, holders: &[Holder], troubles: &Troubles) -> bool {
    let nodes = holders.iter().filter_map(|holder| view.nodes.get(&holder.node)).filter(|node| node.health.up);
    grouped(&Vec::from_iter(nodes.map(|node| &node.info)), must_spread(view, troubles)) != holders
}

/// Two of one zone suffice only while no other zone has a node that is up and takes lines. One that is merely silent is
/// waited for, until the ledger lists it as down.
fn must_spread(view: &State, troubles: &Troubles) -> bool {
    let takes_lines = |info: &&NodeInfo| troubles.within(&info.name, SHUNNED).is_none_or(|it| !it.is_refusal);
    ledger::are_spread(running(view).map(|node| &node.info).filter(takes_lines))
}

fn grouped(nodes: &[&NodeInfo], is_spread: bool) -> Vec<Holder> {
    let group =
        |nth: usize| (0..nth).find(|&first| is_spread && nodes[first].shares_zone_with(nodes[nth])).unwrap_or(nth);
    (0..nodes.len()).map(|nth| Holder { node: nodes[nth].name.clone(), group: group(nth) }).collect()
}
