//! Receives the books of a reconciliation. A large file is [read while it arrives](early).

mod early;
mod form;

pub use form::SideFile;

use super::answers::with_sha256;
use super::error::{ApiError, Result};
use super::files::{FileParams, HasBooks};
use super::logging::Entry;
use super::request::Caller;
use super::upload::{TableFile, has_transactions};
use crate::node::Node;
use axum::extract::{FromRequest, FromRequestParts, Request};
use corvid::B256;
use early::Early;
use import::{BooksFile, ImportError, Input, Lists};
use ledger::Ledger;
use parking_lot::Mutex;
use std::sync::Arc;

pub struct BooksUpload {
    pub caller: Caller,
    pub sha256: B256,
    /// The prices and the excluded tokens.
    pub beside: [Option<SideFile>; 2],
    file: TableFile,
    early: Mutex<Option<Early>>,
}

impl BooksUpload {
    /// Runs `parse`, which may block.
    pub async fn read<T>(&self, parse: impl FnOnce(Books) -> Result<T>) -> Result<T> {
        self.file.read(|input| parse(Books { input, early: self.early.lock().take() })).await
    }

    /// Lets the files go.
    pub fn into_caller(self) -> Caller {
        self.caller
    }
}

pub struct Books<'a> {
    pub input: Input<'a>,
    early: Option<Early>,
}

impl HasBooks for Books<'_> {
    fn read(
        self,
        params: &FileParams,
        fund: Option<&str>,
        lists: Lists,
    ) -> std::result::Result<BooksFile, ImportError> {
        let early = self.early.and_then(|early| early.result_under(lists)).filter(|_| fund.is_none());
        early.unwrap_or_else(|| self.input.read(params, fund, lists))
    }
}

impl FromRequest<Arc<Node>> for BooksUpload {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let ((mut parts, body), mut early) = (request.into_parts(), None);
        let (uri, entry) =
            (parts.uri.clone(), parts.extensions.get::<Entry>().cloned().expect("it comes with the pass"));
        let (caller, file, beside) = if let Some(boundary) = form::boundary(&parts.headers) {
            let (file, beside) = form::receive(&parts, body, boundary, node).await?;
            (Caller::from_request_parts(&mut parts, node).await?, file, beside)
        } else {
            let names_a_fund = uri.query().is_some_and(|it| it.split('&').any(|pair| pair.starts_with("fund=")));
            let has_all_balances = !has_transactions(&parts) && !names_a_fund;
            let (caller, file) =
                TableFile::receive(Request::from_parts(parts, body), node, |file, length, terms, params| {
                    let (reader, progress) = has_all_balances.then(|| {
                        Early::start(file, length, &node.ledger.view(), (&terms.sender, terms.meter.clone()), params)
                    })??;
                    early = Some(reader);
                    Some(progress)
                })
                .await?;
            (caller, file, [None, None])
        };
        let others =
            form::BESIDE.iter().zip(&beside).filter_map(|(name, it)| Some(with_sha256(name, it.as_ref()?.sha256)));
        entry.rename(Vec::from_iter([with_sha256(uri, file.sha256)].into_iter().chain(others)).join(", "));
        Ok(Self { caller, sha256: file.sha256, beside, file, early: Mutex::new(early) })
    }
}
