//! `restore`: the files of a cluster that takes over from another, with all that its archive has recorded.

use super::archiving::{self, Choice};
use super::founding::{Admin, Founding, Keys, found};
use super::moving::Copies;
use super::predecessor::{Predecessor, UNFOUNDED};
use super::survey::Survey;
use super::wrapping::WrappingKey;
use super::{Backup, ClusterFile, Layout, chain_key, papers};
use anyhow::{Context, Result, bail, ensure};
use archive::{Archive, Location};
use consensus::Record;
use corvid::B256;
use futures::TryFutureExt;
use jiff::Timestamp;
use std::path::PathBuf;

const ADMIN: &str = "recovery";

const WAYS_ON: &str =
    "Stop every node first, or give --take-over, which stops them for good, or --rehearse, which leaves them alone";

const KEEP_THE_DISKS: &str = "Start the old cluster, run `ledgerproof check`, and wait until `status` says `archived through W`. \
    If the disks are lost, or have no copy either, give --accept-missing-blocks. For an old loss of the query log alone, \
    --known-losses-until TIME is enough";

const NAMES_NO_ARCHIVE: &str = "this backup names no archive, so --take-over cannot stop its cluster. If that has been \
    upgraded since, add its --archive and --wrapping-key. Otherwise stop every node, and leave the option out";

const NEEDS_CONSENT: &str = "this backup names no archive, so it lacks every later change, and revoked tokens would work \
    again. If its cluster has been upgraded since, add that one's --archive and --wrapping-key. Otherwise give --accept-loss";

const NO_DISPUTE: &str = "neither the archive nor the backup has a dispute, so nothing says which blocks to give up. Restore \
    without --dispute-resolved, and with it once the new cluster has found the dispute";

const FETCHES_AGAIN: &str = "under a new chain key every stored block is given up, and fetched again. Make sure with \
    --rehearse that the endpoints still have them all, and then give --accept-missing-blocks";

#[derive(clap::Args)]
pub struct Restore {
    /// A file that `backup` wrote. It names its archive, and has the keys to it
    #[arg(required_unless_present = "wrapping_key")]
    backup: Option<PathBuf>,
    #[command(flatten)]
    layout: Layout,
    /// The old cluster's archive, by default where its backup says. A new one for --accept-loss, by default DIR/archive on loopback
    #[arg(long)]
    archive: Option<Location>,
    /// The old cluster's wrapping.key, in place of a backup
    #[arg(long, value_name = "FILE", requires = "archive")]
    wrapping_key: Option<PathBuf>,
    /// The old cluster's archive.key. It is needed only if its wrapping.key was ever replaced
    #[arg(long, value_name = "FILE", requires = "wrapping_key")]
    archive_key: Option<PathBuf>,
    /// Even if the old cluster is running. That then stops for good
    #[arg(long)]
    take_over: bool,
    /// Makes a copy of the cluster on a new prefix inside the archive, and leaves the old one alone
    #[arg(long, conflicts_with = "take_over")]
    rehearse: bool,
    /// Restores the backup alone, when its archive is lost or it names none. Later changes and the query log are given up
    #[arg(long, conflicts_with_all = ["wrapping_key", "take_over", "rehearse"])]
    accept_loss: bool,
    /// Even if the archive is an old copy, or the place that the backup names is gone. The changes that only a later one has are given up
    #[arg(long, conflicts_with = "accept_loss")]
    accept_older_copy: bool,
    /// Even if only the old cluster's disks have some certified blocks, files of the registers of breaks or parts of the query log. The blocks are then fetched from the chain, and the rest is lost
    #[arg(long, conflicts_with = "accept_loss")]
    accept_missing_blocks: bool,
    /// Even if the archive lacks parts of the query log from before this time. Give it once `check` has found that they have no copy left
    #[arg(long, value_name = "TIME", conflicts_with = "accept_loss")]
    known_losses_until: Option<Timestamp>,
    /// The chain's operator has settled the dispute of checkpoints, and every source serves the branch that stands
    #[arg(long)]
    dispute_resolved: bool,
    /// After a loss was accepted, answers once W is back at the backup's or the record's, and not only at the chain's newest checkpoint. The old cluster may have shown a higher W
    #[arg(long)]
    allow_lower_watermark: bool,
    /// The public key of a new finality signer, if the old one's is lost or stolen. Every block is fetched again
    #[arg(long, value_name = "KEY")]
    chain_key: Option<B256>,
}

impl Restore {
    pub async fn run(self) -> Result<()> {
        let backup = self.backup.as_deref().map(Backup::read).transpose()?;
        let cluster = match backup {
            Some(backup) if self.accept_loss || (backup.archive.is_none() && self.wrapping_key.is_none()) => {
                self.found_from(backup).await?
            }
            backup if self.rehearse => self.rehearse(&self.predecessor(backup)?).await?,
            backup => self.take_over(&self.predecessor(backup)?).await?,
        };
        super::finish(&self.layout, &cluster)
    }

