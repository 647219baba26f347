//! Tokens that expire.

use crate::fixture::Fixture;
use jiff::{SignedDuration, Timestamp};
use ledger::{
    AccessToken, AdminChange, Basis, Command, Person, RefreshToken, Refusal, Renewal, Rights, Role, Sealed, Session,
    SessionChange, ShortLived, SignIn, Subject, User, Verdict,
};
use std::sync::Arc;

fn hours_from_now(hours: i64) -> Timestamp {
    Timestamp::now() + SignedDuration::from_hours(hours)
}

/// The provider's word holds for two hours.
fn settings() -> SignIn {
    let analyst = |fund: &str| (fund.into(), Rights { role: Role::Analyst, funds: Some([fund.into()].into()) });
    let groups = [analyst("north"), analyst("south"), ("it".into(), Rights { role: Role::Admin, funds: None })].into();
    SignIn { issuer: "one".into(), revocation_seconds: 7200, session_hours: 72, groups, ..SignIn::default() }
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
    let (name, subject, refresh_token) = ("ann".into(), "7".into(), Some(sealed(0)));
    Session {
        name,
        subject,
        groups,
        confirmed,
        expires,
        refresh_token,
        claimed: None,
        opened: Some(confirmed),
        has_lapsed: false,
        access_token: None,
    }
    .into()
}

fn sealed(byte: u8) -> RefreshToken {
    RefreshToken::Here(Sealed(vec![byte]))
}

fn open(token: &str, session: Arc<Session>) -> SessionChange {
    SessionChange::Open {
        token_hash: User::hash_token(token),
        session,
        identity: settings().identity(),
        checked_at: None,
    }
}

/// Claims Ann's session so many minutes from now. The provider then says that she is in `group`.
fn claim(ledger: &mut Fixture, minutes: i64, group: &str) -> Renewal {
    let (token_hash, claim) = (User::hash_token("ann's"), Timestamp::now() + SignedDuration::from_mins(minutes));
    change(ledger, SessionChange::Claim(vec![token_hash], claim));
    Renewal { token_hash, claim, refresh_token: None, verdict: Verdict::Confirmed([group.into()].into(), claim) }
}

fn conclude(ledger: &mut Fixture, renewal: Renewal) {
    change(ledger, SessionChange::Conclude(vec![renewal]));
}

fn by_ann(ledger: &Fixture, subject: Subject, command: Command) -> Command {
    let (checked_at, basis) =
        (ledger.state.revision, Basis { token_hash: Some(User::hash_token("ann's")), ..Basis::default() });
    Command::Admin(AdminChange { admin: "ann".into(), checked_at, subjects: vec![subject], command, basis }.into())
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
        change(&mut ledger, open("ann's", of_ann(&["north"], confirmed, expires)));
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
        let late = claim(&mut ledger, 0, "north");
        ledger.run(end).unwrap();
        conclude(&mut ledger, late);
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
    let (late, off) = (
        by_ann(&ledger, Subject::Membership, Command::AwaitSettledTip(true)),
        by_ann(&ledger, Subject::SignIn, Command::Sessions(SessionChange::Configure(None))),
    );
    ledger.run(off).unwrap();
    assert_eq!(ledger.run(late), Err(Refusal::Overtaken(Subject::SignIn)));
}

#[test]
fn a_renewal_need_not_repeat_a_refresh_token_that_stays() {
    let mut ledger = signed_in(&["north"]);
    for (given, kept) in [(Some(1), 1), (None, 1), (Some(2), 2)] {
        let renewal = Renewal { refresh_token: given.map(sealed), ..claim(&mut ledger, 0, "north") };
        conclude(&mut ledger, renewal);
        assert_eq!(ledger.state.access.sessions.people[&User::hash_token("ann's")].refresh_token, Some(sealed(kept)));
    }
}

#[test]
fn a_renewal_counts_for_nothing_once_another_node_has_claimed_its_session() {
    let mut ledger = signed_in(&["it"]);
    let (late, newer) = (claim(&mut ledger, 0, "it"), claim(&mut ledger, 2, "north"));
    for renewal in [late.clone(), newer, late.clone(), Renewal { verdict: Verdict::Refused, ..late }] {
        conclude(&mut ledger, renewal);
    }
    assert_eq!(holder(&ledger, "ann's").map(|ann| ann.role), Some(Role::Analyst));
}

