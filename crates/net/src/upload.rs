//! The bytes that follow a call. The handler lends the buffer, so they arrive where it needs them.

use crate::{Progress, wire};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{mpsc, oneshot};

/// The caller is held back while this is not read. What is left when it is dropped is discarded.
pub struct Upload {
    orders: mpsc::Sender<Order>,
    progress: Progress,
    bytes_left: u64,
}

struct Order {
    buffer: Vec<u8>,
    bytes: usize,
    filled: oneshot::Sender<Vec<u8>>,
}

/// The connection's side of an [`Upload`].
pub(crate) struct Feed {
    orders: mpsc::Receiver<Order>,
    bytes_left: u64,
}

pub(crate) fn upload(bytes: u64) -> (Feed, Upload) {
    let (sender, orders) = mpsc::channel(1);
    (Feed { orders, bytes_left: bytes }, Upload { orders: sender, progress: Progress::default(), bytes_left: bytes })
}

impl Upload {
    pub fn bytes_left(&self) -> u64 {
        self.bytes_left
    }

    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Appends the next `bytes` to `buffer`, which does not move if it has the room. It fails if fewer come.
    pub async fn fill(&mut self, buffer: Vec<u8>, bytes: usize) -> io::Result<Vec<u8>> {
        let cut_short = || io::Error::new(io::ErrorKind::UnexpectedEof, "the upload is cut short");
        self.bytes_left = self.bytes_left.checked_sub(bytes as u64).ok_or_else(cut_short)?;
        if bytes == 0 {
            return Ok(buffer);
        }
        let (filled, buffer_back) = oneshot::channel();
        self.orders.send(Order { buffer, bytes, filled }).await.map_err(|_| cut_short())?;
        buffer_back.await.map_err(|_| cut_short())
    }
}

impl Feed {
    /// Returns when the whole upload has left the connection.
    pub async fn run(mut self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        while self.bytes_left > 0
            && let Some(Order { mut buffer, bytes, filled }) = self.orders.recv().await
        {
            wire::read_onto(&mut buffer, from, bytes).await?;
            self.bytes_left -= bytes as u64;
            filled.send(buffer).ok();
        }
        if self.bytes_left > 0
            && tokio::io::copy(&mut from.take(self.bytes_left), &mut tokio::io::sink()).await? < self.bytes_left
        {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }
}
