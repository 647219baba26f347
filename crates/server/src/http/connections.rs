//! Accepts HTTP connections, as many as the node has descriptors for, and closes those that serve nobody.

use super::Service;
use super::flushing::flushed_after;
use axum_server::accept::Accept;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use parking_lot::Mutex;
use runtime::stopping::Open;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::Instant;

/// How long a connection on which no valid token was ever sent is kept without a request.
const STRANGER_IDLE_TIME: Duration = Duration::from_secs(30);
/// How long any other is kept between requests, in a silent upload, or while a reply is not read. It outlasts the
/// longest query.
pub const IDLE_TIME: Duration = Duration::from_secs(11 * 60);
/// A connection that is this new may not have had its first request read yet, and is closed last.
const NEW_TIME: Duration = Duration::from_secs(1);
/// One in so many connections is closed when there is no room, so that the search for them is seldom made.
const EVICTED_PART: usize = 16;
/// A user who has more than one in so many connections crowds the node.
const CROWDING_PART: usize = 4;
/// What is buffered for one connection each way, and so the longest head of a request.
const BUFFER_BYTES: usize = 128 << 10;
/// Connections that are accepted before those that are open get their turn.
const ACCEPTS_IN_A_ROW: u64 = 4;
/// After a failed accept, which usually means that the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Each request has its connection as an extension.
pub struct Connection {
    activity: Mutex<Activity>,
    evicted: Notify,
}

#[derive(Clone)]
struct Activity {
    /// Who last sent a valid token.
    user: Option<Arc<str>>,
    /// Requests of users, until their replies have been sent.
    requests: usize,
    /// Those among them whose replies have not begun. A check may take any time, and an upload watches itself.
    unanswered: usize,
    last: Instant,
}

/// A user's request, which keeps its connection from being evicted until it is dropped.
pub struct InUse {
    connection: Arc<Connection>,
    is_answered: bool,
}

impl Connection {
    pub(super) fn new() -> Arc<Self> {
        let activity = Mutex::new(Activity { user: None, requests: 0, unanswered: 0, last: Instant::now() });
        Arc::new(Self { activity, evicted: Notify::new() })
    }

    fn touch(&self) {
        self.activity.lock().last = Instant::now();
    }

    /// Also for a request that is refused, or a flood's connections would pass for strangers'.
    pub fn note_user(&self, name: &str) {
        let user = &mut self.activity.lock().user;
        if user.as_deref() != Some(name) {
            *user = Some(name.into());
        }
    }

    pub fn use_for_user(self: &Arc<Self>, name: &str) -> InUse {
        self.note_user(name);
        let mut activity = self.activity.lock();
        activity.requests += 1;
        activity.unanswered += 1;
        InUse { connection: self.clone(), is_answered: false }
    }

    async fn expire(&self) {
        loop {
            let Activity { user, unanswered, last, .. } = self.activity.lock().clone();
            let last = if unanswered > 0 { Instant::now() } else { last };
            let end = last + if user.is_some() { IDLE_TIME } else { STRANGER_IDLE_TIME };
            if Instant::now() >= end {
                return;
            }
            tokio::time::sleep_until(end).await;
        }
    }
}

impl InUse {
    /// The reply has begun, or more of it has been read.
    pub fn progress(&mut self) {
        let mut activity = self.connection.activity.lock();
        activity.unanswered -= usize::from(!std::mem::replace(&mut self.is_answered, true));
        activity.last = Instant::now();
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.progress();
        self.connection.activity.lock().requests -= 1;
    }
}

/// Keeps at most `most` connections. It returns when it is told to close, and each connection then finishes its requests.
pub async fn serve(
    service: Arc<Service>,
    listener: TcpListener,
    tls: Option<rustls::ServerConfig>,
    most: usize,
    mut serving: Open,
) -> anyhow::Result<()> {
    let tls = tls.map(|tls| RustlsAcceptor::new(RustlsConfig::from_config(Arc::new(tls))));
    let open = Arc::new(Mutex::new(HashMap::new()));
    let mut number = 0u64;
    loop {
        // A client whose replies are late opens more connections, which cost more than requests and make replies later
        // still. So those that are open come first.
        if number.is_multiple_of(ACCEPTS_IN_A_ROW) {
            tokio::task::yield_now().await;
        }
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = serving.until_closing() => return Ok(()),
        };
        let socket = match accepted {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "could not accept an HTTP connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        if !make_room(&mut open.lock(), most) {
            continue;
        }
        let connection = Connection::new();
        number += 1;
        open.lock().insert(number, connection.clone());
        let (open, service, tls, serving) = (open.clone(), service.clone(), tls.clone(), serving.clone());
        #[expect(clippy::disallowed_methods, reason = "it is the connection, whose number is limited")]
        tokio::spawn(async move {
            // A request that has arrived is read before an eviction is heeded.
            tokio::select! {
                biased;
                _ = attend(socket, tls, service, connection.clone(), serving) => {}
                () = until_evicted(&open, number, &connection) => {}
                () = connection.expire() => {}
            }
            open.lock().remove(&number);
        });
    }
}

