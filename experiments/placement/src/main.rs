//! A fluid model of storing the full chain, under several ways of placing copies. Run `cargo run --release`.
//!
//! A node shares its link evenly among its transfers, which take their CPU before backfill gets any. There are no
//! zones, the source and the ledger never hold anything up, and a node that is paused is listed as down 2 s later.

mod report;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

const SEGMENTS: usize = 22_000;
const SEGMENT_MB: f64 = 26.5;
const DISK_MB: f64 = 23_600.0;
const LINK_MB_S: f64 = 140.0;
/// CPU-seconds on a node of speed 1: to fetch and seal a segment, and at each end of a transfer.
const SEAL_CPU: f64 = 0.7;
const CPU_PER_MB: f64 = 0.005;
const LANES: usize = 6;
/// When the product tries another store: after this silence, and after this time in all.
const PATIENCE: f64 = 1.5;
const ALLOWANCE: f64 = 7.6;
const PAUSE: std::ops::Range<f64> = 40.0..60.0;
/// The seconds over which a store measures its pace.
const MEMORY: f64 = 10.0;
const TICK: f64 = 0.02;

#[derive(Clone, Copy)]
enum Policy {
    /// The next two on one of `rings` shuffled rings: the cheapest of `asked` rings, drawn at random.
    Rings { rings: usize, asked: usize, cost: Cost },
    /// The cheapest two of `asked` nodes, drawn at random.
    Anyone { asked: usize, cost: Cost },
    /// Each node is in `layers` fixed sets of three. A writer takes the cheapest of its own and of `others` drawn at
    /// random, which cost `detour` more, since they take three uploads.
    Sets { layers: usize, others: usize, detour: f64, cost: Cost },
}

/// What it costs to give a store one more segment.
type Cost = fn(&Node) -> f64;

#[derive(Default)]
struct Node {
    speed: f64,
    disk_mb_s: f64,
    is_worker: bool,
    pauses: bool,
    used_mb: f64,
    sealed: f64,
    puts: usize,
    backlog_mb: f64,
    /// What it has lately taken in, and how long it was busy with that. Both fade.
    taken_mb: f64,
    busy: f64,
}

impl Node {
    fn queue(&self) -> f64 {
        (self.backlog_mb + SEGMENT_MB) / LINK_MB_S
    }

    /// The seconds that one more segment should take, at the pace that the store has measured.
    fn wait(&self) -> f64 {
        (self.backlog_mb + SEGMENT_MB) * (self.busy + 0.25) / (self.taken_mb + 25.0)
    }

    fn fill(&self) -> f64 {
        self.used_mb / DISK_MB
    }
}

struct Put {
    writer: usize,
    since: f64,
    holders: Vec<usize>,
    /// The store, the MB that are left, and when it began.
    flows: Vec<(usize, f64, f64)>,
}

struct Model {
    policy: Policy,
    rng: SmallRng,
    nodes: Vec<Node>,
    rings: Vec<Vec<usize>>,
    now: f64,
    begun: usize,
    puts: Vec<Put>,
    done: Vec<Put>,
    waits: Vec<f64>,
}

impl Model {
    /// With `trouble`, three disks take 10 MB/s, and a tenth of the workers pause for 20 s.
    fn new(size: usize, workers: usize, trouble: bool, policy: Policy, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let node = |nth| Node {
            speed: rng.random_range(0.67..1.33),
            disk_mb_s: if trouble && (20..23).contains(&nth) { 10.0 } else { 500.0 },
            is_worker: nth >= size - workers,
            pauses: trouble && nth >= size - workers && nth % 10 == 9,
            ..Node::default()
        };
        let nodes = (0..size).map(node).collect();
        let mut rings = vec![Vec::from_iter(0..size); size];
        rings.iter_mut().for_each(|ring| ring.shuffle(&mut rng));
        Self { policy, rng, nodes, rings, now: 0.0, begun: 0, puts: Vec::new(), done: Vec::new(), waits: Vec::new() }
    }

    fn is_paused(&self, node: usize) -> bool {
        self.nodes[node].pauses && PAUSE.contains(&self.now)
    }

    fn takes_writes(&self, node: usize) -> bool {
        self.nodes[node].used_mb + SEGMENT_MB < DISK_MB && !(self.is_paused(node) && self.now > PAUSE.start + 2.0)
    }

    fn cost(&self, stores: &[usize], cost: Cost) -> f64 {
        stores.iter().map(|&store| if self.is_paused(store) { 1e6 } else { cost(&self.nodes[store]) }).sum()
    }

