//! Tells when two names of a fund or a token are spellings of one.

use std::{cell::OnceCell, hash::BuildHasher};
use unicode_normalization::UnicodeNormalization;

pub const QUOTATION_MARKS: [char; 4] = ['"', '\u{201c}', '\u{201d}', '\u{201e}'];
pub const APOSTROPHES: [char; 3] = ['\'', '\u{2018}', '\u{2019}'];

/// The same for all spellings of a name, and seldom for others.
pub fn key(name: &str) -> u32 {
    foldhash::fast::FixedState::default().hash_one(plain(name)) as u32
}

/// Of `candidates`, those that are spelled just as `name` is, or else all its other spellings.
pub fn spelled<'a, T>(name: &str, candidates: impl Iterator<Item = (&'a str, T)>) -> Vec<(&'a str, T)> {
    let sought = plain(name);
    let mut all = Vec::from_iter(candidates.filter(|&(spelling, _)| spelling == name || plain(spelling) == sought));
    if all.iter().any(|&(spelling, _)| spelling == name) {
        all.retain(|&(spelling, _)| spelling == name);
    }
    all
}

/// Distinct names, to be found under any spelling. Sorted ones are found at once under their own.
pub struct Names<'a> {
    all: &'a [&'a str],
    /// Each one's key and place, sorted.
    by_key: OnceCell<Vec<(u32, u32)>>,
}

impl<'a> Names<'a> {
    pub fn new(all: &'a [&'a str]) -> Self {
        Self { all, by_key: OnceCell::new() }
    }

    /// See [`spelled`].
    pub fn find(&self, name: &str) -> Vec<&'a str> {
        if let Ok(nth) = self.all.binary_search(&name) {
            return vec![self.all[nth]];
        }
        let by_key = self.by_key.get_or_init(|| {
            let mut by_key = Vec::from_iter(self.all.iter().map(|name| key(name)).zip(0..));
            by_key.sort_unstable();
            by_key
        });
        let sought = key(name);
        let alike = by_key[by_key.partition_point(|it| it.0 < sought)..].iter().take_while(|it| it.0 == sought);
        spelled(name, alike.map(|&(_, nth)| (self.all[nth as usize], ()))).into_iter().map(|it| it.0).collect()
    }
}

/// What all spellings of a name share, whatever their case, their spacing, their quotation marks and the way that accents are encoded.
pub fn plain(name: &str) -> String {
    let is_unseen =
        |c: &char| c.is_whitespace() || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    let is_kept = |c: &char| !is_unseen(c) && !QUOTATION_MARKS.contains(c);
    let kept: String = match name.is_ascii() {
        true => name.chars().filter(is_kept).collect(),
        false => name.nfkc().filter(is_kept).collect(),
    };
    kept.to_lowercase()
}

/// What a new fund's name may not share with another's. Our CSV puts an apostrophe before what could be a formula.
pub fn outline(name: &str) -> String {
    plain(name).trim_start_matches(APOSTROPHES).replace(APOSTROPHES, "'")
}

/// The name as someone who sees it would type it: with no no-break space, and nothing invisible around it.
pub fn as_typed(name: &str) -> String {
    let is_padding = |c: char| c.is_whitespace() || matches!(c, '\u{200b}' | '\u{2060}' | '\u{feff}');
    name.trim_matches(is_padding).replace(['\u{a0}', '\u{2007}', '\u{202f}'], " ")
}
