//! Receives the books of a reconciliation, which may be far larger than any other request.
//!
//! A large file goes to disk as it arrives, and is [read meanwhile](early). Only its balances are held in memory, and its sender is charged for those.

mod early;

use super::MAX_BOOKS_BYTES;
use super::error::{ApiError, Result};
use super::export::Spooled;
use super::files::{FileParams, HasBooks, WithFileParams};
use super::request::{self, Caller, Upload};
use crate::node::Node;
use admission::Held;
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use bytes::Bytes;
use corvid::B256;
use early::Early;
use import::{BooksFile, ImportError, Input, Lists};
use ledger::{Ledger, User};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::{collections::HashMap, sync::Arc};

/// A file that is declared to be no larger stays in memory.
const SMALL_BYTES: u64 = 4 << 20;

/// What is written at once. TLS gives 16 KiB at a time, and each write changes threads.
const WRITE_BYTES: usize = 1 << 20;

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
    Disk { file: Arc<Spooled>, early: Mutex<Option<Early>>, _balances: Held },
}

impl HasBooks for &BooksUpload {
    fn read(self, params: &FileParams, lists: Lists) -> std::result::Result<BooksFile, ImportError> {
        match &self.file {
            Received::Memory(bytes) => Input::Memory(bytes).read(params, lists),
            Received::Disk { file, early, .. } => {
                let early = early.lock().take().and_then(|early| early.result_under(lists));
                early.unwrap_or_else(|| Input::Disk(&**file, file.length()).read(params, lists))
            }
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
        let received = async {
            let sender = request::sender(&parts, node).await?;
            let WithFileParams::<HashMap<String, String>>(_, params) =
                WithFileParams::from_request_parts(&mut parts, node).await?;
            receive(&mut chunks, declared.exact(), &sender, params, node).await
        };
        let (file, sha256) = received.await.inspect_err(|_| request::discard(Body::from_stream(chunks)))?;
        Ok(Self { caller: Caller::from_request_parts(&mut parts, node).await?, sha256, file })
    }
}

async fn receive(
    chunks: &mut BodyDataStream,
    declared: Option<u64>,
    sender: &User,
    params: FileParams,
    node: &Node,
) -> Result<(Received, B256)> {
    let too_large = || ApiError::too_large("a books file", MAX_BOOKS_BYTES);
    if declared > Some(MAX_BOOKS_BYTES as u64) {
        return Err(too_large());
    }
    let (memory, file) = (node.engine.memory(&sender.name), node.export_spool.create()?);
    let (early, progress) =
        declared.and_then(|length| Early::start(file.clone(), length, &node.ledger.view(), sender, params)).unzip();
    let (mut held, mut hash, mut endings) = (memory.hold(0), Sha256::new(), [0; 2]);
    let write = |unwritten: &mut Vec<u8>| {
        node.export_spool.append(&file, unwritten)?;
        unwritten.clear();
        progress.iter().for_each(|progress| _ = progress.send(file.length()));
        Ok::<_, ApiError>(())
    };
    let (mut bytes, mut unwritten) = (0, Vec::new());
    while let Some(chunk) = request::next_chunk(chunks).await? {
        bytes += chunk.len();
        endings = [0, 1].map(|nth| endings[nth] + memchr::memchr_iter(b"\n\r"[nth], &chunk).count());
        let most_lines = memory.limit() / LINE_BYTES;
        match endings[0].max(endings[1]) {
            _ if bytes > MAX_BOOKS_BYTES => return Err(too_large()),
            lines if lines <= most_lines => held.try_grow_to(lines * LINE_BYTES)?,
            _ => return Err(ApiError::limit(format!("this node takes books of {most_lines} lines: send fewer funds"))),
        }
        hash.update(&chunk);
        unwritten.extend_from_slice(&chunk);
        if unwritten.len() >= WRITE_BYTES {
            write(&mut unwritten)?;
        }
    }
    write(&mut unwritten)?;
    Ok((Received::Disk { file, early: Mutex::new(early), _balances: held }, B256::new(hash.finalize().into())))
}
