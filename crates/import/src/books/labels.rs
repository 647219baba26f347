//! Reads the labels of totals.

use super::lists::{FundNames, Lists, TokenNames};
use crate::header::same_words;
use crate::unread::says_something;

/// What says only that a row is a total. Any other word must be a fund or a token, or else be named by the user.
const WORDS: &str = "total totals subtotal subtotals sub grand sum summe gesamt zwischensumme totale totaal";

/// Those of `labels`, each with its line, that say more than what they are the total of.
pub fn unread(labels: Vec<(u64, String)>, lists: Lists) -> impl Iterator<Item = (u64, String)> {
    let (funds, tokens) = (FundNames::new(lists), TokenNames::new(lists));
    labels.into_iter().filter(move |(_, label)| {
        let is_other = |word: &&str| says_something(word) && !WORDS.split(' ').any(|known| same_words(known, word));
        let words: Vec<&str> = label.split_whitespace().collect();
        let Some((first, last)) = words.iter().position(is_other).zip(words.iter().rposition(is_other)) else {
            return false;
        };
        let subject = words[first..=last].join(" ");
        !funds.knows(&subject) && !tokens.knows(&subject)
    })
}
