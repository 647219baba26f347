//! A JSON object whose last field is the SHA-256 of all the text before that field.

use anyhow::{Result, ensure};
use corvid::B256;
use sha2::{Digest, Sha256};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

const FIELD: &str = ",\"checksum\":\"";
const END: &str = "\"}";
const TRAILER_BYTES: usize = FIELD.len() + "0x".len() + 64 + END.len();

fn trailer(checksum: B256) -> Vec<u8> {
    format!("{FIELD}{checksum}{END}").into_bytes()
}

/// The same for text that is written in pieces.
#[derive(Default)]
pub struct Running(Sha256);

impl Running {
    pub fn add(&mut self, piece: Vec<u8>) -> Vec<u8> {
        self.0.update(&piece);
        piece
    }

    /// What ends the object.
    pub fn trailer(self) -> Vec<u8> {
        trailer(B256::new(self.0.finalize().into()))
    }
}

/// The text of an object that has fields, with its checksum added, and the checksum.
pub fn add(mut object: Vec<u8>) -> (Vec<u8>, B256) {
    assert_eq!(object.pop(), Some(b'}'));
    let checksum = B256::new(Sha256::digest(&object).into());
    object.extend(trailer(checksum));
    (object, checksum)
}

/// The file's checksum if it ends in one, and an error if its text has another.
pub fn verify(file: &File) -> Result<Option<B256>> {
    let Some(before) = file.metadata()?.len().checked_sub(TRAILER_BYTES as u64) else { return Ok(None) };
    let mut stated = [0; TRAILER_BYTES];
    file.read_exact_at(&mut stated, before)?;
    if !stated.starts_with(FIELD.as_bytes()) {
        return Ok(None);
    }
    let (mut text, mut hasher) = (BufReader::new(file.take(before)), Sha256::new());
    while let part @ [_, ..] = text.fill_buf()? {
        let bytes = part.len();
        hasher.update(part);
        text.consume(bytes);
    }
    let checksum = B256::new(hasher.finalize().into());
    ensure!(trailer(checksum) == stated, "it does not match its checksum, so it is damaged");
    Ok(Some(checksum))
}
