//! Prints what funds' stored sums cost to build and to read, in CPU time and bytes, on a chain with dense accounts.
//!
//! `cargo run --release -p holdings-index --example sums_costs -- [SEGMENTS] [PROFILE_KEYS]`
//!
//! Three workers share one process, and their files stay in memory.

#[path = "../tests/sums/world.rs"]
#[allow(dead_code)]
mod world;

use accounts::{Family, Leg, TokenRange, Total, Visitor, Want};
use corvid::{Address, Span};
use holdings_index::direct::{Direct, Room};
use holdings_index::order::{Detail, Extent, Focus};
use holdings_index::section::Excerpt;
use holdings_index::sums::Config;
use itertools::Itertools;
use ledger::Ownership;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use world::World;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DENSE: &str = "events_per_account = 500\ncontracts = 1_000_000\nitem_flows = true";
const BLOCKS: u64 = 2048;
const EVENTS: u64 = BLOCKS * 244;

fn cpu_nanos() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn funds(world: &World) -> BTreeMap<String, Vec<Ownership>> {
    let mut funds = BTreeMap::<String, Vec<Ownership>>::new();
    for line in world.sim.funds_csv().lines().skip(1) {
        let (fund, wallet, from, to) = line.split(',').collect_tuple().unwrap();
        let stake =
            Ownership { wallet: wallet.parse().unwrap(), from_block: from.parse().unwrap(), to_block: to.parse().ok() };
        funds.entry(fund.into()).or_default().push(stake);
    }
    funds
}

struct Count(u64);

impl Visitor for Count {
    fn leg(&mut self, _: &Leg) {
        self.0 += 1;
    }

    fn total(&mut self, total: &Total) {
        self.0 += total.count as u64;
    }
}

async fn legs_of(world: &World, wallets: &[Address]) -> u64 {
    let (view, mut count) = (world.view(), Count(0));
    for family in view.families().into_keys() {
        let want = Want {
            only_names: false,
            span: Span::new(0, world.end()),
            detail: accounts::Detail::Totals,
            tokens: TokenRange::ALL,
            only: None,
        };
        let found = world.nodes[0]
            .accounts
            .read_in_background(&view, family, wallets, want, accounts::quota::UNLIMITED)
            .await
            .unwrap();
        found.slices.iter().for_each(|(_, slice)| slice.visit(&found.want, &found.contracts, &mut count).unwrap());
    }
    count.0
}

/// The CPU-ms of one fund's net balances, from its stored sums or directly, over bounds that lie evenly from `first` on.
async fn question(world: &World, fund: &str, (first, tokens): (u64, TokenRange), is_stored: bool) -> f64 {
    const ROUNDS: u64 = 16;
    let (view, node, definitions, started) = (&world.view(), &world.nodes[0], &[world.fund(fund)], cpu_nanos());
    for round in 1..=ROUNDS {
        let span = Span::new(0, first + (world.end() - first) * round / (ROUNDS + 1));
        let (extent, focus) =
            (Extent { family: Family::Balances, span, detail: Detail::Net, tokens }, &Focus::until(span.last()));
        let excerpts: Vec<Excerpt> = match is_stored {
            true => node.sums.read(view, definitions, extent, focus).await.unwrap().remove(0).excerpts,
            false => {
                let direct =
                    Direct { accounts: &node.accounts, view, definitions, extent, focus, room: Room::default() };
                direct.excerpts().await.unwrap().remove(0)
            }
        };
        std::hint::black_box(Detail::Net.combine(&excerpts, span).unwrap());
    }
    (cpu_nanos() - started) / 1e6 / ROUNDS as f64
}

#[tokio::main]
async fn main() {
    let mut args = std::env::args().skip(1);
    let count: u64 = args.next().map_or(48, |arg| arg.parse().unwrap());
    let size = format!("history_blocks = {}\nhistory_events = {}", count * BLOCKS, count * EVENTS);
    let profile = format!("{size}\ndensity = [[0, 1], [1, 1]]\n{}", args.next().unwrap_or(DENSE.into()));
    let (world, events) = (
        World::new(&profile, Config::default(), accounts::ReadConfig::default().reply_bytes).await,
        (count * EVENTS) as f64,
    );
    world.extend((1..=count).map(|nth| nth * BLOCKS).collect()).await;
    let settled = async || {
        world.until_indexed().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        world.until("merged", |view| accounts::backlog(view) == 0 && view.leases.iter().next().is_none()).await;
    };
    settled().await;

    let funds = funds(&world);
    for round in 0..3 {
        // The same rows under new names are new members.
        let named =
            funds.iter().map(|(name, rows)| (format!("{name}{}", "'".repeat(round)), rows.clone())).collect_vec();
        let (before, written) = (world.view().sums.files.len(), world.store.written.lock().len());
        world.import(named);
        let (started, cpu) = (Instant::now(), cpu_nanos());
        world.until("begun", |view| view.sums.files.len() > before).await;
        world.until("built", |view| view.sums.jobs.is_empty()).await;
        world.until_idle().await;
        let (cpu, wall, written) =
            (cpu_nanos() - cpu, started.elapsed(), world.store.written.lock()[written..].to_vec());
        let large = funds.values().filter(|rows| rows.len() > Config::default().small_fund_rows);
        let wallets = large.flatten().map(|row| row.wallet).unique().collect_vec();
        let (legs, bytes) = (legs_of(&world, &wallets).await as f64, written.iter().sum::<u64>() as f64);
        println!(
            "{} wallets, {legs} legs, files of {:?} kB in {wall:.2?}. For each leg: {:.0} ns, {:.1} bytes. For each event: {:.1} ns, {:.2} bytes",
            wallets.len(),
            written.iter().map(|bytes| bytes / 1000).collect_vec(),
            cpu / legs,
            bytes / legs,
            cpu / events,
            bytes / events
        );
    }

    println!("CPU-ms of net balances\n    rows   direct  at the end  at any block  its first 64th");
    let (end, all, first) = (world.end(), TokenRange::ALL, TokenRange::split(64)[0]);
    for rows in [8, 16, 32, 64, 200, 1000, usize::MAX] {
        let mut sums = [0.0; 4];
        let some = funds
            .iter()
            .sorted_by_key(|(_, it)| it.len().abs_diff(rows))
            .take(if rows > 200 { 1 } else { 8 })
            .collect_vec();
        for (fund, _) in &some {
            let ways = [(end, all, false), (end, all, true), (0, all, true), (0, first, true)];
            for (sum, (from, tokens, is_stored)) in sums.iter_mut().zip(ways) {
                *sum += question(&world, fund, (from, tokens), is_stored).await / some.len() as f64;
            }
        }
        println!("{:>8}{:>9.2}{:>12.2}{:>14.2}{:>16.2}", some[0].1.len(), sums[0], sums[1], sums[2], sums[3]);
    }
}
