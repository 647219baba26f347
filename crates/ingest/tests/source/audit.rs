//! Faults that are planted in the index by account past the ledger's checks, which the audit must find and mend.

use crate::rig::{Rig, node};
use accounts::format::{self, Collector};
use accounts::{AuditError, Auditor, Depth, Family, Fingerprint, Upkeep, UpkeepConfig};
use corvid::{Address, Span, U256};
use holdings_index::sums::{self, Sums};
use ingest::{AuditReport, Audited, Ingest, Parts};
use ledger::accounts::{AccountsWork, Measured, Run};
use ledger::runs::{RunChange, RunId, RunTask, RunWork};
use ledger::{Command, DecoderVersion, Grant, Ledger, LocalLedger, Ownership, State, Task, View, Work};
use locator::Locator;
use segment::Transfers;
use std::sync::Arc;
use std::time::Duration;
use store::{Priority, Store};

const NEVER: Duration = Duration::from_secs(3600);
const ALL: Span = Span::new(0, 1024);
const VERSION: DecoderVersion = DecoderVersion(0);
const FAMILIES: [Family; 2] = [Family::Balances, Family::Undecoded(VERSION)];

/// Sixteen segments with no runs, and a second worker that audits them.
struct Trial {
    rig: Rig,
    auditor: Arc<LocalLedger>,
    reader: Arc<accounts::Reader>,
    peers: net::Peers,
    _server: net::Server,
}

impl Trial {
    async fn new() -> Self {
        let mut rig = Rig::new(1, &format!("block_time_ms = 3_600_000\nhistory_blocks = {}", ALL.end)).await;
        (rig.sizes.range_events, rig.sizes.least_range_events) = (500, 500);
        rig.start();
        rig.certifies(ALL.end).await;
        let (credentials, (listener, address)) = (net::testing::credentials(), net::testing::listener().await);
        let (ledger, store) = (rig.ledger.join(node("auditor", &address, true)), rig.store.clone());
        let (mut routes, peers) = (net::Routes::default(), net::Peers::new(&credentials).unwrap());
        let locator = Locator::start(Default::default(), ledger.clone(), store.clone(), peers.clone(), &mut routes);
        let reading = accounts::ReadConfig::default();
        let reader =
            accounts::Reader::start(reading, ledger.clone(), store.clone(), locator, peers.clone(), &mut routes);
        let sums = |ledger: &Arc<LocalLedger>, routes: &mut net::Routes| {
            let config = sums::Config { small_fund_rows: 1, scanned_events: 0, ..Default::default() };
            let remote = store::Remote::new(ledger.clone(), peers.clone(), reading.silence);
            Sums::start(config, remote, store.clone(), reader.clone(), routes)
        };
        sums(&rig.ledger, &mut net::Routes::default());
        let audited =
            Audited { accounts: Auditor::new(reader.clone(), store.clone()), sums: sums(&ledger, &mut routes) };
        Ingest::new(Parts { audited: Some(audited), ..rig.parts(ledger.clone()) }).serve_audits(&mut routes);
        Self { auditor: ledger, reader, peers, _server: routes.serve(listener, &credentials).unwrap(), rig }
    }

    fn view(&self) -> View {
        self.rig.ledger.view()
    }

    /// Early blocks have few events.
    fn victim(&self) -> Span {
        self.view().log.segments.values().nth(2).unwrap().span()
    }

    fn transfers(&self, span: Span) -> Transfers {
        let decoders = [segment::Decoder::of(&self.view().decoders, VERSION).unwrap()];
        segment::seal(&Vec::from_iter(self.rig.sim.blocks(span)), &[], &decoders).unwrap().transfers
    }

    /// Lists a run of each family over all blocks, with the victim's transfers spoilt, as if they had read back right.
    async fn plant(&self, spoil: impl Fn(&mut Transfers)) -> RunId {
        let (view, mut batches) = (self.view(), [Vec::new(), Vec::new()]);
        for span in view.log.segments_in(ALL).map(|it| it.span()) {
            let (mut transfers, mut collector) = (self.transfers(span), Collector::new(&view.contracts, VERSION));
            if span == self.victim() {
                spoil(&mut transfers);
            }
            collector.add(&transfers);
            batches.iter_mut().zip(collector.finish(span, None)).for_each(|(all, batch)| all.push(batch));
        }
        for (family, batches) in FAMILIES.into_iter().zip(batches) {
            let checksum = view.log.segments_in(ALL).map(|it| it.fingerprint(family).unwrap()).sum();
            self.list(family, ALL, batches, checksum, Vec::new()).await;
        }
        *self.view().accounts.of(Family::Balances).by_id.keys().next().unwrap()
    }

