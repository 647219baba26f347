//! What a ledger shows before and after its requests are recorded.

use crate::fixture::{Fixture, assert_invalid, span};
use corvid::{Address, B256};
use ledger::{
    AdminChange, Command, FundsVersion, Mark, Outcome, Ownership, RecordStep, Refusal, Revision, Role, Subject, Task,
    Urgency, User, Work,
};

impl Fixture {
    /// With three pending ranges, and a record.
    pub fn recording() -> Self {
        let mut ledger = Self::with_ranges(&[64, 128, 192]);
        ledger.begin();
        ledger
    }

    pub fn begin(&mut self) {
        let (entry, generation) = (self.state.record.head.number + 1, self.state.record.generation.number + 1);
        let step = RecordStep::Begin { entry, generation, voters: Default::default(), above: Revision(0) };
        self.run(Command::Record(step)).unwrap();
    }

    pub fn cut(&mut self) -> Mark {
        self.run(Command::Record(RecordStep::Cut(Default::default()))).unwrap();
        self.state.record.cuts().next_back().unwrap()
    }

    pub fn recorded(&mut self, cut: Mark) {
        self.run(Command::Record(RecordStep::Recorded(cut))).unwrap();
    }

    pub fn record(&mut self) {
        let cut = self.cut();
        self.recorded(cut);
    }

    /// Returns the request's ID.
    fn import(&mut self, wallet: u8, checked_at: Revision) -> Result<u128, Refusal> {
        let owned = Ownership { wallet: Address::repeat_byte(wallet), from_block: 0, to_block: None };
        let (command, subjects) =
            (Command::ImportFunds([("oak".into(), vec![owned])].into()), vec![Subject::Fund("oak".into())]);
        self.run(Command::Admin(
            AdminChange { admin: "root".into(), checked_at, subjects, command, basis: Default::default() }.into(),
        ))?;
        Ok(self.state.revision.0.into())
    }
}

#[test]
fn w_moves_only_as_far_as_a_recorded_cut() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    assert_eq!((ledger.watermark_end(), ledger.state.urgency()), (0, Urgency::High));
    assert!(ledger.state.awaited().unwrap().cause.contains("waits to be recorded"));
    let cut = ledger.cut();
    ledger.store_next();
    assert_eq!(ledger.watermark_end(), 0);

    let merger = ledger.acquire(Task::Rewrite(span(0, 128)));
    let merged = Work::Rewrite(vec![merger.segment(&ledger.branch, span(0, 128))]);
    assert_invalid(ledger.commit(&merger, merged), "crosses W");

    ledger.recorded(cut);
    assert_eq!(ledger.watermark_end(), 64);
    ledger.record();
    assert_eq!((ledger.watermark_end(), ledger.state.urgency()), (128, Urgency::None));
}

#[test]
fn a_dispute_keeps_w_from_a_cut_that_came_before_it() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    let cut = ledger.cut();
    ledger.settle(ledger.branch.fork_at(10).checkpoint(64)).unwrap();
    assert!(ledger.state.log.conflict.is_some());
    ledger.recorded(cut);
    assert_eq!((ledger.watermark_end(), ledger.state.urgency()), (0, Urgency::High));
}

#[test]
fn a_version_appears_once_it_is_recorded_and_no_change_passes_that_could_not_see_it() {
    let mut ledger = Fixture::recording();
    let first = ledger.import(1, ledger.state.revision).unwrap();
    assert_eq!((ledger.state.funds.version, ledger.state.recorded_result(first)), (FundsVersion(0), None));
    let unseen = ledger.state.revision;
    assert!(matches!(ledger.import(2, unseen), Err(Refusal::Overtaken(_))));
    let repeat = ledger.import(1, Revision(0)).unwrap();

    ledger.record();
    for id in [first, repeat] {
        assert_eq!(ledger.state.recorded_result(id), Some(Ok(Outcome::Funds(FundsVersion(1)))));
    }
    assert!(matches!(ledger.import(2, unseen), Err(Refusal::Overtaken(_))));
    ledger.import(2, ledger.state.revision).unwrap();
    assert!(matches!(ledger.import(1, Revision(0)), Err(Refusal::Overtaken(_))), "it would undo the one that waits");
}

#[test]
fn a_revocation_bites_from_its_commit_and_is_acknowledged_once_it_is_recorded() {
    let mut ledger = Fixture::recording();
    for (name, token) in [("root", 1), ("leaver", 2)] {
        let user = User { name: name.into(), role: Role::Admin, funds: None, token_hash: B256::repeat_byte(token) };
        ledger.run(Command::PutUser(user)).unwrap();
    }
    ledger.record();
    ledger.run(Command::RemoveUser("leaver".into())).unwrap();
    let id = ledger.state.revision.0.into();
    assert!(!ledger.state.access.users.contains_key("leaver") && ledger.state.recorded_result(id).is_none());
    ledger.record();
    assert_eq!(ledger.state.recorded_result(id), Some(Ok(Outcome::Done)));
}

#[test]
fn a_generation_shows_all_that_the_record_has_and_reuses_no_name_of_a_lost_tail() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    ledger.import(1, ledger.state.revision).unwrap();
    let holder = ledger.next_range();
    let cut = ledger.cut();
    let mut from_record = ledger.clone();
    ledger.recorded(cut);
    let lost = ledger.next_range();

    from_record.begin();
    assert_eq!((from_record.watermark_end(), &from_record.state.funds), (64, &ledger.state.funds));
    assert!(from_record.state.revision > ledger.state.revision);
    assert!([holder, lost].iter().all(|holder| !from_record.state.leases.can_publish(holder.name())));
}

#[test]
fn no_file_is_let_go_that_the_recorded_state_lists() {
    let mut ledger = Fixture::recording();
    ledger.store_next();
    ledger.record();
    let rewriter = ledger.acquire(Task::Rewrite(span(0, 64)));
    ledger.commit(&rewriter, Work::Rewrite(vec![rewriter.segment(&ledger.branch, span(0, 64))])).unwrap();
    for is_recorded in [false, true] {
        ledger.run(Command::RaiseReaderFloor(ledger.state.revision)).unwrap();
        assert_eq!(ledger.state.files.reader_floor >= ledger.state.files.last_unlisted, is_recorded);
        ledger.record();
    }
}
