//! Funds' stored sums: no member has a block in two files, and no job outlives what it reads.

use crate::decoders::{NEW, decode};
use crate::fixture::{Fixture, assert_invalid, span};
use ledger::accounts::Family;
use ledger::sums::{Member, Piece, SumsChange};
use ledger::{Abi, Command, DecoderVersion, File, FileId, FundsVersion, Outcome, Refusal, Task, Work};

/// With three members, and 192 stored blocks.
fn with_members(mut fixture: Fixture) -> Fixture {
    (0..3).for_each(|_| fixture.store_next());
    let member =
        |key| Member { key, name: format!("fund {key}"), since: FundsVersion(1), rows: 100, apart: Vec::new() };
    let add = [7, 8, 7, 9].map(member).into();
    fixture.run(Command::Sums(SumsChange::Members { remove: Vec::new(), add })).unwrap();
    fixture
}

fn open(fixture: &mut Fixture, pieces: &[Piece]) -> Result<Outcome, Refusal> {
    open_in(fixture, Family::Balances, pieces)
}

fn open_in(fixture: &mut Fixture, family: Family, pieces: &[Piece]) -> Result<Outcome, Refusal> {
    let regions = vec![fixture.state.sums.region(family, pieces.into())];
    fixture.run(Command::Sums(SumsChange::Open { instead_of: None, regions }))
}

/// Takes the newest job's lease. The command commits it, with a file for each of `parts`.
fn take(fixture: &mut Fixture, parts: &[&[Piece]]) -> (Vec<FileId>, Command) {
    let (job, region) = fixture.state.sums.jobs.get_max().unwrap().clone();
    let holder = fixture.acquire(Task::Sums(job));
    let part = |pieces: &&[Piece]| (holder.name(), fixture.state.sums.region(region.family, pieces.to_vec()));
    let parts = Vec::from_iter(parts.iter().map(part));
    let ids = Vec::from_iter(parts.iter().map(|(id, _)| *id));
    let file = |&id| File {
        id,
        hash: Default::default(),
        bytes: 1,
        copies: ["a", "b", "c"].map(|node| fixture.receipt(node, id)).into(),
        archived: None,
        is_original: false,
        is_lone: false,
    };
    let files = ids.iter().map(file).collect();
    (ids, Command::Commit { epoch: holder.epoch, files, work: Work::Sums(parts) })
}

/// Opens a job of one file and takes its lease.
fn begin(fixture: &mut Fixture, pieces: &[Piece]) -> (FileId, Command) {
    open(fixture, pieces).unwrap();
    let (files, commit) = take(fixture, &[pieces]);
    (files[0], commit)
}

fn write(fixture: &mut Fixture, pieces: &[Piece]) -> FileId {
    let (file, commit) = begin(fixture, pieces);
    fixture.run(commit).unwrap();
    file
}

fn pieces(fixture: &Fixture, file: FileId) -> Vec<Piece> {
    let sums = &fixture.state.sums;
    assert_eq!(sums.files.contains_key(&file), fixture.state.files.get(file).is_some());
    sums.files.get(&file).map_or(Vec::new(), |file| sums.pieces(&file.region))
}

#[test]
fn a_job_builds_what_no_file_has_or_takes_over_whole_pieces() {
    let mut fixture = with_members(Fixture::with_ranges(&[64, 128, 192, 256]));
    let (low, high, both) = (span(0, 64), span(64, 128), span(0, 128));
    assert_invalid(open(&mut fixture, &[(0, span(128, 256))]), "is not settled");
    assert_invalid(open(&mut fixture, &[(3, low)]), "names no member");
    let files = [low, high].map(|blocks| write(&mut fixture, &[0, 1, 2].map(|member| (member, blocks))));
    for blocks in [span(0, 32), span(32, 128), span(64, 192)] {
        assert_eq!(open(&mut fixture, &[(1, blocks)]), Err(Refusal::Taken));
    }
    let (joined, commit) = begin(&mut fixture, &[(1, both)]);
    assert_eq!(open(&mut fixture, &[(0, low), (1, low)]), Err(Refusal::Taken));
    fixture.run(commit).unwrap();
    assert_eq!((pieces(&fixture, joined), pieces(&fixture, files[0])), (vec![(1, both)], vec![(0, low), (2, low)]));

    write(&mut fixture, &[(0, both), (2, both)]);
    assert_eq!(files.map(|file| pieces(&fixture, file)), [[], []]);
    fixture.run(Command::Sums(SumsChange::Members { remove: vec![1], add: Vec::new() })).unwrap();
    assert_eq!((pieces(&fixture, joined), fixture.state.sums.number_of(8)), (vec![], None));
}

