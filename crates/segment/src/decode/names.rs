//! SQL names for events and their fields.

use convert_case::Boundary::{Acronym, DigitUpper, LowerUpper, Space};
use std::collections::BTreeSet;

/// Characters before any suffix. PostgreSQL's clients expect at most 63 in all.
const MAX_NAME_CHARS: usize = 56;

/// SQL's tables that do not come from segments. No new event may take their names.
#[derive(Clone, Copy, PartialEq)]
pub enum OtherTable {
    Funds,
    Tokens,
    Gaps,
    Breaks,
    Books,
}

impl OtherTable {
    pub const ALL: [Self; 5] = [Self::Funds, Self::Tokens, Self::Gaps, Self::Breaks, Self::Books];

    pub fn name(self) -> &'static str {
        match self {
            Self::Funds => "funds",
            Self::Tokens => "tokens",
            Self::Gaps => "gaps",
            Self::Breaks => "breaks",
            Self::Books => "books",
        }
    }

    /// SQL finds them in no other way, so none can exist and not be reserved.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|table| table.name() == name)
    }
}

/// The names taken in one scope.
#[derive(Default)]
pub struct Names(BTreeSet<String>);

impl Names {
    /// Leaves as it is whatever has one of them already.
    pub fn reserve(&mut self, names: impl IntoIterator<Item = String>) {
        self.0.extend(names);
    }

    /// Takes the first of `wishes` that is free, or else the last with the lowest free suffix from `_2`.
    pub fn take(&mut self, wishes: &[&str]) -> String {
        let wishes: Vec<String> = wishes.iter().map(|wish| snake_case(wish)).collect();
        let numbered = (2..).map(|nth| format!("{}_{nth}", wishes[wishes.len() - 1]));
        wishes.iter().cloned().chain(numbered).find(|name| self.0.insert(name.clone())).expect("numbers do not run out")
    }
}

/// `amount0In` becomes `amount0_in`, `_tokenID` `token_id`, and `NFTSold` `nft_sold`.
pub fn snake_case(name: &str) -> String {
    let spaced = name.replace(|char: char| !char.is_ascii_alphanumeric(), " ");
    let mut words = convert_case::split(&spaced, &[Space, LowerUpper, DigitUpper, Acronym]);
    words.retain(|word| !word.is_empty());
    let mut name = words.join("_").to_ascii_lowercase();
    if !name.starts_with(|char: char| char.is_ascii_lowercase()) {
        name.insert(0, '_');
    }
    name.truncate(MAX_NAME_CHARS);
    name
}
