//! Reads decimal numbers exactly, whatever the writer's locale.

use crate::cell::{Parsed, as_text};
use holdings::Amount;
use std::borrow::Cow;

pub const ROUNDED: &str = "was rounded by a spreadsheet: format the column as text and enter the exact value again";
pub const TOO_LONG: &str = "has more than 95 digits";

/// What sets off a fraction. The other one may then separate thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    Point,
    Comma,
}

impl Mark {
    fn of(character: char) -> Option<Self> {
        match character {
            '.' => Some(Self::Point),
            ',' => Some(Self::Comma),
            _ => None,
        }
    }

    pub fn other(self) -> Self {
        if self == Self::Point { Self::Comma } else { Self::Point }
    }
}

/// What the spelling of one number tells of the writer's decimal mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notation {
    Silent,
    Shows(Mark),
    /// As in `1,234`. The last three digits are a fraction only if this is the decimal mark.
    Ambiguous(Mark),
}

#[derive(Clone, Debug)]
pub struct Number<'a> {
    is_negative: bool,
    whole: Cow<'a, str>,
    /// As written, so it may end in zeros.
    pub fraction: Cow<'a, str>,
    pub notation: Notation,
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

pub fn is_separator(character: char) -> bool {
    character.is_whitespace() || ",.'\u{2019}_".contains(character)
}

impl<'a> Number<'a> {
    pub fn parse(text: &'a str) -> Parsed<Self> {
        let text = as_text(text);
        let bracketed = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
        let negated = bracketed.or_else(|| text.strip_prefix(['-', '\u{2212}'])).or_else(|| text.strip_suffix('-'));
        let text = negated.or_else(|| text.strip_prefix('+')).unwrap_or(text);
        let number = |whole, fraction: &'a str, notation| Self {
            is_negative: negated.is_some(),
            whole,
            fraction: fraction.into(),
            notation,
        };
        if is_digits(text) {
            return Ok(number(text.into(), "", Notation::Silent));
        }
        if let Some((fraction, notation)) = small_fraction(text) {
            return Ok(Self { fraction: fraction.into(), ..number("".into(), "", notation) });
        }
        if Rounded::parse(text).is_some() {
            return Err(ROUNDED);
        }
        let Some((at, last)) = text.char_indices().rfind(|&(_, character)| is_separator(character)) else {
            return Err("is not a number");
        };
        let (before, after) = (&text[..at], &text[at + last.len_utf8()..]);
        match Mark::of(last) {
            Some(mark) if !before.contains(last) && is_digits(after) => {
                let is_ambiguous = after.len() == 3 && is_leading_group(before);
                let whole = if before.is_empty() || is_digits(before) { before.into() } else { ungroup(before)? };
                Ok(number(whole, after, if is_ambiguous { Notation::Ambiguous(mark) } else { Notation::Shows(mark) }))
            }
            mark => Ok(number(ungroup(text)?, "", mark.map_or(Notation::Silent, |mark| Notation::Shows(mark.other())))),
        }
    }

    /// Settles an ambiguous number by the decimal mark of its file, which is not asked for otherwise.
    pub fn settled(self, file_mark: impl FnOnce() -> Option<Mark>) -> Parsed<Self> {
        let Notation::Ambiguous(own) = self.notation else { return Ok(self) };
        let mark = file_mark().ok_or(
            "could have a decimal mark or a thousands separator: leave out a separator, or add a zero to a fraction",
        )?;
        let notation = Notation::Shows(mark);
        Ok(match mark == own {
            true => Self { notation, ..self },
            false => Self { whole: [self.whole, self.fraction].concat().into(), fraction: "".into(), notation, ..self },
        })
    }

    pub fn is_zero(&self) -> bool {
        !self.is_fractional() && self.whole.bytes().all(|digit| digit == b'0')
    }

    pub fn is_fractional(&self) -> bool {
        self.fraction.bytes().any(|digit| digit != b'0')
    }

    /// How many digits it has from the first that is not 0 through the last.
    pub fn significant_digits(&self) -> usize {
        let digits = || self.whole.bytes().chain(self.fraction.bytes());
        let is_zero = |digit: &u8| *digit == b'0';
        let zeros = digits().take_while(is_zero).count() + digits().rev().take_while(is_zero).count();
        (self.whole.len() + self.fraction.len()).saturating_sub(zeros)
    }

    /// The number times ten to the power of `places`, or `None` if that is not whole.
    pub fn scaled(&self, places: usize) -> Parsed<Option<Amount>> {
        let fraction = self.fraction.trim_end_matches('0');
        let Some(zeros) = places.checked_sub(fraction.len()) else { return Ok(None) };
        let mut digits = Cow::Borrowed(&*self.whole);
        if places > 0 {
            let mut all = String::with_capacity(self.whole.len() + places);
            all.extend([&self.whole, fraction]);
            all.extend(std::iter::repeat_n('0', zeros));
            digits = all.into();
        }
        let amount: Amount = match digits.trim_start_matches('0') {
            "" => Amount::ZERO,
            digits => digits.parse().map_err(|_| TOO_LONG)?,
        };
        Ok(Some(if self.is_negative { -amount } else { amount }))
    }

    /// The number, or `None` if it has a fraction.
    pub fn integer(&self) -> Parsed<Option<Amount>> {
        // A column with blanks in it often comes back as floating point, which is exact up to 15 digits.
        if !self.fraction.is_empty() && !self.is_fractional() && self.whole.len() > f64::DIGITS as usize {
            return Err("has a decimal mark, so it may be rounded: write the whole number in digits only");
        }
        self.scaled(0)
    }
}

