//! How states and requests are encoded, on disk and between nodes, and how those of earlier versions are read.
//!
//! Nothing is rewritten in place, so there is no migration for a crash to interrupt. Each request and snapshot says
//! which format it has, and a member replays old requests by the old rules.
//!
//! 0.1.0 and 0.2.0 had other types. Their state is converted at the first later request, which is the same place in the
//! log for all.
//!
//! Later releases have the live types, and `migrations` lists how each differs.

mod convert;
pub(crate) mod holdings_index;
mod migrations;
mod released;
#[cfg(test)]
pub(crate) mod tests;

pub(crate) use migrations::{Rules, added_since_0_4};
pub use migrations::{added_since_0_5, added_since_0_6, added_since_0_7};

use crate::{Command, Genesis, IndexGeneration, Mark, Outcome, RecordStep, Refusal, Request, Revision, State};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Stands before a format's number. 0.1.0 and 0.2.0 had none, and began with a varint, which never has the padding of
/// the first two bytes. The third is no command of theirs, so that they stop at it.
const MARK: [u8; 3] = [0x80, 0x00, 0x7f];

/// The layout of [`State`] and [`Request`], and the effect of each command. After a release, a change needs a new one.
const FORMAT: u8 = 8;
const FORMAT_OF_0_7: u8 = 7;
const FORMAT_OF_0_6: u8 = 6;
const FORMAT_OF_0_5: u8 = 5;
const FORMAT_OF_0_4: u8 = 4;
const FORMAT_OF_0_3: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("the ledger has format {0}, and this version reads formats up to {FORMAT}")]
    Unknown(u8),
    #[error("the ledger cannot be decoded: {0}")]
    Malformed(#[from] postcard::Error),
}

impl Request {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(MARK, FORMAT, self)).expect("the ledger's types always encode")
    }
}

/// Whether an encoded request applies to a state of this version's types.
pub fn is_current(request: &[u8]) -> bool {
    matches!(current_part(request), Ok(Some(_)))
}

/// The entry that an encoded request says is in the record, if it is a [`RecordStep::Recorded`].
pub fn recorded(request: &[u8]) -> Option<Mark> {
    /// No such request is longer, and others may take long to decode.
    const MOST_BYTES: usize = 96;
    let (rules, bytes) = current_part(request).ok()??;
    match rules.decode(Some(bytes).filter(|bytes| bytes.len() <= MOST_BYTES)?).ok()? {
        Request { command: Command::Record(RecordStep::Recorded(mark)), .. } => Some(mark),
        _ => None,
    }
}

/// The format's rules and what follows its number, or `None` if `bytes` are from before there was one.
fn current_part(bytes: &[u8]) -> Result<Option<(Rules, &[u8])>, FormatError> {
    match bytes.strip_prefix(&MARK) {
        Some([FORMAT, rest @ ..]) => Ok(Some((Rules::Current, rest))),
        Some([FORMAT_OF_0_7, rest @ ..]) => Ok(Some((Rules::V0_7, rest))),
        Some([FORMAT_OF_0_6, rest @ ..]) => Ok(Some((Rules::V0_6, rest))),
        Some([FORMAT_OF_0_5, rest @ ..]) => Ok(Some((Rules::V0_5, rest))),
        Some([FORMAT_OF_0_4, rest @ ..]) => Ok(Some((Rules::V0_4, rest))),
        Some([FORMAT_OF_0_3, rest @ ..]) => Ok(Some((Rules::V0_3, rest))),
        Some(&[other, ..]) => Err(FormatError::Unknown(other)),
        _ => Ok(None),
    }
}

/// A state in the format of the last request that it applied.
#[derive(Clone)]
pub struct Versioned(Version);

#[derive(Clone)]
enum Version {
    Released(Box<released::State>),
    Current(Box<State>),
}

impl Default for Versioned {
    fn default() -> Self {
        Self(Version::Released(Box::default()))
    }
}

impl From<State> for Versioned {
    fn from(state: State) -> Self {
        Self(Version::Current(Box::new(state)))
    }
}

impl Serialize for Versioned {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Version::Released(state) => (state, IndexGeneration(0), state.index_is_vetted).serialize(out),
            Version::Current(state) => (MARK, FORMAT, state).serialize(out),
        }
    }
}

impl Versioned {
    /// Reads what postcard made of a `Versioned`, or of an earlier version's state.
    ///
    /// The caller must have checked the bytes' hash: the maps reserve memory for whatever length they are told.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        if let Some((rules, bytes)) = current_part(bytes)? {
            return Ok(rules.decode_state(bytes)?.into());
        }
        let (mut state, rest): (Box<released::State>, _) = postcard::take_from_bytes(bytes)?;
        if !rest.is_empty() {
            (_, state.index_is_vetted) = postcard::from_bytes::<(IndexGeneration, bool)>(rest)?;
        }
        Ok(Self(Version::Released(state)))
    }

    /// `None` until a request of 0.3.0 or later is applied. Converting sooner would end leases under which the rest
    /// of the old log still commits, and stores would collect those files.
    pub fn current(&self) -> Option<&State> {
        if let Version::Current(state) = &self.0 { Some(state) } else { None }
    }

    pub fn revision(&self) -> Revision {
        match &self.0 {
            Version::Released(state) => state.revision,
            Version::Current(state) => state.revision,
        }
    }

    /// Applies an encoded request of any format. Nobody awaits the result of an old one, so it says little.
    pub fn apply(&mut self, request: &[u8]) -> Result<Result<Outcome, Refusal>, FormatError> {
        let outdated = || Refusal::Invalid("the request is an earlier version's".into());
        Ok(match (&mut self.0, current_part(request)?) {
            (Version::Current(state), Some((rules, bytes))) => state.apply_under(rules, rules.decode(bytes)?),
            (Version::Released(state), Some(_)) => {
                *self = convert::state(std::mem::take(state)).into();
                self.apply(request)?
            }
            (Version::Released(state), None) => {
                let request = postcard::from_bytes(request)?;
                guarded(|| state.apply(request).map(|_| Outcome::Done).map_err(|_| outdated()))
            }
            (Version::Current(state), None) => {
                state.revision = state.revision.next();
                Err(outdated())
            }
        })
    }
}

/// A request that trips one of the ledger's assertions does so on every node and at every replay. It is refused
/// rather than left to stop them all for good. [`State::apply`] works on a copy, so nothing of it remains.
pub(crate) fn guarded(apply: impl FnOnce() -> Result<Outcome, Refusal>) -> Result<Outcome, Refusal> {
    catch_unwind(AssertUnwindSafe(apply))
        .unwrap_or_else(|_| Err(Refusal::Invalid("the request would break one of the ledger's invariants".into())))
}

/// Reads the genesis in a backup of 0.1.0 or 0.2.0.
pub fn released_genesis<'de, D: Deserializer<'de>>(text: D) -> Result<Genesis, D::Error> {
    released::Genesis::deserialize(text).map(convert::genesis)
}
