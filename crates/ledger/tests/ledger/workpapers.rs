//! The head of the workpapers: when an entry counts, and how its files are kept.

use crate::fixture::Fixture;
use corvid::B256;
use ledger::keeping::{Kind, Lack};
use ledger::workpapers::{Append, Change, End, Head, Paper};
use ledger::{ArchiveReport, Command, File, FileId, Outcome, Refusal, Role, Subject, Task, User, Work};

fn ann() -> User {
    User { name: "ann".into(), role: Role::Admin, funds: None, token_hash: B256::repeat_byte(1) }
}

fn with_ann() -> Fixture {
    let mut ledger = Fixture::recording();
    ledger.run(Command::PutUser(ann())).unwrap();
    ledger.record();
    ledger
}

impl Fixture {
    /// Commits the next entry, as `edit` leaves it and its file. Returns the ID of that request too.
    fn append_as(&mut self, edit: impl FnOnce(&mut Append, &mut File)) -> (Result<Outcome, Refusal>, u128) {
        let (holder, after) = (self.acquire(Task::Workpapers), self.state.recorded_workpapers());
        let (digest, part) = (B256::repeat_byte((after.entries + 1) as u8), holder.name());
        let (topics, attachments, gives_up, gives_up_attachments) = Default::default();
        let mut append = Append {
            after,
            digest,
            topics,
            last_break: 0,
            part,
            extends_last: false,
            attachments,
            gives_up,
            author: ann(),
            gives_up_attachments,
        };
        let work = |append: &Append| Work::Workpapers(Change::Append(append.clone().into()));
        let mut files = self.files_of(&work(&append));
        edit(&mut append, &mut files[0]);
        let result = self.run(Command::Commit { epoch: holder.epoch, files, work: work(&append) });
        let id = self.state.revision.0.into();
        self.run(Command::Revoke(holder.epoch)).unwrap();
        (result, id)
    }

    fn workpaper_files(&self) -> Vec<FileId> {
        self.state.workpapers.files().collect()
    }
}

#[test]
fn an_entry_is_acknowledged_shown_and_built_upon_only_once_it_is_recorded() {
    let mut ledger = with_ann();
    let (result, id) = ledger.append_as(|_, _| ());
    assert_eq!((result, ledger.state.recorded_result(id)), (Ok(Outcome::Done), None));
    assert_eq!(ledger.state.recorded_workpapers(), End::default());
    let first = End { entries: 1, digest: B256::repeat_byte(1) };
    assert_eq!(ledger.append_as(|it, _| it.after = first).0, Err(Refusal::Taken));

    ledger.record();
    assert_eq!(
        (ledger.state.recorded_result(id), ledger.state.recorded_workpapers()),
        (Some(Ok(Outcome::Done)), first)
    );
    assert_eq!(ledger.append_as(|it, _| it.after = End::default()).0, Err(Refusal::Taken));
    ledger.append_as(|it, _| it.extends_last = true).0.unwrap();
    assert_eq!((ledger.state.recorded_workpapers(), ledger.state.files.all().len()), (first, 1));
}

#[test]
fn there_is_one_writer_whose_author_must_still_have_the_token() {
    let mut ledger = with_ann();
    let refusal = Refusal::Overtaken(Subject::user("ann"));
    assert_eq!(ledger.append_as(|it, _| it.author.token_hash = B256::repeat_byte(2)).0, Err(refusal));
    ledger.acquire(Task::Workpapers);
    assert!(matches!(ledger.try_acquire("b", Some(Task::Workpapers)), Err(Refusal::Taken)));
}

#[test]
fn a_file_needs_the_archive_and_three_stores_and_is_never_evicted() {
    let mut ledger = with_ann();
    assert!(matches!(ledger.append_as(|_, file| file.archived = None).0, Err(Refusal::NotArchived(_))));
    assert!(matches!(ledger.append_as(|_, file| file.copies.truncate(2)).0, Err(Refusal::TooFewCopies { .. })));
    ledger.append_as(|_, _| ()).0.unwrap();
    let id = ledger.workpaper_files()[0];
    for report in [ArchiveReport::Moved { in_bucket: true }, ArchiveReport::Evicted("a".into(), vec![(id, id)])] {
        ledger.run(Command::ReportArchive(report)).unwrap();
    }
    let file = ledger.state.files.get(id).unwrap();
    assert_eq!((file.copies.len(), file.copies_wanted()), (3, 3));
}

#[test]
fn after_an_accepted_loss_no_number_of_a_break_is_used_again_even_by_a_slow_clock() {
    let mut ledger = with_ann();
    ledger.append_as(|it, _| it.last_break = 7).0.unwrap();
    ledger.record();
    for (millisecond, last_break) in [(9000, 9_000_000), (5000, 14_000_000)] {
        ledger.run(Command::AcceptLoss(millisecond)).unwrap();
        let head = &ledger.state.workpapers;
        assert_eq!((head.last_break, head.went_back.map(|it| it.entries)), (last_break, Some(1)));
    }
}

