//! What `restore` finds out about the cluster that it replaces, from its archive and its backup.

use super::founding::Keys;
use super::{Backup, wrapping};
use anyhow::{Context, Result, ensure};
use archive::{Archive, Location};
use consensus::Record;
use corvid::B256;
use jiff::Timestamp;
use ledger::{SigningSecret, State};
use store::OfflineStore;

pub const UNFOUNDED: &str = "the archive's cluster never ran, so there is nothing to restore";

pub struct Predecessor {
    pub location: Location,
    pub archive: Archive,
    pub keys: Keys,
    pub backup: Option<Backup>,
    /// Whether the operator has said that the archive may be an older copy.
    pub may_be_older: bool,
}

impl Predecessor {
    /// The backup that the cluster would have given at the end of its record.
    pub async fn backup_of(&self, Record { state, .. }: &Record) -> Result<Backup> {
        let store = OfflineStore::new(&self.archive, state)?;
        let mut backup = Backup::new(ingest::genesis(state, &store).await.context(UNFOUNDED)?);
        store.check_reads()?;
        let genesis = &mut backup.genesis;
        // The archive may lack the page with the very last checkpoint below a dispute. Any other backup's checkpoint adds
        // nothing unless it is newer than the archive, and may be of a branch that has fallen since.
        let saved = self.backup.as_ref().map(|it| &it.genesis).filter(|it| it.conflict == genesis.conflict);
        let is_newer = self.is_older_than_backup(state);
        if let Some(saved) = saved.filter(|it| it.conflict.is_some() || (is_newer && it.chain == genesis.chain)) {
            genesis.issued = [genesis.issued, saved.issued].into_iter().flatten().max_by_key(|issued| issued.height);
        }
        let access = &mut genesis.access;
        backup.has_shared_secret = matches!(access.signing_key, SigningSecret::Plain(_));
        if let Some(secret) = self.keys.wrapping.open(&access.signing_key) {
            access.signing_key = SigningSecret::Plain(secret);
        } else {
            eprintln!("note: the signing key is under a later {}, so it is rotated", wrapping::FILE);
            let secret = B256::new(rand::random());
            access.rotate_key(SigningSecret::Plain(secret), ledger::public_key(&secret));
        }
        Ok(backup)
    }

    /// How new the archive is, whose record ends in `state`. Only the operator can know whether the cluster ran later.
    pub async fn describe_end(&self, state: &State) -> String {
        let watermark = state.log.watermark.as_ref().map_or("has no certified block".into(), |watermark| {
            let time = i64::try_from(watermark.time).ok().and_then(|time| Timestamp::from_millisecond(time).ok());
            format!("ends at block {} of {:.0}", watermark.checkpoint.height, time.unwrap_or_default())
        });
        let log = query_log::archived_until(&self.archive).await;
        let log = log.map_or("no query log".into(), |time| format!("the query log until {time:.0}"));
        format!(
            "The archive {watermark}, with {} entries of the registers and {log}.\n\
             If the old cluster made changes after that, this is an older copy, and lacks them.",
            state.recorded_workpapers().entries
        )
    }

    pub fn is_older_than_backup(&self, state: &State) -> bool {
        self.backup.as_ref().and_then(|backup| backup.archive.as_ref()).is_some_and(|it| state.revision < it.recorded)
    }

    /// Where the backup says that the archive is.
    pub fn named_place(&self) -> Option<&Location> {
        Some(&self.backup.as_ref()?.archive.as_ref()?.location)
    }

    /// With any dispute that only the backup has.
    pub async fn record(&self) -> Result<Record> {
        self.checked_record().await.map_err(|error| {
            let is_there = matches!(error.downcast_ref(), Some(archive::Error::Unreadable { .. }));
            error.context(match self.backup {
                Some(_) if !is_there => {
                    "cannot bring the backup up to date. If its archive has moved, name it with --archive. If that is lost \
                     for good, --accept-loss restores the backup alone, and gives up every later change"
                }
                _ => "cannot restore from the archive",
            })
        })
    }

    async fn checked_record(&self) -> Result<Record> {
        let record = Record::read(&self.archive).await?;
        let mut record = record.with_context(|| format!("the archive {} has no record", self.location))?;
        ensure!(
            self.may_be_older || !self.is_older_than_backup(&record.state),
            "the archive {} is older than the backup. --accept-older-copy takes its blocks and its query log, and gives up \
             the backup's later changes. It needs --accept-missing-blocks too",
            self.location
        );
        let unrecorded = self.backup.as_ref().and_then(|backup| backup.unrecorded_dispute(&record.state));
        let dispute = &mut record.state.log.conflict;
        *dispute = [*dispute, unrecorded].into_iter().flatten().min_by_key(|it| it.lower.height);
        Ok(record)
    }
}
