//! Joins the registers of breaks to the query engine: it gets their rows, and they get its reading of periods.

use futures::FutureExt;
use ledger::{Period, State};
use query::{Ask, BreaksScan, BreaksSource, QueryError};
use std::sync::Arc;
use tokio::runtime::Handle;
use workpapers::{Basis, Closed, Compared, Error, Reader, Workpapers};

/// The entries are read on the caller's runtime, which is the store's.
pub fn source(workpapers: Arc<Workpapers>) -> BreaksSource {
    let runtime = Handle::current();
    Arc::new(move |BreaksScan { view, user, funds, period }, cursor| {
        let workpapers = workpapers.clone();
        let read = move |reader: Reader| reader.scan(funds.as_deref(), period, cursor);
        let task = admission::spawn_on(&runtime, async move { workpapers.read(&view, &user, read).await });
        task.caught()
            .map(|outcome| match outcome {
                Ok(Ok(step)) => Ok(step),
                Ok(Err(Error::Halt(halt))) => Err(QueryError::Busy(halt.to_string())),
                Ok(Err(error)) => Err(QueryError::Unavailable(error.to_string())),
                Err(error) => Err(QueryError::Unavailable(error.to_string())),
            })
            .boxed()
    })
}

pub fn closed_periods(view: &State) -> Vec<Closed> {
    let closed = |&Period { name, ref terms, .. }: &Period| {
        let edges = Ask { period: Some(name), ..Ask::default() }.edges(view, [None; 2]).expect("it is closed");
        let basis = Basis {
            block: terms.block,
            block_hash: terms.block_hash,
            compared: Compared::Transactions,
            from_block: Some(terms.from_block),
            cut_offs_ms: edges.map(|edge| edge?.cut_off()),
            funds_version: terms.funds_version.0,
            tokens_version: terms.tokens_version.0,
            decoder_version: terms.decoder_version.0,
        };
        Closed { name, basis }
    };
    view.periods.iter().map(closed).collect()
}
