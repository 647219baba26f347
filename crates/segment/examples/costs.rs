//! Prints what one segment of simulated events costs to seal, store and read, in CPU time.
//!
//! `cargo run --release -p segment --example costs -- [EVENTS] [EVENTS_PER_BLOCK] [PROFILE_KEYS]`
//!
//! `ONLY=NAME` times only the stage of that name, for a profiler. `KEEP=DIR` writes the segment's files there.

#[allow(dead_code)]
#[path = "../tests/segment/stored.rs"]
mod stored;

use anyhow::Result;
use bytes::Bytes;
use corvid::wire::{self, Compression, Frame};
use corvid::{Address, Span, VerifiedBlock};
use corvid_sim::{Profile, Simulator};
use cpu_time::ProcessTime;
use futures::TryStreamExt;
use ledger::{Abi, Contracts, CopyName, DecoderVersion, File};
use segment::{AnyOf, Decoder, SEGMENT_EVENTS, Scan, Sealed, Sealer};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use store::{Priority, Store, StoreError};
use stored::{Stored, columns, whole};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each figure is the median of this many runs.
const RUNS: usize = 21;
/// The full chain's numbers of accounts and contracts, where a segment shares the fewest addresses.
const FULL_POPULATION: &str = "accounts = 200_000_000\ncontracts = 1_000_000";

/// The contract dictionary is made from these.
const SEGMENTS_BEFORE: u64 = 30;

/// About what a source puts in one packed chunk.
const CHUNK_EVENTS: usize = 2600;

/// The reads and bytes of the last run.
static READS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// Copies and hashes the whole leaves that a read touches, as a disk's store does.
struct Checking(Arc<dyn Store>);

#[async_trait::async_trait]
impl Store for Checking {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        self.0.put(files, priority).await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.read_cached(file, range).ok_or(StoreError::Unreadable { file: file.id, cause: "it is lost".into() })
    }

    fn read_cached(&self, file: &File, range: Range<u64>) -> Option<Bytes> {
        let chunk = store::LEAF_BYTES as u64;
        let (start, end) = (range.start / chunk * chunk, range.end.next_multiple_of(chunk).min(file.bytes));
        let copy = Bytes::copy_from_slice(&self.0.read_cached(file, start..end)?);
        copy.chunks(store::CHUNK_BYTES).for_each(|it| _ = std::hint::black_box(corvid::Header::hash_content(it)));
        READS.iter().zip([1, end - start]).for_each(|(sum, more)| _ = sum.fetch_add(more, Relaxed));
        Some(copy.slice((range.start - start) as usize..(range.end - start) as usize))
    }
}

