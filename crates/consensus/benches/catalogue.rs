//! Drives five members with nothing but a catalogue, and times commits, reads, snapshots, fail-over and restarts.
//!
//! `cargo bench -p consensus --bench catalogue -- [SEGMENTS] [WORKERS] [MIRRORS]`. The default is the catalogue of 110 billion events, nine
//! tenths of them grown through the tip.

#[allow(dead_code)]
#[path = "../tests/cluster/rig.rs"]
mod rig;

use corvid::{B256, Chain, Checkpoint, Height, Span};
use ed25519_dalek::SigningKey;
use futures::stream::{self, StreamExt};
use ledger::{Command, DecoderVersion, Decoding, File, Genesis, Grant, Ledger, LedgerError, Ownership};
use ledger::{FileCopy, Segment, Summary, Task, Work, merkle};
use rig::Cluster;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBERS: usize = 5;
const CHAIN_ID: u64 = 1;

/// Eight checkpoints of 4,000 events a block, as the tip's segments end up.
const SEGMENT_BLOCKS: u64 = 8 * 64;
const SEGMENT_EVENTS: u64 = 2_048_000;

static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_bytes(&[1; 32]));

fn hash_before(end: Height) -> B256 {
    if end == 0 { B256::ZERO } else { merkle::hash_leaf(&end.to_le_bytes()) }
}

fn checkpoint(end: Height) -> Checkpoint {
    Checkpoint::sign(&KEY, CHAIN_ID, end - 1, hash_before(end))
}

/// A summary of the right size. Its subtree roots are made up, to save hashing every block.
fn summary(span: Span) -> Summary {
    let roots: Vec<B256> = merkle::subtrees(span).map(|subtree| hash_before(subtree.end)).collect();
    Summary {
        leaves: postcard::from_bytes(&postcard::to_stdvec(&(span, roots)).unwrap()).unwrap(),
        parent: hash_before(span.start),
        last_hash: hash_before(span.end),
        first_time: span.start * 2000,
        last_time: span.last() * 2000,
        committed_events: SEGMENT_EVENTS,
        stored_events: SEGMENT_EVENTS,
        committed_content: hash_before(span.end + 1),
        stored_content: hash_before(span.end + 1),
    }
}

/// Leases the next range and commits it as one segment of four files. Returns how long the commit took.
async fn store_range(ledger: Arc<dyn Ledger>) -> Result<Duration, LedgerError> {
    let grant = Grant::acquire(&ledger, None).await?;
    let Task::Range(span) = grant.lease().task else { unreachable!() };
    let ids @ [records, events, outcomes] = std::array::from_fn(|_| grant.next_name());
    let nodes = ledger.view().nodes.clone();
    let file = |id| {
        let copy =
            |node: &ledger::Node| FileCopy { node: node.info.name.clone(), incarnation: node.incarnation, name: id };
        File {
            archived: None,
            is_original: false,
            is_lone: false,
            id,
            hash: hash_before(span.end + id.seq),
            bytes: 10 << 20,
            copies: nodes.iter().take(3).map(copy).collect(),
        }
    };
    let decodings =
        [(DecoderVersion(0), Decoding { outcomes, decoded: SEGMENT_EVENTS, no_abi: 0, failed: 0, legs: None })].into();
    let segments = vec![Segment {
        summary: summary(span),
        records,
        events,
        decodings,
        index: None,
        legs: Some(Default::default()),
    }];
    let work = Work::Range { through: span.end, segments, checkpoints: vec![checkpoint(span.end)], gaps: Vec::new() };
    let started = Instant::now();
    grant.commit(ids.map(file).into(), work).await?;
    Ok(started.elapsed())
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
    format!("p50 {:.1?}, p99 {:.1?}, worst {:.1?}", at(0.5), at(0.99), at(1.0))
}

fn time(work: impl FnOnce()) -> Duration {
    let started = Instant::now();
    work();
    started.elapsed()
}

fn fill(cluster: &Cluster, worker: usize, segments: u64, workers: usize) {
    let node = cluster.node(worker);
    let genesis =
        Genesis { chain: Chain { id: CHAIN_ID, key: KEY.verifying_key().to_bytes().into() }, ..Genesis::default() };
    let cuts = (1..segments).map(|nth| nth * SEGMENT_BLOCKS).collect();
    let settle = Command::Settle { checkpoints: vec![checkpoint(segments * SEGMENT_BLOCKS)], cuts };
    for command in [Command::Found(genesis.into()), settle] {
        node.block_on(node.ledger.submit(command)).unwrap();
    }
    for tenth in 1..=10 {
        let (started, count) = (Instant::now(), segments * tenth / 10 - segments * (tenth - 1) / 10);
        let commits = stream::iter(0..count).map(|_| store_range(node.ledger.clone())).buffer_unordered(workers);
        let times = node.block_on(commits.map(Result::unwrap).collect());
        let rate = count as f64 / started.elapsed().as_secs_f64();
        println!("{:>7} segments: {rate:.0} commits/s, {}", segments * tenth / 10, spread(times));
    }
    rig::eventually("W", || (cluster.read(0).log.watermark_end() == segments * SEGMENT_BLOCKS).then_some(()));
}

