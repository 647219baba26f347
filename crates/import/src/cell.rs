//! Reads single values. Each complaint completes a sentence that starts with the column and the value.

use crate::number::{Mark, Notation, Number, ROUNDED, Rounded};
use crate::stand_ins::{NO_NAME, is_stand_in};
use corvid::{Address, Height, TokenId};
use std::str::FromStr;

/// The longest name of a fund or symbol, in bytes. Names are kept in every node's memory.
const MAX_NAME_BYTES: usize = 200;

/// What a workbook's cell reads as if its formula was never worked out.
pub const NO_RESULT: &str = "=(a formula)";

pub type Parsed<T> = Result<T, &'static str>;

/// One value, without the spaces around it. It is empty if the file lacks an optional column.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub column: &'static str,
    pub text: &'a str,
    /// Whether the file has the column at all.
    pub is_present: bool,
    /// Whether a workbook holds it as a number, so that a point in it is a decimal mark.
    pub is_numeric: bool,
    /// The next cell, if the two could also be one number with a comma in it.
    pub may_go_on: Option<&'a str>,
}

impl<'a> Cell<'a> {
    pub fn parse<T>(self, parser: impl FnOnce(&'a str) -> Parsed<T>) -> Result<T, String> {
        parser(self.text).map_err(|cause| self.complaint(cause))
    }

    /// Names the column and the value.
    pub fn complaint(self, cause: &str) -> String {
        match self.text {
            "" => format!("{} is empty", self.column),
            text => format!("{} {} {cause}", self.column, quoted(text)),
        }
    }

    /// The refusal of a number that [may go on](Self::may_go_on).
    pub fn split(self) -> Option<String> {
        self.may_go_on.map(|second| crate::split::refusal(self.column, self.text, second))
    }

    pub fn number(self) -> Result<Number<'a>, String> {
        let mut number = self.parse(Number::parse)?;
        if self.is_numeric {
            // A workbook's number is given an exponent only if it has used up its digits.
            number = self.parse(|text| match Rounded::parse(text) {
                Some(_) => Err(ROUNDED),
                None => number.settled(|| Some(Mark::Point)),
            })?;
            // It says nothing of how the text cells beside it were typed.
            number.notation = Notation::Silent;
        }
        Ok(number)
    }

    /// Whether it is NULL, or the dash that accountants write for nothing.
    pub fn is_nil(self) -> bool {
        is_null(self.text) || matches!(self.text, "-" | "\u{2013}" | "\u{2014}")
    }

    pub fn token_id(self) -> Result<Option<TokenId>, String> {
        if self.is_nil() {
            return Ok(None);
        }
        match as_text(self.text).parse() {
            Ok(id) => Ok(Some(id)),
            Err(_) => {
                self.integer()?.map(Some).ok_or_else(|| self.complaint("is not a whole number from 0 to 2^256 - 1"))
            }
        }
    }

    /// `None` for an empty cell.
    pub fn block(self) -> Result<Option<Height>, String> {
        if is_null(self.text) {
            return Ok(None);
        }
        let block = self.integer()?.filter(|&block: &Height| i64::try_from(block).is_ok());
        block.map(Some).ok_or_else(|| self.complaint("is not a block number"))
    }

    pub fn decimals(self) -> Result<u8, String> {
        self.integer()?.ok_or_else(|| self.complaint("is not between 0 and 255"))
    }

    /// `None` if it is a number, but no `T`.
    pub fn integer<T: FromStr>(self) -> Result<Option<T>, String> {
        let number = self.number()?;
        let integer = self.parse(|_| number.settled(|| None)?.integer())?;
        Ok(integer.and_then(|integer| integer.to_string().parse().ok()))
    }
}

/// An empty cell, or the NULL that a database exports for one.
pub fn is_null(text: &str) -> bool {
    text.is_empty() || text.eq_ignore_ascii_case("null") || text == "\\N"
}

/// The start of a user's text, for a message.
pub fn quoted(text: &str) -> String {
    format!("{:?}", text.chars().take(100).collect::<String>())
}

/// A user's text as an argument that is safe to paste into a shell. It has the [same words](crate::header::same_words).
pub fn argument(text: &str) -> String {
    let is_special =
        |c: char| "\"`\\!".contains(c) || (!c.is_alphanumeric() && c != '\'' && c.escape_debug().len() > 1);
    format!("\"{}\"", text.replace(is_special, " ").replace('$', "\\$"))
}

pub fn name(text: &str) -> Parsed<&str> {
    match text {
        "" => Err("is empty"),
        _ if text.len() > MAX_NAME_BYTES => Err("is longer than 200 bytes"),
        _ if text.contains(char::is_control) => Err("holds a line break or another control character"),
        _ if is_stand_in(text) => Err(NO_NAME),
        _ => Ok(text),
    }
}

/// Refuses a name that a stray quotation mark would make into another. One that is registered so needs no such check.
pub fn check_new_name(text: &str) -> Parsed<()> {
    match text.matches('"').count() % 2 == 1 && (text.starts_with('"') || text.ends_with('"')) {
        true => Err("has a quotation mark that is not closed: close it or remove it"),
        false => Ok(()),
    }
}

/// What follows `0x`, if the text starts as an address does.
pub fn hex_digits(text: &str) -> Option<&str> {
    let text = as_text(text);
    text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))
}

/// Whether it has the form of an address, whatever its checksum.
pub fn is_address(text: &str) -> bool {
    hex_digits(text).is_some_and(|digits| digits.len() == 40 && digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// The same, or the start of one.
pub fn starts_an_address(text: &str) -> bool {
    let is_hex = |digits: &str| digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    hex_digits(text).is_some_and(|it| (4..=40).contains(&it.len()) && is_hex(it))
}

/// In one letter case, or in the mixed case that is its EIP-55 checksum.
pub fn address(text: &str) -> Parsed<Address> {
    corvid::address::parse(hex_digits(text).filter(|digits| digits.len() == 40).ok_or(corvid::address::MALFORMED)?)
}

/// Takes off what people add to keep a spreadsheet from treating a value as a number: `'1` or `="1"`.
pub fn as_text(text: &str) -> &str {
    let formula = text.strip_prefix("=\"").and_then(|rest| rest.strip_suffix('"'));
    formula.or_else(|| text.strip_prefix('\'')).unwrap_or(text)
}
