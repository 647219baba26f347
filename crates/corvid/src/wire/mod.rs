//! The native endpoint's requests and replies, with no I/O.
//!
//! A [`Request`] is an HTTP GET. Every reply is a run of [`Chunk`]s, each holding whole [`Frame`]s. Cutting a reply
//! into chunks ([`Decoder`]) only copies bytes, while opening one ([`Chunk::frames`]) may decompress, so the two can
//! run on different threads. Nothing decoded here has been verified.
//!
//! ```text
//! chunk = codec:u8 stored_len:u32 plain_len:u32 stored
//! frame = kind:u8 len:u32 payload
//! ```

mod packed;

use crate::{B256, B512, Block, Checkpoint, Header, Height, Span};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The most bytes that a chunk may hold, stored or opened. It bounds what a source can make a client allocate, and
/// leaves room for a block of over a million events.
pub const MAX_CHUNK_BYTES: usize = 256 << 20;
/// The most samples that [`Request::Density`] may ask for, which keeps its reply within a megabyte.
pub const MAX_DENSITY_SAMPLES: u32 = 1 << 17;
/// How long [`Request::Tip`] waits for a change before it repeats the tip. Longer silence means a dead connection.
pub const LONG_POLL: Duration = Duration::from_secs(1);

const CHUNK_HEAD_BYTES: usize = 9;
const FRAME_HEAD_BYTES: usize = 5;
const BLOCK_KIND: u8 = 2;
/// The highest level that does not entropy-code literals, which are hashes and amounts, and would gain 2%.
const ZSTD_LEVEL: i32 = -1;
/// A smaller body is cheaper to copy than to send as a part of its own.
const LEAST_SHARED_BYTES: usize = 16 << 10;

/// How a chunk's frames are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Compression {
    #[default]
    None = 0,
    Lz4 = 1,
    Zstd = 2,
    /// Smaller than zstd and several times cheaper, as it knows what a block is made of.
    Packed = 3,
}

impl Compression {
    pub const ALL: [Self; 4] = [Self::None, Self::Lz4, Self::Zstd, Self::Packed];

    /// How a request asks for it. An endpoint that lacks `packed` ignores the query, and answers with zstd.
    pub const fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Lz4 => "lz4",
            Self::Zstd => "zstd",
            Self::Packed => "zstd?packed",
        }
    }
}

/// What a client can ask. A reply to a span stops early at the endpoint's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// One [`Frame::ChainId`].
    ChainId,
    /// A [`Frame::Block`] for each height. A block with a published checkpoint is followed by its
    /// [`Frame::Checkpoint`].
    Blocks { span: Span, compression: Compression },
    /// As `Blocks`, with a [`Frame::Header`] in place of each block.
    Headers { span: Span },
    /// One [`Frame::Fingerprints`], or no frame if the endpoint lacks the block.
    Fingerprints { block: Height },
    /// One [`Frame::Density`]: `span` is cut into `samples` parts by [`density_part`], and each gets an estimate.
    Density { span: Span, samples: u32 },
    /// A [`Frame::Checkpoint`] for each one published in the span.
    Checkpoints { span: Span },
    /// One [`Frame::Tip`], as soon as its [`Tip::mark`] differs from `seen`, or else after [`LONG_POLL`].
    Tip { seen: Option<u64> },
}

impl Request {
    /// The URL's path and query, from the first slash.
    pub fn path(&self) -> String {
        match *self {
            Self::ChainId => "/v1/chain".into(),
            Self::Blocks { span, compression } => {
                format!("/v1/blocks/{}/{}/{}", span.start, span.end, compression.name())
            }
            Self::Headers { span } => format!("/v1/headers/{}/{}", span.start, span.end),
            Self::Fingerprints { block } => format!("/v1/fingerprints/{block}"),
            Self::Density { span, samples } => format!("/v1/density/{}/{}/{samples}", span.start, span.end),
            Self::Checkpoints { span } => format!("/v1/checkpoints/{}/{}", span.start, span.end),
            Self::Tip { seen: None } => "/v1/tip".into(),
            Self::Tip { seen: Some(mark) } => format!("/v1/tip/{mark}"),
        }
    }

