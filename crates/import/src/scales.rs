//! Knows the usual ways to state a scale, such as `in thousands` and `$000`.
//!
//! Text beside a table is refused whatever it says. But every file has a name, and most covers say much, so only a list
//! can serve for those.

use crate::header::{is_rate, is_unit};
use crate::number::is_digits;
use crate::quantities::is_currency;
use admission::Metered;

/// Each is a scale by itself. `TUSD` and `mUSD` are tokens.
const PLAIN: &str = "thousands millions billions lakhs crores milliers milliards millones migliaia milioni milhares milhões \
    tausenden millionen duizenden miljoenen kusd keur kgbp kchf ksek teur tchf tsek tnok tdkk tkr meur mchf msek mnok mdkk";

/// These need `in` or a currency beside them, since they also stand in names.
const WORDS: &str = "thousand million billion lakh crore tausend tsd mio mrd mln miles tys тыс млн млрд";

/// The same, but `Fund K USD` has none.
const LETTERS: &str = "k m mm mn bn 000";

const MONEY: &str = "dollars dollar euros euro pounds francs tokens units us руб zł";
const WITH_CURRENCY: [&str; 8] = ["千円", "万円", "千元", "万元", "萬元", "亿元", "천원", "만원"];

/// The most of a sentence that the user must name.
const MOST_CHARACTERS: usize = 200;

/// Far more than people write in a sentence, and state in one cell.
const MOST_WORDS: usize = 1000;
const MOST_SENTENCES: usize = 10;

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

/// Whether `text` gives a scale for other figures. `USD 5 million` and `Thousand Oaks` do not.
pub fn states_a_scale(text: &str) -> bool {
    let text = text.to_lowercase();
    let words = Vec::from_iter([""].into_iter().chain(runs(&text).take(MOST_WORDS)).chain([""; 2]));
    let is_money = |word: &str| (is_currency(word) && !word.contains(is_rate)) || is_among(MONEY, word);
    let has_word = words.array_windows().any(|&[before, word, next, then]| {
        let is_counted = is_digits(before) && !before.parse().is_ok_and(|year: u16| (2001..2100).contains(&year));
        let object = if is_among("of de di", next) { then } else { next };
        let is_placed = is_money(before)
            || (is_among("in en", before)
                && (next.is_empty() || is_among("csv tsv txt xlsx", next) || is_digits(next) || is_money(object)));
        match word {
            _ if is_among(PLAIN, word) => {
                before == "in" || is_money(object) || (object == next && !next.starts_with("separator"))
            }
            _ if is_among(WORDS, word) => is_placed || (is_money(object) && !is_counted),
            "000" if next == "s" => !is_counted,
            _ if is_among(LETTERS, word) => {
                is_placed || (is_money(next) && next.contains(is_unit) && !is_digits(before))
            }
            _ if WITH_CURRENCY.iter().any(|it| word.contains(it)) => !is_counted,
            _ => word.ends_with("inthousands") || word.ends_with("inmillions"),
        }
    });
    has_word || ["('000", "(\u{2019}000", "(000)"].iter().any(|it| text.contains(it))
}

/// The start of each sentence of `text` that states one.
pub fn statements(text: &str) -> impl Iterator<Item = String> {
    let sentences = Metered(text.lines().flat_map(|line| line.split(". "))).filter(|it| states_a_scale(it));
    sentences.take(MOST_SENTENCES).map(|it| it.trim().chars().take(MOST_CHARACTERS).collect())
}

/// The runs of letters, of digits and of units' signs.
fn runs(mut rest: &str) -> impl Iterator<Item = &str> {
    let kind = |c: char| [c.is_alphabetic(), c.is_ascii_digit(), is_unit(c)].iter().position(|&it| it);
    std::iter::from_fn(move || {
        let text = rest.trim_start_matches(|c| kind(c).is_none());
        let first = kind(text.chars().next()?);
        let (run, after) = text.split_at(text.find(|c| kind(c) != first).unwrap_or(text.len()));
        rest = after;
        Some(run)
    })
}
