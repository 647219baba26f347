//! The other copies of an archive, for a command that makes one copy the cluster's.

use anyhow::{Result, bail, ensure};
use archive::{Archive, Error, Key, Location};
use consensus::Record;
use futures::TryFutureExt;

const WAY_ON: &str = "If it is lost or damaged, --accept-older-copy gives up its later changes, revocations included";

const UNHEARD: &str = "So the cluster may still be running there. Try again once that place takes writes. If it never will, \
    stop every node, and give --accept-older-copy";

/// What the operator lets a new place lack.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct Consent {
    /// Begins an empty archive in a new place, although the old one is still there
    #[arg(long, requires = "archive")]
    empty: bool,
    /// Even if the place holds an old copy, or the old one is gone. Only the nodes' disks then have any later changes, until they have started
    #[arg(long)]
    accept_older_copy: bool,
}

/// Makes `new` the archive of `cluster`, in place of the `earlier` one, which may be the same.
pub async fn arrive(
    new: &Archive,
    key: &Key,
    earlier: Option<Location>,
    cluster: &str,
    consent: Consent,
) -> Result<()> {
    let is_empty = !has_record(new).await?;
    let accepts_older = consent.accept_older_copy || (consent.empty && is_empty);
    if let Some(earlier) = earlier.as_ref().filter(|it| it.to_string() != new.location() && !consent.empty) {
        let old = async { Archive::open(earlier, key.clone()) }.and_then(async |old| {
            old.check().await?;
            has_record(&old).await
        });
        let had_record = old.await;
        // An empty place is more often mistyped than meant.
        ensure!(
            !is_empty || had_record == Ok(false),
            "{} holds no copy of the archive {earlier}. Copy all objects there first, or give --empty to begin a new \
             archive, which lacks whatever only the old one has",
            new.location()
        );
        // One that is away can neither be compared nor told, and would pass for the archive once it is back.
        if let Some(error) = had_record.err().filter(|_| !accepts_older) {
            bail!("{error}. It must be there to be told of the move. If it is gone for good, give --accept-older-copy");
        }
    }
    new.establish().await?;
    let copies = other_copies(new, key, earlier.clone(), accepts_older).await?;
    for copy in &copies {
        ensure!(
            !Record::is_taken_from(copy, cluster).await?,
            "another cluster has been restored from {}, and has replaced this one. Name that cluster's folder with --dir",
            copy.location()
        );
    }
    if is_empty {
        Record::reserve(new, cluster).await?;
    }
    if !copies.is_empty() {
        check_unused(&copies, accepts_older).await?;
        // A cluster that was stopped just now may have recorded more.
        other_copies(new, key, earlier, accepts_older).await?;
    }
    for copy in &copies {
        copy.note_move(new).await.or_else(|error| if accepts_older { Ok(()) } else { Err(error) })?;
    }
    if consent.accept_older_copy && !is_empty {
        Record::note_cut_short(new).await?;
    }
    Ok(new.note_arrival().await?)
}

/// Refuses to leave `copies` behind while a cluster runs on one. What it went on to acknowledge would be only there.
pub async fn check_unused(copies: &[Archive], accepts_older: bool) -> Result<()> {
    for copy in copies {
        match copy.call_roll().await {
            Ok(Some(node)) => bail!(
                "the old cluster is alive: {node} is running on {}. Stop every node, and then copy the archive again",
                copy.location()
            ),
            // The cluster may be able to write where this machine cannot.
            Err(error) if !accepts_older => bail!("{error}. {UNHEARD}"),
            _ => {}
        }
    }
    Ok(())
}

async fn has_record(archive: &Archive) -> archive::Result<bool> {
    Ok(archive.is_established().await? && Record::length(archive).await? > 0)
}

/// The copies that can be read, of the one that a backup or a configuration has `named` and those that a move has led to.
///
/// It refuses `here` if another may have later changes, unless the operator `accepts_older`.
pub async fn other_copies(
    here: &Archive,
    key: &Key,
    named: Option<Location>,
    accepts_older: bool,
) -> Result<Vec<Archive>> {
    let moved_to = async |archive: &Archive| match archive.moved_to().await {
        Err(Error::Damaged { .. }) if accepts_older => Ok(None),
        Err(Error::Damaged { .. }) => bail!(
            "{} is an old copy of the archive, and its note of the new place is damaged. Name that place with --archive. \
             {WAY_ON}",
            archive.location()
        ),
        place => Ok(place?),
    };
    let mut pending = Vec::from_iter(named.map(|place| (place, false)));
    pending.extend(moved_to(here).await?.map(|place| (place, true)));
    let (mut seen, mut copies) = (vec![here.location().to_owned()], Vec::new());
    while let Some((place, is_later)) = pending.pop() {
        if seen.contains(&place.to_string()) {
            continue;
        }
        seen.push(place.to_string());
        let is_ahead = match Archive::open(&place, key.clone()) {
            Ok(other) if Record::length(&other).await.is_ok() => {
                if here.is_same_as(&other).await? {
                    continue;
                }
                pending.extend(moved_to(&other).await?.map(|place| (place, is_later)));
                // A later place that has lost its past may have lost more.
                let is_ahead = Record::lacks_part_of(here, &other).await?
                    || (is_later && Record::lacks_part_of(&other, here).await?);
                copies.push(other);
                is_ahead
            }
            // Only a place that answers can show that the archive has left it.
            Ok(other) if !accepts_older && let Err(error) = other.is_established().await => {
                bail!("{error}, and may have later changes than {}. {WAY_ON}", here.location())
            }
            _ => {
                eprintln!("note: {place} cannot be read. If it had later changes, {} lacks them", here.location());
                is_later
            }
        };
        ensure!(
            !is_ahead || accepts_older,
            "{} is an old copy of the archive {place}. Name that with --archive, or copy it again while no node runs. \
             {WAY_ON}",
            here.location()
        );
    }
    Ok(copies)
}
