//! SQL names for events and their fields.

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
fn snake_case(name: &str) -> String {
    let chars: Vec<char> = name.chars().collect();
    let mut spaced = String::new();
    for (at, &char) in chars.iter().enumerate() {
        let ends_capitals = chars.get(at + 1).is_some_and(char::is_ascii_lowercase);
        if char.is_ascii_uppercase() && at > 0 && (!chars[at - 1].is_ascii_uppercase() || ends_capitals) {
            spaced.push(' ');
        }
        spaced.push(if char.is_ascii_alphanumeric() { char.to_ascii_lowercase() } else { ' ' });
    }
    let mut name = spaced.split_whitespace().collect::<Vec<_>>().join("_");
    if !name.starts_with(|char: char| char.is_ascii_lowercase()) {
        name.insert(0, '_');
    }
    name.truncate(MAX_NAME_CHARS);
    name
}
