//! A real S3-compatible store on loopback, for a cluster's archive, and a proxy that makes it slow, fails it or cuts it off.

use crate::process::{Family, Process, free_ports};
use crate::wait::until;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

pub const BUCKET: &str = "books";

/// How the proxy's own errors end.
const INVENTED: &str = "This is a test.</Message></Error>";

const USER: &str = "ledgerproof";
const PASSWORD: &str = "only-for-tests";

/// The variables that send an S3 client to `address`. They have keys, so that it asks no metadata service for any.
pub fn environment(address: SocketAddr) -> [(&'static str, String); 4] {
    [
        ("AWS_ENDPOINT_URL", format!("http://{address}")),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", USER.into()),
        ("AWS_SECRET_ACCESS_KEY", PASSWORD.into()),
    ]
}

/// What to put before a command, as with [`Process::wrap`], to give it that environment.
pub fn wrapper(address: SocketAddr) -> Vec<String> {
    ["env".into()].into_iter().chain(environment(address).map(|(name, value)| format!("{name}={value}"))).collect()
}

/// The `minio` on `PATH`, with the empty bucket [`BUCKET`].
pub struct Minio {
    pub address: SocketAddr,
    pub process: Process,
    pub data: PathBuf,
}

impl Minio {
    pub async fn start(family: &Arc<Family>, dir: &Path) -> Result<Self> {
        let (address, data) = (SocketAddr::from(([127, 0, 0, 1], free_ports(1))), dir.join("minio"));
        std::fs::create_dir_all(data.join(BUCKET))?;
        let mut command = vec!["env".to_owned(), format!("HOME={}", dir.display())];
        command.extend([format!("MINIO_ROOT_USER={USER}"), format!("MINIO_ROOT_PASSWORD={PASSWORD}")]);
        command.extend(["UPDATE", "BROWSER", "CALLHOME_ENABLE"].map(|feature| format!("MINIO_{feature}=off")));
        command.extend(["minio", "server", &data.to_string_lossy(), "--address", &address.to_string()].map(Into::into));
        let minio = Self { address, process: Process::new(family, command, dir.join("minio.log")), data };
        minio.restart().await?;
        Ok(minio)
    }

    /// Starts it unless it runs, and waits until it takes writes.
    pub async fn restart(&self) -> Result<()> {
        self.process.start()?;
        let http = reqwest::Client::builder().no_proxy().build()?;
        let is_ready = || async {
            if let Some(status) = self.process.take_exit() {
                return Ok(Some(status));
            }
            http.get(format!("http://{}/minio/health/cluster", self.address)).send().await?.error_for_status()?;
            Ok(None)
        };
        match until("MinIO to start", is_ready).await? {
            Some(status) => bail!("minio ended ({status}): {}", self.process.last_words(8)),
            None => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Link {
    /// Each reply comes this much later.
    Delayed(Duration),
    /// Connections are closed at once.
    Cut,
    /// Requests arrive, and their connections are closed in place of a reply.
    LosesReplies,
    /// This share of the requests gets an internal error, after it has been carried out.
    Fails(f64),
    /// Requests past so many a second are told to slow down, after they have been carried out.
    Throttles(u32),
}

impl Link {
    pub const SOUND: Self = Self::Delayed(Duration::ZERO);
}

/// Relays connections to one address, until it is dropped.
pub struct Proxy {
    pub address: SocketAddr,
    shared: Arc<Mutex<Shared>>,
    _task: JoinSet<()>,
}

struct Shared {
    link: Link,
    /// Added to every reply, whatever the link.
    distance: Duration,
    /// When this second began, and its replies so far.
    second: (Instant, u32),
    requests: BTreeMap<String, u64>,
}

impl Shared {
    /// What is passed on for a piece of a request, and how much later. `None` closes the connection.
    fn request(&mut self, piece: Vec<u8>) -> Option<(Duration, Vec<u8>)> {
        if let Some(method) = ["GET /", "PUT /", "DELETE /"].iter().find(|it| piece.starts_with(it.as_bytes())) {
            let target = String::from_utf8_lossy(piece.split(|byte| *byte == b' ').nth(1)?);
            let folder = if target.contains("list-type") { "?list" } else { target.split('/').nth(3).unwrap_or("") };
            *self.requests.entry(format!("{method}{folder}")).or_default() += 1;
        }
        (self.link != Link::Cut).then_some((Duration::ZERO, piece))
    }

    fn reply(&mut self, piece: Vec<u8>) -> Option<(Duration, Vec<u8>)> {
        let is_head = piece.starts_with(b"HTTP/1.1 ");
        if self.second.0.elapsed() >= Duration::from_secs(1) {
            self.second = (Instant::now(), 0);
        }
        self.second.1 += u32::from(is_head);
        Some(match self.link {
            Link::Cut | Link::LosesReplies => return None,
            Link::Delayed(delay) => (self.distance + delay, piece),
            Link::Fails(share) if is_head && rand::random_bool(share) => (self.distance, error(500, "InternalError")),
            Link::Throttles(most) if is_head && self.second.1 > most => (self.distance, error(503, "SlowDown")),
            _ => (self.distance, piece),
        })
    }
}

/// It ends its connection, on which the rest of the true reply may follow.
fn error(status: u16, code: &str) -> Vec<u8> {
    let body = format!("<Error><Code>{code}</Code><Message>{INVENTED}");
    format!("HTTP/1.1 {status} {code}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into()
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Result<Self> {
        Self::start_on("127.0.0.1", target).await
    }

    pub async fn start_on(host: &str, target: SocketAddr) -> Result<Self> {
        let (listener, mut task) = (TcpListener::bind((host, free_ports(1))).await?, JoinSet::new());
        let (distance, requests) = Default::default();
        let shared =
            Arc::new(Mutex::new(Shared { link: Link::SOUND, distance, second: (Instant::now(), 0), requests }));
        let (address, state) = (listener.local_addr()?, shared.clone());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay(client, target, state.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { address, shared, _task: task })
    }

    pub fn set(&self, link: Link) {
        self.shared.lock().link = link;
    }

    pub fn set_distance(&self, distance: Duration) {
        self.shared.lock().distance = distance;
    }

    /// Those since the last call, by method and by the archive's folder.
    pub fn take_requests(&self) -> BTreeMap<String, u64> {
        std::mem::take(&mut self.shared.lock().requests)
    }

    /// Gives `init` or `restore` an archive behind it.
    pub fn name_in(&self, command: &mut std::process::Command) {
        command.arg(format!("--archive=s3://{BUCKET}/cluster")).envs(environment(self.address));
    }
}

async fn relay(client: TcpStream, target: SocketAddr, shared: Arc<Mutex<Shared>>) -> Result<()> {
    let server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.into_split(), server.into_split());
    let requests = copy(from_client, to_server, |piece| shared.lock().request(piece));
    let replies = copy(from_server, to_client, |piece| shared.lock().reply(piece));
    tokio::select! {
        ended = requests => ended,
        ended = replies => ended,
    }
}

/// Passes on what `pass` makes of each piece, that long after it arrived.
async fn copy(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    pass: impl Fn(Vec<u8>) -> Option<(Duration, Vec<u8>)>,
) -> Result<()> {
    let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        loop {
            let mut piece = Vec::with_capacity(64 << 10);
            match (from.read_buf(&mut piece).await?, pass(piece)) {
                (1.., Some((delay, piece))) => queue.send((Instant::now() + delay, piece))?,
                _ => return anyhow::Ok(()),
            }
        }
    };
    let write = async {
        while let Some((due, piece)) = queued.recv().await {
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            to.write_all(&piece).await?;
            ensure!(!piece.ends_with(INVENTED.as_bytes()), "an error was invented");
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}
