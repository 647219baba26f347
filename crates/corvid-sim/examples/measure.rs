//! Prints what generating, committing to and compressing an event costs on one core.
//!
//! `cargo run --release -p corvid-sim --example measure [PROFILE]`

use corvid::{
    Block, Header, Span, body, fingerprint,
    wire::{self, Compression, Frame},
};
use corvid_sim::{Profile, Simulator};
use cpu_time::ProcessTime;
use serde_json::json;
use std::hint::black_box;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The last stretch of history that is measured.
const SAMPLE_BLOCKS: u64 = 512;
/// About what the endpoint puts in one chunk.
const CHUNK_EVENTS: u64 = 2600;

fn discard<T>(value: T) {
    black_box(value);
}

fn nanoseconds<T>(events: u64, work: impl FnOnce() -> T) -> (T, f64) {
    let start = ProcessTime::now();
    let result = black_box(work());
    (result, start.elapsed().as_nanos() as f64 / events as f64)
}

/// The root of a binary BLAKE3 tree with a leaf for each event: the commitment that headers do without.
fn merkle_root(block: &Block) -> Option<blake3::Hash> {
    let mut leaf = Vec::new();
    let hash_leaf = |event: body::Event| {
        leaf.clear();
        body::put_transaction(&mut leaf, event.tx_index, 1, event.tx_hash);
        body::put_event(&mut leaf, event.event_index, event.contract, event.topics, event.data);
        blake3::hash(&leaf)
    };
    let mut level: Vec<_> = block.events().flatten().map(hash_leaf).collect();
    while level.len() > 1 {
        let node =
            |pair: &[blake3::Hash]| blake3::hash([pair[0], pair[pair.len() - 1]].map(<[u8; 32]>::from).as_flattened());
        level = level.chunks(2).map(node).collect();
    }
    level.pop()
}

/// Drops each frame before it takes the next, as a worker does.
fn open(mut chunk: &[u8]) {
    let mut decoder = wire::Decoder::default();
    std::iter::from_fn(|| decoder.read(&mut chunk).expect("the chunk is sound")).for_each(discard);
}

/// Reads the span's logs over loopback, 16 blocks a call, and returns the bytes received.
#[tokio::main]
async fn read_logs(simulator: &Simulator, span: Span) -> anyhow::Result<usize> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/rpc", listener.local_addr()?);
    tokio::spawn(simulator.serve(listener));
    let (http, mut bytes) = (reqwest::Client::builder().no_proxy().build()?, 0);
    for start in span.heights().step_by(16) {
        let filter = json!({"fromBlock": format!("{start:#x}"), "toBlock": format!("{:#x}", start + 15)});
        let call = json!({"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [filter]});
        let mut reply = http.post(&url).json(&call).send().await?;
        while let Some(chunk) = reply.chunk().await? {
            bytes += chunk.len();
        }
    }
    Ok(bytes)
}

fn main() -> anyhow::Result<()> {
    let profile = std::env::args().nth(1).map_or_else(|| Ok(Profile::default()), Profile::load)?;
    let (dir, wall) = (tempfile::tempdir()?, std::time::Instant::now());
    let (simulator, cost) = nanoseconds(profile.history_events, || Simulator::open(profile, dir.path()));
    println!("checkpoint pass: {cost:.0} ns/event, {:.1?} in all", wall.elapsed());

    let simulator = simulator?;
    let span = Span::new(simulator.history_blocks().saturating_sub(SAMPLE_BLOCKS), simulator.history_blocks());
    let blocks: Vec<_> = simulator.blocks(span).collect();
    let events: u64 = blocks.iter().map(|block| u64::from(block.header.event_count)).sum();
    println!("generate: {:.0} ns/event", nanoseconds(events, || simulator.blocks(span).for_each(discard)).1);
    let each_block = |name: &str, work: fn(&Block)| {
        println!("{name}: {:.0} ns/event", nanoseconds(events, || blocks.iter().for_each(work)).1);
    };
    each_block("content hash", |block| discard(Header::hash_content(&block.body)));
    each_block("counts", |block| discard(block.counts_match()));
    each_block("fingerprints of a body", |block| discard(fingerprint::of_body(&block.body)));
    each_block("Merkle tree", |block| discard(merkle_root(block)));

    let frames: Vec<_> = blocks.into_iter().map(Frame::Block).collect();
    let chunk_blocks = (frames.len() as u64 * CHUNK_EVENTS).div_ceil(events.max(1)) as usize;
    for codec in Compression::ALL {
        let encode = |frames| wire::encode(frames, codec);
        let source = nanoseconds(events, || frames.chunks(chunk_blocks).map(encode).for_each(discard)).1;
        let chunks: Vec<_> = frames.chunks(chunk_blocks).map(encode).collect();
        let client = nanoseconds(events, || chunks.iter().for_each(|chunk| open(chunk))).1;
        let bytes = chunks.iter().map(|chunk| chunk.len()).sum::<usize>() as f64 / events as f64;
        println!("{codec:?}: {bytes:.1} B/event, source {source:.0} ns/event, client {client:.0} ns/event");
    }
    let (bytes, cost) = nanoseconds(events, || read_logs(&simulator, span));
    println!("eth_getLogs: {} B/event, both ends {cost:.0} ns/event", bytes? as u64 / events.max(1));
    Ok(())
}
