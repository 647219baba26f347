//! Tells a title that changes nothing, such as `Year-end books`, from any other text above a header.

use crate::dates::Written;
use crate::header::words;
use crate::number::is_digits;
use foldhash::HashSet;

/// None of them, alone or with others, gives a scale, a unit, a sign or another moment. So `in`, `tokens` and `opening` are not here.
const HARMLESS: &str = "account accounts and annual as asset assets at audited balance balances book books by closing confidential \
    crypto date digital draft end ended ending export final financial fiscal for fund funds fy general holdings journal ledger \
    list month monthly movements of on period portfolio positions quarter quarterly reconciliation report schedule sheet \
    statement summary the token transaction transactions trial unaudited wallet wallets year";

/// Any other mark may be a sign or a scale.
const PUNCTUATION: [char; 11] = [',', '.', ':', ';', '|', '/', '&', '_', '-', '\u{2013}', '\u{2014}'];

/// The time to read a title grows faster than its length.
const MOST_WORDS: usize = 64;
const MOST_BYTES: usize = 1000;

pub struct Titles(HashSet<String>);

impl Titles {
    /// They may also have these `names`.
    pub fn about<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(names.filter(|name| name.contains(char::is_alphabetic)).map(|name| words(name).collect()).collect())
    }

    /// The days that a title names, if all else in it is harmless.
    pub fn days_in(&self, title: &str) -> Option<Vec<String>> {
        let all = Vec::from_iter(title.split_whitespace().take(MOST_WORDS + 1));
        let (mut rest, mut days) =
            (Some(&all[..]).filter(|all| all.len() <= MOST_WORDS && title.len() <= MOST_BYTES)?, Vec::new());
        while !rest.is_empty() {
            let (length, day) =
                (1..=rest.len()).rev().find_map(|length| Some((length, self.read(&rest[..length])?)))?;
            days.extend(day);
            rest = &rest[length..];
        }
        Some(days)
    }

    /// `None` unless these words are a name, a date or one harmless word.
    fn read(&self, phrase: &[&str]) -> Option<Option<String>> {
        let written = phrase.join(" ");
        let is_mark = |c| PUNCTUATION.contains(&c) || ("()".contains(c) && written.contains(char::is_alphanumeric));
        let text = written.trim_matches(is_mark);
        let is_harmless = |word: &str| word.is_empty() || HARMLESS.split(' ').any(|it| it.eq_ignore_ascii_case(word));
        let is_name = || {
            let has_bare_ends =
                [phrase[0], phrase[phrase.len() - 1]].iter().all(|it| it.contains(char::is_alphanumeric));
            has_bare_ends && self.0.contains(&words(text).collect::<String>())
        };
        if text.split(PUNCTUATION).all(is_harmless) || is_name() { Some(None) } else { last_day(text).map(Some) }
    }
}

/// A date as it is written, or the last day of a month or a year.
fn last_day(text: &str) -> Option<String> {
    let is_day = |it: &Written| it.time().is_none() && matches!(it.zone(), Ok(None));
    let year = text.strip_prefix("FY").unwrap_or(text);
    if year.len() == 4 && is_digits(year) {
        Some(format!("{year}-12-31"))
    } else if Written::parse(text).is_ok_and(|it| is_day(&it)) {
        Some(text.into())
    } else {
        let (_, year) = text.split_once(' ').filter(|(month, _)| month.chars().all(char::is_alphabetic))?;
        let first = Written::parse(&format!("1 {text}")).ok().filter(is_day)?.date(|| None).ok()?;
        (year.len() == 4).then(|| first.last_of_month().to_string())
    }
}
