//! Optimistic concurrency for admins' changes.
//!
//! A change is checked against one state and committed to a later one, and it may arrive long after its sender has given
//! up. So it names the revision that it was checked against, and is refused if another change has had its subject since.
//!
//! Some changes take effect only once they are recorded, in the order of their commits. Those that wait count as made in
//! every check. So a change is checked against the very state that it will be applied to, and one that is committed is made.
//! Only a revocation can pass one that waits, as `rights` describes.

use crate::command::require;
use crate::stored::Rules;
use crate::{
    ChangeId, Command, DecoderVersion, FundsVersion, NodeName, Outcome, PeriodName, Refusal, Revision, SessionChange,
    State, TokensVersion,
};
use corvid::B256;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};

/// What a change is about. Changes with no subject in common do not depend on their order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// By what all spellings of its name share.
    Fund(String),
    Tokens,
    Abis,
    /// See [`Subject::user`].
    User(String),
    SigningKey,
    Node(NodeName),
    /// Which nodes the cluster has.
    Membership,
    SignIn,
    /// See [`Subject::period`].
    Period(String),
    /// Any fund.
    Funds,
}

impl Subject {
    /// Names that differ only in case are one name.
    pub fn user(name: &str) -> Self {
        Self::User(name.to_lowercase())
    }

    pub fn period(name: PeriodName) -> Self {
        Self::Period(name.to_string().to_lowercase())
    }

    /// What a subject of 0.4.0 or 0.5.0 is now. Those told users apart by case, and funds by their apostrophes.
    pub(crate) fn upgraded(&self) -> Self {
        match self {
            Self::User(name) => Self::user(name),
            Self::Fund(name) => Self::Fund(name.replace(['\u{2018}', '\u{2019}'], "'").trim_start_matches('\'').into()),
            other => other.clone(),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fund(name) => write!(f, "the fund {name:?}"),
            Self::Tokens => f.write_str("the list of tokens"),
            Self::Abis => f.write_str("the ABIs"),
            Self::User(name) => write!(f, "the user {name}"),
            Self::SigningKey => f.write_str("the signing key"),
            Self::Node(name) => write!(f, "the node {name}"),
            Self::Membership => f.write_str("the list of nodes"),
            Self::SignIn => f.write_str("the settings of sign-in"),
            Self::Period(name) => write!(f, "the period {name}"),
            Self::Funds => f.write_str("the list of funds"),
        }
    }
}

/// An admin's command, with what it rests on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdminChange {
    /// The change also rests on this user's token and role.
    pub admin: String,
    pub checked_at: Revision,
    pub subjects: Vec<Subject>,
    pub command: Command,
    #[serde(deserialize_with = "crate::stored::added_since_0_5")]
    pub basis: Basis,
}

/// What else a change rests on. It is empty in the logs of 0.5.0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Basis {
    /// Of the attempts that share it, only one changes anything.
    pub id: Option<ChangeId>,
    /// That of the token which asked. It must still be an admin's.
    pub token_hash: Option<B256>,
    /// The versions that were taken because they were the newest. They must still be.
    pub newest: Vec<Version>,
    /// A digest of who asked for what. No request with another can use the ID, or is given its receipt.
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    pub request: Option<B256>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Version {
    Funds(FundsVersion),
    Tokens(TokensVersion),
    Decoder(DecoderVersion),
}

impl Rules {
    /// A change is checked against all those that wait for the record, and nothing can stop it once it waits itself.
    pub(crate) fn serialises_changes(self) -> bool {
        self > Self::V0_5
    }
}

/// The revision of the last change of each subject.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LastChanges(OrdMap<Subject, Revision>);

