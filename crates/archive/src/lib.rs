//! A cluster's memory outside its own disks: encrypted objects in a shared folder or an S3-compatible bucket, and a
//! hash-chained [`Log`] and [`Packs`] of files on top of them.
//!
//! An archive is recognised by its marker, the one object that is not encrypted. Where the marker is not found, nothing
//! is written and nothing is reported absent, so a folder that is not mounted never passes for an empty archive.

mod bucket;
mod folder;
mod handle;
mod key;
mod link;
mod location;
mod log;
mod marker;
mod memory;
mod notes;
mod packs;
mod roll_call;
mod sameness;
mod storage;

pub use handle::{Archive, Created};
pub use key::Key;
pub use location::Location;
pub use log::{Appended, Entry, Log, Position};
pub use memory::{Fault, Image, Memory};
pub use packs::{Packs, Part, REHEARSALS};
pub use sameness::Challenge;

pub type Result<T> = std::result::Result<T, Error>;

/// Each message begins with [`Error::PREFIX`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Try again. A write may have been made all the same, and repeating it is harmless.
    #[error("{0}")]
    Unreachable(String),
    /// It is another cluster's, or cannot keep an archive's promises. Only an operator can help.
    #[error("{0}")]
    Refused(String),
    /// One object keeps failing while others are read. A store gives the same errors for rot as for trouble that passes, so
    /// nothing is known of the object. Only a caller who loses nothing either way may go on.
    #[error(
        "the archive {location} keeps failing to serve {name}: {cause}. Try again. If it never comes right, put that object \
         back from a copy, or replace it with an empty one, which counts as damaged"
    )]
    Unreadable { location: String, name: String, cause: String },
    /// The object was read, and is not what was written under its name.
    #[error("the archive has a damaged {name}")]
    Damaged { name: String },
    /// A log's entry is absent, or another stands in its place.
    #[error("the archive lacks entry {number}, or has another in its place")]
    Lacks { number: u64 },
}

impl Error {
    /// Tells the archive's problems from a node's others.
    pub const PREFIX: &str = "the archive ";

    /// Whether the same call may succeed later with no repair. Such a failure is never damage, absence or a loss.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Unreadable { .. })
    }
}
