//! Child processes that never outlive the harness.

use crate::wait::PATIENCE;
use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Ports handed to children. They lie below the ephemeral range, so no outgoing connection takes a dead node's port.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

/// The unit of the CPU times in `/proc`, which Linux fixes for user programs.
const TICKS_PER_SECOND: f64 = 100.0;

/// A process group that is killed when this is dropped or the harness dies, however it dies.
///
/// Its leader is a shell that waits for the end of a pipe that only the harness holds, then kills its own group.
#[derive(Debug)]
pub struct Family {
    reaper: Child,
    /// What its members have in their environment beside the harness's own.
    variables: Vec<(&'static str, String)>,
}

impl Family {
    pub fn new() -> Result<Arc<Self>> {
        Self::with_variables(Vec::new())
    }

    pub fn with_variables(variables: Vec<(&'static str, String)>) -> Result<Arc<Self>> {
        let mut reaper = Command::new("sh");
        reaper.args(["-c", "trap '' HUP; read line; kill -KILL 0"]).process_group(0);
        let reaper = reaper.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Arc::new(Self { reaper, variables }))
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.reaper.wait();
    }
}

/// A command that can be started, stopped and started again. Its output is appended to a log file.
#[derive(Debug)]
pub struct Process {
    command: Vec<String>,
    log: PathBuf,
    child: Mutex<Option<Child>>,
    family: Arc<Family>,
}

/// What a running process has consumed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// From files, cached or not.
    pub bytes_read: u64,
}

impl Process {
    pub fn new(family: &Arc<Family>, command: Vec<String>, log: PathBuf) -> Self {
        Self { command, log, child: Mutex::new(None), family: family.clone() }
    }

    /// Hands the command to another, which must `exec` it so that signals reach the process.
    pub fn wrap(&mut self, wrapper: Vec<String>) {
        self.command.splice(..0, wrapper);
    }

    /// Starts the process unless it was started and not killed since.
    pub fn start(&self) -> Result<()> {
        let mut child = self.child.lock();
        if child.is_none() {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut command = Command::new(&self.command[0]);
            command.args(&self.command[1..]).process_group(self.family.reaper.id().try_into()?);
            command.envs(self.family.variables.iter().cloned());
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            *child = Some(command.spawn().with_context(|| format!("cannot start {}", self.command[0]))?);
        }
        Ok(())
    }

