//! The archive's copies of files: what waits for them, what they count for, and what a restored cluster inherits.

use crate::accounts::{add_run, covers, run_of};
use crate::fixture::{Fixture, NODES, assert_invalid, node, span};
use ledger::{
    ArchiveCopy, ArchiveReport, Command, CopyName, File, FileCopy, FileId, Genesis, Loss, Outcome, Refusal, Task, Work,
};
use ledger::{accounts::Family, keeping::Kind, runs::RunTask};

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

    pub fn upload(&mut self, file: FileId) {
        let holder = self.acquire(Task::Copy);
        let copy = ArchiveCopy { pack: holder.name(), offset: 0, in_bucket: false, is_damaged: false };
        self.commit(&holder, Work::Upload(vec![(file, copy)])).unwrap();
    }

    fn report(&mut self, report: ArchiveReport) {
        self.run(Command::ReportArchive(report)).unwrap();
    }

    pub fn successor(&self, edit: impl FnOnce(&mut Genesis)) -> Self {
        let mut genesis = self.state.genesis().unwrap();
        edit(&mut genesis);
        let mut new = Fixture { state: self.state.successor(7, 9, genesis).unwrap(), ..self.clone() };
        new.begin();
        NODES.iter().for_each(|name| _ = new.run(Command::Register(node(name))).unwrap());
        new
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
    let mut new = old.successor(|_| {});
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

#[test]
fn blocks_that_the_archive_lacked_count_as_missing_until_their_replacement_is_recorded() {
    for was_uploaded in [false, true] {
        let mut ledger = Fixture::recording();
        ledger.store_next();
        ledger.record();
        ledger.report(ArchiveReport::Damaged(ledger.first_copy()));
        if was_uploaded {
            ledger.upload(ledger.first_file().id);
        }
        let holder = ledger.acquire(Task::Rewrite(span(0, 64)));
        ledger.commit(&holder, Work::Rewrite(vec![holder.segment(&ledger.branch, span(0, 64))])).unwrap();
        assert_eq!(ledger.state.lack(Kind::Blocks).unarchived, 64);
        ledger.record();
        assert_eq!(ledger.state.lack(Kind::Blocks).unarchived, 0);
    }
}

#[test]
fn the_query_log_is_back_only_once_the_record_says_so() {
    for damage in [Command::Record(ledger::RecordStep::Mend), Command::ReportArchive(ArchiveReport::QueryLogDamaged)] {
        let mut ledger = Fixture::recording();
        ledger.run(damage).unwrap();
        ledger.record();
        ledger.report(ArchiveReport::QueryLogPutBack(ledger.state.revision));
        assert_eq!(ledger.state.lack(Kind::QueryLog).unarchived, 1);
        ledger.record();
        assert_eq!(ledger.state.lack(Kind::QueryLog).unarchived, 0);
    }
}

#[test]
fn w_stays_while_the_archive_lacks_an_earlier_file_that_a_store_could_give_it() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    ledger.record();
    ledger.store_next();
    let stays = |ledger: &Fixture| {
        let mut ledger = ledger.clone();
        ledger.record();
        ledger.watermark_end() == 64 && ledger.state.awaited().unwrap().cause.starts_with("the archive")
    };
    ledger.run(Command::Record(ledger::RecordStep::Mend)).unwrap();
    assert!(stays(&ledger));
    ledger.report(ArchiveReport::Damaged(ledger.first_copy()));
    ledger.report(ArchiveReport::Listed(ledger.state.revision));
    assert!(stays(&ledger));

    let File { id, copies, .. } = ledger.first_file().clone();
    for FileCopy { node, incarnation, name } in copies.clone() {
        ledger.run(Command::Lose { node, incarnation, copies: vec![(id, name)] }).unwrap();
    }
    assert!(!stays(&ledger), "it is a gap now");
    let FileCopy { node, incarnation, name } = copies[0].clone();
    ledger.run(Command::Regain { node, incarnation, copies: vec![(id, name)] }).unwrap();
    assert!(stays(&ledger));
    ledger.upload(id);
    assert!(!stays(&ledger));
}

#[test]
fn a_successor_takes_what_the_archive_lacked_for_work_and_not_for_a_loss() {
    let mut old = Fixture::recording();
    old.store_next();
    old.store_next_as(|file| file.archived = None).unwrap();
    old.store_next();
    let undecoded = Family::Undecoded(Default::default());
    [span(0, 64), span(64, 192)].into_iter().for_each(|it| _ = add_run(&mut old, undecoded, &[it]).unwrap());
    let holder = old.acquire(Task::Accounts(Family::Balances, RunTask::Build));
    let work = Work::Accounts(run_of(holder.name(), &[span(0, 64)]).into());
    let files = old.files_of(&work).into_iter().map(|file| File { archived: None, ..file }).collect();
    old.run(Command::Commit { epoch: holder.epoch, files, work }).unwrap();
    old.record();

    let new = old.successor(|_| {});
    assert!(new.state.inventory().lost.is_empty());
    assert_eq!((new.watermark_end(), new.pending()), (64, vec![(span(64, 128), false)]));
    assert_eq!(new.state.log.segments.len(), 2);
    assert_eq!((covers(&new, Family::Balances), covers(&new, undecoded)), (vec![], vec![vec![span(0, 64)]]));
}