#[test]
fn a_change_is_committed_only_while_its_senders_session_is_an_admins() {
    let hash = User::hash_token("ann's");
    for end in ["nothing", "disabled", "demoted", "signed out", "lapsed", "expired"] {
        let mut ledger = signed_in(&["it"]);
        let (late, renewal) = (by_ann(&ledger, Subject::Abis, Command::Noop), claim(&mut ledger, 0, "north"));
        let step = match end {
            "disabled" => SessionChange::Conclude(vec![Renewal { verdict: Verdict::Refused, ..renewal }]),
            "demoted" => SessionChange::Conclude(vec![renewal]),
            "signed out" => SessionChange::Close(hash),
            "lapsed" => SessionChange::Expire(vec![hash], hours_from_now(3)),
            "expired" => SessionChange::Expire(vec![hash], hours_from_now(9)),
            _ => SessionChange::Expire(vec![hash], hours_from_now(1)),
        };
        change(&mut ledger, step);
        assert_eq!(ledger.run(late).is_ok(), end == "nothing", "{end}");

        let renewal = claim(&mut ledger, 2, "it");
        conclude(&mut ledger, renewal);
        let goes_on = ledger.run(by_ann(&ledger, Subject::Abis, Command::Noop)).is_ok();
        assert_eq!(goes_on, matches!(end, "nothing" | "demoted" | "lapsed"), "{end}");
    }
}

#[test]
fn a_sign_in_that_began_before_its_person_was_signed_out_opens_no_session() {
    let mut ledger = signed_in(&["it"]);
    let (session, checked_at) = (of_ann(&["it"], 0, 8), Some(ledger.state.revision));
    let late = SessionChange::Open {
        token_hash: User::hash_token("late"),
        session,
        identity: settings().identity(),
        checked_at,
    };
    ledger.run(by_ann(&ledger, Subject::user("Ann"), Command::Sessions(SessionChange::SignOut("Ann".into())))).unwrap();
    assert!(ledger.run(Command::Sessions(late)).is_err());
    assert_eq!(ledger.state.access.sessions, Default::default());
}

#[test]
fn fewer_session_hours_apply_to_those_who_are_signed_in() {
    let mut ledger = signed_in(&["north"]);
    let [old, late] = [(); 2].map(|()| of_ann(&["north"], -1, 71));
    change(&mut ledger, open("of 0.5.0", Session { opened: None, ..Session::clone(&old) }.into()));
    change(&mut ledger, open("old", old));
    let renewal = claim(&mut ledger, 0, "north");
    change(&mut ledger, configure(SignIn { session_hours: 1, ..settings() }));
    change(&mut ledger, open("late", late));
    conclude(&mut ledger, renewal);
    change(&mut ledger, configure(settings()));
    assert_eq!(
        ["old", "of 0.5.0", "late", "ann's"].map(|it| holder(&ledger, it).is_some()),
        [false, false, false, true]
    );
    assert!(ledger.state.access.sessions.expiry(&User::hash_token("ann's")).unwrap() <= hours_from_now(1));
}

#[test]
fn names_that_differ_only_in_case_are_one_name() {
    let mut ledger = signed_in(&["north"]);
    let namesake = User { name: "ANN".into(), role: Role::Admin, funds: None, token_hash: Default::default() };
    ledger.run(Command::PutUser(namesake)).unwrap();
    assert_eq!(holder(&ledger, "ann's"), None);
    assert!(ledger.run(Command::Sessions(open("next", of_ann(&["north"], 0, 8)))).is_err());
}

#[test]
fn a_programs_access_tokens_end_neither_each_other_nor_a_session() {
    let mut ledger = signed_in(&["north"]);
    let tokens = Vec::from_iter((0..100).map(|nth| nth.to_string()));
    let adopted = Arc::new(Session { refresh_token: None, ..Session::clone(&of_ann(&["north"], 0, 9)) });
    tokens.iter().for_each(|token| change(&mut ledger, open(token, adopted.clone())));
    assert!(tokens.iter().all(|token| holder(&ledger, token).is_some()) && holder(&ledger, "short").is_some());
}

#[test]
fn a_renewal_in_a_log_of_0_5_keeps_the_refresh_token_and_brings_no_session_back() {
    let (mut ledger, hash) = (signed_in(&["north"]), User::hash_token("ann's"));
    let renew = |given: Option<u8>| {
        let session = Session { refresh_token: given.map(sealed), ..Session::clone(&of_ann(&["north"], 0, 8)) };
        SessionChange::Renew(vec![(hash, Some(session.into()))])
    };
    for (given, kept) in [(Some(1), 1), (None, 1), (Some(2), 2)] {
        change(&mut ledger, renew(given));
        assert_eq!(ledger.state.access.sessions.people[&hash].refresh_token, Some(sealed(kept)));
    }
    change(&mut ledger, SessionChange::Renew(vec![(hash, None)]));
    change(&mut ledger, renew(None));
    assert_eq!(ledger.state.access.sessions, Default::default());
}