#[test]
fn a_second_restore_of_one_backup_skips_the_numbers_of_a_large_run_that_took_a_second() {
    let (mut first, mut second) = (Head::default(), Head::default());
    let time = jiff::Timestamp::from_second(1_800_000_000).unwrap();
    first.go_on(time, false);
    second.go_on(time + std::time::Duration::from_secs(1), false);
    assert!(second.last_break >= first.last_break + 1_000_000);
}

#[test]
fn the_registers_count_as_unarchived_until_each_file_is_back_and_recorded() {
    let mut ledger = with_ann();
    ledger.append_as(|_, _| ()).0.unwrap();
    ledger.record();
    let (id, unarchived) = (ledger.workpaper_files()[0], |it: &Fixture| it.state.lack(Kind::Registers).unarchived);
    assert_eq!(ledger.state.lack(Kind::Registers), Lack::default());
    ledger.run(Command::Record(ledger::RecordStep::Mend)).unwrap();
    assert_eq!(unarchived(&ledger), 1);
    for report in [ArchiveReport::Damaged(vec![(id, id)]), ArchiveReport::Listed(ledger.state.revision)] {
        ledger.run(Command::ReportArchive(report)).unwrap();
    }
    assert_eq!(unarchived(&ledger), 1);
    ledger.upload(id);
    assert_eq!(unarchived(&ledger), 1);
    ledger.record();
    assert_eq!(unarchived(&ledger), 0);
}

#[test]
fn after_a_restore_the_registers_count_as_unstored_until_two_stores_have_them() {
    let mut old = with_ann();
    old.append_as(|_, _| ()).0.unwrap();
    let mut new = old.successor(|_| ());
    for store in ["a", "b"] {
        assert_eq!(new.state.lack(Kind::Registers).unstored, 1);
        let holder = new.acquire(Task::Copy);
        let added = vec![(new.workpaper_files()[0], new.receipt(store, holder.name()))];
        new.commit(&holder, Work::Copy { added, dropped: Vec::new() }).unwrap();
    }
    assert_eq!(new.state.lack(Kind::Registers).unstored, 0);
    new.state.replace_paper(Paper::Entries(0), None);
    assert_eq!(new.state.lack(Kind::Registers).unstored, 1);
}

#[test]
fn a_successor_has_every_entry_and_its_file() {
    let mut old = with_ann();
    old.append_as(|_, _| ()).0.unwrap();
    let new = old.successor(|_| ());
    assert_eq!((new.state.recorded_workpapers().entries, new.workpaper_files()), (1, old.workpaper_files()));
    assert!(new.state.files.get(new.workpaper_files()[0]).unwrap().archive_copy().is_some());
}

#[test]
fn only_a_part_that_nobody_has_is_given_up() {
    let mut old = with_ann();
    old.append_as(|_, _| ()).0.unwrap();
    old.record();
    assert!(matches!(old.append_as(|it, _| it.gives_up = vec![0]).0, Err(Refusal::Invalid(_))));
    old.state.workpapers.papers.remove(&Paper::Entries(0));
    assert_eq!(Vec::from_iter(old.state.lost_papers()), [Paper::Entries(0)]);
    old.append_as(|it, _| it.gives_up = vec![0]).0.unwrap();
    assert_eq!((old.state.lost_papers().next(), old.state.workpapers.parts[&0].given_up_by), (None, Some(2)));
}

#[test]
fn an_extended_file_is_remembered_with_its_pack_though_it_is_no_longer_listed() {
    let mut ledger = with_ann();
    ledger.append_as(|_, _| ()).0.unwrap();
    ledger.record();
    let first = ledger.state.files.get(ledger.workpaper_files()[0]).unwrap().clone();
    ledger.append_as(|it, _| it.extends_last = true).0.unwrap();
    ledger.record();
    let head = ledger.successor(|_| ()).state.workpapers;
    let earlier = Vec::from_iter(head.earlier.iter().map(|it| (it.before, it.end.entries, it.file.hash)));
    assert_eq!(earlier, [(0, 1, first.hash)]);
    assert!(head.earlier_packs().eq([first.archived.unwrap().pack]) && head.for_backup().earlier.is_empty());
}

/// A copy of the archive that began before them has only the first file.
#[test]
fn known_issue_an_earlier_file_is_forgotten_after_ten_thousand_entries() {
    let mut ledger = with_ann();
    for nth in 0..10_002 {
        ledger.append_as(|it, _| it.extends_last = nth > 0).0.unwrap();
        ledger.record();
    }
    assert_eq!(ledger.state.workpapers.earlier[0].end.entries, 2);
}
