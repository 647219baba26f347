//! Books with the rows of funds that their reader may not see, and so cannot tell from misspelt ones by the list.

use super::BooksFile;
use crate::ImportError;
use crate::cell::quoted;
use crate::names::plain;
use crate::stand_ins::may_be_stand_in;

const NUMERALS: [&str; 20] = [
    "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix", "x", "xi", "xii", "xiii", "xiv", "xv", "xvi", "xvii",
    "xviii", "xix", "xx",
];

impl BooksFile {
    /// Takes the unlisted funds for others than `fund`, unless one may be a slip for it.
    pub fn skip_unlisted_beside(&mut self, fund: &str) -> Result<(), ImportError> {
        let is_slip = |name: &str| may_be_stand_in(name) || may_be_misspelt(name, fund) || has_stray_mark(name, fund);
        let slips = self.unlisted_funds.iter().filter(|(name, _)| is_slip(name));
        if let Some((name, &line)) = slips.min_by_key(|&(_, line)| line) {
            let cause =
                format!("fund {} may be meant for {}: correct it, or remove its rows", quoted(name), quoted(fund));
            return Err(ImportError::at(line, cause));
        }
        self.skipped_funds = std::mem::take(&mut self.unlisted_funds).into_keys().collect();
        let fund = plain(fund);
        self.skipped_funds.sort_by_cached_key(|name| strsim::osa_distance(&plain(name), &fund));
        Ok(())
    }
}

/// Whether one or two slips of the fingers part the names. `Oak II` beside `Oak I`, or `fund-12` beside `fund-13`, is another fund.
/// So is `Oak II` beside `Oak`, but `Oak` beside `Oak II` may have lost its number.
fn may_be_misspelt(name: &str, fund: &str) -> bool {
    let before_last_word = name.rsplit_once([' ', '-', '_']).map(|(stem, _)| plain(stem));
    let adds_a_word = before_last_word == Some(plain(fund));
    let (whole, own) = (plain(name), plain(fund));
    let adds_a_class = whole.starts_with(&own) && !name.ends_with(char::is_lowercase);
    let is_near = strsim::osa_distance(&whole, &own) == 1 && !adds_a_class
        || strsim::hamming(&whole, &own).is_ok_and(|wrong| wrong <= slips_in(&own));
    let ((name, its_place), (fund, own_place)) = (in_series(name), in_series(fund));
    // As in `fund-000l`, where what is left of the number counts as part of the stem.
    if is_near && own_place.is_some() && name.len() > fund.len() {
        return true;
    }
    !(adds_a_word && its_place.is_some())
        && (its_place.is_none() || own_place.is_none() || its_place == own_place)
        && strsim::osa_distance(&name, &fund) <= slips_in(&fund)
}

/// As in `fund-0001*` or `fnud-0001.`, where the mark hides the closing number. `Oak II.` beside `Oak I` is another fund.
fn has_stray_mark(name: &str, fund: &str) -> bool {
    let (bare, own) = (name.trim_end_matches(|c: char| !c.is_alphanumeric()), plain(fund));
    let is_near = strsim::osa_distance(&plain(name), &own) <= slips_in(&own) && may_be_misspelt(bare, fund);
    is_near || plain(bare) == own
}

fn slips_in(name: &str) -> usize {
    if name.chars().count() < 6 { 1 } else { 2 }
}

/// The plain name without a closing number, Roman numeral or single letter, and that in one form.
fn in_series(name: &str) -> (String, Option<String>) {
    let before_digits = name.trim_end_matches(|c: char| c.is_ascii_digit());
    if before_digits.len() < name.len() {
        return (plain(before_digits), Some(name[before_digits.len()..].trim_start_matches('0').into()));
    }
    let (stem, last) = name.rsplit_once([' ', '-', '_']).unwrap_or((name, ""));
    match NUMERALS.iter().position(|numeral| numeral.eq_ignore_ascii_case(last)) {
        Some(nth) => (plain(stem), Some((nth + 1).to_string())),
        None if last.len() == 1 && last.bytes().all(|byte| byte.is_ascii_uppercase()) => {
            (plain(stem), Some(last.into()))
        }
        None => (plain(name), None),
    }
}