    fn choose(&mut self, writer: usize, wanted: usize, taken: &[usize]) -> Vec<usize> {
        let mut draws =
            Vec::from_iter(0..if let Policy::Rings { rings, .. } = self.policy { rings } else { self.nodes.len() });
        draws.shuffle(&mut self.rng);
        let is_free = |store: &usize| *store != writer && !taken.contains(store) && self.takes_writes(*store);
        match self.policy {
            Policy::Rings { asked, cost, .. } => {
                let partners = |&ring: &usize| {
                    let after = self.rings[ring].iter().copied().cycle().skip_while(|node| *node != writer);
                    after.take(self.nodes.len()).filter(is_free).take(wanted).collect::<Vec<_>>()
                };
                let sets = draws.iter().take(asked).map(partners);
                sets.min_by(|a, b| self.cost(a, cost).total_cmp(&self.cost(b, cost))).expect("one is asked")
            }
            Policy::Anyone { asked, cost } => {
                let mut stores: Vec<usize> = draws.into_iter().filter(is_free).take(asked.max(wanted)).collect();
                stores.sort_by(|a, b| self.cost(&[*a], cost).total_cmp(&self.cost(&[*b], cost)));
                stores.into_iter().take(wanted).collect()
            }
            // A store has stalled. Every write to its set turns to the same stand-in.
            Policy::Sets { .. } => {
                let order = &self.rings[taken.iter().copied().min().unwrap_or(0)];
                order.iter().copied().filter(is_free).take(wanted).collect()
            }
        }
    }

    /// A remainder joins the last set, in three ways.
    fn sets(&self, layers: usize) -> Vec<Vec<usize>> {
        let mut sets = Vec::new();
        for order in &self.rings[..layers] {
            let (whole, rest) = order.as_chunks::<3>();
            sets.extend(whole.iter().map(|set| set.to_vec()));
            let lenders = |from| whole[whole.len() - 1].iter().cycle().skip(from);
            let ways = (0..3).map(|from| rest.iter().chain(lenders(from)).take(3).copied().collect());
            sets.extend(ways.filter(|_| !rest.is_empty()));
        }
        sets
    }

    /// The stores of a new segment. The writer is among them if it keeps a copy.
    fn first_choice(&mut self, writer: usize) -> Vec<usize> {
        let Policy::Sets { layers, others, detour, cost } = self.policy else {
            let own = Vec::from_iter(self.takes_writes(writer).then_some(writer));
            return [self.choose(writer, 3 - own.len(), &[]), own].concat();
        };
        let mut sets = self.sets(layers);
        sets.retain(|set| set.iter().all(|&store| self.takes_writes(store)));
        sets.shuffle(&mut self.rng);
        let (own, foreign): (Vec<_>, Vec<_>) = sets.into_iter().partition(|set| set.contains(&writer));
        let foreign = foreign.into_iter().take(others.max(usize::from(own.is_empty())));
        let price = |set: &Vec<usize>| self.cost(set, cost) + if set.contains(&writer) { 0.0 } else { detour };
        own.into_iter().chain(foreign).min_by(|a, b| price(a).total_cmp(&price(b))).expect("a set has room")
    }

    fn send(&mut self, put: &mut Put, stores: Vec<usize>) {
        for store in stores {
            self.nodes[store].used_mb += SEGMENT_MB;
            self.nodes[store].backlog_mb += SEGMENT_MB;
            put.flows.push((store, SEGMENT_MB, self.now));
        }
    }

    /// Moves bytes, and returns the MB that each node moved.
    fn transfer(&mut self) -> Vec<f64> {
        let (mut shares, mut moved) = (vec![0.0; self.nodes.len()], vec![0.0; self.nodes.len()]);
        let mut writes = shares.clone();
        for (writer, store) in self.puts.iter().flat_map(|put| put.flows.iter().map(|flow| (put.writer, flow.0))) {
            if !self.is_paused(writer) && !self.is_paused(store) {
                shares[writer] += 1.0;
                shares[store] += 1.0;
                writes[store] += 1.0;
            }
        }
        for (node, writes) in self.nodes.iter_mut().zip(&writes) {
            node.busy = node.busy * (1.0 - TICK / MEMORY) + f64::min(*writes, 1.0) * TICK;
            node.taken_mb *= 1.0 - TICK / MEMORY;
        }
        for mut put in std::mem::take(&mut self.puts) {
            let flows = if self.is_paused(put.writer) { Vec::new() } else { std::mem::take(&mut put.flows) };
            for &(store, left, since) in &flows {
                let link = |node: usize| LINK_MB_S * self.nodes[node].speed / shares[node];
                let rate = link(put.writer).min(link(store)).min(self.nodes[store].disk_mb_s / writes[store]);
                let step = if self.is_paused(store) { 0.0 } else { left.min(rate * TICK) };
                moved[put.writer] += step;
                moved[store] += step;
                self.nodes[store].backlog_mb -= step;
                self.nodes[store].taken_mb += step;
                let is_silent = self.is_paused(store) && self.now - since.max(PAUSE.start) > PATIENCE;
                if step == left {
                    put.holders.push(store);
                } else if is_silent || (since == put.since && self.now - since > ALLOWANCE) {
                    self.nodes[store].backlog_mb -= left - step;
                    self.nodes[store].used_mb -= SEGMENT_MB;
                    let stores = flows.iter().chain(&put.flows).map(|flow| flow.0);
                    let avoided: Vec<usize> = stores.chain(put.holders.iter().copied()).collect();
                    let stand_in = self.choose(put.writer, 1, &avoided);
                    self.send(&mut put, stand_in);
                } else {
                    put.flows.push((store, left - step, since));
                }
            }
            if put.flows.is_empty() {
                self.nodes[put.writer].puts -= 1;
                self.waits.extend((!self.nodes[put.writer].pauses).then_some(self.now - put.since));
                self.done.push(put);
            } else {
                self.puts.push(put);
            }
        }
        moved
    }