#[test]
fn a_successor_keeps_the_blocks_below_a_dispute_and_goes_on_from_there_once_that_is_resolved() {
    let mut old = Fixture::recording();
    (0..3).for_each(|_| old.store_next());
    old.record();
    let rival = old.branch.fork_at(170);
    old.settle(rival.checkpoint(192)).unwrap();

    let disputed = old.successor(|_| {}).state;
    assert_eq!((disputed.log.certified_end(), disputed.is_frozen(), disputed.is_restoring()), (128, true, false));

    let mut resolved = Fixture { branch: rival, ..old.successor(|genesis| genesis.conflict = None) };
    assert_eq!((resolved.watermark_end(), resolved.state.is_restoring()), (128, false));
    resolved.settle_with_cuts(&[320]);
    resolved.store_next();
    resolved.record();
    assert_eq!(resolved.state.log.watermark.unwrap().tree, resolved.branch.tree(320));
}

#[test]
fn successors_wait_for_the_w_that_their_predecessor_waited_for() {
    let mut old = Fixture::recording();
    old.run(Command::AwaitSettledTip(true)).unwrap();
    assert!(old.successor(|_| {}).successor(|_| {}).state.is_restoring());
    assert!(!old.successor(|genesis| genesis.awaits_settled_tip = false).state.is_restoring());
}

#[test]
fn the_listing_of_a_ledger_has_its_periods_sign_in_removed_nodes_and_dispute() {
    let mut ledger = Fixture::recording();
    let terms = ledger::PeriodTerms {
        after: None,
        at: "63".into(),
        from_block: 0,
        block: 63,
        block_hash: Default::default(),
        time: Default::default(),
        funds_version: Default::default(),
        tokens_version: Default::default(),
        decoder_version: Default::default(),
    };
    let (name, closed_by, closed_at) = ("FY2025".parse().unwrap(), "ada".into(), Default::default());
    let period = ledger::Period { name, terms, log_size: 64, closed_by, closed_at, pins: None };
    let groups = [("audit".into(), ledger::Rights { role: ledger::Role::Analyst, funds: None })].into();
    let sign_in = ledger::SignIn { groups, ..Default::default() };
    ledger.run(Command::ClosePeriod(period.into())).unwrap();
    ledger.run(Command::Sessions(ledger::SessionChange::Configure(Some(sign_in.into())))).unwrap();
    ledger.run(Command::RemoveNode { node: NODES[0].into(), force: true }).unwrap();
    ledger.settle(ledger.branch.fork_at(170).checkpoint(192)).unwrap();
    ledger.record();
    let listing = ledger.state.listing().join("\n");
    for fact in
        ["period \"FY2025\": at 63", "sign-in: ", "group \"audit\": Analyst", ": removed", "dispute: from block 128"]
    {
        assert!(listing.contains(fact), "{fact} is not in {listing}");
    }
}

fn disputed_within_a_segment() -> Fixture {
    let mut old = Fixture::with_ranges(&[64, 192]);
    old.begin();
    (0..2).for_each(|_| old.store_next());
    old.record();
    old.settle(old.branch.fork_at(170).checkpoint(192)).unwrap();
    old
}

#[test]
fn after_a_resolved_dispute_no_w_is_shown_below_the_blocks_that_stayed_certified() {
    let new = disputed_within_a_segment().successor(|genesis| genesis.conflict = None);
    assert_eq!((new.watermark_end(), new.state.restoring_to()), (64, Some(127)));
    assert_eq!(new.successor(|_| {}).state.restoring_to(), Some(127));
}

#[test]
fn a_successor_with_a_new_chain_key_does_not_wait_for_blocks_that_only_the_old_key_signed() {
    let mut old = Fixture::recording();
    old.store_next();
    old.record();
    let new = old.successor(|genesis| (genesis.chain.key, genesis.issued) = ([9; 32].into(), None));
    assert!(old.watermark_end() > 0 && !new.state.is_restoring());
}

#[test]
fn w_gets_back_to_the_undisputed_blocks_although_a_resolved_dispute_returns() {
    let old = disputed_within_a_segment();
    let mut new = old.successor(|genesis| genesis.conflict = None);
    new.settle_with_cuts(&[128, 320]);
    new.settle(old.branch.checkpoint(192)).unwrap();
    new.settle(old.branch.fork_at(170).checkpoint(192)).unwrap();
    assert_eq!((new.state.log.undisputed_end(), new.state.restoring_to()), (128, Some(127)));
    assert_eq!(new.successor(|genesis| genesis.conflict = None).state.restoring_to(), Some(127));
    new.store_next();
    new.record();
    assert_eq!((new.watermark_end(), new.state.is_frozen(), new.state.is_restoring()), (128, true, false));
}

#[test]
fn the_segment_that_a_resolved_dispute_begins_in_is_kept_until_its_undisputed_blocks_are_stored_again() {
    let old = disputed_within_a_segment();
    let has_it = |new: &Fixture| new.state.is_archived(&old.state.log.segments[&64]);
    let first = old.successor(|it| (it.conflict, it.issued) = (None, Some(old.branch.checkpoint(128))));
    assert!(!has_it(&first.successor(|it| (it.chain.key, it.issued) = ([9; 32].into(), None))));
    for mut new in [first.successor(|_| {}), first] {
        assert!(has_it(&new) && new.state.is_restoring());
        assert!(new.state.log.fresh_ranges().eq([corvid::Span::new(64, 128)]));
        new.store_next();
        assert!(has_it(&new), "the record has no W above it yet");
        new.record();
        assert_eq!((new.watermark_end(), new.state.is_restoring(), has_it(&new)), (128, false, false));
    }
}
