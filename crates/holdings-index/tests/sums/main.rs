//! Funds' stored sums, against the postings that are made directly from the index by account.

mod faults;
mod memory;
mod waiting;
mod world;

use accounts::{Family, TokenRange, each_leg};
use corvid::{Address, B256, Height, Span, U256};
use holdings_index::definition::Definition;
use holdings_index::direct::{Direct, Room};
use holdings_index::gather::{Gatherer, Limits, Order};
use holdings_index::order::{Detail, Extent, Focus};
use holdings_index::posting::{Kind, Posting};
use holdings_index::section::Excerpt;
use holdings_index::sums::Config;
use itertools::Itertools;
use ledger::{Command, DecoderVersion, FileId, Ownership, Period, PeriodTerms};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{collections::BTreeMap, sync::Arc};
use world::World;

const HISTORY: Height = 64 * 160;
const FAMILIES: [Family; 2] = [Family::Balances, Family::Undecoded(DecoderVersion(0))];

/// These chains are tiny, and should still have deep trees, divided jobs and merges of every kind.
fn small() -> Config {
    Config {
        small_fund_rows: 4,
        file_bytes: 64 << 10,
        job_bytes: 256 << 10,
        leaf_legs: 16,
        scanned_events: 1000,
        ..Config::default()
    }
}

struct Trial {
    world: World,
    rng: StdRng,
    /// The busiest first.
    wallets: Vec<Address>,
}

impl std::ops::Deref for Trial {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

fn throughout(wallets: &[Address]) -> Vec<Ownership> {
    wallets.iter().map(|&wallet| Ownership { wallet, from_block: 0, to_block: None }).collect()
}

/// Postings in one order, with no more detail than was asked for. A sum has no block of its own.
fn plain(excerpts: &[Excerpt], extent: Extent) -> Vec<(Address, Option<U256>, Posting)> {
    let (section, mut all) = (extent.detail.combine(excerpts, extent.span).unwrap(), Vec::new());
    let note = |token: &Address, item: Option<&U256>, &(mut posting): &Posting| {
        if extent.detail != Detail::Legs {
            posting.effective *= Height::from(posting.effective >= extent.span.end);
            posting.source = 0;
        }
        all.push((*token, item.copied(), posting));
    };
    Excerpt { section, sources: extent.span }.each_posting(note).unwrap();
    // What wallets bring or take may always be summed.
    let is_carried = |it: &Posting| matches!(it.kind, Kind::Joined | Kind::Left);
    all.iter_mut().filter(|it| is_carried(&it.2)).for_each(|it| it.2.source = 0);
    all.sort_unstable();
    all.dedup_by(|next, sum| {
        let group =
            |(token, item, it): &(Address, Option<U256>, Posting)| (*token, *item, it.kind, it.form, it.effective);
        (is_carried(&sum.2) && group(next) == group(sum)).then(|| sum.2.add(&next.2)).is_some()
    });
    all.retain(|(_, _, it)| it.count != 0 || !it.amount.is_zero());
    all
}

impl Trial {
    /// With the first `checkpoints` stored and indexed.
    async fn new(seed: u64, config: Config, checkpoints: u64) -> Self {
        Self::with_replies(seed, config, checkpoints, accounts::ReadConfig::default().reply_bytes).await
    }

    async fn with_replies(seed: u64, config: Config, checkpoints: u64, reply_bytes: u64) -> Self {
        let profile = format!(
            "seed = {seed}\nhistory_blocks = {HISTORY}\nhistory_events = 40000\nfunds = 3\nlargest_fund = 5\naccounts = 300\n\
             contracts = 400\nitem_flows = true\ndensity = [[0, 1], [1, 3]]\nempty_spans = [[700, 900]]"
        );
        let mut trial = Self {
            world: World::new(&profile, config, reply_bytes).await,
            rng: StdRng::seed_from_u64(seed),
            wallets: Vec::new(),
        };
        trial.grow(checkpoints).await;
        let (view, mut legs) = (trial.view(), BTreeMap::<Address, usize>::new());
        let decoder = segment::Decoder::of(&view.decoders, view.decoders.active).unwrap();
        for segment in view.log.segments.values() {
            let transfers =
                segment::Reader::new(&*trial.store, &view, segment).transfers(&decoder, segment.span(), None).await;
            each_leg(&transfers.unwrap(), Family::Balances, |wallet, _| *legs.entry(*wallet).or_default() += 1);
        }
        trial.wallets = legs.into_iter().sorted_by_key(|it| it.1).rev().take(300).map(|it| it.0).collect();
        trial.until_indexed().await;
        trial
    }

