//! When a request reached this machine, which is long before it is read if the node was paused.
//!
//! The kernel knows the age of a socket's newest byte only. If earlier segments wait with it, they are taken to be as old
//! as they can be: they may have come at any time in which the node was not reading.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The kernel counts in ticks of up to this length.
const TICK: Duration = Duration::from_millis(10);

const BEAT: Duration = Duration::from_millis(25);

/// A node that reads nothing for so long is paused, or as good as that.
const STALL: Duration = Duration::from_millis(100);

/// Within so many beats, the runtime has come to every socket that had data.
const BEATS_KEPT: usize = 10;

/// A moment by which a request had begun to arrive, or may have. Each request has it as an extension.
#[derive(Clone, Copy)]
pub struct Arrived(pub Instant);

/// The last moments at which the runtime that reads the sockets was seen to run.
#[derive(Default)]
pub struct Pulse(Mutex<VecDeque<Instant>>);

impl Pulse {
    /// It beats on the current runtime until it is dropped.
    pub fn start() -> Arc<Self> {
        let pulse = Arc::<Self>::default();
        let beating = Arc::downgrade(&pulse);
        tokio::spawn(async move {
            while beating.upgrade().map(|pulse| pulse.beat()).is_some() {
                tokio::time::sleep(BEAT).await;
            }
        });
        pulse
    }

    fn beat(&self) {
        let mut beats = self.0.lock();
        beats.push_back(Instant::now());
        if beats.len() > BEATS_KEPT {
            beats.pop_front();
        }
    }

    /// The beginning of the first stall that ended after `moment`, and so lately that data from it may be unread.
    fn stall_after(&self, moment: Instant) -> Option<Instant> {
        let beats = self.0.lock();
        let ends = beats.iter().copied().skip(1).chain([Instant::now()]);
        beats.iter().zip(ends).find(|&(&start, end)| end > moment && end - start >= STALL).map(|(&start, _)| start)
    }
}

/// What the kernel knows of a socket.
struct Traffic {
    last_received: Instant,
    /// Or else when the connection was made.
    last_sent: Instant,
    /// How many segments with data have come in.
    segments: u32,
}

/// A socket that notes when the bytes which it is giving arrived.
pub struct TimedSocket {
    socket: TcpStream,
    pulse: Arc<Pulse>,
    arrived: Arc<Mutex<Arrived>>,
    /// Whether it has been read since it was last empty or written to. Reading makes room for more of a long request,
    /// which would hide how long its head had waited.
    is_draining: bool,
    /// What came before this moment has been read.
    emptied: Instant,
    /// At least so many segments have been read.
    segments_read: u32,
    /// Whether it waited with data to be accepted, and has not been emptied since.
    has_queued: bool,
}

impl TimedSocket {
    pub fn new(socket: TcpStream, pulse: Arc<Pulse>) -> (Self, Arc<Mutex<Arrived>>) {
        let arrived = Arc::new(Mutex::new(Arrived(Instant::now())));
        let waiting = traffic(&socket).filter(|traffic| traffic.segments > 0);
        let emptied = waiting.map_or_else(Instant::now, |traffic| traffic.last_sent);
        let has_queued = emptied.elapsed() >= STALL;
        let timed =
            Self { socket, pulse, arrived: arrived.clone(), is_draining: false, emptied, segments_read: 0, has_queued };
        (timed, arrived)
    }

    /// When the first unread byte may have arrived.
    fn first_arrival(&self, traffic: Option<&Traffic>) -> Instant {
        let newest = traffic.map_or_else(Instant::now, |traffic| traffic.last_received);
        if traffic.is_some_and(|traffic| traffic.segments.wrapping_sub(self.segments_read) == 1) {
            return newest;
        }
        let unread_from = if self.has_queued { Some(self.emptied) } else { self.pulse.stall_after(self.emptied) };
        unread_from.map_or(newest, |from| from.max(self.emptied).min(newest))
    }
}

impl AsyncRead for TimedSocket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let was_draining = std::mem::take(&mut self.is_draining);
        ready!(self.socket.poll_read_ready(context))?;
        let (began, traffic) = (Instant::now(), traffic(&self.socket));
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        if !was_draining {
            *self.arrived.lock() = Arrived(self.first_arrival(traffic.as_ref()));
        }
        if buffer.remaining() > 0 {
            (self.emptied, self.has_queued) = (began, false);
            self.segments_read = traffic.map_or(0, |traffic| traffic.segments);
        }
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

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn traffic(socket: &TcpStream) -> Option<Traffic> {
    use nix::libc;
    use std::os::fd::AsRawFd;
    let (now, mut length) = (Instant::now(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: a `tcp_info` is only integers, and the kernel writes at most `length` bytes of it. If it fails, all stay 0.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    };
    let ago = |milliseconds: u32| now.checked_sub(Duration::from_millis(milliseconds.into()).saturating_sub(TICK));
    Some(Traffic {
        last_received: ago(info.tcpi_last_data_recv)?,
        last_sent: ago(info.tcpi_last_data_sent)?,
        segments: info.tcpi_data_segs_in,
    })
}

#[cfg(not(target_os = "linux"))]
fn traffic(_: &TcpStream) -> Option<Traffic> {
    None
}
