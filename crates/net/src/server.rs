//! Answering other nodes.
//!
//! A route is answered on the runtime that added it, and a connection moves there with the call. So threads that are busy
//! with one kind of call delay no other kind.

use crate::progress::{Progress, STEP_BYTES};
use crate::revoked::{REVOKED, Revoked, peer_name};
use crate::socket::{BATCH_BYTES, Socket};
use crate::upload::{Upload, upload};
use crate::wire::{self, Frame, Kind, PULSE_INTERVAL};
use crate::{Call, Credentials, CredentialsError, Threads, supervisor};
use futures::FutureExt;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::{runtime::Handle, task::JoinSet, time::Instant};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

/// How long a stranger may hold a connection before it has shown a certificate.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// The pause after a failure to accept, which is usually for want of file descriptors.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

type Task = futures::future::BoxFuture<'static, io::Result<()>>;
type Replies = BoxStream<'static, Frame>;
type Handler = Box<dyn Fn(&[u8], Upload) -> postcard::Result<Replies> + Send + Sync>;

/// What a node answers. Each `handle` panics if the call's name is taken.
#[derive(Default)]
pub struct Routes {
    /// Without a name, it answers for any node.
    node: Option<String>,
    routes: HashMap<&'static str, Route>,
    /// Where the routes that are being added will run, if not on the current runtime.
    runtimes: Option<Vec<Handle>>,
    revoked: Revoked,
}

struct Route {
    handler: Handler,
    pulses: bool,
    place: Place,
}

/// Where a route is answered.
enum Place {
    /// On any of these. They get new connections in turn.
    Runtimes(Vec<Handle>, AtomicUsize),
    /// On a thread of this name, which has no other connection.
    OwnThread(&'static str),
}

impl Place {
    /// The runtime that a connection must move to, if any, and the thread that is started for that.
    fn next_home(&self, has_own_thread: bool) -> io::Result<Option<(Handle, Option<Threads>)>> {
        Ok(match self {
            Self::Runtimes(all, _) if all.iter().any(|runtime| runtime.id() == Handle::current().id()) => None,
            Self::Runtimes(all, turn) => Some((all[turn.fetch_add(1, Relaxed) % all.len()].clone(), None)),
            Self::OwnThread(_) if has_own_thread => None,
            Self::OwnThread(name) => {
                let thread = Threads::new(name, 1, || {})?;
                Some((thread.handles().remove(0), Some(thread)))
            }
        })
    }
}

impl Routes {
    /// They refuse the calls that name another node.
    pub fn of(node: &str) -> Self {
        Self { node: Some(node.into()), ..Self::default() }
    }

    /// The nodes whose calls they refuse.
    pub fn revoked(&self) -> Revoked {
        self.revoked.clone()
    }

    /// The routes that `add` adds are answered on `threads`.
    pub fn on(&mut self, threads: &Threads, add: impl FnOnce(&mut Self)) {
        self.runtimes = Some(threads.handles());
        add(self);
        self.runtimes = None;
    }

    /// The handler runs to its end even if the caller gives up.
    pub fn handle<C: Call, F>(&mut self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.add(false, move |call: C, _| single(handler(call)));
    }

    /// For a handler that waits for a disk. Each connection that calls it gets a `thread` of its own, so a call wakes no
    /// second one, and holds up no other call. Its callers must keep their connections few.
    pub fn handle_blocking<C: Call>(
        &mut self,
        thread: &'static str,
        handler: impl Fn(C) -> C::Reply + Send + Sync + 'static,
    ) {
        self.add(false, move |call: C, _| stream::iter([frame(Kind::Reply, &handler(call))]).boxed());
        self.routes.get_mut(C::NAME).expect("it was just added").place = Place::OwnThread(thread);
    }

    /// Like [`Routes::handle`], with an upload, which may be empty. The caller sees a [`crate::Pulse`] until the reply.
    pub fn handle_upload<C: Call, F>(&mut self, handler: impl Fn(C, Upload) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.add(true, move |call: C, upload| single(handler(call, upload)));
    }

    /// For work that changes nothing. The caller sees a [`crate::Pulse`] until the reply, and the handler is dropped when
    /// the caller goes away.
    pub fn handle_question<C: Call, F>(&mut self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.add(true, move |call: C, _| handler(call).map(|reply| frame(Kind::Reply, &reply)).into_stream().boxed());
    }

    /// The same for a handler that has taken room for its reply. That is kept while the reply is being sent.
    pub fn handle_large_question<C: Call, R: Send + Sync + 'static, F>(
        &mut self,
        handler: impl Fn(C) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = (C::Reply, R)> + Send + 'static,
    {
        self.add(true, move |call: C, _| {
            handler(call).map(|(reply, room)| frame(Kind::Reply, &reply).holding(room)).into_stream().boxed()
        });
    }

