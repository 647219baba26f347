//! The objects of the log that a check has found to have no copy anywhere.
//!
//! Readers name their periods for good. But no repair can follow, so they fail no later check and stop no restore.

use crate::Loss;
use anyhow::Result;
use archive::{Archive, Error};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// If it is lost, they only fail one more check.
const OBJECT: &str = "query-log/known-losses";

/// The cause and the end of each one's period. Its start depends on the way by which a reader comes to it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KnownLosses(BTreeSet<(String, Timestamp)>);

impl KnownLosses {
    pub fn of(losses: &[Loss]) -> Self {
        Self(losses.iter().map(|loss| (loss.error.clone(), loss.until)).collect())
    }

    pub async fn read(archive: &Archive) -> Result<Self> {
        match archive.get(OBJECT).await {
            Ok(None) | Err(Error::Damaged { .. }) => Ok(Self::default()),
            Ok(Some(text)) => Ok(serde_json::from_slice(&text)?),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn save(&self, archive: &Archive) -> Result<()> {
        Ok(archive.put(OBJECT, serde_json::to_vec(self)?.into()).await?)
    }

    pub fn has(&self, loss: &Loss) -> bool {
        self.0.contains(&(loss.error.clone(), loss.until))
    }
}
