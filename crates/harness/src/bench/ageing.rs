//! A cluster under a fast tip, imports, questions and restarts, sampled in rounds to show what grows with its age.

use super::new_fund::FundsFile;
use super::{BACKFILL_LIMIT, Setup, history_oracle, measure, sleep, until_indexed};
use crate::chain::{Chain, Site};
use crate::check::Latency;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::load::{Kind, Plan, Target};
use crate::oracle::Oracle;
use crate::question::{Question, Subject};
use crate::record::{Recorder, exchanges};
use crate::wait::{require, until, within};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use std::time::Instant;

/// Calls whose median time is a sample.
const CALLS: usize = 9;

/// A figure counts as growing if its median in the last third of the run is this many times that in the first.
const GROWTH: f64 = 1.5;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    setup: Setup,
    /// Each ends with a sample, and the restart of one node.
    #[arg(long, default_value_t = 30)]
    rounds: usize,
    /// The length of a round's load.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Questions a second.
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// The most blocks in a segment, so that thin blocks make as large a catalogue as real ones [default: the product's].
    #[arg(long)]
    segment_blocks: Option<u64>,
}

type Sample = Vec<(&'static str, f64)>;

struct Run<'a> {
    options: &'a Options,
    chain: Chain,
    cluster: Cluster,
    oracle: Oracle,
}

pub async fn run(options: &Options, site: &Site) -> Result<()> {
    let (chain, cluster) = options.setup.prepare(site, super::PLAIN)?;
    cluster.configure(&options.segment_blocks.map(|most| format!("segment_blocks = {most}")).unwrap_or_default())?;
    let oracle = history_oracle(&chain, 16, super::SAMPLED_WALLETS)?;
    chain.start().await?;
    cluster.start()?;
    let run = Run { options, chain, cluster, oracle };
    run.cluster.watching(run.age()).await
}

