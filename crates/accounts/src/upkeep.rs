//! A worker's part in the index: what the crate `runs` needs to write the legs that it has sealed, build what is missing,
//! and merge.

use crate::format::{self, Collector, Files, Malformed};
use crate::{Family, Fingerprint, ReadError};
use admission::JobMemory;
use corvid::{Address, B256, Height, Span};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::accounts::{AccountsWork, Measured, Run, Runs};
use ledger::runs::{Merge, RunChange, RunTask, RunWork, Shape};
use ledger::{Command, DecoderVersion, Ledger, Segment, State, Task, Work};
use runs::{Built, Error, MergePolicy, Offer, Spans};
use segment::{Decoder, Reader};
use std::sync::Arc;
use std::time::Duration;
use store::{Owners, Store};

/// For each worker core, the memory of the legs that make one run. A second run fills while that is written.
const RUN_BYTES_PER_CORE: u64 = 128 << 20;

/// The same on a machine with memory to spare. Fewer runs have fewer bytes, and are merged in fewer reads.
const MOST_RUN_BYTES_PER_CORE: u64 = 384 << 20;

/// The same for the last runs of a backfill.
const LEAST_RUN_BYTES_PER_CORE: u64 = 48 << 20;

/// A run with fewer legs is one file, however many stores there are. Most such runs are the tip's, and soon merged.
const LEAST_SHARDED_LEGS: u64 = 1 << 16;

const MERGES: MergePolicy = MergePolicy { large_entries: 4 << 20, growth: 8, urgent_runs: 20 };

/// The inputs that one shard of a merge reads at once.
const PARTS_AT_ONCE: usize = 16;

/// A merge of so many inputs makes shards of twice the size, so that it reads each in larger parts.
const MANY_INPUTS: usize = 64;

/// The most that one account may have in a merge. Its shard is written in one node's memory, where it takes twice that.
const MOST_ACCOUNT_BYTES: u64 = 1 << 30;

/// To write a shard takes so many times the bytes of its inputs.
const MERGE_GROWTH: usize = 3;

/// For the directories of a merge's inputs, each of which serves several of its shards.
const CACHE_BYTES: u64 = 64 << 20;

/// The settings of a node that gives so many cores to ingest.
pub fn upkeep_config(workers: usize) -> runs::Config {
    runs::Config {
        threads: workers,
        runs_at_once: 1,
        run_weight: RUN_BYTES_PER_CORE * workers as u64,
        least_run_weight: LEAST_RUN_BYTES_PER_CORE * workers as u64,
        longest_wait: Duration::from_secs(60),
        patience: Duration::from_secs(30),
        quiet: Duration::from_secs(1),
        merges: MERGES,
        computes_in_place: false,
    }
}

/// The same for a node that has `spare_bytes` of memory beyond what it must have. Its two runs take half of those at most.
pub fn roomy_upkeep_config(workers: usize, spare_bytes: u64) -> runs::Config {
    let usual = upkeep_config(workers);
    let run_weight = (usual.run_weight + spare_bytes / 4).min(MOST_RUN_BYTES_PER_CORE * workers as u64);
    runs::Config { run_weight, ..usual }
}

/// See [`runs::backlog`].
pub fn backlog(view: &State) -> u64 {
    runs::backlog::<Upkeep>(view, &MERGES)
}

/// See [`runs::schedule::awaits_merges`].
pub fn awaits_merges(view: &State, family: Family, span: Span, many: usize) -> bool {
    runs::schedule::awaits_merges::<Upkeep>(view, (family, span), many, &MERGES)
}

/// See [`runs::is_merged`].
pub fn is_merged(view: &State) -> bool {
    runs::is_merged::<Upkeep>(view, &MERGES)
}

/// See [`runs::unindexed_events`].
pub fn unindexed_events(view: &State) -> u64 {
    runs::unindexed_events::<Upkeep>(view)
}

pub struct Upkeep {
    runs: runs::Upkeep<Self>,
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    files: Files,
    memory: JobMemory,
}

