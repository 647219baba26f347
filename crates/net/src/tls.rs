//! A TLS 1.3 connection whose handshake is rustls's, and whose records are protected here, as kernel TLS would.
//!
//! rustls reads 4 KiB at a time, allocates for each record and copies each byte five times between two nodes. Here it is
//! copied once at each end. The format is that of RFC 8446, section 5. Nodes send no tickets and never update a key:
//! a connection is replaced before its keys wear out. See journal/copy-cost.md.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv, make_tls13_aad};
use rustls::{ConnectionTrafficSecrets, ContentType, Error};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

const HEADER_BYTES: usize = 5;
const CONTENT_BYTES: usize = 16 << 10;
const TAG_BYTES: usize = 16;

/// A full record: its header, its content, the content's type and the tag.
const RECORD_BYTES: usize = HEADER_BYTES + CONTENT_BYTES + 1 + TAG_BYTES;

/// The records in one system call, at most. The kernel's cost is mostly for each call, and these still fit a core's cache.
const BATCH_RECORDS: usize = 32;

/// What is best read or written at once. It takes about 0.2 ms, and other tasks then get a turn.
pub const BATCH_BYTES: usize = BATCH_RECORDS * CONTENT_BYTES;

/// The most that one key protects: the 2²⁴ full records that RFC 8446 allows AES-GCM.
const KEY_BYTES: u64 = (CONTENT_BYTES as u64) << 24;

/// It holds no buffer while it is idle.
pub(crate) struct Connection {
    pub socket: TcpStream,
    sending: Key,
    receiving: Key,
    /// Records, of which the socket has taken `sent` bytes.
    outgoing: Vec<u8>,
    sent: usize,
    /// Records, of which `opened` bytes are decrypted. `content` is what the reader has yet to take of those.
    incoming: Vec<u8>,
    opened: usize,
    content: Range<usize>,
}

/// One direction's.
struct Key {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
    used_bytes: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { unreachable!("nodes offer one cipher") };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(io::Error::other)?;
        Ok(Self { key: LessSafeKey::new(key), iv, sequence, used_bytes: 0 })
    }

    /// The nonce of the next record, which has `bytes` after its header.
    fn next_nonce(&mut self, bytes: usize) -> io::Result<Nonce> {
        self.used_bytes += bytes as u64;
        if self.used_bytes > KEY_BYTES {
            return Err(io::Error::other("the connection's key is spent"));
        }
        self.sequence += 1;
        Ok(Nonce::assume_unique_for_key(cipher::Nonce::new(&self.iv, self.sequence - 1).0))
    }

    fn seal(&mut self, content: &[u8], records: &mut Vec<u8>) -> io::Result<()> {
        let bytes = content.len() + 1 + TAG_BYTES;
        let (nonce, header) = (self.next_nonce(bytes)?, make_tls13_aad(bytes));
        records.extend(header);
        let start = records.len();
        records.extend_from_slice(content);
        records.push(ContentType::ApplicationData.into());
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut records[start..]);
        tag.map(|tag| records.extend_from_slice(tag.as_ref())).map_err(|_| broken(Error::EncryptError))
    }

    /// Decrypts a record in place, and gives the length of the content, which follows the header.
    fn open(&mut self, record: &mut [u8]) -> io::Result<usize> {
        let (header, sealed) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.next_nonce(sealed.len())?;
        let Ok(opened) = self.key.open_in_place(nonce, Aad::from(header), sealed) else {
            // Another try must not take it for a later record.
            self.used_bytes = KEY_BYTES;
            return Err(broken(Error::DecryptError));
        };
        match *opened {
            [ref content @ .., kind] if ContentType::from(kind) == ContentType::ApplicationData => Ok(content.len()),
            [_, alert, kind] if ContentType::from(kind) == ContentType::Alert => {
                Err(broken(Error::AlertReceived(alert.into())))
            }
            _ => Err(broken(rustls::InvalidMessage::InvalidContentType.into())),
        }
    }
}

impl Connection {
    /// rustls is given one record at a time, so that it has none of those that follow the handshake.
    pub async fn handshake(mut socket: TcpStream, mut tls: rustls::Connection) -> io::Result<Self> {
        let mut state = Ok(());
        loop {
            let mut flight = Vec::new();
            while tls.wants_write() {
                tls.write_tls(&mut flight)?;
            }
            // After an error it is the alert that tells the peer why.
            let sending = socket.write_all(&flight).await;
            state.map_err(broken).and(sending)?;
            if !tls.is_handshaking() {
                break;
            }
            let mut record = vec![0; HEADER_BYTES];
            socket.read_exact(&mut record).await?;
            record.resize(record_bytes(&record)?, 0);
            socket.read_exact(&mut record[HEADER_BYTES..]).await?;
            let mut rest = &record[..];
            while !rest.is_empty() && tls.read_tls(&mut rest)? > 0 {}
            state = tls.process_new_packets().map(drop);
        }
        let secrets = tls.dangerous_extract_secrets().map_err(broken)?;
        let (sending, receiving) = (Key::new(secrets.tx)?, Key::new(secrets.rx)?);
        let (outgoing, sent, incoming, opened, content) = Default::default();
        Ok(Self { socket, sending, receiving, outgoing, sent, incoming, opened, content })
    }

