//! The tokens that expire: those of people who have signed in, and the short-lived ones that any user makes.
//!
//! A session is a lease from the identity provider. It gives access only while the provider's last word on its person is
//! recent, so nothing has to happen for a disabled person to lose it.

use crate::command::require;
use crate::{Access, Refusal, Rights, Role, Sealed, SignIn, User};
use corvid::B256;
use imbl::OrdMap;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A person's sessions, and likewise a token's short-lived ones. One more ends the one that would expire first.
const MOST_EACH: usize = 32;

/// A node that has not renewed a session so long after its claim is taken to have stopped.
const CLAIM_LASTS: SignedDuration = SignedDuration::from_mins(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Session {
    pub name: String,
    /// The provider's lasting ID of the person.
    pub subject: String,
    /// Those of the person's groups that had rights when the provider was asked.
    pub groups: BTreeSet<String>,
    /// When the provider last vouched for the person.
    pub confirmed: Timestamp,
    pub expires: Timestamp,
    /// With none, the provider is not asked again.
    pub refresh_token: Option<RefreshToken>,
    /// When a node took the refresh token, if it is still asking with it.
    pub claimed: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RefreshToken {
    Here(Sealed),
    /// In the archive's batch with this ID. Unlike an entry of the record, that is deleted once no session needs it.
    Archived(u64),
}

impl Session {
    pub fn is_claimed(&self, now: Timestamp) -> bool {
        self.claimed.is_some_and(|claimed| now.duration_since(claimed).abs() < CLAIM_LASTS)
    }
}

/// It may ask what its parent may, for as long as its parent may, and change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortLived {
    /// The hash of the token that made it.
    pub parent: B256,
    pub expires: Timestamp,
}

/// Both are by the hash of their token.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sessions {
    pub people: OrdMap<B256, Arc<Session>>,
    pub short_lived: OrdMap<B256, ShortLived>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SessionChange {
    /// `None` turns sign-in off.
    Configure(Option<Arc<SignIn>>),
    Open {
        token_hash: B256,
        session: Arc<Session>,
        /// The [`SignIn::identity`] under which the person was checked.
        identity: B256,
    },
    /// Marks those of these sessions with this time that no other node is renewing.
    Claim(Vec<B256>, Timestamp),
    /// What the provider has said of these sessions. `None` ends one, or a short-lived token. None that has ended comes back.
    ///
    /// A session keeps its refresh token unless it is given another. Tokens are long, and the archive keeps each change for good.
    Renew(Vec<(B256, Option<Arc<Session>>)>),
    AddShortLived(B256, ShortLived),
    /// Its holder gives a token up.
    Close(B256),
    /// Ends every session of a person.
    SignOut(String),
}

impl Access {
    /// The holder of a session's token or a short-lived one. With no `now`, time is taken to have ended none.
    pub(crate) fn passing_holder(&self, token_hash: B256, now: Option<Timestamp>) -> Option<User> {
        if let Some(ShortLived { parent, expires }) = self.sessions.short_lived.get(&token_hash) {
            let parent = self.holder_at(*parent, || now).filter(|_| now.is_none_or(|now| now < *expires))?;
            return Some(User { role: Role::Analyst, token_hash, ..parent.into_owned() });
        }
        let (session, sign_in) = (self.sessions.people.get(&token_hash)?, self.sign_in.as_ref()?);
        // A confirmation by a node whose clock was far ahead must not last until that time.
        let holds = |now: Timestamp| {
            now < session.expires && now.duration_since(session.confirmed).abs() < sign_in.revocation_time()
        };
        let Rights { role, funds } = sign_in.rights_of(&session.groups).filter(|_| now.is_none_or(holds))?;
        Some(User { name: session.name.clone(), role, funds, token_hash })
    }

    /// What to tell the sender of a token that [`Self::authenticate`] refuses.
    pub fn why_refused(&self, token: &str) -> &'static str {
        let hash = User::hash_token(token);
        match self.sessions.expiry(&hash).filter(|_| self.listed_holder(hash).is_some()) {
            Some(expires) if expires <= Timestamp::now() => "the token has expired",
            Some(_) => "the identity provider has not confirmed this sign-in lately: try later, or sign in again",
            None if self.sign_in.is_some() => "the token is unknown or revoked, or has expired: sign in again",
            None => "the token is unknown or revoked",
        }
    }

    pub(crate) fn change_sessions(&mut self, change: SessionChange) -> Result<(), Refusal> {
        let sessions = &mut self.sessions;
        match change {
            SessionChange::Configure(next) => {
                if next.as_ref().map(|it| it.identity()) != self.sign_in.as_ref().map(|it| it.identity()) {
                    sessions.end_where(|_| true);
                }
                self.sign_in = next;
            }
            SessionChange::Open { token_hash, session, identity } => {
                let name = &session.name;
                let is_unchanged = self.sign_in.as_ref().is_some_and(|it| it.identity() == identity);
                require!(is_unchanged, "the settings of sign-in have changed: sign in again");
                require!(
                    !self.users.contains_key(name),
                    "{name} is a user with a token: an admin must remove it first"
                );
                let own = sessions.people.iter().filter(|(hash, it)| it.name == *name && **hash != token_hash);
                sessions.end(surplus(own.map(|(&hash, it)| (it.expires, hash))));
                sessions.people.insert(token_hash, session);
            }
            SessionChange::Claim(token_hashes, now) => {
                for hash in token_hashes {
                    if let Some(session) = sessions.people.get_mut(&hash).filter(|it| !it.is_claimed(now)) {
                        Arc::make_mut(session).claimed = Some(now);
                    }
                }
            }
            SessionChange::Renew(renewals) => {
                sessions.end(renewals.iter().filter(|(_, session)| session.is_none()).map(|(hash, _)| *hash));
                for (hash, session) in renewals {
                    if let Some((old, new)) = sessions.people.get_mut(&hash).zip(session) {
                        let refresh_token = new.refresh_token.as_ref().or(old.refresh_token.as_ref()).cloned();
                        *old = Session { refresh_token, ..Arc::unwrap_or_clone(new) }.into();
                    }
                }
            }
            SessionChange::AddShortLived(token_hash, token) => {
                require!(!sessions.short_lived.contains_key(&token.parent), "a short-lived token cannot make another");
                let own = sessions.short_lived.iter().filter(|(_, it)| it.parent == token.parent);
                sessions.end(surplus(own.map(|(&hash, it)| (it.expires, hash))));
                sessions.short_lived.insert(token_hash, token);
            }
            SessionChange::Close(token_hash) => sessions.end([token_hash]),
            SessionChange::SignOut(name) => sessions.end_where(|session| session.name == name),
        }
        Ok(())
    }
}