pub struct Batch {
    legs: format::Batch,
    /// Set if it was read from a stored segment.
    measured: Option<Measured>,
}

impl Upkeep {
    /// Starts on the current runtime. Only a node with the worker role runs one.
    pub fn start_within(
        memory: JobMemory,
        config: runs::Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
    ) -> Arc<Self> {
        let upkeep = Self::new(memory, config, ledger, store);
        let running = upkeep.clone();
        net::supervisor::spawn_restarting("accounts", move || running.clone().run());
        upkeep
    }

    /// The same on a worker that has no other jobs.
    pub fn start(config: runs::Config, ledger: Arc<dyn Ledger>, store: Arc<dyn Store>) -> Arc<Self> {
        Self::start_within(JobMemory::of_workers(config.threads), config, ledger, store)
    }

    /// It does nothing until it is [run](Self::run).
    pub fn new(memory: JobMemory, config: runs::Config, ledger: Arc<dyn Ledger>, store: Arc<dyn Store>) -> Arc<Self> {
        let (runs, files) =
            (runs::Upkeep::new(config, ledger.clone(), store.clone()), Files::new(store.clone(), CACHE_BYTES));
        Arc::new(Self { runs, ledger, store, files, memory })
    }

    /// It spawns nothing, and never ends.
    pub async fn run(self: Arc<Self>) {
        self.runs.run(&self).await
    }

    /// Takes the legs of a segment that has just been sealed or decoded, and whose last block has this hash.
    pub fn offer(&self, legs: format::Batch, last_hash: B256) -> Option<Offer> {
        let is_wanted = self.ledger.view().accounts.of(legs.family).is_uncovered(legs.span);
        is_wanted.then(|| self.runs.offer(Batch { legs, measured: None }, last_hash))
    }

    /// See [`runs::Upkeep::until_room`].
    pub async fn until_room(&self) {
        self.runs.until_room().await
    }

    /// The balances of `span` and the events there that `version` leaves undecoded, with what the whole segment has of each.
    async fn measure(
        &self,
        view: &State,
        segment: &Segment,
        span: Span,
        version: DecoderVersion,
    ) -> Result<[Batch; 2], Error> {
        let decoder = Decoder::of(&view.decoders, version).expect("an ABI is validated before it is registered");
        let collect = async |span| {
            let transfers = Reader::new(&*self.store, view, segment).transfers(&decoder, span, None).await?;
            let mut collector = Collector::new(&view.contracts, version);
            let collecting = move || {
                collector.add(&transfers);
                collector.finish(span, None)
            };
            Ok::<_, Error>(self.runs.compute(collecting).await)
        };
        let (whole, mut outside) = (segment.span(), [Fingerprint::default(); 2]);
        for rest in [Span::new(whole.start, span.start), Span::new(span.end, whole.end)] {
            if !rest.is_empty() {
                outside.iter_mut().zip(collect(rest).await?).for_each(|(sum, batch)| *sum += batch.fingerprint);
            }
        }
        let batch = |legs: format::Batch, outside| {
            let (inside, generation) = (legs.fingerprint, view.index_generation);
            Batch { legs, measured: Some(Measured { segment: whole, part: span, inside, outside, generation }) }
        };
        let [balances, undecoded] = collect(span).await?;
        Ok([batch(balances, outside[0]), batch(undecoded, outside[1])])
    }
}

impl From<Malformed> for Error {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

impl runs::Batch<Family> for Batch {
    fn family(&self) -> Family {
        self.legs.family
    }

    fn span(&self) -> Span {
        self.legs.span
    }

    fn weight(&self) -> u64 {
        self.legs.bytes()
    }

    fn claim(&self) -> Span {
        self.measured.map_or(self.legs.span, |measured| measured.segment)
    }