    async fn grow(&self, checkpoints: u64) {
        self.extend((1..=checkpoints).map(|nth| self.end() + 64 * nth).collect()).await;
    }

    /// A third of the rows begin or end within history, and some wallets have several.
    fn rows(&mut self, count: usize) -> Vec<Ownership> {
        let row = |_| {
            let [a, b] = [(); 2].map(|()| self.rng.random_range(0..HISTORY));
            let (from_block, to_block) = match self.rng.random_range(0..9) {
                0 => (a, None),
                1 => (0, Some(a)),
                2 => (a.min(b), Some(a.max(b))),
                _ => (0, None),
            };
            Ownership { wallet: *self.wallets.choose(&mut self.rng).unwrap(), from_block, to_block }
        };
        (0..count).map(row).collect()
    }

    fn import_sizes(&mut self, sizes: &[usize]) -> Vec<Arc<Definition>> {
        let version = self.view().funds.version;
        let funds =
            sizes.iter().enumerate().map(|(nth, &size)| (format!("{version}-{nth}"), self.rows(size))).collect_vec();
        self.import(funds.clone());
        funds.iter().map(|(name, _)| self.fund(name)).collect()
    }

    fn whole(&self, family: Family, detail: Detail) -> Extent {
        Extent { family, span: Span::new(0, self.end()), detail, tokens: TokenRange::ALL }
    }

    /// Gives each fund's lacking blocks. With those, the stored sums must have just the postings that are made directly.
    async fn compare(&self, node: usize, funds: &[Arc<Definition>], extent: Extent) -> Vec<Vec<Span>> {
        let (view, node, mut lacking) = (self.view(), &self.nodes[node], Vec::new());
        for (fund, mut stored) in funds.chunks(1).zip(node.sums.read(&view, funds, extent, &Focus::ALL).await.unwrap())
        {
            let direct = async |span| {
                let (accounts, extent, room) = (&*node.accounts, Extent { span, ..extent }, Room::default());
                Direct { accounts, view: &view, definitions: fund, extent, focus: &Focus::ALL, room }.excerpts().await
            };
            for &span in &stored.lacking {
                stored.excerpts.extend(direct(span).await.unwrap().remove(0));
            }
            let (found, due) = (plain(&stored.excerpts, extent), plain(&direct(extent.span).await.unwrap()[0], extent));
            let first = found.iter().zip_longest(&due).find(|pair| pair.clone().both().is_none_or(|(a, b)| a != b));
            assert!(first.is_none(), "{} differs in {extent:?}: {first:?}", fund[0].name);
            lacking.push(stored.lacking);
        }
        lacking
    }

    /// The funds are stored whole, and rightly at random blocks, ranges of tokens and details.
    async fn check(&mut self, funds: &[Arc<Definition>], rounds: usize) {
        self.until_idle().await;
        let mut extents = FAMILIES.map(|family| self.whole(family, Detail::Legs)).to_vec();
        for round in 0..rounds {
            let (end, rng) = (self.end(), &mut self.rng);
            let ([a, b], [c, d]) =
                ([(); 2].map(|()| rng.random_range(0..end)), [(); 2].map(|()| rng.random_range(0..64)));
            let span = Span::new(if rng.random() { 0 } else { a.min(b) }, a.max(b) + 1);
            let tokens = if rng.random() {
                TokenRange::ALL
            } else {
                TokenRange { first: c.min(d), last: c.max(d), has_items: rng.random() }
            };
            let detail = [Detail::Net, Detail::Sums, Detail::Legs][round % 3];
            extents.push(Extent { family: FAMILIES[usize::from(round % 5 == 4)], span, detail, tokens });
        }
        for (nth, extent) in extents.into_iter().enumerate() {
            assert_eq!(self.compare(nth % self.nodes.len(), funds, extent).await.concat(), []);
        }
        let view = self.view();
        for &file in view.sums.files.keys() {
            assert_eq!(self.nodes[1].sums.audit(&view, file).await, Ok(None));
        }
        assert_eq!(self.nodes[3].sums.backlog().await, 0);
    }

