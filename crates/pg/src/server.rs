//! Accepts connections: TLS, the password, and requests to cancel.

use crate::connection::Connection;
use crate::error::{Error, Result};
use crate::settings::Settings;
use crate::wire::{self, MAX_STARTUP_BYTES, Reader, Request, Writer};
use admission::{Budget, Held};
use bytes::{Buf, Bytes};
use ledger::{Ledger, State, User};
use parking_lot::Mutex;
use pgwire::messages::startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey};
use query::Engine;
use query_log::QueryLog;
use runtime::stopping::Open;
use socket2::{SockRef, TcpKeepalive};
use std::borrow::Cow;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, oneshot};
use tokio_rustls::TlsAcceptor;

/// One user's signed-in connections on one node. All users together have a quarter more.
pub const MAX_CONNECTIONS: usize = 1000;
/// Connections that have not signed in yet. A further one closes the oldest.
const MAX_HANDSHAKES: usize = 1000;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(15);
/// Parsing and encoding run on threads of their own, so that they never delay heartbeats.
const MAX_THREADS: usize = 8;
/// The deepest statement that parses is cloned and dropped on the stack.
const STACK_BYTES: usize = 256 << 20;
/// After a failed accept, which usually means that the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

const PROTOCOL_MAJOR: u32 = 3;
const CANCEL_REQUEST: u32 = 80_877_102;
const TLS_REQUEST: u32 = 80_877_103;
const GSS_REQUEST: u32 = 80_877_104;

pub struct Config {
    pub ledger: Arc<dyn Ledger>,
    pub engine: Arc<Engine>,
    /// When it is given, no client may sign in without it.
    pub tls: Option<rustls::ServerConfig>,
    pub query_log: Arc<QueryLog>,
    /// The sockets that it may have open.
    pub descriptors: usize,
    pub open: Open,
}

pub struct Server {
    pub ledger: Arc<dyn Ledger>,
    pub engine: Arc<Engine>,
    pub query_log: Arc<QueryLog>,
    /// The node's runtime. Whatever may dial a peer runs there.
    pub home: Handle,
    tls: Option<TlsAcceptor>,
    connections: Budget,
    /// How to interrupt each signed-in connection, by its process ID and secret.
    backends: Mutex<HashMap<(i32, i32), Arc<Notify>>>,
}

/// Serves until the future is dropped.
pub async fn serve(
    Config { ledger, engine, tls, query_log, descriptors, open }: Config,
    listener: TcpListener,
) -> std::io::Result<()> {
    let tls = tls.map(|tls| TlsAcceptor::from(Arc::new(tls)));
    let connections = Budget::new("PostgreSQL connections", MAX_CONNECTIONS.min(descriptors * 3 / 5));
    let (home, backends) = (Handle::current(), Mutex::default());
    let server = Arc::new(Server { ledger, engine, query_log, home, tls, connections, backends });
    let threads = runtime::cores().min(MAX_THREADS);
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name("postgres").thread_stack_size(STACK_BYTES).enable_all();
    let (runtime, listener) = (runtime.build()?, listener.into_std()?);
    let (_running, stopped) = oneshot::channel::<()>();
    let accepting =
        admission::spawn_on(runtime.handle(), server.accept(listener, MAX_HANDSHAKES.min(descriptors / 4), open));
    std::thread::Builder::new().spawn(move || runtime.block_on(stopped))?;
    accepting.caught().await??;
    std::future::pending().await
}

/// After so long a silence the kernel probes a connection, and then at each interval, until so many probes are unanswered.
/// A client whose machine has vanished thus gives back its connection and its cursors within two minutes.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10)).with_retries(6);

