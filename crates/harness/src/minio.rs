//! A real S3-compatible store on loopback, for a cluster's archive, and a proxy that makes it slow or cuts it off.

use crate::process::{Family, Process, free_ports};
use crate::wait::until;
use anyhow::{Result, bail};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

pub const BUCKET: &str = "books";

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
}

impl Link {
    pub const SOUND: Self = Self::Delayed(Duration::ZERO);
}

/// Relays connections to one address, until it is dropped.
pub struct Proxy {
    pub address: SocketAddr,
    link: watch::Sender<Link>,
    _task: JoinSet<()>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Result<Self> {
        Self::start_on("127.0.0.1", target).await
    }

    pub async fn start_on(host: &str, target: SocketAddr) -> Result<Self> {
        let (listener, mut task) = (TcpListener::bind((host, free_ports(1))).await?, JoinSet::new());
        let (address, (link, state)) = (listener.local_addr()?, watch::channel(Link::SOUND));
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay(client, target, state.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { address, link, _task: task })
    }

    pub fn set(&self, link: Link) {
        self.link.send_replace(link);
    }
}

async fn relay(client: TcpStream, target: SocketAddr, link: watch::Receiver<Link>) -> Result<()> {
    let server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.into_split(), server.into_split());
    let requests = copy(from_client, to_server, || (*link.borrow() != Link::Cut).then_some(Duration::ZERO));
    let replies = copy(from_server, to_client, || match *link.borrow() {
        Link::Delayed(delay) => Some(delay),
        Link::Cut | Link::LosesReplies => None,
    });
    tokio::select! {
        ended = requests => ended,
        ended = replies => ended,
    }
}

/// Passes each piece on once its `delay` since it arrived is over, and ends if it has none.
async fn copy(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: impl Fn() -> Option<Duration>) -> Result<()> {
    let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        loop {
            let mut piece = Vec::with_capacity(64 << 10);
            match (from.read_buf(&mut piece).await?, delay()) {
                (1.., Some(delay)) => queue.send((std::time::Instant::now() + delay, piece))?,
                _ => return anyhow::Ok(()),
            }
        }
    };
    let write = async {
        while let Some((due, piece)) = queued.recv().await {
            if due > std::time::Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            to.write_all(&piece).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}