#[test]
fn a_job_cannot_commit_once_its_blocks_are_discarded_or_an_input_is_dropped() {
    let mut fixture = with_members(Fixture::with_ranges(&[64, 128, 192]));
    let [low, high] = [span(0, 64), span(64, 128)].map(|blocks| write(&mut fixture, &[(0, blocks)]));
    let (_, building) = begin(&mut fixture, &[(1, span(0, 128))]);
    let (_, elsewhere) = begin(&mut fixture, &[(1, span(128, 192))]);
    let (_, merging) = begin(&mut fixture, &[(0, span(0, 128))]);
    fixture.run(Command::Sums(SumsChange::Drop(vec![high]))).unwrap();
    assert_eq!((fixture.run(merging), pieces(&fixture, low).len()), (Err(Refusal::Taken), 1));
    fixture.run(Command::DiscardIndex { span: span(5, 6), file: None }).unwrap();
    assert_eq!((fixture.run(building), pieces(&fixture, low)), (Err(Refusal::Taken), vec![]));
    assert_eq!(fixture.run(elsewhere), Ok(Outcome::Done));
}

#[test]
fn a_successor_keeps_only_the_archived_sums_of_blocks_that_stand() {
    let mut old = with_members(Fixture::recording());
    let files = [(0, span(0, 128)), (1, span(0, 128)), (2, span(0, 192))].map(|piece| write(&mut old, &[piece]));
    [files[0], files[2]].into_iter().for_each(|file| old.upload(file));
    old.record();
    old.settle(old.branch.fork_at(170).checkpoint(192)).unwrap();
    let kept = |new: Fixture| files.map(|file| pieces(&new, file).len());
    assert_eq!(kept(old.successor(|genesis| genesis.conflict = None)), [1, 0, 0]);
}

#[test]
fn the_files_of_a_job_have_each_of_its_blocks_once() {
    let mut fixture = with_members(Fixture::with_ranges(&[64, 128, 192]));
    let (low, high, both) = (span(0, 64), span(64, 128), span(0, 128));
    open(&mut fixture, &[0, 1, 2].map(|member| (member, both))).unwrap();
    let rest: &[Piece] = &[(1, both), (2, both)];
    let wrong: [&[Piece]; 4] = [&[], &[(0, both)], &[(0, span(64, 192))], &[(0, high), (1, both)]];
    for second in wrong {
        let mut fixture = fixture.clone();
        let (_, commit) = take(&mut fixture, &[&[(0, low)], second, rest]);
        assert_invalid(fixture.run(commit), "do not make up the job");
    }
    let (files, commit) = take(&mut fixture, &[&[(0, low)], &[(0, high)], &[(1, both)], &[(2, both)]]);
    fixture.run(Command::Sums(SumsChange::Members { remove: vec![1], add: Vec::new() })).unwrap();
    fixture.run(commit).unwrap();
    let listed = Vec::from_iter(files.into_iter().map(|file| pieces(&fixture, file)));
    assert_eq!(listed, [vec![(0, low)], vec![(0, high)], vec![], vec![(2, both)]]);
}

#[test]
fn a_takeover_waits_for_the_sums_that_the_active_version_has() {
    let mut fixture = with_members(Fixture::with_ranges(&[64, 128, 192]));
    let sum = |fixture: &mut Fixture, version, pieces: &[Piece]| {
        open_in(fixture, Family::Undecoded(version), pieces).unwrap();
        let (_, commit) = take(fixture, &[pieces]);
        fixture.run(commit).unwrap();
    };
    let (old, pieces) = (DecoderVersion(0), [0, 1].map(|member| (member, span(0, 192))));
    sum(&mut fixture, old, &pieces);
    fixture.run(Command::AddAbi(Abi { name: "pool".into(), json: "[]".into() })).unwrap();
    [0, 64, 128].into_iter().for_each(|start| _ = decode(&mut fixture, span(start, start + 64), 640).unwrap());
    for piece in pieces {
        assert_eq!(fixture.state.decoders.active, old);
        sum(&mut fixture, NEW, &[piece]);
    }
    assert_eq!(fixture.state.decoders.active, NEW);
}
