//! What travels on a connection: frames, each a kind, a 32-bit length and a postcard value.
//!
//! The caller sends one `Call` frame, and then the raw bytes of its upload, if any. The callee sends any number of
//! `Pulse`, `Receipt` and `Item` frames, and ends with `Reply` or `Refusal`. The connection is then free for the next call.

use crate::{names, socket::BATCH_BYTES};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::Serialize;
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::{runtime::Handle, task::yield_now, time::sleep};

/// The most that one encoded call, reply or streamed item may take. It leaves room for a snapshot of the ledger.
pub const MAX_MESSAGE_BYTES: usize = 512 << 20;

/// How often a node that is handling a call with an upload route shows that it is alive.
pub const PULSE_INTERVAL: Duration = Duration::from_millis(40);

/// The TLS application protocol. It names the release, so nodes that would misread each other never connect.
pub(crate) const CALLS: &[u8] = concat!("ledgerproof/", env!("CARGO_PKG_VERSION")).as_bytes();

/// Linux doubles it. Left to itself it lets each upload have 4 MiB in flight, which overflows the queues on the way.
const SEND_BUFFER_BYTES: usize = 400_000;

/// Idle time after which the kernel probes a connection, so that those of a machine that lost power are freed.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// How long one of a host's addresses may be silent before the next is tried beside it, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(100);

/// A caller that has stopped reading keeps a reply's room from others for no longer.
const LONGEST_HOLD: Duration = Duration::from_secs(5);

const HEADER_BYTES: usize = 5;

/// Connects to the first of `address`'s IP addresses that accepts.
pub(crate) async fn dial(address: &str) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (names::look_up(address).await?.into_iter(), FuturesUnordered::new());
    loop {
        attempts.extend(untried.next().map(async |address| {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            prepare(&socket)?;
            socket.connect(address).await
        }));
        tokio::select! {
            biased;
            Some(ended) = attempts.next() => if ended.is_ok() || attempts.len() + untried.len() == 0 { return ended },
            () = sleep(ATTEMPT_DELAY), if untried.len() > 0 => {}
        }
    }
}

/// Sets the options of a socket that is yet to connect, or of a listener, whose connections inherit them.
pub(crate) fn prepare(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // Where BBR is the default, its pacing doubles the kernel's work, and stays on if it is replaced after connecting.
    // Every kernel allows Reno, and CUBIC acts the same over the short paths within a cluster.
    #[cfg(target_os = "linux")]
    socket.set_tcp_congestion(b"reno")?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))
}

/// Has `runtime` watch the socket from now on.
pub(crate) fn move_to(socket: &mut TcpStream, runtime: &Handle) -> io::Result<()> {
    let _entered = runtime.enter();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The call's name, the node that it is for, the length of its upload, and the call.
    Call,
    Pulse,
    Item,
    /// It is empty at the end of a stream.
    Reply,
    Refusal,
    /// The call is for another node. It has the name of the one that got it.
    Misdirected,
    /// More of the call has come. The caller's last write can be seconds earlier, because of the buffers on the way.
    Receipt,
}

/// A frame that is ready to be sent.
pub(crate) struct Frame(Vec<u8>, Option<Box<dyn Send + Sync>>);

impl Frame {
    pub fn new(kind: Kind, value: &impl Serialize) -> Result<Self, String> {
        let unencodable = |error| format!("cannot encode the message: {error}");
        let length = postcard::experimental::serialized_size(value).map_err(unencodable)?;
        if length > MAX_MESSAGE_BYTES {
            return Err(format!("a message of {length} bytes is over the limit of {MAX_MESSAGE_BYTES}"));
        }
        let mut bytes = Vec::with_capacity(HEADER_BYTES + length);
        bytes.push(kind as u8);
        bytes.extend((length as u32).to_le_bytes());
        postcard::to_io(value, bytes).map(|bytes| Self(bytes, None)).map_err(unencodable)
    }

    pub fn empty(kind: Kind) -> Self {
        Self(vec![kind as u8, 0, 0, 0, 0], None)
    }

    pub fn refusal(reason: String) -> Self {
        Self::new(Kind::Refusal, &reason).expect("a short text can be encoded")
    }

    pub fn misdirected(own: &str) -> Self {
        Self::new(Kind::Misdirected, &own).expect("a name can be encoded")
    }

    pub fn is_last(&self) -> bool {
        [Kind::Reply, Kind::Refusal, Kind::Misdirected].iter().any(|&kind| kind as u8 == self.0[0])
    }

    /// With something that stands for its memory.
    pub fn holding(self, room: impl Send + Sync + 'static) -> Self {
        Self(self.0, Some(Box::new(room)))
    }

    /// What it holds is dropped once it has been sent, or after [`LONGEST_HOLD`].
    pub async fn send_and_release(mut self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let (room, mut sending) = (self.1.take(), std::pin::pin!(self.send(to)));
        if let Some(_room) = room
            && let Ok(sent) = tokio::time::timeout(LONGEST_HOLD, &mut sending).await
        {
            return sent;
        }
        sending.await
    }

    pub async fn send(&self, to: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        write(to, &self.0).await?;
        to.flush().await
    }
}

pub(crate) async fn receive(from: &mut (impl AsyncRead + Unpin)) -> io::Result<(Kind, Vec<u8>)> {
    let ((kind, length), mut payload) = (receive_header(from).await?, Vec::new());
    read_onto(&mut payload, from, length).await.map(|()| (kind, payload))
}

/// A frame's kind, and the length of what follows.
pub(crate) async fn receive_header(from: &mut (impl AsyncRead + Unpin)) -> io::Result<(Kind, usize)> {
    let mut header = [0; HEADER_BYTES];
    from.read_exact(&mut header).await?;
    let [kind, length @ ..] = header;
    let kinds = [Kind::Call, Kind::Pulse, Kind::Item, Kind::Reply, Kind::Refusal, Kind::Misdirected, Kind::Receipt];
    let kind = kinds.into_iter().find(|k| *k as u8 == kind);
    match (kind, u32::from_le_bytes(length) as usize) {
        (Some(kind), length @ ..=MAX_MESSAGE_BYTES) => Ok((kind, length)),
        _ => Err(io::Error::new(ErrorKind::InvalidData, "malformed frame")),
    }
}

/// Appends `length` bytes. Unlike `read_exact`, it does not clear the room first, and lets other tasks run.
pub(crate) async fn read_onto(
    buffer: &mut Vec<u8>,
    from: &mut (impl AsyncRead + Unpin),
    length: usize,
) -> io::Result<()> {
    buffer.reserve_exact(length);
    for start in (0..length).step_by(BATCH_BYTES) {
        if start > 0 {
            yield_now().await;
        }
        let mut slice = from.take(BATCH_BYTES.min(length - start) as u64);
        while slice.limit() > 0 {
            if slice.read_buf(buffer).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }
    Ok(())
}

/// Unlike `write_all`, it lets other tasks run after each slice, although the socket keeps up.
pub(crate) async fn write(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    for (nth, slice) in bytes.chunks(BATCH_BYTES).enumerate() {
        if nth > 0 {
            yield_now().await;
        }
        to.write_all(slice).await?;
    }
    Ok(())
}
