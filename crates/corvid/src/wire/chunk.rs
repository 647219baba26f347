//! From frames to chunks and back.

use super::packed::{self, Unpacker};
use super::{Compression, Frame, MAX_CHUNK_BYTES, WireError};
use bytes::{Buf, BufMut, Bytes};

const HEAD_BYTES: usize = 9;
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

/// Turns a reply into frames as its bytes arrive. It holds one chunk at a time.
#[derive(Default)]
pub struct Decoder {
    /// That of the chunk which is arriving.
    head: Option<Head>,
    /// What has come of the head, or else of the bytes that it promised.
    input: Vec<u8>,
    opened: Opened,
}

/// The frames that are left of a whole chunk.
enum Opened {
    Plain(Bytes),
    Packed(Box<Unpacker>),
}

impl Default for Opened {
    fn default() -> Self {
        Self::Plain(Bytes::new())
    }
}

impl Opened {
    fn new(head: Head, stored: Vec<u8>) -> Result<Self, WireError> {
        match head.compression {
            Compression::None if stored.len() == head.plain_len => Ok(Self::Plain(stored.into())),
            Compression::None => Err(WireError::Chunk),
            Compression::Packed => Ok(Self::Packed(Unpacker::new(stored.into(), head.plain_len).into())),
        }
    }

    fn frame(&mut self) -> Result<Option<Frame>, WireError> {
        match self {
            Self::Plain(plain) if plain.is_empty() => Ok(None),
            Self::Plain(plain) => Frame::take(plain).map(Some).ok_or(WireError::Frame),
            Self::Packed(unpacker) if unpacker.is_done() => Ok(None),
            Self::Packed(unpacker) => unpacker.frame().map(Some).ok_or(WireError::Chunk),
        }
    }
}

impl Decoder {
    /// The next frame, for which it takes as much of `bytes` as it needs. `None` asks for more of the reply.
    pub fn read(&mut self, bytes: &mut impl Buf) -> Result<Option<Frame>, WireError> {
        loop {
            if let Some(frame) = self.opened.frame()? {
                return Ok(Some(frame));
            }
            self.opened = Opened::default();
            let missing = self.head.map_or(HEAD_BYTES, |head| head.stored_len) - self.input.len();
            let is_whole = bytes.remaining() >= missing;
            self.input.put(bytes.take(missing));
            if !is_whole {
                return Ok(None);
            }
            let input = std::mem::take(&mut self.input);
            match self.head.take() {
                Some(head) => self.opened = Opened::new(head, input)?,
                None => self.input.reserve_exact(self.head.insert(Head::parse(&input)?).stored_len),
            }
        }
    }

    /// Checks that the reply ended between chunks.
    pub fn finish(self) -> Result<(), WireError> {
        if self.head.is_none() && self.input.is_empty() { Ok(()) } else { Err(WireError::CutShort) }
    }
}

/// Decodes a whole reply.
pub fn decode(mut reply: &[u8]) -> Result<Vec<Frame>, WireError> {
    let mut decoder = Decoder::default();
    let frames = std::iter::from_fn(|| decoder.read(&mut reply).transpose()).collect::<Result<_, _>>()?;
    decoder.finish().map(|()| frames)
}
