//! Runs three copies against a whole copy with shards beside it, between real machines. Linux only.
//!
//! ```sh
//! race keys KEYS                     # once; give every machine the folder
//! race serve KEYS HOST:PORT DATA     # on each machine
//! race run KEYS SECONDS ADDRESS...   # anywhere; at least seven addresses
//! ```
//!
//! Every machine makes segments and stores them over the product's own connections: each holder hashes what it gets, writes
//! it directly, and syncs file and folder. Hashing stands in for sealing. There is no source and no ledger.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use net::{Authority, Call, Credentials, Peers, Pulse, Routes, Threads, Upload, durable};
use reed_solomon_simd::ReedSolomonEncoder;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, hint::black_box, sync::Arc};
use tokio::{net::TcpListener, task::spawn_blocking};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEGMENT_BYTES: usize = 32 << 20;
const BYTES_PER_EVENT: f64 = 69.0;
const CHUNK_BYTES: usize = 64 << 10;
const WRITE_BYTES: usize = 4 << 20;
const ALIGNMENT: usize = 4096;

/// Hashing a segment this often takes about as long as fetching, sealing and indexing it.
const SEALING_PASSES: usize = 64;

/// As in the product.
const LANES_PER_CORE: usize = 3;
const CORES_PER_BULK_THREAD: usize = 3;

const ROUNDS: usize = 2;
const PATIENCE: Duration = Duration::from_secs(120);

type Error = Box<dyn std::error::Error + Send + Sync>;

/// The writer keeps a whole copy, and sends `data + parity` shards. With one data shard, each is a copy.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Scheme {
    data: usize,
    parity: usize,
    places: Places,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Places {
    /// Always the same few machines.
    OwnSet,
    /// Those, unless so many segments are on their way there. Then all copies go to another set.
    Overflowing(u64),
    /// Others for each segment.
    Anywhere,
}

const SCHEMES: [(&str, Scheme); 7] = [
    ("three copies", Scheme { data: 1, parity: 1, places: Places::OwnSet }),
    ("three copies, overflow past 2", Scheme { data: 1, parity: 1, places: Places::Overflowing(2) }),
    ("three copies, overflow past 4", Scheme { data: 1, parity: 1, places: Places::Overflowing(4) }),
    ("three copies, overflow past 6", Scheme { data: 1, parity: 1, places: Places::Overflowing(6) }),
    ("three copies, anywhere", Scheme { data: 1, parity: 1, places: Places::Anywhere }),
    ("whole, 4+1", Scheme { data: 4, parity: 1, places: Places::OwnSet }),
    ("whole, 4+2", Scheme { data: 4, parity: 2, places: Places::OwnSet }),
];

/// Its bytes follow.
#[derive(Serialize, Deserialize)]
struct Keep([u8; 32]);

impl Call for Keep {
    const NAME: &'static str = "keep";
    type Reply = Result<(), String>;
}

#[derive(Serialize, Deserialize)]
struct Run {
    scheme: Scheme,
    addresses: Vec<String>,
    own: usize,
    time: Duration,
}

impl Call for Run {
    const NAME: &'static str = "run";
    type Reply = Result<Tally, String>;
}

/// Of the last three quarters of a run. Times are the whole machine's, in seconds.
#[derive(Serialize, Deserialize)]
struct Tally {
    segments: u64,
    busy: f64,
    idle: f64,
}

struct Node {
    dir: PathBuf,
    peers: Peers,
    segment: Bytes,
    sealers: Threads,
    copiers: Threads,
    names: AtomicU64,
}

impl Scheme {
    /// The machines that get the shards of the `nth` segment of machine `own`. A remainder joins the last set.
    fn partners(&self, own: usize, machines: usize, nth: usize) -> Vec<usize> {
        let size = 1 + self.data + self.parity;
        if self.places == Places::Anywhere {
            return (0..size - 1).map(|it| (own + 1 + (nth * (size - 1) + it) % (machines - 1)) % machines).collect();
        }
        let start = (own / size).min(machines / size - 1) * size;
        let members = if machines - start < 2 * size { machines - start } else { size };
        (1..size).map(|it| start + (own - start + it) % members).collect()
    }

    /// All of another set, for the `nth` segment of machine `own`.
    fn other_set(own: usize, machines: usize, nth: usize) -> Vec<usize> {
        let sets = machines / 3;
        let set = ((own / 3).min(sets - 1) + 1 + nth % (sets - 1)) % sets;
        Vec::from_iter(3 * set..3 * set + 3)
    }

