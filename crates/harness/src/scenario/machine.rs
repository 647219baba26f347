//! What can be done to one node's disk, cores and clock.

use crate::process::run;
use anyhow::{Context, Result};
use rand::prelude::*;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The size of a disk that can be filled. It takes memory only as it is used.
const SMALL_DISK: &str = "size=4G";

/// Room left when a disk is shrunk for filling, for what the node writes between the measuring and the shrinking.
const SLACK_KIB: u64 = 64 << 10;

const FILLER: &str = ".filler";

/// Moves a stopped node's data onto a file system of its own.
pub fn mount_small_disk(dir: &Path) -> Result<()> {
    snapshot(dir)?;
    run(Command::new("mount").args(["-t", "tmpfs", "-o", SMALL_DISK, "tmpfs"]).arg(dir))?;
    restore(dir)
}

pub fn fill(dir: &Path) -> Result<()> {
    let used = run(Command::new("df").args(["-k", "--output=used"]).arg(dir))?;
    let used_kib: u64 = used.split_whitespace().last().context("df printed nothing")?.parse()?;
    remount(dir, &format!("size={}k", used_kib + SLACK_KIB))?;
    top_up(dir)
}

/// Takes up whatever room the node has freed.
pub fn top_up(dir: &Path) -> Result<()> {
    let mut filler = File::options().create(true).append(true).open(dir.join(FILLER))?;
    match std::io::copy(&mut std::io::repeat(0), &mut filler) {
        Err(error) if error.kind() != ErrorKind::StorageFull => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn make_room(dir: &Path) -> Result<()> {
    remount(dir, SMALL_DISK)?;
    Ok(fs::remove_file(dir.join(FILLER))?)
}

fn remount(dir: &Path, size: &str) -> Result<()> {
    run(Command::new("mount").args(["-o", &format!("remount,{size}")]).arg(dir)).map(drop)
}

/// Copies a disk that nothing is writing to.
pub fn snapshot(dir: &Path) -> Result<()> {
    copy(dir, &dir.with_extension("snapshot"))
}

/// Puts the last snapshot back.
pub fn restore(dir: &Path) -> Result<()> {
    let saved = dir.with_extension("snapshot");
    wipe(dir)?;
    copy(&saved, dir)?;
    Ok(fs::remove_dir_all(saved)?)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-aT").arg(from).arg(to)).map(drop)
}

/// Empties the folder, which may be a mount point.
pub fn wipe(dir: &Path) -> Result<()> {
    run(Command::new("find").arg(dir).args(["-mindepth", "1", "-delete"])).map(drop)
}

/// Deletes a mirror's saved state, if it has one.
pub fn forget_mirror(dir: &Path) -> Result<()> {
    run(Command::new("rm").arg("-f").arg(dir.join("ledger/mirror"))).map(drop)
}

/// Flips up to `count` bits, and returns how many. Each top folder is as likely to be hit as any other, or the few
/// files of the ledger would hide among the many of the store.
pub fn flip_bits(dir: &Path, count: usize, rng: &mut StdRng) -> Result<usize> {
    // The node deletes files meanwhile, so `find` may complain and a listed file may be gone.
    let listing = Command::new("find").arg(dir).args(["-type", "f", "-size", "+0", "-printf", "%P\n"]).output()?;
    let listing = String::from_utf8(listing.stdout)?;
    let names: Vec<_> = listing.lines().collect();
    let folders: Vec<_> = names.chunk_by(|a, b| a.split('/').next() == b.split('/').next()).collect();
    let mut flipped = 0;
    for _ in 0..count {
        let Some(name) = folders.choose(rng).and_then(|folder| folder.choose(rng)) else { break };
        match flip_bit(&dir.join(name), rng) {
            Ok(()) => flipped += 1,
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(flipped)
}

fn flip_bit(path: &Path, rng: &mut StdRng) -> std::io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let (offset, mut byte) = (rng.random_range(0..file.metadata()?.len().max(1)), [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)
}

/// The command that runs another on this share of the cores that this process may use.
pub fn on_share_of_cores(share: f64) -> Result<Vec<String>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let allowed =
        status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).context("no list of cores")?;
    let mut cores = Vec::new();
    for span in allowed.trim().split(',') {
        let (first, last) = span.split_once('-').unwrap_or((span, span));
        cores.extend((first.parse::<u32>()?..=last.parse()?).map(|core| core.to_string()));
    }
    cores.truncate((share * cores.len() as f64).max(1.0) as usize);
    Ok(vec!["taskset".into(), "--cpu-list".into(), cores.join(",")])
}

/// The command that runs another with libfaketime, its wall clock offset by what [`set_clock`] puts in `file`.
pub fn with_fake_clock(file: &Path) -> Result<Vec<String>> {
    let library = PathBuf::from(format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH));
    fs::metadata(&library).with_context(|| format!("clock faults need {}", library.display()))?;
    set_clock(file, 0)?;
    let preloaded = format!("LD_PRELOAD={} {}", library.display(), std::env::var("LD_PRELOAD").unwrap_or_default());
    let settings = [preloaded, format!("FAKETIME_TIMESTAMP_FILE={}", file.display())];
    let fixed = ["env", "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"];
    Ok(fixed.map(str::to_owned).into_iter().chain(settings).collect())
}

pub fn set_clock(file: &Path, offset_seconds: i64) -> Result<()> {
    let next = file.with_extension("next");
    fs::write(&next, format!("{offset_seconds:+}\n"))?;
    Ok(fs::rename(next, file)?)
}
