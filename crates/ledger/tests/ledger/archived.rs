//! The archive's copies of files: what waits for them, what they count for, and what a restored cluster inherits.

use crate::fixture::{Fixture, assert_invalid, span};
use ledger::{ArchiveCopy, ArchiveReport, Command, CopyName, File, FileId, Loss, Outcome, Refusal, Task, Work};

impl Fixture {
    /// Stores the lowest pending range, with its files as `edit` leaves them.
    fn store_next_as(&mut self, edit: impl FnMut(&mut File)) -> Result<Outcome, Refusal> {
        let holder = self.next_range();
        let work = holder.whole_range(&self.branch);
        let mut files = self.files_of(&work);
        files.iter_mut().for_each(edit);
        let result = self.run(Command::Commit { epoch: holder.epoch, files, work });
        self.run(Command::Revoke(holder.epoch)).and(result)
    }

    fn upload(&mut self, file: FileId) {
        let holder = self.acquire(Task::Copy);
        let copy = ArchiveCopy { pack: holder.name(), offset: 0, in_bucket: false, is_damaged: false };
        self.commit(&holder, Work::Upload(vec![(file, copy)])).unwrap();
    }

    fn report(&mut self, report: ArchiveReport) {
        self.run(Command::ReportArchive(report)).unwrap();
    }

    fn first_file(&self) -> &File {
        self.state.files.all().values().next().unwrap()
    }

    fn first_copy(&self) -> Vec<(FileId, CopyName)> {
        vec![(self.first_file().id, self.first_file().archived.unwrap().pack)]
    }
}

#[test]
fn w_passes_a_segment_only_once_the_archive_has_all_of_its_files() {
    let mut ledger = Fixture::recording();
    ledger.store_next_as(|file| file.archived = None).unwrap();
    for file in ledger.state.inventory().unarchived {
        ledger.record();
        assert_eq!(ledger.watermark_end(), 0);
        assert!(ledger.state.awaited().unwrap().cause.contains("waits to be uploaded"));
        ledger.upload(file);
    }
    ledger.record();
    assert_eq!((ledger.watermark_end(), ledger.state.inventory().unarchived_bytes), (64, 0));
}

#[test]
fn files_that_the_archive_has_are_replaced_only_by_files_that_it_has() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    let holder = ledger.acquire(Task::Rewrite(span(0, 64)));
    let work = Work::Rewrite(vec![holder.segment(&ledger.branch, span(0, 64))]);
    let mut files = ledger.files_of(&work);
    files[0].archived = None;
    let refusal = Refusal::NotArchived(files[0].id);
    assert_eq!(ledger.run(Command::Commit { epoch: holder.epoch, files, work: work.clone() }), Err(refusal));
    ledger.commit(&holder, work).unwrap();
}

#[test]
fn a_folder_stands_in_for_one_store_and_a_bucket_for_two_but_neither_for_all() {
    let mut ledger = Fixture::recording();
    for (in_bucket, required) in [(false, 2), (true, 1)] {
        let with = |copies| {
            move |file: &mut File| {
                file.copies.truncate(copies);
                file.archived.as_mut().unwrap().in_bucket = in_bucket;
            }
        };
        assert!(matches!(ledger.store_next_as(with(required - 1)), Err(Refusal::TooFewCopies { .. })));
        ledger.store_next_as(with(required)).unwrap();
    }
    assert_eq!(ledger.state.inventory().under_replicated, 0);
    let of_an_ended_lease = ledger.first_file().archived;
    assert_invalid(ledger.store_next_as(|file| file.archived = of_an_ended_lease), "cannot be published");
}

#[test]
fn a_store_evicts_only_what_is_whole_in_a_bucket_and_in_the_pack_that_it_read() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    let read = ledger.first_copy();
    let evicts = |ledger: &Fixture| {
        let mut ledger = ledger.clone();
        ledger.report(ArchiveReport::Evicted("a".into(), read.clone()));
        ledger.first_file().copy_on(&"a".into()).is_none()
    };
    assert!(!evicts(&ledger));
    ledger.report(ArchiveReport::Moved { in_bucket: true });
    assert!(evicts(&ledger));
    ledger.report(ArchiveReport::Damaged(read.clone()));
    assert!(!evicts(&ledger));
    ledger.upload(read[0].0);
    assert_eq!(ledger.state.files.last_unlisted, ledger.state.revision, "readers may still use the first pack");
    ledger.report(ArchiveReport::Moved { in_bucket: true });
    assert!(!evicts(&ledger));
}

#[test]
fn a_successor_has_the_old_w_and_only_the_archives_copies() {
    let mut old = Fixture::recording();
    old.store_next();
    old.record();
    let under_way = old.next_range();
    let state = old.state.successor(7, 9, old.state.genesis().unwrap()).unwrap();
    let mut new = Fixture { state, ..old.clone() };
    new.begin();
    assert_eq!((&new.state.log.watermark, new.state.is_restoring()), (&old.state.log.watermark, false));
    assert_eq!(new.pending(), [(span(64, 128), false), (span(128, 192), false)]);
    assert!(new.first_file().copies.is_empty() && new.state.inventory().lost.is_empty());

    // The old cluster may not know yet that it has been taken over.
    let known = &new.state.pack_folder(under_way.name()).unwrap().epochs;
    assert!(known.contains(&under_way.epoch) && !known.contains(&old.next_range().epoch));

    let (copy, file) = (new.first_copy(), new.first_file().id);
    new.report(ArchiveReport::Damaged(copy.clone()));
    assert_eq!(new.state.file_loss(file), Some(Loss::Destroyed));
    new.report(ArchiveReport::Whole(copy));
    assert_eq!(new.state.file_loss(file), None);
}

#[test]
fn blocks_count_as_missing_until_their_upload_is_recorded() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    ledger.record();
    ledger.report(ArchiveReport::Damaged(ledger.first_copy()));
    ledger.upload(ledger.first_file().id);
    assert_eq!((ledger.state.unarchived_blocks(), ledger.state.urgency()), (64, ledger::Urgency::Medium));
    ledger.record();
    assert_eq!(ledger.state.unarchived_blocks(), 0);
}