    /// The shards, each with its hash. A data shard is a run of the segment's chunks, so only parity is hashed anew.
    fn shards(&self, segment: &Bytes, sums: &[u8]) -> Result<Vec<(Keep, Bytes)>, Error> {
        let size = SEGMENT_BYTES / self.data;
        let data = sums.chunks(sums.len() / self.data).enumerate();
        let data = data.map(|(nth, sums)| (Keep::of(sums), segment.slice(nth * size..(nth + 1) * size)));
        if self.data == 1 {
            return Ok(data.cycle().take(3).collect());
        }
        let mut encoder = ReedSolomonEncoder::new(self.data, self.parity, CHUNK_BYTES)?;
        let mut parity = Vec::from_iter((0..self.parity).map(|_| Vec::with_capacity(size)));
        for at in (0..size).step_by(CHUNK_BYTES) {
            segment.chunks(size).try_for_each(|shard| encoder.add_original_shard(&shard[at..at + CHUNK_BYTES]))?;
            encoder.encode()?.recovery_iter().zip(&mut parity).for_each(|(cell, to)| to.extend_from_slice(cell));
        }
        Ok(data.chain(parity.into_iter().map(|shard| (Keep::of(&sums_of(&shard)), shard.into()))).collect())
    }
}

impl Keep {
    fn of(sums: &[u8]) -> Self {
        Self(blake3::hash(sums).into())
    }
}

impl Node {
    async fn run(self: Arc<Self>, run: Run) -> Result<Tally, Error> {
        fs::read_dir(&self.dir)?.try_for_each(|entry| fs::remove_file(entry?.path()))?;
        let (started, begun, stored) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
        let at_home = AtomicU64::new(0);
        let lane = async |_| {
            while started.elapsed() < run.time {
                self.sealers.run(seal(self.segment.clone())).await;
                let (machines, nth) = (run.addresses.len(), begun.fetch_add(1, Relaxed) as usize);
                let stays = !matches!(run.scheme.places, Places::Overflowing(most) if at_home.load(Relaxed) >= most);
                let partners = match stays {
                    true => run.scheme.partners(run.own, machines, nth),
                    false => Scheme::other_set(run.own, machines, nth),
                };
                let partners = partners.into_iter().map(|nth| run.addresses[nth].clone()).collect();
                at_home.fetch_add(stays.into(), Relaxed);
                self.copiers.run(self.clone().put(run.scheme, partners, stays)).await?;
                at_home.fetch_sub(stays.into(), Relaxed);
                stored.fetch_add(1, Relaxed);
            }
            Ok::<_, Error>(())
        };
        let reading = async |at: Duration| {
            tokio::time::sleep_until((started + at).into()).await;
            machine_seconds().map(|(busy, idle)| (stored.load(Relaxed), busy, idle))
        };
        let lanes = try_join_all((0..cores() * LANES_PER_CORE).map(lane));
        let (_, from, to) = tokio::try_join!(lanes, reading(run.time / 4), reading(run.time))?;
        Ok(Tally { segments: to.0 - from.0, busy: to.1 - from.1, idle: to.2 - from.2 })
    }

    async fn put(self: Arc<Self>, scheme: Scheme, partners: Vec<String>, keeps_whole: bool) -> Result<(), Error> {
        let shards = scheme.shards(&self.segment, &sums_of(&self.segment))?;
        let send = async |((keep, shard), address): ((Keep, Bytes), String)| {
            Ok::<_, Error>(self.peers.upload(&address, &keep, &[shard], &Pulse::default(), PATIENCE).await??)
        };
        let node = self.clone();
        let write = spawn_blocking(move || {
            if !keeps_whole {
                return Ok(());
            }
            let mut file = node.create()?;
            node.segment.chunks(WRITE_BYTES).try_for_each(|piece| file.write_all(piece))?;
            node.sync(&file)
        });
        try_join_all(shards.into_iter().zip(partners).map(send)).await?;
        Ok(write.await??)
    }

    async fn keep(self: Arc<Self>, Keep(hash): Keep, mut upload: Upload) -> Result<(), Error> {
        let ((mut buffer, start), mut file, mut sums) = (aligned(WRITE_BYTES), self.create()?, Vec::new());
        while upload.bytes_left() > 0 {
            buffer.truncate(start);
            for from in (start..start + WRITE_BYTES).step_by(net::BATCH_BYTES) {
                buffer = upload.fill(buffer, net::BATCH_BYTES).await?;
                sums.extend(sums_of(&buffer[from..]));
            }
            (file, buffer) =
                spawn_blocking(move || file.write_all(&buffer[start..]).map(|()| (file, buffer))).await??;
        }
        if Keep::of(&sums).0 != hash {
            return Err("it arrived with another hash".into());
        }
        Ok(spawn_blocking(move || self.sync(&file)).await??)
    }