    /// The inverse of [`Request::path`].
    pub fn parse(path: &str) -> Option<Self> {
        let span = |start: &str, end: &str| Some(Span::new(start.parse().ok()?, end.parse().ok()?));
        let (path, query) = path.split_once('?').unwrap_or((path, ""));
        Some(match path.strip_prefix("/v1/")?.split('/').collect::<Vec<_>>()[..] {
            ["chain"] => Self::ChainId,
            ["blocks", start, end, "zstd"] if query == "packed" => {
                Self::Blocks { span: span(start, end)?, compression: Compression::Packed }
            }
            ["blocks", start, end, codec] => Self::Blocks {
                span: span(start, end)?,
                compression: Compression::ALL.into_iter().find(|known| known.name() == codec)?,
            },
            ["headers", start, end] => Self::Headers { span: span(start, end)? },
            ["fingerprints", block] => Self::Fingerprints { block: block.parse().ok()? },
            ["density", start, end, samples] => Self::Density {
                span: span(start, end)?,
                samples: samples.parse().ok().filter(|samples| (1..=MAX_DENSITY_SAMPLES).contains(samples))?,
            },
            ["checkpoints", start, end] => Self::Checkpoints { span: span(start, end)? },
            ["tip"] => Self::Tip { seen: None },
            ["tip", mark] => Self::Tip { seen: Some(mark.parse().ok()?) },
            _ => return None,
        })
    }
}

/// Part `index` of `span` cut into `samples` (at least one) nearly equal parts.
pub fn density_part(span: Span, samples: u32, index: u32) -> Span {
    let border = |index: u128| span.start + (u128::from(span.len()) * index / u128::from(samples)) as u64;
    Span::new(border(index.into()), border(u128::from(index) + 1))
}

/// An endpoint's newest block and newest checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub head: Header,
    pub checkpoint: Checkpoint,
}

impl Tip {
    /// Changes when the head or the checkpoint does.
    pub fn mark(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&[self.head.hash(), self.checkpoint.hash].concat())
    }
}

/// One item of a reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    ChainId(u64),
    Block(Block),
    Header(Header),
    Checkpoint(Checkpoint),
    /// Check it with [`Header::hash_fingerprints`].
    Fingerprints(Vec<u64>),
    /// The events in each part of a span, estimated from sampled blocks. A hint that nothing commits to.
    Density(Vec<u64>),
    Tip(Tip),
}

/// A reply breaks the format. Drop the connection and ask again, or elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("a chunk of {0} bytes is over the limit")]
    TooLarge(usize),
    #[error("a chunk has an unknown codec or does not decompress")]
    Chunk,
    #[error("a frame is malformed")]
    Frame,
    #[error("the reply stops in the middle of a chunk")]
    CutShort,
}

impl Frame {
    /// The bytes that end the frame, which [`Frame::put`] leaves to its caller.
    fn body(&self) -> Bytes {
        if let Self::Block(block) = self { block.body.clone() } else { Bytes::new() }
    }

    fn put(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_bytes(0, FRAME_HEAD_BYTES);
        let put_numbers = |out: &mut Vec<u8>, numbers: &[u64]| numbers.iter().for_each(|&n| out.put_u64_le(n));
        let put_checkpoint = |out: &mut Vec<u8>, checkpoint: &Checkpoint| {
            out.put_u64_le(checkpoint.height);
            out.put_slice(checkpoint.hash.as_slice());
            out.put_slice(checkpoint.signature.as_slice());
        };
        let kind = match self {
            Self::ChainId(id) => {
                out.put_u64_le(*id);
                1
            }
            Self::Block(block) => {
                out.put_slice(&block.header.to_bytes());
                out.put_u32_le(block.counts.len() as u32);
                out.extend(block.counts.iter().flat_map(|count| count.to_le_bytes()));
                BLOCK_KIND
            }
            Self::Header(header) => {
                out.put_slice(&header.to_bytes());
                3
            }
            Self::Checkpoint(checkpoint) => {
                put_checkpoint(out, checkpoint);
                4
            }
            Self::Fingerprints(prints) => {
                put_numbers(out, prints);
                5
            }
            Self::Density(events) => {
                put_numbers(out, events);
                6
            }
            Self::Tip(tip) => {
                out.put_slice(&tip.head.to_bytes());
                put_checkpoint(out, &tip.checkpoint);
                7
            }
        };
        let len = (out.len() - start - FRAME_HEAD_BYTES + self.body().len()) as u32;
        out[start] = kind;
        out[start + 1..start + FRAME_HEAD_BYTES].copy_from_slice(&len.to_le_bytes());
    }