    /// The stream is polled as fast as the caller reads, and dropped when the caller goes away.
    pub fn handle_stream<C: Call, S>(&mut self, handler: impl Fn(C) -> S + Send + Sync + 'static)
    where
        S: Stream<Item = C::Reply> + Send + 'static,
    {
        self.add(false, move |call: C, _| {
            let items = handler(call).map(|item| frame(Kind::Item, &item));
            items.chain(stream::iter([Frame::empty(Kind::Reply)])).boxed()
        });
    }

    /// Answers in the background, to holders of a certificate from a trusted authority.
    pub fn serve(self, listener: TcpListener, credentials: &Credentials) -> Result<Server, CredentialsError> {
        let mut config = credentials.accepting_config()?;
        config.alpn_protocols = vec![wire::CALLS.to_vec()];
        config.send_tls13_tickets = 0;
        wire::prepare(&listener).map_err(CredentialsError::Listener)?;
        let tasks = Server(Arc::new(Mutex::new(Some(JoinSet::new()))));
        let Self { node, routes, revoked, .. } = self;
        let serving = Arc::new(Serving { node, routes, revoked, tasks: Server(tasks.0.clone()) });
        let accepting = serving.accept(listener, TlsAcceptor::from(Arc::new(config)));
        tasks.spawn(&Handle::current(), supervisor::vital("accepting peers", accepting).map(Ok).boxed());
        Ok(tasks)
    }

    fn add<C: Call>(&mut self, pulses: bool, handler: impl Fn(C, Upload) -> Replies + Send + Sync + 'static) {
        let handler: Handler = Box::new(move |bytes, upload| Ok(handler(postcard::from_bytes(bytes)?, upload)));
        let runtimes = self.runtimes.clone().unwrap_or_else(|| vec![Handle::current()]);
        let route = Route { handler, pulses, place: Place::Runtimes(runtimes, AtomicUsize::new(0)) };
        assert!(self.routes.insert(C::NAME, route).is_none(), "two routes are named {}", C::NAME);
    }
}

struct Serving {
    node: Option<String>,
    routes: HashMap<&'static str, Route>,
    revoked: Revoked,
    tasks: Server,
}

impl Serving {
    async fn accept(self: Arc<Self>, listener: TcpListener, acceptor: TlsAcceptor) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    self.tasks.spawn(&Handle::current(), self.clone().greet(stream, acceptor.clone()).boxed())
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }

    async fn greet(self: Arc<Self>, stream: TcpStream, acceptor: TlsAcceptor) -> io::Result<()> {
        let mut connection = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream.into())).await??;
        let (caller, request) = (peer_name(connection.get_ref().1), next_request(&mut connection).await?);
        match caller.unwrap_or_default() {
            caller if self.revoked.has(&caller) => Frame::refusal(REVOKED.into()).send(&mut connection).await,
            caller => self.serve(caller.into(), connection, request, None).await,
        }
    }

    /// Answers `request` and those that follow it, until one is for another runtime or the `caller` is revoked.
    fn serve(
        self: Arc<Self>,
        caller: Arc<str>,
        mut connection: TlsStream<Socket>,
        mut request: Vec<u8>,
        own_thread: Option<Threads>,
    ) -> Task {
        Box::pin(async move {
            let answering = async {
                loop {
                    let (name, ..) = parse(&request)?;
                    if let Some(route) = self.routes.get(name)
                        && let Some((runtime, thread)) = route.place.next_home(own_thread.is_some())?
                    {
                        wire::move_to(&mut connection.get_mut().0.stream, &runtime)?;
                        self.tasks.spawn(&runtime, self.clone().serve(caller.clone(), connection, request, thread));
                        return Ok(());
                    }
                    self.answer(&mut connection, request).await?;
                    request = next_request(&mut connection).await?;
                }
            };
            tokio::select! {
                biased;
                () = self.revoked.until_it_has(&caller) => Err(io::ErrorKind::PermissionDenied.into()),
                ended = answering => ended,
            }
        })
    }

    fn route(&self, name: &str, callee: Option<&str>) -> Result<&Route, Frame> {
        match callee.zip(self.node.as_deref()) {
            Some((callee, own)) if callee != own => Err(Frame::misdirected(own)),
            _ => self.routes.get(name).ok_or_else(|| Frame::refusal(format!("this node does not answer {name}"))),
        }
    }

    async fn answer(&self, connection: &mut TlsStream<Socket>, request: Vec<u8>) -> io::Result<()> {
        let (name, callee, upload_bytes, call) = parse(&request)?;
        let (feed, upload) = upload(upload_bytes);
        let uploaded = upload.progress();
        connection.get_mut().0.progress = (upload_bytes > 0).then(|| uploaded.clone());
        let route = self.route(name, callee);
        let pulses = route.as_ref().is_ok_and(|route| route.pulses);
        let replies = route.and_then(|Route { handler, .. }| {
            handler(call, upload).map_err(|error| Frame::refusal(format!("cannot decode the call {name}: {error}")))
        });
        let replies = replies.unwrap_or_else(|refusal| stream::iter([refusal]).boxed());
        drop(request);

        let (mut reader, mut writer) = tokio::io::split(&mut *connection);
        let mut replying = std::pin::pin!(reply(replies, &mut writer, pulses, uploaded).fuse());
        let mut last = None;
        {
            let mut receiving = std::pin::pin!(feed.run(&mut reader));
            tokio::select! {
                biased;
                frame = &mut replying => {
                    last = Some(frame?);
                    receiving.await?;
                }
                received = &mut receiving => received?,
            }
        }
        let last = match last {
            Some(last) => last,
            None => tokio::select! {
                biased;
                frame = &mut replying => frame?,
                // The caller sends nothing more before the last frame, so this is the connection's end.
                _ = reader.read_u8() => return Err(io::ErrorKind::ConnectionAborted.into()),
            },
        };
        last.1.send_and_release(last.0).await
    }
}

