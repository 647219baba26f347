//! A connection's transaction: its state, the settings that it can roll back, and its one bound.
//!
//! Statements outside `BEGIN` form an implicit transaction that lasts until the client is told that we are ready.

use crate::error::{Error, Result};
use crate::server::Backend;
use crate::settings::Settings;
use ledger::{User, warning};
use pgwire::messages::response::TransactionStatus as Status;
use query::{Ask, At, Horizon, Snapshot, Stamp};
use std::time::Duration;
use tokio::time::Instant;

/// How long a transaction keeps a view of the ledger, and so its files. Later it finds its block in a newer view.
const VIEW_LIFETIME: Duration = Duration::from_secs(60);
const MAX_SAVEPOINTS: usize = 1000;
const MAX_NAME_BYTES: usize = 256;
const REPLACED: &str = "another history has replaced its block";

/// `SET LOCAL` changes only `now`.
#[derive(Clone)]
struct Scoped {
    now: Settings,
    after_commit: Settings,
}

struct Savepoint {
    name: String,
    settings: Scoped,
    /// [`Transaction::saves`] once it was made.
    saves: u64,
}

/// What a transaction's first query fixes.
struct First {
    bound: Stamp,
    /// With W as of that query. A limit that only a later W covers would be cut at the bound.
    horizon: Option<Horizon>,
    /// With the funds that the bound's digest covers. One that is granted later waits for the next transaction.
    user: User,
}

pub struct Transaction {
    pub status: Status,
    /// What `RESET` returns to.
    initial: Settings,
    committed: Settings,
    settings: Scoped,
    savepoints: Vec<Savepoint>,
    /// How many savepoints the connection has made. It tells what was declared before one from what came after.
    pub saves: u64,
    first: Option<First>,
    view: Option<(Snapshot, Instant)>,
}

impl Transaction {
    pub fn new(initial: Settings) -> Self {
        Self {
            status: Status::Idle,
            committed: initial.clone(),
            settings: Scoped { now: initial.clone(), after_commit: initial.clone() },
            initial,
            savepoints: Vec::new(),
            saves: 0,
            first: None,
            view: None,
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings.now
    }

    /// With no value, resets.
    pub fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let (mut settings, value) = (self.settings.clone(), value.unwrap_or(self.initial.get(name)?.1));
        settings.now.set(name, value)?;
        if !is_local {
            settings.after_commit.set(name, value)?;
        }
        self.adopt(settings)
    }

    pub fn reset_all(&mut self) -> Result<()> {
        self.adopt(Scoped { now: self.initial.clone(), after_commit: self.initial.clone() })
    }

    fn adopt(&mut self, settings: Scoped) -> Result<()> {
        if settings.now.ask != self.settings.now.ask {
            if self.first.is_some() && self.status != Status::Idle {
                let message = "this transaction has its bound already: COMMIT or ROLLBACK, and then SET";
                return Err(Error::invalid("25001", message));
            }
            self.unpin();
        }
        self.settings = settings;
        Ok(())
    }

    fn unpin(&mut self) {
        (self.first, self.view) = (None, None);
    }

    /// Earlier statements of the same message do not fix the new transaction's bound.
    pub fn begin(&mut self) {
        if self.status == Status::Idle {
            self.unpin();
        }
        self.status = Status::Transaction;
    }

    /// Returns whether it committed.
    pub fn end(&mut self, commit: bool) -> bool {
        let commits = commit && self.status != Status::Error;
        if commits {
            self.committed = self.settings.after_commit.clone();
        }
        self.settings = Scoped { now: self.committed.clone(), after_commit: self.committed.clone() };
        self.status = Status::Idle;
        self.savepoints.clear();
        self.unpin();
        commits
    }

    pub fn save(&mut self, name: &str) -> Result<()> {
        self.check_explicit("SAVEPOINT")?;
        if self.savepoints.len() >= MAX_SAVEPOINTS || name.len() > MAX_NAME_BYTES {
            let message = format_args!("a transaction may have {MAX_SAVEPOINTS} savepoints of {MAX_NAME_BYTES} bytes");
            return Err(Error::limit(message));
        }
        self.saves += 1;
        self.savepoints.push(Savepoint { name: name.into(), settings: self.settings.clone(), saves: self.saves });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let nth = self.savepoint(name)?;
        self.savepoints.truncate(nth);
        Ok(())
    }

    /// A bound that was fixed under a `SET` which is now undone goes with it. Returns [`Self::saves`] as of the savepoint.
    pub fn roll_back_to(&mut self, name: &str) -> Result<u64> {
        let nth = self.savepoint(name)?;
        self.savepoints.truncate(nth + 1);
        let undone = std::mem::replace(&mut self.settings, self.savepoints[nth].settings.clone());
        if undone.now.ask != self.settings.now.ask {
            self.unpin();
        }
        self.status = Status::Transaction;
        Ok(self.savepoints[nth].saves)
    }

    fn savepoint(&self, name: &str) -> Result<usize> {
        self.check_explicit("a savepoint")?;
        let nth = self.savepoints.iter().rposition(|saved| saved.name == name);
        nth.ok_or_else(|| Error::invalid("3B001", format_args!("there is no savepoint {name:?}")))
    }

