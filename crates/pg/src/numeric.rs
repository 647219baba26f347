//! NUMERIC's binary form, at any size: a count of digits, the weight of the first, a sign, the number of decimal
//! places, and then the digits in base 10,000.

use crate::error::{Error, Result};
use bytes::{Buf, BufMut};

const NEGATIVE: u16 = 0x4000;
/// Decimal digits in one of base 10,000.
const WIDTH: usize = 4;

/// Appends the binary form of a plain decimal, which has at most a few thousand digits.
pub fn encode(text: &[u8], out: &mut Vec<u8>) {
    let (sign, text) = text.strip_prefix(b"-").map_or((0, text), |rest| (NEGATIVE, rest));
    let (whole, rest) = text.split_at(text.iter().position(|&byte| byte == b'.').unwrap_or(text.len()));
    let fraction = rest.get(1..).unwrap_or_default();
    let value = |digits: &[u8]| digits.iter().fold(0, |value, digit| value * 10 + u16::from(digit & 0xf));
    let padded = |digits: &[u8]| value(digits) * 10u16.pow((WIDTH - digits.len()) as u32);
    let digits = whole.rchunks(WIDTH).rev().map(value).chain(fraction.chunks(WIDTH).map(padded));

    let zeros = digits.clone().take_while(|&digit| digit == 0).count();
    let count =
        digits.clone().skip(zeros).enumerate().filter(|&(_, digit)| digit != 0).last().map_or(0, |last| last.0 + 1);
    out.put_u16(count as u16);
    out.put_i16(if count == 0 { 0 } else { whole.len().div_ceil(WIDTH) as i16 - 1 - zeros as i16 });
    out.put_u16(sign);
    out.put_u16(fraction.len() as u16);
    digits.skip(zeros).take(count).for_each(|digit| out.put_u16(digit));
}

/// Gives a plain decimal, with the places that were sent.
pub fn decode(mut bytes: &[u8]) -> Result<String> {
    /// Far past what the engine holds. It keeps eight bytes from growing into a megabyte of zeros.
    const MAX_WEIGHT: i32 = 300;
    let (count, weight, sign) = (bytes.try_get_u16()?, i32::from(bytes.try_get_i16()?), bytes.try_get_u16()?);
    let places = bytes.try_get_u16()?;
    let digits = (0..count).map(|_| bytes.try_get_u16()).collect::<Result<Vec<_>, _>>()?;
    if sign & !NEGATIVE != 0 || !bytes.is_empty() || digits.iter().any(|&digit| digit > 9999) {
        return Err(Error::invalid("22P03", "a NUMERIC parameter is not a finite number"));
    } else if weight.abs() > MAX_WEIGHT || usize::from(places) > WIDTH * MAX_WEIGHT as usize {
        return Err(Error::invalid("22003", "a NUMERIC parameter has too many digits"));
    }
    let digit = |power: i32| {
        format!("{:04}", usize::try_from(weight - power).ok().and_then(|nth| digits.get(nth)).unwrap_or(&0))
    };
    let whole: String = (0..=weight).rev().map(digit).collect();
    let fraction: String = (1..=i32::from(places.div_ceil(WIDTH as u16))).map(|nth| digit(-nth)).collect();
    let (whole, fraction) = (whole.trim_start_matches('0'), &fraction[..places.into()]);
    let (sign, whole) = (if sign == NEGATIVE { "-" } else { "" }, if whole.is_empty() { "0" } else { whole });
    Ok(format!("{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_documented_layout_both_ways() {
        let cases: [(&str, &[i16]); 6] = [
            ("0", &[0, 0, 0, 0]),
            ("10000", &[1, 1, 0, 0, 1]),
            ("-12345.678", &[3, 1, 0x4000, 3, 1, 2345, 6780]),
            ("0.00001", &[1, -2, 0, 5, 1000]),
            ("100000000.5", &[4, 2, 0, 1, 1, 0, 0, 5000]),
            ("-0.5", &[1, -1, 0x4000, 1, 5000]),
        ];
        for (text, words) in cases {
            let mut bytes = Vec::new();
            encode(text.as_bytes(), &mut bytes);
            assert_eq!(bytes, words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>(), "{text}");
            assert_eq!(decode(&bytes).unwrap(), text);
        }
    }

    #[test]
    fn keeps_the_places_that_were_sent() {
        for text in ["1.50", "0.000", "-20.00000", "0.250", "7.000100"] {
            let mut bytes = Vec::new();
            encode(text.as_bytes(), &mut bytes);
            assert_eq!(decode(&bytes).unwrap(), text);
        }
        // As in PostgreSQL, digits past the places are cut off.
        assert_eq!(decode(&[0, 2, 0, 0, 0, 0, 0, 2, 0, 1, 0x16, 0x2e]).unwrap(), "1.56");
        assert!(decode(&[0, 0, 0, 0, 0, 0, 0x3f, 0xff]).is_err());
    }

    #[test]
    fn refuses_what_is_not_a_number() {
        let (nan, cut, digit) =
            ([0, 0, 0, 0, 0xc0, 0, 0, 0], [0, 1, 0, 0, 0, 0, 0, 0], [0, 1, 0, 0, 0, 0, 0, 0, 255, 255]);
        assert!([&nan[..], &cut, &digit, &[]].iter().all(|bytes| decode(bytes).is_err()));
    }
}
