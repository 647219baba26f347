//! Every answer, against a naive model, while the registries, the indexes, the segments and the tip all change.

mod cases;
mod cluster;
mod crowded_blocks;
mod crowding;
mod echoes;
mod lagging;
mod marks;
mod naive;
mod overdrafts;
mod reconciling;
mod rules;
mod sources;
mod without_items;
mod world;

use alloy_primitives::Address;
use corvid::{Block, Height, Span};
use holdings::{
    Amount, AsOf, Asset, Balances, Books, Cursor, Holdings, HoldingsError, MovementKind, Subject, Undecoded,
};
use ledger::{Abi, Command, DecoderVersion, FundsVersion, Ownership, View};
use naive::{Naive, Row, Skipped, Transfer};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use world::{FURTHER_STORES, HISTORY, Layout, World};

const FUNDS: [&str; 6] = ["alder", "birch", "cedar", "elm", "fir", "hazel"];

/// Asks again for as long as the reply is that the answer is not ready.
async fn ready<T>(mut ask: impl AsyncFnMut() -> Result<T, HoldingsError>) -> T {
    loop {
        match ask().await {
            Err(HoldingsError::NotReady(_)) => {}
            answer => return answer.unwrap(),
        }
    }
}

async fn holdings_of(node: &Arc<Holdings>, as_of: &AsOf, subject: &Subject) -> BTreeMap<Asset, Amount> {
    let answer = ready(async || node.holdings(as_of, subject).await).await;
    assert!(answer.holdings.is_sorted_by(|a, b| a.asset() < b.asset()));
    answer.holdings.into_iter().map(|holding| (holding.asset(), holding.amount)).collect()
}

/// Checks an answer's qualifier, and the mark on each of its rows.
fn check_undecoded(found: &Undecoded, rows: impl Iterator<Item = (Address, bool)>, skipped: &Skipped, naive: &Naive) {
    let marked = rows.filter(|(token, mark)| {
        assert_eq!(*mark, skipped.contracts.contains(token), "the mark on {token}");
        *mark
    });
    let tokens = marked.collect::<BTreeSet<_>>().len() as u64;
    assert_eq!(*found, Undecoded { wallet_events: skipped.naming(naive.stakes), tokens });
}

struct Trial {
    world: World,
    rng: StdRng,
    /// A sample of senders and recipients, so that busy wallets come up often.
    wallets: Vec<Address>,
}

impl Trial {
    async fn new(seed: u64, builds: bool) -> Self {
        Self::of_layout(seed, builds, Layout::Even).await
    }

    async fn of_layout(seed: u64, builds: bool, layout: Layout) -> Self {
        Self::of_world(World::of_layout(seed, "", builds, layout).await, seed)
    }

    fn of_world(world: World, seed: u64) -> Self {
        let sample: Vec<_> = world.sim.blocks(Span::new(HISTORY - 128, HISTORY)).collect();
        let wallets =
            naive::transfers(&sample).iter().flat_map(|transfer| [transfer.sender, transfer.recipient]).collect();
        Self { world, rng: StdRng::seed_from_u64(seed), wallets }
    }

    /// Often on or beside a segment's border.
    fn block_below(&mut self, end: Height) -> Height {
        let block = self.rng.random_range(0..end);
        if self.rng.random() {
            block
        } else {
            (block / 512 * 512 + self.rng.random_range(0..3)).saturating_sub(1).min(end - 1)
        }
    }

    /// Wallets are shared between funds, and one fund's spans on a wallet may overlap.
    fn import(&mut self, names: &[&str]) {
        let mut funds = BTreeMap::new();
        for name in names {
            let mut stakes = Vec::new();
            for _ in 0..self.rng.random_range(1..25) {
                let from_block = if self.rng.random() { 0 } else { self.block_below(HISTORY + 200) };
                let to_block = self.rng.random_bool(0.4).then(|| from_block + 1 + self.block_below(HISTORY / 2));
                stakes.push(Ownership { wallet: *self.wallets.choose(&mut self.rng).unwrap(), from_block, to_block });
            }
            funds.insert(name.to_string(), stakes);
        }
        self.world.ledger.apply(Command::ImportFunds(funds)).unwrap();
    }

    /// Gives a fund one of its earlier definitions again, whose sections have the same key in files old and new.
    fn revert(&mut self) {
        let funds = &self.world.view().funds;
        let earlier: Vec<_> = funds.iter(FundsVersion(self.rng.random_range(1..=funds.version.0))).collect();
        let (name, stakes) = earlier.choose(&mut self.rng).unwrap();
        self.world.ledger.apply(Command::ImportFunds([(name.to_string(), stakes.to_vec())].into())).unwrap();
    }

