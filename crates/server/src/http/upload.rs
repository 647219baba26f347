//! Receives a file of books or funds, which may be far larger than any other request.
//!
//! A large one goes to disk as it arrives. Only what is read from it is held in memory, and its sender is charged for that.

use super::MAX_TABLE_BYTES;
use super::body::{self, Buffered, Reader};
use super::error::{ApiError, Result};
use super::export::Spooled;
use super::files::{FileParams, WithFileParams};
use crate::node::Node;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::request::Parts;
use corvid::B256;
use import::Input;
use sha2::{Digest, Sha256};
use std::collections::HashMap;
use std::sync::{Arc, mpsc};

/// A file that is declared to be no larger stays in memory.
const SMALL_BYTES: u64 = 4 << 20;

/// What is written at once. TLS gives 16 KiB at a time, and each write changes threads.
const WRITE_BYTES: usize = 1 << 20;

/// What a line takes at the peak, while its fund's lines are sorted.
const LINE_BYTES: usize = 104;

/// Is told the length of a file as that grows.
type Progress = mpsc::Sender<u64>;

/// What is read from it stays charged until it is dropped.
pub struct TableFile {
    pub sha256: B256,
    received: Received,
    reader: Reader,
}

enum Received {
    Memory(Buffered),
    Disk(Arc<Spooled>),
}

impl TableFile {
    /// As with a [`body::Upload`], the sender is confirmed once the body is here.
    ///
    /// `follow` is called when a file of a declared length starts to go to disk.
    pub async fn receive<Sender: body::Sender>(
        request: Request,
        node: &Arc<Node>,
        follow: impl FnOnce(Arc<Spooled>, u64, &Reader, FileParams) -> Option<Progress>,
    ) -> Result<(Sender, Self)> {
        let declared = request.body().size_hint();
        let (mut parts, body) = request.into_parts();
        let mut chunks = body.into_data_stream();
        let received = async {
            let reader = Reader::of(&parts, node).await?;
            if declared.upper().is_some_and(|bytes| bytes <= SMALL_BYTES) {
                let file = reader.buffer(&mut chunks).await?;
                return Ok(Self { sha256: body::sha256(&file.bytes), received: Received::Memory(file), reader });
            }
            let WithFileParams::<HashMap<String, String>>(_, params) =
                WithFileParams::from_request_parts(&mut parts, node).await?;
            check_size(declared.lower())?;
            let file = node.export_spool.create()?;
            let progress = declared.exact().and_then(|length| follow(file.clone(), length, &reader, params));
            spool(&mut chunks, file, progress, (&parts, reader), node).await
        };
        let file = received.await.inspect_err(|_| body::discard(Body::from_stream(chunks)))?;
        Ok((Sender::from_request_parts(&mut parts, node).await?.with_body(|| file.sha256), file))
    }

    /// Runs `parse`, which may block.
    pub async fn read<T>(&self, parse: impl FnOnce(Input) -> Result<T>) -> Result<T> {
        let input = match &self.received {
            Received::Memory(file) => Input::Memory(&file.bytes),
            Received::Disk(file) => Input::Disk(&**file, file.length()),
        };
        self.reader.run(|| parse(input)).await
    }
}

pub fn has_transactions(request: &Parts) -> bool {
    request.uri.path().ends_with("/transactions")
}

fn check_size(bytes: u64) -> Result<()> {
    if bytes > MAX_TABLE_BYTES as u64 {
        Err(ApiError::too_large("a file of books or funds", MAX_TABLE_BYTES))
    } else {
        Ok(())
    }
}

pub async fn spool(
    chunks: &mut BodyDataStream,
    file: Arc<Spooled>,
    progress: Option<Progress>,
    (request, reader): (&Parts, Reader),
    node: &Node,
) -> Result<TableFile> {
    let line_bytes = if has_transactions(request) { holdings::ENTRY_BYTES } else { LINE_BYTES };
    let most_lines = node.engine.memory(&reader.sender.name).limit() / line_bytes;
    let (mut hash, mut endings) = (Sha256::new(), [0; 2]);
    let write = |unwritten: &mut Vec<u8>| {
        node.export_spool.append(&file, unwritten)?;
        unwritten.clear();
        progress.iter().for_each(|progress| _ = progress.send(file.length()));
        Ok::<_, ApiError>(())
    };
    let (mut bytes, mut unwritten) = (0, Vec::new());
    while let Some(chunk) = body::next_chunk(chunks).await? {
        bytes += chunk.len() as u64;
        check_size(bytes)?;
        endings = [0, 1].map(|nth| endings[nth] + memchr::memchr_iter(b"\n\r"[nth], &chunk).count());
        match endings[0].max(endings[1]) {
            lines if lines <= most_lines => reader.meter.reserve(lines * line_bytes)?,
            _ => {
                return Err(ApiError::limit(format!("this node takes a file of {most_lines} lines: send fewer funds")));
            }
        }
        hash.update(&chunk);
        unwritten.extend_from_slice(&chunk);
        if unwritten.len() >= WRITE_BYTES {
            write(&mut unwritten)?;
        }
    }
    write(&mut unwritten)?;
    Ok(TableFile { sha256: B256::new(hash.finalize().into()), received: Received::Disk(file), reader })
}
