//! A line of a spool: a line break, the length and the checksum of a JSON text in hex, and that text.
//!
//! 0.3.0 and earlier wrote the text alone.

use serde::{Serialize, de::DeserializeOwned};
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
fn decode(mut line: &[u8], is_last: bool) -> Result<&[u8], Damaged> {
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

/// The value of a whole line that is given without its break.
pub(crate) fn parse<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    serde_json::from_slice(decode(line, false).ok()?).ok()
}

/// Finds the lines in bytes that come in parts. It passes over empty and unfinished ones.
#[derive(Default)]
pub(crate) struct Splitter {
    /// From the last break on, or from the start.
    rest: Vec<u8>,
    /// The bytes before those.
    passed: u64,
}

impl Splitter {
    /// Gives `each` the text of every line that `part` completes, and the number of bytes through that line.
    pub fn push(&mut self, part: &[u8], is_last: bool, mut each: impl FnMut(Result<&[u8], Damaged>, u64)) {
        let last_break = part.iter().rposition(|&byte| byte == b'\n').map(|at| self.rest.len() + at);
        self.rest.extend_from_slice(part);
        let Some(whole) = is_last.then_some(self.rest.len()).or(last_break) else { return };
        let mut end = 0;
        for line in self.rest[..whole].split(|&byte| byte == b'\n') {
            end += line.len();
            match decode(line, is_last && end == whole) {
                Ok([]) => {}
                text => {
                    let padding = line.iter().rev().take_while(|&&byte| byte == 0).count();
                    each(text, self.passed + (end - padding) as u64);
                }
            }
            end += 1;
        }
        self.rest.drain(..whole);
        self.passed += whole as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn texts(file: &[u8]) -> Result<Vec<u8>, Damaged> {
        let (mut splitter, mut texts) = (Splitter::default(), Vec::new());
        for (nth, part) in file.chunks(7).enumerate() {
            splitter.push(part, 7 * (nth + 1) >= file.len(), |text, end| {
                assert!(text.as_ref().is_ok_and(|text| file[..end as usize].ends_with(text)) || text.is_err());
                texts.push(text.map(<[u8]>::to_vec));
            });
        }
        Ok(texts.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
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
