//! The entries on one node's disk that the store does not have yet.

use bytes::Bytes;
use net::durable;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use tokio::sync::{mpsc, oneshot};

/// JSON lines. The number is the format's version, here and in the store, where they are compressed with zstd.
const SPOOL: &str = "spool-1.jsonl";

/// The spool while it is being archived.
const OUTGOING: &str = "outgoing-1.jsonl";

/// Lines that may wait for a slow disk. All that wait are written with one sync.
const WAITING_LINES: usize = 4096;

/// Makes a spool that holds `lines`, for a node that is not running.
pub fn create(dir: &Path, lines: &[u8]) -> io::Result<()> {
    durable::create_dir(dir)?;
    durable::write(&dir.join(SPOOL), lines)
}

pub struct Spool {
    dir: PathBuf,
    /// To the one thread that touches the file.
    orders: mpsc::Sender<(Order, oneshot::Sender<Result<(), String>>)>,
}

enum Order {
    Append(Bytes),
    SetAside,
}

impl Spool {
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        durable::create_dir(&dir)?;
        let (orders, mut waiting) = mpsc::channel(WAITING_LINES);
        let spool = Self { dir: dir.clone(), orders };
        let (mut writer, mut batch) = (Writer { dir, file: None }, Vec::new());
        std::thread::Builder::new().name("query-log".into()).spawn(move || {
            while waiting.blocking_recv_many(&mut batch, WAITING_LINES) > 0 {
                let result = writer.carry_out(batch.iter().map(|(order, _)| order)).map_err(|error| error.to_string());
                batch.drain(..).for_each(|(_, done)| _ = done.send(result.clone()));
            }
        })?;
        Ok(spool)
    }

    /// Returns once the line is synced.
    pub async fn append(&self, line: Bytes) -> Result<(), String> {
        self.order(Order::Append(line)).await
    }

    /// A file of the oldest lines, if there are any. It is given again until it is removed.
    pub async fn outgoing(&self) -> Result<Option<PathBuf>, String> {
        self.order(Order::SetAside).await?;
        Ok(Some(self.dir.join(OUTGOING)).filter(|outgoing| outgoing.exists()))
    }

    async fn order(&self, order: Order) -> Result<(), String> {
        let (done, result) = oneshot::channel();
        self.orders.send((order, done)).await.expect("the writer outlives the spool");
        result.await.expect("the writer answers every order")
    }
}

struct Writer {
    dir: PathBuf,
    /// Opened by the first line after a start, a failure or a setting aside.
    file: Option<File>,
}

impl Writer {
    fn carry_out<'a>(&mut self, orders: impl Iterator<Item = &'a Order>) -> io::Result<()> {
        let (mut lines, mut sets_aside) = (Vec::new(), false);
        for order in orders {
            match order {
                Order::Append(line) => lines.extend_from_slice(line),
                Order::SetAside => sets_aside = true,
            }
        }
        if !lines.is_empty() {
            let mut file = self.file.take().map_or_else(|| self.open(), Ok)?;
            file.write_all(&lines)?;
            file.sync_data()?;
            self.file = Some(file);
        }
        let (spool, outgoing) = (self.dir.join(SPOOL), self.dir.join(OUTGOING));
        if sets_aside && !outgoing.exists() && spool.metadata().is_ok_and(|spool| spool.len() > 0) {
            self.file = None;
            fs::rename(spool, outgoing)?;
        }
        Ok(())
    }

    fn open(&self) -> io::Result<File> {
        let file = File::options().create(true).append(true).open(self.dir.join(SPOOL))?;
        durable::sync_dir(&self.dir).map(|()| file)
    }
}