fn time_quiet_calls(cluster: &Cluster, mirror: usize) {
    let leader = cluster.leader();
    for (place, n) in [("leader", leader), ("follower", (leader + 1) % MEMBERS), ("mirror", mirror)] {
        let writes = (0..200).map(|_| time(|| _ = cluster.write(n))).collect();
        let reads = (0..500).map(|_| time(|| _ = cluster.read(n))).collect();
        println!("on the {place}: request {}; confirmed read {}", spread(writes), spread(reads));
    }
}

fn time_large_request(cluster: &Cluster, mirror: usize) {
    let wallet = |from_block| Ownership { wallet: [7; 20].into(), from_block, to_block: None };
    let import = Command::ImportFunds([("giant".into(), (0..800_000).map(wallet).collect())].into());
    let (node, leader) = (cluster.node(mirror), cluster.leader());
    let started = Instant::now();
    let took = time(|| _ = node.block_on(node.ledger.submit(import)).unwrap());
    let revision = node.ledger.view().revision;
    let has_it = |n: &usize| cluster.node(*n).ledger.view().revision >= revision;
    rig::eventually("every node has it", || cluster.up().iter().all(has_it).then_some(()));
    let (everywhere, stayed) = (started.elapsed(), cluster.leader() == leader);
    println!("a 20 MB request: {took:.1?}, on every node in {everywhere:.1?}; the leader stayed: {stayed}");
}

/// Starts `nodes` at once, and waits until each has confirmed a view.
fn time_start(cluster: &mut Cluster, nodes: &[usize]) -> Duration {
    time(|| {
        nodes.iter().for_each(|&n| cluster.start(n));
        let cluster = &*cluster;
        std::thread::scope(|scope| nodes.iter().for_each(|&n| drop(scope.spawn(move || drop(cluster.read(n))))));
    })
}

fn time_total_restart(cluster: &mut Cluster) {
    let (before, all) = (cluster.read(0).log.watermark.clone(), cluster.up());
    all.iter().for_each(|&n| cluster.kill(n));
    // A crashed process would not take the time to free its memory and close its log.
    std::thread::sleep(Duration::from_secs(3));
    println!("all {} nodes serving after a total restart: {:.1?}", all.len(), time_start(cluster, &all));
    all.iter().for_each(|&n| assert_eq!(cluster.read(n).log.watermark, before));
}

fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    kibibytes.unwrap().parse::<u64>().unwrap() << 10
}

fn time_snapshot(cluster: &Cluster) {
    let (view, mut bytes) = (cluster.read(0), Vec::new());
    let encoding = time(|| bytes = postcard::to_stdvec(&*view).unwrap());
    let saving = time(|| net::durable::write(&cluster.dir(0).with_extension("snapshot"), &bytes).unwrap());
    println!("a snapshot: {} MB, encoded in {encoding:.1?}, synced in {saving:.1?}", bytes.len() / 1_000_000);
    let decode = |copies| (0..copies).map(|_| postcard::from_bytes(&bytes).unwrap()).collect::<Vec<ledger::State>>();
    // The first copies reuse memory that was freed.
    let (_first, before, started) = (decode(8), resident_bytes(), Instant::now());
    let (_next, decoding) = (decode(8), started.elapsed() / 8);
    println!("a state: {} MiB, decoded in {decoding:.1?}", (resident_bytes().saturating_sub(before) / 8) >> 20);
}

fn time_faults(cluster: &mut Cluster, mirror: usize) {
    let pause = |_| cluster.while_paused(cluster.leader(), || time(|| _ = cluster.write(mirror)));
    let pauses = (0..5).map(pause).inspect(|_| std::thread::sleep(Duration::from_secs(1))).collect();
    println!("a commit with the leader paused: {}", spread(pauses));

    let pause = |_| cluster.while_paused(cluster.leader(), || time(|| _ = cluster.read(mirror)));
    let pauses = (0..5).map(pause).inspect(|_| std::thread::sleep(Duration::from_secs(1))).collect();
    println!("a confirmed read with the leader paused: {}", spread(pauses));

    cluster.wipe(0);
    let rejoin = time(|| {
        cluster.start(0);
        cluster.await_voters(0, &[0, 1, 2, 3, 4]);
    });
    println!("a wiped member voting again: {rejoin:.1?}");
    cluster.kill(mirror);
    std::fs::remove_dir_all(cluster.dir(mirror)).ok();
    cluster.start(mirror);
    println!("a new mirror serving: {:.1?}", time(|| _ = cluster.read(mirror)));
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (segments, workers) = (numbers.next().unwrap_or(70_000), numbers.next().unwrap_or(32));
    let mut cluster = Cluster::running(MEMBERS);
    let mirrors: Vec<usize> = (0..numbers.next().unwrap_or(1).max(1)).map(|_| cluster.add(false)).collect();
    let mirror = mirrors[0];
    cluster.start(mirror);
    cluster.await_registered();

    fill(&cluster, mirror, segments, workers as usize);
    time_snapshot(&cluster);
    println!("{} new mirrors serving: {:.1?}", mirrors.len() - 1, time_start(&mut cluster, &mirrors[1..]));
    cluster.await_registered();
    time_quiet_calls(&cluster, mirror);
    time_total_restart(&mut cluster);
    time_large_request(&cluster, mirror);
    time_faults(&mut cluster, mirror);
}
