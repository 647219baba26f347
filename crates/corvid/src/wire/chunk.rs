//! From frames to chunks and back.

use super::unpacker::{PADDING_BYTES, Unpacker};
use super::{BLOCK_KIND, Compression, FRAME_HEAD_BYTES, Frame, MAX_CHUNK_BYTES, PackedEvents, WireError, packed};
use crate::{Block, Header};
use bytes::{Buf, BufMut, Bytes};

const HEAD_BYTES: usize = 9;
/// A header, and the number of counts.
const BLOCK_HEAD_BYTES: usize = Header::BYTES + size_of::<u32>();
/// A smaller body is cheaper to copy than to send as a part of its own.
const LEAST_SHARED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
struct Head {
    compression: Compression,
    stored_len: usize,
    plain_len: usize,
}

impl Head {
    fn to_bytes(self) -> Bytes {
        let [stored, plain] = [self.stored_len, self.plain_len].map(|len| (len as u32).to_le_bytes());
        [&[self.compression as u8][..], &stored, &plain].concat().into()
    }

    fn parse(mut bytes: &[u8]) -> Result<Self, WireError> {
        let codec = bytes.get_u8();
        let compression = Compression::ALL.into_iter().find(|known| *known as u8 == codec).ok_or(WireError::Chunk)?;
        let (stored_len, plain_len) = (bytes.get_u32_le() as usize, bytes.get_u32_le() as usize);
        if stored_len.max(plain_len) > MAX_CHUNK_BYTES {
            return Err(WireError::TooLarge(stored_len.max(plain_len)));
        }
        Ok(Self { compression, stored_len, plain_len })
    }
}

/// Encodes `frames` as one chunk.
pub fn encode(frames: &[Frame], compression: Compression) -> Bytes {
    encode_parts(frames, compression).concat().into()
}

/// Encodes `frames` as one chunk, in parts to be sent in order. Uncompressed, large bodies are shared and not copied.
///
/// Frames that the codec cannot express go uncompressed.
pub fn encode_parts(frames: &[Frame], compression: Compression) -> Vec<Bytes> {
    if compression == Compression::Packed
        && let Some((stored, plain_len)) = packed::pack(frames)
    {
        return vec![Head { compression, stored_len: stored.len(), plain_len }.to_bytes(), stored.into()];
    }
    let parts = plain_parts(frames);
    let len = parts.iter().map(Bytes::len).sum();
    let head = Head { compression: Compression::None, stored_len: len, plain_len: len };
    std::iter::once(head.to_bytes()).chain(parts).collect()
}

fn plain_parts(frames: &[Frame]) -> Vec<Bytes> {
    let (mut parts, mut run) = (Vec::new(), Vec::new());
    for frame in frames {
        run.append(&mut frame.start());
        match frame.body() {
            body if body.len() >= LEAST_SHARED_BYTES => parts.extend([std::mem::take(&mut run).into(), body]),
            body => run.extend_from_slice(&body),
        }
    }
    parts.push(run.into());
    parts
}

/// The frames of a [`PackedEvents::chunk`] once more, unpacked, as far as they are well formed.
pub fn reopen(chunk: Bytes) -> impl Iterator<Item = Frame> {
    let stage = Stage::Unpacking(Unpacker::new(chunk, MAX_CHUNK_BYTES).into());
    let mut decoder = Decoder { stage, ..Decoder::default() };
    std::iter::from_fn(move || decoder.read(&mut Bytes::new()).ok()?)
}

/// Turns a reply into frames as its bytes arrive. It holds one packed chunk or one plain frame at a time.
///
/// What arrives in one piece of [`Bytes`] is not copied.
#[derive(Default)]
pub struct Decoder {
    stage: Stage,
    input: Input,
}

/// What has come of the bytes that a stage awaits.
#[derive(Default)]
struct Input(Vec<u8>);

impl Input {
    /// The next `len` bytes of the reply, once they have all come.
    fn take(&mut self, len: usize, bytes: &mut impl Buf) -> Option<Bytes> {
        if self.0.is_empty() && bytes.remaining() >= len {
            return Some(bytes.copy_to_bytes(len));
        }
        if bytes.has_remaining() {
            let missing = len - self.0.len();
            self.0.reserve_exact(missing + PADDING_BYTES);
            self.0.put(bytes.take(missing));
        }
        (self.0.len() == len).then(|| std::mem::take(&mut self.0).into())
    }
}

#[derive(Default)]
enum Stage {
    #[default]
    ChunkHead,
    /// With the bytes that are left of a plain chunk.
    FrameHead(usize),
    Payload {
        kind: u8,
        len: usize,
        left_after: usize,
    },
    /// A block is taken in three parts, since a large body is sent apart from its start and then need not be copied.
    Counts {
        header: Header,
        len: usize,
        body_len: usize,
        left_after: usize,
    },
    Body {
        header: Header,
        counts: Vec<u32>,
        len: usize,
        left_after: usize,
    },
    Packed(Head),
    Unpacking(Box<Unpacker>),
}

