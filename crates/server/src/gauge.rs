//! Measures this process's memory, and what the machine and its control groups leave it.

use admission::{Gauge, Usage};
use std::fs::read_to_string;
use std::path::PathBuf;

/// Where one version of control groups keeps a group's limit, and its names for what the kernel cannot drop.
struct Layout {
    controller: &'static str,
    /// Past `memory.high` the kernel ends no process, but slows it until it is as good as gone.
    limits: &'static [&'static str],
    used: [&'static str; 2],
}

const LAYOUTS: [Layout; 2] = [
    Layout { controller: "", limits: &["memory.max", "memory.high"], used: ["anon", "shmem"] },
    Layout { controller: "memory", limits: &["memory.limit_in_bytes"], used: ["total_rss", "total_shmem"] },
];

/// It has the folder in which `proc` and `sys` are mounted.
#[derive(Clone)]
pub struct Kernel(pub PathBuf);

impl Gauge for Kernel {
    fn read(&mut self) -> Option<Usage> {
        let bytes = |file, key| Some(number(&read_to_string(self.0.join(file)).ok()?, key)? << 10);
        let (resident, available) = (bytes("proc/self/status", "RssAnon:")?, bytes("proc/meminfo", "MemAvailable:")?);
        let groups = read_to_string(self.0.join("proc/self/cgroup")).unwrap_or_default();
        let in_groups = groups.lines().filter_map(|line| self.free_in(line, resident + available));
        Some(Usage { resident, free: in_groups.fold(available, usize::min) })
    }

    fn release(&mut self) {
        mimalloc::collect(true);
    }
}

impl Kernel {
    /// The least that a group of `/proc/self/cgroup`, or one above it, has left. A container sees its own group as the root.
    fn free_in(&self, line: &str, in_machine: usize) -> Option<usize> {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let layout = LAYOUTS.iter().find(|layout| controllers.split(',').any(|it| it == layout.controller))?;
        let mount = self.0.join("sys/fs/cgroup").join(controllers);
        let free = |group: &std::path::Path| {
            let read = |file| read_to_string(mount.join(group).join(file)).ok();
            // No limit is written as `max` or as a vast number, and the statistics are costly to read.
            let limits = layout.limits.iter().filter_map(|&file| read(file)?.trim().parse::<usize>().ok());
            let limit = limits.min().filter(|limit| limit >> 10 < in_machine)?;
            let statistics = read("memory.stat")?;
            Some(limit.saturating_sub(layout.used.iter().filter_map(|key| number(&statistics, key)).sum()))
        };
        std::path::Path::new(path).ancestors().filter_map(free).min()
    }
}

/// The number after `key`, at the start of a line.
fn number(text: &str, key: &str) -> Option<usize> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| words.next().filter(|first| *first == key).and(words.next()))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn free(groups: &str, files: &[(&str, &str)]) -> usize {
        let root = tempfile::tempdir().unwrap();
        let own = [("self/status", "RssAnon:\t 1 kB"), ("meminfo", "MemAvailable: 8 kB"), ("self/cgroup", groups)];
        for (folder, files) in [("proc", &own[..]), ("sys/fs/cgroup", files)] {
            for (name, text) in files {
                let path = root.path().join(folder).join(name);
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, text).unwrap();
            }
        }
        Kernel(root.path().into()).read().unwrap().free
    }

    #[test]
    fn the_tightest_limit_counts_and_cached_files_do_not() {
        assert_eq!(free("0::/a", &[("a/memory.max", "max\n")]), 8192);
        let own = [("a/b/memory.max", "5000\n"), ("a/b/memory.stat", "anon_thp 7\nanon 1000\nfile 3900\nshmem 100\n")];
        assert_eq!(free("0::/a/b", &own), 3900);
        let high = [("a/b/memory.high", "4000\n"), ("a/memory.high", "max\n")];
        assert_eq!(free("0::/a/b", &[own, high].concat()), 2900);
        let parent = [("a/memory.max", "6000\n"), ("a/memory.stat", "anon 4000\n")];
        assert_eq!(free("0::/a/b", &[own, parent].concat()), 2000);
        let container = [("memory/memory.limit_in_bytes", "3000\n"), ("memory/memory.stat", "rss 1\ntotal_rss 1000\n")];
        assert_eq!(free("5:cpu:/\n4:memory:/docker/c\n0::/", &container), 2000);
    }

    #[test]
    fn this_process_can_be_measured() {
        let before = Kernel("/".into()).read().unwrap();
        let taken = std::hint::black_box(vec![1u8; 64 << 20]);
        assert!(before.free > 0 && Kernel("/".into()).read().unwrap().resident >= taken.len());
    }
}
