//! Who is behind a token. Someone who signs in is known by the provider's issuer and subject, whatever name they are shown by.

use crate::stored::Rules;
use crate::{Access, Command, Session, State, User, digest};
use corvid::B256;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The names that are kept of one account. Further ones still count wherever the account is known.
const MOST_NAMES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Person {
    /// A digest of the issuer and the subject. A user with an admin's token has none.
    account: Option<B256>,
    /// All that they have been called, in lower case. A token that lacks the name's claim is called by its subject.
    names: BTreeSet<String>,
    /// Whether they may have had an account that was not noted.
    is_unknown: bool,
}

impl Person {
    /// Someone with no account.
    pub fn named(name: &str) -> Self {
        Self { account: None, names: [name.to_lowercase()].into(), is_unknown: false }
    }

    /// Whether both may be one person. A shared name counts, since some providers give a token another subject than a sign-in.
    pub fn may_be(&self, other: &Self) -> bool {
        let hides = |one: &Self, other: &Self| one.is_unknown && other.is_nameless();
        (self.account.is_some() && self.account == other.account)
            || !self.names.is_disjoint(&other.names)
            || hides(self, other)
            || hides(other, self)
    }

    /// Whether the ledger has only ever seen their subject.
    fn is_nameless(&self) -> bool {
        self.account.is_some() && self.names.len() == 1
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &String> {
        self.names.iter()
    }
}

/// The holder of a token, and those who could have used it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub person: Person,
    /// The admin who made the token, the admin who made that admin's, and so on.
    token_makers: BTreeSet<Person>,
}

impl Holder {
    /// The author of a sign-off of 0.7.0, of whom only the name is known.
    pub fn named(name: &str) -> Self {
        Self { person: Person { is_unknown: true, ..Person::named(name) }, token_makers: BTreeSet::new() }
    }

    pub fn has_token_from(&self, other: &Self) -> bool {
        self.token_makers.iter().any(|maker| maker.may_be(&other.person))
    }
}

/// What outlasts sessions. 0.7.0 and earlier kept none of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct People {
    /// By [`Person::account`], in lower case.
    names: OrdMap<B256, BTreeSet<String>>,
    /// [`Holder::token_makers`], by the name of the user.
    pub(crate) token_makers: OrdMap<String, BTreeSet<Person>>,
}

impl Rules {
    /// A sign-out reaches a person under every name, and the ledger notes who makes each token.
    pub(crate) fn knows_people(self) -> bool {
        self > Self::V0_7
    }
}

impl Access {
    pub fn holder_of(&self, user: &User) -> Holder {
        match self.sessions.people.get(&user.token_hash) {
            Some(session) => Holder { person: self.person_in(session), token_makers: BTreeSet::new() },
            None => {
                let token_makers = self.people.token_makers.get(&user.name).cloned().unwrap_or_default();
                Holder { person: Person::named(&user.name), token_makers }
            }
        }
    }

    /// Whether anyone who has been called `name` has a session.
    pub fn is_signed_in(&self, name: &str) -> bool {
        !self.sessions_of(name).is_empty()
    }

    pub(crate) fn sessions_of(&self, name: &str) -> Vec<B256> {
        let named = Person::named(name);
        self.sessions.tokens_where(|session| self.person_in(session).may_be(&named))
    }

    fn account_of(&self, session: &Session) -> B256 {
        digest(&(self.sign_in.as_ref().map(|it| &it.issuer), &session.subject))
    }

    pub(crate) fn person_in(&self, session: &Session) -> Person {
        let account = self.account_of(session);
        let mut names = self.people.names.get(&account).cloned().unwrap_or_default();
        names.extend([&session.name, &session.subject].map(|it| it.to_lowercase()));
        Person { account: Some(account), names, is_unknown: false }
    }

    pub(crate) fn note_name(&mut self, session: &Session) {
        if session.name != session.subject {
            let account = self.account_of(session);
            let names = self.people.names.entry(account).or_default();
            names.extend((names.len() < MOST_NAMES).then(|| session.name.to_lowercase()));
        }
    }
}

impl State {
    /// The user whom an admin's `command` gives a new token, and its [`Holder::token_makers`].
    pub(crate) fn token_made_by(&self, command: &Command) -> Option<(String, BTreeSet<Person>)> {
        let Command::Admin(change) = command else { return None };
        let Command::PutUser(user) = &change.command else { return None };
        if !self.rules.knows_people() || self.coming_access().listed_holder(user.token_hash).is_some() {
            return None;
        }
        let admin = self.access.listed_holder(change.basis.token_hash?)?;
        let Holder { person, mut token_makers } = self.access.holder_of(&admin);
        token_makers.insert(person);
        Some((user.name.clone(), token_makers))
    }
}