    /// Adds another of the chain's ABIs, if one is left. The last come first, since the first are built in.
    async fn add_abi(&self) {
        let added = self.world.view().decoders.newest().0 as usize;
        if let Some((name, json)) = self.world.sim.abis().into_iter().nth_back(added) {
            self.world.add_abi(Abi { name, json: json.into() }).await;
        }
    }

    fn skipped(&self, as_of: &AsOf) -> Skipped {
        let decoder = segment::Decoder::of(&as_of.view.decoders, as_of.decoder).unwrap();
        Skipped::new(self.world.blocks_of(as_of), &decoder)
    }

    fn lose_an_index_file(&mut self) {
        let files = if self.rng.random() { self.world.files_of_runs() } else { self.world.files_of_sums() };
        files.choose(&mut self.rng).into_iter().for_each(|&file| self.world.lose(file));
        // A view that still counts on the file may rightly fail.
        self.world.pinned.clear();
    }

    /// Asks some random questions, of any version, on any node.
    async fn check(&mut self) {
        for _ in 0..4 {
            self.check_view(self.world.view(), &self.world.blocks.clone()).await;
        }
    }

    /// Asks as questions would that began in an earlier view, of nodes whose own views and memories are newer.
    async fn check_pinned(&mut self) {
        let pinned = self.world.pinned.choose(&mut self.rng).into_iter().chain(self.world.pinned.last());
        for (view, blocks) in pinned.cloned().collect::<Vec<_>>() {
            self.check_view(view, &blocks).await;
        }
    }

    async fn check_view(&mut self, view: View, blocks: &[Block]) {
        let transfers = naive::transfers(blocks);
        let version = FundsVersion(self.rng.random_range(1..=view.funds.version.0 + 2).min(view.funds.version.0));
        let end = blocks.len() as Height;
        let block = if self.rng.random_bool(0.3) { end - self.rng.random_range(1..10) } else { self.block_below(end) };
        let funds: Vec<_> = view.funds.iter(version).collect();
        let (name, stakes) = funds.choose(&mut self.rng).unwrap();
        let wallet = *self.wallets.choose(&mut self.rng).unwrap();
        let (subject, stakes) = match self.rng.random_bool(0.8) {
            true => (Subject::Fund(name.to_string()), stakes.to_vec()),
            false => (Subject::Wallet(wallet), vec![Ownership { wallet, from_block: 0, to_block: None }]),
        };
        let decoder = DecoderVersion(self.rng.random_range(0..=view.decoders.active.0 * 3).min(view.decoders.active.0));
        let as_of = AsOf { decoder, ..world::as_of(view.clone(), blocks, block, version) };
        let naive = Naive::new(&stakes, &transfers);
        self.check_subject(&as_of, &subject, &naive).await;
        self.check_reconciliation(&as_of, &transfers).await;
        let is_replaced = view.funds.get(name, version) != view.funds.get(name, view.funds.version);
        // Some node has just scanned a replaced definition from block 0, and may recall that for a statement.
        if is_replaced && matches!(subject, Subject::Fund(_)) {
            for node in self.world.nodes.clone() {
                self.check_period(&node, &as_of, &subject, &naive, 0).await;
            }
        }
    }

    async fn check_subject(&mut self, as_of: &AsOf, subject: &Subject, naive: &Naive<'_>) {
        let node = self.world.nodes.choose(&mut self.rng).unwrap().clone();
        let first = self.block_below(as_of.block + 1);
        self.check_period(&node, as_of, subject, naive, first).await;
    }