async fn time<T>(name: &str, events: u64, mut work: impl AsyncFnMut() -> T) -> T {
    if std::env::var("ONLY").is_ok_and(|only| only != name) {
        return work().await;
    }
    let mut runs = Vec::new();
    loop {
        let start = ProcessTime::now();
        let result = work().await;
        runs.push(start.elapsed().as_nanos() as f64);
        let [reads, bytes] = READS.each_ref().map(|sum| sum.swap(0, Relaxed));
        if runs.len() == RUNS {
            runs.sort_by(f64::total_cmp);
            let (median, best, events) = (runs[RUNS / 2], runs[0], events as f64);
            println!(
                "{name:<36}{:>9.1} ns/event{:>10.3} ms   best{:>7.1} ns/event{reads:>5} reads{:>7} KB",
                median / events,
                median / 1e6,
                best / events,
                bytes / 1000
            );
            return result;
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let events = args.next().map_or(Ok(SEGMENT_EVENTS), |arg| arg.parse())?;
    let per_block = args.next().map_or(Ok(244), |arg| arg.parse::<u64>())?;
    let keys = args.next().unwrap_or(FULL_POPULATION.into());
    let len = events.div_ceil(per_block);
    let span = Span::new(SEGMENTS_BEFORE * len, (SEGMENTS_BEFORE + 1) * len);
    let history = span.end.next_multiple_of(64);
    let size = format!("history_blocks = {history}\nhistory_events = {}", history * per_block);
    let dir = tempfile::tempdir()?;
    let chain = Simulator::open(Profile::parse(&format!("{size}\ndensity = [[0, 1], [1, 1]]\n{keys}"))?, dir.path())?;
    let blocks: Vec<_> = chain.blocks(span).map(|block| block.verify().map_err(|it| it.0)).collect::<Result<_, _>>()?;
    let abis: Vec<_> = chain.abis().into_iter().map(|(name, json)| Abi { name, json: json.into() }).collect();
    let decoder = Arc::new(Decoder::new(DecoderVersion(abis.len() as u64), &abis)?);
    let contracts = dictionary(chain.blocks(Span::new(0, span.start)));
    let sealed = write(&blocks, &decoder, &contracts).await?;
    read(&sealed, &decoder, &contracts).await
}

/// The contracts that have three or more events, busiest first.
fn dictionary(blocks: impl Iterator<Item = corvid::Block>) -> Contracts {
    let (mut uses, mut contracts) = (Vec::new(), Contracts::default());
    for block in blocks {
        uses.extend(block.events().flatten().map(|event| Address::from(event.contract)));
    }
    uses.sort_unstable_by_key(|contract| contract.first_chunk().copied().map(u64::from_le_bytes));
    let mut busy = Vec::from_iter(uses.chunk_by(Address::eq).filter(|it| it.len() > 2).map(|it| (it.len(), it[0])));
    busy.sort_unstable();
    contracts.extend(busy.into_iter().rev().map(|(_, contract)| contract));
    contracts
}

async fn write(blocks: &[VerifiedBlock], decoder: &Arc<Decoder>, contracts: &Contracts) -> Result<Sealed> {
    let events = blocks.iter().map(|block| u64::from(block.header.event_count)).sum();
    println!("{events} events in {} blocks", blocks.len());
    time("one hash of the bodies, for scale", events, async || {
        blocks.iter().for_each(|block| _ = std::hint::black_box(corvid::Header::hash_content(&block.body)))
    })
    .await;
    let buffers = Arc::default();
    let sealer = |contracts: &Contracts| {
        let mut sealer = Sealer::with_buffers(std::slice::from_ref(decoder), events as usize, &buffers);
        sealer.use_contracts(contracts);
        sealer
    };
    let seal = |contracts: &Contracts| {
        let mut sealer = sealer(contracts);
        blocks.iter().try_for_each(|block| sealer.push(block).map(|()| sealer.drain_transfers(|_| ())))?;
        sealer.finish(&[])
    };
    let bare = time("seal with no dictionary", events, async || seal(&Contracts::default())).await?.events.len();
    let sealed = time("seal", events, async || seal(contracts)).await?;
    let frames: Vec<_> = blocks.iter().map(|block| Frame::Block((**block).clone())).collect();
    let per_chunk = (CHUNK_EVENTS * blocks.len()).div_ceil(events as usize);
    let chunks: Vec<_> = frames.chunks(per_chunk).map(|some| wire::encode(some, Compression::Packed)).collect();
    time("seal from packed blocks", events, async || {
        let (mut sealer, mut decoder) = (sealer(contracts), wire::Decoder::default());
        for mut chunk in chunks.iter().cloned() {
            while let Some((Frame::Block(block), packed)) = decoder.read_packed(&mut chunk)? {
                sealer.push_packed(block.into(), packed.as_ref())?;
                sealer.drain_transfers(|_| ());
            }
        }
        anyhow::Ok(sealer.finish(&[])?)
    })
    .await?;
    time("redecode", events, async || segment::redecode(&sealed.summary, &sealed.events, &**decoder, contracts))
        .await?;
    if let Ok(dir) = std::env::var("KEEP") {
        std::fs::write(format!("{dir}/records"), &sealed.records)?;
        std::fs::write(format!("{dir}/events"), &sealed.events)?;
    }
    for (name, bytes) in [
        ("records", sealed.records.len()),
        (&format!("events, with {} contracts listed", contracts.len()), sealed.events.len()),
        ("events, with none", bare),
        ("on the wire", blocks.iter().map(|block| block.body.len()).sum()),
    ] {
        println!("{name:<36}{:>9.2} B/event", bytes as f64 / events as f64);
    }
    Ok(sealed)
}

async fn read(sealed: &Sealed, decoder: &Arc<Decoder>, contracts: &Contracts) -> Result<()> {
    let (events, span) = (sealed.summary.stored_events, sealed.summary.span());
    let mut stored = Stored::with(sealed, contracts, None).await;
    stored.store = Arc::new(Checking(stored.store));
    let reader = stored.reader();
    let transfers = &reader.transfers(decoder, span, None).await?;
    let all = whole(decoder, "transfers");
    let only = |names: &[&str]| Scan { projection: columns(&all, names), ..all.clone() };
    let middle = Span::single(span.start + span.len() / 2);
    let token = transfers.contracts[transfers.rows[transfers.rows.len() / 2].token as usize].into_word();
    let of_token = AnyOf { columns: columns(&all, &["token"]), values: vec![token] };
    let row = transfers.rows[transfers.rows.len() / 2];
    let alike = reader.transfers_of([(row.position.block, row.amount)].into()).await?;
    let hashes = vec![alike[0].tx_hash];
    let of_tx = AnyOf { columns: columns(&all, &["tx_hash"]), values: hashes };
    let page = sealed.keys.iter().map(|it| it.span).find(|it| it.contains(row.position.block)).unwrap_or(span);
    for (name, scan) in [
        ("scan blocks", whole(decoder, "blocks")),
        ("scan events", whole(decoder, "events")),
        ("scan transfers", all.clone()),
        ("scan transfers: token, amount", only(&["token", "amount"])),
        ("scan transfers: amount", only(&["amount"])),
        ("scan transfers: count", only(&[])),
        ("scan transfers of one token", Scan { filters: vec![of_token], ..all.clone() }),
        ("scan transfers of one transaction", Scan { filters: vec![of_tx.clone()], ..all.clone() }),
        ("the same, in its page", Scan { filters: vec![of_tx], span: page, ..all.clone() }),
        ("scan undecoded", whole(decoder, "undecoded")),
        ("scan events of one block", Scan { span: middle, ..whole(decoder, "events") }),
    ] {
        time(name, events, async || stored.count(scan.clone()).await).await?;
    }
    for (name, contracts) in [("scan encoded: amount", false), ("scan encoded: token, amount", true)] {
        let (scan, encodings) = (Arc::new(only(&[])), segment::Encodings { runs: None, contracts, amounts: true });
        let Stored { store, view, segment } = &stored;
        let rows =
            || segment::scan_encoded(store.clone(), view.clone(), segment.clone(), scan.clone(), encodings.clone());
        time(name, events, async || rows().try_for_each(async |_| Ok(())).await).await?;
    }
    let step = (transfers.rows.len() / 100).max(1);
    let party = |row: &segment::Transfer| transfers.accounts[row.recipient as usize];
    let present: Vec<Address> = transfers.rows.iter().step_by(step).map(party).collect();
    let many: Vec<Address> = transfers.accounts.iter().copied().step_by(10).collect();
    for (name, wallets) in [
        ("all transfers for the index", None),
        ("transfers of a tenth of the wallets", Some(&many[..])),
        ("transfers of 100 wallets", Some(&present[..])),
        ("transfers of 1 wallet", Some(&present[present.len() / 2..][..1])),
        ("transfers of 1 absent wallet", Some(&[Address::repeat_byte(0x77)][..])),
    ] {
        let wallets = wallets.map(segment::Wallets::new);
        time(name, events, async || reader.transfers(decoder, span, wallets.as_ref()).await).await?;
    }
    let wallet = segment::Wallets::new(&[party(&row)]);
    time("transfers of 1 wallet in its page", events, async || reader.transfers(decoder, page, Some(&wallet)).await)
        .await?;
    time("transfer by block and amount", events, async || {
        reader.transfers_of([(row.position.block, row.amount)].into()).await
    })
    .await?;
    time("record of one block", events, async || reader.record(middle.start).await).await?;
    Ok(())
}
