//! Receives the books of a reconciliation. A large file is [read while it arrives](early).

mod early;

use super::error::{ApiError, Result};
use super::files::{FileParams, HasBooks};
use super::request::Caller;
use super::upload::TableFile;
use crate::node::Node;
use axum::extract::{FromRequest, Request};
use corvid::B256;
use early::Early;
use import::{BooksFile, ImportError, Lists};
use ledger::Ledger;
use parking_lot::Mutex;
use std::sync::Arc;

pub struct BooksUpload {
    pub caller: Caller,
    pub sha256: B256,
    file: TableFile,
    early: Mutex<Option<Early>>,
}

impl HasBooks for &BooksUpload {
    fn read(self, params: &FileParams, lists: Lists) -> std::result::Result<BooksFile, ImportError> {
        let early = self.early.lock().take().and_then(|early| early.result_under(lists));
        early.unwrap_or_else(|| self.file.input().read(params, lists))
    }
}

impl FromRequest<Arc<Node>> for BooksUpload {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let mut early = None;
        let (caller, file) = TableFile::receive(request, node, |file, length, sender, params| {
            let (reader, progress) = Early::start(file, length, &node.ledger.view(), sender, params)?;
            early = Some(reader);
            Some(progress)
        })
        .await?;
        Ok(Self { caller, sha256: file.sha256, file, early: Mutex::new(early) })
    }
}
