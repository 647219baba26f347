//! Parts of a spool that the disk refuses to read.
//!
//! That may pass, so at first the read fails. After a while the sectors read as damaged lines, which lets the others be
//! collected. The file then gets a second name, under which it outlasts its collection.

use net::on_disk::is_device_error;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, ops::Range};

const SECTOR_BYTES: u64 = 4096;
const PATIENCE: Duration = Duration::from_secs(5);
const KEPT_PREFIX: &str = "unreadable-";

/// Stands for a sector. Zeros would pass for a line that was never finished.
const DAMAGE: &[u8] = b"\n?";

/// By file: where a read has failed each time that it was tried, and since when.
#[derive(Default)]
pub struct BadSectors(Mutex<BTreeMap<PathBuf, (u64, Instant)>>);

impl BadSectors {
    /// This blocks.
    pub fn read(&self, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (file, mut bytes) = (File::open(path)?, vec![0; (range.end - range.start) as usize]);
        match file.read_exact_at(&mut bytes, range.start) {
            Err(error) if is_device_error(&error) => self.salvage(path, &file, &mut bytes, range.start)?,
            whole => {
                whole?;
                self.0.lock().retain(|failing, (at, _)| failing != path || !range.contains(at));
            }
        }
        Ok(bytes)
    }

    /// Fails while a file with a bad sector awaits its collection. This blocks.
    pub fn check(&self) -> io::Result<()> {
        let failing = Vec::from_iter(self.0.lock().keys().cloned());
        for path in failing {
            if path.try_exists()? {
                return Err(io::Error::other(format!("its disk cannot read all of {}", path.display())));
            }
            self.0.lock().remove(&path);
        }
        Ok(())
    }

    fn salvage(&self, path: &Path, file: &File, mut bytes: &mut [u8], mut at: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            let sector;
            (sector, bytes) = bytes.split_at_mut(bytes.len().min((SECTOR_BYTES - at % SECTOR_BYTES) as usize));
            if let Err(error) = file.read_exact_at(sector, at) {
                if !is_device_error(&error) || self.failing_for(path, at) < PATIENCE {
                    return Err(error);
                }
                keep(path)?;
                sector.iter_mut().zip(DAMAGE.iter().cycle()).for_each(|(byte, damage)| *byte = *damage);
            }
            at += sector.len() as u64;
        }
        Ok(())
    }

    fn failing_for(&self, path: &Path, at: u64) -> Duration {
        self.0.lock().entry(path.into()).or_insert_with(|| (at, Instant::now())).1.elapsed()
    }
}

fn keep(path: &Path) -> io::Result<()> {
    let kept = path.with_file_name(format!("{KEPT_PREFIX}{}", path.file_stem().unwrap_or_default().display()));
    match fs::hard_link(path, &kept) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        linked => {
            linked.inspect(|()| tracing::warn!(?kept, "a spool of the query log has sectors that cannot be read"))
        }
    }
}