async fn next_request(connection: &mut TlsStream<Socket>) -> io::Result<Vec<u8>> {
    let (Kind::Call, length) = wire::receive_header(connection).await? else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    let (mut request, mut told) = (Vec::with_capacity(length), Instant::now());
    while let step @ 1.. = (length - request.len()).min(STEP_BYTES as usize) {
        wire::read_onto(&mut request, connection, step).await?;
        if told.elapsed() >= PULSE_INTERVAL {
            Frame::empty(Kind::Receipt).send(connection).await?;
            told = Instant::now();
        }
        if request.len().is_multiple_of(BATCH_BYTES) {
            tokio::task::yield_now().await;
        }
    }
    Ok(request)
}

/// A request's name, the node that it is for, the length of its upload, and the call.
fn parse(request: &[u8]) -> io::Result<(&str, Option<&str>, u64, &[u8])> {
    let ((name, callee, upload_bytes), call) =
        postcard::take_from_bytes(request).or(Err(io::ErrorKind::InvalidData))?;
    Ok((name, callee, upload_bytes, call))
}

/// Sends all frames but the last, which must wait until the whole upload has been read.
async fn reply<W: AsyncWrite + Unpin>(
    mut replies: Replies,
    to: &mut W,
    pulses: bool,
    uploaded: Progress,
) -> io::Result<(&mut W, Frame)> {
    loop {
        let since = Instant::now();
        let frame = tokio::select! {
            biased;
            frame = replies.next() => frame.expect("replies end with a last frame"),
            () = async { tokio::time::sleep(PULSE_INTERVAL).await }, if pulses => {
                Frame::empty(if uploaded.last_since(since) > since { Kind::Receipt } else { Kind::Pulse })
            }
        };
        if frame.is_last() {
            return Ok((to, frame));
        }
        frame.send(to).await?;
    }
}

fn single<T: serde::Serialize>(reply: impl Future<Output = T> + Send + 'static) -> Replies {
    RunToEnd(Some(reply.map(|reply| frame(Kind::Reply, &reply)).boxed())).into_stream().boxed()
}

fn frame(kind: Kind, value: &impl serde::Serialize) -> Frame {
    Frame::new(kind, value).unwrap_or_else(Frame::refusal)
}

/// A handler that moves to a task of its own if it is dropped unfinished. Most never need one.
struct RunToEnd(Option<futures::future::BoxFuture<'static, Frame>>);

impl Future for RunToEnd {
    type Output = Frame;

    fn poll(mut self: std::pin::Pin<&mut Self>, context: &mut std::task::Context<'_>) -> std::task::Poll<Frame> {
        let mut handler = self.0.take().expect("a finished handler is not polled");
        let polled = handler.poll_unpin(context);
        self.0 = polled.is_pending().then_some(handler);
        polled
    }
}

impl Drop for RunToEnd {
    fn drop(&mut self) {
        if let (Some(handler), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(handler);
        }
    }
}

/// Routes that are being served. Dropping this leaves them running.
pub struct Server(Arc<Mutex<Option<JoinSet<()>>>>);

impl Server {
    /// Closes the port and every connection.
    pub async fn stop(self) {
        let tasks = self.0.lock().take();
        tasks.unwrap_or_default().shutdown().await;
    }

    fn spawn(&self, runtime: &Handle, task: Task) {
        if let Some(tasks) = &mut *self.0.lock() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task.map(|end| tracing::trace!(?end, "a connection ended or moved")), runtime);
        }
    }
}
