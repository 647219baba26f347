//! Checks that the titles of a books file can be left unread.

use super::lists::{FundNames, Lists, TokenNames};
use crate::ImportError;
use crate::header::{Header, above_header};
use crate::names::APOSTROPHES;
use crate::number::is_digits;

/// What follows `in` where a title scales the amounts.
const SCALES: &str =
    "hundreds thousand thousands million millions billion billions lakhs crores tausend tsd millionen mio";

/// The same, unless they start a name, as in `in M&G custody`.
const SHORT_SCALES: [&str; 4] = ["k", "m", "mn", "bn"];

/// A scale may follow one of these, as in `USD m`.
const CURRENCIES: [&str; 12] = ["usd", "eur", "gbp", "chf", "jpy", "cad", "aud", "cny", "hkd", "sgd", "inr", "sek"];
const CURRENCY_SIGNS: [char; 4] = ['$', '€', '£', '¥'];

/// What may follow a short scale, beside the code of a currency.
const UNITS: [&str; 10] = ["unless", "except", "of", "base", "tokens", "units", "dollars", "euro", "euros", "pounds"];

pub fn check(header: &Header<7>, lists: Lists) -> Result<(), ImportError> {
    let (funds, tokens) = (FundNames::new(lists), TokenNames::new(lists));
    for title in &header.titles {
        let [fund, token, amount, ..] = header.texts(title);
        if ![fund, token, amount].contains(&"") {
            let is_amount = is_like_an_amount(amount) && (tokens.knows(token) || !is_label_of(token, amount));
            let signs = [funds.knows(fund), tokens.knows(token), is_amount];
            if signs.into_iter().filter(|&sign| sign).count() > 1 {
                return Err(above_header(title));
            }
        }
        check_unscaled(title.cells.iter(), amount).map_err(|cause| ImportError::at(title.line, cause))?;
    }
    Ok(())
}

/// Checks a row that gives no balance. A spreadsheet saves a typed `'000` without its apostrophe.
pub fn check_unscaled<'a>(cells: impl IntoIterator<Item = &'a str>, amount: &str) -> Result<(), &'static str> {
    if amount == "000" || cells.into_iter().any(states_a_scale) {
        return Err("this title says that the amounts are scaled: write them in full, and remove it");
    }
    Ok(())
}

/// Digits, perhaps with an exponent, that are no date or time.
fn is_like_an_amount(text: &str) -> bool {
    let is_in_a_word = |c: char| c.is_alphabetic() && !matches!(c, 'e' | 'E');
    let groups = |separator| text.split(separator).filter(|group| is_digits(group)).collect::<Vec<_>>();
    let is_date = text.contains(['/', ':'])
        || groups('-').len() > 1
        || matches!(groups('.')[..], [_, month, _] if month.len() < 3);
    text.contains(|c: char| c.is_ascii_digit()) && !text.contains(is_in_a_word) && !is_date
}

/// As in `Trial balance,2026` or `As of block,9000`.
fn is_label_of(text: &str, number: &str) -> bool {
    let is_year = number.parse().is_ok_and(|year: u16| (2000..2100).contains(&year));
    let is_prose = text.chars().skip(1).take(2).all(char::is_lowercase) && text.starts_with(char::is_uppercase)
        || text.contains(' ');
    let last_word = text.trim_end_matches(':').rsplit(' ').next().unwrap_or(text);
    (is_year && is_prose) || matches!(last_word, "block" | "Block" | "page" | "Page")
}

/// As in `Amounts in thousands`, `(millions)`, `EUR bn`, `US$m`, `USD '000`, `$000` or `000s`.
fn states_a_scale(text: &str) -> bool {
    let is_code = |piece: &&str| piece.contains("-000") || piece.contains("000-");
    let pieces = text.split_whitespace().filter(|piece| !is_code(piece));
    let written: Vec<&str> =
        pieces.flat_map(|piece| piece.split(|c: char| !c.is_alphanumeric())).filter(|word| !word.is_empty()).collect();
    let words: Vec<String> = written.iter().map(|word| word.to_lowercase()).collect();
    let is_unit = |nth: usize| {
        let is_currency = |word: &str| word.len() == 3 || (word.len() > 3 && !word.contains(char::is_lowercase));
        written.get(nth).is_none_or(|word| is_currency(word) || UNITS.contains(&&*words[nth]))
    };
    let around = |nth: usize| text.split_at(written[nth].as_ptr().addr() - text.as_ptr().addr());
    let follows_sign = |nth: usize| around(nth).0.trim_end().trim_end_matches(APOSTROPHES).ends_with(CURRENCY_SIGNS);
    let stands_apart =
        |nth: usize| follows_sign(nth) || around(nth).1[written[nth].len()..].trim_start().starts_with([',', ';', ')']);
    let is_scale = |word: &str| SHORT_SCALES.contains(&word) || SCALES.split(' ').any(|scale| scale == word);
    let scales_currency = |(nth, word): (usize, &String)| {
        let follows_code = nth > 0 && CURRENCIES.contains(&&*words[nth - 1]);
        // In capitals, as `USDM` or `TUSD`, such a word is a token's symbol.
        let is_joined = matches!(written[nth], "TEUR" | "kEUR" | "kUSD" | "TCHF")
            || CURRENCIES.iter().filter_map(|code| written[nth].strip_prefix(&code.to_uppercase())).any(is_scale);
        let starts_name =
            matches!(around(nth).1.as_bytes()[written[nth].len()..], [b'&', ..] | [b'-', b'0'..=b'9', ..]);
        is_joined || is_scale(word) && (follows_code || follows_sign(nth)) && !starts_name
    };
    // An apostrophe straight after a digit sets off thousands.
    let is_marked_zeros = |nth: usize| {
        let before = around(nth).0;
        let is_elided = before.strip_suffix(APOSTROPHES).is_some_and(|rest| !rest.ends_with(char::is_numeric));
        written[nth] == "000" && (is_elided || follows_sign(nth) || before.ends_with('('))
    };
    let is_plural = |word: &str| matches!(word, "thousands" | "millions" | "billions" | "000s");
    let follows = |(nth, [before, word]): (usize, &[String; 2])| match (&**before, &**word) {
        ("in", word) if SHORT_SCALES.contains(&word) => stands_apart(nth + 1) || is_unit(nth + 2),
        // As in `v1.000`.
        (before, "000") if before.ends_with(char::is_numeric) && around(nth + 1).0.ends_with('.') => false,
        (before, "000" | "000s") => !is_digits(before),
        ("in", word) => is_scale(word),
        ("en", word) => matches!(word, "milliers" | "millions" | "miles" | "millones"),
        (before, word) => is_plural(before) && word == "of",
    };
    // A name has a capital, as in `Ten Millions Fund`.
    let is_plain_plural =
        |(nth, word): (usize, &String)| is_plural(word) && (written[nth] == word || nth + 1 == words.len());
    (0..words.len()).any(is_marked_zeros)
        || words.array_windows().enumerate().any(follows)
        || words.iter().enumerate().any(|word| scales_currency(word) || is_plain_plural(word))
}
