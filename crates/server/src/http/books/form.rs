//! Receives books that come in a form, with files of prices and of excluded tokens.

use crate::http::body::{self, Content, Reader};
use crate::http::error::{ApiError, Result};
use crate::http::request;
use crate::http::upload::{TableFile, spool};
use crate::node::Node;
use axum::body::Body;
use axum::http::{HeaderMap, header::CONTENT_TYPE, request::Parts};
use bytes::Bytes;
use corvid::B256;
use futures::{StreamExt, stream};
use multer::Multipart;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::Mutex;

/// The fields that may stand beside `books`.
pub const BESIDE: [&str; 2] = ["prices", "exclude"];

/// The parser keeps whatever is in no file, and nobody is charged for that.
const MOST_UNFILED_BYTES: usize = 4 << 20;

pub struct SideFile {
    pub sha256: B256,
    pub content: Content,
}

/// `None` unless the request is a form.
pub fn boundary(headers: &HeaderMap) -> Option<String> {
    multer::parse_boundary(headers.get(CONTENT_TYPE)?.to_str().ok()?).ok()
}

pub async fn receive(
    parts: &Parts,
    body: Body,
    boundary: String,
    node: &Arc<Node>,
) -> Result<(TableFile, [Option<SideFile>; 2])> {
    let (body, unfiled) = (Arc::new(Mutex::new(body.into_data_stream())), Arc::<AtomicUsize>::default());
    let chunks = stream::try_unfold((body.clone(), unfiled.clone()), |(body, unfiled)| async move {
        // The parser takes all that is ready, and would run ahead of the disk.
        tokio::task::yield_now().await;
        let chunk = body::next_chunk(&mut *body.lock().await).await.map_err(|error| error.message)?;
        match unfiled.fetch_add(chunk.as_ref().map_or(0, Bytes::len), Relaxed) > MOST_UNFILED_BYTES {
            true => Err("no file starts in it".to_owned()),
            false => Ok(chunk.map(|chunk| (chunk, (body, unfiled)))),
        }
    });
    let files = files(Multipart::new(chunks, boundary), unfiled, parts, node).await;
    if let (Err(_), Some(rest)) = (&files, Arc::into_inner(body)) {
        body::discard(Body::from_stream(rest.into_inner()));
    }
    files
}

async fn files(
    mut form: Multipart<'static>,
    unfiled: Arc<AtomicUsize>,
    parts: &Parts,
    node: &Arc<Node>,
) -> Result<(TableFile, [Option<SideFile>; 2])> {
    request::sender(parts, node).await?;
    let (mut books, mut beside) = (None, [None, None]);
    let wrong =
        || ApiError::invalid("the form must have the file `books`, and may have `prices` and `exclude`, each once");
    while let Some(field) =
        form.next_field().await.map_err(|error| ApiError::invalid(format!("the form is wrong: {error}")))?
    {
        let (name, unfiled) = (field.name().unwrap_or_default().to_owned(), unfiled.clone());
        let mut chunks = Body::from_stream(field.inspect(move |_| unfiled.store(0, Relaxed))).into_data_stream();
        let reader = Reader::of(parts, node).await?;
        match BESIDE.iter().position(|known| *known == name) {
            Some(nth) if beside[nth].is_none() => {
                let content = reader.receive(&mut chunks).await?;
                beside[nth] = Some(SideFile { sha256: content.sha256(), content });
            }
            None if name == "books" && books.is_none() => {
                books = Some(spool(&mut chunks, node.export_spool.create()?, None, (parts, reader), node).await?);
            }
            _ => return Err(wrong()),
        }
    }
    Ok((books.ok_or_else(wrong)?, beside))
}
