//! Gives SQL the registers' breaks.

use futures::FutureExt;
use query::{BreaksSource, QueryError};
use std::sync::Arc;
use tokio::runtime::Handle;
use workpapers::{Error, Reader, Workpapers};

/// What the rows of one scan may take, since they are held at once.
const MAX_BYTES: usize = 256 << 20;

/// The entries are read on the caller's runtime, which is the store's.
pub fn source(workpapers: Arc<Workpapers>) -> BreaksSource {
    let runtime = Handle::current();
    Arc::new(move |view, user, funds| {
        let (workpapers, mut bytes) = (workpapers.clone(), 0);
        let read = move |reader: Reader| {
            let rows = reader.rows(|fund| funds.as_ref().is_none_or(|funds| funds.contains(fund)));
            let fitting = rows.map(|row| {
                bytes += row.bytes();
                (bytes <= MAX_BYTES).then_some(row)
            });
            let advice = "name their funds with `fund = ...`, or use `breaks list`";
            let too_many = || Error::Limit(format!("the breaks take over {} MiB: {advice}", MAX_BYTES >> 20));
            fitting.collect::<Option<_>>().ok_or_else(too_many)
        };
        let task = runtime.spawn(async move { workpapers.read(&view, &user, read).await });
        task.map(|outcome| match outcome {
            Ok(Ok(rows)) => Ok(rows),
            Ok(Err(Error::Limit(why))) => Err(QueryError::Limit(why)),
            Ok(Err(error)) => Err(QueryError::Unavailable(error.to_string())),
            Err(error) => Err(QueryError::Unavailable(error.to_string())),
        })
        .boxed()
    })
}
