//! Checks that the rows above the header of a books file can be left unread.

use super::lists::{FundNames, Lists, TokenNames};
use crate::ImportError;
use crate::header::{Header, above_header};
use crate::number::is_digits;

/// What follows `in` where a title scales the amounts.
const SCALES: [&str; 17] = [
    "hundreds",
    "thousand",
    "thousands",
    "million",
    "millions",
    "billion",
    "billions",
    "lakhs",
    "crores",
    "k",
    "m",
    "mn",
    "bn",
    "tausend",
    "tsd",
    "millionen",
    "mio",
];

pub fn check(header: &Header<7>, lists: Lists) -> Result<(), ImportError> {
    let (funds, tokens) = (FundNames::new(lists), TokenNames::new(lists));
    for title in &header.titles {
        let [fund, token, amount, ..] = header.texts(title);
        if ![fund, token, amount].contains(&"") {
            let is_amount = amount.contains(|c: char| c.is_ascii_digit()) && !amount.contains(is_in_a_word);
            let signs = [funds.knows(fund), tokens.knows(token), is_amount];
            if signs.into_iter().filter(|&sign| sign).count() > 1 {
                return Err(above_header(title));
            }
        }
        if title.cells.iter().any(states_a_scale) {
            let cause = "this title says that the amounts are scaled: write them in full, and remove it";
            return Err(ImportError::at(title.line, cause));
        }
    }
    Ok(())
}

/// A number may have an exponent.
fn is_in_a_word(character: char) -> bool {
    character.is_alphabetic() && !matches!(character, 'e' | 'E')
}

/// As in `Amounts in thousands`, `(millions)`, `USD '000` or `000s`.
fn states_a_scale(text: &str) -> bool {
    let text = text.to_lowercase();
    let words: Vec<&str> = text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
    let follows = |[before, word]: &[&str; 2]| {
        (*before == "in" && SCALES.contains(word))
            || (*before == "en" && matches!(*word, "milliers" | "millions" | "miles" | "millones"))
            || (matches!(*word, "000" | "000s") && !is_digits(before))
    };
    let is_plural = |word: &&str| matches!(*word, "thousands" | "millions" | "billions" | "000s");
    words.array_windows().any(follows)
        || words.last().is_some_and(is_plural)
        || words.array_windows().any(|[word, next]| is_plural(word) && *next == "of")
}
