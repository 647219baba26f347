//! What every command needs of its process: threads, signals, sockets and a log.

pub mod logs;
pub mod stopping;
mod threads;
mod timing;

pub use threads::{Pool, checked_cores, cores, lower_priority, most_cores, niceness};
pub use timing::{Activity, Timing, Waiting, timed};

use anyhow::{Context, Result};
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpSocket};

/// Connections waiting to be accepted. Hundreds of nodes may call at once, and one that is dropped loses a second.
const BACKLOG: u32 = 4096;

/// Runs no destructor of a C library. Other threads still run, and AWS-LC aborts if they use what its destructors have freed.
#[allow(unsafe_code)]
pub fn exit(status: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { nix::libc::_exit(status) }
}

/// Runs `work` on a new runtime, and abandons whatever it leaves running.
pub fn block_on<T>(threads: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Readies a process that serves: signals, its log, and room for many sockets.
pub fn become_server() -> Result<()> {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    const OPEN_FILES: u64 = 65_536;
    // Freed memory is kept for the next segment or run, which would otherwise fault it in again. By default, blocks of
    // 32 MiB are not, and so no shard or pack. See journal/page-faults.md.
    const PURGE_DELAY_MS: std::ffi::c_long = 30_000;
    const LARGEST_KEPT_KIB: std::ffi::c_long = 256 << 10;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, LARGEST_KEPT_KIB);
    stopping::take_signals()?;
    logs::start()?;
    let (soft, hard) = getrlimit(RLIMIT_NOFILE)?;
    Ok(setrlimit(RLIMIT_NOFILE, hard.min(OPEN_FILES).max(soft), hard)?)
}

/// Huge pages save a twentieth of a backfill's CPU, and cost a node about 200 MiB. See journal/page-faults.md.
pub fn use_no_huge_pages() {
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 0);
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_thp_disable(true).ok();
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).and_then(|()| socket.listen(BACKLOG)).with_context(|| format!("cannot listen on {address}"))
}
