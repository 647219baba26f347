//! When a request reached this machine, which is long before it is read if the node was paused.

use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The kernel counts in ticks of up to this length.
const TICK: Duration = Duration::from_millis(10);

/// A moment by which a request had begun to arrive. Each request has it as an extension.
#[derive(Clone, Copy)]
pub struct Arrived(pub Instant);

/// A socket that notes when the bytes which it is giving arrived.
pub struct TimedSocket {
    socket: TcpStream,
    arrived: Arc<Mutex<Arrived>>,
    /// Whether it has been read since it was last empty or written to. Reading makes room for more of a long request,
    /// which would hide how long its head had waited.
    is_draining: bool,
}

impl TimedSocket {
    pub fn new(socket: TcpStream) -> (Self, Arc<Mutex<Arrived>>) {
        let arrived = Arc::new(Mutex::new(Arrived(Instant::now())));
        (Self { socket, arrived: arrived.clone(), is_draining: false }, arrived)
    }
}

impl AsyncRead for TimedSocket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let was_draining = std::mem::take(&mut self.is_draining);
        ready!(self.socket.poll_read_ready(context))?;
        let arrived = (!was_draining).then(|| {
            let now = Instant::now();
            now.checked_sub(silence(&self.socket).saturating_sub(TICK)).unwrap_or(now)
        });
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        arrived.into_iter().for_each(|arrived| *self.arrived.lock() = Arrived(arrived));
        self.is_draining = true;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TimedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.is_draining = false;
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// How long ago data last came in.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn silence(socket: &TcpStream) -> Duration {
    use nix::libc;
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: a `tcp_info` is only integers, and the kernel writes at most `length` bytes of it. If it fails, all stay 0.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}

#[cfg(not(target_os = "linux"))]
fn silence(_: &TcpStream) -> Duration {
    Duration::ZERO
}