    /// Whether it should start no further call.
    pub fn is_worn(&self) -> bool {
        self.sending.used_bytes.max(self.receiving.used_bytes) > KEY_BYTES / 2
    }

    /// Decrypts the next record, if all of it has come.
    fn open_next(&mut self) -> io::Result<bool> {
        let rest = &mut self.incoming[self.opened..];
        let bytes = rest.get(..HEADER_BYTES).map_or(Ok(HEADER_BYTES), record_bytes)?;
        let Some(record) = rest.get_mut(..bytes) else { return Ok(false) };
        let start = self.opened + HEADER_BYTES;
        self.content = start..start + self.receiving.open(record)?;
        self.opened += bytes;
        Ok(true)
    }

    /// Reads on, up to a little more than `wanted` bytes of content. It fails at the socket's end.
    fn poll_records(&mut self, context: &mut Context<'_>, wanted: usize) -> Poll<io::Result<()>> {
        self.incoming.drain(..std::mem::take(&mut self.opened));
        let read = self.socket.poll_read_ready(context).map(|_| {
            let room = (wanted.div_ceil(CONTENT_BYTES) + 1).min(BATCH_RECORDS) * RECORD_BYTES;
            self.incoming.reserve_exact(room.saturating_sub(self.incoming.len()));
            pin!(self.socket.read_buf(&mut self.incoming)).poll(context)
        });
        match read {
            Poll::Ready(Poll::Ready(Ok(0))) => Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
            Poll::Ready(Poll::Ready(read)) => Poll::Ready(read.map(drop)),
            _ => {
                self.incoming.shrink_to_fit();
                Poll::Pending
            }
        }
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, to: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (this, before) = (&mut *self, to.remaining());
        while to.remaining() > 0 {
            if !this.content.is_empty() {
                let bytes = this.content.len().min(to.remaining());
                to.put_slice(&this.incoming[this.content.start..][..bytes]);
                this.content.start += bytes;
            } else if !this.open_next()? {
                if to.remaining() < before {
                    break;
                }
                ready!(this.poll_records(context, before))?;
            }
        }
        if this.content.is_empty() && this.opened == this.incoming.len() {
            (this.incoming, this.opened) = Default::default();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (this, bytes) = (&mut *self, &bytes[..bytes.len().min(BATCH_BYTES)]);
        if this.outgoing.len() + bytes.len() > BATCH_RECORDS * RECORD_BYTES || this.sent > 0 {
            ready!(Pin::new(&mut *this).poll_flush(context))?;
        }
        this.outgoing.reserve_exact(bytes.len() + bytes.len().div_ceil(CONTENT_BYTES) * (RECORD_BYTES - CONTENT_BYTES));
        bytes.chunks(CONTENT_BYTES).try_for_each(|content| this.sending.seal(content, &mut this.outgoing))?;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = &mut *self;
        while this.sent < this.outgoing.len() {
            this.sent += ready!(Pin::new(&mut this.socket).poll_write(context, &this.outgoing[this.sent..]))?;
        }
        (this.outgoing, this.sent) = Default::default();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// The length of the record that starts with `header`.
fn record_bytes(header: &[u8]) -> io::Result<usize> {
    if !(ContentType::ChangeCipherSpec.into()..=u8::from(ContentType::ApplicationData)).contains(&header[0]) {
        return Err(broken(rustls::InvalidMessage::InvalidContentType.into()));
    }
    let bytes = HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]));
    if bytes <= RECORD_BYTES { Ok(bytes) } else { Err(broken(Error::PeerSentOversizedRecord)) }
}

