//! ABI types, and the strict check that bytes are a type's one canonical encoding.
//!
//! Every offset must point just past what came before it. So no byte is visited twice, and the work on any event is
//! linear in its size.

use super::Failure;
use alloy_json_abi::Param;
use std::fmt;

pub use corvid::word::{WORD, Word};

/// Levels of arrays and tuples. It bounds recursion.
const MAX_DEPTH: usize = 16;
/// Bytes in the fixed part of any type's encoding. It keeps offsets far from overflow.
const MAX_HEAD_BYTES: usize = 1 << 20;

/// A type that fills one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scalar {
    Address,
    Bool,
    /// With its size in bytes, as are the next two.
    Uint(u8),
    Int(u8),
    FixedBytes(u8),
    Function,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Type {
    Scalar(Scalar),
    Bytes,
    String,
    /// With its length, if that is fixed.
    Array(Box<Type>, Option<usize>),
    Tuple(Vec<(String, Type)>),
}

impl Scalar {
    fn parse(name: &str) -> Option<Self> {
        let size = |digits: &str, per_byte: usize| {
            let size: usize = if digits.is_empty() { WORD * per_byte } else { digits.parse().ok()? };
            (size.is_multiple_of(per_byte) && (1..=WORD).contains(&(size / per_byte)))
                .then_some((size / per_byte) as u8)
        };
        match name.split_at(name.find(|c: char| c.is_ascii_digit()).unwrap_or(name.len())) {
            ("address", "") => Some(Self::Address),
            ("bool", "") => Some(Self::Bool),
            ("function", "") => Some(Self::Function),
            ("uint", bits) => size(bits, 8).map(Self::Uint),
            ("int", bits) => size(bits, 8).map(Self::Int),
            ("bytes", bytes) => size(bytes, 1).map(Self::FixedBytes),
            _ => None,
        }
    }

    /// Where in its word the value stands. The rest is padding.
    #[inline]
    pub fn bytes(self) -> std::ops::Range<usize> {
        match self {
            Self::Address => 12..WORD,
            Self::Bool => WORD - 1..WORD,
            Self::Uint(size) | Self::Int(size) => WORD - usize::from(size)..WORD,
            Self::FixedBytes(size) => 0..usize::from(size),
            Self::Function => 0..24,
        }
    }

    /// Whether any word is a value of it.
    pub fn fills_word(self) -> bool {
        self.bytes().len() == WORD
    }

    #[inline]
    pub fn check(self, word: &Word) -> Result<(), Failure> {
        match self {
            Self::Address => address(word).map(drop).ok_or(Failure::AddressPadding),
            _ if self.fills_word() => Ok(()),
            _ => self.padding().is_in(word).then_some(()).ok_or(Failure::ValuePadding),
        }
    }

    #[inline]
    pub fn padding(self) -> Padding {
        // A window on one of these has the mask, so that none need be put together for each value.
        const EDGES: &[u8] = [[0xff; WORD], [0; WORD], [0xff; WORD]].as_flattened();
        const BOOL: &[u8] = [[0xff; WORD], [0xfe; WORD]].as_flattened();
        let value = self.bytes();
        let window = match self {
            Self::Bool => &BOOL[1..],
            _ if value.start > 0 => &EDGES[WORD - value.start..],
            _ => &EDGES[2 * WORD - value.end..],
        };
        let sign = matches!(self, Self::Int(_)).then_some(value.start);
        Padding { mask: window.first_chunk().expect("the window has a word"), sign }
    }
}

/// The bits of a word that must be zero, or else repeat the value's sign.
#[derive(Debug)]
pub struct Padding {
    mask: &'static Word,
    /// The byte that has the sign.
    sign: Option<usize>,
}

impl Padding {
    #[inline(always)]
    pub fn is_in(&self, word: &Word) -> bool {
        let fill = self.sign.map_or(0, |at| (word[at] >> 7).wrapping_neg());
        word.iter().zip(self.mask).fold(0, |all, (byte, mask)| all | ((byte ^ fill) & mask)) == 0
    }
}

/// The address in a word whose padding is zero.
#[inline]
pub fn address(word: &Word) -> Option<&[u8; 20]> {
    word.last_chunk().filter(|_| word.first_chunk() == Some(&[0; 12]))
}

/// The word at byte `at` as an offset or a length. One too large for any event is `usize::MAX`.
pub fn size_at(data: &[u8], at: usize) -> Result<usize, Failure> {
    let word: &Word = data.get(at..).and_then(<[u8]>::first_chunk).ok_or(Failure::DataShort)?;
    Ok(match word.split_last_chunk() {
        Some((high, low)) if high == [0; WORD - 4] => u32::from_be_bytes(*low) as usize,
        _ => usize::MAX,
    })
}