impl Run<'_> {
    async fn age(&self) -> Result<()> {
        let cluster = &self.cluster;
        until_indexed(&self.chain, cluster).await?;
        let mut samples = Vec::new();
        for round in 0..self.options.rounds {
            let sample = self.round(round).await?;
            let unmeasured = sample.iter().find(|(_, value)| value.is_nan());
            ensure!(unmeasured.is_none(), "a round asked nothing for {unmeasured:?}: it needs a higher rate");
            let figures: Vec<String> = sample.iter().map(|(name, value)| format!("{name} {value:.1}")).collect();
            println!("round {}: {}", round + 1, figures.join(", "));
            samples.push(sample);
            cluster.nodes[round % cluster.nodes.len()].process.kill();
            self.start().await?;
        }
        cluster.kill()?;
        println!("every node killed, and serving again after {:.2} s", self.start().await?);
        let growing = growing(&samples);
        println!("grew by half or more: {}", if growing.is_empty() { "nothing".into() } else { growing.join(", ") });
        Ok(())
    }

    /// Starts the nodes that are down, and gives the seconds until every query node has given right holdings.
    async fn start(&self) -> Result<f64> {
        let (started, block) = (Instant::now(), self.oracle.grid().through);
        self.cluster.start()?;
        let subject = Subject::Holdings { owner: self.oracle.owners().pop().context("the chain has no funds")? };
        let (expected, recorder) = (self.oracle.answer(&subject, block), Recorder::default());
        let asking = self.cluster.clients.iter().map(|it| recorder.insist(it, Question::at(subject.clone(), block)));
        for answer in try_join_all(asking).await? {
            ensure!(Some(&answer) == expected.as_ref(), "the run is void: {answer:?} is not {expected:?}");
        }
        let took = started.elapsed().as_secs_f64();
        let all_up = || async { require(self.cluster.status().await?.nodes.iter().all(|it| it.up), "one is down") };
        until("every node to be up", all_up).await.map(|()| took)
    }

    async fn round(&self, round: usize) -> Result<Sample> {
        let (cluster, client) = (&self.cluster, &self.cluster.clients[0]);
        let usage = || cluster.nodes.iter().map(|node| node.process.usage()).collect::<Result<Vec<_>>>();
        let (before, started) = (usage()?, Instant::now());
        let mix = [(Kind::Holdings, 0.9), (Kind::Wallet, 0.1)].into();
        let plan = Plan { rate: self.options.rate, mix, seed: rand::random(), ..Plan::default() };
        let target = Target::of_oracle(&cluster.clients, &self.oracle);
        let mut lag = 0.0;
        let meanwhile = async {
            tokio::select! {
                slept = sleep(self.options.seconds) => slept,
                failed = self.follow_the_tip(&mut lag) => failed,
            }
        };
        let entries = measure(&plan, &target, &self.oracle, meanwhile).await?;
        let latency = |of_funds: bool, share: f64| {
            let is_one = |subject: &Subject| matches!(subject, Subject::Holdings { .. }) == of_funds;
            let is_asked = |question: &Question| matches!(question, Question::Query { subject, .. } if is_one(subject));
            Latency::of(exchanges(&entries).filter(|it| is_asked(&it.question))).quantile(share) * 1e3
        };
        let after = usage()?;
        let cpu = before.iter().zip(&after).map(|(before, after)| after.cpu_seconds - before.cpu_seconds);
        let cores: Vec<f64> = cpu.map(|seconds| seconds / started.elapsed().as_secs_f64()).collect();
        let memory: Vec<f64> = after.iter().map(|usage| (usage.memory_bytes >> 20) as f64).collect();
        let (status, file) = (cluster.status().await?, FundsFile::read(&self.chain.description.funds_csv)?);
        let import = async |nth| {
            let rows = file.copy(&target.funds[round % target.funds.len()], &format!("aged-{round}-{nth}"))?;
            client.upload("/v1/funds", &[], rows).await?.ok().map(drop)
        };
        Ok(vec![
            ("segments", status.segments as f64),
            ("copies of files", status.nodes.iter().map(|node| node.files).sum::<u64>() as f64),
            ("worst lag ms", lag * 1e3),
            ("holdings p50 ms", latency(true, 0.5)),
            ("holdings p99 ms", latency(true, 0.99)),
            ("wallet p50 ms", latency(false, 0.5)),
            ("status ms", median_ms(async |_| client.status().await.map(drop)).await?),
            ("import ms", median_ms(import).await?),
            ("median node MiB", median(memory.clone())),
            ("largest node MiB", memory.into_iter().fold(0.0, f64::max)),
            ("median node % of a core", median(cores) * 100.0),
        ])
    }

    /// Notes the longest time from a checkpoint's publication until W has reached it. It ends only in failure.
    async fn follow_the_tip(&self, worst: &mut f64) -> Result<()> {
        let (source, client): (_, &Client) = (self.chain.rpc(), &self.cluster.clients[0]);
        let mut seen = source.settled().await?;
        loop {
            let next = || async { Some(source.settled().await?).filter(|&now| now > seen).context("there is none") };
            seen = within(BACKFILL_LIMIT, "a checkpoint", next).await?;
            client.certified(seen).await?;
            *worst = worst.max(source.age_of_checkpoint(seen).await?);
        }
    }
}

async fn median_ms(call: impl AsyncFn(usize) -> Result<()>) -> Result<f64> {
    let mut times = Vec::new();
    for nth in 0..CALLS {
        let started = Instant::now();
        call(nth).await?;
        times.push(started.elapsed().as_secs_f64() * 1e3);
    }
    Ok(median(times))
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn growing(samples: &[Sample]) -> Vec<String> {
    let third = samples.len().div_ceil(3);
    let figures = samples.first().into_iter().flatten().enumerate();
    let growth = |(nth, (name, _)): (usize, &(&str, f64))| {
        let [early, late] = [&samples[..third], &samples[samples.len() - third..]]
            .map(|part| median(part.iter().map(|sample| sample[nth].1).collect()));
        (late > early && late >= GROWTH * early).then(|| format!("{name} ({early:.1} to {late:.1})"))
    };
    figures.filter_map(growth).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steady_growth_is_reported_and_one_bad_round_is_not() {
        let sample = |round: u32| vec![("files", f64::from(round)), ("lag", if round == 9 { 50.0 } else { 1.0 })];
        assert_eq!(growing(&(1..=9).map(sample).collect::<Vec<_>>()), ["files (2.0 to 8.0)"]);
    }
}
