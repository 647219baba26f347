//! Analysts: an open-loop stream of questions, and a watcher that times each checkpoint's way into the answers.

use crate::client::Client;
use crate::oracle::{BUSIEST_WALLETS, Grid, Oracle};
use crate::question::{Outcome, Question, Subject};
use crate::record::{Entry, Recorder, now};
use crate::rpc::Rpc;
use anyhow::{Context, Result, ensure};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

/// How long an analyst waits for an answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// How often the watcher looks for a new checkpoint, or asks for one that is not yet served. It limits how finely
/// lag is measured.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);

/// How often each node is asked for its status while W is behind.
const STATUS_INTERVAL: f64 = 1.0;

/// How long the watcher waits for one source before it asks the next.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(1);

/// The most blocks that one question lists row by row.
const LISTED_BLOCKS: u64 = 8;

/// How far past the settled tip a question may aim: beyond the head, which is at most 64 + 30 blocks above it.
const OVERSHOOT_BLOCKS: u64 = 128;

/// Enough that a popular wallet is seldom asked about twice at one block.
const SAMPLED_BLOCKS: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A fund's holdings at an arbitrary certified block.
    Holdings,
    /// A fund's holdings at W.
    Latest,
    /// The first page of a fund's holdings, at one of the target's blocks.
    FirstHoldings,
    /// The same for the next of the target's wallets.
    Wallet,
    /// The same for a wallet that is drawn as funds are, so that a few are asked for again and again.
    PopularWallet,
    /// The same for one of the busiest.
    BusyWallet,
    /// The first page of the next wallet's statement, between two of the target's blocks.
    Statement,
    /// Its first movements between them.
    Movements,
    /// The events of one of the target's transactions.
    Transaction,
    /// Every row of a few blocks' events, transfers or records.
    Rows,
    /// A count or an exact sum over a long span.
    Scan,
    /// Events up to the unsettled head.
    Provisional,
    /// A question past W, which must be refused.
    Past,
    Watermark,
    Gaps,
    /// How many records history has, which must never fall.
    Records,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Plan {
    /// Questions a second, whether or not earlier ones have been answered.
    pub rate: f64,
    /// The Zipf exponent of the funds' popularity. At 1.2, five of 1,200 funds take nearly half of the questions.
    pub skew: f64,
    pub seed: u64,
    /// Each kind's weight.
    pub mix: BTreeMap<Kind, f64>,
    /// The most questions that are open at once. One that is due beyond that is not asked, and counts as unanswered.
    pub connections: Option<usize>,
}

impl Default for Plan {
    fn default() -> Self {
        use Kind::*;
        let mix = [(Holdings, 6.0), (Latest, 2.0), (Rows, 3.0), (Scan, 0.3), (Provisional, 1.0), (Past, 1.0)];
        let checks = [(Watermark, 6.0), (Gaps, 1.0), (Records, 0.5)];
        Self { rate: 60.0, skew: 1.2, seed: 1, mix: mix.into_iter().chain(checks).collect(), connections: None }
    }
}

/// Whom a load asks, and about what.
#[derive(Clone, Debug)]
pub struct Target {
    pub clients: Vec<Client>,
    /// With none, lag is not measured.
    pub sources: Vec<Rpc>,
    pub funds: Vec<String>,
    pub sample: Sample,
    /// Keeps questions to the blocks that a prepared oracle knows.
    pub grid: Option<Grid>,
}

/// What a prepared oracle can judge besides funds.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// Of no fund, in random order.
    pub wallets: Vec<String>,
    pub busiest: Vec<String>,
    pub transactions: Vec<String>,
    /// In order. They lie as densely as the events do.
    pub blocks: Vec<u64>,
    /// Those at which it can judge the first pages of funds and of the busiest wallets.
    pub paged_blocks: Vec<u64>,
}

