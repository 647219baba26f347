//! The notes that an operator's command leaves for the cluster.
//!
//! A move leaves two copies of an archive, and the old one soon lacks changes. So that is told where the new one is.

use crate::{Archive, Error, Location, Result};

const MOVED_TO: &str = "moved-to";
const REMADE: &str = "remade";

impl Archive {
    /// Where the archive went, if this copy was left behind.
    pub async fn moved_to(&self) -> Result<Option<Location>> {
        // A second pass of copying brings the note along to the new place.
        let note = self.get(MOVED_TO).await?.filter(|note| note != self.location());
        let place = note.map(|note| String::from_utf8_lossy(&note).parse());
        place.transpose().map_err(|_| Error::Damaged { name: MOVED_TO.into() })
    }

    /// No cluster starts on this copy from now on.
    pub async fn note_move(&self, new: &Self) -> Result<()> {
        self.put(MOVED_TO, new.location().to_owned().into()).await
    }

    /// This copy is the one in use from now on, wherever it has once pointed.
    pub async fn note_arrival(&self) -> Result<()> {
        self.delete(MOVED_TO).await
    }

    /// It may have lost its marker, and so any other object, though its newest are there.
    pub async fn note_remade(&self) -> Result<()> {
        self.put(REMADE, Default::default()).await
    }

    /// Whether the cluster has yet to heed that note.
    pub async fn is_remade(&self) -> Result<bool> {
        self.has(REMADE).await
    }

    pub async fn forget_remade(&self) -> Result<()> {
        self.delete(REMADE).await
    }
}
