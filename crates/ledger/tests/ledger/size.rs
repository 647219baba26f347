//! What admins may put in the ledger.

use crate::fixture::{Fixture, chain};
use corvid::{Address, B256};
use ledger::{
    Abi, AdminChange, Command, Genesis, MAX_FUNDS, Outcome, Ownership, Refusal, Rights, Role, SessionChange, SignIn,
    Subject, Token, User,
};
use std::collections::BTreeMap;
use std::ops::Range;

const MIB: usize = 1 << 20;

impl Fixture {
    fn change(&mut self, subject: Subject, command: Command) -> Result<Outcome, Refusal> {
        let (parts, command) = command.in_parts();
        parts.for_each(|part| _ = self.run(part));
        let (checked_at, subjects, basis) = (self.state.revision, vec![subject], Default::default());
        self.run(Command::Admin(AdminChange { admin: "root".into(), checked_at, subjects, command, basis }.into()))
    }

    fn import_funds(&mut self, numbers: Range<usize>, wallets: Range<usize>) -> Result<Outcome, Refusal> {
        self.change(Subject::Fund(numbers.start.to_string()), Command::ImportFunds(funds(numbers, wallets)))
    }
}

fn address(nth: usize) -> Address {
    Address::left_padding_from(&nth.to_be_bytes())
}

fn funds(numbers: Range<usize>, wallets: Range<usize>) -> BTreeMap<String, Vec<Ownership>> {
    let rows = Vec::from_iter(wallets.map(|nth| Ownership { wallet: address(nth), from_block: 0, to_block: None }));
    numbers.map(|nth| (nth.to_string(), rows.clone())).collect()
}

fn user(name: &str, role: Role, fund_bytes: usize) -> User {
    let funds = (role == Role::Analyst).then(|| ["f".repeat(fund_bytes)].into());
    User { name: name.into(), role, funds, token_hash: User::hash_token(name) }
}

#[track_caller]
fn assert_full(result: Result<Outcome, Refusal>, words: &str) {
    assert!(matches!(&result, Err(Refusal::Full(limit)) if limit.contains(words)), "{result:?}");
}

#[test]
fn funds_that_wait_for_the_record_count_against_the_limit_and_a_removal_makes_room() {
    let mut ledger = Fixture::recording();
    ledger.import_funds(2..MAX_FUNDS + 1, 0..1).unwrap();
    ledger.import_funds(1..2, 0..1).unwrap();
    assert_full(ledger.import_funds(0..1, 0..1), "250000 funds, and this change would make 250001");
    ledger.record();
    assert_full(ledger.import_funds(0..1, 0..1), "250000 funds");
    ledger.change(Subject::Fund("1".into()), Command::RemoveFund("1".into())).unwrap();
    ledger.record();
    ledger.import_funds(0..1, 0..1).unwrap();
    assert_full(ledger.import_funds(1..2, 0..1), "250000 funds");
}

#[test]
fn a_ledger_that_is_over_its_limits_takes_changes_that_do_not_add_to_that() {
    let mut genesis = Genesis { chain: chain(), ..Genesis::default() };
    genesis.funds.import(funds(0..MAX_FUNDS + 9, 0..2));
    for user in [user("root", Role::Admin, 0), user("ann", Role::Analyst, 257 * MIB), user("bob", Role::Analyst, 9)] {
        genesis.access.users.insert(user.name.clone(), user);
    }
    assert_full(genesis.check_size().map(|()| Outcome::Done), "250000 funds");
    let mut ledger = Fixture::founded(genesis);
    assert_full(ledger.import_funds(MAX_FUNDS + 9..MAX_FUNDS + 10, 0..1), "funds");
    for wallets in [0..2, 0..1, 0..3] {
        ledger.import_funds(0..2, wallets).unwrap();
    }
    ledger.change(Subject::Fund("1".into()), Command::RemoveFund("1".into())).unwrap();
    let mut limit_bob =
        |bytes| ledger.change(Subject::user("bob"), Command::PutUser(user("bob", Role::Analyst, bytes)));
    assert_full(limit_bob(10), "256 MiB of users");
    assert!(limit_bob(9).and(limit_bob(8)).is_ok());
    ledger.change(Subject::user("ann"), Command::RemoveUser("ann".into())).unwrap();
}

#[test]
fn changes_that_each_fit_are_refused_once_they_add_up() {
    type Nth = fn(usize) -> (Subject, Command);
    let abi: Nth =
        |nth| (Subject::Abis, Command::AddAbi(Abi { name: "a".into(), json: " ".repeat(4 * MIB + nth).into() }));
    let renaming: Nth = |nth| {
        let token = Token { symbol: "s".repeat(32 * MIB + nth), decimals: 0, rule: Default::default() };
        (Subject::Tokens, Command::ImportTokens(vec![(address(0), token)]))
    };
    let analyst: Nth =
        |nth| (Subject::user(&nth.to_string()), Command::PutUser(user(&nth.to_string(), Role::Analyst, 32 * MIB)));
    let groups: Nth = |nth| {
        let groups = (0..10_000 * (nth + 1)).map(|it| (it.to_string(), Rights { role: Role::Analyst, funds: None }));
        let sign_in = SignIn { groups: groups.collect(), ..SignIn::default() };
        (Subject::SignIn, Command::Sessions(SessionChange::Configure(Some(sign_in.into()))))
    };
    let key: Nth =
        |_| (Subject::SigningKey, Command::RotateSigningKey { secret: Default::default(), public: B256::ZERO });
    for (change, fitting, limit) in [
        (abi, 15, "64 MiB of ABIs"),
        (renaming, 15, "512 MiB of tokens"),
        (analyst, 7, "256 MiB of users"),
        (groups, 5, "50000 groups"),
        (key, 10_000, "10000 signing keys"),
    ] {
        let mut ledger = Fixture::new();
        ledger.run(Command::PutUser(user("root", Role::Admin, 0))).unwrap();
        let mut results = (0..).map(change).map(|(subject, command)| ledger.change(subject, command));
        assert!(results.by_ref().take(fitting).all(|it| it.is_ok()), "{limit}");
        assert_full(results.next().unwrap(), limit);
    }
}

#[test]
fn the_names_of_what_never_existed_are_bounded_and_what_exists_can_still_be_removed() {
    let mut ledger = Fixture::new();
    for name in ["root", "ann"] {
        ledger.run(Command::PutUser(user(name, Role::Admin, 0))).unwrap();
    }
    let remove =
        |ledger: &mut Fixture, name: &str| ledger.change(Subject::user(name), Command::RemoveUser(name.into()));
    assert_full(remove(&mut ledger, &"n".repeat(257)), "256 bytes in a name");
    let (checked_at, subjects) =
        (ledger.state.revision, (0..500_000).map(|it| Subject::User(it.to_string())).collect());
    let past =
        AdminChange { admin: "root".into(), checked_at, subjects, command: Command::Noop, basis: <_>::default() };
    ledger.run(Command::Admin(past.into())).unwrap();
    assert_full(remove(&mut ledger, "nobody"), "500000 names");
    remove(&mut ledger, "ann").unwrap();
}
