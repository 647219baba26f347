//! A line of a spool: a line break, the length and the checksum of a JSON text in hex, and that text.
//!
//! 0.3.0 and earlier wrote the text alone.

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

const LENGTH_DIGITS: usize = 8;
const HEADER_BYTES: usize = LENGTH_DIGITS + 18;

fn header(text: &[u8]) -> String {
    format!("{:0LENGTH_DIGITS$x}{}", text.len(), checksum(text))
}

fn checksum(text: &[u8]) -> String {
    format!(" {:016x} ", xxh3_64(text))
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let text = serde_json::to_vec(value).expect("it is plain data");
    [b"\n", header(&text).as_bytes(), &text].concat()
}

#[derive(Debug, PartialEq)]
pub(crate) struct Damaged;

/// The text of a line that is given without its break. It is empty if the line was never finished, and so never counted.
///
/// Only a file's last line can be unfinished. After a power loss, zeros may stand for what was not synced.
pub(crate) fn decode(mut line: &[u8], is_last: bool) -> Result<&[u8], Damaged> {
    while let (true, [rest @ .., 0]) = (is_last, line) {
        line = rest;
    }
    if matches!(line, [] | [b'{', ..]) {
        return Ok(line);
    }
    let length = || usize::from_str_radix(str::from_utf8(&line[..LENGTH_DIGITS]).ok()?, 16).ok();
    match line.split_at_checked(HEADER_BYTES) {
        Some((found, text)) if found == header(text).as_bytes() => Ok(text),
        Some((found, text))
            if is_last && length() > Some(text.len()) && !found.ends_with(checksum(text).as_bytes()) =>
        {
            Ok(&[])
        }
        None if is_last => Ok(&[]),
        _ => Err(Damaged),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn texts(file: &[u8]) -> Result<Vec<u8>, Damaged> {
        let lines = Vec::from_iter(file.split(|&byte| byte == b'\n'));
        let texts = lines.iter().enumerate().map(|(nth, line)| decode(line, nth + 1 == lines.len()));
        Ok(texts.collect::<Result<Vec<_>, _>>()?.concat())
    }

    #[test]
    fn every_flipped_bit_is_damage_and_no_cut_is() {
        let (first, second) = (encode(&["Just {one}"]), encode(&["Just two"]));
        let file = [&first[..], &second].concat();
        assert_eq!(texts(&file).unwrap(), br#"["Just {one}"]["Just two"]"#);
        for bit in 0..8 * file.len() {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(texts(&flipped), Err(Damaged), "{}", flipped.escape_ascii());
        }
        for (cut, zeros) in (first.len()..file.len()).flat_map(|cut| [(cut, 0), (cut, 100)]) {
            assert_eq!(texts(&[&file[..cut], &vec![0; zeros]].concat()).unwrap(), br#"["Just {one}"]"#);
        }
    }
}