    async fn check_period(
        &mut self,
        node: &Arc<Holdings>,
        as_of: &AsOf,
        subject: &Subject,
        naive: &Naive<'_>,
        first: Height,
    ) {
        let closing = naive.holdings(as_of.block);
        let question = format!("{subject:?} of version {} from {first} through {}", as_of.funds, as_of.block);
        assert_eq!(holdings_of(node, as_of, subject).await, closing, "{question}");
        let (answer, skipped) = (ready(async || node.holdings(as_of, subject).await).await, self.skipped(as_of));
        check_undecoded(
            &answer.warnings.undecoded,
            answer.holdings.iter().map(|row| (row.token, row.label.marks.undecoded)),
            &skipped,
            naive,
        );
        self.check_parts_of(&answer, as_of, subject).await;
        without_items::check(&self.world.nodes, &answer, as_of, subject).await;

        let (opening, mut rows) = (naive.opening(first), naive.movements(first, as_of.block));
        let statement = ready(async || node.statement(as_of, subject, first).await).await;
        let marks = statement.lines.iter().map(|line| (line.token, line.label.marks.undecoded));
        check_undecoded(&statement.warnings.undecoded, marks, &skipped, naive);
        let mut totals = BTreeMap::<_, Amount>::new();
        rows.iter().for_each(|row| *totals.entry((row.2, row.3)).or_default() += row.4);
        for line in &statement.lines {
            let total = |kind| totals.get(&(kind, line.asset())).copied().unwrap_or_default();
            let balance = |all: &BTreeMap<Asset, Amount>| all.get(&line.asset()).copied().unwrap_or_default();
            use MovementKind::*;
            let flows = [line.inflow, line.outflow, line.internal, line.joined, line.left];
            assert_eq!(flows, [In, Out, Internal, Joined, Left].map(total), "{question}");
            assert_eq!([line.opening, line.closing], [&opening, &closing].map(balance), "{question}");
            assert_eq!(line.opening + line.inflow - line.outflow + line.joined - line.left, line.closing);
        }
        assert!(
            opening
                .keys()
                .chain(closing.keys())
                .all(|asset| statement.lines.binary_search_by_key(asset, |line| line.asset()).is_ok())
        );
        self.check_pages_of(&statement, as_of, subject).await;
        marks::check_rows(naive, as_of.block, &answer, &statement);

        let only = rows.choose(&mut self.rng).map(|row| row.3).filter(|_| self.rng.random());
        let only = only.map(|asset| if first.is_multiple_of(2) { asset } else { asset.token.into() });
        rows.retain(|row| only.is_none_or(|only| only.includes(&row.3)));
        let limit = 1 + rows.len() / self.rng.random_range(1..6);
        assert_eq!(
            self.pages(as_of, Cursor::first(as_of, Some(subject.clone()), first, only), limit, naive).await,
            rows,
            "{question}"
        );
    }

    /// Pages, each from another node, must add up to the `whole`, and one token's row must be the same.
    async fn check_parts_of(&self, whole: &Balances, as_of: &AsOf, subject: &Subject) {
        let (limit, mut nodes) =
            (1 + whole.holdings.len() / (1 + as_of.block as usize % 4), self.world.nodes.iter().cycle());
        let mut joined = Balances { holdings: Vec::new(), warnings: Default::default() };
        let mut next = Some(Cursor::first_of_holdings(as_of, subject.clone()));
        while let (Some(cursor), Some(node)) = (next, nodes.next()) {
            let page = ready(async || node.holdings_page(as_of, &cursor, limit).await).await;
            assert!(page.holdings.len() == limit || page.next.is_none());
            joined.holdings.extend(page.holdings);
            joined.warnings.add(&page.warnings);
            next = page.next.map(|text| text.parse().unwrap());
        }
        assert_eq!(&joined, whole);
        let row = whole.holdings.get(limit - 1);
        let token = row.map_or(Address::repeat_byte(0xf1), |row| row.token);
        let one = ready(async || self.world.nodes[0].holding(as_of, subject, token.into()).await).await;
        assert!(one.holdings.iter().eq(whole.holdings.iter().filter(|row| row.token == token)));
        assert_eq!(one.warnings.undecoded.wallet_events, whole.warnings.undecoded.wallet_events);
    }

    /// The same for a statement.
    async fn check_pages_of(&self, whole: &holdings::Statement, as_of: &AsOf, subject: &Subject) {
        let (node, limit) = (&self.world.nodes[0], 1 + whole.lines.len() / (1 + as_of.block as usize % 3));
        let mut joined = holdings::Statement { lines: Vec::new(), warnings: Default::default(), ..*whole };
        let mut next = Some(Cursor::first_of_statement(as_of, subject.clone(), whole.from_block));
        // The nodes cut the tokens into different shards.
        let mut nodes = self.world.nodes.iter().cycle();
        while let (Some(cursor), Some(node)) = (next, nodes.next()) {
            let page = ready(async || node.statement_page(as_of, &cursor, limit).await).await;
            joined.lines.extend(page.statement.lines);
            joined.warnings.add(&page.statement.warnings);
            next = page.next.map(|text| text.parse().unwrap());
        }
        assert_eq!(&joined, whole);
        let line = whole.lines.get(limit - 1);
        let asset = line.map_or(Address::repeat_byte(0xf1).into(), |line| line.asset());
        let one = ready(async || node.statement_of_token(as_of, subject, whole.from_block, asset).await).await;
        assert!(one.lines.iter().eq(whole.lines.iter().filter(|line| asset.includes(&line.asset()))));
    }

