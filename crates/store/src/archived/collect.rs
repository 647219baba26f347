//! Keeping the archive and the ledger in step: a listed pack that is absent is reported, and one that is not needed is deleted.
//!
//! This is the only place that deletes a pack. It does so when all of these hold:
//! - Its name is from a lease of this ledger, or of the one that this took over. So it is no successor's or rival's, and a
//!   rehearsal leaves what it was lent.
//! - One state lists no file in it, damaged or not, and shows that no commit can list it any more. No later state lists it.
//! - The reader floor has passed every unlisting up to that state. The floor never passes the record, so no restore lists it.
//! - It cannot hold blocks that the archive lacks. One that has gone back to before a merge has those only in unlisted packs.
//! - It has then been so for [`crate::Config::pack_retention`]. Time only ever delays a deletion.
//! - No rehearsal has reserved it, and it has none of the registers' [earlier files](ledger::workpapers::Earlier).
//!
//! One store does this at a time, to save requests. Two do no harm, so others join in while W waits for a listing.

use super::{Archived, Setback, path};
use crate::Chore;
use crate::changes::Seen;
use crate::disk::parse_name;
use crate::node::Local;
use crate::placement::homes;
use corvid::{Height, Span};
use ledger::{ArchiveReport, Command, CopyName, Epoch, Revision, State};
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::RangeInclusive, time::Duration};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_secs(2);

/// The rest after the newest pack was found.
const LOOK_REST: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(60);

/// The rest after the archive was listed, for each request that this took, and at most.
const REST_PER_LISTING: RangeInclusive<Duration> = Duration::from_secs(60)..=Duration::from_secs(600);
const LONGEST_REST: Duration = Duration::from_secs(6 * 3600);
const NAMES_PER_LISTING: usize = 1000;

/// The new packs that one round looks for, and the packs that it deletes.
const LOOKS_PER_ROUND: usize = 2;
const DELETIONS_PER_ROUND: usize = 256;

#[derive(Default)]
struct Collector {
    seen: Seen,
    /// How many files each pack has that are listed.
    listed: BTreeMap<CopyName, usize>,
    /// What may be in the archive and is not listed. Once it never can be, with the floor that lets it go, and the time.
    unlisted: BTreeMap<CopyName, Option<(Revision, Instant)>>,
    /// The packs that were listed last, oldest first. An archive that goes back to an older copy loses these.
    newest: Vec<CopyName>,
    is_in_bucket: BTreeSet<bool>,
    look_due: Option<Instant>,
    sweep_due: Option<Instant>,
    /// When it began, or last found a pack absent.
    sound_since: Option<Instant>,
    /// Where the lost segments begin, and the last lease that can have written any of them.
    lost: BTreeSet<Height>,
    lost_through: Option<Epoch>,
}

pub(crate) async fn run(node: &Local, archived: &Archived) {
    let mut collector = Collector::default();
    loop {
        sleep(TICK).await;
        node.config.rounds.begin(Chore::ArchiveCollection);
        // A clone, since a view would keep files from being collected while the archive is slow.
        let state = State::clone(&node.ledger.view());
        let place = homes(&state.nodes, Epoch(0)).iter().position(|store| store.info.name == *node.name());
        if place.is_none_or(|place| place > 0 && state.record.mended_at.is_none()) {
            collector = Collector::default();
            continue;
        }
        let followed = state.clone();
        collector = crate::blocking(move || collector.following(&followed)).await;
        if let Err(error) = collector.round(archived, &state, node.config.pack_retention).await {
            tracing::debug!(%error, "cannot collect in the archive");
        }
    }
}

impl Collector {
    fn following(mut self, state: &State) -> Self {
        self.seen.advance(&state.files, |old, new| {
            if let Some(copy) = new.and_then(|file| file.archived) {
                let files = self.listed.entry(copy.pack).or_default();
                self.newest.extend((*files == 0).then_some(copy.pack));
                *files += 1;
                self.unlisted.remove(&copy.pack);
                self.is_in_bucket.insert(copy.in_bucket);
            }
            if let Some(copy) = old.and_then(|file| file.archived) {
                let files = self.listed.entry(copy.pack).or_default();
                *files -= 1;
                if *files == 0 {
                    self.listed.remove(&copy.pack);
                    self.unlisted.insert(copy.pack, None);
                }
            }
        });
        let lost = BTreeSet::from_iter(state.losses_in(Span::new(0, Height::MAX)).map(|(blocks, _)| blocks.start));
        if lost.is_empty() || !lost.is_subset(&self.lost) {
            self.lost_through = lost.first().map(|_| state.leases.last_epoch);
        }
        Self { lost, ..self }
    }

