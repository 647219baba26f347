//! Writes out a file as it arrives. One that is cut gives an error, and says so itself in its last line.

use super::client::Reply;
use anyhow::{Error, Result, anyhow};
use api::export::{end_of_row, failure_in, failure_line, has_open_quote};
use std::io::Write;

/// Room for the longest error that a node sends.
const TAIL_BYTES: usize = 32 << 10;

/// Copies the body of `reply` to `out`.
pub async fn download(mut reply: Reply<'_>, mut out: impl Write) -> Result<()> {
    let (mut tail, mut is_in_quotes) = (Vec::new(), false);
    let broken = loop {
        let part = match reply.chunk().await {
            Ok(Some(part)) => part,
            end => break end.err(),
        };
        out.write_all(&part)?;
        is_in_quotes ^= has_open_quote(&part);
        tail.extend_from_slice(&part[part.len().saturating_sub(TAIL_BYTES)..]);
        tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
    };
    // A proxy may end the transfer as if it were whole, so the line counts whether or not it was broken.
    match (failure_in(&tail), broken) {
        (Some(reason), _) => Err(incomplete(reason)),
        (None, Some(error)) => {
            out.write_all(end_of_row(is_in_quotes)).ok();
            Err(mark_cut(out, format!("the connection broke: {}", Error::from(error).root_cause())))
        }
        (None, None) => Ok(out.flush()?),
    }
}

/// Ends output that stops after a whole line with the reason, and gives the error to report.
pub fn mark_cut(mut out: impl Write, reason: String) -> Error {
    out.write_all(failure_line(&reason).as_bytes()).and_then(|()| out.flush()).ok();
    incomplete(&reason)
}

fn incomplete(reason: &str) -> Error {
    anyhow!("the output is incomplete, so discard it: {reason}")
}
