//! The other copies of an archive, for a command that makes one copy the cluster's.

use anyhow::{Result, bail, ensure};
use archive::{Archive, Error, Key, Location};
use consensus::Record;
use futures::TryFutureExt;
use std::collections::HashSet;

const WAY_ON: &str = "If it is lost or damaged, --accept-older-copy gives up its later changes, revocations included";

const UNHEARD: &str = "So the cluster may still be running there. Try again once that place takes writes. If it never will, \
    stop every node, and give --accept-older-copy";

const UNSEEN: &str = "The cluster may also still be running there. Mount that place, or wait for it. If it is gone for good, as \
    after a move, stop every node and give --accept-older-copy, which gives up any later changes, revocations included";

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
        if let Err(error @ Error::Unreadable { .. }) = had_record {
            return Err(error.into());
        }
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
    // An earlier run may have made the marker again, and failed before this.
    let stays = earlier.as_ref().is_some_and(|it| it.to_string() == new.location());
    if (is_empty || stays) && has_record(new).await? {
        new.note_remade().await?;
    }
    let copies = Copies::of(new, key, earlier, accepts_older).unused(Some(cluster)).await?;
    if is_empty {
        Record::reserve(new, cluster).await?;
    }
    for copy in &copies {
        copy.note_move(new).await.or_else(|error| if accepts_older { Ok(()) } else { Err(error) })?;
    }
    if consent.accept_older_copy && !is_empty {
        query_log::forget_handovers(new).await?;
        Record::note_cut_short(new).await?;
    }
    Ok(new.note_arrival().await?)
}

async fn has_record(archive: &Archive) -> archive::Result<bool> {
    Ok(archive.is_established().await? && Record::length(archive).await? > 0)
}

/// The copies beside `here`: the one that a backup or a configuration has `named`, and those that a move has led to.
pub struct Copies<'a> {
    here: &'a Archive,
    key: &'a Key,
    named: Option<Location>,
    accepts_older: bool,
    /// The places that have had their roll call.
    called: HashSet<String>,
}

impl<'a> Copies<'a> {
    pub fn of(here: &'a Archive, key: &'a Key, named: Option<Location>, accepts_older: bool) -> Self {
        Self { here, key, named, accepts_older, called: HashSet::new() }
    }

    /// As [`Self::compare`], and refuses to leave a copy behind while a cluster runs on it. What that went on to acknowledge
    /// would be only there. A cluster that moves must be the `owner` of each.
    pub async fn unused(&mut self, owner: Option<&str>) -> Result<Vec<Archive>> {
        // During a roll call, a cluster that was stopped just now may record more, and a place may come back.
        loop {
            let copies = self.compare().await?;
            for (copy, cluster) in copies.iter().filter_map(|copy| Some((copy, owner?))) {
                ensure!(
                    !Record::is_taken_from(copy, cluster).await?,
                    "another cluster has been restored from {}, and has replaced this one. Name that cluster's folder with --dir",
                    copy.location()
                );
            }
            let Some(copy) = copies.iter().find(|copy| self.called.insert(copy.location().into())) else {
                return Ok(copies);
            };
            match copy.call_roll().await {
                Ok(Some(node)) => bail!(
                    "the old cluster is alive: {node} is running on {}. Stop every node, and then copy the archive again",
                    copy.location()
                ),
                // The cluster may be able to write where this machine cannot.
                Err(error) if !self.accepts_older => bail!("{error}. {UNHEARD}"),
                _ => {}
            }
        }
    }

    /// Those that can be read. It refuses `here` if another may have later changes, unless the operator accepts that.
    pub async fn compare(&self) -> Result<Vec<Archive>> {
        let Self { here, key, accepts_older, .. } = *self;
        let moved_to = async |archive: &Archive| match archive.moved_to().await {
            Err(Error::Damaged { .. }) if accepts_older => Ok(None),
            Err(Error::Damaged { .. }) => bail!(
                "{} is an old copy of the archive, and its note of the new place is damaged. Name that place with --archive. \
                 {WAY_ON}",
                archive.location()
            ),
            place => Ok(place?),
        };
        let mut pending = Vec::from_iter(self.named.clone().map(|place| (place, false)));
        pending.extend(moved_to(here).await?.map(|place| (place, true)));
        let (mut seen, mut copies) = (HashSet::from([here.location().to_owned()]), Vec::new());
        while let Some((place, is_later)) = pending.pop() {
            if !seen.insert(place.to_string()) {
                continue;
            }
            let opened = async { Archive::open(&place, key.clone()) };
            let (is_ahead, doubt) = match opened.and_then(async |it| Ok((Record::length(&it).await?, it))).await {
                Ok((_, other)) if here.is_same_as(&other).await? => continue,
                Ok((length, other)) => {
                    let next = moved_to(&other).await?;
                    // Only a place that was left behind has a reason to lack entries. Once it has had its roll call, so
                    // has any other, since a take-over writes here.
                    let may_be_behind = (next.is_some() || self.called.contains(other.location())) && !is_later;
                    pending.extend(next.map(|place| (place, is_later)));
                    // A place that has lost its past may have lost more.
                    let has_lost = (!may_be_behind || length == 0) && Record::lacks_part_of(&other, here).await?;
                    let is_ahead = Record::lacks_part_of(here, &other).await?;
                    copies.push(other);
                    (is_ahead, has_lost.then(|| format!("the archive {place} has lost its record, or the end of it")))
                }
                Err(error @ Error::Unreadable { .. }) => return Err(error.into()),
                // A folder that is not mounted looks just like one that was deleted after a move.
                Err(error) => (false, Some(error.to_string())),
            };
            ensure!(
                accepts_older || !(is_ahead || (is_later && doubt.is_some())),
                "{} is an old copy of the archive {place}. Name that with --archive, or copy it again while no node runs. \
                 {WAY_ON}",
                here.location()
            );
            if let Some(doubt) = doubt {
                ensure!(accepts_older, "{doubt}. So {place} may have later changes than {}. {UNSEEN}", here.location());
                eprintln!("note: {doubt}. If {place} had later changes, {} lacks them", here.location());
            }
        }
        Ok(copies)
    }
}
