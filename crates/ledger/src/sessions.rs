//! The tokens that expire: those of people who have signed in, and the short-lived ones that any user makes.
//!
//! A session is a lease from the identity provider. It gives access only while the provider's last word on its person is
//! recent, so nothing has to happen for a disabled person to lose it.
//!
//! A node may be paused between any check and its commit. So a sign-in names the revision at which it began, a renewal
//! names its claim, and an admin's change has the end of that admin's access as its deadline.

use crate::command::require;
use crate::stored::Rules;
use crate::{Access, Refusal, Revision, Rights, Role, Sealed, SignIn, State, Subject, User};
use corvid::B256;
use imbl::{OrdMap, OrdSet};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// A person's sessions, and likewise a token's short-lived ones. One more ends the one that would expire first.
const MOST_EACH: usize = 32;

/// The same for the access tokens of one program, whose workers may each have their own.
const MOST_ACCESS_TOKENS: usize = 4096;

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
    /// When the person signed in. 0.5.0 did not keep it.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_5")]
    pub opened: Option<Timestamp>,
    /// Whether a node has reported `confirmed` as too old, as 0.6.0 did. No change of this person's is then committed.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_5")]
    pub has_lapsed: bool,
    /// Set if its token is the provider's own.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_5")]
    pub access_token: Option<AccessToken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessToken {
    /// The hash of its signed part. The same claims can have several valid signatures.
    pub claims_hash: B256,
    /// From then on it is refused under any settings. Its session may end sooner.
    pub expires: Timestamp,
}

impl Rules {
    /// Sessions follow `session_hours`, access tokens are counted apart from them, and a name's case does not matter.
    fn guards_sessions(self) -> bool {
        self > Self::V0_5
    }

    pub(crate) fn is_one_name(self, name: &str, other: &str) -> bool {
        if self.guards_sessions() { User::is_one_name(name, other) } else { name == other }
    }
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

    /// Whether the provider's word is too old at `now`, and the ledger has not been told.
    fn lapses(&self, sign_in: &SignIn, now: Timestamp) -> bool {
        !self.has_lapsed && now.duration_since(self.confirmed) >= sign_in.revocation_time()
    }

    /// Makes a person's session end when `settings` say, unless it ends sooner. Until now it was under `earlier`.
    fn shorten(&mut self, earlier: &SignIn, settings: &SignIn) {
        if self.refresh_token.is_some() {
            let opened = *self.opened.get_or_insert(self.confirmed.min(self.expires - earlier.session_time()));
            self.expires = self.expires.min(opened + settings.session_time());
        }
    }
}

/// What came of asking the provider about a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Renewal {
    pub token_hash: B256,
    /// It counts only while the session has this claim. Another node may have learnt something newer since.
    pub claim: Timestamp,
    /// A session keeps its token unless it is given another. Tokens are long, and the archive keeps each change for good.
    pub refresh_token: Option<RefreshToken>,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// The person was in these groups at this time.
    Confirmed(BTreeSet<String>, Timestamp),
    Refused,
    /// Nothing was learnt of the person.
    Unknown,
}

/// It may ask what its parent may, for as long as its parent may, and change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortLived {
    /// The hash of the token that made it.
    pub parent: B256,
    pub expires: Timestamp,
}

