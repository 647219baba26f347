//! Calling other nodes.
//!
//! An `address` is `name@host:port`, and the node that it leads to refuses the call unless it has that name. A host's
//! name may resolve to the wrong machine, and all certificates are alike. A bare `host:port` reaches whoever is there,
//! and goes on reaching that node for as long as the connection is used. So nodes always name one another.

use crate::credentials::PEER_NAME;
use crate::handshakes::Handshakes;
use crate::pool::Pool;
use crate::revoked::{Revoked, peer_name};
use crate::shares::{Place, Shares};
use crate::socket::{BATCH_BYTES, Socket};
use crate::wire::{self, Frame, Kind};
use crate::{Call, Credentials, CredentialsError, Progress};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use std::{io, sync::Arc, time::Duration};
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;
use tokio_rustls::{TlsConnector, client::TlsStream};

/// The longest wait for a peer's machine to accept. The kernel's own retries back off too far to notice a return.
pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);

type Connection = TlsStream<Socket>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// No connection could be made to that node, or it broke. The call may have been handled.
    #[error("{address} is unreachable: {cause}")]
    Unreachable { address: String, cause: String },
    /// The call may have been handled, or may be yet.
    #[error("{address} did not answer in time")]
    Timeout { address: String },
    /// The message is too large, or the peer does not understand it. Asking again will not help.
    #[error("{0}")]
    Invalid(String),
}

/// When a peer last showed that it was working on an upload.
#[derive(Debug)]
pub struct Pulse(Mutex<Instant>);

impl Default for Pulse {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl Pulse {
    pub fn silence(&self) -> Duration {
        self.0.lock().elapsed()
    }

