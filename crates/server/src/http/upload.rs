//! Receives a file of books or funds, which may be far larger than any other request.
//!
//! A large one goes to disk as it arrives. Only what is read from it is held in memory, and its sender is charged for that.

use super::MAX_TABLE_BYTES;
use super::error::{ApiError, Result};
use super::export::Spooled;
use super::files::{FileParams, WithFileParams};
use super::request::{self, Upload};
use crate::node::Node;
use admission::Held;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use corvid::B256;
use import::Input;
use ledger::User;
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

pub struct TableFile {
    pub sha256: B256,
    received: Received,
}

enum Received {
    Memory(Bytes),
    Disk { file: Arc<Spooled>, _rows: Held },
}

impl TableFile {
    /// As with an [`Upload`], the sender is confirmed once the body is here.
    ///
    /// `follow` is called when a file of a declared length starts to go to disk.
    pub async fn receive<Sender: FromRequestParts<Arc<Node>, Rejection = ApiError>>(
        request: Request,
        node: &Arc<Node>,
        follow: impl FnOnce(Arc<Spooled>, u64, &User, FileParams) -> Option<Progress>,
    ) -> Result<(Sender, Self)> {
        let declared = request.body().size_hint();
        if declared.upper().is_some_and(|bytes| bytes <= SMALL_BYTES) {
            let Upload(sender, bytes) = Upload::from_request(request, node).await?;
            let sha256 = B256::new(Sha256::digest(&bytes).into());
            return Ok((sender, Self { sha256, received: Received::Memory(bytes) }));
        }
        let (mut parts, body) = request.into_parts();
        let mut chunks = body.into_data_stream();
        let received = async {
            let sender = request::sender(&parts, node).await?;
            let WithFileParams::<HashMap<String, String>>(_, params) =
                WithFileParams::from_request_parts(&mut parts, node).await?;
            check_size(declared.lower())?;
            let file = node.export_spool.create()?;
            let progress = declared.exact().and_then(|length| follow(file.clone(), length, &sender, params));
            spool(&mut chunks, file, progress, (&parts, &sender), node).await
        };
        let file = received.await.inspect_err(|_| request::discard(Body::from_stream(chunks)))?;
        Ok((Sender::from_request_parts(&mut parts, node).await?, file))
    }

    pub fn input(&self) -> Input<'_> {
        match &self.received {
            Received::Memory(bytes) => Input::Memory(bytes),
            Received::Disk { file, .. } => Input::Disk(&**file, file.length()),
        }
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
    (request, sender): (&Parts, &User),
    node: &Node,
) -> Result<TableFile> {
    let line_bytes = if has_transactions(request) { holdings::ENTRY_BYTES } else { LINE_BYTES };
    let memory = node.engine.memory(&sender.name);
    let (mut held, mut hash, mut endings) = (memory.hold(0), Sha256::new(), [0; 2]);
    let write = |unwritten: &mut Vec<u8>| {
        node.export_spool.append(&file, unwritten)?;
        unwritten.clear();
        progress.iter().for_each(|progress| _ = progress.send(file.length()));
        Ok::<_, ApiError>(())
    };
    let (mut bytes, mut unwritten) = (0, Vec::new());
    while let Some(chunk) = request::next_chunk(chunks).await? {
        bytes += chunk.len() as u64;
        check_size(bytes)?;
        endings = [0, 1].map(|nth| endings[nth] + memchr::memchr_iter(b"\n\r"[nth], &chunk).count());
        let most_lines = memory.limit() / line_bytes;
        match endings[0].max(endings[1]) {
            lines if lines <= most_lines => held.try_grow_to(lines * line_bytes)?,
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
    Ok(TableFile { sha256: B256::new(hash.finalize().into()), received: Received::Disk { file, _rows: held } })
}