    fn files(&self) -> Vec<FileId> {
        let view = self.view();
        view.sums.files.iter().filter(|(_, it)| it.region.family == Family::Balances).map(|(&id, _)| id).collect()
    }

    fn bytes(&self) -> u64 {
        let view = self.view();
        view.sums.files.keys().map(|&id| view.files.get(id).unwrap().bytes).sum()
    }

    /// How many pieces of balances a question about all of a fund's history reads.
    fn pieces(&self, fund: &Definition) -> usize {
        let sums = &self.view().sums;
        let Some(member) = sums.number_of(fund.key) else { return 0 };
        self.files().iter().map(|id| sums.files[id].region.spans_of(member).count()).sum()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_sums_give_just_the_postings_that_are_made_directly() {
    for (seed, config) in
        [(1, small()), (2, Config { small_fund_rows: 4, leaf_legs: 64, scanned_events: 0, ..Config::default() })]
    {
        let mut trial = Trial::new(seed, config, 150).await;
        let funds = trial.import_sizes(&[400, 60, 12, 5]);
        trial.check(&funds, 30).await;
        let extent = trial.whole(Family::Balances, Detail::Legs);
        let stored = trial.nodes[0].sums.read(&trial.view(), &funds[..1], extent, &Focus::ALL).await.unwrap();
        let postings = plain(&stored[0].excerpts, extent);
        let kinds = postings.iter().map(|it| it.2.kind).sorted().dedup().collect_vec();
        assert_eq!(kinds, [Kind::In, Kind::Out, Kind::Internal, Kind::Joined, Kind::Left, Kind::Irregular]);
        assert!(postings.iter().any(|it| it.1.is_some()));
    }
}

/// How its jobs are divided depends on which calls meet, so it counts no files.
#[tokio::test(flavor = "multi_thread")]
async fn sums_are_the_same_if_holders_withhold_most_of_what_jobs_read() {
    let mut trial = Trial::with_replies(14, small(), 150, 64 << 10).await;
    let funds = trial.import_sizes(&[400, 60, 12]);
    trial.check(&funds, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_fund_has_no_job_and_no_file() {
    let trial = Trial::new(3, Config::default(), 4).await;
    trial.import([("oak".into(), throughout(&trial.wallets[..Config::default().small_fund_rows]))]);
    trial.until_idle().await;
    let extent = trial.whole(Family::Balances, Detail::Net);
    assert_eq!(trial.compare(3, &[trial.fund("oak")], extent).await, [[extent.span]]);
    assert_eq!(trial.view().sums, Default::default());
    trial.import([("oak".into(), throughout(&trial.wallets[..=Config::default().small_fund_rows]))]);
    trial.until_idle().await;
    assert_eq!(trial.compare(3, &[trial.fund("oak")], extent).await, [[]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_giant_is_built_in_jobs_that_fit_and_a_question_reads_little_of_it() {
    let mut trial = Trial::new(4, Config { file_bytes: 256 << 10, cache_bytes: 0, ..small() }, 150).await;
    trial.import([("giant".into(), throughout(&trial.wallets))]);
    let giant = [trial.fund("giant")];
    trial.check(&giant, 3).await;
    let (view, largest) = (trial.view(), *trial.store.written.lock().iter().max().unwrap());
    assert!(trial.pieces(&giant[0]) >= 3 && largest < trial.bytes() / 2, "{largest} of {}", trial.bytes());

    let size = async |has_items| trial.nodes[3].sums.size(&view, &giant[0], has_items).await.unwrap().bytes;
    let extent = Extent { span: Span::new(0, trial.end() - 777), ..trial.whole(Family::Balances, Detail::Net) };
    let read = async |tokens| {
        let stored = trial.nodes[0].sums.read(&view, &giant, Extent { tokens, ..extent }, &Focus::ALL).await.unwrap();
        stored[0].excerpts.iter().map(|it| it.section.len()).sum::<usize>()
    };
    let legs =
        trial.nodes[0].sums.read(&view, &giant, Extent { detail: Detail::Legs, ..extent }, &Focus::ALL).await.unwrap();
    assert!(read(TokenRange::ALL).await < legs[0].excerpts.iter().map(|it| it.section.len()).sum::<usize>() / 3);
    assert!(read(TokenRange::WITHOUT_ITEMS).await < read(TokenRange::ALL).await);
    assert!((1..size(true).await).contains(&size(false).await));

    let (mut rest, mut windows) = (Span::new(5, trial.end()), 0);
    while !rest.is_empty() {
        let window = trial.nodes[3].sums.window(&view, &giant[0], rest).await.unwrap().unwrap();
        assert!(window.start == rest.start && rest.covers(window) && !window.is_empty());
        (rest.start, windows) = (window.end, windows + 1);
    }
    assert!(windows > 500, "{windows}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_makes_several_files_of_what_it_has_read_once() {
    let mut trial = Trial::new(13, Config { job_bytes: 64 << 20, ..small() }, 150).await;
    let funds = trial.import_sizes(&[400, 30, 20, 10]);
    trial.check(&funds, 6).await;
    let files = trial.files();
    assert!(files.iter().map(|file| file.epoch).counts().into_values().max() > Some(1), "{files:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_and_a_tip_leave_few_files_and_an_import_writes_only_its_own_fund() {
    let mut trial = Trial::new(5, Config { file_bytes: 4 << 20, scanned_events: 5000, ..small() }, 40).await;
    let mut funds = trial.import_sizes(&[300, 20]);
    trial.until_idle().await;
    let (before, written) = (trial.files(), trial.store.written.lock().len());
    funds.extend(trial.import_sizes(&[6]));
    trial.until_idle().await;
    assert!(before.iter().all(|file| trial.files().contains(file)));
    assert!(trial.store.written.lock()[written..].iter().sum::<u64>() < trial.bytes() / 4);

    for nth in 0..40 {
        funds.extend(trial.import_sizes(&[6, 2])[..1].to_vec());
        if nth % 2 == 0 {
            trial.grow(2).await;
        }
        trial.until("summed", |_| trial.nodes[0].sums.is_idle()).await;
    }
    trial.check(&funds, 6).await;
    assert!(trial.files().len() <= 10, "{:?}", trial.view().sums);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_are_too_large_to_merge_whole_are_merged_by_member() {
    let mut trial =
        Trial::new(6, Config { file_bytes: 48 << 10, leaf_legs: 256, scanned_events: 5000, ..small() }, 4).await;
    let funds = trial.import_sizes(&[6; 40]);
    while trial.end() < HISTORY {
        trial.grow(4).await;
        trial.until("summed", |_| trial.nodes[0].sums.is_idle()).await;
    }
    trial.check(&funds, 3).await;
    let pieces = funds.iter().map(|fund| trial.pieces(fund)).sorted().collect_vec();
    assert!(trial.bytes() > 8 * (48 << 10) && pieces[20] <= 12, "{pieces:?} in {} bytes", trial.bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_versions_keep_their_sums_within_a_bound_and_pinned_ones_always() {
    let mut trial = Trial::new(7, Config { file_bytes: 4 << 20, least_replaced_rows: 45, ..small() }, 40).await;
    let mut versions = Vec::new();
    for wallets in trial.wallets.clone().chunks(20).take(10) {
        trial.import([("oak".into(), throughout(wallets))]);
        versions.push(trial.fund("oak"));
        trial.grow(2).await;
        trial.until_idle().await;
    }
    let is_kept = |trial: &Trial| versions.iter().positions(|it| trial.pieces(it) > 0).collect_vec();
    assert_eq!(is_kept(&trial), [7, 8, 9]);
    let (view, unpinned) = (trial.view(), trial.bytes());
    let terms = PeriodTerms {
        after: None,
        at: "100".into(),
        from_block: 0,
        block: 100,
        block_hash: B256::ZERO,
        time: Default::default(),
        funds_version: versions[0].name.since().unwrap(),
        tokens_version: view.tokens.version,
        decoder_version: view.decoders.active,
    };
    let (name, closed_by, closed_at) = ("first".parse().unwrap(), "ada".into(), Default::default());
    let period = Period { name, terms, log_size: trial.end(), closed_by, closed_at, pins: None };
    trial.ledger.apply(Command::ClosePeriod(Box::new(period))).unwrap();
    for _ in 0..8 {
        trial.grow(2).await;
        trial.until_idle().await;
    }
    assert_eq!(is_kept(&trial), [0, 7, 8, 9]);
    trial.check(&[0, 7, 8, 9].map(|nth| versions[nth].clone()), 6).await;
    // The first version has the busiest wallets, and none of its bytes was left.
    assert!(unpinned < trial.bytes() / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_wallet_with_many_rows_is_not_stored_for_each() {
    let config = Config { least_copied_legs: 4000, file_bytes: 256 << 10, ..small() };
    let mut trial = Trial::new(8, config, 150).await;
    let (busy, quiet) = (trial.wallets[..2].to_vec(), trial.wallets[60..].to_vec());
    let own = |nth: usize| throughout(&quiet[6 * nth..6 * nth + 6]);
    trial.import((0..40).map(|nth| (format!("fund {nth}"), own(nth))));
    trial.until_idle().await;
    let alone = trial.bytes();

    let turns = (0..200)
        .map(|nth| Ownership { wallet: busy[0], from_block: 45 * nth, to_block: Some(45 * nth + 30) })
        .collect_vec();
    let with_busy =
        |nth: usize| [own(nth), if nth == 0 { turns.clone() } else { throughout(&busy[..1 + nth % 2]) }].concat();
    let written = trial.store.written.lock().len();
    trial.import((0..40).map(|nth| (format!("sharing {nth}"), with_busy(nth))));
    let funds = (0..4).map(|nth| trial.fund(&format!("sharing {nth}"))).collect_vec();
    trial.check(&funds[1..], 15).await;
    let added: u64 = trial.store.written.lock()[written..].iter().sum();
    assert!(added < 4 * alone, "{added} bytes beside {alone}");

    let (span, view) = (Span::new(4000, 4300), trial.view());
    for detail in [Detail::Net, Detail::Sums, Detail::Legs] {
        assert_eq!(trial.compare(3, &funds[..1], Extent { span, ..trial.whole(Family::Balances, detail) }).await, [[]]);
    }
    assert!(trial.nodes[3].sums.window(&view, &funds[1], span).await.unwrap().is_some_and(|it| span.covers(it)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_shares_a_busy_wallet_leaves_other_funds_their_sums() {
    let mut trial = Trial::new(8, Config { least_copied_legs: 4000, file_bytes: 256 << 10, ..small() }, 150).await;
    let (busy, quiet) = (trial.wallets[0], trial.wallets[60..].to_vec());
    let rows = |nth: usize| throughout(&[&quiet[5 * nth..5 * nth + 5], &[busy]].concat());
    let member = |trial: &Trial, name: &str| {
        let sums = &trial.view().sums;
        let number = sums.number_of(trial.fund(name).key).unwrap();
        (number, sums.members[&number].apart.clone())
    };
    trial.import([("oak".into(), rows(40))]);
    trial.until_idle().await;
    let before = member(&trial, "oak");
    trial.import((0..40).map(|nth| (format!("sharing {nth}"), rows(nth))));
    trial.check(&["oak", "sharing 0"].map(|name| trial.fund(name)), 3).await;
    assert_eq!(member(&trial, "sharing 0").1, [busy]);
    assert_eq!(member(&trial, "oak"), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_giant_is_not_built_again_for_a_shared_wallet_that_is_little_of_it() {
    let trial = Trial::new(8, Config { least_copied_legs: 0, ..Config::default() }, 150).await;
    let turn =
        |nth: u64| Ownership { wallet: trial.wallets[20], from_block: 500 * nth, to_block: Some(500 * nth + 400) };
    trial.import([("giant".into(), [throughout(&trial.wallets[..20]), (0..16).map(turn).collect()].concat())]);
    trial.until_idle().await;
    assert_eq!(trial.view().sums.number_of(trial.fund("giant").key), Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_giant_that_is_summed_directly_is_not_summed_again_while_its_stored_sums_have_gaps() {
    let trial = Trial::new(12, Config { cache_bytes: 0, ..small() }, 60).await;
    let (node, extent) = (&trial.nodes[0], trial.whole(Family::Balances, Detail::Net));
    let limits = Limits { shared_stakes: 8, patience: std::time::Duration::from_secs(240), ..Limits::default() };
    let gatherer = Gatherer::new(node.accounts.clone(), node.sums.clone(), 64 << 20, limits);
    // With whether it read any stored sums.
    let ask = async || {
        let Extent { span, detail, tokens: shard, family } = extent;
        let (view, definitions, decoder) = (trial.view(), vec![trial.fund("giant")], DecoderVersion(0));
        let order = Order { view, definitions, decoder, span, detail, shard, focus: Focus::ALL };
        trial.store.read.lock().clear();
        let postings = plain(&gatherer.of_family(&order, family).await.unwrap()[0], extent);
        (postings, trial.files().iter().any(|file| trial.store.read.lock().contains_key(file)))
    };
    let held = trial.store.gate.write().await;
    trial.import([("giant".into(), throughout(&trial.wallets))]);
    let (due, _) = ask().await;
    drop(held);
    trial.until_idle().await;
    assert!(ask().await == (due.clone(), true));

    let _held = trial.store.gate.write().await;
    trial.ledger.apply(Command::Sums(ledger::sums::SumsChange::Drop(vec![trial.files()[0]]))).unwrap();
    assert!(!trial.files().is_empty());
    assert!(ask().await == (due, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_file_is_summed_directly_until_it_has_been_built_again() {
    let mut trial = Trial::new(9, Config { cache_bytes: 0, ..small() }, 60).await;
    let funds = trial.import_sizes(&[200, 30]);
    trial.until_idle().await;
    let (extent, store) = (trial.whole(Family::Balances, Detail::Sums), trial.store.clone());
    let held = store.gate.write().await;
    let is_in = |file: &FileId, fund: &Definition| {
        let sums = &trial.view().sums;
        sums.files[file].region.spans_of(sums.number_of(fund.key).unwrap()).next().is_some()
    };
    let lost = trial.files().into_iter().min_by_key(|file| is_in(file, &funds[1])).unwrap();
    trial.store.memory.lose(lost);
    // Only the funds that the file has are summed directly.
    let due = funds.iter().map(|fund| Vec::from_iter(is_in(&lost, fund).then_some(extent.span))).collect_vec();
    assert_eq!(due, [vec![extent.span], vec![]]);
    assert_eq!(trial.compare(3, &funds, extent).await, due);
    for copy in trial.view().files.get(lost).unwrap().copies.clone() {
        let copies = vec![(lost, copy.name)];
        trial.ledger.apply(Command::Lose { node: copy.node, incarnation: copy.incarnation, copies }).unwrap();
    }
    let lacking = trial.compare(3, &funds, extent).await.concat();
    assert!(!lacking.is_empty() && lacking != [extent.span; 2] && trial.nodes[3].sums.backlog().await > 0);
    drop(held);
    trial.until("dropped", |view| view.files.get(lost).is_none()).await;
    trial.check(&funds, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_discard_drops_the_sums_over_its_blocks_and_fences_their_jobs() {
    let mut trial = Trial::new(10, Config { file_bytes: 4 << 20, ..small() }, 60).await;
    let mut funds = trial.import_sizes(&[100]);
    trial.until_idle().await;
    let (before, store) = (trial.files(), trial.store.clone());
    let held = store.gate.write().await;
    funds.extend(trial.import_sizes(&[30]));
    trial
        .until("begun", |view| view.leases.iter().filter(|it| matches!(it.task, ledger::Task::Sums(_))).count() == 2)
        .await;
    let begun = trial.view().leases.last_epoch;
    trial.ledger.apply(Command::DiscardIndex { span: Span::single(1000), file: None }).unwrap();
    assert!(before.iter().all(|&file| trial.view().files.get(file).is_none()));
    drop(held);
    trial.check(&funds, 3).await;
    assert!(trial.view().sums.files.keys().all(|file| file.epoch > begun));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_any_change_to_a_file_that_changes_what_it_gives() {
    let mut trial = Trial::new(11, Config { file_bytes: 4 << 20, cache_bytes: 0, ..small() }, 10).await;
    let funds = trial.import_sizes(&[60]);
    trial.until_idle().await;
    let (view, [id]) = (trial.view(), trial.files().try_into().unwrap());
    let sound = store::Store::read_all(&*trial.store, view.files.get(id).unwrap()).await.unwrap();
    let mut found = 0;
    for _ in 0..300 {
        let (mut bytes, at) = (sound.to_vec(), trial.rng.random_range(0..sound.len()));
        bytes[at] ^= 1 << trial.rng.random_range(0..8);
        trial.store.altered.lock().insert(id, bytes.into());
        if trial.nodes[0].sums.audit(&view, id).await.unwrap().is_some() {
            found += 1;
            continue;
        }
        // A sum's first block means nothing to an answer.
        for detail in [Detail::Sums, Detail::Legs] {
            assert_eq!(trial.compare(0, &funds, trial.whole(Family::Balances, detail)).await, [[]]);
        }
    }
    assert!(found > 250, "{found}");
}
