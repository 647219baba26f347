//! Keeping heavy work out of the way of the threads that carry heartbeats, Raft and look-ups.

/// Runs work that waits for the disk, or takes long, away from the async threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}

/// Makes the calling thread nicer. Only Linux gives each thread a niceness of its own.
pub fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        // It is refused only if the process is nicer already.
        rustix::process::setpriority_process(None, niceness).ok();
    }
}
