//! Tokens that expire.

use crate::fixture::Fixture;
use jiff::{SignedDuration, Timestamp};
use ledger::{AdminChange, Command, Refusal, Rights, Role, Session, SessionChange, ShortLived, SignIn, Subject, User};
use std::sync::Arc;

fn hours_from_now(hours: i64) -> Timestamp {
    Timestamp::now() + SignedDuration::from_hours(hours)
}

/// The provider's word holds for two hours.
fn settings() -> SignIn {
    let analyst = |fund: &str| (fund.into(), Rights { role: Role::Analyst, funds: Some([fund.into()].into()) });
    let groups = [analyst("north"), analyst("south"), ("it".into(), Rights { role: Role::Admin, funds: None })].into();
    SignIn { issuer: "one".into(), revocation_seconds: 7200, groups, ..SignIn::default() }
}

fn change(ledger: &mut Fixture, change: SessionChange) {
    ledger.run(Command::Sessions(change)).unwrap();
}

fn configure(sign_in: SignIn) -> SessionChange {
    SessionChange::Configure(Some(sign_in.into()))
}

fn of_ann(groups: &[&str], confirmed: i64, expires: i64) -> Arc<Session> {
    let (groups, [confirmed, expires]) =
        (groups.iter().map(ToString::to_string).collect(), [confirmed, expires].map(hours_from_now));
    Session { name: "ann".into(), subject: "7".into(), groups, confirmed, expires, refresh_token: None, claimed: None }
        .into()
}

fn open(token: &str, session: Arc<Session>) -> SessionChange {
    SessionChange::Open { token_hash: User::hash_token(token), session, identity: settings().identity() }
}

fn renew(session: Arc<Session>) -> SessionChange {
    SessionChange::Renew(vec![(User::hash_token("ann's"), Some(session))])
}

fn short_lived(token: &str, parent: &str, hours: i64) -> SessionChange {
    let made = ShortLived { parent: User::hash_token(parent), expires: hours_from_now(hours) };
    SessionChange::AddShortLived(User::hash_token(token), made)
}

fn signed_in(groups: &[&str]) -> Fixture {
    let mut ledger = Fixture::new();
    for step in [configure(settings()), open("ann's", of_ann(groups, 0, 8)), short_lived("short", "ann's", 1)] {
        change(&mut ledger, step);
    }
    ledger
}

fn holder(ledger: &Fixture, token: &str) -> Option<User> {
    ledger.state.access.authenticate(token).map(|user| user.into_owned())
}

#[test]
fn a_person_has_the_rights_of_all_their_groups_and_loses_one_at_once() {
    let mut ledger = signed_in(&["north", "south"]);
    let before = holder(&ledger, "short").unwrap();
    assert_eq!(["north", "south", "west"].map(|fund| before.may_see(fund)), [true, true, false]);
    let mut fewer = settings();
    fewer.groups.remove("south");
    change(&mut ledger, configure(fewer.clone()));
    assert!(!ledger.state.access.is_current(&before) && !holder(&ledger, "short").unwrap().may_see("south"));
    fewer.groups.remove("north");
    change(&mut ledger, configure(fewer));
    assert_eq!(holder(&ledger, "ann's"), None);
}

#[test]
fn access_lasts_only_while_the_providers_word_is_recent() {
    let mut ledger = signed_in(&["north"]);
    let users = ["ann's", "short"].map(|token| holder(&ledger, token).unwrap());
    for (confirmed, expires, holds) in [(-3, 8, false), (-1, 8, true), (3, 8, false), (0, -1, false)] {
        change(&mut ledger, renew(of_ann(&["north"], confirmed, expires)));
        let access = &ledger.state.access;
        for user in &users {
            let found = (access.holder(user.token_hash).is_some(), access.is_current(user), access.lists(user));
            assert_eq!(found, (holds, holds, true), "{confirmed} {expires}");
        }
    }
}

