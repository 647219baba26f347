use super::migrations::{added_to_genesis, added_to_state};
use super::released::{self as old, Command::*};
use super::*;
use crate::{Command, CopyName, DecoderVersion, Epoch, FundsVersion, Incarnation, TokensVersion};
use corvid::{Address, B256, Chain, Checkpoint, Span};
use ed25519_dalek::SigningKey;

const BLOCKS: Span = Span::new(0, 64);

fn name(epoch: u64, seq: u64) -> CopyName {
    CopyName { epoch: Epoch(epoch), seq }
}

fn commit(epoch: u64, files: u64, work: old::Work) -> old::Command {
    let file = |id| {
        let copy =
            |(node, nth): (&str, u64)| old::Replica { node: node.into(), incarnation: Incarnation(nth), name: id };
        old::File { id, hash: B256::ZERO, bytes: 10, copies: [("a", 1), ("b", 2)].map(copy).into() }
    };
    Commit { epoch: Epoch(epoch), files: (0..files).map(|seq| file(name(epoch, seq))).collect(), work }
}

fn acquire(task: old::Task) -> old::Command {
    Acquire { node: "a".into(), task: Some(task) }
}

/// In this log the index decides that a commit is refused, and so which epoch a later lease has.
fn old_log() -> Vec<Vec<u8>> {
    let key = SigningKey::from_bytes(&[7; 32]);
    let chain = Chain { id: 1, key: key.verifying_key().to_bytes().into() };
    let mut leaves = crate::merkle::CompactRange::empty_at(0);
    BLOCKS.heights().for_each(|_| leaves.push_leaf(B256::ZERO));
    let checkpoints = [63, 127].map(|height| Checkpoint::sign(&key, 1, height, B256::repeat_byte(height as u8)));
    let summary = old::Summary {
        leaves,
        parent: B256::ZERO,
        last_hash: checkpoints[0].hash,
        first_time: 0,
        last_time: 0,
        committed_events: 0,
        stored_events: 0,
        committed_content: B256::ZERO,
        stored_content: B256::ZERO,
    };
    let (funds, decoder) = (FundsVersion(0), DecoderVersion(0));
    let decodings = [(decoder, old::Decoding { outcomes: name(1, 2), decoded: 0, no_abi: 0, failed: 0 })].into();
    let index = Some(old::SegmentIndex { file: name(1, 3), funds, decoder });
    let segments = vec![old::Segment { summary, records: name(1, 0), events: name(1, 1), decodings, index }];
    let node = |name: &str| {
        let roles = old::Roles { ledger: true, worker: true, store: true, query: true };
        old::NodeInfo { name: name.into(), address: String::new(), zone: None, roles }
    };
    let fold = |span| acquire(old::Task::Index(old::IndexTask::Fold { level: 0, span }));
    let base = |epoch| {
        let cohort = old::Cohort { at: funds, since: funds..funds.next() };
        let part = old::Part { cohort, decoder, files: vec![(0, name(epoch, 0))] };
        commit(epoch, 1, old::Work::Index(old::IndexWork::Base(part)))
    };
    let owns = |wallets: u8| {
        let wallet = |n| old::Ownership { wallet: Address::repeat_byte(n), from_block: 0, to_block: None };
        ImportFunds([("oak".into(), (0..wallets).map(wallet).collect())].into())
    };
    let commands = [
        Found(Box::new(old::Genesis { chain, ..Default::default() })),
        RegisterWithoutVetting(node("a")),
        Register(node("b")),
        Settle { checkpoints: checkpoints.into(), cuts: Vec::new() },
        acquire(old::Task::Range(BLOCKS)),
        commit(1, 4, old::Work::Range { through: 64, segments, checkpoints: Vec::new(), gaps: Vec::new() }),
        fold(BLOCKS),
        base(2),
        fold(Span::new(0, 32)),
        base(3),
        fold(BLOCKS),
        acquire(old::Task::Archive),
        commit(4, 1, old::Work::Archive { piece: name(4, 0), replaces: None }),
        owns(3),
        owns(2),
        ImportTokens(vec![(Address::ZERO, old::Token { symbol: "OAK".into(), decimals: 2 })]),
        acquire(old::Task::Range(Span::new(64, 128))),
    ];
    commands
        .into_iter()
        .zip(1..)
        .map(|(command, id)| postcard::to_stdvec(&old::Request { id, command }).unwrap())
        .collect()
}

fn new_request() -> Request {
    Request { id: 1000, command: Command::RaiseReaderFloor(Revision(0)) }
}

