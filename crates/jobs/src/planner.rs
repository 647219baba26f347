//! Plans that one node makes for all. The first worker does, and the others look now and then whether it leaves one unmade.

use crate::{PATIENCE, Workers, caught};
use ledger::{Command, Ledger, View};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How long something may be due before another worker plans it. The second looks this often, the third half as often, and so on.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A node looks for work when the ledger has changed, but within these intervals.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub shortest: Duration,
    pub longest: Duration,
    /// It also pauses this many times as long as a look took.
    pub factor: u32,
}

impl Pace {
    /// Waits for the next look, after one that `took` so long at the view it has `seen`.
    pub async fn pause(self, ledger: &dyn Ledger, seen: View, took: Duration) {
        let revision = seen.revision;
        drop(seen);
        sleep((took * self.factor).clamp(self.shortest, self.longest)).await;
        timeout(self.longest, ledger.view_after(revision)).await.ok();
    }
}

pub trait Planner: Send {
    const PACE: Pace;

    /// What is due. Two nodes may plan at once, so it must do no harm to submit these twice.
    fn plan(&mut self, view: &View) -> impl Future<Output = Vec<Command>> + Send;
}

enum Role {
    /// Since its last look, which took so long.
    Watching(Instant, Duration),
    /// Since it found something due.
    Doubting(Instant),
    /// Since its last plan was taken.
    StandingIn(Instant),
}

/// A worker's part in planning what has this `name`. It never ends.
pub async fn keep_planning<P: Planner>(ledger: &dyn Ledger, name: &str, mut planner: P) {
    let (mut role, key) = (Role::Watching(Instant::now(), Duration::ZERO), format!("plans of {name}"));
    loop {
        let (view, began) = (ledger.view(), Instant::now());
        let place = Workers::of(&view).all().position(|node| node == ledger.vitals().node());
        let is_due = place.is_some_and(|place| match role {
            _ if place == 0 => true,
            Role::Watching(since, took) => began - since >= LOOK_INTERVAL.max(took * P::PACE.factor) * place as u32,
            Role::Doubting(since) => began - since >= LOOK_INTERVAL,
            Role::StandingIn(_) => true,
        });
        if !is_due {
            P::PACE.pause(ledger, view, Duration::ZERO).await;
            continue;
        }
        let plan = caught(planner.plan(&view)).await;
        let problem = plan.as_ref().err().map(|error| format!("it cannot plan {name}: {error}"));
        ledger.vitals().set_problem(&key, problem);
        let (mut took, mut is_taken) = (began.elapsed(), plan.is_ok());
        let (plan, watching) = (plan.unwrap_or_default(), Role::Watching(Instant::now(), took));
        role = match role {
            _ if place == Some(0) => watching,
            Role::Watching(..) if !plan.is_empty() => Role::Doubting(began),
            _ if !plan.is_empty() => Role::StandingIn(began),
            Role::StandingIn(since) if began - since < PATIENCE => Role::StandingIn(since),
            _ => watching,
        };
        if !matches!(role, Role::Doubting(_)) {
            for command in plan {
                if let Err(error) = ledger.submit(command).await {
                    tracing::debug!(%error, "a plan of {name} was not taken");
                    is_taken = false;
                }
            }
        }
        if !is_taken {
            // Another node is planning too.
            (role, took) = (Role::Watching(Instant::now(), took), P::PACE.longest);
        }
        P::PACE.pause(ledger, view, took).await;
    }
}