    pub(crate) fn beat(&self, time: Instant) {
        let mut last = self.0.lock();
        *last = time.max(*last);
    }
}

/// What is known of a call that carries many bytes. Calls that share one share their progress.
#[derive(Default)]
pub struct Transfer {
    pub pulse: Pulse,
    pub progress: Progress,
}

/// What a call reports to. Without progress, its time is fixed.
type Signs<'a> = (&'a Pulse, Option<&'a Progress>);

/// This node's connections to the others. Clones share them.
#[derive(Clone)]
pub struct Peers {
    connector: TlsConnector,
    idle: Arc<Pool<Connection>>,
    handshakes: Arc<Handshakes>,
    shares: Option<Arc<Shares>>,
    revoked: Revoked,
}

impl Peers {
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let mut config = credentials.dialling_config()?;
        config.alpn_protocols = vec![wire::CALLS.to_vec()];
        // All peers go by one name, so a ticket would mostly be shown to a node that did not issue it.
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            connector: TlsConnector::from(Arc::new(config)),
            idle: Pool::new(),
            handshakes: Arc::default(),
            shares: None,
            revoked: Revoked::default(),
        })
    }

    /// Makes no connection to one of these nodes, at whichever address it answers.
    pub fn refusing(self, revoked: Revoked) -> Self {
        Self { revoked, ..self }
    }

    /// Keeps about so many connections in all, for which further calls wait.
    ///
    /// Streams and calls with a body never wait. They last long and may need each other, so their callers must bound them.
    pub fn limited_to(self, connections: u32) -> Self {
        Self { shares: Some(Arc::new(Shares::new(connections))), ..self }
    }

    /// Calls a route made with [`crate::Routes::handle`].
    pub async fn call<C: Call>(&self, address: &str, call: &C, timeout: Duration) -> Result<C::Reply, CallError> {
        self.upload(address, call, &[], &Pulse::default(), timeout).await
    }

    /// Calls a route made with [`crate::Routes::handle_upload`], and sends `body` after it, of any size, uncopied.
    pub async fn upload<C: Call>(
        &self,
        address: &str,
        call: &C,
        body: &[Bytes],
        pulse: &Pulse,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        self.ask(address, call, body, (pulse, None), timeout).await
    }

    /// Like [`Self::upload`], but `patience` counts from the last time that bytes moved, in either direction.
    pub async fn transfer<C: Call>(
        &self,
        address: &str,
        call: &C,
        body: &[Bytes],
        transfer: &Transfer,
        patience: Duration,
    ) -> Result<C::Reply, CallError> {
        self.ask(address, call, body, (&transfer.pulse, Some(&transfer.progress)), patience).await
    }

    async fn ask<C: Call>(
        &self,
        address: &str,
        call: &C,
        body: &[Bytes],
        signs @ (pulse, progress): Signs<'_>,
        timeout: Duration,
    ) -> Result<C::Reply, CallError> {
        let request = request(address, call, body)?;
        let answered = async {
            let place = match self.shares.as_ref().filter(|_| body.is_empty()) {
                Some(shares) => Some(shares.take(address, C::NAME, pulse).await),
                None => None,
            };
            Ok((self.begin(address, &request, body, signs).await?, place))
        };
        let ((connection, frame), place) = self.within(address, timeout, progress, answered).await?;
        match frame {
            (Kind::Reply, reply) => {
                self.idle.keep(address, connection);
                place.into_iter().for_each(Place::answered);
                decode(&reply)
            }
            other => Err(refusal(other)),
        }
    }

    /// Calls a route made with [`crate::Routes::handle_stream`], waiting up to `patience` for each item.
    ///
    /// A stream that is cut short ends with an error. Dropping it cancels the peer's work.
    pub fn stream<C: Call>(
        &self,
        address: &str,
        call: &C,
        patience: Duration,
    ) -> BoxStream<'static, Result<C::Reply, CallError>> {
        let start = (self.clone(), address.to_owned(), request(address, call, &[]), None::<Connection>);
        let items = stream::try_unfold(start, move |(peers, address, request, connection)| async move {
            let first = request.as_ref().map_err(CallError::clone)?;
            let next = async {
                match connection {
                    Some(mut connection) => wire::receive(&mut connection).await.map(|frame| (connection, frame)),
                    None => peers.begin(&address, first, &[], (&Pulse::default(), None)).await,
                }
            };
            match peers.within(&address, patience, None, next).await? {
                (connection, (Kind::Item, item)) => {
                    Ok(Some((decode(&item)?, (peers, address, request, Some(connection)))))
                }
                (connection, (Kind::Reply, end)) if end.is_empty() => {
                    peers.idle.keep(&address, connection);
                    Ok(None)
                }
                (_, other) => Err(refusal(other)),
            }
        });
        items.boxed()
    }

    /// Sends a call and waits for the first frame that is not a pulse.
    async fn begin(
        &self,
        address: &str,
        request: &Frame,
        body: &[Bytes],
        signs: Signs<'_>,
    ) -> io::Result<(Connection, (Kind, Vec<u8>))> {
        if let Some(mut connection) = self.idle.take(address) {
            match exchange(&mut connection, request, body, signs).await {
                Ok(frame) => return Ok((connection, frame)),
                // The peer has probably restarted since, and is well.
                Err(_) => self.idle.forget(address),
            }
        }
        if let Some(shares) = &self.shares {
            self.idle.trim(address, shares.free(address));
        }
        let (connector, revoked, peer) = (self.connector.clone(), self.revoked.clone(), address.to_owned());
        let connecting = Box::pin(async move {
            let connection = connect(&connector, &peer).await?;
            match peer_name(connection.get_ref().1).filter(|name| revoked.has(name)) {
                Some(name) => Err(io::Error::other(format!("that address leads to {name}, which has been removed"))),
                None => Ok(connection),
            }
        });
        let mut connection = Box::pin(self.handshakes.connection(&self.idle, address, connecting)).await?;
        let frame = exchange(&mut connection, request, body, signs).await?;
        Ok((connection, frame))
    }

    async fn within<T>(
        &self,
        address: &str,
        timeout: Duration,
        progress: Option<&Progress>,
        work: impl Future<Output = io::Result<T>>,
    ) -> Result<T, CallError> {
        let work = std::pin::pin!(work);
        let ended = match progress {
            Some(progress) => progress.unless_stalled(timeout, work).await,
            None => tokio::time::timeout(timeout, work).await.ok(),
        };
        match ended {
            Some(result) => {
                result.map_err(|cause| CallError::Unreachable { address: address.into(), cause: cause.to_string() })
            }
            None => {
                // If the peer lost power, each of its connections would cost one more timeout.
                self.idle.forget(address);
                Err(CallError::Timeout { address: address.into() })
            }
        }
    }
}

