//! A change of a user or of the settings of sign-in takes effect in two steps.
//!
//! What it takes away is gone at its commit, since a revocation must work without the archive. What it gives is held back
//! until it is recorded, so nobody sees or uses a right that older disks could lose.
//!
//! A revocation may pass a change that waits. It then takes the same away from that change, which would otherwise give
//! the right back for a while. If it carries a whole user or whole settings, its sender cannot have seen what that change
//! gives, and replaces it. So that change is refused, and is never acknowledged and then lost.

use crate::stored::Rules;
use crate::{Access, Command, Refusal, Rights, Role, SessionChange, SignIn, State, User};
use corvid::B256;
use std::sync::Arc;

/// No token has this hash. A user has it from the end of one token until the next is recorded.
const NO_TOKEN: B256 = B256::ZERO;

impl Rules {
    pub(crate) fn holds_back_rights(self) -> bool {
        self > Self::V0_6
    }

    fn refuses_replaced_changes(self) -> bool {
        self > Self::V0_7
    }
}

impl Rights {
    /// What both allow.
    fn within(&self, other: &Self) -> Self {
        let funds = match (&self.funds, &other.funds) {
            (Some(own), Some(theirs)) => Some(own & theirs),
            (own, theirs) => own.as_ref().or(theirs.as_ref()).cloned(),
        };
        Self { role: if other.role == Role::Admin { self.role } else { Role::Analyst }, funds }
    }
}

impl User {
    /// This user, without the rights and the token that `next` lacks.
    fn within(&self, next: &Self) -> Self {
        let [own, theirs] = [self, next].map(|user| Rights { role: user.role, funds: user.funds.clone() });
        let Rights { role, funds } = own.within(&theirs);
        let token_hash = if self.token_hash == next.token_hash { self.token_hash } else { NO_TOKEN };
        Self { name: self.name.clone(), role, funds, token_hash }
    }
}

/// The `settings`, without the rights that `next` lacks. Two providers or audiences have none in common.
fn settings_within(settings: &Option<Arc<SignIn>>, next: &Option<Arc<SignIn>>) -> Option<Arc<SignIn>> {
    let (own, next) = settings.as_ref().zip(next.as_ref()).filter(|(own, next)| own.identity() == next.identity())?;
    let shared = |(name, rights): (&String, &Rights)| Some((name.clone(), rights.within(next.groups.get(name)?)));
    Some(Arc::new(SignIn {
        revocation_seconds: own.revocation_seconds.min(next.revocation_seconds),
        session_hours: own.session_hours.min(next.session_hours),
        groups: own.groups.iter().filter_map(shared).collect(),
        ..SignIn::clone(own)
    }))
}

impl Command {
    fn may_give_rights(&self) -> bool {
        matches!(self, Self::PutUser(_) | Self::Sessions(SessionChange::Configure(_)))
    }

    pub(crate) fn changes_rights(&self) -> bool {
        self.may_give_rights() || matches!(self, Self::RemoveUser(_))
    }

    /// Whether both set one user's rights, or the settings of sign-in, and to different values.
    ///
    /// Tokens are not compared. A new one is meant to end any earlier one, whether or not its sender knew of that.
    fn is_replaced_by(&self, later: &Self) -> bool {
        match (self, later) {
            (Self::PutUser(user), Self::PutUser(next)) => {
                user.name == next.name && (user.role, &user.funds) != (next.role, &next.funds)
            }
            (Self::Sessions(SessionChange::Configure(_)), Self::Sessions(SessionChange::Configure(Some(_)))) => {
                self != later
            }
            _ => false,
        }
    }

    /// This command without what `later` takes away, if both are about one user or about sign-in.
    fn within(&self, later: &Self) -> Option<Self> {
        match (self, later) {
            (Self::PutUser(user), Self::PutUser(next)) if user.name == next.name => {
                Some(Self::PutUser(user.within(next)))
            }
            (Self::PutUser(user), Self::RemoveUser(name)) if user.name == *name => Some(Self::Noop),
            (Self::Sessions(SessionChange::Configure(settings)), Self::Sessions(SessionChange::Configure(next))) => {
                Some(Self::Sessions(SessionChange::Configure(settings_within(settings, next))))
            }
            _ => None,
        }
    }
}

impl Access {
    /// The part of `command` that gives nothing.
    fn revoking_part(&self, command: &Command) -> Command {
        match command {
            Command::PutUser(next) => match self.users.get(&next.name) {
                Some(user) => Command::PutUser(user.within(next)),
                None => Command::Sessions(SessionChange::SignOut(next.name.clone())),
            },
            Command::RemoveUser(name) if !self.users.contains_key(name) => Command::Noop,
            Command::Sessions(SessionChange::Configure(next)) => {
                Command::Sessions(SessionChange::Configure(settings_within(&self.sign_in, next)))
            }
            other => other.clone(),
        }
    }

    /// Whether `command` is meant to take a right away.
    pub(crate) fn is_revoked_by(&self, command: &Command) -> bool {
        match command {
            Command::PutUser(next) => self.users.get(&next.name).is_some_and(|user| !next.covers(user)),
            Command::Sessions(SessionChange::Configure(next)) => {
                next.is_none() || settings_within(&self.sign_in, next) != self.sign_in
            }
            Command::RemoveUser(_) | Command::Sessions(SessionChange::SignOut(_) | SessionChange::SignOutAt(..)) => {
                true
            }
            _ => false,
        }
    }
}

impl State {
    /// The users and settings as they will be once the changes that wait are recorded. A new change builds on these.
    pub fn coming_access(&self) -> Access {
        self.with_held_rights().access
    }

    fn with_held_rights(&self) -> Self {
        let mut ahead = self.clone();
        for (command, _) in self.record.held().filter(|(command, _)| command.may_give_rights()) {
            ahead.execute(0, command.clone()).ok();
        }
        ahead
    }

    /// Takes what `command` revokes from the changes that wait. Returns its own part that is due now, and whether the
    /// whole is to follow once it is recorded.
    pub(crate) fn split_change_of_rights(&mut self, command: &Command) -> Result<(Command, bool), Refusal> {
        let due = self.access.revoking_part(command);
        // Neither step may fail once the first is taken.
        self.with_held_rights().execute(0, command.clone())?;
        self.clone().execute(0, due.clone())?;
        if self.rules.refuses_replaced_changes() {
            self.refuse_held(|state, held| held.is_replaced_by(command) && !state.is_in_force(held));
        }
        self.record.rewrite_held(|held| held.within(command));
        Ok((due, command.may_give_rights()))
    }
}