    fn create(&self) -> io::Result<fs::File> {
        let path = self.dir.join(self.names.fetch_add(1, Relaxed).to_string());
        fs::File::options().write(true).create_new(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)
    }

    fn sync(&self, file: &fs::File) -> io::Result<()> {
        file.sync_all().and_then(|()| durable::sync_dir(&self.dir))
    }
}

async fn seal(segment: Bytes) {
    for chunk in segment.chunks(CHUNK_BYTES) {
        (0..SEALING_PASSES).for_each(|_| _ = black_box(blake3::hash(black_box(chunk))));
    }
}

fn sums_of(bytes: &[u8]) -> Vec<u8> {
    bytes.chunks(CHUNK_BYTES).flat_map(|chunk| <[u8; 32]>::from(blake3::hash(chunk))).collect()
}

/// A buffer whose end is aligned, and its length.
fn aligned(bytes: usize) -> (Vec<u8>, usize) {
    let mut buffer = Vec::<u8>::with_capacity(ALIGNMENT + bytes);
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    buffer.resize(start, 0);
    (buffer, start)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How long the machine's cores have been busy, and idle. What the host took away is neither.
fn machine_seconds() -> Result<(f64, f64), Error> {
    let stat = fs::read_to_string("/proc/stat")?;
    let ticks = stat.split_whitespace().skip(1).take(7).map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    let idle = ticks[3] + ticks[4];
    Ok(((ticks.iter().sum::<f64>() - idle) / 100.0, idle / 100.0))
}

async fn serve(credentials: &Credentials, address: &str, dir: &str) -> Result<(), Error> {
    let nicer = |niceness| move || _ = rustix::process::setpriority_process(None, niceness);
    let (mut segment, start) = aligned(SEGMENT_BYTES);
    segment.resize(start + SEGMENT_BYTES, 0);
    blake3::Hasher::new().finalize_xof().fill(&mut segment);
    let node = Arc::new(Node {
        dir: Path::new(dir).join(format!("race-{}", std::process::id())),
        peers: Peers::new(credentials)?,
        segment: Bytes::from(segment).slice(start..),
        sealers: Threads::new("sealing", cores(), nicer(10))?,
        copiers: Threads::new("copies", cores().div_ceil(CORES_PER_BULK_THREAD), nicer(5))?,
        names: AtomicU64::new(0),
    });
    durable::create_dir(&node.dir)?;
    let (mut routes, keeper) = (Routes::default(), node.clone());
    routes.on(&node.copiers, |routes| {
        routes.handle_upload(move |keep: Keep, upload| in_words(keeper.clone().keep(keep, upload)));
    });
    routes.handle(move |run: Run| in_words(node.clone().run(run)));
    routes.serve(TcpListener::bind(address).await?, credentials)?;
    std::future::pending().await
}

async fn in_words<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, String> {
    work.await.map_err(|error| error.to_string())
}

async fn race(peers: &Peers, time: Duration, addresses: &[String]) -> Result<(), Error> {
    println!(
        "| Scheme | Thousand events a second, each machine | Machine's CPU, ns an event | Idle, % |\n|---|---|---|---|"
    );
    for (name, scheme) in SCHEMES.repeat(ROUNDS) {
        let run = async |own: usize| {
            let run = Run { scheme, addresses: addresses.to_vec(), own, time };
            Ok::<_, Error>(peers.call(&addresses[own], &run, time + PATIENCE).await??)
        };
        let tallies = join_all((0..addresses.len()).map(run)).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let sum = |of: fn(&Tally) -> f64| tallies.iter().map(of).sum::<f64>();
        let events = sum(|it| it.segments as f64) * SEGMENT_BYTES as f64 / BYTES_PER_EVENT;
        let (busy, idle, seconds) = (sum(|it| it.busy), sum(|it| it.idle), time.as_secs_f64() * 0.75);
        let rate = events / seconds / addresses.len() as f64;
        println!("| {name} | {:.0} | {:.0} | {:.0} |", rate / 1e3, busy / events * 1e9, idle / (busy + idle) * 100.0);
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let load = |keys| Credentials::load(Path::new(keys));
    match &arguments[..] {
        [verb, keys] if verb == "keys" => Ok(Authority::generate()?.issue("race", &[])?.save(Path::new(keys))?),
        [verb, keys, address, dir] if verb == "serve" => serve(&load(keys)?, address, dir).await,
        [verb, keys, seconds, addresses @ ..] if verb == "run" && addresses.len() >= 7 => {
            race(&Peers::new(&load(keys)?)?, Duration::from_secs(seconds.parse()?), addresses).await
        }
        _ => {
            Err("usage: race keys KEYS | serve KEYS HOST:PORT DATA | run KEYS SECONDS ADDRESS... (seven or more)"
                .into())
        }
    }
}
