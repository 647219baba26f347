//! Telling the files that a member wrote from copies of them, which may be older.
//!
//! No program can set a file's time of birth. A note holds that of the log, and that of an otherwise unused *anchor*,
//! which the member replaces at each start and every few seconds. So a copy that is put back has a log that was made anew
//! or, if it is written over the files in place, names an anchor that has gone since. One that is newer than the anchor is known by
//! the [`tally`]. An image of a whole disk keeps the times, and so passes for the original.

use crate::disk::{self, LOG_FILE};
use crate::tally;
use net::durable;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io, path::Path};

/// They take turns, so that the note is true of one of them whenever the power fails.
const ANCHORS: [&str; 2] = ["anchor-0", "anchor-1"];
const NOTE: &str = "origin";

/// Ends a note that was written beside a tally. A full disk may have none, and an operator's word removes it.
const TALLIED: &[u8] = b"tallied\n";

/// A log that was last written before it was this old has been filled by copying: an election takes longer.
const SHORTEST_USE: Duration = Duration::from_millis(250);

/// False if `dir` has no note, as before its member's first start in this version.
pub fn is_copy(dir: &Path) -> bool {
    let _lock = lock(dir);
    dir.join(NOTE).exists() && (!matches!(noted_anchor(dir), Ok(Some(_))) || belies_tally(dir, None))
}

/// Whether the log, which no member need have opened, is behind its tally. It reads the whole log.
pub fn is_behind(dir: &Path) -> bool {
    let tallies = tally::names(dir);
    let writes = disk::peek_at_writes(dir);
    // What is read while a running member writes says nothing.
    belies_tally(dir, writes) && tally::names(dir) == tallies
}

fn belies_tally(dir: &Path, writes: Option<u64>) -> bool {
    let is_missing = || tally::names(dir).is_some_and(|names| names.is_empty());
    fs::read(dir.join(NOTE)).is_ok_and(|note| tally::shows_copy(dir, writes) || note.ends_with(TALLIED) && is_missing())
}

/// Makes the files in `dir` the originals, and every copy that has been taken of them a copy.
pub fn adopt(dir: &Path) -> io::Result<()> {
    let _lock = lock(dir)?;
    let [first, second] = ANCHORS;
    let (old, new) = if noted_anchor(dir)? == Some(first) { (first, second) } else { (second, first) };
    // The anchor's sync makes the tally durable too, before the note speaks of it.
    let ending = if tally::names(dir).is_some_and(|names| !names.is_empty()) { TALLIED } else { &[] };
    durable::write(&dir.join(new), &[])?;
    durable::write(&dir.join(NOTE), &[describe(dir, new)?.as_bytes(), ending].concat())?;
    remove(&dir.join(old))
}

/// For a log that has just been opened, and has synced so many `writes`. The note outlasts the tally that shows it.
pub fn note_if_behind(dir: &Path, writes: u64) -> io::Result<()> {
    let _lock = lock(dir)?;
    if belies_tally(dir, Some(writes)) { note_copy(dir) } else { Ok(()) }
}

/// For the files of a version that kept no note, before the log is opened. Their only sign is the log's own times.
pub fn note_if_copied(dir: &Path) -> io::Result<()> {
    let is_copied = || {
        let log = fs::metadata(dir.join(LOG_FILE))?;
        io::Result::Ok(log.modified()? < log.created()? + SHORTEST_USE)
    };
    if is_copied().unwrap_or(false) { lock(dir).and_then(|_lock| note_copy(dir)) } else { Ok(()) }
}

/// An operator's command reads and writes the note while the member runs, so each step that has to see it whole holds this.
fn lock(dir: &Path) -> io::Result<fs::File> {
    let folder = fs::File::open(dir)?;
    folder.lock().map(|()| folder)
}

fn note_copy(dir: &Path) -> io::Result<()> {
    durable::write(&dir.join(NOTE), b"copy\n")
}

/// Removes a file, if it is there.
pub fn remove(file: &Path) -> io::Result<()> {
    if_present(fs::remove_file(file)).map(drop)
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

/// In nanoseconds, if the file system keeps it.
pub fn birth(file: &fs::Metadata) -> Option<u128> {
    Some(file.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// The anchor of which the note is true.
fn noted_anchor(dir: &Path) -> io::Result<Option<&'static str>> {
    let Some(note) = if_present(fs::read(dir.join(NOTE)))? else { return Ok(None) };
    let note = note.strip_suffix(TALLIED).unwrap_or(&note);
    Ok(ANCHORS.into_iter().find(|anchor| describe(dir, anchor).is_ok_and(|now| now.as_bytes() == note)))
}

fn describe(dir: &Path, name: &str) -> io::Result<String> {
    let (log, anchor) = (fs::metadata(dir.join(LOG_FILE))?, fs::metadata(dir.join(name))?);
    // Where the file system keeps no time of birth, that of the last change stands in. A change of mode alters it too.
    let changed = || format!("{}.{:09}", anchor.ctime(), anchor.ctime_nsec());
    let anchored = birth(&anchor).map_or_else(changed, |born| born.to_string());
    Ok(format!("{} {} {name} {anchored}\n", log.ino(), birth(&log).unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_copies_once_they_are_replaced_or_overwritten_and_not_for_being_written_or_moved() {
        let root = tempfile::tempdir().unwrap();
        let (first, dir) = (root.path().join("first"), root.path().join("moved"));
        fs::create_dir(&first).unwrap();
        fs::write(first.join(LOG_FILE), "one").unwrap();
        assert!(!is_copy(&first));
        adopt(&first).unwrap();
        fs::write(first.join(LOG_FILE), "two").unwrap();
        fs::rename(first, &dir).unwrap();
        assert!(!is_copy(&dir));

        fs::copy(dir.join(LOG_FILE), dir.join("restored")).unwrap();
        fs::rename(dir.join("restored"), dir.join(LOG_FILE)).unwrap();
        assert!(is_copy(&dir));
        adopt(&dir).unwrap();
        assert!(!is_copy(&dir));

        let (anchor, note) = (noted_anchor(&dir).unwrap().unwrap(), fs::read(dir.join(NOTE)).unwrap());
        // A file system's clock may tick only once a second.
        std::thread::sleep(Duration::from_millis(1100));
        for _ in ANCHORS {
            adopt(&dir).unwrap();
            assert!(!is_copy(&dir));
        }
        fs::write(dir.join(anchor), []).unwrap();
        fs::write(dir.join(NOTE), note).unwrap();
        assert!(is_copy(&dir));
    }

    #[test]
    fn an_operator_and_a_running_member_may_adopt_the_files_at_once() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path();
        fs::write(dir.join(LOG_FILE), "one").unwrap();
        let adopt_often = || {
            for _ in 0..50 {
                adopt(dir).unwrap();
                assert!(!is_copy(dir));
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(adopt_often);
            adopt_often();
        });
    }
}