    /// Sends SIGKILL and waits for the end.
    pub fn kill(&self) {
        if let Some(mut child) = self.child.lock().take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends a signal, named without `SIG`, if the process is running.
    pub fn signal(&self, name: &str) -> Result<()> {
        self.child.lock().as_ref().map_or(Ok(()), |child| signal(child.id(), name))
    }

    /// How the process ended, if it did so by itself. It can then be started again.
    pub fn take_exit(&self) -> Option<ExitStatus> {
        let mut child = self.child.lock();
        let status = child.as_mut()?.try_wait().ok()??;
        *child = None;
        Some(status)
    }

    /// The last lines that the process printed.
    pub fn last_words(&self, lines: usize) -> String {
        last_lines(&self.log, lines)
    }

    /// Linux only.
    pub fn usage(&self) -> Result<Usage> {
        let pid = self.child.lock().as_ref().context("the process is not running")?.id();
        let ticks: u64 = stat(pid)?.split(' ').skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let bytes_of = |key: &str| -> Result<u64> {
            let kib = status.lines().find_map(|line| line.strip_prefix(key)?.strip_suffix("kB"));
            Ok(kib.context("the process has ended")?.trim().parse::<u64>()? * 1024)
        };
        let (memory_bytes, peak_memory_bytes) = (bytes_of("VmRSS:")?, bytes_of("VmHWM:")?);
        let io = fs::read_to_string(format!("/proc/{pid}/io"))?;
        let bytes_read = io.lines().find_map(|line| line.strip_prefix("rchar: ")).context("no rchar")?.parse()?;
        Ok(Usage { cpu_seconds: ticks as f64 / TICKS_PER_SECOND, memory_bytes, peak_memory_bytes, bytes_read })
    }

    /// How long each thread, by its folder in `/proc`, could have run and had no core. It is empty where Linux does not say.
    pub fn waits_for_cores(&self) -> Vec<(PathBuf, Duration)> {
        let threads = self.child.lock().as_ref().and_then(|it| fs::read_dir(format!("/proc/{}/task", it.id())).ok());
        let wait = |thread: fs::DirEntry| {
            let nanos = fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
            Some((thread.path(), Duration::from_nanos(nanos)))
        };
        threads.into_iter().flatten().flatten().filter_map(wait).collect()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

pub(crate) fn last_lines(log: &Path, count: usize) -> String {
    let log = fs::read(log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    log.lines().skip(log.lines().count().saturating_sub(count)).collect::<Vec<_>>().join("\n")
}

/// Sends a signal, named without `SIG`, to one process. After `STOP` it waits for the stop, unless a disk holds that up.
pub fn signal(pid: u32, name: &str) -> Result<()> {
    kill(Pid::from_raw(pid.try_into()?), format!("SIG{name}").parse::<Signal>()?)?;
    let sent = Instant::now();
    // The other threads go on until the first has had a core, and has stopped them.
    while name == "STOP" && stat(pid).is_ok_and(|stat| stat.starts_with(['R', 'S'])) {
        ensure!(sent.elapsed() < PATIENCE, "process {pid} does not stop");
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// The fields of `/proc/PID/stat`, from the state on.
fn stat(pid: u32) -> Result<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    Ok(stat.rsplit_once(") ").context("unexpected /proc/PID/stat")?.1.to_owned())
}

/// Runs a command to its end and returns what it printed. A failure is an error that quotes its complaint.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    if !output.status.success() {
        return Err(
            anyhow!("{}", String::from_utf8_lossy(&output.stderr).trim()).context(format!("{command:?} failed"))
        );
    }
    Ok(String::from_utf8(output.stdout)?)
}

/// The first of `count` neighbouring ports that are free, and that no harness or demo on this machine has claimed.
///
/// A process claims a block of ports by listening on its first until it ends. So a stopped node's port stays its own.
pub fn free_ports(count: u16) -> u16 {
    const BLOCK: u16 = 100;
    static CLAIMED: Mutex<(Vec<TcpListener>, std::ops::Range<u16>)> = Mutex::new((Vec::new(), 0..0));
    let (claims, unused) = &mut *CLAIMED.lock();
    let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
    loop {
        if unused.len() < count.into() {
            let blocks = PORTS.step_by(BLOCK.into());
            let start = rand::random_range(0..blocks.len());
            let mut blocks = blocks.clone().skip(start).chain(blocks);
            let (claim, first) = blocks.find_map(|first| Some((bind(first)?, first))).expect("every port is claimed");
            claims.push(claim);
            *unused = first + 1..first + BLOCK;
        }
        let first = unused.start;
        unused.start += count;
        if (first..unused.start).all(|port| bind(port).is_some()) {
            return first;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn grandchildren_end_with_their_family() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let pipe = dir.path().join("pipe");
        run(Command::new("mkfifo").arg(&pipe))?;
        let script = format!("sleep 1000 > {} & wait", pipe.display());
        let parent = Process::new(&Family::new()?, vec!["sh".into(), "-c".into(), script], dir.path().join("log"));
        parent.start()?;
        // Opening waits for the grandchild's end of the pipe, and reading waits until that end is closed.
        let mut reader = tokio::fs::File::open(&pipe).await?;
        drop(parent);
        let copied = tokio::time::timeout(Duration::from_secs(60), tokio::io::copy(&mut reader, &mut Vec::new())).await;
        assert_eq!(copied??, 0);
        Ok(())
    }
}