impl Type {
    /// Reads a JSON ABI's `type` and `components`.
    pub fn parse(name: &str, components: &[Param], depth: usize) -> Result<Self, String> {
        if depth > MAX_DEPTH {
            return Err(format!("a type is nested more than {MAX_DEPTH} deep"));
        }
        let unknown = || format!("type {name:?} is not supported");
        let parsed = match (name, name.strip_suffix(']').and_then(|name| name.rsplit_once('['))) {
            (_, Some((element, len))) => {
                let fixed = || len.parse().ok().filter(|len| (1..=MAX_HEAD_BYTES).contains(len)).ok_or_else(unknown);
                let len = if len.is_empty() { None } else { Some(fixed()?) };
                Self::Array(Box::new(Self::parse(element, components, depth + 1)?), len)
            }
            ("tuple", _) if !components.is_empty() => {
                let field =
                    |param: &Param| Ok((param.name.clone(), Self::parse(&param.ty, &param.components, depth + 1)?));
                Self::Tuple(components.iter().map(field).collect::<Result<_, String>>()?)
            }
            ("bytes", _) => Self::Bytes,
            ("string", _) => Self::String,
            _ => Self::Scalar(Scalar::parse(name).ok_or_else(unknown)?),
        };
        if parsed.head_bytes() > MAX_HEAD_BYTES {
            return Err(format!("type {name:?} is larger than {MAX_HEAD_BYTES} bytes"));
        }
        Ok(parsed)
    }

    pub fn is_dynamic(&self) -> bool {
        match self {
            Self::Scalar(_) => false,
            Self::Bytes | Self::String | Self::Array(_, None) => true,
            Self::Array(element, Some(_)) => element.is_dynamic(),
            Self::Tuple(fields) => fields.iter().any(|(_, field)| field.is_dynamic()),
        }
    }

    /// The room that it takes among its neighbours: a dynamic type has only an offset there.
    pub fn head_bytes(&self) -> usize {
        match self {
            Self::Array(element, Some(len)) if !self.is_dynamic() => element.head_bytes() * len,
            Self::Tuple(fields) if !self.is_dynamic() => fields.iter().map(|(_, field)| field.head_bytes()).sum(),
            _ => WORD,
        }
    }

    /// Checks that `data` starts with this type's encoding, and gives that encoding's length.
    pub fn check(&self, data: &[u8]) -> Result<usize, Failure> {
        match self {
            Self::Scalar(scalar) => scalar.check(data.first_chunk().ok_or(Failure::DataShort)?).map(|()| WORD),
            Self::Bytes | Self::String => {
                let len = size_at(data, 0)?;
                let rest = &data[WORD..];
                let padded =
                    len.checked_next_multiple_of(WORD).and_then(|end| rest.get(..end)).ok_or(Failure::Length)?;
                let is_padded = padded[len..].iter().all(|&byte| byte == 0);
                is_padded.then_some(WORD + padded.len()).ok_or(Failure::ValuePadding)
            }
            Self::Array(element, None) => {
                let len = size_at(data, 0)?;
                let rest = &data[WORD..];
                if len > rest.len() / element.head_bytes() {
                    return Err(Failure::Length);
                }
                if matches!(**element, Self::Scalar(scalar) if scalar.fills_word()) {
                    return Ok(WORD + len * WORD);
                }
                Ok(WORD + check_sequence(std::iter::repeat_n(&**element, len), len * element.head_bytes(), rest)?)
            }
            Self::Array(element, Some(len)) => {
                check_sequence(std::iter::repeat_n(&**element, *len), len * element.head_bytes(), data)
            }
            Self::Tuple(fields) => {
                let types = fields.iter().map(|(_, field)| field);
                check_sequence(types.clone(), types.map(Type::head_bytes).sum(), data)
            }
        }
    }
}

/// Checks values whose heads take the first `heads` bytes of `data`, and gives the length of heads and tails.
pub fn check_sequence<'a>(types: impl Iterator<Item = &'a Type>, heads: usize, data: &[u8]) -> Result<usize, Failure> {
    if data.len() < heads {
        return Err(Failure::DataShort);
    }
    let (mut head, mut tail) = (0, heads);
    for member in types {
        if let Type::Scalar(scalar) = member {
            scalar.check(data[head..].first_chunk().ok_or(Failure::DataShort)?)?;
            head += WORD;
        } else if !member.is_dynamic() {
            head += member.check(&data[head..])?;
        } else if size_at(data, head)? == tail {
            head += WORD;
            tail += member.check(&data[tail..])?;
        } else {
            return Err(Failure::Offset);
        }
    }
    Ok(tail)
}

/// As it is written in a signature.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scalar(Scalar::Address) => f.write_str("address"),
            Self::Scalar(Scalar::Bool) => f.write_str("bool"),
            Self::Scalar(Scalar::Function) => f.write_str("function"),
            Self::Scalar(Scalar::Uint(size)) => write!(f, "uint{}", u16::from(*size) * 8),
            Self::Scalar(Scalar::Int(size)) => write!(f, "int{}", u16::from(*size) * 8),
            Self::Scalar(Scalar::FixedBytes(size)) => write!(f, "bytes{size}"),
            Self::Bytes => f.write_str("bytes"),
            Self::String => f.write_str("string"),
            Self::Array(element, None) => write!(f, "{element}[]"),
            Self::Array(element, Some(len)) => write!(f, "{element}[{len}]"),
            Self::Tuple(fields) => {
                write!(f, "({})", fields.iter().map(|(_, field)| field.to_string()).collect::<Vec<_>>().join(","))
            }
        }
    }
}
