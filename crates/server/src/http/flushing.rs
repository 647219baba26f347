//! Sends all that the server wrote to a connection, even if it then broke the connection off.
//!
//! hyper drops its socket when a reply's body fails, and TLS may still hold the reply's last bytes, which say why.

use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

/// A socket that outlives the server's use of it.
pub struct Shared<S>(Arc<Mutex<S>>);

/// Flushes `socket` after `serve` has ended. That takes as long as the client does to read.
pub async fn flushed_after<S: AsyncWrite + Unpin, F: Future>(
    socket: S,
    serve: impl FnOnce(Shared<S>) -> F,
) -> F::Output {
    let mut socket = Shared(Arc::new(Mutex::new(socket)));
    let ending = serve(Shared(socket.0.clone())).await;
    socket.flush().await.ok();
    ending
}

impl<S: AsyncRead + Unpin> AsyncRead for Shared<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Shared<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::error::ApiError;
    use crate::http::export::{Export, Spool};
    use api::export::failure_line;
    use hyper_util::rt::TokioIo;
    use std::time::Duration;
    use tokio::io::{AsyncReadExt, BufWriter};

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stalls_learns_why_its_export_failed() {
        let export = hyper::service::service_fn(|request: hyper::Request<_>| async move {
            let parts = futures::stream::iter([Ok(vec![b'x'; 1 << 20].into()), Err(ApiError::invalid("no more"))]);
            let export = Export::prepare(parts, request.version(), true, &Spool::new(std::env::temp_dir())).await;
            export.map(|export| export.send("text/csv")).map_err(|error| error.message)
        });
        let (mut client, server) = tokio::io::duplex(1024);
        // Like TLS, it takes bytes that it cannot send yet.
        let server = BufWriter::with_capacity(2 << 20, server);
        let _serving = admission::spawn(flushed_after(server, move |socket| {
            hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(socket), export)
        }));
        client.write_all(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n").await.unwrap();
        let (mut reply, mut part) = (Vec::new(), [0; 1024]);
        while let read @ 1.. = client.read(&mut part).await.unwrap() {
            reply.extend(&part[..read]);
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
        let last_chunk = failure_line("no more [invalid]") + "\r\n";
        assert!(reply.ends_with(last_chunk.as_bytes()), "the reason does not end the {} bytes", reply.len());
    }
}
