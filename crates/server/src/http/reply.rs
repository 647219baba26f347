//! Hands a reply's body to its connection, for as long as its reader has the rights under which it was made.

use super::connections::InUse;
use super::error::ApiError;
use super::export;
use super::logging::Sending;
use crate::node::Node;
use admission::Account;
use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use ledger::{Ledger, User};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

/// A reply is handed over in parts of this size, so that a slow reader is seen to be reading.
pub const PART_BYTES: usize = 256 << 10;

/// The rights of `reader` are checked before each part. `held` is kept until the connection has written the last one.
/// The parts are made on the account of `owner`.
pub fn send(
    response: Response,
    (reader, owner): (Option<(Arc<Node>, User)>, Account),
    sending: Sending,
    in_use: InUse,
    held: impl Send + Sync + 'static,
) -> Response {
    let is_streamed_file = export::is_streamed(&response);
    response.map(|body| {
        let (frame, sent, held) = (Bytes::new(), 0, Arc::new(held));
        Body::new(Reply { body, frame, sent, is_streamed_file, reader, owner, sending, in_use, held })
    })
}

struct Reply {
    body: Body,
    /// The body's last frame, and how much of it has been handed over.
    frame: Bytes,
    sent: usize,
    is_streamed_file: bool,
    reader: Option<(Arc<Node>, User)>,
    owner: Account,
    sending: Sending,
    in_use: InUse,
    held: Arc<dyn Send + Sync>,
}

/// A connection drops the body once it has the last part, but HTTP/2 then buffers that for each of its streams.
struct Part {
    bytes: Bytes,
    _held: Arc<dyn Send + Sync>,
}

impl AsRef<[u8]> for Part {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

type Polled = Poll<Option<Result<Frame<Bytes>, axum::Error>>>;

impl Reply {
    fn unsent(&self) -> usize {
        self.frame.len() - self.sent
    }

    fn poll_part(&mut self, context: &mut Context<'_>) -> Polled {
        if let Some((node, user)) = self.reader.take_if(|(node, user)| !node.ledger.view().access.is_current(user)) {
            let error = query::revocation(&node.ledger.view(), &user);
            if !self.is_streamed_file {
                return Poll::Ready(Some(Err(axum::Error::new(error))));
            }
            self.sending.end(Err(error.to_string()));
            self.body = export::cut(&self.frame[..self.sent], ApiError::from(error));
            (self.frame, self.sent) = (Bytes::new(), 0);
        }
        if self.unsent() == 0 {
            let polled = self.owner.enter(|| Pin::new(&mut self.body).poll_frame(context));
            match ready!(polled).map(|frame| frame.map(Frame::into_data)) {
                Some(Ok(Ok(data))) => self.frame = data,
                Some(Ok(Err(trailers))) => return Poll::Ready(Some(Ok(trailers))),
                Some(Err(error)) => return Poll::Ready(Some(Err(error))),
                None => return Poll::Ready(None),
            }
        }
        let part = self.frame.slice(self.sent..self.sent + self.unsent().min(PART_BYTES));
        self.sent += part.len();
        // The last line of a cut file waits until every reference to it is gone.
        if self.unsent() == 0 {
            (self.frame, self.sent) = (Bytes::new(), 0);
        }
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(Part { bytes: part, _held: self.held.clone() })))))
    }
}

impl HttpBody for Reply {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled {
        self.in_use.progress();
        let part = ready!(self.poll_part(context));
        let is_over = part.is_none() || self.is_end_stream();
        match &part {
            Some(Err(error)) => self.sending.end(Err(error.to_string())),
            _ if self.unsent() == 0 => self.sending.caught_up(is_over),
            _ => {}
        }
        Poll::Ready(part)
    }

    fn is_end_stream(&self) -> bool {
        self.unsent() == 0 && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let unsent = self.unsent() as u64;
        self.body.size_hint().exact().map_or_else(SizeHint::new, |exact| SizeHint::with_exact(exact + unsent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::connections::Connection;
    use futures::TryStreamExt;

    #[tokio::test]
    async fn a_reply_is_charged_for_as_long_as_its_connection_keeps_any_part() {
        let (owner, bytes) = (admission::Budget::new("memory", 1 << 30).account("ann"), PART_BYTES + 1);
        let (response, in_use) = (Response::new(vec![0; bytes].into()), Connection::new().use_for_user("ann"));
        let reply = send(response, (None, owner.clone()), Sending::default(), in_use, owner.hold(bytes));
        let mut unwritten: Vec<_> = reply.into_body().into_data_stream().try_collect().await.unwrap();
        assert_eq!(unwritten.remove(0).len(), PART_BYTES);
        assert_eq!(owner.used(), bytes);
        drop(unwritten);
        assert_eq!(owner.used(), 0);
    }
}
