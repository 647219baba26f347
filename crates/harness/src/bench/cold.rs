//! History in a distant bucket: its requests, a restore after a total loss, and questions about files that no store has.

use super::{Setup, breakdown, measure, sleep, start_and_index};
use crate::chain::Site;
use crate::check::Latency;
use crate::cluster::{Cluster, NodeSpec};
use crate::load::{Kind, Plan, Target};
use crate::minio::{self, Minio, Proxy};
use crate::oracle::Oracle;
use crate::question::Question;
use crate::record::exchanges;
use crate::wait::until;
use anyhow::Result;
use std::time::{Duration, Instant};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Added to each of the bucket's replies.
    #[arg(long, default_value_t = 30)]
    distance_ms: u64,
    /// What each restored store may keep.
    #[arg(long, default_value_t = 0)]
    cache_mib: u64,
    /// The most blocks in a segment, so that thin blocks make as large a catalogue as real ones [default: the product's].
    #[arg(long)]
    segment_blocks: Option<u64>,
    /// Questions a second.
    #[arg(long, default_value_t = 5.0)]
    rate: f64,
    /// The length of each phase.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Phases without questions before the others. A cluster asks its bucket less often as it ages.
    #[arg(long, default_value_t = 0)]
    idle_phases: usize,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let Options { setup, segment_blocks, cache_mib, .. } = options;
    let minio = Minio::start(&site.family, &site.dir).await?;
    let proxy = Proxy::start(minio.address).await?;
    proxy.set_distance(Duration::from_millis(options.distance_ms));
    let chain = setup.chain(site, super::PLAIN)?;
    let spec = NodeSpec::on_loopback(&setup.workers.map(|workers| format!("workers={workers}")).unwrap_or_default());
    let mut cluster = Cluster::init_with(site, &chain, &vec![spec; setup.nodes], |init| proxy.name_in(init))?;
    cluster.nodes.iter_mut().for_each(|node| node.process.wrap(minio::wrapper(proxy.address)));
    let settings = segment_blocks.map(|most| format!("segment_blocks = {most}")).unwrap_or_default();
    cluster.configure(&settings)?;
    let oracle = start_and_index(&chain, &cluster, 1).await?;
    let status = cluster.status().await?;
    println!("{} segments, {:.0} MB", status.segments, status.stored_bytes as f64 / 1e6);
    for _ in 0..options.idle_phases {
        counted(&proxy, async { sleep(options.seconds).await.map(|()| println!("no questions")) }).await?;
    }
    ask("warm", options, &cluster, &oracle, &proxy).await?;

    cluster.lose_everything(&chain).await?;
    let began = Instant::now();
    cluster.restore(&chain, |restore| proxy.name_in(restore)).await?;
    let written = began.elapsed();
    cluster.configure(&format!("{settings}\ncache_mib = {cache_mib}"))?;
    cluster.start()?;
    let first_fund = [("fund", oracle.owners().swap_remove(0))];
    for client in &cluster.clients {
        cluster.watching(until("an answer", || async { client.get("/v1/holdings", &first_fund).await?.ok() })).await?;
    }
    println!("`restore` took {written:.1?}, and every node had answered after {:.1?}", began.elapsed());
    ask("restored", options, &cluster, &oracle, &proxy).await
}

async fn ask(label: &str, options: &Options, cluster: &Cluster, oracle: &Oracle, proxy: &Proxy) -> Result<()> {
    let target = Target::of_oracle(&cluster.clients, oracle);
    for kind in [Kind::Wallet, Kind::Holdings] {
        let plan = Plan { rate: options.rate, mix: [(kind, 1.0)].into(), seed: rand::random(), ..Plan::default() };
        let phase = async {
            let entries = cluster.watching(measure(&plan, &target, oracle, sleep(options.seconds))).await?;
            let questions = exchanges(&entries).filter(|it| matches!(it.question, Question::Query { .. }));
            println!("{label}, {kind:?}: {}", Latency::of(questions));
            breakdown::unanswered(exchanges(&entries));
            Ok(())
        };
        counted(proxy, phase).await?;
    }
    Ok(())
}

/// Prints the bucket's requests during `phase`.
async fn counted(proxy: &Proxy, phase: impl Future<Output = Result<()>>) -> Result<()> {
    let (_, began) = (proxy.take_requests(), Instant::now());
    phase.await?;
    let hours = began.elapsed().as_secs_f64() / 3600.0;
    let rates = proxy.take_requests().into_iter().map(|(kind, count)| format!("{kind} {:.0}", count as f64 / hours));
    println!("  requests an hour: {}", Vec::from_iter(rates).join(", "));
    Ok(())
}