    async fn found_from(&self, mut backup: Backup) -> Result<ClusterFile> {
        ensure!(!self.take_over, NAMES_NO_ARCHIVE);
        ensure!(self.accept_loss || self.rehearse, NEEDS_CONSENT);
        backup.genesis.awaits_settled_tip = true;
        backup.genesis.workpapers.get_or_insert_default().go_on(Timestamp::now(), false);
        let cluster =
            found(&self.layout, &Choice { archive: self.archive.clone() }, self.revive(backup).await?, ADMIN).await?;
        eprintln!(
            "note: no archive was read, so this cluster lacks every change since the backup, revocations included"
        );
        Ok(cluster)
    }

    async fn rehearse(&self, old: &Predecessor) -> Result<ClusterFile> {
        let name = Timestamp::now().strftime("%Y%m%dT%H%M%S%.6fZ").to_string();
        let place = old.location.join(&format!("{}/{name}", archive::REHEARSALS));
        let mut record = old.record().await?;
        ensure!(
            record.state.pack_folders.iter().all(|it| !it.is_lent),
            "a rehearsal cannot be rehearsed: name the real archive"
        );
        // A replica of a running cluster's archive is always behind, and may be rehearsed. One that was left behind may not.
        Copies::of(&old.archive, &old.keys.archive, None, self.accept_older_copy).compare().await?;
        let mut survey = Survey::of(old);
        self.check_record(&mut survey, &record).await?;
        let (rescue, is_older_copy) = (survey.rescue(&record.state).await?, self.is_older_copy(old, &record).await?);
        go_on_from(&mut record, is_older_copy)?;
        let mut copy = self.revive(old.backup_of(&record).await?).await?;
        let founding = Founding::plan(
            &self.layout,
            &Choice { archive: Some(place.clone()) },
            (copy.genesis.chain, copy.genesis.chain_kind),
        )?;
        let (archive, keys) = founding.new_archive().await?;
        // This comes first, since a run that is killed leaves its packs reserved.
        println!("The rehearsal's own archive is {place}. Delete it when you are done.");
        let cluster = async {
            old.archive.lend_packs(&archive).await?;
            store::reserve_packs(&old.archive, &name, &record.state).await?;
            query_log::restore(&archive, None).await?;
            papers::copy_objects(&record.state, &old.archive, &archive).await?;
            rescue.carry_out(old.backup.as_ref(), &archive, &mut record.state).await?;
            let admin = Admin::add(&mut copy, ADMIN, &keys.wrapping)?;
            let record = record.for_rehearsal();
            let is_ours = record.take_over(&archive, founding.cluster(), copy.genesis.clone()).await?;
            ensure!(is_ours, "another rehearsal has just begun in {place}");
            founding.write(with_lost_registers(copy, &record.state), admin, &archive, &keys).await
        };
        let cluster = cluster.await;
        if cluster.is_err() {
            old.archive.reserve_packs(&name, Default::default()).await.ok();
        }
        cluster
    }

    async fn take_over(&self, old: &Predecessor) -> Result<ClusterFile> {
        let mut record = old.record().await?;
        let archive = Choice { archive: Some(old.location.clone()) };
        // A new chain key is checked while the old cluster still runs.
        let planned = self.revive(Backup::new(record.state.genesis().context(UNFOUNDED)?)).await?.genesis;
        let founding = Founding::plan(&self.layout, &archive, (planned.chain, planned.chain_kind))?;
        let mut survey = Survey::of(old);
        self.check_record(&mut survey, &record).await?;
        // A restore from a copy neither hears nor stops a cluster that uses another, and lacks what that has recorded there.
        let mut others =
            Copies::of(&old.archive, &old.keys.archive, old.named_place().cloned(), self.accept_older_copy);
        others.unused(None).await?;
        self.check_disks_are_needless(&mut survey, &record).await?;
        if self.take_over {
            founding.begin()?;
            Record::stop(&old.archive, founding.cluster()).await?;
            // The old nodes answer until they have read that.
            tokio::time::sleep(Archive::ROLL_CALL_TIME).await;
            record = old.record().await?;
        } else if let Some(node) = old.archive.call_roll().await? {
            bail!("the old cluster is alive: {node} is running on {}. {WAYS_ON}", old.location);
        }
        // Meanwhile a place that seemed gone may have come back, and so may a cluster that runs there.
        let copies = others.unused(None).await?;
        let (rescue, is_older_copy) = (survey.rescue(&record.state).await?, self.is_older_copy(old, &record).await?);
        go_on_from(&mut record, is_older_copy)?;
        let mut backup = old.backup_of(&record).await?;
        // What is lost may have shown a higher W.
        backup.genesis.awaits_settled_tip |= is_older_copy;
        let mut backup = self.revive(backup).await?;
        let admin = Admin::add(&mut backup, ADMIN, &old.keys.wrapping)?;
        founding.begin()?;
        rescue.carry_out(old.backup.as_ref(), &old.archive, &mut record.state).await?;
        let has_unmoved_log = !record.state.query_log.pieces.is_empty();
        let is_ours = record.take_over(&old.archive, founding.cluster(), backup.genesis.clone()).await?;
        ensure!(is_ours, "the old cluster is alive, or another restore runs: the record has just grown. {WAYS_ON}");
        query_log::take_over(&old.archive).await.context("the old cluster is stopped, so run this command again")?;
        if let Some(file) = old.backup.as_ref().and_then(|it| it.file.as_deref()).filter(|_| has_unmoved_log) {
            query_log::restore(&old.archive, Some(file)).await?;
        }
        for copy in &copies {
            // No cluster can start on one that takes no writes.
            let left = Record::claim(copy, founding.cluster()).and_then(|()| copy.note_move(&old.archive));
            if let Err(error) = left.await {
                eprintln!("note: {error}. Delete that copy before it takes writes again");
            }
        }
        old.archive.note_arrival().await?;
        founding.write(with_lost_registers(backup, &record.state), admin, &old.archive, &old.keys).await
    }

