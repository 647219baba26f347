//! The leader's judgement of each node's health: from its own heartbeats, from how long its processes last, and from what
//! those who write to it find.

use crate::zones::can_commit;
use crate::{Health, Heartbeat, Incarnation, Node, NodeName, Nodes};
use std::collections::BTreeMap;
use std::time::Duration;

/// Silence after which a node is listed as down and loses the tip. It bounds the lag when the tip owner fails.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_millis(1750);

/// What a new leader allows the last one instead of [`NODE_TIMEOUT`]: the election has shown its silence already.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(600);

/// After this many processes in a row that were not heard for [`STEADY`], a node is held down until one is.
const BRIEF_RUNS: u32 = 3;
const STEADY: Duration = Duration::from_secs(3);

/// A node that was cut off complains of everyone. Once it is heard again, it has this long to find them well.
const RETURN_TIME: Duration = Duration::from_secs(5);

/// What a leader has heard from the nodes since `started`.
#[derive(Debug, Default)]
pub(crate) struct Hearing {
    pub started: Duration,
    pub last: BTreeMap<NodeName, (Duration, Heartbeat)>,
    /// The leader before this one, until it is heard.
    pub suspect: Option<NodeName>,
    runs: BTreeMap<NodeName, Run>,
    /// When each node last ended a silence.
    returns: BTreeMap<NodeName, Duration>,
}

/// A node's listed process.
#[derive(Debug)]
struct Run {
    incarnation: Incarnation,
    since: Duration,
    is_steady: bool,
    /// How many just before it never became steady.
    brief_before: u32,
}

impl Hearing {
    pub fn new(started: Duration) -> Self {
        Self { started, ..Self::default() }
    }

    pub fn hear(&mut self, mut heartbeat: Heartbeat, now: Duration) {
        if now - self.last_heard(&heartbeat.node) > NODE_TIMEOUT {
            self.returns.insert(heartbeat.node.clone(), now);
        }
        if self.returns.get(&heartbeat.node).is_some_and(|&at| now - at < RETURN_TIME) {
            heartbeat.complaints.clear();
        }
        if let Some(run) = self.runs.get_mut(&heartbeat.node) {
            run.is_steady |= run.incarnation == heartbeat.incarnation && now - run.since >= STEADY;
        }
        self.suspect.take_if(|suspect| *suspect == heartbeat.node);
        self.last.insert(heartbeat.node.clone(), (now, heartbeat));
    }

    pub fn timeout_for(&self, node: &NodeName) -> Duration {
        if self.suspect.as_ref() == Some(node) { SUSPECT_TIMEOUT } else { NODE_TIMEOUT }
    }

    /// The health that each node should be listed with.
    pub fn judge(&mut self, nodes: &Nodes, now: Duration) -> Vec<Node> {
        self.runs.retain(|name, _| nodes.get(name).is_some());
        let mut judged: Vec<Node> =
            nodes.iter().map(|node| Node { health: self.own_health(node, now), ..node.clone() }).collect();
        self.uphold_complaints(&mut judged);
        for nth in 0..judged.len() {
            let unwritten: Vec<&str> = self.complaints(&judged[nth], &judged).map(NodeName::as_str).collect();
            let problem = (!unwritten.is_empty()).then(|| format!("its writes to {} fail", unwritten.join(", ")));
            judged[nth].health.problems.extend(problem);
        }
        judged
    }

    /// The stores that `writer` cannot write to, although they take writes.
    pub fn complaints<'a>(&'a self, writer: &Node, nodes: &[Node]) -> impl Iterator<Item = &'a NodeName> {
        let beat = self.heartbeat_of(writer).filter(|_| writer.health.up);
        let takes_writes = |name: &&NodeName| nodes.iter().any(|node| node.info.name == **name && node.takes_writes());
        beat.into_iter().flat_map(|beat| &beat.complaints).filter(takes_writes)
    }

    fn last_heard(&self, node: &NodeName) -> Duration {
        self.last.get(node).map_or(self.started, |(at, _)| *at)
    }

    fn heartbeat_of(&self, node: &Node) -> Option<&Heartbeat> {
        self.last.get(&node.info.name).map(|(_, beat)| beat).filter(|beat| beat.incarnation == node.incarnation)
    }

    fn own_health(&mut self, node: &Node, now: Duration) -> Health {
        let name = &node.info.name;
        let run = |brief_before| Run { incarnation: node.incarnation, since: now, is_steady: false, brief_before };
        let listed = self.runs.entry(name.clone()).or_insert_with(|| run(0));
        if listed.incarnation != node.incarnation {
            *listed = run(if listed.is_steady { 0 } else { listed.brief_before + 1 });
        }
        if !listed.is_steady && (listed.brief_before >= BRIEF_RUNS || node.health.is_held_down()) {
            return Health { problems: vec![format!("{name} exits soon after each start")], ..Health::DOWN };
        }
        match self.heartbeat_of(node) {
            _ if now - self.last_heard(name) > self.timeout_for(name) => Health::DOWN,
            Some(beat) => Health {
                up: true,
                writable: beat.writable,
                problems: beat.problems.clone(),
                source: beat.source.clone(),
            },
            None => node.health.clone(),
        }
    }

    /// Lists as unwritable the stores that hold writes up, but never one that a commit cannot do without.
    ///
    /// A writer that fails at several stores may be the one at fault, so another must bear it out, if there is another.
    fn uphold_complaints(&self, nodes: &mut [Node]) {
        let mut witnesses = BTreeMap::<&NodeName, Vec<(NodeName, bool)>>::new();
        for writer in nodes.iter() {
            let stores: Vec<&NodeName> = self.complaints(writer, nodes).collect();
            let is_alone = || !nodes.iter().any(|other| other.works() && other.info.name != writer.info.name);
            for store in &stores {
                witnesses.entry(store).or_default().push((writer.info.name.clone(), stores.len() == 1 || is_alone()));
            }
        }
        let mut upheld = Vec::from_iter(witnesses.into_iter().filter(|(_, writers)| writers.len() > 1 || writers[0].1));
        upheld.sort_by_key(|(_, writers)| std::cmp::Reverse(writers.len()));
        for (store, writers) in upheld {
            let nth = nodes.iter().position(|node| node.info.name == *store).expect("it takes writes");
            nodes[nth].health.writable = false;
            if can_commit(&Vec::from_iter(&*nodes)) {
                nodes[nth].health.problems.push(format!("writes from {} to {store} fail or come late", writers[0].0));
            } else {
                nodes[nth].health.writable = true;
            }
        }
    }
}