impl Sample {
    pub fn of(oracle: &Oracle) -> Self {
        let mut wallets = oracle.sampled_wallets();
        let sampled = || wallets[wallets.len().saturating_sub(BUSIEST_WALLETS)..].to_vec();
        let busiest = Some(oracle.learnt_wallets()).filter(|learnt| !learnt.is_empty()).unwrap_or_else(sampled);
        let blocks = oracle.marks_by_events(SAMPLED_BLOCKS);
        let paged_blocks = Some(oracle.learnt_blocks()).filter(|it| !it.is_empty()).unwrap_or_else(|| blocks.clone());
        wallets.shuffle(&mut rand::rng());
        Self { wallets, busiest, transactions: oracle.sampled_transactions(), blocks, paged_blocks }
    }
}

impl Target {
    /// All that a prepared oracle knows.
    pub fn of_oracle(clients: &[Client], oracle: &Oracle) -> Self {
        let (funds, sample, grid) = (oracle.owners(), Sample::of(oracle), Some(oracle.grid()));
        Self { clients: clients.to_vec(), sources: Vec::new(), funds, sample, grid }
    }
}

/// What the clients have seen so far. Zero is no checkpoint's height, and stands for none.
#[derive(Debug, Default)]
struct Seen {
    watermark: AtomicU64,
    /// The highest block of a certified answer, which is what ends a lag.
    answered: AtomicU64,
    settled: AtomicU64,
    first_settled: AtomicU64,
}

/// A running load. Dropping it stops it.
#[derive(Debug)]
pub struct Load {
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Load {
    pub fn start(plan: &Plan, target: &Target, recorder: &Recorder) -> Result<Self> {
        ensure!(plan.rate > 0.0 && !target.clients.is_empty(), "a load needs a node and a rate above zero");
        let Sample { wallets, transactions, blocks, .. } = &target.sample;
        for (kind, _) in plan.mix.iter().filter(|(_, weight)| **weight > 0.0) {
            let is_lacking = match kind {
                Kind::Wallet | Kind::PopularWallet | Kind::BusyWallet | Kind::Statement | Kind::Movements => {
                    wallets.is_empty()
                }
                Kind::Transaction => transactions.is_empty(),
                Kind::FirstHoldings => blocks.is_empty(),
                _ => false,
            };
            ensure!(!is_lacking, "questions of the kind {kind:?} need an oracle with a sample for them");
        }
        let clients = target.clients.iter().map(|client| client.with_timeout(ANSWER_TIMEOUT)).collect();
        let asker = Asker { clients, recorder: recorder.clone(), seen: Arc::default(), connections: plan.connections };
        let picker = Picker::new(plan, target)?;
        let (stop, stopped) = oneshot::channel();
        let (rate, sources) = (plan.rate, target.sources.clone());
        let task = tokio::spawn(async move {
            let (mut questions, mut probes) = (JoinSet::new(), JoinSet::new());
            tokio::select! {
                _ = stopped => {}
                _ = asker.ask_forever(picker, rate, &mut questions) => {}
                _ = asker.watch_sources(&sources), if !sources.is_empty() => {}
                _ = asker.probe(&mut probes) => {}
            }
            tokio::join!(questions.join_all(), probes.join_all());
        });
        Ok(Self { stop, task })
    }

    /// Stops asking, and waits for the answers still owed.
    pub async fn finish(self) -> Result<()> {
        drop(self.stop);
        Ok(self.task.await?)
    }
}

struct Asker {
    clients: Vec<Client>,
    recorder: Recorder,
    seen: Arc<Seen>,
    connections: Option<usize>,
}

impl Asker {
    fn send(&self, tasks: &mut JoinSet<()>, turn: usize, question: Question, due: f64) {
        while tasks.try_join_next().is_some() {}
        let client = &self.clients[turn % self.clients.len()];
        if self.connections.is_some_and(|most| tasks.len() >= most) {
            return self.recorder.leave_unasked(client, question, due);
        }
        let (client, recorder, seen) = (client.clone(), self.recorder.clone(), self.seen.clone());
        tasks.spawn(async move {
            let certified = match recorder.ask_due(&client, question, due).await {
                Outcome::Watermark(Some(watermark)) => watermark.block,
                Outcome::Answer(answer) if answer.certified => {
                    seen.answered.fetch_max(answer.block, Relaxed);
                    answer.block
                }
                _ => 0,
            };
            seen.watermark.fetch_max(certified, Relaxed);
        });
    }

