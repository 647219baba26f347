//! Admins' changes that come late, or at once.

mod model;

use crate::fixture::{Fixture, assert_invalid};
use corvid::{Address, B256};
use ledger::{
    AdminChange, Basis, ChangeId, Command, Outcome, Ownership, Period, PeriodTerms, Refusal, Role, State, Subject,
    User, Version,
};
use proptest::prelude::*;

fn checked(ledger: &Fixture, subjects: Vec<Subject>, command: Command) -> Command {
    let (checked_at, basis) = (ledger.state.revision, Basis::default());
    Command::Admin(AdminChange { admin: "root".into(), checked_at, subjects, command, basis }.into())
}

fn resting_on(basis: Basis, command: Command) -> Command {
    let Command::Admin(change) = command else { panic!("{command:?} is no admin's") };
    Command::Admin(AdminChange { basis, ..*change }.into())
}

/// Just enough rows to be sent in parts.
fn many_rows() -> Vec<Ownership> {
    let wallets = (0..=1u32 << 15).map(|nth| Address::left_padding_from(&nth.to_be_bytes()));
    wallets.map(|wallet| Ownership { wallet, from_block: 0, to_block: None }).collect()
}

/// A period with the newest versions of `view`, and those versions.
fn period(name: &str, view: &State) -> (Period, Vec<Version>) {
    let (funds_version, tokens_version, decoder_version) =
        (view.funds.version, view.tokens.version, view.decoders.newest());
    let (after, at, from_block, block, block_hash, time) = Default::default();
    let terms =
        PeriodTerms { after, at, from_block, block, block_hash, time, funds_version, tokens_version, decoder_version };
    let period = Period {
        name: name.parse().unwrap(),
        terms,
        log_size: 0,
        closed_by: "root".into(),
        closed_at: time,
        pins: None,
    };
    (period, vec![Version::Funds(funds_version), Version::Tokens(tokens_version), Version::Decoder(decoder_version)])
}

fn close(ledger: &Fixture, name: &str) -> Command {
    let (period, newest) = period(name, &ledger.state);
    let change = checked(ledger, vec![Subject::period(period.name)], Command::ClosePeriod(period.into()));
    resting_on(Basis { id: Some(ChangeId(ledger.state.revision.0.into())), newest, ..Basis::default() }, change)
}

fn import(ledger: &Fixture, funds: &[u8], wallet: u8) -> Command {
    let owns = Ownership { wallet: Address::repeat_byte(wallet), from_block: 0, to_block: None };
    let subjects = funds.iter().map(|fund| Subject::Fund(fund.to_string())).collect();
    checked(ledger, subjects, Command::ImportFunds(funds.iter().map(|fund| (fund.to_string(), vec![owns])).collect()))
}

fn wallet_of(ledger: &Fixture, fund: u8) -> Option<u8> {
    let funds = &ledger.state.funds;
    funds.get(&fund.to_string(), funds.version).map(|(_, wallets)| wallets[0].wallet[0])
}

fn put_admin(ledger: &Fixture, name: &str) -> Command {
    let user = User { name: name.into(), role: Role::Admin, funds: None, token_hash: User::hash_token(name) };
    checked(ledger, vec![Subject::User(name.into())], Command::PutUser(user))
}

fn remove_user(ledger: &Fixture, name: &str) -> Command {
    checked(ledger, vec![Subject::User(name.into())], Command::RemoveUser(name.into()))
}

fn overtaken(subject: Subject) -> Result<Outcome, Refusal> {
    Err(Refusal::Overtaken(subject))
}

#[test]
fn an_import_that_changed_nothing_shuts_out_an_older_one() {
    let mut ledger = Fixture::new();
    let version = ledger.run(import(&ledger, &[1], 1));
    let late = import(&ledger, &[1, 2], 9);
    assert_eq!(ledger.run(import(&ledger, &[1], 1)), version);
    assert_eq!(ledger.run(late), overtaken(Subject::Fund("1".into())));
    assert_eq!([1, 2].map(|fund| wallet_of(&ledger, fund)), [Some(1), None]);
}

#[test]
fn a_repeat_succeeds_while_its_change_stands_and_not_over_a_correction() {
    let mut ledger = Fixture::new();
    let attempt = import(&ledger, &[1], 1);
    let version = ledger.run(attempt.clone());
    assert_eq!(ledger.run(attempt.clone()), version);
    ledger.run(import(&ledger, &[1], 2)).unwrap();
    assert_eq!(ledger.run(attempt), overtaken(Subject::Fund("1".into())));
    assert_eq!(wallet_of(&ledger, 1), Some(2));
}

#[test]
fn a_refused_removal_shuts_out_the_late_change_that_would_add_the_user() {
    let mut ledger = Fixture::new();
    let late = put_admin(&ledger, "kim");
    assert_invalid(ledger.run(remove_user(&ledger, "kim")), "no user named kim");
    assert_eq!(ledger.run(late), overtaken(Subject::User("kim".into())));
}

#[test]
fn a_change_does_not_outlive_its_admin() {
    let mut ledger = Fixture::new();
    for name in ["root", "kim"] {
        ledger.run(put_admin(&ledger, name)).unwrap();
    }
    let late = import(&ledger, &[1], 1);
    ledger.run(remove_user(&ledger, "root")).unwrap();
    assert_eq!(ledger.run(late), overtaken(Subject::User("root".into())));
}

#[test]
fn no_import_passes_one_that_waits_because_an_earlier_one_was_sent_twice() {
    let mut ledger = Fixture::recording();
    let twice = import(&ledger, &[1], 1);
    ledger.run(twice.clone()).unwrap();
    let cut = ledger.cut();
    ledger.run(twice).unwrap();
    ledger.recorded(cut);

    let cut = ledger.cut();
    let second = ledger.run(import(&ledger, &[1], 2));
    ledger.recorded(cut);
    let third = ledger.run(import(&ledger, &[1], 3));
    assert!(second.is_ok() != third.is_ok(), "neither could see the other: {second:?}, {third:?}");
}

