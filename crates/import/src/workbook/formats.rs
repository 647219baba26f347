//! The formats under which a number shows as more than itself: scaled, as by `#,##0,`, with another sign, as by `\-0`, or
//! with words, as by `0"k"`.

use crate::header;
use crate::quantities::{is_currency, is_scale};
use crate::unread::says_something;

/// Currencies as the formats of their own countries write them.
const LOCAL_CURRENCIES: &str = "zł Kč Ft lei лв грн руб р R RM Rp TL SFr ISK BGN 元 円 원";

/// What may stand with a currency's sign, as in `US$`. Any other letters could be a scale, as in `T€`.
const COUNTRIES: &str = "A AU C CA CN GB HK JP MX NT NZ R S SG US";

/// Stands for a digit in what a section shows.
const DIGIT: char = '#';

const MINUSES: [char; 6] = ['-', '\u{2212}', '\u{2013}', '(', '\u{25b2}', '\u{25b3}'];

#[derive(Clone)]
pub struct NumberFormat {
    /// One that has it.
    pub line: u64,
    code: String,
    /// Whether its digits and sign alone make another number.
    alters: bool,
    words: Vec<String>,
}

impl NumberFormat {
    /// `None` if it shows the number alone.
    pub fn parse(code: &str, line: u64) -> Option<Self> {
        let mut sections = Section::all(code);
        // Unless conditions say otherwise, they are for positive numbers, negative ones, zero and text.
        let has_conditions = sections.iter().any(|it| it.condition.is_some());
        sections.truncate(if has_conditions { 3 } else { 2 });
        let is_all_red = sections.iter().all(|it| it.is_red);
        let has_wrong_sign = |(nth, it): (usize, &Section)| match it
            .condition
            .as_deref()
            .or((nth == 1 && !has_conditions).then_some("<0"))
        {
            Some("<0") => !(it.shown.contains(MINUSES) || it.shown.contains('@') || (it.is_red && !is_all_red)),
            Some("=0") => false,
            _ => it.shown.contains(MINUSES),
        };
        let is_scaled = sections.iter().any(Section::scales);
        let alters =
            is_scaled || sections.iter().any(|it| it.is_percentage) || sections.iter().enumerate().any(has_wrong_sign);
        let words = sections.iter().flat_map(|it| it.shown.split([DIGIT, ' ', '(', ')', '\u{a0}']));
        let words = words.filter(|word| says_something(word)).map(|word| word.trim_matches(['-', '+', '.']).into());
        Some(Self { line, code: code.into(), alters, words: words.collect() })
            .filter(|it| alters || !it.words.is_empty())
    }

    /// By which the user can have it ignored.
    pub fn name(&self) -> String {
        format!("number format {}", self.code)
    }

    /// What it adds to the digits.
    pub fn words(&self) -> impl Iterator<Item = &str> {
        self.words.iter().map(String::as_str)
    }

    /// Whether it shows the amount as it is, beside a currency or a token's symbol.
    pub fn only_adds_a_unit(&self, is_symbol: impl Fn(&str) -> bool) -> bool {
        !self.alters && self.words.iter().all(|word| !is_scale(word) && (is_symbol(word) || is_only_a_currency(word)))
    }
}

fn is_only_a_currency(word: &str) -> bool {
    match word.trim_matches(header::is_unit) {
        _ if word.contains(header::is_rate) => false,
        "" => true,
        country if word.contains(header::is_unit) => {
            is_currency(country) || COUNTRIES.split(' ').any(|it| it == country)
        }
        _ => is_currency(word) || LOCAL_CURRENCIES.split(' ').any(|it| it == word),
    }
}

/// The part of a format that is for one range of numbers.
#[derive(Default)]
struct Section {
    /// With a space for the decimal mark, and nothing for the separator of thousands.
    shown: String,
    is_scaled: bool,
    is_percentage: bool,
    is_red: bool,
    condition: Option<String>,
}

impl Section {
    fn all(code: &str) -> Vec<Self> {
        let (mut all, mut section) = (Vec::new(), Self::default());
        // Dashes after the decimal mark stand for no cents, as in `Fr. 5.--`.
        let digits = ["General", "GENERAL", r"0.\-\-", r"0.\-", "0.--", "0.-"];
        let (plain, mut follows_digit) = (digits.iter().fold(code.to_owned(), |code, it| code.replace(it, "0")), false);
        let (mut rest, is_digit) = (plain.chars().peekable(), |c: &char| "0#?".contains(*c));
        while let Some(c) = rest.next().filter(|_| all.len() < 3) {
            match c {
                '"' => section.shown.extend(rest.by_ref().take_while(|&c| c != '"')),
                '\\' => section.shown.extend(rest.next()),
                '[' => section.add_bracketed(&String::from_iter(rest.by_ref().take_while(|&c| c != ']'))),
                // Padding.
                '_' | '*' => _ = rest.next(),
                'E' | 'e' if rest.next_if(|c| "+-".contains(*c)).is_some() => {}
                ';' => all.push(std::mem::take(&mut section)),
                '%' => section.is_percentage = true,
                ',' => section.is_scaled |= follows_digit && !rest.peek().is_some_and(is_digit),
                '.' => section.shown.push(' '),
                _ => section.shown.push(if is_digit(&c) { DIGIT } else { c }),
            }
            follows_digit = is_digit(&c) || (follows_digit && c == '.');
        }
        all.push(section);
        all
    }

    /// A currency with its locale, as in `[$€-407]`, a condition or a colour.
    fn add_bracketed(&mut self, text: &str) {
        match text.strip_prefix('$') {
            Some(currency) => self.shown.extend(currency.split('-').next()),
            None if text.starts_with(['<', '>', '=']) => self.condition = Some(text.into()),
            None => self.is_red |= text.eq_ignore_ascii_case("red"),
        }
    }

    /// A mark that is only text moves the point too: `0\.00` shows 500 as 5.00.
    fn scales(&self) -> bool {
        let last_group = self.shown.rsplit_once("#,").map(|(_, rest)| rest.chars().take_while(|&c| c == DIGIT).count());
        self.is_scaled || self.shown.contains("#.#") || last_group.is_some_and(|digits| !matches!(digits, 0 | 3))
    }
}