    /// Sends questions at the moments of a Poisson process.
    async fn ask_forever(&self, mut picker: Picker, rate: f64, tasks: &mut JoinSet<()>) {
        let mut due = now();
        loop {
            due -= (1.0 - picker.rng.random::<f64>()).ln() / rate;
            let early = due - now();
            if early > 0.0 {
                tokio::time::sleep(Duration::from_secs_f64(early)).await;
            } else {
                tokio::task::coop::consume_budget().await;
            }
            let question = picker.pick(&self.seen);
            self.send(tasks, picker.rng.random_range(0..self.clients.len()), question, due);
        }
    }

    async fn watch_sources(&self, sources: &[Rpc]) {
        for source in sources.iter().cycle() {
            // A source that is down or silent is passed over.
            let _ = tokio::time::timeout(SOURCE_TIMEOUT, self.watch(source)).await;
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }

    /// Dates a new checkpoint by its age at the source, so that a watcher that is slow to see it hides no lag.
    async fn watch(&self, source: &Rpc) -> Result<()> {
        let (known, block) = (self.seen.settled.load(Relaxed), source.settled().await?);
        if known == 0 {
            self.seen.first_settled.store(block, Relaxed);
        } else if known < block {
            let asked = now();
            self.recorder.push(Entry::Published { block, at: asked - source.age_of_checkpoint(block).await? });
        }
        self.seen.settled.fetch_max(block, Relaxed);
        Ok(())
    }

    /// While W is behind, asks the nodes in turn for the next checkpoint, without waiting for a silent one. Now and
    /// then it asks them all why.
    async fn probe(&self, tasks: &mut JoinSet<()>) {
        let mut status_due = now() + STATUS_INTERVAL;
        for turn in 0.. {
            let (answered, settled) = (self.seen.answered.load(Relaxed), self.seen.settled.load(Relaxed));
            if answered >= settled {
                status_due = now() + STATUS_INTERVAL;
            } else {
                if now() > status_due {
                    (0..self.clients.len()).for_each(|node| self.send(tasks, node, Question::Status, now()));
                    status_due = now() + STATUS_INTERVAL;
                }
                let next = (answered + 2).next_multiple_of(corvid::CHECKPOINT_INTERVAL) - 1;
                let block = next.max(self.seen.first_settled.load(Relaxed));
                self.send(tasks, turn, Question::at(Subject::EventCount { from: block }, block), now());
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }
}

struct Picker {
    rng: StdRng,
    kinds: (Vec<Kind>, WeightedIndex<f64>),
    funds: (Vec<String>, WeightedIndex<f64>),
    wallets: std::iter::Cycle<std::vec::IntoIter<String>>,
    popular_wallets: Option<(Vec<String>, WeightedIndex<f64>)>,
    sample: Sample,
    grid: Option<Grid>,
}

impl Picker {
    fn new(plan: &Plan, target: &Target) -> Result<Self> {
        let mut rng = StdRng::seed_from_u64(plan.seed);
        let mut skewed = |mut names: Vec<String>| {
            names.shuffle(&mut rng);
            let popularity = WeightedIndex::new((1..=names.len()).map(|rank| (rank as f64).powf(-plan.skew)));
            Some((names, popularity.ok()?))
        };
        let funds = skewed(target.funds.clone()).context("a load needs funds")?;
        let popular_wallets = plan.mix.get(&Kind::PopularWallet).and_then(|_| skewed(target.sample.wallets.clone()));
        let weights = WeightedIndex::new(plan.mix.values()).context("the mix needs a weight above zero")?;
        let wallets = target.sample.wallets.clone().into_iter().cycle();
        let (kinds, sample) = ((plan.mix.keys().copied().collect(), weights), target.sample.clone());
        Ok(Self { rng, kinds, funds, wallets, popular_wallets, sample, grid: target.grid })
    }

    fn pick(&mut self, seen: &Seen) -> Question {
        let (watermark, settled) = (seen.watermark.load(Relaxed), seen.settled.load(Relaxed));
        let query = |subject, at, provisional| Question::Query { subject, at, provisional };
        match self.kinds.0[self.kinds.1.sample(&mut self.rng)] {
            Kind::Gaps => Question::Gaps,
            _ if watermark == 0 => Question::Watermark,
            Kind::Watermark => Question::Watermark,
            Kind::Records => Question::Records { through: seen.first_settled.load(Relaxed) },
            Kind::Holdings => Question::at(self.holdings(), self.block(watermark)),
            kind @ (Kind::FirstHoldings
            | Kind::Wallet
            | Kind::PopularWallet
            | Kind::BusyWallet
            | Kind::Statement
            | Kind::Movements
            | Kind::Transaction) => self.sampled(kind).expect("the load has checked the sample"),
            Kind::Latest => query(self.holdings(), None, false),
            Kind::Rows => {
                // Half go to the newest blocks, which have been through forks and are being compacted.
                let block = if self.rng.random() { self.block(watermark) } else { self.recent_block(watermark) };
                let from = block.saturating_sub(self.rng.random_range(0..LISTED_BLOCKS));
                let subjects = [Subject::Events { from }, Subject::Transfers { from }, Subject::Blocks { from }];
                Question::at(self.one_of(subjects), block)
            }
            Kind::Scan => {
                let (a, b) = (self.block(watermark), self.block(watermark));
                let from = if a == b { 0 } else { a.min(b) + 1 };
                Question::at(self.one_of([Subject::EventCount { from }, Subject::TransferSum { from }]), a.max(b))
            }
            Kind::Provisional => {
                let subjects = [Subject::EventCount { from: watermark }, Subject::TransferSum { from: watermark }];
                let holdings = self.holdings();
                query(if self.rng.random() { self.one_of(subjects) } else { holdings }, None, true)
            }
            Kind::Past => {
                let block = watermark.max(settled) + self.rng.random_range(1..=OVERSHOOT_BLOCKS);
                let holdings = self.holdings();
                Question::at(self.one_of([holdings, Subject::EventCount { from: watermark }]), block)
            }
        }
    }

    fn sampled(&mut self, kind: Kind) -> Option<Question> {
        let (Sample { busiest, transactions, blocks, paged_blocks, .. }, rng) = (&self.sample, &mut self.rng);
        let blocks = if matches!(kind, Kind::FirstHoldings | Kind::BusyWallet) { paged_blocks } else { blocks };
        let (mut at, other) = (*blocks.choose(rng)?, *blocks.choose(rng)?);
        let from = if at == other { 0 } else { at.min(other) + 1 };
        if matches!(kind, Kind::Statement | Kind::Movements) {
            at = at.max(other);
        }
        let mut popular = |(all, weights): &(Vec<String>, WeightedIndex<f64>)| all[weights.sample(rng)].clone();
        let subject = match kind {
            Kind::FirstHoldings => Subject::FirstHoldings { owner: popular(&self.funds) },
            Kind::PopularWallet => Subject::Wallet { wallet: popular(self.popular_wallets.as_ref()?) },
            Kind::BusyWallet => Subject::Wallet { wallet: busiest.choose(rng)?.clone() },
            Kind::Statement => Subject::Statement { wallet: self.wallets.next()?, from },
            Kind::Movements => Subject::Movements { wallet: self.wallets.next()?, from },
            Kind::Transaction => {
                at = self.grid?.through;
                Subject::Transaction { hash: transactions.choose(rng)?.clone() }
            }
            _ => Subject::Wallet { wallet: self.wallets.next()? },
        };
        Some(Question::at(subject, at))
    }

    fn one_of<const N: usize>(&mut self, subjects: [Subject; N]) -> Subject {
        subjects[self.rng.random_range(0..N)].clone()
    }

    fn holdings(&mut self) -> Subject {
        Subject::Holdings { owner: self.funds.0[self.funds.1.sample(&mut self.rng)].clone() }
    }

    /// An arbitrary block up to W, moved onto the grid if there is one.
    fn block(&mut self, watermark: u64) -> u64 {
        let grid = self.grid.unwrap_or(Grid::every_block(watermark));
        let block = self.rng.random_range(0..=watermark.min(grid.through));
        grid.mark_from(block).expect("the block is within the grid")
    }

    fn recent_block(&mut self, watermark: u64) -> u64 {
        self.rng.random_range(watermark.saturating_sub(2 * corvid::CHECKPOINT_INTERVAL)..=watermark)
    }
}
