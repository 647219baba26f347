//! SQL names for events and their fields.

use convert_case::Boundary::{Acronym, DigitUpper, LowerUpper, Space};
use std::collections::BTreeSet;

/// Characters before any suffix. PostgreSQL's clients expect at most 63 in all.
const MAX_NAME_CHARS: usize = 56;

/// The names taken in one scope.
#[derive(Default)]
pub struct Names(BTreeSet<String>);

impl Names {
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
