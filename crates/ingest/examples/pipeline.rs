//! Times one node's backfill from a simulated chain in the same process, with the ledger and the store in memory.
//!
//! It parts the CPU of fetching from that of sealing, and shows how busy the workers were. Then it times a new
//! decoder, and building the index by account from the stored events, as after an upgrade. Linux only.

use clap::Parser;
use corvid_sim::{Profile, Simulator};
use futures::future::BoxFuture;
use ingest::{Class, Config, Cpu, Ingest, Parts, Sizes};
use ledger::{Abi, Command, Genesis, Ledger, LocalLedger, NodeInfo, Roles, State, View};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// Where the chain keeps its checkpoints from one run to the next.
    dir: PathBuf,
    #[arg(long, default_value_t = 20_000_000)]
    events: u64,
    #[arg(long, default_value_t = 4)]
    workers: usize,
    #[arg(long)]
    compress: bool,
    #[arg(long, default_value_t = Sizes::default().range_events)]
    range_events: u64,
    #[arg(long, default_value_t = Sizes::default().least_range_events)]
    least_range_events: u64,
    #[arg(long, default_value_t = Sizes::default().range_blocks)]
    range_blocks: u64,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    fetching: Duration,
    sealing: Duration,
    upkeep: Duration,
    /// By the clock, summed over the workers.
    busy: Duration,
    first_seal: Option<Instant>,
}

struct Metered(Arc<dyn Cpu>, Arc<Mutex<Spent>>);

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl Cpu for Metered {
    fn drive(&self, class: Class, mut job: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let spent = self.1.clone();
        let metered = std::future::poll_fn(move |context| {
            let (before, poll) = (thread_cpu(), job.as_mut().poll(context));
            spent.lock().fetching += thread_cpu() - before;
            poll
        });
        self.0.drive(class, Box::pin(metered))
    }

    fn compute(&self, class: Class, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let spent = self.1.clone();
        let metered = move || {
            let (before, started) = (thread_cpu(), Instant::now());
            job();
            let mut spent = spent.lock();
            match class {
                Class::Tip => {}
                Class::Urgent | Class::Upkeep => spent.upkeep += thread_cpu() - before,
                Class::Backfill => {
                    spent.sealing += thread_cpu() - before;
                    spent.busy += started.elapsed();
                    spent.first_seal = Some(spent.first_seal.map_or(started, |first| first.min(started)));
                }
            }
        };
        self.0.compute(class, Box::new(metered))
    }
}

/// The CPU of the backfill threads, their socket reads included.
fn backfill_cpu() -> anyhow::Result<Duration> {
    let mut nanos = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let read = |name| std::fs::read_to_string(task.as_ref().ok()?.path().join(name)).ok();
        if read("comm").is_some_and(|name| name.trim() == "backfill") {
            nanos += read("schedstat").and_then(|stat| stat.split(' ').next()?.parse().ok()).unwrap_or(0);
        }
    }
    Ok(Duration::from_nanos(nanos))
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

async fn until(ledger: &LocalLedger, holds: impl Fn(&State) -> bool) -> View {
    let mut view = ledger.view();
    while !holds(&view) {
        view = ledger.view_after(view.revision).await;
    }
    view
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Options { dir, events, workers, compress, range_events, least_range_events, range_blocks } = Options::parse();
    let blocks = (events / 244).next_multiple_of(64);
    let sim = Simulator::open(Profile::parse(&format!("history_blocks = {blocks}\nhistory_events = {events}"))?, dir)?;
    let (listener, address) = net::testing::listener().await;
    tokio::spawn(sim.serve(listener));

    let node = |name: &str| NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL };
    let ledger = LocalLedger::new(node("worker"));
    ledger.join(NodeInfo { roles: Roles { worker: false, ..Roles::ALL }, ..node("store") });
    ledger.apply(Command::Found(Box::new(Genesis { chain: sim.chain(), ..Genesis::default() })))?;
    let sources = vec![format!("http://{address}").parse()?];
    let config = Config { sources, workers, watch_checkpoints: true, compress: Some(compress), ..Config::default() };
    let parts = Parts::new(config, ledger.clone(), store::MemoryStore::new(ledger.clone()))?;
    let meter = Arc::<Mutex<Spent>>::default();
    let sizes = Sizes { range_events, least_range_events, range_blocks, ..parts.sizes };
    let accounts = Some(accounts::Upkeep::start(accounts::upkeep_config(workers), ledger.clone(), parts.store.clone()));
    let ingest = Ingest::new(Parts { cpu: Arc::new(Metered(parts.cpu, meter.clone())), sizes, accounts, ..parts });

    let started = Instant::now();
    ingest.tasks().into_iter().for_each(|task| drop(tokio::spawn(task)));
    let view = until(&ledger, |view| view.log.watermark_end() >= blocks).await;
    let (seconds, all, spent) = (started.elapsed().as_secs_f64(), backfill_cpu()?, *meter.lock());
    let each = |cpu: Duration| cpu.as_nanos() / u128::from(events);
    println!(
        "{seconds:.2} s, first seal at {:.0?}, workers {:.0}% busy, {} segments, {:.1} B/event; \
         ns/event: sealing {}, fetching {}, sockets {}",
        spent.first_seal.map(|first| first - started).unwrap_or_default(),
        100.0 * spent.busy.as_secs_f64() / seconds / workers as f64,
        view.log.segments.range(..blocks).count(),
        view.files.bytes as f64 / view.log.stored_events as f64,
        each(spent.sealing),
        each(spent.fetching),
        each(all.saturating_sub(spent.sealing + spent.fetching)),
    );

    let is_indexed = |view: &State| accounts::unindexed_events(view) == 0;
    let runs = until(&ledger, is_indexed).await.accounts.of(accounts::Family::Balances).by_id.len();
    println!("{runs} runs covered it {:.2} s later", started.elapsed().as_secs_f64() - seconds);
    let view = until(&ledger, |view| accounts::backlog(view) == 0).await;
    println!("they were merged {:.2} s later", started.elapsed().as_secs_f64() - seconds);

    let (started, before) = (Instant::now(), process_cpu());
    for segment in view.log.segments.values() {
        ledger.apply(Command::DiscardIndex { span: segment.span(), file: Some(segment.events) })?;
    }
    until(&ledger, is_indexed).await;
    println!("the index was built again in {:.2?}, at {} ns/event", started.elapsed(), each(process_cpu() - before));

    let ((name, json), started) = (sim.abis().remove(0), Instant::now());
    ledger.apply(Command::AddAbi(Abi { name, json: json.into() }))?;
    until(&ledger, |view| view.decoders.active == view.decoders.newest()).await;
    println!("a new decoder took over in {:.2?}, at {} ns/event", started.elapsed(), each(meter.lock().upkeep));
    std::process::exit(0)
}
