//! Bounds what admins can put in the ledger. Every node holds all of it in memory, and reads it again at each start.
//!
//! Bytes are estimates of that memory. They decide whether a change is committed, so they are constants of the format.

use crate::funds::Wallets;
use crate::{Abi, Command, Genesis, Period, Refusal, SessionChange, SignIn, State, User};
use std::collections::BTreeSet;
use std::iter::Sum;

/// The funds that a list may have.
pub const MAX_FUNDS: usize = 250_000;

/// The longest name that a change may give for something which does not exist.
const MAX_NAME_BYTES: usize = 256;

/// What a user, a group, a period or an ABI takes beside its text.
const ENTRY_BYTES: usize = 256;

/// What each of a user's or a group's funds takes beside its name.
const GRANT_BYTES: usize = 48;

/// How many things there are, and what they take with their earlier versions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Size {
    pub count: usize,
    pub bytes: usize,
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |a, b| Self { count: a.count + b.count, bytes: a.bytes + b.bytes })
    }
}

impl Size {
    fn counted(count: usize) -> Self {
        Self { count, bytes: 0 }
    }

    fn entry(text_bytes: usize) -> Self {
        Self { count: 1, bytes: ENTRY_BYTES + text_bytes }
    }

    fn beyond(self, earlier: Option<Self>) -> Self {
        let Self { count, bytes } = earlier.unwrap_or_default();
        Self { count: self.count.saturating_sub(count), bytes: self.bytes.saturating_sub(bytes) }
    }

    fn of_grantee(name: &str, funds: &Option<BTreeSet<String>>) -> Self {
        Self::entry(name.len() + funds.iter().flatten().map(|fund| GRANT_BYTES + fund.len()).sum::<usize>())
    }

    fn of_user(user: &User) -> Self {
        Self::of_grantee(&user.name, &user.funds)
    }

    fn of_groups(sign_in: &SignIn) -> Self {
        sign_in.groups.iter().map(|(name, rights)| Self::of_grantee(name, &rights.funds)).sum()
    }

    fn of_abi(abi: &Abi) -> Self {
        Self::entry(abi.name.len() + abi.json.len())
    }

    fn of_period(Period { terms, closed_by, .. }: &Period) -> Self {
        Self::entry(terms.after.iter().chain([&terms.at, closed_by]).map(String::len).sum())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Funds,
    Tokens,
    Abis,
    Users,
    Groups,
    Periods,
    Keys,
    /// Those that changes have had as their subjects, beyond the funds'. They are kept to shut out delayed changes.
    Names,
}

impl Part {
    /// What it holds, how many of those it may hold, and in how many MiB.
    fn limit(self) -> (&'static str, usize, usize) {
        match self {
            Self::Funds => ("funds", MAX_FUNDS, 1024),
            Self::Tokens => ("tokens", 3_000_000, 512),
            Self::Abis => ("ABIs", 10_000, 64),
            Self::Users => ("users", 50_000, 256),
            Self::Groups => ("groups", 50_000, 64),
            Self::Periods => ("periods", 100_000, 64),
            Self::Keys => ("signing keys", 10_000, 0),
            Self::Names => ("names of past changes", 500_000, 0),
        }
    }

    /// A part that is over a limit already, as an earlier release may have left it, takes whatever does not add to that.
    fn check(self, growth: Size, total: Size) -> Result<(), Refusal> {
        let (what, count, mib) = self.limit();
        if growth.count > 0 && total.count > count {
            return Err(Refusal::Full(format!("{count} {what}, and this change would make {}", total.count)));
        }
        if growth.bytes > 0 && total.bytes > mib << 20 {
            let total = total.bytes.div_ceil(1 << 20);
            return Err(Refusal::Full(format!("{mib} MiB of {what}, and this change would make {total}")));
        }
        Ok(())
    }
}

impl Genesis {
    /// Refuses a new cluster's lists if they are past a limit. Those of a backup are taken as they are.
    pub fn check_size(&self) -> Result<(), Refusal> {
        let Self { funds, tokens, decoders, .. } = self.clone();
        let state = State { funds, tokens, decoders, ..State::default() };
        let sizes = [Part::Funds, Part::Tokens, Part::Abis].map(|part| (part, state.size(part)));
        sizes.into_iter().try_for_each(|(part, size)| part.check(size, size))
    }
}

impl State {
    /// Refuses an admin's command that would take a part past its limit, once those that wait for the record are made.
    pub fn check_room(&self, command: &Command) -> Result<(), Refusal> {
        if let Some(name) = self.unknown_name(command) {
            if name.len() > MAX_NAME_BYTES {
                return Err(Refusal::Full(format!("{MAX_NAME_BYTES} bytes in a name")));
            }
            Part::Names.check(Size::counted(1), Size::counted(self.size(Part::Names).count + 1))?;
        }
        let Some((part, growth)) = self.growth(command).filter(|it| it.1 != Size::default()) else { return Ok(()) };
        let held = self.record.held().filter_map(|(command, _)| self.growth(command)).filter(|it| it.0 == part);
        part.check(growth, held.map(|it| it.1).chain([self.size(part), growth]).sum())
    }