#[test]
fn a_short_lived_token_expires_and_can_neither_administer_nor_make_another() {
    let mut ledger = signed_in(&["it", "north"]);
    let rights = ["ann's", "short"].map(|token| holder(&ledger, token).map(|user| (user.role, user.funds)).unwrap());
    assert_eq!(rights, [(Role::Admin, None), (Role::Analyst, None)]);
    assert!(ledger.run(Command::Sessions(short_lived("next", "short", 2))).is_err());
    change(&mut ledger, short_lived("old", "ann's", -1));
    assert_eq!(holder(&ledger, "old"), None);
}

#[test]
fn a_late_renewal_brings_no_ended_session_back() {
    let namesake = User { name: "ann".into(), role: Role::Admin, funds: None, token_hash: Default::default() };
    let ends = [
        SessionChange::Close(User::hash_token("ann's")),
        SessionChange::SignOut("ann".into()),
        configure(SignIn { issuer: "another".into(), ..settings() }),
    ];
    for end in ends.map(Command::Sessions).into_iter().chain([Command::PutUser(namesake)]) {
        let mut ledger = signed_in(&["north"]);
        let may_return = matches!(end, Command::Sessions(SessionChange::Close(_) | SessionChange::SignOut(_)));
        ledger.run(end).unwrap();
        change(&mut ledger, renew(of_ann(&["north"], 0, 8)));
        assert_eq!(ledger.state.access.sessions, Default::default());
        assert_eq!(ledger.run(Command::Sessions(open("next", of_ann(&["north"], 0, 8)))).is_ok(), may_return);
    }
}

#[test]
fn one_node_at_a_time_has_a_sessions_refresh_token() {
    let (mut ledger, hash, first) = (signed_in(&["north"]), User::hash_token("ann's"), Timestamp::now());
    let claims = [0, 1, -1, 59, 61].map(|seconds| {
        let now = first + SignedDuration::from_secs(seconds);
        change(&mut ledger, SessionChange::Claim(vec![hash], now));
        ledger.state.access.sessions.people[&hash].claimed == Some(now)
    });
    assert_eq!(claims, [true, false, false, false, true]);
}

#[test]
fn a_persons_sessions_are_bounded_and_in_no_backup() {
    let mut ledger = signed_in(&["north"]);
    (9..50).for_each(|hours| change(&mut ledger, open(&hours.to_string(), of_ann(&["north"], 0, hours))));
    assert_eq!(["short", "17", "18", "49"].map(|token| holder(&ledger, token).is_some()), [false, false, true, true]);
    let saved = ledger.state.genesis().unwrap().access;
    assert_eq!((saved.sign_in, saved.sessions), (Some(settings().into()), Default::default()));
}

#[test]
fn a_change_does_not_outlive_the_group_that_made_its_sender_an_admin() {
    let mut ledger = signed_in(&["it"]);
    let by_ann = |subject, command| {
        let checked_at = ledger.state.revision;
        Command::Admin(AdminChange { admin: "ann".into(), checked_at, subjects: vec![subject], command }.into())
    };
    let (late, off) = (
        by_ann(Subject::Membership, Command::AwaitSettledTip(true)),
        by_ann(Subject::SignIn, Command::Sessions(SessionChange::Configure(None))),
    );
    ledger.run(off).unwrap();
    assert_eq!(ledger.run(late), Err(Refusal::Overtaken(Subject::SignIn)));
}

#[test]
fn a_renewal_need_not_repeat_a_refresh_token_that_stays() {
    let (mut ledger, sealed) =
        (signed_in(&["north"]), |byte: u8| ledger::RefreshToken::Here(ledger::Sealed(vec![byte])));
    for (given, kept) in [(Some(1), 1), (None, 1), (Some(2), 2)] {
        let session = Session { refresh_token: given.map(sealed), ..Session::clone(&of_ann(&["north"], 0, 8)) };
        change(&mut ledger, renew(session.into()));
        assert_eq!(ledger.state.access.sessions.people[&User::hash_token("ann's")].refresh_token, Some(sealed(kept)));
    }
}