    fn is_usable(&self, view: &State) -> bool {
        let format::Batch { family, span, fingerprint, contracts, .. } = self.legs;
        let mut segments = view.log.segments_in(span);
        let is_provable = match self.measured {
            Some(it) => it.generation == view.index_generation && segments.all(|own| own.span() == it.segment),
            None => {
                segments.map(|it| it.fingerprint(family).filter(|_| span.covers(it.span()))).sum::<Option<_>>()
                    == Some(fingerprint)
            }
        };
        is_provable && view.contracts.includes(contracts)
    }
}

/// The fewest bits for the shards of a run with so many legs.
fn least_shard_bits(owner_bits: u8, legs: u64) -> u8 {
    if legs < LEAST_SHARDED_LEGS { 0 } else { owner_bits }
}

impl runs::Index for Upkeep {
    type Family = Family;
    type Checksum = Fingerprint;
    type Batch = Batch;

    const NAME: &str = "accounts";

    fn families(view: &State) -> Vec<(Family, Height)> {
        view.families().into_iter().collect()
    }

    fn runs(view: &State, family: Family) -> &Runs {
        view.accounts.of(family)
    }

    fn task(family: Family, task: RunTask) -> Task {
        Task::Accounts(family, task)
    }

    fn of_task(task: &Task) -> Option<(Family, RunTask)> {
        if let &Task::Accounts(family, task) = task { Some((family, task)) } else { None }
    }

    fn change(family: Family, change: RunChange) -> Command {
        Command::Accounts(family, change)
    }

    fn doubt(_: Family, span: Span) -> Command {
        Command::DiscardIndex { span, file: None }
    }

    /// Decoding measures a new version's legs, and brings them.
    fn must_wait(view: &State, family: Family, segment: &Segment) -> bool {
        matches!(family, Family::Undecoded(it) if it >= view.decoders.active && !segment.decodings.contains_key(&it))
    }

    fn was_offered(family: Family, segment: &Segment) -> bool {
        segment.fingerprint(family).is_some()
    }

    async fn read(
        &self,
        view: &State,
        segment: &Segment,
        span: Span,
        families: &[Family],
    ) -> Result<Vec<Batch>, Error> {
        let (mut batches, mut lacking) = (Vec::new(), families.to_vec());
        // Every pass gives the balances too, so they are asked for last.
        while let Some(&family) = lacking.iter().max() {
            let version = if let Family::Undecoded(version) = family { version } else { view.decoders.active };
            for batch in self.measure(view, segment, span, version).await? {
                if let Some(nth) = lacking.iter().position(|&it| it == batch.legs.family) {
                    lacking.remove(nth);
                    // The ledger would refuse the whole run, with its other segments.
                    let whole = batch.measured.iter().flat_map(|it| [it.inside, it.outside]).sum();
                    if segment.fingerprint(batch.legs.family).is_some_and(|known| known != whole) {
                        return Err(Error::Unbalanced(segment.span()));
                    }
                    batches.push(batch);
                }
            }
        }
        Ok(batches)
    }

    fn build(view: &State, Spans(cover): Spans, batches: Vec<Batch>, owner_bits: u8) -> Result<Built, Error> {
        let measured = Vec::from_iter(batches.iter().filter_map(|batch| batch.measured));
        let expected: Fingerprint = batches.iter().map(|batch| batch.legs.fingerprint).sum();
        let (batches, contracts) = (batches.into_iter().map(|batch| batch.legs).collect(), view.contracts.version());
        let (shape, built) = format::build(batches, least_shard_bits(owner_bits, expected.count), &view.contracts)?;
        let checksum = Some(built.read_back).filter(|&it| it == expected).ok_or(Error::ReadBack)?;
        let work = move |shards| {
            let runs = RunWork::Run(Run { cover: cover.clone(), shape, shards, checksum });
            Work::Accounts(Box::new(AccountsWork { runs, contracts, measured: measured.clone() }))
        };
        Ok(Built { shape, shards: (0..).zip(built.files).collect(), work: Box::new(work) })
    }