    /// What the funds and tokens would take together after a command, if it adds to them.
    pub fn bytes_of_lists_after(&self, command: &Command) -> Option<usize> {
        let (_, growth) =
            self.growth(command).filter(|it| matches!(it.0, Part::Funds | Part::Tokens) && it.1.bytes > 0)?;
        Some(self.funds.size().bytes + self.tokens.size().bytes + growth.bytes)
    }

    fn size(&self, part: Part) -> Size {
        match part {
            Part::Funds => self.funds.size(),
            Part::Tokens => self.tokens.size(),
            Part::Abis => self.decoders.history().map(|(_, abi)| Size::of_abi(abi)).sum(),
            Part::Users => self.access.users.values().map(Size::of_user).sum(),
            Part::Groups => self.access.sign_in.as_deref().map(Size::of_groups).unwrap_or_default(),
            Part::Periods => self.periods.iter().map(Size::of_period).sum(),
            Part::Keys => Size::counted(self.access.cluster_keys.len()),
            Part::Names => Size::counted(self.last_changes.count().saturating_sub(self.funds.ever_listed())),
        }
    }

    /// What a command adds, and to which part.
    fn growth(&self, command: &Command) -> Option<(Part, Size)> {
        Some(match command {
            Command::ImportFunds(funds) => {
                let of_fund = |(name, rows): (&String, &Vec<_>)| self.funds.growth(name, &Wallets::new(rows.clone()));
                (Part::Funds, funds.iter().map(of_fund).sum())
            }
            Command::ImportStagedFunds(import) => {
                (Part::Funds, self.staging.funds_of(*import).map(|(name, rows)| self.funds.growth(name, rows)).sum())
            }
            Command::ImportTokens(tokens) => {
                (Part::Tokens, tokens.iter().map(|(address, token)| self.tokens.growth(address, token)).sum())
            }
            Command::AddAbi(abi) if self.decoders.history().all(|(_, known)| known.json != abi.json) => {
                (Part::Abis, Size::of_abi(abi))
            }
            Command::PutUser(user) => {
                (Part::Users, Size::of_user(user).beyond(self.access.users.get(&user.name).map(Size::of_user)))
            }
            Command::Sessions(SessionChange::Configure(Some(sign_in))) => {
                (Part::Groups, Size::of_groups(sign_in).beyond(Some(self.size(Part::Groups))))
            }
            Command::ClosePeriod(period) if self.periods.get(period.name).is_err() => {
                (Part::Periods, Size::of_period(period))
            }
            Command::RotateSigningKey { .. } => (Part::Keys, Size::counted(1)),
            _ => return None,
        })
    }

    /// The user, fund or node that a command names, if there is no such one.
    fn unknown_name<'a>(&self, command: &'a Command) -> Option<&'a str> {
        let (name, is_known) = match command {
            Command::PutUser(User { name, .. }) | Command::RemoveUser(name) => {
                (name.as_str(), self.access.users.contains_key(name))
            }
            Command::Sessions(SessionChange::SignOut(name) | SessionChange::SignOutAt(name, _)) => {
                (name.as_str(), self.access.sessions.people.values().any(|it| User::is_one_name(&it.name, name)))
            }
            Command::RemoveFund(name) => (name.as_str(), self.funds.has_had(name)),
            Command::SetDraining { node, .. } | Command::RemoveNode { node, .. } => {
                (node.as_str(), self.nodes.get(node).is_some())
            }
            _ => return None,
        };
        (!is_known).then_some(name)
    }
}
