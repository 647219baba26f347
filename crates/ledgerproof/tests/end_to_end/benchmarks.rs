//! The benchmarks that work on a running cluster still run, and find its answers right. Nothing here is timed.

use crate::world::{SMALL_CHAIN, THREE_NODES, World};
use anyhow::Result;
use harness::bench::{SAMPLED_WALLETS, backfill, gap, history_oracle, mixed, new_fund, onboarding, queries, wallets};
use harness::wait::{require, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_in_history_every_fund_and_copies_of_two_come_out_right() -> Result<()> {
    let world = World::new(SMALL_CHAIN, THREE_NODES).await?;
    let (chain, clients) = (&world.chain, &world.cluster.clients);
    let sources: Vec<_> = chain.replicas.iter().map(|replica| replica.rpc.clone()).collect();
    let start_once_withheld = async {
        for source in &sources {
            until("the event to be withheld", || async { require(source.has_faults().await?, "it is not") }).await?;
        }
        world.cluster.start()
    };
    tokio::try_join!(gap::run(clients, &sources, Some(chain.history_end() - 10)), start_once_withheld)?;

    let oracle = history_oracle(chain, 1, SAMPLED_WALLETS)?;
    backfill::run_against(clients, &oracle).await?;
    new_fund::run(clients, &oracle, &chain.description.funds_csv, &[]).await
}

#[derive(clap::Parser)]
struct Parsed<T: clap::Args> {
    #[command(flatten)]
    options: T,
}

fn options<T: clap::Args>(line: &str) -> T {
    <Parsed<T> as clap::Parser>::parse_from(line.split(' ')).options
}

#[tokio::test(flavor = "multi_thread")]
async fn wallets_of_no_fund_transactions_and_funds_that_arrive_under_load_come_out_right() -> Result<()> {
    let world = World::certified(&format!("{SMALL_CHAIN}accounts = 2000\nitem_flows = true")).await?;
    let (chain, clients) = (&world.chain, &world.cluster.clients);
    let oracle = history_oracle(chain, 4, SAMPLED_WALLETS)?;
    wallets::run_on(
        &options("wallets --rates 5 --seconds 2 --singles 8 --from-memory"),
        clients,
        Some(&world.cluster),
        &oracle,
    )
    .await?;
    mixed::run_on(&options("mixed --rate 20 --users 3 --seconds 1"), clients, Some(&world.cluster), &oracle).await?;
    queries::run_against(&options("queries --rate 10 --seconds 1 --no-search"), clients, &oracle).await?;
    let onboarding = options("onboarding --imports 5 --seconds 2 --rate 5");
    onboarding::run_on(&onboarding, clients, None, &oracle).await
}
