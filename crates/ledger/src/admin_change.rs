//! Optimistic concurrency for admins' changes.
//!
//! A change is checked against one state and committed to a later one, and it may arrive long after its sender has given
//! up. So it names the revision that it was checked against, and is refused if another change has had its subject since.

use crate::{Command, NodeName, Outcome, Refusal, Revision, SessionChange, State};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::fmt;

/// What a change is about. Changes with no subject in common do not depend on their order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// By what all spellings of its name share.
    Fund(String),
    Tokens,
    Abis,
    User(String),
    SigningKey,
    Node(NodeName),
    /// Which nodes the cluster has.
    Membership,
    SignIn,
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

    pub fn set(&mut self, subjects: &[Subject], revision: Revision) {
        self.0.extend(subjects.iter().map(|subject| (subject.clone(), revision)));
    }
}

impl Command {
    pub(crate) fn subjects(&self) -> &[Subject] {
        if let Self::Admin(change) = self { &change.subjects } else { &[] }
    }
}

impl State {
    /// Whether a command could replace or undo an earlier change. One that only adds what never was there cannot.
    ///
    /// No change is noted for what was founded, restored or stored by an earlier release, so the registries are asked too.
    pub fn could_replace(&self, subjects: &[Subject], command: &Command) -> bool {
        let is_new = match command {
            Command::ImportFunds(funds) => {
                funds.keys().all(|fund| self.funds.since(fund, self.funds.version).is_none())
            }
            Command::ImportTokens(_) => self.tokens.iter(self.tokens.version).next().is_none(),
            Command::ClosePeriod(_) => true,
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
        let AdminChange { admin, checked_at, subjects, command } = *change;
        // One who has signed in is an admin by way of a group.
        let by_group = (!self.access.users.contains_key(&admin)).then_some(&Subject::SignIn);
        let is_newer = |subject: &&Subject| self.last_changes.0.get(*subject).is_some_and(|&last| last > checked_at);
        let overtaken = subjects.iter().find(is_newer).filter(|_| !self.is_in_force(&command));
        if let Some(subject) = overtaken.or(Some(&Subject::User(admin)).filter(is_newer)) {
            return Err(Refusal::Overtaken(subject.clone()));
        } else if by_group.filter(is_newer).is_some() && !self.is_in_force(&command) {
            return Err(Refusal::Overtaken(Subject::SignIn));
        }
        self.last_changes.raise(&subjects, self.revision);
        Ok(command)
    }

    /// Whether `command` would change nothing, as when it repeats an attempt whose reply was lost.
    fn is_in_force(&self, command: &Command) -> bool {
        match command {
            // One that waits for the record may yet change what these are compared with.
            Command::ImportFunds(_)
            | Command::ImportStagedFunds(_)
            | Command::RemoveFund(_)
            | Command::ImportTokens(_)
                if self.record.last_held().is_some() =>
            {
                self.record.last_held() == Some(command)
            }
            Command::ImportFunds(funds) => self.funds.clone().import(funds.clone()) == self.funds.version,
            Command::ImportStagedFunds(import) => {
                self.clone().import_staged(*import) == Ok(Outcome::Funds(self.funds.version))
            }
            Command::RemoveFund(name) => self.funds.since(name, self.funds.version).is_none(),
            Command::ImportTokens(tokens) => self.tokens.clone().import(tokens.clone()) == self.tokens.version,
            Command::PutUser(user) => self.access.users.get(&user.name) == Some(user),
            Command::RemoveUser(name) => !self.access.users.contains_key(name),
            Command::SetDraining { node, draining } => self.nodes.get(node).is_some_and(|it| it.draining == *draining),
            Command::RemoveNode { node, .. } => self.nodes.is_removed(node),
            Command::Sessions(SessionChange::Configure(sign_in)) => self.access.sign_in == *sign_in,
            Command::Sessions(SessionChange::SignOut(name)) => {
                self.access.sessions.people.values().all(|session| session.name != *name)
            }
            Command::Noop => true,
            _ => false,
        }
    }
}
