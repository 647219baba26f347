//! Bounds what reading a file can cost, in one pass that keeps nothing.

use crate::rejection::{Rejection, require};

/// Any smaller file costs little, whatever it holds.
pub const LARGE_FILE_BYTES: usize = 8 << 20;

/// Commas and opening brackets. A cluster writes over 16 bytes for each, so no file of its own has more.
const MAX_VALUES: usize = crate::MAX_FILE_BYTES / 16;

/// Both are well above what the format has.
const MAX_DEPTH: usize = 16;
const MAX_MEMBERS: usize = 64;

/// What is not JSON is left to the parser.
pub fn check(file: &[u8]) -> Result<(), Rejection> {
    // For each open object its members so far, and `None` for an array.
    let (mut open, mut values, mut bytes) = (Vec::<Option<usize>>::new(), 0, file.iter());
    while let Some(&byte) = bytes.next() {
        match byte {
            b'"' => {
                while bytes.find(|byte| matches!(byte, b'"' | b'\\')) == Some(&b'\\') {
                    bytes.next();
                }
            }
            b'[' | b'{' => open.push((byte == b'{').then_some(1)),
            b']' | b'}' => _ = open.pop(),
            b',' => open.last_mut().into_iter().flatten().for_each(|members| *members += 1),
            _ => continue,
        }
        values += usize::from(b"[{,".contains(&byte));
        require!(values <= MAX_VALUES, "the file is malformed: it has too many values");
        require!(open.len() <= MAX_DEPTH, "the file is malformed: it is nested too deeply");
        require!(open.last() <= Some(&Some(MAX_MEMBERS)), "the file is malformed: an object has too many members");
    }
    Ok(())
}
