//! Asking for a span in parts, since an endpoint may refuse one for its size or for one of its blocks.

use super::{Reply, Source, SourceError};
use corvid::Span;
use corvid::wire::Request;
use futures::{StreamExt, stream};
use store::Priority;

impl Source {
    /// The reply to `request`. After an HTTP error half as many blocks are asked for, down to one, and after a reply
    /// twice as many.
    pub(super) fn in_parts(&self, endpoint: usize, mut request: Request, priority: Priority) -> Reply<'_> {
        let Some(&mut span) = span_of(&mut request) else { return self.checked(endpoint, request, priority).boxed() };
        let parts = stream::unfold((span, span.len()), move |(rest, mut most): (Span, u64)| async move {
            while !rest.is_empty() {
                let span = Span::new(rest.start, rest.start + most.min(rest.len()));
                *span_of(&mut request)? = span;
                let mut reply = self.checked(endpoint, request, priority).fuse();
                match reply.next().await {
                    Some(Err(SourceError::Status(_))) if span.len() > 1 => most = span.len() / 2,
                    // The tip asks far past the head, and its branch ends at the first absent header.
                    None if priority == Priority::Tip && matches!(request, Request::Headers { .. }) => break,
                    first => {
                        let next = (Span::new(span.end, rest.end), 2 * span.len());
                        return Some((stream::iter(first).chain(reply), next));
                    }
                }
            }
            None
        });
        parts.flatten().boxed()
    }
}

fn span_of(request: &mut Request) -> Option<&mut Span> {
    match request {
        Request::Blocks { span, .. } | Request::Headers { span } | Request::Checkpoints { span } => Some(span),
        _ => None,
    }
}