/// Whether an access token that lasts for so many `hours` gets a session, which lasts for one.
fn adopt(ledger: &mut Fixture, claims: &str, signature: &str, hours: i64) -> bool {
    let access_token = Some(AccessToken { claims_hash: User::hash_token(claims), expires: hours_from_now(hours) });
    let session = Session { refresh_token: None, access_token, ..Session::clone(&of_ann(&["north"], 0, 1)) };
    ledger.run(Command::Sessions(open(&format!("{claims}.{signature}"), session.into()))).is_ok()
}

#[test]
fn a_sign_out_lasts_as_long_as_its_token_though_revocation_seconds_is_raised() {
    let mut ledger = signed_in(&["north"]);
    let expire = |hours| SessionChange::Expire(vec![User::hash_token("old")], hours_from_now(hours));
    assert!(adopt(&mut ledger, "old", "a", 5));
    let raise = configure(SignIn { revocation_seconds: SignIn::MOST_REVOCATION_SECONDS, ..settings() });
    for step in [SessionChange::SignOut("ann".into()), expire(3), raise] {
        change(&mut ledger, step);
    }
    assert!(!adopt(&mut ledger, "old", "a", 5));
    change(&mut ledger, expire(6));
    assert!(ledger.state.access.sessions.signed_out.is_empty());
}

#[test]
fn an_access_token_that_was_signed_out_opens_no_session_again() {
    let send = |ledger: &mut Fixture, claims: &str, signature: &str| adopt(ledger, claims, signature, 1);
    for end in [SessionChange::Close(User::hash_token("old.a")), SessionChange::SignOut("Ann".into())] {
        let mut ledger = signed_in(&["north"]);
        assert!(send(&mut ledger, "old", "a"));
        change(&mut ledger, end);
        let expire = |hours| SessionChange::Expire(vec![User::hash_token("old")], hours_from_now(hours));
        change(&mut ledger, expire(0));
        for mut ledger in [Fixture::founded(ledger.state.genesis().unwrap()), ledger] {
            let taken = [("old", "a"), ("old", "b"), ("new", "a")].map(|(claims, by)| send(&mut ledger, claims, by));
            assert_eq!(taken, [false, false, true]);
            change(&mut ledger, expire(2));
            assert!(ledger.state.access.sessions.signed_out.is_empty());
        }
    }
}

#[test]
fn an_access_token_is_signed_out_whether_or_not_it_has_a_session() {
    let mut ledger = signed_in(&["north"]);
    assert!(adopt(&mut ledger, "seen", "a", 5) && adopt(&mut ledger, "seen", "b", 5));
    for claims in ["seen", "unseen"] {
        let token = AccessToken { claims_hash: User::hash_token(claims), expires: hours_from_now(5) };
        change(&mut ledger, SessionChange::Void(token));
        assert!(!adopt(&mut ledger, claims, "a", 5));
    }
    assert_eq!(["seen.a", "seen.b", "ann's"].map(|token| holder(&ledger, token).is_some()), [false, false, true]);
}

#[test]
fn an_admins_sign_out_voids_the_access_tokens_that_were_issued_before_it() {
    let mut ledger = signed_in(&["north"]);
    // The second is by a clock that is behind.
    [-1, -3]
        .into_iter()
        .for_each(|hours| change(&mut ledger, SessionChange::SignOutAt("Ann".into(), hours_from_now(hours))));
    assert_eq!(holder(&ledger, "ann's"), None);
    for mut ledger in [Fixture::founded(ledger.state.genesis().unwrap()), ledger] {
        let taken = [("ann", -2), ("ann", 0), ("bob", -2)].map(|(name, issued)| {
            let access_token = Some(AccessToken { claims_hash: Default::default(), expires: hours_from_now(5) });
            let own = Session::clone(&of_ann(&["north"], issued, 1));
            let subject = if name == "ann" { own.subject.clone() } else { "8".into() };
            let session = Session { name: name.into(), subject, refresh_token: None, access_token, ..own };
            ledger.run(Command::Sessions(open(name, session.into()))).is_ok()
        });
        assert_eq!(taken, [false, true, true]);
    }
}