/// The first two are by the hash of their token.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sessions {
    pub people: OrdMap<B256, Arc<Session>>,
    pub short_lived: OrdMap<B256, ShortLived>,
    /// When each access token expires that was signed out, by [`AccessToken::claims_hash`]. It would otherwise open a new session.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_5")]
    pub signed_out: OrdMap<B256, Timestamp>,
    /// When an admin last signed each name out, in lower case. No access token that was issued by then opens a session.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub void_until: OrdMap<String, Timestamp>,
    /// Each [`SignIn::audience_id`] that the cluster has stopped taking access tokens for.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub former_audiences: OrdSet<B256>,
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
        /// A revision from before the provider was asked. Someone who has been signed out since then stays out.
        #[serde(deserialize_with = "crate::stored::added_since_0_5")]
        checked_at: Option<Revision>,
    },
    /// Marks those of these sessions with this time that no other node is renewing.
    Claim(Vec<B256>, Timestamp),
    /// Replaces or ends these sessions, whoever has claimed them. Only logs of 0.5.0 have it.
    Renew(Vec<(B256, Option<Arc<Session>>)>),
    AddShortLived(B256, ShortLived),
    /// Its holder gives a token up.
    Close(B256),
    /// Ends every session of a person.
    SignOut(String),
    /// Ends the claims under which the provider was asked. No session that has ended comes back.
    Conclude(Vec<Renewal>),
    /// A node's word of the time. Those of these tokens that have expired by then end, and sessions that have lapsed are marked.
    Expire(Vec<B256>, Timestamp),
    /// Ends every session of a person, and voids the access tokens that were issued to them by this time.
    SignOutAt(String, Timestamp),
    /// Its holder gives an access token up, whether or not it has a session now.
    Void(AccessToken),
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

    /// When the holder of a session's token loses access, unless the session is renewed first.
    pub fn deadline(&self, token_hash: B256) -> Option<Timestamp> {
        let (session, sign_in) = (self.sessions.people.get(&token_hash)?, self.sign_in.as_ref()?);
        Some(session.expires.min(session.confirmed + sign_in.revocation_time()))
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

    fn configure(&mut self, next: Option<Arc<SignIn>>, rules: Rules) {
        match self.sign_in.as_ref().zip(next.as_ref()).filter(|(earlier, next)| earlier.identity() == next.identity()) {
            None => self.sessions.end_where(|_| true),
            Some((earlier, next)) if rules.guards_sessions() => {
                let adjusted = |(hash, session): (&B256, &Arc<Session>)| {
                    // The provider's word may now hold for longer. New settings shut out all earlier changes anyway.
                    let mut session = Session { has_lapsed: false, ..Session::clone(session) };
                    session.shorten(earlier, next);
                    (*hash, Arc::new(session))
                };
                self.sessions.people = self.sessions.people.iter().map(adjusted).collect();
            }
            Some(_) => {}
        }
        let [had, has] = [&self.sign_in, &next].map(|it| it.as_ref().and_then(|it| it.audience_id()));
        self.sessions.former_audiences.extend(had.filter(|_| had != has && rules.knows_people()));
        self.sign_in = next;
    }

    fn open(
        &mut self,
        token_hash: B256,
        mut session: Arc<Session>,
        identity: B256,
        rules: Rules,
    ) -> Result<(), Refusal> {
        let Some(settings) = &self.sign_in.clone().filter(|it| it.identity() == identity) else {
            return Err(Refusal::Invalid("the settings of sign-in have changed: sign in again".into()));
        };
        let is_signed_out = session.access_token.is_some_and(|token| {
            self.sessions.signed_out.contains_key(&token.claims_hash)
                || self.names_in(&session, rules).iter().any(|name| self.sessions.voids(name, session.confirmed))
        });
        require!(!is_signed_out, "the token has been signed out: get a new one");
        let is_too_early = settings.tokens_since.is_some_and(|since| session.confirmed <= since);
        require!(
            session.access_token.is_none() || !is_too_early,
            "the token is from before the settings of sign-in were changed: get a new one"
        );
        let name = &session.name;
        let is_taken = self.users.keys().any(|user| rules.is_one_name(user, name));
        require!(!is_taken, "{name} is a user with a token: an admin must remove it first");
        let is_of_program = |it: &Session| rules.guards_sessions() && it.refresh_token.is_none();
        let is_alike = |it: &Session| rules.is_one_name(&it.name, name) && is_of_program(it) == is_of_program(&session);
        let own = self.sessions.people.iter().filter(|(hash, it)| is_alike(it) && **hash != token_hash);
        let most = if is_of_program(&session) { MOST_ACCESS_TOKENS } else { MOST_EACH };
        self.sessions.end(surplus(own.map(|(&hash, it)| (it.expires, hash)), most));
        if rules.guards_sessions() {
            Arc::make_mut(&mut session).shorten(settings, settings);
        }
        if rules.knows_people() {
            self.note_name(&session);
        }
        self.sessions.people.insert(token_hash, session);
        Ok(())
    }

    /// The names by which an admin can sign the person in `session` out.
    fn names_in(&self, session: &Session, rules: Rules) -> Vec<String> {
        if rules.knows_people() {
            self.person_in(session).names().cloned().collect()
        } else {
            vec![session.name.clone()]
        }
    }

    fn conclude(&mut self, Renewal { token_hash, claim, refresh_token, verdict }: Renewal) {
        let claimed = self.sessions.people.get_mut(&token_hash).filter(|session| session.claimed == Some(claim));
        let Some((session, settings)) = claimed.map(Arc::make_mut).zip(self.sign_in.as_ref()) else { return };
        (session.claimed, session.refresh_token) = (None, refresh_token.or(session.refresh_token.take()));
        session.shorten(settings, settings);
        match verdict {
            Verdict::Confirmed(groups, at) => {
                (session.groups, session.confirmed, session.has_lapsed) = (groups, at, false)
            }
            Verdict::Refused => self.sessions.end([token_hash]),
            Verdict::Unknown => {}
        }
    }

    fn expire(&mut self, mut token_hashes: Vec<B256>, now: Timestamp) {
        for hash in &token_hashes {
            let lapses = |session: &Session| self.sign_in.as_ref().is_some_and(|it| session.lapses(it, now));
            if let Some(session) = self.sessions.people.get_mut(hash).filter(|it| lapses(it)) {
                Arc::make_mut(session).has_lapsed = true;
            }
            if self.sessions.signed_out.get(hash).is_some_and(|&expires| expires <= now) {
                self.sessions.signed_out.remove(hash);
            }
        }
        token_hashes.retain(|hash| self.sessions.expiry(hash).is_some_and(|expires| expires <= now));
        self.sessions.end(token_hashes);
    }
}

