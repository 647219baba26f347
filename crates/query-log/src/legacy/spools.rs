//! A spool of 0.4.0 and earlier: files of lines, of which the ledger has the position that was last collected.

use super::Import;
use crate::QueryLog;
use crate::round;
use crate::spool::{file_names, unless_absent};
use anyhow::Result;
use bytes::Bytes;
use futures::stream;
use ledger::query_log::Position;
use net::on_disk::is_device_error;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use store::blocking;

const FILE_SUFFIX: &str = ".jsonl";

/// 0.3.0 counted lines before it synced them, and meanwhile kept an empty file of this name and the boot's ID.
const MARKER_PREFIX: &str = "unsynced-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

const PART_BYTES: u64 = 1 << 20;

pub(crate) fn spool_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(file_names(dir)?.iter().filter(|name| name.ends_with(FILE_SUFFIX)).map(|name| dir.join(name)).collect())
}

/// Returns whether that is done. It is not before the ledger has been founded and upgraded.
pub(super) async fn move_own(log: &QueryLog) -> Result<bool> {
    let links = &log.links;
    let view = links.ledger.view();
    let is_current =
        view.nodes.get(links.name()).is_some_and(|it| it.incarnation == links.ledger.vitals().incarnation());
    if !is_current || !view.is_upgraded() || view.chain.is_none() {
        return Ok(false);
    }
    let (listed, dir) = (view.query_log.spools.by_node.get(links.name()).cloned(), links.spool.dir.clone());
    drop(view);
    let position = listed.as_ref().and_then(|spool| spool.position.clone());
    let (files, mut is_intact) =
        blocking(move || io::Result::Ok((spool_files(&dir)?, has_all(&dir, position.as_ref())?))).await?;
    if files.is_empty() && listed.is_none() {
        return Ok(true);
    }
    let (mut import, mut unreadable) = (Import::new(&links.archive), Vec::new());
    for path in files.clone() {
        let opened = path.clone();
        let parts = stream::try_unfold(blocking(|| fs::File::open(opened)).await?, |file| blocking(|| next_part(file)));
        match import.add_lines(parts).await? {
            Ok(is_whole) => is_intact &= is_whole,
            Err(error) if error.downcast_ref().is_some_and(is_device_error) => {
                tracing::warn!(?path, %error, "a spool of the query log cannot be read to its end, and is set aside");
                is_intact = false;
                unreadable.push(path);
            }
            Err(error) => return Err(error),
        }
    }
    let (pieces, losses, now) = (import.packer.finish().await?, import.losses, || links.clock.now());
    round::move_in(log, pieces, |books| {
        books.losses.extend(losses.iter().cloned());
        books.migration.began.get_or_insert_with(now);
        // A second try finds files removed.
        books.migration.spools.entry(links.name().clone()).or_insert(is_intact);
    })
    .await?;
    let remove = move |path: &PathBuf| match unreadable.contains(path) {
        true => fs::rename(path, path.with_extension("unreadable")),
        false => fs::remove_file(path),
    };
    blocking(move || files.iter().try_for_each(remove)).await?;
    Ok(true)
}

fn next_part(file: fs::File) -> Result<Option<(Bytes, fs::File)>> {
    let mut part = Vec::new();
    (&file).take(PART_BYTES).read_to_end(&mut part)?;
    Ok((!part.is_empty()).then(|| (part.into(), file)))
}

/// A spool has lost something if it lacks its position, or if 0.3.0 lost power with lines unsynced.
fn has_all(dir: &Path, position: Option<&Position>) -> io::Result<bool> {
    let boot = fs::read_to_string(BOOT_ID).unwrap_or_default();
    let names = file_names(dir)?;
    let has_lost_power = names.iter().filter_map(|name| name.strip_prefix(MARKER_PREFIX)).any(|it| it != boot.trim());
    let Some(Position { file, offset }) = position else { return Ok(!has_lost_power) };
    Ok(!has_lost_power && unless_absent(dir.join(file).metadata())?.is_some_and(|file| file.len() >= *offset))
}
