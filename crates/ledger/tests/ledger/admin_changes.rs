//! Admins' changes that come late, or at once.

use crate::fixture::{Fixture, assert_invalid};
use corvid::{Address, B256};
use ledger::{AdminChange, Command, Outcome, Ownership, Refusal, Role, Subject, User};
use proptest::prelude::*;

fn checked(ledger: &Fixture, subjects: Vec<Subject>, command: Command) -> Command {
    Command::Admin(AdminChange { admin: "root".into(), checked_at: ledger.state.revision, subjects, command }.into())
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
    let user = User { name: name.into(), role: Role::Admin, funds: None, token_hash: B256::ZERO };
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
