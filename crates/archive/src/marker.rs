//! The object that says that a place is an archive, and whose.

use crate::Key;

pub const NAME: &str = "ledgerproof-archive";

const FORMAT: &str = "LedgerProof archive, format 1\n";

#[derive(Debug, PartialEq)]
pub enum Marker {
    Ours,
    Foreign,
    LaterFormat,
    Damaged,
}

pub fn text(key: &Key) -> String {
    let fingerprint = blake3::Hash::from(key.hash("LedgerProof archive fingerprint", &[]));
    with_checksum(&format!("{FORMAT}key {fingerprint}\n"))
}

fn with_checksum(body: &str) -> String {
    format!("{body}checksum {}\n", blake3::hash(body.as_bytes()))
}

pub fn judge(found: &[u8], key: &Key) -> Marker {
    let found = String::from_utf8_lossy(found);
    match found.rsplit_once("checksum ") {
        _ if found == text(key) => Marker::Ours,
        Some((body, _)) if found == with_checksum(body) && body.starts_with(FORMAT) => Marker::Foreign,
        Some((body, _)) if found == with_checksum(body) => Marker::LaterFormat,
        _ => Marker::Damaged,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_told_from_another_key_and_from_a_later_format() {
        let key = Key([1; 32]);
        assert_eq!(judge(text(&key).as_bytes(), &key), Marker::Ours);
        assert_eq!(judge(text(&Key([2; 32])).as_bytes(), &key), Marker::Foreign);
        assert_eq!(judge(with_checksum("LedgerProof archive, format 2\n").as_bytes(), &key), Marker::LaterFormat);
        for at in 0..text(&key).len() {
            let mut flipped = text(&key).into_bytes();
            flipped[at] ^= 1;
            assert_eq!(judge(&flipped, &key), Marker::Damaged);
        }
    }
}
