//! Checking the archive's copy of a file with no cluster running.

use super::read::REQUEST_BYTES;
use super::{parts, path};
use crate::chunks::pieces;
use archive::{Packs, Result};
use ledger::{File, State};

/// Reads all of it. Each block's tag shows that it was written for a file of this hash.
pub async fn is_whole_in(packs: &Packs, state: &State, file: &File) -> Result<bool> {
    let Some((copy, folder)) = file.archived.and_then(|copy| Some((copy, state.pack_folder(copy.pack)?))) else {
        return Ok(false);
    };
    let name = path(folder, copy.pack);
    for part in parts(file.hash, file.bytes, copy.offset) {
        for piece in pieces(0..part.bytes, REQUEST_BYTES) {
            let read = match folder.is_lent {
                true => packs.read_lent(&name, part, piece).await,
                false => packs.read(&name, part, piece).await,
            };
            match read {
                Err(error) if error.is_damaged_pack() => return Ok(false),
                read => read?,
            };
        }
    }
    Ok(true)
}
