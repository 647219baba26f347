//! The words of the warnings that answers and certificates carry. Interfaces only show them.

use crate::Stamp;
use std::fmt;

/// What a reader must not miss, though the answer is right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Warning {
    /// [`Stamp::chain_warning`].
    Chain(String),
    LacksNativeCoin,
    NegativeBalances(u64),
    UnexplainedEvents(u64),
    UnexplainedTokens(u64),
    UndecodedEvents(u64),
    UndecodedTokens(u64),
    SharedWallets(u64),
    MatchedWithoutHash(u64),
    MatchedAsNetAmount(u64),
}

const IMPOSSIBLE: &str = "No balance can be below zero, so events of that token are missing or misread";

/// Those that any answer with this bound has.
pub fn of_bound(stamp: &Stamp) -> Vec<Warning> {
    let coin = stamp.lacks_native_coin.then_some(Warning::LacksNativeCoin);
    stamp.chain_warning().map(Warning::Chain).into_iter().chain(coin).collect()
}

/// In words, without those that count nothing.
pub fn lines(warnings: impl IntoIterator<Item = Warning>) -> Vec<String> {
    warnings.into_iter().filter_map(|warning| warning.line()).collect()
}

/// The one form of a warning with a count. Clients add up the counts of pages' lines that are otherwise the same.
pub fn counted(count: u64, what: &str, more: &str) -> Option<String> {
    (count > 0).then(|| format!("{what}: {count}. {more}."))
}

/// A line up to its count, or to the end of its first clause.
pub fn headline(line: &str) -> &str {
    line.split([':', ',', '.']).next().unwrap_or_default()
}

impl Warning {
    fn line(&self) -> Option<String> {
        match *self {
            Self::Chain(ref line) => Some(line.clone()),
            Self::LacksNativeCoin => {
                Some("This leaves out the native coin, which has no events. `ledgerproof balances` shows it.".into())
            }
            Self::NegativeBalances(count) => counted(count, "Negative balances", IMPOSSIBLE),
            Self::UnexplainedEvents(count) => counted(
                count,
                "Tokens' events that name these wallets and are in no balance",
                "They may have moved assets that the rows leave out, or be items' moves whose count is a guess. \
                 `ledgerproof unexplained` lists them",
            ),
            Self::UnexplainedTokens(count) => counted(
                count,
                "Tokens here that have emitted events which no rule counts",
                "Their real balances may differ",
            ),
            Self::UndecodedEvents(count) => {
                counted(count, "Undecoded events that name these wallets", "No ABI explains them")
            }
            Self::UndecodedTokens(count) => {
                counted(count, "Tokens here that have emitted undecoded events", "No ABI explains those events")
            }
            Self::SharedWallets(count) => counted(
                count,
                "Wallets that several funds own at once",
                "Each of those funds counts such a wallet in full",
            ),
            Self::MatchedWithoutHash(count) => {
                counted(count, "Rows that match by amount and date alone", "Errors that cancel may pass among them")
            }
            Self::MatchedAsNetAmount(count) => {
                counted(count, "Rows that match as a day's net amount", "They do not show all that came and went")
            }
        }
    }

    /// Its line, if it has one, as it holds for any count but zero.
    pub fn without_count(&self) -> Option<String> {
        let line = self.line()?;
        let parts = line.split_once(": ").and_then(|(what, rest)| Some((what, rest.split_once(". ")?)));
        let counted = parts.filter(|(_, (count, _))| count.parse::<u64>().is_ok());
        Some(counted.map_or_else(|| line.clone(), |(what, (_, more))| format!("{what}. {more}")))
    }

    /// For the heading of a CSV file, which has no comma.
    pub fn briefly(&self) -> String {
        match self {
            Self::LacksNativeCoin => "without the native coin".into(),
            Self::Chain(line) => headline(line).into(),
            counted => counted.to_string().split('.').next().unwrap_or_default().into(),
        }
    }
}

impl fmt::Display for Warning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.line().unwrap_or_default())
    }
}
