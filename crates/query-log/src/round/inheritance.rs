//! What a restored cluster knows of its predecessor's log before its own first round.

use super::{Head, RoundId};
use crate::archived::Objects;
use crate::spool::{LastRound, Spool};
use anyhow::Result;
use archive::{Archive, Error};
use jiff::Timestamp;
use std::io;
use std::path::Path;

/// The end of an archive's log. New spools remember it, so that a log which is lost at once does not pass for an empty one.
#[derive(Clone, Copy)]
pub struct Inheritance(Option<LastRound>);

impl Inheritance {
    /// Rounds that cannot be decoded stop no restore: the new cluster names those as a loss by itself.
    pub async fn of(archive: &Archive) -> Result<Self> {
        let head = match Head::load(&Objects::only_in(archive), Timestamp::now()).await {
            Err(error) if !error.is::<Error>() => return Ok(Self(None)),
            head => head?,
        };
        let RoundId { number, nonce } = head.round.id;
        Ok(Self((number > 0).then_some(LastRound { number, time: head.round.time, nonce, slot: head.slot() })))
    }

    /// `dir` is the folder of a spool that has never been opened.
    pub fn write(self, dir: &Path) -> io::Result<()> {
        self.0.map_or(Ok(()), |round| Spool::found(dir, round))
    }

    /// Whether `dir` has no more than [`Self::write`] puts there.
    pub fn is_all_of(dir: &Path) -> bool {
        Spool::is_unopened(dir)
    }
}