fn replayed(mut state: Versioned, requests: &[Vec<u8>]) -> Versioned {
    requests.iter().for_each(|request| drop(state.apply(request).unwrap()));
    state
}

#[test]
fn members_reach_one_state_wherever_their_snapshots_stand() {
    let log = [old_log(), vec![new_request().encode()]].concat();
    let whole = replayed(Versioned::default(), &log);
    let state = whole.current().unwrap();
    for at in 0..=log.len() {
        let before = replayed(Versioned::default(), &log[..at]);
        assert_eq!(before.current().is_some(), at == log.len());
        let reopened = Versioned::decode(&postcard::to_stdvec(&before).unwrap()).unwrap();
        assert_eq!(replayed(reopened, &log[at..]).current(), Some(state), "from {at}");
    }

    assert_eq!((state.log.watermark_end(), state.revision), (64, Revision(log.len() as u64)));
    assert!(state.files.all().keys().copied().eq([name(1, 0), name(1, 1), name(1, 2), name(4, 0)]));
    assert_eq!((&state.index, state.files.bytes), (&Default::default(), 40));
    assert!(state.log.fresh_ranges().eq([Span::new(64, 128)]) && !state.leases.can_publish(name(5, 0)));
    assert_eq!([1, 2].map(|version| state.funds.get("oak", FundsVersion(version)).unwrap().1.len()), [3, 2]);
    assert_eq!(state.tokens.get(&Address::ZERO, TokensVersion(1)).unwrap().symbol, "OAK");
}

#[test]
fn a_member_of_a_new_cluster_agrees_with_a_mirror_that_starts_from_nothing() {
    let requests = [new_request().encode()];
    assert_eq!(
        replayed(Versioned::default(), &requests).current(),
        replayed(State::default().into(), &requests).current()
    );
}

#[test]
fn what_cannot_be_read_is_an_error_and_never_a_default() {
    let old = postcard::to_stdvec(&replayed(Versioned::default(), &old_log())).unwrap();
    let decodes_without = |bytes: usize| Versioned::decode(&old[..old.len() - bytes]).is_ok();
    assert_eq!([0, 1, 2, 3].map(decodes_without), [true, false, true, false], "0.1.0 lacks the last two");

    let mut later = new_request().encode();
    assert!(postcard::from_bytes::<old::Request>(&later).is_err());
    later[MARK.len()] += 1;
    assert!(matches!(Versioned::default().apply(&later), Err(FormatError::Unknown(_))));
    assert!(matches!(Versioned::decode(&later), Err(FormatError::Unknown(_))));
}

#[test]
fn an_old_request_after_the_conversion_is_refused() {
    let mut state = replayed(Versioned::default(), &[new_request().encode()]);
    assert!(state.apply(&old_log()[0]).unwrap().is_err());
    assert_eq!((state.revision(), state.current().unwrap().chain), (Revision(2), None));
}

/// What 0.3.0 wrote for `value`, which has `added` bytes at its end that it did not know.
fn as_of_0_3(value: &impl Serialize, added: impl Serialize) -> Vec<u8> {
    WRITES_RELEASED.set(true);
    let bytes = postcard::to_stdvec(&(MARK, FORMAT_OF_0_3, value)).unwrap();
    WRITES_RELEASED.set(false);
    bytes.strip_suffix(&*postcard::to_stdvec(&added).unwrap()).unwrap().into()
}

