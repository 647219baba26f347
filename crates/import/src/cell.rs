//! Reads single values. Each complaint completes a sentence that starts with the column and the value.

use corvid::{Address, Height};
use holdings::Amount;
use std::borrow::Cow;

/// The longest name of a fund or symbol, in bytes. Names are kept in every node's memory.
const MAX_NAME_BYTES: usize = 200;

type Parsed<T> = Result<T, &'static str>;

pub fn name(text: &str) -> Parsed<&str> {
    match text {
        "" => Err("is empty"),
        _ if text.len() > MAX_NAME_BYTES => Err("is longer than 200 bytes"),
        _ if text.contains(char::is_control) => Err("holds a line break or another control character"),
        _ => Ok(text),
    }
}

/// In any letter case. A checksum in the case is not checked, since spreadsheets and people change it freely.
pub fn address(text: &str) -> Parsed<Address> {
    let text = as_text(text);
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X")).filter(|digits| digits.len() == 40);
    digits.and_then(|digits| digits.parse().ok()).ok_or("is not an address, which is 0x and 40 hexadecimal digits")
}

pub fn amount(text: &str) -> Parsed<Amount> {
    text.parse().or_else(|_| whole_number(text)?.parse().map_err(|_| "has more than 95 digits"))
}

/// `None` for an empty cell, or the NULL that a database exports for one.
pub fn block(text: &str) -> Parsed<Option<Height>> {
    if text.is_empty() || text.eq_ignore_ascii_case("null") || text == "\\N" {
        return Ok(None);
    }
    let block = whole_number(text)?.parse().ok().filter(|&block: &Height| i64::try_from(block).is_ok());
    block.map(Some).ok_or("is not a block number")
}

pub fn decimals(text: &str) -> Parsed<u8> {
    whole_number(text)?.parse().map_err(|_| "is not between 0 and 255")
}

/// Takes off what people add to keep a spreadsheet from treating a value as a number: `'1` or `="1"`.
fn as_text(text: &str) -> &str {
    let formula = text.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    formula.or_else(|| text.strip_prefix('\'')).unwrap_or(text)
}

/// The sign and digits of a number that can be read in one way only, whatever the writer's locale.
fn whole_number(text: &str) -> Parsed<Cow<'_, str>> {
    let text = as_text(text);
    let bracketed = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    match bracketed.or_else(|| text.strip_prefix(['-', '\u{2212}'])) {
        Some(unsigned) => Ok(format!("-{}", digits(unsigned)?).into()),
        None => digits(text.strip_prefix('+').unwrap_or(text)),
    }
}

fn digits(text: &str) -> Parsed<Cow<'_, str>> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    if is_digits(text) {
        return Ok(text.into());
    }
    // A column with blanks in it often comes back as floating point, which is exact up to 15 digits.
    if let Some((whole, "0" | "00")) = text.split_once(['.', ','])
        && is_digits(whole)
        && whole.len() <= f64::DIGITS as usize
    {
        return Ok(whole.into());
    }
    if text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok() {
        return Err("was rounded by a spreadsheet: format the column as text and enter the exact value again");
    }
    let is_separator = |c: char| c.is_whitespace() || ",.'\u{2019}_".contains(c);
    if !text.split(is_separator).all(is_digits) {
        return Err("is not a whole number");
    }
    let separators: Vec<char> = text.chars().filter(|&c| is_separator(c)).collect();
    let groups: Vec<&str> = text.split(is_separator).collect();
    let is_grouped = groups[0].len() <= 3
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3)
        && separators.iter().all(|&separator| separator == separators[0]);
    match separators[..] {
        [',' | '.'] if is_grouped => Err("could have a decimal mark or a thousands separator: write it without either"),
        _ if is_grouped => Ok(groups.concat().into()),
        _ => Err("has a decimal mark, so it may be rounded or in other units: write the whole number in digits only"),
    }
}
