//! Who may ask what, and the keys that the cluster has signed with.

use crate::stored::Rules;
use crate::{People, Refusal, Sessions, SignIn};
use corvid::B256;
use ed25519_dalek::SigningKey;
use imbl::OrdMap;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Analyst,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub role: Role,
    /// The only funds that the user may see. `None` means all.
    pub funds: Option<BTreeSet<String>>,
    pub token_hash: B256,
}

impl User {
    /// Returns once this node has learnt that the user's token is revoked, or has expired.
    pub async fn revocation(&self, ledger: &dyn crate::Ledger) {
        const INTERVAL: std::time::Duration = std::time::Duration::from_millis(250);
        while ledger.view().access.is_current(self) {
            tokio::time::sleep(INTERVAL).await;
        }
    }

    /// Tokens are random and 256 bits long, so a fast hash is enough.
    pub fn hash_token(token: &str) -> B256 {
        B256::new(Sha256::digest(token).into())
    }

    /// Names that differ only in case are one name, since providers and admins write addresses in both ways.
    pub fn is_one_name(name: &str, other: &str) -> bool {
        match name.is_ascii() && other.is_ascii() {
            true => name.eq_ignore_ascii_case(other),
            false => name.to_lowercase() == other.to_lowercase(),
        }
    }

    /// Whether it has the token that `earlier` had, and may do all that `earlier` could.
    pub fn covers(&self, earlier: &Self) -> bool {
        let sees_all = |funds| earlier.funds.as_ref().is_some_and(|earlier| earlier.is_subset(funds));
        self.token_hash == earlier.token_hash
            && (self.role == Role::Admin || earlier.role == Role::Analyst)
            && self.funds.as_ref().is_none_or(sees_all)
    }

    pub fn may_see(&self, fund: &str) -> bool {
        self.funds.as_ref().is_none_or(|funds| funds.contains(fund))
    }
}

/// The Ed25519 secret that signs certificates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SigningSecret {
    /// In a backup, and in a ledger of 0.1.0 or 0.2.0 until its key is rotated.
    Plain(B256),
    /// Encrypted under a key that only query nodes have.
    Wrapped(Vec<u8>),
}

impl Default for SigningSecret {
    fn default() -> Self {
        Self::Plain(B256::ZERO)
    }
}

pub fn public_key(secret: &B256) -> B256 {
    SigningKey::from_bytes(&secret.0).verifying_key().to_bytes().into()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub users: OrdMap<String, User>,
    pub signing_key: SigningSecret,
    /// The public half of every signing key that the cluster has had, oldest first.
    pub cluster_keys: Vec<B256>,
    #[serde(default, deserialize_with = "crate::stored::added_since_0_4")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub sign_in: Option<Arc<SignIn>>,
    #[serde(default, deserialize_with = "crate::stored::added_since_0_4")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub sessions: Sessions,
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub people: People,
}

impl Access {
    /// Whether `user` has not been removed, given another token or deprived of a right, and the token has not expired.
    pub fn is_current(&self, user: &User) -> bool {
        self.covers_at(user, || Some(Timestamp::now()))
    }

    /// The same, whether or not the token has expired.
    pub fn lists(&self, user: &User) -> bool {
        self.covers_at(user, || None)
    }

    fn covers_at(&self, user: &User, now: impl FnOnce() -> Option<Timestamp>) -> bool {
        self.users.get(&user.name).is_some_and(|listed| listed.covers(user))
            || self.passing_holder(user.token_hash, now()).is_some_and(|holder| holder.covers(user))
    }

    /// The user with just this name, or else one who has it in another case.
    pub fn user_named(&self, name: &str) -> Option<&User> {
        self.users.get(name).or_else(|| self.users.values().find(|user| User::is_one_name(&user.name, name)))
    }

    /// Whether the token is an admin's, as far as the ledger can tell with no clock.
    pub(crate) fn administers(&self, token_hash: B256) -> bool {
        self.listed_holder(token_hash).is_some_and(|holder| holder.role == Role::Admin)
            && self.sessions.people.get(&token_hash).is_none_or(|session| !session.has_lapsed)
    }

    pub fn authenticate(&self, token: &str) -> Option<Cow<'_, User>> {
        self.holder(User::hash_token(token))
    }

    /// Whose token has this hash, unless it has expired by this machine's clock.
    pub fn holder(&self, token_hash: B256) -> Option<Cow<'_, User>> {
        self.holder_at(token_hash, || Some(Timestamp::now()))
    }

    /// The same, whether or not it has expired.
    pub fn listed_holder(&self, token_hash: B256) -> Option<Cow<'_, User>> {
        self.holder_at(token_hash, || None)
    }

    pub(crate) fn holder_at(&self, token_hash: B256, now: impl FnOnce() -> Option<Timestamp>) -> Option<Cow<'_, User>> {
        if self.sessions.has(&token_hash) {
            return self.passing_holder(token_hash, now()).map(Cow::Owned);
        }
        self.users.values().find(|user| user.token_hash == token_hash).map(Cow::Borrowed)
    }

    /// Signs with `secret` from now on. The earlier public keys stay listed, so their signatures stay valid.
    pub fn rotate_key(&mut self, secret: SigningSecret, public: B256) {
        self.signing_key = secret;
        self.cluster_keys.push(public);
    }

    /// Adds, replaces or, given `None`, removes a user.
    pub(crate) fn set_user(&mut self, name: String, user: Option<User>, rules: Rules) -> Result<(), Refusal> {
        // A name in the query log is one holder's at a time.
        self.sessions.end_where(|session| rules.is_one_name(&session.name, &name));
        match user {
            Some(user) => drop(self.users.insert(name, user)),
            None if self.users.remove(&name).is_some() => drop(self.people.token_makers.remove(&name)),
            None => return Err(Refusal::Invalid(format!("there is no user named {name}"))),
        }
        if self.users.values().all(|user| user.role != Role::Admin) {
            return Err(Refusal::Invalid("the cluster must keep an admin".into()));
        }
        Ok(())
    }
}
