//! Has questions wait for stored sums while many funds lack them, as at the end of a backfill.
//!
//! A direct sum reads a page for each wallet in each run. A job passes over each shard once for all its funds, but at a low
//! priority. So questions about all the funds would do many times the jobs' work, and keep the cores from them meanwhile.

use crate::AsOf;
use accounts::Family;
use holdings_index::definition::Key;
use ledger::{FundsVersion, IndexGeneration, Ledger, State, View};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// While fewer members lack their sums, no question begins to wait.
const MANY_MEMBERS: usize = 64;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Sums are lacking anew only when one of these changes.
type Basis = (IndexGeneration, FundsVersion);

pub struct ComingSums {
    patience: Duration,
    /// All of a node's questions share it, so jobs that take long delay only the first few.
    deadline: Mutex<Option<(Basis, Instant)>>,
}

impl ComingSums {
    pub fn new(patience: Duration) -> Self {
        Self { patience, deadline: Mutex::default() }
    }

    /// The view by which to sum a definition. It has the same blocks through the bound as the question's.
    pub async fn view_for(&self, ledger: &dyn Ledger, as_of: &AsOf, key: Key) -> View {
        let mut view = as_of.view.clone();
        let families = [Family::Balances, Family::Undecoded(view.decoders.active)];
        let lacks = |view: &State| families.iter().any(|&family| lacks_start(view, key, family));
        if !lacks(&view) || as_of.block >= view.log.frontier || as_of.decoder != view.decoders.active {
            return view;
        }
        let Some(deadline) = self.deadline(&view) else { return view };
        loop {
            let newer = ledger.view();
            if basis(&newer) != basis(&view) || newer.decoders.active != as_of.decoder {
                return view;
            }
            if newer.revision > view.revision && as_of.block < newer.log.frontier {
                view = newer;
            }
            if !lacks(&view) || deadline <= Instant::now() {
                return view;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn deadline(&self, view: &State) -> Option<Instant> {
        let mut deadline = self.deadline.lock();
        if deadline.is_none_or(|(own, _)| own != basis(view)) {
            // No job is opened for the end of history until backfill has got there.
            if view.log.fresh_ranges().next().is_some() || members_lacking(view) < MANY_MEMBERS {
                return None;
            }
            *deadline = Some((basis(view), Instant::now() + self.patience));
        }
        deadline.map(|(_, at)| at)
    }
}

fn basis(view: &State) -> Basis {
    (view.index_generation, view.funds.version)
}

/// Whether it is a member, and no file has its first block.
fn lacks_start(view: &State, key: Key, family: Family) -> bool {
    view.sums.number_of(key).is_some_and(|member| {
        let files = view.sums.files.values().filter(|file| file.region.family == family);
        files.flat_map(|file| file.region.spans_of(member)).all(|span| span.start > 0)
    })
}

/// Those whose balances of the first block no file has.
fn members_lacking(view: &State) -> usize {
    let files = view.sums.files.values().filter(|file| file.region.family == Family::Balances);
    let pieces = files.flat_map(|file| view.sums.pieces(&file.region));
    view.sums.members.len().saturating_sub(pieces.filter(|(_, span)| span.start == 0).count())
}