    fn take(input: &mut Bytes) -> Option<Self> {
        let kind = input.try_get_u8().ok()?;
        let len = input.try_get_u32_le().ok()?;
        let payload = &mut take_bytes(input, len as usize)?;
        let frame = match kind {
            1 => Self::ChainId(payload.try_get_u64_le().ok()?),
            BLOCK_KIND => {
                let header = Header::from_bytes(&take_array(payload)?);
                let transactions = payload.try_get_u32_le().ok()? as usize;
                let counts = take_bytes(payload, transactions.checked_mul(4)?)?;
                let counts = counts.as_chunks().0.iter().map(|&count| u32::from_le_bytes(count)).collect();
                Self::Block(Block { header, counts, body: std::mem::take(payload) })
            }
            3 => Self::Header(Header::from_bytes(&take_array(payload)?)),
            4 => Self::Checkpoint(take_checkpoint(payload)?),
            5 => Self::Fingerprints(take_numbers(payload)),
            6 => Self::Density(take_numbers(payload)),
            7 => Self::Tip(Tip {
                head: Header::from_bytes(&take_array(payload)?),
                checkpoint: take_checkpoint(payload)?,
            }),
            _ => return None,
        };
        payload.is_empty().then_some(frame)
    }
}

fn take_bytes(input: &mut Bytes, len: usize) -> Option<Bytes> {
    (len <= input.len()).then(|| input.split_to(len))
}

fn take_array<const N: usize>(input: &mut Bytes) -> Option<[u8; N]> {
    let array = *input.first_chunk()?;
    input.advance(N);
    Some(array)
}

fn take_numbers(input: &mut Bytes) -> Vec<u64> {
    std::iter::from_fn(|| input.try_get_u64_le().ok()).collect()
}

fn take_checkpoint(input: &mut Bytes) -> Option<Checkpoint> {
    Some(Checkpoint {
        height: input.try_get_u64_le().ok()?,
        hash: B256::new(take_array(input)?),
        signature: B512::new(take_array(input)?),
    })
}

/// Encodes `frames` as one chunk.
pub fn encode(frames: &[Frame], compression: Compression) -> Bytes {
    encode_parts(frames, compression).concat().into()
}

/// Encodes `frames` as one chunk, in parts to be sent in order. Uncompressed, large bodies are shared and not copied.
///
/// Frames that the codec cannot express go uncompressed.
pub fn encode_parts(frames: &[Frame], compression: Compression) -> Vec<Bytes> {
    let squeeze = |compress: fn(&[u8]) -> Vec<u8>| {
        let plain = plain_parts(frames).concat();
        Some((compress(&plain), plain.len()))
    };
    let compressed = match compression {
        Compression::None => None,
        Compression::Lz4 => squeeze(lz4_flex::block::compress),
        Compression::Zstd => squeeze(|plain| zstd::bulk::compress(plain, ZSTD_LEVEL).expect("any bytes compress")),
        Compression::Packed => packed::pack(frames),
    };
    let head = |compression: Compression, stored_len: usize, plain_len: usize| {
        [&[compression as u8][..], &(stored_len as u32).to_le_bytes(), &(plain_len as u32).to_le_bytes()]
            .concat()
            .into()
    };
    if let Some((stored, plain_len)) = compressed {
        return vec![head(compression, stored.len(), plain_len), stored.into()];
    }
    let mut parts = plain_parts(frames);
    let len = parts.iter().map(Bytes::len).sum();
    parts.insert(0, head(Compression::None, len, len));
    parts
}