/// Whether an access token with these claims, issued so many hours from now, gets a session. The token is `name`.
fn adopt_as(ledger: &mut Fixture, name: &str, subject: &str, issued: i64) -> bool {
    let access_token =
        Some(AccessToken { claims_hash: User::hash_token(&format!("{name} {issued}")), expires: hours_from_now(5) });
    let (own, subject) = (Session::clone(&of_ann(&["north"], issued, 1)), subject.into());
    let session = Session { name: name.into(), subject, refresh_token: None, access_token, ..own };
    ledger.run(Command::Sessions(open(name, session.into()))).is_ok()
}

#[test]
fn a_sign_out_reaches_a_person_under_every_name() {
    for (named, has_session) in [("ann", true), ("ann", false), ("7", true), ("anne", true)] {
        let mut ledger = signed_in(&["north"]);
        if !has_session {
            change(&mut ledger, SessionChange::Close(User::hash_token("ann's")));
        }
        for (name, subject) in [("7", "7"), ("anne", "7"), ("bob", "8")] {
            assert!(adopt_as(&mut ledger, name, subject, -1));
        }
        change(&mut ledger, SessionChange::SignOutAt(named.into(), hours_from_now(0)));
        let left = ["ann's", "7", "anne", "bob"].map(|token| holder(&ledger, token).is_some());
        assert_eq!(left, [false, false, false, true], "{named}");
        let later = [("7", -1), ("annie", -1), ("7", 1)].map(|(name, issued)| adopt_as(&mut ledger, name, "7", issued));
        assert_eq!(later, [false, false, true], "{named}");
    }
}

#[test]
fn a_person_is_known_by_their_account_and_by_every_name_that_it_has_had() {
    let mut ledger = signed_in(&["north"]);
    for (name, subject) in [("7", "7"), ("anne", "7"), ("bob", "8")] {
        assert!(adopt_as(&mut ledger, name, subject, 0));
    }
    // Its subject is an earlier name of hers.
    assert!(adopt_as(&mut ledger, "Anne", "Anne", 0));
    let person = |token| ledger.state.access.holder_of(&holder(&ledger, token).unwrap()).person;
    let others = ["ann's", "7", "anne", "Anne"].map(person).into_iter().chain(["Ann", "7", "anne"].map(Person::named));
    for other in others {
        assert_eq!(["ann's", "7", "anne", "bob"].map(|token| person(token).may_be(&other)), [true, true, true, false]);
    }
}

#[test]
fn a_token_is_known_to_come_from_its_maker_and_from_that_admins() {
    let mut ledger = signed_in(&["it"]);
    let mut put = |admin: &str, name: &str, token: &str| {
        let user = User { name: name.into(), role: Role::Admin, funds: None, token_hash: User::hash_token(token) };
        let (checked_at, basis) = (
            ledger.state.revision,
            Basis { token_hash: Some(User::hash_token(&format!("{admin}'s"))), ..Basis::default() },
        );
        let (subjects, command) = (vec![Subject::user(name)], Command::PutUser(user));
        let change = AdminChange { admin: admin.into(), checked_at, subjects, command, basis };
        ledger.run(Command::Admin(change.into())).unwrap();
    };
    put("ann", "bob", "bob's");
    put("bob", "cy", "cy's");
    put("ann", "di", "di's first");
    put("bob", "di", "di's");
    // It keeps the token, and so gives none.
    put("cy", "di", "di's");
    let [ann, bob, cy, di] =
        ["ann's", "bob's", "cy's", "di's"].map(|it| ledger.state.access.holder_of(&holder(&ledger, it).unwrap()));
    assert_eq!([&ann, &bob, &cy].map(|maker| di.has_token_from(maker)), [true, true, false]);
    assert_eq!([&ann, &cy, &di].map(|maker| bob.has_token_from(maker)), [true, false, false]);
}

#[test]
fn an_account_that_has_shown_no_name_may_be_anybody_who_signed_off_in_0_7() {
    let mut ledger = signed_in(&["north"]);
    assert!(adopt_as(&mut ledger, "9", "9", 0));
    let [nameless, ann] = ["9", "ann's"].map(|it| ledger.state.access.holder_of(&holder(&ledger, it).unwrap()).person);
    let earlier = ledger::Holder::named("cy").person;
    assert_eq!(
        [earlier.may_be(&nameless), earlier.may_be(&ann), Person::named("cy").may_be(&nameless)],
        [true, false, false]
    );
}
