//! Receives the books of a reconciliation, which may be far larger than any other request.
//!
//! A large file goes to disk as it arrives. Only its balances are held in memory, and its sender is charged for those.

use super::MAX_BOOKS_BYTES;
use super::error::{ApiError, Result};
use super::export::Spooled;
use super::request::{self, Caller, Upload};
use crate::node::Node;
use admission::Held;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use bytes::Bytes;
use corvid::B256;
use futures::StreamExt;
use import::Input;
use ledger::User;
use sha2::{Digest, Sha256};
use std::sync::Arc;

/// A file that is declared to be no larger stays in memory.
const SMALL_BYTES: u64 = 4 << 20;

/// What a line takes at the peak, while its fund's lines are sorted and summed.
const LINE_BYTES: usize = 96;

/// As with an [`Upload`], the caller is confirmed once the body is here.
pub struct BooksUpload {
    pub caller: Caller,
    pub sha256: B256,
    file: Received,
}

enum Received {
    Memory(Bytes),
    Disk { file: Spooled, _balances: Held },
}

impl BooksUpload {
    pub fn input(&self) -> Input<'_> {
        match &self.file {
            Received::Memory(bytes) => Input::Memory(bytes),
            Received::Disk { file, .. } => Input::Disk(&file.file, file.length),
        }
    }
}

impl FromRequest<Arc<Node>> for BooksUpload {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let declared = request.body().size_hint();
        if declared.upper().is_some_and(|bytes| bytes <= SMALL_BYTES) {
            let Upload(caller, bytes) = Upload::from_request(request, node).await?;
            return Ok(Self {
                caller,
                sha256: B256::new(Sha256::digest(&bytes).into()),
                file: Received::Memory(bytes),
            });
        }
        let (mut parts, body) = request.into_parts();
        let mut chunks = body.into_data_stream();
        let received =
            async { receive(&mut chunks, declared.lower(), &request::sender(&parts, node).await?, node).await };
        let (file, sha256) = received.await.inspect_err(|_| request::discard(Body::from_stream(chunks)))?;
        Ok(Self { caller: Caller::from_request_parts(&mut parts, node).await?, sha256, file })
    }
}

async fn receive(chunks: &mut BodyDataStream, declared: u64, sender: &User, node: &Node) -> Result<(Received, B256)> {
    let too_large = || ApiError::too_large("a books file", MAX_BOOKS_BYTES);
    if declared > MAX_BOOKS_BYTES as u64 {
        return Err(too_large());
    }
    let memory = node.engine.memory(&sender.name);
    let (mut held, mut hash, mut bytes, mut endings) = (memory.hold(0), Sha256::new(), 0, [0; 2]);
    let measured = chunks.map(|chunk| {
        let chunk = chunk.map_err(ApiError::invalid)?;
        bytes += chunk.len();
        endings = [0, 1].map(|nth| endings[nth] + memchr::memchr_iter(b"\n\r"[nth], &chunk).count());
        let most_lines = memory.limit() / LINE_BYTES;
        match endings[0].max(endings[1]) {
            _ if bytes > MAX_BOOKS_BYTES => return Err(too_large()),
            lines if lines <= most_lines => held.try_grow_to(lines * LINE_BYTES)?,
            _ => return Err(ApiError::limit(format!("this node takes books of {most_lines} lines: send fewer funds"))),
        }
        hash.update(&chunk);
        Ok(chunk)
    });
    let file = node.export_spool.write(measured).await?;
    Ok((Received::Disk { file, _balances: held }, B256::new(hash.finalize().into())))
}