thread_local! {
    static WRITES_RELEASED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Writes a field that 0.4.0 did not have.
pub(crate) fn unless_released<S: Serializer>(field: &impl Serialize, out: S) -> Result<S::Ok, S::Error> {
    if WRITES_RELEASED.get() { out.serialize_unit() } else { field.serialize(out) }
}

fn request_of_0_3(request: &Request) -> Vec<u8> {
    let mut bytes = as_of_0_3(request, ());
    if let Command::Commit { work, .. } = &request.command {
        // Its one file ends with the byte that says that it is not archived.
        bytes.remove(bytes.len() - postcard::to_stdvec(work).unwrap().len() - 1);
    }
    bytes
}

#[test]
fn a_log_of_0_3_gives_one_state_wherever_the_snapshot_stands_and_however_it_was_founded() {
    let genesis = replayed(Versioned::default(), &[old_log(), vec![new_request().encode()]].concat());
    let genesis = genesis.current().unwrap().genesis().unwrap();
    let whole = as_of_0_3(&Request { id: 1, command: Command::Found(genesis.clone().into()) }, added_to_genesis());
    let bytes = as_of_0_3(&genesis, added_to_genesis())[MARK.len() + 1..].into();
    let part = crate::command::GenesisPart { whole: B256::ZERO, nth: 0, count: 1, bytes };
    let in_parts = as_of_0_3(&Request { id: 1, command: Command::FoundInParts(part) }, ());

    for founding in [whole, in_parts] {
        let log = [founding, as_of_0_3(&new_request(), ()), new_request().encode()];
        let state = replayed(Versioned::default(), &log).current().unwrap().clone();
        assert_eq!((&state.funds, state.issued), (&genesis.funds, genesis.issued));
        for at in 1..log.len() {
            let snapshot = as_of_0_3(replayed(Versioned::default(), &log[..at]).current().unwrap(), added_to_state());
            assert_eq!(replayed(Versioned::decode(&snapshot).unwrap(), &log[at..]).current(), Some(&state));
        }
    }
}

#[test]
fn a_released_holdings_index_is_dropped_with_its_files_and_leases_wherever_a_snapshot_stands() {
    use super::holdings_index::{IndexTask, IndexWork, SegmentIndex};
    for rules in [Rules::V0_3, Rules::V0_5, Rules::V0_6] {
        let state = replayed(Versioned::default(), &[old_log(), vec![new_request().encode()]].concat());
        let mut state = state.current().unwrap().clone();
        let run = |state: &mut State, rules, command| {
            state.apply_under(rules, Request { id: 2000 + u128::from(state.revision.0), command })
        };
        let acquire =
            || Command::Acquire { node: "a".into(), task: Some(crate::Task::Index(IndexTask::Segment(BLOCKS))) };
        let Ok(Outcome::Granted(lease)) = run(&mut state, rules, acquire()) else { panic!() };
        let own = CopyName { epoch: lease.epoch, seq: 0 };
        let mut file = crate::File { id: own, ..crate::File::clone(state.files.get(name(1, 0)).unwrap()) };
        file.copies.iter_mut().for_each(|copy| copy.name = own);
        let entry = SegmentIndex { file: own, funds: FundsVersion(0), decoder: DecoderVersion(0) };
        let work = crate::Work::Index(IndexWork::Segment(entry));
        run(&mut state, rules, Command::Commit { epoch: lease.epoch, files: vec![file], work }).unwrap();
        run(&mut state, rules, acquire()).unwrap();
        let has = |it: &State| {
            [it.log.segments[&0].index.is_some(), it.files.get(own).is_some(), it.leases.iter().count() > 0]
        };
        assert_eq!(has(&state), [true; 3]);

        let restarted = Versioned::decode(&postcard::to_stdvec(&Versioned::from(state.clone())).unwrap()).unwrap();
        let request = [Request { id: 3000, command: acquire() }.encode()];
        let [one, other] = [state.into(), restarted].map(|it| replayed(it, &request));
        assert_eq!((has(one.current().unwrap()), one.current()), ([false; 3], other.current()));
    }
}

#[test]
fn the_sums_of_0_7_are_dropped_once_with_their_files_and_jobs() {
    use crate::sums::{Member, SumsChange};
    let state = replayed(Versioned::default(), &[old_log(), vec![new_request().encode()]].concat());
    let mut state = state.current().unwrap().clone();
    let run = |state: &mut State, rules, command| {
        state.apply_under(rules, Request { id: 2000 + u128::from(state.revision.0), command }).unwrap()
    };
    let member = Member { key: 1, name: "oak".into(), since: FundsVersion(0), rows: 17, apart: Vec::new() };
    let members = || Command::Sums(SumsChange::Members { remove: Vec::new(), add: vec![member.clone()] });
    run(&mut state, Rules::V0_7, members());
    for rules in [Rules::V0_7, Rules::Current] {
        let region = state.sums.region(crate::accounts::Family::Balances, vec![(0, BLOCKS)]);
        let open = Command::Sums(SumsChange::Open { instead_of: None, regions: vec![region.clone()] });
        run(&mut state, rules, open.clone());
        let task = state.sums.jobs.keys().next().map(|&job| crate::Task::Sums(job));
        let Outcome::Granted(lease) = run(&mut state, rules, Command::Acquire { node: "a".into(), task }) else {
            panic!()
        };
        let own = CopyName { epoch: lease.epoch, seq: 0 };
        let mut file = crate::File { id: own, ..crate::File::clone(state.files.get(name(1, 0)).unwrap()) };
        file.copies.iter_mut().for_each(|copy| copy.name = own);
        let work = crate::Work::Sums(vec![(own, region)]);
        run(&mut state, rules, Command::Commit { epoch: lease.epoch, files: vec![file], work });
        run(&mut state, rules, open);
        run(&mut state, Rules::Current, members());
        let has = [!state.sums.files.is_empty(), state.files.get(own).is_some(), !state.sums.jobs.is_empty()];
        assert_eq!(has, [rules == Rules::Current; 3]);
    }
}

#[test]
fn an_old_gap_keeps_its_reason() {
    use crate::GapReason::*;
    let fixed = [NoSignedHeader, NoAnswer, Disputed, Unexamined, NotServed, NoCounts, NoFingerprints, Abridged];
    for reason in fixed.into_iter().chain([Unsealed("the anti-join fails".into())]) {
        assert_eq!(convert::gap_reason(&reason.to_string()), reason, "if it was reworded, quote 0.2.0's words here");
    }
}

#[test]
fn an_earlier_releases_locator_is_dropped_once() {
    use crate::runs::{Run, RunTask, RunWork, Shape};
    let mut state = replayed(Versioned::default(), &old_log());
    for (first_id, is_old) in [(2000u128, true), (3000, false)] {
        let encode = |id: u128, command| {
            let request = Request { id: first_id + id, command };
            if is_old { request_of_0_3(&request) } else { request.encode() }
        };
        let acquire = Command::Acquire { node: "a".into(), task: Some(crate::Task::Locate(RunTask::Build)) };
        let Outcome::Granted(lease) = state.apply(&encode(0, acquire)).unwrap().unwrap() else { panic!() };
        let own = CopyName { epoch: lease.epoch, seq: 0 };
        let mut file = crate::File::clone(state.current().unwrap().files.get(name(1, 0)).unwrap());
        file.id = own;
        file.copies.iter_mut().for_each(|copy| copy.name = own);
        let shape = Shape { pages: 1, shard_bits: 0, row_bits: 0 };
        let run = Run { cover: vec![BLOCKS], shape, shards: vec![own], checksum: Default::default() };
        let commit =
            Command::Commit { epoch: lease.epoch, files: vec![file], work: crate::Work::Locate(RunWork::Run(run)) };
        state.apply(&encode(1, commit)).unwrap().unwrap();
        state = replayed(state, &[new_request().encode()]);
        let view = state.current().unwrap();
        assert_eq!([view.locator.is_uncovered(BLOCKS), view.files.get(own).is_none()], [is_old; 2]);
    }
}

#[test]
fn a_change_of_0_5_shuts_out_older_ones_after_the_upgrade_and_no_others() {
    use crate::Subject::{self, Fund, User};
    let change = |subject: &Subject, checked_at, command| {
        let (subjects, basis) = (vec![subject.clone()], Default::default());
        Command::Admin(crate::AdminChange { admin: "root".into(), checked_at, subjects, command, basis }.into())
    };
    let begin = |generation| {
        Command::Record(RecordStep::Begin { entry: 1, generation, voters: Default::default(), above: Revision(0) })
    };
    let run =
        |state: &mut State, rules, command| state.apply_under(rules, Request { id: state.revision.0.into(), command });
    for (old, new) in [
        (User("Ann".into()), Subject::user("Ann")),
        (Fund("o\u{2019}neil".into()), Fund("o'neil".into())),
        (Fund("'24vintage".into()), Fund("24vintage".into())),
    ] {
        // The second is still held back at the upgrade.
        for command in [Command::Noop, Command::ImportFunds(Default::default())] {
            let mut state = State::default();
            run(&mut state, Rules::V0_5, Command::Found(Default::default())).unwrap();
            run(&mut state, Rules::V0_5, begin(1)).unwrap();
            let before = state.revision;
            run(&mut state, Rules::V0_5, change(&old, before, command)).unwrap();
            run(&mut state, Rules::Current, begin(2)).unwrap();
            let [late, fresh] = [before, state.revision].map(|revision| change(&new, revision, new_request().command));
            assert_eq!(run(&mut state, Rules::Current, late), Err(Refusal::Overtaken(new.clone())));
            run(&mut state, Rules::Current, fresh).unwrap();
        }
    }
}

#[test]
fn what_0_5_had_decoded_for_the_newest_version_does_not_count_for_an_earlier_one() {
    for (abis, decoded_to) in [(4, 64), (5, 0)] {
        let mut state = State { rules: Rules::V0_5, ..State::default() };
        (0..abis).for_each(|nth| _ = state.decoders.add(crate::Abi { name: "a".into(), json: nth.to_string().into() }));
        state.decoders.newest_decoded_to = 64;
        let command = Command::SetDraining { node: "absent".into(), draining: true };
        state.apply_under(Rules::Current, Request { id: 1, command }).unwrap_err();
        assert_eq!(state.decoders.newest_decoded_to, decoded_to);
    }
}
