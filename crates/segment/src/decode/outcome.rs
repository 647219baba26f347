//! What a decoder says of an event.

use corvid::Position;

/// Why an event with a known signature does not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    TopicCount,
    DataShort,
    DataLong,
    Offset,
    Length,
    AddressPadding,
    ValuePadding,
    /// ABIs that read it differently have an equal claim on its contract.
    Ambiguous,
}

/// In the order of their stored codes, each with its text in `undecoded.reason`.
const FAILURES: [(Failure, &str); 8] = [
    (Failure::TopicCount, "wrong_topic_count"),
    (Failure::DataShort, "data_too_short"),
    (Failure::DataLong, "data_too_long"),
    (Failure::Offset, "bad_offset"),
    (Failure::Length, "bad_length"),
    (Failure::AddressPadding, "bad_address_padding"),
    (Failure::ValuePadding, "bad_value_padding"),
    (Failure::Ambiguous, "ambiguous_abi"),
];

/// The stored code of the first event table. The codes between the failures and this one are spare.
const FIRST_TABLE_CODE: u32 = 16;

/// What became of one event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It is a row of the decoder's nth event table. 0 is `transfers`.
    Decoded(u32),
    NoAbi,
    Failed(Failure),
}

impl Outcome {
    /// An ERC-20 transfer, in every decoder version.
    pub const TRANSFER: Self = Self::Decoded(0);

    /// Why it is in `undecoded`, if it is.
    pub fn reason(self) -> Option<&'static str> {
        match self {
            Self::Decoded(_) => None,
            Self::NoAbi => Some("no_abi"),
            Self::Failed(failure) => Some(FAILURES[failure as usize].1),
        }
    }

    #[inline]
    pub(crate) fn code(self) -> Code {
        Code(match self {
            Self::NoAbi => 0,
            Self::Failed(failure) => 1 + failure as u32,
            Self::Decoded(table) => FIRST_TABLE_CODE.saturating_add(table),
        })
    }
}

/// An outcome as it is stored.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Code(pub u32);

impl Code {
    /// No outcome has it.
    pub const INVALID: Self = Self(FIRST_TABLE_CODE - 1);

    #[inline]
    pub fn is_valid(self) -> bool {
        !(FAILURES.len() as u32 + 1..FIRST_TABLE_CODE).contains(&self.0)
    }

    #[inline]
    pub fn is_skip(self) -> bool {
        self.0 < FIRST_TABLE_CODE
    }

    #[inline]
    pub fn outcome(self) -> Option<Outcome> {
        match self.0 {
            FIRST_TABLE_CODE.. => Some(Outcome::Decoded(self.0 - FIRST_TABLE_CODE)),
            0 => Some(Outcome::NoAbi),
            code => FAILURES.get(code as usize - 1).map(|&(failure, _)| Outcome::Failed(failure)),
        }
    }
}

/// A decoder's word on the event at a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub position: Position,
    pub outcome: Outcome,
}