async fn connect(connector: &TlsConnector, address: &str) -> io::Result<Connection> {
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, wire::dial(split(address).1)).await??;
    let name = ServerName::try_from(PEER_NAME).expect("the name is well formed");
    connector.connect_with(name, stream.into(), |tls| tls.set_buffer_limit(Some(BATCH_BYTES))).await
}

async fn exchange(
    connection: &mut Connection,
    request: &Frame,
    body: &[Bytes],
    (pulse, progress): Signs<'_>,
) -> io::Result<(Kind, Vec<u8>)> {
    connection.get_mut().0.progress = progress.cloned();
    let (mut reader, mut writer) = tokio::io::split(connection);
    let listen = async {
        loop {
            match wire::receive(&mut reader).await? {
                (Kind::Pulse, _) => pulse.beat(Instant::now()),
                (Kind::Receipt, _) => {
                    pulse.beat(Instant::now());
                    progress.into_iter().for_each(Progress::note_receipt);
                }
                (Kind::Misdirected, other) => {
                    let other: String = decode(&other).map_err(io::Error::other)?;
                    return Err(io::Error::other(format!("that address leads to {other}")));
                }
                frame => return Ok(frame),
            }
        }
    };
    let send = async {
        request.send(&mut writer).await?;
        for part in body {
            wire::write(&mut writer, part).await?;
        }
        writer.flush().await
    };
    tokio::try_join!(listen, send).map(|(frame, ())| frame)
}

/// The node's name, if it is given, and its `host:port`.
fn split(address: &str) -> (Option<&str>, &str) {
    address.split_once('@').map_or((None, address), |(name, place)| (Some(name), place))
}

fn request<C: Call>(address: &str, call: &C, body: &[Bytes]) -> Result<Frame, CallError> {
    let upload_bytes: u64 = body.iter().map(|part| part.len() as u64).sum();
    Frame::new(Kind::Call, &(C::NAME, split(address).0, upload_bytes, call)).map_err(CallError::Invalid)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CallError> {
    postcard::from_bytes(bytes).map_err(|error| CallError::Invalid(format!("cannot decode the reply: {error}")))
}

fn refusal((kind, payload): (Kind, Vec<u8>)) -> CallError {
    match kind {
        Kind::Refusal => decode(&payload).map_or_else(|error| error, CallError::Invalid),
        _ => CallError::Invalid("the route gives another kind of reply".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Routes, testing};
    use rustls::{CipherSuite, HandshakeKind, NamedGroup};

    #[tokio::test]
    async fn a_node_of_an_earlier_release_cannot_connect() {
        let (peers, address) = testing::pair(Routes::default()).await;
        let mut earlier = rustls::ClientConfig::clone(peers.connector.config());
        earlier.alpn_protocols = vec![b"ledgerproof/3".to_vec()];
        let refusal = connect(&Arc::new(earlier).into(), &address).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("NoApplicationProtocol"), "{refusal}");
    }

    #[tokio::test]
    async fn a_handshake_takes_one_round_trip_and_the_fast_algorithms() {
        let (peers, address) = testing::pair(Routes::default()).await;
        let connection = connect(&peers.connector, &address).await.unwrap();
        let (_, tls) = connection.get_ref();
        assert_eq!(tls.handshake_kind(), Some(HandshakeKind::Full));
        assert_eq!(tls.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(tls.negotiated_cipher_suite().unwrap().suite(), CipherSuite::TLS13_AES_128_GCM_SHA256);
    }
}