    /// Every third page comes from another node, which has kept no balances for it.
    async fn pages(&self, as_of: &AsOf, first: Cursor, limit: usize, naive: &Naive<'_>) -> Vec<Row> {
        let skipped = self.skipped(as_of);
        let times: Vec<_> = self.world.blocks_of(as_of).iter().map(|block| block.header.time).collect();
        let mut nodes = self.world.nodes.iter().flat_map(|node| [node; 3]).cycle();
        let (mut rows, mut next) = (Vec::new(), Some(first));
        let (mut warnings, mut marks) = (holdings::Warnings::default(), Vec::new());
        let (mut negative, mut keys) = (Vec::new(), BTreeSet::new());
        while let (Some(cursor), Some(node)) = (next, nodes.next()) {
            let page =
                ready(async || node.movements(as_of, &cursor, limit.min(holdings::MAX_PAGE_ROWS), &memory()).await)
                    .await;
            assert!(page.movements.len() <= limit);
            warnings.add(&page.warnings);
            negative.extend(page.movements.iter().map(|row| row.label.negative));
            assert!(page.movements.iter().all(|row| keys.insert(row.movement_id.clone())));
            marks.extend(page.movements.iter().map(|row| (row.token, row.label.marks.undecoded)));
            rows.extend(page.movements.iter().map(|row| {
                assert_eq!(row.time.as_millisecond() as u64, times[row.block as usize]);
                let place = row.tx_hash.map(|hash| (row.tx_index.unwrap(), row.event_index.unwrap(), hash));
                (row.block, place, row.kind, row.asset(), row.amount, row.balance)
            }));
            next = page.next.map(|text| text.parse().unwrap());
        }
        check_undecoded(&warnings.undecoded, marks.into_iter(), &skipped, naive);
        if naive.stakes.iter().all(|stake| stake.wallet != Address::ZERO) {
            assert_eq!(negative, marks::of_movements(&rows, naive));
        }
        rows
    }

    async fn check_reconciliation(&self, as_of: &AsOf, transfers: &[Transfer]) {
        let true_books = |(name, stakes): (&str, Arc<[Ownership]>)| {
            (name.to_owned(), Naive::new(&stakes, transfers).holdings(as_of.block).into_iter().collect())
        };
        let books = Books { funds: as_of.view.funds.iter(as_of.funds).map(true_books).collect() };
        let report = ready(async || self.world.nodes[0].reconcile(as_of, books.clone(), &memory()).await).await;
        assert_eq!(report.breaks, []);
        let skipped = self.skipped(as_of);
        let wallet_events = as_of.view.funds.iter(as_of.funds).map(|(_, stakes)| skipped.naming(&stakes)).sum();
        let tokens: BTreeSet<Address> = books.compared(as_of).map(|(_, it)| it.asset.token).collect();
        let tokens = tokens.intersection(&skipped.contracts).count() as u64;
        assert_eq!(report.warnings.undecoded, Undecoded { wallet_events, tokens });
        assert_eq!(report.matched, books.compared(as_of).count() as u64);
    }

    /// Follows the tip onto a doomed branch, and off it again by a fork or by a backfill that overtakes it.
    async fn follow_the_tip(&mut self) {
        let start = self.world.end();
        let fork = start + self.rng.random_range(0..30);
        self.world.follow(self.world.sim.blocks(Span::new(start, fork)).collect()).await;
        self.world.follow(self.world.doomed(Span::new(fork, fork + 12))).await;
        self.check().await;
        self.world.pin();
        if self.rng.random_bool(0.3) {
            self.world.backfill(2).await;
        } else {
            self.world.follow(self.world.sim.blocks(Span::new(fork, fork + 12)).collect()).await;
            self.check().await;
            self.world.follow(self.world.sim.blocks(Span::new(fork + 12, start + 64)).collect()).await;
            self.world.settle();
        }
        self.check_view(self.world.view(), &self.world.blocks.clone()).await;
        self.check_pinned().await;
    }