    fn seal(&mut self, writer: usize, moved_mb: f64) {
        let node = &mut self.nodes[writer];
        let cores = (LANES - node.puts).min(2) as f64;
        let spare = 2.0 * node.speed * TICK - moved_mb * CPU_PER_MB;
        node.sealed += spare.min(cores * node.speed * TICK).max(0.0) / SEAL_CPU;
        if node.sealed < 1.0 || node.puts == LANES || self.begun == SEGMENTS {
            return;
        }
        (node.sealed, node.puts, self.begun) = (node.sealed - 1.0, node.puts + 1, self.begun + 1);
        let (holders, others): (Vec<_>, _) = self.first_choice(writer).into_iter().partition(|&store| store == writer);
        self.nodes[writer].used_mb += SEGMENT_MB * holders.len() as f64;
        let mut put = Put { writer, since: self.now, holders, flows: Vec::new() };
        self.send(&mut put, others);
        self.puts.push(put);
    }

    fn run(mut self) -> Self {
        while self.done.len() < SEGMENTS {
            self.now += TICK;
            for (node, moved_mb) in self.transfer().into_iter().enumerate() {
                if self.nodes[node].is_worker && !self.is_paused(node) {
                    self.seal(node, moved_mb);
                }
            }
        }
        self
    }
}

fn main() {
    let rings = |rings, asked, cost: Cost| Policy::Rings { rings, asked, cost };
    let usual: Cost = |node| node.wait() + (node.fill() + 0.01).ln();
    let sets = |layers, others, detour| Policy::Sets { layers, others, detour, cost: usual };
    for (size, workers, trouble) in [(100, 95, false), (100, 95, true), (120, 100, true), (200, 195, true)] {
        println!(
            "\n{size} stores, {workers} workers, {}\n{}",
            if trouble { "with trouble" } else { "healthy" },
            report::HEADER
        );
        let many = size / 4;
        let policies = [
            ("One ring", rings(1, 1, usual)),
            ("Any two", Policy::Anyone { asked: 2, cost: usual }),
            ("N/4 rings, any", rings(many, 1, usual)),
            ("Best of 4 by fill", rings(many, 4, Node::fill)),
            ("by queue", rings(many, 4, Node::queue)),
            ("by wait", rings(many, 4, Node::wait)),
            ("by queue + ln fill", rings(many, 4, |node| node.queue() + (node.fill() + 0.01).ln())),
            ("by wait + 10 ln fill", rings(many, 4, |node| node.wait() + 10.0 * (node.fill() + 0.01).ln())),
            ("by wait + ln fill", rings(many, 4, usual)),
            ("by wait / free", rings(many, 4, |node| node.wait() / (1.0 - node.fill()))),
            ("Best of 2", rings(many, 2, usual)),
            ("Best of 8", rings(many, 8, usual)),
            ("N/8 rings, best of 4", rings(size / 8, 4, usual)),
            ("N/2 rings, best of 4", rings(size / 2, 4, usual)),
            ("Best two of any 8", Policy::Anyone { asked: 8, cost: usual }),
            ("One set each, its own", sets(1, 0, 0.0)),
            ("or 2 others, for 0.3 s", sets(1, 2, 0.3)),
            ("or 2 others, for 1 s", sets(1, 2, 1.0)),
            ("or 2 others, for 4 s", sets(1, 2, 4.0)),
            ("Two sets each, its own", sets(2, 0, 0.0)),
            ("or 2 others, for 4 s", sets(2, 2, 4.0)),
            ("Three sets each", sets(3, 2, 4.0)),
        ];
        std::thread::scope(|scope| {
            let row = |(name, policy)| {
                let run = move |seed| Model::new(size, workers, trouble, policy, seed).run();
                scope.spawn(move || report::line(name, (0..3).map(run).collect()))
            };
            policies.map(row).into_iter().for_each(|row| println!("{}", row.join().expect("the model ends")));
        });
    }
}