/// With a point, and no separators. It must have been [settled](Number::settled).
impl std::fmt::Display for Number<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (sign, point) = (if self.is_negative { "-" } else { "" }, if self.fraction.is_empty() { "" } else { "." });
        write!(out, "{sign}{:0>1}{point}{}", self.whole, self.fraction)
    }
}

/// The places of a number such as `5E-8` or `1.25e-05`, which is how programs save a small one.
fn small_fraction(text: &str) -> Option<(String, Notation)> {
    let (mantissa, power) = text.split_once('-')?;
    let (first, rest) = mantissa.strip_suffix(['e', 'E'])?.split_at_checked(1)?;
    let mark = rest.chars().next().and_then(Mark::of);
    let digits = [first, if rest.is_empty() { rest } else { mark.map(|_| &rest[1..])? }].concat();
    let zeros = power.parse::<u8>().ok()?.checked_sub(1).filter(|_| is_digits(power) && is_digits(&digits))?;
    Some(("0".repeat(zeros.into()) + &digits, mark.map_or(Notation::Silent, Notation::Shows)))
}

pub fn is_leading_group(text: &str) -> bool {
    is_digits(text) && text.len() <= 3 && !text.starts_with('0')
}

/// The digits of a whole number that has one kind of separator between its thousands.
fn ungroup(text: &str) -> Parsed<Cow<'static, str>> {
    if !text.split(is_separator).all(is_digits) {
        return Err("is not a number");
    }
    let separator = text.chars().find(|&character| is_separator(character)).unwrap_or(',');
    let mut groups = text.split(separator);
    match groups.next().is_some_and(is_leading_group) && groups.all(|group| group.len() == 3 && is_digits(group)) {
        true => Ok(text.replace(separator, "").into()),
        false => Err("has separators that do not set off thousands"),
    }
}

/// A number in scientific notation, which is how a spreadsheet saves one that it could not keep whole.
pub struct Rounded {
    value: f64,
    digits: usize,
}

impl Rounded {
    /// A sum of many floating-point numbers is good to fewer digits than each of them.
    const MAX_DIGITS_OF_A_SUM: usize = 12;

    pub fn parse(text: &str) -> Option<Self> {
        let (mantissa, _) = text.split_once(['e', 'E'])?;
        let value = text.replace(',', ".").parse().ok().filter(|value: &f64| value.is_finite())?;
        Some(Self { value, digits: mantissa.bytes().filter(u8::is_ascii_digit).count() })
    }

    /// Whether `exact` agrees in every digit that was kept.
    pub fn is_rounding_of(&self, exact: f64) -> bool {
        let last_place = self.value.abs().log10().floor() + 1.0 - self.digits.min(Self::MAX_DIGITS_OF_A_SUM) as f64;
        (exact - self.value).abs() <= 10f64.powf(last_place) / 2.0
    }
}
