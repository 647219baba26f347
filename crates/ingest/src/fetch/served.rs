//! What a streamed batch keeps of its replies, so that a fault does not fetch them again.

use bytes::Bytes;
use chain::Frame;
use corvid::wire;

/// One window as an endpoint served it.
pub(crate) struct Served {
    pub endpoint: usize,
    plain: Vec<Frame>,
    /// Packed blocks are kept as the chunks that they came in, which have half the bytes.
    chunks: Vec<Bytes>,
}

impl Served {
    pub fn by(endpoint: usize) -> Self {
        Self { endpoint, plain: Vec::new(), chunks: Vec::new() }
    }

    pub fn keep(&mut self, frame: &Frame) {
        match frame {
            Frame::Packed(_, events) if self.chunks.last().is_some_and(|it| it.as_ptr() == events.chunk.as_ptr()) => {}
            Frame::Packed(_, events) => self.chunks.push(events.chunk.clone()),
            frame => self.plain.push(frame.clone()),
        }
    }

    /// In no order, and perhaps with some of the neighbouring windows'.
    pub fn into_frames(self) -> impl Iterator<Item = Frame> {
        self.chunks.into_iter().flat_map(wire::reopen).map(Frame::from).chain(self.plain)
    }
}