    fn merged_shape(view: &State, inputs: &[&Run], shard_bits: u8, _: &MergePolicy) -> Option<Shape> {
        let sizes = |run: &&Run| Vec::from_iter(run.shards.iter().filter_map(|&id| Some(view.files.get(id)?.bytes)));
        let sizes = Vec::from_iter(inputs.iter().map(sizes));
        let least = least_shard_bits(runs::owner_bits(view), inputs.iter().map(|run| run.checksum.count).sum());
        let bytes = sizes.iter().flatten().sum::<u64>() >> u8::from(inputs.len() >= MANY_INPUTS);
        let fits = sizes.iter().map(|shards| busiest_account_bytes(shards)).sum::<u64>() <= MOST_ACCOUNT_BYTES;
        let shape = format::shape_for(bytes, shard_bits.max(least));
        // A shard is written by a store that will have it. So all of them share the work of a large merge.
        let is_large = shape.shard_bits >= runs::schedule::LARGE_SHARD_BITS;
        fits.then(|| format::shape_for(bytes, shape.shard_bits.max(if is_large { Owners::fine_bits(view) } else { 0 })))
    }

    /// Every mint and burn is a leg of the zero address.
    fn busiest_shard(shape: Shape) -> Option<u32> {
        Some(format::shard_of(&Address::ZERO, shape.shard_bits))
    }

    async fn merge(&self, view: &State, family: Family, merge: &Merge<Fingerprint>, nth: u32) -> Result<Built, Error> {
        let (shape, runs) = (merge.shape, view.accounts.of(family));
        let file =
            |input: &Run| view.files.get(input.shards[nth as usize >> (shape.shard_bits - input.shape.shard_bits)]);
        let files = merge.inputs.iter().map(|input| file(&runs.by_id[input])).collect::<Option<Vec<_>>>();
        let mut files = files.ok_or(Error::Unlisted)?;
        // So that the shards of one merge do not all turn to the same store at once.
        files.rotate_left((jobs::scatter(nth) % merge.inputs.len() as u64) as usize);
        let ranges = read_all(files.iter().map(|file| self.files.pages_of(file, shape, nth).boxed()).collect()).await?;
        let bytes = MERGE_GROWTH * ranges.iter().map(|it| it.end - it.start).sum::<u64>() as usize;
        let room = self.memory.reserve("merges", bytes).await;
        let parts = read_all(files.iter().map(|file| self.files.part(file, shape, nth).boxed()).collect()).await?;
        let (dictionary, contracts) = (view.contracts.clone(), view.contracts.version());
        let built = self.runs.compute(move || format::merge(parts, shape, nth, &dictionary)).await?;
        let work = move |files: Vec<_>| {
            // It is held until the shard has been stored.
            let _ = &room;
            let runs = RunWork::Shard(files[0], built.read_back);
            Work::Accounts(Box::new(AccountsWork { runs, contracts, measured: Vec::new() }))
        };
        Ok(Built { shape, shards: vec![(nth, built.files)], work: Box::new(work) })
    }
}

/// Something of each of a merge's inputs, in no order.
async fn read_all<T: Send>(reads: Vec<BoxFuture<'_, Result<T, ReadError>>>) -> Result<Vec<T>, Error> {
    let all = stream::iter(reads).buffer_unordered(PARTS_AT_ONCE).try_collect().boxed().await;
    all.map_err(|error| match error == ReadError::Unavailable(Malformed.to_string()) {
        true => Error::Malformed,
        false => Error::Unavailable(error.to_string()),
    })
}

/// About what one account has of a run with such shards. Keys are evenly spread, so its shard stands out by that much.
fn busiest_account_bytes(shards: &[u64]) -> u64 {
    /// The zero address has about this part of a chain's bytes.
    const USUAL_SHARE: u64 = 20;
    match shards {
        [only] => only / USUAL_SHARE,
        _ => shards.iter().max().zip(shards.iter().min()).map_or(0, |(most, least)| most - least),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn known_issue_a_merge_is_planned_whose_busiest_shard_exceeds_a_small_workers_memory() {
        let bytes = busiest_account_bytes(&[16 << 20, 16 << 20, 900 << 20]);
        assert!(bytes <= MOST_ACCOUNT_BYTES);
        assert!(MERGE_GROWTH * bytes as usize > JobMemory::of_workers(2).bytes());
    }
}
