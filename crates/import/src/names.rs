//! Tells when two names of a fund or a token are spellings of one.

use foldhash::HashMap;
use unicode_normalization::UnicodeNormalization;

pub const QUOTATION_MARKS: [char; 4] = ['"', '\u{201c}', '\u{201d}', '\u{201e}'];
pub const APOSTROPHES: [char; 3] = ['\'', '\u{2018}', '\u{2019}'];

/// Names, and what each stands for, to be found under any spelling.
pub struct Names<'a, T>(HashMap<String, Vec<(&'a str, T)>>);

impl<'a, T> FromIterator<(&'a str, T)> for Names<'a, T> {
    fn from_iter<I: IntoIterator<Item = (&'a str, T)>>(names: I) -> Self {
        let mut all = HashMap::<_, Vec<_>>::default();
        names.into_iter().for_each(|named| all.entry(plain(named.0)).or_default().push(named));
        Self(all)
    }
}

impl<'a, T> Names<'a, T> {
    /// Those spelled just as `name` is, or else all its other spellings.
    pub fn find(&self, name: &str) -> Vec<&(&'a str, T)> {
        let all = self.0.get(&plain(name)).map_or(&[][..], Vec::as_slice);
        let has_exact = all.iter().any(|(spelling, _)| *spelling == name);
        all.iter().filter(|(spelling, _)| !has_exact || *spelling == name).collect()
    }
}

/// What all spellings of a name share, whatever their case, their spacing, their quotation marks and the way that accents are encoded.
pub fn plain(name: &str) -> String {
    let is_unseen =
        |c: &char| c.is_whitespace() || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}');
    name.nfkc().filter(|c| !is_unseen(c) && !QUOTATION_MARKS.contains(c)).collect::<String>().to_lowercase()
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