#[test]
fn a_repeat_succeeds_while_an_import_of_another_fund_waits() {
    let mut ledger = Fixture::recording();
    let attempt = import(&ledger, &[1], 1);
    ledger.run(attempt.clone()).unwrap();
    ledger.record();
    ledger.run(import(&ledger, &[2], 2)).unwrap();
    ledger.run(attempt).unwrap();
    ledger.record();
    assert_eq!([1, 2].map(|fund| wallet_of(&ledger, fund)), [Some(1), Some(2)]);
}

#[test]
fn a_period_is_not_closed_without_an_import_that_was_committed_before_it() {
    let mut ledger = Fixture::recording();
    ledger.run(import(&ledger, &[1], 1)).unwrap();
    let early = close(&ledger, "FY");
    assert_eq!(ledger.run(early.clone()), overtaken(Subject::Funds));
    ledger.record();
    assert_eq!(ledger.run(early), overtaken(Subject::Funds));

    let attempt = close(&ledger, "FY");
    ledger.run(attempt.clone()).unwrap();
    ledger.run(import(&ledger, &[1], 2)).unwrap();
    ledger.run(attempt).unwrap();
    ledger.record();
    assert_eq!(Vec::from_iter(ledger.state.periods.iter().map(|it| it.terms.funds_version.0)), [1]);
    assert_invalid(ledger.run(close(&ledger, "fy")), "already closed");
}

#[test]
fn a_large_import_that_is_committed_is_made_however_long_it_waits() {
    let mut ledger = Fixture::recording();
    for fund in (0..10).map(|nth| nth.to_string()) {
        let (parts, last) = Command::ImportFunds([(fund.clone(), many_rows())].into()).in_parts();
        let last = checked(&ledger, vec![Subject::Fund(fund)], last);
        assert_eq!(ledger.run(last.clone()), Err(Refusal::Interrupted), "it has no parts yet");
        parts.chain([last]).for_each(|command| _ = ledger.run(command).unwrap());
    }
    ledger.state.revision.0 += 1_000_000;
    ledger.record();
    assert_eq!(ledger.state.funds.names(ledger.state.funds.version).count(), 10);
}

#[test]
fn a_change_has_a_receipt_that_keeps_any_other_attempt_from_making_it_again() {
    let (mut ledger, id) = (Fixture::recording(), ChangeId(7));
    let attempt = |ledger: &Fixture| resting_on(Basis { id: Some(id), ..Basis::default() }, import(ledger, &[1], 1));
    let is_recorded = |ledger: &Fixture| ledger.state.receipt(id).map(|receipt| ledger.state.is_recorded(receipt));
    assert_eq!(is_recorded(&ledger), None);
    let cut = ledger.cut();
    ledger.run(attempt(&ledger)).unwrap();
    ledger.recorded(cut);
    assert_eq!(is_recorded(&ledger), Some(false));
    ledger.record();
    assert_eq!(is_recorded(&ledger), Some(true));
    ledger.run(import(&ledger, &[1], 2)).unwrap();
    ledger.record();
    assert_eq!(ledger.run(attempt(&ledger)), overtaken(Subject::Fund("1".into())));
}

#[test]
fn an_id_serves_only_the_request_that_first_had_it() {
    let mut ledger = Fixture::new();
    let basis =
        |request| Basis { id: Some(ChangeId(7)), request: Some(B256::repeat_byte(request)), ..Basis::default() };
    for _attempt in 0..2 {
        ledger.run(resting_on(basis(1), import(&ledger, &[1], 1))).unwrap();
    }
    assert_invalid(ledger.run(resting_on(basis(2), import(&ledger, &[2], 1))), "another change has had this ID");
}

#[test]
fn two_users_who_are_added_at_once_do_not_get_one_token() {
    let mut ledger = Fixture::new();
    let [first, second] = ["kim", "lee"].map(|name| {
        let user = User { name: name.into(), role: Role::Admin, funds: None, token_hash: B256::ZERO };
        checked(&ledger, vec![Subject::user(name)], Command::PutUser(user))
    });
    ledger.run(first).unwrap();
    assert_invalid(ledger.run(second), "one user's alone");
}

proptest! {
    /// Each step checks a new import, or lets one of those that are on their way arrive.
    #[test]
    fn an_import_is_made_unless_another_had_one_of_its_funds_while_it_was_on_its_way(
        steps in prop::collection::vec(
            (prop::option::of(any::<prop::sample::Index>()), prop::sample::subsequence(vec![0, 1, 2, 3], 1..3)),
            0..60,
        )
    ) {
        let (mut ledger, mut on_their_way, mut wallets) = (Fixture::new(), Vec::new(), [None; 4]);
        for (wallet, (arrival, funds)) in (0..).zip(steps) {
            let Some(nth) = arrival.filter(|_| !on_their_way.is_empty()) else {
                on_their_way.push((import(&ledger, &funds, wallet), funds, wallet, wallets));
                continue;
            };
            let (command, funds, wallet, seen) = on_their_way.swap_remove(nth.index(on_their_way.len()));
            let is_alone = funds.iter().all(|&fund| wallets[usize::from(fund)] == seen[usize::from(fund)]);
            prop_assert_eq!(ledger.run(command).is_ok(), is_alone);
            funds.iter().filter(|_| is_alone).for_each(|&fund| wallets[usize::from(fund)] = Some(wallet));
            prop_assert_eq!([0, 1, 2, 3].map(|fund| wallet_of(&ledger, fund)), wallets);
        }
    }
}