    pub fn check_explicit(&self, what: &str) -> Result<()> {
        let outside = || Error::invalid("25P01", format_args!("{what} needs a transaction: BEGIN first"));
        (self.status != Status::Idle).then_some(()).ok_or_else(outside)
    }

    /// The transaction's snapshot and user. On return, this node's ledger is as new as any when the call began.
    pub async fn snapshot(&mut self, backend: &Backend) -> Result<(Snapshot, User)> {
        let ask = self.settings.now.ask;
        let Some(First { bound, horizon, user }) = &self.first else {
            let (snapshot, user) = pin(backend, ask).await?;
            self.first = Some(First { bound: snapshot.stamp, horizon: snapshot.horizon, user: user.clone() });
            self.view = Some((snapshot.clone(), Instant::now() + VIEW_LIFETIME));
            return Ok((snapshot, user));
        };
        let view = backend.server.confirmed_view().await?;
        backend.user(&view)?;
        check_undisputed(Some(*bound), &view)?;
        if let Some((snapshot, _)) = self.view.as_ref().filter(|(_, expiry)| Instant::now() < *expiry) {
            let stands = snapshot.stands_in(&view).await?;
            return stands.then(|| (snapshot.clone(), user.clone())).ok_or_else(|| gone(REPLACED));
        } else if bound.block >= Some(view.log.linked_end()) {
            return Err(gone(REPLACED));
        }
        // The user's funds may have grown, and their digest with them. A version's number is never given to other funds.
        let again = Ask {
            at: bound.block.map(At::Block),
            funds_version: Some(bound.funds_version),
            tokens_version: Some(bound.tokens_version),
            decoder_version: Some(bound.decoder_version),
            funds_digest: None,
            ..ask
        };
        let (mut snapshot, _) = pin(backend, again).await?;
        (snapshot.stamp.funds_digest, snapshot.horizon) = (bound.funds_digest, *horizon);
        if snapshot.stamp != *bound {
            return Err(gone(REPLACED));
        }
        self.view = Some((snapshot.clone(), Instant::now() + VIEW_LIFETIME));
        Ok((snapshot, user.clone()))
    }

    /// A snapshot for looking at the tables' shapes. It fixes no bound, and works whatever block is asked for.
    pub async fn schema_snapshot(&self, backend: &Backend) -> Result<(Snapshot, User)> {
        let fixed = self.first.as_ref().map(|first| first.bound.decoder_version);
        pin(backend, Ask { decoder_version: fixed.or(self.settings.now.ask.decoder_version), ..Ask::default() }).await
    }

    /// Lets go of the view when its time is up. It never returns.
    pub async fn expire(&mut self) -> std::convert::Infallible {
        if let Some((_, expiry)) = self.view {
            tokio::time::sleep_until(expiry).await;
            self.view = None;
        }
        std::future::pending().await
    }
}

/// Nothing more is given under a certified bound once a dispute has withdrawn its block.
pub fn check_undisputed(bound: Option<Stamp>, view: &ledger::State) -> Result<()> {
    match bound.is_some_and(|bound| bound.certified && bound.block >= Some(view.log.undisputed_end())) {
        true => Err(gone("its block is disputed")),
        false => Ok(()),
    }
}

fn gone(why: &str) -> Error {
    Error::new("40001", "unavailable", format_args!("this transaction's bound is gone, since {why}: start another"))
}

/// The user is as of the snapshot's own view.
async fn pin(backend: &Backend, ask: Ask) -> Result<(Snapshot, User)> {
    let (engine, ask) = (backend.server.engine.clone(), Ask { reader: Some(backend.token_hash()), ..ask });
    let pinned = admission::spawn_on(&backend.server.home, async move { engine.pin(ask).await }).caught().await?;
    // A revoked user learns nothing from why a bound was refused.
    let (today, snapshot) = (backend.user(&backend.server.ledger.view())?, pinned?);
    let then = snapshot.view().access.listed_holder(today.token_hash).filter(|then| today.covers(then));
    let user = then.ok_or_else(|| gone("the user's rights have just changed"))?.into_owned();
    Ok((snapshot, user))
}

/// The notice that goes with each answer.
pub fn describe(bound: &Stamp) -> String {
    let Stamp { funds_version, decoder_version, .. } = bound;
    let standing = if bound.certified { "certified" } else { "provisional, NOT certified," };
    let block = match (bound.block, bound.block_hash, bound.time) {
        (Some(block), Some(hash), Some(time)) => format!("{standing} through block {block} ({hash}, {time})"),
        (Some(block), Some(hash), None) => format!("{standing} through block {block} ({hash})"),
        _ => "no block is certified yet".into(),
    };
    let (pins, finality) = (bound.pins(), bound.finality());
    let warnings = String::from_iter(warning::of_bound(bound).iter().map(|warning| format!("; {warning}")));
    format!("{block}; funds version {funds_version}, decoder version {decoder_version} [{pins}]; {finality}{warnings}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_says_if_the_native_coin_is_left_out() {
        for lacks_native_coin in [false, true] {
            let bound = Stamp { lacks_native_coin, ..Stamp::unbounded(&Default::default(), Default::default()) };
            assert_eq!(describe(&bound).contains("native coin"), lacks_native_coin);
        }
    }
}