    async fn list(
        &self,
        family: Family,
        span: Span,
        all: Vec<format::Batch>,
        checksum: Fingerprint,
        measured: Vec<Measured>,
    ) {
        let (view, ledger) = (self.view(), self.rig.ledger.clone() as Arc<dyn Ledger>);
        let (shape, built) = format::build(all, 2, &view.contracts).unwrap();
        let grant = Grant::acquire(&ledger, Some(Task::Accounts(family, RunTask::Build))).await.unwrap();
        let named = built.files.into_iter().map(|bytes| (grant.next_name(), bytes)).collect();
        let files = self.rig.store.put(named, Priority::Bulk).await.unwrap();
        let run = Run { cover: vec![span], shape, shards: files.iter().map(|it| it.id).collect(), checksum };
        let work = AccountsWork { runs: RunWork::Run(run), contracts: view.contracts.version(), measured };
        grant.commit(files, Work::Accounts(Box::new(work))).await.unwrap();
    }

    async fn check(&self) -> AuditReport {
        ingest::audit(&*self.rig.ledger, &self.peers).await.unwrap()
    }

    async fn audit_routinely(&self) -> Result<(), AuditError> {
        let (view, span) = (self.view(), self.victim());
        let (auditor, transfers) = (Auditor::new(self.reader.clone(), self.rig.store.clone()), self.transfers(span));
        auditor.audit(&view, &view.log.segments[&span.start], (Some(VERSION), transfers.into()), Depth::Routine).await
    }

    async fn index(&self) {
        let config = UpkeepConfig { patience: Duration::ZERO, quiet: NEVER, ..accounts::upkeep_config(1) };
        for ledger in [&self.rig.ledger, &self.auditor] {
            Upkeep::start(config.clone(), ledger.clone(), self.rig.store.clone());
        }
        self.rig.until("indexed history", |view| accounts::backlog(view) == 0).await;
    }

    /// `check` reports the victim alone, and once the index has been built again, nothing.
    async fn finds(&self, cause: AuditError) {
        let (before, report) = (self.view(), self.check().await);
        let [finding] = &report.findings[..] else { panic!("{report:?}") };
        assert_eq!((finding.blocks, &finding.cause, finding.rewritten), (self.victim(), &cause.to_string(), true));
        assert!(self.view().index_generation > before.index_generation);
        assert!(FAMILIES.iter().all(|&family| self.view().accounts.of(family).is_uncovered(self.victim())));
        self.index().await;
        assert_eq!(self.check().await.findings, []);
        assert_eq!(self.audit_routinely().await, Ok(()));
    }
}

async fn check_finds(cause: fn(Span) -> AuditError, spoil: impl Fn(&mut Transfers)) {
    let trial = Trial::new().await;
    trial.plant(spoil).await;
    trial.finds(cause(trial.victim())).await;
}

/// Gives the first transfer a token that has emitted nothing.
fn invent_a_token(transfers: &mut Transfers) {
    transfers.rows[0].token = transfers.contracts.len() as u32;
    transfers.contracts.push(Address::repeat_byte(7));
}

#[tokio::test]
async fn a_sound_run_passes_both_audits() {
    let trial = Trial::new().await;
    trial.plant(|_| ()).await;
    assert_eq!((trial.check().await.findings, trial.audit_routinely().await), (Vec::new(), Ok(())));
}

#[tokio::test]
async fn check_finds_a_missing_transfer() {
    check_finds(AuditError::Legs, |it| _ = it.rows.pop()).await;
}

#[tokio::test]
async fn check_finds_a_doubled_transfer() {
    check_finds(AuditError::Legs, |it| it.rows.insert(0, it.rows[0])).await;
}

#[tokio::test]
async fn check_finds_an_altered_amount() {
    check_finds(AuditError::Legs, |it| it.rows[0].amount ^= U256::ONE).await;
}

#[tokio::test]
async fn check_finds_an_altered_token() {
    check_finds(AuditError::Legs, invent_a_token).await;
}

#[tokio::test]
async fn check_finds_one_missing_leg_of_an_undecoded_event() {
    check_finds(AuditError::Legs, |it| {
        let is_alone = |parties: &&mut [Option<Address>; 4]| parties.iter().flatten().count() == 1;
        it.undecoded.iter_mut().map(|event| &mut event.parties).find(is_alone).unwrap().fill(None);
    })
    .await;
}

#[tokio::test]
async fn check_finds_a_false_fact() {
    // An event that names nobody has no legs.
    check_finds(AuditError::Emitters, |it| {
        let (contract, parties) = (Address::repeat_byte(7), Default::default());
        it.undecoded.insert(0, segment::Undecoded { contract, parties, ..it.undecoded[0].clone() });
    })
    .await;
}

#[tokio::test]
async fn check_finds_a_table_of_emitters_that_lacks_facts_although_the_runs_have_them() {
    let trial = Trial::new().await;
    trial.plant(|_| {}).await;
    let ledger = trial.rig.ledger.clone() as Arc<dyn Ledger>;
    let grant = Grant::acquire(&ledger, Some(Task::Emitters(Family::Balances))).await.unwrap();
    let (cover, generation) = (vec![Span::new(0, trial.victim().end)], trial.view().index_generation);
    let table = ledger::accounts::EmitterTable { cover, facts: 0, files: Vec::new(), generation };
    grant.commit(Vec::new(), Work::Emitters(table)).await.unwrap();
    let findings = trial.check().await.findings;
    assert!(!findings.is_empty() && findings.iter().all(|it| it.cause == AuditError::Emitters(it.blocks).to_string()));
    assert_eq!(trial.view().accounts.emitters(Family::Balances), None);
}

