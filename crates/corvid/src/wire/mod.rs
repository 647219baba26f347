//! The native endpoint's requests and replies, with no I/O.
//!
//! A [`Request`] is an HTTP GET. Every reply is a run of chunks, each holding whole [`Frame`]s. A [`Decoder`]
//! turns its bytes into frames as they arrive. Nothing decoded here has been verified.
//!
//! ```text
//! chunk = codec:u8 stored_len:u32 plain_len:u32 stored
//! frame = kind:u8 len:u32 payload
//! ```

mod chunk;
mod packed;
mod packed_events;
mod unpacker;

pub use chunk::{Decoder, decode, encode, encode_parts, reopen};
pub use packed_events::{Literal, PackedEvents, PackedShape};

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

const FRAME_HEAD_BYTES: usize = 5;
const BLOCK_KIND: u8 = 2;

/// How a chunk's frames are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Compression {
    #[default]
    None = 0,
    /// Smaller than zstd and several times cheaper, as it knows what a block is made of.
    Packed = 3,
}

impl Compression {
    pub const ALL: [Self; 2] = [Self::None, Self::Packed];

    /// How a request asks for it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Packed => "packed",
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
    /// The URL's path, from the first slash.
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
        Some(match path.strip_prefix("/v1/")?.split('/').collect::<Vec<_>>()[..] {
            ["chain"] => Self::ChainId,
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
    /// The bytes that end the frame, which [`Frame::start`] leaves out.
    fn body(&self) -> Bytes {
        if let Self::Block(block) = self { block.body.clone() } else { Bytes::new() }
    }

    /// The frame's bytes up to its body.
    fn start(&self) -> Vec<u8> {
        let counts = if let Self::Block(block) = self { size_of_val(&block.counts[..]) } else { 0 };
        let mut bytes = Vec::with_capacity(2 * Header::BYTES + counts);
        let out = &mut bytes;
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
        let len = (out.len() - FRAME_HEAD_BYTES + self.body().len()) as u32;
        out[0] = kind;
        out[1..FRAME_HEAD_BYTES].copy_from_slice(&len.to_le_bytes());
        bytes
    }

    fn take(input: &mut Bytes) -> Option<Self> {
        let kind = input.try_get_u8().ok()?;
        let len = input.try_get_u32_le().ok()?;
        Self::parse(kind, take_bytes(input, len as usize)?)
    }

    /// Any frame but a block, which each codec reads in its own way.
    fn parse(kind: u8, mut payload: Bytes) -> Option<Self> {
        let payload = &mut payload;
        let frame = match kind {
            1 => Self::ChainId(payload.try_get_u64_le().ok()?),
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