impl Decoder {
    /// The next frame, for which it takes as much of `bytes` as it needs. `None` asks for more of the reply.
    pub fn read(&mut self, bytes: &mut impl Buf) -> Result<Option<Frame>, WireError> {
        Ok(self.read_packed(bytes)?.map(|frame| match frame {
            (Frame::Block(block), Some(events)) => Frame::Block(Block { body: events.unpack(&block.counts), ..block }),
            (frame, _) => frame,
        }))
    }

    /// The same, but a block that came packed has an empty body, and its events beside it.
    pub fn read_packed(&mut self, bytes: &mut impl Buf) -> Result<Option<(Frame, Option<PackedEvents>)>, WireError> {
        let plain = |left| if left == 0 { Stage::ChunkHead } else { Stage::FrameHead(left) };
        loop {
            self.stage = match self.stage {
                Stage::ChunkHead => {
                    let Some(head) = self.input.take(HEAD_BYTES, bytes) else { return Ok(None) };
                    match Head::parse(&head)? {
                        head if head.compression == Compression::Packed => Stage::Packed(head),
                        head if head.stored_len == head.plain_len => plain(head.plain_len),
                        _ => return Err(WireError::Chunk),
                    }
                }
                Stage::FrameHead(left) => {
                    let left = left.checked_sub(FRAME_HEAD_BYTES).ok_or(WireError::Frame)?;
                    let Some(mut head) = self.input.take(FRAME_HEAD_BYTES, bytes) else { return Ok(None) };
                    let (kind, len) = (head.get_u8(), head.get_u32_le() as usize);
                    Stage::Payload { kind, len, left_after: left.checked_sub(len).ok_or(WireError::Frame)? }
                }
                Stage::Payload { kind: BLOCK_KIND, len, left_after } => {
                    let rest = len.checked_sub(BLOCK_HEAD_BYTES).ok_or(WireError::Frame)?;
                    let Some(head) = self.input.take(BLOCK_HEAD_BYTES, bytes) else { return Ok(None) };
                    let (header, mut transactions) = head.split_first_chunk().expect("it has a header");
                    let len = (transactions.get_u32_le() as usize).saturating_mul(size_of::<u32>());
                    let body_len = rest.checked_sub(len).ok_or(WireError::Frame)?;
                    Stage::Counts { header: Header::from_bytes(header), len, body_len, left_after }
                }
                Stage::Counts { header, len, body_len, left_after } => {
                    let Some(counts) = self.input.take(len, bytes) else { return Ok(None) };
                    let counts = counts.as_chunks().0.iter().map(|&count| u32::from_le_bytes(count)).collect();
                    Stage::Body { header, counts, len: body_len, left_after }
                }
                Stage::Body { header, ref mut counts, len, left_after } => {
                    let Some(body) = self.input.take(len, bytes) else { return Ok(None) };
                    let block = Block { header, counts: std::mem::take(counts), body };
                    self.stage = plain(left_after);
                    return Ok(Some((Frame::Block(block), None)));
                }
                Stage::Payload { kind, len, left_after } => {
                    let Some(payload) = self.input.take(len, bytes) else { return Ok(None) };
                    self.stage = plain(left_after);
                    return Frame::parse(kind, payload).map(|frame| Some((frame, None))).ok_or(WireError::Frame);
                }
                Stage::Packed(head) => {
                    let Some(stored) = self.input.take(head.stored_len, bytes) else { return Ok(None) };
                    Stage::Unpacking(Unpacker::new(stored, head.plain_len).into())
                }
                Stage::Unpacking(ref unpacker) if unpacker.is_done() => Stage::ChunkHead,
                Stage::Unpacking(ref mut unpacker) => return unpacker.frame().map(Some).ok_or(WireError::Chunk),
            };
        }
    }

    /// About how much it must hold before it can give the next frame, as far as it knows. At most [`MAX_CHUNK_BYTES`].
    pub fn awaited_bytes(&self) -> usize {
        match self.stage {
            Stage::Payload { len, .. } | Stage::Body { len, .. } => len,
            Stage::Counts { len, body_len, .. } => len + body_len,
            Stage::Packed(head) => head.stored_len,
            Stage::ChunkHead | Stage::FrameHead(_) | Stage::Unpacking(_) => 0,
        }
    }

    /// Checks that the reply ended between chunks.
    pub fn finish(self) -> Result<(), WireError> {
        if matches!(self.stage, Stage::ChunkHead) && self.input.0.is_empty() {
            Ok(())
        } else {
            Err(WireError::CutShort)
        }
    }
}

/// Decodes a whole reply.
pub fn decode(mut reply: &[u8]) -> Result<Vec<Frame>, WireError> {
    let mut decoder = Decoder::default();
    let frames = std::iter::from_fn(|| decoder.read(&mut reply).transpose()).collect::<Result<_, _>>()?;
    decoder.finish().map(|()| frames)
}
