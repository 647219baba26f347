//! Keeps the list of jobs up to date at a cost that follows what changed, and not the length of history.

use crate::patching;
use crate::schedule::{self, Job};
use corvid::{Height, Span};
use imbl::{OrdMap, ordmap::DiffItem};
use ledger::{File, FundsVersion, Ledger, Loss, LostSince, State, View};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

pub struct Agenda {
    ledger: Arc<dyn Ledger>,
    last: Mutex<Option<Look>>,
    lost: Mutex<LostSince>,
    /// How long a file may have copies only on nodes that are down.
    patience: Duration,
    pub(crate) segments_per_rollup: usize,
}

/// What the last look at the ledger found.
struct Look {
    /// A copy shares its memory with the ledger's. A [`View`] would keep replaced files from being collected.
    state: State,
    oldest_to_patch: FundsVersion,
    /// No segment or rollup was owed for the blocks below this.
    done_below: Height,
}

impl Agenda {
    pub fn new(ledger: Arc<dyn Ledger>, patience: Duration, segments_per_rollup: usize) -> Self {
        Self { ledger, last: Mutex::new(None), lost: Mutex::default(), patience, segments_per_rollup }
    }

    /// `view` as jobs are chosen from it: a file whose holders stay down counts as destroyed. Pure CPU.
    pub(crate) fn outlook(&self, view: &State, now: Instant) -> State {
        view.without_copies_of(self.lost.lock().given_up(view, now, self.patience))
    }

    /// The newest view, and every job that is ready in it. Pure CPU.
    pub fn look(&self) -> (View, Vec<Job>) {
        let mut last = self.last.lock();
        let newest = self.ledger.view();
        let view = self.outlook(&newest, Instant::now());
        let before = last.take();
        let known = before.as_ref().filter(|before| before.state.funds.version == view.funds.version);
        let oldest_to_patch = known.map_or_else(|| schedule::oldest_to_patch(&view.funds), |it| it.oldest_to_patch);
        let start = before.map_or(0, |before| {
            let widest = if before.oldest_to_patch == oldest_to_patch { Vec::new() } else { patching::widest(&view) };
            let outdated = widest.iter().find(|stretch| stretch.funds_end <= oldest_to_patch);
            first_change(&before.state, &view)
                .min(before.done_below)
                .min(outdated.map_or(Height::MAX, |it| it.span.start))
        });
        let owed = schedule::owed(&view, Span::new(start, Height::MAX), oldest_to_patch, self.segments_per_rollup);
        let done_below = owed.iter().map(|job| job.task().span().start).fold(view.log.watermark_end(), Height::min);
        // Patches go first, since a question may be waiting for one.
        let jobs = [patching::owed(&view, oldest_to_patch), schedule::ready(owed)].concat();
        *last = Some(Look { state: view, oldest_to_patch, done_below });
        (newest, jobs)
    }
}

/// The lowest block whose segment or rollups differ. A file does not say where it belongs, so a loss counts as block 0.
fn first_change(old: &State, new: &State) -> Height {
    let is_lost = |file: &File| file.loss(&new.nodes) == Some(Loss::Destroyed);
    let changes_losses = |change: DiffItem<_, File>| match change {
        DiffItem::Add(_, file) => is_lost(file),
        DiffItem::Update { old, new } => is_lost(old.1) != is_lost(new.1),
        DiffItem::Remove(..) => false,
    };
    if old.files.all().diff(new.files.all()).any(changes_losses) {
        return 0;
    }
    let rollups = old.index.levels.iter().zip(&new.index.levels).map(|(old, new)| first_difference(old, new));
    rollups.fold(first_difference(&old.log.segments, &new.log.segments), Height::min)
}

fn first_difference<T: PartialEq>(old: &OrdMap<Height, T>, new: &OrdMap<Height, T>) -> Height {
    match old.diff(new).next() {
        Some(DiffItem::Add(&start, _) | DiffItem::Update { new: (&start, _), .. } | DiffItem::Remove(&start, _)) => {
            start
        }
        None => Height::MAX,
    }
}