fn prepare(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// A client's first message after it has settled on encryption.
struct Startup {
    code: u32,
    body: Bytes,
    is_encrypted: bool,
}

/// One of the [`MAX_CONNECTIONS`], and who holds it. PostgreSQL has a process for each.
pub struct Backend {
    pub server: Arc<Server>,
    pub name: String,
    pub cancel: Arc<Notify>,
    pub key: (i32, i32),
    token: String,
    /// As of the last statement. Open cursors were made with these rights at most.
    rights: Arc<Mutex<Option<User>>>,
    /// `None` until the user has signed in.
    _counted: Option<Held>,
}

impl Backend {
    pub fn token_hash(&self) -> alloy_primitives::B256 {
        User::hash_token(&self.token)
    }

    /// A check that the user still has the rights of the last statement, by this node's own view.
    pub fn rights_check(&self) -> impl Fn() -> Result<()> + use<> {
        let (ledger, rights) = (self.server.ledger.clone(), self.rights.clone());
        move || {
            let (view, rights) = (ledger.view(), rights.lock());
            let revoked = rights.as_ref().filter(|user| !view.access.is_current(user));
            revoked.map_or(Ok(()), |user| Err(query::revocation(&view, user).into()))
        }
    }

    /// The user with today's rights, unless the token or one of the rights has been revoked.
    pub fn user(&self, state: &State) -> Result<User> {
        let is_named = |user: &Cow<User>| User::is_one_name(&user.name, &self.name);
        let user = state.access.authenticate(&self.token).filter(is_named);
        let refusal = || {
            let has_lapsed = state.access.listed_holder(self.token_hash()).filter(is_named).is_some();
            let unknown = "the user or the token is unknown or revoked";
            Error::new(
                "28P01",
                "unauthorized",
                if has_lapsed { state.access.why_refused(&self.token) } else { unknown },
            )
            .fatal()
        };
        let (user, mut rights) = (user.ok_or_else(refusal)?, self.rights.lock());
        if rights.as_ref().is_some_and(|earlier| !user.covers(earlier)) {
            return Err(
                Error::new("28P01", "unauthorized", "the user's rights have been narrowed: connect again").fatal()
            );
        }
        Ok(rights.insert(user.into_owned()).clone())
    }
}

impl Drop for Backend {
    fn drop(&mut self) {
        self.server.backends.lock().remove(&self.key);
    }
}

impl Server {
    async fn accept(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        most_handshakes: usize,
        mut open: Open,
    ) -> std::io::Result<()> {
        let (listener, mut handshakes) = (TcpListener::from_std(listener)?, VecDeque::<oneshot::Sender<()>>::new());
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                () = open.until_closing() => return Ok(()),
            };
            match accepted {
                Ok((socket, _)) => {
                    handshakes.retain(|handshake| !handshake.is_closed());
                    if handshakes.len() >= most_handshakes {
                        handshakes.pop_front();
                    }
                    let (handshake, displaced) = oneshot::channel();
                    handshakes.push_back(handshake);
                    #[expect(clippy::disallowed_methods, reason = "it is the connection, whose number is limited")]
                    tokio::spawn(self.clone().attend(socket, displaced, open.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a PostgreSQL connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn attend(self: Arc<Self>, socket: TcpStream, displaced: oneshot::Receiver<()>, open: Open) {
        let greeted = tokio::select! {
            greeted = self.greet(socket) => greeted,
            _ = displaced => None,
        };
        if let Some((connection, reader)) = greeted {
            connection.run(reader, open).await;
        }
    }

    /// `None` if the client only cancels a statement, or fails to sign in.
    async fn greet(self: Arc<Self>, socket: TcpStream) -> Option<(Connection, Reader)> {
        let deadline = tokio::time::Instant::now() + HANDSHAKE_LIMIT;
        let (socket, mut startup) = tokio::time::timeout_at(deadline, self.negotiate(socket)).await.ok()?.ok()?;
        if startup.code == CANCEL_REQUEST {
            let key = startup.body.try_get_i32().ok().zip(startup.body.try_get_i32().ok());
            self.backends.lock().get(&key?)?.notify_waiters();
            return None;
        }
        let (reader, writer) = tokio::io::split(socket);
        let (mut reader, mut writer) = (Reader::new(reader), Writer::new(writer));
        let signed_in = tokio::time::timeout_at(deadline, self.sign_in(startup, &mut reader, &mut writer)).await;
        match signed_in.unwrap_or_else(|late| Err(std::io::Error::from(late).into())) {
            Ok((backend, settings)) => Some((Connection::new(backend, settings, writer), reader)),
            Err(error) => {
                writer.close(error).await;
                None
            }
        }
    }

    /// Reads no byte ahead, so that nothing sent in the clear can pass for encrypted.
    async fn negotiate(&self, socket: TcpStream) -> Result<(Box<dyn Socket>, Startup)> {
        prepare(&socket)?;
        let (mut socket, mut is_encrypted): (Box<dyn Socket>, _) = (Box::new(socket), false);
        loop {
            let mut body = match wire::body_size(socket.read_u32().await?, MAX_STARTUP_BYTES) {
                Ok(size) => vec![0; size],
                Err(error) => {
                    Writer::new(socket).close(error.clone()).await;
                    return Err(error);
                }
            };
            socket.read_exact(&mut body).await?;
            let mut body = Bytes::from(body);
            match (body.try_get_u32()?, &self.tls) {
                (TLS_REQUEST, Some(tls)) if !is_encrypted => {
                    socket.write_u8(b'S').await?;
                    (socket, is_encrypted) = (Box::new(tls.accept(socket).await?), true);
                }
                (TLS_REQUEST | GSS_REQUEST, _) => socket.write_u8(b'N').await?,
                (code, _) => return Ok((socket, Startup { code, body, is_encrypted })),
            }
        }
    }

    async fn sign_in(
        self: Arc<Self>,
        Startup { code, mut body, is_encrypted }: Startup,
        reader: &mut Reader,
        writer: &mut Writer,
    ) -> Result<(Backend, Settings)> {
        if code >> 16 != PROTOCOL_MAJOR {
            return Err(Error::unsupported(format_args!("version {} of the protocol", code >> 16)));
        } else if self.tls.is_some() && !is_encrypted {
            return Err(Error::new("28000", "unauthorized", "this node requires TLS: use sslmode=verify-full"));
        }
        let mut parameters = Vec::new();
        while body.len() > 1 {
            parameters.push((wire::string(&mut body)?, wire::string(&mut body)?));
        }
        let extensions: Vec<_> =
            parameters.extract_if(.., |(name, _)| name.starts_with("_pq_.")).map(|(name, _)| name).collect();
        if code != PROTOCOL_MAJOR << 16 || !extensions.is_empty() {
            writer.send(NegotiateProtocolVersion::new((PROTOCOL_MAJOR << 16) as i32, extensions))?;
        }

        writer.send(Authentication::CleartextPassword)?;
        writer.flush().await?;
        let Request::Password(token) = reader.next(MAX_STARTUP_BYTES).await?.decode()? else {
            return Err(Error::protocol("a password is needed"));
        };
        let name = parameters.iter().find(|(name, _)| name == "user").map(|(_, user)| user.clone()).unwrap_or_default();
        let key = (rand::random_range(1..i32::MAX), rand::random());
        let mut backend = Backend {
            server: self.clone(),
            name,
            token,
            key,
            cancel: Arc::default(),
            rights: Arc::default(),
            _counted: None,
        };
        // Limits and the query log go by the name as it is listed, in whichever letter case it was sent.
        backend.name = backend.user(&*self.confirmed_view().await?)?.name;
        let settings = Settings::at_startup(&parameters)?;
        let counted = self.connections.account(&backend.name).try_hold(1);
        backend._counted = Some(counted.map_err(|busy| Error::new("53300", "limit", busy))?);
        self.backends.lock().insert(backend.key, backend.cancel.clone());
        writer.send(Authentication::Ok)?;
        writer.send(BackendKeyData::new(key.0, SecretKey::I32(key.1)))?;
        Ok((backend, settings))
    }

    pub async fn confirmed_view(&self) -> Result<ledger::View> {
        let ledger = self.ledger.clone();
        let view = admission::spawn_on(&self.home, async move { ledger.confirmed_view().await }).caught().await??;
        let early = || query::QueryError::Unavailable("this node has not reached the ledger yet".into()).into();
        view.chain.map(|_| view).ok_or_else(early)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_client_is_probed_within_minutes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        prepare(&socket).unwrap();
        let socket = SockRef::from(&socket);
        assert!(socket.keepalive().unwrap() && socket.tcp_keepalive_time().unwrap() <= Duration::from_secs(120));
    }
}