#[tokio::test]
async fn both_audits_find_a_missing_fact() {
    let trial = Trial::new().await;
    let earlier = trial.transfers(Span::new(0, trial.victim().start)).undecoded;
    let mut own = trial.transfers(trial.victim()).undecoded.into_iter().map(|it| it.contract);
    let (known, new) = (earlier[0].contract, own.find(|&it| earlier.iter().all(|event| event.contract != it)).unwrap());
    // The legs of undecoded events have no contract. The fact that takes its place is dropped for an earlier one.
    trial.plant(|it| it.undecoded.iter_mut().filter(|it| it.contract == new).for_each(|it| it.contract = known)).await;
    // This node has learnt the truth from the events, if it has followed. The next generation has it read the run.
    trial.rig.ledger.apply(Command::DiscardIndex { span: Span::new(2000, 2001), file: None }).unwrap();
    assert_eq!(trial.audit_routinely().await, Err(AuditError::Emitters(trial.victim())));
    trial.finds(AuditError::Emitters(trial.victim())).await;
}

#[tokio::test]
async fn the_background_audit_finds_wrong_amounts_by_looking_them_up() {
    let trial = Trial::new().await;
    trial.plant(|it| it.rows.iter_mut().for_each(|row| row.amount ^= U256::ONE)).await;
    assert_eq!(trial.audit_routinely().await, Err(AuditError::Legs(trial.victim())));
}

#[tokio::test]
async fn both_audits_find_a_wrong_fingerprint_although_its_run_agrees_with_it() {
    let trial = Trial::new().await;
    let span = trial.victim();
    trial
        .rig
        .ledger
        .apply(Command::DiscardIndex { span, file: Some(trial.view().log.segments[&span.start].events) })
        .unwrap();
    let (view, mut transfers) = (trial.view(), trial.transfers(span));
    transfers.rows.pop();
    let mut collector = Collector::new(&view.contracts, VERSION);
    collector.add(&transfers);
    let [batch, _] = collector.finish(span, None);
    let (inside, outside, generation) = (batch.fingerprint, Fingerprint::default(), view.index_generation);
    let measured = vec![Measured { segment: span, part: span, inside, outside, generation }];
    trial.list(Family::Balances, span, vec![batch], inside, measured).await;
    assert_eq!(trial.audit_routinely().await, Err(AuditError::Fingerprint(span)));
    trial.finds(AuditError::Fingerprint(span)).await;
}

#[tokio::test]
async fn a_run_that_cannot_be_read_is_listed_as_not_checked_and_kept() {
    let trial = Trial::new().await;
    let run = trial.plant(|_| ()).await;
    trial.rig.store.lose(run);
    let report = trial.check().await;
    assert!(report.findings.iter().map(|it| it.blocks).eq(trial.view().log.segments_in(ALL).map(|it| it.span())));
    assert!(report.findings.iter().all(|it| it.cause.starts_with("not checked") && !it.rewritten), "{report:?}");
    assert!(trial.view().accounts.of(Family::Balances).by_id.contains_key(&run));
}

#[tokio::test]
async fn check_finds_sums_that_were_made_from_a_wrong_run_which_has_gone() {
    let trial = Trial::new().await;
    trial.plant(|it| it.rows[0].amount ^= U256::ONE).await;
    let transfers = trial.transfers(trial.victim());
    let wallets = [transfers.accounts[transfers.rows[0].recipient as usize], Address::repeat_byte(7)];
    let rows = wallets.map(|wallet| Ownership { wallet, from_block: 0, to_block: None }).to_vec();
    trial.rig.ledger.apply(Command::ImportFunds([("oak".to_owned(), rows)].into())).unwrap();
    let is_summed = |view: &State| {
        let own = view.sums.files.values().filter(|it| it.region.family == Family::Balances);
        let blocks: u64 = own.flat_map(|it| view.sums.pieces(&it.region)).map(|(_, span)| span.len()).sum();
        blocks == ALL.len() && view.sums.jobs.is_empty()
    };
    trial.rig.until("summed the fund", is_summed).await;
    // So a lost run goes.
    trial.rig.ledger.apply(Command::Accounts(Family::Balances, RunChange::Discard(ALL))).unwrap();
    trial.index().await;

    let (before, report) = (trial.view(), trial.check().await);
    assert!(matches!(&report.findings[..], [it] if it.cause.contains("stored sums") && it.rewritten), "{report:?}");
    assert!(trial.view().index_generation > before.index_generation);
    trial.rig.until("summed it again", |view| is_summed(view) && accounts::backlog(view) == 0).await;
    assert_eq!(trial.check().await.findings, []);
}