    async fn round(&mut self, archived: &Archived, state: &State, retention: Duration) -> Result<(), Setback> {
        let in_bucket = archived.is_bucket();
        if self.is_in_bucket.contains(&!in_bucket) {
            archived.ledger.submit(Command::ReportArchive(ArchiveReport::Moved { in_bucket })).await?;
            self.is_in_bucket.clear();
        }
        self.newest.retain(|pack| self.listed.contains_key(pack));
        let is_due = state.record.mended_at.is_some() || self.sweep_due.is_none_or(|due| due <= Instant::now());
        if is_due || self.has_gone_back(archived, state).await? {
            self.sweep(archived, state).await?;
        }
        let spent = self.spent(state, retention, Instant::now());
        let reserved = if spent.is_empty() { BTreeSet::new() } else { archived.reader.reserved().await? };
        for (pack, path) in spent.into_iter().filter(|(_, path)| !reserved.contains(path)) {
            archived.reader.delete(&path).await?;
            self.unlisted.remove(&pack);
        }
        for (&pack, terms) in self.unlisted.iter_mut().filter(|_| !reserved.is_empty()) {
            // Their time begins again, so all of them are next asked about together.
            terms.take_if(|_| own_path(state, pack).is_some_and(|path| reserved.contains(&path)));
        }
        Ok(())
    }

    /// Looks for the newest pack of the last look, and for the first that came after it.
    async fn has_gone_back(&mut self, archived: &Archived, state: &State) -> archive::Result<bool> {
        if self.look_due > Some(Instant::now()) {
            return Ok(false);
        }
        for path in Vec::from_iter(self.newest.iter().take(LOOKS_PER_ROUND).filter_map(|it| own_path(state, *it))) {
            if !archived.reader.exists(&path).await? {
                return Ok(true);
            }
        }
        self.newest = Vec::from_iter(self.newest.pop());
        self.look_due = Some(Instant::now() + self.rest(archived, LOOK_REST));
        Ok(false)
    }

    fn rest(&mut self, archived: &Archived, limits: RangeInclusive<Duration>) -> Duration {
        archived.archive.rest(self.sound_since.get_or_insert_with(Instant::now).elapsed(), limits)
    }

    /// Whatever `state` lists was written before the archive is listed here, so its absence is a loss.
    async fn sweep(&mut self, archived: &Archived, state: &State) -> Result<(), Setback> {
        let (mut found, mut requests) = (BTreeSet::new(), 0);
        for folder in Vec::from_iter(state.pack_folders.iter().filter(|it| !it.is_lent && !it.epochs.is_empty())) {
            let names = archived.reader.list(&folder.name()).await?;
            requests += 1 + names.len() / NAMES_PER_LISTING;
            found.extend(
                names.iter().filter_map(|name| parse_name(name)).filter(|it| folder.epochs.contains(&it.epoch)),
            );
        }
        for &pack in found.iter().filter(|pack| !self.listed.contains_key(pack)) {
            self.unlisted.entry(pack).or_default();
        }
        self.newest = Vec::from_iter(self.newest.iter().copied().rfind(|pack| found.contains(pack)));
        let is_absent = |pack: &CopyName| !found.contains(pack) && own_path(state, *pack).is_some();
        if self.listed.keys().any(is_absent) {
            let copies = state.files.all().values().filter_map(|file| Some((file.id, file.archive_copy()?.pack)));
            let absent = Vec::from_iter(copies.filter(|(_, pack)| is_absent(pack)));
            self.sound_since = None;
            tracing::warn!(files = absent.len(), "the archive has lost files");
            archived.report(&absent, ArchiveReport::Damaged).await?;
        }
        if state.record.mended_at.is_some() {
            archived.ledger.submit(Command::ReportArchive(ArchiveReport::Listed(state.revision))).await?;
        }
        self.sweep_due =
            Some(Instant::now() + LONGEST_REST.min(self.rest(archived, REST_PER_LISTING) * requests as u32));
        Ok(())
    }

    /// The packs that may be deleted, with their paths. `state` must be the one that was followed last.
    fn spent(&mut self, state: &State, retention: Duration, now: Instant) -> Vec<(CopyName, String)> {
        let kept_through = if state.owes_archive() { Some(state.leases.last_epoch) } else { self.lost_through };
        let earlier = BTreeSet::from_iter(state.workpapers.earlier_packs());
        let void =
            self.unlisted.iter_mut().filter(|(pack, _)| !state.leases.can_publish(**pack) && !earlier.contains(pack));
        let spent = void.filter_map(|(&pack, terms)| {
            let (floor, since) = terms.get_or_insert((state.files.last_unlisted, now));
            if state.files.reader_floor < *floor || Some(pack.epoch) <= kept_through {
                *since = now;
                return None;
            }
            Some((pack, (now - *since >= retention).then(|| own_path(state, pack))??))
        });
        spent.take(DELETIONS_PER_ROUND).collect()
    }
}

/// Keeps the packs that `state` lists from being deleted, for as long as `archive` has the rehearsal with this name.
pub async fn reserve_packs(archive: &archive::Archive, rehearsal: &str, state: &State) -> archive::Result<()> {
    let packs = state.files.all().values().filter_map(|file| own_path(state, file.archived?.pack));
    archive.reserve_packs(rehearsal, packs.collect()).await
}

/// Whether `archive` has the pack in which `state` lists `file`. One that was only lent to it passes.
pub async fn has_pack_of(archive: &archive::Archive, state: &State, file: &ledger::File) -> archive::Result<bool> {
    match file.archive_copy().and_then(|copy| own_path(state, copy.pack)) {
        Some(path) => archive.has_pack(&path).await,
        None => Ok(true),
    }
}

fn own_path(state: &State, pack: CopyName) -> Option<String> {
    state.pack_folder(pack).filter(|folder| !folder.is_lent).map(|folder| path(folder, pack))
}