    async fn disturb(&mut self) {
        match self.rng.random_range(0..8) {
            0 | 1 => {
                let name = *FUNDS.choose(&mut self.rng).unwrap();
                self.import(&[name]);
            }
            2 => {
                let start = self.block_below(self.world.end() - 100).saturating_sub(20);
                self.world.compact(Span::new(start, start + 100)).await;
            }
            3 => self.lose_an_index_file(),
            4 => self.add_abi().await,
            5 => self.revert(),
            6 => {
                let share_up = *[0.3, 1.0].choose(&mut self.rng).unwrap();
                FURTHER_STORES.iter().for_each(|name| self.world.set_up(name, self.rng.random_bool(share_up)));
            }
            _ => self.world.until_indexed().await,
        }
    }
}

/// `HOLDINGS_SEEDS=100..200` takes the place of `usual`.
fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("HOLDINGS_SEEDS") else { return usual };
    let (start, end) = text.split_once("..").expect("a range of seeds");
    start.parse().unwrap()..end.parse().unwrap()
}

async fn run_trial(seed: u64, layout: Layout) {
    println!("seed {seed}");
    let mut trial = Trial::of_layout(seed, true, layout).await;
    trial.import(&FUNDS[..3]);
    for _ in 0..HISTORY / 64 / 25 {
        trial.world.backfill(25).await;
        trial.disturb().await;
        trial.check().await;
        trial.check_pinned().await;
        trial.world.pin();
        trial.disturb().await;
    }
    for _ in 0..3 {
        trial.follow_the_tip().await;
        trial.disturb().await;
        let end = trial.world.end();
        trial.world.compact(Span::new(end - 100, end)).await;
    }
    trial.world.until_indexed().await;
    trial.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_the_model_through_corrections_abis_merges_losses_compactions_and_forks() {
    for seed in seeds(0..3) {
        run_trial(seed, Layout::Even).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_equal_the_model_with_scattered_files_and_nodes_that_see_the_ledger_late() {
    for seed in seeds(3..4) {
        run_trial(seed, Layout::Uneven).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_added_abi_lowers_the_new_versions_counts_and_leaves_the_old_ones() {
    let mut trial = Trial::of_layout(105, true, Layout::Patient).await;
    let stakes: Vec<_> =
        trial.wallets.iter().map(|&wallet| Ownership { wallet, from_block: 0, to_block: None }).collect();
    trial.world.ledger.apply(Command::ImportFunds([("giant".to_owned(), stakes.clone())].into())).unwrap();
    trial.world.backfill(HISTORY / 64).await;
    trial.world.until_indexed().await;
    let count = async |trial: &Trial, decoder| {
        let as_of = AsOf { decoder: DecoderVersion(decoder), ..trial.world.as_of(HISTORY - 1, FundsVersion(1)) };
        let answer = ready(async || trial.world.nodes[0].holdings(&as_of, &Subject::Fund("giant".into())).await).await;
        assert_eq!(answer.warnings.undecoded.wallet_events, trial.skipped(&as_of).naming(&stakes));
        answer.warnings.undecoded.wallet_events
    };
    let before = count(&trial, 0).await;
    let balances = |view: View| view.accounts.of(accounts::Family::Balances).clone();
    let files = balances(trial.world.view());
    trial.add_abi().await;
    trial.world.until_indexed().await;
    assert!(balances(trial.world.view()) == files, "no balance is written again");
    trial.world.segments_read();
    assert!(count(&trial, 1).await < before);
    assert_eq!(trial.world.segments_read(), 0, "the new version is not scanned");
    assert_eq!(count(&trial, 0).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_registry_imported_late_reconciles_whether_or_not_it_is_indexed() {
    for builds in [true, false] {
        let mut trial = Trial::new(104, builds).await;
        trial.world.backfill(70).await;
        if builds {
            trial.world.until_indexed().await;
        }
        let names: Vec<String> = (0..70).map(|nth| format!("fund {nth}")).collect();
        trial.import(&names.iter().map(String::as_str).collect::<Vec<_>>());
        let as_of = trial.world.as_of(70 * 64 - 2, FundsVersion(1));
        trial.check_reconciliation(&as_of, &naive::transfers(&trial.world.blocks)).await;
        if builds {
            trial.world.until_indexed().await;
            trial.check().await;
        }
    }
}

/// A request's, with no limit that matters.
fn memory() -> admission::Account {
    admission::Budget::new("memory", 1 << 40).account("analyst").for_request()
}