fn broken(error: Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{credentials::PEER_NAME, testing, wire};
    use rustls::{CipherSuite, ClientConnection, HandshakeKind, NamedGroup, ServerConnection};
    use std::sync::Arc;
    use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

    const SIZES: [usize; 7] = [1, 5, CONTENT_BYTES - 1, CONTENT_BYTES, CONTENT_BYTES + 1, BATCH_BYTES + 1, 9 << 20];

    /// A connection whose other end is all rustls's.
    async fn pair(is_dialled: bool) -> (Connection, TlsStream<TcpStream>) {
        let (credentials, (listener, address)) = (testing::credentials(), testing::listener().await);
        let (dialled, (accepted, _)) = (wire::dial(&address).await.unwrap(), listener.accept().await.unwrap());
        let dialling = Arc::new(credentials.dialling_config().unwrap());
        let (accepting, name) = (Arc::new(credentials.accepting_config().unwrap()), PEER_NAME.try_into().unwrap());
        if is_dialled {
            let ours = Connection::handshake(dialled, ClientConnection::new(dialling, name).unwrap().into());
            let (ours, theirs) = tokio::try_join!(ours, TlsAcceptor::from(accepting).accept(accepted)).unwrap();
            (ours, theirs.into())
        } else {
            let ours = Connection::handshake(accepted, ServerConnection::new(accepting).unwrap().into());
            let (ours, theirs) = tokio::try_join!(ours, TlsConnector::from(dialling).connect(name, dialled)).unwrap();
            (ours, theirs.into())
        }
    }

    async fn pass(from: &mut (impl AsyncWrite + Unpin), to: &mut (impl AsyncRead + Unpin), bytes: usize, piece: usize) {
        let (sent, mut received) = (Vec::from_iter((0..bytes).map(|nth| (nth % 251) as u8)), vec![0; bytes]);
        let send = async { from.write_all(&sent).await.and(from.flush().await).unwrap() };
        let receive = async {
            for piece in received.chunks_mut(piece) {
                to.read_exact(piece).await.unwrap();
            }
        };
        tokio::join!(send, receive);
        assert!(sent == received, "{bytes} bytes, read {piece} at a time");
    }

    #[tokio::test]
    async fn a_handshake_takes_one_round_trip_and_the_fast_algorithms() {
        let (_, theirs) = pair(true).await;
        let (_, tls) = theirs.get_ref();
        assert_eq!(tls.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(tls.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(tls.negotiated_cipher_suite().unwrap().suite(), CipherSuite::TLS13_AES_128_GCM_SHA256);
    }

    #[tokio::test]
    async fn rustls_reads_these_records_and_its_own_are_read() {
        for (is_dialled, piece) in [(true, 1000), (false, BATCH_BYTES)] {
            let (mut ours, mut theirs) = pair(is_dialled).await;
            for bytes in SIZES {
                pass(&mut ours, &mut theirs, bytes, piece).await;
                pass(&mut theirs, &mut ours, bytes, piece).await;
                assert_eq!((ours.incoming.capacity(), ours.outgoing.capacity()), (0, 0));
            }
            theirs.shutdown().await.unwrap();
            assert!(ours.read_u8().await.unwrap_err().to_string().contains("CloseNotify"));
        }
    }

    #[tokio::test]
    async fn a_record_that_is_changed_repeated_left_out_or_cut_short_gives_nothing() {
        const BYTES: usize = HEADER_BYTES + 1 + 1 + TAG_BYTES;
        type Damage = Box<dyn Fn(&mut Vec<u8>)>;
        let flips = (BYTES..2 * BYTES).map(|at| Box::new(move |it: &mut Vec<u8>| it[at] ^= 0x40) as Damage);
        let others: [Damage; 3] = [
            Box::new(|records| records.copy_within(..BYTES, BYTES)),
            Box::new(|records| records.copy_within(2 * BYTES.., BYTES)),
            Box::new(|records| records.truncate(2 * BYTES - 1)),
        ];
        for damage in flips.chain(others) {
            let (mut ours, TlsStream::Server(theirs)) = pair(true).await else { unreachable!() };
            let ((mut socket, mut tls), mut records) = (theirs.into_inner(), Vec::new());
            for byte in 1..=3 {
                io::Write::write_all(&mut tls.writer(), &[byte]).unwrap();
                tls.write_tls(&mut records).unwrap();
            }
            assert_eq!(records.len(), 3 * BYTES);
            damage(&mut records);
            socket.write_all(&records).await.and(socket.shutdown().await).unwrap();
            assert_eq!(ours.read_u8().await.unwrap(), 1);
            for _ in 0..3 {
                assert!(ours.read_u8().await.is_err());
            }
        }
    }

    #[tokio::test]
    async fn a_key_is_retired_at_half_of_its_limit_and_never_used_past_it() {
        let (mut ours, mut theirs) = pair(true).await;
        ours.sending.used_bytes = KEY_BYTES / 2;
        assert!(!ours.is_worn());
        pass(&mut ours, &mut theirs, 1, 1).await;
        assert!(ours.is_worn());
        ours.sending.used_bytes = KEY_BYTES;
        assert!(ours.write_all(b"x").await.is_err());
    }
}
