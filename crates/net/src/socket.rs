//! A socket that is read in large pieces. rustls asks for 4 KiB at a time, and the kernel's cost is mostly for each call.

use crate::Progress;
use bytes::{Buf, BytesMut};
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// What is best read or written at once. It fits a core's cache and takes about 0.2 ms, and other tasks then get a turn.
pub const BATCH_BYTES: usize = 512 << 10;

/// The most that is read after a short message. It covers a whole TLS record.
const SHORT_BYTES: usize = 20 << 10;

/// Unlike a `BufReader`, it holds no buffer while it is idle. A node may have thousands.
pub(crate) struct Socket {
    pub stream: TcpStream,
    /// It counts the bytes of the present call, in both directions.
    pub progress: Option<Progress>,
    unread: BytesMut,
    is_in_bulk: bool,
}

impl From<TcpStream> for Socket {
    fn from(stream: TcpStream) -> Self {
        Self { stream, progress: None, unread: BytesMut::new(), is_in_bulk: false }
    }
}

impl Socket {
    fn count(&self, bytes: usize) -> usize {
        self.progress.iter().for_each(|progress| progress.advance(bytes));
        bytes
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, to: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            ready!(self.stream.poll_read_ready(context))?;
            let mut buffer = BytesMut::with_capacity(if self.is_in_bulk { BATCH_BYTES } else { SHORT_BYTES });
            let bytes = ready!(pin!(self.stream.read_buf(&mut buffer)).poll(context))?;
            (self.unread, self.is_in_bulk) = (buffer, self.count(bytes) >= SHORT_BYTES);
        }
        let bytes = self.unread.len().min(to.remaining());
        to.put_slice(&self.unread[..bytes]);
        self.unread.advance(bytes);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes).map_ok(|written| self.count(written))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices).map_ok(|written| self.count(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