fn plain_parts(frames: &[Frame]) -> Vec<Bytes> {
    let (mut parts, mut run) = (Vec::new(), Vec::new());
    for frame in frames {
        frame.put(&mut run);
        match frame.body() {
            body if body.len() >= LEAST_SHARED_BYTES => parts.extend([std::mem::take(&mut run).into(), body]),
            body => run.put_slice(&body),
        }
    }
    parts.push(run.into());
    parts
}

/// Whole frames as they crossed the network.
#[derive(Clone, Debug)]
pub struct Chunk {
    compression: Compression,
    plain_len: usize,
    stored: Vec<u8>,
}

impl Chunk {
    /// The bytes that the frames take once opened.
    pub fn plain_len(&self) -> usize {
        self.plain_len
    }

    /// Decompresses and parses. The blocks' bodies share one buffer.
    pub fn frames(self) -> Result<Vec<Frame>, WireError> {
        let plain = match self.compression {
            Compression::None => Some(self.stored),
            Compression::Lz4 => lz4_flex::block::decompress(&self.stored, self.plain_len).ok(),
            Compression::Zstd => zstd::bulk::decompress(&self.stored, self.plain_len).ok(),
            Compression::Packed => packed::unpack(&self.stored, self.plain_len),
        };
        let mut plain = Bytes::from(plain.filter(|plain| plain.len() == self.plain_len).ok_or(WireError::Chunk)?);
        let mut frames = Vec::new();
        while !plain.is_empty() {
            frames.push(Frame::take(&mut plain).ok_or(WireError::Frame)?);
        }
        Ok(frames)
    }
}

/// Cuts a reply into chunks as its bytes arrive. It holds at most one unfinished chunk.
#[derive(Debug, Default)]
pub struct Decoder {
    head: Vec<u8>,
    /// The unfinished chunk, and the stored length that its head promised.
    open: Option<(Chunk, usize)>,
}

impl Decoder {
    /// Takes the next bytes of the reply, and returns the chunks that they complete.
    pub fn push(&mut self, mut input: &[u8]) -> Result<Vec<Chunk>, WireError> {
        let mut fill = |buffer: &mut Vec<u8>, len: usize| {
            let (taken, rest) = input.split_at(input.len().min(len - buffer.len()));
            buffer.extend_from_slice(taken);
            input = rest;
            buffer.len() == len
        };
        let mut chunks = Vec::new();
        loop {
            if let Some((chunk, stored_len)) = &mut self.open {
                if !fill(&mut chunk.stored, *stored_len) {
                    return Ok(chunks);
                }
                chunks.extend(self.open.take().map(|(chunk, _)| chunk));
                self.head.clear();
            }
            if !fill(&mut self.head, CHUNK_HEAD_BYTES) {
                return Ok(chunks);
            }
            let mut head = &self.head[..];
            let compression = *Compression::ALL.get(usize::from(head.get_u8())).ok_or(WireError::Chunk)?;
            let (stored_len, plain_len) = (head.get_u32_le() as usize, head.get_u32_le() as usize);
            if stored_len.max(plain_len) > MAX_CHUNK_BYTES {
                return Err(WireError::TooLarge(stored_len.max(plain_len)));
            }
            self.open = Some((Chunk { compression, plain_len, stored: Vec::with_capacity(stored_len) }, stored_len));
        }
    }

    /// Checks that the reply ended between chunks.
    pub fn finish(self) -> Result<(), WireError> {
        if self.head.is_empty() { Ok(()) } else { Err(WireError::CutShort) }
    }
}

/// Decodes a whole reply.
pub fn decode(reply: &[u8]) -> Result<Vec<Frame>, WireError> {
    let mut decoder = Decoder::default();
    let mut frames = Vec::new();
    for chunk in decoder.push(reply)? {
        frames.append(&mut chunk.frames()?);
    }
    decoder.finish().map(|()| frames)
}
