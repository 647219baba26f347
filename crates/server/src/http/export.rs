//! Sends a file that may fail while it is being made, so that a cut one never passes for a whole one.
//!
//! A file that is complete before the reply begins is sent with its length, and its failure is an ordinary error. That
//! holds for a small file, and for any file over HTTP/1.0, where a reply of unknown length ends the same way whether it
//! is whole or cut. Any other is streamed: its failure adds a [last line](failure_line) and breaks the transfer off.

mod spool;

pub use spool::{Spool, Spooled};

use super::error::{ApiError, Result};
use api::export::{end_of_row, failure_line, has_open_quote};
use axum::Extension;
use axum::body::Body;
use axum::http::Version;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::oneshot;

/// A reply begins only once this much of the file is made, so most failures get an error status.
const HELD_BYTES: usize = 1 << 20;

/// A browser or an HTTP/2 client discards what it has not yet passed on when a transfer is broken off. It gets this
/// long for the last line.
const LINGER: Duration = Duration::from_secs(1);

type Parts = BoxStream<'static, Result<Bytes>>;

/// Among the extensions of a file's reply. It is set as the last part is given, or to why there is none.
pub type Ending = Arc<OnceLock<std::result::Result<(), String>>>;

/// A file that is ready to be sent.
pub struct Export {
    parts: Parts,
    /// Known if it is complete.
    length: Option<u64>,
}

impl Export {
    /// Makes the start of the file, or all of it if the client's `version` needs that or it asked for no stream.
    pub async fn prepare(
        parts: impl Stream<Item = Result<Bytes>> + Send + 'static,
        version: Version,
        may_stream: bool,
        spool: &Spool,
    ) -> Result<Self> {
        let (mut rest, mut held, mut bytes) = (parts.boxed(), Vec::new(), 0);
        while bytes < HELD_BYTES {
            let Some(part) = rest.try_next().await? else {
                return Ok(Self { parts: stream::iter(held).boxed(), length: Some(bytes as u64) });
            };
            bytes += part.len();
            held.push(Ok(part));
        }
        let parts = stream::iter(held).chain(rest).boxed();
        if may_stream && version >= Version::HTTP_11 {
            return Ok(Self { parts, length: None });
        }
        let (parts, length) = spool.hold(parts).await?;
        Ok(Self { parts, length: Some(length) })
    }

    pub fn send(self, content_type: &'static str) -> Response {
        let (Self { parts, length }, end) = (self, Ending::default());
        let body = stream::unfold(Some((parts, 0, end.clone())), move |sending| async move {
            let (mut parts, sent, end) = sending?;
            let last = match parts.try_next().await {
                // A body of known length is not read past it.
                Ok(Some(part)) if Some(sent + part.len() as u64) != length => {
                    let sending = (parts, sent + part.len() as u64, end);
                    return Some((stream::iter([Ok(part)]).boxed(), Some(sending)));
                }
                last => last,
            };
            end.get_or_init(|| last.as_ref().map(drop).map_err(|error| error.message.clone()));
            let ending = match last {
                Ok(part) => stream::iter(part.map(Ok)).boxed(),
                Err(error) if length.is_none() => break_off(error),
                // More bytes might bring the file to its promised length.
                Err(error) => stream::iter([Err(error)]).boxed(),
            };
            Some((ending, None))
        });
        let body = Body::from_stream(body.flatten().map_err(|error| error.message));
        ([(CONTENT_TYPE, content_type)], length.map(|length| [(CONTENT_LENGTH, length)]), Extension(end), body)
            .into_response()
    }
}

/// Whether `response` is a file whose length is not known.
pub fn is_streamed(response: &Response) -> bool {
    response.extensions().get::<Ending>().is_some() && !response.headers().contains_key(CONTENT_LENGTH)
}

/// What follows in place of the rest of a streamed file, whose last part was sent only as far as `begun`.
pub fn cut(begun: &[u8], error: ApiError) -> Body {
    let row_end = (!begun.is_empty()).then(|| Ok(Bytes::from_static(end_of_row(has_open_quote(begun)))));
    Body::from_stream(stream::iter(row_end).chain(break_off(error)).map_err(|error| error.message))
}

/// The failure's line, and then the error that makes the server break the transfer off.
fn break_off(error: ApiError) -> Parts {
    /// The server drops a part when it has written it, however slowly the client reads.
    struct Line {
        text: String,
        _unwritten: oneshot::Sender<()>,
    }
    impl AsRef<[u8]> for Line {
        fn as_ref(&self) -> &[u8] {
            self.text.as_bytes()
        }
    }
    let (_unwritten, written) = oneshot::channel();
    let line = Line { text: failure_line(&format!("{} [{}]", error.message, error.code)), _unwritten };
    let failure = async move {
        written.await.ok();
        tokio::time::sleep(LINGER).await;
        Err(error)
    };
    stream::iter([Ok(Bytes::from_owner(line))]).chain(stream::once(failure)).boxed()
}