/// The token that must go before there can be one more.
fn surplus(tokens: impl Iterator<Item = (Timestamp, B256)>) -> Option<B256> {
    let tokens = Vec::from_iter(tokens);
    tokens.iter().min().filter(|_| tokens.len() >= MOST_EACH).map(|(_, hash)| *hash)
}

impl Sessions {
    pub fn has(&self, token_hash: &B256) -> bool {
        self.expiry(token_hash).is_some()
    }

    /// When a token stops working at the latest, if it is one of these.
    pub fn expiry(&self, token_hash: &B256) -> Option<Timestamp> {
        let of_person = self.people.get(token_hash).map(|session| session.expires);
        of_person.or_else(|| self.short_lived.get(token_hash).map(|token| token.expires))
    }

    pub(crate) fn end_where(&mut self, is_ended: impl Fn(&Session) -> bool) {
        self.end(Vec::from_iter(self.people.iter().filter(|(_, session)| is_ended(session)).map(|(hash, _)| *hash)));
    }

    /// Forgets these tokens, and those that they made.
    fn end(&mut self, token_hashes: impl IntoIterator<Item = B256>) {
        let ended = BTreeSet::from_iter(token_hashes);
        let made = self.short_lived.iter().filter(|(_, token)| ended.contains(&token.parent)).map(|(hash, _)| *hash);
        for hash in Vec::from_iter(made).iter().chain(&ended) {
            self.people.remove(hash);
            self.short_lived.remove(hash);
        }
    }
}
