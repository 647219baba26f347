//! What a change of a user or of sign-in gives and takes away, before and after it is recorded.

use crate::fixture::{Fixture, assert_invalid};
use ledger::{
    AdminChange, Basis, ChangeId, Command, Outcome, Refusal, Rights, Role, SessionChange, SignIn, Subject, User,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::collections::BTreeSet;

/// Each letter is a fund. `None` stands for all.
fn funds(letters: Option<&str>) -> Option<BTreeSet<String>> {
    letters.map(|letters| letters.chars().map(String::from).collect())
}

fn user(name: &str, token: &str, role: Role, letters: Option<&str>) -> User {
    User { name: name.into(), role, funds: funds(letters), token_hash: User::hash_token(token) }
}

fn ann(token: &str, letters: &str) -> Command {
    Command::PutUser(user("ann", token, Role::Analyst, Some(letters)))
}

/// Each letter is a group of analysts.
fn settings(revocation_seconds: u32, groups: &str) -> SignIn {
    let groups = groups.chars().map(|name| (name.into(), Rights { role: Role::Analyst, funds: None })).collect();
    SignIn { revocation_seconds, groups, ..SignIn::default() }
}

fn configure(settings: SignIn) -> Command {
    Command::Sessions(SessionChange::Configure(Some(settings.into())))
}

impl Fixture {
    fn with_root() -> Self {
        let mut ledger = Self::recording();
        ledger.run(Command::PutUser(user("root", "root's", Role::Admin, None))).unwrap();
        ledger.record();
        ledger
    }

    fn by_root(&mut self, command: Command) -> Result<Outcome, Refusal> {
        let subject = match &command {
            Command::PutUser(User { name, .. }) | Command::RemoveUser(name) => Subject::user(name),
            _ => Subject::SignIn,
        };
        let checked_at = self.state.revision;
        let id = Some(ChangeId(checked_at.next().0.into()));
        let basis = Basis { id, token_hash: Some(User::hash_token("root's")), ..Basis::default() };
        let change = AdminChange { admin: "root".into(), checked_at, subjects: vec![subject], command, basis };
        self.run(Command::Admin(change.into()))
    }

    fn funds_of(&self, token: &str) -> Option<String> {
        Some(self.state.access.authenticate(token)?.funds.iter().flatten().cloned().collect())
    }
}

#[test]
fn a_user_is_neither_listed_nor_let_in_until_the_addition_is_recorded() {
    let mut ledger = Fixture::with_root();
    ledger.by_root(ann("first", "a")).unwrap();
    assert_eq!((ledger.state.access.users.len(), ledger.funds_of("first")), (1, None));
    assert_eq!(ledger.by_root(ann("rival", "a")), Err(Refusal::Overtaken(Subject::user("ann"))));
    assert_invalid(ledger.by_root(Command::PutUser(user("bob", "first", Role::Admin, None))), "one user's alone");
    ledger.record();
    assert_eq!(ledger.funds_of("first").as_deref(), Some("a"));
}

#[test]
fn a_change_of_a_user_takes_away_at_once_and_gives_once_it_is_recorded() {
    for (token, of_old, of_new) in [("first", Some("b"), Some("b")), ("second", None, None)] {
        let mut ledger = Fixture::with_root();
        ledger.by_root(ann("first", "ab")).unwrap();
        ledger.record();
        ledger.by_root(ann(token, "bc")).unwrap();
        assert_eq!((ledger.funds_of("first").as_deref(), ledger.funds_of(token).as_deref()), (of_old, of_new));
        ledger.record();
        assert_eq!(ledger.funds_of(token).as_deref(), Some("bc"));
    }
}

#[test]
fn a_change_of_sign_in_takes_away_at_once_and_gives_once_it_is_recorded() {
    let mut ledger = Fixture::with_root();
    let other_provider = SignIn { issuer: "other".into(), ..settings(90, "bc") };
    for (next, meanwhile) in
        [(settings(60, "ab"), None), (settings(90, "bc"), Some(settings(60, "b"))), (other_provider, None)]
    {
        ledger.by_root(configure(next.clone())).unwrap();
        assert_eq!(ledger.state.access.sign_in.as_deref(), meanwhile.as_ref());
        ledger.record();
        assert_eq!(ledger.state.access.sign_in.as_deref(), Some(&next));
    }
}

#[test]
fn a_revocation_passes_a_change_that_waits_and_is_not_undone_by_it() {
    for (revocation, left) in [(Command::RemoveUser("ann".into()), None), (ann("first", "b"), Some("b"))] {
        let mut ledger = Fixture::with_root();
        ledger.by_root(ann("first", "ab")).unwrap();
        ledger.record();
        ledger.by_root(ann("first", "abc")).unwrap();
        let between = ledger.cut();
        ledger.by_root(revocation).unwrap();
        assert_eq!(ledger.funds_of("first").as_deref(), left);
        ledger.recorded(between);
        assert_eq!(ledger.funds_of("first").as_deref(), left);
        ledger.record();
        assert_eq!(ledger.funds_of("first").as_deref(), left);
    }
}

#[test]
fn a_change_is_not_acknowledged_if_a_revocation_that_could_not_see_it_replaces_it() {
    let sign_in = |groups| configure(settings(60, groups));
    let with_scope = configure(SignIn { scopes: vec!["groups".into()], ..settings(60, "ab") });
    for (before, first, second, stands) in [
        (sign_in("ab"), sign_in("bc"), sign_in(""), false),
        (sign_in("ab"), with_scope, sign_in("a"), false),
        (ann("first", "ab"), ann("first", "abc"), ann("first", "b"), false),
        // All that these do was in force for the second to see.
        (sign_in("ab"), sign_in("b"), sign_in(""), true),
        (ann("first", "ab"), ann("first", "b"), ann("first", ""), true),
        (ann("first", "ab"), ann("first", "bc"), ann("first", "bc"), true),
        // Or two who each ask for a new token, and ask again if refused, could refuse each other for ever.
        (ann("first", "ab"), ann("second", "ab"), ann("third", "ab"), true),
    ] {
        let mut ledger = Fixture::with_root();
        ledger.by_root(before).unwrap();
        ledger.record();
        let ids = [first.clone(), second].map(|command| {
            ledger.by_root(command).unwrap();
            u128::from(ledger.state.revision.0)
        });
        ledger.record();
        let outcomes = ids.map(|id| {
            let receipt = ledger.state.receipt(ChangeId(id));
            (ledger.state.recorded_result(id).unwrap().err(), receipt.is_some_and(|it| ledger.state.is_recorded(it)))
        });
        assert_eq!(outcomes, [((!stands).then_some(Refusal::Replaced), stands), (None, true)], "{first:?}");
    }
}

#[test]
fn an_admin_whose_addition_waits_does_not_stand_in_for_the_last_one() {
    let mut ledger = Fixture::with_root();
    ledger.by_root(Command::PutUser(user("heir", "heir's", Role::Admin, None))).unwrap();
    for end in [Command::RemoveUser("root".into()), Command::PutUser(user("root", "root's", Role::Analyst, None))] {
        assert_invalid(ledger.by_root(end), "must keep an admin");
    }
    ledger.record();
    assert!(ledger.state.access.users.values().all(|user| user.role == Role::Admin));
}

#[derive(Clone, Debug)]
enum Step {
    /// `None` removes her.
    SetAnn(Option<User>),
    Cut,
    Recorded,
}

fn step() -> impl Strategy<Value = Step> {
    use prop::sample::select;
    let rights = [None, Some("a"), Some("b"), Some("ab")].map(|it| (Role::Analyst, it));
    let rights = select([&rights[..], &[(Role::Admin, None)]].concat());
    let ann = (select(&["first", "second"][..]), rights).prop_map(|(token, (role, it))| user("ann", token, role, it));
    prop_oneof![3 => prop::option::weighted(0.8, ann).prop_map(Step::SetAnn), 1 => Just(Step::Cut), 1 => Just(Step::Recorded)]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_user_has_just_the_rights_that_the_recorded_change_and_all_later_ones_agree_on(
        steps in prop::collection::vec(step(), 0..40)
    ) {
        // The last change that is recorded, and those after it.
        let (mut ledger, mut changes) = (Fixture::with_root(), vec![(0, None::<User>)]);
        for step in steps {
            let cut = ledger.state.record.cuts().next();
            match (step, cut) {
                (Step::SetAnn(next), _) => {
                    let command = next.clone().map_or(Command::RemoveUser("ann".into()), Command::PutUser);
                    let had = ledger.state.access.users.get("ann").cloned();
                    let revokes = had.is_some_and(|had| next.as_ref().is_none_or(|next| !next.covers(&had)));
                    match ledger.by_root(command) {
                        Ok(_) => changes.push((ledger.state.revision.0, next)),
                        Err(refusal) => prop_assert!(!revokes, "{refusal}"),
                    }
                }
                (Step::Cut, None) => _ = ledger.cut(),
                (Step::Recorded, Some(cut)) => {
                    ledger.recorded(cut);
                    changes.drain(..changes.partition_point(|(at, _)| *at <= cut.revision.0) - 1);
                }
                _ => {}
            }
            for token in ["first", "second"] {
                let asked = [(Role::Analyst, Some("")), (Role::Analyst, Some("a")), (Role::Analyst, None), (Role::Admin, None)];
                for wanted in asked.map(|(role, letters)| user("ann", token, role, letters)) {
                    let is_agreed = changes.iter().all(|(_, it)| it.as_ref().is_some_and(|it| it.covers(&wanted)));
                    prop_assert_eq!(ledger.state.access.lists(&wanted), is_agreed, "{:?}", wanted);
                }
            }
        }
    }
}