impl LastChanges {
    /// Notes a change of `subjects` at `revision`. A later note stays.
    pub fn raise(&mut self, subjects: &[Subject], revision: Revision) {
        for subject in subjects {
            let last = self.0.entry(subject.clone()).or_default();
            *last = revision.max(*last);
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn set(&mut self, subjects: &[Subject], revision: Revision) {
        self.0.extend(subjects.iter().map(|subject| (subject.clone(), revision)));
    }
}

impl Command {
    pub(crate) fn subjects(&self) -> &[Subject] {
        if let Self::Admin(change) = self { &change.subjects } else { &[] }
    }

    /// With the digest of its request.
    pub(crate) fn change_id(&self) -> Option<(ChangeId, Option<B256>)> {
        if let Self::Admin(change) = self { Some((change.basis.id?, change.basis.request)) } else { None }
    }

    /// What stands for it if it changes nothing. That has the same outcome, and needs no rows kept while it waits.
    fn without_rows(self) -> Self {
        match self {
            Self::ImportFunds(_) | Self::ImportStagedFunds(_) => Self::ImportFunds(Default::default()),
            Self::ImportTokens(_) => Self::ImportTokens(Vec::new()),
            other => other,
        }
    }
}

impl State {
    /// Keeps an earlier release's changes, made or held back, in the way of those that were checked before them.
    pub(crate) fn upgrade_subjects(&mut self) {
        for (subject, revision) in std::mem::take(&mut self.last_changes.0) {
            self.last_changes.raise(&[subject.upgraded()], revision);
        }
        self.record.upgrade_subjects();
    }

    /// Whether a command could replace or undo an earlier change. One that only adds what never was there cannot.
    ///
    /// No change is noted for what was founded, restored or stored by an earlier release, so the registries are asked too.
    pub fn could_replace(&self, subjects: &[Subject], command: &Command) -> bool {
        let is_new = match command {
            Command::ImportFunds(funds) => {
                funds.keys().all(|fund| self.funds.since(fund, self.funds.version).is_none())
            }
            Command::ImportTokens(_) => self.tokens.iter(self.tokens.version).next().is_none(),
            Command::ClosePeriod(_) => return false,
            Command::AddAbi(_) => self.decoders.history().next().is_none(),
            Command::PutUser(user) => !self.access.users.contains_key(&user.name),
            _ => false,
        };
        !is_new || subjects.iter().any(|subject| self.last_changes.0.contains_key(subject))
    }

    /// Admits an admin's command unless it was overtaken, and shuts out all others on its subjects that were checked before.
    ///
    /// It does so whatever then becomes of the command. An admin who was told that a user does not exist, or that an
    /// import changed nothing, relies on that as much as on any other reply.
    pub(crate) fn admit(&mut self, command: Command) -> Result<Command, Refusal> {
        let Command::Admin(change) = command else { return Ok(command) };
        let AdminChange { admin, checked_at, subjects, mut command, basis } = *change;
        // An attempt is overtaken by an earlier one of its own, whichever revision it names.
        let receipt = basis.id.and_then(|id| self.receipt(id));
        require!(
            receipt.is_none_or(|receipt| receipt.is_of(basis.request)),
            "another change has had this ID, so this one was not made: draw a new ID for each change"
        );
        let checked_at = receipt.map_or(checked_at, |receipt| checked_at.min(receipt.before));
        // A change that waits for the archive must hold up neither a revocation nor the admin whom it is about.
        let is_newer = |subject: &Subject| self.last_changes.0.get(subject).is_some_and(|&last| last > checked_at);
        let passes = self.rules.holds_back_rights() && self.access.is_revoked_by(&command);
        let is_in_the_way = |it: &&Subject| if passes { is_newer(it) } else { self.has_changed(it, checked_at) };
        let overtaken = subjects.iter().find(is_in_the_way).cloned();
        // One who has signed in is an admin by way of a group.
        let by_group = Some(Subject::SignIn).filter(|it| !self.access.users.contains_key(&admin) && is_newer(it));
        let is_repeat = (overtaken.is_some() || by_group.is_some()) && self.will_be_in_force(&subjects, &command);
        let author = if self.rules.serialises_changes() { Subject::user(&admin) } else { Subject::User(admin) };
        let obstacles = [
            overtaken.filter(|_| !is_repeat),
            is_newer(&author).then(|| author.clone()),
            by_group.filter(|_| !is_repeat),
            basis.token_hash.is_some_and(|hash| !self.access.administers(hash)).then_some(author),
            basis.newest.iter().find_map(|&version| self.replaced(version)).filter(|_| !is_repeat || receipt.is_none()),
        ];
        if let Some(subject) = obstacles.into_iter().flatten().next() {
            return Err(Refusal::Overtaken(subject));
        }
        if self.rules.serialises_changes() {
            command = if is_repeat { command.without_rows() } else { self.ready_to_apply(command)? };
        }
        self.last_changes.raise(&subjects, self.revision);
        Ok(command)
    }

    /// Whether a view of `revision` lacks a change of `subject`. No view has one that is held back.
    pub fn has_changed(&self, subject: &Subject, revision: Revision) -> bool {
        let is_held = || self.record.held().any(|(_, subjects)| subjects.contains(subject));
        match self.last_changes.0.get(subject) {
            Some(&last) if last > revision => true,
            // Whatever is held back was noted after the record's end, and so no other subject needs a search.
            Some(&last) => self.rules.serialises_changes() && last > self.recorded_revision() && is_held(),
            None => false,
        }
    }

    /// The registry of `version`, if that has a newer one or is about to.
    fn replaced(&self, version: Version) -> Option<Subject> {
        let (registry, is_newest) = match version {
            Version::Funds(version) => (Subject::Funds, version == self.funds.version),
            Version::Tokens(version) => (Subject::Tokens, version == self.tokens.version),
            Version::Decoder(version) => (Subject::Abis, version == self.decoders.newest()),
        };
        let changes_it = |(command, _): (&Command, _)| match command {
            Command::ImportFunds(_) | Command::ImportStagedFunds(_) | Command::RemoveFund(_) => {
                registry == Subject::Funds
            }
            Command::ImportTokens(_) => registry == Subject::Tokens,
            Command::AddAbi(_) => registry == Subject::Abis,
            _ => false,
        };
        (!is_newest || self.record.held().any(changes_it)).then_some(registry)
    }

    /// Refuses a command that nothing has overtaken, if it would fail once it is recorded, clashes with another subject
    /// or does not fit.
    fn ready_to_apply(&self, command: Command) -> Result<Command, Refusal> {
        match &command {
            Command::ImportStagedFunds(import) if !self.staging.has_all_of(*import) => {
                return self.is_in_force(&command).then(|| command.without_rows()).ok_or(Refusal::Interrupted);
            }
            Command::ClosePeriod(period) => self.periods.clone().close(*period.clone())?,
            Command::PutUser(user) => {
                let access = self.coming_access();
                let holder = access.listed_holder(user.token_hash);
                require!(holder.is_none_or(|holder| holder.name == user.name), "a token is one user's alone");
            }
            _ => {}
        }
        self.check_room(&command).map(|()| command)
    }

    /// Whether `command` would change nothing after those that are held back, as when it repeats one of them.
    fn will_be_in_force(&self, subjects: &[Subject], command: &Command) -> bool {
        if !self.rules.serialises_changes() {
            return self.was_taken_to_be_in_force(command);
        }
        let (mut ahead, subjects) = (self.clone(), BTreeSet::from_iter(subjects));
        let mut before = self.record.held().filter(|(_, theirs)| theirs.iter().any(|it| subjects.contains(it)));
        before.all(|(held, _)| ahead.execute(0, held.clone()).is_ok()) && ahead.is_in_force(command)
    }

    /// How 0.5.0 judged that.
    fn was_taken_to_be_in_force(&self, command: &Command) -> bool {
        match (command, self.record.held().last()) {
            (Command::AddAbi(_) | Command::ClosePeriod(_), _) => false,
            (
                Command::ImportFunds(_)
                | Command::ImportStagedFunds(_)
                | Command::RemoveFund(_)
                | Command::ImportTokens(_),
                Some((last, _)),
            ) => last == command,
            _ => self.is_in_force(command),
        }
    }

    /// Whether `command` would change nothing in this state.
    pub(crate) fn is_in_force(&self, command: &Command) -> bool {
        let is_signed_out =
            |name| self.access.sessions.people.values().all(|session| !self.rules.is_one_name(&session.name, name));
        match command {
            Command::ImportFunds(funds) => self.funds.clone().import(funds.clone()) == self.funds.version,
            Command::ImportStagedFunds(import) => {
                self.clone().import_staged(*import) == Ok(Outcome::Funds(self.funds.version))
            }
            Command::RemoveFund(name) => self.funds.since(name, self.funds.version).is_none(),
            Command::ImportTokens(tokens) => self.tokens.clone().import(tokens.clone()) == self.tokens.version,
            Command::AddAbi(abi) => self.decoders.clone().add(abi.clone()) == self.decoders.newest(),
            Command::ClosePeriod(period) => self.periods.get(period.name).is_ok_and(|it| it.terms == period.terms),
            Command::PutUser(user) => self.access.users.get(&user.name) == Some(user),
            Command::RemoveUser(name) => !self.access.users.contains_key(name),
            Command::SetDraining { node, draining } => self.nodes.get(node).is_some_and(|it| it.draining == *draining),
            Command::RemoveNode { node, .. } => self.nodes.is_removed(node),
            Command::Sessions(SessionChange::Configure(sign_in)) => self.access.sign_in == *sign_in,
            Command::Sessions(SessionChange::SignOut(name)) => is_signed_out(name),
            Command::Sessions(SessionChange::SignOutAt(name, time)) => {
                is_signed_out(name) && self.access.sessions.voids(name, *time)
            }
            Command::Noop => true,
            _ => false,
        }
    }
}