impl State {
    pub(crate) fn change_sessions(&mut self, change: SessionChange) -> Result<(), Refusal> {
        let (sessions, rules) = (&mut self.access.sessions, self.rules);
        match change {
            SessionChange::Configure(next) => self.access.configure(next, rules),
            SessionChange::Open { token_hash, session, identity, checked_at } => {
                let names = self.access.names_in(&session, rules);
                let is_overtaken =
                    checked_at.is_some_and(|at| names.iter().any(|name| self.has_changed(&Subject::user(name), at)));
                require!(!is_overtaken, "an admin has just changed the access of {}: sign in again", session.name);
                self.access.open(token_hash, session, identity, rules)?;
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
                sessions.end(surplus(own.map(|(&hash, it)| (it.expires, hash)), MOST_EACH));
                sessions.short_lived.insert(token_hash, token);
            }
            SessionChange::Close(token_hash) => sessions.sign_out(vec![token_hash]),
            SessionChange::SignOut(name) => {
                sessions.sign_out(sessions.tokens_where(|it| rules.is_one_name(&it.name, &name)))
            }
            SessionChange::SignOutAt(name, time) => {
                let ended = match rules.knows_people() {
                    true => self.access.sessions_of(&name),
                    false => sessions.tokens_where(|it| User::is_one_name(&it.name, &name)),
                };
                let sessions = &mut self.access.sessions;
                sessions.sign_out(ended);
                let until = sessions.void_until.entry(name.to_lowercase()).or_insert(time);
                *until = time.max(*until);
            }
            SessionChange::Void(AccessToken { claims_hash, expires }) => {
                sessions.end_where(|it| it.access_token.is_some_and(|token| token.claims_hash == claims_hash));
                sessions.signed_out.insert(claims_hash, expires);
            }
            SessionChange::Conclude(renewals) => renewals.into_iter().for_each(|renewal| self.access.conclude(renewal)),
            SessionChange::Expire(token_hashes, now) => self.access.expire(token_hashes, now),
        }
        Ok(())
    }
}

/// The token that must go before there can be one more.
fn surplus(tokens: impl Iterator<Item = (Timestamp, B256)>, most: usize) -> Option<B256> {
    let tokens = Vec::from_iter(tokens);
    tokens.iter().min().filter(|_| tokens.len() >= most).map(|(_, hash)| *hash)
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

    /// Whether an admin has voided the access tokens that were `issued` to `name` at that time.
    pub(crate) fn voids(&self, name: &str, issued: Timestamp) -> bool {
        self.void_until.get(&name.to_lowercase()).is_some_and(|&until| issued <= until)
    }

    pub(crate) fn end_where(&mut self, is_ended: impl Fn(&Session) -> bool) {
        self.end(self.tokens_where(is_ended));
    }

    /// What a restore keeps.
    pub(crate) fn all_ended(&self) -> Self {
        Self { people: OrdMap::new(), short_lived: OrdMap::new(), ..self.clone() }
    }

    pub(crate) fn tokens_where(&self, is_wanted: impl Fn(&Session) -> bool) -> Vec<B256> {
        self.people.iter().filter(|(_, session)| is_wanted(session)).map(|(hash, _)| *hash).collect()
    }

    fn sign_out(&mut self, token_hashes: Vec<B256>) {
        let ended = token_hashes.iter().filter_map(|hash| self.people.get(hash)?.access_token);
        self.signed_out.extend(ended.map(|token| (token.claims_hash, token.expires)));
        self.end(token_hashes);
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