/// A connection on which a user's request has begun since it was chosen takes its place again.
async fn until_evicted(open: &Mutex<HashMap<u64, Arc<Connection>>>, number: u64, connection: &Arc<Connection>) {
    loop {
        connection.evicted.notified().await;
        if connection.activity.lock().requests == 0 {
            return;
        }
        open.lock().insert(number, connection.clone());
    }
}

/// Closes idle connections if need be, and returns whether there is room.
///
/// While a user who crowds the node has any, it closes no others: a stranger may be a user whose first request is late.
/// Next come strangers' that are not new, and only then the rest. The longest idle go first.
fn make_room(open: &mut HashMap<u64, Arc<Connection>>, most: usize) -> bool {
    while open.len() >= most {
        let mut idle = Vec::from_iter(open.iter().map(|(&number, it)| (it.activity.lock().clone(), number)));
        let mut held = HashMap::<Arc<str>, usize>::new();
        idle.iter().filter_map(|(it, _)| it.user.clone()).for_each(|user| *held.entry(user).or_default() += 1);
        idle.retain(|(activity, _)| activity.requests == 0);
        if idle.is_empty() {
            return false;
        }
        let is_new = |activity: &Activity| activity.last.elapsed() < NEW_TIME;
        let crowds = |activity: &Activity| activity.user.as_ref().is_some_and(|user| held[user] > most / CROWDING_PART);
        let is_silent = |activity: &Activity| activity.user.is_none() && !is_new(activity);
        if idle.iter().any(|(activity, _)| crowds(activity)) {
            idle.retain(|(activity, _)| crowds(activity));
        } else if idle.iter().any(|(activity, _)| is_silent(activity)) {
            idle.retain(|(activity, _)| is_silent(activity));
        }
        idle.sort_by_cached_key(|(activity, _)| (is_new(activity), activity.user.is_some(), activity.last));
        let evicted = idle.iter().take(most.div_ceil(EVICTED_PART)).filter_map(|(_, number)| open.remove(number));
        evicted.for_each(|connection| connection.evicted.notify_one());
    }
    true
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

async fn attend(
    socket: TcpStream,
    tls: Option<RustlsAcceptor>,
    service: Arc<Service>,
    connection: Arc<Connection>,
    mut serving: Open,
) -> Result<(), Failure> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => converse(tls.accept(socket, ()).await?.0, service, connection, &mut serving).await,
        None => converse(socket, service, connection, &mut serving).await,
    }
}

async fn converse(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    service: Arc<Service>,
    connection: Arc<Connection>,
    serving: &mut Open,
) -> Result<(), Failure> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(BUFFER_BYTES);
    builder.http2().max_header_list_size(BUFFER_BYTES as u32);
    let answer = hyper::service::service_fn(|request: hyper::Request<_>| {
        connection.touch();
        service.call(request, &connection)
    });
    flushed_after(socket, |socket| async move {
        let mut conversation = std::pin::pin!(builder.serve_connection(TokioIo::new(socket), answer));
        tokio::select! {
            biased;
            ending = &mut conversation => return ending,
            () = serving.until_closing() => conversation.as_mut().graceful_shutdown(),
        }
        conversation.await
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    /// The connections that are left once room is made among these, which are given from the longest idle on.
    async fn left(users: &[Option<&str>], pause: Duration) -> Vec<u64> {
        let mut open = HashMap::new();
        for (number, user) in (0..).zip(users) {
            let connection = Connection::new();
            drop(user.map(|name| connection.use_for_user(name)));
            open.insert(number, connection);
            tokio::time::advance(pause).await;
        }
        assert!(make_room(&mut open, users.len()));
        Vec::from_iter((0..users.len() as u64).filter(|number| open.contains_key(number)))
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_crowds_the_node_loses_connections_before_others_and_before_those_not_yet_read() {
        let (ann, bob, hog, moment) = (Some("ann"), Some("bob"), Some("hog"), Duration::from_millis(1));
        assert_eq!(left(&[ann, hog, hog, None], moment).await, [0, 2, 3]);
        assert_eq!(left(&[ann, hog, hog, bob], NEW_TIME).await, [0, 2, 3]);
        assert_eq!(left(&[ann, hog, hog, None], NEW_TIME).await, [0, 2, 3]);
        assert_eq!(left(&[ann, bob, hog, None], NEW_TIME).await, [0, 1, 2]);
        assert_eq!(left(&[ann, bob, hog, None], NEW_TIME / 2).await, [1, 2, 3]);
    }

    #[tokio::test]
    async fn a_connection_whose_request_begins_as_it_is_evicted_stays() {
        let connection = Connection::new();
        let open = Mutex::new(HashMap::from([(0, connection.clone())]));
        assert!(make_room(&mut open.lock(), 1));
        let request = connection.use_for_user("ann");
        assert_eq!(until_evicted(&open, 0, &connection).now_or_never(), None);
        assert!(!make_room(&mut open.lock(), 1));
        drop(request);
        assert!(make_room(&mut open.lock(), 1));
        assert_eq!(until_evicted(&open, 0, &connection).now_or_never(), Some(()));
    }
}