    /// Refuses what the operator cannot have meant, while the old cluster can still be started.
    async fn check_record(&self, survey: &mut Survey<'_>, Record { state, .. }: &Record) -> Result<()> {
        // A restore that was cut short may have resolved it already.
        let has_had_dispute = state.log.conflict.is_some() || !state.resolved_disputes.is_empty();
        ensure!(has_had_dispute || !self.dispute_resolved || self.chain_key.is_some(), NO_DISPUTE);
        let keeps_key = self.chain_key.zip(state.chain).is_none_or(|(key, chain)| key == chain.key);
        ensure!(keeps_key || self.accept_missing_blocks || self.rehearse, FETCHES_AGAIN);
        if let missing @ 1.. = survey.unlisted_blocks(state).await? {
            eprintln!("note: the archive lacks {missing} certified blocks, which are a gap until a source serves them");
        }
        if survey.old.is_older_than_backup(state) {
            eprintln!(
                "note: this gives up the changes that only the backup has, revocations included. --accept-loss keeps those, \
                 and gives up the query log instead"
            );
        }
        survey.rescue(state).await?.tell();
        println!("{}", survey.old.describe_end(state).await);
        Ok(())
    }

    async fn check_disks_are_needless(&self, survey: &mut Survey<'_>, Record { state, .. }: &Record) -> Result<()> {
        if self.accept_missing_blocks || survey.only_on_disks(state, self.known_losses_until).await?.is_empty() {
            return Ok(());
        }
        // A cluster that runs may have replaced those files while they were read.
        let lacking = survey.only_on_disks(&survey.old.record().await?.state, self.known_losses_until).await?;
        ensure!(
            lacking.is_empty(),
            "the archive lacks {} that the old cluster's disks have, as far as it can tell, and a restore shuts those out. \
             {KEEP_THE_DISKS}",
            lacking.join(", and ")
        );
        Ok(())
    }

    async fn revive(&self, mut backup: Backup) -> Result<Backup> {
        backup.genesis.conflict.take_if(|_| self.dispute_resolved);
        backup.genesis.awaits_settled_tip &= !self.allow_lower_watermark;
        backup.genesis.restored = Some(Timestamp::now());
        if let Some(key) = self.chain_key.filter(|&key| key != backup.genesis.chain.key) {
            chain_key::replace(&mut backup.genesis, key, &self.layout, self.dispute_resolved).await?;
        }
        Ok(backup)
    }

    /// Whether the operator has said that the archive is an older copy, now or to `set-archive`.
    async fn is_older_copy(&self, old: &Predecessor, record: &Record) -> Result<bool> {
        Ok(self.accept_older_copy || record.is_cut_short(&old.archive).await?)
    }

    /// What the options say counts before what the backup says.
    fn predecessor(&self, backup: Option<Backup>) -> Result<Predecessor> {
        let named = backup.as_ref().and_then(|backup| backup.archive.as_ref());
        let location = self.archive.clone().or(named.map(|it| it.location.clone())).context("give --archive")?;
        let wrapping = self.wrapping_key.as_deref().map(WrappingKey::read).transpose()?;
        let wrapping = wrapping.or(named.map(|it| it.wrapping_key.clone())).context("give --wrapping-key")?;
        let key = self.archive_key.as_deref().map(archiving::read_key).transpose()?;
        let key = key.or(named.map(|it| archive::Key(it.key.0))).unwrap_or_else(|| wrapping.archive_key());
        let location = location.seen_from(&std::env::current_dir()?);
        let archive = Archive::open(&location, key.clone())?;
        Ok(Predecessor {
            location,
            archive,
            keys: Keys { wrapping, archive: key },
            backup,
            may_be_older: self.accept_older_copy,
        })
    }
}

/// A later copy of the archive may have given out more versions and IDs, and had more entries of the registers. Nothing
/// can show that there was none.
fn go_on_from(Record { state, .. }: &mut Record, is_older_copy: bool) -> Result<()> {
    let now = Timestamp::now();
    state.skip_versions(now.as_millisecond().try_into()?);
    state.workpapers.go_on(now, !is_older_copy);
    Ok(())
}

/// The founders read their file only if the archive is lost before they first start. The registers are then lost too, and
/// must not pass for empty.
fn with_lost_registers(mut founders: Backup, state: &ledger::State) -> Backup {
    founders.genesis.workpapers = Some(state.workpapers.without_files());
    founders
}
