//! What a failure means for the next attempt.

use futures::FutureExt;
use std::panic::AssertUnwindSafe;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// Another node has the job, or it is no longer due. That is no failure.
    Taken,
    /// The next attempt may well succeed.
    Passing,
    /// It will probably fail again, and on every node.
    Lasting,
    /// So will this, but nothing is wrong: the job has turned out to gain nothing.
    Needless,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it has panicked, as the log tells")]
pub struct Panicked;

/// A panic in `work` ends nothing else. The same input would otherwise stop each node's other jobs, again and again.
pub fn caught<T>(work: impl Future<Output = T>) -> impl Future<Output = Result<T, Panicked>> {
    AssertUnwindSafe(Box::pin(work)).catch_unwind().map(|end| end.or(Err(Panicked)))
}
