//! Letter case and classes of characters, as PostgreSQL has them in the locale `C.UTF-8`.

use super::convert::strict_cast;
use crate::QueryError;
use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Each changes one character into one, whatever stands beside it. Rust's would make `SS` of `ß`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Case {
    Lower,
    Upper,
    Initials,
}

impl Case {
    pub fn apply(self, texts: &ArrayRef) -> Result<ArrayRef, QueryError> {
        let one = |text: &str| match self {
            Self::Lower if text.is_ascii() => text.to_ascii_lowercase(),
            Self::Upper if text.is_ascii() => text.to_ascii_uppercase(),
            Self::Lower => text.chars().map(lower).collect(),
            Self::Upper => text.chars().map(upper).collect(),
            Self::Initials => {
                let is_in_word = text.chars().map(|it| it.is_alphabetic() || it.is_ascii_digit());
                let after_word = [false].into_iter().chain(is_in_word);
                text.chars()
                    .zip(after_word)
                    .map(|(it, is_after)| if is_after { lower(it) } else { upper(it) })
                    .collect()
            }
        };
        let texts = strict_cast(texts, &DataType::Utf8)?;
        Ok(Arc::new(texts.as_string::<i32>().iter().map(|text| text.map(one)).collect::<StringArray>()))
    }
}

/// Whether it is a third form beside a pair of a capital and a small letter, as `ς` is beside `Σ` and `σ`.
pub(super) fn is_rare_form(letter: char) -> bool {
    let (small, capital) = (lower(letter), upper(letter));
    ![small, capital].contains(&letter) || upper(small) != capital || lower(capital) != small
}

fn lower(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

fn upper(letter: char) -> char {
    let after = |steps| char::from_u32(u32::from(letter) + steps).unwrap_or(letter);
    match (letter, letter.to_uppercase()) {
        // Greek with an iota below it.
        ('ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ', _) => after(8),
        ('ᾳ' | 'ῃ' | 'ῳ', _) => after(9),
        (_, mut capitals) if capitals.len() == 1 => capitals.next().unwrap_or(letter),
        _ => letter,
    }
}

/// A class of a regular expression, in Rust's syntax.
pub(super) fn class(written: &str) -> Option<&'static str> {
    Some(match written {
        "[:alpha:]" => r"[\p{Alphabetic}\p{Nd}--0-9]",
        "[:alnum:]" => r"[\p{Alphabetic}\p{Nd}]",
        "[:word:]" | r"\w" => r"[\p{Alphabetic}\p{Nd}_]",
        r"\W" => r"[^\p{Alphabetic}\p{Nd}_]",
        "[:upper:]" => r"[\p{Uppercase}\p{Lt}]",
        "[:lower:]" => r"[\p{Lowercase}ǅǈǋǲ]",
        "[:space:]" | r"\s" => r"[\s--\x85\xa0\u2007\u202f]",
        r"\S" => r"[\S\x85\xa0\u2007\u202f]",
        "[:cntrl:]" => r"[\p{Cc}]",
        "[:print:]" => r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]",
        "[:graph:]" => r"[[^\p{Cc}\p{Cn}\s]\xa0\u2007\u202f]",
        "[:punct:]" => r"[[^\p{Cc}\p{Cn}\s\p{Alphabetic}\p{Nd}]\xa0\u2007\u202f]",
        "[:ascii:]" => "[:ascii:]",
        "[:blank:]" => "[:blank:]",
        "[:digit:]" | r"\d" => "[0-9]",
        r"\D" => "[^0-9]",
        "[:xdigit:]" => "[:xdigit:]",
        _ => return None,
    })
}
